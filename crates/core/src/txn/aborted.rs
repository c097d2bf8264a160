//! Transactions born here that have aborted, until their owners have heard why.

use std::collections::BTreeSet;

use amalgam_wire::{Abort, TxnId};
use rustc_hash::FxHashMap;

use crate::{SessionId, by_session};

#[derive(Default)]
pub(crate) struct Aborted {
    aborts: FxHashMap<TxnId, (SessionId, Abort)>,
    by_owner: BTreeSet<(SessionId, TxnId)>,
}

impl Aborted {
    pub fn insert(&mut self, txn: TxnId, (owner, abort): (SessionId, Abort)) -> Option<Abort> {
        let earlier = self.remove(txn);
        self.by_owner.insert((owner, txn));
        self.aborts.insert(txn, (owner, abort));
        earlier
    }

    /// Why it has aborted, if this session owns it.
    pub fn get(&self, session: SessionId, txn: TxnId) -> Option<&Abort> {
        self.aborts.get(&txn).filter(|(owner, _)| *owner == session).map(|(_, abort)| abort)
    }

    pub fn remove(&mut self, txn: TxnId) -> Option<Abort> {
        let (owner, abort) = self.aborts.remove(&txn)?;
        self.by_owner.remove(&(owner, txn));
        Some(abort)
    }

    pub fn forget_owner(&mut self, session: SessionId) {
        for (_, txn) in self.by_owner.extract_if(by_session::txns_of(session), |_| true) {
            self.aborts.remove(&txn);
        }
    }

    pub fn len(&self) -> usize {
        self.aborts.len()
    }

    pub fn txns(&self) -> impl Iterator<Item = TxnId> {
        self.aborts.keys().copied()
    }
}
