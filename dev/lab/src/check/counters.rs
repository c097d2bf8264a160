//! The reads of one counter: a cell that is only bumped and read.
//!
//! A bump returns nothing, so a counter has no chain of versions. But the clock says which commits a
//! read must include and which it cannot, and its value must be the sum of the former and of some of
//! the rest. Where the rest are few, every choice among them is tried, and what all the fitting
//! choices agree on orders the reader.

use super::{
    Doubt, Rule, Verdict,
    index::{Index, Place},
    order::Dependency,
    story::tell,
    visit::Visit,
};
use crate::history::{Attempt, Final, Op, OpKind, Outcome};

/// A reader is ordered against so many of the commits that ran beside it,
const NEIGHBOURS_MAX: usize = 64;
/// if the clock leaves so many of them open at most.
const OPEN_MAX: usize = 8;

type Judged = Result<(), (Rule, String)>;

/// Judges one counter, and adds the order that it imposes on the commits to `out`. One that
/// `may_reset` can have lost any of its bumps.
pub fn check(
    index: &Index,
    visits: &[Visit],
    finals: &[&Final],
    may_reset: bool,
    verdict: &mut Verdict,
    out: &mut Vec<Dependency>,
) {
    if finals.is_empty() {
        verdict.doubt(Doubt::NoFinal);
    }
    let counter = Counter::new(index, visits, may_reset);
    let judged = visits.iter().try_for_each(|visit| counter.check_visit(visit, out));
    let judged = judged.and_then(|()| finals.iter().try_for_each(|it| counter.check_final(it)));
    if let Err((rule, story)) = judged {
        verdict.violate(rule, || story);
    }
}

/// What an attempt that has committed, or may have, added in all.
struct Change {
    place: Place,
    sum: i128,
    /// Nobody can have seen it before this time,
    asked_us: u64,
    /// and whoever asks after this one must.
    sure_us: u64,
    /// The latest `sure_us` of it and of all that asked earlier.
    all_sure_us: u64,
}

/// The sums of the decreases and of the increases before a time.
struct Sums(Vec<(u64, i128, i128)>);

impl Sums {
    fn new(changes: &[Change], time_us: impl Fn(&Change) -> u64) -> Self {
        let mut sums: Vec<_> =
            changes.iter().map(|it| (time_us(it), it.sum.min(0), it.sum.max(0))).collect();
        sums.sort_unstable();
        for at in 1..sums.len() {
            sums[at].1 += sums[at - 1].1;
            sums[at].2 += sums[at - 1].2;
        }
        Self(sums)
    }

    fn before(&self, time_us: u64) -> (i128, i128) {
        let last = self.0.partition_point(|it| it.0 < time_us).checked_sub(1);
        last.map_or((0, 0), |at| (self.0[at].1, self.0[at].2))
    }
}

struct Counter<'a> {
    index: &'a Index<'a>,
    may_reset: bool,
    /// In order of `asked_us`.
    changes: Vec<Change>,
    asked: Sums,
    sure: Sums,
    /// No value is below this, if every decrease has a minimum.
    floor: Option<i128>,
}

impl<'a> Counter<'a> {
    fn new(index: &'a Index<'a>, visits: &[Visit], may_reset: bool) -> Self {
        let (mut changes, mut floor) = (Vec::new(), Some(0));
        for visit @ &Visit { place, attempt, .. } in visits {
            let is_committed = index.is_committed(place);
            let is_open = attempt.outcome == Outcome::Unknown && attempt.decided().is_none();
            if bumps(visit).next().is_none() || !(is_committed || is_open) {
                continue;
            }
            for decrease in bumps(visit).filter(|op| op.delta < Some(0)) {
                floor = floor.zip(decrease.min).map(|(floor, min)| i128::from(min).min(floor));
            }
            let asked_us = attempt.commit_us.unwrap_or(attempt.begin_us);
            let sure_us = match is_committed && !may_reset {
                // It is in the final read even if nobody was told.
                true => index.acknowledged_us(place).min(u64::MAX - 1),
                false => u64::MAX,
            };
            let asked_us = asked_us.saturating_sub(index.clock_error_us);
            changes.push(Change {
                place,
                sum: sum(bumps(visit)),
                asked_us,
                sure_us,
                all_sure_us: 0,
            });
        }
        changes.sort_unstable_by_key(|it| (it.asked_us, it.place));
        changes.iter_mut().fold(0, |latest, it| {
            it.all_sure_us = it.sure_us.max(latest);
            it.all_sure_us
        });
        let asked = Sums::new(&changes, |it| it.asked_us);
        let sure = Sums::new(&changes, |it| it.sure_us);
        Self { index, may_reset, changes, asked, sure, floor }
    }

    /// The least and the most that the counter can have held between two times.
    fn range(&self, from_us: u64, until_us: u64) -> (i128, i128) {
        let (sure, asked) =
            (self.sure.before(from_us), self.asked.before(until_us.saturating_add(1)));
        let least = asked.0 + sure.1;
        (self.floor.map_or(least, |floor| floor.max(least)), asked.1 + sure.0)
    }

    fn check_visit(&self, visit: &Visit, out: &mut Vec<Dependency>) -> Judged {
        let (attempt, is_committed) = (visit.attempt, self.index.is_committed(visit.place));
        for &op in &visit.ops {
            let broken = |rule, flaw: String| {
                let sentence = format!("On the counter {}, {} {flaw}.", op.cell(), attempt.name());
                Err((rule, tell(sentence, [attempt])))
            };
            if op.kind == OpKind::Add {
                return broken(Rule::Malformed, "made an add, which is not for counters".into());
            }
            let Some(done_us) = op.done_us else {
                if is_committed && !attempt.has_lost_replies() {
                    return broken(Rule::HalfCommitted, "committed without an answer".into());
                }
                continue;
            };
            let Some(own) = own_sum_before(visit, op) else { continue };
            // One that aborted may have lost its own bumps before it heard.
            if own != 0 && !is_committed {
                continue;
            }
            let (least, most) = self.range(op.sent_us, done_us);
            let change = own + sum([op]);
            match (op.saw, op.min.map(i128::from)) {
                (Some(saw), _) => {
                    let (value, found) = (saw.value, i128::from(saw.value) - own);
                    if !(least..=most).contains(&found) {
                        let (least, most) = (least + own, most + own);
                        let flaw = format!("read {value}, but it held from {least} to {most}");
                        return broken(Rule::WrongCount, flaw);
                    }
                    if !self.order(visit, op, found, out) {
                        let flaw = format!("read {value}, which no set of commits adds up to");
                        return broken(Rule::WrongCount, flaw);
                    }
                }
                (None, Some(min)) if op.refused && least + change >= min => {
                    let flaw = format!("was refused, although it held at least {least}");
                    return broken(Rule::WrongCount, flaw);
                }
                (None, Some(min)) if is_committed => {
                    // An increase may commit between the bump and its own commit.
                    let (_, most) = self.range(op.sent_us, self.index.acknowledged_us(visit.place));
                    if op.refused || most + change < min {
                        let flaw = format!("committed a bump below its minimum of {min}");
                        return broken(Rule::WrongCount, flaw);
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Orders a reader against the commits that ran beside it. False if no choice of them fits.
    fn order(&self, reader: &Visit, read: &Op, found: i128, out: &mut Vec<Dependency>) -> bool {
        let Visit { place, attempt, .. } = *reader;
        let is_committed = self.index.is_committed(place);
        let done_us = attempt.over_us(read);
        let until_us = if is_committed { self.index.acknowledged_us(place) } else { done_us };
        let asked = &self.changes[..self.changes.partition_point(|it| it.asked_us <= until_us)];
        let beside = &asked[asked.partition_point(|it| it.all_sure_us < attempt.begin_us)..];
        if self.may_reset || beside.len() > NEIGHBOURS_MAX {
            return true;
        }
        let others = || beside.iter().filter(|it| it.place != place);
        let is_open = |it: &&Change| it.sure_us >= read.sent_us && it.asked_us <= done_us;
        let open: Vec<_> = others().filter(is_open).collect();
        if open.len() > OPEN_MAX {
            return true;
        }
        let (decreases, increases) = self.sure.before(read.sent_us);
        let fits = |choice: &u32| {
            let chosen = (0..).zip(&open).filter(|(bit, _)| choice >> bit & 1 == 1);
            decreases + increases + chosen.map(|(_, it)| it.sum).sum::<i128>() == found
        };
        let choices = (0..1 << open.len()).filter(fits).map(|choice| (choice, choice));
        let Some((in_all, in_any)) = choices.reduce(|a, b| (a.0 & b.0, a.1 | b.1)) else {
            return false;
        };
        for other in others().filter(|it| is_committed && self.index.is_committed(it.place)) {
            let bit = open.iter().position(|it| it.place == other.place).map(|at| 1 << at);
            if bit.map_or(other.sure_us < read.sent_us, |bit| in_all & bit != 0) {
                out.push(Dependency { first: other.place, then: place });
            } else if bit.is_none_or(|bit| in_any & bit == 0) {
                out.push(Dependency { first: place, then: other.place });
            }
        }
        true
    }

    fn check_final(&self, last: &Final) -> Judged {
        let ((least, most), value) = (self.range(u64::MAX, u64::MAX - 1), last.saw.value);
        if (least..=most).contains(&value.into()) {
            return Ok(());
        }
        let but = match self.floor.filter(|&floor| floor > value.into()) {
            Some(floor) => format!("no bump could take it below {floor}"),
            None if least == most => format!("its committed bumps add up to {most}"),
            None => format!("its bumps add up to between {least} and {most}"),
        };
        let sentence = format!("At the end the counter {} held {value}, but {but}.", last.cell);
        Err((Rule::WrongCount, tell(sentence, None::<&Attempt>)))
    }
}

fn bumps<'a>(visit: &Visit<'a>) -> impl Iterator<Item = &'a Op> {
    visit.ops.iter().copied().filter(|op| op.kind == OpKind::Bump)
}

fn sum<'a>(ops: impl IntoIterator<Item = &'a Op>) -> i128 {
    ops.into_iter().filter_map(|op| op.delta).map(i128::from).sum()
}

/// What the attempt had added itself before this operation, unless a bump of its own ran beside it.
fn own_sum_before(visit: &Visit, op: &Op) -> Option<i128> {
    let before = |one: &Op, other: &Op| {
        visit.attempt.over_us(one) <= other.sent_us && one.sent_us < visit.attempt.over_us(other)
    };
    let others = || bumps(visit).filter(|&bump| !std::ptr::eq(bump, op));
    let is_clear = others().all(|bump| before(bump, op) || before(op, bump));
    is_clear.then(|| sum(others().filter(|bump| before(bump, op))))
}
