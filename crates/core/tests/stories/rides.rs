//! Votes that ride a Return: what they save, and what a restart then depends on.

use amalgam_wire::{HostId, Outcome, Reason, Style, TxnId, Vote, local, peer::Message};

use crate::stage::{Process, Stage, hears};

fn work(stage: &mut Stage, chain: &[Process], vote: Vote) -> TxnId {
    let txn = stage.begin(chain[0]);
    chain[1..].iter().for_each(|&server| stage.offer(server, txn, vote));
    stage.call(txn, chain);
    txn
}

fn write(stage: &mut Stage, chain: &[Process]) {
    let txn = work(stage, chain, Vote::Recoverable);
    stage.commit(chain[0], txn);
    assert_eq!(stage.finished(chain[0]), Ok(Outcome::Committed));
    chain[1..].iter().for_each(|&server| assert!(stage.ended(server)));
}

/// An owner on host 0, which hosts 1 to 3 guard, and a server on host 5, which now trusts it.
fn acquainted() -> (Stage, Process, Process) {
    let mut stage = Stage::new(12);
    let (owner, server) = (stage.owner(0), stage.server(5, "s"));
    write(&mut stage, &[owner, server]);
    (stage, owner, server)
}

#[test]
fn a_chain_commits_without_a_question() {
    let (mut stage, owner, middle) = acquainted();
    let leaf = stage.server(9, "s");
    write(&mut stage, &[owner, middle, leaf]);
    stage.lose(|_, _, message| matches!(message, Message::Prepare(_) | Message::Witness(_)));
    write(&mut stage, &[owner, middle, leaf]);
    assert_eq!(stage.lost, []);
}

#[test]
fn redo_that_only_the_birth_group_has_is_collected_past_its_dead_ward() {
    let (mut stage, owner, server) = acquainted();
    write(&mut stage, &[owner, server]);
    stage.crash(0);
    stage.restart(5);
    stage.pass_ms(1000);
    assert_eq!(stage.counter(5, "redo_collected"), 1);
    let (server, _) = stage.attach(5, "s", Style::TwoPhase);
    assert_eq!(stage.scan(server), [false, false]);
}

/// Otherwise the successor would serve without the transaction's locks, and never get its redo.
#[test]
fn a_vote_from_before_a_restart_cannot_commit() {
    let (mut stage, owner, server) = acquainted();
    let txn = work(&mut stage, &[owner, server], Vote::Recoverable);
    stage.restart(5);
    stage.pass_ms(30);
    stage.attach(5, "s", Style::TwoPhase);
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Err(Reason::Failure));
    assert_eq!(stage.counter(0, "rides_fenced"), 1);
}

#[test]
fn a_reader_that_restarts_serves_nobody_while_one_birth_group_is_out_of_reach() {
    let (mut stage, owner, reader) = acquainted();
    work(&mut stage, &[owner, reader], Vote::Volatile);
    stage.lose(|from, to, _| (from == 5 && to <= 3) || (from <= 3 && to == 5));
    stage.kill(reader);
    let reader = stage.owner(5);
    let (name, style) = ("s".into(), Style::TwoPhase.into());
    stage.ask(reader, local::Attach { tag: 1, name, style, ends_can_wait: None });
    stage.pass_ms(60_000);
    assert_eq!(stage.next(reader), None);

    stage.heal();
    stage.pass_ms(1000);
    hears!(stage, reader, Attached);
}

/// Every host has worked for host 0, and nothing is in doubt. Some time later all lose power, and
/// hosts 0 and 1 stay down. Of the others, 2 to 9 have a majority of their own groups.
fn open_after_power_loss(idle_ms: u64) -> Vec<HostId> {
    let mut stage = Stage::new(12);
    let owner = stage.owner(0);
    for host in 1..12 {
        let server = stage.server(host, "s");
        write(&mut stage, &[owner, server]);
    }
    stage.pass_ms(idle_ms);
    (0..12).for_each(|host| stage.crash(host));
    (2..12).for_each(|host| stage.restart(host));
    stage.pass_ms(60_000);
    (2..12).filter(|&host| stage.status(host).open).collect()
}

#[test]
fn one_group_without_a_majority_keeps_every_host_that_trusts_it_closed() {
    assert_eq!(open_after_power_loss(1000), []);
}

#[test]
fn but_not_once_that_trust_has_expired() {
    assert_eq!(open_after_power_loss(15_000), Vec::from_iter(2..=9));
}
