//! From one epoch to a later one. To Raft and to recovery, each epoch is a group of its own, whose log
//! begins with all that the earlier ones committed. So entering one is much like a start.

use amalgam_wire::{
    HostId,
    replica::{Founding, Point, Promises, Roster},
};

use super::{Condition, Group, Occasion, post::Word};
use crate::{
    Fatal, Output, Placement,
    replica::{Seat, Turn, WARD},
};

/// A last resort skips so many epochs and terms, to get past any that only the lost replicas knew.
pub const LEAP: u64 = 1000;

/// Its epoch is also at least this much for each change of the map. The operator makes one first, so it gets
/// past an earlier last resort that it has not heard of.
pub const EPOCHS_PER_CHANGE: u64 = 1_000_000;

/// The epoch in which the last resort has last founded this group anew, or 0. A reopening overwrites `founded`, but only
/// a last resort takes that beyond a multiple of the leap.
pub fn last_resort_epoch(roster: &Roster) -> u64 {
    if roster.survivors.is_empty() { roster.founded } else { roster.founded / LEAP * LEAP }
}

/// The last resort of this epoch begins in no earlier term, since its founder may have forgotten all terms.
pub fn last_resort_term(map: &Placement, epoch: u64) -> u64 {
    map.descent().map_or(0, |it| it.first_term).saturating_add(epoch)
}

fn ticket_in(roster: &Roster, seat: Seat) -> u64 {
    roster.tickets.get(seat).copied().unwrap_or(0)
}

impl Group {
    /// Whether its log has the entry with which the epoch before that roster's ended, and so all that came before it.
    pub fn leads_up_to(&self, roster: &Roster) -> bool {
        self.node.has(roster.after)
            && !self.node.forks_from(Point { position: roster.after, checksum: roster.checksum })
    }

    /// Takes its seat in a later roster. `incarnation` is the host's own, if it has one to go by.
    pub fn enter(&mut self, roster: Roster, incarnation: Option<u64>, turn: &mut Turn) {
        let is_next = roster.epoch == self.roster().epoch + 1;
        // After a handover, a position may name one entry in this epoch and another in the next.
        if is_next
            && self.leads_up_to(&roster)
            && let Err(fatal) = self.store.apply(roster.after.index)
        {
            return turn.out.push(Output::Stop(fatal));
        }
        let old = &self.store.promises;
        let is_ticketed = roster.ticket == old.ticket || roster.tickets.contains(&old.ticket);
        let rebuilding = old.rebuilding || old.amnesic || self.is_learner() && !is_ticketed;
        let mut incarnations = roster.incarnations.clone();
        for (seat, host) in old.roster.members.iter().enumerate() {
            if is_next && roster.members.get(seat) == Some(host) {
                incarnations[seat] = incarnations[seat].max(old.incarnations[seat]);
            }
        }
        let term = old.term.max(roster.after.term);
        let machine_of = |&host| self.machine_in(self.seat_of(host)?);
        let machines = roster.members.iter().map(|it| machine_of(it).unwrap_or(0)).collect();
        // Its own too, or its next resumption would take that for another copy's.
        // But a host that has left and returned in between has a new replica, with an origin of its own.
        let old_seat_of = |host| old.roster.members.iter().position(|it| it == host);
        let origin_of = |host| {
            let has_stayed = |&seat: &Seat| {
                is_next
                    || seat == self.seat
                    || roster.members.get(seat) == Some(host)
                        && ticket_in(&roster, seat) == ticket_in(&old.roster, seat)
            };
            old_seat_of(host).filter(has_stayed).map_or(0, |seat| self.origin_in(seat))
        };
        let origins = roster.members.iter().map(origin_of).collect();
        let stays =
            |seat: Seat| is_next && roster.members.get(seat) == old.roster.members.get(seat);
        let met = old.met.iter().copied().filter(|it| stays(it.seat as Seat)).collect();
        let skipped = old.skipped.iter().copied().filter(|_| stays(self.seat)).collect();
        let promises = Promises {
            host: old.host,
            roster,
            met,
            skipped,
            incarnations,
            machines,
            origins,
            term,
            rebuilding,
            ..Promises::default()
        };
        let is_newcomer = self.is_learner() && !rebuilding && !self.earlier_runs.were_in_epoch;
        self.begin_epoch(promises, incarnation, turn);
        if let Some(recovery) = self.role.recovery_mut().filter(|_| is_newcomer) {
            recovery.waive_count();
        }
        turn.out.count("epochs_entered");
        turn.out.add("epochs_skipped", (!is_next).into());
    }

    /// A new replica goes by its host's incarnation. If it picked a later one, an old copy of the
    /// host would push out its successor. `origin` is that of the void replica which it replaces, or 0.
    pub fn begin_with(&mut self, incarnation: u64, origin: u64, turn: &mut Turn) {
        if origin != 0 {
            self.set_origin(self.seat, origin);
        }
        self.store.promises.incarnations[self.seat] = incarnation;
        self.write_promises(turn);
        self.begin_recovery(Occasion::Again);
    }

    /// The last resort: this log is declared to be the group's, all of it, with these members.
    pub fn refound(&mut self, members: Vec<HostId>, turn: &mut Turn) -> Roster {
        let (last, founding) = (self.node.last(), self.founding(None));
        if let Err(fatal) = self.store.apply(last.index) {
            turn.out.push(Output::Stop(fatal));
        }
        for server in self.store.incomplete_servers().into_keys() {
            self.store.turn_to_gaps(Some(&server));
            while self.store.fill_from_spares(turn.now, turn.disk) {}
        }
        let floor = EPOCHS_PER_CHANGE * turn.directory.map.changes();
        let (old, epoch) = (&self.store.promises, floor.max(self.roster().epoch + LEAP));
        let founding = Founding { after: self.store.applied, ..founding };
        let roster = Roster {
            epoch,
            founded: epoch,
            founding: (!self.store.lacks_records()).then_some(founding),
            after: self.store.applied,
            checksum: self.store.applied_point().checksum,
            incarnations: vec![0; members.len()],
            tickets: Vec::new(),
            survivors: Vec::new(),
            members,
            ..self.next_roster()
        };
        let roster = turn.directory.found(roster);
        let promises = Promises {
            host: old.host,
            roster: roster.clone(),
            incarnations: roster.incarnations.clone(),
            term: last_resort_term(&turn.directory.map, epoch).max(old.term + LEAP),
            founding: true,
            ..Promises::default()
        };
        self.begin_epoch(promises, None, turn);
        // Only now, so that no crash leaves blanks in the old epoch.
        self.store.give_up_gaps(turn.now, turn.disk);
        roster
    }

    /// Steps down into a far later term, as the last resort does.
    pub fn skip_terms(&mut self, heard: u64, turn: &mut Turn) {
        self.node.stand_down(self.node.term().max(heard) + LEAP);
        self.settle(turn);
    }

    /// Does nothing more, and stops the host once the next start would find all that this one knows.
    pub fn halt(&mut self, turn: &mut Turn) {
        if std::mem::replace(&mut self.condition, Condition::Halted) != Condition::Halted {
            self.node.stand_down(self.node.term());
            self.settle(turn);
            self.write_promises(turn);
            self.post.hold(self.store.written, Word::Stop(Fatal::Overruled), turn);
        }
    }

    /// The incarnation of a run that has been in service, and so must stop if there is a later one.
    pub fn established_incarnation(&self) -> Option<u64> {
        let occasion = self.role.recovery().map(|recovery| recovery.occasion);
        self.incarnation().filter(|_| !matches!(occasion, Some(Occasion::Start | Occasion::First)))
    }

    fn begin_epoch(&mut self, mut promises: Promises, of_host: Option<u64>, turn: &mut Turn) {
        let established = if self.is_learner() { of_host } else { self.established_incarnation() };
        let known = self.store.promises.incarnations.get(self.seat).copied();
        let seat = promises.roster.members.iter().position(|&host| host == promises.host);
        let own = &mut promises.incarnations[seat.unwrap_or(WARD)];
        *own = established.unwrap_or(known.unwrap_or(0).max(*own));
        self.store.enter(promises, turn.disk);
        *self = Self {
            witness: self.witness,
            run: self.run,
            ..Self::new(std::mem::take(&mut self.store), turn.disk, turn.now)
        };
        (self.post.term_frame, self.post.promises_frame) = (self.store.written, self.store.written);
        if established.is_some() {
            self.begin_recovery(Occasion::Again);
        } else {
            // The roster may have raised its incarnation, and no mark may be ahead of the disk.
            self.run.up_to_date_frame = self.store.written;
        }
        self.report_advance(turn);
    }
}
