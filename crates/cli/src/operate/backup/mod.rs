//! `amalgam backup`

mod cuts;
pub mod restore;

use std::{
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    process::ExitCode,
    thread,
    time::{Duration, Instant},
};

use amalgam_daemon::{
    backup::{Archive, Cut},
    setup::Layout,
};
use amalgam_fleet::{Backup, Fleet};
use anyhow::{Context, Error, Result, ensure};
use serde_json::json;

use self::cuts::{At, Summary};
use crate::text;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    /// The directory that `amalgam init` made, with authority.key
    #[arg(long, default_value = crate::DEFAULT_DIRECTORY)]
    dir: PathBuf,
    /// The backup to add a cut to. It is made if there is none
    #[arg(long, value_name = "DIR", required = true)]
    to: Option<PathBuf>,
    /// Go on taking cuts at this interval, such as 10s or 1h
    #[arg(long, value_name = "TIME", value_parser = cuts::duration)]
    every: Option<Duration>,
    /// Delete the cuts that are older than this, such as 7d [default: keep all]
    #[arg(long, value_name = "TIME", value_parser = cuts::duration)]
    keep: Option<Duration>,
    /// Copy everything again
    #[arg(long)]
    full: bool,
    /// Read at most so many MB a second from each host
    #[arg(long, value_name = "MB", default_value_t = 50, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// Give a cut up when faults have spoiled every attempt for this long
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    timeout: u32,
    /// Print JSON: a line for each cut
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the cuts of a backup, oldest first
    List {
        /// The backup's directory
        backup: PathBuf,
    },
    /// Read and check all that a restore would; exits 1 if anything is damaged
    Verify {
        /// The backup's directory
        backup: PathBuf,
        /// A cut's number, or a time: the last cut up to then [default: the last cut]
        #[arg(long, value_name = "CUT")]
        at: Option<At>,
        /// Every cut
        #[arg(long, conflicts_with = "at")]
        all: bool,
    },
}

pub fn run(args: Args) -> Result<ExitCode> {
    match (&args.command, &args.to) {
        (Some(Command::List { backup }), _) => list(backup, args.json),
        (Some(Command::Verify { backup, at, all }), _) => verify(backup, *at, *all, args.json),
        (None, to) => take_cuts(&args, to.as_ref().expect("clap requires it")),
    }
}

fn narrate(news: &str) {
    eprintln!("{news}");
}

fn take_cuts(args: &Args, to: &Path) -> Result<ExitCode> {
    let fleet = Fleet::open(Layout(args.dir.clone()), Duration::ZERO, narrate)?;
    let mut backup = Backup::open(fleet, to, u64::from(args.rate) * 1_000_000)?;
    if args.full {
        backup.start_afresh()?;
    }
    let Some(interval) = args.every else { return take_cut(args, &mut backup) };
    loop {
        let began = Instant::now();
        if let Err(error) = take_cut(args, &mut backup) {
            narrate(&format!("Error: {error:#}. The series goes on"));
        }
        thread::sleep(interval.saturating_sub(began.elapsed()));
    }
}

/// Returns whether it has deleted a cut.
fn prune(args: &Args, backup: &Backup, is_urgent: bool) -> Result<bool> {
    let Some(keep) = args.keep else { return Ok(false) };
    let deleted = backup.prune(keep, is_urgent).context("cannot delete old cuts")?;
    if deleted > 0 {
        narrate(&format!("deleted {}", text::count(deleted as u32, "old cut")));
    }
    Ok(deleted > 0)
}

fn is_out_of_room(error: &Error) -> bool {
    let kind = error.root_cause().downcast_ref().map(io::Error::kind);
    matches!(kind, Some(ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
}

fn take_cut(args: &Args, backup: &mut Backup) -> Result<ExitCode> {
    let patience = Duration::from_secs(args.timeout.into());
    // While the cluster gives no new cuts, the old ones stay, unless they are what is in the way.
    let taken = match backup.take(patience) {
        Err(error) if is_out_of_room(&error) && prune(args, backup, true)? => backup.take(patience),
        taken => taken,
    }?;
    let summary = Summary::new(taken.name, &taken.manifest)?;
    let mut words = format!("Took {summary}. {} were new.", text::size(taken.copied_bytes));
    if !taken.absent_hosts.is_empty() {
        let hosts = text::hosts(taken.absent_hosts.iter().copied());
        words += &format!(" Guardians stood in for {hosts}.");
    }
    let more = json!({ "copied_bytes": taken.copied_bytes, "absent_hosts": taken.absent_hosts });
    summary.print(args.json, &words, more)?;
    prune(args, backup, false)?;
    ensure!(
        taken.manifest.is_whole(),
        "cut {} is kept, but cannot be restored whole",
        taken.name.number
    );
    Ok(ExitCode::SUCCESS)
}

fn list(backup: &Path, json: bool) -> Result<ExitCode> {
    let archive = Archive::open(backup)?;
    cuts::report_each(archive.cuts()?, json, "", |name| {
        Summary::new(name, &archive.manifest(name)?)
    })
}

fn verify(backup: &Path, at: Option<At>, all: bool, json: bool) -> Result<ExitCode> {
    let archive = Archive::open(backup)?;
    let chosen = cuts::choose(&archive, at)?;
    cuts::report_each(
        if all { archive.cuts()? } else { vec![chosen] },
        json,
        " is intact",
        |name| {
            let cut = Cut::open(&archive, name, &narrate)?;
            cut.verify()?;
            Summary::new(name, cut.manifest())
        },
    )
}
