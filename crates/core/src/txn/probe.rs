//! Finds the calls that will never return, because the call or its return was lost.
//!
//! Pings show only that the callee's host is up, which it is again after a short cut or a restart. So
//! the caller asks about the call itself, as in Birrell and Nelson's RPC. A link keeps its order: a
//! probe arrives after its call, and the answer after any real return. So it fails no call that is
//! merely slow.

use std::{collections::BTreeMap, time::Duration};

use amalgam_wire::{
    Abort, HostId,
    peer::{Probe, ProbedCall},
};

use super::{
    Manager,
    branch::{Callee, Caller},
};
use crate::context::Context;

/// Calls of this age are probed, this often.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// On a host that is far behind every call is old, and few are lost.
const LULLS_PER_PROBE: u32 = 4;
const CALLS_PER_PROBE: usize = 4096;

impl Manager {
    pub(super) fn probe_if_due(&mut self, cx: &mut Context) {
        if cx.now < self.probe_at {
            return;
        }
        let interval = PROBE_INTERVAL.max(cx.peers.lull() * LULLS_PER_PROBE);
        self.probe_at = cx.now + interval;
        let mut by_callee: BTreeMap<HostId, Vec<ProbedCall>> = BTreeMap::new();
        for (&txn, branch) in &self.branches {
            for call in &branch.calls {
                if let Callee::Peer(host) = call.callee
                    && cx.now.since(call.since) >= interval
                {
                    by_callee.entry(host).or_default().push(ProbedCall { txn, call: call.stamp });
                }
            }
        }
        for (host, calls) in by_callee {
            for calls in calls.chunks(CALLS_PER_PROBE) {
                cx.send(host, Probe { calls: calls.into() });
            }
        }
    }

    pub fn handle_probe(&self, cx: &mut Context, from: HostId, probe: Probe) {
        for ProbedCall { txn, call } in probe.calls {
            let caller = Caller::Peer { host: from, call };
            let mut calls = self.branches.get(&txn).into_iter().flat_map(|branch| &branch.calls);
            if !calls.any(|call| call.caller == caller) {
                let host = cx.config.host;
                let detail = format!("a call to host {host}, or its return, was lost");
                caller.abort(cx, Abort::lost(host, detail));
            }
        }
    }
}
