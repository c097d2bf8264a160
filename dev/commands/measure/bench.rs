//! `amalgam bench`: the standard mix on real processes, with every answer checked.

use std::{fs::File, path::PathBuf, process::ExitCode};

use amalgam_lab::{
    bench,
    history::{Fault, FaultKind, History},
    replay::{self, Options},
    report::{Facts, Micros},
    workload::Workload,
};
use anyhow::{Result, bail, ensure};

use super::findings::{FACTS_FIELD, Findings, Outputs};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    workload: Workload,
    /// Make the updates bumps of counters, which do not wait for each other
    #[arg(long, conflicts_with = "payload_bytes")]
    counters: bool,
    /// Seconds of load before the timed ones. They are checked, and the times of faults count them
    #[arg(long, default_value_t = 1)]
    warm_up: u32,
    /// Make every fsync this much slower
    #[arg(long, value_name = "MS")]
    fsync_ms: Option<f64>,
    /// Find the highest rate that holds this p99, starting from --rate
    #[arg(long, value_name = "MS", conflicts_with = "cluster")]
    max_rate_for_p99: Option<f64>,
    /// Run nothing, and write the trace
    #[arg(long, value_name = "FILE")]
    write_trace: Option<PathBuf>,
    #[command(flatten)]
    outputs: Outputs,
    #[command(flatten)]
    options: Options,
}

pub fn run(mut args: Args) -> Result<ExitCode> {
    args.options.progress = true;
    args.workload.counters = args.counters;
    args.options.warm_up_us = u64::from(args.warm_up) * 1_000_000;
    args.workload.seconds += f64::from(args.warm_up);
    if let Some(ms) = args.fsync_ms {
        let kind = FaultKind::SlowDisk { fsync_us: (ms * 1000.0) as u64 };
        let hosts = (0..args.workload.hosts).collect();
        args.workload.faults.push(Fault { kind, at_us: 0, hosts, for_us: None });
    }
    if let Some(path) = &args.write_trace {
        args.workload.trace().write(File::create(path)?)?;
        return Ok(ExitCode::SUCCESS);
    }
    if args.options.hosts_only {
        match replay::serve_hosts(&args.workload.header(), &args.options)? {}
    }
    ensure!(
        args.options.cluster.is_none() || args.outputs.history.is_some(),
        "on several machines the history is checked once it is merged, so give --history"
    );
    let (history, findings) = match args.max_rate_for_p99 {
        Some(ms) => search(&args, (ms * 1000.0) as u64)?,
        None => measure(&args, &args.workload)?,
    };
    args.outputs.deliver(&history, &findings)
}

fn measure(args: &Args, workload: &Workload) -> Result<(History, Findings)> {
    let mut history = History::new(workload.header());
    let summary = bench::record(workload, &args.options, &mut history);
    if let (Err(_), Some(path)) = (&summary, &args.outputs.history) {
        history.save(path)?;
    }
    let summary = summary?;
    super::replay::warn_if_behind(summary.tally);
    let facts =
        Facts { convoys_us: workload.convoys_us(), ..summary.facts(args.options.warm_up_us) };
    history.header.unknown.insert(FACTS_FIELD.into(), serde_json::to_value(&facts)?);
    // A share lacks the writes of other machines, and owners alone do not know of the faults.
    let is_whole = summary.hosts == u32::from(workload.hosts) && !args.options.owners_only;
    let findings = Findings::new(&history, &facts, is_whole);
    let (rate, usage) = (Some(workload.rate), Some(summary.usage));
    Ok((history, Findings { rate, usage, driver: Some(summary.tally), ..findings }))
}

/// Returns the run at the highest rate, or one that broke a promise.
fn search(args: &Args, p99_us: u64) -> Result<(History, Findings)> {
    let mut kept = None;
    let searched = bench::highest_rate(args.workload.rate, |rate| {
        let run = measure(args, &Workload { rate: rate.round(), ..args.workload.clone() })?;
        eprintln!("{}", run.1.one_line());
        let (holds, is_clean) = (run.1.report.latency.p99_us <= p99_us, run.1.is_clean());
        if holds || !is_clean {
            kept = Some(run);
        }
        ensure!(is_clean, "a promise was broken");
        Ok(holds)
    });
    match (kept, searched) {
        (Some(run), Err(_)) if !run.1.is_clean() => Ok(run),
        (_, Err(error)) => Err(error),
        (Some(run), Ok(_)) => Ok(run),
        (None, Ok(_)) => bail!("no rate holds a p99 of {}", Micros(p99_us)),
    }
}
