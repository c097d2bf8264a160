//! No cycle of waits stands for more than 3 s.
//!
//! Where `victims` asks what may have been, this asks what must have been. An attempt must be
//! waiting for another while its own operation is unanswered, the other has been granted a
//! conflicting lock and has not asked to end, and no fault stops the calls of either. A nested
//! operation proves no wait, since it may not have been sent yet. Nor does one of a plan's several, which
//! are all answered together.

use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    Doubt, Rule, Verdict,
    index::{Index, Place},
    outages::{Span, length_us, longest_unexcused, overlap},
    story::{At, tell},
};
use crate::history::{Attempt, Op, OpKind};

const LIMIT_US: u64 = 3_000_000;

/// An operation of an attempt that waited long, and a time during which it waited or held its lock.
struct Claim<'a> {
    place: Place,
    op: &'a Op,
    span: Span,
}

#[derive(Default)]
struct Lock<'a> {
    holders: Vec<Claim<'a>>,
    waiters: Vec<Claim<'a>>,
}

struct Wait<'a> {
    waiter: Place,
    holder: Place,
    op: &'a Op,
    span: Span,
}

pub fn check(index: &Index, verdict: &mut Verdict) {
    let limit_us = LIMIT_US.saturating_add(index.clock_error_us);
    let waited_long = |&place: &Place| {
        let attempt = index.at(place);
        attempt.ops.iter().any(|op| length_us(&(op.sent_us..=attempt.over_us(op))) > limit_us)
    };
    let suspects: Vec<_> = (0..index.history.attempts.len() as Place).filter(waited_long).collect();
    let mut waits = proven_waits(index, &suspects);
    waits.retain(|wait| length_us(&wait.span) > limit_us);
    waits.sort_by_key(|wait| (*wait.span.start(), wait.waiter));

    // A cycle is closed by its youngest wait, so each wait looks for one among the older.
    let mut older: FxHashMap<Place, Vec<&Wait>> = FxHashMap::default();
    let mut convicted = FxHashSet::default();
    for wait in &waits {
        let until_us = wait.span.start().saturating_add(limit_us);
        if !convicted.contains(&wait.waiter)
            && let Some(cycle) = close_cycle(&older, wait, until_us)
        {
            convicted.extend(cycle.iter().map(|wait| wait.waiter));
            verdict.violate(Rule::UnbrokenCycle, || story(index, &cycle));
        }
        older.entry(wait.waiter).or_default().push(wait);
    }
    (convicted.len()..suspects.len()).for_each(|_| verdict.doubt(Doubt::LongWait));
}

fn proven_waits<'a>(index: &Index<'a>, suspects: &[Place]) -> Vec<Wait<'a>> {
    let mut locks: FxHashMap<_, Lock> = FxHashMap::default();
    for &place in suspects {
        let attempt = index.at(place);
        let disturbances = index.outages.disturbances(attempt);
        let active_until_us = attempt.commit_us.unwrap_or(attempt.end_us);
        let calm = |span| longest_unexcused(span, disturbances.clone());
        for op in &attempt.ops {
            let lock = locks.entry(op.address()).or_default();
            // In a cycle the holder waits too, and that wait counts only while it is undisturbed.
            if let Some(done_us) =
                op.done_us.filter(|_| op.saw.is_some() || op.kind == OpKind::Bump)
                && active_until_us.saturating_sub(done_us) > LIMIT_US
            {
                lock.holders.push(Claim { place, op, span: done_us..=active_until_us });
            }
            if !op.nested
                && (!attempt.plan || attempt.ops.len() == 1)
                && let Some(span) = calm(op.sent_us..=attempt.over_us(op).min(active_until_us))
                && length_us(&span) > LIMIT_US
            {
                lock.waiters.push(Claim { place, op, span });
            }
        }
    }
    let mut waits = Vec::new();
    for Lock { holders, waiters } in locks.values().filter(|lock| !lock.holders.is_empty()) {
        for waiter in waiters {
            let queued = queued_behind_writer(index.at(waiter.place), waiter, waiters);
            for holder in holders.iter().filter(|holder| holder.place != waiter.place) {
                let blocked = if waiter.op.conflicts_with(holder.op) {
                    Some(&waiter.span)
                } else {
                    queued.as_ref()
                };
                waits.extend(blocked.map(|span| Wait {
                    waiter: waiter.place,
                    holder: holder.place,
                    op: waiter.op,
                    span: overlap(span, &holder.span),
                }));
            }
        }
    }
    waits
}

/// When a reader that got no answer stood behind a writer, and so waited for the other readers too.
fn queued_behind_writer(attempt: &Attempt, reader: &Claim, waiters: &[Claim]) -> Option<Span> {
    let has_nested = attempt.ops.iter().any(|op| op.nested && op.sent_us == reader.op.sent_us);
    if has_nested || reader.op.kind != OpKind::Read {
        return None;
    }
    let ahead = |it: &&Claim| it.op.kind == OpKind::Add && it.op.sent_us < reader.op.sent_us;
    waiters.iter().filter(ahead).map(|it| overlap(&it.span, &reader.span)).max_by_key(length_us)
}

/// A cycle made of `last` and older waits that all stand beyond `until_us`.
fn close_cycle<'a>(
    older: &FxHashMap<Place, Vec<&'a Wait<'a>>>,
    last: &'a Wait<'a>,
    until_us: u64,
) -> Option<Vec<&'a Wait<'a>>> {
    let mut reached_by = FxHashMap::from_iter([(last.holder, last)]);
    let mut frontier = vec![last.holder];
    while !reached_by.contains_key(&last.waiter) {
        let waits = older.get(&frontier.pop()?).into_iter().flatten();
        for &wait in waits.filter(|wait| *wait.span.end() > until_us) {
            reached_by.entry(wait.holder).or_insert_with(|| {
                frontier.push(wait.holder);
                wait
            });
        }
    }
    let back = |wait: &&Wait| (wait.waiter != last.waiter).then(|| reached_by[&wait.waiter]);
    let mut cycle: Vec<_> = std::iter::successors(Some(reached_by[&last.waiter]), back).collect();
    cycle.reverse();
    Some(cycle)
}

fn story(index: &Index, cycle: &[&Wait]) -> String {
    let span = cycle.iter().fold(0..=u64::MAX, |span, wait| overlap(&span, &wait.span));
    let (from, to) = (At(*span.start()), At(*span.end()));
    let mut sentence = format!("A cycle of {} waits stood from {from} to {to}:", cycle.len());
    for wait in cycle {
        let (waiter, holder) = (index.at(wait.waiter).name(), index.at(wait.holder).name());
        sentence += &format!("\n  {waiter} waited for {}, which {holder} held", wait.op.cell());
    }
    tell(sentence, cycle.iter().map(|wait| index.at(wait.waiter)))
}
