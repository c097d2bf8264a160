//! The replies that an owner is handed are together one state, even if it will never commit.
//!
//! Each reply brings the [era](super::era) of what it shows, and a voucher from every host where its
//! work took locks. The root hands it over if all vouchers so far reach the latest era that was shown,
//! as they do while nothing fails. Otherwise it holds the reply back, and *validates*: it asks those
//! hosts for fresh vouchers, and aborts if one has lost its branch.
//!
//! An owner may also ask to *confirm* what it has read. That is a validation of all its hosts, in which
//! each proves that it is no old copy.
//!
//! The root may have no link to a host deep in the tree, so a repeated request also goes down the tree.

use std::time::Duration;

use amalgam_wire::{
    Abort, Answer, CallResult, HostId, Stamp, TxnId,
    peer::{Vouch, Vouched, Voucher},
};
use bytes::Bytes;

use super::call::Caller;
use crate::{Time, context::Context};

const REPEAT_INTERVAL: Duration = Duration::from_millis(100);
/// A host that is silent towards the root counts as lost only after so many repeats down the tree.
const REPEATS_MAX: u32 = 2;

/// What the replies that have passed through a branch rest on.
#[derive(Default)]
pub(super) struct View {
    /// One for each host, this one included.
    vouchers: Vec<Voucher>,
    /// The latest era in which any of them was made.
    shown: u64,
    validation: Option<Box<Validation>>,
}

#[derive(Default)]
struct Validation {
    held: Vec<(Caller, CallResult)>,
    asked: Vec<HostId>,
    repeat_at: Time,
    /// Since the last answer.
    repeats: u32,
    /// Names the owner's latest request to confirm, which these hosts have yet to meet.
    proof: Option<u64>,
    unproved: Vec<HostId>,
}

impl View {
    pub fn vouchers(&self) -> &[Voucher] {
        &self.vouchers
    }

    pub fn vouched_by(&self, host: HostId) -> Option<u64> {
        self.vouchers.iter().find(|voucher| voucher.host == host).map(|voucher| voucher.era)
    }

    pub fn is_validating(&self) -> bool {
        self.validation.is_some()
    }

    /// The hosts that a validation has waited for in vain. The tree watches the others by itself.
    pub fn awaited(&self) -> impl Iterator<Item = HostId> {
        let overdue = self.validation.iter().filter(|validation| validation.repeats > REPEATS_MAX);
        overdue.flat_map(|validation| validation.asked.iter().copied())
    }

    /// This host vouches for what it has shown in that era.
    pub fn note_shown(&mut self, era: u64, own: Voucher) {
        self.shown = self.shown.max(era);
        self.vouchers.retain(|other| other.host != own.host);
        self.vouchers.push(own);
    }

    /// Takes in what a return rests on. The error is a host that has lost an earlier branch.
    pub fn merge(&mut self, shown: u64, vouchers: &[Voucher]) -> Result<(), HostId> {
        self.shown = self.shown.max(shown);
        for &voucher in vouchers {
            match self.vouchers.iter_mut().find(|known| known.host == voucher.host) {
                Some(known) if known.branch != voucher.branch => return Err(known.host),
                Some(known) => known.era = known.era.max(voucher.era),
                None => self.vouchers.push(voucher),
            }
        }
        Ok(())
    }

    /// The next transaction of a chain has the same locks. Below the root, only this host's own voucher
    /// is still of use.
    pub fn bequeath(&self, host: HostId, branch: Stamp, is_root: bool) -> Self {
        let inherit = |&voucher: &Voucher| match voucher.host == host {
            true => Some(Voucher { branch, ..voucher }),
            false => is_root.then_some(voucher),
        };
        Self {
            vouchers: self.vouchers.iter().filter_map(inherit).collect(),
            shown: self.shown,
            validation: None,
        }
    }

    /// Hands the owner a reply, as soon as it is sure to be no mix.
    pub fn show(&mut self, cx: &mut Context, txn: TxnId, owner: Caller, result: CallResult) {
        if self.vouchers.iter().all(|voucher| voucher.era >= self.shown) {
            return owner.answer(cx, result);
        }
        if self.validation.is_none() {
            cx.out.count("validations");
        }
        self.validation.get_or_insert_default().held.push((owner, result));
        self.validate(cx, txn);
    }

    /// `proof` is new for each request.
    pub fn confirm(&mut self, cx: &mut Context, txn: TxnId, owner: Caller, proof: u64) {
        cx.out.count("views_confirmed");
        let validation = self.validation.get_or_insert_default();
        validation.held.push((owner, Answer::Reply(Bytes::new()).into()));
        validation.unproved = self.vouchers.iter().map(|voucher| voucher.host).collect();
        validation.proof = Some(proof);
        validation.asked.clear();
        self.validate(cx, txn);
    }

    /// False if no validation had any use for it.
    pub fn handle_vouched(
        &mut self,
        cx: &mut Context,
        Vouched { txn, voucher, proof }: Vouched,
    ) -> bool {
        let is_same_branch = self.merge(0, &[voucher]).is_ok();
        let Some(validation) = self.validation.as_mut().filter(|_| is_same_branch) else {
            return false;
        };
        validation.repeats = 0;
        validation.asked.retain(|&host| host != voucher.host);
        validation.unproved.retain(|&host| host != voucher.host || proof != validation.proof);
        self.validate(cx, txn);
        true
    }

    /// Repeats the requests that have gone unanswered for long, and returns them to be sent down the tree too.
    pub fn repeat(&mut self, cx: &mut Context, txn: TxnId) -> Vec<Vouch> {
        let Some(validation) = self.validation.as_mut().filter(|it| it.repeat_at <= cx.now) else {
            return Vec::new();
        };
        validation.repeats += 1;
        validation.asked.clear();
        self.validate(cx, txn)
    }

    /// Asks for the vouchers that are missing, or hands over what was held. Returns the requests.
    fn validate(&mut self, cx: &mut Context, txn: TxnId) -> Vec<Vouch> {
        let mut requests = Vec::new();
        let Some(validation) = &mut self.validation else { return requests };
        let Validation { asked, repeat_at, repeats, proof, unproved, .. } = &mut **validation;
        if asked.is_empty() {
            *repeat_at = cx.now + REPEAT_INTERVAL.max(cx.peers.lull());
        }
        let mut is_valid = true;
        for &Voucher { host, branch, era } in &self.vouchers {
            let proof = proof.filter(|_| unproved.contains(&host));
            if era < self.shown || proof.is_some() {
                is_valid = false;
                if !asked.contains(&host) {
                    asked.push(host);
                    if host >= cx.config.placement.hosts() {
                        // It is not on this host's map yet, so its answers would be dropped.
                        *repeats = REPEATS_MAX + 1;
                    }
                    let vouch = Vouch { txn, branch, era: self.shown, proof, host: None };
                    cx.send(host, vouch);
                    requests.push(Vouch { host: Some(host), ..vouch });
                }
            }
        }
        if let Some(validation) = self.validation.take_if(|_| is_valid) {
            validation.held.into_iter().for_each(|(caller, result)| caller.answer(cx, result));
        }
        requests
    }

    pub fn abort(&mut self, cx: &mut Context, abort: &Abort) {
        for (caller, _) in self.validation.take().into_iter().flat_map(|it| it.held) {
            caller.abort(cx, abort.clone());
        }
    }
}
