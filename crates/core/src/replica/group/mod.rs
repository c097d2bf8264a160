//! One replica of one group. Messages come in by [`route`] and leave by [`post`], and this file keeps
//! Raft, the disk and the ledger in step. The others each add one protocol:
//!
//! - [`gate`]: what it must hear after a start, before it may vote or acknowledge;
//! - [`incarnation`]: telling its runs apart, and what it does when it hears of a rival;
//! - [`runs`]: showing that a disk lacks a run of its own;
//! - [`census`]: asking the fleet whether its epoch has ended;
//! - [`proof`]: what the machine or the operator can tell it of its disk and its forerunner;
//! - [`fork`]: a machine that was set back with its memory, and what it wrote since;
//! - [`election`]: when it campaigns, and whom it hears out;
//! - [`leader`]: retries, and polls that show a leader to be in charge;
//! - [`answers`]: when a majority last answered it;
//! - [`witness`]: holding entries in memory as proof for other hosts;
//! - [`thrift`]: asking only a majority promptly;
//! - [`pull`] and [`holder`]: copying a better log from another replica;
//! - [`backfill`]: fetching afterwards the records that such a copy only names;
//! - [`mending`]: piecing a log together from damaged disks;
//! - [`mover`], [`apprentice`] and [`succession`]: giving a seat to another host;
//! - [`survivor`]: doing that without a majority, at the operator's orders;
//! - [`sounding`]: finding out whether the last resort is needed.

mod answers;
mod apprentice;
mod backfill;
mod census;
mod election;
mod fork;
mod gate;
mod holder;
mod incarnation;
mod inspect;
mod leader;
mod mending;
mod mover;
mod post;
mod proof;
mod pull;
mod route;
mod runs;
mod sounding;
mod succession;
mod survivor;
mod thrift;
mod witness;

use std::time::Duration;

use amalgam_wire::{
    HostId,
    replica::{Point, Position, Roster},
};
use bytes::Bytes;

use self::{
    backfill::Backfill,
    census::Census,
    election::Election,
    gate::Gate,
    holder::KeptCopy,
    incarnation::{Bids, Rival},
    leader::Leader,
    mover::Mover,
    post::Post,
    pull::Pull,
    sounding::Sounding,
    witness::Witness,
};
pub use self::{census::census_panel, incarnation::count_of};
use super::{
    Event, Quorums, Seat, Standing, Turn, WARD,
    consensus::{Node, Role},
    directory::Directory,
    directory::is_sensible,
    disk::Disk,
    store::{Store, handover},
};
use crate::{Fatal, Output, Time, log::Location};

/// How long an answer is awaited before the question is first repeated.
const RETRY: Duration = Duration::from_millis(50);

/// The wait after a question was repeated so often in vain: it doubles, up to 400 ms.
fn backoff(repeats: u32) -> Duration {
    RETRY * (1 << repeats.saturating_sub(1).min(3))
}

pub struct Group {
    pub store: Store,
    seat: Seat,
    pub quorums: Quorums,
    node: Node,
    post: Post,
    /// Until it has passed.
    gate: Option<Gate>,
    census: Census,
    /// It was in this epoch when the host started, which may have been from a backup.
    is_recovered: bool,
    /// Its own incarnation as that start found it, until it has passed. Not if another copy would explain later ones.
    found: Option<u64>,
    /// By seat, the latest incarnation that is known to have come before the present one.
    forerunners: Vec<u64>,
    /// The last frame that it had written when it passed.
    passed_with: Option<Location>,
    /// This run has been past the gate of an epoch that had not ended, or has its marker's or the
    /// operator's word for its disk. So it holds all that it has promised, even while it is at a gate.
    is_current: bool,
    /// The group has committed something else in the place of entries that this replica has applied.
    pub is_overruled: bool,
    /// It has found that its machine was set back while it ran.
    pub is_set_back: bool,
    /// By seat, where the others last said that their logs end.
    ends: Vec<Option<Point>>,
    /// The end of another branch, which is known to hold no commit beyond the fork.
    refuted: Option<Point>,
    /// By seat, how many more bytes of records the others last said that their disks could hold.
    rooms: Vec<u64>,
    /// It does nothing: it is set aside, or the host is about to stop.
    pub is_halted: bool,
    /// The frame from which on that is true of its disk too.
    current_with: Option<Location>,
    /// Another copy of this host may run, and some member may not have heard of this one.
    is_replacement: bool,
    /// It is one only since its log is from before machines were noted, and nobody has named another.
    is_upgraded: bool,
    /// The operator has said that no other copy runs.
    is_alone: bool,
    /// It stops since a newer copy holds its seat in a later term.
    is_superseded: bool,
    rival: Option<Rival>,
    bids: Bids,
    /// The last term in which this run led.
    led_in: Option<u64>,
    /// The same, within this epoch. A term's number may come up again in the next.
    wrote_in: Option<u64>,
    /// As `led_in`, while a ward that has outbid a rival is at the gate.
    outbid_in: Option<u64>,
    election: Election,
    /// While the operator asks for the last resort.
    sounding: Option<Sounding>,
    /// While it leads.
    leader: Option<Leader>,
    witness: Witness,
    pull: Option<Pull>,
    next_pull_at: Time,
    backfill: Option<Backfill>,
    /// The last frame that it had written when it last came to lack no record.
    filled_with: Option<Location>,
    /// It was salvaged, its disk needs room, and another replica has all that its holes took.
    is_whole_elsewhere: bool,
    /// For each seat that is pulling from here.
    kept_copies: Vec<Option<KeptCopy>>,
    mover: Mover,
    /// When an apprentice last heard that it is wanted.
    invited_at: Time,
}

impl Group {
    /// Starts at the gate, unless it has no seat.
    pub fn new(store: Store, disk: &Disk, directory: &Directory, now: Time) -> Self {
        let members = &store.promises.roster.members;
        let seat = members.iter().position(|&host| host == store.promises.host);
        let seat = seat.filter(|_| store.promises.aside.is_none()).unwrap_or(members.len());
        let batch_bytes = disk.limits.batch_bytes;
        let quorums = Quorums::of(members.len(), directory.machines_are_never_set_back);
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
        let mut forerunners = store.promises.forerunners.clone();
        forerunners.resize(members.len(), 0);
        Self {
            seat,
            quorums,
            node,
            post: Post::default(),
            gate: (seat < members.len()).then(|| Gate::new(members.len())),
            census: Census::default(),
            is_recovered: false,
            found: None,
            forerunners,
            passed_with: None,
            is_current: false,
            is_overruled: false,
            is_set_back: false,
            ends: vec![None; members.len()],
            refuted: None,
            rooms: vec![u64::MAX; members.len()],
            is_halted: store.promises.aside.is_some(),
            current_with: None,
            is_replacement: false,
            is_upgraded: false,
            is_alone: false,
            is_superseded: false,
            rival: None,
            bids: Bids::default(),
            led_in: None,
            wrote_in: None,
            outbid_in: None,
            election: Election::default(),
            sounding: None,
            leader: None,
            witness: Witness::default(),
            pull: None,
            next_pull_at: Time::default(),
            backfill: None,
            is_whole_elsewhere: false,
            filled_with: store.written,
            kept_copies: (0..=members.len()).map(|_| None).collect(),
            mover: Mover::default(),
            invited_at: now,
            store,
        }
    }

    pub fn recovered(store: Store, disk: &Disk, directory: &Directory, now: Time) -> Self {
        Self { is_recovered: true, ..Self::new(store, disk, directory, now) }
    }

    /// The term in which this replica leads and has applied an entry of its own.
    pub fn open_term(&self) -> Option<u64> {
        let term = self.node.term();
        (self.leader.is_some() && self.store.applied.term == term).then_some(term)
    }

    /// Such a copy has no seat, and so passes for an apprentice too.
    pub fn is_aside(&self) -> bool {
        self.store.promises.aside.is_some()
    }

    pub fn is_leader(&self) -> bool {
        self.leader.is_some()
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
        self.gate.is_none()
            && (!self.store.has_handover() || planted!("good-disk-past-a-handover"))
            && disk.is_durable(self.passed_with)
    }

    /// Its disk is as good as any.
    pub fn is_caught_up(&self, disk: &Disk) -> bool {
        let is_filled = !self.store.lacks_records() && self.backfill.is_none()
            || planted!("gaps-count-as-caught-up");
        let is_checked = !self.store.awaits_index();
        self.has_passed_gate(disk) && is_checked && is_filled && disk.is_durable(self.filled_with)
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
        } else if self.gate.is_some() {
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
        if let Some(leader) = &mut self.leader {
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
        if self.leader.is_some() {
            self.node.throttle(seat);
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
        if self.leader.is_some()
            && let Some(index) = self.store.durable_index(turn.disk)
        {
            self.node.note_durable(self.seat, index);
            self.settle(turn);
        }
    }

    /// Fires timers.
    pub fn flush(&mut self, turn: &mut Turn) {
        if self.is_halted {
            return;
        }
        self.tick_backfill(turn);
        if self.is_apprentice() {
            return self.tick_pull(turn);
        }
        self.tick_mending(turn);
        self.tick_gate(turn);
        self.tick_rival(turn);
        self.tick_pull(turn);
        self.tick_election(turn);
        self.tick_sounding(turn);
        self.tick_mover(turn);
        self.tick_leader(turn);
        self.tick_thrift(turn);
        self.expire_copies(turn.now);
    }

    pub fn wake_at(&self, disk: &Disk) -> Option<Time> {
        let timers = [
            self.gate.as_ref().and_then(Gate::wake_at),
            self.census.ask_at.filter(|_| self.gate.is_some()),
            self.rival.as_ref().and_then(Rival::wake_at),
            self.pull.as_ref().map(Pull::wake_at),
            self.backfill.as_ref().and_then(|backfill| backfill.wake_at(&self.store, disk)),
            self.election_wake_at(),
            self.sounding.as_ref().map(|sounding| sounding.call_at),
            self.leader.as_ref().and_then(Leader::wake_at),
            self.kept_copies.iter().flatten().map(KeptCopy::expires_at).min(),
        ];
        timers.into_iter().flatten().min().filter(|_| !self.is_halted)
    }

    fn seats(&self) -> usize {
        self.roster().members.len()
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
        if self.node.role() != Role::Leader {
            self.leader = None;
        } else if self.leader.is_none() {
            self.leader = Some(Leader::new(self.seats(), self.quorums.commit));
            self.led_in = Some(self.node.term());
            self.wrote_in = self.led_in;
            self.election.note_won(self.seat, self.node.term());
            turn.out.count(if self.seat == WARD { "elections" } else { "takeovers" });
        }
        let round = self.confirmed_round();
        if let Some(leader) = &mut self.leader {
            leader.answers.note_answered(self.node.committed(), round);
        }
        if self.store.applied.index < self.node.committed() {
            self.apply(turn);
        }
        for (to, body) in self.node.take_messages() {
            self.send_thriftily(to, body, turn);
        }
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
        self.node.shrink(limits.window_bytes, limits.laggard_window_bytes);
        if self.store.applied.term > term_before {
            self.election.note_term_closed();
            if self.leader.is_some() {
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
