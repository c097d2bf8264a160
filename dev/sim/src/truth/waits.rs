//! The true graph of waits, at every instant of the run.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use amalgam::locks::Blocked;
use amalgam_core::Time;
use amalgam_wire::{HostId, TxnId, Wait};
use bytes::Bytes;
use petgraph::{algo::tarjan_scc, graphmap::DiGraphMap};
use rustc_hash::FxBuildHasher;

use super::{Instant, Truth};
use crate::{dice::ms, world::ProcessId};

const CYCLE_LIFE_MAX: Duration = ms(3000);
/// A lock is not busy if its queue began this long after it last went to a waiter.
const BUSY_MAX: Duration = ms(12_000);

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Edge {
    waiter: TxnId,
    blocker: TxnId,
    host: HostId,
    server: String,
    key: Bytes,
}

#[derive(Default)]
pub struct Waits {
    /// The edges of each lock table, and since when they stand.
    standing: BTreeMap<ProcessId, BTreeMap<Edge, (Instant, Time)>>,
    ended: BTreeMap<Edge, Vec<Range<Instant>>>,
    victims: BTreeSet<TxnId>,
    /// When a wait for each lock last ended.
    moved_at: BTreeMap<(ProcessId, Bytes), Time>,
}

impl Waits {
    pub fn is_victim(&self, txn: TxnId) -> bool {
        self.victims.contains(&txn)
    }

    fn spans(&self, edge: &Edge) -> Vec<Range<Instant>> {
        let standing = self.standing.values().filter_map(|table| table.get(edge));
        let ended = self.ended.get(edge).into_iter().flatten().cloned();
        ended.chain(standing.map(|&(since, _)| since..Instant::MAX)).collect()
    }
}

impl Truth {
    /// These are now all the waits of one lock table.
    pub fn set_waits(&mut self, process: ProcessId, host: HostId, server: &str, all: Vec<Blocked>) {
        let instant = self.tick();
        let mut before = self.waits.standing.remove(&process).unwrap_or_default();
        for Blocked { waiter, key, blockers } in all {
            for blocker in blockers {
                let edge = Edge { waiter, blocker, host, server: server.into(), key: key.clone() };
                let since = before.remove(&edge).unwrap_or((instant, self.now));
                self.waits.standing.entry(process).or_default().insert(edge, since);
            }
        }
        for (edge, (since, _)) in before {
            self.waits.moved_at.insert((process, edge.key.clone()), self.now);
            self.waits.ended.entry(edge).or_default().push(since..instant);
        }
    }

    /// A lock table has been reverted, and has the waits again that it had at the snapshot.
    pub fn revert_waits(&mut self, process: ProcessId, snapshot: &Self) {
        self.set_waits(process, 0, "", Vec::new());
        let since = (self.tick(), self.now);
        let edges = snapshot.waits.standing.get(&process).into_iter().flatten();
        self.waits.standing.insert(process, edges.map(|(edge, _)| (edge.clone(), since)).collect());
    }

    /// A lock table that has these waits turns a request away. Others must be waiting for that lock, and unless the
    /// owner has tries to spare, it must be a busy one. Only a wary try of such an owner may also be turned away from
    /// an empty queue, and only if it would have to wait for a holder.
    pub fn turn_away(
        &self,
        txn: TxnId,
        process: ProcessId,
        key: &Bytes,
        waits: &[Blocked],
        is_wary_of_holder: bool,
    ) {
        let can_yield = self.attempts[&self.founder(txn)].can_yield || self.has_two_lives(txn);
        let has_queue = waits.iter().any(|wait| wait.key == key && wait.waiter != txn);
        let would_wait = has_queue || can_yield && is_wary_of_holder;
        require!(self, would_wait, Reasons, "{txn} was turned away from a lock without a queue");
        let moved_at = self.waits.moved_at.get(&(process, key.clone()));
        let edges = self.waits.standing.get(&process).into_iter().flatten();
        let queued_at = edges.filter(|(edge, _)| edge.key == key).map(|(_, &(_, at))| at).min();
        let is_busy =
            moved_at.is_some_and(|&at| queued_at.unwrap_or(self.now).since(at) <= BUSY_MAX);
        require!(self, can_yield || is_busy, Reasons, "{txn} was turned away from a convoy");
    }

    /// There must have been one instant at which every wait of the cycle stood, and none of its
    /// members was aborted. The first is the victim.
    pub fn judge_victim(&mut self, cycle: &[Wait]) {
        let Some(victim) = cycle.first().map(|wait| wait.waiter) else { return };
        if !self.waits.victims.insert(victim) {
            return;
        }
        let doomed = |wait: &Wait| self.attempts.get(&wait.waiter).and_then(|it| it.doomed);
        let all_active = 0..cycle.iter().filter_map(doomed).min().unwrap_or(Instant::MAX);
        let mut whole = Vec::from([all_active]);
        for (wait, next) in cycle.iter().zip(cycle.iter().cycle().skip(1)) {
            let Wait { waiter, host, server, key } = wait.clone();
            let stood = self.waits.spans(&Edge { waiter, blocker: next.waiter, host, server, key });
            let overlaps = whole.iter().flat_map(|one| {
                stood.iter().map(|other| one.start.max(other.start)..one.end.min(other.end))
            });
            whole = overlaps.filter(|span| !span.is_empty()).collect();
        }
        require!(self, !whole.is_empty(), Victims, "{victim} died for no real cycle: {cycle:?}");
    }

    /// No cycle may have stood for too long. For a table, a waiter and its blocker, `counts_from` says
    /// since when nothing has excused that wait, unless something still does.
    pub fn judge_cycles(&self, counts_from: impl Fn(ProcessId, TxnId, TxnId) -> Option<Time>) {
        let is_old = |since| self.now.since(since) > CYCLE_LIFE_MAX;
        let edges = self.waits.standing.iter().flat_map(|(&process, edges)| {
            let old = edges.iter().filter(|(_, (_, stands_since))| is_old(*stands_since));
            old.map(move |(edge, _)| (process, edge.waiter, edge.blocker))
        });
        let edges = edges.filter_map(|(process, waiter, blocker)| {
            counts_from(process, waiter, blocker).is_some_and(is_old).then_some((waiter, blocker))
        });
        let graph = DiGraphMap::<TxnId, (), FxBuildHasher>::from_edges(edges);
        if let Some(knot) = tarjan_scc(&graph).into_iter().find(|knot| knot.len() > 1) {
            require!(self, false, BrokenInTime, "{knot:?} still wait for each other");
        }
    }
}
