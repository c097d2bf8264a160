//! From a disk to the stores of its replicas.
//!
//! The oldest segments have been released, so the replay of a group usually starts in the middle of
//! its log. Entries before its first snapshot still tell where records are; the ledger that they
//! add up to is meaningless, and the snapshot replaces it.
//!
//! A start replays only from the log's restart point. That gives each store all but the places of
//! its older records. The [`Indexer`] then finds those, by replaying the whole log in the background.
//!
//! If a start meets damage, it tries again from the log's last save. Records that damage has taken
//! are gaps like any others. If there is damage after that too, it [salvages](super::salvage) the log.

use std::collections::{BTreeMap, BTreeSet};

use amalgam_wire::{
    HostId, Lsn,
    record::Data,
    replica::{
        Append, Aside, Content, Entered, Entry, Frame, Loose, NumberedEntry, Part, Place, Position,
        Promises, SetAside, Snapshot,
    },
};
use bytes::Bytes;
use prost::Message;

use super::{Gaps, Index, Store, checksum_of, place_of, salvage::Salvager};
use crate::{
    Config, Fatal, Outbox,
    ledger::Ledger,
    log::{Condition, Location, SharedLog, Start, Storage},
    replica::{
        consensus::{NUMBER_MAX, is_plausible},
        directory::{Directory, first_roster, is_sensible},
        disk::{Disk, data_in},
        parts::{Assembly, Whole},
    },
};

type Recovered = (Disk, Directory, Vec<Store>);

/// Creates a host's replicas, as members of new groups.
pub fn init(config: &Config, storage: &mut impl Storage) -> Result<(), Fatal> {
    create(config, storage, first_promises(config))
}

/// Creates the one replica that knows a later host's group to be new. Its guardians cannot tell.
pub fn join(config: &Config, storage: &mut impl Storage) -> Result<(), Fatal> {
    let own = first_promises(config).take(1);
    let first_term = config.placement.descent().map_or(0, |it| it.first_term);
    let found = |own: Promises| Promises { founding: true, term: own.term.max(first_term), ..own };
    create(config, storage, own.map(found))
}

/// The stores of a host's own group and of those that it guards, in that order. A disk that is
/// empty or damaged starts again from nothing, and says so until it is rebuilt.
pub fn recover(config: &Config, storage: &mut impl Storage) -> Result<Recovered, Fatal> {
    let mut replayed = replay(config, storage, Start::RestartPoint);
    // Plain segments do not say where a replica began, so only all of them show whose a record is.
    if let Ok(Some((disk, directory, stores))) = &replayed
        && disk.log.is_plain(*disk.log.segments().start())
        && is_overgrown(config.restart_segments, disk, directory, stores.iter())
    {
        replayed = replay(config, storage, Start::Floor);
    }
    if let Err(Fatal::Damaged(why)) = &replayed {
        tracing::error!("the log is damaged: {why}");
        if !planted!("no-start-from-last-save") {
            replayed = replay(config, storage, Start::LastSave);
        }
    }
    let has_guardians = !config.placement.guardians(config.host).is_empty();
    if has_guardians && matches!(replayed, Err(Fatal::Damaged(_))) && !planted!("no-salvage") {
        replayed = replay(config, storage, Start::Salvage);
    }
    let loss = match replayed {
        Ok(Some(recovered)) => return Ok(recovered),
        Ok(None) => Fatal::Unusable("it holds no log, and no guardian has a copy".into()),
        Err(Fatal::Damaged(why)) => Fatal::Damaged(format!("{why}, and no guardian has a copy")),
        Err(other) => return Err(other),
    };
    if !has_guardians {
        return Err(loss);
    }
    tracing::warn!("the log is missing or damaged, and will be rebuilt from the other replicas");
    erase(config, storage, first_promises(config).map(|it| Promises { rebuilding: true, ..it }))?;
    replay(config, storage, Start::Floor)?
        .ok_or(Fatal::Damaged("a new log cannot be read back".into()))
}

/// The log of a host that keeps stopping before the end of its readback would grow for ever, and each
/// readback be longer than the last. So such a log is cleaned as far as it has been read.
pub fn is_overgrown<'a>(
    restart_segments: u64,
    disk: &Disk,
    directory: &Directory,
    stores: impl Iterator<Item = &'a Store>,
) -> bool {
    let live = stores.map(Store::named_bytes);
    let live = live.fold(directory.live_bytes(), u64::saturating_add);
    // The cleaner lets as much be garbage as is live, and a busy one lags a little.
    let usual = 2 * (live / disk.limits.frame_bytes as u64) + 4 * restart_segments;
    let (oldest, newest) = disk.log.segments().into_inner();
    disk.log.is_reading_back() && newest - oldest > 2 * usual
}

/// For the host's own group, and those that began with it as a guardian.
pub(super) fn first_promises(config: &Config) -> impl Iterator<Item = Promises> {
    let map = &config.placement;
    let wards = map.wards(config.host);
    let rosters = [config.host].into_iter().chain(wards).filter_map(|ward| first_roster(map, ward));
    rosters.map(|roster| Store::first_promises(config.host, roster))
}

fn create(
    config: &Config,
    storage: &mut impl Storage,
    replicas: impl Iterator<Item = Promises>,
) -> Result<(), Fatal> {
    if SharedLog::recover(config, storage, Start::Floor, |_, _| {})?.1 != Condition::Empty {
        return Err(Fatal::Unusable("it already holds a log".into()));
    }
    erase(config, storage, replicas)
}

fn erase(
    config: &Config,
    storage: &mut impl Storage,
    replicas: impl Iterator<Item = Promises>,
) -> Result<(), Fatal> {
    let frames = replicas.map(Store::blank).flat_map(|store| {
        let snapshot = Whole::of(&store.snapshot());
        [store.frame(store.promises.clone()), store.frame(snapshot.part(0, snapshot.len()))]
    });
    let frames: Vec<Bytes> = frames.map(|frame| frame.encode_to_vec().into()).collect();
    SharedLog::erase(config, storage, &frames)?;
    Ok(())
}

/// None if the disk is empty.
pub fn replay(
    config: &Config,
    storage: &mut impl Storage,
    start: Start,
) -> Result<Option<Recovered>, Fatal> {
    let (mut replays, mut directory) = (BTreeMap::new(), Directory::new(config));
    let (mut last, mut result) = (None, Ok(()));
    let mut salvager = (start == Start::Salvage).then(Salvager::default);
    let (log, condition) = SharedLog::recover(config, storage, start, |location, frame| {
        last = if frame.is_empty() { last } else { Some(location) };
        if result.is_ok() {
            result = match &mut salvager {
                Some(salvager) => salvager.visit(&mut replays, &mut directory, location, frame),
                None => decode(frame)
                    .and_then(|frame| dispatch(&mut replays, &mut directory, location, frame)),
            };
        }
    })?;
    result?;
    match condition {
        Condition::Empty => Ok(None),
        Condition::Damaged(why) => Err(Fatal::Damaged(why)),
        Condition::Sound => {
            let mut disk = Disk::new(log, last);
            let save = disk.log.begin_save();
            let has_saved = salvager.map_or(Ok(false), |it| it.finish(&mut replays, &mut disk))?;
            let own = replays.remove(&config.host);
            // The crash may have come before a new replica's promises.
            let exists = |it: &Replay| {
                it.has_promises || it.store.applied.index > 0 || !it.store.unapplied.is_empty()
            };
            let is_own_aside = |it: &Replay| {
                it.store.promises.aside.is_some() && it.store.promises.roster.group == config.host
            };
            let was_voided = replays.values().any(is_own_aside);
            let own = match (own.filter(exists), directory.roster(config.host)) {
                (Some(own), _) => own.finish(&mut disk)?,
                (None, Some(roster)) if roster.founded > 0 || was_voided => {
                    let promises = Store::first_promises(config.host, roster);
                    Store::create(Promises { rebuilding: true, ..promises }, &mut disk)
                }
                (None, _) => return Err(Fatal::Damaged("the host's own log is missing".into())),
            };
            let guarded = replays.into_values().filter(exists).map(|it| it.finish(&mut disk));
            let stores: Vec<_> = [Ok(own)].into_iter().chain(guarded).collect::<Result<_, _>>()?;
            // The last resort enters its epoch before it writes the roster.
            for store in &stores {
                if directory.learn(&store.promises.roster) {
                    directory.write(store.promises.roster.group, &mut disk);
                }
            }
            if has_saved {
                directory.save_beyond(u64::MAX, &mut disk);
                disk.log.end_save(save);
            }
            Ok(Some((disk, directory, stores)))
        }
    }
}

/// Replays the frames of the log's readback into stores of its own, for the sake of their indexes.
pub struct Indexer {
    replays: BTreeMap<HostId, Replay>,
    directory: Directory,
    /// The copies whose `SetAside` frames are still to come, each with its group and its name.
    asides: BTreeMap<Place, (HostId, HostId)>,
}

impl Indexer {
    pub fn new(config: &Config, stores: &[Store]) -> Self {
        let asides = stores.iter().filter_map(|store| {
            Some((store.promises.aside.as_ref()?.at?, (store.promises.roster.group, store.group)))
        });
        Self {
            replays: BTreeMap::new(),
            directory: Directory::new(config),
            asides: asides.collect(),
        }
    }

    /// Takes about a chunk of frames, so that no turn is long.
    pub fn step(&mut self, disk: &mut Disk, out: &mut Outbox) -> Result<(), Fatal> {
        let mut bytes = 0;
        while bytes < disk.limits.chunk_bytes
            && let Some((location, frame)) = disk.log.poll_read_back()
        {
            let Some(frame) = frame else {
                let Location { segment, offset, .. } = location;
                tracing::error!(
                    "bad frame in segment {segment} at {offset}; its records will be fetched"
                );
                out.count("log_holes");
                if !planted!("holes-are-cleaned") {
                    disk.first_hole.get_or_insert(segment);
                }
                let is_plain = disk.log.is_plain(segment) || planted!("keyed-hole-hides-replica");
                self.replays.values_mut().for_each(|replay| replay.skip_hole(location, is_plain));
                continue;
            };
            if !planted!("hole-loses-copy") {
                self.follow_asides(place_of(location));
            }
            bytes += frame.len();
            dispatch(&mut self.replays, &mut self.directory, location, decode(frame)?)?;
        }
        Ok(())
    }

    /// Does what those `SetAside` frames before this place did that holes have taken.
    fn follow_asides(&mut self, place: Place) {
        while let Some(next) = self.asides.first_entry().filter(|it| *it.key() <= place) {
            let (at, (group, name)) = next.remove_entry();
            if at < place
                && let Some(mut replay) = self.replays.remove(&group)
            {
                replay.store.group = name;
                self.replays.insert(name, replay);
            }
        }
    }

    /// Reads at once until a stride of segments can be cleaned, so that even a run that is soon over
    /// gets to clean some. That takes all of the log if they have a hole, or an entry whose fate only the end shows.
    pub fn read_now(
        &mut self,
        stride: u64,
        disk: &mut Disk,
        storage: &mut impl Storage,
    ) -> Result<(), Fatal> {
        let oldest = *disk.log.segments().start();
        while let Some((unread, complete)) = disk.log.reads_back_at().zip(self.complete_below(disk))
            && (unread <= oldest + 2 * stride
                || complete < oldest + stride
                || disk.first_hole.is_some())
        {
            disk.log.read_back_now(storage)?;
            self.step(disk, &mut Outbox::default())?;
        }
        Ok(())
    }

    /// The segment below which it has found every record, while the readback lasts.
    pub fn complete_below(&self, disk: &Disk) -> Option<u64> {
        let undecided = self.replays.values().flat_map(|replay| {
            replay.store.unapplied.iter().chain(&replay.unsettled).map(|(_, at)| at.segment)
        });
        let unread = disk.log.reads_back_at()?;
        Some(undecided.fold(unread.min(disk.log.restart_point()), u64::min))
    }

    /// Gives a store the records that it has found so far, so that the cleaner keeps them.
    pub fn hand_over(&mut self, store: &mut Store) {
        // A copy that was set aside had its group's name until then.
        let mut asides = self.asides.values();
        let name = match asides.clone().find(|&&(_, name)| name == store.group_at_start) {
            Some(&(group, name)) if asides.find(|it| it.0 == group) == Some(&(group, name)) => {
                group
            }
            Some(_) => return,
            None if asides.any(|&(group, _)| group == store.group_at_start) => return,
            None => store.group_at_start,
        };
        if let Some(replay) = self.replays.get_mut(&name).filter(|_| store.awaits_index) {
            let mut found = std::mem::take(&mut replay.store.index);
            if let Some(Place { segment, offset }) = store.promises.made_at {
                found.drop_before(Location { segment, offset, len: 0 });
            }
            store.add_older(found);
        }
    }

    /// Once the readback is over. A store that was made since the start gets nothing: an earlier replica
    /// of its group may have had other records under the same names.
    pub fn finish<'a>(mut self, stores: impl Iterator<Item = &'a mut Store>, disk: &mut Disk) {
        for store in stores.filter(|store| store.awaits_index) {
            let found = self.replays.remove(&store.group_at_start).map(|it| it.into_index(store));
            let (index, spares) = found.unwrap_or_default();
            store.complete_index(index, spares, disk);
        }
    }
}

/// A frame with a good checksum that makes no sense here is no damage, and must not be erased.
fn foreign() -> Fatal {
    Fatal::Unusable("it was written by another host, version or placement of guardians".into())
}

pub(super) fn decode(frame: Bytes) -> Result<Frame, Fatal> {
    Frame::decode(frame).map_err(|_| foreign())
}

pub(super) fn dispatch(
    replays: &mut BTreeMap<HostId, Replay>,
    directory: &mut Directory,
    location: Location,
    Frame { group, applied, content }: Frame,
) -> Result<(), Fatal> {
    let content = content.ok_or_else(foreign)?;
    if let Content::Roster(roster) = &content {
        directory.recover(roster, location.segment);
        return Ok(());
    } else if let Content::Ends(_) = content {
        return Ok(());
    }
    let replay =
        replays.entry(group).or_insert_with(|| Replay::new(Store { group, ..Store::default() }));
    replay.store.apply(applied).map_err(|_| foreign())?;
    match content {
        Content::Promises(promises) => {
            replay.store.promised_in = (location.segment, applied);
            replay.visit_promises(promises, directory)?
        }
        Content::Entered(Entered { promises }) => {
            if !planted!("entries-outlive-their-epoch") {
                replay.store.drop_unapplied(0);
            }
            replay.store.loose.clear();
            let Store { promises: old, index, ledger, .. } = &mut replay.store;
            let is_refounded =
                old.salvage.is_some() && old.roster.founded != promises.roster.founded;
            if is_refounded && promises.refounded.is_empty() && replay.has_ledger {
                // Version 6 kept no note of it.
                index.drop_beyond(ledger, u64::MAX, location);
            }
            replay.visit_promises(promises, directory)?;
        }
        Content::Entry(entry) if (1..NUMBER_MAX).contains(&entry.index) => {
            replay.visit_entry(entry, location)
        }
        Content::Loose(Loose { entry }) if (1..NUMBER_MAX).contains(&entry.index) => {
            replay.store.loose.insert(entry.index, entry.entry);
        }
        Content::Part(part) => replay.visit_part(&part, applied, location)?,
        Content::Copies(copies) if copies.are_spares() => {
            for data in &copies.records {
                replay.unsaved_spares.remove(&(data.server.clone(), data.lsn));
            }
            replay.store.add_spares(copies.records)
        }
        Content::Copies(copies) => {
            copies.records.iter().for_each(|data| replay.store.index.insert(data, location));
        }
        Content::SetAside(SetAside { mut promises }) => {
            let mut replay = replays.remove(&group).expect("it was just found or made");
            let Aside { name, at, .. } = promises.aside.as_mut().ok_or_else(foreign)?;
            (replay.store.group, *at) = (*name, Some(place_of(location)));
            replay.visit_promises(promises, directory)?;
            replays.insert(replay.store.group, replay);
        }
        Content::Dropped(_) => drop(replays.remove(&group)),
        Content::Entry(_) | Content::Loose(_) | Content::Roster(_) | Content::Ends(_) => {
            return Err(foreign());
        }
    }
    Ok(())
}

#[derive(Default)]
pub(super) struct Replay {
    pub store: Store,
    assembly: Assembly,
    /// The first frames of the snapshot that is being assembled, and of the last that was whole.
    assembly_at: Location,
    snapshot_at: Location,
    /// The spares that have not been written since.
    unsaved_spares: BTreeSet<(String, Lsn)>,
    pub has_promises: bool,
    /// The ledger stems from a snapshot and every entry since.
    pub has_ledger: bool,
    /// The last hole in a plain segment, unless promises have followed it.
    plain_hole: Option<Location>,
    /// The entries that were not applied when a hole came. It may have held their replacements.
    unsettled: Vec<(Entry, Location)>,
}

impl Replay {
    fn new(store: Store) -> Self {
        Self { store, ..Self::default() }
    }

    fn skip_hole(&mut self, hole: Location, is_plain: bool) {
        for (entry, location) in &self.store.unapplied {
            // A slice would keep the whole of a segment in memory.
            let batch = Bytes::copy_from_slice(&entry.batch);
            self.unsettled.push((Entry { batch, ..*entry }, *location));
        }
        self.store.drop_unapplied(0);
        (self.assembly, self.store.ignores_tails) = (Assembly::default(), true);
        if is_plain {
            self.plain_hole = Some(hole);
        }
    }

    /// The replica's present ledger says which records of the unsettled entries were committed. But it
    /// knows them only by name. So those of an entry that may have been given up are mere spares.
    fn into_index(mut self, present: &Store) -> (Index, Vec<Data>) {
        let Promises { made_at, gave_up_at, .. } = present.promises;
        // A hole may have held the end of a void replica, with other records under the same names.
        if let Some(Place { segment, offset }) = made_at {
            let beginning = Location { segment, offset, len: 0 };
            if !planted!("hole-keeps-void-records") {
                self.store.index.drop_before(beginning);
            }
            self.unsettled.retain(|&(_, location)| location > beginning);
        }
        let (mut index, mut spares) = (Index::default(), Vec::new());
        for (Entry { term, batch, .. }, location) in self.unsettled {
            let records = data_in(batch).into_iter().flatten();
            let named = records.filter(|it| present.ledger.names(it, term));
            if Some(place_of(location)) > gave_up_at || planted!("hole-keeps-dropped-entries") {
                named.for_each(|it| index.insert(&it, location));
            } else {
                spares.extend(named);
            }
        }
        index.extend(self.store.index);
        (index, spares)
    }

    fn visit_promises(
        &mut self,
        mut promises: Promises,
        directory: &Directory,
    ) -> Result<(), Fatal> {
        if !promises.first_members.is_empty() {
            let members = std::mem::take(&mut promises.first_members);
            let first = first_roster(&directory.map, self.store.group);
            promises.roster = first.filter(|it| it.members == members).ok_or_else(foreign)?;
        }
        let (found, host, roster) = (promises.host, directory.host, &promises.roster);
        if found != host {
            return Err(Fatal::Unusable(format!("it belongs to host {found}, not to host {host}")));
        }
        let first = first_roster(&directory.map, roster.group).filter(|_| roster.epoch == 0);
        let makes_sense = is_sensible(roster)
            && promises.aside.as_ref().map_or(roster.group, |it| it.name) == self.store.group
            && first.is_none_or(|first| first == *roster)
            && (roster.members.contains(&host)
                || roster.group != host && !roster.members.is_empty())
            && promises.incarnations.len() == roster.members.len()
            && promises.incarnations.iter().chain([&promises.term]).all(|&it| it < NUMBER_MAX);
        if !makes_sense {
            return Err(foreign());
        }
        if let Some(hole) = self.plain_hole.take()
            && promises.made_at.is_none()
            && roster.founded != self.store.promises.roster.founded
        {
            // An earlier version may have made it in the hole, in place of a void replica.
            self.store.index.drop_before(hole);
            self.unsettled.clear();
        }
        if self.store.promises.salvage.is_some() && promises.salvage.is_none() {
            self.store.loose.clear();
        }
        self.store.promises_checksum = checksum_of(&promises);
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

    fn visit_part(&mut self, part: &Part, applied: u64, location: Location) -> Result<(), Fatal> {
        if part.offset == 0 {
            (self.assembly, self.assembly_at) = (Assembly::default(), location);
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
        self.unsaved_spares = store.spares.keys().cloned().collect();
        (self.has_ledger, self.snapshot_at) = (true, self.assembly_at);
        Ok(())
    }

    fn finish(self, disk: &mut Disk) -> Result<Store, Fatal> {
        let mut store = self.store;
        store.group_at_start = store.group;
        store.forget_given_up();
        store.gaps = Gaps::between(&store.index, &store.ledger);
        store.drop_needless_spares();
        store.awaits_index = disk.log.is_reading_back();
        if planted!("unread-counts-as-held") && store.awaits_index {
            store.gaps = Gaps::default();
        }
        let is_alone = store.promises.roster.members == [store.promises.host]
            && store.promises.aside.is_none();
        let has_lost_records = is_alone && !store.awaits_index && store.lacks_records();
        if !self.has_promises || !self.has_ledger || has_lost_records {
            return Err(Fatal::Damaged(format!("part of host {}'s log is missing", store.group)));
        }
        let tail = Append {
            after: store.applied,
            entries: store.unapplied().collect(),
            ..Append::default()
        };
        if !is_plausible(&tail, store.promises.term) {
            return Err(foreign());
        }
        // A slice would keep the whole of a segment in memory.
        for (entry, _) in &mut store.unapplied {
            entry.batch = Bytes::copy_from_slice(&entry.batch);
        }
        // The crash may have come between a snapshot and these. Nothing else is written again, since on
        // a full disk each start would take some more of the cleaner's reserve.
        if planted!("start-rewrites-entries") {
            store.rewrite_unapplied(Some(disk.durable_end()), disk);
            store.write_spares(disk);
        } else {
            store.rewrite_unapplied(Some(self.snapshot_at), disk);
        }
        for name in &self.unsaved_spares {
            if let Some(spare) = store.spares.get(name).cloned() {
                store.write_spare(spare, disk);
            }
        }
        // The same crash would leave the loose entries before the snapshot.
        store.saved_in = if store.loose.is_empty() { self.snapshot_at.segment } else { 0 };
        Ok(store)
    }
}
