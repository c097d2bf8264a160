//! PostgreSQL behind axum and the middleware.

use std::time::Duration;

use amalgam::{Bytes, Caller, Error, Reason, Result, server::Visit};
use amalgam_postgres::{Door, Postgres, Sql, serve_with};
use amalgam_tower::{Carry, JoinLayer, cause, joined};
use axum::{
    Extension, Router,
    body::{Body, to_bytes},
    http::{Request, StatusCode},
    response::{IntoResponse, Response},
    routing::{self, MethodRouter},
};
use hyper_util::{client::legacy::Client, rt::TokioExecutor};
use tokio::{
    net::TcpListener,
    time::{sleep, timeout},
};
use tower::ServiceExt;

use crate::fleet::{Fleet, bump, eventually, get, obey, sql};

/// Serves the first bank's database as "web" on host 0 instead, and returns its door and its URL.
async fn serve(fleet: &mut Fleet) -> (Door, String) {
    serve_route(fleet, routing::post(handle)).await
}

async fn serve_route(fleet: &mut Fleet, route: MethodRouter) -> (Door, String) {
    fleet.stop_service(1).await;
    let door = Door::new();
    let (socket, database, behind) =
        (fleet.cluster.socket(0), fleet.take_over(0).await, door.clone());
    tokio::spawn(async move { serve_with(&behind, socket, "web", database, obey).await });
    let app = Router::new().route("/", route).layer(JoinLayer::new(&door));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap());
    tokio::spawn(async move { axum::serve(listener, app).await });
    eventually(async || door.is_open()).await;
    (door, url)
}

async fn handle(Extension(visit): Extension<Visit<Postgres>>, lines: Bytes) -> Response {
    match joined(visit, |visit| obey(Sql::from(visit), lines)).await {
        Ok(reply) => reply.into_response(),
        Err(error) => (StatusCode::CONFLICT, Extension(error)).into_response(),
    }
}

async fn post(txn: &Caller, url: &str, lines: &str) -> Result<Bytes> {
    let client = Carry::new(Client::builder(TokioExecutor::new()).build_http(), txn.shared());
    let request = Request::post(url).body(Body::from(lines.to_owned())).unwrap();
    let response = client.oneshot(request).await.map_err(|error| cause(&*error).unwrap())?;
    match response.status() {
        StatusCode::OK => Ok(to_bytes(Body::new(response.into_body()), 1024).await.unwrap()),
        status => Err(Error::rejected(status)),
    }
}

#[tokio::test]
async fn requests_share_one_connection_and_commit_or_abort_with_the_rest() {
    let mut fleet = Fleet::start(2).await;
    let (_, url) = serve(&mut fleet).await;
    for commits in [false, true] {
        let txn = fleet.hosts[3].begin().await.unwrap();
        assert!(matches!(post(&txn, &url, "reject").await, Err(Error::Rejected(_))));
        post(&txn, &url, &bump(0)).await.unwrap();
        assert_eq!(post(&txn, &url, &get(0)).await.unwrap(), "1");
        sql(&txn, 2, &bump(0)).await.unwrap();
        if commits { txn.commit().await.unwrap() } else { txn.abort() }
    }
    assert_eq!(post(&*fleet.begin().await, &url, &get(0)).await.unwrap(), "1");
    assert_eq!(fleet.read(2, 0).await, 1);
}

#[tokio::test]
async fn no_request_commits_in_part() {
    let mut fleet = Fleet::start(2).await;
    let (_, url) = serve(&mut fleet).await;
    for then in ["reject", "SELECT 1 / 0", "ignoring SELECT 1 / 0", "dropping SELECT pg_sleep(9)"] {
        let txn = fleet.hosts[3].begin().await.unwrap();
        _ = post(&txn, &url, &format!("{}\n{then}", bump(0))).await;
        assert_eq!(txn.commit().await.unwrap_err().reason(), Some(Reason::Vetoed), "{then}");
    }
    assert_eq!(post(&*fleet.begin().await, &url, &get(0)).await.unwrap(), "0");
}

#[tokio::test]
async fn a_cycle_through_a_request_is_a_deadlock() {
    let mut fleet = Fleet::start(2).await;
    let (_, url) = serve(&mut fleet).await;
    let older = fleet.hosts[3].begin().await.unwrap();
    let (younger, bump) = (fleet.hosts[3].begin().await.unwrap(), bump(0));
    post(&older, &url, &bump).await.unwrap();
    sql(&younger, 2, &bump).await.unwrap();
    let (spared, victim) = tokio::join!(sql(&older, 2, &bump), post(&younger, &url, &bump));
    assert_eq!(victim.unwrap_err().reason(), Some(Reason::Deadlock));
    spared.unwrap();
    older.commit().await.unwrap();
}

#[tokio::test]
async fn a_visit_that_outlives_its_transaction_runs_no_sql() {
    let mut fleet = Fleet::start(2).await;
    let (door, url) = serve(&mut fleet).await;
    let mut txn = fleet.begin().await;
    let kept = door.join(&mut txn, async |visit| Ok(visit)).await.unwrap();
    txn.commit().await.unwrap();
    Sql::from(kept).execute(&bump(0), &[]).await.unwrap_err();
    post(&*fleet.begin().await, &url, &bump(0)).await.unwrap();
}

/// What follows the head of a response is outside the transaction, so none of it may commit.
#[tokio::test]
async fn work_after_the_response_does_not_commit_in_part() {
    let mut fleet = Fleet::start(2).await;
    fleet.bypass(1).await.batch_execute("UPDATE cells SET n = 100 WHERE id = 0").await.unwrap();
    let transfer = async |Extension(visit): Extension<Visit<Postgres>>| {
        let mut txn = joined(visit, async |it| Ok::<_, Error>(Sql::from(it))).await.unwrap();
        tokio::spawn(async move {
            sleep(Duration::from_millis(100)).await;
            txn.execute("UPDATE cells SET n = n - 5 WHERE id = 0", &[]).await?;
            sleep(Duration::from_millis(1000)).await;
            txn.execute("UPDATE cells SET n = n + 5 WHERE id = 1", &[]).await
        });
    };
    let (_, url) = serve_route(&mut fleet, routing::post(transfer)).await;
    let txn = fleet.hosts[3].begin().await.unwrap();
    post(&txn, &url, "").await.unwrap();
    sleep(Duration::from_millis(600)).await;
    _ = txn.commit().await;
    sleep(Duration::from_millis(1000)).await;
    assert_eq!(fleet.peek(1, "SELECT sum(n)::text FROM cells").await, ["100"]);
}

/// It would wait, and perhaps make a victim, although its transaction waits for nobody.
#[tokio::test]
async fn a_statement_that_is_still_running_when_its_call_returns_aborts() {
    let mut fleet = Fleet::start(2).await;
    let (door, url) = serve(&mut fleet).await;
    let (holder, mut txn) = (fleet.begin().await, fleet.begin().await);
    post(&holder, &url, &bump(0)).await.unwrap();
    let watcher = fleet.bypass(1).await;
    let work = async move |visit| {
        tokio::spawn(obey(Sql::from(visit), bump(0).into()));
        let blocked = "SELECT FROM pg_locks WHERE NOT granted";
        while watcher.query(blocked, &[]).await.unwrap().is_empty() {}
        Ok(())
    };
    _ = door.join(&mut txn, work).await;
    fleet.wait_until_blocked(1, 0).await;
    assert_eq!(txn.commit().await.unwrap_err().reason(), Some(Reason::Vetoed));
}

/// It would hold locks for a transaction that has aborted, and make a false victim.
#[tokio::test]
async fn a_statement_that_waited_for_the_pool_does_not_run_after_its_abort() {
    let mut fleet = Fleet::start(2).await;
    let (door, _) = serve(&mut fleet).await;
    let (mut holder, mut sitter, mut quitter) =
        (fleet.begin_briefly().await, fleet.begin_briefly().await, fleet.begin_briefly().await);
    holder.call(0, "web", bump(9)).await.unwrap();
    sitter.call(0, "web", "SELECT 1").await.unwrap();
    // The handler awaits its task, so the statement is well within its call.
    let work = async |visit| {
        let all = "unlocked UPDATE cells SET n = n + 1";
        tokio::spawn(obey(Sql::from(visit), all.into())).await.unwrap()
    };
    timeout(Duration::from_millis(300), door.join(&mut quitter, work)).await.unwrap_err();
    quitter.abort();
    sleep(Duration::from_millis(300)).await;
    sitter.abort();
    sleep(Duration::from_secs(2)).await;
    let free = "SELECT id::text FROM cells FOR UPDATE SKIP LOCKED";
    assert_eq!(fleet.peek(1, free).await.len(), 9);
    // The holder is the only transaction that is left.
    assert_eq!(holder.call(0, "web", bump(0)).await.map(drop), Ok(()));
}

/// It would otherwise go on with locks that the detector does not see, or that PostgreSQL has freed.
#[tokio::test]
async fn a_request_that_drops_a_statement_aborts_at_once() {
    let mut fleet = Fleet::start(2).await;
    let (_, url) = serve(&mut fleet).await;
    let txn = fleet.begin().await;
    let lines = format!("{}\ndropping SELECT pg_sleep(1000)", bump(0));
    assert_eq!(post(&txn, &url, &lines).await.unwrap_err().reason(), Some(Reason::Vetoed));
    post(&*fleet.begin_briefly().await, &url, &bump(0)).await.unwrap();
}

/// The handler turns its error into a status, as the gRPC handler of `docs/transports.md` does.
#[tokio::test]
async fn a_full_queue_for_a_name_is_overload_whatever_the_handler_answers() {
    let mut fleet = Fleet::start(2).await;
    let lock = async |Extension(visit): Extension<Visit<Postgres>>| {
        let locked = joined(visit, async |visit| Sql::from(visit).lock("hot").await).await;
        locked.map_err(|_| (StatusCode::OK, [("grpc-status", "10")])).into_response()
    };
    let (_, url) = serve_route(&mut fleet, routing::post(lock)).await;
    let holder = fleet.begin().await;
    post(&holder, &url, "").await.unwrap();
    let host = fleet.hosts[3].with_yielding(true);
    let queue = async || post(&*host.begin().await?, &url, "").await;
    let refused = tokio::try_join!(queue(), queue(), queue(), queue()).unwrap_err();
    assert_eq!(refused.reason(), Some(Reason::Overload), "{refused}");
}

#[tokio::test]
async fn a_visit_is_one_call_however_often_it_is_turned_into_sql() {
    let mut fleet = Fleet::start(2).await;
    let (door, _) = serve(&mut fleet).await;
    let mut txn = fleet.begin().await;
    let mut owner = txn.shared();
    let work = async move |visit: Visit<Postgres>| {
        Sql::from(visit.shared()).query(&get(0), &[]).await?;
        owner.call(0, "web", bump(0)).await?;
        Sql::from(visit).execute("UPDATE cells SET n = 1 WHERE id = 0", &[]).await
    };
    let error = door.join(&mut txn, work).await.unwrap_err().to_string();
    assert!(error.contains("changed since it was read"), "{error}");
}

#[tokio::test]
async fn a_caller_may_write_what_its_nested_call_wrote_once_it_has_read_that_again() {
    let mut fleet = Fleet::start(2).await;
    let (door, _) = serve(&mut fleet).await;
    for (again, is_fresh) in [
        ("SELECT c.n AS total, id FROM cells c WHERE id = 0", true),
        ("SELECT id FROM cells WHERE id = 0", false),
        ("SELECT n FROM cells WHERE id = 0 AND n < 0", false),
    ] {
        let work = async move |visit: Visit<Postgres>| {
            let mut txn = Sql::from(visit);
            txn.query(&get(0), &[]).await?;
            txn.call(0, "web", format!("{}\n{}", get(0), bump(0))).await?;
            txn.query(again, &[]).await?;
            txn.execute("UPDATE cells SET n = 2 WHERE id = 0", &[]).await
        };
        assert_eq!(door.join(&mut *fleet.begin().await, work).await.is_ok(), is_fresh, "{again}");
    }
}
