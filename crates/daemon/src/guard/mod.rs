//! Stands between the processes of this host and its core, and does no I/O. It lets pass what the
//! [policy](crate::config::Access) allows a process, for as long as the process keeps within its
//! [limits](crate::config::Limits). The core's own bounds are for a whole host, and hit whoever
//! comes next; these are lower, and hit whoever took too much. `docs/reference.md` lists them.

mod account;
mod built_in;
#[cfg(test)]
mod fuzz;
mod judge;
mod remote;
mod shortage;
#[cfg(test)]
mod tests;
mod turns;

use std::collections::{BTreeSet, hash_map::Entry};

use amalgam_core::{Placement, deadlock::Entries, rights, shares::UserId};
use amalgam_wire::local::Notice;
use rustc_hash::FxHashMap;

use self::account::{Account, User};
pub use self::{judge::Ruling, shortage::Shortage};
use crate::config::{Access, Amounts, Identity, Limits, Resource, Rights};

pub struct Guard {
    host: amalgam_wire::HostId,
    access: Access,
    limits: Limits,
    per_connection: Amounts,
    per_user: Amounts,
    transactions_max: usize,
    /// Only those that the policy has admitted, so strangers cannot make it grow.
    users: FxHashMap<u32, User>,
    /// Those of the owners on other hosts, of all users that have limits.
    remote_transactions: usize,
    /// The connections of each.
    processes: FxHashMap<i32, usize>,
    turn: u64,
    /// The servers of the services whose lists this host has left, by the map with so many changes.
    left: (BTreeSet<String>, Option<u64>),
}

/// One admitted connection.
pub struct Client {
    pub identity: Identity,
    rights: Rights,
    /// What its calls say of it, and whether they are read-only. Other hosts keep that for as long as a transaction lasts.
    shown: (Option<String>, bool),
    role: Role,
    account: Account,
    /// What it has written since the log was last seen to keep up.
    written_bytes: usize,
    /// Set once it has attached. A server's buffers are not on its account, since its callers fill them.
    server_buffer_bytes: Option<usize>,
}

impl Client {
    fn is_server(&self) -> bool {
        self.server_buffer_bytes.is_some()
    }
}

enum Role {
    Plain,
    /// A server, with its name.
    Holder(String),
    /// An admin that has seized a name, and may only drop its records.
    Seizer,
}

impl Guard {
    pub fn new(access: Access, limits: Limits, transactions_max: usize) -> Self {
        Self {
            per_connection: limits.per_connection(transactions_max),
            per_user: limits.per_user(transactions_max),
            users: FxHashMap::default(),
            remote_transactions: 0,
            processes: FxHashMap::default(),
            turn: 0,
            left: Default::default(),
            host: 0,
            access,
            limits,
            transactions_max,
        }
    }

    pub fn on_host(self, host: amalgam_wire::HostId) -> Self {
        Self { host, ..self }
    }

    /// Every client must be [reviewed](Self::review) next.
    pub fn reload(&mut self, access: Access, limits: Limits) {
        let old = std::mem::replace(self, Self::new(access, limits, self.transactions_max));
        (self.users, self.processes, self.turn) = (old.users, old.processes, old.turn);
        self.host = old.host;
    }

    /// Applies a new policy to a client. Fails if it has lost a right that it may be using.
    pub fn review(&self, client: &mut Client) -> Result<(), String> {
        let (had, has) = (client.rights, self.access.rights(&client.identity));
        client.rights = has;
        let (name, was_reader) = std::mem::replace(&mut client.shown, self.shown(&client.identity));
        let keeps_name = match &client.role {
            Role::Holder(name) => self.access.may_hold(&client.identity, name),
            Role::Seizer => has.administer,
            Role::Plain => true,
        };
        // Its next transaction gets the new terms. Those under way have the old ones, in tokens and on other hosts.
        let keeps_terms = has.administer >= had.administer
            && client.shown.1 <= was_reader
            && (name.is_none() || name == client.shown.0);
        let keeps_rights = has.transact >= had.transact && has != Rights::default();
        match keeps_name && keeps_rights && (keeps_terms || !client.account.is_transacting()) {
            true => Ok(()),
            false => Err(format!("user {} has lost the right to this", client.identity.uid)),
        }
    }

    fn shown(&self, identity: &Identity) -> (Option<String>, bool) {
        (self.access.name_of(identity).map(Into::into), self.access.is_reader(identity))
    }

    /// Learns which services may run on this host.
    pub fn note_map(&mut self, map: &Placement) {
        if self.left.1 != Some(map.changes()) {
            let listed = map.services().iter().filter(|it| it.hosts.contains(&self.host));
            let left = listed.filter(|it| !it.candidates.contains(&self.host));
            self.left = (left.map(|it| it.server.clone()).collect(), Some(map.changes()));
        }
    }

    /// What the core needs to know of a client, for the servers that it calls.
    pub fn vouch_for(&self, Client { identity, .. }: &Client) -> rights::Client {
        let user = self.access.name_of(identity).unwrap_or_default().into();
        let shown =
            amalgam_wire::Identity { user, uid: identity.uid, host: self.host, server: None };
        let (is_reader, is_limited) = (self.access.is_reader(identity), !identity.is_trusted);
        rights::Client { identity: shown.into(), is_reader, is_limited }
    }

    /// How a call by this user of the machine would be shown to a server.
    fn name_user(&self, uid: u32) -> amalgam_wire::Identity {
        let is_trusted = uid == 0 || uid == nix::unistd::geteuid().as_raw();
        let identity = Identity { pid: 0, uid, groups: Vec::new(), is_trusted };
        let user = self.access.name_of(&identity).unwrap_or_default().into();
        amalgam_wire::Identity { user, uid, host: self.host, server: None }
    }

    /// `room` is how many connections the daemon can have. Nobody gets more than half of them.
    pub fn admit(&mut self, identity: Identity, room: usize) -> Result<Client, String> {
        let Identity { pid, uid, is_trusted, .. } = identity;
        let rights = self.access.rights(&identity);
        if rights == Rights::default() {
            return Err(format!("user {uid} is not named in this host's [access]"));
        }
        let user = self.users.entry(uid).or_insert_with(|| User { is_trusted, ..User::default() });
        user.id = UserId::new(self.access.name_of(&identity).unwrap_or_default(), uid);
        if !is_trusted && user.connections >= self.limits.connections_per_user.min(room / 2) {
            return Err(format!("user {uid} has {} connections already", user.connections));
        }
        let of_process = self.processes.get(&pid).copied().unwrap_or(0);
        if pid != 0 && of_process >= self.limits.connections_per_process.min(room / 2) {
            return Err(format!("this process has {of_process} connections already"));
        }
        user.connections += 1;
        self.processes.insert(pid, of_process + 1);
        let (role, account, shown) = (Role::Plain, Account::default(), self.shown(&identity));
        Ok(Client {
            identity,
            rights,
            shown,
            role,
            account,
            written_bytes: 0,
            server_buffer_bytes: None,
        })
    }

    pub fn forget(&mut self, client: Client) {
        if let Entry::Occupied(mut connections) = self.processes.entry(client.identity.pid) {
            *connections.get_mut() -= 1;
            if *connections.get() == 0 {
                connections.remove();
            }
        }
        let user = self.user(&client);
        client.account.close(user);
    }

    /// Sees a notice on its way to the client.
    pub fn note(&mut self, client: &mut Client, notice: &Notice) {
        if let Notice::Begun(taken_over) = notice
            && taken_over.timeout_ms.is_some()
        {
            self.users.values_mut().for_each(|user| user.note_taken(taken_over.txn));
        }
        let user = self.user(client);
        client.account.settle(user, notice);
        if let (Notice::Attached(_) | Notice::Preview(_), Role::Holder(_)) = (notice, &client.role)
        {
            client.account.set(user, Resource::BufferBytes, 0);
            client.server_buffer_bytes = Some(0);
        }
    }

    /// Fails if the buffers have grown past a limit. A server is [held back](Client::is_held_back)
    /// instead, because closing its connection would cost it its locks and its volatile state.
    pub fn note_buffers(&mut self, client: &mut Client, bytes: usize) -> Result<(), String> {
        if let Some(buffer_bytes) = &mut client.server_buffer_bytes {
            *buffer_bytes = bytes;
            return Ok(());
        }
        self.remeasure(client, Resource::BufferBytes, bytes)
    }

    /// How long a transaction may hold its locks, also through checkpoints.
    pub fn transaction_time(&self) -> std::time::Duration {
        self.limits.transaction_time()
    }

    /// How much of the log each server may take.
    pub fn log_bytes_max(&self) -> u64 {
        self.limits.log_bytes()
    }

    /// How many claims a server may report. Its callers make those, so it is a waiter that is
    /// aborted when they do not fit. A little of each limit is left for queues that have just been opened.
    pub fn waits_max(&self, client: &Client) -> Entries {
        let most = |limits: &Amounts| {
            let limit = limits[Resource::Waits as usize];
            limit.saturating_sub(limit / 64 + 1)
        };
        let of_user = if client.identity.is_trusted { usize::MAX } else { most(&self.per_user) };
        Entries { of_server: most(&self.per_connection), of_user }
    }

    /// A report has added to what the detector holds. Fails if that is too much, which takes queues
    /// with nobody in them, and so is the server's own doing.
    pub fn check_waits(&self, client: &Client, held: Entries) -> Result<(), String> {
        self.check_amounts(client, Resource::Waits, held.of_server, held.of_user)
    }

    fn remeasure(&mut self, client: &mut Client, it: Resource, now: usize) -> Result<(), String> {
        let before = client.account.used[it as usize];
        if now != before {
            let user = self.user(client);
            client.account.set(user, it, now);
        }
        if now > before { self.check(client, it) } else { Ok(()) }
    }

    fn check(&self, client: &Client, resource: Resource) -> Result<(), String> {
        let (at, user) = (resource as usize, &self.users[&client.identity.uid]);
        self.check_amounts(client, resource, client.account.used[at], user.total(at))
    }

    fn check_amounts(
        &self,
        client: &Client,
        resource: Resource,
        own: usize,
        of_user: usize,
    ) -> Result<(), String> {
        let at = resource as usize;
        let user_limit = match resource {
            Resource::Transactions if !client.identity.is_trusted => {
                let others = (self.users.iter())
                    .filter(|&(&uid, it)| uid != client.identity.uid && !it.is_trusted);
                // What they have handed over may have ended unnoticed.
                let here: usize =
                    others.map(|(_, it)| it.used[at].saturating_sub(it.offered.len())).sum();
                let own_remote = self.users[&client.identity.uid].remote[at];
                let others = here + self.remote_transactions.saturating_sub(own_remote);
                self.limits.per_user(self.transactions_max.saturating_sub(others))[at]
            }
            _ => self.per_user[at],
        };
        let (scope, limit) = if own > self.per_connection[at] {
            ("connection", self.per_connection[at])
        } else if !client.identity.is_trusted && of_user > user_limit {
            ("user", user_limit)
        } else {
            return Ok(());
        };
        let (what, key) = resource.words();
        Err(format!("a {scope} may have {limit} {what} (limits.{scope}.{key})"))
    }

    fn user(&mut self, client: &Client) -> &mut User {
        self.users.get_mut(&client.identity.uid).expect("it was admitted")
    }
}
