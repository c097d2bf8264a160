//! Incarnations, which tell apart the runs of a replica, and decide between two instances of one host.
//!
//! Every message carries the newest incarnation that its sender knows for each seat. Whoever learns of a newer
//! one refuses the older from then on, and discards what that had said.
//!
//! A run in service that hears of a higher incarnation in its own seat has a *rival*. That may be its successor,
//! or an instance that asked to recover once and died. The host's own group decides which:
//!
//! - **The run stops** if replicas that overlap every majority refuse it or stay silent, or if one refuses it in a
//!   later term. If the rival is dead after all, the next start outbids it.
//! - **It outbids the rival** and recovers again, if a majority still follows it. A live rival can do nothing
//!   without winning a term. So the run stops if its recovery finds a later term, or if it is outbid in turn.
//! - **A guardian waits** while its host's own group has no majority, or until the operator says that the rival is off.
//!
//! A live rival must not take such a bid for a successor of its own. So a start takes an even count, and a bid
//! the odd one just above its rival's. A run that finds a bid against itself answers at once, with an even count.
//!
//! A start that finds its [marker](crate::replica::marker) *resumes*: it keeps the last run's count, and raises only
//! the random bits. So an old instance that restarts still ranks below its successor. If it hears of one in a later
//! term it stops for good, and otherwise it starts over as a replacement. A later term may also be a guardian's, so
//! only an instance that has recovered counts as a successor. Every message says which of the ward's last did.

use std::time::Duration;

use amalgam_wire::replica::{Body, Holding, Outdated};
use rand::Rng;

use super::{Group, Occasion, RETRY, backoff, post::Word, recovery::SILENCE_TIMEOUT};
use crate::{
    Fatal, Time,
    replica::{
        Seat, Turn, WARD,
        consensus::{NUMBER_MAX, Role},
    },
};

/// An incarnation is a count of milliseconds and this many random bits, which tell apart two runs
/// that started from the same disk.
const RANDOM_BITS: u32 = 20;

/// A run that resumes adds up to this much, at random, since a machine's snapshot may hold a marker
/// that has been used before. Any other start leaves room for thousands of such steps.
const RESUMPTION_STEP_MAX: u64 = 255;

/// A later clock counts as this one, in the year 2109, so that there is always a higher incarnation.
const CLOCK_MS_MAX: u64 = NUMBER_MAX >> RANDOM_BITS >> 1;

/// So often a run may find in a recovery that it is outbid, before it begins to pause between bids.
const PROMPT_BIDS: u32 = 3;

/// An incarnation without its random bits.
pub fn count_of(incarnation: u64) -> u64 {
    incarnation >> RANDOM_BITS
}

/// The clock only saves a round trip: an incarnation that is too low is refused, and raised.
fn start_above(known: u64, now: Time) -> u64 {
    (count_of(known) + 1).max(CLOCK_MS_MAX.min(now.0 / 1000)).next_multiple_of(2)
}

fn bid_against(rival: u64) -> u64 {
    (count_of(rival) + 1) | 1
}

/// Another instance of this host, with a higher incarnation in this group.
struct Rival {
    incarnation: u64,
    heard_at: Time,
    known_to: Vec<Seat>,
    /// For how long the run has looked for a majority that follows it. A pause adds nothing.
    waited: Duration,
    /// When that is next added to, unless it has waited long enough.
    tick_at: Option<Time>,
}

#[derive(Default)]
pub struct Rivalry {
    rival: Option<Rival>,
    /// How often it has been outbid while it recovered, and when it may bid again.
    bids: u32,
    next_bid_at: Time,
}

impl Rivalry {
    pub fn wake_at(&self) -> Option<Time> {
        self.rival.as_ref()?.tick_at
    }
}

impl Group {
    /// Learns the incarnations that a message carries, and says whether to read on.
    pub(super) fn admit(
        &mut self,
        from: Seat,
        term: u64,
        told: &[u64],
        in_service: u64,
        body: &Body,
        turn: &mut Turn,
    ) -> bool {
        self.incarnate_once(turn);
        let is_answerable = !matches!(body, Body::Outdated(_));
        if told[from] < self.store.promises.incarnations[from] {
            turn.out.count("stale_incarnations_refused");
            if is_answerable {
                self.send(from, Outdated {}, turn);
            }
            return false;
        }
        // Each new incarnation costs a write, and two copies of a host can outbid each other without end.
        let mut seats = told.iter().zip(&self.store.promises.incarnations);
        if turn.disk.is_swamped() && seats.any(|(told, known)| told > known) {
            turn.out.count("incarnations_shed");
            return false;
        }
        self.learn(told, in_service, turn);
        let own = self.store.promises.incarnations[self.seat];
        if told[self.seat] > own {
            let (higher, count) = (told[self.seat], start_above(told[self.seat], turn.now));
            match self.established_incarnation() {
                None => self.raise_bid(count, turn),
                Some(_) if self.is_outbid_by_forerunner(higher, term) => {
                    turn.out.count("bids_answered");
                    self.return_to_gate(count, turn);
                }
                Some(_)
                    if self.is_own()
                        && self.resumed_from().is_some()
                        && !self.is_successor(in_service, term) =>
                {
                    turn.out.count("resumptions_given_up");
                    self.note_other_instance(turn);
                    self.start_over(count, turn);
                }
                Some(_) => self.note_rival(from, term, higher, in_service, turn),
            }
            return false;
        }
        if told[self.seat] < own && is_answerable && !matches!(body, Body::Knock(_)) {
            self.send(from, Outdated {}, turn);
            return false;
        }
        // Such an answer counts only if it was made after every start that is known here.
        let is_unproven = match body {
            Body::Holding(holding) => {
                holding.may_be_old() || self.needs_fresh_answers(turn.directory)
            }
            _ => matches!(body, Body::Rebuilding(_)),
        };
        planted!("late-answers-count") || !is_unproven || told == self.store.promises.incarnations
    }

    /// Goes on from the run that left this incarnation in the marker, if the log is that run's. The
    /// marker may have been stored just before or after that run's own step reached the disk.
    pub fn resume(&mut self, marked: u64, turn: &mut Turn) {
        let Some(&known) = self.store.promises.incarnations.get(self.seat) else { return };
        let next = known + turn.rng.random_range(1..=RESUMPTION_STEP_MAX);
        let is_same_log = known.abs_diff(marked) <= RESUMPTION_STEP_MAX;
        if is_same_log && count_of(next) == count_of(known) && !self.store.promises.rebuilding {
            self.run.is_up_to_date = true;
            self.take_incarnation(next, Occasion::Resumed(known), turn);
            turn.out.count("resumptions");
        }
    }

    /// Another instance may have drawn the same count and nearly the same random bits, so that a resumption has
    /// stepped over it. The run then starts over as if that instance ranked higher, and says whether it did.
    ///
    /// The origin shows such an instance however many steps ago it was passed. The forerunner shows only the last
    /// step, but is also known to a replica which that instance never asked.
    pub(super) fn notes_skipped_run(&mut self, holding: &Holding, turn: &mut Turn) -> bool {
        let own = self.store.promises.incarnations[self.seat];
        let (forerunner, origin) = (holding.forerunners.get(self.seat), holding.your_origin());
        let is_foreign = origin > self.origin_in(self.seat) && count_of(origin) == count_of(own);
        let has_skipped =
            self.resumed_from().is_some_and(|from| is_foreign || forerunner > Some(&from));
        if has_skipped {
            turn.out.count("resumptions_given_up");
            self.note_other_instance(turn);
            self.start_over(start_above(own, turn.now), turn);
        }
        has_skipped
    }

    /// The last incarnation in this seat that is known to have been drawn anew, or 0.
    pub(super) fn origin_in(&self, seat: Seat) -> u64 {
        self.store.promises.origins.get(seat).copied().unwrap_or(0)
    }

    /// None if it has no seat.
    pub fn incarnation(&self) -> Option<u64> {
        self.store.promises.incarnations.get(self.seat).copied()
    }

    /// 0 if it has no seat.
    pub fn own_origin(&self) -> u64 {
        self.origin_in(self.seat)
    }

    /// Its own origin, unless that is its present incarnation.
    pub(super) fn resumed_origin(&self) -> Option<u64> {
        let own = self.store.promises.incarnations[self.seat];
        Some(self.origin_in(self.seat)).filter(|&origin| origin != own)
    }

    pub(super) fn note_origin(&mut self, from: Seat, told: Option<u64>, turn: &mut Turn) {
        let origin = told.unwrap_or(self.store.promises.incarnations[from]);
        if origin > self.origin_in(from) {
            self.set_origin(from, origin);
            self.write_promises(turn);
        }
    }

    pub(super) fn set_origin(&mut self, seat: Seat, origin: u64) {
        let seats = self.seats();
        self.store.promises.origins.resize(seats, 0);
        self.store.promises.origins[seat] = origin;
    }

    pub fn rival_heard_at(&self) -> Option<Time> {
        self.rivalry.rival.as_ref().map(|rival| rival.heard_at)
    }

    /// Recovers again, with an incarnation above its rival's, if it has one.
    pub fn outbid_rival(&mut self, turn: &mut Turn) {
        let Some(rival) = self.rivalry.rival.take() else { return };
        let group = self.store.group;
        tracing::warn!(group, "another copy of this host has knocked, but has not replaced it");
        turn.out.count("rivals_outbid");
        self.return_to_gate(bid_against(rival.incarnation), turn);
    }

    /// A replica that stays silent may have noted the rival too, so in the end it counts as refusing.
    pub(super) fn tick_rival(&mut self, turn: &mut Turn) {
        let is_due = |rival: &&mut Rival| rival.tick_at.is_some_and(|due| due <= turn.now);
        let Some(rival) = self.rivalry.rival.as_mut().filter(is_due) else { return };
        rival.waited += RETRY;
        rival.tick_at = Some(turn.now + RETRY);
        if rival.waited < SILENCE_TIMEOUT || planted!("rival-never-ruled-out") {
            return;
        }
        if self.is_own() {
            turn.out.count("rivals_not_ruled_out");
            self.stop_as_replaced(turn);
        } else if turn.directory.disks_are_never_restored {
            self.outbid_rival(turn);
        } else {
            self.rivalry.rival.iter_mut().for_each(|rival| rival.tick_at = None);
        }
    }

    /// Whether it is a guardian that has long been kept out by a rival.
    pub(super) fn awaits_own_group(&self) -> bool {
        self.rivalry.rival.as_ref().is_some_and(|rival| rival.tick_at.is_none())
    }

    /// Stops a ward that has outbid a rival too late, and says whether it did.
    pub(super) fn stop_if_succeeded(&mut self, turn: &mut Turn) -> bool {
        let is_succeeded = self
            .run
            .outbid_in
            .is_some_and(|term| term < self.node.term() && !planted!("outbid-too-late"));
        if is_succeeded {
            self.stop_as_replaced(turn);
        }
        is_succeeded
    }

    pub(super) fn incarnate_once(&mut self, turn: &mut Turn) {
        if self.role.recovery().is_some_and(|it| it.occasion == Occasion::Start) {
            let known = self.store.promises.incarnations[self.seat];
            // A founder says that no run came before those on its disk, whichever machine it is on.
            let claims_all_runs = !self.run.is_replacement() || self.store.promises.founding;
            self.earlier_runs.found =
                (self.earlier_runs.were_in_epoch && claims_all_runs).then_some(known);
            self.incarnate(start_above(known, turn.now), Occasion::First, turn);
        }
    }

    fn is_own(&self) -> bool {
        self.store.group == self.store.promises.host
    }

    /// The incarnation from which it has resumed, while it recovers.
    fn resumed_from(&self) -> Option<u64> {
        let Occasion::Resumed(from) = self.role.recovery()?.occasion else { return None };
        Some(from)
    }

    /// A higher incarnation with this run's own count has resumed from its marker, on this very machine.
    /// So the machine was rolled back, and there is no other to leave the host to.
    fn is_successor(&self, in_service: u64, term: u64) -> bool {
        let own = self.store.promises.incarnations[self.seat];
        term > self.node.term() && count_of(in_service) > count_of(own)
    }

    /// Instances that recover at once would outbid each other as fast as the other disks can note it, and
    /// leave those no time for anything else. A refusal that it ignores is as good as lost, and comes again.
    fn raise_bid(&mut self, count: u64, turn: &mut Turn) {
        if turn.now < self.rivalry.next_bid_at {
            return turn.out.count("bids_put_off");
        }
        self.rivalry.bids = self.rivalry.bids.saturating_add(1);
        if let Some(repeats) = self.rivalry.bids.checked_sub(PROMPT_BIDS) {
            let pause = backoff(repeats).mul_f32(turn.rng.random_range(1.0..2.0));
            self.rivalry.next_bid_at = turn.now + pause;
        }
        self.start_over(count, turn);
    }

    /// A run that it does not know of has held its seat, and may have made promises there.
    fn start_over(&mut self, count: u64, turn: &mut Turn) {
        self.run.is_up_to_date = false;
        self.incarnate(count, Occasion::First, turn);
    }

    /// If a term has begun since this run last led, it cannot show that nobody has succeeded it.
    fn is_outbid_by_forerunner(&self, higher: u64, term: u64) -> bool {
        let own = self.store.promises.incarnations[self.seat];
        let is_bid = count_of(own).is_multiple_of(2) && count_of(higher) == bid_against(own);
        !planted!("bid-replaces")
            && self.is_own()
            && is_bid
            && self.run.led_in.is_none_or(|led| led >= term.max(self.node.term()))
    }

    /// A run that has never led has nothing that could be stale, so any term will do for it.
    fn return_to_gate(&mut self, count: u64, turn: &mut Turn) {
        self.run.outbid_in = self.run.led_in.filter(|_| self.is_own());
        (self.rivalry.rival, self.run.is_up_to_date) = (None, false);
        self.note_other_instance(turn);
        self.node.stand_down(self.node.term());
        self.incarnate(count, Occasion::Again, turn);
        self.settle(turn);
    }

    fn note_rival(
        &mut self,
        from: Seat,
        term: u64,
        incarnation: u64,
        in_service: u64,
        turn: &mut Turn,
    ) {
        let rival = self.rivalry.rival.get_or_insert(Rival {
            incarnation,
            heard_at: turn.now,
            known_to: Vec::new(),
            waited: Duration::ZERO,
            tick_at: Some(turn.now + RETRY),
        });
        rival.incarnation = rival.incarnation.max(incarnation);
        if !rival.known_to.contains(&from) {
            rival.known_to.push(from);
        }
        let is_replaced = planted!("one-word-replaces") && !rival.known_to.is_empty()
            || rival.known_to.len() >= self.quorums.overlap_of_others()
            || term > self.node.term()
            || self.is_recovering();
        if self.is_own() && is_replaced {
            self.run.is_superseded |= self.is_successor(in_service, term);
            self.stop_as_replaced(turn);
        }
    }

    /// The next start can outbid a forgotten run, if it finds this replica on the disk.
    fn stop_as_replaced(&mut self, turn: &mut Turn) {
        self.note_other_instance(turn);
        let frame = self.post.promises_frame.filter(|_| self.is_recovering());
        self.post.hold(frame, Word::Stop(Fatal::Replaced), turn);
    }

    fn incarnate(&mut self, count: u64, occasion: Occasion, turn: &mut Turn) {
        let random = turn.rng.random_range(0..1 << (RANDOM_BITS - 1));
        let incarnation = count << RANDOM_BITS | random;
        // A run that recovers again has been in service, and its rival has not.
        if occasion == Occasion::First {
            self.note_skipped(incarnation);
        }
        self.set_origin(self.seat, incarnation);
        self.take_incarnation(incarnation, occasion, turn);
        // One that is up to date on the operator's word gets here too. A mark ahead of its disk would make that an old one.
        self.run.up_to_date_frame = self.store.written;
    }

    fn take_incarnation(&mut self, incarnation: u64, occasion: Occasion, turn: &mut Turn) {
        let in_service = self.ward_in_service();
        self.store.promises.incarnations[self.seat] = incarnation;
        self.note_in_service(in_service);
        self.write_promises(turn);
        self.begin_recovery(occasion);
    }

    fn ward_in_service(&self) -> u64 {
        self.store.promises.ward_in_service.unwrap_or(self.store.promises.incarnations[WARD])
    }

    /// It reaches the disk with the next term at the latest, and matters only then.
    fn note_in_service(&mut self, incarnation: u64) {
        let promises = &mut self.store.promises;
        promises.ward_in_service = Some(incarnation).filter(|&it| it < promises.incarnations[WARD]);
    }

    fn learn(&mut self, told: &[u64], in_service: u64, turn: &mut Turn) {
        let (in_service, mut has_learnt) = (in_service.max(self.ward_in_service()), false);
        self.note_earlier_runs(told);
        for seat in self.others() {
            if told[seat] > self.store.promises.incarnations[seat] {
                self.store.promises.incarnations[seat] = told[seat];
                self.forget(seat, turn);
                has_learnt = true;
            }
        }
        self.note_in_service(in_service);
        if has_learnt {
            self.write_promises(turn);
        }
    }

    /// Voids all that an earlier incarnation in this seat has said.
    fn forget(&mut self, seat: Seat, turn: &Turn) {
        self.void_answers_for_restart(seat, turn);
        if let Some(leader) = self.role.leader_mut() {
            leader.forget(seat);
            if !planted!("old-acks-count") {
                self.node.forget(seat);
            }
        }
        if self.node.role() == Role::Candidate {
            self.node.stand_down(self.node.term());
        }
        self.copying.forget(seat);
    }
}
