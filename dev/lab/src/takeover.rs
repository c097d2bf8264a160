//! What the loss of a birth host costs the others, measured with a trace.
//!
//! Under the standard mix, one host fails. Just before, *holders* born there lock cells on other hosts
//! and ask to commit at staggered times, so the fault finds some of them working, some prepared and some
//! decided. A *waiter* from elsewhere queues for each holder's cells, and gets them when they are free.

use compact_str::format_compact;

use crate::{
    history::{Attempt, Fault, FaultKind, History},
    report::{Facts, Latency, NEVER, Report},
    trace::{Op, Step, Trace, Transaction},
    workload::Workload,
};

const WARM_UP_US: u64 = 1_000_000;
const FAULT_AT_US: u64 = 3_000_000;
const FAULT_US: u64 = 2_000_000;
const SECONDS: f64 = 8.0;

const HOLDERS: u64 = 32;
const HOLDER_LEAD_US: u64 = 100_000;
const WAITER_LEAD_US: u64 = 50_000;
/// The holders ask to commit this far apart, most of them before the fault.
const STAGGER_US: u64 = 200;

/// Above every id of the standard mix. Holders have the even ones.
const PROBE_ID_FIRST: u64 = 1 << 48;

/// The standard mix, with a fault of `victim` and the probes for it. It needs three hosts.
pub fn trace(workload: &Workload, kind: FaultKind, victim: u16) -> Trace {
    let fault = Fault { kind, at_us: FAULT_AT_US, hosts: vec![victim], for_us: Some(FAULT_US) };
    let workload = Workload { faults: vec![fault], seconds: SECONDS, ..workload.clone() };
    let mut trace = workload.trace().collect();
    trace.transactions.extend((0..HOLDERS).flat_map(|nth| probes(workload.hosts, victim, nth)));
    trace.transactions.sort_by_key(|transaction| transaction.at_us);
    trace
}

fn probes(hosts: u16, victim: u16, nth: u64) -> [Transaction; 2] {
    let hosts = u64::from(hosts);
    let other = |nth: u64| ((u64::from(victim) + 1 + nth % (hosts - 1)) % hosts) as u16;
    let key = format_compact!("probe-{nth}");
    let add = |host| Step::Op(Op { host, key: key.clone(), delta: Some(1), ..Op::default() });
    let adds = Step::All(vec![add(other(nth)), add(other(nth + 1))]);
    let hold = Step::Sleep { us: HOLDER_LEAD_US - nth * STAGGER_US };
    let id = PROBE_ID_FIRST + 2 * nth;
    [
        Transaction::new(id, FAULT_AT_US - HOLDER_LEAD_US, victim, vec![adds.clone(), hold]),
        // Only its last try counts, so a false alarm makes the figure worse but not void.
        Transaction {
            retries: 16,
            ..Transaction::new(id + 1, FAULT_AT_US - WAITER_LEAD_US, other(nth), vec![adds])
        },
    ]
}

/// What the fault cost. A time is [`NEVER`] if what it waits for did not happen.
#[derive(Clone, Debug)]
pub struct Cost {
    /// How many of the host's attempts had asked to commit and not yet heard.
    pub caught_committing: usize,
    /// From the fault until the last waiter had its locks.
    pub locks_free_us: u64,
    /// From the fault until the last attempt that was under way on another host had a definite answer.
    pub caught_answer_us: u64,
    /// The longest that any attempt went without one, counted from the fault at the earliest. That is mostly
    /// a retry which is held back, or the recorder's own patience with a paused host.
    pub any_answer_us: u64,
    /// In the worst second, of transactions that neither touched the host nor queued behind one that did.
    pub bystanders_p99_us: u64,
    /// Of all transactions, before the fault.
    pub healthy_p99_us: u64,
    /// From the end of the fault until a transaction that was born on the host committed.
    pub commits_again_us: u64,
}

/// Reads the history of a [`trace`]; `None` if its fault was never applied.
pub fn cost(mut history: History) -> Option<Cost> {
    let fault = history.faults.first()?.clone();
    let (at_us, healed_us) = (fault.at_us, fault.until_us());
    let since =
        |from_us: u64, at_us: Option<u64>| at_us.map_or(NEVER, |it| it.saturating_sub(from_us));
    let attempts = || history.attempts.iter();
    let born = || attempts().filter(|it| fault.hosts.contains(&it.from));

    let is_caught = |it: &&Attempt| it.commit_us.is_some_and(|us| us < at_us) && it.end_us > at_us;
    let caught_committing = born().filter(is_caught).count();
    let freed = |nth| {
        let waiter = attempts().filter(|it| it.id == PROBE_ID_FIRST + 2 * nth + 1);
        let ops = &waiter.max_by_key(|it| it.try_index)?.ops;
        ops.iter().map(|op| since(at_us, op.done_us)).max()
    };
    let locks_free_us = (0..HOLDERS).map(|nth| freed(nth).unwrap_or(NEVER)).max()?;
    let answer = |it: &Attempt| since(it.begin_us.max(at_us), it.decided().map(|(_, us)| us));
    let others = attempts().filter(|it| it.begin_us <= at_us && !fault.hosts.contains(&it.from));
    let (caught_answer_us, any_answer_us) =
        (others.map(answer).max()?, attempts().map(answer).max()?);
    let again = born().filter(|it| it.begin_us >= healed_us).filter_map(Attempt::committed_us);
    let commits_again_us = since(healed_us, again.min());
    let calm =
        attempts().filter(|it| (WARM_UP_US..FAULT_AT_US - 2 * HOLDER_LEAD_US).contains(&it.due_us));
    let healthy: Latency = calm.filter_map(|it| Some(it.committed_us()? - it.due_us)).collect();

    history.attempts.retain(|attempt| attempt.id < PROBE_ID_FIRST);
    let report = Report::new(&history, &Facts { warm_up_us: WARM_UP_US, ..Facts::default() });
    Some(Cost {
        caught_committing,
        locks_free_us,
        caught_answer_us,
        any_answer_us,
        bystanders_p99_us: report.worst_bystander_second?.latency.p99_us,
        healthy_p99_us: healthy.p99_us,
        commits_again_us,
    })
}
