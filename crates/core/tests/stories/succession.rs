//! A server that takes over from another has that one's log marked.

use amalgam_wire::{
    Predecessor, Style, TxnId,
    local::{self, Follow},
    peer::Message,
};

use crate::stage::{Process, Stage, hears};

/// "old_db" on host 4 has forced one record, and "new" on host 0 is to follow it.
fn two_servers() -> (Stage, Process, Process) {
    let mut stage = Stage::new(8);
    let (former, successor) = (stage.server(4, "old_db"), stage.server(0, "new"));
    write(&mut stage, former, 0);
    stage.ask(former, local::Force { tag: 1 });
    hears!(stage, former, Forced);
    (stage, former, successor)
}

fn write(stage: &mut Stage, server: Process, lsn: u64) {
    stage.ask(server, local::Write { lsn, txn: None, data: "record".into() });
}

fn follow(stage: &mut Stage, successor: Process) {
    stage.ask(successor, Follow { tag: 1, host: 4, name: "old-db".into() });
}

fn answer(stage: &mut Stage, successor: Process) -> Predecessor {
    hears!(stage, successor, Followed).predecessor()
}

/// For each of its records, whether that is the successor's mark.
fn marks(stage: &mut Stage, server: Process) -> Vec<bool> {
    stage.ask(server, local::Scan { tag: 1, from: 0, limit: None, txn: None });
    let records = hears!(stage, server, Scanned).records;
    records.iter().map(|it| it.aborted && it.txn == Some(TxnId::none_at(0))).collect()
}

#[test]
fn only_a_stopped_server_is_marked_and_once_is_enough() {
    let (mut stage, former, successor) = two_servers();
    follow(&mut stage, successor);
    assert_eq!(answer(&mut stage, successor), Predecessor::Running);
    stage.kill(former);
    for _ in 0..2 {
        follow(&mut stage, successor);
        assert_eq!(answer(&mut stage, successor), Predecessor::Told);
    }
    stage.restart(4);
    stage.pass_ms(1000);
    let former = stage.server(4, "old_db");
    assert_eq!(marks(&mut stage, former), [false, true]);
}

/// Its last record is not in the ledger yet, a second question comes, and so does the server itself.
#[test]
fn a_mark_follows_all_that_was_written_and_is_forced_before_anybody_goes_on() {
    let (mut stage, former, successor) = two_servers();
    stage.lose(|from, _, it| from == 4 && matches!(it, Message::Replica(_)));
    write(&mut stage, former, 1);
    stage.kill(former);
    follow(&mut stage, successor);
    follow(&mut stage, successor);
    assert_eq!(answer(&mut stage, successor), Predecessor::Unreached);
    let former = stage.start(4, "old_db", Style::TwoPhase);
    stage.pass_ms(100);
    assert!(stage.next(successor).is_none() && stage.next(former).is_none());

    stage.heal();
    stage.pass_ms(2000);
    assert_eq!(answer(&mut stage, successor), Predecessor::Told);
    stage.attached(former).unwrap();
    assert_eq!(marks(&mut stage, former), [false, false, true]);
}

/// A copy that was set back with its memory may not answer until it has started again.
#[test]
fn a_mark_outlives_its_hosts_disk_and_memory() {
    for case in ["an empty disk", "an old disk", "a snapshot"] {
        let [(mut stage, successor), (snapshot, _)] = [(); 2].map(|()| {
            let (mut stage, former, successor) = two_servers();
            stage.kill(former);
            (stage, successor)
        });
        follow(&mut stage, successor);
        assert_eq!(answer(&mut stage, successor), Predecessor::Told);
        match case {
            "an empty disk" => stage.swap_disk(4, Default::default()),
            "an old disk" => stage.swap_disk(4, snapshot.backup(4)),
            _ => {
                stage.set_back(4, snapshot);
                let former = stage.start(4, "old_db", Style::TwoPhase);
                stage.pass_ms(3000);
                assert!(!matches!(stage.next(former), Some(local::Notice::Attached(_))));
                stage.restart(4);
            }
        }
        stage.pass_ms(3000);
        let former = stage.server(4, "old_db");
        assert_eq!(marks(&mut stage, former), [false, true], "{case}");
    }
}

#[test]
fn a_retired_name_stays_without_records() {
    let (mut stage, former, successor) = two_servers();
    stage.ask(former, local::MoveTail { lsn: 1 });
    stage.kill(former);
    follow(&mut stage, successor);
    assert_eq!(answer(&mut stage, successor), Predecessor::Told);
    let former = stage.server(4, "old_db");
    assert_eq!(marks(&mut stage, former), []);
}
