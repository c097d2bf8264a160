//! `amalgam replay`: runs anybody's trace and records its history.

use std::{path::PathBuf, process::ExitCode};

use amalgam_lab::{
    replay::{self, HistoryFile, LATE, Options, Tally},
    trace::Trace,
};
use anyhow::{Context, Result};

#[derive(clap::Args)]
pub struct Args {
    /// What to send, and when; see dev/traces.md
    trace: PathBuf,
    /// Where to write what was sent and what came back
    #[arg(long, value_name = "FILE", required_unless_present = "hosts_only")]
    history: Option<PathBuf>,
    #[command(flatten)]
    options: Options,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let trace = Trace::open(&args.trace)?;
    let peak_rate = trace.transactions.peak_rate;
    let options = Options { peak_rate, progress: true, ..args.options };
    if options.hosts_only {
        match replay::serve_hosts(&trace.header, &options)? {}
    }
    let mut history = HistoryFile::create(&args.history.context("--history is missing")?)?;
    let summary = replay::replay(trace, &options, &mut history);
    history.close()?;
    let tally @ Tally { transactions, committed, aborted, unresolved, .. } = summary?.tally;
    warn_if_behind(tally);
    println!(
        "{transactions} transactions: {committed} attempts committed, {aborted} aborted, \
         {unresolved} unresolved"
    );
    Ok(ExitCode::SUCCESS)
}

pub fn warn_if_behind(tally: Tally) {
    if tally.fell_behind() {
        let Tally { late, transactions, lag_us_max, .. } = tally;
        eprintln!(
            "warning: the driver fell behind: it began {late} of {transactions} transactions over \
             {LATE:?} late, one by {} ms. None was dropped, and latencies include the delay.",
            lag_us_max / 1000
        );
    }
}
