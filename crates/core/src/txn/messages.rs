//! What other transaction managers say.

use amalgam_wire::{
    Abort, HostId, Outcome, Reason, Stamp, TxnId,
    peer::{
        Call, CallKind, Cancel, Dishonoured, Heir, Inquire, Message, Objection, Prepare, Redeem,
        Return, Verdicts,
    },
};
use bytes::Bytes;

use super::{
    Intake, Manager,
    branch::{Branch, Target},
    calls::Caller,
    causes::{already_ended, lost_its_part, unknown_cause},
    index::Tie,
    proofs::{Basis, digest_of},
    waiver::Waiver,
};
use crate::context::TxnContext;

/// A host joins this many times as many transactions as may be born on it.
const JOINED_FACTOR: usize = 8;

impl Manager {
    /// Takes any message that is about transactions.
    pub fn handle_message(&mut self, cx: &mut TxnContext, from: HostId, message: Message) {
        match message {
            Message::Call(call) => self.handle_call(cx, from, call),
            Message::Return(_) | Message::Voted(_) => {
                if let Message::Return(returned @ Return { proof: Some(_), .. }) = &message
                    && let Some(branch) = self
                        .shared
                        .calls
                        .get(&returned.call.sequence)
                        .and_then(|&txn| self.table.get_mut(txn))
                {
                    branch.note_returning(from, returned);
                }
                self.shared.proofs.receive(cx, from, message);
                self.advance_branches(cx);
            }
            Message::Witnessed(witnessed) => {
                self.shared.proofs.handle_witnessed(cx, from, witnessed);
                self.advance_branches(cx);
            }
            Message::Prove(prove) => self.shared.proofs.handle_prove(cx, from, prove),
            Message::Probe(probe) => self.handle_probe(cx, from, probe),
            Message::AskRenewal(ask) => {
                if let Some(&txn) = self.shared.calls.get(&ask.call.sequence) {
                    self.step(cx, txn, |it, cx, shared| it.renew_call(cx, shared, from, ask));
                }
            }
            Message::Renewal(renewal) => self.shared.held.renew(from, renewal),
            Message::Redeem(redeem) => self.handle_redeem(cx, from, redeem),
            Message::Recalled(news) => super::calls::listeners::tell(cx, from, news),
            Message::Dishonoured(refusal) => self.bearers.handle_dishonoured(cx, refusal.id),

            Message::Prepare(prepare) => self.handle_prepare(cx, from, prepare),
            Message::Commit(commit) => {
                self.step(cx, commit.txn, |it, cx, shared| {
                    it.handle_commit(cx, shared, from, commit)
                });
            }
            Message::Deciding(deciding) => self.handle_deciding(cx, from, deciding),
            Message::Stored(word) => self.handle_stored(cx, from, word),
            Message::Heard(heard) => {
                self.step(cx, heard.txn, |it, cx, _| it.handle_heard(cx, from));
            }
            Message::Finish(finish) => {
                self.step(cx, finish.txn, |it, cx, _| it.handle_finish(cx, from));
            }
            Message::Cancel(it) => {
                self.step(cx, it.txn, |branch, cx, shared| {
                    branch.handle_cancel(cx, shared, it.abort)
                });
            }
            Message::Objection(Objection { txn, abort }) => {
                self.step(cx, txn, |it, cx, shared| it.handle_objection(cx, shared, abort));
            }
            Message::Abort(it) => {
                self.step(cx, it.txn, |branch, cx, shared| {
                    if branch.could_hear_of_abort_from(from) {
                        branch.handle_abort(cx, shared, it.abort)
                    }
                });
                self.shared.untold.handle_aborted(cx, it.txn);
            }

            Message::Inquire(inquire) => {
                self.disown_unissued(cx, from, &inquire);
                for &txn in &inquire.objected {
                    if txn.birth == cx.config.host {
                        let detail = "a host that had voted asked for it to be aborted";
                        self.fail(cx, txn, Abort::new(Reason::Failure, detail));
                    }
                }
                self.shared.inquiries.handle_inquire(cx, &self.table, from, inquire);
            }
            Message::Verdicts(verdicts) => self.handle_verdicts(cx, from, verdicts),
            Message::MayForget(ask) if self.admit(cx, Intake::Nothing, false).is_ok() => {
                self.forgetter.handle_may_forget(cx, &self.table, from, ask);
            }
            Message::NoDoubts(answer) => {
                self.forgetter.handle_no_doubts(cx, &self.table, from, answer)
            }
            _ => {}
        }
    }

    /// A call leaves before it is logged. So after a rollback, other hosts may have voted under ids that this host has
    /// yet to give out, and would wait until it does. It cancels such a branch. If one then objects, its id is passed
    /// over, and so has aborted. A process that merely asks about such an id changes nothing.
    fn disown_unissued(&mut self, cx: &mut TxnContext, from: HostId, inquire: &Inquire) {
        let host = cx.config.host;
        if planted!("unissued-id-stays-undecided") {
            return;
        }
        inquire
            .objected
            .iter()
            .filter(|it| it.birth == host)
            .for_each(|&it| self.table.pass_over(it));
        for &txn in
            inquire.txns.iter().filter(|it| it.birth == host && self.table.has_yet_to_issue(**it))
        {
            cx.out.count("unissued_ids_cancelled");
            cx.send(from, Cancel { txn, abort: lost_its_part(host) });
        }
    }

    /// Messages to and from `peer` may be lost.
    pub fn handle_link_lost(&mut self, cx: &mut TxnContext, peer: HostId) {
        let is_affected =
            |it: &Branch| it.txn().birth == peer || it.awaited().any(|host| host == peer);
        self.step_tied(cx, &[Tie::Host(peer)], is_affected, |it, cx, shared| {
            it.handle_link_lost(cx, shared, peer)
        });
    }

    /// A return or a vote has its proof, or has waited too long for that.
    pub(super) fn handle_answer(
        &mut self,
        cx: &mut TxnContext,
        from: HostId,
        answer: Message,
        proof: Result<(), Abort>,
    ) {
        let txn = match &answer {
            Message::Return(returned) => self.shared.calls.get(&returned.call.sequence).copied(),
            Message::Voted(voted) => Some(voted.txn),
            _ => None,
        };
        let Some(txn) = txn else { return };
        self.step(cx, txn, |it, cx, shared| match (answer, proof) {
            (Message::Return(returned), Ok(())) => it.handle_return(cx, shared, from, returned),
            (Message::Return(returned), Err(abort)) => {
                it.handle_unproved_return(cx, shared, (from, returned.call), abort)
            }
            (Message::Voted(voted), Ok(())) => it.handle_voted(cx, shared, from, voted),
            (_, Err(abort)) => it.fail(cx, shared, abort),
            _ => {}
        });
    }

    fn handle_call(&mut self, cx: &mut TxnContext, from: HostId, call: Call) {
        let (txn, caller) = (call.txn, Caller::Peer { host: from, call: call.call });
        // A late call waits for a proof, so others may overtake it. Its branch knows a repeat.
        let last = self.last_calls.entry(from).or_default();
        if call.call <= *last && !call.late && !planted!("repeated-calls") {
            cx.out.count("calls_out_of_order");
            return caller
                .abort(cx, Abort::new(Reason::Failure, "a call was repeated or overtaken"));
        }
        *last = call.call.max(*last);
        if planted!("wasteful-calls") {
            (0..200).for_each(|_| cx.send(from, Verdicts::default()));
        }
        let is_known = self.table.get(txn).is_some();
        if let Err(abort) = self.join(cx, from, &call) {
            self.bearers.turn_away(cx, call.redeems, abort.clone());
            match self.table.get(txn).filter(|it| it.has_stopped()) {
                Some(_) => drop(
                    self.step(cx, txn, |it, cx, shared| it.fail_call(cx, shared, caller, abort)),
                ),
                None if is_known => caller.abort(cx, abort),
                None => self.refuse_call(cx, from, &call, abort),
            }
            return;
        }
        if let Err(abort) = self.commit_previous(cx, txn) {
            self.bearers.turn_away(cx, call.redeems, abort.clone());
            return caller.abort(cx, abort);
        }
        let is_doomed = self.table.get(txn).is_some_and(|it| it.is_doomed(cx.news.table()));
        if is_doomed {
            self.bearers.turn_away(cx, call.redeems, already_ended());
        }
        let (kind, service) = (call.kind(), (cx.config.host, call.service));
        let working = self.table.say_who_works(cx, txn, &service, &call.payload);
        match call.redeems {
            Some(id) if !is_doomed => self.call_bearer(cx, txn, caller, id),
            _ => drop(self.step(cx, txn, |it, cx, shared| match kind {
                _ if is_doomed && !planted!("doomed-call-runs") => {
                    it.handle_doom(cx, shared, Some(caller))
                }
                CallKind::Plain => match working {
                    Some(reply) => it.answer_for_host(cx, shared, caller, reply),
                    None => it.call(cx, shared, caller, service, Some(call.payload)),
                },
                CallKind::Last => it.call(cx, shared, caller, service, None),
                CallKind::Confirm => {
                    it.handle_confirmation(cx, shared, (from, caller), call.confirms, call.audit)
                }
            })),
        }
    }

    /// Logs the refusal if it can, since in another history this host might take the call.
    fn refuse_call(&mut self, cx: &mut TxnContext, from: HostId, call: &Call, abort: Abort) {
        let refusal = Return { call: call.call, result: abort.into(), ..Return::default() };
        if !self.shared.can_log(cx) {
            let is_closed = crate::txn::not_open(cx).map(|_| true);
            return cx.send(from, Return { may_run_on: Some(true), is_closed, ..refusal });
        }
        let mut waiver = Waiver::default();
        waiver.note_call(call);
        if waiver.applies(cx) {
            return cx.send(from, refusal);
        }
        let basis =
            if planted!("refusal-not-pledged") { Basis::Nothing } else { Basis::cheapest(cx) };
        if basis != Basis::Nothing {
            let checksum = digest_of("refusal", (from, call.call));
            cx.log.pledge(checksum);
        }
        self.shared.proofs.send(cx, from, refusal.into(), basis);
        self.batching.note_record(cx.now, call.txn);
    }

    /// Finds the branch that a peer's call belongs to, or makes it.
    fn join(&mut self, cx: &mut TxnContext, from: HostId, call: &Call) -> Result<(), Abort> {
        let txn = call.txn;
        if self.table.get(txn).is_none()
            && txn.birth != cx.config.host
            && txn.birth < cx.config.placement.hosts()
        {
            if self.shared.left.cause(cx.now, txn).is_some() && !planted!("second-branch") {
                return Err(unknown_cause());
            }
            if call.kind() == CallKind::Confirm {
                return Err(lost_its_part(cx.config.host));
            }
            let is_crowded = self.table.len() >= JOINED_FACTOR * cx.config.transactions_max;
            self.admit(cx, Intake::Calls, is_crowded)?;
            self.shared.clocks.note_arrival(cx.now, call);
            self.table.insert(Branch::subordinate(cx.now, self.shared.next_stamp(), from, call));
        }
        self.table.change(txn, |it| it.accept_call(cx, from, call)).ok_or_else(already_ended)?.0
    }

    fn handle_prepare(&mut self, cx: &mut TxnContext, from: HostId, prepare: Prepare) {
        let txn = prepare.txn;
        let Some(branch) = self.table.get(txn).filter(|it| it.may_prepare(from, &prepare)) else {
            return self.refuse_prepare(cx, from, txn);
        };
        if branch.awaits(&prepare) {
            if let Err(abort) = self.commit_previous(cx, txn) {
                return cx.send(from, Objection { txn, abort });
            }
            if let Some(heir) = prepare.heir {
                self.extend_chain(cx, txn, heir, Some(&prepare.hosts));
            }
            if self.table.get(txn).is_some_and(|it| it.awaits(&prepare)) {
                self.step(cx, txn, |it, cx, shared| {
                    it.start_round(cx, shared, prepare.round, prepare.hosts, prepare.distant)
                });
            }
        }
    }

    /// A cancel may overtake a Prepare, and the branch must then invent no cause of its own. If it was not told the
    /// cause, it leaves the word to the host that knows it, which has objected.
    fn refuse_prepare(&mut self, cx: &mut TxnContext, from: HostId, txn: TxnId) {
        cx.out.count("branches_lost_before_vote");
        let cause = match self.table.get(txn) {
            _ if planted!("late-prepare-invents-a-cause") => None,
            Some(branch) => branch.cause(),
            None => self.shared.left.cause(cx.now, txn).cloned(),
        };
        let abort = cause.unwrap_or_else(|| lost_its_part(cx.config.host));
        if abort != unknown_cause() {
            cx.send(from, Objection { txn, abort });
        }
    }

    /// Gives the next transaction of a chain its branch here, or else fails this one.
    pub(super) fn extend_chain(
        &mut self,
        cx: &mut TxnContext,
        txn: TxnId,
        heir: Heir,
        hosts: Option<&[HostId]>,
    ) {
        let is_new = heir.txn.birth == txn.birth && self.table.get(heir.txn).is_none();
        let made = match self.table.get_mut(txn) {
            Some(branch) if is_new => branch.bequeath(cx, heir, hosts),
            _ => Err(Abort::new(Reason::Failure, "its heir came before it")),
        };
        match made {
            Ok(heir) => self.table.insert(heir),
            Err(abort) => self.fail(cx, txn, abort),
        }
    }

    /// Nobody can use a chained transaction until the one before it has committed. So a call or a
    /// Prepare for it is news of that commit, and no server meets it before it has passed the locks on.
    /// Fails if this host was rolled back to before it had forced its vote.
    fn commit_previous(&mut self, cx: &mut TxnContext, txn: TxnId) -> Result<(), Abort> {
        if let Some(previous) = self.table.get(txn).and_then(|it| it.chain.previous())
            && !planted!("heir-before-bequest")
        {
            self.step(cx, previous, |it, cx, _| it.commit_for_heir(cx));
            if self.table.get(previous).is_some_and(|it| !it.is_committed()) {
                return Err(lost_its_part(cx.config.host));
            }
        }
        Ok(())
    }

    fn handle_verdicts(&mut self, cx: &mut TxnContext, from: HostId, verdicts: Verdicts) {
        for verdict in verdicts.verdicts {
            let (txn, outcome) = (verdict.txn, verdict.outcome());
            if is_replica(cx, from, txn) || from == cx.config.host {
                self.shared.inquiries.tell_all(cx, &verdict);
                self.step(cx, txn, |it, cx, shared| it.obey(cx, shared, outcome, &verdict.parts));
                if outcome == Outcome::Aborted {
                    self.shared.untold.handle_aborted(cx, txn);
                }
            }
        }
    }

    /// A bearer's host shows a token that it says was issued here.
    fn handle_redeem(
        &mut self,
        cx: &mut TxnContext,
        from: HostId,
        Redeem { id, txn, secret, listener }: Redeem,
    ) {
        let secret = secret[..].try_into().ok();
        let issuer = self.table.get_mut(txn).zip(secret);
        let Some(caller) = issuer.and_then(|(branch, it)| branch.present_token(it, from, listener))
        else {
            cx.out.count("tokens_refused");
            return cx.send(from, Dishonoured { id });
        };
        cx.out.count("tokens_redeemed");
        if from == cx.config.host {
            return self.call_bearer(cx, txn, caller, id);
        }
        self.step(cx, txn, |it, cx, shared| {
            it.call_peer(cx, shared, caller, from, Target::Bearer(id))
        });
    }

    /// If the bearer has gone, so has the only use of its token.
    fn call_bearer(&mut self, cx: &mut TxnContext, txn: TxnId, caller: Caller, id: Stamp) {
        let bearer = self.bearers.take(cx, id, txn);
        self.step(cx, txn, |it, cx, shared| match bearer {
            Some((server, bearer)) => {
                it.invoke(cx, shared, caller, server, Some(Bytes::new()), Some(bearer))
            }
            None => it.fail_call(
                cx,
                shared,
                caller,
                Abort::new(Reason::Failure, "the bearer of a token has gone"),
            ),
        });
    }
}

/// Whether a host keeps the log of the transaction's birth host, as far as this one knows.
fn is_replica(cx: &TxnContext, host: HostId, txn: TxnId) -> bool {
    host == txn.birth || cx.log.groups().guardians(txn.birth).contains(&host)
}
