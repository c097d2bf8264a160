//! Events, and `amalgam relay` to a command and to NATS.

use std::{fs, process::Stdio, time::Duration};

use amalgam::{
    Bytes, Error, Result,
    store::{self, Access, Durability},
};
use amalgam_lab::faults::Fault;
use futures::StreamExt;
use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
};

use crate::fleet::{ALL, Fleet, amalgam, eventually};

/// Takes a topic and then events, with spaces between them.
async fn news(mut txn: Access, request: Bytes) -> Result<Bytes> {
    let (topic, events) = str::from_utf8(&request).unwrap().split_once(' ').unwrap();
    for event in events.split(' ') {
        txn.publish(topic, event).await?;
    }
    Ok(Bytes::new())
}

pub async fn start() -> Fleet {
    let fleet = Fleet::start(&[]).await;
    tokio::spawn(store::serve(fleet.cluster.socket(1), "news", Durability::Recoverable, news));
    fleet.wait_for_server(1, "news").await;
    fleet
}

pub fn relay(fleet: &Fleet, args: &[&str]) -> Command {
    let mut command = amalgam(&["relay", "1", "news", "orders", "--socket"]);
    command.arg(fleet.cluster.socket(2)).args(args).current_dir(fleet.path(""));
    command
}

pub async fn drain(fleet: &Fleet, args: &[&str]) -> Result<String, String> {
    let output = relay(fleet, &["--drain"]).args(args).output().await.unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_event_is_delivered_if_and_only_if_it_commits_even_if_it_commits_late() {
    let fleet = start().await;
    let (mut slow, mut aborted) =
        (fleet.hosts[0].begin().await.unwrap(), fleet.hosts[3].begin().await.unwrap());
    slow.call(1, "news", "orders slow").await.unwrap();
    aborted.call(1, "news", "orders aborted").await.unwrap();
    assert!(matches!(slow.call(1, "news", " no-topic").await, Err(Error::Rejected(_))));
    fleet.call(1, "news", "orders a $(b)").await;
    fleet.call(1, "news", "orders2 other").await;
    assert_eq!(drain(&fleet, &["--", "cat"]).await.unwrap(), "a$(b)");
    aborted.abort();
    slow.commit().await.unwrap();
    fleet.bounce(Fault::Kill, &ALL);
    fleet.wait_for_server(1, "news").await;
    fleet.call(1, "news", "orders ,next").await;
    fleet.settle().await;
    assert!(drain(&fleet, &["--", "false"]).await.unwrap_err().contains("exit status: 1"));
    assert!(drain(&fleet, &["--", "./missing"]).await.unwrap_err().contains("cannot run"));
    let hung = drain(&fleet, &["--timeout-s", "1", "--", "sleep", "60"]).await;
    assert!(hung.unwrap_err().contains("took too long"));
    assert_eq!(drain(&fleet, &["--", "cat"]).await.unwrap(), "slow,next");
    assert_eq!(drain(&fleet, &["--", "cat"]).await.unwrap(), "");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_relay_that_is_killed_repeats_whole_events_with_the_same_ids() {
    let fleet = start().await;
    fleet.call(1, "news", &format!("orders {} b", "a".repeat(200_000))).await;
    let note = r#"echo "$AMALGAM_TOPIC $(wc -c) $AMALGAM_EVENT_ID" >> got"#;
    // In a session of its own, the reader outlives the relay.
    let (detach, reader) = (r#"setsid sh -c "$0" $PPID; true"#, format!("kill -9 $0; {note}"));
    drain(&fleet, &["--", "sh", "-c", detach, &reader]).await.unwrap_err();
    drain(&fleet, &["--", "sh", "-c", note]).await.unwrap();
    let got = fs::read_to_string(fleet.path("got")).unwrap();
    let [first, again, second] = got.lines().collect::<Vec<_>>()[..] else { panic!("{got}") };
    assert_eq!(first, again);
    assert_ne!(
        first.strip_prefix("orders 200000 ").unwrap(),
        second.strip_prefix("orders 1 ").unwrap()
    );
}

/// Starts NATS, on a free port if `port` is -1, and returns the port.
async fn nats(fleet: &Fleet, port: &str) -> (Child, String) {
    nats_with(fleet, port, &["--user", "relay", "--pass", "p@ss"]).await
}

async fn nats_with(fleet: &Fleet, port: &str, args: &[&str]) -> (Child, String) {
    let mut command = Command::new("nats-server");
    // Debian has it where only root looks.
    command.env("PATH", format!("{}:/usr/sbin", std::env::var("PATH").unwrap()));
    command.args(["-js", "-sd", ".", "--ports_file_dir", ".", "-a", "127.0.0.1", "-p", port]);
    command.args(args).current_dir(fleet.path(""));
    let server =
        command.stderr(Stdio::null()).kill_on_drop(true).spawn().expect("nats-server is installed");
    let file = fleet.path(&format!("nats-server_{}.ports", server.id().unwrap()));
    let ports = || serde_json::from_slice::<Value>(&fs::read(&file).ok()?).ok();
    eventually(async || ports().is_some()).await;
    (server, ports().unwrap()["nats"][0].as_str().unwrap().rsplit(':').next().unwrap().into())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nats_saves_each_event_once_and_in_order_through_crashes_of_the_broker_and_the_host() {
    const EVENTS: usize = 300;
    let fleet = start().await;
    let (mut server, port) = nats(&fleet, "-1").await;
    let url = format!("nats://relay:p%40ss@127.0.0.1:{port}");
    fleet.call(1, "news", "orders 0").await;
    assert!(drain(&fleet, &["--nats", &url]).await.unwrap_err().contains("no JetStream stream"));
    let bad = drain(&fleet, &["--nats", &url, "--subject", "a b"]).await;
    assert!(bad.unwrap_err().contains("is no NATS subject"));

    let connect = || {
        async_nats::ConnectOptions::with_user_and_password("relay".into(), "p@ss".into())
            .connect(&url)
    };
    let stream = json!({"name": "S", "subjects": ["orders"]}).to_string();
    connect().await.unwrap().request("$JS.API.STREAM.CREATE.S", stream.into()).await.unwrap();
    let mut running = relay(&fleet, &["--nats", &url, "--poll-ms", "1"]).spawn().unwrap();
    for number in 1..EVENTS {
        fleet.call(1, "news", &format!("orders {number}")).await;
        match number {
            80 => server.kill().await.unwrap(),
            120 => server = nats(&fleet, &port).await.0,
            200 => {
                fleet.bounce(Fault::Kill, &[1]);
                fleet.wait_for_server(1, "news").await;
            }
            _ => {}
        }
    }
    let topic = &store::Topic { host: 1, store: "news".into(), name: "orders".into() };
    let left = async || fleet.hosts[0].transact(|txn| async move { topic.fetch(&txn).await }).await;
    eventually(async || left().await.unwrap().is_empty()).await;
    assert!(running.try_wait().unwrap().is_none());

    let client = connect().await.unwrap();
    let info = client.request("$JS.API.STREAM.INFO.S", Bytes::new()).await.unwrap();
    assert_eq!(
        serde_json::from_slice::<Value>(&info.payload).unwrap()["state"]["messages"],
        EVENTS
    );
    let saved = client.subscribe("saved").await.unwrap();
    let consumer =
        json!({"stream_name": "S", "config": {"deliver_subject": "saved", "ack_policy": "none"}});
    client.request("$JS.API.CONSUMER.CREATE.S", consumer.to_string().into()).await.unwrap();
    let saved: Vec<_> = saved.take(EVENTS).map(|message| message.payload).collect().await;
    assert_eq!(saved, (0..EVENTS).map(|number| number.to_string()).collect::<Vec<_>>());
}

#[tokio::test]
async fn an_event_has_one_id_by_whichever_candidate_it_is_fetched() {
    let fleet = start().await;
    fleet.call(1, "news", "orders a").await;
    let id_by = async |host| {
        let topic = &store::Topic { host, store: "news".into(), name: "orders".into() };
        let fetch = |txn| async move { topic.fetch(&txn).await };
        fleet.hosts[0].transact(fetch).await.unwrap().remove(0).id
    };
    let before = id_by(1).await;
    let mut add =
        amalgam(&["service", "add", "press", "--is", "news@1", "--standby", "2", "--dir"]);
    assert!(add.arg(fleet.cluster.directory()).output().await.unwrap().status.success());
    assert_eq!([id_by(1).await, id_by(2).await], [&*before; 2]);
}

/// Starts NATS with an empty stream for the topic. Returns the server, its port and its URL.
async fn empty_stream(fleet: &Fleet, port: &str) -> (Child, String, String) {
    _ = fs::remove_dir_all(fleet.path("jetstream"));
    let (server, port) = nats(fleet, port).await;
    let url = format!("nats://relay:p%40ss@127.0.0.1:{port}");
    ask_nats(&url, "CREATE.S", json!({"name": "S", "subjects": ["orders"]})).await;
    (server, port, url)
}

async fn ask_nats(url: &str, question: &str, request: Value) -> Value {
    let options = async_nats::ConnectOptions::with_user_and_password("relay".into(), "p@ss".into());
    let client = options.connect(url).await.unwrap();
    let reply = client.request(format!("$JS.API.STREAM.{question}"), request.to_string().into());
    serde_json::from_slice(&reply.await.unwrap().payload).unwrap()
}

async fn saved_by(url: &str) -> Value {
    ask_nats(url, "INFO.S", json!({})).await["state"]["messages"].take()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn events_that_nats_loses_before_its_sync_come_again_and_are_deleted_once_they_are_safe() {
    let fleet = start().await;
    let (mut server, port, url) = empty_stream(&fleet, "-1").await;
    fleet.call(1, "news", "orders a b c").await;
    drain(&fleet, &["--nats", &url]).await.unwrap();
    server.kill().await.unwrap();
    let _server = empty_stream(&fleet, &port).await;
    drain(&fleet, &["--nats", &url]).await.unwrap();
    assert_eq!(saved_by(&url).await, 3);

    let _running = relay(&fleet, &["--nats", &url, "--nats-sync-s", "1"]).spawn().unwrap();
    let topic = &store::Topic { host: 1, store: "news".into(), name: "orders".into() };
    let held = |txn| async move { topic.fetch_held(&txn, None).await };
    eventually(async || fleet.hosts[0].transact(held).await.unwrap().is_empty()).await;
    assert_eq!(saved_by(&url).await, 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_relay_waits_for_nats_to_start() {
    let fleet = start().await;
    let (mut server, port, url) = empty_stream(&fleet, "-1").await;
    server.kill().await.unwrap();
    fleet.call(1, "news", "orders a").await;
    let mut running = relay(&fleet, &["--nats", &url]).spawn().unwrap();
    let mut complaints = BufReader::new(running.stderr.take().unwrap()).lines();
    assert!(complaints.next_line().await.unwrap().unwrap().contains("trying again"));
    let _server = nats(&fleet, &port).await;
    eventually(async || saved_by(&url).await == 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_relay_gives_nats_all_of_its_timeout() {
    let fleet = start().await;
    let (_server, _, url) = empty_stream(&fleet, "-1").await;
    let options = async_nats::ConnectOptions::with_user_and_password("relay".into(), "p@ss".into());
    let client = options.connect(&url).await.unwrap();
    let _never_answers = client.subscribe("slow").await.unwrap();
    client.request("$JS.API.INFO", Bytes::new()).await.unwrap();
    fleet.call(1, "news", "orders a").await;
    let said = drain(&fleet, &["--nats", &url, "--subject", "slow", "--timeout-s", "12"]).await;
    assert!(said.as_ref().unwrap_err().contains("it took too long"), "{said:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_first_events_of_two_clusters_have_different_ids() {
    let first_id = async || {
        let fleet = start().await;
        fleet.call(1, "news", "orders a").await;
        let id = drain(&fleet, &["--", "printenv", "AMALGAM_EVENT_ID"]).await.unwrap();
        // The transaction's id may or may not be the same.
        id.rsplit('/').next().unwrap().to_owned()
    };
    assert_ne!(first_id().await, first_id().await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_second_relay_on_a_topic_is_refused() {
    let fleet = start().await;
    fleet.call(1, "news", "orders a").await;
    let slow = [
        "--timeout-s",
        "600",
        "--",
        "sh",
        "-c",
        "touch began; while [ -e began ]; do sleep 0.1; done",
    ];
    let _first = relay(&fleet, &slow).spawn().unwrap();
    eventually(async || fleet.path("began").exists()).await;
    assert!(drain(&fleet, &["--", "cat"]).await.unwrap_err().contains("another relay"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_delivery_that_takes_too_long_leaves_no_process_behind() {
    let fleet = start().await;
    fleet.call(1, "news", "orders a").await;
    // The output ends only when all that share it have ended.
    let slow = ["--drain", "--timeout-s", "1", "--", "sh", "-c", "(sleep 30; echo late); true"];
    assert_eq!(relay(&fleet, &slow).output().await.unwrap().stdout, b"");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fetch_finds_an_event_whose_commit_has_yet_to_reach_the_store() {
    let fleet = start().await;
    fleet.add_store(3, "cells", Durability::Recoverable).await;
    let mut txn = fleet.hosts[0].with_timeout(Duration::from_secs(60)).begin().await.unwrap();
    txn.call(3, "cells", "via 1 news orders a").await.unwrap();
    let _paused = fleet.cluster.apply(Fault::Pause, &[3]).unwrap();
    txn.commit().await.unwrap();
    assert_eq!(drain(&fleet, &["--", "cat"]).await.unwrap(), "a");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_event_passes_one_whose_commit_has_yet_to_reach_the_store() {
    let fleet = start().await;
    fleet.add_store(3, "cells", Durability::Recoverable).await;
    let mut txn = fleet.hosts[0].with_timeout(Duration::from_secs(60)).begin().await.unwrap();
    txn.call(3, "cells", "via 1 news orders a").await.unwrap();
    let _paused = fleet.cluster.apply(Fault::Pause, &[3]).unwrap();
    txn.commit().await.unwrap();
    fleet.call(1, "news", "orders b").await;
    assert_eq!(drain(&fleet, &["--", "cat"]).await.unwrap(), "ab");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_relay_that_was_paused_drops_the_events_that_its_successor_has_delivered() {
    let fleet = start().await;
    fleet.call(1, "news", "orders a b c").await;
    let pausing = "[ -e paused ] || { kill -STOP $PPID; touch paused; \
        while [ -e paused -a ! -e resumed ]; do sleep 0.1; done; kill -CONT $PPID; exit; }; cat";
    let successor = async {
        eventually(async || fleet.path("paused").exists()).await;
        let delivered = drain(&fleet, &["--", "cat"]).await;
        fs::write(fleet.path("resumed"), "").unwrap();
        delivered
    };
    let pausing = ["--timeout-s", "600", "--", "sh", "-c", pausing];
    let (late, in_time) = tokio::join!(drain(&fleet, &pausing), successor);
    assert_eq!([in_time.unwrap(), late.unwrap()], ["abc", ""]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_relay_that_is_hung_up_on_leaves_no_process_behind() {
    // A handler is not inherited, so the relay heeds the signal even if this process had ignored it.
    let _heeded = tokio::signal::unix::signal(tokio::signal::unix::SignalKind::hangup()).unwrap();
    let fleet = start().await;
    fleet.call(1, "news", "orders a").await;
    let slow = ["--drain", "--", "sh", "-c", "kill -HUP $PPID; sleep 20; echo late"];
    assert_eq!(relay(&fleet, &slow).output().await.unwrap().stdout, b"");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_relay_that_is_killed_leaves_no_process_behind() {
    let fleet = start().await;
    fleet.call(1, "news", "orders a").await;
    let slow = ["--drain", "--", "sh", "-c", "(kill -KILL $PPID; sleep 20; echo late); true"];
    assert_eq!(relay(&fleet, &slow).output().await.unwrap().stdout, b"");
    assert_eq!(drain(&fleet, &["--", "cat"]).await.unwrap(), "a");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_relay_that_may_not_ask_about_its_stream_exits_at_its_first_event() {
    let fleet = start().await;
    let user = |name, deny| json!({"user": name, "password": "p", "permissions": {"publish": {"deny": [deny]}}});
    let rights = [("a", "$JS.API.STREAM.INFO.S"), ("b", "$JS.API.STREAM.MSG.GET.S")];
    let mut users = rights.map(|(name, right)| user(name, right)).to_vec();
    users.push(json!({"user": "relay", "password": "p@ss"}));
    let config = json!({"authorization": {"users": users}});
    fs::write(fleet.path("nats.conf"), format!("{config:#}")).unwrap();
    let (_server, port) = nats_with(&fleet, "-1", &["-c", "nats.conf"]).await;
    let stream = json!({"name": "S", "subjects": ["orders"]});
    ask_nats(&format!("127.0.0.1:{port}"), "CREATE.S", stream).await;
    fleet.call(1, "news", "orders a").await;
    for (name, right) in rights {
        let args = ["--nats", &format!("nats://{name}:p@127.0.0.1:{port}")];
        let said = drain(&fleet, &args).await.unwrap_err();
        assert!(said.contains(&format!("may not publish to {right}")), "{said}");
        assert!(!relay(&fleet, &args).output().await.unwrap().status.success());
    }
    assert_eq!(drain(&fleet, &["--", "cat"]).await.unwrap(), "a");
}
