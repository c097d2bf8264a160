//! A plan's report answers no request. The link keeps it for its owner, also after the connection has closed.

use amalgam_wire::{TxnId, local::PlanReport};

use super::{Link, State};

/// A place for one plan's report.
pub(crate) struct AwaitedReport {
    link: Link,
    txn: TxnId,
}

impl Link {
    /// To be called before the plan's Commit is sent.
    pub fn await_report(&self, txn: TxnId) -> AwaitedReport {
        self.state().reports.insert(txn, None);
        AwaitedReport { link: self.clone(), txn }
    }
}

impl State {
    pub(super) fn keep_report(&mut self, report: PlanReport) {
        if let Some(place) = self.reports.get_mut(&report.txn) {
            *place = Some(report);
        }
    }
}

impl AwaitedReport {
    pub fn txn(&self) -> TxnId {
        self.txn
    }

    /// The report, if it has come.
    pub fn take(&self) -> Option<PlanReport> {
        self.link.state().reports.get_mut(&self.txn)?.take()
    }
}

impl Drop for AwaitedReport {
    fn drop(&mut self) {
        self.link.state().reports.remove(&self.txn);
    }
}
