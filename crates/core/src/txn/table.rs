//! The transaction table: every branch on this host, and the ids that it has given out.

use std::{cell::Cell, hash::BuildHasher, ops::Range};

use amalgam_wire::{
    HostId, Lsn, Outcome, Stamp, TxnId,
    inspect::{ClosedServer, Question, Report},
    local::InDoubt,
};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::{
    branch::Branch,
    index::{Complete, Index, Tie},
    recovery::inquiries::Branches,
};
use crate::{
    Time,
    context::TxnContext,
    replica::Standing,
    servers::{ServerId, Servers},
};

/// Two histories of a term with ten million transactions each share an id once in 50,000 times.
const FIRST_SEQUENCES: u64 = 1_000_000_000_000;
/// A debug build compares the index with a scan while there are at most so many branches.
const CHECKED_MAX: usize = 256;

#[derive(Default)]
pub(crate) struct Table {
    branches: FxHashMap<TxnId, Box<Branch>>,
    index: Index,
    /// How often a branch has been looked at.
    visits: Cell<u64>,
    roots: usize,
    /// The last id that was given out. Its term is the last in which this host opened, or 0.
    last: Stamp,
    last_age: u64,
    /// An unused log does not show that this is the host's first run.
    pub(super) may_have_run: bool,
}

impl Table {
    /// A group that is restored whole goes through the terms again that it has lost, and cannot know that. So the ids
    /// of a term start at a place that depends on the random number of the `run`. Without one they start at 1.
    pub(super) fn open(&mut self, term: u64, run: Option<u64>) {
        let sequence = run.map_or(0, |run| FxBuildHasher.hash_one((run, term)) % FIRST_SEQUENCES);
        self.last = Stamp { term, sequence };
    }

    pub(super) fn next_id(&mut self, birth: HostId) -> TxnId {
        let id = self.peek_id(birth);
        self.last = id.stamp();
        id
    }

    /// The id that the next transaction will get.
    pub fn peek_id(&self, birth: HostId) -> TxnId {
        TxnId { birth, term: self.last.term, sequence: self.last.sequence + 1 }
    }

    /// Whether an id of this birth host is one that it will give out later in this term. One that is
    /// absurdly far ahead does not count, so that no message can use the ids up.
    pub(super) fn has_yet_to_issue(&self, txn: TxnId) -> bool {
        let Stamp { term, sequence } = self.last;
        let ahead = sequence + 1..sequence.max(FIRST_SEQUENCES) + FIRST_SEQUENCES;
        self.has_opened() && txn.term == term && ahead.contains(&txn.sequence)
    }

    /// It will never give out that id.
    pub(super) fn pass_over(&mut self, txn: TxnId) {
        if self.has_yet_to_issue(txn) {
            self.last.sequence = txn.sequence;
        }
    }

    /// A retry is known by its age, so no two first tries share one.
    pub(super) fn next_age(&mut self, began: Time) -> u64 {
        self.last_age = began.0.max(self.last_age + 1);
        self.last_age
    }

    pub(super) fn insert(&mut self, mut branch: Branch) {
        self.roots += usize::from(branch.is_root());
        branch.note_first_ties();
        self.index.update(branch.txn(), branch.ties());
        let earlier = self.branches.insert(branch.txn(), branch.into());
        assert!(earlier.is_none(), "a transaction has one branch on a host");
    }

    pub(super) fn remove(&mut self, txn: TxnId) -> Option<Box<Branch>> {
        let mut branch = self.branches.remove(&txn)?;
        self.roots -= usize::from(branch.is_root());
        self.index.remove(txn, branch.ties());
        Some(branch)
    }

    pub(super) fn get(&self, txn: TxnId) -> Option<&Branch> {
        visit(&self.visits);
        self.branches.get(&txn).map(Box::as_ref)
    }

    /// For a change that gives the branch no new [`Tie`]. Any other goes through [`Self::change`].
    pub(super) fn get_mut(&mut self, txn: TxnId) -> Option<&mut Branch> {
        visit(&self.visits);
        self.branches.get_mut(&txn).map(Box::as_mut)
    }

    /// Changes a branch, if there is one, and keeps the index true.
    pub(super) fn change<T>(
        &mut self,
        txn: TxnId,
        change: impl FnOnce(&mut Branch) -> T,
    ) -> Option<(T, &mut Branch)> {
        visit(&self.visits);
        let branch = self.branches.get_mut(&txn)?;
        let result = change(branch);
        self.index.update(txn, branch.ties());
        Some((result, branch))
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Branch> {
        self.branches.values().map(Box::as_ref).inspect(|_| visit(&self.visits))
    }

    /// One of so many parts of the table, which are about equal. A branch stays in its part.
    pub(super) fn share(&self, number: usize, shares: usize) -> impl Iterator<Item = &Branch> {
        let is_in = move |txn: &TxnId| FxBuildHasher.hash_one(txn) as usize % shares == number;
        let share = self.branches.iter().filter(move |(txn, _)| is_in(txn));
        share.map(|(_, branch)| branch.as_ref()).inspect(|_| visit(&self.visits))
    }

    /// This looks at every branch, so it is not for anything that can happen in a burst.
    pub(super) fn select(&self, is_wanted: impl Fn(&Branch) -> bool) -> Vec<TxnId> {
        self.iter().filter(|branch| is_wanted(branch)).map(Branch::txn).collect()
    }

    /// The same, if every wanted branch has one of these ties. It looks at no others.
    pub(super) fn select_tied(
        &self,
        ties: &[Tie],
        is_wanted: impl Fn(&Branch) -> bool,
    ) -> Vec<TxnId> {
        let tied = ties.iter().flat_map(|&tie| self.tied_to(tie));
        let mut wanted = Vec::from_iter(tied.filter(|it| is_wanted(it)).map(Branch::txn));
        wanted.sort();
        wanted.dedup();
        debug_assert!(
            self.len() > CHECKED_MAX
                || self.branches.values().filter(|it| is_wanted(it)).count() == wanted.len(),
            "the index lacks a branch under {ties:?}"
        );
        wanted
    }

    fn index(&self) -> Complete<'_> {
        self.index.complete(|txn| self.branches[&txn].noted_ties())
    }

    fn tied_to(&self, tie: Tie) -> impl Iterator<Item = &Branch> {
        self.index().tied_to(tie).filter_map(|txn| self.get(txn))
    }

    /// The transactions of one birth host that have branches here, between two of its stamps, in order.
    pub(super) fn born_at(
        &self,
        birth: HostId,
        stamps: Range<Stamp>,
    ) -> impl Iterator<Item = TxnId> {
        let id = |Stamp { term, sequence }| TxnId { birth, term, sequence };
        self.index().born_in(id(stamps.start)..id(stamps.end)).inspect(|_| visit(&self.visits))
    }

    /// How often a branch has been looked at. Tests measure the cost of an event by this.
    pub fn visits(&self) -> u64 {
        self.visits.get()
    }

    pub fn len(&self) -> usize {
        self.branches.len()
    }

    pub(super) fn roots(&self) -> usize {
        self.roots
    }

    /// Every transaction that was born here below this one has ended.
    pub(super) fn oldest_unfinished(&self) -> Stamp {
        let running = self.iter().filter(|branch| branch.is_root()).map(|it| it.txn().stamp());
        running.min().unwrap_or(Stamp { sequence: self.last.sequence + 1, ..self.last })
    }

    /// The ranges of the ids that this host has issued in a term and no longer runs, below a sequence number. Each
    /// is given as its first number and the one after its last.
    pub(super) fn ended_roots(&self, host: HostId, term: u64, below: u64) -> Vec<u64> {
        let below = if term == self.last.term { below.min(self.last.sequence + 1) } else { 0 };
        let running =
            self.born_at(host, Stamp { term, sequence: 0 }..Stamp { term, sequence: below });
        let holes = running.flat_map(|it| [it.sequence, it.sequence + 1]);
        [0].into_iter().chain(holes).chain([below]).collect()
    }

    /// The birth host of each branch.
    pub fn births(&self) -> impl Iterator<Item = HostId> {
        self.iter().map(|branch| branch.txn().birth)
    }

    pub fn has_opened(&self) -> bool {
        self.last.term > 0
    }

    /// The transactions that a server has a part in, each with the first record of that part.
    pub fn joined_by(&self, server: ServerId) -> Vec<(TxnId, Option<Lsn>)> {
        let joined = self.select_tied(&[Tie::Server(server)], |it| it.has_participant(server));
        let first_lsn = |txn| self.get(txn)?.participant().members().first_lsn(server);
        joined.into_iter().map(|txn| (txn, first_lsn(txn))).collect()
    }

    /// Whether any transaction calls the server, or has a part there.
    pub fn is_using(&self, server: ServerId) -> bool {
        self.index().tied_to(Tie::Server(server)).any(|txn| self.has_joined(txn, server))
    }

    /// Whether a server is being called for the transaction, or still takes part in it.
    pub fn has_joined(&self, txn: TxnId, server: ServerId) -> bool {
        self.get(txn).is_some_and(|it| it.calls().is_calling(server) || it.has_participant(server))
    }

    /// The transaction was born here, and its owner or its voters are still at work.
    pub fn is_active(&self, txn: TxnId) -> bool {
        self.get(txn).is_some_and(|branch| branch.is_root() && branch.may_wait())
    }

    /// Whether the transaction has a branch here that has neither failed nor ended.
    pub fn may_call(&self, txn: TxnId) -> bool {
        self.get(txn).is_some_and(|it| !it.has_stopped() && it.end().is_none())
    }

    /// Whether it may hold locks on that host, as far as this one knows.
    pub fn rests_on(&self, txn: TxnId, host: HostId) -> bool {
        self.get(txn).is_some_and(|it| it.rests_on(host))
    }

    /// Whether its owner has asked to commit, as far as this host has heard.
    pub fn is_ending(&self, txn: TxnId) -> bool {
        self.get(txn).is_some_and(Branch::is_late)
    }

    /// When each transaction came to this host, unless it can wait for no more locks.
    pub fn arrivals(&self) -> impl Iterator<Item = (TxnId, Time)> {
        self.iter().filter(|it| it.may_wait()).map(|it| (it.txn(), it.arrived_at()))
    }

    pub fn deadline(&self, txn: TxnId) -> Option<Time> {
        self.get(txn).map(Branch::deadline)
    }

    pub fn age(&self, txn: TxnId) -> Option<u64> {
        self.get(txn).map(Branch::age)
    }

    /// Who began the transaction, on its birth host.
    pub fn user(&self, txn: TxnId) -> u32 {
        self.get(txn).map_or(0, |branch| branch.user)
    }

    /// The host that first called this one for the transaction.
    pub fn superior(&self, txn: TxnId) -> Option<HostId> {
        self.get(txn)?.superior()
    }

    /// The other hosts to which the transaction has calls, or requests to vote, outstanding from here.
    pub fn callees(&self, txn: TxnId) -> Vec<HostId> {
        let mut hosts = Vec::from_iter(self.get(txn).into_iter().flat_map(Branch::callees));
        hosts.sort_unstable();
        hosts.dedup();
        hosts
    }

    /// The transactions that this host may not decide, and what each waits for.
    pub fn in_doubt(&self, now: Time) -> impl Iterator<Item = InDoubt> {
        self.iter().filter_map(move |branch| branch.doubt(now))
    }

    pub fn last_owner(&self, txn: TxnId) -> Option<crate::SessionId> {
        self.get(txn)?.last_owner()
    }

    pub fn inspect(&self, now: Time, servers: &Servers, question: &Question, report: &mut Report) {
        let summary = &mut report.summary;
        summary.transactions = self.len() as u64;
        for branch in self.iter().filter(|branch| branch.is_in_doubt()) {
            summary.in_doubt += 1;
            let doubt_ms = now.millis_since(branch.moved_at());
            summary.longest_doubt_ms = summary.longest_doubt_ms.max(doubt_ms);
        }
        for server in servers.closed() {
            let txn = self
                .tied_to(Tie::Server(server))
                .filter(|it| it.participant().members().keep_closed(server))
                .map(Branch::txn)
                .min();
            let server = servers[server].name.clone();
            summary.closed_servers.push(ClosedServer { server, txn });
        }
        let mut shown = Vec::new();
        if question.oldest > 0 {
            shown.extend(self.iter().filter(|it| !question.in_doubt || it.is_in_doubt()));
            shown.sort_unstable_by_key(|branch| (branch.began_at(), branch.txn()));
            shown.truncate(question.oldest as usize);
        }
        let roots =
            self.iter().filter(|it| !question.about.is_empty() && it.chain.previous().is_some());
        report.heirs = roots
            .filter(|it| question.about.iter().any(|&txn| it.descends_from(txn)))
            .map(Branch::txn)
            .collect();
        shown.extend(question.about.iter().filter_map(|&txn| self.get(txn)));
        report.branches = shown.into_iter().map(|branch| branch.describe(now, servers)).collect();
    }
}

fn visit(visits: &Cell<u64>) {
    visits.set(visits.get() + 1);
}

impl Branches for Table {
    fn outcome(&self, cx: &TxnContext, txn: TxnId) -> Option<Outcome> {
        if cx.log.groups().is_dissolved(txn.birth) {
            return Some(Outcome::Forgotten);
        }
        let logged = cx.log.groups().ledger(txn.birth)?.outcome(txn);
        if logged != Outcome::Undecided {
            return Some(logged);
        }
        if txn.birth != cx.config.host || !self.has_opened() {
            return None;
        }
        let is_issued = txn.term == self.last.term && txn.sequence <= self.last.sequence;
        match self.get(txn) {
            None if is_issued => Some(Outcome::Aborted),
            Some(root) if root.is_in_doubt() => None,
            _ => (cx.log.standing() == Standing::Open).then_some(Outcome::Undecided),
        }
    }

    fn has_branch(&self, txn: TxnId) -> bool {
        self.get(txn).is_some()
    }
}
