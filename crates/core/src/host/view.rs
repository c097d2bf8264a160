//! All that the deadlock detector knows of transactions.

use amalgam_wire::{HostId, TxnId};

use crate::{SessionId, Time, deadlock::Transactions, servers::Servers, txn::Table};

pub(super) struct View<'a> {
    pub txns: &'a Table,
    pub servers: &'a Servers,
}

impl Transactions for View<'_> {
    fn is_active(&self, txn: TxnId) -> bool {
        self.txns.is_active(txn)
    }

    fn is_ending(&self, txn: TxnId) -> bool {
        self.txns.is_ending(txn)
    }

    fn arrivals(&self) -> impl Iterator<Item = (TxnId, Time)> {
        self.txns.arrivals()
    }

    fn deadline(&self, txn: TxnId) -> Option<Time> {
        self.txns.deadline(txn)
    }

    fn age(&self, txn: TxnId) -> Option<u64> {
        self.txns.age(txn)
    }

    fn user(&self, txn: TxnId) -> u32 {
        self.txns.user(txn)
    }

    fn callees(&self, txn: TxnId) -> Vec<HostId> {
        self.txns.callees(txn)
    }

    fn superior(&self, txn: TxnId) -> Option<HostId> {
        self.txns.superior(txn)
    }

    fn has_joined(&self, txn: TxnId, session: SessionId) -> bool {
        self.servers.of(session).is_some_and(|server| self.txns.has_joined(txn, server))
    }

    fn server_name(&self, session: SessionId) -> Option<&str> {
        Some(&self.servers[self.servers.of(session)?].name)
    }
}
