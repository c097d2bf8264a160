//! What the parts of one host share.

use std::collections::VecDeque;

use amalgam_wire::{
    Abort, HostId, Reason,
    local::{Notice, Refused},
    peer::Message,
};
use rustc_hash::FxHashMap;

use crate::{
    Config, Outbox, Recipient, SessionId, Time,
    comparison::Comparison,
    news::Newsfeed,
    observer::Observer,
    overload::{MarkTable, Strain},
    peers::Peers,
    replica::{Replicas, Ticket},
    servers::{ServerId, Servers, User},
};

/// Passed to every handler, as `cx`.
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
    pub marks: MarkTable,
    pub observer: Observer,
    /// The local user of each session, as far as the driver has said.
    pub users: FxHashMap<SessionId, u32>,
    /// Messages from this host to itself, which are handled within the turn.
    pub loopback: VecDeque<Message>,
}

impl Context {
    /// Sends to any host, this one included.
    pub fn send(&mut self, to: HostId, message: impl Into<Message>) {
        let mut message = message.into();
        if to == self.config.host {
            self.loopback.push_back(message);
        } else {
            message.news_mut().into_iter().for_each(|it| *it = Some(self.news.update_for(to)));
            self.comparison.introduce(to, &message, &self.replicas, &mut self.out);
            self.out.send(to, message);
        }
    }

    /// Whom to ask about a group: its ward, and if `widely`, its guardians too.
    pub fn who_answers_for(&self, group: HostId, widely: bool) -> Vec<HostId> {
        [if widely { self.replicas.guardians(group) } else { &[] }, &[self.who_leads(group)]]
            .concat()
    }

    /// The group's ward. But anybody who knows that a group is dissolved can answer for it.
    pub fn who_leads(&self, group: HostId) -> HostId {
        if self.replicas.is_dissolved(group) { self.config.host } else { group }
    }

    /// Whoever asks about a group may know only members that have left, or few that remain.
    pub fn share_roster(&mut self, asker: HostId, group: HostId) {
        if asker != self.config.host && group != self.config.host {
            self.replicas.compare_epochs(asker, group, 0, &mut self.out);
        }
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

    /// Takes room for a call or a reply, or gives the abort for its transaction.
    pub fn reserve(&mut self, recipient: Recipient, payload_bytes: usize) -> Result<(), Abort> {
        if self.out.reserve(recipient, payload_bytes) {
            return Ok(());
        }
        self.out.count("pushed_back");
        Err(recipient.overload(self.config.host))
    }

    /// The same, for a call that is about to reach a server.
    pub fn reserve_call(
        &mut self,
        id: ServerId,
        user: User,
        payload_bytes: usize,
    ) -> Result<(), Abort> {
        let server = &self.servers[id];
        if !server.has_room_for(user, payload_bytes) {
            self.out.count("pushed_back");
            let (name, host) = (&server.name, self.config.host);
            let detail = format!("{name:?} on host {host} has too many calls to answer");
            return Err(Abort::new(Reason::Overload, detail));
        }
        server.ready().map_or(Ok(()), |it| self.reserve(Recipient::Session(it), payload_bytes))
    }

    pub fn refuse(&mut self, session: SessionId, tag: u64, why: impl Into<String>) {
        self.notify(session, Refused { tag, why: why.into() });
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
