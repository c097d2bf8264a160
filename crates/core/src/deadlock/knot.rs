//! Chooses the victims of one knot: transactions that all wait, in the end, for each other.
//!
//! If one abort frees them all, the victim is the youngest for which that is so. Otherwise they are
//! taken oldest first, and each that closes a cycle among those kept is a victim; then no victim's
//! cycle holds another victim, so none of them could be spared.

use std::{
    collections::{VecDeque, hash_map::Entry},
    time::Duration,
};

use amalgam_wire::{
    TxnId,
    deadlock::{Accusation, Edge, Precedence, Step},
};
use petgraph::{
    Direction::{self, Incoming, Outgoing},
    graph::NodeIndex,
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::graph::{Graph, Node};
use crate::Time;

/// How many members are tried as the only victim. Each try walks the whole knot.
const SOLE_VICTIM_TRIES_MAX: usize = 16;

/// From this age on, the oldest member is spared even if that takes more victims, so nobody starves.
const SENIORITY: Duration = Duration::from_secs(1);

/// A flag for each node.
type Nodes = Vec<bool>;

pub(super) struct Knot<'a> {
    graph: Graph<'a>,
    /// Oldest first.
    members: Vec<Member>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Member {
    age: u64,
    id: TxnId,
    node: NodeIndex,
}

impl<'a> Knot<'a> {
    pub fn new(graph: Graph<'a>) -> Self {
        let member = |node| match graph[node] {
            Node::Txn { id, age } => Some(Member { age, id, node }),
            _ => None,
        };
        let mut members: Vec<_> = graph.node_indices().filter_map(member).collect();
        members.sort_unstable();
        Self { graph, members }
    }

    pub fn contains(&self, txn: TxnId) -> bool {
        self.members.iter().any(|member| member.id == txn)
    }

    pub fn accusations(&self, now: Time) -> Vec<Accusation> {
        self.sole_victim(now).map_or_else(|| self.youngest_victims(), |only| vec![only])
    }

    fn sole_victim(&self, now: Time) -> Option<Accusation> {
        let mut present = vec![true; self.graph.node_count()];
        let stuck = self.stuck(&present);
        let example = self.members.iter().find_map(|&member| self.accuse(member, &stuck, true))?;
        let suspects: FxHashSet<_> = example.steps.iter().map(|step| step.waiter).collect();
        let senior = now.since(Time(self.members[0].age)) >= SENIORITY;
        let eligible = self.members[usize::from(senior)..].iter().rev();
        let candidates = eligible.filter(|member| suspects.contains(&member.id));
        let victim = candidates.take(SOLE_VICTIM_TRIES_MAX).find(|member| {
            present[member.node.index()] = false;
            let frees_all = !self.stuck(&present).contains(&true);
            present[member.node.index()] = true;
            frees_all
        })?;
        self.accuse(*victim, &stuck, self.members.last() == Some(victim))
    }

    fn youngest_victims(&self) -> Vec<Accusation> {
        let has_pool = self.graph.node_weights().any(Node::is_pool);
        let mut kept: Nodes =
            self.graph.node_weights().map(|node| !matches!(node, Node::Txn { .. })).collect();
        let mut accusations = Vec::new();
        for &member in &self.members {
            kept[member.node.index()] = true;
            // Without a pool, any cycle is stuck.
            let accusation = if has_pool && self.cycle(member.node, &kept).is_some() {
                self.accuse(member, &self.stuck(&kept), true)
            } else {
                self.accuse(member, &kept, true)
            };
            kept[member.node.index()] = accusation.is_none();
            accusations.extend(accusation);
        }
        accusations
    }

    /// What remains of `present` when everything that can go on has gone.
    fn stuck(&self, present: &Nodes) -> Nodes {
        // How many of its successors must go on before each node can.
        let needs = |node: NodeIndex| match self.graph.neighbors(node).count() {
            _ if !present[node.index()] => 0,
            successors if self.graph[node].is_pool() => successors.min(1),
            successors => successors,
        };
        let mut needed: Vec<_> = self.graph.node_indices().map(needs).collect();
        let mut free: Vec<_> =
            self.graph.node_indices().filter(|node| needed[node.index()] == 0).collect();
        while let Some(node) = free.pop() {
            for before in self.graph.neighbors_directed(node, Incoming) {
                let needed = &mut needed[before.index()];
                if *needed == 1 {
                    free.push(before);
                }
                *needed = needed.saturating_sub(1);
            }
        }
        needed.into_iter().map(|needed| needed > 0).collect()
    }

    /// A short cycle through `start`, from `start` on. Looking both ways ends as soon as either way
    /// does, which keeps a knot of thousands from taking seconds.
    fn cycle(&self, start: NodeIndex, within: &Nodes) -> Option<Vec<NodeIndex>> {
        let (mut ahead, mut behind) = (Walk::new(start, Outgoing), Walk::new(start, Incoming));
        let (last_ahead, first_behind) = loop {
            if let Some((node, next)) = ahead.advance(&self.graph, within, &behind)? {
                break (node, next);
            }
            if let Some((node, before)) = behind.advance(&self.graph, within, &ahead)? {
                break (before, node);
            }
        };
        let mut cycle: Vec<_> = ahead.way_back(last_ahead).chain([start]).collect();
        cycle.reverse();
        cycle.extend(behind.way_back(first_behind));
        Some(cycle)
    }

    /// A cycle through the victim, and then a step for everybody else that its pools depend on.
    fn accuse(&self, victim: Member, stuck: &Nodes, youngest: bool) -> Option<Accusation> {
        let cycle = self.cycle(victim.node, stuck)?;
        let turns: FxHashMap<_, _> = cycle.iter().zip(cycle.iter().cycle().skip(1)).collect();
        let onward = |node: NodeIndex| match turns.get(&node) {
            Some(&&next) => Some(next),
            None => self.graph.neighbors(node).find(|next| stuck[next.index()]),
        };
        let is_txn = |node: &NodeIndex| matches!(self.graph[*node], Node::Txn { .. });
        let mut members: Vec<_> = cycle.iter().copied().filter(is_txn).collect();
        let mut known: FxHashSet<_> = members.iter().copied().collect();
        let cycle_length = members.len() as u32;
        let mut steps = Vec::new();
        while let Some(&member) = members.get(steps.len()) {
            let (step, blockers) = self.step(onward(member)?, onward)?;
            members.extend(blockers.into_iter().filter(|&blocker| known.insert(blocker)));
            steps.push(step);
        }
        let precedence = Precedence { youngest, age: victim.age, victim: victim.id };
        Some(Accusation { steps, cycle_length, precedence })
    }

    /// One wait with the edges that hold it, and the transactions that they lead to.
    fn step(
        &self,
        wait: NodeIndex,
        onward: impl Fn(NodeIndex) -> Option<NodeIndex>,
    ) -> Option<(Step, Vec<NodeIndex>)> {
        let Node::Wait(queue, claim) = self.graph[wait] else { return None };
        let firsts =
            if queue.pool { self.graph.neighbors(wait).collect() } else { vec![onward(wait)?] };
        let (mut edges, mut blockers) = (Vec::new(), Vec::new());
        for mut node in firsts {
            let mut last = None;
            while let Node::Obstacle(obstacle) = self.graph[node] {
                (last, node) = (Some(obstacle), onward(node)?);
            }
            let (obstacle, blocker) = (last?.id, last?.txn);
            edges.push(Edge { wait: claim.id, waiter: claim.txn, obstacle, blocker });
            blockers.push(node);
        }
        let (server, key) = (queue.server.clone(), queue.key.clone());
        Some((Step { waiter: claim.txn, queue: queue.id, server, key, edges }, blockers))
    }
}

/// A breadth-first walk that counts only transactions as steps, so that it reaches a lock's holder
/// without passing through the bystanders in its queue.
struct Walk {
    start: NodeIndex,
    direction: Direction,
    came_from: FxHashMap<NodeIndex, NodeIndex>,
    frontier: VecDeque<NodeIndex>,
}

type Meeting = Option<(NodeIndex, NodeIndex)>;

impl Walk {
    fn new(start: NodeIndex, direction: Direction) -> Self {
        let came_from = FxHashMap::from_iter([(start, start)]);
        Self { start, direction, came_from, frontier: VecDeque::from([start]) }
    }

    /// Goes on from one more transaction, if there is any, until an edge leads into `other`.
    fn advance(&mut self, graph: &Graph, within: &Nodes, other: &Self) -> Option<Meeting> {
        let mut pending = vec![self.frontier.pop_front()?];
        while let Some(node) = pending.pop() {
            let neighbors = graph.neighbors_directed(node, self.direction);
            for next in neighbors.filter(|next| within[next.index()]) {
                if other.came_from.contains_key(&next) {
                    return Some(Some((node, next)));
                }
                if let Entry::Vacant(unseen) = self.came_from.entry(next) {
                    unseen.insert(node);
                    match graph[next] {
                        Node::Txn { .. } => self.frontier.push_back(next),
                        _ => pending.push(next),
                    }
                }
            }
        }
        Some(None)
    }

    /// From `node` to just before the start.
    fn way_back(&self, node: NodeIndex) -> impl Iterator<Item = NodeIndex> {
        let steps = std::iter::successors(Some(node), |at| self.came_from.get(at).copied());
        steps.take_while(|&node| node != self.start)
    }
}
