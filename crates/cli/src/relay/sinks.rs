//! Where a relay delivers events.

use std::ffi::OsString;

use amalgam::{Bytes, store::Event};
use anyhow::Result;

use super::{command::run, nats::Nats};

pub enum Sink {
    Command { words: Vec<OsString>, topic: String },
    Nats(Box<Nats>),
}

impl Sink {
    /// Succeeds only once the receiver has taken the event. Returns a receipt if it could still lose it.
    pub async fn deliver(&self, event: &Event) -> Result<Option<Bytes>> {
        match self {
            Self::Command { words, topic } => run(words, topic, event).await.map(|()| None),
            Self::Nats(nats) => nats.publish(event).await,
        }
    }

    /// Whether the receiver has restarted since this was last asked.
    pub async fn has_restarted(&self) -> Result<bool> {
        match self {
            Self::Command { .. } => Ok(false),
            Self::Nats(nats) => nats.has_restarted().await,
        }
    }

    /// Whether a held event has had the time to reach the receiver's disk.
    pub fn is_due(&self, event: &Event) -> bool {
        match self {
            Self::Command { .. } => true,
            Self::Nats(nats) => nats.is_due(event),
        }
    }

    /// Whether the receiver is known not to have lost a held event.
    pub async fn has_kept(&self, event: &Event) -> Result<bool> {
        match self {
            Self::Command { .. } => Ok(false),
            Self::Nats(nats) => nats.has_kept(event).await,
        }
    }
}
