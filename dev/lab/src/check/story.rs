//! The evidence of a counter-example, put so that a person can follow it.

use std::fmt;

use crate::history::{Attempt, Op, OpKind};

/// No story lists more attempts, or more operations of one attempt, than this.
const LISTED_MAX: usize = 12;

/// A time in the run, shown in seconds.
pub struct At(pub u64);

impl fmt::Display for At {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{:06} s", self.0 / 1_000_000, self.0 % 1_000_000)
    }
}

/// A sentence, followed by what each of the attempts did.
pub fn tell<'a>(sentence: String, attempts: impl IntoIterator<Item = &'a Attempt>) -> String {
    let mut lines = vec![sentence];
    for attempt in attempts.into_iter().take(LISTED_MAX) {
        lines.push(format!("  {}", life(attempt)));
        lines.extend(attempt.ops.iter().take(LISTED_MAX).map(|op| format!("      {}", step(op))));
        if attempt.ops.len() > LISTED_MAX {
            lines.push(format!("      and {} more", attempt.ops.len() - LISTED_MAX));
        }
    }
    lines.join("\n")
}

fn life(attempt: &Attempt) -> String {
    let Attempt { from, begin_us, outcome, end_us, .. } = *attempt;
    let mut text = format!("{} began on host {from} at {}", attempt.name(), At(begin_us));
    if let Some(commit_us) = attempt.commit_us {
        text += &format!(", asked to commit at {}", At(commit_us));
    }
    let reason = attempt.reason.map(|reason| format!(" ({reason})")).unwrap_or_default();
    text += &format!(", was told {outcome}{reason} at {}", At(end_us));
    if let (Some(resolved), Some(at_us)) = (attempt.resolved, attempt.resolved_us) {
        text += &format!(", and was resolved as {resolved} at {}", At(at_us));
    }
    text
}

fn step(op: &Op) -> String {
    let verb = match op.kind {
        OpKind::Read => "read".to_owned(),
        OpKind::Add => format!("add {} to", op.delta.unwrap_or(0)),
        OpKind::Bump => format!("bump by {}", op.delta.unwrap_or(0)),
    };
    let nested = if op.nested { "nested " } else { "" };
    let answer = match (op.saw, op.done_us) {
        (Some(saw), Some(done_us)) => format!("saw {saw}, at {}", At(done_us)),
        (None, Some(done_us)) if op.refused => format!("turned down, at {}", At(done_us)),
        (None, Some(done_us)) if op.kind == OpKind::Bump => format!("done, at {}", At(done_us)),
        _ => "no answer".to_owned(),
    };
    format!("{}  {nested}{verb} {}: {answer}", At(op.sent_us), op.cell())
}
