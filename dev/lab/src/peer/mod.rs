//! The peer: the same traffic on what a user would otherwise build.
//!
//! Each host is a PostgreSQL instance and each service a table, and the client drives two-phase
//! commit. No instance can see a cycle that spans two, so the peer takes only traffic whose locks
//! are ordered. It records a history like any other run, so it is checked and measured alike.
//!
//! Doubts are settled in its favour: it talks over Unix sockets with no TLS, never checkpoints or
//! vacuums during a run, and never deletes a decision record. It keeps one copy of its data, or four
//! if it is to be as durable as Amalgam.

mod owner;
mod session;
mod setup;
#[cfg(test)]
mod tests;

use std::{
    path::Path,
    sync::{Arc, Barrier, OnceLock},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use owner::Owners;
use rustc_hash::{FxHashMap, FxHashSet};
use session::Session;
use tokio::runtime::{Builder, Runtime};

use crate::{
    alarm::Alarm,
    cpu::{machine_cpu_seconds, process_cpu_seconds},
    history::{Attempt, Final, History, Op, OpKind},
    postgres::Instances,
    report::Facts,
    trace::Transaction,
    workload::Workload,
};

/// What one thread of owners gets, which leaves it slack for bursts.
const RATE_PER_THREAD: f64 = 1000.0;

/// Too few make a queue at the door, and too many let a stall pile up lock waits.
const IN_FLIGHT_PER_THREAD: usize = 32;

/// How the peer is tuned.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "peer")]
#[command(next_help_heading = "The peer")]
pub struct Tuning {
    /// Make it as durable as Amalgam: each instance has three synchronous standbys, and a commit
    /// waits for any two
    #[arg(long = "peer-durable")]
    pub durable: bool,
    /// The most transactions in flight, and so of connections to each instance [default: 32 a thread]
    #[arg(long = "peer-in-flight", value_name = "COUNT")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    pub in_flight: Option<u16>,
    /// A setting for every instance, such as commit_delay=100
    #[arg(long = "peer-set", value_name = "NAME=VALUE")]
    pub settings: Vec<String>,
}

impl Tuning {
    fn standbys(&self) -> usize {
        if self.durable { 3 } else { 0 }
    }
}

/// A finished run.
pub struct Run {
    /// What happened.
    pub history: History,
    /// What it cost.
    pub facts: Facts,
    /// The CPU time of the instances and the client alone, since the end of the warm-up.
    pub process_cpu_seconds: Option<f64>,
}

/// Starts the instances, with their files under `data` or in a temporary directory, runs the
/// workload open-loop, and stops them.
pub fn run(
    workload: &Workload,
    warm_up_us: u64,
    tuning: &Tuning,
    data: Option<&Path>,
) -> Result<Run> {
    ensure!(workload.ordered, "the peer needs ordered locks");
    ensure!(workload.faults.is_empty(), "the peer takes no faults");
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let threads = ((workload.rate / RATE_PER_THREAD).ceil() as usize).clamp(1, cores.div_ceil(2));
    let in_flight =
        tuning.in_flight.map_or(IN_FLIGHT_PER_THREAD, |all| usize::from(all).div_ceil(threads));
    let instances = Instances::start(setup::setup(workload, in_flight * threads, tuning, data))?;
    let configs = instances.configs()?;
    let mut history = History::new(workload.header());
    let runtime = new_runtime()?;
    runtime.block_on(session::wait_for_standbys(&configs, tuning.standbys()))?;
    runtime.block_on(session::create_tables(&configs, &history.header))?;

    let mut shares = vec![Vec::new(); threads];
    workload.transactions().enumerate().for_each(|(n, it)| shares[n % threads].push(it));
    let start = Start { connected: Barrier::new(threads + 1), zero: OnceLock::new() };
    let read_cpu = || {
        let own = process_cpu_seconds(std::process::id()).zip(instances.cpu_seconds());
        [machine_cpu_seconds(), own.map(|(client, servers)| client + servers)]
    };
    let (attempts, before, after) = thread::scope(|scope| {
        let work = |share| {
            let open = Owners::open(&configs, &history.header, in_flight);
            scope.spawn(|| work(open, &start, share))
        };
        let workers: Vec<_> = shares.into_iter().map(work).collect();
        let warm = start.wait() + Duration::from_micros(warm_up_us);
        thread::sleep(warm.saturating_duration_since(Instant::now()));
        let before = read_cpu();
        let ends = workers.into_iter().map(|worker| worker.join().expect("a worker panicked"));
        // The connections are still open, since a backend that has exited cannot be measured.
        let (attempts, _connections): (Vec<_>, Vec<_>) = ends.collect::<Result<_>>()?;
        anyhow::Ok((attempts, before, read_cpu()))
    })?;
    history.attempts = attempts.into_iter().flatten().collect();
    history.finals = runtime.block_on(read_finals(&instances, &history))?;

    let [cpu_seconds, process_cpu_seconds] = [0, 1].map(|n| Some(after[n]? - before[n]?));
    let replicas = Some(1 + tuning.standbys() as u32);
    let facts = Facts { replicas, warm_up_us, cpu_seconds, ..Facts::default() };
    Ok(Run { history, facts, process_cpu_seconds })
}

fn new_runtime() -> Result<Runtime> {
    Ok(Builder::new_current_thread().enable_all().build()?)
}

/// The run begins when every thread has its connections.
struct Start {
    connected: Barrier,
    zero: OnceLock<Instant>,
}

impl Start {
    fn wait(&self) -> Instant {
        self.connected.wait();
        *self.zero.get_or_init(|| Instant::now() + Duration::from_millis(10))
    }
}

/// A thread's sessions, and the runtime that keeps them open.
type Connections = (Arc<Owners>, Runtime);

/// One thread: starts each of its transactions when it is due.
fn work(
    open: impl Future<Output = Result<Owners>>,
    start: &Start,
    share: Vec<Transaction>,
) -> Result<(Vec<Attempt>, Connections)> {
    let opened = new_runtime().and_then(|runtime| Ok((Arc::new(runtime.block_on(open)?), runtime)));
    let zero = start.wait();
    let (owners, runtime) = opened?;
    let pool = owners.clone();
    let pacer = runtime.spawn(async move {
        let (mut alarm, mut running) = (Alarm::new()?, Vec::with_capacity(share.len()));
        for transaction in share {
            alarm.wait(zero + Duration::from_micros(transaction.at_us)).await?;
            running.push(tokio::spawn(pool.clone().run(zero, transaction)));
        }
        let mut attempts = Vec::with_capacity(running.len());
        for owner in running {
            attempts.push(owner.await??);
        }
        anyhow::Ok(attempts)
    });
    Ok((runtime.block_on(pacer)??, (owners, runtime)))
}

async fn read_finals(instances: &Instances, history: &History) -> Result<Vec<Final>> {
    let mut stored = FxHashMap::default();
    for (host, config) in (0..).zip(&instances.configs()?) {
        stored.extend(Session::open(config, &history.header).await?.all_cells(host).await?);
    }
    let ops = history.attempts.iter().flat_map(|attempt| &attempt.ops);
    let written: FxHashSet<_> = ops.filter(|op| op.kind == OpKind::Add).map(Op::cell).collect();
    let last = |cell| Final { saw: stored.get(&cell).copied().unwrap_or_default(), cell };
    Ok(written.into_iter().map(last).collect())
}
