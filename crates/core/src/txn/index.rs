//! Finds the branches that an event concerns, without looking at the others.
//!
//! Events come in bursts: thousands of connections close together, or thousands of transactions die. If each cost a
//! look at every branch, the host would fall silent, and the others would take it for dead.
//!
//! A branch is listed under each [`Tie`] that it has ever had, until it ends. So the index may name too many, and
//! whoever uses it still asks each branch whether the event concerns it.

use std::{collections::BTreeSet, ops::Range};

use amalgam_wire::{HostId, TxnId, peer::HostTerm};

use crate::{
    SessionId,
    by_session::{FIRST_TXN, LAST_TXN},
    servers::ServerId,
};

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
    all: Vec<Tie>,
    /// How many of them the index has. The rest are from the present step.
    listed: usize,
    owner: Option<SessionId>,
    asks_guardians: bool,
    /// How many of the hosts that it rests on have been noted.
    rested_on: usize,
}

impl Ties {
    pub fn note(&mut self, tie: Tie) {
        self.all.push(tie);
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
            self.all.extend(owner.map(Tie::Session));
        }
        for new in &rests_on[std::mem::replace(&mut self.rested_on, rests_on.len())..] {
            self.note(Tie::Host(new.host));
        }
    }
}

#[derive(Default)]
pub(super) struct Index(BTreeSet<(Tie, TxnId)>);

impl Index {
    /// Lists a branch under the ties that it has noted since the last time.
    pub fn update(&mut self, txn: TxnId, ties: &mut Ties) {
        ties.all.extract_if(ties.listed.., |tie| !self.0.insert((*tie, txn))).for_each(drop);
        ties.listed = ties.all.len();
    }

    pub fn remove(&mut self, txn: TxnId, ties: &Ties) {
        ties.all.iter().for_each(|&tie| _ = self.0.remove(&(tie, txn)));
    }

    /// In the order of their ids.
    pub fn tied_to(&self, tie: Tie) -> impl Iterator<Item = TxnId> {
        self.0.range((tie, FIRST_TXN)..=(tie, LAST_TXN)).map(|&(_, txn)| txn)
    }

    /// Those whose ids are in this range, both ends of which have the same birth host.
    pub fn born_in(&self, ids: Range<TxnId>) -> impl Iterator<Item = TxnId> {
        let birth = Tie::Host(ids.start.birth);
        self.0.range((birth, ids.start)..(birth, ids.end)).map(|&(_, txn)| txn)
    }
}
