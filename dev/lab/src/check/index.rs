//! The attempts by name, and which of them committed.

use rustc_hash::{FxHashMap, FxHashSet};

use super::{Doubt, Rule, Verdict, outages::Outages, story::tell};
use crate::history::{Attempt, AttemptId, History, Op, OpKind, Outcome};

/// An attempt's position in the history.
pub type Place = u32;

/// A history, made ready for questions.
pub struct Index<'a> {
    pub history: &'a History,
    pub outages: Outages<'a>,
    pub clock_error_us: u64,
    places: FxHashMap<AttemptId, Place>,
    committed: Vec<bool>,
}

impl<'a> Index<'a> {
    pub fn new(history: &'a History, verdict: &mut Verdict) -> Self {
        let mut index = Self {
            history,
            outages: Outages::new(history),
            clock_error_us: history.header.clock_error_us.unwrap_or(0),
            places: FxHashMap::with_capacity_and_hasher(history.attempts.len(), <_>::default()),
            committed: fates(history, verdict),
        };
        let mut winners = FxHashMap::default();
        for (place, attempt) in (0..).zip(&history.attempts) {
            let name = attempt.name();
            let repeated = index.places.insert(name, place).map(|_| "is recorded twice");
            if let Some(flaw) = repeated.or_else(|| flaw(attempt)) {
                verdict.violate(Rule::Malformed, || tell(format!("{name} {flaw}."), [attempt]));
            } else if index.is_committed(place)
                && let Some(other) = winners.insert(attempt.id, place)
            {
                let sentence = format!("Two tries of transaction {} committed.", attempt.id);
                verdict
                    .violate(Rule::CommittedTwice, || tell(sentence, [index.at(other), attempt]));
            }
        }
        verdict.attempts = history.attempts.len() as u64;
        verdict.commits = index.committed.iter().filter(|&&committed| committed).count() as u64;
        index
    }

    pub fn at(&self, place: Place) -> &'a Attempt {
        &self.history.attempts[place as usize]
    }

    pub fn find(&self, name: AttemptId) -> Option<Place> {
        self.places.get(&name).copied()
    }

    pub fn is_committed(&self, place: Place) -> bool {
        self.committed[place as usize]
    }

    /// The time on any machine's clock by which the attempt's owner knew that it had committed.
    pub fn acknowledged_us(&self, place: Place) -> u64 {
        self.at(place).committed_us().map_or(u64::MAX, |us| us.saturating_add(self.clock_error_us))
    }
}

/// Whether each attempt committed. One whose outcome stayed unknown did if anybody saw a write of
/// its own; then it is held to all that a commit promises.
fn fates(history: &History, verdict: &mut Verdict) -> Vec<bool> {
    let told = |attempt: &Attempt| match attempt.outcome {
        Outcome::Unknown => attempt.resolved.unwrap_or(Outcome::Unknown),
        outcome => outcome,
    };
    let unresolved = history.attempts.iter().filter(|attempt| told(attempt) == Outcome::Unknown);
    let mut unseen: FxHashSet<_> = unresolved.map(Attempt::name).collect();
    unseen.iter().for_each(|_| verdict.doubt(Doubt::Unresolved));
    if !unseen.is_empty() {
        let seen_by_others = history.attempts.iter().flat_map(|attempt| {
            let writers = attempt.ops.iter().filter_map(|op| op.saw?.writer);
            writers.filter(|&writer| writer != attempt.name())
        });
        for writer in seen_by_others.chain(history.finals.iter().filter_map(|it| it.saw.writer)) {
            unseen.remove(&writer);
        }
    }
    let committed = |attempt: &Attempt| match told(attempt) {
        Outcome::Unknown => !unseen.contains(&attempt.name()),
        outcome => outcome == Outcome::Committed,
    };
    history.attempts.iter().map(committed).collect()
}

/// How an attempt's line contradicts itself, if it does.
fn flaw(attempt: &Attempt) -> Option<&'static str> {
    let backwards = |op: &Op| op.done_us.is_some_and(|done_us| done_us < op.sent_us);
    if attempt.end_us < attempt.begin_us || attempt.ops.iter().any(backwards) {
        Some("has times that run backwards")
    } else if attempt.outcome == Outcome::Aborted && attempt.reason.is_none() {
        Some("was aborted for no reason")
    } else if attempt.outcome != Outcome::Unknown
        && attempt.resolved.is_some_and(|resolved| resolved != attempt.outcome)
    {
        Some("was told one outcome and resolved as another")
    } else if attempt.ops.iter().any(|op| op.kind != OpKind::Read && op.delta.is_none()) {
        Some("has an add with no delta")
    } else {
        None
    }
}
