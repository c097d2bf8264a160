//! `amalgam failover`: measures how long a service is away when it fails over or moves.

use std::process::ExitCode;

use amalgam_lab::{
    check::check,
    failover,
    history::{FaultKind, History},
    replay::{self, Options},
    report::{Micros, NEVER},
    trace::Trace,
    workload::Workload,
};
use anyhow::Result;

const KINDS: [(&str, FaultKind); 4] = [
    ("kill", FaultKind::Kill),
    ("pause", FaultKind::Pause),
    ("cut", FaultKind::Cut { one_way: false }),
    ("move", FaultKind::Move { service: 0 }),
];

#[derive(clap::Args)]
pub struct Args {
    /// How many hosts; each begins 100 transactions a second
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(4..))]
    hosts: u16,
    /// The size of the service
    #[arg(long, default_value_t = 10)]
    megabytes: u16,
    /// How long its host stays away
    #[arg(long, default_value_t = 5)]
    seconds: u16,
    /// Only this kind of fault
    #[arg(long, value_parser = KINDS.map(|(name, _)| name))]
    only: Option<String>,
    /// The same seed gives the same traffic
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Keep the cluster's disks and logs in a new directory inside this one [default: a temporary one]
    #[arg(long, value_name = "DIR")]
    data: Option<std::path::PathBuf>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let rate = 100.0 * f64::from(args.hosts);
    let workload = Workload::new(args.hosts, 6, rate, 1.0, args.seed);
    let options =
        Options { data: args.data, peak_rate: rate, note_groups: true, ..Options::default() };
    println!(
        "| fault | the service was away for | transactions that ran out of tries |\n| --- | --- | --- |"
    );
    let kinds = KINDS.iter().filter(|(name, _)| args.only.as_ref().is_none_or(|only| only == name));
    for &(name, kind) in kinds {
        let for_us = u64::from(args.seconds) * 1_000_000;
        let Trace { header, faults, transactions } =
            failover::trace(&workload, args.megabytes.into(), kind, for_us);
        let mut history = History::new(header.clone());
        let trace = Trace { header, faults, transactions: transactions.into_iter().map(Ok) };
        super::replay::warn_if_behind(replay::replay(trace, &options, &mut history)?.tally);
        let verdict = check(&history);
        if !verdict.is_clean() {
            print!("{verdict}");
            return Ok(ExitCode::FAILURE);
        }
        let gap = Micros(failover::gap_us(&history).unwrap_or(NEVER));
        println!("| {name} | {gap} | {} |", failover::failed_for_good(&history));
    }
    Ok(ExitCode::SUCCESS)
}
