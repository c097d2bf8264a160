//! Keeps this host's replicas in step with the rosters that it knows: it makes those that it should
//! have, moves them to later epochs, and drops those that it has lost its seat in.

use amalgam_wire::{
    HostId,
    replica::{
        AskEpoch, Body, Engaged, GroupMessage, Invite, Outdated, Promises, Roster, SameEpoch,
    },
};
use rand::Rng;

use super::{
    Event, OWN, Replicas, Shared, Standing, find,
    group::{Condition, Group},
    store::Store,
};
use crate::{Fatal, Outbox, Output, State, Time};

fn letter(group: HostId, epoch: u64, body: impl Into<Body>) -> GroupMessage {
    GroupMessage { group, epoch: Some(epoch), body: Some(body.into()), ..GroupMessage::default() }
}

fn announcement(roster: &Roster) -> GroupMessage {
    letter(roster.group, roster.epoch, roster.clone())
}

/// What this host knows of any group. It may be out of date, but was true of some epoch.
impl Replicas {
    /// None for a host that it has not heard of.
    pub fn roster(&self, group: HostId) -> Option<Roster> {
        self.shared.directory.roster(group)
    }

    /// The epoch of that roster.
    pub fn epoch(&self, group: HostId) -> u64 {
        self.shared.directory.epoch(group)
    }

    /// Its members other than the ward.
    pub fn guardians(&self, ward: HostId) -> &[HostId] {
        self.shared.directory.guardians(ward)
    }

    /// The ward was removed, and nobody can be in doubt about its commits.
    pub fn is_dissolved(&self, group: HostId) -> bool {
        self.shared.directory.is_dissolved(group)
    }

    /// Whether any group has left its first roster.
    pub fn knows_changes(&self) -> bool {
        self.shared.directory.changed().next().is_some()
    }

    /// Equal on hosts that know the same rosters.
    pub fn digest(&self) -> u64 {
        self.shared.directory.digest()
    }

    /// Tells a peer every roster that has changed.
    pub fn send_rosters(&self, to: HostId, out: &mut Outbox) {
        self.shared.directory.changed().for_each(|roster| out.send(to, announcement(roster)));
    }

    /// Makes sure that both have the later roster, if a peer has spoken of another epoch.
    pub fn compare_epochs(&self, peer: HostId, group: HostId, epoch: u64, out: &mut Outbox) {
        let own = self.epoch(group);
        if epoch > own {
            out.send(peer, letter(group, own, Outdated {}));
        } else if epoch < own {
            self.roster(group).inspect(|roster| out.send(peer, announcement(roster)));
        }
    }
}

impl Replicas {
    /// See [`SameEpoch::unstarted`].
    fn unstarted_wards(&self) -> Vec<HostId> {
        let own = &self.groups[OWN];
        let has_disk = own.last().index > 0 && !own.store.promises.rebuilding;
        let is_blank = |it: &&Group| has_disk && it.roster().epoch == 0 && it.last().index == 0;
        self.groups.iter().filter(is_blank).map(|it| it.store.group).collect()
    }

    /// Deals with what a message says of rosters, and returns whether a replica should see it.
    pub(super) fn screen(
        &mut self,
        now: Time,
        from: HostId,
        message: &GroupMessage,
        out: &mut Outbox,
    ) -> bool {
        let (group, epoch) = (message.group, message.epoch());
        if let Some(Body::Roster(roster) | Body::Invite(Invite { roster, .. })) = &message.body
            && self.shared.directory.may_hear(roster)
        {
            self.learn(now, roster, out);
        }
        if let Some(Body::Roster(_)) = message.body {
            return false;
        }
        if epoch != self.epoch(group) {
            out.count("other_epochs_met");
            self.compare_epochs(from, group, epoch, out);
            return false;
        }
        match message.body {
            Some(Body::AskEpoch(AskEpoch { id })) => {
                let directory = &self.shared.directory;
                let involvement =
                    self.roster(group).and_then(|it| directory.involvement(&it, from));
                let unstarted = self.unstarted_wards();
                out.send(from, letter(group, epoch, SameEpoch { id, involvement, unstarted }));
                return false;
            }
            Some(Body::SameEpoch(ref answer)) => {
                let unstarted = self.unstarted_wards();
                if let Some(group) = find(&mut self.groups, group) {
                    group.handle_same_epoch(
                        from,
                        answer.clone(),
                        unstarted,
                        &mut self.shared.turn(now, out),
                    );
                }
                return false;
            }
            // The sender's replica may be the work of keys that are void.
            _ if message.seal() < self.shared.directory.map.seal_of(group) => {
                out.count("unsealed_messages_refused");
                return false;
            }
            // A seal may rest on the sender's word that it had no handover yet. If this host now found
            // that one committed, its copy of the roster would claim too few shut-outs, and be refuted.
            _ if message.shut_outs() > self.shared.directory.map.shut_outs() => return false,
            _ => {}
        }
        if find(&mut self.groups, group).is_none()
            && let Some(roster) = self.roster(group).filter(|it| it.members.contains(&from))
        {
            if roster.members.contains(&self.shared.directory.host) {
                self.create(now, roster, out);
            } else if let Some(Body::Invite(_)) = message.body {
                self.consider_invitation(now, from, roster, out);
            }
        }
        true
    }

    /// Acts on the handovers that replicas here have found committed, on rosters from the disk, and on
    /// replicas that have found their logs overruled.
    pub(super) fn follow_rosters(&mut self, now: Time, out: &mut Outbox) {
        let is_idle = self.refounded.is_empty()
            && self.shared.handed_over.is_empty()
            && self.unchecked.is_empty()
            && self.groups.iter().all(|group| group.condition == Condition::Sound);
        if self.put_off.is_some() || is_idle && self.shared.skips_idle_parts {
            return;
        }
        let Self { refounded, shared: Shared { disk, handed_over, .. }, .. } = self;
        handed_over.extend(
            refounded.extract_if(.., |(frame, _)| disk.is_durable(*frame)).map(|(_, it)| it),
        );
        while let Some(roster) = self.shared.handed_over.pop() {
            let roster = self.shared.directory.found(roster);
            let (host, group) = (self.shared.directory.host, roster.group);
            let old = find(&mut self.groups, group);
            // Everybody may have to ask this group one day, when its first members are long gone.
            let tells_all =
                old.is_some_and(|it| it.is_leader() || it.roster().epoch == roster.epoch);
            let hosts = 0..self.shared.directory.map.hosts();
            let is_told = |&peer: &HostId| {
                let is_there = self.shared.directory.map.state(peer) != Some(State::Removed);
                peer != host && is_there && (tells_all || roster.members.contains(&peer))
            };
            hosts.filter(is_told).for_each(|peer| out.send(peer, announcement(&roster)));
            self.learn(now, &roster, out);
        }
        while let Some(group) = self.unchecked.pop() {
            self.roster(group).inspect(|roster| self.conform(now, roster, out));
        }
        if !self.groups[OWN].is_halted()
            && self.groups.iter().any(|group| group.condition == Condition::RolledBack)
        {
            self.stop_as_set_back(now, out);
        }
        for at in 0..self.groups.len() {
            if self.groups[at].condition == Condition::Overruled {
                let excess = Some("its group has committed other entries in the place of its own");
                self.void(now, at, self.groups[at].roster().clone(), excess, out);
            }
        }
    }

    /// Every replica on the machine has forgotten what it promised, and so have the host's servers.
    fn stop_as_set_back(&mut self, now: Time, out: &mut Outbox) {
        let turn = &mut self.shared.turn(now, out);
        for group in self.groups.iter_mut().filter(|group| !group.is_learner()) {
            group.distrust(turn);
        }
        self.groups.iter_mut().for_each(|group| group.halt(turn));
    }

    pub(super) fn dismiss_learners(&mut self, now: Time, out: &mut Outbox) {
        let grace = self.shared.directory.grace;
        let is_due = |group: &Group| group.dismissal_at(grace).is_some_and(|due| due <= now);
        while let Some(at) = self.groups.iter().position(is_due) {
            // The ticket stays. A handover may yet name it, and the group then has no lost disk more.
            let promises = self.groups[at].store.promises.clone();
            self.drop_replica(at);
            let disk = &mut self.shared.disk;
            self.groups.push(Group::new(Store::create(promises, disk), disk, now));
            out.count("apprentices_dismissed");
        }
    }

    /// It copies one log at a time, so that however many groups lose a guardian, no disk is swamped.
    fn consider_invitation(&mut self, now: Time, from: HostId, roster: Roster, out: &mut Outbox) {
        let directory = &self.shared.directory;
        let is_fit = directory.map.state(directory.host) == Some(State::Active)
            && self.standing() == Standing::Open
            && !self.is_short_of_space();
        if !is_fit {
            return;
        }
        if self.groups.iter().any(|group| group.is_engaged(now)) {
            let engaged = letter(roster.group, roster.epoch, Engaged {});
            let seal = directory.seal_of(roster.group);
            out.send(from, GroupMessage { incarnations: roster.incarnations, seal, ..engaged });
        } else {
            self.create(now, roster, out);
        }
    }

    fn learn(&mut self, now: Time, roster: &Roster, out: &mut Outbox) {
        if self.shared.directory.learn(roster) {
            self.shared.directory.write(roster.group, &mut self.shared.disk);
            self.conform(now, roster, out);
            if self.is_dissolved(roster.group) {
                self.shared.events.push_back(Event::Advanced(roster.group));
            }
        }
    }

    fn conform(&mut self, now: Time, roster: &Roster, out: &mut Outbox) {
        let is_member = roster.members.contains(&self.shared.directory.host);
        let Some(at) = self.groups.iter().position(|it| it.store.group == roster.group) else {
            return if is_member {
                self.create(now, roster.clone(), out)
            };
        };
        let (replica, host) = (&self.groups[at], self.shared.directory.host);
        let old = replica.roster();
        let is_refuted = self.shared.directory.is_refuted(old);
        if old.epoch >= roster.epoch && !is_refuted || replica.is_halted() {
            return;
        }
        let has_survived = roster.founded == old.epoch + 1
            && (roster.survivors.contains(&host) || planted!("reopen-keeps-the-absent"));
        let is_left_out = is_refuted || old.founded != roster.founded && !has_survived;
        let excess = match is_refuted {
            true => Some("it was in an epoch that only keys which are void had told of"),
            false => replica.excess_over(roster),
        };
        // A handover waits until a majority has every record, and a reopening until all survivors have.
        let is_held_elsewhere = excess.is_none() && (!is_left_out || !roster.survivors.is_empty())
            || replica.is_blank();
        if at == OWN && !is_member {
            out.push(Output::Stop(Fatal::Removed));
        } else if !is_member && is_held_elsewhere {
            if !planted!("leaver-keeps-its-replica") {
                self.drop_replica(at);
            }
            out.count("replicas_dropped");
        } else if !is_member {
            self.set_aside(now, at, excess, out);
        } else if is_left_out || replica.has_overrun(roster) {
            self.void(now, at, roster.clone(), excess, out);
        } else {
            let incarnation = self.groups[OWN].established_incarnation();
            self.groups[at].enter(roster.clone(), incarnation, &mut self.shared.turn(now, out));
        }
    }

    /// Puts an empty replica in the place of one whose log may be no prefix of the group's.
    fn void(
        &mut self,
        now: Time,
        at: usize,
        roster: Roster,
        excess: Option<&str>,
        out: &mut Outbox,
    ) {
        if at == OWN && self.writer.has_opened() {
            // Its servers may have built on records that are no more.
            return self.groups[OWN].halt(&mut self.shared.turn(now, out));
        }
        // The others may still know the void replica's incarnation, and would take it for a rival's.
        let namesake = if self.groups[at].is_learner() { OWN } else { at };
        let incarnation = self.groups[namesake].established_incarnation();
        // So they may its origin, which its next resumption would take for another copy's.
        let origin = self.groups[at].own_origin();
        if self.groups[at].is_blank() {
            self.drop_replica(at);
        } else {
            self.set_aside(now, at, excess, out);
        }
        self.create_as(now, roster, incarnation, origin, out);
        self.groups[at..].rotate_right(1);
    }

    fn create(&mut self, now: Time, roster: Roster, out: &mut Outbox) {
        self.create_as(now, roster, self.groups[OWN].established_incarnation(), 0, out);
    }

    /// A member that has no replica may have had one, so it counts as a lost disk.
    fn create_as(
        &mut self,
        now: Time,
        roster: Roster,
        incarnation: Option<u64>,
        origin: u64,
        out: &mut Outbox,
    ) {
        let (host, turn) = (self.shared.directory.host, &mut self.shared.turn(now, out));
        let (is_member, is_own) = (roster.members.contains(&host), roster.group == host);
        let ticket = if is_member { 0 } else { turn.rng.random_range(1..u64::MAX) };
        let has_kept_disk = self.groups.get(OWN).is_some_and(Group::seems_intact);
        let promises = Promises {
            is_first: (is_member && !is_own && roster.epoch == 0 && has_kept_disk).then_some(true),
            rebuilding: is_member && !planted!("late-replica-vouches"),
            ticket,
            ..Store::first_promises(host, roster)
        };
        let mut group = Group::new(Store::create(promises, turn.disk), turn.disk, now);
        if let Some(incarnation) = incarnation.filter(|_| is_member && !is_own) {
            group.begin_with(incarnation, origin, turn);
        }
        // Its own replica may be the one that is being made anew.
        let has_forerunner =
            self.has_forerunner && !self.groups.get(OWN).is_some_and(|own| own.run.is_upgraded);
        if has_forerunner || self.groups.iter().any(|group| group.run.is_replacement()) {
            group.begin_as_replacement(turn);
        }
        turn.out.count(if is_member { "replicas_made_late" } else { "apprentices" });
        self.groups.push(group);
    }

    pub(super) fn drop_replica(&mut self, at: usize) {
        let store = self.groups.remove(at).store;
        self.cleaner.skip(store.group);
        store.discard(&mut self.shared.disk);
    }
}
