//! The commands that `amalgam` hands to `amalgam-lab`: demos, benchmarks and the simulator.
//!
//! They are a program of their own, so that a production host installs none of their code.

use std::{env, io, os::unix::process::CommandExt, process};

use anyhow::anyhow;
use clap::Command;

/// Each command's name and summary. Help hides those that have no summary.
pub const COMMANDS: &[(&str, Option<&str>)] = &[
    (
        "demo",
        Some(
            "Watch a freight company on five hosts survive a crash, a deadlock and the loss of a host",
        ),
    ),
    (
        "orders",
        Some(
            "Take orders through FastAPI, PostgreSQL and Rust while all are killed, and check the books",
        ),
    ),
    ("orders-billing", None),
    ("up", Some("Start a local cluster in the background, with the Tidewater Freight services")),
    ("down", Some("Stop the local cluster; its data stays")),
    ("init-old-size", None),
    ("replay", Some("Run a trace on a new local cluster, with its faults, and record the history")),
    ("bench", Some("Measure the standard mix on a new local cluster, and check every answer")),
    (
        "bare",
        Some(
            "Measure only the packets and forces that the standard mix needs: what the machines allow",
        ),
    ),
    (
        "compare",
        Some(
            "Run the same traffic on Amalgam and on PostgreSQL with two-phase commit, and print ratios",
        ),
    ),
    ("chaos", Some("Run the standard mix under random faults, and check every answer")),
    ("takeover", Some("Measure what the loss of a birth host costs the others")),
    ("failover", Some("Measure how long a service is away when it fails over or moves")),
    (
        "merge",
        Some("Join the histories that several machines recorded, check the whole and report on it"),
    ),
    ("cells", None),
    (
        "check",
        Some(
            "Judge a history against the promises; exits 1 if one was broken, 2 if it cannot be read",
        ),
    ),
    ("freight", None),
    (
        "sim",
        Some("Run the production logic through simulated faults, from seeds that replay exactly"),
    ),
    (
        "sim-deadlock",
        Some("Try the deadlock detector's promises in simulation; exits 1 if one is broken"),
    ),
    (
        "sim-load",
        Some(
            "Play the standard mix or a trace on simulated machines, and show each second's latency",
        ),
    ),
    ("rigged-daemon", None),
];

/// Gives a command of the lab its summary, or hides it.
pub fn describe(command: Command, summary: Option<&'static str>) -> Command {
    command.about(summary.unwrap_or_default()).hide(summary.is_none())
}

/// Adds the lab's commands, for help and completions. Their options are known only to the lab.
pub(crate) fn list_in(command: Command) -> Command {
    command
        .subcommands(COMMANDS.iter().map(|&(name, summary)| describe(Command::new(name), summary)))
}

/// Whether this process was started with a command of the lab, or for help on one.
pub(crate) fn is_called() -> bool {
    let name = env::args_os().skip(1).find(|word| word != "help");
    name.is_some_and(|name| COMMANDS.iter().any(|&(known, _)| name == known))
}

/// Replaces this process with the `amalgam-lab` in the same folder. Returns only if that fails.
///
/// The lab is told this binary's path, so that it measures the daemon that the user named, even if
/// the folder holds several builds.
pub(crate) fn exec() -> anyhow::Error {
    let amalgam = match env::current_exe() {
        Ok(path) => path,
        Err(error) => return anyhow!(error).context("cannot find this program's own file"),
    };
    let lab = amalgam.with_file_name("amalgam-lab");
    let mut args = env::args_os();
    let called_as = args.next().unwrap_or_default();
    let error = process::Command::new(&lab)
        .arg0(called_as)
        .args(args)
        .env("AMALGAM_BINARY", amalgam)
        .exec();
    match error.kind() {
        io::ErrorKind::NotFound => anyhow!(
            "this command needs {}, which is missing. The Debian package leaves it out. \
             `cargo build --release` makes it; copy it beside this program",
            lab.display()
        ),
        _ => anyhow!(error).context(format!("cannot run {}", lab.display())),
    }
}
