//! A handle is one flow, since the gateway cannot see its client's threads.

use amalgam::Bytes;
use serde_json::json;

use crate::client::{cells, start};

/// Reads a key twice, and then writes it twice. Returns its value after the attempt to commit.
async fn read_twice_and_write() -> Bytes {
    let (fleet, gateway) = start(&[]).await;
    let txn = gateway.begin(json!({})).await;
    for request in ["get n", "get n", "put n 1", "put n 1"] {
        txn.post("call", cells(request)).await;
    }
    txn.post("commit", json!({})).await;
    fleet.call(1, "cells", "get n").await
}

#[tokio::test]
async fn one_thread_may_read_a_key_twice_and_then_write_it_twice() {
    assert_eq!(read_twice_and_write().await, "1");
}

/// Each thread reads, and writes back with one added. The requests are those of the test above.
// Known issue: journal/bugs/gateway-threads-lose-an-update.md
#[tokio::test]
#[should_panic(expected = "stands: gateway-threads-lose-an-update")]
async fn two_threads_that_share_a_handle_lose_no_update() {
    let value = read_twice_and_write().await;
    assert_ne!(value, "1", "stands: gateway-threads-lose-an-update");
}
