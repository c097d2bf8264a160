//! Streamed bodies: a request is complete before its token, and a response before its call ends.

use std::{sync::Arc, time::Duration};

use amalgam::{
    Bytes, Caller, Door, Error, Reason, Result,
    store::{self, Access, Durability},
};
use amalgam_tower::{Carry, JoinLayer, joined};
use axum::{
    Extension, Router,
    body::{Body, to_bytes},
    extract::Path,
    http::{HeaderMap, Request, Response},
    routing,
};
use futures::{StreamExt, stream};
use http_body_util::BodyExt;
use tokio::{sync::Notify, time::sleep};
use tower::{BoxError, ServiceExt, service_fn};

use super::{
    Site, balance,
    web::{self, client, failure, post},
};
use crate::fleet::Fleet;

/// Debits, and leaves the credit until a part of its response has gone.
async fn transfer(Extension(txn): Extension<Access>, Path(how): Path<String>) -> Body {
    if how == "grpc-error" {
        joined(txn, async |mut txn| txn.put("debit", 1u64.to_le_bytes()).await).await.unwrap();
        let trailers = HeaderMap::from_iter([("grpc-status".parse().unwrap(), 13.into())]);
        return Body::new(Body::empty().with_trailers(async { Some(Ok(trailers)) }));
    }
    let (say, said) = futures::channel::mpsc::unbounded();
    let work = joined(txn, async move |mut txn| {
        txn.put("debit", 1u64.to_le_bytes()).await?;
        say.unbounded_send(Ok("do".to_owned())).unwrap();
        sleep(Duration::from_millis(200)).await;
        match how.as_str() {
            "fails" => Err::<_, BoxError>("a bug".into()),
            "panics" => panic!("a bug"),
            "overloaded" => Err(Error::from(amalgam::Abort::new(Reason::Overload, "")).into()),
            "too-long" => Ok("x".repeat(100)),
            _ => Ok(txn.put("credit", 1u64.to_le_bytes()).await.map(|()| "ne".to_owned())?),
        }
    });
    Body::from_stream(stream::select(said, stream::once(work)))
}

pub async fn transfers(fleet: &Fleet) -> Site {
    let mut site = Site::new(fleet, 1);
    site.run(async |socket, listener| {
        let door = Door::<Access>::new();
        let join = JoinLayer::new(&door).with_stream_bytes_max(100);
        let app = Router::new().route("/{how}", routing::post(transfer)).layer(join);
        tokio::select! {
            _ = door.serve(socket, "accounts", Durability::Recoverable, web::balance) => {}
            _ = axum::serve(listener, app) => {}
        }
    });
    fleet.wait_for_server(1, "accounts").await;
    site
}

/// The owner looks only at the status, and commits whatever it is told.
#[tokio::test]
async fn a_streamed_response_commits_all_of_its_work_or_none() {
    let fleet = Fleet::start(&[]).await;
    let site = transfers(&fleet).await;
    let vetoed = ["fails", "panics", "too-long", "grpc-error"].map(|it| (it, Some(Reason::Vetoed)));
    let others = [("overloaded", Some(Reason::Overload)), ("finishes", None)];
    for (how, reason) in vetoed.into_iter().chain(others) {
        let txn = fleet.hosts[0].begin().await.unwrap();
        let request = Request::post(site.at(how)).body(Body::empty()).unwrap();
        let response = Carry::new(client(), txn.shared()).oneshot(request).await;
        assert_eq!(txn.commit().await.err().and_then(|it| it.reason()), reason, "{how}");
        for side in ["debit", "credit"] {
            assert_eq!(balance(&fleet, 1, side).await, u64::from(reason.is_none()), "{how}");
        }
        if reason.is_none() {
            assert_eq!(to_bytes(Body::new(response.unwrap()), 100).await.unwrap(), "done");
        }
    }
}

#[tokio::test]
async fn a_streamed_request_is_complete_before_it_gets_its_token() {
    let fleet = Fleet::start(&[]).await;
    let accounts = Site::accounts(&fleet, 1).await;
    let (mut txn, is_read) = (fleet.hosts[0].begin().await.unwrap(), Arc::new(Notify::new()));
    post(&client(), &mut txn, &accounts.at("acme"), "2").await.unwrap();

    let (mut caller, tell) = (txn.shared(), is_read.clone());
    let rest =
        async move { caller.call(1, "accounts", "acme").await.inspect(|_| tell.notify_one()) };
    let body = Body::from_stream(stream::iter([Ok("1".into())]).chain(stream::once(rest)));
    let watched = service_fn(move |request: Request<Body>| {
        let was_read = || futures::FutureExt::now_or_never(is_read.notified()).is_some();
        // The handshake is the first to go, and by then the token has been issued.
        if request.method() == "OPTIONS" {
            assert!(was_read(), "the request has its token, and is still being written");
        }
        client().request(request)
    });
    let request = Request::post(accounts.at("copy")).body(body).unwrap();
    Carry::new(watched, txn.shared()).oneshot(request).await.unwrap();
    txn.commit().await.unwrap();
    assert_eq!(balance(&fleet, 1, "copy").await, 12);
}

#[tokio::test]
async fn a_request_that_never_ends_is_not_sent() {
    let fleet = Fleet::start(&[]).await;
    let txn = fleet.hosts[0].with_timeout(Duration::from_secs(1)).begin().await.unwrap();
    let send = async |body| {
        let client = service_fn(async |_| Err::<Response<Body>, _>("it was sent"));
        Carry::new(client, txn.shared())
            .oneshot(Request::new(body))
            .await
            .map_err(failure)
            .err()
            .unwrap()
    };
    let endless = stream::repeat(Result::<_>::Ok(Bytes::from(vec![0; 1 << 20])));
    assert!(matches!(send(Body::from_stream(endless)).await, Error::Refused(_)));
    let silent = stream::pending::<Result<Bytes>>();
    assert_eq!(send(Body::from_stream(silent)).await.reason(), Some(Reason::Timeout));
}

#[tokio::test]
async fn the_send_of_carry_can_neither_call_nor_read() {
    async fn handle(mut txn: Access, _: Bytes) -> Result<Bytes> {
        let read = txn.shared().carry(|_| txn.get("a"), |_, _| false).await?;
        let called = txn.shared().carry(|_| txn.call(0, "nobody", ""), |_, _| false).await?;
        let refusals = [read.err(), called.err()];
        let count = refusals.iter().filter(|it| matches!(it, Some(Error::Refused(_)))).count();
        txn.get("a").await?;
        Ok(count.to_string().into())
    }

    let fleet = Fleet::start(&[]).await;
    tokio::spawn(store::serve(fleet.cluster.socket(0), "reader", Durability::Volatile, handle));
    fleet.wait_for_server(0, "reader").await;
    assert_eq!(fleet.call(0, "reader", "").await, "2");
}

/// Why a transaction aborts whose request gets this response, behind so many layers.
async fn reason_after(
    fleet: &Fleet,
    layers: usize,
    kind: &'static str,
    body: &'static [u8],
) -> Option<Reason> {
    let door = Door::new();
    let handle = async move |Extension(txn): Extension<Caller>| {
        joined(txn, async |_| Ok::<_, ()>(([("content-type", kind)], body))).await
    };
    let app = Router::new().fallback(handle);
    reason_through(fleet, &door, (0..layers).fold(app, |app, _| app.layer(JoinLayer::new(&door))))
        .await
}

async fn reason_through(fleet: &Fleet, door: &Door<Caller>, app: Router) -> Option<Reason> {
    let socket = fleet.cluster.socket(1);
    let request = async {
        crate::fleet::eventually(async || door.is_open()).await;
        let txn = fleet.hosts[0].begin().await.unwrap();
        _ = Carry::new(app, txn.shared()).oneshot(Request::new(Body::empty())).await;
        txn.commit().await.err()?.reason()
    };
    tokio::select! {
        reason = request => reason,
        ended = door.serve(socket) => panic!("{ended:?}"),
    }
}

#[tokio::test]
async fn a_grpc_web_stream_that_ends_with_an_error_is_vetoed() {
    let (fleet, vetoed) = (Fleet::start(&[]).await, Some(Reason::Vetoed));
    for (kind, body, reason) in [
        ("application/grpc-web+proto", &b"\0\0\0\0\x01a\x80\0\0\0\x0fgrpc-status:0\r\n"[..], None),
        ("application/grpc-web+proto", b"\0\0\0\0\x01a\x80\0\0\0\x0fgrpc-status:2\r\n", vetoed),
        ("application/grpc-web-text", b"AAAAAAA=gAAAAA9ncnBjLXN0YXR1czowDQo=", None),
        ("application/grpc-web-text", b"AAAAAAA=", vetoed),
    ] {
        assert_eq!(reason_after(&fleet, 1, kind, body).await, reason, "{}", body.escape_ascii());
    }
}

#[tokio::test]
async fn a_second_join_layer_does_not_run_its_handler_outside_the_transaction() {
    let fleet = Fleet::start(&[]).await;
    assert_eq!(reason_after(&fleet, 2, "text/plain", b"").await, Some(Reason::Vetoed));
}

#[tokio::test]
async fn a_request_that_breaks_off_is_a_failure_whatever_the_service_answers() {
    let (fleet, door) = (Fleet::start(&[]).await, Door::new());
    let handle = async |body: Body| {
        to_bytes(body, 100).await.unwrap_err();
        [("grpc-status", "2")]
    };
    let cut = |request: Request<Body>| {
        request.map(|_| Body::from_stream(stream::iter([Err::<Bytes, _>("reset")])))
    };
    let app = Router::new().fallback(handle).layer(JoinLayer::new(&door));
    let app = app.layer(tower::util::MapRequestLayer::new(cut));
    assert_eq!(reason_through(&fleet, &door, app).await, Some(Reason::Failure));
}
