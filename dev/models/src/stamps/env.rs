//! Chance, time and the network. Each seed also chooses what kind of run it is.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::{
    Rule,
    judge::Judge,
    message::{Entry, HostId, Id, Message, Timer},
    stories::Target,
};

pub type Time = u64;

/// The host whose machine is rolled back.
pub const FORKED: HostId = 0;
/// Its histories, as bits.
pub const FIRST: u8 = 0b01;
pub const SECOND: u8 = 0b10;

#[derive(Debug)]
pub enum Event {
    Message(HostId, Message),
    Timer(HostId, Timer),
    /// A host's log reaches its guardians.
    Append(HostId, Vec<Entry>),
    Restart(HostId),
    Snapshot,
    RollBack,
}

/// Mixes are rare, and each kind is likelier in some kinds of run.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub hosts: usize,
    pub servers: usize,
    pub servers_share_locks: bool,
    pub rows: u8,
    pub transactions: u32,
    /// They begin within this time.
    pub span: Time,
    pub stall_chance: f64,
    pub nested_chance: f64,
    pub parallel_chance: f64,
    pub prepare_chance: f64,
    pub abort_chance: f64,
    pub early_chance: f64,
    pub restarts: u32,
}

impl Shape {
    pub const CALM: Self = Self {
        hosts: 4,
        servers: 2,
        servers_share_locks: false,
        rows: 2,
        transactions: 0,
        span: 600,
        stall_chance: 0.0,
        nested_chance: 0.0,
        parallel_chance: 0.0,
        prepare_chance: 0.0,
        abort_chance: 0.0,
        early_chance: 0.0,
        restarts: 0,
    };

    fn draw(rng: &mut SmallRng) -> Self {
        let mut one_of = |choices: [u32; 4]| choices[rng.random_range(0..4)];
        let chance = |percent: u32| f64::from(percent) / 100.0;
        Self {
            hosts: one_of([2, 2, 3, 3]) as usize,
            servers: one_of([1, 1, 1, 2]) as usize,
            servers_share_locks: one_of([0, 1, 1, 1]) == 1,
            rows: one_of([1, 2, 2, 3]) as u8,
            transactions: one_of([3, 4, 6, 8]),
            span: one_of([150, 300, 500, 800]).into(),
            stall_chance: chance(one_of([1, 3, 6, 12])),
            nested_chance: chance(one_of([0, 10, 20, 35])),
            parallel_chance: chance(one_of([0, 0, 20, 50])),
            prepare_chance: chance(one_of([0, 0, 50, 100])),
            abort_chance: chance(one_of([0, 0, 15, 40])),
            early_chance: chance(one_of([0, 0, 0, 100])),
            restarts: one_of([0, 0, 0, 12]),
        }
    }
}

pub struct Env {
    pub rng: SmallRng,
    pub shape: Shape,
    pub now: Time,
    pub judge: Judge,
    /// The bit of the history that [`FORKED`] is in, or 0 before its snapshot.
    pub history: u8,
    pub events: BTreeMap<(Time, Id), Event>,
    without: Option<Rule>,
    last_id: Id,
}

impl Env {
    pub fn new(seed: u64, shape: Option<Shape>, without: Option<Rule>) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let shape = shape.unwrap_or_else(|| Shape::draw(&mut rng));
        let (judge, events) = Default::default();
        Self { rng, shape, now: 0, judge, history: 0, events, without, last_id: 0 }
    }

    /// For a call that no story has written out.
    pub fn draw_target(&mut self) -> Target {
        let host = self.rng.random_range(0..self.shape.hosts);
        Target {
            host,
            server: self.rng.random_range(0..self.shape.servers),
            delay: 0,
            script: None,
        }
    }

    pub fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    pub fn chance(&mut self, chance: f64) -> bool {
        self.rng.random_bool(chance)
    }

    pub fn next_id(&mut self) -> Id {
        self.last_id += 1;
        self.last_id
    }

    pub fn history_of(&self, host: HostId) -> u8 {
        if host == FORKED { self.history } else { 0 }
    }

    pub fn send(&mut self, to: HostId, message: Message) {
        self.soon(Event::Message(to, message));
    }

    /// Now and then it is late enough for whole transactions to pass it.
    pub fn soon(&mut self, event: Event) {
        let longest = if self.chance(self.shape.stall_chance) { self.shape.span } else { 6 };
        self.within(longest, event);
    }

    pub fn within(&mut self, longest: Time, event: Event) {
        let delay = self.rng.random_range(1..=longest);
        self.after(delay, event);
    }

    pub fn after(&mut self, delay: Time, event: Event) {
        let id = self.next_id();
        self.events.insert((self.now + delay, id), event);
    }
}
