//! Judges a run in which a machine was reverted to a snapshot, and so has lived two histories.
//!
//! What an owner was told in either history counts. An id that was open at the snapshot has two *lives*, and so
//! has one that was issued later, since the second history issues it again. The judges take each life for a
//! transaction of its own: the second keeps the id, and the first gets another. Servers know only the id, so
//! which life has committed is settled at the end, from what owners were told and what readers have found.
//!
//! A transaction *meets* the fork if it was born on that machine or has called it. Its handlers may run twice,
//! and only the runs whose replies its owner was shown are part of it.

use std::collections::{BTreeMap, BTreeSet};

use amalgam_wire::{HostId, TxnId};

use super::{AccessId, Attempt, Hearer, Instant, Truth};
use crate::actors::Service;

/// Added to the term of an id, this names its first life: 2.1000003.7 is the first life of 2.3.7.
const FIRST_LIFE: u64 = 1_000_000;

/// Begins with the snapshot.
#[derive(Default)]
pub struct Fork {
    host: HostId,
    /// The last term in which the first history has issued an id. None until the revert.
    last_term: Option<u64>,
    reverted_at: Option<Instant>,
    /// The host's transactions whose end was known at the snapshot.
    ended: BTreeSet<TxnId>,
    /// Transactions that begin later do not meet the fork.
    closed_at: Option<Instant>,
    /// Who first heard that an id with two lives has committed, or has aborted.
    hearers: BTreeMap<(TxnId, bool), Hearer>,
    /// Those of late calls, which no owner is shown. Either history may have made them in vain.
    pub(super) late_accesses: Vec<AccessId>,
    /// The ids that were issued after the snapshot, and that an owner has come to know in the first history.
    disclosed: BTreeSet<TxnId>,
    /// The receipts that owners have been given in either history, as ids.
    receipts: BTreeSet<TxnId>,
    /// Each time that a server heard of a commit, or of an abort after its promise, and which it was.
    pub(super) ends: BTreeMap<(TxnId, HostId, Service), Vec<(Instant, bool)>>,
}

/// Whether a server has heard that a write was aborted. Once it has committed the write, the other life may call
/// it under the same id, and an abort that follows such a call is that life's.
fn is_undone(written_at: Instant, ends: &[(Instant, bool)], alien_calls: &[Instant]) -> bool {
    let mut later = ends.iter().filter(|&&(at, _)| written_at < at);
    let Some(&(kept_at, is_kept)) = later.next() else { return false };
    let is_alien = |until| alien_calls.iter().any(|call| (kept_at..until).contains(call));
    !is_kept || later.any(|&(at, committed)| !committed && !is_alien(at))
}

fn first_life(txn: TxnId) -> TxnId {
    TxnId { term: txn.term + FIRST_LIFE, ..txn }
}

pub(super) fn id_of(life: TxnId) -> TxnId {
    TxnId { term: life.term % FIRST_LIFE, ..life }
}

impl Truth {
    /// A snapshot is taken of this host's machine.
    pub fn fork(&mut self, host: HostId) {
        // Whoever else knows of a commit, its owner has yet to hear of it in both histories.
        let has_ended = |it: &Attempt| {
            it.fate.is_some() && (it.acknowledged.is_some() || it.commit_asked.is_none())
        };
        let born_here = self.attempts.iter_mut().filter(|(txn, _)| txn.birth == host);
        let mut fork = Fork { host, ..Fork::default() };
        for (&txn, attempt) in born_here {
            if has_ended(attempt) {
                fork.ended.insert(txn);
            } else if let Some((committed, hearer)) = attempt.fate.take() {
                fork.hearers.insert((txn, committed), hearer);
            }
        }
        self.fork = Some(fork);
    }

    /// The first history ends, and the machine's owners are again where they were in `snapshot`.
    pub fn revert(&mut self, snapshot: &Self) {
        // Its id cannot be issued again, and its owner knows all that it has done.
        let goes_on = |txn| snapshot.attempts.get(txn).is_some_and(Attempt::is_driven_from_afar);
        let forked = Vec::from_iter(self.attempts.keys().filter(|&&it| self.has_two_lives(it)));
        let last_term = forked.iter().map(|txn| txn.term).max().unwrap_or(0);
        let ids = BTreeSet::from_iter(forked.into_iter().filter(|it| !goes_on(*it)).copied());
        let rename = |txn| if ids.contains(&txn) { first_life(txn) } else { txn };
        let mut disclosed = BTreeSet::new();
        for &txn in &ids {
            let mut first = self.attempts.remove(&txn).expect("it was listed");
            if first.is_disclosed && !snapshot.attempts.get(&txn).is_some_and(|it| it.is_owned) {
                disclosed.insert(txn);
            }
            let mut second = snapshot.attempts.get(&txn).cloned().unwrap_or_else(|| {
                let mut vacant = Attempt::default();
                vacant.released_at = Some(self.now);
                vacant
            });
            (second.hosts, second.fate) = (first.hosts.clone(), None);
            second.may_commit |= second.remote_owner.is_some() && first.may_commit;
            (first.forebear, first.heir) = (first.forebear.map(rename), first.heir.map(rename));
            self.attempts.extend([(first_life(txn), first), (txn, second)]);
        }
        self.handlers.rename(rename);
        let fork = self.fork.as_mut().expect("a snapshot was taken");
        (fork.reverted_at, fork.disclosed) = (Some(self.instant), disclosed);
        fork.last_term = Some(last_term);
        self.redeemed
            .retain(|token, host| *host != fork.host || snapshot.redeemed.contains_key(token));
    }

    /// An owner has had an answer that lets it know its id. No two owners ever know the same one.
    pub fn disclose(&mut self, txn: TxnId) {
        self.attempt(txn).is_disclosed = true;
        let is_known = self.fork.as_ref().is_some_and(|fork| fork.disclosed.contains(&txn))
            && self.attempts[&txn].remote_owner.is_none_or(|it| self.lives_for(txn, it) == [txn]);
        require!(self, !is_known, Answers, "two owners have been shown the id {txn}");
    }

    pub fn note_receipt(&mut self, receipt: TxnId) {
        self.fork.iter_mut().for_each(|fork| _ = fork.receipts.insert(receipt));
    }

    /// Whether the number is a receipt in one history, and in the other an id that no owner could have known.
    pub(super) fn is_only_a_receipt(&self, txn: TxnId) -> bool {
        self.fork.as_ref().is_some_and(|fork| fork.receipts.contains(&txn))
            && self.has_two_lives(txn)
            && self.lives_of(txn).iter().all(|life| !self.attempts[life].is_disclosed)
    }

    pub fn close_fork(&mut self) {
        let instant = self.tick();
        self.fork.as_mut().expect("a snapshot was taken").closed_at = Some(instant);
    }

    pub(super) fn has_two_lives(&self, txn: TxnId) -> bool {
        self.fork.as_ref().is_some_and(|fork| {
            txn.birth == fork.host
                && fork.last_term.is_none_or(|last| txn.term <= last)
                && !fork.ended.contains(&txn)
                && self.began_before_close(txn)
        })
    }

    pub(super) fn began_before_close(&self, txn: TxnId) -> bool {
        let begun = self.attempts.get(&txn).map_or(self.instant, |attempt| attempt.begun);
        self.fork.as_ref().is_some_and(|fork| fork.closed_at.is_none_or(|at| begun < at))
    }

    pub(super) fn meets_fork(&self, txn: TxnId) -> bool {
        let is_near = |fork: &Fork| {
            self.hosts_of(txn).contains(&fork.host) || self.strays_of(txn).contains(&fork.host)
        };
        self.fork.as_ref().is_some_and(is_near) && self.began_before_close(txn)
    }

    /// Whether a host of this path was reverted before `until`. A handler that runs there, or is called from there,
    /// may then be shown stale values or a mix.
    pub(super) fn passes_reverted_machine(
        &self,
        txn: TxnId,
        path: &[HostId],
        until: Instant,
    ) -> bool {
        let is_passed = |fork: &Fork| {
            path.contains(&fork.host) && fork.reverted_at.is_some_and(|at| at < until)
        };
        self.fork.as_ref().is_some_and(is_passed) && self.began_before_close(txn)
    }

    pub(super) fn is_forked(&self, host: HostId) -> bool {
        self.fork.as_ref().is_some_and(|fork| fork.host == host)
    }

    pub(super) fn was_reverted(&self, host: HostId) -> bool {
        self.fork.as_ref().is_some_and(|fork| fork.host == host && fork.reverted_at.is_some())
    }

    pub(super) fn fork_met_by(&mut self, txn: TxnId) -> Option<&mut Fork> {
        let meets_it = self.meets_fork(txn);
        self.fork.as_mut().filter(|_| meets_it)
    }

    /// An owner that gives up, or hears of an abort before it has asked to commit, speaks for its own life only.
    pub(super) fn note_fate_of_either_life(&mut self, txn: TxnId, committed: bool, hearer: Hearer) {
        if hearer != Hearer::Owner || !committed && self.attempts[&txn].commit_asked.is_some() {
            let fork = self.fork.as_mut().expect("the id has two lives");
            fork.hearers.entry((id_of(txn), committed)).or_insert(hearer);
        }
    }

    /// An owner is shown, or has confirmed, nothing that was overwritten and acknowledged before it asked.
    pub(super) fn judge_freshness(&self, txn: TxnId, shown: impl Iterator<Item = AccessId>) {
        let asked_at = self.attempts[&txn].asked_at;
        for access in shown.map(|id| self.cells[id]) {
            let published = self
                .cells
                .publications
                .get(&access.cell)
                .into_iter()
                .flatten()
                .take_while(|(at, _)| *at < asked_at);
            let mut writes = published.map(|&(_, id)| self.cells[id]);
            if let Some(missed) = writes.find(|it| it.version >= access.version) {
                let (by, cell) = (missed.txn, missed.cell);
                require!(
                    self,
                    false,
                    Durability,
                    "the owner of {txn} missed what {by} had committed to {cell:?}"
                );
            }
        }
    }

    /// Once all its calls have returned, an owner has been shown no write under its id but those of these calls.
    pub(super) fn judge_own_writes(&self, txn: TxnId) {
        if !self.meets_fork(txn) {
            return;
        }
        let shown = &self.attempts[&txn].shown;
        for write in shown.iter().filter_map(|&id| self.cells[id].saw) {
            let is_alien = self.cells[write].txn == txn && !shown.contains(&write);
            require!(self, !is_alien, Views, "{txn} was shown a write of its other history");
        }
    }

    /// Decides which lives have committed, so that the other judges need know nothing of the fork.
    pub(super) fn settle_lives(&mut self) {
        let Some(fork) = &self.fork else { return };
        let (late_accesses, lasting) = (fork.late_accesses.clone(), self.lasting_writes());
        let ids =
            Vec::from_iter(self.attempts.keys().copied().filter(|&it| self.has_two_lives(it)));
        ids.iter().for_each(|&txn| self.settle_lives_of(txn, &lasting));
        for id in late_accesses.into_iter().filter(|id| lasting.contains(id)) {
            let lives = self.lives_of(self.cells[id].txn);
            if let Some(&life) = lives.iter().rfind(|life| self.attempts[life].is_committed()) {
                self.attempt(life).accesses.push(id);
            }
        }
        // An access that both lives have claimed goes with the one that has committed.
        let mut lives = Vec::from_iter(ids.iter().flat_map(|&txn| self.lives_of(txn)));
        lives.sort_by_key(|life| (self.attempts[life].is_committed(), life.term));
        for life in lives {
            let attempt = &self.attempts[&life];
            attempt.accesses.iter().for_each(|&id| self.cells.accesses[id as usize].txn = life);
            if let Some(forebear) = attempt.forebear.filter(|_| attempt.is_committed()) {
                self.attempt(forebear).heir = Some(life);
            }
        }
        self.judge_undone();
    }

    pub(super) fn lives_of(&self, txn: TxnId) -> Vec<TxnId> {
        [first_life(txn), txn].into_iter().filter(|life| self.attempts.contains_key(life)).collect()
    }

    pub(super) fn other_life(&self, life: TxnId) -> Option<TxnId> {
        let other = if life == id_of(life) { first_life(life) } else { id_of(life) };
        self.attempts.contains_key(&other).then_some(other)
    }

    /// The writes that another transaction has found, and those that they had replaced.
    fn lasting_writes(&self) -> BTreeSet<AccessId> {
        let mut lasting = BTreeSet::new();
        for (id, access) in self.cells.accesses.iter().enumerate().rev() {
            let id = id as AccessId;
            let is_final = !self.early.takings.contains(&id) || self.is_acknowledged(id);
            let has_lasted = |&saw: &AccessId| {
                self.cells[saw].txn != access.txn && is_final || lasting.contains(&id)
            };
            lasting.extend(access.saw.filter(has_lasted));
        }
        lasting
    }

    /// Whether an owner that was shown the access has heard of a commit.
    fn is_acknowledged(&self, id: AccessId) -> bool {
        let mut lives = self.lives_of(self.cells[id].txn).into_iter().map(|it| &self.attempts[&it]);
        lives.any(|it| it.acknowledged.is_some() && it.accesses.contains(&id))
    }

    fn writes_of(&self, life: TxnId) -> BTreeSet<AccessId> {
        self.attempts[&life].accesses.iter().copied().filter(|&id| self.cells[id].wrote).collect()
    }

    fn settle_lives_of(&mut self, txn: TxnId, lasting: &BTreeSet<AccessId>) {
        let hearers = &self.fork.as_ref().expect("the id has two lives").hearers;
        let [denier, witness] = [false, true].map(|it| hearers.get(&(txn, it)).copied());
        let mut asked = self.lives_of(txn);
        asked.retain(|life| self.attempts[life].commit_asked.is_some());
        let mut committed = asked.clone();
        committed.retain(|life| self.attempts[life].acknowledged.is_some());
        if let Some(witness) = witness {
            require!(self, !asked.is_empty(), Atomicity, "{txn} committed unasked for {witness:?}");
            let unheard = self.committed_unheard(&asked, &committed, lasting);
            committed.extend(unheard);
        }

        let writes = BTreeSet::from_iter(
            committed.iter().map(|&it| self.writes_of(it)).filter(|it| !it.is_empty()),
        );
        require!(
            self,
            writes.len() < 2,
            Atomicity,
            "{txn} committed in both histories, with different writes"
        );
        if let Some(denier) = denier.filter(|_| !writes.is_empty()) {
            require!(
                self,
                false,
                Atomicity,
                "{txn} committed its writes, but aborted for {denier:?}"
            );
        }
        for &life in &committed {
            let owner = self.attempts[&life].remote_owner;
            let mut own = owner.into_iter().flat_map(|owner| self.lives_for(txn, owner));
            let is_lost = own.any(|it| self.attempts[&it].is_written_off) && !writes.is_empty();
            require!(
                self,
                !is_lost,
                Atomicity,
                "{txn} committed, but aborted for its remote owner"
            );
            self.attempt(life).fate = Some((true, Hearer::Owner));
        }
        if let [first, second] = asked[..]
            && !committed.is_empty()
            && self.attempts[&first].begun == self.attempts[&second].begun
            && self.accesses_of(first) == self.accesses_of(second)
        {
            self.merge_lives(first, second);
        }
    }

    fn accesses_of(&self, life: TxnId) -> BTreeSet<AccessId> {
        self.attempts[&life].accesses.iter().copied().collect()
    }

    /// Somebody has heard that the id committed. This is the life that did, unless its owner heard so too.
    fn committed_unheard(
        &self,
        asked: &[TxnId],
        told: &[TxnId],
        lasting: &BTreeSet<AccessId>,
    ) -> Option<TxnId> {
        let found = |life: &TxnId| self.writes_of(*life).intersection(lasting).count();
        let best = *asked.iter().max_by_key(|life| (found(life), told.contains(life)))?;
        // If nothing of either was found although it must last, the audit is to say that it is lost.
        let must_last = |life: &TxnId| {
            self.writes_of(*life).iter().any(|&id| self.cells[id].cell.store.life == 0)
        };
        let is_plain = found(&best) > 0
            || told.is_empty() && (asked.len() == 1 || asked.iter().all(must_last));
        (is_plain && !told.contains(&best)).then_some(best)
    }

    /// Both lives did the same work, so they are one transaction whose owner may have been told twice.
    fn merge_lives(&mut self, first: TxnId, second: TxnId) {
        let earlier = std::mem::take(self.attempt(first));
        let merged = self.attempt(second);
        merged.fate = Some((true, Hearer::Owner));
        merged.commit_asked = earlier.commit_asked;
        merged.acknowledged = earlier.acknowledged.or(merged.acknowledged);
        let rename = |txn| if txn == first { second } else { txn };
        self.attempts.values_mut().for_each(|it| it.forebear = it.forebear.map(rename));
        self.handlers.rename(rename);
    }

    /// A server may undo the work of a history that has lost. Away from the reverted machine, it undoes no other.
    fn judge_undone(&self) {
        let Some(fork) = &self.fork else { return };
        for (&life, attempt) in self.attempts.iter().filter(|(_, it)| it.is_committed()) {
            for write in self.writes_of(life).into_iter().map(|id| self.cells[id]) {
                let store = write.cell.store;
                let part = (id_of(life), store.host, store.service);
                let Some(ends) = fork.ends.get(&part) else { continue };
                let calls = self.cells.accesses.iter().zip(0..).filter(|(it, id)| {
                    it.cell.store == store
                        && id_of(it.txn) == part.0
                        && !attempt.accesses.contains(id)
                });
                let alien_calls = Vec::from_iter(calls.map(|(it, _)| it.at));
                require!(
                    self,
                    store.host == fork.host || !is_undone(write.at, ends, &alien_calls),
                    Atomicity,
                    "{life} committed, but aborted for {store:?}"
                );
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::is_undone;

    #[test]
    fn only_a_call_of_the_other_life_between_the_commit_and_an_abort_excuses_that_abort() {
        let kept_first = [(5, false), (20, true), (40, false), (60, false)];
        assert!(!is_undone(10, &kept_first, &[30]));
        for calls in [&[][..], &[15], &[50], &[70]] {
            assert!(is_undone(10, &kept_first, calls), "{calls:?}");
        }
        assert!(is_undone(10, &[(20, false), (40, true), (60, false)], &[30, 50]));
    }
}
