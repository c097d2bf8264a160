//! A candidate's group answers a claim, once the epoch in which that candidate may have served is over.
//!
//! The candidate itself ends the epoch by a forced yield. A guardian that leads in its place has ended the term, if a
//! majority confirms that lead after the claim came. No other replica may answer, whatever its ledger says.

use std::{collections::BTreeMap, time::Duration};

use amalgam_wire::{
    HostId,
    peer::{ClaimAnswer, ClaimService},
    record::Pledge,
};
use prost::Message;

use super::{claim::Candidate, is_member};
use crate::{
    Time,
    context::Context,
    replica::{Standing, Takeover, Ticket},
    txn::Table,
};

/// A claim that has not been repeated for so long is forgotten.
const MEMORY: Duration = Duration::from_millis(500);

/// The latest claim of each claimer, to each server of each group.
#[derive(Default)]
pub(super) struct Answers(BTreeMap<(HostId, String, HostId), Pending>);

struct Pending {
    claim: ClaimService,
    /// Who brought it last, and when.
    from: HostId,
    heard_at: Time,
    stage: Stage,
}

enum Stage {
    Draining,
    Forcing(Ticket),
    Confirming(Takeover),
    /// A repeated claim gets the same answer, or it would end the candidate's next epoch too.
    Answered(Box<ClaimAnswer>),
}

impl Answers {
    pub fn handle_claim(
        &mut self,
        cx: &mut Context,
        candidate: Option<&mut Candidate>,
        from: HostId,
        claim: ClaimService,
    ) {
        let ClaimService { claimer, group, .. } = claim;
        if !is_member(cx, claimer) || group >= cx.config.placement.hosts() {
            return;
        }
        cx.share_roster(from, group);
        let key = (claimer, claim.server.clone(), group);
        let is_repeat = |it: &&mut Pending| it.claim == claim && cx.now.since(it.heard_at) < MEMORY;
        if let Some(pending) = self.0.get_mut(&key).filter(is_repeat) {
            match &pending.stage {
                Stage::Answered(answer) => cx.send(from, *answer.clone()),
                _ => (pending.from, pending.heard_at) = (from, cx.now),
            }
            return;
        }
        let stage = if group != cx.config.host {
            let Some(takeover) = cx.replicas.confirm_takeover(cx.now, group, &mut cx.out) else {
                return doubt(cx, from, claim);
            };
            Stage::Confirming(takeover)
        } else if cx.replicas.standing() != Standing::Open {
            return;
        } else if candidate.is_none_or(|it| it.stand_down(cx, &claim)) {
            Stage::Draining
        } else {
            return cx.send(from, ClaimAnswer { claim, ..ClaimAnswer::default() });
        };
        self.0.insert(key, Pending { claim, from, heard_at: cx.now, stage });
    }

    pub fn is_idle(&self) -> bool {
        self.0.is_empty()
    }

    pub fn flush(
        &mut self,
        cx: &mut Context,
        txns: &Table,
        candidates: &mut BTreeMap<String, Candidate>,
    ) {
        self.0.retain(|(_, server, _), it| {
            cx.now.since(it.heard_at) < MEMORY && it.advance(cx, txns, candidates.get_mut(server))
        });
    }
}

impl Pending {
    /// False if the claim must come again to be answered.
    fn advance(
        &mut self,
        cx: &mut Context,
        txns: &Table,
        candidate: Option<&mut Candidate>,
    ) -> bool {
        if let Stage::Draining = self.stage {
            if candidate.as_ref().is_some_and(|it| it.is_contending()) {
                return false;
            } else if candidate.as_ref().is_some_and(|it| !it.is_drained(txns)) {
                return true;
            }
            // A machine that is rolled back cannot pass this yield off as the one for another claim.
            cx.replicas
                .write(Pledge { checksum: crc32c::crc32c(&self.claim.encode_to_vec()) }.into());
            candidate.into_iter().for_each(|it| it.log_yield(cx));
            self.stage = Stage::Forcing(cx.replicas.force());
        }
        let is_over = match self.stage {
            Stage::Forcing(force) => (cx.comparison.objection().is_none())
                .then(|| force <= cx.replicas.forced() || planted!("yield-unforced")),
            Stage::Confirming(takeover) => cx.replicas.is_confirmed(takeover),
            _ => Some(false),
        };
        if is_over == Some(true) {
            let Some(answer) = read_answer(cx, self.claim.clone()) else { return false };
            cx.send(self.from, answer.clone());
            self.stage = Stage::Answered(answer.into());
        }
        is_over.is_some()
    }
}

/// None if the group's log lacks commits, until an operator has accepted that.
fn read_answer(cx: &mut Context, claim: ClaimService) -> Option<ClaimAnswer> {
    cx.news.learn_from_ledger(claim.group, &mut cx.replicas);
    cx.out.count(if claim.group == cx.config.host {
        "claims_yielded_to"
    } else {
        "claims_answered_by_takeover"
    });
    let ledger =
        cx.replicas.ledger(claim.group).filter(|it| it.watermarks().losses().is_empty())?;
    let copy = ledger.copy(&claim.server).cloned();
    let last_resort_epoch = Some(cx.replicas.last_resort_of(claim.group)).filter(|&it| it > 0);
    Some(ClaimAnswer { claim, term: Some(ledger.term()), copy, last_resort_epoch, news: None })
}

/// Either the candidate answers, or a guardian takes over. The claimer may reach neither, so its claim is passed on.
fn doubt(cx: &mut Context, from: HostId, claim: ClaimService) {
    let (host, group) = (cx.config.host, claim.group);
    if !cx.replicas.guardians(group).contains(&host) {
        return;
    }
    if planted!("follower-answers-a-claim") {
        return read_answer(cx, claim).into_iter().for_each(|it| cx.send(from, it));
    }
    cx.replicas.doubt(cx.now, group, &mut cx.out);
    if from == claim.claimer && from != host {
        let members = cx.who_answers_for(group, true).into_iter();
        members.filter(|&it| it != host && it != from).for_each(|it| cx.send(it, claim.clone()));
    }
}

/// The answer to a claim that this host has passed on.
pub(super) fn pass_on(cx: &mut Context, answer: ClaimAnswer) {
    if is_member(cx, answer.claim.claimer) {
        cx.send(answer.claim.claimer, answer);
    }
}
