//! Waits as text, JSON or Graphviz.

use std::fmt::{self, Write};

use amalgam_wire::TxnId;
use anyhow::Result;

use super::{Deadlock, Wait};

#[derive(Clone, Copy, Default, clap::ValueEnum)]
pub enum Format {
    #[default]
    Text,
    Json,
    /// For Graphviz
    Dot,
}

impl Format {
    pub(super) fn waits(self, waits: &[Wait]) -> Result<String> {
        Ok(match self {
            Self::Text if waits.is_empty() => "nobody is waiting\n".into(),
            Self::Text => waits.iter().map(|wait| format!("{wait}\n")).collect(),
            Self::Json => serde_json::to_string_pretty(waits)? + "\n",
            Self::Dot => graph(waits.iter(), [].into_iter())?,
        })
    }

    pub(super) fn deadlocks(self, deadlocks: &[Deadlock]) -> Result<String> {
        let waits = deadlocks.iter().flat_map(|deadlock| &deadlock.cycle);
        let victims = deadlocks.iter().filter_map(|deadlock| deadlock.cycle.first());
        Ok(match self {
            Self::Text if deadlocks.is_empty() => "no recent deadlock\n".into(),
            Self::Text => deadlocks.iter().map(Deadlock::to_string).collect(),
            Self::Json => serde_json::to_string_pretty(deadlocks)? + "\n",
            Self::Dot => graph(waits, victims.map(|wait| wait.waiter))?,
        })
    }
}

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { waiter, host, server, key, .. } = self;
        write!(f, "{} waits at host {host}, {}, \"{key}\"", waiter, server.escape_debug())?;
        let names: Vec<_> = self.waits_for.iter().map(|txn| txn.to_string()).collect();
        if !names.is_empty() {
            write!(f, " for {}", names.join(if self.pool { " or " } else { " and " }))?;
        }
        self.behind.map_or(Ok(()), |ahead| write!(f, " behind {}", ahead))
    }
}

impl fmt::Display for Deadlock {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(victim) = self.cycle.first() else { return Ok(()) };
        writeln!(f, "{:.1} s ago, {} was aborted:", self.ago_ms as f64 / 1000.0, victim.waiter)?;
        self.cycle.iter().try_for_each(|wait| writeln!(f, "  {wait}"))
    }
}

/// Victims are red. An arrow is dashed to one of a pool's holders, and dotted to a waiter ahead.
fn graph<'a>(
    waits: impl Iterator<Item = &'a Wait>,
    victims: impl Iterator<Item = TxnId>,
) -> Result<String, fmt::Error> {
    let mut dot = String::from("digraph waits {\n");
    for victim in victims {
        writeln!(dot, "  \"{}\" [color=red]", victim)?;
    }
    for Wait { waiter, host, server, key, waits_for, behind, pool } in waits {
        let label = format!("host {host}, {server}\n{key}");
        let holders = waits_for.iter().map(|txn| (txn, if *pool { "dashed" } else { "solid" }));
        for (txn, style) in holders.chain(behind.iter().map(|txn| (txn, "dotted"))) {
            writeln!(dot, "  \"{}\" -> \"{}\" [label={label:?}, style={style}]", waiter, txn)?;
        }
    }
    Ok(dot + "}\n")
}
