//! Links to other machines are made soon after the start, before anybody needs them.
//!
//! A first contact takes four round trips, and a transaction would hold its locks through them.
//! Each peer is tried once, and a failure is no news: a peer that starts later dials us. Hosts on
//! this machine are left out, because their round trips are short, and a thousand of them would
//! have half a million links.

use std::time::Duration;

use amalgam_wire::{HostId, fleet::State};

use super::{Links, Timer};
use crate::{HostConfig, poller::Turn};

/// Between two dials of one machine, whose hosts share its cores and its network.
const MACHINE_PACE: Duration = Duration::from_millis(5);

/// A link takes 10 KB. In a larger cluster most pairs seldom meet.
const LINKS_MAX: usize = 1024;

pub struct Ahead {
    /// The last is next.
    untried: Vec<HostId>,
    pace: Duration,
}

impl Ahead {
    pub fn new(config: &HostConfig) -> Self {
        let members = &config.cluster.hosts;
        let machine = |host: HostId| members[host as usize].address.machine();
        // Each host begins with its successor, so that nobody is dialled by all at once.
        let in_turn = (config.host..members.len() as HostId).chain(0..config.host);
        let (here, mut untried): (Vec<_>, Vec<_>) =
            in_turn.partition(|&host| machine(host) == machine(config.host));
        untried.retain(|&host| members[host as usize].state != State::Removed);
        untried.truncate(if members.len() > LINKS_MAX { LINKS_MAX / 2 } else { LINKS_MAX });
        untried.reverse();
        Self { untried, pace: MACHINE_PACE * here.len() as u32 }
    }
}

impl Links {
    pub(super) fn dial_ahead(&mut self, turn: &mut Turn) {
        while let Some(host) = self.ahead.untried.pop() {
            let peer = &self.peers[host as usize];
            if peer.link.is_none() && peer.dial.is_none() {
                if let Err(error) = self.dial(host, turn) {
                    self.complain(Some(host), &error, turn.now);
                }
                self.timers.insert((turn.now + self.ahead.pace, Timer::Ahead));
                return;
            }
        }
    }
}
