//! What the judge `Ends` allows for censuses. After a start each replica may have to ask every host whether
//! its epoch has ended, so in a large fleet these messages alone are more than any other run may take.

use amalgam_core::Placement;
use amalgam_wire::{
    peer::Message,
    replica::{Body, GroupMessage},
};

#[derive(Default)]
pub struct Censuses {
    /// One question from each replica of a host to every host.
    questions_per_start: u64,
    hosts: u64,
    /// The questions and answers that the starts so far account for, and those that were sent.
    messages_due: u64,
    messages_sent: u64,
}

impl Censuses {
    pub fn note_start(&mut self, placement: &Placement) {
        self.hosts = placement.hosts().into();
        self.questions_per_start = (1 + placement.guardians(0).len() as u64) * self.hosts;
        self.messages_due += 2 * self.questions_per_start;
    }

    pub fn note_sent(&mut self, message: &Message) {
        if let Message::Replica(GroupMessage { body: Some(body), .. }) = message {
            self.messages_sent += u64::from(matches!(body, Body::AskEpoch(_) | Body::SameEpoch(_)));
        }
    }

    /// Each message arrives, and may take a turn.
    pub fn steps(&self) -> u64 {
        2 * self.messages_sent.min(self.messages_due)
    }

    /// All hosts may start at once.
    pub fn pending_max(&self) -> u64 {
        self.messages_sent.min(self.questions_per_start * self.hosts)
    }
}
