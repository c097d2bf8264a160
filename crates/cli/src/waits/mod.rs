//! `amalgam waits` and `amalgam deadlocks`. One local daemon passes the question on to every host.

mod draw;

use std::{
    collections::{BTreeMap, BTreeSet},
    process::ExitCode,
    time::Duration,
};

use amalgam_daemon::Probe;
use amalgam_wire::{
    HostId, TxnId,
    deadlock::{
        Claim, FromDetector, Inspect, Inspection, Queue, Standing, ToDetector, from_detector,
    },
    local::Notice,
};
use anyhow::{Context, Result};
use serde::Serialize;

use self::draw::{Format, Name};
use crate::status::Daemons;

const PATIENCE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct WaitsArgs {
    /// Only this transaction's waits, and those of whoever it waits for, on whichever host
    txn: Option<TxnId>,
    #[arg(long, value_enum, default_value_t)]
    format: Format,
    #[command(flatten)]
    daemons: Daemons,
}

#[derive(clap::Args)]
pub struct DeadlocksArgs {
    /// How many of the latest to show
    #[arg(long, default_value_t = 20)]
    last: usize,
    #[arg(long, value_enum, default_value_t)]
    format: Format,
    #[command(flatten)]
    daemons: Daemons,
}

#[derive(Serialize)]
struct Wait {
    waiter: Name,
    host: HostId,
    server: String,
    key: String,
    /// The holders that it conflicts with. In a cycle: the next member, holder or not.
    waits_for: Vec<Name>,
    /// The nearest waiter ahead that it conflicts with. Naming them all would be quadratic.
    #[serde(skip_serializing_if = "Option::is_none")]
    behind: Option<Name>,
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

pub fn waits(args: WaitsArgs) -> Result<ExitCode> {
    let (inspections, code) =
        inspect(&args.daemons, Inspect { waits: true, ..Default::default() })?;
    let queues = inspections.iter().flat_map(|inspection| &inspection.queues);
    let mut waits: Vec<_> = queues.flat_map(waits_in).collect();
    if let Some(txn) = args.txn {
        waits = followed_from(Name(txn), waits);
    }
    print!("{}", args.format.waits(&waits)?);
    Ok(code)
}

pub fn deadlocks(args: DeadlocksArgs) -> Result<ExitCode> {
    let question = Inspect { deadlocks: true, ..Default::default() };
    let (inspections, code) = inspect(&args.daemons, question)?;
    let mut found: Vec<_> = inspections.into_iter().flat_map(|it| it.deadlocks).collect();
    found.sort_by_key(|deadlock| deadlock.ago_ms);
    let latest = found.iter().take(args.last).rev();
    let deadlocks: Vec<_> =
        latest.map(|it| Deadlock { ago_ms: it.ago_ms, cycle: waits_around(&it.cycle) }).collect();
    print!("{}", args.format.deadlocks(&deadlocks)?);
    Ok(code)
}

/// The exit code says whether the answers are whole.
fn inspect(daemons: &Daemons, question: Inspect) -> Result<(Vec<Inspection>, ExitCode)> {
    let sockets = daemons.sockets()?;
    let mut probe = sockets
        .iter()
        .find_map(|(_, socket)| Probe::connect(socket, PATIENCE).ok())
        .context("no daemon answers")?;
    let hosts = probe.hosts();
    for host in 0..hosts {
        probe.send(ToDetector { kind: Some(Inspect { host, ..question }.into()) })?;
    }
    let mut answers = BTreeMap::new();
    while answers.len() < hosts as usize
        && let Ok(Notice::Deadlock(FromDetector { kind })) = probe.receive()
        && let Some(from_detector::Kind::Inspection(inspection)) = kind
    {
        answers.insert(inspection.host, inspection);
    }
    let mut code = ExitCode::SUCCESS;
    for host in 0..hosts {
        match answers.get(&host) {
            None => eprintln!("host {host} does not answer"),
            Some(answer) if answer.truncated => eprintln!("host {host} has more waits than these"),
            Some(_) => continue,
        }
        code = ExitCode::FAILURE;
    }
    Ok((answers.into_values().collect(), code))
}

fn waits_in(queue: &Queue) -> Vec<Wait> {
    let held = queue.claims.partition_point(|claim| claim.standing() == Standing::Holding);
    let (holders, waiters) = queue.claims.split_at(held);
    let (mut last, mut last_writer) = (None, None);
    let wait = |claim: &Claim| {
        let conflicts = |holder: &&Claim| {
            queue.pool || (holder.txn != claim.txn && (holder.exclusive || claim.exclusive))
        };
        let holders: BTreeSet<_> =
            holders.iter().filter(conflicts).map(|it| Name(it.txn)).collect();
        let ahead = if claim.exclusive { last } else { last_writer };
        last = Some(Name(claim.txn));
        last_writer = if claim.exclusive { last } else { last_writer };
        Wait {
            waiter: Name(claim.txn),
            host: queue.id.host,
            server: queue.server.clone(),
            key: queue.key.escape_ascii().to_string(),
            behind: ahead.filter(|ahead| !queue.pool && !holders.contains(ahead)),
            waits_for: holders.into_iter().collect(),
            pool: queue.pool,
        }
    };
    waiters.iter().map(wait).collect()
}

fn waits_around(cycle: &[amalgam_wire::Wait]) -> Vec<Wait> {
    let wait = |(step, next): (&amalgam_wire::Wait, &amalgam_wire::Wait)| Wait {
        waiter: Name(step.waiter),
        host: step.host,
        server: step.server.clone(),
        key: step.key.escape_ascii().to_string(),
        waits_for: vec![Name(next.waiter)],
        behind: None,
        pool: false,
    };
    cycle.iter().zip(cycle.iter().cycle().skip(1)).map(wait).collect()
}

/// The waits that `start` leads to, nearest first.
fn followed_from(start: Name, waits: Vec<Wait>) -> Vec<Wait> {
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
