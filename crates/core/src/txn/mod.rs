//! The transaction manager: atomic commit over a tree of hosts.
//!
//! Each host keeps a [`branch`] for every transaction that has touched it, and that is where the protocol
//! is: a commit can be read in `branch/calls.rs` and `branch/commit.rs`. The [`Manager`] only finds the
//! branch that a local [request](requests) or a peer's [message](messages) is for, and takes care of
//! [`recovery`].
//!
//! A branch is made of parts that each own their state: its [`call`]s, its [`participants`], the
//! [`ballots`] that it has received, its log [`records`], and at the root its [`owner`]. The rest can be
//! read by subject:
//!
//! - **Outcomes.** A branch that misses its outcome makes [`inquiries`]. Old ones are [forgotten](forget).
//! - **What an owner or a handler sees** is one state, by [`validation`] against [`era`]s. A call is
//!   [`held`] until the host knows that it has not been replaced, and a reply until an abort has left no [`orphans`].
//! - **A machine that is set back** must not break its word, so promises are first forced as [`pledges`].
//! - **The age** by which a server orders its waiters is corrected for wrong [`clocks`].
//! - **Other transports** carry calls as [`tokens`].
//!
//! What makes an implicit vote safe is in [`crate::fencing`]. Nothing here knows of load or contention.

mod ballots;
mod branch;
mod call;
mod clocks;
mod era;
mod forget;
mod held;
mod inquiries;
mod messages;
mod orphans;
mod owner;
mod participants;
mod pledges;
mod proofs;
mod records;
mod recovery;
mod requests;
mod table;
mod tally;
mod tokens;
mod validation;

use std::{collections::VecDeque, time::Duration};

use amalgam_wire::{Abort, HostId, Reason, Stamp, TxnId};
use rustc_hash::FxHashMap;

pub(crate) use self::table::Table;
use self::{
    branch::Branch, clocks::Clocks, era::Eras, forget::Forgetter, held::HeldCalls,
    inquiries::Inquiries, orphans::Orphans, owner::Owner, pledges::Pledges, proofs::Proofs,
    tokens::Bearers,
};
use crate::{
    SessionId, Time,
    context::Context,
    replica::{Standing, Ticket},
};

/// There is no timer for each transaction. While there are any, all are looked over this often, and the
/// usual one is gone before it has been looked at twice.
const WATCH_INTERVAL: Duration = Duration::from_millis(10);
/// And this often, those that have long stood still.
const WATCH_INTERVAL_SETTLED: Duration = Duration::from_millis(50);
/// With this much waiting for the disks, new work would only wait behind it.
const BACKLOG_BYTES_MAX: usize = 64 << 20;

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

/// What the manager tells the rest of the host.
pub(crate) enum Event {
    /// A branch has ended here: with an abort, or else it committed or had only read.
    Ended { txn: TxnId, age: u64, owner: Option<SessionId>, abort: Option<Abort> },
}

#[derive(Default)]
pub(crate) struct Manager {
    table: Table,
    shared: Shared,
    intake: Intake,
    /// Transactions born here that have aborted, until their owners have heard why.
    aborted: FxHashMap<TxnId, (SessionId, Abort)>,
    /// The newest call from each peer. Calls arrive in order, so an older one is a repeat.
    last_calls: FxHashMap<HostId, Stamp>,
    bearers: Bearers,
    forgetter: Forgetter,
    events: VecDeque<Event>,
    watch_at: Time,
    watch_settled_at: Time,
    probe_at: Time,
}

/// What all the branches of a host use.
#[derive(Default)]
struct Shared {
    last_stamp: Stamp,
    /// The transaction of each outstanding call, by the sequence number of its stamp.
    calls: FxHashMap<u64, TxnId>,
    held: HeldCalls,
    proofs: Proofs,
    pledges: Pledges,
    eras: Eras,
    clocks: Clocks,
    orphans: Orphans,
    inquiries: Inquiries,
}

impl Shared {
    fn next_stamp(&mut self) -> Stamp {
        self.last_stamp.sequence += 1;
        self.last_stamp
    }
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

    /// Aborts a transaction, or asks its root to, unless it is too late.
    pub fn fail(&mut self, cx: &mut Context, txn: TxnId, abort: Abort) {
        self.step(cx, txn, |branch, cx, shared| branch.fail(cx, shared, abort));
    }

    pub fn handle_forced(&mut self, cx: &mut Context, done: Ticket) {
        self.shared.eras.handle_forced(cx, done);
        self.forgetter.handle_forced(cx, done);
        if planted!("unsent-call-is-over") {
            for call in self.shared.pledges.calls() {
                for host in 0..cx.config.placement.hosts() {
                    self.shared.orphans.handle_over(cx, host, call);
                }
            }
        }
        self.shared.pledges.handle_forced(cx, &self.table, &self.shared.orphans, done);
        self.shared.orphans.handle_forced(cx, done);
        self.shared.inquiries.handle_forced(cx, done);
        self.advance_branches(cx);
        self.release_calls(cx, cx.replicas.confirmed());
        self.handle_advanced(cx, cx.config.host);
    }

    pub fn handle_confirmed(&mut self, cx: &mut Context, done: Ticket) {
        self.shared.eras.handle_confirmed(cx, done);
        self.forgetter.handle_confirmed(cx, done);
        self.advance_branches(cx);
        self.release_calls(cx, done);
    }

    fn release_calls(&mut self, cx: &mut Context, confirmed: Ticket) {
        while let Some(invocation) = self.shared.held.release(cx, confirmed) {
            if self.table.get(invocation.txn).is_some() {
                self.step(cx, invocation.txn, |it, cx, shared| {
                    it.show_call(cx, shared, invocation)
                });
            } else {
                invocation.give_up(cx);
            }
        }
    }

    /// The ledger of a group has moved on, and may now know what it has been asked.
    pub fn handle_advanced(&mut self, cx: &mut Context, group: HostId) {
        self.shared.inquiries.answer_for(cx, &self.table, group);
    }

    pub fn flush(&mut self, cx: &mut Context) {
        if self.watch_at <= cx.now {
            self.watch(cx);
        }
        self.release_replies(cx);
        self.clear_eras(cx);
        self.withdraw_trust(cx);
        self.shared.inquiries.flush(cx);
        self.forgetter.flush(cx, &self.table);
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.watch_at().into_iter().chain(self.forgetter.wake_at()).min()
    }

    /// When it next looks over its work, if it has any.
    pub fn watch_at(&self) -> Option<Time> {
        let Shared { inquiries, held, .. } = &self.shared;
        let waits = !(inquiries.is_empty() && held.is_empty() && self.bearers.is_empty());
        let has_aborts = !self.shared.orphans.is_empty() || self.shared.pledges.has_untold();
        (waits || has_aborts || self.table.len() > 0).then_some(self.watch_at)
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
        self.table.len() + self.aborted.len()
    }

    /// How many of those were born here.
    pub fn roots(&self) -> usize {
        self.table.roots() + self.aborted.len()
    }

    pub fn leftovers(&self) -> impl Iterator<Item = String> {
        let Shared { calls, held, proofs, pledges, eras, inquiries, .. } = &self.shared;
        let others = [
            (calls.is_empty() && held.is_empty(), "a call"),
            (self.bearers.is_empty(), "a token's bearer"),
            (self.shared.orphans.is_empty(), "an abort that is not final"),
            (inquiries.is_empty(), "a question"),
            (
                proofs.is_empty()
                    && pledges.is_empty()
                    && eras.is_idle()
                    && self.forgetter.is_idle(),
                "a force or a confirmation",
            ),
        ];
        (others.into_iter().filter(|(is_gone, _)| !is_gone).map(|(_, what)| what.into()))
            .chain(self.aborted.keys().map(|txn| format!("the abort of {txn}")))
            .chain(self.table.iter().map(|branch| format!("a branch of {}", branch.txn())))
    }

    /// Lets a branch take one step, if there is such a branch, and clears up after it.
    fn step<T>(
        &mut self,
        cx: &mut Context,
        txn: TxnId,
        step: impl FnOnce(&mut Branch, &mut Context, &mut Shared) -> T,
    ) -> Option<T> {
        let branch = self.table.get_mut(txn)?;
        let result = step(branch, cx, &mut self.shared);
        // Any step may have brought vouchers, or left something waiting for them.
        branch.validate(cx, &mut self.shared);
        let orphan = branch.take_orphan();
        if branch.end().is_some() {
            self.retire(txn);
        }
        if let Some((heir, abort)) = orphan {
            // Its owner has never heard of it, and so will not ask.
            self.fail(cx, heir, abort);
            self.aborted.remove(&heir);
        }
        Some(result)
    }

    /// The same for every branch that is wanted.
    fn step_all(
        &mut self,
        cx: &mut Context,
        is_wanted: impl Fn(&Branch) -> bool,
        step: impl Fn(&mut Branch, &mut Context, &mut Shared),
    ) {
        for txn in self.table.select(is_wanted) {
            self.step(cx, txn, &step);
        }
    }

    fn retire(&mut self, txn: TxnId) {
        let Some(branch) = self.table.remove(txn) else { return };
        let abort = branch.end().flatten().cloned();
        if let Some(abort) = &abort {
            if let Some(previous) = branch.previous().and_then(|txn| self.table.get_mut(txn)) {
                previous.break_chain();
            }
            if let Some(&Owner::Working(owner)) = branch.owner() {
                self.aborted.insert(txn, (owner, abort.clone()));
            }
        }
        let (age, owner) = (branch.age(), branch.last_owner());
        self.events.push_back(Event::Ended { txn, age, owner, abort });
    }

    /// Validates the branches that have calls in hand through each new era, so that others may commit in it.
    fn clear_eras(&mut self, cx: &mut Context) {
        while let Some(era) =
            (self.shared.eras).clear(cx, |txn| self.table.get(txn).is_some_and(Branch::is_clearing))
        {
            let exposed = self.table.select(|branch| branch.is_exposed_to(era));
            for &txn in &exposed {
                self.step(cx, txn, |it, cx, _| it.start_clearing(cx, era));
            }
            self.shared.eras.start_clearing(era, exposed);
        }
    }

    fn advance_branches(&mut self, cx: &mut Context) {
        while let Some(txn) = self.shared.proofs.poll(cx) {
            self.step(cx, txn, Branch::advance);
        }
    }

    /// Whether this host takes a new branch. It is cheapest to refuse before any lock is held.
    fn admit(&self, cx: &mut Context, needs: Intake, is_crowded: bool) -> Result<(), Abort> {
        let host = cx.config.host;
        let abort = if let Some(abort) = not_open(cx) {
            abort
        } else if !self.table.has_opened() || needs == Intake::All && cx.is_reopening() {
            Abort::lost(host, format!("host {host} is about to open"))
        } else if self.intake < needs {
            Abort::lost(host, format!("host {host} is draining"))
        } else if cx.replicas.is_short_of_space() {
            Abort::new(Reason::Overload, format!("the disk of host {host} is full"))
        } else if cx.replicas.is_blocked(cx.now) {
            Abort::lost(host, format!("the disk of host {host} hangs"))
        } else if is_crowded || cx.replicas.backlog_bytes() > BACKLOG_BYTES_MAX {
            Abort::new(Reason::Overload, format!("host {host} has too much unfinished work"))
        } else {
            return Ok(());
        };
        cx.out.count("refusals");
        Err(abort)
    }

    /// Whether a force would be done soon, as far as this host knows.
    fn can_force(&self, cx: &Context) -> bool {
        self.table.has_opened()
            && not_open(cx).is_none()
            && !cx.replicas.is_short_of_space()
            && !cx.replicas.is_blocked(cx.now)
            && cx.replicas.backlog_bytes() <= BACKLOG_BYTES_MAX
    }

    fn watch(&mut self, cx: &mut Context) {
        let now = cx.now;
        self.watch_at = now + WATCH_INTERVAL;
        self.shared.inquiries.expire(cx);
        self.shared.pledges.watch(cx, &mut self.shared.inquiries);
        self.bearers.watch(cx);
        self.shared.orphans.watch(cx, &mut self.shared.eras);
        // A host that is not open would hold calls for long.
        while !self.shared.held.is_empty()
            && let Some(abort) = not_open(cx)
            && let Some(invocation) = self.shared.held.take_any()
        {
            if self.shared.calls.contains_key(&invocation.call) {
                self.fail(cx, invocation.txn, abort);
            }
            invocation.give_up(cx);
        }
        // And its handlers could wait as long for the locks of an abort that it cannot pledge.
        if self.shared.pledges.has_untold()
            && let Some(abort) = not_open(cx)
        {
            let servers = self.shared.pledges.untold_servers();
            let may_wait = |it: &Branch| servers.iter().any(|&at| it.calls().is_calling(at));
            self.step_all(cx, may_wait, |it, cx, shared| it.fail(cx, shared, abort.clone()));
        }
        let settled_too = self.watch_settled_at <= now;
        if settled_too {
            self.watch_settled_at = now + WATCH_INTERVAL_SETTLED;
            self.probe_old_calls(cx);
        }
        self.step_all(cx, |branch| branch.needs_watching(now, settled_too), Branch::watch);
    }
}

/// Why this host serves no calls, unless it does or is just about to again.
fn not_open(cx: &Context) -> Option<Abort> {
    let (host, standing) = (cx.config.host, cx.replicas.standing());
    let is_closed = standing != Standing::Open && !cx.is_reopening();
    is_closed.then(|| Abort::lost(host, format!("host {host} is not open: {standing}")))
}

fn unreachable(host: HostId) -> Abort {
    Abort::lost(host, format!("host {host} cannot be reached"))
}

fn lost_its_part(host: HostId) -> Abort {
    Abort::lost(host, format!("host {host} has lost its part"))
}

fn already_ended() -> Abort {
    Abort::new(Reason::Failure, "it had already ended")
}
