//! Goes around a cut link.
//!
//! A leader that lacks a quorum cannot tell a dead follower from one that only it cannot reach. So it sends such a
//! follower everything a second time, by way of a member that answers, and the follower replies the same way. No term
//! ends for that, and nothing aborts. To the receiver the second copy is a message that the network has repeated.

use std::time::Duration;

use amalgam_wire::{
    HostId,
    replica::{Body, GroupMessage, PassedOn},
};

use super::Group;
use crate::{State, Time, replica::Turn};

/// The first version of the protocol in which hosts pass messages on.
const DETOURS_SINCE: u32 = 12;
/// Nothing shows that the link is back, so a detour just ends. If it is still needed, that costs one more wait of 200 ms.
const DETOUR_TIME: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Detours(Vec<Detour>);

struct Detour {
    to: HostId,
    via: HostId,
    until: Time,
}

impl Detours {
    pub fn open(&mut self, to: HostId, via: HostId, turn: &Turn) {
        if turn.directory.map.protocol() >= DETOURS_SINCE {
            self.0.retain(|it| it.to != to && turn.now < it.until);
            self.0.push(Detour { to, via, until: turn.now + DETOUR_TIME });
        }
    }

    /// The member through which messages to this host go too.
    pub fn via(&self, now: Time, to: HostId) -> Option<HostId> {
        self.0.iter().find(|it| it.to == to && now < it.until).map(|it| it.via)
    }
}

impl Group {
    /// Passes a message on that is for another member. Of one that was passed on to this host, returns whose it is.
    pub fn take_detoured(
        &mut self,
        from: HostId,
        mut message: GroupMessage,
        turn: &mut Turn,
    ) -> Option<(HostId, GroupMessage)> {
        let (map, own) = (&turn.directory.map, turn.directory.host);
        let is_peer = |host| {
            let is_removed = map.state(host).is_none_or(|it| it == State::Removed);
            host != own && !is_removed && self.seat_of(host).is_some()
        };
        let shut_outs = map.shut_outs();
        match (message.pass_to.take(), message.passed_on.take()) {
            (Some(to), None) if is_peer(from) && is_peer(to) => {
                let passed_on = Some(PassedOn { sender: from, shut_outs });
                turn.out.send(to, GroupMessage { passed_on, ..message });
                None
            }
            (None, Some(it))
                if is_peer(from) && is_peer(it.sender) && it.shut_outs >= shut_outs =>
            {
                // Only a leader's messages count, or the two would keep each other's detours open.
                if matches!(message.body, Some(Body::Append(_) | Body::Poll(_))) {
                    self.post.detours.open(it.sender, from, turn);
                }
                Some((it.sender, message))
            }
            _ => None,
        }
    }
}
