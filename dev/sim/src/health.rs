//! Since when each host, link and group has been well. What is promised to a transaction depends on
//! its own hosts and their groups alone, so these judges work in every season, whatever happens elsewhere.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use amalgam_core::{State, Time};
use amalgam_wire::{HostId, Reason, TxnId, peer::ClaimService};

use crate::{
    actors::{Role, Service},
    dice::ms,
    progress::{DECISION_TIME_MAX, LOOK_INTERVAL},
    truth::{Complaint, require},
    world::{MachineId, ProcessId, World},
};

/// After a host is back, others may for this long still believe that it is not.
pub const GRUDGE: Duration = ms(1000);

/// A host gives up a move that has not begun by then.
const MOVE_TIME_MAX: Duration = ms(5000);

#[derive(Default)]
pub struct Health {
    hosts: BTreeMap<HostId, Record>,
    next_look_at: Time,
    roaming: Roaming,
    /// When each host last asked each group to answer its fence.
    fenced_at: BTreeMap<(HostId, HostId), Time>,
    /// The last look at which a process that waits for a transaction's end was not owed it.
    excused_at: BTreeMap<(ProcessId, TxnId), Time>,
}

/// Each time is the end of the latest trouble of its kind, and may lie ahead.
#[derive(Clone, Copy, Default)]
struct Record {
    /// The daemon was dead or paused, its disk was slow or full, or another copy of it ran.
    ill_until: Time,
    /// It was at a gate, after a fault that may have cost it its proof.
    gated_until: Time,
    is_gated: bool,
    /// It was closed, or some server of it was.
    closed_until: Time,
    is_closed: bool,
    /// Its disk had no room.
    full_until: Time,
    is_full: bool,
    /// Its group changed members, or was about to.
    moved_until: Time,
}

/// The last times at which the roaming store had a reason to turn calls away.
#[derive(Default)]
struct Roaming {
    /// The operator's word to name it or to change its standbys, or a claim for a move that was ordered. It is a cause
    /// for claims, and excuses no failure by itself.
    operated_at: Time,
    /// When each host was last ordered to take it.
    ordered_at: BTreeMap<HostId, Time>,
    /// Each of these two counts only if it followed a fault or the operator.
    claimed_at: Time,
    vacant_at: Time,
}

impl Health {
    fn of(&self, host: HostId) -> Record {
        self.hosts.get(&host).copied().unwrap_or_default()
    }

    fn record(&mut self, host: HostId) -> &mut Record {
        self.hosts.entry(host).or_default()
    }

    pub fn note_illness(&mut self, host: HostId, until: Time) {
        let record = self.record(host);
        record.ill_until = until.max(record.ill_until);
        self.note_closed(host, until);
    }

    /// It counts as closed until a look finds it open, with all its servers.
    pub fn note_closed(&mut self, host: HostId, until: Time) {
        let record = self.record(host);
        (record.closed_until, record.is_closed) = (until.max(record.closed_until), true);
    }

    pub fn note_full_disk(&mut self, host: HostId, until: Time) {
        let record = self.record(host);
        (record.full_until, record.is_full) = (until.max(record.full_until), true);
        self.note_illness(host, until);
    }

    pub fn note_gate(&mut self, host: HostId, now: Time, is_gated: bool) {
        let record = self.record(host);
        if std::mem::replace(&mut record.is_gated, is_gated) {
            record.gated_until = now;
        }
    }

    pub fn note_fence(&mut self, host: HostId, birth: HostId, now: Time) {
        self.fenced_at.insert((host, birth), now);
    }

    pub fn note_move(&mut self, ward: HostId, now: Time) {
        self.record(ward).moved_until = now;
    }

    pub fn note_new_standbys(&mut self, now: Time) {
        self.roaming.operated_at = now;
    }

    pub fn note_order_to_take(&mut self, host: HostId, now: Time) {
        self.roaming.ordered_at.insert(host, now);
    }
}

impl World {
    pub fn note_illness(&mut self, id: MachineId, until: Time) {
        self.health.note_illness(self.machines[id].host, until);
    }

    /// A claim excuses failures only if it has a cause itself.
    pub fn note_claim(&mut self, claim: &ClaimService) {
        let (now, roaming) = (self.now(), &self.health.roaming);
        let ordered_at = roaming.ordered_at.get(&claim.claimer);
        if claim.is_planned && ordered_at.is_some_and(|&at| now <= at + MOVE_TIME_MAX + GRUDGE) {
            (self.health.roaming.operated_at, self.health.roaming.claimed_at) = (now, now);
        } else if now <= self.roaming_provoked_until().max(roaming.vacant_at + LOOK_INTERVAL) {
            self.health.roaming.claimed_at = now;
        } else {
            self.count("sim_needless_claims", 1);
        }
    }

    /// Until when the operator, or trouble among its hosts, may set the roaming store moving.
    fn roaming_provoked_until(&self) -> Time {
        let hosts = (0..self.mix.workload.roaming_hosts).filter(|&it| !self.is_removed(it));
        let hosts = BTreeSet::from_iter(hosts);
        let troubles = hosts.iter().map(|&host| self.troubled_until(host));
        let operated_at = self.health.roaming.operated_at;
        troubles.fold(self.network.troubled_until(&hosts).max(operated_at) + GRUDGE, Time::max)
    }

    fn look_for_vacancy(&mut self) {
        let (now, Roaming { claimed_at, vacant_at, .. }) = (self.now(), &self.health.roaming);
        let goes_on = now <= *claimed_at + GRUDGE || now <= *vacant_at + 2 * LOOK_INTERVAL;
        if self.roaming_host().is_none() && (goes_on || now <= self.roaming_provoked_until()) {
            self.health.roaming.vacant_at = now;
        }
    }

    /// Follows every event, and draws no dice.
    pub fn judge_the_well(&mut self) {
        while let Some(complaint) = self.truth.take_complaint() {
            self.judge_complaint(complaint);
        }
        if self.health.next_look_at <= self.now() {
            self.health.next_look_at = self.now() + LOOK_INTERVAL;
            (0..self.machines.len()).for_each(|id| self.examine(id));
            self.look_for_vacancy();
            self.judge_decisions_of_the_well();
            self.judge_cycles_of_the_well();
        }
    }

    /// Notes the troubles whose end nobody knew when they began.
    fn examine(&mut self, id: MachineId) {
        let (now, machine) = (self.now(), &self.machines[id]);
        let (host, is_current) = (machine.host, self.current[machine.host as usize] == id);
        let daemon = match (&machine.daemon, is_current) {
            (Some(daemon), true) => daemon,
            (None, false) => return,
            _ => return self.health.note_illness(host, now),
        };
        if self.health.of(host).is_full {
            self.health.note_full_disk(host, now);
            let record = self.health.record(host);
            // A daemon that was paused has yet to read what its disk said before.
            let ends_at = record.full_until.max(daemon.paused_until + LOOK_INTERVAL);
            // So has an old copy, which may answer a call before it finds that it was replaced.
            let copies =
                self.machines.iter().filter(|it| it.host == host).flat_map(|it| &it.daemon);
            let mut copies = copies.map(|it| it.host.replicas());
            record.is_full = now < ends_at || copies.any(|it| it.is_short_of_space());
        }
        let is_active = machine.map.state(host) == Some(State::Active);
        if self.health.of(host).is_closed || !is_active {
            let status = daemon.host.status();
            let serves = |&process: &ProcessId| match self.processes[process].role {
                Role::Server(Service::Gateway | Service::Roaming) => {
                    self.processes[process].is_connected()
                }
                Role::Server(it) => status.servers.iter().any(|name| name == it.name()),
                _ => true,
            };
            let is_open = is_active && status.open && machine.processes.iter().all(serves);
            self.health.note_closed(host, now);
            let record = self.health.record(host);
            record.is_closed = !is_open || now < record.closed_until;
        }
    }

    fn judge_decisions_of_the_well(&mut self) {
        let (now, mut excused_at) = (self.now(), BTreeMap::new());
        for (id, host, txn, since) in self.awaited_ends() {
            let released = self.released_at(host, txn).map(|released| released.max(since));
            if released.is_some_and(|released| now.since(released) < LOOK_INTERVAL) {
                continue;
            }
            let was_excused_at = self.health.excused_at.get(&(id, txn)).copied();
            let Some(released) = released.filter(|_| self.is_owed_the_end(host, txn)) else {
                excused_at.insert((id, txn), now);
                continue;
            };
            let owed_since = released.max(was_excused_at.unwrap_or_default());
            excused_at.insert((id, txn), owed_since);
            let is_late = |since| now.since(since) > DECISION_TIME_MAX;
            require!(
                self.truth,
                !(is_late(owed_since) && is_late(self.in_reach_of_majority_since(host, txn.birth))),
                DecidedInTime,
                "{}#{id} on host {host} still waits for the end of {txn}, with a well majority",
                self.processes[id].role.name()
            );
        }
        self.health.excused_at = excused_at;
    }

    /// A wait counts from when its server, and the hosts of both its transactions, were last ill.
    fn judge_cycles_of_the_well(&self) {
        self.truth.judge_cycles(|process, waiter, blocker| {
            let well_since = [waiter, blocker].map(|txn| {
                let hosts = self.truth.hosts_of(txn);
                let ill = hosts.iter().map(|&host| self.health.of(host).ill_until);
                ill.fold(self.network.troubled_until(hosts), Time::max)
            });
            let is_owed = !self.is_excused(waiter.birth) && !self.is_excused(blocker.birth);
            let paused_until = self.processes[process].paused_until;
            is_owed.then(|| well_since.into_iter().fold(paused_until, Time::max))
        });
    }

    /// Until when a host may fail calls, or others may believe that it does.
    fn troubled_until(&self, host: HostId) -> Time {
        match self.health.of(host) {
            record if record.is_closed || self.is_excused(host) => self.now(),
            record => record.closed_until.max(self.leads_majority_since(host)) + GRUDGE,
        }
    }

    fn judge_complaint(&mut self, Complaint { txn, abort, begun_at }: Complaint) {
        let (now, hosts) = (self.now(), self.truth.hosts_of(txn));
        let troubled_until = |&host: &HostId| {
            let record = self.health.of(host);
            match abort.reason() {
                Reason::Overload if record.is_full => now,
                Reason::Overload => record.full_until,
                _ => self.troubled_until(host),
            }
        };
        // A host that redeems a stray token is called, and refuses like any other.
        let is_named = |host: &&HostId| abort.detail == format!("the disk of host {host} is full");
        let strays = self.truth.strays_of(txn).iter().filter(is_named);
        // Whoever knows of a removal ignores that host, which may not know yet.
        let is_shunned = |lost| {
            let knows = |&it: &HostId| self.machine_of(it).map.state(lost) == Some(State::Removed);
            hosts.contains(&lost) && hosts.iter().any(knows)
        };
        let is_fencing = |lost| hosts.contains(&lost) && self.has_fenced_in_vain(lost, begun_at);
        let Roaming { claimed_at, vacant_at, .. } = self.health.roaming;
        let has_roamed =
            self.truth.has_called_roaming(txn) && begun_at <= claimed_at.max(vacant_at) + GRUDGE;
        let has_cause = hosts.iter().chain(strays).any(|host| begun_at <= troubled_until(host))
            || abort.reason() == Reason::Failure && has_roamed
            || abort.reason() == Reason::Failure && abort.lost_host.is_some_and(is_shunned)
            || abort.reason() == Reason::Failure && abort.lost_host.is_some_and(is_fencing)
            || abort.reason() == Reason::Failure
                && begun_at <= self.network.troubled_until(hosts) + GRUDGE;
        require!(self.truth, has_cause, Reasons, "{txn} was {abort}, but {hosts:?} were well");
    }

    /// Whether, since then, a host has kept its stores closed for a group that was in trouble, and did not answer its fence.
    fn has_fenced_in_vain(&self, host: HostId, since: Time) -> bool {
        let mut fences = self.health.fenced_at.range((host, 0)..=(host, HostId::MAX));
        fences.any(|(&(_, birth), &at)| {
            // A takeover takes its time, which the judge of decisions bounds.
            let members = self.members(birth);
            let guardians = Vec::from_iter(members.iter().copied().filter(|&it| it != birth));
            let needed = self.quorum(members.len()) - 1;
            let gagged_at = self.network.gagged_at(host, birth, &guardians, needed);
            let unfit_until = self.health.of(birth).ill_until.max(gagged_at);
            let answers_from = self.in_reach_of_majority_since(host, birth).max(unfit_until);
            since <= at + GRUDGE && (self.is_excused(birth) || since <= answers_from + GRUDGE)
        })
    }

    /// Since when some one majority of a group has been well, and linked to each other and to `host`.
    fn in_reach_of_majority_since(&self, host: HostId, ward: HostId) -> Time {
        let Record { ill_until, .. } = self.health.of(host);
        self.majority_since(ward, |_| true, host).max(ill_until)
    }

    fn leads_majority_since(&self, ward: HostId) -> Time {
        self.majority_since(ward, |some| some.contains(&ward), ward)
    }

    fn majority_since(
        &self,
        ward: HostId,
        counts: impl Fn(&BTreeSet<HostId>) -> bool,
        asker: HostId,
    ) -> Time {
        let (now, group) = (self.now(), self.members(ward));
        let votes_since = |&host: &HostId| match self.health.of(host) {
            Record { is_gated: true, .. } => now,
            record => record.ill_until.max(record.gated_until),
        };
        let subsets = (0..1_u32 << group.len()).map(|bits| {
            let chosen = (0..).zip(&group).filter(move |(bit, _)| bits >> bit & 1 == 1);
            BTreeSet::from_iter(chosen.map(|(_, &host)| host))
        });
        let majorities =
            subsets.filter(|some| some.len() == self.quorum(group.len()) && counts(some));
        let well_since = majorities.map(|mut some| {
            let voting = some.iter().map(votes_since).max().unwrap_or_default();
            some.insert(asker);
            voting.max(self.network.troubled_until(&some))
        });
        well_since.min().unwrap_or(now).max(self.health.of(ward).moved_until)
    }
}
