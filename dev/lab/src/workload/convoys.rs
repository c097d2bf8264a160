//! Waits and cycles that are built on purpose, beside the standard mix.
//!
//! Queues of waiters build up on hot cells. The holder of each waits in the next queue, and the last
//! holder of such a chain sleeps until the load is over. So nothing moves, no cycle forms, and the
//! detectors must keep making sure of that, while they find the real cycles that close elsewhere.

use std::ops::Range;

use compact_str::format_compact;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::index};

use super::Workload;
use crate::trace::{Op, Step, Transaction};

/// From the end of the ramp: when the waiters come, and when all have.
const ARRIVALS_US: Range<u64> = 1_500_000..5_000_000;
const BUILT_US: u64 = 6_000_000;
const QUEUE_LENGTH: u64 = 100;
const CHAIN_LENGTH: u64 = 10;
const DRAIN_MS: u32 = 120_000;

/// For this long the members of a cycle keep their first cells before they ask for each other's.
const CYCLE_PAUSE_US: u64 = 300_000;
const CYCLE_LENGTH_MAX: u64 = 8;

/// Above every id of the standard mix. Each cycle has [`CYCLE_LENGTH_MAX`] ids.
const CONVOY_ID_FIRST: u64 = 1 << 48;
const CYCLE_ID_FIRST: u64 = 1 << 49;

/// What a transaction is there for.
#[derive(Clone, Copy, PartialEq)]
pub enum Part {
    /// The standard mix.
    Mix,
    /// It waits in a long queue, or heads one.
    Convoy,
    /// With a number that its members share.
    Cycle(u64),
}

impl Part {
    /// That of the transaction with this id.
    pub fn of(id: u64) -> Self {
        match id {
            CYCLE_ID_FIRST.. => Self::Cycle(id / CYCLE_LENGTH_MAX),
            CONVOY_ID_FIRST.. => Self::Convoy,
            _ => Self::Mix,
        }
    }
}

impl Workload {
    /// If it has convoys or cycles: the time in which all the convoys stand, and the cycles close.
    pub fn convoys_us(&self) -> Option<Range<u64>> {
        let built_us = u64::from(self.ramp) * 1_000_000 + BUILT_US;
        (self.waits > 0 || self.cycles > 0).then_some(built_us..(self.seconds * 1e6) as u64)
    }
}

/// Those of the whole cluster, in order of time.
pub(super) fn transactions(workload: &Workload) -> Vec<Transaction> {
    let Some(Range { start, end }) = workload.convoys_us() else { return Vec::new() };
    let (mut rng, mut all) = (SmallRng::seed_from_u64(workload.seed), Vec::new());
    let life_us = start - BUILT_US..end.max(start) + CYCLE_PAUSE_US;
    for queue in 0..u64::from(workload.waits).div_ceil(QUEUE_LENGTH) {
        all.extend(convoy(workload.hosts, queue, &life_us, &mut rng));
    }
    let rate = u64::from(workload.cycles);
    for nth in 0..end.saturating_sub(start) * rate / 1_000_000 {
        let at_us = start - CYCLE_PAUSE_US + nth * 1_000_000 / rate;
        all.extend(cycle(workload.hosts, nth, at_us, &mut rng));
    }
    all.sort_by_key(|transaction| transaction.at_us);
    all
}

fn add(host: u16, name: &str, number: u64) -> Step {
    Step::Op(Op { host, key: format_compact!("{name}-{number}"), delta: Some(1), ..Op::default() })
}

fn convoy(hosts: u16, queue: u64, life_us: &Range<u64>, rng: &mut SmallRng) -> Vec<Transaction> {
    let hot = |queue| add((queue % u64::from(hosts)) as u16, "hot", queue);
    let length_us = life_us.end - life_us.start;
    let member = |nth| {
        let arrival_us = rng.random_range(ARRIVALS_US);
        let (after_us, steps) = match (nth, queue % CHAIN_LENGTH) {
            (0, 0) => (0, vec![hot(queue), Step::Sleep { us: length_us }]),
            (0, _) => (0, vec![hot(queue), Step::Sleep { us: arrival_us }, hot(queue - 1)]),
            _ => (arrival_us, vec![hot(queue)]),
        };
        let id = CONVOY_ID_FIRST + queue * (QUEUE_LENGTH + 1) + nth;
        let (at_us, birth) = (life_us.start + after_us, rng.random_range(0..hosts));
        let timeout_ms = (length_us / 1000) as u32 + DRAIN_MS;
        Transaction { timeout_ms, ..Transaction::new(id, at_us, birth, steps) }
    };
    (0..=QUEUE_LENGTH).map(member).collect()
}

fn cycle(hosts: u16, nth: u64, at_us: u64, rng: &mut SmallRng) -> Vec<Transaction> {
    let length = (2 + nth % (CYCLE_LENGTH_MAX - 1)).min(hosts.into()) as usize;
    let places = index::sample(rng, hosts.into(), length).into_vec();
    let cell = |member: usize| add(places[member % length] as u16, "cycle", nth);
    let member = |member| {
        let id = CYCLE_ID_FIRST + nth * CYCLE_LENGTH_MAX + member as u64;
        let steps = vec![cell(member), Step::Sleep { us: CYCLE_PAUSE_US }, cell(member + 1)];
        Transaction::new(id, at_us, rng.random_range(0..hosts), steps)
    };
    (0..length).map(member).collect()
}
