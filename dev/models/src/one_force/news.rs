//! News: how a host learns, without asking, that a transaction has lost locks elsewhere.
//!
//! Whoever frees locks behind a running transaction's back publishes that first. News travels ahead
//! of calls, returns and outcomes. So it reaches each host before any value that was written under
//! the freed locks, and the transaction is stopped before it can see a mix.

use std::fmt::{self, Debug};

use super::message::{HOSTS_MAX, HostId, Term, TxnId};

/// For some hosts, the oldest term that a piece of work depends on.
#[derive(Clone, Copy, Default, Hash)]
pub struct Terms([Option<Term>; HOSTS_MAX]);

impl Terms {
    /// Every transaction depends on the term in which it was born.
    pub fn of(txn: TxnId) -> Self {
        let mut terms = Self::default();
        terms.add(txn.birth.into(), txn.term);
        terms
    }

    pub fn add(&mut self, host: HostId, term: Term) {
        self.0[host] = Some(self.0[host].map_or(term, |old| old.min(term)));
    }

    pub fn add_all(&mut self, other: &Self) {
        other.iter().for_each(|(host, term)| self.add(host, term));
    }

    fn iter(&self) -> impl Iterator<Item = (HostId, Term)> {
        self.0.iter().enumerate().filter_map(|(host, term)| Some((host, (*term)?)))
    }
}

impl Debug for Terms {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_map().entries(self.iter()).finish()
    }
}

/// All that is known about one host.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Row {
    /// Its earlier terms are closed. Zero means that nothing is known.
    term: Term,
    /// One bit for each transaction of that term that must run no further.
    dead: u128,
}

impl Row {
    fn merge(&mut self, other: Self) {
        if other.term > self.term {
            *self = other;
        } else if other.term == self.term {
            self.dead |= other.dead;
        }
    }
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct News([Row; HOSTS_MAX]);

impl News {
    pub fn term(&self, host: HostId) -> Term {
        self.0[host].term
    }

    pub fn add_term(&mut self, host: HostId, term: Term) {
        self.0[host].merge(Row { term, dead: 0 });
    }

    /// Any host may add to the birth host's row.
    pub fn add_dead(&mut self, txn: TxnId) {
        self.0[usize::from(txn.birth)].merge(Row { term: txn.term, dead: 1 << txn.serial });
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(row, other)| row.merge(other));
    }

    /// Whether the transaction is dead, or a term that it depends on is closed.
    pub fn dooms(&self, txn: TxnId, terms: &Terms) -> bool {
        let row = self.0[usize::from(txn.birth)];
        let is_dead = row.term == txn.term && row.dead >> txn.serial & 1 == 1;
        is_dead || terms.iter().any(|(host, term)| term < self.term(host))
    }
}
