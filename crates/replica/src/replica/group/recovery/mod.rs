//! Recovery: what a replica must hear after a start, before it votes or acknowledges. Operators know it as
//! *the gate*.
//!
//! A disk may lack what its replica has acknowledged, and look fine. So a replica that starts takes a new
//! [incarnation](super::incarnation), asks the others where their logs end, and copies the best log. Then it is
//! *up to date*: it holds all that it has ever acknowledged. [`tally`] says whose answers are enough:
//!
//! - **In a group of six, five of the six.** That is the whole rule for a machine that has rebooted.
//! - **In a smaller group, all.** Or up-to-date replicas that overlap every majority. Such a group has no
//!   answer to spare, so it also weighs [`evidence`] of bad disks and takes a [census](super::census).
//!   In a group of four, those replicas are enough only if [none can have been rolled back](rollbacks).
//! - **A replica that is [known](super::run) to have forgotten nothing** needs only a majority of such replicas.
//!
//! An acknowledgement or a vote from before the start may still be on its way. It can only complete a quorum
//! together with a replica that has answered since. That one's messages carry the new incarnation, which makes
//! their receiver discard what the old one said.

mod copies;
mod evidence;
mod rollbacks;
mod stall;
mod tally;
mod unstarted;

use std::time::Duration;

use amalgam_wire::{
    HostId,
    replica::{CaughtUp, Holding, Knock, Position},
};

pub use self::{
    evidence::EarlierRuns,
    tally::{Answer, Fork},
};
use self::{
    evidence::Evidence,
    tally::{Asker, Tally, Verdict},
};
use super::{Group, Role, backoff};
use crate::{
    State, Time,
    replica::{Quorums, STRAGGLER_WAIT, Seat, Turn, WARD, directory::Directory},
};

/// Where no disk is ever restored, a replica does without its count after this long. That is many times what
/// a slow host takes to answer, and leaves most of the 5 s in which a decision is due.
pub const SILENCE_TIMEOUT: Duration = Duration::from_millis(1500);

/// Why a replica recovers.
#[derive(Clone, Copy, PartialEq)]
pub enum Occasion {
    /// It has started, and has yet to pick an incarnation.
    Start,
    /// It has picked one, and raises that if it hears of a higher one.
    First,
    /// It has been in service, in an earlier epoch or before it outbid a rival. A higher incarnation is a rival's.
    Again,
    /// The same goes for a run that has found its marker, and goes on from this incarnation.
    Resumed(u64),
}

pub struct Recovery {
    pub occasion: Occasion,
    pub tally: Tally,
    /// The marker or the operator says that its disk has forgotten nothing.
    pub is_intact: bool,
    is_count_waived: bool,
    evidence: Evidence,
    /// None while all the others are known to be up to date.
    pub ask_at: Option<Time>,
    rounds: u32,
    /// The sum of the waits between rounds, since it has been shown enough logs. A pause adds nothing.
    waited: Duration,
}

impl Recovery {
    pub fn new(occasion: Occasion, quorums: Quorums, seat: Seat) -> Box<Self> {
        Box::new(Self {
            occasion,
            tally: Tally::new(quorums, seat),
            is_intact: matches!(occasion, Occasion::Resumed(_)),
            is_count_waived: matches!(occasion, Occasion::Resumed(_)),
            evidence: Evidence::new(quorums.replicas),
            ask_at: Some(Time::default()),
            rounds: 0,
            waited: Duration::ZERO,
        })
    }

    /// Lets up-to-date replicas vouch for it without the count, since it has forgotten no later epoch. It is a
    /// newcomer that has run ever since it was a learner, or the operator has said so. True if that is news.
    pub fn waive_count(&mut self) -> bool {
        !std::mem::replace(&mut self.is_count_waived, true)
    }

    /// A replica that has answered before gets the whole wait to answer again.
    pub fn ask_again(&mut self, seat: Seat, now: Time) {
        if self.tally.forget(seat) {
            self.waited = Duration::ZERO;
        }
        (self.ask_at, self.rounds) = (Some(now), 0);
    }

    /// It has refused some logs while it was undecided, so it asks for those again.
    pub fn take_side(&mut self, now: Time) {
        if std::mem::replace(&mut self.tally.fork, Fork::OnOneSide) == Fork::Undecided {
            self.tally.others().for_each(|seat| self.ask_again(seat, now));
        }
    }

    /// It keeps its log, which ends at `last`, in place of that seat's. It goes on asking until the fork is settled.
    pub fn refuse_side(&mut self, seat: Seat, last: Position, now: Time) {
        self.tally.fork = Fork::Undecided;
        self.tally.lower(seat, last);
        self.ask_at.get_or_insert(now + backoff(self.rounds));
    }

    /// A copy of that seat's log ends here. It may have lost entries to a new leader since it answered.
    pub fn note_copy(&mut self, seat: Seat, last: Position, now: Time) {
        if self.tally.last_of(seat) > Some(last) {
            self.ask_again(seat, now);
        }
    }
}

/// Asking and answering.
impl Group {
    pub(super) fn begin_recovery(&mut self, occasion: Occasion) {
        self.role = Role::Recovering(Recovery::new(occasion, self.quorums, self.seat));
        (self.copying.pull, self.census) = Default::default();
    }

    pub(super) fn tick_recovery(&mut self, turn: &mut Turn) {
        self.incarnate_once(turn);
        let Some(recovery) = self.role.recovery_mut() else { return self.note_recovered() };
        if recovery.ask_at.is_some_and(|due| due <= turn.now) {
            // Its questions do not leave until that frame is durable.
            let has_asked = turn.disk.is_durable(self.post.promises_frame);
            if has_asked && recovery.tally.logs() >= self.quorums.overlap_of_others() {
                recovery.waited += backoff(recovery.rounds);
            }
            let tally = &recovery.tally;
            // A founder may have answered before enough others had, and so not have been believed.
            let founder = recovery.evidence.founder().filter(|_| self.store.promises.rebuilding);
            let may_have_news = |&seat: &Seat| {
                !tally.is_up_to_date(seat) || tally.fork == Fork::Undecided || founder == Some(seat)
            };
            let asked = Vec::from_iter(tally.others().filter(may_have_news));
            recovery.rounds = recovery.rounds.saturating_add(1);
            recovery.ask_at = (!asked.is_empty()).then(|| turn.now + backoff(recovery.rounds));
            let rounds = recovery.rounds;
            self.warn_if_stalled(rounds, turn.directory);
            let knock =
                Knock { whereabouts: self.run.whereabouts(turn), origin: self.resumed_origin() };
            asked.into_iter().for_each(|seat| self.send(seat, knock, turn));
            self.tell_of_handover(turn);
        }
        self.try_to_recover(turn);
    }

    /// The log of a half rebuilt replica is worth nothing, so it does not show that.
    pub(super) fn tell_holding(&mut self, to: Seat, turn: &mut Turn) {
        if self.store.promises.rebuilding && !planted!("empty-disk-answers") {
            return self.tell_rebuilding(to, turn);
        }
        let evidence = self.evidence_for(to, turn);
        let holding = Holding {
            last: self.node.last(),
            may_be_old: (self.is_recovering() && !self.run.is_up_to_date).then_some(true),
            has_copied_files: self.counts_as_copy().then_some(true),
            whereabouts: self.run.whereabouts(turn),
            your_machine: self.machine_in(to),
            your_origin: Some(self.origin_in(to)).filter(|&origin| origin != 0),
            involvement: turn.directory.involvement(self.roster(), self.roster().members[to]),
            ..evidence
        };
        self.send(to, holding, turn);
    }

    pub(super) fn handle_holding(&mut self, from: Seat, holding: Holding, turn: &mut Turn) {
        self.note_evidence(from, &holding, turn);
        self.note_whereabouts(from, holding.whereabouts, turn);
        if self.notes_skipped_run(&holding, turn) || self.notes_move(holding.your_machine, turn) {
            return;
        }
        self.note_if_behind(&holding, turn);
        self.census.note_involvement(holding.involvement);
        let answer = match holding.last {
            last if last.index < self.roster().after.index => Answer::Empty,
            last if holding.may_be_old() && !planted!("unproven-voucher") => Answer::MayBeOld(last),
            last => Answer::UpToDate(last),
        };
        self.note_answer(from, answer);
        if self.role.votes() && holding.last > self.node.last() {
            self.start_pull(from, turn);
        }
    }

    pub(super) fn note_answer(&mut self, from: Seat, answer: Answer) {
        if let Some(recovery) = self.role.recovery_mut() {
            recovery.tally.note(from, answer);
            self.census.note_same_epoch(self.roster().members[from]);
        }
    }

    /// The replica in that seat may have passed a commit on to one that had answered before, and then lost
    /// its own disk. So answers count together only if no replica has restarted between them.
    pub(super) fn void_answers_for_restart(&mut self, seat: Seat, turn: &Turn) {
        let voids_all = self.needs_fresh_answers(turn.directory);
        let Some(recovery) = self.role.recovery_mut() else { return };
        recovery.ask_again(seat, turn.now);
        for seat in recovery.tally.others().filter(|_| !planted!("early-answers-count")) {
            if voids_all || !recovery.tally.is_up_to_date(seat) {
                recovery.tally.forget(seat);
            }
        }
    }

    /// Whether a restart voids even the answers of replicas that are up to date. It does if their word is not enough.
    pub(super) fn needs_fresh_answers(&self, directory: &Directory) -> bool {
        let may_need_count = self.quorums.recovers_by_count() || self.minds_rollbacks(directory);
        self.run.is_replacement() || may_need_count && !self.run.is_up_to_date
    }
}

/// Deciding.
impl Group {
    fn try_to_recover(&mut self, turn: &mut Turn) {
        if self.stop_if_succeeded(turn) {
            return;
        }
        self.look_for_fork(turn);
        let Some(recovery) = self.role.recovery() else { return };
        let asker = self.asker(recovery, turn.directory);
        match recovery.tally.verdict(&asker) {
            Verdict::VouchedFor => return self.finish_unless_epoch_ended(turn),
            Verdict::Best if self.has_heard_enough(recovery, &asker, turn.directory) => {
                return self.finish_unless_epoch_ended(turn);
            }
            Verdict::Pull(holder) => self.start_pull(holder, turn),
            Verdict::Best | Verdict::Wait => {}
        }
        self.census.ask_at = None;
    }

    fn asker(&self, recovery: &Recovery, directory: &Directory) -> Asker {
        // A replacement's old instance may be up to date in its own eyes, and vouch together with any member
        // that has not heard of the replacement. A founder's guardians count as lost disks until they hear it.
        let must_be_heard = self.run.is_replacement() || self.is_founder() && !recovery.is_intact;
        let vouchers_needed = match recovery.is_intact && !self.founds_alone(recovery) {
            true => self.quorums.majority - 1,
            false => self.quorums.overlap_of_others(),
        };
        let is_removed =
            |&seat: &Seat| directory.map.state(self.roster().members[seat]) == Some(State::Removed);
        Asker {
            last: self.node.last(),
            vouchers_needed: (!must_be_heard).then_some(vouchers_needed),
            needs_count: self.needs_count(directory),
            minds_forks: self.minds_forks(directory),
            removed: self.others().filter(is_removed).collect(),
            fellow_survivors: self.fellow_survivors(directory).collect(),
            other_branch: self.others().filter(|&seat| self.could_change_to(seat)).collect(),
        }
    }

    pub(super) fn needs_count(&self, directory: &Directory) -> bool {
        let may_have_forgotten = |it: &&Recovery| !(it.is_count_waived || self.run.is_up_to_date);
        self.role.recovery().filter(may_have_forgotten).is_some_and(|recovery| {
            self.quorums.recovers_by_count() && !directory.disks_are_never_restored
                || self.could_be_misled(recovery, directory)
        })
    }

    /// A ward and a lost disk need not, since they can change branch until they have recovered.
    pub(super) fn minds_forks(&self, directory: &Directory) -> bool {
        self.needs_count(directory) && self.seat != WARD && !self.store.promises.rebuilding
    }

    /// For a replica that has the best of the logs that it was shown.
    fn has_heard_enough(&self, recovery: &Recovery, asker: &Asker, directory: &Directory) -> bool {
        let Recovery { tally, waited, .. } = recovery;
        let may_do_without = (directory.disks_are_never_restored || planted!("gate-gives-up"))
            && !self.knows_of_bad_disk();
        if !(tally.has_count(asker) || may_do_without) || self.needs_operator(recovery, directory) {
            false
        } else if self.is_founder() {
            // A new host should not open with its slack used up. A guardian that stays silent is replaced later.
            tally.logs() == self.seats() - 1 || *waited >= directory.grace
        } else if tally.has_count(asker) {
            tally.silent(asker).is_empty() || *waited >= STRAGGLER_WAIT
        } else {
            planted!("gate-never-waits")
                || *waited >= SILENCE_TIMEOUT && !planted!("gate-waits-for-ever")
        }
    }

    pub(super) fn has_heard_all(&self, directory: &Directory) -> bool {
        self.has_heard_all_but(&[], directory)
    }

    pub(super) fn has_heard_all_but(&self, hosts: &[HostId], directory: &Directory) -> bool {
        let is_excused = |&seat: &Seat| hosts.contains(&self.roster().members[seat]);
        let is_complete =
            |it: &Recovery| it.tally.silent(&self.asker(it, directory)).iter().all(is_excused);
        self.role.recovery().is_some_and(is_complete)
    }

    /// Whether one more bad disk could lose a commit unnoticed, which only the operator can rule out.
    fn needs_operator(&self, recovery: &Recovery, directory: &Directory) -> bool {
        !directory.disks_are_never_restored
            && (recovery.tally.fork == Fork::Undecided
                || self.rests_on_one_disk(recovery)
                || self.is_majority_behind(recovery)
                || self.rests_on_copies(recovery))
    }

    /// Whether a commit may be in only one of the logs that it knows of, and that log be old.
    fn rests_on_one_disk(&self, recovery: &Recovery) -> bool {
        self.store.promises.rebuilding
            && recovery.tally.logs() + 1 == self.quorums.recovery_logs
            && recovery.tally.may_be_old().next().is_some()
            && !self.is_unused_since_reopening(recovery)
            && !planted!("lost-trust-one-disk")
    }

    /// An epoch ends on at least half of its members, so an up-to-date majority would know of that.
    ///
    /// Where nothing was logged since the group was founded anew, all may be new, and an operator is at work. That
    /// does not hold of a first epoch, or of a log that a start has found so: former members can look just the same.
    fn finish_unless_epoch_ended(&mut self, turn: &mut Turn) {
        let Some(Recovery { tally, .. }) = self.role.recovery() else { return };
        let up_to_date = tally.others().filter(|&seat| tally.is_up_to_date(seat)).count();
        let roster = self.roster();
        let is_new = roster.founded > 0
            && roster.epoch == roster.founded
            && self.node.last() == roster.after
            && (!self.earlier_runs.were_in_epoch || self.store.promises.rebuilding);
        let is_sure = self.run.is_up_to_date
            || up_to_date >= self.quorums.majority
            || is_new
            || self.seats() == 1;
        if is_sure || self.take_census(turn) || planted!("no-census") {
            self.finish_recovery(turn);
        }
    }

    fn finish_recovery(&mut self, turn: &mut Turn) {
        let Role::Recovering(recovery) = std::mem::replace(&mut self.role, Role::Follower) else {
            unreachable!("only a recovery can finish");
        };
        (self.copying.pull, self.run.outbid_in, self.census.ask_at) = (None, None, None);
        self.store.promises.ward_in_service.take_if(|_| self.seat == WARD);
        // Every answer has raised its term to the sender's, and an earlier run may have voted in that.
        self.node.spend_vote();
        let was_rebuilding = std::mem::take(&mut self.store.promises.rebuilding);
        self.store.promises.amnesic |=
            was_rebuilding && self.may_have_been_in_next_epoch(&recovery);
        self.store.end_salvage();
        if self.clear_evidence() || was_rebuilding {
            self.write_promises(turn);
        }
        self.post.recovery_frame = self.store.written;
        self.note_recovered();
        turn.out.add("rebuilds", was_rebuilding.into());
        turn.out.count("gates_passed");
        self.others().for_each(|seat| self.send(seat, CaughtUp::default(), turn));
    }

    /// Not while it holds a handover: a later epoch may have begun, and this disk have forgotten that.
    fn note_recovered(&mut self) {
        if !self.store.has_handover() {
            self.run.note_up_to_date(self.store.written);
        }
    }
}
