//! Scans of a store on a running cluster.

use amalgam::{
    Bytes, Caller, Error, Reason, Result,
    store::{self, Access, Durability},
};
use amalgam_lab::faults::Fault;
use futures::future::join_all;

use crate::fleet::{ALL, Fleet, restart_store};

const BERTHS: usize = 5;

/// `list PREFIX`, `fill COUNT`, `put KEY`, and `moor PREFIX SHIP`, which needs a free berth.
async fn quays(mut txn: Access, request: Bytes) -> Result<Bytes> {
    let mut list = async |prefix: String| {
        let (mut scan, mut keys) = (txn.scan_prefix(prefix), Vec::new());
        while let Some((key, _)) = scan.next().await? {
            keys.push(key);
        }
        Ok::<_, Error>(keys)
    };
    let words: Vec<_> = str::from_utf8(&request).unwrap().split(' ').collect();
    match words[..] {
        ["list", prefix] => return Ok(list(prefix.into()).await?.join(&b' ').into()),
        ["put", key] => txn.put(key, "").await?,
        ["fill", count] => {
            for number in (0..count.parse::<u32>().unwrap()).rev() {
                txn.put(format!("n/{number:05}"), "").await?;
            }
        }
        ["moor", prefix, ship] if list(prefix.into()).await?.len() < BERTHS => {
            txn.put(format!("{prefix}{ship}"), "").await?
        }
        _ => return Err(Error::rejected("the quay is full")),
    }
    Ok(Bytes::new())
}

async fn start() -> Fleet {
    let fleet = Fleet::start(&[]).await;
    for host in [1, 2] {
        let socket = fleet.cluster.socket(host);
        tokio::spawn(store::serve(socket, "quays", Durability::Recoverable, quays));
        fleet.wait_for_server(host, "quays").await;
    }
    fleet
}

#[tokio::test]
async fn a_scan_of_many_pages_is_in_order_before_and_after_a_crash() {
    let fleet = Fleet::start(&[]).await;
    let serve = || store::serve(fleet.cluster.socket(1), "quays", Durability::Recoverable, quays);
    let serving = tokio::spawn(serve());
    fleet.wait_for_server(1, "quays").await;
    for request in ["put n.", "put n0", "fill 20000"] {
        fleet.call(1, "quays", request).await;
    }
    let expected = (0..20_000).map(|it| format!("n/{it:05}")).collect::<Vec<_>>().join(" ");
    assert!(fleet.call(1, "quays", "list n/").await == expected);
    fleet.bounce(Fault::Kill, &ALL);
    restart_store(serving, serve()).await;
    fleet.wait_for_server(1, "quays").await;
    assert!(fleet.call(1, "quays", "list n/").await == expected);
}

#[tokio::test]
async fn ships_that_count_the_free_berths_at_once_never_overfill_a_quay() {
    let fleet = start().await;
    let moorings = (0..40).map(|ship| {
        fleet.hosts[ship % 4].transact(move |mut txn: Caller| async move {
            txn.call(1, "quays", "list east/").await?;
            txn.call(1, "quays", format!("moor east/ {ship}")).await
        })
    });
    let results = join_all(moorings).await;
    assert_eq!(results.iter().filter(|it| it.is_ok()).count(), BERTHS);
    assert!(results.iter().all(|it| matches!(it, Ok(_) | Err(Error::Rejected(_)))), "{results:?}");
    let moored = fleet.call(1, "quays", "list east/").await;
    assert_eq!(moored.split(|&byte| byte == b' ').count(), BERTHS);
}

#[tokio::test]
async fn a_cycle_through_ranges_on_two_hosts_has_one_victim_and_is_called_a_deadlock() {
    let fleet = start().await;
    for [first, second] in [["list a", "put a1"], ["put b1", "list b"]] {
        let mut older = fleet.hosts[0].begin().await.unwrap();
        let mut younger = fleet.hosts[3].begin().await.unwrap();
        older.call(1, "quays", first).await.unwrap();
        younger.call(2, "quays", first).await.unwrap();
        let (survivor, victim) =
            tokio::join!(older.call(2, "quays", second), younger.call(1, "quays", second));
        assert_eq!(victim.unwrap_err().reason(), Some(Reason::Deadlock));
        survivor.unwrap();
        older.commit().await.unwrap();
    }
}
