//! The shared log on one disk: checksummed frames in segments that are reused, and one fsync for
//! all who wait. It does not know what the frames hold.
//!
//! Appended frames gather in a *batch*, which is written and synced when the `pace` allows. Whatever
//! is appended meanwhile shares the next. Each batch says how far the log was durable when it was
//! written, which is how recovery tells a torn tail from damage. For the last batches, labels
//! say it a little later.

#[macro_use]
extern crate amalgam_planted;

mod disk;
mod forces;
mod format;
mod memory;
mod mirror;
mod pace;
mod readback;
mod recovery;
mod retry;
mod segments;
mod slack;
#[cfg(test)]
mod tests;
mod user;

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    ops::RangeInclusive,
    time::Duration,
};

use amalgam_wire::Time;
use bytes::Bytes;

pub use self::{
    disk::{DiskReply, DiskRequest, Force, Storage, is_full},
    format::{FORMAT, format_of},
    memory::MemoryStorage,
    recovery::{ERASE_MARKER, Naming, Start, naming},
    user::{Config, Error, Sink},
};
use self::{
    disk::{Done, Source, Work},
    forces::Forcing,
    format::{Batch, HEADER_BYTES, Identity, LABEL_BYTES, Marks, Position},
    pace::Pace,
    readback::Readback,
    recovery::Found,
    retry::Retries,
    segments::{SPARES_MAX, Segments},
    slack::Slack,
};

/// The unit in which a file system writes. Forces that are under way together never share one.
pub const PAGE_BYTES: u32 = 4096;

/// So long after a force, labels say how far the log is durable. That takes fsyncs of their own,
/// which only a seal waits for.
const MARK_DELAY: Duration = Duration::from_millis(250);

/// Where a frame is. Later frames compare greater, and the default is before them all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Location {
    /// Segments are numbered in order of use, and no number returns unless the log is erased.
    pub segment: u64,
    /// Within the segment.
    pub offset: u32,
    /// Of the frame's contents.
    pub len: u32,
}

/// Where a save begins.
pub struct Save(Position);

/// What recovery found. Unless the log is sound, it does nothing until [`SharedLog::erase`].
#[derive(Debug, PartialEq)]
pub enum Condition {
    /// No log at all.
    Empty,
    /// Every frame up to a torn tail.
    Sound,
    /// Frames are missing before the tail. The disk is left as it is.
    Damaged(String),
}

/// What the log reports.
#[derive(Debug)]
pub enum LogEvent {
    /// Every frame up to and including this one is durable.
    Synced(Location),
    /// The frames that were asked for under this token, in that order, checksums verified. One
    /// read may overtake another.
    Read(u64, Vec<Bytes>),
}

/// The log. A crash leaves a prefix of the frames, with all that were synced.
pub struct SharedLog {
    segments: Segments,
    /// The batch that takes new frames.
    open: Batch,
    /// Batches that have reached the end of their segment, oldest first.
    closed: VecDeque<Batch>,
    /// Oldest first, and all in one segment.
    forcing: VecDeque<Forcing>,
    durable: Position,
    /// The same, short of a last trailer.
    relied_on: Position,
    last_durable_frame: Location,
    /// How far a sync has been asked for.
    wanted: Position,
    waits_since: Option<Time>,
    backlog_bytes: usize,
    reserve_bytes: u64,
    slack: Slack,
    pace: Pace,
    is_mirrored: bool,
    retries: Retries,
    marks: Marks,
    /// The same, as far as the frames that allowed each of them are durable.
    durable_marks: Marks,
    /// The marks in between, each with how far the log must be durable for them.
    pending_marks: VecDeque<(Position, Marks)>,
    /// When a label is to name the durable end, if none does.
    mark_at: Option<Time>,
    readback: Option<Readback>,
    unsent_reads: Vec<Work>,
    /// The oldest segment of each unfinished read.
    reading: Vec<u64>,
    events: VecDeque<LogEvent>,
    /// Nobody knows what the disk holds, so nothing more is written or reported.
    stopped: bool,
}

impl SharedLog {
    /// Shows each frame from `start` on to `visit`, in order, and makes what it found durable.
    /// Damage may turn up after some frames were shown. A log keeps the segment size it began with.
    ///
    /// If the disk has no room to mend the log or to mirror its end, this fails with an error for which
    /// [`is_full`] holds. Nothing is lost then, and the caller tries again later.
    pub fn recover(
        config: impl Into<Config>,
        storage: &mut impl Storage,
        start: Start,
        mut visit: impl FnMut(Location, Bytes),
    ) -> Result<(Self, Condition), Error> {
        let config = &config.into();
        let mut last_frames = BTreeMap::new();
        let visit = |location: Location, frame| {
            last_frames.insert(location.segment, location);
            visit(location, frame)
        };
        let condition = match recovery::recover(config, storage, start, visit) {
            Ok(Some(found)) => {
                let readback =
                    found.has_skipped.then(|| Readback::new(found.marks.floor, found.end));
                let mut log = Self { readback, ..Self::new(config, found) };
                last_frames.into_values().for_each(|frame| log.note_found(frame));
                return Ok((log, Condition::Sound));
            }
            Ok(None) => Condition::Empty,
            Err(Error::Damaged(why)) => Condition::Damaged(why),
            Err(error) => return Err(error),
        };
        let segments = Segments::new(
            config.format,
            Identity::default(),
            config.segment_bytes,
            Marks::default(),
            VecDeque::new(),
            None,
        );
        let nothing = Self::new(config, Found { segments, ..Found::default() });
        Ok((Self { stopped: true, ..nothing }, condition))
    }

    /// Throws away whatever the disk holds, and starts a log whose first frames are `frames`,
    /// durably. A crash meanwhile leaves a log that is untouched, damaged or complete.
    pub fn erase(
        config: impl Into<Config>,
        storage: &mut impl Storage,
        frames: impl IntoIterator<Item: AsRef<[u8]>>,
    ) -> Result<(Self, Vec<Location>), Error> {
        let config = &config.into();
        let identity = Identity::new(config, 0);
        let (found, locations) =
            recovery::erase(storage, config.format, identity, config.segment_bytes, frames)?;
        Ok((Self::new(config, found), locations))
    }

    fn new(config: &Config, found: Found) -> Self {
        let identity = found.segments.identity();
        let mut log = Self {
            segments: found.segments,
            open: Batch::new(identity, found.end),
            closed: VecDeque::new(),
            forcing: VecDeque::new(),
            durable: found.end,
            relied_on: found.end,
            last_durable_frame: found.last_frame,
            wanted: found.end,
            waits_since: None,
            backlog_bytes: 0,
            reserve_bytes: 0,
            slack: Slack::default(),
            pace: Pace::new(config.force_pace),
            is_mirrored: config.is_mirrored,
            retries: Retries::default(),
            marks: found.marks,
            durable_marks: found.marks,
            pending_marks: VecDeque::new(),
            mark_at: None,
            readback: None,
            unsent_reads: Vec::new(),
            reading: Vec::new(),
            events: VecDeque::new(),
            stopped: false,
        };
        if log.head() + 1 == identity.keyed_from {
            log.close_segment();
        }
        log
    }

    /// The longest frame that [`Self::append`] takes: nearly a segment.
    pub fn frame_bytes_max(&self) -> usize {
        (self.segments.segment_bytes() - LABEL_BYTES - 2 * HEADER_BYTES) as usize
    }

    /// Appends a frame. It reaches the disk with the next sync; on a full disk it waits in memory.
    pub fn append(&mut self, frame: &[u8]) -> Location {
        self.make_room_for(frame);
        self.open.push(frame)
    }

    /// Appends a frame that only tells of those before it, and asks for a sync. While it is the last, no label or
    /// event says that it is durable. So damage to it alone passes for a torn tail, and rightly so.
    pub fn append_trailer(&mut self, frame: &[u8]) -> Location {
        self.make_room_for(frame);
        let location = self.open.push_trailer(frame);
        self.sync();
        location
    }

    fn make_room_for(&mut self, frame: &[u8]) {
        assert!(frame.len() <= self.frame_bytes_max(), "a frame is longer than a segment");
        if !self.open.has_room(frame, self.segments.segment_bytes()) {
            self.close_segment();
        }
        self.backlog_bytes += self.open.header_bytes() as usize + frame.len();
    }

    fn close_segment(&mut self) {
        let next = self.open.successor();
        self.slack.note(self.open.end(), self.segments.segment_bytes());
        self.backlog_bytes += self.open.header_bytes() as usize;
        self.closed.push_back(mem::replace(&mut self.open, next));
    }

    /// Asks for all frames so far to become durable. [`LogEvent::Synced`] follows.
    pub fn sync(&mut self) {
        self.wanted = self.open.end();
        if self.wanted <= self.durable {
            self.events.push_back(LogEvent::Synced(self.last_durable_frame));
        }
    }

    /// Reads frames, synced or not, of segments that are not released. [`LogEvent::Read`] follows.
    pub fn read(&mut self, token: u64, frames: Vec<Location>) {
        let oldest_segment = frames.iter().map(|frame| frame.segment).fold(self.head(), u64::min);
        assert!(oldest_segment >= self.marks.floor, "a read of a released segment");
        let frames = frames.into_iter().map(|frame| self.source(frame)).collect();
        self.reading.push(oldest_segment);
        let identity = self.segments.identity();
        self.unsent_reads.push(Work::Read { token, oldest_segment, identity, frames });
    }

    fn source(&self, frame: Location) -> Source {
        if frame.start() < self.durable {
            let file = self.segments.file(frame.segment).expect("a segment in use has a file");
            return Source::File(file, frame);
        }
        let waiting = self.closed.iter().chain([&self.open]).map(|it| (it.start, &it.bytes[..]));
        let mut batches = self.forcing.iter().map(|it| (it.start, &it.bytes[..])).chain(waiting);
        let (start, bytes) =
            batches.rfind(|(start, _)| *start <= frame.start()).expect("it is not yet durable");
        let contents = &bytes[(frame.offset + self.open.header_bytes() - start.offset) as usize..];
        Source::Memory(Bytes::copy_from_slice(&contents[..frame.len as usize]))
    }

    /// The segments in use; the last is being written.
    pub fn segments(&self) -> RangeInclusive<u64> {
        self.marks.floor..=self.head()
    }

    /// The first segment that a start might find, if it came now.
    pub fn oldest_on_disk(&self) -> u64 {
        self.segments.recorded_floor()
    }

    /// A place after all frames so far, and before none that follows.
    pub fn end(&self) -> Location {
        let Position { segment, offset } = self.open.end();
        Location { segment, offset, len: 0 }
    }

    /// Whether an earlier version wrote this segment.
    pub fn is_plain(&self, segment: u64) -> bool {
        !self.segments.identity().is_keyed(segment)
    }

    /// Gives up the segments below this one. They are reused once all frames appended so far are
    /// durable and all reads asked so far are done; until then a crash may bring them back.
    pub fn release_below(&mut self, segment: u64) {
        let floor = segment.min(self.head());
        let is_read = self.reads_back_at().is_none_or(|unread| floor <= unread);
        assert!(is_read, "a release of segments that may not have been read");
        if floor > self.marks.floor {
            self.slack.forget_below(floor);
            let restart_point = floor.max(self.marks.restart_point);
            self.move_marks(Marks { floor, restart_point, ..self.marks });
        }
    }

    /// The segment from which a start would read, once all frames so far are durable and a label has
    /// been written.
    pub fn restart_point(&self) -> u64 {
        self.marks.restart_point
    }

    /// Says that a start needs no frame below this segment before it goes to work.
    pub fn set_restart_point(&mut self, segment: u64) {
        assert!((self.marks.restart_point..=self.head()).contains(&segment));
        self.move_marks(Marks { restart_point: segment, ..self.marks });
    }

    /// The frames from here to [`Self::end_save`] are to hold all that a start needs.
    pub fn begin_save(&self) -> Save {
        Save(self.open.end())
    }

    /// Says that a start can do without the frames before this save, if it must.
    pub fn end_save(&mut self, save: Save) {
        self.move_marks(Marks { last_save: save.0, ..self.marks });
    }

    /// When [`Self::flush`] should be called even if all is idle, to name the durable end in a label.
    pub fn mark_at(&self) -> Option<Time> {
        self.mark_at.filter(|_| !self.stopped && !self.segments.is_busy())
    }

    /// Has a label name the durable end at once, and says whether all that can be done is done.
    pub fn hurry_to_rest(&mut self) -> bool {
        self.mark_at = self.mark_at.map(|_| Time::default());
        let awaits_spare = self.wanted > self.durable && !self.is_short_of_space();
        let is_writing = !self.forcing.is_empty() || self.force_at().is_some() || awaits_spare;
        self.stopped || !is_writing && !self.segments.is_busy() && self.mark_at().is_none()
    }

    fn move_marks(&mut self, marks: Marks) {
        (self.marks, self.wanted) = (marks, self.open.end());
        self.pending_marks.push_back((self.wanted, marks));
        self.advance_durable_marks();
    }

    /// Whether recovery skipped some frames, and [`Self::poll_read_back`] has yet to show them all.
    pub fn is_reading_back(&self) -> bool {
        self.readback.as_ref().is_some_and(|readback| !readback.is_over())
    }

    /// The first segment that the readback has not shown in full, while that lasts.
    pub fn reads_back_at(&self) -> Option<u64> {
        self.readback.as_ref().filter(|it| !it.is_over()).map(Readback::segment)
    }

    /// Reads back one more segment at once. It is for a start, before the first [`Self::flush`].
    pub fn read_back_now(&mut self, storage: &mut impl Storage) -> Result<(), Error> {
        if let Some(readback) = &mut self.readback
            && let Some(Work::Readback(read)) = readback.start_read(&self.segments)
        {
            readback.handle_read(read.execute(storage)?);
        }
        Ok(())
    }

    /// The next of all frames from the floor to where the log ended at the start, if it has been read.
    /// One without contents is a hole, where damage has taken some frames.
    pub fn poll_read_back(&mut self) -> Option<(Location, Option<Bytes>)> {
        self.readback.as_mut()?.take_frame().inspect(|&(frame, _)| self.note_found(frame))
    }

    fn note_found(&mut self, frame: Location) {
        if (self.marks.floor..self.head()).contains(&frame.segment) {
            let end = Position { offset: frame.end_offset(), ..frame.start() };
            self.slack.note(end, self.segments.segment_bytes());
        }
    }

    /// The room that so many bytes of its frames take, with their share of what frames leave unused.
    pub fn footprint(&self, bytes: u64) -> u64 {
        let segments = self.head() - self.marks.floor;
        let all =
            segments * u64::from(self.segments.segment_bytes()) + u64::from(self.open.end().offset);
        let (unused, used) = (self.slack.bytes(), all - self.slack.bytes());
        bytes + (u128::from(unused) * u128::from(bytes.min(used)) / u128::from(used.max(1))) as u64
    }

    /// The disk has refused a file, so the log is living on its reserve, or it has refused a write.
    pub fn is_short_of_space(&self) -> bool {
        self.segments.is_short_of_space() || self.retries.is_disk_full()
    }

    /// Keeps so many bytes for the cleaner. Spares hold them, a segment more and its mirror, as far as
    /// they can, since others may fill the disk at any time.
    pub fn set_reserve(&mut self, bytes: u64) {
        let segment_bytes = u64::from(self.segments.segment_bytes());
        self.reserve_bytes =
            if planted!("reserve-is-capped") { bytes.min(3 * segment_bytes) } else { bytes };
        let spares = self.reserve_bytes.div_ceil(segment_bytes) + 1 + u64::from(self.is_mirrored);
        self.segments.want_spares(spares, self.head(), self.is_cramped(0));
    }

    /// The last file does not count, since the segment before it needs a mirror.
    fn room_after(&self, place: Position) -> u64 {
        self.segments.room_after(place).saturating_sub(self.mirror_bytes())
    }

    fn mirror_bytes(&self) -> u64 {
        if self.is_mirrored { self.segments.segment_bytes().into() } else { 0 }
    }

    /// Whether so many more bytes would reach into the reserve. Frames reach the disk in order, so
    /// one that waited for room would keep those that make room waiting too.
    pub fn is_cramped(&self, bytes: usize) -> bool {
        self.reserve_bytes > 0
            && !planted!("no-reserve")
            && self.room_after(self.open.end()) < self.reserve_bytes + bytes as u64
    }

    /// Whether it is cramped, or would be if it got no more files. Room that the disk says it has may be
    /// gone when the log asks for it, so new work waits until the spares hold the reserve.
    pub fn lacks_spares_for(&self, bytes: usize) -> bool {
        // All spares but the mirror, less what may be written while the next one is made.
        let segment_bytes = u64::from(self.segments.segment_bytes());
        let held_max = (SPARES_MAX - 1) * segment_bytes - segment_bytes / 2;
        let needed = (self.reserve_bytes + bytes as u64).min(held_max) + self.mirror_bytes();
        self.is_cramped(bytes)
            || self.reserve_bytes > 0
                && !planted!("no-reserve")
                && self.segments.room_in_files_after(self.open.end()) < needed
    }

    /// The size of the spare files that it has only because it was short of room.
    pub fn surplus_spare_bytes(&self) -> u64 {
        self.segments.surplus_spares(self.head()) * u64::from(self.segments.segment_bytes())
    }

    /// Whether more than so many bytes of the reserve are used.
    pub fn is_into_reserve(&self, bytes: usize) -> bool {
        self.room_after(self.open.end()).saturating_add(bytes as u64) < self.reserve_bytes
    }

    /// How large the log could become on this disk, if it has heard.
    pub fn capacity_bytes(&self) -> Option<u64> {
        let bytes = self.room_after(Position { segment: self.marks.floor, offset: 0 });
        (bytes < u64::MAX / 2).then_some(bytes)
    }

    /// For how long frames have waited to become durable, and none has.
    pub fn stall(&self, now: Time) -> Duration {
        self.waits_since.map_or(Duration::ZERO, |since| now.since(since))
    }

    /// Whether it has yet to reuse what was released, or to hear whether the disk has more room.
    pub fn is_making_room(&self, now: Time) -> bool {
        self.durable_marks.floor < self.marks.floor
            || self.segments.is_busy()
            || self.chore_at().is_some_and(|at| at <= now)
    }

    /// Bytes appended and not yet durable.
    pub fn backlog_bytes(&self) -> usize {
        self.backlog_bytes
    }

    /// Takes the disk's answer.
    pub fn handle_disk(&mut self, now: Time, reply: DiskReply, out: &mut impl Sink) {
        if let Ok(
            Done::Forced { .. }
            | Done::Labelled { .. }
            | Done::NoSpace { .. }
            | Done::Removed { .. },
        ) = reply.0
        {
            self.retries.note_done();
        }
        match reply.0 {
            _ if self.stopped => {}
            Ok(Done::Forced { offset, copies }) => self.handle_forced(now, offset, copies, out),
            Ok(Done::Read { token, oldest_segment, frames }) => {
                let read = self.reading.iter().position(|&segment| segment == oldest_segment);
                self.reading.swap_remove(read.expect("the read was asked for"));
                self.events.push_back(LogEvent::Read(token, frames));
            }
            Ok(Done::ReadBack(frames)) => {
                self.readback.as_mut().expect("the readback asked for them").handle_read(frames);
            }
            Ok(Done::Labelled { file, label, free_bytes }) => {
                self.segments.handle_measured(now, free_bytes);
                self.segments.handle_labelled(file, label);
                self.segments.review_shortage(self.head(), self.is_cramped(0));
            }
            Ok(Done::Measured { free_bytes }) => self.segments.handle_measured(now, free_bytes),
            Ok(Done::Removed { files }) => self.segments.handle_removed(files),
            Ok(Done::NoSpace { free_bytes }) => {
                out.count("log_disk_full");
                self.segments.handle_no_space(now, free_bytes);
            }
            Ok(Done::Refused(work)) => {
                out.count("log_disk_full");
                self.retries.push(now, Work::Retry(work));
            }
            Err(error) => {
                self.stopped = true;
                out.stop(error);
            }
        }
    }

    fn advance_durable_marks(&mut self) {
        while let Some((_, marks)) = self.pending_marks.pop_front_if(|it| it.0 <= self.durable) {
            self.durable_marks = marks;
        }
    }

    /// Starts whatever disk work is due. Called at the end of every turn.
    pub fn flush(&mut self, now: Time, out: &mut impl Sink) {
        if self.stopped {
            return;
        }
        self.waits_since = self.waits_since.or(Some(now)).filter(|_| self.wanted > self.durable);
        while let Some(work) = self.retries.pop_due(now) {
            out.request(DiskRequest(work));
        }
        while self.is_force_due(now) {
            self.start_force(now, out);
        }
        self.unsent_reads
            .extend(self.readback.as_mut().and_then(|it| it.start_read(&self.segments)));
        for read in self.unsent_reads.drain(..) {
            out.request(DiskRequest(read));
        }
        let durable = self.relied_on;
        let others =
            if planted!("restart-point-early") { &self.marks } else { &self.durable_marks };
        let marks = || Marks { floor: self.reusable_below(), durable, ..*others };
        if self.chore_at().is_some_and(|at| at <= now) {
            let marks = marks();
            let sent = self.is_mirrored.then(|| self.sent());
            let chore = self.segments.start_chore(marks, self.head(), sent, self.is_cramped(0));
            match &chore {
                Work::Create { .. } => out.count("log_segments_created"),
                Work::Remove { files } => out.add("log_segments_removed", files.len() as u64),
                _ => out.count("log_segments_reused"),
            }
            out.request(DiskRequest(chore));
        } else if self.mark_at().is_some_and(|at| at <= now) {
            let marks = marks();
            self.mark_at = None;
            out.count("log_ends_marked");
            // A seal that is under way writes the mirror's label itself, and names a later place.
            let forced = self.durable.segment;
            let with_mirror = self.wants_mirror(forced) && self.sent().segment == forced;
            let work = self.segments.start_marking(marks, forced, with_mirror, self.head());
            out.request(DiskRequest(work));
        } else if let Some(work) = self.segments.start_measuring(now) {
            out.request(DiskRequest(work));
        }
    }

    fn chore_at(&self) -> Option<Time> {
        self.segments.chore_at(self.reusable_below(), self.head(), self.is_cramped(0))
    }

    fn reusable_below(&self) -> u64 {
        self.reading.iter().copied().fold(self.durable_marks.floor, u64::min)
    }

    fn head(&self) -> u64 {
        self.open.start.segment
    }

    /// Takes the oldest event.
    pub fn poll_event(&mut self) -> Option<LogEvent> {
        self.events.pop_front().filter(|_| !self.stopped)
    }

    /// When [`Self::flush`] must be called at the latest. That may be in the past.
    pub fn wake_at(&self) -> Option<Time> {
        let waiting = !self.events.is_empty()
            || !self.unsent_reads.is_empty()
            || self.readback.as_ref().is_some_and(Readback::has_work);
        let times =
            [waiting.then(Time::default), self.force_at(), self.chore_at(), self.retries.due_at()];
        times.into_iter().flatten().min().filter(|_| !self.stopped)
    }
}
