//! A plan whose owner lost its host may have committed, and never have shown what it replaced. Its write is *blind*.
//!
//! Whoever has seen that write shows what it left, and so the value that it found. If just one version with that value
//! has no successor, that is the one.

use super::{
    index::Index,
    visit::{Visit, total},
};
use crate::history::{Cell, Final, Op, OpKind};

/// Why the history does not show what a blind write has replaced.
pub enum Unplaced<'a> {
    /// Several versions fit, or the values of some are unknown.
    Unclear,
    /// No version fits.
    Impossible(&'a Visit<'a>),
    /// Nobody has seen it, and nothing can have replaced it unseen.
    Lost(&'a Visit<'a>),
}

/// For each blind write of a cell: its visit's position, and its add as it would have been answered.
pub fn place<'a>(
    index: &Index,
    visits: &'a [Visit<'a>],
    finals: &[&Final],
    may_reset: bool,
) -> Result<Vec<(usize, Op)>, Unplaced<'a>> {
    let is_writer = |it: &Visit| index.is_committed(it.place) && it.adds().next().is_some();
    let writers = || visits.iter().enumerate().filter(|(_, it)| is_writer(it));
    let blind = Vec::from_iter(writers().filter(|(_, it)| it.attempt.has_lost_replies()));
    if blind.is_empty() {
        return Ok(Vec::new());
    }
    let sightings = visits.iter().flat_map(Visit::sightings).map(|(_, saw)| saw);
    let seen = Vec::from_iter(sightings.chain(finals.iter().map(|it| it.saw)));
    let left_by = |visit: &Visit| {
        let writer = Some(visit.attempt.name());
        match visit.sightings().find(|(op, _)| op.kind == OpKind::Add) {
            Some((_, found)) => Some(Cell { writer, value: total(found.value, visit.adds()) }),
            None => seen.iter().copied().find(|it| it.writer == writer),
        }
    };
    if let [(_, only)] = blind[..]
        && left_by(only).is_none()
        && !may_reset
        && !finals.is_empty()
    {
        return Err(Unplaced::Lost(only));
    }
    let left: Option<Vec<_>> = writers().map(|(_, it)| left_by(it)).collect();
    let mut last = left.ok_or(Unplaced::Unclear)?;
    last.push(Cell::default());
    let replaced = writers().flat_map(|(_, it)| it.sightings()).map(|(_, saw)| saw.writer);
    let replaced = rustc_hash::FxHashSet::from_iter(replaced);
    last.retain(|it| !replaced.contains(&it.writer) || may_reset && it.writer.is_none());
    last.retain(|it| may_reset || finals.iter().all(|end| end.saw != *it));

    let place_one = |&(at, visit): &(usize, &'a Visit<'a>)| {
        let ([add], Some(own)) = (&visit.ops[..], left_by(visit)) else {
            return Err(Unplaced::Unclear);
        };
        let mut fits = last.iter().filter(|it| **it != own && total(it.value, [*add]) == own.value);
        match (fits.next(), fits.next()) {
            (Some(&saw), None) => Ok((at, Op { saw: Some(saw), ..Op::clone(add) })),
            (None, _) => Err(Unplaced::Impossible(visit)),
            _ => Err(Unplaced::Unclear),
        }
    };
    blind.iter().map(place_one).collect()
}
