//! Wins back the oldest segments of the shared log.
//!
//! A pass picks a horizon, saves the snapshots that lie below it, copies forward the live records
//! that do, a chunk at a time, and releases the segments. It asks nothing of any server or peer.
//!
//! A log that is mostly live grows long all the same. So every few segments the cleaner also saves all
//! but the records, and sets a *restart point*, from which a start replays.
//!
//! It makes the same *save* a second after anything was written. Damage before the last save then costs
//! only the records that it hits, which other replicas have, and not the whole log. It stops short of
//! such damage until those records are fetched: they may have no other copy, and a read that has failed
//! may yet succeed. On a disk that needs the room, it is enough that another replica has them all.

use std::time::Duration;

use amalgam_wire::{HostId, Lsn, record::Data};

use super::{
    Turn,
    disk::{Disk, Reader},
    find,
    group::Group,
    store::{FRAMING_BYTES, Indexer, is_overgrown},
};
use crate::{Config, Time, log::Location};

/// Garbage that is tolerated however little is live.
const SLACK_SEGMENTS: u64 = 3;

/// The least that a sweep must hope to win back.
const SWEEP_SEGMENTS_MIN: u64 = 1;

/// About what a full disk needs besides its records: the reserve, the segment that is being written, and
/// garbage that is not worth a sweep.
pub const WORKING_SEGMENTS: u64 = 5;

/// How much of an index one turn may search.
const SEARCH_RECORDS_MAX: usize = 8192;

/// However large the ledgers are, the log grows by this many times their size between restart points.
const GROWTH_PER_SAVE: u64 = 4;

/// The least time from a write to the save that covers it.
const SAVE_DELAY: Duration = Duration::from_secs(1);

/// Large ledgers are saved less often, so that saves write at most 250 kB a second.
const SAVE_MICROS_PER_BYTE: u64 = 4;

/// Nor do they fill more than four segments a second. However short, each costs a force and a label,
/// and a read after a start.
const SAVE_MICROS_PER_SEGMENT: u64 = 250_000;

pub struct Cleaner {
    /// None while the last save covers all that has been written.
    next_save: Option<NextSave>,
    /// What was live at the last save, if nothing was left to clean. A save makes garbage and a pass
    /// calls for a save. So none begins until more is written or less is live, and an idle log rests.
    rests_with: Option<u64>,
    /// How many entries were applied when a trim followed the last save. The next save is trimmed only if more are.
    trimmed_with: Option<u64>,
    /// The last save rode on a write, and nothing has been written since: when the log counts as idle, and the
    /// segment in which that save began.
    trim_due: Option<(Time, u64)>,
    /// While a trim lasts, the segment in which the save before it began.
    trims_below: Option<u64>,
    pass: Option<Pass>,
    sweep: Sweep,
    /// None on a host without guardians. It is in no other's majority, and could not mend damage, so
    /// it had better find any before it starts.
    restart_segments: Option<u64>,
}

#[derive(Clone, Copy)]
struct NextSave {
    /// From then on it shares the fsync of whatever is written next.
    rides_at: Time,
    /// By then the log has been idle for long enough.
    alone_at: Time,
}

/// Cleaning all of the log, a segment at a time, since the disk is full. Only that shows how much of
/// what looks like garbage is room that large records leave unused, which no cleaning wins back.
#[derive(Default)]
struct Sweep {
    /// The segment that was being written when it began.
    until: Option<u64>,
    /// What the last one left, in this shortage.
    futile_bytes: u64,
    lap: Lap,
}

/// The passes of a shortage since the replicas last changed.
#[derive(Default)]
struct Lap {
    /// What was live, and how many entries were applied.
    state: (u64, u64),
    /// The segment that was being written when it began, and how many there were.
    until: u64,
    segments: u64,
    /// It has ended, and the log is no shorter.
    is_futile: bool,
}

impl Lap {
    /// False once all of the log has been cleaned in vain, until anything changes. However much then looks
    /// like garbage, it is room that frames take, or leave unused.
    fn goes_on(&mut self, state: (u64, u64), disk: &Disk) -> bool {
        let (oldest, newest) = disk.log.segments().into_inner();
        let (segments, has_ended) = (newest - oldest, oldest >= self.until);
        let has_grown = self.is_futile && segments > self.segments;
        if state != self.state || has_grown || has_ended && segments < self.segments {
            *self = Self { state, until: newest, segments, is_futile: false };
        } else if has_ended {
            (self.segments, self.is_futile) = (segments, true);
        }
        !self.is_futile
    }
}

impl Sweep {
    fn goes_on(&mut self, garbage: u64, disk: &Disk) -> bool {
        let (oldest, newest) = disk.log.segments().into_inner();
        if self.until.take_if(|until| oldest >= *until).is_some() {
            self.futile_bytes = garbage;
        }
        if garbage >= self.futile_bytes + SWEEP_SEGMENTS_MIN * disk.limits.frame_bytes as u64 {
            self.until.get_or_insert(newest);
        }
        self.until.is_some()
    }
}

struct Pass {
    horizon: u64,
    /// What is left to search, last first.
    cursors: Vec<Cursor>,
    is_reading: bool,
}

struct Cursor {
    /// None once its replica is dropped.
    group: Option<HostId>,
    server: String,
    from: Lsn,
}

impl Cleaner {
    pub fn new(config: &Config) -> Self {
        let has_guardians = !config.placement.guardians(config.host).is_empty();
        let restart_segments = has_guardians.then_some(config.restart_segments);
        Self {
            next_save: None,
            rests_with: None,
            trimmed_with: None,
            trim_due: None,
            trims_below: None,
            pass: None,
            sweep: Sweep::default(),
            restart_segments,
        }
    }

    pub fn flush(&mut self, groups: &mut [Group], turn: &mut Turn) {
        self.set_reserve(groups, turn);
        // Nobody sends records to a learner unasked, or ever to a copy that is set aside.
        let is_whole = |group: &Group| group.is_learner() || !group.needs_holes();
        turn.disk.first_hole.take_if(|_| groups.iter().all(is_whole));
        let has_written = self.plan_save(groups, turn);
        if self
            .next_save
            .is_some_and(|it| turn.now >= if has_written { it.rides_at } else { it.alone_at })
        {
            let head = *turn.disk.log.segments().end();
            self.save(groups, turn);
            if self.trimmed_with.take() != Some(applied_entries(groups)) && !has_written {
                self.trim(head, groups, turn);
            }
            let may_need_trim =
                has_written && self.rests_with.is_some() && is_save_large(groups, turn);
            self.trim_due = may_need_trim.then_some((turn.now + SAVE_DELAY, head));
        }
        if let Some((_, saved_from)) = self.trim_due.take_if(|(at, _)| *at <= turn.now)
            && self.pass.is_none()
        {
            self.trim(saved_from, groups, turn);
        }
        self.rests_with.take_if(|live| live_bytes(groups, turn) < *live);
        if self.rests_with.is_none() || self.pass.is_some() || turn.disk.needs_room() {
            self.clean(groups, turn);
            self.plan_save(groups, turn);
        }
    }

    /// Begins a pass over what the readback has left behind, if the log cannot wait for its end.
    pub fn follow_readback(
        &mut self,
        indexer: &mut Indexer,
        groups: &mut [Group],
        turn: &mut Turn,
    ) {
        let (None, Some(stride)) = (&self.pass, self.restart_segments) else { return };
        let (oldest, disk) = (*turn.disk.log.segments().start(), &turn.disk);
        let horizon = indexer.complete_below(disk).unwrap_or(oldest);
        if horizon >= oldest + stride
            && disk.first_hole.is_none()
            && !disk.log.is_plain(oldest)
            && is_overgrown(stride, disk, turn.directory, groups.iter().map(|it| &it.store))
        {
            groups.iter_mut().for_each(|group| indexer.hand_over(&mut group.store));
            self.pass = Some(Pass::begin(horizon, groups, turn));
            turn.out.count("cleanings_during_readbacks");
        }
    }

    pub fn set_reserve(&self, groups: &[Group], turn: &mut Turn) {
        turn.disk.log.set_reserve(reserve(groups, turn));
    }

    pub fn is_busy(&self) -> bool {
        self.pass.is_some()
    }

    /// Saves at once, if there is anything to save.
    pub fn save_now(&mut self, groups: &mut [Group], turn: &mut Turn) {
        self.plan_save(groups, turn);
        if self.next_save.is_some() {
            self.save(groups, turn);
        }
    }

    /// When an idle log is to be saved or trimmed.
    pub fn look_at(&self) -> Option<Time> {
        self.next_save.map(|it| it.alone_at).or(self.trim_due.map(|(at, _)| at))
    }

    /// True if anything has been written since the last call.
    fn plan_save(&mut self, groups: &[Group], turn: &mut Turn) -> bool {
        let has_written = turn.disk.take_news() && self.restart_segments.is_some();
        if has_written {
            self.trim_due = None;
            let first = || {
                let bytes = saved_bytes(groups, turn);
                let segments = bytes / turn.disk.limits.frame_bytes as u64;
                let micros = bytes.saturating_mul(SAVE_MICROS_PER_BYTE);
                let micros = micros.max(segments.saturating_mul(SAVE_MICROS_PER_SEGMENT));
                turn.now + Duration::from_micros(micros).max(SAVE_DELAY)
            };
            let rides_at = self.next_save.map_or_else(first, |it| it.rides_at);
            let alone_at = rides_at.max(turn.now + SAVE_DELAY);
            (self.next_save, self.rests_with) = (Some(NextSave { rides_at, alone_at }), None);
        }
        has_written
    }

    fn save(&mut self, groups: &mut [Group], turn: &mut Turn) {
        let disk = &turn.disk;
        if disk.log.is_short_of_space() || disk.is_overloaded() || !has_room_to_save(groups, turn) {
            // The reserve must still grow with the ledgers.
            groups.iter_mut().for_each(|group| group.store.measure_ledger());
            let later = turn.now + SAVE_DELAY;
            self.next_save = Some(NextSave { rides_at: later, alone_at: later });
            return;
        }
        let is_busy = self.pass.is_some() || turn.disk.log.is_reading_back();
        let is_clean = !is_busy && horizon(&mut self.sweep, groups, turn).is_none();
        let save = turn.disk.log.begin_save();
        groups.iter_mut().for_each(|group| group.store.save_beyond(u64::MAX, turn.disk));
        finish_saving(u64::MAX, groups, turn);
        turn.disk.log.end_save(save);
        turn.disk.take_news();
        (self.next_save, self.rests_with) = (None, is_clean.then(|| live_bytes(groups, turn)));
        turn.out.count("saves");
    }

    /// A save that is larger than the slack may leave an idle log far too long. One more pass, which need not
    /// save what lies beyond `saved_from`, wins back that save and the one for which it calls.
    fn trim(&mut self, saved_from: u64, groups: &mut [Group], turn: &mut Turn) {
        let disk = &turn.disk;
        let has_room =
            !disk.needs_room() && !disk.log.is_cramped(room_to_save(groups, turn) as usize);
        if self.rests_with.is_none() || !is_save_large(groups, turn) || !has_room {
            return;
        }
        let oldest = *disk.log.segments().start();
        let limit = saved_from.min(disk.first_hole.unwrap_or(u64::MAX));
        let two_strides = horizon(&mut self.sweep, groups, turn).map(|it| it + (it - oldest));
        // Those strides may meet mostly live records. If there are few in all, it is cheap to go past them.
        let is_small = live_bytes(groups, turn) <= 4 * saved_bytes(groups, turn);
        let horizon = two_strides.map(|it| if is_small { limit } else { it.min(limit) });
        let horizon = horizon.filter(|&it| it > oldest);
        self.pass = horizon.map(|horizon| Pass::begin(horizon, groups, turn));
        self.trims_below = horizon.and(Some(saved_from));
        self.trimmed_with = horizon.map(|_| applied_entries(groups));
    }

    /// A trim that met live records has won back too little. It goes on until the next save fits too.
    fn continue_trim(&mut self, groups: &[Group], turn: &Turn) -> Option<u64> {
        let (disk, saved_from) = (&turn.disk, self.trims_below.take()?);
        let (oldest, newest) = disk.log.segments().into_inner();
        let segment_bytes = disk.limits.frame_bytes as u64;
        let save_segments = saved_bytes(groups, turn).div_ceil(segment_bytes);
        let allowed = 2 * live_bytes(groups, turn) / segment_bytes + SLACK_SEGMENTS;
        let excess = (newest - oldest + save_segments).saturating_sub(allowed);
        let horizon = (oldest + excess).min(saved_from).min(disk.first_hole.unwrap_or(u64::MAX));
        let horizon = Some(horizon).filter(|&it| it > oldest && !disk.needs_room());
        self.trims_below = horizon.and(Some(saved_from));
        horizon
    }

    fn clean(&mut self, groups: &mut [Group], turn: &mut Turn) {
        if self.restart_segments.is_some_and(|it| is_restart_point_due(it, groups, turn)) {
            set_restart_point(groups, turn);
        }
        // A record that no index has yet would pass for garbage.
        if self.pass.is_none() && (!turn.disk.log.is_reading_back() || planted!("cleans-unread")) {
            self.pass = self
                .continue_trim(groups, turn)
                .or_else(|| horizon(&mut self.sweep, groups, turn))
                .map(|horizon| Pass::begin(horizon, groups, turn));
        }
        if self.wake_at(turn.disk).is_none_or(|due| due > turn.now) {
            return;
        }
        let Some(pass) = &mut self.pass else { return };
        if turn.disk.log.is_cramped(0) {
            // The reserve holds the records of one segment.
            pass.horizon = pass.horizon.min(turn.disk.log.segments().start() + 1);
        }
        pass.search(groups, turn.disk);
        if pass.cursors.is_empty() {
            finish_saving(pass.horizon, groups, turn);
            turn.disk.log.release_below(pass.horizon);
            turn.out.count("cleanings");
            self.pass = None;
        }
    }

    pub fn handle_read(&mut self, mut records: Vec<Data>, groups: &mut [Group], turn: &mut Turn) {
        let Some(pass) = &mut self.pass else { return };
        pass.is_reading = false;
        let group = pass.cursors.last().and_then(|cursor| find(groups, cursor.group?));
        let Some(Group { store, .. }) = group else { return };
        // After a last resort, another record may have taken its name meanwhile.
        let is_old = |(_, place): (Lsn, Location)| place.segment < pass.horizon;
        records.retain(|it| store.index.find(&it.server, it.lsn..it.lsn + 1).any(is_old));
        turn.out.add("records_moved", records.len() as u64);
        store.write_copies(turn.now, records, turn.disk);
    }

    pub fn skip(&mut self, dropped: HostId) {
        for cursor in self.pass.iter_mut().flat_map(|pass| &mut pass.cursors) {
            cursor.group.take_if(|group| *group == dropped);
        }
    }

    pub fn rename(&mut self, old: HostId, new: HostId) {
        let cursors = self.pass.iter_mut().flat_map(|pass| &mut pass.cursors);
        cursors.filter(|it| it.group == Some(old)).for_each(|it| it.group = Some(new));
    }

    pub fn wake_at(&self, disk: &Disk) -> Option<Time> {
        self.pass.as_ref().filter(|pass| !pass.is_reading).and(disk.bulk_at())
    }
}

/// The room that one pass may need before it frees any: for a segment of records, for all that it
/// saves with their frames, and for the last entries that were let in. A new log takes it at once, since
/// others may fill the disk before the log has anything to clean.
fn reserve(groups: &[Group], turn: &Turn) -> u64 {
    turn.disk.limits.frame_bytes as u64 * 3 / 2 + room_to_save(groups, turn)
}

/// A frame that does not fit leaves the end of a segment unused.
fn room_to_save(groups: &[Group], turn: &Turn) -> u64 {
    saved_bytes(groups, turn) * 9 / 8
}

/// A save that wins nothing back must leave the reserve to the passes that do.
fn has_room_to_save(groups: &[Group], turn: &Turn) -> bool {
    !turn.disk.log.lacks_spares_for(room_to_save(groups, turn) as usize)
}

/// It must count all that a pass writes again, or each pass would leave enough to call for the next.
fn live_bytes(groups: &[Group], turn: &Turn) -> u64 {
    groups.iter().map(|group| group.store.index.live_bytes()).sum::<u64>()
        + saved_bytes(groups, turn)
}

fn applied_entries(groups: &[Group]) -> u64 {
    groups.iter().fold(0, |sum, it| it.store.applied.index.wrapping_add(sum))
}

/// A snapshot is cut into chunks, each in a frame of its own.
fn saved_bytes(groups: &[Group], turn: &Turn) -> u64 {
    let bytes: u64 = groups.iter().map(|group| group.store.saved_bytes()).sum();
    let framing = bytes / turn.disk.limits.chunk_bytes as u64 * FRAMING_BYTES as u64;
    bytes + framing + turn.directory.live_bytes()
}

fn is_save_large(groups: &[Group], turn: &Turn) -> bool {
    saved_bytes(groups, turn) > SLACK_SEGMENTS * turn.disk.limits.frame_bytes as u64
}

fn is_restart_point_due(restart_segments: u64, groups: &[Group], turn: &Turn) -> bool {
    let log = &turn.disk.log;
    let grown = log.segments().end() - log.restart_point();
    grown >= restart_segments
        && grown * turn.disk.limits.frame_bytes as u64
            >= GROWTH_PER_SAVE * saved_bytes(groups, turn)
        && !turn.disk.needs_room()
        && has_room_to_save(groups, turn)
}

fn set_restart_point(groups: &mut [Group], turn: &mut Turn) {
    let head = *turn.disk.log.segments().end();
    if !planted!("restart-point-unsaved") {
        groups.iter_mut().for_each(|group| group.store.save_beyond(head, turn.disk));
    }
    finish_saving(head, groups, turn);
    turn.disk.log.set_restart_point(head);
    turn.out.count("restart_points");
}

/// Writes what recovery needs from below `segment` besides snapshots and records.
fn finish_saving(segment: u64, groups: &mut [Group], turn: &mut Turn) {
    // These frames also record how far each ledger has come, so that recovery does not stop at an
    // earlier one, which needed records that are gone.
    groups.iter_mut().for_each(|group| group.store.promise_beyond(segment, turn.disk));
    turn.directory.save_beyond(segment, turn.disk);
}

/// The segment below which it is worth cleaning, if any.
fn horizon(sweep: &mut Sweep, groups: &[Group], turn: &Turn) -> Option<u64> {
    let disk = &turn.disk;
    let (oldest, newest) = disk.log.segments().into_inner();
    let segment_bytes = disk.limits.frame_bytes as u64;
    let live = live_bytes(groups, turn);
    let garbage = ((newest - oldest) * segment_bytes).saturating_sub(live);
    let worth_it = if disk.needs_room() {
        // As a rule, large records leave at most a quarter of each segment unused.
        let is_worth_it = (garbage >= live / 3 + segment_bytes || sweep.goes_on(garbage, disk))
            && sweep.lap.goes_on((live, applied_entries(groups)), disk);
        // A pass takes room before it frees any. One after another, they could prolong the shortage.
        (is_worth_it && !disk.log.is_making_room(turn.now)).then_some(oldest + 1)
    } else {
        *sweep = Sweep::default();
        // Every pass searches every index, so a long log is cleaned in long strides.
        // It may also save all again, and must win back more than that takes.
        let stride =
            || (newest - oldest).div_ceil(4).max(saved_bytes(groups, turn) / segment_bytes + 1);
        (garbage >= live + SLACK_SEGMENTS * segment_bytes).then(|| oldest + stride())
    };
    Some(worth_it?.min(disk.first_hole.unwrap_or(u64::MAX))).filter(|&horizon| horizon > oldest)
}

impl Pass {
    fn begin(horizon: u64, groups: &mut [Group], turn: &mut Turn) -> Self {
        let mut cursors = Vec::new();
        for Group { store, .. } in groups {
            // First, so that no entry below the horizon is applied behind a cursor's back.
            store.save_beyond(horizon, turn.disk);
            let servers = store.index.servers().cloned();
            cursors.extend(servers.map(|server| Cursor {
                group: Some(store.group),
                server,
                from: 0,
            }));
        }
        Self { horizon, cursors, is_reading: false }
    }

    /// Starts to read the next records that lie below the horizon, if it finds some soon.
    fn search(&mut self, groups: &mut [Group], disk: &mut Disk) {
        let mut budget = SEARCH_RECORDS_MAX;
        while let Some(cursor) = self.cursors.last_mut().filter(|_| budget > 0) {
            let index =
                cursor.group.and_then(|group| find(groups, group)).map(|it| &it.store.index);
            let left = index
                .into_iter()
                .flat_map(|index| index.find(&cursor.server, cursor.from..Lsn::MAX));
            let seen: Vec<_> = left.take(budget).collect();
            let Some(&(last_seen, _)) = seen.last() else {
                self.cursors.pop();
                continue;
            };
            budget -= seen.len();
            let old = seen.into_iter().filter(|(_, location)| location.segment < self.horizon);
            let last_read = disk.read(Reader::Cleaner, &cursor.server, old);
            cursor.from = last_read.unwrap_or(last_seen) + 1;
            if last_read.is_some() {
                self.is_reading = true;
                return;
            }
        }
    }
}
