//! Joins [plans](crate::plans) to the rest of the host.

use amalgam_wire::TxnId;

use super::Host;
use crate::{SessionId, plans::Step};

impl Host {
    /// The plans that have begun and not ended, each with its owner and the tag of its request to begin. A remote
    /// owner has the number of its own connection.
    pub fn running_plans(&self) -> impl Iterator<Item = (SessionId, u64, TxnId)> {
        self.plans.running().map(|(owner, tag, txn)| (self.stand_ins.owner(owner), tag, txn))
    }

    /// Lets the planners take one step, or hear one answer. False if they have neither.
    pub(super) fn advance_plans(&mut self) -> bool {
        if let Some((session, request)) = self.txns.poll_released() {
            if self.cx.servers.of(session).is_some() {
                self.serve(session, request);
            }
            return true;
        }
        let Self { cx, txns, plans, routes, .. } = self;
        if txns.wake_taker(&mut cx.for_txns()) {
            return true;
        }
        let Some((planner, step)) = plans.poll_step() else {
            let notice = cx.out.poll_for_planner();
            return notice.map(|it| plans.handle_notice(&mut cx.out, it)).is_some();
        };
        match step {
            Step::ProveId { tag, txn } => txns.prove_id(&mut cx.for_txns(), planner, tag, txn),
            Step::Call(call) => {
                if let Some(call) = routes.resolve(cx, txns, planner, call) {
                    self.make_call(planner, call, None);
                }
            }
            Step::LastCalls(store, calls) => {
                let (txn, count) = (calls[0].txn, calls.len());
                txns.restore_deadline(txn);
                let calls =
                    calls.into_iter().filter_map(|it| routes.resolve(cx, txns, planner, it));
                let calls = Vec::from_iter(calls);
                if calls.len() == count && calls.iter().all(|it| it.host == Some(cx.config.host)) {
                    txns.allow_early_locks(&mut cx.for_txns(), txn, store, count as u32);
                }
                calls.into_iter().for_each(|call| self.make_call(planner, call, None));
            }
            Step::ShortenDeadline(txn) => txns.shorten_deadline(cx.now, txn),
            Step::Fail(txn, abort) => txns.fail(&mut cx.for_txns(), txn, abort),
            Step::End(request) => {
                let ended = txns.handle_request(&mut cx.for_txns(), planner, *request);
                assert!(ended.is_ok(), "neither a Commit nor a Cancel can break the protocol");
            }
            Step::Leave => txns.handle_disconnected(&mut cx.for_txns(), planner, None),
        }
        true
    }
}
