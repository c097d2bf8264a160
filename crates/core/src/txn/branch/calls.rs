//! Calls, which carry a transaction to servers and so grow its tree, and their returns, which bring
//! back the votes.
//!
//! A server may call only while it is itself being called or asked to vote, and may not answer before
//! its own calls have returned. So when the owner has no call outstanding, nobody has. And a call that
//! is lost aborts the transaction, so the root of one that commits has the latest ballot of every host.

use amalgam_wire::{
    Abort, Answer, CallResult, HostId, Reason, Secret, Stamp, Style, Vote,
    local::{Invoke, Recall, Reply},
    peer::{self, Return},
    record::Data,
};
use bytes::Bytes;

use super::{Branch, Currency, State, Subordinate};
use crate::{
    Recipient, SessionId,
    context::Context,
    servers::ServerId,
    txn::{
        Shared,
        call::{Call, Callee, Caller, Payload, Presented},
        held::Invocation,
        lost_its_part,
        owner::refuse,
        pledges::Traffic,
        unreachable,
    },
};

const CALLS_MAX: usize = 1 << 17;

impl Branch {
    /// Besides the owner, only a server that is being called or asked to vote may call.
    pub fn lets_call(&self, server: ServerId, within: Option<u64>) -> bool {
        match within {
            Some(call) => self.calls.is_for(call, server),
            None => self.failure().is_none() && self.participants.is_voting(server),
        }
    }

    /// Another host calls. The root cannot commit until that call returns, so an earlier vote no longer binds.
    pub fn accept_call(
        &mut self,
        cx: &mut Context,
        from: HostId,
        call: &peer::Call,
    ) -> Result<(), Abort> {
        // A caller that was set back may not know that the owner has asked to commit, or whose id this is.
        let is_stray = self.is_late && !call.late || self.chain.is_chained != call.is_chained();
        if is_stray && cx.config.makes_pledges() && self.failure().is_none() {
            cx.out.count("stray_calls");
            return Err(crate::txn::already_ended());
        }
        self.is_late |= call.late;
        match &self.state {
            State::Active | State::Preparing { .. } => {}
            State::Prepared => self.enter(cx.now, State::Active),
            _ => return Err(self.failure().cloned().unwrap_or_else(crate::txn::already_ended)),
        }
        if cx.config.makes_pledges() {
            self.traffic.note_received(Traffic::of_call(from, call));
        }
        Ok(())
    }

    /// Calls a service by its name, on this host or another.
    pub fn call(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        caller: Caller,
        (host, service): (HostId, String),
        payload: Payload,
    ) {
        if host != cx.config.host {
            return self.call_peer(cx, shared, caller, (host, service), payload, None);
        }
        match cx.servers.named(&service) {
            Some(server) if cx.servers[server].ready().is_some() => {
                self.invoke(cx, shared, caller, server, payload, None);
            }
            None if cx.replicas.own_ledger().stream(&service).is_none() => {
                let why = format!("host {host} has no service named {service:?}");
                self.answer(cx, shared, caller, Answer::Rejected(why).into());
            }
            _ => {
                let detail = format!("the service {service:?} on host {host} is not running");
                self.fail_call(cx, shared, caller, Abort::lost(host, detail));
            }
        }
    }

    /// With `redeems`, the callee is the bearer of a token instead of a service.
    pub fn call_peer(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        caller: Caller,
        (host, service): (HostId, String),
        payload: Payload,
        redeems: Option<Stamp>,
    ) {
        if redeems.is_none() && cx.peers.is_down(cx.now, host) {
            cx.out.count("calls_to_down_hosts");
            return self.fail_call(cx, shared, caller, unreachable(host));
        }
        let (is_last, payload) = (payload.is_none().then_some(true), payload.unwrap_or_default());
        let room = shared.pledges.check_room(cx);
        if let Err(abort) = room.and_then(|()| cx.reserve(Recipient::Peer(host), payload.len())) {
            return self.fail_call(cx, shared, caller, abort);
        }
        let Some(call) = self.track(cx, shared, caller, Callee::Peer(host)) else { return };
        let Self { txn, age, is_late: late, .. } = *self;
        let (timeout_ms, era, marks) =
            (self.timeout_ms(cx.now), shared.eras.present(), cx.marks.of(txn));
        let vouchers = self.vouchers(cx, shared);
        let is_chained = self.chain.is_chained.then_some(true);
        let call = peer::Call {
            call,
            txn,
            age,
            timeout_ms,
            service,
            payload,
            late,
            era,
            marks,
            redeems,
            is_chained,
            is_last,
            vouchers,
        };
        if cx.config.makes_pledges() {
            self.traffic.note_sent(Traffic::of_call(cx.config.host, &call));
        }
        if planted!("call-not-pledged")
            && call.vouchers.is_empty()
            && !late
            && shared.pledges.is_empty()
        {
            return cx.send(host, call);
        }
        self.pledge = shared.pledges.send(cx, txn, host, call);
    }

    /// Calls a server of this host, once the host knows that it has not been replaced.
    pub fn invoke(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        caller: Caller,
        server: ServerId,
        payload: Payload,
        bearer: Option<(SessionId, u64)>,
    ) {
        let Some(stamp) = self.track(cx, shared, caller, Callee::Server(server)) else {
            return bearer
                .into_iter()
                .for_each(|(to, tag)| refuse(cx, to, tag, too_many_calls(cx)));
        };
        let invocation =
            Invocation { txn: self.txn, call: stamp.sequence, server, payload, bearer };
        if let Some(invocation) = shared.held.pass(
            cx,
            invocation,
            shared.pledges.last_untold(server).filter(|_| !planted!("call-overtakes-abort")),
        ) {
            self.show_call(cx, shared, invocation);
        }
    }

    /// The transaction may have failed while the call was held.
    pub(super) fn deliver(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        invocation: Invocation,
    ) {
        if self.failure().is_some() || !self.calls.is_for(invocation.call, invocation.server) {
            return invocation.give_up(cx);
        }
        let bytes = invocation.payload.as_ref().map_or(0, Bytes::len);
        if let Err(abort) = cx.reserve_call(invocation.server, bytes) {
            self.fail(cx, shared, abort);
            return invocation.give_up(cx);
        }
        let Invocation { txn, call, server, payload, bearer } = invocation;
        self.participants.enlist(server, &cx.servers[server]);
        if cx.servers[server].style == Style::TwoPhase {
            self.currency = Currency::Unproved;
        }
        // The force for a new birth host runs while the server works.
        if !self.is_root() && cx.config.uses_coordinator_log() && cx.servers[server].coordinator_log
        {
            let is_new = cx.trust.grant(cx.now, txn, &cx.peers, &mut cx.replicas);
            cx.out.add("trust_grants", is_new.into());
        }
        let age = shared.clocks.age_here(cx.now, txn, self.age);
        let (late, timeout_ms) = (self.is_late, Some(self.timeout_ms(cx.now)));
        let (tag, marks) = (bearer.map(|(_, tag)| tag), cx.marks.of(txn));
        let (is_last, payload) = (payload.is_none().then_some(true), payload.unwrap_or_default());
        let invoke = Invoke {
            call,
            txn,
            age,
            payload,
            late,
            timeout_ms,
            tag,
            marks,
            is_last,
            caution: None,
        };
        cx.servers.invoke(server, invoke, &mut cx.out);
    }

    /// A server writes a record for the transaction. False if the record cannot count.
    pub fn note_record(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        server: ServerId,
        record: &Data,
    ) -> bool {
        let is_timely = self.participants.note_record(server);
        if is_timely && self.is_prepared() && !planted!("record-after-vote") {
            self.fail(cx, shared, Abort::new(Reason::Vetoed, "a server wrote after its offer"));
            return false;
        }
        if is_timely {
            self.records.push(&cx.config, record, !self.is_root());
        }
        is_timely
    }

    /// A local server answers a call, and may offer its vote.
    pub fn handle_reply(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        server: ServerId,
        reply: Reply,
    ) {
        let (offer, locks_are_logged) = (reply.offer(), reply.locks_are_logged());
        let is_it = |call: &Call| call.callee == Callee::Server(server);
        // A call that has left others behind stays outstanding, so that nobody takes it to be over.
        let is_hasty =
            self.calls.has_any_within(reply.call) || self.view.holds_reply_within(reply.call);
        let caller = match self.calls.get(reply.call).filter(|call| is_it(call)) {
            Some(_) if is_hasty => None,
            Some(_) => self.untrack(cx, shared, reply.call, is_it),
            None => return,
        };
        if reply.has_waited() {
            self.participants.note_wait();
        }
        if reply.wants_last_call() {
            self.participants.note_last_call(server);
        }
        let changed_nothing = reply.result.changed_nothing;
        let veto = |detail: &str| Abort::new(Reason::Vetoed, detail);
        let abort = match (reply.result.answer, caller) {
            // Only a confirmed cycle may be called a deadlock, and only the root confirms one.
            (Some(Answer::Aborted(abort)), _) if abort.reason() == Reason::Deadlock => {
                veto(&abort.detail)
            }
            (Some(Answer::Aborted(abort)), _) => abort,
            (_, None) => veto("a server replied before its own calls had returned"),
            (Some(answer), Some(caller)) => {
                // No offer reads as "abort", and one covers only the calls that have been answered.
                if offer != Vote::Abort && !self.calls.is_calling(server) {
                    self.participants.take_offer(server, offer, locks_are_logged);
                }
                if cx.servers[server].style == Style::TwoPhase {
                    self.vouch(cx, shared);
                    self.note_handled();
                }
                let result = CallResult { answer: Some(answer), changed_nothing };
                return self.answer(cx, shared, caller, result);
            }
            (None, _) => veto("a reply was empty"),
        };
        self.fail(cx, shared, abort.clone());
        if let Some(caller) = caller {
            self.answer_with_abort(cx, shared, caller, abort);
        }
    }

    /// Another host answers a call.
    pub fn handle_return(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        from: HostId,
        returned: Return,
    ) {
        let is_it = |call: &Call| call.callee == Callee::Peer(from) && call.stamp == returned.call;
        if returned.may_run_on() {
            if let Some(Answer::Aborted(abort)) = returned.result.answer
                && self.calls.get(returned.call.sequence).is_some_and(is_it)
            {
                self.fail(cx, shared, abort);
            }
            return;
        }
        // A branch that has failed keeps its callees in mind, to pass the root's word on to them.
        if self.failure().is_some() {
            return self.calls.note_over(returned.call.sequence, is_it);
        }
        let Some(caller) = self.untrack(cx, shared, returned.call.sequence, is_it) else { return };
        if let Some(Answer::Aborted(abort)) = returned.result.answer {
            return self.fail_call(cx, shared, caller, abort);
        }
        if cx.config.makes_pledges() {
            self.traffic.note_received(Traffic::of_return(from, returned.call, &returned.result));
        }
        let joined =
            returned.ballots.iter().find(|it| it.host == from && it.superior == cx.config.host);
        let taken = joined
            .map_or(Ok(()), |ballot| self.take_subordinate(from, ballot.branch))
            .and_then(|()| self.rest_on(cx, from, &returned.vouchers))
            .and_then(|()| self.ballots.merge(&cx.config, returned.ballots));
        match taken {
            Err(_) if planted!("half-a-branch") => self.answer(cx, shared, caller, returned.result),
            Ok(()) => self.answer(cx, shared, caller, returned.result),
            Err(host) => {
                cx.out.count("branches_lost_between_calls");
                self.fail_call(cx, shared, caller, lost_its_part(host));
            }
        }
    }

    /// The error is the host, if it has lost an earlier branch.
    fn take_subordinate(&mut self, host: HostId, stamp: Stamp) -> Result<(), HostId> {
        match self.subordinates.iter().find(|below| below.host == host) {
            Some(known) if known.stamp != stamp => return Err(host),
            Some(_) => {}
            None => self.subordinates.push(Subordinate { host, stamp, is_awaited: false }),
        }
        Ok(())
    }

    /// Answers a call that leaves the transaction running.
    fn answer(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        caller: Caller,
        result: CallResult,
    ) {
        if let Some(abort) = self.failure() {
            return self.answer_with_abort(cx, shared, caller, abort.clone());
        }
        if let Err(abort) = shared.pledges.check_room(cx).and_then(|()| caller.reserve(cx, &result))
        {
            return self.fail_call(cx, shared, caller, abort);
        }
        match caller {
            Caller::Peer { host, call } => {
                if cx.config.makes_pledges() {
                    self.traffic.note_sent(Traffic::of_return(cx.config.host, call, &result));
                }
                let ballots = self.vote_unasked(cx, shared);
                let vouchers = self.vouchers(cx, shared);
                let (era, marks) = (shared.eras.present(), cx.marks.of(self.txn));
                let returned =
                    Return { call, result, ballots, era, vouchers, marks, may_run_on: None };
                self.pledge = shared.pledges.send(cx, self.txn, host, returned);
            }
            Caller::Session { .. } => self.show(cx, shared, caller, result),
            Caller::Root => match result.answer {
                Some(Answer::Rejected(why)) => {
                    self.fail(cx, shared, Abort::new(Reason::Vetoed, why))
                }
                _ if self.calls.has_any_by(caller) => {}
                _ => self.show(cx, shared, caller, result),
            },
            Caller::Token(stamp) => {
                if result.changed_nothing() || matches!(result.answer, Some(Answer::Rejected(_))) {
                    self.calls.note_no_change(stamp);
                }
                if let Some(Answer::Reply(digest)) = &result.answer
                    && !planted!("digest-not-passed-on")
                {
                    self.calls.note_digest(stamp, digest);
                }
                self.close_token_if_done(cx, shared, stamp);
            }
        }
    }

    /// Notes a call as outstanding, and gives it a stamp. None if the transaction has failed instead.
    pub fn track(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        caller: Caller,
        callee: Callee,
    ) -> Option<Stamp> {
        if shared.calls.len() >= CALLS_MAX {
            self.fail_call(cx, shared, caller, too_many_calls(cx));
            return None;
        }
        let stamp = shared.next_stamp();
        shared.calls.insert(stamp.sequence, self.txn);
        self.calls.push(Call {
            stamp,
            caller,
            callee,
            since: cx.now,
            changed_nothing: false,
            is_over: false,
        });
        self.moved_at = cx.now;
        Some(stamp)
    }

    /// Ends a call, if it is outstanding and is the one that was meant.
    fn untrack(
        &mut self,
        cx: &Context,
        shared: &mut Shared,
        sequence: u64,
        is_it: impl Fn(&Call) -> bool,
    ) -> Option<Caller> {
        let call = self.calls.take(sequence, is_it)?;
        shared.calls.remove(&sequence);
        self.moved_at = cx.now;
        Some(call.caller)
    }

    /// Aborts for the sake of a call that is not, or no longer, outstanding.
    pub fn fail_call(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        caller: Caller,
        abort: Abort,
    ) {
        self.fail(cx, shared, abort.clone());
        self.answer_with_abort(cx, shared, caller, abort);
    }

    /// Another host hears of the abort at once, but that its call is over only when that is pledged.
    fn answer_with_abort(&self, cx: &mut Context, shared: &mut Shared, to: Caller, abort: Abort) {
        match to {
            Caller::Peer { host, call } if cx.config.makes_pledges() && !self.is_late => {
                to.abandon(cx, abort.clone());
                let over = Return { call, result: abort.into(), ..Return::default() };
                shared.pledges.send(cx, self.txn, host, over);
            }
            _ => to.abort(cx, abort),
        }
    }

    /// Somebody shows a [token](crate::txn::tokens). The first to do so is called in its name.
    pub fn present_token(&mut self, secret: &Secret) -> Option<Caller> {
        let (call, presented) = self.calls.token(secret)?;
        let is_first = *presented == Presented::Never || planted!("token-twice");
        is_first.then(|| *presented = Presented::Once).map(|()| Caller::Token(call.stamp))
    }

    /// The issuer of a token has its response, or has given up on it.
    pub fn recall_token(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        by: SessionId,
        recall: Recall,
    ) {
        let token = recall.secret[..].try_into().ok().and_then(|secret| self.calls.token(secret));
        let Some((call, presented)) = token.filter(|(it, _)| it.caller.session() == Some(by))
        else {
            return;
        };
        match *presented {
            Presented::Never => {
                cx.out.count("tokens_unused");
                let answer = Answer::Rejected("nobody redeemed the token".into());
                self.close_token(cx, shared, call.stamp, answer.into());
            }
            Presented::WithoutReceipt => {}
            _ if recall.has_receipt || planted!("no-receipt") => {
                *presented = Presented::WithReceipt;
                self.close_token_if_done(cx, shared, call.stamp);
            }
            _ => {
                cx.out.count("tokens_without_receipt");
                *presented = Presented::WithoutReceipt;
                // The bearer's host may have turned the request away because of an abort, and the news
                // of that may be behind the response. So that host fails, and its first reason stands.
                let (txn, abort) = (self.txn, lost_response());
                match self.calls.host_of_bearer(call.stamp) {
                    Some(host) => cx.send(host, peer::Objection { txn, abort }),
                    None => self.fail(cx, shared, abort),
                }
            }
        }
    }

    /// The bearer's reply and the issuer's recall come by different ways, in either order.
    fn close_token_if_done(&mut self, cx: &mut Context, shared: &mut Shared, stamp: Stamp) {
        match self.calls.idle_token(stamp) {
            Some(Presented::WithReceipt) => {
                let changed_nothing = self.calls.has_changed_nothing(stamp).then_some(true);
                let answer = Some(Answer::Reply(self.calls.digest(stamp)));
                self.close_token(cx, shared, stamp, CallResult { answer, changed_nothing });
            }
            Some(Presented::WithoutReceipt) => self.fail(cx, shared, lost_response()),
            Some(Presented::Never | Presented::Once) | None => {}
        }
    }

    fn close_token(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        stamp: Stamp,
        result: CallResult,
    ) {
        if let Some(caller) = self.untrack(cx, shared, stamp.sequence, |_| true) {
            if planted!("token-skips-validation") {
                return caller.answer(cx, result);
            }
            self.answer(cx, shared, caller, result);
        }
    }
}

fn lost_response() -> Abort {
    Abort::new(Reason::Failure, "a request was carried out, and its response was lost")
}

fn too_many_calls(cx: &Context) -> Abort {
    Abort::new(Reason::Overload, format!("host {} has too many calls outstanding", cx.config.host))
}
