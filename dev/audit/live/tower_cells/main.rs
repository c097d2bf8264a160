//! `audit-tower-cells ROOT HOST SERVICE SOCKET SERVICES` serves cells as `../service.py` does, to
//! calls, over HTTP and over gRPC. With only `ROOT SERVICES` it runs owners instead.

mod owner;
mod steps;

use std::{convert::Infallible, fs, io::Write, time::Duration};

use amalgam::{
    Bytes, Door, Error, Result,
    store::{Access, Durability},
};
use amalgam_tower::{JoinLayer, joined};
use axum::{Extension, Router, http::StatusCode, response::IntoResponse, routing};
use serde_json::{Value, json};
use tokio::net::UnixListener;
use tonic::{Request, Response, Status, body::Body, server::Grpc, transport::Server};
use tonic_prost::ProstCodec;
use tower::{BoxError, service_fn};

use crate::steps::{Steps, World};

/// What a handler was shown may never reach an owner, so it goes to the history by this output.
fn tell(writer: &Value, step: &Value, sights: &Value) {
    print(json!({"shown_to": writer, "step": step, "sights": sights}));
}

fn print(line: Value) {
    _ = std::io::stdout().write_all(format!("\nshown {line}\n").as_bytes());
}

async fn handle(world: &'static World, mut cells: Access, request: Bytes) -> Result<Bytes> {
    let request: Value = serde_json::from_slice(&request).map_err(Error::rejected)?;
    let (writer, step) = (&request["writer"], &request["step"]);
    let (key, delta) = (step["key"].as_str().unwrap_or_default(), step["delta"].as_i64());
    if step["op"] == "count" {
        return Ok(json!([cells.count(key).await?]).to_string().into());
    }
    if let Some(by) = step["by"].as_i64() {
        let is_added = cells.add(key, by, step["min"].as_i64().unwrap_or(i64::MIN)..).await?;
        return if is_added { Ok("[]".into()) } else { Err(Error::rejected("too few are left")) };
    }
    if let Some(us) = step["dawdles_us"].as_u64() {
        tokio::time::sleep(Duration::from_micros(us)).await;
        tell(writer, step, &json!([]));
    }
    let stored = match delta {
        Some(_) => cells.get_for_update(key).await?,
        None => cells.get(key).await?,
    };
    let saw = match stored {
        Some(cell) => serde_json::from_slice(&cell).map_err(Error::veto)?,
        None => json!({"writer": null, "value": 0}),
    };
    tell(writer, step, &json!([saw]));
    if let Some(delta) = delta {
        let value = saw["value"].as_i64().map(|value| value + delta);
        let padding = " ".repeat(step["bytes"].as_u64().unwrap_or(0) as usize);
        cells.put(key, json!({"writer": writer, "value": value}).to_string() + &padding).await?;
    }
    // Not before the write: a lock does not keep out another handler of the same transaction.
    if step["confirms"] == true {
        let asked = owner::now();
        cells.confirm().await?;
        print(json!({"shown_to": writer, "step": step, "sights": [saw], "confirmed": asked}));
    }
    if let Some(other) = step["leaves_request_for"].as_str().map(str::to_owned) {
        let mut cells = cells.clone();
        tokio::spawn(async move { cells.get_for_update(&other).await });
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    let nested = Steps { world, txn: &cells, writer }.run(&step["then"]).await?;
    let sights = Value::from_iter([saw].into_iter().chain(nested));
    if step.get("then").is_some() {
        tell(writer, step, &sights);
    }
    if step["misstep"] == "rejects" {
        return Err(Error::rejected("it has changed its mind"));
    }
    Ok(sights.to_string().into())
}

fn listen(path: String) -> std::io::Result<UnixListener> {
    _ = fs::remove_file(&path);
    UnixListener::bind(path)
}

async fn serve_http(
    world: &'static World,
    door: &Door<Access>,
    path: String,
) -> Result<(), BoxError> {
    let post = move |Extension(cells), request: Bytes| async move {
        let fails = String::from_utf8_lossy(&request).contains("answers 500");
        let status = if fails { StatusCode::INTERNAL_SERVER_ERROR } else { StatusCode::OK };
        joined(cells, |cells| handle(world, cells, request))
            .await
            .map(|reply| (status, reply))
            .map_err(|error| {
                (StatusCode::CONFLICT, Extension(error.clone()), error.to_string()).into_response()
            })
    };
    let app = Router::new()
        .route("/", routing::post(post))
        .route("/plain", routing::get(StatusCode::NO_CONTENT))
        .layer(JoinLayer::new(door));
    Ok(axum::serve(listen(path)?, app).await?)
}

async fn serve_grpc(
    world: &'static World,
    door: &Door<Access>,
    path: String,
) -> Result<(), BoxError> {
    let method = service_fn(move |request: Request<Vec<u8>>| async move {
        let cells = request.extensions().get::<Access>().cloned();
        let cells = cells.ok_or_else(|| Status::failed_precondition("it needs a transaction"))?;
        let reply = joined(cells, |cells| handle(world, cells, request.into_inner().into())).await;
        reply.map(|reply| Response::new(reply.to_vec())).map_err(|e| Status::aborted(e.to_string()))
    });
    let service = service_fn(move |request: axum::http::Request<Body>| async move {
        Ok::<_, Infallible>(Grpc::new(ProstCodec::default()).unary(method, request).await)
    });
    let listener = listen(path)?;
    let incoming = futures::stream::poll_fn(|context| {
        listener.poll_accept(context).map(|accepted| Some(accepted.map(|(stream, _)| stream)))
    });
    Ok(Server::builder().layer(JoinLayer::new(door)).serve_with_incoming(service, incoming).await?)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), BoxError> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    if let [root, services] = &arguments[..] {
        return owner::serve(World::leak(root, services)?).await;
    }
    let [root, host, index, socket, services] = &arguments[..] else {
        return Err("give a root, a host, a service, a socket and all services".into());
    };
    let world = World::leak(root, services)?;
    let me = &world.services[index.parse::<usize>()?];
    let name = me["name"].as_str().unwrap_or_default();
    let durability =
        if me["state"] == "volatile" { Durability::Volatile } else { Durability::Recoverable };
    let options =
        if me["early_locks"] == true { durability.with_early_locks() } else { durability.into() };
    let door = Door::<Access>::new();
    let calls = door.serve(socket, name, options, |cells, request| handle(world, cells, request));
    tokio::select! {
        ended = calls => Err(ended.unwrap_err())?,
        ended = serve_http(world, &door, format!("{root}/{host}.{name}.http")) => ended,
        ended = serve_grpc(world, &door, format!("{root}/{host}.{name}.grpc")) => ended,
    }
}
