//! A call's way back: a server's reply, and another host's return.
//!
//! Besides the answer, they bring what the commit will need: the server's offer of a vote, the stamp
//! of a new subordinate, and the vouchers for the locks that were taken.

use std::mem;

use amalgam_wire::{
    Abort, Answer, CallResult, HostId, Reason, Stamp, Style, TxnId, Vote,
    local::{Reply, Returned},
    peer::{Joined, Return},
};

use super::{
    Manager,
    branch::{Asking, Branch, Call, Callee, Caller, Subordinate},
    call::lost_its_part,
};
use crate::{Recipient, SessionId, context::Context, servers::ServerId};

impl Manager {
    /// A local server answers an invocation.
    pub fn reply(&mut self, cx: &mut Context, session: SessionId, reply: Reply) {
        let (call, offer, locks_are_logged) = (reply.call, reply.offer(), reply.locks_are_logged());
        let has_waited = reply.has_waited();
        let Some(server) = cx.servers.of(session) else { return };
        cx.servers.note_reply(server, call);
        let is_it = |tracked: &Call| tracked.callee == Callee::Server(server);
        let eras = self.eras;
        let Some((Call { caller, .. }, branch)) = self.untrack(cx, call, is_it) else { return };
        let txn = branch.txn;
        let veto = |detail: &str| Abort::new(Reason::Vetoed, detail);
        let nested = |other: &Call| matches!(other.caller, Caller::Session { within, .. } if within == Some(call));
        let abort = match reply.result.answer {
            // Only a confirmed cycle may be called a deadlock, and only the root confirms one.
            Some(Answer::Aborted(abort)) if abort.reason() == Reason::Deadlock => {
                veto(&abort.detail)
            }
            Some(Answer::Aborted(abort)) => abort,
            _ if branch.calls.iter().any(nested) => {
                veto("a server replied before its own calls had returned")
            }
            Some(answer) => {
                branch.queued = None;
                branch.take_offer(server, offer, locks_are_logged);
                if cx.servers[server].style == Style::TwoPhase {
                    branch.note_shown(cx, &eras);
                }
                if has_waited && branch.note_wait(server, offer) {
                    self.count_waits(txn, 1);
                }
                return self.answer(cx, txn, caller, answer.into());
            }
            None => veto("a reply was empty"),
        };
        self.fail_call(cx, txn, caller, abort);
    }

    /// Another host answers a call.
    pub fn handle_return(&mut self, cx: &mut Context, from: HostId, returned: Return) {
        self.hear_era(cx, returned.era);
        // A doomed branch keeps its callees in mind, to pass the root's word on to them.
        let branch = self.calls.get(&returned.call.sequence).and_then(|txn| self.branches.get(txn));
        if branch.is_some_and(|branch| branch.doomed.is_some()) {
            return;
        }
        let is_it = |call: &Call| call.callee == Callee::Peer(from) && call.stamp == returned.call;
        let Some((Call { caller, since, .. }, branch)) =
            self.untrack(cx, returned.call.sequence, is_it)
        else {
            return;
        };
        let txn = branch.txn;
        let waits = returned.joined.map_or(0, |joined| joined.waits());
        branch.met_strain |= returned.strained();
        if let Some(Answer::Aborted(abort)) = returned.result.answer {
            return self.fail_call(cx, txn, caller, abort);
        }
        let taken = branch.view.merge(returned.era, &returned.vouchers).and_then(|()| {
            returned.joined.map_or(Ok(()), |joined| branch.take_subordinate(from, joined))
        });
        if let Err(host) = taken {
            cx.out.count("branches_lost_between_calls");
            return self.fail_call(cx, txn, caller, lost_its_part(host));
        }
        self.retries.note_answer(cx.now, from);
        match waits {
            0 => self.window.note_call(cx.now.since(since)),
            _ => self.count_waits(txn, waits),
        }
        self.answer(cx, txn, caller, returned.result);
    }

    /// It has had to wait at so many more servers. The count goes up with the returns, and at the root
    /// a second wait is a tangle, which shrinks the window.
    pub(super) fn count_waits(&mut self, txn: TxnId, waits: u32) {
        if let Some(branch) = self.branches.get_mut(&txn) {
            branch.waits = branch.waits.saturating_add(waits);
            if branch.is_root() && branch.waits > 1 {
                self.window.note_tangle(txn);
            }
        }
    }
}

impl Branch {
    /// Notes that a host has joined below this one. The error is that host, if it has lost an earlier branch.
    fn take_subordinate(&mut self, host: HostId, joined: Joined) -> Result<(), HostId> {
        let Joined { branch: stamp, incarnation, epoch, .. } = joined;
        match self.subordinate(host) {
            Some(known) if known.stamp == stamp => {
                (known.incarnation, known.epoch) = (incarnation, epoch)
            }
            Some(_) => return Err(host),
            None => {
                let (state, is_late) = (Asking::NotYet, self.late);
                let subordinate = Subordinate { host, stamp, state, incarnation, epoch, is_late };
                self.subordinates.push(subordinate);
            }
        }
        Ok(())
    }

    /// A server says that the transaction had to wait for a lock. False if it has said so before.
    fn note_wait(&mut self, server: ServerId, offer: Vote) -> bool {
        self.has_waited |= offer > Vote::ReadOnly;
        self.member(server).is_some_and(|member| !mem::replace(&mut member.has_waited, true))
    }

    /// An offer covers only the calls that the server has answered. No offer reads as "abort".
    fn take_offer(&mut self, server: ServerId, offer: Vote, locks_are_logged: bool) {
        if offer != Vote::Abort
            && !self.is_calling(server)
            && let Some(member) = self.member(server)
            && member.state == Asking::NotYet
        {
            (member.offer, member.locks_are_logged) = (Some(offer), locks_are_logged);
        }
    }
}

impl Caller {
    /// Takes room for the answer on its way back, or gives the abort for its transaction.
    pub(super) fn reserve(self, cx: &mut Context, result: &CallResult) -> Result<(), Abort> {
        let bytes = prost::Message::encoded_len(result);
        match self {
            Self::Session { session, .. } => cx.reserve(Recipient::Session(session), bytes),
            Self::Peer { host, .. } => cx.reserve(Recipient::Peer(host), bytes),
            Self::Token(_) => Ok(()),
        }
    }

    pub(super) fn abort(self, cx: &mut Context, abort: Abort) {
        self.answer(cx, abort.into());
    }

    /// Answers without vouchers. So a peer may be sent only an abort this way, and no server's reply.
    pub(super) fn answer(self, cx: &mut Context, result: CallResult) {
        match self {
            Self::Session { session, tag, .. } => cx.notify(session, Returned { tag, result }),
            Self::Peer { host, call } => cx.send(host, bare_return(cx, call, result)),
            // Its issuer hears of an abort through the call that stands for the token.
            Self::Token(_) => {}
        }
    }
}

pub(super) fn bare_return(cx: &Context, call: Stamp, result: CallResult) -> Return {
    Return { call, result, strained: cx.strain.is_high().then_some(true), ..Return::default() }
}
