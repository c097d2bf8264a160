//! Calls, which carry a transaction to servers and so grow its tree. [`super::reply`] is the way back.
//!
//! A server may call only while it is itself being called or asked to vote, and may not answer
//! before its own calls have returned. So when the owner has no call outstanding, nobody has. And a
//! call that is lost aborts the transaction, so every branch of one that commits is in its tree.

use std::time::Duration;

use amalgam_wire::{Abort, Answer, HostId, Reason, Stamp, Style, TxnId, local, peer};
use bytes::Bytes;

use super::{
    Intake, Manager,
    branch::{Asking, Branch, Call, Callee, Caller, Member, Phase, Records, Role},
    held::Invocation,
};
use crate::{Recipient, SessionId, context::Context, servers::ServerId};

/// A subordinate outlives the root's deadline by this much, so that the root gives the reason.
pub(super) const DEADLINE_SLACK: Duration = Duration::from_secs(1);
/// A host joins this many times as many transactions as may be born on it.
const JOINED_FACTOR: usize = 8;
const CALLS_MAX: usize = 1 << 17;

impl Manager {
    /// A local owner or server calls.
    pub fn call(&mut self, cx: &mut Context, session: SessionId, call: local::Call) {
        let local::Call { tag, txn, host, service, payload, within } = call;
        if host >= cx.config.placement.hosts() {
            return cx.refuse(session, tag, format!("there is no host {host}"));
        }
        let Some(caller) = self.admit_caller(cx, txn, session, tag, within) else { return };
        if host == cx.config.host {
            self.invoke(cx, txn, caller, &service, payload);
        } else if cx.peers.is_down(cx.now, host) {
            cx.out.count("calls_to_down_hosts");
            self.fail_call(cx, txn, caller, unreachable(host));
        } else {
            self.call_peer(cx, txn, caller, host, (service, payload), None);
        }
    }

    /// The driver has no room for a local call, which aborts its transaction.
    pub fn push_back(
        &mut self,
        cx: &mut Context,
        session: SessionId,
        call: &local::Call,
        abort: Abort,
    ) {
        if let Some(caller) = self.admit_caller(cx, call.txn, session, call.tag, call.within) {
            cx.out.count("pushed_back");
            self.fail_call(cx, call.txn, caller, abort);
        }
    }

    /// Only its owner may call in a transaction, and a server that is called or asked to vote.
    pub(super) fn admit_caller(
        &mut self,
        cx: &mut Context,
        txn: TxnId,
        session: SessionId,
        tag: u64,
        within: Option<u64>,
    ) -> Option<Caller> {
        let caller = Caller::Session { session, tag, within };
        let server = cx.servers.of(session);
        let admitted = |branch: &mut Branch| branch.admit_caller(session, server, within);
        if self.branches.get_mut(&txn).is_some_and(admitted) {
            return Some(caller);
        }
        caller.abort(cx, self.why_no_part(session, txn));
        None
    }

    pub(super) fn why_no_part(&self, session: SessionId, txn: TxnId) -> Abort {
        match self.failed.get(&txn) {
            Some((owner, abort)) if *owner == session => abort.clone(),
            _ => Abort::new(Reason::Failure, "the caller has no part in it, or no longer"),
        }
    }

    pub(super) fn call_peer(
        &mut self,
        cx: &mut Context,
        txn: TxnId,
        caller: Caller,
        host: HostId,
        (service, payload): (String, Bytes),
        redeems: Option<Stamp>,
    ) {
        if let Err(abort) = cx.reserve(Recipient::Peer(host), payload.len()) {
            return self.fail_call(cx, txn, caller, abort);
        }
        let era = self.eras.present();
        if let Some((call, branch)) = self.track(cx, txn, caller, Callee::Peer(host)) {
            let (age, late, can_yield) =
                (branch.age, branch.late, branch.can_yield.then_some(true));
            let timeout_ms = branch.timeout_ms(cx.now);
            let call = peer::Call {
                call,
                txn,
                age,
                timeout_ms,
                service,
                payload,
                late,
                era,
                can_yield,
                redeems,
            };
            cx.send(host, call);
        }
    }

    /// Another host calls. If this one has no branch yet, it becomes that host's subordinate.
    pub fn handle_call(&mut self, cx: &mut Context, from: HostId, call: peer::Call) {
        let caller = Caller::Peer { host: from, call: call.call };
        let last = self.last_calls.entry(from).or_default();
        if call.call <= *last {
            cx.out.count("calls_out_of_order");
            let abort = Abort::new(Reason::Failure, "a call was repeated or overtaken");
            return caller.abort(cx, abort);
        }
        *last = call.call;
        self.hear_era(cx, call.era);
        match (self.join(cx, from, &call), call.redeems) {
            (Ok(()), None) => self.invoke(cx, call.txn, caller, &call.service, call.payload),
            (Ok(()), Some(id)) => self.invoke_bearer(cx, call.txn, caller, id),
            (Err(abort), _) => caller.abort(cx, abort),
        }
    }

    /// Finds the branch that a peer's call belongs to, or makes it.
    fn join(&mut self, cx: &mut Context, from: HostId, call: &peer::Call) -> Result<(), Abort> {
        let txn = call.txn;
        let ended = || Abort::new(Reason::Failure, "it had already ended");
        if let Some(branch) = self.branches.get_mut(&txn) {
            branch.late |= call.late;
            if !branch.can_fail() {
                return Err(branch.doomed.as_deref().cloned().unwrap_or_else(ended));
            }
            if let Some(forebear) = branch.forebear {
                self.settle_forebear(cx, forebear);
            }
            return Ok(());
        }
        if txn.birth == cx.config.host || txn.birth >= cx.config.placement.hosts() {
            return Err(ended());
        }
        let crowded = self.branches.len() >= JOINED_FACTOR * cx.config.transactions_max;
        self.admit(cx, Intake::Calls, crowded)?;
        let deadline = cx.now + Duration::from_millis(call.timeout_ms.into()) + DEADLINE_SLACK;
        let role = Role::Subordinate { superior: from };
        let branch = Branch::new(txn, self.next_stamp(), call.age, role, cx.now, deadline);
        self.branches
            .insert(txn, Branch { late: call.late, can_yield: call.can_yield(), ..branch });
        Ok(())
    }

    fn invoke(&mut self, cx: &mut Context, txn: TxnId, caller: Caller, name: &str, payload: Bytes) {
        let host = cx.config.host;
        let server = cx.servers.named(name);
        let Some(server) = server.filter(|&id| cx.servers[id].ready().is_some()) else {
            let logged = cx.replicas.ledger(host).is_some_and(|log| log.stream(name).is_some());
            if server.is_some() || logged {
                let detail = format!("the service {name:?} on host {host} is not running");
                return self.fail_call(cx, txn, caller, Abort::lost(host, detail));
            }
            let unknown = Answer::Rejected(format!("host {host} has no service named {name:?}"));
            return self.answer(cx, txn, caller, unknown.into());
        };
        self.invoke_server(cx, txn, caller, server, payload, None);
    }

    /// False if the transaction has failed instead.
    pub(super) fn invoke_server(
        &mut self,
        cx: &mut Context,
        txn: TxnId,
        caller: Caller,
        server: ServerId,
        payload: Bytes,
        bearer: Option<(SessionId, u64)>,
    ) -> bool {
        let Some((stamp, _)) = self.track(cx, txn, caller, Callee::Server(server)) else {
            return false;
        };
        self.invoke_or_hold(cx, Invocation { txn, call: stamp.sequence, server, payload, bearer });
        true
    }

    /// A server writes a record for a transaction. False if the record cannot count.
    pub fn note_record(&mut self, cx: &Context, session: SessionId, txn: TxnId) -> bool {
        let Some(branch) = self.branches.get_mut(&txn) else { return false };
        let Some(server) = cx.servers.of(session) else { return false };
        match branch.member(server) {
            Some(member) if member.style == Style::TwoPhase && member.state != Asking::Answered => {
                (member.wrote, member.offer) = (true, None);
                branch.records = Records::Unprepared;
                true
            }
            _ => false,
        }
    }

    /// Notes a call as outstanding, and gives it a stamp. None if the transaction has failed instead.
    pub(super) fn track(
        &mut self,
        cx: &mut Context,
        txn: TxnId,
        caller: Caller,
        callee: Callee,
    ) -> Option<(Stamp, &mut Branch)> {
        if self.calls.len() >= CALLS_MAX {
            let detail = format!("host {} has too many calls outstanding", cx.config.host);
            self.fail_call(cx, txn, caller, Abort::new(Reason::Overload, detail));
            return None;
        }
        let stamp = self.next_stamp();
        let branch = self.branches.get_mut(&txn)?;
        self.calls.insert(stamp.sequence, txn);
        branch.calls.push(Call { stamp, caller, callee, since: cx.now });
        branch.since = cx.now;
        Some((stamp, branch))
    }

    /// Takes a call off its branch, if it is outstanding and is the one that was meant.
    pub(super) fn untrack(
        &mut self,
        cx: &Context,
        sequence: u64,
        is_it: impl Fn(&Call) -> bool,
    ) -> Option<(Call, &mut Branch)> {
        let branch = self.branches.get_mut(self.calls.get(&sequence)?)?;
        let at =
            branch.calls.iter().position(|call| call.stamp.sequence == sequence && is_it(call))?;
        self.calls.remove(&sequence);
        branch.since = cx.now;
        Some((branch.calls.swap_remove(at), branch))
    }

    /// Aborts for the sake of a call that is not, or no longer, tracked.
    pub(super) fn fail_call(&mut self, cx: &mut Context, txn: TxnId, caller: Caller, abort: Abort) {
        self.fail(cx, txn, abort.clone());
        caller.abort(cx, abort);
    }
}

impl Branch {
    fn admit_caller(
        &mut self,
        session: SessionId,
        server: Option<ServerId>,
        within: Option<u64>,
    ) -> bool {
        if let Some(within) = within {
            let Some(callee) = server.map(Callee::Server) else { return false };
            return self
                .calls
                .iter()
                .any(|call| call.stamp.sequence == within && call.callee == callee);
        }
        let voter = server.and_then(|server| self.member(server));
        let is_voting = voter.is_some_and(|member| member.state.is_awaited());
        match &mut self.phase {
            Phase::Working => self.owner() == Some(session),
            Phase::Voting(round) if is_voting && self.doomed.is_none() => {
                round.again = true;
                true
            }
            _ => false,
        }
    }

    /// Makes a server a member. If it is one already, new work voids its vote.
    pub(super) fn enlist(&mut self, server: ServerId, style: Style) {
        self.delayed |= style == Style::Delayed;
        match self.member(server) {
            Some(member) if member.state.is_awaited() => member.state = Asking::Overtaken,
            Some(member) => (member.state, member.offer) = (Asking::NotYet, None),
            None if style == Style::Stateless => {}
            None => self.members.push(Member::new(server, style)),
        }
    }
}

pub(super) fn unreachable(host: HostId) -> Abort {
    Abort::lost(host, format!("host {host} cannot be reached"))
}

pub(super) fn lost_its_part(host: HostId) -> Abort {
    Abort::lost(host, format!("host {host} has lost its part"))
}
