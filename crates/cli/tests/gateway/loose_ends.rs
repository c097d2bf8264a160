//! Requests that are unfinished, repeated or late. A client is told only what is true.

use amalgam::Reason;
use futures::future::join_all;
use serde_json::json;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::{
    ROOT,
    client::{Gateway, Handle, cells, start, summary},
    process::PASSWORD,
};

const PATIENT: [&str; 4] = ["--store", "berths", "--idle-ms", "600000"];

async fn begin(gateway: &Gateway) -> Handle<'_> {
    gateway.begin(json!({"timeout_ms": 600_000})).await
}

/// Sends the head of a call, and returns once the gateway waits for its body.
async fn begin_upload(gateway: &Gateway, handle: &Handle<'_>, length: usize) -> TcpStream {
    let mut stream = TcpStream::connect(&gateway.process.address).await.unwrap();
    let head = format!(
        "POST {}/call HTTP/1.1\r\nauthorization: Bearer {PASSWORD}\r\namalgam-answered: 0\r\n\
         expect: 100-continue\r\ncontent-length: {length}\r\n\r\n",
        handle.path
    );
    stream.write_all(head.as_bytes()).await.unwrap();
    stream.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).await.unwrap();
    stream
}

/// Makes a call that nobody answers, with `more` after its body, and hangs up.
async fn hang_up_in_a_call(gateway: &Gateway, handle: &Handle<'_>, more: &str) {
    let call = json!({"host": 0, "service": "berths", "request": ""}).to_string();
    let mut stream = begin_upload(gateway, handle, call.len()).await;
    stream.write_all((call + more).as_bytes()).await.unwrap();
    gateway.next_call("berths").await;
}

#[tokio::test]
async fn neither_a_reply_nor_a_commit_overtakes_an_upload() {
    let (_fleet, gateway) = start(&PATIENT).await;
    let owner = begin(&gateway).await;
    let _upload = begin_upload(&gateway, &owner, 10).await;
    assert_eq!(owner.fails("commit", json!({})).await, "409 aborted vetoed");

    let owner = begin(&gateway).await;
    let handle = async {
        let handler = gateway.next_call("berths").await;
        let _upload = begin_upload(&gateway, &handler, 10).await;
        handler.fails("reply", json!({"reply": "done"})).await
    };
    let call = owner.fails("call", json!({"host": 0, "service": "berths", "request": ""}));
    assert_eq!(<[_; 2]>::from(tokio::join!(call, handle)), ["409 aborted vetoed"; 2]);
}

#[tokio::test]
async fn a_request_that_is_sent_again_aborts_and_one_that_is_meant_twice_does_not() {
    let (_fleet, gateway) = start(&PATIENT).await;
    // Each request has a count of answers, and perhaps a number.
    for (requests, last) in [
        (&[(0, None), (0, None)][..], "409 aborted failure"),
        (&[(0, Some(1)), (0, Some(1))], "409 aborted failure"),
        (&[(0, None), (1, None), (1, None)], "409 aborted failure"),
        (&[(0, None), (1, None), (2, None)], "200"),
        (&[(0, Some(1)), (0, Some(2))], "200"),
    ] {
        let (owner, mut answers) = (begin(&gateway).await, Vec::new());
        for &(answered, number) in requests {
            let request = gateway.uncounted("POST", &format!("{}/call", owner.path));
            let request = request.header("amalgam-answered", answered);
            let request =
                number.into_iter().fold(request, |it, number| it.header("amalgam-request", number));
            answers.push(summary(&gateway.send(request, cells("put a 1").to_string()).await));
        }
        assert_eq!(answers.pop().unwrap(), last, "{requests:?}");
        assert!(answers.iter().all(|it| it == "200"));
        owner.ok("abort", json!({})).await;
    }
}

#[tokio::test]
async fn a_handler_that_has_replied_is_not_told_of_an_abort() {
    let (_fleet, gateway) = start(&PATIENT).await;
    let owner = begin(&gateway).await;
    let handle = async {
        let handler = gateway.next_call("berths").await;
        handler.ok("reply", json!({"reply": "done"})).await;
        handler.fails("reply", json!({"abort": {"reason": "failure", "message": ""}})).await
    };
    let call = owner.ok("call", json!({"host": 0, "service": "berths", "request": ""}));
    assert_eq!(tokio::join!(call, handle).1, "400 refused");
    owner.commit().await;
}

#[tokio::test]
async fn a_reader_that_has_committed_is_not_called_aborted_by_the_next_gateway() {
    let (fleet, gateway) = start(&[]).await;
    let owner = begin(&gateway).await;
    owner.ok("call", cells("get a")).await;
    owner.commit().await;
    let next = Gateway::start(&fleet, 0, &[]).await;
    assert_eq!(next.handle(&owner.opened).fails("commit", json!({})).await, "409 unchanged");
    let outcome = format!("/v1/outcomes/{}", owner.opened["id"].as_str().unwrap());
    assert_eq!(next.get(&outcome).await["outcome"], "no_effect");
}

#[tokio::test]
async fn a_hang_up_aborts_at_once_after_a_blank_line_and_in_a_handlers_own_call() {
    let (fleet, gateway) = start(&PATIENT).await;
    hang_up_in_a_call(&gateway, &begin(&gateway).await, "\r\n").await;
    fleet.settle().await;

    let mut txn = fleet.hosts[2].with_timeout(crate::fleet::LIMIT).begin().await.unwrap();
    let handle =
        async { hang_up_in_a_call(&gateway, &gateway.next_call("berths").await, "").await };
    let (returned, ()) = tokio::join!(txn.call(0, "berths", ""), handle);
    assert_eq!(returned.unwrap_err().reason(), Some(Reason::Failure));
}

#[tokio::test]
async fn an_owner_that_has_heard_of_its_abort_keeps_no_place() {
    let (fleet, gateway) = start(&PATIENT).await;
    set_limit(&fleet, "connection.transactions = 2").await;
    for _ in 0..4 {
        assert_eq!(
            begin(&gateway).await.fails("call", cells("put a 1 reject")).await,
            "409 aborted vetoed"
        );
    }
}

#[tokio::test]
async fn a_sound_call_that_meets_the_daemons_limit_is_not_called_wrong() {
    let (fleet, gateway) = start(&PATIENT).await;
    set_limit(&fleet, "connection.call_mib = 2").await;
    let call = json!({"host": 0, "service": "berths", "request": "x".repeat(900_000)});
    let owners = join_all([(); 3].map(|()| begin(&gateway))).await;
    let calls = owners.iter().map(|owner| Box::pin(owner.fails("call", call.clone())));
    assert_eq!(futures::future::select_all(calls).await.0, "503 unavailable");
}

async fn set_limit(fleet: &crate::fleet::Fleet, limit: &str) {
    let socket = fleet.cluster.socket(0);
    let config = fleet.cluster.directory().join("host-0/amalgam.toml");
    let text = std::fs::read_to_string(&config).unwrap();
    std::fs::write(config, format!("limits.{limit}\n{text}")).unwrap();
    let reloaded =
        crate::fleet::amalgam(&["reload", "--socket"]).arg(socket).output().await.unwrap();
    assert!(reloaded.status.success(), "{reloaded:?}");
}

#[tokio::test]
async fn a_binary_reply_below_the_limit_is_kept_for_its_key() {
    let (_fleet, gateway) = start(&PATIENT).await;
    let reply = json!({"base64": "////".repeat(80 << 10)});
    let request = json!({
        "calls": [{"host": 0, "service": "berths", "request": ""}, cells("get a")],
        "once": {"key": "k", "host": 1, "store": "cells"},
    });
    let handle =
        async { gateway.next_call("berths").await.ok("reply", json!({"reply": reply})).await };
    let (first, _) = tokio::join!(gateway.ok("/v1/transact", request.clone()), handle);
    assert!(
        first == json!({"replies": [reply, ""]})
            && first == gateway.ok("/v1/transact", request).await
    );
}

#[tokio::test]
async fn the_node_client_commits_nothing_that_it_has_lost_track_of() {
    let mut node = tokio::process::Command::new("node");
    let status = node.arg("crates/cli/tests/gateway/loose_ends.mjs").current_dir(ROOT).status();
    assert!(status.await.unwrap().success());
}

#[tokio::test]
async fn a_commit_needs_every_answer_after_a_rejection_or_after_equal_requests() {
    let (_fleet, gateway) = start(&PATIENT).await;
    let two_loops = &[("0", "put a 1"), ("0", "put b 1"), ("1", "put a 1")][..];
    let rejected = &[("0", "put a 1"), ("1", "reject")][..];
    for (calls, answers, ending) in [
        (two_loops, "3", "200"),
        (two_loops, "2", "409 aborted failure"),
        (rejected, "2", "200"),
        (rejected, "1", "409 aborted vetoed"),
    ] {
        let owner = begin(&gateway).await;
        for (answers, request) in calls {
            owner.after(answers, "call", cells(request)).await;
        }
        assert_eq!(owner.after(answers, "commit", json!({})).await, ending);
    }
}
