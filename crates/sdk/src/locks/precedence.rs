//! The serialization graph of one transaction's calls at one server.
//!
//! A nested call is part of its caller. So a conflict orders the two ancestors that are siblings, and edges
//! join only siblings. A call also comes before each sibling that begins after its end, which needs no edge.

use rustc_hash::FxHashSet;

/// The work that ordering may take: so much at first, and so much more for each use of a key.
const STEPS_AT_FIRST: usize = 1 << 22;
const STEPS_PER_USE: usize = 64;

/// Numbered in the order in which they began.
pub(super) type Node = usize;

#[derive(Default)]
pub(super) struct Precedence {
    nodes: Vec<Call>,
    steps: usize,
    uses: usize,
}

struct Call {
    parent: Option<Node>,
    /// Itself and its children, as far as they still run.
    running: usize,
    /// The first node that began after its end, or `Node::MAX` while it runs.
    followers: Node,
    later: FxHashSet<Node>,
}

impl Precedence {
    pub fn begin(&mut self, parent: Option<Node>) -> Node {
        parent.into_iter().for_each(|it| self.nodes[it].running += 1);
        let later = FxHashSet::default();
        self.nodes.push(Call { parent, running: 1, followers: Node::MAX, later });
        self.nodes.len() - 1
    }

    /// A call ends with the last of its handler and its children. `has_ended` gets each that does so now.
    pub fn end(&mut self, node: Node, mut has_ended: impl FnMut(Node)) {
        let mut next = Some(node);
        while let Some(node) = next {
            self.nodes[node].running -= 1;
            if self.nodes[node].running > 0 {
                return;
            }
            self.nodes[node].followers = self.nodes.len();
            has_ended(node);
            next = self.nodes[node].parent;
        }
    }

    /// Whose use of a key this is. Beside children that still run, it counts as one more child.
    pub fn step_of(&mut self, node: Node) -> Node {
        if self.nodes[node].running == 1 {
            return node;
        }
        let step = self.begin(Some(node));
        self.end(step, |_| ());
        step
    }

    /// The call that `later` would come after because of `earlier`, if that still runs.
    pub fn rival(&self, earlier: Node, later: Node) -> Option<Node> {
        let (rival, _) = self.siblings(earlier, later)?;
        (self.nodes[rival].running > 0).then_some(rival)
    }

    /// The error is the start of a sentence that a key completes.
    pub fn put_after(&mut self, earlier: &[Node], later: Node) -> Result<(), &'static str> {
        self.uses += 1;
        for &earlier in earlier {
            self.steps += 1;
            if self.steps > STEPS_AT_FIRST + self.uses * STEPS_PER_USE {
                return Err("too many of its parallel calls conflict, as at");
            }
            if let Some((earlier, later)) = self.siblings(earlier, later)
                && later < self.nodes[earlier].followers
                && self.nodes[earlier].later.insert(later)
                && self.leads_to(later, earlier)
            {
                return Err("its parallel calls fit no serial order, because of");
            }
        }
        Ok(())
    }

    /// `None` if one is part of the other.
    fn siblings(&self, mut one: Node, mut other: Node) -> Option<(Node, Node)> {
        while one != other {
            match (self.nodes[one].parent, self.nodes[other].parent) {
                (ones, others) if ones == others => return Some((one, other)),
                (ones, others) if ones > others => one = ones?,
                (_, others) => other = others?,
            }
        }
        None
    }

    fn leads_to(&mut self, from: Node, to: Node) -> bool {
        let (mut seen, mut unvisited) = (FxHashSet::from_iter([from]), vec![from]);
        let mut reached_from = self.nodes.len();
        while let Some(node) = unvisited.pop() {
            let call = &self.nodes[node];
            if node == to || call.followers <= to {
                return true;
            }
            let followers = call.followers.min(reached_from)..reached_from;
            reached_from = followers.start;
            self.steps += followers.len() + call.later.len();
            let followers = followers.filter(|&it| self.nodes[it].parent == call.parent);
            unvisited
                .extend(followers.chain(call.later.iter().copied()).filter(|&it| seen.insert(it)));
        }
        false
    }
}
