//! The standard mix has the shape that it claims.

use std::collections::{HashMap, HashSet};

use super::*;
use crate::trace::{Step, ops};

#[track_caller]
fn assert_near(actual: f64, expected: f64, tolerance: f64) {
    assert!((actual / expected - 1.0).abs() < tolerance, "{actual} is not about {expected}");
}

#[test]
fn shares_of_convoys_and_cycles_add_up_to_the_whole() {
    let workload = Workload { waits: 300, cycles: 7, ..Workload::new(9, 3, 100.0, 8.0, 1) };
    let mut whole: Vec<_> = workload.transactions().map(|it| (it.at_us, it.id)).collect();
    assert!(whole.is_sorted_by_key(|&(at_us, _)| at_us));
    let built = whole.iter().filter(|&&(_, id)| Part::of(id) != Part::Mix).count();
    assert_eq!(built, 3 * 101 + 2 * (2..=8).sum::<usize>());
    let shares = workload.transactions_from(0..4).chain(workload.transactions_from(4..9));
    let mut shares: Vec<_> = shares.map(|it| (it.at_us, it.id)).collect();
    shares.sort_unstable();
    whole.sort_unstable();
    assert_eq!(shares, whole);
}

#[test]
fn the_mix_has_the_stated_shape() {
    let all: Vec<_> = Workload::new(40, 30, 6000.0, 5.0, 1).transactions().collect();
    let (mut servers_sum, mut hosts_sum, mut updates, mut nested) = (0, 0, 0, 0);
    let mut births = [0.0; 4];
    for Transaction { from, steps, .. } in &all {
        let servers: HashSet<_> = ops(steps).map(|op| (op.host, op.service)).collect();
        let hosts: HashSet<_> = ops(steps).map(|op| op.host).collect();
        assert_eq!(servers.len(), ops(steps).count());
        assert!((3..=8).contains(&servers.len()) && (2..=5).contains(&hosts.len()));
        assert!(hosts.contains(from) && steps.len() <= 3);
        servers_sum += servers.len();
        hosts_sum += hosts.len();
        updates += ops(steps).filter(|op| op.delta.is_some()).count();
        nested += ops(steps).filter(|op| !op.then.is_empty()).count();
        births[*from as usize % 4] += 1.0;
    }
    let count = all.len() as f64;
    assert_near(count, 30_000.0, 0.02);
    assert_near(servers_sum as f64 / count, 5.5, 0.02);
    assert_near(hosts_sum as f64 / count, 3.5, 0.02);
    assert_near(updates as f64 / servers_sum as f64, 0.7, 0.02);
    assert_near(nested as f64 / count, 0.2, 0.05);
    assert_near(births[1] / births[2], 3.0, 0.1);
}

#[test]
fn the_hottest_key_gets_its_rate_at_any_size() {
    for (hosts, services, rate, hottest_rate) in [
        (3, 3, 1000.0, 50.0),
        (8, 6, 3000.0, 50.0),
        (8, 6, 3000.0, 200.0),
        (40, 30, 6000.0, 50.0),
        (400, 30, 2000.0, 50.0),
    ] {
        let workload = Workload { hottest_rate, ..Workload::new(hosts, services, rate, 20.0, 2) };
        let mut updates = HashMap::<_, u32>::new();
        for transaction in workload.transactions() {
            for op in ops(&transaction.steps).filter(|op| op.delta.is_some()) {
                *updates.entry((op.host, op.service, op.key.clone())).or_default() += 1;
            }
        }
        assert_near(f64::from(*updates.values().max().unwrap()) / 20.0, hottest_rate, 0.2);
    }
}

#[test]
fn the_shares_of_machines_add_up_to_the_whole() {
    let workload = Workload::new(7, 4, 500.0, 1.0, 3);
    let mut shares: Vec<_> =
        workload.transactions_from(0..3).chain(workload.transactions_from(3..7)).collect();
    shares.sort_by_key(|transaction| (transaction.at_us, transaction.from));
    assert_eq!(shares, workload.transactions().collect::<Vec<_>>());
}

#[test]
fn ordered_locks_are_taken_one_at_a_time_in_one_order() {
    let workload = Workload { ordered: true, ..Workload::new(8, 6, 500.0, 1.0, 4) };
    for Transaction { steps, .. } in workload.transactions() {
        assert!(steps.iter().all(|step| matches!(step, Step::Op(_))));
        assert!(ops(&steps).map(|op| (op.host, op.service)).is_sorted());
    }
}

#[test]
fn serial_calls_come_one_at_a_time_in_any_order() {
    let workload = Workload { serial: true, ..Workload::new(8, 6, 500.0, 1.0, 4) };
    let all: Vec<_> = workload.transactions().map(|it| it.steps).collect();
    assert!(all.iter().flatten().all(|step| matches!(step, Step::Op(_))));
    assert!(!all.iter().all(|steps| ops(steps).map(|op| op.host).is_sorted()));
}

#[test]
fn deep_trees_are_chains_of_their_depth() {
    for depth in [1, 3, 8] {
        let workload = Workload { depth: Some(depth), ..Workload::new(8, 6, 500.0, 1.0, 4) };
        for Transaction { steps, .. } in workload.transactions() {
            let longest = ops(&steps).map(|op| 1 + ops(&op.then).count()).max().unwrap();
            assert_eq!(longest, ops(&steps).count().min(depth.into()));
            assert!(ops(&steps).all(|op| op.then.len() <= 1));
        }
    }
}

#[test]
fn a_burst_ends_each_period() {
    let bursts = Some("3:250ms/1s".parse().unwrap());
    let mut counts = [0.0; 4];
    for transaction in (Workload { bursts, ..Workload::new(8, 6, 4000.0, 4.0, 1) }).transactions() {
        counts[transaction.at_us as usize / 250_000 % 4] += 1.0;
    }
    for (count, expected) in counts.into_iter().zip([4000.0, 4000.0, 4000.0, 12_000.0]) {
        assert_near(count, expected, 0.05);
    }
    assert!(["3", "0.5:1s/2s", "3:2s/2s", "3:1/2"].iter().all(|it| it.parse::<Bursts>().is_err()));
}

#[test]
fn the_hottest_key_moves_from_host_to_host_and_keeps_its_rate() {
    let standard = Workload::new(8, 6, 2000.0, 15.0, 2);
    let workload = Workload { hot_keys_move: Some(5.0), hottest_rate: 200.0, ..standard };
    let mut periods = vec![HashMap::<_, u32>::new(); 3];
    for Transaction { at_us, from, steps, .. } in workload.transactions() {
        assert!(ops(&steps).any(|op| op.host == from));
        for op in ops(&steps).filter(|op| op.delta.is_some()) {
            *periods[at_us as usize / 5_000_000].entry((op.host, op.key.clone())).or_default() += 1;
        }
    }
    for (period, updates) in periods.iter().enumerate() {
        let (hottest, &count) = updates.iter().max_by_key(|&(_, count)| count).unwrap();
        assert_eq!(usize::from(hottest.0), period);
        assert_eq!(periods.iter().filter(|it| it.contains_key(hottest)).count(), 1);
        assert_near(f64::from(count) / 5.0, 200.0, 0.25);
    }
}

#[test]
fn even_the_smallest_clusters_get_a_valid_trace() {
    for (hosts, services) in [(1, 1), (1, 4), (2, 1), (9, 1)] {
        let faults = ["pause@700ms:0", "kill@200ms+1s:0"].map(|text| text.parse().unwrap()).into();
        let workload = Workload { faults, ..Workload::new(hosts, services, 100.0, 1.0, 5) };
        let mut file = Vec::new();
        workload.trace().write(&mut file).unwrap();
        assert_eq!(Trace::read(&file[..]).unwrap(), workload.trace().collect());
    }
}

#[test]
fn one_hot_key_is_updated_by_all_with_cold_keys_elsewhere() {
    let workload =
        Workload { one_hot_key: true, plans: true, ..Workload::new(6, 3, 6000.0, 2.0, 1) };
    let (mut births, mut calls) = ([0.0; 6], 0.0);
    for transaction in workload.transactions() {
        let ops = transaction.planned_ops().unwrap();
        let (hot, cold) = ops.split_last().unwrap();
        assert_eq!((hot.host, hot.service, hot.key.as_str()), (0, 0, "hot0"));
        assert!((1..=2).contains(&cold.len()) && ops.iter().all(|op| op.delta.is_some()));
        assert_eq!(ops.iter().map(|op| op.host).collect::<HashSet<_>>().len(), ops.len());
        births[usize::from(transaction.from)] += 1.0;
        calls += ops.len() as f64;
    }
    births.iter().for_each(|&born| assert_near(born, 2000.0, 0.1));
    assert_near(calls, 2.5 * 12_000.0, 0.05);
}
