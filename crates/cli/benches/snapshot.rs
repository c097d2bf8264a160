//! Bookings beside an export of six large stores, and beside snapshots that begin without a break.
//!
//! `KEYS` sets the keys of each store, and `AMALGAM_BINARY` the program.

use std::{cell::Cell, env, process::Stdio, time::Duration};

use amalgam::{
    Bytes, Caller, Host, HostId, Result,
    store::{self, Access, Durability},
};
use amalgam_lab::cluster::{LocalCluster, Spec};
use futures::future::try_join_all;
use rand::{Rng, seq::index::sample};
use tokio::time::{Instant, sleep, sleep_until};

const HOSTS: HostId = 6;
const BOOKINGS_PER_S: u32 = 1000;
const PHASE: Duration = Duration::from_secs(4);
const PAGE_KEYS: u32 = 2000;

fn key(number: u32) -> String {
    format!("sku/{number:08}")
}

/// `fill`, `book` and `page`, each with the number of a key. `page` gives a line for each of the next keys.
async fn stock(mut txn: Access, request: Bytes) -> Result<Bytes> {
    let words: Vec<_> = str::from_utf8(&request).unwrap().split(' ').collect();
    let (number, mut page) = (words[1].parse().unwrap(), Vec::new());
    match words[..] {
        ["fill", _] => {
            for number in number..number + PAGE_KEYS {
                txn.put(key(number), "1000000").await?;
            }
        }
        ["book", _, delta] => {
            txn.get_for_update(key(number)).await?;
            txn.add(key(number), delta.parse().unwrap(), ..).await?;
        }
        _ => {
            let mut scan = txn.scan(key(number)..key(number + PAGE_KEYS));
            while let Some((key, value)) = scan.next().await? {
                page.extend([&key[..], b" ", &value, b"\n"].into_iter().flatten());
            }
        }
    }
    Ok(page.into())
}

/// Books at a steady rate until `other` is done, and prints what each saw.
async fn book_beside(hosts: &[Host], keys: u32, name: &str, other: impl Future<Output = String>) {
    let (start, is_done) = (Instant::now(), Cell::new(false));
    let clerk = async {
        let mut bookings = Vec::new();
        for number in (0..).take_while(|_| !is_done.get()) {
            sleep_until(start + Duration::from_secs(1) * number / BOOKINGS_PER_S).await;
            let (rng, began) = (&mut rand::rng(), Instant::now());
            let mut places = sample(rng, HOSTS as usize, 3).into_vec();
            places.sort_unstable();
            // A few keys are far busier than the rest.
            let calls = Vec::from_iter(places.into_iter().zip([2, -1, -1]).map(|(host, delta)| {
                let number = (f64::from(keys).powf(rng.random()) - 1.0) as u32;
                (host as HostId, format!("book {number} {delta}"))
            }));
            let host = hosts[number as usize % hosts.len()].with_patience(Duration::ZERO);
            bookings.push(tokio::spawn(async move {
                let mut txn = host.begin().await?;
                for (host, request) in calls {
                    txn.call(host, "stock", request).await?;
                }
                txn.commit().await.map(|()| began.elapsed())
            }));
        }
        try_join_all(bookings).await.unwrap()
    };
    let other = async { (other.await, is_done.set(true)).0 };
    let (bookings, said) = tokio::join!(clerk, other);
    let mut times = Vec::from_iter(bookings.iter().flatten().copied());
    times.sort_unstable();
    let [p50, p99, most] = [50, 99, 100].map(|it| times[(times.len() - 1) * it / 100]);
    let (all, failed) = (bookings.len(), bookings.len() - times.len());
    println!(
        "{name}: {failed} of {all} failed, p50 {p50:.1?}, p99 {p99:.1?}, max {most:.1?}; {said}"
    );
}

/// Reads all stores side by side through their handlers, and gives the sum of the values.
async fn export(txn: Caller, keys: u32) -> Result<u64> {
    let sums = (0..HOSTS).map(|host| {
        let mut txn = txn.clone();
        async move {
            let mut sum = 0;
            for number in (0..keys).step_by(PAGE_KEYS as usize) {
                let page = txn.call(host, "stock", format!("page {number}")).await?;
                let lines = str::from_utf8(&page).unwrap().lines();
                sum += lines.map(|it| it[13..].parse::<u64>().unwrap()).sum::<u64>();
            }
            Ok::<_, amalgam::Error>(sum)
        }
    });
    Ok(try_join_all(sums).await?.into_iter().sum())
}

#[tokio::main(worker_threads = 2)]
async fn main() -> anyhow::Result<()> {
    let binary = env::var("AMALGAM_BINARY").unwrap_or(env!("CARGO_BIN_EXE_amalgam").into());
    let keys: u32 = env::var("KEYS").map_or(Ok(1_000_000), |it| it.parse())?;
    let directory = tempfile::tempdir()?;
    let cluster = LocalCluster::start(Spec::new(&binary, directory.path().join("c"), HOSTS))?;
    let hosts = try_join_all((0..HOSTS).map(|host| Host::connect(cluster.socket(host)))).await?;
    for socket in (0..HOSTS).map(|host| cluster.socket(host)) {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let serve = || store::serve(socket, "stock", Durability::Recoverable, stock);
        std::thread::spawn(move || runtime.block_on(serve()));
    }
    let fills = hosts.iter().map(|host| async move {
        while !host.status().await?.servers.contains(&"stock".into()) {
            sleep(Duration::from_millis(10)).await;
        }
        for number in (0..keys).step_by(PAGE_KEYS as usize) {
            host.transact(|mut txn| txn.call(host.id(), "stock", format!("fill {number}"))).await?;
        }
        anyhow::Ok(())
    });
    try_join_all(fills).await?;
    sleep(PHASE).await;

    let stores = || (0..HOSTS).map(|host| (host, "stock"));
    let reader = Host::connect(cluster.socket(0)).await?.with_timeout(Duration::from_secs(600));
    let idle = || async { (sleep(PHASE).await, String::new()).1 };
    book_beside(&hosts, keys, "alone", idle()).await;
    let exports = async {
        let (start, mut exports) = (Instant::now(), 0);
        while start.elapsed() < PHASE {
            let reader = reader.clone();
            let sum =
                tokio::spawn(
                    async move { reader.snapshot(stores(), |txn| export(txn, keys)).await },
                );
            assert_eq!(sum.await.unwrap().unwrap(), u64::from(HOSTS * keys) * 1_000_000);
            exports += 1;
        }
        format!("{:.2?} each", start.elapsed() / exports)
    };
    book_beside(&hosts, keys, "handlers", exports).await;
    let command = async {
        let (start, mut command) = (Instant::now(), tokio::process::Command::new(&binary));
        command.args(["store", "export", "--socket"]).arg(cluster.socket(0)).stdout(Stdio::null());
        command.args((0..HOSTS).map(|host| format!("{host}/stock")));
        assert!(command.status().await.unwrap().success());
        format!("{:.2?}", start.elapsed())
    };
    book_beside(&hosts, keys, "command", command).await;
    let openings = async {
        let (start, mut times) = (Instant::now(), Vec::new());
        while start.elapsed() < PHASE {
            let began = Instant::now();
            reader.with_snapshot(stores()).begin().await.unwrap().abort();
            times.push(began.elapsed());
        }
        times.sort_unstable();
        format!(
            "{} in {:.1?} each, max {:.1?}",
            times.len(),
            times[times.len() / 2],
            times.last().unwrap()
        )
    };
    book_beside(&hosts, keys, "openings", openings).await;
    book_beside(&hosts, keys, "alone", idle()).await;
    Ok(())
}
