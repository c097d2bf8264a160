//! What a start finds in the log, and what a host logs so that its next start can do without others.

use amalgam_wire::{
    Abort, Outcome, Reason,
    record::{Ended, Trust},
};

use super::{Intake, Manager, branch::Branch};
use crate::{Fatal, Output, context::Context, fencing::Collected};

impl Manager {
    /// This host leads its group in a new term.
    pub fn handle_opened(&mut self, cx: &mut Context, term: u64) {
        let is_first = !self.table.has_opened();
        self.table.open(term);
        self.shared.last_stamp.term = term;
        if is_first {
            self.shared.eras.open(cx);
            self.recover(cx);
        }
        tracing::info!(term, "open");
        self.forgetter.schedule(cx);
        self.handle_advanced(cx, cx.config.host);
    }

    /// The guardians now answer "aborted" for whatever this host has not proposed, and may answer fences.
    pub fn handle_deposed(&mut self, cx: &mut Context) {
        tracing::warn!("no longer leads its group");
        let abort = Abort::new(Reason::Failure, "its birth host lost the lead of its group");
        self.step_all(cx, Branch::is_root, |root, cx, shared| root.fail(cx, shared, abort.clone()));
    }

    /// A transaction with records and no end is in doubt if an earlier run may have voted for it: plainly,
    /// as the log then says, or implicitly to a birth host that it trusted.
    fn recover(&mut self, cx: &mut Context) {
        for (txn, open) in cx.replicas.own_ledger().open().clone() {
            let may_be_implicit = cx.replicas.own_ledger().trusted().contains_key(&txn.birth);
            if !open.prepared && (!may_be_implicit || planted!("implicit-presumed-aborted")) {
                cx.replicas.write(Ended { txn, committed: false }.into());
                cx.out.count("unprepared_records_aborted");
            } else if txn.birth >= cx.config.placement.hosts() {
                let why =
                    format!("it is in doubt about {txn}, whose birth host is not in the cluster");
                return cx.out.push(Output::Stop(Fatal::Unusable(why)));
            } else {
                self.table.insert(Branch::recovered(cx, txn, &open));
                self.shared.inquiries.ask(cx, txn, false, false);
                cx.out.count("recovered_in_doubt");
                tracing::info!(%txn, "found in doubt in the log");
            }
        }
    }

    /// Comes before the missing records are logged.
    pub fn expect_collected(&mut self, cx: &mut Context, collected: &Collected) {
        let is_restored = |server: &str| collected.missing.iter().any(|it| it.server == server);
        if !planted!("commit-above-a-doubt") {
            self.step_all(cx, Branch::is_recovered, |it, cx, _| it.close_servers(cx, is_restored));
        }
    }

    /// Comes after.
    pub fn commit_collected(&mut self, cx: &mut Context, collected: &Collected) {
        let is_known = |it: &Branch| it.is_recovered() && collected.committed.contains(&it.txn());
        self.step_all(cx, is_known, |it, cx, shared| it.obey(cx, shared, Outcome::Committed));
    }

    /// A ledger that has the withdrawal has, before it, every vote that may still count.
    pub(super) fn withdraw_trust(&mut self, cx: &mut Context) {
        cx.trust.set_stopping(self.intake == Intake::Nothing);
        let lapsed = cx.trust.take_lapsed(cx.now, &cx.config, &mut cx.peers);
        if lapsed.is_empty() {
            return;
        }
        self.step_all(
            cx,
            |it| lapsed.contains(&it.txn().birth) && !planted!("withdrawal-hides-votes"),
            |it, cx, _| it.log_vote(cx),
        );
        for birth in lapsed {
            cx.replicas.write(Trust { birth, term: None }.into());
            cx.out.count("trust_withdrawals");
        }
    }
}
