//! Goes around a cut link.
//!
//! A leader cannot tell a dead follower from one that only it cannot reach. So it also polls such a follower by way of
//! a member that answers. If the answer comes that way first, the link is cut and not just slow. All their messages then
//! go by the detour too. No term ends for that, and to the receiver a second copy is one that the network has repeated.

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
    /// Polls and their answers take it at that moment, and all messages until the second.
    tried_at: Time,
    open_until: Time,
}

impl Detours {
    /// Has this turn's polls, and answers to polls, go that way too.
    pub fn try_out(&mut self, to: HostId, via: HostId, turn: &Turn) {
        let open_until = self.0.iter().find(|it| it.to == to).map(|it| it.open_until);
        self.set(to, via, open_until.unwrap_or_default(), turn);
    }

    pub fn open(&mut self, to: HostId, via: HostId, turn: &Turn) {
        self.set(to, via, turn.now + DETOUR_TIME, turn);
    }

    fn set(&mut self, to: HostId, via: HostId, open_until: Time, turn: &Turn) {
        if turn.directory.map.protocol() >= DETOURS_SINCE {
            self.0.retain(|it| it.to != to);
            self.0.push(Detour { to, via, tried_at: turn.now, open_until });
        }
    }

    /// The member through which this message goes too.
    pub fn via(&self, now: Time, to: HostId, body: &Body) -> Option<HostId> {
        let detour = self.0.iter().find(|it| it.to == to)?;
        let is_trial = now == detour.tried_at && matches!(body, Body::Poll(_) | Body::Polled(_));
        (is_trial || now < detour.open_until).then_some(detour.via)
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
                let is_missed =
                    self.seat_of(it.sender).is_some_and(|seat| self.may_be_cut_off(seat));
                match message.body {
                    Some(Body::Poll(_)) => self.post.detours.try_out(it.sender, from, turn),
                    Some(Body::Polled(_)) if is_missed => {
                        self.post.detours.open(it.sender, from, turn)
                    }
                    Some(Body::Append(_)) => self.post.detours.open(it.sender, from, turn),
                    _ => {}
                }
                Some((it.sender, message))
            }
            _ => None,
        }
    }
}
