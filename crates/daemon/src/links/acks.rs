//! Keeps TCP's acknowledgements riding on answers.
//!
//! Linux holds an acknowledgement back only while it thinks that an answer will follow, and stops
//! thinking so whenever it has waited in vain, as it does after the last message of each exchange.
//! The first message of the next one would then cost a second packet. So some time after a
//! connection was heard, when that wait is over, it is told again to hold back.

use std::{mem, time::Duration};

use amalgam_core::Time;

use super::ConnectionId;

/// A little longer than the kernel waits for an answer.
const PERIOD: Duration = Duration::from_millis(50);

/// It needs no timer: a daemon that takes no turns has no packets worth saving.
#[derive(Default)]
pub struct Acks {
    period_ends: Time,
    heard_in_this_period: Vec<ConnectionId>,
    heard_in_the_last: Vec<ConnectionId>,
}

impl Acks {
    pub fn heard(&mut self, id: ConnectionId) {
        self.heard_in_this_period.push(id);
    }

    /// The connections whose kernel may have given up waiting since they were last returned.
    pub fn take_lapsed(&mut self, now: Time) -> Vec<ConnectionId> {
        if now < self.period_ends {
            return Vec::new();
        }
        self.period_ends = now + PERIOD;
        let mut heard = mem::take(&mut self.heard_in_this_period);
        heard.sort_unstable();
        heard.dedup();
        mem::replace(&mut self.heard_in_the_last, heard)
    }
}
