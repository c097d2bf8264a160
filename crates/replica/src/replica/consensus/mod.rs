//! Raft, by the `raft` library, which nothing outside this module knows.
//!
//! The library decides elections, log matching and commitment. It is never ticked, because
//! elections and retries happen on demand, and it does not know about the disk: the caller writes
//! what [`Node::take_appended`] returns, holds back the messages that promise it, and reports the
//! leader's own progress with [`Node::note_durable`].

mod checksums;
mod codec;
mod window;

use std::collections::VecDeque;

use amalgam_wire::replica::{Append, Body, Entry, Point, Position};
use bytes::Bytes;
use raft::{
    INVALID_ID, Progress, ProgressState, Raft, StateRole,
    eraftpb::{self, Message, MessageType},
};

use self::window::Window;
pub use self::{
    checksums::{are_forked, entry_after, points_of},
    codec::is_plausible,
};
use super::Seat;

/// No term, index or incarnation gets this far, so sums of smaller ones cannot overflow.
pub const NUMBER_MAX: u64 = 1 << 63;

/// How many appends a follower may owe an answer to. Later entries wait, and leave together.
const APPENDS_IN_FLIGHT_MAX: usize = 64;

/// A vote that went to nobody whom we could name.
const SPENT: u64 = u64::MAX;

/// A voter that never answers. It makes the library wait for one replica more than a majority.
const VACANT: u64 = u64::MAX - 1;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    Follower,
    /// It asks whether it could win, without raising the term.
    TrialCandidate,
    Candidate,
    Leader,
}

pub struct Node {
    raft: Raft<Window>,
    appended: Vec<(u64, Entry)>,
    messages: VecDeque<(Seat, Body)>,
}

fn id(seat: Seat) -> u64 {
    seat as u64 + 1
}

impl Node {
    pub fn new(
        seat: Seat,
        seats: usize,
        quorum: usize,
        applied: Point,
        unapplied: impl Iterator<Item = Entry>,
        append_bytes_max: usize,
    ) -> Self {
        // The library knows only majorities. To it a vacant seat is a voter that never answers.
        let vacancy = (quorum > seats / 2 + 1).then_some(VACANT);
        let mut window = Window::new((0..seats).map(id).chain(vacancy).collect(), applied);
        for (index, entry) in (applied.position.index + 1..).zip(unapplied) {
            window.put(index, entry);
        }
        let mut config = raft::Config::new(id(seat));
        config.pre_vote = true;
        config.skip_bcast_commit = true;
        config.max_size_per_msg = append_bytes_max as u64;
        config.max_inflight_msgs = APPENDS_IN_FLIGHT_MAX;
        // A range of one leaves nothing to the library's unseeded randomness.
        config.max_election_tick = config.election_tick + 1;
        let silence = slog::Logger::root(slog::Discard, slog::o!());
        let raft = Raft::new(&config, window, &silence).expect("the settings are constant");
        Self { raft, appended: Vec::new(), messages: VecDeque::new() }
    }

    pub fn role(&self) -> Role {
        match self.raft.state {
            StateRole::Follower => Role::Follower,
            StateRole::PreCandidate => Role::TrialCandidate,
            StateRole::Candidate => Role::Candidate,
            StateRole::Leader => Role::Leader,
        }
    }

    pub fn term(&self) -> u64 {
        self.raft.term
    }

    pub fn last(&self) -> Position {
        self.raft.store().last()
    }

    pub fn committed(&self) -> u64 {
        self.raft.raft_log.committed
    }

    pub fn has_voted_for(&self, seat: Seat) -> bool {
        self.raft.vote == id(seat)
    }

    /// Gives up leading or campaigning, in the present term or a later one.
    pub fn stand_down(&mut self, term: u64) {
        self.raft.become_follower(term, INVALID_ID);
    }

    /// Unless it has voted in this term.
    pub fn vote_for(&mut self, seat: Seat) {
        if self.raft.vote == INVALID_ID {
            self.raft.vote = id(seat);
        }
    }

    pub fn spend_vote(&mut self) {
        self.raft.vote = SPENT;
    }

    pub fn campaign(&mut self) {
        self.step(Message { msg_type: MessageType::MsgHup, ..Message::default() });
    }

    /// Returns the points of their entries.
    pub fn propose(&mut self, batches: Vec<Bytes>) -> Vec<Point> {
        let before = self.appended.len();
        let entries = batches.into_iter().map(|data| eraftpb::Entry { data, ..Default::default() });
        let entries = entries.collect();
        self.step(Message { msg_type: MessageType::MsgPropose, entries, ..Message::default() });
        self.appended[before..].iter().filter_map(|&(index, _)| self.point(index)).collect()
    }

    /// Takes one of Raft's four messages, sent in the present term.
    pub fn receive(&mut self, from: Seat, body: Body) {
        let told = if let Body::Append(it) = &body { points_of(it).collect() } else { Vec::new() };
        if let Some(message) = codec::decode(body, self.term(), self.last().index) {
            let _ = self.raft.step(Message { from: id(from), ..message });
            self.gather_appended(&told);
        }
    }

    /// The leader of the present term says that our log is committed up to `commit`. It goes by what we
    /// once acknowledged, but only an entry of its term shows that this is still the same log.
    pub fn follow(&mut self, leader: Seat, commit: u64) {
        let commit =
            if self.last().term == self.term() { commit.min(self.last().index) } else { 0 };
        self.step(Message { commit, ..self.message(leader, MessageType::MsgHeartbeat) });
    }

    /// The entries that are new in the log, each of which replaces all from its index on.
    pub fn take_appended(&mut self) -> impl Iterator<Item = (u64, Entry)> {
        self.appended.drain(..)
    }

    pub fn poll_message(&mut self) -> Option<(Seat, Body)> {
        self.gather_messages();
        self.messages.pop_front()
    }

    pub fn drop_messages(&mut self) {
        self.raft.msgs.clear();
        self.messages.clear();
    }

    fn gather_messages(&mut self) {
        if self.raft.msgs.is_empty() {
            return;
        }
        let window = &self.raft.r.raft_log.store;
        for message in self.raft.msgs.drain(..).filter(|it| it.to != VACANT) {
            let to = message.to as Seat - 1;
            self.messages.extend(codec::encode(message, window).map(|body| (to, body)));
        }
    }

    /// Notes that all committed entries are applied, and drops old ones. It keeps `kept_bytes` of
    /// them, and a leader up to `wanted_bytes` of those that a follower lacks.
    pub fn shrink(&mut self, kept_bytes: usize, wanted_bytes: usize) {
        self.gather_messages();
        let committed = self.committed();
        let everywhere = (self.raft.prs().iter())
            .filter(|&(&id, _)| {
                self.role() == Role::Leader && ![self.raft.id, VACANT].contains(&id)
            })
            .map(|(_, progress)| progress.matched)
            .min();
        self.raft.raft_log.applied = committed;
        let window = self.raft.mut_store();
        window.shrink(kept_bytes, everywhere.unwrap_or(committed).min(committed));
        window.shrink(wanted_bytes, committed);
    }

    fn message(&self, from: Seat, msg_type: MessageType) -> Message {
        Message { msg_type, from: id(from), term: self.term(), ..Message::default() }
    }

    fn step(&mut self, message: Message) {
        // Its only error is a proposal to a replica that does not lead, and none is made.
        let _ = self.raft.step(message);
        self.gather_appended(&[]);
    }

    /// `told` are the points of a piece of another log. Any other entry is this replica's own.
    fn gather_appended(&mut self, told: &[Point]) {
        let log = &mut self.raft.raft_log;
        for eraftpb::Entry { index, term, data: batch, .. } in log.unstable.entries.drain(..) {
            let entry = match told.binary_search_by_key(&index, |point| point.position.index) {
                Ok(at) => Entry { term, batch, checksum: told[at].checksum },
                Err(_) => {
                    entry_after(log.store.point(index - 1).and_then(|it| it.checksum), term, batch)
                }
            };
            log.store.put(index, entry.clone());
            self.appended.push((index, entry));
        }
        // Called persistent at once, so that a leader's slow disk does not hold up what a majority
        // of others have. The leader's own copy is counted only by `note_durable`.
        log.persisted = log.store.last().index;
        log.unstable.offset = log.persisted + 1;
        log.unstable.entries_size = 0;
    }
}

/// What a leader knows of its followers, and does for them.
impl Node {
    /// The leader's own disk has the entries up to `index`.
    pub fn note_durable(&mut self, seat: Seat, index: u64) {
        if self.progress_mut(seat).maybe_update(index) {
            self.raft.maybe_commit();
        }
    }

    pub fn matched(&self, seat: Seat) -> u64 {
        self.progress(seat).matched
    }

    /// The follower has every entry, and knows that all are committed.
    pub fn is_level(&self, seat: Seat) -> bool {
        self.progress(seat).committed_index >= self.last().index
            && self.matched(seat) == self.last().index
    }

    /// Entries go to the follower without waiting for its answers.
    pub fn is_streaming(&self, seat: Seat) -> bool {
        self.progress(seat).state == ProgressState::Replicate
    }

    pub fn note_commit_known(&mut self, seat: Seat, commit: u64) {
        self.progress_mut(seat).update_committed(commit);
    }

    /// The follower needs entries that have left the window.
    pub fn is_behind_window(&self, seat: Seat) -> bool {
        self.progress(seat).next_idx <= self.raft.store().base().index
    }

    pub fn announce_commit(&mut self) {
        self.raft.bcast_append();
    }

    /// Sends a follower only one more append until [`Self::unthrottle`]. Those that it has been sent may only be slow, so
    /// they go again only if it turns out to lack them.
    pub fn throttle(&mut self, seat: Seat) {
        let in_flight = &mut self.progress_mut(seat).ins;
        in_flight.set_cap(APPENDS_IN_FLIGHT_MAX.min(in_flight.count() + 1));
    }

    pub fn unthrottle(&mut self, seat: Seat) {
        self.progress_mut(seat).ins.set_cap(APPENDS_IN_FLIGHT_MAX);
    }

    /// All that a follower has not acknowledged is taken as lost, and goes again once it answers.
    pub fn rewind(&mut self, seat: Seat) {
        let progress = self.progress_mut(seat);
        if progress.state == ProgressState::Replicate {
            progress.become_probe();
        }
    }

    /// Sends again what a follower may have missed.
    pub fn repair(&mut self, seat: Seat) {
        if self.is_behind_window(seat) {
            self.locate(seat);
        } else {
            self.step(self.message(seat, MessageType::MsgHeartbeatResponse));
        }
    }

    /// Finds out afresh where a follower's log ends.
    pub fn locate(&mut self, seat: Seat) {
        let next = self.last().index + 1;
        let progress = self.progress_mut(seat);
        progress.become_probe();
        progress.next_idx = next;
        self.raft.send_append(id(seat));
    }

    /// Forgets all that a follower has acknowledged.
    pub fn forget(&mut self, seat: Seat) {
        *self.progress_mut(seat) = Progress::new(self.last().index + 1, APPENDS_IN_FLIGHT_MAX);
    }

    fn progress(&self, seat: Seat) -> &Progress {
        self.raft.prs().get(id(seat)).expect("every seat is a voter")
    }

    fn progress_mut(&mut self, seat: Seat) -> &mut Progress {
        self.raft.mut_prs().get_mut(id(seat)).expect("every seat is a voter")
    }
}

/// Copying a log without a leader.
impl Node {
    /// The entries after `index`, or none if the log is shorter, unless some have left the window.
    pub fn tail(&self, index: u64) -> Option<Append> {
        let window = self.raft.store();
        let Point { position: after, checksum } = window.point(index.min(window.last().index))?;
        let entries = window.after(after.index).cloned().collect();
        Some(Append {
            after,
            entries,
            commit: self.committed(),
            checksum,
            is_lazy: None,
            is_stale: None,
        })
    }

    /// Whether `tail` ends at a greater position than this log does.
    pub fn is_worse_than(&self, tail: &Append) -> bool {
        is_plausible(tail, self.term()) && self.last() < end_of(tail)
    }

    /// Whether `tail` lacks an entry that was committed without its holder's knowledge. A log may
    /// end in a later term than ours and still do so, if a leader of a yet later term committed it.
    pub fn has_overruled(&self, tail: &Append) -> bool {
        let Some(count) = self.committed().checked_sub(tail.after.index) else { return false };
        let term = match count.checked_sub(1) {
            None => Some(tail.after.term),
            Some(last) => tail.entries.get(last as usize).map(|entry| entry.term),
        };
        let own = self.raft.store().position(self.committed());
        tail.commit < self.committed() && term != own.map(|own| own.term)
    }

    /// Whether another log has something else in the place of an entry that is committed here. It is
    /// believed up to `through`: a leader's in full, and any other as far as it is committed.
    pub fn is_overruled_by(&self, append: &Append, through: u64) -> bool {
        let window = self.raft.store();
        let committed_term = window.position(self.committed()).map_or(0, |it| it.term);
        let differs = |point: Point| match window.point(point.position.index) {
            Some(own) => own.position != point.position || are_forked(own, point),
            None => point.position.term > committed_term,
        };
        let through = self.committed().min(through);
        points_of(append).take_while(|point| point.position.index <= through).any(differs)
            && is_plausible(append, self.term())
    }

    /// Whether adopting `tail` would replace entries of this log.
    pub fn conflicts_with(&self, tail: &Append) -> bool {
        points_of(tail).skip(1).any(|point| {
            let own = self.raft.store().point(point.position.index);
            own.is_some_and(|own| own.position != point.position || are_forked(own, point))
        })
    }

    /// Whether this log has reached a committed position.
    pub fn has(&self, position: Position) -> bool {
        position.index <= self.committed()
            || self.raft.store().position(position.index) == Some(position)
    }

    /// Notes that a position is committed, if this log has reached it.
    pub fn commit_through(&mut self, position: Position) {
        if self.has(position) {
            self.raft.raft_log.commit_to(position.index);
        }
    }

    /// Replaces the whole log by one that ends at a committed position which it has not reached.
    pub fn restart_at(&mut self, base: Point) {
        let log = &mut self.raft.raft_log;
        log.store.restart(base);
        (log.committed, log.applied) = (base.position.index, base.position.index);
        self.gather_appended(&[]);
    }

    /// Takes over a better log's tail, whose start this log [`Self::has`]. False if the two
    /// disagree about committed entries.
    pub fn adopt(&mut self, tail: Append) -> bool {
        match self.fork_in(&tail) {
            Some(fork) if fork.index <= self.committed() => return false,
            Some(fork) => self.truncate(fork.index),
            None => {}
        }
        let told = Vec::from_iter(points_of(&tail));
        let known = self.committed().saturating_sub(tail.after.index);
        let after = match known.checked_sub(1).map(|last| tail.entries.get(last as usize)) {
            None => tail.after,
            Some(Some(entry)) => Position { term: entry.term, index: self.committed() },
            Some(None) => return false,
        };
        let entries = (after.index + 1..).zip(tail.entries.into_iter().skip(known as usize));
        let entries: Vec<_> =
            entries.map(|(index, entry)| codec::library_entry(index, entry)).collect();
        let log = &mut self.raft.raft_log;
        let adopted = log.maybe_append(after.index, after.term, tail.commit, &entries).is_some();
        self.gather_appended(&told);
        adopted
    }
}

/// The position of a tail's last entry.
pub fn end_of(tail: &Append) -> Position {
    Position {
        term: tail.entries.last().map_or(tail.after.term, |entry| entry.term),
        index: tail.after.index.saturating_add(tail.entries.len() as u64),
    }
}
