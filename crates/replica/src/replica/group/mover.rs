//! Giving a seat to another host, or adding a seat, one at a time, by whoever leads.
//!
//! The newcomer first copies the log as a [`learner`](super::learner). When it is nearly
//! level, the leader holds back new entries for a moment. Once the newcomer and a majority have every
//! entry and every record, the leader proposes a *handover*: the next roster, and the last entry of
//! this epoch that can ever be applied. Then a majority of the new members holds the whole log, and
//! the leaver may drop its own.
//!
//! The leader may be lost before it says that the handover is committed, and with a dead leaver nobody
//! can be elected. So it stores that entry before it sends it. Followers that have taken it in its own term,
//! and are one short of a majority, then know that it is committed. That stays true whatever becomes of them,
//! so they write it down, and may say so after a restart, while they recover, and even from an old disk.
//!
//! Nobody would notice a dead guardian of an idle group, so the leader polls a few times in each
//! period of grace. Guardians that miss those polls for a whole period take over, and go on with them.

use std::{collections::BTreeSet, time::Duration};

use amalgam_wire::{
    HostId, Lsn,
    replica::{Body, HasHandover, Invite, Position, Ready, Roster},
};
use rand::Rng;

use super::Group;
use crate::{
    State, Time,
    copysets::{GROWS_FROM, GROWS_TO},
    replica::{Seat, Turn, WARD, directory::is_sensible, store::handover},
};

const LOOKS_PER_GRACE: u32 = 4;

/// Between looks while the map wants a member out, or a handover waits for a leader.
const LOOK_SOON: Duration = Duration::from_secs(1);

const INVITE_INTERVAL: Duration = Duration::from_millis(250);

/// After so many invitations without an answer, another host is tried.
const UNANSWERED_MAX: u32 = 6;

/// After so many without progress, ten seconds, the invitations end. The newcomer copies one log at a time,
/// so other groups may be waiting for it.
const FRUITLESS_MAX: u32 = 40;

/// How long entries are first held back for the newcomer. This doubles, a few times.
const HOLD: Duration = Duration::from_millis(50);
const HOLDS_MAX: u32 = 5;

/// The pulls before a hold: a long one, and one for what came meanwhile.
const PULLS_BEFORE_HOLD: u32 = 2;

#[derive(Default)]
pub struct Mover {
    look_at: Option<Time>,
    /// Since it last heard a leader, or was one. A pause adds only one.
    looks_without_leader: u32,
    /// Those that have failed to take a seat, and are tried last.
    passed_over: Vec<HostId>,
    /// The other followers that have said that they hold the handover at this position.
    holders: BTreeSet<(Position, Seat)>,
}

pub struct Move {
    /// One past the last, if the group grows.
    pub seat: Seat,
    pub newcomer: HostId,
    invite_at: Time,
    unanswered: u32,
    /// Invitations since the newcomer last asked for something new, or was ready when we were.
    fruitless: u32,
    /// It invites nobody while too few members have all records.
    is_paused: bool,
    /// The furthest part of a pull that it has asked for, and the last record.
    pulled_to: u64,
    fetched_from: (String, Lsn),
    pulls: u32,
    holds: u32,
    held_until: Option<Time>,
    /// The newcomer's ticket, and where its disk's log ends.
    ready: Option<(u64, Position)>,
}

impl Move {
    pub fn wake_at(&self) -> Time {
        self.held_until.map_or(self.invite_at, |until| until.min(self.invite_at))
    }
}

impl Group {
    pub fn look_at(&self) -> Option<Time> {
        self.mover.look_at.filter(|_| !self.is_halted())
    }

    pub fn moving(&self) -> Option<&Move> {
        self.role.leader()?.moving.as_ref()
    }

    /// Whether the ward may propose records.
    pub fn takes_entries(&self, now: Time) -> bool {
        let is_held =
            self.moving().is_some_and(|it| it.held_until.is_some_and(|until| now < until));
        !is_held && (!self.store.has_handover() || planted!("handover-ends-nothing"))
    }

    pub(super) fn note_led(&mut self) {
        self.mover.looks_without_leader = 0;
    }

    pub(super) fn reconsider_look(&mut self) {
        self.mover.look_at = None;
    }

    pub fn handle_map(&mut self, turn: &mut Turn) {
        let is_unfit = |it: &Move| turn.directory.map.state(it.newcomer) != Some(State::Active);
        if self.moving().is_some_and(is_unfit) {
            self.abandon_move(turn);
        }
        // Never later, or a map that keeps changing would put it off for ever.
        self.mover.look_at = self.mover.look_at.map(|at| at.min(self.next_look(turn)));
        self.mend(turn);
    }

    /// At the operator's wish.
    pub fn move_seat(
        &mut self,
        from: HostId,
        to: Option<HostId>,
        turn: &mut Turn,
    ) -> Result<(), String> {
        let roster = self.roster();
        let seat = roster.members.iter().position(|&host| host == from && host != roster.group);
        let seat = seat.ok_or_else(|| format!("host {from} does not guard this group"))?;
        self.fill_seat(seat, to, turn)
    }

    /// At the operator's wish. The newcomer and a quorum of the old members make a quorum of the new ones.
    pub fn add_seat(&mut self, to: Option<HostId>, turn: &mut Turn) -> Result<(), String> {
        if !(GROWS_FROM..GROWS_TO).contains(&self.seats()) {
            return Err(format!("a group of {} does not grow", self.seats()));
        }
        self.fill_seat(self.seats(), to, turn)
    }

    fn fill_seat(&mut self, seat: Seat, to: Option<HostId>, turn: &Turn) -> Result<(), String> {
        if !self.may_move() {
            return Err("this host does not lead the group, or is changing it already".into());
        }
        let mut candidates = turn.directory.successors(self.roster(), seat);
        candidates.retain(|&host| to.is_none_or(|to| to == host));
        let why = "a new guardian must be active, no edge host, and alone in its failure domain";
        self.begin_move(seat, candidates, turn).ok_or(why.into())
    }

    /// Ends the group. Its replicas go, and its transactions are forgotten.
    pub fn dissolve(&mut self, turn: &mut Turn) {
        if self.may_move() {
            let (members, incarnations, tickets) = Default::default();
            let roster = Roster { members, incarnations, tickets, ..self.next_roster() };
            self.propose(vec![handover::encode(&roster)], false, turn);
        }
    }

    pub(super) fn tick_mover(&mut self, turn: &mut Turn) {
        if self.mover.look_at.take_if(|at| *at <= turn.now).is_some() {
            self.look(turn);
        }
        if self.mover.look_at.is_none() {
            self.mover.look_at = Some(self.next_look(turn));
        }
        self.tick_move(turn);
    }

    fn next_look(&self, turn: &mut Turn) -> Time {
        let usual = turn.directory.grace / LOOKS_PER_GRACE;
        let is_wanted =
            self.store.has_handover() || turn.directory.seat_to_vacate(self.roster()).is_some();
        let wait = if is_wanted { usual.min(LOOK_SOON) } else { usual };
        // At random, so that the groups of one dead host do not all begin to copy at once.
        turn.now + wait.mul_f32(turn.rng.random_range(1.0..2.0))
    }

    pub(super) fn handle_ready(&mut self, ready: Ready, turn: &mut Turn) {
        let is_held = self.is_held_by_majority();
        let Some(moving) = self.moving_mut() else { return };
        moving.unanswered = 0;
        let Some(last) = ready.last else { return };
        if !is_held {
            return self.ask_who_holds(turn);
        }
        (moving.ready, moving.fruitless) = (Some((ready.ticket, last)), 0);
        moving.pulls += 1;
        if moving.pulls == PULLS_BEFORE_HOLD {
            moving.held_until = Some(turn.now + HOLD * (1 << moving.holds));
            moving.holds += 1;
        }
        if moving.pulls <= PULLS_BEFORE_HOLD {
            moving.invite_at = turn.now;
        }
    }

    /// A newcomer that asks for something new has stored what came before.
    pub(super) fn note_request(&mut self, request: &Body) {
        let Some(moving) = self.moving_mut() else { return };
        match request {
            Body::Pull(it) if it.offset > moving.pulled_to => moving.pulled_to = it.offset,
            Body::Fetch(it)
                if (&it.server, it.from) != (&moving.fetched_from.0, moving.fetched_from.1) =>
            {
                moving.fetched_from = (it.server.clone(), it.from);
            }
            _ => return,
        }
        moving.fruitless = 0;
    }

    /// The newcomer is copying another log. It is not passed over, because the other groups of this
    /// copyset have chosen it too, but the choice is made again: it may have enough duties by then.
    pub(super) fn handle_engaged(&mut self, turn: &mut Turn) {
        self.end_move();
        self.mover.look_at = Some(turn.now + INVITE_INTERVAL);
        turn.out.count("moves_put_off");
    }

    /// Begins to fill a seat that needs it. A dead guardian goes first: it leaves no replica to spare.
    pub(super) fn mend(&mut self, turn: &mut Turn) {
        if !self.may_move() {
            return;
        }
        let roster = self.roster();
        let is_dead = |&seat: &Seat| {
            roster.members[seat] != roster.group && self.absence(seat) >= turn.directory.grace
        };
        let mut seats = self.others().filter(is_dead).chain(turn.directory.seat_to_vacate(roster));
        let vacancy = seats.find_map(|seat| {
            let candidates = turn.directory.successors(roster, seat);
            (!candidates.is_empty()).then_some((seat, candidates))
        });
        if let Some((seat, candidates)) = vacancy {
            turn.out.add("dead_guardians", (self.absence(seat) >= turn.directory.grace).into());
            self.begin_move(seat, candidates, turn);
        }
    }

    fn look(&mut self, turn: &mut Turn) {
        self.mover.looks_without_leader = self.mover.looks_without_leader.saturating_add(1);
        let roster = self.roster();
        // A ward that is well sees to all this, and says so when it is doubted.
        let needs_leader = roster.members[WARD] != roster.group
            || self.mover.looks_without_leader > LOOKS_PER_GRACE
            || self.store.has_handover()
            || turn.directory.seat_to_vacate(roster).is_some();
        if self.is_leader() {
            self.note_led();
            self.mend(turn);
            self.poll_all(turn);
        } else if needs_leader && self.role.votes() {
            self.doubt(turn);
        }
    }

    /// A majority has committed all that is applied, but some of those may have had gaps.
    fn is_held_by_majority(&self) -> bool {
        let holds = |&seat: &Seat| self.holds_through(seat, self.store.applied.index);
        (0..self.seats()).filter(holds).count() >= self.quorums.majority
    }

    /// In an idle group, no further acknowledgement would say that a follower has filled its gaps.
    fn ask_who_holds(&mut self, turn: &mut Turn) {
        let last = self.node.last().index;
        for seat in self.others() {
            if self.node.matched(seat) == last && !self.holds_through(seat, last) {
                self.node.locate(seat);
            }
        }
        self.settle(turn);
    }

    fn may_move(&self) -> bool {
        self.open_term().is_some()
            && self.moving().is_none()
            && !self.store.has_handover()
            && !self.has_lost_majority()
    }

    fn moving_mut(&mut self) -> Option<&mut Move> {
        self.role.leader_mut()?.moving.as_mut()
    }

    /// Invites the first of the candidates that has not failed before.
    fn begin_move(&mut self, seat: Seat, candidates: Vec<HostId>, turn: &Turn) -> Option<()> {
        let failed_at = |host: &HostId| self.mover.passed_over.iter().position(|it| it == host);
        let newcomer = candidates.into_iter().min_by_key(failed_at)?;
        self.role.leader_mut()?.moving = Some(Move {
            seat,
            newcomer,
            invite_at: turn.now,
            unanswered: 0,
            fruitless: 0,
            is_paused: false,
            pulled_to: 0,
            fetched_from: Default::default(),
            pulls: 0,
            holds: 0,
            held_until: None,
            ready: None,
        });
        Some(())
    }

    fn tick_move(&mut self, turn: &mut Turn) {
        let (now, last, applied) = (turn.now, self.node.last(), self.store.applied);
        if let Some((ticket, held)) = self.moving().and_then(|moving| moving.ready)
            && held == last
            && last == applied
            && self.is_held_by_majority()
            && turn.disk.is_durable(self.store.written)
        {
            return self.hand_over(ticket, turn);
        }
        let is_due = self.moving().is_some_and(|moving| moving.invite_at <= now);
        if is_due && self.roster().epoch > 0 && !self.take_census(turn) {
            // Two moves that most hosts have missed would leave enough former members to revive an epoch.
            let ask_at = self.census.ask_at.unwrap_or(now + LOOK_SOON);
            return self.resume_move(ask_at);
        }
        let is_held = self.moving().is_some() && self.is_held_by_majority();
        let Some(moving) = self.moving_mut() else { return };
        if moving.held_until.take_if(|until| *until <= now).is_some() {
            (moving.pulls, moving.invite_at) = (0, now + LOOK_SOON);
            turn.out.count("holds_expired");
        }
        if now < moving.invite_at {
            return;
        }
        let is_hopeless = moving.unanswered >= UNANSWERED_MAX || moving.holds >= HOLDS_MAX;
        if is_hopeless && moving.held_until.is_none() {
            return self.abandon_move(turn);
        }
        if moving.fruitless >= FRUITLESS_MAX && !is_held {
            // Another newcomer would fare no better. This one is left to others until the members are ready.
            (moving.ready, moving.is_paused, moving.invite_at) = (None, true, now + LOOK_SOON);
            return self.ask_who_holds(turn);
        }
        if std::mem::take(&mut moving.is_paused) {
            moving.fruitless = 0;
        } else if moving.fruitless >= FRUITLESS_MAX {
            return self.abandon_move(turn);
        }
        moving.fruitless += 1;
        (moving.unanswered, moving.invite_at) = (moving.unanswered + 1, now + INVITE_INTERVAL);
        let invite = Invite { roster: self.roster().clone(), last, applied: Some(applied) };
        self.send(self.seats(), invite, turn);
    }

    pub(super) fn resume_move(&mut self, at: Time) {
        self.moving_mut().into_iter().for_each(|moving| moving.invite_at = at);
    }

    fn abandon_move(&mut self, turn: &mut Turn) {
        let Some(Move { newcomer, .. }) = self.end_move() else { return };
        self.mover.passed_over.retain(|&host| host != newcomer);
        self.mover.passed_over.push(newcomer);
        turn.out.count("moves_abandoned");
    }

    fn end_move(&mut self) -> Option<Move> {
        self.role.leader_mut()?.moving.take()
    }

    fn hand_over(&mut self, ticket: u64, turn: &mut Turn) {
        let Some(Move { seat, newcomer, .. }) = self.end_move() else { return };
        let leaving_leader = (seat == self.seat).then(|| self.store.promises.incarnations[seat]);
        let mut roster = Roster { ticket, leaving_leader, ..self.next_roster() };
        let seats = self.seats().max(seat + 1);
        roster.members.resize(seats, newcomer);
        roster.incarnations.resize(seats, 0);
        roster.tickets.resize(seats, 0);
        (roster.members[seat], roster.incarnations[seat]) = (newcomer, 0);
        roster.tickets[seat] = ticket;
        turn.out.count(if self.seat == WARD { "moves" } else { "moves_without_ward" });
        self.propose(vec![handover::encode(&roster)], false, turn);
    }

    pub(super) fn tell_of_handover(&mut self, turn: &mut Turn) {
        if self.take_handover(turn) {
            self.others().for_each(|seat| self.send(seat, HasHandover {}, turn));
            self.complete_handover(turn);
        }
    }

    pub(super) fn handle_has_handover(&mut self, from: Seat, turn: &mut Turn) {
        let last = self.node.last();
        if self.branches.ends[from].is_some_and(|end| end.position > last) {
            return self.start_pull(from, turn);
        }
        if !self.take_handover(turn) || self.branches.ends[from] != Some(self.node.end()) {
            return;
        }
        if self.mover.holders.insert((last, from)) {
            self.send(from, HasHandover {}, turn);
        }
        self.complete_handover(turn);
    }

    fn complete_handover(&mut self, turn: &mut Turn) {
        let last = self.node.last();
        self.mover.holders.retain(|&(position, _)| position == last);
        let own = usize::from(turn.disk.is_durable(self.store.written));
        if 1 + own + self.mover.holders.len() >= self.quorums.commit {
            self.node.commit_through(last);
            turn.out.count("handovers_completed_by_followers");
        }
    }

    /// Whether it has ever held the handover at the end of its log as a follower that the leader could count.
    pub(super) fn take_handover(&mut self, turn: &mut Turn) -> bool {
        let end = Some(self.node.end());
        let is_news = self.store.promises.handover_taken != end;
        if is_news && self.role.votes() && !self.is_learner() && self.has_leaders_handover() {
            self.store.promises.handover_taken = end;
            self.write_promises(turn);
        }
        self.store.promises.handover_taken == end && self.store.has_handover()
    }

    /// Whether its log ends with a handover that another replica has proposed as the leader of this term.
    /// A restart since then would hide who that was, and that run might have forgotten it.
    fn has_leaders_handover(&self) -> bool {
        let (last, term) = (self.node.last(), self.node.term());
        let is_last = |next: &Roster| next.after.index + 1 == last.index && last.term == term;
        // Only a move has a ticket.
        let is_move = |next: &Roster| next.ticket != 0 && is_sensible(next);
        let Some(next) = self.store.handover().filter(is_last).filter(is_move) else {
            return false;
        };
        let stays = |seat| next.members.get(seat) == self.roster().members.get(seat);
        let is_same_run = |(seat, &now)| match stays(seat) {
            true => next.incarnations[seat] == now,
            false => next.leaving_leader.is_none_or(|then| then == now),
        };
        // The others would not notice that the leaver has restarted, so it takes no part.
        self.branches.wrote_in != Some(term)
            && stays(self.seat)
            && self.store.promises.incarnations.iter().enumerate().all(is_same_run)
    }

    /// The same members, after all of this log.
    pub(super) fn next_roster(&self) -> Roster {
        Roster {
            epoch: self.roster().epoch + 1,
            after: self.node.last(),
            checksum: self.node.end().checksum,
            incarnations: self.store.promises.incarnations.clone(),
            ticket: 0,
            shut_outs: None,
            leaving_leader: None,
            ..self.roster().clone()
        }
    }
}
