//! Whether a store's locks are in demand. Only then is it worth a stage of its own, at the end of a plan.
//!
//! This counts replies and not time, so a store is as hot after a pause as it was before.

use amalgam_wire::{Answer, Reason, local::Reply};

/// A reply that has met somebody at a lock outweighs so many that have not.
const MEETING: u32 = 64;
/// So a few meetings by chance make no store hot.
const HOT: u32 = 3 * MEETING;
const MOST: u32 = 16 * MEETING;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Heat(u32);

impl Heat {
    pub fn note(&mut self, reply: &Reply) {
        let is_turned_away = matches!(
            &reply.result.answer, Some(Answer::Aborted(it)) if it.reason() == Reason::Overload
        );
        self.0 = match reply.has_waited() || reply.taken.is_some() || is_turned_away {
            true => MOST.min(self.0 + MEETING),
            false => self.0.saturating_sub(1),
        };
    }

    pub fn is_hot(self) -> bool {
        self.0 > HOT - MEETING
    }
}
