//! `amalgam chaos`: the standard mix under a random schedule of faults, judged by the checker.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::ExitCode,
};

use amalgam_daemon::setup::{Assignment, replicas_default};
use amalgam_lab::{
    bench, chaos,
    check::check,
    history::History,
    replay::{Options, new_directory_in},
    workload::Workload,
};
use anyhow::Result;

#[derive(clap::Args)]
#[command(mut_arg("standbys", |arg| arg.default_value("2")))]
pub struct Args {
    #[command(flatten)]
    workload: Workload,
    /// Make the updates bumps of counters, which do not wait for each other
    #[arg(long, conflicts_with = "payload_bytes")]
    counters: bool,
    /// Replicas of each host's log [default: 6, or at most 4 with fewer hosts]
    #[arg(long)]
    replicas: Option<u32>,
    /// A setting of the cluster, as for `init`. May be repeated
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<Assignment>,
    /// A failure leaves its trace, history and logs in a new directory inside this one
    /// [default: amalgam-chaos among the temporary files]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// Leave them after a success too
    #[arg(long)]
    keep: bool,
}

pub fn run(Args { mut workload, counters, replicas, set, data, keep }: Args) -> Result<ExitCode> {
    workload.counters = counters;
    if workload.waits > 0 || workload.cycles > 0 {
        // They need service 0 on every host.
        workload.standbys = 0;
    }
    let replicas = replicas.unwrap_or(replicas_default(workload.hosts.into()));
    workload.faults.extend(chaos::schedule(&workload, replicas));
    let parent = data.unwrap_or_else(|| std::env::temp_dir().join("amalgam-chaos"));
    let directory = new_directory_in(&parent.join(format!("seed-{}", workload.seed)))?;
    let data = Some(directory.join("cluster"));
    let options = Options {
        data,
        replicas: Some(replicas),
        set,
        spare_last_copies: true,
        progress: true,
        ..Options::default()
    };

    let mut history = History::new(workload.header());
    let ran = bench::record(&workload, &options, &mut history);
    let verdict = check(&history);
    let mut findings =
        format!("seed {}, {} faults\n{verdict}", workload.seed, history.faults.len());
    match &ran {
        Ok(summary) if summary.tally.unresolved > 0 => {
            findings += "FAILED: outcomes stayed unknown\n"
        }
        Ok(summary) if summary.tally.committed == 0 => findings += "FAILED: nothing committed\n",
        Ok(_) => {}
        Err(error) => findings += &format!("FAILED: {error:#}\n"),
    }
    print!("{findings}");

    let passed = verdict.is_clean()
        && ran.is_ok_and(|it| it.tally.unresolved == 0 && it.tally.committed > 0);
    if passed && !keep {
        fs::remove_dir_all(&directory)?;
    } else {
        leave_evidence(&directory, workload, &history, &findings)?;
    }
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn leave_evidence(
    directory: &Path,
    workload: Workload,
    history: &History,
    findings: &str,
) -> Result<()> {
    let command = std::env::args().collect::<Vec<_>>().join(" ");
    fs::write(directory.join("findings.txt"), format!("{command}\n{findings}"))?;
    history.save(&directory.join("history.jsonl"))?;
    // As they were applied, since some wipes will have been made milder.
    let faults = history.faults.clone();
    Workload { faults, ..workload }.trace().write(File::create(directory.join("trace.jsonl"))?)?;
    println!("the trace, the history and every process's output are in {}", directory.display());
    Ok(())
}
