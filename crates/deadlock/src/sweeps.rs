//! When this host [sweeps](super::sweep), and what it shows to the sweeps of others.
//!
//! Whatever the quick searches miss, in a long queue, for their budget or for lost messages, is found
//! by a sweep. One is enough for all the hosts that it reaches. So a host with old waits sweeps only when
//! nobody has asked for them for a pause, and then a random delay. The work thus moves from host to
//! host, and one that is slow or dies holds up nothing.
//!
//! Sweeps that begin together are of the same *round*, and a host shows nothing to one that is outranked
//! by another which it has just answered. So the first of a round sees every cycle that it touches.
//!
//! Two sweeps of one large knot choose different victims, and each victim refutes accusations of the other
//! sweep. So one that needs long to choose says so, and the others wait for it, though not for long, and not if it is far slower.

use std::{collections::BTreeSet, time::Duration};

use amalgam_wire::{
    HostId, Time, TxnId,
    deadlock::{
        Active, AskNeighbours, AskWaits, Choosing, Neighbours, Nested, Rank, Route, Testimony,
        TurnAway, Waits,
    },
};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::{
    Sink, Transactions, poll::Poll, post::Post, queues::Queues, routes::Routes, sweep::Sweep,
    trees::Trees, untangling::Untangling,
};

/// Sweeps concern only queues and transactions this old, so an ordinary load has none.
const SWEEP_AGE: Duration = Duration::from_millis(100);
const PAUSE: Duration = Duration::from_millis(250);
const DELAY_MAX: Duration = Duration::from_millis(300);

/// A large graph takes turns with the host's other work.
const UNTANGLING_PAUSE: Duration = Duration::from_micros(100);

/// While a sweep chooses victims it says so this often, which is well within a pause.
const CHOOSING_INTERVAL: Duration = Duration::from_millis(100);
/// After so long it lets the others begin, since its host may be slower than they, and its waits are stale.
const CHOOSING_TIME_MAX: Duration = Duration::from_secs(1);
/// Nobody waits for a sweep whose turns take so long, since a new one would be done first. With a core they take
/// about 3 ms. A host that is strained itself has more patience.
const TURN_MS_MAX: u32 = 20;
const STRAINED_TURN_MS_MAX: u32 = 100;

/// A poll lasts as long as a server is silent, and sweeps go on meanwhile.
const POLLS_MAX: usize = 8;

/// A letter has about this many claims or transactions, unless one queue is longer.
const PART_ENTRIES: usize = 1024;

/// A host that is slow to name its neighbours is asked again and again. So an answer that took a look at so many
/// transactions is kept for so long. A cycle that it misses has only just closed.
const DEAR_LOOKS: usize = 1024;
const DEAR_ANSWER_KEPT: Duration = Duration::from_millis(50);

pub(super) struct Sweeps {
    random: SmallRng,
    /// When its next sweep is due, and the delay in that.
    next: Option<(Time, Duration)>,
    /// The best of the latest round that it has shown its waits to, and when.
    shown: Option<(Rank, Time)>,
    gathering: Option<Sweep>,
    untangling: Option<Gathered>,
    untangle_at: Time,
    /// Each with the ways to its hosts.
    polls: Vec<(Poll, Routes, Trees)>,
    dear_answer: Option<(Time, Neighbours)>,
}

/// A sweep that is choosing its victims.
struct Gathered {
    untangling: Untangling,
    rank: Rank,
    routes: Routes,
    trees: Trees,
    /// The hosts whose waits it has.
    hosts: Vec<HostId>,
    since: Time,
    told_at: Time,
    turns: u32,
    /// It follows, if there is a knot.
    poll: Option<Poll>,
    has_accused: bool,
}

impl Gathered {
    fn advance(&mut self, now: Time, post: &mut Post, out: &mut impl Sink) {
        let mut accusations = self.untangling.advance(now);
        self.has_accused |= !accusations.is_empty();
        accusations.iter_mut().for_each(|it| it.links = self.trees.links(&it.steps));
        post.accuse(accusations, &self.routes, "sweep_accusations", out);
        turn_away(self.untangling.take_turned_away(), &self.routes, post);
        if now.since(self.told_at) >= CHOOSING_INTERVAL && now.since(self.since) < CHOOSING_TIME_MAX
        {
            self.told_at = now;
            let turn_ms = now.millis_since(self.since) as u32 / self.turns.max(1);
            for &host in &self.hosts {
                post.send(self.routes.to(host), 0, Choosing { rank: self.rank, turn_ms });
            }
        }
        self.turns += 1;
    }
}

impl Sweeps {
    pub fn new(seed: u64) -> Self {
        let (next, shown, gathering, untangling, untangle_at, dear_answer) = Default::default();
        let random = SmallRng::seed_from_u64(seed);
        Self {
            random,
            next,
            shown,
            gathering,
            untangling,
            untangle_at,
            polls: Vec::new(),
            dear_answer,
        }
    }

    pub fn handle_claim(&mut self, now: Time, post: &Post) {
        if self.next.is_none() {
            self.plan(now + SWEEP_AGE, post);
        }
    }

    /// Another sweep asks. Where answers are slow, all hosts begin one before they are asked for their
    /// waits, and that keeps the answers slow. So during a lull this host leaves the work to the other.
    pub fn make_way_in_a_lull(&mut self, now: Time, rank: Rank, post: &Post) {
        if !post.lull.is_zero() && rank.host != post.host() {
            self.make_way(now, rank, post);
        }
    }

    /// That sweep has this host's waits and those of its neighbours, and so all that one from here would find.
    pub fn handle_choosing(
        &mut self,
        now: Time,
        Choosing { rank, turn_ms }: Choosing,
        post: &Post,
    ) {
        if turn_ms < if post.is_strained { STRAINED_TURN_MS_MAX } else { TURN_MS_MAX } {
            self.untangling.take_if(|own| rank < own.rank);
            self.make_way(now, rank, post);
        }
    }

    fn make_way(&mut self, now: Time, rank: Rank, post: &Post) {
        self.gathering.take_if(|own| rank < own.rank());
        if self.next.is_some() {
            self.plan(now + pause(post), post);
        }
    }

    pub fn neighbours(
        &mut self,
        now: Time,
        AskNeighbours { rank, tries }: AskNeighbours,
        queues: &Queues,
        txns: &impl Transactions,
    ) -> Neighbours {
        if self.is_outranked(now, rank) {
            return Neighbours { tries, ..Neighbours::default() };
        }
        self.dear_answer.take_if(|(since, _)| now.since(*since) >= DEAR_ANSWER_KEPT);
        if let Some((_, answer)) = &self.dear_answer {
            return Neighbours { tries, ..answer.clone() };
        }
        let mut has_waits = !queues.is_empty() || queues.witnesses.doubted_users().next().is_some();
        let (mut hosts, mut looks) = (BTreeSet::new(), 0);
        for txn in lasting(now, txns) {
            looks += 1;
            hosts.extend(txns.callees(txn).into_iter().chain(txns.superior(txn)));
            has_waits = has_waits || txns.is_active(txn) || nested(txn, txns).is_some();
        }
        // A server that reports its own waits may name a holder that has no branch here.
        let births = queues.holders().filter(|&txn| txns.age(txn).is_none()).map(|txn| txn.birth);
        let strangers = births.filter(|&host| hosts.insert(host)).collect();
        let entries = queues.entries() as u32;
        let hosts = hosts.into_iter().collect();
        let answer = Neighbours { tries, hosts, has_waits, entries, strangers };
        self.dear_answer = (looks >= DEAR_LOOKS).then(|| (now, answer.clone()));
        answer
    }

    /// The answer to a sweep that asks for this host's waits, in parts.
    pub fn show(
        &mut self,
        now: Time,
        AskWaits { rank, tries, .. }: AskWaits,
        queues: &Queues,
        txns: &impl Transactions,
        post: &Post,
    ) -> Vec<Waits> {
        let mut parts = vec![Waits::default()];
        if !self.is_outranked(now, rank) {
            // One of an earlier round may be a slow host's, whose accusations will come too late.
            if self.shown.is_none_or(|(best, _)| best.round <= rank.round) {
                self.shown = Some((rank, now));
                if self.next.is_some() {
                    self.plan(now + pause(post), post);
                }
            }
            let active = lasting(now, txns).filter(|&txn| txns.is_active(txn)).filter_map(|txn| {
                let left_ms = txns.deadline(txn)?.millis_since(now).try_into().unwrap_or(u32::MAX);
                Some(Active { txn, left_ms })
            });
            let nested = lasting(now, txns).filter_map(|txn| nested(txn, txns));
            parts[0].doubted_users = queues.witnesses.doubted_users().collect();
            parts.extend(split(queues, active.collect(), nested.collect()));
        }
        let count = parts.len() as u32;
        for (index, part) in (0..).zip(&mut parts) {
            (part.tries, part.part, part.parts) = (tries, index, count);
        }
        parts
    }

    pub fn handle_neighbours(
        &mut self,
        now: Time,
        id: u64,
        by: Route,
        neighbours: Neighbours,
        post: &mut Post,
    ) {
        if let Some(sweep) = self.gathering.as_mut().filter(|sweep| sweep.id() == id) {
            sweep.handle_neighbours(now, by, neighbours, post);
        }
    }

    pub fn handle_waits(&mut self, now: Time, id: u64, from: HostId, waits: Waits) {
        if let Some(sweep) = self.gathering.as_mut().filter(|sweep| sweep.id() == id) {
            sweep.handle_waits(now, from, waits);
        }
    }

    pub fn handle_time(
        &mut self,
        now: Time,
        queues: &Queues,
        post: &mut Post,
        out: &mut impl Sink,
    ) {
        if let Some((_, delay)) = self.next.take_if(|(due, _)| *due <= now) {
            let is_busy = self.gathering.is_some() || self.untangling.is_some();
            if !is_busy && queues.has_older_than(now, SWEEP_AGE) && !planted!("no-sweep") {
                out.count("sweeps");
                let round = self.shown.map_or(0, |(rank, _)| rank.round.wrapping_add(1));
                // A slow host would otherwise hide its waits from a quick one's sweep for the sake of its own.
                let delay = delay + post.round_trip.usual();
                let rank = Rank { round, delay_us: delay.as_micros() as u32, host: post.host() };
                self.gathering = Some(Sweep::begin(now, self.random.random(), rank, post));
            }
            if !queues.is_empty() {
                self.plan(now + SWEEP_AGE, post);
            }
        }
        self.gather(now, post);
        if self.untangle_at <= now && (self.untangling.is_some() || !self.polls.is_empty()) {
            self.untangle(now, post, out);
            self.untangle_at = now + UNTANGLING_PAUSE;
        }
    }

    fn untangle(&mut self, now: Time, post: &mut Post, out: &mut impl Sink) {
        if let Some(gathered) = &mut self.untangling {
            gathered.advance(now, post, out);
        }
        // Where all are short of time, honest servers are doubted for being late, and a poll would make them later.
        if let Some(done) = self.untangling.take_if(|it| it.untangling.is_done())
            && done.has_accused
            && post.lull.is_zero()
            && !post.is_strained
            && self.polls.len() < POLLS_MAX
        {
            self.polls.extend(done.poll.map(|poll| (poll, done.routes, done.trees)));
        }
        for (poll, routes, trees) in &mut self.polls {
            let mut accusations = poll.advance(now, routes, post);
            accusations.iter_mut().for_each(|it| it.links = trees.links(&it.steps));
            post.accuse(accusations, routes, "sweep_accusations", out);
        }
        self.polls.retain(|(poll, ..)| !poll.is_over(now));
    }

    pub fn handle_testimony(&mut self, id: u64, testimony: Testimony) {
        if let Some((poll, ..)) = self.polls.iter_mut().find(|(poll, ..)| poll.id == id) {
            poll.handle_testimony(testimony);
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        let untangling = self.untangling.as_ref().map(|_| self.untangle_at);
        let gathering = self.gathering.as_ref().map(Sweep::wake_at);
        let polls = self.polls.iter().map(|it| it.0.rests_until().unwrap_or_default());
        let polls = polls.min().map(|due| due.max(self.untangle_at));
        [self.next.map(|(due, _)| due), gathering, untangling, polls].into_iter().flatten().min()
    }

    fn gather(&mut self, now: Time, post: &mut Post) {
        let Some(sweep) = &mut self.gathering else { return };
        sweep.handle_time(now, post);
        let is_complete = sweep.is_complete();
        if is_complete || (self.untangling.is_none() && sweep.is_stalled(now, post)) {
            if let Some(untangling) = sweep.take_graph() {
                self.untangling = Some(Gathered {
                    untangling,
                    rank: sweep.rank(),
                    routes: sweep.routes().clone(),
                    trees: sweep.trees().clone(),
                    hosts: sweep.shown().collect(),
                    since: now,
                    told_at: now,
                    turns: 0,
                    poll: sweep.poll(now),
                    has_accused: false,
                });
            }
            self.gathering.take_if(|sweep| is_complete || sweep.is_hopeless(now, post));
        }
    }

    /// Short delays are rare, so that even of all hosts only one or two draw the shortest.
    fn plan(&mut self, earliest: Time, post: &Post) {
        let hosts = f64::from(post.hosts) + 1.0;
        let delay =
            (DELAY_MAX + post.lull).mul_f64(self.random.random_range(1.0..hosts).log(hosts));
        self.next = Some((earliest + delay, delay));
    }

    fn is_outranked(&self, now: Time, rank: Rank) -> bool {
        self.shown.is_some_and(|(best, at)| {
            best.round == rank.round && best < rank && now.since(at) < PAUSE + DELAY_MAX
        })
    }
}

/// During a lull, the sweep that has just asked needs some round trips more.
fn pause(post: &Post) -> Duration {
    PAUSE + (4 * post.round_trip.usual()).min(2 * post.lull)
}

fn turn_away(mut txns: Vec<TxnId>, routes: &Routes, post: &mut Post) {
    txns.sort_unstable_by_key(|txn| txn.birth);
    for txns in txns.chunk_by(|a, b| a.birth == b.birth).flat_map(|it| it.chunks(PART_ENTRIES)) {
        post.send(routes.to(txns[0].birth), 0, TurnAway { txns: txns.to_vec() });
    }
}

fn lasting(now: Time, txns: &impl Transactions) -> impl Iterator<Item = TxnId> {
    txns.arrivals().filter(move |&(_, at)| now.since(at) >= SWEEP_AGE).map(|(txn, _)| txn)
}

fn nested(txn: TxnId, txns: &impl Transactions) -> Option<Nested> {
    txns.superior(txn).filter(|&it| it != txn.birth).map(|superior| Nested { txn, superior })
}

fn split(queues: &Queues, active: Vec<Active>, nested: Vec<Nested>) -> Vec<Waits> {
    let of_active = |active: &[Active]| Waits { active: active.to_vec(), ..Waits::default() };
    let mut parts: Vec<_> = active.chunks(PART_ENTRIES).map(of_active).collect();
    let of_nested = |nested: &[Nested]| Waits { nested: nested.to_vec(), ..Waits::default() };
    parts.extend(nested.chunks(PART_ENTRIES).map(of_nested));
    let mut room = 0;
    for queue in queues.all() {
        if queue.claims.len() >= room {
            parts.push(Waits::default());
            room = PART_ENTRIES;
        }
        room = room.saturating_sub(1 + queue.claims.len());
        parts.last_mut().expect("one has been begun").queues.push(queue);
    }
    parts
}
