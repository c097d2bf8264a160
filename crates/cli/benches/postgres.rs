//! What the PostgreSQL adapter carries, beside plain two-phase commit on the same server.
//!
//! `cargo bench --bench postgres [-- WORKLOAD...]` runs each workload both ways, and checks the sum that it leaves.

use std::{
    hash::{BuildHasher, RandomState},
    time::{Duration, Instant},
};

use amalgam::{Bytes, Caller, Host};
use amalgam_lab::{
    cluster::{LocalCluster, Spec},
    postgres::{Instances, Setup},
};
use amalgam_postgres::{
    Database, Sql,
    tokio_postgres::{self, Client, NoTls},
};
use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rand::{Rng, SeedableRng, rngs::SmallRng};

const CLIENTS: u64 = 16;
const ROWS: i32 = 100_000;
const WARM_UP: Duration = Duration::from_millis(500);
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
        let (before, counts) = (cpu()?, try_join_all(clients).await?);
        let [transactions, timed] = [0, 1].map(|at| counts.iter().map(|it| it[at]).sum());
        let microseconds = (cpu()? - before) * 1e6 / transactions as f64;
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
    let clients = try_join_all((0..CLIENTS).map(|_| connect(address))).await?;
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

async fn through_amalgam(workload: Workload, server: &Instances, host: &Host) -> Result<Run> {
    let start = Instant::now();
    let transact = async |id: i32| {
        let request = &format!("{id} {}", workload.statement);
        host.transact(|txn: Caller| async move { txn.call(1, "db", request.clone()).await })
            .await?;
        Ok(())
    };
    Run::of(server, (0..CLIENTS).map(|_| workload.drive(start, &transact))).await
}

async fn handle(txn: Sql, request: Bytes) -> amalgam::Result<Bytes> {
    let request = String::from_utf8_lossy(&request);
    let (id, statement) = request.split_once(' ').expect("a row and a statement");
    let id: i32 = id.parse().expect("a number");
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
    let server = Instances::start(Setup::new(1))?;
    let (address, socket) = (server.address(0), cluster.socket(1));
    let session = connect(&address).await?;
    let schema = format!(
        "CREATE TABLE cells (id int PRIMARY KEY, n bigint); INSERT INTO cells SELECT generate_series(0, {ROWS}), 0"
    );
    session.batch_execute(&schema).await?;
    let database = Database::new(&address)?.adopted_by("db@1");
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let service = std::thread::spawn(move || {
        runtime.block_on(amalgam_postgres::serve(socket, "db", database, handle))
    });
    let host = Host::connect(cluster.socket(0)).await?;
    let up = || host.transact(|txn| async move { txn.call(1, "db", "0 SELECT $1::int").await });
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
        let (plain, ours) =
            (plainly(workload, &server).await?, through_amalgam(workload, &server, &host).await?);
        written += if workload.writes() { plain.transactions + ours.transactions } else { 0 };
        let sum = "SELECT sum(n)::bigint FROM cells";
        // This waits for the commits that are acknowledged and still prepared.
        session.batch_execute("BEGIN; LOCK cells IN SHARE MODE; COMMIT").await?;
        ensure!(
            session.query_one(sum, &[]).await?.get::<_, i64>(0) as u64 == written,
            "an update is missing"
        );
        println!(
            "{}: {:.0} a second, plain {:.0}, {:.0}%; PostgreSQL takes {:.0} us for each, plain {:.0}",
            workload.name,
            ours.rate,
            plain.rate,
            100.0 * ours.rate / plain.rate,
            ours.microseconds,
            plain.microseconds
        );
    }
    let nothing = Workload { name: "nothing", statement: "", is_uneven: false };
    println!(
        "a call with no SQL: {:.0} a second",
        through_amalgam(nothing, &server, &host).await?.rate
    );
    Ok(())
}
