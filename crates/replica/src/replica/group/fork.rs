//! A machine that is rolled back to a snapshot with its memory has forgotten promises, but has not
//! started, and so does not recover. The others' messages give it away, and it then counts as a lost disk.
//!
//! - **A leader** finds a follower's log ahead of its own in its own term, or forked from it. No follower
//!   takes a second entry for one place from one leader. Unless there are one or three replicas, every
//!   [quorum](crate::replica::quorum) has a follower that holds each commit, so that leader gets nothing committed or confirmed.
//! - **A follower** is told that entries are committed which it had acknowledged, and lacks.
//!
//! The leader may have written to its own disk and a laggard's before it was found out, or killed. Of the
//! two branches at most one has a commit, and the longer need not be that one. So a candidate does not
//! count the vote of a replica on the other branch. Whoever wins then holds every commit, and its later
//! term replaces the other branch, as in Raft. Only the ward writes records, so a fork that it meets while
//! it recovers is its own doing. It takes whichever branch enough of its guardians vouch for.
//!
//! A branch has no commit if so many guardians hold the other that no quorum is left. A ward that holds such a branch
//! gives it up, and a ward that meets one counts its holders' votes after all. In a group of four or six, a guardian that may
//! have forgotten a branch joins neither until that is so. Without a ward, a guardian gives its branch up once most
//! guardians have voted from the other, or nobody could be elected.

use amalgam_wire::replica::{Append, Batch, Fetched, LogCopy, Point, Position, Snapshot};
use bytes::Bytes;
use prost::{Message, encoding};

use super::{Condition, Group, Leader, recovery::Fork};
use crate::replica::{
    Seat, Turn, WARD,
    consensus::{are_forked, end_of, points_of},
    store::{handover, trails::TRAIL_ENTRIES},
};

/// The number of the field `heard` in a batch.
const HEARD_TAG: u32 = 3;

/// What a replica knows of the branches of its group's log, in this epoch.
pub struct Branches {
    /// By seat, where the others last said that their logs end.
    pub ends: Vec<Option<Point>>,
    /// The same, by their last ballots. One that is still recovering may hold a branch just for a while.
    voters_ends: Vec<Option<Point>>,
    /// The last term in which this run led. A term's number may come up again in the next epoch.
    pub wrote_in: Option<u64>,
    /// The end of another branch, which is known to hold no commit beyond the fork.
    refuted: Option<Point>,
}

impl Branches {
    pub fn new(seats: usize) -> Self {
        let ends = vec![None; seats];
        Self { voters_ends: ends.clone(), ends, wrote_in: None, refuted: None }
    }
}

/// What the ward of three replicas knows of their [trails](crate::replica::store::trails).
#[derive(Default)]
pub struct Marks {
    /// A bit for each seat that the next batch is to be marked for.
    due: u32,
    /// By seat, the last entry that it has marked in this term.
    last: [Option<u64>; 3],
}

impl Group {
    /// Notes where another replica's log ends. False if it has an entry which this run wrote and has forgotten.
    pub(super) fn note_end(&mut self, from: Seat, end: Point, turn: &mut Turn) -> bool {
        self.branches.ends[from] = Some(end);
        // A log that ends in an earlier term has not forgotten this one. A later leader has replaced it.
        let last = self.node.last();
        let is_ahead = end.position.term == last.term && end.position.index > last.index;
        let is_unknown = is_ahead || self.node.forks_from(end);
        if self.branches.wrote_in == Some(end.position.term) && is_unknown {
            self.note_set_back(turn);
        }
        let forked = self.others().filter(|&seat| self.is_forked_from(seat));
        self.leave_branch_if_outnumbered(forked.count(), turn);
        self.condition < Condition::RolledBack
    }

    /// Whether others may count it on the side where its log ends. A guardian that is being rebuilt has merely
    /// copied that branch, and may have helped to commit the other.
    pub(super) fn stands_for_its_branch(&self) -> bool {
        self.seat == WARD || self.seats() < 4 || !self.store.promises.rebuilding
    }

    /// With so many guardians on one side of a fork, the other side has had no quorum, and can get none.
    fn is_decisive(&self, guardians: usize) -> bool {
        guardians > self.seats() - self.quorums.commit
    }

    /// Whether that seat's ballot counts. A guardian that is outvoted by another branch asks for that.
    pub(super) fn counts_ballot_of(&mut self, from: Seat, turn: &mut Turn) -> bool {
        self.branches.voters_ends[from] = self.branches.ends[from];
        if !self.is_forked_from(from) {
            return true;
        }
        if self.is_outvoted_by(|end| self.node.forks_from(end)) {
            self.start_pull(from, turn);
        }
        turn.out.count("votes_of_forks_ignored");
        false
    }

    /// Whether this is a guardian in service, and enough others have voted from such a branch to leave its own no
    /// quorum. They must also be most of the guardians, or two halves could swap their branches.
    fn is_outvoted_by(&self, is_on_branch: impl Fn(Point) -> bool) -> bool {
        let guardians = self.others().filter(|&seat| seat != WARD);
        let voters =
            guardians.filter(|&it| self.branches.voters_ends[it].is_some_and(&is_on_branch));
        let voters = voters.count();
        self.seat != WARD
            && self.role.votes()
            && self.is_decisive(voters)
            && 2 * voters >= self.seats()
    }

    /// A ward can change branch only while it recovers, so one that has recovered stops.
    fn leave_branch_if_outnumbered(&mut self, opponents: usize, turn: &mut Turn) {
        let is_lost = self.is_decisive(opponents) && !planted!("ward-stays-on-a-lost-branch");
        if is_lost
            && self.seat == WARD
            && self.role.votes()
            && self.condition < Condition::RolledBack
        {
            self.note_set_back(turn);
        }
    }

    /// Only the longer of two logs can tell, so it may be a pull that brings a fork to light.
    pub(super) fn look_for_fork(&mut self, turn: &mut Turn) {
        let is_forked = self.others().any(|seat| self.is_forked_from(seat));
        let may_take_either = self.is_between_branches() && !self.minds_forks(turn.directory);
        let Some(recovery) = self.role.recovery_mut() else { return };
        if is_forked || may_take_either {
            recovery.take_side(turn.now);
        }
        if is_forked {
            self.may_change_branch(turn);
        }
    }

    pub fn is_between_branches(&self) -> bool {
        self.role.recovery().is_some_and(|it| it.tally.fork == Fork::Undecided)
    }

    /// Whether it may take a log that continues its own. A guardian with an old disk may have helped to commit
    /// another branch. So where it sees a fork, it takes only a branch that leaves the other too few guardians.
    fn may_take_side(&mut self, holder: Seat, tail: &Append, turn: &Turn) -> bool {
        let minds_forks = self.minds_forks(turn.directory);
        let Some(recovery) = self.role.recovery_mut().filter(|_| minds_forks) else { return true };
        let tally = &recovery.tally;
        let guardians =
            tally.others().filter(|&seat| seat != WARD && tally.last_of(seat).is_some());
        let ends = Vec::from_iter(guardians.filter_map(|seat| self.branches.ends[seat]));
        let is_settled = |end: Point| {
            end.position.term < end_of(tail).term
                || end.position.index <= tail.commit.max(tail.after.index)
        };
        let opposes =
            |&end: &Point| !is_settled(end) && points_of(tail).any(|it| are_forked(it, end));
        let agrees = |&&end: &&Point| is_settled(end) || points_of(tail).any(|it| it == end);
        if tally.fork == Fork::OnOneSide
            || tally.fork == Fork::NoneSeen && !ends.iter().any(opposes)
        {
            return true;
        }
        let is_decided = ends.iter().filter(agrees).count() >= self.quorums.overlap;
        match is_decided {
            true => recovery.take_side(turn.now),
            false => recovery.refuse_side(holder, self.node.last(), turn.now),
        }
        is_decided
    }

    pub fn note_set_back(&mut self, turn: &mut Turn) {
        let group = self.store.group;
        tracing::error!(group, "this machine has been set back, and has forgotten what it stored");
        if self.seats() == 3 {
            tracing::error!(group, "COMMITS MAY BE LOST, since this log has only three replicas");
        }
        self.condition = self.condition.max(Condition::RolledBack);
        turn.out.count("set_backs");
    }

    /// From now on its log vouches for nothing, until it has recovered as a lost disk does.
    pub fn distrust(&mut self, turn: &mut Turn) {
        self.run.is_up_to_date = false;
        self.store.end_salvage();
        self.give_up_disk(turn);
    }

    /// Whether that replica is on another branch, which may be the one with a commit. Only the longer
    /// of two logs can tell.
    pub(super) fn is_forked_from(&self, seat: Seat) -> bool {
        self.branches.ends[seat].is_some_and(|end| {
            end.position.term == self.node.last().term
                && self.branches.refuted != Some(end)
                && end.position.index > self.node.committed()
                && self.node.forks_from(end)
        })
    }

    /// Whether a recovering replica must not count that one's answer, and may take its branch instead.
    pub(super) fn could_change_to(&self, seat: Seat) -> bool {
        self.store.promises.rebuilding && self.is_forked_from(seat)
    }

    /// Makes way for the leader's entries. False if the leader itself wrote both branches.
    pub(super) fn yields_to_leader(&mut self, append: &Append, turn: &mut Turn) -> bool {
        match self.node.fork_in(append) {
            Some(fork) if fork.term == self.node.term() => return false,
            Some(_) if self.would_lose_its_branch_to(append) => self.note_overruled(turn),
            Some(fork) if fork.index > self.node.committed() => self.node.truncate(fork.index),
            _ => {}
        }
        true
    }

    /// With three replicas both branches may have commits, although no guardian has heard so. One that must
    /// make way therefore keeps its own branch aside, and says so.
    pub(super) fn would_lose_its_branch_to(&self, append: &Append) -> bool {
        self.seats() == 3
            && !planted!("branch-of-three-dropped")
            && self.seat != WARD
            && self.node.fork_in(append).is_some()
    }

    /// The same for a pulled log, whose fork may lie before its snapshot. A ward that has applied its own
    /// branch must make way as a whole too, or its records would pass for those that the snapshot names.
    pub(super) fn would_lose_its_branch_to_copy(&self, copy: &LogCopy) -> bool {
        let is_off_the_trails = |snapshot: &Snapshot| {
            let applied = Point { position: snapshot.applied, checksum: snapshot.checksum };
            snapshot.trails.as_ref().is_some_and(|trails| {
                self.store.is_applied_off(applied, trails)
                    || self.seat != WARD && self.store.is_unapplied_off(snapshot.applied, trails)
            })
        };
        self.would_lose_its_branch_to(&copy.tail)
            || copy.snapshot.as_ref().is_some_and(is_off_the_trails)
    }

    /// Whether these records come from a ledger of another branch, where others may have their names.
    pub(super) fn is_of_another_branch(&self, fetched: &Fetched) -> bool {
        let told = fetched.applied.zip(fetched.trails.as_ref());
        told.is_some_and(|(applied, trails)| self.store.is_applied_off(applied, trails))
    }

    /// A guardian that is back from beyond its trail may just have helped to commit, so its mark cannot wait for work.
    pub(super) fn note_acknowledged(&mut self, from: Seat, turn: &mut Turn) {
        let may_fork = self.seats() == 3;
        let Some(leader) = self.role.leader_mut().filter(|_| may_fork && self.seat == WARD) else {
            return;
        };
        leader.marks.due |= 1 << from;
        let marked = leader.marks.last[from].or(self.store.marked(from)).unwrap_or(0);
        if self.node.last().index >= marked.saturating_add(TRAIL_ENTRIES)
            && self.takes_entries(turn.now)
            && !turn.disk.is_overloaded()
        {
            self.propose(vec![Batch::default().encode_to_vec().into()], false, turn);
            turn.out.count("trails_renewed");
        }
    }

    /// Adds the marks that are due to the batch of the next entry, if there is room for them.
    pub(super) fn mark_heard(&mut self, batch: &mut Bytes, turn: &Turn) {
        let Some(Leader { marks, .. }) = self.role.leader_mut() else { return };
        let bytes = batch.len() + encoding::uint32::encoded_len(HEARD_TAG, &marks.due);
        if marks.due == 0 || handover::is_batch_of_one(batch) || !turn.disk.fits(bytes) {
            return;
        }
        let (due, mut marked) = (std::mem::take(&mut marks.due), Vec::with_capacity(bytes));
        marked.extend_from_slice(batch);
        encoding::uint32::encode(HEARD_TAG, &due, &mut marked);
        *batch = marked.into();
        for seat in (0..marks.last.len()).filter(|seat| due >> seat & 1 == 1) {
            marks.last[seat] = Some(self.node.last().index + 1);
        }
    }

    /// Whether a pulled log is to replace this one.
    pub(super) fn yields_to_copy(&mut self, holder: Seat, tail: &Append, turn: &mut Turn) -> bool {
        let Some(fork) = self.node.fork_in(tail) else {
            return self.node.is_worse_than(tail) && self.may_take_side(holder, tail, turn);
        };
        self.role.recovery_mut().into_iter().for_each(|it| it.take_side(turn.now));
        if fork.index <= self.node.committed() && self.seats() > 3 {
            self.branches.refuted = points_of(tail).last();
        }
        if fork.index > self.node.committed() && !self.weigh_branches(fork, tail, turn) {
            let is_settled = fork.index <= tail.commit || fork.term < end_of(tail).term;
            let is_own_settled = fork.term < self.node.last().term;
            let is_theirs =
                |end: Point| end.position >= fork && points_of(tail).any(|it| it == end);
            if is_settled && (fork.index <= tail.commit || self.node.is_worse_than(tail))
                || !is_own_settled
                    && (self.may_change_branch(turn) || self.is_outvoted_by(is_theirs))
            {
                return true;
            }
        }
        // It has never promised anything of that branch, so its recovery need not match it.
        let last = self.node.last();
        self.role.recovery_mut().into_iter().for_each(|it| it.tally.lower(holder, last));
        false
    }

    /// The ward counts the guardians on each side of a fork that no later term has settled. True if it keeps its
    /// own branch, since the other is no longer and has no commit.
    fn weigh_branches(&mut self, fork: Position, tail: &Append, turn: &mut Turn) -> bool {
        let is_open = fork.term == self.node.last().term && fork.term == end_of(tail).term;
        if self.seat != WARD || !is_open || fork.index <= tail.commit {
            return false;
        }
        let beyond_fork = || self.branches.ends.iter().flatten().filter(|end| end.position >= fork);
        if self.node.is_worse_than(tail) {
            let theirs = beyond_fork().filter(|&&end| points_of(tail).any(|it| it == end)).count();
            self.leave_branch_if_outnumbered(theirs, turn);
            return false;
        }
        let is_ours = |end: &&Point| self.node.has(end.position) && !self.node.forks_from(**end);
        let is_refuted = self.is_decisive(beyond_fork().filter(is_ours).count())
            && !planted!("even-split-stalls");
        if is_refuted {
            self.branches.refuted = points_of(tail).last();
        }
        is_refuted
    }

    /// A guardian may hold one of the two copies that are left of a commit, and so is not free to choose.
    fn may_change_branch(&mut self, turn: &mut Turn) -> bool {
        if self.seat == WARD && self.is_recovering() && !self.store.promises.rebuilding {
            let group = self.store.group;
            tracing::error!(group, "this machine was set back before it started, and wrote on");
            turn.out.count("forks_met_at_the_gate");
            self.distrust(turn);
        }
        self.store.promises.rebuilding
    }
}
