//! `amalgam sim`: the simulator.

use std::{
    io::{Write, stdout},
    num::NonZero,
    process::ExitCode,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Instant,
};

use amalgam_sim::{
    AMNESIA, Campaign, Case, Cost, DEFAULTS, EARLY_LOCKS, FAILOVER, MIGRATION, NEVER_ROLLED_BACK,
    PLANS, REVERT, SNAPSHOTS, Tracer, UNTUNED, VETOES, cost,
};

#[derive(clap::Args)]
pub struct Args {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run
    #[arg(long, default_value_t = 1000)]
    runs: u64,
    /// The size of every cluster; each seed draws its own if this is left out
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=1000))]
    hosts: Option<u32>,
    /// How many seeds to run at once; one for each core if this is left out
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Roll a machine back in more of the runs, as the default settings must bear. This adds 2^41 to the seed
    #[arg(long)]
    defaults: bool,
    /// Make short runs that each revert a whole machine to a snapshot with its memory. This adds 2^43 to the seed
    #[arg(long)]
    revert: bool,
    /// With each revert, several replicas also lose votes that they held only in memory. This adds 2^44 to the seed
    #[arg(long, requires = "revert")]
    amnesia: bool,
    /// Add a store with standbys, which fails over and is moved. This adds 2^45 to the seed
    #[arg(long)]
    failover: bool,
    /// Make short runs without faults, in which servers often veto. This adds 2^46 to the seed
    #[arg(long, conflicts_with_all = ["revert", "failover"])]
    vetoes: bool,
    /// Owners send most of their transactions as plans. This adds 2^52 to the seed
    #[arg(long)]
    plans: bool,
    /// Send crowds of plans to hot keys, in stores that pass their locks on early. This adds 2^56 to the seed
    #[arg(long)]
    early_locks: bool,
    /// Owners often have their transactions born on other hosts. This adds 2^54 to the seed
    #[arg(long)]
    migration: bool,
    /// Owners also read from snapshots. This adds 2^55 to the seed
    #[arg(long)]
    snapshots: bool,
    /// Draw no settings: give every host the default ones, and six replicas. This adds 2^47 to the seed
    #[arg(long, conflicts_with_all = ["revert", "vetoes"])]
    untuned: bool,
    /// Set machines_are_never_rolled_back, and in some runs switch it under load. With --revert that word is false, and
    /// seeds must fail. This adds 2^48 to the seed
    #[arg(long)]
    never_rolled_back: bool,
    /// Stop after this many seeds have failed
    #[arg(long, default_value_t = 10)]
    failures_max: usize,
    /// Show how often each path was taken
    #[arg(long)]
    counters: bool,
    /// Run the first seed alone, and show all that happens
    #[arg(long, conflicts_with_all = ["runs", "counters"])]
    trace: bool,
    /// Instead, count the round trips, forces and packets of a commit when nothing fails
    #[arg(long, exclusive = true)]
    cost: bool,
}

pub fn run(mut args: Args) -> anyhow::Result<ExitCode> {
    args.seed |= if args.defaults { DEFAULTS } else { 0 };
    args.seed |= if args.revert { REVERT } else { 0 };
    args.seed |= if args.amnesia { AMNESIA } else { 0 };
    args.seed |= if args.vetoes { VETOES } else { 0 };
    args.seed |= if args.snapshots { SNAPSHOTS } else { 0 };
    args.seed |= if args.plans { PLANS } else { 0 };
    args.seed |= if args.early_locks { EARLY_LOCKS } else { 0 };
    args.seed |= if args.migration { MIGRATION } else { 0 };
    args.seed |= if args.failover { FAILOVER } else { 0 };
    args.seed |= if args.untuned { UNTUNED } else { 0 };
    args.seed |= if args.never_rolled_back { NEVER_ROLLED_BACK } else { 0 };
    let passed = match args {
        Args { cost: true, .. } => show_costs()?,
        Args { trace: true, .. } => trace(&args),
        _ => campaign(&args)?,
    };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn campaign(args: &Args) -> anyhow::Result<bool> {
    let threads = args.threads.map_or_else(std::thread::available_parallelism, Ok)?.get();
    let seeds = args.seed..args.seed.saturating_add(args.runs);
    let (started, failures) = (Instant::now(), AtomicUsize::new(0));
    let campaign = Campaign::run(seeds, args.hosts, threads, |seed, report| {
        let Some(violation) = &report.violation else { return true };
        println!("seed {seed}: {violation}");
        failures.fetch_add(1, Relaxed) + 1 < args.failures_max
    });
    if args.counters {
        println!("{:<40} {:>14} {:>10}", "path", "times", "seeds");
        for (path, times) in &campaign.counters {
            println!("{path:<40} {times:>14} {:>10}", campaign.reached[path]);
        }
    }
    let total = |counter| campaign.counters.get(counter).unwrap_or(&0);
    println!(
        "{} seeds in {:.1?}: {} transactions, {} committed, {} faults; {} failed",
        campaign.runs,
        started.elapsed(),
        total("sim_transactions"),
        total("sim_commits"),
        total("sim_faults"),
        campaign.violations.len(),
    );
    if let Some(seeds) = campaign.reached.get("sim_stalls_between_branches") {
        println!(
            "known issue: in {seeds} of them, six replicas waited for the operator after a rollback"
        );
    }
    // It takes clusters of many sizes, all faults and odd settings to reach them all.
    let is_varied =
        args.hosts.is_none() && args.seed & (REVERT | VETOES | UNTUNED | NEVER_ROLLED_BACK) == 0;
    let missed = if is_varied { campaign.missed_paths() } else { Vec::new() };
    if !missed.is_empty() {
        println!("no seed reached: {}", missed.join(", "));
    }
    if let Some(seed) = campaign.violations.keys().next() {
        let hosts = args.hosts.map(|hosts| format!(" --hosts {hosts}")).unwrap_or_default();
        println!("to see why: amalgam sim --seed {seed}{hosts} --trace");
    }
    Ok(campaign.violations.is_empty() && missed.is_empty())
}

fn trace(args: &Args) -> bool {
    let mut out = stdout();
    // A reader that has seen enough may close the pipe.
    let tracer: Tracer = Box::new(move |line| drop(writeln!(out, "{line}")));
    let violation = amalgam_sim::run(args.seed, args.hosts, Some(tracer)).violation;
    violation.inspect(|violation| eprintln!("seed {}: {violation}", args.seed)).is_none()
}

fn show_costs() -> anyhow::Result<bool> {
    println!("case          replicas  hosts  round trips  forces  packets  fsyncs");
    for case in Case::ALL {
        for (replicas, hosts) in [(1, 3), (3, 3), (4, 2), (4, 3), (4, 5), (6, 3)] {
            let Cost { round_trips, forces, packets, fsyncs } = cost(case, hosts, replicas)?;
            let case = format!("{case:?}");
            print!("{case:<12}  {replicas:>8}  {hosts:>5}  ");
            println!("{round_trips:>11}  {forces:>6}  {packets:>7}  {fsyncs:>6}");
        }
    }
    Ok(true)
}
