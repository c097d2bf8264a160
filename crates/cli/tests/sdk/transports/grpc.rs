//! The gRPC service and the client of `docs/transports.md`. The last two functions are what
//! tonic would generate.

use std::{convert::Infallible, path::PathBuf};

use amalgam::{
    Caller, Door, Error, Reason, Result,
    store::{Access, Durability},
};
use amalgam_tower::{Carry, JoinLayer, joined};
use axum::http;
use tokio::net::TcpListener;
use tonic::{
    Code, Request, Response, Status,
    body::Body,
    transport::{Channel, Server, server::TcpIncoming},
};
use tonic_prost::ProstCodec;
use tower::{BoxError, service_fn};

use super::{
    Site,
    web::{balance, failure, number},
};
use crate::fleet::Fleet;

pub async fn serve_tills(socket: PathBuf, listener: TcpListener) -> Result<(), BoxError> {
    let door = Door::<Access>::new();
    let server = Server::builder().layer(JoinLayer::new(&door));
    let incoming = TcpIncoming::from(listener).with_nodelay(Some(true));
    tokio::select! {
        ended = door.serve(socket, "accounts", Durability::Recoverable, balance) => Err(ended.unwrap_err())?,
        ended = server.serve_with_incoming(service_fn(till_server), incoming) => Ok(ended?),
    }
}

async fn ring_up(mut request: Request<u64>) -> Result<Response<u64>, Status> {
    let txn = request.extensions_mut().remove::<Access>();
    let txn = txn.ok_or_else(|| Status::failed_precondition("it needs a transaction"))?;
    let aborted = |error: Error| Status::aborted(error.to_string());
    let amount = request.into_inner();
    joined(txn, async |mut txn| {
        let total = number(txn.get_for_update("till").await.map_err(aborted)?);
        let total = total.checked_add(amount).ok_or(Status::out_of_range("it is full"))?;
        txn.put("till", total.to_le_bytes()).await.map_err(aborted)?;
        Ok(Response::new(total))
    })
    .await
}

pub async fn pay(channel: &Channel, txn: &mut Caller, amount: u64) -> Result<u64> {
    match till_client(Carry::new(channel.clone(), txn), amount).await {
        Ok(total) => Ok(total.into_inner()),
        Err(status) if status.code() == Code::OutOfRange => Err(Error::rejected(status.message())),
        Err(status) => Err(failure(status)),
    }
}

#[tokio::test]
async fn grpc_calls_commit_abort_and_are_rejected_like_any_other() {
    let fleet = Fleet::start(&[]).await;
    let mut site = Site::new(&fleet, 1);
    site.run(serve_tills);
    fleet.wait_for_server(1, "accounts").await;
    let channel = &Channel::from_shared(site.url.clone()).unwrap().connect_lazy();

    let mut txn = fleet.hosts[0].begin().await.unwrap();
    assert_eq!(pay(channel, &mut txn, 5).await, Ok(5));
    assert_eq!(pay(channel, &mut txn, u64::MAX).await, Err(Error::rejected("it is full")));
    txn.commit().await.unwrap();

    let mut txn = fleet.hosts[0].begin().await.unwrap();
    assert_eq!(pay(channel, &mut txn, 1).await, Ok(6));
    site.run(serve_tills);
    fleet.wait_for(0, |status| status.counters.contains_key("aborts_failure")).await;
    let error = pay(channel, &mut txn, 1).await.unwrap_err();
    assert_eq!(error.reason(), Some(Reason::Failure));
    assert!(error.to_string().contains("\"accounts\" on host 1 has gone"), "{error}");
    drop(txn);

    assert_eq!(super::balance(&fleet, 1, "till").await, 5);
    fleet.settle().await;
}

async fn till_server(request: http::Request<Body>) -> Result<http::Response<Body>, Infallible> {
    Ok(tonic::server::Grpc::new(ProstCodec::default()).unary(service_fn(ring_up), request).await)
}

pub async fn till_client(
    channel: Carry<Channel, &mut Caller>,
    amount: u64,
) -> Result<Response<u64>, Status> {
    let mut client = tonic::client::Grpc::new(channel);
    client.ready().await.map_err(Status::from_error)?;
    let path = http::uri::PathAndQuery::from_static("/freight.Till/RingUp");
    client.unary(Request::new(amount), path, ProstCodec::default()).await
}
