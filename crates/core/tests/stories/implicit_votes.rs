//! Votes that come with the returns, while nobody restarts. The owner is on host 0, which hosts 1 to 3 guard.

use amalgam_core::Intake;
use amalgam_wire::{HostId, Outcome, Reason, Style, Vote, local, peer::Message};

use crate::stage::{Process, Stage, hears};

/// Stores on hosts 4 and 8, which share no guardian with each other or with host 0.
fn two_stores() -> (Stage, Process, [Process; 2]) {
    let mut stage = Stage::new(12);
    let (owner, stores) = (stage.owner(0), [4, 8].map(|host| stage.server(host, "store")));
    stage.warm_up(owner, &stores);
    (stage, owner, stores)
}

/// The call's return waits until the disks of host 4's group work again.
fn assert_vote_is_forced(stage: &mut Stage, owner: Process, store: Process) {
    let before = stage.counter(4, "votes_forced");
    let txn = stage.write_once(owner, store);
    stage.pass_ms(10);
    assert_eq!(stage.next(owner), None);

    stage.resume_disks();
    assert_eq!(stage.returned(owner), Ok(()));
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    assert_eq!(stage.counter(4, "votes_forced") - before, 1, "it needs no second force");
}

fn held_by_host_0(stage: &mut Stage) -> usize {
    stage.host(0).replicas().own_ledger().held().iter().count()
}

fn redo_held_by_host_0(stage: &mut Stage) -> usize {
    stage.host(0).replicas().own_ledger().held().iter().map(|part| part.redo.len()).sum()
}

/// Those that came after each host's first, which warmed it up.
fn forced_votes(stage: &Stage, hosts: impl IntoIterator<Item = HostId>) -> u64 {
    hosts.into_iter().map(|host| stage.counter(host, "votes_forced") - 1).sum()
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
fn no_vote_comes_from_memory_until_the_witnesses_are_forced() {
    let mut stage = Stage::new(12);
    let (owner, store) = (stage.owner(0), stage.server(4, "store"));
    stage.hang_disks(4..8);
    assert_vote_is_forced(&mut stage, owner, store);

    // The host now knows the birth host. It has been idle, and another call has it name witnesses again.
    assert!(stage.ended(store));
    stage.pass_ms(20_000);
    stage.hang_disks(4..8);
    let other = stage.owner(0);
    stage.write_once(other, store);
    assert_vote_is_forced(&mut stage, owner, store);
}

#[test]
fn no_vote_comes_from_memory_until_the_name_of_its_birth_host_is_forced() {
    let (mut stage, _, [store, _]) = two_stores();
    let stranger = stage.owner(9);
    stage.hang_disks(4..8);
    assert_vote_is_forced(&mut stage, stranger, store);
}

#[test]
fn no_vote_comes_from_memory_while_the_host_gives_up_its_witnesses() {
    let (mut stage, owner, [store, _]) = two_stores();
    stage.transact(owner, &[store]);
    stage.hang_disks(4..8);
    for intake in [Intake::Nothing, Intake::All] {
        stage.host(4).set_intake(intake);
        stage.pass_ms(1);
    }
    assert_vote_is_forced(&mut stage, owner, store);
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

/// A root that was rolled back may have forgotten the second call, and may commit the first.
#[test]
fn a_host_that_has_voted_keeps_its_locks_although_it_owes_a_later_return() {
    let (mut stage, owner, [store, _]) = two_stores();
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    stage.send_call(owner, None, txn, store);
    hears!(stage, store, Invoke);
    stage.lose(|from, _, _| from < 4);
    stage.pass_ms(3000);
    hears!(stage, store, Interrupt);
    assert_eq!(stage.next(store), None);

    stage.heal();
    stage.pass_ms(500);
    assert!(!stage.ended(store));
}

#[test]
fn a_host_that_owes_its_first_return_may_abort_alone() {
    let (mut stage, owner, [store, _]) = two_stores();
    let txn = stage.begin(owner);
    stage.send_call(owner, None, txn, store);
    hears!(stage, store, Invoke);
    stage.lose(|from, _, _| from < 4);
    stage.pass_ms(3000);
    hears!(stage, store, Interrupt);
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
    assert_eq!(forced_votes(&stage, [4, 8]), 1);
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
fn an_earlier_ballot_does_not_replace_a_later_one_that_has_overtaken_it() {
    let (mut stage, owner, [relay, store]) = two_stores();
    let txn = stage.work(owner, &[relay], Vote::ReadOnly);
    stage.offer(store, txn, Vote::Recoverable);
    stage.send_call(owner, None, txn, relay);
    let call = hears!(stage, relay, Invoke).call;
    stage.call_within(txn, Some(call), &[relay, store]);
    stage.send_call(owner, None, txn, store);
    stage.reply_if_called(store);
    assert_eq!(stage.next(owner), None, "the relay has yet to confirm its call to the store");
    stage.reply(relay, call);
    assert_eq!([(); 2].map(|()| stage.returned(owner)), [Ok(()); 2]);
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    assert_eq!(redo_held_by_host_0(&mut stage), 2);
}

#[test]
fn large_redo_is_forced_by_its_own_host_before_its_return_leaves() {
    let (mut stage, owner, [small, large]) = two_stores();
    stage.transact(owner, &[small, large]);
    let txn = stage.work(owner, &[small], Vote::Recoverable);
    stage.redo_bytes = 8000;
    stage.hang_disks(8..12);
    stage.offer(large, txn, Vote::Recoverable);
    stage.send_call(owner, None, txn, large);
    stage.reply_if_called(large);
    assert_eq!(stage.next(owner), None);

    stage.resume_disks();
    assert_eq!(stage.returned(owner), Ok(()));
    stage.lose(|_, _, it| matches!(it, Message::Prepare(_)));
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    assert_eq!([4, 8].map(|host| forced_votes(&stage, [host])), [0, 1]);
    assert!(stage.host(0).replicas().own_ledger().held().bytes() < 1000);
}

#[test]
fn redo_that_does_not_fit_the_decision_is_forced_by_its_own_host() {
    let mut stage = Stage::new(12);
    let owner = stage.owner(0);
    let stores = Vec::from_iter((4..12).map(|host| stage.server(host, "store")));
    stage.warm_up(owner, &stores);
    stage.redo_bytes = 3900;
    stage.transact(owner, &stores);
    assert_eq!((redo_held_by_host_0(&mut stage), forced_votes(&stage, 4..12)), (4, 4));
}

#[test]
fn those_who_only_read_keep_their_locks_until_the_decision_is_forced() {
    let (mut stage, owner, [reader, writer]) = two_stores();
    let txn = stage.work(owner, &[reader], Vote::ReadOnly);
    stage.offer(writer, txn, Vote::Recoverable);
    stage.call(txn, &[owner, writer]);
    stop_the_forces_of(&mut stage, 0);
    stage.commit(owner, txn);
    assert_eq!([owner, reader, writer].map(|it| stage.next(it)), [None, None, None]);

    stage.deliver_lost();
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    assert!(!stage.ended(reader) && stage.ended(writer));
}

#[test]
fn a_transaction_that_only_read_forces_nothing_unless_its_hosts_were_long_idle() {
    for (idle_ms, expected) in [(5000, 0), (20_000, 1)] {
        let (mut stage, owner, stores) = two_stores();
        stage.transact(owner, &stores);
        stage.pass_ms(idle_ms);
        let forces = |stage: &Stage| [0, 4, 8].map(|host| stage.counter(host, "forces"));
        let before = forces(&stage);
        stage.read(owner, &stores);
        assert_eq!(forces(&stage), before.map(|it| it + expected));
    }
}

// Known issue: journal/bugs/readers-force-by-default.md
#[test]
#[should_panic(expected = "a reader forced the log")]
fn a_transaction_that_only_read_forces_nothing_after_a_pause() {
    let (mut stage, owner, stores) = two_stores();
    stage.transact(owner, &stores);
    stage.pass_ms(20_000);
    let forces = |stage: &Stage| [0, 4, 8].map(|host| stage.counter(host, "forces"));
    let before = forces(&stage);
    stage.warm_up(owner, &stores);
    assert_eq!(forces(&stage), before, "a reader forced the log");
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
fn the_birth_host_keeps_redo_that_its_own_host_cannot_force() {
    let (mut stage, owner, [store, _]) = two_stores();
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    stop_the_forces_of(&mut stage, 4);
    stage.commit(owner, txn);
    assert!(stage.ended(store));
    stage.pass_ms(20_000);
    assert_eq!(redo_held_by_host_0(&mut stage), 1);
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
fn a_host_with_only_stateless_servers_votes_with_its_return() {
    let (mut stage, owner, [store, _]) = two_stores();
    let gateway = stage.styled_server(8, "gateway", Style::Stateless);
    let txn = stage.begin(owner);
    stage.offer(store, txn, Vote::Recoverable);
    stage.call(txn, &[owner, gateway, store]);
    stage.lose(|_, _, it| matches!(it, Message::Prepare(_)));
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    assert_eq!(forced_votes(&stage, [8]), 0);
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
fn a_server_that_restarts_during_a_checkpoint_hears_its_end() {
    let (mut stage, owner, [store, _]) = two_stores();
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    stage.lose(|_, _, it| {
        matches!(it, Message::Commit(_) | Message::Objection(_) | Message::Inquire(_))
    });
    stage.ask(owner, local::Checkpoint { tag: 1, txn, timeout_ms: 10_000 });
    hears!(stage, owner, Begun);
    stage.kill(store);
    let (store, in_doubt) = stage.attach(4, "store", Style::TwoPhase);
    assert_eq!(in_doubt, [txn]);
    stage.deliver_lost();
    stage.ask(store, local::Ready {});
    assert!(stage.ended(store));
}

#[test]
fn one_setting_requires_plain_two_phase_commit_of_everybody() {
    let mut stage = Stage::with(8, |config| config.coordinator_log = false);
    let (owner, store) = (stage.owner(0), stage.server(4, "store"));
    (0..2).for_each(|_| _ = stage.transact(owner, &[store]));
    assert_eq!(["votes_forced", "votes_from_memory"].map(|name| stage.counter(4, name)), [2, 0]);
    assert_eq!(redo_held_by_host_0(&mut stage), 0);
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
