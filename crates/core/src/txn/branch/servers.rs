//! The servers of this host: how calls reach them, what they write, and what follows when one quits or dies.

use amalgam_wire::{Abort, Reason, local::Invoke, peer::HostTerm, record::Data};
use bytes::Bytes;

use super::{Branch, State, Target};
use crate::{
    SessionId,
    context::TxnContext,
    servers::ServerId,
    txn::{
        calls::{Callee, Caller, Payload},
        causes::{already_ended, lost_its_part},
        coordinator::owner::refuse,
        participant::{BadRecord, held::Invocation},
        shared::Shared,
        snapshots,
    },
};

impl Branch {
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
        self.waiver.note_server(cx, server);
        let (call, named) = (stamp.sequence, self.deliveries.named_by(caller));
        let invocation = Invocation { txn: self.txn, call, server, payload, bearer, named };
        if let Some(invocation) = self.deliveries.pass(cx, &mut shared.proofs, stamp, invocation) {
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

    /// If the call is from a history that its caller has forgotten, an earlier vote may still commit. A store then
    /// starts again from its records, but a volatile one cannot. So before such a server is called again, each host
    /// on the call's way from the root proves that it waits for it, and so can no longer forget it unnoticed.
    pub fn deliver(&mut self, cx: &mut TxnContext, shared: &mut Shared, invocation: Invocation) {
        if self.is_late()
            || self.has_stopped()
            || !self.participant.has_volatile_vote_of(invocation.server)
            || self.waiver.applies(cx)
            || planted!("no-retraction")
        {
            return self.deliver_now(cx, shared, invocation);
        }
        cx.out.count("votes_retracted");
        let caller = Caller::Retraction(invocation.call);
        let origin = self.calls.get(invocation.call).and_then(|it| self.calls.origin_of_call(it));
        let host = origin.map_or(self.txn.birth, |it| it.host);
        self.deliveries.await_retraction(invocation);
        self.call_peer(cx, shared, caller, host, Target::Confirmation(origin, None));
    }

    pub(super) fn handle_retracted(&mut self, cx: &mut TxnContext, shared: &mut Shared, call: u64) {
        if let Some(invocation) = self.deliveries.take_retracted(call) {
            self.deliver_now(cx, shared, invocation);
        }
    }

    /// The transaction may have failed while the call was held.
    fn deliver_now(&mut self, cx: &mut TxnContext, shared: &mut Shared, invocation: Invocation) {
        if !self.calls.is_for(invocation.call, invocation.server) {
            return invocation.give_up(cx);
        }
        let bytes = invocation.payload.as_ref().map_or(0, Bytes::len);
        let user = (invocation.txn.birth, self.user);
        let room = match invocation.named {
            Some(named) if named.term < shared.last_stamp.term => {
                Err(lost_its_part(cx.config.host))
            }
            _ => self.participant.check_server(cx, invocation.server),
        };
        if let Err(abort) = room.and_then(|()| cx.reserve_call(invocation.server, user, bytes)) {
            self.fail(cx, shared, abort);
            return invocation.give_up(cx);
        }
        if let Err(abort) = self.check_rights(cx, &invocation) {
            cx.out.count("calls_forbidden");
            invocation.bearer.into_iter().for_each(|(to, tag)| refuse(cx, to, tag, abort.clone()));
            return self.fail(cx, shared, abort);
        }
        let Invocation { txn, call, server, payload, bearer, named } = invocation;
        let credential = self.credentials.of(call);
        let ([owner, caller], is_read_only) = (credential.fields(), credential.is_read_only);
        let stamp = shared.next_stamp();
        // Its caller counts on the end of that term to stop all that it leads to.
        let is_named = named.is_some() && !planted!("named-term-ignored");
        if self.participant.enlist(cx, server, stamp) || is_named {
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
            owner,
            caller,
            is_read_only: is_read_only.then_some(true),
            passes_after: shared.early.deliver(txn, server),
            parent: (self.calls.lineages.ancestors(cx.config.host, call))
                .find(|&it| self.calls.is_for(it, server)),
        };
        cx.servers.invoke(server, user, invoke, cx.out);
    }

    /// A last call needs no right, since the server has asked for it.
    fn check_rights(&mut self, cx: &TxnContext, invocation: &Invocation) -> Result<(), Abort> {
        let Some(payload) = &invocation.payload else { return Ok(()) };
        let credential = self.credentials.of(invocation.call);
        let is_snapshot = snapshots::is_snapshot(cx.marks.of(self.txn));
        if is_snapshot {
            snapshots::check_server(cx, invocation.server)?;
        }
        let terms = (credential.caller(), credential.is_read_only || is_snapshot);
        if cx.rights.judge(cx, &cx.servers[invocation.server], terms, payload)? {
            self.credentials.restrict(invocation.call);
        }
        Ok(())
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

    /// A local server aborts for a reason of its own.
    pub fn handle_quit(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        server: ServerId,
        abort: Abort,
    ) {
        if let Some(abort) =
            self.participant.judge_quit(cx, server, self.calls.is_calling(server), abort)
        {
            // Its locks may be gone already, as PostgreSQL's are.
            self.lose_locks(cx, shared, server, abort);
        }
    }

    /// A server's process has gone, and its locks with it.
    pub fn handle_server_lost(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        (session, server): (SessionId, ServerId),
    ) {
        let is_preparing = matches!(self.state, State::Preparing);
        if shared.early.store_of(self.txn) == Some(server) && !planted!("passer-reopens") {
            self.participant.keep_closed(cx, server);
        }
        if self.calls.involve(session, server)
            || self.participant.needs_locks_of(server, is_preparing)
        {
            self.participant.note_locks_lost(cx, server);
            let (name, host) = (&cx.servers[server].name, cx.config.host);
            let abort = Abort::lost(host, format!("{name:?} on host {host} has gone"));
            self.lose_locks(cx, shared, server, abort);
        }
        self.participant.forget(server);
    }

    fn lose_locks(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        server: ServerId,
        abort: Abort,
    ) {
        let had_locks = self.participant.members().is_two_phase(server);
        self.stop(cx, shared, abort, None, true);
        if had_locks && self.participant.is_relied_on() && !planted!("lost-locks-make-no-news") {
            self.declare_dead(cx);
        }
        self.advance_abort(cx, shared);
    }
}
