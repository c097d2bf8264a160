//! What is read back from a disk: segments, the frames in them, ledgers, and the store's records.

use std::time::Duration;

use amalgam::store::{Durability, Machine};
use amalgam_core::{
    Config, Fatal, Host, Input, Output, Placement, SessionId, Time,
    ledger::Ledger,
    log::{Condition, MemoryStorage, SharedLog, Start, Storage},
};
use amalgam_wire::{
    TxnId, VERSION,
    local::{
        Attach, Attached, CheckpointWanted, End, Hello, LogRecord, Notice, Request, Scanned, Write,
    },
    record::{
        BallotName, Data, Decided, Ended, Forget, NewsRow, Part, Prepared, Record, RecordFrame,
        Released, Tail, Trust, Voided, Witnesses,
    },
    replica::{Batch, Content, Entry, Frame, NumberedEntry},
};
use bytes::Bytes;
use prost::Message;
use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};

use crate::{
    cluster::{Cluster, HOSTS, SEGMENT_BYTES, config},
    fuzz, mutate,
};

const INPUTS_PER_ROUND: u64 = 1000;

fn used_cluster(rng: &mut SmallRng) -> Cluster {
    let mut cluster = Cluster::new(rng.random());
    cluster.work(rng.random_range(5..30), &mut |_| None);
    cluster
}

/// `None` unless the log is sound.
fn frames_on(disk: &mut MemoryStorage) -> Option<Vec<Bytes>> {
    let mut frames = Vec::new();
    let (_, condition) =
        SharedLog::recover(&config(1), disk, Start::Floor, |_, it| frames.push(it)).ok()?;
    (condition == Condition::Sound).then_some(frames)
}

fn spoil_file(rng: &mut SmallRng, disk: &mut MemoryStorage) {
    let files = disk.list().unwrap();
    let [mut bytes, donor] = [(); 2].map(|()| {
        let mut bytes = vec![0; SEGMENT_BYTES as usize];
        disk.read(files.choose(rng).unwrap().0, 0, &mut bytes).unwrap();
        bytes
    });
    if rng.random_ratio(1, 4) {
        // A label that lies, with a good checksum.
        let field = &mut bytes[[8, 12, 16, 24][rng.random_range(0..4)]..][..8];
        let lie = mutate::number(rng, u64::from_le_bytes((*field).try_into().unwrap()));
        field.copy_from_slice(&lie.to_le_bytes());
        let checksum = crc32c::crc32c(&bytes[..32]);
        bytes[32..36].copy_from_slice(&checksum.to_le_bytes());
    } else {
        bytes = mutate::bytes(rng, &bytes, &donor);
        if rng.random_ratio(7, 8) {
            bytes.resize(SEGMENT_BYTES as usize, 0);
        }
    }
    let file = files.choose(rng).unwrap().0;
    disk.remove(file).unwrap();
    disk.create(file, bytes.len() as u64).unwrap();
    disk.write(file, 0, &bytes).unwrap();
}

/// Whatever passes as sound consists of frames that were written, and passes again.
#[test]
fn log_segments() {
    fuzz(|rng| {
        let mut original = used_cluster(rng).disks.swap_remove(1);
        let written = frames_on(&mut original).unwrap();
        for _ in 0..INPUTS_PER_ROUND {
            let mut disk = original.clone();
            spoil_file(rng, &mut disk);
            if let Some(found) = frames_on(&mut disk) {
                assert!(
                    found.is_empty()
                        || written.windows(found.len()).any(|run| run == found)
                        || found.ends_with(&written)
                );
                assert_eq!(frames_on(&mut disk), Some(found));
            }
        }
        INPUTS_PER_ROUND
    });
}

/// Frames with good checksums and senseless contents. Now and then the host goes on to run.
#[test]
fn log_frames() {
    fuzz(|rng| {
        let mut cluster = used_cluster(rng);
        let written = frames_on(&mut cluster.disks[1]).unwrap();
        for _ in 0..INPUTS_PER_ROUND {
            let mut frames = written.clone();
            // Later frames matter more, since a snapshot supersedes what precedes it.
            frames.truncate(rng.random_range(1..=2 * frames.len()));
            let at = frames.len() - rng.random_range(1..=frames.len()).min(rng.random_range(1..40));
            let donor = written.choose(rng).unwrap();
            frames[at] = mutate::message(rng, &frames[at], donor).into();
            if let Ok(mut frame) = Frame::decode(frames[at].clone())
                && let Some(Content::Part(part)) = &mut frame.content
            {
                mutate::vouch_for(part);
                frames[at] = frame.encode_to_vec().into();
            }
            frames.retain(|frame| frame.len() < SEGMENT_BYTES as usize / 2);
            let mut disk = MemoryStorage::new();
            SharedLog::erase(&config(1), &mut disk, &frames).unwrap();
            if rng.random_ratio(1, 100) {
                let mut disks = cluster.disks.clone();
                disks[1] = disk;
                Cluster::with_disks(rng.random(), disks, cluster.now).work(15, &mut |_| None);
            } else if let Ok(mut host) = Host::recover(config(1), &mut disk, cluster.now, 0) {
                host.flush(cluster.now);
            }
        }
        INPUTS_PER_ROUND
    });
}

#[test]
fn ledger_images() {
    fuzz(|rng| {
        let cluster = used_cluster(rng);
        let hosts = cluster.hosts.iter().flatten();
        let ledgers =
            hosts.flat_map(|host| (0..HOSTS).flat_map(|ward| host.replicas().ledger(ward)));
        let images: Vec<_> = ledgers.chain([&Ledger::default()]).map(Ledger::encode).collect();
        for _ in 0..10 * INPUTS_PER_ROUND {
            let [image, donor] = [(); 2].map(|()| images.choose(rng).unwrap());
            let spoil = if rng.random_ratio(1, 4) { mutate::bytes } else { mutate::message };
            let Some(mut ledger) = Ledger::decode(spoil(rng, image, donor).into()) else {
                continue;
            };
            let txn = ledger.open().keys().next().copied().unwrap_or(TxnId {
                birth: 0,
                term: 2,
                sequence: 5,
            });
            let parts = Vec::from_iter(ledger.held().iter().take(2).cloned());
            let Part { host, position, .. } = parts.first().cloned().unwrap_or_default();
            let name = BallotName { branch: txn.stamp(), position, digest: rng.random() };
            let complete_through = rng.random::<bool>().then_some(position);
            let incarnations = vec![7; rng.random_range(0..5)];
            let records: [Record; 11] = [
                Data {
                    server: "disk".into(),
                    data: "redo".into(),
                    txn: Some(txn),
                    ..Data::default()
                }
                .into(),
                Prepared { txn, closed: Vec::new(), name: Some(name), complete_through }.into(),
                Voided { txn, server: "disk".into(), from: rng.random_range(0..8) }.into(),
                if rng.random() {
                    Decided { txn, ..Decided::default() }.into()
                } else {
                    Ended { txn, committed: false }.into()
                },
                Tail { server: "disk".into(), lsn: 3, kept_bytes: 0 }.into(),
                Decided { txn, parts, receipt: Some(txn.sequence.wrapping_add(1)) }.into(),
                Released {
                    host,
                    position,
                    except: Vec::from_iter(rng.random::<bool>().then_some(txn)),
                    after_term: rng.random::<bool>().then_some(txn.term),
                }
                .into(),
                NewsRow { host, term: txn.term, dead: vec![3, rng.random_range(0..8)] }.into(),
                Witnesses { term: txn.term, incarnations, ..Witnesses::default() }.into(),
                Trust { birth: host, term: rng.random::<bool>().then_some(txn.term) }.into(),
                Forget { below: txn.stamp(), except: None }.into(),
            ];
            ledger.apply(txn.term, records);
            ledger.outcome(txn);
            assert_eq!(Ledger::decode(ledger.encode()), Some(ledger));
        }
        10 * INPUTS_PER_ROUND
    });
}

#[test]
fn store_records() {
    fuzz(|rng| {
        let mut written = vec![LogRecord::default()];
        Cluster::new(rng.random()).work(20, &mut |input| {
            if let Input::Request(_, Request::Write(write)) = input {
                let (txn, data) = (write.txn, write.data.clone());
                written.push(LogRecord { lsn: written.len() as u64, txn, data, aborted: false });
            }
            None
        });
        for _ in 0..10 * INPUTS_PER_ROUND {
            let mut records: Vec<_> =
                (0..4).map(|_| written.choose(rng).unwrap().clone()).collect();
            records[1].data = mutate::bytes(rng, &records[1].data, &records[0].data).into();
            let in_doubt = records.iter().flat_map(|it| it.txn).filter(|_| rng.random()).collect();
            recover_store(records, in_doubt);
        }
        10 * INPUTS_PER_ROUND
    });
}

fn recover_store(records: Vec<LogRecord>, in_doubt: Vec<TxnId>) {
    let ends: Vec<_> =
        in_doubt.iter().map(|&txn| End { txn, committed: true, reason: None }.into()).collect();
    let start: [Notice; 3] = [
        Attached { tag: 1, tail: 0, next: u32::MAX.into(), in_doubt }.into(),
        Scanned { tag: 1, records, next: None }.into(),
        CheckpointWanted {}.into(),
    ];
    let mut store = Machine::new("disk", Durability::Recoverable);
    if start.iter().chain(&ends).all(|notice| store.handle_notice(notice).is_ok()) {
        assert!(store.is_serving() && store.locks().is_empty());
        while store.poll_request(Duration::ZERO).is_some() {}
    }
}

/// A host without guardians starts on a log of these records, and a server attaches and writes.
fn start_on(records: Vec<Record>) -> Option<Fatal> {
    let config = Config { placement: Placement::ring(1, 1), ..config(0) };
    let mut disk = MemoryStorage::new();
    Host::init(&config, &mut disk).unwrap();
    let records = records.into_iter().map(|it| RecordFrame { record: Some(it) }).collect();
    let entry = Entry {
        term: 1,
        batch: Batch { records, ..Batch::default() }.encode_to_vec().into(),
        checksum: None,
    };
    let frame =
        Frame { content: Some(NumberedEntry { index: 1, entry }.into()), ..Frame::default() };
    let frames = [frames_on(&mut disk).unwrap(), vec![frame.encode_to_vec().into()]].concat();
    SharedLog::erase(&config, &mut disk, &frames).unwrap();

    let mut host = Host::recover(config, &mut disk, Time(0), 0).unwrap();
    let mut requests = [
        Request::from(Hello { version: VERSION, hides_ids: Some(true), waits_for_name: None }),
        Attach { name: "disk".into(), ..Attach::default() }.into(),
        Write::default().into(),
    ]
    .into_iter();
    for now in (0..300).map(|step| Time(step * 1000)) {
        host.flush(now);
        match host.outbox().poll() {
            Some(Output::Disk(request)) => {
                host.handle(now, Input::Disk(request.execute(&mut disk)))
            }
            Some(Output::Stop(fatal)) => return Some(fatal),
            None if now.0 % 50_000 == 0 => {
                requests
                    .next()
                    .into_iter()
                    .for_each(|it| host.handle(now, Input::Request(SessionId(0), it)));
            }
            _ => {}
        }
    }
    assert_eq!(host.replicas().ledger(0).unwrap().stream("disk").unwrap().next, 1);
    None
}

/// Seeds stop meaning the same when the code changes, so these two are spelled out.
#[test]
fn what_took_millions_of_inputs_to_find_stays_fixed() {
    let stranger =
        Prepared { txn: TxnId { birth: 9, term: 1, sequence: 1 }, ..Prepared::default() };
    assert!(matches!(start_on(vec![stranger.into()]), Some(Fatal::Unusable(_))));
    let huge = Tail { server: "disk".into(), lsn: 0, kept_bytes: u64::MAX };
    assert!(start_on(vec![huge.into()]).is_none());
}
