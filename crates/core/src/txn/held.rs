//! An old copy of a replaced host must not answer from its old state, even to a transaction that
//! will abort. So a call reaches its server only under the host's lease, or once the host's group has
//! confirmed it since the call came.
//!
//! It is the call that is held, and not the reply. The server then holds no locks meanwhile, and can
//! pass nothing on by calls of its own or by a transport that the daemon never sees.

use amalgam_wire::{Abort, HostId, Reason, TxnId, local::Invoke};
use bytes::Bytes;

use super::{Manager, owner::refuse};
use crate::{
    SessionId,
    context::Context,
    replica::{Standing, Ticket},
    servers::ServerId,
};

/// A call that is tracked, and that its server has yet to hear of.
pub(super) struct Invocation {
    pub txn: TxnId,
    pub call: u64,
    pub server: ServerId,
    pub payload: Bytes,
    /// The process that showed a token, and the tag of that request.
    pub bearer: Option<(SessionId, u64)>,
}

impl Manager {
    pub(super) fn invoke_or_hold(&mut self, cx: &mut Context, invocation: Invocation) {
        cx.replicas.note_call(cx.now);
        if cx.replicas.is_leased(cx.now) && self.held.is_empty() {
            self.deliver(cx, invocation);
        } else {
            cx.out.count("calls_held");
            self.held.push(cx.replicas.confirm(), invocation);
        }
    }

    pub(super) fn release_held(&mut self, cx: &mut Context, confirmed: Ticket) {
        let done = if cx.replicas.is_leased(cx.now) { Ticket(u64::MAX) } else { confirmed };
        while let Some(invocation) = self.held.pop_done(done) {
            self.deliver(cx, invocation);
        }
    }

    /// A host that is not open would hold calls for long, so it aborts them. Delivering one after that
    /// only answers its bearer.
    pub(super) fn watch_held(&mut self, cx: &mut Context) {
        let (host, standing) = (cx.config.host, cx.replicas.standing());
        while standing != Standing::Open
            && let Some(invocation) = self.held.pop_done(Ticket(u64::MAX))
        {
            if self.calls.contains_key(&invocation.call) {
                self.fail(cx, invocation.txn, not_open(host, &standing));
            }
            self.deliver(cx, invocation);
        }
    }

    /// Its transaction may have aborted meanwhile, and then only a bearer is still waiting.
    fn deliver(&mut self, cx: &mut Context, invocation: Invocation) {
        let Invocation { txn, call, server, payload, bearer } = invocation;
        if self.calls.contains_key(&call)
            && let Err(abort) = cx.reserve_call(server, payload.len())
        {
            self.fail(cx, txn, abort);
        }
        let branch = self.branches.get_mut(&txn).filter(|_| self.calls.contains_key(&call));
        let Some(branch) = branch.filter(|branch| branch.doomed.is_none()) else {
            if let Some((session, tag)) = bearer {
                refuse(cx, session, tag, Abort::new(Reason::Failure, "it had already ended"));
            }
            return;
        };
        branch.enlist(server, cx.servers[server].style);
        let (age, late, tag) = (branch.age, branch.late, bearer.map(|(_, tag)| tag));
        let timeout_ms = Some(branch.timeout_ms(cx.now));
        let caution = self.clog_gauge.caution(cx.now, branch.can_yield).map(Into::into);
        let invoke = Invoke { call, txn, age, payload, late, caution, timeout_ms, tag };
        cx.servers.invoke(server, invoke, &mut cx.out);
    }
}

pub(super) fn not_open(host: HostId, standing: &Standing) -> Abort {
    Abort::lost(host, format!("host {host} is not open: {standing}"))
}
