//! What a [plan](crate::plans) needs of the manager, beyond what any owner may ask.

use amalgam_wire::{
    Abort, Answer, Reason, TxnId,
    flows::Label,
    local::{Call, Confirm, Issue, LocksKept, Quit, Recall, Request},
};
use bytes::Bytes;

use super::{Manager, branch::Branch, calls::Caller, early::misled};
use crate::{SessionId, Time, context::TxnContext, servers::ServerId};

impl Manager {
    /// Answers like a call, once the id is proved. Unlike a request to begin, this holds back none of the calls, and
    /// its proof is theirs too.
    pub fn prove_id(&mut self, cx: &mut TxnContext, session: SessionId, tag: u64, txn: TxnId) {
        let (caller, proved) =
            (Caller::Session { session, tag, within: None }, Answer::Reply(Bytes::new()).into());
        match self
            .step(cx, txn, |root, cx, shared| root.answer_for_host(cx, shared, caller, proved))
        {
            Some(()) => {}
            None => caller.abort(cx, self.why_no_part(session, txn)),
        }
    }

    /// No handler of the plan is at work, so it must now be decided in time or make its last calls.
    pub fn shorten_deadline(&mut self, now: Time, txn: TxnId) {
        self.table.get_mut(txn).into_iter().for_each(|root| root.shorten_deadline(now));
    }

    /// The plan makes its last calls, which have all the time that its owner has given it.
    pub fn restore_deadline(&mut self, txn: TxnId) {
        self.table.get_mut(txn).into_iter().for_each(Branch::restore_deadline);
    }

    /// Which call of a plan has led to the outstanding call of this number, over any hops.
    pub fn place_in_plan(&self, call: u64) -> Option<u32> {
        let branch = self.table.get(*self.shared.calls.get(&call)?)?;
        Label::place_in_plan(branch.calls().lineages.tasks(call))
    }
}

/// [Early locks](super::early).
impl Manager {
    /// The plan's next so many calls are its last. Their store may pass its locks on, unless some vote is missing.
    pub fn allow_early_locks(
        &mut self,
        cx: &mut TxnContext,
        txn: TxnId,
        store: ServerId,
        calls: u32,
    ) {
        if cx.servers[store].passes_locks
            && self.table.get(txn).is_some_and(|it| it.lacks_only(cx, store))
        {
            cx.out.count("plans_with_early_locks");
            self.shared.early.allow(txn, store, calls);
        }
    }

    /// Lets one plan go on that has waited for another. False if there is none.
    pub fn wake_taker(&mut self, cx: &mut TxnContext) -> bool {
        let woken = self.shared.early.poll_woken();
        woken.map(|txn| self.step(cx, txn, Branch::follow)).is_some()
    }

    /// The next request of a handler that has waited for its store to settle. It is to be served like a new one.
    pub fn poll_released(&mut self) -> Option<(SessionId, Request)> {
        self.shared.early.poll_released()
    }

    /// Gives the request back, unless it could show others a write that is yet to commit, or follows one that could.
    pub(super) fn hold_for_early_locks(
        &mut self,
        cx: &mut TxnContext,
        session: SessionId,
        request: Request,
    ) -> Option<Request> {
        let txn = match request {
            _ if self.shared.early.is_empty() => None,
            Request::Call(Call { txn, .. })
            | Request::Issue(Issue { txn, .. })
            | Request::Recall(Recall { txn, .. })
            | Request::Confirm(Confirm { txn, .. })
            | Request::Quit(Quit { txn, .. }) => Some(txn),
            Request::Reply(ref reply) => self.shared.calls.get(&reply.call).copied(),
            _ => None,
        };
        let is_reply = matches!(request, Request::Reply(_));
        let caller = txn.zip(cx.servers.of(session));
        let must_hold = |&(txn, server): &_| self.shared.early.must_hold(cx, txn, server, is_reply);
        let Some((txn, _)) = caller.filter(must_hold) else {
            return Some(request);
        };
        if !self.shared.early.hold(txn, session, request) {
            let detail =
                "a handler has made too many calls at once, with a lock that it took early";
            self.fail(cx, txn, Abort::new(Reason::Overload, detail));
        }
        None
    }

    pub(super) fn handle_locks_kept(
        &mut self,
        cx: &mut TxnContext,
        server: ServerId,
        kept: LocksKept,
    ) {
        if self.shared.early.store_of(kept.txn) == Some(server) {
            if kept.is_misled {
                self.fail(cx, kept.txn, misled());
            }
            self.shared.early.end_leave(kept.txn);
        }
    }
}
