//! Ends the transactions that use a service, before its host yields it.
//!
//! A transaction whose birth host's log has no majority cannot end. So for a planned move the process is evicted only
//! once all have ended. If some do not, the host serves on.

use std::time::Duration;

use amalgam_wire::{Abort, TxnId};

use crate::{Time, context::Context, servers::ServerId, txn::Manager};

/// The transactions that use a service have this long to end before it moves. Then they are aborted.
const DRAIN_TIME: Duration = Duration::from_millis(50);

pub(super) struct Handover {
    pub due: Time,
    /// It has a process, and could go on serving.
    is_optional: bool,
    has_aborted: bool,
}

pub(super) enum Progress {
    Waiting,
    Done,
    /// These transactions do not end.
    Failed(Vec<TxnId>),
}

impl Handover {
    pub fn begin(now: Time, is_optional: bool) -> Self {
        Self { due: now + DRAIN_TIME, is_optional, has_aborted: false }
    }

    pub fn flush(&mut self, cx: &mut Context, txns: &mut Manager, server: ServerId) -> Progress {
        if cx.now < self.due && !self.has_aborted && txns.table().is_using(server) {
            return Progress::Waiting;
        }
        let users = Vec::from_iter(txns.table().joined_by(server).into_iter().map(|(txn, _)| txn));
        if self.is_optional && !self.has_aborted {
            let (name, host) = (&cx.servers[server].name, cx.config.host);
            let abort = Abort::lost(host, format!("{name:?} is moving away from host {host}"));
            users.iter().for_each(|&txn| txns.fail(&mut cx.for_txns(), txn, abort.clone()));
            (self.due, self.has_aborted) = (cx.now + cx.config.patience, true);
        }
        // The others end with the process.
        let in_doubt = txns.table().in_doubt(cx.now).map(|it| it.txn);
        let stranded = Vec::from_iter(in_doubt.filter(|&it| txns.table().has_joined(it, server)));
        if stranded.is_empty() || !self.is_optional {
            Progress::Done
        } else if cx.now < self.due {
            Progress::Waiting
        } else {
            Progress::Failed(stranded)
        }
    }
}
