//! The deadlock detector, which is the crate `amalgam-deadlock`, and what connects it to a host.

pub use amalgam_deadlock::*;
use amalgam_wire::{
    HostId,
    deadlock::{DetectorMessage, FromDetector},
};

use crate::{Outbox, SessionId, room::Recipient};

impl Sink for Outbox {
    fn send(&mut self, to: HostId, message: DetectorMessage) {
        Outbox::send(self, to, message);
    }

    fn reserve_notice(&mut self, session: SessionId) -> bool {
        self.reserve(Recipient::Session(session), 0)
    }

    fn notify(&mut self, session: SessionId, notice: FromDetector) {
        Outbox::notify(self, session, notice);
    }

    fn add(&mut self, counter: &'static str, amount: u64) {
        Outbox::add(self, counter, amount);
    }
}
