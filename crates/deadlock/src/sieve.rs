//! Picks out a few members of a knot, without which it has no cycle.
//!
//! It walks depth first. When the path runs into itself, the youngest of that cycle is taken out, and the
//! walk backs up to there. What it has finished with leads to no cycle, and is never walked again.

use super::outline::{Outline, Stop};

pub(super) struct Sieve {
    /// Oldest first.
    members: Vec<Stop>,
    /// It has finished with so many of them.
    started: usize,
    nodes: Vec<Progress>,
    path: Vec<Stop>,
    picked: Vec<usize>,
    /// For each stop, how many it had finished with before. One that it never reaches has the most.
    levels: Vec<u32>,
    finished: u32,
}

#[derive(Clone, Copy)]
struct Progress {
    state: State,
    /// So many of its hops lead to stops that are finished.
    hops: u32,
    /// Its place among the members.
    member: Option<u32>,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Unfinished,
    OnPath,
    Finished,
}

impl Sieve {
    pub fn new(outline: &Outline, members: Vec<Stop>) -> Self {
        let mut nodes =
            vec![Progress { state: State::Unfinished, hops: 0, member: None }; outline.nodes.len()];
        (0..).zip(&members).for_each(|(place, &node)| nodes[node].member = Some(place));
        let (levels, (path, picked)) = (vec![u32::MAX; nodes.len()], Default::default());
        Self { members, started: 0, nodes, path, picked, levels, finished: 0 }
    }

    /// Without those that it has picked, no hop leads to a higher one of these.
    pub fn into_levels(self) -> Vec<u32> {
        self.levels
    }

    /// Takes about so many steps. At its end it returns the places of those that it has picked, in order.
    pub fn advance(&mut self, outline: &Outline, steps_max: usize) -> Option<Vec<usize>> {
        let mut steps = 0;
        while steps < steps_max {
            steps += 1;
            let Some(&node) = self.path.last() else {
                let Some(&member) = self.members.get(self.started) else {
                    self.picked.sort_unstable();
                    return Some(std::mem::take(&mut self.picked));
                };
                match self.nodes[member].state {
                    State::Finished => self.started += 1,
                    _ => self.enter(member),
                }
                continue;
            };
            let Some(next) = outline.successor(node, self.nodes[node].hops as usize) else {
                self.nodes[node].state = State::Finished;
                (self.levels[node], self.finished) = (self.finished, self.finished + 1);
                self.path.pop();
                continue;
            };
            match self.nodes[next].state {
                State::Finished => self.nodes[node].hops += 1,
                State::Unfinished => self.enter(next),
                State::OnPath => steps += self.pick_from_cycle(next),
            }
        }
        None
    }

    fn enter(&mut self, node: Stop) {
        self.nodes[node].state = State::OnPath;
        self.path.push(node);
    }

    /// The path leads from `first` back to it. Returns the length of that cycle.
    fn pick_from_cycle(&mut self, first: Stop) -> usize {
        let start = self.path.iter().rposition(|&node| node == first).expect("it is on the path");
        let length = self.path.len() - start;
        let members =
            (start..self.path.len()).filter_map(|at| Some((self.nodes[self.path[at]].member?, at)));
        let (youngest, at) = members.max().expect("every cycle passes through a transaction");
        self.path.drain(at..).for_each(|node| self.nodes[node].state = State::Unfinished);
        self.nodes[self.members[youngest as usize]].state = State::Finished;
        self.picked.push(youngest as usize);
        length
    }
}
