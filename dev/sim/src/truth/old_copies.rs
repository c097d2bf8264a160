//! Once a host has served a call, no earlier copy of it serves one that was made later, whatever
//! becomes of that transaction. Copies are told apart by the terms in which they opened.

use std::time::Duration;

use amalgam_core::Time;
use amalgam_wire::{HostId, TxnId};

use super::{Instant, Truth};
use crate::{actors::JobId, dice::ms};

/// For this long after a clock has failed, a lease proves nothing. Commits have no such excuse.
const LEASE_AT_MOST: Duration = ms(750);

/// The terms in which a host has served, in ascending order, and since when.
pub type Services = Vec<(u64, Instant)>;

/// The machine that a process runs on.
#[derive(Clone, Copy)]
pub struct HostCopy {
    pub host: HostId,
    /// The last in which it opened.
    pub term: u64,
    /// When its clock last went on, after standing still.
    pub thawed_at: Option<Time>,
}

impl Truth {
    /// An owner or a server calls, or asks for a token to call with.
    pub fn call(&mut self, txn: TxnId, job: JobId, host: HostId) {
        let (instant, now) = (self.tick(), self.now);
        self.attempt(self.founder(txn)).hosts.insert(host);
        let broke_at = self.clock_broke_at.get(&host).filter(|_| self.has_leases);
        if broke_at.is_none_or(|&at| now.since(at) > LEASE_AT_MOST) {
            self.attempt(txn).calls.push((job, instant, now));
        }
    }

    /// A server takes a call.
    pub fn serve(&mut self, txn: TxnId, job: JobId, HostCopy { host, term, thawed_at }: HostCopy) {
        let (instant, thawed_at) = (self.tick(), thawed_at.filter(|_| self.has_leases));
        let services = self.services.entry(host).or_default();
        if let Some(&(_, since)) = services.iter().find(|&&(later, _)| later > term) {
            let stale = self.attempts[&txn].calls.iter().any(|&(it, made, made_at)| {
                it == job
                    && made > since
                    && thawed_at.is_none_or(|at| made_at.since(at) > LEASE_AT_MOST)
            });
            require!(self, !stale, Serializability, "an old copy of host {host} served {txn}");
        } else if services.last().is_none_or(|&(last, _)| last < term) {
            services.push((term, instant));
        }
    }
}
