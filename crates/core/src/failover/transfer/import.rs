//! Writes the records that one outline names into this host's log.
//!
//! Records that were decided in the other log are the same in every later state of it. While the stream holds only
//! such records, it is marked as *following* that copy, and a later import goes on from its end. The mark goes before
//! the first record that only this claim's fence has settled.

use std::hash::{DefaultHasher, Hash, Hasher};

use amalgam_wire::{
    HostId, Lsn,
    peer::CopyOutline,
    record::{Data, Discarded, Enrolled, Importing, Tail},
};
use bytes::Bytes;

use super::{download::Download, window::Window};
use crate::{
    context::Context,
    ledger::{Ledger, Settlement, Stream},
};

/// How many pages are asked for at a time. More would fill the sender's [room](crate::room), and have its calls refused.
const PAGES_MAX: usize = 3;
/// It leaves so many segments of room to the other servers.
const SEGMENTS_LEFT: u64 = 2;

pub(super) struct Import {
    pub download: Download,
    window: Window,
    /// As it was last written.
    importing: Importing,
    source: Stream,
    /// The other log has the fate of all records below this one.
    decided: Lsn,
    fits: bool,
    /// None for a standby that only follows, and takes no others.
    settlement: Option<Settlement>,
}

/// A new build may compute another, which only costs an import.
pub(super) fn digest(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

impl Import {
    /// This host's ledger must have all that has been written to the stream, and nobody else may write to it.
    pub fn begin(
        cx: &mut Context,
        holder: HostId,
        (outline, excerpt): (&CopyOutline, &Ledger),
        settlement: Option<Settlement>,
        is_awaited: bool,
    ) -> Self {
        let server = &outline.question.server;
        let source = excerpt.stream(server).cloned().unwrap_or_default();
        let (ledger, none) = (cx.replicas.own_ledger(), Stream::default());
        let own = ledger.stream(server).unwrap_or(&none);
        // A log gives an LSN to another record only in a later generation, after it has lost commits.
        let follows = Some(digest((outline.end.host, outline.end.generation, source.shift)));
        let fits = fits(cx, server, own, &source, is_awaited);
        let goes_on = (own.follows == follows || planted!("import-onto-leftovers"))
            && (fits || is_awaited || own.tail == own.next)
            && own.shown(own.tail) <= source.shown(source.tail)
            && own.shown(own.next) <= source.shown(source.next);
        let shift =
            if goes_on { own.shift } else { own.next.saturating_sub(source.shown(source.tail)) };
        let tail = source.shown(source.tail).saturating_add(shift);
        let first = (own.next.max(tail) - shift).saturating_add(source.shift);

        let server = || server.clone();
        let importing =
            Importing { server: server(), shift, follows, kept_bytes: source.kept_bytes };
        if !goes_on || own.tail < tail {
            let kept_bytes = cx.replicas.stream_bytes(&server(), tail);
            let (coordinator_log, marks_cuts) =
                (source.coordinator_log, source.marks_cuts.then_some(true));
            cx.replicas.write_together([
                Discarded { server: server() }.into(),
                Tail { server: server(), lsn: tail, kept_bytes }.into(),
                importing.clone().into(),
                Enrolled { server: server(), coordinator_log, marks_cuts, ..Enrolled::default() }
                    .into(),
            ]);
        }
        let decided = excerpt
            .first_undecided(&server())
            .filter(|_| !planted!("follow-past-doubts"))
            .unwrap_or(source.next);
        let (until, pages) = match settlement {
            _ if !fits => (source.next, 0),
            Some(_) => (source.next, PAGES_MAX),
            None if is_awaited || source.bytes >= cx.config.follow_bytes => (decided, PAGES_MAX),
            None => (first, 0),
        };
        let download = Download::new(holder, outline.end, &server(), first..until, pages);
        let window = Window::new(settlement.is_some());
        Self { download, window, importing, source, decided, fits, settlement }
    }

    /// True once all is written.
    pub fn flush(&mut self, cx: &mut Context) -> bool {
        while let room @ 1.. = self.window.room(cx)
            && !self.lacks_room(cx)
            && let Some(records) = self.download.take(room)
        {
            cx.out.add("records_imported", records.len() as u64);
            cx.out.add(
                "records_followed",
                if self.settlement.is_none() { records.len() as u64 } else { 0 },
            );
            for mut record in records {
                if self.settlement.as_ref().is_some_and(|it| it.is_aborted(&record))
                    && !planted!("import-commits-doubts")
                {
                    (record.void, record.data) = (true, Bytes::new());
                }
                self.write(cx, record);
            }
            self.window.force(cx);
        }
        self.download.flush(cx, self.window.pages());
        if let Some(settlement) = self.settlement.take_if(|_| self.download.is_done())
            && !planted!("import-without-collected-redo")
        {
            cx.out.add("records_collected", settlement.collected.len() as u64);
            settlement.collected.into_iter().for_each(|record| self.write(cx, record));
        }
        self.download.is_done()
    }

    /// A copy of less than a segment fits in the log's reserve.
    pub fn lacks_room(&self, cx: &Context) -> bool {
        let segment_bytes = u64::from(cx.config.segment_bytes);
        !self.fits
            || self.source.bytes > segment_bytes
                && cx.replicas.room_for_records() < SEGMENTS_LEFT * segment_bytes
    }

    fn write(&mut self, cx: &mut Context, record: Data) {
        if record.lsn >= self.decided
            && !planted!("settled-records-are-followed")
            && self.importing.follows.take().is_some()
        {
            cx.replicas.write(self.importing.clone().into());
        }
        let Importing { ref server, shift, .. } = self.importing;
        let (lsn, is_committed) =
            (self.source.shown(record.lsn).saturating_add(shift), record.txn.map(|_| !record.void));
        cx.replicas.write(Data { server: server.clone(), lsn, is_committed, ..record }.into());
    }
}

/// A standby that only follows also leaves room for the checkpoints of its host's other servers, or drops its records.
pub(super) fn fits(
    cx: &Context,
    server: &str,
    own: &Stream,
    source: &Stream,
    is_awaited: bool,
) -> bool {
    let segment_bytes = u64::from(cx.config.segment_bytes);
    let streams = cx.replicas.own_ledger().streams().values();
    let others =
        streams.filter(|&it| !is_awaited && it.follows.is_none() && !std::ptr::eq(it, own));
    let left = others.map(|it| it.bytes).fold(SEGMENTS_LEFT * segment_bytes, u64::saturating_add);
    let room = cx.replicas.room_for_records().saturating_add(own.bytes).saturating_sub(left);
    // A full store may be a sixteenth over its limit, and must still move between hosts with the same.
    // Under a lower limit it takes writes only if its checkpoint fits too.
    let is_allowed = cx.servers.log_bytes_max.is_none_or(|limit| {
        let is_lower = cx.servers.log_bytes_max_elsewhere.get(server) > Some(&limit);
        source.bytes <= (limit / 16).saturating_mul(if is_lower { 7 } else { 17 })
    });
    is_allowed && source.bytes <= room.max(segment_bytes)
}
