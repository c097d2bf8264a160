//! What can become of one request.

use std::sync::{Arc, Mutex};

use amalgam::{
    Caller, Door, Error, RECEIPT_HEADER, Reason, Result, Style, TOKEN_HEADER, Vote,
    server::Visit,
    store::{Access, Durability},
};
use amalgam_lab::faults::Fault;
use amalgam_tower::{Carry, JoinLayer};
use axum::{
    body::Body,
    http::{Request, Response, StatusCode},
};
use tokio::sync::Barrier;
use tower::{BoxError, Layer, ServiceExt, service_fn};

use super::{
    Site, balance,
    web::{self, client, failure, post},
};
use crate::{
    fleet::{Fleet, eventually},
    probe::Probe,
};

/// Deposits a dollar with any token, past the middleware.
pub async fn send(url: &str, token: &str) -> Result<Response<Body>, BoxError> {
    let request = Request::post(url).header(TOKEN_HEADER, token).body(Body::from("1"))?;
    Ok(client().request(request).await?.map(Body::new))
}

/// Makes a request whose way to the server, after the handshake, is up to `proxy`, which is given the token.
pub async fn through<F>(
    txn: &Caller,
    proxy: impl Fn(String) -> F + Clone + Send + 'static,
) -> Result<StatusCode>
where
    F: Future<Output = Result<Response<Body>, BoxError>> + Send,
{
    let token =
        |request: Request<Body>| request.headers()[TOKEN_HEADER].to_str().unwrap().to_owned();
    let proxy = service_fn(move |request| proxy(token(request)));
    Ok(Carry::new(proxy, txn.shared())
        .unchecked()
        .oneshot(Request::new(Body::empty()))
        .await
        .map_err(failure)?
        .status())
}

pub fn bad_gateway() -> Result<Response<Body>, BoxError> {
    Ok(Response::builder().status(StatusCode::BAD_GATEWAY).body(Body::empty())?)
}

async fn stocked() -> Fleet {
    let fleet = Fleet::start(&["inventory"]).await;
    fleet.call(3, "inventory", "add tea 10").await;
    fleet.call(3, "inventory", "add rum 10").await;
    fleet
}

#[tokio::test]
async fn two_hops_and_an_ordinary_call_commit_together_or_not_at_all() {
    let fleet = stocked().await;
    // The shop is once on a host of its own, once beside the owner and once beside the accounts.
    let accounts = Site::accounts(&fleet, 2).await;
    for host in [1, 0, 2] {
        let shop = Site::shop(&fleet, host).await;
        for commits in [false, true] {
            let mut txn = fleet.hosts[0].begin().await.unwrap();
            post(&client(), &mut txn, &shop.at("sell/tea"), &accounts.at("acme")).await.unwrap();
            if commits { txn.commit().await.unwrap() } else { txn.abort() }
        }
    }
    fleet.bounce(Fault::KillManager, &[2]);
    assert_eq!(balance(&fleet, 2, "acme").await, 3);
    assert_eq!(fleet.call(3, "inventory", "count tea").await, "7");
    fleet.settle().await;
}

#[tokio::test]
async fn a_rejection_lets_the_transaction_go_on_and_a_broken_handler_aborts_it() {
    let fleet = stocked().await;
    let (shop, accounts) = (Site::shop(&fleet, 1).await, Site::accounts(&fleet, 2).await);
    for path in ["panic", "fail"] {
        let mut txn = fleet.hosts[0].begin().await.unwrap();
        let error = post(&client(), &mut txn, &shop.at(path), "").await.unwrap_err();
        assert_eq!(error.reason(), Some(Reason::Vetoed), "{error}");
        assert_eq!(txn.commit().await.unwrap_err().reason(), Some(Reason::Vetoed));
    }
    let mut txn = fleet.hosts[0].begin().await.unwrap();
    let rejected = post(&client(), &mut txn, &accounts.at("acme"), "a lot").await;
    assert_eq!(rejected, Err(Error::rejected("409 Conflict")));
    post(&client(), &mut txn, &shop.at("sell/tea"), &accounts.at("acme")).await.unwrap();
    txn.commit().await.unwrap();
    assert_eq!(fleet.call(3, "inventory", "count tea").await, "9");
    fleet.settle().await;
}

#[tokio::test]
async fn the_answer_to_a_panic_has_a_receipt_so_that_the_veto_is_not_taken_for_a_loss() {
    let fleet = stocked().await;
    let shop = Site::shop(&fleet, 1).await;
    let (mut txn, url) = (fleet.hosts[0].begin().await.unwrap(), shop.at("panic"));
    let (tell, told) = tokio::sync::oneshot::channel();
    // In a task of its own, since the abort would drop the request.
    let request = |token: String| {
        tokio::spawn(async move { _ = tell.send((send(&url, &token).await.unwrap(), token)) })
    };
    assert_eq!(txn.carry(request, |_, _| true).await.unwrap_err().reason(), Some(Reason::Vetoed));
    let (response, token) = told.await.unwrap();
    assert_eq!(response.headers()[RECEIPT_HEADER], token);
}

#[tokio::test]
async fn a_service_that_returns_an_error_vetoes_and_still_sends_a_receipt() {
    let (fleet, door) = (Fleet::start(&[]).await, Door::<Caller>::new());
    let (socket, behind) = (fleet.cluster.socket(1), door.clone());
    tokio::spawn(async move { behind.serve(socket).await });
    eventually(async || door.is_open()).await;
    let broken = service_fn(async |_| Err::<Response<Body>, _>("the till is jammed"));
    let service = JoinLayer::new(&door).layer(broken);

    let (tell, told) = tokio::sync::oneshot::channel();
    let request = |token: String| {
        let request = Request::builder().header(TOKEN_HEADER, &token).body(()).unwrap();
        tokio::spawn(async move { _ = tell.send((service.oneshot(request).await, token)) })
    };
    let mut txn = fleet.hosts[0].begin().await.unwrap();
    let error = txn.carry(request, |_, _| true).await.unwrap_err();
    assert_eq!(error, Error::veto("a handler failed: the till is jammed"));
    let (response, token) = told.await.unwrap();
    assert_eq!(response.unwrap().headers()[RECEIPT_HEADER], token);
}

#[tokio::test]
async fn a_lost_response_aborts_even_if_a_proxy_has_tried_again() {
    let fleet = Fleet::start(&[]).await;
    let (one, other) = (Site::accounts(&fleet, 1).await, Site::accounts(&fleet, 2).await);
    for retry in [None, Some(one.at("acme")), Some(other.at("acme"))] {
        let (txn, first) = (fleet.hosts[0].begin().await.unwrap(), one.at("acme"));
        let proxy = move |token: String| {
            let (first, retry) = (first.clone(), retry.clone());
            async move {
                assert_eq!(send(&first, &token).await?.headers()[RECEIPT_HEADER], token);
                let Some(retry) = retry else { return bad_gateway() };
                let response = send(&retry, &token).await?;
                assert_eq!(response.status(), StatusCode::FORBIDDEN);
                Ok(response)
            }
        };
        assert_eq!(through(&txn, proxy).await.unwrap_err().reason(), Some(Reason::Failure));
        assert_eq!(txn.commit().await.unwrap_err().reason(), Some(Reason::Failure));
    }
    assert_eq!([balance(&fleet, 1, "acme").await, balance(&fleet, 2, "acme").await], [0, 0]);
    fleet.settle().await;
}

#[tokio::test]
async fn a_request_that_was_given_up_can_be_tried_again_and_never_arrives() {
    let fleet = Fleet::start(&[]).await;
    let accounts = Site::accounts(&fleet, 1).await;
    let url = &accounts.at("acme");
    for commits in [false, true] {
        let (mut txn, held) =
            (fleet.hosts[0].begin().await.unwrap(), Arc::<Mutex<String>>::default());
        let holder = held.clone();
        let proxy = move |token| {
            *holder.lock().unwrap() = token;
            async { bad_gateway() }
        };
        assert_eq!(through(&txn, proxy).await, Ok(StatusCode::BAD_GATEWAY));
        let token = held.lock().unwrap().clone();
        assert_eq!(send(url, &token).await.unwrap().status(), StatusCode::FORBIDDEN);
        assert_eq!(post(&client(), &mut txn, url, "1").await.unwrap(), "1");
        if commits {
            txn.commit().await.unwrap()
        } else {
            txn.abort()
        }
        assert_eq!(send(url, &token).await.unwrap().status(), StatusCode::FORBIDDEN);
    }
    assert_eq!(balance(&fleet, 1, "acme").await, 1);
    fleet.settle().await;
}

#[tokio::test]
async fn an_abort_ends_a_request_that_hangs_and_its_token_with_it() {
    let fleet = Fleet::start(&[]).await;
    let accounts = Site::accounts(&fleet, 1).await;
    let hasty = fleet.hosts[0].with_timeout(std::time::Duration::from_millis(500));
    let (mut txn, mut token) = (hasty.begin().await.unwrap(), String::new());
    let hang = |given| {
        token = given;
        std::future::pending::<()>()
    };
    assert_eq!(txn.carry(hang, |_, _| true).await.unwrap_err().reason(), Some(Reason::Timeout));
    assert_eq!(send(&accounts.at("acme"), &token).await.unwrap().status(), StatusCode::FORBIDDEN);
    drop(txn);
    assert_eq!(balance(&fleet, 1, "acme").await, 0);
    fleet.settle().await;
}

#[tokio::test]
async fn a_forged_token_is_refused_and_does_not_spoil_the_true_one() {
    let fleet = Fleet::start(&[]).await;
    let accounts = Site::accounts(&fleet, 1).await;
    let (txn, url) = (fleet.hosts[0].begin().await.unwrap(), accounts.at("acme"));
    let id = txn.unproved_id();
    let proxy = move |token: String| {
        let url = url.clone();
        async move {
            let secret = token.rsplit('-').next().unwrap();
            let guesses = [
                format!("{id}-0-{:032}", 0),
                format!("{id}-2-{secret}"),
                format!("{id}-9-{secret}"),
                id.to_string(),
            ];
            for guess in guesses {
                assert_eq!(send(&url, &guess).await?.status(), StatusCode::FORBIDDEN, "{guess}");
            }
            send(&url, &token).await
        }
    };
    assert_eq!(through(&txn, proxy).await, Ok(StatusCode::OK));
    txn.commit().await.unwrap();
    assert_eq!(balance(&fleet, 1, "acme").await, 1);
}

#[tokio::test]
async fn the_detector_sees_through_two_hops() {
    let fleet = stocked().await;
    let (shop, accounts) = (Site::shop(&fleet, 1).await, Site::accounts(&fleet, 2).await);
    let barrier = Barrier::new(2);
    let cross = async |birth: usize, first, then, sku| {
        let mut txn = fleet.hosts[birth].begin().await?;
        post(&client(), &mut txn, &accounts.at(first), "1").await?;
        barrier.wait().await;
        post(&client(), &mut txn, &shop.at(sku), &accounts.at(then)).await?;
        txn.commit().await
    };
    let ends = tokio::join!(
        cross(0, "acme", "zenith", "sell/tea"),
        cross(3, "zenith", "acme", "sell/rum")
    );
    let ((Ok(()), Err(Error::Aborted(abort))) | (Err(Error::Aborted(abort)), Ok(()))) = ends else {
        panic!("{ends:?}")
    };
    assert_eq!((abort.reason(), abort.cycle.len()), (Reason::Deadlock, 2));
    assert_eq!([balance(&fleet, 2, "acme").await, balance(&fleet, 2, "zenith").await], [1, 1]);
    fleet.settle().await;
}

#[tokio::test]
async fn a_handler_joins_a_second_server_of_its_process_which_then_votes() {
    let fleet = Fleet::start(&[]).await;
    let (store, own) = (Door::<Access>::new(), Door::<Visit<Probe>>::new());
    let (probe, socket) = (Probe::voting(Vote::Volatile), fleet.cluster.socket(0));
    let recover = |_| std::future::ready(Ok(probe.clone()));
    let servers = async {
        tokio::try_join!(
            store.serve(&socket, "accounts", Durability::Recoverable, web::balance),
            own.serve(&socket, "own", Style::TwoPhase, recover),
        )
    };
    let test = async {
        eventually(async || store.is_open() && own.is_open()).await;
        let (mut txn, own) = (fleet.hosts[0].begin().await.unwrap(), own.clone());
        let work = |mut txn: Access| async move {
            txn.put("acme", 5_u64.to_le_bytes()).await?;
            own.join(&mut txn, |visit| async move { Ok((visit.id(), visit.server.vote)) }).await
        };
        assert_eq!(store.join(&mut txn, work).await, Ok((txn.id(), Vote::Volatile)));
        txn.commit().await.unwrap();
        probe.expect(&["vote", "committed"]).await;
        assert_eq!(balance(&fleet, 0, "acme").await, 5);
    };
    tokio::select! {
        ended = servers => panic!("{ended:?}"),
        () = test => {}
    }
}
