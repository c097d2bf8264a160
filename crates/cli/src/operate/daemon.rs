//! `amalgam daemon`

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
};

use amalgam_daemon::{HostConfig, LogFormat, Logs, Superseded};
use anyhow::Result;
use tracing::Level;

/// The packaged unit does not start a daemon again that has exited with this.
const SUPERSEDED: u8 = 3;

/// The options of a daemon.
#[derive(clap::Args)]
pub struct Args {
    /// The host's amalgam.toml
    config: PathBuf,
    #[command(flatten)]
    logging: Logging,
}

#[derive(clap::Args)]
pub struct Logging {
    /// How much to say on standard error: error, warn, info, debug or trace
    #[arg(long, env = "AMALGAM_LOG", default_value = "info")]
    log_level: Level,
    /// Lines for people, or one JSON object to a line
    #[arg(long, env = "AMALGAM_LOG_FORMAT", default_value = "text", value_parser = ["text", "json"])]
    log_format: String,
}

impl Logging {
    pub fn start(&self) -> Result<Logs> {
        let format = if self.log_format == "json" { LogFormat::Json } else { LogFormat::Text };
        Ok(Logs::start(self.log_level, format)?)
    }
}

pub fn run(args: Args) -> Result<ExitCode> {
    args.with_logs(|config| amalgam_daemon::run(HostConfig::load(config)?))
}

impl Args {
    /// Starts logging, and calls `run` with the config's path.
    ///
    /// The last words go the way of all lines, so that a blocked pipe cannot keep it from exiting.
    pub fn with_logs(&self, run: impl FnOnce(&Path) -> Result<()>) -> Result<ExitCode> {
        let _logs = self.logging.start()?;
        Ok(run(&self.config).map(|()| ExitCode::SUCCESS).unwrap_or_else(|error| {
            tracing::error!("{error:#}");
            if error.is::<Superseded>() { SUPERSEDED.into() } else { ExitCode::FAILURE }
        }))
    }
}
