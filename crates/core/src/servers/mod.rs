//! The servers of this host: who holds each recovery name, and whether it takes calls yet.

mod bookmarks;
mod bulk;
mod heat;
mod previews;
mod quota;
mod streams;
mod succession;

use std::{collections::VecDeque, time::Duration};

use amalgam_wire::{
    HostId, Lsn, Style, TxnId, Vote,
    local::{Attach, End, Invoke, Notice, Reply},
};
use bytes::Bytes;
use rustc_hash::FxHashMap;

pub(crate) use self::{
    bulk::Bulk,
    heat::{Heat, is_refusal},
    streams::Streams,
    succession::Succession,
};
use crate::{Outbox, SessionId, Time, room};

const NAMES_MAX: usize = 4096;
/// What the calls that a server has yet to answer may cost it, in memory.
const UNANSWERED_BYTES_MAX: usize = 256 << 20;
/// Each user may have this much there even so, or enough others could keep it out.
const USER_BYTES_MIN: usize = 256 << 10;
/// A call's cost besides its payload. That allows 21,800 calls, whose waits a server can report
/// within its default limit even if each is for a lock of its own.
const CALL_OVERHEAD_BYTES: usize = 12 << 10;
/// How long an end that nobody is waiting for waits for a call to take it along.
const END_LINGER: Duration = Duration::from_millis(200);

/// Who began a transaction: its birth host, and the user there.
pub(crate) type User = (HostId, u32);

/// A recovery name. It stays the same when the server restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct ServerId(usize);

#[derive(Default)]
pub(crate) struct Server {
    pub name: String,
    pub style: Style,
    pub can_bequeath: bool,
    pub can_interrupt: bool,
    pub gives_snapshots: bool,
    pub coordinator_log: bool,
    pub marks_cuts: bool,
    /// It has opted in to [early locks](crate::txn).
    pub passes_locks: bool,
    pub heat: Heat,
    pub takes_previews: bool,
    pub takes_recalls: bool,
    takes_bookmarks: bool,
    /// The token that its present process has attached with.
    bookmark: Option<Bytes>,
    pub prepares_when_asked: bool,
    pub heeds_read_only: bool,
    pub duty: Duty,
    /// Its present process has waited for the name while another held it.
    pub was_spare: bool,
    /// Its present process has said that no handler takes its calls.
    pub is_unattended: bool,
    /// Its present process has been called, and so may have data in its memory.
    pub was_called: bool,
    /// It has voted for changes that are only there.
    pub has_volatile_data: bool,
    presence: Presence,
    /// When this host closed its process, unless one has become ready since.
    evicted_at: Option<Time>,
    /// For how many reasons it may not start again yet.
    closures: usize,
    ends_can_wait: bool,
    /// The calls that it has yet to answer, with the cost, the transaction and the user of each, and the sums of the costs.
    unanswered: FxHashMap<u64, (usize, TxnId, User)>,
    unanswered_bytes: usize,
    bytes_by_user: FxHashMap<User, usize>,
    /// How many its present process has answered, and how often it has read its records.
    pub steps: u64,
    /// Its present process has replayed the previews of all records before this one.
    pub previewed: Lsn,
    /// How many processes have let go of its name.
    pub exits: u64,
    /// The room on this host's own disk, if its last redo was refused for lack of that.
    pub cramped_at: Option<u64>,
    /// When its present process began to recover, and how long that took.
    pub started_at: Time,
    pub start_time: Duration,
    /// The ends that it has yet to hear.
    ends: Vec<End>,
    /// When it must hear them at the latest.
    ends_due: Time,
    /// The transactions whose aborts it must not hear of yet, and what it is to be told afterwards.
    pauses: Vec<TxnId>,
    unheard: Vec<Notice>,
}

/// What a server may do, if it belongs to a service that [fails over](crate::failover).
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum Duty {
    /// It belongs to none.
    #[default]
    Plain,
    /// It may not start, and its calls fail.
    Standby,
    /// It may not start, and its calls wait.
    Claiming,
    Serving,
    /// Only the transactions that have joined it may call.
    Draining,
}

#[derive(Clone, Copy, Default)]
enum Presence {
    #[default]
    Absent,
    /// Holds the name, and waits until it may start.
    Claimed(SessionId),
    /// Knows what it is in doubt about. It hears those ends once it has taken their locks again.
    Recovering(SessionId),
    Ready(SessionId),
}

#[derive(Default)]
pub(crate) struct Servers {
    /// How much of the log each may take, if the driver limits that.
    pub log_bytes_max: Option<u64>,
    /// The same on the host that last served each named service, by server.
    pub log_bytes_max_elsewhere: FxHashMap<String, u64>,
    servers: Vec<Server>,
    by_name: FxHashMap<String, ServerId>,
    by_session: FxHashMap<SessionId, ServerId>,
    /// The places of guests that have gone.
    vacant: Vec<ServerId>,
    /// Those that were left with ends, in order of `ends_due`. Most have been called since.
    lingering: VecDeque<(Time, ServerId)>,
    /// The sessions that the host must close, and why.
    evicted: Vec<(SessionId, &'static str)>,
}

impl std::ops::Index<ServerId> for Servers {
    type Output = Server;

    fn index(&self, id: ServerId) -> &Server {
        &self.servers[id.0]
    }
}

impl Server {
    /// Its session, if it takes calls.
    pub fn ready(&self) -> Option<SessionId> {
        match self.presence {
            Presence::Ready(session) => Some(session),
            _ => None,
        }
    }

    pub fn is_held(&self) -> bool {
        !matches!(self.presence, Presence::Absent)
    }

    /// Whether its process may hold data that is in no log.
    pub fn may_have_state(&self) -> bool {
        self.was_called && self.style != Style::Stateless
    }

    /// Whether a process has begun to recover under its name.
    pub fn has_started(&self) -> bool {
        matches!(self.presence, Presence::Recovering(_) | Presence::Ready(_))
    }

    /// The transactions of the calls that it has yet to answer. None while it is kept from hearing of some.
    pub fn unanswered(&self) -> impl Iterator<Item = TxnId> {
        self.calling().filter(|_| self.pauses.is_empty())
    }

    /// The transactions with a call that its process has been given, and has not answered.
    pub fn calling(&self) -> impl Iterator<Item = TxnId> {
        self.unanswered.values().map(|&(_, txn, _)| txn)
    }

    pub fn has_room_for(&self, user: User, payload_bytes: usize) -> bool {
        let bytes = payload_bytes + CALL_OVERHEAD_BYTES;
        room::fits(bytes, self.unanswered_bytes, UNANSWERED_BYTES_MAX)
            || self.bytes_by_user.get(&user).unwrap_or(&0) + bytes <= USER_BYTES_MIN
    }

    pub fn is_closed(&self) -> bool {
        self.closures > 0 || matches!(self.duty, Duty::Standby | Duty::Claiming)
    }

    /// Whether a process is about to take calls here, so that they had better wait than fail. That is so while its
    /// service or its name is taken over, and after this host has told it to start again. The latter has `patience` to attach.
    pub fn is_expected(&self, now: Time, patience: Duration) -> bool {
        let is_restarting =
            self.evicted_at.is_some_and(|at| self.is_held() || now.since(at) < patience);
        match self.duty {
            _ if self.ready().is_some() => false,
            Duty::Plain => is_restarting || self.was_spare,
            Duty::Claiming | Duty::Serving => is_restarting || self.is_held(),
            Duty::Standby | Duty::Draining => false,
        }
    }

    fn hear_ends(&mut self, out: &mut Outbox) {
        if self.ready().is_some() {
            std::mem::take(&mut self.ends).into_iter().for_each(|end| self.hear(end.into(), out));
        }
    }

    /// Other transactions may still end during a pause, in their own order. Their locks must not wait for it.
    fn must_wait(&self, notice: &Notice) -> bool {
        let txn = match notice {
            _ if self.pauses.is_empty() => return false,
            Notice::End(it) => it.txn,
            Notice::Interrupt(it) => it.txn,
            _ => return true,
        };
        let is_about_it = |earlier: &Notice| match earlier {
            Notice::End(it) => it.txn == txn,
            Notice::Interrupt(it) => it.txn == txn,
            Notice::Invoke(it) => it.txn == txn,
            Notice::Prepare(it) => it.txn == txn,
            Notice::Bequeath(it) => it.txn == txn || it.heir == txn,
            _ => false,
        };
        self.pauses.contains(&txn) || self.unheard.iter().any(is_about_it)
    }

    fn hear(&mut self, notice: Notice, out: &mut Outbox) {
        match self.ready() {
            Some(_) if self.must_wait(&notice) => self.unheard.push(notice),
            Some(session) => out.notify(session, notice),
            None => {}
        }
    }
}

impl Servers {
    pub fn named(&self, name: &str) -> Option<ServerId> {
        self.by_name.get(name).copied()
    }

    pub fn of(&self, session: SessionId) -> Option<ServerId> {
        self.by_session.get(&session).copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Server> {
        self.servers.iter().filter(|server| !server.name.is_empty())
    }

    /// Those that may not start again yet, for the sake of some transaction.
    pub fn closed(&self) -> impl Iterator<Item = ServerId> {
        (0..self.servers.len()).map(ServerId).filter(|&id| self[id].closures > 0)
    }

    /// The id of a name, whether or not anybody holds it.
    pub fn intern(&mut self, name: &str) -> ServerId {
        self.named(name).unwrap_or_else(|| {
            let id = ServerId(self.servers.len());
            self.servers.push(Server { name: name.into(), ..Server::default() });
            self.by_name.insert(name.into(), id);
            id
        })
    }

    /// Gives a name to a session, or says why not.
    pub fn claim(&mut self, session: SessionId, attach: &Attach) -> Result<(), String> {
        let name = &attach.name;
        if name.is_empty() {
            return Err("a server's name cannot be empty".into());
        }
        if self.of(session).is_some() {
            return Err("this connection is already a server".into());
        }
        if self.named(name).is_none() && self.by_name.len() >= NAMES_MAX {
            return Err(format!("this host already has {NAMES_MAX} servers"));
        }
        let id = self.intern(name);
        let server = &mut self.servers[id.0];
        let Presence::Absent = server.presence else {
            return Err(format!("{} {name:?}", amalgam_wire::NAME_IS_HELD));
        };
        (server.style, server.ends_can_wait) = (attach.style(), attach.ends_can_wait());
        (server.can_bequeath, server.can_interrupt) =
            (attach.can_bequeath(), attach.can_interrupt());
        server.gives_snapshots = attach.gives_snapshots();
        server.coordinator_log = attach.coordinator_log() && server.style == Style::TwoPhase;
        (server.marks_cuts, server.takes_previews) = (attach.marks_cuts(), attach.takes_previews());
        server.takes_recalls = attach.takes_recalls();
        server.passes_locks =
            attach.passes_locks() && server.coordinator_log && server.can_interrupt;
        server.takes_bookmarks = attach.takes_bookmarks();
        server.bookmark = attach.bookmark.as_deref().map(Bytes::copy_from_slice);
        server.prepares_when_asked = attach.prepares_when_asked();
        server.heeds_read_only = attach.heeds_read_only();
        server.presence = Presence::Claimed(session);
        self.by_session.insert(session, id);
        Ok(())
    }

    /// Makes a session a stateless server with no name, which only tokens lead to.
    pub fn admit_guest(&mut self, session: SessionId) -> ServerId {
        let id = self.vacant.pop().unwrap_or_else(|| {
            self.servers.push(Server::default());
            ServerId(self.servers.len() - 1)
        });
        self.servers[id.0].presence = Presence::Ready(session);
        self.by_session.insert(session, id);
        id
    }

    /// A server that is away may not start again until as many calls of [`Self::let_open`] have followed.
    pub fn keep_closed(&mut self, id: ServerId) {
        self.servers[id.0].closures += 1;
    }

    pub fn let_open(&mut self, id: ServerId) {
        self.servers[id.0].closures -= 1;
    }

    pub fn set_duty(&mut self, id: ServerId, duty: Duty) {
        self.servers[id.0].duty = duty;
    }

    pub fn note_cramped(&mut self, id: ServerId, room: Option<u64>) {
        self.servers[id.0].cramped_at = room;
    }

    pub fn start_recovery(&mut self, now: Time, id: ServerId) {
        self.servers[id.0].started_at = now;
        let presence = &mut self.servers[id.0].presence;
        if let Presence::Claimed(session) = *presence {
            *presence = Presence::Recovering(session);
        }
    }

    pub fn finish_recovery(&mut self, now: Time, id: ServerId, out: &mut Outbox) {
        let server = &mut self.servers[id.0];
        if let Presence::Recovering(session) = server.presence {
            (server.presence, server.evicted_at) = (Presence::Ready(session), None);
            server.start_time = now.since(server.started_at);
            server.hear_ends(out);
        }
    }

    /// Frees the name that a session held.
    pub fn release(&mut self, session: SessionId) -> Option<ServerId> {
        let id = self.by_session.remove(&session)?;
        let server = &mut self.servers[id.0];
        let (name, closures) = (std::mem::take(&mut server.name), server.closures);
        let pauses = std::mem::take(&mut server.pauses);
        *server = Server {
            name,
            closures,
            pauses,
            duty: server.duty,
            evicted_at: server.evicted_at,
            exits: server.exits + 1,
            cramped_at: server.cramped_at,
            ..Server::default()
        };
        self.vacant.extend(server.name.is_empty().then_some(id));
        Some(id)
    }

    /// Calls a server that is ready. The call sees every commit that came before it.
    pub fn invoke(&mut self, id: ServerId, user: User, invoke: Invoke, out: &mut Outbox) {
        let server = &mut self.servers[id.0];
        if server.ready().is_none() {
            return;
        }
        let bytes = invoke.payload.len() + CALL_OVERHEAD_BYTES;
        server.unanswered.insert(invoke.call, (bytes, invoke.txn, user));
        *server.bytes_by_user.entry(user).or_default() += bytes;
        server.unanswered_bytes += bytes;
        server.was_called = true;
        if !planted!("call-overtakes-ends") {
            server.hear_ends(out);
        }
        server.hear(invoke.into(), out);
    }

    pub fn note_reply(&mut self, id: ServerId, call: u64) {
        let server = &mut self.servers[id.0];
        if let Some((bytes, _, user)) = server.unanswered.remove(&call) {
            server.unanswered_bytes -= bytes;
            let left = server.bytes_by_user.remove(&user).map(|it| it - bytes);
            server.bytes_by_user.extend(left.filter(|&it| it > 0).map(|it| (user, it)));
        }
        server.steps += 1;
    }

    pub fn note_heat(&mut self, id: ServerId, reply: &Reply) {
        self.servers[id.0].heat.note(reply);
    }

    pub fn note_scan(&mut self, session: SessionId) {
        if let Some(id) = self.of(session) {
            self.servers[id.0].steps += 1;
        }
    }

    pub fn note_unattended(&mut self, session: SessionId, is_unattended: bool) {
        if let Some(id) = self.of(session) {
            self.servers[id.0].is_unattended = is_unattended;
        }
    }

    pub fn note_was_spare(&mut self, session: SessionId) {
        if let Some(id) = self.of(session) {
            self.servers[id.0].was_spare = true;
        }
    }

    pub fn note_previewed(&mut self, session: SessionId, next: Lsn) {
        if let Some(id) = self.of(session) {
            self.servers[id.0].previewed = next;
        }
    }

    pub fn note_vote(&mut self, id: ServerId, vote: Vote) {
        self.servers[id.0].has_volatile_data |= vote == Vote::Volatile;
    }

    /// Tells a server of an end. One that is away reads it from the log when it returns.
    pub fn tell(&mut self, now: Time, id: ServerId, end: End, out: &mut Outbox) {
        let server = &mut self.servers[id.0];
        if let Presence::Absent | Presence::Claimed(_) = server.presence {
            return;
        }
        server.ends.push(end);
        if !server.unanswered.is_empty() || !server.ends_can_wait {
            server.hear_ends(out);
        } else if server.ends.len() == 1 {
            server.ends_due = now + END_LINGER;
            self.lingering.push_back((server.ends_due, id));
        }
    }

    /// Tells a server that is ready, without waiting for a call to take the notice along.
    pub fn notify(&mut self, id: ServerId, notice: impl Into<Notice>, out: &mut Outbox) {
        self.servers[id.0].hear(notice.into(), out);
    }

    /// Until [`Self::resume`], the server hears nothing of this transaction, and of others only how they end.
    pub fn pause(&mut self, id: ServerId, txn: TxnId) {
        self.servers[id.0].pauses.push(txn);
    }

    pub fn resume(&mut self, id: ServerId, txn: TxnId, out: &mut Outbox) {
        let server = &mut self.servers[id.0];
        if let Some(at) = server.pauses.iter().position(|&it| it == txn) {
            server.pauses.swap_remove(at);
        }
        std::mem::take(&mut server.unheard).into_iter().for_each(|it| server.hear(it, out));
    }

    /// The server must start again from its records, if it has read them. It hears nothing more.
    pub fn evict(&mut self, now: Time, id: ServerId, why: &'static str) {
        let server = &mut self.servers[id.0];
        if let Presence::Recovering(session) | Presence::Ready(session) = server.presence {
            (server.presence, server.evicted_at) = (Presence::Claimed(session), Some(now));
            self.evicted.push((session, why));
        }
    }

    pub fn poll_evicted(&mut self) -> Option<(SessionId, &'static str)> {
        self.evicted.pop()
    }

    pub fn flush(&mut self, now: Time, out: &mut Outbox) {
        while let Some(&(due, id)) = self.lingering.front() {
            let server = &mut self.servers[id.0];
            if server.ends_due == due && !server.ends.is_empty() {
                if now < due {
                    return;
                }
                server.hear_ends(out);
            }
            self.lingering.pop_front();
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.lingering.front().map(|&(due, _)| due)
    }
}
