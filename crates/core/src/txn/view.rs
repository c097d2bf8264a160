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

use std::{collections::BTreeSet, time::Duration};

use amalgam_wire::{
    Abort, Answer, CallResult, HostId,
    local::Confirm,
    peer::{Vouch, Vouched, Voucher},
};
use bytes::Bytes;

use super::{
    Manager, Proved,
    branch::{Branch, Caller},
    call::lost_its_part,
    end::send_objection,
    era::Eras,
    held::not_open,
};
use crate::{SessionId, Time, context::Context, replica::Standing};

const REPEAT_INTERVAL: Duration = Duration::from_millis(100);
/// A host that is silent towards the root counts as lost only after so many repeats down the tree.
const REPEATS_MAX: u32 = 2;

/// What the replies that have passed through a branch rest on.
#[derive(Default)]
pub(super) struct View {
    /// One for each host, this one included.
    pub vouchers: Vec<Voucher>,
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
    /// Those of `asked` whose silence may abort the transaction.
    overdue: Vec<HostId>,
    /// Names the owner's latest request to confirm, which these hosts have yet to meet.
    proof: Option<u64>,
    unproved: Vec<HostId>,
}

impl View {
    /// Takes in what a reply rests on. The error is a host that has lost an earlier branch.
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

    pub fn vouched_by(&self, host: HostId) -> Option<u64> {
        self.vouchers.iter().find(|voucher| voucher.host == host).map(|voucher| voucher.era)
    }

    pub fn is_validating(&self) -> bool {
        self.validation.is_some()
    }

    /// The hosts that a validation has waited for in vain. The tree watches the others by itself.
    pub fn awaited(&self) -> impl Iterator<Item = HostId> {
        self.validation.iter().flat_map(|validation| validation.overdue.iter().copied())
    }

    pub fn abort(&mut self, cx: &mut Context, abort: &Abort) {
        for (caller, _) in self.validation.take().into_iter().flat_map(|it| it.held) {
            caller.abort(cx, abort.clone());
        }
    }
}

impl Branch {
    /// Says that its locks on this host still stand.
    pub(super) fn vouch(&mut self, cx: &Context, eras: &Eras) -> Voucher {
        let voucher = Voucher { host: cx.config.host, branch: self.stamp, era: eras.safe() };
        self.view.vouchers.retain(|other| other.host != voucher.host);
        self.view.vouchers.push(voucher);
        voucher
    }

    /// A two-phase server of this host has replied.
    pub(super) fn note_shown(&mut self, cx: &Context, eras: &Eras) {
        self.view.shown = eras.present();
        self.vouch(cx, eras);
    }

    /// An heir has the same locks. Below the root, only its own voucher is still of use.
    pub(super) fn bequeath_view(&self, cx: &Context, heir: &mut Branch) {
        heir.view.shown = self.view.shown;
        for &voucher in &self.view.vouchers {
            if voucher.host == cx.config.host {
                heir.view.vouchers.push(Voucher { branch: heir.stamp, ..voucher });
            } else if self.is_root() {
                heir.view.vouchers.push(voucher);
            }
        }
    }

    /// Whether its owner may yet be handed a reply, on the word of this branch or of one below.
    pub(super) fn is_relied_on(&self) -> bool {
        let has_any = !(self.view.vouchers.is_empty() && self.subordinates.is_empty());
        !self.is_past_replies() && (has_any || self.callees().next().is_some())
    }

    /// Whether its owner is sure to be handed no more replies once this branch aborts.
    pub(super) fn is_past_replies(&self) -> bool {
        self.is_root() || self.late || self.is_disowned
    }

    /// Answers a local process, unless it is the owner and might see a mix.
    pub(super) fn answer_locally(&mut self, cx: &mut Context, caller: Caller, result: CallResult) {
        let View { vouchers, shown, validation } = &mut self.view;
        let is_owner = !self.late && matches!(caller, Caller::Session { within: None, .. });
        if !is_owner || vouchers.iter().all(|voucher| voucher.era >= *shown) {
            return caller.answer(cx, result);
        }
        if validation.is_none() {
            cx.out.count("validations");
        }
        validation.get_or_insert_default().held.push((caller, result));
        self.validate(cx);
    }

    /// Asks for the vouchers that are missing, or hands over what was held.
    pub(super) fn validate(&mut self, cx: &mut Context) {
        let View { vouchers, shown, validation: Some(validation) } = &mut self.view else { return };
        let Validation { asked, repeat_at, repeats, overdue, proof, unproved, .. } =
            &mut **validation;
        if *repeat_at <= cx.now {
            *repeat_at = cx.now + REPEAT_INTERVAL.max(cx.peers.lull());
            *repeats += u32::from(!asked.is_empty());
            asked.clear();
            overdue.clear();
        }
        let (mut is_valid, mut repeated) = (true, Vec::new());
        for &Voucher { host, branch, era } in &*vouchers {
            let proof = proof.filter(|_| unproved.contains(&host));
            if era < *shown || proof.is_some() {
                is_valid = false;
                if !asked.contains(&host) {
                    asked.push(host);
                    let vouch = Vouch { txn: self.txn, branch, era: *shown, proof, host: None };
                    cx.send(host, vouch);
                    if *repeats > 0 && self.subordinates.iter().all(|below| below.host != host) {
                        repeated.push(Vouch { host: Some(host), ..vouch });
                    }
                    if *repeats > REPEATS_MAX || host >= cx.config.placement.hosts() {
                        overdue.push(host);
                    }
                }
            }
        }
        repeated.into_iter().for_each(|vouch| self.pass_down(cx, vouch));
        if let Some(validation) = self.view.validation.take_if(|_| is_valid) {
            validation.held.into_iter().for_each(|(caller, result)| caller.answer(cx, result));
        }
    }

    fn pass_down(&self, cx: &mut Context, vouch: Vouch) {
        let below = self.subordinates.iter().map(|below| below.host).chain(self.callees());
        below.collect::<BTreeSet<_>>().into_iter().for_each(|host| cx.send(host, vouch));
    }
}

impl Manager {
    pub fn confirm(&mut self, cx: &mut Context, session: SessionId, Confirm { tag, txn }: Confirm) {
        let caller = Caller::Session { session, tag, within: None };
        let proof = self.next_stamp().sequence;
        let Some(branch) = self.owned(session, txn) else {
            return caller.abort(cx, self.why_no_part(session, txn));
        };
        cx.out.count("views_confirmed");
        let validation = branch.view.validation.get_or_insert_default();
        validation.held.push((caller, Answer::Reply(Bytes::new()).into()));
        validation.unproved = branch.view.vouchers.iter().map(|voucher| voucher.host).collect();
        (validation.proof, validation.repeat_at) = (Some(proof), cx.now);
        branch.since = cx.now;
        branch.validate(cx);
    }

    /// The root asks for a fresh voucher.
    pub fn handle_vouch(&mut self, cx: &mut Context, from: HostId, vouch: Vouch) {
        let Vouch { txn, era, proof, .. } = vouch;
        self.hear_era(cx, era);
        let (host, standing) = (cx.config.host, cx.replicas.standing());
        if vouch.host.is_some_and(|addressee| addressee != host) {
            let branch = self.branches.get(&txn).filter(|it| it.superior() == Some(from));
            return branch.into_iter().for_each(|branch| branch.pass_down(cx, vouch));
        }
        let Some(branch) = self.branches.get_mut(&txn).filter(|it| it.stamp == vouch.branch) else {
            cx.out.count("branches_lost_before_reply");
            return send_objection(cx, from, txn, lost_its_part(host));
        };
        if let Some(abort) = &branch.doomed {
            return send_objection(cx, from, txn, Abort::clone(abort));
        }
        if (self.eras.safe() < era || proof.is_some()) && standing != Standing::Open {
            self.fail(cx, txn, not_open(host, &standing));
        } else if self.eras.safe() < era {
            self.forces.push(cx.replicas.force(), Proved::CanVouch(from, vouch));
        } else {
            let vouched = Vouched { txn, voucher: branch.vouch(cx, &self.eras), proof };
            match proof {
                Some(_) => {
                    self.confirmations.push(cx.replicas.confirm(), Proved::Vouched(from, vouched));
                }
                None => cx.send(from, vouched),
            }
        }
    }

    pub fn handle_vouched(&mut self, cx: &mut Context, vouched: Vouched) {
        let Vouched { txn, voucher, proof } = vouched;
        let Some(branch) = self.branches.get_mut(&txn) else { return };
        if let Some(superior) = branch.superior() {
            return cx.send(superior, vouched);
        }
        if branch.view.merge(0, &[voucher]).is_ok()
            && let Some(validation) = &mut branch.view.validation
        {
            validation.repeats = 0;
            validation.overdue.clear();
            validation.asked.retain(|&host| host != voucher.host);
            validation.unproved.retain(|&host| host != voucher.host || proof != validation.proof);
            branch.since = cx.now;
            branch.validate(cx);
        }
    }
}
