//! Work that has left something undone or half done does not commit.

use std::time::Duration;

use amalgam::{
    Bytes, Caller, Error, Reason, Result, Style, TxnId, Vote,
    server::{Log, Server, Start, serve},
};
use futures::FutureExt;
use tokio::task::JoinHandle;

use crate::fleet::{Fleet, amalgam};

/// Logs each request that does not begin with "only", and rejects each that ends with "reject".
struct Books<const SAYS_IT_MAY_REJECT: bool> {
    log: Log,
    recovered: Vec<Bytes>,
}

impl<const SAYS_IT_MAY_REJECT: bool> Server for Books<SAYS_IT_MAY_REJECT> {
    async fn handle(&self, txn: Caller, request: Bytes) -> Result<Bytes> {
        if !request.starts_with(b"only") {
            self.log.write(Some(txn.id()), request.clone())?;
        }
        match request.ends_with(b"reject") {
            true => Err(Error::rejected("no")),
            false => Ok(self.recovered.concat().into()),
        }
    }

    async fn may_reject(&self, txn: TxnId) -> bool {
        SAYS_IT_MAY_REJECT || Silent.may_reject(txn).await
    }

    async fn vote(&self, _: Caller) -> Vote {
        Vote::Recoverable
    }
}

/// Has all the defaults.
struct Silent;

impl Server for Silent {
    async fn handle(&self, _: Caller, request: Bytes) -> Result<Bytes> {
        Ok(request)
    }
}

async fn open_books<const SAYS_IT_MAY_REJECT: bool>(fleet: &Fleet, host: u32) -> JoinHandle<()> {
    let recover = async |Start { log, .. }| {
        let (mut records, mut recovered) = (log.scan(log.tail()), Vec::new());
        while let Some(record) = records.next().await? {
            recovered.push(record.data);
        }
        Ok(Books::<SAYS_IT_MAY_REJECT> { log, recovered })
    };
    let serving = serve(fleet.cluster.socket(host), "books", Style::TwoPhase, recover);
    let serving = tokio::spawn(serving.map(drop));
    fleet.wait_for_server(host, "books").await;
    serving
}

#[tokio::test]
async fn a_rejection_is_a_veto_unless_the_server_allows_it_and_has_logged_nothing() {
    let fleet = Fleet::start(&[]).await;
    open_books::<true>(&fleet, 1).await;
    open_books::<false>(&fleet, 2).await;
    let vetoed = Some(Reason::Vetoed);
    for (host, request, reason) in
        [(1, "only reject", None), (1, "log and reject", vetoed), (2, "only reject", vetoed)]
    {
        let mut txn = fleet.hosts[0].begin().await.unwrap();
        txn.call(host, "books", "an earlier call").await.unwrap();
        assert_eq!(txn.call(host, "books", request).await.unwrap_err().reason(), reason);
        assert_eq!(txn.commit().await.is_ok(), reason.is_none());
    }
}

#[tokio::test]
async fn recovery_is_shown_no_aborted_record() {
    let fleet = Fleet::start(&[]).await;
    let serving = open_books::<false>(&fleet, 1).await;
    fleet.hosts[0].begin().await.unwrap().call(1, "books", "aborted").await.unwrap();
    fleet.call(1, "books", "committed").await;
    fleet.settle().await;
    serving.abort();
    fleet.wait_for(1, |status| status.servers.is_empty()).await;
    open_books::<false>(&fleet, 1).await;
    assert_eq!(fleet.call(1, "books", "only read").await, "committed");
}

#[tokio::test]
async fn a_rejection_that_nobody_has_waited_for_vetoes_the_commit() {
    let fleet = Fleet::start(&["inventory"]).await;
    let mut txn = fleet.hosts[0].begin().await.unwrap();
    assert!(txn.call(1, "inventory", "take tea 1").now_or_never().is_none());
    txn.call(2, "inventory", "add tea 1").await.unwrap();
    assert_eq!(txn.commit().await.unwrap_err().reason(), Some(Reason::Vetoed));
    assert_eq!(fleet.call(2, "inventory", "count tea").await, "0");
}

#[tokio::test]
async fn an_operators_abort_is_still_a_veto_after_the_deadline() {
    let fleet = Fleet::start(&[]).await;
    let timeout = Duration::from_secs(600);
    let txn = fleet.hosts[0].with_timeout(timeout).begin().await.unwrap();
    let mut abort = amalgam(&["abort", &txn.unproved_id().to_string(), "--socket"]);
    assert!(abort.arg(fleet.cluster.socket(0)).output().await.unwrap().status.success());
    tokio::time::pause();
    tokio::time::advance(2 * timeout).await;
    tokio::time::resume();
    assert_eq!(txn.commit().await.unwrap_err().reason(), Some(Reason::Vetoed));
}

#[tokio::test]
async fn the_abort_from_a_door_that_is_not_open_stands() {
    let fleet = Fleet::start(&[]).await;
    let mut txn = fleet.hosts[0].begin().await.unwrap();
    let abort = amalgam::Door::<Caller>::new().join(&mut txn, async |_| Ok(())).await.unwrap_err();
    assert_eq!(txn.commit().await, Err(abort));
}
