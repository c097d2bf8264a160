//! Joins [migration](crate::migration) to the rest of the host.

use amalgam_wire::{
    Abort, HostId, Reason,
    local::{Hello, Request},
    peer::{Forwarded, RemoteOwner},
};

use super::Host;
use crate::{
    SessionId,
    context::Violation,
    migration::{Visit, refuse_over_limit},
    rights::Client,
    shares::{Shares, UserId},
};

impl Host {
    pub(super) fn handle_forwarded(&mut self, from: HostId, message: Forwarded) {
        match message.is_for_root {
            true => self.stand_ins.handle_message(&mut self.cx, from, message),
            false => self.forwarder.handle_message(&mut self.cx, from, message),
        }
    }

    /// Lets the stand-ins hear one notice, or make one request. False if they have neither.
    pub(super) fn advance_stand_ins(&mut self) -> bool {
        if let Some((session, notice)) = self.cx.out.poll_for_remote() {
            self.stand_ins.handle_notice(&mut self.cx, session, notice);
            return true;
        }
        match self.stand_ins.poll() {
            Some((session, Visit::Ask(request, owner))) => {
                owner.into_iter().for_each(|it| self.note_remote_owner(session, it));
                if self.is_within_share(session, &request)
                    && let Err(Violation(why)) = self.handle_request(session, *request)
                {
                    unreachable!("no request of a stand-in can break the protocol: {why}");
                }
            }
            Some((session, Visit::Leave)) => {
                self.stand_ins.shares.close(session);
                self.handle_disconnected(session);
            }
            None => return false,
        }
        true
    }

    /// What each user holds of this host.
    pub fn shares(&self) -> &Shares {
        &self.stand_ins.shares
    }

    /// For the driver to add what it knows.
    pub fn shares_mut(&mut self) -> &mut Shares {
        &mut self.stand_ins.shares
    }

    /// Refuses the request if it is not.
    fn is_within_share(&mut self, session: SessionId, request: &Request) -> bool {
        let Err(why) = self.stand_ins.shares.charge(&self.cx.config, session, request) else {
            return true;
        };
        // A backlog must not keep fresh work out.
        let has_made_way = matches!(request, Request::Begin(_))
            && self.bump(session, Abort::new(Reason::Overload, &*why));
        if !has_made_way {
            refuse_over_limit(&mut self.cx, session, request, &why);
        }
        has_made_way
    }

    /// Whatever its SDK does with an id, it gets that only once it is proved.
    fn note_remote_owner(&mut self, session: SessionId, owner: RemoteOwner) {
        let is_limited = owner.is_limited();
        let RemoteOwner { uid, identity, is_reader, .. } = owner;
        if self.sessions.insert(session) {
            let hides_ids = Some(planted!("remote-id-unproved"));
            self.txns.handle_hello(session, &Hello { hides_ids, ..Hello::default() });
            self.note_user(session, uid);
            if is_limited {
                let name = identity.as_ref().map_or("", |it| &it.user);
                self.stand_ins.shares.open(session, UserId::new(name, uid));
            }
        }
        if let Some(identity) = identity {
            self.note_client(session, Client { identity: identity.into(), is_reader, is_limited });
        }
    }
}
