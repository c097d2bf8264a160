//! Four hosts. Hosts 1 and 2 each have a PostgreSQL server behind the service "db", and host 3 has
//! a native inventory.

#[path = "../shared/size.rs"]
mod size;

use std::{
    process::Command,
    time::{Duration, Instant},
};

use amalgam::{Bytes, Caller, Error, Host, HostId, Reason, Result, Transaction};
use amalgam_daemon::Settings;
use amalgam_lab::{
    cluster::{LocalCluster, Spec},
    postgres::{Instances, Setup},
};
use amalgam_postgres::{
    Database, Sql,
    tokio_postgres::{self, Client, NoTls},
};
use tempfile::TempDir;
use tokio::{
    task::JoinHandle,
    time::{sleep, timeout},
};

use crate::tripwire::{Held, Tripwire};

pub const BINARY: &str = env!("CARGO_BIN_EXE_amalgam");
pub const BANKS: [HostId; 2] = [1, 2];
/// Only ends a test that has hung.
pub const LIMIT: Duration = Duration::from_secs(60);

/// For a transaction that a bug would leave waiting.
pub const PATIENCE: Duration = Duration::from_secs(8);

const SCHEMA: &str = "CREATE TABLE cells (id int PRIMARY KEY, n bigint CHECK (n >= 0));
                      INSERT INTO cells SELECT generate_series(0, 9), 0";

pub struct Fleet {
    pub cluster: LocalCluster,
    pub databases: Instances,
    pub hosts: Vec<Host>,
    /// Between each service and its daemon.
    wires: [Tripwire; 2],
    services: [Option<JoinHandle<Error>>; 2],
    connections: usize,
    _directory: TempDir,
}

pub fn index(bank: HostId) -> usize {
    bank as usize - 1
}

impl Fleet {
    pub async fn start(connections: usize) -> Self {
        Self::with_settings(connections, Self::settings()).await
    }

    pub fn settings() -> Settings {
        Settings {
            // A host that is merely starved must not count as down.
            patience_ms: Some(2000),
            // So that votes are often followed by a checkpoint, and outcomes are soon forgotten.
            checkpoint_bytes: Some(1),
            outcome_retention_s: Some(5),
            ..Settings::default()
        }
    }

    pub async fn with_settings(connections: usize, settings: Settings) -> Self {
        Self::with_hosts(4, connections, settings).await
    }

    pub async fn with_hosts(hosts: u32, connections: usize, settings: Settings) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let spec = Spec::new(BINARY, directory.path().join("cluster"), hosts);
        let spec = Spec { settings, hosts: size::hosts(hosts), ..spec };
        let cluster = LocalCluster::start(spec.service("inventory", ["freight", "inventory"]));
        let (cluster, databases) =
            (cluster.unwrap(), Instances::start(Setup::unsynced(2)).unwrap());
        let mut hosts = Vec::new();
        for host in cluster.hosts() {
            let host = Host::connect(cluster.socket(host)).await.unwrap();
            hosts.push(host.with_patience(LIMIT).with_timeout(LIMIT));
        }
        let path = |bank: HostId| directory.path().join(bank.to_string());
        let wires = BANKS.map(|bank| Tripwire::new(path(bank), cluster.socket(bank)));
        let (services, _directory) = ([None, None], directory);
        let mut fleet =
            Self { cluster, databases, hosts, wires, services, connections, _directory };
        for bank in BANKS {
            // PostgreSQL 14 cannot grant a setting.
            let role = "CREATE ROLE clerk LOGIN; GRANT ALL ON SCHEMA public TO clerk;
                        DO $$BEGIN IF current_setting('server_version_num')::int >= 150000 THEN
                            EXECUTE 'GRANT SET ON PARAMETER deadlock_timeout TO clerk'; END IF; END$$";
            connect(&fleet.databases.address(index(bank))).await.batch_execute(role).await.unwrap();
            fleet.bypass(bank).await.batch_execute(SCHEMA).await.unwrap();
            fleet.start_service(bank);
        }
        fleet.settle().await;
        fleet
    }

    pub fn wire(&self, bank: HostId) -> &Tripwire {
        &self.wires[index(bank)]
    }

    /// As a user without privileges.
    pub fn address(&self, bank: HostId) -> String {
        self.databases.address(index(bank)) + " user=clerk dbname=postgres"
    }

    pub fn database(&self, bank: HostId) -> Database {
        let database = Database::new(&self.address(bank)).unwrap();
        database.with_connections(self.connections).adopted_by(&format!("db@{bank}"))
    }

    /// Runs "db" on a host until it fails.
    pub fn serve(&self, host: HostId, database: Database) -> JoinHandle<Error> {
        let socket = self.wire(host).socket.clone();
        tokio::spawn(async move {
            amalgam_postgres::serve(socket, "db", database, obey).await.unwrap_err()
        })
    }

    /// The same on any host, and past its tripwire.
    pub fn serve_at(&self, host: HostId, database: Database) -> JoinHandle<Error> {
        let socket = self.cluster.socket(host);
        tokio::spawn(async move {
            amalgam_postgres::serve(socket, "db", database, obey).await.unwrap_err()
        })
    }

    /// Why such a service does not start.
    pub async fn refusal(&self, host: HostId, database: Database) -> String {
        let ended = timeout(LIMIT, self.serve_at(host, database)).await;
        ended.expect("it was let in").unwrap().to_string()
    }

    /// The first bank's database, with the word that a service on this host is asked for.
    pub async fn take_over(&self, host: HostId) -> Database {
        let why = self.refusal(host, self.database(1)).await;
        self.database(1).taken_over_from(tenure(&why))
    }

    pub async fn wait_for_servers(&self, host: HostId, count: usize) {
        let host = &self.hosts[host as usize];
        eventually(async || host.status().await.unwrap().servers.len() == count).await;
    }

    pub fn start_service(&mut self, bank: HostId) {
        if self.services[index(bank)].is_none() {
            self.services[index(bank)] = Some(self.serve(bank, self.database(bank)));
        }
    }

    /// Closes its connections wherever they are, as its death would.
    pub async fn stop_service(&mut self, bank: HostId) {
        let service = self.services[index(bank)].take().unwrap();
        service.abort();
        assert!(service.await.unwrap_err().is_cancelled());
    }

    /// Stops it, and deletes its log.
    pub async fn retire(&mut self, bank: HostId) {
        self.stop_service(bank).await;
        self.retire_stopped(bank).await;
    }

    pub async fn retire_stopped(&self, bank: HostId) {
        self.wait_for_servers(bank, 1).await;
        let (mut retire, host) = (Command::new(BINARY), self.cluster.layout().host(bank));
        retire.args(["retire", "db", "--delete-its-data", "--dir"]).arg(host);
        assert!(retire.status().unwrap().success());
    }

    /// A session that does not go through the adapter.
    pub async fn bypass(&self, bank: HostId) -> Client {
        connect(&self.address(bank)).await
    }

    /// The same, for another role.
    pub async fn session(&self, bank: HostId, user: &str) -> Client {
        connect(&format!("{} user={user}", self.address(bank))).await
    }

    /// The first column of every row, as such a session sees it.
    pub async fn peek(&self, bank: HostId, query: &str) -> Vec<String> {
        let rows = self.bypass(bank).await.query(query, &[]).await.unwrap();
        rows.iter().map(|row| row.get(0)).collect()
    }

    pub async fn prepared(&self, bank: HostId) -> Vec<String> {
        self.peek(bank, "SELECT gid FROM pg_prepared_xacts ORDER BY gid").await
    }

    pub async fn wait_until_blocked(&self, bank: HostId, sessions: usize) {
        let blocked = "SELECT mode FROM pg_locks WHERE NOT granted";
        eventually(async || self.peek(bank, blocked).await.len() == sessions).await;
    }

    pub async fn begin(&self) -> Transaction {
        self.hosts[0].begin().await.unwrap()
    }

    /// Runs these lines at the first bank, in a transaction of their own, which is tried once.
    pub async fn commit(&self, lines: &str) -> Result<String> {
        let txn = self.begin().await;
        let reply = sql(&txn, 1, lines).await?;
        txn.commit().await.map(|()| reply)
    }

    /// Runs a script at the first bank, past the adapter.
    pub async fn alter(&self, script: &str) {
        self.bypass(1).await.batch_execute(script).await.expect(script);
    }

    /// A cell, in a transaction of its own.
    pub async fn read(&self, bank: HostId, cell: u32) -> u64 {
        let read = |txn| async move { sql(&txn, bank, &get(cell)).await };
        self.hosts[3].transact(read).await.unwrap().parse().unwrap()
    }

    /// A transaction that is aborted after 8 s.
    pub async fn begin_briefly(&self) -> Transaction {
        self.hosts[0].with_timeout(PATIENCE).begin().await.unwrap()
    }

    /// Like [`Self::read`], but it gives up sooner, and says why.
    pub async fn try_read(&self, bank: HostId, cell: u32) -> Result<String> {
        let host = self.hosts[3].with_patience(PATIENCE).with_timeout(PATIENCE);
        host.transact(|txn| async move { sql(&txn, bank, &get(cell)).await }).await
    }

    /// Runs `lines` at the first bank, and adds one at the second. The transaction then stays in
    /// doubt until the second bank's vote is delivered.
    pub async fn leave_in_doubt(&self, lines: &str) -> (Held, JoinHandle<Result<()>>) {
        let txn = self.begin().await;
        sql(&txn, 1, lines).await.unwrap();
        sql(&txn, 2, &bump(0)).await.unwrap();
        let (late, commit) = (self.wire(2).hold("Ballot"), tokio::spawn(txn.commit()));
        let late = late.await;
        eventually(async || !self.hosts[1].status().await.unwrap().in_doubt.is_empty()).await;
        (late, commit)
    }

    /// Waits until all hosts are at rest, both services answer, and nothing is left prepared.
    pub async fn settle(&self) {
        for (id, host) in (0..).zip(&self.hosts) {
            let serves = |servers: &[String]| servers.len() == 1 + usize::from(BANKS.contains(&id));
            let rests =
                |it: amalgam::Status| it.open && it.transactions == 0 && serves(&it.servers);
            eventually(async || host.status().await.is_ok_and(rests)).await;
        }
        for bank in BANKS {
            self.read(bank, 0).await;
            eventually(async || self.prepared(bank).await.is_empty()).await;
        }
        self.cluster.check().unwrap();
    }
}

/// What a refusal tells the operator to vouch for.
pub fn tenure(refusal: &str) -> &str {
    refusal.split('"').nth(1).expect(refusal)
}

pub async fn connect(address: &str) -> Client {
    let (client, connection) = tokio_postgres::connect(address, NoTls).await.unwrap();
    tokio::spawn(connection);
    client
}

/// Runs each line as a statement, and replies with the last text that one returned. A line may also
/// be `reject`, `lock` a name, or start with `ignoring` its error or `dropping` it while it runs, or
/// with `carrying` a token meanwhile, or with `unlocked`, or with `cloning` its handle first.
pub async fn obey(mut txn: Sql, request: Bytes) -> Result<Bytes> {
    let mut reply = String::new();
    for line in str::from_utf8(&request).unwrap().lines() {
        match line.split_once(' ').unwrap_or((line, "")) {
            ("reject", _) => return Err(Error::rejected("as you wish")),
            ("lock", name) => txn.lock(name).await?,
            ("cloning", rest) => _ = txn.clone().execute(rest, &[]).await?,
            ("ignoring", rest) => _ = txn.execute(rest, &[]).await,
            ("carrying", rest) => {
                _ = txn.shared().carry(|_| txn.execute(rest, &[]), |_, _| false).await??
            }
            ("dropping", rest) => {
                _ = timeout(Duration::from_millis(50), txn.execute(rest, &[])).await
            }
            (first, rest) => {
                let rows = match first {
                    "unlocked" => txn.unlocked().query(rest, &[]).await?,
                    _ => txn.query(line, &[]).await?,
                };
                reply = rows.first().and_then(|row| row.try_get(0).ok()).unwrap_or(reply);
            }
        }
    }
    Ok(reply.into())
}

pub async fn sql(txn: &Caller, bank: HostId, lines: &str) -> Result<String> {
    let reply = txn.shared().call(bank, "db", lines.to_owned()).await?;
    Ok(String::from_utf8(reply.into()).unwrap())
}

pub fn get(cell: u32) -> String {
    format!("SELECT n::text FROM cells WHERE id = {cell}")
}

pub fn bump(cell: u32) -> String {
    format!("UPDATE cells SET n = n + 1 WHERE id = {cell}")
}

pub async fn eventually(mut holds: impl AsyncFnMut() -> bool) {
    let start = Instant::now();
    while !holds().await {
        assert!(start.elapsed() < LIMIT, "it never happened");
        sleep(Duration::from_millis(2)).await;
    }
}

pub fn signal(name: &str, pid: &str) {
    assert!(Command::new("kill").args([name, pid]).status().unwrap().success());
}

/// Stops a process of PostgreSQL while it sleeps. Awake, it may hold an inner lock, and all others would stop with it.
/// It can wake before the signal arrives, so only a look afterwards tells. The session must be a superuser's.
pub async fn stop_asleep(session: &Client, pid: &str) {
    let asleep = format!(
        "SELECT FROM pg_stat_activity WHERE pid = {pid} AND wait_event_type IN ('Activity', 'Client', 'Lock')"
    );
    let is_asleep = async || !session.query(&asleep, &[]).await.unwrap().is_empty();
    let stat = format!("/proc/{pid}/stat");
    eventually(async || {
        eventually(&is_asleep).await;
        signal("-STOP", pid);
        eventually(async || std::fs::read_to_string(&stat).unwrap().contains(") T ")).await;
        let has_slept_on = timeout(Duration::from_secs(1), is_asleep()).await == Ok(true);
        if !has_slept_on {
            signal("-CONT", pid);
        }
        has_slept_on
    })
    .await;
}

pub async fn tea(txn: &Caller) -> Result<()> {
    txn.shared().call(3, "inventory", "add tea 1").await.map(drop)
}

/// Closes a cycle with these two waits, and says why and when the first of them was aborted.
pub async fn first_abort(
    one: impl Future<Output = Result<()>>,
    other: impl Future<Output = Result<()>>,
) -> (Option<Reason>, Duration) {
    let closed = Instant::now();
    let ended = tokio::try_join!(one, other);
    (ended.err().and_then(|error| error.reason()), closed.elapsed())
}

#[track_caller]
pub fn assert_broken(case: &str, (reason, took): (Option<Reason>, Duration)) {
    println!("{case}: {reason:?} after {took:?}");
    let is_in_time = reason == Some(Reason::Deadlock) && took < Duration::from_secs(3);
    assert!(is_in_time, "{case}: {reason:?} after {took:?}");
}
