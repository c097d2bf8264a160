//! The versions of one cell.
//!
//! Each committed write names the version that it replaced, so the versions form a chain from the
//! empty cell to the final one. A volatile cell starts a new chain when its service is killed; we
//! call each chain a *life*. A recoverable cell is then the case with no resets, and so one life.

use super::{
    Doubt, Rule, Verdict,
    index::{Index, Place},
    order::Dependency,
    outages::Span,
    story::{At, tell},
    visit::{Visit, total},
};
use crate::history::{Attempt, Cell, Final, Op, OpKind};

/// Judges one cell, and adds the order that it imposes on the commits to `out`. It stops at the
/// first step that fails, since later ones would only tell the same story again.
pub fn check(
    index: &Index,
    visits: &[Visit],
    finals: &[&Final],
    resets: &[Span],
    verdict: &mut Verdict,
    out: &mut Vec<Dependency>,
) {
    if finals.is_empty() && visits.iter().any(|visit| visit.adds().next().is_some()) {
        verdict.doubt(Doubt::NoFinal);
    }
    let commits = visits.iter().filter(|visit| index.is_committed(visit.place));
    if !commits.clone().all(|visit| visit.check(verdict)) {
        return;
    }
    let versions = commits.filter_map(Version::of).collect();
    let mut cell = Versions { index, resets, versions, lives: Vec::new() };
    let mut judge = || {
        cell.link()?;
        visits.iter().try_for_each(|visit| cell.check_visit(visit, out))?;
        finals.iter().try_for_each(|last| cell.check_final(last))
    };
    if let Err((rule, story)) = judge() {
        verdict.violate(rule, || story);
    }
}

type Judged<T = ()> = Result<T, (Rule, String)>;

/// What one commit left in the cell.
struct Version<'a> {
    place: Place,
    attempt: &'a Attempt,
    /// The add that replaced the version before, and that version.
    add: &'a Op,
    replaced: Cell,
    value: i64,
    next: Option<usize>,
    life: Option<usize>,
    /// Of this version and all after it in its life, the writer that was acknowledged first.
    first_acknowledged: Place,
}

impl<'a> Version<'a> {
    fn of(visit: &Visit<'a>) -> Option<Self> {
        let (add, replaced) = visit.sightings().find(|(op, _)| op.kind == OpKind::Add)?;
        let (place, attempt, value) =
            (visit.place, visit.attempt, total(replaced.value, visit.adds()));
        let (next, life) = (None, None);
        Some(Self { place, attempt, add, replaced, value, next, life, first_acknowledged: place })
    }
}

/// A chain of versions that starts from the empty cell.
struct Life {
    first: usize,
    /// It had begun by this time.
    begun_us: u64,
    /// It had not ended before this time.
    alive_us: u64,
}

struct Versions<'a> {
    index: &'a Index<'a>,
    resets: &'a [Span],
    /// In the order of their places.
    versions: Vec<Version<'a>>,
    lives: Vec<Life>,
}

impl Versions<'_> {
    /// Joins the versions into lives, and checks that resets can account for there being several.
    fn link(&mut self) -> Judged {
        let mut firsts = Vec::new();
        for this in 0..self.versions.len() {
            let Version { attempt, add, replaced, .. } = self.versions[this];
            match self.source(replaced, Some(attempt), || add.cell().to_string())? {
                None => firsts.push(this),
                Some(parent) => {
                    if let Some(rival) = self.versions[parent].next.replace(this) {
                        return Err(self.lost_update(rival, this));
                    }
                }
            }
        }
        for first in firsts {
            let life = self.walk(first);
            let apart = |other: &Life| {
                self.may_end_before(other, life.begun_us)
                    || self.may_end_before(&life, other.begun_us)
            };
            let too_many = self.lives.first().filter(|_| self.lives.len() > self.resets.len());
            if let Some(rival) = self.lives.iter().find(|other| !apart(other)).or(too_many) {
                return Err(self.lost_update(rival.first, first));
            }
            self.lives.push(life);
        }
        let looped: Vec<_> = self.versions.iter().filter(|it| it.life.is_none()).collect();
        let Some(version) = looped.first() else { return Ok(()) };
        let sentence =
            format!("The versions of {} replace each other in a loop.", version.add.cell());
        Err((Rule::NotSerializable, tell(sentence, looped.iter().map(|it| it.attempt))))
    }

    /// Marks the versions from `first` on as the next life.
    fn walk(&mut self, first: usize) -> Life {
        let chain: Vec<_> =
            std::iter::successors(Some(first), |&it| self.versions[it].next).collect();
        let mut life = Life { first, begun_us: u64::MAX, alive_us: 0 };
        let mut earliest = None;
        for &this in chain.iter().rev() {
            let version = &mut self.versions[this];
            let own = (self.index.acknowledged_us(version.place), version.place);
            version.first_acknowledged = earliest.insert(own.min(earliest.unwrap_or(own))).1;
            version.life = Some(self.lives.len());
            life.begun_us = life.begun_us.min(version.attempt.over_us(version.add));
            life.alive_us = life.alive_us.max(version.add.sent_us);
        }
        life
    }

    fn lost_update(&self, one: usize, other: usize) -> (Rule, String) {
        let (one, other) = (&self.versions[one], &self.versions[other]);
        let sentence = format!(
            "{} and {} both committed, and both replaced the same version of {}: {}.",
            one.attempt.name(),
            other.attempt.name(),
            one.add.cell(),
            one.replaced
        );
        (Rule::LostUpdate, tell(sentence, [one.attempt, other.attempt]))
    }

    /// Whether a reset may have ended the life by this time.
    fn may_end_before(&self, life: &Life, time_us: u64) -> bool {
        self.resets.iter().any(|reset| life.alive_us <= *reset.end() && *reset.start() <= time_us)
    }

    /// The committed version that was seen, by an attempt or at the end; `None` for the empty cell.
    fn source(
        &self,
        saw: Cell,
        reader: Option<&Attempt>,
        cell: impl Fn() -> String,
    ) -> Judged<Option<usize>> {
        let writer = saw.writer.and_then(|name| self.index.find(name));
        let version =
            writer.and_then(|it| self.versions.binary_search_by_key(&it, |v| v.place).ok());
        let (rule, but) = match (saw.writer, writer, version) {
            (None, ..) if saw.value == 0 => return Ok(None),
            (.., Some(it)) if self.versions[it].value == saw.value => return Ok(version),
            (None, ..) => (Rule::WrongValue, "a cell starts at 0".to_owned()),
            (.., Some(it)) => (Rule::WrongValue, format!("it left {}", self.versions[it].value)),
            (_, None, _) => (Rule::WrongValue, "the history has no such attempt".to_owned()),
            (_, Some(it), _) if self.index.is_committed(it) => {
                (Rule::WrongValue, "that attempt never wrote this cell".to_owned())
            }
            _ => (Rule::AbortedRead, "that attempt aborted".to_owned()),
        };
        let who = reader.map_or("The final read".to_owned(), |reader| reader.name().to_string());
        let sentence = format!("{who} found {saw} in {}, but {but}.", cell());
        Err((rule, tell(sentence, writer.map(|it| self.index.at(it)).into_iter().chain(reader))))
    }

    /// The versions that directly follow one that was seen by `seen_us`: the one that replaced it,
    /// and the first of every other life that cannot have been over by then.
    fn successors(&self, seen: Option<usize>, seen_us: u64) -> impl Iterator<Item = &Version<'_>> {
        let own = seen.and_then(|it| self.versions[it].life);
        let time_us = own.map_or(seen_us, |own| self.lives[own].begun_us);
        let lives = self.lives.iter().enumerate();
        let later =
            lives.filter(move |&(n, it)| Some(n) != own && !self.may_end_before(it, time_us));
        let next = seen.and_then(|it| self.versions[it].next);
        next.into_iter().chain(later.map(|(_, life)| life.first)).map(|it| &self.versions[it])
    }

    /// Every answer must be a committed version and a fresh one, even if its attempt later aborted.
    fn check_visit(&self, visit: &Visit, out: &mut Vec<Dependency>) -> Judged {
        let (reader, name) = (visit.attempt, visit.attempt.name());
        let ordered = self.index.is_committed(visit.place);
        for (op, saw) in visit.sightings() {
            let seen = self.source(saw, Some(reader), || op.cell().to_string())?;
            let done_us = reader.over_us(op);
            if let Some(&Version { place, attempt: writer, .. }) = seen.map(|it| &self.versions[it])
            {
                let asked_us = writer.commit_us.unwrap_or(writer.begin_us);
                if done_us.saturating_add(self.index.clock_error_us) < asked_us {
                    let cell = op.cell();
                    let sentence =
                        format!("{name} found {saw} in {cell} before that was committed.");
                    return Err((Rule::DirtyRead, tell(sentence, [writer, reader])));
                }
                out.extend(ordered.then_some(Dependency { first: place, then: visit.place }));
            }
            for successor in self.successors(seen, done_us) {
                if self.index.acknowledged_us(successor.first_acknowledged) < op.sent_us {
                    let missed = self.index.at(successor.first_acknowledged);
                    let sentence = format!(
                        "{name} asked for {} at {} and found {saw}, although the later write of {} \
                         had been acknowledged.",
                        op.cell(),
                        At(op.sent_us),
                        missed.name()
                    );
                    return Err((Rule::StaleRead, tell(sentence, [missed, reader])));
                }
                if ordered && successor.place != visit.place {
                    out.push(Dependency { first: visit.place, then: successor.place });
                }
            }
        }
        Ok(())
    }

    fn check_final(&self, last: &Final) -> Judged {
        let seen = self.source(last.saw, None, || last.cell.to_string())?;
        let Some(lost) = self.successors(seen, u64::MAX).next() else { return Ok(()) };
        let sentence = format!(
            "{} committed a write to {}, but at the end the cell held {}.",
            lost.attempt.name(),
            last.cell,
            last.saw
        );
        Err((Rule::LostWrite, tell(sentence, [lost.attempt])))
    }
}
