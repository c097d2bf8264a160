//! Taking calls, and replying to them.

use std::{sync::Arc, time::Duration};

use amalgam::{Abort, Error, Result};
use axum::{extract::State, http::StatusCode};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::{Handle, InPath, Response, Routes, Segment, Shared, credential::Credential};
use crate::{
    Gateway,
    json::{Data, Json},
    problem::{Failure, Reason},
    services::Service,
    sessions::{Role, Session, owned_txn},
};

const WAIT_MS: u16 = 20_000;

pub fn routes() -> Routes {
    Routes::default().routes(routes!(next_call)).routes(routes!(join)).routes(routes!(reply))
}

impl Gateway {
    fn service(&self, name: &str) -> Result<Arc<Service>, Failure> {
        self.services.get(name).cloned().ok_or_else(|| {
            let why = format!("this gateway was not started with a service named {name:?}");
            Failure::refused(StatusCode::NOT_FOUND, why)
        })
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Poll {
    /// How long to wait for a call. The default is 20,000.
    #[schema(maximum = 65535)]
    wait_ms: Option<u16>,
}

#[derive(Serialize, ToSchema)]
struct Polled {
    /// Null if none came in time.
    #[schema(required)]
    call: Option<Taken>,
}

#[derive(Serialize, ToSchema)]
struct Taken {
    /// Names this call in later requests, until the reply.
    handle: String,
    /// The transaction's public id.
    id: String,
    request: Data,
    #[serde(flatten)]
    credential: Credential,
    /// Only in a traced transaction: the parent for the handler's own spans.
    #[serde(skip_serializing_if = "Option::is_none")]
    traceparent: Option<String>,
}

/// Wait for a call to one of the gateway's services.
///
/// Ask for the next one while you handle this one: a handler may wait for a lock whose holder has yet to make another call.
#[utoipa::path(post, path = "/v1/services/{name}/next-call", params(("name" = String, Path)),
    request_body = Poll, responses((status = OK, body = Polled)))]
async fn next_call(
    State(gateway): Shared,
    Segment(name): Segment,
    Json(it): Json<Poll>,
) -> Response<Polled> {
    let wait = Duration::from_millis(it.wait_ms.unwrap_or(WAIT_MS).into());
    let call = timeout(wait, gateway.service(&name)?.next_call()).await.ok();
    let call = call.map(|(session, request)| Taken {
        handle: session.handle.clone(),
        id: session.caller.id().to_string(),
        request: request.into(),
        credential: Credential::of(&session.caller),
        traceparent: session.caller.traceparent().map(Into::into),
    });
    Ok(Json(Polled { call }))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Join {
    /// Over HTTP, the request's `amalgam-token` header.
    token: String,
    /// One of the gateway's services, whose store the handle may then use. Without it, the handle only calls others.
    service: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct Joined {
    /// Names this call in later requests, until the reply.
    handle: String,
    /// The transaction's public id.
    id: String,
    #[serde(flatten)]
    credential: Credential,
}

/// Redeem a token that came over your own transport, and become a handler in its transaction.
#[utoipa::path(post, path = "/v1/join",
    request_body = Join, responses((status = OK, body = Joined)))]
async fn join(State(gateway): Shared, Json(it): Json<Join>) -> Response<Joined> {
    let session = gateway.service(&it.service.unwrap_or_default())?.join(it.token).await?;
    let (id, credential) = (session.caller.id().to_string(), Credential::of(&session.caller));
    Ok(Json(Joined { handle: session.handle.clone(), id, credential }))
}

#[derive(Deserialize, Hash, ToSchema)]
#[serde(rename_all = "lowercase", deny_unknown_fields)]
enum Answer {
    /// The call has succeeded. After a join, give the whole response that you will send, or a hash of it.
    Reply(Data),
    /// Turns the call down, for this reason. If the handler has already written, the transaction aborts.
    Reject(String),
    /// Aborts the transaction. Pass on the reason of an abort that you met, or else say `vetoed`.
    Abort { reason: Reason, message: String },
}

#[derive(Serialize, ToSchema)]
struct Replied {
    /// Only after a join: send it with your response, over HTTP as `amalgam-digest`.
    #[serde(skip_serializing_if = "Option::is_none")]
    digest: Option<String>,
}

/// End a handler's call.
///
/// If another of the handle's requests is still under way, the transaction aborts, so that half a call never commits.
#[utoipa::path(post, path = "/v1/transactions/{handle}/reply", params(InPath),
    request_body = Answer, responses((status = OK, body = Replied)))]
async fn reply(handle: Handle, Json(answer): Json<Answer>) -> Response<Replied> {
    if owned_txn(&handle.text).is_some() {
        return Err(Error::Refused("only a handler may reply".into()).into());
    }
    let session = handle.session().await?;
    let is_abort = matches!(answer, Answer::Abort { .. });
    match (end_call(&handle, &session, answer).await, session.await_end_of_visit().await) {
        (Ok(_), Err(failure)) if !is_abort => Err(failure.into()),
        (replied, _) => replied,
    }
}

async fn end_call(handle: &Handle, session: &Session, answer: Answer) -> Response<Replied> {
    let objection = session.history().objection(handle.answered);
    if let (Answer::Reply(_), Some(abort)) = (&answer, objection) {
        return Err(handle.abort(session, abort).into());
    }
    let result = match &answer {
        Answer::Abort { reason, message } => Err(Abort::new((*reason).into(), message).into()),
        _ if session.requests() > 1 => {
            let why = "a handler replied before its own requests were answered";
            return Err(handle.abort(session, Abort::new(amalgam::Reason::Vetoed, why)).into());
        }
        Answer::Reply(reply) => Ok(reply.clone().decode()?),
        Answer::Reject(why) => Err(Error::rejected(why)),
    };
    let Some(Role::Handler { reply }) = handle.gateway.sessions.close(&handle.text) else {
        return Err(handle.why_ended().await.into());
    };
    let digest = session.visit.get().map(|_| session.caller.digest_response(&answer));
    _ = reply.send(result);
    Ok(Json(Replied { digest }))
}
