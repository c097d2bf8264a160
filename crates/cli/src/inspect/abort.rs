//! `amalgam abort`

use std::{
    thread,
    time::{Duration, Instant},
};

use amalgam_daemon::{Probe, unexpected};
use amalgam_wire::{
    Outcome, TxnId,
    inspect::{Inspect, Question},
    local::{Notice, Terminate},
};
use anyhow::Result;
use serde_json::json;

use super::{Daemons, outcome};
use crate::text;

const PATIENCE: Duration = Duration::from_secs(6);
const PAUSE: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct Args {
    /// The transaction's id, such as 3.1.207
    #[arg(required_unless_present = "next_commit")]
    txn: Option<TxnId>,
    /// For tests: abort the next transaction that asks this host to commit, so that its owner tries again
    #[arg(long, conflicts_with_all = ["txn", "json"])]
    next_commit: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    daemons: Daemons,
}

pub fn run(Args { txn, json, daemons, .. }: Args) -> Result<bool> {
    let (mut probe, began) = (outcome::connect(&daemons, None)?, Instant::now());
    let Some(named) = txn else {
        let next = Terminate { tag: 1, is_next_commit: Some(true), ..Terminate::default() };
        return match probe.ask(next)? {
            Notice::Known(_) => {
                text::print(&format!("The next commit on host {} will abort.", probe.host()))?;
                Ok(true)
            }
            other => unexpected(other),
        };
    };
    let mut txn = named;
    let outcome = loop {
        let outcome = match probe.ask(Terminate { tag: 1, txn, is_next_commit: None })? {
            Notice::Known(it) => it.outcome(),
            other => return unexpected(other),
        };
        if began.elapsed() >= PATIENCE {
            break outcome;
        } else if outcome == Outcome::Undecided {
            thread::sleep(PAUSE);
        } else if outcome == Outcome::Committed
            && let Some(heir) = heir_of(&mut probe, txn)
        {
            txn = heir;
        } else {
            break outcome;
        }
    };
    let words = outcome::explain(&mut probe, txn, outcome)?;
    let is_aborted = words == outcome::words(Outcome::Aborted);
    if json {
        text::print_json(&json!({ "txn": txn, "outcome": outcome::first_word(words) }))?;
    } else {
        if txn != named {
            text::print(&format!(
                "{named} is committed by a checkpoint, and its locks went to {txn}."
            ))?;
        }
        let ending = if outcome == Outcome::Aborted { "has ended" } else { "was NOT aborted" };
        text::print(&format!("{txn} {ending}. Its outcome is {words}."))?;
    }
    Ok(is_aborted)
}

/// The running transaction that has this one's locks, after any number of checkpoints. It ends with its birth host.
fn heir_of(probe: &mut Probe, txn: TxnId) -> Option<TxnId> {
    let question = Question { about: vec![txn], ..Question::default() };
    match probe.ask(Inspect { tag: 1, host: txn.birth, question }).ok()? {
        Notice::Inspected(it) => it.report?.heirs.pop(),
        _ => None,
    }
}
