//! Bounds on what one host's detector sends, so that a jam of locks cannot become a storm of packets.
//!
//! As the questions run low, the quick searches that matter least are given up. When the messages
//! have run out, all letters wait, and then travel in fewer and larger ones.
//!
//! That bounds what one host sends, and not what one gets. Waits pile up behind a slow host, so the
//! searches of a whole fleet lead there, and would keep it slow. A host that has left a search without
//! an answer is therefore *spared* for a while: no quick search asks it.

use std::time::Duration;

use amalgam_wire::{Bucket, HostId, Time};
use rustc_hash::FxHashMap;

const QUESTIONS_PER_SECOND: f64 = 2000.0;
const QUESTIONS_SAVED_MAX: f64 = 512.0;
/// A long answer costs as much as one more question for so many of its claims.
const CLAIMS_PER_QUESTION: usize = 16;
const MESSAGES_PER_SECOND: f64 = 2000.0;
const MESSAGES_SAVED_MAX: f64 = 2048.0;

/// A turn may overdraw by this many messages, so that every peer hears. More is forgiven, so no letter
/// waits over 20 ms. A sweep over hundreds of hosts needs that.
const MESSAGES_OWED_MAX: f64 = 40.0;
/// About the time between two sweeps.
const SPARED_FOR: Duration = Duration::from_millis(400);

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
    pub now: Time,
    /// Packets or processors are short. Every cycle has a wait against the order of age, so only those are searched.
    pub is_tight: bool,
    questions: Bucket,
    messages: Bucket,
    spared_until: FxHashMap<HostId, Time>,
}

impl Budget {
    pub fn new() -> Self {
        Self {
            now: Time::default(),
            is_tight: false,
            questions: Bucket::full(QUESTIONS_PER_SECOND, QUESTIONS_SAVED_MAX),
            messages: Bucket::full(MESSAGES_PER_SECOND, MESSAGES_SAVED_MAX + MESSAGES_OWED_MAX),
            spared_until: FxHashMap::default(),
        }
    }

    pub fn allows(&self, purpose: Purpose) -> bool {
        if self.is_tight && matches!(purpose, Purpose::Begin | Purpose::Roam) {
            return false;
        }
        self.questions.spares_at(f64::from(purpose as u8) * QUESTIONS_SAVED_MAX / 4.0) <= self.now
    }

    /// Pays for one question, if it can.
    pub fn spend(&mut self, purpose: Purpose) -> bool {
        self.allows(purpose) && self.questions.take(self.now)
    }

    /// The same for a quick search's question to this host, unless that is spared.
    pub fn spend_on(&mut self, host: HostId, purpose: Purpose) -> bool {
        self.spared_until.get(&host).is_none_or(|&until| until <= self.now) && self.spend(purpose)
    }

    /// The usual answer is short, and costs nothing more.
    pub fn pay_for_answer(&mut self, claims: usize) {
        self.questions.add(self.now, -((claims / CLAIMS_PER_QUESTION) as f64));
    }

    pub fn spare(&mut self, host: HostId) {
        self.spared_until.insert(host, self.now + SPARED_FOR);
    }

    pub fn pay_for_message(&mut self) {
        self.messages.add(self.now, -1.0);
    }

    /// When the debt for messages will be paid, if there is one.
    pub fn silent_until(&self) -> Option<Time> {
        Some(self.messages.spares_at(MESSAGES_OWED_MAX)).filter(|&paid| self.now < paid)
    }
}
