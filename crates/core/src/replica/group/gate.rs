//! The gate: what a replica must hear after a start, before it votes or acknowledges.
//!
//! A disk may be older than what its replica has promised, and look fine. So a replica that starts
//! takes a new [incarnation](super::incarnation), and waits until enough others to overlap every
//! majority have noted that incarnation and shown a log no better than its own. It pulls until
//! that is so.
//!
//! That covers a forgotten promise which was complete when they answered. One that was still on its
//! way can only be completed by one of them, whose message then carries the new incarnation, and
//! makes the leader or candidate forget the promise too.
//!
//! A replica that is *current* holds all that it promised, so its word is enough. It has passed the
//! gate, or has [proof](super::proof) that its disk has forgotten nothing. Any other may have an old
//! disk itself. To rely on it, a replica must hear everybody and match the best log, and so finds a
//! commit as long as one disk has it. If somebody stays silent it waits, since nothing tells a loss of
//! power after which a host stays down from two old disks.
//!
//! So many disks may be lost that one more would make a majority. A single old disk would then go
//! unnoticed although everybody is heard, so the lost ones are rebuilt only from current replicas.
//!
//! The same goes for disks that are *behind*: they have no proof, and were found to lack a committed entry.
//! That entry was on a majority, so only a minority can have missed it. If a majority is behind or lost,
//! one more bad disk among those could have taken the last commits along, and the operator must rule that out.
//! A disk is behind as well if it lacks an incarnation of its own that another replica has [met](super::runs). No sound
//! one does, since a run says nothing before its incarnation is durable. Beside a founder that is behind,
//! so is every disk that was empty and took its word, since that one may have been lost.
//!
//! All that holds within one epoch. That the epoch has not ended may take a [census](super::census). So may
//! finding out that a reopening was begun, whose quorum is too small for two answers to overlap.
//!
//! A *replacement* must hear everybody in any case. Its old copy may be current in its own eyes, and
//! would vouch together with any member that has not heard of the replacement.

use std::time::Duration;

use amalgam_wire::{
    HostId,
    replica::{CaughtUp, Holding, Knock, Met, Position, Skipped},
};

use super::{Group, backoff};
use crate::{
    State, Time,
    replica::{Seat, Turn, WARD, directory::Directory},
};

/// Where no disk is ever restored, a replica that has enough answers knocks for the rest this long. It
/// is many times what a slow host takes to answer, and leaves most of the 5 s in which a decision is due.
pub(super) const SILENCE_TIMEOUT: Duration = Duration::from_millis(1500);

/// A replica that has its count of answers waits this long for the rest, which may make up for a third bad disk.
const STRAGGLER_WAIT: Duration = Duration::from_millis(150);

/// After so many rounds of knocks, 750 ms, it says what it waits for.
const KNOCKS_UNTIL_STALLED: u32 = 5;

/// What another replica held at some moment after it had noted this incarnation.
#[derive(Clone, Copy, PartialEq)]
pub enum Answer {
    /// It has lost its disk, or lacks what earlier epochs committed.
    Empty,
    MayBeOld(Position),
    /// It holds all that it has promised.
    Current(Position),
}

impl Answer {
    fn last(self) -> Option<Position> {
        match self {
            Self::Empty => None,
            Self::MayBeOld(last) | Self::Current(last) => Some(last),
        }
    }

    /// Any answer of one incarnation will do. Of equal weight, the one that is easier to match is kept.
    fn or(self, other: Self) -> Self {
        match (self, other) {
            (Self::Current(one), Self::Current(other)) => Self::Current(one.min(other)),
            (Self::MayBeOld(one), Self::MayBeOld(other)) => Self::MayBeOld(one.min(other)),
            (Self::Current(_), _) | (_, Self::Empty) => self,
            _ => other,
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Occasion {
    /// A start, for which no incarnation has been picked yet.
    Start,
    First,
    /// This run has been in service, so a later incarnation is a rival's.
    Again,
    /// The same goes for a run that has found its marker, and goes on from this incarnation.
    Resumed(u64),
}

pub struct Gate {
    occasion: Occasion,
    answers: Vec<Option<Answer>>,
    /// The seats that have said that they were behind, and the latest committed entry that it has heard of.
    were_behind: Vec<bool>,
    applied: Option<Position>,
    /// By seat, the incarnation that its start found on its disk.
    found: Vec<Option<u64>>,
    /// By seat, what it has said of [its own and the others' runs](super::runs).
    skipped: Vec<Vec<Skipped>>,
    met: Vec<Vec<Met>>,
    /// The seats that have proof that they have been in no later epoch.
    are_before_next_epoch: Vec<bool>,
    /// By seat, the earliest incarnation that a survivor of a reopening has answered.
    pub(super) first_answered: Vec<u64>,
    /// None while all the others are known to be current.
    knock_at: Option<Time>,
    knocks: u32,
    /// The sum of the waits between knocks since it has had enough answers. A pause adds nothing.
    waited: Duration,
    /// It has seen two branches, so the longest log need not be the one with the commits.
    pub(super) has_met_fork: bool,
    /// Some replica's disk says that the group is new.
    has_met_founder: bool,
    /// The seat that still says so, and the seats that have taken a founder's word.
    founder: Option<Seat>,
    believers: Vec<bool>,
    /// Its disk has forgotten nothing, so it counts towards its own majority.
    is_intact: bool,
}

impl Gate {
    pub fn new(seats: usize) -> Self {
        Self {
            occasion: Occasion::Start,
            answers: vec![None; seats],
            were_behind: vec![false; seats],
            applied: None,
            found: vec![None; seats],
            skipped: vec![Vec::new(); seats],
            met: vec![Vec::new(); seats],
            are_before_next_epoch: vec![false; seats],
            first_answered: vec![u64::MAX; seats],
            knock_at: Some(Time::default()),
            knocks: 0,
            waited: Duration::ZERO,
            has_met_fork: false,
            has_met_founder: false,
            founder: None,
            believers: vec![false; seats],
            is_intact: false,
        }
    }

    /// For a run that has an incarnation, and has not been in service.
    pub fn first(seats: usize) -> Self {
        Self { occasion: Occasion::First, ..Self::new(seats) }
    }

    /// For a run that has been in service: in another epoch, or after it has outbid a rival.
    pub fn again(seats: usize) -> Self {
        Self { occasion: Occasion::Again, ..Self::new(seats) }
    }

    /// For a run that goes on from a forerunner which was current.
    pub fn resumed(seats: usize, from: u64) -> Self {
        Self { occasion: Occasion::Resumed(from), is_intact: true, ..Self::new(seats) }
    }

    pub fn needs_incarnation(&self) -> bool {
        self.occasion == Occasion::Start
    }

    pub fn is_again(&self) -> bool {
        matches!(self.occasion, Occasion::Again | Occasion::Resumed(_))
    }

    pub fn is_resumed(&self) -> bool {
        matches!(self.occasion, Occasion::Resumed(_))
    }

    /// Whether it has resumed from an earlier incarnation than this one.
    pub fn has_skipped(&self, incarnation: u64) -> bool {
        matches!(self.occasion, Occasion::Resumed(from) if from < incarnation)
    }

    /// True if it is news.
    pub fn note_intact(&mut self) -> bool {
        !std::mem::replace(&mut self.is_intact, true)
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.knock_at
    }

    /// A replica that has answered before gets the whole timeout to answer again.
    pub fn ask_again(&mut self, seat: Seat, now: Time) {
        if self.answers[seat].take().is_some() {
            self.waited = Duration::ZERO;
        }
        (self.knock_at, self.knocks) = (Some(now), 0);
    }

    /// It may have handed a commit to one whose answer may have been old, and then lost its own
    /// disk. So those are asked again too. A replacement asks everybody again: the replica that
    /// restarted may have forgotten it, and then passed on the word of the old copy.
    pub fn note_restart(&mut self, seat: Seat, is_replacement: bool, now: Time) {
        self.ask_again(seat, now);
        let stands = |it: &Answer| matches!(it, Answer::Current(_)) && !is_replacement;
        self.answers
            .iter_mut()
            .for_each(|it| *it = it.filter(|it| stands(it) || planted!("early-answers-count")));
    }

    pub fn ask_all_again(&mut self, now: Time) {
        (0..self.answers.len()).for_each(|seat| self.ask_again(seat, now));
    }

    /// That replica's answer is to count as no better than `last`.
    pub fn lower(&mut self, seat: Seat, last: Position) {
        if let Some(Answer::MayBeOld(told) | Answer::Current(told)) = &mut self.answers[seat] {
            *told = last.min(*told);
        }
    }

    fn is_current(&self, seat: Seat) -> bool {
        matches!(self.answers[seat], Some(Answer::Current(_)))
    }

    fn is_behind(&self, seat: Seat, forerunner: u64) -> bool {
        let lacks_run = self.found[seat].is_some_and(|found| found < forerunner);
        let lacks_commit = |last| self.were_behind[seat] || Some(last) < self.applied;
        matches!(self.answers[seat], Some(Answer::MayBeOld(last)) if lacks_run || lacks_commit(last))
    }

    /// Nothing, unless it has answered without proof.
    pub(super) fn skipped_by(&self, seat: Seat) -> &[Skipped] {
        match self.answers[seat] {
            Some(Answer::MayBeOld(_)) => &self.skipped[seat],
            _ => &[],
        }
    }

    pub(super) fn met(&self) -> impl Iterator<Item = &Met> {
        self.met.iter().flatten()
    }

    fn is_believer(&self, seat: Seat) -> bool {
        self.believers[seat] && matches!(self.answers[seat], Some(Answer::MayBeOld(_)))
    }

    pub(super) fn has_answered(&self, seat: Seat) -> bool {
        self.answers[seat].is_some()
    }

    pub(super) fn last_of(&self, seat: Seat) -> Option<Position> {
        self.answers[seat]?.last()
    }

    fn logs_shown(&self) -> usize {
        self.answers.iter().flatten().filter_map(|answer| answer.last()).count()
    }
}

impl Group {
    pub(super) fn tick_gate(&mut self, turn: &mut Turn) {
        self.incarnate_once(turn);
        if self.gate.is_none() && !self.store.has_handover() {
            self.note_current();
        }
        let (others, needed) = (self.others(), self.answers_needed());
        let Some(gate) = &mut self.gate else { return };
        if gate.knock_at.is_some_and(|due| due <= turn.now) {
            // Until that frame is durable, its knocks do not leave.
            if gate.logs_shown() >= needed && turn.disk.is_durable(self.post.promises_frame) {
                gate.waited += backoff(gate.knocks);
            }
            let asked: Vec<_> = others.filter(|&seat| !gate.is_current(seat)).collect();
            gate.knocks = gate.knocks.saturating_add(1);
            gate.knock_at = (!asked.is_empty()).then(|| turn.now + backoff(gate.knocks));
            if gate.knocks == KNOCKS_UNTIL_STALLED
                && let Some(stall) = self.stall(turn.directory)
            {
                tracing::warn!(group = self.store.group, "a replica is at the gate: {stall}");
            }
            let knock =
                Knock { whereabouts: self.whereabouts(turn), origin: self.resumed_origin() };
            asked.into_iter().for_each(|seat| self.send(seat, knock, turn));
            self.tell_of_handover(turn);
        }
        self.try_gate(turn);
    }

    /// The log of a half rebuilt replica is worth nothing, so it does not show it.
    pub(super) fn tell_holding(&mut self, to: Seat, turn: &mut Turn) {
        if self.store.promises.rebuilding && !planted!("empty-disk-answers") {
            return self.tell_rebuilding(to, turn);
        }
        self.note_answered(to, turn);
        let holding = Holding {
            last: self.node.last(),
            founding: self.store.promises.founding.then_some(true),
            may_be_old: (self.gate.is_some() && !self.is_current).then_some(true),
            whereabouts: self.whereabouts(turn),
            your_machine: self.machine_in(to),
            applied: self.applied_in_epoch(),
            was_behind: self.store.promises.was_behind,
            involvement: turn.directory.involvement(self.roster(), self.roster().members[to]),
            is_before_next_epoch: (self.is_current && self.store.has_handover()).then_some(true),
            first_answered: self.store.promises.first_answered.clone(),
            found: self.found,
            forerunners: self.forerunners.clone(),
            believed_founder: self.store.promises.believed_founder,
            your_origin: Some(self.origin_in(to)).filter(|&origin| origin != 0),
            skipped: self.store.promises.skipped.clone(),
            met: self.store.promises.met.clone(),
        };
        self.send(to, holding, turn);
    }

    pub(super) fn handle_holding(&mut self, from: Seat, holding: Holding, turn: &mut Turn) {
        let is_new = holding.founding() && self.may_be_new(holding.last);
        if is_new && std::mem::take(&mut self.store.promises.rebuilding) {
            // There has been nothing to forget.
            self.store.promises.believed_founder = Some(true);
            self.store.end_salvage();
            self.write_promises(turn);
            turn.out.count("groups_founded");
        }
        if !holding.may_be_old() {
            self.forget_met(from);
        }
        if let Some(gate) = &mut self.gate {
            (gate.skipped[from], gate.met[from]) = (holding.skipped.clone(), holding.met.clone());
            gate.has_met_founder |= holding.founding();
            let other_founder = gate.founder.filter(|&seat| seat != from);
            gate.founder = holding.founding().then_some(from).or(other_founder);
            gate.believers[from] = holding.believed_founder();
            gate.are_before_next_epoch[from] |= holding.is_before_next_epoch();
            let told = gate.first_answered.iter_mut().zip(&holding.first_answered);
            told.filter(|(_, it)| **it != 0).for_each(|(known, &it)| *known = it.min(*known));
        }
        self.note_whereabouts(from, holding.whereabouts, turn);
        if self.notes_skipped_run(&holding, turn) || self.notes_move(holding.your_machine, turn) {
            return;
        }
        self.note_who_is_behind(from, &holding, turn);
        self.note_involvement(holding.involvement);
        let answer = match holding.last {
            last if last.index < self.roster().after.index => Answer::Empty,
            last if holding.may_be_old() && !planted!("unproven-voucher") => Answer::MayBeOld(last),
            last => Answer::Current(last),
        };
        self.note_answer(from, answer);
        if self.gate.is_none() && holding.last > self.node.last() {
            self.start_pull(from, turn);
        }
    }

    /// Whether neither its own log nor the founder's, which ends at `last`, shows that the group has been in service.
    fn may_be_new(&self, last: Position) -> bool {
        let roster = self.roster();
        roster.epoch == roster.founded
            && last.index <= roster.after.index
            && (roster.epoch > 0 || self.node.last().index == 0)
    }

    /// Whether the disk that says that the group is new has been found to be an old one.
    fn is_founder_behind(&self) -> bool {
        let (promises, Some(gate)) = (&self.store.promises, &self.gate) else { return false };
        promises.founding && promises.was_behind() && !self.is_current
            || gate.founder.is_some_and(|seat| gate.is_behind(seat, self.forerunners[seat]))
    }

    /// Newcomers lack what earlier epochs committed, which says nothing of their disks.
    pub(super) fn applied_in_epoch(&self) -> Option<Position> {
        Some(self.store.applied).filter(|applied| applied.index > self.roster().after.index)
    }

    /// Its own lag goes to the disk, or a pull and a restart would hide it.
    fn note_who_is_behind(&mut self, from: Seat, holding: &Holding, turn: &mut Turn) {
        let applied = holding.applied.max(self.applied_in_epoch());
        let Some(gate) = &mut self.gate else { return };
        (gate.were_behind[from], gate.applied) = (holding.was_behind(), gate.applied.max(applied));
        gate.found[from] = holding.found;
        for (known, &told) in self.forerunners.iter_mut().zip(&holding.forerunners) {
            *known = told.max(*known);
        }
        let lacks_run = self.found.is_some_and(|found| found < self.forerunners[self.seat]);
        let promises = &mut self.store.promises;
        let is_known = self.is_current || promises.rebuilding || promises.was_behind();
        if (lacks_run || Some(self.node.last()) < applied) && !is_known {
            promises.was_behind = Some(true);
            self.write_promises(turn);
        }
    }

    /// It is at the gate without proof, and has been found to lack a committed entry or a run of its own,
    /// or to have believed a founder that does.
    pub fn is_behind(&self) -> bool {
        let promises = &self.store.promises;
        let is_misled = promises.believed_founder() && self.is_founder_behind();
        let lacks_run = |gate| self.seats_that_lack_a_run(gate).contains(&self.seat);
        (promises.was_behind() || is_misled || self.gate.as_ref().is_some_and(lacks_run))
            && !self.is_current
    }

    pub(super) fn note_answer(&mut self, from: Seat, answer: Answer) {
        if let Some(gate) = &mut self.gate {
            gate.answers[from] = Some(gate.answers[from].map_or(answer, |it| it.or(answer)));
            self.note_witness(self.roster().members[from]);
        }
    }

    /// A pulled copy ends here. Its holder may have lost entries to a new leader since it answered.
    pub(super) fn note_copy(&mut self, holder: Seat, last: Position, now: Time) {
        if let Some(gate) = self.gate.as_mut().filter(|gate| gate.last_of(holder) > Some(last)) {
            gate.ask_again(holder, now);
        }
    }

    /// A majority that included this replica left out `seats - majority` others.
    pub(super) fn answers_needed(&self) -> usize {
        self.quorums.overlap.min(self.seats() - 1)
    }

    /// Its gate, once that is taking long and is not for want of a pull.
    fn stalled_gate(&self) -> Option<&Gate> {
        self.gate.as_ref().filter(|gate| gate.knocks >= KNOCKS_UNTIL_STALLED && self.pull.is_none())
    }

    /// The hosts for which it has waited long.
    pub fn awaited(&self, directory: &Directory) -> Vec<HostId> {
        if self.awaits_census() {
            return self.unheard(directory);
        }
        self.stalled_gate().map_or(Vec::new(), |gate| self.silent(gate, directory))
    }

    /// Whether nothing but the operator's word can end its wait.
    pub fn awaits_operator(&self, directory: &Directory) -> bool {
        self.stalled_gate().is_some_and(|gate| {
            self.silent(gate, directory).is_empty() && self.needs_word(gate, directory)
        })
    }

    /// Why it has not passed, and what can be done about that.
    pub fn stall(&self, directory: &Directory) -> Option<String> {
        const VOUCH: &str = "run `amalgam fleet vouch --no-disk-was-restored`";
        if self.awaits_own_group() {
            return Some(
                "it has heard of another copy of this host, and waits for the host's own group to \
                 rule that out. If that copy is off for good, run `amalgam fleet vouch \
                 --old-machines-are-off`"
                    .into(),
            );
        } else if self.awaits_census() {
            let lacking = self.witnesses_lacking(directory);
            let why = format!(
                "it waits for {lacking} more of the fleet's hosts, which would know if its group has \
                 other members by now"
            );
            return Some(match self.knows_of_bad_disk() {
                true => why,
                false => format!("{why}. If that takes too long and no disk was restored, {VOUCH}"),
            });
        }
        let gate = self.stalled_gate()?;
        let hosts = |is_meant| in_words(self.hosts_that_said(gate, is_meant));
        let (silent, empty) = (hosts(|it| it.is_none()), hosts(|it| it == Some(Answer::Empty)));
        let unproven = hosts(|it| matches!(it, Some(Answer::MayBeOld(_))));
        if self.awaits_operator(directory) && !self.rests_on_one_disk(gate, directory) {
            let behind = self.seats_behind(gate).map(|seat| self.roster().members[seat]);
            return Some(format!(
                "it waits for an operator, since most copies are lost or were behind, as those on \
                 {} were, and later commits may have been only there. If one of those hosts was merely \
                 away and its disk was not restored, {VOUCH} with `--on` that host. Otherwise see \
                 `amalgam fleet refound`",
                in_words(behind.collect())?
            ));
        } else if self.awaits_operator(directory) {
            return Some(format!(
                "it waits for an operator, since so many copies are lost that a commit may be only \
                 on {}, and that may be old. If no disk was restored, {VOUCH}. Otherwise see \
                 `amalgam fleet refound`",
                unproven?
            ));
        }
        let why = match (silent, empty) {
            (None, None) => return None,
            (None, Some(empty)) if self.shows_enough_with(gate) => {
                return Some(format!(
                    "it waits for the rebuilding of {empty}. If that waits for an operator, and no \
                     disk was restored, {VOUCH}"
                ));
            }
            (None, Some(empty)) => {
                return Some(format!("too few copies are left, with none on {empty}"));
            }
            (Some(silent), Some(empty)) => format!("{silent}, since there is no copy on {empty}"),
            (Some(silent), None) if self.store.promises.rebuilding && unproven.is_some() => {
                format!("{silent}, since its own copy is lost and the others' may be old")
            }
            (Some(silent), None) if unproven.is_some() => {
                format!("{silent}, since the disks that answer may be old")
            }
            (Some(silent), None) => silent,
        };
        let answers = 1 + gate.answers.iter().flatten().count();
        let is_word_in_vain = answers < self.quorums.majority
            || self.founds_alone(gate) && answers <= self.answers_needed();
        Some(if is_word_in_vain {
            format!("it waits for {why}")
        } else if self.is_replacement && self.node.last().index > 0 {
            format!(
                "it waits for {why}. This host is on a new machine, which all must hear of. If the \
                 old one is off for good, run `amalgam fleet vouch --old-machines-are-off`"
            )
        } else {
            format!("it waits for {why}. If that takes too long and no disk was restored, {VOUCH}")
        })
    }

    /// Whether its own log and those that it has heard of are enough to rebuild the rest from.
    fn shows_enough_with(&self, gate: &Gate) -> bool {
        !self.store.promises.rebuilding && gate.logs_shown() + 1 >= self.answers_needed()
    }

    /// An intact replica need only be part of a majority, which matters with an odd number of seats.
    /// That is too little for an added host, whose silent guardians will count as lost disks.
    fn others_needed(&self, gate: &Gate) -> usize {
        let is_one_of_them = gate.is_intact && !self.founds_alone(gate);
        if is_one_of_them { self.quorums.majority - 1 } else { self.answers_needed() }
    }

    fn founds_alone(&self, gate: &Gate) -> bool {
        self.is_founder() && !gate.has_met_founder
    }

    /// Passes if it may, and otherwise pulls the best log that it has heard of.
    fn try_gate(&mut self, turn: &mut Turn) {
        if self.stop_if_succeeded(turn) {
            return;
        }
        self.look_for_fork(turn);
        let Some(gate) = &self.gate else { return };
        let (own, needed) = (Some(self.node.last()), self.others_needed(gate));
        let vouchers = self.others().filter(|&it| gate.is_current(it) && gate.last_of(it) <= own);
        let vouchers = vouchers.filter(|&seat| !self.could_change_to(seat));
        let forks =
            self.others().filter(|&it| gate.last_of(it).is_some() && self.could_change_to(it));
        // Only the longest copy of a branch lets all its holders vouch.
        let fork = forks.max_by_key(|&seat| gate.last_of(seat));
        let best = self.others().max_by_key(|&seat| gate.last_of(seat));
        let is_matched = |seat: Seat| gate.answers[seat].is_some() && gate.last_of(seat) <= own;
        let matches_survivors = self
            .fellow_survivors(turn.directory)
            .all(|seat| is_matched(seat) || planted!("survivor-forgets-the-reopening"));
        let is_vouched_for = matches_survivors
            && vouchers.count() + usize::from(planted!("narrow-gate")) >= needed
            || planted!("no-gate");
        // Without a census, only the count shows that the epoch has not ended.
        let lacks_count = self.quorums.recovers_by_count()
            && !self.is_current
            && !turn.directory.disks_are_never_restored
            && (!self.has_heard_enough(gate, turn.directory)
                || !gate.has_met_fork && best.is_some_and(|seat| gate.last_of(seat) > own));
        if is_vouched_for
            && !lacks_count
            && !self.is_replacement
            && (gate.is_intact || !self.is_founder())
        {
            return self.pass_unless_ended(turn);
        } else if let Some(holder) = best.filter(|&seat| gate.last_of(seat) > own).or(fork) {
            self.start_pull(holder, turn);
        } else if gate.logs_shown() >= self.answers_needed() && !self.awaits_the_rest(gate, turn) {
            return self.pass_unless_ended(turn);
        }
        self.census.ask_at = None;
    }

    /// Where nothing has been logged since the group was founded anew, everybody may be new, and an
    /// operator is at work. A first epoch has no such excuse: former members look just the same when
    /// they start again from the disks that `init` made. Nor has a log that a start has found in that state.
    fn pass_unless_ended(&mut self, turn: &mut Turn) {
        let is_current = |&seat: &Seat| self.gate.as_ref().is_some_and(|it| it.is_current(seat));
        let (roster, current) = (self.roster(), self.others().filter(is_current).count());
        let is_new = roster.founded > 0
            && roster.epoch == roster.founded
            && self.node.last() == roster.after
            && (!self.is_recovered || self.store.promises.rebuilding);
        let is_sure =
            self.is_current || current >= self.quorums.majority || is_new || self.seats() == 1;
        if is_sure || self.take_census(turn) || planted!("no-census") {
            self.census.ask_at = None;
            self.pass_gate(turn);
        } else if self.census.rounds() == KNOCKS_UNTIL_STALLED && self.census.note_reported() {
            let stall = self.stall(turn.directory).unwrap_or_default();
            tracing::warn!(group = self.store.group, "a replica is at the gate: {stall}");
        }
    }

    /// It has all that it needs of the members, and has waited long for the fleet.
    fn awaits_census(&self) -> bool {
        self.gate.is_some()
            && self.census.ask_at.is_some()
            && self.census.rounds() >= KNOCKS_UNTIL_STALLED
    }

    /// Whether any replica's restart voids even the answers of those that are up to date.
    pub(super) fn needs_fresh_answers(&self) -> bool {
        self.is_replacement || self.quorums.recovers_by_count() && !self.is_current
    }

    /// A removed host counts as a lost disk, and is not waited for once all the others have answered.
    fn has_heard_enough(&self, gate: &Gate, directory: &Directory) -> bool {
        let heard = 1 + gate.answers.iter().flatten().count();
        let has_count = heard + usize::from(planted!("recovery-hears-one-less"))
            >= self.quorums.recovery
            && self.fellow_survivors(directory).all(|seat| gate.has_answered(seat));
        has_count || self.silent(gate, directory).is_empty()
    }

    fn awaits_the_rest(&self, gate: &Gate, turn: &Turn) -> bool {
        let is_any_silent = !self.silent(gate, turn.directory).is_empty();
        let may_give_up = (turn.directory.disks_are_never_restored || planted!("gate-gives-up"))
            && !self.knows_of_bad_disk();
        let has_heard_enough = self.has_heard_enough(gate, turn.directory);
        if !has_heard_enough && !may_give_up || self.needs_word(gate, turn.directory) {
            true
        } else if self.is_founder() {
            // A guardian that has not heard the founder counts as a lost disk, and a new host should
            // not open with its slack used up. One that stays silent is left to be replaced.
            gate.logs_shown() < self.seats() - 1 && gate.waited < turn.directory.grace
        } else if has_heard_enough {
            is_any_silent && gate.waited < STRAGGLER_WAIT
        } else {
            !planted!("gate-never-waits")
                && (gate.waited < SILENCE_TIMEOUT || planted!("gate-waits-for-ever"))
        }
    }

    /// The members that it must hear and has not. By removing a host, the operator has declared its
    /// disk lost.
    pub(super) fn silent(&self, gate: &Gate, directory: &Directory) -> Vec<HostId> {
        let is_removed = |host| directory.map.state(host) == Some(State::Removed);
        let mut hosts = self.hosts_that_said(gate, |answer| answer.is_none());
        hosts.retain(|&host| !is_removed(host));
        hosts
    }

    fn hosts_that_said(&self, gate: &Gate, is_meant: fn(Option<Answer>) -> bool) -> Vec<HostId> {
        let seats = self.others().filter(|&seat| is_meant(gate.answers[seat]));
        seats.map(|seat| self.roster().members[seat]).collect()
    }

    fn needs_word(&self, gate: &Gate, directory: &Directory) -> bool {
        self.rests_on_one_disk(gate, directory) || self.is_majority_behind(gate, directory)
    }

    fn seats_behind(&self, gate: &Gate) -> impl Iterator<Item = Seat> {
        let is_behind = move |&seat: &Seat| match seat == self.seat {
            true => self.is_behind() && !self.store.promises.rebuilding,
            false => {
                gate.is_behind(seat, self.forerunners[seat])
                    || gate.is_believer(seat) && self.is_founder_behind()
            }
        };
        let lack_a_run = self.seats_that_lack_a_run(gate);
        (0..self.seats()).filter(move |seat| is_behind(seat) || lack_a_run.contains(seat))
    }

    /// Or lost, as all are that it has not heard and need not hear.
    fn is_majority_behind(&self, gate: &Gate, directory: &Directory) -> bool {
        let lost = self.seats() - gate.logs_shown() - usize::from(!self.store.promises.rebuilding);
        let behind = self.seats_behind(gate).count();
        !self.quorums.recovers_by_count()
            && behind > 0
            && behind + lost >= self.quorums.majority
            && !directory.disks_are_never_restored
    }

    /// Whether a commit may be on only one of the logs that it has heard of, and that one be old.
    fn rests_on_one_disk(&self, gate: &Gate, directory: &Directory) -> bool {
        self.store.promises.rebuilding
            && gate.logs_shown() == self.answers_needed()
            && !planted!("lost-trust-one-disk")
            && gate.answers.iter().any(|it| matches!(it, Some(Answer::MayBeOld(_))))
            && !self.is_unused_since_reopening(gate)
            && !directory.disks_are_never_restored
    }

    /// A founder of a group that has entries is an old disk, and may have misled an empty one.
    pub(super) fn knows_of_bad_disk(&self) -> bool {
        let has_met_founder = self.gate.as_ref().is_some_and(|gate| gate.has_met_founder);
        let has_false_founder = (self.store.promises.founding || has_met_founder)
            && self.roster().epoch == 0
            && self.node.last().index > 0;
        self.store.promises.rebuilding && !planted!("empty-disk-gives-up")
            || has_false_founder && !planted!("first-disk-believed")
    }

    /// The same, of its own disk. Once the founder has passed its gate and is current, entries say nothing
    /// against it: they may be its own, which a slow guardian has pulled.
    pub(super) fn knows_own_disk_is_bad(&self) -> bool {
        let promises = &self.store.promises;
        let has_founder_passed =
            self.gate.as_ref().is_some_and(|gate| gate.founder.is_none() && gate.is_current(WARD));
        let began_as_new = promises.founding || promises.believed_founder() && !has_founder_passed;
        promises.rebuilding || began_as_new && self.knows_of_bad_disk()
    }

    /// If it has pulled any entry, the group has been in service and this is an old disk.
    pub(super) fn is_founder(&self) -> bool {
        self.store.promises.founding && self.roster().epoch == 0 && self.node.last().index == 0
    }

    /// Whether its log ends with a reopening whose epoch cannot have begun. Only the survivors bring a log
    /// into that epoch, and its first gate takes them all. So nothing is promised there while one is still here.
    fn is_before_reopened_epoch(&self, gate: &Gate) -> bool {
        let next = self.store.handover().filter(|next| next.founded == next.epoch);
        let mut seats =
            next.into_iter().flat_map(|it| it.survivors).flat_map(|it| self.seat_of(it));
        seats.any(|seat| gate.are_before_next_epoch[seat])
    }

    fn pass_gate(&mut self, turn: &mut Turn) {
        let may_have_been_in_next = self.store.has_handover()
            && !self.gate.as_ref().is_some_and(|gate| self.is_before_reopened_epoch(gate));
        (self.gate, self.pull, self.outbid_in, self.found) = (None, None, None, None);
        self.store.promises.ward_in_service.take_if(|_| self.seat == WARD);
        // Every answer has raised the term to its own, and an earlier run may have voted in it.
        self.node.spend_vote();
        let was_rebuilding = std::mem::take(&mut self.store.promises.rebuilding);
        self.store.end_salvage();
        self.store.promises.amnesic |= was_rebuilding && may_have_been_in_next;
        let was_behind = self.store.promises.was_behind.take().is_some();
        let was_new = std::mem::take(&mut self.store.promises.founding)
            | self.store.promises.believed_founder.take().is_some();
        // That can wait for the next promises, since it only ever makes a gate stricter.
        self.store.promises.skipped.clear();
        if was_new || was_rebuilding || was_behind {
            self.write_promises(turn);
        }
        turn.out.add("rebuilds", was_rebuilding.into());
        self.passed_with = self.store.written;
        if !self.store.has_handover() {
            self.note_current();
        }
        turn.out.count("gates_passed");
        self.others().for_each(|seat| self.send(seat, CaughtUp::default(), turn));
    }
}

fn in_words(hosts: Vec<HostId>) -> Option<String> {
    let names: Vec<_> = hosts.iter().map(|host| format!("host {host}")).collect();
    (!names.is_empty()).then(|| names.join(" and "))
}
