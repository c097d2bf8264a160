//! Finds the strongly connected components of a graph, some steps at a time.
//!
//! This is the path-based algorithm. A library's would take one turn of the event loop, and in a large
//! gridlock that is long enough for a host to be taken for dead.

use petgraph::{
    Direction::Outgoing,
    graph::{EdgeIndex, NodeIndex},
};

use super::graph::Graph;

#[derive(Default)]
pub(super) struct Components {
    marks: Vec<Mark>,
    /// It has finished with so many nodes.
    started: usize,
    /// With the next edge of each.
    path: Vec<(NodeIndex, Option<EdgeIndex>)>,
    /// The nodes that have been reached, and are in no finished component.
    open: Vec<NodeIndex>,
    /// Where in those each component begins, as far as is known.
    starts: Vec<u32>,
    /// Those of more than one node.
    pub found: Vec<Vec<NodeIndex>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Mark {
    Unreached,
    OpenAt(u32),
    Finished,
}

impl Components {
    /// Says whether it has found them all.
    pub fn advance(&mut self, graph: &Graph, steps: usize) -> bool {
        self.marks.resize(graph.node_count(), Mark::Unreached);
        for _ in 0..steps {
            match self.path.last_mut() {
                Some(&mut (_, ref mut next @ Some(edge))) => {
                    *next = graph.next_edge(edge, Outgoing);
                    self.reach(graph.raw_edges()[edge.index()].target(), graph);
                }
                Some(&mut (node, None)) => self.leave(node),
                None if self.started == self.marks.len() => return true,
                None => {
                    self.reach(NodeIndex::new(self.started), graph);
                    self.started += 1;
                }
            }
        }
        false
    }

    fn reach(&mut self, node: NodeIndex, graph: &Graph) {
        match self.marks[node.index()] {
            Mark::Unreached => {
                let at = self.open.len() as u32;
                self.marks[node.index()] = Mark::OpenAt(at);
                self.open.push(node);
                self.starts.push(at);
                self.path.push((node, graph.first_edge(node, Outgoing)));
            }
            Mark::OpenAt(at) => while self.starts.pop_if(|start| *start > at).is_some() {},
            Mark::Finished => {}
        }
    }

    fn leave(&mut self, node: NodeIndex) {
        self.path.pop();
        let mark = self.marks[node.index()];
        if let Some(start) = self.starts.pop_if(|start| mark == Mark::OpenAt(*start)) {
            let nodes = &self.open[start as usize..];
            nodes.iter().for_each(|node| self.marks[node.index()] = Mark::Finished);
            self.found.extend((nodes.len() > 1).then(|| nodes.to_vec()));
            self.open.truncate(start as usize);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use petgraph::algo::kosaraju_scc;
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn they_are_those_that_the_library_finds() {
        let mut random = SmallRng::seed_from_u64(1);
        for edges in 0..400 {
            let mut end = || random.random_range(0..100);
            let graph = Graph::from_edges((0..edges).map(|_| (end(), end())));
            let mut components = Components::default();
            while !components.advance(&graph, 7) {}
            let sets = |all: Vec<Vec<NodeIndex>>| -> BTreeSet<_> {
                all.into_iter().filter(|it| it.len() > 1).map(BTreeSet::from_iter).collect()
            };
            assert_eq!(sets(components.found), sets(kosaraju_scc(&graph)));
        }
    }
}
