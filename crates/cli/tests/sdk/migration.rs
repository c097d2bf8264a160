//! Transactions that are born on another host than their owner's, on a running cluster.

use amalgam::{Caller, Door, Error, Host, Once, Plan, Reason, store::Durability};
use amalgam_lab::faults::Fault;
use futures::future::join_all;

use crate::fleet::{ALL, Fleet, LIMIT, eventually};

fn order(item: &str) -> Plan {
    let mut plan = Plan::new();
    [1, 2].into_iter().for_each(|host| _ = plan.call(host, "inventory", format!("add {item} 1")));
    plan
}

#[tokio::test]
async fn an_owner_names_the_birth_host_and_makes_calls_and_tokens_through_it() {
    let fleet = Fleet::start(&["inventory"]).await;
    fleet.add_store(3, "notes", Durability::Recoverable).await;
    let (door, socket) = (Door::<Caller>::new(), fleet.cluster.socket(3));
    let serving = door.clone();
    tokio::spawn(async move { serving.serve(socket).await });
    eventually(async || door.is_open()).await;

    let edge = fleet.hosts[3].with_birth_host(0);
    let mut txn = edge.begin().await.unwrap();
    assert_eq!(txn.call(1, "inventory", "add tea 2").await.unwrap(), "2");
    let note = |mut call: Caller| async move { call.call(3, "notes", "put k v").await };
    door.join(&mut txn, note).await.unwrap();
    let id = txn.id();
    txn.commit().await.unwrap();
    assert_eq!((id.birth, edge.resolve(id).await), (0, Ok(true)));
    assert_eq!(fleet.call(3, "notes", "get k").await, "v");
    assert_eq!(edge.run_plan(&order("tea")).await.unwrap().id.birth, 0);

    let mut txn = edge.begin().await.unwrap();
    txn.call(1, "inventory", "add tea 100").await.unwrap();
    assert_eq!(txn.checkpoint().await.err().and_then(|it| it.reason()), Some(Reason::Vetoed));
    assert_eq!(fleet.call(1, "inventory", "count tea").await, "3");
    let nowhere = edge.with_birth_host(99).begin().await.err();
    assert_eq!(nowhere, Some(Error::Refused("there is no host 99".into())));
    fleet.settle().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn plans_move_to_a_hot_store_and_come_back_when_it_cools() {
    let fleet = Fleet::start(&["inventory"]).await;
    let mut hot = Plan::new();
    hot.call(1, "inventory", "add tea 1");
    let birth = async |host: &Host| host.run_plan(&hot).await.unwrap().id.birth;
    let mut sent = 0;
    eventually(async || {
        let owners = fleet.hosts.iter().flat_map(|host| [host; 8]);
        let births = join_all(owners.map(birth)).await;
        sent += births.len();
        births.iter().all(|&it| it == 1)
    })
    .await;
    eventually(async || {
        sent += 1;
        birth(&fleet.hosts[3]).await == 3
    })
    .await;
    assert_eq!(fleet.call(1, "inventory", "count tea").await, sent.to_string());
    fleet.settle().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn remote_owners_take_effect_once_while_their_own_daemon_and_their_birth_host_crash() {
    const ORDERS: usize = 150;
    let fleet = Fleet::start(&["inventory"]).await;
    let (progress, mut done) = tokio::sync::watch::channel(0);
    let send_all = |item: &'static str| {
        let (edge, progress) = (fleet.hosts[3].with_birth_host(0), progress.clone());
        tokio::spawn(async move {
            let work = |mut txn: Caller| async move {
                txn.call(1, "inventory", format!("add {item} 1")).await?;
                txn.call(2, "inventory", format!("add {item} 1")).await
            };
            for number in 1..=ORDERS {
                let once = Once::new(number.to_string(), (2, "inventory"));
                let replies = match item {
                    "tea" => Some(vec![edge.transact(work).await.unwrap()]),
                    "rum" => edge.run_plan(&order(item)).await.unwrap().replies,
                    _ => edge.run_plan_once(&once, &order(item)).await.unwrap().replies,
                };
                assert!(replies.is_some() || item == "rum");
                replies.into_iter().flatten().for_each(|it| assert_eq!(it, number.to_string()));
                progress.send_modify(|done| *done += 1);
            }
        })
    };
    let owners = ["tea", "rum", "gin"].map(send_all);
    for (after, hosts) in [(50, &[3][..]), (120, &[0]), (190, &[3]), (260, &[0, 3]), (330, &ALL)] {
        tokio::time::timeout(LIMIT, done.wait_for(|&done| done >= after)).await.unwrap().unwrap();
        fleet.bounce(Fault::Kill, hosts);
    }
    join_all(owners).await.into_iter().for_each(Result::unwrap);
    for (host, item) in [1, 2].into_iter().flat_map(|at| ["tea", "rum", "gin"].map(|it| (at, it))) {
        assert_eq!(
            fleet.call(host, "inventory", &format!("count {item}")).await,
            ORDERS.to_string()
        );
    }
}
