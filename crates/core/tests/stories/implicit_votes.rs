//! The coordinator log while nobody restarts. The owner is on host 0, which hosts 1 to 3 guard.

use amalgam_core::Intake;
use amalgam_wire::{HostId, Outcome, Reason, Style, Vote, local, peer::Message};

use crate::stage::{Process, Stage, hears};

/// Stores on hosts 4 and 8, which share no guardian with each other or with host 0.
fn two_stores() -> (Stage, Process, [Process; 2]) {
    let mut stage = Stage::implicit(12);
    let (owner, stores) = (stage.owner(0), [4, 8].map(|host| stage.server(host, "store")));
    (stage, owner, stores)
}

fn held_by_host_0(stage: &mut Stage) -> usize {
    stage.host(0).replicas().own_ledger().held().iter().count()
}

fn stop_the_forces_of(stage: &mut Stage, host: HostId) {
    stage.lose(move |from, _, it| {
        let Message::Replica(it) = it else { return false };
        from == host && matches!(it.body, Some(amalgam_wire::replica::Body::Append(_)))
    });
}

#[test]
fn a_commit_needs_nobody_but_the_birth_group() {
    let (mut stage, owner, [near, deep]) = two_stores();
    let txn = stage.begin(owner);
    [near, deep].into_iter().for_each(|it| stage.offer(it, txn, Vote::Recoverable));
    stage.call(txn, &[owner, near, deep]);
    stage.lose(|from, to, _| from > 3 || to > 3);
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    assert_eq!(held_by_host_0(&mut stage), 2);

    stage.deliver_lost();
    assert!(stage.ended(near) && stage.ended(deep));
}

#[test]
fn no_vote_counts_until_the_trust_in_its_birth_host_is_forced() {
    let (mut stage, owner, [store, _]) = two_stores();
    stop_the_forces_of(&mut stage, 4);
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    stage.commit(owner, txn);
    stage.pass_ms(10);
    assert_eq!(stage.next(owner), None);

    stage.deliver_lost();
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    assert_eq!(stage.counter(4, "votes_implicit"), 1, "it needs no second force");
}

#[test]
fn nor_does_trust_that_is_granted_again_while_its_withdrawal_is_under_way() {
    let (mut stage, owner, [store, _]) = two_stores();
    stage.transact(owner, &[store]);
    stop_the_forces_of(&mut stage, 4);
    for intake in [Intake::Nothing, Intake::All] {
        stage.host(4).set_intake(intake);
        stage.pass_ms(1);
    }
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    stage.commit(owner, txn);
    assert_eq!(stage.next(owner), None);

    stage.deliver_lost();
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
}

#[test]
fn a_host_that_has_voted_never_aborts_alone() {
    let (mut stage, owner, [store, _]) = two_stores();
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    stage.lose(|from, to, _| (from == 4) != (to == 4) && from.min(to) < 4);
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    stage.pass_ms(20_000);
    assert_eq!(stage.next(store), None);

    stage.heal();
    stage.pass_ms(500);
    assert!(stage.ended(store));
}

#[test]
fn but_it_may_while_it_owes_a_return() {
    let (mut stage, owner, [store, _]) = two_stores();
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    stage.send_call(owner, None, txn, store);
    hears!(stage, store, Invoke);
    stage.lose(|from, _, _| from < 4);
    stage.pass_ms(3000);
    assert!(!stage.ended(store));
}

#[test]
fn one_that_is_cut_off_from_the_root_alone_has_it_abort_through_its_guardians() {
    let (mut stage, owner, [store, _]) = two_stores();
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    stage.lose(|from, to, _| [from, to] == [0, 4] || [from, to] == [4, 0]);
    stage.pass_ms(3000);
    assert!(!stage.ended(store));
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Err(Reason::Failure));
    assert_eq!(stage.counter(0, "depositions"), 0);
}

#[test]
fn a_transaction_that_waits_does_not_keep_locks_beyond_a_partition() {
    for is_deep in [false, true] {
        let (mut stage, owner, [_, far]) = two_stores();
        let [relay, slow] = [1, 2].map(|host| stage.server(host, "store"));
        let txn = stage.begin(owner);
        [relay, far].into_iter().for_each(|it| stage.offer(it, txn, Vote::Recoverable));
        stage.call(txn, &if is_deep { vec![owner, relay, far] } else { vec![owner, far] });
        stage.send_call(owner, None, txn, slow);
        stage.lose(|from, to, _| (from < 8) != (to < 8));
        stage.pass_ms(2500);
        assert_eq!(stage.returned(owner), Err(Reason::Failure), "deep: {is_deep}");
    }
}

#[test]
fn prepare_goes_only_to_a_host_that_has_not_voted() {
    let (mut stage, owner, [store, _]) = two_stores();
    let plain = stage.server(8, "plain");
    let txn = stage.work(owner, &[store, plain], Vote::Recoverable);
    stage.lose(|_, to, it| to == 4 && matches!(it, Message::Prepare(_)));
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    assert!(stage.ended(store) && stage.ended(plain) && stage.lost.is_empty());
    assert_eq!([4, 8].map(|host| stage.counter(host, "votes_plain")), [0, 1]);
}

#[test]
fn the_latest_ballot_counts_whichever_way_it_came() {
    let (mut stage, owner, [relay, store]) = two_stores();
    let plain = stage.server(8, "plain");
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    stage.offer(relay, txn, Vote::ReadOnly);
    stage.call(txn, &[owner, relay, plain]);
    stage.commit(owner, txn);
    stage.vote(plain, Vote::Abort);
    assert_eq!(stage.finished(owner), Err(Reason::Vetoed));
}

#[test]
fn and_an_earlier_one_that_comes_after_it_does_not() {
    let (mut stage, owner, [relay, store]) = two_stores();
    let txn = stage.work(owner, &[relay], Vote::ReadOnly);
    stage.offer(store, txn, Vote::Recoverable);
    stage.send_call(owner, None, txn, relay);
    let call = hears!(stage, relay, Invoke).call;
    stage.call_within(txn, Some(call), &[relay, store]);
    stage.call(txn, &[owner, store]);
    stage.reply(relay, call);
    assert_eq!(stage.returned(owner), Ok(()));
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    let held = stage.host(0).replicas().own_ledger().held();
    assert_eq!(held.iter().flat_map(|redo| &redo.redo).count(), 2);
}

#[test]
fn large_redo_is_forced_by_its_own_host_while_its_return_travels() {
    let (mut stage, owner, [small, large]) = two_stores();
    stage.transact(owner, &[small, large]);
    let txn = stage.work(owner, &[small], Vote::Recoverable);
    stage.redo_bytes = 8000;
    stop_the_forces_of(&mut stage, 8);
    stage.offer(large, txn, Vote::Recoverable);
    stage.call(txn, &[owner, large]);
    assert_eq!(stage.counter(8, "large_redo_forces"), 1);
    stage.commit(owner, txn);
    assert_eq!(stage.next(owner), None);

    stage.deliver_lost();
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    assert_eq!([4, 8].map(|host| stage.counter(host, "votes_plain")), [0, 0]);
    assert!(stage.host(0).replicas().own_ledger().held().bytes() < 1000);
}

#[test]
fn redo_that_does_not_fit_the_decision_is_forced_by_its_own_host() {
    let mut stage = Stage::implicit(12);
    let owner = stage.owner(0);
    let stores = Vec::from_iter((4..12).map(|host| stage.server(host, "store")));
    stage.redo_bytes = 3900;
    stage.transact(owner, &stores);
    let plain: u64 = (4..12).map(|host| stage.counter(host, "votes_plain")).sum();
    assert_eq!((held_by_host_0(&mut stage), plain), (4, 4));
}

#[test]
fn those_who_only_read_let_go_before_the_decision_is_forced() {
    let (mut stage, owner, [reader, writer]) = two_stores();
    let txn = stage.work(owner, &[reader], Vote::ReadOnly);
    stage.offer(writer, txn, Vote::Recoverable);
    stage.call(txn, &[owner, writer]);
    stop_the_forces_of(&mut stage, 0);
    stage.commit(owner, txn);
    assert!(!stage.ended(reader));
    assert_eq!((stage.next(owner), stage.next(writer)), (None, None));
}

#[test]
fn a_transaction_that_only_read_forces_nothing() {
    let (mut stage, owner, stores) = two_stores();
    stage.transact(owner, &stores);
    stage.pass_ms(20_000);
    let forces = |stage: &Stage| [0, 4, 8].map(|host| stage.counter(host, "forces"));
    let before = forces(&stage);
    let txn = stage.work(owner, &stores, Vote::ReadOnly);
    stage.commit(owner, txn);
    assert_eq!((stage.finished(owner), forces(&stage)), (Ok(Outcome::Committed), before));
}

#[test]
fn the_birth_host_drops_redo_once_its_own_host_has_logged_it() {
    let (mut stage, owner, [busy, quiet]) = two_stores();
    stage.transact(owner, &[busy, quiet]);
    stage.pass_ms(1000);
    let txn = stage.work(owner, &[busy], Vote::ReadOnly);
    stage.ask(owner, local::Cancel { txn });
    stage.pass_ms(1000);
    assert_eq!(held_by_host_0(&mut stage), 1, "one has said so with its next ballot");
    stage.pass_ms(10_000);
    assert_eq!(held_by_host_0(&mut stage), 0, "and the other has been asked");
}

#[test]
fn and_not_before() {
    let (mut stage, owner, [store, _]) = two_stores();
    stage.transact(owner, &[store]);
    stage.pass_ms(20_000);
    stop_the_forces_of(&mut stage, 4);
    stage.transact(owner, &[store]);
    stage.pass_ms(20_000);
    assert_eq!(held_by_host_0(&mut stage), 1);
}

#[test]
fn a_record_that_comes_after_the_vote_aborts() {
    let (mut stage, owner, [store, _]) = two_stores();
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    stage.ask(store, local::Write { lsn: 1, txn: Some(txn), data: "more".into() });
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Err(Reason::Vetoed));
}

#[test]
fn a_host_with_only_stateless_servers_votes_without_any_trust() {
    let (mut stage, owner, [store, _]) = two_stores();
    let gateway = stage.styled_server(8, "gateway", Style::Stateless);
    let txn = stage.begin(owner);
    stage.offer(store, txn, Vote::Recoverable);
    stage.call(txn, &[owner, gateway, store]);
    stage.lose(|_, _, it| matches!(it, Message::Prepare(_)));
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    assert_eq!(stage.counter(8, "trust_grants"), 0);
}

#[test]
fn a_chained_transaction_asks_every_host_whose_locks_it_has_inherited() {
    let (mut stage, owner, [store, _]) = two_stores();
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    stage.ask(owner, local::Checkpoint { tag: 1, txn, timeout_ms: 10_000 });
    let heir = hears!(stage, owner, Begun).txn;
    assert_eq!(hears!(stage, store, Bequeath).heir, heir);
    stage.commit(owner, heir);
    stage.vote(store, Vote::Abort);
    assert_eq!(stage.finished(owner), Err(Reason::Vetoed));
}

#[test]
fn one_setting_requires_plain_two_phase_commit_of_everybody() {
    let mut stage = Stage::implicit_with(8, |config| config.coordinator_log = false);
    let (owner, store) = (stage.owner(0), stage.server(4, "store"));
    stage.transact(owner, &[store]);
    assert_eq!(["votes_plain", "trust_grants"].map(|name| stage.counter(4, name)), [1, 0]);
    assert_eq!(held_by_host_0(&mut stage), 0);
}

#[test]
fn a_lock_that_is_lost_between_a_late_call_and_prepare_is_not_inherited() {
    let (mut stage, owner, [reader, voter]) = two_stores();
    let other = stage.server(4, "store of others");
    let txn = stage.work(owner, &[reader], Vote::ReadOnly);
    stage.call(txn, &[owner, voter]);
    stage.lose(|from, to, _| [from, to] == [0, 4]);
    stage.ask(owner, local::Checkpoint { tag: 1, txn, timeout_ms: 10_000 });
    hears!(stage, voter, Prepare);
    stage.offer(other, txn, Vote::ReadOnly);
    stage.call(txn, &[voter, other]);
    stage.kill(reader);
    stage.cast(voter, txn, Vote::ReadOnly);
    stage.deliver_lost();
    assert_eq!(stage.finished(owner), Err(Reason::Failure));
}
