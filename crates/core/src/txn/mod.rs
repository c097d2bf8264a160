//! The transaction manager: atomic commit over a tree of hosts.
//!
//! 1. A call leaves at once, and its host joins the tree. Each host keeps a [`branch`] of the transaction.
//! 2. A return is one record in its host's log, and holds that branch's ballot: usually its vote and its redo.
//!    The caller uses it once the record is [proved](proofs), for which the memory of the replicas is enough.
//! 3. The root forces one decision, which names the ballots and holds their redo. Then all locks go.
//!
//! So a stage of calls takes one and a half round trips, and the commit one round trip and one force. A machine
//! that is rolled back can get no return proved, and the [accounts](calls::accounts) show a call that it has forgotten. If the
//! replicas lose their memory, [`crate::fencing`] gets the redo back. [`crate::news`] stops a transaction that has
//! lost a lock. With the operator's word that no machine is rolled back, most proofs are [waived](waiver).
//!
//! The [`Manager`] only finds the branch that a local [request](requests) or a peer's [message](messages) is for. A
//! branch is made of parts that each own their state, and that never call the branch:
//!
//! | part | owns | may touch |
//! | --- | --- | --- |
//! | [`calls`] | outstanding calls, tokens, the tree of hosts and its ballots | other hosts |
//! | [`participant`] | this host's servers, their records and its votes | servers, the log |
//! | [`coordinator`] | at the root: the decision, and the owner | the log, the owner |
//! | [`recovery`] | inquiries about missing outcomes, and the forgetting of old ones | the log, other groups |
//!
//! All of them see the host through a [`TxnContext`]. They pass the signs of load on, and only [`batching`] and a
//! [`watcher`] change what is sent because of them.

mod aborted;
mod batching;
mod branch;
mod calls;
mod causes;
mod chain;
mod clocks;
mod coordinator;
mod credentials;
mod early;
mod index;
mod left;
mod messages;
mod observed;
mod participant;
mod planned;
mod postponed;
mod proofs;
mod recovery;
mod requests;
mod shared;
mod snapshots;
mod stop;
mod table;
mod waiver;
mod watcher;
mod withheld;

use std::time::Duration;

use amalgam_wire::{Abort, HostId, Reason, Stamp, TxnId, peer::Proof, record::NewsRow};
use rustc_hash::{FxHashMap, FxHashSet};

use self::{
    batching::Batching, branch::Branch, calls::tokens::Bearers, causes::not_open,
    coordinator::owner::Owner, index::Tie, recovery::forget::Forgetter, shared::Shared,
};
pub(crate) use self::{shared::Event, snapshots::refusal_for_snapshot, table::Table};
use crate::{
    SessionId, Time,
    context::{LogHealth, TxnContext},
    news::Unheeded,
    replica::Ticket,
};

/// A host's own row of the news is compacted when it lists more ranges than this.
const DEAD_RANGES_MAX: usize = 8;
/// There is no timer for each transaction. While there are any, all are looked over this often, and the
/// usual one is gone before it has been looked at twice.
const WATCH_INTERVAL: Duration = Duration::from_millis(10);
/// And this often, those that have long stood still.
const WATCH_INTERVAL_SETTLED: Duration = Duration::from_millis(50);
/// A larger table is looked over in shares of about this size, one in each interval, so that no turn is long.
const WATCH_SHARE: usize = 4096;

/// A log that has forced nothing for this long is taken to hang, although its replicas answer.
const FORCE_TIME_MAX: Duration = Duration::from_secs(3);

/// Which new work a host takes. What is under way goes on regardless.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Intake {
    /// It is about to stop.
    Nothing,
    /// Only transactions that were born elsewhere.
    Calls,
    /// As usual.
    #[default]
    All,
}

#[derive(Default)]
pub(crate) struct Manager {
    table: Table,
    shared: Shared,
    intake: Intake,
    /// The sessions that show no id before its transaction's first reply, and so may be told it at once.
    id_hiders: FxHashSet<SessionId>,
    /// How long a transaction and its heirs may last together, if the driver limits that.
    chain_time_max: Option<Duration>,
    /// The newest call from each peer. Calls arrive in order, so an older one is a repeat.
    last_calls: FxHashMap<HostId, Stamp>,
    bearers: Bearers,
    batching: Batching,
    watcher: watcher::Watcher,
    forgetter: Forgetter,
    /// The version of the news that all branches have been checked against.
    heeded_news: u64,
    /// Before this version, the news is compacted only if that is sure to succeed.
    compact_news_at: u64,
    watch_at: Time,
    watch_settled_at: Time,
    round: WatchRound,
    /// How many batches were forced when the log was first seen to wait for the next, and when that was.
    unforced_since: Option<(u64, Time)>,
}

/// One look at every branch.
#[derive(Default)]
struct WatchRound {
    shares: usize,
    /// How many of them have had their look.
    done: usize,
    settled_too: bool,
}

impl Manager {
    pub fn table(&self) -> &Table {
        &self.table
    }

    pub fn intake(&self) -> Intake {
        self.intake
    }

    pub fn set_intake(&mut self, intake: Intake) {
        self.intake = intake;
    }

    pub fn allow_chain_time(&mut self, most: Duration) {
        self.chain_time_max = Some(most);
    }

    /// What the last of this host's own proofs took, if that is new, and since when the next is being timed.
    pub fn take_round_trip(&mut self) -> (Option<Duration>, Option<Time>) {
        (self.shared.proofs.take_round_trip(), self.shared.proofs.timed_since())
    }

    /// Aborts a transaction, or asks its root to, unless it is too late.
    pub fn fail(&mut self, cx: &mut TxnContext, txn: TxnId, abort: Abort) {
        self.step(cx, txn, |branch, cx, shared| branch.fail(cx, shared, abort));
    }

    pub fn handle_proposed(&mut self, cx: &mut TxnContext, done: Ticket, proof: Proof) {
        self.shared.proofs.handle_proposed(cx, done, proof);
        self.advance_branches(cx);
    }

    pub fn handle_forced(&mut self, cx: &mut TxnContext, done: Ticket) {
        self.forgetter.handle_forced(cx, done);
        self.shared.proofs.handle_forced(cx, done);
        self.shared.untold.handle_forced(cx, done);
        self.shared.inquiries.handle_forced(cx, done);
        self.advance_branches(cx);
        self.handle_advanced(cx, cx.config.host);
    }

    pub fn handle_confirmed(&mut self, cx: &mut TxnContext, done: Ticket) {
        self.forgetter.handle_confirmed(cx, done);
    }

    /// Stops the transactions that new news has doomed. That must come before whatever the news came with.
    pub fn heed_news(&mut self, cx: &mut TxnContext) {
        if self.heeded_news == cx.news.version() {
            return;
        }
        self.compact_news(cx);
        cx.news.take_deposed().for_each(|host| cx.peers.note_deposed(cx.now, host));
        self.heeded_news = cx.news.version();
        let Unheeded { terms, deaths } = cx.news.take_unheeded();
        let news = cx.news.table();
        let mut doomed = Vec::new();
        for host in terms {
            doomed.extend(
                self.table.select_tied(&[Tie::Host(host)], |it| it.has_lost_term(host, news)),
            );
        }
        doomed.extend(deaths.into_iter().flat_map(|(birth, dead)| self.table.born_at(birth, dead)));
        for txn in doomed {
            self.step(cx, txn, |it, cx, shared| it.handle_doom(cx, shared, None));
        }
    }

    /// Fills the holes between this host's dead transactions, with those that have ended anyway, if that halves its row.
    /// A try looks at the row and at the roots, so after one in vain the next waits for news in proportion.
    fn compact_news(&mut self, cx: &mut TxnContext) {
        let (host, version) = (cx.config.host, cx.news.version());
        let (ranges, roots) = (cx.news.table().ranges(host), self.table.roots());
        if ranges <= DEAD_RANGES_MAX || ranges < 2 * (roots + 1) && version < self.compact_news_at {
            return;
        }
        self.compact_news_at = version + (roots / DEAD_RANGES_MAX) as u64;
        let Some(row) = cx.news.table().row(host) else { return };
        let dead = self.table.ended_roots(host, row.term, row.dead[row.dead.len() - 1]);
        if 2 * dead.len() <= row.dead.len() {
            cx.learn_news(&NewsRow { dead, ..row });
        }
    }

    fn release_calls(&mut self, cx: &mut TxnContext) {
        for (invocation, abort) in self.shared.held.release(cx) {
            let txn = invocation.txn;
            match abort {
                None if self.table.get(txn).is_some() => {
                    self.step(cx, txn, |it, cx, shared| it.deliver(cx, shared, invocation));
                }
                _ => {
                    if let Some(abort) =
                        abort.filter(|_| self.shared.calls.contains_key(&invocation.call))
                    {
                        self.fail(cx, txn, abort);
                    }
                    invocation.give_up(cx);
                }
            }
        }
    }

    /// The ledger of a group has moved on, and may now know what it has been asked.
    pub fn handle_advanced(&mut self, cx: &mut TxnContext, group: HostId) {
        self.shared.inquiries.answer_for(cx, &self.table, group);
    }

    pub fn flush(&mut self, cx: &mut TxnContext) {
        cx.peers.handle_time(cx.now);
        if self.watch_at <= cx.now {
            self.watch(cx);
        }
        for txn in self.shared.postponed.resume(cx.now) {
            self.step(cx, txn, Branch::advance_abort);
        }
        self.release_calls(cx);
        self.shared.proofs.flush(cx);
        self.advance_branches(cx);
        self.batching.flush(cx, &self.table, self.shared.proofs.quick_round_trip());
        if cx.peers.has_checks() {
            self.add_questions(cx);
        }
        self.shared.inquiries.flush(cx);
        cx.peers.flush(cx.out);
        self.forgetter.flush(cx, &self.table);
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.shared.events.pop_front()
    }

    pub fn wake_at(&self) -> Option<Time> {
        [
            self.watch_at(),
            self.forgetter.wake_at(),
            self.shared.proofs.wake_at(),
            self.batching.wake_at(),
            self.shared.postponed.wake_at(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// When it next looks over its work, if it has any.
    pub fn watch_at(&self) -> Option<Time> {
        let Shared { inquiries, held, .. } = &self.shared;
        let waits = !(inquiries.is_empty() && held.is_empty() && self.bearers.is_empty());
        (waits || !self.shared.untold.is_empty() || self.table.len() > 0).then_some(self.watch_at)
    }

    /// The transaction of a call that is outstanding from here, the call's stamp, and when it was made.
    /// Every run numbers its calls from one, so only the stamp tells a peer's return from a stray one.
    pub fn outstanding(&self, call: u64) -> Option<(TxnId, Stamp, Time)> {
        let branch = self.table.get(*self.shared.calls.get(&call)?)?;
        let call = branch.calls().get(call)?;
        Some((branch.txn(), call.stamp, call.since))
    }

    /// Whether a later roster might help some inquiry.
    pub fn is_unanswered(&self, now: Time) -> bool {
        self.shared.inquiries.is_unanswered(now)
    }

    /// How many transactions this host holds any state for.
    pub fn len(&self) -> usize {
        self.table.len() + self.shared.aborted.len()
    }

    /// How many of those were born here.
    pub fn roots(&self) -> usize {
        self.table.roots() + self.shared.aborted.len()
    }

    pub fn leftovers(&self) -> impl Iterator<Item = String> {
        let Shared { calls, held, proofs, untold, inquiries, .. } = &self.shared;
        let others = [
            (calls.is_empty() && held.is_empty(), "a call"),
            (self.bearers.is_empty(), "a token's bearer"),
            (untold.is_empty(), "an abort that a server has yet to hear of"),
            (inquiries.is_empty(), "a question"),
            (self.shared.early.is_empty(), "an early lock"),
            (proofs.is_empty() && self.forgetter.is_idle(), "a proof, a force or a confirmation"),
        ];
        (others.into_iter().filter(|(is_gone, _)| !is_gone).map(|(_, what)| what.into()))
            .chain(self.shared.aborted.txns().map(|txn| format!("the abort of {txn}")))
            .chain(self.table.iter().map(|branch| format!("a branch of {}", branch.txn())))
    }

    /// Lets a branch take one step, if there is such a branch, and clears up after it.
    fn step<T>(
        &mut self,
        cx: &mut TxnContext,
        txn: TxnId,
        step: impl FnOnce(&mut Branch, &mut TxnContext, &mut Shared) -> T,
    ) -> Option<T> {
        let ticket = cx.log.last_ticket();
        let (result, branch) = self.table.change(txn, |it| step(it, cx, &mut self.shared))?;
        if cx.log.last_ticket() > ticket {
            batching::hurry_if_contended(cx, txn);
        }
        branch.check();
        branch.note_time(cx.now);
        if !self.shared.early.is_empty() {
            self.shared.early.note_progress(txn, branch.progress());
        }
        if self.shared.proofs.take_asked() {
            self.batching.note_record(cx.now, txn);
        }
        let (orphan, broken_link) = (branch.chain.take_orphan(), branch.chain.take_broken_link());
        if branch.end().is_some() {
            branch.observe_end(cx);
            self.retire(txn);
        }
        if let Some(previous) = broken_link {
            self.table.get_mut(previous).into_iter().for_each(|it| it.chain.break_chain());
        }
        if let Some((heir, abort)) = orphan {
            self.fail_heir(cx, heir, abort);
        }
        Some(result)
    }

    /// Its owner has never heard of it, and so will not ask.
    fn fail_heir(&mut self, cx: &mut TxnContext, heir: TxnId, abort: Abort) {
        self.table
            .get_mut(heir)
            .filter(|it| it.is_root())
            .into_iter()
            .for_each(|it| it.set_owner(Owner::Gone));
        self.fail(cx, heir, abort);
        self.shared.aborted.remove(heir);
    }

    /// Takes a step in every branch that is wanted.
    fn step_all(
        &mut self,
        cx: &mut TxnContext,
        is_wanted: impl Fn(&Branch) -> bool,
        step: impl Fn(&mut Branch, &mut TxnContext, &mut Shared),
    ) {
        for txn in self.table.select(is_wanted) {
            self.step(cx, txn, &step);
        }
    }

    /// The same, if every wanted branch has one of these ties.
    fn step_tied(
        &mut self,
        cx: &mut TxnContext,
        ties: &[Tie],
        is_wanted: impl Fn(&Branch) -> bool,
        step: impl Fn(&mut Branch, &mut TxnContext, &mut Shared),
    ) {
        for txn in self.table.select_tied(ties, is_wanted) {
            self.step(cx, txn, &step);
        }
    }

    fn retire(&mut self, txn: TxnId) {
        let Some(branch) = self.table.remove(txn) else { return };
        self.shared.early.forget(txn);
        let abort = branch.end().flatten().cloned();
        if let Some(slow) = branch.describe_if_slow() {
            self.shared.events.push_back(Event::Slow(slow.into(), branch.last_owner()));
        }
        self.shared.events.push_back(Event::Ended { txn, age: branch.age(), abort });
    }

    /// Lets go on whatever has its proof or its force.
    fn advance_branches(&mut self, cx: &mut TxnContext) {
        while let Some((from, message, proof)) = self.shared.proofs.poll_message() {
            self.handle_answer(cx, from, message, proof);
        }
        while let Some(txn) = self.shared.proofs.poll_branch(cx) {
            self.step(cx, txn, Branch::advance);
        }
    }

    /// Whether this host takes a new branch. It is cheapest to refuse before any lock is held.
    fn admit(&self, cx: &mut TxnContext, needs: Intake, is_crowded: bool) -> Result<(), Abort> {
        let (host, health) = (cx.config.host, cx.log.health());
        let abort = if let Some(abort) = not_open(cx) {
            abort
        } else if !self.table.has_opened() || needs == Intake::All && cx.log.is_reopening() {
            Abort::lost(host, format!("host {host} is about to open"))
        } else if self.intake < needs {
            Abort::draining(host)
        } else if health == LogHealth::Full {
            Abort::new(Reason::Overload, format!("the disk of host {host} is full"))
        } else if health == LogHealth::Hanging {
            Abort::lost(host, format!("the disk of host {host} hangs"))
        } else if is_crowded || health == LogHealth::Behind {
            Abort::new(Reason::Overload, format!("host {host} has too much unfinished work"))
        } else {
            return Ok(());
        };
        cx.out.count("refusals");
        Err(abort)
    }

    /// Whether whatever waits for a force of this host's log should give up.
    fn log_hangs(&mut self, cx: &TxnContext) -> bool {
        let forced = cx.log.settled_batches();
        self.unforced_since.take_if(|(before, _)| *before < forced);
        cx.log.has_backlog()
            && cx.now.since(self.unforced_since.get_or_insert((forced, cx.now)).1) >= FORCE_TIME_MAX
    }

    fn watch(&mut self, cx: &mut TxnContext) {
        let now = cx.now;
        self.watch_at = now + WATCH_INTERVAL;
        self.shared.inquiries.expire(cx);
        self.shared.untold.watch(cx);
        self.bearers.watch(cx);
        if self.round.done == self.round.shares {
            self.begin_round(cx);
        }
        let WatchRound { shares, done, settled_too } = self.round;
        self.round.done += 1;
        let share = self.table.share(done, shares).filter(|it| it.needs_watching(now, settled_too));
        for txn in Vec::from_iter(share.map(Branch::txn)) {
            self.step(cx, txn, Branch::watch);
        }
    }

    fn begin_round(&mut self, cx: &mut TxnContext) {
        let shares = 1 + self.table.len() / WATCH_SHARE;
        self.round = WatchRound { shares, done: 0, settled_too: self.watch_settled_at <= cx.now };
        if self.round.settled_too {
            self.watch_settled_at = cx.now + WATCH_INTERVAL_SETTLED * shares as u32;
            if self.log_hangs(cx) {
                let host = cx.config.host;
                let abort = Abort::lost(host, format!("the log of host {host} hangs"));
                self.step_all(cx, Branch::is_proving, |it, cx, shared| {
                    it.fail(cx, shared, abort.clone())
                });
            }
        }
    }
}
