//! Turns queues into a graph of linear size, and finds its knots.
//!
//! A waiter waits for everybody ahead of it. Listing those edges would be quadratic, and linking
//! only neighbours would make bystanders look essential. So each claim is a node that leads both to
//! its transaction and to the claim before it, and a wait needs just one edge, to the nearest.

use std::{cmp::Reverse, sync::Arc};

use amalgam_wire::{
    TxnId,
    deadlock::{Claim, Queue, Standing},
};
use petgraph::graph::NodeIndex;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    components::Components,
    knot::{Knot, VISITS_PER_TURN},
};

/// How many claims are gone through in one turn of the event loop.
const CLAIMS_PER_TURN: usize = 1 << 14;

/// Knots of up to so many nodes take time in proportion to their number, and so count against no limit.
/// Otherwise a crowd of tiny ones could have all the members of an ordinary cycle turned away.
const SMALL_KNOT_NODES_MAX: usize = 1 << 10;

/// A node is stuck if any of its successors is, except for a wait at a pool, which needs all.
pub(super) type Graph = petgraph::Graph<Node, ()>;

/// What the nodes of a graph refer to.
pub(super) type Queues = Arc<[Arc<Queue>]>;

/// It is small, so that a large graph stays in the cache.
#[derive(Clone, Copy, Default)]
pub(super) struct Node {
    pub role: Role,
    queue: u32,
    claim: u32,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Role {
    /// Leads to its waits. Its claim is any one of them.
    #[default]
    Txn,
    /// Leads to obstacles.
    Wait,
    PoolWait,
    /// Leads to the claim's transaction, and perhaps to another obstacle.
    Obstacle,
}

impl Node {
    pub fn queue(self, queues: &Queues) -> &Queue {
        &queues[self.queue as usize]
    }

    pub fn claim(self, queues: &Queues) -> &Claim {
        &self.queue(queues).claims[self.claim as usize]
    }
}

/// The knot of one transaction in a small graph.
pub(super) fn knot_of(txn: TxnId, queues: Queues, active: FxHashSet<TxnId>) -> Option<Knot> {
    let mut builder = Builder::new(queues, active);
    while !builder.advance() {}
    builder.knots().find(|knot| knot.contains(txn))
}

/// Makes the graph of the waits among active transactions, some queues at a time.
pub(super) struct Builder {
    queues: Queues,
    active: FxHashSet<TxnId>,
    /// It goes through the queues twice: for the waiters, and then for what they wait for.
    steps: usize,
    graph: Graph,
    /// Nobody else can be in a cycle.
    waiters: FxHashMap<TxnId, NodeIndex>,
    components: Components,
}

/// A claim of the queue that is being added.
#[derive(Clone, Copy)]
struct Entry<'q> {
    claim: &'q Claim,
    obstacle: Node,
    waiter: Option<NodeIndex>,
}

/// For each mode, the node that stands for all the claims so far that a newcomer in it would wait for.
#[derive(Default)]
struct Chains {
    for_writers: Option<NodeIndex>,
    for_readers: Option<NodeIndex>,
    /// Kept only if the queue has any.
    for_adders: Option<NodeIndex>,
    has_adders: bool,
}

impl Builder {
    pub fn new(queues: Queues, active: FxHashSet<TxnId>) -> Self {
        let (steps, graph, waiters, components) = Default::default();
        Self { queues, active, steps, graph, waiters, components }
    }

    /// Says whether the graph is whole, and its knots are known.
    pub fn advance(&mut self) -> bool {
        let (queues, mut claims) = (self.queues.clone(), 0);
        while self.steps < 2 * queues.len() && claims < CLAIMS_PER_TURN {
            let index = self.steps % queues.len();
            if self.steps < queues.len() {
                self.add_waiters(index as u32, &queues[index]);
            } else {
                self.add_queue(index as u32, &queues[index]);
            }
            self.steps += 1;
            claims += 1 + queues[index].claims.len();
        }
        self.steps == 2 * queues.len() && self.components.advance(&self.graph, VISITS_PER_TURN)
    }

    /// The strongly connected parts, smallest first.
    pub fn knots(&mut self) -> Knots {
        let (graph, queues) = (std::mem::take(&mut self.graph), self.queues.clone());
        let mut parts = std::mem::take(&mut self.components.found);
        parts.sort_by_key(|nodes| Reverse(nodes.len()));
        Knots { inside: vec![None; graph.node_count()], graph, queues, parts }
    }

    fn add_waiters(&mut self, index: u32, queue: &Queue) {
        for (at, claim) in (0..).zip(&queue.claims) {
            if claim.standing() != Standing::Holding && self.active.remove(&claim.txn) {
                let node = Node { role: Role::Txn, queue: index, claim: at };
                self.waiters.insert(claim.txn, self.graph.add_node(node));
            }
        }
    }

    fn add_queue(&mut self, index: u32, queue: &Queue) {
        let entries = (0..).zip(&queue.claims).map(|(at, claim)| Entry {
            claim,
            obstacle: Node { role: Role::Obstacle, queue: index, claim: at },
            waiter: self.waiters.get(&claim.txn).copied(),
        });
        // Excerpts overlap, and may show a claim both before and after its grant.
        let mut entries: Vec<_> = entries.collect();
        entries.sort_by_key(|it| (it.claim.id, it.claim.standing));
        entries.dedup_by_key(|it| it.claim.id);
        entries.sort_by_key(|it| (it.claim.standing(), it.claim.turn()));
        let held = entries.partition_point(|it| it.claim.standing() == Standing::Holding);
        let (holders, waits) = entries.split_at(held);
        if queue.pool {
            self.add_pool(holders, waits);
        } else {
            self.add_lock(holders, waits);
        }
    }

    fn add_pool(&mut self, holders: &[Entry], waits: &[Entry]) {
        let obstacles: Option<Vec<_>> = holders.iter().map(|held| self.chain(held, None)).collect();
        if let Some(obstacles) = obstacles {
            for wait in waits {
                self.add_wait(Role::PoolWait, wait, obstacles.iter().copied());
            }
        }
    }

    fn add_lock(&mut self, holders: &[Entry], waits: &[Entry]) {
        // For an upgrade: the holders before and after its own hold.
        let mut others = FxHashMap::<TxnId, [Option<NodeIndex>; 2]>::default();
        let has_adders = waits.iter().any(|wait| wait.claim.adds());
        let (mut chains, mut later) = (Chains { has_adders, ..Chains::default() }, None);
        // Only waiters matter, and the others may be made up so as to collide in that table.
        let holders = || holders.iter().filter(|holder| holder.waiter.is_some());
        for holder in holders() {
            others.entry(holder.claim.txn).or_insert([chains.for_writers, None]);
            self.extend(holder, &mut chains);
        }
        if waits.iter().any(|wait| others.contains_key(&wait.claim.txn)) {
            let mut is_last = FxHashSet::default();
            for holder in holders().rev() {
                if is_last.insert(holder.claim.txn) {
                    others.entry(holder.claim.txn).or_default()[1] = later;
                }
                later = self.chain(holder, later);
            }
        }
        let mut is_first = FxHashSet::default();
        for wait in waits.iter().filter(|wait| wait.waiter.is_some()) {
            let obstacles = match others.get(&wait.claim.txn) {
                // Its chain would lead through the transaction's own earlier wait.
                _ if !is_first.insert(wait.claim.txn) => [None, None],
                Some(&around) => around,
                None if wait.claim.exclusive => [chains.for_writers, None],
                None if wait.claim.adds() => [chains.for_adders, None],
                None => [chains.for_readers, None],
            };
            self.add_wait(Role::Wait, wait, obstacles.into_iter().flatten());
            self.extend(wait, &mut chains);
        }
    }

    /// Adds a claim to the chain of each mode that it conflicts with. Chains that are alike share their nodes.
    fn extend(&mut self, entry: &Entry, chains: &mut Chains) {
        let (claim, all) = (entry.claim, chains.for_writers);
        let longer = self.chain(entry, all);
        chains.for_writers = longer;
        let mut extend = |rest| if rest == all { longer } else { self.chain(entry, rest) };
        if claim.exclusive || claim.adds() && !planted!("adder-counts-as-reader") {
            chains.for_readers = extend(chains.for_readers);
        }
        if chains.has_adders && (claim.exclusive || !claim.adds()) {
            chains.for_adders = extend(chains.for_adders);
        }
    }

    /// The node that stands for a claim and for all that `rest` stands for.
    fn chain(&mut self, entry: &Entry, rest: Option<NodeIndex>) -> Option<NodeIndex> {
        let Some(txn) = entry.waiter else { return rest };
        Some(self.add_node(entry.obstacle, rest.into_iter().chain([txn])))
    }

    fn add_wait(&mut self, role: Role, wait: &Entry, to: impl Iterator<Item = NodeIndex>) {
        let Some(txn) = wait.waiter else { return };
        let node = self.add_node(Node { role, ..wait.obstacle }, to);
        self.graph.add_edge(txn, node, ());
    }

    fn add_node(&mut self, node: Node, to: impl Iterator<Item = NodeIndex>) -> NodeIndex {
        let node = self.graph.add_node(node);
        to.for_each(|successor| _ = self.graph.add_edge(node, successor, ()));
        node
    }
}

/// Makes each knot only when it is asked for.
pub(super) struct Knots {
    graph: Graph,
    queues: Queues,
    /// Largest first.
    parts: Vec<Vec<NodeIndex>>,
    /// Where each node is in the knot that is being made.
    inside: Vec<Option<NodeIndex>>,
}

impl Knots {
    /// How many waits count against the limits.
    pub fn waits(&self) -> usize {
        self.large().flatten().filter(|&&node| self.is_wait(node)).count()
    }

    /// The members without which they have no more waits and nodes than this: the youngest of the largest knots.
    pub fn surplus(&self, waits_max: usize, nodes_max: usize) -> Vec<TxnId> {
        let is_wait = |node: &&NodeIndex| self.is_wait(**node);
        let (waits, nodes) = (self.waits(), self.large().map(Vec::len).sum::<usize>());
        // Nodes are not lost in step with waits, so it aims low, or it would have to come back many times.
        let share = if nodes > nodes_max { waits * (nodes_max / 2) / nodes } else { waits };
        let mut excess = waits - share.min(waits_max);
        let mut surplus = Vec::new();
        for part in self.large() {
            if excess == 0 {
                break;
            }
            let claims = part.iter().filter(is_wait).map(|&it| self.graph[it].claim(&self.queues));
            let mut waits: Vec<_> = claims.map(|claim| Reverse((claim.age, claim.txn))).collect();
            waits.sort_unstable();
            waits.truncate(excess);
            excess -= waits.len();
            surplus.extend(waits.into_iter().map(|Reverse((_, txn))| txn));
        }
        surplus.dedup();
        surplus
    }

    /// Drops the knots with more nodes than this, unless no large one would be left. Says whether it did.
    pub fn keep_up_to(&mut self, nodes_max: usize) -> bool {
        let is_any_left = self.large().any(|part| part.len() <= nodes_max);
        self.parts.retain(|part| !is_any_left || part.len() <= nodes_max);
        is_any_left
    }

    fn large(&self) -> impl Iterator<Item = &Vec<NodeIndex>> {
        self.parts.iter().take_while(|part| part.len() > SMALL_KNOT_NODES_MAX)
    }

    fn is_wait(&self, node: NodeIndex) -> bool {
        matches!(self.graph[node].role, Role::Wait | Role::PoolWait)
    }
}

impl Iterator for Knots {
    type Item = Knot;

    /// Whatever lies beyond a knot will finish, or have its own deadlock broken. So a pool with a
    /// holder out there is not stuck.
    fn next(&mut self) -> Option<Knot> {
        let Self { graph, queues, parts, inside } = self;
        let (mut nodes, mut part) = (parts.pop()?, Graph::default());
        nodes.sort_unstable();
        nodes.iter().for_each(|&node| inside[node.index()] = Some(part.add_node(graph[node])));
        for (&node, from) in nodes.iter().zip(part.node_indices()) {
            let successors = || graph.neighbors(node).map(|successor| inside[successor.index()]);
            if graph[node].role != Role::PoolWait || successors().all(|it| it.is_some()) {
                successors().flatten().for_each(|to| _ = part.add_edge(from, to, ()));
            }
        }
        nodes.iter().for_each(|node| inside[node.index()] = None);
        Some(Knot::new(part, queues.clone()))
    }
}
