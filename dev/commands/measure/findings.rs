//! What `bench` and `merge` say about a run.

use std::{fs, path::PathBuf, process::ExitCode};

use amalgam_lab::{
    check::{Verdict, check},
    history::History,
    replay::{Tally, Usage},
    report::{Facts, Report},
};
use anyhow::{Context, Result};
use serde::Serialize;

/// The field of a history's header in which `bench` leaves its [`Facts`] for `merge`.
pub const FACTS_FIELD: &str = "facts";

#[derive(Serialize)]
pub struct Findings {
    /// The rate that was asked for.
    pub rate: Option<f64>,
    #[serde(flatten)]
    pub report: Report,
    /// `None` for a part of a history, which cannot be judged.
    pub verdict: Option<Verdict>,
    pub usage: Option<Usage>,
    pub driver: Option<Tally>,
}

impl Findings {
    pub fn new(history: &History, facts: &Facts, is_whole: bool) -> Self {
        let (report, verdict) = (Report::new(history, facts), is_whole.then(|| check(history)));
        Self { rate: None, report, verdict, usage: None, driver: None }
    }

    pub fn is_clean(&self) -> bool {
        self.verdict.as_ref().is_none_or(Verdict::is_clean)
    }

    pub fn one_line(&self) -> String {
        let Report { latency, costs, transactions, seconds, .. } = &self.report;
        let [p50, p99, p999, _] = latency.figures();
        let rate = self.rate.unwrap_or(*transactions as f64 / seconds);
        let mut line = format!("{rate:.0}/s: p50 {p50}, p99 {p99}, p99.9 {p999}");
        for (figure, decimals, unit) in [
            (costs.commits_per_core_second, 0, "commits/core-s"),
            (costs.socket_writes_per_transaction, 1, "writes/txn"),
            (costs.tcp_segments_per_transaction, 1, "segments/txn"),
            (costs.fsyncs_per_disk_second, 0, "fsyncs/disk-s"),
        ] {
            line.extend(figure.map(|figure| format!(", {figure:.decimals$} {unit}")));
        }
        if self.is_clean() { line } else { line + ", BROKEN PROMISES" }
    }

    fn print(&self, breakdown: bool) {
        print!("{}", self.report);
        if let Some(cpu) = self.usage.as_ref().and_then(|usage| usage.process_cpu_seconds) {
            let us = |seconds: f64| seconds * 1e6 / self.report.latency.count.max(1) as f64;
            let [daemons, services, driver] = [cpu.daemons, cpu.services, cpu.driver].map(us);
            let shares =
                format!("daemons {daemons:.0}, services {services:.0}, driver {driver:.0}");
            println!("{:32}{shares}", "our own CPU, µs a transaction");
        }
        if breakdown {
            print!("\n{}", self.report.breakdown);
        }
        match &self.verdict {
            Some(verdict) => println!("\n{verdict}"),
            None => {
                println!("\nNot checked yet: give every machine's history to `amalgam merge`.\n")
            }
        }
        println!("{}", self.one_line());
    }
}

#[derive(clap::Args)]
pub struct Outputs {
    /// Print the figures and the verdict as JSON
    #[arg(long)]
    json: bool,
    /// Also show where the time went, and why the slowest were slow. The JSON always has that
    #[arg(long)]
    breakdown: bool,
    /// Write one HTML page, with latency and throughput over time
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Write the history
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
}

impl Outputs {
    /// The exit code says whether the promises were kept.
    pub fn deliver(&self, history: &History, findings: &Findings) -> Result<ExitCode> {
        match self.json {
            true => println!("{}", serde_json::to_string_pretty(findings)?),
            false => findings.print(self.breakdown),
        }
        if let Some(path) = &self.history {
            history.save(path)?;
        }
        if let Some(path) = &self.report {
            let written = fs::write(path, findings.report.html(findings.verdict.as_ref()));
            written.with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(if findings.is_clean() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}
