//! The share of a host that its transaction manager may touch.

use std::collections::{BTreeSet, VecDeque};

use amalgam_wire::{
    Abort, HostId, Reason, TxnId,
    local::{Notice, Refused},
    peer::Message,
    record::{NewsRow, Watermark},
};
use rustc_hash::FxHashMap;

use super::{Context, txn_log::TxnLog};
use crate::{
    Config, Outbox, Recipient, SessionId, Time,
    comparison::Comparison,
    news::Newsfeed,
    observer::Observer,
    overload::{MarkTable, Strain},
    peers::Peers,
    rights::Rights,
    servers::{ServerId, Servers, User},
    stragglers::Stragglers,
};

/// Passed to every handler of [`crate::txn`], as `cx`. It has a [log](TxnLog) in place of the replicas, and can only
/// read the settings and the signs of load.
pub(crate) struct TxnContext<'a> {
    pub now: Time,
    pub config: &'a Config,
    pub strain: &'a Strain,
    pub stragglers: &'a Stragglers,
    pub marks: &'a MarkTable,
    pub rights: &'a Rights,
    pub log: TxnLog<'a>,
    pub out: &'a mut Outbox,
    pub servers: &'a mut Servers,
    pub peers: &'a mut Peers,
    pub news: &'a mut Newsfeed,
    pub observer: &'a mut Observer,
    comparison: &'a mut Comparison,
    users: &'a FxHashMap<SessionId, u32>,
    loopback: &'a mut VecDeque<Message>,
}

impl<'a> TxnContext<'a> {
    pub(super) fn new(cx: &'a mut Context) -> Self {
        Self {
            now: cx.now,
            config: &cx.config,
            strain: &cx.strain,
            stragglers: &cx.stragglers,
            marks: &cx.marks,
            rights: &cx.rights,
            log: TxnLog { now: cx.now, config: &cx.config, replicas: &mut cx.replicas },
            out: &mut cx.out,
            servers: &mut cx.servers,
            peers: &mut cx.peers,
            news: &mut cx.news,
            observer: &mut cx.observer,
            comparison: &mut cx.comparison,
            users: &cx.users,
            loopback: &mut cx.loopback,
        }
    }
}

/// Other hosts and local processes.
impl TxnContext<'_> {
    /// Sends to any host, this one included.
    pub fn send(&mut self, to: HostId, message: impl Into<Message>) {
        let mut message = message.into();
        if to == self.config.host {
            self.loopback.push_back(message);
        } else {
            message
                .news_mut()
                .into_iter()
                .for_each(|it| *it = Some(self.news.update_for(to, self.config)));
            self.comparison.introduce(to, &message, self.log.replicas, self.out);
            self.out.send(to, message);
        }
    }

    pub fn user(&self, session: SessionId) -> u32 {
        self.users.get(&session.connection()).copied().unwrap_or(0)
    }

    pub fn notify(&mut self, session: SessionId, notice: impl Into<Notice>) {
        self.out.notify(session, notice);
    }

    pub fn refuse(&mut self, session: SessionId, tag: u64, why: impl Into<String>) {
        self.notify(session, Refused { tag, why: why.into() });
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

    /// The hosts with which this one has yet to [compare](crate::comparison) its log.
    pub fn uncompared(&self) -> &BTreeSet<HostId> {
        self.comparison.uncompared()
    }

    /// Notes that another host's log has committed so far, before that host could say so.
    pub fn see(&mut self, mark: Watermark) {
        self.comparison.see(mark, self.log.replicas);
    }

    /// Has `asker` compare its log with `host` through this host, and through its neighbour in the transaction.
    pub fn mediate(&mut self, asker: HostId, host: HostId, neighbour: HostId) {
        for to in [asker, neighbour] {
            let offer = Comparison::offer_to_relay(asker, host);
            match to == self.config.host {
                true => self.loopback.push_back(offer),
                false => self.out.send(to, offer),
            }
        }
    }
}

/// The [news](crate::news), which is logged as it changes.
impl TxnContext<'_> {
    pub fn open_news(&mut self, term: u64) {
        self.news.open(self.config.host, term, self.log.replicas);
    }

    pub fn learn_news(&mut self, row: &NewsRow) {
        self.news.learn(row, self.log.replicas);
    }

    /// Learns all the news in this host's replica of that group's log.
    pub fn learn_news_of(&mut self, group: HostId) {
        self.news.learn_from_ledger(group, self.log.replicas);
    }

    pub fn declare_dead(&mut self, txn: TxnId) {
        self.news.declare_dead(txn, self.log.replicas);
    }

    pub fn is_news_forced(&self) -> bool {
        self.news.is_forced(self.log.replicas)
    }
}

/// All that recovery may do to another host's group. [`TxnLog::groups`] has what it may read.
impl TxnContext<'_> {
    /// Whoever asks about a group may know only members that have left, or few that remain.
    pub fn share_roster(&mut self, asker: HostId, group: HostId) {
        if asker != self.config.host && group != self.config.host {
            self.log.replicas.compare_epochs(asker, group, 0, self.out);
        }
    }

    /// Somebody waits for an answer from the group. Unless its ward shows that it is in charge, the guardians take over.
    pub fn doubt(&mut self, group: HostId) {
        self.log.replicas.doubt(self.now, group, self.out);
    }

    /// Tries to end the group of a removed host.
    pub fn dissolve(&mut self, estate: HostId) {
        self.log.replicas.dissolve(self.now, estate, self.out);
    }
}
