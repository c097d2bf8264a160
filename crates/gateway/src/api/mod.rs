//! The routes. Their doc comments and types also make the OpenAPI file.

mod calls;
mod owners;
mod servers;
mod store;

use std::{collections::BTreeMap, sync::Arc};

use amalgam::{Abort, Error, Reason, Result};
use axum::{
    Router,
    extract::{DefaultBodyLimit, FromRequestParts, Path, State},
    http::{StatusCode, request::Parts},
    routing::get,
};
use serde::Serialize;
use utoipa::{
    IntoParams, Modify, OpenApi, PartialSchema, ToSchema,
    openapi::{
        self, Content, Ref, Required, ResponseBuilder,
        path::{ParameterBuilder, ParameterIn},
        security::{Http, HttpAuthScheme, SecurityScheme},
    },
};
use utoipa_axum::{router::OpenApiRouter, routes};

use crate::{
    Gateway,
    json::{BODY_BYTES_MAX, Json},
    problem::{Failure, Problem},
    sessions::{Session, is_handlers, owned_txn},
};

type Routes = OpenApiRouter<Arc<Gateway>>;
type Shared = State<Arc<Gateway>>;
type Response<T> = Result<Json<T>, Failure>;

#[derive(OpenApi)]
#[openapi(info(title = "Amalgam gateway"), components(schemas(Problem)), security(("password" = [])))]
struct Document;

impl Modify for Document {
    /// Adds what all operations have in common.
    fn modify(&self, document: &mut openapi::OpenApi) {
        let password = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
        document.components.get_or_insert_default().add_security_scheme("password", password);
        let problem = Content::new(Some(Ref::from_schema_name("Problem")));
        let failure = ResponseBuilder::new().description("The request failed.");
        let failure = failure.content("application/json", problem).build();
        let answered = ParameterBuilder::new()
            .name(ANSWERED)
            .parameter_in(ParameterIn::Header)
            .required(Required::True)
            .description(Some(
                "How many of your requests with this handle have got a 200 or a 422, apart from \
                 `keep-alive`. By it the gateway notices a rollback of its machine.",
            ))
            .schema(Some(u64::schema()))
            .build();
        for (path, item) in &mut document.paths.paths {
            item.parameters = path.contains("{handle}").then(|| vec![answered.clone().into()]);
            for operation in item.get.iter_mut().chain(&mut item.post) {
                operation.responses.responses.insert("default".into(), failure.clone().into());
            }
        }
    }
}

pub fn router(gateway: Gateway) -> Router {
    let (router, mut document) = Routes::with_openapi(Document::openapi())
        .routes(routes!(status))
        .merge(owners::routes())
        .merge(calls::routes())
        .merge(servers::routes())
        .merge(store::routes())
        .split_for_parts();
    Document.modify(&mut document);
    let unlisted = |status| Failure::refused(status, "/openapi.json lists the paths and methods");
    router
        .route("/openapi.json", get(async move || Json(document)))
        .fallback(async move || unlisted(StatusCode::NOT_FOUND))
        .method_not_allowed_fallback(async move || unlisted(StatusCode::METHOD_NOT_ALLOWED))
        .layer(DefaultBodyLimit::max(BODY_BYTES_MAX))
        .with_state(Arc::new(gateway))
}

/// The one parameter in a request's path.
struct Segment(String);

impl<S: Send + Sync> FromRequestParts<S> for Segment {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Failure> {
        match Path::from_request_parts(parts, state).await {
            Ok(Path(segment)) => Ok(Self(segment)),
            Err(error) => Err(Failure::refused(error.status(), error.body_text())),
        }
    }
}

#[derive(IntoParams)]
#[into_params(parameter_in = Path)]
#[expect(dead_code, reason = "it only describes the parameter")]
struct InPath {
    /// The secret that this client got when it began the transaction, or took or joined a call.
    handle: String,
}

const ANSWERED: &str = "amalgam-answered";

/// The handle in a request's path, which may have ended.
struct Handle {
    gateway: Arc<Gateway>,
    text: String,
}

impl FromRequestParts<Arc<Gateway>> for Handle {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, state: &Arc<Gateway>) -> Result<Self, Failure> {
        let Segment(text) = Segment::from_request_parts(parts, state).await?;
        // Even a client on loopback must count, since it may be a proxy for another machine.
        let count = parts.headers.get(ANSWERED).and_then(|it| it.to_str().ok()?.parse().ok());
        let theirs: u64 = count.ok_or_else(|| {
            Error::Refused(format!(
                "send the header `{ANSWERED}: N`, where N counts your earlier requests with this \
                 handle that got a 200 or a 422, apart from keep-alive"
            ))
        })?;
        if let Some(session) = state.sessions.find(&text)
            && session.answered() < theirs
        {
            let ours = session.answered();
            let why = format!("{ANSWERED} is {theirs}, but the gateway remembers {ours} answers");
            state.sessions.abort(&session, Abort::new(Reason::Failure, why));
        }
        Ok(Self { gateway: state.clone(), text })
    }
}

impl Handle {
    async fn session(&self) -> Result<Arc<Session>> {
        match self.gateway.sessions.find(&self.text) {
            Some(session) => Ok(session),
            None => Err(self.why_ended().await),
        }
    }

    /// Answers a request that works within the transaction.
    async fn attend<T, F>(&self, work: impl FnOnce(Arc<Session>) -> F) -> Response<T>
    where
        F: Future<Output = Result<T>>,
    {
        let session = self.session().await?;
        let answer = self.gateway.sessions.attend(&session, work(session.clone())).await;
        if let Ok(_) | Err(Error::Rejected(_)) = answer {
            session.count_answer();
        }
        match answer {
            // The request was not wrong: the call ended while it waited.
            Err(Error::Refused(_)) if session.caller.is_over() => {
                Err(self.why_ended().await.into())
            }
            answer => Ok(Json(answer?)),
        }
    }

    /// For a handle that is not open: succeeds if it is an owner's, whose transaction has committed.
    /// An owner may retry when it hears of an abort, so it is never told of one on a guess.
    async fn ending(&self) -> Result<()> {
        match self.gateway.sessions.recent_ending(&self.text).await {
            Some(Err(Error::Aborted(abort))) => return self.report(abort).await,
            Some(ending) => return ending,
            None => {}
        }
        let why = match owned_txn(&self.text) {
            Some(txn) if self.gateway.host.resolve(txn).await? => return Ok(()),
            Some(_) => "the transaction has ended without changing anything",
            None if is_handlers(&self.text) => "this handler's call is over",
            None => return Err(Error::Refused("that is not a handle".into())),
        };
        Err(Abort::new(Reason::Failure, why).into())
    }

    /// Fails with the abort, unless the transaction had committed before this machine was rolled back.
    async fn report(&self, abort: Abort) -> Result<()> {
        match owned_txn(&self.text) {
            Some(txn) if self.gateway.host.resolve(txn).await? => Ok(()),
            _ => Err(abort.into()),
        }
    }

    async fn why_ended(&self) -> Error {
        self.ending().await.err().unwrap_or_else(has_committed)
    }
}

fn has_committed() -> Error {
    Error::Refused("the transaction has committed".into())
}

#[derive(Serialize, ToSchema)]
struct Status {
    /// The gateway's host.
    host: u32,
    /// Whether transactions can begin and be joined here.
    ready: bool,
    /// For each of the gateway's services, whether it takes calls. It does not while it recovers or is a standby.
    services: BTreeMap<String, bool>,
}

/// Say whether the gateway is ready.
#[utoipa::path(get, path = "/v1/status", responses((status = OK, body = Status)))]
async fn status(State(gateway): Shared) -> Response<Status> {
    let is_open = gateway.host.status().await?.open;
    let mut services: BTreeMap<_, _> =
        gateway.services.iter().map(|(name, it)| (name.clone(), it.is_open())).collect();
    let is_joinable = services.remove("") == Some(true);
    let ready = is_open && is_joinable;
    Ok(Json(Status { host: gateway.host.id(), ready, services }))
}
