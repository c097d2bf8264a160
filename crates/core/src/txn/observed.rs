//! What a branch tells the host's [observer](crate::observer).
//!
//! A span's id is a hash of its transaction, its host and the number of its call. A callee knows all three of its
//! caller, so only the trace's id travels, and nothing is kept for a call.

use amalgam_wire::{Abort, Delays, HostId, Traceparent, TxnId, inspect::Delay, peer};
use siphasher::sip::SipHasher13;

use super::calls::{Call, Callee, Caller};
use crate::{
    Time,
    context::TxnContext,
    observer::{Operation, Span},
    servers::ServerId,
};

/// In the place of a call's number, for the spans that are not calls.
const BRANCH: u64 = 0;
const COMMIT: u64 = u64::MAX;

#[derive(Clone, Default)]
pub(crate) struct Observed {
    label: Option<Box<str>>,
    /// Of the branch's own span, if the transaction is traced.
    parent: Option<Box<Traceparent>>,
    /// The servers that it has called. The first is kept apart, so that the usual branch allocates nothing.
    first_server: Option<ServerId>,
    more_servers: Vec<ServerId>,
}

impl Observed {
    /// For the branch that this call from another host makes.
    pub fn joining(from: HostId, call: &peer::Call) -> Self {
        let span = || span_id(call.txn, from, call.call.sequence);
        let parent = call.trace.as_deref().map(|&trace| Traceparent { trace, span: span() }.into());
        Self { parent, ..Self::default() }
    }

    pub fn trace(&self) -> Option<Box<peer::TraceId>> {
        self.parent.as_ref().map(|it| it.trace.into())
    }

    pub fn label(&self) -> Option<String> {
        self.label.as_deref().map(Into::into)
    }

    /// Takes what the owner has said in its request to begin.
    pub fn annotate(&mut self, label: Option<&str>, traceparent: Option<&str>) {
        self.label = label.filter(|it| !it.is_empty()).map(Into::into);
        self.parent = traceparent.and_then(Traceparent::parse).map(Box::new);
    }

    /// For the handler of this call.
    pub fn traceparent(&self, txn: TxnId, host: HostId, call: u64) -> Option<String> {
        let trace = self.parent.as_ref()?.trace;
        Some(Traceparent { trace, span: span_id(txn, host, call) }.to_string())
    }

    /// A call is no longer outstanding, since it has been answered or the transaction aborts.
    pub fn end_call(
        &mut self,
        cx: &mut TxnContext,
        txn: TxnId,
        call: &Call,
        abort: Option<&Abort>,
    ) {
        let Observed { parent, first_server, more_servers, .. } = self;
        if let Callee::Server(server) = call.callee {
            let took = cx.now.since(call.since);
            cx.observer.note_call(server, took);
            if took >= Delays::SHORTEST {
                let (server, took_ms) = (cx.servers[server].name.clone(), took.as_millis() as u64);
                cx.observer.long_calls.note(Delay { txn, server, took_ms, ..Delay::default() });
            }
            if *first_server.get_or_insert(server) != server && !more_servers.contains(&server) {
                more_servers.push(server);
            }
        }
        let Some(trace) = parent.as_ref().map(|it| it.trace) else { return };
        let (host, outer) = match call.caller {
            Caller::Peer { host, call } => (host, call.sequence),
            Caller::Token(call) => (cx.config.host, call.sequence),
            caller => (cx.config.host, caller.within().unwrap_or(BRANCH)),
        };
        let parent = Traceparent { trace, span: span_id(txn, host, outer) };
        let operation = match call.callee {
            Callee::Server(server) => Operation::Handler(cx.servers[server].name.clone()),
            Callee::Peer(host) => Operation::Call(host),
            Callee::Token(..) => Operation::Request,
        };
        end_span(cx, txn, parent, (call.stamp.sequence, operation), call.since, abort);
    }

    /// To be called once, when the branch has ended. A root that was asked to commit says when that was.
    pub fn end_branch(
        &self,
        cx: &mut TxnContext,
        txn: TxnId,
        arrived_at: Time,
        commit_at: Option<Time>,
        abort: Option<&Abort>,
    ) {
        if let Some(abort) = abort {
            self.first_server
                .iter()
                .chain(&self.more_servers)
                .for_each(|&it| cx.observer.note_abort(it, abort));
        }
        let Some(&parent) = self.parent.as_deref() else { return };
        if let Some(commit_at) = commit_at {
            let own = Traceparent { span: span_id(txn, cx.config.host, BRANCH), ..parent };
            end_span(cx, txn, own, (COMMIT, Operation::Commit), commit_at, abort);
        }
        let operation = match txn.birth == cx.config.host {
            true => Operation::Transaction(self.label()),
            false => Operation::Branch,
        };
        end_span(cx, txn, parent, (BRANCH, operation), arrived_at, abort);
    }
}

#[cold]
fn end_span(
    cx: &mut TxnContext,
    txn: TxnId,
    parent: Traceparent,
    (number, operation): (u64, Operation),
    start: Time,
    abort: Option<&Abort>,
) {
    let id = span_id(txn, cx.config.host, number);
    let mut abort = abort.cloned();
    abort.iter_mut().for_each(Abort::abridge);
    cx.observer.note_span(Span { parent, id, txn, operation, start, end: cx.now, abort });
}

/// All releases must agree on this, since they trace together during an upgrade. Zero is no valid id.
fn span_id(txn: TxnId, host: HostId, number: u64) -> u64 {
    let words = [txn.birth.into(), txn.term, txn.sequence, host.into(), number];
    SipHasher13::new().hash(words.map(u64::to_le_bytes).as_flattened()).max(1)
}
