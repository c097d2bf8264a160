//! How fences and their answers travel: directly, or in a wide fleet through [relays].

use amalgam_wire::{
    HostId,
    peer::{Fence, Fenced, Fences},
};
use prost::Message;

use crate::{
    Time,
    context::Context,
    relays::{self, Batches},
};

const BATCH_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct Relay {
    /// For each peer, with the size of its answers.
    batches: Batches<(Fences, usize)>,
}

pub(super) fn is_used(cx: &Context) -> bool {
    relays::are_used(&cx.config)
}

impl Relay {
    /// Sends a fence of this host's own, which has waited since then. A repeat goes to the guardians too, who may
    /// have taken over already. But they are asked to do so only if the birth host is down or overdue.
    pub fn ask(&mut self, cx: &mut Context, fence: Fence, since: Time, is_repeat: bool) {
        let is_early = (cx.now.since(since) < cx.config.patience || !is_repeat).then_some(true);
        let fence = Fence { is_early, ..fence };
        if fence.birth >= cx.config.placement.hosts() {
            // This host's map is old, and will be brought up to date.
        } else if is_used(cx) {
            let relay = relays::choose(cx, fence.birth, since);
            self.batches.for_peer(cx.now, relay).0.to_pass_on.push(fence);
        } else {
            self.ask_group(cx, fence, is_repeat);
        }
    }

    /// Sends a fence to its birth host, and if `widely` or that is overdue, to the guardians too.
    pub fn ask_group(&mut self, cx: &mut Context, mut fence: Fence, widely: bool) {
        if fence.birth < cx.config.placement.hosts() {
            fence.is_early.take_if(|_| cx.peers.is_down(cx.now, fence.birth));
            for host in cx.who_answers_for(fence.birth, widely || !fence.is_early()) {
                match is_used(cx) {
                    true => self.batches.for_peer(cx.now, host).0.fences.push(fence),
                    false => cx.send(host, fence),
                }
            }
        }
    }

    pub fn send_answer(&mut self, cx: &mut Context, to: HostId, answer: Fenced) {
        if !is_used(cx) {
            return cx.send(to, answer);
        }
        let (batch, bytes) = self.batches.for_peer(cx.now, to);
        *bytes += answer.encoded_len();
        batch.answers.push(answer);
        if *bytes >= BATCH_BYTES {
            self.batches.take(to).into_iter().for_each(|(batch, _)| cx.send(to, batch));
        }
    }

    pub fn flush(&mut self, cx: &mut Context) {
        if self.batches.wake_at().is_some() {
            self.batches.take_due(cx.now).into_iter().for_each(|(to, it)| cx.send(to, it.0));
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.batches.wake_at()
    }
}
