//! A store's part in snapshots. [`crate::snapshot::Opening`] says why the steps are right.
//!
//! ```text
//!   Unopened ── Pause ──► Pausing ── Resume ──► Settling ── the included writers end ──► Open
//!       ▲                    │
//!       └── its time is up ──┘
//! ```
//!
//! From the pause on, every commit first saves what it replaces in each snapshot's [`Version`].

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use amalgam_wire::{
    Abort, Marks, Reason, TxnId,
    local::Invoke,
    store::{Entry, Pause, Read, Resume, StoreReply},
};
use bytes::Bytes;
use itertools::Itertools;

use super::{Attempt, Hurdle, Machine, Operation, Part, Step, Stop};
use crate::{
    locks::Mode,
    snapshot::{BYTES_MAX, OPEN_MAX, PAUSE_MAX, StoreName},
    store::{
        KeyRange, Values,
        values::Value,
        version::{Commit, Replaced, Version},
    },
};

/// Their ids must fit a reply.
const WRITERS_MAX: usize = 32_768;
/// Small commits wait behind a page, in the store and on the links.
const PAGE_BYTES: usize = 64 << 10;
/// What an entry takes in a reply, besides its key and value.
const ENTRY_BYTES: usize = 8;

pub(super) struct Snapshots {
    store: String,
    all: BTreeMap<TxnId, Snapshot>,
    /// The writers that wait for a pause to end, and the snapshots that wait to be settled.
    paused: BTreeSet<TxnId>,
    bytes_max: usize,
}

#[derive(Default)]
struct Snapshot {
    stage: Stage,
    round: u32,
    version: Version,
    /// The writers that the pause has found, and spares.
    writers: BTreeSet<TxnId>,
    /// Those of them that have not ended, and may still be included.
    awaited: BTreeSet<TxnId>,
    /// What the others have committed, in order.
    commits: Vec<(TxnId, Arc<Commit>)>,
    /// Those that have inherited the locks of an awaited writer, and have not ended.
    heirs: BTreeSet<TxnId>,
}

#[derive(Default, PartialEq)]
enum Stage {
    #[default]
    Unopened,
    Pausing {
        until: Duration,
    },
    Settling,
    Open,
    Lost(Abort),
}

impl Snapshot {
    fn keeps_version(&self) -> bool {
        !matches!(self.stage, Stage::Unopened | Stage::Lost(_))
    }

    fn pauses_until(&self) -> Option<Duration> {
        if let Stage::Pausing { until } = self.stage { Some(until) } else { None }
    }

    fn give_up(&mut self, stage: Stage) {
        *self = Self { stage, round: self.round, ..Self::default() };
    }

    fn lose(&mut self, reason: Reason, why: String) {
        self.give_up(Stage::Lost(Abort::new(reason, why)));
    }

    fn open_if_settled(&mut self) {
        if self.stage == Stage::Settling && self.awaited.is_empty() {
            self.stage = Stage::Open;
            let mut commits = std::mem::take(&mut self.commits).into_iter();
            if let Err(error) = commits.try_for_each(|(_, commit)| self.version.include(&commit)) {
                self.lose(Reason::Conflict, format!("the snapshot lacks a counter: {error}"));
            }
        }
    }
}

impl Snapshots {
    pub fn new(store: &str) -> Self {
        let (all, paused) = Default::default();
        Self { store: store.into(), all, paused, bytes_max: BYTES_MAX }
    }

    pub fn is_one(&self, txn: TxnId) -> bool {
        self.all.contains_key(&txn)
    }

    pub fn version(&self, txn: TxnId) -> Option<&Version> {
        self.all.get(&txn).map(|it| &it.version)
    }

    pub fn wake_at(&self) -> Option<Duration> {
        self.all.values().filter_map(Snapshot::pauses_until).min()
    }

    pub fn note_call(&mut self, invoke: &Invoke) {
        if Marks::from(invoke.marks).contains(Marks::SNAPSHOT) {
            self.all.entry(invoke.txn).or_default();
        }
    }

    pub fn note_bequest(&mut self, txn: TxnId, heir: TxnId) {
        let follows = |it: &&mut Snapshot| it.awaited.contains(&txn) || it.heirs.contains(&txn);
        for snapshot in self.all.values_mut().filter(follows) {
            snapshot.heirs.insert(heir);
        }
    }

    /// A commit is about to change these keys. The snapshots that have no room for their values are lost first.
    fn keep<'a>(&mut self, values: &Values, keys: impl Iterator<Item = &'a Bytes>) {
        if !self.all.values().any(Snapshot::keeps_version) {
            return;
        }
        // A version that has some of the keys already keeps older values, which may be far smaller.
        let has_none = self.all.values().all(|it| it.version.bytes() == 0);
        let replaced =
            Replaced::new(values, keys, if has_none { self.bytes_max } else { usize::MAX });
        self.make_room(|it| replaced.as_ref().map_or(usize::MAX, |new| it.bytes_with(new)));
        for snapshot in self.all.values_mut().filter(|it| it.keeps_version()) {
            snapshot.version.keep(replaced.as_ref().expect("there was room for it"));
        }
    }

    /// Loses the largest, until the others fit with the sizes that they are about to have.
    fn make_room(&mut self, bytes_of: impl Fn(&Version) -> usize) {
        let keepers = self.all.values_mut().filter(|it| it.keeps_version());
        let mut keepers = Vec::from_iter(keepers.map(|it| (bytes_of(&it.version), it)));
        keepers.sort_by_key(|(bytes, _)| *bytes);
        let mut total = 0_usize;
        for (bytes, snapshot) in keepers {
            total = total.saturating_add(bytes);
            if total > self.bytes_max {
                let why = format!(
                    "the snapshot is too old: {:?} has changed so much since it began that the earlier \
                     values pass the limit of {} MiB; read less in one snapshot, or when less is written",
                    self.store,
                    self.bytes_max >> 20
                );
                snapshot.lose(Reason::Overload, why);
            }
        }
    }
}

pub(super) fn write_in_snapshot() -> Abort {
    Abort::new(Reason::Vetoed, "a snapshot only reads, and the handler would write")
}

/// A publisher takes no lock and so meets no pause, and a version cannot say which events it has.
pub(super) fn events_in_snapshot() -> Abort {
    Abort::new(Reason::Vetoed, "a snapshot has no events; use topics in an ordinary transaction")
}

impl Machine {
    /// Lets its snapshots keep so many bytes together, in place of [`BYTES_MAX`].
    pub fn with_snapshot_bytes(mut self, bytes: usize) -> Self {
        self.snapshots.bytes_max = bytes;
        self
    }

    /// Whoever is about to take a lock, or to use one for a write, comes by here.
    pub(super) fn pass_pauses<T>(&mut self, txn: TxnId, mode: Mode) -> Result<(), Step<T>> {
        if self.snapshots.all.is_empty() || mode == Mode::Shared {
            return Ok(());
        }
        if self.part(txn).late && self.snapshots.all.values().any(|it| it.heirs.contains(&txn)) {
            // It has its locks without having met the pause, so it may belong before the snapshot.
            for snapshot in self.snapshots.all.values_mut().filter(|it| it.heirs.contains(&txn)) {
                snapshot.lose(Reason::Conflict, format!("{txn} wrote late, after a checkpoint"));
            }
            self.wake_for_snapshots();
        }
        let stops = |it: &Snapshot| it.pauses_until().is_some() && !it.writers.contains(&txn);
        if !self.snapshots.all.values().any(stops) || planted!("snapshot-pauses-nobody") {
            return Ok(());
        }
        self.part(txn).was_paused = true;
        self.snapshots.paused.insert(txn);
        Err(Step::Wait(Hurdle::Snapshot(txn)))
    }

    pub(super) fn end_pauses_that_are_due(&mut self, now: Duration) {
        if self.snapshots.wake_at().is_some_and(|until| until <= now) {
            let all = self.snapshots.all.values_mut();
            all.filter(|it| it.pauses_until().is_some_and(|until| until <= now))
                .for_each(|it| it.give_up(Stage::Unopened));
            self.wake_for_snapshots();
        }
    }

    /// Comes before the values change.
    pub(super) fn tell_snapshots_of_end(&mut self, txn: TxnId, part: &Part, committed: bool) {
        if self.snapshots.all.is_empty() {
            return;
        }
        let count_opening = |it: &Snapshots| {
            let is_opening = |it: &&Snapshot| it.keeps_version() && it.stage != Stage::Open;
            it.all.values().filter(is_opening).count()
        };
        let opening = count_opening(&self.snapshots);
        self.snapshots.all.remove(&txn);
        self.snapshots.paused.remove(&txn);
        if committed {
            let keys = part.counters.iter().merge(part.writes.keys()).dedup();
            self.snapshots.keep(&self.values, keys);
        }
        let commit = LazyCell::new(|| {
            let sum = |key: &Bytes| Some((key.clone(), self.escrow.sum(key, txn)?));
            let adds = part.counters.iter().filter_map(sum).collect();
            Arc::new(Commit { adds, writes: part.writes.clone() })
        });
        for snapshot in self.snapshots.all.values_mut().filter(|it| it.keeps_version()) {
            if snapshot.awaited.remove(&txn) && committed {
                snapshot.commits.push((txn, Arc::clone(&commit)));
            }
            snapshot.heirs.remove(&txn);
            snapshot.open_if_settled();
        }
        self.snapshots.make_room(Version::bytes);
        if count_opening(&self.snapshots) < opening {
            self.wake_for_snapshots();
        }
    }

    /// Each looks again whether it has to wait.
    pub(super) fn wake_for_snapshots(&mut self) {
        self.cleared
            .extend(std::mem::take(&mut self.snapshots.paused).into_iter().map(Hurdle::Snapshot));
    }

    pub(super) fn execute_in_snapshot(&mut self, txn: TxnId, operation: &Operation) -> Step {
        match operation {
            Operation::Read(key, _) => match self.check_snapshot(txn) {
                Ok(()) => Step::Done(self.read(txn, key)),
                Err(step) => step,
            },
            Operation::Write(..) => self.part(txn).doom(&write_in_snapshot().detail),
        }
    }

    pub(super) fn check_snapshot<T>(&mut self, txn: TxnId) -> Result<(), Step<T>> {
        let abort = match &self.snapshots.all[&txn].stage {
            Stage::Open => return Ok(()),
            Stage::Lost(abort) => abort.clone(),
            _ => StoreName::from((self.host, &self.snapshots.store[..])).is_lacking(),
        };
        self.part(txn).doomed = true;
        Err(Step::Aborted(abort))
    }
}

impl Attempt<'_> {
    fn snapshot(&mut self) -> Result<&mut Snapshot, Stop> {
        let why = "that request is for snapshots, which need release 0.4.0 on all hosts";
        self.machine.snapshots.all.get_mut(&self.txn).ok_or_else(|| Stop::Rejected(why.into()))
    }

    pub(super) fn pause(&mut self, &Pause { round, ms }: &Pause) -> Result<StoreReply, Stop> {
        // A store that has two names is asked twice.
        if self.snapshot()?.round < round {
            if self.machine.endings.has_commit() {
                self.machine.snapshots.paused.insert(self.txn);
                return Err(Stop::Wait(Hurdle::Snapshot(self.txn)));
            }
            let Machine { parts, snapshots, .. } = &*self.machine;
            let may_write = |it: &Part| {
                !it.is_ending && (it.was_paused || !it.claimed.is_empty() || !it.writes.is_empty())
            };
            let writers: BTreeSet<_> =
                parts.iter().filter(|(_, it)| may_write(it)).map(|(&txn, _)| txn).collect();
            let others = snapshots.all.iter().filter(|(txn, it)| **txn != self.txn && it.round > 0);
            let excess = match others.count() {
                OPEN_MAX.. => Some(format!("{OPEN_MAX} snapshots")),
                _ => (writers.len() > WRITERS_MAX).then(|| format!("over {WRITERS_MAX} writers")),
            };
            if let Some(excess) = excess {
                let why = format!("{:?} has {excess} already; try again later", snapshots.store);
                return Err(self.machine.part(self.txn).refuse(Abort::new(Reason::Overload, why)));
            }
            let until = self.now + Duration::from_millis(ms.into()).min(PAUSE_MAX);
            let stage = if ms == 0 { Stage::Unopened } else { Stage::Pausing { until } };
            let awaited = writers.clone();
            *self.snapshot()? = Snapshot { stage, round, writers, awaited, ..Snapshot::default() };
            self.machine.wake_for_snapshots();
        }
        let writers = self.snapshot()?.writers.iter().copied().collect();
        Ok(StoreReply { writers, ..StoreReply::default() })
    }

    pub(super) fn resume(&mut self, request: &Resume) -> Result<StoreReply, Stop> {
        let snapshot = self.snapshot()?;
        if snapshot.round == request.round && snapshot.pauses_until().is_some() {
            let included = BTreeSet::from_iter(&request.included);
            snapshot.awaited.retain(|txn| included.contains(txn) && !planted!("snapshot-is-stale"));
            snapshot.commits.retain(|(txn, _)| included.contains(txn));
            snapshot.stage = Stage::Settling;
            snapshot.open_if_settled();
            self.machine.wake_for_snapshots();
        }
        let snapshot = self.snapshot()?;
        let is_open = Some(snapshot.stage == Stage::Open && snapshot.round == request.round);
        if snapshot.stage == Stage::Settling {
            self.machine.snapshots.paused.insert(self.txn);
            return Err(Stop::Wait(Hurdle::Snapshot(self.txn)));
        }
        Ok(StoreReply { is_open, ..StoreReply::default() })
    }

    pub(super) fn read_entries(&mut self, request: Read) -> Result<StoreReply, Stop> {
        self.snapshot()?;
        self.machine.check_snapshot(self.txn)?;
        let (machine, txn, mut offset) = (&*self.machine, self.txn, request.offset() as usize);
        let (mut entries, mut room) = (Vec::new(), PAGE_BYTES);
        let range = KeyRange { start: request.start, end: request.end };
        for (key, head) in machine.visible_in(txn, &range) {
            let Some(head) = head.map(Value::to_bytes).or_else(|| machine.read(txn, key)) else {
                continue;
            };
            let size = machine.size_with_pieces(txn, key, &head).unwrap_or(head.len());
            let value = machine.slice(txn, key, head, offset, room);
            let is_cut = std::mem::take(&mut offset).saturating_add(value.len()) < size;
            room = room.saturating_sub(ENTRY_BYTES + key.len() + value.len());
            let key = Bytes::copy_from_slice(key);
            entries.push(Entry { key, value, is_cut: is_cut.then_some(true) });
            if room == 0 {
                break;
            }
        }
        Ok(StoreReply { entries, ..StoreReply::default() })
    }
}
