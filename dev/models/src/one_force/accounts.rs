//! Accounting: how a root knows that no branch has run a call from a history that a rollback erased.
//!
//! A callee keeps a hash chain of the calls that it has taken from each caller. The caller *confirms* a
//! chain that matches the calls that it has made. Both travel up to the root in proved ballots.

use super::message::{Ballots, Digest, HOSTS_MAX, HostId};

/// A branch is known by its host. The root comes after them.
pub type CallerId = usize;
pub const ROOT: CallerId = HOSTS_MAX;

/// The digest of some calls, in order.
type Chain = Digest;

/// The part that a ballot carries.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Accounts {
    taken: [Chain; HOSTS_MAX + 1],
    confirmed: [Chain; HOSTS_MAX],
}

#[derive(Clone, Default)]
pub struct Books {
    pub accounts: Accounts,
    /// For each callee, the chain after each call that was made to it.
    made: [Vec<Chain>; HOSTS_MAX],
}

impl Books {
    pub fn note_taken(&mut self, caller: CallerId, call: Digest) {
        self.accounts.taken[caller] = Digest::of((self.accounts.taken[caller], call));
    }

    pub fn note_made(&mut self, callee: HostId, call: Digest) {
        let last = self.made[callee].last().copied().unwrap_or_default();
        self.made[callee].push(Digest::of((last, call)));
    }

    pub fn has_made_calls(&self) -> bool {
        self.made.iter().any(|chains| !chains.is_empty())
    }

    /// Says whether a callee has taken from this caller only calls that it made, in their order.
    pub fn confirm(&mut self, me: CallerId, callee: HostId, theirs: &Accounts) -> bool {
        let length = |chain| self.made[callee].iter().position(|made| *made == chain);
        let taken = theirs.taken[me];
        if length(taken) > length(self.accounts.confirmed[callee]) {
            self.accounts.confirmed[callee] = taken;
        }
        taken == Chain::default() || length(taken).is_some()
    }

    /// At the root: whether every chain in the latest ballots is the one that its caller has confirmed.
    pub fn balance(&self, ballots: &Ballots) -> bool {
        let accounts_of = |caller| match caller {
            ROOT => Some(&self.accounts),
            host => {
                ballots.iter().find(|ballot| ballot.host == host).map(|ballot| &ballot.accounts)
            }
        };
        ballots.iter().all(|ballot| {
            ballot.accounts.taken.iter().enumerate().all(|(caller, taken)| {
                *taken == Chain::default()
                    || accounts_of(caller)
                        .is_some_and(|accounts| accounts.confirmed[ballot.host] == *taken)
            })
        })
    }
}
