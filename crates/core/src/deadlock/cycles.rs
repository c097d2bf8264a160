//! Finds a short cycle through a given node, many times over in one graph.

use std::collections::VecDeque;

use petgraph::{
    Direction::{self, Incoming, Outgoing},
    graph::NodeIndex,
};

use super::graph::{Graph, Node};

/// Looks both ways and ends as soon as either way does, which in a large knot is much sooner.
pub(super) struct CycleFinder {
    ahead: Walk,
    behind: Walk,
}

impl CycleFinder {
    pub fn new(graph: &Graph) -> Self {
        Self { ahead: Walk::new(graph, Outgoing), behind: Walk::new(graph, Incoming) }
    }

    /// The nodes of a cycle in order, from `start` on. `within` has a flag for each node.
    pub fn find(&mut self, start: NodeIndex, within: &[bool]) -> Option<Vec<NodeIndex>> {
        let Self { ahead, behind } = self;
        ahead.restart(start);
        behind.restart(start);
        let (last_ahead, first_behind) = loop {
            if let Some((node, next)) = ahead.advance(within, behind)? {
                break (node, next);
            }
            if let Some((node, before)) = behind.advance(within, ahead)? {
                break (before, node);
            }
        };
        let mut cycle: Vec<_> = ahead.way_back(last_ahead, start).chain([start]).collect();
        cycle.reverse();
        cycle.extend(behind.way_back(first_behind, start));
        Some(cycle)
    }

    /// How many nodes it has visited since this was last asked.
    pub fn take_visits(&mut self) -> usize {
        std::mem::take(&mut self.ahead.visits) + std::mem::take(&mut self.behind.visits)
    }
}

/// Breadth first, counting only transactions as steps, so that it reaches a lock's holder without
/// passing through the bystanders in its queue.
struct Walk {
    /// The graph once more, packed so that a large one stays in the cache. The edges from a node are
    /// those from its offset to the next.
    edges: Vec<NodeIndex>,
    offsets: Vec<u32>,
    is_txn: Vec<bool>,
    came_from: Vec<Option<NodeIndex>>,
    reached: Vec<NodeIndex>,
    frontier: VecDeque<NodeIndex>,
    visits: usize,
}

/// An edge from one walk into the other.
type Meeting = (NodeIndex, NodeIndex);

impl Walk {
    fn new(graph: &Graph, direction: Direction) -> Self {
        let (came_from, (reached, frontier)) = (vec![None; graph.node_count()], Default::default());
        let (mut edges, mut offsets) = (Vec::new(), vec![0]);
        for node in graph.node_indices() {
            edges.extend(graph.neighbors_directed(node, direction));
            offsets.push(edges.len() as u32);
        }
        let is_txn = graph.node_weights().map(|node| matches!(node, Node::Txn { .. })).collect();
        Self { edges, offsets, is_txn, came_from, reached, frontier, visits: 0 }
    }

    fn restart(&mut self, start: NodeIndex) {
        self.reached.drain(..).for_each(|node| self.came_from[node.index()] = None);
        self.frontier.clear();
        self.reach(start, start);
    }

    fn reach(&mut self, node: NodeIndex, from: NodeIndex) {
        self.came_from[node.index()] = Some(from);
        self.reached.push(node);
        self.visits += 1;
        match self.is_txn[node.index()] {
            true => self.frontier.push_back(node),
            false => self.frontier.push_front(node),
        }
    }

    /// Goes on from one more transaction, if there is any, as far as the next ones.
    fn advance(&mut self, within: &[bool], other: &Self) -> Option<Option<Meeting>> {
        let mut next_node = Some(self.frontier.pop_front()?);
        while let Some(node) = next_node {
            for edge in self.offsets[node.index()]..self.offsets[node.index() + 1] {
                let next = self.edges[edge as usize];
                if other.came_from[next.index()].is_some() {
                    return Some(Some((node, next)));
                }
                if within[next.index()] && self.came_from[next.index()].is_none() {
                    self.reach(next, node);
                }
            }
            next_node = self.frontier.pop_front_if(|node| !self.is_txn[node.index()]);
        }
        Some(None)
    }

    fn way_back(&self, node: NodeIndex, start: NodeIndex) -> impl Iterator<Item = NodeIndex> {
        let steps = std::iter::successors(Some(node), |at| self.came_from[at.index()]);
        steps.take_while(move |&node| node != start)
    }
}
