//! A call or its return is lost, and the callee's host goes on answering pings.

use amalgam_wire::{Outcome, Reason, TxnId, Vote, peer::Message};

use crate::stage::{Process, Stage, hears};

/// An owner on host 0 that has begun, and a server on host 4.
fn cast() -> (Stage, Process, TxnId, Process) {
    let mut stage = Stage::new(8);
    let (owner, server) = (stage.owner(0), stage.server(4, "s"));
    let txn = stage.begin(owner);
    (stage, owner, txn, server)
}

#[test]
fn a_return_that_is_lost_in_a_short_cut_fails_its_call_within_a_second() {
    let (mut stage, owner, txn, server) = cast();
    stage.send_call(owner, None, txn, server);
    let call = hears!(stage, server, Invoke).call;
    stage.lose(|from, to, _| (from, to) == (4, 0));
    stage.reply(server, call);
    stage.heal();
    stage.pass_ms(1100);
    assert_eq!(stage.returned(owner), Err(Reason::Failure));
    assert!(!stage.ended(server));
}

#[test]
fn so_does_a_nested_call_that_is_lost() {
    let (mut stage, owner, txn, server) = cast();
    let leaf = stage.server(6, "s");
    stage.send_call(owner, None, txn, server);
    let call = hears!(stage, server, Invoke).call;
    stage.lose(|_, _, message| matches!(message, Message::Call(_)));
    stage.send_call(server, Some(call), txn, leaf);
    stage.pass_ms(1100);
    assert_eq!(stage.returned(owner), Err(Reason::Failure));
}

#[test]
fn so_does_a_call_whose_callee_restarts_unnoticed() {
    let (mut stage, owner, txn, server) = cast();
    stage.send_call(owner, None, txn, server);
    stage.restart(4);
    stage.pass_ms(1100);
    assert_eq!(stage.returned(owner), Err(Reason::Failure));
}

#[test]
fn a_call_that_is_only_slow_goes_on() {
    let (mut stage, owner, txn, server) = cast();
    stage.send_call(owner, None, txn, server);
    let call = hears!(stage, server, Invoke).call;
    stage.pass_ms(5000);
    stage.reply(server, call);
    assert_eq!(stage.returned(owner), Ok(()));
    stage.commit(owner, txn);
    stage.vote(server, Vote::Recoverable);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
}

/// What this thread takes to make so many calls in each of so many transactions, to probe them, and to answer them.
fn processor_time(txns: usize, calls: usize) -> std::time::Duration {
    let clock = || nix::time::ClockId::CLOCK_THREAD_CPUTIME_ID.now().unwrap();
    let mut stage = Stage::new(4);
    let (owner, server, began) = (stage.owner(0), stage.server(1, "s"), clock());
    for _ in 0..txns {
        let txn = stage.begin(owner);
        (0..calls).for_each(|_| stage.send_call(owner, None, txn, server));
    }
    stage.pass_ms(9000);
    for _ in 0..txns * calls {
        let call = hears!(stage, server, Invoke).call;
        stage.reply(server, call);
    }
    (0..txns * calls).for_each(|_| assert_eq!(stage.returned(owner), Ok(())));
    (clock() - began).into()
}

#[test]
fn calls_cost_no_more_in_one_transaction_than_in_many() {
    let (narrow, wide) = (processor_time(200, 100), processor_time(1, 20_000));
    assert!(wide < 4 * narrow, "{wide:?}, against {narrow:?}");
}
