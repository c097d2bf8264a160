//! A replica's store, through crashes.

use amalgam_wire::record::{RecordFrame, Tail};

use super::*;
use crate::{Config, Outbox, Output, Placement, log::MemoryStorage};

fn entry(lsn: Lsn) -> Entry {
    entry_of(lsn, 7)
}

fn entry_of(lsn: Lsn, byte: u8) -> Entry {
    let data = vec![byte; 1500].into();
    let data = Data { server: "stock".into(), lsn, data, ..Data::default() };
    let records = vec![RecordFrame { record: Some(data.into()) }];
    let batch = Batch { id: BatchId { run: 1, number: lsn + 1 }, records, ..Batch::default() };
    Entry { term: 1, batch: batch.encode_to_vec().into(), checksum: None }
}

/// Lets the disk finish its work, and recovers from it.
fn restart(config: &Config, mut disk: Disk, storage: &mut MemoryStorage) -> (Disk, Store) {
    let (now, mut out) = (Time::default(), Outbox::default());
    disk.log.flush(now, &mut out);
    while let Some(Output::Disk(request)) = out.poll() {
        disk.log.handle_disk(now, request.execute(storage), &mut out);
        disk.log.flush(now, &mut out);
    }
    let (disk, _, mut stores) = recover(config, storage).unwrap();
    (disk, stores.remove(0))
}

#[test]
fn a_save_that_a_crash_cut_short_hides_no_record_from_a_later_recovery() {
    let mut config = Config::new(0, Placement::ring(1, 1));
    (config.segment_bytes, config.force_pace) = (4096, std::time::Duration::ZERO);
    let storage = &mut MemoryStorage::new();
    init(&config, storage).unwrap();
    let (mut disk, _, mut stores) = recover(&config, storage).unwrap();
    let mut store = stores.remove(0);
    (0..6).for_each(|lsn| store.write_entry(lsn + 1, entry(lsn), &mut disk));
    let horizon = store.unapplied[4].1.segment;
    // The first half of a save.
    store.write_snapshot(&store.snapshot(), &mut disk);

    let (mut disk, mut store) = restart(&config, disk, storage);
    store.apply(6).unwrap();
    store.save_beyond(horizon, &mut disk);
    let old = store.index.find("stock", 0..6).filter(|(_, frame)| frame.segment < horizon);
    let old = old.flat_map(|(lsn, _)| Batch::decode(entry(lsn).batch).unwrap().records);
    let old = old.map(|frame| match frame.record {
        Some(Record::Data(data)) => data,
        _ => unreachable!(),
    });
    store.write_copies(Time::default(), old.collect(), &mut disk);
    store.write_promises(&mut disk);
    disk.log.release_below(horizon);

    let (disk, store) = restart(&config, disk, storage);
    assert_eq!(*disk.log.segments().start(), horizon);
    assert_eq!(store.index.run("stock", 0..6).count(), 6);
}

/// The fuzzer made such a ledger, and a start panicked on it.
#[test]
fn a_tail_beyond_the_last_record_names_nothing() {
    let mut store = Store::default();
    store.ledger.apply(1, [Tail { server: "stock".into(), lsn: 5, kept_bytes: 0 }.into()]);
    assert_eq!(store.named_bytes(), store.saved_bytes());
}

/// The cleaner's reserve is reckoned by this.
#[test]
fn a_save_of_many_short_entries_takes_no_more_than_was_reckoned() {
    let (Guardian { mut disk, .. }, mut store) = Guardian::new();
    store.write_promises(&mut disk);
    let entry = Entry { term: 1 << 20, batch: vec![7; 30].into(), checksum: Some(u32::MAX) };
    (1..200).for_each(|index| store.write_entry(index, entry.clone(), &mut disk));
    let before = disk.log.backlog_bytes();
    store.save_beyond(u64::MAX, &mut disk);
    assert!((disk.log.backlog_bytes() - before) as u64 <= store.saved_bytes());
}

/// A guardian's disk, with its replica of one group in hand.
struct Guardian {
    config: Config,
    storage: MemoryStorage,
    disk: Disk,
    others: Vec<Store>,
}

impl Guardian {
    fn new() -> (Self, Store) {
        let mut config = Config::new(0, Placement::ring(4, 4));
        (config.segment_bytes, config.force_pace) = (8192, std::time::Duration::ZERO);
        let mut storage = MemoryStorage::new();
        init(&config, &mut storage).unwrap();
        let (disk, _, mut others) = recover(&config, &mut storage).unwrap();
        let store = others.pop().unwrap();
        (Self { config, storage, disk, others }, store)
    }

    /// Writes and applies the entries for these records, and returns their frames.
    fn commit(&mut self, store: &mut Store, lsns: Range<Lsn>, byte: u8) -> Vec<Location> {
        let commit = |lsn| {
            store.write_entry(lsn + 1, entry_of(lsn, byte), &mut self.disk);
            store.apply(lsn + 1).unwrap();
            store.written.unwrap()
        };
        lsns.map(commit).collect()
    }

    fn work(&mut self) {
        let (now, mut out) = (Time::default(), Outbox::default());
        self.disk.log.flush(now, &mut out);
        while let Some(Output::Disk(request)) = out.poll() {
            self.disk.log.handle_disk(now, request.execute(&mut self.storage), &mut out);
            self.disk.log.flush(now, &mut out);
        }
    }

    /// Saves, lets these frames rot, starts, and reads the log back. Returns the last store given.
    fn restart_without(mut self, frames: &[Location], stores: Vec<Store>) -> Store {
        let group = stores.last().unwrap().group;
        let save = self.disk.log.begin_save();
        for mut store in self.others.drain(..).chain(stores) {
            store.save_beyond(u64::MAX, &mut self.disk);
            store.write_promises(&mut self.disk);
        }
        self.disk.log.end_save(save);
        while !self.disk.log.hurry_to_rest() {
            self.work();
        }
        for frame in frames {
            // The last segment's mirror would mend it.
            let is_mirrored = frame.segment == *self.disk.log.segments().end();
            for file in frame.segment..=frame.segment + u64::from(is_mirrored) {
                self.storage.flip_bit(file, frame.offset as u64 + 22, 0);
            }
        }

        let mut stores;
        (self.disk, _, stores) = recover(&self.config, &mut self.storage).unwrap();
        let mut indexer = Indexer::new(&self.config, &stores);
        while self.disk.log.is_reading_back() {
            self.work();
            indexer.step(&mut self.disk, &mut Outbox::default()).unwrap();
        }
        indexer.finish(stores.iter_mut(), &mut self.disk);
        stores.into_iter().find(|store| store.group == group).unwrap()
    }
}

fn held(store: &Store) -> Vec<Lsn> {
    store.index.find("stock", 0..Lsn::MAX).map(|(lsn, _)| lsn).collect()
}

#[test]
fn a_copy_keeps_its_records_although_the_frame_that_set_it_aside_has_rotted() {
    let (mut host, mut copy) = Guardian::new();
    host.commit(&mut copy, 0..6, 7);
    let promises = copy.promises.clone();
    copy.set_aside(Aside { name: HostId::MAX, excess: None, at: None }, &mut host.disk);
    let frame = copy.written.unwrap();
    let mut successor = Store::create(promises, &mut host.disk);
    let later = host.commit(&mut successor, 0..3, 8);
    let copy = host.restart_without(&[frame], vec![successor, copy]);
    assert_eq!(held(&copy), [0, 1, 2, 3, 4, 5]);
    assert!(copy.index.find("stock", 0..6).all(|(_, at)| !later.contains(&at)));
}

#[test]
fn a_void_replicas_records_do_not_fill_the_holes_of_its_successor() {
    let (mut host, mut void) = Guardian::new();
    host.commit(&mut void, 0..6, 7);
    let (promises, end) = (void.promises.clone(), void.write(Dropped {}, &mut host.disk));
    let mut successor = Store::create(promises, &mut host.disk);
    let frames = host.commit(&mut successor, 0..4, 8);
    assert_eq!(held(&host.restart_without(&[end, frames[1]], vec![successor])), [0, 2, 3]);
}

#[test]
fn an_entry_that_was_given_up_does_not_stand_in_for_its_rotten_replacement() {
    // After a fork the two have the same term, and so their records have the same names.
    for term in [1, 2] {
        let (mut host, mut store) = Guardian::new();
        store.promises.term = term;
        host.commit(&mut store, 0..2, 7);
        store.write_entry(3, Entry { checksum: Some(1), ..entry_of(2, 7) }, &mut host.disk);
        store.write_entry(3, Entry { term, checksum: Some(2), ..entry_of(2, 8) }, &mut host.disk);
        store.apply(3).unwrap();
        let store = host.restart_without(&[store.written.unwrap()], vec![store]);
        assert_eq!((held(&store), store.spares.len()), (vec![0, 1], usize::from(term == 1)));
    }
}

#[test]
fn a_hole_before_a_change_of_members_costs_only_the_records_in_it() {
    for founded in [0, 1] {
        let (mut host, mut store) = Guardian::new();
        let frames = host.commit(&mut store, 0..6, 7);
        let (mut promises, after) = (store.promises.clone(), store.applied);
        promises.roster = Roster { epoch: 1, founded, after, ..promises.roster };
        store.enter(promises, &mut host.disk);
        assert_eq!(held(&host.restart_without(&[frames[4]], vec![store])), [0, 1, 2, 3, 5]);
    }
}

/// Damage has left it with a ledger of four records, and with four more from beyond a hole. It founds
/// its group anew, and later takes a ledger in which other records have those names.
fn outlive_last_resort(host: &mut Guardian, store: &mut Store) -> Location {
    host.commit(store, 0..4, 7);
    let beyond = (4..8).flat_map(|lsn| data_in(entry(lsn).batch).unwrap());
    store.write_copies(Time::default(), beyond.collect(), &mut host.disk);
    let (mut promises, after) = (store.promises.clone(), store.applied);
    promises.roster = Roster { epoch: 1000, founded: 1000, after, ..promises.roster };
    (promises.term, promises.rebuilding, promises.salvage) = (1001, false, None);
    let before = host.disk.write(&store.frame(Copies::default()));
    store.enter(promises, &mut host.disk);

    let mut later = Store::default();
    later.restore(&store.snapshot(), store.ledger.clone());
    for lsn in 4..8 {
        later.place(lsn + 1, Entry { term: 1001, ..entry_of(lsn, 8) }, Location::default());
    }
    later.apply(8).unwrap();
    store.install(Time::default(), &later.snapshot(), later.ledger, &mut host.disk);
    // The frame with which it entered.
    Location { offset: before.offset + 20 + before.len, ..before }
}

#[test]
fn a_last_resort_forgets_what_lies_beyond_the_ledger_of_a_replica_that_was_being_rebuilt() {
    let (mut host, mut store) = Guardian::new();
    store.promises.rebuilding = true;
    outlive_last_resort(&mut host, &mut store);
    assert_eq!(held(&store), [0, 1, 2, 3]);
    assert_eq!(held(&host.restart_without(&[], vec![store])), [0, 1, 2, 3]);
}

#[test]
fn what_a_last_resort_gave_up_stays_forgotten_although_its_frame_has_rotted() {
    let (mut host, mut store) = Guardian::new();
    store.promises.salvage = Some(Default::default());
    store.write_promises(&mut host.disk);
    let entered = outlive_last_resort(&mut host, &mut store);
    assert_eq!(held(&host.restart_without(&[entered], vec![store])), [0, 1, 2, 3]);
}

/// A replay that begins between a snapshot and the last resort has no ledger when it comes to that.
#[test]
fn a_last_resort_keeps_its_records_once_the_snapshot_before_it_is_cleaned_away() {
    let (mut host, mut store) = Guardian::new();
    let mut frames = host.commit(&mut store, 0..6, 7);
    store.save_beyond(u64::MAX, &mut host.disk);
    while frames.last().unwrap().segment <= store.saved_in {
        frames.push(host.disk.write(&store.frame(Copies::default())));
    }
    let floor = frames.last().unwrap().segment;
    store.promises.salvage = Some(Default::default());
    store.write_promises(&mut host.disk);
    let records = (0..6).flat_map(|lsn| data_in(entry(lsn).batch).unwrap());
    store.write_copies(Time::default(), records.collect(), &mut host.disk);
    let (mut promises, after) = (store.promises.clone(), store.applied);
    promises.roster = Roster { epoch: 1000, founded: 1000, after, ..promises.roster };
    store.enter(Promises { salvage: None, ..promises }, &mut host.disk);
    host.disk.log.release_below(floor);
    assert_eq!(held(&host.restart_without(&[], vec![store])), [0, 1, 2, 3, 4, 5]);
}
