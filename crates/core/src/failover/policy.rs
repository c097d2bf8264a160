//! When a standby claims, and which of two claims goes first. A wrong choice costs time, never a right answer.

use std::{cmp::Reverse, collections::BTreeSet, time::Duration};

use amalgam_wire::{
    HostId,
    peer::{AskRole, ClaimService, RoleAnswer},
    record::ServiceCopy,
};

use super::{is_member, service_of, watchdog::Watchdog};
use crate::{Time, context::Context, replica::Standing};

/// A standby with a process asks the other candidates for their roles this often.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A planned move that waits for so long is given up, or it might happen hours after the operator has left.
pub(super) const PLAN_TIME_MAX: Duration = Duration::from_secs(5);
/// A start that ends sooner than this costs less than a failover, after which every standby copies the service anew.
const REPLAY_PATIENCE: Duration = Duration::from_millis(250);

/// How well a standby could take over, as far as it has followed the service.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Readiness {
    /// The service does not fit into its log.
    NoRoom,
    #[default]
    Behind,
    /// Its process has replayed all that the serving host had decided when it was last asked.
    CaughtUp,
}

/// The host that last said that it serves.
pub(super) struct Owner {
    pub host: HostId,
    pub copy: ServiceCopy,
    is_replaying: bool,
}

#[derive(Default)]
pub(super) struct Policy {
    owner: Option<Owner>,
    /// A standby claims then, unless it hears again that another host serves or is about to.
    claim_at: Time,
    /// Until then, after a claim that has failed, a slow start elsewhere is no reason for another.
    backs_off_until: Time,
    /// How much later than that it claims, so that the standbys before it on the list go first.
    deference: Duration,
    /// The number of the last copy that this host gave up because it could not serve.
    failed_copy: Option<u64>,
    /// The other candidates that have answered since their links were last lost.
    heard: BTreeSet<HostId>,
    /// Until then an operator wants the service here.
    planned_until: Time,
    /// None while this host could not claim.
    poll_at: Option<Time>,
    /// Since when no process has held the server's name.
    vacant_since: Option<Time>,
    /// Since when this host has had the service, and no process that takes calls.
    unready_since: Option<Time>,
    is_stopping: bool,
    /// This host serves, and vetoes every call because of its list of callers.
    pub is_closed: bool,
    pub readiness: Readiness,
    pub watchdog: Watchdog,
}

impl Policy {
    /// A host with a whole copy was most likely the last to serve, and does not wait.
    pub fn new(cx: &Context, server: &str) -> Self {
        let has_copy = cx.replicas.own_ledger().copy_number(server).is_some();
        let claim_at = if has_copy { cx.now } else { cx.now + cx.config.patience };
        Self { claim_at, ..Self::default() }
    }

    pub fn owner(&self) -> Option<&Owner> {
        self.owner.as_ref()
    }

    pub fn forget_owner(&mut self) {
        (self.owner, self.deference) = (None, Duration::ZERO);
    }

    /// This host hands the service over.
    pub fn note_relief(&mut self, cx: &Context, server: &str) {
        let number = cx.replicas.own_ledger().copy_number(server);
        self.failed_copy = number.filter(|_| !self.is_able(cx));
    }

    /// While another host serves, the claim waits until this one has nearly all of its records.
    pub fn plan(&mut self, now: Time) {
        self.planned_until = now + PLAN_TIME_MAX;
    }

    pub fn is_planned(&self, now: Time) -> bool {
        now < self.planned_until
    }

    pub fn end_plan(&mut self) {
        self.planned_until = Time(0);
    }

    /// Gives another host time to open the service, or to say that it still serves.
    pub fn wait(&mut self, cx: &Context) {
        self.claim_at = cx.now + cx.config.patience;
    }

    /// This host's claim has failed by itself. The hosts that yielded to it get their turn before it tries again.
    pub fn back_off(&mut self, now: Time, patience: Duration) {
        self.claim_at = now + 2 * patience;
        self.backs_off_until = self.claim_at;
        // This turn's poll is over, and nothing else may wake an idle host.
        self.poll_at = Some(now + POLL_INTERVAL);
        self.end_plan();
    }

    fn is_backing_off(&self, now: Time) -> bool {
        now < self.backs_off_until
    }

    pub fn note_gone(&mut self, now: Time, host: HostId) {
        self.heard.remove(&host);
        if self.owner.take_if(|it| it.host == host).is_some() {
            self.claim_at = now;
        }
    }

    pub fn note_process(&mut self, now: Time, is_attached: bool, is_stopping: bool) {
        self.vacant_since = self.vacant_since.or(Some(now)).filter(|_| !is_attached);
        self.is_stopping = is_stopping;
    }

    pub fn note_unready(&mut self, now: Time, is_unready: bool) {
        self.unready_since = self.unready_since.or(Some(now)).filter(|_| is_unready);
    }

    /// Whether callers have waited so long for a process that a standby which has caught up should take over.
    pub fn has_waited_for_start(&self, now: Time) -> bool {
        self.unready_since.is_some_and(|it| now.since(it) >= REPLAY_PATIENCE)
    }

    /// Whether this standby would serve sooner than the host that has the service.
    pub fn outruns_owner(&self) -> bool {
        self.readiness == Readiness::CaughtUp && self.owner().is_some_and(|it| it.is_replaying)
    }

    pub fn handle_role(&mut self, cx: &Context, host: HostId, answer: &RoleAnswer) {
        self.heard.insert(host);
        if let Some(ms) = answer.start_ms.filter(|_| answer.copy.is_some()) {
            self.watchdog.start_time = Duration::from_millis(ms.into());
        }
        // A claim without room would only close the service for a while, and so would one with another list of callers.
        let would_veto =
            cx.rights.lists.closure(&cx.config, &answer.server, answer.copy.as_ref()).is_some();
        let stays = answer.is_active
            || answer.copy.is_some() && (self.readiness == Readiness::NoRoom || would_veto);
        match &answer.copy {
            Some(_) if !stays => return self.note_gone(cx.now, host),
            Some(copy) => {
                let candidates = &copy.candidates;
                let is_rival = |it: &&HostId| **it != host && self.heard.contains(it);
                let ahead = candidates.iter().take_while(|&&it| it != cx.config.host);
                let mut place = ahead.filter(is_rival).count();
                // A host that has failed goes last until the others have had their turns.
                let turns = candidates.len().saturating_sub(1) as u64;
                let rivals = candidates.iter().filter(is_rival).count();
                let has_failed = self.failed_copy.is_some_and(|it| copy.number < it + turns);
                if rivals > 0 && (has_failed || would_veto) {
                    place += rivals + 1;
                }
                // Their polls are out of step by up to one interval.
                self.deference = 2 * poll_interval(cx) * place as u32;
                let is_replaying = answer.is_replaying() && !would_veto;
                self.owner = Some(Owner { host, copy: copy.clone(), is_replaying });
                if self.outruns_owner() && !self.is_backing_off(cx.now) {
                    return self.claim_at = self.claim_at.min(cx.now);
                }
            }
            None => {}
        }
        if stays {
            self.wait(cx);
        }
    }

    /// Whether this host could take calls soon. A process that has gone gets a moment to start again.
    pub fn is_able(&self, cx: &Context) -> bool {
        !self.is_stopping
            && !self.is_closed
            && !self.watchdog.is_alarmed(cx.now)
            && self.vacant_since.is_none_or(|it| cx.now.since(it) < cx.config.patience)
            && (cx.replicas.standing() == Standing::Open || cx.is_reopening())
    }

    /// Asks for the others' roles if that is due. True if it is time to claim.
    pub fn poll(&mut self, cx: &mut Context, server: &str, may_claim: bool) -> bool {
        if !may_claim || self.is_stopping || self.vacant_since.is_some() {
            self.poll_at = None;
            return false;
        }
        if self.poll_at.is_none_or(|at| at <= cx.now) {
            self.poll_at = Some(cx.now + poll_interval(cx));
            others(cx, server)
                .into_iter()
                .for_each(|it| cx.send(it, AskRole { server: server.into() }));
        }
        let is_due = self.claim_at + self.deference <= cx.now;
        // The owner may only have been silent. It would yield to a planned claim, although this host lacks its records.
        if is_due && self.owner.is_some() {
            self.end_plan();
        }
        is_due
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.poll_at.map(|at| at.min(self.claim_at + self.deference))
    }
}

fn poll_interval(cx: &Context) -> Duration {
    POLL_INTERVAL.min(cx.config.patience / 4)
}

/// The other hosts that may have a copy, as far as the map says.
pub(super) fn others(cx: &Context, server: &str) -> Vec<HostId> {
    let hosts = service_of(cx, server).into_iter().flat_map(|it| it.hosts.iter().copied());
    hosts.filter(|&host| host != cx.config.host && is_member(cx, host)).collect()
}

/// Whether this host's claim goes before the rival's. Both sides must see the same order, or each would refuse the other.
///
/// A service's first host goes first while it has no copy, since only it can give the records their first number. Then
/// comes a planned claim, then the newer copy, and then the list's order.
pub(super) fn goes_first(cx: &Context, is_planned: bool, rival: &ClaimService) -> bool {
    let service = service_of(cx, &rival.server);
    let listed = service.map_or(&[][..], |it| &it.candidates);
    let rank = |host, is_planned, number: Option<u64>| {
        let is_founder = number.is_none() && service.is_some_and(|it| it.first == host);
        let place = listed.iter().take_while(|&&it| it != host).count();
        (is_founder, is_planned, number, Reverse((place, host)))
    };
    let number = cx.replicas.own_ledger().copy_number(&rival.server);
    rank(cx.config.host, is_planned, number) > rank(rival.claimer, rival.is_planned, rival.number)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_claim_that_is_given_up_leaves_a_timer() {
        let mut policy = Policy::default();
        policy.back_off(Time(0), Duration::from_secs(1));
        assert!(policy.wake_at().is_some_and(|at| at <= policy.claim_at));
    }
}
