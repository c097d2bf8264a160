//! Small, crowded clusters in which commits, aborts, withdrawn requests, restarts and a bad network
//! all race the detector.

use std::{collections::BTreeMap, time::Duration};

use amalgam::locks::{Blockers, Mode};
use amalgam_core::Time;
use amalgam_wire::TxnId;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use super::{
    script::{Request, Script, ServerId, Want},
    truth::{Stuck, TrueWait},
    world::{Event, Weather, World},
};

const CLIENTS: usize = 24;
const LOAD: Duration = Duration::from_secs(8);
const DRAIN: Duration = Duration::from_secs(30);
const TICK: Duration = Duration::from_millis(5);
const TICKS_PER_SAMPLE: u64 = 10;

/// What came of some races.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Races {
    /// Transactions that were aborted for a deadlock.
    pub victims: u64,
    /// Those whose cycle never existed at any one instant.
    pub false_victims: u64,
    /// Accusations that a confirmation turned down.
    pub refuted: u64,
    /// The longest that any one deadlock was seen to stand, sampled every 50 ms.
    pub longest_deadlock: Duration,
    /// Transactions that never ended.
    pub stranded: usize,
}

impl Races {
    /// Both together.
    pub fn and(self, other: Self) -> Self {
        Self {
            victims: self.victims + other.victims,
            false_victims: self.false_victims + other.false_victims,
            refuted: self.refuted + other.refuted,
            longest_deadlock: self.longest_deadlock.max(other.longest_deadlock),
            stranded: self.stranded + other.stranded,
        }
    }
}

/// Runs one cluster. With `forged`, the network answers yes to every question of a confirmation.
pub fn race(seed: u64, forged: bool) -> Races {
    run(seed, |it| it.forged = forged, request)
}

/// Runs the same cluster with no links but those that calls use, so that letters take detours.
pub fn race_beside_cuts(seed: u64) -> Races {
    run(seed, |it| it.cut = true, request)
}

/// The same during a slow start, when sweeps are rarer and repeat less.
#[cfg(test)]
pub(super) fn race_beside_cuts_in_a_lull(seed: u64) -> Races {
    run(seed, |it| (it.cut, it.lull) = (true, Some(Duration::from_millis(500))), request)
}

/// The same as [`race`], during an upgrade from 0.3.0. With `cut`, its hosts also relay.
#[cfg(test)]
pub(super) fn race_in_a_mixed_fleet(seed: u64, cut: bool) -> Races {
    run(seed, |it| (it.cut, it.outdated) = (cut, 0..1 + seed as u32 % 3), request)
}

/// The same as [`race`], with half of the requests for locks being to add to a counter.
#[cfg(test)]
pub(super) fn race_with_adders(seed: u64) -> Races {
    run(
        seed,
        |_| {},
        |world, key| {
            let mut request = request(world, key);
            if let Want::Lock(_, mode) = &mut request.want {
                *mode =
                    [Mode::Add, Mode::Add, Mode::Shared, *mode][world.random.random_range(0..4)];
            }
            request
        },
    )
}

/// Draws a request for a key.
type Draw = fn(&mut World, u64) -> Request;

fn run(seed: u64, change: impl FnOnce(&mut Weather), request: Draw) -> Races {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut one_of = |choices: &[u64]| *choices.choose(&mut random).unwrap_or(&1);
    let mut weather = Weather {
        one_way_us: 50..one_of(&[200, 1_000, 4_000]),
        local_us: 10..one_of(&[100, 2_000]),
        release_us: 50..one_of(&[1_000, 20_000]),
        mishap: one_of(&[0, 1, 5]) as f64 / 100.0,
        skew: Duration::from_secs([0, 1, 3600][seed as usize % 3]),
        ..Weather::calm(0)
    };
    change(&mut weather);
    let (hosts, keys) = (one_of(&[1, 2, 3, 5, 8]), one_of(&[16, 32, 64]));
    let mut world = World::new(hosts as u32, weather, seed);
    for _ in 0..one_of(&[0, 2, 16]) {
        let (at, host) = (world.after(0..LOAD.as_micros() as u64), world.any_host());
        world.schedule(at, Event::Restart(host));
    }
    let mut watch = Watch::default();
    for tick in 0.. {
        let active = world.txns.active().len();
        if world.now < Time(0) + LOAD {
            for _ in active..CLIENTS {
                let script = script(&mut world, keys, request);
                world.run(script);
            }
        } else if active == 0 || world.now > Time(0) + LOAD + DRAIN {
            break;
        }
        world.run_until(world.now + TICK);
        if tick % TICKS_PER_SAMPLE == 0 {
            watch.sample(&world);
        }
    }
    let victims = &world.txns.victims;
    Races {
        victims: victims.len() as u64,
        false_victims: victims.iter().filter(|victim| !victim.rightful).count() as u64,
        refuted: world.count("confirmations_refuted"),
        longest_deadlock: watch.longest,
        stranded: world.txns.active().len(),
    }
}

fn script(world: &mut World, keys: u64, request: Draw) -> Script {
    let begin = world.after(0..TICK.as_micros() as u64);
    let mut last_key = world.random.random_range(0..keys);
    let mut stages = Vec::new();
    for _ in 0..world.random.random_range(2..=4) {
        let at_once = if world.random.random_bool(0.25) { 2 } else { 1 };
        let requests = (0..at_once).map(|_| {
            if world.random.random_bool(0.85) {
                last_key = world.random.random_range(0..keys);
            }
            request(world, last_key)
        });
        stages.push((begin, requests.collect()));
    }
    let abort_at = world.random.random_bool(0.4).then(|| world.after(5_000..60_000));
    // Some are retries, and some come from hosts whose clocks are off.
    let age = world.now.0.saturating_sub(world.random.random_range(0..1_200_000));
    Script { birth: world.any_host(), age, stages, abort_at, group: None }
}

fn request(world: &mut World, key: u64) -> Request {
    let mode = if world.random.random_bool(0.35) { Mode::Shared } else { Mode::Exclusive };
    let mut request = Request::lock((key / 2 % world.hosts.len() as u64) as u32, key, mode);
    if key == 0 {
        request.want = Want::Slot;
    }
    request.via = world.random.random_bool(0.2).then(|| world.any_host());
    let patience = Duration::from_micros(world.random.random_range(2_000..20_000));
    request.give_up_after = world.random.random_bool(0.1).then_some(patience);
    request
}

/// Times deadlocks: one has lasted as long as the youngest of its edges.
#[derive(Default)]
struct Watch {
    first_seen: BTreeMap<(TxnId, ServerId, TxnId), Time>,
    longest: Duration,
}

impl Watch {
    fn sample(&mut self, world: &World) {
        let stuck = Stuck::among(world.txns.active(), |txn| world.true_waits(txn));
        let edges = stuck.waits().flat_map(|(txn, wait)| {
            wait.blockers().iter().map(move |&blocker| (txn, wait.server, blocker))
        });
        let since = |edge| (edge, self.first_seen.get(&edge).copied().unwrap_or(world.now));
        self.first_seen = edges.map(since).collect();
        loop {
            let longer = self.longest + TICK * TICKS_PER_SAMPLE as u32;
            let old_waits = |txn| {
                let waits = world.true_waits(txn).into_iter();
                waits
                    .filter_map(|wait| self.part_older_than(longer, world.now, txn, wait))
                    .collect()
            };
            if Stuck::among(world.txns.active(), old_waits).is_empty() {
                return;
            }
            self.longest = longer;
        }
    }

    fn part_older_than(
        &self,
        age: Duration,
        now: Time,
        txn: TxnId,
        mut wait: TrueWait,
    ) -> Option<TrueWait> {
        let is_old = |&blocker: &TxnId| {
            self.first_seen
                .get(&(txn, wait.server, blocker))
                .is_some_and(|&at| now.since(at) >= age)
        };
        match &mut wait.blockers {
            Blockers::All(txns) => txns.retain(is_old),
            Blockers::Any(txns) => txns.iter().all(is_old).then_some(())?,
        }
        Some(wait)
    }
}
