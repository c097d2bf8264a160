//! Goes around a cut link.
//!
//! A leader cannot tell a dead follower from one that only it cannot reach. So it also polls such a follower by way of
//! a member that answers. If the answer comes that way first, the link is cut and not just slow. All their messages then
//! go by the detour too. No term ends for that, and to the receiver a second copy is one that the network has repeated.
//!
//! A link with a long queue can lose that race too, and second copies would then fill the follower's network for good.
//! So a direct answer ends the detour, and the next one needs a longer silence.

use std::{collections::BTreeMap, mem, time::Duration};

use amalgam_wire::{
    HostId,
    replica::{Body, GroupMessage, PassedOn},
};

use super::Group;
use crate::{State, Time, replica::Turn};

/// The first version of the protocol in which hosts pass messages on.
const DETOURS_SINCE: u32 = 12;
/// A follower cannot see that the link is back, so a detour also just ends. If it is still needed, that costs one more wait of 200 ms.
const DETOUR_TIME: Duration = Duration::from_secs(5);
/// A link counts as slow for this long after a detour has proved needless.
const SLOW_TIME: Duration = Duration::from_secs(30);

/// By the member that each leads to.
#[derive(Default)]
pub struct Detours(BTreeMap<HostId, Detour>);

#[derive(Default)]
struct Detour {
    via: HostId,
    /// The next poll or answer to a poll takes it.
    is_on_trial: bool,
    /// All messages do until then.
    open_until: Time,
    slow_until: Time,
    /// The answer to a poll that is being handled has come by it.
    has_brought_answer: bool,
}

/// The ways that a message takes.
pub enum Way {
    Direct,
    Through(HostId),
    DirectAndThrough(HostId),
}

impl Detours {
    pub fn try_out(&mut self, to: HostId, via: HostId, turn: &Turn) {
        if let Some(detour) = self.lead_through(to, via, turn) {
            detour.is_on_trial = true;
        }
    }

    fn open(&mut self, to: HostId, via: HostId, turn: &Turn) {
        if let Some(detour) = self.lead_through(to, via, turn) {
            detour.open_until = turn.now + DETOUR_TIME;
        }
    }

    /// A follower has answered a poll, by either way.
    pub fn note_answer(&mut self, now: Time, from: HostId) {
        if let Some(detour) = self.0.get_mut(&from)
            && !mem::take(&mut detour.has_brought_answer)
            && now < mem::take(&mut detour.open_until)
        {
            detour.slow_until = now + SLOW_TIME;
        }
    }

    pub fn is_slow(&self, now: Time, to: HostId) -> bool {
        self.0.get(&to).is_some_and(|it| now < it.slow_until)
    }

    fn lead_through(&mut self, to: HostId, via: HostId, turn: &Turn) -> Option<&mut Detour> {
        (turn.directory.map.protocol() >= DETOURS_SINCE).then(|| {
            let detour = self.0.entry(to).or_default();
            detour.via = via;
            detour
        })
    }

    /// A poll that came by a detour is answered only by it. So a direct answer shows that the link works both ways.
    pub fn choose_way(&mut self, now: Time, to: HostId, body: &Body) -> Way {
        let Some(Detour { via, is_on_trial, open_until, .. }) = self.0.get_mut(&to) else {
            return Way::Direct;
        };
        match body {
            Body::Polled(_) if mem::take(is_on_trial) => Way::Through(*via),
            Body::Poll(_) if mem::take(is_on_trial) => Way::DirectAndThrough(*via),
            _ if now < *open_until => Way::DirectAndThrough(*via),
            _ => Way::Direct,
        }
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
                    self.seat_of(it.sender).is_some_and(|seat| self.may_be_cut_off(turn.now, seat));
                match message.body {
                    Some(Body::Poll(_)) => self.post.detours.try_out(it.sender, from, turn),
                    Some(Body::Polled(_)) if is_missed => {
                        self.post.detours.open(it.sender, from, turn)
                    }
                    Some(Body::Append(_)) => self.post.detours.open(it.sender, from, turn),
                    _ => {}
                }
                if let Some(detour) = self.post.detours.0.get_mut(&it.sender) {
                    detour.has_brought_answer = matches!(message.body, Some(Body::Polled(_)));
                }
                Some((it.sender, message))
            }
            _ => None,
        }
    }
}
