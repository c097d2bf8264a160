//! `amalgam merge`: joins the histories of one run, checks the whole and reports on it.

use std::{path::PathBuf, process::ExitCode};

use amalgam_lab::{
    history::{Fault, History},
    report::Facts,
};
use anyhow::Result;

use super::findings::{FACTS_FIELD, Findings, Outputs};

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
    let mut facts = Vec::new();
    let mut history = History::merge(args.histories.iter().map(|path| {
        let mut part = History::load(&[path])?;
        let own = part.header.unknown.remove(FACTS_FIELD).map(serde_json::from_value);
        facts.push(own.and_then(Result::ok).unwrap_or_default());
        Ok(part)
    }))?;
    let facts = facts.into_iter().reduce(sum).unwrap_or_default();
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
        socket_writes: add(a.socket_writes, b.socket_writes),
        tcp_segments: add(a.tcp_segments, b.tcp_segments),
        detector_messages: add(a.detector_messages, b.detector_messages),
        fsyncs: add(a.fsyncs, b.fsyncs),
        log_bytes: add(a.log_bytes, b.log_bytes),
        hosts: add(a.hosts, b.hosts),
        ..a
    }
}
