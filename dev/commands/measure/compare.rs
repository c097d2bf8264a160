//! `amalgam compare`: Amalgam and PostgreSQL with two-phase commit, in turn, on the same traffic.

use std::{path::PathBuf, process::ExitCode};

use amalgam_lab::{
    bench,
    check::check,
    history::History,
    peer,
    replay::Options,
    report::{Latency, Report},
    workload::Workload,
};
use anyhow::{Result, ensure};
use serde::Serialize;

/// A p99 beyond this measures a backlog, which grows with the length of the run.
const COLLAPSED_P99_US: u64 = 1_000_000;

#[derive(clap::Args)]
#[command(mut_arg("ordered", |arg| arg.hide(true)), mut_arg("faults", |arg| arg.hide(true)))]
pub struct Args {
    #[command(flatten)]
    workload: Workload,
    /// How often each runs. They take turns at going first, and each round has a seed of its own
    #[arg(long, default_value_t = 3)]
    rounds: u64,
    /// Seconds of load before the timed ones
    #[arg(long, default_value_t = 1)]
    warm_up: u32,
    /// Compare the highest rates that hold this p99, searching from --rate
    #[arg(long, value_name = "MS")]
    max_rate_for_p99: Option<f64>,
    /// Replicas of each of Amalgam's logs; the peer has one copy, or four with --peer-durable [default: 6, or 4 with fewer hosts]
    #[arg(long)]
    replicas: Option<u32>,
    /// Put the disks of both inside this directory [default: a temporary one]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// Run just one of the two, to tune it
    #[arg(long, value_name = "SYSTEM")]
    only: Option<System>,
    /// End with all runs and the ratios as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    tuning: peer::Tuning,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
enum System {
    Amalgam,
    Peer,
}

/// One run, whose history has passed the checker.
#[derive(Clone, Serialize)]
struct Run {
    round: u64,
    system: System,
    rate: f64,
    latency: Latency,
    commits_per_core_second: Option<f64>,
    /// Counting only the run's own processes, for a machine that does other work too.
    commits_per_own_core_second: Option<f64>,
    collapsed: bool,
}

/// One figure in each round that has it, as a ratio that is above 1 where Amalgam does better.
#[derive(Serialize)]
struct Ratio {
    of: &'static str,
    rounds: Vec<f64>,
    median: f64,
}

pub fn run(mut args: Args) -> Result<ExitCode> {
    ensure!(args.workload.standbys == 0, "the comparison takes no standbys");
    ensure!(args.workload.faults.is_empty(), "the comparison takes no faults");
    args.workload.ordered = true;
    args.workload.seconds += f64::from(args.warm_up);
    let (mut runs, mut pairs) = (Vec::new(), Vec::new());
    args.say(
        "round  system     rate/s       p50       p99     p99.9  commits/core-s  own processes",
    );
    for round in 1..=args.rounds {
        let mut turns = [System::Amalgam, System::Peer];
        turns.rotate_left((round as usize + 1) % 2);
        let (mut ours, mut theirs) = (None, None);
        for system in turns.into_iter().filter(|&it| args.only.is_none_or(|only| only == it)) {
            let best = args.take_turn(round, system, &mut runs)?;
            *(if system == System::Amalgam { &mut ours } else { &mut theirs }) = best;
        }
        pairs.extend(ours.zip(theirs.filter(|run| !run.collapsed)));
    }

    let ratios = ratios(&pairs, args.max_rate_for_p99.is_some());
    if args.json {
        println!("{:#}", serde_json::json!({ "runs": runs, "ratios": ratios }));
    } else if args.only.is_none() {
        println!("\nEvery history was checked. Above 1, Amalgam does better:");
        for Ratio { of, rounds, median } in &ratios {
            println!("  {of:44}{median:>7.2}   by round: {rounds:.2?}");
        }
        if (pairs.len() as u64) < args.rounds {
            let without = args.rounds - pairs.len() as u64;
            println!(
                "  {without} of the rounds give no ratio: the peer collapsed, or no rate held"
            );
        }
    }
    Ok(ExitCode::SUCCESS)
}

impl Args {
    /// Returns the run that stands for this system in this round.
    fn take_turn(&self, round: u64, system: System, runs: &mut Vec<Run>) -> Result<Option<Run>> {
        let mut measure = |rate| {
            let run = self.measure(round, system, rate)?;
            self.say(&run.row());
            runs.push(run.clone());
            anyhow::Ok(run)
        };
        let Some(p99_ms) = self.max_rate_for_p99 else {
            return measure(self.workload.rate).map(Some);
        };
        let mut best = None;
        bench::highest_rate(self.workload.rate, |rate| {
            let run = measure(rate.round())?;
            let holds = run.latency.p99_us as f64 <= p99_ms * 1000.0;
            best = holds.then_some(run).or(best.take());
            Ok(holds)
        })?;
        Ok(best)
    }

    fn measure(&self, round: u64, system: System, rate: f64) -> Result<Run> {
        let seed = self.workload.seed.wrapping_add(round - 1);
        let workload = Workload { rate, seed, ..self.workload.clone() };
        let warm_up_us = u64::from(self.warm_up) * 1_000_000;
        let (history, facts, own_cpu_seconds) = match system {
            System::Peer => {
                let run = peer::run(&workload, warm_up_us, &self.tuning, self.data.as_deref())?;
                (run.history, run.facts, run.process_cpu_seconds)
            }
            System::Amalgam => {
                let (data, replicas) = (self.data.clone(), self.replicas);
                let options = Options { data, replicas, warm_up_us, ..Options::default() };
                let mut history = History::new(workload.header());
                let summary = bench::record(&workload, &options, &mut history)?;
                super::replay::warn_if_behind(summary.tally);
                let cpu = summary.usage.process_cpu_seconds;
                let own = cpu.map(|it| it.daemons + it.services + it.driver);
                (history, summary.facts(warm_up_us), own)
            }
        };
        let verdict = check(&history);
        ensure!(verdict.is_clean(), "{system:?} broke a promise:\n{verdict}");
        let Report { latency, commit_latency, costs, .. } = Report::new(&history, &facts);
        Ok(Run {
            round,
            system,
            rate,
            latency,
            commits_per_core_second: costs.commits_per_core_second,
            commits_per_own_core_second: own_cpu_seconds.map(|it| commit_latency.count as f64 / it),
            collapsed: latency.p99_us > COLLAPSED_P99_US,
        })
    }

    /// Keeps standard output for the JSON, if that is wanted.
    fn say(&self, line: &str) {
        if self.json { eprintln!("{line}") } else { println!("{line}") }
    }
}

impl Run {
    fn row(&self) -> String {
        let (round, rate, system) = (self.round, self.rate, format!("{:?}", self.system));
        let [p50, p99, p999, _] = self.latency.figures();
        let [machine, own] = [self.commits_per_core_second, self.commits_per_own_core_second]
            .map(|figure| figure.map_or("?".to_owned(), |it| format!("{it:.0}")));
        let note = if self.collapsed { "  collapsed" } else { "" };
        format!(
            "{round:<7}{system:8}{rate:>9.0}{p50:>10}{p99:>10}{p999:>10}{machine:>16}{own:>15}{note}"
        )
    }
}

/// Each pair is Amalgam's run and the peer's. After a search their rates differ, so nothing else
/// about them can be compared.
fn ratios(pairs: &[(Run, Run)], searched: bool) -> Vec<Ratio> {
    let ratio = |of, merit: fn(&Run) -> Option<f64>| {
        let quotient = |(ours, theirs): &(Run, Run)| Some(merit(ours)? / merit(theirs)?);
        let rounds: Vec<_> = pairs.iter().filter_map(quotient).collect();
        let mut sorted = rounds.clone();
        sorted.sort_by(f64::total_cmp);
        // Of two in the middle, the one that flatters us less.
        let median = sorted[sorted.len().checked_sub(1)? / 2];
        Some(Ratio { of, rounds, median })
    };
    let ratios = match searched {
        true => vec![ratio("highest rate", |run| Some(run.rate))],
        false => vec![
            ratio("p99", |run| Some(1.0 / run.latency.p99_us as f64)),
            ratio("p50", |run| Some(1.0 / run.latency.p50_us as f64)),
            ratio("commits per core-second", |run| run.commits_per_core_second),
            ratio("the same, own processes only", |run| run.commits_per_own_core_second),
        ],
    };
    ratios.into_iter().flatten().collect()
}
