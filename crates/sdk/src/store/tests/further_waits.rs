//! What the detector is told about waits among scans.

use amalgam_wire::deadlock::{
    Check, Claim, Edge, FromDetector, Standing, change::Kind, to_detector,
};

use super::*;
use crate::locks::REPORT_AFTER;

impl Rig {
    fn with_scanners(scanners: &[u64]) -> Self {
        let mut rig = Self::new(Durability::Recoverable);
        scanners.iter().for_each(|&txn| _ = rig.scan(txn, KeyRange::default()).unwrap());
        rig
    }

    fn blocked_write(&mut self, txn: u64, key: &'static str) -> Hurdle {
        let Step::Wait(hurdle) = self.run(txn, &put(key, 1, 1)) else { panic!("it did not wait") };
        hurdle
    }

    /// The edges from this transaction to holders, each with its table, once every report is out.
    fn reported_edges(&mut self, txn: u64) -> Vec<(u32, Edge)> {
        while let Some(due) = self.machine.wake_at() {
            assert!(due <= self.now + REPORT_AFTER);
            self.now = self.now.max(due);
            self.serve_requests();
        }
        let mut queues = BTreeMap::<_, Vec<Claim>>::new();
        for message in &self.to_detector {
            let to_detector::Kind::Report(report) = message else { continue };
            for change in &report.changes {
                let claims = queues.entry((report.table, change.queue)).or_default();
                match change.kind.clone().unwrap() {
                    Kind::Put(claim) => {
                        claims.retain(|it| it.id != claim.id);
                        claims.push(claim);
                    }
                    Kind::Remove(claim) => claims.retain(|it| it.id != claim),
                    _ => claims.clear(),
                }
            }
        }
        let mut edges = Vec::new();
        for ((table, _), claims) in queues {
            let holds = |claim: &&Claim| claim.standing() == Standing::Holding;
            for wait in claims.iter().filter(|it| it.txn == id(txn) && !holds(it)) {
                for holder in claims.iter().filter(holds).filter(|it| it.txn != wait.txn) {
                    let (obstacle, blocker) = (holder.id, holder.txn);
                    edges
                        .push((table, Edge { wait: wait.id, waiter: wait.txn, obstacle, blocker }));
                }
            }
        }
        edges
    }

    fn reported_blockers(&mut self, txn: u64) -> Vec<u64> {
        let blockers = self.reported_edges(txn).into_iter().map(|(_, it)| it.blocker.sequence);
        blockers.collect::<BTreeSet<_>>().into_iter().collect()
    }

    fn confirms(&mut self, (table, edge): (u32, Edge)) -> bool {
        self.to_detector.retain(|it| !matches!(it, to_detector::Kind::Checked(_)));
        self.tell(FromDetector { kind: Some(Check { id: 1, table, edges: vec![edge] }.into()) });
        let Some(to_detector::Kind::Checked(answer)) = self.to_detector.last() else {
            panic!("no answer")
        };
        answer.stands
    }
}

#[test]
fn two_scanners_that_write_show_their_cycle_while_an_earlier_scanner_lives() {
    let mut rig = Rig::with_scanners(&[1, 2, 3]);
    rig.blocked_write(2, "a");
    assert!(matches!(rig.attempt(3, |it| it.add(&"b".into(), 1, ..)), Err(Stop::Wait(_))));
    assert_eq!([2, 3].map(|txn| rig.reported_blockers(txn)), [[1, 3], [1, 2]]);
    assert!(rig.reported_edges(2).into_iter().all(|edge| rig.confirms(edge)));
}

#[test]
fn a_waiting_writer_shows_later_scanners_of_its_key_and_their_heirs() {
    let mut rig = Rig::with_scanners(&[1]);
    rig.blocked_write(2, "a");
    assert_eq!(rig.reported_edges(2).len(), 1);
    rig.scan(3, KeyRange::default()).unwrap();
    rig.scan(4, KeyRange::new("b"..)).unwrap();
    assert_eq!(rig.reported_blockers(2), [1, 3]);
    rig.tell(local::Bequeath { txn: id(3), committed: true, heir: id(5) });
    assert_eq!(rig.reported_blockers(2), [1, 5]);
}

#[test]
fn a_writer_behind_a_scanner_shows_the_readers_of_its_key() {
    let mut rig = Rig::with_scanners(&[1]);
    assert_eq!(rig.run(3, &get("a")), Step::Done(None));
    rig.blocked_write(2, "a");
    assert_eq!(rig.reported_blockers(2), [1, 3]);
    assert_eq!(rig.run(4, &get("a")), Step::Done(None));
    assert_eq!(rig.reported_blockers(2), [1, 3, 4]);
}

#[test]
fn a_writer_behind_a_reader_shows_a_scanner_that_comes_later() {
    let mut rig = Rig::with_scanners(&[]);
    assert_eq!(rig.run(1, &get("a")), Step::Done(None));
    rig.blocked_write(2, "a");
    rig.scan(3, KeyRange::default()).unwrap();
    assert_eq!(rig.reported_blockers(2), [1, 3]);
    rig.end(3, false);
    assert_eq!(rig.reported_blockers(2), [1]);
}

#[test]
fn a_wait_for_a_second_scanner_is_not_confirmed_once_it_is_over() {
    let endings: [fn(&mut Rig, Hurdle); 5] = [
        |rig, hurdle| rig.machine.withdraw(hurdle),
        |rig, _| rig.tell(local::Interrupt { txn: id(2) }),
        |rig, _| rig.end(2, false),
        |rig, _| rig.end(3, false),
        |rig, _| assert_eq!(rig.vote(3), Vote::ReadOnly),
    ];
    for end in endings {
        let mut rig = Rig::with_scanners(&[1, 3]);
        let hurdle = rig.blocked_write(2, "a");
        let edge = rig.reported_edges(2).into_iter().find(|(_, it)| it.blocker == id(3)).unwrap();
        end(&mut rig, hurdle);
        assert!(!rig.confirms(edge));
        assert!(!rig.reported_blockers(2).contains(&3));
    }
}

#[test]
fn adders_behind_a_scanner_show_no_wait_for_each_other() {
    let mut rig = Rig::with_scanners(&[1, 2]);
    let add = |rig: &mut Rig, txn| rig.attempt(txn, |it| it.add(&"a".into(), 1, ..)).unwrap_err();
    add(&mut rig, 3);
    rig.end(1, false);
    add(&mut rig, 3);
    add(&mut rig, 4);
    assert!(rig.machine.locks().holds(id(3), b"a", Mode::Add));
    assert_eq!([3, 4].map(|txn| rig.reported_blockers(txn)), [[2], [2]]);
}

#[test]
fn a_scan_shows_every_adder_of_its_next_key_and_no_writer_that_it_may_never_reach() {
    let mut rig = Rig::with_scanners(&[]);
    for txn in [1, 2] {
        assert_eq!(rig.attempt(txn, |it| it.add(&"a".into(), 1, ..)), Ok(true));
    }
    assert_eq!(rig.run(3, &put("b", 1, 1)), Step::Done(None));
    let mut cursor = Cursor::new(KeyRange::default());
    let mut page = |rig: &mut Rig| rig.attempt(4, |it| it.scan(&mut cursor)).map(Iterator::count);
    assert_eq!(page(&mut rig), Ok(0));
    assert!(page(&mut rig).is_err());
    assert_eq!(rig.reported_blockers(4), [1, 2]);
    rig.end(1, true);
    rig.end(2, true);
    // Its caller has an entry now, and might stop.
    assert_eq!(page(&mut rig), Ok(1));
    assert!(page(&mut rig).is_err());
    assert_eq!(rig.reported_blockers(4), [3]);
}

#[test]
fn writes_whose_waits_for_scans_would_swamp_the_detector_are_turned_away() {
    let is_overload = |step| matches!(step, Step::Aborted(it) if it.reason() == Reason::Overload);
    let mut rig = Rig::with_scanners(&Vec::from_iter(0..200));
    let admitted = (1000..1200).filter(|&txn| !is_overload(rig.run(txn, &put("k", 1, 1))));
    assert!((1..50).contains(&admitted.count()));

    // The same, if the scans come after the writes.
    let mut rig = Rig::with_scanners(&[0]);
    (1000..1200).for_each(|txn| _ = rig.blocked_write(txn, "k"));
    (1..200).for_each(|txn| _ = rig.scan(txn, KeyRange::default()).unwrap());
    rig.now += Duration::from_secs(1);
    rig.serve_requests();
    let woken = Vec::from_iter(std::iter::from_fn(|| rig.machine.poll_cleared()));
    assert!((150..200).contains(&woken.len()));
    for hurdle in woken {
        let Hurdle::Lock(txn, _) = hurdle else { panic!("{hurdle:?}") };
        assert!(is_overload(rig.run(txn.sequence, &put("k", 1, 1))));
    }
}

#[test]
fn thousands_of_writes_that_wait_beside_one_scan_are_not_all_visited_at_each_change() {
    let mut rig = Rig::new(Durability::Volatile);
    rig.scan(1, KeyRange::new("x".."y")).unwrap();
    _ = rig.run(2, &put("a", 1, 1));
    (3..10_003).for_each(|txn| _ = rig.blocked_write(txn, "a"));
    rig.now += Duration::from_secs(1);
    rig.serve_requests();
    rig.end(3, false);
    assert!(rig.machine.wake_at() >= Some(rig.now + Duration::from_millis(100)));
}
