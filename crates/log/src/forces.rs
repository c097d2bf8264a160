//! How batches reach the disk: when a force starts, what it carries, and what its end makes durable.

use std::{mem, time::Duration};

use amalgam_wire::Time;
use bytes::Bytes;

use super::{
    Location, LogEvent, MARK_DELAY, PAGE_BYTES, SharedLog, Sink,
    disk::{DiskRequest, Force, Work},
    format::{Batch, Position},
};

/// A backlog of this size is written unasked, so that the next force does not have to carry it.
pub(super) const UNASKED_BYTES: usize = 256 << 10;

/// A batch that the disk was given. It counts as durable only after all before it.
pub(super) struct Forcing {
    pub start: Position,
    pub bytes: Bytes,
    has_end_mark: bool,
    last_frame: Option<Location>,
    trailer_at: Option<Position>,
    next: Position,
    started_at: Time,
    /// How many of its copies are not durable yet.
    awaited: u8,
}

impl SharedLog {
    /// How long the oldest force that is not done has been under way.
    pub fn force_wait(&self, now: Time) -> Duration {
        self.forcing.front().map_or(Duration::ZERO, |force| now.since(force.started_at))
    }

    /// When the next force may start, if there is one to start.
    pub(super) fn force_at(&self) -> Option<Time> {
        let sent = self.sent();
        let sent_bytes: usize = self.forcing.iter().map(|force| force.bytes.len()).sum();
        let due = self.wanted > sent || self.backlog_bytes - sent_bytes >= UNASKED_BYTES;
        let has_work =
            self.can_seal() || !self.closed.front().unwrap_or(&self.open).bytes.is_empty();
        // Writes to one page would take turns anyway, and a seal is durable before what follows it.
        // A label that names a seal speaks for all before it too.
        let is_apart = self.forcing.is_empty()
            || sent.segment == self.durable.segment
                && sent.offset.is_multiple_of(self.page_bytes())
                && self.forcing.back().is_some_and(|it| !it.has_end_mark)
                && !(self.has_next_segment() && self.wants_mirror(sent.segment));
        let may_start = has_work && is_apart && !self.lacks_mirror(sent.segment);
        self.pace.next_at(self.forcing.len()).filter(|_| due && may_start)
    }

    /// How far the disk has been given forces.
    pub(super) fn sent(&self) -> Position {
        self.forcing.back().map_or(self.durable, |force| force.next)
    }

    pub(super) fn wants_mirror(&self, segment: u64) -> bool {
        self.is_mirrored && !self.is_plain(segment)
    }

    /// No force starts without its mirror, not even one that would free a file.
    fn lacks_mirror(&self, segment: u64) -> bool {
        self.wants_mirror(segment) && self.segments.mirror_of(segment).is_none()
    }

    /// Whether the next [`Self::flush`] may start a force.
    pub fn is_force_due(&self, now: Time) -> bool {
        self.force_at().is_some_and(|at| at <= now)
    }

    /// Whether the next frame would begin in a later page than the one in which this frame ends.
    pub fn has_left_page_of(&self, frame: Location) -> bool {
        let end = self.open.end();
        (end.segment, end.offset / PAGE_BYTES) > (frame.segment, frame.end_offset() / PAGE_BYTES)
    }

    /// In proportion for tiny segments, so that tests with those overlap too.
    fn page_bytes(&self) -> u32 {
        PAGE_BYTES.min(self.segments.segment_bytes() / 16)
    }

    fn can_seal(&self) -> bool {
        self.has_next_segment() && !self.segments.is_marking_mirror()
    }

    /// Whether a batch is closed, and the files are ready for the log to go on after it.
    fn has_next_segment(&self) -> bool {
        let Some(next) = self.closed.front().map(|it| it.start.segment + 1) else { return false };
        self.segments.file(next).is_some() && !self.lacks_mirror(next)
    }

    pub(super) fn start_force(&mut self, now: Time, out: &mut impl Sink) {
        if self.pace.overlaps() && self.closed.is_empty() && !self.is_short_of_space() {
            self.backlog_bytes += self.open.pad(self.page_bytes(), self.segments.segment_bytes());
        }
        let (mut batch, next) = if self.can_seal() {
            let mut batch = self.closed.pop_front().expect("there is one to seal");
            batch.seal();
            let next = batch.successor().start;
            (batch, next)
        } else {
            // With no next segment yet, a closed batch goes without its seal, which follows later.
            let oldest = self.closed.front_mut().unwrap_or(&mut self.open);
            let next = oldest.end();
            (mem::replace(oldest, Batch::new(oldest.identity, next)), next)
        };
        if !self.forcing.is_empty() {
            batch.vouch_only_for(self.durable.offset);
            out.count("fsyncs_overlapped");
        }
        let Batch { identity, start, mut bytes, last_frame, trailer_at } = batch;
        // After padding, the next page may belong to a force that overtakes this one.
        let has_end_mark = self.wants_mirror(start.segment)
            && next.segment == start.segment
            && !(self.pace.overlaps() && next.offset.is_multiple_of(self.page_bytes()));
        let frame_bytes = bytes.len();
        if has_end_mark {
            bytes.extend(identity.end_mark(next));
        }
        let bytes = Bytes::from(bytes);
        let file = self.segments.file(start.segment).expect("its label preceded the last seal");
        out.count("fsyncs");
        out.add("log_bytes", frame_bytes as u64);
        let mirror =
            self.segments.mirror_of(start.segment).filter(|_| self.wants_mirror(start.segment));
        let force = Force { file, offset: start.offset, bytes: bytes.clone(), frame_bytes, mirror };
        out.request(DiskRequest(match mirror {
            // The next force may tear the mirror so that it seems to end sooner, and the label shows that.
            Some(_) if next.segment > start.segment => {
                Work::Seal { force, label: self.segments.label_after_seal(next.segment).into() }
            }
            _ => Work::Force(force),
        }));
        let (started_at, awaited) = (now, 1 + u8::from(mirror.is_some()));
        let bytes = bytes.slice(..frame_bytes);
        let force = Forcing {
            start,
            bytes,
            has_end_mark,
            last_frame,
            trailer_at,
            next,
            started_at,
            awaited,
        };
        self.forcing.push_back(force);
        self.pace.note_start(now);
    }

    pub(super) fn handle_forced(
        &mut self,
        now: Time,
        offset: u32,
        copies: u8,
        out: &mut impl Sink,
    ) {
        let force = self.forcing.iter_mut().find(|force| force.start.offset == offset);
        let force = force.expect("the force was under way");
        force.awaited -= copies;
        if force.awaited > 0 {
            return;
        }
        out.time_force(now.since(force.started_at));
        self.pace.note_end(now.since(force.started_at));
        while let Some(forced) = self.forcing.pop_front_if(|force| force.awaited == 0) {
            (self.durable, self.waits_since) = (forced.next, None);
            self.relied_on = forced.trailer_at.unwrap_or(forced.next);
            self.backlog_bytes -= forced.bytes.len();
            if let Some(frame) = forced.last_frame {
                self.last_durable_frame = frame;
                self.events.push_back(LogEvent::Synced(frame));
            }
        }
        self.advance_durable_marks();
        self.mark_at.get_or_insert(now + MARK_DELAY);
    }
}
