//! The birth hosts to which this host may vote implicitly.
//!
//! Trust is a forced record that names a birth host and its term. It is granted when the first call
//! comes, and withdrawn when it is no longer of use, since a restart has to hear from every group that
//! is trusted.

use std::time::Duration;

use amalgam_wire::{HostId, Stamp, TxnId, record};
use rustc_hash::FxHashMap;

use super::UNLOGGED_BYTES_MAX;
use crate::{
    Config, State, Time,
    peers::{Health, Peers},
    replica::{Replicas, Ticket},
};

/// A trusted birth host that makes no calls is pinged this often, or its silence would go unnoticed.
const CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// Whether this host may vote implicitly for some transaction.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Trusted {
    Yes,
    /// Once this force is done.
    Soon(Ticket),
    No,
}

#[derive(Default)]
pub(crate) struct Trust {
    /// The first term of this run, once its [restart](super::Restart) is done. Until then the trust
    /// in the log must stay as it is, in case this run crashes too.
    run: Option<u64>,
    grants: FxHashMap<HostId, Grant>,
    /// No grant needs a look before this.
    expiry_at: Option<Time>,
    is_stopping: bool,
}

struct Grant {
    term: u64,
    force: Ticket,
    used_at: Time,
    checked_at: Time,
    /// Its birth host may run, but its group has left a question unanswered.
    is_stalled: bool,
}

impl Grant {
    fn new(now: Time, term: u64, force: Ticket) -> Self {
        Self { term, force, used_at: now, checked_at: now, is_stalled: false }
    }

    fn check_at(&self) -> Time {
        self.used_at.max(self.checked_at) + CHECK_INTERVAL
    }
}

impl Trust {
    /// The restart is done, and what the log trusts holds for this run too.
    pub fn begin(&mut self, now: Time, run: u64, replicas: &Replicas) {
        let force = replicas.forced();
        let grant = |(&birth, &term)| (birth, Grant::new(now, term, force));
        self.grants = replicas.own_ledger().trusted().iter().map(grant).collect();
        (self.run, self.expiry_at) = (Some(run), Some(now));
    }

    /// Whether this run's log has all that its earlier runs committed.
    pub fn has_begun(&self) -> bool {
        self.run.is_some()
    }

    /// A server that uses the coordinator log is called for this transaction. True if that costs a force.
    pub fn grant(&mut self, now: Time, txn: TxnId, peers: &Peers, replicas: &mut Replicas) -> bool {
        let TxnId { birth, term, .. } = txn;
        if planted!("trust-for-any-term")
            && let Some(grant) = self.grants.get_mut(&birth)
        {
            grant.term = grant.term.max(term);
        }
        if let Some(grant) = self.grants.get_mut(&birth).filter(|grant| term <= grant.term) {
            grant.used_at = now;
            return false;
        }
        if self.run.is_none() || self.is_stopping || peers.health(birth) == Health::Down {
            return false;
        }
        replicas.write(record::Trust { birth, term: Some(term) }.into());
        let mut force = replicas.force();
        if planted!("old-trust-counts")
            && replicas.own_ledger().trusted().get(&birth) >= Some(&term)
        {
            force = replicas.forced();
        }
        self.grants.insert(birth, Grant::new(now, term, force));
        self.expiry_at.get_or_insert(now);
        true
    }

    /// A prepared branch has asked this birth host's group in vain. A restart would have to wait for it too.
    pub fn note_stalled(&mut self, now: Time, birth: HostId) {
        if let Some(grant) = self.grants.get_mut(&birth) {
            (grant.is_stalled, self.expiry_at) = (true, Some(now));
        }
    }

    pub fn covers(&self, txn: TxnId, replicas: &Replicas) -> Trusted {
        match self.grants.get(&txn.birth).filter(|grant| txn.term <= grant.term) {
            _ if replicas.backlog_bytes() > UNLOGGED_BYTES_MAX => Trusted::No,
            Some(grant) if grant.force <= replicas.forced() || planted!("vote-before-trust") => {
                Trusted::Yes
            }
            Some(grant) => Trusted::Soon(grant.force),
            None => Trusted::No,
        }
    }

    /// Where this host's log ends. Redo that rides a vote is named by that.
    pub fn position(&self, replicas: &Replicas) -> Option<Stamp> {
        Some(Stamp { term: self.run?, sequence: replicas.last_batch() })
    }

    /// The position up to which no other host need hold redo for this one.
    pub fn logged(&self, replicas: &Replicas) -> Option<Stamp> {
        let sequence = if planted!("release-early") {
            replicas.last_batch()
        } else {
            replicas.settled_batches()
        };
        Some(Stamp { term: self.run?, sequence })
    }

    /// A host that is about to stop trusts nobody, so that its next run has nobody to wait for.
    pub fn set_stopping(&mut self, is_stopping: bool) {
        self.is_stopping = is_stopping;
    }

    /// Stops voting to the birth hosts that are idle, silent, stalled or gone, and returns them. The
    /// caller logs the votes that still stand, and only then the withdrawal.
    pub fn take_lapsed(&mut self, now: Time, config: &Config, peers: &mut Peers) -> Vec<HostId> {
        let mut lapsed = Vec::from_iter(peers.down().filter(|it| self.grants.remove(it).is_some()));
        if self.is_stopping || self.expiry_at.is_some_and(|at| at <= now) {
            let has_lapsed = |&birth: &HostId, grant: &mut Grant| {
                self.is_stopping
                    || grant.is_stalled
                    || now.since(grant.used_at) >= config.trust_idle
                    || config.placement.state(birth) == Some(State::Removed)
            };
            lapsed.extend(self.grants.extract_if(has_lapsed).map(|(birth, _)| birth));
            for (&birth, grant) in self.grants.iter_mut().filter(|(_, it)| it.check_at() <= now) {
                grant.checked_at = now;
                peers.watch(now, birth, grant.used_at);
            }
            let look_at = |grant: &Grant| grant.check_at().min(grant.used_at + config.trust_idle);
            self.expiry_at = self.grants.values().map(look_at).min();
        }
        lapsed
    }

    /// The map has changed, and may have removed a host that is trusted.
    pub fn handle_map(&mut self, now: Time) {
        self.expiry_at = self.expiry_at.min(Some(now));
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.expiry_at
    }
}
