//! The routes. Their doc comments and types also make the OpenAPI file.

mod batch;
mod calls;
mod credential;
mod handle;
mod owners;
mod plans;
mod servers;
mod store;

use std::{collections::BTreeMap, sync::Arc};

use amalgam::Result;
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

use self::handle::{ANSWERED, Handle, NUMBER, has_committed};
use crate::{
    Gateway,
    bodies::BODY_BYTES_MAX,
    json::Json,
    problem::{Failure, Problem},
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
        let number = ParameterBuilder::new()
            .name(NUMBER)
            .parameter_in(ParameterIn::Header)
            .description(Some(
                "A new number for each request with this handle. Without it, two equal requests \
                 at once are taken for one that was sent again, and abort the transaction.",
            ))
            .schema(Some(u64::schema()))
            .build();
        for (path, item) in &mut document.paths.paths {
            item.parameters = path
                .contains("{handle}")
                .then(|| vec![answered.clone().into(), number.clone().into()]);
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
        .merge(plans::routes())
        .merge(calls::routes())
        .merge(servers::routes())
        .merge(store::routes())
        .merge(batch::routes())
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
    let host = gateway.host().await?;
    let is_open = match host.status().await {
        // Only an inspector is told whether its host is open.
        Err(amalgam::Error::Refused(_)) => true,
        status => status?.open,
    };
    let mut services: BTreeMap<_, _> =
        gateway.services.iter().map(|(name, it)| (name.clone(), it.is_open())).collect();
    let is_joinable = services.remove("") == Some(true);
    let ready = is_open && is_joinable;
    Ok(Json(Status { host: host.id(), ready, services }))
}
