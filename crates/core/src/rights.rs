//! Who is behind each session of this host, and who may call each of its servers.
//!
//! A caller's daemon says who calls, and the server's daemon decides. See `journal/who-may-call.md`.

use std::{collections::BTreeMap, sync::Arc};

use amalgam_wire::{
    Abort, Identity, Reason, STORE_REQUEST_PREFIX, Style,
    store::{StoreRequest, store_request::Kind},
};
use prost::Message;
use rustc_hash::FxHashMap;

use crate::{
    Config, SessionId,
    context::TxnContext,
    servers::{Duty, Server},
};

/// A local process, as the driver has seen it.
#[derive(Clone)]
pub struct Client {
    /// It has no `server`.
    pub identity: Arc<Identity>,
    /// All its calls are read-only, whatever their servers' hosts allow.
    pub is_reader: bool,
    /// The limits for a user apply to it, also on [another birth host](crate::shares).
    pub is_limited: bool,
}

/// Who may call one server. Nobody else may, but for the server's own user on its own host.
#[derive(Clone, Debug, Default)]
pub struct Callers {
    /// Whether each may write. Of those that match a caller, the narrowest counts, and of equals the stricter.
    pub entries: Vec<(Users, bool)>,
}

/// Some users of any host.
#[derive(Clone, Debug)]
pub enum Users {
    /// The one with this name.
    Named(String),
    /// The one with this number.
    Numbered(u32),
    /// Those with these names.
    Group(Vec<String>),
    /// All whose hosts say who they are.
    All,
}

impl Users {
    /// If they include this one: how wide they are.
    fn width_around(&self, who: &Identity) -> Option<u8> {
        let is_called = |name: &String| !name.is_empty() && *name == who.user;
        match self {
            Self::Named(name) => is_called(name).then_some(0),
            Self::Numbered(uid) => (*uid == who.uid).then_some(0),
            Self::Group(names) => names.iter().any(is_called).then_some(1),
            Self::All => Some(2),
        }
    }
}

impl Callers {
    /// None if it may not call at all.
    pub fn may_write(&self, who: &Identity) -> Option<bool> {
        let matches = self.entries.iter();
        let matches =
            matches.filter_map(|(users, writes)| Some((users.width_around(who)?, *writes)));
        matches.min().map(|(_, writes)| writes)
    }
}

#[derive(Default)]
pub(crate) struct Rights {
    clients: FxHashMap<SessionId, Client>,
    /// By the name of a server, or of its service. One that has no entry is open to all.
    pub callers: BTreeMap<String, Callers>,
}

impl Rights {
    pub fn note(&mut self, session: SessionId, client: Client) {
        self.clients.insert(session, client);
    }

    pub fn forget(&mut self, session: SessionId) {
        self.clients.remove(&session);
    }

    pub fn client(&self, session: SessionId) -> Option<&Client> {
        self.clients.get(&session.connection())
    }

    /// Who may call this server, with the name under which they are listed.
    pub fn callers_of(&self, config: &Config, server: &str) -> Option<(&String, &Callers)> {
        if self.callers.is_empty() || server.is_empty() {
            return None;
        }
        self.callers.get_key_value(server).or_else(|| {
            self.callers.get_key_value(&config.placement.service_at(config.host, server)?.name)
        })
    }

    /// Says whether a call is read-only, as it may already be, or why it must not reach the server.
    pub fn judge(
        &self,
        cx: &TxnContext,
        server: &Server,
        (caller, is_read_only): (Option<&Identity>, bool),
        payload: &[u8],
    ) -> Result<bool, Abort> {
        let (name, host) = (&server.name, cx.config.host);
        let veto = |why: String| Err(Abort::new(Reason::Vetoed, why));
        let may_write = match (self.callers_of(cx.config, name), caller) {
            (None, _) if server.duty == Duty::Plain => true,
            (None, _) => match cx.log.ledger().copy(name).and_then(|it| it.callers_listed_on) {
                Some(other) if other != host => {
                    return veto(format!(
                        "{name:?} has moved from host {other}, which lists its callers, to host {host}, \
                         which does not: copy [access.calls.{name}] there, and reload"
                    ));
                }
                _ => true,
            },
            (Some(_), None) => {
                return veto(format!(
                    "{name:?} on host {host} lists its callers, and this call does not say whose it is: \
                     upgrade the caller's host"
                ));
            }
            (Some(_), Some(who)) if self.is_own(server, who) || is_for_admins(server, payload) => {
                true
            }
            (Some((listed, callers)), Some(who)) => match callers.may_write(who) {
                Some(may_write) => may_write,
                None => {
                    return veto(format!(
                        "{who} may not call {name:?}: see [access.calls.{listed}] on host {host}"
                    ));
                }
            },
        };
        let is_read_only = is_read_only || !may_write;
        if is_read_only && !server.heeds_read_only && server.style != Style::Stateless {
            return veto(format!(
                "the caller may only read, and {name:?} on host {host} does not heed that: build a store \
                 with this release's SDK, or set `heeds_read_only` in a server of your own"
            ));
        }
        Ok(is_read_only)
    }

    fn is_own(&self, server: &Server, who: &Identity) -> bool {
        let own = server.ready().and_then(|it| self.client(it));
        own.is_some_and(|it| (it.identity.host, it.identity.uid) == (who.host, who.uid))
    }
}

/// The caller's daemon lets only admins and the store's own user make such a request. Any server but a store
/// would pass it to its handler.
fn is_for_admins(server: &Server, payload: &[u8]) -> bool {
    let request = payload.strip_prefix(STORE_REQUEST_PREFIX).filter(|_| server.gives_snapshots);
    let StoreRequest { kind, user } =
        request.and_then(|it| StoreRequest::decode(it).ok()).unwrap_or_default();
    match kind {
        Some(Kind::Fetch(_) | Kind::Acknowledge(_) | Kind::Read(_)) => true,
        // Anybody may open a snapshot, but only theirs name a user.
        Some(Kind::Pause(_) | Kind::Resume(_)) => user.is_some(),
        _ => false,
    }
}
