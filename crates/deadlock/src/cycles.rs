//! Finds a short cycle through a given transaction, many times over in one graph.
//!
//! It walks the graph's [outline](super::outline) both ways, always on the side that has less ahead of it, and
//! ends as soon as either way does or they meet.
//!
//! A *run* is a stretch of obstacles of which each leads to the one before. So the walks meet as soon as
//! the one that goes ahead is further back in some run than the other, and neither has to go through a long queue.
//!
//! Each stop has a *level*, and no hop among those that are kept leads to a higher one. So a walk leaves out the stops
//! that are on the wrong side of all that could close its cycle.

use petgraph::{
    Direction::{self, Incoming, Outgoing},
    graph::NodeIndex,
};

use super::{
    graph::{Graph, Role},
    outline::{Outline, Stop},
};

pub(super) struct CycleFinder {
    pub outline: Outline,
    /// The first stop of each stop's run. Within a run, a stop leads to those of lower number.
    runs: Vec<u32>,
    levels: Vec<u32>,
    ahead: Walk,
    behind: Walk,
}

impl CycleFinder {
    pub fn new(graph: &Graph) -> Self {
        let outline = Outline::new(graph);
        let mut runs: Vec<_> = outline.all().map(|stop| stop as u32).collect();
        let mut is_last = vec![false; runs.len()];
        for stop in outline.all().filter(|&it| graph[outline.nodes[it]].role == Role::Obstacle) {
            if let Some(before) = outline.successors(stop).find(|&before| is_last[before]) {
                (runs[stop], is_last[before]) = (runs[before], false);
            }
            is_last[stop] = true;
        }
        let (ahead, behind) = (Walk::new(&outline, Outgoing), Walk::new(&outline, Incoming));
        Self { levels: vec![0; runs.len()], outline, runs, ahead, behind }
    }

    /// From now on it spends nothing on the transactions that are not kept. A cycle may still start at one.
    pub fn keep_only(&mut self, kept: &[bool], levels: Vec<u32>) {
        self.levels = levels;
        let is_kept = |stop: Stop| kept[self.outline.nodes[stop].index()];
        for walk in [&mut self.ahead, &mut self.behind] {
            for stop in self.outline.all() {
                let edges = &mut walk.edges[walk.spans[stop].all()];
                let is_open = |&next: &u32| next as Stop == stop || is_kept(next as Stop);
                edges.sort_by_key(|next| !is_open(next));
                walk.spans[stop].open = edges.partition_point(is_open) as u32;
            }
        }
    }

    /// Keeps one after all, from which it has just searched. No levels fit one that is in a cycle.
    pub fn put_back(&mut self, txn: NodeIndex, is_in_a_cycle: bool) {
        if is_in_a_cycle {
            self.levels.fill(0);
            self.ahead.visits += self.levels.len() / 16;
        }
        let (stop, Self { ahead, behind, .. }) = (self.outline.stop(txn), self);
        ahead.open_edges_to(stop, behind);
        behind.open_edges_to(stop, ahead);
    }

    /// The nodes of a cycle in order, from `start` on, except that of each wait's obstacles it may give only the
    /// last. The transactions and the waits at pools among them are all `within`.
    pub fn find(
        &mut self,
        graph: &Graph,
        start: NodeIndex,
        within: impl Fn(NodeIndex) -> bool + Copy,
    ) -> Option<Vec<NodeIndex>> {
        let Self { outline, runs, levels, ahead, behind } = self;
        let (start, within) = (outline.stop(start), |stop: Stop| within(outline.nodes[stop]));
        let level = |&stop: &u32| levels[stop as Stop];
        let lowest = behind.open_edges(start).iter().map(level).min().unwrap_or(u32::MAX);
        let highest = ahead.open_edges(start).iter().map(level).max().unwrap_or(0);
        ahead.restart(start, runs);
        behind.restart(start, runs);
        let (last_ahead, first_behind) = loop {
            // No open edge leads to the start, so each walk takes its first step before the other can end.
            let effort = |walk: &Walk| if walk.passed == 0 { 0 } else { 1 + walk.frontier() };
            let (walk, level, meeting) = if effort(ahead) <= effort(behind) {
                let meeting = ahead.advance(|it| levels[it] >= lowest && within(it), runs, behind);
                (&*ahead, lowest, meeting)
            } else {
                let meeting = behind.advance(|it| levels[it] <= highest && within(it), runs, ahead);
                (&*behind, highest, meeting.map(|it| it.map(|(stop, before)| (before, stop))))
            };
            match meeting {
                Some(Some(meeting)) => break meeting,
                Some(None) => {}
                None => {
                    // That makes room for the start, which closes no cycle and so will be put back.
                    walk.reached.iter().for_each(|&stop| levels[stop as Stop] = level);
                    return None;
                }
            }
        };
        let mut cycle: Vec<_> = ahead.way_back(last_ahead, start).chain([start]).collect();
        cycle.reverse();
        cycle.extend(behind.way_back(first_behind, start));
        Some(outline.fill_in(&cycle, graph))
    }

    /// How many edges it has looked at since this was last asked.
    pub fn take_visits(&mut self) -> usize {
        std::mem::take(&mut self.ahead.visits) + std::mem::take(&mut self.behind.visits)
    }
}

/// Breadth first.
struct Walk {
    direction: Direction,
    /// The outline once more, packed so that a large one stays in the cache.
    edges: Vec<u32>,
    spans: Vec<Span>,
    came_from: Vec<Option<u32>>,
    /// For the first stop of each run: where it has entered the run so as to cover the most of it.
    entries: Vec<Option<u32>>,
    reached: Vec<u32>,
    /// It has gone on from so many of those.
    passed: usize,
    visits: usize,
}

/// Where the edges from one stop are. The `open` ones, which lead to stops that are kept, come first.
#[derive(Clone, Copy, Default)]
struct Span {
    start: u32,
    open: u32,
    len: u32,
}

impl Span {
    fn all(self) -> std::ops::Range<usize> {
        self.start as usize..(self.start + self.len) as usize
    }
}

/// A stop of one walk, and one of the other to which that leads.
type Meeting = (Stop, Stop);

impl Walk {
    fn new(outline: &Outline, direction: Direction) -> Self {
        let turn = |from, to| if direction == Outgoing { (from, to) } else { (to, from) };
        let hops = || {
            outline.all().flat_map(|from| outline.successors(from).map(move |to| turn(from, to)))
        };
        let (mut spans, mut end) = (vec![Span::default(); outline.nodes.len()], 0);
        hops().for_each(|(from, _)| spans[from].len += 1);
        spans.iter_mut().for_each(|span| (span.start, end) = (end, end + span.len));
        let mut edges = vec![0; end as usize];
        for (from, to) in hops() {
            edges[(spans[from].start + spans[from].open) as usize] = to as u32;
            spans[from].open += 1;
        }
        let came_from = vec![None; spans.len()];
        let (entries, reached) = (came_from.clone(), Vec::new());
        Self { direction, edges, spans, came_from, entries, reached, passed: 0, visits: 0 }
    }

    /// The `opposite` walk knows where they come from.
    fn open_edges_to(&mut self, stop: Stop, opposite: &Self) {
        for &from in &opposite.edges[opposite.spans[stop].all()] {
            let span = &mut self.spans[from as Stop];
            let closed = &mut self.edges[span.all()][span.open as usize..];
            if let Some(at) = closed.iter().position(|&to| to as Stop == stop) {
                closed.swap(0, at);
                span.open += 1;
                self.visits += 1 + at;
            }
        }
    }

    fn open_edges(&self, from: Stop) -> &[u32] {
        &self.edges[self.spans[from].all()][..self.spans[from].open as usize]
    }

    /// How many stops it has reached, and has yet to go on from.
    fn frontier(&self) -> usize {
        self.reached.len() - self.passed
    }

    fn restart(&mut self, start: Stop, runs: &[u32]) {
        for stop in self.reached.drain(..).map(|stop| stop as Stop) {
            (self.came_from[stop], self.entries[runs[stop] as Stop]) = (None, None);
        }
        self.passed = 0;
        self.reach(start, start, runs[start] as Stop);
    }

    fn reach(&mut self, stop: Stop, from: Stop, run: Stop) {
        self.came_from[stop] = Some(from as u32);
        if self.entries[run].is_none_or(|entry| self.leads(stop, entry as Stop)) {
            self.entries[run] = Some(stop as u32);
        }
        self.reached.push(stop as u32);
    }

    /// Whether it would come from one stop of a run to another.
    fn leads(&self, from: Stop, to: Stop) -> bool {
        if self.direction == Outgoing { from >= to } else { from <= to }
    }

    /// Goes on from one more stop, if there is any.
    fn advance(
        &mut self,
        within: impl Fn(Stop) -> bool,
        runs: &[u32],
        other: &Self,
    ) -> Option<Option<Meeting>> {
        let stop = *self.reached.get(self.passed)? as Stop;
        let Span { start, open, .. } = self.spans[stop];
        (self.passed, self.visits) = (self.passed + 1, self.visits + open as usize);
        for edge in start..start + open {
            let next = self.edges[edge as usize] as Stop;
            if other.came_from[next].is_some() {
                return Some(Some((stop, next)));
            }
            if self.came_from[next].is_none() && within(next) {
                let run = runs[next] as Stop;
                self.reach(next, stop, run);
                let entry = other.entries[run].map(|entry| entry as Stop);
                if let Some(entry) = entry.filter(|&it| self.leads(next, it)) {
                    return Some(Some((next, entry)));
                }
            }
        }
        Some(None)
    }

    fn way_back(&self, stop: Stop, start: Stop) -> impl Iterator<Item = Stop> {
        let before = |&at: &Stop| self.came_from[at].map(|from| from as Stop);
        std::iter::successors(Some(stop), before).take_while(move |&stop| stop != start)
    }
}
