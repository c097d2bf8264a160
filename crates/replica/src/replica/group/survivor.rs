//! A replica's part in a [reopening](crate::replica::reopening). The operator stands in for a
//! candidate's messages, and each order is held to the rule that Raft has for that message.

use amalgam_wire::replica::{Append, Proposal, ReopeningOrder, ReplicaState, Roster, Step};
use bytes::Bytes;

use super::Group;
use crate::replica::{
    Turn,
    consensus::NUMBER_MAX,
    directory::{bare, is_sensible},
    disk::Disk,
    store::handover,
};

impl Group {
    pub fn state(&self, disk: &Disk, run: u64) -> ReplicaState {
        let vote = (0..self.seats()).find(|&seat| self.node.has_voted_for(seat));
        ReplicaState {
            roster: bare(self.roster()),
            term: self.node.term(),
            vote: vote.map(|seat| self.roster().members[seat]),
            last: self.node.last(),
            handover: self.store.handover(),
            rebuilding: self.store.promises.rebuilding,
            at_gate: self.is_recovering(),
            lacks_records: self.store.lacks_records(),
            on_disk: disk.is_durable(self.store.written),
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
        if !is_current || self.is_learner() {
            return;
        }
        if runs_vouched_for.contains(&run) && self.may_be_vouched_for() {
            // The next epoch's recoveries would otherwise wait for a missing member that keeps its seat.
            self.run.note_up_to_date(self.store.written);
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
