//! A replica's store, through crashes.

use amalgam_wire::record::{RecordFrame, Tail};

use super::*;
use crate::{Config, Outbox, Output, Placement, log::MemoryStorage};

fn entry(lsn: Lsn) -> Entry {
    let data = vec![7; 1500].into();
    let data = Data { server: "stock".into(), lsn, txn: None, data, void: false };
    let records = vec![RecordFrame { record: Some(data.into()) }];
    let batch = Batch { id: BatchId { run: 1, number: lsn + 1, long_lease: None }, records };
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
    store.ledger.apply(1, &[Tail { server: "stock".into(), lsn: 5, kept_bytes: 0 }.into()]);
    assert_eq!(store.named_bytes(), store.saved_bytes());
}
