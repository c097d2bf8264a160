//! The birth host's half: a session for each remote owner, which makes its requests and takes its notices.

use std::collections::{BTreeMap, VecDeque};

use amalgam_wire::{
    HostId, Secret,
    local::{Notice, NoticeFrame, Request},
    peer::{Forwarded, OwnerNotice, OwnerRequest, RemoteOwner},
};
use prost::Message;
use rustc_hash::FxHashMap;

use super::channel::{Arrival, Channel, TICK};
use crate::{SessionId, Time, context::Context, shares::Shares};

/// A channel, by its owners' host and its id.
type Key = (HostId, u64);

#[derive(Default)]
pub(crate) struct StandIns {
    /// Each with its stand-ins, by the numbers of their owners' connections.
    channels: BTreeMap<Key, (Channel, BTreeMap<u64, SessionId>)>,
    owners: FxHashMap<SessionId, (Key, u64)>,
    sessions_made: u64,
    visits: VecDeque<(SessionId, Visit)>,
    tick_at: Time,
    pub shares: Shares,
}

/// What a stand-in does.
pub(crate) enum Visit {
    /// A request to begin says whose it is.
    Ask(Box<Request>, Option<RemoteOwner>),
    Leave,
}

impl StandIns {
    pub fn handle_message(&mut self, cx: &mut Context, from: HostId, message: Forwarded) {
        let key = (from, message.channel);
        if message.sent.is_some_and(|it| it.count == 1) {
            let new = || (Channel::new(cx.now, from, key.1, false), BTreeMap::new());
            self.channels.entry(key).or_insert_with(new);
        }
        let Some((channel, sessions)) = self.channels.get_mut(&key) else {
            return Channel::disown(&mut cx.out, from, &message);
        };
        let said = match channel.take(cx.now, message) {
            Arrival::Next(content) => OwnerRequest::decode(&*content).ok(),
            Arrival::Nothing => return,
            Arrival::Last => None,
        };
        let Some(OwnerRequest { connection, request, owner }) = said else {
            return self.close(cx, key);
        };
        match request.map(|it| it.request) {
            None => sessions.remove(&connection).into_iter().for_each(|it| self.dismiss(it)),
            Some(Some(request)) if is_of_an_owner(&request, owner.is_some()) => {
                let session = *sessions.entry(connection).or_insert_with(|| {
                    self.sessions_made += 1;
                    let session = SessionId::remote(from, self.sessions_made);
                    self.owners.insert(session, (key, connection));
                    session
                });
                self.visits.push_back((session, Visit::Ask(request.into(), owner)));
            }
            Some(_) => self.close(cx, key),
        }
    }

    /// Passes on what the host has told a stand-in.
    pub fn handle_notice(&mut self, cx: &mut Context, session: SessionId, notice: Notice) {
        let Some(&(key, connection)) = self.owners.get(&session) else { return };
        self.shares.settle(session, &notice);
        let (channel, _) = self.channels.get_mut(&key).expect("its owners go with it");
        let told = OwnerNotice { connection, notice: NoticeFrame { notice: Some(notice) } };
        channel.send(cx, told.encode_to_vec().into());
    }

    pub fn handle_link_lost(&mut self, cx: &mut Context, peer: HostId) {
        let lost = self.channels.range((peer, 0)..=(peer, u64::MAX)).map(|(&key, _)| key);
        Vec::from_iter(lost).into_iter().for_each(|key| self.close(cx, key));
    }

    pub fn flush(&mut self, cx: &mut Context) {
        if self.wake_at().is_some_and(|at| at <= cx.now) {
            self.tick_at = cx.now + TICK;
            let all = self.channels.iter_mut();
            let lost = all.filter_map(|(&key, (it, _))| (!it.keep_alive(cx)).then_some(key));
            Vec::from_iter(lost).into_iter().for_each(|key| self.close(cx, key));
        }
    }

    /// The connection that this session stands in for, or else the session itself.
    pub fn owner(&self, session: SessionId) -> SessionId {
        let remote = |&((host, _), connection): &(Key, u64)| SessionId::remote(host, connection);
        self.owners.get(&session).map_or(session, remote)
    }

    pub fn poll(&mut self) -> Option<(SessionId, Visit)> {
        self.visits.pop_front()
    }

    pub fn wake_at(&self) -> Option<Time> {
        (!self.channels.is_empty()).then_some(self.tick_at)
    }

    fn close(&mut self, cx: &mut Context, key: Key) {
        let Some((channel, sessions)) = self.channels.remove(&key) else { return };
        channel.close(&mut cx.out);
        sessions.into_values().for_each(|it| self.dismiss(it));
    }

    fn dismiss(&mut self, session: SessionId) {
        self.owners.remove(&session);
        if !planted!("remote-owner-is-never-lost") {
            self.visits.push_back((session, Visit::Leave));
        }
    }
}

/// A stand-in has passed no guard here, so it can ask for nothing else.
fn is_of_an_owner(request: &Request, says_whose: bool) -> bool {
    match request {
        Request::Begin(_) => says_whose,
        Request::Issue(it) => it.secret.len() == size_of::<Secret>(),
        Request::Call(_) | Request::Confirm(_) | Request::Recall(_) => true,
        Request::Commit(_) | Request::Cancel(_) => true,
        _ => false,
    }
}
