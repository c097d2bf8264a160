//! The driver: runs a trace against real processes, and records its history.
//!
//! ```text
//!  trace ─► feeder ─► workers: an owner for each transaction ─► recorder ─► history
//!    │                    │ Unix sockets                            ▲
//!    └─► saboteur ─► stage: daemons and cell services ─► finals ────┘
//! ```
//!
//! Owners run in this process, which no fault touches, and the load is open: each starts when it is due,
//! whatever became of the others. On several machines, each runs a share of the hosts and the owners
//! that are born there.

mod birthplace;
mod finals;
mod informants;
mod machines;
mod meter;
mod options;
mod owner;
mod recorder;
mod relay;
mod run;
mod saboteur;
mod scratch;
mod stage;
mod worker;

use std::{
    convert::Infallible,
    io::IsTerminal,
    sync::{
        Arc, OnceLock,
        mpsc::{self, Receiver, TryRecvError},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use machines::{Machines, Milestone, Reading, START_PASSED};
pub use meter::{ByRole, Usage};
use nix::{sched::sched_setaffinity, unistd::Pid};
pub use options::{Options, Share};
pub use recorder::{HistoryFile, LATE, Sink, Tally};
use recorder::{Recorder, Written};
use run::{Clock, Run};
use stage::Stage;
pub use stage::new_directory_in;
use tokio::runtime::{self, Runtime};

use crate::{
    cluster::cores_at,
    conditions::{Slices, SlowNetwork},
    history::{Attempt, FaultKind, Header},
    trace::{FaultLine, Trace, Transaction},
};

/// How long the cluster gets to recover once all faults are healed: enough to rebuild a large disk.
const RECOVERY_PATIENCE: Duration = Duration::from_secs(90);

/// What it gets instead in a run that gives up: more than the checker allows for a decision.
const LAST_PATIENCE: Duration = Duration::from_secs(12);

/// Between the start of the threads and time 0, in which the feeder gets ahead.
const HEAD_START: Duration = Duration::from_millis(100);

/// What one thread of owners gets, which keeps it busy for about a quarter of the time.
const RATE_PER_THREAD: f64 = 4000.0;

/// The recorder collects attempts this often, and is never woken for one.
const RECORD_EVERY: Duration = Duration::from_millis(20);
const UNRECORDED_MAX: usize = 1 << 16;

/// The header says this of the clocks until they have been compared for the last time.
const CLOCK_ERROR_US_UNKNOWN: u64 = 1_000_000_000_000;

/// What a run tells beyond its history.
#[derive(Clone, Debug)]
pub struct Summary {
    /// Of this machine's transactions.
    pub tally: Tally,
    /// From the end of the warm-up to the end of the load.
    pub usage: Usage,
    /// How many hosts were this machine's.
    pub hosts: u32,
    /// Of each log.
    pub replicas: u32,
}

/// Runs `trace`, on real daemons and cell services. After an error `sink` has all that happened.
pub fn replay(
    mut trace: Trace<impl Iterator<Item = Result<Transaction>> + Send>,
    options: &Options,
    sink: &mut impl Sink,
) -> Result<Summary> {
    let shared = options.share.as_ref().is_some_and(|it| it.0.len() < trace.header.hosts.into());
    let has_start = options.start_at.is_some() || options.start_on_cue;
    ensure!(!shared || has_start, "a share of the hosts needs --start-at");
    for &host in options.steal.iter().flat_map(Slices::hosts) {
        ensure!(host < trace.header.hosts.into(), "there is no host {host} to steal from");
    }
    let _network = options.round_trip_ms.map(SlowNetwork::enter).transpose()?;
    let mut stage = Stage::start(&trace.header, &trace.faults, options)?;
    if options.note_groups {
        trace.header.replica_groups = Some(stage.replica_groups.clone());
    }
    let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
    let driver = Driver { stage: &stage, options, runtime };
    let summary =
        if shared { driver.run_share(trace, sink) } else { driver.run_alone(trace, sink) };
    // A death explains whatever else went wrong.
    stage.check().and(summary).inspect_err(|_| stage.keep_files())
}

/// Runs hosts for a trace with this header, whose owners run on another machine.
pub fn serve_hosts(header: &Header, options: &Options) -> Result<Infallible> {
    let directory = options.cluster.as_ref().context("hosts alone need a cluster")?;
    Stage::start(header, &[], options)?.serve(directory)
}

struct Driver<'a> {
    stage: &'a Stage,
    options: &'a Options,
    /// For all but the load itself.
    runtime: Runtime,
}

impl Driver<'_> {
    fn run_alone(
        &self,
        trace: Trace<impl Iterator<Item = Result<Transaction>> + Send>,
        sink: &mut impl Sink,
    ) -> Result<Summary> {
        sink.header(&trace.header)?;
        let (summary, written) = self.load(trace, Reading::local(), sink)?;
        self.read_finals(written, sink)?;
        Ok(summary)
    }

    fn run_share(
        &self,
        mut trace: Trace<impl Iterator<Item = Result<Transaction>> + Send>,
        sink: &mut impl Sink,
    ) -> Result<Summary> {
        let machines = self.runtime.block_on(Machines::connect(&self.stage.sockets))?;
        let meet = |milestone, patience| self.runtime.block_on(machines.meet(milestone, patience));
        meet(Milestone::Ready, RECOVERY_PATIENCE)?;
        self.runtime.block_on(machines.use_every_link(RECOVERY_PATIENCE))?;
        meet(Milestone::Linked, RECOVERY_PATIENCE)?;
        let first_reading = self.runtime.block_on(machines.read_clock())?;

        trace.header.clock_error_us = Some(CLOCK_ERROR_US_UNKNOWN);
        let mut header = trace.header.clone();
        sink.header(&header)?;
        let (summary, written) = self.load(trace, first_reading, sink)?;

        self.stage.wait_until_quiet(self.patience())?;
        // Another machine's transactions may go on for much longer than ours.
        let for_others = self.patience() * if self.options.give_up_at.is_some() { 3 } else { 10 };
        meet(Milestone::Loaded, for_others)?;
        let error = first_reading.clock_error(self.runtime.block_on(machines.read_clock())?);
        header.clock_error_us = Some(CLOCK_ERROR_US_UNKNOWN.min(error.as_micros() as u64 + 1));
        sink.header(&header)?;
        self.read_finals(written, sink)?;
        self.runtime.block_on(machines.part(for_others));
        Ok(summary)
    }

    /// How long the hosts get to recover after the load.
    fn patience(&self) -> Duration {
        self.options.give_up_at.map_or(RECOVERY_PATIENCE, |_| LAST_PATIENCE)
    }

    /// Runs the transactions and the faults, until all have ended.
    fn load(
        &self,
        trace: Trace<impl Iterator<Item = Result<Transaction>> + Send>,
        reading: Reading,
        sink: &mut impl Sink,
    ) -> Result<(Summary, Written)> {
        let Self { stage, options, .. } = *self;
        let (feeder, workers) = worker::connect(&stage.sockets, self.threads(&trace.header))?;
        let cue = options.start_on_cue.then(wait_for_cue).transpose()?;
        let clock = match options.start_at.or(cue) {
            Some(seconds) => reading.clock_from(Duration::from_secs(seconds))?,
            None => Clock { zero: Instant::now() + HEAD_START },
        };
        // A machine that hears its cue late catches up, so the cue needs no time to spare.
        ensure!(options.start_at.is_none() || clock.zero > Instant::now(), START_PASSED);
        let faults = trace.faults.iter().map(|line| line.fault.clone());
        let faults = (!options.owners_only).then(|| faults.collect());
        let run = Run::new(clock, trace.header.hosts, faults).giving_up_at(options.give_up_at);
        let run = &Arc::new(run);
        if options.start_on_cue {
            cut_short_on_cue(run.clone());
        }
        let (report, attempts) = mpsc::sync_channel(UNRECORDED_MAX);
        let loads_ended = vec![OnceLock::new(); workers.len()];
        let mut recorder = Recorder::default();
        let (faults, usage) = thread::scope(|scope| {
            scope.spawn(|| run.or_stop(feeder.feed(run, trace.transactions)));
            for (place, (worker, ended)) in workers.into_iter().zip(&loads_ended).enumerate() {
                let report = report.clone();
                scope.spawn(move || {
                    if let Some(cores) = options.pin.and_then(|it| cores_at(place, it.into())) {
                        run.or_stop(
                            sched_setaffinity(Pid::from_raw(0), &cores).map_err(Into::into),
                        );
                    }
                    run.or_stop(worker.work(run.clone(), stage, report, ended))
                });
            }
            drop(report);
            let saboteur = scope.spawn(|| saboteur::sabotage(run, stage, options, &trace.faults));
            let meter = scope.spawn(|| measure(run, stage, options, &trace.faults));
            for (slices, cluster) in options.steal.iter().zip(stage.cluster.iter().cycle()) {
                scope.spawn(|| slices.take_from(cluster, || run.load_ended.get().is_none()));
            }
            scope.spawn(|| watch(run, stage, &loads_ended));
            run.or_stop(self.record(run, attempts, &mut recorder, sink));
            (saboteur.join().unwrap_or_default(), meter.join().unwrap_or_default())
        });
        faults.into_iter().try_for_each(|line| sink.fault(line))?;
        let replicas = stage.replica_groups[0].len() as u32;
        let summary =
            Summary { tally: recorder.tally, usage, hosts: stage.sockets.len() as u32, replicas };
        let written = recorder.finish(sink)?;
        run.result().map(|()| (summary, written))
    }

    fn threads(&self, header: &Header) -> usize {
        if self.options.pin.is_some() {
            return self.stage.sockets.len();
        }
        let rate =
            self.options.peak_rate * self.stage.sockets.len() as f64 / f64::from(header.hosts);
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let by_rate = ((rate / RATE_PER_THREAD).ceil() as usize).clamp(1, cores.div_ceil(2));
        self.options.threads.map_or(by_rate, usize::from)
    }

    /// Returns when the last worker has.
    fn record(
        &self,
        run: &Run,
        attempts: Receiver<Attempt>,
        recorder: &mut Recorder,
        sink: &mut impl Sink,
    ) -> Result<()> {
        let mut shown_seconds = 0;
        loop {
            match attempts.try_recv() {
                Ok(attempt) => recorder.record(attempt, sink)?,
                Err(TryRecvError::Disconnected) => return Ok(()),
                Err(TryRecvError::Empty) => {
                    let seconds = run.clock.now_us() / 1_000_000;
                    if self.options.progress && seconds > shown_seconds {
                        shown_seconds = seconds;
                        show_progress(seconds, recorder.tally);
                    }
                    thread::sleep(RECORD_EVERY);
                }
            }
        }
    }

    fn read_finals(&self, mut written: Written, sink: &mut impl Sink) -> Result<()> {
        let absent = self.stage.absent()?;
        written.retain(|(host, _), _| !absent.contains(host));
        let quiet = self.stage.wait_until_quiet(self.patience());
        // A cluster that has stalled is still asked, briefly, since it must never answer wrongly.
        let patience = if quiet.is_ok() { RECOVERY_PATIENCE / 3 } else { Duration::from_secs(1) };
        let Stage { sockets, header, .. } = self.stage;
        quiet.and(self.runtime.block_on(finals::read(
            written,
            sockets,
            header.hosts,
            patience,
            sink,
        )))
    }
}

/// Returns the start time.
fn wait_for_cue() -> Result<u64> {
    println!("ready");
    let line =
        std::io::stdin().lines().next().context("the input ended without a start time")??;
    line.trim().parse().with_context(|| format!("{line:?} is not a time in seconds since 1970"))
}

fn cut_short_on_cue(run: Arc<Run>) {
    thread::spawn(move || std::io::stdin().lines().next().map(|_| run.cut_short()));
}

/// Until the load ends, looks out for processes that die.
fn watch(run: &Run, stage: &Stage, loads_ended: &[OnceLock<()>]) {
    let mut checked = Instant::now();
    while loads_ended.iter().any(|ended| ended.get().is_none()) && !run.is_stopped() {
        thread::sleep(RECORD_EVERY);
        if checked.elapsed() > Duration::from_secs(1) {
            run.or_stop(stage.check());
            checked = Instant::now();
        }
    }
    let _ = run.load_ended.set(());
}

fn measure(run: &Run, stage: &Stage, options: &Options, faults: &[FaultLine]) -> Usage {
    let restarts =
        |kind: FaultKind| kind.kills_manager() || matches!(kind, FaultKind::KillService { .. });
    let restarts = faults.iter().any(|line| restarts(line.fault.kind));
    // Reading takes a little of every daemon's time, so it is done just before the timed load.
    let from = run.clock.instant(options.warm_up_us);
    let lead = if options.warm_up_us == 0 { HEAD_START } else { Duration::ZERO };
    thread::sleep(from.saturating_duration_since(Instant::now() + lead));
    let before = Usage::read(stage.cluster.as_ref(), restarts);
    match options.timed_until_us.map(|us| run.clock.instant(us)) {
        Some(until) => thread::sleep(until.saturating_duration_since(Instant::now())),
        None => _ = run.wait_for_end_of_load(),
    }
    Usage::read(stage.cluster.as_ref(), restarts).since(before)
}

/// A terminal gets one line that changes, and a log a line every ten seconds.
fn show_progress(seconds: u64, Tally { committed, aborted, .. }: Tally) {
    let line = format!("{seconds:>4} s: {committed} attempts committed, {aborted} aborted");
    if std::io::stderr().is_terminal() {
        eprint!("{line}\r");
    } else if seconds.is_multiple_of(10) {
        eprintln!("{line}");
    }
}
