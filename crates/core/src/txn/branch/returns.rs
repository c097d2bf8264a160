//! Replies and returns, which bring the ballots back.
//!
//! Each return to another host is one record in this host's log, and holds the branch's ballot. If all its servers
//! are stores that have offered their votes, the ballot holds the vote and the redo too, so the root will not ask.
//! The caller uses a return only once it is [proved](crate::txn::proofs).

use amalgam_wire::{
    Abort, Answer, CallResult, HostId, Reason, Stamp, Vote,
    local::Reply,
    peer::{
        Ballot, HostTerm, Return, {self},
    },
    record::BallotName,
};
use crc32c::{crc32c, crc32c_append};
use prost::Message;

use super::{Branch, State, Subordinate};
use crate::{
    context::TxnContext,
    servers::ServerId,
    txn::{
        Shared,
        calls::{Call, Callee, Caller},
        digest_of, lost_its_part,
        proofs::Basis,
    },
};

/// With more exceptions than this, what is settled does not ride a ballot. The birth host asks for it.
const EXCEPTIONS_MAX: usize = 64;

/// What waits for an entry of this host's own log to be proved.
#[derive(Debug)]
pub(super) enum Unproved {
    /// For the owner it also waits until all calls are accounted for.
    Reply(Caller, CallResult),
    Call(HostId, Box<peer::Call>),
    /// The answer to a request to begin.
    Begin,
    /// The root's first round of Prepare.
    Round,
}

impl Branch {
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
        // Only a confirmed cycle may be called a deadlock, and only the root confirms one.
        if let Some(Answer::Aborted(abort)) = &mut reply.result.answer
            && abort.reason() == Reason::Deadlock
        {
            *abort = Abort::new(Reason::Conflict, &abort.detail);
        }
        let veto = |detail: &str| Abort::new(Reason::Vetoed, detail);
        let is_held = |(_, it): &(_, Unproved)| matches!(it, Unproved::Reply(to, _) if to.within() == Some(reply.call));
        if self.calls.has_any_within(reply.call) || self.unproved.iter().any(is_held) {
            let abort = match reply.result.answer {
                Some(Answer::Aborted(abort)) => abort,
                _ => veto("a server replied before its own calls had returned"),
            };
            return self.fail(cx, shared, abort);
        }
        let Some(Call { caller, since, .. }) = self.untrack(cx, shared, reply.call, |_| true)
        else {
            return;
        };
        self.served_us = cx.now.since(since).as_micros().try_into().ok();
        if reply.wants_last_call() {
            self.participants.note_last_call(server);
        }
        let (offer, locks_are_logged) = (reply.offer(), reply.locks_are_logged());
        match reply.result.answer {
            Some(Answer::Aborted(abort)) => self.fail_call(cx, shared, caller, abort),
            None => self.fail_call(cx, shared, caller, veto("a reply was empty")),
            Some(_) => {
                // No offer reads as "abort", and one covers only the calls that have been answered.
                if offer != Vote::Abort && !self.calls.is_calling(server) {
                    self.participants.take_offer(server, offer, locks_are_logged);
                }
                self.answer_for_host(cx, shared, caller, reply.result);
            }
        }
    }

    /// A return has come, and waits for its proof.
    pub fn note_returning(&mut self, from: HostId, returned: &Return) {
        if let Some(call) = self.calls.get_mut(returned.call.sequence) {
            call.is_returning |= (call.stamp, call.callee) == (returned.call, Callee::Peer(from));
        }
    }

    /// Another host answers a call.
    pub fn handle_return(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        from: HostId,
        returned: Return,
    ) {
        let is_it = |call: &Call| call.callee == Callee::Peer(from) && call.stamp == returned.call;
        let Some(call) = self.calls.get(returned.call.sequence).copied().filter(is_it) else {
            return;
        };
        if returned.may_run_on() {
            if let Some(Answer::Aborted(abort)) =
                returned.result.answer.filter(|_| !call.is_returning)
            {
                self.abandon_call(cx, shared, call, abort);
            }
            return;
        }
        let merged = self.take_ballots(cx, from, returned.ballots);
        self.untrack(cx, shared, call.stamp.sequence, is_it);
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
                // A callee that has restarted since may have forgotten that this very call was cancelled.
                if self.is_root()
                    && call.news != cx.news.version()
                    && !planted!("rerun-call-unproved")
                {
                    self.pledge =
                        shared.proofs.pledge(cx, digest_of("return", (call.stamp, call.digest)));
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
        let is_it = |call: &Call| call.callee == Callee::Peer(from) && call.stamp == stamp;
        match self.calls.get(stamp.sequence).copied().filter(is_it) {
            Some(call) if self.has_stopped() => self.abandon_call(cx, shared, call, abort),
            _ => self.fail(cx, shared, abort),
        }
    }

    /// Takes in the ballots of a return or a vote, which is proved.
    pub(super) fn take_ballots(
        &mut self,
        cx: &mut TxnContext,
        from: HostId,
        ballots: Vec<Ballot>,
    ) -> Result<(), Abort> {
        let (host, mut result) = (cx.config.host, Ok(()));
        for ballot in ballots.into_iter().filter(|ballot| ballot.host != host) {
            let Ballot { host: voter, branch: stamp, .. } = ballot;
            if voter == from
                && ballot.superior == Some(host)
                && self.subordinates.iter().all(|it| it.host != from)
            {
                self.subordinates.push(Subordinate {
                    host: from,
                    stamp,
                    is_awaited: false,
                    is_distant: false,
                });
            }
            if !planted!("ballots-rest-on-nothing") {
                self.rest_on(HostTerm { host: voter, term: ballot.position.term });
            }
            let is_confirmed = ballot.taken.iter().filter(|it| it.host == host).all(|&told| {
                let made = self.calls.get(told.last).filter(|it| it.callee == Callee::Peer(voter));
                self.accounts.confirm(voter, told, made.map(|it| it.digest))
                    || planted!("no-accounting")
            });
            // The root's ballot is only for its accounts.
            let is_same_branch =
                voter == self.txn.birth || self.ballots.merge(ballot) || planted!("half-a-branch");
            if !is_confirmed || !is_same_branch {
                cx.out.count("branches_lost_between_calls");
                result = Err(lost_its_part(voter));
            }
        }
        self.ballots.limit_redo(cx.config);
        if let Some((one, other)) = self.ballots.uncompared_pair(host, cx.uncompared()) {
            let why = format!(
                "host {one} has restarted, and has yet to compare its log with host {other}"
            );
            result = result.and(Err(Abort::new(Reason::Failure, &why)));
            cx.mediate(one, other, from);
        }
        result
            .and(self.closed_term(cx.news.table()).map_or(Ok(()), |host| Err(lost_its_part(host))))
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
            self.pledge = shared.proofs.pledge(cx, add_result(digest, &result));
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
                self.is_relied_on |= self.participants.is_any_two_phase();
                let basis = self.basis_of_vote(cx);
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
                if within.is_some() || !self.is_root() || self.is_late =>
            {
                self.show(cx, shared, caller, result)
            }
            _ => self.after_proof(cx, shared, Unproved::Reply(caller, result)),
        }
    }

    /// What would prove the vote in a return, if the return can have one.
    fn basis_of_vote(&self, cx: &mut TxnContext) -> Option<Basis> {
        let has_offers = self.calls.is_empty() && self.participants.have_all_voted();
        if self.is_root() || self.is_late || !has_offers || !self.participants.may_vote_unasked() {
            return None;
        }
        match Basis::cheapest(cx) {
            basis if self.participants.is_empty() => Some(basis),
            // A long run of calls should not pay a force for each.
            _ if self.records.redo().is_none() => (!self.is_bound).then_some(Basis::Disks),
            Basis::Memory if cx.log.would_collect(self.txn.birth) => Some(Basis::Memory),
            _ => Some(Basis::Disks),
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
        let basis;
        (returned.ballots, basis) = self.cast(cx, shared, vote, digest);
        returned.marks = cx.marks.of(self.txn);
        match cx.strain.has_spare_cpu() {
            true => returned.served_us = self.served_us.take(),
            false => returned.strained_served_us = self.served_us.take(),
        }
        shared.proofs.send(cx, to, returned.into(), basis);
    }

    /// Logs the branch's ballot, for a message with this digest. Gives up all the ballots that the message is to
    /// carry, and says what must prove it.
    pub(super) fn cast(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        vote: Option<Basis>,
        digest: u32,
    ) -> (Vec<Ballot>, Basis) {
        let basis = vote.unwrap_or_else(|| Basis::cheapest(cx));
        let mut own = Ballot {
            host: cx.config.host,
            branch: self.stamp,
            position: shared.next_stamp(),
            superior: self.superior(),
            vote: vote.map(|_| self.participants.strongest().into()),
            needs_outcome: self.participants.need_outcome().then_some(true),
            delayed: self.participants.is_any_delayed().then_some(true),
            last_calls: self.participants.last_calls(cx.servers),
            taken: self.accounts.taken.clone(),
            confirmed: self.accounts.confirmed.clone(),
            uncompared: cx.uncompared().iter().copied().collect(),
            ..Ballot::default()
        };
        match self.records.redo().filter(|_| basis == Basis::Memory) {
            _ if vote.is_none() => {}
            Some(redo) => own.redo = redo.into(),
            None => own.forced = self.participants.last_records(cx.servers),
        }
        let mut ballots = if self.is_root() { Vec::new() } else { self.ballots.take() };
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
        let name = BallotName { branch: own.branch, position: own.position, digest: own.digest };
        let closed = vote.map(|_| {
            self.participants
                .unlogged(cx.servers, self.is_late || planted!("restart-forgets-readers"))
        });
        if vote.is_some() {
            cx.out.count(if basis == Basis::Disks { "votes_forced" } else { "votes_from_memory" });
            self.is_bound = true;
            self.records.note_vote(name);
        }
        match closed.filter(|closed| own.needs_outcome() || !closed.is_empty()) {
            Some(closed) => self.records.log_prepared(cx, self.txn, closed, Some(name)),
            None if basis == Basis::Nothing => {}
            None => cx.log.pledge(own.digest),
        }
        own.settled = cx.log.settled(self.txn.birth).filter(|it| it.except.len() <= EXCEPTIONS_MAX);
        ballots.push(own);
        (ballots, basis)
    }

    /// Does this once the branch's last pledge is proved.
    pub(super) fn after_proof(&mut self, cx: &mut TxnContext, shared: &mut Shared, then: Unproved) {
        shared.proofs.await_proof(self.pledge, self.txn);
        self.unproved.push_back((self.pledge, then));
        self.release_proved(cx, shared);
    }

    pub(super) fn release_proved(&mut self, cx: &mut TxnContext, shared: &mut Shared) {
        let mut at = 0;
        while let Some((ticket, next)) = self.unproved.get(at)
            && shared.proofs.is_proved(*ticket)
        {
            let is_for_owner = matches!(next, Unproved::Reply(to, _) if to.within().is_none());
            if is_for_owner && self.is_root() && !self.is_late && !self.is_accounted_for(cx) {
                // The caller of an unconfirmed call has yet to return, unless it has forgotten that call.
                if self.calls.hosts().next().is_none() {
                    let abort = forgotten_call(cx);
                    return self.fail(cx, shared, abort);
                }
                // That caller may be waiting for a handler here, whose confirmation comes later.
                if self.accounts.taken.is_empty() {
                    return;
                }
                at += 1;
                continue;
            }
            match self.unproved.remove(at).expect("it was just seen").1 {
                Unproved::Reply(caller, result) => self.show(cx, shared, caller, result),
                Unproved::Call(host, call) => cx.send(host, *call),
                Unproved::Begin => self.show_id(cx),
                Unproved::Round => self.start_first_round(cx, shared),
            }
        }
    }

    pub(super) fn is_accounted_for(&self, cx: &TxnContext) -> bool {
        self.ballots.are_accounted_for(cx.config.host, &self.accounts)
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
        self.is_relied_on |= self.is_root() && self.participants.is_any_two_phase();
        match caller.reserve(cx, &result) {
            Err(abort) => self.fail_call(cx, shared, caller, abort),
            Ok(()) if caller == Caller::Root => self.collect_votes(cx, shared),
            Ok(()) => caller.answer_with_receipt(cx, result, self.receipt),
        }
    }
}

pub(super) fn forgotten_call(cx: &mut TxnContext) -> Abort {
    cx.out.count("trees_of_two_histories");
    Abort::new(Reason::Failure, "one of its hosts was rolled back, and has forgotten a call")
}

fn add_result(digest: u32, result: &CallResult) -> u32 {
    match &result.answer {
        Some(Answer::Reply(reply)) => crc32c_append(digest, reply),
        _ => digest ^ crc32c(&result.encode_to_vec()),
    }
}
