//! The steps of one transaction of the standard mix.

use compact_str::format_compact;
use rand::{Rng, rngs::SmallRng, seq::SliceRandom};

use super::{Workload, keys::Keys};
use crate::trace::{Op, Step};

pub const UPDATE_SHARE: f64 = 0.7;
pub const SERVERS_MEAN: f64 = 5.5;
const NESTED_SHARE: f64 = 0.2;
const STAGES_MAX: usize = 3;

/// For 3 to 8 servers, the numbers of hosts to draw from. There are never more hosts than servers, yet
/// 2 to 5 come up equally often, so the means are 5.5 servers and 3.5 hosts.
const SIZES: [(usize, [usize; 4]); 6] = [
    (3, [2, 2, 3, 3]),
    (4, [2, 3, 4, 4]),
    (5, [2, 4, 5, 5]),
    (6, [3, 4, 5, 5]),
    (7, [2, 3, 4, 5]),
    (8, [2, 3, 4, 5]),
];

pub fn draw(
    workload: &Workload,
    keys: &Keys,
    birth: u16,
    at_us: u64,
    rng: &mut SmallRng,
) -> Vec<Step> {
    let mut ops = draw_ops(workload, keys, birth, workload.moves_by(at_us), rng);
    match workload.ordered {
        true => ops.sort_by_key(|op| (op.host, op.service, op.key.clone())),
        false => ops.shuffle(rng),
    }
    if let Some(depth) = workload.depth {
        ops = ops.chunks(depth.into()).map(chain).collect();
    } else if ops.len() > 1 && rng.random_bool(NESTED_SHARE) {
        let caller = rng.random_range(0..ops.len() - 1);
        let callee = ops.remove(caller + 1);
        ops[caller].then.push(Step::Op(callee));
    }
    let calls = ops.into_iter().map(Step::Op).collect();
    // Calls that run at once take their locks in no order, whatever order they are sent in.
    if workload.ordered || workload.serial { calls } else { in_stages(calls, rng) }
}

/// The first of some operations, whose service makes the second, and so on.
fn chain(ops: &[Op]) -> Op {
    let then = if ops.len() > 1 { vec![Step::Op(chain(&ops[1..]))] } else { Vec::new() };
    Op { then, ..ops[0].clone() }
}

/// The host of each server that a transaction touches. A small cluster gives what it has.
fn draw_hosts(workload: &Workload, keys: &Keys, birth: u16, rng: &mut SmallRng) -> Vec<u16> {
    let services = workload.services as usize;
    let (servers, host_counts) = SIZES[rng.random_range(0..SIZES.len())];
    let hosts = host_counts[rng.random_range(0..host_counts.len())]
        .max(servers.div_ceil(services))
        .min(workload.hosts.min(5) as usize);
    let mut drawn = Vec::with_capacity(servers);
    drawn.push(birth);
    while drawn.len() < hosts {
        let host = keys.draw_host(rng);
        if !drawn.contains(&host) {
            drawn.push(host);
        }
    }
    while drawn.len() < servers.min(hosts * services) {
        let host = drawn[rng.random_range(0..hosts)];
        if drawn.iter().filter(|&&other| other == host).count() < services {
            drawn.push(host);
        }
    }
    drawn
}

/// A host, a service and a key's rank for each server that a transaction touches.
pub fn draw_cells(
    workload: &Workload,
    keys: &Keys,
    birth: u16,
    rng: &mut SmallRng,
) -> Vec<(u16, u16, u64)> {
    let hosts = draw_hosts(workload, keys, birth, rng);
    let mut cells = Vec::<(u16, u16, u64)>::with_capacity(hosts.len());
    while let Some(&host) = hosts.get(cells.len()) {
        let (service, rank) = keys.draw_key(host, rng);
        if cells.iter().all(|other| (other.0, other.1) != (host, service)) {
            cells.push((host, service, rank));
        }
    }
    cells
}

/// With each move of the hot keys, every host takes the place of the one before it, with new keys.
fn draw_ops(
    workload: &Workload,
    keys: &Keys,
    birth: u16,
    moves: u64,
    rng: &mut SmallRng,
) -> Vec<Op> {
    let hosts = u64::from(workload.hosts);
    let shifted = |host: u16, by: u64| ((u64::from(host) + by) % hosts) as u16;
    let cells = draw_cells(workload, keys, shifted(birth, hosts - moves % hosts), rng);
    let op = |(host, service, rank)| {
        let key = if moves == 0 {
            format_compact!("k{rank}")
        } else {
            format_compact!("k{rank}.{moves}")
        };
        let delta = rng.random_bool(UPDATE_SHARE).then(|| rng.random_range(-9..=9));
        let bytes = if delta.is_some() { workload.payload_bytes } else { 0 };
        let is_bump = workload.counters && delta.is_some();
        let host = workload.home(shifted(host, moves), service);
        Op { host, service, key, delta, is_bump, bytes, ..Op::default() }
    };
    cells.into_iter().map(op).collect()
}

/// Splits the calls into stages that run one after the other, each with its calls at once.
fn in_stages(mut calls: Vec<Step>, rng: &mut SmallRng) -> Vec<Step> {
    let mut sizes = vec![1; rng.random_range(1..=STAGES_MAX.min(calls.len()))];
    for _ in sizes.len()..calls.len() {
        let stage = rng.random_range(0..sizes.len());
        sizes[stage] += 1;
    }
    let stage = |size| match size {
        1 => calls.remove(0),
        _ => Step::All(calls.drain(..size).collect()),
    };
    sizes.into_iter().map(stage).collect()
}
