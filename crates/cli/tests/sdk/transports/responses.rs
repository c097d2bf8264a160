//! Responses that break off after their head, or that are not the handler's.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use amalgam::{Bytes, Caller, DIGEST_HEADER, Error, RECEIPT_HEADER, Reason, TOKEN_HEADER};
use amalgam_tower::{Carry, cause};
use axum::{
    body::{Body, to_bytes},
    http::{Request, Response, StatusCode, header::CACHE_CONTROL},
};
use futures::stream;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy},
    net::{TcpListener, TcpStream},
    sync::Notify,
    time::sleep,
};
use tonic::transport::Channel;
use tower::{BoxError, ServiceExt, service_fn};

use super::{
    Site, balance,
    grpc::{serve_tills, till_client},
    http::{send, through},
    web::{client, failure, post},
};
use crate::fleet::Fleet;

/// Relays HTTP/2. Its first connection breaks after the head of the first response.
async fn break_after_a_head(listener: TcpListener, server: String) -> Result<(), BoxError> {
    for is_first in [true].into_iter().chain(std::iter::repeat(false)) {
        let (mut client, _) = listener.accept().await?;
        let mut server = TcpStream::connect(&server).await?;
        tokio::spawn(async move {
            let ((mut asks, mut hears), (mut says, mut takes)) = (client.split(), server.split());
            let answer = async {
                loop {
                    let mut frame = vec![0; 9];
                    says.read_exact(&mut frame).await?;
                    let length = u32::from_be_bytes([0, frame[0], frame[1], frame[2]]);
                    frame.resize(9 + length as usize, 0);
                    says.read_exact(&mut frame[9..]).await?;
                    let is_data = frame[3] == 0;
                    if is_first && is_data {
                        sleep(Duration::from_millis(100)).await;
                        return std::io::Result::Ok(());
                    }
                    hears.write_all(&frame).await?;
                }
            };
            tokio::select! {
                _ = copy(&mut asks, &mut takes) => {}
                _ = answer => {}
            }
        });
    }
    Ok(())
}

/// `Carry` says that an error without a `cause` means that no handler has run, so the client retries.
#[tokio::test]
async fn a_grpc_reply_that_is_lost_after_its_head_is_not_paid_twice() {
    let fleet = Fleet::start(&[]).await;
    let mut site = Site::new(&fleet, 1);
    site.run(serve_tills);
    fleet.wait_for_server(1, "accounts").await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(break_after_a_head(listener, site.url.replace("http://", "")));
    let channel = &Channel::from_shared(url).unwrap().connect_lazy();

    let pay_once = |txn: Caller| async move {
        for _ in 0..5 {
            match till_client(Carry::new(channel.clone(), &mut txn.shared()), 5).await {
                Ok(_) => return Ok(()),
                Err(status) => match cause(&status) {
                    Some(error) => return Err(error),
                    None => sleep(Duration::from_millis(50)).await,
                },
            }
        }
        Err(Error::rejected("the till does not answer"))
    };
    fleet.hosts[0].transact(pay_once).await.unwrap();
    assert_eq!(balance(&fleet, 1, "till").await, 5);
}

/// Deposits a dollar, and gets the handler's head with this type and body.
async fn deposit(
    txn: &Caller,
    url: String,
    kind: &'static str,
    body: fn() -> Body,
) -> Result<Body, BoxError> {
    let proxy = service_fn(move |request: Request<Body>| {
        let url = url.clone();
        async move {
            let mut response = send(&url, request.headers()[TOKEN_HEADER].to_str()?).await?;
            response.headers_mut().insert("content-type", kind.parse()?);
            Ok::<_, BoxError>(response.map(|_| body()))
        }
    });
    Ok(Body::new(
        Carry::new(proxy, txn.shared())
            .unchecked()
            .oneshot(Request::new(Body::empty()))
            .await?
            .into_body(),
    ))
}

#[tokio::test]
async fn a_body_that_is_lost_aborts_even_if_the_error_is_swallowed() {
    let fleet = Fleet::start(&[]).await;
    let accounts = Site::accounts(&fleet, 1).await;
    let broken = || Body::from_stream(stream::iter([Err::<Bytes, _>("reset")]));
    fn ending_with(code: i32) -> Body {
        let mut trailers = axum::http::HeaderMap::new();
        trailers.insert("grpc-status", code.into());
        let trailers = std::future::ready(Some(Ok(trailers)));
        Body::new(http_body_util::BodyExt::with_trailers(Body::empty(), trailers))
    }
    let cases: [(_, fn() -> Body, _, _); 6] = [
        ("text/plain", broken, true, Reason::Failure),
        ("application/grpc", Body::empty, true, Reason::Failure),
        ("application/grpc", || ending_with(13), true, Reason::Vetoed),
        ("application/grpc", || ending_with(13), false, Reason::Vetoed),
        ("application/grpc", || ending_with(0), false, Reason::Failure),
        ("text/plain", broken, false, Reason::Failure),
    ];
    for (kind, body, is_read, reason) in cases {
        let txn = fleet.hosts[0].begin().await.unwrap();
        let body = deposit(&txn, accounts.at("acme"), kind, body).await;
        if let Some(body) = body.ok().filter(|_| is_read) {
            _ = to_bytes(body, 1024).await;
        }
        assert_eq!(txn.commit().await.map_err(|error| error.reason()), Err(Some(reason)));
    }
    assert_eq!(balance(&fleet, 1, "acme").await, 0);
}

#[tokio::test]
async fn a_response_of_unknown_length_is_vetoed_past_the_callers_limit() {
    let fleet = Fleet::start(&[]).await;
    let accounts = Site::accounts(&fleet, 1).await;
    fn mebibytes(count: usize) -> Body {
        let pieces = vec![Bytes::from(vec![0; 1 << 20]); count];
        Body::from_stream(stream::iter(pieces.into_iter().map(Ok::<_, BoxError>)))
    }
    let cases: [(fn() -> Body, _); 2] =
        [(|| mebibytes(17), Err(Some(Reason::Vetoed))), (|| mebibytes(16), Ok(()))];
    for (body, outcome) in cases {
        let txn = fleet.hosts[0].begin().await.unwrap();
        let received = deposit(&txn, accounts.at("acme"), "text/plain", body).await;
        assert_eq!(received.map(drop).map_err(|it| failure(it).reason()), outcome);
        assert_eq!(txn.commit().await.map_err(|it| it.reason()), outcome);
    }
    assert_eq!(balance(&fleet, 1, "acme").await, 1);
}

/// Gives a deposit up after the head of its response.
async fn give_up_a_deposit(txn: &Caller, url: String) {
    static HAS_HEAD: Notify = Notify::const_new();
    let stalled = || {
        HAS_HEAD.notify_one();
        Body::from_stream(stream::pending::<Result<Bytes, BoxError>>())
    };
    let read = async { to_bytes(deposit(txn, url, "text/plain", stalled).await.unwrap(), 9).await };
    let wait = async {
        HAS_HEAD.notified().await;
        sleep(Duration::from_millis(100)).await;
    };
    tokio::select! {
        () = wait => {}
        _ = read => panic!("the body never ends"),
    }
}

#[tokio::test]
async fn a_body_that_is_given_up_aborts_and_does_not_hide_the_works_own_error() {
    let fleet = Fleet::start(&[]).await;
    let accounts = &Site::accounts(&fleet, 1).await;
    for (result, reason) in [(&Ok(()), Some(Reason::Failure)), (&Err(Error::rejected("no")), None)]
    {
        let work = |txn| async move {
            give_up_a_deposit(&txn, accounts.at("acme")).await;
            result.clone()
        };
        let ended = fleet.hosts[0].with_patience(Duration::ZERO).transact(work).await;
        assert_eq!(ended.unwrap_err().reason(), reason);
    }
    assert_eq!(balance(&fleet, 1, "acme").await, 0);
}

/// As by a timeout, whose client would take it that no handler has run, and try again.
#[tokio::test]
async fn a_request_that_is_given_up_just_after_its_response_came_aborts() {
    let fleet = Fleet::start(&[]).await;
    let accounts = Site::accounts(&fleet, 1).await;
    let (mut txn, has_come) = (fleet.hosts[0].begin().await.unwrap(), &Notify::new());
    let send = async |token: String| {
        let request = Request::post(accounts.at("acme")).header(TOKEN_HEADER, token);
        client().request(request.body(Body::from("1")).unwrap()).await.unwrap()
    };
    let has_receipt = |response: &Response<_>, token: &str| {
        assert!(response.status().is_success());
        has_come.notify_one();
        response.headers()[RECEIPT_HEADER] == token
    };
    tokio::select! {
        biased;
        () = has_come.notified() => {}
        _ = txn.carry(send, has_receipt) => panic!("the daemon cannot have answered yet"),
    }
    assert_eq!(txn.commit().await.map_err(|error| error.reason()), Err(Some(Reason::Failure)));
    assert_eq!(balance(&fleet, 1, "acme").await, 0);
}

/// A cache that heeds no header answers with the first response that it saw.
#[tokio::test]
async fn a_response_with_the_receipt_for_another_request_aborts() {
    let fleet = Fleet::start(&[]).await;
    let accounts = Site::accounts(&fleet, 1).await;
    let (url, kept) = (&accounts.at("acme"), Arc::<Mutex<Option<Response<Bytes>>>>::default());
    let cache = service_fn(move |request: Request<Body>| {
        let kept = kept.clone();
        async move {
            if kept.lock().unwrap().is_none() {
                let (head, body) = client().request(request).await?.into_parts();
                let body = to_bytes(Body::new(body), 1024).await?;
                *kept.lock().unwrap() = Some(Response::from_parts(head, body));
            }
            Ok::<_, BoxError>(kept.lock().unwrap().clone().unwrap().map(Body::from))
        }
    });
    // A deposit of nothing reads the balance.
    let read = async |txn: &Caller| {
        let request = Request::post(url).body(Body::from("0")).unwrap();
        Carry::new(cache.clone(), txn.shared()).unchecked().oneshot(request).await.map_err(failure)
    };
    let txn = fleet.hosts[0].begin().await.unwrap();
    let first = read(&txn).await.unwrap();
    txn.commit().await.unwrap();
    let deposit = |mut txn| async move { post(&client(), &mut txn, url, "5").await };
    assert_eq!(fleet.hosts[0].transact(deposit).await.unwrap(), "5");

    let txn = fleet.hosts[0].begin().await.unwrap();
    assert_eq!(read(&txn).await.err().and_then(|error| error.reason()), Some(Reason::Vetoed));
    assert_eq!(txn.commit().await.unwrap_err().reason(), Some(Reason::Vetoed));
    assert_eq!(first.headers()[CACHE_CONTROL], "no-store");
}

/// To its issuer, a bearer that is rolled back looks like this: the response is from one run of the
/// handler, and the work in the transaction from another.
#[tokio::test]
async fn a_response_from_another_run_of_the_handler_aborts() {
    let fleet = Fleet::start(&[]).await;
    let accounts = Site::accounts(&fleet, 1).await;
    let run = |amount: &'static str, token: String| {
        let request = Request::post(accounts.at("acme")).header(TOKEN_HEADER, token);
        client().request(request.body(Body::from(amount)).unwrap())
    };
    let (failure, veto) = (Err(Some(Reason::Failure)), Err(Some(Reason::Vetoed)));
    for (first, second, keeps_digest, outcome) in [
        ("1", "2", true, failure),
        ("1", "no number", true, failure),
        ("no number", "1", true, failure),
        ("no number", "", true, failure),
        ("1", "1", false, veto),
        ("no number", "no number", true, Ok(())),
        ("1", "1", true, Ok(())),
    ] {
        let mut forgotten = fleet.hosts[0].begin().await.unwrap();
        let response = forgotten.carry(|token| run(first, token), |_, _| true).await;
        forgotten.abort();
        let (mut head, body) = response.unwrap().unwrap().into_parts();
        let body = to_bytes(Body::new(body), 1024).await.unwrap();
        if !keeps_digest {
            head.headers.remove(DIGEST_HEADER);
        }

        let url = accounts.at("acme");
        let swap = move |token: String| {
            let request = Request::post(&url).header(TOKEN_HEADER, &token);
            let mut response = Response::from_parts(head.clone(), Body::from(body.clone()));
            async move {
                client().request(request.body(Body::from(second))?).await?;
                response.headers_mut().insert(RECEIPT_HEADER, token.try_into()?);
                Ok(response)
            }
        };
        let txn = fleet.hosts[0].begin().await.unwrap();
        let shown = through(&txn, swap).await;
        assert_eq!(shown.map(drop).map_err(|it| it.reason()), outcome, "{first}, then {second}");
        assert_eq!(txn.commit().await.map_err(|it| it.reason()), outcome);
    }
    assert_eq!(balance(&fleet, 1, "acme").await, 1);
}

#[tokio::test]
async fn only_an_error_is_passed_on_without_the_receipt() {
    let fleet = Fleet::start(&[]).await;
    let cases = [(200, false), (304, false), (404, false), (409, true), (403, false), (502, false)];
    for (status, has_receipt) in cases {
        let proxy = move |_| async move {
            let mut response = Response::builder().status(status);
            if has_receipt {
                response = response.header(RECEIPT_HEADER, "of an earlier request");
            }
            Ok(response.body(Body::empty())?)
        };
        let (txn, goes_on) = (fleet.hosts[0].begin().await.unwrap(), matches!(status, 403 | 502));
        let passed_on = through(&txn, proxy).await.ok();
        assert_eq!(passed_on, StatusCode::from_u16(status).ok().filter(|_| goes_on));
        assert_eq!(txn.commit().await.is_ok(), goes_on);
    }
}

#[tokio::test]
async fn an_error_after_a_request_that_wrote_aborts_and_one_after_a_rejected_request_does_not() {
    let fleet = Fleet::start(&["inventory"]).await;
    let accounts = Site::accounts(&fleet, 2).await;
    let url = accounts.at("acme");
    let gateway = move |mut txn: amalgam::store::Access, amount: Bytes| {
        let url = url.clone();
        async move {
            _ = post(&client(), &mut txn, &url, str::from_utf8(&amount).unwrap()).await;
            Err(Error::rejected("on second thoughts"))
        }
    };
    let volatile = amalgam::store::Durability::Volatile;
    tokio::spawn(amalgam::store::serve(fleet.cluster.socket(1), "gateway", volatile, gateway));
    fleet.wait_for_server(1, "gateway").await;
    for (amount, reason) in [("a lot", None), ("5", Some(Reason::Vetoed))] {
        let mut txn = fleet.hosts[0].begin().await.unwrap();
        assert_eq!(txn.call(1, "gateway", amount).await.unwrap_err().reason(), reason);
        assert_eq!(txn.commit().await.is_ok(), reason.is_none());
    }
}
