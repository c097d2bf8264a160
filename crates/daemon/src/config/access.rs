//! The `[access]` table: which of this machine's users may do what.

use std::collections::BTreeMap;

use nix::unistd::{Group, User};
use serde::Deserialize;

/// What the kernel says of the process at the other end of a connection.
#[derive(Clone, Debug)]
pub struct Identity {
    /// Zero if it is hidden from this namespace.
    pub pid: i32,
    pub uid: u32,
    pub groups: Vec<u32>,
    /// It is the daemon's own user or root, who could read the log's files anyway.
    pub is_trusted: bool,
}

/// Empty, it admits the trusted alone.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Access {
    clients: Vec<Who>,
    inspectors: Vec<Who>,
    admins: Vec<Who>,
    /// Their servers may follow those of any host, so neither a name nor an admin's rights here are enough.
    successors: Vec<Who>,
    /// There are no patterns and nobody is first to a name, so a log never changes hands by itself.
    services: BTreeMap<String, Vec<Who>>,
}

/// Written `user` or `@group`, by name or by number.
#[derive(Clone, Debug, Deserialize)]
#[serde(from = "String")]
enum Who {
    User(u32),
    Group(u32),
    /// Matches nobody. A user who was deleted must not keep the daemon from starting.
    Unknown(String),
}

impl From<String> for Who {
    fn from(text: String) -> Self {
        let found = match text.strip_prefix('@') {
            Some(name) => (name.parse().ok())
                .or_else(|| Some(Group::from_name(name).ok()??.gid.as_raw()))
                .map(Self::Group),
            None => (text.parse().ok())
                .or_else(|| Some(User::from_name(&text).ok()??.uid.as_raw()))
                .map(Self::User),
        };
        found.unwrap_or(Self::Unknown(text))
    }
}

impl Identity {
    fn is_among(&self, list: &[Who]) -> bool {
        list.iter().any(|who| match who {
            Who::User(uid) => *uid == self.uid,
            Who::Group(gid) => self.groups.contains(gid),
            Who::Unknown(_) => false,
        })
    }
}

/// What one connection may do, besides holding a name.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Rights {
    pub transact: bool,
    pub inspect: bool,
    pub administer: bool,
    pub follow: bool,
}

impl Access {
    pub fn rights(&self, identity: &Identity) -> Rights {
        let administer = identity.is_trusted || identity.is_among(&self.admins);
        let serves = self.services.values().any(|holders| identity.is_among(holders));
        Rights {
            transact: identity.is_trusted || serves || identity.is_among(&self.clients),
            inspect: administer || identity.is_among(&self.inspectors),
            administer,
            follow: identity.is_trusted || serves && identity.is_among(&self.successors),
        }
    }

    /// A listed name is closed even to the trusted, so that a service run as root by mistake fails.
    pub fn may_hold(&self, identity: &Identity, name: &str) -> bool {
        self.services.get(name).map_or(identity.is_trusted, |holders| identity.is_among(holders))
    }

    /// The users and groups that this machine does not have.
    pub fn unknown(&self) -> Vec<String> {
        let lists = [&self.clients, &self.inspectors, &self.admins, &self.successors];
        let all = lists.into_iter().chain(self.services.values()).flatten();
        all.filter_map(|who| match who {
            Who::Unknown(name) => Some(name.clone()),
            _ => None,
        })
        .collect()
    }
}
