//! How a host asks all other hosts at once without a link to each.
//!
//! After a site has lost power, every host has a question for every other: its [roll call](crate::comparison) and its
//! [fence](crate::fencing). In a *wide* fleet those go through *relays*, so that a host needs about 2√n links and not n.
//! Picture the hosts in a square, by their ids. A question goes along its sender's column to the receiver's row, and then
//! along that row. Each hop sends what it has gathered in one message for each peer, and the answers come back the same way.
//!
//! A relay keeps no state. The sender repeats its questions, and takes another relay if they go unanswered.

use std::{collections::BTreeMap, mem, time::Duration};

use amalgam_wire::HostId;

use crate::{
    Config, State, Time,
    context::Context,
    peers::{Health, Urgency},
};

/// In a fleet of at most this size, links between all hosts cost little.
const NARROW_HOSTS_MAX: u32 = 48;
const GATHERING_TIME: Duration = Duration::from_millis(50);
/// A relay may be up and still fail to reach a group. So a host of the next row takes its place this often.
const RELAY_TIME: Duration = Duration::from_secs(5);

/// Whether so many hosts, if they start together, must take care not to link to each other.
pub fn is_wide(hosts: u32) -> bool {
    hosts > NARROW_HOSTS_MAX
}

pub(crate) fn are_used(config: &Config) -> bool {
    is_wide(config.placement.hosts()) && !planted!("fences-go-direct")
}

/// The relay for a question that has waited since then: the host in this one's column and the receiver's row, or the
/// next that is up.
pub(crate) fn choose(cx: &mut Context, to: HostId, since: Time) -> HostId {
    let (own, hosts) = (cx.config.host, cx.config.placement.hosts());
    let (width, turns) = (hosts.isqrt(), cx.now.since(since).as_secs() / RELAY_TIME.as_secs());
    let first = to - to % width + own % width + (turns % u64::from(hosts)) as u32 * (width + 1);
    let is_up = |&host: &HostId| {
        cx.config.placement.state(host) != Some(State::Removed)
            && cx.peers.watch(cx.now, host, since, Urgency::Pressing) != Health::Down
    };
    (first..first + hosts).map(|it| it % hosts).find(is_up).unwrap_or(own)
}

/// What a host gathers for each peer.
#[derive(Default)]
pub(crate) struct Batches<B> {
    by_peer: BTreeMap<HostId, B>,
    send_at: Option<Time>,
}

impl<B: Default> Batches<B> {
    pub fn for_peer(&mut self, now: Time, to: HostId) -> &mut B {
        self.send_at.get_or_insert(now + GATHERING_TIME);
        self.by_peer.entry(to).or_default()
    }

    /// Takes a batch that must not wait for the others.
    pub fn take(&mut self, to: HostId) -> Option<B> {
        self.by_peer.remove(&to)
    }

    pub fn take_due(&mut self, now: Time) -> BTreeMap<HostId, B> {
        let due = self.send_at.take_if(|at| *at <= now);
        due.map(|_| mem::take(&mut self.by_peer)).unwrap_or_default()
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.send_at
    }
}
