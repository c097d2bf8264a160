//! A random schedule of faults, of every kind and several at once.

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::index};

use crate::{
    history::{Fault, FaultKind},
    workload::Workload,
};

/// With lengths of about a second, two faults are in force on average, and at times none or five.
const GAP_US_MEAN: f64 = 450_000.0;
const MOVE_GAP_US_MEAN: u64 = 2_000_000;
const LENGTH_US: (f64, f64) = (20_000.0, 4_000_000.0);

/// After the power has failed everywhere, one host stays down for longer than a decision may wait for it.
const STAYS_DOWN_US: u64 = 12_000_000;

/// The faults for `workload`'s seed, size and length. Some of its wipes and rollbacks may be too much for
/// a replica group: run it with [`crate::replay::Options::spare_last_copies`].
pub fn schedule(workload: &Workload, replicas: u32) -> Vec<Fault> {
    let rng = &mut SmallRng::seed_from_u64(!workload.seed);
    let (mut faults, mut at_us) = (Vec::new(), 0.0);
    loop {
        at_us -= GAP_US_MEAN * (1.0 - rng.random::<f64>()).ln();
        if at_us >= workload.seconds * 1e6 {
            return [faults, moves(workload, rng)].concat();
        }
        let kind = draw_kind(workload, at_us as u64, rng);
        let hosts = draw_hosts(workload.hosts, kind, rng);
        let for_us = Some(log_uniform(LENGTH_US, rng));
        let fault = Fault { kind, at_us: at_us as u64, hosts, for_us };
        // Fewer replicas wait for that host, as they must.
        let is_blackout =
            kind == FaultKind::PowerLoss && fault.hosts.len() == usize::from(workload.hosts);
        if is_blackout && replicas >= 6 {
            faults.push(Fault {
                hosts: vec![fault.hosts[0]],
                for_us: Some(STAYS_DOWN_US),
                ..fault
            });
        }
        faults.push(fault);
    }
}

/// An operator keeps moving the service that has standbys.
fn moves(workload: &Workload, rng: &mut SmallRng) -> Vec<Fault> {
    let end_us = (workload.seconds * 1e6) as u64;
    let count = if workload.standbys > 0 { end_us / MOVE_GAP_US_MEAN } else { 0 };
    let draw = |_| Fault {
        kind: FaultKind::Move { service: 0 },
        at_us: rng.random_range(0..end_us),
        hosts: vec![rng.random_range(0..workload.hosts)],
        for_us: Some(0),
    };
    (0..count).map(draw).collect()
}

fn draw_kind(workload: &Workload, at_us: u64, rng: &mut SmallRng) -> FaultKind {
    match rng.random_range(0..10) {
        0 => FaultKind::Kill,
        1 => FaultKind::KillManager,
        2 => FaultKind::KillService { service: rng.random_range(0..workload.services) },
        3 => FaultKind::Pause,
        4 => FaultKind::Cut { one_way: false },
        5 => FaultKind::Cut { one_way: true },
        6 => FaultKind::PowerLoss,
        7 => FaultKind::Wipe,
        8 => FaultKind::Rollback { to_us: at_us.saturating_sub(log_uniform((1e4, 1e7), rng)) },
        _ => FaultKind::SlowDisk { fsync_us: log_uniform((1e3, 2e5), rng) },
    }
}

/// Mostly one host, sometimes up to half of them, and now and then the power fails everywhere.
fn draw_hosts(hosts: u16, kind: FaultKind, rng: &mut SmallRng) -> Vec<u16> {
    let count = match (kind, rng.random_range(0..10)) {
        (FaultKind::Wipe | FaultKind::Rollback { .. }, _) | (_, 0..7) => 1,
        (FaultKind::PowerLoss, 9) => hosts,
        _ => rng.random_range(1..=hosts.div_ceil(2)),
    };
    index::sample(rng, hosts.into(), count.into()).into_iter().map(|host| host as u16).collect()
}

/// Short and long ones come up alike, since each finds bugs of its own.
fn log_uniform((least, most): (f64, f64), rng: &mut SmallRng) -> u64 {
    (least * (most / least).powf(rng.random())) as u64
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;
    use crate::trace::FaultLine;

    #[test]
    fn a_minute_has_valid_faults_of_every_kind_that_overlap() {
        let workload = Workload::new(8, 3, 100.0, 60.0, 1);
        let faults = schedule(&workload, 6);
        assert_eq!(faults, schedule(&workload, 6));
        let kinds: HashSet<_> = faults.iter().map(|fault| fault.kind.to_string()).collect();
        assert_eq!(kinds.len(), 9);
        assert!(faults.windows(3).any(|it| it[0].until_us().min(it[1].until_us()) > it[2].at_us));
        let long = schedule(&Workload { seconds: 600.0, ..workload.clone() }, 6);
        assert!(
            long.windows(2).any(|it| it[0].for_us == Some(STAYS_DOWN_US) && it[1].hosts.len() == 8)
        );
        for fault in faults {
            FaultLine::from(fault).check(&workload.header()).unwrap();
        }
    }
}
