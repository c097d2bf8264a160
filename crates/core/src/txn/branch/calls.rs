//! Calls, which carry a transaction to servers and so grow its tree.
//!
//! A server may call only while it is itself being called or asked to vote, and may not answer before
//! its own calls have returned. So when the owner has no call outstanding, nobody has. And a call that
//! is lost aborts the transaction, so the root of one that commits has the latest ballot of every host.
//!
//! A call leaves at once. The root also logs each of its calls, and shows the reply only once that entry is proved:
//! a root that was rolled back may have ended the transaction, and have forgotten that.

use std::time::Duration;

use amalgam_wire::{
    Abort, Answer, HostId, Marks, Reason, Stamp, Style,
    local::Invoke,
    peer::{self, Audit, CallChain, CallKind, HostTerm},
    record::Data,
};
use bytes::Bytes;

use super::{Branch, State};
use crate::{
    Recipient, SessionId, Time,
    context::TxnContext,
    replica::Ticket,
    servers::{Duty, ServerId},
    txn::{
        calls::{Call, Callee, Caller, Payload},
        causes::{already_ended, lost_its_part, unreachable},
        coordinator::owner::refuse,
        participant::{BadRecord, held::Invocation},
        proofs::digest_of,
        shared::Shared,
        withheld::Unproved,
    },
};

const CALLS_MAX: usize = 1 << 17;

/// What a call to another host is for.
pub(in crate::txn) enum Target {
    Service(String, Payload),
    /// The process that has shown a token, by the request with this id.
    Bearer(Stamp),
    /// Nothing but the return. The callee may have to confirm that it has made a call.
    Confirmation(Option<CallChain>, Option<Audit>),
}

impl Branch {
    /// Besides the owner, only a server that is being called or asked to vote may call.
    pub fn lets_call(&self, server: ServerId, within: Option<u64>) -> bool {
        match within {
            Some(call) => self.calls.is_for(call, server),
            None => self.failure().is_none() && self.participant.members().is_voting(server),
        }
    }

    /// Another host calls.
    pub fn accept_call(
        &mut self,
        cx: &mut TxnContext,
        from: HostId,
        call: &peer::Call,
    ) -> Result<(), Abort> {
        if !matches!(self.state, State::Working | State::Preparing) {
            return Err(self.failure().cloned().unwrap_or_else(already_ended));
        }
        // A caller that was rolled back may not know that the owner has asked to commit, or whose id this is.
        let is_stray = self.is_late() && !call.late || self.chain.is_chained() != call.is_chained();
        if is_stray || !self.tree.take_call(from, call) {
            cx.out.count("stray_calls");
            return Err(already_ended());
        }
        if call.late {
            self.stage.make_late();
        }
        self.calls.lineages.expect(&call.lineage, &call.tasks);

        Ok(())
    }

    /// The call that a process is about to make comes from these tasks.
    pub fn expect_call(&mut self, tasks: &[u64]) {
        self.calls.lineages.expect(&[], tasks);
    }

    /// Calls a service by its name, on this host or another.
    pub fn call(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        caller: Caller,
        (host, service): (HostId, String),
        payload: Payload,
    ) {
        if host != cx.config.host {
            return self.call_peer(cx, shared, caller, host, Target::Service(service, payload));
        }
        match cx.servers.named(&service) {
            Some(server)
                if cx.servers[server].ready().is_some()
                    || cx.servers[server].is_expected(cx.now, cx.config.patience) =>
            {
                self.invoke(cx, shared, caller, server, payload, None);
            }
            None if cx.log.ledger().stream(&service).is_none() => {
                let why = format!("host {host} has no service named {service:?}");
                self.answer_for_host(cx, shared, caller, Answer::Rejected(why).into());
            }
            _ => {
                let detail = format!("the service {service:?} on host {host} is not running");
                self.fail_call(cx, shared, caller, Abort::lost(host, detail));
            }
        }
    }

    pub fn call_peer(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        caller: Caller,
        host: HostId,
        target: Target,
    ) {
        let (confirms, audit) = match target {
            Target::Confirmation(call, audit) => (call, audit),
            _ => (None, None),
        };
        let (service, payload, kind, redeems) = match target {
            Target::Service(service, Some(payload)) => (service, payload, None, None),
            Target::Service(service, None) => (service, Bytes::new(), Some(CallKind::Last), None),
            Target::Bearer(id) => (String::new(), Bytes::new(), None, Some(id)),
            Target::Confirmation(..) => {
                (String::new(), Bytes::new(), Some(CallKind::Confirm), None)
            }
        };
        if host >= cx.config.placement.hosts()
            || redeems.is_none() && cx.peers.is_down(cx.now, host)
            || cx.peers.is_closed(cx.now, host)
                && Marks::from(cx.marks.of(self.txn)).contains(Marks::RETRY | Marks::CAN_YIELD)
        {
            cx.out.count("calls_to_down_hosts");
            return self.fail_call(cx, shared, caller, unreachable(host));
        }
        if let Err(abort) = cx.reserve(Recipient::Peer(host), payload.len()) {
            return self.fail_call(cx, shared, caller, abort);
        }
        let Some(stamp) = self.track(cx, shared, caller, Callee::Peer(host)) else { return };
        self.participant.note_output();
        let call = peer::Call {
            call: stamp,
            txn: self.txn,
            age: self.age,
            timeout_ms: self.timeout_ms(cx.now),
            service,
            payload,
            late: self.is_late(),
            news: None,
            rests_on: self.tree.rests_on().to_vec(),
            kind: kind.map(Into::into),
            redeems,
            confirms,
            audit,
            marks: cx.marks.of(self.txn),
            is_chained: self.chain.is_chained().then_some(true),
            trace: self.observed.trace(),
            user: Some(self.user).filter(|&it| it != 0),
            lineage: self.calls.lineages.of(stamp.sequence).to_vec(),
            tasks: self.calls.lineages.tasks(stamp.sequence).to_vec(),
        };
        let digest = self.tree.make_call(host, &call);
        self.calls.get_mut(stamp.sequence).expect("it was just tracked").digest = digest;
        if self.is_late() && !planted!("late-call-unproved") {
            // The callee may have voted, and could not take this call back if this host forgot it.
            self.withheld.pledge(cx, &mut shared.proofs, digest);
            return self.after_proof(cx, shared, Unproved::Call(host, call.into()));
        }
        if self.is_root() && !planted!("call-unlogged") {
            self.withheld.pledge(cx, &mut shared.proofs, digest);
        }
        cx.send(host, call);
    }

    /// Calls a server of this host.
    pub fn invoke(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        caller: Caller,
        server: ServerId,
        payload: Payload,
        bearer: Option<(SessionId, u64)>,
    ) {
        let Some(stamp) = self.track(cx, shared, caller, Callee::Server(server)) else {
            let abort =
                self.failure().or(self.end().flatten()).cloned().unwrap_or_else(already_ended);
            return bearer.into_iter().for_each(|(to, tag)| refuse(cx, to, tag, abort.clone()));
        };
        let invocation =
            Invocation { txn: self.txn, call: stamp.sequence, server, payload, bearer };
        // Only the guardians know whether a standby has taken the service over. Other calls just keep their order.
        let ticket = if cx.servers[server].duty != Duty::Plain && !is_outdated(cx, server) {
            let ticket = shared.proofs.pledge(cx, digest_of("call", (self.txn, stamp, cx.now.0)));
            shared.proofs.await_proof(ticket, self.txn);
            ticket
        } else {
            Ticket::default()
        };
        if let Some(invocation) = self.deliveries.pass(&shared.proofs, ticket, invocation) {
            self.hold_or_deliver(cx, shared, invocation);
        }
    }

    pub(super) fn deliver_proved(&mut self, cx: &mut TxnContext, shared: &mut Shared) {
        while let Some(invocation) = self.deliveries.poll_proved(&shared.proofs) {
            self.hold_or_deliver(cx, shared, invocation);
        }
    }

    fn hold_or_deliver(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        invocation: Invocation,
    ) {
        if let Some(invocation) = shared.held.pass(cx, invocation) {
            self.deliver(cx, shared, invocation);
        }
    }

    /// Whether more of its records are likely to need a proof within that time, and none of them waits for this one.
    pub fn expects_reply(&self, now: Time, within: Duration) -> bool {
        !self.deliveries.are_proving() && self.calls.expect_reply(now, within)
    }

    /// If the call is from a history that its caller has forgotten, an earlier vote may still commit. A store then
    /// starts again from its records, but a volatile one cannot. So before such a server is called again, each host
    /// on the call's way from the root proves that it waits for it, and so can no longer forget it unnoticed.
    pub fn deliver(&mut self, cx: &mut TxnContext, shared: &mut Shared, invocation: Invocation) {
        if self.is_late()
            || self.has_stopped()
            || !self.participant.has_volatile_vote_of(invocation.server)
            || planted!("no-retraction")
        {
            return self.deliver_now(cx, shared, invocation);
        }
        cx.out.count("votes_retracted");
        let caller = Caller::Retraction(invocation.call);
        let origin = self.calls.get(invocation.call).and_then(|it| self.origin_of_call(it));
        let host = origin.map_or(self.txn.birth, |it| it.host);
        self.deliveries.await_retraction(invocation);
        self.call_peer(cx, shared, caller, host, Target::Confirmation(origin, None));
    }

    pub(super) fn handle_retracted(&mut self, cx: &mut TxnContext, shared: &mut Shared, call: u64) {
        if let Some(invocation) = self.deliveries.take_retracted(call) {
            self.deliver_now(cx, shared, invocation);
        }
    }

    fn check_server(&self, cx: &TxnContext, id: ServerId) -> Result<(), Abort> {
        let (server, host) = (&cx.servers[id], cx.config.host);
        if server.duty == Duty::Standby
            || server.duty == Duty::Draining && !self.has_participant(id)
        {
            return Err(Abort::lost(
                host,
                format!("{:?} is moving away from host {host}", server.name),
            ));
        }
        server.ready().filter(|_| !is_outdated(cx, id)).map(drop).ok_or_else(|| lost_its_part(host))
    }

    /// The transaction may have failed while the call was held.
    fn deliver_now(&mut self, cx: &mut TxnContext, shared: &mut Shared, invocation: Invocation) {
        if !self.calls.is_for(invocation.call, invocation.server) {
            return invocation.give_up(cx);
        }
        let bytes = invocation.payload.as_ref().map_or(0, Bytes::len);
        let user = (invocation.txn.birth, self.user);
        let room = self.check_server(cx, invocation.server);
        if let Err(abort) = room.and_then(|()| cx.reserve_call(invocation.server, user, bytes)) {
            self.fail(cx, shared, abort);
            return invocation.give_up(cx);
        }
        let Invocation { txn, call, server, payload, bearer } = invocation;
        let stamp = shared.next_stamp();
        if self.participant.enlist(cx, server, stamp) {
            self.tree.rest_on(HostTerm { host: cx.config.host, term: stamp.term });
        }
        let invoke = Invoke {
            call,
            txn,
            age: shared.clocks.age_here(cx.now, txn, self.age),
            late: self.is_late(),
            timeout_ms: Some(self.timeout_ms(cx.now)),
            tag: bearer.map(|(_, tag)| tag),
            marks: cx.marks.of(txn),
            is_last: payload.is_none().then_some(true),
            payload: payload.unwrap_or_default(),
            caution: None,
            traceparent: self.observed.traceparent(txn, cx.config.host, call),
            callers: self.calls.lineages.callers(call),
            tasks: self.calls.lineages.tasks(call).to_vec(),
            has_lineage: Some(true),
            parent: (self.calls.lineages.ancestors(cx.config.host, call))
                .find(|&it| self.calls.is_for(it, server)),
        };
        cx.servers.invoke(server, user, invoke, cx.out);
    }

    /// A server writes a record for the transaction. False if the record cannot count.
    pub fn note_record(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        server: ServerId,
        record: &Data,
    ) -> bool {
        let result = self.participant.note_record(cx.config, server, record, self.is_deciding());
        if let Err(BadRecord::AfterOffer) = result {
            self.fail(cx, shared, Abort::new(Reason::Vetoed, "a server wrote after its offer"));
        }
        result.is_ok()
    }

    /// Notes a call as outstanding, and gives it a stamp. None if the call has failed instead.
    pub fn track(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        caller: Caller,
        callee: Callee,
    ) -> Option<Stamp> {
        if self.failure().is_some() || shared.calls.len() >= CALLS_MAX || !shared.proofs.has_room()
        {
            let detail = format!("host {} has too many calls outstanding", cx.config.host);
            self.fail_call(cx, shared, caller, Abort::new(Reason::Overload, detail));
            return None;
        }
        let (stamp, news) = (shared.next_stamp(), cx.news.version());
        shared.calls.insert(stamp.sequence, self.txn);
        let is_callers =
            |it: &&CallChain| matches!(caller, Caller::Peer { host, .. } if host == it.host);
        let digest = self.tree.accounts().taken.iter().find(is_callers).map_or(0, |it| it.digest);
        let is_parallel = self.calls.has_any_beside(caller);
        self.calls.lineages.add(cx.config.host, stamp.sequence, caller, is_parallel);
        self.calls.push(Call {
            stamp,
            caller,
            callee,
            since: cx.now,
            digest,
            is_returning: false,
            news,
        });
        self.moved_at = cx.now;
        Some(stamp)
    }

    /// Ends a call, if it is outstanding and is the one that was meant.
    pub(super) fn untrack(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        sequence: u64,
        is_it: impl Fn(&Call) -> bool,
    ) -> Option<Call> {
        let call = self.calls.take(sequence, is_it)?;
        self.end_call(cx, shared, &call, None);
        self.moved_at = cx.now;
        Some(call)
    }

    /// A call is no longer outstanding, since it has been answered or the transaction aborts.
    pub(super) fn end_call(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        call: &Call,
        abort: Option<&Abort>,
    ) {
        shared.calls.remove(&call.stamp.sequence);
        self.observed.end_call(cx, self.txn, call, abort);
    }
}

/// Whether the news says that a standby, or this machine's successor, may have overwritten the server's data.
fn is_outdated(cx: &TxnContext, id: ServerId) -> bool {
    let server = &cx.servers[id];
    (server.duty != Duty::Plain || server.style == Style::TwoPhase)
        && cx.log.term() < cx.news.table().term(cx.config.host)
        && !planted!("former-host-ignores-news")
}
