//! An orderly stop. A host must force its last records to finish its work, so its guardians wait for it.
//!
//! A stopping guardian asks each of its wards. A ward that works on lets one guardian go at once, if no other is
//! missing. Otherwise it answers when it has nothing left to finish. Nothing here bears on safety: a host that could
//! not finish only starts with [a gap](crate::fencing) or in doubt, and then needs other groups.
//!
//! Guardians that have waited for a second leave anyway. If that will cost a ward its majority, it aborts its own
//! transactions just before, and begins no more. Stores on other hosts would otherwise stay in doubt about them.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use amalgam_wire::{
    HostId,
    peer::{AskToStop, MayStop},
};

use crate::{State, Time, context::Context, peers::Health, replica::Quorums};

/// A ward may be silent, or may work on for ever.
const WAIT_MAX: Duration = Duration::from_secs(1);
/// A ward does without a guardian that has waited for this long. That leaves time to force its aborts.
const LEAVES_AFTER: Duration = Duration::from_millis(700);
/// By then the guardian's links have closed, unless it has changed its mind.
const GONE_AFTER: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(crate) struct Stopping {
    /// While this host stops: the wards that have yet to answer, and when it gives up on them.
    awaited: Option<(BTreeSet<HostId>, Time)>,
    /// Its own guardians that wait for an answer.
    askers: BTreeSet<HostId>,
    /// Those that have had it, until their links close.
    leavers: BTreeSet<HostId>,
    /// When each guardian asked, until it is back.
    asked_at: BTreeMap<HostId, Time>,
}

impl Stopping {
    pub fn handle_ask(&mut self, now: Time, guardian: HostId) {
        self.asked_at.insert(guardian, now);
        self.askers.insert(guardian);
    }

    pub fn handle_answer(&mut self, ward: HostId) {
        self.awaited.iter_mut().for_each(|(wards, _)| _ = wards.remove(&ward));
    }

    pub fn handle_link_lost(&mut self, peer: HostId) {
        self.handle_answer(peer);
        self.askers.remove(&peer);
        self.leavers.remove(&peer);
    }

    pub fn flush(&mut self, cx: &mut Context, is_stopping: bool, has_finished: bool) {
        match &mut self.awaited {
            _ if !is_stopping => self.awaited = None,
            None => self.awaited = Some((ask_wards(cx), cx.now + WAIT_MAX)),
            Some((wards, until)) if *until <= cx.now => wards.clear(),
            Some(_) => {}
        }
        while let Some(&asker) = self.askers.first()
            && (has_finished || !is_stopping && self.has_all_but(cx, asker))
        {
            self.leavers.extend(self.askers.pop_first());
            cx.send(asker, MayStop {});
        }
    }

    /// When it gives up on its wards, if it waits for any.
    pub fn wake_at(&self) -> Option<Time> {
        self.awaited.as_ref().filter(|(wards, _)| !wards.is_empty()).map(|&(_, until)| until)
    }

    /// Whether guardians that stop have taken this host's majority, or are just about to.
    pub fn costs_majority(&mut self, cx: &Context) -> bool {
        let is_down = |it: &HostId| cx.peers.health(*it) == Health::Down;
        let guardians = cx.replicas.guardians(cx.config.host);
        self.asked_at.retain(|it, at| {
            let is_leaving = self.askers.contains(it) || self.leavers.contains(it);
            guardians.contains(it) && (is_down(it) || is_leaving && cx.now < *at + GONE_AFTER)
        });
        let is_due = |it| self.asked_at.get(it).is_some_and(|&at| at + LEAVES_AFTER <= cx.now);
        let staying = guardians.iter().filter(|it| !is_down(it) && !is_due(it));
        !self.asked_at.is_empty() && 1 + staying.count() < Quorums::of(1 + guardians.len()).commit
    }

    /// When that may next become true.
    pub fn look_at(&self, now: Time) -> Option<Time> {
        self.asked_at.values().map(|&at| at + LEAVES_AFTER).filter(|&at| at > now).min()
    }

    fn has_all_but(&self, cx: &Context, asker: HostId) -> bool {
        let mut missing = cx.peers.down().chain(self.leavers.iter().copied());
        !missing.any(|it| it != asker && cx.replicas.guardians(cx.config.host).contains(&it))
    }
}

fn ask_wards(cx: &mut Context) -> BTreeSet<HostId> {
    let (host, map) = (cx.config.host, &cx.config.placement);
    let wards = BTreeSet::from_iter((0..map.hosts()).filter(|&it| {
        cx.replicas.guardians(it).contains(&host)
            && map.state(it) != Some(State::Removed)
            && !cx.peers.is_down(cx.now, it)
            && !planted!("guardians-stop-first")
    }));
    wards.iter().for_each(|&ward| cx.send(ward, AskToStop {}));
    wards
}
