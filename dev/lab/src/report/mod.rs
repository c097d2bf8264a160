//! The figures of a run, from its history: as text, as JSON and as one HTML page.
//!
//! A transaction's latency runs from when it was due until its owner knew that it had committed,
//! over all its tries. One that never committed is infinitely late, unless the trace itself asked
//! for the abort. Percentiles are exact.

mod breakdown;
mod bystanders;
mod chart;
mod convoys;
mod html;
mod latency;
mod locks;
mod restarts;
mod text;
mod timeline;
mod transactions;

use std::{collections::BTreeMap, ops::Range};

pub use breakdown::{Breakdown, Cause};
pub use convoys::Convoys;
pub use latency::{Latency, Micros, NEVER};
pub use locks::COOL_DIVISOR;
use locks::Locks;
use serde::{Deserialize, Serialize};
pub use timeline::Interval;
use transactions::Transaction;

use crate::{
    history::{Fault, History, Op, Outcome, Reason},
    workload::Part,
};

/// How many keys count as hot.
const HOT_KEYS: usize = 100;

/// What a history does not show. The totals run from the end of the warm-up to that of the load.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Facts {
    /// How many copies of each log there are.
    pub replicas: Option<u32>,
    /// Transactions that were due before this are left out of the latencies and the costs.
    pub warm_up_us: u64,
    /// The CPU time of the whole machine, the driver's included.
    pub cpu_seconds: Option<f64>,
    /// Between hosts, as the daemons count them. Older histories call them packets.
    #[serde(alias = "packets")]
    pub socket_writes: Option<u64>,
    /// As the kernel counts them, so with bare acknowledgements and retransmissions.
    pub tcp_segments: Option<u64>,
    /// Messages between detectors, each in a packet of its own at worst.
    pub detector_messages: Option<u64>,
    /// Of all logs.
    pub fsyncs: Option<u64>,
    /// Written to all logs.
    pub log_bytes: Option<u64>,
    /// How many hosts those totals cover, if not all.
    pub hosts: Option<u32>,
    /// When convoys stood and cycles closed beside the mix. Their members are reported apart.
    pub convoys_us: Option<Range<u64>>,
}

/// The figures of a run.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The trace's name.
    pub name: String,
    /// How many hosts there were.
    pub hosts: u16,
    /// How many services each ran.
    pub services: usize,
    /// What was measured beside the history.
    pub facts: Facts,
    /// Until the last transaction was due.
    pub seconds: f64,
    /// How many transactions were due.
    pub transactions: u64,
    /// How many of them committed.
    pub commits: u64,
    /// From due to committed.
    pub latency: Latency,
    /// The same, for transactions that touch one of the 100 hottest keys.
    pub hot_latency: Latency,
    /// The same, for those whose keys are all used at most a tenth as often as the hottest.
    pub cool_latency: Latency,
    /// Where that time went.
    pub breakdown: Breakdown,
    /// From asking to commit until knowing that it did.
    pub commit_latency: Latency,
    /// How many attempts they took.
    pub tries: u64,
    /// Aborted attempts.
    pub aborts: BTreeMap<Reason, u64>,
    /// Attempts whose owner was told `unknown`.
    pub unknowns: u64,
    /// What the transactions cost.
    pub costs: Costs,
    /// If there were any beside the mix.
    pub convoys: Option<Convoys>,
    /// The faults that were applied.
    pub faults: Vec<Fault>,
    /// From each start of a host that was killed until a recoverable service there answered.
    pub restarts: Latency,
    /// How long a call waited, after a host had failed, for a lock that a transaction from there had left.
    pub stranded_locks: Latency,
    /// The same, without the waiters that need a failed host themselves.
    pub stranded_locks_of_bystanders: Latency,
    /// With faults: the second with the worst p99, among transactions that neither touched a failed
    /// host nor queued behind one that did.
    pub worst_bystander_second: Option<Second>,
    /// And every second of theirs.
    pub bystanders: Vec<Second>,
    /// The run in equal steps.
    pub timeline: Vec<Interval>,
}

/// The totals of [`Facts`], divided.
#[derive(Clone, Debug, Serialize)]
pub struct Costs {
    /// For the whole machine.
    pub commits_per_core_second: Option<f64>,
    /// Between hosts.
    pub socket_writes_per_transaction: Option<f64>,
    /// By the kernel's count.
    pub tcp_segments_per_transaction: Option<f64>,
    /// Between hosts.
    pub detector_messages_per_transaction: Option<f64>,
    /// On all replicas together.
    pub fsyncs_per_transaction: Option<f64>,
    /// On all replicas together.
    pub log_bytes_per_transaction: Option<f64>,
    /// Each host counts as one disk.
    pub fsyncs_per_disk_second: Option<f64>,
}

/// The transactions that were due in one second of the run.
#[derive(Clone, Debug, Serialize)]
pub struct Second {
    /// Which second, from 0.
    pub second: u64,
    /// How long they took.
    pub latency: Latency,
}

impl Report {
    /// Works out the figures.
    pub fn new(history: &History, facts: &Facts) -> Self {
        let mut attempts = transactions::sorted_attempts(history);
        attempts.retain(|it| facts.convoys_us.is_none() || Part::of(it.id) == Part::Mix);
        let all = transactions::group(&attempts);
        let measured = || all.iter().filter(|it| it.due_us() >= facts.warm_up_us);
        let locks = Locks::new(&all);
        let (is_hot, most_uses) = locks.hottest(HOT_KEYS);
        let is_cool = |op: &Op| locks.uses(op) <= (most_uses / COOL_DIVISOR).max(1);
        let load_end_us = all.iter().map(Transaction::due_us).max().unwrap_or(0);
        let seconds = load_end_us as f64 / 1e6;
        let commits = all.iter().filter(|it| it.is_committed()).count() as u64;
        let mut aborts = BTreeMap::new();
        for reason in attempts.iter().filter_map(|attempt| attempt.reason) {
            *aborts.entry(reason).or_default() += 1;
        }
        let bystanders = bystanders::seconds(&all, &history.faults, facts.warm_up_us);
        Self {
            name: history.header.name.clone(),
            hosts: history.header.hosts,
            services: history.header.services.len(),
            facts: facts.clone(),
            seconds,
            transactions: all.len() as u64,
            commits,
            latency: measured().filter_map(Transaction::latency_us).collect(),
            hot_latency: measured()
                .filter(|it| it.ops().any(&is_hot))
                .filter_map(|it| it.latency_us())
                .collect(),
            cool_latency: measured()
                .filter(|it| it.ops().all(is_cool))
                .filter_map(|it| it.latency_us())
                .collect(),
            breakdown: Breakdown::new(measured(), &locks, &history.faults, history.header.hosts),
            commit_latency: measured().filter_map(Transaction::commit_call_us).collect(),
            tries: attempts.len() as u64,
            aborts,
            unknowns: attempts.iter().filter(|it| it.outcome == Outcome::Unknown).count() as u64,
            costs: Costs::new(history, facts, measured(), seconds),
            convoys: facts.convoys_us.as_ref().map(|during_us| Convoys::new(history, during_us)),
            faults: history.faults.clone(),
            restarts: restarts::times(history, load_end_us),
            stranded_locks: locks::stranded(&all, &history.faults),
            stranded_locks_of_bystanders: locks::stranded_for_bystanders(&all, &history.faults),
            worst_bystander_second: bystanders.iter().max_by_key(|it| it.latency.p99_us).cloned(),
            bystanders,
            timeline: timeline::intervals(&all),
        }
    }
}

impl Costs {
    fn new<'a>(
        history: &History,
        facts: &Facts,
        measured: impl Iterator<Item = &'a Transaction<'a>> + Clone,
        seconds: f64,
    ) -> Self {
        let transactions = measured.clone().count() as f64;
        let commits = measured.filter(|it| it.is_committed()).count() as f64;
        let disks = f64::from(facts.hosts.unwrap_or(history.header.hosts.into()));
        let disk_seconds = disks * (seconds - facts.warm_up_us as f64 / 1e6);
        let each = |total: Option<u64>| ratio(total? as f64, transactions);
        Self {
            commits_per_core_second: facts.cpu_seconds.and_then(|cpu| ratio(commits, cpu)),
            socket_writes_per_transaction: each(facts.socket_writes),
            tcp_segments_per_transaction: each(facts.tcp_segments),
            detector_messages_per_transaction: each(facts.detector_messages),
            fsyncs_per_transaction: each(facts.fsyncs),
            log_bytes_per_transaction: each(facts.log_bytes),
            fsyncs_per_disk_second: facts.fsyncs.and_then(|it| ratio(it as f64, disk_seconds)),
        }
    }
}

fn ratio(amount: f64, per: f64) -> Option<f64> {
    (per > 0.0).then(|| amount / per)
}

#[cfg(test)]
mod tests;
