//! `amalgam cells`: one cell service, as `replay` starts it on each host.

use std::{path::PathBuf, process::ExitCode};

use amalgam::store::Durability;

#[derive(clap::Args)]
pub struct Args {
    /// Its place in the trace's header
    index: u16,
    #[arg(long)]
    volatile: bool,
    #[arg(long)]
    early_locks: bool,
    #[arg(long, env = "AMALGAM_SOCKET")]
    socket: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let durability = if args.volatile { Durability::Volatile } else { Durability::Recoverable };
    let options = if args.early_locks { durability.with_early_locks() } else { durability.into() };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    match runtime.block_on(amalgam_lab::cells::serve(&args.socket, args.index, options))? {}
}
