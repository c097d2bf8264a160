//! Finds the branches that an event concerns, without looking at the others.
//!
//! Events come in bursts: thousands of connections close together, or thousands of transactions die. If each cost a
//! look at every branch, the host would fall silent, and the others would take it for dead.
//!
//! A branch is listed under each [`Tie`] that it has ever had, until it ends. So the index may name too many, and
//! whoever uses it still asks each branch whether the event concerns it.
//!
//! Most branches end before any such event. So new ties are listed only when the index is next asked.

use std::{
    cell::RefCell,
    collections::BTreeSet,
    ops::{Bound, Range},
};

use amalgam_wire::{HostId, TxnId, peer::HostTerm};
use rustc_hash::FxHashSet;

use crate::{
    SessionId,
    by_session::{FIRST_TXN, LAST_TXN},
    servers::ServerId,
};

/// So many branches may have ties that are not listed, and each so many. That bounds the work for one question.
const UNLISTED_BRANCHES_MAX: usize = 2048;
const UNLISTED_TIES_MAX: usize = 32;

/// Something that a transaction depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Tie {
    /// Its owner, or a process that has made a call for it.
    Session(SessionId),
    /// A server of this host that it has called.
    Server(ServerId),
    /// Its birth host, one that it has exchanged calls with, or one on whose locks it rests.
    Host(HostId),
    /// It asks its birth host's guardians about it.
    Guardians,
}

/// One branch's entries in the index.
#[derive(Default)]
pub(super) struct Ties {
    noted: RefCell<Noted>,
    owner: Option<SessionId>,
    asks_guardians: bool,
    /// How many of the hosts that it rests on have been noted.
    rested_on: usize,
}

#[derive(Default)]
struct Noted {
    all: Vec<Tie>,
    /// How many of them are listed.
    listed: usize,
    /// The index knows that there are more.
    is_announced: bool,
}

impl Ties {
    pub fn note(&mut self, tie: Tie) {
        self.noted.get_mut().all.push(tie);
    }

    /// Notes what has changed of these. A branch only ever adds to the hosts that it rests on.
    pub fn follow(
        &mut self,
        owner: Option<SessionId>,
        rests_on: &[HostTerm],
        asks_guardians: bool,
    ) {
        if std::mem::replace(&mut self.asks_guardians, asks_guardians) != asks_guardians {
            self.note(Tie::Guardians);
        }
        if std::mem::replace(&mut self.owner, owner) != owner {
            self.noted.get_mut().all.extend(owner.map(Tie::Session));
        }
        for new in &rests_on[std::mem::replace(&mut self.rested_on, rests_on.len())..] {
            self.note(Tie::Host(new.host));
        }
    }
}

#[derive(Default)]
pub(super) struct Index {
    listed: RefCell<BTreeSet<(Tie, TxnId)>>,
    /// The branches that have further ties.
    unlisted: RefCell<FxHashSet<TxnId>>,
}

/// An index in which every tie is listed.
#[derive(Clone, Copy)]
pub(super) struct Complete<'a>(&'a RefCell<BTreeSet<(Tie, TxnId)>>);

impl Index {
    /// Takes the ties that a branch has noted since the last time.
    pub fn update(&mut self, txn: TxnId, ties: &mut Ties) {
        let (noted, unlisted) = (ties.noted.get_mut(), self.unlisted.get_mut());
        let new = noted.all.len() - noted.listed;
        if new > UNLISTED_TIES_MAX || new > 0 && unlisted.len() >= UNLISTED_BRANCHES_MAX {
            noted.list(txn, self.listed.get_mut());
        } else if new > 0 && !std::mem::replace(&mut noted.is_announced, true) {
            unlisted.insert(txn);
        }
    }

    pub fn remove(&mut self, txn: TxnId, ties: &mut Ties) {
        let Noted { all, listed, is_announced } = ties.noted.get_mut();
        all[..*listed].iter().for_each(|&tie| _ = self.listed.get_mut().remove(&(tie, txn)));
        if *is_announced {
            self.unlisted.get_mut().remove(&txn);
        }
    }

    /// Lists what is not yet listed.
    pub fn complete<'a>(&self, ties_of: impl Fn(TxnId) -> &'a Ties) -> Complete<'_> {
        let mut unlisted = self.unlisted.borrow_mut();
        if !unlisted.is_empty() {
            for txn in unlisted.drain() {
                let mut noted = ties_of(txn).noted.borrow_mut();
                noted.list(txn, &mut self.listed.borrow_mut());
                noted.is_announced = false;
            }
        }
        Complete(&self.listed)
    }
}

impl Noted {
    fn list(&mut self, txn: TxnId, index: &mut BTreeSet<(Tie, TxnId)>) {
        self.all.extract_if(self.listed.., |tie| !index.insert((*tie, txn))).for_each(drop);
        self.listed = self.all.len();
    }
}

impl Complete<'_> {
    /// In the order of their ids.
    pub fn tied_to(self, tie: Tie) -> impl Iterator<Item = TxnId> {
        self.between((tie, FIRST_TXN), Bound::Included((tie, LAST_TXN)))
    }

    /// Those whose ids are in this range, both ends of which have the same birth host.
    pub fn born_in(self, ids: Range<TxnId>) -> impl Iterator<Item = TxnId> {
        let birth = Tie::Host(ids.start.birth);
        self.between((birth, ids.start), Bound::Excluded((birth, ids.end)))
    }

    fn between(self, first: (Tie, TxnId), end: Bound<(Tie, TxnId)>) -> impl Iterator<Item = TxnId> {
        let next = move |start| self.0.borrow().range((start, end)).next().copied();
        let found = std::iter::successors(next(Bound::Included(first)), move |&last| {
            (end != Bound::Included(last)).then(|| next(Bound::Excluded(last)))?
        });
        found.map(|(_, txn)| txn)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn txn(sequence: usize) -> TxnId {
        TxnId { birth: 0, term: 1, sequence: sequence as u64 }
    }

    fn branches(index: &mut Index, count: usize) -> Vec<Ties> {
        let begin = |at| {
            let mut ties = Ties::default();
            [0, 1, 0].into_iter().for_each(|host| ties.note(Tie::Host(host)));
            index.update(txn(at), &mut ties);
            ties
        };
        (0..count).map(begin).collect()
    }

    #[test]
    fn a_question_lists_few_branches_and_finds_all() {
        let mut index = Index::default();
        let mut all = branches(&mut index, UNLISTED_BRANCHES_MAX + 5);
        assert_eq!(index.listed.get_mut().len(), 2 * 5);
        index.remove(txn(1), &mut all[1]);
        let complete = index.complete(|txn| &all[txn.sequence as usize]);
        assert!(complete.tied_to(Tie::Host(1)).eq((0..all.len()).filter(|&it| it != 1).map(txn)));
        assert!(complete.born_in(txn(0)..txn(4)).eq([0, 2, 3].map(txn)));
    }

    #[test]
    fn a_branch_leaves_nothing_however_much_of_it_was_listed() {
        let mut index = Index::default();
        let mut all = branches(&mut index, 3);
        index.complete(|txn| &all[txn.sequence as usize]);
        for (at, repeats) in [(1, 1), (2, 1000)] {
            for _ in 0..repeats {
                all[at].note(Tie::Guardians);
                index.update(txn(at), &mut all[at]);
            }
            assert!(all[at].noted.get_mut().all.len() <= 3 + UNLISTED_TIES_MAX);
        }
        assert_eq!(
            index.complete(|it| &all[it.sequence as usize]).tied_to(Tie::Guardians).count(),
            2
        );
        all[0].note(Tie::Guardians);
        index.update(txn(0), &mut all[0]);
        all.iter_mut().enumerate().for_each(|(at, ties)| index.remove(txn(at), ties));
        assert!(index.listed.get_mut().is_empty() && index.unlisted.get_mut().is_empty());
    }
}
