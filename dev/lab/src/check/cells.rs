//! Sorts all operations by cell, and has each cell judged by itself, on all cores.

use std::hash::BuildHasher;

use rayon::prelude::*;
use rustc_hash::FxBuildHasher;

use super::{
    Doubt, Rule, Verdict,
    blind::{self, Unplaced},
    counters,
    index::{Index, Place},
    order::Dependency,
    outages::Span,
    story::tell,
    versions,
    visit::Visit,
};
use crate::history::{Final, OpKind};

/// One mention of a cell. The order of the fields is the order of the sort.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Mention {
    cell_hash: u64,
    /// An attempt, or [`FINAL`].
    place: Place,
    /// Which of the attempt's operations, or which final line.
    item: u32,
}

const FINAL: Place = Place::MAX;

/// Returns the order that the cells impose on the commits.
pub fn check(index: &Index, verdict: &mut Verdict) -> Vec<Dependency> {
    let parts: Vec<_> = mentions(index)
        .par_chunk_by_mut(|one, other| one.cell_hash == other.cell_hash)
        .fold(<(Verdict, Vec<_>)>::default, |(mut verdict, mut dependencies), alike| {
            // Cells whose hashes collide are told apart here.
            alike.sort_by_key(|&mention| address(index, mention));
            for cell in alike.chunk_by(|&a, &b| address(index, a) == address(index, b)) {
                check_cell(index, cell, &mut verdict, &mut dependencies);
            }
            (verdict, dependencies)
        })
        .collect();
    let mut all = Vec::new();
    for (findings, dependencies) in parts {
        verdict.absorb(findings);
        all.extend(dependencies);
    }
    all
}

fn mentions(index: &Index) -> Vec<Mention> {
    let history = index.history;
    let ops = (0..).zip(&history.attempts).map(|(place, attempt)| (place, attempt.ops.len()));
    let mut mentions: Vec<_> = ops
        .chain([(FINAL, history.finals.len())])
        .flat_map(|(place, count)| (0..count as u32).map(move |item| (place, item)))
        .map(|(place, item)| Mention { cell_hash: 0, place, item })
        .collect();
    mentions
        .par_iter_mut()
        .for_each(|mention| mention.cell_hash = FxBuildHasher.hash_one(address(index, *mention)));
    mentions.par_sort_unstable();
    mentions
}

fn address<'a>(index: &Index<'a>, mention: Mention) -> (u16, u16, &'a str) {
    match mention.place {
        FINAL => index.history.finals[mention.item as usize].cell.address(),
        place => index.at(place).ops[mention.item as usize].address(),
    }
}

fn check_cell(index: &Index, cell: &[Mention], verdict: &mut Verdict, out: &mut Vec<Dependency>) {
    let (ops, finals) = cell.split_at(cell.partition_point(|mention| mention.place != FINAL));
    let visit = |mentions: &[Mention]| {
        let (place, attempt) = (mentions[0].place, index.at(mentions[0].place));
        let ops = mentions.iter().map(|mention| &attempt.ops[mention.item as usize]).collect();
        Visit { place, attempt, ops }
    };
    let visits: Vec<_> = ops.chunk_by(|one, other| one.place == other.place).map(visit).collect();
    let finals: Vec<_> = finals.iter().map(|it| &index.history.finals[it.item as usize]).collect();
    let (host, service, _) = address(index, cell[0]);
    verdict.cells += 1;
    let resets = index.outages.resets(host, service);
    match visits.iter().flat_map(|visit| &visit.ops).any(|op| op.kind == OpKind::Bump) {
        true => counters::check(index, &visits, &finals, !resets.is_empty(), verdict, out),
        false => check_versions(index, &visits, &finals, &resets, verdict, out),
    }
}

/// A plan that has lost its replies is judged by what it must have found, and its reads not at all.
fn check_versions(
    index: &Index,
    visits: &[Visit],
    finals: &[&Final],
    resets: &[Span],
    verdict: &mut Verdict,
    out: &mut Vec<Dependency>,
) {
    let is_blind = |it: &Visit| index.is_committed(it.place) && it.attempt.has_lost_replies();
    if !visits.iter().any(is_blind) {
        return versions::check(index, visits, finals, resets, verdict, out);
    }
    let placed = match blind::place(index, visits, finals, !resets.is_empty()) {
        Ok(placed) => placed,
        Err(Unplaced::Unclear) => return verdict.doubt(Doubt::BlindWrite),
        Err(Unplaced::Lost(Visit { attempt, ops, .. })) => {
            let (name, cell) = (attempt.name(), ops[0].cell());
            let sentence = format!("{name} committed a write to {cell}, which nobody has found.");
            return verdict.violate(Rule::LostWrite, || tell(sentence, [*attempt]));
        }
        Err(Unplaced::Impossible(Visit { attempt, ops, .. })) => {
            let (name, cell) = (attempt.name(), ops[0].cell());
            let sentence = format!(
                "What {name} left in {cell} follows from no version that it could have replaced."
            );
            return verdict.violate(Rule::LostUpdate, || tell(sentence, [*attempt]));
        }
    };
    let seeing = visits.iter().enumerate().filter_map(|(at, visit)| {
        let add = placed.iter().find(|(of, _)| *of == at).map(|(_, add)| vec![add]);
        let ops = if is_blind(visit) { add? } else { visit.ops.clone() };
        Some(Visit { ops, ..*visit })
    });
    versions::check(index, &Vec::from_iter(seeing), finals, resets, verdict, out);
}
