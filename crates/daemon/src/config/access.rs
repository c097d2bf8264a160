//! The `[access]` table: which of this machine's users may do what.

use std::collections::BTreeMap;

use nix::{
    errno::Errno,
    unistd::{Group, User},
};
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
    /// With its name, if it was given by that.
    User(u32, Option<String>),
    /// With the names of its members, if it was given by name.
    Group(u32, BTreeMap<u32, String>),
    /// Matches nobody. A user who was deleted must not keep the daemon from starting.
    Unknown(String),
    /// The same, until the user directory answers.
    Unanswered(String, Errno),
}

impl From<String> for Who {
    fn from(text: String) -> Self {
        Self::after(look_up(&text), text)
    }
}

impl Who {
    fn after(lookup: nix::Result<Option<Self>>, text: String) -> Self {
        match lookup {
            Ok(Some(who)) => who,
            // Some libraries say "not found" in these ways.
            Ok(None) | Err(Errno::ENOENT | Errno::ESRCH) => Self::Unknown(text),
            Err(errno) => Self::Unanswered(text, errno),
        }
    }
}

fn look_up(text: &str) -> nix::Result<Option<Who>> {
    let name = text.strip_prefix('@').unwrap_or(text);
    Ok(match (name != text, name.parse()) {
        (false, Ok(uid)) => Some(Who::User(uid, None)),
        (false, Err(_)) => {
            User::from_name(name)?.map(|it| Who::User(it.uid.as_raw(), Some(it.name)))
        }
        (true, Ok(gid)) => Some(Who::Group(gid, BTreeMap::new())),
        (true, Err(_)) => match Group::from_name(name)? {
            Some(group) => Some(Who::Group(group.gid.as_raw(), members(group)?)),
            None => None,
        },
    })
}

/// A user's own group does not list that user, and has the same name.
fn members(group: Group) -> nix::Result<BTreeMap<u32, String>> {
    /// Each takes a look-up.
    const MEMBERS_MAX: usize = 256;
    let mut members = BTreeMap::new();
    for name in [group.name].into_iter().chain(group.mem).take(MEMBERS_MAX) {
        match User::from_name(&name) {
            Err(Errno::ENOENT | Errno::ESRCH) => {}
            user => members.extend(user?.map(|it| (it.uid.as_raw(), name))),
        }
    }
    Ok(members)
}

impl Identity {
    fn is_among(&self, list: &[Who]) -> bool {
        list.iter().any(|who| match who {
            Who::User(uid, _) => *uid == self.uid,
            Who::Group(gid, _) => self.groups.contains(gid),
            Who::Unknown(_) | Who::Unanswered(..) => false,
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

    /// What a user that may run transactions is called, if the policy shows that. The trusted count as one.
    pub fn name_of(&self, identity: &Identity) -> Option<&str> {
        if identity.is_trusted {
            return Some("root");
        }
        self.services.values().flatten().chain(&self.clients).find_map(|who| match who {
            Who::User(uid, name) if *uid == identity.uid => name.as_deref(),
            Who::Group(_, members) => members.get(&identity.uid).map(String::as_str),
            _ => None,
        })
    }

    /// Fails if the user directory has given no answer for some name.
    pub fn check_lookups(&self) -> anyhow::Result<()> {
        self.everybody().try_for_each(|who| match who {
            Who::Unanswered(name, errno) => anyhow::bail!("cannot look up {name}: {errno}"),
            _ => Ok(()),
        })
    }

    fn everybody(&self) -> impl Iterator<Item = &Who> {
        let lists = [&self.clients, &self.inspectors, &self.admins, &self.successors];
        lists.into_iter().chain(self.services.values()).flatten()
    }

    /// The users and groups that this machine does not have.
    pub fn unknown(&self) -> Vec<String> {
        self.everybody()
            .filter_map(|who| match who {
                Who::Unknown(name) => Some(name.clone()),
                _ => None,
            })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_user_directory_that_fails_does_not_make_a_user_unknown() {
        for (lookup, is_unknown) in [(Err(Errno::EIO), false), (Ok(None), true)] {
            let access =
                Access { clients: vec![Who::after(lookup, "web".into())], ..Access::default() };
            assert_eq!(access.check_lookups().is_ok(), is_unknown);
            assert_eq!(access.unknown() == ["web"], is_unknown);
        }
    }
}
