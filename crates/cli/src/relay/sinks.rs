//! Where a relay delivers events.

use std::{ffi::OsString, fs::File, os::unix::fs::FileExt};

use amalgam::{Bytes, store::Event};
use anyhow::{Context, Result, ensure};
use nix::{
    sys::{
        memfd::{MFdFlags, memfd_create},
        signal::{Signal, killpg},
    },
    unistd::Pid,
};
use tokio::process::Command;

use super::nats::Nats;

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

async fn run(words: &[OsString], topic: &str, event: &Event) -> Result<()> {
    let mut command = Command::new(&words[0]);
    command.args(&words[1..]).env("AMALGAM_EVENT_ID", &event.id).env("AMALGAM_TOPIC", topic);
    // Through a pipe, the command would get half an event if the relay died.
    let input = File::from(memfd_create("event", MFdFlags::MFD_CLOEXEC)?);
    input.write_all_at(&event.data, 0)?;
    let child = command.stdin(input).process_group(0).spawn();
    let mut child = child.with_context(|| format!("cannot run {}", words[0].display()))?;
    let mut group = Group(child.id());
    let status = child.wait().await?;
    ensure!(status.success(), "{} ended with {status}", words[0].display());
    group.0 = None;
    Ok(())
}

/// Kills all that a failed delivery has started, which could otherwise land after later events.
struct Group(Option<u32>);

impl Drop for Group {
    fn drop(&mut self) {
        if let Some(leader) = self.0 {
            _ = killpg(Pid::from_raw(leader as i32), Signal::SIGKILL);
        }
    }
}
