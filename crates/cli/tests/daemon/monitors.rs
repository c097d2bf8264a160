//! Real monitors watch a cluster: Prometheus runs the dashboard's queries, and Jaeger collects the traces.

use std::{
    fs,
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, UNIX_EPOCH},
};

use amalgam::Host;
use amalgam_daemon::setup;
use amalgam_lab::faults::Fault;
use amalgam_wire::{
    Answer, HostId,
    local::{Notice, Redeem, Reply},
};
use anyhow::{Context, Result, ensure};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::{Value, json};

use crate::fixture::*;

const DASHBOARD: &str = include_str!("../../../../deploy/dashboard.json");
const CALLERS_SPAN: &str = "10000000000000b1";

struct Monitor(Child);

impl Drop for Monitor {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

fn free_addresses<const N: usize>() -> [String; N] {
    let sites = setup::loopback_sites(N as u32).unwrap();
    std::array::from_fn(|at| sites[at].address.to_string())
}

/// Four hosts, each with these lines at the top of its config.
fn cluster_with(lines: impl Fn(HostId) -> String) -> Fixture {
    let cluster = Fixture::plain(4);
    cluster.during(Fault::Kill, &cluster.hosts(), || {
        for host in cluster.hosts() {
            let config = cluster.layout().config(host);
            fs::write(&config, lines(host) + "\n" + &fs::read_to_string(&config).unwrap()).unwrap();
        }
    });
    cluster.deposit(0, &cluster.hosts());
    cluster
}

fn get(address: &str, path: &str) -> Result<String> {
    let (mut stream, mut response) = (TcpStream::connect(address)?, String::new());
    stream.set_read_timeout(Some(LIMIT))?;
    stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
    stream.read_to_string(&mut response)?;
    Ok(response.split_once("\r\n\r\n").context("no body")?.1.into())
}

/// The value of each series that a query returns.
fn query(prometheus: &str, query: &str) -> Result<Vec<f64>> {
    let path = format!("/api/v1/query?query={}", utf8_percent_encode(query, NON_ALPHANUMERIC));
    let answer: Value = serde_json::from_str(&get(prometheus, &path)?)?;
    let series =
        answer["data"]["result"].as_array().with_context(|| format!("{query}: {answer}"))?;
    series.iter().map(|it| Ok(it["value"][1].as_str().unwrap().parse()?)).collect()
}

#[test]
fn prometheus_answers_every_query_of_the_dashboard_and_tells_services_apart() {
    let [address, targets @ ..] = free_addresses::<5>();
    let cluster = cluster_with(|host| format!("metrics = {:?}", targets[host as usize]));
    let job = json!({"job_name": "amalgam", "static_configs": [{"targets": targets}]});
    let config = json!({"global": {"scrape_interval": "500ms"}, "scrape_configs": [job]});
    fs::write(cluster.directory().join("prometheus.yml"), config.to_string()).unwrap();
    let mut command = Command::new("prometheus");
    command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=series"]);
    command.args(["--log.level=warn", "--web.listen-address", &address]);
    let _prometheus = Monitor(
        command.current_dir(cluster.directory()).spawn().expect("scripts/test installs it"),
    );

    // On host 1 a call waits for 300 ms, behind a holder that then aborts. Host 2 vetoes twice.
    let mut holder = cluster.begin(0).unwrap();
    holder.call(1, "billing", "deposit acme 1").unwrap();
    holder.call(1, "billing", "deposit acme 1").unwrap();
    thread::scope(|scope| {
        scope.spawn(|| cluster.try_deposit(3, &[1]).unwrap());
        eventually(|| {
            get(&targets[1], "/metrics")?.find("\namalgam_lock_waits 1").context("no wait")
        });
        thread::sleep(Duration::from_millis(300));
        drop(holder);
    });
    let veto = || {
        let vetoed = cluster.begin(0).unwrap().call(2, "billing", "pay nobody 5 3 acme");
        assert_says(vetoed.unwrap_err(), "vetoed");
    };
    (0..2).for_each(|_| veto());
    let on = |host: usize| format!("server='billing',instance='{}'", targets[host]);
    let (calls, aborts) = ("amalgam_service_call_duration_seconds", "amalgam_service_aborts_total");
    for (expression, expected) in [
        (format!("{calls}_count{{{}}}", on(1)), 4.0),
        (format!("{calls}_sum{{{}}} >= bool 0.3", on(1)), 1.0),
        (format!("{aborts}{{{},reason='requested'}}", on(1)), 1.0),
        (format!("{aborts}{{{},reason='vetoed'}}", on(2)), 2.0),
        (format!("sum({aborts}{{reason=~'requested|vetoed'}})"), 3.0),
    ] {
        eventually(|| {
            let values = query(&address, &expression)?;
            ensure!(values == [expected], "{expression} is {values:?}");
            Ok(())
        });
    }

    let dashboard: Value = serde_json::from_str(DASHBOARD).unwrap();
    let panels = dashboard["panels"].as_array().unwrap();
    for target in panels.iter().flat_map(|panel| panel["targets"].as_array().unwrap()) {
        let expression = target["expr"].as_str().unwrap();
        let expression = expression.replace("$instance", ".*").replace("$__rate_interval", "1m");
        eventually(|| {
            cluster.deposit(0, &cluster.hosts());
            veto();
            let values = query(&address, &expression)?;
            let has_data = !values.is_empty() && values.iter().all(|it| it.is_finite());
            ensure!(has_data, "{expression} is {values:?}");
            Ok(())
        });
    }
}

fn trace_id(number: u8) -> String {
    format!("{number:x}").repeat(32)
}

async fn traced(cluster: &Fixture, trace: u8, flags: &str) -> Host {
    let host = Host::connect(cluster.socket(0)).await.unwrap();
    host.with_traceparent(format!("00-{}-{CALLERS_SPAN}-{flags}", trace_id(trace)))
}

async fn carry_a_token(cluster: &Fixture, host: Host) {
    let (mut txn, mut bearer) = (host.begin().await.unwrap(), cluster.probe(1));
    let send = async |token: String| {
        let Ok(Notice::Invoke(invoke)) = bearer.ask(Redeem { tag: 1, token }) else { panic!() };
        let result = Answer::Reply(Default::default()).into();
        bearer.send(Reply { call: invoke.call, result, ..Reply::default() }).unwrap();
    };
    txn.carry(send, |(), _| true).await.unwrap();
    txn.commit().await.unwrap();
}

fn spans_of(jaeger: &str, trace: u8) -> Result<Vec<Value>> {
    let answer: Value =
        serde_json::from_str(&get(jaeger, &format!("/api/traces/{}", trace_id(trace)))?)?;
    Ok(answer["data"][0]["spans"].as_array().cloned().unwrap_or_default())
}

/// The children of a span in alphabetical order, each as `name host [label] [abort] (children)`.
fn tree(spans: &[Value], parent: &str) -> String {
    let describe = |span: &Value| {
        let tags = span["tags"].as_array().unwrap();
        let tag = |key| tags.iter().find(|it| it["key"] == key).and_then(|it| it["value"].as_str());
        let words = ["amalgam.host", "amalgam.label", "amalgam.abort"].into_iter().filter_map(tag);
        let words = Vec::from_iter(span["operationName"].as_str().into_iter().chain(words));
        format!("{} ({})", words.join(" "), tree(spans, span["spanID"].as_str().unwrap()))
            .replace(" ()", "")
    };
    let children = spans.iter().filter(|span| span["references"][0]["spanID"] == parent);
    let mut children = Vec::from_iter(children.map(describe));
    children.sort();
    children.join(", ")
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "needs jaeger-all-in-one; scripts/test runs it where it can install that"]
async fn jaeger_shows_a_transaction_on_all_its_hosts_under_the_callers_span() {
    const PORTS: [&str; 10] = [
        "query.http-server.host-port",
        "collector.zipkin.host-port",
        "collector.grpc-server.host-port",
        "collector.http-server.host-port",
        "query.grpc-server.host-port",
        "admin.http.host-port",
        "http-server.host-port",
        "processor.jaeger-binary.server-host-port",
        "processor.jaeger-compact.server-host-port",
        "processor.zipkin-compact.server-host-port",
    ];
    let addresses = free_addresses::<{ PORTS.len() }>();
    let [jaeger, collector, grpc, ..] = &addresses;
    let mut command = Command::new("jaeger-all-in-one");
    command.args(PORTS.iter().zip(&addresses).map(|(port, address)| format!("--{port}={address}")));
    // It would trace itself, to a fixed port.
    command.args(["--reporter.grpc.host-port", grpc]).env("JAEGER_DISABLED", "true");
    let _jaeger = Monitor(command.stderr(Stdio::null()).spawn().unwrap());
    eventually(|| spans_of(jaeger, 1));
    let cluster = cluster_with(|_| format!("traces = 'http://{collector}/api/v2/spans'"));

    let micros = || UNIX_EPOCH.elapsed().unwrap().as_micros() as u64;
    let began = micros();
    for (trace, flags, dollars) in [(1, "00", 0), (2, "01", 1), (3, "01", 1000)] {
        let mut txn =
            traced(&cluster, trace, flags).await.with_label("rent").begin().await.unwrap();
        let paid = txn.call(1, "billing", format!("pay acme {dollars} 2 bolt")).await;
        assert_eq!(paid.and(txn.commit().await).is_ok(), dollars <= 1);
    }
    carry_a_token(&cluster, traced(&cluster, 4, "01").await).await;
    let carried = "transaction 0 (commit 0, request 0 (call 0 (branch 1, handler 1)))";
    let committed = "transaction 0 rent (call 0 (billing 1 (call 1 (billing 2, branch 2)), branch 1), commit 0)";
    let vetoed = "transaction 0 rent vetoed (call 0 (billing 1, branch 1 vetoed))";
    for (trace, expected) in [(2, committed), (3, vetoed), (4, carried), (1, "")] {
        let spans = eventually(|| {
            let spans = spans_of(jaeger, trace)?;
            ensure!(tree(&spans, CALLERS_SPAN) == expected, "{}", tree(&spans, CALLERS_SPAN));
            Ok(spans)
        });
        for span in spans {
            let [start, duration] = ["startTime", "duration"].map(|it| span[it].as_u64().unwrap());
            assert!(began <= start && start + duration <= micros(), "{span}");
        }
    }
}

#[tokio::test]
async fn a_collector_that_never_answers_loses_spans_and_no_commit() {
    let [collector, metrics @ ..] = free_addresses::<5>();
    let _silent = TcpListener::bind(&collector).unwrap();
    let cluster = cluster_with(|host| {
        format!("traces = 'http://{collector}/v1/traces'\nmetrics = {:?}", metrics[host as usize])
    });
    let host = traced(&cluster, 1, "01").await;
    for _ in 0..100 {
        host.transact(async |mut txn| txn.call(1, "billing", "deposit acme 1").await)
            .await
            .unwrap();
    }
    assert_eq!(cluster.balance(1), 101);
    eventually(|| {
        let page = get(&metrics[0], "/metrics")?;
        let dropped = page.lines().find_map(|it| it.strip_prefix("amalgam_spans_dropped_total "));
        ensure!(dropped.is_some_and(|it| it != "0"), "it has dropped none");
        Ok(())
    });
}

#[test]
fn a_collector_with_tls_or_an_unknown_path_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    for (url, why) in
        [("https://127.0.0.1/v1/traces", "without TLS"), ("http://127.0.0.1", "ends in /v1/traces")]
    {
        fs::write(directory.path().join("amalgam.toml"), format!("\ntraces = {url:?}")).unwrap();
        let (_, said) = amalgam(directory.path(), &["daemon", "amalgam.toml"]);
        ["line 2", why].iter().for_each(|part| assert_says(&said, part));
    }
}

#[test]
fn an_idle_host_that_is_cut_off_is_not_called_ready() {
    let (cluster, [address]) = (Fixture::rigged(4), free_addresses());
    let config = cluster.layout().config(1);
    let text = format!("metrics = {address:?}\n{}", fs::read_to_string(&config).unwrap());
    cluster.during(Fault::Kill, &[1], || fs::write(&config, text).unwrap());
    crate::backup::run(cluster.directory(), "service add money --is billing@1 --dir .");
    let is_ready = || get(&address, "/readyz").unwrap() == "ready\n";
    let is_listed = || amalgam(cluster.directory(), &["service", "list", "--dir", "."]).0;
    for says_well in [&is_ready as &dyn Fn() -> bool, &is_listed] {
        crate::fleet::fleet(cluster.directory(), "show --wait");
        crate::backup::wait_until(is_listed);
        cluster.during(Fault::Cut { one_way: false }, &[1], || assert!(!says_well()));
    }
    crate::backup::wait_until(is_ready);
}
