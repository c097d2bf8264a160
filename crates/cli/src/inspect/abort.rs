//! `amalgam abort`

use std::{
    thread,
    time::{Duration, Instant},
};

use amalgam_daemon::unexpected;
use amalgam_wire::{
    Outcome, TxnId,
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
    txn: TxnId,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    daemons: Daemons,
}

pub fn run(Args { txn, json, daemons }: Args) -> Result<bool> {
    let (mut probe, began) = (outcome::connect(&daemons, None)?, Instant::now());
    let outcome = loop {
        match probe.ask(Terminate { tag: 1, txn })? {
            Notice::Known(it) if it.outcome() != Outcome::Undecided => break it.outcome(),
            Notice::Known(_) if began.elapsed() >= PATIENCE => break Outcome::Undecided,
            Notice::Known(_) => thread::sleep(PAUSE),
            other => return unexpected(other),
        }
    };
    let is_aborted = outcome == Outcome::Aborted;
    if json {
        text::print_json(&json!({ "txn": txn, "outcome": outcome::word(outcome) }))?;
    } else {
        let refusal = if is_aborted { "" } else { " was NOT aborted. It" };
        text::print(&format!("{txn}{refusal} is {}.", outcome::words(outcome)))?;
    }
    Ok(is_aborted)
}
