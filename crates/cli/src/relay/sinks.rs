//! Where a relay delivers events.

use std::{ffi::OsString, time::Duration};

use amalgam::{Bytes, store::Event};
use anyhow::Result;

use super::{command::run, jetstream::JetStream};

pub enum Sink {
    Command { words: Vec<OsString>, topic: String },
    Nats(Box<JetStream>),
}

impl Sink {
    /// Succeeds only once the receiver has taken the event. Returns a receipt if it could still lose it.
    pub async fn deliver(&self, event: &Event) -> Result<Option<Bytes>> {
        match self {
            Self::Command { words, topic } => run(words, topic, event).await.map(|()| None),
            Self::Nats(stream) => stream.deliver(event).await,
        }
    }

    /// Whether the receiver has restarted since this was last asked.
    pub async fn has_restarted(&self) -> Result<bool> {
        match self {
            Self::Command { .. } => Ok(false),
            Self::Nats(stream) => stream.nats.has_restarted().await,
        }
    }

    /// Whether a held event has had the time to reach the receiver's disk.
    pub fn is_due(&self, event: &Event) -> bool {
        match self {
            Self::Command { .. } => true,
            Self::Nats(stream) => stream.is_due(event),
        }
    }

    /// Delivers a held event again, unless the receiver is known not to have lost it. Returns its receipt from
    /// now on, or none if it is safe.
    pub async fn review(&self, event: &Event) -> Result<Option<Bytes>> {
        match self {
            Self::Command { .. } => self.deliver(event).await,
            Self::Nats(stream) => stream.review(event).await,
        }
    }

    /// How often all held events must be reviewed, if what the receiver can prove of them does not last.
    pub fn review_interval(&self) -> Option<Duration> {
        match self {
            Self::Command { .. } => None,
            Self::Nats(stream) => stream.review_interval(),
        }
    }

    /// Whether a held event must wait anew, since another machine or boot has timed its wait so far.
    pub fn has_restarted_a_wait(&self) -> bool {
        matches!(self, Self::Nats(stream) if stream.has_restarted_a_wait())
    }

    /// How often a review has sent an event again for lack of proof.
    pub fn repeats(&self) -> u64 {
        match self {
            Self::Command { .. } => 0,
            Self::Nats(stream) => stream.repeats(),
        }
    }
}
