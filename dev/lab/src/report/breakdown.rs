//! Where the time went: the phases of typical and of the slowest transactions, and why those were slow.

use std::{collections::BTreeMap, fmt};

use rayon::prelude::*;
use serde::Serialize;

use super::{Latency, Micros, bystanders::is_struck, locks::Locks, transactions::Transaction};
use crate::history::{Attempt, Fault};

/// In order. They add up to a transaction's latency. A plan's commit is part of its calls.
const PHASES: [&str; 6] =
    ["owner was late", "earlier tries", "begin", "waiting for locks", "calls", "commit"];
const EARLIER_TRIES: usize = 1;
const LOCKS: usize = 3;
const COMMIT: usize = 5;

/// A host is slow if its unblocked calls or its commits have a p99 of so many times the median host's.
const SLOW_FACTOR: u64 = 2;

type Phases = [u64; PHASES.len()];

/// Of the transactions that committed.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Breakdown {
    /// Each phase, and last their sum.
    pub phases: Vec<Phase>,
    /// Of the slowest 1%, how many had each cause.
    pub causes: BTreeMap<Cause, u64>,
    /// The operations of a typical transaction, and of one of the slowest.
    pub operations: [f64; 2],
    /// By number.
    pub hosts: Vec<Host>,
    /// The share of all transactions that touch a slow host.
    pub on_slow_hosts: f64,
}

/// One part of the latency.
#[derive(Clone, Debug, Serialize)]
pub struct Phase {
    /// In words.
    pub name: &'static str,
    /// Its mean in the tenth of the transactions that is nearest to the median.
    pub typical_us: u64,
    /// Its mean in the slowest 1%.
    pub slowest_us: u64,
    /// Its mean on each birth host: for the median host, the one at 90%, and the last.
    pub by_host_us: [u64; 3],
    /// Which host that last one is.
    pub last_host: usize,
}

/// Why a transaction was among the slowest. The first that applies counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// It touched a host that had failed.
    Fault,
    /// Most of its time went to others' locks.
    Locks,
    /// Most of its time went to tries that aborted.
    Retries,
    /// It touched a slow host.
    SlowHost,
    /// None of these.
    Other,
}

/// How quick one host was.
#[derive(Clone, Debug, Serialize)]
pub struct Host {
    /// Calls to it that waited for no lock and made no further call.
    pub calls: Latency,
    /// The commits of those that were born on it.
    pub commits: Latency,
    /// Their whole latency.
    pub born: Latency,
    /// Whether it was much slower than the median host.
    pub is_slow: bool,
}

struct Timed<'a> {
    transaction: &'a Transaction<'a>,
    phases: Phases,
    total_us: u64,
}

impl Breakdown {
    pub(super) fn new<'a>(
        measured: impl Iterator<Item = &'a Transaction<'a>>,
        locks: &Locks,
        faults: &[Fault],
        hosts: u16,
    ) -> Self {
        let timed = |transaction| {
            let phases = phases(transaction, locks)?;
            Some(Timed { transaction, phases, total_us: phases.iter().sum() })
        };
        let mut all: Vec<_> = Vec::from_iter(measured).into_par_iter().filter_map(timed).collect();
        if all.is_empty() {
            return Self::default();
        }
        all.par_sort_unstable_by_key(|it| it.total_us);
        let between =
            |from: usize, to: usize| &all[all.len() * from / 100..(all.len() * to).div_ceil(100)];
        let (typical, slowest) = (between(45, 55), between(99, 100));
        let born = by_host(hosts, all.iter().map(|it| (it.transaction.last().from, it)));
        let hosts = rate_hosts(&all, &born, locks);

        let phase = |(index, name): (usize, _)| {
            let us = |it: &Timed| it.phases.get(index).copied().unwrap_or(it.total_us) as f64;
            let busy = born.iter().enumerate().filter(|(_, it)| !it.is_empty());
            let means = busy.map(|(host, it)| (mean(it.iter().map(|it| us(it))) as u64, host));
            let mut means = Vec::from_iter(means);
            means.sort_unstable();
            let at = |percent: usize| means.get((means.len() * percent).div_ceil(100).max(1) - 1);
            let places = [50, 90, 100].map(|percent| at(percent).copied().unwrap_or_default());
            let [typical_us, slowest_us] =
                [typical, slowest].map(|it| mean(it.iter().map(us)) as u64);
            let (by_host_us, last_host) = (places.map(|it| it.0), places[2].1);
            Phase { name, typical_us, slowest_us, by_host_us, last_host }
        };
        let is_slow = |host: u16| hosts.get(usize::from(host)).is_some_and(|it| it.is_slow);
        let is_on_slow_host = |it: &Timed| it.transaction.last().hosts().any(is_slow);
        let mut causes = BTreeMap::new();
        for it in slowest {
            let waited_us = it.phases[LOCKS] + it.phases[EARLIER_TRIES];
            let cause = match 2 * waited_us > it.total_us {
                _ if is_struck(it.transaction, faults) => Cause::Fault,
                true if it.phases[LOCKS] > it.phases[EARLIER_TRIES] => Cause::Locks,
                true => Cause::Retries,
                false if is_on_slow_host(it) => Cause::SlowHost,
                false => Cause::Other,
            };
            *causes.entry(cause).or_default() += 1;
        }
        let operations = |it: &Timed| it.transaction.last().ops.len() as f64;
        Self {
            phases: PHASES.into_iter().chain(["in all"]).enumerate().map(phase).collect(),
            causes,
            operations: [typical, slowest].map(|it| mean(it.iter().map(operations))),
            on_slow_hosts: mean(all.iter().map(|it| f64::from(is_on_slow_host(it)))),
            hosts,
        }
    }
}

fn phases(transaction: &Transaction, locks: &Locks) -> Option<Phases> {
    let (first, last) = (transaction.tries[0], transaction.last());
    let end_us = last.committed_us()?;
    let asked_us = last.commit_us.unwrap_or(end_us);
    let called_us = last.ops.iter().map(|op| op.sent_us).min().unwrap_or(asked_us);
    let unblocked_us = called_us + blocked_us(last, locks);
    let mut now_us = last.due_us;
    Some([first.begin_us, last.begin_us, called_us, unblocked_us, asked_us, end_us].map(|at_us| {
        let took_us = at_us.saturating_sub(now_us);
        now_us += took_us;
        took_us
    }))
}

/// How long at least one of its calls stood behind another transaction.
fn blocked_us(attempt: &Attempt, locks: &Locks) -> u64 {
    let wait = |op| Some((locks.blocked_until_us((attempt, op))?, op));
    let waits = attempt.ops.iter().filter_map(wait).map(|(until_us, op)| (op.sent_us, until_us));
    let mut waits = Vec::from_iter(waits);
    waits.sort_unstable();
    let (mut now_us, mut sum_us) = (0, 0);
    for (from_us, until_us) in waits {
        sum_us += until_us.saturating_sub(from_us.max(now_us));
        now_us = now_us.max(until_us);
    }
    sum_us
}

fn rate_hosts(all: &[Timed], born: &[Vec<&Timed>], locks: &Locks) -> Vec<Host> {
    let attempts = all.par_iter().map(|it| it.transaction.last());
    let calls = attempts.filter(|it| !it.plan).flat_map_iter(|it| {
        let is_plain = it.ops.iter().all(|op| !op.nested);
        let ops = it.ops.iter().filter(move |_| is_plain);
        ops.filter(move |op| locks.blocked_until_us((it, op)).is_none())
            .map(|op| (op.host, it.over_us(op).saturating_sub(op.sent_us)))
    });
    let calls = by_host(born.len() as u16, calls.collect::<Vec<_>>());
    let host = |(calls, born): (Vec<u64>, &Vec<&Timed>)| Host {
        calls: calls.into_iter().collect(),
        commits: born.iter().map(|it| it.phases[COMMIT]).collect(),
        born: born.iter().map(|it| it.total_us).collect(),
        is_slow: false,
    };
    let mut hosts: Vec<_> = calls.into_par_iter().zip(born).map(host).collect();
    for p99_us in [|it: &Host| it.calls.p99_us, |it: &Host| it.commits.p99_us] {
        let usual_us = hosts.iter().map(p99_us).filter(|&us| us > 0).collect::<Latency>().p50_us;
        hosts.iter_mut().for_each(|it| it.is_slow |= p99_us(it) > SLOW_FACTOR * usual_us);
    }
    hosts
}

fn by_host<T>(hosts: u16, items: impl IntoIterator<Item = (u16, T)>) -> Vec<Vec<T>> {
    let mut lists = Vec::from_iter((0..hosts).map(|_| Vec::new()));
    for (host, item) in items {
        if let Some(list) = lists.get_mut(usize::from(host)) {
            list.push(item);
        }
    }
    lists
}

fn mean(figures: impl ExactSizeIterator<Item = f64>) -> f64 {
    let count = figures.len().max(1);
    figures.sum::<f64>() / count as f64
}

impl fmt::Display for Breakdown {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:20}{:>24}{:>36}", "mean time", "of transactions", "by birth host")?;
        let heads = ["typical", "slowest 1%", "median", "at 90%", "last"];
        writeln!(f, "{:20}{}", "", heads.map(|it| format!("{it:>12}")).concat())?;
        for &Phase { name, typical_us, slowest_us, by_host_us: [a, b, c], last_host } in
            &self.phases
        {
            let figures = [typical_us, slowest_us, a, b, c].map(|us| format!("{:>12}", Micros(us)));
            writeln!(f, "{name:20}{} (host {last_host})", figures.concat())?;
        }
        let [typical, slowest] = self.operations;
        writeln!(
            f,
            "{:20}{typical:>12.1}{slowest:>12.1}\n\nWhy the slowest 1% were slow:",
            "operations"
        )?;
        for (cause, count) in &self.causes {
            let cause = match cause {
                Cause::Fault => "touched a failed host",
                Cause::Locks => "mostly waited for others' locks",
                Cause::Retries => "mostly tried in vain",
                Cause::SlowHost => "touched a slow host",
                Cause::Other => "had none of these causes",
            };
            writeln!(f, "{count:>10} {cause}")?;
        }
        let slow = self.hosts.iter().enumerate().filter(|(_, it)| it.is_slow).map(|(host, _)| host);
        let (slow, percent) = (Vec::from_iter(slow), 100.0 * self.on_slow_hosts);
        writeln!(f, "The slow hosts, which {percent:.1}% of all transactions touch: {slow:?}")
    }
}
