//! Turns queues into a graph of linear size, and finds its knots.
//!
//! A waiter waits for everybody ahead of it. Listing those edges would be quadratic, and linking
//! only neighbours would make bystanders look essential. So each claim is a node that leads both to
//! its transaction and to the claim before it, and a wait needs just one edge, to the nearest.

use std::sync::Arc;

use amalgam_wire::{
    TxnId,
    deadlock::{Claim, Queue, Standing},
};
use petgraph::{algo::kosaraju_scc, graph::NodeIndex};
use rustc_hash::FxHashMap;

use super::knot::Knot;

/// A node is stuck if any of its successors is, except for a wait at a pool, which needs all.
pub(super) type Graph = petgraph::Graph<Node, ()>;

#[derive(Clone)]
pub(super) enum Node {
    /// Leads to its waits.
    Txn { id: TxnId, age: u64 },
    /// Leads to obstacles.
    Wait(Arc<Queue>, Claim),
    /// Leads to the claim's transaction, and perhaps to another obstacle.
    Obstacle(Claim),
}

impl Node {
    pub fn is_pool(&self) -> bool {
        matches!(self, Node::Wait(queue, _) if queue.pool)
    }
}

/// The strongly connected parts of the waits among active transactions.
pub(super) fn knots(
    queues: &[&Arc<Queue>],
    is_active: impl Fn(TxnId) -> bool,
) -> impl Iterator<Item = Knot> {
    let mut builder = Builder::default();
    for claim in queues.iter().flat_map(|queue| &queue.claims) {
        if claim.standing() != Standing::Holding && is_active(claim.txn) {
            let node = Node::Txn { id: claim.txn, age: claim.age };
            builder.waiters.entry(claim.txn).or_insert_with(|| builder.graph.add_node(node));
        }
    }
    queues.iter().for_each(|queue| builder.add_queue(queue));
    let graph = builder.graph;
    let parts = kosaraju_scc(&graph).into_iter().filter(|nodes| nodes.len() > 1);
    parts.map(move |nodes| Knot::new(extract(&graph, &nodes)))
}

#[derive(Default)]
struct Builder {
    graph: Graph,
    /// Nobody else can be in a cycle.
    waiters: FxHashMap<TxnId, NodeIndex>,
}

impl Builder {
    fn add_queue(&mut self, queue: &Arc<Queue>) {
        // Excerpts overlap, and may show a claim both before and after its grant.
        let mut claims: Vec<_> = queue.claims.iter().collect();
        claims.sort_unstable_by_key(|claim| (claim.id, claim.standing));
        claims.dedup_by_key(|claim| claim.id);
        claims.sort_by_key(|claim| (claim.standing(), claim.turn()));
        let held = claims.partition_point(|claim| claim.standing() == Standing::Holding);
        let (holders, waits) = claims.split_at(held);
        if queue.pool {
            self.add_pool(queue, holders, waits);
        } else {
            self.add_lock(queue, holders, waits);
        }
    }

    fn add_pool(&mut self, queue: &Arc<Queue>, holders: &[&Claim], waits: &[&Claim]) {
        let obstacles: Option<Vec<_>> = holders.iter().map(|held| self.chain(held, None)).collect();
        if let Some(obstacles) = obstacles {
            waits.iter().for_each(|wait| self.add_wait(queue, wait, obstacles.iter().copied()));
        }
    }

    fn add_lock(&mut self, queue: &Arc<Queue>, holders: &[&Claim], waits: &[&Claim]) {
        // For an upgrade: the holders before and after its own hold.
        let mut others = FxHashMap::<TxnId, [Option<NodeIndex>; 2]>::default();
        let (mut all, mut writers, mut later) = (None, None, None);
        for holder in holders {
            others.entry(holder.txn).or_insert([all, None]);
            self.extend(holder, &mut all, &mut writers);
        }
        if waits.iter().any(|wait| others.contains_key(&wait.txn)) {
            for holder in holders.iter().rev() {
                others.entry(holder.txn).or_default()[1] = later;
                later = self.chain(holder, later);
            }
        }
        for wait in waits {
            let obstacles = match others.get(&wait.txn) {
                Some(&around) => around,
                None => [if wait.exclusive { all } else { writers }, None],
            };
            self.add_wait(queue, wait, obstacles.into_iter().flatten());
            self.extend(wait, &mut all, &mut writers);
        }
    }

    /// Adds a claim to the chain that writers wait for, and perhaps to the one that readers do.
    fn extend(
        &mut self,
        claim: &Claim,
        all: &mut Option<NodeIndex>,
        writers: &mut Option<NodeIndex>,
    ) {
        *all = self.chain(claim, *all);
        if claim.exclusive {
            *writers = self.chain(claim, *writers);
        }
    }

    /// The node that stands for `claim` and for all that `rest` stands for.
    fn chain(&mut self, claim: &Claim, rest: Option<NodeIndex>) -> Option<NodeIndex> {
        let Some(&txn) = self.waiters.get(&claim.txn) else { return rest };
        Some(self.add_node(Node::Obstacle(*claim), rest.into_iter().chain([txn])))
    }

    fn add_wait(&mut self, queue: &Arc<Queue>, wait: &Claim, to: impl Iterator<Item = NodeIndex>) {
        let Some(&txn) = self.waiters.get(&wait.txn) else { return };
        let node = self.add_node(Node::Wait(queue.clone(), *wait), to);
        self.graph.add_edge(txn, node, ());
    }

    fn add_node(&mut self, node: Node, to: impl Iterator<Item = NodeIndex>) -> NodeIndex {
        let node = self.graph.add_node(node);
        to.for_each(|successor| _ = self.graph.add_edge(node, successor, ()));
        node
    }
}

/// Whatever lies beyond these nodes will finish, or have its own deadlock broken. So a pool with a
/// holder out there is not stuck.
fn extract(graph: &Graph, nodes: &[NodeIndex]) -> Graph {
    let mut part = Graph::default();
    let inside: FxHashMap<_, _> =
        nodes.iter().map(|&node| (node, part.add_node(graph[node].clone()))).collect();
    for node in nodes {
        let successors = || graph.neighbors(*node).map(|successor| inside.get(&successor));
        if !graph[*node].is_pool() || successors().all(|successor| successor.is_some()) {
            successors().flatten().for_each(|&to| _ = part.add_edge(inside[node], to, ()));
        }
    }
    part
}
