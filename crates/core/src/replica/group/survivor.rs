//! A replica's part in a [reopening](crate::replica::reopening). The operator stands in for a
//! candidate's messages, and each order is held to the rule that Raft has for that message.

use amalgam_wire::replica::{Append, Proposal, ReopeningOrder, ReplicaState, Roster, Step};
use bytes::Bytes;

use super::{Gate, Group};
use crate::replica::{
    Seat, Turn,
    consensus::NUMBER_MAX,
    directory::{Directory, bare, is_sensible},
    disk::Disk,
    store::handover,
};

impl Group {
    pub fn state(&self, disk: &Disk, directory: &Directory, run: u64) -> ReplicaState {
        let vote = (0..self.seats()).find(|&seat| self.node.has_voted_for(seat));
        ReplicaState {
            roster: bare(self.roster()),
            term: self.node.term(),
            vote: vote.map(|seat| self.roster().members[seat]),
            last: self.node.last(),
            handover: self.store.handover(),
            rebuilding: self.store.promises.rebuilding,
            at_gate: self.gate.is_some(),
            lacks_records: self.store.lacks_records(),
            on_disk: disk.is_durable(self.store.written),
            is_never_set_back: Some(directory.machines_are_never_set_back),
            run: Some(run),
            checksum: self.node.end().checksum,
        }
    }

    pub fn handle_reopening(&mut self, order: ReopeningOrder, run: u64, turn: &mut Turn) {
        let ReopeningOrder { epoch, term, step: Some(step), runs_vouched_for, .. } = order else {
            return;
        };
        let is_current =
            epoch == self.roster().epoch && (self.node.term()..NUMBER_MAX).contains(&term);
        if !is_current || self.is_apprentice() {
            return;
        }
        if runs_vouched_for.contains(&run) && self.may_be_vouched_for() {
            // The next epoch's gates would otherwise wait for a missing member that keeps its seat.
            self.note_current();
        }
        if term > self.node.term() {
            self.node.stand_down(term);
            self.election.note_later_term(turn.now, self.seat);
        }
        let seat_of = |host| self.roster().members.iter().position(|&member| member == host);
        match step {
            Step::VoteFor(host) => seat_of(host).into_iter().for_each(|it| self.node.vote_for(it)),
            Step::CopyFrom(host) => {
                self.seat_of(host).into_iter().for_each(|holder| self.start_pull(holder, turn));
            }
            Step::Propose(proposal) => self.append_handover(proposal, turn),
        }
        self.settle(turn);
    }

    /// Whether the group was reopened, and this replica has logged nothing since.
    pub(super) fn is_just_reopened(&self) -> bool {
        let Roster { epoch, founded, after, survivors, .. } = self.roster();
        epoch == founded && !survivors.is_empty() && self.last() == *after
    }

    fn has_survived(&self, seat: Seat) -> bool {
        self.roster().survivors.contains(&self.roster().members[seat])
    }

    /// The first of the other members to be rebuilt needs the answer of every survivor.
    pub(super) fn note_answered(&mut self, to: Seat, turn: &mut Turn) {
        let is_new = self.store.promises.first_answered.get(to).is_none_or(|&it| it == 0);
        if is_new && self.is_just_reopened() && self.has_survived(self.seat) {
            let (seats, promises) = (self.seats(), &mut self.store.promises);
            promises.first_answered.resize(seats, 0);
            promises.first_answered[to] = promises.incarnations[to];
            self.write_promises(turn);
        }
    }

    /// Whether no member can have been rebuilt since a reopening, so that nothing has been committed.
    /// Only the survivors show logs, and none has answered an earlier run of the others.
    pub(super) fn is_unused_since_reopening(&self, gate: &Gate) -> bool {
        let is_as_reopened = |seat: Seat| match self.has_survived(seat) {
            true => gate.last_of(seat).is_some(),
            false if gate.first_answered[seat] == u64::MAX => true,
            // One that was removed is not waited for, and cannot say that it is still being rebuilt.
            false => {
                (seat == self.seat || gate.has_answered(seat))
                    && gate.first_answered[seat] >= self.store.promises.incarnations[seat]
            }
        };
        self.is_just_reopened() && (0..self.seats()).all(is_as_reopened)
    }

    fn append_handover(
        &mut self,
        Proposal { after, members, survivors, is_proven }: Proposal,
        turn: &mut Turn,
    ) {
        let (term, mut next) = (self.node.term(), self.next_roster());
        for (seat, incarnation) in next.incarnations.iter_mut().enumerate() {
            if members.get(seat) != next.members.get(seat) {
                *incarnation = 0;
            }
        }
        let founding = Some(self.founding(is_proven));
        let next = Roster { founded: next.epoch, founding, members, survivors, ..next };
        let is_elected = self.node.has_voted_for(self.seat) && after.term < term;
        let has_earlier_epochs = after.index >= self.roster().after.index;
        if !(is_elected && after == self.node.last() && has_earlier_epochs && is_sensible(&next)) {
            return;
        }
        let batch = if self.store.has_handover() { Bytes::new() } else { handover::encode(&next) };
        // It may have been a real candidate in this term, and must not win it now.
        self.node.stand_down(term);
        let entries = vec![self.node.next_entry(term, batch)];
        self.node.adopt(Append { after, entries, ..Append::default() });
        turn.out.count("reopenings");
    }
}
