//! Each function builds some shapes, runs them and measures what the detectors did.

use std::time::Duration;

use amalgam_core::Time;

use super::{
    shapes::{Closing, Stagehand},
    world::{Cost, Weather},
};

/// One way, within a site and across the large fleet.
const NEAR_US: u64 = 250;
const FAR_US: u64 = 2_000;

const BETWEEN_CYCLES: Duration = Duration::from_millis(5);

const AFTERMATH: Duration = Duration::from_secs(3);

/// How much longer the survivors may take to end, one after another.
const DRAIN: Duration = Duration::from_secs(60);

/// What the detectors made of some shapes.
#[derive(Clone, Debug)]
pub struct Measured {
    /// For each cycle, flower or knot, from its closing request to its last victim; sorted.
    pub broken_after: Vec<Duration>,
    /// Those with no victim, or with members that never ended.
    pub unbroken: usize,
    /// All victims, wanted or not.
    pub victims: usize,
    /// Those whose cycle was not real.
    pub false_victims: usize,
    /// Until a little after the last shape closed.
    pub cost: Cost,
}

impl Measured {
    /// The time within which this share of the shapes was broken.
    pub fn broken_within(&self, share: f64) -> Duration {
        let rank = (self.broken_after.len() as f64 * share).ceil() as usize;
        self.broken_after.get(rank.saturating_sub(1)).copied().unwrap_or_default()
    }

    /// The mean number of victims for a shape.
    pub fn victims_each(&self) -> f64 {
        self.victims as f64 / self.broken_after.len().max(1) as f64
    }

    fn after_the_last_cycle(stage: Stagehand) -> Self {
        let last = stage.closed_at.iter().copied().max().unwrap_or_default();
        Self::at(last + AFTERMATH, stage)
    }

    fn at(end: Time, Stagehand { mut world, closed_at, .. }: Stagehand) -> Self {
        world.run_until(end);
        let cost = world.cost();
        while world.txns.unfinished_groups().next().is_some() && world.now < end + DRAIN {
            world.run_until(world.now + AFTERMATH);
        }
        let victims = &world.txns.victims;
        let mut broken_after = vec![None; closed_at.len()];
        for (victim, group) in victims.iter().filter_map(|victim| Some((victim, victim.group?))) {
            broken_after[group] = Some(victim.at.since(closed_at[group]));
        }
        world.txns.unfinished_groups().for_each(|group| broken_after[group] = None);
        let mut broken_after: Vec<_> = broken_after.into_iter().flatten().collect();
        broken_after.sort_unstable();
        Self {
            unbroken: closed_at.len() - broken_after.len(),
            broken_after,
            victims: victims.len(),
            false_victims: victims.iter().filter(|victim| !victim.rightful).count(),
            cost,
        }
    }
}

/// Cycles over 2 to 8 of 40 hosts amid `waits` others. A fifth pass through a queue of 50.
pub fn cycles_amid_convoys(seed: u64, cycles: u32, waits: usize) -> Measured {
    let mut stage = Stagehand::new(40, Weather::calm(NEAR_US), seed);
    stage.convoys(waits, 100, 10);
    add_cycles(&mut stage, cycles);
    Measured::after_the_last_cycle(stage)
}

/// Cycles of 2 to 4 that pass through the middle of a queue, and not through its holder.
pub fn buried_cycles(seed: u64, cycles: u32) -> Measured {
    let mut stage = Stagehand::new(40, Weather::calm(NEAR_US), seed);
    for nth in 0..cycles {
        let (length, between) = (2 + nth as usize % 3, [1, 8, 30, 100][nth as usize % 4]);
        stage.buried_cycle(Time(0) + BETWEEN_CYCLES * 10 * nth, length, between);
    }
    Measured::after_the_last_cycle(stage)
}

/// The same cycles while messages are lost, late and repeated, and each member also waits for
/// somebody whose root is silent.
pub fn cycles_in_bad_weather(seed: u64, cycles: u32) -> Measured {
    let weather = Weather { mishap: 0.05, silent: 0..1, ..Weather::calm(NEAR_US) };
    let mut stage = Stagehand::new(40, weather, seed);
    add_cycles(&mut stage, cycles);
    Measured::after_the_last_cycle(stage)
}

/// The same cycles, some through nested calls, on 400 hosts with no links but those that calls use.
pub fn cycles_beside_cuts(seed: u64, cycles: u32) -> Measured {
    let mut stage = Stagehand::new(400, Weather { cut: true, ..Weather::calm(NEAR_US) }, seed);
    add_cycles(&mut stage, cycles);
    Measured::after_the_last_cycle(stage)
}

/// The same cycles while long chains and queues are forming on only 8 hosts, whose budgets that drains.
pub fn cycles_amid_arrivals(seed: u64, cycles: u32) -> Measured {
    let mut stage = Stagehand::new(8, Weather::calm(NEAR_US), seed);
    stage.convoys(1_000, 100, 1);
    stage.convoys(2_000, 1, 200);
    for number in 0..cycles {
        let start = Time(0) + Duration::from_secs(1) * number / cycles;
        stage.cycle(start, 2 + number as usize % 7, 0, Duration::ZERO);
    }
    Measured::after_the_last_cycle(stage)
}

/// The same cycles amid `waits` on 100 hosts that are short of CPU: a message takes up to `one_way`.
pub fn cycles_among_slow_hosts(
    seed: u64,
    cycles: u32,
    waits: usize,
    one_way: Duration,
) -> Measured {
    let one_way_us = one_way.as_micros() as u64;
    let weather = Weather { one_way_us: one_way_us / 2..one_way_us, ..Weather::calm(NEAR_US) };
    let mut stage = Stagehand::new(100, weather, seed);
    stage.convoys(waits, 100, 10);
    add_cycles(&mut stage, cycles);
    Measured::after_the_last_cycle(stage)
}

/// The same cycles on 8 hosts, of which two take so much longer to be heard.
pub fn cycles_beside_slow_hosts(seed: u64, cycles: u32, lag: Duration) -> Measured {
    let mut stage =
        Stagehand::new(8, Weather { slow: (0..2, lag), ..Weather::calm(NEAR_US) }, seed);
    add_cycles(&mut stage, cycles);
    Measured::after_the_last_cycle(stage)
}

fn add_cycles(stage: &mut Stagehand, cycles: u32) {
    for number in 0..cycles {
        let start = Time(1_200_000) + BETWEEN_CYCLES * number;
        let bystanders = if number % 5 == 0 { 50 } else { 0 };
        let spread = Duration::from_millis([0, 2, 30][number as usize % 3]);
        stage.cycle(start, 2 + number as usize % 7, bystanders, spread);
    }
}

/// Groups of 2 to 5 overlapping cycles, each group of which one abort would break.
pub fn flowers(seed: u64, flowers: u32, closing: Closing) -> Measured {
    let mut stage = Stagehand::new(40, Weather::calm(NEAR_US), seed);
    for number in 0..flowers {
        stage.flower(Time(0) + BETWEEN_CYCLES * number, 2..=5, closing);
    }
    Measured::after_the_last_cycle(stage)
}

/// `waits` on 40 hosts and no cycle: queues of one length, in chains of another.
pub fn convoys(seed: u64, waits: usize, queue: usize, chain: usize, lasting: Duration) -> Measured {
    let mut stage = Stagehand::new(40, Weather::calm(NEAR_US), seed);
    stage.convoys(waits, queue, chain);
    Measured::at(Time(0) + lasting, stage)
}

/// One cycle on 400 hosts, 2 ms apart each way, whose waits begin within `spread`. `mishap` is the
/// chance that a message is lost, and that it is late, and that it is repeated.
pub fn ring(seed: u64, members: usize, spread: Duration, mishap: f64) -> Measured {
    let mut stage = Stagehand::new(400, Weather { mishap, ..Weather::calm(FAR_US) }, seed);
    stage.cycle(Time(0), members, 0, spread);
    Measured::after_the_last_cycle(stage)
}

/// The same ring among hosts whose clocks differ by up to `skew`.
pub fn ring_with_wrong_clocks(seed: u64, members: usize, skew: Duration) -> Measured {
    let mut stage = Stagehand::new(400, Weather { skew, ..Weather::calm(FAR_US) }, seed);
    stage.cycle(Time(0), members, 0, Duration::ZERO);
    Measured::after_the_last_cycle(stage)
}

/// Random waits on those hosts, `degree` for each transaction.
pub fn knot(seed: u64, waits: usize, degree: usize) -> Measured {
    let mut stage = Stagehand::new(400, Weather::calm(FAR_US), seed);
    stage.knot(waits / degree, degree);
    Measured::after_the_last_cycle(stage)
}

/// The same on 8 hosts, each of which takes so long over a turn.
pub fn knot_on_starved_hosts(seed: u64, waits: usize, degree: usize, turn: Duration) -> Measured {
    let weather = Weather { starved: (0..8, turn), ..Weather::calm(NEAR_US) };
    let mut stage = Stagehand::new(8, weather, seed);
    stage.knot(waits / degree, degree);
    Measured::after_the_last_cycle(stage)
}

/// The same where only one host is starved.
#[cfg(test)]
pub fn knot_beside_a_starved_host(
    seed: u64,
    waits: usize,
    degree: usize,
    turn: Duration,
) -> Measured {
    let weather = Weather { starved: (0..1, turn), ..Weather::calm(NEAR_US) };
    let mut stage = Stagehand::new(8, weather, seed);
    stage.knot(waits / degree, degree);
    Measured::after_the_last_cycle(stage)
}
