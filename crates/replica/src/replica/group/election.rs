//! Elections on demand. The ward campaigns whenever it does not lead. A guardian does only while
//! somebody doubts the group, and the leader fails to show that it is in charge. It hears out
//! another guardian only once the leader has failed it too, so one that is cut off can depose nobody.
//!
//! With the ward gone, a guardian needs the votes of all the others, so one rival spoils an
//! election. Rivals therefore sort themselves out in the trial round, which needs no disk: a worse
//! log is told to pull, and among equals the lower seat goes first. Nothing here bears on safety.

use std::time::Duration;

use amalgam_wire::replica::{Ballot, Canvass, CaughtUp, Position, Probe};
use rand::Rng;

use super::{Group, RETRY, backoff};
use crate::{
    State, Time,
    replica::{Seat, Turn, WARD, consensus::Role},
};

/// How long a leader has to answer a probe.
const PATIENCE: Duration = Duration::from_millis(120);

/// The same, once it has shown that it heard the probe. It is then neither dead nor deaf, and most likely
/// only busy.
const PATIENCE_WITH_THE_LIVING: Duration = Duration::from_millis(600);

/// The longest round trip that the promises allow. A ward that is slower gets no more time for it.
const DISTANCE_MAX: Duration = Duration::from_millis(200);

/// How long a doubt lasts unless it is repeated.
const DOUBT: Duration = Duration::from_secs(1);

/// How long a trial goes before those from higher seats.
const RIGHT_OF_WAY: Duration = Duration::from_millis(10);

/// How soon a first trial is repeated at most: a late message from the old leader is enough to spoil
/// it. The wait doubles, up to 320 ms.
const FIRST_TRIAL: Duration = Duration::from_millis(10);

/// How long a candidate whom nobody has refused first waits for its votes. It may have gone deaf, and its requests keep
/// the voters from campaigning. But the votes may also be slow, so the wait doubles until somebody leads.
const FIRST_CANDIDACY: Duration = Duration::from_secs(2);

/// How often a ward is told of a term that it has not spoken in.
const REMINDER: Duration = Duration::from_millis(400);

#[derive(Default)]
pub struct Election {
    /// Who leads or is about to, as far as this replica knows.
    presumed: Seat,
    /// The last term whose leader it has heard.
    led_term: u64,
    /// When the link to the presumed leader broke, if nothing has come from it since.
    lost_at: Option<Time>,
    /// However often it is doubted, it does not ask again before this.
    content_until: Time,
    /// The leader lags, so its silence means nothing before this.
    excused_until: Time,
    doubt: Option<Doubt>,
    campaign_at: Time,
    /// Since it last knew of a leader.
    attempts: u32,
    /// Its candidacies that have run out since then.
    lapses: u32,
    began_at: Time,
    is_refused: bool,
    answer_time: Duration,
    /// The ward's round trip, as it has measured and told it. A guardian's own may all be short.
    distance: Duration,
    /// The last term that the ward is known to have reached.
    ward_term: u64,
    remind_at: Option<Time>,
}

struct Doubt {
    began_at: Time,
    until: Time,
    /// Another's trial is a reason to probe, but none to campaign, or two would keep each other at it.
    campaigns_until: Time,
    probe_at: Time,
    /// From then on the leader has failed to answer.
    confirmed_at: Time,
}

impl Election {
    /// A probe's answer takes two round trips, one after the other. A far ward shows after the first
    /// that it has heard.
    fn patience(&self) -> Duration {
        PATIENCE.max(3 * self.answer_time).max(self.distance + PATIENCE / 2)
    }

    pub fn note_distance(&mut self, round_trip: Duration) {
        self.distance = round_trip.min(DISTANCE_MAX);
    }

    /// In milliseconds, unless the usual patience covers it.
    pub fn distance_to_tell(&self) -> Option<u32> {
        (self.distance > PATIENCE / 2).then_some(self.distance.as_millis() as u32)
    }

    pub fn has_heard_leader(&self, term: u64) -> bool {
        self.led_term == term
    }

    /// A leader that lags has sent something, and may be silent for so much longer than usual.
    pub fn note_lagging(&mut self, now: Time, from: Seat, allowance: Duration) {
        if from == self.presumed && !allowance.is_zero() {
            self.excused_until = now + PATIENCE + allowance;
            let Some(doubt) = &self.doubt else { return };
            self.put_off(self.excused_until.min(doubt.began_at + PATIENCE_WITH_THE_LIVING));
        }
    }

    fn put_off(&mut self, due: Time) {
        let Some(doubt) = &mut self.doubt else { return };
        doubt.confirmed_at = doubt.confirmed_at.max(due);
        self.campaign_at = self.campaign_at.max(due);
    }

    pub fn note_heard(&mut self, from: Seat, term: u64) {
        if from == WARD {
            self.ward_term = self.ward_term.max(term);
        }
        if from == self.presumed {
            self.lost_at = None;
        }
    }

    pub fn note_link_lost(&mut self, now: Time, seat: Seat) {
        if seat != self.presumed {
            return;
        }
        self.lost_at = Some(now);
        let Some(doubt) = &mut self.doubt else { return };
        doubt.confirmed_at = now;
        if self.attempts == 0 {
            self.campaign_at = now;
        }
    }

    /// Somebody else is campaigning or has won. A guardian leaves them time.
    pub fn note_later_term(&mut self, now: Time, own: Seat) {
        (self.presumed, self.lost_at, self.attempts) = (WARD, None, 1);
        self.campaign_at = if own == WARD { now } else { now + self.patience() };
    }

    pub fn note_leader(&mut self, now: Time, own: Seat, leader: Seat, term: u64) {
        if term > self.led_term {
            (self.presumed, self.led_term, self.lost_at, self.attempts) = (leader, term, None, 0);
            self.lapses = 0;
            self.campaign_at = if own == WARD { now } else { now + self.patience() };
        }
    }

    pub fn note_won(&mut self, own: Seat, term: u64) {
        *self = Self { presumed: own, led_term: term, distance: self.distance, ..Self::default() };
    }

    pub fn note_probe_heard(&mut self) {
        let Some(doubt) = &self.doubt else { return };
        self.put_off(doubt.began_at + PATIENCE_WITH_THE_LIVING);
    }

    pub fn note_in_charge(&mut self, now: Time) {
        (self.doubt, self.content_until) = (None, now + RETRY);
    }

    /// The ledger has reached a later term, which is probably what the doubter waited for.
    pub fn note_term_closed(&mut self) {
        self.doubt = None;
    }

    pub fn note_voter_ready(&mut self, now: Time, own: Seat) {
        if own == WARD {
            self.campaign_at = now;
        }
    }

    /// The log that lost the last trial has been replaced.
    pub fn note_pulled(&mut self, now: Time) {
        if self.attempts > 0 && self.presumed == WARD {
            self.campaign_at = now;
        }
    }
}

impl Group {
    pub fn doubt(&mut self, turn: &mut Turn) {
        // Nothing happens in a new group until its founder has recovered, and written.
        let may_take_over = self.seat != WARD && !self.is_learner() && self.node.last().index > 0;
        let (now, election) = (turn.now, &mut self.election);
        if self.role.leader().is_some() {
            if election.content_until <= now {
                // If a later term has begun, the answers will say so.
                election.content_until = now + RETRY.max(turn.answer_time);
                self.poll_all(turn);
            }
        } else if may_take_over {
            self.suspect_leader(turn).campaigns_until = now + DOUBT;
        }
    }

    /// Whether its leader has shown it a majority within `span`. It also asks again, but does not campaign.
    pub(super) fn check_on_leader(&mut self, span: Duration, turn: &Turn) -> bool {
        if self.seat == WARD || self.is_leader() {
            return false;
        }
        self.suspect_leader(turn);
        turn.now < self.election.content_until + span
    }

    fn suspect_leader(&mut self, turn: &Turn) -> &mut Doubt {
        let (now, election) = (turn.now, &mut self.election);
        let doubt = election.doubt.take().unwrap_or_else(|| {
            let presumed = self.store.promises.roster.members[election.presumed];
            let is_gone = election.lost_at.is_some_and(|lost_at| now.since(lost_at) < PATIENCE)
                || turn.directory.map.state(presumed) == Some(State::Removed);
            let probe_at = now.max(election.content_until);
            let due = election.excused_until.max(probe_at + election.patience());
            let confirmed_at = if is_gone { now } else { due };
            (election.campaign_at, election.attempts) = (confirmed_at, 0);
            let campaigns_until = Time::default();
            Doubt { began_at: now, until: now, campaigns_until, probe_at, confirmed_at }
        });
        election.doubt.insert(Doubt { until: now + DOUBT, ..doubt })
    }

    pub(super) fn tick_election(&mut self, turn: &mut Turn) {
        let now = turn.now;
        self.election.answer_time = turn.answer_time;
        self.remind_ward(turn);
        self.election.doubt.take_if(|doubt| doubt.until <= now);
        if let Some(doubt) = self.election.doubt.as_mut().filter(|doubt| doubt.probe_at <= now) {
            doubt.probe_at = now + backoff(self.election.attempts / 2).max(turn.answer_time);
            if self.role.votes() && self.election.presumed != self.seat {
                self.send(self.election.presumed, Probe::default(), turn);
            }
        }
        if self.campaign_at().is_some_and(|due| due <= now) {
            self.campaign(turn);
        }
    }

    /// Whether [`Self::tick_election`] would do nothing, for a replica that votes.
    pub(super) fn is_election_idle(&self, turn: &Turn) -> bool {
        let Election { doubt, remind_at, answer_time, ward_term, .. } = &self.election;
        let follows_the_ward = self.seat != WARD && *ward_term >= self.node.term();
        doubt.is_none()
            && remind_at.is_none()
            && *answer_time == turn.answer_time
            && (self.is_leader() || follows_the_ward)
    }

    pub(super) fn election_wake_at(&self) -> Option<Time> {
        let probe_at = self.election.doubt.as_ref().map(|doubt| doubt.probe_at);
        probe_at.into_iter().chain(self.campaign_at()).chain(self.election.remind_at).min()
    }

    pub(super) fn handle_canvass(&mut self, from: Seat, canvass: Canvass, turn: &mut Turn) {
        if canvass.trial && !self.hears_trial(from, canvass.last, turn) {
            return;
        }
        self.node.receive(from, canvass.into());
        if !canvass.trial && self.node.has_voted_for(from) {
            (self.election.presumed, self.election.lost_at) = (from, None);
            self.election.campaign_at = turn.now + self.election.patience();
        }
    }

    pub(super) fn handle_ballot(&mut self, from: Seat, ballot: Ballot) {
        self.election.is_refused |= !ballot.trial && !ballot.granted;
        self.node.receive(from, ballot.into());
    }

    /// An idle ward would otherwise learn of a later term only from its next work, and abort that.
    /// Whoever raised the term may have restarted since, so every guardian does this. A leader does
    /// it with its polls.
    fn remind_ward(&mut self, turn: &mut Turn) {
        let follows = self.seat != WARD && self.role.votes() && !self.is_leader();
        let election = &mut self.election;
        if !follows || election.ward_term >= self.node.term() {
            election.remind_at = None;
        } else if *election.remind_at.get_or_insert(turn.now + REMINDER) <= turn.now {
            election.remind_at = Some(turn.now + REMINDER);
            turn.out.count("wards_reminded");
            if !planted!("no-reminder") {
                self.send(WARD, CaughtUp::default(), turn);
            }
        }
    }

    fn campaign_at(&self) -> Option<Time> {
        let Election { doubt, campaign_at, .. } = &self.election;
        let is_wanted = doubt.as_ref().is_some_and(|doubt| *campaign_at < doubt.campaigns_until);
        // A new ward could answer no fence while it copies its servers' records, so its guardians may lead till then.
        let is_ready = self.run.led_in.is_some()
            || !self.store.lacks_records()
            || self.gap_needs_leader()
            || planted!("ward-leads-while-it-copies");
        let wants_to_lead = self.seat == WARD && is_ready || is_wanted;
        let is_free = !self.is_leader() && self.role.votes() && self.copying.pull.is_none();
        (wants_to_lead && is_free).then_some(*campaign_at)
    }

    /// Whether another's trial deserves an answer, and makes way for it if it could win.
    fn hears_trial(&mut self, from: Seat, last: Position, turn: &mut Turn) -> bool {
        // The presumed leader's own trial shows that it does not lead.
        let is_rival = from != WARD && from != self.election.presumed;
        if is_rival
            && self.trusts_leader(turn)
            && (self.is_leader() || !planted!("guardian-believes-a-rival"))
        {
            return false;
        }
        if last < self.node.last() {
            self.tell_holding(from, turn);
            return true;
        }
        if self.node.role() == Role::TrialCandidate {
            let is_fresh = turn.now.since(self.election.began_at) < RIGHT_OF_WAY;
            if is_fresh && self.seat < from && last == self.node.last() {
                return false;
            }
            self.node.stand_down(self.node.term());
        }
        true
    }

    /// Guardians who were asked together lose patience together, give or take a moment.
    fn trusts_leader(&mut self, turn: &Turn) -> bool {
        match self.role.leader() {
            Some(_) => !self.has_lost_majority(),
            None => {
                self.seat != WARD && turn.now + FIRST_TRIAL < self.suspect_leader(turn).confirmed_at
            }
        }
    }

    fn campaign(&mut self, turn: &mut Turn) {
        let (now, election) = (turn.now, &mut self.election);
        let is_unrefused = self.node.role() == Role::Candidate && !election.is_refused;
        let candidacy = FIRST_CANDIDACY * (1 << election.lapses.min(16));
        if is_unrefused && now.since(election.began_at) < candidacy {
            // Asking again makes up for losses, and keeps those who have voted from campaigning.
            election.campaign_at = now + RETRY.max(turn.answer_time);
            let canvass = Canvass { trial: false, last: self.node.last() };
            self.others().for_each(|seat| self.send(seat, canvass, turn));
        } else if !turn.disk.is_durable(self.post.term_frame) {
            // Its vote in this term may still be on its way.
            election.campaign_at = now + FIRST_TRIAL;
        } else {
            let wait = (FIRST_TRIAL * (1 << election.attempts.min(5))).max(turn.answer_time);
            let wait = wait.mul_f32(turn.rng.random_range(0.5..1.0));
            election.attempts = election.attempts.saturating_add(1);
            (election.campaign_at, election.began_at) = (now + wait, now);
            election.lapses += u32::from(is_unrefused);
            election.is_refused = false;
            self.tell_of_handover(turn);
            self.node.campaign();
            self.settle(turn);
        }
    }
}
