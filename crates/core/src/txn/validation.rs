//! What an owner or a handler is shown is one state, even if its transaction will never commit.
//!
//! Calls and returns carry a voucher from every host whose locks their contents may rest on, and each
//! branch keeps those in its [`View`]. Whatever a host shows was made in its present [era](super::era) or
//! before. So it shows nothing, be it a reply or a call to a server with locks, until all vouchers reach
//! that era, as they do while nothing fails. Otherwise it *validates*: it asks those hosts for fresh
//! vouchers, and the transaction aborts if one has lost its branch.
//!
//! A handler reads its server's data without asking the host. So when a host enters a new era, it also
//! validates every branch with a call in hand, and has then *cleared* that era. An owner is handed a reply
//! only when all its hosts have cleared the era, so nothing of that era is committed there any sooner.
//! A host gives vouchers whether or not it has cleared, and waits for no lock to do so. So a writer
//! may wait for a handler's validation, but that waits for no transaction.
//!
//! An owner may also ask to *confirm* what it has read. That is a validation of all its hosts, in which
//! each proves that it is no old copy.
//!
//! Two hosts of a transaction may have no link, so a repeated request also goes back the way that the
//! voucher came.

use std::{collections::VecDeque, time::Duration};

use amalgam_wire::{
    Abort, CallResult, HostId, TxnId,
    peer::{Vouch, Voucher},
};

use super::{call::Caller, held::Invocation};
use crate::{Time, context::Context};

const REPEAT_INTERVAL: Duration = Duration::from_millis(100);
/// A host that is silent towards this one counts as lost only after so many repeats by way of others.
const REPEATS_MAX: u32 = 2;
/// Later repeats come ever more seldom, since the network may be full.
const DOUBLINGS_MAX: u32 = 4;
/// A host may answer pings and still be unable to vouch. Nobody commits on one that waits for it to clear an
/// era, so that gives up after this time, or after so many intervals between requests if those are longer.
const CLEARING_TIME_MAX: Duration = Duration::from_secs(2);
const CLEARING_INTERVALS_MAX: u32 = 8;

/// What the calls and replies that have passed through a branch rest on.
#[derive(Default)]
pub(super) struct View {
    /// In order of hosts, this one included.
    sources: Vec<Source>,
    validation: Option<Box<Validation>>,
}

#[derive(Clone, Copy)]
struct Source {
    voucher: Voucher,
    /// The host from which its first voucher came.
    via: HostId,
    /// The latest era for which it has been asked.
    asked: Option<u64>,
    /// It has yet to meet the owner's latest request to confirm.
    is_unproved: bool,
}

/// What waits for a validation.
pub(super) enum Held {
    Reply(Caller, CallResult),
    Call(Invocation),
}

#[derive(Default)]
struct Validation {
    /// Each with the era that the vouchers must reach, in order.
    for_handlers: VecDeque<(u64, Held)>,
    /// The same, but the hosts must have cleared it too.
    for_owner: VecDeque<(u64, Held)>,
    /// The era that this host cannot clear until the vouchers reach it.
    clearing: Option<u64>,
    clearing_since: Time,
    /// Names the owner's latest request to confirm.
    proof: Option<u64>,
    repeat_at: Time,
    /// Since the last answer that was news.
    repeats: u32,
}

impl Validation {
    /// The latest era that anything waits for.
    fn era(&self) -> Option<u64> {
        let last = |queue: &VecDeque<(u64, Held)>| queue.back().map(|&(era, _)| era);
        last(&self.for_handlers).max(last(&self.for_owner)).max(self.clearing)
    }

    fn waits_for(&self, Source { voucher, is_unproved, .. }: &Source) -> bool {
        *is_unproved
            || Some(voucher.era) < self.era()
            || self.for_owner.back().is_some_and(|&(era, _)| voucher.cleared < era)
    }
}

impl View {
    pub fn vouchers(&self) -> Vec<Voucher> {
        self.sources.iter().map(|source| source.voucher).collect()
    }

    pub fn vouched_by(&self, host: HostId) -> Option<u64> {
        self.find(host).ok().map(|at| self.sources[at].voucher.era)
    }

    /// The next host on the way to one that has vouched.
    pub fn towards(&self, host: HostId) -> Option<HostId> {
        self.find(host).ok().map(|at| self.sources[at].via)
    }

    /// Whether a handler may be shown what was made in this era.
    pub fn reaches(&self, era: u64) -> bool {
        self.sources.iter().all(|source| source.voucher.era >= era)
    }

    /// The same for the owner, who might go on to commit.
    pub fn has_cleared(&self, era: u64) -> bool {
        self.sources.iter().all(|source| source.voucher.cleared >= era)
    }

    pub fn is_validating(&self) -> bool {
        self.validation.is_some()
    }

    /// Whether its host waits for it, to clear an era.
    pub fn is_clearing(&self) -> bool {
        self.validation.as_ref().is_some_and(|it| it.clearing.is_some())
    }

    /// Whether its host has waited for it for too long. Answers of other hosts earn it no more time.
    pub fn is_clearing_in_vain(&self, cx: &Context) -> bool {
        let patience = CLEARING_TIME_MAX.max(CLEARING_INTERVALS_MAX * repeat_interval(cx, 0));
        let is_overdue = |it: &Validation| cx.now.since(it.clearing_since) >= patience;
        self.is_clearing() && self.validation.as_deref().is_some_and(is_overdue)
    }

    pub fn holds_call(&self) -> bool {
        self.held_for_handlers().any(|held| matches!(held, Held::Call(_)))
    }

    /// Whether the handler of this call has yet to be handed a reply.
    pub fn holds_reply_within(&self, call: u64) -> bool {
        self.held_for_handlers().any(
            |held| matches!(held, Held::Reply(Caller::Session { within, .. }, ..) if *within == Some(call)),
        )
    }

    /// The hosts that a validation has waited for in vain. The tree watches the others by itself.
    pub fn awaited(&self) -> impl Iterator<Item = HostId> {
        let overdue = self.validation.iter().filter(|validation| validation.repeats > REPEATS_MAX);
        let missing =
            overdue.flat_map(|it| self.sources.iter().filter(|source| it.waits_for(source)));
        missing.map(|source| source.voucher.host)
    }

    /// Takes in what a call or a return rests on. The error is a host that has lost an earlier branch.
    pub fn merge(&mut self, via: HostId, vouchers: &[Voucher]) -> Result<(), HostId> {
        for &voucher in vouchers {
            match self.find(voucher.host) {
                Ok(at) => {
                    let known = &mut self.sources[at].voucher;
                    if known.branch != voucher.branch {
                        return Err(known.host);
                    }
                    known.era = known.era.max(voucher.era);
                    known.cleared = known.cleared.max(voucher.cleared);
                }
                Err(at) => self
                    .sources
                    .insert(at, Source { voucher, via, asked: None, is_unproved: false }),
            }
        }
        Ok(())
    }

    /// The next transaction of a chain has the same locks, and but for its root the same stamps.
    pub fn bequeath(&self, heir: TxnId) -> Self {
        let inherit = |&source: &Source| {
            let mut source = Source { asked: None, ..source };
            if source.voucher.host == heir.birth {
                source.voucher.branch = heir.stamp();
            }
            source
        };
        Self { sources: self.sources.iter().map(inherit).collect(), ..Self::default() }
    }

    pub fn hold_for_handler(&mut self, cx: &mut Context, era: u64, held: Held) {
        self.validation(cx).for_handlers.push_back((era, held));
    }

    pub fn hold_for_owner(&mut self, cx: &mut Context, era: u64, held: Held) {
        self.validation(cx).for_owner.push_back((era, held));
    }

    pub fn start_clearing(&mut self, cx: &mut Context, era: u64) {
        let validation = self.validation(cx);
        (validation.clearing, validation.clearing_since) = (Some(era), cx.now);
    }

    /// The branch has no call in hand any more.
    pub fn stop_clearing(&mut self) {
        self.validation.iter_mut().for_each(|validation| validation.clearing = None);
    }

    /// The owner is handed nothing more until each host has met a request with this `proof`, which is new.
    pub fn demand_proof(&mut self, cx: &mut Context, proof: u64) {
        self.validation(cx).proof = Some(proof);
        self.sources.iter_mut().for_each(|it| (it.asked, it.is_unproved) = (None, true));
    }

    /// A host has answered.
    pub fn renew(&mut self, voucher: Voucher, proof: Option<u64>) {
        let (Ok(at), Some(validation)) = (self.find(voucher.host), &mut self.validation) else {
            return;
        };
        let Source { voucher: known, is_unproved, .. } = &mut self.sources[at];
        if known.branch != voucher.branch {
            return;
        }
        let is_proof = *is_unproved && proof == validation.proof;
        if is_proof || known.era < voucher.era || known.cleared < voucher.cleared {
            validation.repeats = 0;
        }
        *is_unproved &= !is_proof;
        (known.era, known.cleared) =
            (known.era.max(voucher.era), known.cleared.max(voucher.cleared));
    }

    /// Asks for the vouchers that are missing, and gives up what no longer waits for any.
    pub fn validate(&mut self, cx: &mut Context, txn: TxnId) -> Vec<Held> {
        let mut released = Vec::new();
        let Some(validation) = &mut self.validation else { return released };
        let least = |of: fn(&Source) -> Option<u64>| self.sources.iter().map(of).min();
        let reached = least(|it| Some(it.voucher.era));
        let cleared = least(|it| (!it.is_unproved).then_some(it.voucher.cleared));
        let is_within =
            |era: u64, bound: Option<Option<u64>>| bound.is_none_or(|it| Some(era) <= it);
        validation.clearing.take_if(|&mut era| is_within(era, reached));
        let Validation { for_handlers, for_owner, .. } = &mut **validation;
        for (queue, bound) in [(for_handlers, reached), (for_owner, cleared)] {
            let is_due = |(era, _): &mut (u64, Held)| is_within(*era, bound);
            while let Some((_, held)) = queue.pop_front_if(is_due) {
                released.push(held);
            }
        }
        if validation.era().is_some() {
            self.ask(cx, txn, false);
        } else {
            self.validation = None;
            self.sources.iter_mut().for_each(|source| source.asked = None);
        }
        released
    }

    /// Repeats the requests that have gone unanswered for long.
    pub fn repeat(&mut self, cx: &mut Context, txn: TxnId) {
        if let Some(validation) = self.validation.as_mut().filter(|it| it.repeat_at <= cx.now) {
            validation.repeats += 1;
            validation.repeat_at = cx.now + repeat_interval(cx, validation.repeats);
            self.ask(cx, txn, true);
        }
    }

    pub fn abort(&mut self, cx: &mut Context, abort: &Abort) {
        let Some(validation) = self.validation.take() else { return };
        for (_, held) in validation.for_handlers.into_iter().chain(validation.for_owner) {
            match held {
                Held::Reply(caller, ..) => caller.abort(cx, abort.clone()),
                Held::Call(invocation) => invocation.give_up(cx),
            }
        }
    }

    fn ask(&mut self, cx: &mut Context, txn: TxnId, is_repeat: bool) {
        let Some(validation) = &mut self.validation else { return };
        let Some(era) = validation.era() else { return };
        for source in &mut self.sources {
            if !validation.waits_for(source) || !is_repeat && source.asked >= Some(era) {
                continue;
            }
            source.asked = Some(era);
            let Voucher { host, branch, .. } = source.voucher;
            if host >= cx.config.placement.hosts() {
                // It is not on this host's map yet, so its answers would be dropped.
                validation.repeats = REPEATS_MAX + 1;
            }
            let proof = validation.proof.filter(|_| source.is_unproved);
            let route = vec![cx.config.host];
            let vouch = Vouch { txn, branch, era, proof, host, route, is_repeat };
            if is_repeat && source.via != host {
                cx.send(source.via, vouch.clone());
            }
            cx.send(host, vouch);
        }
    }

    fn validation(&mut self, cx: &mut Context) -> &mut Validation {
        self.validation.get_or_insert_with(|| {
            cx.out.count("validations");
            Validation { repeat_at: cx.now + repeat_interval(cx, 0), ..Validation::default() }
                .into()
        })
    }

    fn held_for_handlers(&self) -> impl Iterator<Item = &Held> {
        self.validation.iter().flat_map(|it| &it.for_handlers).map(|(_, held)| held)
    }

    fn find(&self, host: HostId) -> Result<usize, usize> {
        self.sources.binary_search_by_key(&host, |source| source.voucher.host)
    }
}

fn repeat_interval(cx: &Context, repeats: u32) -> Duration {
    let interval = REPEAT_INTERVAL * (1 << repeats.saturating_sub(REPEATS_MAX).min(DOUBLINGS_MAX));
    interval.max(2 * cx.peers.answer_time()).max(cx.peers.lull())
}
