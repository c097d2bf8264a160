//! News: how a host learns, without asking, that a transaction has lost locks elsewhere.
//!
//! Whoever frees locks behind a running transaction's back publishes that first. News travels ahead
//! of calls, returns and outcomes. So it reaches each host before any value that was written under
//! the freed locks, and the transaction is stopped before it can see a mix.

use std::fmt::{self, Debug};

use super::message::{Call, HOSTS_MAX, HostId, Term, TxnId};

/// For some hosts, the oldest value of a counter that a piece of work depends on.
#[derive(Clone, Copy, Default, Hash)]
pub struct Oldest([Option<u16>; HOSTS_MAX]);

/// Work is void once one of these terms is closed.
pub type Terms = Oldest;
/// A call is void once one of these laps is over.
pub type Laps = Oldest;

impl Oldest {
    pub fn add(&mut self, host: HostId, value: u16) {
        self.0[host] = Some(self.0[host].map_or(value, |old| old.min(value)));
    }

    pub fn add_all(&mut self, other: &Self) {
        other.iter().for_each(|(host, value)| self.add(host, value));
    }

    fn iter(&self) -> impl Iterator<Item = (HostId, u16)> {
        self.0.iter().enumerate().filter_map(|(host, value)| Some((host, (*value)?)))
    }
}

impl Debug for Oldest {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_map().entries(self.iter()).finish()
    }
}

/// All that is known about one host.
#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct Row {
    /// Its earlier terms are closed.
    term: Term,
    lap: u16,
    /// Transactions that gave up on a call to it in this lap. One too many begins the next lap.
    dead: Vec<TxnId>,
}

impl Row {
    fn add_dead(&mut self, lap: u16, dead: &[TxnId], dead_max: usize) {
        if lap > self.lap {
            (self.lap, self.dead) = (lap, Vec::new());
        }
        if lap == self.lap && !dead.is_empty() {
            self.dead.extend(dead);
            self.dead.sort();
            self.dead.dedup();
        }
        if self.dead.len() > dead_max {
            (self.lap, self.dead) = (self.lap + 1, Vec::new());
        }
    }
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct News([Row; HOSTS_MAX]);

impl News {
    pub fn term(&self, host: HostId) -> Term {
        self.0[host].term
    }

    pub fn lap(&self, host: HostId) -> u16 {
        self.0[host].lap
    }

    pub fn set_term(&mut self, host: HostId, term: Term) {
        self.0[host].term = term;
    }

    pub fn merge(&mut self, other: &Self, dead_max: usize) {
        for (row, other) in self.0.iter_mut().zip(&other.0) {
            row.term = row.term.max(other.term);
            row.add_dead(other.lap, &other.dead, dead_max);
        }
    }

    /// Publishes that the caller waits no longer for this call, which may still be running.
    pub fn give_up(&mut self, call: &Call, dead_max: usize) {
        let lap = call.laps.0[call.callee].unwrap_or(self.lap(call.callee));
        self.0[call.callee].add_dead(lap, &[call.txn], dead_max);
    }

    pub fn is_dead(&self, txn: TxnId) -> bool {
        self.0.iter().any(|row| row.dead.contains(&txn))
    }

    pub fn closes(&self, terms: &Terms) -> bool {
        terms.iter().any(|(host, term)| term < self.term(host))
    }

    pub fn ends(&self, laps: &Laps) -> bool {
        laps.iter().any(|(host, lap)| lap < self.lap(host))
    }
}
