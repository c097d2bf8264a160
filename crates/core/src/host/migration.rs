//! Joins [migration](crate::migration) to the rest of the host.

use amalgam_wire::{
    HostId,
    local::Hello,
    peer::{Forwarded, RemoteOwner},
};

use super::Host;
use crate::{SessionId, context::Violation, migration::Visit, rights::Client};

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
                if let Err(Violation(why)) = self.handle_request(session, *request) {
                    unreachable!("no request of a stand-in can break the protocol: {why}");
                }
            }
            Some((session, Visit::Leave)) => self.handle_disconnected(session),
            None => return false,
        }
        true
    }

    /// Whatever its SDK does with an id, it gets that only once it is proved.
    fn note_remote_owner(&mut self, session: SessionId, owner: RemoteOwner) {
        let RemoteOwner { uid, identity, is_reader } = owner;
        if self.sessions.insert(session) {
            let hides_ids = Some(planted!("remote-id-unproved"));
            self.txns.handle_hello(session, &Hello { hides_ids, ..Hello::default() });
            self.note_user(session, uid);
        }
        if let Some(identity) = identity {
            self.note_client(session, Client { identity: identity.into(), is_reader });
        }
    }
}
