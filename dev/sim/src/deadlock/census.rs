//! Times the cycles of a graph that is too large to photograph, from what the lock tables report.
//!
//! Claims keep their order in a queue. So an edge is as old as the younger of its two claims, and a
//! cycle has stood for some time if there is one among the claims that are at least that old.

use std::{collections::BTreeMap, time::Duration};

use amalgam_core::Time;
use amalgam_wire::{
    HostId, TxnId,
    deadlock::{Claim, Report, Standing, change::Kind},
};
use rustc_hash::FxHashMap;

use super::script::ServerId;

/// The claims of every lock that is waited for, by id, and since when each has been reported.
#[derive(Default)]
pub(super) struct Census(BTreeMap<(ServerId, u64), BTreeMap<u64, (Claim, Time)>>);

impl Census {
    pub fn note(&mut self, now: Time, server: ServerId, report: &Report) {
        for change in &report.changes {
            let claims = self.0.entry((server, change.queue)).or_default();
            match change.kind {
                Some(Kind::Put(claim)) => claims.entry(claim.id).or_insert((claim, now)).0 = claim,
                Some(Kind::Remove(id)) => _ = claims.remove(&id),
                Some(Kind::Close(_)) => _ = self.0.remove(&(server, change.queue)),
                Some(Kind::Open(_)) | None => {}
            }
        }
    }

    pub fn forget(&mut self, host: HostId) {
        self.0.retain(|(server, _), _| server.host != host);
    }

    pub fn waits(&self) -> usize {
        let claims = self.0.values().flat_map(BTreeMap::values);
        claims.filter(|(claim, _)| claim.standing() != Standing::Holding).count()
    }

    /// Whether a cycle among active transactions has stood for so long. It knows no pools, and leaves
    /// out an upgrade's wait for the holders.
    pub fn has_cycle(&self, now: Time, age: Duration, is_active: impl Fn(TxnId) -> bool) -> bool {
        let mut graph = Graph::default();
        for queue in self.0.values() {
            let old = queue.values().filter(|(_, since)| now.since(*since) >= age);
            let mut claims: Vec<_> = old.map(|(it, _)| it).filter(|it| is_active(it.txn)).collect();
            claims.sort_by_key(|claim| (claim.standing(), claim.turn(), claim.id));
            // These two nodes stand for all the claims so far, and for the exclusive ones.
            let (mut all, mut writers) = (None, None);
            for claim in claims {
                let txn = graph.node_of(claim.txn);
                if claim.standing() == Standing::Queued {
                    graph.link(txn, if claim.exclusive { all } else { writers });
                }
                all = Some(graph.join(txn, all));
                if claim.exclusive {
                    writers = Some(graph.join(txn, writers));
                }
            }
        }
        graph.has_cycle()
    }
}

#[derive(Default)]
struct Graph {
    txns: FxHashMap<TxnId, usize>,
    successors: Vec<Vec<usize>>,
}

impl Graph {
    fn node_of(&mut self, txn: TxnId) -> usize {
        *self.txns.entry(txn).or_insert_with(|| {
            self.successors.push(Vec::new());
            self.successors.len() - 1
        })
    }

    fn link(&mut self, from: usize, to: Option<usize>) {
        self.successors[from].extend(to);
    }

    fn join(&mut self, txn: usize, rest: Option<usize>) -> usize {
        self.successors.push(rest.into_iter().chain([txn]).collect());
        self.successors.len() - 1
    }

    /// Takes away the nodes that nothing leads to, until there are none.
    fn has_cycle(&self) -> bool {
        let mut incoming = vec![0; self.successors.len()];
        self.successors.iter().flatten().for_each(|&node| incoming[node] += 1);
        let mut free: Vec<_> = (0..incoming.len()).filter(|&node| incoming[node] == 0).collect();
        while let Some(node) = free.pop() {
            for &next in &self.successors[node] {
                incoming[next] -= 1;
                free.extend((incoming[next] == 0).then_some(next));
            }
        }
        incoming.iter().any(|&count| count > 0)
    }
}
