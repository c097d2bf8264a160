//! One sweep: gathers on this host all the waits of the hosts that lasting transactions join to it.
//!
//! It asks hosts, not transactions, so its letters and round trips do not grow with the number of
//! waits. Each host first names its *neighbours*: the superiors and callees of its lasting transactions.
//! A cycle leads from a lock up its holder's tree and down to where that one waits, so its hosts are all
//! joined in this way, and by links that its own calls have used.
//!
//! A host with few waits sends them along. One with more is asked for them only once it has answered, so the large
//! answer takes a route that works both ways.
//!
//! A sweep has time for only so many waits. Once the hosts that it has asked have that many, the others are *put off*
//! until all have been counted. Those then share as much room again, and each turns away what exceeds its *ration*.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use amalgam_wire::{
    HostId, Time, TxnId,
    deadlock::{AskNeighbours, AskWaits, Neighbours, Queue, QueueId, Rank, Route, Waits},
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    post::Post,
    routes::{Routes, direct, for_repeat},
    untangling::{STALE_AFTER, Untangling},
};

/// A question is repeated after so long, at least. Where messages have run out, each way takes 20 ms.
const SILENCE_MIN: Duration = Duration::from_millis(50);
/// After so many tries, that doubles.
const PROMPT_TRIES: u32 = 5;
/// When nothing has come for so long, at least, it makes do with what it has.
const QUIET_MIN: Duration = Duration::from_millis(100);
/// After so long it ends. A host that is slower than this is in no sweep but its own.
const HOPE_MIN: Duration = Duration::from_millis(1200);
/// How many informants pass on one repeat of a question.
const DETOURS_MAX: usize = 4;
/// A lull is there to bound the letters, and a few silent hosts cost few. So a repeat waits for all of it only
/// if a crowd is awaited, and for its share otherwise. The last few get all their detours.
const CROWD: u32 = 16;
const FEW: u32 = 4;
/// So many hosts deep, it asks all the others, and does not walk a long ring one host at a time.
const DEPTH_MAX: u32 = 8;
/// It keeps no more queues and claims than this, which take some hundreds of megabytes.
const ENTRIES_MAX: usize = 1 << 22;
/// Twice so many queues and claims take a sweep about a second.
const ROOM: u32 = 1 << 18;

pub(super) struct Sweep {
    id: u64,
    rank: Rank,
    visits: FxHashMap<HostId, Visit>,
    routes: Routes,
    has_asked_all: bool,
    /// Servers choose these ids, and could make them collide in a hash table.
    queues: BTreeMap<QueueId, Arc<Queue>>,
    entries: usize,
    /// For the hosts that are not put off.
    room_left: u32,
    /// For those that are.
    rations_left: u32,
    active: FxHashSet<TxnId>,
    heard_at: Time,
    tick_at: Time,
    last_turn: Time,
    /// Its host has stood still, so the waits that it has counted may be gone, and it turns nobody away for them.
    was_paused: bool,
    /// Waits have come since the graph was last taken.
    has_news: bool,
}

#[derive(Default)]
struct Visit {
    progress: Progress,
    depth: u32,
    /// The hosts that have named it, and so have a link to it. The next to be tried is last.
    informants: VecDeque<HostId>,
    /// An informant has named it for a holder without a branch, and so may have no link to it after all.
    is_stranger: bool,
    tries: u32,
    asked_at: Time,
    /// Those that have come of its latest answer.
    parts: FxHashSet<u32>,
    /// The queues and claims that it has taken room for.
    entries: u32,
    ration: Option<u32>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Progress {
    /// Nobody has named it, so it need not answer.
    #[default]
    Unnamed,
    Named,
    /// It has been named by a host that is itself reached by a detour, and asked by way of that one.
    NamedBeyondCut,
    /// It has so many queues and claims, for which there was no room.
    PutOff(u32),
    /// It was asked for its waits after this many tries. Links keep their order, so the waits were lost
    /// if it answers a later try first.
    Showing(u32),
    Done,
}

impl Visit {
    fn ask_waits(&mut self, now: Time, rank: Rank) -> AskWaits {
        (self.progress, self.asked_at) = (Progress::Showing(self.tries), now);
        self.parts.clear();
        AskWaits { rank, tries: self.tries, entries_max: self.ration }
    }

    /// Losses and cuts take only a few tries. A host that stays silent is dead or far behind, and so may the network be.
    fn backoff(&self) -> u32 {
        1 << self.tries.saturating_sub(PROMPT_TRIES).min(3)
    }

    fn is_put_off(&self) -> bool {
        matches!(self.progress, Progress::PutOff(_))
    }

    fn is_awaited(&self) -> bool {
        !matches!(self.progress, Progress::Unnamed | Progress::Done)
    }
}

impl Sweep {
    pub fn begin(now: Time, id: u64, rank: Rank, post: &mut Post) -> Self {
        let (visits, routes, has_asked_all, queues, entries, active, has_news) = Default::default();
        let (heard_at, tick_at) = (now, now + SILENCE_MIN);
        let mut sweep = Self {
            id,
            rank,
            visits,
            routes,
            has_asked_all,
            queues,
            entries,
            room_left: ROOM,
            rations_left: ROOM,
            active,
            heard_at,
            tick_at,
            last_turn: now,
            was_paused: false,
            has_news,
        };
        sweep.name(now, post.host(), post.host(), 0, post);
        sweep
    }

    pub fn id(&self) -> u64 {
        self.id
    }

    pub fn rank(&self) -> Rank {
        self.rank
    }

    pub fn routes(&self) -> &Routes {
        &self.routes
    }

    pub fn wake_at(&self) -> Time {
        self.tick_at
    }

    pub fn handle_neighbours(&mut self, now: Time, by: Route, it: Neighbours, post: &mut Post) {
        self.note_turn(now);
        let host = by.host;
        let Some(visit) = self.visits.get_mut(&host) else { return };
        match visit.progress {
            Progress::Done | Progress::PutOff(_) => return,
            Progress::Showing(tries) if it.tries <= tries => return,
            Progress::Showing(_) => {}
            _ => self.heard_at = now,
        }
        let room = self.room_left + visit.entries;
        if !it.has_waits {
            visit.progress = Progress::Done;
        } else if it.is_showing() {
            (visit.progress, visit.asked_at) = (Progress::Showing(it.tries), now);
            self.rations_left = self.rations_left.saturating_sub(it.entries);
        } else if it.entries > room && (visit.ration.is_none() || self.was_paused) {
            visit.progress = Progress::PutOff(it.entries);
        } else {
            visit.entries = it.entries.min(room);
            self.room_left = room - visit.entries;
            post.send(by.clone(), self.id, visit.ask_waits(now, self.rank));
        }
        let depth = visit.depth + 1;
        self.routes.note(by);
        for neighbour in it.hosts.into_iter().filter(|&it| it < post.hosts).collect::<Vec<_>>() {
            self.name(now, neighbour, host, depth, post);
        }
        for stranger in it.strangers {
            self.visits.entry(stranger).and_modify(|visit| visit.is_stranger = true);
        }
        if depth > DEPTH_MAX && !std::mem::replace(&mut self.has_asked_all, true) {
            for host in 0..post.hosts {
                if !self.visits.contains_key(&host) {
                    self.ask(now, host, 0, post);
                }
            }
        }
    }

    pub fn handle_waits(&mut self, now: Time, from: HostId, waits: Waits) {
        let Some(visit) = self.visits.get_mut(&from) else { return };
        visit.asked_at = now;
        if visit.progress == Progress::Showing(waits.tries)
            && visit.parts.insert(waits.part)
            && visit.parts.len() >= waits.parts as usize
        {
            visit.progress = Progress::Done;
        }
        self.entries += waits.queues.iter().map(|queue| 1 + queue.claims.len()).sum::<usize>();
        let queues = waits.queues.into_iter().filter(|_| self.entries <= ENTRIES_MAX);
        self.queues.extend(queues.map(|queue| (queue.id, Arc::new(queue))));
        self.active.extend(waits.active.into_iter().map(|it| it.txn));
        (self.heard_at, self.has_news) = (now, true);
    }

    /// Repeats the questions that have been out for long.
    pub fn handle_time(&mut self, now: Time, post: &mut Post) {
        self.note_turn(now);
        self.ration(now, post);
        if now < self.tick_at {
            return;
        }
        self.tick_at = now + SILENCE_MIN / 2;
        // That is sooner than a confirmation repeats. A repeat is one small letter, and every cycle waits for it.
        let is_asked = |it: &Visit| it.is_awaited() && !it.is_put_off();
        let awaited = self.visits.values().filter(|it| is_asked(it)).count() as u32;
        let lull = post.lull * awaited.min(CROWD) / CROWD;
        let silence = (2 * post.round_trip.usual()).max(SILENCE_MIN).max(lull);
        let detours_max = if post.lull.is_zero() || awaited <= FEW { DETOURS_MAX } else { 1 };
        let is_overdue = |it: &Visit| {
            is_asked(it) && now.since(it.asked_at) >= silence.max(SILENCE_MIN * it.backoff())
        };
        let overdue = self.visits.iter().filter(|(_, visit)| is_overdue(visit));
        for (host, tries) in overdue.map(|(&host, it)| (host, it.tries)).collect::<Vec<_>>() {
            self.ask(now, host, detours_max.min(tries as usize), post);
            if self.visits[&host].is_stranger {
                self.ask_through_others(host, post);
            }
        }
    }

    /// Every host that was named has answered.
    pub fn is_complete(&self) -> bool {
        !self.visits.values().any(Visit::is_awaited)
    }

    /// Only silent hosts are left, but they may yet answer.
    pub fn is_stalled(&self, now: Time, post: &Post) -> bool {
        now.since(self.heard_at) >= post.round_trip.first_silence().max(QUIET_MIN)
    }

    pub fn is_hopeless(&self, now: Time, post: &Post) -> bool {
        now.since(self.heard_at) >= (2 * post.round_trip.first_silence()).max(HOPE_MIN)
    }

    /// The hosts that have shown all their waits.
    pub fn shown(&self) -> impl Iterator<Item = HostId> {
        let shown = self.visits.iter().filter(|(_, it)| !it.is_awaited() && !it.parts.is_empty());
        shown.map(|(&host, _)| host)
    }

    /// What it has gathered, if that has changed.
    pub fn take_graph(&mut self) -> Option<Untangling> {
        std::mem::take(&mut self.has_news).then(|| {
            let queues = self.queues.values().cloned().collect();
            Untangling::new(queues, self.active.clone(), self.last_turn, self.was_paused)
        })
    }

    /// It ticks many times a second, so a long gap was a pause.
    fn note_turn(&mut self, now: Time) {
        self.was_paused |= now.since(std::mem::replace(&mut self.last_turn, now)) >= STALE_AFTER;
    }

    /// Asks those that were put off, once nobody else is expected. Only the hosts with the most waits lose any.
    fn ration(&mut self, now: Time, post: &mut Post) {
        if self.was_paused {
            // They are left to the next sweep, which counts afresh.
            let put_off = self.visits.values_mut().filter(|it| it.is_put_off());
            return put_off.for_each(|it| it.progress = Progress::Done);
        }
        let need = |(&host, visit): (&HostId, &Visit)| match visit.progress {
            Progress::PutOff(entries) => Some((entries, host)),
            _ => None,
        };
        let mut needs: Vec<_> = self.visits.iter().filter_map(need).collect();
        let is_expected = |it: &Visit| it.is_awaited() && !it.is_put_off();
        let stragglers = || self.visits.values().filter(|it| is_expected(it)).count() as u32;
        if needs.is_empty() || (stragglers() > 0 && !self.is_stalled(now, post)) {
            return;
        }
        needs.sort_unstable();
        // Every host may show an even share, so that much is kept for each straggler.
        let (even_share, stragglers) = (ROOM / post.hosts, stragglers());
        self.rations_left += std::mem::take(&mut self.room_left);
        for (sharers, &(entries, host)) in (1..=needs.len() as u32).rev().zip(&needs) {
            let room = self.rations_left.saturating_sub(stragglers * even_share);
            let (ration, visit) =
                (even_share.max(room / sharers), self.visits.entry(host).or_default());
            visit.ration = Some(ration);
            self.rations_left = self.rations_left.saturating_sub(entries.min(ration));
            post.send(self.routes.to(host), self.id, visit.ask_waits(now, self.rank));
        }
        self.heard_at = now;
    }

    fn name(&mut self, now: Time, host: HostId, informant: HostId, depth: u32, post: &mut Post) {
        let visit = self.visits.entry(host).or_insert_with(|| Visit { depth, ..Visit::default() });
        if visit.progress == Progress::Done {
            return;
        }
        visit.informants.push_back(informant);
        match (visit.progress, self.routes.is_direct(informant)) {
            (Progress::Unnamed | Progress::Named, false) => {
                visit.progress = Progress::NamedBeyondCut;
                self.ask(now, host, 1, post);
            }
            (Progress::Unnamed, true) => {
                visit.progress = Progress::Named;
                if visit.tries == 0 {
                    self.ask(now, host, 0, post);
                }
            }
            _ => {}
        }
    }

    /// No call says which links lead to a stranger. So each repeat tries another of the hosts that have
    /// answered, and another of all hosts.
    fn ask_through_others(&self, host: HostId, post: &mut Post) {
        let tries = self.visits[&host].tries;
        let turn = (self.id as u32 >> 1) + tries;
        let heard = self.visits.iter().filter(|(_, it)| it.progress == Progress::Done);
        let heard: Vec<_> = heard.map(|(&host, _)| host).collect();
        let known = heard.get(turn as usize % heard.len().max(1)).copied();
        let any = Some(turn % post.hosts).filter(|&it| !post.is_too_dear(it));
        for relay in known.into_iter().chain(any).filter(|&it| it != host) {
            let ways = for_repeat(post.host(), self.routes.to(relay), direct(host));
            if let Some(detour) = ways.last().filter(|_| relay != post.host()) {
                post.send(
                    detour,
                    self.id,
                    AskNeighbours { rank: self.rank, tries, entries_max: None },
                );
            }
        }
    }

    /// Asks a host for its neighbours: directly, and by way of so many of its informants.
    fn ask(&mut self, now: Time, host: HostId, detours: usize, post: &mut Post) {
        let visit = self.visits.entry(host).or_default();
        (visit.tries, visit.asked_at) = (visit.tries + 1, now);
        let is_too_dear = post.is_too_dear(host);
        let detours = detours.max(is_too_dear.into()).min(visit.informants.len());
        visit.informants.rotate_right(detours);
        let mut routes = vec![direct(host)];
        for &informant in visit.informants.range(..detours).filter(|&&it| it != post.host()) {
            let ways = for_repeat(post.host(), self.routes.to(informant), direct(host));
            routes.extend(ways.filter(|route| !route.via.is_empty()));
        }
        if is_too_dear && routes.len() > 1 {
            routes.remove(0);
        }
        // A slow host would otherwise send its waits once for every repeat.
        let entries_max = (visit.tries == 1).then_some(ROOM / post.hosts);
        let ask = AskNeighbours { rank: self.rank, tries: visit.tries, entries_max };
        post.send_by(routes, self.id, ask.into());
    }
}
