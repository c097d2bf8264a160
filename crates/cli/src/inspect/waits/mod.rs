//! `amalgam waits` and `amalgam deadlocks`

mod draw;

use std::collections::{BTreeMap, BTreeSet};

use amalgam_wire::{
    HostId, TxnId,
    inspect::{Claim, Lock, Question},
};
use anyhow::Result;
use serde::Serialize;

use self::draw::Format;
use super::survey::Reach;
use crate::text;

#[derive(clap::Args)]
pub struct WaitsArgs {
    /// Only this transaction's waits, and those of whoever it waits for, on whichever host
    txn: Option<TxnId>,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    reach: Reach,
}

#[derive(clap::Args)]
pub struct DeadlocksArgs {
    /// How many of the latest to show
    #[arg(long, default_value_t = 20)]
    last: usize,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    reach: Reach,
}

#[derive(clap::Args)]
struct Output {
    #[arg(long, value_enum, default_value_t, default_value_if("json", "true", "json"))]
    format: Format,
    /// The same as --format json
    #[arg(long, conflicts_with = "format")]
    json: bool,
}

#[derive(Serialize)]
struct Wait {
    waiter: TxnId,
    host: HostId,
    server: String,
    key: String,
    /// The holders that it conflicts with. In a cycle: the next member, holder or not.
    waits_for: Vec<TxnId>,
    /// The nearest waiter ahead that it conflicts with. Naming them all would be quadratic.
    #[serde(skip_serializing_if = "Option::is_none")]
    behind: Option<TxnId>,
    /// Any one holder letting go is enough.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pool: bool,
}

#[derive(Serialize)]
struct Deadlock {
    ago_ms: u64,
    /// Starts at the victim.
    cycle: Vec<Wait>,
}

pub fn waits(args: WaitsArgs) -> Result<bool> {
    let survey = args.reach.survey(&Question { locks: true, ..Question::default() })?;
    let mut waits = Vec::new();
    for (&host, report) in &survey.reports {
        waits.extend(report.locks.iter().flat_map(|lock| waits_in(host, lock)));
    }
    if let Some(txn) = args.txn {
        waits = followed_from(txn, waits);
    }
    text::print(&args.output.format.waits(&waits)?)?;
    Ok(survey.is_whole())
}

pub fn deadlocks(args: DeadlocksArgs) -> Result<bool> {
    let survey = args.reach.survey(&Question { deadlocks: true, ..Question::default() })?;
    let mut found: Vec<_> = survey.reports.values().flat_map(|it| &it.deadlocks).collect();
    found.sort_by_key(|deadlock| deadlock.ago_ms);
    let latest = found.iter().take(args.last).rev();
    let deadlocks: Vec<_> =
        latest.map(|it| Deadlock { ago_ms: it.ago_ms, cycle: waits_around(&it.cycle) }).collect();
    text::print(&args.output.format.deadlocks(&deadlocks)?)?;
    Ok(survey.is_whole())
}

fn waits_in(host: HostId, queue: &Lock) -> Vec<Wait> {
    let held = queue.claims.partition_point(|claim| claim.holds);
    let (holders, waiters) = queue.claims.split_at(held);
    // The last waiter that a writer, a reader and an adder would each be behind.
    let (mut last, mut before_reader, mut before_adder) = (None, None, None);
    let wait = |claim: &Claim| {
        let conflicts = |holder: &&Claim| {
            queue.pool || (holder.txn != claim.txn && holder.conflicts_with(claim))
        };
        let holders: BTreeSet<_> = holders.iter().filter(conflicts).map(|it| it.txn).collect();
        let ahead = match (claim.exclusive, claim.adds()) {
            (true, _) => last,
            (false, true) => before_adder,
            (false, false) => before_reader,
        };
        last = Some(claim.txn);
        before_reader = if claim.exclusive || claim.adds() { last } else { before_reader };
        before_adder = if claim.adds() { before_adder } else { last };
        Wait {
            waiter: claim.txn,
            host,
            server: queue.server.clone(),
            key: queue.key.clone(),
            behind: ahead.filter(|ahead| !queue.pool && !holders.contains(ahead)),
            waits_for: holders.into_iter().collect(),
            pool: queue.pool,
        }
    };
    waiters.iter().map(wait).collect()
}

fn waits_around(cycle: &[amalgam_wire::Wait]) -> Vec<Wait> {
    let wait = |(step, next): (&amalgam_wire::Wait, &amalgam_wire::Wait)| Wait {
        waiter: step.waiter,
        host: step.host,
        server: step.server.clone(),
        key: step.key.escape_ascii().to_string(),
        waits_for: vec![next.waiter],
        behind: None,
        pool: false,
    };
    cycle.iter().zip(cycle.iter().cycle().skip(1)).map(wait).collect()
}

/// The waits that `start` leads to, nearest first.
fn followed_from(start: TxnId, waits: Vec<Wait>) -> Vec<Wait> {
    let mut by_waiter = BTreeMap::<_, Vec<_>>::new();
    waits.into_iter().for_each(|wait| by_waiter.entry(wait.waiter).or_default().push(wait));
    let mut followed = by_waiter.remove(&start).unwrap_or_default();
    let mut next = 0;
    while let Some(wait) = followed.get(next) {
        let blockers = wait.waits_for.iter().chain(&wait.behind);
        let beyond: Vec<_> = blockers.filter_map(|txn| by_waiter.remove(txn)).flatten().collect();
        followed.extend(beyond);
        next += 1;
    }
    followed
}
