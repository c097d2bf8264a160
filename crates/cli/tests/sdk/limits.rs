//! What meets a limit of its host is refused or aborted, and everything works again afterwards.

use std::{
    future::{pending, ready},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use amalgam::{
    Bytes, Caller, Door, Error, Reason, Result,
    store::{self, Access, Durability},
};
use amalgam_lab::faults::Fault;
use amalgam_tower::{Carry, JoinLayer, joined};
use axum::http::{Request, Response, StatusCode};
use tokio::sync::Notify;
use tower::{BoxError, Layer, ServiceExt, service_fn};

use crate::fleet::{Fleet, amalgam, eventually, obey, restart_store};

pub async fn set_limits(fleet: &Fleet, limits: &str) {
    let directory = fleet.cluster.layout().host(1);
    let config = directory.join("amalgam.toml");
    let text = std::fs::read_to_string(&config).unwrap();
    let rest = text.split("\n[limits] # set").next().unwrap().replace("[limits]", "");
    std::fs::write(&config, format!("{rest}\n[limits] # set\n{limits}\n")).unwrap();
    let reloaded = amalgam(&["reload", "--dir", directory.to_str().unwrap()]).output().await;
    assert!(reloaded.as_ref().unwrap().status.success(), "{reloaded:?}");
}

#[tokio::test]
async fn an_owner_can_commit_after_its_token_was_refused() {
    let fleet = Fleet::start(&[]).await;
    // A token counts twice while it is being issued.
    set_limits(&fleet, "connection.requests = 1").await;
    let mut txn = fleet.hosts[1].begin().await.unwrap();
    let carried = txn.carry(|_| ready(()), |_, _| false).await;
    assert!(matches!(carried, Err(Error::Refused(_))), "{carried:?}");
    assert_eq!(txn.commit().await, Ok(()));
}

/// A call to it sends a notice, and uses up one request of its caller for good.
async fn add_hung_store(fleet: &Fleet) -> Arc<Notify> {
    let arrived = Arc::new(Notify::new());
    let notice = arrived.clone();
    let hang = move |_: Access, _| {
        notice.notify_one();
        pending()
    };
    tokio::spawn(store::serve(fleet.cluster.socket(0), "hung", Durability::Volatile, hang));
    fleet.wait_for_server(0, "hung").await;
    arrived
}

#[tokio::test]
async fn a_rejection_that_cannot_be_confirmed_is_not_passed_on() {
    let fleet = Fleet::start(&[]).await;
    let arrived = add_hung_store(&fleet).await;
    set_limits(&fleet, "connection.requests = 1").await;
    let host = fleet.hosts[1].with_patience(Duration::ZERO);
    let mut other = host.with_timeout(Duration::from_secs(3600)).begin().await.unwrap();
    tokio::spawn(async move { other.call(0, "hung", "").await });
    arrived.notified().await;
    let ended = host.transact(|_| ready(Err::<(), _>(Error::rejected("it may be stale")))).await;
    assert_eq!(ended.unwrap_err().reason(), Some(Reason::Overload));
}

#[tokio::test]
async fn a_handler_whose_token_finds_no_room_is_aborted_as_overload_and_answers() {
    static ANSWERED: AtomicUsize = AtomicUsize::new(0);
    async fn gateway(mut txn: Access, _: Bytes) -> Result<Bytes> {
        let carried = txn.carry(|_| ready(()), |_, _| false).await;
        ANSWERED.fetch_add(carried.is_ok().into(), Relaxed);
        carried.map(|()| Bytes::new())
    }

    let fleet = Fleet::start(&[]).await;
    tokio::spawn(store::serve(fleet.cluster.socket(1), "gateway", Durability::Volatile, gateway));
    fleet.wait_for_server(1, "gateway").await;
    set_limits(&fleet, "connection.requests = 1").await;
    let mut txn = fleet.hosts[0].begin().await.unwrap();
    assert_eq!(txn.call(1, "gateway", "").await.unwrap_err().reason(), Some(Reason::Overload));
    // Nothing of the refused token is left on the server's account.
    set_limits(&fleet, "connection.requests = 2").await;
    fleet.call(1, "gateway", "").await;
    assert_eq!(ANSWERED.load(Relaxed), 1);
}

#[tokio::test]
async fn a_good_token_that_finds_no_room_gets_503_and_not_403() {
    let (fleet, door) = (Fleet::start(&[]).await, Door::<Caller>::new());
    let (socket, behind) = (fleet.cluster.socket(1), door.clone());
    tokio::spawn(async move { behind.serve(socket).await });
    eventually(async || door.is_open()).await;
    let service = service_fn(async |request: Request<String>| {
        let txn = request.extensions().get::<Caller>().unwrap().clone();
        joined(txn, async |mut txn| {
            if request.body() == "hang" {
                txn.call(0, "hung", "").await?;
            }
            Ok::<_, BoxError>(Response::new(String::new()))
        })
        .await
    });
    let service = JoinLayer::new(&door).layer(service);
    let arrived = add_hung_store(&fleet).await;
    let other = fleet.hosts[0].with_timeout(Duration::from_secs(3600)).begin().await.unwrap();
    tokio::spawn(
        Carry::new(service.clone(), other.shared()).oneshot(Request::new("hang".to_owned())),
    );
    arrived.notified().await;
    set_limits(&fleet, "connection.requests = 1").await;
    let txn = fleet.hosts[0].begin().await.unwrap();
    let response =
        Carry::new(service, txn.shared()).oneshot(Request::new(String::new())).await.unwrap();
    assert_eq!(response.status(), StatusCode::SERVICE_UNAVAILABLE);
}

async fn try_once(fleet: &Fleet, service: &str, request: String) -> Result<Bytes> {
    let mut txn = fleet.hosts[0].begin().await?;
    let reply = txn.call(1, service, request).await?;
    txn.commit().await.map(|()| reply)
}

/// The store holds 1 MB, and its limit is eight times that.
#[tokio::test]
async fn an_idle_transaction_cannot_hold_a_store_at_its_log_limit() {
    let fleet = Fleet::start(&[]).await;
    set_limits(&fleet, "log_mib = 8").await;
    let serve = || store::serve(fleet.cluster.socket(1), "disk", Durability::Recoverable, obey);
    let serving = tokio::spawn(serve());
    fleet.wait_for_server(1, "disk").await;
    let mut idle = fleet.hosts[2].with_timeout(Duration::from_secs(3600)).begin().await.unwrap();
    idle.call(1, "disk", "put other 1").await.unwrap();
    let value = |round: usize| round.to_string().repeat(50_000);
    for (round, key) in (10..25).flat_map(|round| (0..10).map(move |key| (round, key))) {
        fleet.call(1, "disk", &format!("put {key} {}", value(round))).await;
    }
    assert_eq!(idle.commit().await.unwrap_err().reason(), Some(Reason::Overload));
    assert_eq!(fleet.counter(1, "sessions_expelled").await, 0);
    fleet.bounce(Fault::KillManager, &[1]);
    restart_store(serving, serve()).await;
    assert_eq!(fleet.call(1, "disk", "get 9").await, value(24));
    assert_eq!(fleet.call(1, "disk", "get other").await, "");
}

fn append(file: usize) -> String {
    format!("append {file} {}", "7".repeat(200_000))
}

#[tokio::test]
async fn a_store_that_is_full_refuses_more_and_can_still_be_read_and_emptied() {
    let fleet = Fleet::start(&["files"]).await;
    set_limits(&fleet, "log_mib = 8").await;
    let mut files = 0;
    for _ in 0..60 {
        match try_once(&fleet, "files", append(files)).await {
            Ok(_) => files += 1,
            Err(error) => assert_eq!(error.reason(), Some(Reason::Overload), "{error}"),
        }
    }
    assert!((10..20).contains(&files), "{files} files fitted");
    assert_eq!(fleet.call(1, "files", "pieces 0").await, "1");
    for file in 0..5 {
        fleet.call(1, "files", &format!("remove {file}")).await;
    }
    fleet.call(1, "files", &append(files)).await;
    assert_eq!(fleet.counter(1, "sessions_expelled").await, 0);
}

#[tokio::test]
async fn a_store_whose_checkpoint_cannot_fit_is_read_until_its_limit_is_raised() {
    lower_the_limit_of_5_mb_to("log_mib = 8").await;
}

#[tokio::test]
async fn a_store_that_is_beyond_its_new_limit_is_not_closed_at_each_write() {
    lower_the_limit_of_5_mb_to("log_mib = 2").await;
}

async fn lower_the_limit_of_5_mb_to(limit: &str) {
    let fleet = Fleet::start(&[]).await;
    let serve = || store::serve(fleet.cluster.socket(1), "disk", Durability::Recoverable, obey);
    let serving = tokio::spawn(serve());
    fleet.wait_for_server(1, "disk").await;
    let put = |key: usize| format!("put {key} {}", "7".repeat(200_000));
    for key in 0..25 {
        fleet.call(1, "disk", &put(key)).await;
    }
    set_limits(&fleet, limit).await;
    fleet.bounce(Fault::KillManager, &[1]);
    let serving = restart_store(serving, serve()).await;
    for _ in 0..20 {
        assert_eq!(fleet.call(1, "disk", "get 24").await.len(), 200_000);
        assert!(try_once(&fleet, "disk", put(0)).await.unwrap_err().is_transient());
    }
    assert!(fleet.counter(1, "sessions_expelled").await <= 1 && !serving.is_finished());
    set_limits(&fleet, "log_mib = 64").await;
    fleet.call(1, "disk", &put(0)).await;
}
