//! Evidence that a disk is old, for groups that have no answer to spare.
//!
//! A disk is *behind* if its replica is not up to date, and one of these is found:
//!
//! - **It lacks a committed entry.** Only a minority can have missed that with a sound disk.
//! - **It lacks a run of its own.** A run says nothing until its incarnation is durable. So each disk keeps the
//!   spans of incarnations that it has *skipped*, and each replica the earlier ones that it has *met* in other
//!   seats. A run that was met and skipped has run from another disk.
//! - **It was empty, and believed a founder that is behind.** A *founder* is the first replica of an added host
//!   or of a last resort. It tells empty ones that the group is new, so that they have forgotten nothing.
//!
//! If most of a group of under six are behind or lost, one more bad disk among them could have taken the last
//! commits along. Only the operator can rule that out.

use amalgam_wire::replica::{Holding, Met, Position, Roster, Skipped};

use super::{Answer, Group, Recovery};
use crate::replica::{Seat, Turn, WARD};

/// So many spans are kept, and so many runs of each seat. A loop of crashes pushes out those in the
/// middle, since the first are nearest to the last run that can have committed.
const KEPT_MAX: usize = 4;

/// What the others have said during one recovery.
pub struct Evidence {
    /// By seat, the latest answer.
    said: Vec<Holding>,
    /// The latest committed entry that any has named.
    applied: Option<Position>,
    has_met_founder: bool,
    /// By seat. See [`Group::is_untouched`].
    pub(super) are_untouched: Vec<bool>,
    /// The seats that are known to have been in no later epoch.
    are_before_next_epoch: Vec<bool>,
    /// By seat, the earliest incarnation that a survivor of a reopening has answered.
    first_answered: Vec<u64>,
}

impl Evidence {
    pub fn new(seats: usize) -> Self {
        Self {
            said: vec![Holding::default(); seats],
            applied: None,
            has_met_founder: false,
            are_untouched: vec![false; seats],
            are_before_next_epoch: vec![false; seats],
            first_answered: vec![u64::MAX; seats],
        }
    }

    fn note(&mut self, from: Seat, holding: &Holding) {
        self.has_met_founder |= holding.founding();
        self.are_before_next_epoch[from] |= holding.is_before_next_epoch();
        let told = self.first_answered.iter_mut().zip(&holding.first_answered);
        told.filter(|(_, it)| **it != 0).for_each(|(known, &it)| *known = it.min(*known));
        self.said[from] = holding.clone();
    }

    pub(super) fn has_copied_files(&self, seat: Seat) -> bool {
        self.said[seat].has_copied_files()
    }

    /// The seat that still says that the group is new.
    pub fn founder(&self) -> Option<Seat> {
        self.said.iter().position(Holding::founding)
    }
}

/// What a replica knows of the runs that came before the present ones, in this epoch.
pub struct EarlierRuns {
    /// Its own were in this epoch: the host's start has found it on the disk, which may be a backup.
    pub were_in_epoch: bool,
    /// The incarnation that this start found, until it has recovered. None if another instance would explain later ones.
    pub found: Option<u64>,
    /// By seat, the latest that is known.
    latest: Vec<u64>,
}

impl EarlierRuns {
    pub fn new(mut latest: Vec<u64>, seats: usize) -> Self {
        latest.resize(seats, 0);
        Self { were_in_epoch: false, found: None, latest }
    }
}

/// Gathering.
impl Group {
    pub(super) fn evidence_for(&mut self, to: Seat, turn: &mut Turn) -> Holding {
        self.note_answered_as_survivor(to, turn);
        let promises = &self.store.promises;
        let is_before_next_epoch = self.run.is_up_to_date && self.store.has_handover();
        Holding {
            applied: self.applied_in_epoch(),
            was_behind: promises.was_behind,
            founding: promises.founding.then_some(true),
            believed_founder: promises.believed_founder,
            found: self.earlier_runs.found,
            forerunners: self.earlier_runs.latest.clone(),
            skipped: promises.skipped.clone(),
            met: promises.met.clone(),
            first_answered: promises.first_answered.clone(),
            is_before_next_epoch: is_before_next_epoch.then_some(true),
            ..Holding::default()
        }
    }

    pub(super) fn note_evidence(&mut self, from: Seat, holding: &Holding, turn: &mut Turn) {
        let roster = self.roster();
        let is_group_new = holding.founding()
            && roster.epoch == roster.founded
            && holding.last.index <= roster.after.index
            && (roster.epoch > 0 || self.node.last().index == 0 && self.may_believe_founder(turn));
        if is_group_new && std::mem::take(&mut self.store.promises.rebuilding) {
            self.store.promises.believed_founder = Some(true);
            self.store.end_salvage();
            self.write_promises(turn);
            turn.out.count("groups_founded");
        }
        if !holding.may_be_old() {
            self.forget_met(from);
        }
        if let Some(recovery) = self.role.recovery_mut() {
            recovery.evidence.note(from, holding);
        }
    }

    /// The founder's disk may be in use for a second time. A smaller group finds that out from the answers of all. One
    /// that goes by a count must look first, or its lost disks would count as logs.
    fn may_believe_founder(&self, turn: &Turn) -> bool {
        let must_look = self.quorums.recovers_by_count() && self.needs_count(turn.directory);
        let Some(recovery) = self.role.recovery().filter(|_| must_look) else { return true };
        let tally = &recovery.tally;
        tally.has_count(&self.asker(recovery, turn.directory))
            && tally.of(WARD).is_some()
            && tally.others().all(|seat| tally.last_of(seat).is_none_or(|last| last.index == 0))
            && !self.is_founder_behind(recovery)
    }

    /// It writes down that it is behind, or a pull and a restart would hide that.
    pub(super) fn note_if_behind(&mut self, holding: &Holding, turn: &mut Turn) {
        let applied = holding.applied.max(self.applied_in_epoch());
        let Some(Recovery { evidence, .. }) = self.role.recovery_mut() else { return };
        evidence.applied = evidence.applied.max(applied);
        let EarlierRuns { found, latest, .. } = &mut self.earlier_runs;
        latest.iter_mut().zip(&holding.forerunners).for_each(|(it, &told)| *it = told.max(*it));
        let lacks_run = found.is_some_and(|found| found < latest[self.seat]);
        let promises = &mut self.store.promises;
        let is_known = self.run.is_up_to_date || promises.rebuilding || promises.was_behind();
        if (lacks_run || Some(self.node.last()) < applied) && !is_known {
            promises.was_behind = Some(true);
            self.write_promises(turn);
        }
    }

    /// It is about to go from its present incarnation to this one.
    pub fn note_skipped(&mut self, before: u64) {
        let promises = &mut self.store.promises;
        promises.skipped.push(Skipped { after: promises.incarnations[self.seat], before });
        if promises.skipped.len() > KEPT_MAX {
            promises.skipped.remove(KEPT_MAX / 2);
        }
    }

    /// Wherever a message's incarnation differs from the known one, the lower of the two is an earlier run.
    pub fn note_earlier_runs(&mut self, told: &[u64]) {
        let mut is_news = false;
        for (seat, &told) in told.iter().enumerate() {
            let known = self.store.promises.incarnations[seat];
            if told == known {
                continue;
            }
            let latest = &mut self.earlier_runs.latest[seat];
            *latest = told.min(known).max(*latest);
            if seat != self.seat && (told > known || self.is_recovering()) {
                self.note_met(seat, told.min(known));
                is_news |= told > known;
            }
        }
        if is_news {
            // Without a commit to show, only these can give a restored founder away.
            let latest = &self.earlier_runs.latest;
            let are_needed = self.applied_in_epoch().is_none() && latest.iter().any(|&it| it != 0);
            self.store.promises.forerunners = if are_needed { latest.clone() } else { Vec::new() };
        }
    }

    fn note_met(&mut self, seat: Seat, incarnation: u64) {
        let (met, seat) = (&mut self.store.promises.met, seat as u32);
        let place = met.binary_search_by_key(&(seat, incarnation), |it| (it.seat, it.incarnation));
        if let (Err(at), 1..) = (place, incarnation) {
            met.insert(at, Met { seat, incarnation });
            let first = met.partition_point(|it| it.seat < seat);
            if met.get(first + KEPT_MAX).is_some_and(|it| it.seat == seat) {
                met.remove(first + KEPT_MAX / 2);
            }
        }
    }

    /// That seat's present run is up to date. A disk that lacks an earlier run lacks this one too.
    pub fn forget_met(&mut self, seat: Seat) {
        self.store.promises.met.retain(|it| it.seat as Seat != seat);
    }

    /// At the end of a recovery. True if that must be written at once.
    pub(super) fn clear_evidence(&mut self) -> bool {
        let promises = &mut self.store.promises;
        self.earlier_runs.found = None;
        // This can wait for the next write, since it only ever makes a recovery stricter.
        promises.skipped.clear();
        promises.is_first = None;
        std::mem::take(&mut promises.founding)
            | promises.believed_founder.take().is_some()
            | promises.was_behind.take().is_some()
    }

    /// Newcomers lack what earlier epochs committed, which says nothing of their disks.
    pub fn applied_in_epoch(&self) -> Option<Position> {
        Some(self.store.applied).filter(|applied| applied.index > self.roster().after.index)
    }
}

/// Weighing.
impl Group {
    /// Those that have shown no log count too.
    pub(super) fn is_majority_behind(&self, recovery: &Recovery) -> bool {
        let logs = recovery.tally.logs() + usize::from(!self.store.promises.rebuilding);
        let behind = self.seats_behind(recovery).count();
        !self.quorums.recovers_by_count()
            && behind > 0
            && behind + self.seats() - logs >= self.quorums.majority
    }

    pub(super) fn seats_behind(&self, recovery: &Recovery) -> impl Iterator<Item = Seat> {
        let lack_a_run = self.seats_that_lack_a_run(recovery);
        (0..self.seats()).filter(move |&seat| match recovery.tally.of(seat) {
            Some(Answer::MayBeOld(_)) => {
                let has_believed = recovery.evidence.said[seat].believed_founder();
                self.is_other_behind(seat, recovery)
                    || lack_a_run.contains(&seat)
                    || has_believed && self.is_founder_behind(recovery)
            }
            _ => seat == self.seat && self.is_behind() && !self.store.promises.rebuilding,
        })
    }

    pub fn is_behind(&self) -> bool {
        let promises = &self.store.promises;
        let is_found_out = |recovery| {
            promises.believed_founder() && self.is_founder_behind(recovery)
                || self.seats_that_lack_a_run(recovery).contains(&self.seat)
        };
        !self.run.is_up_to_date
            && (promises.was_behind() || self.role.recovery().is_some_and(is_found_out))
    }

    fn is_other_behind(&self, seat: Seat, Recovery { tally, evidence, .. }: &Recovery) -> bool {
        let Some(Answer::MayBeOld(last)) = tally.of(seat) else { return false };
        let said = &evidence.said[seat];
        said.was_behind()
            || Some(last) < evidence.applied
            || said.found.is_some_and(|found| found < self.earlier_runs.latest[seat])
    }

    fn is_founder_behind(&self, recovery: &Recovery) -> bool {
        let promises = &self.store.promises;
        promises.founding && promises.was_behind() && !self.run.is_up_to_date
            || recovery.evidence.founder().is_some_and(|seat| self.is_other_behind(seat, recovery))
    }

    /// One bad disk must not stall a group together with sound ones that merely lag. So a single seat is not
    /// counted if the seats are odd, or while the newcomers of a reopening pass for lost disks.
    fn seats_that_lack_a_run(&self, Recovery { tally, evidence, .. }: &Recovery) -> Vec<Seat> {
        let promises = &self.store.promises;
        let may_be_old = !(self.run.is_up_to_date || promises.rebuilding);
        let skips = tally.may_be_old().map(|seat| (seat, &evidence.said[seat].skipped));
        let skips = skips.chain(may_be_old.then_some((self.seat, &promises.skipped)));
        let seats = Vec::from_iter(skips.filter_map(|(seat, skipped)| {
            let met = promises.met.iter().chain(evidence.said.iter().flat_map(|it| &it.met));
            let mut met = met.filter(|it| it.seat as Seat == seat).map(|it| it.incarnation);
            met.any(|run| skipped.iter().any(|it| it.after < run && run < it.before))
                .then_some(seat)
        }));
        let counts_one = self.seats().is_multiple_of(2) && !self.is_just_reopened();
        if seats.len() > 1 || counts_one { seats } else { Vec::new() }
    }

    /// Once it has pulled any entry, the group has been in service and this is only an old disk.
    pub(super) fn is_founder(&self) -> bool {
        self.store.promises.founding && self.roster().epoch == 0 && self.node.last().index == 0
    }

    pub(super) fn founds_alone(&self, recovery: &Recovery) -> bool {
        self.is_founder() && !recovery.evidence.has_met_founder
    }

    /// The founder of a group that has entries is an old disk, and may have misled an empty one.
    pub fn knows_of_bad_disk(&self) -> bool {
        let has_met_founder = self.role.recovery().is_some_and(|it| it.evidence.has_met_founder);
        let has_false_founder = (self.store.promises.founding || has_met_founder)
            && self.roster().epoch == 0
            && self.node.last().index > 0;
        self.store.promises.rebuilding && !planted!("empty-disk-gives-up")
            || has_false_founder && !planted!("first-disk-believed")
    }

    /// Once the founder is up to date, entries say nothing against those that believed it: they may be its own.
    pub fn knows_own_disk_is_bad(&self) -> bool {
        let promises = &self.store.promises;
        let has_recovered =
            |it: &Recovery| it.evidence.founder().is_none() && it.tally.is_up_to_date(WARD);
        let began_as_new = promises.founding
            || promises.believed_founder() && !self.role.recovery().is_some_and(has_recovered);
        promises.rebuilding || began_as_new && self.knows_of_bad_disk()
    }
}

/// A [reopening](crate::replica::reopening) begins an epoch in which half of the disks are empty. These show that
/// such disks have had nothing to forget.
impl Group {
    /// Whether the group was reopened, and this replica has logged nothing since.
    fn is_just_reopened(&self) -> bool {
        let Roster { epoch, founded, after, survivors, .. } = self.roster();
        epoch == founded && !survivors.is_empty() && self.last() == *after
    }

    fn has_survived(&self, seat: Seat) -> bool {
        self.roster().survivors.contains(&self.roster().members[seat])
    }

    /// The first of the other members to be rebuilt needs the answer of every survivor.
    fn note_answered_as_survivor(&mut self, to: Seat, turn: &mut Turn) {
        let is_new = self.store.promises.first_answered.get(to).is_none_or(|&it| it == 0);
        if is_new && self.is_just_reopened() && self.has_survived(self.seat) {
            let (seats, promises) = (self.seats(), &mut self.store.promises);
            promises.first_answered.resize(seats, 0);
            promises.first_answered[to] = promises.incarnations[to];
            self.write_promises(turn);
        }
    }

    /// Whether no member can have been rebuilt since a reopening, so that nothing has been committed.
    /// All survivors show logs, and none has answered an earlier run of the others.
    pub(super) fn is_unused_since_reopening(&self, recovery: &Recovery) -> bool {
        let is_as_reopened = |seat: Seat| match recovery.evidence.first_answered[seat] {
            _ if self.has_survived(seat) => recovery.tally.last_of(seat).is_some(),
            u64::MAX => true,
            // One that was removed is not waited for, and cannot say that it is still being rebuilt.
            first => {
                (seat == self.seat || recovery.tally.of(seat).is_some())
                    && first >= self.store.promises.incarnations[seat]
            }
        };
        self.is_just_reopened() && (0..self.seats()).all(is_as_reopened)
    }

    /// Not if its log ends with a reopening, and a survivor is still in this epoch. Only the survivors bring a
    /// log into the next, and its first recovery takes them all.
    pub(super) fn may_have_been_in_next_epoch(&self, recovery: &Recovery) -> bool {
        let reopened = self.store.handover().filter(|next| next.founded == next.epoch);
        let mut survivors =
            reopened.into_iter().flat_map(|it| it.survivors).flat_map(|it| self.seat_of(it));
        self.store.has_handover()
            && !survivors.any(|seat| recovery.evidence.are_before_next_epoch[seat])
    }
}
