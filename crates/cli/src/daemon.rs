//! `amalgam daemon`

use std::{path::PathBuf, process::ExitCode};

use amalgam_daemon::HostConfig;
use anyhow::Result;
use tracing::Level;

#[derive(clap::Args)]
pub struct Args {
    /// The host's amalgam.toml
    config: PathBuf,
    /// How much to say on standard error: error, warn, info, debug or trace
    #[arg(long, env = "AMALGAM_LOG", default_value = "info")]
    log_level: Level,
}

pub fn run(args: Args) -> Result<ExitCode> {
    log_to_stderr(args.log_level);
    match amalgam_daemon::run(HostConfig::load(&args.config)?)? {}
}

pub fn run_rigged(args: Args) -> Result<ExitCode> {
    log_to_stderr(args.log_level);
    match amalgam_lab::faults::run_rigged_daemon(&args.config)? {}
}

fn log_to_stderr(level: Level) {
    // A line that does not fit on a full disk is dropped; complaining of that would panic.
    let logger = tracing_subscriber::fmt().log_internal_errors(false);
    logger.with_writer(std::io::stderr).with_max_level(level).init();
}
