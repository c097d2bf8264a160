//! All that a host wants done in the world outside.

use std::collections::VecDeque;

use amalgam_wire::{HostId, inspect::Histogram, local::Notice, peer::Message};
use rustc_hash::FxHashMap;

use crate::log::DiskRequest;

/// A local connection. The driver never reuses one while the host runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionId(pub u64);

/// One thing for the driver to do.
#[derive(Debug)]
pub enum Output {
    /// Tell a local process. Notices to one session keep their order.
    Notice(SessionId, Notice),
    /// Close a session after its earlier notices. The host has already forgotten it.
    Close(SessionId),
    /// Send to a peer, connecting if need be. If that fails, report [`crate::Input::LinkLost`].
    Message(HostId, Message),
    /// Execute on the disk, in order, and report [`crate::Input::Disk`].
    Disk(DiskRequest),
    /// Stop at once, and carry out no later output.
    Stop(Fatal),
}

/// Why a host cannot go on.
#[derive(Debug, thiserror::Error)]
pub enum Fatal {
    /// After a failed write or fsync, nobody knows what the disk holds.
    #[error("the disk failed: {0}")]
    Disk(#[from] std::io::Error),
    /// The log does not hold what was written to it.
    #[error("the log is damaged: {0}")]
    Damaged(String),
    /// The disk is not one that this host may start from.
    #[error("this disk cannot be used: {0}")]
    Unusable(String),
    /// A newer copy of this host has passed the gate.
    #[error("this host has been replaced by a newer copy")]
    Replaced,
    /// The operator has taken this host out of the cluster, for good.
    #[error("this host has been removed from the cluster")]
    Removed,
}

/// Collects outputs, and counts what happens.
#[derive(Debug, Default)]
pub struct Outbox {
    outputs: VecDeque<Output>,
    counters: FxHashMap<&'static str, u64>,
    pub(crate) commit_times: Histogram,
    pub(crate) fsync_times: Histogram,
}

impl Outbox {
    /// Queues any output.
    pub fn push(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    /// Queues a notice.
    pub fn notify(&mut self, session: SessionId, notice: impl Into<Notice>) {
        self.push(Output::Notice(session, notice.into()));
    }

    /// Queues a message for another host.
    pub fn send(&mut self, to: HostId, message: impl Into<Message>) {
        let message = message.into();
        self.count(match message {
            Message::Call(_)
            | Message::Return(_)
            | Message::Probe(_)
            | Message::Redeem(_)
            | Message::Dishonoured(_) => "messages_calls",
            Message::Witness(_) | Message::Witnessed(_) | Message::Replaced(_) => {
                "messages_witnesses"
            }
            Message::Vouch(_) | Message::Vouched(_) => "messages_vouchers",
            Message::Inquire(_) | Message::Verdicts(_) => "messages_inquiries",
            Message::Ping(_) | Message::Pong(_) | Message::Digest(_) => "messages_pings",
            Message::Replica(_) => "messages_replicas",
            Message::Deadlock(_) => "messages_detectors",
            Message::Asked(_) | Message::Answered(_) => "messages_inspections",
            _ => "messages_commit",
        });
        self.push(Output::Message(to, message));
    }

    /// Takes the oldest output.
    pub fn poll(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Counts one event. Operators see the counters, and the simulator proves with them that it
    /// reached the rare paths.
    pub fn count(&mut self, event: &'static str) {
        self.add(event, 1);
    }

    /// Adds to a counter.
    pub fn add(&mut self, counter: &'static str, amount: u64) {
        *self.counters.entry(counter).or_default() += amount;
    }

    /// Every counter that is above zero.
    pub fn counters(&self) -> impl Iterator<Item = (&'static str, u64)> {
        self.counters.iter().map(|(&name, &value)| (name, value))
    }
}
