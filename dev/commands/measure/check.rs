//! `amalgam check`: judges a recorded history.

use std::{path::PathBuf, process::ExitCode};

use amalgam_lab::history::History;

/// The exit code for a history that cannot be read, which says nothing about the promises.
const UNREADABLE: u8 = 2;

#[derive(clap::Args)]
pub struct Args {
    /// A history, or the histories that the machines of one run recorded
    #[arg(required = true)]
    history: Vec<PathBuf>,
    /// Print the verdict as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let history = match History::load(&args.history) {
        Ok(history) => history,
        Err(error) => {
            eprintln!("Error: {error:#}");
            return Ok(UNREADABLE.into());
        }
    };
    let verdict = amalgam_lab::check::check(&history);
    if args.json {
        println!("{}", serde_json::to_string_pretty(&verdict)?);
    } else {
        print!("{verdict}");
    }
    Ok(if verdict.is_clean() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
