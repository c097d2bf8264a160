//! A host opens when it leads its group, and the [comparison](crate::comparison) has no objection.
//! So a log that lacks commits is not recovered from, and no server attaches to it.

use super::Host;
use crate::{comparison::Comparison, replica::Standing};

impl Host {
    pub(super) fn handle_opened(&mut self, term: u64) {
        let cx = &mut self.cx;
        cx.comparison.handle_opened(cx.now, &cx.config, &mut cx.replicas);
        self.withheld_term = Some(term);
        self.compare();
    }

    pub(super) fn handle_deposed(&mut self) {
        self.withheld_term = None;
        self.txns.handle_deposed(&mut self.cx.for_txns());
    }

    pub(super) fn compare(&mut self) {
        if self.cx.runs(self.cx.comparison.is_idle()) {
            Comparison::flush(&mut self.cx);
        }
        self.heed_comparison();
    }

    pub(super) fn heed_comparison(&mut self) {
        let Self { cx, txns, fencing, failover, withheld_term, .. } = self;
        let objection = cx.comparison.objection();
        let may_serve = objection.is_none();
        if !may_serve && withheld_term.is_none() && cx.replicas.standing() == Standing::Open {
            // Its transactions may have read what is missing here, and what is not elsewhere.
            txns.handle_deposed(&mut cx.for_txns());
        }
        cx.replicas.set_objection(objection);
        // Only the first term is withheld. Later the standing keeps new work out.
        if let Some(term) = withheld_term.take_if(|_| may_serve || txns.table().has_opened()) {
            txns.handle_opened(&mut cx.for_txns(), term);
            fencing.handle_opened(cx, term);
            failover.handle_opened(cx);
        }
    }
}
