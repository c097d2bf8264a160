//! Plans on a running cluster.

use std::time::Duration;

use amalgam::{
    Bytes, Caller, Error, Host, Once, PAYLOAD_BYTES_MAX, PLAN_CALLS_MAX, Plan, Reason, Result,
    Style,
    server::{Server, serve},
    store::Durability,
};
use amalgam_lab::faults::Fault;
use futures::future::join_all;

use crate::fleet::{ALL, Fleet, LIMIT};

const AT: (u32, &str) = (1, "inventory");

fn plan(calls: &[(u32, &str, &str)]) -> Plan {
    let mut plan = Plan::new();
    for &(host, service, request) in calls {
        plan.call(host, service, request.to_owned());
    }
    plan
}

async fn replies(host: &Host, plan: &Plan) -> Vec<Bytes> {
    host.run_plan(plan).await.unwrap().replies.unwrap()
}

/// The place of the call that has vetoed, and what it said.
async fn veto(host: &Host, plan: &Plan) -> (Option<u32>, String) {
    match host.run_plan(plan).await {
        Err(Error::Aborted(abort)) if abort.reason() == Reason::Vetoed => {
            (abort.plan_call, abort.detail)
        }
        other => panic!("{other:?}"),
    }
}

/// Vetoes, or replies with as many bytes as it is asked for.
struct Moody;

impl Server for Moody {
    async fn handle(&self, _: Caller, request: Bytes) -> Result<Bytes> {
        let bytes = str::from_utf8(&request).unwrap().parse().map_err(|_| Error::veto("never"))?;
        Ok(vec![0; bytes].into())
    }
}

/// Stores named `a` and `b` on hosts 0 to 2, and a moody server on host 3.
async fn start() -> Fleet {
    let fleet = Fleet::start(&["inventory"]).await;
    for (host, name) in (0..3).flat_map(|host| [(host, "a"), (host, "b")]) {
        fleet.add_store(host, name, Durability::Recoverable).await;
    }
    tokio::spawn(serve(fleet.cluster.socket(3), "moody", Style::Stateless, |_| async {
        Ok(Moody)
    }));
    fleet.wait_for_server(3, "moody").await;
    fleet
}

#[tokio::test]
async fn a_plan_commits_all_its_calls_and_gives_their_replies_in_order() {
    let fleet = start().await;
    let calls = [
        (2, "inventory", "add tea 2"),
        (0, "inventory", "add tea 5"),
        (1, "a", "put k nested via 2 b put k deep get k"),
    ];
    let committed = fleet.hosts[0].run_plan(&plan(&calls)).await.unwrap();
    assert_eq!(committed.replies.unwrap(), ["2", "5", "deep"]);
    assert_eq!(fleet.hosts[3].resolve(committed.id).await, Ok(true));
    let reads = plan(&[(1, "a", "get k"), (2, "b", "get k"), (2, "inventory", "count tea")]);
    assert_eq!(replies(&fleet.hosts[3], &reads).await, ["nested", "deep", "2"]);
    assert_eq!(replies(&fleet.hosts[0], &Plan::new()).await, [""; 0]);
    fleet.settle().await;
}

#[tokio::test]
async fn a_call_that_is_rejected_or_vetoed_aborts_the_plan_and_is_named() {
    let fleet = start().await;
    for (bad, said) in [
        ((0, "b", "reject"), "as you wish"),
        ((1, "b", "reject"), "as you wish"),
        ((3, "moody", "no"), "never"),
        ((1, "b", "via 3 moody no"), "never"),
        ((0, "b", "via 2 b via 3 moody no"), "never"),
        ((1, "nobody", ""), "has no service named \"nobody\""),
        ((99, "a", ""), "there is no host 99"),
    ] {
        for place in 0..=3 {
            let mut calls = vec![(0, "a", "put k v"), (1, "a", "put k v"), (3, "moody", "0")];
            calls.insert(place, bad);
            let (blamed, detail) = veto(&fleet.hosts[0], &plan(&calls)).await;
            assert!(blamed == Some(place as u32) && detail.contains(said), "{blamed:?}: {detail}");
        }
    }
    let (blamed, detail) = veto(&fleet.hosts[0], Plan::new().call_service("nameless", "")).await;
    assert!(blamed == Some(0) && detail.contains("no service is named"), "{detail}");
    let reads = plan(&[(0, "a", "get k"), (1, "a", "get k")]);
    assert_eq!(replies(&fleet.hosts[0], &reads).await, ["", ""]);
    fleet.settle().await;
}

#[tokio::test]
async fn calls_that_meet_at_one_key_lose_no_update() {
    let fleet = start().await;
    let direct = plan(&[(2, "inventory", "add tea 1"); PLAN_CALLS_MAX]);
    let mut counts = Vec::from_iter(replies(&fleet.hosts[0], &direct).await);
    counts.sort_by_key(|it| (it.len(), it.clone()));
    assert_eq!(counts, Vec::from_iter((1..=PLAN_CALLS_MAX).map(|it| it.to_string())));
    // These handlers race, so the plan is made again, with one call after the other.
    let nested = [(1, "a", "via 2 inventory add rum 1"), (0, "b", "via 2 inventory add rum 1")];
    assert_eq!(replies(&fleet.hosts[0], &plan(&nested)).await, ["1", "2"]);
    fleet.settle().await;
}

#[tokio::test]
async fn a_plan_beyond_a_limit_changes_nothing() {
    let fleet = start().await;
    let (host, large) = (&fleet.hosts[0], "x".repeat(PAYLOAD_BYTES_MAX));
    for (calls, why) in [
        (vec![(0, "a", "put k v"); PLAN_CALLS_MAX + 1], "at most 256 calls"),
        (vec![(0, "a", "put k v"), (0, "a", &large), (0, "a", &large)], "in all its calls"),
        (vec![(0, "a", &format!("{large}x"))], "a call has at most"),
        (vec![(0, &large, "")], "a server's name"),
    ] {
        let error = host.run_plan(&plan(&calls)).await.unwrap_err();
        assert!(matches!(&error, Error::Refused(it) if it.contains(why)), "{error}");
    }
    let mebibyte = (3, "moody", "1048576");
    assert_eq!(replies(host, &plan(&[mebibyte; 2])).await.concat().len(), 2 << 20);
    let (_, detail) = veto(host, &plan(&[mebibyte, mebibyte, (0, "a", "put k v get k")])).await;
    assert!(detail.contains("replies have at most"), "{detail}");
    assert_eq!(fleet.call(0, "a", "get k").await, "");
    fleet.settle().await;
}

#[tokio::test]
async fn a_plan_that_waits_past_its_deadline_or_is_left_by_its_owner_frees_its_locks() {
    let fleet = start().await;
    let mut holder = fleet.hosts[1].with_timeout(LIMIT).begin().await.unwrap();
    holder.call(1, "a", "put k held").await.unwrap();
    let blocked = plan(&[(2, "a", "put k v"), (1, "a", "put k v")]);
    let hasty =
        fleet.hosts[0].with_timeout(Duration::from_millis(300)).with_patience(Duration::ZERO);
    assert_eq!(hasty.run_plan(&blocked).await.unwrap_err().reason(), Some(Reason::Timeout));

    let patient = fleet.hosts[0].with_timeout(LIMIT);
    drop(patient.begin_plan(&blocked, None).await.unwrap());
    assert_eq!(fleet.call(2, "a", "get k").await, "");
    let left = patient.begin_plan(&blocked, None).await.unwrap();
    let (ended, ()) = tokio::join!(left.commit(), async {
        // Its answer follows the request to commit.
        patient.status().await.unwrap();
        patient.disconnect().await;
    });
    let Err(Error::Unknown(id)) = ended else { panic!("{ended:?}") };
    assert_eq!(patient.resolve(id).await, Ok(false));
    drop(holder);
    assert_eq!(replies(&patient, &plan(&[(2, "a", "get k"), (1, "a", "get k")])).await, ["", ""]);
    fleet.settle().await;
}

#[tokio::test]
async fn a_key_gives_its_plans_replies_again_and_serves_nothing_else() {
    let fleet = start().await;
    let order = plan(&[(2, "inventory", "add tea 1"), (1, "inventory", "add tea 3")]);
    let once = Once::new("k", AT);
    let failed = fleet.hosts[0].run_plan_once(&once, &plan(&[(1, "a", "reject")])).await;
    assert_eq!(failed.unwrap_err().reason(), Some(Reason::Vetoed));
    for host in &fleet.hosts {
        assert_eq!(host.run_plan_once(&once, &order).await.unwrap().replies.unwrap(), ["1", "3"]);
    }
    let (host, named) = (&fleet.hosts[0], |key| Once::new(key, AT).with_request("same"));
    let work = |_| async { Ok(Bytes::new()) };
    host.transact_once(&named("work"), work).await.unwrap();
    host.run_plan_once(&named("plan"), &Plan::new()).await.unwrap();
    assert!(matches!(host.transact_once(&named("plan"), work).await, Err(Error::Rejected(_))));
    for (once, plan, why) in [
        (once, plan(&[(2, "inventory", "add tea 2"), (1, "a", "")]), "used for another request"),
        (named("work"), Plan::new(), "used for another request"),
        (named("plan"), order.clone(), "used for another request"),
        (Once::new("", AT), order.clone(), "may not be empty"),
        (Once::new("k", (1, "nobody")), order.clone(), "has no service"),
        (Once::new("large", AT), plan(&[(3, "moody", "300000")]), "at most 262144 bytes"),
    ] {
        let error = host.run_plan_once(&once, &plan).await.unwrap_err();
        assert!(matches!(&error, Error::Rejected(it) if it.contains(why)), "{error}");
    }
    assert_eq!(fleet.call(2, "inventory", "count tea").await, "1");
    fleet.settle().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn plans_take_effect_once_and_whole_among_crashes() {
    const ORDERS: usize = 100;
    let fleet = Fleet::start(&["inventory"]).await;
    let (progress, mut done) = tokio::sync::watch::channel(0);
    // Those with keys come from every host. The others are each host's own.
    let send_all = |(host, has_keys): (&Host, bool)| {
        let (host, progress) = (host.clone(), progress.clone());
        tokio::spawn(async move {
            let request = if has_keys { "add tea 1" } else { "add rum 1" };
            let order = plan(&[(0, "inventory", request), (2, "inventory", request)]);
            for number in 1..=ORDERS {
                if has_keys {
                    let once = Once::new(number.to_string(), AT);
                    let replies = host.run_plan_once(&once, &order).await.unwrap().replies.unwrap();
                    assert_eq!(replies, [number.to_string(), number.to_string()]);
                } else if let Some(replies) = host.run_plan(&order).await.unwrap().replies {
                    assert_eq!(replies[0], replies[1]);
                }
                progress.send_modify(|done| *done += 1);
            }
        })
    };
    let owners = fleet.hosts.iter().flat_map(|host| [(host, false), (host, true)]);
    let owners: Vec<_> = owners.map(send_all).collect();
    for (after, hosts) in [(100, &[1][..]), (250, &[0]), (400, &[2]), (550, &ALL)] {
        tokio::time::timeout(LIMIT, done.wait_for(|&done| done >= after)).await.unwrap().unwrap();
        fleet.bounce(Fault::Kill, hosts);
    }
    join_all(owners).await.into_iter().for_each(Result::unwrap);
    for host in [0, 2] {
        assert_eq!(fleet.call(host, "inventory", "count tea").await, ORDERS.to_string());
        assert_eq!(fleet.call(host, "inventory", "count rum").await, (4 * ORDERS).to_string());
    }
}
