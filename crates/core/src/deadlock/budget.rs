//! Bounds on what one host's detector sends, so that a jam of locks cannot become a storm of packets.
//!
//! As the questions run low, the quick searches that matter least are given up. When the messages
//! have run out, all letters wait, and then travel in fewer and larger ones.

use crate::Time;

const QUESTIONS_PER_MS: i64 = 2;
const QUESTIONS_SAVED_MAX: i64 = 512;
const MESSAGES_PER_MS: i64 = 2;
const MESSAGES_SAVED_MAX: i64 = 2048;

/// More is forgiven, so no letter waits over 20 ms. A sweep over hundreds of hosts needs that.
const MESSAGES_OWED_MAX: i64 = 40;

/// Why a question would be asked, in order of importance. Each needs another quarter of the savings.
#[derive(Clone, Copy)]
pub(super) enum Purpose {
    /// To go on with a search from a wait that is against the order of age.
    Pursue,
    /// To begin such a search, or to go on with another.
    Continue,
    /// To search from a lock that has stopped.
    Begin,
    /// To look further: down a long chain, or at those who are ahead in a queue but do not hold its lock.
    Roam,
}

pub(super) struct Budget {
    questions: i64,
    messages: i64,
    earned_until_ms: u64,
}

impl Budget {
    pub fn new() -> Self {
        Self { questions: QUESTIONS_SAVED_MAX, messages: MESSAGES_SAVED_MAX, earned_until_ms: 0 }
    }

    pub fn earn(&mut self, now: Time) {
        let now_ms = now.0 / 1000;
        let elapsed_ms = now_ms.saturating_sub(self.earned_until_ms) as i64;
        self.questions = (self.questions + elapsed_ms * QUESTIONS_PER_MS).min(QUESTIONS_SAVED_MAX);
        self.messages = (self.messages + elapsed_ms * MESSAGES_PER_MS).min(MESSAGES_SAVED_MAX);
        self.earned_until_ms = now_ms;
    }

    pub fn allows(&self, purpose: Purpose) -> bool {
        self.questions > purpose as i64 * QUESTIONS_SAVED_MAX / 4
    }

    /// Pays for one question, if it can.
    pub fn spend(&mut self, purpose: Purpose) -> bool {
        let allowed = self.allows(purpose);
        self.questions -= i64::from(allowed);
        allowed
    }

    /// May go into debt, so that every peer has its turn.
    pub fn pay_for_message(&mut self) {
        self.messages = (self.messages - 1).max(-MESSAGES_OWED_MAX);
    }

    /// When the debt for messages will be paid, if there is one.
    pub fn silent_until(&self) -> Option<Time> {
        let debt = u64::try_from(-self.messages).ok()?;
        Some(Time((self.earned_until_ms + 1 + debt / MESSAGES_PER_MS as u64) * 1000))
    }
}
