//! What the parts of one host share.

mod groups;
mod txn_context;
mod txn_log;

use std::collections::VecDeque;

use amalgam_wire::{HostId, local::Notice, peer::Message};
use rustc_hash::FxHashMap;

use self::groups::Groups;
pub(crate) use self::{
    txn_context::TxnContext,
    txn_log::{LogHealth, UNLOGGED_BYTES_MAX},
};
use crate::{
    Config, Outbox, SessionId, Time,
    comparison::Comparison,
    news::Newsfeed,
    observer::Observer,
    overload::{MarkTable, Strain},
    peers::Peers,
    replica::{Replicas, Ticket},
    rights::Rights,
    servers::Servers,
    stragglers::Stragglers,
};

/// Passed to every handler, as `cx`. Those of transactions get only a [`TxnContext`].
pub(crate) struct Context {
    pub now: Time,
    pub config: Config,
    pub out: Outbox,
    pub replicas: Replicas,
    pub servers: Servers,
    pub peers: Peers,
    pub comparison: Comparison,
    pub news: Newsfeed,
    pub strain: Strain,
    pub stragglers: Stragglers,
    pub marks: MarkTable,
    pub observer: Observer,
    /// The local user of each session, as far as the driver has said.
    pub users: FxHashMap<SessionId, u32>,
    pub rights: Rights,
    /// Messages from this host to itself, which are handled within the turn.
    pub loopback: VecDeque<Message>,
}

impl Context {
    /// The share of it that the transaction manager may touch.
    pub fn for_txns(&mut self) -> TxnContext<'_> {
        TxnContext::new(self)
    }

    /// Whether this turn flushes a part. See [`crate::Host::flush`].
    pub fn runs(&self, is_idle: bool) -> bool {
        !is_idle || !self.config.skips_idle_parts
    }

    /// Sends to any host, this one included.
    pub fn send(&mut self, to: HostId, message: impl Into<Message>) {
        self.for_txns().send(to, message);
    }

    /// See [`Groups::who_answers_for`].
    pub fn who_answers_for(&self, group: HostId, widely: bool) -> Vec<HostId> {
        Groups::new(self.config.host, &self.replicas).who_answers_for(group, widely)
    }

    /// See [`TxnContext::share_roster`].
    pub fn share_roster(&mut self, asker: HostId, group: HostId) {
        self.for_txns().share_roster(asker, group);
    }

    /// See [`Replicas::is_reopening`].
    pub fn is_reopening(&self) -> bool {
        self.replicas.is_reopening(self.now, self.config.patience)
    }

    pub fn user(&self, session: SessionId) -> u32 {
        self.users.get(&session).copied().unwrap_or(0)
    }

    pub fn notify(&mut self, session: SessionId, notice: impl Into<Notice>) {
        self.out.notify(session, notice);
    }

    pub fn refuse(&mut self, session: SessionId, tag: u64, why: impl Into<String>) {
        self.for_txns().refuse(session, tag, why);
    }
}

/// A session broke the protocol, and must be closed.
pub(crate) struct Violation(pub String);

/// Things to do once a force or a confirmation is done.
pub(crate) struct Awaiting<T>(VecDeque<(Ticket, T)>);

impl<T> Default for Awaiting<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> Awaiting<T> {
    pub fn push(&mut self, ticket: Ticket, item: T) {
        self.0.push_back((ticket, item));
    }

    /// The same, for a ticket that may be earlier than others.
    pub fn insert(&mut self, ticket: Ticket, item: T) {
        self.0.insert(self.0.partition_point(|(other, _)| *other <= ticket), (ticket, item));
    }

    pub fn pop_done(&mut self, done: Ticket) -> Option<T> {
        self.0.pop_front_if(|(ticket, _)| *ticket <= done).map(|(_, item)| item)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.0.iter().map(|(_, item)| item)
    }

    pub fn retain(&mut self, keep: impl Fn(&T) -> bool) {
        self.0.retain(|(_, item)| keep(item));
    }
}
