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
    Abort, Answer, HostId, Marks, Reason, Stamp, peer,
    peer::{Audit, CallChain, CallKind},
};
use bytes::Bytes;

use super::{Branch, State};
use crate::{
    Recipient, Time,
    context::TxnContext,
    servers::ServerId,
    stragglers::Turn,
    txn::{
        calls::{Call, Callee, Caller, Payload},
        causes::{already_ended, unreachable},
        index::Tie,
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
        self.waiver.note_call(call);
        if call.late {
            self.stage.make_late();
        }
        self.calls.lineages.expect(&call.lineage, &call.tasks);
        self.credentials.expect(call);
        self.deliveries.expect(call);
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
            || redeems.is_none()
                && cx.peers.is_shunned(cx.now, host)
                && Marks::from(cx.marks.of(self.txn)).contains(Marks::CAN_YIELD)
            || cx.peers.is_closed(cx.now, host)
                && Marks::from(cx.marks.of(self.txn)).contains(Marks::RETRY | Marks::CAN_YIELD)
        {
            cx.out.count("calls_to_down_hosts");
            return self.fail_call(cx, shared, caller, unreachable(host));
        }
        if (kind, redeems) == (None, None) && self.is_past_cutoff(cx, host) {
            cx.out.count("calls_past_a_cutoff");
            return self.fail_call(cx, shared, caller, Abort::behind(host));
        }
        if let Err(abort) = cx.reserve(Recipient::Peer(host), payload.len()) {
            return self.fail_call(cx, shared, caller, abort);
        }
        // A late call is given up without a death anyway, and a confirmation starts no handler.
        let callee_term = (cx.news.open_terms.to_name(host, cx.news.table(), cx.config))
            .filter(|_| !self.is_late() && kind.is_none());
        let callee = (Callee::Peer(host), callee_term);
        let Some(stamp) = self.track_naming(cx, shared, caller, callee) else { return };
        if let Err(abort) = self.credentials.check_departure(cx, stamp.sequence) {
            self.untrack(cx, shared, stamp.sequence);
            return self.fail_call(cx, shared, caller, abort);
        }
        let credential = self.credentials.of(stamp.sequence);
        let ([owner, called_by], is_read_only) = (credential.fields(), credential.is_read_only);
        self.participant.note_output();
        // A confirmation must also find out a host that has been taken over.
        let waives_proof = self.waiver.extends_to_callees(cx)
            && (kind != Some(CallKind::Confirm) || planted!("confirmation-unproved"));
        let call = peer::Call {
            call: stamp,
            txn: self.txn,
            age: self.age,
            timeout_ms: self.timeout_ms(cx.now),
            service,
            payload,
            late: self.is_late(),
            news: None,
            lag_us: None,
            rests_on: self.tree.rests_on().to_vec(),
            kind: kind.map(Into::into),
            redeems,
            confirms,
            audit,
            waives_proof: waives_proof.then_some(true),
            marks: cx.marks.of_call(self.txn),
            is_chained: self.chain.is_chained().then_some(true),
            trace: self.observed.trace(),
            user: Some(self.user).filter(|&it| it != 0),
            lineage: self.calls.lineages.of(stamp.sequence).to_vec(),
            tasks: self.calls.lineages.tasks(stamp.sequence).to_vec(),
            owner,
            caller: called_by,
            is_read_only: is_read_only.then_some(true),
            callee_term,
        };
        let digest = self.tree.make_call(host, &call);
        self.calls.note_sent(stamp, digest);
        if self.is_late() && !planted!("late-call-unproved") {
            // The callee may have voted, and could not take this call back if this host forgot it.
            self.guard_against_rollback(cx, shared, digest);
            return self.after_proof(cx, shared, Unproved::Call(host, call.into()));
        }
        if self.is_root() && !planted!("call-unlogged") {
            self.guard_against_rollback(cx, shared, digest);
        }
        cx.send(host, call);
    }

    /// Whether it should give up its locks and wait, since that host cannot keep up. Not once the host has worked for it.
    fn is_past_cutoff(&self, cx: &TxnContext, host: HostId) -> bool {
        matches!(cx.stragglers.turn(cx.now, host, self.age), Some(Turn::Wait(_)))
            && Marks::from(cx.marks.of(self.txn)).contains(Marks::CAN_YIELD)
            && !self.is_late()
            && host != self.txn.birth
            && !self.rests_on(host)
            && !self.awaited().chain(self.tree.subordinates()).any(|it| it == host)
    }

    /// Whether more of its records are likely to need a proof within that time, and none of them waits for this one.
    pub fn expects_reply(&self, now: Time, within: Duration) -> bool {
        !self.deliveries.are_proving() && self.calls.expect_reply(now, within)
    }

    /// At a root whose proofs only its replies wait for: since when those have also waited for other hosts' returns.
    pub fn awaits_peers_since(&self) -> Option<Time> {
        let is_working = self.is_root() && matches!(self.state, State::Working) && !self.is_late();
        self.calls.await_peers_since().filter(|_| is_working && !self.deliveries.are_proving())
    }

    /// Notes a call as outstanding, and gives it a stamp. None if the call has failed instead.
    pub fn track(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        caller: Caller,
        callee: Callee,
    ) -> Option<Stamp> {
        self.track_naming(cx, shared, caller, (callee, None))
    }

    /// The same, for a call that may name its callee's term.
    fn track_naming(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        caller: Caller,
        (callee, callee_term): (Callee, Option<u64>),
    ) -> Option<Stamp> {
        if self.failure().is_some() || shared.calls.len() >= CALLS_MAX || !shared.proofs.has_room()
        {
            let detail = format!("host {} has too many calls outstanding", cx.config.host);
            self.fail_call(cx, shared, caller, Abort::new(Reason::Overload, detail));
            return None;
        }
        let stamp = shared.next_stamp();
        shared.calls.insert(stamp.sequence, self.txn);
        let digest = match caller {
            Caller::Peer { host, .. } => self.tree.accounts().digest_from(host),
            _ => 0,
        };
        self.calls.start(cx, stamp, (caller, callee), digest, callee_term);
        caller.session().into_iter().for_each(|it| self.ties.note(Tie::Session(it)));
        match callee {
            Callee::Server(server) => self.ties.note(Tie::Server(server)),
            Callee::Peer(host) => self.ties.note(Tie::Host(host)),
            Callee::Token(..) => {}
        }
        let is_by_owner = caller.within().is_none() && !self.is_late();
        self.credentials.add(cx, stamp.sequence, caller, is_by_owner);
        self.moved_at = cx.now;
        Some(stamp)
    }

    /// Ends a call, if it is outstanding.
    pub(super) fn untrack(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        sequence: u64,
    ) -> Option<Call> {
        let call = self.calls.take(sequence)?;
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
        self.credentials.remove(call.stamp.sequence);
        self.observed.end_call(cx, self.txn, call, abort);
    }
}
