//! Early locks: a plan's last call may see a write that is yet to commit.
//!
//! The other judges take whatever is read for committed. For such a read they do so only once somebody relies on it:
//! its own plan commits, its handler calls another server, or its owner hears of its veto.

use std::collections::{BTreeMap, BTreeSet};

use amalgam_wire::TxnId;

use super::{AccessId, Currency, Hearer, StoreId, Truth};
use crate::actors::JobId;

/// A chain of takers is searched so far for a mix.
const DEPTH_MAX: usize = 8;

#[derive(Default)]
pub struct Early {
    /// The accesses of last calls, and those among them that saw the write of another plan of their host.
    pub(super) last: BTreeSet<AccessId>,
    pub(super) takings: BTreeSet<AccessId>,
    /// All the accesses of each transaction, whether or not anybody has been shown them.
    by_txn: BTreeMap<TxnId, Vec<AccessId>>,
    /// What each handler had seen when it vetoed.
    vetoes: BTreeMap<(TxnId, JobId), Vec<AccessId>>,
}

impl Truth {
    /// True if the access may have seen a write that is yet to commit.
    pub(super) fn note_early(&mut self, id: AccessId, is_last_call: bool) -> bool {
        let access = self.cells[id];
        self.early.by_txn.entry(access.txn).or_default().push(id);
        self.early.last.extend(is_last_call.then_some(id));
        let writer = access.saw.map(|it| self.cells[it].txn);
        let is_taking = is_last_call
            && writer.is_some_and(|it| it != access.txn && it.birth == access.txn.birth);
        if is_taking {
            self.early.takings.insert(id);
            self.judge_taker(access.txn, id);
        }
        is_taking
    }

    /// A taker sees all the writes of those ahead of it, on any host, or none.
    fn judge_taker(&self, taker: TxnId, taking: AccessId) {
        let is_sound = |id: &AccessId| self.cells[*id].copy == Currency::Current;
        let own = &self.early.by_txn[&taker];
        if self.meets_fork(taker) || !own.iter().all(is_sound) {
            return;
        }
        let writer_of = |id: AccessId| Some(self.cells[self.cells[id].saw?].txn);
        let next = |txn: &TxnId| {
            writer_of(*self.early.by_txn[txn].iter().find(|it| self.early.takings.contains(it))?)
        };
        let ahead = std::iter::successors(writer_of(taking), next).take(DEPTH_MAX);
        for writer in ahead.take_while(|&it| !self.meets_fork(it)) {
            for write in self.early.by_txn[&writer].iter().map(|&it| self.cells[it]) {
                let missed = own.iter().map(|&it| self.cells[it]).find(|it| {
                    let mut seen = std::iter::successors(it.saw, |&it| self.cells[it].saw);
                    write.wrote
                        && it.cell == write.cell
                        && !seen.any(|it| self.cells[it].txn == writer)
                });
                let cell = write.cell;
                require!(
                    self,
                    missed.is_none(),
                    Views,
                    "{taker} saw {writer}, but not in {cell:?}"
                );
            }
        }
    }

    /// Whether this store has answered a last call of the transaction.
    pub(super) fn has_called_last(&self, txn: TxnId, store: StoreId) -> bool {
        let mut accesses = self.attempts[&txn].accesses.iter();
        accesses.any(|it| self.early.last.contains(it) && self.cells[*it].cell.store == store)
    }

    pub fn has_taken_early(&self, txn: TxnId) -> bool {
        self.early.by_txn.get(&txn).into_iter().flatten().any(|it| self.early.takings.contains(it))
    }

    /// What these accesses saw has left their store, so it must have committed.
    pub(super) fn rely_on(&mut self, accesses: &[AccessId]) {
        for &id in accesses {
            let access = self.cells[id];
            if let Some(saw) = access.saw.filter(|_| self.early.takings.contains(&id)) {
                self.note_fate(self.cells[saw].txn, true, Hearer::Reader(access.txn));
            }
        }
    }

    pub fn note_veto(&mut self, txn: TxnId, job: JobId, accesses: &[AccessId]) {
        self.early.vetoes.insert((txn, job), accesses.to_vec());
    }

    /// An owner hears that the handler of this job has vetoed.
    pub fn hear_veto(&mut self, txn: TxnId, job: JobId) {
        let seen = self.early.vetoes.remove(&(txn, job)).filter(|_| !self.has_two_lives(txn));
        self.rely_on(&seen.unwrap_or_default());
    }

    /// At the end of a run: those ahead of a plan that has committed have too, unless somebody has heard otherwise.
    pub(super) fn settle_takers(&mut self) {
        for id in self.early.takings.clone().into_iter().rev() {
            let access = self.cells[id];
            let taker = &self.attempts[&access.txn];
            if taker.is_committed() && taker.accesses.contains(&id) {
                let writer = self.cells[access.saw.expect("it saw a write")].txn;
                let writer = self.attempt(writer);
                if writer.commit_asked.is_some() {
                    writer.fate.get_or_insert((true, Hearer::Reader(access.txn)));
                }
            }
        }
    }
}
