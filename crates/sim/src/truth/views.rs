//! What an owner is shown must be one state, also if its transaction never commits: there must be a
//! place for it among the commits. Only data orders those here, since it has no place in real time.

use std::collections::BTreeSet;

use amalgam_wire::TxnId;
use petgraph::visit::Dfs;

use super::{
    AccessId, Currency, Truth,
    cells::{Order, Overwriters, Vertex},
};

impl Truth {
    /// The owner is handed a reply with these accesses.
    pub fn show(&mut self, txn: TxnId, accesses: impl Iterator<Item = AccessId> + Clone) {
        self.attempt(txn).shown.extend(accesses.clone());
        self.claim(txn, accesses);
    }

    /// The owner hears that what it was shown is confirmed.
    pub fn confirm(&self, txn: TxnId) {
        let is_stale =
            self.attempts[&txn].shown.iter().any(|&id| self.cells[id].copy != Currency::Current);
        require!(self, !is_stale, Views, "{txn} had confirmed what a replaced copy showed it");
    }

    /// An heir that did not commit is judged as one with its forebears, which did.
    pub(super) fn judge_views(&self, order: &Order, overwriters: &Overwriters) {
        let mut search = Dfs::empty(order);
        for (&txn, attempt) in self.attempts.iter().filter(|(_, it)| !it.is_committed()) {
            let shown = || attempt.shown.iter().map(|&id| self.cells[id]);
            let line = Vertex::Txn(self.founder(txn));
            let vertex = |txn| Vertex::Txn(self.founder(txn));
            let writers = shown().filter_map(|it| Some(vertex(self.cells[it.saw?].txn)));
            let earlier: BTreeSet<_> = writers.chain([line]).collect();
            let later = shown().filter_map(|it| overwriters.get(&(it.cell, it.saw)));

            search.reset(order);
            search.stack.extend(later.map(|&it| vertex(it)).chain(order.neighbors(line)));
            while let Some(both) = search.next(order) {
                let is_mix = earlier.contains(&both);
                require!(self, !is_mix, Views, "{txn} was shown a state before and after {both:?}");
            }
        }
    }
}
