//! Keeps what a void key tells a stale host from spreading.
//!
//! A host that has missed several shut-outs can take those keys for a majority, and must, or a host that
//! is merely cut off with true ones could not go on. So each shut-out is followed by a *seal*, which lists
//! the rosters that the hosts knew once they had its decree. Any true roster that is later is found
//! committed by a host which has that decree, and its copies say so. That is because every majority includes
//! a member that has answered, and while it holds a handover no host that lacks the decree listens to it.
//!
//! A reopening and a new host need no such majority, but another operator must first have told most hosts of
//! them. So a seal is made only while most hosts answer. Then either that operator has met the decree and
//! passes it on, or this one has met the claim or the bid, and leaves that group out.

use std::{
    collections::BTreeSet,
    thread,
    time::{Duration, Instant},
};

use amalgam_core::replica::reopening::survivors_needed;
use amalgam_wire::{fleet::Seal, replica::Roster};
use anyhow::Result;

use super::{Fleet, GroupView, POLL_PAUSE};

/// For a group that has just changed its members.
const SETTLING_TIME: Duration = Duration::from_secs(1);

impl Fleet {
    /// The last answers must come from hosts that had all of this map.
    pub(super) fn seal(&mut self) -> Result<()> {
        let until = (Instant::now() + SETTLING_TIME).min(self.deadline);
        while Instant::now() < until && self.groups().iter().any(|it| self.is_settling(it)) {
            thread::sleep(POLL_PAUSE);
            self.canvass()?;
        }
        if let Err(why) = self.ensure_majority() {
            (self.narrate)(&format!(
                "no roster is sealed: {why}; run `amalgam fleet rotate` later"
            ));
            return Ok(());
        }
        let map = self.cluster.placement();
        let running = self.groups().into_iter().filter(|it| self.is_latest(it)).map(|it| it.ward);
        let dissolved = self.rosters.values().filter(|it| it.members.is_empty()).map(|it| it.group);
        let sure = BTreeSet::from_iter(running.chain(dissolved));
        let exempt = Vec::from_iter((0..self.ids_in_use()).filter(|group| !sure.contains(group)));
        let is_signed = |roster: &Roster| {
            map.rosters().iter().any(|it| it.group == roster.group && it.epoch >= roster.epoch)
        };
        let rosters = self.rosters.values().filter(|it| !is_signed(it) && sure.contains(&it.group));
        let rosters = rosters.map(|it| Roster { shut_outs: None, ..it.clone() }).collect();
        self.decree(Seal { shut_outs: map.shut_outs(), rosters, exempt })
    }

    fn is_settling(&self, group: &GroupView) -> bool {
        let answering = group.members.iter().filter(|&&host| self.reply(host).is_some());
        2 * answering.count() > group.members.len() && !self.is_latest(group)
    }

    /// A later roster would have left its handover with one of any members that meet every majority,
    /// unless that has since lost its disk.
    fn is_latest(&self, group: &GroupView) -> bool {
        let mut states = self.states(group.ward);
        states.retain(|_, state| state.roster.epoch == group.epoch);
        let is_reopened_elsewhere = self.cluster.reopenings().any(|claim| {
            (claim.group, claim.epoch) == (group.ward, group.epoch)
                && !claim.survivors.iter().any(|host| group.sound.contains(host))
        });
        group.sound.len() >= survivors_needed(group.members.len())
            && !is_reopened_elsewhere
            && states.values().all(|state| state.handover.is_none())
    }
}
