//! `amalgam convoy`: measures the deadlock detector amid long queues, with real processes.

use std::process::ExitCode;

use amalgam_lab::{
    check::check,
    convoy::{self, Cost},
    history::History,
    replay::{self, Options, Usage},
    report::Micros,
    trace::Trace,
    workload::Workload,
};
use anyhow::Result;

#[derive(clap::Args)]
pub struct Args {
    /// How many hosts, with three services each
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u16).range(2..))]
    hosts: u16,
    /// How many transactions wait, in queues of 100
    #[arg(long, default_value_t = 20_000)]
    waits: u64,
    /// Transactions of the standard mix a second
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// How long each of the three runs is timed
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u16).range(1..))]
    seconds: u16,
    /// Cycles a second, in the last run
    #[arg(long, default_value_t = 50)]
    cycles: u16,
    /// The same seed gives the same traffic
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let (rate, seconds) = (f64::from(args.rate), f64::from(args.seconds));
    let workload = Workload::new(args.hosts, 3, rate, seconds, args.seed);
    let warm_up_us = convoy::BUILT_US;
    let timed_until_us = Some(warm_up_us + u64::from(args.seconds) * 1_000_000);
    let options = Options { peak_rate: rate, warm_up_us, timed_until_us, ..Options::default() };
    println!(
        "| waits | aborted | others' p50 | others' p99 | daemons' cores | detector messages a second \
         | cycles | victims | broken in, p50 | p99 |"
    );
    println!("{}|", "| --- ".repeat(10));
    let cycles = u64::from(args.cycles) * u64::from(args.seconds);
    for (waits, cycles) in [(0, 0), (args.waits, 0), (args.waits, cycles)] {
        let Trace { header, faults, transactions } = convoy::trace(&workload, waits, cycles);
        let mut history = History::new(header.clone());
        let trace = Trace { header, faults, transactions: transactions.into_iter().map(Ok) };
        let summary = replay::replay(trace, &options, &mut history)?;
        crate::replay::warn_if_behind(summary.tally);
        print_row(waits, &convoy::cost(&history), &summary.usage, seconds);
        let verdict = check(&history);
        if !verdict.is_clean() {
            print!("{verdict}");
            return Ok(ExitCode::FAILURE);
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn print_row(waits: u64, cost: &Cost, usage: &Usage, seconds: f64) {
    let Cost { others, convoys_aborted, cycles, victims } = cost;
    let cores = usage.process_cpu_seconds.map_or(f64::NAN, |cpu| cpu.daemons / seconds);
    let messages = usage.counter("detector_messages").unwrap_or(0) as f64 / seconds;
    let [p50, p99] = [others.p50_us, others.p99_us].map(Micros);
    let broken = match cycles.count {
        0 => "- | -".into(),
        _ => format!("{} | {}", Micros(cycles.p50_us), Micros(cycles.p99_us)),
    };
    println!(
        "| {waits} | {convoys_aborted} | {p50} | {p99} | {cores:.2} | {messages:.0} | {} | {victims} \
         | {broken} |",
        cycles.count
    );
}
