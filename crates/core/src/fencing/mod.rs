//! What makes a vote safe that only memory holds.
//!
//! The birth host logs the redo of such a vote with its decision. If the voter's replicas then lose their memory,
//! as when a site loses power, the voter's log has a *gap*: it may lack that redo, and all trace of the vote's locks.
//!
//! 1. A host votes from memory only to birth hosts that its ledger knows of.
//! 2. A host that opens with a [`Gap`] keeps its stores closed. If enough of its replicas still
//!    [remember](crate::replica::Memory), that is over in a moment. Otherwise it *fences* its earlier terms at each
//!    of those birth hosts, and collects the parts that they have committed.
//! 3. A birth host counts no ballot of a term that is fenced. As a [`Custodian`] it hands the parts over when
//!    asked, and drops each once its voter has forced the end.
//!
//! So every vote of an earlier term has either been decided, and its redo collected, or never will count. That
//! includes the votes of readers, and of an old copy of the host that is still running.

mod collection;
mod custodian;
mod gap;
mod relay;
mod restore;

use amalgam_wire::{
    HostId,
    peer::{Ballot, Fenced, Message},
};

pub(crate) use self::{collection::Collection, relay::Relay};
use self::{custodian::Custodian, gap::Gap};
use crate::{Time, context::Context, txn::Manager};

/// One host's part in its own fences, and in those of others.
#[derive(Default)]
pub(crate) struct Fencing {
    gap: Gap,
    custodian: Custodian,
    pub relay: Relay,
    /// The answers to this host's fences of other hosts, until the transfers take them.
    pub collected: Vec<Fenced>,
}

impl Fencing {
    /// The host leads its group in a new term.
    pub fn handle_opened(&mut self, cx: &mut Context, term: u64) {
        self.custodian.handle_opened();
        self.gap.handle_opened(cx, term);
    }

    /// Takes any message that is about fences or parts.
    pub fn handle_message(&mut self, cx: &mut Context, from: HostId, message: Message) {
        let Self { gap, custodian, relay, collected } = self;
        match message {
            Message::Fence(fence) => custodian.handle_fence(cx, relay, from, fence),
            Message::Fenced(it) if it.fence.collector() == cx.config.host => match it.fence.asker {
                None => gap.handle_fenced(cx, relay, it),
                Some(_) => collected.push(it),
            },
            Message::Fenced(it) if it.fence.collector() < cx.config.placement.hosts() => {
                relay.send_answer(cx, it.fence.collector(), it)
            }
            Message::Fences(batch) => {
                batch.to_pass_on.into_iter().for_each(|it| relay.ask_group(cx, it, false));
                batch.fences.into_iter().for_each(|it| custodian.handle_fence(cx, relay, from, it));
                batch.answers.into_iter().for_each(|it| self.handle_message(cx, from, it.into()));
            }
            Message::AskSettled(_) => {
                cx.for_txns().log.settled(from).into_iter().for_each(|it| cx.send(from, it))
            }
            Message::Settled(settled) => custodian.handle_settled(cx, from, &settled),
            _ => {}
        }
    }

    /// What a ballot says is settled comes from its host's ledger, and so needs no proof.
    pub fn hear_settled(&mut self, cx: &mut Context, ballots: &[Ballot]) {
        for (host, settled) in ballots.iter().filter_map(|it| Some((it.host, it.settled.as_ref()?)))
        {
            self.custodian.handle_settled(cx, host, settled);
        }
    }

    /// The birth hosts whose groups have yet to answer this host's fence.
    pub fn awaited(&self) -> Vec<HostId> {
        self.gap.awaited()
    }

    pub fn flush(&mut self, cx: &mut Context, txns: &mut Manager) {
        self.gap.flush(cx, &mut self.relay, txns);
        self.custodian.flush(cx, &mut self.relay);
        self.relay.flush(cx);
    }

    pub fn wake_at(&self, cx: &Context) -> Option<Time> {
        [self.gap.wake_at(cx), self.custodian.wake_at(), self.relay.wake_at()]
            .into_iter()
            .flatten()
            .min()
    }
}
