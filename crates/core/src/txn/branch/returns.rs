//! Replies and returns, which bring the ballots back.
//!
//! Each return to another host is one record in this host's log, and holds the branch's ballot. If all its servers
//! are stores that have offered their votes, the ballot holds the vote and the redo too, so the root will not ask.
//! The caller uses a return only once it is [proved](crate::txn::proofs), unless it has [waived](crate::txn::waiver) that.

use amalgam_wire::{
    Abort, Answer, CallResult, HostId, Reason, Stamp, Vote,
    local::Reply,
    peer::{AskRenewal, Ballot, Renewal, Return},
};
use crc32c::{crc32c, crc32c_append};
use prost::Message;

use super::{Branch, State};
use crate::{
    SessionId,
    context::TxnContext,
    servers::ServerId,
    txn::{
        calls::{Call, Caller},
        causes::forgotten_call,
        coordinator::{Coordinator, owner::Owner},
        proofs::{Basis, digest_of},
        shared::Shared,
        withheld::Unproved,
    },
};

impl Branch {
    /// Answers the request to begin, once the id is proved.
    pub fn prove_id(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        session: SessionId,
        tag: u64,
    ) {
        cx.out.count("begins_proved");
        self.set_owner(Owner::Beginning { session, tag });
        // With the time, two histories cannot make the same pledge.
        self.guard_against_rollback(cx, shared, digest_of("begin", (self.txn, cx.now.0)));
        self.after_proof(cx, shared, Unproved::Begin);
    }

    /// A local server answers a call, and may offer its vote.
    pub fn handle_reply(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        server: ServerId,
        mut reply: Reply,
    ) {
        if !self.calls.is_for(reply.call, server) {
            return;
        }
        self.calls.listeners.note_reply(cx, reply.call);
        if let Some(taken) = &reply.taken {
            shared.early.follow(cx, self.txn, server, taken);
        }
        // Only a confirmed cycle may be called a deadlock, and only the root confirms one.
        if let Some(Answer::Aborted(abort)) = &mut reply.result.answer
            && abort.reason() == Reason::Deadlock
        {
            *abort = Abort::new(Reason::Conflict, &abort.detail);
        }
        let veto = |detail: &str| Abort::new(Reason::Vetoed, detail);
        if self.calls.has_any_within(reply.call) || self.withheld.has_reply_within(reply.call) {
            let abort = match reply.result.answer {
                Some(Answer::Aborted(abort)) => abort,
                _ => veto("a server replied before its own calls had returned"),
            };
            return self.fail(cx, shared, abort);
        }
        let Some(Call { caller, since, .. }) = self.untrack(cx, shared, reply.call) else {
            return;
        };
        self.participant.note_reply(server, &reply, cx.now.since(since));
        let (offer, locks_are_logged) = (reply.offer(), reply.locks_are_logged());
        match reply.result.answer {
            Some(Answer::Aborted(abort)) => self.fail_call(cx, shared, caller, abort),
            None => self.fail_call(cx, shared, caller, veto("a reply was empty")),
            Some(_) => {
                // No offer reads as "abort", and one covers only the calls that have been answered.
                if offer != Vote::Abort && !self.calls.is_calling(server) {
                    self.participant.take_offer(server, offer, locks_are_logged);
                }
                self.answer_for_host(cx, shared, caller, reply.result);
            }
        }
    }

    /// A callee has won a later term than its call names, and may run it only if it is still awaited.
    pub fn renew_call(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        from: HostId,
        AskRenewal { call, term }: AskRenewal,
    ) {
        if self.calls.made_to(from, call).is_none() || !self.may_stop() {
            return;
        }
        cx.out.count("calls_renewed");
        // In another history this root may have given the call up, and let its locks go.
        if self.is_root() && !planted!("renewal-unproved") {
            self.guard_against_rollback(cx, shared, digest_of("renewal", (call, term)));
        }
        if !planted!("renewed-call-keeps-its-term") {
            self.calls.renew(from, call, term);
        }
        cx.send(from, Renewal { call, term });
    }

    /// A return has come, and waits for its proof.
    pub fn note_returning(&mut self, from: HostId, returned: &Return) {
        self.calls.note_returning(from, returned.call);
    }

    /// Another host answers a call.
    pub fn handle_return(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        from: HostId,
        returned: Return,
    ) {
        let Some(call) = self.calls.made_to(from, returned.call) else { return };
        if returned.may_run_on() {
            if let Some(Answer::Aborted(abort)) =
                returned.result.answer.filter(|_| !call.is_returning)
            {
                self.abandon_call(cx, shared, call, abort);
            }
            return;
        }
        let merged =
            self.tree.take_ballots(cx, self.txn.birth, &self.calls, from, returned.ballots);
        self.untrack(cx, shared, call.stamp.sequence);
        match (returned.result.answer.as_ref(), merged) {
            (answer, _) if self.failure().is_some() => {
                if let Some(Answer::Aborted(abort)) = answer {
                    self.note_cause(abort);
                }
                self.advance(cx, shared);
            }
            (Some(Answer::Aborted(abort)), _) => {
                self.fail_call(cx, shared, call.caller, abort.clone())
            }
            (_, Err(abort)) => self.fail_call(cx, shared, call.caller, abort),
            _ => {
                // A callee that has restarted since may have forgotten that this very call was cancelled. It would
                // have had a call that names a term renewed.
                if self.is_root()
                    && call.callee_term.is_none()
                    && call.news != cx.news.version()
                    && !planted!("rerun-call-unproved")
                {
                    let digest = digest_of("return", (call.stamp, call.digest));
                    self.guard_against_rollback(cx, shared, digest);
                }
                self.answer(cx, shared, call.caller, returned.result);
                self.release_proved(cx, shared);
            }
        }
    }

    /// A return has waited in vain for its proof. No other will come, so a stopped branch must not wait for one.
    pub fn handle_unproved_return(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        (from, stamp): (HostId, Stamp),
        abort: Abort,
    ) {
        match self.calls.made_to(from, stamp) {
            Some(call) if self.has_stopped() => self.abandon_call(cx, shared, call, abort),
            _ => self.fail(cx, shared, abort),
        }
    }

    /// Answers a call with what this host itself has to say.
    pub fn answer_for_host(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        caller: Caller,
        result: CallResult,
    ) {
        let is_for_owner =
            self.is_root() && !matches!(caller, Caller::Peer { .. }) && caller.within().is_none();
        if is_for_owner && self.failure().is_none() && !planted!("local-reply-unproved") {
            let digest = digest_of("reply", (self.txn, shared.next_stamp(), cx.now.0));
            self.guard_against_rollback(cx, shared, add_result(digest, &result));
        }
        self.answer(cx, shared, caller, result);
    }

    /// Answers a call that leaves the transaction running.
    pub(super) fn answer(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        caller: Caller,
        result: CallResult,
    ) {
        if let Some(abort) = self.failure() {
            return self.fail_call(cx, shared, caller, abort.clone());
        }
        match (caller, &result.answer) {
            // A confirmation that was passed on waits for every subordinate.
            (Caller::Peer { .. }, _) if self.calls.has_any_by(caller) => {}
            (Caller::Peer { host, call }, _) => {
                self.participant.note_output();
                let may_vote = !self.is_root() && !self.is_late() && self.calls.is_empty();
                let basis = may_vote.then(|| self.participant.basis_of_offers(cx)).flatten();
                self.send_return(
                    cx,
                    shared,
                    host,
                    Return { call, result, ..Return::default() },
                    basis,
                );
            }
            (Caller::Token(stamp), _) => {
                self.calls.note_bearer_result(stamp, result);
                self.close_token_if_done(cx, shared, stamp);
            }
            (Caller::Retraction(call), _) => self.handle_retracted(cx, shared, call),
            (Caller::Root, Some(Answer::Rejected(why))) => {
                self.fail(cx, shared, Abort::new(Reason::Vetoed, why))
            }
            (Caller::Root | Caller::Confirmer { .. }, _) if self.calls.has_any_by(caller) => {}
            (Caller::Session { within, .. }, _)
                if within.is_some() || !self.is_root() || self.is_late() =>
            {
                self.show(cx, shared, caller, result)
            }
            _ => self.after_proof(cx, shared, Unproved::Reply(caller, result)),
        }
    }

    /// Logs a return and sends it. With a `vote` it binds the branch.
    pub(super) fn send_return(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        to: HostId,
        mut returned: Return,
        vote: Option<Basis>,
    ) {
        let digest = add_result(digest_of("return", returned.call), &returned.result);
        let basis = match vote.unwrap_or_else(|| Basis::cheapest(cx)) {
            Basis::Memory if self.waiver.applies(cx) => Basis::Waived,
            basis => basis,
        };
        returned.ballots = self.cast(cx, shared, basis, vote.is_some(), digest);
        returned.marks = cx.marks.of(self.txn);
        match cx.strain.has_spare_cpu() {
            true => returned.served_us = self.participant.take_served_us(),
            false => returned.strained_served_us = self.participant.take_served_us(),
        }
        shared.proofs.send(cx, to, returned.into(), basis);
    }

    /// Logs the branch's ballot, for a message with this digest that `basis` will prove. Gives up all the ballots that
    /// the message is to carry.
    pub(super) fn cast(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        basis: Basis,
        has_vote: bool,
        digest: u32,
    ) -> Vec<Ballot> {
        let mut own = Ballot {
            branch: self.stamp,
            position: shared.next_stamp(),
            superior: self.superior(),
            taken: self.tree.accounts().taken.clone(),
            confirmed: self.tree.accounts().confirmed.clone(),
            uncompared: cx.uncompared().iter().copied().collect(),
            ..self.participant.draft_ballot(cx, has_vote.then_some(basis))
        };
        let mut ballots = if self.is_root() { Vec::new() } else { self.tree.ballots_mut().take() };
        // With the time, two histories differ even if their servers have changed only their memory.
        let digest = digest_of(
            "ballot",
            (self.txn, digest, cx.now.0, Vec::from_iter(ballots.iter().map(|it| it.digest))),
        );
        own.digest = if planted!("digest-without-content") {
            digest_of("", own.position)
        } else {
            crc32c_append(digest, &own.encode_to_vec())
        };
        self.participant.cast(cx, &mut own, basis, self.is_late());
        ballots.push(own);
        ballots
    }

    /// Pledges a digest that only a rollback of this host could contradict, unless such proofs are waived.
    pub(super) fn guard_against_rollback(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        digest: u32,
    ) {
        if !self.waiver.applies(cx) {
            self.withheld.pledge(cx, &mut shared.proofs, digest);
        }
    }

    /// Does this once the branch's last pledge is proved.
    pub(super) fn after_proof(&mut self, cx: &mut TxnContext, shared: &mut Shared, then: Unproved) {
        self.withheld.hold(&mut shared.proofs, self.txn, then);
        self.release_proved(cx, shared);
    }

    pub(super) fn release_proved(&mut self, cx: &mut TxnContext, shared: &mut Shared) {
        let mut at = 0;
        while let Some(next) = self.withheld.proved(&shared.proofs, at) {
            let is_for_owner = matches!(next, Unproved::Reply(to, _) if to.within().is_none());
            if is_for_owner
                && self.is_root()
                && !self.is_late()
                && !self.tree.is_accounted_for(cx.config.host)
            {
                // The caller of an unconfirmed call has yet to return, unless it has forgotten that call.
                if self.calls.hosts().next().is_none() {
                    let abort = forgotten_call(cx);
                    return self.fail(cx, shared, abort);
                }
                // That caller may be waiting for a handler here, whose confirmation comes later.
                if self.tree.accounts().taken.is_empty() {
                    return;
                }
                at += 1;
                continue;
            }
            match self.withheld.take(at) {
                Unproved::Reply(caller, result) => self.show(cx, shared, caller, result),
                Unproved::Call(host, call) => cx.send(host, *call),
                Unproved::Begin => self.role.coordinator().show_id(cx),
                Unproved::Round => self.start_first_round(cx, shared),
            }
        }
    }

    /// Hands a reply to a caller on this host. Last calls take locks like others, so the votes wait for them.
    fn show(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        caller: Caller,
        result: CallResult,
    ) {
        assert!(
            matches!(self.state, State::Working | State::Preparing),
            "{:?} shows a reply",
            self.state
        );
        self.moved_at = cx.now;
        if self.is_root() {
            self.participant.note_output();
        }
        match caller.reserve(cx, &result) {
            Err(abort) => self.fail_call(cx, shared, caller, abort),
            Ok(()) if caller == Caller::Root => self.collect_votes(cx, shared),
            Ok(()) => caller.answer_with_receipt(
                cx,
                result,
                self.coordinator().and_then(Coordinator::receipt),
            ),
        }
    }
}

fn add_result(digest: u32, result: &CallResult) -> u32 {
    match &result.answer {
        Some(Answer::Reply(reply)) => crc32c_append(digest, reply),
        _ => digest ^ crc32c(&result.encode_to_vec()),
    }
}
