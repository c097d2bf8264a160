//! The locks that a lost owner or birth host leaves behind are free within 5 s.
//!
//! Such an attempt may never have asked to commit, so `decision` does not time it. It shows only in
//! those who want its locks: a request stays unanswered although nobody who still runs can hold that
//! lock, and no fault is in the way. An answer that needs several locks may wait only while one of
//! them has such an excuse.

use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::{
    Rule, Verdict,
    index::Index,
    outages::{Span, join, length_us, longest_unexcused, overlap},
    story::{At, tell},
};
use crate::history::{Attempt, AttemptId, Op, Outcome, Reason};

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
    let waited_long = |it: &Use| length_us(&waiting(*it)) > limit_us;
    let wanted = uses().filter(waited_long).flat_map(awaited);
    let mut users: FxHashMap<_, Vec<Use>> = wanted.map(|op| (op.address(), Vec::new())).collect();
    if users.is_empty() {
        return;
    }
    for (attempt, op) in uses() {
        users.entry(op.address()).and_modify(|users| users.push((attempt, op)));
    }
    let locks: FxHashMap<_, _> =
        users.par_iter().map(|(cell, it)| (cell, Lock::new(index, it))).collect();
    let stranded = |(waiter, op): Use| {
        let wanted = Vec::from_iter(awaited((waiter, op)).map(|it| (it, &locks[&it.address()])));
        let wait = waiting((waiter, op));
        let excuses = wanted.iter().flat_map(|(_, lock)| lock.excuses_for(waiter, &wait));
        let excuses = excuses.cloned().collect();
        let sleeps = wanted.iter().filter(|(op, _)| !op.nested).filter_map(|(op, _)| op.sleep_us);
        let limit_us = sleeps.fold(limit_us, u64::saturating_add);
        let span = longest_unexcused(wait, excuses).filter(|it| length_us(it) > limit_us)?;
        let lost = wanted.iter().flat_map(|&(op, lock)| lock.lost.iter().map(move |it| (op, it)));
        let (wanted, &((holder, _), _)) = lost
            .filter(|(op, ((_, held), lost_us))| held.conflicts_with(op) && lost_us <= span.start())
            .max_by_key(|(_, (_, lost_us))| lost_us)?;
        let (from, to) = (At(*span.start()), At(*span.end()));
        let sentence = format!(
            "{} waited for {} from {from} to {to}, although {} had lost its owner or birth \
             host, and nobody else can have held it.",
            waiter.name(),
            wanted.cell(),
            holder.name(),
        );
        Some(tell(sentence, [waiter, holder]))
    };
    let first = |users: &Vec<Use>| {
        users.par_iter().copied().filter(|it| waited_long(it)).find_map_first(stranded)
    };
    let stories: Vec<_> = users.par_iter().filter_map(|(_, users)| first(users)).collect();
    for story in stories {
        verdict.violate(Rule::StrandedLock, || story);
    }
}

/// What a history shows of one cell's lock. Its lists of times are in order, and do not overlap.
struct Lock<'a> {
    /// When its users may rightly have kept others from it, each time with its user if there was only one.
    held: Vec<(Option<AttemptId>, Span)>,
    /// When a fault may have.
    hindered: Vec<Span>,
    /// The users that lost their owner or birth host, and when.
    lost: Vec<(Use<'a>, u64)>,
}

impl<'a> Lock<'a> {
    fn new(index: &Index, users: &[Use<'a>]) -> Self {
        let hindered = users.par_iter().flat_map_iter(|&it| hindrances(index, it));
        Self {
            held: merge(users.iter().filter_map(|&it| Some((it.0.name(), held(index, it)?)))),
            hindered: join(hindered.collect::<Vec<_>>()),
            lost: users.iter().filter_map(|&it| Some((it, lost_us(index, it.0)?))).collect(),
        }
    }

    /// Nobody waits for a lock of their own.
    fn excuses_for(&self, waiter: &Attempt, wait: &Span) -> impl Iterator<Item = &Span> {
        let held = during(&self.held, wait, |(_, span)| span).iter();
        let others = held.filter(move |(holder, _)| *holder != Some(waiter.name()));
        others.map(|(_, span)| span).chain(during(&self.hindered, wait, |span| span))
    }
}

/// Those of a lock's times that overlap a wait.
fn during<'a, T>(times: &'a [T], wait: &Span, span: fn(&T) -> &Span) -> &'a [T] {
    let later = &times[times.partition_point(|it| span(it).end() < wait.start())..];
    &later[..later.partition_point(|it| span(it).start() <= wait.end())]
}

/// The same times, with those of several holders joined. In a jam of plans every waiter may be a holder too, and each
/// would have to look at all the others.
fn merge(held: impl Iterator<Item = (AttemptId, Span)>) -> Vec<(Option<AttemptId>, Span)> {
    let edges = |(holder, span): (_, Span)| {
        [(*span.start(), 1, holder), (span.end().saturating_add(1), -1, holder)]
    };
    let mut edges = Vec::from_iter(held.flat_map(edges));
    edges.sort_unstable();
    let (mut holders, mut merged) = (FxHashMap::<_, i32>::default(), Vec::<(_, Span)>::new());
    for (&(from_us, change, holder), &(until_us, ..)) in edges.iter().zip(edges.iter().skip(1)) {
        let count = holders.entry(holder).or_default();
        *count += change;
        if *count == 0 {
            holders.remove(&holder);
        }
        if holders.is_empty() || from_us == until_us {
            continue;
        }
        let sole = (holders.len() == 1).then(|| *holders.keys().next().expect("there is one"));
        match merged.last_mut() {
            Some((last, span)) if *last == sole && span.end() + 1 == from_us => {
                *span = *span.start()..=until_us - 1;
            }
            _ => merged.push((sole, from_us..=until_us - 1)),
        }
    }
    merged
}

fn pending((attempt, op): Use) -> Span {
    op.sent_us..=attempt.over_us(op)
}

/// When it may have waited for a lock. A plan's operations are sent with its request to begin.
fn waiting((attempt, op): Use) -> Span {
    attempt.admitted_us.unwrap_or(op.sent_us)..=attempt.over_us(op)
}

/// The operations whose locks its answer may wait for: itself, the rest of its call, and any call with a nested one
/// that ends together with it, since the root holds all replies until it has heard of that from both ends.
/// A plan's answers all come together.
fn awaited<'a>((attempt, op): Use<'a>) -> impl Iterator<Item = &'a Op> {
    let over_us = attempt.over_us(op);
    let together = over_us.saturating_sub(TOGETHER_US)..=over_us.saturating_add(PROOF_US);
    let ends_with_it = |it: &Op| it.sent_us < over_us && together.contains(&attempt.over_us(it));
    let delays = |it: &&Op| it.nested && (it.sent_us == op.sent_us || ends_with_it(it));
    let calls = Vec::from_iter(attempt.ops.iter().filter(delays).map(|it| it.sent_us));
    attempt
        .ops
        .iter()
        .filter(move |it| attempt.plan || std::ptr::eq(*it, op) || calls.contains(&it.sent_us))
}

/// When it lost its owner or birth host, if it may have. A history cannot tell an owner that
/// vanished from one that asked for the abort.
fn lost_us(index: &Index, attempt: &Attempt) -> Option<u64> {
    let is_left = attempt.outcome == Outcome::Unknown
        || matches!(attempt.reason, Some(Reason::Failure | Reason::Requested));
    let host_lost_us = index.outages.birth_host_lost_us(attempt, LIMIT_US);
    host_lost_us.or(is_left.then_some(attempt.end_us))
}

/// When this user of a lock may rightly have kept others from it.
fn held(index: &Index, (attempt, op): Use) -> Option<Span> {
    let is_alone = !attempt.plan && awaited((attempt, op)).count() == 1;
    let granted_us = if is_alone { op.done_us? } else { op.sent_us };
    Some(granted_us..=lost_us(index, attempt).unwrap_or(attempt.end_us)).filter(|it| !it.is_empty())
}

/// When a fault may have hidden that this user had the lock, or kept its host from freeing it.
fn hindrances(index: &Index, (attempt, op): Use) -> Vec<Span> {
    let unseen = index.outages.disturbances(attempt);
    let unseen = unseen.into_iter().map(|span| overlap(&span, &pending((attempt, op))));
    let unheard = index.outages.excuses_for_freeing(attempt.birth(), op);
    let unheard = unheard.into_iter().map(|span| overlap(&span, &(op.sent_us..=u64::MAX)));
    unseen.chain(unheard).filter(|span| !span.is_empty()).collect()
}
