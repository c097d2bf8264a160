//! When a host has had an old copy. A handler that runs on such a host, or is called from it, may then be shown
//! stale values. Its work never commits, and no owner is shown it.

use std::ops::Range;

use amalgam_wire::{HostId, TxnId};

use super::{Instant, Truth};

pub type OldCopies = Vec<(HostId, Range<Instant>)>;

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

    /// A second machine starts as this host.
    pub fn note_old_copy(&mut self, host: HostId) {
        let instant = self.tick();
        self.old_copies.push((host, instant..Instant::MAX));
    }

    /// Every old copy has been switched off.
    pub fn end_old_copies(&mut self) {
        let instant = self.tick();
        self.old_copies.iter_mut().for_each(|(_, span)| span.end = span.end.min(instant));
    }

    /// Whether a host of this path had an old copy between the transaction's begin and `until`.
    pub(super) fn passes_old_copy(&self, txn: TxnId, path: &[HostId], until: Instant) -> bool {
        let begun = self.attempts[&self.founder(txn)].begun;
        self.old_copies
            .iter()
            .any(|(host, span)| path.contains(host) && span.start < until && begun < span.end)
    }
}
