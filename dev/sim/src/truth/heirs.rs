//! Checkpoints. If an heir really has its forebear's locks, a line of them that commit is as
//! isolated as one transaction, so the judge of serializability takes it for one.

use amalgam_wire::TxnId;

use super::{Attempt, Truth};

impl Truth {
    /// Somebody has heard of an heir. A server may do so before the owner.
    pub fn name_heir(&mut self, forebear: TxnId, heir: TxnId) {
        match self.attempts.get(&heir) {
            Some(_) if self.has_two_lives(heir) => {}
            Some(known) => {
                let is_same = known.forebear == Some(forebear);
                require!(self, is_same, Atomicity, "the id {heir} was issued twice");
            }
            None => self.begin_heir(forebear, heir),
        }
    }

    fn begin_heir(&mut self, forebear: TxnId, heir: TxnId) {
        let Attempt { timeout, stillborn, released_at, .. } = self.attempts[&forebear];
        let asked_at = released_at.or(self.has_two_lives(forebear).then_some(self.now));
        self.begin(heir, asked_at.expect("only a checkpoint has an heir"), timeout, stillborn);
        let heir = self.attempt(heir);
        (heir.forebear, heir.is_owned) = (Some(forebear), false);
    }

    /// The owner hears that its checkpoint has committed.
    pub fn crown(&mut self, forebear: TxnId, heir: TxnId) {
        self.acknowledge(forebear);
        if self.has_two_lives(heir) {
            self.begin_heir(forebear, heir);
        } else {
            self.name_heir(forebear, heir);
        }
        self.attempt(heir).is_owned = true;
        self.attempt(forebear).heir = Some(heir);
    }

    /// If the transaction has an heir, its owner will never hear of it.
    pub fn disown_heir(&mut self, forebear: TxnId) {
        self.attempt(forebear).heir_disowned_at = Some(self.now);
    }

    /// The last of a committed transaction's line that committed too.
    pub(super) fn last_committed_heir(&self, txn: TxnId) -> TxnId {
        let heir = self.attempts[&txn].heir.filter(|heir| self.attempts[heir].is_committed());
        heir.map_or(txn, |heir| self.last_committed_heir(heir))
    }

    /// The first of a transaction's line.
    pub(super) fn founder(&self, txn: TxnId) -> TxnId {
        self.attempts[&txn].forebear.map_or(txn, |forebear| self.founder(forebear))
    }
}
