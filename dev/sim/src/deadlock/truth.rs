//! The true global graph, read from the lock tables themselves, and the judge of victims.
//!
//! A deadlock lasts until somebody ends or gives up. So the graph is photographed just before each
//! such event, and a victim is rightful only if its very cycle is stuck in one of the photographs.

use std::{collections::BTreeMap, rc::Rc};

use amalgam::locks::Blockers;
use amalgam_wire::{TxnId, Wait};
use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};

use super::script::{SERVERS, ServerId};

#[derive(Clone)]
pub(super) struct TrueWait {
    pub server: ServerId,
    pub key: Bytes,
    pub blockers: Blockers,
}

impl TrueWait {
    pub fn blockers(&self) -> &[TxnId] {
        let (Blockers::All(txns) | Blockers::Any(txns)) = &self.blockers;
        txns
    }
}

/// The waits of active transactions that can never go on, at one instant.
pub(super) struct Stuck(BTreeMap<TxnId, Vec<TrueWait>>);

impl Stuck {
    /// Among those that `starts` lead to. `waits_of` gives nothing for one that is not active.
    pub fn among(mut starts: Vec<TxnId>, waits_of: impl Fn(TxnId) -> Vec<TrueWait>) -> Self {
        let mut seen: FxHashSet<_> = starts.iter().copied().collect();
        let mut graph = BTreeMap::new();
        while let Some(txn) = starts.pop() {
            let waits = waits_of(txn);
            starts.extend(waits.iter().flat_map(TrueWait::blockers).filter(|&&b| seen.insert(b)));
            graph.insert(txn, waits);
        }
        loop {
            let before = seen.len();
            graph.retain(|txn, waits| {
                waits.retain(|wait| match &wait.blockers {
                    Blockers::All(txns) => txns.iter().any(|txn| seen.contains(txn)),
                    Blockers::Any(txns) => txns.iter().all(|txn| seen.contains(txn)),
                });
                !(waits.is_empty() && seen.remove(txn))
            });
            if seen.len() == before {
                return Self(graph);
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn waits(&self) -> impl Iterator<Item = (TxnId, &TrueWait)> {
        self.0.iter().flat_map(|(&txn, waits)| waits.iter().map(move |wait| (txn, wait)))
    }

    fn has(&self, cycle: &[Wait]) -> bool {
        cycle.iter().zip(cycle.iter().cycle().skip(1)).all(|(step, next)| {
            self.0.get(&step.waiter).into_iter().flatten().any(|wait| {
                (wait.server.host, SERVERS[wait.server.index]) == (step.host, &step.server)
                    && wait.key == step.key
                    && wait.blockers().contains(&next.waiter)
            })
        })
    }
}

/// The photographs that each running transaction is stuck in.
#[derive(Default)]
pub(super) struct Album(FxHashMap<TxnId, Vec<Rc<Stuck>>>);

impl Album {
    pub fn add(&mut self, stuck: Stuck) {
        let stuck = Rc::new(stuck);
        stuck.0.keys().for_each(|&txn| self.0.entry(txn).or_default().push(stuck.clone()));
    }

    pub fn shows(&self, cycle: &[Wait]) -> bool {
        self.0.get(&cycle[0].waiter).into_iter().flatten().any(|stuck| stuck.has(cycle))
    }

    pub fn forget(&mut self, txn: TxnId) {
        self.0.remove(&txn);
    }
}
