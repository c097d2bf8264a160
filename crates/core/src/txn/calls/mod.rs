//! The calls that a branch has outstanding. Each starts or ends on this host, or both.
//!
//! Calls to other hosts grow the [`tree`], which keeps the [`accounts`] of them and the [`ballots`] that they return.
//! Other transports carry calls as [`tokens`].

pub mod accounts;
pub mod ballots;
pub mod issued;
mod lineage;
pub mod listeners;
pub mod tokens;
pub mod tree;

use std::{
    collections::{BTreeMap, BTreeSet, btree_map},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    time::Duration,
};

use amalgam_wire::{
    Abort, CallResult, HostId, Secret, Stamp,
    local::Returned,
    peer::{CallChain, Return},
};
use bytes::Bytes;

use crate::{
    Recipient, SessionId, Time,
    context::TxnContext,
    ledger::News,
    servers::ServerId,
    txn::calls::{lineage::Lineages, tokens::dated},
};

#[derive(Clone, Copy)]
pub(crate) struct Call {
    pub stamp: Stamp,
    pub caller: Caller,
    pub callee: Callee,
    pub since: Time,
    /// To or from another host: the digest of the [calls that way](crate::txn::calls::accounts), up to this one.
    pub digest: u32,
    /// For another host: its return has come, and waits for its proof.
    pub is_returning: bool,
    /// How much [news](crate::news) this host had when it made the call.
    pub news: u64,
    /// For another host: the term in which it may run the call, if the call names one.
    pub callee_term: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Caller {
    /// The owner, a server that is voting, or a server `within` a call that it is handling.
    Session {
        session: SessionId,
        tag: u64,
        within: Option<u64>,
    },
    Peer {
        host: HostId,
        call: Stamp,
    },
    /// The call that stands for a token, which this one carries out.
    Token(Stamp),
    /// The root itself, which makes the last calls when its owner has asked to commit.
    Root,
    /// The branch itself, which retracts its votes at the root before it delivers the call of this number.
    Retraction(u64),
    /// The owner or a handler, who has asked to confirm, and so calls every host that it rests on.
    Confirmer {
        session: SessionId,
        tag: u64,
        within: Option<u64>,
    },
}

/// What a call brings to its server. A last call brings nothing.
pub(crate) type Payload = Option<Bytes>;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Callee {
    Server(ServerId),
    Peer(HostId),
    /// Whoever shows this secret first.
    Token(Secret, Presented),
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Presented {
    Never,
    Once,
    /// And the issuer has the bearer's response.
    WithReceipt,
    /// And the issuer will never have that response, so the transaction must abort.
    WithoutReceipt,
}

impl Caller {
    pub fn session(self) -> Option<SessionId> {
        match self {
            Self::Session { session, .. } | Self::Confirmer { session, .. } => Some(session),
            Self::Peer { .. } | Self::Token(_) | Self::Root | Self::Retraction(_) => None,
        }
    }

    /// The call that it is handling, if it is a handler on this host.
    pub fn within(self) -> Option<u64> {
        match self {
            Self::Session { within, .. } | Self::Confirmer { within, .. } => within,
            Self::Peer { .. } | Self::Token(_) | Self::Root | Self::Retraction(_) => None,
        }
    }

    /// Takes room for the answer on its way back, or gives the abort for its transaction.
    pub fn reserve(self, cx: &mut TxnContext, result: &CallResult) -> Result<(), Abort> {
        let bytes = prost::Message::encoded_len(result);
        match self {
            Self::Session { session, .. } => cx.reserve(Recipient::Session(session), bytes),
            Self::Peer { host, .. } => cx.reserve(Recipient::Peer(host), bytes),
            Self::Token(_) | Self::Root | Self::Retraction(_) | Self::Confirmer { .. } => Ok(()),
        }
    }

    /// Fails the call at once. Another host does not learn from this that its handlers have stopped.
    pub fn abort(self, cx: &mut TxnContext, abort: Abort) {
        self.answer(cx, abort.into());
    }

    /// Answers without ballots or a proof. So another host may be sent only an abort this way.
    pub fn answer(self, cx: &mut TxnContext, result: CallResult) {
        self.answer_with_receipt(cx, result, None);
    }

    /// The same. Only an owner has a use for the receipt.
    pub fn answer_with_receipt(
        self,
        cx: &mut TxnContext,
        result: CallResult,
        receipt: Option<u64>,
    ) {
        match self {
            Self::Session { session, tag, .. } | Self::Confirmer { session, tag, .. } => {
                cx.notify(session, Returned { tag, result, receipt })
            }
            Self::Peer { host, call } => {
                cx.send(host, Return { call, result, may_run_on: Some(true), ..Return::default() })
            }
            // Its issuer hears of an abort through the call that stands for the token.
            Self::Token(_) | Self::Root | Self::Retraction(_) => {}
        }
    }
}

/// One branch may have a hundred thousand, so no question about them looks through them all.
#[derive(Default)]
pub(crate) struct Calls {
    by_sequence: BTreeMap<u64, Call>,
    index: BTreeSet<(Key, u64)>,
    /// How many each other host has to answer, in order of hosts. Every branch is asked for these again and again.
    hosts: Vec<Awaited>,
    bearer_results: BTreeMap<u64, CallResult>,
    pub lineages: Lineages,
    pub listeners: listeners::Listeners,
}

/// A host that has calls to answer.
struct Awaited {
    host: HostId,
    calls: u32,
    /// No such call names a later term. One that names none may run in any.
    term: u64,
}

/// Something by which calls are looked up.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Key {
    ToServer(ServerId),
    /// A short digest of the secret, so that the time of a search says too little to guess that.
    ToToken(u32),
    ByPeer(HostId, Stamp),
    ByToken(Stamp),
    ByRoot,
    ByConfirmer(SessionId, u64),
    /// And whether it is handling a call.
    BySession(SessionId, bool),
    Within(u64),
}

impl Key {
    fn to_token(secret: &Secret) -> Self {
        Self::ToToken(BuildHasherDefault::<DefaultHasher>::default().hash_one(secret) as u32)
    }

    fn by(caller: Caller) -> Self {
        match caller {
            Caller::Session { session, within, .. } => Self::BySession(session, within.is_some()),
            Caller::Peer { host, call } => Self::ByPeer(host, call),
            Caller::Token(stamp) => Self::ByToken(stamp),
            Caller::Root | Caller::Retraction(_) => Self::ByRoot,
            Caller::Confirmer { session, tag, .. } => Self::ByConfirmer(session, tag),
        }
    }

    fn all_of(call: &Call) -> impl Iterator<Item = (Self, u64)> + use<> {
        let [to, to_dated] = match call.callee {
            Callee::Peer(_) => [None, None],
            Callee::Server(server) => [Some(Self::ToServer(server)), None],
            Callee::Token(secret, _) => {
                [secret, dated(&secret, call.since)].map(|it| Some(Self::to_token(&it)))
            }
        };
        let within = call.caller.within().map(Self::Within);
        let sequence = call.stamp.sequence;
        [to, to_dated, Some(Self::by(call.caller)), within]
            .into_iter()
            .flatten()
            .map(move |key| (key, sequence))
    }
}

impl IntoIterator for Calls {
    type Item = Call;
    type IntoIter = btree_map::IntoValues<u64, Call>;

    fn into_iter(self) -> Self::IntoIter {
        self.by_sequence.into_values()
    }
}

impl Calls {
    /// Notes a new call. One from another host has the `digest` of the calls from there.
    pub fn start(
        &mut self,
        cx: &TxnContext,
        stamp: Stamp,
        (caller, callee): (Caller, Callee),
        digest: u32,
        callee_term: Option<u64>,
    ) {
        let is_parallel = self.has_any_beside(caller);
        self.lineages.add(cx.config.host, stamp.sequence, caller, is_parallel);
        let (since, news) = (cx.now, cx.news.version());
        let is_returning = false;
        self.push(Call { stamp, caller, callee, since, digest, is_returning, news, callee_term });
    }

    /// Has a call to that host name a later term.
    pub fn renew(&mut self, host: HostId, stamp: Stamp, term: u64) {
        let call = self.by_sequence.get_mut(&stamp.sequence).expect("it is outstanding");
        call.callee_term = call.callee_term.map(|it| it.max(term));
        let awaited = self.hosts.iter_mut().filter(|it| it.host == host);
        awaited.for_each(|it| it.term = it.term.max(term));
    }

    /// Takes out the calls to a host if they all name closed terms. That news stops whatever they have led to.
    pub fn take_covered(&mut self, news: &News) -> Vec<Call> {
        let is_closed =
            |it: &&Awaited| it.term < news.term(it.host) || planted!("open-term-covers");
        let hosts = Vec::from_iter(self.hosts.iter().filter(is_closed).map(|it| it.host));
        if hosts.is_empty() {
            return Vec::new();
        }
        let is_covered = |it: &&Call| matches!(it.callee, Callee::Peer(to) if hosts.contains(&to));
        let covered = Vec::from_iter(self.iter().filter(is_covered).map(|it| it.stamp.sequence));
        covered.into_iter().filter_map(|it| self.take(it)).collect()
    }

    /// Notes the digest of the calls to another host, up to this one.
    pub fn note_sent(&mut self, call: Stamp, digest: u32) {
        self.by_sequence.get_mut(&call.sequence).expect("it is outstanding").digest = digest;
    }

    /// A return has come, and waits for its proof.
    pub fn note_returning(&mut self, from: HostId, stamp: Stamp) {
        if let Some(call) = self.by_sequence.get_mut(&stamp.sequence) {
            call.is_returning |= (call.stamp, call.callee) == (stamp, Callee::Peer(from));
        }
    }

    /// The call that a return from that host is for, if it is outstanding.
    pub fn made_to(&self, host: HostId, stamp: Stamp) -> Option<Call> {
        self.get(stamp.sequence)
            .copied()
            .filter(|it| (it.stamp, it.callee) == (stamp, Callee::Peer(host)))
    }

    /// Takes out all but those that `stays` holds of. It adds every caller to those who are `owed` an abort, with the
    /// sequence number of its call.
    pub fn cancel(
        &mut self,
        owed: &mut Vec<(u64, Caller)>,
        stays: impl Fn(&Call) -> bool,
    ) -> Vec<Call> {
        let mut ended = Vec::new();
        for call in std::mem::take(self) {
            // A confirmation makes several calls, and is answered once, after all of them.
            let may_repeat = matches!(call.caller, Caller::Confirmer { .. } | Caller::Peer { .. });
            match may_repeat.then(|| owed.iter_mut().find(|it| it.1 == call.caller)).flatten() {
                Some((sequence, _)) => *sequence = call.stamp.sequence.min(*sequence),
                None => owed.push((call.stamp.sequence, call.caller)),
            }
            if stays(&call) { self.push(call) } else { ended.push(call) }
        }
        ended
    }

    fn push(&mut self, call: Call) {
        if let Callee::Peer(host) = call.callee {
            let at = self.hosts.binary_search_by_key(&host, |it| it.host).unwrap_or_else(|at| {
                self.hosts.insert(at, Awaited { host, calls: 0, term: 0 });
                at
            });
            let awaited = &mut self.hosts[at];
            awaited.calls += 1;
            awaited.term = awaited.term.max(call.callee_term.unwrap_or(u64::MAX));
        }
        self.index.extend(Key::all_of(&call));
        self.by_sequence.insert(call.stamp.sequence, call);
    }

    pub fn get(&self, sequence: u64) -> Option<&Call> {
        self.by_sequence.get(&sequence)
    }

    pub fn take(&mut self, sequence: u64) -> Option<Call> {
        let call = *self.get(sequence)?;
        Key::all_of(&call).for_each(|entry| _ = self.index.remove(&entry));
        self.hosts.retain_mut(|it| {
            it.calls -= u32::from(call.callee == Callee::Peer(it.host));
            it.calls > 0
        });
        self.lineages.remove(sequence);
        self.by_sequence.remove(&sequence)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Call> {
        self.by_sequence.values()
    }

    pub fn is_empty(&self) -> bool {
        self.by_sequence.is_empty()
    }

    /// The other hosts that have a call to answer, in order, and each only once.
    pub fn hosts(&self) -> impl Iterator<Item = HostId> {
        self.hosts.iter().map(|it| it.host)
    }

    /// The same, but once for each call.
    pub fn host_of_each(&self) -> impl Iterator<Item = HostId> {
        self.iter().filter_map(|call| match call.callee {
            Callee::Peer(host) => Some(host),
            Callee::Server(_) | Callee::Token(..) => None,
        })
    }

    /// The servers of this host that have a call to answer, once for each.
    pub fn servers(&self) -> impl Iterator<Item = ServerId> {
        self.iter().filter_map(|call| match call.callee {
            Callee::Server(server) => Some(server),
            Callee::Peer(_) | Callee::Token(..) => None,
        })
    }

    pub fn tokens(&self) -> usize {
        self.iter().filter(|call| matches!(call.callee, Callee::Token(..))).count()
    }

    /// Whether a server of this host has been called within that time, and waits for no call of its own.
    pub fn expect_reply(&self, now: Time, within: Duration) -> bool {
        let mut recent =
            self.by_sequence.values().rev().take(8).take_while(|it| now.since(it.since) < within);
        recent.any(|it| {
            matches!(it.callee, Callee::Server(_)) && !self.has_any_within(it.stamp.sequence)
        })
    }

    /// When the oldest call to another host was made, unless a return has come. Only the oldest calls are looked at.
    pub fn await_peers_since(&self) -> Option<Time> {
        let oldest = || self.by_sequence.values().take(8);
        let first = oldest().find(|it| matches!(it.callee, Callee::Peer(_)))?;
        (!oldest().any(|it| it.is_returning)).then_some(first.since)
    }

    pub fn is_calling(&self, server: ServerId) -> bool {
        self.has(Key::ToServer(server))
    }

    /// Whether the call of this number is outstanding, and is for this server.
    pub fn is_for(&self, call: u64, server: ServerId) -> bool {
        self.get(call).is_some_and(|it| it.callee == Callee::Server(server))
    }

    pub fn has_any_by(&self, caller: Caller) -> bool {
        self.with(Key::by(caller)).any(|call| call.caller == caller)
    }

    /// Whether the server that handles this call has made one for it, which is still outstanding.
    pub fn has_any_within(&self, call: u64) -> bool {
        self.has(Key::Within(call))
    }

    /// Whether the same owner, handler or voter has made one.
    fn has_any_beside(&self, caller: Caller) -> bool {
        let Caller::Session { within, .. } = caller else { return false };
        self.has(within.map_or(Key::by(caller), Key::Within))
    }

    pub fn has_any_by_voter(&self, voter: SessionId) -> bool {
        self.has(Key::BySession(voter, false))
    }

    /// Whether a server makes or must answer any of them.
    pub fn involve(&self, session: SessionId, server: ServerId) -> bool {
        self.is_calling(server)
            || [false, true]
                .into_iter()
                .any(|is_within| self.has(Key::BySession(session, is_within)))
    }

    /// The sequence number of the latest.
    pub fn last(&self) -> Option<u64> {
        self.by_sequence.last_key_value().map(|(&sequence, _)| sequence)
    }

    /// The call from another host that a caller on this one works for, if there is one.
    pub fn origin_of(&self, caller: Caller) -> Option<CallChain> {
        self.origin_of_call(self.outer_call(caller)?)
    }

    /// The call from another host that is this one, or has led to it.
    pub fn origin_of_call(&self, call: &Call) -> Option<CallChain> {
        let outermost =
            std::iter::successors(Some(call), |it| self.outer_call(it.caller)).last()?;
        let Caller::Peer { host, call } = outermost.caller else { return None };
        Some(CallChain { host, last: call.sequence, digest: outermost.digest })
    }

    fn outer_call(&self, caller: Caller) -> Option<&Call> {
        let token = if let Caller::Token(stamp) = caller { Some(stamp.sequence) } else { None };
        self.get(caller.within().or(token)?)
    }

    fn with(&self, key: Key) -> impl Iterator<Item = &Call> {
        self.index
            .range((key, 0)..=(key, u64::MAX))
            .map(|(_, sequence)| &self.by_sequence[sequence])
    }

    fn has(&self, key: Key) -> bool {
        self.with(key).next().is_some()
    }
}
