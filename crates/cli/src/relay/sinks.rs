//! Where a relay delivers events.

use std::{ffi::OsString, fs::File, os::unix::fs::FileExt};

use amalgam::store::Event;
use anyhow::{Context, Result, ensure};
use async_nats::{Client, ConnectOptions, HeaderMap, ServerAddr, header::NATS_MESSAGE_ID};
use nix::sys::memfd::{MFdFlags, memfd_create};
use tokio::process::Command;

pub enum Sink {
    Command { words: Vec<OsString>, topic: String },
    Nats { client: Client, subject: String },
}

impl Sink {
    pub async fn nats(server: ServerAddr, subject: String) -> Result<Self> {
        let is_plain =
            |word: &str| !["", "*", ">"].contains(&word) && !word.contains(char::is_whitespace);
        ensure!(
            subject.split('.').all(is_plain),
            "{subject:?} is no NATS subject; name one with --subject"
        );
        let options = match (server.username(), server.password()) {
            (Some(user), Some(password)) => {
                ConnectOptions::with_user_and_password(decoded(user)?, decoded(password)?)
            }
            (Some(token), None) => ConnectOptions::with_token(decoded(token)?),
            _ => ConnectOptions::new(),
        };
        let place = format!("cannot connect to NATS at {}:{}", server.host(), server.port());
        Ok(Self::Nats { client: options.connect(server).await.context(place)?, subject })
    }

    /// Succeeds only once the receiver has taken responsibility for the event.
    pub async fn deliver(&self, event: &Event) -> Result<()> {
        match self {
            Self::Command { words, topic } => run(words, topic, event).await,
            Self::Nats { client, subject } => publish(client, subject, event).await,
        }
    }
}

fn decoded(text: &str) -> Result<String> {
    Ok(percent_encoding::percent_decode_str(text).decode_utf8()?.into())
}

async fn run(words: &[OsString], topic: &str, event: &Event) -> Result<()> {
    let mut command = Command::new(&words[0]);
    command.args(&words[1..]).env("AMALGAM_EVENT_ID", &event.id).env("AMALGAM_TOPIC", topic);
    // Through a pipe, the command would get half an event if the relay died.
    let input = File::from(memfd_create("event", MFdFlags::MFD_CLOEXEC)?);
    input.write_all_at(&event.data, 0)?;
    let status = command.stdin(input).kill_on_drop(true).status().await;
    let status = status.with_context(|| format!("cannot run {}", words[0].display()))?;
    ensure!(status.success(), "{} ended with {status}", words[0].display());
    Ok(())
}

/// Plain NATS drops what nobody listens for, so only a stream's acknowledgement counts.
async fn publish(client: &Client, subject: &str, event: &Event) -> Result<()> {
    let headers = HeaderMap::from_iter([(NATS_MESSAGE_ID, event.id.parse()?)]);
    let reply = client.request_with_headers(subject.to_owned(), headers, event.data.clone()).await;
    let failure = || format!("no JetStream stream has saved it under {subject}");
    let reply: serde_json::Value =
        serde_json::from_slice(&reply.with_context(failure)?.payload).with_context(failure)?;
    ensure!(reply["error"].is_null() && reply["stream"].is_string(), "{}: {reply}", failure());
    Ok(())
}
