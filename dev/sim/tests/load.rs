//! Questions of latency and cost, answered in simulated time.

use std::time::Duration;

use amalgam_lab::{
    conditions::Slices,
    trace::{Trace, Transaction, ops},
    workload::Workload,
};
use amalgam_sim::load::{Conditions, Ending, Overheads, Ring, Story, play};
use amalgam_wire::Reason;

/// The standard mix, with round trips so long that its hottest keys are at their limit.
#[test]
fn at_the_limit_of_the_hot_keys_the_mix_commits_and_convoys_beside_it_lose_nobody() {
    let trace = Workload { waits: 1000, ..Workload::new(12, 3, 1200.0, 6.0, 1) }.trace().collect();
    let ms = Duration::from_millis;
    let conditions = Conditions {
        replicas: 4,
        never_rolled_back: false,
        round_trip: ms(3),
        tail: ms(20),
        packets_per_second: None,
        fsync: ms(1),
        cpu: ms(0),
        slow_cpu: Duration::ZERO,
        overheads: None,
        drain: ms(15_000),
    };
    let (stories, _) = play(&trace, conditions, 1);
    let refused = stories.iter().filter(|story| !story.aborts.is_empty()).count();
    assert!(refused > 100, "the keys are not at their limit");
    for (transaction, story) in trace.transactions.iter().zip(stories) {
        assert!(matches!(story.end, Some((_, Ending::Done))), "{}: {story:?}", transaction.id);
    }
}

/// The commit times in microseconds, sorted, and the packets of one commit. Host 0 commits a
/// transaction of its own every 4 ms, while its guardians are paused from and for these times.
fn forces(replicas: u32, pauses: impl IntoIterator<Item = (u16, u64, u64)>) -> (Vec<u64>, f64) {
    const COMMITS: u64 = 5000;
    let transaction = |id: u64| {
        let step = format!(r#"{{"op":"add","host":0,"service":0,"key":"{id}","delta":1}}"#);
        (id * 4000, format!(r#"{{"id":{id},"at_us":{},"from":0,"steps":[{step}]}}"#, id * 4000))
    };
    let pause = |(host, at_ms, for_ms): (u16, u64, u64)| {
        let (at, lasts) = (at_ms * 1000, for_ms * 1000);
        (at, format!(r#"{{"fault":"pause","at_us":{at},"hosts":[{host}],"for_us":{lasts}}}"#))
    };
    let mut lines =
        Vec::from_iter((0..COMMITS).map(transaction).chain(pauses.into_iter().map(pause)));
    lines.sort();
    let services = r#"[{"name":"stock","state":"recoverable"}]"#;
    let header =
        format!(r#"{{"trace":1,"name":"forces","hosts":{replicas},"services":{services}}}"#);
    let text = lines.into_iter().fold(header, |text, (_, line)| text + "\n" + &line);
    let trace = Trace::read(text.as_bytes()).unwrap();

    let ms = Duration::from_millis;
    let conditions = Conditions {
        replicas,
        never_rolled_back: false,
        round_trip: ms(1),
        tail: ms(0),
        packets_per_second: None,
        fsync: ms(1),
        cpu: ms(0),
        slow_cpu: Duration::ZERO,
        overheads: None,
        drain: ms(1000),
    };
    let (stories, counters) = play(&trace, conditions, 1);
    let time = |(transaction, story): (&Transaction, Story)| match story.end {
        Some((at_us, Ending::Done)) => at_us - transaction.at_us,
        _ => panic!("{}: {story:?}", transaction.id),
    };
    // The first proof of a host is a force, whatever its guardians do.
    let mut times = Vec::from_iter(trace.transactions.iter().zip(stories).skip(1).map(time));
    times.sort_unstable();
    (times, counters["sim_packets"] as f64 / COMMITS as f64)
}

#[test]
fn a_proof_and_a_force_on_six_replicas_each_cost_two_packets_more_than_on_four() {
    let [four, six] = [4, 6].map(|replicas| forces(replicas, []).1);
    println!("packets: {four:.2} and {six:.2}");
    assert!(four < 2.0 * 4.3 && six < four + 2.0 * 2.3);
}

#[test]
fn commits_do_not_wait_for_guardians_that_stall_or_lose_a_third_of_their_time() {
    let cases = [(4, 1..=1), (4, 2..=2), (4, 3..=3), (6, 1..=2), (6, 4..=5)];
    for (replicas, slow) in cases {
        for (period_ms, for_ms) in [(2003, 500), (61, 20), (13, 4)] {
            let pauses = slow.clone().flat_map(|host| {
                let starts = (500 + 7 * u64::from(host)..20_000).step_by(period_ms);
                starts.map(move |at_ms| (host, at_ms, for_ms))
            });
            let (times, packets) = forces(replicas, pauses);
            let delayed = times.iter().filter(|&&time| time > times[times.len() / 2] + 600).count();
            let (p99, slowest) = (times[times.len() * 99 / 100], times[times.len() - 1]);
            println!(
                "{replicas} replicas, {slow:?} pause for {for_ms} ms in {period_ms}: {delayed} commits \
                 delayed, p99 {p99} us, at most {slowest} us, {packets:.2} packets"
            );
            assert!(delayed <= 4 * slow.len() && slowest < 3 * times[times.len() / 2]);
        }
    }
}

#[test]
fn hot_keys_at_their_limit_recover_from_a_pause_even_if_no_owner_can_yield() {
    (1..=3).for_each(|seed| pause_at_hot_keys(1, seed));
}

#[test]
fn hot_keys_on_quicker_machines_recover_from_a_pause_even_if_no_owner_can_yield() {
    pause_at_hot_keys(3, 1);
}

fn pause_at_hot_keys(speed: u32, seed: u64) {
    let faults = vec!["pause@2s+500ms:3".parse().unwrap()];
    let trace: Trace = Workload { retries: 2, faults, ..Workload::new(16, 6, 2400.0, 6.0, seed) }
        .trace()
        .collect();
    let ms = Duration::from_millis;
    let conditions = Conditions {
        replicas: 4,
        never_rolled_back: false,
        round_trip: Duration::from_micros(1500) / speed,
        tail: ms(8) / speed,
        packets_per_second: None,
        fsync: Duration::from_micros(500) / speed,
        cpu: ms(0),
        slow_cpu: Duration::ZERO,
        overheads: None,
        drain: ms(10_000),
    };
    let (stories, _) = play(&trace, conditions, seed);
    let after = trace.transactions.iter().zip(stories).filter(|(it, _)| it.at_us >= 5_000_000);
    for (transaction, story) in after {
        let Some((at_us, Ending::Done)) = story.end else {
            panic!("{}: {story:?}", transaction.id)
        };
        assert!(at_us - transaction.at_us < 500_000, "it is still slow: {story:?}");
    }
}

#[test]
fn a_stall_at_hot_keys_costs_few_owners_that_cannot_yield_and_is_soon_over() {
    for fault in ["pause@1s+500ms:3", "pause@1s+300ms:0-7"] {
        let faults = vec![fault.parse().unwrap()];
        let workload = Workload { retries: 0, faults, ..Workload::new(16, 6, 2400.0, 3.0, 1) };
        let conditions = Conditions { tail: Duration::from_millis(8), ..wide(None) };
        let trace: Trace = workload.trace().collect();
        let (stories, _) = play(&trace, conditions, 1);
        let is_prompt = |(it, story): &(&Transaction, &Story)| matches!(story.end, Some((at_us, Ending::Done)) if at_us - it.at_us < 1_000_000);
        let prompt = trace.transactions.iter().zip(&stories).filter(is_prompt).count();
        assert!(prompt >= stories.len() * 9 / 10, "{fault}: {prompt} of {}", stories.len());
    }
}

/// The commits in the second and third second, if one key is asked for at this interval.
fn commits_at_one_key(interval_us: u64, count: u64, retries: u32) -> usize {
    let services = r#"[{"name":"stock","state":"recoverable"}]"#;
    let header = format!(r#"{{"trace":1,"name":"key","hosts":8,"services":{services}}}"#);
    let steps = r#"[{"op":"add","host":0,"service":0,"key":"k","delta":1}]"#;
    let line = |id: u64| {
        let (at, from) = (id * interval_us, 1 + id % 7);
        format!(r#"{{"id":{id},"at_us":{at},"from":{from},"retries":{retries},"steps":{steps}}}"#)
    };
    let text = (0..count).fold(header, |text, id| text + "\n" + &line(id));
    let conditions = Conditions { drain: Duration::from_secs(3), ..wide(None) };
    let (stories, _) = play(&Trace::read(text.as_bytes()).unwrap(), conditions, 1);
    stories.iter().filter(|it| matches!(it.end, Some((1_000_000..3_000_000, Ending::Done)))).count()
}

#[test]
fn one_exclusive_key_reaches_its_full_rate_under_the_cap() {
    // These cannot yield, so hundreds are queued before the cap binds them, and the lock is never idle.
    let full = commits_at_one_key(1500, 2000, 0) as u64;
    for percent in [110, 300] {
        let interval_us = 2_000_000 * 100 / (full * percent);
        let commits = commits_at_one_key(interval_us, 3_000_000 / interval_us, 16) as u64;
        assert!(commits >= full * 95 / 100, "{commits} of {full}, with {percent}% offered");
    }
}

#[test]
fn a_stall_at_hot_keys_turns_no_owner_away_that_cannot_yield() {
    for fault in ["pause@1s+500ms:3", "pause@1s+300ms:0-7"] {
        let faults = vec![fault.parse().unwrap()];
        let workload = Workload { retries: 0, faults, ..Workload::new(16, 6, 2400.0, 3.0, 1) };
        let conditions = Conditions { tail: Duration::from_millis(8), ..wide(None) };
        let (stories, _) = play(&workload.trace().collect(), conditions, 1);
        let aborts = stories.iter().flat_map(|story| &story.aborts);
        assert_eq!(aborts.filter(|it| it.1 == Reason::Overload).count(), 0, "{fault}");
    }
}

#[test]
fn keys_that_stay_far_past_their_limit_keep_serving_owners_that_cannot_yield() {
    let workload =
        Workload { retries: 0, hottest_rate: 200.0, ..Workload::new(16, 6, 2400.0, 8.0, 1) };
    let conditions = Conditions { tail: Duration::from_millis(8), ..wide(None) };
    let (stories, _) = play(&workload.trace().collect(), conditions, 1);
    let commits = stories.iter().filter(|it| matches!(it.end, Some((_, Ending::Done)))).count();
    assert!(commits > stories.len() / 2, "{commits} of {} commit", stories.len());
}

/// Two faults fill for a moment a network that carries the usual load with ease.
#[test]
fn a_fleet_whose_network_was_full_gets_back_to_its_load_with_every_decision_in_time() {
    let usual = Workload { hottest_rate: 5.0, ..Workload::new(48, 2, 100.0, 24.0, 1) };
    let cut = Workload { faults: vec!["cut@3s+3s:0-23".parse().unwrap()], ..usual.clone() };
    for workload in [cut, Workload { waits: 1000, ..usual }] {
        let trace: Trace = workload.trace().collect();
        let (stories, counters) = play(&trace, wide(Some(14_000)), 1);
        let is_late_commit =
            |it: &&Story| matches!(it.end, Some((18_000_000..24_000_000, Ending::Done)));
        let commits = stories.iter().filter(is_late_commit).count();
        assert!(commits >= 540, "{commits} commits in the last 6 s");
        for (transaction, story) in trace.transactions.iter().zip(stories) {
            let is_in_time = story.slowest_decision < Duration::from_secs(5);
            assert!(is_in_time, "{}: {story:?}", transaction.id);
        }
        assert!(counters["full_network_epochs"] > 0, "the network was never full");
    }
}

/// The usual load takes under half of this network.
#[test]
fn a_fleet_of_six_whose_network_was_full_gets_back_to_its_load() {
    full_network_of_six(100);
    full_network_of_six(130);
}

fn full_network_of_six(rate: u32) {
    let (commits, least) = (late_commits_of_six(rate), 6 * rate as usize * 9 / 10);
    assert!(commits >= least, "it stays down, with {commits} commits in the last 6 s");
}

fn late_commits_of_six(rate: u32) -> usize {
    let (hottest_rate, faults) = (5.0, vec!["cut@3s+4s:0-2".parse().unwrap()]);
    let workload = Workload { hottest_rate, faults, ..Workload::new(6, 2, rate.into(), 36.0, 1) };
    let (stories, _) = play(&workload.trace().collect(), wide(Some(7000)), 1);
    let is_late_commit =
        |it: &&Story| matches!(it.end, Some((30_000_000..36_000_000, Ending::Done)));
    stories.iter().filter(is_late_commit).count()
}

#[test]
fn small_fleets_and_those_without_guardians_recover_from_a_full_network() {
    recover_from_a_full_network(&[0, 1, 3], 1);
}

#[test]
fn six_hosts_with_guardians_recover_from_a_full_network_of_4000_packets_a_second() {
    // Some seeds pass by luck.
    (1..=8).for_each(|seed| recover_from_a_full_network(&[2], seed));
}

fn recover_from_a_full_network(chosen: &[usize], seed: u64) {
    let cases = [(3, 4000, 4), (4, 6000, 4), (6, 4000, 4), (6, 3000, 1)];
    for (hosts, packets, replicas) in chosen.iter().map(|&it| cases[it]) {
        let faults = vec![format!("cut@3s+4s:0-{}", hosts / 2 - 1).parse().unwrap()];
        let workload =
            Workload { hottest_rate: 5.0, faults, ..Workload::new(hosts, 2, 100.0, 36.0, seed) };
        let conditions = Conditions { replicas, ..wide(Some(packets)) };
        let (stories, _) = play(&workload.trace().collect(), conditions, seed);
        let is_late_commit =
            |it: &&Story| matches!(it.end, Some((30_000_000..36_000_000, Ending::Done)));
        let commits = stories.iter().filter(is_late_commit).count();
        assert!(stories.iter().all(|it| it.slowest_decision < Duration::from_secs(5)));
        assert!(commits >= 540, "{hosts} hosts: {commits} commits in the last 6 s");
    }
}

#[test]
fn decisions_are_in_time_when_the_backlog_of_a_long_cut_meets_a_narrow_network() {
    for seed in 1..=40 {
        let (hottest_rate, faults) = (5.0, vec!["cut@3s+10s:0-2".parse().unwrap()]);
        let workload = Workload { hottest_rate, faults, ..Workload::new(6, 2, 100.0, 23.0, seed) };
        let drain = Duration::from_secs(2);
        let conditions = Conditions { drain, ..wide(Some(4000)) };
        let (stories, _) = play(&workload.trace().collect(), conditions, seed);
        let is_in_time = stories.iter().all(|it| it.slowest_decision < Duration::from_secs(5));
        assert!(is_in_time, "a decision was late with seed {seed}");
    }
}

/// For 20 s the six hosts are offered ten times their load, and polls take seconds.
#[test]
fn a_small_fleet_gets_back_to_its_load_after_a_long_rush() {
    let usual =
        |seconds, seed| Workload { hottest_rate: 5.0, ..Workload::new(6, 2, 100.0, seconds, seed) };
    let bursts = Some("10:20s/25s".parse().unwrap());
    let mut trace: Trace = Workload { bursts, ..usual(25.0, 1) }.trace().collect();
    let afterwards: Trace = usual(60.0, 2).trace().collect();
    for mut it in afterwards.transactions {
        (it.id, it.at_us) = (trace.transactions.len() as u64, it.at_us + 25_000_000);
        trace.transactions.push(it);
    }
    let (stories, _) = play(&trace, wide(Some(7000)), 1);
    let is_late_commit =
        |it: &&Story| matches!(it.end, Some((35_000_000..85_000_000, Ending::Done)));
    let commits = stories.iter().filter(is_late_commit).count();
    assert!(commits >= 4500, "it stays down, with {commits} commits in the last 50 s");
}

#[test]
fn hosts_without_guardians_do_not_take_their_idle_time_for_a_queue() {
    for hosts in [4, 64] {
        let workload = Workload {
            hottest_rate: 5.0,
            ..Workload::new(hosts, 2, 3.0 * f64::from(hosts), 10.0, 1)
        };
        let (_, counters) =
            play(&workload.trace().collect(), Conditions { replicas: 1, ..wide(None) }, 1);
        assert_eq!(counters.get("full_network_epochs"), None, "{hosts} hosts");
    }
}

#[test]
fn dead_hosts_and_a_partition_hold_nobody_back_and_nor_does_their_return() {
    for fault in ["power_loss@1s+6s:0-9", "pause@1s+3s:0-9", "cut@1s+6s:0-11"] {
        let (hottest_rate, faults) = (5.0, vec![fault.parse().unwrap()]);
        let workload = Workload { hottest_rate, faults, ..Workload::new(48, 2, 100.0, 10.0, 1) };
        let (_, counters) = play(&workload.trace().collect(), wide(None), 1);
        assert_eq!(counters.get("full_network_epochs"), None, "{fault}");
    }
}

/// The standard mix at its full load. Eleven hosts are back at 3.5 s, and host 11 stays down.
#[test]
fn what_a_power_loss_has_held_up_commits_within_five_seconds_of_the_start() {
    const BACK_US: u64 = 3_500_000;
    for seed in 1..=4 {
        let faults = ["power_loss@3s+500ms:0-10", "power_loss@3s+8s:11"];
        let faults = faults.map(|it| it.parse().unwrap()).into();
        let standard = Workload::new(12, 2, 150.0, 9.0, seed);
        let trace = Workload { retries: 64, ordered: true, faults, ..standard }.trace().collect();
        let (stories, _) = play(&trace, Conditions { replicas: 6, ..wide(None) }, seed);
        let needs_11 = |it: &Transaction| it.from == 11 || ops(&it.steps).any(|op| op.host == 11);
        let owed = trace.transactions.iter().zip(&stories);
        let owed = owed.filter(|(it, _)| it.at_us <= BACK_US && !needs_11(it));
        let ends = owed.map(|(_, it)| it.end.filter(|end| end.1 != Ending::Aborted).unwrap().0);
        let delays = Vec::from_iter(ends.filter_map(|us| us.checked_sub(BACK_US)));
        assert!(delays.len() > 20, "the power loss has held up only {}", delays.len());
        assert!(delays.iter().all(|&us| us < 5_000_000), "seed {seed}: {delays:?} µs");
    }
}

#[test]
fn no_proof_is_late_in_a_healthy_fleet() {
    for replicas in [4, 6] {
        let trace = Workload::new(12, 2, 150.0, 5.0, 1).trace().collect();
        let (_, counters) = play(&trace, Conditions { replicas, ..wide(None) }, 1);
        assert!(counters["votes_from_memory"] > 500);
        assert_eq!(["proofs_late", "proofs_forced"].map(|it| counters.get(it)), [None; 2]);
    }
}

#[test]
fn a_crowd_of_idle_waits_costs_few_packets() {
    let packets = |seconds| {
        let workload = Workload { waits: 1000, ..Workload::new(48, 2, 1.0, seconds, 1) };
        play(&workload.trace().collect(), wide(None), 1).1["sim_packets"]
    };
    let per_second = (packets(15.0) - packets(10.0)) / 5;
    assert!(per_second < 4000, "{per_second} packets a second");
}

fn wide(packets_per_second: Option<u32>) -> Conditions {
    Conditions {
        replicas: 4,
        never_rolled_back: false,
        round_trip: Duration::from_micros(1500),
        tail: Duration::ZERO,
        packets_per_second,
        fsync: Duration::from_micros(500),
        cpu: Duration::ZERO,
        slow_cpu: Duration::ZERO,
        overheads: None,
        drain: Duration::from_secs(10),
    }
}

/// 96 hosts on slow processors are offered many times what they can commit.
fn rush() -> (Trace, Conditions) {
    let trace = Workload { retries: 2, ..Workload::new(96, 2, 1500.0, 1.5, 1) }.trace().collect();
    let ms = Duration::from_millis;
    (trace, Conditions { round_trip: ms(90), cpu: ms(2), drain: ms(3000), ..wide(None) })
}

#[test]
fn in_a_wide_fleet_that_is_far_behind_few_hosts_sweep() {
    let (trace, conditions) = rush();
    let sweeps = play(&trace, conditions, 1).1["sweeps"];
    assert!(sweeps < 50, "{sweeps} sweeps");
}

// Known issue: journal/bugs/cycles-in-a-rush.md
#[test]
#[should_panic(expected = "a cycle stood")]
fn cycles_are_broken_in_time_during_a_rush_that_swamps_the_processors() {
    assert_cycles_are_broken(rush(), 6);
}

// Known issue: journal/bugs/cycles-in-a-rush.md
#[test]
#[should_panic(expected = "a cycle stood")]
fn cycles_are_broken_in_time_during_a_rush_on_processors_twice_as_fast() {
    assert_cycles_are_broken(rush(), 3);
}

#[test]
fn cycles_are_broken_in_time_on_the_slower_processors_without_a_rush() {
    assert_cycles_are_broken(no_rush(), 6);
}

#[test]
fn cycles_are_broken_in_time_on_the_faster_processors_without_a_rush() {
    assert_cycles_are_broken(no_rush(), 3);
}

fn no_rush() -> (Trace, Conditions) {
    let (mut trace, conditions) = rush();
    // The last one keeps the run going for as long.
    trace.transactions.drain(..trace.transactions.len() - 1);
    (trace, conditions)
}

#[test]
fn many_cycles_are_broken_in_time_during_a_rush_on_processors_six_times_as_fast() {
    let broken = [1, 2].map(|seed| cycles_broken(rush(), 1, seed, 3));
    assert!(broken.iter().sum::<usize>() >= 5, "{broken:?} of ten");
}

// Known issue: journal/bugs/cycles-in-a-rush.md
#[test]
#[should_panic(expected = "are broken before their deadlines")]
fn no_cycle_outlasts_its_members_deadlines_after_a_rush() {
    let broken = cycles_broken(rush(), 3, 1, 20);
    assert_eq!(broken, 10, "only {broken} cycles are broken before their deadlines");
}

fn assert_cycles_are_broken(load: (Trace, Conditions), slowness: u32) {
    let broken = Vec::from_iter((1..=8).map(|seed| cycles_broken(load.clone(), slowness, seed, 3)));
    assert!(broken == [10; 8], "a cycle stood: of ten, the seeds broke {broken:?} in time");
}

/// Of ten rings beside this load, how many end as deadlocks within so many seconds of closing.
fn cycles_broken(load: (Trace, Conditions), slowness: u32, seed: u64, seconds: u64) -> usize {
    let is_in_time = |it: &&Ring| matches!(it, Ring::BrokenAfter(us) if *us < seconds * 1_000_000);
    rings(load, slowness, seed, seconds + 3).iter().filter(is_in_time).count()
}

/// What becomes of them, if the run goes on for so many seconds after the load.
fn rings(load: (Trace, Conditions), slowness: u32, seed: u64, seconds: u64) -> Vec<Ring> {
    let (mut trace, conditions) = load;
    let member = |id: u64| {
        let next = id / 3 * 3 + (id + 1) % 3;
        let add = |host| format!(r#"{{"op":"add","host":{host},"service":0,"key":"r","delta":1}}"#);
        let steps = format!(r#"[{},{{"op":"sleep","us":1000000}},{}]"#, add(id), add(next));
        format!(r#"{{"id":{id},"at_us":0,"from":{id},"timeout_ms":20000,"steps":{steps}}}"#)
    };
    let services = r#"[{"name":"stock","state":"recoverable"}]"#;
    let header = format!(r#"{{"trace":1,"name":"rings","hosts":96,"services":{services}}}"#);
    let text = (0..30).fold(header, |text, id| text + "\n" + &member(id));
    trace.transactions.iter_mut().for_each(|it| it.at_us += 500_000);
    trace.transactions.splice(..0, Trace::read(text.as_bytes()).unwrap().transactions);
    let (cpu, drain) = (conditions.cpu * slowness, Duration::from_secs(seconds));
    let (stories, _) = play(&trace, Conditions { cpu, drain, ..conditions }, seed);
    stories[..30].chunks(3).map(|ring| Ring::of(ring.iter())).collect()
}

/// From the first moment, 48 hosts are offered a little more than their network carries.
#[test]
fn a_wide_fleet_holds_back_before_its_network_is_jammed() {
    for seed in 1..=2 {
        let workload = Workload { hottest_rate: 5.0, ..Workload::new(48, 2, 150.0, 6.0, seed) };
        let conditions = Conditions { drain: Duration::ZERO, ..wide(Some(12_000)) };
        let (stories, _) = play(&workload.trace().collect(), conditions, seed);
        let commits = stories.iter().filter(|it| matches!(it.end, Some((_, Ending::Done))));
        let commits = commits.count();
        assert!(commits >= 300, "seed {seed}: {commits} commits in 6 s");
        assert!(stories.iter().all(|it| it.slowest_decision < Duration::from_secs(2)));
    }
}

/// The mix for 48 hosts at this rate, on a network that carries about 120 a second.
fn narrow_rush(rate: f64) -> (Trace, Conditions) {
    let workload = Workload { hottest_rate: 5.0, ..Workload::new(48, 2, rate, 1.5, 1) };
    (workload.trace().collect(), wide(Some(12_000)))
}

#[test]
fn cycles_are_broken_in_time_when_the_load_outgrows_the_network() {
    assert_cycles_are_broken(narrow_rush(150.0), 1);
}

// Known issue: journal/bugs/herd-jams-a-narrow-network.md
#[test]
#[should_panic(expected = "a cycle stood")]
fn cycles_are_broken_in_time_when_many_times_what_the_network_carries_comes_at_once() {
    assert_cycles_are_broken(narrow_rush(2000.0), 1);
}

/// For 1.5 s the hosts are offered fifty times their load, and every host then waits for every other.
#[test]
fn checks_of_peers_do_not_keep_up_the_jam_that_a_herd_has_made() {
    let (hottest_rate, bursts) = (5.0, Some("50:1500ms/6s".parse().unwrap()));
    let workload = Workload { hottest_rate, bursts, ..Workload::new(48, 2, 40.0, 6.5, 1) };
    let conditions = Conditions { drain: Duration::from_secs(35), ..wide(Some(12_000)) };
    let (stories, _) = play(&workload.trace().collect(), conditions, 1);
    let commits = stories.iter().filter(|it| matches!(it.end, Some((_, Ending::Done)))).count();
    assert!(commits >= 1000, "it stays down, with {commits} commits");
}

/// The load takes three quarters of this network, so the backlog of the cut lasts to the end.
#[test]
fn the_backlog_of_a_jam_does_not_fill_the_network_again() {
    for seed in 1..=4 {
        let (hottest_rate, faults) = (5.0, vec!["cut@3s+4s:0-2".parse().unwrap()]);
        let workload = Workload { hottest_rate, faults, ..Workload::new(6, 2, 100.0, 36.0, seed) };
        let conditions = wide(Some(8000));
        let (stories, _) = play(&workload.trace().collect(), conditions, seed);
        let mut commits = [0; 18];
        for (at_us, _) in stories.iter().filter_map(|it| it.end).filter(|it| it.1 == Ending::Done) {
            commits.get_mut(at_us as usize / 2_000_000).into_iter().for_each(|count| *count += 1);
        }
        assert!(commits[10..].iter().all(|&count| count >= 100), "seed {seed}: {commits:?}");
    }
}

#[test]
fn past_the_limit_of_its_keys_a_fleet_commits_most_and_recovers() {
    for (retries, seed) in [(0, 1), (2, 3)] {
        let [[_, commits], after] = shares_past_the_limit(retries, seed);
        assert!(commits >= 70, "{commits}% committed, with {retries} retries");
        assert!(after.iter().all(|&it| it >= 95), "it has not recovered: {after:?}");
    }
}

#[test]
fn past_the_limit_of_its_keys_a_fleet_refuses_early() {
    for (seed, retries) in (1..=8).flat_map(|seed| [(seed, 0), (seed, 2)]) {
        let [[prompt, _], _] = shares_past_the_limit(retries, seed);
        assert!(prompt >= 90, "{prompt}% were answered in a second, with {retries} retries");
    }
}

/// For 16 s the hottest keys are wanted about twice as often as they can be had, and then the load falls.
/// Gives the shares for the end of the first phase, and for the second.
fn shares_past_the_limit(retries: u32, seed: u64) -> [[usize; 2]; 2] {
    let workload = |hottest_rate, seconds| Workload {
        retries,
        hottest_rate,
        ..Workload::new(8, 6, 600.0, seconds, seed)
    };
    let mut trace: Trace = workload(50.0, 16.0).trace().collect();
    let afterwards: Trace = workload(3.0, 3.0).trace().collect();
    for mut it in afterwards.transactions {
        (it.id, it.at_us) = (trace.transactions.len() as u64, it.at_us + 16_000_000);
        trace.transactions.push(it);
    }
    let ms = Duration::from_millis;
    let conditions = Conditions { round_trip: ms(4), fsync: ms(2), ..wide(None) };
    let (stories, _) = play(&trace, conditions, seed);
    assert!(stories.iter().all(|it| it.slowest_decision < Duration::from_secs(5)));
    // Of those due in these seconds: how many in a hundred have their first answer in a second, and commit.
    let shares = |from: u64, to: u64| {
        let all = trace.transactions.iter().zip(&stories);
        let due = Vec::from_iter(all.filter(|it| (from..to).contains(&(it.0.at_us / 1_000_000))));
        let is_prompt = |(it, story): &&(&Transaction, &Story)| {
            let first = story.aborts.first().map(|it| it.0).or(story.end.map(|it| it.0));
            first.is_some_and(|at_us| at_us - it.at_us < 1_000_000)
        };
        let commits = due.iter().filter(|it| matches!(it.1.end, Some((_, Ending::Done))));
        [due.iter().filter(is_prompt).count(), commits.count()].map(|it| 100 * it / due.len())
    };
    [shares(10, 16), shares(17, 19)]
}

/// The p99 in milliseconds, and how many tries ended in a deadlock. Every transaction must commit.
fn p99_and_deadlocks(workload: Workload, round_trip_ms: u64, tail_ms: u64) -> (u64, usize) {
    let trace: Trace = workload.trace().collect();
    let [round_trip, tail, drain] = [round_trip_ms, tail_ms, 20_000].map(Duration::from_millis);
    let (stories, _) = play(&trace, Conditions { round_trip, tail, drain, ..wide(None) }, 1);
    let latency = |(it, story): (&Transaction, &Story)| match story.end {
        Some((at_us, Ending::Done)) => (at_us - it.at_us) / 1000,
        _ => panic!("{}: {story:?}", it.id),
    };
    let mut latencies = Vec::from_iter(trace.transactions.iter().zip(&stories).map(latency));
    latencies.sort_unstable();
    let aborts = stories.iter().flat_map(|story| &story.aborts);
    (latencies[latencies.len() * 99 / 100], aborts.filter(|it| it.1 == Reason::Deadlock).count())
}

#[test]
fn hosts_that_lose_half_of_their_processor_time_do_not_hold_their_owners_back() {
    let slices = [(0, 3), (8, 12), (27, 6), (41, 40), (90, 9)];
    let pauses = (500..4000).step_by(110).flat_map(|start_ms| {
        slices.map(|(at, length)| format!("pause@{}ms+{length}ms:3-5", start_ms + at))
    });
    let faults = pauses.map(|it| it.parse().unwrap()).collect();
    let workload = Workload { hottest_rate: 5.0, faults, ..Workload::new(12, 6, 1800.0, 4.0, 1) };
    let (p99, _) = p99_and_deadlocks(workload, 5, 10);
    assert!(p99 < 300, "{p99} ms");
}

/// The busiest host stalls for up to half a second, and its owners' requests then come together.
#[test]
fn a_host_that_alone_is_short_of_processor_time_does_not_keep_its_owners_waiting() {
    let faults = "5:65/20,200".parse::<Slices>().unwrap().pauses(4.0).collect();
    let workload = Workload { hottest_rate: 5.0, faults, ..Workload::new(12, 10, 1800.0, 4.0, 1) };
    let conditions = Conditions { cpu: Duration::from_micros(40), ..on_virtual_machines() };
    let (stories, _) = play(&workload.trace().collect(), conditions, 1);
    assert!(stories.iter().all(|it| matches!(it.end, Some((_, Ending::Done)))));
    let longest = stories.iter().map(|it| it.held_back).max().unwrap();
    assert!(longest < Duration::from_secs(1), "an owner is held back for {longest:?}");
}

/// Half of the transactions need one of the four, and many of those hold a hot lock elsewhere.
#[test]
fn hosts_that_cannot_keep_up_do_not_make_convoys_at_the_hot_keys_of_the_others() {
    let trace = Workload::new(18, 10, 2700.0, 4.0, 1).trace().collect();
    let us = Duration::from_micros;
    let conditions = Conditions { cpu: us(10), slow_cpu: us(90), ..on_virtual_machines() };
    let (stories, _) = play(&trace, Conditions { drain: Duration::ZERO, ..conditions }, 1);
    let is_commit = |it: &&Story| matches!(it.end, Some((1_000_000..4_000_000, Ending::Done)));
    let commits = stories.iter().filter(is_commit).count();
    assert!(commits >= 6500, "{commits} commits of 8,100");
}

/// Every host passes each death on to every other.
#[test]
fn a_wide_fleet_soon_stops_calling_a_deposed_host_and_so_makes_little_news() {
    let faults = vec!["pause@1s+1500ms:5".parse().unwrap()];
    let standard = Workload::new(96, 2, 3000.0, 2.5, 1);
    let workload = Workload { hottest_rate: 15.0, faults, ..standard };
    let (stories, counters) = play(&workload.trace().collect(), on_virtual_machines(), 1);
    assert!(stories.iter().all(|it| matches!(it.end, Some((_, Ending::Done)))));
    assert!(counters["declared_dead"] < 150, "{} deaths", counters["declared_dead"]);
}

fn on_virtual_machines() -> Conditions {
    Conditions {
        replicas: 6,
        never_rolled_back: true,
        round_trip: Duration::from_micros(2300),
        tail: Duration::from_millis(8),
        overheads: Some(Overheads::measured(None)),
        ..wide(None)
    }
}

#[test]
fn hot_counters_that_are_also_read_do_not_tie_the_fleet_in_a_knot() {
    let workload = Workload { counters: true, ..Workload::new(12, 10, 4800.0, 2.5, 1) };
    let (_, deadlocks) = p99_and_deadlocks(workload, 9, 20);
    assert!(deadlocks < 50, "{deadlocks} deadlocks");
}

/// The mix with cool keys, on eight hosts that each have so many transactions a second.
fn cool_mix(rate: f64, seconds: f64, faults: impl IntoIterator<Item = String>) -> Workload {
    let faults = faults.into_iter().map(|it| it.parse().unwrap()).collect();
    Workload { hottest_rate: 2.0, faults, ..Workload::new(8, 10, 8.0 * rate, seconds, 7) }
}

/// Of the transactions that are due from this time on, 99% must wait under half a second to begin.
fn assert_not_held_back(workload: Workload, round_trip_ms: u64, tail_ms: u64, from_ms: u64) {
    let trace: Trace = workload.trace().collect();
    let [round_trip, tail] = [round_trip_ms, tail_ms].map(Duration::from_millis);
    let (stories, _) = play(&trace, Conditions { round_trip, tail, ..wide(None) }, workload.seed);
    let due = trace.transactions.iter().zip(stories).filter(|it| it.0.at_us >= from_ms * 1000);
    let mut waits =
        Vec::from_iter(due.map(|(_, it)| it.end.map_or(Duration::MAX, |_| it.held_back)));
    waits.sort_unstable();
    let p99 = waits[waits.len() * 99 / 100];
    assert!(
        p99 < Duration::from_millis(500),
        "owners are held back for {p99:?} with {:?}",
        workload.faults.first()
    );
}

#[test]
fn a_slow_and_uneven_network_holds_nobody_back() {
    for seed in 7..=10 {
        assert_not_held_back(Workload { seed, ..cool_mix(300.0, 3.0, []) }, 16, 60, 1000);
    }
}

#[test]
fn hosts_that_are_paused_most_of_the_time_hold_nobody_back() {
    let slices = [(0, 5), (7, 18), (27, 10), (39, 50), (92, 15)];
    let pauses = (500..4000).step_by(110).flat_map(|start_ms| {
        slices.map(|(at, length)| format!("pause@{}ms+{length}ms:2-3", start_ms + at))
    });
    assert_not_held_back(cool_mix(150.0, 4.0, pauses), 5, 10, 0);
}

#[test]
fn a_stall_on_a_slow_network_holds_nobody_back_five_seconds_later() {
    for fault in ["pause@500ms+1s:0-7", "slow_disk@0s+1500ms:0-7/300ms", "cut@500ms+1s:2"] {
        assert_not_held_back(cool_mix(150.0, 7.5, [fault.into()]), 8, 30, 6500);
    }
}

#[test]
fn five_seconds_after_a_slow_spell_the_retries_of_hot_keys_delay_no_other_work() {
    let [before, after] = around_a_slow_spell(50);
    assert!(after < 3 * before, "the median is {after} µs, and was {before}");
}

#[test]
fn five_seconds_after_a_slow_spell_even_the_hottest_keys_are_prompt_again() {
    let [before, after] = around_a_slow_spell(99);
    assert!(before < 500_000, "p99 was {before} µs to begin with");
    assert!(after < 1_000_000, "the hottest keys still have a backlog: p99 is {after} µs");
}

/// For four seconds every host loses 70% of its time. Gives a percentile of the latency before, and 5 to 9 s later.
fn around_a_slow_spell(percent: usize) -> [u64; 2] {
    let pauses = (2000..6000).step_by(100).flat_map(|ms| {
        [format!("pause@{ms}ms+70ms:0-19"), format!("pause@{}ms+70ms:20-39", ms + 40)]
    });
    let faults = pauses.map(|it| it.parse().unwrap()).collect();
    let workload = Workload { hottest_rate: 40.0, faults, ..Workload::new(40, 6, 500.0, 15.0, 1) };
    let trace: Trace = workload.trace().collect();
    let (stories, _) = play(&trace, on_shared_cores(6, 42), 1);
    [1..2, 11..15].map(|seconds| {
        let all = trace.transactions.iter().zip(&stories);
        let due = all.filter(|(it, _)| seconds.contains(&(it.at_us / 1_000_000)));
        let mut latencies = Vec::from_iter(due.map(|(it, story)| match story.end {
            Some((at_us, Ending::Done)) => at_us - it.at_us,
            _ => u64::MAX,
        }));
        latencies.sort_unstable();
        latencies[latencies.len() * percent / 100]
    })
}

fn on_shared_cores(cores: u32, cpu_us: u64) -> Conditions {
    let (cpu, overheads) = (Duration::from_micros(cpu_us), Some(Overheads::measured(Some(cores))));
    Conditions { replicas: 6, cpu, overheads, ..wide(None) }
}

/// Twelve hosts are offered over twice what they can commit. They are back at 6.5 s.
// Known issue: journal/bugs/late-locks-after-a-blackout-of-six.md
#[test]
#[should_panic(expected = "retries are late")]
fn what_a_power_loss_has_aborted_on_an_overloaded_fleet_begins_again_within_five_seconds() {
    let faults = vec!["power_loss@6s+500ms:0-11".parse().unwrap()];
    let workload = Workload { hottest_rate: 2.0, faults, ..Workload::new(12, 2, 300.0, 18.0, 1) };
    let conditions = Conditions { drain: Duration::ZERO, ..on_shared_cores(2, 150) };
    let (stories, _) = play(&workload.trace().collect(), conditions, 1);
    let struck = stories.iter().filter(|it| it.aborts.iter().any(|it| it.1 == Reason::Failure));
    let (prompt, late): (Vec<_>, Vec<_>) =
        struck.partition(|it| matches!(it.end, Some((..12_500_000, Ending::Done))));
    assert!(prompt.len() > 100, "only {} are in time", prompt.len());
    assert!(late.is_empty(), "{} retries are late, and {} in time", late.len(), prompt.len());
}

#[test]
fn a_long_stall_at_hot_keys_turns_no_owner_away_that_cannot_yield() {
    let faults = vec!["slow_disk@1s+2s:0-15/100ms".parse().unwrap()];
    let workload = Workload { retries: 0, faults, ..Workload::new(16, 6, 800.0, 4.0, 1) };
    let (stories, _) = play(&workload.trace().collect(), wide(None), 1);
    let aborts = stories.iter().flat_map(|story| &story.aborts);
    let times = Vec::from_iter(aborts.filter(|it| it.1 == Reason::Overload).map(|it| it.0));
    assert!(times.iter().all(|&at_us| at_us > 1_000_000), "the keys are past their limit anyway");
    assert!(times.is_empty(), "{} owners are turned away", times.len());
}

// Known issue: journal/bugs/wide-reboot-on-few-cores.md
#[test]
#[should_panic(expected = "still fail")]
fn many_hosts_that_share_a_core_serve_five_seconds_after_a_power_loss() {
    let faults = vec!["power_loss@2s+500ms:0-95".parse().unwrap()];
    let workload =
        Workload { retries: 0, hottest_rate: 1.0, faults, ..Workload::new(96, 2, 10.0, 9.0, 1) };
    let trace: Trace = workload.trace().collect();
    let conditions = Conditions { drain: Duration::from_secs(1), ..on_shared_cores(1, 150) };
    let (stories, _) = play(&trace, conditions, 1);
    let failed = trace
        .transactions
        .iter()
        .zip(stories)
        .filter(|it| !matches!(it.1.end, Some((_, Ending::Done))));
    let times = Vec::from_iter(failed.map(|it| it.0.at_us));
    assert!(times.iter().all(|&due_us| due_us > 1_000_000), "the load is too much anyway");
    assert!(times.iter().all(|&due_us| due_us < 7_500_000), "transactions still fail");
}
