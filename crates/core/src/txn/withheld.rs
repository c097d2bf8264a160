//! What a branch holds back until its own last pledge is [proved](super::proofs).
//!
//! Every proof that a branch needs of its own host, before it shows or sends something, begins at [`Withheld::pledge`].

use std::collections::VecDeque;

use amalgam_wire::{CallResult, HostId, Stamp, TxnId, peer};

use super::{calls::Caller, proofs::Proofs};
use crate::{context::TxnContext, replica::Ticket};

/// What waits for an entry of this host's own log to be proved.
#[derive(Debug)]
pub(crate) enum Unproved {
    /// For the owner it also waits until all calls are accounted for.
    Reply(Caller, CallResult),
    Call(HostId, Box<peer::Call>),
    /// The answer to a request to begin.
    Begin,
    /// The root's first round of Prepare.
    Round,
}

#[derive(Default)]
pub(crate) struct Withheld {
    /// The last entry that the branch has logged for its own sake.
    pledge: Ticket,
    queue: VecDeque<(Ticket, Unproved)>,
}

impl Withheld {
    /// Logs a digest. Whatever is held from now on waits for its proof.
    pub fn pledge(&mut self, cx: &mut TxnContext, proofs: &mut Proofs, digest: u32) {
        self.pledge = proofs.pledge(cx, digest);
    }

    pub fn hold(&mut self, proofs: &mut Proofs, txn: TxnId, next: Unproved) {
        proofs.await_proof(self.pledge, txn);
        self.queue.push_back((self.pledge, next));
    }

    /// What is in this place of the queue, if it is proved.
    pub fn proved(&self, proofs: &Proofs, at: usize) -> Option<&Unproved> {
        self.queue.get(at).filter(|(ticket, _)| proofs.is_proved(*ticket)).map(|(_, it)| it)
    }

    pub fn take(&mut self, at: usize) -> Unproved {
        self.queue.remove(at).expect("it was just seen").1
    }

    /// Drops everything, and gives the callers whose replies were held.
    pub fn give_up(&mut self) -> impl Iterator<Item = Caller> {
        self.queue.drain(..).filter_map(|(_, it)| match it {
            Unproved::Reply(caller, _) => Some(caller),
            Unproved::Call(..) | Unproved::Begin | Unproved::Round => None,
        })
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn has_call(&self, call: Stamp) -> bool {
        self.queue
            .iter()
            .any(|(_, it)| matches!(it, Unproved::Call(_, unsent) if unsent.call == call))
    }

    /// Whether a reply is held for the handler of this call.
    pub fn has_reply_within(&self, call: u64) -> bool {
        self.queue
            .iter()
            .any(|(_, it)| matches!(it, Unproved::Reply(to, _) if to.within() == Some(call)))
    }
}
