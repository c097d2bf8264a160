//! An owner on another host than its transaction's root does not share that root's fate.
//!
//! If the root's machine is [reverted](super::reverts), the owner lives on, and goes on with the life that it had.
//! If the owner's machine is, the root has only one history. So the transaction has one life, of which both of the
//! owner's histories are told.

use amalgam_wire::{HostId, TxnId};

use super::{AccessId, Attempt, Truth};

/// The owner's host, and the tag of its request to begin.
pub type RemoteOwner = (HostId, u64);

impl Truth {
    /// The transaction that has just begun is this owner's.
    pub fn begin_remotely(&mut self, txn: TxnId, owner: RemoteOwner, is_plan: bool) {
        let attempt = self.attempt(txn);
        (attempt.remote_owner, attempt.is_plan) = (Some(owner), is_plan);
        attempt.hosts.insert(owner.0);
    }

    pub fn has_begun_for(&self, txn: TxnId, owner: RemoteOwner) -> bool {
        self.attempts.get(&txn).is_some_and(|it| it.remote_owner == Some(owner))
    }

    /// The lives of an id that are this owner's. There are two only of a plan, whose planner was reverted.
    pub fn lives_for(&self, txn: TxnId, owner: RemoteOwner) -> Vec<TxnId> {
        if txn.birth == owner.0 {
            return vec![txn];
        }
        let mut lives = self.lives_of(txn);
        lives.retain(|life| self.attempts[life].remote_owner == Some(owner));
        lives
    }

    /// The latest of those.
    pub fn life_for(&self, txn: TxnId, owner: RemoteOwner) -> TxnId {
        self.lives_for(txn, owner).pop().expect("its birth host has begun it")
    }

    /// The one whose planner has sent these replies.
    pub fn life_with(&self, txn: TxnId, owner: RemoteOwner, replies: &[AccessId]) -> TxnId {
        let has_sent = |it: &Attempt| it.commit_asked.is_some() && it.shown == replies;
        let mut lives = self.lives_for(txn, owner).into_iter();
        let life = lives.find(|life| has_sent(&self.attempts[life]));
        require!(self, life.is_some(), Views, "the owner of {txn} got replies that it never had");
        life.unwrap_or(txn)
    }

    /// Whether only its owner's machine has, or may yet have, two histories.
    pub(super) fn has_forked_owner(&self, txn: TxnId) -> bool {
        self.attempts[&txn].remote_owner.is_some_and(|(host, _)| self.is_forked(host))
            && self.began_before_close(txn)
    }
}

impl Attempt {
    /// Whether an owner that outlives the root makes its calls, and so remembers all that it was shown.
    pub(super) fn is_driven_from_afar(&self) -> bool {
        self.remote_owner.is_some() && !self.is_plan
    }
}
