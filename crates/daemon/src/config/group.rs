//! The members of a group of this machine. Other hosts send only their users' names.

use std::collections::{BTreeMap, BTreeSet};

use nix::errno::Errno;

/// Each takes a look-up.
const MEMBERS_MAX: usize = 256;

#[derive(Clone, Debug)]
pub(super) struct Group {
    pub gid: u32,
    /// All that its entry lists. That leaves out those whose primary group it is.
    listed: BTreeSet<String>,
    /// Those that were looked up, by number. There may be others.
    pub known: BTreeMap<u32, Member>,
}

#[derive(Clone, Debug)]
pub(super) struct Member {
    pub name: String,
    pub primary_gid: u32,
}

impl Group {
    /// One that was given by its number, so that only the kernel tells its members.
    pub fn numbered(gid: u32) -> Self {
        Self { gid, listed: BTreeSet::new(), known: BTreeMap::new() }
    }

    pub fn look_up(name: &str) -> nix::Result<Option<Self>> {
        let Some(entry) = nix::unistd::Group::from_name(name)? else { return Ok(None) };
        // A user directory may not list its users, so only the local ones are searched.
        let passwd = std::fs::read("/etc/passwd").unwrap_or_default();
        let ids = |name: &str| match nix::unistd::User::from_name(name) {
            Err(Errno::ENOENT | Errno::ESRCH) => Ok(None),
            user => Ok(user?.map(|it| (it.uid.as_raw(), it.gid.as_raw()))),
        };
        let passwd = String::from_utf8_lossy(&passwd);
        Self::of((&entry.name, entry.gid.as_raw(), &entry.mem), &passwd, ids).map(Some)
    }

    /// `ids` gives a user's number and primary group.
    pub fn of(
        (name, gid, listed): (&str, u32, &[String]),
        passwd: &str,
        ids: impl Fn(&str) -> nix::Result<Option<(u32, u32)>>,
    ) -> nix::Result<Self> {
        let mut group = Self { listed: listed.iter().cloned().collect(), ..Self::numbered(gid) };
        let local = passwd.lines().filter_map(|line| {
            let mut fields = line.split(':');
            fields.next().filter(|_| fields.nth(2).and_then(|it| it.parse().ok()) == Some(gid))
        });
        // A user's own group has the same name.
        let candidates = [name].into_iter().chain(listed.iter().map(String::as_str)).chain(local);
        for name in candidates.take(MEMBERS_MAX) {
            let Some((uid, primary_gid)) = ids(name)? else { continue };
            let member = Member { name: name.into(), primary_gid };
            if group.has(&member) {
                group.known.insert(uid, member);
            }
        }
        Ok(group)
    }

    /// This is exact, however large the group is.
    pub fn has(&self, user: &Member) -> bool {
        user.primary_gid == self.gid || self.listed.contains(&user.name)
    }
}
