//! The standard mix: fresh traffic from a seed.
//!
//! Each host has a random stream of its own for the transactions born there, so a machine makes its
//! share of a large run without making the rest, and the shares add up to the very same trace.

mod bursts;
mod convoys;
mod keys;
mod one_key;
mod shape;

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
};

pub use bursts::Bursts;
pub use convoys::Part;
use keys::Keys;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::{
    history::{Fault, Header, Service, State},
    trace::{FaultLine, Trace, Transaction},
};

/// The settings of the standard mix.
#[derive(Clone, Debug, clap::Args)]
pub struct Workload {
    /// How many hosts
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    pub hosts: u16,
    /// How many services each host runs; every third is volatile
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(1..))]
    pub services: u16,
    /// Service 0 fails over: each host that runs it has the next so many as standbys
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u16).range(..=4))]
    #[arg(conflicts_with_all = ["waits", "cycles"])]
    pub standbys: u16,
    /// Transactions a second, in the whole cluster
    #[arg(long, default_value_t = 1000.0, value_parser = positive)]
    pub rate: f64,
    /// For how long
    #[arg(long, default_value_t = 10.0, value_parser = positive)]
    pub seconds: f64,
    /// The rate rises from nothing over so many first seconds. Hundreds of hosts on one machine need
    /// that, to make their links
    #[arg(long, default_value_t = 0, value_name = "SECONDS")]
    pub ramp: u32,
    /// The same seed gives the same traffic
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Updates a second that the hottest key gets, if the rate allows
    #[arg(long, default_value_t = 50.0, value_parser = positive)]
    pub hottest_rate: f64,
    /// In place of the mix: each transaction updates the same key, and one or two cold ones on other
    /// hosts. All hosts have as many owners
    #[arg(long, conflicts_with_all = ["hottest_rate", "ordered", "serial", "depth"])]
    pub one_hot_key: bool,
    /// Take locks one at a time and in one order, so that no deadlock can form
    #[arg(long)]
    pub ordered: bool,
    /// Make the calls one after another, in no agreed order
    #[arg(long)]
    pub serial: bool,
    /// Send each transaction as one plan, so that all its calls run at once
    #[arg(long, conflicts_with_all = ["ordered", "serial"])]
    pub plans: bool,
    /// The services opt in to early locks, so that a hot key's lock passes from plan to plan before
    /// the commit
    #[arg(long)]
    pub early_locks: bool,
    /// Every owner asks that its transactions be born on this host
    #[arg(long, value_name = "HOST")]
    pub birth_host: Option<u16>,
    /// Nest all calls, in chains of so many; with 8 a transaction is one chain
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..))]
    pub depth: Option<u8>,
    /// Every so many seconds other keys become hot, the hottest on the next host
    #[arg(long, value_name = "SECONDS", value_parser = positive)]
    pub hot_keys_move: Option<f64>,
    /// FACTOR:FOR/EVERY, such as 3:200ms/2s: each period ends with a burst at so many times the rate
    #[arg(long)]
    pub bursts: Option<Bursts>,
    /// The payload that each update stores
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=1 << 26))]
    pub payload_bytes: u32,
    /// The updates are bumps of counters. Only the commands that can play those have a flag for it.
    #[arg(skip)]
    pub counters: bool,
    /// Further tries after an abort
    #[arg(long, default_value_t = 16)]
    pub retries: u32,
    /// Beside the mix, keep so many transactions waiting, in queues of 100. They come in the 6 s
    /// after the ramp, so warm up for that long
    #[arg(long, default_value_t = 0)]
    pub waits: u32,
    /// And from then on, close so many cycles a second, each over 2 to 8 hosts
    #[arg(long, default_value_t = 0)]
    pub cycles: u16,
    /// KIND@AT[+FOR]:HOSTS[/DETAIL], such as kill@5s+3s:0, cut@2s+1s:0-3/one_way,
    /// kill_service@1s+1s:0/2, rollback@5s+1s:0/2s or slow_disk@0s:0,1/5ms
    #[arg(long = "fault", value_name = "FAULT")]
    pub faults: Vec<Fault>,
}

/// Reads a number above zero from a command line.
pub fn positive(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|n: &f64| n.is_finite() && *n > 0.0).ok_or("not a positive number")
}

impl Workload {
    /// The standard mix at this size.
    pub fn new(hosts: u16, services: u16, rate: f64, seconds: f64, seed: u64) -> Self {
        Self {
            hosts,
            services,
            rate,
            seconds,
            seed,
            standbys: 0,
            ramp: 0,
            hottest_rate: 50.0,
            one_hot_key: false,
            ordered: false,
            serial: false,
            plans: false,
            early_locks: false,
            birth_host: None,
            depth: None,
            hot_keys_move: None,
            bursts: None,
            payload_bytes: 0,
            counters: false,
            retries: 16,
            waits: 0,
            cycles: 0,
            faults: Vec::new(),
        }
    }

    /// The first line of its trace.
    pub fn header(&self) -> Header {
        let state = |index| if index % 3 == 2 { State::Volatile } else { State::Recoverable };
        let form = if self.plans { " as plans" } else { "" };
        let mix = if self.one_hot_key { "one hot key" } else { "standard mix" };
        let locks = if self.early_locks { " with early locks" } else { "" };
        let name = format!("{mix}{form}{locks}, {} a second, seed {}", self.rate, self.seed);
        let service = |index| Service {
            standbys: (index == 0 && self.standbys > 0).then_some(self.standbys),
            early_locks: self.early_locks,
            ..Service::new(format!("s{index}"), state(index))
        };
        Header::new(name, self.hosts, (0..self.services).map(service).collect())
    }

    /// The host that a cell goes by, if it was drawn on this one.
    fn home(&self, host: u16, service: u16) -> u16 {
        if service == 0 { host - host % (self.standbys + 1) } else { host }
    }

    /// How often the hot keys have moved by then.
    fn moves_by(&self, at_us: u64) -> u64 {
        self.hot_keys_move.map_or(0, |seconds| (at_us as f64 / 1e6 / seconds) as u64)
    }

    /// Every transaction, in order of time.
    pub fn transactions(&self) -> Transactions {
        self.transactions_from(0..self.hosts)
    }

    /// The transactions that are born on `hosts`, in order of time.
    pub fn transactions_from(&self, hosts: impl IntoIterator<Item = u16>) -> Transactions {
        let keys = Keys::new(self);
        let share_of = |host| match self.one_hot_key {
            true => 1.0 / f64::from(self.hosts),
            false => keys.share_of(host),
        };
        let birthplace = |host| Birthplace {
            host,
            rng: SmallRng::seed_from_u64(self.seed.rotate_left(32) ^ u64::from(host)),
            gap_us_mean: 1e6 / (self.rate * share_of(host)),
            ramp_us: f64::from(self.ramp) * 1e6,
            bursts: self.bursts,
            at_us: 0.0,
            born: 0,
        };
        let mut birthplaces: Vec<_> = hosts.into_iter().map(birthplace).collect();
        let first = birthplaces.iter_mut().map(Birthplace::advance);
        let due = first.zip(0..).map(Reverse).collect();
        let mut built = VecDeque::from(convoys::transactions(self));
        built.retain(|it| birthplaces.iter().any(|place| place.host == it.from));
        Transactions { workload: self.clone(), keys, birthplaces, due, built }
    }

    /// Its trace.
    pub fn trace(&self) -> Trace<Transactions> {
        self.trace_from(0..self.hosts)
    }

    /// Its trace, with only the transactions that are born on `hosts`.
    pub fn trace_from(&self, hosts: impl IntoIterator<Item = u16>) -> Trace<Transactions> {
        let mut faults: Vec<_> = self.faults.iter().cloned().map(FaultLine::from).collect();
        faults.sort_by_key(|line| line.fault.at_us);
        Trace { header: self.header(), faults, transactions: self.transactions_from(hosts) }
    }
}

/// The transactions of some hosts, made as they are asked for.
pub struct Transactions {
    workload: Workload,
    keys: Keys,
    birthplaces: Vec<Birthplace>,
    /// When each birthplace, by its index, has its next transaction.
    due: BinaryHeap<Reverse<(u64, usize)>>,
    /// The members of convoys and cycles.
    built: VecDeque<Transaction>,
}

/// One host's Poisson process.
struct Birthplace {
    host: u16,
    rng: SmallRng,
    gap_us_mean: f64,
    ramp_us: f64,
    bursts: Option<Bursts>,
    at_us: f64,
    born: u64,
}

impl Birthplace {
    /// Draws arrivals at the highest rate, and drops some wherever the rate is lower.
    fn advance(&mut self) -> u64 {
        let gap_us_mean = self.gap_us_mean / self.bursts.map_or(1.0, Bursts::factor);
        loop {
            self.at_us -= gap_us_mean * (1.0 - self.rng.random::<f64>()).ln();
            let ramp = if self.at_us < self.ramp_us { self.at_us / self.ramp_us } else { 1.0 };
            let kept = ramp * self.bursts.map_or(1.0, |it| it.share_of_peak(self.at_us as u64));
            if kept >= 1.0 || self.rng.random_bool(kept) {
                return self.at_us as u64;
            }
        }
    }
}

impl Iterator for Transactions {
    type Item = Transaction;

    fn next(&mut self) -> Option<Transaction> {
        let mut earliest = self.due.peek_mut()?;
        let Reverse((at_us, index)) = *earliest;
        if at_us as f64 >= self.workload.seconds * 1e6
            || self.built.front().is_some_and(|built| built.at_us < at_us)
        {
            return self.built.pop_front();
        }
        let place = &mut self.birthplaces[index];
        let id = place.born * u64::from(self.workload.hosts) + u64::from(place.host);
        let steps = match self.workload.one_hot_key {
            true => one_key::draw(&self.workload, at_us, &mut place.rng),
            false => shape::draw(&self.workload, &self.keys, place.host, at_us, &mut place.rng),
        };
        place.born += 1;
        *earliest = Reverse((place.advance(), index));
        let Workload { retries, plans: plan, birth_host: birth, .. } = self.workload;
        Some(Transaction { retries, plan, birth, ..Transaction::new(id, at_us, place.host, steps) })
    }
}

#[cfg(test)]
mod tests;
