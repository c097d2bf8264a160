//! A machine that is set back to a snapshot with its memory has forgotten promises, but has not
//! started, and so passes no gate. The others' messages give it away, and it then counts as a lost disk.
//!
//! - **A leader** finds a follower's log ahead of its own in its own term, or forked from it. No follower
//!   takes a second entry for one place from one leader. Unless there are one or three replicas, every
//!   [quorum](crate::replica::quorum) has a follower that holds each commit, so that leader gets nothing committed or confirmed.
//! - **A follower** is told that entries are committed which it had acknowledged, and lacks.
//!
//! The leader may have written to its own disk and a laggard's before it was found out, or killed. Of the
//! two branches at most one has a commit, and the longer need not be that one. So a candidate does not
//! count the vote of a replica on the other branch. Whoever wins then holds every commit, and its later
//! term replaces the other branch, as in Raft. Only the ward writes records, so a fork that it meets at
//! the gate is its own doing. It takes whichever branch enough of its guardians vouch for.

use amalgam_wire::replica::{Append, Point};

use super::Group;
use crate::replica::{Seat, Turn, WARD, consensus::end_of};

impl Group {
    /// Notes where another replica's log ends. False if it has an entry which this run wrote and has forgotten.
    pub(super) fn note_end(&mut self, from: Seat, end: Point, turn: &mut Turn) -> bool {
        self.ends[from] = Some(end);
        // A log that ends in an earlier term has not forgotten this one. A later leader has replaced it.
        let last = self.node.last();
        let is_ahead = end.position.term == last.term && end.position.index > last.index;
        let is_unknown = is_ahead || self.node.forks_from(end);
        if self.wrote_in == Some(end.position.term) && is_unknown {
            self.note_set_back(turn);
        }
        !self.is_set_back
    }

    /// Only the longer of two logs can tell, so it may be a pull that brings a fork to light.
    pub(super) fn look_for_fork(&mut self, turn: &mut Turn) {
        if self.gate.is_some() && self.others().any(|seat| self.is_forked_from(seat)) {
            self.may_change_branch(turn);
        }
    }

    pub fn note_set_back(&mut self, turn: &mut Turn) {
        let group = self.store.group;
        tracing::error!(group, "this machine has been set back, and has forgotten what it stored");
        if self.seats() == 3 {
            tracing::error!(group, "COMMITS MAY BE LOST, since this log has only three replicas");
        }
        self.is_set_back = true;
        turn.out.count("set_backs");
    }

    /// From now on its log vouches for nothing, until it has passed the gate as a lost disk does.
    pub fn distrust(&mut self, turn: &mut Turn) {
        self.is_current = false;
        self.store.end_salvage();
        self.give_up_disk(turn);
    }

    /// Whether that replica is on another branch, which may be the one with a commit. Only the longer
    /// of two logs can tell.
    pub(super) fn is_forked_from(&self, seat: Seat) -> bool {
        self.ends[seat].is_some_and(|end| {
            end.position.term == self.node.last().term
                && end.position.index > self.node.committed()
                && self.node.forks_from(end)
        })
    }

    /// Whether a replica at the gate must not count that one's answer, and may take its branch instead.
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
        self.seats() == 3 && self.seat != WARD && self.node.fork_in(append).is_some()
    }

    /// Whether a pulled log is to replace this one.
    pub(super) fn yields_to_copy(&mut self, holder: Seat, tail: &Append, turn: &mut Turn) -> bool {
        let Some(fork) = self.node.fork_in(tail) else { return self.node.is_worse_than(tail) };
        if fork.index > self.node.committed() {
            let is_settled = fork.index <= tail.commit || fork.term < end_of(tail).term;
            let is_own_settled = fork.term < self.node.last().term;
            if is_settled && (fork.index <= tail.commit || self.node.is_worse_than(tail))
                || !is_own_settled && self.may_change_branch(turn)
            {
                return true;
            }
        }
        // It has never promised anything of that branch, so the gate need not match it.
        let last = self.node.last();
        self.gate.iter_mut().for_each(|gate| gate.lower(holder, last));
        false
    }

    /// A guardian may hold one of the two copies that are left of a commit, and so keeps its branch.
    fn may_change_branch(&mut self, turn: &mut Turn) -> bool {
        if self.seat == WARD && self.gate.is_some() && !self.store.promises.rebuilding {
            let group = self.store.group;
            tracing::error!(group, "this machine was set back before it started, and wrote on");
            turn.out.count("forks_met_at_the_gate");
            self.distrust(turn);
        }
        self.store.promises.rebuilding
    }
}
