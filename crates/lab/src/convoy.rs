//! What long convoys cost the others, and how soon a deadlock amid them is broken, measured with a trace.
//!
//! Beside the standard mix, queues of waiters build up on hot cells. The holder of each waits in the
//! next queue, and the last holder of such a chain sleeps until the run is over. So nothing moves, no
//! cycle forms, and the detectors must keep making sure of that.

use std::collections::BTreeMap;

use compact_str::format_compact;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::index};

use crate::{
    history::{Attempt, History, Reason},
    report::{Latency, NEVER},
    trace::{Op, Step, Trace, Transaction},
    workload::Workload,
};

/// The queues are built by then, and the measurement begins.
pub const BUILT_US: u64 = 6_000_000;
const ARRIVALS_US: std::ops::Range<u64> = 1_500_000..5_000_000;
const QUEUE_LENGTH: u64 = 100;
const CHAIN_LENGTH: u64 = 10;
const DRAIN_MS: u32 = 120_000;

/// For this long the members of a cycle keep their first cells before they ask for each other's.
const CYCLE_PAUSE_US: u64 = 300_000;
const CYCLE_LENGTH_MAX: u64 = 8;

/// Above every id of the standard mix. Each cycle has [`CYCLE_LENGTH_MAX`] ids.
const CONVOY_ID_FIRST: u64 = 1 << 48;
const CYCLE_ID_FIRST: u64 = 1 << 49;

/// The standard mix for its time after [`BUILT_US`], with this many waiters and cycles of 2 to 8 hosts.
pub fn trace(workload: &Workload, waits: u64, cycles: u64) -> Trace {
    let timed_us = (workload.seconds * 1e6) as u64;
    let seconds = (BUILT_US + timed_us) as f64 / 1e6;
    let mut trace = Workload { seconds, ..workload.clone() }.trace().collect();
    let mut rng = SmallRng::seed_from_u64(workload.seed);
    let release_us = BUILT_US + timed_us + CYCLE_PAUSE_US;
    for queue in 0..waits / QUEUE_LENGTH {
        trace.transactions.extend(convoy(workload.hosts, queue, release_us, &mut rng));
    }
    for nth in 0..cycles {
        let at_us = BUILT_US - CYCLE_PAUSE_US + timed_us * nth / cycles;
        trace.transactions.extend(cycle(workload.hosts, nth, at_us, &mut rng));
    }
    trace.transactions.sort_by_key(|transaction| transaction.at_us);
    trace
}

fn add(host: u16, name: &str, number: u64) -> Step {
    Step::Op(Op { host, key: format_compact!("{name}-{number}"), delta: Some(1), ..Op::default() })
}

fn convoy(hosts: u16, queue: u64, until_us: u64, rng: &mut SmallRng) -> Vec<Transaction> {
    let hot = |queue| add((queue % u64::from(hosts)) as u16, "hot", queue);
    let member = |nth| {
        let arrival_us = rng.random_range(ARRIVALS_US);
        let (at_us, steps) = match (nth, queue % CHAIN_LENGTH) {
            (0, 0) => (0, vec![hot(queue), Step::Sleep { us: until_us }]),
            (0, _) => (0, vec![hot(queue), Step::Sleep { us: arrival_us }, hot(queue - 1)]),
            _ => (arrival_us, vec![hot(queue)]),
        };
        let id = CONVOY_ID_FIRST + queue * (QUEUE_LENGTH + 1) + nth;
        let transaction = Transaction::new(id, at_us, rng.random_range(0..hosts), steps);
        Transaction { timeout_ms: (until_us / 1000) as u32 + DRAIN_MS, ..transaction }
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

/// What the history of a [`trace`] shows.
#[derive(Clone, Debug)]
pub struct Cost {
    /// Of the standard mix, from due to committed.
    pub others: Latency,
    /// Members of convoys that did not commit.
    pub convoys_aborted: usize,
    /// For each cycle, from its closing request until its victim's owner was told.
    pub cycles: Latency,
    /// Of those cycles.
    pub victims: usize,
}

/// Reads the history of a [`trace`].
pub fn cost(history: &History) -> Cost {
    let (mut others, mut cycles) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
    let mut convoys_aborted = 0;
    for attempt in &history.attempts {
        match attempt.id {
            CYCLE_ID_FIRST.. => {
                cycles.entry(attempt.id / CYCLE_LENGTH_MAX).or_default().push(attempt)
            }
            CONVOY_ID_FIRST.. => convoys_aborted += usize::from(attempt.committed_us().is_none()),
            _ if attempt.due_us >= BUILT_US => {
                let took_us = attempt.committed_us().map_or(NEVER, |us| us - attempt.due_us);
                let best_us = others.entry(attempt.id).or_insert(NEVER);
                *best_us = took_us.min(*best_us);
            }
            _ => {}
        }
    }
    let is_victim = |attempt: &&&Attempt| attempt.reason == Some(Reason::Deadlock);
    let broken_after_us = |members: &Vec<&Attempt>| {
        let closed_us = members.iter().flat_map(|it| &it.ops).map(|op| op.sent_us).max()?;
        Some(members.iter().find(is_victim)?.end_us.saturating_sub(closed_us))
    };
    Cost {
        others: others.into_values().collect(),
        convoys_aborted,
        cycles: cycles.values().map(|members| broken_after_us(members).unwrap_or(NEVER)).collect(),
        victims: cycles.values().flatten().filter(is_victim).count(),
    }
}
