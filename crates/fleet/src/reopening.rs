//! Drives a [reopening](amalgam_core::replica::reopening), and sees to it that there is only one.
//!
//! The two halves of a group could each be reopened, by two operators or at two times, and then go
//! their own ways. So the survivors are first named in a decree, which most hosts must have. Whoever
//! finds one that names the other half gives up. The decree also bounds the terms of the orders, and is how a
//! survivor that loses its disk learns that it may have made promises here.

use amalgam_core::replica::reopening::{Next, Refusal, Reopening, States};
use amalgam_wire::{
    HostId,
    fleet::{Reopen, State},
    replica::ReplicaState,
};
use anyhow::{Context, Result, bail, ensure};

use super::{Fleet, list};

impl Fleet {
    /// The hosts whose logs have no majority.
    pub fn stalled(&self) -> Vec<HostId> {
        self.groups().iter().filter(|group| !group.has_majority()).map(|it| it.ward).collect()
    }

    /// Gives the seats of a group's missing members to other hosts, unless that might lose a commit.
    /// Those have yet to copy the log when it returns. The missing are shut out first, so their machines
    /// must have been [taken as off](Self::take_as_off).
    pub fn reopen(&mut self, ward: HostId, no_disk_is_old: bool) -> Result<()> {
        self.state(ward)?;
        self.is_mending = true;
        // A host without power would hold up every step for seconds. It is safe to miss its return.
        self.given_up =
            self.replies.keys().copied().filter(|&it| self.reply(it).is_none()).collect();
        // If the group was changing its members, the first round only completes that change.
        let error = loop {
            let reopening = self.begin_reopening(ward, no_disk_is_old);
            if let Err(error) =
                reopening.map_err(Into::into).and_then(|it| self.end_epoch(ward, &it))
            {
                break error;
            }
        };
        self.given_up.clear();
        if error.downcast_ref() == Some(&Refusal::NotNeeded) { Ok(()) } else { Err(error) }
    }

    /// Returns once the logs of these hosts have a majority.
    pub fn wait_for_majorities(&mut self, wards: &[HostId]) -> Result<()> {
        self.wait(|fleet| {
            let ward = fleet.stalled().into_iter().find(|ward| wards.contains(ward))?;
            fleet.tell_of_members_off(ward);
            if let Some(stall) = fleet.stall_of(ward) {
                return Some(stall);
            }
            let states = fleet.states(ward);
            let silent = fleet.group(ward).ok()?.members.into_iter().find(|it| !states.contains_key(it));
            Some(match silent.filter(|_| states.values().all(|state| state.at_gate)) {
                Some(host) => format!(
                    "the log of host {ward} may be waiting for host {host}, as `amalgam status` would say; \
                     if that is gone for good, remove or replace it"
                ),
                None => format!("the members are copying the log of host {ward}"),
            })
        })
    }

    /// What a member of this host's group says that it needs of the operator.
    pub(super) fn stall_of(&self, ward: HostId) -> Option<String> {
        let replicas =
            self.replicas().filter(|(_, it)| it.group == ward && it.epoch == self.epoch(ward));
        let stalls =
            replicas.filter_map(|(host, it)| Some(format!("host {host}: {}", it.stall.as_ref()?)));
        let stalls = stalls.reduce(|all, next| format!("{all}; {next}"))?;
        Some(format!("the log of host {ward} has no majority yet ({stalls})"))
    }

    pub(super) fn states(&self, ward: HostId) -> States {
        let replicas = self.replicas().filter(|(_, replica)| replica.group == ward);
        replicas.filter_map(|(host, replica)| Some((host, replica.state.clone()?))).collect()
    }

    fn begin_reopening(
        &mut self,
        ward: HostId,
        no_disk_is_old: bool,
    ) -> Result<Reopening, Refusal> {
        let states = self.states(ward);
        let runs = self.replicas().filter_map(|(host, it)| Some((host, it.state.as_ref()?.run)));
        let runs = runs.collect();
        let vouched_for = self.runs_vouched_for.get_or_insert(runs);
        let reopening = Reopening::begin(&states, no_disk_is_old)?;
        let is_new = |host: &&HostId| vouched_for.get(host) != Some(&states[host].run);
        match reopening.survivors().iter().find(is_new) {
            Some(&host) => Err(Refusal::Restarted(host)),
            None => Ok(reopening),
        }
    }

    fn end_epoch(&mut self, ward: HostId, reopening: &Reopening) -> Result<()> {
        ensure!(reopening.epoch() >= self.epoch(ward), Refusal::Changed);
        let members = self.next_members(ward, reopening).context(
            "no host that answers could take a seat; `amalgam fleet replace` gives a missing member \
             a new machine, which loses nothing either",
        )?;
        self.ensure_most_are_left()?;
        self.ensure_unrivalled(&reopening.claim(0))?;
        if let Err(error) = self.shut_out_silent_members(ward, reopening.survivors()[0]) {
            // The reason may be that a missing host is back.
            self.given_up.clear();
            self.canvass()?;
            ensure!(!self.group(ward)?.has_majority(), Refusal::NotNeeded);
            return Err(error);
        }
        let term = self.states(ward).values().map(|state| state.term).max();
        // Only a leader writes anything but a handover, and only a majority elects one. So a missing
        // host is back, and more orders would only depose that leader again.
        let next = |states: States| {
            let is_led = |it: &ReplicaState| Some(it.last.term) > term && it.handover.is_none();
            match states.values().any(is_led) {
                true => Err(Refusal::NotNeeded),
                false => reopening.next(&states, &members),
            }
        };
        let mut claim = reopening.claim(term.unwrap_or(0) + 1);
        let roster = loop {
            self.ensure_unrivalled(&claim)?;
            self.decree(claim.clone())?;
            self.ensure_unrivalled(&claim)?;
            let mut outcome = None;
            self.wait(|fleet| match next(fleet.states(ward)) {
                Ok(Next::Await(host)) => {
                    Some(format!("host {host} has yet to store all of the log of host {ward}"))
                }
                Ok(Next::Order(hosts, order)) if order.term <= claim.term() => {
                    fleet.tell(hosts.into_iter().map(|host| (host, Some(order.clone().into()))));
                    Some(format!(
                        "hosts {} are agreeing on the log of host {ward}",
                        list(&claim.survivors)
                    ))
                }
                step => outcome.replace(step).and(None),
            })?;
            match outcome.expect("the wait has ended")? {
                Next::Publish(roster) => break roster,
                Next::Order(_, order) => claim = reopening.claim(order.term),
                Next::Await(_) => {}
            }
        };
        (self.narrate)(&format!("the log of host {ward} moves to hosts {}", list(&roster.members)));
        self.decree(Reopen { next: Some(roster), ..claim })
    }

    /// A ward that was removed has no claim to its seat, which goes to an executor.
    fn next_members(&self, ward: HostId, reopening: &Reopening) -> Option<Vec<HostId>> {
        let successor = |stayers: &[HostId]| self.spares(stayers, None).first().copied();
        let before = self.group(ward).ok()?.members;
        let mut members = reopening.members(successor).unwrap_or(before.clone());
        if members[0] == ward && self.state(ward).ok()? == State::Removed {
            members[0] = successor(&members[1..]).unwrap_or(ward);
        }
        (members != before).then_some(members)
    }

    fn ensure_unrivalled(&self, claim: &Reopen) -> Result<()> {
        self.ensure_majority()?;
        let is_rival = |other: &&Reopen| {
            (other.group, other.epoch) == (claim.group, claim.epoch)
                && !other.survivors.iter().any(|host| claim.survivors.contains(host))
        };
        match self.cluster.reopenings().find(is_rival) {
            Some(rival) => bail!(
                "it was being reopened from hosts {}, and may have gone on there; bring one of them back",
                list(&rival.survivors)
            ),
            None => Ok(()),
        }
    }
}
