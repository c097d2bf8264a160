//! Logging the committed parts that a fence has collected and the log lacks.

use std::collections::{BTreeMap, BTreeSet};

use amalgam_wire::{
    Lsn,
    record::{Data, Ended, Part, Prepared},
};

use crate::{
    context::{Context, UNLOGGED_BYTES_MAX},
    txn::Manager,
};

/// No record is smaller than eight bytes, so only the last resort, which may lose any part of a log,
/// leaves a longer hole.
const HOLE_MAX: Lsn = UNLOGGED_BYTES_MAX as Lsn / 8;

/// In the order of their ballots, which for any one key is the order of its locks.
pub(super) fn missing(cx: &Context, parts: &[Part]) -> Vec<Part> {
    let ledger = cx.replicas.own_ledger();
    let is_missing = |part: &&Part| part.name().is_some_and(|name| !ledger.has_ballot(name));
    let mut missing = Vec::from_iter(parts.iter().filter(is_missing).cloned());
    if !planted!("restore-out-of-order") {
        missing.sort_unstable_by_key(|part| part.position);
    }
    missing
}

/// Their records get new numbers, since the log may have given theirs to others. The name is logged after a part's
/// records, so a crash before it leaves those aborted, and the part still missing.
pub(super) fn log(cx: &mut Context, missing: Vec<Part>) {
    let mut next_lsns = BTreeMap::new();
    for part in missing {
        let (txn, name) = (part.txn, part.name());
        for record in part.redo {
            let next = next_lsns
                .entry(record.server.clone())
                .or_insert_with(|| next_lsn(cx, &record.server));
            cx.replicas.write(Data { lsn: *next, ..record }.into());
            *next += 1;
            cx.out.count("records_collected");
        }
        // A name without its end would be in doubt about records that the part knows by other numbers.
        cx.replicas.write_together([
            Prepared { txn, name, ..Prepared::default() }.into(),
            Ended { txn, committed: true }.into(),
        ]);
    }
}

/// The migration of a log from a format before 8 that was not stopped in order. Its parts have no names, but their
/// records keep their numbers. The holes between those held nothing that committed.
pub(super) fn log_unnamed(cx: &mut Context, txns: &mut Manager, parts: Vec<Part>) {
    let records = parts.into_iter().filter(|part| part.name().is_none()).flat_map(|part| part.redo);
    let is_upgraded = !cx.replicas.own_ledger().trusted().is_empty();
    let missing = records.filter(|it| is_upgraded && next_lsn(cx, &it.server) <= it.lsn);
    let missing: BTreeMap<_, _> = missing.map(|it| ((it.server.clone(), it.lsn), it)).collect();
    let missing = Vec::from_iter(missing.into_values());
    txns.expect_restored(&mut cx.for_txns(), |server| missing.iter().any(|it| it.server == server));
    for records in missing.chunk_by(|one, next| one.server == next.server) {
        let server = &records[0].server;
        let mut next = next_lsn(cx, server);
        for record in records {
            if record.lsn - next > HOLE_MAX {
                tracing::error!(server, "dropping commits that lie far beyond the end of its log");
                break;
            }
            for lsn in next..record.lsn {
                cx.replicas.write(
                    Data { server: server.clone(), lsn, void: true, ..Data::default() }.into(),
                );
            }
            cx.replicas.write(record.clone().into());
            cx.out.count("records_collected");
            next = record.lsn.saturating_add(1);
        }
    }
    for txn in BTreeSet::from_iter(missing.iter().filter_map(|record| record.txn)) {
        cx.replicas.write(Ended { txn, committed: true }.into());
    }
}

fn next_lsn(cx: &Context, server: &str) -> Lsn {
    cx.replicas.own_ledger().stream(server).map_or(0, |stream| stream.next)
}
