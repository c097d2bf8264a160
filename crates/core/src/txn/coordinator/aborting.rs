//! How a root aborts. It forces the abort, so that no rollback can turn it into a commit, and tells its owner a cause
//! that is true. The locks go once its cancelled calls have returned too.

use std::time::Duration;

use amalgam_wire::{Abort, HostId, Reason, TxnId};

use super::{Coordinator, State, owner, owner::Owner};
use crate::{
    context::TxnContext,
    replica::Ticket,
    txn::{
        causes::{lost_its_part, not_open},
        proofs::{Proofs, digest_of},
        shared::{Event, Shared},
        stop::{Cause, Stop},
    },
};

/// An owner hears of an abort after this long even if it is not forced, so a deadlock is reported in time.
const UNFORCED_TIME_MAX: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct Aborting {
    guard: Guard,
    force: Option<Ticket>,
    is_announced: bool,
    /// All calls have been accounted for since the cause was known, so a veto is a true one.
    was_accounted_for: bool,
}

/// What keeps a rollback of the root from turning its abort into a commit.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Guard {
    Force,
    /// No lock waits for the abort, so it is forced only if its owner asks to commit.
    CalledNobody,
    /// The [operator's word](crate::txn::waiver).
    Waived,
}

/// How the cancelled calls of a root stand.
#[derive(Clone, Copy)]
pub(crate) struct Returns {
    /// None is outstanding.
    pub are_in: bool,
    /// The [accounts](crate::txn::calls::accounts) of all hosts agree.
    pub are_accounted_for: bool,
    /// A host that has closed the term in which it granted locks to the transaction.
    pub deposed: Option<HostId>,
    pub is_past_deadline: bool,
}

/// Which locks may go.
#[derive(Clone, Copy)]
pub(crate) enum Release {
    None,
    /// Those on the root's host. Only other hosts need the force, which may never come. No handler is left to be shown a mix.
    Own,
    All,
}

impl Coordinator {
    pub fn begin_abort(
        &mut self,
        cx: &mut TxnContext,
        proofs: &mut Proofs,
        guard: Guard,
        is_late: bool,
    ) {
        assert!(self.is_collecting(), "{} aborts when {:?}", self.txn, self.state);
        let force = (guard == Guard::Force).then(|| {
            cx.log.pledge(digest_of("abort", self.txn));
            proofs.force(cx, self.txn)
        });
        // Votes are collected only once all calls are accounted for, and every later call is proved first.
        self.state = State::Aborting(Aborting {
            guard,
            force,
            is_announced: false,
            was_accounted_for: is_late,
        });
    }

    /// The cause was unknown until now, so the calls must be accounted for afresh.
    pub fn note_new_cause(&mut self) {
        if let State::Aborting(aborting) = &mut self.state {
            aborting.was_accounted_for = false;
        }
    }

    /// Tells the owner once it can, which settles the cause of the stop.
    pub fn advance_abort(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        stop: &mut Stop,
        returns: Returns,
    ) -> Release {
        let State::Aborting(aborting) = &mut self.state else {
            unreachable!("{} has stopped when {:?}", self.txn, self.state)
        };
        aborting.was_accounted_for |= returns.are_accounted_for;
        let is_forced =
            aborting.force.is_none_or(|it| it <= cx.log.forced() || planted!("abort-unforced"));
        let is_veto = stop.abort().reason() == Reason::Vetoed;
        let is_unsound_veto = is_veto && !aborting.was_accounted_for;
        let is_in_doubt = is_unsound_veto || stop.cause() == Cause::Unknown;
        let is_closed = not_open(cx).is_some();
        let is_overdue = cx.now.since(stop.since()) >= UNFORCED_TIME_MAX || is_closed;
        let is_due = (returns.are_in || !is_in_doubt) && (is_forced || is_overdue) || is_closed;
        if is_due && !std::mem::replace(&mut aborting.is_announced, true) {
            let abort = match returns.deposed {
                _ if is_in_doubt && returns.is_past_deadline => {
                    Abort::new(Reason::Timeout, "its deadline passed")
                }
                _ if is_unsound_veto => {
                    let detail =
                        "a server vetoed it, but its hosts did not all confirm their calls";
                    Abort::new(Reason::Failure, detail)
                }
                _ if is_veto && !is_forced => {
                    Abort::lost(cx.config.host, "its birth host could not log a veto")
                }
                // A later term may have proved the veto, after a standby had overwritten what it rests on.
                Some(host) if is_veto && !planted!("veto-of-a-closed-term") => lost_its_part(host),
                _ => stop.abort().clone(),
            };
            stop.settle(abort.clone());
            stop.take_owners().for_each(|caller| caller.abort(cx, abort.clone()));
            // A root that has called nobody forces nothing. But it may have been rolled back, and have committed before.
            let is_guarded =
                aborting.guard != Guard::CalledNobody || planted!("idle-abort-unforced");
            self.announce(cx, shared, &abort, is_forced && is_guarded);
        }
        if is_forced && returns.are_in {
            self.state = State::Decided { is_logged: false };
            Release::All
        } else if is_overdue && returns.are_in {
            Release::Own
        } else {
            Release::None
        }
    }

    /// Tells the owner, or keeps the abort until it asks.
    pub fn announce(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        abort: &Abort,
        is_forced: bool,
    ) {
        let txn = self.txn;
        note_abort(cx, txn, abort);
        shared.events.push_back(Event::Aborted { txn, age: self.age, abort: abort.clone() });
        match std::mem::replace(&mut self.owner, Owner::Gone) {
            Owner::Beginning { session, tag } => owner::refuse(cx, session, tag, abort.clone()),
            Owner::Working(session) => drop(shared.aborted.insert(txn, (session, abort.clone()))),
            Owner::Waiting { session, tag } if is_forced => {
                owner::refuse(cx, session, tag, abort.clone())
            }
            Owner::Waiting { session, tag } => {
                shared.inquiries.refuse_commit(cx, txn, (session, tag), abort.clone())
            }
            Owner::HandedOver(_) | Owner::Gone => {}
        }
    }
}

/// The log limits the rate of each statement apart, so a storm of overload hides no deadlock.
fn note_abort(cx: &mut TxnContext, txn: TxnId, abort: &Abort) {
    cx.out.count(match abort.reason() {
        Reason::Failure => "aborts_failure",
        Reason::Deadlock => "aborts_deadlock",
        Reason::Timeout => "aborts_timeout",
        Reason::Requested => "aborts_requested",
        Reason::Vetoed => "aborts_vetoed",
        Reason::Overload => "aborts_overload",
        Reason::Conflict => "aborts_conflict",
    });
    let (reason, detail) = (abort.reason().word(), abort.detail.as_str());
    match abort.reason() {
        Reason::Requested | Reason::Vetoed => tracing::debug!(%txn, reason, detail, "aborted"),
        Reason::Overload if abort.is_in_line() => tracing::debug!(%txn, reason, detail, "aborted"),
        Reason::Deadlock => {
            let cycle = || abort.cycle.iter().map(|wait| wait.waiter).take(16).collect::<Vec<_>>();
            tracing::info!(%txn, reason, detail, cycle = ?cycle(), "aborted");
        }
        _ => tracing::info!(%txn, reason, detail, "aborted"),
    }
}
