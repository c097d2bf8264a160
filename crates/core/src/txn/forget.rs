//! Forgetting which old transactions committed.
//!
//! A prepared branch that hears "forgotten" aborts, so a commit may be forgotten only when no host
//! can be in doubt about it. Instead of an acknowledgement for each transaction, the birth host
//! asks every host, a few times a day. While one stays away, the set grows by a bit for each id.

use std::{collections::BTreeSet, time::Duration};

use amalgam_wire::{
    HostId, Stamp,
    peer::MayForget,
    record::{Forget, Milestone},
};

use super::{Manager, Proved, branch::Branch};
use crate::{Time, context::Context};

/// Milestones in one period of retention.
const MILESTONES: u32 = 8;
/// Hosts are asked a few at a time, since each may need a new link.
const CANVASS_HOSTS: u32 = 8;
const CANVASS_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Forgetter {
    milestone_at: Option<Time>,
    canvass: Option<Canvass>,
}

struct Canvass {
    below: Stamp,
    next_host: HostId,
    ask_at: Time,
    awaited: BTreeSet<HostId>,
}

impl Forgetter {
    /// Keeps to the rhythm of the last run, so that frequent restarts do not put it off for ever.
    pub fn schedule(&mut self, cx: &Context) {
        let last = milestones(cx).last().map_or(cx.now, |last| Time(last.at_us).min(cx.now));
        self.milestone_at.get_or_insert(last + cx.config.outcome_retention / MILESTONES);
    }

    pub fn wake_at(&self) -> Option<Time> {
        let canvass = self.canvass.as_ref();
        let asking =
            canvass.filter(|it| it.awaited.last().is_some_and(|&last| last >= it.next_host));
        asking.map(|canvass| canvass.ask_at).into_iter().chain(self.milestone_at).min()
    }
}

impl Manager {
    pub(super) fn tend_milestones(&mut self, cx: &mut Context) {
        if self.forgetter.milestone_at.is_some_and(|at| at <= cx.now) {
            self.forgetter.milestone_at = Some(cx.now + cx.config.outcome_retention / MILESTONES);
            self.write_milestone(cx);
            self.start_canvass(cx);
        }
        if let Some(canvass) = &mut self.forgetter.canvass
            && canvass.ask_at <= cx.now
        {
            canvass.ask_at = cx.now + CANVASS_INTERVAL;
            for &host in canvass.awaited.range(canvass.next_host..).take(CANVASS_HOSTS as usize) {
                canvass.next_host = host + 1;
                cx.send(host, MayForget { below: canvass.below });
            }
        }
    }

    fn write_milestone(&mut self, cx: &mut Context) {
        let running = self.branches.values().filter(|branch| branch.is_root());
        let next = Stamp { term: self.term, sequence: self.last_txn + 1 };
        let below = running.map(|branch| branch.stamp).min().unwrap_or(next);
        let ledger = cx.replicas.ledger(cx.config.host);
        if ledger.is_some_and(|ledger| ledger.decisions().last_mark() < below) {
            cx.replicas.write(Milestone { below, at_us: cx.now.0 }.into());
        }
    }

    /// Asks again those that have not answered, or else everybody about the newest old milestone.
    fn start_canvass(&mut self, cx: &Context) {
        if let Some(canvass) = &mut self.forgetter.canvass {
            canvass.next_host = 0;
            return;
        }
        let is_old = |it: &&Milestone| cx.now.since(Time(it.at_us)) >= cx.config.outcome_retention;
        // One from the future was written by a wrong clock, and is older than any that follows it.
        let past = milestones(cx).iter().filter(|it| Time(it.at_us) <= cx.now);
        self.forgetter.canvass = past.take_while(is_old).last().map(|old| Canvass {
            below: old.below,
            next_host: 0,
            ask_at: cx.now,
            awaited: (0..cx.config.placement.hosts()).collect(),
        });
    }

    /// Agrees, unless in doubt, once the ends that this host has written can no longer be lost.
    pub fn handle_may_forget(&mut self, cx: &mut Context, birth: HostId, below: Stamp) {
        let is_old = |branch: &Branch| branch.txn.birth == birth && branch.txn.stamp() < below;
        if self.admit(cx, false).is_ok() && !self.branches.values().any(is_old) {
            self.forces.push(cx.replicas.force(), Proved::EndsAreForced { birth, below });
        }
    }

    pub fn handle_no_doubts(&mut self, cx: &mut Context, from: HostId, below: Stamp) {
        let Some(canvass) = self.forgetter.canvass.as_mut().filter(|it| it.below == below) else {
            return;
        };
        canvass.awaited.remove(&from);
        if canvass.awaited.is_empty() {
            self.forgetter.canvass = None;
            cx.replicas.write(Forget { below }.into());
            cx.out.count("forgettings");
        }
    }
}

fn milestones(cx: &Context) -> &[Milestone] {
    cx.replicas.ledger(cx.config.host).map_or(&[], |ledger| ledger.decisions().milestones())
}
