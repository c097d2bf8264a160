//! What other transaction managers say.

use std::{collections::BTreeMap, time::Duration};

use amalgam_wire::{
    Abort, HostId, Outcome, Reason, Stamp, TxnId,
    peer::{
        Call, Dishonoured, Heir, Message, Objection, Prepare, Probe, ProbedCall, Redeem, Return,
        Verdicts, Vouch, Vouched,
    },
};
use bytes::Bytes;

use super::{
    Intake, Manager, already_ended,
    branch::Branch,
    call::{Callee, Caller},
    era::send_back,
    lost_its_part,
};
use crate::{context::Context, peers::CROWD_INTERVAL};

/// A host joins this many times as many transactions as may be born on it.
const JOINED_FACTOR: usize = 8;
/// Calls of this age are probed, this often.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// On a host that is far behind every call is old, and few are lost.
const LULLS_PER_PROBE: u32 = 4;
const CALLS_PER_PROBE: usize = 4096;

impl Manager {
    /// Takes any message that is about transactions.
    pub fn handle_message(&mut self, cx: &mut Context, from: HostId, message: Message) {
        match message {
            Message::Call(call) => self.handle_call(cx, from, call),
            Message::Return(returned) => {
                self.shared.eras.hear(cx, returned.era);
                if !returned.may_run_on() {
                    self.shared.orphans.handle_over(cx, from, returned.call);
                }
                if let Some(&txn) = self.shared.calls.get(&returned.call.sequence) {
                    self.step(cx, txn, |it, cx, shared| {
                        it.handle_return(cx, shared, from, returned)
                    });
                }
            }
            Message::Probe(probe) => self.handle_probe(cx, from, probe),
            Message::Redeem(redeem) => self.handle_redeem(cx, from, redeem),
            Message::Dishonoured(refusal) => self.bearers.handle_dishonoured(cx, refusal.id),
            Message::Vouch(vouch) => self.handle_vouch(cx, vouch),
            Message::Vouched(it) => {
                self.step(cx, it.txn, |branch, cx, shared| branch.handle_vouched(cx, shared, it));
            }

            Message::Prepare(prepare) => self.handle_prepare(cx, from, prepare),
            Message::Voted(voted) => {
                self.step(cx, voted.txn, |it, cx, shared| it.handle_voted(cx, shared, from, voted));
            }
            Message::Commit(commit) => {
                self.step(cx, commit.txn, |it, cx, _| it.handle_commit(cx, from, commit));
            }
            Message::Stored(stored) if is_replica(cx, from, stored.txn) => {
                self.step(cx, stored.txn, |it, cx, _| it.handle_stored(cx, from, stored));
            }
            Message::Dismiss(dismiss) => {
                self.step(cx, dismiss.txn, |it, cx, _| it.handle_dismiss(cx, from));
            }
            Message::Heard(heard) => {
                self.step(cx, heard.txn, |it, cx, _| it.handle_heard(cx, from));
            }
            Message::Finish(finish) => {
                self.step(cx, finish.txn, |it, cx, _| it.handle_finish(cx, from));
            }
            Message::Abort(abort) => {
                if abort.is_final() {
                    self.shared.orphans.handle_final(cx, abort.txn);
                }
                self.step(cx, abort.txn, |it, cx, shared| it.handle_abort(cx, shared, from, abort));
            }
            Message::Objection(Objection { txn, abort }) => self.fail(cx, txn, abort),

            Message::Inquire(inquire) => {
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
            Message::NoDoubts(answer) => self.forgetter.handle_no_doubts(cx, from, answer),
            _ => {}
        }
    }

    /// Messages to and from `peer` may be lost.
    pub fn handle_link_lost(&mut self, cx: &mut Context, peer: HostId) {
        let is_affected =
            |it: &Branch| it.txn().birth == peer || it.awaited().any(|host| host == peer);
        self.step_all(cx, is_affected, |it, cx, shared| it.handle_link_lost(cx, shared, peer));
    }

    fn handle_call(&mut self, cx: &mut Context, from: HostId, call: Call) {
        let (txn, caller) = (call.txn, Caller::Peer { host: from, call: call.call });
        let last = self.last_calls.entry(from).or_default();
        if call.call <= *last && !planted!("repeated-calls") {
            cx.out.count("calls_out_of_order");
            return caller
                .abandon(cx, Abort::new(Reason::Failure, "a call was repeated or overtaken"));
        }
        *last = call.call;
        if planted!("wasteful-calls") {
            (0..200).for_each(|_| cx.send(from, amalgam_wire::peer::Verdicts::default()));
        }
        self.shared.eras.hear(cx, call.era);
        match (self.join(cx, from, &call), call.redeems) {
            (Err(abort), _) => self.refuse_call(cx, from, &call, abort),
            (Ok(()), Some(id)) => self.call_bearer(cx, txn, caller, id),
            (Ok(()), None) => {
                let service = (cx.config.host, call.service);
                let payload = (call.is_last != Some(true)).then_some(call.payload);
                self.step(cx, txn, |it, cx, shared| it.call(cx, shared, caller, service, payload));
            }
        }
    }

    /// The caller hears of the abort at once. But in another history this host may take the call, so it says
    /// that the call is over only with a pledge. If it cannot force one, an era takes the place of that word.
    fn refuse_call(&mut self, cx: &mut Context, from: HostId, call: &Call, abort: Abort) {
        let caller = Caller::Peer { host: from, call: call.call };
        if !cx.config.makes_pledges() || planted!("refusal-not-pledged") {
            return caller.abort(cx, abort);
        }
        caller.abandon(cx, abort.clone());
        if self.can_force(cx) && self.shared.pledges.check_room(cx).is_ok() {
            let over = Return { call: call.call, result: abort.into(), ..Return::default() };
            self.shared.pledges.send(cx, call.txn, from, over);
        }
    }

    /// Finds the branch that a peer's call belongs to, or makes it.
    fn join(&mut self, cx: &mut Context, from: HostId, call: &Call) -> Result<(), Abort> {
        let txn = call.txn;
        if self.table.get(txn).is_none()
            && txn.birth != cx.config.host
            && txn.birth < cx.config.placement.hosts()
        {
            let is_crowded = self.table.len() >= JOINED_FACTOR * cx.config.transactions_max;
            self.admit(cx, Intake::Calls, is_crowded)?;
            self.shared.clocks.note_arrival(cx.now, call);
            self.table.insert(Branch::subordinate(cx.now, self.shared.next_stamp(), from, call));
        }
        self.table.get_mut(txn).ok_or_else(already_ended)?.accept_call(cx, from, call)?;
        self.commit_previous(cx, txn);
        let branch = self.table.get_mut(txn).ok_or_else(already_ended)?;
        branch.rest_on(cx, from, &call.vouchers).map_err(|host| {
            cx.out.count("branches_lost_between_calls");
            self.fail(cx, txn, lost_its_part(host));
            lost_its_part(host)
        })
    }

    fn handle_vouch(&mut self, cx: &mut Context, vouch: Vouch) {
        self.shared.eras.hear(cx, vouch.era);
        self.clear_eras(cx);
        let Vouch { txn, is_repeat, .. } = vouch;
        // The branch may have told the root why it ended, and by way of the asker this could overtake that.
        let route = if is_repeat { vouch.route.clone() } else { vec![txn.birth] };
        if self.step(cx, txn, |it, cx, shared| it.handle_vouch(cx, shared, vouch)) != Some(true) {
            cx.out.count("branches_lost_before_reply");
            send_back(cx, Vouched { txn, voucher: None, proof: None, host: cx.config.host, route });
        }
    }

    fn handle_prepare(&mut self, cx: &mut Context, from: HostId, prepare: Prepare) {
        let txn = prepare.txn;
        let Some(branch) = self.table.get(txn).filter(|it| it.may_prepare(from, &prepare)) else {
            cx.out.count("branches_lost_before_vote");
            return cx.send(from, Objection { txn, abort: lost_its_part(cx.config.host) });
        };
        if branch.awaits(&prepare) {
            self.commit_previous(cx, txn);
            if let Some(heir) = prepare.heir {
                self.extend_chain(cx, txn, heir, Some(&prepare.hosts));
            }
            if self.table.get(txn).is_some_and(|it| it.awaits(&prepare)) {
                self.step(cx, txn, |it, cx, shared| {
                    it.start_round(cx, shared, prepare.round, prepare.hosts)
                });
            }
        }
    }

    /// Gives the next transaction of a chain its branch here, or else fails this one.
    pub(super) fn extend_chain(
        &mut self,
        cx: &mut Context,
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
    fn commit_previous(&mut self, cx: &mut Context, txn: TxnId) {
        let previous = self.table.get(txn).and_then(Branch::previous);
        if let Some(previous) =
            previous.filter(|&it| self.table.get(it).is_some_and(Branch::is_prepared))
        {
            cx.out.count("commits_learned_from_heirs");
            if !planted!("heir-before-bequest") {
                self.step(cx, previous, |it, cx, _| it.commit(cx, false));
            }
        }
    }

    fn handle_verdicts(&mut self, cx: &mut Context, from: HostId, verdicts: Verdicts) {
        for verdict in verdicts.verdicts {
            let (txn, outcome) = (verdict.txn, verdict.outcome());
            if is_replica(cx, from, txn) || from == cx.config.host {
                self.shared.inquiries.tell_all(cx, txn, outcome);
                self.step(cx, txn, |it, cx, shared| it.obey(cx, shared, outcome));
                if outcome == Outcome::Aborted {
                    self.shared.pledges.handle_aborted(cx, txn);
                }
            }
        }
    }

    /// A bearer's host shows a token that it says was issued here.
    fn handle_redeem(
        &mut self,
        cx: &mut Context,
        from: HostId,
        Redeem { id, txn, secret }: Redeem,
    ) {
        let secret = secret[..].try_into().ok();
        let issuer = self.table.get_mut(txn).zip(secret);
        let Some(caller) = issuer.and_then(|(branch, secret)| branch.present_token(secret)) else {
            cx.out.count("tokens_refused");
            return cx.send(from, Dishonoured { id });
        };
        cx.out.count("tokens_redeemed");
        if from == cx.config.host {
            return self.call_bearer(cx, txn, caller, id);
        }
        let callee = (from, String::new());
        self.step(cx, txn, |it, cx, shared| {
            it.call_peer(cx, shared, caller, callee, Some(Bytes::new()), Some(id))
        });
    }

    /// If the bearer has gone, so has the only use of its token.
    fn call_bearer(&mut self, cx: &mut Context, txn: TxnId, caller: Caller, id: Stamp) {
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

    /// Finds the calls that will never return, because the call or its return was lost. Pings show only
    /// that the callee's host is up, which it is again after a short cut or a restart. So the caller asks
    /// about the call itself, as in Birrell and Nelson's RPC.
    pub(super) fn probe_old_calls(&mut self, cx: &mut Context) {
        if cx.now < self.probe_at {
            return;
        }
        let usual = if cx.peers.has_crowd() { CROWD_INTERVAL } else { PROBE_INTERVAL };
        let interval = usual.max(cx.peers.lull() * LULLS_PER_PROBE);
        self.probe_at = cx.peers.period_began(cx.now, usual) + interval;
        let mut by_callee: BTreeMap<HostId, Vec<ProbedCall>> = BTreeMap::new();
        let unsent = self.shared.pledges.calls();
        for branch in self.table.iter() {
            for call in branch.calls().iter().filter(|it| cx.now.since(it.since) >= interval) {
                if let Callee::Peer(host) = call.callee
                    && !unsent.contains(&call.stamp)
                {
                    by_callee
                        .entry(host)
                        .or_default()
                        .push(ProbedCall { txn: branch.txn(), call: call.stamp });
                }
            }
        }
        for (host, calls) in by_callee {
            calls
                .chunks(CALLS_PER_PROBE)
                .for_each(|calls| cx.send(host, Probe { calls: calls.into() }));
        }
    }

    /// A link keeps its order: a probe arrives after its call, and the answer after any real return. So
    /// this fails no call that is merely slow.
    fn handle_probe(&self, cx: &mut Context, from: HostId, probe: Probe) {
        let answered = self.shared.pledges.returns_to(from);
        for ProbedCall { txn, call } in probe.calls {
            let (caller, host) = (Caller::Peer { host: from, call }, cx.config.host);
            let has_it = |it: &Branch| it.calls().has_any_by(caller) || answered.contains(&call);
            if !self.table.get(txn).is_some_and(has_it) {
                let detail = format!("a call to host {host}, or its return, was lost");
                caller.abandon(cx, Abort::lost(host, detail));
            }
        }
    }
}

/// Whether a host keeps the log of the transaction's birth host, as far as this one knows.
fn is_replica(cx: &Context, host: HostId, txn: TxnId) -> bool {
    host == txn.birth || cx.replicas.guardians(txn.birth).contains(&host)
}
