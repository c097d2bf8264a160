//! The lines in which transactions wait for a hot lock while they hold nothing.
//!
//! A try that is turned away from a full queue keeps a place in that lock's *line*, and its retry waits at its birth host.
//! When the queue has room, the lock *invites* one from the line. That retry then begins, and is let into the queue.
//! So a transaction is turned away about once however long it waits, and retries come no faster than the lock serves them.
//!
//! The oldest is invited first. But a key that is near its limit needs long to work off a backlog, and all who want
//! it would be as late meanwhile. So those who have only just come go ahead of the backlog, which gets
//! the turns that they leave, and a share in any case. That ends before the oldest would give up.
//!
//! To keep the lock at work, a line invites ahead, so that somebody always waits in the queue. In a jam of many locks that
//! backfires. Fresh work then never finds room and is all turned away, and each waiter holds other hot locks for a whole turn.
//! So there a line *gives way*: it invites one each time that the lock falls free, and leaves the queue to fresh work.
//!
//! A line that lasts says so to all who are in it, so that no retry has to begin only to learn that it must wait on.
//! Nobody tells a line that an owner has given up. So it is silent while most of its invitations are in vain, and those
//! behind such owners then ask again by themselves.
//!
//! Readers share a turn, so they are invited together. A key then serves more, the further behind it is.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    time::Duration,
};

use amalgam_wire::{HostId, Marks, TxnId, deadlock::Invite};
use bytes::Bytes;

use super::{Mode, Rank};
use crate::KeyMap;

/// One who has been in line for this long is backlog. A key that keeps up with fresh work seldom needs as long.
const FRESH: Duration = Duration::from_millis(500);
/// The backlog gets at least one turn in so many. That leaves enough for the fresh work of a key that is not past its limit.
const BACKLOG_ONE_IN: usize = 4;
/// Its least share while the line gives way. It also gets most of the turns that the lock would stand idle for.
const BACKLOG_ONE_IN_JAM: usize = 100;
/// A line stops giving way when it has invited so many, and no fresh work has come meanwhile.
const INVITED_IN_A_ROW_MAX: usize = 4;
/// All who are in line are told so this often. Their birth hosts wait a little longer for that.
const REMIND_EVERY: Duration = Duration::from_secs(2);
/// A try is told for so long. By then `transact` has stopped waiting in lines, and any other owner asks again.
const REMIND_FOR: Duration = Duration::from_micros(OVERDUE_US);
/// One request names at most so many invited tries, and as many others. A daemon refuses one of four times that size.
const NAMED_MAX: usize = 4096;
/// Nobody who must wait passes one who is this much older. It is half of the time for which `transact` keeps trying.
const OVERDUE_US: u64 = 15_000_000;
/// An invited retry is expected for this long. Its owner may have given up, or it may not want this key again.
const LAPSE: Duration = Duration::from_millis(100);
/// Overlapping slow readers keep a lock stuck for ever, and the oldest in line may have given up. So a line that
/// has stood still for this long invites to an empty queue in spite of them.
const STANDSTILL_MAX: Duration = Duration::from_millis(2500);
/// At most so many more are on their way than the queue has room for.
const AHEAD_MAX: usize = 64;
/// At most so many readers come with one that is invited. Their turn lasts until the slowest has ended.
const COMPANIONS_MAX: usize = 16;
/// While the line gives way, since each of them may need other hot locks too.
const COMPANIONS_IN_JAM: usize = 3;
/// So many places in all lines together. Beyond that a retry pauses for a random time, as after any other abort.
const PLACES_MAX: usize = 1 << 16;

/// What the tries of one transaction have in common: its age, and its birth host.
type Who = (u64, HostId);

#[derive(Debug, Default)]
pub(super) struct Lines {
    lines: KeyMap<Line>,
    places: usize,
    /// The keys whose queues may have room now, and those that will when an invitation lapses.
    changed: Vec<Bytes>,
    lapses: VecDeque<(Duration, Bytes)>,
    /// When all were last told that they are in line, or the first of them joined.
    reminded_at: Duration,
    /// What has yet to be sent.
    untold: VecDeque<Invite>,
}

#[derive(Debug, Default)]
struct Line {
    /// When it formed, by this server's clock.
    since: Duration,
    /// When it formed, or when one of its own was last let in.
    moved_at: Duration,
    /// With the try that was turned away, and when.
    waiting: BTreeMap<Who, (TxnId, Duration)>,
    /// Those of them that want to read.
    readers: BTreeSet<Who>,
    /// Those that are no backlog yet, and until when. Some may have left.
    fresh: VecDeque<(Duration, Who)>,
    /// Those that are on their way, and until when they are expected.
    invited: VecDeque<(Duration, Who)>,
    /// So many of those take no room in the queue. It grows when the lock stands idle, since owners are slow or have
    /// given up, and falls when one finds the queue full. So it settles at the lock's rate times their time on the way.
    ahead: usize,
    /// How many have been let in since the oldest was last invited.
    passed: usize,
    /// The last to join was wary, and would be turned away again while the holder is stuck.
    is_wary: bool,
    /// So many more invitations give way to fresh work. Each wary newcomer renews them, and any other ends them.
    to_give_way: usize,
    /// Since the last reminder was due: how many it has invited, and how many invited tries have come.
    invitations: usize,
    guests: usize,
}

/// How full a lock's queue is.
#[derive(Clone, Copy)]
pub(super) struct Queue {
    /// How many turns wait in it, or `None` if the lock is free.
    pub turns: Option<usize>,
    /// How many it needs to keep the lock at work.
    pub room: usize,
    /// Its holder is stuck.
    pub is_stuck: bool,
    /// Its waiters may hold locks that others want.
    pub may_spread: bool,
}

impl Lines {
    pub fn has(&self, key: &[u8]) -> bool {
        !self.lines.is_empty() && self.lines.contains_key(key)
    }

    /// Whether somebody waits in this lock's line.
    pub fn has_waiting(&self, key: &[u8]) -> bool {
        self.lines.get(key).is_some_and(|it| !it.waiting.is_empty())
    }

    /// Whether this lock has invited the transaction, and still expects it.
    pub fn expects(&self, key: &[u8], txn: TxnId, age: u64) -> bool {
        self.lines.get(key).is_some_and(|it| it.invited.iter().any(|it| it.1 == (age, txn.birth)))
    }

    /// Whether somebody older waits in this lock's line.
    pub fn has_older(&self, key: &[u8], age: u64) -> bool {
        let oldest = self.lines.get(key).and_then(|it| it.waiting.keys().next());
        oldest.is_some_and(|oldest| oldest.0 < age)
    }

    /// Whether somebody waits in this lock's line whom a transaction of this age must not pass.
    pub fn has_overdue(&self, key: &[u8], age: u64) -> bool {
        self.has_older(key, age.saturating_sub(OVERDUE_US))
    }

    /// Whether this lock's line has stood for long enough that somebody in it can have become overdue there.
    pub fn has_stood_long(&self, now: Duration, key: &[u8]) -> bool {
        self.lines.get(key).is_some_and(|it| now >= it.since + Duration::from_micros(OVERDUE_US))
    }

    /// A transaction asks for the lock for the first time in this try.
    pub fn note_request(&mut self, key: &[u8], marks: Marks) {
        if !self.lines.is_empty()
            && let Some(line) = self.lines.get_mut(key)
        {
            line.note_request(marks);
            line.guests += usize::from(marks.contains(Marks::INVITED));
        }
    }

    /// Gives a place to a try that is turned away. False if there is none.
    pub fn join(&mut self, now: Duration, key: &Bytes, txn: TxnId, rank: Rank, mode: Mode) -> bool {
        if self.places >= PLACES_MAX {
            return false;
        }
        if self.places == 0 {
            self.reminded_at = now;
        }
        let new = || Line { since: now, moved_at: now, ..Line::default() };
        let line = self.lines.entry(key.clone()).or_insert_with(new);
        let who = (rank.age, txn.birth);
        line.invited.retain(|it| it.1 != who);
        line.ahead = line.ahead.saturating_sub(rank.marks.contains(Marks::INVITED).into());
        self.places += usize::from(line.remove(who).is_none());
        line.waiting.insert(who, (txn, now));
        line.note_request(rank.marks);
        line.is_wary = rank.marks.contains(Marks::WARY);
        line.readers.extend((mode == Mode::Shared).then_some(who));
        line.tidy(now);
        if !rank.marks.contains(Marks::BACKLOG) {
            line.fresh.push_back((now + FRESH, who));
        }
        true
    }

    /// A try has been let in, and needs its place or its invitation no longer.
    pub fn leave(&mut self, now: Duration, key: &Bytes, txn: TxnId, age: u64) {
        if let Some(line) = self.lines.get_mut(key) {
            let (who, expected) = ((age, txn.birth), line.invited.len());
            line.invited.retain(|it| it.1 != who);
            let had_place = line.remove(who).is_some();
            self.places -= usize::from(had_place);
            if had_place || line.invited.len() < expected {
                line.moved_at = now;
            }
            line.passed += 1;
        }
        self.note_change(key);
    }

    /// The lock has changed hands, or its queue has changed.
    pub fn note_change(&mut self, key: &Bytes) {
        if self.has(key) && self.changed.last() != Some(key) {
            self.changed.push(key.clone());
        }
    }

    /// What there is to tell the birth hosts of those in line.
    pub fn poll(&mut self, now: Duration, queue_at: impl Fn(&Bytes) -> Queue) -> Option<Invite> {
        let kept = self.remind(now);
        while let Some((_, key)) = self.lapses.pop_front_if(|(at, _)| *at <= now) {
            self.changed.push(key);
        }
        let (mut invited, mut all_give_way) = (Vec::new(), true);
        for key in mem::take(&mut self.changed) {
            let Some(line) = self.lines.get_mut(&key) else { continue };
            let (mut queue, before) = (queue_at(&key), invited.len());
            queue.is_stuck &= queue.turns != Some(0) || now < line.moved_at + STANDSTILL_MAX;
            line.tidy(now);
            let gives_way = queue.may_spread && line.to_give_way > 0;
            let ahead = AHEAD_MAX.min(line.ahead + usize::from(queue.turns.is_none()));
            line.ahead = if gives_way { 0 } else { ahead };
            while let Some(who) = line.choose(queue, gives_way) {
                line.invite(now, who, gives_way, &mut invited);
                if gives_way {
                    break;
                }
            }
            if invited.len() > before {
                all_give_way &= gives_way;
                line.invitations += invited.len() - before;
                self.lapses.push_back((now + LAPSE, key));
            } else if line.waiting.is_empty() && line.invited.is_empty() {
                self.lines.remove(&key);
            }
        }
        self.places -= invited.len();
        let (mut invited, mut kept) = (invited.chunks(NAMED_MAX), kept.chunks(NAMED_MAX));
        for _ in 0..invited.len().max(kept.len()) {
            let [txns, kept] = [invited.next(), kept.next()].map(|it| it.unwrap_or(&[]).to_vec());
            self.untold.push_back(Invite { txns, kept, gives_way: all_give_way.then_some(true) });
        }
        self.untold.pop_front()
    }

    /// The tries that should wait on in line, if it is time to tell them so.
    fn remind(&mut self, now: Duration) -> Vec<TxnId> {
        if self.remind_at().is_none_or(|at| now < at) {
            return Vec::new();
        }
        self.reminded_at = now;
        // Nothing else wakes a line whose holder stands still.
        self.changed.extend(self.lines.keys().cloned());
        self.changed.sort_unstable();
        self.changed.dedup();
        let mut txns = Vec::from_iter(self.lines.values_mut().flat_map(|it| it.remind(now)));
        txns.sort_unstable();
        txns
    }

    fn remind_at(&self) -> Option<Duration> {
        (self.places > 0).then(|| self.reminded_at + REMIND_EVERY)
    }

    pub fn wake_at(&self) -> Option<Duration> {
        self.lapses.front().map(|&(at, _)| at).into_iter().chain(self.remind_at()).min()
    }
}

impl Line {
    /// Nobody, if those ahead have mostly given up: the lock would stand idle until each had been invited.
    fn remind(&mut self, now: Duration) -> impl Iterator<Item = TxnId> {
        let is_heeded = 2 * mem::take(&mut self.guests) >= mem::take(&mut self.invitations);
        let places = self.waiting.values().take_while(move |_| is_heeded);
        places.filter(move |it| now < it.1 + REMIND_FOR).map(|it| it.0)
    }

    fn note_request(&mut self, marks: Marks) {
        if marks & (Marks::CAN_YIELD | Marks::INVITED) == Marks::CAN_YIELD {
            self.to_give_way = if marks.contains(Marks::WARY) { INVITED_IN_A_ROW_MAX } else { 0 };
        }
    }

    fn tidy(&mut self, now: Duration) {
        let is_over = |it: &mut (_, _)| it.0 <= now || !self.waiting.contains_key(&it.1);
        while self.fresh.pop_front_if(is_over).is_some() {}
        while self.invited.pop_front_if(|it| it.0 <= now).is_some() {}
    }

    fn remove(&mut self, who: Who) -> Option<TxnId> {
        self.readers.remove(&who);
        self.waiting.remove(&who).map(|it| it.0)
    }

    /// Its companions take no room in the queue, so nothing is kept of them.
    fn invite(&mut self, now: Duration, who: Who, gives_way: bool, invited: &mut Vec<TxnId>) {
        let companions = if gives_way { COMPANIONS_IN_JAM } else { COMPANIONS_MAX };
        let companions = if self.readers.contains(&who) { companions } else { 0 };
        self.to_give_way = self.to_give_way.saturating_sub(1);
        self.invited.push_back((now + LAPSE, who));
        invited.extend(self.remove(who));
        let readers = std::iter::from_fn(|| self.readers.pop_first()).take(companions);
        invited.extend(readers.filter_map(|it| self.waiting.remove(&it)).map(|it| it.0));
    }

    /// Whose turn it is, if the queue has room.
    fn choose(&mut self, queue: Queue, gives_way: bool) -> Option<Who> {
        let Queue { turns, room, is_stuck, .. } = queue;
        if is_stuck && self.is_wary {
            return None;
        }
        let (is_free, turns) = (turns.is_none(), turns.unwrap_or(0));
        let oldest = *self.waiting.keys().next()?;
        let expected = self.invited.len().saturating_sub(self.ahead);
        let (is_oldests_turn, has_room) = if gives_way {
            let has_room = is_free || 1 + turns + expected < room;
            (self.passed >= BACKLOG_ONE_IN_JAM && turns < room, has_room)
        } else {
            let has_backlog = self.waiting.len() > self.fresh.len();
            (has_backlog && self.passed >= BACKLOG_ONE_IN && turns <= room, turns + expected < room)
        };
        let who = if is_oldests_turn {
            oldest
        } else if has_room {
            let may_pass = |it: &mut (_, Who)| it.1.0.saturating_sub(oldest.0) < OVERDUE_US;
            let mut fresh = std::iter::from_fn(|| self.fresh.pop_front_if(may_pass)).map(|it| it.1);
            fresh.find(|it| self.waiting.contains_key(it)).unwrap_or(oldest)
        } else {
            return None;
        };
        if who == oldest {
            self.passed = 0;
        }
        Some(who)
    }
}
