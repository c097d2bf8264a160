//! What an owner or a handler is shown must be one state, also if its transaction never commits: there
//! must be a place for it among the commits. Only data orders those here, since it has no place in real time.
//!
//! Whatever somebody sends or writes may tell all that it knows. So a handler knows what its caller
//! knew, and whoever reads a write of its own transaction knows what the writer knew.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use amalgam_wire::TxnId;
use petgraph::visit::Dfs;

use super::{
    AccessId, Currency, Truth,
    cells::{Order, Overwriters, Vertex},
};
use crate::actors::JobId;

/// What the handlers of one attempt know, by their jobs.
#[derive(Debug, Default)]
pub struct Handlers {
    known: BTreeMap<JobId, Vec<AccessId>>,
    /// What was known as each access was made.
    before: BTreeMap<AccessId, Vec<AccessId>>,
}

impl Truth {
    /// The owner is handed a reply with these accesses.
    pub fn show(&mut self, txn: TxnId, accesses: impl Iterator<Item = AccessId> + Clone) {
        self.attempt(txn).shown.extend(accesses.clone());
        self.claim(txn, accesses);
    }

    /// The owner, or the handler of `caller`, gives a job its argument.
    pub fn tell(&mut self, txn: TxnId, caller: Option<JobId>, job: JobId) {
        let attempt = self.attempt(txn);
        let known = &mut attempt.handlers.known;
        let argument = caller.map_or(Some(&attempt.shown), |caller| known.get(&caller));
        known.insert(job, argument.cloned().unwrap_or_default());
    }

    /// A handler has read a cell of its own store.
    pub fn show_cell(&mut self, txn: TxnId, job: JobId, access: AccessId) {
        let Handlers { known, before } = &mut self.attempt(txn).handlers;
        let known = known.entry(job).or_default();
        before.insert(access, known.clone());
        known.push(access);
    }

    /// A handler is handed a reply with these accesses.
    pub fn show_reply(&mut self, txn: TxnId, job: JobId, accesses: &[AccessId]) {
        self.attempt(txn).handlers.known.entry(job).or_default().extend(accesses);
    }

    /// The owner hears that what it was shown is confirmed.
    pub fn confirm(&self, txn: TxnId) {
        let is_stale =
            self.attempts[&txn].shown.iter().any(|&id| self.cells[id].copy != Currency::Current);
        require!(self, !is_stale, Views, "{txn} had confirmed what a replaced copy showed it");
    }

    pub(super) fn judge_views(&self, order: &Order, overwriters: &Overwriters) {
        for (&txn, attempt) in self.attempts.iter().filter(|(_, it)| !it.is_committed()) {
            if let Some(both) = self.find_mix(txn, &attempt.shown, order, overwriters) {
                require!(self, false, Views, "{txn} was shown a state before and after {both:?}");
            }
            for (job, known) in &attempt.handlers.known {
                if let Some(both) = self.find_mix(txn, known, order, overwriters) {
                    let who = format!("the handler of job {job} in {txn}");
                    require!(self, false, Views, "{who} knew a state before and after {both:?}");
                }
            }
        }
    }

    /// An heir that did not commit is judged as one with its forebears, which did.
    fn find_mix(
        &self,
        txn: TxnId,
        known: &[AccessId],
        order: &Order,
        overwriters: &Overwriters,
    ) -> Option<Vertex> {
        let (mut all, mut rest) = (BTreeSet::new(), known.to_vec());
        while let Some(id) = rest.pop() {
            if all.insert(id)
                && let Some(write) = self.cells[id].saw
                && let Some(before) = self.attempts[&txn].handlers.before.get(&write)
            {
                rest.extend(before.iter().chain([&write]));
            }
        }
        let shown = || all.iter().map(|&id| self.cells[id]);
        let vertex = |txn| Vertex::Txn(self.founder(txn));
        let writers = shown().filter_map(|it| Some(vertex(self.cells[it.saw?].txn)));
        let earlier: BTreeSet<_> = writers.chain([vertex(txn)]).collect();
        let later = shown().filter_map(|it| overwriters.get(&(it.cell, it.saw)));

        let later = later.map(|&it| vertex(it)).chain(order.neighbors(vertex(txn)));
        let mut search = Dfs::from_parts(later.collect(), HashSet::new());
        std::iter::from_fn(|| search.next(order)).find(|both| earlier.contains(both))
    }
}
