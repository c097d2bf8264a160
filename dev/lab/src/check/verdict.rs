//! What the checker found.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;

/// One broken cell can break a million reads, so only this many violations of a rule are told.
const EXAMPLES_MAX: u64 = 3;

/// What a user may rely on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// Not one of the five, but the others mean nothing without it.
    WellFormed,
    /// A commit is there in full, and an abort leaves no trace.
    Atomic,
    /// With a majority of its coordinator's replicas in reach, a transaction is decided in 5 s.
    Decided,
    /// A cycle of waits is broken in 3 s, as a deadlock.
    CyclesBroken,
    /// Only a member of a real cycle is a deadlock's victim.
    VictimsReal,
    /// Reads see every acknowledged commit: strict serializability.
    Fresh,
}

/// A way to break a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    /// The history contradicts its format.
    Malformed,
    /// Two tries of one transaction committed.
    CommittedTwice,
    /// An attempt committed although one of its operations was never answered.
    HalfCommitted,
    /// An aborted attempt's write was seen.
    AbortedRead,
    /// A write was seen before its attempt had asked to commit.
    DirtyRead,
    /// Something was seen that nobody wrote.
    WrongValue,
    /// A committed attempt did not see its own writes.
    OwnWrites,
    /// Two commits replaced the same version.
    LostUpdate,
    /// A committed write is missing at the end.
    LostWrite,
    /// A counter's value is not the sum of the right bumps, or a minimum was not kept to.
    WrongCount,
    /// A request to commit went undecided for more than 5 s.
    LateDecision,
    /// A lock stayed taken for more than 5 s after its owner or birth host was lost.
    StrandedLock,
    /// A cycle of waits stood for more than 3 s.
    UnbrokenCycle,
    /// A deadlock was reported as something else.
    Mislabelled,
    /// A victim's cycle never existed.
    FalseVictim,
    /// A read missed a commit that was acknowledged before it was sent.
    StaleRead,
    /// The commits have no serial order that agrees with the clock.
    NotSerializable,
}

impl Rule {
    /// The promise that it guards.
    pub fn promise(self) -> Promise {
        match self {
            Self::Malformed => Promise::WellFormed,
            Self::CommittedTwice
            | Self::HalfCommitted
            | Self::AbortedRead
            | Self::DirtyRead
            | Self::WrongValue
            | Self::OwnWrites
            | Self::LostUpdate
            | Self::WrongCount
            | Self::LostWrite => Promise::Atomic,
            Self::LateDecision | Self::StrandedLock => Promise::Decided,
            Self::UnbrokenCycle | Self::Mislabelled => Promise::CyclesBroken,
            Self::FalseVictim => Promise::VictimsReal,
            Self::StaleRead | Self::NotSerializable => Promise::Fresh,
        }
    }
}

/// Something that a history does not show enough of to judge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Doubt {
    /// A cell that somebody tried to write has no final line.
    NoFinal,
    /// An unknown outcome was never resolved.
    Unresolved,
    /// A decision took over 5 s, while faults may have kept a majority out of reach.
    ExcusedDelay,
    /// An attempt waited for over 3 s, but in no cycle that the history proves.
    LongWait,
    /// A plan has committed a write and lost its replies, and the history does not show what it replaced.
    BlindWrite,
}

impl fmt::Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::NoFinal => "written cells with no final line",
            Self::Unresolved => "unknown outcomes never resolved (taken as committed if seen)",
            Self::ExcusedDelay => "decisions over 5 s while a majority may have been out of reach",
            Self::LongWait => "attempts that waited over 3 s, but not provably in a cycle",
            Self::BlindWrite => "cells not judged, since a plan that wrote them lost its replies",
        })
    }
}

/// A counter-example.
#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    /// The rule that was broken.
    pub rule: Rule,
    /// What happened, for a person: a sentence, and then the evidence.
    pub story: String,
}

/// The judgement of one history.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Verdict {
    /// How many attempts there were.
    pub attempts: u64,
    /// How many of them committed.
    pub commits: u64,
    /// How many were the victims of deadlocks.
    pub victims: u64,
    /// How many cells they touched.
    pub cells: u64,
    /// How often each rule was broken.
    pub broken: BTreeMap<Rule, u64>,
    /// The first few violations of each rule.
    pub violations: Vec<Violation>,
    /// How often something could not be judged.
    pub doubts: BTreeMap<Doubt, u64>,
}

impl Verdict {
    /// Whether every promise was kept, as far as the history shows.
    pub fn is_clean(&self) -> bool {
        self.broken.is_empty()
    }

    pub(super) fn violate(&mut self, rule: Rule, story: impl FnOnce() -> String) {
        let count = self.broken.entry(rule).or_default();
        *count += 1;
        if *count <= EXAMPLES_MAX {
            self.violations.push(Violation { rule, story: story() });
        }
    }

    pub(super) fn doubt(&mut self, doubt: Doubt) {
        *self.doubts.entry(doubt).or_default() += 1;
    }

    /// Adds the findings about another part of the same history.
    pub(super) fn absorb(&mut self, mut other: Self) {
        for Violation { rule, story } in other.violations {
            self.violate(rule, || story);
            other.broken.entry(rule).and_modify(|untold| *untold -= 1);
        }
        for (rule, untold) in other.broken {
            *self.broken.entry(rule).or_default() += untold;
        }
        for (doubt, count) in other.doubts {
            *self.doubts.entry(doubt).or_default() += count;
        }
        self.cells += other.cells;
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Violation { rule, story } in &self.violations {
            writeln!(f, "{rule:?}: {story}\n")?;
        }
        let Self { attempts, commits, victims, cells, .. } = self;
        writeln!(
            f,
            "{attempts} attempts on {cells} cells: {commits} commits, {victims} deadlock victims"
        )?;
        for (promise, words) in [
            (Promise::WellFormed, "the history is well formed"),
            (Promise::Atomic, "commits are whole and durable, and aborts leave no trace"),
            (Promise::Decided, "with a majority in reach, decisions take at most 5 s"),
            (Promise::CyclesBroken, "cycles of waits are broken within 3 s, as deadlocks"),
            (Promise::VictimsReal, "every deadlock victim was in a real cycle"),
            (Promise::Fresh, "reads see acknowledged commits, in one serial order"),
        ] {
            let broken = self.broken.iter().filter(|(rule, _)| rule.promise() == promise);
            let counts: Vec<_> = broken.map(|(rule, count)| format!("{count} {rule:?}")).collect();
            match counts.as_slice() {
                [] => writeln!(f, "  ok      {words}")?,
                _ => writeln!(f, "  BROKEN  {words} ({})", counts.join(", "))?,
            }
        }
        for (doubt, count) in &self.doubts {
            writeln!(f, "  not judged: {count} {doubt}")?;
        }
        Ok(())
    }
}
