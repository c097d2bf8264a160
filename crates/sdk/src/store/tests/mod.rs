//! The machine against a log in memory, with every step under the test's control.

mod bookmarks;
mod counters;
mod endings;
mod events;
mod further_waits;
mod large;
mod overlaps;
mod passing;
mod results;
mod scans;
mod serial;
mod snapshots;

use std::{collections::BTreeSet, time::Duration};

use amalgam_wire::{
    Lsn, Reason, TxnId, Vote,
    local::{self, Attached, CheckpointWanted, Forced, LogRecord, Prepare, Request, Scanned},
};
use proptest::prelude::*;

use super::*;
use crate::{Error, locks::Mode};

/// Two of these fill a batch.
const LARGE: usize = 130 << 10;

struct Rig {
    machine: Machine,
    log: Vec<LogRecord>,
    tail: Lsn,
    voted: BTreeMap<TxnId, Vote>,
    committed: BTreeSet<TxnId>,
    is_standby: bool,
    forcing: bool,
    /// How many records the last force came after, and how many the machine has scanned.
    force_covers: usize,
    scanned: usize,
    now: Duration,
    /// The wall clock at the last request for the store itself.
    unix_ms: u64,
    to_detector: Vec<amalgam_wire::deadlock::to_detector::Kind>,
}

fn id(sequence: u64) -> TxnId {
    TxnId { birth: 0, term: 1, sequence }
}

fn put(key: &'static str, byte: u8, len: usize) -> Operation {
    Operation::Write(key.into(), Some(vec![byte; len].into()))
}

fn get(key: &'static str) -> Operation {
    Operation::Read(key.into(), Mode::Shared)
}

impl Rig {
    fn new(durability: Durability) -> Self {
        Self::start(durability, Vec::new(), 0, BTreeMap::new(), BTreeSet::new(), false)
    }

    fn start(
        durability: Durability,
        log: Vec<LogRecord>,
        tail: Lsn,
        voted: BTreeMap<TxnId, Vote>,
        committed: BTreeSet<TxnId>,
        is_standby: bool,
    ) -> Self {
        let machine = Machine::new("store", durability);
        let mut rig = Self {
            machine,
            log,
            tail,
            voted,
            committed,
            is_standby,
            forcing: false,
            force_covers: 0,
            scanned: 0,
            now: Duration::ZERO,
            unix_ms: 0,
            to_detector: Vec::new(),
        };
        rig.serve_requests();
        assert!(rig.machine.is_serving());
        rig
    }

    /// What would come back if the process died now. A standby must come to the same contents.
    fn restarted(&self) -> Self {
        let mut voted = self.voted.clone();
        voted.retain(|_, vote| *vote == Vote::Recoverable);
        let mut log = self.log.clone();
        let stands = |txn| voted.contains_key(&txn) || self.committed.contains(&txn);
        log.iter_mut().for_each(|record| record.aborted = !record.txn.is_none_or(stands));
        let start = |is_standby| {
            let (log, voted, committed) = (log.clone(), voted.clone(), self.committed.clone());
            let rig =
                Self::start(Durability::Recoverable, log, self.tail, voted, committed, is_standby);
            Self { unix_ms: self.unix_ms, ..rig }
        };
        let cold = start(false);
        if log.len().is_multiple_of(2) || !voted.is_empty() {
            return cold;
        }
        let standby = start(true);
        assert!(standby.contents() == cold.contents(), "a standby differs from a cold start");
        standby
    }

    fn contents(&self) -> BTreeMap<Bytes, Bytes> {
        let all = self.machine.values().walk(b"");
        all.map(|(key, value)| (Bytes::copy_from_slice(key), value.to_bytes())).collect()
    }

    fn tell(&mut self, notice: impl Into<Notice>) {
        self.machine.handle_notice(&notice.into()).unwrap();
        self.serve_requests();
    }

    fn serve_requests(&mut self) {
        while let Some(request) = self.machine.poll_request(self.now) {
            let next = self.log.len() as Lsn;
            match request {
                Request::Attach(local::Attach { tag, .. }) => {
                    if self.is_standby {
                        self.preview();
                    }
                    let in_doubt = self.voted.keys().copied().collect();
                    self.tell(Attached { tag, tail: self.tail, next, in_doubt });
                }
                Request::Scan(local::Scan { tag, from, .. }) => {
                    let from = from.max(self.tail);
                    let records =
                        Vec::from_iter(self.log.iter().skip(from as usize).take(2).cloned());
                    self.scanned += records.len();
                    let page =
                        Scanned { tag, records, next: Some(from + 2).filter(|&at| at < next) };
                    self.machine.handle_notice(&page.into()).unwrap();
                }
                Request::Write(local::Write { lsn, txn, data }) => {
                    assert_eq!(lsn, next);
                    self.log.push(LogRecord { lsn, txn, data, aborted: false });
                }
                Request::Force(_) => {
                    assert!(!std::mem::replace(&mut self.forcing, true));
                    self.force_covers = self.log.len();
                }
                Request::Deadlock(message) => self.to_detector.extend(message.kind),
                Request::MoveTail(tail) => self.tail = tail.lsn,
                Request::Ballot(ballot) => _ = self.voted.insert(ballot.txn, ballot.vote()),
                _ => {}
            }
        }
    }

    /// As to a standby: all of the log from an earlier tail, and then some from the present one.
    fn preview(&mut self) {
        for (tail, count) in [(0, self.log.len()), (self.tail as usize, self.log.len() % 7)] {
            for (at, record) in self.log.clone().into_iter().skip(tail).take(count).enumerate() {
                self.tell(local::Preview {
                    begins: at == 0,
                    records: vec![record],
                    has_more: at % 3 > 0,
                });
            }
        }
    }

    fn finish_force(&mut self) {
        if std::mem::take(&mut self.forcing) {
            self.tell(Forced { tag: 1 });
        }
    }

    fn call(&mut self, txn: u64, late: bool, operation: &Operation) -> Step {
        self.tell(Invoke { txn: id(txn), late, ..Invoke::default() });
        let step = self.machine.execute(self.now, id(txn), operation);
        self.serve_requests();
        step
    }

    fn run(&mut self, txn: u64, operation: &Operation) -> Step {
        self.call(txn, false, operation)
    }

    fn vote(&mut self, txn: u64) -> Vote {
        self.tell(Prepare { txn: id(txn), keep_locks: None });
        self.voted[&id(txn)]
    }

    fn end(&mut self, txn: u64, committed: bool) {
        self.voted.remove(&id(txn));
        self.committed.extend(committed.then_some(id(txn)));
        self.tell(local::End { txn: id(txn), committed, reason: None });
    }

    fn commit(&mut self, txn: u64, operation: &Operation) {
        assert_eq!(self.run(txn, operation), Step::Done(None));
        self.vote(txn);
        self.end(txn, true);
    }

    fn checkpoint(&mut self) {
        self.tell(CheckpointWanted {});
        while self.forcing {
            self.finish_force();
        }
    }
}

#[test]
fn an_offer_says_whether_the_transaction_had_to_wait() {
    let (mut rig, write) = (Rig::new(Durability::Recoverable), put("a", 1, 1));
    assert_eq!(rig.run(1, &write), Step::Done(None));
    assert!(matches!(rig.run(2, &write), Step::Wait(_)));
    assert!(!rig.machine.offer(id(1)).unwrap().has_waited);
    rig.end(1, true);
    assert_eq!(rig.run(2, &write), Step::Done(None));
    assert!(rig.machine.offer(id(2)).unwrap().has_waited);
}

#[test]
fn an_offer_says_that_its_locks_are_logged_only_if_it_wrote_every_key_that_it_locked() {
    let mut rig = Rig::new(Durability::Recoverable);
    let for_update = Operation::Read("c".into(), Mode::Exclusive);
    for (operation, are_logged) in [
        (put("a", 1, 1), true),
        (get("a"), true),
        (get("b"), false),
        (put("b", 1, 1), true),
        (for_update, false),
    ] {
        assert!(matches!(rig.run(1, &operation), Step::Done(_)));
        let offer = rig.machine.offer(id(1)).unwrap();
        assert_eq!((offer.vote, offer.locks_are_logged), (Vote::Recoverable, are_logged));
    }
}

#[test]
fn the_vote_says_what_was_done_and_only_a_recoverable_one_writes() {
    let mut rig = Rig::new(Durability::Recoverable);
    _ = rig.run(1, &get("a"));
    assert_eq!((rig.vote(1), rig.log.len()), (Vote::ReadOnly, 0));
    assert!(rig.machine.locks().is_empty());
    _ = rig.run(2, &put("a", 1, 1));
    _ = rig.run(2, &put("b", 1, 1));
    assert_eq!((rig.vote(2), rig.log.len(), rig.forcing), (Vote::Recoverable, 1, false));

    let mut rig = Rig::new(Durability::Volatile);
    for key in ["a", "b", "c", "d"] {
        assert_eq!(rig.run(1, &put(key, 1, LARGE)), Step::Done(None));
    }
    assert_eq!((rig.vote(1), rig.log.len()), (Vote::Volatile, 0));
}

#[test]
fn a_late_call_keeps_its_locks_and_gets_no_more() {
    let mut rig = Rig::new(Durability::Recoverable);
    _ = rig.run(1, &put("a", 1, 1));
    _ = rig.run(1, &get("b"));
    rig.vote(1);
    assert_eq!(rig.call(1, true, &put("a", 2, 1)), Step::Done(None));
    assert_eq!((rig.vote(1), rig.log.len()), (Vote::Recoverable, 2));
    let Step::Aborted(abort) = rig.call(1, true, &put("b", 2, 1)) else { panic!("upgraded") };
    assert_eq!((abort.reason(), rig.vote(1)), (Reason::Vetoed, Vote::Abort));
}

#[test]
fn an_offer_says_whether_a_restart_would_bring_back_all_its_locks() {
    let mut rig = Rig::new(Durability::Recoverable);
    let mut are_logged_after = |operation| {
        _ = rig.run(1, &operation);
        rig.machine.offer(id(1)).unwrap().locks_are_logged
    };
    assert!(are_logged_after(put("a", 1, 1)));
    assert!(are_logged_after(get("a")));
    assert!(!are_logged_after(get("b")));
    assert!(are_logged_after(put("b", 1, 1)));
}

#[test]
fn an_abort_during_a_wait_leaves_nothing() {
    let mut rig = Rig::new(Durability::Recoverable);
    _ = rig.run(1, &put("a", 1, 1));
    _ = rig.run(2, &put("b", 2, 1));
    assert!(matches!(rig.run(2, &get("a")), Step::Wait(_)));
    rig.end(2, false);
    rig.end(1, false);
    assert!(matches!(rig.machine.execute(Duration::ZERO, id(2), &get("a")), Step::Aborted(_)));
    assert_eq!(rig.machine.poll_cleared(), None);
    assert!(rig.machine.locks().is_empty() && rig.machine.values().is_empty());
}

#[test]
fn a_restarted_store_holds_the_locks_of_what_is_in_doubt() {
    let mut rig = Rig::new(Durability::Recoverable);
    _ = rig.run(1, &put("a", 1, 1));
    rig.vote(1);
    let mut rig = rig.restarted();
    let Step::Wait(hurdle) = rig.run(2, &get("a")) else { panic!("read past a doubt") };
    rig.end(1, true);
    assert_eq!(rig.machine.poll_cleared(), Some(hurdle));
    assert_eq!(rig.run(2, &get("a")), Step::Done(Some(vec![1].into())));
}

#[test]
fn a_large_transaction_waits_for_the_disk_and_a_small_one_does_not() {
    let mut rig = Rig::new(Durability::Recoverable);
    let large = put("a", 1, 2 * LARGE);
    _ = rig.run(1, &large);
    assert_eq!(rig.run(1, &large), Step::Wait(Hurdle::Log(id(1))));
    assert_eq!(rig.machine.poll_cleared(), Some(Hurdle::Log(id(1))));
    _ = rig.run(1, &large);
    assert_eq!(rig.run(1, &large), Step::Wait(Hurdle::Log(id(1))));
    assert_eq!((rig.machine.poll_cleared(), rig.log.len()), (None, 1));
    rig.commit(2, &put("b", 2, 1));
    rig.finish_force();
    assert_eq!((rig.machine.poll_cleared(), rig.log.len()), (Some(Hurdle::Log(id(1))), 3));
}

#[test]
fn a_stale_chunk_does_not_bring_back_a_deleted_key() {
    let mut rig = Rig::new(Durability::Recoverable);
    for (txn, key) in [(1, "c"), (2, "b"), (3, "a")] {
        rig.commit(txn, &put(key, 1, LARGE));
    }
    rig.tell(CheckpointWanted {});
    _ = rig.run(4, &Operation::Write("c".into(), None));
    _ = rig.run(5, &put("d", 1, 1));
    rig.vote(4);
    rig.vote(5);
    rig.checkpoint();
    rig.end(4, true);
    // The chunk with "c" lies above the redo of 5, and the delete below it.
    rig.checkpoint();
    assert!(rig.restarted().machine.values().get(b"c").is_none());
    rig.end(5, true);
    rig.checkpoint();
    assert_eq!(rig.restarted().machine.values(), rig.machine.values());
    assert!(rig.log[rig.tail as usize..].iter().all(|record| record.txn.is_none()));
}

#[test]
fn a_checkpoint_takes_the_room_of_one_copy_however_often_it_is_cut_short() {
    let keys = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j"];
    let mut rig = Rig::new(Durability::Recoverable);
    (0..).zip(keys).for_each(|(txn, key)| rig.commit(txn, &put(key, 1, LARGE)));
    let base = rig.log.len();
    for _ in 0..4 {
        rig.tell(CheckpointWanted {});
        rig = rig.restarted();
    }
    // What has been written since needs no copy, whether before the last restart or after it.
    rig.commit(20, &put("k", 2, LARGE));
    rig = rig.restarted();
    (30..).zip(keys).for_each(|(txn, key)| rig.commit(txn, &put(key, 3, 1)));
    rig.checkpoint();
    assert_eq!(rig.tail as usize, base);
    let bytes: usize = rig.log[base..].iter().map(|record| record.data.len()).sum();
    assert_eq!(bytes / LARGE, 4 * 2 + 1);
    assert_eq!(rig.restarted().contents(), rig.contents());

    rig.checkpoint();
    assert!(rig.log[rig.tail as usize..].iter().all(|record| record.txn.is_none()));
}

#[test]
fn somebody_elses_records_are_an_error() {
    let mut machine = Machine::new("store", Durability::Recoverable);
    machine.handle_notice(&Attached { next: 1, ..Attached::default() }.into()).unwrap();
    let records = vec![LogRecord { data: "not a batch".into(), ..LogRecord::default() }];
    let error = machine.handle_notice(&Scanned { records, ..Scanned::default() }.into());
    assert!(matches!(error, Err(Error::Unrecoverable(_))));
}

/// What happens next to the transaction in one of three slots.
#[derive(Clone, Debug)]
enum Event {
    Write { slot: usize, key: u8, delete: bool },
    VoteOrCommit { slot: usize },
    Abort { slot: usize },
    Checkpoint,
    Forced,
    Crash,
}

fn events() -> impl Strategy<Value = Vec<Event>> {
    let write = (0..3usize, 0..6u8, prop::bool::weighted(0.3));
    let event = prop_oneof![
        12 => write.prop_map(|(slot, key, delete)| Event::Write { slot, key, delete }),
        12 => (0..3usize).prop_map(|slot| Event::VoteOrCommit { slot }),
        1 => (0..3usize).prop_map(|slot| Event::Abort { slot }),
        4 => Just(Event::Checkpoint),
        6 => Just(Event::Forced),
        1 => Just(Event::Crash),
    ];
    prop::collection::vec(event, 100)
}

proptest! {
    #[test]
    fn a_crash_at_any_step_recovers_exactly_what_committed(events in events()) {
        let mut rig = Rig::new(Durability::Recoverable);
        let mut slots = [0, 1, 2].map(|txn| (txn, Writes::new()));
        let mut expected = BTreeMap::new();
        let keys = ["a", "b", "c", "d", "e", "f"].map(Bytes::from);
        let renew = |slot: &mut (u64, Writes)| std::mem::replace(slot, (slot.0 + 3, Writes::new()));
        for (step, event) in events.into_iter().enumerate() {
            let has_voted = |slot: &(u64, Writes)| rig.voted.contains_key(&id(slot.0));
            match event {
                Event::Write { slot, .. } if has_voted(&slots[slot]) => {}
                Event::Write { slot, key, delete } => {
                    let key = keys[usize::from(key)].clone();
                    let value = (!delete).then(|| Bytes::from(vec![step as u8; LARGE]));
                    match rig.run(slots[slot].0, &Operation::Write(key.clone(), value.clone())) {
                        Step::Wait(hurdle) => rig.machine.withdraw(hurdle),
                        _ => _ = slots[slot].1.insert(key, value),
                    }
                }
                Event::VoteOrCommit { slot } if has_voted(&slots[slot]) => {
                    let (txn, writes) = renew(&mut slots[slot]);
                    rig.end(txn, true);
                    expected.retain(|key, _| !writes.contains_key(key));
                    expected.extend(writes.into_iter().filter_map(|(key, value)| Some((key, value?))));
                }
                Event::VoteOrCommit { slot } => _ = rig.vote(slots[slot].0),
                Event::Abort { slot } => rig.end(renew(&mut slots[slot]).0, false),
                Event::Checkpoint => rig.tell(CheckpointWanted {}),
                Event::Forced => rig.finish_force(),
                Event::Crash => {
                    rig = rig.restarted();
                    let lost = slots.iter_mut().filter(|slot| !rig.voted.contains_key(&id(slot.0)));
                    lost.for_each(|slot| _ = renew(slot));
                }
            }
            prop_assert!(rig.contents() == expected, "live, at step {step}");
            prop_assert!(rig.restarted().contents() == expected, "recovered, at step {step}");
        }
    }
}

#[test]
fn a_call_that_is_marked_as_a_blocker_goes_first() {
    let (mut rig, write) = (Rig::new(Durability::Volatile), put("hot", 1, 1));
    _ = rig.run(1, &write);
    let [_, blocker] = [(2, None), (3, crate::locks::Marks::BLOCKER.into())].map(|(txn, marks)| {
        rig.tell(Invoke { txn: id(txn), age: txn, marks, ..Invoke::default() });
        rig.machine.execute(Duration::ZERO, id(txn), &write)
    });
    rig.end(1, false);
    assert!(matches!(blocker, Step::Wait(hurdle) if rig.machine.poll_cleared() == Some(hurdle)));
}

#[test]
fn the_live_bytes_cover_whatever_may_commit_and_no_more_once_it_has_ended() {
    let mut rig = Rig::new(Durability::Recoverable);
    assert_eq!(rig.run(1, &put("a", 1, 991)), Step::Done(None));
    assert_eq!(rig.machine.live_bytes(), 1000);
    rig.vote(1);
    assert_eq!(rig.restarted().machine.live_bytes(), 1000);
    rig.end(1, true);
    assert_eq!(rig.run(2, &put("a", 2, 91)), Step::Done(None));
    assert_eq!(rig.run(3, &put("b", 3, 491)), Step::Done(None));
    assert_eq!(rig.machine.live_bytes(), 1500);
    rig.vote(2);
    rig.end(2, true);
    rig.end(3, false);
    assert_eq!([&rig, &rig.restarted()].map(|it| it.machine.live_bytes()), [100, 100]);
}
