//! `amalgam outcome`

use std::time::Duration;

use amalgam_daemon::Probe;
use amalgam_wire::{HostId, Outcome, TxnId};
use anyhow::{Context, Result};
use serde_json::json;

use super::Daemons;
use crate::text;

pub const CONNECT_PATIENCE: Duration = Duration::from_secs(1);

/// Longer than a takeover may last.
const ANSWER_PATIENCE: Duration = Duration::from_secs(6);

#[derive(clap::Args)]
pub struct Args {
    /// The transaction's id, such as 3.1.207, or the receipt that its owner saved, such as 3.1.207+209
    txn: amalgam::Receipt,
    /// The host of this machine that asks the birth group [default: the first that answers]
    #[arg(long)]
    host: Option<HostId>,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    daemons: Daemons,
}

pub fn run(args: Args) -> Result<bool> {
    let txn = args.txn.txn();
    let mut answer = ask(&args.daemons, args.host, txn)?;
    if let Some(call) = args.txn.last_call().filter(|_| answer == words(Outcome::Committed)) {
        answer = match connect(&args.daemons, args.host)?.outcome(call)? {
            Outcome::Aborted => {
                "unknown: other calls than this receipt's have committed under its id"
            }
            outcome => words(outcome),
        };
    }
    if args.json {
        text::print_json(&json!({ "txn": txn, "outcome": first_word(answer) }))?;
    } else {
        text::print(answer)?;
    }
    Ok([Outcome::Committed, Outcome::Aborted].map(words).contains(&answer))
}

/// The outcome in words.
pub fn ask(daemons: &Daemons, host: Option<HostId>, txn: TxnId) -> Result<&'static str> {
    let mut probe = connect(daemons, host)?;
    let outcome = probe.outcome(txn)?;
    explain(&mut probe, txn, outcome)
}

/// Like [`words`], but a commit that may have been lost is not called aborted.
pub fn explain(probe: &mut Probe, txn: TxnId, outcome: Outcome) -> Result<&'static str> {
    Ok(match outcome {
        Outcome::Aborted if probe.may_have_lost(txn)? => {
            "unknown: it is from before a restore, a rescue or the last resort. This cluster has no \
             commit of it, and treats it as aborted"
        }
        outcome => words(outcome),
    })
}

pub fn connect(daemons: &Daemons, host: Option<HostId>) -> Result<Probe> {
    let mut sockets = daemons.sockets()?;
    sockets.retain(|(local, _)| host.zip(*local).is_none_or(|(wanted, local)| wanted == local));
    let mut probe = sockets
        .iter()
        .find_map(|(_, socket)| Probe::connect(socket, CONNECT_PATIENCE).ok())
        .context("no daemon answers")?;
    probe.set_patience(ANSWER_PATIENCE)?;
    Ok(probe)
}

pub fn first_word(sentence: &str) -> &str {
    sentence.split(':').next().unwrap_or_default()
}

pub fn words(outcome: Outcome) -> &'static str {
    match outcome {
        Outcome::Committed => "took_effect: it committed",
        Outcome::Aborted => "no_effect: it aborted, or only read",
        Outcome::Undecided => {
            "undecided: it is still running, or its birth host's replicas cannot be reached"
        }
        Outcome::Forgotten => "forgotten: it ended too long ago to tell",
    }
}
