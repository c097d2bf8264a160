//! `amalgam outcome`

use std::{process::ExitCode, time::Duration};

use amalgam_daemon::Probe;
use amalgam_wire::{HostId, Outcome, TxnId};
use anyhow::{Context, Result};

use crate::status::Daemons;

const CONNECT_PATIENCE: Duration = Duration::from_secs(1);

/// Longer than a takeover may last.
const ANSWER_PATIENCE: Duration = Duration::from_secs(6);

#[derive(clap::Args)]
pub struct Args {
    /// The transaction's id, such as 3.1.207
    txn: TxnId,
    /// The host to ask [default: the first that answers]
    #[arg(long)]
    host: Option<HostId>,
    #[command(flatten)]
    daemons: Daemons,
}

/// Exits 1 unless the answer is definite.
pub fn run(args: Args) -> Result<ExitCode> {
    let mut sockets = args.daemons.sockets()?;
    sockets.retain(|(host, _)| args.host.is_none_or(|wanted| wanted == *host));
    let mut probe = sockets
        .iter()
        .find_map(|(_, socket)| Probe::connect(socket, CONNECT_PATIENCE).ok())
        .context("no daemon answers")?;
    probe.set_patience(ANSWER_PATIENCE)?;
    let (words, code) = match probe.outcome(args.txn)? {
        Outcome::Committed => ("committed", ExitCode::SUCCESS),
        Outcome::Aborted => ("aborted, or changed nothing", ExitCode::SUCCESS),
        Outcome::Undecided => (
            "undecided: it is still running, or its birth host's replicas cannot be reached",
            ExitCode::FAILURE,
        ),
        Outcome::Forgotten => ("forgotten: it ended too long ago to tell", ExitCode::FAILURE),
    };
    println!("{words}");
    Ok(code)
}
