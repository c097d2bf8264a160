//! What the PostgreSQL adapter carries, beside plain two-phase commit on the same server.
//!
//! `cargo bench --bench postgres [-- WORKLOAD...]` runs each workload in four ways, and checks the sum that it leaves:
//! plainly, behind a server that adds nothing, through the adapter, and through `amalgam postgres`.
//! `CLIENTS` in the environment changes the 16 clients, and `TMPDIR` chooses the disk.

use std::{
    collections::HashMap,
    hash::{BuildHasher, RandomState},
    sync::{LazyLock, Mutex},
    time::{Duration, Instant},
};

use amalgam::{
    Bytes, Caller, Host, Style, TxnId, Vote,
    server::{self, Log, Server, Start},
};
use amalgam_lab::{
    cluster::{LocalCluster, Spec},
    postgres::{Instances, Setup},
};
use amalgam_postgres::{
    Database, Sql,
    tokio_postgres::{self, Client, NoTls, Statement},
};
use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rand::{Rng, SeedableRng, rngs::SmallRng};

static CLIENTS: LazyLock<usize> =
    LazyLock::new(|| std::env::var("CLIENTS").map_or(16, |it| it.parse().expect("a number")));
const ROWS: i32 = 100_000;
const WARM_UP: Duration = Duration::from_secs(1);
const TIMED: Duration = Duration::from_secs(2);

const UPDATE: &str = "UPDATE cells SET n = n + 1 WHERE id = $1";
const WORKLOADS: [Workload; 4] = [
    Workload { name: "update", statement: UPDATE, is_uneven: false },
    Workload { name: "uneven", statement: UPDATE, is_uneven: true },
    Workload {
        name: "orm",
        statement: "UPDATE cells SET n = n + 1 WHERE cells.id = $1",
        is_uneven: false,
    },
    Workload { name: "read", statement: "SELECT n FROM cells WHERE id = $1", is_uneven: false },
];

/// Each transaction runs one statement on one row.
#[derive(Clone, Copy)]
struct Workload {
    name: &'static str,
    statement: &'static str,
    /// A fifth of all transactions go to ten rows.
    is_uneven: bool,
}

impl Workload {
    fn writes(self) -> bool {
        self.statement.starts_with("UPDATE")
    }

    /// Has one client run transactions until the time is up. Returns how many in all, and how many were timed.
    async fn drive(
        self,
        start: Instant,
        transact: impl AsyncFn(i32) -> Result<()>,
    ) -> Result<[u64; 2]> {
        let (mut random, mut counts) =
            (SmallRng::seed_from_u64(RandomState::new().hash_one(0)), [0, 0]);
        while start.elapsed() < WARM_UP + TIMED {
            let rows = if self.is_uneven && random.random_ratio(1, 5) { 10 } else { ROWS };
            transact(random.random_range(0..rows)).await?;
            counts[0] += 1;
            counts[1] += u64::from(start.elapsed() > WARM_UP);
        }
        Ok(counts)
    }
}

/// What one side did with a workload.
struct Run {
    transactions: u64,
    rate: f64,
    /// PostgreSQL's processor time for each transaction.
    microseconds: f64,
}

impl Run {
    async fn of(
        server: &Instances,
        clients: impl Iterator<Item = impl Future<Output = Result<[u64; 2]>>>,
    ) -> Result<Self> {
        let cpu = || server.cpu_seconds().context("PostgreSQL has stopped");
        let warm = async {
            tokio::time::sleep(WARM_UP).await;
            cpu()
        };
        let (before, counts) = tokio::try_join!(warm, try_join_all(clients))?;
        let [transactions, timed] = [0, 1].map(|at| counts.iter().map(|it| it[at]).sum());
        let microseconds = (cpu()? - before) * 1e6 / timed as f64;
        Ok(Self { transactions, rate: timed as f64 / TIMED.as_secs_f64(), microseconds })
    }
}

async fn connect(address: &str) -> Result<Client> {
    let (client, connection) = tokio_postgres::connect(address, NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

/// The client is the coordinator, and keeps no log.
async fn plainly(workload: Workload, server: &Instances) -> Result<Run> {
    let address = &server.address(0);
    let clients = try_join_all((0..*CLIENTS).map(|_| connect(address))).await?;
    let start = Instant::now();
    let drive = async |(number, client): (usize, &Client)| {
        let statement = client.prepare(workload.statement).await?;
        let transact = async |id: i32| {
            client.batch_execute("BEGIN").await?;
            ensure!(client.execute(&statement, &[&id]).await? == 1);
            if !workload.writes() {
                return Ok(client.batch_execute("COMMIT").await?);
            }
            client.batch_execute(&format!("PREPARE TRANSACTION '{number}'")).await?;
            Ok(client.batch_execute(&format!("COMMIT PREPARED '{number}'")).await?)
        };
        workload.drive(start, transact).await
    };
    let run = Run::of(server, clients.iter().enumerate().map(drive)).await;
    // A backend's processor time leaves the server's sum when it exits.
    drop(clients);
    tokio::time::sleep(WARM_UP).await;
    run
}

async fn through_amalgam(
    workload: Workload,
    server: &Instances,
    host: &Host,
    service: &str,
) -> Result<Run> {
    let start = Instant::now();
    let transact = async |id: i32| {
        let request = &format!("{id} {}", workload.statement);
        host.transact(|mut txn: Caller| async move { txn.call(1, service, request.clone()).await })
            .await?;
        Ok(())
    };
    Run::of(server, (0..*CLIENTS).map(|_| workload.drive(start, &transact))).await
}

async fn through_proxy(
    workload: Workload,
    server: &Instances,
    host: &Host,
    address: &str,
) -> Result<Run> {
    let address = &format!("{address} options=--amalgam.unjoined_writes=refused");
    let clients = try_join_all((0..*CLIENTS).map(|_| connect(address))).await?;
    let start = Instant::now();
    let drive = async |client: &Client| {
        let (join, statement) = (
            &client.prepare("SELECT amalgam_join($1)").await?,
            &client.prepare(workload.statement).await?,
        );
        let transact = async |id: i32| {
            let send = |token: String| async move {
                client.execute(join, &[&token]).await?;
                ensure!(client.execute(statement, &[&id]).await? == 1);
                Ok(client.batch_execute("COMMIT").await?)
            };
            host.transact(
                |mut txn: Caller| async move { txn.carry(send, |sent, _| sent.is_ok()).await },
            )
            .await?
        };
        workload.drive(start, transact).await
    };
    Run::of(server, clients.iter().map(drive)).await
}

/// Sends PostgreSQL what plain two-phase commit does, and logs its vote. It cannot recover and protects no read.
/// So it shows the most that any adapter could carry.
struct Ceiling {
    log: Log,
    address: String,
    idle: Mutex<Vec<Session>>,
    busy: Mutex<HashMap<TxnId, Session>>,
}

struct Session {
    client: Client,
    last: (String, Statement),
}

impl Server for Ceiling {
    const PREPARES_WHEN_ASKED: bool = true;

    async fn handle(&self, txn: Caller, request: Bytes) -> amalgam::Result<Bytes> {
        let ((id, text), idle) = (parse(&request), self.idle.lock().unwrap().pop());
        let session = match idle {
            Some(session) if session.last.0 == text => session,
            other => {
                let client = match other {
                    Some(session) => session.client,
                    None => connect(&self.address).await.unwrap(),
                };
                Session { last: (text.to_owned(), client.prepare(text).await.unwrap()), client }
            }
        };
        session.client.batch_execute("BEGIN").await.unwrap();
        assert_eq!(session.client.execute(&session.last.1, &[&id]).await.unwrap(), 1);
        self.busy.lock().unwrap().insert(txn.id(), session);
        Ok(Bytes::new())
    }

    async fn vote(&self, txn: Caller) -> Vote {
        let (txn, session) = (txn.id(), self.busy.lock().unwrap().remove(&txn.id()).unwrap());
        if !session.last.0.starts_with("UPDATE") {
            session.client.batch_execute("COMMIT").await.unwrap();
            self.idle.lock().unwrap().push(session);
            return Vote::ReadOnly;
        }
        session.client.batch_execute(&format!("PREPARE TRANSACTION '{txn}'")).await.unwrap();
        self.log.write(Some(txn), txn.to_string()).unwrap();
        self.busy.lock().unwrap().insert(txn, session);
        Vote::Recoverable
    }

    async fn end(&self, txn: TxnId, committed: bool) {
        let session = self.busy.lock().unwrap().remove(&txn);
        if let Some(session) = session.filter(|_| committed) {
            session.client.batch_execute(&format!("COMMIT PREPARED '{txn}'")).await.unwrap();
            self.idle.lock().unwrap().push(session);
        }
    }
}

fn parse(request: &[u8]) -> (i32, &str) {
    let (id, statement) = str::from_utf8(request)
        .ok()
        .and_then(|it| it.split_once(' '))
        .expect("a row and a statement");
    (id.parse().expect("a number"), statement)
}

async fn handle(mut txn: Sql, request: Bytes) -> amalgam::Result<Bytes> {
    let (id, statement) = parse(&request);
    if !statement.is_empty() {
        assert_eq!(txn.execute(statement, &[&id]).await?, 1);
    }
    Ok(Bytes::new())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    // `cargo test --all-targets` runs this too, without the flag.
    if !arguments.iter().any(|it| it == "--bench") {
        return Ok(());
    }
    let directory = tempfile::tempdir()?;
    let cluster = LocalCluster::start(Spec::new(
        env!("CARGO_BIN_EXE_amalgam"),
        directory.path().join("cluster"),
        4,
    ))?;
    // A transaction keeps its connection until after its owner has begun the next.
    let (mut setup, pool) = (Setup::new(1), 2 * *CLIENTS);
    setup.settings.extend(
        ["max_connections", "max_prepared_transactions"]
            .map(|it| format!("{it}={}", 20 + 5 * pool)),
    );
    let server = Instances::start(setup)?;
    let (address, socket) = (server.address(0), cluster.socket(1));
    connect(&address).await?.batch_execute("CREATE DATABASE proxied").await?;
    let proxied = format!("{address} dbname=proxied");
    let sessions = [connect(&address).await?, connect(&proxied).await?];
    let schema = format!(
        "CREATE TABLE cells (id int PRIMARY KEY, n bigint); INSERT INTO cells SELECT generate_series(0, {ROWS}), 0"
    );
    try_join_all(sessions.iter().map(|it| it.batch_execute(&schema))).await?;
    let mut proxy = tokio::process::Command::new(env!("CARGO_BIN_EXE_amalgam"));
    proxy.args(["postgres", "proxy", &proxied, "--adopted-by=proxy@1", "--log-level=error"]);
    proxy.arg(format!("--connections={pool}")).arg("--listen").arg(directory.path());
    let mut proxy = proxy.arg("--socket").arg(&socket).kill_on_drop(true).spawn()?;
    let front =
        format!("host={} port=6432 user=postgres dbname=proxied", directory.path().display());
    while let Err(error) = connect(&front).await {
        ensure!(proxy.try_wait()?.is_none(), error);
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let database = Database::new(&address)?.adopted_by("db@1").with_connections(pool);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let service = std::thread::spawn(move || {
        let ceiling = |Start { log, .. }| {
            let (address, (idle, busy)) = (address.clone(), Default::default());
            async { Ok(Ceiling { log, address, idle, busy }) }
        };
        let ceiling = server::serve(&socket, "ceiling", Style::TwoPhase, ceiling);
        runtime.block_on(futures::future::try_join(
            ceiling,
            amalgam_postgres::serve(&socket, "db", database, handle),
        ))
    });
    let host = Host::connect(cluster.socket(0)).await?;
    let up = || host.transact(|mut txn| async move { txn.call(1, "db", "0 SELECT $1::int").await });
    // A call is rejected until the service has first started.
    while let Err(error) = up().await {
        ensure!(!service.is_finished(), error);
        tokio::time::sleep(Duration::from_millis(10)).await;
    }

    let mut written = 0;
    for workload in WORKLOADS
        .into_iter()
        .filter(|it| arguments.len() == 1 || arguments.iter().any(|name| name == it.name))
    {
        let runs = [
            ("plain", plainly(workload, &server).await?),
            ("ceiling", through_amalgam(workload, &server, &host, "ceiling").await?),
            ("adapter", through_amalgam(workload, &server, &host, "db").await?),
            ("proxy", through_proxy(workload, &server, &host, &front).await?),
        ];
        written +=
            runs.iter().filter(|_| workload.writes()).map(|it| it.1.transactions).sum::<u64>();
        let mut sum = 0;
        for session in &sessions {
            // This waits for the commits that are acknowledged and still prepared.
            session.batch_execute("BEGIN; LOCK cells IN SHARE MODE; COMMIT").await?;
            sum +=
                session.query_one("SELECT sum(n)::bigint FROM cells", &[]).await?.get::<_, i64>(0);
        }
        ensure!(sum as u64 == written, "an update is missing");
        for (way, Run { rate, microseconds, .. }) in &runs {
            let (name, share) = (workload.name, 100.0 * rate / runs[0].1.rate);
            println!(
                "{name}, {way}: {rate:.0} a second, {share:.0}%; PostgreSQL takes {microseconds:.0} us for each"
            );
        }
    }
    let nothing = Workload { name: "nothing", statement: "", is_uneven: false };
    println!(
        "a call with no SQL: {:.0} a second",
        through_amalgam(nothing, &server, &host, "db").await?.rate
    );
    Ok(())
}
