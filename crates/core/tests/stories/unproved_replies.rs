//! A call reaches its server at once, and the reply reaches its owner only from the current copy of that host.
//!
//! The owner is on host 0, and the server on host 4, which hosts 5 to 7 guard.

use amalgam_core::{Input, log::MemoryStorage};
use amalgam_wire::{Answer, Reason, TxnId, local::Notice, peer::Message};

use crate::stage::{Process, Stage, hears};

/// A new owner calls, and the server replies.
fn call(stage: &mut Stage, from: u32, server: Process) -> (Process, TxnId) {
    let owner = stage.owner(from);
    let txn = stage.begin(owner);
    stage.send_call(owner, None, txn, server);
    let call = hears!(stage, server, Invoke).call;
    stage.reply(server, call);
    (owner, txn)
}

fn assert_serves_at_once(stage: &mut Stage, server: Process) -> (Process, TxnId) {
    let (owner, txn) = call(stage, 0, server);
    assert_eq!(stage.returned(owner), Ok(()));
    (owner, txn)
}

fn cut_from_its_guardians(stage: &mut Stage) {
    stage.lose(|from, _, message| from == 4 && matches!(message, Message::Replica(_)));
}

#[test]
fn every_reply_waits_until_the_guardians_hold_it() {
    for earlier_calls in 0..3 {
        let mut stage = Stage::new(8);
        let server = stage.server(4, "s");
        (0..earlier_calls).for_each(|_| _ = assert_serves_at_once(&mut stage, server));
        cut_from_its_guardians(&mut stage);
        let (owner, _) = call(&mut stage, 0, server);
        assert_eq!(stage.next(owner), None);
        stage.deliver_lost();
        assert_eq!(stage.returned(owner), Ok(()));
    }
}

#[test]
fn a_call_costs_no_poll_however_long_its_host_was_idle() {
    let mut stage = Stage::new(8);
    let server = stage.server(4, "s");
    for idle_ms in [0, 1000, 10, 11_000] {
        stage.pass_ms(idle_ms);
        let (owner, _) = assert_serves_at_once(&mut stage, server);
        assert_eq!((stage.counter(4, "confirmations"), stage.counter(4, "calls_held")), (0, 0));
        stage.kill(owner);
        hears!(stage, server, End);
    }
}

#[test]
fn an_old_copy_shows_nobody_a_reply_even_on_its_own_machine() {
    for (reaches_its_guardians, is_warm) in
        [(false, true), (true, true), (false, false), (true, false)]
    {
        let mut stage = Stage::new(8);
        let (owner, server) = (stage.owner(4), stage.server(4, "s"));
        if is_warm {
            stage.transact(owner, &[server]);
        }
        let txn = stage.begin(owner);
        stage.supplant(4, |stage| {
            let successor = stage.server(4, "s");
            assert_serves_at_once(stage, successor);
        });
        if !reaches_its_guardians {
            cut_from_its_guardians(&mut stage);
        }
        stage.send_call(owner, None, txn, server);
        stage.reply_if_called(server);
        stage.pass_ms(500);
        stage.pass_further_patience();
        if reaches_its_guardians {
            assert!(!stage.is_up(4));
            let is_reply = |it| matches!(it, Notice::Returned(it) if !matches!(it.result.answer, Some(Answer::Aborted(_))));
            assert!(!stage.next(owner).is_some_and(is_reply));
        } else {
            assert_eq!(stage.returned(owner), Err(Reason::Failure));
        }
    }
}

#[test]
fn a_host_that_was_down_serves_at_once() {
    let mut stage = Stage::new(8);
    stage.server(4, "s");
    stage.crash(4);
    stage.pass_ms(100);
    stage.restart(4);
    let server = stage.server(4, "s");
    assert_serves_at_once(&mut stage, server);
}

#[test]
fn a_late_proof_is_good_only_for_the_replies_before_it() {
    let mut stage = Stage::new(8);
    let server = stage.server(4, "s");
    assert_serves_at_once(&mut stage, server);
    stage.pass_ms(1000);
    stage.lose(|from, _, message| from >= 4 && matches!(message, Message::Witnessed(_)));
    let (first, _) = call(&mut stage, 0, server);
    stage.pass_ms(90);
    assert_eq!(stage.next(first), None);
    let proofs = std::mem::take(&mut stage.lost);
    let (second, _) = call(&mut stage, 0, server);
    for (from, to, message) in proofs {
        stage.input(to, Input::Message(from, message));
    }
    assert_eq!((stage.returned(first), stage.next(second)), (Ok(()), None));
}

/// The successor has served somebody else, so what was read before it must not commit.
fn assert_successor_dooms(stage: &mut Stage, (reader, txn): (Process, TxnId)) {
    let successor = stage.server(4, "s");
    let (owner, _) = call(stage, 0, successor);
    stage.pass_ms(1000);
    assert_eq!(stage.returned(owner), Ok(()));
    stage.commit(reader, txn);
    assert_eq!(stage.finished(reader), Err(Reason::Failure));
}

#[test]
fn a_quiet_host_that_restarts_twice_commits_no_earlier_read() {
    let mut stage = Stage::new(8);
    let server = stage.server(4, "s");
    let readers = [(); 5].map(|()| {
        stage.pass_ms(500);
        assert_serves_at_once(&mut stage, server)
    });
    stage.restart(4);
    stage.server(4, "new, so that a batch is written");
    stage.restart(4);
    assert_successor_dooms(&mut stage, readers[4]);
}

/// Host 5 gives its seat to host 1, and neither it nor host 6 hears that this was committed.
#[test]
fn a_successor_that_passes_the_gate_of_an_ended_epoch_commits_no_earlier_read() {
    let mut stage = Stage::new(8);
    let server = stage.server(4, "s");
    let is_behind = |host| host == 5 || host == 6;
    stage.lose(move |_, to, message| {
        let is_news = matches!(message, Message::Replica(it) if it.group == 4 && it.epoch() > 0);
        is_news && is_behind(to)
    });
    let now = stage.now;
    stage.host(4).move_guardian(now, 4, 5, Some(1)).unwrap();
    stage.pass_ms(1000);
    let reader = assert_serves_at_once(&mut stage, server);

    stage.lose(move |from, to, _| [from, to].contains(&4) && !is_behind(from) && !is_behind(to));
    stage.swap_disk(4, MemoryStorage::new());
    stage.pass_ms(20);
    stage.deliver_lost();
    stage.pass_ms(20);
    assert_successor_dooms(&mut stage, reader);
}
