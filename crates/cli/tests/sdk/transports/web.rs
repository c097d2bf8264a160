//! The HTTP services and the client of `docs/transports.md`.

use std::path::PathBuf;

use amalgam::{
    Abort, Bytes, Caller, Door, Error, Reason, Result,
    store::{Access, Durability},
};
use amalgam_tower::{Carry, JoinLayer, cause, joined};
use axum::{
    Extension, Router,
    body::{Body, to_bytes},
    extract::Path,
    http::{Request, StatusCode},
    response::{IntoResponse, Response},
    routing,
};
use hyper_util::{
    client::legacy::{self, connect::HttpConnector},
    rt::TokioExecutor,
};
use tokio::net::TcpListener;
use tower::{BoxError, ServiceExt};

pub type Client = legacy::Client<HttpConnector, Body>;

pub fn client() -> Client {
    let mut connector = HttpConnector::new();
    connector.set_nodelay(true);
    legacy::Client::builder(TokioExecutor::new()).build(connector)
}

pub async fn post(client: &Client, txn: &mut Caller, url: &str, body: &str) -> Result<Bytes> {
    let request = Request::post(url).body(Body::from(body.to_owned())).map_err(Error::rejected)?;
    let response = Carry::new(client.clone(), txn).oneshot(request).await.map_err(failure)?;
    match response.status() {
        StatusCode::OK => to_bytes(Body::new(response.into_body()), 1 << 20).await.map_err(failure),
        status if status.is_client_error() => Err(Error::rejected(status)),
        status => Err(failure(status.to_string())),
    }
}

/// The transaction's own error, or else one that makes `transact` try again.
pub fn failure(error: impl Into<BoxError>) -> Error {
    let error = error.into();
    cause(&*error).unwrap_or_else(|| Abort::new(Reason::Failure, error.to_string()).into())
}

pub async fn serve_accounts(socket: PathBuf, listener: TcpListener) -> Result<(), BoxError> {
    let door = Door::<Access>::new();
    let app =
        Router::new().route("/{account}", routing::post(deposit)).layer(JoinLayer::new(&door));
    tokio::select! {
        ended = door.serve(socket, "accounts", Durability::Recoverable, balance) => Err(ended.unwrap_err())?,
        ended = axum::serve(listener, app) => Ok(ended?),
    }
}

async fn deposit(
    Extension(txn): Extension<Access>,
    Path(account): Path<String>,
    amount: String,
) -> Result<String, Failed> {
    let amount: u64 = amount.parse().map_err(Error::rejected)?;
    joined(txn, async |mut txn| {
        let total = number(txn.get_for_update(&account).await?) + amount;
        txn.put(&account, total.to_le_bytes()).await?;
        Ok(total.to_string())
    })
    .await
}

/// Ordinary calls reach the same store.
pub async fn balance(mut txn: Access, account: Bytes) -> Result<Bytes> {
    Ok(number(txn.get(account).await?).to_string().into())
}

pub fn number(value: Option<Bytes>) -> u64 {
    value.map_or(0, |bytes| u64::from_le_bytes(bytes[..].try_into().unwrap()))
}

struct Failed(Error);

impl From<Error> for Failed {
    fn from(error: Error) -> Self {
        Self(error)
    }
}

impl IntoResponse for Failed {
    fn into_response(self) -> Response {
        (StatusCode::CONFLICT, Extension(self.0.clone()), self.0.to_string()).into_response()
    }
}

pub async fn serve_shop(socket: PathBuf, listener: TcpListener) -> Result<(), BoxError> {
    let door = Door::<Caller>::new();
    let app = routes().layer(Extension(client())).layer(JoinLayer::new(&door));
    tokio::select! {
        ended = door.serve(socket) => Err(ended.unwrap_err())?,
        ended = axum::serve(listener, app) => Ok(ended?),
    }
}

/// Takes a crate by an ordinary call, and passes the transaction on to the account's URL.
async fn sell(
    Extension(txn): Extension<Caller>,
    Extension(client): Extension<Client>,
    Path(sku): Path<String>,
    account: String,
) -> Result<Bytes, Failed> {
    joined(txn, async |mut txn| {
        txn.call(3, "inventory", format!("take {sku} 1")).await?;
        Ok(post(&client, &mut txn, &account, "1").await?)
    })
    .await
}

fn routes() -> Router {
    let take = async |txn: Caller| {
        joined(txn, async |mut txn| txn.call(3, "inventory", "take tea 1").await).await.unwrap()
    };
    let nothing =
        async |Extension(txn): Extension<Caller>| joined(txn, async |_| Ok::<_, Failed>(())).await;
    Router::new()
        .route("/sell/{sku}", routing::post(sell))
        .route("/ready", routing::post(nothing))
        .route(
            "/fail",
            routing::post(async move |Extension(txn)| (StatusCode::BAD_GATEWAY, take(txn).await)),
        )
        .route(
            "/panic",
            routing::post(async move |Extension(txn)| assert!(take(txn).await.is_empty())),
        )
}
