//! Transactions that enter and leave the gateway by the client's own transport.

use amalgam::{
    Door, Reason,
    store::{Access, Durability},
};
use serde_json::json;

use crate::{
    client::{Gateway, cells, start, summary},
    fleet::{Fleet, LIMIT, eventually, obey},
    slow_socket::slow_way_to,
};

#[tokio::test]
async fn issued_token_commits_only_if_its_own_response_was_received() {
    let (fleet, gateway) = start(&[]).await;
    let (door, socket) = (Door::<Access>::new(), fleet.cluster.socket(2));
    let serving = door.clone();
    tokio::spawn(async move { serving.serve(socket, "far", Durability::Recoverable, obey).await });
    eventually(async || door.is_open()).await;
    for (key, received, is_own, expected, value) in [
        ("a", true, true, "200", "1"),
        ("b", false, true, "409 aborted failure", ""),
        ("c", true, false, "409 aborted failure", ""),
    ] {
        let txn = gateway.begin(json!({})).await;
        let token = &txn.ok("issue-token", json!({})).await["token"];
        let work = move |mut it: Access| async move {
            it.put(key, "1").await.map(|()| it.digest_response(key))
        };
        let digest = door.enter(token.as_str().unwrap(), work).await.unwrap();
        let digest = if is_own { &digest } else { "another" };
        let recall = json!({"token": token, "received": received, "digest": digest});
        assert_eq!(summary(&txn.post("recall-token", recall).await), expected);
        assert_eq!(summary(&txn.post("commit", json!({})).await), expected);
        assert_eq!(fleet.call(2, "far", &format!("get {key}")).await, value);
    }
}

#[tokio::test]
async fn recalled_token_vetoes_a_success_for_a_rejected_call() {
    let (fleet, gateway) = start(&[]).await;
    let (door, socket) = (Door::<Access>::new(), fleet.cluster.socket(2));
    let serving = door.clone();
    tokio::spawn(async move { serving.serve(socket, "far", Durability::Recoverable, obey).await });
    eventually(async || door.is_open()).await;
    let vetoed = "409 aborted vetoed";
    for (status, expected) in [(Some(409), "200"), (Some(200), vetoed), (None, vetoed)] {
        let txn = gateway.begin(json!({})).await;
        let token = &txn.ok("issue-token", json!({})).await["token"];
        let work = async |_| Err::<(), _>(amalgam::Error::rejected("too few"));
        door.enter(token.as_str().unwrap(), work).await.unwrap_err();
        let recall = json!({"token": token, "received": true, "status": status});
        assert_eq!(summary(&txn.post("recall-token", recall).await), expected);
        assert_eq!(summary(&txn.post("commit", json!({})).await), expected);
    }
}

#[tokio::test]
async fn commit_recalls_an_unused_token() {
    let (_fleet, gateway) = start(&[]).await;
    let txn = gateway.begin(json!({})).await;
    let token = txn.ok("issue-token", json!({})).await;
    txn.commit().await;
    assert_eq!(summary(&gateway.post("/v1/join", token).await), "400 refused");
}

#[tokio::test]
async fn client_joins_the_transaction_of_a_rust_owner_once() {
    let (fleet, gateway) = start(&[]).await;
    for (answer, reason, value) in [
        (json!({"reject": "too late"}), Some(Reason::Vetoed), ""),
        (json!({"abort": {"reason": "conflict", "message": ""}}), Some(Reason::Conflict), ""),
        (json!({"reply": "done"}), None, "1"),
    ] {
        let mut txn = fleet.hosts[2].begin().await.unwrap();
        let send = async |token: String| {
            let joined = gateway.handle(&gateway.ok("/v1/join", json!({"token": token})).await);
            assert_eq!(
                summary(&gateway.post("/v1/join", json!({"token": token})).await),
                "400 refused"
            );
            joined.ok("call", cells("put k 1")).await;
            joined.ok("reply", answer).await["digest"].as_str().unwrap().to_owned()
        };
        let carried = txn.carry_with_digest(send, |_, _| true, String::clone).await;
        assert_eq!(carried.err().map(|it| it.reason().unwrap()), reason);
        assert_eq!(txn.commit().await.is_ok(), reason.is_none());
        assert_eq!(fleet.call(1, "cells", "get k").await, value);
    }
}

#[tokio::test]
async fn response_of_a_client_that_has_joined_does_not_overtake_its_veto() {
    let fleet = Fleet::implicit(3, |_| {}).await;
    let slow = slow_way_to(fleet.cluster.socket(0));
    let gateway = Gateway::start(&fleet, 0, &["--socket", slow.to_str().unwrap()]).await;
    let send = async |token: String| {
        let joined = gateway.handle(&gateway.ok("/v1/join", json!({"token": token})).await);
        joined.ok("reply", json!({"abort": {"reason": "vetoed", "message": ""}})).await
    };
    let mut txn = fleet.hosts[2].with_timeout(LIMIT).begin().await.unwrap();
    assert_eq!(txn.carry(send, |_, _| false).await.unwrap_err().reason(), Some(Reason::Vetoed));
}
