//! Eras: a logical clock that ticks only when a host lets go of locks that a transaction may rely on.
//!
//! Calls and returns carry the sender's era, and the receiver keeps the greater. A host *vouches* for a
//! branch's locks through an era, and moves past that one before it lets go on its own.
//!
//! No transaction commits before all its hosts have vouched for, and cleared, the latest era that it was shown
//! (see [`super::validation`]). So whatever follows from it, by any chain of locks, is shown in that era or a later
//! one, and nothing that came of the loss of a lock is shown in an era that was vouched for it.
//!
//! A crash forgets the era, and an old copy never hears of it. So a host vouches only up to a
//! *ceiling* that is in its ledger, and starts above that. An old copy cannot raise it.

use std::collections::BTreeMap;

use amalgam_wire::{
    HostId, Stamp, TxnId,
    peer::{Vouch, Vouched, Voucher},
    record::Ceiling,
};

use crate::{
    context::{Awaiting, Context},
    replica::Ticket,
};

/// A ceiling leaves room for so many eras. Only a restart is likely to need a new one.
const HEADROOM: u64 = (1 << 12) - 1;

#[derive(Default)]
pub(super) struct Eras {
    present: u64,
    /// The highest ceiling that has been written, once the host has opened.
    written: Option<u64>,
    /// The highest that is forced.
    ceiling: u64,
    raising: Awaiting<u64>,
    /// Requests for a voucher that wait for a higher ceiling.
    postponed: Awaiting<Vouch>,
    /// Vouchers for an owner's request to confirm, which wait for the group.
    unconfirmed: Awaiting<Vouched>,
    /// The latest era of which something may be committed here, without a handler being shown a mix.
    cleared: u64,
    /// The next such era, and the branches that must be validated first.
    clearing: u64,
    exposed: Vec<TxnId>,
    /// Requests of roots that were answered before their era was cleared.
    uncleared: BTreeMap<TxnId, Vouch>,
}

impl Eras {
    pub fn present(&self) -> u64 {
        self.present
    }

    /// The latest era through which this host can vouch.
    pub fn safe(&self) -> u64 {
        if planted!("vouches-above-its-ceiling") {
            self.present
        } else {
            self.present.min(self.ceiling)
        }
    }

    pub fn voucher(&self, host: HostId, branch: Stamp) -> Voucher {
        Voucher { host, branch, era: self.safe(), cleared: self.cleared.min(self.safe()) }
    }

    /// Clears what it can. Returns the next era to be cleared, if it is time for another.
    pub fn clear(&mut self, cx: &mut Context, is_exposed: impl Fn(TxnId) -> bool) -> Option<u64> {
        while self.exposed.pop_if(|&mut txn| !is_exposed(txn)).is_some() {}
        if !self.exposed.is_empty() {
            return None;
        }
        if self.cleared < self.clearing {
            self.cleared = self.clearing;
            let due = self.uncleared.extract_if(.., |_, vouch| vouch.era <= self.clearing);
            due.for_each(|(_, vouch)| cx.send(cx.config.host, vouch));
        }
        (self.cleared < self.present).then_some(self.present)
    }

    pub fn start_clearing(&mut self, era: u64, exposed: Vec<TxnId>) {
        (self.clearing, self.exposed) = (era, exposed);
    }

    /// The host opens for the first time.
    pub fn open(&mut self, cx: &mut Context) {
        self.written = Some(0);
        self.pass(cx, if planted!("no-ceiling") { 0 } else { cx.replicas.own_ledger().ceiling() });
    }

    pub fn pass(&mut self, cx: &mut Context, era: u64) {
        if self.present <= era {
            cx.out.count("eras_begun");
        }
        self.hear(cx, era.saturating_add(1));
    }

    pub fn hear(&mut self, cx: &mut Context, era: u64) {
        self.present = self.present.max(era);
        if self.written.is_some_and(|written| written < self.present) {
            let era = *self.written.insert(self.present | HEADROOM);
            cx.replicas.write(Ceiling { era }.into());
            self.raising.push(cx.replicas.force(), era);
        }
    }

    pub fn postpone(&mut self, cx: &mut Context, vouch: Vouch) {
        self.postponed.push(cx.replicas.force(), vouch);
    }

    /// No answer waits for its era to be cleared, since that may wait for the asker's own voucher. A root
    /// gets another when it is.
    pub fn note_answered(&mut self, vouch: &Vouch, voucher: Voucher) {
        if voucher.cleared < vouch.era && vouch.route.first() == Some(&vouch.txn.birth) {
            self.uncleared.insert(vouch.txn, vouch.clone());
        }
    }

    pub fn send(&mut self, cx: &mut Context, vouched: Vouched) {
        match vouched.proof {
            Some(_) if planted!("confirmation-without-proof") => send_back(cx, vouched),
            Some(_) => self.unconfirmed.push(cx.replicas.confirm(), vouched),
            None => send_back(cx, vouched),
        }
    }

    pub fn handle_forced(&mut self, cx: &mut Context, done: Ticket) {
        while let Some(ceiling) = self.raising.pop_done(done) {
            self.ceiling = ceiling;
        }
        while let Some(vouch) = self.postponed.pop_done(done) {
            cx.send(cx.config.host, vouch);
        }
    }

    pub fn handle_confirmed(&mut self, cx: &mut Context, done: Ticket) {
        while let Some(vouched) = self.unconfirmed.pop_done(done) {
            send_back(cx, vouched);
        }
    }

    pub fn is_idle(&self) -> bool {
        let is_clear = self.exposed.is_empty() && self.uncleared.is_empty();
        is_clear
            && self.raising.is_empty()
            && self.postponed.is_empty()
            && self.unconfirmed.is_empty()
    }
}

/// Sends an answer one step back along the way that its question came.
pub(super) fn send_back(cx: &mut Context, mut vouched: Vouched) {
    if let Some(host) = vouched.route.pop().filter(|&host| host < cx.config.placement.hosts()) {
        cx.send(host, vouched);
    }
}
