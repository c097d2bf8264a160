//! Every deadlock victim's cycle could have existed.
//!
//! A history does not show the lock tables, but it bounds them. One attempt can wait for another
//! only while an operation of its own is unanswered, on a cell where the other has sent one that
//! conflicts and has not ended. That covers waiting for a holder and for a place in the queue alike.
//! The cycle is possible if there is one instant at which all its waits are.

use rustc_hash::FxHashSet;

use super::{
    Rule, Verdict,
    index::Index,
    outages::{Span, join, overlap},
    story::tell,
};
use crate::history::{Attempt, Op, OpKind, Outcome, Reason};

/// The counters that some bump has a minimum for. Near that, any bump may wait for any other.
type Bounded<'a> = FxHashSet<(u16, u16, &'a str)>;

pub fn check(index: &Index, verdict: &mut Verdict) {
    let ops = index.history.attempts.iter().flat_map(|attempt| &attempt.ops);
    let bounded: Bounded = ops.filter(|op| op.min.is_some()).map(Op::address).collect();
    for attempt in &index.history.attempts {
        let name = attempt.name();
        if (attempt.outcome, attempt.reason) == (Outcome::Aborted, Some(Reason::Deadlock)) {
            verdict.victims += 1;
            if let Err(flaw) = judge(index, &bounded, attempt) {
                let others = attempt.cycle.iter().filter(|&&member| member != name);
                let others = others.filter_map(|&member| Some(index.at(index.find(member)?)));
                let names: Vec<_> = attempt.cycle.iter().map(ToString::to_string).collect();
                let cycle = names.join(", ");
                let sentence = format!("{name} was aborted for the cycle [{cycle}], but {flaw}.");
                let cast = [attempt].into_iter().chain(others);
                verdict.violate(Rule::FalseVictim, || tell(sentence, cast));
            }
        } else if !attempt.cycle.is_empty() {
            let sentence = format!("{name} was told of a cycle, but not that it was a deadlock.");
            verdict.violate(Rule::Mislabelled, || tell(sentence, [attempt]));
        }
    }
}

fn judge(index: &Index, bounded: &Bounded, victim: &Attempt) -> Result<(), String> {
    let names = match victim.cycle.as_slice() {
        [first, .., last] if first == last => &victim.cycle[1..],
        names => names,
    };
    if !names.contains(&victim.name()) {
        return Err("it is not a member".to_owned());
    }
    if names.len() < 2 || names.iter().collect::<FxHashSet<_>>().len() < names.len() {
        return Err("that is not a cycle of different attempts".to_owned());
    }
    let find = |&name| index.find(name).ok_or_else(|| format!("the history has no attempt {name}"));
    let members = names.iter().map(|name| Ok(index.at(find(name)?)));
    let members = members.collect::<Result<Vec<_>, String>>()?;

    let mut common = vec![0..=u64::MAX];
    for (waiter, blocker) in members.iter().zip(members.iter().cycle().skip(1)) {
        let waits = possible_waits(index, bounded, waiter, blocker);
        let (waiter, blocker) = (waiter.name(), blocker.name());
        if waits.is_empty() {
            return Err(format!("{waiter} never waited for a lock that {blocker} held or wanted"));
        }
        common = join(common.iter().flat_map(|it| waits.iter().map(|wait| overlap(it, wait))));
        if common.is_empty() {
            return Err(format!(
                "{waiter} did not wait for {blocker} while the waits before it stood"
            ));
        }
    }
    Ok(())
}

fn possible_waits(
    index: &Index,
    bounded: &Bounded,
    waiter: &Attempt,
    blocker: &Attempt,
) -> Vec<Span> {
    let late = |time_us: u64| time_us.saturating_add(index.clock_error_us);
    let (waiter_gone_us, blocker_gone_us) =
        (index.outages.gone_us(waiter), index.outages.gone_us(blocker));
    // An attempt that goes on to commit lets nobody past before it asks to.
    let held_us = blocker.committed_us().and(blocker.commit_us).unwrap_or(0);
    let got_past = |op: &Op| op.saw.is_some() && late(waiter.over_us(op)) < held_us;
    let mut waits = Vec::new();
    for op in waiter.ops.iter().filter(|op| !got_past(op)) {
        let until_us = late(op.done_us.unwrap_or(waiter_gone_us).min(blocker_gone_us));
        let is_near_bound = |other: &Op| {
            [op.kind, other.kind].contains(&OpKind::Bump)
                && op.address() == other.address()
                && bounded.contains(&op.address())
        };
        let conflicts = blocker.ops.iter().filter(|it| op.conflicts_with(it) || is_near_bound(it));
        waits.extend(conflicts.map(|other| op.sent_us.max(other.sent_us)..=until_us));
    }
    join(waits)
}
