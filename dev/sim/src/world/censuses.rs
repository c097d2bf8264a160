//! What the judge `Ends` allows for censuses. After a start each replica may have to ask every host whether
//! its epoch has ended, so in a large fleet these messages alone are more than any other run may take.

use std::{cmp::Reverse, collections::BinaryHeap};

use amalgam_core::{Placement, Time};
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
    /// When those that are on their way will arrive.
    arrivals: BinaryHeap<Reverse<Time>>,
}

impl Censuses {
    pub fn note_start(&mut self, placement: &Placement) {
        self.hosts = placement.hosts().into();
        self.questions_per_start = (1 + placement.guardians(0).len() as u64) * self.hosts;
        self.messages_due += 2 * self.questions_per_start;
    }

    pub fn note_sent(&mut self, message: &Message, arrives_at: Time) {
        if let Message::Replica(GroupMessage { body: Some(body), .. }) = message
            && matches!(body, Body::AskEpoch(_) | Body::SameEpoch(_))
        {
            self.messages_sent += 1;
            self.arrivals.push(Reverse(arrives_at));
        }
    }

    /// Each message arrives, and may take a turn.
    pub fn steps(&self) -> u64 {
        2 * self.messages_sent.min(self.messages_due)
    }

    /// Only those that are still on their way count. All hosts may start at once.
    pub fn pending_max(&mut self, now: Time) -> u64 {
        while self.arrivals.peek().is_some_and(|&Reverse(at)| at < now) {
            self.arrivals.pop();
        }
        (self.arrivals.len() as u64).min(self.questions_per_start * self.hosts)
    }
}
