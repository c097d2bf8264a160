//! The relay's connection to a NATS server.

use std::{cell::RefCell, sync::Arc};

use amalgam::store::Event;
use anyhow::{Context, Result, bail, ensure};
use async_nats::{
    Client, ConnectError, ConnectErrorKind, ConnectOptions, HeaderMap, ServerAddr, ServerError,
    ServerInfo, connection::State, header::NATS_MESSAGE_ID,
};
use serde_json::Value;
use tokio::sync::{Notify, OnceCell};

pub struct Nats {
    server: ServerAddr,
    client: OnceCell<Client>,
    /// The server's id when it was last asked for. Each start gives it a new one.
    run: RefCell<String>,
    /// NATS does not answer a request that it forbids. It only reports an error on the connection.
    forbidden: Arc<Notify>,
}

/// Why the relay cannot work until somebody sets NATS up differently.
#[derive(Debug)]
pub struct Unfit(pub String);

impl std::fmt::Display for Unfit {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl Nats {
    pub fn new(server: ServerAddr) -> Result<Self> {
        let (client, run, forbidden) = Default::default();
        let nats = Self { server, client, run, forbidden };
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
                && text.contains("Violation for Publish to \"$JS.")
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

    pub async fn server(&self) -> Result<ServerInfo> {
        Ok(self.client().await?.server_info())
    }

    pub async fn has_restarted(&self) -> Result<bool> {
        let run = self.server().await?.server_id;
        Ok(self.run.replace(run.clone()) != run)
    }

    /// Returns the id that the server had before it got the event, and the answer.
    pub async fn publish(&self, subject: &str, event: &Event) -> Result<(String, Value)> {
        let (client, run) = (self.client().await?, self.run.borrow().clone());
        ensure!(client.server_info().server_id == run, "NATS has restarted");
        let headers = HeaderMap::from_iter([(NATS_MESSAGE_ID, event.id.parse()?)]);
        let reply = client.request_with_headers(subject.to_owned(), headers, event.data.clone());
        Ok((run, serde_json::from_slice(&reply.await?.payload)?))
    }

    /// Makes a request of JetStream's API. The only error that is returned as a reply is "not found".
    pub async fn ask(&self, subject: String, request: Value) -> Result<Value> {
        let client = self.client().await?;
        let reply = tokio::select! {
            () = self.forbidden.notified() => {
                bail!(Unfit(format!("the relay's NATS user may not publish to {subject}; allow that")))
            }
            reply = client.request(subject.clone(), request.to_string().into()) => reply,
        };
        let reply: Value = serde_json::from_slice(&reply.context(subject.clone())?.payload)?;
        ensure!(reply["error"].is_null() || reply["error"]["code"] == 404, "{subject}: {reply}");
        Ok(reply)
    }
}

/// Whether NATS has refused the URL's password or token, or is [`Unfit`].
pub fn is_denial(error: &anyhow::Error) -> bool {
    use ConnectErrorKind::{Authentication, AuthorizationViolation};
    error.is::<Unfit>()
        || matches!(
            error.downcast_ref().map(ConnectError::kind),
            Some(Authentication | AuthorizationViolation)
        )
}

fn decoded(text: &str) -> Result<String> {
    Ok(percent_encoding::percent_decode_str(text).decode_utf8()?.into())
}
