//! The links that a cycle's own calls have used, which are the only ones that its confirmation can count on.
//!
//! The routes of a sweep are not enough. They lead over the links of any transaction, and nothing is promised
//! of those, least of all once the sweep's other victims have ended.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use amalgam_wire::{
    HostId, TxnId,
    deadlock::{Link, Nested, Route, Step},
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::routes::Routes;

/// The superiors of the branches that a sweep has seen, unless those are their roots.
#[derive(Clone, Default)]
pub(super) struct Trees(FxHashMap<(TxnId, HostId), HostId>);

impl Trees {
    pub fn note(&mut self, host: HostId, nested: Vec<Nested>) {
        self.0.extend(nested.into_iter().map(|it| ((it.txn, host), it.superior)));
    }

    /// Those from each queue up to the roots of its waiter and its blockers. They join all hosts of the steps.
    pub fn links(&self, steps: &[Step]) -> Vec<Link> {
        let (mut links, mut climbed) = (BTreeSet::new(), FxHashSet::default());
        for step in steps {
            for txn in step.edges.iter().flat_map(|edge| [edge.waiter, edge.blocker]) {
                let mut callee = step.queue.host;
                while callee != txn.birth && climbed.insert((txn, callee)) {
                    let caller = self.0.get(&(txn, callee)).copied().unwrap_or(txn.birth);
                    links.insert((caller, callee));
                    callee = caller;
                }
            }
        }
        links.into_iter().map(|(caller, callee)| Link { caller, callee }).collect()
    }
}

/// The shortest routes from `here` over these links, in either direction.
pub(super) fn routes_over(links: &[Link], here: HostId) -> Routes {
    let mut neighbours = BTreeMap::<_, Vec<_>>::new();
    for &Link { caller, callee } in links {
        neighbours.entry(caller).or_default().push(callee);
        neighbours.entry(callee).or_default().push(caller);
    }
    let mut routes = Routes::default();
    let (mut reached, mut frontier) = (BTreeSet::from([here]), VecDeque::from([here]));
    while let Some(relay) = frontier.pop_front() {
        let mut via = routes.to(relay).via;
        via.extend((relay != here).then_some(relay));
        for host in neighbours.remove(&relay).into_iter().flatten() {
            if reached.insert(host) {
                routes.note(Route { host, via: via.clone() });
                frontier.push_back(host);
            }
        }
    }
    routes
}
