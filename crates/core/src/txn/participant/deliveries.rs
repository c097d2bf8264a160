//! A branch's calls to the servers of this host, while they wait for proofs.

use std::collections::VecDeque;

use super::held::Invocation;
use crate::{context::TxnContext, replica::Ticket, txn::proofs::Proofs};

#[derive(Default)]
pub(crate) struct Deliveries {
    /// Those that wait for a proof of this host, or behind one that does.
    unproved: VecDeque<(Ticket, Invocation)>,
    /// Those that wait for their callers' proofs, since they void a volatile vote.
    retracting: Vec<Invocation>,
}

impl Deliveries {
    /// Gives the call back if it may be delivered at once, and otherwise keeps it until that pledge is proved.
    pub fn pass(
        &mut self,
        proofs: &Proofs,
        pledge: Ticket,
        call: Invocation,
    ) -> Option<Invocation> {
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
