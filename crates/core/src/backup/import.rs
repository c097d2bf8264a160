//! Writes the records of a server from a backup into this host's log, under a name that is new here.
//!
//! They keep their numbers and their transactions, since a server's records may refer to both. The ledger marks the
//! name until the last record is in, so no server starts from a part of them, and the command can go on after a crash.

use amalgam_wire::{
    NAME_BYTES_MAX, PAYLOAD_BYTES_MAX,
    backup::{self, BackupReply},
    record::{Data, Restoring},
};

use crate::{
    context::Context,
    replica::{Standing, Ticket},
};

/// It leaves so many segments of room to the other servers.
const SEGMENTS_LEFT: u64 = 4;

/// One order, which waits for its force.
pub(super) struct Import {
    pub asker: u64,
    pub server: String,
    pub force: Ticket,
}

impl Import {
    pub fn write(cx: &mut Context, asker: u64, order: backup::Import) -> Result<Self, String> {
        let backup::Import { restoring, records, mut is_last } = order;
        let server = restoring.server.clone();
        let mut next = match check(cx, &restoring, &records)? {
            Some(next) => next,
            None => {
                cx.replicas.write(restoring.clone().into());
                restoring.first
            }
        };
        for record in records {
            if record.lsn != next {
                is_last = false;
                break;
            }
            let is_committed = record.txn.map(|_| !record.void);
            cx.replicas.write(Data { server: server.clone(), is_committed, ..record }.into());
            next = next.saturating_add(1);
        }
        if is_last {
            cx.replicas.write(Restoring { source: None, ..restoring }.into());
        }
        Ok(Self { asker, server, force: cx.replicas.force() })
    }

    pub fn reply(&self, cx: &Context) -> BackupReply {
        let next = cx.replicas.own_ledger().stream(&self.server).map(|it| it.next);
        BackupReply { next, ..BackupReply::default() }
    }
}

/// The record that comes next, if this restore has begun.
fn check(cx: &Context, restoring: &Restoring, records: &[Data]) -> Result<Option<u64>, String> {
    let Restoring { server, first, source } = restoring;
    let stream = cx.replicas.own_ledger().stream(server);
    let is_taken = cx.servers.named(server).is_some_and(|it| cx.servers[it].is_held())
        || cx.config.placement.service_at(cx.config.host, server).is_some()
        || stream.is_some_and(|it| (it.restoring, it.tail) != (*source, *first));
    if !(1..=NAME_BYTES_MAX).contains(&server.len()) {
        Err(format!("a server's name has 1 to {NAME_BYTES_MAX} bytes"))
    } else if source.is_none() || records.iter().any(|it| it.data.len() > PAYLOAD_BYTES_MAX) {
        Err("those records are from no backup".into())
    } else if cx.replicas.standing() != Standing::Open {
        Err("it is not open".into())
    } else if is_taken {
        Err(format!("it has, or has had, a server {server:?}; choose another name"))
    } else if cx.replicas.room_for_records() < SEGMENTS_LEFT * u64::from(cx.config.segment_bytes) {
        Err("its disk, or those of its guardians, are nearly full".into())
    } else {
        Ok(stream.map(|it| it.next))
    }
}
