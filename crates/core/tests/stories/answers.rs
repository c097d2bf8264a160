//! What owners and operators are told about a transaction.

use std::time::Duration;

use amalgam_wire::{
    Abort, Outcome, Reason, Style, TxnId, Vote,
    inspect::{Inspect, Question},
    local::{Checkpoint, Notice, Reply},
    peer::Message,
};

use crate::{
    scene::{Cast, Scene, Servers},
    stage::{Process, Stage, hears},
};

fn owner_and_store(stage: &mut Stage) -> (Process, Process) {
    (stage.owner(0), stage.server(1, "store"))
}

#[test]
fn a_cluster_that_is_restored_in_place_gives_out_no_id_again() {
    let mut stage = Stage::new(4);
    let copies = [0, 1, 2, 3].map(|host| stage.backup(host));
    let [lost, _] = [(); 2].map(|()| {
        (0..).zip(&copies).for_each(|(host, disk)| stage.put_disk(host, disk.clone()));
        stage.restart_all_at(stage.now);
        stage.pass_ms(3000);
        let (owner, store) = owner_and_store(&mut stage);
        stage.transact(owner, &[store])
    });
    assert_ne!(stage.outcome(2, lost), Outcome::Committed);
}

#[test]
fn a_deadlock_that_only_a_handler_claims_is_a_conflict() {
    let mut stage = Stage::new(4);
    let (owner, store) = owner_and_store(&mut stage);
    let txn = stage.begin(owner);
    stage.send_call(owner, None, txn, store);
    let (call, result) =
        (hears!(stage, store, Invoke).call, Abort::new(Reason::Deadlock, "").into());
    stage.ask(store, Reply { call, result, ..Reply::default() });
    assert_eq!(stage.returned(owner), Err(Reason::Conflict));
}

fn checkpoint(stage: &mut Stage, owner: Process, txn: TxnId) -> TxnId {
    stage.pass_ms(1000);
    stage.ask(owner, Checkpoint { tag: 1, txn, timeout_ms: 2500 });
    hears!(stage, owner, Begun).txn
}

#[test]
fn checkpoints_do_not_extend_the_longest_time_that_a_host_allows() {
    let mut stage = Stage::new(4);
    stage.host(0).allow_chain_time(Duration::from_millis(2500));
    let owner = stage.owner(0);
    let first = stage.begin(owner);
    let last = (0..2).fold(first, |txn, _| checkpoint(&mut stage, owner, txn));
    stage.pass_ms(600);
    stage.commit(owner, last);
    assert_eq!(stage.finished(owner), Err(Reason::Timeout));
}

#[test]
fn a_birth_host_names_the_running_heir_of_any_checkpoint() {
    let mut stage = Stage::new(4);
    let (owner, operator) = (stage.owner(0), stage.owner(2));
    let [first, stranger] = [(); 2].map(|()| stage.work(owner, &[], Vote::ReadOnly));
    let last = (0..3).fold(first, |txn, _| checkpoint(&mut stage, owner, txn));
    for (txn, heirs) in [(first, vec![last]), (stranger, vec![])] {
        let question = Question { about: vec![txn], ..Question::default() };
        stage.ask(operator, Inspect { tag: 1, host: 0, question });
        assert_eq!(hears!(stage, operator, Inspected).report.unwrap().heirs, heirs);
    }
}

#[test]
fn a_one_phase_server_that_misses_a_readers_commit_hears_of_it_later() {
    let mut stage = Stage::new(4);
    let (owner, scratch) = (stage.owner(0), stage.styled_server(1, "scratch", Style::Standard));
    let txn = stage.begin(owner);
    stage.call(txn, &[owner, scratch]);
    stage.lose(|_, _, it| matches!(it, Message::Commit(_)));
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    stage.pass_ms(3000);
    assert!(stage.ended(scratch), "it hears that the transaction aborted");
}

#[test]
fn a_volatile_store_can_be_called_twice_without_a_link_to_the_birth_host() {
    let mut stage = Stage::new(12);
    let (owner, store) = (stage.owner(0), stage.server(8, "store"));
    let relay = stage.styled_server(4, "relay", Style::Stateless);
    stage.lose(|from, to, _| (from.min(to), from.max(to)) == (0, 8));
    let txn = stage.begin(owner);
    stage.offer(store, txn, Vote::Volatile);
    stage.call(txn, &[owner, relay, store]);
    stage.send_call(owner, None, txn, relay);
    let within = hears!(stage, relay, Invoke).call;
    stage.send_call(relay, Some(within), txn, store);
    stage.pass_ms(3000);
    assert!(matches!(stage.next(store), Some(Notice::Invoke(_))), "the second call fails");
}

#[test]
fn a_servers_reason_is_shown_as_one_line_of_plain_text() {
    let abort = Abort::new(Reason::Vetoed, "no \"thé\"\n\x1b[2J");
    assert_eq!(abort.to_string(), r#"aborted (vetoed): no "thé"\n\u{1b}[2J"#);
}

// A bound: journal/bugs/full-network-makes-a-host-count-as-down.md
#[test]
fn a_host_whose_answers_queue_for_seconds_fails_its_work_and_takes_more_once_they_come() {
    let mut stage = Stage::with(12, |it| it.placement = amalgam_core::Placement::ring(12, 6));
    let (owner, store) = (stage.owner(0), stage.server(6, "store"));
    stage.warm_up(owner, &[store]);
    stage.lose(|from, to, _| (from, to) == (6, 0));
    stage.write_once(owner, store);
    stage.pass_ms(2000);
    stage.deliver_lost();
    stage.pass_ms(300);
    assert_eq!(stage.returned(owner), Err(Reason::Failure));
    assert!(!stage.ended(store));
    stage.transact(owner, &[store]);
}

/// An owner loses its lock on x. Others commit to x and then to y, and it reads y.
fn read_after_a_lost_lock() -> (Scene, Result<(), Reason>) {
    let mut scene = Scene::having_read_x(Cast {
        servers: Servers::Plain,
        is_warm: true,
        writes_y_first: false,
    });
    scene.lose_x();
    for (owner, server) in [(scene.owner, scene.x), (scene.stage.owner(9), scene.y)] {
        let txn = scene.stage.begin(owner);
        scene.call(txn, owner, None, server);
        scene.commit_at(owner, txn, &[server]);
    }
    scene.try_call(scene.txn, scene.reader, None, scene.y);
    let read = scene.wait_for_return(scene.reader);
    (scene, read)
}

// Bound: journal/bugs/lost-lock-hides-an-earlier-commit.md
#[test]
fn an_owner_that_has_lost_a_lock_may_see_a_later_commit_that_no_lock_connects() {
    assert_eq!(read_after_a_lost_lock().1, Ok(()));
}

#[test]
fn an_owner_that_has_lost_a_lock_cannot_confirm() {
    let (mut scene, _) = read_after_a_lost_lock();
    scene.confirm(scene.reader, None);
    assert_eq!(scene.wait_for_return(scene.reader), Err(Reason::Failure));
}

#[test]
fn four_hosts_open_after_a_reboot_although_two_added_ones_have_yet_to_start() {
    use amalgam_core::{Host, Site, State};
    let mut stage = Stage::new(4);
    stage.lose(|from, to, _| from.max(to) >= 4);
    let site =
        |domain| Site { guardians: vec![0, 1, 2], domain, edge: false, state: State::Active };
    stage.change_map(
        |sites| sites.extend((4..6).map(site)),
        |config, disk| Host::join(config, disk).unwrap(),
    );
    stage.lose_power(0..4);
    stage.pass_ms(5000);
    assert!(stage.status(0).open, "it waits for hosts that have never run");
}

/// A group that was restored whole repeats a term, whose ids then start at another random place.
#[test]
fn an_id_from_a_lost_run_of_the_same_term_is_decided_however_far_ahead_it_is() {
    let mut stage = Stage::new(4);
    let (owner, store) = owner_and_store(&mut stage);
    let txn = TxnId { sequence: 999_999_999_999, ..stage.transact(owner, &[store]) };
    let inquire = amalgam_wire::peer::Inquire { txns: vec![txn], objected: vec![txn] };
    stage.input(0, amalgam_core::Input::Message(1, inquire.into()));
    assert_eq!(stage.outcome(1, txn), Outcome::Aborted);
    assert!(stage.transact(owner, &[store]) > txn);
}

/// Its pings are answered, but those answers wait behind its other messages. To the caller that looks just like the next story.
#[test]
fn a_host_whose_answers_queue_behind_its_other_messages_is_said_to_have_failed() {
    let mut stage = Stage::with(12, |it| it.placement = amalgam_core::Placement::ring(12, 6));
    let (owner, store) = (stage.owner(0), stage.server(6, "store"));
    stage.warm_up(owner, &[store]);
    stage.lose(|from, to, _| (from, to) == (6, 0));
    stage.write_once(owner, store);
    for _ in 0..40 {
        stage.pass_ms(50);
        stage.input(0, bulk_from(6));
    }
    assert_eq!(stage.returned(owner), Err(Reason::Failure));
    let txn = stage.begin(owner);
    stage.send_call(owner, None, txn, store);
    assert_eq!(stage.returned(owner), Err(Reason::Failure));
}

#[test]
fn a_host_that_hears_nothing_and_sends_much_is_said_to_have_failed() {
    let mut stage = Stage::with(12, |it| it.placement = amalgam_core::Placement::ring(12, 6));
    let (owner, store) = (stage.owner(0), stage.server(6, "store"));
    stage.warm_up(owner, &[store]);
    stage.lose(|from, to, _| (from, to) == (0, 6));
    let txn = stage.begin(owner);
    stage.send_call(owner, None, txn, store);
    for _ in 0..40 {
        stage.pass_ms(50);
        stage.input(0, bulk_from(6));
    }
    let heard = stage.returned(owner);
    assert_ne!(heard, Err(Reason::Overload), "it is called overloaded");
    assert_eq!(heard, Err(Reason::Failure));
}

fn bulk_from(host: amalgam_wire::HostId) -> amalgam_core::Input {
    let data = amalgam_wire::record::Data { data: vec![0; 64 << 10].into(), ..Default::default() };
    let page = amalgam_wire::peer::CopyPage { records: vec![data], ..Default::default() };
    amalgam_core::Input::Message(host, page.into())
}

/// The pings were lost with the call. No answer is in any queue.
#[test]
fn a_host_that_is_back_from_an_outage_and_sends_much_is_not_called_overloaded() {
    for percent in (50..120).step_by(2) {
        let mut stage = Stage::with(12, |it| it.placement = amalgam_core::Placement::ring(12, 6));
        let (owner, store) = (stage.owner(0), stage.server(6, "store"));
        stage.warm_up(owner, &[store]);
        stage.lose(|from, to, _| (from, to) == (0, 6));
        let txn = stage.begin(owner);
        stage.send_call(owner, None, txn, store);
        let outage_ms = stage.patience_ms() * percent / 100;
        stage.pass_ms(outage_ms);
        stage.heal();
        for _ in 0..100 {
            stage.input(0, bulk_from(6));
            stage.pass_ms(10);
        }
        stage.pass_ms(2000);
        assert_ne!(stage.returned(owner), Err(Reason::Overload), "after {outage_ms} ms");
    }
}

#[test]
fn a_transaction_that_changed_nothing_has_had_no_effect_whether_or_not_its_birth_host_dies() {
    for (reads, dies) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut stage = Stage::new(4);
        let (owner, store) = owner_and_store(&mut stage);
        stage.warm_up(owner, &[store]);
        let txn = stage.work(owner, &[store][..usize::from(reads)], Vote::ReadOnly);
        stage.commit(owner, txn);
        assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
        if dies {
            stage.crash(0);
        }
        let outcome = (0..8).map(|_| stage.outcome(2, txn)).find(|&it| it != Outcome::Undecided);
        assert_eq!(outcome, Some(Outcome::Aborted));
    }
}

#[test]
fn an_owner_that_is_rolled_back_to_before_its_first_call_is_shown_no_reply() {
    let [(mut stage, owner, txn), (snapshot, ..)] = [(); 2].map(|()| {
        let mut stage = Stage::new(12);
        let owner = stage.owner(0);
        let stores = [4, 8].map(|host| stage.server(host, "store of earlier work"));
        stage.warm_up(owner, &stores);
        let txn = stage.begin(owner);
        (stage, owner, txn)
    });
    let [first, second] = [4, 8].map(|host| stage.server(host, "store"));
    stage.write_in(txn, owner, first);
    assert_eq!(stage.returned(owner), Ok(()));
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    stage.set_back(0, snapshot);
    stage.write_in(txn, owner, second);
    let is_reply = |it| matches!(it, Some(amalgam_wire::Answer::Reply(_)));
    assert!(
        !matches!(stage.next(owner), Some(Notice::Returned(it)) if is_reply(it.result.answer.clone()))
    );
}

#[test]
fn parallel_calls_need_only_their_own_links() {
    let mut stage = Stage::new(16);
    let (owner, plain, slow) =
        (stage.owner(0), stage.server(8, "plain"), stage.server(12, "plain"));
    let relay = stage.styled_server(4, "relay", Style::Stateless);
    stage.lose(|from, to, _| (from.min(to), from.max(to)) == (0, 8));
    let txn = stage.begin(owner);
    stage.send_call(owner, None, txn, slow);
    stage.call(txn, &[owner, relay, plain]);
    let call = hears!(stage, slow, Invoke).call;
    stage.reply(slow, call);
    assert_eq!(stage.returned(owner), Ok(()));
}

#[test]
fn a_veto_keeps_its_reason_while_a_confirmation_is_on_its_way_back() {
    let mut stage = Stage::new(12);
    let (owner, plain) = (stage.owner(0), stage.server(8, "plain"));
    let relay = stage.styled_server(4, "relay", Style::Stateless);
    let txn = stage.begin(owner);
    stage.call(txn, &[owner, relay, plain]);
    stage.lose(|from, to, it| (from, to) == (8, 4) && matches!(it, Message::Return(_)));
    stage.ask(owner, amalgam_wire::local::Confirm { tag: 73, txn, within: None });
    stage.send_call(owner, None, txn, plain);
    let (call, result) = (hears!(stage, plain, Invoke).call, Abort::new(Reason::Vetoed, "").into());
    stage.ask(plain, Reply { call, result, ..Reply::default() });
    stage.deliver_lost();
    for _ in 0..2 {
        let answer = hears!(stage, owner, Returned).result.answer;
        assert_eq!(answer, Some(amalgam_wire::Answer::Aborted(Abort::new(Reason::Vetoed, ""))));
    }
}

#[test]
fn no_loss_of_power_changes_what_is_said_of_a_reader() {
    for wait_ms in [None, Some(0), Some(2000)] {
        let mut stage = Stage::new(4);
        let (owner, store) = owner_and_store(&mut stage);
        stage.warm_up(owner, &[store]);
        let txn = stage.work(owner, &[store], Vote::ReadOnly);
        stage.commit(owner, txn);
        assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
        if let Some(wait_ms) = wait_ms {
            stage.pass_ms(wait_ms);
            assert_eq!(stage.outcome(2, txn), Outcome::Aborted, "a reader has had an effect");
        }
        stage.lose_power(0..4);
        stage.pass_ms(3000);
        assert_eq!(stage.outcome(2, txn), Outcome::Aborted, "a reader has had an effect");
    }
}

#[test]
fn an_owner_hears_a_veto_although_its_cancel_overtakes_a_prepare() {
    let mut stage = Stage::new(12);
    let (owner, near, far) = (stage.owner(0), stage.server(4, "a"), stage.server(8, "b"));
    let txn = stage.begin(owner);
    stage.call(txn, &[owner, far]);
    stage.call(txn, &[owner, near, far]);
    stage.lose(|from, to, it| match it {
        Message::Prepare(_) => to == 8,
        Message::Objection(_) => from == 4,
        _ => false,
    });
    stage.commit(owner, txn);
    stage.vote(near, Vote::Abort);
    assert!(matches!(stage.lost[..], [(0, 8, Message::Prepare(_)), ..]), "{:?}", stage.lost);
    stage.deliver_lost();
    stage.pass_ms(2000);
    let heard = stage.finished(owner);
    assert_ne!(heard, Err(Reason::Failure), "the veto is called a failure");
    assert_eq!(heard, Err(Reason::Vetoed));
}

/// The vetoer has not been asked to vote, so its cancel does not say why.
#[test]
fn an_owner_hears_a_veto_although_a_host_that_was_not_told_the_cause_gets_a_prepare() {
    let mut stage = Stage::new(12);
    let (owner, near, far) = (stage.owner(0), stage.server(4, "a"), stage.server(8, "b"));
    let txn = stage.begin(owner);
    stage.call(txn, &[owner, far]);
    stage.call(txn, &[owner, near, far]);
    stage.lose(|from, _, it| from == 4 && matches!(it, Message::Objection(_)));
    stage.ask(near, amalgam_wire::local::Quit { txn, abort: Abort::new(Reason::Vetoed, "") });
    stage.pass_ms(300);
    stage.commit(owner, txn);
    stage.pass_ms(20);
    stage.deliver_lost();
    stage.pass_ms(2000);
    assert_eq!(stage.finished(owner), Err(Reason::Vetoed));
}
