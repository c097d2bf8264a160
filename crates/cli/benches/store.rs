//! A store's memory, its scans and large values, and a Python store beside a Rust one.
//!
//! `cargo bench --bench store`. For the last, set `PYTHON` to an interpreter that has the package.
//! With `-- rates` it measures only commits a second.

use std::{
    cell::Cell,
    fs,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    path::PathBuf,
    time::{Duration, Instant},
};

use amalgam::{
    Bytes, Caller, Host,
    store::{self, Access, Durability},
};
use amalgam_lab::{
    cluster::{LocalCluster, Spec},
    faults::Fault,
};
use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;

const ROWS: u64 = 1_000_000;
const ROWS_PER_CALL: u64 = 1000;
const LARGE_MIB: u64 = 100;
const CLIENTS: u64 = 256;
const RUN: Duration = Duration::from_secs(3);

/// The same as [`stock`]: on the bindings, and as a stateless server that calls [`store_server`].
const PYTHON_STOCK: &str = "
import asyncio
from amalgam import server, store
async def stock(stock, key):
    if not key:
        return str(sum([int(count) async for _, count in stock.scan()]))
    await stock.put(key, str(int(await stock.get_for_update(key) or 0) + 1))
    return b''
class Remote(server.Server):
    async def handle(self, call, key):
        count = await call.call(1, 'store-server', key)
        return await call.call(1, 'store-server', b'%s=%d' % (key, int(count or 0) + 1)) if key else count
async def remote(_):
    return Remote()
async def main():
    await asyncio.gather(store.serve('python', stock), server.serve('remote', server.Style.STATELESS, remote))
asyncio.run(main())
";

/// Adds one to a key, or else sums up all.
async fn stock(mut txn: Access, key: Bytes) -> amalgam::Result<Bytes> {
    if key.is_empty() {
        let (mut scan, mut sum) = (txn.scan_prefix(""), 0);
        while let Some((_, count)) = scan.next().await? {
            sum += number(&count);
        }
        return Ok(sum.to_string().into());
    }
    let count = txn.get_for_update(&key).await?.map_or(0, |count| number(&count));
    txn.put(key, (count + 1).to_string()).await.map(|()| Bytes::new())
}

/// The design that lost to the bindings. See `journal/python-store.md`.
async fn store_server(mut txn: Access, request: Bytes) -> amalgam::Result<Bytes> {
    match str::from_utf8(&request).unwrap().split_once('=') {
        _ if request.is_empty() => stock(txn, request).await,
        Some((key, value)) => txn.put(key, value).await.map(|()| Bytes::new()),
        None => txn.get_for_update(&request).await.map(Option::unwrap_or_default),
    }
}

async fn rows(mut txn: Access, request: Bytes) -> amalgam::Result<Bytes> {
    match &request[..] {
        b"" => {}
        b"append" => txn.append("large", vec![7; 1 << 20]).await?,
        b"scan" => {
            let (mut scan, mut count) = (txn.scan_prefix(""), 0);
            while scan.next().await?.is_some() {
                count += 1;
            }
            assert_eq!(count, ROWS);
        }
        first => {
            for row in number(first)..number(first) + ROWS_PER_CALL {
                txn.put(format!("{:016x}", scatter(row)), [7; 16]).await?;
            }
        }
    }
    Ok(Bytes::new())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    // `cargo test --all-targets` runs this too, without the flag.
    if !std::env::args().any(|argument| argument == "--bench") {
        return Ok(());
    }
    let directory = tempfile::tempdir()?;
    let cluster =
        LocalCluster::start(Spec::new(env!("CARGO_BIN_EXE_amalgam"), directory.path(), 4))?;
    let host = Host::connect(cluster.socket(0)).await?.with_timeout(Duration::from_secs(120));
    if !std::env::args().any(|argument| argument == "rates") {
        sizes(&cluster, &host).await?;
    }
    rates(&cluster, &host, std::env::var_os("PYTHON").map(Into::into)).await
}

async fn sizes(cluster: &LocalCluster, host: &Host) -> Result<()> {
    run_on_own_thread(store::serve(cluster.socket(1), "rows", Durability::Recoverable, rows));
    await_server(host, "rows").await;
    let resident = || proc_field("self/status", "VmRSS:");
    let before = resident()?;
    for first in (0..ROWS).step_by(ROWS_PER_CALL as usize) {
        call(host, "rows", &first.to_string()).await?;
    }
    println!("a 32-byte entry takes {} bytes", (resident()? - before) * 1024 / ROWS);
    for _ in 0..3 {
        let start = Instant::now();
        call(host, "rows", "scan").await?;
        println!("a scan of {ROWS} keys takes {:.0?}", start.elapsed());
    }
    cluster.heal(cluster.apply(Fault::Kill, &[1])?)?;
    let start = Instant::now();
    await_server(host, "rows").await;
    println!("a restart takes {:.0?}", start.elapsed());

    run_on_own_thread(store::serve(cluster.socket(1), "large", Durability::Recoverable, rows));
    await_server(host, "large").await;
    let logged = || {
        cluster
            .hosts()
            .into_iter()
            .map(|it| Ok(cluster.status(it)?.counters["log_bytes"]))
            .sum::<Result<u64>>()
    };
    let (start, before) = (Instant::now(), logged()?);
    let mut txn = host.begin().await?;
    for _ in 0..LARGE_MIB {
        txn.call(1, "large", "append").await?;
    }
    txn.commit().await?;
    let took = start.elapsed();
    // Any checkpoint that follows counts too.
    tokio::time::sleep(took * 2).await;
    let ratio = (logged()? - before) as f64 / (LARGE_MIB << 20) as f64;
    println!("{LARGE_MIB} MiB take {took:.1?}, and four replicas log {ratio:.1} bytes for each");
    Ok(())
}

async fn rates(cluster: &LocalCluster, host: &Host, python: Option<PathBuf>) -> Result<()> {
    run_on_own_thread(store::serve(cluster.socket(1), "rust", Durability::Recoverable, stock));
    run_on_own_thread(store::serve(
        cluster.socket(1),
        "store-server",
        Durability::Recoverable,
        store_server,
    ));
    let start_python = |python| {
        let mut python = tokio::process::Command::new(python);
        python.args(["-c", PYTHON_STOCK]).env("AMALGAM_SOCKET", cluster.socket(1));
        python.kill_on_drop(true).spawn()
    };
    let python = python.map(start_python).transpose()?;
    let python_ns = || {
        let Some(python) = &python else { return anyhow::Ok(0) };
        let schedule =
            fs::read(format!("/proc/{}/schedstat", python.id().context("it has ended")?))?;
        Ok(number(schedule.split(|&byte| byte == b' ').next().unwrap()))
    };
    let stores = ["rust", "python", "remote"].map(|name| (name, Cell::new(0)));
    let stores = &stores[..if python.is_some() { stores.len() } else { 1 }];
    for (name, count) in stores.iter().cycle().take(3 * stores.len()) {
        await_server(host, name).await;
        let (start, before, ns_before) = (Instant::now(), count.get(), python_ns()?);
        let client = |_| async {
            while start.elapsed() < RUN {
                // The square makes low keys far busier than the rest.
                let key = (scatter(count.replace(count.get() + 1)) >> 48).pow(2) >> 12;
                call(host, name, &key.to_string()).await?;
            }
            anyhow::Ok(())
        };
        try_join_all((0..CLIENTS).map(client)).await?;
        let rate = (count.get() - before) as f64 / start.elapsed().as_secs_f64();
        let us = (python_ns()? - ns_before) / 1000 / (count.get() - before);
        ensure!(number(&call(host, name, "").await?) == count.get(), "the sum is wrong");
        println!("{name}: {rate:.0} commits a second, and {us} us of Python for each");
    }
    Ok(())
}

fn run_on_own_thread(server: impl Future + Send + 'static) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    std::thread::spawn(move || _ = runtime.block_on(server));
}

async fn await_server(host: &Host, name: &str) {
    while call(host, name, "").await.is_err() {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

async fn call(host: &Host, name: &str, request: &str) -> amalgam::Result<Bytes> {
    host.transact(|mut txn: Caller| async move { txn.call(1, name, request.to_owned()).await })
        .await
}

fn proc_field(file: &str, name: &str) -> Result<u64> {
    let text = fs::read_to_string(format!("/proc/{file}"))?;
    let mut words = text.split_whitespace().skip_while(|word| *word != name);
    Ok(words.nth(1).context("no such field")?.parse()?)
}

fn number(text: &[u8]) -> u64 {
    str::from_utf8(text).unwrap().parse().unwrap()
}

fn scatter(row: u64) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(row)
}
