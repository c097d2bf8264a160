//! A wide fleet's standard mix has a hot key on every host. These tests play that on a few hosts.

use std::{collections::HashMap, time::Duration};

use amalgam_lab::{
    trace::{Op, Step, Trace, Transaction, ops},
    workload::Workload,
};
use amalgam_sim::load::{Conditions, Ending, Overheads, play};

const HOSTS: u16 = 12;
const SERVICES: u16 = 3;
const SECONDS: f64 = 5.0;
/// The keys of 400 hosts are dealt out in so many hands.
const HANDS: u64 = 600;

/// What is born on the first hosts of 400. Hosts and keys are folded, so that each key stays as busy.
fn folded_mix() -> Trace {
    let mut trace = Workload::new(HOSTS, SERVICES, 1.0, SECONDS, 1).trace().collect();
    let wide = Workload::new(400, SERVICES, 60_000.0, SECONDS, 1);
    trace.transactions = wide.transactions_from(0..HOSTS).collect();
    trace.transactions.iter_mut().for_each(|it| fold(&mut it.steps));
    trace
}

fn fold(steps: &mut [Step]) {
    for step in steps {
        match step {
            Step::Op(op) => {
                let rank: u64 = op.key[1..].parse().unwrap();
                // A busy host has a second and a third hand.
                let (place, hand) = (rank / HANDS, (rank % HANDS / 100).saturating_sub(3));
                (op.host, op.service) = (op.host % HOSTS, (place % u64::from(SERVICES)) as u16);
                op.key = format!("{place}.{hand}").into();
                fold(&mut op.then);
            }
            Step::All(steps) => fold(steps),
            Step::Sleep { .. } => {}
        }
    }
}

/// In microseconds, of the transactions that `counts`. One that does not commit is the slowest.
fn p99(trace: &Trace, counts: impl Fn(&Transaction) -> bool) -> u64 {
    let ms = Duration::from_millis;
    let conditions = Conditions {
        replicas: 6,
        never_rolled_back: true,
        round_trip: ms(24),
        tail: ms(10),
        packets_per_second: None,
        fsync: ms(1),
        cpu: Duration::ZERO,
        slow_cpu: Duration::ZERO,
        overheads: None,
        drain: ms(1000),
    };
    let (stories, _) = play(trace, conditions, 1);
    let counted = trace.transactions.iter().zip(stories).filter(|it| counts(it.0));
    let mut times = Vec::from_iter(counted.map(|(transaction, story)| match story.end {
        Some((at_us, Ending::Done)) => at_us - transaction.at_us,
        _ => u64::MAX,
    }));
    assert!(times.len() > 1000, "only {} count", times.len());
    times.sort_unstable();
    times[times.len() * 99 / 100]
}

#[test]
fn past_the_limit_of_many_hot_keys_the_cool_ones_keep_twice_their_p99() {
    let mut trace = folded_mix();
    let cell = |op: &Op| (op.host, op.key.clone());
    let mut uses = HashMap::<_, u32>::new();
    for op in trace.transactions.iter().flat_map(|it| ops(&it.steps)) {
        *uses.entry(cell(op)).or_default() += 1;
    }
    let cool_max = uses.values().max().unwrap() / 10;
    let is_cool = |it: &Transaction| ops(&it.steps).all(|op| uses[&cell(op)] <= cool_max);

    let beside = p99(&trace, is_cool);
    trace.transactions.retain(is_cool);
    let alone = p99(&trace, is_cool);
    println!("p99 on cool keys: {alone} us alone, and {beside} beside the hot ones");
    assert!(beside <= 2 * alone, "cool keys are held up");
}

/// Lines that kept their queues full would turn away half as many again.
#[test]
fn past_their_limit_the_hot_keys_of_the_mix_turn_few_tries_away() {
    let trace: Trace = Workload::new(HOSTS, 10, 1800.0, 4.0, 1).trace().collect();
    let us = Duration::from_micros;
    let conditions = Conditions {
        replicas: 6,
        never_rolled_back: false,
        round_trip: us(6000),
        tail: us(4000),
        packets_per_second: None,
        fsync: us(500),
        cpu: us(30),
        slow_cpu: Duration::ZERO,
        overheads: None,
        drain: Duration::from_secs(10),
    };
    let (stories, _) = play(&trace, conditions, 1);
    assert!(stories.iter().all(|it| matches!(it.end, Some((_, Ending::Done)))));
    let aborts = stories.iter().map(|it| it.aborts.len()).sum::<usize>();
    let per_commit = aborts as f64 / stories.len() as f64;
    assert!(per_commit <= 0.25, "{per_commit} aborted tries for each commit");
}

// Known issue: journal/bugs/swamped-host-sheds-cool-work-too.md
#[test]
#[should_panic(expected = "stands: swamped-host-sheds-cool-work-too")]
fn hosts_that_cannot_keep_up_beside_hot_keys_let_first_tries_begin_within_a_second() {
    let trace: Trace = Workload::new(18, 10, 2700.0, 4.0, 1).trace().collect();
    let us = Duration::from_micros;
    let conditions = Conditions {
        replicas: 6,
        never_rolled_back: true,
        round_trip: us(2300),
        tail: us(8000),
        packets_per_second: None,
        fsync: us(500),
        cpu: us(10),
        slow_cpu: us(90),
        overheads: Some(Overheads::measured(None)),
        drain: Duration::from_secs(10),
    };
    let (stories, _) = play(&trace, conditions, 1);
    assert!(stories.iter().all(|it| matches!(it.end, Some((_, Ending::Done)))));
    let first_tries = stories.iter().filter(|it| it.aborts.is_empty());
    let longest = first_tries.map(|it| it.held_back).max().unwrap();
    println!("one was held back for {longest:?}");
    assert!(longest < Duration::from_secs(1), "stands: swamped-host-sheds-cool-work-too");
}
