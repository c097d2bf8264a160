//! Snapshots beside writers, while hosts are killed, paused and cut off, and a store fails over.
//!
//! `SNAPSHOT_FAULTS=N` sets the number of faults.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use amalgam::{
    Bytes, Caller, Error, Host, HostId, Plan, Result,
    snapshot::StoreName,
    store::{self, Access, Durability, Options},
};
use amalgam_lab::faults::Fault;
use futures::future::join_all;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::index::sample};
use tokio::{task::spawn_blocking, time::sleep};

use super::checker::{Contents, SHOWN_STORES, Snapshot, Writer, judge};
use crate::fleet::{ALL, Fleet, eventually};

/// Store 0 is a service with standbys. Each other is on the host with its number.
const STORES: usize = SHOWN_STORES + 1;
const KEYS: u32 = 6;
const WRITERS: u64 = 8;
/// So many snapshots must succeed after each fault.
const SNAPSHOTS: usize = 15;

/// `mark NUMBER KEY` gives the number that the key had, and `list` gives the counter and all numbers.
async fn marks(mut txn: Access, request: Bytes) -> Result<Bytes> {
    if let ["mark", number, key] = Vec::from_iter(str::from_utf8(&request).unwrap().split(' '))[..]
    {
        let replaced = txn.get_for_update(key).await?;
        txn.put(key, number).await?;
        txn.put(format!("n/{number}"), number).await?;
        txn.add("count", 1, ..).await?;
        return Ok(replaced.unwrap_or_default());
    }
    let (mut words, mut scan) =
        (vec![txn.count("count").await?.to_string().into()], txn.scan_prefix("n/"));
    while let Some((_, number)) = scan.next().await? {
        words.push(number);
    }
    Ok(words.join(&b' ').into())
}

fn name_of(store: usize) -> StoreName {
    if store == 0 { "roaming".into() } else { (store as HostId, "marks").into() }
}

async fn call(txn: &mut Caller, store: usize, request: String) -> Result<Vec<u64>> {
    let reply = match name_of(store) {
        StoreName { host: Some(host), name } => txn.call(host, &name, request).await?,
        StoreName { host: None, name } => txn.call_service(&name, request).await?,
    };
    Ok(numbers_in(&reply))
}

fn numbers_in(reply: &[u8]) -> Vec<u64> {
    str::from_utf8(reply).unwrap().split_whitespace().map(|it| it.parse().unwrap()).collect()
}

/// Marks one hot key in each store, and gives the numbers that they had, if it has heard them.
async fn mark_by_plan(host: &Host, stores: &[usize], number: u64) -> Result<Vec<u64>> {
    let (mut plan, request) = (Plan::new(), format!("mark {number} 0"));
    for &store in stores {
        match name_of(store) {
            StoreName { host: Some(host), name } => plan.call(host, &name, request.clone()),
            StoreName { host: None, name } => plan.call_service(&name, request.clone()),
        };
    }
    let committed = host.begin_plan(&plan, None).await?.commit().await?;
    Ok(committed.replies.iter().flatten().flat_map(|it| numbers_in(it)).collect())
}

#[derive(Default)]
struct Record {
    /// Three writers in four send plans, which are born on one host and so can take locks early.
    has_plans: bool,
    writers: RefCell<BTreeMap<u64, Writer>>,
    snapshots: RefCell<Vec<Snapshot>>,
    whole_snapshots: Cell<usize>,
    is_over: Cell<bool>,
}

impl Record {
    async fn write(&self, hosts: &[Host], client: u64) {
        let mut rng = SmallRng::seed_from_u64(client);
        for number in (client..).step_by(WRITERS as usize).take_while(|_| !self.is_over.get()) {
            let stores = sample(&mut rng, STORES, 2).into_vec();
            let (began, mut replaced) = (Instant::now(), Vec::new());
            let ended = async {
                if self.has_plans && !client.is_multiple_of(4) {
                    replaced = mark_by_plan(&hosts[1], &stores, number).await?;
                    return Ok(());
                }
                let mut txn = hosts[rng.random_range(0..hosts.len())].begin().await?;
                for &store in &stores {
                    let request = format!("mark {number} {}", rng.random_range(0..KEYS));
                    replaced.extend(call(&mut txn, store, request).await?);
                    if rng.random_ratio(1, 4) {
                        sleep(Duration::from_millis(rng.random_range(0..10))).await;
                    }
                }
                if rng.random_ratio(1, 10) {
                    Err(Error::veto("by chance"))
                } else {
                    txn.commit().await
                }
            };
            let ended = ended.await;
            let acknowledged = ended.is_ok().then(Instant::now);
            let has_aborted = !matches!(ended, Ok(()) | Err(Error::Unknown(_)));
            let writer = Writer { stores, replaced, began, acknowledged, has_aborted };
            self.writers.borrow_mut().insert(number, writer);
            if has_aborted {
                sleep(Duration::from_millis(20)).await;
            }
        }
    }

    /// It reads each store twice, and goes on after an error.
    async fn read(&self, hosts: &[Host], pause: Duration) {
        for host in hosts.iter().cycle().take_while(|_| !self.is_over.get()) {
            let mut snapshot = Snapshot { began: Instant::now(), reads: Vec::new() };
            let Ok(mut txn) = host.with_snapshot((0..SHOWN_STORES).map(name_of)).begin().await
            else {
                sleep(Duration::from_millis(20)).await;
                continue;
            };
            for store in (0..2 * SHOWN_STORES).map(|it| it % SHOWN_STORES) {
                if let Ok([count, numbers @ ..]) =
                    call(&mut txn, store, "list".into()).await.as_deref()
                {
                    let numbers = numbers.iter().copied().collect();
                    snapshot.reads.push((store, Contents { numbers, count: *count as usize }));
                }
                sleep(pause).await;
            }
            let is_whole = snapshot.reads.len() == 2 * SHOWN_STORES;
            self.whole_snapshots.update(|it| it + usize::from(is_whole));
            self.snapshots.borrow_mut().push(snapshot);
        }
    }

    async fn await_snapshots(&self) {
        let wanted = self.whole_snapshots.get() + SNAPSHOTS;
        eventually(async || self.whole_snapshots.get() >= wanted).await;
    }
}

#[tokio::test]
async fn no_snapshot_is_a_mix_or_stale_while_hosts_fail() {
    let cut = || Fault::Cut { one_way: false };
    let faults = || [Fault::Kill, Fault::Pause, Fault::PowerLoss, cut(), Fault::KillManager];
    endure(Fleet::implicit(4, |spec| spec.rigged = true).await, false, faults).await;
}

#[tokio::test]
async fn no_snapshot_is_a_mix_or_stale_beside_early_locks_while_hosts_are_wiped() {
    endure_wipes(false).await;
}

#[tokio::test]
async fn no_snapshot_is_a_mix_or_stale_where_machines_are_never_rolled_back() {
    endure_wipes(true).await;
}

async fn endure_wipes(word: bool) {
    let word = format!("machines_are_never_rolled_back={word}").parse().unwrap();
    let fleet = Fleet::implicit(4, |spec| (spec.rigged, spec.assignments) = (true, vec![word]));
    let faults = || [Fault::Wipe, Fault::PowerLoss, Fault::Pause, Fault::Kill, Fault::Wipe];
    endure(fleet.await, true, faults).await;
}

async fn endure(fleet: Fleet, has_plans: bool, faults: impl Fn() -> [Fault; 5]) {
    let durable = Durability::Recoverable;
    let options = || if has_plans { durable.with_early_locks() } else { Options::from(durable) };
    let places = ALL.into_iter().flat_map(|host| [(host, "marks"), (host, "roaming")]);
    for (host, name) in places {
        tokio::spawn(store::serve(fleet.cluster.socket(host), name, options(), marks));
        fleet.wait_for_server(host, name).await;
    }
    fleet.operate("service add roaming --is roaming@0 --standby 1,3 --timeout 60").await.unwrap();

    let (record, hosts, cluster) =
        (Record { has_plans, ..Record::default() }, fleet.hosts.clone(), Arc::new(fleet.cluster));
    let faults = async {
        let count = std::env::var("SNAPSHOT_FAULTS").map_or(5, |it| it.parse().unwrap());
        let faults = std::iter::repeat_with(faults).flatten();
        for (fault, host) in faults.zip(ALL.into_iter().cycle()).take(count) {
            record.await_snapshots().await;
            let cluster = cluster.clone();
            let outage = spawn_blocking(move || {
                let harm = cluster.apply(fault, &[host])?;
                std::thread::sleep(Duration::from_millis(2500));
                cluster.heal(harm)
            });
            outage.await.unwrap().unwrap();
        }
        record.await_snapshots().await;
        record.is_over.set(true);
    };
    let writers = join_all((0..WRITERS).map(|client| record.write(&hosts, client)));
    let readers = join_all([0, 2, 500].map(|ms| record.read(&hosts, Duration::from_millis(ms))));
    tokio::join!(faults, writers, readers);

    let (writers, snapshots) = (record.writers.take(), record.snapshots.take());
    let commits = writers.values().filter(|it| it.acknowledged.is_some()).count();
    let whole = record.whole_snapshots.get();
    println!("{commits} commits; {} snapshots, of which {whole} are whole", snapshots.len());
    assert!(commits > SNAPSHOTS);
    snapshots.iter().for_each(|snapshot| judge(&writers, snapshot).unwrap());
}
