//! Delivers events to a JetStream stream.
//!
//! JetStream acknowledges a message before that is on its disk, and tells no client when it syncs. So the store
//! holds each event for as long as a sync may take, and the relay then checks that the stream still has it.

use std::{
    cell::{Cell, RefCell},
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use amalgam::{Bytes, store::Event};
use anyhow::{Context, Result, bail, ensure};
use async_nats::{
    Client, ConnectError, ConnectErrorKind, ConnectOptions, HeaderMap, ServerAddr, ServerError,
    ServerInfo, connection::State, header::NATS_MESSAGE_ID,
};
use data_encoding::BASE64;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::sync::{Notify, OnceCell};

pub struct Nats {
    server: ServerAddr,
    subject: String,
    sync_time: Duration,
    client: OnceCell<Client>,
    /// The server's id when it was last asked for. Each start gives it a new one.
    run: RefCell<String>,
    heard_at: Cell<Option<Instant>>,
    has_rights: Cell<bool>,
    /// NATS does not answer a request that it forbids. It only reports an error on the connection.
    forbidden: Arc<Notify>,
}

/// The subject of a request that NATS has forbidden.
#[derive(Debug)]
struct Forbidden(String);

impl std::fmt::Display for Forbidden {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "the relay's NATS user may not publish to {}; allow that", self.0)
    }
}

/// Where and when JetStream has taken an event.
#[derive(Deserialize, Serialize)]
struct Receipt {
    run: String,
    stream: String,
    seq: u64,
    unix_s: u64,
}

impl Receipt {
    fn of(event: &Event) -> Option<Self> {
        serde_json::from_slice(event.receipt()).ok()
    }
}

impl Nats {
    pub fn new(server: ServerAddr, subject: String, sync_time: Duration) -> Result<Self> {
        let is_plain =
            |word: &str| !["", "*", ">"].contains(&word) && !word.contains(char::is_whitespace);
        ensure!(
            subject.split('.').all(is_plain),
            "{subject:?} is no NATS subject; name one with --subject"
        );
        let nats = Self {
            server,
            subject,
            sync_time,
            client: OnceCell::new(),
            run: RefCell::default(),
            heard_at: Cell::default(),
            has_rights: Cell::default(),
            forbidden: Arc::default(),
        };
        nats.options().map(|_| nats)
    }

    fn options(&self) -> Result<ConnectOptions> {
        let options = match (self.server.username(), self.server.password()) {
            (Some(user), Some(password)) => {
                ConnectOptions::with_user_and_password(decoded(user)?, decoded(password)?)
            }
            (Some(token), None) => ConnectOptions::with_token(decoded(token)?),
            _ => ConnectOptions::new(),
        };
        let forbidden = self.forbidden.clone();
        let options = options.event_callback(move |event| {
            if let async_nats::Event::ServerError(ServerError::Other(text)) = event
                && text.contains("Violation for Publish to \"$JS.API.STREAM.")
            {
                forbidden.notify_waiters();
            }
            async {}
        });
        // The relay keeps the time.
        Ok(options.request_timeout(None))
    }

    async fn client(&self) -> Result<&Client> {
        let place =
            || format!("cannot connect to NATS at {}:{}", self.server.host(), self.server.port());
        let connect = async || self.options()?.connect(&self.server).await.with_context(place);
        let client = self.client.get_or_try_init(connect).await?;
        // It would keep a request for the next connection, where that could pass events that were lost.
        ensure!(client.connection_state() == State::Connected, place());
        Ok(client)
    }

    pub async fn has_restarted(&self) -> Result<bool> {
        let run = self.client().await?.server_info().server_id;
        Ok(self.run.replace(run.clone()) != run)
    }

    /// Plain NATS drops what nobody listens for, so only a stream's acknowledgement counts.
    pub async fn publish(&self, event: &Event) -> Result<Option<Bytes>> {
        let (client, run) = (self.client().await?, self.run.borrow().clone());
        ensure!(client.server_info().server_id == run, "NATS has restarted");
        let headers = HeaderMap::from_iter([(NATS_MESSAGE_ID, event.id.parse()?)]);
        let reply =
            client.request_with_headers(self.subject.clone(), headers, event.data.clone()).await;
        let failure = || format!("no JetStream stream has saved it under {}", self.subject);
        let reply: Value =
            serde_json::from_slice(&reply.with_context(failure)?.payload).with_context(failure)?;
        let (Value::Null, Some(stream), Some(seq)) =
            (&reply["error"], reply["stream"].as_str(), reply["seq"].as_u64())
        else {
            bail!("{}: {reply}", failure());
        };
        self.check_rights(stream).await?;
        let receipt = Receipt { run, stream: stream.into(), seq, unix_s: unix_s() };
        Ok((!self.sync_time.is_zero()).then_some(serde_json::to_vec(&receipt)?.into()))
    }

    /// Tries the requests of `has_kept` once. Rights are per stream, and only an acknowledgement names that.
    async fn check_rights(&self, stream: &str) -> Result<()> {
        if !self.sync_time.is_zero() && !self.has_rights.get() {
            self.ask(&format!("INFO.{stream}"), json!({})).await?;
            self.ask(&format!("MSG.GET.{stream}"), json!({ "seq": i64::MAX })).await?;
            self.has_rights.set(true);
        }
        Ok(())
    }

    pub fn is_due(&self, event: &Event) -> bool {
        Receipt::of(event)
            .is_none_or(|it| unix_s().saturating_sub(it.unix_s) > self.sync_time.as_secs())
    }

    pub async fn has_kept(&self, event: &Event) -> Result<bool> {
        let Some(Receipt { run, stream, seq, .. }) = Receipt::of(event) else { return Ok(false) };
        let server = self.living_server(&stream).await?;
        let is_same_run = server.server_id == run;
        // Otherwise another server has the stream, and its restarts do not show here.
        if is_same_run && server.jetstream && server.cluster.is_none() {
            return Ok(true);
        }
        let found = self.ask(&format!("MSG.GET.{stream}"), json!({ "seq": seq })).await?;
        if found["message"].is_object() {
            let headers =
                BASE64.decode(found["message"]["hdrs"].as_str().unwrap_or("").as_bytes())?;
            return Ok(String::from_utf8_lossy(&headers).contains(&format!("{}\r\n", event.id)));
        }
        // It was consumed, or it is lost.
        let info = self.ask(&format!("INFO.{stream}"), json!({})).await?;
        Ok(is_same_run && info["state"]["last_seq"].as_u64() >= Some(seq))
    }

    /// A connection to a machine that has lost power looks open until something is sent on it.
    async fn living_server(&self, stream: &str) -> Result<ServerInfo> {
        let client = self.client().await?;
        if self.heard_at.get().is_none_or(|at| at.elapsed() > Duration::from_secs(1)) {
            self.ask(&format!("INFO.{stream}"), json!({})).await?;
            self.heard_at.set(Some(Instant::now()));
        }
        Ok(client.server_info())
    }

    /// The only error that is returned as a reply is "not found".
    async fn ask(&self, question: &str, request: Value) -> Result<Value> {
        let subject = format!("$JS.API.STREAM.{question}");
        let client = self.client().await?;
        let reply = tokio::select! {
            () = self.forbidden.notified() => bail!(Forbidden(subject)),
            reply = client.request(subject.clone(), request.to_string().into()) => reply,
        };
        let reply: Value = serde_json::from_slice(&reply.context(subject.clone())?.payload)?;
        ensure!(reply["error"].is_null() || reply["error"]["code"] == 404, "{subject}: {reply}");
        Ok(reply)
    }
}

/// Whether NATS has refused the URL's password or token, or a request that the relay needs.
pub fn is_denial(error: &anyhow::Error) -> bool {
    use ConnectErrorKind::{Authentication, AuthorizationViolation};
    error.is::<Forbidden>()
        || matches!(
            error.downcast_ref().map(ConnectError::kind),
            Some(Authentication | AuthorizationViolation)
        )
}

fn decoded(text: &str) -> Result<String> {
    Ok(percent_encoding::percent_decode_str(text).decode_utf8()?.into())
}

fn unix_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
