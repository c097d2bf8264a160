//! From a disk to the stores of its replicas.
//!
//! The oldest segments have been released, so the replay of a group usually starts in the middle of
//! its log. Entries before its first snapshot still tell where records are; the ledger that they
//! add up to is meaningless, and the snapshot replaces it.

use amalgam_wire::{
    HostId,
    replica::{Append, Content, Frame, NumberedEntry, Part, Position, Promises, Snapshot},
};
use bytes::Bytes;
use prost::Message;

use super::Store;
use crate::{
    Config, Fatal,
    ledger::Ledger,
    log::{Condition, Location, SharedLog, Storage},
    replica::{
        consensus::{NUMBER_MAX, is_plausible},
        disk::Disk,
        parts::{Assembly, Whole},
    },
};

/// Creates a host's replicas, as members of new groups.
pub fn init(config: &Config, storage: &mut impl Storage) -> Result<(), Fatal> {
    if SharedLog::recover(config, storage, |_, _| {})?.1 != Condition::Empty {
        return Err(Fatal::Unusable("it already holds a log".into()));
    }
    erase(config, storage, false)
}

/// The stores of a host's own group and of those that it guards, in that order. A disk that is
/// empty or damaged starts again from nothing, and says so until it is rebuilt.
pub fn recover(config: &Config, storage: &mut impl Storage) -> Result<(Disk, Vec<Store>), Fatal> {
    let loss = match replay(config, storage) {
        Ok(Some(recovered)) => return Ok(recovered),
        Ok(None) => Fatal::Unusable("it holds no log, and no guardian has a copy".into()),
        Err(Fatal::Damaged(why)) => Fatal::Damaged(format!("{why}, and no guardian has a copy")),
        Err(other) => return Err(other),
    };
    if config.placement.guardians(config.host).is_empty() {
        return Err(loss);
    }
    tracing::warn!("the log is missing or damaged, and will be rebuilt from the other replicas");
    erase(config, storage, true)?;
    replay(config, storage)?.ok_or(Fatal::Damaged("a new log cannot be read back".into()))
}

fn blank_stores(config: &Config) -> impl Iterator<Item = Store> {
    let store = |group: HostId| {
        let members = [&[group], config.placement.guardians(group)].concat();
        let incarnations = vec![0; members.len()];
        // Raft reserves term 0.
        let promises =
            Promises { host: config.host, members, incarnations, term: 1, rebuilding: false };
        Store { group, promises, ..Store::default() }
    };
    [config.host].into_iter().chain(config.placement.wards(config.host)).map(store)
}

fn erase(config: &Config, storage: &mut impl Storage, rebuilding: bool) -> Result<(), Fatal> {
    let frames = blank_stores(config).flat_map(|store| {
        let snapshot = Whole::of(&store.snapshot());
        let promises = Promises { rebuilding, ..store.promises.clone() };
        [store.frame(promises), store.frame(snapshot.part(0, snapshot.len()))]
    });
    let frames: Vec<Bytes> = frames.map(|frame| frame.encode_to_vec().into()).collect();
    SharedLog::erase(config, storage, &frames).map(drop)
}

/// None if the disk is empty.
fn replay(
    config: &Config,
    storage: &mut impl Storage,
) -> Result<Option<(Disk, Vec<Store>)>, Fatal> {
    let mut replays: Vec<_> = blank_stores(config).map(Replay::new).collect();
    let (mut last, mut result) = (None, Ok(()));
    let (log, condition) = SharedLog::recover(config, storage, |location, frame| {
        last = Some(location);
        if result.is_ok() {
            result = dispatch(&mut replays, location, frame);
        }
    })?;
    result?;
    match condition {
        Condition::Empty => Ok(None),
        Condition::Damaged(why) => Err(Fatal::Damaged(why)),
        Condition::Sound => {
            let mut disk = Disk::new(log, last);
            let stores = replays.into_iter().map(|replay| replay.finish(&mut disk));
            let stores = stores.collect::<Result<_, _>>()?;
            Ok(Some((disk, stores)))
        }
    }
}

/// A frame with a good checksum that makes no sense here is no damage, and must not be erased.
fn foreign() -> Fatal {
    Fatal::Unusable("it was written by another host, version or placement of guardians".into())
}

fn dispatch(replays: &mut [Replay], location: Location, frame: Bytes) -> Result<(), Fatal> {
    let frame = Frame::decode(frame).map_err(|_| foreign())?;
    let replay = replays.iter_mut().find(|replay| replay.store.group == frame.group);
    replay.ok_or_else(foreign)?.visit(location, frame)
}

struct Replay {
    store: Store,
    assembly: Assembly,
    has_promises: bool,
    /// The ledger stems from a snapshot and every entry since.
    has_ledger: bool,
}

impl Replay {
    fn new(store: Store) -> Self {
        Self { store, assembly: Assembly::default(), has_promises: false, has_ledger: false }
    }

    fn visit(&mut self, location: Location, frame: Frame) -> Result<(), Fatal> {
        self.store.apply(frame.applied).map_err(|_| foreign())?;
        match frame.content.ok_or_else(foreign)? {
            Content::Promises(promises) => self.visit_promises(promises)?,
            Content::Entry(entry) if !(1..NUMBER_MAX).contains(&entry.index) => {
                return Err(foreign());
            }
            Content::Entry(entry) => self.visit_entry(entry, location),
            Content::Part(part) => self.visit_part(&part, frame.applied)?,
            Content::Copies(copies) => {
                copies.records.iter().for_each(|data| self.store.index.insert(data, location));
            }
        }
        Ok(())
    }

    fn visit_promises(&mut self, promises: Promises) -> Result<(), Fatal> {
        let expected = &self.store.promises;
        if promises.host != expected.host {
            let (found, host) = (promises.host, expected.host);
            return Err(Fatal::Unusable(format!("it belongs to host {found}, not to host {host}")));
        }
        let is_sensible = promises.incarnations.len() == expected.members.len()
            && promises.incarnations.iter().chain([&promises.term]).all(|&it| it < NUMBER_MAX);
        if promises.members != expected.members || !is_sensible {
            return Err(foreign());
        }
        (self.store.promises, self.has_promises) = (promises, true);
        Ok(())
    }

    fn visit_entry(&mut self, NumberedEntry { index, entry }: NumberedEntry, location: Location) {
        let store = &mut self.store;
        let next = store.applied.index + 1;
        if !(next..=next + store.unapplied.len() as u64).contains(&index) {
            store.drop_unapplied(0);
            store.applied = Position { term: 0, index: index - 1 };
            self.has_ledger = false;
        }
        store.place(index, entry, location);
    }

    fn visit_part(&mut self, part: &Part, applied: u64) -> Result<(), Fatal> {
        if part.offset == 0 {
            self.assembly = Assembly::default();
        }
        let Some(whole) = self.assembly.add(part) else { return Ok(()) };
        let store = &mut self.store;
        store.snapshot_bytes = whole.len();
        let snapshot = Snapshot::decode(whole).map_err(|_| foreign())?;
        let ledger = Ledger::decode(snapshot.ledger.clone());
        let ledger = ledger.filter(|_| snapshot.applied.index < NUMBER_MAX).ok_or_else(foreign)?;
        // A replica's own snapshot keeps the entries after it, and one that it pulled does not.
        if snapshot.applied.index != applied || store.applied.index != applied {
            store.drop_unapplied(0);
        }
        store.restore(&snapshot, ledger);
        self.has_ledger = true;
        Ok(())
    }

    fn finish(self, disk: &mut Disk) -> Result<Store, Fatal> {
        let mut store = self.store;
        if !self.has_promises || !self.has_ledger || !store.index.gaps(&store.ledger).is_empty() {
            return Err(Fatal::Damaged(format!("part of host {}'s log is missing", store.group)));
        }
        let tail = Append { after: store.applied, entries: store.unapplied().collect(), commit: 0 };
        if !is_plausible(&tail, store.promises.term) {
            return Err(foreign());
        }
        // A slice would keep the whole of a segment in memory.
        for (entry, _) in &mut store.unapplied {
            entry.batch = Bytes::copy_from_slice(&entry.batch);
        }
        // The crash may have come between a snapshot and these.
        store.rewrite_unapplied(disk);
        Ok(store)
    }
}
