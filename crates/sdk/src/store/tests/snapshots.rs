//! A store's part in snapshots: whom a pause stops, and which commits a snapshot has.

use std::time::UNIX_EPOCH;

use amalgam_wire::{
    Marks,
    local::Bequeath,
    store::{Pause, Resume, StoreReply, store_request::Kind},
};

use super::*;

const SNAPSHOT: u64 = 50;

fn value(byte: u8) -> Step {
    Step::Done(Some(vec![byte].into()))
}

fn is_paused(step: Step) -> bool {
    matches!(step, Step::Wait(Hurdle::Snapshot(_)))
}

impl Rig {
    pub(super) fn ask_for_snapshot(&mut self, txn: u64, kind: Kind) -> Result<StoreReply, Stop> {
        let (marks, is_read_only) = (Marks::SNAPSHOT.into(), Some(true));
        self.tell(Invoke { txn: id(txn), marks, is_read_only, ..Invoke::default() });
        let reply =
            self.machine.attempt(self.now, id(txn), 0).answer(UNIX_EPOCH, &request_of(kind));
        reply.map(|it| reply_of(it).unwrap())
    }

    /// Gives the writers.
    fn pause(&mut self, txn: u64) -> Vec<u64> {
        let reply = self.ask_for_snapshot(txn, Kind::Pause(Pause { round: 1, ms: 50 }));
        reply.unwrap().writers.iter().map(|it| it.sequence).collect()
    }

    pub(super) fn resume(&mut self, txn: u64, included: &[u64]) -> Result<bool, Stop> {
        let resume = Resume { round: 1, included: included.iter().copied().map(id).collect() };
        self.ask_for_snapshot(txn, Kind::Resume(resume)).map(|it| it.is_open())
    }

    fn in_snapshot<T>(&mut self, step: impl FnOnce(&mut Attempt) -> T) -> T {
        step(&mut self.machine.attempt(self.now, id(SNAPSHOT), 0))
    }

    fn read_in_snapshot(&mut self, key: &'static str) -> Step {
        self.machine.execute(self.now, id(SNAPSHOT), &get(key))
    }
}

#[test]
fn a_pause_stops_only_new_writers_and_each_of_those_only_once() {
    let mut rig = Rig::new(Durability::Recoverable);
    assert_eq!(
        [rig.run(1, &put("a", 1, 1)), rig.run(2, &get("b"))],
        [const { Step::Done(None) }; 2]
    );
    assert_eq!(rig.pause(SNAPSHOT), [1]);
    assert_eq!(
        [rig.run(1, &put("c", 1, 1)), rig.run(3, &get("b"))],
        [const { Step::Done(None) }; 2]
    );
    assert!(is_paused(rig.run(2, &put("d", 2, 1))));

    assert_eq!(rig.pause(SNAPSHOT + 1), [1, 2]);
    assert_eq!(rig.resume(SNAPSHOT, &[]), Ok(true));
    assert_eq!(rig.machine.poll_cleared(), Some(Hurdle::Snapshot(id(2))));
    assert_eq!(rig.run(2, &put("d", 2, 1)), Step::Done(None));
}

#[test]
fn a_pause_ends_by_itself_or_with_its_owner_and_then_opens_nothing() {
    for has_owner in [true, false] {
        let mut rig = Rig::new(Durability::Recoverable);
        rig.pause(SNAPSHOT);
        assert!(is_paused(rig.run(1, &put("a", 1, 1))));
        if has_owner {
            rig.now = rig.machine.wake_at().unwrap();
            rig.serve_requests();
        } else {
            rig.end(SNAPSHOT, false);
        }
        assert_eq!(rig.machine.poll_cleared(), Some(Hurdle::Snapshot(id(1))));
        assert_eq!(rig.run(1, &put("a", 1, 1)), Step::Done(None));
        assert_eq!(rig.resume(SNAPSHOT, &[]), Ok(false));
        assert!(matches!(rig.read_in_snapshot("a"), Step::Aborted(_)));
    }
}

#[test]
fn a_snapshot_has_the_adds_of_the_included_in_whatever_order_they_end() {
    let (mut rig, key) = (Rig::new(Durability::Recoverable), Bytes::from("n"));
    for (txn, delta) in [(1, 1), (2, 20), (3, 300), (4, 4000), (5, 50_000)] {
        rig.tell(Invoke { txn: id(txn), ..Invoke::default() });
        assert_eq!(rig.machine.attempt(rig.now, id(txn), 0).add(&key, delta, ..), Ok(true));
    }
    rig.pause(SNAPSHOT);
    (1..=2).for_each(|txn| rig.end(txn, true));
    assert_eq!(rig.resume(SNAPSHOT, &[2, 4, 5]), Err(Stop::Wait(Hurdle::Snapshot(id(SNAPSHOT)))));
    (3..=5).for_each(|txn| rig.end(txn, txn != 5));
    assert_eq!(rig.machine.poll_cleared(), Some(Hurdle::Snapshot(id(SNAPSHOT))));
    assert_eq!(rig.resume(SNAPSHOT, &[2, 4, 5]), Ok(true));
    assert_eq!(rig.in_snapshot(|it| it.count(&key)), Ok(4020));
    assert_eq!(rig.contents()[&key], "4321");
}

#[test]
fn a_scan_in_a_snapshot_shows_the_keys_of_that_time_and_takes_no_lock() {
    let mut rig = Rig::new(Durability::Recoverable);
    (1..).zip(["a", "c", "e"]).for_each(|(txn, key)| rig.commit(txn, &put(key, 1, 1)));
    rig.pause(SNAPSHOT);
    assert_eq!(rig.resume(SNAPSHOT, &[]), Ok(true));
    let changes =
        [put("a", 2, 1), put("a", 3, 1), put("b", 2, 1), Operation::Write("c".into(), None)];
    (4..).zip(changes).for_each(|(txn, change)| rig.commit(txn, &change));
    let (mut cursor, mut entries) = (Cursor::new(KeyRange::default()), Vec::new());
    while !cursor.is_finished() {
        entries.extend(rig.in_snapshot(|it| it.scan(&mut cursor)).unwrap());
    }
    assert_eq!(entries, ["a", "c", "e"].map(|key| (key.into(), vec![1].into())));
    let for_update = rig.in_snapshot(|it| it.get(&"a".into(), Mode::Exclusive));
    assert_eq!(for_update, Ok(Some(vec![1].into())));
    assert!(rig.machine.locks().is_empty());
}

#[test]
fn every_kind_of_write_vetoes_a_snapshot() {
    let key = &Bytes::from("a");
    type Write<'a> = &'a dyn Fn(&mut Attempt) -> Result<(), Stop>;
    let writes: [Write; 5] = [
        &|it| it.put(key, Some(key)),
        &|it| it.put(key, None),
        &|it| it.append(key, key),
        &|it| it.add(key, 1, ..).map(drop),
        &|it| it.publish("topic", key),
    ];
    for write in writes {
        let mut rig = Rig::new(Durability::Recoverable);
        rig.pause(SNAPSHOT);
        assert_eq!(rig.resume(SNAPSHOT, &[]), Ok(true));
        let stop = rig.in_snapshot(write).unwrap_err();
        assert!(matches!(stop, Stop::Aborted(abort) if abort.detail.contains("only reads")));
        assert!(rig.machine.offer(id(SNAPSHOT)).is_none() && rig.machine.locks().is_empty());
    }
}

#[test]
fn an_heir_that_first_writes_as_it_votes_ends_a_snapshot_that_cannot_place_it() {
    for late in [false, true] {
        let mut rig = Rig::new(Durability::Recoverable);
        assert_eq!(rig.run(1, &put("a", 1, 1)), Step::Done(None));
        rig.pause(SNAPSHOT);
        rig.tell(Bequeath { txn: id(1), committed: true, heir: id(2) });
        assert_eq!(rig.resume(SNAPSHOT, &[1]), Ok(true));
        rig.tell(Invoke { txn: id(2), late, ..Invoke::default() });
        assert_eq!(rig.machine.execute(rig.now, id(2), &put("a", 2, 1)), Step::Done(None));
        rig.end(2, true);
        match rig.read_in_snapshot("a") {
            Step::Aborted(abort) => assert!(late && abort.reason() == Reason::Conflict),
            step => assert!(!late && step == value(1)),
        }
    }
}

#[test]
fn an_heirs_heir_that_first_writes_as_it_votes_ends_the_snapshot_too() {
    let mut rig = Rig::new(Durability::Recoverable);
    assert_eq!(rig.run(1, &put("a", 1, 1)), Step::Done(None));
    rig.pause(SNAPSHOT);
    for txn in 1..=2 {
        rig.tell(Bequeath { txn: id(txn), committed: true, heir: id(txn + 1) });
    }
    assert_eq!(rig.resume(SNAPSHOT, &[1]), Ok(true));
    rig.tell(Invoke { txn: id(3), late: true, ..Invoke::default() });
    assert_eq!(rig.machine.execute(rig.now, id(3), &put("a", 2, 1)), Step::Done(None));
    rig.end(3, true);
    assert!(
        matches!(rig.read_in_snapshot("a"), Step::Aborted(it) if it.reason() == Reason::Conflict)
    );
}

#[test]
fn a_commit_copies_old_values_only_for_the_snapshots_that_then_fit() {
    let mut rig = Rig::new(Durability::Recoverable);
    rig.machine = rig.machine.with_snapshot_bytes(700);
    rig.commit(1, &put("a", 1, 200));
    for snapshot in SNAPSHOT..SNAPSHOT + 64 {
        rig.pause(snapshot);
        assert_eq!(rig.resume(snapshot, &[]), Ok(true));
    }
    rig.commit(2, &put("a", 2, 1));
    let reads = (SNAPSHOT..SNAPSHOT + 64).map(|it| rig.machine.execute(rig.now, id(it), &get("a")));
    let kept = Vec::from_iter(reads.filter_map(|step| match step {
        Step::Done(value) => value,
        Step::Aborted(abort) if abort.reason() == Reason::Overload => None,
        other => panic!("{other:?}"),
    }));
    assert_eq!(kept, [vec![1; 200], vec![1; 200]]);
    assert_eq!(kept[0].as_ptr(), kept[1].as_ptr(), "they share one copy");
}
