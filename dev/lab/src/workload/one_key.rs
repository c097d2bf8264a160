//! The steps of a transaction of a flash sale: it updates the one hot key, and one or two cold ones on other hosts.

use compact_str::format_compact;
use rand::{Rng, rngs::SmallRng, seq::index};

use super::Workload;
use crate::trace::{Op, Step};

const COLD_KEYS: u64 = 100_000_000;

/// The hot key is in service 0, of host 0 until it moves. An owner that sends no plan makes that call last.
pub fn draw(workload: &Workload, at_us: u64, rng: &mut SmallRng) -> Vec<Step> {
    let (moves, hosts) = (workload.moves_by(at_us), usize::from(workload.hosts));
    let hot_host = moves as usize % hosts;
    let update = |host: usize, service, key, rng: &mut SmallRng| {
        Step::Op(Op {
            host: workload.home(host as u16, service),
            service,
            key,
            delta: Some(rng.random_range(-9..=9)),
            is_bump: workload.counters,
            bytes: workload.payload_bytes,
            ..Op::default()
        })
    };
    let cold_count = rng.random_range(1..=2).min(hosts - 1);
    let mut cold = Vec::with_capacity(cold_count);
    for distance in index::sample(rng, hosts - 1, cold_count) {
        let service = rng.random_range(0..workload.services);
        let key = format_compact!("k{}", rng.random_range(0..COLD_KEYS));
        cold.push(update((hot_host + 1 + distance) % hosts, service, key, rng));
    }
    let cold = if cold.len() > 1 { Some(Step::All(cold)) } else { cold.pop() };
    cold.into_iter().chain([update(hot_host, 0, format_compact!("hot{moves}"), rng)]).collect()
}
