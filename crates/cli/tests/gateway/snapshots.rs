//! Snapshots over HTTP.

use serde_json::json;

use crate::client::{cells, start, summary};

#[tokio::test]
async fn a_snapshot_keeps_its_state_and_refuses_writes() {
    let (fleet, gateway) = start(&["--store", "berths"]).await;
    fleet.call(1, "cells", "put k 1").await;
    let stores = json!([{"host": 1, "service": "cells"}, {"host": 0, "service": "berths"}]);
    let txn = gateway.begin(json!({"snapshot": stores, "idle_ms": 60_000})).await;
    assert_eq!(txn.ok("call", cells("get k")).await["reply"], "1");
    fleet.call(1, "cells", "put k 2").await;
    assert_eq!(txn.ok("call", cells("get k")).await["reply"], "1");

    let call = txn.post("call", json!({"host": 0, "service": "berths", "request": ""}));
    let handle = async {
        let call = gateway.next_call("berths").await;
        assert_eq!(call.ok("call", cells("get k")).await["reply"], "1");
        assert_eq!(call.ok("get", json!({"key": "a"})).await["value"], json!(null));
        call.fails("put", json!({"key": "a", "value": "b"})).await
    };
    let (called, put) = tokio::join!(call, handle);
    assert_eq!([summary(&called), put], ["409 aborted vetoed"; 2]);

    let read = json!({"snapshot": [], "calls": [cells("get k")]});
    assert_eq!(gateway.ok("/v1/transact", read).await, json!({"replies": ["2"]}));
}
