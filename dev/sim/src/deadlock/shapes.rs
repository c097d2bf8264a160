//! Graphs of waits that are built on purpose: cycles, flowers, convoys, rings and knots.

use std::{ops::RangeInclusive, time::Duration};

use amalgam::locks::Mode;
use amalgam_core::Time;
use amalgam_wire::HostId;
use rand::{Rng, seq::SliceRandom};

use super::{
    script::{Request, Script, Stage},
    world::{Weather, World},
};

/// Long enough for everybody to take a free lock, or to join a queue.
const SETTLE: Duration = Duration::from_millis(20);
const FOREVER: Time = Time(u64::MAX);

/// Builds shapes in a world.
pub(super) struct Stagehand {
    pub world: World,
    keys: u64,
    /// When the last request of each group of cycles is made.
    pub closed_at: Vec<Time>,
}

/// How the cycles of a flower close.
#[derive(Clone, Copy, Debug)]
pub enum Closing {
    /// The hub asks for one lock that a member of each cycle shares.
    OneRequest,
    /// The hub makes one call for each cycle, all at once.
    ParallelRequests,
    /// The hub waits already, and each cycle is closed by another member, all within a millisecond.
    Petals,
}

impl Stagehand {
    pub fn new(hosts: u32, weather: Weather, seed: u64) -> Self {
        Self { world: World::new(hosts, weather, seed), keys: 0, closed_at: Vec::new() }
    }

    /// Each member has a lock on a host of its own, and wants the next one's. `bystanders` are
    /// queued for the first lock before the cycle forms, and the last requests come within `spread`.
    pub fn cycle(&mut self, start: Time, length: usize, bystanders: usize, spread: Duration) {
        let mut hosts: Vec<_> = (self.world.weather.silent.end..self.hosts()).collect();
        hosts.shuffle(&mut self.world.random);
        let locks: Vec<_> = (0..length).map(|at| self.lock_on(hosts[at % hosts.len()])).collect();
        let settle = SETTLE.max(Duration::from_micros(2 * self.world.weather.one_way_us.end));
        for _ in 0..bystanders {
            self.run(None, vec![(start + settle, vec![locks[0]])]);
        }
        let group = Some(self.closed_at.len());
        let mut closed_at = start;
        for (at, &own) in locks.iter().enumerate() {
            let then = start + settle * 2 + spread.mul_f64(self.world.random.random());
            let mut wants = vec![locks[(at + 1) % length]];
            wants.extend(self.lock_held_in_silence(start));
            let own = self.perhaps_nested(own);
            wants[0] = self.perhaps_nested(wants[0]);
            self.run(group, vec![(start, vec![own]), (then, wants)]);
            closed_at = closed_at.max(then);
        }
        self.closed_at.push(closed_at);
    }

    /// A cycle whose oldest member waits for two locks at once. In the queue of one, whose holder
    /// never waits, `between` others stand before that member, and as many between it and the next.
    pub fn buried_cycle(&mut self, start: Time, length: usize, between: usize) {
        let group = Some(self.closed_at.len());
        let locks: Vec<_> = (0..length).map(|_| self.lock()).collect();
        let (slow, step) = (locks[0], |nth: u32| start + SETTLE * nth);
        self.run(None, vec![(start, vec![slow]), (step(50), Vec::new())]);
        for nth in [1, 3].repeat(between) {
            self.run(None, vec![(step(nth), vec![slow])]);
        }
        let own = self.lock();
        self.run(group, vec![(step(2), vec![own]), (step(6), vec![slow, locks[1]])]);
        for at in 1..length {
            let wanted = locks[(at + 1) % length];
            self.run(group, vec![(step(4), vec![locks[at]]), (step(5), vec![wanted])]);
        }
        self.closed_at.push(step(6));
    }

    /// Cycles of two or three that all pass through one transaction, the hub.
    pub fn flower(&mut self, start: Time, petals: RangeInclusive<usize>, closing: Closing) {
        let group = Some(self.closed_at.len());
        let (first, last) = (start + SETTLE, start + SETTLE * 2);
        let (common, mut hub_holds, mut hub_wants) = (self.lock(), Vec::new(), Vec::new());
        for _ in 0..self.world.random.random_range(petals) {
            let own = self.lock();
            let mut held = match closing {
                Closing::OneRequest => common.shared(),
                Closing::ParallelRequests | Closing::Petals => own,
            };
            hub_wants.push(own);
            for rest in (0..self.world.random.random_range(1..=2)).rev() {
                let wanted = self.lock();
                let jitter = Duration::from_micros(self.world.random.random_range(0..1_000));
                let closes = matches!(closing, Closing::Petals) && rest == 0;
                let then = if closes { last + jitter } else { first };
                self.run(group, vec![(start, vec![held]), (then, vec![wanted])]);
                held = wanted;
            }
            hub_holds.push(held);
        }
        let then = match closing {
            Closing::OneRequest => (last, vec![common]),
            Closing::ParallelRequests => (last, hub_wants),
            Closing::Petals => (first, hub_wants),
        };
        self.run(group, vec![(start, hub_holds), then]);
        self.closed_at.push(last);
    }

    /// Chains of hot locks whose holders each wait in the queue of the next, and no cycle. The
    /// waiters come within a second, and the head of each chain never lets go.
    pub fn convoys(&mut self, waits: usize, queue_length: usize, chain_length: usize) {
        let mut ahead = None;
        for link in 0..waits / queue_length {
            let hot = self.lock();
            let arrival = self.arrival();
            let then = match ahead.replace(hot).filter(|_| link % chain_length != 0) {
                Some(ahead) => (arrival, vec![ahead]),
                None => (FOREVER, Vec::new()),
            };
            self.run(None, vec![(Time(0), vec![hot]), then]);
            let next_holder_joins = (link + 1) % chain_length != 0;
            for _ in usize::from(next_holder_joins)..queue_length {
                let (own, arrival) = (self.lock(), self.arrival());
                self.run(None, vec![(Time(0), vec![own]), (arrival, vec![hot])]);
            }
        }
    }

    /// Everybody has one lock, and at one instant asks for those of `degree` others.
    pub fn knot(&mut self, members: usize, degree: usize) {
        let locks: Vec<_> = (0..members).map(|_| self.lock()).collect();
        let then = Time(0) + SETTLE;
        for (at, &own) in locks.iter().enumerate() {
            let others = rand::seq::index::sample(&mut self.world.random, members - 1, degree);
            let wants = others.iter().map(|other| locks[(at + 1 + other) % members]).collect();
            self.run(Some(0), vec![(Time(0), vec![own]), (then, wants)]);
        }
        self.closed_at.push(then);
        self.world.run_until(Time(then.0 + self.world.weather.one_way_us.end));
        self.world.photograph(self.world.txns.active());
        self.world.txns.settled = true;
    }

    fn hosts(&self) -> u32 {
        self.world.hosts.len() as u32
    }

    fn arrival(&mut self) -> Time {
        self.world.after(0..1_000_000) + SETTLE
    }

    fn lock(&mut self) -> Request {
        let host = self.world.any_host();
        self.lock_on(host)
    }

    fn lock_on(&mut self, host: HostId) -> Request {
        self.keys += 1;
        Request::lock(host, self.keys, Mode::Exclusive)
    }

    /// Where links are cut, it matters by which hosts a call comes.
    fn perhaps_nested(&mut self, request: Request) -> Request {
        let is_nested = self.world.weather.cut && self.world.random.random_bool(0.3);
        Request { via: is_nested.then(|| self.world.any_host()), ..request }
    }

    /// A lock whose holder's root never answers a detector, if there is such a host.
    fn lock_held_in_silence(&mut self, start: Time) -> Option<Request> {
        let birth = self.world.weather.silent.clone().next()?;
        let lock = self.lock();
        let stages = vec![(start, vec![lock]), (start + Duration::from_secs(4), Vec::new())];
        self.world.run(Script { birth, age: start.0, stages, abort_at: None, group: None });
        Some(lock)
    }

    fn run(&mut self, group: Option<usize>, stages: Vec<Stage>) {
        let age = stages[0].0.0 + self.world.random.random_range(0..1_000);
        let birth = self.world.any_host();
        self.world.run(Script { birth, age, stages, abort_at: None, group });
    }
}
