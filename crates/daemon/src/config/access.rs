//! The `[access]` table: which of this machine's users may do what.

use std::collections::{BTreeMap, BTreeSet};

use amalgam_core::rights::{Callers, Lists, TRUSTED, Users};
use nix::{errno::Errno, unistd::User};
use serde::{Deserialize, Deserializer, de};

use super::group::{Group, Member};
use crate::certificate::fingerprint;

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
    /// A command that had to make this config without the host's own has said so. Every server is closed meanwhile.
    calls_are_unknown: bool,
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
    /// With the entry as it is written.
    Group(Who, String),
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
            (Some(_), _) => Self::Group(text.clone().into(), text),
            (None, Ok(uid)) => Self::Users(Users::Numbered(uid, name_of_number(uid))),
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

impl Calls {
    fn resolve(&self) -> Callers {
        let groups = self.callers.iter().filter_map(Remote::group);
        let writers = Vec::from_iter(groups.flat_map(Who::members));
        let names = |who: &Who, may_write: bool| {
            // A group of readers may have members that are not known. None may write by way of another group.
            let restrained = writers.iter().copied().filter(|it| match who {
                _ if may_write => false,
                Who::Group(group) => group.has(it),
                Who::Unanswered(..) => true,
                Who::User(..) | Who::Unknown(_) => false,
            });
            who.members().chain(restrained).map(|it| it.name.clone()).collect()
        };
        let callers = self.callers.iter().map(|it| (it, true));
        let entries = callers.chain(self.readers.iter().map(|it| (it, false)));
        let entries = entries.map(|(remote, may_write)| match remote {
            Remote::Users(users) => (users.clone(), may_write),
            Remote::Group(who, _) => (Users::Group(names(who, may_write)), may_write),
        });
        Callers { entries: entries.collect(), digest: self.digest() }
    }

    /// Copies of services keep it, so it must stay the same in every release. The order of the entries does not count.
    fn digest(&self) -> u64 {
        let sorted = |list: &[Remote]| {
            Vec::from_iter(BTreeSet::from_iter(list.iter().map(Remote::as_written))).join(",")
        };
        fingerprint(format!("{}\n{}", sorted(&self.callers), sorted(&self.readers)).as_bytes())
    }
}

impl Remote {
    fn group(&self) -> Option<&Who> {
        if let Self::Group(who, _) = self { Some(who) } else { None }
    }

    fn as_written(&self) -> String {
        match self {
            Self::Users(Users::Named(text)) | Self::Group(_, text) => text.clone(),
            Self::Users(Users::Numbered(uid, _)) => uid.to_string(),
            Self::Users(Users::All | Users::Group(_)) => "*".into(),
        }
    }
}

/// Written `user` or `@group`, by name or by number.
#[derive(Clone, Debug, Deserialize)]
#[serde(from = "String")]
enum Who {
    /// With its name, if it has one.
    User(u32, Option<String>),
    Group(Group),
    /// Matches nobody. A user who was deleted must not keep the daemon from starting.
    Unknown(String),
    /// It gives no right until the user directory answers. Among readers, it may be anybody.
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

    fn members(&self) -> impl Iterator<Item = &Member> {
        let group = if let Self::Group(group) = self { Some(group) } else { None };
        group.into_iter().flat_map(|it| it.known.values())
    }
}

fn name_of_number(uid: u32) -> Option<String> {
    User::from_uid(uid.into()).ok().flatten().map(|it| it.name)
}

fn look_up(text: &str) -> nix::Result<Option<Who>> {
    let name = text.strip_prefix('@').unwrap_or(text);
    Ok(match (name != text, name.parse()) {
        (false, Ok(uid)) => Some(Who::User(uid, name_of_number(uid))),
        (false, Err(_)) => {
            User::from_name(name)?.map(|it| Who::User(it.uid.as_raw(), Some(it.name)))
        }
        (true, Ok(gid)) => Some(Who::Group(Group::numbered(gid))),
        (true, Err(_)) => Group::look_up(name)?.map(Who::Group),
    })
}

impl Identity {
    fn is_among(&self, list: &[Who]) -> bool {
        list.iter().any(|who| match who {
            Who::User(uid, _) => *uid == self.uid,
            Who::Group(group) => self.groups.contains(&group.gid),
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
                || identity.is_among(&self.readers),
            inspect: administer || identity.is_among(&self.inspectors),
            administer,
            follow: identity.is_trusted || serves && identity.is_among(&self.successors),
        }
    }

    pub fn is_reader(&self, identity: &Identity) -> bool {
        let is_unsure = self.readers.iter().any(|it| matches!(it, Who::Unanswered(..)));
        identity.is_among(&self.readers) || is_unsure && !identity.is_trusted
    }

    /// Who may call each server that is not open to all.
    pub fn callers(&self) -> Lists {
        let by_name = self.calls.iter().map(|(name, calls)| (name.clone(), calls.resolve()));
        Lists { by_name: by_name.collect(), are_unknown: self.calls_are_unknown }
    }

    /// A listed name is closed even to the trusted, so that a service run as root by mistake fails.
    pub fn may_hold(&self, identity: &Identity, name: &str) -> bool {
        self.services.get(name).map_or(identity.is_trusted, |holders| identity.is_among(holders))
    }

    /// What a user that may run transactions is called, if the policy shows that. The trusted count as one.
    pub fn name_of(&self, identity: &Identity) -> Option<&str> {
        if identity.is_trusted {
            return Some(TRUSTED);
        }
        let lists = self.services.values().chain([&self.clients, &self.readers]);
        lists.flatten().find_map(|who| match who {
            Who::User(uid, name) if *uid == identity.uid => name.as_deref(),
            Who::Group(group) => group.known.get(&identity.uid).map(|it| it.name.as_str()),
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

    /// `intern` and `clerk` are local, and have the primary groups 20 and 10. `remote` is like `intern`, but not local.
    fn group(name: &str, gid: u32, listed: &[&str]) -> Remote {
        let users = [("intern", 20), ("clerk", 10), ("remote", 20), ("temp", 99), ("staff", 99)];
        let ids = |name: &str| {
            Ok(users.iter().zip(0..).find(|it| it.0.0 == name).map(|it| (it.1, it.0.1)))
        };
        let listed = Vec::from_iter(listed.iter().map(|it| it.to_string()));
        let passwd = "intern:x:0:20::/:\nclerk:x:1:10::/:\n";
        Remote::Group(
            Who::Group(Group::of((name, gid, &listed), passwd, ids).unwrap()),
            format!("@{name}"),
        )
    }

    fn may_write(readers: Vec<Remote>, user: &str) -> Option<bool> {
        let callers = vec![group("staff", 10, &["intern", "remote", "temp"])];
        let who = amalgam_wire::Identity { user: user.into(), ..Default::default() };
        Calls { callers, readers }.resolve().may_write(&who, 0)
    }

    #[test]
    fn a_member_of_a_group_of_readers_does_not_write_by_way_of_another_group() {
        let temps = [&["somebody"; 300][..], &["temp"]].concat();
        let readers = vec![group("interns", 20, &[]), group("temps", 30, &temps)];
        for user in ["intern", "remote", "temp"] {
            assert_eq!(may_write(vec![], user), Some(true), "{user}");
            assert_eq!(may_write(readers.clone(), user), Some(false), "{user}");
        }
        assert_eq!(may_write(readers.clone(), "clerk"), Some(true), "by its primary group");
        assert_eq!(may_write(readers, "staff"), None, "it only has the group's name");
    }

    #[test]
    fn a_number_on_a_list_does_not_admit_another_user_who_has_it_on_another_host() {
        let callers = vec![Remote::Users(Users::Numbered(7, Some("web".into())))];
        let list = Calls { callers, readers: vec![] }.resolve();
        for (user, host, may) in
            [("web", 2, true), ("", 1, true), ("mallory", 2, false), ("", 2, false)]
        {
            let who = amalgam_wire::Identity { user: user.into(), uid: 7, host, server: None };
            assert_eq!(list.may_write(&who, 1).is_some(), may, "{who}");
        }
    }

    #[test]
    fn two_lists_are_the_same_if_they_have_the_same_entries() {
        let digest = |text| toml::from_str::<Calls>(text).unwrap().digest();
        assert_eq!(
            digest("callers = ['a', '7', 'a']"),
            digest("callers = ['7', 'a']\nreaders = []")
        );
        assert_ne!(digest("callers = ['a', 'b']"), digest("callers = ['a']\nreaders = ['b']"));
    }

    #[test]
    fn nobody_who_may_be_a_reader_writes_while_the_user_directory_fails() {
        let unanswered = Who::after(Err(Errno::EIO), "@audit".into());
        assert_eq!(
            may_write(vec![Remote::Group(unanswered.clone(), "@audit".into())], "clerk"),
            Some(false)
        );

        let clients = vec![Who::Group(Group::numbered(10))];
        let access = Access { clients, readers: vec![unanswered], ..Access::default() };
        let client = Identity { pid: 1, uid: 7, groups: vec![10], is_trusted: false };
        assert!(access.rights(&client).transact && access.is_reader(&client));
        assert!(!access.is_reader(&Identity { is_trusted: true, ..client.clone() }));
        assert_eq!(access.rights(&Identity { groups: vec![], ..client }), Rights::default());
    }
}
