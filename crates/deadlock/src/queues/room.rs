//! How many queues and claims a host keeps, and whose waits give way when there are too many.
//!
//! The limits are those of a server, of its user and of the host. But it is the servers' callers who make the waits,
//! so the caller who has most gives way, and not whoever comes next.

use std::collections::{BTreeMap, BinaryHeap};

use amalgam_wire::{
    Share, Shares, Time, TxnId,
    deadlock::{Claim, QueueId},
};

use super::{ClaimId, ENTRIES_MAX, FRONT, Place, QueueCopy, Queues, place_of, size_of_queue};

/// Claims leave room for new queues, since only a queue's first claim tells for whom it is opened.
const OPENING_RESERVE: usize = 1024;

/// Numbers of queues and claims.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Entries {
    /// Those of one server.
    pub of_server: usize,
    /// Those of all the servers of its local user.
    pub of_user: usize,
}

/// The queues to which one limit applies.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Scope {
    Server(u64),
    User(u32),
    Host,
}

#[derive(Default)]
pub(super) struct Room {
    total: usize,
    pub users_by_reporter: BTreeMap<u64, u32>,
    /// The user of each reporter that has any entries, and their number.
    servers: BTreeMap<u64, (u32, usize)>,
    users: BTreeMap<u32, usize>,
    /// The limits of whoever reports now.
    allowed: Option<Entries>,
    shares: BTreeMap<Scope, Shares>,
}

impl Room {
    pub fn total(&self) -> usize {
        self.total
    }

    fn user(&self, reporter: u64) -> u32 {
        self.users_by_reporter.get(&reporter).copied().unwrap_or_default()
    }

    pub fn resize(&mut self, id: QueueId, before: usize, after: usize) {
        let user = self.user(id.reporter);
        let (user, of_server) = self.servers.entry(id.reporter).or_insert((user, 0));
        for entries in [&mut self.total, self.users.entry(*user).or_default(), &mut *of_server] {
            *entries = *entries + after - before;
        }
        if *of_server == 0 {
            self.servers.remove(&id.reporter);
        }
    }

    pub fn forget_old_counts(&mut self, now: Time) {
        self.shares.retain(|_, shares| shares.is_fresh(now));
    }
}

impl Queues {
    pub fn note_user(&mut self, reporter: u64, user: u32) {
        self.room.users_by_reporter.insert(reporter, user);
    }

    pub fn allow(&mut self, most: Entries) {
        self.room.allowed = Some(most);
    }

    pub fn entries_of(&self, reporter: u64) -> Entries {
        Entries {
            of_server: self.room.servers.get(&reporter).map_or(0, |it| it.1),
            of_user: self.room.users.get(&self.room.user(reporter)).copied().unwrap_or(0),
        }
    }

    /// Whether a claim fits, once the waits that must give way to it have been added to `turned_away`.
    pub(super) fn make_room(
        &mut self,
        now: Time,
        id: QueueId,
        claim: Claim,
        user_of: &impl Fn(TxnId) -> u32,
        turned_away: &mut Vec<(TxnId, u64)>,
    ) -> bool {
        while let Some(copy) = self.copies.get(&id) {
            let growth = copy.growth_by(claim);
            let Some(scope) = self.full_scope(id.reporter, growth) else { return true };
            // Holders are reported before their waiter is known, so their users answer for them.
            let amount = if copy.is_idle() { copy.size() + growth } else { growth };
            let newcomer = Share { txn: claim.txn, user: user_of(claim.txn), amount };
            let counted = self.room.shares.remove(&scope);
            let mut shares = counted.unwrap_or_else(|| self.count_shares(now, scope, user_of));
            let loser = shares.displace(newcomer);
            if loser.is_some() {
                shares.add(Share { amount: growth, ..newcomer });
            }
            self.room.shares.insert(scope, shares);
            let Some(loser) = loser else { break };
            turned_away.extend(self.drop_waits(loser, scope).map(|reporter| (loser, reporter)));
        }
        false
    }

    fn full_scope(&self, reporter: u64, growth: usize) -> Option<Scope> {
        let exceeds = |used: usize, limit: usize| growth > 0 && used + growth > limit;
        let used = self.entries_of(reporter);
        match self.room.allowed {
            Some(most) if exceeds(used.of_server, most.of_server) => Some(Scope::Server(reporter)),
            Some(most) if exceeds(used.of_user, most.of_user) => {
                Some(Scope::User(self.room.user(reporter)))
            }
            _ => exceeds(self.room.total, ENTRIES_MAX - OPENING_RESERVE).then_some(Scope::Host),
        }
    }

    fn is_within(&self, scope: Scope, wait: ClaimId) -> bool {
        match scope {
            Scope::Server(reporter) => wait.queue.reporter == reporter,
            Scope::User(user) => self.room.user(wait.queue.reporter) == user,
            Scope::Host => true,
        }
    }

    fn count_shares(&self, now: Time, scope: Scope, user_of: impl Fn(TxnId) -> u32) -> Shares {
        let waits = self.waits.iter().filter(|&&(_, wait)| self.is_within(scope, wait));
        Shares::count(
            now,
            waits.map(|&(txn, wait)| {
                let amount = self.copies[&wait.queue].size_per_wait();
                Share { txn, user: user_of(txn), amount }
            }),
        )
    }

    /// Gives the reporter of one of them, if the transaction still had any.
    fn drop_waits(&mut self, txn: TxnId, scope: Scope) -> Option<u64> {
        let waits = self.waits_from(txn, QueueId::default());
        let waits = Vec::from_iter(waits.filter(|&wait| self.is_within(scope, wait)));
        for &ClaimId { queue, place: (.., id) } in &waits {
            if self.remove(queue, id) && self.copies[&queue].is_idle() {
                self.close(queue);
            }
        }
        waits.first().map(|wait| wait.queue.reporter)
    }

    /// Drops waits until it shows no more entries than this, and returns their transactions. Each is at the
    /// fullest server of the user that then has the most, so that nobody can have the callers of another turned away.
    /// There it is the newest of the caller whose waits take most room.
    pub fn shrink_to(&mut self, entries_max: usize, user_of: impl Fn(TxnId) -> u32) -> Vec<TxnId> {
        if self.room.total <= entries_max {
            return Vec::new();
        }
        let mut servers = BTreeMap::<u64, (usize, BinaryHeap<_>)>::new();
        for (id, copy) in &self.copies {
            servers.entry(id.reporter).or_default().0 += copy.shown_size();
        }
        let mut waits = Vec::from_iter(self.waits.iter().copied());
        waits.sort_by_cached_key(|(_, wait)| self.copies[&wait.queue].places[&wait.place.2].1);
        let mut callers = BTreeMap::<_, usize>::new();
        for (txn, wait) in waits {
            let so_far = callers.entry((wait.queue.reporter, txn.birth, user_of(txn))).or_default();
            *so_far += self.copies[&wait.queue].size_per_wait();
            servers.entry(wait.queue.reporter).or_default().1.push((*so_far, txn, wait));
        }
        let mut users = BTreeMap::<u32, (usize, BinaryHeap<_>)>::new();
        for (&reporter, &(size, _)) in &servers {
            let (of_user, fullest) = users.entry(self.room.user(reporter)).or_default();
            *of_user += size;
            fullest.push((size, reporter));
        }
        let mut fullest = BinaryHeap::from_iter(users.iter().map(|(&user, it)| (it.0, user)));
        let (mut shown, mut turned_away) = (fullest.iter().map(|it| it.0).sum::<usize>(), vec![]);
        while shown > entries_max
            && let Some((of_user, user)) = fullest.pop()
            && let Some((_, own_servers)) = users.get_mut(&user)
            && let Some((size, reporter)) = own_servers.pop()
            && let Some((_, txn, ClaimId { queue, place: (.., id) })) =
                servers.get_mut(&reporter).and_then(|(_, waits)| waits.pop())
        {
            let before = self.copies[&queue].shown_size();
            self.remove(queue, id);
            let freed = before - self.copies[&queue].shown_size();
            shown -= freed;
            own_servers.push((size - freed, reporter));
            fullest.push((of_user - freed, user));
            turned_away.push(txn);
        }
        turned_away
    }
}

impl QueueCopy {
    fn growth_by(&self, claim: Claim) -> usize {
        let old = self.places.get(&claim.id).map(|&(place, _)| place);
        let holds = |place: Option<Place>| usize::from(place.is_some_and(|it| it < FRONT));
        let holders = self.holders + holds(Some(place_of(claim))) - holds(old);
        let claims = self.claims.len() + usize::from(old.is_none());
        size_of_queue(self.pool, claims, holders).saturating_sub(self.size())
    }

    /// The holders are kept only for the waiters' sake.
    fn size_per_wait(&self) -> usize {
        self.size() / (self.claims.len() - self.holders)
    }
}
