//! Lets a server tell one that has stopped, on any host, that it has been followed.
//!
//! State that is kept outside the log, as in a database, can pass from one server to another. If it then goes
//! back to before that, only the first server's own log can tell it that it has missed something. So the
//! successor has that log *marked* before it serves. A mark is an empty and aborted record, which a server that
//! does not look for it passes over.

use std::collections::BTreeMap;

use amalgam_wire::{
    HostId, Lsn, Predecessor, TxnId,
    local::{Follow, Followed},
    peer::{Mark, Marked},
    plain_name,
    record::{Data, Pledge},
};

use super::{Duty, ServerId};
use crate::{
    SessionId, State,
    context::{Awaiting, Context},
    replica::Ticket,
    txn::Table,
};

/// Any more are told to ask again.
const MARKINGS_MAX: usize = 64;

pub(crate) struct Succession {
    /// Starts at random, so that an answer to an earlier run finds nobody.
    last_id: u64,
    /// What each server of this host has asked of another.
    questions: BTreeMap<SessionId, Question>,
    markings: Awaiting<Marking>,
    /// The last mark that this run has written for each server. The ledger may not show it yet.
    marks: BTreeMap<ServerId, Lsn>,
}

struct Question {
    host: HostId,
    id: u64,
    tag: u64,
}

/// It takes two forces. After the first the ledger has all that the servers wrote, and after the second the marks.
struct Marking {
    asker: HostId,
    id: u64,
    /// Those whose marks are yet to be written. They are kept closed, so their logs do not grow.
    unmarked: Vec<ServerId>,
}

impl Succession {
    pub fn new(seed: u64) -> Self {
        let (questions, markings, marks) = Default::default();
        Self { last_id: seed, questions, markings, marks }
    }

    pub fn ask(&mut self, cx: &mut Context, session: SessionId, follow: Follow) {
        let Follow { tag, host, name } = follow;
        let Some(server) = cx.servers.of(session).filter(|&it| !cx.servers[it].name.is_empty())
        else {
            return cx.refuse(session, tag, "only a server can follow another");
        };
        if let Some(earlier) = self.questions.remove(&session) {
            answer(cx, session, earlier.tag, Predecessor::Unreached);
        }
        match cx.config.placement.state(host) {
            None => answer(cx, session, tag, Predecessor::Unknown),
            Some(State::Removed) => answer(cx, session, tag, Predecessor::Told),
            Some(_) => {
                self.last_id = self.last_id.wrapping_add(1);
                self.questions.insert(session, Question { host, id: self.last_id, tag });
                let except = (host == cx.config.host).then(|| cx.servers[server].name.clone());
                cx.send(host, Mark { id: self.last_id, name, except });
            }
        }
    }

    pub fn handle_marked(&mut self, cx: &mut Context, from: HostId, marked: Marked) {
        let is_its = |_: &_, it: &mut Question| (it.host, it.id) == (from, marked.id);
        for (session, question) in self.questions.extract_if(.., is_its) {
            answer(cx, session, question.tag, marked.predecessor());
        }
    }

    pub fn handle_link_lost(&mut self, cx: &mut Context, peer: HostId) {
        for (session, question) in self.questions.extract_if(.., |_, it| it.host == peer) {
            answer(cx, session, question.tag, Predecessor::Unreached);
        }
    }

    pub fn handle_disconnected(&mut self, session: SessionId) {
        self.questions.remove(&session);
    }

    pub fn handle_mark(&mut self, cx: &mut Context, txns: &Table, from: HostId, mark: Mark) {
        let Mark { id, name, except } = mark;
        let reply = |it: Predecessor| Marked { id, predecessor: it.into() };
        if !txns.has_opened() || self.markings.len() >= MARKINGS_MAX {
            return cx.send(from, reply(Predecessor::Unreached));
        }
        // A server that uses the coordinator log keeps nothing outside, and other hosts may hold more of its records.
        let streams = cx.replicas.own_ledger().streams().iter();
        let streams = streams.filter(|(it, log)| plain_name(it) == name && !log.coordinator_log);
        let names = Vec::from_iter(streams.map(|(name, _)| name.clone()));
        if names.is_empty() {
            return cx.send(from, reply(Predecessor::Unknown));
        }
        let others = names.iter().filter(|&name| Some(name) != except.as_ref());
        let mut unmarked = Vec::from_iter(others.map(|name| cx.servers.intern(name)));
        unmarked.retain(|&it| cx.servers[it].duty == Duty::Plain && next_of(cx, it).is_some());
        if unmarked.iter().any(|&server| cx.servers[server].is_held()) {
            return cx.send(from, reply(Predecessor::Running));
        }
        unmarked.iter().for_each(|&server| cx.servers.keep_closed(server));
        // This changes nothing. But an old copy of this host, which may find nothing to mark, cannot force it.
        cx.replicas.write(Pledge { checksum: id as u32 }.into());
        self.markings.push(cx.replicas.force(), Marking { asker: from, id, unmarked });
    }

    pub fn handle_forced(&mut self, cx: &mut Context, done: Ticket) {
        while let Some(Marking { asker, id, unmarked }) = self.markings.pop_done(done) {
            if unmarked.is_empty() {
                cx.send(asker, Marked { id, predecessor: Predecessor::Told.into() });
                continue;
            }
            for server in unmarked {
                self.write_mark(cx, server, asker);
                cx.servers.let_open(server);
            }
            let marked = Marking { asker, id, unmarked: Vec::new() };
            self.markings.push(cx.replicas.force(), marked);
        }
    }

    /// A log that ends with a mark needs no second one.
    fn write_mark(&mut self, cx: &mut Context, id: ServerId, successor: HostId) {
        let Some(lsn) = next_of(cx, id) else { return };
        if self.marks.get(&id).is_some_and(|&last| lsn <= last + 1) {
            return;
        }
        self.marks.insert(id, lsn);
        let server = cx.servers[id].name.clone();
        let txn = Some(TxnId::none_at(successor));
        cx.replicas.write(Data { server, lsn, txn, void: true, ..Data::default() }.into());
    }
}

/// Where a server's log ends. Nothing if it has no records, as after its name was retired.
fn next_of(cx: &Context, server: ServerId) -> Option<Lsn> {
    let stream = cx.replicas.own_ledger().stream(&cx.servers[server].name)?;
    (stream.tail < stream.next).then_some(stream.next)
}

fn answer(cx: &mut Context, session: SessionId, tag: u64, predecessor: Predecessor) {
    cx.notify(session, Followed { tag, predecessor: predecessor.into() });
}
