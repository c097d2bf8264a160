//! A store whose connection ends, and which keeps its values for the next.

use amalgam_wire::local::Bookmark;

use super::*;
use crate::store::batch::Batch;

/// A rig whose daemon gives bookmarks.
struct Living {
    rig: Rig,
    interval: usize,
    /// So many of its records are on disk.
    durable: usize,
}

impl Living {
    fn new(interval: usize) -> Self {
        let mut living = Self { rig: Rig::new(Durability::Recoverable), interval, durable: 0 };
        living.reconnect(false);
        living
    }

    /// For the first so many records.
    fn bookmark(&self, records: usize) -> Bookmark {
        let is_open = |it: &&LogRecord| it.txn.is_some_and(|it| self.rig.voted.contains_key(&it));
        let undecided = self.rig.log[..records].iter().filter(is_open).map(|it| it.lsn).collect();
        Bookmark { token: Some("token".into()), undecided, is_earlier_valid: None }
    }

    fn finish_force(&mut self) {
        if self.rig.forcing {
            self.durable = self.rig.force_covers;
            self.rig.tell(self.bookmark(self.durable));
            self.rig.finish_force();
        }
    }

    fn commit(&mut self, txn: u64, operation: &Operation) {
        self.rig.commit(txn, operation);
        self.finish_force();
    }

    /// All that was not forced is lost. What has committed of it is collected, and so gets other numbers.
    fn lose_power(&mut self) {
        let Rig { log, committed, voted, .. } = &mut self.rig;
        let lost = log.split_off(self.durable);
        lost.iter().filter_map(|it| it.txn).for_each(|txn| _ = voted.remove(&txn));
        let blank = LogRecord { txn: Some(id(u64::MAX)), ..LogRecord::default() };
        let collected =
            lost.into_iter().filter(|it| it.txn.is_some_and(|it| committed.contains(&it)));
        for record in [blank].into_iter().chain(collected) {
            log.push(LogRecord { lsn: log.len() as Lsn, ..record });
        }
    }

    /// Gives the number of records that it has scanned. It must come to the same as a cold start.
    fn reconnect(&mut self, is_valid: bool) -> usize {
        let cold = self.rig.restarted();
        let expected = cold.contents();
        let machine = Machine::new("store", Durability::Recoverable)
            .with_bookmark_interval(self.interval)
            .following(&mut self.rig.machine);
        self.rig = Rig { machine, is_standby: false, scanned: 0, ..cold };
        self.durable = self.rig.log.len();
        let bookmark = Bookmark { is_earlier_valid: Some(is_valid), ..self.bookmark(self.durable) };
        self.rig.machine.handle_notice(&bookmark.into()).unwrap();
        self.rig.serve_requests();
        assert!(self.rig.machine.is_serving());
        assert!(self.rig.contents() == expected, "it differs from a cold start");
        self.rig.scanned
    }

    fn add(&mut self, txn: u64, key: &'static str) -> bool {
        let addition = Addition { delta: 1, floor: 0, ceiling: i64::MAX };
        match self.rig.add_to(txn, &key.into(), addition) {
            Step::Wait(hurdle) => self.rig.machine.withdraw(hurdle),
            _ => return true,
        }
        false
    }
}

#[test]
fn a_living_store_replays_only_what_followed_its_last_bookmark() {
    let mut living = Living::new(256 << 10);
    for txn in 0..20_000 {
        living.commit(txn, &Operation::Write(txn.to_string().into(), Some("value".into())));
    }
    assert!(living.reconnect(true) < 4000);
    assert_eq!(living.reconnect(true), 0);
    assert_eq!(living.reconnect(false), 20_000);
}

#[test]
fn a_living_store_forgets_what_the_log_has_lost() {
    let mut living = Living::new(1);
    living.commit(1, &put("a", 1, 1));
    living.rig.commit(2, &put("a", 2, 1));
    living.rig.commit(3, &put("b", 3, 1));
    living.rig.log.truncate(1);
    assert_eq!(living.reconnect(true), 0);
    assert_eq!(living.rig.contents(), [("a".into(), vec![1].into())].into());
}

#[test]
fn a_living_store_starts_from_nothing_unless_the_daemon_finds_its_bookmark() {
    let mut living = Living::new(1);
    living.commit(1, &put("a", 1, 1));
    living.rig.log[0].data = record_of([(&b"b"[..], Some(&b"other"[..]))]);
    assert_eq!(living.reconnect(false), 1);
}

#[test]
fn what_was_undecided_at_a_bookmark_is_applied_once_and_so_is_all_after_it() {
    let mut living = Living::new(1);
    for txn in [1, 2] {
        living.add(txn, "count");
        living.rig.vote(txn);
    }
    living.rig.end(2, true);
    living.finish_force();
    living.rig.end(1, true);
    living.reconnect(true);
    assert_eq!(living.rig.machine.values().get(b"count"), Some(&b"2"[..]));
}

#[test]
fn a_living_store_starts_from_nothing_if_the_tail_has_passed_a_record_that_it_lacks() {
    let mut living = Living::new(1);
    _ = living.rig.run(1, &put("a", 1, 1));
    living.rig.vote(1);
    living.commit(2, &put("b", 2, 1));
    // Another process serves for a while.
    let mut other = living.rig.restarted();
    other.end(1, true);
    other.checkpoint();
    std::mem::swap(&mut other.machine, &mut living.rig.machine);
    living.rig = other;
    living.reconnect(true);
    assert_eq!(living.rig.contents().len(), 2);
}

#[test]
fn a_store_takes_no_bookmark_that_lacks_the_end_of_a_commit_which_it_has_applied() {
    let mut living = Living::new(1);
    living.commit(1, &put("a", 1, 1));
    living.rig.commit(2, &put("a", 2, 1));
    living.rig.tell(Bookmark { undecided: vec![1], ..living.bookmark(2) });
    living.rig.committed.remove(&id(2));
    living.reconnect(true);
}

#[test]
fn a_store_gives_its_bookmark_up_rather_than_hold_much_to_undo() {
    let mut living = Living::new(1);
    living.commit(0, &put("a", 0, 100_000));
    (1..100).for_each(|txn| living.rig.commit(txn, &put("a", txn as u8, 100_000)));
    assert_eq!(living.reconnect(true), 100);
}

#[test]
fn a_living_store_resumes_the_checkpoint_that_its_daemon_has_cut_short() {
    let mut living = Living::new(usize::MAX);
    let keys = ["a", "b", "c", "d", "e", "f", "g", "h"];
    (0..).zip(keys).for_each(|(txn, key)| living.commit(txn, &put(key, 1, LARGE)));
    living.rig.tell(CheckpointWanted {});
    (0..2).for_each(|_| living.finish_force());
    assert_eq!(living.reconnect(true), 1);
    living.rig.checkpoint();
    assert_eq!((living.rig.tail, living.rig.log.len()), (8, 8 + 4 + 1));
    assert_eq!(living.rig.restarted().contents(), living.rig.contents());
}

#[test]
fn a_checkpoint_in_no_order_is_resumed_with_all_the_keys_that_it_lacks() {
    let mut rig = Rig::new(Durability::Recoverable);
    (0..).zip(["a", "b", "c"]).for_each(|(txn, key)| rig.commit(txn, &put(key, 1, 1)));
    // As release 0.2.0 may have left it.
    let mut chunk = Batch::default();
    chunk.push(&3_u64.to_le_bytes(), None);
    chunk.push(b"b", Some(&[1]));
    rig.log.push(LogRecord { lsn: 3, txn: None, data: chunk.take(), aborted: false });
    let mut rig = rig.restarted();
    rig.checkpoint();
    assert_eq!((rig.tail, rig.restarted().contents().len()), (3, 3));
}

#[test]
fn a_standby_goes_on_from_its_previews_on_the_next_connection() {
    let mut rig = Rig::new(Durability::Recoverable);
    (0..).zip(["a", "b", "c"]).for_each(|(txn, key)| rig.commit(txn, &put(key, 1, 1)));
    let mut machine = Machine::new("store", Durability::Recoverable);
    for (at, record) in rig.log[..2].iter().enumerate() {
        machine = Machine::new("store", Durability::Recoverable).following(&mut machine);
        let bookmark = Bookmark { token: Some("token".into()), ..Bookmark::default() };
        let preview =
            local::Preview { begins: at == 0, records: vec![record.clone()], has_more: true };
        machine.handle_notice(&bookmark.into()).unwrap();
        machine.handle_notice(&preview.into()).unwrap();
    }
    let mut living = Living { rig: Rig { machine, ..rig }, interval: 1, durable: 0 };
    assert_eq!(living.reconnect(true), 1);
}

#[derive(Clone, Debug)]
enum Event {
    Write { slot: usize, key: usize, delete: bool },
    Add { slot: usize, key: usize },
    VoteOrCommit(usize),
    Abort(usize),
    Checkpoint,
    Forced,
    Reconnect { loses_power: bool },
}

fn events() -> impl Strategy<Value = Vec<Event>> {
    let write = (0..3usize, 0..6usize, prop::bool::weighted(0.3));
    let event = prop_oneof![
        8 => write.prop_map(|(slot, key, delete)| Event::Write { slot, key, delete }),
        8 => (0..3usize, 0..3usize).prop_map(|(slot, key)| Event::Add { slot, key }),
        16 => (0..3usize).prop_map(Event::VoteOrCommit),
        1 => (0..3usize).prop_map(Event::Abort),
        2 => Just(Event::Checkpoint),
        6 => Just(Event::Forced),
        2 => any::<bool>().prop_map(|loses_power| Event::Reconnect { loses_power }),
    ];
    prop::collection::vec(event, 200)
}

proptest! {
    #[test]
    fn a_living_store_comes_to_what_has_committed_wherever_its_connection_ends(events in events()) {
        // The keys at odd places are large, so that a checkpoint takes several steps. The others are counters.
        const KEYS: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
        let (mut living, mut slots) = (Living::new(100), [0, 1, 2]);
        for (step, event) in events.into_iter().enumerate() {
            let rig = &mut living.rig;
            let has_voted = |slot: usize| rig.voted.contains_key(&id(slots[slot]));
            match event {
                Event::Write { slot, .. } | Event::Add { slot, .. } if has_voted(slot) => {}
                Event::Write { slot, key, delete } => {
                    let value = match key % 2 {
                        0 => Bytes::from(step.to_string()),
                        _ => Bytes::from(vec![step as u8; 2 * LARGE]),
                    };
                    let write = Operation::Write(KEYS[key].into(), (!delete).then_some(value));
                    if let Step::Wait(hurdle) = rig.run(slots[slot], &write) {
                        rig.machine.withdraw(hurdle);
                    }
                }
                Event::Add { slot, key } => _ = living.add(slots[slot], KEYS[2 * key]),
                Event::VoteOrCommit(slot) => {
                    if has_voted(slot) || rig.vote(slots[slot]) == Vote::ReadOnly {
                        rig.end(slots[slot], true);
                        slots[slot] += 3;
                    }
                }
                Event::Abort(slot) => {
                    rig.end(slots[slot], false);
                    slots[slot] += 3;
                }
                Event::Checkpoint => rig.tell(CheckpointWanted {}),
                Event::Forced => living.finish_force(),
                Event::Reconnect { loses_power } => {
                    let committed = rig.contents();
                    if loses_power {
                        living.lose_power();
                    }
                    living.reconnect(true);
                    prop_assert!(living.rig.contents() == committed, "at step {step}");
                    let lost = slots.iter_mut().filter(|txn| !living.rig.voted.contains_key(&id(**txn)));
                    lost.for_each(|txn| *txn += 3);
                }
            }
        }
        prop_assert!(living.rig.restarted().contents() == living.rig.contents());
    }
}
