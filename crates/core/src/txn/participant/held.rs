//! Calls that wait for their host, or for their server.
//!
//! A host that has lost the lead of its group for a moment, or closes a [gap](crate::fencing) after that, holds
//! new calls instead of failing them. So does one that is [taking a service over](crate::failover), or that has made
//! a store start again.

use std::collections::VecDeque;

use amalgam_wire::{Abort, TxnId};

use crate::{
    SessionId, Time,
    context::TxnContext,
    replica::Standing,
    servers::{Duty, ServerId},
    txn::{
        calls::Payload,
        causes::{already_ended, not_open},
        coordinator::owner::refuse,
    },
};

/// A call that is outstanding, and that its server has yet to hear of.
pub(crate) struct Invocation {
    pub txn: TxnId,
    pub call: u64,
    pub server: ServerId,
    pub payload: Payload,
    /// The process that showed a token, and the tag of that request.
    pub bearer: Option<(SessionId, u64)>,
}

impl Invocation {
    /// Its transaction has aborted, and only a bearer is still waiting.
    pub fn give_up(self, cx: &mut TxnContext) {
        if let Some((session, tag)) = self.bearer {
            refuse(cx, session, tag, already_ended());
        }
    }

    fn must_wait(&self, cx: &TxnContext) -> bool {
        let server = &cx.servers[self.server];
        let is_opening = server.is_closed() && server.duty != Duty::Standby
            || server.is_expected(cx.now, cx.config.patience);
        cx.log.standing() != Standing::Open || is_opening
    }
}

/// In the order in which they came, each with the time of that.
#[derive(Default)]
pub(crate) struct HeldCalls(VecDeque<(Time, Invocation)>);

impl HeldCalls {
    /// Gives the call back if it may be delivered at once, and otherwise holds it.
    pub fn pass(&mut self, cx: &mut TxnContext, invocation: Invocation) -> Option<Invocation> {
        if !invocation.must_wait(cx) && self.0.iter().all(|(_, it)| it.server != invocation.server)
        {
            return Some(invocation);
        }
        cx.out.count("calls_held");
        self.0.push_back((cx.now, invocation));
        None
    }

    /// Takes out those that wait no longer. Each may be delivered, or has the reason why not.
    pub fn release(&mut self, cx: &TxnContext) -> Vec<(Invocation, Option<Abort>)> {
        let mut released = Vec::new();
        for (since, invocation) in std::mem::take(&mut self.0) {
            if !invocation.must_wait(cx) {
                released.push((invocation, None));
            } else if let Some(abort) = not_open(cx) {
                released.push((invocation, Some(abort)));
            } else if cx.now.since(since) >= cx.config.patience {
                let (server, host) = (&cx.servers[invocation.server], cx.config.host);
                let why = match server.is_closed() {
                    true => "waits for commits that its host may lack",
                    false => "is still starting",
                };
                let detail = format!("{:?} on host {host} {why}", server.name);
                released.push((invocation, Some(Abort::lost(host, detail))));
            } else {
                self.0.push_back((since, invocation));
            }
        }
        released
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
