//! Early locks, as the root sees them: which plans may pass their locks on, and whom each must follow.
//!
//! A plan makes its *last calls* to one store of its birth host, once it has all other votes. That store passes their
//! locks to the next such plan as the handlers return, and its replies name those *ahead*. All their decisions are in
//! this host's log, so a later one cannot last without an earlier one. What is left to the root is this:
//!
//! | the root | since otherwise |
//! | --- | --- |
//! | appends a decision only behind those of all who are ahead | it could last without theirs |
//! | aborts a plan that has seen a write which aborts | it would commit on that write |
//! | forces the decision even of one that only read | its owner would be shown a write that a power loss takes back |
//! | tells why a plan has aborted only when those ahead have committed | an owner would hear "sold out" for a sale that is lost |
//! | holds a handler's own calls until the store has [settled](amalgam_wire::local::LocksKept) | other servers would see such writes |
//! | interrupts the store as soon as such a plan stops | the next would see its write here, and not the one elsewhere |
//! | keeps a store that has died closed until they have all ended | it would be in doubt about two writes of one key |
//!
//! `journal/early-locks.md` has the model behind these rules, and the store's own.

use std::collections::VecDeque;

use amalgam_wire::{
    Abort, Outcome, Reason, TxnId,
    local::{KeepLocks, Request, Taken},
};
use rustc_hash::FxHashMap;

use crate::{SessionId, context::TxnContext, servers::ServerId};

/// So many requests of one plan's handlers may wait for their store to settle.
const HELD_MAX: usize = 4096;

#[derive(Default)]
pub(crate) struct EarlyLocks {
    plans: FxHashMap<TxnId, Plan>,
    /// Those that may be able to go on, since somebody ahead has.
    woken: VecDeque<TxnId>,
    /// The requests that are held no longer, in order.
    released: VecDeque<(SessionId, Request)>,
}

struct Plan {
    store: ServerId,
    /// How many last calls it makes, and how many of those the store has yet to be given.
    calls: u32,
    undelivered: u32,
    leave: Leave,
    progress: Progress,
    /// Those whose writes it has seen, until they have committed.
    writers: Vec<TxnId>,
    /// Those who have read what it overwrites.
    readers: Vec<TxnId>,
    behind: Vec<TxnId>,
    /// It has seen a write that will never commit.
    is_misled: bool,
    awaits_turn: bool,
}

/// Whether the store may take and pass locks early for a plan.
enum Leave {
    Given,
    /// A handler wants to reach beyond its store, which has been told to settle first.
    Recalled(Vec<(SessionId, Request)>),
    Over,
}

/// How far a root has come.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Progress {
    Open,
    /// Its decision is in the log.
    Decided,
    Committed,
    Stopped,
}

/// Whether the writes that a plan has seen are real.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Footing {
    Firm,
    Undecided,
    Lost,
}

/// For a plan whose [`Footing`] is lost. Its owner tries again.
pub(crate) fn misled() -> Abort {
    Abort::new(Reason::Conflict, "it took a lock early from a plan that has not committed")
}

impl EarlyLocks {
    pub fn is_empty(&self) -> bool {
        self.plans.is_empty() && self.released.is_empty()
    }

    /// The plan's next so many calls are its last, and go to this store.
    pub fn allow(&mut self, txn: TxnId, store: ServerId, calls: u32) {
        let plan = Plan {
            store,
            calls,
            undelivered: calls,
            leave: Leave::Given,
            progress: Progress::Open,
            writers: Vec::new(),
            readers: Vec::new(),
            behind: Vec::new(),
            is_misled: false,
            awaits_turn: false,
        };
        self.plans.insert(txn, plan);
    }

    /// The store to which the plan makes last calls, if it does.
    pub fn store_of(&self, txn: TxnId) -> Option<ServerId> {
        self.plans.get(&txn).map(|it| it.store)
    }

    /// A call is about to reach a server. If it is a last call, this gives the number of those.
    pub fn deliver(&mut self, txn: TxnId, server: ServerId) -> Option<u32> {
        let plan = self.plans.get_mut(&txn).filter(|it| it.store == server)?;
        plan.undelivered = plan.undelivered.checked_sub(1)?;
        matches!(plan.leave, Leave::Given).then_some(plan.calls)
    }

    /// A reply names those who are ahead. They are all of this host, so one that has left has its outcome in the log.
    pub fn follow(&mut self, cx: &mut TxnContext, txn: TxnId, server: ServerId, taken: &Taken) {
        if self.store_of(txn) != Some(server) {
            return;
        }
        cx.out.add("locks_taken_early", (taken.writers.len() + taken.readers.len()).min(1) as u64);
        let mut is_misled = false;
        let mut writers = Vec::new();
        for &writer in taken.writers.iter().filter(|&&it| it != txn) {
            match self.plans.get(&writer).map(|it| it.progress) {
                Some(Progress::Open | Progress::Decided) => writers.push(writer),
                Some(Progress::Committed) => {}
                Some(Progress::Stopped) => is_misled = true,
                None => is_misled |= cx.log.outcome(writer) != Outcome::Committed,
            }
        }
        let readers = taken.readers.iter().filter(|&&it| it != txn && self.is_open(it));
        let readers = Vec::from_iter(readers.copied());
        for ahead in writers.iter().chain(&readers) {
            self.plans.get_mut(ahead).expect("it was just seen").behind.push(txn);
        }
        let plan = self.plans.get_mut(&txn).expect("it was just seen");
        plan.is_misled |= is_misled;
        plan.writers.extend(writers);
        plan.readers.extend(readers);
        self.woken.extend(is_misled.then_some(txn));
    }

    pub fn footing(&self, txn: TxnId) -> Footing {
        match self.plans.get(&txn) {
            Some(plan) if plan.is_misled && !planted!("taker-of-an-abort-commits") => Footing::Lost,
            Some(plan) if !plan.writers.is_empty() => Footing::Undecided,
            _ => Footing::Firm,
        }
    }

    /// Whether its decision would come behind those of all who are ahead. If not, it is woken when that may be so.
    pub fn take_turn(&mut self, txn: TxnId) -> bool {
        let Some(plan) = self.plans.get(&txn) else { return true };
        // Each of thousands of readers may wake it, so none is looked at twice once it is decided.
        let readers = plan.readers.iter().rposition(|&it| self.is_open(it)).map_or(0, |at| at + 1);
        let must_wait = plan.writers.iter().any(|&it| self.is_open(it))
            && !planted!("taker-decides-first")
            || readers > 0 && !planted!("writer-passes-an-early-reader")
            || self.footing(txn) == Footing::Lost;
        let plan = self.plans.get_mut(&txn).expect("it was just seen");
        plan.readers.truncate(readers);
        plan.awaits_turn = must_wait;
        !must_wait
    }

    pub fn awaits_turn(&self, txn: TxnId) -> bool {
        self.plans.get(&txn).is_some_and(|it| it.awaits_turn)
    }

    fn is_open(&self, txn: TxnId) -> bool {
        self.plans.get(&txn).is_some_and(|it| it.progress == Progress::Open)
    }

    /// Follows each step of a branch.
    pub fn note_progress(&mut self, txn: TxnId, progress: Progress) {
        let Some(plan) = self.plans.get_mut(&txn).filter(|it| it.progress != progress) else {
            return;
        };
        plan.progress = progress;
        let behind = std::mem::take(&mut plan.behind);
        for &taker in &behind {
            let Some(plan) = self.plans.get_mut(&taker) else { continue };
            if progress != Progress::Decided {
                plan.is_misled |= progress == Progress::Stopped && plan.writers.contains(&txn);
                plan.writers.retain(|&it| it != txn);
            }
            self.woken.push_back(taker);
        }
        match progress {
            Progress::Decided => self.plans.get_mut(&txn).expect("it is there").behind = behind,
            _ => self.end_leave(txn),
        }
    }

    pub fn forget(&mut self, txn: TxnId) {
        self.plans.remove(&txn);
    }

    pub fn poll_woken(&mut self) -> Option<TxnId> {
        self.woken.pop_front()
    }
}

/// A handler of a last call may have seen a write that is yet to commit. Only its reply may leave the store before that.
impl EarlyLocks {
    /// Whether this request of the server's for the transaction must wait. The first such one recalls the leave.
    pub fn must_hold(
        &mut self,
        cx: &mut TxnContext,
        txn: TxnId,
        server: ServerId,
        is_reply: bool,
    ) -> bool {
        let plan = self.plans.get_mut(&txn).filter(|it| it.store == server);
        let Some(Plan { leave, .. }) = plan else { return false };
        if matches!(leave, Leave::Given) && !is_reply && !planted!("taker-calls-out") {
            cx.out.count("early_locks_recalled");
            cx.servers.notify(server, KeepLocks { txn }, cx.out);
            *leave = Leave::Recalled(Vec::new());
        }
        matches!(leave, Leave::Recalled(_))
    }

    /// Keeps a request that must wait. False if too many do.
    pub fn hold(&mut self, txn: TxnId, session: SessionId, request: Request) -> bool {
        let Some(Plan { leave: Leave::Recalled(held), .. }) = self.plans.get_mut(&txn) else {
            unreachable!("{txn} holds no requests")
        };
        held.push((session, request));
        held.len() < HELD_MAX
    }

    /// The store has settled, or the plan has stopped.
    pub fn end_leave(&mut self, txn: TxnId) {
        let leave =
            self.plans.get_mut(&txn).map(|it| std::mem::replace(&mut it.leave, Leave::Over));
        if let Some(Leave::Recalled(held)) = leave {
            self.released.extend(held);
        }
    }

    pub fn poll_released(&mut self) -> Option<(SessionId, Request)> {
        self.released.pop_front()
    }
}
