//! Drives a log, and remembers what it has promised.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::*;

pub const SEGMENT_BYTES: u32 = 4096;

pub fn config() -> Config {
    Config {
        segment_bytes: SEGMENT_BYTES,
        force_pace: Duration::ZERO,
        format: crate::FORMAT,
        salt: 0x5a17,
        cluster: 0,
        is_mirrored: false,
    }
}

pub type Frames = BTreeMap<Location, Bytes>;

pub fn recover(disk: &mut MemoryStorage) -> Result<(SharedLog, Condition, Frames), Error> {
    recover_with(&config(), disk)
}

fn recover_with(
    config: &Config,
    disk: &mut MemoryStorage,
) -> Result<(SharedLog, Condition, Frames), Error> {
    let mut frames = Frames::new();
    let visit = |location, frame| drop(frames.insert(location, frame));
    let (log, condition) = SharedLog::recover(*config, disk, Start::Floor, visit)?;
    Ok((log, condition, frames))
}

pub fn is_damaged(disk: &MemoryStorage) -> bool {
    matches!(recover(&mut disk.clone()).unwrap().1, Condition::Damaged(_))
}

pub enum Output {
    Disk(DiskRequest),
    Stop(Error),
}

#[derive(Default)]
pub struct Outbox {
    outputs: VecDeque<Output>,
    counters: BTreeMap<&'static str, u64>,
}

impl Outbox {
    pub fn poll(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }
}

impl Sink for Outbox {
    fn request(&mut self, request: DiskRequest) {
        self.outputs.push_back(Output::Disk(request));
    }

    fn stop(&mut self, error: Error) {
        self.outputs.push_back(Output::Stop(error));
    }

    fn add(&mut self, counter: &'static str, amount: u64) {
        *self.counters.entry(counter).or_default() += amount;
    }

    fn time_force(&mut self, _: Duration) {}
}

/// A log on a disk that works in any order, and what the log has promised so far.
pub struct Rig {
    pub log: SharedLog,
    pub disk: MemoryStorage,
    out: Outbox,
    pub now: Time,
    pub rng: SmallRng,
    pub requests: Vec<DiskRequest>,
    pub appended: Frames,
    pub synced: Location,
    pub reads: BTreeMap<u64, Vec<Bytes>>,
    /// Each release, with the last frame before it.
    releases: Vec<(u64, Location)>,
    pub stopped: Option<Error>,
    is_slow: bool,
    config: Config,
    /// The second copies of forces, which the disk writes when it likes.
    mirrors: Vec<DiskRequest>,
    splits_forces: bool,
}

impl Rig {
    pub fn new(seed: u64) -> Self {
        Self::with(seed, config())
    }

    pub fn with(seed: u64, config: Config) -> Self {
        let mut disk = MemoryStorage::new();
        let (log, _) = SharedLog::erase(config, &mut disk, None::<&[u8]>).unwrap();
        Self {
            log,
            disk,
            out: Outbox::default(),
            now: Time::default(),
            rng: SmallRng::seed_from_u64(seed),
            requests: Vec::new(),
            appended: Frames::new(),
            synced: Location::default(),
            reads: BTreeMap::new(),
            releases: vec![(1, Location::default())],
            stopped: None,
            is_slow: false,
            config,
            mirrors: Vec::new(),
            splits_forces: false,
        }
    }

    /// With a log that is written as version 4 did, until it is restarted.
    pub fn plain(seed: u64) -> Self {
        let mut disk = MemoryStorage::new();
        let (found, _) = recovery::erase(
            &mut disk,
            crate::FORMAT,
            Identity::PLAIN,
            SEGMENT_BYTES,
            None::<&[u8]>,
        )
        .unwrap();
        Self { log: SharedLog::new(&config(), found), disk, ..Self::new(seed) }
    }

    /// Lets the time pass after which a label names the durable end.
    pub fn rest(&mut self) {
        self.now = self.now + MARK_DELAY;
        self.settle();
    }

    /// From now on time passes, and the log is kept in the belief that its disk is far away.
    pub fn on_slow_disk(self) -> Self {
        Self { is_slow: true, ..self }
    }

    /// From now on the two copies of a force are written in any order, as a daemon's are.
    pub fn with_split_forces(self) -> Self {
        Self { splits_forces: true, ..self }
    }

    pub fn append(&mut self, len: usize) -> Location {
        let frame = (0..len).map(|_| self.rng.random::<u8>()).collect();
        self.append_bytes(frame)
    }

    pub fn append_bytes(&mut self, frame: Bytes) -> Location {
        let location = self.log.append(&frame);
        assert!(location > self.last_appended());
        self.appended.insert(location, frame);
        location
    }

    pub fn last_appended(&self) -> Location {
        self.appended.keys().next_back().copied().unwrap_or_default()
    }

    pub fn force(&mut self, len: usize) -> Location {
        let location = self.append(len);
        self.log.sync();
        self.settle();
        location
    }

    pub fn release_below(&mut self, segment: u64) {
        self.log.release_below(segment);
        self.releases.push((segment, self.last_appended()));
    }

    pub fn turn(&mut self) {
        if self.is_slow {
            self.now = self.now + Duration::from_millis(2);
            self.log.pace = Pace::new(Duration::ZERO);
            while !self.log.pace.overlaps() {
                self.log.pace.note_end(Duration::from_millis(5));
            }
        }
        self.log.flush(self.now, &mut self.out);
        while let Some(event) = self.log.poll_event() {
            match event {
                LogEvent::Synced(location) => self.synced = location,
                LogEvent::Read(token, frames) => {
                    assert_eq!(self.reads.remove(&token), Some(frames))
                }
            }
        }
        while let Some(output) = self.out.poll() {
            assert!(self.stopped.is_none(), "an output after Stop");
            match output {
                Output::Disk(mut request) => {
                    if self.splits_forces {
                        self.mirrors.extend(request.split_off_mirror().map(DiskRequest::from));
                    }
                    self.requests.push(request);
                }
                Output::Stop(fatal) => self.stopped = Some(fatal),
            }
        }
        let forces = self.requests.iter().filter(|request| !request.is_background()).count();
        // The copies of a split force are tried again as requests of their own.
        let copies = if self.splits_forces && self.counter("log_disk_full") > 0 { 2 } else { 1 };
        assert!(forces <= copies * if self.is_slow { pace::FORCES_MAX } else { 1 });
        assert!(self.log.wake_at().is_none_or(|at| at > self.now), "it would spin");
    }

    /// Makes two requests of the latest, which is a force with a mirror.
    pub fn split_latest(&mut self) {
        let mirror = self.requests.last_mut().unwrap().split_off_mirror().unwrap();
        self.requests.insert(0, mirror.into());
    }

    /// Does the latest request, ahead of all others.
    pub fn execute_latest(&mut self) {
        let request = self.requests.pop().unwrap();
        self.log.handle_disk(self.now, request.execute(&mut self.disk), &mut self.out);
        self.turn();
    }

    fn execute_one(&mut self) {
        let count = self.requests.len() + self.mirrors.len();
        if count > 0 {
            let index = self.rng.random_range(0..count);
            let request = match index.checked_sub(self.requests.len()) {
                Some(index) => self.mirrors.swap_remove(index),
                None => self.requests.swap_remove(index),
            };
            self.log.handle_disk(self.now, request.execute(&mut self.disk), &mut self.out);
        }
        self.turn();
    }

    pub fn settle(&mut self) {
        self.turn();
        while !self.requests.is_empty() || !self.mirrors.is_empty() {
            self.execute_one();
        }
    }

    pub fn read(&mut self, frames: Vec<Location>) {
        let token = self.rng.random();
        self.reads.insert(token, frames.iter().map(|at| self.appended[at].clone()).collect());
        self.log.read(token, frames);
    }

    pub fn random_step(&mut self) {
        let (floor, head) = self.log.segments().into_inner();
        match self.rng.random_range(0..20) {
            // Few sizes, so that new frames often line up with stale ones.
            0..7 => {
                let len = [0, 496, 496, 496, 1008, self.log.frame_bytes_max()];
                let len = len[self.rng.random_range(0..len.len())];
                self.append(len);
            }
            7..10 => self.log.sync(),
            10 => {
                let segment = self.rng.random_range(floor..=head);
                self.release_below(segment);
            }
            11 => {
                let wanted = |at: &Location| at.segment >= floor && self.rng.random_bool(0.7);
                let frames = self.appended.keys().copied().filter(wanted).collect();
                self.read(frames);
            }
            _ => self.execute_one(),
        }
        self.turn();
    }

    /// Recovers, and checks that the log is a prefix that holds all that was promised.
    pub fn restart(&mut self) -> Result<(), Error> {
        let (log, condition, found) = recover_with(&self.config, &mut self.disk)?;
        assert_eq!(condition, Condition::Sound);
        let (floor, head) = log.segments().into_inner();
        let all_released = Location { segment: floor, ..Location::default() };
        let end = found.keys().next_back().copied().unwrap_or(all_released);
        assert!(end >= self.synced, "a synced frame is lost");
        self.appended.retain(|at, _| at.segment >= floor && *at <= end);
        assert!(found == self.appended, "the log is not a prefix of what was appended");
        self.releases.retain(|&(segment, after)| after <= end && segment <= head);
        assert!(self.releases.iter().any(|release| release.0 >= floor), "released too early");
        (self.log, self.synced, self.stopped) = (log, end, None);
        self.requests.clear();
        self.mirrors.clear();
        self.reads.clear();
        Ok(())
    }

    pub fn counter(&self, name: &str) -> u64 {
        self.out.counters.get(name).copied().unwrap_or_default()
    }

    pub fn files(&mut self) -> Vec<u64> {
        self.disk.list().unwrap().into_iter().map(|(file, _)| file).collect()
    }
}
