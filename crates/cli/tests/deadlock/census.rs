//! Owners use `transact` as it comes, and the stores note every wait. So each true cycle is known, with
//! the name under which it ended.

use std::{
    collections::{BTreeMap, HashMap},
    pin::pin,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use amalgam::{
    Bytes, Caller, Host, Reason, Result, TxnId,
    store::{self, Access, Durability},
};
use futures::{future::join_all, poll};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::index};

use crate::yard::Yard;

/// An abort that is heard sooner after a cycle has closed may have been decided before that.
const MARGIN: Duration = Duration::from_millis(2);

#[derive(Default)]
struct Truth {
    holders: HashMap<Bytes, TxnId>,
    waits: HashMap<TxnId, Bytes>,
    cycles: Vec<(Instant, Vec<TxnId>)>,
    /// When each owner heard.
    aborts: HashMap<TxnId, (Instant, Reason)>,
}

impl Truth {
    /// Only waits for holders count, so it misses the cycles that pass through the order of a queue.
    fn wait(&mut self, txn: TxnId, key: Bytes) {
        self.waits.insert(txn, key);
        let mut members = vec![txn];
        while let Some(key) = self.waits.get(members.last().unwrap())
            && let Some(&holder) = self.holders.get(key)
        {
            if holder == txn {
                return self.cycles.push((Instant::now(), members));
            } else if members.contains(&holder) {
                return;
            }
            members.push(holder);
        }
    }
}

struct Waiter(Arc<Mutex<Truth>>, TxnId);

impl Drop for Waiter {
    fn drop(&mut self) {
        self.0.lock().unwrap().waits.remove(&self.1);
    }
}

async fn lock(truth: Arc<Mutex<Truth>>, mut txn: Access, key: Bytes) -> Result<Bytes> {
    let mut put = pin!(txn.put(key.clone(), ""));
    match poll!(&mut put) {
        std::task::Poll::Ready(done) => done?,
        std::task::Poll::Pending => {
            let _waiter = Waiter(truth.clone(), txn.id());
            truth.lock().unwrap().wait(txn.id(), key.clone());
            put.await?;
        }
    }
    truth.lock().unwrap().holders.insert(key, txn.id());
    Ok(Bytes::new())
}

/// Each transaction locks three of the keys in any order, and thinks for up to `think_ms` before each.
async fn census(owners: u64, keys: usize, think_ms: u64) -> BTreeMap<String, Vec<Duration>> {
    let yard = Yard::start_with(|spec| spec.settings = Default::default()).await;
    let truth = Arc::<Mutex<Truth>>::default();
    let mut hosts = Vec::new();
    for host in yard.cluster.hosts() {
        let (socket, truth) = (yard.cluster.socket(host), truth.clone());
        hosts.push(Host::connect(&socket).await.unwrap());
        let handler = move |txn, key| lock(truth.clone(), txn, key);
        tokio::spawn(store::serve(socket, "noted", Durability::Volatile, handler));
        yard.wait_for_server(host, "noted").await;
    }
    let until = Instant::now() + Duration::from_secs(5);
    let owner = async |who: u64| {
        let (mut random, mut commits) = (SmallRng::seed_from_u64(who), 0);
        while Instant::now() < until {
            let keys = index::sample(&mut random, keys, 3).into_iter();
            let plan: Vec<_> = keys.map(|key| (key, random.random_range(0..=think_ms))).collect();
            let work = async |mut txn: Caller| {
                for &(key, think_ms) in &plan {
                    if think_ms > 0 {
                        tokio::time::sleep(Duration::from_millis(think_ms)).await;
                    }
                    if let Err(error) = txn.call(key as u32 % 5, "noted", key.to_string()).await {
                        let heard = (Instant::now(), error.reason().unwrap());
                        truth.lock().unwrap().aborts.insert(txn.unproved_id(), heard);
                        return Err(error);
                    }
                }
                Ok(())
            };
            commits += u32::from(hosts[who as usize % 5].transact(&work).await.is_ok());
        }
        commits
    };
    let commits: u32 = join_all((0..owners).map(owner)).await.into_iter().sum();

    let (truth, mut ends) = (truth.lock().unwrap(), BTreeMap::<_, Vec<_>>::new());
    for (closed, members) in &truth.cycles {
        let first = members.iter().filter_map(|it| truth.aborts.get(it)).min_by_key(|it| it.0);
        if let Some((heard, reason)) = first.filter(|(heard, _)| *heard >= *closed + MARGIN) {
            ends.entry(format!("{reason:?}")).or_default().push(*heard - *closed);
        }
    }
    println!("{owners} owners, {keys} keys, thinking up to {think_ms} ms: {commits} commits");
    for (reason, stood) in &mut ends {
        stood.sort();
        let (median, most) = (stood[stood.len() / 2], stood[stood.len() - 1]);
        println!(
            "  {} cycles ended as {reason}, after {median:.1?}, at most {most:.1?}",
            stood.len()
        );
    }
    ends
}

#[tokio::test]
async fn every_true_cycle_among_owners_that_use_transact_ends_as_a_deadlock() {
    let mut others = 0;
    for (owners, keys, think_ms) in [(16, 40, 0), (16, 40, 10), (24, 60, 40)] {
        let mut ends = census(owners, keys, think_ms).await;
        assert!(ends.remove("Deadlock").is_some());
        others += ends.values().map(Vec::len).sum::<usize>();
    }
    assert_eq!(others, 0, "so many cycles ended under another name");
}
