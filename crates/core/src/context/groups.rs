//! What a host knows of the groups that keep each host's log.

use amalgam_wire::{HostId, TxnId};

use crate::{ledger::Ledger, replica::Replicas};

/// It can only read. A method without a comment is the one of that name in [`Replicas`].
#[derive(Clone, Copy)]
pub(crate) struct Groups<'a> {
    host: HostId,
    replicas: &'a Replicas,
}

impl<'a> Groups<'a> {
    pub(super) fn new(host: HostId, replicas: &'a Replicas) -> Self {
        Self { host, replicas }
    }

    /// Whom to ask about a group: its ward, and if `widely`, its guardians too.
    pub fn who_answers_for(self, group: HostId, widely: bool) -> Vec<HostId> {
        [if widely { self.guardians(group) } else { &[] }, &[self.who_leads(group)]].concat()
    }

    /// The group's ward. But anybody who knows that a group is dissolved can answer for it.
    pub fn who_leads(self, group: HostId) -> HostId {
        if self.is_dissolved(group) { self.host } else { group }
    }

    pub fn guardians(self, group: HostId) -> &'a [HostId] {
        self.replicas.guardians(group)
    }

    pub fn ledger(self, group: HostId) -> Option<&'a Ledger> {
        self.replicas.ledger(group)
    }

    /// See [`Replicas::won_term`].
    pub fn own_won_term(self) -> Option<u64> {
        self.replicas.won_term()
    }

    pub fn leads(self, group: HostId) -> bool {
        self.replicas.leads(group)
    }

    pub fn is_dissolved(self, group: HostId) -> bool {
        self.replicas.is_dissolved(group)
    }

    pub fn estates(self) -> impl Iterator<Item = HostId> {
        self.replicas.estates()
    }

    /// Whether a last resort may have lost the term in which the transaction was born.
    pub fn has_given_up_term_of(self, txn: TxnId) -> bool {
        (self.replicas.given_up_terms().iter())
            .any(|it| it.birth == txn.birth && (it.from..it.below).contains(&txn.term))
    }

    pub fn has_accepted_loss_since(self, txn: TxnId) -> bool {
        self.replicas.has_accepted_loss_since(txn)
    }
}
