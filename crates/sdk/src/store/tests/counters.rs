//! Adds to counters.

use super::*;
use crate::store::counters::{ADDERS_MAX, count_of};

type Answer = Step<std::result::Result<bool, CounterError>>;

const YES: Answer = Step::Done(Ok(true));
const NO: Answer = Step::Done(Ok(false));

fn by(delta: i64) -> Addition {
    Addition { delta, floor: i64::MIN, ceiling: i64::MAX }
}

fn take(amount: i64) -> Addition {
    Addition { floor: 0, ..by(-amount) }
}

fn set(key: &'static str, text: &'static str) -> Operation {
    Operation::Write(key.into(), Some(text.into()))
}

impl Rig {
    fn with_stock(text: &'static str) -> Self {
        let mut rig = Self::new(Durability::Recoverable);
        rig.commit(0, &set("c", text));
        rig
    }

    pub(super) fn add_to(&mut self, txn: u64, key: &Bytes, addition: Addition) -> Answer {
        self.tell(Invoke { txn: id(txn), age: txn, ..Invoke::default() });
        let step = self.machine.add(Duration::ZERO, id(txn), key, addition);
        self.serve_requests();
        step
    }

    fn add(&mut self, txn: u64, addition: Addition) -> Answer {
        self.add_to(txn, &"c".into(), addition)
    }

    fn decide(&mut self, txn: u64) {
        self.vote(txn);
        self.end(txn, true);
    }

    fn count(&self) -> i64 {
        count_of(self.machine.values().get(b"c")).unwrap()
    }
}

#[test]
fn adds_go_together_while_all_of_them_fit() {
    let mut rig = Rig::with_stock("10");
    assert_eq!([1, 2, 3].map(|txn| rig.add(txn, take(3))), [YES; 3]);
    assert!(matches!(rig.add(4, take(3)), Step::Wait(_)));
    rig.decide(2);
    rig.end(1, false);
    rig.decide(3);
    assert!(rig.machine.poll_cleared().is_some());
    assert_eq!((rig.add(4, take(3)), rig.add(5, take(1))), (YES, YES));
    rig.decide(5);
    rig.decide(4);
    assert_eq!((rig.count(), rig.restarted().count()), (0, 0));
}

#[test]
fn an_add_relies_on_no_undecided_increase_and_keeps_the_bounds_of_others() {
    let mut rig = Rig::with_stock("1");
    assert_eq!(rig.add(1, by(5)), YES);
    assert!(matches!(rig.add(2, take(2)), Step::Wait(_)));

    let mut rig = Rig::with_stock("1");
    assert_eq!(rig.add(1, take(1)), YES);
    assert!(matches!(rig.add(2, by(-1)), Step::Wait(_)));

    let mut rig = Rig::with_stock("1");
    assert_eq!(rig.add(1, Addition { ceiling: 2, ..by(1) }), YES);
    assert!(matches!(rig.add(2, by(1)), Step::Wait(_)));
}

#[test]
fn a_refusal_is_a_read_that_other_refusals_share() {
    let mut rig = Rig::with_stock("1");
    assert_eq!([1, 2].map(|txn| rig.add(txn, take(2))), [NO; 2]);
    let offer = rig.machine.offer(id(1)).unwrap();
    assert_eq!((offer.vote, offer.locks_are_logged), (Vote::ReadOnly, false));
    assert!(matches!(rig.add(3, by(1)), Step::Wait(_)));
}

#[test]
fn those_who_wait_for_the_last_item_do_not_deadlock() {
    let mut rig = Rig::with_stock("1");
    assert_eq!(rig.add(1, take(1)), YES);
    assert!((2..6).all(|txn| matches!(rig.add(txn, take(1)), Step::Wait(_))));
    rig.end(1, false);
    let mut answers = Vec::new();
    while let Some(Hurdle::Lock(txn, _)) = rig.machine.poll_cleared() {
        if let Step::Done(answer) = rig.add(txn.sequence, take(1)) {
            answers.push(answer.unwrap());
            rig.decide(txn.sequence);
        }
    }
    assert_eq!((answers, rig.count()), (vec![true, false, false, false], 0));
}

#[test]
fn misuse_is_an_error_that_changes_nothing() {
    for (text, addition, error) in [
        ("tea", by(1), CounterError::NoCounter),
        ("", by(1), CounterError::NoCounter),
        ("9223372036854775807", by(1), CounterError::Overflow),
        ("-2", by(i64::MIN), CounterError::Overflow),
    ] {
        let mut rig = Rig::with_stock(text);
        assert_eq!((rig.add(1, addition), rig.vote(1)), (Step::Done(Err(error)), Vote::ReadOnly));
    }
    let mut rig = Rig::with_stock("-2");
    assert_eq!(rig.add(1, Addition { floor: -5, ..by(i64::MIN) }), NO);

    let mut rig = Rig::with_stock("0");
    assert_eq!(rig.add(1, by(i64::MAX)), YES);
    assert!(matches!(rig.add(2, by(1)), Step::Wait(_)), "the two together would overflow");
}

#[test]
fn a_transaction_reads_its_own_adds_once_the_other_adders_have_ended() {
    let mut rig = Rig::with_stock("1");
    assert_eq!((rig.add(1, by(10)), rig.add(2, by(100))), (YES, YES));
    assert!(rig.machine.offer(id(1)).unwrap().locks_are_logged);
    assert!(matches!(rig.run(1, &get("c")), Step::Wait(_)));
    rig.decide(2);
    assert_eq!(rig.run(1, &get("c")), Step::Done(Some("111".into())));
    assert!(!rig.machine.offer(id(1)).unwrap().locks_are_logged);
}

#[test]
fn adds_that_are_in_doubt_come_back_with_their_locks_and_bounds() {
    let mut rig = Rig::with_stock("3");
    for txn in [1, 2] {
        assert_eq!((rig.add(txn, take(1)), rig.vote(txn)), (YES, Vote::Recoverable));
    }
    rig.checkpoint();
    let mut rig = rig.restarted();
    assert_eq!(rig.add(3, by(-1)), YES);
    assert!(matches!(rig.add(4, by(-1)), Step::Wait(_)));
    assert!(matches!(rig.run(5, &get("c")), Step::Wait(_)));
    rig.end(1, true);
    rig.end(2, false);
    assert_eq!((rig.count(), rig.restarted().count()), (2, 2));
}

#[test]
fn a_counter_takes_only_as_many_adders_as_a_checkpoint_can_name() {
    let mut rig = Rig::with_stock("0");
    let adders = 1..=ADDERS_MAX as u64;
    assert!(adders.clone().all(|txn| rig.add(txn, by(1)) == YES));
    let Step::Aborted(abort) = rig.add(1 << 20, by(1)) else { panic!("it was let in") };
    assert_eq!(abort.reason(), Reason::Overload);
    adders.clone().for_each(|txn| _ = rig.vote(txn));
    rig.tell(CheckpointWanted {});
    rig.end(1 << 20, false);
    adders.for_each(|txn| rig.end(txn, true));
    rig.checkpoint();
    assert_eq!(rig.restarted().count(), ADDERS_MAX as i64);
}

#[test]
fn records_from_before_there_were_counters_still_open() {
    let record =
        |lsn, txn, data: &'static [u8]| LogRecord { lsn, txn, data: data.into(), aborted: false };
    let chunk = record(0, None, b"\x08\x00\0\0\0\0\0\0\0\0\x01\x02c7\x01\x02d1");
    let log = vec![chunk, record(1, Some(id(1)), b"\x01\x00d\x01\x03e42")];
    let mut rig =
        Rig::start(Durability::Recoverable, log, 0, BTreeMap::new(), [id(1)].into(), false);
    assert_eq!(rig.add(2, take(2)), YES);
    rig.decide(2);
    let expected = [("c", "5"), ("e", "42")].map(|(key, value)| (key.into(), value.into()));
    assert_eq!(rig.restarted().contents(), expected.into());
}

#[derive(Clone, Copy, Debug)]
enum Work {
    Add(Addition),
    Read,
    Set(Option<i64>),
}

#[derive(Clone, Debug)]
enum Event {
    Work {
        slot: usize,
        key: usize,
        work: Work,
    },
    /// Logs the redo so far, as each reply does.
    Offer(usize),
    VoteOrCommit(usize),
    Abort(usize),
    Checkpoint,
    Forced,
    Crash,
}

const SLOTS: usize = 5;

fn events() -> impl Strategy<Value = Vec<Event>> {
    let floor = prop_oneof![Just(i64::MIN), -2..1i64];
    let ceiling = prop_oneof![3 => Just(i64::MAX), 1 => 3..9i64];
    let add = (-3..4i64, floor, ceiling)
        .prop_map(|(delta, floor, ceiling)| Work::Add(Addition { delta, floor, ceiling }));
    let work = prop_oneof![
        20 => add,
        1 => Just(Work::Read),
        1 => prop::option::of(0..5i64).prop_map(Work::Set),
    ];
    let event = prop_oneof![
        16 => (0..SLOTS, 0..3usize, work).prop_map(|(slot, key, work)| Event::Work { slot, key, work }),
        4 => (0..SLOTS).prop_map(Event::Offer),
        12 => (0..SLOTS).prop_map(Event::VoteOrCommit),
        1 => (0..SLOTS).prop_map(Event::Abort),
        4 => Just(Event::Checkpoint),
        5 => Just(Event::Forced),
        2 => Just(Event::Crash),
    ];
    prop::collection::vec(event, 120)
}

/// What a transaction did, and what it was answered.
type Script = Vec<(Bytes, Work, Option<i64>)>;

/// Runs a transaction alone. False if it would be answered otherwise than it was.
fn run_alone(counts: &mut BTreeMap<Bytes, i64>, script: Script) -> bool {
    script.into_iter().all(|(key, work, answer)| {
        let old = counts.get(&key).copied();
        let (new, expected) = match work {
            Work::Read => (old, old),
            Work::Set(count) => (count, None),
            Work::Add(Addition { delta, floor, ceiling }) => match old.unwrap_or(0) + delta {
                sum if (floor..=ceiling).contains(&sum) => (Some(sum), Some(1)),
                _ => (old, Some(0)),
            },
        };
        counts.remove(&key);
        counts.extend(new.map(|count| (key, count)));
        answer == expected
    })
}

impl Rig {
    /// The answer, unless the work has to wait. It is then given up.
    fn work(&mut self, txn: u64, key: &Bytes, work: Work) -> Option<Option<i64>> {
        fn done<T>(rig: &mut Rig, step: Step<T>) -> Option<T> {
            match step {
                Step::Done(answer) => return Some(answer),
                Step::Wait(hurdle) => rig.machine.withdraw(hurdle),
                Step::Aborted(abort) => panic!("{abort}"),
            }
            None
        }
        let operation = match work {
            Work::Add(addition) => {
                let step = self.add_to(txn, key, addition);
                return done(self, step).map(|answer| Some(answer.unwrap().into()));
            }
            Work::Read => Operation::Read(key.clone(), Mode::Shared),
            Work::Set(count) => {
                Operation::Write(key.clone(), count.map(|it| it.to_string().into()))
            }
        };
        let step = self.run(txn, &operation);
        done(self, step).map(|value| value.map(|value| count_of(Some(&value)).unwrap()))
    }

    /// All values but the large ones.
    fn counts(&self) -> BTreeMap<Bytes, i64> {
        let count = |(key, value): (_, Bytes)| Some((key, count_of(Some(&value)).ok()?));
        self.contents().into_iter().filter_map(count).collect()
    }
}

proptest! {
    #[test]
    fn commits_are_answered_as_if_alone_and_a_crash_at_any_step_recovers_their_sum(events in events()) {
        // Large values between the counters make a checkpoint take several steps.
        let key = |place: usize| Bytes::from(place.to_string());
        let keys = [0, 2, 4].map(key);
        let mut rig = Rig::new(Durability::Recoverable);
        for place in [1, 3] {
            let large = Operation::Write(key(place), Some(vec![0; 2 * LARGE].into()));
            rig.commit(1000 + place as u64, &large);
        }
        let mut slots: [_; SLOTS] = std::array::from_fn(|txn| (txn as u64, Script::new()));
        let mut expected = BTreeMap::new();
        let renew = |slot: &mut (u64, Script)| std::mem::replace(slot, (slot.0 + SLOTS as u64, Script::new()));
        for (step, event) in events.into_iter().enumerate() {
            let has_voted = |slot: usize| rig.voted.contains_key(&id(slots[slot].0));
            match event {
                Event::Work { slot, .. } if has_voted(slot) => {}
                Event::Work { slot, key, work } => {
                    let answer = rig.work(slots[slot].0, &keys[key], work);
                    slots[slot].1.extend(answer.map(|answer| (keys[key].clone(), work, answer)));
                }
                Event::Offer(slot) => {
                    rig.machine.offer(id(slots[slot].0));
                    rig.serve_requests();
                }
                // A reader lets go as it votes.
                Event::VoteOrCommit(slot) => {
                    if has_voted(slot) || rig.vote(slots[slot].0) == Vote::ReadOnly {
                        let (txn, script) = renew(&mut slots[slot]);
                        rig.end(txn, true);
                        prop_assert!(run_alone(&mut expected, script), "answers, at step {step}");
                    }
                }
                Event::Abort(slot) => rig.end(renew(&mut slots[slot]).0, false),
                Event::Checkpoint => rig.tell(CheckpointWanted {}),
                Event::Forced => rig.finish_force(),
                Event::Crash => {
                    // The daemon would keep the store closed while a vote rests on locks that are lost.
                    for slot in &mut slots {
                        let is_logged = rig.voted.contains_key(&id(slot.0))
                            && rig.machine.offer(id(slot.0)).is_some_and(|it| it.locks_are_logged);
                        if !is_logged {
                            rig.end(renew(slot).0, false);
                        }
                    }
                    rig = rig.restarted();
                }
            }
            prop_assert_eq!(&rig.counts(), &expected, "live, at step {}", step);
            prop_assert_eq!(&rig.restarted().counts(), &expected, "recovered, at step {}", step);
        }
    }
}
