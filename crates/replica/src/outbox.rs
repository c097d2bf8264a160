//! All that a host wants done in the world outside.

use std::collections::{BTreeMap, VecDeque};

use amalgam_wire::{
    Abort, Answer, CallResult, HostId, SessionId,
    inspect::Histogram,
    local::{Finished, Notice, Returned},
    peer::{self, Message, Return},
};
use prost::Message as _;
use rustc_hash::FxHashMap;

use crate::{
    log::DiskRequest,
    room::{self, Recipient, UNREAD_BYTES_MAX},
};

/// About what a call or a reply takes besides its payload.
const OVERHEAD_BYTES: usize = 64;

/// One thing for the driver to do.
#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "most are of the large kind")]
pub enum Output {
    /// Tell a local process. Notices to one session keep their order.
    Notice(SessionId, Notice),
    /// Close a session after its earlier notices. The host has already forgotten it.
    Close(SessionId),
    /// Send to a peer, connecting if need be. If that fails, report `Input::LinkLost`.
    Message(HostId, Message),
    /// Execute on the disk, in order, and report `Input::Disk`.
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
    /// The other replicas have gone on without something that this run has built on. The next start
    /// takes their log.
    #[error(
        "this host's log is not the one that its guardians have; start it again to take theirs"
    )]
    Overruled,
    /// The operator has taken this host out of the cluster, for good.
    #[error("this host has been removed from the cluster")]
    Removed,
}

/// Collects outputs, and counts what happens.
#[derive(Debug, Default)]
pub struct Outbox {
    outputs: VecDeque<Output>,
    /// The notices to [planners](SessionId::planner), which never leave the host.
    for_planners: VecDeque<Notice>,
    /// Those to [remote](SessionId::remote) sessions, which leave as messages.
    for_remote: VecDeque<(SessionId, Notice)>,
    /// What the driver had left after the last turn, and what has been reserved in this one.
    unread_bytes: FxHashMap<Recipient, usize>,
    /// By the address and the length of the name, so that counting never reads that. A name may have several.
    counters: FxHashMap<(usize, usize), (&'static str, u64)>,
    /// The marker of this cut goes ahead of every message.
    pub cut: Option<u64>,
    /// The peers whose links must hold nothing back in this turn.
    pub hurried: Vec<HostId>,
    /// How long commits have taken.
    pub commit_times: Histogram,
    /// How long forces have taken.
    pub fsync_times: Histogram,
}

impl Outbox {
    /// Queues any output.
    pub fn push(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    /// Queues a notice.
    pub fn notify(&mut self, session: SessionId, notice: impl Into<Notice>) {
        let mut notice = notice.into();
        if session.is_planner() {
            return self.for_planners.push_back(notice);
        }
        if let Notice::Finished(Finished { abort: Some(abort), .. })
        | Notice::Returned(Returned {
            result: CallResult { answer: Some(Answer::Aborted(abort)), .. },
            ..
        }) = &mut notice
        {
            self.fit_abort(Recipient::Session(session), abort);
        }
        match session.is_remote() {
            true => self.for_remote.push_back((session, notice)),
            false => self.push(Output::Notice(session, notice)),
        }
    }

    /// Queues a message for another host.
    pub fn send(&mut self, to: HostId, message: impl Into<Message>) {
        let mut message = message.into();
        if let Message::Abort(peer::Abort { abort, .. })
        | Message::Cancel(peer::Cancel { abort, .. })
        | Message::Return(Return {
            result: CallResult { answer: Some(Answer::Aborted(abort)), .. },
            ..
        }) = &mut message
        {
            self.fit_abort(Recipient::Peer(to), abort);
        }
        self.count(match message {
            Message::Call(_)
            | Message::Return(_)
            | Message::Probe(_)
            | Message::AskRenewal(_)
            | Message::Renewal(_)
            | Message::Redeem(_)
            | Message::Recalled(_)
            | Message::Dishonoured(_) => "messages_calls",
            Message::Fence(_)
            | Message::Fenced(_)
            | Message::Fences(_)
            | Message::AskSettled(_)
            | Message::Settled(_) => "messages_fencing",
            Message::ClaimService(_)
            | Message::ClaimAnswer(_)
            | Message::AskRole(_)
            | Message::RoleAnswer(_) => "messages_failover",
            Message::AskOutline(_)
            | Message::CopyOutline(_)
            | Message::ReadCopy(_)
            | Message::CopyPage(_) => "messages_transfers",
            Message::Witnessed(_) | Message::Prove(_) => "messages_proofs",
            Message::Deciding(_) | Message::Stored(_) => "messages_watchers",
            Message::News(_) | Message::AskNews(_) => "messages_news",
            Message::Inquire(_) | Message::Verdicts(_) | Message::Suspect(_) => {
                "messages_inquiries"
            }
            Message::Ping(_) | Message::Pong(_) | Message::Digest(_) => "messages_pings",
            Message::Forwarded(_) | Message::Hot(_) => "messages_owners",
            Message::Watermarks(_) => "messages_watermarks",
            Message::Replica(_) => "messages_replicas",
            Message::Deadlock(_) => "messages_detectors",
            Message::Asked(_) | Message::Answered(_) => "messages_inspections",
            _ => "messages_commit",
        });
        if self.cut.is_some() {
            let marker = peer::Watermarks { cut: self.cut, ..Default::default() };
            self.push(Output::Message(to, marker.into()));
        }
        self.push(Output::Message(to, message));
    }

    /// Has all that waits for this peer leave in this turn, even if its link is paced.
    pub fn hurry(&mut self, peer: HostId) {
        if !self.hurried.contains(&peer) {
            self.hurried.push(peer);
        }
    }

    /// Those that have yet to be taken, oldest first.
    pub fn outputs_mut(&mut self) -> &mut VecDeque<Output> {
        &mut self.outputs
    }

    /// Takes the oldest output.
    pub fn poll(&mut self) -> Option<Output> {
        if self.outputs.is_empty() {
            self.unread_bytes.clear();
        }
        self.outputs.pop_front()
    }

    /// Takes the oldest notice to a planner.
    pub fn poll_for_planner(&mut self) -> Option<Notice> {
        self.for_planners.pop_front()
    }

    /// Takes the oldest notice to a remote session.
    pub fn poll_for_remote(&mut self) -> Option<(SessionId, Notice)> {
        self.for_remote.pop_front()
    }

    /// After it has taken all outputs, the driver says for whom it still holds some. Everybody else
    /// is taken to have caught up.
    pub fn note_unread(&mut self, recipient: Recipient, bytes: usize) {
        self.unread_bytes.insert(recipient, bytes);
    }

    /// That, and what has been reserved since.
    pub fn unread_bytes(&self, recipient: Recipient) -> usize {
        self.unread_bytes.get(&recipient).copied().unwrap_or(0)
    }

    /// Takes [room](crate::room) for a payload that is about to be queued. False if there is none.
    pub fn reserve(&mut self, recipient: Recipient, payload_bytes: usize) -> bool {
        let bytes = payload_bytes + OVERHEAD_BYTES;
        let recipient = match recipient {
            Recipient::Session(it) => it.remote_host().map_or(recipient, Recipient::Peer),
            Recipient::Peer(_) => recipient,
        };
        let unread_bytes = self.unread_bytes.entry(recipient).or_default();
        let fits = room::fits(bytes, *unread_bytes, UNREAD_BYTES_MAX);
        if fits {
            *unread_bytes += bytes;
        }
        fits
    }

    /// An abort cannot be refused, and each of a transaction's calls gets a copy. So it gives up its
    /// explanation instead.
    fn fit_abort(&mut self, recipient: Recipient, abort: &mut Abort) {
        if !self.reserve(recipient, abort.encoded_len()) {
            abort.abridge();
        }
    }

    /// Counts one event. Operators see the counters, and the simulator proves with them that it
    /// reached the rare paths.
    pub fn count(&mut self, event: &'static str) {
        self.add(event, 1);
    }

    /// Adds to a counter.
    pub fn add(&mut self, counter: &'static str, amount: u64) {
        let key = (counter.as_ptr().addr(), counter.len());
        self.counters.entry(key).or_insert((counter, 0)).1 += amount;
    }

    /// The value of one counter.
    pub fn counter(&self, counter: &str) -> u64 {
        self.counters.values().filter(|&&(name, _)| name == counter).map(|&(_, value)| value).sum()
    }

    /// Every counter that is above zero.
    pub fn counters(&self) -> impl Iterator<Item = (&'static str, u64)> {
        let mut sums = BTreeMap::new();
        self.counters.values().for_each(|&(name, value)| *sums.entry(name).or_default() += value);
        sums.into_iter()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_counter_goes_by_its_name_wherever_that_is_in_memory() {
        let (mut out, names) = (Outbox::default(), "forces_unasked forces");
        [&names[..6], &names[..14], &names[15..]].into_iter().for_each(|name| out.count(name));
        assert!(out.counters().eq([("forces", 2), ("forces_unasked", 1)]));
        assert_eq!(out.counter("forces"), 2);
    }
}
