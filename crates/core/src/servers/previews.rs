//! Shows a standby's process the records that its host [imports](crate::failover), before the process may attach.
//!
//! It then has little left to replay when it takes over. When the tail moves, a process that takes
//! [bookmarks](super::bookmarks) goes on, unless that has passed all that it was shown. Any other begins again.

use std::collections::BTreeMap;

use amalgam_wire::{
    Lsn,
    local::{LogRecord, Preview},
    record::Data,
};

use super::bookmarks::{self, Occasion};
use crate::{SessionId, context::Context, ledger::Stream};

const PAGE_RECORDS_MAX: usize = 4096;

#[derive(Default)]
pub(super) struct Previews(BTreeMap<SessionId, Shown>);

/// What one process has been shown, by the log's LSNs.
struct Shown {
    tail: Lsn,
    next: Lsn,
    outlasts_its_tail: bool,
    awaits: Option<Awaited>,
}

impl Shown {
    /// Whether a stream with this tail goes on from these records. One that is imported anew begins above them all.
    fn leads_to(&self, tail: Lsn) -> bool {
        self.tail == tail || self.outlasts_its_tail && tail < self.next
    }
}

#[derive(PartialEq)]
enum Awaited {
    Read(u64),
    Process,
}

impl Previews {
    /// Reads the next page for a session that waits to attach, if there is one. `last_token` is that of the last read.
    pub fn flush(&mut self, cx: &mut Context, session: SessionId, last_token: &mut u64) {
        let Some(server) = cx.servers.of(session).map(|id| &cx.servers[id]) else { return };
        let (ledger, name) = (cx.replicas.own_ledger(), &server.name);
        let is_imported = ledger.copies().contains(name) && ledger.copy_number(name).is_none();
        let Some(&Stream { tail, next, .. }) = ledger.stream(name) else { return };
        if !server.takes_previews || !is_imported || ledger.first_undecided(name).is_some() {
            return;
        }
        let shown = self.0.entry(session).or_insert_with(|| Shown {
            tail,
            next: bookmarks::find(ledger, server)
                .filter(|it| it.is_preview)
                .map_or(tail, |it| it.next),
            outlasts_its_tail: server.takes_bookmarks,
            awaits: None,
        });
        let from = if shown.leads_to(tail) { shown.next } else { tail };
        if shown.awaits.is_none() {
            if from < next {
                *last_token += 1;
                shown.awaits = Some(Awaited::Read(*last_token));
                cx.replicas.read(*last_token, name, from, PAGE_RECORDS_MAX);
            }
            cx.servers.note_previewed(session, from);
        }
    }

    pub fn handle_read(&mut self, cx: &mut Context, token: u64, found: Vec<Data>) {
        let is_its = |(_, it): &(_, &mut Shown)| it.awaits == Some(Awaited::Read(token));
        let Some((&session, shown)) = self.0.iter_mut().find(is_its) else { return };
        shown.awaits = None;
        let Some((stream, first)) = stream_of(cx, session).zip(found.first()) else { return };
        if first.lsn < stream.tail || first.lsn > stream.tail && !shown.leads_to(stream.tail) {
            return;
        }
        let (begins, next) = (first.lsn == stream.tail, first.lsn + found.len() as u64);
        *shown = Shown { tail: stream.tail, next, awaits: Some(Awaited::Process), ..*shown };
        let records = found.into_iter().map(|it| show(stream, it)).collect();
        let preview = Preview { begins, records, has_more: next < stream.next };
        cx.out.count("previews");
        cx.out.add("records_previewed", preview.records.len() as u64);
        bookmarks::give(cx, session, next, Occasion::Preview);
        cx.notify(session, preview);
    }

    pub fn handle_previewed(&mut self, session: SessionId) {
        self.0.entry(session).and_modify(|it| _ = it.awaits.take_if(|it| *it == Awaited::Process));
    }

    /// The session is about to be told that it has attached.
    pub fn finish(&mut self, cx: &mut Context, session: SessionId, has_doubts: bool) {
        if let Some(shown) = self.0.remove(&session).filter(|it| it.tail < it.next)
            && (has_doubts || stream_of(cx, session).is_none_or(|it| !shown.leads_to(it.tail)))
            && !planted!("stale-preview-stands")
        {
            cx.notify(session, Preview { begins: true, ..Preview::default() });
        }
    }

    pub fn handle_disconnected(&mut self, session: SessionId) {
        self.0.remove(&session);
    }
}

/// A record as its server sees it.
pub(super) fn show(stream: &Stream, Data { lsn, txn, data, .. }: Data) -> LogRecord {
    LogRecord { lsn: stream.shown(lsn), txn, data, aborted: stream.aborted.contains(&lsn) }
}

fn stream_of(cx: &Context, session: SessionId) -> Option<&Stream> {
    cx.replicas.own_ledger().stream(&cx.servers[cx.servers.of(session)?].name)
}
