//! What a new term finds in the log, and what the fence after a [gap](crate::fencing) brings.
//!
//! A branch that misses its outcome makes an [`inquiry`], which [`inquiries`] carry and answer. Old outcomes are
//! [forgotten](forget).

pub mod forget;
pub mod inquiries;
pub mod inquiry;
mod questions;

use std::collections::BTreeMap;

use amalgam_wire::{
    Abort, HostId, Reason, TxnId,
    record::{Ended, Part},
};

use crate::{
    Fatal, Output,
    context::TxnContext,
    txn::{Manager, branch::Branch},
};

impl Manager {
    /// An earlier run may have given ids out, even if the log shows none.
    pub fn note_possible_earlier_run(&mut self) {
        self.table.may_have_run = true;
    }

    /// This host leads its group in a new term. That is news, which stops all that rests on its earlier terms.
    pub fn handle_opened(&mut self, cx: &mut TxnContext, term: u64) {
        let is_first = !self.table.has_opened();
        let may_have_run =
            !is_first || self.table.may_have_run || cx.log.ledger().watermarks().own().is_some();
        self.table.open(term, may_have_run.then(|| cx.log.run()));
        self.shared.last_stamp.term = term;
        cx.open_news(term);
        if is_first {
            self.recover(cx);
        }
        self.heed_news(cx);
        // Otherwise an idle host would stir again for the news, long after it has opened.
        cx.log.force();
        tracing::info!(term, "open");
        self.forgetter.schedule(cx);
        self.handle_advanced(cx, cx.config.host);
    }

    /// The guardians now answer "aborted" for whatever this host has not proposed, and may answer fences.
    pub fn handle_deposed(&mut self, cx: &mut TxnContext) {
        tracing::warn!("no longer leads its group");
        let abort = Abort::new(Reason::Failure, "its birth host lost the lead of its group");
        self.step_all(cx, Branch::is_root, |root, cx, shared| root.fail(cx, shared, abort.clone()));
    }

    /// A transaction with records and no end is in doubt if an earlier run may have voted for it. The log says so,
    /// except that formats before 8 only name the birth hosts that were trusted with such votes.
    fn recover(&mut self, cx: &mut TxnContext) {
        for (txn, open) in cx.log.ledger().open().clone() {
            let was_trusted = cx.log.ledger().trusted().contains_key(&txn.birth);
            if !open.prepared && !was_trusted || planted!("vote-presumed-aborted") {
                cx.log.append(Ended { txn, committed: false });
                cx.out.count("unprepared_records_aborted");
            } else if txn.birth >= cx.config.placement.hosts() {
                let why =
                    format!("it is in doubt about {txn}, whose birth host is not in the cluster");
                return cx.out.push(Output::Stop(Fatal::Unusable(why)));
            } else {
                if !open.prepared {
                    // The trust goes with the gap.
                    cx.log.append(amalgam_wire::record::Prepared { txn, ..Default::default() });
                }
                self.table.insert(Branch::recovered(cx, txn, &open));
                self.shared.inquiries.ask(cx, txn, false, false);
                cx.out.count("recovered_in_doubt");
                tracing::info!(%txn, "found in doubt in the log");
            }
        }
    }

    /// These groups have answered the fence of this term, with all the parts that they have committed. That
    /// settles the votes of earlier terms. It comes before the missing parts are logged.
    pub fn handle_fenced(
        &mut self,
        cx: &mut TxnContext,
        term: u64,
        groups: &[HostId],
        parts: &[Part],
    ) {
        let named = parts.iter().filter(|part| part.name().is_some());
        let named: BTreeMap<TxnId, &Part> = named.map(|part| (part.txn, part)).collect();
        let is_settled = |it: &Branch| {
            named.contains_key(&it.txn())
                || it.participant().has_voted_before(term) && groups.contains(&it.txn().birth)
        };
        self.step_all(cx, is_settled, |it, cx, shared| {
            it.obey_fence(cx, shared, named.get(&it.txn()).copied())
        });
    }

    /// Records from a format before 8 are about to be restored to these servers.
    pub fn expect_restored(&mut self, cx: &mut TxnContext, is_restored: impl Fn(&str) -> bool) {
        let is_in_doubt = |it: &Branch| it.is_recovered() && !planted!("commit-above-a-doubt");
        self.step_all(cx, is_in_doubt, |it, cx, _| it.close_servers(cx, &is_restored));
    }
}
