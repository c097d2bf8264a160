//! A retry that a lock has put in its line: when it begins, and with which marks.

use amalgam_wire::{
    Abort, Marks, TxnId,
    deadlock::{Invite, ToDetector},
    local::{Begin, Begun, Cancel, Notice, Reply},
};

use crate::stage::{Process, Stage, hears};

fn ask_to_begin(stage: &mut Stage, owner: Process, tag: u64, age: Option<u64>) {
    stage.ask(
        owner,
        Begin { tag, timeout_ms: 10_000, age, can_yield: Some(true), ..Default::default() },
    );
}

/// The try calls the server, which puts it in line. Gives the marks of that call.
fn turn_away(stage: &mut Stage, [owner, server]: [Process; 2], txn: TxnId) -> Marks {
    stage.send_call(owner, None, txn, server);
    let invoke = hears!(stage, server, Invoke);
    stage.ask(
        server,
        Reply { call: invoke.call, result: Abort::in_line().into(), ..Reply::default() },
    );
    assert!(!stage.ended(server) && stage.returned(owner).is_err());
    stage.ask(owner, Cancel { txn });
    invoke.marks.into()
}

fn put_in_line(stage: &mut Stage, pair: [Process; 2], tag: u64) -> Begun {
    ask_to_begin(stage, pair[0], tag, None);
    let begun = hears!(stage, pair[0], Begun);
    turn_away(stage, pair, begun.txn);
    begun
}

fn invite(stage: &mut Stage, server: Process, txns: Vec<TxnId>) {
    stage.ask(server, ToDetector { kind: Some(Invite { txns, ..Invite::default() }.into()) });
}

#[test]
fn a_retry_waits_for_its_invitation_whether_that_comes_from_afar_late_or_early() {
    for (host, wait_ms) in [(0, Some(20)), (1, Some(20)), (1, Some(2000)), (1, None)] {
        let mut stage = Stage::new(4);
        let pair @ [owner, server] = [stage.owner(0), stage.server(host, "s")];
        let first = put_in_line(&mut stage, pair, 1);
        if let Some(ms) = wait_ms {
            ask_to_begin(&mut stage, owner, 1, Some(first.age));
            stage.pass_ms(ms);
            assert_eq!(stage.next(owner), None);
            invite(&mut stage, server, vec![first.txn]);
        } else {
            invite(&mut stage, server, vec![first.txn]);
            ask_to_begin(&mut stage, owner, 1, Some(first.age));
        }
        let retry = hears!(stage, owner, Begun).txn;
        assert!(turn_away(&mut stage, pair, retry).contains(Marks::INVITED));
    }
}

#[test]
fn retries_whose_invitations_are_lost_ask_again_and_keep_no_first_try_waiting() {
    let mut stage = Stage::new(4);
    let pair @ [owner, _] = [stage.owner(0), stage.server(1, "s")];
    for tag in 0..40 {
        let first = put_in_line(&mut stage, pair, tag);
        ask_to_begin(&mut stage, owner, tag, Some(first.age));
    }
    stage.pass_ms(2600);
    let other = stage.owner(0);
    stage.begin(other);
    stage.pass_ms(2300);
    let begun =
        std::iter::from_fn(|| stage.next(owner)).filter(|it| matches!(it, Notice::Begun(_)));
    assert_eq!(begun.count(), 40);
}

#[test]
fn a_queue_that_is_full_of_retries_in_line_makes_way_for_a_first_try() {
    let mut stage = Stage::with(4, |config| config.transactions_max = 8);
    let pair @ [owner, server] = [stage.owner(0), stage.server(1, "s")];
    let tries = Vec::from_iter((0..256).map(|tag| put_in_line(&mut stage, pair, tag)));
    tries.iter().for_each(|it| ask_to_begin(&mut stage, owner, it.tag, Some(it.age)));
    let other = stage.owner(0);
    stage.begin(other);
    assert_eq!(hears!(stage, owner, Finished).tag, 0);
    ask_to_begin(&mut stage, owner, 0, Some(tries[0].age));
    assert_eq!(stage.next(owner), None, "it has lost its place");
    invite(&mut stage, server, vec![tries[0].txn]);
    assert_eq!(hears!(stage, owner, Begun).tag, 0);
}

#[test]
fn invitations_of_unknown_tries_and_hosts_do_nothing() {
    let mut stage = Stage::new(4);
    let (owner, server) = (stage.owner(0), stage.server(1, "s"));
    let txn = stage.begin(owner);
    invite(&mut stage, server, vec![txn, TxnId::none_at(2), TxnId::none_at(u32::MAX)]);
    stage.send_call(owner, None, txn, server);
    assert!(!Marks::from(hears!(stage, server, Invoke).marks).contains(Marks::INVITED));
}

#[test]
fn a_retry_does_not_ask_again_while_its_lock_says_that_it_has_its_place() {
    for host in [0, 1] {
        let mut stage = Stage::new(4);
        let pair @ [owner, server] = [stage.owner(0), stage.server(host, "s")];
        let first = put_in_line(&mut stage, pair, 1);
        let age = Some(first.age);
        stage.ask(owner, Begin { tag: 1, timeout_ms: 60_000, age, ..Default::default() });
        for _ in 0..5 {
            stage.pass_ms(2000);
            let invite = Invite { kept: vec![first.txn], ..Invite::default() };
            stage.ask(server, ToDetector { kind: Some(invite.into()) });
            assert_eq!(stage.next(owner), None);
        }
        stage.pass_ms(2600);
        assert_eq!(hears!(stage, owner, Begun).tag, 1, "the lock has fallen silent");
    }
}

#[test]
fn in_a_jam_an_old_retry_is_backlog_only_once_it_has_been_invited_in_vain() {
    let mut stage = Stage::new(4);
    let pair @ [owner, server] = [stage.owner(0), stage.server(1, "s")];
    let Begun { mut txn, age, .. } = put_in_line(&mut stage, pair, 1);
    for is_backlog in [false, true, true] {
        ask_to_begin(&mut stage, owner, 1, Some(age));
        stage.pass_ms(1500);
        let invite = Invite { txns: vec![txn], kept: vec![], gives_way: Some(true) };
        stage.ask(server, ToDetector { kind: Some(invite.into()) });
        txn = hears!(stage, owner, Begun).txn;
        assert_eq!(turn_away(&mut stage, pair, txn).contains(Marks::BACKLOG), is_backlog);
    }
}
