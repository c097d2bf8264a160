//! How fences and their answers travel.
//!
//! After a site has lost power, every host fences at every other. In a large fleet that goes through *relays*, so
//! that a host needs about 2√n links and not n. Picture the hosts in a square, by their ids. A fence goes along its
//! sender's column to the birth host's row, and then along that row. Each hop sends what it has gathered in one
//! message for each peer, and the answers come back the same way.
//!
//! A relay keeps no state. The sender repeats its fences, and takes another relay if they go unanswered.

use std::{collections::BTreeMap, time::Duration};

use amalgam_wire::{
    HostId,
    peer::{Fence, Fenced, Fences},
};
use prost::Message;

use crate::{
    State, Time,
    context::Context,
    peers::{Health, Urgency},
};

/// A fleet of at most this size has no relays.
const DIRECT_HOSTS_MAX: u32 = 48;
const GATHERING_TIME: Duration = Duration::from_millis(50);
const BATCH_BYTES: usize = 1 << 20;
/// A relay may be up and still fail to reach a group. So a host of the next row takes its place this often.
const RELAY_TIME: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Relay {
    /// For each peer, with the size of its answers.
    batches: BTreeMap<HostId, (Fences, usize)>,
    send_at: Option<Time>,
}

pub(super) fn is_used(cx: &Context) -> bool {
    cx.config.placement.hosts() > DIRECT_HOSTS_MAX && !planted!("fences-go-direct")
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
            let relay = choose(cx, fence.birth, since);
            self.batch_for(cx, relay).0.to_pass_on.push(fence);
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
                    true => self.batch_for(cx, host).0.fences.push(fence),
                    false => cx.send(host, fence),
                }
            }
        }
    }

    pub fn send_answer(&mut self, cx: &mut Context, to: HostId, answer: Fenced) {
        if !is_used(cx) {
            return cx.send(to, answer);
        }
        let (batch, bytes) = self.batch_for(cx, to);
        *bytes += answer.encoded_len();
        batch.answers.push(answer);
        if *bytes >= BATCH_BYTES {
            self.batches.remove(&to).into_iter().for_each(|(batch, _)| cx.send(to, batch));
        }
    }

    pub fn flush(&mut self, cx: &mut Context) {
        if self.send_at.take_if(|at| *at <= cx.now).is_some() {
            std::mem::take(&mut self.batches).into_iter().for_each(|(to, it)| cx.send(to, it.0));
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.send_at
    }

    fn batch_for(&mut self, cx: &Context, to: HostId) -> &mut (Fences, usize) {
        self.send_at.get_or_insert(cx.now + GATHERING_TIME);
        self.batches.entry(to).or_default()
    }
}

/// The host in this one's column and that birth host's row, or the next that is up.
fn choose(cx: &mut Context, birth: HostId, since: Time) -> HostId {
    let (own, hosts) = (cx.config.host, cx.config.placement.hosts());
    let (width, turns) = (hosts.isqrt(), cx.now.since(since).as_secs() / RELAY_TIME.as_secs());
    let first =
        birth - birth % width + own % width + (turns % u64::from(hosts)) as u32 * (width + 1);
    let is_up = |&host: &HostId| {
        cx.config.placement.state(host) != Some(State::Removed)
            && cx.peers.watch(cx.now, host, since, Urgency::Pressing) != Health::Down
    };
    (first..first + hosts).map(|it| it % hosts).find(is_up).unwrap_or(own)
}
