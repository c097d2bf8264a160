//! What a host records for monitoring: figures for each service, and the spans of traced transactions.
//! No outcome depends on either.

use std::{collections::BTreeMap, time::Duration};

use amalgam_wire::{Abort, Delays, HostId, Traceparent, TxnId, inspect::ServiceFigures};
use rustc_hash::FxHashMap;

use crate::{
    Time,
    servers::{ServerId, Servers},
};

/// The driver takes the spans after each turn. One that does not must not fill the memory.
const SPANS_MAX: usize = 1 << 16;

/// A finished piece of a traced transaction's work on this host.
#[derive(Debug)]
pub struct Span {
    /// The trace, and the span that led to this one.
    pub parent: Traceparent,
    /// Its own id.
    pub id: u64,
    /// The transaction.
    pub txn: TxnId,
    /// What was done.
    pub operation: Operation,
    /// When it began.
    pub start: Time,
    /// When it ended.
    pub end: Time,
    /// The abort that ended it, if one did.
    pub abort: Option<Abort>,
}

/// What a [`Span`] covers.
#[derive(Debug)]
pub enum Operation {
    /// One try of a transaction, at its root, with its label.
    Transaction(Option<String>),
    /// From the owner's request to commit to the end.
    Commit,
    /// Another host's part, from its first call until it lets go of its locks.
    Branch,
    /// A call to this other host, as its sender sees it.
    Call(HostId),
    /// A call that a token carries over another transport, as its sender sees it.
    Request,
    /// A call to the server with this name. The name is empty if the process has not attached.
    Handler(String),
}

#[derive(Default)]
pub(crate) struct Observer {
    services: FxHashMap<ServerId, ServiceFigures>,
    spans: Vec<Span>,
    pub long_calls: Delays,
}

impl Observer {
    pub fn note_call(&mut self, server: ServerId, took: Duration) {
        self.services.entry(server).or_default().calls.record(took);
    }

    pub fn note_abort(&mut self, server: ServerId, abort: &Abort) {
        *self.services.entry(server).or_default().aborts.entry(abort.reason).or_default() += 1;
    }

    pub fn note_span(&mut self, span: Span) {
        if self.spans.len() < SPANS_MAX {
            self.spans.push(span);
        }
    }

    pub fn take_spans(&mut self) -> Vec<Span> {
        std::mem::take(&mut self.spans)
    }

    pub fn services(&self, servers: &Servers) -> BTreeMap<String, ServiceFigures> {
        let ready = servers.iter().filter(|it| it.ready().is_some());
        let ready = ready.map(|it| (it.name.clone(), ServiceFigures::default()));
        let called = self.services.iter().map(|(&id, it)| (servers[id].name.clone(), it.clone()));
        let mut services = BTreeMap::from_iter(ready);
        services.extend(called.filter(|(name, _)| !name.is_empty()));
        services
    }
}
