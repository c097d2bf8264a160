//! Finds cycles of waits across hosts, confirms them, and names their victims.
#![allow(unused_variables)]

use amalgam_wire::{
    HostId, TxnId, Wait,
    deadlock::{DetectorMessage, ToDetector},
};

use crate::{Config, Outbox, SessionId, Time};

/// What the detector needs to know of this host's transactions.
pub trait Transactions {
    /// The transaction was born here, and is neither aborted nor asked to commit. Once that has
    /// ended it never returns.
    fn is_active(&self, txn: TxnId) -> bool;

    /// The other hosts to which this one has calls outstanding for the transaction.
    fn callees(&self, txn: TxnId) -> Vec<HostId>;

    /// The name of the server that a session is, if it is one.
    fn server_name(&self, session: SessionId) -> Option<&str>;
}

/// One host's detector.
pub struct Detector {}

impl Detector {
    /// A detector that knows nothing. `seed` differs from run to run.
    pub fn new(config: &Config, seed: u64) -> Self {
        Self {}
    }

    /// Takes a local process's report, answer or question.
    pub fn handle_request(
        &mut self,
        now: Time,
        session: SessionId,
        request: ToDetector,
        txns: &impl Transactions,
        out: &mut Outbox,
    ) {
    }

    /// Takes a message from another detector.
    pub fn handle_message(
        &mut self,
        now: Time,
        from: HostId,
        message: DetectorMessage,
        txns: &impl Transactions,
        out: &mut Outbox,
    ) {
    }

    /// Forgets the waits of a session that has closed.
    pub fn handle_disconnected(&mut self, session: SessionId) {}

    /// Fires timers, and sends what has gathered. Called at the end of every turn.
    pub fn flush(&mut self, now: Time, txns: &impl Transactions, out: &mut Outbox) {}

    /// Takes a confirmed cycle. Its first waiter was born here, and must be aborted at once.
    pub fn poll_victim(&mut self) -> Option<Vec<Wait>> {
        None
    }

    /// When [`Self::flush`] must be called at the latest.
    pub fn wake_at(&self) -> Option<Time> {
        None
    }
}
