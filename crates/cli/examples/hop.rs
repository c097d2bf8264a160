//! The Rust end of an HTTP hop, for the tests of `clients/python`: `hop URL`, with a listening
//! socket as its standard input. It adds a crate of tea on host 2, and passes each request on.

use std::{env, io, net, os::fd::AsFd};

use amalgam::{Caller, Door, Error};
use amalgam_tower::{Carry, JoinLayer, cause, joined};
use axum::{
    Extension, Router,
    body::Body,
    extract::State,
    http::{Request, StatusCode},
    response::{IntoResponse, Response},
    routing,
};
use hyper_util::{client::legacy::Client, rt::TokioExecutor};
use tokio::net::TcpListener;
use tower::{BoxError, ServiceExt};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), BoxError> {
    let next = env::args().nth(1).ok_or("usage: hop URL")?;
    let listener = net::TcpListener::from(io::stdin().as_fd().try_clone_to_owned()?);
    listener.set_nonblocking(true)?;
    let door = Door::<Caller>::new();
    let app = Router::new().route("/", routing::post(handle)).layer(JoinLayer::new(&door));
    let web = axum::serve(TcpListener::from_std(listener)?, app.with_state(next));
    let once_open = async {
        while !door.is_open() {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
        web.await
    };
    tokio::select! {
        ended = door.serve(env::var("AMALGAM_SOCKET")?) => match ended? {},
        ended = once_open => Ok(ended?),
    }
}

async fn handle(
    State(next): State<String>,
    Extension(txn): Extension<Caller>,
    body: String,
) -> Response {
    joined(txn, async |mut txn| pass_on(&mut txn, &next, body).await).await.unwrap_or_else(
        |error| {
            let error = cause(&*error).unwrap_or_else(|| Error::veto(error));
            (StatusCode::CONFLICT, Extension(error)).into_response()
        },
    )
}

async fn pass_on(txn: &mut Caller, url: &str, body: String) -> Result<Response, BoxError> {
    txn.call(2, "inventory", "add tea 1").await?;
    let client = Client::builder(TokioExecutor::new()).build_http();
    let request = Request::post(url).body(Body::from(body))?;
    let response = Carry::new(client, txn).oneshot(request).await?;
    Ok((response.status(), Body::new(response.into_body())).into_response())
}
