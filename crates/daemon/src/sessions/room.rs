//! When a service is at a limit, the caller who holds most of it gives way, and not whoever comes next.

use amalgam_core::{Host, SessionId, Time};
use amalgam_wire::{Abort, Reason, Share, Shares, local::Request};

use super::{Session, Sessions};
use crate::guard::Shortage;

/// The connections to which one limit applies.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Scope {
    Connection(SessionId),
    User(u32),
}

impl Scope {
    fn covers(self, id: SessionId, session: &Session) -> bool {
        self == Self::Connection(id) || self == Self::User(session.client.identity.uid)
    }
}

impl Sessions {
    /// Aborts other transactions until the request fits, or until its own is the one to give way.
    pub(super) fn make_room(
        &mut self,
        id: SessionId,
        request: &Request,
        host: &mut Host,
        now: Time,
    ) {
        while let Some(client) = self.open.get(&id).map(|it| &it.client)
            && let Some(Shortage { resource, amount, is_of_user, why }) =
                self.guard.shortage(client, request)
            && let Some(newcomer) = share_of(id, request, amount, host)
        {
            let scope =
                if is_of_user { Scope::User(client.identity.uid) } else { Scope::Connection(id) };
            let shares = self.shares.entry((scope, resource)).or_insert_with(|| {
                let sessions = self.open.iter().filter(|(id, it)| scope.covers(**id, it));
                let held = sessions.flat_map(|(_, it)| it.client.holdings(resource));
                let share = |(txn, amount)| Share { txn, user: host.user_of(txn), amount };
                Shares::count(now, held.map(share))
            });
            let Some(loser) = shares.displace(newcomer) else { return };
            let mut held_any = false;
            for (&id, session) in self.open.iter_mut().filter(|(id, it)| scope.covers(**id, it)) {
                held_any |=
                    host.has_part(loser, id) && self.guard.write_off(&mut session.client, loser);
            }
            if held_any {
                shares.add(newcomer);
                let detail =
                    format!("a service has made too many requests for it or its user: {why}");
                host.displace(loser, Abort::new(Reason::Overload, detail));
            }
        }
    }
}

/// None if the core would refuse the request anyway.
fn share_of(id: SessionId, request: &Request, amount: usize, host: &Host) -> Option<Share> {
    let txn = match request {
        Request::Call(it) => it.txn,
        Request::Issue(it) => it.txn,
        Request::Confirm(it) => it.txn,
        _ => return None,
    };
    host.has_part(txn, id).then(|| Share { txn, user: host.user_of(txn), amount })
}
