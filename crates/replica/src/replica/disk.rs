//! The shared log as the groups use it: what is durable, reading records by name, and the pace of
//! bulk copying.

use std::{collections::VecDeque, time::Duration};

use amalgam_wire::{
    HostId, Lsn,
    record::{Data, Record},
    replica::{Batch, Content, Frame, PageTerms},
};
use bytes::Bytes;
use prost::Message;
use rustc_hash::FxHashMap;

use super::{Seat, ends::EndKeeper};
use crate::{
    Fatal, Outbox, Time,
    log::{Location, LogEvent, SharedLog},
    pager::Pager,
};

/// Pulling and cleaning together write at most 100 MB a second.
const BULK_NANOS_PER_BYTE: u64 = 10;

/// Far longer than a sound disk takes, and short enough for a takeover to end within 5 s.
const STUCK_AFTER: Duration = Duration::from_secs(1);

/// Room that others take counts as gone only after this long, since redo is refused for want of it.
const SHRINKS_AFTER: Duration = Duration::from_secs(3);

/// Each frame of a read may cost a system call, during which no fsync starts.
const READ_FRAMES_MAX: usize = 1024;

/// Sizes, in proportion to a segment, so that small segments exercise what large ones do rarely.
#[derive(Clone, Copy)]
pub struct Limits {
    /// About a segment.
    pub frame_bytes: usize,
    /// One step of reading, pulling or cleaning, and what gathers for a guardian that rests.
    pub chunk_bytes: usize,
    /// One batch or append, unless a single record is larger.
    pub batch_bytes: usize,
    /// The applied entries that every replica keeps in memory.
    pub window_bytes: usize,
    /// Those that a leader keeps for a follower that lacks them.
    pub laggard_window_bytes: usize,
    /// How far the disk may fall behind before the groups stop giving it entries.
    pub backlog_bytes: usize,
}

impl Limits {
    pub fn new(frame_bytes: usize) -> Self {
        let scale = frame_bytes.min(4 << 20);
        Self {
            frame_bytes,
            chunk_bytes: scale / 8,
            batch_bytes: scale / 16,
            window_bytes: scale / 32,
            laggard_window_bytes: scale * 2,
            backlog_bytes: scale * 8,
        }
    }

    /// The size of a page for another replica.
    pub fn page_bytes(&self, terms: Option<PageTerms>) -> usize {
        terms.map_or(self.chunk_bytes, |it| (it.bytes_max as usize).clamp(1, self.chunk_bytes))
    }
}

/// A ward forces its lazy entries sooner than this, unless it has died.
const LAZINESS_MAX: Duration = Duration::from_secs(1);

/// Whom records are read for.
#[derive(Clone, Copy)]
pub enum Reader {
    Caller { token: u64 },
    Puller { group: HostId, request: Fetching },
    Cleaner,
    Scrubber,
}

/// Another replica's request for records, and when it came.
#[derive(Clone, Copy)]
pub struct Fetching {
    pub seat: Seat,
    pub id: u64,
    pub terms: Option<PageTerms>,
    pub since: Time,
}

struct Reading {
    reader: Reader,
    server: String,
    /// In order of LSN.
    wanted: Vec<(Lsn, Location)>,
    frames: Vec<Location>,
}

/// What the disk has done.
pub enum Done {
    Synced,
    Read(Reader, Result<Vec<Data>, Fatal>),
}

pub struct Disk {
    pub log: SharedLog,
    pub limits: Limits,
    pub ends: EndKeeper,
    /// For what the replicas copy from other hosts.
    pub pager: Pager,
    /// The first segment in which the readback has met damage, until all that it took is fetched.
    pub first_hole: Option<u64>,
    /// How many more bytes of records it could hold at the end of the last turn, if that is known.
    pub room: Option<u64>,
    /// How large the log could become, and since when the disk has said that it is less.
    pub capacity_bytes: Option<u64>,
    smaller_since: Option<Time>,
    synced: Option<Location>,
    readings: FxHashMap<u64, Reading>,
    last_token: u64,
    /// The last frame and the size of each step of bulk copying that is not durable yet.
    bulk_steps: VecDeque<(Location, usize)>,
    bulk_at: Time,
    has_news: bool,
    /// Writes ask for no sync while this is set.
    is_lazy: bool,
    /// Where the frames begin for which no sync has been asked, and when one must be.
    unasked: Option<(Location, Time)>,
    cramped_since: Option<Time>,
    /// The room beyond the reserve that somebody waits for.
    wanted_bytes: usize,
}

impl Disk {
    /// `synced` is the last frame that recovery found.
    pub fn new(log: SharedLog, synced: Option<Location>) -> Self {
        let limits = Limits::new(log.frame_bytes_max());
        Self {
            limits,
            pager: Pager::new(limits.chunk_bytes),
            capacity_bytes: log.capacity_bytes(),
            smaller_since: None,
            log,
            first_hole: None,
            room: None,
            synced,
            readings: FxHashMap::default(),
            last_token: 0,
            bulk_steps: VecDeque::new(),
            bulk_at: Time::default(),
            has_news: false,
            is_lazy: false,
            unasked: None,
            ends: EndKeeper::default(),
            cramped_since: None,
            wanted_bytes: 0,
        }
    }

    /// Appends a frame, and asks for it to become durable.
    pub fn write(&mut self, frame: &Frame) -> Location {
        let location = self.log.append(&frame.encode_to_vec());
        if !self.is_lazy {
            self.sync();
        }
        self.has_news = true;
        self.ends.note_written(frame.group);
        location
    }

    /// The frames that `write` appends become durable with the next sync, and ask for none unless that is late.
    pub fn lazily(&mut self, now: Time, write: impl FnOnce(&mut Self)) {
        self.unasked.get_or_insert((self.log.end(), now + LAZINESS_MAX));
        self.is_lazy = true;
        write(self);
        self.is_lazy = false;
    }

    /// Somebody waits for this frame to become durable.
    pub fn hurry(&mut self, frame: Option<Location>) {
        if self.unasked.is_some_and(|(first, _)| Some(first) <= frame) {
            self.sync();
        }
    }

    /// When [`Self::flush`] will ask for a sync of lazy frames.
    pub fn sync_at(&self) -> Option<Time> {
        self.unasked.map(|(_, at)| at)
    }

    fn sync(&mut self) {
        self.unasked = None;
        self.log.sync();
    }

    /// Whether a frame has been written since [`Self::take_news`].
    pub fn has_news(&self) -> bool {
        self.has_news
    }

    /// Whether a frame has been written since the last call.
    pub fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    pub fn is_durable(&self, frame: Option<Location>) -> bool {
        frame <= self.synced
    }

    /// The last frame that is durable.
    pub fn durable_end(&self) -> Location {
        self.synced.unwrap_or_default()
    }

    pub fn is_overloaded(&self) -> bool {
        self.log.backlog_bytes() > self.limits.backlog_bytes || self.log.lacks_spares_for(0)
    }

    /// It is further behind than entries and copying alone could make it.
    pub fn is_swamped(&self) -> bool {
        self.log.backlog_bytes() > 3 * self.limits.backlog_bytes
    }

    /// Whether there is room for so many bytes at once. If not, the cleaner makes it.
    pub fn ask_for_room(&mut self, bytes: usize) -> bool {
        if !planted!("pull-waits-for-room") {
            self.wanted_bytes = self.wanted_bytes.max(bytes);
        }
        !self.log.is_cramped(bytes)
    }

    pub fn needs_room(&self) -> bool {
        self.log.is_short_of_space() || self.log.is_cramped(self.wanted_bytes)
    }

    /// Whether the cleaner can win nothing back before the records of a hole are fetched.
    pub fn is_held_by_hole(&self) -> bool {
        self.first_hole == Some(*self.log.segments().start())
    }

    /// Whether so much of the reserve is used that the cleaner may need all that is left.
    pub fn is_down_to_one_pass(&self) -> bool {
        self.log.is_into_reserve(self.limits.frame_bytes / 4)
    }

    /// Called at the end of every turn.
    pub fn flush(&mut self, now: Time, out: &mut Outbox) {
        if self.sync_at().is_some_and(|at| at <= now) {
            self.sync();
        }
        if self.log.is_force_due(now) {
            self.ends.write(&mut self.log);
        }
        self.log.flush(now, out);
        if !self.log.is_cramped(self.wanted_bytes) {
            self.wanted_bytes = 0;
        }
        let [now_bytes, known] =
            [self.log.capacity_bytes(), self.capacity_bytes].map(|it| it.unwrap_or(u64::MAX));
        let since = *self.smaller_since.get_or_insert(now);
        if now_bytes >= known || now.since(since) >= SHRINKS_AFTER {
            (self.capacity_bytes, self.smaller_since) = (self.log.capacity_bytes(), None);
        }
        self.cramped_since = self.cramped_since.or(Some(now)).filter(|_| self.log.is_cramped(0));
    }

    /// Whether the disk hangs, or is full beyond what cleaning can mend.
    pub fn is_stuck(&self, now: Time) -> bool {
        self.log.stall(now) >= STUCK_AFTER || self.is_full(now)
    }

    /// Whether it has been down to its reserve for longer than cleaning takes.
    pub fn is_full(&self, now: Time) -> bool {
        self.cramped_since.is_some_and(|since| now.since(since) >= STUCK_AFTER)
    }

    /// Whether the groups can give it no entries, and that is not about to pass.
    pub fn is_blocked(&self, now: Time) -> bool {
        self.is_overloaded() && self.is_stuck(now)
    }

    /// Whether a batch or record of this size fits a frame, with what surrounds it there.
    pub fn fits(&self, bytes: usize) -> bool {
        bytes + 64 <= self.limits.frame_bytes
    }

    /// When the next step of bulk copying may start; none while two still wait for an fsync, unless they
    /// are less than half of what waits. On a disk that is far behind, two would be next to no share.
    pub fn bulk_at(&self) -> Option<Time> {
        let bytes = || self.bulk_steps.iter().map(|&(_, bytes)| bytes).sum::<usize>();
        let has_turn = self.bulk_steps.len() < 2 || 2 * bytes() < self.log.backlog_bytes();
        has_turn.then_some(self.bulk_at)
    }

    pub fn note_bulk(&mut self, now: Time, bytes: usize, last_frame: Location) {
        let duration = Duration::from_nanos(bytes as u64 * BULK_NANOS_PER_BYTE);
        self.bulk_at = self.bulk_at.max(now) + duration;
        self.bulk_steps.push_back((last_frame, bytes));
    }

    /// Starts to read about a chunk of these records, and returns the LSN of the last that it took.
    pub fn read(
        &mut self,
        reader: Reader,
        server: &str,
        records: impl Iterator<Item = (Lsn, Location)>,
    ) -> Option<Lsn> {
        let (mut wanted, mut frames, mut bytes) = (Vec::new(), Vec::new(), 0);
        let bytes_max = match reader {
            Reader::Puller { request, .. } => self.limits.page_bytes(request.terms),
            _ => self.limits.chunk_bytes,
        };
        for (lsn, location) in records {
            if frames.last() != Some(&location) {
                if bytes >= bytes_max || frames.len() == READ_FRAMES_MAX {
                    break;
                }
                bytes += location.len as usize;
                frames.push(location);
            }
            wanted.push((lsn, location));
        }
        let &(last, _) = wanted.last()?;
        frames.sort_unstable();
        frames.dedup();
        self.last_token += 1;
        self.log.read(self.last_token, frames.clone());
        let reading = Reading { reader, server: server.to_owned(), wanted, frames };
        self.readings.insert(self.last_token, reading);
        Some(last)
    }

    pub fn poll(&mut self) -> Option<Done> {
        Some(match self.log.poll_event()? {
            LogEvent::Synced(location) => {
                self.synced = Some(location);
                self.bulk_steps.retain(|&(step, _)| step > location);
                Done::Synced
            }
            LogEvent::Read(token, frames) => {
                let reading = self.readings.remove(&token).expect("the log answers each read once");
                Done::Read(reading.reader, reading.pick(frames))
            }
        })
    }
}

impl Reading {
    fn pick(&self, frames: Vec<Bytes>) -> Result<Vec<Data>, Fatal> {
        let mut records = Vec::with_capacity(self.wanted.len());
        for (&location, frame) in self.frames.iter().zip(frames) {
            records.extend(records_in(frame).into_iter().flatten().filter(|data| {
                data.server == self.server
                    && self.wanted.binary_search(&(data.lsn, location)).is_ok()
            }));
        }
        records.sort_unstable_by_key(|data| data.lsn);
        if records.len() != self.wanted.len() {
            return Err(Fatal::Damaged(format!("records of {} are not in place", self.server)));
        }
        Ok(records)
    }
}

fn records_in(frame: Bytes) -> Option<Vec<Data>> {
    match Frame::decode(frame).ok()?.content? {
        Content::Copies(copies) => Some(copies.records),
        Content::Entry(numbered) => data_in(numbered.entry.batch),
        _ => None,
    }
}

/// The servers' records in an entry's batch.
pub fn data_in(batch: Bytes) -> Option<Vec<Data>> {
    let records = Batch::decode(batch).ok()?.records.into_iter();
    let data = records.filter_map(|frame| match frame.record {
        Some(Record::Data(data)) => Some(data),
        _ => None,
    });
    Some(data.collect())
}
