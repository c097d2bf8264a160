//! `amalgam takeover`: measures what the loss of a birth host costs the others.

use std::process::ExitCode;

use amalgam_daemon::setup::Assignment;
use amalgam_lab::{
    check::check,
    history::{FaultKind, History},
    replay::{self, Options},
    report::Micros,
    takeover::{self, Cost},
    trace::Trace,
    workload::Workload,
};
use anyhow::{Context, Result};

const KINDS: [(&str, FaultKind); 4] = [
    ("kill", FaultKind::Kill),
    ("pause", FaultKind::Pause),
    ("cut", FaultKind::Cut { one_way: false }),
    ("one-way", FaultKind::Cut { one_way: true }),
];

#[derive(clap::Args)]
pub struct Args {
    /// How many hosts; each begins 150 transactions a second
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u16).range(4..))]
    hosts: u16,
    /// How many services each host runs
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(1..))]
    services: u16,
    /// Try each fault on this many hosts in turn; host 0 has the hottest key, and host 1 is a busy one
    #[arg(long, default_value_t = 3)]
    victims: u16,
    /// Replicas of each host's log [default: 6, or at most 4 with fewer hosts]
    #[arg(long)]
    replicas: Option<u32>,
    /// A setting of the cluster, as for `init`. May be repeated
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<Assignment>,
    /// Only this kind of fault
    #[arg(long, value_parser = KINDS.map(|(name, _)| name))]
    only: Option<String>,
    /// The same seed gives the same traffic
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let rate = 150.0 * f64::from(args.hosts);
    let workload = Workload::new(args.hosts, args.services, rate, 1.0, args.seed);
    let options = Options {
        replicas: args.replicas,
        set: args.set,
        peak_rate: rate,
        note_groups: true,
        ..Options::default()
    };
    println!(
        "| fault | host | caught committing | locks free | those under way answered | any try answered \
         | bystanders' worst p99 | healthy p99 | commits again |"
    );
    println!("{}|", "| --- ".repeat(9));
    let kinds = KINDS.iter().filter(|(name, _)| args.only.as_ref().is_none_or(|only| only == name));
    for &(name, kind) in kinds {
        for victim in 0..args.victims.min(args.hosts) {
            let Trace { header, faults, transactions } = takeover::trace(&workload, kind, victim);
            let mut history = History::new(header.clone());
            let trace = Trace { header, faults, transactions: transactions.into_iter().map(Ok) };
            super::replay::warn_if_behind(replay::replay(trace, &options, &mut history)?.tally);
            let verdict = check(&history);
            if !verdict.is_clean() {
                print!("{verdict}");
                return Ok(ExitCode::FAILURE);
            }
            print_row(name, victim, &takeover::cost(history).context("the probes did not run")?);
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn print_row(name: &str, victim: u16, cost: &Cost) {
    let times = [
        cost.locks_free_us,
        cost.caught_answer_us,
        cost.any_answer_us,
        cost.bystanders_p99_us,
        cost.healthy_p99_us,
        cost.commits_again_us,
    ];
    let times = times.map(|us| Micros(us).to_string()).join(" | ");
    println!("| {name} | {victim} | {} | {times} |", cost.caught_committing);
}
