//! Servers that offer their votes with their replies.

use amalgam_wire::{Outcome, Reason, Vote};

use crate::stage::{Stage, hears};

#[test]
fn those_who_offer_are_not_asked_and_a_reader_holds_on_until_commit_begins() {
    let mut stage = Stage::new(8);
    let owner = stage.owner(0);
    let [reader, writer] = [4, 5].map(|host| stage.server(host, "s"));
    let txn = stage.begin(owner);
    stage.offer(reader, txn, Vote::ReadOnly);
    stage.offer(writer, txn, Vote::Recoverable);
    stage.call(txn, &[owner, reader]);
    stage.call(txn, &[owner, writer]);
    stage.pass_ms(1000);
    assert_eq!(stage.next(reader), None);

    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    hears!(stage, reader, End);
    assert!(stage.ended(writer));
}

#[test]
fn an_offer_does_not_cover_a_call_that_is_still_running() {
    let mut stage = Stage::new(4);
    let (owner, server) = (stage.owner(0), stage.server(1, "s"));
    let txn = stage.begin(owner);
    stage.send_call(owner, None, txn, server);
    stage.send_call(owner, None, txn, server);
    let calls = [(); 2].map(|()| hears!(stage, server, Invoke).call);
    for (call, offer) in calls.into_iter().zip([Vote::ReadOnly, Vote::Abort]) {
        stage.offer(server, txn, offer);
        stage.reply(server, call);
        assert_eq!(stage.returned(owner), Ok(()));
    }
    stage.commit(owner, txn);
    stage.vote(server, Vote::Abort);
    assert_eq!(stage.finished(owner), Err(Reason::Vetoed));
}

#[test]
fn an_offer_dies_with_its_server() {
    let mut stage = Stage::new(4);
    let (owner, reader) = (stage.owner(0), stage.server(1, "s"));
    let txn = stage.begin(owner);
    stage.offer(reader, txn, Vote::ReadOnly);
    stage.call(txn, &[owner, reader]);
    stage.kill(reader);
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Err(Reason::Failure));
}

/// The decision is already in the log, ahead of the record, so nothing would ever give that record a fate.
#[test]
fn a_record_that_a_reader_writes_while_its_root_decides_is_void() {
    let mut stage = Stage::new(4);
    let (owner, reader, writer) =
        (stage.owner(0), stage.server(0, "reader"), stage.server(0, "store"));
    let txn = stage.work(owner, &[reader], Vote::ReadOnly);
    stage.offer(writer, txn, Vote::Recoverable);
    stage.call(txn, &[owner, writer]);
    stage.hang_disks(0..4);
    stage.commit(owner, txn);
    stage.ask(reader, amalgam_wire::local::Write { lsn: 0, txn: Some(txn), data: "late".into() });
    stage.resume_disks();
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    stage.pass_ms(2000);
    let is_open = stage.host(0).replicas().own_ledger().open().contains_key(&txn);
    assert_eq!((stage.ended(reader), is_open), (false, false));
    assert_eq!(stage.scan(reader), [true]);
}
