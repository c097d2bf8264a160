//! What `amalgam relay` takes for proof that a stream on another NATS server has kept an event.

use std::{
    collections::BTreeSet,
    fs,
    net::Ipv4Addr,
    path::{Path, PathBuf},
    process::Stdio,
    sync::atomic::{AtomicU16, Ordering},
    time::Duration,
};

use amalgam::store::{Event, Topic};
use async_nats::{HeaderMap, Message, Request};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    process::{Child, Command},
    time::sleep,
};

use crate::{
    events::{drain, relay, start},
    fleet::{Fleet, eventually},
    limits::set_limits,
};

const SECOND_NS: u64 = 1_000_000_000;

/// On a loopback address that only this process uses.
fn new_address() -> String {
    static PORT: AtomicU16 = AtomicU16::new(14222);
    let ip = Ipv4Addr::from_bits(0x7f80_0000 | std::process::id());
    format!("{ip}:{}", PORT.fetch_add(1, Ordering::Relaxed))
}

struct Server {
    url: String,
    folder: PathBuf,
    process: Child,
}

impl Server {
    async fn start(fleet: &Fleet, name: &str, domain: &str, more: &str) -> Self {
        let (address, folder) = (new_address(), fleet.path(name));
        let config = format!(
            "server_name: {name}\nserver_tags: [{name}]\nlisten: \"{address}\"\n\
             jetstream {{ store_dir: data, domain: \"{domain}\" }}\n{more}"
        );
        fs::create_dir(&folder).unwrap();
        fs::write(folder.join("nats.conf"), config).unwrap();
        let server = Self { url: format!("nats://{address}"), process: spawn(&folder), folder };
        eventually(async || async_nats::connect(&server.url).await.is_ok()).await;
        server
    }

    /// It comes back with the messages that it had on its disk, which are none.
    async fn lose_power(&mut self) {
        self.process.kill().await.unwrap();
        fs::remove_dir_all(self.folder.join("data/jetstream/$G/streams/S/msgs")).unwrap();
        self.process = spawn(&self.folder);
    }

    async fn request(&self, subject: &str, headers: HeaderMap, body: String) -> Option<Message> {
        let options =
            async_nats::ConnectOptions::new().request_timeout(Some(Duration::from_secs(2)));
        let client = options.connect(&self.url).await.ok()?;
        // A consumer's message keeps its subject, so only an inbox of its own gets it.
        let request = Request::new().inbox(client.new_inbox()).headers(headers);
        client.send_request(subject.to_owned(), request.payload(body.into())).await.ok()
    }

    /// Asks until that works, since a cluster first elects its leaders.
    async fn ask(&self, question: &str, request: Value) -> Value {
        let (subject, mut answer) = (format!("$JS.API.{question}"), Value::Null);
        eventually(async || {
            let reply = self.request(&subject, HeaderMap::new(), request.to_string()).await;
            answer =
                reply.and_then(|it| serde_json::from_slice(&it.payload).ok()).unwrap_or_default();
            answer.is_object() && answer["error"].is_null()
        })
        .await;
        answer
    }

    async fn make_stream(&self, mut config: Value) {
        (config["name"], config["subjects"]) = (json!("S"), json!(["orders"]));
        self.ask("STREAM.CREATE.S", config).await;
    }

    async fn state(&self, field: &str) -> u64 {
        self.ask("STREAM.INFO.S", json!({})).await["state"][field].as_u64().unwrap()
    }

    async fn await_messages(&self, count: u64) {
        eventually(async || self.state("messages").await == count).await;
    }

    async fn add_worker(&self) {
        let config = json!({"durable_name": "W", "ack_policy": "explicit", "ack_wait": SECOND_NS});
        self.ask("CONSUMER.DURABLE.CREATE.S.W", json!({"stream_name": "S", "config": config}))
            .await;
    }

    /// Consumes until it has had this many different events.
    async fn work(&self, count: usize) -> Vec<String> {
        let mut taken = BTreeSet::new();
        let next = json!({"batch": 1, "expires": SECOND_NS}).to_string();
        eventually(async || {
            let event =
                self.request("$JS.API.CONSUMER.MSG.NEXT.S.W", HeaderMap::new(), next.clone());
            if let Some(Message { reply: Some(reply), payload, .. }) = event.await
                && self.request(&reply, HeaderMap::new(), "+ACK".into()).await.is_some()
            {
                taken.insert(String::from_utf8(payload.into()).unwrap());
            }
            taken.len() == count
        })
        .await;
        taken.into_iter().collect()
    }
}

fn spawn(folder: &Path) -> Child {
    let mut command = Command::new("nats-server");
    command.env("PATH", format!("{}:/usr/sbin", std::env::var("PATH").unwrap()));
    command.args(["-c", "nats.conf"]).current_dir(folder).stderr(Stdio::null());
    command.kill_on_drop(true).spawn().expect("nats-server is installed")
}

async fn cluster(fleet: &Fleet) -> [Server; 3] {
    let links = [(); 3].map(|()| new_address());
    let routes = json!(links.each_ref().map(|it| format!("nats://{it}")));
    let start = async |name, link| {
        let config = format!(
            "cluster {{ name: c, no_advertise: true, listen: {link:?}, routes: {routes} }}"
        );
        Server::start(fleet, name, "", &config).await
    };
    [start("near", &links[0]).await, start("far", &links[1]).await, start("third", &links[2]).await]
}

/// A leaf node with a domain of its own, and the hub, which has the stream. Returns once they are linked.
async fn leaf_and_hub(fleet: &Fleet, hub_domain: &str, stream: Value) -> (Server, Server) {
    let link = new_address();
    let hub =
        Server::start(fleet, "hub", hub_domain, &format!("leafnodes {{ listen: {link:?} }}")).await;
    hub.make_stream(stream).await;
    let remote = format!("leafnodes {{ remotes: [{{ url: \"nats://{link}\" }}] }}");
    let leaf = Server::start(fleet, "leaf", "edge", &remote).await;
    await_link(&leaf).await;
    (leaf, hub)
}

/// The stream answers this message, and does not keep it.
async fn await_link(leaf: &Server) {
    let mut headers = HeaderMap::new();
    headers.insert("Nats-Expected-Stream", "another");
    eventually(async || leaf.request("orders", headers.clone(), String::new()).await.is_some())
        .await;
}

fn topic() -> Topic {
    Topic { host: 1, store: "news".into(), name: "orders".into() }
}

async fn held(fleet: &Fleet) -> Vec<Event> {
    let topic = &topic();
    fleet.hosts[0].transact(|txn| async move { topic.fetch_held(&txn, None).await }).await.unwrap()
}

/// Gives the one held event a receipt with this value.
async fn alter_receipt(fleet: &Fleet, field: &str, value: Value) {
    let (topic, mut events) = (&topic(), held(fleet).await);
    let mut receipt: Value = serde_json::from_slice(events[0].receipt()).unwrap();
    receipt[field] = value;
    events[0].receipt = Some(receipt.to_string().into());
    let events = &events;
    fleet.hosts[0].transact(|txn| async move { topic.hold(&txn, events).await }).await.unwrap();
    let release = |txn| async move { topic.release(&txn).await };
    fleet.hosts[0].transact(release).await.unwrap();
}

/// Runs a relay until the store has no event left.
async fn relay_all(fleet: &Fleet, args: &[&str]) {
    let _running = relay(fleet, args).spawn().unwrap();
    let topic = &topic();
    let fetch = |txn| async move { topic.fetch(&txn).await };
    eventually(async || {
        fleet.hosts[0].transact(fetch).await.unwrap().is_empty() && held(fleet).await.is_empty()
    })
    .await;
}

fn work_queue() -> Value {
    json!({"retention": "workqueue", "duplicate_window": 4800 * SECOND_NS})
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn events_come_again_if_a_work_queue_has_lost_them_and_given_their_numbers_to_others() {
    let fleet = start().await;
    let [near, mut far, _third] = cluster(&fleet).await;
    let mut stream = work_queue();
    stream["placement"] = json!({"tags": ["far"]});
    near.make_stream(stream).await;
    fleet.call(1, "news", "orders a b").await;
    drain(&fleet, &["--nats", &near.url]).await.unwrap();
    far.lose_power().await;
    near.await_messages(0).await;
    near.add_worker().await;
    for stranger in ["x", "y"] {
        near.request("orders", HeaderMap::new(), stranger.into()).await;
    }
    assert_eq!(near.work(2).await, ["x", "y"]);
    let args = ["--nats", &near.url, "--nats-sync-s", "1"];
    assert_eq!(tokio::join!(relay_all(&fleet, &args), near.work(2)).1, ["a", "b"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn events_come_again_if_a_stream_beyond_a_lone_server_has_lost_them() {
    let fleet = start().await;
    let (leaf, mut hub) = leaf_and_hub(&fleet, "hub", json!({})).await;
    fleet.call(1, "news", "orders a b").await;
    drain(&fleet, &["--nats", &leaf.url]).await.unwrap();
    hub.lose_power().await;
    hub.await_messages(0).await;
    await_link(&leaf).await;
    relay_all(&fleet, &["--nats", &leaf.url, "--nats-sync-s", "1"]).await;
    assert_eq!(hub.state("messages").await, 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stream_in_another_domain_gets_each_event_once() {
    let fleet = start().await;
    let (leaf, hub) = leaf_and_hub(&fleet, "hub", json!({"duplicate_window": SECOND_NS})).await;
    fleet.call(1, "news", "orders a b").await;
    relay_all(&fleet, &["--nats", &leaf.url, "--nats-sync-s", "2"]).await;
    assert_eq!(hub.state("last_seq").await, 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stream_that_cannot_be_asked_is_refused() {
    let fleet = start().await;
    let (leaf, _hub) = leaf_and_hub(&fleet, "", json!({})).await;
    fleet.call(1, "news", "orders a").await;
    let said = drain(&fleet, &["--nats", &leaf.url]).await.unwrap_err();
    assert!(said.contains("give their JetStream a domain"), "{said}");
    assert!(!relay(&fleet, &["--nats", &leaf.url]).output().await.unwrap().status.success());
    assert_eq!(drain(&fleet, &["--", "cat"]).await.unwrap(), "a");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn events_that_were_consumed_are_deleted_and_do_not_come_again() {
    let fleet = start().await;
    let (leaf, hub) = leaf_and_hub(&fleet, "hub", work_queue()).await;
    hub.add_worker().await;
    fleet.call(1, "news", "orders a b").await;
    drain(&fleet, &["--nats", &leaf.url]).await.unwrap();
    assert_eq!(hub.work(2).await, ["a", "b"]);
    relay_all(&fleet, &["--nats", &leaf.url, "--nats-sync-s", "3600"]).await;
    assert_eq!(hub.state("last_seq").await, 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stream_that_may_drop_a_message_and_forget_its_id_before_a_sync_is_refused() {
    let fleet = start().await;
    let (leaf, hub) = leaf_and_hub(&fleet, "hub", json!({})).await;
    for (stream, is_fit) in [
        (json!({"retention": "workqueue"}), false),
        (json!({"max_msgs": 1000}), false),
        (json!({"max_age": 140 * SECOND_NS}), false),
        (json!({"max_age": 3600 * SECOND_NS}), true),
    ] {
        hub.request("$JS.API.STREAM.DELETE.S", HeaderMap::new(), String::new()).await;
        hub.make_stream(stream).await;
        await_link(&leaf).await;
        fleet.call(1, "news", "orders b").await;
        let said = drain(&fleet, &["--nats", &leaf.url]).await.err();
        assert_eq!(said.is_none(), is_fit, "{said:?}");
        assert!(said.is_none_or(|it| it.contains("a duplicate_window of 200 s or more")));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_step_of_the_wall_clock_does_not_end_the_wait_for_a_sync() {
    let fleet = start().await;
    let own = Server::start(&fleet, "own", "", "").await;
    own.make_stream(json!({})).await;
    fleet.call(1, "news", "orders a").await;
    let args = ["--nats", &own.url, "--nats-sync-s", "3600"];
    drain(&fleet, &args).await.unwrap();
    alter_receipt(&fleet, "unix_s", json!(1)).await;
    drain(&fleet, &args).await.unwrap();
    assert_eq!(held(&fleet).await.len(), 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_receipt_of_another_boot_or_of_the_last_release_waits_for_a_whole_sync_again() {
    let fleet = start().await;
    let own = Server::start(&fleet, "own", "", "").await;
    own.make_stream(json!({})).await;
    for since in [json!({"boot": 1, "ms": 0}), Value::Null] {
        fleet.call(1, "news", "orders a").await;
        drain(&fleet, &["--nats", &own.url]).await.unwrap();
        alter_receipt(&fleet, "held_since", since).await;
        let began = std::time::Instant::now();
        drain(&fleet, &["--nats", &own.url, "--nats-sync-s", "2"]).await.unwrap();
        assert!(held(&fleet).await.is_empty() && began.elapsed() >= Duration::from_secs(2));
    }
    assert_eq!(own.state("last_seq").await, 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_drain_that_comes_too_late_for_a_proof_stays_until_its_repeat_has_one() {
    let fleet = start().await;
    let stream = json!({"retention": "workqueue", "duplicate_window": 4 * SECOND_NS});
    let (leaf, hub) = leaf_and_hub(&fleet, "hub", stream).await;
    hub.add_worker().await;
    fleet.call(1, "news", "orders a").await;
    let args = ["--nats", &leaf.url, "--nats-sync-s", "3"];
    drain(&fleet, &args).await.unwrap();
    hub.work(1).await;
    sleep(Duration::from_secs(5)).await;
    tokio::join!(drain(&fleet, &args), hub.work(1)).0.unwrap();
    assert!(held(&fleet).await.is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_repeat_that_gets_no_number_holds_up_no_later_event() {
    let fleet = start().await;
    let [near, _far, _third] = cluster(&fleet).await;
    let window = 200 * SECOND_NS;
    near.make_stream(
        json!({"retention": "interest", "num_replicas": 3, "duplicate_window": window}),
    )
    .await;
    fleet.call(1, "news", "orders a").await;
    // As if the relay had sent it, and missed the acknowledgement.
    let topic = &topic();
    let first =
        fleet.hosts[0].transact(|txn| async move { topic.fetch(&txn).await }).await.unwrap();
    let mut headers = HeaderMap::new();
    headers.insert("Nats-Msg-Id", first[0].id.as_str());
    eventually(async || near.request("orders", headers.clone(), "a".into()).await.is_some()).await;
    drain(&fleet, &["--nats", &near.url]).await.unwrap();
    near.add_worker().await;
    fleet.call(1, "news", "orders b").await;
    let _running = relay(&fleet, &["--nats", &near.url]).spawn().unwrap();
    eventually(async || near.work(1).await == ["b"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn events_that_no_consumer_wants_are_deleted() {
    let fleet = start().await;
    let [near, _far, _third] = cluster(&fleet).await;
    near.make_stream(json!({"retention": "interest", "num_replicas": 3})).await;
    fleet.call(1, "news", "orders a b").await;
    relay_all(&fleet, &["--nats", &near.url, "--nats-sync-s", "1"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_receipt_that_cannot_be_checked_holds_up_no_later_event() {
    let fleet = start().await;
    let (leaf, hub) = leaf_and_hub(&fleet, "hub", json!({})).await;
    fleet.call(1, "news", "orders a").await;
    drain(&fleet, &["--nats", &leaf.url]).await.unwrap();
    alter_receipt(&fleet, "domain", json!("gone")).await;
    fleet.call(1, "news", "orders b").await;
    relay_all(&fleet, &["--nats", &leaf.url, "--nats-sync-s", "1", "--timeout-s", "2"]).await;
    assert_eq!(hub.state("messages").await, 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_work_queue_on_the_relays_own_server_needs_no_window_for_duplicates() {
    let fleet = start().await;
    let own = Server::start(&fleet, "own", "", "").await;
    own.make_stream(json!({"retention": "workqueue", "duplicate_window": SECOND_NS / 10})).await;
    own.add_worker().await;
    fleet.call(1, "news", "orders a").await;
    drain(&fleet, &["--nats", &own.url]).await.unwrap();
    own.work(1).await;
    relay_all(&fleet, &["--nats", &own.url, "--nats-sync-s", "1"]).await;
    assert_eq!(own.state("last_seq").await, 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_store_that_has_no_room_for_receipts_is_emptied() {
    let fleet = start().await;
    let (leaf, hub) = leaf_and_hub(&fleet, "hub", work_queue()).await;
    set_limits(&fleet, "log_mib = 2").await;
    let host = fleet.hosts[0].with_patience(Duration::from_secs(2));
    let request = &format!("orders{}", format!(" {}", "x".repeat(2000)).repeat(4));
    let mut events = 0;
    loop {
        match host
            .transact(|mut txn| async move { txn.call(1, "news", request.clone()).await })
            .await
        {
            Ok(_) => events += 4,
            Err(error) if error.reason() == Some(amalgam::Reason::Overload) => break,
            Err(error) => assert!(error.is_transient(), "{error}"),
        }
    }
    let args = ["--nats", &leaf.url, "--nats-sync-s", "1"];
    drain(&fleet, &args).await.unwrap();
    relay_all(&fleet, &args).await;
    assert_eq!(hub.state("messages").await, events);
}

/// As if the relay had died between a repeat and the record of its receipt.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_repeat_with_the_number_of_the_lost_message_is_held_for_its_own_sync() {
    let fleet = start().await;
    let mut own = Server::start(&fleet, "own", "", "").await;
    own.make_stream(json!({})).await;
    fleet.call(1, "news", "orders a").await;
    drain(&fleet, &["--nats", &own.url]).await.unwrap();
    alter_receipt(&fleet, "run", json!("before the first power loss")).await;
    alter_receipt(&fleet, "unix_s", json!(1)).await;
    drain(&fleet, &["--nats", &own.url]).await.unwrap();
    own.lose_power().await;
    own.await_messages(0).await;
    drain(&fleet, &["--nats", &own.url]).await.unwrap();
    assert_eq!(own.state("messages").await, 1);
}

/// Returns a URL by which each request to the server takes 20 ms.
async fn slow_link(server: &Server) -> String {
    let (address, target) = (new_address(), server.url.replace("nats://", ""));
    let listener = TcpListener::bind(&address).await.unwrap();
    tokio::spawn(async move {
        let (mut near, _) = listener.accept().await?;
        let mut far = TcpStream::connect(target).await?;
        near.set_nodelay(true).and(far.set_nodelay(true))?;
        let ((mut requests, mut back), (mut replies, mut forth)) = (near.split(), far.split());
        let delayed = async {
            let mut buffer = [0; 4096];
            while let size @ 1.. = requests.read(&mut buffer).await? {
                sleep(Duration::from_millis(20)).await;
                forth.write_all(&buffer[..size]).await?;
            }
            Ok(())
        };
        tokio::try_join!(delayed, tokio::io::copy(&mut replies, &mut back))
    });
    format!("nats://{address}")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn more_events_than_can_be_repeated_within_the_window_for_duplicates_are_deleted() {
    let fleet = start().await;
    let (leaf, hub) = leaf_and_hub(&fleet, "hub", json!({})).await;
    fleet.call(1, "news", &format!("orders{}", " a".repeat(100))).await;
    drain(&fleet, &["--nats", &leaf.url]).await.unwrap();
    // This one drops each message at once, since it has no consumer.
    hub.request("$JS.API.STREAM.DELETE.S", HeaderMap::new(), String::new()).await;
    hub.make_stream(json!({"retention": "interest", "duplicate_window": 3 * SECOND_NS})).await;
    await_link(&leaf).await;
    relay_all(&fleet, &["--nats", &slow_link(&leaf).await, "--nats-sync-s", "2"]).await;
}
