//! What an owners' host has under way at one birth host, kept from the requests and notices that pass.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use amalgam_wire::{
    Abort, Reason, TxnId,
    local::{Cancel, Commit, Finished, Notice, Request, RequestFrame},
    peer::{Forwarded, OwnerNotice, OwnerRequest, RemoteOwner},
};
use prost::Message;

use super::{
    asked::Asked,
    channel::{Arrival, Channel},
};
use crate::{Outbox, SessionId, Time, by_session, context::Context};

/// A channel that has had no transaction for this long is closed.
const LINGER: Duration = Duration::from_secs(1);

type Owned = BTreeSet<(SessionId, TxnId)>;
/// By their tags.
type Questions = BTreeMap<(SessionId, u64), Asked>;

pub(super) struct Route {
    channel: Channel,
    /// Those that have a stand-in.
    sessions: BTreeSet<SessionId>,
    /// The transactions that have begun, and that their owners have not asked to end.
    owned: Owned,
    asked: Questions,
    used_at: Time,
}

/// What a message from the birth host has shown.
pub(super) enum Taken {
    Fine,
    /// It has refused a request to begin, but takes calls.
    Draining,
    /// It has refused one, and would refuse calls too.
    Closed,
    /// The channel is over.
    Last,
}

impl Route {
    pub fn new(channel: Channel) -> Self {
        let (sessions, owned, asked, used_at) = Default::default();
        Self { channel, sessions, owned, asked, used_at }
    }

    pub fn id(&self) -> u64 {
        self.channel.id
    }

    pub fn is_owner(&self, session: SessionId, txn: TxnId) -> bool {
        self.owned.contains(&(session, txn))
    }

    pub fn has_stand_in(&self, session: SessionId) -> bool {
        self.sessions.contains(&session)
    }

    pub fn forward(&mut self, cx: &mut Context, session: SessionId, request: Request) {
        let mut owner = None;
        match request {
            Request::Begin(_) => {
                owner = Some(describe(cx, session));
                self.sessions.insert(session);
            }
            Request::Commit(Commit { txn, .. }) | Request::Cancel(Cancel { txn }) => {
                self.owned.remove(&(session, txn));
            }
            _ => {}
        }
        self.asked.extend(Asked::by(&request).map(|(tag, it)| ((session, tag), it)));
        let request = Some(RequestFrame { request: Some(request) });
        self.send(cx, OwnerRequest { connection: session.0, request, owner });
    }

    /// `is_lost` tells the transactions that an owner still has from earlier channels.
    pub fn take(
        &mut self,
        cx: &mut Context,
        message: Forwarded,
        is_lost: impl Fn((SessionId, TxnId)) -> bool,
    ) -> Taken {
        let told = match self.channel.take(cx.now, message) {
            Arrival::Next(content) => OwnerNotice::decode(&*content).ok(),
            Arrival::Nothing => return Taken::Fine,
            Arrival::Last => None,
        };
        let told = told.and_then(|it| Some((SessionId(it.connection), it.notice.notice?)));
        let Some((session, notice)) = told else { return Taken::Last };
        if !self.sessions.contains(&session) {
            return Taken::Fine;
        }
        // A plan that has aborted shows an id that is not proved.
        if let Notice::Begun(it) = &notice
            && (is_lost((session, it.txn)) || self.is_owner(session, it.txn))
        {
            return Taken::Last;
        }
        let mut taken = Taken::Fine;
        match (notice.tag().and_then(|tag| self.asked.remove(&(session, tag))), &notice) {
            (Some(Asked::Begin), Notice::Begun(it)) => _ = self.owned.insert((session, it.txn)),
            (Some(Asked::Begin), Notice::Finished(Finished { abort: Some(abort), .. }))
                if abort.reason() == Reason::Failure =>
            {
                let is_draining = *abort == Abort::draining(self.channel.peer);
                taken = if is_draining { Taken::Draining } else { Taken::Closed };
            }
            (Some(Asked::Commit(txn)), Notice::Refused(_)) => _ = self.owned.insert((session, txn)),
            (Some(_), _) | (None, Notice::PlanReport(_)) => {}
            (None, _) => return Taken::Last,
        }
        self.used_at = cx.now;
        cx.notify(session, notice);
        taken
    }

    pub fn handle_disconnected(&mut self, cx: &mut Context, session: SessionId) {
        if self.sessions.remove(&session) {
            self.owned.extract_if(by_session::txns_of(session), |_| true).for_each(drop);
            self.asked.extract_if(by_session::numbers_of(session), |_, _| true).for_each(drop);
            self.send(cx, OwnerRequest { connection: session.0, request: None, owner: None });
        }
    }

    /// See [`Channel::keep_alive`].
    pub fn keep_alive(&mut self, cx: &mut Context) -> bool {
        self.channel.keep_alive(cx)
    }

    pub fn is_busy(&self) -> bool {
        !self.owned.is_empty() || !self.asked.is_empty()
    }

    pub fn is_unused(&self, now: Time) -> bool {
        !self.is_busy() && now.since(self.used_at) >= LINGER
    }

    /// Gives what was under way.
    pub fn close(self, out: &mut Outbox) -> (Owned, Questions) {
        self.channel.close(out);
        (self.owned, self.asked)
    }

    fn send(&mut self, cx: &mut Context, request: OwnerRequest) {
        self.used_at = cx.now;
        self.channel.send(cx, request.encode_to_vec().into());
    }
}

fn describe(cx: &Context, session: SessionId) -> RemoteOwner {
    let client = cx.rights.client(session);
    RemoteOwner {
        uid: cx.user(session),
        identity: client.map(|it| (*it.identity).clone()),
        is_reader: client.is_some_and(|it| it.is_reader),
        is_limited: client.is_some_and(|it| it.is_limited).then_some(true),
    }
}
