//! Beginning and ending transactions.

use std::{num::NonZeroU32, time::Duration};

use amalgam::{Abort, Bytes, Caller, Effect, Error, Host, Reason, Result, Transaction};
use axum::{extract::State, http::HeaderMap};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::{
    Handle, InPath, Response, Routes, Segment, Shared,
    calls::{Call, Token},
    handle::Ending,
    has_committed,
};
use crate::{
    Gateway,
    json::{Data, Empty, Json},
    problem::Failure,
    sessions::{Role, is_handlers},
};

const IDLE_MS_MAX: u32 = 3_600_000;
const SAVED_BYTES_MAX: usize = 256 << 10;
const CALLS_MAX: usize = 64;
/// How a store's rejection of an idempotency key ends, if that was saved with other calls.
const ANOTHER_REQUEST: &str = "was used for another request";

pub fn routes() -> Routes {
    Routes::default()
        .routes(routes!(begin))
        .routes(routes!(commit))
        .routes(routes!(abort))
        .routes(routes!(checkpoint))
        .routes(routes!(hand_over))
        .routes(routes!(take_over))
        .routes(routes!(outcome))
        .routes(routes!(transact))
}

impl Gateway {
    pub(super) async fn host_with(
        &self,
        timeout_ms: Option<NonZeroU32>,
        label: Option<String>,
        birth_host: Option<u32>,
        headers: &HeaderMap,
    ) -> Result<Host> {
        let mut host = self.host().await?.clone();
        if let Some(ms) = timeout_ms {
            host = host.with_timeout(Duration::from_millis(ms.get().into()));
        }
        if let Some(label) = label {
            host = host.with_label(label);
        }
        if let Some(birth_host) = birth_host {
            host = host.with_birth_host(birth_host);
        }
        if let Some(parent) = headers.get("traceparent").and_then(|it| it.to_str().ok()) {
            host = host.with_traceparent(parent);
        }
        Ok(host)
    }

    fn idle(&self, idle_ms: Option<u32>) -> Result<Duration> {
        match idle_ms {
            None => Ok(self.sessions.default_idle),
            Some(ms @ 1..=IDLE_MS_MAX) => Ok(Duration::from_millis(ms.into())),
            Some(_) => Err(Error::Refused(format!("idle_ms must be from 1 to {IDLE_MS_MAX}"))),
        }
    }

    fn own(&self, txn: Transaction, idle: Duration) -> Response<Begun> {
        let (caller, id, age) = (txn.shared(), txn.id().to_string(), txn.age());
        let session = self.sessions.open(Role::Owner(txn), caller, None, idle)?;
        Ok(Json(Begun { handle: session.handle.clone(), id, age }))
    }
}

impl Handle {
    fn ensure_owner(&self) -> Result<()> {
        match is_handlers(&self.text) {
            true => Err(Error::Refused("only an owner may do that; a handler replies".into())),
            false => Ok(()),
        }
    }

    /// Ends the handle and returns its transaction, unless it had ended before.
    fn take(&self) -> Result<Option<Transaction>> {
        self.ensure_owner()?;
        if let Some(session) = self.gateway.sessions.find(&self.text) {
            let why = "its owner ended it while one of its requests was still arriving";
            let overtaking = session.has_upload().then(|| Abort::new(Reason::Vetoed, why));
            if let Some(abort) = overtaking.or_else(|| session.history().objection(self.answered)) {
                self.abort(&session, abort);
            }
        }
        match self.gateway.sessions.close(&self.text) {
            Some(Role::Owner(txn)) => Ok(Some(txn)),
            _ => Ok(None),
        }
    }

    async fn take_open(&self) -> Result<Transaction> {
        match self.take()? {
            Some(txn) => Ok(txn),
            None => Err(self.why_ended().await),
        }
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Begin {
    /// The transaction is aborted this long after it begins. The default is 10,000.
    #[schema(value_type = Option<u32>, minimum = 1)]
    timeout_ms: Option<NonZeroU32>,
    /// It is also aborted if its owner has no request under way for this long. The default is the gateway's `--idle-ms`.
    #[schema(minimum = 1, maximum = 3600000)]
    idle_ms: Option<u32>,
    /// For a retry: the `age` of the first try, or 0 if none has begun.
    age: Option<u64>,
    /// Set it while you have tries to spare. A long queue may then turn this try away.
    #[serde(default)]
    can_yield: bool,
    /// Makes it a snapshot of these stores, which only reads and holds no lock. It is vetoed if it reads another.
    snapshot: Option<Vec<StoreName>>,
    /// Free text that `amalgam txn` and `amalgam slow` show.
    label: Option<String>,
    /// The host on which it is born, and whose log decides it. The default is the gateway's own host.
    birth_host: Option<u32>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct StoreName {
    /// Leave it out for a name from `amalgam service add`.
    host: Option<u32>,
    service: String,
}

impl From<StoreName> for amalgam::snapshot::StoreName {
    fn from(StoreName { host, service }: StoreName) -> Self {
        Self { host, name: service }
    }
}

#[derive(Serialize, ToSchema)]
struct Begun {
    /// Names the transaction in later requests. Keep it secret.
    handle: String,
    /// The transaction's public id.
    id: String,
    /// Pass it to a retry, which then does not lose every deadlock.
    age: u64,
}

/// Begin a transaction.
#[utoipa::path(post, path = "/v1/transactions",
    params(("traceparent" = Option<String>, Header)),
    request_body = Begin, responses((status = OK, body = Begun)))]
async fn begin(
    State(gateway): Shared,
    headers: HeaderMap,
    Json(it): Json<Begin>,
) -> Response<Begun> {
    let idle = gateway.idle(it.idle_ms)?;
    let host = gateway
        .host_with(it.timeout_ms, it.label, it.birth_host, &headers)
        .await?
        .with_yielding(it.can_yield);
    let host = it.snapshot.map(|stores| host.with_snapshot(stores)).unwrap_or(host);
    let txn = host.begin_aged(it.age).await?;
    // The handle holds the id, and the client may be on a machine that outlives a rollback of this one.
    txn.proved_id().await?;
    gateway.own(txn, idle)
}

/// Commit, once all calls have returned. If one of them is then rejected, or has not yet arrived whole, it aborts.
///
/// It is safe to send this again if the response is lost, even to a gateway that has restarted.
#[utoipa::path(post, path = "/v1/transactions/{handle}/commit", params(InPath),
    responses((status = OK, body = Empty)))]
async fn commit(handle: Handle, _: Json<Empty>) -> Response<Empty> {
    let ending = match handle.take()? {
        Some(txn) => match handle.gateway.sessions.commit(&handle.text, txn).await {
            Err(Error::Unknown(_)) => handle.ending().await,
            Err(Error::Aborted(abort)) => handle.report(abort).await.map(|()| Ending::Committed),
            known => known.map(|()| Ending::Committed),
        },
        None => handle.ending().await,
    };
    match ending? {
        Ending::Committed => Ok(Json(Empty {})),
        Ending::Unchanged => Err(Failure::unchanged()),
    }
}

/// Abort.
///
/// It succeeds if the transaction had already aborted, and is refused if it has committed.
#[utoipa::path(post, path = "/v1/transactions/{handle}/abort", params(InPath),
    responses((status = OK, body = Empty)))]
async fn abort(handle: Handle, _: Json<Empty>) -> Response<Empty> {
    handle.ensure_owner()?;
    let sessions = &handle.gateway.sessions;
    let abort = Abort::new(Reason::Requested, "its owner aborted it");
    if let Some(session) = sessions.find(&handle.text) {
        sessions.abort(&session, abort);
    }
    match handle.why_ended().await {
        Error::Aborted(_) => Ok(Json(Empty {})),
        error => Err(error.into()),
    }
}

/// Commit the work so far, and go on with its locks under a new handle.
#[utoipa::path(post, path = "/v1/transactions/{handle}/checkpoint", params(InPath),
    responses((status = OK, body = Begun)))]
async fn checkpoint(handle: Handle, _: Json<Empty>) -> Response<Begun> {
    let idle = handle.session().await?.idle;
    let txn = handle.take_open().await?;
    let id = txn.id();
    let heir = match txn.checkpoint().await {
        Err(Error::Aborted(abort)) => handle.report(abort).await.and(Err(has_committed()))?,
        heir => heir?,
    };
    // The work has committed, so a lack of room for the new handle must not be reported as an abort.
    handle.gateway.own(heir, idle).map_err(|_| Error::Unknown(id).into())
}

/// Give the transaction up, for a token with which another process of this host takes it over.
#[utoipa::path(post, path = "/v1/transactions/{handle}/hand-over", params(InPath),
    responses((status = OK, body = Token)))]
async fn hand_over(handle: Handle, _: Json<Empty>) -> Response<Token> {
    Ok(Json(Token { token: handle.take_open().await?.hand_over().await? }))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct TakeOver {
    token: String,
    /// As when a transaction begins.
    #[schema(minimum = 1, maximum = 3600000)]
    idle_ms: Option<u32>,
}

/// Become the owner of a transaction that was handed over on this host.
#[utoipa::path(post, path = "/v1/take-over",
    request_body = TakeOver, responses((status = OK, body = Begun)))]
async fn take_over(State(gateway): Shared, Json(it): Json<TakeOver>) -> Response<Begun> {
    let idle = gateway.idle(it.idle_ms)?;
    gateway.own(gateway.host().await?.take_over(&it.token).await?, idle)
}

#[derive(Serialize, ToSchema)]
struct Known {
    outcome: Outcome,
}

/// `no_effect` is said of a transaction that aborted or only read. `forgotten` may have taken effect: it ended too long ago to tell, or before a restore, a rescue or the last resort.
#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Outcome {
    Undecided,
    TookEffect,
    NoEffect,
    Forgotten,
}

/// Ask what is known now of a transaction that was born on any host.
#[utoipa::path(get, path = "/v1/outcomes/{id}", params(("id" = String, Path)),
    responses((status = OK, body = Known)))]
async fn outcome(State(gateway): Shared, Segment(id): Segment) -> Response<Known> {
    let id = id.parse::<amalgam::Receipt>().map_err(|error| Error::Refused(error.to_string()))?;
    let outcome = match gateway.host().await?.outcome_of_receipt(id).await? {
        Effect::Undecided => Outcome::Undecided,
        Effect::TookEffect => Outcome::TookEffect,
        Effect::NoEffect => Outcome::NoEffect,
        Effect::Forgotten => Outcome::Forgotten,
    };
    Ok(Json(Known { outcome }))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Transact {
    #[schema(max_items = 64)]
    calls: Vec<Call>,
    /// For each try. The default is 10,000.
    #[schema(value_type = Option<u32>, minimum = 1)]
    timeout_ms: Option<NonZeroU32>,
    once: Option<Once>,
    /// Makes it a snapshot, which only reads and holds no lock. If it meets a store that is not named here, it runs again with that one added.
    snapshot: Option<Vec<StoreName>>,
    /// Free text that `amalgam txn` and `amalgam slow` show.
    label: Option<String>,
    /// The host on which it is born, and whose log decides it. The default is the gateway's own host.
    birth_host: Option<u32>,
}

/// Makes the request safe to send again: for 24 hours, a repeat gets the saved replies and does nothing.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Once {
    /// Your name for the request, of 1 to 1,024 bytes.
    key: String,
    host: u32,
    /// A recoverable store on `host`, which keeps up to 256 KiB of replies. Each counts for five bytes more than it has.
    store: String,
}

impl From<Once> for amalgam::Once {
    fn from(once: Once) -> Self {
        Self::new(once.key, (once.host, &once.store))
    }
}

#[derive(Serialize, ToSchema)]
struct Replies {
    replies: Vec<Data>,
}

/// Make some calls in order, and commit them as one transaction.
///
/// The gateway retries for 15 seconds. If a call is rejected, nothing is committed.
#[utoipa::path(post, path = "/v1/transact",
    params(("traceparent" = Option<String>, Header)),
    request_body = Transact, responses((status = OK, body = Replies)))]
async fn transact(
    State(gateway): Shared,
    headers: HeaderMap,
    Json(it): Json<Transact>,
) -> Response<Replies> {
    if it.calls.len() > CALLS_MAX {
        return Err(Error::Refused(format!("one request may have {CALLS_MAX} calls")).into());
    }
    let (host, calls) =
        (gateway.host_with(it.timeout_ms, it.label, it.birth_host, &headers).await?, &it.calls);
    let work = |txn: Caller| async move {
        let mut replies = Vec::new();
        for call in calls {
            replies.push(call.clone().make(&txn).await?);
        }
        Ok(replies)
    };
    if let Some(stores) = it.snapshot {
        if it.once.is_some() {
            let why = "a snapshot changes nothing, so it is safe to repeat: leave out `once`";
            return Err(Error::Refused(why.into()).into());
        }
        return Ok(Json(Replies { replies: host.snapshot(stores, work).await? }));
    }
    let Some(once) = it.once else {
        return Ok(Json(Replies { replies: host.transact(work).await? }));
    };
    let (once, saving) = (amalgam::Once::from(once), |txn| async move { pack(work(txn).await?) });
    let spell =
        |calls: &[Call]| serde_json::to_vec(calls).expect("it has only strings and numbers");
    let request = spell(&calls.iter().cloned().map(Call::respelled).collect::<Result<Vec<_>>>()?);
    let mut saved = host.transact_once(&once.clone().with_request(&request), saving).await;
    // Release 0.4.0 has saved its keys with the request as the client had spelled it.
    if matches!(&saved, Err(Error::Rejected(why)) if why.ends_with(ANOTHER_REQUEST))
        && spell(calls) != request
    {
        saved = host.transact_once(&once.with_request(spell(calls)), saving).await;
    }
    Ok(Json(Replies { replies: unpack(&saved?)? }))
}

/// Replies are saved as JSON, which earlier releases can read too. If that is too long, each is saved as
/// a zero byte, its length in four bytes, and its bytes.
fn pack(replies: Vec<Data>) -> Result<Bytes> {
    let json = serde_json::to_vec(&replies).expect("it has only strings");
    if json.len() <= SAVED_BYTES_MAX {
        return Ok(json.into());
    }
    let mut packed = Vec::new();
    for reply in replies {
        let reply = reply.decode()?;
        packed.extend([&[0][..], &(reply.len() as u32).to_le_bytes(), &reply].concat());
    }
    Ok(packed.into())
}

fn unpack(saved: &[u8]) -> Result<Vec<Data>> {
    let (mut replies, mut unread) = (Vec::new(), saved);
    while let [0, rest @ ..] = unread
        && let Some((len, rest)) = rest.split_first_chunk()
        && let Some((reply, rest)) = rest.split_at_checked(u32::from_le_bytes(*len) as usize)
    {
        replies.push(Bytes::copy_from_slice(reply).into());
        unread = rest;
    }
    match unread {
        [] => Ok(replies),
        _ => serde_json::from_slice(saved).map_err(Error::rejected),
    }
}
