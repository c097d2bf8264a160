//! What owners and handlers alike may do within a transaction.

use std::sync::Arc;

use amalgam::{
    Caller, Error, Plan, Reason, Result,
    ending::{Received, ResponseStatus},
};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::{Handle, InPath, Response, Routes};
use crate::{
    json::{Data, Empty, Json},
    sessions::{IssuedToken, Session},
};

pub fn routes() -> Routes {
    Routes::default()
        .routes(routes!(call))
        .routes(routes!(confirm))
        .routes(routes!(keep_alive))
        .routes(routes!(issue_token))
        .routes(routes!(recall_token))
}

#[derive(Clone, Deserialize, Serialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Call {
    /// Leave it out for a name from `amalgam service add`. The daemon then finds the host.
    host: Option<u32>,
    service: String,
    /// 1 MiB at most.
    request: Data,
}

impl Call {
    pub async fn make(self, txn: &Caller) -> Result<Data> {
        let request = self.request.decode()?;
        let reply = match self.host {
            Some(host) => txn.shared().call(host, &self.service, request).await,
            None => txn.shared().call_service(&self.service, request).await,
        };
        reply.map(Data::from)
    }

    /// The same call, with its request as a string if that is UTF-8, and otherwise as base64.
    pub fn respelled(self) -> Result<Self> {
        Ok(Self { request: self.request.decode()?.into(), ..self })
    }

    pub fn add_to(self, plan: &mut Plan) -> Result<()> {
        let request = self.request.decode()?;
        match self.host {
            Some(host) => plan.call(host, &self.service, request),
            None => plan.call_service(&self.service, request),
        };
        Ok(())
    }
}

#[derive(Serialize, ToSchema)]
struct Returned {
    reply: Data,
}

/// Call a service, which thereby joins the transaction.
///
/// Calls may run in parallel. If a response is lost, abort. A call that is sent again does so too.
#[utoipa::path(post, path = "/v1/transactions/{handle}/call", params(InPath),
    request_body = Call, responses((status = OK, body = Returned)))]
async fn call(handle: Handle, Json(call): Json<Call>) -> Response<Returned> {
    handle.attend(async |session| Ok(Returned { reply: call.make(&session.caller).await? })).await
}

/// Make sure that what the transaction has read still stands.
///
/// Use it before you act on a reply in a way that no abort undoes.
#[utoipa::path(post, path = "/v1/transactions/{handle}/confirm", params(InPath),
    responses((status = OK, body = Empty)))]
async fn confirm(handle: Handle, _: Json<Empty>) -> Response<Empty> {
    handle.attend(async |session| session.caller.confirm().await.map(|()| Empty {})).await
}

/// Restart the idle timer. The transaction's deadline stays.
#[utoipa::path(post, path = "/v1/transactions/{handle}/keep-alive", params(InPath),
    responses((status = OK, body = Empty)))]
async fn keep_alive(handle: Handle, _: Json<Empty>) -> Response<Empty> {
    handle.session().await?;
    Ok(Json(Empty {}))
}

#[derive(Serialize, ToSchema)]
pub struct Token {
    /// It is good once. Keep it secret.
    pub token: String,
}

/// Get a token for one request over your own transport, or for `amalgam postgres`.
///
/// Build that request first, and recall the token when the request has ended.
#[utoipa::path(post, path = "/v1/transactions/{handle}/issue-token", params(InPath),
    responses((status = OK, body = Token)))]
async fn issue_token(handle: Handle, _: Json<Empty>) -> Response<Token> {
    let issue = async |session: Arc<Session>| {
        let ((issue, issued), (receipt, received)) = (oneshot::channel(), oneshot::channel());
        let mut txn = session.caller.clone();
        let recalled = tokio::spawn(async move {
            let send = |token| async move {
                _ = issue.send(token);
                received.await.ok()
            };
            let read = |it: &Option<Received>| it.clone().unwrap_or_default();
            txn.carry_with_status(send, |it, _| it.is_some(), read).await.map(drop)
        });
        match issued.await {
            Ok(token) => {
                session.keep_token(token.clone(), IssuedToken { receipt, recalled });
                Ok(Token { token })
            }
            Err(unsent) => recalled.await.map_err(Error::veto)?.and(Err(Error::veto(unsent))),
        }
    };
    handle.attend(issue).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Recall {
    token: String,
    /// Whether you got the callee's own response. Over HTTP, its `amalgam-receipt` header then equals the token.
    received: bool,
    /// The response's `amalgam-digest` header, if it had one.
    digest: Option<String>,
    /// The response's HTTP status, by default 200. The transaction is vetoed if that does not say how the callee's handler has ended.
    status: Option<u16>,
    /// With `status`, for gRPC: the response's `grpc-status`.
    grpc_status: Option<u8>,
}

/// End a token's request. Use the response only after this succeeds.
///
/// If the token was redeemed and its response was not received, the transaction aborts.
#[utoipa::path(post, path = "/v1/transactions/{handle}/recall-token", params(InPath),
    request_body = Recall, responses((status = OK, body = Empty)))]
async fn recall_token(handle: Handle, Json(it): Json<Recall>) -> Response<Empty> {
    let recall = async |session: Arc<Session>| {
        let IssuedToken { receipt, recalled } = session
            .take_token(&it.token)
            .ok_or_else(|| Error::Refused("this handle has no such token".into()))?;
        let grpc_code = it.grpc_status.map(|code| code.to_string());
        // Only a client that reports an error is known to have heard of a rejection.
        let status = Some(ResponseStatus { http: it.status.unwrap_or(200), grpc_code });
        match it.received {
            true => _ = receipt.send(Received { digest: it.digest.unwrap_or_default(), status }),
            false => drop(receipt),
        }
        match recalled.await.map_err(Error::veto)? {
            Err(Error::Aborted(abort))
                if abort.reason() == Reason::Vetoed && it.status.is_none() =>
            {
                Err(Error::veto(format!("{}. `status` is 200 unless you give it", abort.detail)))
            }
            recalled => recalled.map(|()| Empty {}),
        }
    };
    handle.attend(recall).await
}
