//! Who is behind each session of this host, and who may call each of its servers.
//!
//! A caller's daemon says who calls, and the server's daemon decides. See `journal/who-may-call.md`.

use std::{collections::BTreeMap, sync::Arc};

use amalgam_wire::{
    Abort, HostId, Identity, Reason, STORE_REQUEST_PREFIX, Style,
    record::ServiceCopy,
    store::{StoreRequest, store_request::Kind},
};
use prost::Message;
use rustc_hash::FxHashMap;

use crate::{
    Config, SessionId,
    context::TxnContext,
    servers::{Duty, Server},
};

/// What root and the daemon's user are called, on every host.
pub const TRUSTED: &str = "root";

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
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Callers {
    /// Whether each may write. Of those that match a caller, the narrowest counts, and of equals the stricter.
    pub entries: Vec<(Users, bool)>,
    /// The same on all hosts whose configs have the same entries.
    pub digest: u64,
}

/// What a host's config says of who may call its servers.
#[derive(Clone, Debug, Default)]
pub struct Lists {
    /// By the name of a server, or of its service. One that has no entry is open to all.
    pub by_name: BTreeMap<String, Callers>,
    /// The config was made without knowing the host's own, so any list may be missing.
    pub are_unknown: bool,
}

/// Some users of any host.
#[derive(Clone, Debug, PartialEq)]
pub enum Users {
    /// The one with this name.
    Named(String),
    /// The one with this number, and with the name that it has on this machine, if any. Another machine may have given
    /// the number to somebody else.
    Numbered(u32, Option<String>),
    /// Those with these names.
    Group(Vec<String>),
    /// All whose hosts say who they are.
    All,
}

impl Users {
    /// If they include this one: how wide they are.
    fn width_around(&self, who: &Identity, host: HostId) -> Option<u8> {
        let is_called = |name: &String| !name.is_empty() && *name == who.user;
        match self {
            Self::Named(name) => is_called(name).then_some(0),
            Self::Numbered(uid, name) => {
                let is_alike =
                    who.host == host || who.user == TRUSTED || name.as_ref().is_none_or(is_called);
                (*uid == who.uid && is_alike).then_some(0)
            }
            Self::Group(names) => names.iter().any(is_called).then_some(1),
            Self::All => Some(2),
        }
    }
}

impl Callers {
    /// By the list of this host. None if it may not call at all.
    pub fn may_write(&self, who: &Identity, host: HostId) -> Option<bool> {
        let matches = self.entries.iter();
        let matches =
            matches.filter_map(|(users, writes)| Some((users.width_around(who, host)?, *writes)));
        matches.min().map(|(_, writes)| writes)
    }
}

impl Lists {
    /// Fails if the server and its service each have a list, and those differ.
    pub fn check_names(&self, server: &str, service: &str) -> Result<(), String> {
        match self.by_name.get(server).zip(self.by_name.get(service)) {
            Some((one, other)) if one.digest != other.digest => Err(format!(
                "[access.calls.{server}] and [access.calls.{service}] are two lists for one service: \
                 delete one, and reload"
            )),
            _ => Ok(()),
        }
    }

    /// The list of this server, with the name under which it stands.
    pub(crate) fn of(&self, config: &Config, server: &str) -> Option<(&String, &Callers)> {
        if self.by_name.is_empty() || server.is_empty() {
            return None;
        }
        self.by_name.get_key_value(server).or_else(|| {
            self.by_name.get_key_value(&config.placement.service_at(config.host, server)?.name)
        })
    }

    /// Why this host must veto every call to the server, if it serves this copy of it. Calls, failover and the
    /// operator's commands all go by this.
    pub(crate) fn closure(
        &self,
        config: &Config,
        server: &str,
        copy: Option<&ServiceCopy>,
    ) -> Option<String> {
        let host = config.host;
        if self.are_unknown && !server.is_empty() {
            return Some(format!(
                "the config of host {host} was lost, and may have listed the callers of {server:?}: put its \
                 [access.calls] right, delete access.calls_are_unknown, and reload"
            ));
        }
        if self.by_name.len() > 1
            && let Some(service) = config.placement.service_at(host, server)
            && let Err(why) = self.check_names(server, &service.name)
        {
            return Some(format!("on host {host}, {why}"));
        }
        let other = copy?.callers_listed_on.filter(|&it| it != host)?;
        match self.of(config, server) {
            None => Some(format!(
                "host {other} has served {server:?} with a list of callers, and host {host} has none: \
                 copy [access.calls.{server}] there, and reload"
            )),
            Some((name, own)) => (copy?.callers_digest? != own.digest).then(|| {
                format!(
                    "host {other} has served {server:?} with other callers than host {host} lists: \
                     make [access.calls.{name}] the same on both, and reload"
                )
            }),
        }
    }
}

#[derive(Default)]
pub(crate) struct Rights {
    clients: FxHashMap<SessionId, Client>,
    pub lists: Lists,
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
        let copy = (server.duty != Duty::Plain).then(|| cx.log.ledger().copy(name)).flatten();
        if let Some(why) = self.lists.closure(cx.config, name, copy) {
            return veto(why);
        }
        let may_write = match (self.lists.of(cx.config, name), caller) {
            (None, _) => true,
            (Some(_), None) => {
                return veto(format!(
                    "{name:?} on host {host} lists its callers, and this call does not say whose it is: \
                     upgrade the caller's host"
                ));
            }
            (Some(_), Some(who)) if self.is_own(server, who) || is_for_admins(server, payload) => {
                true
            }
            (Some((listed, callers)), Some(who)) => match callers.may_write(who, host) {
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
