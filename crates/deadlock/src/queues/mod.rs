//! This host's copy of the queues that its servers have reported.
//!
//! Servers choose all the numbers in a report. So nothing here is kept in a hash table, in which they could collide.

mod inspect;
mod long_waits;
mod room;

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Range},
    time::Duration,
};

use amalgam_wire::{
    Delays, HostId, KEY_BYTES_MAX, Time, TxnId,
    deadlock::{Claim, Edge, Open, Queue, QueueId, Report, Seek, Sighting, Standing, change::Kind},
};
use bytes::Bytes;

pub use self::room::Entries;
use self::room::Room;

/// Queues and claims together. A queue of this length still fits in a frame.
const ENTRIES_MAX: usize = 1 << 17;

/// How far from each end of a range of claims another is sought, to stand in for one that has ended.
const STAND_IN_LOOKS: usize = 32;

/// How much of a queue a quick search is shown.
const EXCERPT_HOLDERS_MAX: usize = 32;
const EXCERPT_AHEAD_MAX: usize = 6;
/// A part of a pool's holders would make it look stuck, so a larger pool is left to the sweeps.
const EXCERPT_POOL_HOLDERS_MAX: usize = 96;
/// How many of one transaction's waits it is shown. It gets no more once those have so many claims.
const SIGHTING_WAITS_MAX: usize = 32;
const SIGHTING_CLAIMS_MAX: usize = 128;

type Place = (Standing, u64, u64);

fn place_of(claim: Claim) -> Place {
    (claim.standing(), claim.turn(), claim.id)
}

const FRONT: Place = (Standing::Upgrading, 0, 0);

/// Names a reported claim, for as long as its standing lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ClaimId {
    queue: QueueId,
    place: Place,
}

pub(super) struct Queues {
    host: HostId,
    copies: BTreeMap<QueueId, QueueCopy>,
    waits: BTreeSet<(TxnId, ClaimId)>,
    room: Room,
    long_waits: Delays,
}

/// What came of a report.
#[derive(Default)]
pub(super) struct Applied {
    /// The claims that have begun to wait, or that have waited and now hold.
    pub moved: Vec<ClaimId>,
    /// Those with a wait for which there is no room. It could hide a cycle, so it must not go on.
    /// Each is given with the reporter of that wait.
    pub turned_away: Vec<(TxnId, u64)>,
}

struct QueueCopy {
    server: String,
    key: Bytes,
    pool: bool,
    claims: BTreeMap<Place, Claim>,
    /// Of each claim, and since when it has had it.
    places: BTreeMap<u64, (Place, Time)>,
    holders: usize,
    opened: Time,
    /// When a wait was last granted.
    moved: Time,
    former_holder: Option<long_waits::FormerHolder>,
}

impl Queues {
    pub fn new(host: HostId) -> Self {
        let (copies, waits, room, long_waits) = Default::default();
        Self { host, copies, waits, room, long_waits }
    }

    /// `age_of` knows the transactions that have called this server, and no others can wait there.
    pub fn apply(
        &mut self,
        now: Time,
        reporter: u64,
        server: &str,
        Report { table, changes }: Report,
        age_of: impl Fn(&Claim) -> Option<u64>,
        user_of: impl Fn(TxnId) -> u32,
    ) -> Applied {
        let mut applied = Applied::default();
        self.room.forget_old_counts(now);
        for change in changes {
            let id = QueueId { host: self.host, reporter, table, queue: change.queue };
            self.note_ends(now, id, change.kind.as_ref());
            match change.kind {
                Some(Kind::Open(open)) => self.open(now, id, server, open),
                Some(Kind::Put(mut claim)) => {
                    if place_of(claim) >= FRONT {
                        let Some(age) = age_of(&claim) else {
                            self.remove(id, claim.id);
                            continue;
                        };
                        claim.age = age;
                    }
                    if self.make_room(now, id, claim, &user_of, &mut applied.turned_away) {
                        applied.moved.extend(self.put(now, id, claim));
                    } else {
                        let waiters = self.turn_away(id, claim).into_iter();
                        applied.turned_away.extend(waiters.map(|txn| (txn, reporter)));
                    }
                }
                Some(Kind::Remove(claim)) => _ = self.remove(id, claim),
                Some(Kind::Close(_)) => self.close(id),
                None => {}
            }
        }
        applied
    }

    pub fn forget(&mut self, reporter: u64) {
        for id in self.reported_by(reporter).collect::<Vec<_>>() {
            self.close(id);
        }
        self.room.users_by_reporter.remove(&reporter);
    }

    /// Drops the waits whose transactions no longer have a part at their reporters.
    pub fn retain_waits(&mut self, has_joined: impl Fn(TxnId, u64) -> bool) {
        let left = self.waits.iter().filter(|(txn, wait)| !has_joined(*txn, wait.queue.reporter));
        for ClaimId { queue, place: (.., id) } in Vec::from_iter(left.map(|&(_, wait)| wait)) {
            self.remove(queue, id);
        }
    }

    fn reported_by(&self, reporter: u64) -> impl Iterator<Item = QueueId> {
        let first = QueueId { host: self.host, reporter, table: 0, queue: 0 };
        self.copies.range(first..).map(|(&id, _)| id).take_while(move |id| id.reporter == reporter)
    }

    /// The edges by which a server can vouch for the wait and for the obstacle of this one, as far as those are still
    /// reported. That is the edge itself, unless one of the two has ended.
    pub fn proofs_of(&self, id: QueueId, edge: Edge, may_wait: bool) -> [Option<Edge>; 2] {
        let Some(copy) = self.copies.get(&id) else { return [None; 2] };
        let find = |id, txn| {
            let claim = copy.claims.get(&copy.places.get(&id)?.0);
            claim.filter(|it| it.txn == txn)
        };
        let wait = find(edge.wait, edge.waiter).filter(|&&it| may_wait && place_of(it) >= FRONT);
        let pair = |wait: &Claim, other: &Claim| {
            let stands = copy.pool || (wait.txn != other.txn && wait.conflicts_with(other));
            let (obstacle, blocker) = (other.id, other.txn);
            stands.then_some(Edge { wait: wait.id, waiter: wait.txn, obstacle, blocker })
        };
        match (wait, find(edge.obstacle, edge.blocker)) {
            (Some(_), Some(_)) => [Some(edge); 2],
            (Some(wait), None) => {
                let ahead = copy.claims.range(..if copy.pool { FRONT } else { place_of(*wait) });
                [ends(ahead).find_map(|other| pair(wait, other)), None]
            }
            (None, Some(obstacle)) => {
                let behind = copy.claims.range(place_of(*obstacle).max(FRONT)..);
                [None, ends(behind).find_map(|wait| pair(wait, obstacle))]
            }
            (None, None) => [None; 2],
        }
    }

    pub fn entries(&self) -> usize {
        self.room.total()
    }

    pub fn is_empty(&self) -> bool {
        self.copies.is_empty()
    }

    pub fn contains(&self, id: QueueId) -> bool {
        self.copies.contains_key(&id)
    }

    pub fn has_older_than(&self, now: Time, age: Duration) -> bool {
        self.copies.values().any(|copy| now.since(copy.opened) >= age)
    }

    pub fn all(&self) -> impl Iterator<Item = Queue> {
        let awaited = self.copies.iter().filter(|(_, copy)| !copy.is_idle());
        awaited.map(|(&id, copy)| copy.with_claims(id, copy.claims.values()))
    }

    pub fn holders(&self) -> impl Iterator<Item = TxnId> {
        self.copies.values().flat_map(|copy| copy.claims.range(..FRONT)).map(|(_, claim)| claim.txn)
    }

    /// Whether the lock of a claim has gone to a waiter since then.
    pub fn has_moved(&self, claim: ClaimId, since: Time) -> bool {
        self.copies.get(&claim.queue).is_some_and(|copy| copy.moved > since)
    }

    /// Says where the sighted transaction waits here.
    pub fn add_waits(&self, sighting: &mut Sighting, seek: Seek) {
        let waits = self.waits_from(sighting.txn, QueueId::default());
        let mut claims = 0;
        let excerpts =
            waits.take(SIGHTING_WAITS_MAX).filter_map(|it| self.excerpt(it, seek.origin));
        let fits = |excerpt: &Queue| {
            claims += excerpt.claims.len();
            claims <= SIGHTING_CLAIMS_MAX
        };
        sighting.excerpts = excerpts.take_while(fits).collect();
    }

    /// A transaction's waits in order, beginning with those in this queue.
    fn waits_from(&self, txn: TxnId, queue: QueueId) -> impl Iterator<Item = ClaimId> {
        let later = self.waits.range((txn, ClaimId { queue, place: FRONT })..);
        later.take_while(move |(waiter, _)| *waiter == txn).map(|&(_, wait)| wait)
    }

    pub fn claim(&self, ClaimId { queue, place }: ClaimId) -> Option<&Claim> {
        self.copies.get(&queue)?.claims.get(&place)
    }

    /// A bounded part of what a claim waits for, and last the claim itself. The head of the queue is always among
    /// that, because it is the link from a reader to other readers who hold the lock. So is `origin`, however deep in the
    /// queue, because that closes a cycle.
    pub fn excerpt(
        &self,
        ClaimId { queue, place }: ClaimId,
        origin: Option<TxnId>,
    ) -> Option<Queue> {
        let copy = self.copies.get(&queue).filter(|_| place >= FRONT)?;
        let wait = copy.claims.get(&place)?;
        let holders_max = if copy.pool { EXCERPT_POOL_HOLDERS_MAX } else { EXCERPT_HOLDERS_MAX };
        if copy.pool && copy.holders > holders_max {
            return None;
        }
        let holders = copy.claims.range(..FRONT).take(holders_max);
        let mut ahead = copy.claims.range(FRONT..place);
        let head = ahead.next();
        let nearest = ahead.rev().take(EXCERPT_AHEAD_MAX - 1);
        let nearest = nearest.filter(|(_, claim)| claim.conflicts_with(wait));
        let buried = origin.and_then(|origin| self.waits_from(origin, queue).next());
        let buried = buried.filter(|it| it.queue == queue && it.place < place);
        let claims = holders.chain(head).chain(nearest).map(|(_, claim)| claim);
        Some(
            copy.with_claims(
                queue,
                claims.chain(buried.and_then(|it| self.claim(it))).chain([wait]),
            ),
        )
    }

    /// Returns those whose waits cannot be known without this claim. Without a holder that is the whole
    /// queue, and so also whoever joins it before its server has closed it.
    fn turn_away(&mut self, id: QueueId, claim: Claim) -> Vec<TxnId> {
        let claims = self.copies.get(&id).map(|copy| &copy.claims);
        if place_of(claim) >= FRONT {
            if claims.is_some_and(BTreeMap::is_empty) {
                self.close(id);
            }
            return vec![claim.txn];
        }
        let waits = claims.into_iter().flat_map(|claims| claims.range(FRONT..));
        let waiters = waits.map(|(_, wait)| wait.txn).collect();
        self.close(id);
        waiters
    }

    fn open(&mut self, now: Time, id: QueueId, server: &str, Open { key, pool }: Open) {
        self.close(id);
        if self.entries() >= ENTRIES_MAX {
            return;
        }
        let key = Bytes::copy_from_slice(&key[..key.len().min(KEY_BYTES_MAX)]);
        let (server, (claims, places)) = (server.to_owned(), Default::default());
        let copy = QueueCopy {
            server,
            key,
            pool,
            claims,
            places,
            holders: 0,
            opened: now,
            moved: now,
            former_holder: None,
        };
        self.room.resize(id, 0, copy.size());
        self.copies.insert(id, copy);
    }

    fn close(&mut self, id: QueueId) {
        let Some(copy) = self.copies.remove(&id) else { return };
        self.room.resize(id, copy.size(), 0);
        for (&place, wait) in copy.claims.range(FRONT..) {
            self.waits.remove(&(wait.txn, ClaimId { queue: id, place }));
        }
    }

    fn put(&mut self, now: Time, queue: QueueId, claim: Claim) -> Option<ClaimId> {
        let was_known = self.remove(queue, claim.id);
        let (copy, place) = (self.copies.get_mut(&queue)?, place_of(claim));
        let before = copy.size();
        copy.claims.insert(place, claim);
        copy.places.insert(claim.id, (place, now));
        copy.holders += usize::from(place < FRONT);
        self.room.resize(queue, before, copy.size());
        let id = ClaimId { queue, place };
        if place < FRONT {
            if was_known {
                copy.moved = now;
            }
            return was_known.then_some(id);
        }
        self.waits.insert((claim.txn, id));
        Some(id)
    }

    fn remove(&mut self, queue: QueueId, id: u64) -> bool {
        let Some(copy) = self.copies.get_mut(&queue) else { return false };
        let Some((place, _)) = copy.places.remove(&id) else { return false };
        let before = copy.size();
        let claim = copy.claims.remove(&place).expect("every place has its claim");
        copy.holders -= usize::from(place < FRONT);
        self.room.resize(queue, before, copy.size());
        self.waits.remove(&(claim.txn, ClaimId { queue, place }));
        true
    }
}

/// The first few and the last few.
fn ends(claims: Range<'_, Place, Claim>) -> impl Iterator<Item = &Claim> {
    let last = claims.clone().rev().take(STAND_IN_LOOKS);
    claims.take(STAND_IN_LOOKS).chain(last).map(|(_, claim)| claim)
}

/// How many entries a queue counts as. Each wait at a pool has an edge to every holder, in the graph and in an
/// accusation. So the holders count once for each wait, as they do if each wait is reported as a queue of its own.
fn size_of_queue(pool: bool, claims: usize, holders: usize) -> usize {
    let further_waits = if pool { (claims - holders).saturating_sub(1) } else { 0 };
    1 + claims + holders * further_waits
}

impl QueueCopy {
    fn is_idle(&self) -> bool {
        self.claims.len() == self.holders
    }

    fn size(&self) -> usize {
        size_of_queue(self.pool, self.claims.len(), self.holders)
    }

    /// A queue in which nobody waits is shown to no sweep.
    fn shown_size(&self) -> usize {
        if self.is_idle() { 0 } else { self.size() }
    }

    fn with_claims<'a>(
        &self,
        id: QueueId,
        claims: impl Iterator<Item = &'a Claim> + Clone,
    ) -> Queue {
        let mut copies = Vec::with_capacity(claims.clone().count());
        copies.extend(claims);
        let (server, key) = (self.server.clone(), self.key.clone());
        Queue { id, server, key, pool: self.pool, claims: copies }
    }
}
