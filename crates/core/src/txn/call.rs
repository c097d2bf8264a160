//! The calls that a branch has outstanding. Each starts or ends on this host, or both.

use amalgam_wire::{Abort, CallResult, HostId, Secret, Stamp, local::Returned, peer::Return};

use super::tokens::is_same;
use crate::{Recipient, SessionId, Time, context::Context, servers::ServerId};

#[derive(Clone, Copy)]
pub(super) struct Call {
    pub stamp: Stamp,
    pub caller: Caller,
    pub callee: Callee,
    pub since: Time,
    /// For a token: its bearer has answered, and left everything as it was.
    pub changed_nothing: bool,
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
}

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
}

impl Caller {
    pub fn session(self) -> Option<SessionId> {
        match self {
            Self::Session { session, .. } => Some(session),
            Self::Peer { .. } | Self::Token(_) => None,
        }
    }

    /// Takes room for the answer on its way back, or gives the abort for its transaction.
    pub fn reserve(self, cx: &mut Context, result: &CallResult) -> Result<(), Abort> {
        let bytes = prost::Message::encoded_len(result);
        match self {
            Self::Session { session, .. } => cx.reserve(Recipient::Session(session), bytes),
            Self::Peer { host, .. } => cx.reserve(Recipient::Peer(host), bytes),
            Self::Token(_) => Ok(()),
        }
    }

    pub fn abort(self, cx: &mut Context, abort: Abort) {
        self.answer(cx, abort.into());
    }

    /// Answers without ballots or vouchers. So a peer may be sent only an abort this way.
    pub fn answer(self, cx: &mut Context, result: CallResult) {
        match self {
            Self::Session { session, tag, .. } => cx.notify(session, Returned { tag, result }),
            Self::Peer { host, call } => {
                cx.send(host, Return { call, result, ..Return::default() })
            }
            // Its issuer hears of an abort through the call that stands for the token.
            Self::Token(_) => {}
        }
    }
}

#[derive(Default, derive_more::IntoIterator)]
#[into_iterator(owned, ref)]
pub(super) struct Calls(Vec<Call>);

impl Calls {
    pub fn push(&mut self, call: Call) {
        self.0.push(call);
    }

    pub fn take(&mut self, is_it: impl Fn(&Call) -> bool) -> Option<Call> {
        Some(self.0.swap_remove(self.0.iter().position(is_it)?))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The other hosts that have a call to answer, once for each.
    pub fn hosts(&self) -> impl Iterator<Item = HostId> {
        self.0.iter().filter_map(|call| match call.callee {
            Callee::Peer(host) => Some(host),
            Callee::Server(_) | Callee::Token(..) => None,
        })
    }

    /// The servers of this host that have a call to answer, once for each.
    pub fn servers(&self) -> impl Iterator<Item = ServerId> {
        self.0.iter().filter_map(|call| match call.callee {
            Callee::Server(server) => Some(server),
            Callee::Peer(_) | Callee::Token(..) => None,
        })
    }

    pub fn tokens(&self) -> usize {
        self.0.iter().filter(|call| matches!(call.callee, Callee::Token(..))).count()
    }

    pub fn is_calling(&self, server: ServerId) -> bool {
        self.servers().any(|callee| callee == server)
    }

    /// Whether the call of this number is outstanding, and is for this server.
    pub fn is_for(&self, call: u64, server: ServerId) -> bool {
        self.0.iter().any(|it| it.stamp.sequence == call && it.callee == Callee::Server(server))
    }

    pub fn has_any_by(&self, caller: Caller) -> bool {
        self.0.iter().any(|call| call.caller == caller)
    }

    /// Whether the server that handles this call has made one for it, which is still outstanding.
    pub fn has_any_within(&self, call: u64) -> bool {
        self.0
            .iter()
            .any(|it| matches!(it.caller, Caller::Session { within, .. } if within == Some(call)))
    }

    pub fn has_any_by_voter(&self, voter: SessionId) -> bool {
        let is_it =
            |by| matches!(by, Caller::Session { session, within: None, .. } if session == voter);
        self.0.iter().any(|call| is_it(call.caller))
    }

    /// Whether a server makes or must answer any of them.
    pub fn involve(&self, session: SessionId, server: ServerId) -> bool {
        self.is_calling(server) || self.0.iter().any(|call| call.caller.session() == Some(session))
    }

    /// The call that stands for a token.
    pub fn token(&mut self, secret: &Secret) -> Option<(Call, &mut Presented)> {
        self.0.iter_mut().find_map(|call| match (*call, &mut call.callee) {
            (call, Callee::Token(own, presented)) if is_same(own, secret) => {
                Some((call, presented))
            }
            _ => None,
        })
    }

    pub fn note_no_change(&mut self, token: Stamp) {
        if let Some(call) = self.0.iter_mut().find(|call| call.stamp == token) {
            call.changed_nothing = true;
        }
    }

    pub fn has_changed_nothing(&self, token: Stamp) -> bool {
        self.0.iter().any(|call| call.stamp == token && call.changed_nothing)
    }

    /// Whether both the bearer's reply and the issuer's receipt have come.
    pub fn is_token_done(&self, stamp: Stamp) -> bool {
        let has_receipt = |call: &Call| {
            call.stamp == stamp && matches!(call.callee, Callee::Token(_, Presented::WithReceipt))
        };
        self.0.iter().any(has_receipt) && !self.has_any_by(Caller::Token(stamp))
    }
}
