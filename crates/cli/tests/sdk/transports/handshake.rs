//! No work goes to a callee before it has shown that it joins.

use std::sync::{Arc, Mutex};

use amalgam::{RECEIPT_HEADER, Reason};
use amalgam_tower::{Carry, cause};
use axum::{
    body::{Body, to_bytes},
    http::{Request, Response},
};
use tower::{BoxError, ServiceExt, service_fn};

use crate::fleet::Fleet;

/// Orders from a service that gives every request this answer. Returns what the service was sent, and
/// whether the transaction may go on.
async fn order(
    fleet: &Fleet,
    kind: &str,
    status: u16,
    header: (&'static str, &'static str),
) -> (Vec<String>, bool) {
    let seen = Arc::<Mutex<Vec<String>>>::default();
    let log = seen.clone();
    let service = service_fn(move |request: Request<Body>| {
        let log = log.clone();
        async move {
            let (head, body) = request.into_parts();
            assert_eq!(head.headers["authorization"], "secret");
            assert!(!head.headers.contains_key("content-length"));
            let body = to_bytes(body, 100).await?;
            log.lock().unwrap().push(format!("{} {} {}", head.method, head.uri, body.len()));
            let response = Response::builder().status(status).header(header.0, header.1);
            Ok::<_, BoxError>(response.body(Body::empty())?)
        }
    });
    let request = Request::post("http://shop.invalid/freight.Shop/Order?n=1")
        .header("content-type", kind)
        .header("content-length", 3)
        .header("authorization", "secret");
    let txn = fleet.hosts[0].begin().await.unwrap();
    let sent = Carry::new(service, txn.shared()).oneshot(request.body("tea".into()).unwrap()).await;
    let goes_on = txn.commit().await.is_ok();
    match sent {
        Ok(response) => assert!(goes_on && response.status() == status),
        Err(error) => {
            assert_eq!(cause(&*error).and_then(|it| it.reason()), Some(Reason::Vetoed));
            assert!(!goes_on && error.to_string().contains("handshake"), "{error}");
        }
    }
    (seen.lock().unwrap().clone(), goes_on)
}

#[tokio::test]
async fn an_http_service_without_the_middleware_is_sent_no_work() {
    let fleet = Fleet::start(&[]).await;
    let hello = ["", "?n=1"].map(|query| {
        format!("OPTIONS http://shop.invalid/freight.Shop/Order/.amalgam-hello{query} 0")
    });
    for status in [200, 204, 307, 401, 403, 404, 405, 429, 500, 501, 502, 503] {
        let goes_on = matches!(status, 401 | 429 | 502 | 503);
        // The query is sent only if it may hold a login that is wanted.
        let seen = hello[..if matches!(status, 401 | 403) { 2 } else { 1 }].to_vec();
        assert_eq!(order(&fleet, "text/plain", status, ("a", "b")).await, (seen, goes_on));
    }
    let cached = (RECEIPT_HEADER, "hello-0000000000000000");
    assert_eq!(order(&fleet, "text/plain", 204, cached).await, (hello[..1].to_vec(), false));
}

#[tokio::test]
async fn a_grpc_service_without_the_middleware_is_sent_no_work() {
    let fleet = Fleet::start(&[]).await;
    let hello = vec!["POST http://shop.invalid/freight.Shop/AmalgamHello 5".to_owned()];
    for (code, goes_on) in [("0", false), ("12", false), ("13", false), ("14", true), ("16", true)]
    {
        let ordered = order(&fleet, "application/grpc", 200, ("grpc-status", code)).await;
        assert_eq!(ordered, (hello.clone(), goes_on));
    }
}
