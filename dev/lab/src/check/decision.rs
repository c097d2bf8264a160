//! A request to commit is decided within 5 s, counted while a majority is in reach.

use super::{
    Doubt, Rule, Verdict,
    index::Index,
    outages::{length_us, longest_unexcused},
    story::{At, tell},
};
use crate::history::Outcome;

const LIMIT_US: u64 = 5_000_000;
/// A recorder that was told `unknown` asks this often, so it may learn the outcome this late.
const POLL_US: u64 = 50_000;

pub fn check(index: &Index, verdict: &mut Verdict) {
    let attempts = &index.history.attempts;
    // The recorder lived, and so went on asking, at least until then.
    let last_us = attempts.iter().map(|it| it.end_us.max(it.resolved_us.unwrap_or(0))).max();
    for attempt in attempts {
        // A plan waits for its locks after it has asked, until it has lost its owner at the latest.
        let lost_us = (attempt.outcome == Outcome::Unknown).then_some(attempt.end_us);
        let Some(asked_us) = attempt.commit_us.or(lost_us) else { continue };
        let (limit_us, decided_us) = match (attempt.outcome, attempt.resolved) {
            (Outcome::Unknown, Some(_)) => (LIMIT_US + POLL_US, attempt.resolved_us),
            (Outcome::Unknown, None) => (LIMIT_US + POLL_US, last_us),
            _ => (LIMIT_US, Some(attempt.end_us)),
        };
        let undecided = asked_us..=decided_us.unwrap_or(asked_us);
        if length_us(&undecided) <= limit_us {
            continue;
        }
        match longest_unexcused(undecided, index.outages.excuses_for_deciding(attempt)) {
            Some(span) if length_us(&span) > limit_us => {
                verdict.violate(Rule::LateDecision, || {
                    let (name, from, to) = (attempt.name(), At(*span.start()), At(*span.end()));
                    let sentence = format!(
                        "{name} stayed undecided from {from} to {to}, although a majority of its \
                     coordinator's replicas could reach each other."
                    );
                    tell(sentence, [attempt])
                })
            }
            _ => verdict.doubt(Doubt::ExcusedDelay),
        }
    }
}
