//! `amalgam merge`: joins the histories of one run, checks the whole and reports on it.

use std::{path::PathBuf, process::ExitCode};

use amalgam_lab::{
    history::{Fault, History},
    report::Facts,
};
use anyhow::{Context, Result};

use crate::findings::{FACTS_FIELD, Findings, Outputs};

#[derive(clap::Args)]
pub struct Args {
    /// What each machine recorded
    #[arg(required = true)]
    histories: Vec<PathBuf>,
    /// A fault that was applied from outside, as for `bench`, such as power_loss@12.3s+40s:8-15
    #[arg(long = "fault", value_name = "FAULT")]
    faults: Vec<Fault>,
    #[command(flatten)]
    outputs: Outputs,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let mut parts = args.histories.iter().map(|path| {
        let mut history = History::load(&[path])?;
        let facts = history.header.unknown.remove(FACTS_FIELD).map(serde_json::from_value);
        anyhow::Ok((history, facts.and_then(Result::ok).unwrap_or_default()))
    });
    let (mut history, mut facts) = parts.next().context("no history was given")??;
    for part in parts {
        let (other_history, other_facts) = part?;
        history.merge(other_history)?;
        facts = sum(facts, other_facts);
    }
    history.faults.extend(args.faults);
    history.header.unknown.insert(FACTS_FIELD.into(), serde_json::to_value(&facts)?);
    args.outputs.deliver(&history, &Findings::new(&history, &facts, true))
}

fn sum(a: Facts, b: Facts) -> Facts {
    fn add<T: std::ops::Add<Output = T>>(a: Option<T>, b: Option<T>) -> Option<T> {
        Some(a? + b?)
    }
    Facts {
        cpu_seconds: add(a.cpu_seconds, b.cpu_seconds),
        packets: add(a.packets, b.packets),
        detector_messages: add(a.detector_messages, b.detector_messages),
        fsyncs: add(a.fsyncs, b.fsyncs),
        log_bytes: add(a.log_bytes, b.log_bytes),
        hosts: add(a.hosts, b.hosts),
        ..a
    }
}
