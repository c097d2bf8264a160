//! Where each message from another replica goes, once its epoch, incarnations and term have been
//! checked.

use std::time::Duration;

use amalgam_wire::{
    HostId,
    replica::{Append, Body, CaughtUp, GroupMessage, Outdated, Poll, Polled},
};

use super::{Condition, Group};
use crate::{
    Time,
    replica::{
        Seat, Turn, WARD,
        consensus::{NUMBER_MAX, Role},
    },
};

impl Group {
    pub fn handle_message(&mut self, from: HostId, message: GroupMessage, turn: &mut Turn) {
        let (epoch, room, lost_term) = (message.epoch(), message.room, message.lost_term);
        let GroupMessage { term, incarnations, end, ward_in_service, body: Some(body), .. } =
            message
        else {
            return;
        };
        if self.is_halted()
            || epoch != self.roster().epoch
            || incarnations.len() != self.seats()
            || incarnations.iter().chain([&term]).any(|&number| number >= NUMBER_MAX)
        {
            return;
        }
        let Some(from) = self.seat_of(from) else { return self.hear_newcomer(from, body, turn) };
        if self.is_learner() {
            return self.handle_as_learner(from, term, body, turn);
        }
        let in_service = ward_in_service.unwrap_or(incarnations[WARD]);
        if self.admit(from, term, &incarnations, in_service, &body, turn)
            && end.is_none_or(|end| self.note_end(from, end, turn))
        {
            self.note_present(from);
            if term > self.node.term() {
                self.node.stand_down(term);
                self.election.note_later_term(turn.now, self.seat);
                self.settle(turn);
            }
            self.election.note_heard(from, term);
            self.election.note_lagging(turn.now, from, self.allowance(from, turn));
            if matches!(body, Body::Appended(_) | Body::Polled(_)) {
                self.rooms[from] = room.unwrap_or(u64::MAX);
            }
            if matches!(body, Body::Appended(_)) && term == self.node.term() {
                self.note_memory(from, end, lost_term);
            }
            self.dispatch(from, term, body, turn);
        }
        self.settle(turn);
    }

    fn hear_newcomer(&mut self, from: HostId, body: Body, turn: &mut Turn) {
        let seat = self.seats();
        if self.host_in(seat) != Some(from) {
            return;
        }
        self.note_request(&body);
        match body {
            Body::Pull(request) => self.serve_pull(seat, request, turn),
            Body::Fetch(request) => self.serve_fetch(seat, request, turn),
            Body::Ready(ready) => self.handle_ready(ready, turn),
            Body::Engaged(_) => self.handle_engaged(turn),
            _ => {}
        }
    }

    fn dispatch(&mut self, from: Seat, term: u64, body: Body, turn: &mut Turn) {
        self.note_roll(from, &body);
        if matches!(body, Body::CaughtUp(_)) {
            self.forget_met(from);
        }
        match body {
            Body::Outdated(_) | Body::Roster(_) | Body::AskEpoch(_) | Body::SameEpoch(_) => {}
            Body::Invite(_) | Body::Ready(_) | Body::Engaged(_) => {}
            Body::Knock(knock) => {
                self.note_whereabouts(from, knock.whereabouts, turn);
                self.note_origin(from, knock.origin, turn);
                self.tell_holding(from, turn);
            }
            Body::Holding(holding) => self.handle_holding(from, holding, turn),
            Body::Rebuilding(told) => self.handle_rebuilding(from, told, turn),
            Body::Pull(request) => self.serve_pull(from, request, turn),
            Body::Pulled(pulled) => self.handle_pulled(from, pulled, turn),
            Body::Fetch(request) => self.serve_fetch(from, request, turn),
            Body::Fetched(fetched) => self.handle_fetched(from, fetched, turn),
            Body::HasHandover(_) => self.handle_has_handover(from, turn),

            // The rest is said within one term, by replicas that have recovered.
            _ if term < self.node.term() => self.send(from, Outdated {}, turn),
            _ if self.is_recovering() => {}
            Body::Appended(_) | Body::Polled(_) if self.is_masked(from) => {}
            Body::Append(append) => self.handle_append(from, append, turn),
            Body::Appended(appended) => self.handle_appended(from, appended, turn),
            Body::Canvass(canvass) => self.handle_canvass(from, canvass, turn),
            Body::Ballot(_) if !self.counts_ballot_of(from, turn) => {}
            Body::Ballot(ballot) => self.handle_ballot(from, ballot),
            Body::Poll(poll) => self.handle_poll(from, poll, turn),
            Body::Polled(polled) => self.handle_polled(from, polled, turn),
            Body::Probe(probe) => {
                if probe.is_roll_call() {
                    self.answer_roll_call(from, turn);
                }
                self.handle_probe(from, turn);
            }
            Body::InCharge(_) => self.election.note_in_charge(turn.now),
            Body::CaughtUp(answer) if answer.is_whole.is_some() => {}
            Body::CaughtUp(_) => {
                self.welcome(from, turn);
                self.election.note_voter_ready(turn.now, self.seat);
            }
        }
    }

    fn handle_append(&mut self, from: Seat, append: Append, turn: &mut Turn) {
        self.note_leader(turn.now, from);
        let fits = append.entries.iter().all(|entry| turn.disk.fits(entry.batch.len()));
        if !fits || turn.disk.is_overloaded() {
            if self.hopes_for_a_tail(turn) {
                self.start_pull(from, turn);
            }
            self.shed_from = fits.then_some(from);
            return turn.out.count("appends_shed");
        }
        if !self.yields_to_leader(&append, turn) {
            turn.out.count("forks_refused");
            return self.send(from, Outdated {}, turn);
        }
        if self.node.is_overruled_by(&append, u64::MAX) {
            return self.note_overruled(turn);
        }
        if self.condition == Condition::Sound {
            self.take_append(from, append, turn);
        }
    }

    /// The leader's own retry gets slower as answers do, so the disk would idle for most of a backlog.
    pub(super) fn ask_for_shed_entries(&mut self, turn: &mut Turn) {
        if let Some(leader) = self.shed_from.take_if(|_| !turn.disk.is_overloaded())
            && self.role.votes()
        {
            self.send(leader, CaughtUp::default(), turn);
        }
    }

    fn handle_poll(&mut self, from: Seat, poll: Poll, turn: &mut Turn) {
        self.note_leader(turn.now, from);
        if poll.commit > self.node.last().index {
            return self.note_set_back(turn);
        }
        if from == WARD {
            self.election.note_distance(Duration::from_millis(poll.round_trip_ms().into()));
        }
        if poll.has_probe() {
            self.election.note_probe_heard();
        }
        // A ward that lags hears a poll in each turn, so its trial would never last until the ballots come.
        let is_on_trial = self.seat == WARD && self.node.role() == Role::TrialCandidate;
        if !is_on_trial || poll.commit > self.node.committed() {
            self.node.follow(from, poll.commit);
        }
        let Poll { round, repairs, .. } = poll;
        self.send(from, Polled { round, commit: self.node.committed(), repairs }, turn);
    }

    fn note_leader(&mut self, now: Time, leader: Seat) {
        self.note_led();
        self.election.note_leader(now, self.seat, leader, self.node.term());
    }
}
