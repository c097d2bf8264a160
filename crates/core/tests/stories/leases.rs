//! Calls reach a server only on the current copy of its host, also where a site has asked for leases.
//!
//! The owner is on host 0, and the server on host 4, which hosts 5 to 7 guard.

use amalgam_core::log::MemoryStorage;
use amalgam_wire::{Reason, peer::Message};

use crate::stage::{Process, Stage, hears};

fn with_leases() -> Stage {
    Stage::new(8)
}

fn call(stage: &mut Stage, from: u32, server: Process) -> Process {
    let owner = stage.owner(from);
    let txn = stage.begin(owner);
    stage.send_call(owner, None, txn, server);
    owner
}

fn cut_from_its_guardians(stage: &mut Stage) {
    stage.lose(|from, _, message| from == 4 && matches!(message, Message::Replica(_)));
}

#[test]
fn without_leases_every_call_waits_for_a_poll_that_began_after_it() {
    let mut stage = Stage::new(8);
    let server = stage.server(4, "s");
    call(&mut stage, 0, server);
    hears!(stage, server, Invoke);
    cut_from_its_guardians(&mut stage);
    call(&mut stage, 0, server);
    assert_eq!(stage.next(server), None);
    stage.deliver_lost();
    hears!(stage, server, Invoke);
}

#[test]
fn a_force_renews_the_lease_and_an_idle_host_polls_once() {
    let mut stage = with_leases();
    let server = stage.server(4, "s");
    for (idle_ms, polls) in [(0, 0), (1000, 1), (10, 1)] {
        stage.pass_ms(idle_ms);
        let owner = call(&mut stage, 0, server);
        hears!(stage, server, Invoke);
        assert_eq!(stage.counter(4, "confirmations"), polls);
        stage.kill(owner);
        hears!(stage, server, End);
    }
}

#[test]
fn an_old_copy_serves_nobody_even_on_its_own_machine() {
    for (reaches_its_guardians, has_leases) in
        [(false, true), (true, true), (false, false), (true, false)]
    {
        let mut stage = Stage::with(8, |_| _ = has_leases);
        let server = stage.server(4, "s");
        let owner = stage.owner(4);
        let txn = stage.begin(owner);
        stage.supplant(4, |stage| {
            let successor = stage.server(4, "s");
            call(stage, 0, successor);
            stage.pass_ms(69);
            assert_eq!(stage.next(successor), None, "the old lease may still run");
            stage.pass_ms(1);
            hears!(stage, successor, Invoke);
        });
        if !reaches_its_guardians {
            cut_from_its_guardians(&mut stage);
        }
        stage.send_call(owner, None, txn, server);
        stage.pass_ms(500);
        stage.pass_further_patience();
        assert_eq!(stage.next(server), None);
        if reaches_its_guardians {
            assert!(!stage.is_up(4));
        } else {
            assert_eq!(stage.returned(owner), Err(Reason::Failure));
        }
    }
}

#[test]
fn a_host_that_was_down_for_a_lease_serves_at_once() {
    let mut stage = with_leases();
    stage.server(4, "s");
    stage.crash(4);
    stage.pass_ms(100);
    stage.restart(4);
    let server = stage.server(4, "s");
    call(&mut stage, 0, server);
    hears!(stage, server, Invoke);
}

#[test]
fn an_answer_that_took_longer_than_a_lease_is_good_only_for_the_calls_before_it() {
    let mut stage = with_leases();
    let server = stage.server(4, "s");
    stage.pass_ms(1000);
    stage.lose(|_, to, message| to == 4 && matches!(message, Message::Replica(_)));
    call(&mut stage, 0, server);
    stage.pass_ms(90);
    assert_eq!(stage.next(server), None);
    let answers = std::mem::take(&mut stage.lost);
    call(&mut stage, 0, server);
    for (from, to, message) in answers {
        stage.input(to, amalgam_core::Input::Message(from, message));
    }
    hears!(stage, server, Invoke);
    assert_eq!(stage.next(server), None);
}

#[test]
fn a_quiet_host_takes_a_long_lease_which_every_successor_waits_out() {
    // With pledges each of these visits would write a batch.
    let mut stage = Stage::new(8);
    let server = stage.server(4, "s");
    let visit = |stage: &mut Stage, idle_ms| {
        stage.pass_ms(idle_ms);
        let (held, owner) = (stage.counter(4, "calls_held"), call(stage, 0, server));
        hears!(stage, server, Invoke);
        stage.kill(owner);
        hears!(stage, server, End);
        stage.counter(4, "calls_held") > held
    };
    assert!((0..5).all(|_| visit(&mut stage, 500)), "no batch has said so yet");
    stage.server(4, "another");
    assert!(!visit(&mut stage, 500));

    stage.restart(4);
    stage.server(4, "new, so that a batch is written");
    stage.restart(4);
    let successor = stage.server(4, "s");
    call(&mut stage, 0, successor);
    stage.pass_ms(749);
    assert_eq!(stage.next(successor), None);
    stage.pass_ms(1);
    hears!(stage, successor, Invoke);
}

/// Host 5 gives its seat to host 1, and neither it nor host 6 hears that this was committed.
#[test]
fn a_successor_that_passes_the_gate_of_an_ended_epoch_still_outwaits_the_lease() {
    let mut stage = with_leases();
    let server = stage.server(4, "s");
    let is_behind = |host| host == 5 || host == 6;
    stage.lose(move |_, to, message| {
        let is_news = matches!(message, Message::Replica(it) if it.group == 4 && it.epoch() > 0);
        is_news && is_behind(to)
    });
    let now = stage.now;
    stage.host(4).move_guardian(now, 4, 5, Some(1)).unwrap();
    stage.pass_ms(1000);
    call(&mut stage, 0, server);
    hears!(stage, server, Invoke);

    stage.lose(move |from, to, _| [from, to].contains(&4) && !is_behind(from) && !is_behind(to));
    stage.swap_disk(4, MemoryStorage::new());
    stage.pass_ms(20);
    stage.deliver_lost();
    stage.pass_ms(20);
    let successor = stage.server(4, "s");
    call(&mut stage, 0, successor);
    assert_eq!(stage.next(successor), None, "the old lease may still run");
    stage.pass_ms(1000);
    hears!(stage, successor, Invoke);
}
