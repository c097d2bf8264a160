//! Keeps this host's replicas in step with the rosters that it knows: it makes those that it should
//! have, moves them to later epochs, and drops those that it has lost its seat in.

use std::fmt::Write;

use amalgam_wire::{
    HostId,
    replica::{Body, GroupMessage, Invite, Outdated, Position, Promises, Roster},
};
use rand::Rng;

use super::{
    OWN, Replicas, Shared, Standing, WARD, directory::is_sensible, find, group::Group, store::Store,
};
use crate::{Fatal, Outbox, Output, Placement, State, Time};

/// What an operator sees of one replica.
#[derive(Clone, Debug)]
pub struct Report {
    /// The epoch that it is in.
    pub roster: Roster,
    /// A replica that follows is "campaigning".
    pub standing: Standing,
    /// It is copying the log, and has no seat yet.
    pub is_apprentice: bool,
    /// It has passed the gate, and its disk is as good as any.
    pub caught_up: bool,
    /// Where its log ends.
    pub last: Position,
    /// It leads, and has committed in its term.
    pub leads: bool,
    /// It is giving the seat of the first host to the second.
    pub moving: Option<(HostId, HostId)>,
}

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

/// What the operator sees and does.
impl Replicas {
    /// One for each replica that is kept here, the host's own first.
    pub fn reports(&self) -> Vec<Report> {
        let report = |group: &Group| Report {
            roster: group.roster().clone(),
            standing: group.standing(),
            is_apprentice: group.is_apprentice(),
            caught_up: group.is_caught_up(&self.shared.disk),
            last: group.last(),
            leads: group.open_term().is_some(),
            moving: group.moving().map(|it| (group.roster().members[it.seat], it.newcomer)),
        };
        self.groups.iter().map(report).collect()
    }

    /// Takes a later version of the cluster's map.
    pub fn handle_map(&mut self, now: Time, map: Placement, out: &mut Outbox) {
        self.shared.directory.map = map;
        let turn = &mut self.shared.turn(now, out);
        self.groups.iter_mut().for_each(|group| group.handle_map(turn));
    }

    /// Begins to move a guardian of a group that this host leads, to the best host if none is named.
    pub fn move_guardian(
        &mut self,
        now: Time,
        group: HostId,
        from: HostId,
        to: Option<HostId>,
        out: &mut Outbox,
    ) -> Result<(), String> {
        let group =
            find(&mut self.groups, group).ok_or("this host has no replica of that group")?;
        group.move_seat(from, to, &mut self.shared.turn(now, out))
    }

    /// The last resort, for a group whose majority is gone for good: this replica becomes the truth,
    /// and the other members start from nothing. Returns what may be lost, in plain words.
    pub fn refound(
        &mut self,
        now: Time,
        ward: HostId,
        members: Vec<HostId>,
        out: &mut Outbox,
    ) -> Result<String, String> {
        let (host, map) = (self.shared.directory.host, &self.shared.directory.map);
        let group = find(&mut self.groups, ward).ok_or("this host has no replica of that group")?;
        let is_there = |&host: &HostId| map.state(host).is_some_and(|it| it != State::Removed);
        let incarnations = vec![0; members.len()];
        let draft = Roster { group: ward, members, incarnations, ..Roster::default() };
        if !is_sensible(&draft)
            || !draft.members.contains(&host)
            || !draft.members.iter().all(is_there)
            || is_there(&ward) && draft.members[WARD] != ward
        {
            return Err(
                "the members must be different hosts of the cluster, this one among them, \
                        and the ward first unless it is removed"
                    .into(),
            );
        }
        if group.open_term().is_some() && group.standing() == Standing::Open {
            // An idle leader does not know. This makes it find out.
            group.doubt(&mut self.shared.turn(now, out));
            return Err("this host leads the group, and has not found its majority gone yet".into());
        }
        let was_rebuilding = group.standing() == Standing::Rebuilding;
        let roster = group.refound(draft.members, &mut self.shared.turn(now, out));
        let Position { term, index } = roster.after;
        let mut loss = format!(
            "The log of host {ward} now ends at entry {index}, of term {term}. Whatever only the lost \
             replicas held is gone: its servers may lack committed updates, and transactions born \
             there in term {term} or later may be called aborted although some hosts committed them."
        );
        if was_rebuilding {
            let _ = write!(loss, " This replica was being rebuilt, so that may be nearly all.");
        }
        tracing::error!("a group is founded anew, with members {:?}. {loss}", roster.members);
        out.count("refoundings");
        self.refounded.push((group.store.written, roster));
        Ok(loss)
    }

    /// The groups of removed hosts that this one leads as their executor.
    pub fn estates(&self) -> impl Iterator<Item = HostId> {
        let is_executor =
            |group: &&Group| group.roster().members[WARD] == self.shared.directory.host;
        let estates = self.groups[OWN + 1..].iter().filter(is_executor);
        estates.filter(|group| group.open_term().is_some()).map(|group| group.store.group)
    }

    /// Tries to end one of those.
    pub fn dissolve(&mut self, now: Time, estate: HostId, out: &mut Outbox) {
        if let Some(group) = find(&mut self.groups, estate) {
            group.dissolve(&mut self.shared.turn(now, out));
        }
    }
}

impl Replicas {
    /// Deals with what a message says of rosters, and returns whether a replica should see it.
    pub(super) fn screen(
        &mut self,
        now: Time,
        from: HostId,
        message: &GroupMessage,
        out: &mut Outbox,
    ) -> bool {
        let (group, epoch) = (message.group, message.epoch());
        if let Some(Body::Roster(roster) | Body::Invite(Invite { roster, .. })) = &message.body {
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
        if find(&mut self.groups, group).is_none()
            && let Some(roster) = self.roster(group).filter(|it| it.members.contains(&from))
        {
            let is_member = roster.members.contains(&self.shared.directory.host);
            if is_member
                || matches!(message.body, Some(Body::Invite(_))) && self.takes_apprentice(now)
            {
                self.create(now, roster, out);
            }
        }
        true
    }

    /// Acts on the handovers that replicas here have found committed, and on rosters from the disk.
    pub(super) fn follow_rosters(&mut self, now: Time, out: &mut Outbox) {
        let Self { refounded, shared: Shared { disk, handed_over, .. }, .. } = self;
        handed_over.extend(
            refounded.extract_if(.., |(frame, _)| disk.is_durable(*frame)).map(|(_, it)| it),
        );
        while let Some(roster) = self.shared.handed_over.pop() {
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
    }

    pub(super) fn dismiss_apprentices(&mut self, now: Time, out: &mut Outbox) {
        let grace = self.shared.directory.grace;
        let is_due = |group: &Group| group.dismissal_at(grace).is_some_and(|due| due <= now);
        while let Some(at) = self.groups.iter().position(is_due) {
            self.drop_replica(at);
            out.count("apprentices_dismissed");
        }
    }

    /// One at a time, so that however many groups lose a guardian, no disk is swamped.
    fn takes_apprentice(&self, now: Time) -> bool {
        let directory = &self.shared.directory;
        directory.map.state(directory.host) == Some(State::Active)
            && self.standing() == Standing::Open
            && !self.is_short_of_space()
            && !self.groups.iter().any(|group| group.is_engaged(now))
    }

    fn learn(&mut self, now: Time, roster: &Roster, out: &mut Outbox) {
        if self.shared.directory.learn(roster) {
            self.shared.directory.write(roster.group, &mut self.shared.disk);
            self.conform(now, roster, out);
        }
    }

    fn conform(&mut self, now: Time, roster: &Roster, out: &mut Outbox) {
        let is_member = roster.members.contains(&self.shared.directory.host);
        let Some(at) = self.groups.iter().position(|it| it.store.group == roster.group) else {
            return if is_member {
                self.create(now, roster.clone(), out)
            };
        };
        let (old, incarnation) =
            (self.groups[at].roster(), self.groups[OWN].established_incarnation());
        if old.epoch >= roster.epoch {
        } else if at == OWN && !is_member {
            out.push(Output::Stop(Fatal::Removed));
        } else if !is_member {
            self.drop_replica(at);
            out.count("replicas_dropped");
        } else if old.founded == roster.founded {
            self.groups[at].enter(roster.clone(), incarnation, &mut self.shared.turn(now, out));
        } else if at == OWN && self.writer.has_opened() {
            // Its servers may have built on records that are no more.
            out.push(Output::Stop(Fatal::Replaced));
        } else {
            self.drop_replica(at);
            self.create(now, roster.clone(), out);
            self.groups[at..].rotate_right(1);
        }
    }

    /// A member that has no replica may have had one, so it counts as a lost disk.
    fn create(&mut self, now: Time, roster: Roster, out: &mut Outbox) {
        let (host, turn) = (self.shared.directory.host, &mut self.shared.turn(now, out));
        let (is_member, is_own) = (roster.members.contains(&host), roster.group == host);
        let ticket = if is_member { 0 } else { turn.rng.random_range(1..u64::MAX) };
        let promises =
            Promises { rebuilding: is_member, ticket, ..Store::first_promises(host, roster) };
        let mut group = Group::new(Store::create(promises, turn.disk), turn.disk, now);
        if is_member
            && !is_own
            && let Some(own) = self.groups[OWN].established_incarnation()
        {
            group.begin_with(own, turn);
        }
        turn.out.count(if is_member { "replicas_made_late" } else { "apprentices" });
        self.groups.push(group);
    }

    fn drop_replica(&mut self, at: usize) {
        let store = self.groups.remove(at).store;
        self.cleaner.skip(store.group);
        store.discard(&mut self.shared.disk);
    }
}
