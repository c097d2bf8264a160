//! A service makes requests for its callers' sake, and one of those can use up its limits.

use amalgam_core::shares::call_bytes;
use amalgam_wire::{TxnId, local::Request};

use super::{Client, Guard};
use crate::config::Resource;

/// A limit that keeps out a request which is made for a caller.
pub struct Shortage {
    pub resource: Resource,
    /// How much of it the request needs.
    pub amount: usize,
    /// It is the limit of all the user's connections together.
    pub is_of_user: bool,
    pub why: String,
}

impl Guard {
    /// To be asked before the request is [judged](Self::judge).
    pub fn shortage(&self, client: &Client, request: &Request) -> Option<Shortage> {
        let (requests, bytes, is_for_caller) = match request {
            Request::Call(it) => (1, call_bytes(it), it.within.is_some()),
            Request::Issue(it) => (2, 0, it.within.is_some()),
            Request::Confirm(it) => (1, 0, it.within.is_some()),
            _ => return None,
        };
        if !is_for_caller && !client.is_server() {
            return None;
        }
        let user = &self.users[&client.identity.uid];
        let needs = [(Resource::Requests, requests), (Resource::CallBytes, bytes)];
        needs.into_iter().filter(|&(_, amount)| amount > 0).find_map(|(resource, amount)| {
            let at = resource as usize;
            let (own, of_user) = (client.account.used[at] + amount, user.total(at) + amount);
            let why = self.check_amounts(client, resource, own, of_user).err()?;
            Some(Shortage { resource, amount, is_of_user: own <= self.per_connection[at], why })
        })
    }

    /// A token may be forged, so nobody gives way to one. Instead they may go a sixteenth over the limit.
    pub(super) fn check_token(&self, client: &Client) -> Result<(), String> {
        let (at, user) = (Resource::Requests as usize, &self.users[&client.identity.uid]);
        let own = client.account.used[at].saturating_sub(self.per_connection[at] / 16);
        let of_user = user.total(at).saturating_sub(self.per_user[at] / 16);
        self.check_amounts(client, Resource::Requests, own, of_user)
    }

    /// The transaction is about to be aborted, so its requests no longer count. False if the client has none.
    pub fn write_off(&mut self, client: &mut Client, txn: TxnId) -> bool {
        let user = self.user(client);
        client.account.write_off(user, txn)
    }
}

impl Client {
    /// How much each of its requests holds, and for which transaction.
    pub fn holdings(&self, resource: Resource) -> impl Iterator<Item = (TxnId, usize)> {
        let amount = move |bytes| if resource == Resource::CallBytes { bytes } else { 1 };
        self.account.requests().map(move |(txn, bytes)| (txn, amount(bytes)))
    }
}
