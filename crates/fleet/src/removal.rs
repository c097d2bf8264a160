//! Takes a host out for ever.
//!
//! Its log says what became of the transactions that it began, and may hold other hosts' commits. As a
//! rule its guardians keep that log until nobody needs it. One that has no other replica ends with its
//! host, so the command must see to that itself, and then tell everybody that the group is dissolved.
//!
//! A server that keeps its state elsewhere may have left transactions prepared there, which an operator must
//! then finish. Such a host is *unsettled*, and the outcomes of its time are kept until the operator says that it is not.

use std::collections::BTreeSet;

use amalgam_core::replica::reopening::survivors_needed;
use amalgam_wire::{
    HostId,
    fleet::{Held, Order, Reopen, Restate, State},
    replica::{Position, ReplicaState, Roster},
};
use anyhow::{Context, Result, bail, ensure};

use super::{Fleet, GroupView, line, list};
use amalgam_daemon::Cluster;

/// What the operator says of a host that is to be removed.
#[derive(Clone, Copy)]
pub struct Removal {
    /// Which.
    pub host: HostId,
    /// It will never answer again.
    pub is_dead: bool,
    /// If its log has no other replica, whatever other hosts still need from it is given up.
    pub accepts_loss: bool,
}

impl Fleet {
    /// Fails unless [`Self::remove`] would go ahead.
    pub fn check_removal(&self, removal: Removal) -> Result<()> {
        let Removal { host, is_dead, accepts_loss } = removal;
        if self.state(host)? == State::Removed {
            return Ok(());
        }
        if let Some(refusal) = self.refusal(host) {
            bail!("host {host} runs, but {refusal}. Mend that, or stop its daemon and say --dead");
        }
        match (self.reply(host), is_dead) {
            (Some(_), true) => bail!("host {host} is not dead: it answers"),
            (None, false) => {
                bail!("host {host} does not answer; say --dead if it is gone for good")
            }
            _ => {}
        }
        let aside = self.reply(host).map_or(&[][..], |it| &it.answer.groups_with_excess);
        ensure!(
            aside.is_empty() || accepts_loss,
            "host {host} has set aside what may be the last copy of commits in the logs of hosts {}; \
             see `amalgam fleet discard`",
            list(aside)
        );
        let own_too = !self.has_only_copy(host);
        let is_stalled = |group: &GroupView| {
            !(group.has_majority() || is_dead && self.only_waits_for(group, host))
        };
        if let Some(stalled) = self.seats(host, own_too).find(is_stalled) {
            bail!(
                "the log of host {} has no majority, and may need host {host} to get one again; \
                 bring hosts back or replace them, and if that cannot be done see `amalgam fleet reopen`",
                stalled.ward
            );
        }
        // Its seat in its own group moves only once it is shut out. A group of two is then reopened.
        if let Some(own) = self.group(host).ok().filter(|it| own_too && it.members.len() > 2) {
            let others = own.members.iter().filter(|&&it| it != host && self.reply(it).is_some());
            ensure!(
                others.count() >= own.quorum,
                "the log of host {host} would have no majority without it; bring its guardians back, \
                 or give their seats to others with `amalgam fleet move`"
            );
        }
        self.check_emptying(removal)?;
        // What a host that answers needs from another that runs is only a matter of time.
        let is_hopeless = is_dead || !self.silent_besides(host).is_empty();
        match self.need_for(host).filter(|_| !own_too && is_hopeless && !accepts_loss) {
            Some(need) => bail!(
                "the log of host {host} has no other replica, and {need}. Bring the hosts back. If \
                 that cannot be done, --accept-data-loss gives up what they still need from that log, \
                 which may leave transactions half applied"
            ),
            None => self.ensure_successors(host, own_too),
        }
    }

    /// For ever. Returns once no group counts on the host, and its key is of no use.
    pub fn remove(&mut self, removal: Removal) -> Result<()> {
        let Removal { host, is_dead, accepts_loss } = removal;
        self.check_removal(removal)?;
        let need = |fleet: &Self| {
            fleet.need_for(host).filter(|_| !accepts_loss && fleet.has_only_copy(host))
        };
        let mut last = None;
        if self.state(host)? != State::Removed {
            if is_dead {
                self.ensure_nobody_reaches(&[host])?;
            }
            self.empty(removal)?;
            if !is_dead {
                self.close(removal)?;
                self.wait(need)?;
                last = self.await_only_guardian(host)?;
            }
            let before = self.cluster.clone();
            self.shut_out_for_good(removal)?;
            self.dismiss(&before, host);
        }
        // Only now that it is shut out is it certain that a host has never started.
        self.wait(need)?;
        if self.has_only_copy(host) && self.epoch(host) == 0 {
            let next = Some(Roster { group: host, epoch: 1, ..Roster::default() });
            self.decree(Reopen { group: host, epoch: 0, survivors: Vec::new(), next, term: None })?;
        } else if self.group(host).is_ok_and(|it| it.members.len() == 2 && it.members[0] == host) {
            // Its one guardian is no majority, but has every commit. The ward has shown that it was not set back.
            let is_level =
                |it: &ReplicaState| !it.at_gate && last.is_some_and(|last| it.last >= last);
            let is_sure = self.states(host).values().all(is_level);
            self.reopen(host, is_sure).with_context(|| {
                format!(
                    "host {host} is shut out, but its log is not reopened; see `amalgam fleet reopen \
                     {host}`, and then run this command again"
                )
            })?;
        }
        self.wait(|fleet| fleet.duties(host, true))?;
        self.seal()?;
        self.wait(|fleet| fleet.unheard_majority(host))
    }

    /// The waits before this may have taken minutes, so it checks all again.
    fn shut_out_for_good(&mut self, removal: Removal) -> Result<()> {
        let Removal { host, is_dead, .. } = removal;
        self.outwait(|fleet| fleet.check_removal(removal))?;
        self.change_for(Some(removal), |fleet| {
            let state = fleet.state(host)?;
            if state == State::Removed {
                return Ok(None);
            }
            let is_closed = is_dead || state == State::Closed;
            ensure!(is_closed, "another operator has made host {host} {state:?} at the same time");
            fleet.check_removal(removal)?;
            if let Some(service) = fleet.services_of(removal).first() {
                bail!(
                    "the service {} needs host {host} again; run this command again",
                    service.name
                );
            }
            fleet.restatement(host, State::Removed).map(Some)
        })
    }

    /// The servers of a host that may have data, whether they run or not, and how many more there are.
    pub fn servers_of(&self, host: HostId) -> (BTreeSet<String>, usize) {
        let replicas = || self.replicas().map(|(_, it)| it).filter(|it| it.group == host);
        let running = self.reply(host).into_iter().flat_map(|it| &it.answer.servers);
        let named = running.chain(replicas().flat_map(|it| &it.servers_with_data));
        let unnamed = replicas().map(|it| {
            (it.servers_with_data_count() as usize).saturating_sub(it.servers_with_data.len())
        });
        // A host keeps its old copy of a service that has left it.
        let map = self.cluster.placement();
        let has_left =
            |server| map.service_at(host, server).is_some_and(|it| !it.candidates.contains(&host));
        (named.filter(|it| !has_left(it)).cloned().collect(), unnamed.max().unwrap_or(0))
    }

    /// The operator's word that nothing is left prepared by the servers of a removed host.
    pub fn settle(&mut self, host: HostId) -> Result<()> {
        ensure!(self.state(host)? == State::Removed, "host {host} has not been removed");
        let (state, clock) = (State::Removed.into(), self.next_number());
        self.decree(Restate { host, state, clock, is_unsettled: None })
    }

    /// Nobody can say that of a dead host whose log has no other replica, so that one may.
    pub(super) fn may_have_outside_state(&self, host: HostId) -> bool {
        let mut replicas = self.replicas().filter(|(_, it)| it.group == host).peekable();
        replicas.peek().is_none() && self.cluster.hosts[host as usize].guardians.is_empty()
            || replicas.any(|(_, it)| it.may_have_outside_state())
    }

    /// The hosts that may not know yet that this one is shut out.
    pub fn unaware_of(&self, host: HostId) -> Vec<HostId> {
        self.silent_besides(host)
    }

    /// Returns once the host takes no call, and has no part in any transaction.
    fn close(&mut self, removal: Removal) -> Result<()> {
        let host = removal.host;
        self.drain(host)?;
        // Only from now on can no list gain the host.
        self.outwait(|fleet| fleet.check_emptying(removal))?;
        self.empty(removal)?;
        self.change(|fleet| {
            let state = fleet.state(host)?;
            ensure!(
                state != State::Active,
                "another operator has resumed host {host} at the same time"
            );
            fleet.restatement(host, State::Closed).map(Some)
        })?;
        self.await_effect(host, State::Closed, |fleet| match fleet.reply(host).map(|it| it.answer.transactions) {
            Some(0) => None,
            Some(_) => Some(format!(
                "transactions are still under way on host {host}, which takes no calls unless it is \
                 drained or resumed"
            )),
            None => Some(format!("host {host} does not answer")),
        })
    }

    /// With two replicas, returns where the host's log ends, once its guardian has all of that.
    fn await_only_guardian(&mut self, host: HostId) -> Result<Option<Position>> {
        let is_pair = self.group(host).is_ok_and(|it| it.members.len() == 2);
        let own = self.states(host).remove(&host).filter(|it| is_pair && !it.at_gate);
        let last = own.map(|it| it.last);
        self.wait(|fleet| {
            let is_behind = fleet.states(host).values().any(|it| Some(it.last) < last);
            is_behind.then(|| format!("the guardian of host {host} lacks the end of its log"))
        })?;
        Ok(last)
    }

    /// No guardian could answer for it.
    pub(super) fn has_only_copy(&self, host: HostId) -> bool {
        self.cluster.hosts[host as usize].guardians.is_empty() || self.has_left_no_trace(host)
    }

    /// Why somebody may still need the host's log.
    fn need_for(&self, host: HostId) -> Option<String> {
        if self.has_surely_never_started(host) {
            return None;
        }
        let those = |is_meant: &dyn Fn(HostId) -> bool| {
            let hosts = self.cluster.present().filter(|&it| it != host && is_meant(it));
            Some(list(&Vec::from_iter(hosts))).filter(|hosts| !hosts.is_empty())
        };
        let is_needy = |&it: &HostId| it != host && self.cluster.hosts[it as usize].is_unsettled;
        if let Some(other) = (0..self.cluster.hosts.len() as HostId).find(is_needy) {
            return Some(format!("host {other} is unsettled; see `amalgam fleet settle`"));
        }
        let answer = |host| self.reply(host).map(|reply| &reply.answer);
        let cannot_say =
            |it| answer(it).is_none_or(|answer| !answer.open) && !self.has_left_no_trace(it);
        if let Some(hosts) = those(&cannot_say) {
            return Some(format!("hosts {hosts} cannot say whether they still need it"));
        }
        if let Some(hosts) = those(&|it| answer(it).is_some_and(|it| it.depends_on.contains(&host)))
        {
            return Some(format!("hosts {hosts} need the word of host {host} on some transaction"));
        }
        let held = those(&|it| answer(host).is_some_and(|own| own.holds_redo_of.contains(&it)));
        held.map(|hosts| format!("host {host} may hold the only copy of commits on hosts {hosts}"))
    }

    /// The other members are a majority, and their gates wait only to hear from this one. Enough of
    /// them have their disks to have every commit between them.
    fn only_waits_for(&self, group: &GroupView, host: HostId) -> bool {
        let (mut states, seats) = (self.states(group.ward), group.members.len());
        states.retain(|it, state| *it != host && state.roster.epoch == group.epoch);
        let whole = states.values().filter(|state| !state.rebuilding && !state.lacks_records);
        states.len() == seats - 1
            && 2 * states.len() > seats
            && whole.count() >= survivors_needed(seats)
    }

    /// A host believes a new link once it has seen the maps of a majority of some group, or of the fleet
    /// (see [`amalgam_daemon::quarantine`]). So no majority may consist of this host and those without the decree,
    /// whichever rosters those remember.
    fn unheard_majority(&self, host: HostId) -> Option<String> {
        let silent = self.silent_besides(host);
        let believers = BTreeSet::from_iter(silent.iter().copied().chain([host]));
        let map = self.cluster.placement();
        let mut firsts = (0..map.hosts()).map(|ward| [&[ward], map.guardians(ward)].concat());
        let is_majority = self.were_ever_most_hosts(&believers, host)
            || firsts.any(|first| self.were_ever_majority(&believers, &first));
        (!silent.is_empty() && is_majority).then(|| {
            format!(
                "host {host} is removed, but hosts {} have not heard that, and could still take its \
                 key; bring them back, or remove those that are gone for good",
                list(&silent)
            )
        })
    }

    /// Whether these hosts are a majority by any map that has the removed one, however few were added to it.
    fn were_ever_most_hosts(&self, hosts: &BTreeSet<HostId>, removed: HostId) -> bool {
        let sizes = removed + 1..=self.cluster.hosts.len() as HostId;
        sizes.filter(|&size| !self.cluster.is_founder(size)).any(|size| {
            let others = self.cluster.present().filter(|&it| it < size && it != removed);
            2 * hosts.range(..size).count() > others.count() + 1
        })
    }

    /// Whether these hosts may have been a majority in any epoch of the group that began with these members.
    fn were_ever_majority(&self, hosts: &BTreeSet<HostId>, first: &[HostId]) -> bool {
        let ward = first[0];
        let count = |members: &[HostId]| members.iter().filter(|it| hosts.contains(it)).count();
        let seats = match self.rosters.get(&ward) {
            None => count(first),
            Some(second) if second.epoch == 1 => count(first).max(count(&second.members)),
            // Nobody keeps the rosters in between. Any host may have had a seat that was fit for one.
            Some(_) => {
                let sites = hosts.iter().map(|&it| (it, &self.cluster.hosts[it as usize]));
                let fit = sites.filter(|(host, site)| *host == ward || !site.edge);
                BTreeSet::from_iter(fit.map(|(_, site)| &site.failure_domain)).len()
            }
        };
        2 * seats > first.len()
    }

    /// Nobody dials a removed host, so it would learn of its removal only when it next has work.
    fn dismiss(&self, before: &Cluster, host: HostId) {
        let decrees = self.cluster.beyond(&before.held());
        let order = Order { decrees, ..Default::default() };
        let _ = line::ask(before, &Held::default(), &self.credentials, host, order);
    }
}
