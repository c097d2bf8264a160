//! The `[access]` table: which of this machine's users may do what.

use std::collections::BTreeMap;

use amalgam_core::rights::{Callers, Users};
use nix::{
    errno::Errno,
    unistd::{Group, User},
};
use serde::{Deserialize, Deserializer, de};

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
    /// Clients whose calls never write, whatever else is said of them.
    readers: Vec<Who>,
    inspectors: Vec<Who>,
    admins: Vec<Who>,
    /// Their servers may follow those of any host, so neither a name nor an admin's rights here are enough.
    successors: Vec<Who>,
    /// There are no patterns and nobody is first to a name, so a log never changes hands by itself.
    services: BTreeMap<String, Vec<Who>>,
    /// By the name of a server of this host, or of its service.
    calls: BTreeMap<String, Calls>,
}

/// Who may call a server, from any host.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Calls {
    #[serde(deserialize_with = "without_wildcard")]
    callers: Vec<Remote>,
    readers: Vec<Remote>,
}

/// Its users need not exist on this machine. A group must, since its members are looked up here.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
enum Remote {
    Users(Users),
    Group(Who),
}

impl TryFrom<String> for Remote {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let is_odd = |it: char| it.is_whitespace() || it.is_control() || ",*".contains(it);
        Ok(match (text.strip_prefix('@'), text.parse()) {
            _ if text == "*" => Self::Users(Users::All),
            _ if text.is_empty() || text.contains(is_odd) => {
                return Err(format!("{text:?} is not one user or @group"));
            }
            (Some(group), _) if group.parse::<u32>().is_ok() => {
                return Err(format!("give {text} by its name, since other hosts send no groups"));
            }
            (Some(_), _) => Self::Group(text.into()),
            (None, Ok(uid)) => Self::Users(Users::Numbered(uid)),
            (None, Err(_)) => Self::Users(Users::Named(text)),
        })
    }
}

/// It would let a reader write whose host does not show its name.
fn without_wildcard<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Remote>, D::Error> {
    let list = Vec::<Remote>::deserialize(from)?;
    match list.iter().any(|it| matches!(it, Remote::Users(Users::All))) {
        true => Err(de::Error::custom("only `readers` may have \"*\": name those who may write")),
        false => Ok(list),
    }
}

impl Remote {
    fn users(&self) -> Users {
        match self {
            Self::Users(users) => users.clone(),
            Self::Group(Who::Group(_, members)) => {
                Users::Group(members.values().cloned().collect())
            }
            Self::Group(_) => Users::Group(Vec::new()),
        }
    }

    fn group(&self) -> Option<&Who> {
        if let Self::Group(who) = self { Some(who) } else { None }
    }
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
            transact: identity.is_trusted
                || serves
                || identity.is_among(&self.clients)
                || self.is_reader(identity),
            inspect: administer || identity.is_among(&self.inspectors),
            administer,
            follow: identity.is_trusted || serves && identity.is_among(&self.successors),
        }
    }

    pub fn is_reader(&self, identity: &Identity) -> bool {
        identity.is_among(&self.readers)
    }

    /// Who may call each server that is not open to all.
    pub fn callers(&self) -> BTreeMap<String, Callers> {
        let callers = |Calls { callers, readers }: &Calls| {
            let callers = callers.iter().map(|it| (it.users(), true));
            Callers {
                entries: callers.chain(readers.iter().map(|it| (it.users(), false))).collect(),
            }
        };
        self.calls.iter().map(|(name, calls)| (name.clone(), callers(calls))).collect()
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
        let lists = self.services.values().chain([&self.clients, &self.readers]);
        lists.flatten().find_map(|who| match who {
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
        let lists =
            [&self.clients, &self.readers, &self.inspectors, &self.admins, &self.successors];
        let remote = self.calls.values().flat_map(|it| it.callers.iter().chain(&it.readers));
        let local = lists.into_iter().chain(self.services.values()).flatten();
        local.chain(remote.filter_map(Remote::group))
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
