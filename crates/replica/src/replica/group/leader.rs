//! What a leader does beyond Raft's appends. It sends no heartbeats. It *polls* its followers when
//! somebody wants proof that it is in charge, and a single follower that has owed it something for
//! a while. A poll is answered without the disk, so it tells a slow follower from a dead one.

use std::time::Duration;

use amalgam_wire::replica::{Append, Appended, Body, InCharge, Poll, Polled};

use super::{
    Group, RETRY,
    answers::Answers,
    backoff,
    fork::Marks,
    mover::Move,
    thrift::{Progress, Thrift},
    witness::Roll,
};
use crate::{
    Time,
    replica::{Haste, LINGER, Seat, Turn, WARD},
};

/// After this many retries in vain, 200 ms, a follower gets nothing but retries.
const SILENCES_UNTIL_THROTTLED: u32 = 3;

/// After this many, 400 ms, it counts as unreachable.
const SILENCES_UNTIL_LOST: u32 = 4;

/// After this many, 1.2 s, even a link that has lately been slow may be cut.
const SILENCES_OF_A_SLOW_LINK: u32 = 6;

pub struct Leader {
    /// The latest round of polls.
    round: u64,
    /// By seat; the leader's own is unused.
    followers: Vec<Follower>,
    pub answers: Answers,
    pub marks: Marks,
    thrift: Thrift,
    pub moving: Option<Move>,
    pub roll: Roll,
    /// Nobody waits for the entries after this one to be forced.
    pub lazy_after: Option<u64>,
    /// How far it had got when an operator last checked its followers.
    checked: Progress,
}

#[derive(Clone, Default)]
struct Follower {
    /// The latest round that it has answered.
    round: u64,
    /// The last entry that it has acknowledged while it lacked no record.
    holds_through: u64,
    /// Set while it owes an acknowledgement or an answer.
    retry_at: Option<Time>,
    /// Set while it owes nothing, but has not been told everything.
    update_at: Option<Time>,
    /// Retries since it was last heard.
    silences: u32,
    /// The sum of their waits since it last said anything. A pause of the leader adds nothing.
    absence: Duration,
    /// Retries since it last answered a poll. That answer is the cue to send entries again.
    unanswered: u32,
    /// How often entries have gone again. A poll that left before the last time cannot show that those are lost.
    repairs: u32,
    /// It has answered only such a poll since its last retry.
    awaits_repair: bool,
    /// It has probed, and is answered when a majority has answered this round.
    awaits_round: Option<u64>,
}

impl Leader {
    pub fn new(seats: usize, quorum: usize) -> Self {
        Self {
            round: 0,
            followers: vec![Follower::default(); seats],
            answers: Answers::default(),
            marks: Marks::default(),
            thrift: Thrift::new(seats, quorum),
            moving: None,
            roll: Roll::default(),
            lazy_after: None,
            checked: Progress::default(),
        }
    }

    pub fn forget(&mut self, seat: Seat) {
        self.followers[seat] = Follower::default();
        self.thrift.forget(seat);
        self.roll.note_restart(seat);
    }

    pub fn defers(&self) -> bool {
        self.thrift.defers()
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.followers
            .iter()
            .filter_map(|follower| follower.retry_at.or(follower.update_at))
            .chain(self.thrift.hedge_at())
            .chain(self.moving.as_ref().map(Move::wake_at))
            .min()
    }
}

impl Group {
    /// Begins a round of polls, and returns its number.
    pub fn poll_all(&mut self, turn: &mut Turn) -> u64 {
        let Some(leader) = self.role.leader_mut() else { return 0 };
        leader.round += 1;
        let round = leader.round;
        leader.answers.note_polled(round, turn.now);
        for seat in self.others() {
            if self.silences(seat) < SILENCES_UNTIL_THROTTLED {
                self.poll(seat, turn);
            }
        }
        round
    }

    /// Asks every follower for a sign of life and for all entries, since an idle leader knows nothing.
    pub fn check_followers(&mut self, turn: &mut Turn) {
        self.poll_all(turn);
        let asked = self.asked();
        let Some(leader) = self.role.leader_mut() else { return };
        leader.checked = asked;
        self.others().for_each(|seat| _ = self.send_gathered(seat, turn));
    }

    /// The followers that still owe something for that.
    pub fn unanswered(&self) -> impl Iterator<Item = Seat> {
        let checked = self.role.leader().map(|leader| leader.checked).unwrap_or_default();
        self.others().filter(move |&seat| !self.reached_by(seat).covers(checked))
    }

    /// The latest round that a majority has answered.
    pub fn confirmed_round(&self) -> u64 {
        let Some(leader) = self.role.leader() else { return 0 };
        let rounds =
            || self.others().map(|seat| leader.followers[seat].round).chain([leader.round]);
        let is_confirmed =
            |&round: &u64| rounds().filter(|&other| other >= round).count() >= self.quorums.commit;
        let latest = Some(leader.round).filter(is_confirmed);
        latest.or_else(|| rounds().filter(is_confirmed).max()).unwrap_or(0)
    }

    fn asked(&self) -> Progress {
        let round = self.role.leader().map_or(0, |leader| leader.round);
        let lazy_after = self.role.leader().and_then(|leader| leader.lazy_after);
        Progress { index: lazy_after.unwrap_or(self.node.last().index), round }
    }

    fn reached_by(&self, seat: Seat) -> Progress {
        let round = match self.role.leader() {
            Some(leader) if seat != self.seat => leader.followers[seat].round,
            _ => self.asked().round,
        };
        Progress { index: self.node.matched(seat), round }
    }

    fn reached_by_majority(&self) -> Progress {
        Progress { index: self.node.committed(), round: self.confirmed_round() }
    }

    /// Whether a replica has the entries up to `index`, and all records that they left to be kept.
    pub(super) fn holds_through(&self, seat: Seat, index: u64) -> bool {
        match self.role.leader() {
            Some(_) if seat == self.seat => !self.store.lacks_records(),
            Some(leader) => leader.followers[seat].holds_through >= index,
            None => false,
        }
    }

    /// It leads and waits for something, and too few followers answer.
    pub(super) fn has_lost_majority(&self) -> bool {
        let answering = self.others().filter(|&seat| !self.is_silent(seat));
        answering.count() + 1 < self.quorums.commit
            && !self.reached_by_majority().covers(self.asked())
    }

    /// Time is counted in retries, so that a pause of the leader adds nothing.
    pub fn has_heard_majority_within(&self, span: Duration) -> bool {
        let is_heard = |&seat: &Seat| {
            let mut waits = (0..self.silences(seat)).map(backoff);
            waits.try_fold(span, Duration::checked_sub).is_some()
        };
        self.others().filter(is_heard).count() + 1 >= self.quorums.commit
    }

    pub(super) fn tick_leader(&mut self, turn: &mut Turn) {
        for seat in self.others() {
            let asked = self.role.leader().and_then(|leader| leader.thrift.asked_of(seat));
            if self.reached_by(seat).covers(asked.unwrap_or(self.asked())) {
                self.update_if_due(seat, turn);
            } else {
                self.retry_if_due(seat, turn);
            }
        }
    }

    fn update_if_due(&mut self, seat: Seat, turn: &mut Turn) {
        let Some(leader) = self.role.leader_mut() else { return };
        let follower = &mut leader.followers[seat];
        follower.retry_at = None;
        if self.node.is_level(seat) && follower.round == leader.round {
            follower.update_at = None;
        } else if *follower.update_at.get_or_insert(turn.now + LINGER) <= turn.now {
            follower.update_at = Some(turn.now + LINGER);
            turn.out.count("guardians_updated");
            if !self.send_gathered(seat, turn) {
                self.poll(seat, turn);
                self.send_gathered(seat, turn);
            }
        }
    }

    fn retry_if_due(&mut self, seat: Seat, turn: &mut Turn) {
        let allowance = self.allowance(seat, turn).max(self.allowance(self.seat, turn));
        let Some(leader) = self.role.leader_mut() else { return };
        let follower = &mut leader.followers[seat];
        follower.update_at = None;
        let first_wait = turn.answer_time.max(RETRY + allowance);
        if *follower.retry_at.get_or_insert(turn.now + first_wait) > turn.now {
            return;
        }
        follower.silences = follower.silences.saturating_add(1);
        follower.retry_at = Some(turn.now + backoff(follower.silences).max(turn.answer_time));
        follower.absence += backoff(follower.silences - 1).max(turn.answer_time);
        follower.unanswered = follower.unanswered.saturating_add(1);
        if follower.silences == SILENCES_UNTIL_THROTTLED {
            self.node.throttle(seat);
        }
        turn.out.count("guardians_retried");
        if !self.reached_by_majority().covers(self.asked()) {
            self.try_detour(seat, turn);
        }
        self.poll(seat, turn);
        self.send_gathered(seat, turn);
    }

    /// See [`Lags::allowance`](crate::replica::Lags::allowance).
    pub(super) fn allowance(&self, seat: Seat, turn: &Turn) -> Duration {
        turn.lags.allowance(turn.now, self.roster().members[seat])
    }

    /// It leads, and that follower has long left its polls unanswered. Those of a masked one are only ignored.
    pub(super) fn may_be_cut_off(&self, now: Time, seat: Seat) -> bool {
        let is_slow = self.post.detours.is_slow(now, self.roster().members[seat]);
        let most = if is_slow { SILENCES_OF_A_SLOW_LINK } else { SILENCES_UNTIL_THROTTLED };
        self.role.leader().is_some_and(|it| it.followers[seat].unanswered >= most)
            && !self.is_masked(seat)
    }

    /// Each retry takes the next of the members that answer, since their links may be cut too.
    fn try_detour(&mut self, seat: Seat, turn: &Turn) {
        let Some(leader) = self.role.leader().filter(|_| self.may_be_cut_off(turn.now, seat))
        else {
            return;
        };
        let unanswered = |seat: Seat| leader.followers[seat].unanswered;
        let heard = Vec::from_iter(self.others().filter(|&it| unanswered(it) <= 1));
        if let Some(at) = (unanswered(seat) as usize).checked_rem(heard.len()) {
            let members = &self.store.promises.roster.members;
            self.post.detours.try_out(members[seat], members[heard[at]], turn);
        }
    }

    pub(super) fn handle_appended(&mut self, from: Seat, appended: Appended, turn: &mut Turn) {
        let Some(leader) = self.role.leader_mut() else { return };
        let follower = &mut leader.followers[from];
        let matched_before = self.node.matched(from);
        if appended.hint.is_none()
            && (!appended.lacks_records() || planted!("handover-counts-gaps"))
        {
            follower.holds_through = follower.holds_through.max(appended.index);
        }
        follower.repairs = follower.repairs.wrapping_add(appended.hint.is_some().into());
        self.node.unthrottle(from);
        self.node.receive(from, appended.into());
        follower.silences = 0;
        // Progress with entries puts off a retry, unless a poll may have been lost.
        if self.node.matched(from) > matched_before && follower.round == leader.round {
            follower.retry_at = None;
        }
        if self.node.is_behind_window(from) {
            self.tell_holding(from, turn);
        }
        if self.node.matched(from) > matched_before {
            self.note_acknowledged(from, turn);
        }
    }

    pub(super) fn handle_polled(&mut self, from: Seat, polled: Polled, turn: &mut Turn) {
        self.post.detours.note_answer(turn.now, self.store.promises.roster.members[from]);
        let Some(leader) = self.role.leader_mut() else { return };
        let follower = &mut leader.followers[from];
        follower.round = follower.round.max(polled.round.min(leader.round));
        let silences = std::mem::take(&mut follower.silences);
        if silences > 0 {
            follower.retry_at = None;
        }
        let was_left_out = silences >= SILENCES_UNTIL_THROTTLED && follower.round < leader.round;
        self.node.note_commit_known(from, polled.commit);
        self.node.unthrottle(from);
        let is_current = polled.repairs.is_none_or(|it| it >= follower.repairs);
        follower.awaits_repair |= std::mem::take(&mut follower.unanswered) > 0;
        if is_current && std::mem::take(&mut follower.awaits_repair) {
            follower.repairs = follower.repairs.wrapping_add(1);
            self.node.repair(from);
        }
        if was_left_out {
            self.poll(from, turn);
        }
        self.answer_probes(turn);
    }

    pub(super) fn handle_probe(&mut self, from: Seat, turn: &mut Turn) {
        // A poll needs no disk. But a leader that cannot append decides nothing, and must make way.
        let is_mute = !turn.disk.is_durable(self.post.term_frame) && turn.disk.is_stuck(turn.now);
        if (is_mute || turn.disk.is_blocked(turn.now)) && !planted!("stuck-leader-stays") {
            return turn.out.count("probes_left_for_the_disk");
        }
        let Some(leader) = self.role.leader_mut() else { return };
        let follower = &mut leader.followers[from];
        follower.silences = 0;
        follower.awaits_round.get_or_insert(leader.round + 1);
        // Somebody there waits for this log, whether or not the leader needs that follower.
        self.try_detour(from, turn);
        self.poll_all(turn);
    }

    /// A follower has just become able to follow.
    pub(super) fn welcome(&mut self, seat: Seat, turn: &mut Turn) {
        let Some(leader) = self.role.leader_mut() else { return };
        let follower = &mut leader.followers[seat];
        (follower.silences, follower.retry_at) = (0, None);
        self.node.locate(seat);
        self.poll(seat, turn);
    }

    pub(super) fn absence(&self, seat: Seat) -> Duration {
        self.role.leader().map_or(Duration::ZERO, |leader| leader.followers[seat].absence)
    }

    pub(super) fn note_present(&mut self, seat: Seat) {
        if let Some(leader) = self.role.leader_mut() {
            leader.followers[seat].absence = Duration::ZERO;
        }
    }

    pub(super) fn is_silent(&self, seat: Seat) -> bool {
        self.silences(seat) >= SILENCES_UNTIL_LOST
    }

    fn silences(&self, seat: Seat) -> u32 {
        self.role.leader().map_or(0, |leader| leader.followers[seat].silences)
    }

    pub(super) fn poll(&mut self, seat: Seat, turn: &mut Turn) {
        let Some(leader) = self.role.leader() else { return };
        let commit = self.node.committed().min(self.node.matched(seat));
        let has_probe = leader.followers[seat].awaits_round.map(|_| true);
        let round_trip_ms = self.election.distance_to_tell().filter(|_| self.seat == WARD);
        let repairs = Some(leader.followers[seat].repairs);
        let poll = Poll { round: leader.round, commit, has_probe, round_trip_ms, repairs };
        self.send_thriftily(seat, poll.into(), turn);
    }

    fn answer_probes(&mut self, turn: &mut Turn) {
        let confirmed = self.confirmed_round();
        for seat in self.others() {
            let Some(leader) = self.role.leader_mut() else { return };
            if leader.followers[seat].awaits_round.take_if(|round| *round <= confirmed).is_some() {
                self.send(seat, InCharge {}, turn);
            }
        }
    }
}

/// What a leader sends to its followers passes through its [`Thrift`].
impl Group {
    pub(super) fn send_thriftily(&mut self, to: Seat, body: Body, turn: &mut Turn) {
        if matches!(body, Body::Append(_)) && self.is_masked(to) {
            return;
        }
        let asked = self.asked();
        let Some(thrift) = self.thrift() else { return self.send(to, body, turn) };
        thrift.submit(to, body, asked, turn.disk.limits.chunk_bytes);
        self.drain_thrift(turn);
    }

    /// False if nothing was held back from this guardian.
    fn send_gathered(&mut self, to: Seat, turn: &mut Turn) -> bool {
        let asked = self.asked();
        let has_sent = self.thrift().is_some_and(|thrift| thrift.send_batch(to, asked));
        self.drain_thrift(turn);
        has_sent
    }

    /// Whatever `propose` sends, it sends with this haste.
    pub fn with_haste<T>(
        &mut self,
        haste: Haste,
        turn: &mut Turn,
        propose: impl FnOnce(&mut Self, &mut Turn) -> T,
    ) -> T {
        if haste > Haste::None {
            turn.out.count("urgent_batches");
            self.hurry_links(turn);
        }
        self.thrift().into_iter().for_each(|thrift| thrift.is_urgent = haste == Haste::ToAll);
        let result = propose(self, turn);
        self.thrift().into_iter().for_each(|thrift| thrift.is_urgent = false);
        result
    }

    fn hurry_links(&self, turn: &mut Turn) {
        self.others().for_each(|seat| turn.out.hurry(self.roster().members[seat]));
    }

    /// Somebody has waited long for the guardians that do not rest.
    pub fn hedge(&mut self, turn: &mut Turn) {
        let asked = self.asked();
        self.thrift().into_iter().for_each(|thrift| thrift.hedge(asked));
        self.drain_thrift(turn);
    }

    pub(super) fn tick_thrift(&mut self, turn: &mut Turn) {
        let asked = self.asked();
        for seat in 0..self.seats() {
            let reached = self.reached_by(seat);
            let host = self.roster().members[seat];
            let Some(thrift) = self.thrift() else { return };
            match seat {
                WARD => thrift.allowance = turn.lags.allowance(turn.now, host),
                _ => thrift.note_pace(seat, turn.lags.pace(turn.now, host)),
            }
            thrift.observe_replica(turn.now, seat, asked, reached);
        }
        let reached = self.reached_by_majority();
        if self.thrift().is_some_and(|thrift| thrift.observe_majority(turn.now, asked, reached)) {
            turn.out.count("hedges");
        }
        if let Some(round_trip) = self.thrift().and_then(|thrift| thrift.round_trip()) {
            self.election.note_distance(round_trip);
        }
        self.drain_thrift(turn);
    }

    fn drain_thrift(&mut self, turn: &mut Turn) {
        while let Some((to, mut body)) = self.thrift().and_then(Thrift::poll_message) {
            if let Body::Append(Append { commit, is_lazy, after, entries, .. }) = &mut body {
                *commit = self.node.committed();
                // Raft needs the answer to any other.
                let is_new = !entries.is_empty() && self.node.is_streaming(to);
                *is_lazy = (is_new && after.index >= self.asked().index).then_some(true);
            }
            self.send(to, body, turn);
        }
    }

    /// A guardian that leads has one entry to commit, and needs everybody for it.
    fn thrift(&mut self) -> Option<&mut Thrift> {
        self.role.leader_mut().filter(|_| self.seat == WARD).map(|leader| &mut leader.thrift)
    }
}
