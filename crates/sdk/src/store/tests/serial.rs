//! The store against a serial model, with early locks and everything that they can meet.
//!
//! The test plays the daemon, and knows only what that would: a plan is decided behind those whom its reply names.
//! Each transaction must then have seen what it would have seen alone, after all earlier decisions. So every prefix of
//! the decisions is a true state, which a snapshot and a cut of the log must show too.

use amalgam_wire::{
    Abort, Answer,
    local::{Interrupt, Taken},
    store::{Pause, store_request::Kind},
};
use proptest::test_runner::{Config, RngSeed};

use super::*;

const KEYS: [&str; 3] = ["a", "b", "c"];
/// On both sides of a value's head, of a redo that goes with its reply, and of one record.
const SIZES: [usize; 16] =
    [0, 1, 1, 1, 9, 9, 9, 2000, 4095, 4096, 4097, 5000, 5000, 9000, 140 << 10, 520 << 10];
const SLOTS: usize = 5;

#[derive(Clone, Copy, Debug)]
enum Deed {
    Get(usize, Mode),
    Slice(usize, usize),
    Size(usize),
    Put(usize, usize),
    Delete(usize),
    Append(usize, usize),
    Add(usize, i64),
    Scan(usize),
    Publish,
}

/// What happens next in a slot.
#[derive(Clone, Debug)]
enum Event {
    /// Its transaction takes its next step. A free slot begins this one, which is a plan or not, and vetoes or not.
    Step(Vec<Deed>, bool, bool),
    /// Its deadline passes.
    Timeout,
    /// The store hears of the oldest decision that it has yet to.
    End,
    Snapshot,
    /// The log is cut after so many of the decisions that the store has yet to hear of.
    Cut(usize),
    Checkpoint,
}

fn events() -> impl Strategy<Value = Vec<(usize, Event)>> {
    let (key, size) =
        (|| prop_oneof![3 => Just(0), 2 => 0..KEYS.len()], || prop::sample::select(&SIZES));
    let deed = prop_oneof![
        4 => key().prop_map(|key| Deed::Get(key, Mode::Shared)),
        2 => key().prop_map(|key| Deed::Get(key, Mode::Exclusive)),
        1 => (key(), 0..10_000usize).prop_map(|(key, offset)| Deed::Slice(key, offset)),
        1 => key().prop_map(Deed::Size),
        2 => (key(), size()).prop_map(|(key, size)| Deed::Put(key, size)),
        1 => key().prop_map(Deed::Delete),
        6 => (key(), size()).prop_map(|(key, size)| Deed::Append(key, size)),
        2 => (0..KEYS.len(), -3..4i64).prop_map(|(key, delta)| Deed::Add(key, delta)),
        1 => key().prop_map(Deed::Scan),
        1 => Just(Deed::Publish),
    ];
    let work =
        (prop::collection::vec(deed, 1..4), prop::bool::weighted(0.8), prop::bool::weighted(0.15));
    let event = prop_oneof![
        80 => work.prop_map(|(deeds, is_plan, vetoes)| Event::Step(deeds, is_plan, vetoes)),
        3 => Just(Event::Timeout),
        12 => Just(Event::End),
        4 => Just(Event::Snapshot),
        1 => (0..4usize).prop_map(Event::Cut),
        1 => Just(Event::Checkpoint),
    ];
    prop::collection::vec((0..SLOTS, event), 250)
}

/// What a deed has shown its handler. `None` is a rejection.
type Seen = Option<Vec<Bytes>>;

#[derive(Clone, Default, PartialEq)]
struct Model {
    values: BTreeMap<&'static str, Bytes>,
    events: usize,
}

fn bytes_of(txn: u64, size: usize) -> Bytes {
    vec![b'A' + (txn % 26) as u8; size].into()
}

fn text(it: impl ToString) -> Bytes {
    it.to_string().into()
}

impl Model {
    fn perform(&mut self, txn: u64, deed: Deed) -> Seen {
        let found = |key: usize| self.values.get(KEYS[key]).cloned();
        Some(match deed {
            Deed::Get(key, _) => Vec::from_iter(found(key)),
            Deed::Slice(key, offset) => Vec::from_iter(
                found(key).map(|it| it.slice(offset.min(it.len())..(offset + 900).min(it.len()))),
            ),
            Deed::Size(key) => Vec::from_iter(found(key).map(|it| text(it.len()))),
            Deed::Scan(from) => self
                .values
                .range(KEYS[from]..)
                .flat_map(|(key, it)| [text(key), it.clone()])
                .collect(),
            Deed::Add(key, delta) => {
                let count =
                    found(key).map_or(Some(0), |it| str::from_utf8(&it).ok()?.parse().ok())?;
                let sum: i64 = count + delta;
                self.values.extend((sum >= 0).then(|| (KEYS[key], text(sum))));
                vec![text(sum >= 0)]
            }
            Deed::Put(key, size) => {
                self.values.insert(KEYS[key], bytes_of(txn, size));
                Vec::new()
            }
            Deed::Append(key, size) => {
                let value = [found(key).unwrap_or_default(), bytes_of(txn, size)].concat();
                self.values.insert(KEYS[key], value.into());
                Vec::new()
            }
            Deed::Delete(key) => {
                self.values.remove(KEYS[key]);
                Vec::new()
            }
            Deed::Publish => {
                self.events += 1;
                Vec::new()
            }
        })
    }
}

/// A scan that has had to wait begins again, which reads the same under its locks.
fn perform(it: &mut Attempt, txn: u64, deed: Deed) -> Result<Vec<Bytes>, Stop> {
    let name = |key: usize| Bytes::from(KEYS[key]);
    let nothing = |()| Vec::new();
    match deed {
        Deed::Get(key, mode) => it.get(&name(key), mode).map(Vec::from_iter),
        Deed::Slice(key, offset) => it.get_slice(&name(key), offset, 900).map(Vec::from_iter),
        Deed::Size(key) => it.size(&name(key)).map(|size| Vec::from_iter(size.map(text))),
        Deed::Put(key, size) => it.put(&name(key), Some(&bytes_of(txn, size))).map(nothing),
        Deed::Delete(key) => it.put(&name(key), None).map(nothing),
        Deed::Append(key, size) => it.append(&name(key), &bytes_of(txn, size)).map(nothing),
        Deed::Add(key, delta) => it.add(&name(key), delta, 0..).map(|fits| vec![text(fits)]),
        Deed::Publish => it.publish("topic", &text(txn)).map(nothing),
        Deed::Scan(from) => {
            let (mut cursor, mut seen) = (Cursor::new(KeyRange::new(KEYS[from]..)), Vec::new());
            while !cursor.is_finished() {
                seen.extend(it.scan(&mut cursor)?.flat_map(|(key, value)| [key, value]));
            }
            Ok(seen)
        }
    }
}

struct Txn {
    number: u64,
    deeds: Vec<Deed>,
    seen: Vec<Seen>,
    vetoes: bool,
    waits_for: Option<Hurdle>,
    /// Once it has replied: those ahead, and whether a vote came with that.
    reply: Option<(Taken, bool)>,
}

struct Snapshot {
    number: u64,
    /// From the moment at which its owner has asked who has committed: the state then, and those writers.
    included: Option<(Model, Vec<u64>)>,
    writers: Vec<u64>,
}

struct World {
    rig: Rig,
    slots: [Option<Txn>; SLOTS],
    snapshot: Option<Snapshot>,
    last_number: u64,
    /// After all decisions, and after those that the store has heard of.
    decided: Model,
    ended: Model,
    outcomes: BTreeMap<TxnId, bool>,
    /// The decisions that the store has yet to hear of, each with the state after it.
    untold: VecDeque<(u64, Model)>,
}

impl World {
    fn new(slice_steps: usize) -> Self {
        let model = Model { values: [("a", vec![0].into())].into(), events: 0 };
        let (slots, snapshot, outcomes, untold) = Default::default();
        let (mut rig, decided, ended) = (Rig::with_a(), model.clone(), model);
        rig.machine.set_slice_steps(slice_steps);
        Self { rig, slots, snapshot, last_number: 100, decided, ended, outcomes, untold }
    }

    fn take(&mut self, slot: usize, event: Event) {
        match event {
            Event::Step(deeds, is_plan, vetoes) if self.slots[slot].is_none() => {
                self.last_number += 1;
                let (number, passes_after) = (self.last_number, is_plan.then_some(1));
                let (txn, call, age) = (id(number), number, number);
                self.rig.tell(Invoke { txn, call, age, passes_after, ..Invoke::default() });
                let (seen, waits_for, reply) = Default::default();
                self.slots[slot] = Some(Txn { number, deeds, seen, vetoes, waits_for, reply });
                self.step(slot);
            }
            Event::Step(..) => _ = self.step(slot),
            Event::Timeout => self.abort(slot),
            Event::End => self.end_next(),
            Event::Snapshot => self.step_snapshot(),
            Event::Cut(decisions) => self.check_cut(decisions),
            Event::Checkpoint => self.rig.tell(CheckpointWanted {}),
        }
        self.rig.finish_force();
        self.rig.now += Duration::from_millis(1);
        self.wake();
    }

    /// A waiter goes on only when it is woken, as in a driver.
    fn wake(&mut self) {
        self.rig.serve_requests();
        while let Some(hurdle) = self.rig.machine.poll_cleared() {
            self.slots
                .iter_mut()
                .flatten()
                .for_each(|it| _ = it.waits_for.take_if(|it| *it == hurdle));
        }
    }

    /// False if it has to wait.
    fn step(&mut self, slot: usize) -> bool {
        let Some(txn) = self.slots[slot].as_mut().filter(|it| it.waits_for.is_none()) else {
            return false;
        };
        if txn.reply.is_some() {
            return self.decide(slot);
        }
        let (number, machine) = (txn.number, &mut self.rig.machine);
        let mut attempt = machine.attempt(self.rig.now, id(number), number);
        let result = attempt.keep_pace().and_then(|()| {
            txn.deeds.get(txn.seen.len()).map(|&it| perform(&mut attempt, number, it)).transpose()
        });
        match result {
            Ok(Some(seen)) => txn.seen.push(Some(seen)),
            Err(Stop::Rejected(_)) => txn.seen.push(None),
            Err(Stop::Wait(hurdle)) => txn.waits_for = Some(hurdle),
            Ok(None) if !txn.vetoes => {
                machine.end_call(id(number), number);
                let has_vote = machine.offer(id(number)).is_some();
                let taken = machine.pass_on(id(number), number, &Answer::Reply(Bytes::new()));
                txn.reply = Some((taken.map(|it| *it).unwrap_or_default(), has_vote));
            }
            Ok(None) => self.abort(slot),
            Err(Stop::Aborted(abort)) => {
                let is_misled = abort.reason() == Reason::Conflict;
                assert!(is_misled || abort.reason() == Reason::Overload, "{abort:?}");
                self.abort(slot);
            }
        }
        true
    }

    fn decide(&mut self, slot: usize) -> bool {
        let txn = self.slots[slot].as_ref().expect("it has replied");
        let (Taken { writers, readers, .. }, has_vote) =
            txn.reply.as_ref().expect("it has replied");
        if writers.iter().any(|it| self.outcomes.get(it) == Some(&false)) {
            self.abort(slot);
            return true;
        }
        if !writers.iter().chain(readers).all(|it| self.outcomes.contains_key(it)) {
            return false;
        }
        assert!(
            *has_vote || self.rig.vote(txn.number) != Vote::Abort,
            "a sound transaction is vetoed"
        );
        for (&deed, seen) in txn.deeds.iter().zip(&txn.seen) {
            let expected = self.decided.perform(txn.number, deed);
            assert!(*seen == expected, "{} has seen another state in {deed:?}", txn.number);
        }
        self.outcomes.insert(id(txn.number), true);
        self.untold.push_back((txn.number, self.decided.clone()));
        self.slots[slot] = None;
        true
    }

    /// The store hears of it at once, and gets its End only in turn.
    fn abort(&mut self, slot: usize) {
        let Some(Txn { number, waits_for, reply, .. }) = self.slots[slot].take() else { return };
        let veto = Answer::Aborted(Abort::new(Reason::Vetoed, "no"));
        self.rig.tell(Interrupt { txn: id(number) });
        if reply.is_none() {
            waits_for.into_iter().for_each(|it| self.rig.machine.withdraw(it));
            self.rig.machine.end_call(id(number), number);
            self.rig.machine.pass_on(id(number), number, &veto);
        }
        self.outcomes.insert(id(number), false);
        self.untold.push_back((number, self.decided.clone()));
    }

    fn end_next(&mut self) {
        if let Some((number, state)) = self.untold.pop_front() {
            self.rig.end(number, self.outcomes[&id(number)]);
            self.ended = state;
        }
    }

    fn step_snapshot(&mut self) {
        let Some(Snapshot { number, included, writers }) = &mut self.snapshot else {
            self.last_number += 1;
            let (number, pause) = (self.last_number, Pause { round: 1, ms: 50 });
            let Ok(reply) = self.rig.ask_for_snapshot(number, Kind::Pause(pause)) else {
                return self.rig.end(number, false);
            };
            let writers = reply.writers.iter().map(|it| it.sequence).collect();
            return self.snapshot = Some(Snapshot { number, included: None, writers });
        };
        let number = *number;
        let Some((state, included)) = included else {
            writers.retain(|&it| self.outcomes.get(&id(it)) == Some(&true));
            *included = Some((self.decided.clone(), writers.clone()));
            _ = self.rig.resume(number, writers);
            return;
        };
        // One whose pause has run out is not open.
        if let Ok(is_open) = self.rig.resume(number, included) {
            if is_open {
                check_values(&mut self.rig, number, state, "a snapshot");
            }
            self.rig.end(number, false);
            self.snapshot = None;
        }
    }

    fn check_cut(&mut self, decisions: usize) {
        let (committed, voted) = (self.rig.committed.clone(), std::mem::take(&mut self.rig.voted));
        let mut state = &self.ended;
        for (number, after) in self.untold.iter().take(decisions) {
            self.rig.committed.extend(self.outcomes[&id(*number)].then_some(id(*number)));
            state = after;
        }
        let mut cut = self.rig.restarted();
        (self.rig.committed, self.rig.voted) = (committed, voted);
        cut.tell(Invoke { txn: id(0), ..Invoke::default() });
        check_values(&mut cut, 0, state, "a cut");
        let is_event = |key: &&Bytes| keys::Space::Event.strip(key).is_some();
        assert_eq!(cut.contents().keys().filter(is_event).count(), state.events);
    }

    /// The store has yet to hear of a decision or to clear up after one, or a snapshot is under way.
    fn has_work_left(&self) -> bool {
        let open = self.slots.iter().flatten().map(|it| id(it.number)).collect::<BTreeSet<_>>();
        !self.untold.is_empty() || self.rig.machine.transactions().any(|it| !open.contains(&it))
    }

    /// All must end. Only a wait for a lock can be part of a deadlock, so only such a waiter is aborted.
    fn drain(&mut self) {
        while self.slots.iter().any(Option::is_some) || self.has_work_left() {
            let mut has_moved = self.has_work_left() || self.rig.forcing;
            self.take(0, Event::End);
            if self.snapshot.is_some() {
                self.take(0, Event::Snapshot);
            }
            for slot in 0..SLOTS {
                has_moved |= self.step(slot);
                self.wake();
            }
            if !has_moved {
                let waits_for_lock = |it: &Option<Txn>| {
                    matches!(it, Some(Txn { waits_for: Some(Hurdle::Lock(..)), .. }))
                };
                let victim = self.slots.iter().position(waits_for_lock);
                self.take(victim.expect("a waiter was never woken"), Event::Timeout);
            }
        }
    }
}

fn check_values(rig: &mut Rig, txn: u64, state: &Model, what: &str) {
    let reads = (0..KEYS.len()).map(|key| Deed::Get(key, Mode::Shared));
    for deed in reads.chain([Deed::Scan(0)]) {
        let seen = perform(&mut rig.machine.attempt(rig.now, id(txn), 0), txn, deed).unwrap();
        assert!(Some(seen) == state.clone().perform(txn, deed), "{what} is wrong in {deed:?}");
    }
}

proptest! {
    #![proptest_config(Config { rng_seed: RngSeed::Fixed(1), max_shrink_iters: 2000, ..Config::default() })]

    #[test]
    fn every_prefix_of_the_decisions_is_a_serial_history(
        events in events(),
        slice_steps in prop::sample::select(&[1, 3, 1000]),
    ) {
        let mut world = World::new(slice_steps);
        events.into_iter().for_each(|(slot, event)| world.take(slot, event));
        world.drain();
        world.check_cut(0);
        prop_assert!(world.rig.machine.locks().is_empty());
        prop_assert_eq!(world.rig.machine.transactions().count(), 0);
    }
}
