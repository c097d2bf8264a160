//! One replica of one group: a Raft node, its log on the disk, and the ledger that the log adds up to.
//!
//! A group keeps the log of one host, its *ward*, which has the first *seat* and normally leads. The other members
//! are its *guardians*, and lead only to settle what a silent ward has left open. The members are fixed for an *epoch*.
//! A replica is in one [`Role`], and [`Quorums`] says how many replicas each step needs.
//!
//! Messages come in by [`route`] and leave by [`post`]. This file keeps Raft, the disk and the ledger in step.
//!
//! | unlike in plain Raft | see |
//! | --- | --- |
//! | a disk may have gone back in time | [`recovery`], [`run`], [`census`] |
//! | two instances of a host may run | [`incarnation`] |
//! | a machine may be rolled back with its memory | [`fork`], [`witness`] |
//! | an idle group is silent, and a busy one asks only a quorum | [`election`], [`leader`], [`answers`], [`thrift`] |
//! | another host may count the acknowledgements too | [`watchers`] |
//! | a replica catches up without a leader | [`pull`], [`backfill`], [`holder`], [`mending`] |
//! | each change of members begins an epoch | [`mover`], [`learner`], [`succession`] |
//! | an operator can go on without a majority | [`survivor`], [`sounding`] |

mod answers;
mod backfill;
mod census;
mod detours;
mod election;
mod fork;
mod holder;
mod incarnation;
mod inspect;
mod leader;
mod learner;
mod mending;
mod mover;
mod paging;
mod post;
mod pull;
mod recovery;
mod role;
mod route;
mod run;
mod sounding;
mod succession;
mod survivor;
mod thrift;
mod watchers;
mod witness;

use std::time::Duration;

use amalgam_wire::{
    HostId,
    replica::{Point, Position, Roster},
};
use bytes::Bytes;

pub use self::succession::{EPOCHS_PER_CHANGE, last_resort_epoch};
pub(super) use self::succession::{LEAP, last_resort_term};
use self::{
    backfill::Backfill,
    census::Census,
    election::Election,
    fork::Branches,
    incarnation::Rivalry,
    leader::Leader,
    mover::Mover,
    post::Post,
    pull::Copying,
    recovery::{EarlierRuns, Occasion, Recovery},
    role::Role,
    run::Run,
    sounding::Sounding,
    witness::Witness,
};
pub use self::{census::census_panel, incarnation::count_of, role::Condition};
use super::{
    Event, Quorums, Seat, Standing, Turn, WARD,
    consensus::{self, Node},
    directory::is_sensible,
    disk::Disk,
    store::{Store, handover},
};
use crate::{Fatal, Output, Time};

/// How long an answer is awaited before the question is first repeated.
const RETRY: Duration = Duration::from_millis(50);

/// The wait after a question was repeated so often in vain: it doubles, up to 400 ms.
fn backoff(repeats: u32) -> Duration {
    RETRY * (1 << repeats.saturating_sub(1).min(3))
}

pub struct Group {
    pub store: Store,
    pub quorums: Quorums,
    pub condition: Condition,
    pub run: Run,
    seat: Seat,
    role: Role,
    node: Node,
    post: Post,
    /// By seat, how many more bytes of records the others last said that their disks could hold.
    rooms: Vec<u64>,
    /// The leader whose entries it has dropped because its disk was behind.
    shed_from: Option<Seat>,

    // The state of the protocols that outlast a change of role.
    backfill: Option<Backfill>,
    branches: Branches,
    census: Census,
    copying: Copying,
    earlier_runs: EarlierRuns,
    election: Election,
    mover: Mover,
    rivalry: Rivalry,
    sounding: Option<Sounding>,
    witness: Witness,
}

impl Group {
    /// It begins by recovering, unless it has no seat.
    pub fn new(store: Store, disk: &Disk, now: Time) -> Self {
        let members = &store.promises.roster.members;
        let seat = members.iter().position(|&host| host == store.promises.host);
        let seat = seat.filter(|_| store.promises.aside.is_none()).unwrap_or(members.len());
        let batch_bytes = disk.limits.batch_bytes;
        let quorums = Quorums::of(members.len());
        let mut node = Node::new(
            seat,
            members.len(),
            quorums.commit,
            store.applied_point(),
            store.unapplied(),
            batch_bytes,
        );
        node.stand_down(store.promises.term);
        // Votes are not written down, and an earlier run may have cast this one.
        node.spend_vote();
        Self {
            quorums,
            condition: if store.promises.aside.is_some() {
                Condition::Halted
            } else {
                Condition::Sound
            },
            run: Run::default(),
            seat,
            role: match seat < members.len() {
                true => Role::Recovering(Recovery::new(Occasion::Start, quorums, seat)),
                false => Role::Learner { invited_at: now },
            },
            node,
            post: Post::new(store.written),
            rooms: vec![u64::MAX; members.len()],
            shed_from: None,
            backfill: None,
            branches: Branches::new(members.len()),
            census: Census::default(),
            copying: Copying::default(),
            earlier_runs: EarlierRuns::new(store.promises.forerunners.clone(), members.len()),
            election: Election::default(),
            mover: Mover::default(),
            rivalry: Rivalry::default(),
            sounding: None,
            witness: Witness::default(),
            store,
        }
    }

    /// For a replica that the host's start has found on the disk.
    pub fn recovered(store: Store, disk: &Disk, now: Time) -> Self {
        let mut group = Self::new(store, disk, now);
        group.earlier_runs.were_in_epoch = true;
        group
    }

    /// The term in which this replica leads and has applied an entry of its own.
    pub fn open_term(&self) -> Option<u64> {
        let term = self.node.term();
        (self.is_leader() && self.store.applied.term == term).then_some(term)
    }

    /// Such a copy has no seat, and so passes for a learner too.
    pub fn is_aside(&self) -> bool {
        self.store.promises.aside.is_some()
    }

    /// The term that it has won, even if that is not open yet.
    pub fn won_term(&self) -> Option<u64> {
        self.is_leader().then(|| self.node.term())
    }

    pub fn is_leader(&self) -> bool {
        self.role.leader().is_some()
    }

    pub fn is_halted(&self) -> bool {
        self.condition == Condition::Halted
    }

    fn is_recovering(&self) -> bool {
        self.role.recovery().is_some()
    }

    pub fn roster(&self) -> &Roster {
        &self.store.promises.roster
    }

    pub fn last(&self) -> Position {
        self.node.last()
    }

    pub fn forks_from(&self, point: Point) -> bool {
        self.node.forks_from(point)
    }

    pub fn has_reached(&self, position: Position) -> bool {
        self.node.has(position)
    }

    /// Not while it holds a handover: a later epoch may have begun, and this disk have forgotten it.
    pub fn has_passed_gate(&self, disk: &Disk) -> bool {
        !self.is_recovering()
            && (!self.store.has_handover() || planted!("good-disk-past-a-handover"))
            && disk.is_durable(self.post.recovery_frame)
    }

    /// Its disk is as good as any.
    pub fn is_caught_up(&self, disk: &Disk) -> bool {
        let is_filled = !self.store.lacks_records() && self.backfill.is_none()
            || planted!("gaps-count-as-caught-up");
        let is_checked = !self.store.awaits_index();
        self.has_passed_gate(disk)
            && is_checked
            && is_filled
            && disk.is_durable(self.post.backfill_frame)
    }

    /// The room that enough of the others have to make a majority with this one.
    pub fn room_on_guardians(&self) -> u64 {
        let is_common = |room: &u64| {
            self.rooms.iter().filter(|other| *other >= room).count() >= self.quorums.majority
        };
        self.rooms.iter().copied().filter(is_common).max().unwrap_or(u64::MAX)
    }

    /// The same, of the one that has the least.
    pub fn least_room(&self) -> u64 {
        self.rooms.iter().copied().min().unwrap_or(u64::MAX)
    }

    pub fn standing(&self) -> Standing {
        if self.store.promises.rebuilding {
            Standing::Rebuilding
        } else if self.is_recovering() {
            Standing::AtGate
        } else if self.has_lost_majority() {
            Standing::NoMajority
        } else if self.store.lacks_records() {
            Standing::Backfilling
        } else if self.open_term().is_some() {
            Standing::Open
        } else {
            Standing::Campaigning
        }
    }

    /// Returns the points of their entries. Nobody waits for lazy ones to be forced.
    pub fn propose(
        &mut self,
        mut batches: Vec<Bytes>,
        is_lazy: bool,
        turn: &mut Turn,
    ) -> Vec<Point> {
        if let Some(first) = batches.first_mut() {
            self.mark_heard(first, turn);
        }
        let before = self.node.last().index;
        let points = self.node.propose(batches);
        if let Some(leader) = self.role.leader_mut() {
            leader.answers.note_proposed(self.node.last().index, turn.now);
            leader.lazy_after = is_lazy.then_some(leader.lazy_after.unwrap_or(before));
        }
        if is_lazy {
            self.write_lazily(turn);
        }
        self.settle(turn);
        points
    }

    pub fn handle_link_lost(&mut self, peer: HostId, turn: &mut Turn) {
        let Some(seat) = self.seat_of(peer) else { return };
        self.election.note_link_lost(turn.now, seat);
        self.copying.pull.iter_mut().for_each(|pull| pull.note_link_lost(seat));
        self.backfill.iter_mut().for_each(|backfill| backfill.note_link_lost(seat));
        if self.is_leader() {
            self.node.rewind(seat);
        }
    }

    /// Retries have slowed down while the peer was away, so it is polled at once.
    pub fn handle_peer_back(&mut self, peer: HostId, turn: &mut Turn) {
        let Some(seat) = self.seat_of(peer) else { return };
        self.election.note_voter_ready(turn.now, self.seat);
        self.poll(seat, turn);
    }

    pub fn handle_synced(&mut self, turn: &mut Turn) {
        self.post.release(turn);
        if self.is_leader()
            && let Some(index) = self.store.durable_index(turn.disk)
        {
            self.node.note_durable(self.seat, index);
            self.settle(turn);
        }
    }

    /// Fires timers. True if it has only led or followed, for which it heeds nothing but its own inputs and timers.
    pub fn flush(&mut self, turn: &mut Turn) -> bool {
        if self.is_halted() {
            return false;
        }
        let is_steady = self.is_steady(turn);
        if !(is_steady && turn.skips_idle_parts) {
            self.tick_backfill(turn);
            if self.is_learner() {
                self.tick_pull(turn);
                return false;
            }
            self.tick_mending(turn);
            self.tick_recovery(turn);
            self.tick_rival(turn);
            self.tick_pull(turn);
            self.ask_for_shed_entries(turn);
            self.tick_election(turn);
            self.tick_sounding(turn);
            self.tick_mover(turn);
            self.copying.kept.retain(|_, kept| turn.now < kept.expires_at);
        }
        if self.is_leader() {
            self.tick_leader(turn);
            self.tick_thrift(turn);
        }
        self.assert_invariants();
        is_steady
    }

    /// It only leads or follows, and none of the protocols around Raft has anything to do. That is the usual state.
    fn is_steady(&self, turn: &Turn) -> bool {
        self.role.votes()
            && self.run.is_up_to_date
            && self.backfill.is_none()
            && !self.store.lacks_records()
            && self.store.promises.salvage.is_none()
            && self.rival_heard_at().is_none()
            && self.copying.pull.is_none()
            && self.copying.kept.is_empty()
            && self.shed_from.is_none()
            && self.is_election_idle(turn)
            && self.sounding.is_none()
            && self.moving().is_none()
            && self.look_at().is_some_and(|at| turn.now < at)
    }

    /// A replica that broke one of these could lose a commit, so it had better stop its host.
    fn assert_invariants(&self) {
        let (promises, raft) = (&self.store.promises, self.node.role());
        assert_eq!(promises.roster.members[self.seat], promises.host, "it is in its own seat");
        assert_eq!(promises.incarnations.len(), self.seats(), "each seat has an incarnation");
        assert_eq!(self.is_leader(), raft == consensus::Role::Leader, "it leads just if Raft does");
        assert!(self.store.applied.index <= self.node.committed(), "only commits are applied");
        if self.role.votes() {
            assert!(!promises.rebuilding, "a lost disk has no vote");
        } else {
            assert_eq!(raft, consensus::Role::Follower, "a recovering replica does not campaign");
        }
    }

    pub fn wake_at(&self, disk: &Disk) -> Option<Time> {
        let timers = [
            self.role.recovery().and_then(|recovery| recovery.ask_at),
            self.census.ask_at.filter(|_| self.is_recovering()),
            self.rivalry.wake_at(),
            self.copying.wake_at(),
            self.backfill.as_ref().and_then(|backfill| backfill.wake_at(&self.store, disk)),
            self.election_wake_at(),
            self.sounding.as_ref().map(|sounding| sounding.call_at),
            self.role.leader().and_then(Leader::wake_at),
        ];
        timers.into_iter().flatten().min().filter(|_| !self.is_halted())
    }

    fn seats(&self) -> usize {
        self.quorums.replicas
    }

    fn others(&self) -> impl Iterator<Item = Seat> + use<> {
        let own = self.seat;
        (0..self.seats()).filter(move |&seat| seat != own)
    }

    /// Of another member.
    fn seat_of(&self, host: HostId) -> Option<Seat> {
        self.others().find(|&seat| self.roster().members[seat] == host)
    }

    fn host_in(&self, seat: Seat) -> Option<HostId> {
        self.roster().members.get(seat).copied().or_else(|| Some(self.moving()?.newcomer))
    }

    /// Writes, applies and sends whatever Raft has just decided.
    fn settle(&mut self, turn: &mut Turn) {
        if self.store.promises.term != self.node.term() {
            self.store.promises.term = self.node.term();
            self.write_promises(turn);
            self.post.term_frame = self.store.written;
        }
        let mut has_new_handover = false;
        for (index, entry) in self.node.take_appended() {
            has_new_handover |= handover::is_one(&entry);
            self.store.write_entry(index, entry, turn.disk);
        }
        self.check_witnessed();
        if has_new_handover {
            self.reconsider_look();
            self.take_handover(turn);
        }
        if self.store.promises.amnesic && !self.store.has_handover() {
            // It was overwritten, so it had never been committed.
            self.store.promises.amnesic = false;
            self.write_promises(turn);
        }
        match (&self.role, self.node.role() == consensus::Role::Leader) {
            (Role::Follower, true) => self.begin_to_lead(turn),
            (Role::Leader(_), false) => self.role = Role::Follower,
            (Role::Learner { .. } | Role::Recovering(_), true) => unreachable!("it has no vote"),
            _ => {}
        }
        let round = self.confirmed_round();
        if let Some(leader) = self.role.leader_mut() {
            leader.answers.note_answered(self.node.committed(), round);
        }
        if self.store.applied.index < self.node.committed() {
            self.apply(turn);
        }
        while let Some((to, body)) = self.node.poll_message() {
            self.send_thriftily(to, body, turn);
        }
    }

    fn begin_to_lead(&mut self, turn: &mut Turn) {
        let term = self.node.term();
        self.role = Role::Leader(Box::new(Leader::new(self.seats(), self.quorums.commit)));
        (self.run.led_in, self.branches.wrote_in) = (Some(term), Some(term));
        self.election.note_won(self.seat, term);
        turn.out.count(if self.seat == WARD { "elections" } else { "takeovers" });
    }

    fn apply(&mut self, turn: &mut Turn) {
        let term_before = self.store.applied.term;
        if let Err(fatal) = self.store.apply(self.node.committed()) {
            return turn.out.push(Output::Stop(fatal));
        }
        if self.store.applied.index < self.node.committed() {
            return self.end_epoch(turn);
        }
        let limits = turn.disk.limits;
        // A deferred guardian may be needed at any moment, and its host would take long over many entries.
        let share = if self.role.leader().is_some_and(Leader::defers) { 4 } else { 1 };
        self.node.shrink(limits.window_bytes, limits.laggard_window_bytes / share);
        if self.store.applied.term > term_before {
            self.election.note_term_closed();
            if self.is_leader() {
                // Others wait for this one commit: it settles all that earlier terms left open.
                self.node.announce_commit();
                self.mend(turn);
            }
        }
        self.report_advance(turn);
    }

    /// A handover is committed.
    fn end_epoch(&mut self, turn: &mut Turn) {
        let expected = (self.store.group, self.roster().epoch + 1, self.store.applied);
        let follows = |it: &Roster| (it.group, it.epoch, it.after) == expected && is_sensible(it);
        match self.store.next_roster().filter(follows) {
            Some(roster) if turn.handed_over.contains(&roster) => {}
            Some(roster) => {
                self.note_term_handed_over();
                turn.handed_over.push(roster);
            }
            None => turn.out.push(Output::Stop(Fatal::Damaged("a handover makes no sense".into()))),
        }
    }

    fn report_advance(&self, turn: &mut Turn) {
        let group = self.store.group;
        let is_reported =
            matches!(turn.events.back(), Some(&Event::Advanced(last)) if last == group);
        if group != self.store.promises.host && !is_reported {
            turn.events.push_back(Event::Advanced(group));
        }
    }

    fn write_promises(&mut self, turn: &mut Turn) {
        self.store.write_promises(turn.disk);
        self.post.promises_frame = self.store.written;
    }
}
