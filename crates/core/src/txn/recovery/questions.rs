//! The questions that go with the [checks](crate::peers) of a turn, and the answer to a probe of calls.
//!
//! A pong shows only that a host is up, which it is again after a short cut or a restart. So a branch also
//! [asks](crate::txn::recovery::inquiries) its birth group about the transaction, and a caller *probes* its old calls, as in
//! Birrell and Nelson's RPC.

use std::collections::{BTreeMap, BTreeSet};

use amalgam_wire::{
    Abort, HostId,
    peer::{Probe, ProbedCall},
};

use crate::{
    context::TxnContext,
    peers::Check,
    txn::{
        Manager,
        calls::{Callee, Caller},
        causes::not_open,
        index::Tie,
    },
};

const CALLS_PER_PROBE: usize = 4096;

impl Manager {
    pub(crate) fn add_questions(&mut self, cx: &mut TxnContext) {
        let mut probes: BTreeMap<HostId, Vec<ProbedCall>> = BTreeMap::new();
        let old = cx.peers.longest_interval() / 2;
        let is_checked = |&host: &HostId| {
            [host, cx.log.groups().who_leads(host)]
                .iter()
                .any(|&it| cx.peers.check_of(it).is_some())
        };
        let checked = (0..cx.config.placement.hosts()).filter(is_checked).map(Tie::Host);
        let ties = Vec::from_iter(checked.chain([Tie::Guardians]));
        for txn in self.table.select_tied(&ties, |it| it.may_ask(cx)) {
            let Some(branch) = self.table.get_mut(txn) else { continue };
            branch.add_inquiry(cx, &mut self.shared.inquiries);
            for call in branch.calls().iter().filter(|it| cx.now.since(it.since) >= old) {
                if let Callee::Peer(host) = call.callee
                    && cx.peers.check_of(host) == Some(Check::Full)
                    && !call.is_returning
                    && !branch.has_yet_to_send(call.stamp)
                {
                    let probed = ProbedCall { txn: branch.txn(), call: call.stamp };
                    probes.entry(host).or_default().push(probed);
                }
            }
        }
        for (host, calls) in probes {
            for calls in calls.chunks(CALLS_PER_PROBE) {
                cx.send(host, Probe { calls: calls.into() });
            }
        }
        self.shared.untold.add_inquiries(cx, &mut self.shared.inquiries);
    }

    /// A link keeps its order: a probe arrives after its call, and the answer after any real return. So
    /// this fails no call that is merely slow.
    pub(crate) fn handle_probe(&mut self, cx: &mut TxnContext, from: HostId, probe: Probe) {
        let can_prove = not_open(cx).is_none() && !self.log_hangs(cx);
        let returns = self.shared.proofs.returns_to(from).filter(|_| can_prove);
        let answered = BTreeSet::from_iter(returns);
        for ProbedCall { txn, call } in probe.calls {
            let (caller, host) = (Caller::Peer { host: from, call }, cx.config.host);
            match self.table.get_mut(txn) {
                Some(branch) if branch.calls().has_any_by(caller) => branch.note_probe(cx, from),
                Some(branch) if branch.owes(caller) => {}
                _ if answered.contains(&call) => {}
                _ => {
                    let detail = format!("a call to host {host}, or its return, was lost");
                    caller.abort(cx, Abort::lost(host, detail));
                }
            }
        }
    }
}
