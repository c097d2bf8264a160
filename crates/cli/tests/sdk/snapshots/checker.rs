//! Judges what snapshots showed, from nothing but what clients sent and got back.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Instant,
};

/// The stores from this one on are in no snapshot, so they order writers behind its back.
pub const SHOWN_STORES: usize = 3;

/// One try of a transaction, which leaves its number in each of its stores.
#[derive(Clone, Debug)]
pub struct Writer {
    pub stores: Vec<usize>,
    /// The writers whose values it has replaced.
    pub replaced: Vec<u64>,
    pub began: Instant,
    pub acknowledged: Option<Instant>,
    pub has_aborted: bool,
}

/// What one store has shown: the writers' numbers, and a counter to which each has added one.
#[derive(Clone, Debug, PartialEq)]
pub struct Contents {
    pub numbers: BTreeSet<u64>,
    pub count: usize,
}

#[derive(Clone, Debug)]
pub struct Snapshot {
    pub began: Instant,
    /// Each read, with its store. One that has failed has only those that came before.
    pub reads: Vec<(usize, Contents)>,
}

pub fn judge(writers: &BTreeMap<u64, Writer>, snapshot: &Snapshot) -> Result<(), String> {
    let mut stores = BTreeMap::new();
    for (store, contents) in &snapshot.reads {
        if *stores.entry(*store).or_insert(contents) != contents {
            return Err(format!("changed: store {store} showed two states"));
        }
        if contents.count != contents.numbers.len() {
            return Err(format!("mix: the counter of store {store} does not match its keys"));
        }
    }
    let mut earlier: Vec<u64> = stores.values().flat_map(|it| &it.numbers).copied().collect();
    let (mut included, mut latest) = (BTreeSet::new(), snapshot.began);
    while let Some(number) = earlier.pop() {
        if included.insert(number) {
            earlier.extend(&writers[&number].replaced);
            latest = latest.max(writers[&number].began);
        }
    }
    for (number, writer) in writers {
        if writer.has_aborted && included.contains(number) {
            return Err(format!("dirty: {number} has aborted"));
        }
        let lacks = |store| stores.get(store).is_some_and(|it| !it.numbers.contains(number));
        let fault = match writer.acknowledged {
            _ if !writer.stores.iter().any(lacks) => continue,
            Some(at) if at < snapshot.began => "stale: it lacks an acknowledged commit",
            _ if included.contains(number) => "mix: it lacks a write that it rests on",
            Some(at) if at < latest => "mix: it has a commit that began after this one's end",
            _ => continue,
        };
        return Err(format!("{fault}, {number}: {writer:?}"));
    }
    Ok(())
}

#[test]
fn the_checker_rejects_each_kind_of_wrong_snapshot() {
    let start = Instant::now();
    let at = |ms| start + std::time::Duration::from_millis(ms);
    let writer = |stores: &[usize], replaced: &[u64], began, acknowledged: Option<u64>| Writer {
        stores: stores.into(),
        replaced: replaced.into(),
        began: at(began),
        acknowledged: acknowledged.map(at),
        has_aborted: acknowledged.is_none(),
    };
    let writers = BTreeMap::from([
        (1, writer(&[0, 1], &[], 0, Some(10))),
        (2, writer(&[0, SHOWN_STORES], &[], 20, Some(40))),
        (3, writer(&[SHOWN_STORES, 1], &[2], 20, Some(40))),
        (4, writer(&[1], &[], 50, Some(60))),
        (5, writer(&[0], &[], 20, None)),
    ]);
    let verdict = |began, reads: &[(usize, &[u64])]| {
        let reads = reads.iter().map(|&(store, numbers)| {
            (store, Contents { numbers: numbers.iter().copied().collect(), count: numbers.len() })
        });
        let snapshot = Snapshot { began: at(began), reads: reads.collect() };
        judge(&writers, &snapshot).err().map(|why| why.split(':').next().unwrap().to_owned())
    };
    assert_eq!(verdict(15, &[(0, &[1, 2]), (1, &[1])]), None);
    assert_eq!(verdict(15, &[(0, &[]), (1, &[])]).unwrap(), "stale");
    assert_eq!(verdict(5, &[(0, &[1]), (1, &[])]).unwrap(), "mix");
    assert_eq!(verdict(15, &[(0, &[1]), (1, &[1, 3])]).unwrap(), "mix");
    assert_eq!(verdict(15, &[(0, &[1, 2]), (1, &[1, 4])]).unwrap(), "mix");
    assert_eq!(verdict(15, &[(0, &[1, 5])]).unwrap(), "dirty");
    assert_eq!(verdict(15, &[(0, &[1]), (0, &[1, 2])]).unwrap(), "changed");
}
