//! What surrounds the hosts: the clock, the dice, the network, and the record that the judges read.

use std::collections::VecDeque;

use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::{
    history::History,
    message::{HOSTS_MAX, HostId, Incarnation, Message, Packet, ToGuardian},
    news::News,
    rules::{Rule, Rules},
    scenario::Scenario,
    workload,
};

pub type Tick = u32;
/// Something happens once in so many tries. Zero is never.
pub type Odds = u32;

/// From this seed on, groups have six replicas and not four.
pub const FIRST_SEED_OF_SIX: u64 = 6_000_000_000;
const DELAY_MAX: usize = 160;

/// Prints one line of a seed's story, if that was asked for.
macro_rules! narrate {
    ($env:expr, $($line:tt)*) => {
        if $env.narrates {
            println!("{:4} {}", $env.now, format_args!($($line)*));
        }
    };
}
pub(super) use narrate;

pub struct Dice(SmallRng);

impl Dice {
    pub fn below(&mut self, bound: usize) -> usize {
        self.0.random_range(0..bound)
    }

    pub fn one_in(&mut self, odds: Odds) -> bool {
        odds != 0 && self.0.random_range(0..odds) == 0
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }

    /// The length of a stall that is long enough for other transactions to run.
    pub fn stall(&mut self) -> Tick {
        self.0.random_range(10..100)
    }
}

pub struct Env {
    pub rules: Rules,
    pub narrates: bool,
    /// The number of replicas in each group.
    pub members: usize,
    pub now: Tick,
    pub dice: Dice,
    pub scenario: Scenario,
    pub history: History,
    /// Until when the link from one host to another loses everything.
    pub cut_until: [[Tick; HOSTS_MAX]; HOSTS_MAX],
    /// The run of each host that a link to it now leads to.
    pub runs: [Incarnation; HOSTS_MAX],
    last_incarnation: Incarnation,
    /// The packets that arrive in each of the coming ticks.
    in_flight: VecDeque<Vec<Packet>>,
}

impl Env {
    pub fn new(seed: u64, rules: Rules, narrates: bool) -> Self {
        let mut dice = Dice(SmallRng::seed_from_u64(seed));
        let members = if seed < FIRST_SEED_OF_SIX { 4 } else { 6 };
        Self {
            rules,
            narrates,
            members,
            now: 0,
            scenario: Scenario::draw(members, &mut dice),
            dice,
            history: History::default(),
            cut_until: Default::default(),
            runs: Default::default(),
            last_incarnation: 0,
            in_flight: vec![Vec::new(); DELAY_MAX].into(),
        }
    }

    pub fn has(&self, rule: Rule) -> bool {
        self.rules.has(rule)
    }

    pub fn new_incarnation(&mut self) -> Incarnation {
        self.last_incarnation += 1;
        self.last_incarnation
    }

    /// Moves the clock, and gives the packets that arrive.
    pub fn advance(&mut self) -> Vec<Packet> {
        self.now += 1;
        self.in_flight.push_back(Vec::new());
        self.in_flight.pop_front().expect("the queue keeps its length")
    }

    pub fn is_cut(&self, from: HostId, to: HostId, message: &Message) -> bool {
        let ended = match message {
            Message::Cancel(call) => Some(call.txn),
            Message::Outcome { txn, .. } => Some(*txn),
            _ => None,
        };
        let is_missed = |txn| self.scenario.hosts[to].misses_ends && workload::is_slow(txn, self);
        self.cut_until[from][to] > self.now || ended.is_some_and(is_missed)
    }

    /// The network loses, delays, reorders and repeats.
    pub fn post(&mut self, to: HostId, news: Option<News>, message: Message) {
        let (packet, network) = (Packet { to, news, message }, self.scenario.network);
        if self.dice.one_in(network.repeat) {
            let delay = self.dice.below(DELAY_MAX);
            self.deliver_after(delay, packet.clone());
        }
        if !self.dice.one_in(network.loss) {
            let delay = if self.dice.one_in(network.stall) {
                self.dice.stall() as usize
            } else {
                self.dice.below(2)
            };
            let lags = to == 0
                && matches!(
                    packet.message,
                    Message::ToGuardian { member: 3, request: ToGuardian::Append { .. }, .. }
                );
            self.deliver_after(delay + if lags { network.guardian_lag } else { 0 }, packet);
        }
    }

    pub fn deliver_after(&mut self, delay: usize, packet: Packet) {
        self.in_flight[delay].push(packet);
    }
}
