//! What bulk data does to small commits, and how fast a host with 1 GB of state comes back.
//!
//! `cargo bench --bench bulk` needs 15 GB under TMPDIR, which should be a real disk. With `-- backups` it measures
//! a backup and a restore instead, and needs 6 GB. The backup goes under BACKUP_DIR, or else TMPDIR.
//! With `-- failovers` it measures how long a service is away when a standby takes it over, and needs 20 GB.
//! With `-- restarts` it restarts a store's daemon, and its process without and with a standby. That needs 25 GB.

use std::{
    path::Path,
    pin::pin,
    process::Stdio,
    sync::Arc,
    time::{Duration, Instant},
};

use amalgam::{
    Bytes, Host, HostId,
    store::{self, Access, Durability},
};
use amalgam_lab::{
    cluster::{Hosts, LocalCluster, Spec},
    faults::Fault,
};
use anyhow::{Result, ensure};
use freight::files;
use futures::future::try_join_all;
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use tokio::{
    process::{Child, Command},
    task::spawn_blocking,
    time::{interval, sleep},
};

const HOSTS: u32 = 5;
/// The host with the state. The small commits are born on the next, which is one of its guardians.
const LADEN: HostId = 0;
const SMALL_GAP: Duration = Duration::from_millis(2);
const FILES: usize = 10;
const FILE_BYTES: usize = 100_000_000;
const ROWS: u32 = 5_000_000;
const ROW_BYTES: usize = 200;
const ROWS_PER_CALL: u32 = 1000;
/// With a socket in this variable, the program is the store `rows`.
const SERVE_AT: &str = "BULK_SERVE_AT";

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    // `cargo test --all-targets` runs this too, without the flag.
    let is_given = |word| std::env::args().any(|argument| argument == word);
    if let Some(socket) = std::env::var_os(SERVE_AT) {
        store::serve(socket, "rows", Durability::Recoverable, rows).await?;
    } else if is_given("--bench") && is_given("failovers") {
        let shapes = [
            ("small", ROWS / 100, ROW_BYTES),
            ("wide", 16_000, 62_500),
            ("narrow", ROWS, ROW_BYTES),
        ];
        for (name, rows, row_bytes) in shapes {
            if is_given(name) || !shapes.iter().any(|it| is_given(it.0)) {
                failovers(rows, row_bytes).await?;
            }
        }
    } else if is_given("--bench") && is_given("restarts") {
        if !is_given("narrow") {
            restarts(ROWS / 100).await?;
        }
        restarts(ROWS).await?;
    } else if is_given("--bench") && is_given("backups") {
        backups().await?;
    } else if is_given("--bench") {
        large_files().await?;
        small_rows().await?;
    }
    Ok(())
}

struct Bench {
    cluster: Arc<LocalCluster>,
    host: Host,
    _directory: tempfile::TempDir,
}

async fn large_files() -> Result<()> {
    println!("1 GB in {FILES} files");
    let bench = Bench::start(None).await?;
    bench.measure("nothing", LADEN, idle(5)).await?;
    bench.measure("the uploads", LADEN, bench.upload_files()).await?;
    bench.crash_and_wipe("files", &format!("read {} 1000", FILES - 1)).await
}

async fn idle(seconds: u64) -> Result<()> {
    sleep(Duration::from_secs(seconds)).await;
    Ok(())
}

/// Without checkpoints, so that the log has just the 1 GB.
async fn backups() -> Result<()> {
    let bench = Bench::start(Some(1 << 40)).await?;
    bench.upload_files().await?;
    let place = std::env::var_os("BACKUP_DIR").map_or_else(std::env::temp_dir, Into::into);
    let (vault, restored) = (tempfile::tempdir_in(place)?, tempfile::tempdir()?);
    let amalgam = |line: &str, directory: &Path| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_amalgam"));
        command.args(line.split(' ')).arg(vault.path()).arg("--dir").arg(directory);
        command.stdout(Stdio::null()).stderr(Stdio::null()).kill_on_drop(true).spawn()
    };
    for _ in 0..3 {
        std::fs::remove_dir_all(vault.path())?;
        bench.measure_in_turns(amalgam("backup --to", bench.cluster.directory())?).await?;
    }
    drop(bench);
    for _ in 0..3 {
        let (start, new) = (Instant::now(), restored.path().join("new"));
        ensure!(amalgam("restore", &new)?.wait().await?.success(), "the restore failed");
        let written = start.elapsed();
        let hosts = Hosts::Existing((0..HOSTS).collect());
        let cluster = LocalCluster::start(Spec { hosts, ..spec(&new) })?;
        let host = Host::connect(cluster.socket(LADEN)).await?;
        let read =
            |mut txn: amalgam::Caller| async move { txn.call(LADEN, "files", "read 9 1000").await };
        ensure!(host.transact(read).await?.starts_with(&[7]), "the data is gone");
        println!("  a restore   {written:.1?}; the data is served after {:.1?}", start.elapsed());
        drop(cluster);
        std::fs::remove_dir_all(new)?;
    }
    Ok(())
}

fn spec(directory: &Path) -> Spec {
    Spec::new(env!("CARGO_BIN_EXE_amalgam"), directory, HOSTS)
        .service("files", ["freight", "files"])
        .service("inventory", ["freight", "inventory"])
}

async fn small_rows() -> Result<()> {
    println!("1 GB in {ROWS} rows");
    let bench = Bench::start(None).await?;
    let socket = bench.cluster.socket(LADEN);
    std::thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        anyhow::Ok(runtime.block_on(store::serve(socket, "rows", Durability::Recoverable, rows))?)
    });
    while !bench.cluster.status(LADEN)?.servers.contains(&"rows".into()) {}
    bench.measure("filling", LADEN, bench.fill(ROWS, ROW_BYTES, 1)).await?;
    bench.crash_and_wipe("rows", &(ROWS - 1).to_string()).await
}

/// The service goes from host 0 to a standby that has nothing, then to one that has followed it, and then back.
async fn failovers(rows: u32, row_bytes: usize) -> Result<()> {
    println!("{rows} rows of {row_bytes} bytes");
    let bench = Bench::start(Some(1 << 40)).await?;
    let serve = |host| bench.serve_rows(host);
    let service = async |line: &str| bench.service(line).await;
    let read = async || bench.read_row(rows - 1).await;
    let mut process = serve(LADEN)?;
    while !bench.cluster.status(LADEN)?.servers.contains(&"rows".into()) {}
    bench.fill(rows, row_bytes, 1).await?;
    service("add table --is rows@0 --standby 2,3").await?;
    // Standbys claim nothing that has only just been named.
    idle(2).await?;

    for (name, from, to) in [("cold", LADEN, 2), ("warm", 2, 3)] {
        let (mut standby, mut applied) = (None, None);
        if name == "warm" {
            standby = Some(serve(to)?);
            bench.measure("catching up", to, bench.wait_until_quiet(to, "previews")).await?;
        }
        let failover = async {
            applied = Some(bench.cluster.apply(Fault::Kill, &[from])?);
            process = standby.map_or_else(|| serve(to), Ok)?;
            read().await
        };
        bench.measure(name, to, failover).await?;
        applied.map_or(Ok(()), |it| bench.cluster.heal(it))?;
    }
    let _follower = serve(LADEN)?;
    bench.wait_until_quiet(LADEN, "previews").await?;
    let planned = async { service("move table --to 0").await.and(read().await) };
    bench.measure("planned", LADEN, planned).await
}

/// Each time is from a kill until a read returns.
async fn restarts(rows: u32) -> Result<()> {
    println!("{rows} rows of {ROW_BYTES} bytes");
    let bench = Bench::start(Some(1 << 40)).await?;
    let mut process = bench.serve_rows(LADEN)?;
    while !bench.cluster.status(LADEN)?.servers.contains(&"rows".into()) {}
    let start = Instant::now();
    bench.fill(rows, ROW_BYTES, 8).await?;
    println!("  filling                     {:.2?}", start.elapsed());
    bench.service("add table --is rows@0").await?;
    idle(2).await?;

    let start = Instant::now();
    bench.cluster.heal(bench.cluster.apply(Fault::KillManager, &[LADEN])?)?;
    bench.read_row(rows - 1).await?;
    println!("  its daemon                  {:.2?}", start.elapsed());

    let mut _standby = None;
    for name in ["its process", "its process, with a standby"] {
        if name.ends_with("standby") {
            bench.service("add table --is rows@0 --standby 2").await?;
            _standby = Some(bench.serve_rows(2)?);
            bench.wait_until_quiet(2, "previews").await?;
        }
        let (running, start) = (memory_mb(&process, "VmRSS:")?, Instant::now());
        process.start_kill()?;
        sleep(Duration::from_millis(100)).await;
        process = bench.serve_rows(LADEN)?;
        bench.read_row(rows - 1).await?;
        let (time, peak) = (start.elapsed(), memory_mb(&process, "VmHWM:")?);
        println!("  {name:27} {time:.2?}; it ran in {running} MB, and starts in {peak}");
    }
    Ok(())
}

fn memory_mb(process: &Child, field: &str) -> Result<u64> {
    let status = std::fs::read_to_string(format!("/proc/{}/status", process.id().unwrap_or(0)))?;
    let mut words = status.split_whitespace().skip_while(|&it| it != field);
    Ok(words.nth(1).unwrap_or_default().parse::<u64>()? * 1024 / 1_000_000)
}

/// `FIRST BYTES` writes a run of rows, scattered over the keys. `ROW` reads one.
async fn rows(mut txn: Access, request: Bytes) -> amalgam::Result<Bytes> {
    let key = |row: u32| u64::from(row).wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes();
    let request = String::from_utf8_lossy(&request);
    let mut numbers = request.split(' ').map_while(|it| it.parse::<u32>().ok());
    let first = numbers.next().unwrap_or_default();
    let Some(bytes) = numbers.next() else {
        return Ok(txn.get(key(first)).await?.unwrap_or_default());
    };
    let value = vec![7; bytes as usize - 8];
    for row in first..first + ROWS_PER_CALL {
        txn.put(key(row), &value).await?;
    }
    Ok(Bytes::new())
}

impl Bench {
    async fn start(checkpoint_bytes: Option<u64>) -> Result<Self> {
        let directory = tempfile::tempdir()?;
        let mut spec = spec(directory.path());
        spec.settings.checkpoint_bytes = checkpoint_bytes;
        let cluster = Arc::new(LocalCluster::start(spec)?);
        let long = Duration::from_secs(300);
        let host = Host::connect(cluster.socket(LADEN + 1)).await?;
        Ok(Self {
            cluster,
            host: host.with_timeout(long).with_patience(long),
            _directory: directory,
        })
    }

    fn serve_rows(&self, host: HostId) -> std::io::Result<Child> {
        let mut command = Command::new(std::env::current_exe()?);
        command.env(SERVE_AT, self.cluster.socket(host)).kill_on_drop(true).spawn()
    }

    async fn service(&self, line: &str) -> Result<()> {
        let mut command = Command::new(env!("CARGO_BIN_EXE_amalgam"));
        command.arg("service").args(line.split(' ')).arg("--dir").arg(self.cluster.directory());
        ensure!(command.output().await?.status.success(), "`service {line}` has failed");
        Ok(())
    }

    /// Returns once the service `table` has answered with this row.
    async fn read_row(&self, row: u32) -> Result<()> {
        let call = |mut txn: amalgam::Caller| async move {
            txn.call_service("table", row.to_string()).await
        };
        // Without a pause that grows, which would be in the figure.
        let impatient = self.host.clone().with_patience(Duration::ZERO);
        loop {
            match impatient.transact(call).await {
                Ok(row) if row.is_empty() => anyhow::bail!("the data is gone"),
                Ok(_) => return Ok(()),
                Err(_) => sleep(SMALL_GAP).await,
            }
        }
    }

    async fn fill(&self, rows: u32, row_bytes: usize, writers: u32) -> Result<()> {
        let fill_share = async |share: u32| {
            let firsts = (0..rows).step_by(ROWS_PER_CALL as usize).skip(share as usize);
            for first in firsts.step_by(writers as usize) {
                let fill = |mut txn: amalgam::Caller| async move {
                    txn.call(LADEN, "rows", format!("{first} {row_bytes}")).await
                };
                self.host.transact(fill).await?;
            }
            Ok(())
        };
        try_join_all((0..writers).map(fill_share)).await.map(drop)
    }

    async fn upload_files(&self) -> Result<()> {
        let content = &vec![7; FILE_BYTES];
        for name in &(0..FILES).map(|file| file.to_string()).collect::<Vec<_>>() {
            let upload =
                |mut txn| async move { files::upload(&mut txn, LADEN, name, content).await };
            self.host.transact(upload).await?;
        }
        Ok(())
    }

    /// Times each fault until this request is answered with data.
    async fn crash_and_wipe(&self, service: &str, request: &str) -> Result<()> {
        for (name, fault) in [("a restart", Fault::Kill), ("a rebuild", Fault::Wipe)] {
            self.wait_until_quiet(LADEN, "records").await?;
            let applied = self.cluster.apply(fault, &[LADEN])?;
            let comeback = async {
                let cluster = self.cluster.clone();
                spawn_blocking(move || cluster.heal(applied)).await??;
                let read = |mut txn: amalgam::Caller| async move {
                    txn.call(LADEN, service, request.to_owned()).await
                };
                ensure!(!self.host.transact(read).await?.is_empty(), "the data is gone");
                Ok(())
            };
            self.measure(name, LADEN + 2, comeback).await?;
        }
        self.cluster.check()
    }

    /// Lets a checkpoint or an import that is under way finish.
    async fn wait_until_quiet(&self, host: HostId, counter: &str) -> Result<()> {
        let written = || anyhow::Ok(self.cluster.status(host)?.counters.get(counter).copied());
        loop {
            let before = written()?;
            // A store may take seconds over what it has gathered.
            idle(if counter == "previews" { 8 } else { 1 }).await?;
            if written()? == before {
                return Ok(());
            }
        }
    }

    /// Times `work`, and small commits to `target` meanwhile, each from when it was due.
    async fn measure(
        &self,
        name: &str,
        target: HostId,
        work: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let start = Instant::now();
        let waits = self.small_commits(target, work).await?;
        report(name, start.elapsed(), target, waits);
        Ok(())
    }

    /// Stops the backup for every other turn, so that whatever else slows the machine hits both sides alike.
    async fn measure_in_turns(&self, mut backup: Child) -> Result<()> {
        let pid = Pid::from_raw(backup.id().expect("it has just started") as i32);
        let (mut waits, mut turns) = ([Vec::new(), Vec::new()], 0);
        while backup.try_wait()?.is_none() {
            for (signal, waits) in [Signal::SIGSTOP, Signal::SIGCONT].into_iter().zip(&mut waits) {
                kill(pid, signal)?;
                waits.extend(self.small_commits(LADEN, idle(1)).await?);
            }
            turns += 1;
        }
        ensure!(backup.wait().await?.success(), "the backup failed");
        for (name, waits) in ["no backup", "a backup"].into_iter().zip(waits) {
            report(name, Duration::from_secs(turns), LADEN, waits);
        }
        Ok(())
    }

    async fn small_commits(
        &self,
        target: HostId,
        work: impl Future<Output = Result<()>>,
    ) -> Result<Vec<Duration>> {
        let mut work = pin!(work);
        let (mut ticks, mut commits) = (interval(SMALL_GAP), Vec::new());
        loop {
            let due = tokio::select! {
                done = &mut work => break done?,
                due = ticks.tick() => due,
            };
            let (host, request) = (self.host.clone(), format!("add {} 1", commits.len() % 1000));
            commits.push(tokio::spawn(async move {
                let request = &request;
                let add = |mut txn: amalgam::Caller| async move {
                    txn.call(target, "inventory", request.clone()).await
                };
                host.transact(add).await.map(|_| due.elapsed())
            }));
        }
        Ok(try_join_all(commits).await?.into_iter().collect::<Result<_, _>>()?)
    }
}

fn report(name: &str, took: Duration, target: HostId, mut waits: Vec<Duration>) {
    waits.sort();
    let ms = |percent: usize| waits[(waits.len() - 1) * percent / 100].as_secs_f64() * 1e3;
    let ([p50, p99, max], seconds) = ([50, 99, 100].map(ms), took.as_secs_f64());
    println!(
        "  {name:<12}{seconds:>6.2} s; small commits on host {target}: \
         p50 {p50:.1} ms, p99 {p99:.1} ms, max {max:.1} ms"
    );
}
