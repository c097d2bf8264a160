//! Scans, and their locks.

use super::*;

type Rows = Vec<(Bytes, Bytes)>;

impl Rig {
    pub(super) fn attempt<T>(&mut self, txn: u64, step: impl FnOnce(&mut Attempt) -> T) -> T {
        self.tell(Invoke { txn: id(txn), age: txn, ..Invoke::default() });
        let result = step(&mut self.machine.attempt(self.now, id(txn), 0));
        self.serve_requests();
        result
    }

    pub(super) fn scan(&mut self, txn: u64, range: KeyRange) -> Result<Rows, Stop> {
        let (mut cursor, mut rows) = (Cursor::new(range), Vec::new());
        while !cursor.is_finished() {
            rows.extend(self.attempt(txn, |it| it.scan(&mut cursor))?);
        }
        Ok(rows)
    }

    fn blockers(&self, txn: u64) -> Vec<TxnId> {
        self.machine.locks().waits_of(id(txn)).flat_map(|wait| wait.blockers).collect()
    }
}

#[test]
fn a_scan_keeps_inserts_out_of_its_range_and_no_other() {
    let mut rig = Rig::new(Durability::Recoverable);
    assert_eq!(rig.scan(1, KeyRange::new("b".."d")), Ok(vec![]));
    rig.commit(2, &put("a", 1, 1));
    rig.commit(3, &put("d", 1, 1));
    assert_eq!(rig.run(4, &get("b")), Step::Done(None));
    _ = (rig.run(5, &put("c", 1, 1)), rig.run(6, &put("cc", 1, 1)));
    assert_eq!([5, 6].map(|txn| rig.blockers(txn)), [[id(1)], [id(1)]]);
    assert_eq!(rig.run(1, &put("c", 2, 1)), Step::Done(None));
    assert!(!rig.machine.offer(id(1)).unwrap().locks_are_logged);
}

#[test]
fn a_scan_waits_for_an_insert_that_is_in_doubt_after_a_restart() {
    let mut rig = Rig::new(Durability::Recoverable);
    _ = rig.run(1, &put("c", 1, 1));
    rig.vote(1);
    let mut rig = rig.restarted();
    assert!(matches!(rig.scan(2, KeyRange::default()), Err(Stop::Wait(_))));
    assert_eq!(rig.blockers(2), [id(1)]);
    rig.end(1, true);
    assert_eq!(rig.scan(2, KeyRange::default()).unwrap().len(), 1);
}

#[test]
fn one_scan_after_another_does_not_starve_a_writer() {
    let (mut rig, write) = (Rig::new(Durability::Recoverable), put("c", 1, 1));
    rig.scan(1, KeyRange::default()).unwrap();
    assert!(matches!(rig.run(2, &write), Step::Wait(_)));
    rig.scan(3, KeyRange::default()).unwrap();
    rig.end(1, false);
    assert!(matches!(rig.run(2, &write), Step::Wait(_)));
    assert!(matches!(rig.scan(4, KeyRange::default()), Err(Stop::Wait(_))));
    // The writer has the key's lock by now, and the scanner reads there all the same.
    assert_eq!(rig.run(3, &get("c")), Step::Done(None));
    assert_eq!(rig.scan(3, KeyRange::default()), Ok(vec![]));
    rig.end(3, false);
    assert_eq!(rig.run(2, &write), Step::Done(None));
}

#[test]
fn an_heir_keeps_the_ranges_and_keeps_scans_from_the_keys() {
    let mut rig = Rig::new(Durability::Recoverable);
    rig.scan(1, KeyRange::new("a".."c")).unwrap();
    _ = rig.run(1, &put("x", 1, 1));
    rig.vote(1);
    rig.tell(local::Bequeath { txn: id(1), committed: true, heir: id(2) });
    _ = (rig.run(3, &put("b", 1, 1)), rig.scan(4, KeyRange::new("w"..)));
    assert_eq!([3, 4].map(|txn| rig.blockers(txn)), [[id(2)], [id(2)]]);
}

#[test]
fn a_late_call_scans_only_what_its_transaction_has_locked() {
    let mut rig = Rig::new(Durability::Recoverable);
    rig.scan(1, KeyRange::new("a".."c")).unwrap();
    _ = rig.run(1, &put("b", 1, 1));
    rig.vote(1);
    assert_eq!(rig.scan(1, KeyRange::new("b".."c")).unwrap().len(), 1);
    assert!(matches!(rig.scan(1, KeyRange::new("b"..="c")), Err(Stop::Aborted(_))));
}

#[test]
fn a_prefix_of_the_greatest_bytes_has_the_right_end() {
    let end = |prefix: &[u8]| KeyRange::default().with_prefix(prefix).end;
    assert_eq!([end(b""), end(b"\xff\xff"), end(b"a\xff")], [None, None, Some("b".into())]);
}

/// What a transaction did, to be done again when it commits.
enum Deed {
    Put(Bytes, Option<Bytes>),
    Add(Bytes),
    Scan(KeyRange, Rows),
}

proptest! {
    /// Locks last until the end, so each commit must see the same when it is run alone at that moment.
    #[test]
    fn scans_among_writes_and_adds_are_serializable(
        steps in prop::collection::vec((0..4usize, 0..9u8, 0..12u8, 0..6u8), 200),
    ) {
        let (mut rig, mut serial) = (Rig::new(Durability::Recoverable), BTreeMap::new());
        let mut slots = [0, 1, 2, 3].map(|txn| (txn, Vec::new()));
        for (slot, kind, first, width) in steps {
            let ((txn, deeds), key) = (&mut slots[slot], Bytes::from(vec![first]));
            let value = (kind > 0).then(|| Bytes::from(width.to_string()));
            let range = KeyRange::new([first]..[first + width]);
            // A request that has to wait stays in its queue, and may be granted at any later step.
            deeds.extend(match kind {
                0..3 => rig.attempt(*txn, |it| it.put(&key, value.as_ref())).ok().map(|()| Deed::Put(key, value)),
                3 => (rig.attempt(*txn, |it| it.add(&key, 1, ..5)) == Ok(true)).then_some(Deed::Add(key)),
                4..7 => rig.scan(*txn, range.clone()).ok().map(|rows| Deed::Scan(range, rows)),
                _ => None,
            });
            if kind < 7 {
                continue;
            }
            let commits = rig.vote(*txn) != Vote::Abort && width > 0;
            rig.end(*txn, commits);
            *txn += 4;
            for deed in deeds.drain(..).filter(|_| commits) {
                match deed {
                    Deed::Put(key, Some(value)) => _ = serial.insert(key, value),
                    Deed::Put(key, None) => _ = serial.remove(&key),
                    Deed::Add(key) => {
                        let sum = crate::store::counters::plus(serial.get(&key).map(|it| &it[..]), 1);
                        serial.insert(key, sum.unwrap());
                    }
                    Deed::Scan(range, rows) => {
                        let alone = serial.range(range.start..range.end.unwrap());
                        prop_assert_eq!(rows, alone.map(|(k, v)| (k.clone(), v.clone())).collect::<Rows>());
                    }
                }
            }
            prop_assert_eq!(&rig.contents(), &serial);
        }
    }
}
