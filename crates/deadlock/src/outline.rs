//! A knot's graph without most of its waits and obstacles, which has the same cycles and is far quicker to walk.
//!
//! What remains are *stops*: the transactions, the waits at pools, and every so many obstacles of a long
//! queue. Each of the other nodes is stuck if any of its successors is, so a *hop* can pass over it.

use std::ops::Range;

use petgraph::graph::NodeIndex;

use super::graph::{Graph, Role};

/// An obstacle that stands for more claims than this is a stop. That keeps the hops linear in number.
const WIDTH_MAX: usize = 16;

/// Stops are numbered in the order of their nodes.
pub(super) type Stop = usize;

pub(super) struct Outline {
    pub nodes: Vec<NodeIndex>,
    /// For each node of the graph.
    stops: Vec<Option<u32>>,
    /// Those from one stop are together, in order of where they lead.
    hops: Vec<Hop>,
    offsets: Vec<usize>,
}

#[derive(Clone, Copy)]
struct Hop {
    to: u32,
    /// The first and the last node on the way, or the stop that it leaves if it passes none.
    passed: [NodeIndex; 2],
}

impl Outline {
    pub fn new(graph: &Graph) -> Self {
        let (mut nodes, mut stops) = (Vec::new(), Vec::new());
        // An obstacle leads only to a transaction and to an earlier obstacle.
        let mut widths = vec![1; graph.node_count()];
        for node in graph.node_indices() {
            let width = || graph.neighbors(node).map(|next| widths[next.index()]).sum();
            let is_stop = match graph[node].role {
                Role::Txn | Role::PoolWait => true,
                Role::Wait => false,
                Role::Obstacle if width() > WIDTH_MAX => true,
                Role::Obstacle => {
                    widths[node.index()] = width();
                    false
                }
            };
            stops.push(is_stop.then_some(nodes.len() as u32));
            nodes.extend(is_stop.then_some(node));
        }
        let (mut hops, mut offsets) = (Vec::new(), vec![0]);
        let (mut found, mut open) = (Vec::new(), Vec::new());
        for &from in &nodes {
            open.extend(graph.neighbors(from).map(|next| (next, [from; 2])));
            while let Some((node, passed @ [first, _])) = open.pop() {
                let further = [if first == from { node } else { first }, node];
                match stops[node.index()] {
                    Some(to) => found.push(Hop { to, passed }),
                    None => open.extend(graph.neighbors(node).map(|next| (next, further))),
                }
            }
            found.sort_by_key(|hop| hop.to);
            found.dedup_by_key(|hop| hop.to);
            hops.append(&mut found);
            offsets.push(hops.len());
        }
        Self { nodes, stops, hops, offsets }
    }

    pub fn all(&self) -> Range<Stop> {
        0..self.nodes.len()
    }

    pub fn stop(&self, txn: NodeIndex) -> Stop {
        self.stops[txn.index()].expect("every transaction is a stop") as Stop
    }

    pub fn successors(&self, from: Stop) -> impl Iterator<Item = Stop> {
        self.hops_from(from).iter().map(|hop| hop.to as Stop)
    }

    pub fn successor(&self, from: Stop, nth: usize) -> Option<Stop> {
        self.hops_from(from).get(nth).map(|hop| hop.to as Stop)
    }

    /// The nodes of a cycle of stops, with each wait and the obstacle that ends it. Two stops of one queue need no hop.
    pub fn fill_in(&self, cycle: &[Stop], graph: &Graph) -> Vec<NodeIndex> {
        let mut nodes = Vec::new();
        for (&from, &to) in cycle.iter().zip(cycle.iter().cycle().skip(1)) {
            let (node, hops) = (self.nodes[from], self.hops_from(from));
            nodes.push(node);
            if let Ok(at) = hops.binary_search_by_key(&to, |hop| hop.to as Stop) {
                let [first, last] = hops[at].passed;
                let ends_a_wait = last != node && graph[self.nodes[to]].role == Role::Txn;
                nodes.extend((graph[first].role == Role::Wait).then_some(first));
                nodes.extend(ends_a_wait.then_some(last));
            }
        }
        nodes
    }

    fn hops_from(&self, from: Stop) -> &[Hop] {
        &self.hops[self.offsets[from]..self.offsets[from + 1]]
    }
}
