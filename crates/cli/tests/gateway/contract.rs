//! The OpenAPI file is true, and each of its operations works.

use std::{fs, net::TcpListener};

use amalgam::store::Topic;
use amalgam_lab::faults::Fault;
use serde_json::{Value, json};

use crate::{
    client::{Handle, OPENAPI, cells, start, summary},
    fleet::amalgam,
};

#[tokio::test]
async fn every_operation_of_the_openapi_file_works() {
    let (fleet, gateway) = start(&["--store", "berths"]).await;
    let served = gateway.get("/openapi.json").await;
    let copy = concat!(env!("CARGO_TARGET_TMPDIR"), "/openapi.json");
    fs::write(copy, format!("{served:#}\n")).unwrap();
    assert!(served == *OPENAPI, "the API has changed: copy {copy} to docs/");

    let txn = gateway
        .begin(
            json!({"timeout_ms": 60_000, "idle_ms": 60_000, "can_yield": true, "label": "docking"}),
        )
        .await;
    let call =
        txn.ok("call", json!({"host": 0, "service": "berths", "request": {"base64": "/wA="}}));
    let handle = async {
        let call = gateway.next_call("berths").await;
        assert_eq!(call.opened["request"], json!({"base64": "/wA="}));
        assert_eq!(call.opened["id"], txn.opened["id"]);
        use_store(&call).await;
        assert_eq!(call.ok("reply", json!({"reply": "done"})).await, json!({}));
    };
    assert_eq!(tokio::join!(call, handle).0, json!({"reply": "done"}));

    let token = &txn.ok("issue-token", json!({})).await["token"];
    let joined =
        gateway.handle(&gateway.ok("/v1/join", json!({"token": token, "service": "berths"})).await);
    assert_eq!(joined.ok("get", json!({"key": "a/1"})).await["value"], "xyz");
    let digest = &joined.ok("reply", json!({"reply": "xyz"})).await["digest"];
    txn.ok("recall-token", json!({"token": token, "received": true, "digest": digest})).await;

    let mut show = amalgam(&["txn", txn.opened["id"].as_str().unwrap(), "--socket"]);
    let shown = show.arg(fleet.cluster.socket(0)).output().await.unwrap().stdout;
    assert!(String::from_utf8_lossy(&shown).contains("docking"));

    txn.ok("confirm", json!({})).await;
    txn.ok("keep-alive", json!({})).await;
    let outcome = format!("/v1/outcomes/{}", txn.opened["id"].as_str().unwrap());
    assert_eq!(gateway.get(&outcome).await["outcome"], "undecided");
    let heir = gateway.handle(&txn.ok("checkpoint", json!({})).await);
    assert_eq!(gateway.get(&outcome).await["outcome"], "took_effect");
    let token = heir.ok("hand-over", json!({})).await;
    gateway.handle(&gateway.ok("/v1/take-over", token).await).commit().await;

    let topic = &Topic { host: 0, store: "berths".into(), name: "booked".into() };
    let events = fleet.hosts[1].transact(|txn| async move { topic.fetch(&txn).await }).await;
    assert_eq!(events.unwrap().len(), 1);

    let txn = gateway.begin(json!({"age": 0})).await;
    txn.ok("call", cells("put k aborted")).await;
    txn.ok("abort", json!({})).await;
    let replies =
        gateway.ok("/v1/transact", json!({"calls": [cells("get k"), cells("put k 1 get k")]}));
    assert_eq!(replies.await, json!({"replies": ["", "1"]}));
    let plan = gateway.ok("/v1/plan", json!({"calls": [cells("get k"), cells("put j 2")]})).await;
    assert_eq!(plan["replies"], json!(["1", ""]));
    let outcome = format!("/v1/outcomes/{}", plan["id"].as_str().unwrap());
    assert_eq!(gateway.get(&outcome).await["outcome"], "took_effect");

    let paths = OPENAPI["paths"].as_object().unwrap().keys().cloned().collect();
    assert_eq!(gateway.succeeded.take(), paths);
}

async fn use_store(call: &Handle<'_>) {
    let entry = |key, value| json!({"key": key, "value": value});
    let page = |entries: &[Value], more| json!({"entries": entries, "more": more});
    let large = "x".repeat((1 << 20) + 1);
    for (operation, body, answer) in [
        ("get", json!({"key": "a/1", "for_update": true}), json!({"value": null})),
        ("put", entry("a/1", "x"), json!({})),
        ("append", entry("a/1", "yz"), json!({})),
        ("get-slice", json!({"key": "a/1", "offset": 1, "length": 9}), json!({"value": "yz"})),
        ("get-slice", json!({"key": "a/1", "offset": u64::MAX, "length": 9}), json!({"value": ""})),
        ("add", json!({"key": "a/2", "delta": 2, "max": 2}), json!({"added": true})),
        ("add", json!({"key": "a/2", "delta": 1, "max": 2}), json!({"added": false})),
        ("put", entry("b", &large), json!({})),
        (
            "scan",
            json!({"prefix": "a/", "after": "", "limit": 1}),
            page(&[entry("a/1", "xyz")], true),
        ),
        ("scan", json!({"prefix": "a/", "after": "a/1"}), page(&[entry("a/2", "2")], false)),
        ("scan", json!({"prefix": "a/", "after": "z"}), page(&[], false)),
        ("scan", json!({"after": "a/2"}), page(&[json!({"key": "b", "value": null})], true)),
        ("delete", json!({"key": "b"}), json!({})),
        ("get", json!({"key": "b"}), json!({"value": null})),
        ("batch", json!({"operations": []}), json!({"results": []})),
        ("publish", json!({"topic": "booked", "event": "a/1"}), json!({})),
    ] {
        assert_eq!(call.ok(operation, body).await, answer, "{operation}");
    }
}

#[tokio::test]
async fn transact_commits_all_calls_or_none_and_only_once() {
    let (fleet, gateway) = start(&[]).await;
    let rejected = json!({"calls": [cells("put k lost"), cells("reject")]});
    assert_eq!(summary(&gateway.post("/v1/transact", rejected).await), "422 rejected");

    let once = json!({"key": "order 7", "host": 1, "store": "cells"});
    let order = json!({"calls": [cells("get k"), cells("put k 1")], "once": once});
    for _ in 0..2 {
        assert_eq!(gateway.ok("/v1/transact", order.clone()).await["replies"], json!(["", ""]));
    }
    let other = json!({"calls": [cells("put k 2")], "once": once});
    assert_eq!(summary(&gateway.post("/v1/transact", other).await), "422 rejected");
    assert_eq!(fleet.call(1, "cells", "get k").await, "1");
}

#[tokio::test]
async fn a_request_may_name_its_birth_host() {
    let (_fleet, gateway) = start(&[]).await;
    let calls = json!({"calls": [cells("put k 1")], "birth_host": 2});
    gateway.ok("/v1/transact", calls.clone()).await;
    let begun = gateway.ok("/v1/transactions", json!({"birth_host": 2})).await;
    for answer in [begun, gateway.ok("/v1/plan", calls).await] {
        assert!(answer["id"].as_str().unwrap().starts_with("2."), "{answer}");
    }
}

#[tokio::test]
async fn a_plan_says_which_call_was_rejected_and_why() {
    let (fleet, gateway) = start(&[]).await;
    let plan = json!({"calls": [cells("put k lost"), cells("reject")]});
    let answer = gateway.post("/v1/plan", plan).await;
    assert_eq!(summary(&answer), "409 aborted vetoed");
    assert_eq!([&answer.1["plan_call"], &answer.1["message"]], [&json!(1), &json!("as you wish")]);
    assert_eq!(fleet.call(1, "cells", "get k").await, "");
}

#[tokio::test]
async fn stateless_service_calls_others_and_has_no_keys() {
    let (fleet, gateway) = start(&["--stateless", "desk"]).await;
    let none = gateway.ok("/v1/services/desk/next-call", json!({"wait_ms": 1})).await;
    assert_eq!(none, json!({"call": null}));
    let handle = async {
        let call = gateway.next_call("desk").await;
        assert_eq!(call.fails("get", json!({"key": "k"})).await, "400 refused");
        assert_eq!(call.fails("commit", json!({})).await, "400 refused");
        call.ok("call", cells("put k 1")).await;
        call.ok("reply", json!({"reply": "done"})).await;
    };
    assert_eq!(tokio::join!(fleet.call(0, "desk", ""), handle).0, "done");
    assert_eq!(fleet.call(1, "cells", "get k").await, "1");
}

#[tokio::test]
async fn deadlock_victim_is_shown_the_cycle() {
    let (_fleet, gateway) = start(&[]).await;
    let (older, younger) = (gateway.begin(json!({})).await, gateway.begin(json!({})).await);
    older.ok("call", cells("put a 1")).await;
    younger.ok("call", cells("put b 1")).await;
    let (_, answer) =
        tokio::join!(older.ok("call", cells("put b 1")), younger.post("call", cells("put a 1")));
    assert_eq!(summary(&answer), "409 aborted deadlock");
    assert_eq!(answer.1["retry"], true);
    let wait = |txn: &Handle, key| json!({"waiter": txn.opened["id"], "host": 1, "service": "cells", "key": key});
    assert_eq!(answer.1["cycle"], json!([wait(&younger, "a"), wait(&older, "b")]));
}

#[tokio::test]
async fn owners_trace_reaches_the_handler() {
    let (fleet, gateway) = start(&["--stateless", "desk"]).await;
    let collector = TcpListener::bind("127.0.0.1:0").unwrap();
    let config = fleet.path("cluster/host-0/amalgam.toml");
    let line = format!("traces = \"http://{}/v1/traces\"\n", collector.local_addr().unwrap());
    fs::write(&config, line + &fs::read_to_string(&config).unwrap()).unwrap();
    fleet.bounce(Fault::Kill, &[0]);
    fleet.wait_for_server(0, "desk").await;

    let trace = format!("00-{:032}-", 7);
    let request = gateway
        .request("POST", "/v1/transact")
        .header("traceparent", format!("{trace}{:016}-01", 8));
    let calls = json!({"calls": [{"host": 0, "service": "desk", "request": ""}]});
    let handle = async {
        let call = gateway.next_call("desk").await;
        assert!(call.opened["traceparent"].as_str().unwrap().starts_with(&trace));
        call.ok("reply", json!({"reply": ""})).await;
    };
    assert_eq!(tokio::join!(gateway.send(request, calls.to_string()), handle).0.0, 200);
}

#[tokio::test]
async fn a_repeat_gets_the_saved_replies_however_it_spells_its_bytes() {
    let (fleet, gateway) = start(&[]).await;
    let encoded = json!({"base64": "Z2V0IGs="});
    let order = |key: &str, request: &serde_json::Value| {
        let once = json!({"key": key, "host": 1, "store": "cells"});
        json!({"calls": [{"host": 1, "service": "cells", "request": request}], "once": once})
    };
    gateway.ok("/v1/transact", order("new", &encoded)).await;
    // As release 0.4.0 has saved it.
    let spelled = r#"[{"host":1,"service":"cells","request":{"base64":"Z2V0IGs="}}]"#;
    let once = amalgam::Once::new("old", (1, "cells")).with_request(spelled);
    fleet.hosts[0].transact_once(&once, |_| async { Ok(r#"[""]"#.into()) }).await.unwrap();
    fleet.call(1, "cells", "put k 1").await;
    for (key, request) in [("new", &json!("get k")), ("new", &encoded), ("old", &encoded)] {
        assert_eq!(gateway.ok("/v1/transact", order(key, request)).await["replies"], json!([""]));
    }
}
