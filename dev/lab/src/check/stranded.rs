//! The locks that a lost owner or birth host leaves behind are free within 5 s.
//!
//! Such an attempt may never have asked to commit, so `decision` does not time it. It shows only in
//! those who want its locks: a request stays unanswered although nobody who still runs can hold that
//! lock, and no fault is in the way.

use rustc_hash::FxHashMap;

use super::{
    Rule, Verdict,
    index::Index,
    outages::{Span, length_us, longest_unexcused, overlap},
    story::{At, tell},
};
use crate::history::{Attempt, Op, Outcome, Reason};

const LIMIT_US: u64 = 5_000_000;
/// Replies that the root lets go at once reach their owner within this time.
const TOGETHER_US: u64 = 1000;
/// The nested call's own reply may need one more proof, and so come this much later than those that it held.
const PROOF_US: u64 = 50_000;

type Use<'a> = (&'a Attempt, &'a Op);

pub fn check(index: &Index, verdict: &mut Verdict) {
    let limit_us = LIMIT_US.saturating_add(index.clock_error_us);
    let attempts = &index.history.attempts;
    let uses = || attempts.iter().flat_map(|it| it.ops.iter().map(move |op| (it, op)));
    let waited_long = |it: &Use| length_us(&pending(*it)) > limit_us && is_alone(*it);
    let mut users: FxHashMap<_, Vec<Use>> =
        uses().filter(waited_long).map(|(_, op)| (op.address(), Vec::new())).collect();
    if users.is_empty() {
        return;
    }
    for (attempt, op) in uses() {
        users.entry(op.address()).and_modify(|users| users.push((attempt, op)));
    }
    for users in users.values() {
        let excuses: Vec<_> = users.iter().flat_map(|&it| excuses(index, it)).collect();
        let lost = users.iter().filter_map(|&(it, op)| Some((it, op, lost_us(index, it)?)));
        let lost: Vec<_> = lost.collect();
        let stranded = |(waiter, wanted): Use| {
            let span = longest_unexcused(pending((waiter, wanted)), excuses.clone())?;
            let could_block = |(_, op, lost_us): &&(_, &Op, u64)| {
                op.conflicts_with(wanted) && lost_us <= span.start()
            };
            let (holder, ..) = lost.iter().filter(could_block).max_by_key(|it| it.2)?;
            (length_us(&span) > limit_us).then(|| {
                let (from, to) = (At(*span.start()), At(*span.end()));
                let sentence = format!(
                    "{} waited for {} from {from} to {to}, although {} had lost its owner or birth \
                     host, and nobody else can have held it.",
                    waiter.name(),
                    wanted.cell(),
                    holder.name(),
                );
                tell(sentence, [waiter, *holder])
            })
        };
        if let Some(story) = users.iter().copied().filter(waited_long).find_map(stranded) {
            verdict.violate(Rule::StrandedLock, || story);
        }
    }
}

fn pending((attempt, op): Use) -> Span {
    op.sent_us..=attempt.over_us(op)
}

/// Whether it is answered as soon as it has this lock. Its call must take no other. Nor may it end together with a
/// call that has a nested one, since the root holds all replies until it has heard of that from both ends.
fn is_alone((attempt, op): Use) -> bool {
    let ends_with_it = |it: &Op| {
        let over_us = attempt.over_us(op);
        let together = over_us.saturating_sub(TOGETHER_US)..=over_us.saturating_add(PROOF_US);
        it.sent_us < over_us && together.contains(&attempt.over_us(it))
    };
    !attempt.ops.iter().any(|it| it.nested && (it.sent_us == op.sent_us || ends_with_it(it)))
}

/// When it lost its owner or birth host, if it may have. A history cannot tell an owner that
/// vanished from one that asked for the abort.
fn lost_us(index: &Index, attempt: &Attempt) -> Option<u64> {
    let is_left = attempt.outcome == Outcome::Unknown
        || matches!(attempt.reason, Some(Reason::Failure | Reason::Requested));
    let host_lost_us = index.outages.birth_host_lost_us(attempt, LIMIT_US);
    host_lost_us.or(is_left.then_some(attempt.end_us))
}

/// When this user of a lock may rightly have kept others from it, or a fault may have.
fn excuses(index: &Index, (attempt, op): Use) -> Vec<Span> {
    let running = op.sent_us..=lost_us(index, attempt).unwrap_or(attempt.end_us);
    // An answer that a fault holds up hides that the lock was granted.
    let unseen = index.outages.disturbances(attempt);
    let unseen = unseen.into_iter().map(|span| overlap(&span, &pending((attempt, op))));
    let granted_us = if is_alone((attempt, op)) { op.done_us } else { Some(op.sent_us) };
    let held = granted_us.map(|us| us..=*running.end());
    let unheard = index.outages.excuses_for_freeing(attempt.from, op);
    let unheard = unheard.into_iter().map(|span| overlap(&span, &(op.sent_us..=u64::MAX)));
    unseen.chain(held).chain(unheard).filter(|span| !span.is_empty()).collect()
}
