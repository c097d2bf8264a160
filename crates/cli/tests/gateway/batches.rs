//! Many of a store's operations in one request.

use serde_json::{Value, json};

use crate::client::{Gateway, start, summary};

/// Handles one call with this batch, and replies whatever comes of that. Gives the batch's answer, and the owner's.
async fn run(gateway: &Gateway, operations: Value) -> ((u16, Value), String) {
    let calls = json!({"calls": [{"host": 0, "service": "berths", "request": ""}]});
    let handle = async {
        let call = gateway.next_call("berths").await;
        let answer = call.post("batch", json!({"operations": operations})).await;
        call.post("reply", json!({"reply": ""})).await;
        answer
    };
    let (answer, owners) = tokio::join!(handle, gateway.post("/v1/transact", calls));
    (answer, summary(&owners))
}

#[tokio::test]
async fn a_batch_runs_in_order_and_never_commits_by_half() {
    let (_fleet, gateway) = start(&["--store", "berths", "--idle-ms", "60000"]).await;
    let put = |key: &str, value: &str| json!({"put": {"key": key, "value": value}});
    let (get, add) = (json!({"get": {"key": "a"}}), json!({"add": {"key": "a", "delta": 1}}));
    let all = json!([
        get, put("a", "1"), add, {"append": {"key": "a", "value": "x"}}, get,
        {"get-slice": {"key": "a", "offset": 1, "length": 1}},
        {"delete": {"key": "b"}}, {"publish": {"topic": "news", "event": "a"}}
    ]);
    let results = json!({"results": [
        {"value": null}, {}, {"added": true}, {}, {"value": "2x"}, {"value": "x"}, {}, {}
    ]});
    assert_eq!(run(&gateway, all).await, ((200, results), "200".into()));

    let (answer, owners) = run(&gateway, json!([get, add, put("a", "lost")])).await;
    assert_eq!([summary(&answer), owners], ["422 rejected", "200"]);
    assert!(answer.1["message"].as_str().unwrap().contains("operation 1"));
    let (answer, owners) = run(&gateway, json!([put("a", "lost"), add])).await;
    assert_eq!([summary(&answer), owners], ["409 aborted vetoed"; 2]);
    assert_eq!(run(&gateway, json!([get])).await.0.1["results"][0]["value"], "2x");

    let many = (0..3000).map(|it| put(&it.to_string(), "v"));
    let many = Value::from_iter(many.chain([put("a", &"x".repeat(1 << 20))]));
    assert_eq!(run(&gateway, many).await.1, "200");
    assert_eq!(summary(&run(&gateway, json!(vec![get; 9])).await.0), "400 refused");
}
