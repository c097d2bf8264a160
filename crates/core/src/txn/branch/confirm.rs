//! Confirmations, by which an owner or a handler makes sure of what it has read.
//!
//! An owner is answered only once the root's [accounts](crate::txn::calls::accounts) agree. A handler cannot wait for that,
//! since its own callers have yet to return. But it too may have read what a call wrote that a rolled-back host has
//! forgotten. So its confirmation is also an *audit*: it spreads along the calls, and each caller must own up to what
//! its callees have taken. A branch passes an audit on once, and answers for all that it has passed it to.

use amalgam_wire::{
    Answer, HostId,
    peer::{Audit, CallChain},
};
use bytes::Bytes;

use super::{Branch, Target};
use crate::{
    context::TxnContext,
    txn::{
        calls::{Call, Callee, Caller},
        causes::forgotten_call,
        proofs::digest_of,
        shared::Shared,
    },
};

impl Branch {
    /// The owner or a handler wants to be sure of what it has read, without ending the transaction. This host and
    /// each one that it rests on prove that they still have their branches. A handler's callers also prove that they
    /// still wait for it: one that was rolled back may have forgotten the call, and the locks behind its argument.
    pub fn confirm(&mut self, cx: &mut TxnContext, shared: &mut Shared, caller: Caller) {
        cx.out.count("views_confirmed");
        let stamp = shared.next_stamp();
        // With the time, a handler that runs again after a rollback cannot make the same pledge.
        let digest = digest_of("confirm", (self.txn, stamp, cx.now.0));
        if self.is_root() && self.calls.is_empty() && !self.has_called() {
            // It has read nothing. This is how an owner waits for the proof of its id.
            self.guard_against_rollback(cx, shared, digest);
        } else {
            self.withheld.pledge(cx, &mut shared.proofs, digest);
        }
        let audit = caller.within().map(|_| Audit {
            host: cx.config.host,
            number: stamp.sequence,
            taken: None,
        });
        let origin = self.calls.origin_of(caller).filter(|_| !planted!("callers-unconfirmed"));
        let towards_root = origin.map_or(self.txn.birth, |it| it.host);
        // With no call outstanding the tree is complete, and its links are known to work.
        let hosts = match self.is_root() && self.calls.is_empty() {
            true => Vec::from_iter(self.tree.subordinates()),
            false => self.tree.rests_on().iter().map(|it| it.host).chain([towards_root]).collect(),
        };
        self.collect_confirmations(cx, shared, caller, hosts, origin, audit);
    }

    /// Another host asks for a confirmation. One that names a call of this branch is passed on to the host that
    /// has led to that call. Otherwise the superior's is for the whole subtree.
    pub fn handle_confirmation(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        (from, caller): (HostId, Caller),
        confirms: Option<CallChain>,
        audit: Option<Audit>,
    ) {
        let outstanding = |told: CallChain| {
            let is_it = |it: &&Call| (it.callee, it.digest) == (Callee::Peer(from), told.digest);
            self.calls.get(told.last).filter(is_it)
        };
        let is_forgotten =
            |told| outstanding(told).is_none() && !self.tree.accounts().has_confirmed(from, told);
        if confirms.is_some_and(|it| outstanding(it).is_none())
            || audit.and_then(|it| it.taken).is_some_and(is_forgotten)
        {
            let abort = forgotten_call(cx);
            return self.fail_call(cx, shared, caller, abort);
        }
        let Some(call) = confirms.and_then(outstanding) else {
            let hosts =
                self.tree.subordinates().filter(|_| self.superior() == Some(from)).collect();
            return self.collect_confirmations(cx, shared, caller, hosts, None, audit);
        };
        let origin = self.calls.origin_of(call.caller);
        let hosts = Vec::from_iter(origin.map(|it| it.host));
        self.collect_confirmations(cx, shared, caller, hosts, origin, audit);
    }

    fn collect_confirmations(
        &mut self,
        cx: &mut TxnContext,
        shared: &mut Shared,
        caller: Caller,
        mut hosts: Vec<HostId>,
        origin: Option<CallChain>,
        audit: Option<Audit>,
    ) {
        hosts.extend(self.tree.spread_audit(audit, self.calls.hosts().next().is_none()));
        hosts.sort_unstable();
        hosts.dedup();
        // It stands for the confirmation until all the others have been made.
        let own = Callee::Peer(cx.config.host);
        let Some(stamp) = self.track(cx, shared, caller, own) else { return };
        for host in hosts.into_iter().filter(|&host| Callee::Peer(host) != own) {
            if self.calls.get(stamp.sequence).is_some() && self.failure().is_none() {
                let taken =
                    self.tree.accounts().work_taken.iter().copied().find(|it| it.host == host);
                let audit = audit.map(|it| Audit { taken, ..it });
                let target = Target::Confirmation(origin.filter(|it| it.host == host), audit);
                self.call_peer(cx, shared, caller, host, target);
            }
        }
        if self.untrack(cx, shared, stamp.sequence).is_some() && self.failure().is_none() {
            self.answer(cx, shared, caller, Answer::Reply(Bytes::new()).into());
        }
    }
}
