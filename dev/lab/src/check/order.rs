//! Strict serializability: the commits, ordered by their cells and by the clock, form no cycle.
//!
//! "Ended before the other began" holds for nearly every pair, so those edges go through a chain of
//! *moments*, one for each acknowledgement. A commit points to its moment, each moment to the next,
//! and the last moment before a commit began points to that commit: three edges each.

use std::collections::VecDeque;

use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::{
    Rule, Verdict,
    index::{Index, Place},
    story::{At, tell},
};
use crate::history::{Attempt, Op, OpKind};

/// In any serial order, `first` comes before `then`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Dependency {
    pub first: Place,
    pub then: Place,
}

pub fn check(index: &Index, dependencies: Vec<Dependency>, verdict: &mut Verdict) {
    let graph = Graph::new(index, dependencies);
    let Some(node) = graph.find_node_on_cycle() else { return };
    // The first cycle found may pass through bystanders; one through another member may not.
    let first = graph.shortest_cycle(node);
    let others = first.iter().take(8).map(|&member| graph.shortest_cycle(member));
    let cycle: Vec<_> =
        others.min_by_key(Vec::len).into_iter().flatten().map(|it| index.at(it)).collect();
    let mut sentence =
        "No serial order exists, since each of these must precede the next:".to_owned();
    for (first, then) in cycle.iter().zip(cycle.iter().cycle().skip(1)) {
        sentence +=
            &format!("\n  {} before {}: {}", first.name(), then.name(), why(index, first, then));
    }
    verdict.violate(Rule::NotSerializable, || tell(sentence, cycle));
}

/// Finds the reason for an edge again, which is cheaper than keeping one with every edge.
fn why(index: &Index, first: &Attempt, then: &Attempt) -> String {
    let (one, other) = (first.name(), then.name());
    if let Some(op) = then.ops.iter().find(|op| op.saw.is_some_and(|it| it.writer == Some(one))) {
        return format!("{other} saw what {one} wrote to {}", op.cell());
    }
    let ended_us = first.committed_us().unwrap_or(u64::MAX);
    if ended_us.saturating_add(index.clock_error_us) < then.begin_us {
        let began = At(then.begin_us);
        return format!("{one} was acknowledged at {}, and {other} began at {began}", At(ended_us));
    }
    let adds = || then.ops.iter().filter(|op| op.kind == OpKind::Add);
    let replaced = |op: &&Op| adds().any(|add| op.conflicts_with(add) && add.saw == op.saw);
    let rewritten = |op: &&Op| adds().any(|add| op.conflicts_with(add));
    match first.ops.iter().find(replaced).or_else(|| first.ops.iter().find(rewritten)) {
        Some(op) => format!("{one} saw {} as it was before {other} wrote it", op.cell()),
        None => "by way of others".to_owned(),
    }
}

/// The nodes are the attempts' places, and after those the moments.
struct Graph {
    attempts: u32,
    /// Sorted, so that each node's edges are together.
    edges: Vec<Dependency>,
    /// Where each node's edges start, and at the end their number.
    starts: Vec<usize>,
}

impl Graph {
    fn new(index: &Index, mut edges: Vec<Dependency>) -> Self {
        let attempts = index.history.attempts.len() as u32;
        let commits = (0..attempts).filter(|&place| index.is_committed(place));
        let mut moments: Vec<_> = commits.map(|it| (index.acknowledged_us(it), it)).collect();
        moments.par_sort_unstable();
        for (moment, &(_, place)) in (attempts..).zip(&moments) {
            edges.push(Dependency { first: place, then: moment });
            edges.push(Dependency { first: moment, then: moment + 1 });
            let begin_us = index.at(place).begin_us;
            if let Some(last) = moments.partition_point(|it| it.0 < begin_us).checked_sub(1) {
                edges.push(Dependency { first: attempts + last as u32, then: place });
            }
        }
        edges.par_sort_unstable();
        let mut starts = vec![0; attempts as usize + moments.len() + 2];
        edges.iter().for_each(|edge| starts[edge.first as usize + 1] += 1);
        (1..starts.len()).for_each(|node| starts[node] += starts[node - 1]);
        Self { attempts, edges, starts }
    }

    fn after(&self, node: u32) -> impl Iterator<Item = u32> {
        let own = self.starts[node as usize]..self.starts[node as usize + 1];
        self.edges[own].iter().map(|edge| edge.then)
    }

    /// A depth-first search, with a stack of its own since paths are millions long.
    fn find_node_on_cycle(&self) -> Option<u32> {
        #[derive(Clone, Copy, PartialEq)]
        enum Mark {
            New,
            OnPath,
            Done,
        }
        let mut marks = vec![Mark::New; self.starts.len()];
        let mut path = Vec::new();
        for root in 0..self.attempts {
            if marks[root as usize] == Mark::New {
                marks[root as usize] = Mark::OnPath;
                path.push((root, self.after(root)));
            }
            while let Some((node, rest)) = path.last_mut() {
                match rest.find(|&next| marks[next as usize] != Mark::Done) {
                    Some(next) if marks[next as usize] == Mark::OnPath => return Some(next),
                    Some(next) => {
                        marks[next as usize] = Mark::OnPath;
                        path.push((next, self.after(next)));
                    }
                    None => {
                        marks[*node as usize] = Mark::Done;
                        path.pop();
                    }
                }
            }
        }
        None
    }

    /// The attempts of the cycle through `start` that has the fewest: moments cost nothing.
    fn shortest_cycle(&self, start: u32) -> Vec<Place> {
        let mut came_from = FxHashMap::default();
        let mut queue = VecDeque::from([start]);
        while let Some(node) = queue.pop_front().filter(|_| !came_from.contains_key(&start)) {
            for next in self.after(node) {
                came_from.entry(next).or_insert_with(|| {
                    if next < self.attempts {
                        queue.push_back(next)
                    } else {
                        queue.push_front(next)
                    }
                    node
                });
            }
        }
        let back = |node: &u32| came_from.get(node).copied().filter(|&it| it != start);
        let nodes = std::iter::successors(Some(start), back);
        let mut cycle: Vec<_> = nodes.filter(|&node| node < self.attempts).collect();
        cycle.reverse();
        cycle
    }
}
