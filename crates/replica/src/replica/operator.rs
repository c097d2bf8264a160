//! What an operator sees of the groups, and can ask of them.

use std::{fmt::Write, time::Duration};

use amalgam_wire::{
    HostId,
    fleet::Assurance,
    local::GivenUpTerms,
    replica::{Position, ReopeningOrder, ReplicaState, Roster},
};

use super::{OWN, Replicas, Standing, Turn, WARD, directory::is_sensible, find, group::Group};
use crate::{Outbox, Placement, State, Time};

/// What an operator sees of one replica.
#[derive(Clone, Debug)]
pub struct Report {
    /// The epoch that it is in.
    pub roster: Roster,
    /// A replica that follows is "campaigning".
    pub standing: Standing,
    /// It is copying the log, and has no seat yet.
    pub is_apprentice: bool,
    /// What it keeps of entries that it does not know to be committed.
    pub unapplied_bytes: u64,
    /// It has passed the gate, and its disk is as good as any.
    pub caught_up: bool,
    /// It is at the gate, and must be heard by all, since another copy of its host may run.
    pub is_replacement: bool,
    /// It is at the gate without proof, and has been found to lack a committed entry or a run of its own.
    pub is_behind: bool,
    /// It is at the gate, and cannot tell which branch of a fork may have commits.
    pub is_between_branches: bool,
    /// It has heard of another copy of its host, and waits for the host's own group to rule that out.
    pub has_rival: bool,
    /// Its ledger names records that it has yet to fetch.
    pub lacks_records: bool,
    /// How many.
    pub records_lacking: u64,
    /// Whose they are.
    pub incomplete_servers: Vec<String>,
    /// The followers that still owe something for the last [`Replicas::check`].
    pub unanswered: Vec<HostId>,
    /// It has never had an entry, unless its disk is an old one.
    pub is_untouched: bool,
    /// Where its log ends.
    pub last: Position,
    /// It leads, and has committed in its term.
    pub leads: bool,
    /// The host that it is giving a seat to.
    pub moving: Option<HostId>,
}

/// An idle leader does not know whether it still has a majority. This makes it find out.
fn still_leads(group: &mut Group, turn: &mut Turn) -> bool {
    let leads = group.open_term().is_some() && group.standing() == Standing::Open;
    if leads {
        group.doubt(turn);
    }
    leads
}

impl Replicas {
    /// One for each replica that is kept here, the host's own first.
    pub fn reports(&self) -> Vec<Report> {
        let report = |group: &Group| Report {
            roster: group.roster().clone(),
            standing: group.standing(),
            is_apprentice: group.is_learner(),
            unapplied_bytes: group.store.unapplied_frame_bytes() as u64,
            caught_up: group.is_caught_up(&self.shared.disk),
            is_replacement: group.run.is_replacement(),
            is_behind: group.is_behind(),
            is_between_branches: group.is_between_branches(),
            has_rival: group.rival_heard_at().is_some(),
            lacks_records: group.store.lacks_records(),
            records_lacking: group.store.records_lacking(),
            incomplete_servers: group.store.incomplete_servers().into_keys().collect(),
            unanswered: group.unanswered().map(|seat| group.roster().members[seat]).collect(),
            is_untouched: group.is_untouched(),
            last: group.last(),
            leads: group.open_term().is_some(),
            moving: group.moving().map(|it| it.newcomer),
        };
        self.groups.iter().filter(|group| !group.is_aside()).map(report).collect()
    }

    /// Tries the disk, and the followers of each group that this host leads. An idle host would
    /// notice neither a disk that hangs nor a cut.
    pub fn check(&mut self, now: Time, out: &mut Outbox) {
        if !self.owes_force() {
            let store = &mut self.groups[OWN].store;
            store.write_promises(&mut self.shared.disk);
            self.checked_with = store.written;
        }
        let turn = &mut self.shared.turn(now, out);
        self.groups.iter_mut().for_each(|group| group.check_followers(turn));
    }

    /// What the last [`Self::check`] wrote is not durable yet.
    pub fn owes_force(&self) -> bool {
        !self.shared.disk.is_durable(self.checked_with)
    }

    /// How long the oldest force that is not done has been under way.
    pub fn disk_wait(&self, now: Time) -> Duration {
        self.shared.disk.log.force_wait(now)
    }

    /// The latest roster that it knows of each group that has left its first.
    pub fn changed_rosters(&self) -> impl Iterator<Item = &Roster> {
        self.shared.directory.changed()
    }

    /// Takes a later version of the cluster's map.
    pub fn handle_map(&mut self, now: Time, map: Placement, out: &mut Outbox) {
        self.shared.directory.map = map;
        self.unchecked.extend(self.shared.directory.forget_refuted());
        self.shared.handed_over.extend(self.shared.directory.news_in_map());
        self.follow_rosters(now, out);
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

    /// Begins to add a guardian to a group that this host leads: the best host, if none is named.
    pub fn add_guardian(
        &mut self,
        now: Time,
        group: HostId,
        to: Option<HostId>,
        out: &mut Outbox,
    ) -> Result<(), String> {
        let group =
            find(&mut self.groups, group).ok_or("this host has no replica of that group")?;
        group.add_seat(to, &mut self.shared.turn(now, out))
    }

    /// Why the replica of this group is at the gate, once that is taking long.
    pub fn stall(&self, group: HostId) -> Option<String> {
        self.groups.iter().find(|it| it.store.group == group)?.stall(&self.shared.directory)
    }

    /// Whether some replica can pass its gate only on the operator's word.
    pub fn awaits_operator(&self) -> bool {
        self.groups.iter().any(|group| group.awaits_operator(&self.shared.directory))
    }

    /// Says that the log's files are copies of those that the last run used. Each start must say so again, until
    /// [`Self::are_all_up_to_date`].
    pub fn note_copied_files(&mut self) {
        self.groups.iter_mut().for_each(|it| it.run.has_copied_files = true);
    }

    /// Whether the disk holds all that this host's replicas have ever acknowledged.
    pub fn are_all_up_to_date(&self) -> bool {
        let mut members = self.groups.iter().filter(|it| !it.is_learner() && !it.is_halted());
        members.all(|it| it.mark(&self.shared.disk).is_some())
    }

    /// Two replicas of four can then vouch for a third, as with the word on rollbacks, but no proof is skipped. Only
    /// tests do this, since a clone could cost a commit. See `journal/bugs/booted-clone-with-a-generation.md`.
    pub fn trust_vouchers(&mut self) {
        self.shared.directory.trusts_vouchers = true;
    }

    /// Takes the operator's word, and returns for how many replicas that was news.
    pub fn assure(&mut self, now: Time, word: Assurance, out: &mut Outbox) -> usize {
        if self.put_off.is_some() {
            return 0;
        }
        self.has_forerunner &= !word.old_machines_are_off;
        let turn = &mut self.shared.turn(now, out);
        let members = self.groups.iter_mut().filter(|group| !group.is_halted());
        members.map(|group| usize::from(group.assure(word, turn))).sum()
    }

    /// The same word about disks, but only for the epoch that a last resort has just begun. Its gates would
    /// otherwise wait for a ward that is gone.
    pub fn assure_refounded(&mut self, now: Time, group: HostId, epoch: u64, out: &mut Outbox) {
        if self.put_off.is_some() {
            // Its replicas do not know yet whether they are replacements. The operator says it again.
            return;
        }
        let is_meant = |it: &&mut Group| it.roster().epoch == epoch && !it.is_halted();
        if let Some(group) = find(&mut self.groups, group).filter(is_meant) {
            let word = Assurance { no_disk_was_restored: true, old_machines_are_off: false };
            group.assure(word, &mut self.shared.turn(now, out));
        }
    }

    /// The operator has shut these members of a group out, and says that their machines are off.
    pub fn note_members_off(
        &mut self,
        now: Time,
        group: HostId,
        hosts: &[HostId],
        out: &mut Outbox,
    ) {
        if let Some(group) = find(&mut self.groups, group) {
            group.do_without(hosts, &self.shared.turn(now, out));
        }
    }

    /// What a [reopening](super::reopening) must know of this host's replica, if it has a seat.
    pub fn state(&self, group: HostId) -> Option<ReplicaState> {
        let group = self.groups.iter().find(|it| it.store.group == group && !it.is_learner())?;
        Some(group.state(&self.shared.disk, self.writer.run()))
    }

    /// Takes one step of a reopening, if it still can. [`Self::state`] shows whether it has.
    pub fn handle_reopening(&mut self, now: Time, order: ReopeningOrder, out: &mut Outbox) {
        if let Some(group) = find(&mut self.groups, order.group).filter(|_| self.put_off.is_none())
        {
            group.handle_reopening(order, self.writer.run(), &mut self.shared.turn(now, out));
        }
        self.writer.observe(&mut self.groups[OWN], &mut self.shared.turn(now, out));
    }

    /// Whether this host is in a group that may still work, and is finding that out. The operator may be
    /// the only one who misses the other members.
    pub fn sound_out(&mut self, now: Time, group: HostId, out: &mut Outbox) -> bool {
        let turn = &mut self.shared.turn(now, out);
        find(&mut self.groups, group).is_some_and(|it| it.sound_out(turn) || still_leads(it, turn))
    }

    /// What last resorts may have lost of each log. A roster bounds only its latest one.
    pub fn given_up_terms(&self) -> Vec<GivenUpTerms> {
        let terms = |roster: &Roster| {
            let founding = roster.founding.as_ref();
            let end = founding.map_or(roster.after.term, |it| it.after.term);
            // Only a last resort takes the epoch so far.
            let has_earlier =
                founding.map_or(roster.founded, |it| it.previous) >= super::group::LEAP;
            let is_refounded = roster.founded > 0 && roster.survivors.is_empty();
            let from = if has_earlier { 0 } else { end };
            let below = if is_refounded { end.saturating_add(super::group::LEAP) } else { end };
            let below = match super::last_resort_epoch(roster) {
                0 => below,
                epoch => {
                    below.max(super::group::last_resort_term(&self.shared.directory.map, epoch))
                }
            };
            (from < below).then_some(GivenUpTerms { birth: roster.group, from, below })
        };
        self.changed_rosters().filter_map(terms).collect()
    }

    /// The epoch in which the last resort has founded a group anew, as far as this host knows, or 0.
    pub fn last_resort_of(&self, group: HostId) -> u64 {
        self.roster(group).map_or(0, |it| super::last_resort_epoch(&it))
    }

    /// Whether the birth host's log has begun a new generation since, other than by its latest last resort. That skips
    /// far more terms than a restore can have lost.
    pub fn has_accepted_loss_since(&self, txn: amalgam_wire::TxnId) -> bool {
        self.ledger(txn.birth).is_some_and(|ledger| {
            let generation = ledger.watermarks().generation();
            ledger.term().saturating_sub(txn.term) >= super::group::LEAP / 2
                && generation > 0
                && self.roster(txn.birth).is_some_and(|it| it.founded != generation)
        })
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
        if still_leads(group, &mut self.shared.turn(now, out)) {
            return Err("this host leads the group, and has not found its majority gone yet".into());
        }
        if (group.store.awaits_index() || self.put_off.is_some()) && !planted!("last-resort-unread")
        {
            // The records that it has not come to would be given up as lost.
            return Err("this host has just started and is still reading its log; try again".into());
        }
        let was_rebuilding = group.standing() == Standing::Rebuilding;
        let incomplete = Vec::from_iter(group.store.incomplete_servers().into_keys()).join(", ");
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
        if !incomplete.is_empty() {
            let _ = write!(
                loss,
                " It was still fetching the records of these servers, which keep only those before \
                 their first gap, and so may have lost all: {incomplete}."
            );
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
