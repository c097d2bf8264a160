//! What every request with a handle goes through.

use std::{
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    sync::Arc,
};

use amalgam::{Abort, Error, Reason, Result};
use axum::{
    extract::FromRequestParts,
    http::{HeaderValue, request::Parts},
};

use super::{Response, Segment};
use crate::{
    Gateway,
    json::{Json, RawBody},
    problem::Failure,
    sessions::{Session, UnderWay, is_handlers, owned_txn},
};

pub const ANSWERED: &str = "amalgam-answered";
pub const NUMBER: &str = "amalgam-request";
/// The operations that are not part of the work, so that no commit or reply misses them.
const BESIDE_THE_WORK: [&str; 5] = ["keep-alive", "commit", "abort", "checkpoint", "hand-over"];
/// Those that do no harm if they run twice.
const READS: [&str; 4] = ["get", "get-slice", "scan", "confirm"];

/// The handle in a request's path, which may have ended.
pub struct Handle {
    pub(super) gateway: Arc<Gateway>,
    pub text: String,
    operation: String,
    pub answered: u64,
    number: Option<HeaderValue>,
    body: RawBody,
    _under_way: Option<UnderWay>,
}

/// How a handle that is not open has ended, if not by an abort that is known.
pub enum Ending {
    Committed,
    /// Its transaction has aborted, or has committed without a change.
    Unchanged,
}

impl FromRequestParts<Arc<Gateway>> for Handle {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, state: &Arc<Gateway>) -> Result<Self, Failure> {
        let Segment(text) = Segment::from_request_parts(parts, state).await?;
        // Even a client on loopback must count, since it may be a proxy for another machine.
        let count = parts.headers.get(ANSWERED).and_then(|it| it.to_str().ok()?.parse().ok());
        let answered: u64 = count.ok_or_else(|| {
            Error::Refused(format!(
                "send the header `{ANSWERED}: N`, where N counts your earlier requests with this \
                 handle that got a 200 or a 422, apart from keep-alive"
            ))
        })?;
        let session = state.sessions.find(&text);
        let compared = session.as_ref().map(|it| (it, it.history().compare(answered)));
        if let Some((session, Err(ours))) = compared {
            let why = format!("{ANSWERED} is {answered}, but the gateway remembers {ours} answers");
            state.sessions.abort(session, Abort::new(Reason::Failure, why));
        }
        let operation = parts.uri.path().rsplit('/').next().unwrap_or_default();
        let working = session.filter(|_| !BESIDE_THE_WORK.contains(&operation));
        Ok(Self {
            gateway: state.clone(),
            text,
            operation: operation.into(),
            answered,
            number: parts.headers.get(NUMBER).cloned(),
            body: parts.extensions.get_or_insert_default::<RawBody>().clone(),
            _under_way: working.map(Session::expect_request),
        })
    }
}

impl Handle {
    pub async fn session(&self) -> Result<Arc<Session>> {
        match self.gateway.sessions.find(&self.text) {
            Some(session) => Ok(session),
            None => Err(self.why_ended().await),
        }
    }

    /// Answers a request that works within the transaction.
    pub async fn attend<T, F>(&self, work: impl FnOnce(Arc<Session>) -> F) -> Response<T>
    where
        F: Future<Output = Result<T>>,
    {
        let session = self.session().await?;
        let request = (&self.operation, &self.number, self.body.get());
        let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(request);
        if !READS.contains(&&*self.operation) && !session.history().begin(hash, self.answered) {
            let why = format!(
                "a request came twice. If that is meant, give each its own header `{NUMBER}: N`"
            );
            return Err(self.abort(&session, Abort::new(Reason::Failure, why)).into());
        }
        let answer = self.gateway.sessions.attend(&session, work(session.clone())).await;
        session.history().end(hash, self.answered, &answer);
        match answer {
            // The request was not wrong: the call ended while it waited.
            Err(Error::Refused(_)) if session.caller.is_over() => {
                Err(self.why_ended().await.into())
            }
            answer => Ok(Json(answer?)),
        }
    }

    /// For a session that was open when this task last waited.
    pub fn abort(&self, session: &Session, abort: Abort) -> Error {
        self.gateway.sessions.abort(session, abort.clone());
        abort.into()
    }

    /// For a handle that is not open. A client may retry when it hears of an abort, so it is never told of
    /// one on a guess.
    pub async fn ending(&self) -> Result<Ending> {
        match self.gateway.sessions.recent_ending(&self.text).await {
            Some(Err(Error::Aborted(abort))) => self.report(abort).await?,
            Some(ending) => ending?,
            None => match owned_txn(&self.text) {
                Some(txn) if self.gateway.host().await?.resolve(txn).await? => {}
                Some(_) => return Ok(Ending::Unchanged),
                None if is_handlers(&self.text) => {
                    return Err(Error::Refused("this handler's call is over".into()));
                }
                None => return Err(Error::Refused("that is not a handle".into())),
            },
        }
        Ok(Ending::Committed)
    }

    /// Fails with the abort, unless the transaction had committed before this machine was rolled back.
    pub async fn report(&self, abort: Abort) -> Result<()> {
        match owned_txn(&self.text) {
            Some(txn) if self.gateway.host().await?.resolve(txn).await? => Ok(()),
            _ => Err(abort.into()),
        }
    }

    /// For a client that is still at work, and so has not asked to commit.
    pub async fn why_ended(&self) -> Error {
        match self.ending().await {
            Ok(Ending::Committed) => has_committed(),
            Ok(Ending::Unchanged) => {
                Abort::new(Reason::Failure, "the transaction has ended without changing anything")
                    .into()
            }
            Err(error) => error,
        }
    }
}

pub fn has_committed() -> Error {
    Error::Refused("the transaction has committed".into())
}
