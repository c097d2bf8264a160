//! The other end of a pull and of a backfill. The holder promises nothing, and keeps no record for the puller's sake.

use std::time::Duration;

use amalgam_wire::{
    record::Data,
    replica::{Fetch, Fetched, LogCopy, Pull, Pulled},
};

use super::Group;
use crate::{
    Time,
    replica::{Seat, Turn, disk::Reader, parts::Whole},
};

/// How long a copy is kept after a part of it was last asked for.
const KEPT_FOR: Duration = Duration::from_secs(1);

/// A copy of the log that takes several messages, kept while its parts are being asked for.
pub struct KeptCopy {
    id: u64,
    copy: Whole,
    pub expires_at: Time,
}

impl Group {
    pub(super) fn serve_pull(&mut self, from: Seat, request: Pull, turn: &mut Turn) {
        let Pull { id, applied, offset } = request;
        let kept = self.copying.kept.extract_if(from..=from, |_, kept| kept.id == id).next();
        let copy = match kept {
            Some((_, kept)) => kept.copy,
            None if offset > 0 || self.store.promises.rebuilding && !self.is_salvaged() => return,
            None => Whole::of(&self.copy_log(applied)),
        };
        let part = copy.part(offset, turn.disk.limits.chunk_bytes);
        if part.bytes.len() < copy.len() {
            self.copying.kept.insert(from, KeptCopy { id, copy, expires_at: turn.now + KEPT_FOR });
        }
        self.send(from, Pulled { id, part }, turn);
    }

    pub(super) fn serve_fetch(&mut self, seat: Seat, request: Fetch, turn: &mut Turn) {
        let Fetch { id, server, from, until } = request;
        let reader = Reader::Puller { group: self.store.group, seat, id };
        if turn.disk.read(reader, &server, self.store.index.run(&server, from..until)).is_none() {
            let may_have = self.store.awaits_index().then_some(true);
            let unproven = self.store.unproven_checksum(&server, from);
            self.send(seat, Fetched { may_have, unproven, ..self.fetched(id, turn) }, turn);
        }
    }

    pub fn send_fetched(&mut self, to: Seat, id: u64, records: Vec<Data>, turn: &mut Turn) {
        self.send(to, Fetched { records, ..self.fetched(id, turn) }, turn);
    }

    fn fetched(&self, id: u64, turn: &Turn) -> Fetched {
        let has_all_at = self.is_caught_up(turn.disk).then_some(self.store.applied.index);
        let trails = self.store.trails();
        let applied = trails.is_some().then(|| self.store.applied_point());
        Fetched { id, has_all_at, applied, trails, ..Fetched::default() }
    }

    fn copy_log(&self, applied: u64) -> LogCopy {
        if let Some(tail) = self.node.tail(applied) {
            return LogCopy { tail, snapshot: None };
        }
        let tail = self.node.tail(self.store.applied.index);
        let tail = tail.expect("the window holds all that is not applied");
        LogCopy { tail, snapshot: Some(self.store.snapshot()) }
    }
}
