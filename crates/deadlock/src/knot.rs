//! Chooses the victims of one knot: transactions that all wait, in the end, for each other.
//!
//! If one abort frees them all, the victim is the youngest for which that is so. Otherwise a
//! [sieve](super::sieve) takes out the youngest of each cycle that it finds. Those are put back oldest
//! first, and each that closes a cycle among those kept is a victim. Then no victim's cycle holds another
//! victim, so none of them could be spared.

use std::time::Duration;

use amalgam_wire::{
    Time, TxnId,
    deadlock::{Accusation, Claim, Edge, Precedence, Queue, Step},
};
use petgraph::{Direction::Incoming, graph::NodeIndex};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    cycles::CycleFinder,
    graph::{Graph, Queues, Role},
    sieve::Sieve,
};

/// How many members are tried as the only victim. Each try walks the whole knot, so a large one has fewer.
const SOLE_VICTIM_TRIES_MAX: usize = 16;

/// How many nodes are visited in one turn of the event loop, which takes a few milliseconds.
pub(super) const VISITS_PER_TURN: usize = 1 << 17;
/// About how often each node of a knot is visited before its victims are chosen.
pub(super) const VISITS_PER_NODE: usize = 16;

/// From this age on, the oldest member is spared even if that takes more victims, so nobody starves.
const SENIORITY: Duration = Duration::from_secs(1);

/// A knot gets as many visits as so many walks of it take, and what is then left waits for the next sweep.
/// Otherwise one that was made to be hard could keep every host from sweeping.
const WALKS_MAX: usize = 512;
/// What it costs to send one edge of an accusation.
const VISITS_PER_ACCUSED_EDGE: usize = 32;

/// A flag for each node.
pub(super) type Nodes = Vec<bool>;

pub(super) struct Knot {
    graph: Graph,
    queues: Queues,
    /// Oldest first.
    members: Vec<Member>,
    /// Those that have been chosen already.
    victims: FxHashSet<TxnId>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Member {
    age: u64,
    id: TxnId,
    node: NodeIndex,
}

/// Finds the victims of a knot that needs several.
pub(super) struct Culling {
    knot: Knot,
    finder: CycleFinder,
    /// Until it has picked the suspects.
    sieve: Option<Sieve>,
    /// Those that are yet to be judged, oldest last.
    suspects: Vec<Member>,
    kept: Nodes,
    visits_left: usize,
}

impl Culling {
    fn new(knot: Knot, finder: CycleFinder) -> Self {
        let outline = &finder.outline;
        let sieve =
            Sieve::new(outline, knot.members.iter().map(|it| outline.stop(it.node)).collect());
        let kept = vec![true; knot.graph.node_count()];
        let visits_left = VISITS_PER_TURN.max(WALKS_MAX * knot.size());
        Self { knot, finder, sieve: Some(sieve), suspects: Vec::new(), kept, visits_left }
    }

    pub fn is_done(&self) -> bool {
        self.sieve.is_none() && self.suspects.is_empty()
    }

    /// Leaves unjudged the suspects that it has picked, and returns them. Without them the knot has no cycle.
    pub fn give_up(&mut self) -> impl Iterator<Item = TxnId> {
        self.suspects.drain(..).map(|suspect| suspect.id)
    }

    /// The next victims: as many as one turn has time for.
    pub fn advance(&mut self) -> Vec<Accusation> {
        let (members, outline) = (&self.knot.members, &self.finder.outline);
        if let Some(picked) =
            self.sieve.as_mut().and_then(|it| it.advance(outline, VISITS_PER_TURN))
        {
            self.suspects = picked.into_iter().rev().map(|place| members[place]).collect();
            self.suspects.iter().for_each(|suspect| self.kept[suspect.node.index()] = false);
            let levels = self.sieve.take().map(Sieve::into_levels).unwrap_or_default();
            self.finder.keep_only(&self.kept, levels);
        }
        let (mut accusations, mut visits) = (Vec::new(), 0);
        while visits < VISITS_PER_TURN
            && let Some(member) = self.suspects.pop()
        {
            self.kept[member.node.index()] = true;
            let Self { knot, finder, kept, .. } = self;
            let is_pool = |node: &NodeIndex| knot.graph[*node].role == Role::PoolWait;
            // Without a pool, any cycle is stuck.
            let cycle = finder.find(&knot.graph, member.node, |it| kept[it.index()]);
            let is_in_a_cycle = cycle.is_some();
            let accusation = cycle.and_then(|cycle| {
                if !cycle.iter().any(is_pool) {
                    return knot.accusation(member, &cycle, kept);
                }
                visits += knot.size();
                knot.accuse(member, &knot.stuck(kept), finder)
            });
            kept[member.node.index()] = accusation.is_none();
            if accusation.is_none() {
                finder.put_back(member.node, is_in_a_cycle);
            }
            let steps = accusation.iter().flat_map(|it| &it.steps);
            visits += VISITS_PER_ACCUSED_EDGE * steps.map(|step| step.edges.len()).sum::<usize>();
            visits += finder.take_visits();
            accusations.extend(accusation);
        }
        self.visits_left = self.visits_left.saturating_sub(visits);
        if self.visits_left == 0 {
            self.suspects.clear();
        }
        accusations
    }
}

impl Knot {
    pub fn new(graph: Graph, queues: Queues) -> Self {
        let txns = graph.node_indices().filter(|&node| graph[node].role == Role::Txn);
        let member = |node: NodeIndex| {
            let claim = graph[node].claim(&queues);
            Member { age: claim.age, id: claim.txn, node }
        };
        let mut members: Vec<_> = txns.map(member).collect();
        members.sort_unstable();
        Self { graph, queues, members, victims: FxHashSet::default() }
    }

    /// About what it takes to walk all of it. Only pools give it more than two edges for each node.
    pub fn size(&self) -> usize {
        self.graph.node_count().max(self.graph.edge_count() / 2)
    }

    pub fn contains(&self, txn: TxnId) -> bool {
        self.members.iter().any(|member| member.id == txn)
    }

    pub fn youngest(&self) -> TxnId {
        self.members.last().expect("every cycle passes through a transaction").id
    }

    pub fn nodes(&self) -> usize {
        self.graph.node_count()
    }

    pub fn members(&self) -> impl Iterator<Item = NodeIndex> {
        self.members.iter().map(|member| member.node)
    }

    pub fn queue(&self, node: NodeIndex) -> &Queue {
        self.graph[node].queue(&self.queues)
    }

    pub fn claim(&self, node: NodeIndex) -> &Claim {
        self.graph[node].claim(&self.queues)
    }

    pub fn edge(&self, [wait, obstacle]: [NodeIndex; 2]) -> Edge {
        let (wait, obstacle) = (self.claim(wait), self.claim(obstacle));
        Edge { wait: wait.id, waiter: wait.txn, obstacle: obstacle.id, blocker: obstacle.txn }
    }

    /// A cycle through a pool is no deadlock if another holder of that pool can go on.
    pub fn is_deadlocked(&self) -> bool {
        self.graph.node_weights().all(|node| node.role != Role::PoolWait)
            || self.stuck(&vec![true; self.nodes()]).contains(&true)
    }

    /// Pairs of a wait and one of its obstacles, which together have every wait, and every obstacle that leads to a
    /// member. Claims keep their modes and their order, so if these edges stand, all the others among them do too.
    pub fn spanning_edges(&self) -> Vec<[NodeIndex; 2]> {
        let (graph, mut edges) = (&self.graph, Vec::new());
        let (mut is_reached, mut next) = (vec![false; self.nodes()], Vec::new());
        let is_wait = |it: &NodeIndex| matches!(graph[*it].role, Role::Wait | Role::PoolWait);
        let is_txn = |node: &NodeIndex| graph[*node].role == Role::Txn;
        for wait in graph.node_indices().filter(is_wait) {
            let before = edges.len();
            next.extend(graph.neighbors(wait));
            while let Some(obstacle) = next.pop() {
                if !std::mem::replace(&mut is_reached[obstacle.index()], true) {
                    let is_members = graph.neighbors(obstacle).any(|it| is_txn(&it));
                    edges.extend(is_members.then_some([wait, obstacle]));
                    next.extend(graph.neighbors(obstacle).filter(|it| !is_txn(it)));
                }
            }
            if edges.len() == before {
                edges.extend(graph.neighbors(wait).next().map(|obstacle| [wait, obstacle]));
            }
        }
        edges
    }

    /// What is left of it with only these members and claims. A claim that is gone still leads to those before it.
    pub fn only(&self, vouched: &Nodes) -> Self {
        let is_left = |node: NodeIndex| {
            let is_txn = self.graph[node].role == Role::Txn;
            vouched[node.index()] && !(is_txn && self.victims.contains(&self.claim(node).txn))
        };
        let stands = |edge, _: &()| {
            let (from, to) = self.graph.edge_endpoints(edge)?;
            let stands = match self.graph[to].role {
                Role::Txn => is_left(from) && is_left(to),
                Role::Wait | Role::PoolWait => is_left(to),
                Role::Obstacle => true,
            };
            stands.then_some(())
        };
        Self {
            graph: self.graph.filter_map(|_, &node| Some(node), stands),
            queues: self.queues.clone(),
            members: self.members.iter().copied().filter(|it| is_left(it.node)).collect(),
            victims: FxHashSet::default(),
        }
    }

    /// [`Self::only`] will leave this member out.
    pub fn remove(&mut self, victim: TxnId) {
        self.victims.insert(victim);
    }

    /// The victims, and for a large knot a way to find the rest of them.
    pub fn choose(self, now: Time) -> (Vec<Accusation>, Option<Culling>) {
        let mut finder = self.finder();
        if let Some(accusations) = self.choose_one(now, &mut finder) {
            return (accusations, None);
        }
        let mut culling = Culling::new(self, finder);
        (culling.advance(), Some(culling).filter(|culling| !culling.is_done()))
    }

    pub fn finder(&self) -> CycleFinder {
        CycleFinder::new(&self.graph)
    }

    /// The victims, unless it needs more than one.
    pub fn choose_one(&self, now: Time, finder: &mut CycleFinder) -> Option<Vec<Accusation>> {
        let stuck = self.stuck(&vec![true; self.graph.node_count()]);
        let mut accuse = |member| self.accuse(member, &stuck, finder);
        let oldest = self.members.iter().find(|member| stuck[member.node.index()]);
        let example = oldest.and_then(|&oldest| {
            accuse(oldest).or_else(|| accuse(self.member_of_a_cycle(oldest, &stuck)?))
        });
        let Some(example) = example else {
            return Some(Vec::new());
        };
        let suspects: FxHashSet<_> = example.steps.iter().map(|step| step.waiter).collect();
        let suspects = self.members.iter().rev().filter(|member| suspects.contains(&member.id));
        let victim = self.sole_victim(now, suspects)?;
        Some(Vec::from_iter(accuse(victim)))
    }

    /// Every stuck node leads to another, so a walk from one comes round. Pools can leave it outside that cycle.
    fn member_of_a_cycle(&self, from: Member, stuck: &Nodes) -> Option<Member> {
        let mut is_passed = vec![false; stuck.len()];
        let onward = |&node: &NodeIndex| self.graph.neighbors(node).find(|it| stuck[it.index()]);
        let node = std::iter::successors(Some(from.node), onward)
            .filter(|&node| self.graph[node].role == Role::Txn)
            .find(|node| std::mem::replace(&mut is_passed[node.index()], true))?;
        self.members.iter().find(|member| member.node == node).copied()
    }

    /// The first of `suspects` whose abort frees everybody.
    fn sole_victim<'m>(
        &self,
        now: Time,
        suspects: impl Iterator<Item = &'m Member>,
    ) -> Option<Member> {
        let senior = self.members.first().filter(|oldest| now.since(Time(oldest.age)) >= SENIORITY);
        let tries = (VISITS_PER_TURN / self.size()).clamp(1, SOLE_VICTIM_TRIES_MAX);
        let mut candidates = suspects.filter(|&it| Some(it) != senior).take(tries);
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
            successors if self.graph[node].role == Role::PoolWait => successors.min(1),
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

    /// None if the victim is in no cycle of stuck nodes.
    fn accuse(
        &self,
        victim: Member,
        stuck: &Nodes,
        finder: &mut CycleFinder,
    ) -> Option<Accusation> {
        let is_stuck = |node: NodeIndex| stuck[node.index()];
        let cycle =
            is_stuck(victim.node).then(|| finder.find(&self.graph, victim.node, is_stuck))??;
        self.accusation(victim, &cycle, stuck)
    }

    /// A step for each member of the cycle, and then for everybody else that its pools depend on.
    fn accusation(&self, victim: Member, cycle: &[NodeIndex], stuck: &Nodes) -> Option<Accusation> {
        let turns: FxHashMap<_, _> = cycle.iter().zip(cycle.iter().cycle().skip(1)).collect();
        let onward = |node: NodeIndex| match turns.get(&node) {
            Some(&&next) => Some(next),
            None => self.graph.neighbors(node).find(|next| stuck[next.index()]),
        };
        let is_txn = |node: &NodeIndex| self.graph[*node].role == Role::Txn;
        let mut members: Vec<_> = cycle.iter().copied().filter(is_txn).collect();
        let mut known: FxHashSet<_> = members.iter().copied().collect();
        let cycle_length = members.len() as u32;
        let mut steps = Vec::new();
        while let Some(&member) = members.get(steps.len()) {
            let (step, blockers) = self.step(onward(member)?, onward)?;
            members.extend(blockers.into_iter().filter(|&blocker| known.insert(blocker)));
            steps.push(step);
        }
        let precedence = Precedence { victim: victim.id, ..Precedence::default() };
        Some(Accusation { steps, cycle_length, precedence, ..Accusation::default() })
    }

    /// One wait with the edges that hold it, and the transactions that they lead to.
    fn step(
        &self,
        wait: NodeIndex,
        onward: impl Fn(NodeIndex) -> Option<NodeIndex>,
    ) -> Option<(Step, Vec<NodeIndex>)> {
        let (queue, claim) =
            (self.graph[wait].queue(&self.queues), self.graph[wait].claim(&self.queues));
        let firsts =
            if queue.pool { self.graph.neighbors(wait).collect() } else { vec![onward(wait)?] };
        let (mut edges, mut blockers) = (Vec::new(), Vec::new());
        for mut node in firsts {
            let mut last = None;
            while self.graph[node].role == Role::Obstacle {
                (last, node) = (Some(self.graph[node].claim(&self.queues)), onward(node)?);
            }
            // No server has been asked about this very pair, so it must follow from the claims alone.
            let is_obstacle = |it: &&Claim| it.txn != claim.txn && it.conflicts_with(claim);
            let &Claim { id: obstacle, txn: blocker, .. } =
                last.filter(|it| queue.pool || is_obstacle(it))?;
            edges.push(Edge { wait: claim.id, waiter: claim.txn, obstacle, blocker });
            blockers.push(node);
        }
        let (server, key) = (queue.server.clone(), queue.key.clone());
        Some((Step { waiter: claim.txn, queue: queue.id, server, key, edges }, blockers))
    }
}
