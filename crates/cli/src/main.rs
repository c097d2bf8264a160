//! The one binary. Each command lives in a module of its own.

use std::process::ExitCode;

use clap::Parser;

/// All-or-nothing updates across hosts, through crashes, with deadlocks broken.
#[derive(Parser)]
#[command(name = "amalgam", version)]
enum Command {}

fn main() -> anyhow::Result<ExitCode> {
    match Command::try_parse() {
        Ok(command) => match command {},
        Err(error) => error.exit(),
    }
}
