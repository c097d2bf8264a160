//! Reports on small histories whose figures are known.

use super::*;
use crate::history::{Attempt, Cell, FaultKind, Header, Op, OpKind};

/// A commit on one host that is due and over at these times, and adds to these keys.
fn commit(id: u64, host: u16, (due_ms, end_ms): (u64, u64), keys: &[&str]) -> Attempt {
    let (due_us, end_us) = (due_ms * 1000, end_ms * 1000);
    let (done_us, saw) = (Some(end_us - 200), Some(Cell::default()));
    let add = Op { kind: OpKind::Add, host, sent_us: due_us, done_us, saw, ..Op::default() };
    let ops = keys.iter().map(|&key| Op { key: key.into(), ..add.clone() }).collect();
    let (outcome, commit_us) = (Outcome::Committed, Some(end_us - 100));
    Attempt {
        id,
        from: host,
        due_us,
        begin_us: due_us,
        commit_us,
        end_us,
        outcome,
        ops,
        ..<_>::default()
    }
}

fn aborted(attempt: Attempt, reason: Reason) -> Attempt {
    Attempt { outcome: Outcome::Aborted, reason: Some(reason), commit_us: None, ..attempt }
}

fn history(attempts: impl IntoIterator<Item = Attempt>) -> History {
    let mut history = History::new(Header::new("a <b> test", 4, Vec::new()));
    history.attempts.extend(attempts);
    history
}

fn report(attempts: impl IntoIterator<Item = Attempt>) -> Report {
    Report::new(&history(attempts), &Facts::default())
}

#[test]
fn percentiles_are_exact() {
    let latency: Latency = (1..=2000).rev().collect();
    assert_eq!(latency.figures().map(|it| it.0), [1000, 1980, 1998, 2000]);
}

#[test]
fn latency_runs_over_all_tries_until_the_outcome_is_known() {
    let first = aborted(commit(1, 0, (10, 20), &[]), Reason::Deadlock);
    let (outcome, resolved) = (Outcome::Unknown, Some(Outcome::Committed));
    let second = Attempt { try_index: 1, begin_us: 25_000, ..commit(1, 0, (10, 30), &[]) };
    let report =
        report([Attempt { outcome, resolved, resolved_us: Some(90_000), ..second }, first]);
    assert_eq!((report.latency.count, report.latency.max_us), (1, 80_000));
    assert_eq!(report.commit_latency.max_us, 60_100);
    assert_eq!((report.aborts[&Reason::Deadlock], report.unknowns), (1, 1));
}

#[test]
fn what_never_commits_is_infinitely_late_unless_the_trace_asked_for_that() {
    let with =
        |reason| report([commit(1, 0, (0, 5), &[]), aborted(commit(2, 0, (0, 5), &[]), reason)]);
    assert_eq!(with(Reason::Requested).latency.max_us, 5000);
    let late = with(Reason::Overload);
    assert_eq!((late.latency.p50_us, late.latency.p99_us), (5000, NEVER));
    assert!(serde_json::to_value(&late).unwrap()["latency"]["p99_us"].is_null());
    assert!(late.to_string().contains("never") && late.html(None).contains(">never</text>"));
}

#[test]
fn a_restart_lasts_until_the_first_answer_after_it() {
    let answers = [(1, 10), (1, 700), (1, 400), (2, 10), (3, 900)];
    let commits = answers
        .into_iter()
        .zip(0..)
        .map(|((host, end_ms), id)| commit(id, host, (end_ms - 5, end_ms), &["k"]));
    let mut history = history(commits);
    let kill = |hosts, for_us| Fault { kind: FaultKind::Kill, at_us: 20_000, hosts, for_us };
    history.faults = vec![kill(vec![1, 2], Some(80_000)), kill(vec![0], None)];
    let restarts = Report::new(&history, &Facts::default()).restarts;
    assert_eq!((restarts.count, restarts.p50_us, restarts.max_us), (2, 299_800, NEVER));
}

#[test]
fn hot_keys_are_the_most_used() {
    let key = |id: u64| format!("k{}", if id < 200 { id / 2 } else { id });
    let report = report((0..500).map(|id| commit(id, 0, (0, 1 + id), &[&key(id)])));
    assert_eq!((report.hot_latency.count, report.hot_latency.max_us), (200, 200_000));
}

#[test]
fn the_warm_up_is_drawn_but_not_counted() {
    let history = history([commit(1, 0, (0, 900), &[]), commit(2, 0, (2000, 2001), &[])]);
    let (cpu_seconds, fsyncs) = (Some(0.5), Some(40));
    let report = Report::new(
        &history,
        &Facts { warm_up_us: 1_000_000, cpu_seconds, fsyncs, ..<_>::default() },
    );
    assert_eq!(report.latency.max_us, 1000);
    assert_eq!(report.costs.commits_per_core_second, Some(2.0));
    assert_eq!(report.costs.fsyncs_per_transaction, Some(40.0));
    assert_eq!(report.costs.fsyncs_per_disk_second, Some(10.0));
    assert_eq!(report.timeline.iter().map(|it| it.commits).sum::<u64>(), 2);
}

#[test]
fn bystanders_are_those_that_no_chain_of_locks_ties_to_the_fault() {
    let struck = Attempt { from: 0, ..commit(1, 1, (1000, 1010), &["a"]) };
    let mut history = history([
        aborted(struck, Reason::Failure),
        // Its lock outlasts it and holds up 2, which holds up 3.
        commit(2, 1, (1100, 1900), &["a", "b"]),
        commit(3, 1, (1200, 1950), &["b"]),
        commit(4, 1, (1300, 1307), &["c"]),
        commit(5, 1, (2500, 2530), &["a"]),
    ]);
    history.faults.push(Fault {
        kind: FaultKind::Kill,
        at_us: 1_005_000,
        hosts: vec![0],
        for_us: None,
    });
    let report = Report::new(&history, &Facts::default());
    let page = report.html(Some(&crate::check::check(&history)));
    let worst = report.worst_bystander_second.unwrap();
    assert_eq!((worst.second, worst.latency.p99_us), (2, 30_000));
    assert_eq!(page.matches(r#"<g class="fault">"#).count(), 2);
    assert!(page.contains("<h1>a &lt;b> test</h1>"));
    assert!(page.contains("A promise was broken"), "these adds have no deltas");
}

#[test]
fn an_empty_history_has_a_page() {
    assert!(report([]).html(None).contains("0 transactions"));
}

#[test]
fn a_built_cycle_counts_only_from_when_it_closed() {
    // It holds the cell of its own host, and asks for the other's.
    let member = |cycle: u64, host: u16, (asked_ms, end_ms): (u64, u64), reason| {
        let id = (1 << 49) + 8 * cycle + u64::from(host);
        let mut attempt = aborted(commit(id, host, (0, 1), &["cell"]), reason);
        let wanted = Op { host: 1 - host, sent_us: asked_ms * 1000, ..attempt.ops[0].clone() };
        attempt.ops.push(Op { done_us: None, saw: None, ..wanted });
        Attempt { end_us: end_ms * 1000, ..attempt }
    };
    let history = history([
        member(0, 0, (300, 9000), Reason::Timeout),
        member(0, 1, (5000, 5115), Reason::Deadlock),
        // A deadline breaks this one.
        member(1, 0, (300, 9000), Reason::Timeout),
        member(1, 1, (310, 9000), Reason::Timeout),
        // One member has ended before the other asks.
        member(2, 0, (300, 400), Reason::Overload),
        member(2, 1, (500, 9000), Reason::Timeout),
        // One member never began.
        member(3, 0, (300, 9000), Reason::Timeout),
    ]);
    let cycles = Convoys::new(&history, &(0..1));
    assert_eq!((cycles.victims, cycles.without_victim, cycles.never_closed), (1, 1, 2));
    assert_eq!((cycles.broken_after.count, cycles.broken_after.max_us), (1, 115_000));
}

fn phase(report: &Report, name: &str) -> (u64, u64) {
    let phase = report.breakdown.phases.iter().find(|it| it.name == name).unwrap();
    (phase.typical_us, phase.slowest_us)
}

/// Commits of 5 ms on keys of their own, spread over the four hosts.
fn quick(count: u64) -> impl Iterator<Item = Attempt> {
    (0..count).map(|id| commit(id, id as u16 % 4, (id * 10, id * 10 + 5), &[&id.to_string()]))
}

#[test]
fn the_breakdown_tells_a_wait_for_a_lock_from_the_call_itself() {
    let pair = [commit(100, 0, (0, 40), &["hot"]), commit(101, 0, (10, 60), &["hot"])];
    let report = report(quick(98).chain(pair));
    assert_eq!(phase(&report, "waiting for locks"), (0, 30_000));
    assert_eq!(phase(&report, "calls"), (4900, 19_900));
    assert_eq!(phase(&report, "commit"), (100, 100));
    assert_eq!(phase(&report, "in all"), (5000, 50_000));
    assert_eq!(report.breakdown.causes, [(Cause::Locks, 1)].into());
    assert_eq!((report.cool_latency.count, report.cool_latency.max_us), (98, 5000));
}

#[test]
fn the_breakdown_blames_retries_a_slow_host_or_a_fault() {
    let first = aborted(commit(100, 1, (0, 20), &["a"]), Reason::Overload);
    let second = Attempt { try_index: 1, due_us: 0, ..commit(100, 1, (70, 75), &["a"]) };
    let retried = report(quick(99).chain([first, second]));
    assert_eq!(phase(&retried, "earlier tries"), (0, 70_000));
    assert_eq!(retried.breakdown.causes, [(Cause::Retries, 1)].into());

    let mut history = history(quick(99).chain([commit(100, 2, (0, 80), &["a"])]));
    let slow = Report::new(&history, &Facts::default()).breakdown;
    assert_eq!(slow.causes, [(Cause::SlowHost, 1)].into());
    assert_eq!(Vec::from_iter(slow.hosts.iter().map(|it| it.is_slow)), [false, false, true, false]);
    assert_eq!(slow.phases.last().unwrap().last_host, 2);

    history.faults.push("pause@10ms+60ms:2".parse().unwrap());
    let struck = Report::new(&history, &Facts::default()).breakdown;
    assert_eq!(struck.causes, [(Cause::Fault, 1)].into());
}

#[test]
fn a_wait_for_a_failed_hosts_lock_counts_from_the_fault_until_the_first_answer() {
    let mut holder = Attempt { from: 3, outcome: Outcome::Unknown, ..commit(1, 0, (0, 5), &["a"]) };
    holder.end_us = 900_000;
    let waiters = [commit(2, 0, (8, 310), &["a"]), commit(3, 0, (20, 700), &["a"])];
    let mut history = history(waiters.into_iter().chain([holder]));
    history.faults.push("kill@10ms+2s:3".parse().unwrap());
    let waits = Report::new(&history, &Facts::default()).stranded_locks;
    assert_eq!((waits.count, waits.max_us), (1, 299_800));
}

#[test]
fn a_waiter_that_needs_another_failed_host_is_left_out_of_the_bystanders_waits() {
    let mut holder = Attempt { from: 3, outcome: Outcome::Unknown, ..commit(1, 0, (0, 5), &["a"]) };
    holder.end_us = 900_000;
    let mut history = history([Attempt { from: 2, ..commit(2, 0, (8, 310), &["a"]) }, holder]);
    history.faults.push("kill@10ms+2s:3".parse().unwrap());
    let counts = |history: &_| {
        let report = Report::new(history, &Facts::default());
        [report.stranded_locks.count, report.stranded_locks_of_bystanders.count]
    };
    assert_eq!(counts(&history), [1, 1]);
    history.faults.push("cut@11ms+2s:2".parse().unwrap());
    assert_eq!(counts(&history), [1, 0]);
}
