//! What an owner or a handler is shown must be one state, also if its transaction never commits: there
//! must be a place for it among the commits. Only data orders those here, since it has no place in real time.
//!
//! Whatever somebody sends or writes may tell all that it knows. So a handler knows what its caller
//! knew, and whoever reads a write of its own transaction knows what the writer knew.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use amalgam_wire::{HostId, TxnId};
use petgraph::visit::Dfs;

use super::{
    AccessId, Currency, Truth,
    cells::{Order, Overwriters, Vertex},
};
use crate::actors::JobId;

/// What one run of a handler knew at some moment. The handler keeps this, so it goes back with its machine.
#[derive(Clone, Copy, Debug)]
pub struct Knowledge {
    view: usize,
    /// How many of the view's accesses it had seen by then.
    len: usize,
}

/// A job's argument, or all that one run of its handler has been shown.
struct View {
    txn: TxnId,
    job: JobId,
    /// The hosts of the owner, of the handlers that the call came through, and of this handler.
    path: Vec<HostId>,
    known: Vec<AccessId>,
}

#[derive(Default)]
pub struct Handlers {
    views: Vec<View>,
    arguments: BTreeMap<(TxnId, JobId), Knowledge>,
    /// What was known as each access was made.
    before: BTreeMap<AccessId, Knowledge>,
}

impl Handlers {
    fn known(&self, Knowledge { view, len }: Knowledge) -> &[AccessId] {
        &self.views[view].known[..len]
    }

    fn add(&mut self, view: View) -> Knowledge {
        let len = view.known.len();
        self.views.push(view);
        Knowledge { view: self.views.len() - 1, len }
    }

    fn copy(&self, knowledge: Knowledge) -> View {
        let view = &self.views[knowledge.view];
        View { path: view.path.clone(), known: self.known(knowledge).to_vec(), ..*view }
    }

    /// If the same knowledge has grown before, in another history, the view forks.
    fn extend(&mut self, knowledge: &mut Knowledge, accesses: &[AccessId]) {
        if self.views[knowledge.view].known.len() > knowledge.len {
            *knowledge = self.add(self.copy(*knowledge));
        }
        self.views[knowledge.view].known.extend(accesses);
        knowledge.len += accesses.len();
    }

    pub(super) fn rename(&mut self, rename: impl Fn(TxnId) -> TxnId) {
        self.views.iter_mut().for_each(|view| view.txn = rename(view.txn));
    }
}

impl Truth {
    /// The owner is handed a reply with these accesses.
    pub fn show(&mut self, txn: TxnId, accesses: impl Iterator<Item = AccessId> + Clone) {
        if self.has_forked_owner(txn) {
            // Its other history may have asked for these, and been shown them.
            let attempt = self.attempt(txn);
            let new = Vec::from_iter(accesses.filter(|id| !attempt.shown.contains(id)));
            attempt.shown.extend(&new);
            return attempt.accesses.extend(new);
        }
        self.judge_freshness(txn, accesses.clone().filter(|&id| !self.rests_on_false_word(id)));
        let attempt = self.attempt(txn);
        attempt.shown.extend(accesses.clone());
        attempt.accesses.extend(accesses);
    }

    /// The owner, or a handler with this knowledge, gives a job its argument. False if another history has given
    /// it a different one: the caller must then use a copy of the job, so that the two payloads differ too.
    pub fn tell(&mut self, txn: TxnId, caller: Option<Knowledge>, job: JobId) -> bool {
        let handlers = &mut self.handlers;
        let known = caller.map_or(&self.attempts[&txn].shown[..], |it| handlers.known(it));
        if let Some(&earlier) = handlers.arguments.get(&(txn, job)) {
            return handlers.known(earlier) == known;
        }
        let argument = handlers.add(match caller {
            Some(caller) => View { job, ..handlers.copy(caller) },
            None => View { txn, job, path: vec![txn.birth], known: known.to_vec() },
        });
        handlers.arguments.insert((txn, job), argument);
        true
    }

    /// What a handler knows as it starts. A late call has an empty argument, and may come from any of the hosts.
    pub fn start_handler(&mut self, txn: TxnId, job: JobId, host: HostId) -> Knowledge {
        if let Some(attempt) = self.attempts.get_mut(&txn).filter(|it| it.released_at.is_none()) {
            attempt.at_work.insert(job);
        }
        let mut view = match self.handlers.arguments.get(&(txn, job)) {
            Some(&argument) => self.handlers.copy(argument),
            None => View {
                txn,
                job,
                path: Vec::from_iter(self.hosts_of(txn).clone()),
                known: Vec::new(),
            },
        };
        view.path.push(host);
        self.rely_on(&view.known);
        self.handlers.add(view)
    }

    /// A handler has read a cell of its own store.
    pub fn show_cell(&mut self, handler: &mut Knowledge, access: AccessId) {
        self.handlers.before.insert(access, *handler);
        self.handlers.extend(handler, &[access]);
    }

    /// A handler is handed a reply with these accesses.
    pub fn show_reply(&mut self, handler: &mut Knowledge, accesses: &[AccessId]) {
        self.handlers.extend(handler, accesses);
    }

    /// The owner hears that what it was shown is confirmed.
    pub fn confirm(&self, txn: TxnId) {
        let shown = &self.attempts[&txn].shown;
        let is_stale = self.has_read_old_copy(shown);
        require!(self, !is_stale, Views, "{txn} had confirmed what a replaced copy showed it");
        if !self.has_forked_owner(txn) {
            self.judge_freshness(txn, shown.iter().copied());
        }
    }

    pub(super) fn judge_views(&self, order: &Order, overwriters: &Overwriters) {
        for (&txn, attempt) in self.attempts.iter().filter(|(_, it)| !it.is_committed()) {
            if let Some(both) = self.find_mix(txn, &attempt.shown, order, overwriters) {
                require!(self, false, Views, "{txn} was shown a state before and after {both:?}");
            }
        }
        for View { txn, job, path, known } in &self.handlers.views {
            if !self.attempts[txn].is_committed()
                && !self.may_see_a_mix(*txn, path, known)
                && let Some(both) = self.find_mix(*txn, known, order, overwriters)
            {
                let who = format!("the handler of job {job} in {txn}");
                require!(self, false, Views, "{who} knew a state before and after {both:?}");
            }
        }
    }

    /// The promise's one exception. A handler that was done before the revert has none.
    fn may_see_a_mix(&self, txn: TxnId, path: &[HostId], known: &[AccessId]) -> bool {
        let until = known.iter().map(|&id| self.cells[id].at).max().unwrap_or(0);
        self.passes_reverted_machine(txn, path, until)
    }

    /// Such a value may be stale. It must still be part of one state, and must never be confirmed or committed.
    fn rests_on_false_word(&self, id: AccessId) -> bool {
        self.replaced_against_the_word.contains(&self.cells[id].cell.store.host)
            && self.has_read_old_copy(&[id])
    }

    fn has_read_old_copy(&self, accesses: &[AccessId]) -> bool {
        let mut copies = accesses.iter().map(|&id| self.cells[id].copy);
        copies.any(|it| matches!(it, Currency::Displaced | Currency::Superseded))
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
                && (self.cells[write].txn == txn
                    || Some(self.cells[write].txn) == self.other_life(txn))
                && let Some(&before) = self.handlers.before.get(&write)
            {
                rest.extend(self.handlers.known(before).iter().chain([&write]));
            }
        }
        let shown = || all.iter().map(|&id| self.cells[id]);
        let vertex = |txn| Vertex::Txn(self.founder(txn));
        let writers = shown().filter_map(|it| Some(vertex(self.cells[it.saw?].txn)));
        let mut earlier: BTreeSet<_> = writers.collect();
        let later = shown().filter_map(|it| overwriters.get(&(it.cell, it.saw)));

        let mut later = Vec::from_iter(later.map(|&it| vertex(it)));
        if let Some(other) = self.other_life(txn) {
            // What the two lives share is this one's own work, whatever the other has committed after it.
            earlier.retain(|it| ![vertex(txn), vertex(other)].contains(it));
        } else {
            earlier.insert(vertex(txn));
            later.extend(order.neighbors(vertex(txn)));
        }
        let mut search = Dfs::from_parts(later, HashSet::new());
        std::iter::from_fn(|| search.next(order)).find(|both| earlier.contains(both))
    }
}
