//! The other end of a pull and of a backfill. The holder promises nothing, and keeps no record for the puller's sake.

use std::time::Duration;

use amalgam_wire::{
    record::Data,
    replica::{Fetch, Fetched, LogCopy, PageTiming, Pull, Pulled},
};

use super::Group;
use crate::{
    Time,
    replica::{
        Seat, Turn,
        disk::{Fetching, Reader},
        parts::Whole,
    },
};

/// How long a copy is kept after a part of it was last asked for, besides the time that the asker allows that part.
const KEPT_FOR: Duration = Duration::from_secs(1);
const KEPT_FOR_MAX: Duration = Duration::from_secs(10);

/// A copy of the log that takes several messages, kept while its parts are being asked for.
pub struct KeptCopy {
    id: u64,
    copy: Whole,
    pub expires_at: Time,
}

impl Group {
    pub(super) fn serve_pull(&mut self, from: Seat, request: Pull, turn: &mut Turn) {
        let Pull { id, applied, offset, terms } = request;
        let kept = self.copying.kept.extract_if(from..=from, |_, kept| kept.id == id).next();
        let copy = match kept {
            Some((_, kept)) => kept.copy,
            None if offset > 0 || self.store.promises.rebuilding && !self.is_salvaged() => return,
            None => Whole::of(&self.copy_log(applied)),
        };
        let part = copy.part(offset, turn.disk.limits.page_bytes(terms));
        if part.bytes.len() < copy.len() {
            let patience = Duration::from_millis(terms.map_or(0, |it| it.patience_ms.into()));
            let expires_at = turn.now + KEPT_FOR_MAX.min(KEPT_FOR + patience);
            self.copying.kept.insert(from, KeptCopy { id, copy, expires_at });
        }
        let timing = terms.map(|it| PageTiming { asked_us: it.asked_us, reading_us: 0 });
        self.send(from, Pulled { id, part, timing }, turn);
    }

    pub(super) fn serve_fetch(&mut self, seat: Seat, request: Fetch, turn: &mut Turn) {
        let Fetch { id, server, from, until, terms } = request;
        let request = Fetching { seat, id, terms, since: turn.now };
        let reader = Reader::Puller { group: self.store.group, request };
        if turn.disk.read(reader, &server, self.store.index.run(&server, from..until)).is_none() {
            let may_have = self.store.awaits_index().then_some(true);
            let unproven = self.store.unproven_checksum(&server, from);
            self.send(seat, Fetched { may_have, unproven, ..self.fetched(id, turn) }, turn);
        }
    }

    /// The disk reads whole frames, which may hold more than a page.
    pub fn send_fetched(&mut self, request: Fetching, mut records: Vec<Data>, turn: &mut Turn) {
        let Fetching { seat, id, terms, since } = request;
        let (bytes_max, mut bytes) = (turn.disk.limits.page_bytes(terms), 0);
        records.retain(|it| {
            let start = bytes;
            bytes += it.data.len();
            start < bytes_max
        });
        let reading_us = turn.now.since(since).as_micros().try_into().unwrap_or(u32::MAX);
        let timing = terms.map(|it| PageTiming { asked_us: it.asked_us, reading_us });
        self.send(seat, Fetched { records, timing, ..self.fetched(id, turn) }, turn);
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
