//! A request with a [token](super::tokens) may be streamed, and go on to tell its bearer whatever its issuer
//! is shown later. The daemons never see it, so they take that for granted until the bearer replies.
//!
//! So when a branch has new vouchers or must reach a new era, it *briefs* the hosts of its bearers, and shows
//! nothing until they have answered. Each takes in the vouchers, validates, and briefs the bearers to whom
//! it may pass the request on. Those were called later, so no two answers wait for each other.

use std::collections::{BTreeMap, BTreeSet};

use amalgam_wire::{HostId, Stamp, peer::Extent};

/// The calls to bearers on other hosts that a branch has outstanding, by their sequence numbers.
#[derive(Default)]
pub(super) struct Briefs {
    bearers: BTreeMap<u64, (HostId, Stamp)>,
    /// What they have all been told, and those who have yet to answer.
    told: Extent,
    awaited: BTreeSet<u64>,
    /// Those are to be told now, or again.
    is_due: bool,
}

impl Briefs {
    /// The call itself tells this much.
    pub fn add(&mut self, host: HostId, call: Stamp, told: Extent) {
        if self.bearers.is_empty() {
            self.told = told;
        }
        self.bearers.insert(call.sequence, (host, call));
    }

    pub fn remove(&mut self, call: u64) {
        self.bearers.remove(&call);
        self.awaited.remove(&call);
    }

    pub fn cover(&self, extent: Extent) -> bool {
        self.awaited.is_empty() && !self.lack(extent)
    }

    pub fn extend_to(&mut self, extent: Extent) {
        if self.lack(extent) {
            self.told = Extent { era: extent.era.max(self.told.era), ..extent };
            (self.awaited, self.is_due) = (self.bearers.keys().copied().collect(), true);
        }
    }

    pub fn repeat(&mut self) {
        self.is_due = true;
    }

    pub fn take_due(&mut self) -> Vec<(HostId, Stamp, Extent)> {
        if !std::mem::take(&mut self.is_due) {
            return Vec::new();
        }
        let bearers = self.awaited.iter().map(|call| self.bearers[call]);
        bearers.map(|(host, call)| (host, call, self.told)).collect()
    }

    pub fn note_answer(&mut self, from: HostId, call: Stamp, extent: Extent) {
        if extent == self.told && self.bearers.get(&call.sequence) == Some(&(from, call)) {
            self.awaited.remove(&call.sequence);
        }
    }

    /// The latest call whose bearer has yet to answer.
    pub fn last_awaited(&self) -> Option<u64> {
        self.awaited.last().copied()
    }

    fn lack(&self, Extent { era, vouchers }: Extent) -> bool {
        !planted!("bearer-never-briefed")
            && !self.bearers.is_empty()
            && (self.told.era < era || self.told.vouchers < vouchers)
    }
}
