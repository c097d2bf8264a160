//! Chooses the victims of one knot: transactions that all wait, in the end, for each other.
//!
//! If one abort frees them all, the victim is the youngest for which that is so. Otherwise they are
//! taken oldest first, and each that closes a cycle among those kept is a victim; then no victim's
//! cycle holds another victim, so none of them could be spared.

use std::time::Duration;

use amalgam_wire::{
    TxnId,
    deadlock::{Accusation, Edge, Precedence, Step},
};
use petgraph::{Direction::Incoming, graph::NodeIndex};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    cycles::CycleFinder,
    graph::{Graph, Node},
};
use crate::Time;

/// How many members are tried as the only victim. Each try walks the whole knot.
const SOLE_VICTIM_TRIES_MAX: usize = 16;

/// How many nodes are visited in one turn of the event loop, which takes a few milliseconds.
const VISITS_PER_TURN: usize = 1 << 17;

/// From this age on, the oldest member is spared even if that takes more victims, so nobody starves.
const SENIORITY: Duration = Duration::from_secs(1);

/// A flag for each node.
type Nodes = Vec<bool>;

pub(super) struct Knot {
    graph: Graph,
    /// Oldest first.
    members: Vec<Member>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Member {
    age: u64,
    id: TxnId,
    node: NodeIndex,
}

/// Goes through the members of a knot that needs several victims, oldest first.
pub(super) struct Culling {
    knot: Knot,
    finder: CycleFinder,
    has_pool: bool,
    kept: Nodes,
    judged: usize,
}

impl Culling {
    pub fn is_done(&self) -> bool {
        self.judged == self.knot.members.len()
    }

    /// The next victims: as many as one turn has time for.
    pub fn advance(&mut self) -> Vec<Accusation> {
        let Self { knot, finder, kept, .. } = self;
        let (mut accusations, mut visits) = (Vec::new(), 0);
        while visits < VISITS_PER_TURN
            && let Some(&member) = knot.members.get(self.judged)
        {
            self.judged += 1;
            kept[member.node.index()] = true;
            // Without a pool, any cycle is stuck.
            let accusation = if self.has_pool && finder.find(member.node, kept).is_some() {
                visits += kept.len();
                knot.accuse(member, &knot.stuck(kept), true, finder)
            } else {
                knot.accuse(member, kept, true, finder)
            };
            kept[member.node.index()] = accusation.is_none();
            accusations.extend(accusation);
            visits += finder.take_visits();
        }
        accusations
    }
}

impl Knot {
    pub fn new(graph: Graph) -> Self {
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

    /// The victims, and for a large knot a way to find the rest of them.
    pub fn choose(self, now: Time) -> (Vec<Accusation>, Option<Culling>) {
        let mut finder = CycleFinder::new(&self.graph);
        let stuck = self.stuck(&vec![true; self.graph.node_count()]);
        let mut accuse = |member, youngest| self.accuse(member, &stuck, youngest, &mut finder);
        let Some(example) = self.members.iter().find_map(|&member| accuse(member, true)) else {
            return (Vec::new(), None);
        };
        let suspects: FxHashSet<_> = example.steps.iter().map(|step| step.waiter).collect();
        let suspects = self.members.iter().rev().filter(|member| suspects.contains(&member.id));
        if let Some(victim) = self.sole_victim(now, suspects) {
            return (Vec::from_iter(accuse(victim, self.members.last() == Some(&victim))), None);
        }
        let has_pool = self.graph.node_weights().any(Node::is_pool);
        let kept =
            self.graph.node_weights().map(|node| !matches!(node, Node::Txn { .. })).collect();
        let mut culling = Culling { knot: self, finder, has_pool, kept, judged: 0 };
        (culling.advance(), Some(culling).filter(|culling| !culling.is_done()))
    }

    /// The first of `suspects` whose abort frees everybody.
    fn sole_victim<'m>(
        &self,
        now: Time,
        suspects: impl Iterator<Item = &'m Member>,
    ) -> Option<Member> {
        let senior = self.members.first().filter(|oldest| now.since(Time(oldest.age)) >= SENIORITY);
        let mut candidates = suspects.filter(|&it| Some(it) != senior).take(SOLE_VICTIM_TRIES_MAX);
        let frees_all = |member: &&Member| {
            let others = self.graph.node_indices().map(|node| node != member.node).collect();
            !self.stuck(&others).contains(&true)
        };
        candidates.find(frees_all).copied()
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

    /// A cycle through the victim, and then a step for everybody else that its pools depend on.
    fn accuse(
        &self,
        victim: Member,
        stuck: &Nodes,
        youngest: bool,
        finder: &mut CycleFinder,
    ) -> Option<Accusation> {
        let cycle = finder.find(victim.node, stuck).filter(|_| stuck[victim.node.index()])?;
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
        Some(Accusation { steps, cycle_length, precedence, detours: Vec::new() })
    }

    /// One wait with the edges that hold it, and the transactions that they lead to.
    fn step(
        &self,
        wait: NodeIndex,
        onward: impl Fn(NodeIndex) -> Option<NodeIndex>,
    ) -> Option<(Step, Vec<NodeIndex>)> {
        let Node::Wait(queue, claim) = &self.graph[wait] else { return None };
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
