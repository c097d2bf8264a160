//! The calls that a branch has outstanding. Each starts or ends on this host, or both.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
};

use amalgam_wire::{Abort, CallResult, HostId, Secret, Stamp, local::Returned, peer::Return};
use bytes::Bytes;

use super::tokens::{dated, is_same};
use crate::{Recipient, SessionId, Time, context::Context, servers::ServerId};

#[derive(Clone, Copy)]
pub(super) struct Call {
    pub stamp: Stamp,
    pub caller: Caller,
    pub callee: Callee,
    pub since: Time,
    /// For a token: its bearer has answered, and left everything as it was.
    pub changed_nothing: bool,
    /// For another host: it has answered a branch that had failed, and nothing of the call runs on.
    pub is_over: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Caller {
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
}

/// What a call brings to its server. A last call brings nothing.
pub(super) type Payload = Option<Bytes>;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Callee {
    Server(ServerId),
    Peer(HostId),
    /// Whoever shows this secret first.
    Token(Secret, Presented),
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Presented {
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
            Self::Session { session, .. } => Some(session),
            Self::Peer { .. } | Self::Token(_) | Self::Root => None,
        }
    }

    /// Takes room for the answer on its way back, or gives the abort for its transaction.
    pub fn reserve(self, cx: &mut Context, result: &CallResult) -> Result<(), Abort> {
        let bytes = prost::Message::encoded_len(result);
        match self {
            Self::Session { session, .. } => cx.reserve(Recipient::Session(session), bytes),
            Self::Peer { host, .. } => cx.reserve(Recipient::Peer(host), bytes),
            Self::Token(_) | Self::Root => Ok(()),
        }
    }

    /// No handler is at work for the call any more, on any host.
    pub fn abort(self, cx: &mut Context, abort: Abort) {
        self.answer(cx, abort.into());
    }

    /// The call may have left [orphans](super::orphans).
    pub fn abandon(self, cx: &mut Context, abort: Abort) {
        let Self::Peer { host, call } = self else { return self.abort(cx, abort) };
        let (result, may_run_on) = (abort.into(), Some(true));
        cx.send(host, Return { call, result, may_run_on, ..Return::default() });
    }

    /// Answers without ballots or vouchers. So a peer may be sent only an abort this way.
    pub fn answer(self, cx: &mut Context, result: CallResult) {
        match self {
            Self::Session { session, tag, .. } => cx.notify(session, Returned { tag, result }),
            Self::Peer { host, call } => {
                cx.send(host, Return { call, result, ..Return::default() })
            }
            // Its issuer hears of an abort through the call that stands for the token.
            Self::Token(_) | Self::Root => {}
        }
    }
}

/// One branch may have a hundred thousand, so no question about them looks through them all.
#[derive(Default)]
pub(super) struct Calls {
    by_sequence: BTreeMap<u64, Call>,
    index: BTreeSet<(Key, u64)>,
    /// How many each other host has to answer, in order of hosts. Every branch is asked for these again and again.
    hosts: Vec<(HostId, u32)>,
    /// For each token whose bearer has replied: the digest of the response that it sent.
    digests: BTreeMap<u64, Bytes>,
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
            Caller::Root => Self::ByRoot,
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
        let within = match call.caller {
            Caller::Session { within, .. } => within.map(Self::Within),
            Caller::Peer { .. } | Caller::Token(_) | Caller::Root => None,
        };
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
    pub fn push(&mut self, call: Call) {
        if let Callee::Peer(host) = call.callee {
            match self.hosts.binary_search_by_key(&host, |&(host, _)| host) {
                Ok(at) => self.hosts[at].1 += 1,
                Err(at) => self.hosts.insert(at, (host, 1)),
            }
        }
        self.index.extend(Key::all_of(&call));
        self.by_sequence.insert(call.stamp.sequence, call);
    }

    pub fn get(&self, sequence: u64) -> Option<&Call> {
        self.by_sequence.get(&sequence)
    }

    pub fn take(&mut self, sequence: u64, is_it: impl Fn(&Call) -> bool) -> Option<Call> {
        let call = self.get(sequence).copied().filter(is_it)?;
        Key::all_of(&call).for_each(|entry| _ = self.index.remove(&entry));
        self.hosts.retain_mut(|(host, calls)| {
            *calls -= u32::from(call.callee == Callee::Peer(*host));
            *calls > 0
        });
        self.digests.remove(&sequence);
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
        self.hosts.iter().map(|&(host, _)| host)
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

    /// The call that stands for a token, by the secret that its issuer chose or the one that its bearer shows.
    pub fn token(&mut self, secret: &Secret) -> Option<(Call, &mut Presented)> {
        let is_it = |call: &&Call| match &call.callee {
            Callee::Token(own, _) => {
                is_same(own, secret) | is_same(&dated(own, call.since), secret)
            }
            Callee::Server(_) | Callee::Peer(_) => false,
        };
        let call = *self.with(Key::to_token(secret)).find(is_it)?;
        match &mut self.by_sequence.get_mut(&call.stamp.sequence)?.callee {
            Callee::Token(_, presented) => Some((call, presented)),
            Callee::Server(_) | Callee::Peer(_) => None,
        }
    }

    pub fn note_over(&mut self, sequence: u64, is_it: impl Fn(&Call) -> bool) {
        if let Some(call) = self.by_sequence.get_mut(&sequence).filter(|call| is_it(call)) {
            call.is_over = true;
        }
    }

    /// The calls to other hosts for which a handler may be at work.
    pub fn running_elsewhere(&self) -> BTreeMap<u64, (HostId, Stamp)> {
        let running = |call: &Call| match call.callee {
            Callee::Peer(host) if !call.is_over => Some((call.stamp.sequence, (host, call.stamp))),
            _ => None,
        };
        self.iter().filter_map(running).collect()
    }

    pub fn note_no_change(&mut self, token: Stamp) {
        if let Some(call) = self.by_sequence.get_mut(&token.sequence).filter(|it| it.stamp == token)
        {
            call.changed_nothing = true;
        }
    }

    pub fn note_digest(&mut self, token: Stamp, digest: &[u8]) {
        const DIGEST_BYTES_MAX: usize = 64;
        if self.get(token.sequence).is_some_and(|call| call.stamp == token) {
            let digest = &digest[..digest.len().min(DIGEST_BYTES_MAX)];
            self.digests.insert(token.sequence, Bytes::copy_from_slice(digest));
        }
    }

    pub fn digest(&self, token: Stamp) -> Bytes {
        self.digests.get(&token.sequence).cloned().unwrap_or_default()
    }

    pub fn has_changed_nothing(&self, token: Stamp) -> bool {
        self.get(token.sequence).is_some_and(|call| call.stamp == token && call.changed_nothing)
    }

    /// How a token stands, unless its bearer has yet to reply.
    pub fn idle_token(&self, stamp: Stamp) -> Option<Presented> {
        let call = self.get(stamp.sequence).filter(|call| call.stamp == stamp)?;
        let Callee::Token(_, presented) = call.callee else { return None };
        (!self.has_any_by(Caller::Token(stamp))).then_some(presented)
    }

    /// The other host on which a token's bearer has yet to reply.
    pub fn host_of_bearer(&self, token: Stamp) -> Option<HostId> {
        match self.with(Key::ByToken(token)).next()?.callee {
            Callee::Peer(host) => Some(host),
            Callee::Server(_) | Callee::Token(..) => None,
        }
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
