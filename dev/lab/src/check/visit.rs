//! One attempt's operations on one cell.
//!
//! A commit must have found one version there, and after that only its own writes. An attempt that
//! aborted is not held to this: it may have lost its locks and its writes before it heard.

use super::{Rule, Verdict, index::Place, story::tell};
use crate::history::{Attempt, AttemptId, Cell, Op, OpKind};

pub struct Visit<'a> {
    pub place: Place,
    pub attempt: &'a Attempt,
    pub ops: Vec<&'a Op>,
}

impl<'a> Visit<'a> {
    pub fn adds(&self) -> impl Iterator<Item = &'a Op> + Clone {
        self.ops.iter().copied().filter(|op| op.kind == OpKind::Add)
    }

    /// The operations that saw what the attempt had not written itself, and what they saw.
    pub fn sightings(&self) -> impl Iterator<Item = (&'a Op, Cell)> {
        let own = self.adds().next().map(|_| self.attempt.name());
        let answered = self.ops.iter().filter_map(|&op| Some((op, op.saw?)));
        answered.filter(move |(_, saw)| own.is_none() || saw.writer != own)
    }

    /// Judges the visit of a committed attempt, and says whether it was sound.
    pub fn check(&self, verdict: &mut Verdict) -> bool {
        let Err((rule, flaw)) = self.judge() else { return true };
        let sentence = format!("{} committed, but on {} {flaw}.", self.name(), self.ops[0].cell());
        verdict.violate(rule, || tell(sentence, [self.attempt]));
        false
    }

    fn name(&self) -> AttemptId {
        self.attempt.name()
    }

    fn judge(&self) -> Result<(), (Rule, &'static str)> {
        if self.ops.iter().any(|op| op.saw.is_none()) {
            return Err((Rule::HalfCommitted, "an operation got no answer"));
        }
        let Some((_, found)) = self.sightings().next() else {
            return Err((Rule::OwnWrites, "it saw its own write before it had written"));
        };
        if self.sightings().any(|(_, saw)| saw != found) {
            return Err((Rule::NotSerializable, "it saw two versions that were not its own"));
        }
        if self.ops.len() > 1 && !(self.adds_line_up(found) && self.follows_own_adds(found)) {
            return Err((Rule::OwnWrites, "it did not see what it had written itself"));
        }
        Ok(())
    }

    /// Parallel and nested adds ran in an unknown order, but each must have gone on from another's
    /// result, and the first from what was found.
    fn adds_line_up(&self, found: Cell) -> bool {
        let own = |value| (Some(self.name()), value);
        let seen = |op: &Op| op.saw.map(|saw| (saw.writer, saw.value));
        let result = |op: &Op| Some(own(total(op.saw?.value, [op])));
        let mut made: Vec<_> = self.adds().filter_map(result).collect();
        made.push((found.writer, found.value));
        if !self.ops.iter().filter_map(|op| seen(op)).all(|cell| made.contains(&cell)) {
            return false;
        }
        let mut replaced: Vec<_> = self.adds().filter_map(seen).collect();
        if replaced.is_empty() {
            return true;
        }
        replaced.push(own(total(found.value, self.adds())));
        made.sort_unstable();
        replaced.sort_unstable();
        made == replaced
    }

    /// Where the clock shows which adds came before an operation, it must have seen just those.
    fn follows_own_adds(&self, found: Cell) -> bool {
        let before = |one: &Op, other: &Op| {
            self.attempt.over_us(one) <= other.sent_us && one.sent_us < self.attempt.over_us(other)
        };
        self.ops.iter().all(|&op| {
            let earlier = self.adds().filter(|add| before(add, op));
            let racing = |add: &Op| !std::ptr::eq(add, op) && !before(add, op) && !before(op, add);
            let writer = earlier.clone().next().map_or(found.writer, |_| Some(self.name()));
            self.adds().any(racing)
                || op.saw == Some(Cell { writer, value: total(found.value, earlier) })
        })
    }
}

/// A value after some adds.
pub fn total<'a>(value: i64, adds: impl IntoIterator<Item = &'a Op>) -> i64 {
    adds.into_iter().fold(value, |sum, add| sum.wrapping_add(add.delta.unwrap_or(0)))
}
