//! Chooses the victims of one knot: transactions that all wait, in the end, for each other.
//!
//! If one abort frees them all, the victim is the youngest for which that is so. Otherwise a
//! [sieve](super::sieve) takes out the youngest of each cycle that it finds. Those are put back oldest
//! first, and each that closes a cycle among those kept is a victim. Then no victim's cycle holds another
//! victim, so none of them could be spared, and all can be confirmed at once.

use std::time::Duration;

use amalgam_wire::{
    Time, TxnId,
    deadlock::{Accusation, Claim, Edge, Look, Precedence, Queue, QueueId, Standing, Step},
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

/// From this age on, the oldest member is spared even if that takes more victims, so nobody starves.
const SENIORITY: Duration = Duration::from_secs(1);

/// Each try at a more lasting cycle leaves out so many times as many members as the one before.
const TIER_FACTOR: usize = 4;
/// The steps for such tries, which the victims of a knot share, and the least that each gets.
const EFFORT: usize = 1 << 19;
const EFFORT_MIN: usize = 1 << 6;

/// A knot gets as many visits as so many walks of it take, and what is then left waits for the next sweep.
/// Otherwise one that was made to be hard could keep every host from sweeping.
const WALKS_MAX: usize = 512;
/// What it costs to send and confirm one edge of an accusation.
const VISITS_PER_ACCUSED_EDGE: usize = 128;

/// A flag for each node.
type Nodes = Vec<bool>;

pub(super) struct Knot {
    graph: Graph,
    queues: Queues,
    look: Look,
    /// Oldest first.
    members: Vec<Member>,
    /// Rising: the time left to the member whose deadline comes second, fifth, 17th and so on.
    tiers_ms: Vec<u32>,
    /// How many steps one try at a more lasting cycle may take.
    effort: usize,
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
            self.knot.effort = EFFORT_MIN.max(EFFORT / self.suspects.len().max(1));
            self.finder.keep_only(&self.kept);
            self.sieve = None;
        }
        let (mut accusations, mut visits) = (Vec::new(), 0);
        while visits < VISITS_PER_TURN
            && let Some(member) = self.suspects.pop()
        {
            self.kept[member.node.index()] = true;
            let Self { knot, finder, kept, .. } = self;
            let is_pool = |node: &NodeIndex| knot.graph[*node].role == Role::PoolWait;
            // Without a pool, any cycle is stuck.
            let accusation =
                finder.find(&knot.graph, member.node, |it| kept[it.index()]).and_then(|cycle| {
                    if !cycle.iter().any(is_pool) {
                        let cycle = knot.most_lasting(cycle, kept, finder);
                        return knot.accusation(member, &cycle, kept, true);
                    }
                    visits += knot.size();
                    knot.accuse(member, &knot.stuck(kept), true, finder)
                });
            kept[member.node.index()] = accusation.is_none();
            if accusation.is_none() {
                finder.put_back(member.node);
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
    pub fn new(graph: Graph, queues: Queues, look: Look) -> Self {
        let txns = graph.node_indices().filter(|&node| graph[node].role == Role::Txn);
        let member = |node: NodeIndex| {
            let claim = graph[node].claim(&queues);
            Member { age: claim.age, id: claim.txn, node }
        };
        let mut members: Vec<_> = txns.map(member).collect();
        members.sort_unstable();
        let mut left_ms: Vec<_> = members.iter().map(|member| graph[member.node].left_ms).collect();
        left_ms.sort_unstable();
        let places = std::iter::successors(Some(1), |place| Some(place * TIER_FACTOR));
        let tiers_ms = places.take_while(|place| 2 * place < left_ms.len()).map(|it| left_ms[it]);
        Self { tiers_ms: tiers_ms.collect(), effort: EFFORT, graph, queues, look, members }
    }

    /// About what it takes to walk all of it. Only pools give it more than two edges for each node.
    pub fn size(&self) -> usize {
        self.graph.node_count().max(self.graph.edge_count() / 2)
    }

    pub fn contains(&self, txn: TxnId) -> bool {
        self.members.iter().any(|member| member.id == txn)
    }

    /// All the victims at once, which only a small knot has time for.
    pub fn victims(self, now: Time) -> Vec<Accusation> {
        let (mut accusations, mut rest) = self.choose(now);
        while let Some(culling) = rest.as_mut().filter(|culling| !culling.is_done()) {
            accusations.extend(culling.advance());
        }
        accusations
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

    /// A queue for each edge at a lock, and for each wait at a pool, as far as there is room for so many edges.
    pub fn single_waits(&self, mut take_room: impl FnMut(QueueId, usize) -> bool) -> Vec<Queue> {
        let Self { graph, queues, .. } = self;
        let obstacles = |node| graph.neighbors(node).filter(|&it| graph[it].role == Role::Obstacle);
        let single = |wait: NodeIndex, blockers: &[NodeIndex]| {
            let Queue { id, server, key, pool, .. } = graph[wait].queue(queues);
            let holds = blockers.iter().map(|&it| (it, Standing::Holding));
            let claims =
                Vec::from_iter(holds.chain([(wait, Standing::Queued)]).map(|(node, standing)| {
                    let &Claim { id, txn, age, .. } = graph[node].claim(queues);
                    Claim {
                        id,
                        txn,
                        age,
                        exclusive: true,
                        standing: standing.into(),
                        ..Claim::default()
                    }
                }));
            // Only at a pool does a holder wait for itself.
            let pool = *pool || claims[0].txn == claims[1].txn;
            Queue {
                id: *id,
                server: server.clone(),
                key: key.clone(),
                pool,
                claims,
                ..Queue::default()
            }
        };
        let mut waits = Vec::new();
        for wait in graph.node_indices() {
            let (role, id) = (graph[wait].role, graph[wait].queue(queues).id);
            if matches!(role, Role::Txn | Role::Obstacle) {
                continue;
            }
            let mut next = Vec::from_iter(obstacles(wait));
            if role == Role::PoolWait && !next.is_empty() && take_room(id, next.len()) {
                waits.push(single(wait, &next));
            }
            while let Some(obstacle) = next.pop().filter(|_| role == Role::Wait && take_room(id, 1))
            {
                waits.push(single(wait, &[obstacle]));
                next.extend(obstacles(obstacle));
            }
        }
        waits
    }

    pub fn finder(&self) -> CycleFinder {
        CycleFinder::new(&self.graph)
    }

    /// The victims, unless it needs more than one.
    pub fn choose_one(&self, now: Time, finder: &mut CycleFinder) -> Option<Vec<Accusation>> {
        let stuck = self.stuck(&vec![true; self.graph.node_count()]);
        let mut accuse = |member, youngest| self.accuse(member, &stuck, youngest, finder);
        let oldest = self.members.iter().find(|member| stuck[member.node.index()]);
        let example = oldest.and_then(|&oldest| {
            accuse(oldest, true).or_else(|| accuse(self.member_of_a_cycle(oldest, &stuck)?, true))
        });
        let Some(example) = example else {
            return Some(Vec::new());
        };
        let suspects: FxHashSet<_> = example.steps.iter().map(|step| step.waiter).collect();
        let suspects = self.members.iter().rev().filter(|member| suspects.contains(&member.id));
        let victim = self.sole_victim(now, suspects)?;
        Some(Vec::from_iter(accuse(victim, self.members.last() == Some(&victim))))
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
        youngest: bool,
        finder: &mut CycleFinder,
    ) -> Option<Accusation> {
        let is_stuck = |node: NodeIndex| stuck[node.index()];
        let cycle =
            is_stuck(victim.node).then(|| finder.find(&self.graph, victim.node, is_stuck))??;
        self.accusation(victim, &self.most_lasting(cycle, stuck, finder), stuck, youngest)
    }

    /// A cycle through the same first node, whose other members are far from their deadlines.
    ///
    /// Where queues are as long as their waiters' patience, the head of each is about to give up. The
    /// shortest cycle passes through those heads. A victim would be accused of one in every sweep, and each
    /// time be let off, while its other cycles stood.
    fn most_lasting(
        &self,
        mut cycle: Vec<NodeIndex>,
        within: &Nodes,
        finder: &mut CycleFinder,
    ) -> Vec<NodeIndex> {
        for &tier_ms in &self.tiers_ms {
            let lasts = |node: NodeIndex| self.graph[node].left_ms >= tier_ms;
            if !cycle[1..].iter().copied().all(lasts) {
                let is_fit = |node: NodeIndex| {
                    within[node.index()] && lasts(node) && self.graph[node].role != Role::PoolWait
                };
                let Some(better) = finder.find_near(&self.graph, cycle[0], is_fit, self.effort)
                else {
                    break;
                };
                cycle = better;
            }
        }
        cycle
    }

    /// A step for each member of the cycle, and then for everybody else that its pools depend on.
    fn accusation(
        &self,
        victim: Member,
        cycle: &[NodeIndex],
        stuck: &Nodes,
        youngest: bool,
    ) -> Option<Accusation> {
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
        let look = self.look.into();
        let precedence = Precedence { look, youngest, age: victim.age, victim: victim.id };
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
            let (obstacle, blocker) = (last?.id, last?.txn);
            edges.push(Edge { wait: claim.id, waiter: claim.txn, obstacle, blocker });
            blockers.push(node);
        }
        let (server, key) = (queue.server.clone(), queue.key.clone());
        Some((Step { waiter: claim.txn, queue: queue.id, server, key, edges }, blockers))
    }
}
