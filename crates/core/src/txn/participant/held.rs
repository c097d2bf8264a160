//! Calls that wait for their host, or for their server.
//!
//! A host that has lost the lead of its group for a moment, or closes a [gap](crate::fencing) after that, holds
//! new calls instead of failing them. So does one that is [taking a service over](crate::failover), or that has made
//! a store start again.
//!
//! A call that names an earlier term of this host also waits for its caller to renew it. That may have given it up, on
//! the [news](crate::news) that the term is closed.

use std::collections::VecDeque;

use amalgam_wire::{
    Abort, HostId, Stamp, TxnId,
    peer::{AskRenewal, Renewal},
};
use rustc_hash::FxHashSet;

use crate::{
    SessionId, Time,
    context::TxnContext,
    replica::Standing,
    servers::{Duty, ServerId},
    txn::{
        calls::Payload,
        causes::{already_ended, not_open, unreachable},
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
    pub named: Option<NamedTerm>,
}

/// The term in which another host's call may run here.
#[derive(Clone, Copy)]
pub(crate) struct NamedTerm {
    pub term: u64,
    caller: HostId,
    call: Stamp,
    /// The latest term for which its renewal has been asked.
    asked_for: u64,
}

impl NamedTerm {
    pub fn new(caller: HostId, call: Stamp, term: u64) -> Self {
        Self { term, caller, call, asked_for: term }
    }

    fn is_stale(&self, cx: &TxnContext) -> bool {
        self.term < cx.log.term()
    }

    /// The answer is on its way while the host opens.
    fn ask_if_stale(&mut self, cx: &mut TxnContext) {
        if let Some(term) = cx.log.groups().own_won_term().filter(|&it| self.asked_for < it) {
            self.asked_for = term;
            cx.send(self.caller, AskRenewal { call: self.call, term });
            if planted!("stale-call-runs") {
                self.term = term;
            }
        }
    }
}

impl Invocation {
    /// Its transaction has aborted, and only a bearer is still waiting.
    pub fn give_up(self, cx: &mut TxnContext) {
        if let Some((session, tag)) = self.bearer {
            refuse(cx, session, tag, already_ended());
        }
    }

    fn must_wait(&self, cx: &TxnContext) -> bool {
        self.waits_for_host(cx) || self.named.is_some_and(|it| it.is_stale(cx))
    }

    fn waits_for_host(&self, cx: &TxnContext) -> bool {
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

    pub fn renew(&mut self, from: HostId, renewal: Renewal) {
        let mut named = self.0.iter_mut().filter_map(|(_, it)| it.named.as_mut());
        if let Some(named) = named.find(|it| (it.caller, it.call) == (from, renewal.call)) {
            named.term = named.term.max(renewal.term);
        }
    }

    /// Takes out those that wait no longer. Each may be delivered, or has the reason why not.
    pub fn release(&mut self, cx: &mut TxnContext) -> Vec<(Invocation, Option<Abort>)> {
        let (mut released, mut waiting) = (Vec::new(), FxHashSet::default());
        for (since, mut invocation) in std::mem::take(&mut self.0) {
            invocation.named.iter_mut().for_each(|it| it.ask_if_stale(cx));
            let line = (invocation.txn, invocation.server);
            if !invocation.must_wait(cx) && !waiting.contains(&line) {
                released.push((invocation, None));
            } else if let Some(abort) = not_open(cx) {
                released.push((invocation, Some(abort)));
            } else if cx.now.since(since) < cx.config.patience {
                waiting.insert(line);
                self.0.push_back((since, invocation));
            } else if let Some(named) = invocation.named.filter(|_| !invocation.waits_for_host(cx))
            {
                released.push((invocation, Some(unreachable(named.caller))));
            } else {
                let (server, host) = (&cx.servers[invocation.server], cx.config.host);
                let why = match server.is_closed() {
                    true => "waits for commits that its host may lack",
                    false => "is still starting",
                };
                let detail = format!("{:?} on host {host} {why}", server.name);
                released.push((invocation, Some(Abort::lost(host, detail))));
            }
        }
        released
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
