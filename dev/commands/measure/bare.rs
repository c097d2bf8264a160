//! `amalgam bare`: what the machines allow, to hold `bench` against.

use std::{fs, path::PathBuf, process::ExitCode};

use amalgam_lab::{
    bare::{self, Options},
    report::{Latency, NEVER},
    workload::{Workload, positive},
};
use anyhow::{Context, Result};

/// With so many on each host, a transaction's hosts are drawn as in a real fleet.
const SERVICES: u16 = 30;

#[derive(clap::Args)]
pub struct Args {
    /// How many hosts, on all machines together
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(3..))]
    hosts: u16,
    /// Transactions a second, in the whole cluster
    #[arg(long, default_value_t = 1000.0, value_parser = positive)]
    rate: f64,
    /// For how long
    #[arg(long, default_value_t = 10.0, value_parser = positive)]
    seconds: f64,
    /// Seconds of load before the timed ones
    #[arg(long, default_value_t = 1)]
    warm_up: u32,
    /// The same seed gives the same traffic
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Write each timed latency in µs as a JSON array, with null for one that lost a packet
    #[arg(long, value_name = "FILE")]
    latencies: Option<PathBuf>,
    #[command(flatten)]
    options: Options,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let seconds = args.seconds + f64::from(args.warm_up);
    let workload = Workload::new(args.hosts, SERVICES, args.rate, seconds, args.seed);
    let played = bare::play(&workload, &args.options)?;
    let timed = played.iter().filter(|it| it.due_us >= u64::from(args.warm_up) * 1_000_000);
    let latencies_us = timed.map(|it| it.latency_us);
    if let Some(path) = &args.latencies {
        let all: Vec<_> = latencies_us.clone().map(|us| (us != NEVER).then_some(us)).collect();
        fs::write(path, serde_json::to_vec(&all)?)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    let latency: Latency = latencies_us.collect();
    let [p50, p99, p999, max] = latency.figures();
    println!("{} transactions: p50 {p50}, p99 {p99}, p99.9 {p999}, max {max}", latency.count);
    Ok(ExitCode::SUCCESS)
}
