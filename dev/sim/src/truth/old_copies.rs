//! Which hosts a transaction has called, and which copy of a host a process runs on.

use amalgam_wire::{HostId, TxnId};

use super::Truth;

/// The machine that a process runs on.
#[derive(Clone, Copy)]
pub struct HostCopy {
    /// The last term in which it opened.
    pub term: u64,
    /// That of its copy of the roaming store.
    pub number: u64,
}

impl Truth {
    /// An owner or a server calls, or asks for a token to call with.
    pub fn call(&mut self, txn: TxnId, host: HostId) {
        self.attempt(self.founder(txn)).hosts.insert(host);
    }

    /// The same for the roaming store, which may be on any of so many hosts.
    pub fn call_roaming(&mut self, txn: TxnId, hosts: u32) {
        let founder = self.attempt(self.founder(txn));
        founder.hosts.extend(0..hosts);
        founder.has_called_roaming = true;
    }

    pub fn has_called_roaming(&self, txn: TxnId) -> bool {
        self.attempts[&self.founder(txn)].has_called_roaming
    }
}
