//! A branch's calls to the servers of this host, while they wait for proofs.

use std::collections::VecDeque;

use amalgam_wire::{Stamp, Style, peer};

use super::held::{Invocation, NamedTerm};
use crate::{
    context::TxnContext,
    replica::Ticket,
    servers::{Duty, ServerId},
    txn::{
        calls::Caller,
        proofs::{Proofs, digest_of},
    },
};

#[derive(Default)]
pub(crate) struct Deliveries {
    /// Those that wait for a proof of this host, or behind one that does.
    unproved: VecDeque<(Ticket, Invocation)>,
    /// Those that wait for their callers' proofs, since they void a volatile vote.
    retracting: Vec<Invocation>,
    /// The term that another host's latest call has named.
    arriving_term: Option<u64>,
}

impl Deliveries {
    pub fn expect(&mut self, call: &peer::Call) {
        self.arriving_term = call.callee_term;
    }

    /// What the call that this caller is just making has named.
    pub fn named_by(&self, caller: Caller) -> Option<NamedTerm> {
        let Caller::Peer { host, call } = caller else { return None };
        self.arriving_term.map(|term| NamedTerm::new(host, call, term))
    }

    /// Gives the call with this stamp back if it may be delivered at once, and otherwise keeps it.
    pub fn pass(
        &mut self,
        cx: &mut TxnContext,
        proofs: &mut Proofs,
        stamp: Stamp,
        call: Invocation,
    ) -> Option<Invocation> {
        // Only the guardians know whether a standby has taken the service over. Other calls just keep their order.
        let mut pledge = Ticket::default();
        if cx.servers[call.server].duty != Duty::Plain && !is_outdated(cx, call.server) {
            pledge = proofs.pledge(cx, digest_of("call", (call.txn, stamp, cx.now.0)));
            proofs.await_proof(pledge, call.txn);
        }
        if self.unproved.is_empty() && proofs.is_proved(pledge) {
            return Some(call);
        }
        self.unproved.push_back((pledge, call));
        None
    }

    pub fn poll_proved(&mut self, proofs: &Proofs) -> Option<Invocation> {
        self.unproved.pop_front_if(|(pledge, _)| proofs.is_proved(*pledge)).map(|(_, call)| call)
    }

    /// Whether any waits for a proof of this host.
    pub fn are_proving(&self) -> bool {
        !self.unproved.is_empty()
    }

    pub fn await_retraction(&mut self, call: Invocation) {
        self.retracting.push(call);
    }

    pub fn take_retracted(&mut self, call: u64) -> Option<Invocation> {
        let at = self.retracting.iter().position(|it| it.call == call)?;
        Some(self.retracting.remove(at))
    }

    pub fn give_up(&mut self, cx: &mut TxnContext) {
        self.unproved.drain(..).for_each(|(_, call)| call.give_up(cx));
        self.retracting.drain(..).for_each(|call| call.give_up(cx));
    }
}

/// Whether the news says that a standby, or this machine's successor, may have overwritten the server's data.
pub(super) fn is_outdated(cx: &TxnContext, id: ServerId) -> bool {
    let server = &cx.servers[id];
    (server.duty != Duty::Plain || server.style == Style::TwoPhase)
        && cx.log.term() < cx.news.table().term(cx.config.host)
        && !planted!("former-host-ignores-news")
}
