//! What a branch may show to its owner and its handlers, and what it vouches for. The argument is in
//! [`crate::txn::validation`].
//!
//! None of this applies once the votes are being collected. All the owner's replies were one state by then, and
//! a late call takes no new lock.

use amalgam_wire::{
    Answer, CallResult, HostId, Style,
    peer::{Objection, Vouch, Vouched, Voucher},
};
use bytes::Bytes;

use super::Branch;
use crate::{
    context::Context,
    txn::{
        Shared, call::Caller, era::send_back, held::Invocation, lost_its_part, not_open,
        validation::Held,
    },
};

impl Branch {
    /// Hands a local caller its reply, as soon as that is sure to be no mix.
    pub(super) fn show(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        caller: Caller,
        result: CallResult,
    ) {
        let era = shared.eras.present();
        if self.is_late {
            return self.hand_over(cx, shared, caller, result);
        }
        match caller {
            Caller::Session { within: None, .. } | Caller::Root if !self.view.has_cleared(era) => {
                self.view.hold_for_owner(cx, era, Held::Reply(caller, result));
            }
            _ if !self.view.reaches(era) && !planted!("handlers-reply-skips-validation") => {
                self.view.hold_for_handler(cx, era, Held::Reply(caller, result));
            }
            _ => self.hand_over(cx, shared, caller, result),
        }
    }

    /// Last calls take locks like others, so the votes wait for them as an owner would.
    fn hand_over(&mut self, cx: &mut Context, shared: &mut Shared, to: Caller, result: CallResult) {
        match to {
            Caller::Root => self.collect_votes(cx, shared),
            _ => to.answer(cx, result),
        }
    }

    /// Delivers a call, as soon as its argument is sure to be no mix with its server's data.
    pub fn show_call(&mut self, cx: &mut Context, shared: &mut Shared, invocation: Invocation) {
        let era = shared.eras.present();
        let has_data = cx.servers[invocation.server].style == Style::TwoPhase;
        if planted!("call-skips-validation")
            || self.is_late
            || !has_data
            || self.failure().is_some()
        {
            return self.deliver(cx, shared, invocation);
        }
        // The argument may be from the time of this host's successor, and then the ceiling will not rise.
        if shared.eras.safe() < era {
            self.vouch(cx, shared);
        }
        if self.view.reaches(era) {
            return self.deliver(cx, shared, invocation);
        }
        self.view.hold_for_handler(cx, era, Held::Call(invocation));
    }

    /// The owner wants to be sure of what it has read, without ending the transaction.
    pub fn confirm(&mut self, cx: &mut Context, shared: &mut Shared, caller: Caller) {
        cx.out.count("views_confirmed");
        self.moved_at = cx.now;
        self.view.demand_proof(cx, shared.next_stamp().sequence);
        let reply = Held::Reply(caller, Answer::Reply(Bytes::new()).into());
        self.view.hold_for_owner(cx, shared.eras.present(), reply);
    }

    /// Whether a handler could be shown a mix, if something of this era were committed here now.
    pub fn is_exposed_to(&self, era: u64) -> bool {
        !self.is_late
            && self.has_call_in_hand()
            && !planted!("era-cleared-unasked")
            && !self.view.reaches(era)
    }

    pub fn start_clearing(&mut self, cx: &mut Context, era: u64) {
        cx.out.count("handlers_validated");
        self.view.start_clearing(cx, era);
    }

    pub fn is_clearing(&self) -> bool {
        self.view.is_clearing()
    }

    /// A handler has ended, and perhaps the host need no longer wait for this branch.
    pub(super) fn note_handled(&mut self) {
        if self.view.is_clearing() && !self.has_call_in_hand() {
            self.view.stop_clearing();
        }
    }

    /// What a call or a return rests on, as far as it is from this branch.
    pub(super) fn vouchers(&mut self, cx: &Context, shared: &Shared) -> Vec<Voucher> {
        if self.is_late {
            return Vec::new();
        }
        // A handler may pass on what it has read before it replies.
        if self.participants.is_any_two_phase_called(&self.calls) {
            self.vouch(cx, shared);
        }
        self.view.vouchers()
    }

    /// Takes in what a call or a return rests on. The error is a host that has lost an earlier branch.
    pub fn rest_on(
        &mut self,
        cx: &Context,
        from: HostId,
        vouchers: &[Voucher],
    ) -> Result<(), HostId> {
        match vouchers.iter().find(|it| it.host == cx.config.host) {
            Some(own) if own.branch != self.stamp => Err(own.host),
            _ => self.view.merge(from, vouchers),
        }
    }

    /// Says that its locks on this host still stand.
    pub(super) fn vouch(&mut self, cx: &Context, shared: &Shared) -> Voucher {
        let voucher = shared.eras.voucher(cx.config.host, self.stamp);
        self.view.merge(cx.config.host, &[voucher]).expect("no voucher is of another branch here");
        voucher
    }

    /// Somebody asks whether a branch's locks still stand. False if they do not, or the way to them is lost.
    pub fn handle_vouch(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        mut vouch: Vouch,
    ) -> bool {
        let (host, is_behind) = (cx.config.host, shared.eras.safe() < vouch.era);
        if vouch.host != host {
            let next = self.view.towards(vouch.host).filter(|_| !vouch.route.contains(&host));
            vouch.route.push(host);
            return next.map(|next| cx.send(next, vouch)).is_some();
        } else if vouch.branch != self.stamp {
            return false;
        } else if let Some(abort) = self.failure() {
            let asker = vouch.route.pop().unwrap_or(self.txn.birth);
            cx.send(asker, Objection { txn: self.txn, abort: abort.clone() });
        } else if let Some(abort) = not_open(cx).filter(|_| is_behind || vouch.proof.is_some()) {
            self.fail(cx, shared, abort);
        } else if is_behind {
            shared.eras.postpone(cx, vouch);
        } else {
            let voucher = self.vouch(cx, shared);
            shared.eras.note_answered(&vouch, voucher);
            let Vouch { txn, proof, route, .. } = vouch;
            let mut vouched = Vouched { txn, voucher: Some(voucher), proof, host, route };
            if !cx.config.makes_pledges() {
                shared.eras.send(cx, vouched);
            } else if let Some(to) = vouched.route.pop() {
                self.pledge = shared.pledges.send(cx, txn, to, vouched);
            }
        }
        true
    }

    pub fn handle_vouched(&mut self, cx: &mut Context, shared: &mut Shared, vouched: Vouched) {
        match vouched.voucher {
            _ if !vouched.route.is_empty() => send_back(cx, vouched),
            Some(voucher) => self.view.renew(voucher, vouched.proof),
            // An answer may come after its question has lapsed, and the branch may have ended well.
            None if !self.is_late && (self.is_root() || self.view.is_validating()) => {
                self.fail(cx, shared, lost_its_part(vouched.host));
            }
            None => {}
        }
    }

    /// Whether a server with locks is handling a call, or will be as soon as it is validated.
    fn has_call_in_hand(&self) -> bool {
        self.participants.is_any_two_phase_called(&self.calls) || self.view.holds_call()
    }

    /// Asks for the vouchers that are missing, and shows what no longer waits for any.
    pub fn validate(&mut self, cx: &mut Context, shared: &mut Shared) {
        for held in self.view.validate(cx, self.txn) {
            self.moved_at = cx.now;
            match (held, self.failure().or(self.end().flatten())) {
                (Held::Reply(caller, ..), Some(abort)) => caller.abort(cx, abort.clone()),
                (Held::Reply(caller, result), None) => self.hand_over(cx, shared, caller, result),
                (Held::Call(invocation), _) => self.deliver(cx, shared, invocation),
            }
        }
    }
}
