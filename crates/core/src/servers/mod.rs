//! The servers of this host: who holds each recovery name, and whether it takes calls yet.

mod streams;

use amalgam_wire::{Style, local::End};
use rustc_hash::FxHashMap;

pub(crate) use self::streams::Streams;
use crate::{Outbox, SessionId};

const NAMES_MAX: usize = 4096;
const NAME_BYTES_MAX: usize = 128;

/// A recovery name. It stays the same when the server restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ServerId(usize);

pub(crate) struct Server {
    pub name: String,
    pub style: Style,
    presence: Presence,
}

enum Presence {
    Absent,
    /// Holds the name, and waits for the host to open.
    Claimed(SessionId),
    /// Knows what it is in doubt about. It hears those ends once it has taken their locks again.
    Recovering(SessionId, Vec<End>),
    Ready(SessionId),
}

#[derive(Default)]
pub(crate) struct Servers {
    servers: Vec<Server>,
    by_name: FxHashMap<String, ServerId>,
    by_session: FxHashMap<SessionId, ServerId>,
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
}

impl Servers {
    pub fn named(&self, name: &str) -> Option<ServerId> {
        self.by_name.get(name).copied()
    }

    pub fn of(&self, session: SessionId) -> Option<ServerId> {
        self.by_session.get(&session).copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Server> {
        self.servers.iter()
    }

    /// The id of a name, whether or not anybody holds it.
    pub fn intern(&mut self, name: &str) -> ServerId {
        self.named(name).unwrap_or_else(|| {
            let id = ServerId(self.servers.len());
            let (style, presence) = (Style::TwoPhase, Presence::Absent);
            self.servers.push(Server { name: name.into(), style, presence });
            self.by_name.insert(name.into(), id);
            id
        })
    }

    /// Gives a name to a session, or says why not.
    pub fn claim(&mut self, session: SessionId, name: &str, style: Style) -> Result<(), String> {
        if name.is_empty() || name.len() > NAME_BYTES_MAX {
            return Err(format!("a server's name has 1 to {NAME_BYTES_MAX} bytes"));
        }
        if self.of(session).is_some() {
            return Err("this connection is already a server".into());
        }
        if self.named(name).is_none() && self.servers.len() >= NAMES_MAX {
            return Err(format!("this host already has {NAMES_MAX} servers"));
        }
        let id = self.intern(name);
        let server = &mut self.servers[id.0];
        let Presence::Absent = server.presence else {
            return Err(format!("another process is already the server {name:?}"));
        };
        server.style = style;
        server.presence = Presence::Claimed(session);
        self.by_session.insert(session, id);
        Ok(())
    }

    pub fn start_recovery(&mut self, id: ServerId) {
        let presence = &mut self.servers[id.0].presence;
        if let Presence::Claimed(session) = *presence {
            *presence = Presence::Recovering(session, Vec::new());
        }
    }

    pub fn finish_recovery(&mut self, id: ServerId, out: &mut Outbox) {
        let presence = &mut self.servers[id.0].presence;
        if let Presence::Recovering(session, held) = presence {
            held.drain(..).for_each(|end| out.notify(*session, end));
            *presence = Presence::Ready(*session);
        }
    }

    /// Frees the name that a session held.
    pub fn release(&mut self, session: SessionId) -> Option<ServerId> {
        let id = self.by_session.remove(&session)?;
        self.servers[id.0].presence = Presence::Absent;
        Some(id)
    }

    /// Tells a server of an end. One that is away reads it from the log when it returns.
    pub fn tell(&mut self, id: ServerId, end: End, out: &mut Outbox) {
        match &mut self.servers[id.0].presence {
            Presence::Absent | Presence::Claimed(_) => {}
            Presence::Recovering(_, held) => held.push(end),
            Presence::Ready(session) => out.notify(*session, end),
        }
    }
}
