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
//! To Raft a resting guardian is only a slow link, so nothing here bears on safety.

use std::{cmp::Reverse, collections::VecDeque, time::Duration};

use amalgam_wire::replica::{Append, Body, Poll};

use crate::{
    Time,
    hedge::Hedge,
    replica::{Seat, WARD, consensus::end_of},
};

/// This is a count and not a time, so that a force costs the same on a quiet host as on a busy one.
const BATCH_ENTRIES_MAX: usize = 32;

/// An answer is late after this long, however slow the last ones were. A guardian that doubts the
/// ward, or a call that is held, may be waiting for it.
const HEDGE_DELAY_MAX: Duration = Duration::from_millis(25);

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
    outbox: VecDeque<(Seat, Body)>,
}

#[derive(Default)]
struct Replica {
    stopwatch: Stopwatch,
    answer_time: Duration,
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
        if self.is_urgent {
            self.send_batch(to, asked);
            return self.outbox.push_back((to, body));
        }
        let Replica { duty, batch, .. } = &mut self.replicas[to];
        match (*duty, body) {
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
        self.send_held(to, asked)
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

    /// Times one replica's answers. `asked` is how far the leader itself has got.
    pub fn observe_replica(&mut self, now: Time, seat: Seat, asked: Progress, reached: Progress) {
        self.send_if_forced(seat, asked);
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
            self.wake_all(asked);
        }
        hedges
    }

    /// A proof is late.
    pub fn hedge(&mut self, asked: Progress) {
        let last = self.hedged_after.replace(self.answers);
        if last.is_some_and(|last| (1..=FREQUENT).contains(&(self.answers - last))) {
            self.wary_until = self.answers + WARINESS;
        }
        self.wake_all(asked);
    }

    /// Nobody rests until the majority has answered again.
    fn wake_all(&mut self, asked: Progress) {
        (0..self.replicas.len()).for_each(|seat| self.wake(seat, asked));
    }

    /// How long a majority takes to answer. One stall does not count.
    pub fn round_trip(&self) -> Option<Duration> {
        self.majority_times.into_iter().flatten().min()
    }

    /// None while nobody rests, or nothing is awaited.
    pub fn hedge_at(&self) -> Option<Time> {
        let anybody_rests = self.replicas.iter().any(|replica| replica.duty == Duty::Rest);
        self.majority.started_at.filter(|_| anybody_rests).map(|at| at + self.hedge_delay())
    }

    fn hedge_delay(&self) -> Duration {
        self.hedge.delay().min(HEDGE_DELAY_MAX)
    }

    fn rest_the_slowest(&mut self, now: Time, asked: Progress) {
        let seats = self.replicas.len();
        let mut slowest_first = Vec::from_iter(0..seats);
        slowest_first.sort_by_key(|&seat| Reverse(self.slowness(now, seat)));
        let spare = self.spare.saturating_sub(usize::from(self.answers < self.wary_until));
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
                self.replicas[seat].duty = duty;
                self.send_batch(seat, asked);
            }
        }
    }

    /// A replica that is late at this moment is slower than any average shows.
    fn slowness(&self, now: Time, seat: Seat) -> impl Ord + use<> {
        let Replica { stopwatch, answer_time, duty, .. } = &self.replicas[seat];
        let waited = stopwatch.started_at.map(|at| now.since(at));
        let handicap = if *duty == Duty::Rest { *answer_time / HYSTERESIS } else { Duration::ZERO };
        (waited.filter(|&waited| waited >= self.hedge_delay()), *answer_time + handicap, seat)
    }

    fn wake(&mut self, seat: Seat, asked: Progress) {
        self.send_held(seat, asked);
        self.replicas[seat].duty = Duty::ProofsAndForces;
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
