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
//! Two sweeps of one large knot would each abort their own victims, where either's are enough.
//! So one that needs long to choose says so, and the others wait for it, though not for long, and not if it is far slower.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use amalgam_wire::{
    HostId, Time, TxnId,
    deadlock::{Active, AskNeighbours, AskWaits, Choosing, Neighbours, Rank, Route, Waits},
};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::{
    Sink, Transactions,
    confirmation::Source,
    confirmations::{Confirmations, TURN_PAUSE},
    post::{PART_ENTRIES, Post},
    queues::Queues,
    routes::{Ways, direct},
    sweep::Sweep,
    untangling::Untangling,
};

/// Sweeps concern only queues and transactions this old, so an ordinary load has none.
const SWEEP_AGE: Duration = Duration::from_millis(100);
const PAUSE: Duration = Duration::from_millis(250);
const DELAY_MAX: Duration = Duration::from_millis(300);

/// While a sweep chooses victims it says so this often, which is well within a pause.
const CHOOSING_INTERVAL: Duration = Duration::from_millis(100);
/// After so long it lets the others begin, since its host may be slower than they, and its waits are stale.
const CHOOSING_TIME_MAX: Duration = Duration::from_secs(1);
/// Nobody waits for a sweep whose turns take so long, since a new one would be done first. With a core they take
/// about 3 ms. A host that is strained itself has more patience.
const TURN_MS_MAX: u32 = 20;
const STRAINED_TURN_MS_MAX: u32 = 100;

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
    untangling: Option<(Untangling, Arc<Ways>)>,
    untangle_at: Time,
    choosing: Option<Chooser>,
    dear_answer: Option<(Time, Neighbours)>,
}

/// The latest sweep that has gathered waits, for as long as it may keep others from beginning.
struct Chooser {
    rank: Rank,
    /// To the hosts whose waits it has.
    routes: Vec<Route>,
    since: Time,
    /// The turns that have left it with work to do, what they have taken, and when the last one was if it did so.
    turns: u32,
    spent: Duration,
    busy_since: Option<Time>,
    /// What it had spent when it last said so.
    told: Duration,
}

impl Chooser {
    /// The time in which it only waits for answers does not count, since other sweeps may do better meanwhile.
    fn note_turn(&mut self, now: Time, is_busy: bool, post: &mut Post) {
        let since = std::mem::replace(&mut self.busy_since, is_busy.then_some(now));
        let Some(since) = since.filter(|&it| it < now) else { return };
        (self.turns, self.spent) = (self.turns + 1, self.spent + now.since(since));
        if self.spent >= self.told + CHOOSING_INTERVAL {
            self.told = self.spent;
            let turn_ms = (self.spent / self.turns).as_millis() as u32;
            post.send_by(self.routes.clone(), 0, Choosing { rank: self.rank, turn_ms }.into());
        }
    }
}

impl Sweeps {
    pub fn new(seed: u64) -> Self {
        let (next, shown, gathering, untangling, untangle_at, choosing, dear_answer) =
            Default::default();
        let random = SmallRng::seed_from_u64(seed);
        Self { random, next, shown, gathering, untangling, untangle_at, choosing, dear_answer }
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
            if rank.confirms() && self.choosing.take_if(|own| rank < own.rank).is_some() {
                self.untangling = None;
            }
            self.make_way(now, rank, post);
        }
    }

    fn make_way(&mut self, now: Time, rank: Rank, post: &Post) {
        self.gathering.take_if(|own| rank.confirms() && rank < own.rank());
        self.put_off(now, rank, post);
    }

    /// A sweep of 0.3.0 is no substitute for its own: a server here that answers nothing could shield a cycle from it.
    fn put_off(&mut self, now: Time, rank: Rank, post: &Post) {
        if self.next.is_some() && rank.confirms() {
            self.plan(now + pause(post), post);
        }
    }

    pub fn neighbours(
        &mut self,
        now: Time,
        AskNeighbours { rank, tries, .. }: AskNeighbours,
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
        let mut has_waits = !queues.is_empty();
        let (mut hosts, mut looks) = (BTreeSet::new(), 0);
        for txn in lasting(now, txns) {
            looks += 1;
            hosts.extend(txns.callees(txn).into_iter().chain(txns.superior(txn)));
            has_waits = has_waits || txns.is_active(txn);
        }
        // A server that reports its own waits may name a holder that has no branch here.
        let births = queues.holders().filter(|&txn| txns.age(txn).is_none()).map(|txn| txn.birth);
        let strangers = births.filter(|&host| hosts.insert(host)).collect();
        let entries = queues.entries() as u32;
        let hosts = hosts.into_iter().collect();
        let answer = Neighbours { tries, hosts, has_waits, entries, strangers, is_showing: None };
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
                self.put_off(now, rank, post);
            }
            let active = lasting(now, txns).filter(|&txn| txns.is_active(txn)).filter_map(|txn| {
                let left_ms = txns.deadline(txn)?.millis_since(now).try_into().unwrap_or(u32::MAX);
                Some(Active { txn, left_ms })
            });
            parts.extend(split(queues, active.collect()));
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
        confirmations: &mut Confirmations,
        post: &mut Post,
        out: &mut impl Sink,
    ) {
        if let Some((_, delay)) = self.next.take_if(|(due, _)| *due <= now) {
            let is_busy =
                self.gathering.is_some() || self.untangling.is_some() || confirmations.is_behind();
            if !is_busy && queues.has_older_than(now, SWEEP_AGE) && !planted!("no-sweep") {
                out.count("sweeps");
                let round = self.shown.map_or(0, |(rank, _)| rank.round.wrapping_add(1));
                // A slow host would otherwise hide its waits from a quick one's sweep for the sake of its own.
                let delay = delay + post.round_trip.usual();
                let (delay_us, host) = (delay.as_micros() as u32, post.host());
                let rank = Rank { round, delay_us, host, confirms: Some(true) };
                self.gathering = Some(Sweep::begin(now, self.random.random(), rank, post));
            }
            if !queues.is_empty() {
                self.plan(now + SWEEP_AGE, post);
            }
        }
        self.gather(now, post);
        if let Some((untangling, ways)) =
            self.untangling.as_mut().filter(|_| self.untangle_at <= now)
        {
            for knot in untangling.advance(now) {
                let (ways, give_up_at) = (ways.clone(), untangling.give_up_at());
                let source = Source { ways, counter: "sweep_accusations", give_up_at };
                confirmations.begin(now, knot, source, out);
            }
            post.turn_away(untangling.take_turned_away(), &ways.onward);
            self.untangling.take_if(|(it, _)| it.is_done());
            self.untangle_at = now + TURN_PAUSE;
        }
    }

    /// At the end of a turn. Tells the other hosts if this one is still busy with their waits.
    pub fn note_backlog(&mut self, now: Time, confirmations: &Confirmations, post: &mut Post) {
        self.choosing.take_if(|it| now.since(it.since) >= CHOOSING_TIME_MAX);
        let is_busy = self.untangling.is_some() || confirmations.is_behind();
        self.choosing.iter_mut().for_each(|it| it.note_turn(now, is_busy, post));
    }

    pub fn wake_at(&self) -> Option<Time> {
        let untangling = self.untangling.as_ref().map(|_| self.untangle_at);
        let gathering = self.gathering.as_ref().map(Sweep::wake_at);
        [self.next.map(|(due, _)| due), gathering, untangling].into_iter().flatten().min()
    }

    fn gather(&mut self, now: Time, post: &mut Post) {
        let Some(sweep) = &mut self.gathering else { return };
        sweep.handle_time(now, post);
        let is_complete = sweep.is_complete();
        if is_complete || (self.untangling.is_none() && sweep.is_stalled(now, post)) {
            if let Some(untangling) = sweep.take_graph() {
                let (rank, onward) = (sweep.rank(), sweep.routes().clone());
                let routes = sweep.shown().map(|host| onward.to(host)).collect();
                let (turns, spent, busy_since, told) = Default::default();
                self.choosing =
                    Some(Chooser { rank, routes, since: now, turns, spent, busy_since, told });
                let ways = Ways { finder: direct(post.host()), onward };
                self.untangling = Some((untangling, ways.into()));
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

fn lasting(now: Time, txns: &impl Transactions) -> impl Iterator<Item = TxnId> {
    txns.arrivals().filter(move |&(_, at)| now.since(at) >= SWEEP_AGE).map(|(txn, _)| txn)
}

fn split(queues: &Queues, active: Vec<Active>) -> Vec<Waits> {
    let of_active = |active: &[Active]| Waits { active: active.to_vec(), ..Waits::default() };
    let mut parts: Vec<_> = active.chunks(PART_ENTRIES).map(of_active).collect();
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
