//! Thrifty replication (Moraru and others, 2013): the leader sends promptly only to as many followers
//! as it needs for a majority.
//!
//! The other guardians *rest*. Their entries are batched, and a batch costs one packet and one fsync.
//! Those who rest are the slowest, by a moving average of each replica's answer times, and the choice
//! is made again after every force. A resting guardian is timed only once for each batch, so its stalls
//! are remembered for long.
//!
//! A proof needs no disk, so the ward always counts towards it. If its disk is among the slowest, one guardian
//! stands in for that disk alone: it gets the lazy entries with the next force, and witnesses none.
//!
//! If the majority is late all the same, the leader *hedges*: it sends the batches at once, and nobody
//! rests until the force is over. Then whoever still owes an answer rests first.
//!
//! An entry that a [contended transaction](crate::replica::haste) waits for goes to every guardian, and all rest on.
//!
//! A guardian whose host [lags](crate::replica::Lags) rests first, gets no such entry, and is woken last. Even so, its
//! batches take half of that host's time. So one that has none to spare is *deferred*: its batch grows until it has. If
//! that outlasts the leader's window, it pulls the ledger in place of the entries.
//!
//! To Raft a resting guardian is only a slow link, so nothing here bears on safety.

use std::{cmp::Reverse, collections::VecDeque, time::Duration};

use amalgam_wire::replica::{Append, Body, Poll};

use crate::{
    Time,
    hedge::Hedge,
    replica::{Pace, Seat, WARD, consensus::end_of},
};

/// This is a count and not a time, so that a force costs the same on a quiet host as on a busy one.
const BATCH_ENTRIES_MAX: usize = 32;

/// An answer is late after this long, however slow the last ones were. A guardian that doubts the
/// ward, or a call that is held, may be waiting for it.
const HEDGE_DELAY_MAX: Duration = Duration::from_millis(25);

/// A straggler is woken only once the majority is so much later still.
const STRAGGLERS_GRACE: Duration = Duration::from_millis(15);

/// The same for one that is deferred, and would then have its whole backlog to take first.
const DEFERRED_GRACE: Duration = Duration::from_millis(200);

/// It catches up in slices of this size once its host no longer lags, and until then in batches.
const SLICE_ENTRIES_MAX: usize = 256;

/// Nobody rests until so many forces or polls have shown what is late.
const WARM_UP: u64 = 16;

/// Stalls count as frequent when two proofs are late within so many answers.
const FREQUENT: u64 = 16;

/// For so many answers after that, one more guardian than is needed gets everything. Then the next stall holds up
/// nobody.
const WARINESS: u64 = 16;

/// One answer makes up this fraction of a replica's average.
const SMOOTHING: u32 = 16;

/// A change of who rests costs a packet and an fsync. So another must be slower by this fraction.
const HYSTERESIS: u32 = 4;

/// A longer wait counts as this long, so that an outage does not make a replica look slow for minutes.
const ANSWER_TIME_MAX: Duration = Duration::from_millis(100);

/// How far a replica has got, or is asked to get.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Progress {
    /// In the log.
    pub index: u64,
    /// In rounds of polls.
    pub round: u64,
}

impl Progress {
    pub fn covers(self, goal: Self) -> bool {
        self.index >= goal.index && self.round >= goal.round
    }
}

pub struct Thrift {
    /// By seat. The ward's own disk is timed too: while that is among the slowest, one fewer rests.
    replicas: Vec<Replica>,
    /// How many a quorum can do without.
    spare: usize,
    majority: Stopwatch,
    /// What that took the last two times.
    majority_times: [Option<Duration>; 2],
    hedge: Hedge,
    /// How often a majority has answered.
    answers: u64,
    /// How many there had been when a proof was last late.
    hedged_after: Option<u64>,
    /// Until there have been so many, one fewer rests.
    wary_until: u64,
    /// The appends that are submitted now are urgent, and go to those who rest too.
    pub is_urgent: bool,
    /// A ward that lags reads its answers so much later, and must not take them for late.
    pub allowance: Duration,
    outbox: VecDeque<(Seat, Body)>,
}

#[derive(Default)]
struct Replica {
    stopwatch: Stopwatch,
    answer_time: Duration,
    pace: Pace,
    /// It rests, and gets one slice of its batch at a time, and none while it is busy.
    is_deferred: bool,
    duty: Duty,
    batch: Batch,
}

/// What a guardian is sent at once.
#[derive(Clone, Copy, Default, PartialEq)]
enum Duty {
    #[default]
    ProofsAndForces,
    Forces,
    Rest,
}

/// What is held back from a guardian.
#[derive(Default)]
struct Batch {
    /// It was sent everything up to here.
    after: Progress,
    append: Option<Append>,
    append_bytes: usize,
    poll: Option<Poll>,
}

/// Times one request at a time, as TCP does.
#[derive(Default)]
struct Stopwatch {
    goal: Progress,
    started_at: Option<Time>,
}

impl Thrift {
    pub fn new(seats: usize, quorum: usize) -> Self {
        Self {
            spare: seats - quorum,
            replicas: (0..seats).map(|_| Replica::default()).collect(),
            majority: Stopwatch::default(),
            majority_times: [None; 2],
            hedge: Hedge::default(),
            answers: 0,
            hedged_after: None,
            wary_until: 0,
            is_urgent: false,
            allowance: Duration::ZERO,
            outbox: VecDeque::new(),
        }
    }

    /// How far a resting guardian has been asked to get. None for one that is sent everything.
    pub fn asked_of(&self, seat: Seat) -> Option<Progress> {
        let Replica { duty, batch, .. } = &self.replicas[seat];
        (*duty == Duty::Rest).then_some(batch.after)
    }

    /// Takes a message for a follower. It comes out of [`Self::poll_message`] now, or with a batch.
    pub fn submit(&mut self, to: Seat, body: Body, asked: Progress, bytes_max: usize) {
        if self.is_urgent && self.replicas[to].grace().is_zero() {
            self.send_batch(to, asked);
            return self.outbox.push_back((to, body));
        }
        let Replica { duty, batch, is_deferred, .. } = &mut self.replicas[to];
        match (*duty, body) {
            // What an append does not continue is lost, as far as Raft knows.
            (Duty::Rest, Body::Append(append)) if *is_deferred => drop(batch.add(append)),
            (Duty::Rest, Body::Poll(poll)) => batch.poll = Some(poll),
            (Duty::Rest | Duty::Forces, Body::Append(append)) => {
                // Only new entries can wait. Any other append repairs the guardian's log.
                let repairs = append.entries.is_empty() || append.after.index < batch.after.index;
                self.outbox.extend(batch.add(append).map(|earlier| (to, earlier.into())));
                if repairs || batch.is_full(bytes_max) {
                    self.send_batch(to, asked);
                }
                self.send_if_forced(to, asked);
            }
            (_, body) => self.outbox.push_back((to, body)),
        }
    }

    /// Sends what is held back from a guardian, who rests on. False if that was nothing.
    pub fn send_batch(&mut self, to: Seat, asked: Progress) -> bool {
        self.replicas[to].batch.append.iter_mut().for_each(|append| append.is_stale = Some(true));
        if self.replicas[to].is_deferred {
            self.send_slice(to, asked)
        } else {
            self.send_held(to, asked)
        }
    }

    /// A guardian's whole backlog would make one very long turn.
    fn send_slice(&mut self, to: Seat, asked: Progress) -> bool {
        let Replica { batch, pace, .. } = &mut self.replicas[to];
        let rest = batch.split_off(if *pace == Pace::Even {
            SLICE_ENTRIES_MAX
        } else {
            BATCH_ENTRIES_MAX
        });
        let end = batch.append.as_ref().map_or(batch.after.index, |it| end_of(it).index);
        let has_sent = self.send_held(to, Progress { index: end.min(asked.index), ..asked });
        self.replicas[to].batch.append = rest;
        has_sent
    }

    fn send_if_forced(&mut self, to: Seat, asked: Progress) {
        let Replica { duty, batch, .. } = &self.replicas[to];
        let is_forced = batch.append.as_ref().is_some_and(|it| it.after.index < asked.index);
        if *duty == Duty::Forces && is_forced {
            self.send_batch(to, asked);
        }
    }

    fn send_held(&mut self, to: Seat, asked: Progress) -> bool {
        let batch = &mut self.replicas[to].batch;
        let Batch { append, poll, .. } = std::mem::replace(batch, Batch::after(asked));
        let is_empty = append.is_none() && poll.is_none();
        let bodies = append.map(Body::from).into_iter().chain(poll.map(Body::from));
        self.outbox.extend(bodies.map(|body| (to, body)));
        !is_empty
    }

    pub fn poll_message(&mut self) -> Option<(Seat, Body)> {
        self.outbox.pop_front()
    }

    /// The seat has a new incarnation, and the batch was meant for the old one.
    pub fn forget(&mut self, seat: Seat) {
        self.replicas[seat] = Replica::default();
    }

    /// How that guardian's host keeps up.
    pub fn note_pace(&mut self, seat: Seat, pace: Pace) {
        // The others must still bear a failure without it.
        let defers = pace == Pace::Busy
            && self.replicas[seat].duty == Duty::Rest
            && self.spare >= 2
            && !self.defers();
        self.replicas[seat].pace = pace;
        self.replicas[seat].is_deferred |= defers;
    }

    pub fn defers(&self) -> bool {
        self.replicas.iter().any(|it| it.is_deferred)
    }

    /// A deferred guardian gets its next slice once it has answered the last, and has time to spare.
    fn catch_up(&mut self, seat: Seat, asked: Progress, reached: Progress) {
        let Replica { is_deferred, pace, batch, .. } = &mut self.replicas[seat];
        if *is_deferred && *pace != Pace::Busy && reached.index >= batch.after.index {
            *is_deferred = asked.index > reached.index + BATCH_ENTRIES_MAX as u64;
            if *is_deferred {
                self.send_batch(seat, asked);
            }
        }
    }

    /// Times one replica's answers. `asked` is how far the leader itself has got.
    pub fn observe_replica(&mut self, now: Time, seat: Seat, asked: Progress, reached: Progress) {
        self.send_if_forced(seat, asked);
        self.catch_up(seat, asked, reached);
        let asked = self.asked_of(seat).unwrap_or(asked);
        let Replica { stopwatch, answer_time, .. } = &mut self.replicas[seat];
        if let Some(took) = stopwatch.observe(now, asked, reached) {
            *answer_time = (*answer_time * (SMOOTHING - 1) + took.min(ANSWER_TIME_MAX)) / SMOOTHING;
        }
    }

    /// Chooses who rests once the majority has answered, and hedges if it is late. True if it hedges.
    pub fn observe_majority(&mut self, now: Time, asked: Progress, reached: Progress) -> bool {
        if let Some(took) = self.majority.observe(now, asked, reached) {
            self.answers += 1;
            self.majority_times = [self.majority_times[1], Some(took)];
            if self.answers > WARM_UP {
                self.rest_the_slowest(now, asked);
            }
            // Only now, or a late force would raise the bar for being late, and excuse who caused it.
            self.hedge.note(took);
        }
        let hedges = self.hedge_at().is_some_and(|due| due <= now);
        if hedges {
            self.wake_all(asked, self.least_grace().unwrap_or_default());
        }
        hedges
    }

    /// A proof is late.
    pub fn hedge(&mut self, asked: Progress) {
        let last = self.hedged_after.replace(self.answers);
        if last.is_some_and(|last| (1..=FREQUENT).contains(&(self.answers - last))) {
            self.wary_until = self.answers + WARINESS;
        }
        self.wake_all(asked, Duration::ZERO);
    }

    /// Those with no more grace than this do not rest until the majority has answered again.
    fn wake_all(&mut self, asked: Progress, grace: Duration) {
        for seat in 0..self.replicas.len() {
            if self.replicas[seat].grace() <= grace {
                self.wake(seat, asked);
            }
        }
    }

    /// Of those that rest, if any does.
    fn least_grace(&self) -> Option<Duration> {
        self.replicas.iter().filter(|it| it.duty == Duty::Rest).map(Replica::grace).min()
    }

    /// How long a majority takes to answer. One stall does not count.
    pub fn round_trip(&self) -> Option<Duration> {
        self.majority_times.into_iter().flatten().min()
    }

    /// None while nobody rests, or nothing is awaited.
    pub fn hedge_at(&self) -> Option<Time> {
        Some(self.majority.started_at? + self.least_grace()? + self.hedge_delay())
    }

    fn hedge_delay(&self) -> Duration {
        self.hedge.delay().min(HEDGE_DELAY_MAX) + self.allowance
    }

    fn rest_the_slowest(&mut self, now: Time, asked: Progress) {
        let seats = self.replicas.len();
        let mut slowest_first = Vec::from_iter(0..seats);
        slowest_first.sort_by_key(|&seat| Reverse(self.slowness(now, seat)));
        let stragglers = self.replicas.iter().filter(|it| it.pace > Pace::Even).count();
        let is_wary = self.answers < self.wary_until && stragglers < self.spare;
        let spare = self.spare - usize::from(is_wary);
        let guardians = slowest_first.into_iter().enumerate().filter(|&(_, seat)| seat != WARD);
        for (rank_among_guardians, (rank, seat)) in guardians.enumerate() {
            let duty = if rank < spare {
                Duty::Rest
            } else if rank_among_guardians < spare {
                Duty::Forces
            } else {
                Duty::ProofsAndForces
            };
            // The listeners of entries that are held back have been told by others.
            if self.replicas[seat].duty != duty {
                (self.replicas[seat].duty, self.replicas[seat].is_deferred) = (duty, false);
                self.send_batch(seat, asked);
            }
        }
    }

    /// A replica that is late at this moment is slower than any average shows.
    fn slowness(&self, now: Time, seat: Seat) -> impl Ord + use<> {
        let Replica { stopwatch, answer_time, duty, pace, is_deferred, .. } = &self.replicas[seat];
        let waited = stopwatch.started_at.map(|at| now.since(at));
        let handicap = if *duty == Duty::Rest { *answer_time / HYSTERESIS } else { Duration::ZERO };
        let overdue = waited.filter(|&waited| waited >= self.hedge_delay());
        let is_stuck = waited.is_some_and(|it| it >= ANSWER_TIME_MAX + self.allowance);
        (*is_deferred, is_stuck, *pace, overdue, *answer_time + handicap, seat)
    }

    fn wake(&mut self, seat: Seat, asked: Progress) {
        self.send_held(seat, asked);
        (self.replicas[seat].duty, self.replicas[seat].is_deferred) =
            (Duty::ProofsAndForces, false);
    }
}

impl Replica {
    /// How much later than others it is woken.
    fn grace(&self) -> Duration {
        match self.duty {
            Duty::Rest if self.is_deferred => DEFERRED_GRACE,
            Duty::Rest if self.pace > Pace::Even => STRAGGLERS_GRACE,
            _ => Duration::ZERO,
        }
    }
}

impl Batch {
    fn after(after: Progress) -> Self {
        Self { after, ..Self::default() }
    }

    /// Returns an earlier append that the new one does not continue.
    fn add(&mut self, append: Append) -> Option<Append> {
        self.append_bytes += append.entries.iter().map(|entry| entry.batch.len()).sum::<usize>();
        match &mut self.append {
            Some(earlier) if end_of(earlier) == append.after => {
                earlier.entries.extend(append.entries);
                None
            }
            other => other.replace(append),
        }
    }

    /// Keeps so many entries, and gives the rest.
    fn split_off(&mut self, kept: usize) -> Option<Append> {
        let first = self.append.as_mut().filter(|it| it.entries.len() > kept)?;
        let entries = first.entries.split_off(kept);
        let (after, checksum) = (end_of(first), first.entries[kept - 1].checksum);
        Some(Append { after, checksum, entries, ..first.clone() })
    }

    fn is_full(&self, bytes_max: usize) -> bool {
        self.append_bytes >= bytes_max
            || self.append.as_ref().is_some_and(|append| append.entries.len() >= BATCH_ENTRIES_MAX)
    }
}

impl Stopwatch {
    /// Returns how long the request took, if it is answered now, and starts on the newest one.
    fn observe(&mut self, now: Time, asked: Progress, reached: Progress) -> Option<Duration> {
        if self.started_at.is_none() && asked != self.goal {
            *self = Self { goal: asked, started_at: Some(now) };
        }
        let started_at = self.started_at.take_if(|_| reached.covers(self.goal))?;
        *self = Self { goal: asked, started_at: (!reached.covers(asked)).then_some(now) };
        Some(now.since(started_at))
    }
}
