//! How the questions of a [roll call](super::roll_call) travel, and who answers them.
//!
//! In a wide fleet they go through [relays](crate::relays). If a host is down or silent, its guardians are asked too. They elect
//! one of themselves, whose ledger then has every watermark that the host has logged, and that one answers.

use std::collections::BTreeMap;

use amalgam_wire::{
    HostId,
    peer::{Comparing, RollCallStep, Watermarks},
};

use crate::{
    Time,
    context::Context,
    relays::{self, Batches},
};

#[derive(Default)]
pub(super) struct Exchange {
    /// By the host that is asked, which is this one or one that it guards, and by the asker: who brought the question.
    unanswered: BTreeMap<HostId, BTreeMap<HostId, (HostId, RollCallStep)>>,
    batches: Batches<Vec<RollCallStep>>,
}

impl Exchange {
    /// A host that is back answers for itself.
    pub fn note_heard(&mut self, host: HostId) {
        self.unanswered.remove(&host);
    }

    pub fn is_idle(&self) -> bool {
        self.unanswered.is_empty() && self.batches.wake_at().is_none()
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.batches.wake_at()
    }
}

pub(super) fn handle_step(cx: &mut Context, from: HostId, step: RollCallStep) {
    let (RollCallStep { asker, host, .. }, own) = (&step, cx.config.host);
    let (asker, host, kind) = (*asker, *host, step.kind());
    match kind {
        _ if asker.max(host) >= cx.config.placement.hosts() || asker == host => {}
        // Former members have revived an epoch that has ended.
        _ if step.epoch.is_some_and(|it| it < cx.replicas.epoch(asker)) && asker != own => {
            cx.replicas.compare_epochs(asker, asker, step.epoch(), &mut cx.out)
        }
        Comparing::PassOn => {
            // A relay does not know since when the asker has waited, so it finds out whether the host is up.
            if relays::are_used(&cx.config) {
                cx.peers.check(cx.now, host);
            }
            ask(cx, step, false)
        }
        Comparing::Question if host == own || cx.replicas.guardians(host).contains(&own) => {
            if host == own {
                cx.comparison.check(asker, &step.marks, &cx.replicas);
            } else {
                cx.replicas.doubt(cx.now, host, &mut cx.out);
            }
            cx.comparison.exchange.unanswered.entry(host).or_default().insert(asker, (from, step));
        }
        Comparing::Offer if asker == own && cx.comparison.uncompared().contains(&host) => {
            send_now(cx, from, vec![question(cx, host)])
        }
        Comparing::Offer if asker != own => send_now(cx, asker, vec![step]),
        Comparing::Question | Comparing::Offer => {}
        Comparing::Answer | Comparing::GuardianAnswer if asker != own => send(cx, asker, step),
        Comparing::Answer | Comparing::GuardianAnswer => {
            cx.comparison.check(host, &step.marks, &cx.replicas);
            cx.comparison.roll_call.note_answer(host, kind == Comparing::GuardianAnswer);
        }
    }
}

pub(super) fn flush(cx: &mut Context) {
    for host in Vec::from_iter(cx.comparison.exchange.unanswered.keys().copied()) {
        answer_for(cx, host);
    }
    if let Some((hosts, since)) = cx.comparison.roll_call.take_round(cx.now, &cx.config.placement) {
        if relays::are_used(&cx.config) {
            // The relay's link to a host may be the only one that is cut. A few more links cost little.
            let are_few = hosts.len() <= cx.config.placement.hosts().isqrt() as usize;
            for host in hosts {
                if are_few {
                    ask(cx, question(cx, host), false);
                }
                let relay = relays::choose(cx, host, since);
                send(cx, relay, question(cx, host));
            }
        } else {
            let is_overdue = cx.comparison.roll_call.is_overdue(cx.now);
            hosts.into_iter().for_each(|host| ask(cx, question(cx, host), is_overdue));
            if let Some((detour, hosts)) = cx.comparison.roll_call.next_detour(cx.now) {
                hosts.into_iter().for_each(|host| send(cx, detour, question(cx, host)));
            }
        }
    }
    for host in cx.comparison.roll_call.take_returned() {
        ask(cx, question(cx, host), false);
    }
    for (to, roll_call) in cx.comparison.exchange.batches.take_due(cx.now) {
        send_now(cx, to, roll_call);
    }
}

pub(super) fn offer_to_relay(asker: HostId, host: HostId) -> Watermarks {
    let offer =
        RollCallStep { asker, host, marks: Vec::new(), epoch: None, kind: Comparing::Offer.into() };
    Watermarks { roll_call: vec![offer], ..Watermarks::default() }
}

fn question(cx: &Context, host: HostId) -> RollCallStep {
    let (asker, marks) = (cx.config.host, cx.comparison.seen.of(host).to_vec());
    let epoch = Some(cx.replicas.epoch(asker));
    RollCallStep { asker, host, marks, epoch, kind: Comparing::PassOn.into() }
}

/// Sends a question to its host, and to the guardians too if that is down or has long owed the answer. A host without
/// power refuses no connection.
fn ask(cx: &mut Context, mut question: RollCallStep, is_overdue: bool) {
    question.set_kind(Comparing::Question);
    if cx.peers.is_down(cx.now, question.host) || is_overdue {
        for guardian in cx.replicas.guardians(question.host).to_vec() {
            send(cx, guardian, question.clone());
        }
    }
    send(cx, question.host, question);
}

fn answer_for(cx: &mut Context, host: HostId) {
    let (comparison, is_own) = (&mut cx.comparison, host == cx.config.host);
    let logged = cx.replicas.ledger(host).map(|ledger| ledger.watermarks());
    let (kind, seen) = match logged {
        _ if is_own && comparison.generation.is_some() => (Comparing::Answer, &comparison.seen),
        Some(logged) if !is_own && cx.replicas.leads(host) => {
            (Comparing::GuardianAnswer, logged.seen())
        }
        _ => return,
    };
    let mut answers = Vec::new();
    for (asker, (from, question)) in
        comparison.exchange.unanswered.remove(&host).unwrap_or_default()
    {
        if is_own && comparison.suspected.contains_key(&asker) {
            comparison.exchange.unanswered.entry(host).or_default().insert(asker, (from, question));
            continue;
        }
        let to = match logged.is_some_and(|it| question.marks.iter().any(|mark| it.lacks(mark))) {
            false => from,
            // The host has told the asker of the loss on their own link, and the answer must follow that.
            true if is_own => asker,
            // Only the host itself can make a loss certain. The asker waits for it.
            true => continue,
        };
        let marks = seen.of(asker).to_vec();
        answers.push((to, RollCallStep { asker, host, marks, epoch: None, kind: kind.into() }));
    }
    answers.into_iter().for_each(|(to, answer)| send(cx, to, answer));
}

fn send(cx: &mut Context, to: HostId, step: RollCallStep) {
    match relays::are_used(&cx.config) && to != cx.config.host {
        true => cx.comparison.exchange.batches.for_peer(cx.now, to).push(step),
        false => send_now(cx, to, vec![step]),
    }
}

fn send_now(cx: &mut Context, to: HostId, roll_call: Vec<RollCallStep>) {
    let message = Watermarks { roll_call, ..Watermarks::default() };
    match to == cx.config.host {
        true => cx.loopback.push_back(message.into()),
        false => cx.out.send(to, message),
    }
}
