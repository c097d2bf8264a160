//! Transactions of awkward shapes.

use amalgam::{HostId, Reason, Style, Vote, store::Durability};
use amalgam_lab::faults::Fault;

use crate::{
    fleet::{ALL, Fleet},
    probe::Probe,
};

async fn with_stores() -> Fleet {
    let fleet = Fleet::start(&[]).await;
    for host in ALL {
        fleet.add_store(host, "disk", Durability::Recoverable).await;
    }
    fleet
}

/// Reads these keys, and again after every host has crashed.
async fn expect(fleet: &Fleet, values: &[(HostId, &str, &str)]) {
    for _ in 0..2 {
        for &(host, key, value) in values {
            assert_eq!(
                fleet.call(host, "disk", &format!("get {key}")).await,
                value,
                "{host} {key}"
            );
        }
        fleet.settle().await;
        fleet.bounce(Fault::Kill, &ALL);
    }
}

#[tokio::test]
async fn a_chain_that_passes_every_host_three_times_commits_or_aborts_whole() {
    let fleet = with_stores().await;
    for (value, commit) in [("kept", true), ("lost", false)] {
        let hop = |hop: u32| format!("put k{} {value} via {} disk ", hop / 4, (hop + 1) % 4);
        let chain = (0..12).map(hop).collect::<String>() + "get k0";
        let mut txn = fleet.hosts[1].begin().await.unwrap();
        assert_eq!(txn.call(0, "disk", chain).await.unwrap(), value);
        if commit { txn.commit().await.unwrap() } else { txn.abort() }
    }
    let values = ALL.map(|host| ["k0", "k1", "k2"].map(|key| (host, key, "kept")));
    expect(&fleet, values.as_flattened()).await;
}

#[tokio::test]
async fn one_server_is_reached_by_three_paths_at_once() {
    let fleet = with_stores().await;
    let mut txn = fleet.hosts[0].begin().await.unwrap();
    let by_three_paths = |txn: &mut amalgam::Caller, more: &str| {
        futures::future::try_join3(
            txn.call(1, "disk", format!("via 3 disk put a 1{more}")),
            txn.call(2, "disk", format!("via 3 disk put b 2{more}")),
            txn.call(3, "disk", format!("put c 3{more}")),
        )
    };
    by_three_paths(&mut txn, "").await.unwrap();
    txn.commit().await.unwrap();
    expect(&fleet, &[(3, "a", "1"), (3, "b", "2"), (3, "c", "3")]).await;
    // Paths that share a key are flows that clash, so they commit in the retry.
    fleet.hosts[0].transact(|mut txn| by_three_paths(&mut txn, " put same x")).await.unwrap();
    expect(&fleet, &[(3, "a", "1"), (3, "b", "2"), (3, "c", "3"), (3, "same", "x")]).await;
}

/// Commits a write of `a` on host 2, with a voter on host 1 that makes this call.
async fn commit_with_late_call(
    fleet: &Fleet,
    call: (HostId, &'static str, &'static str),
) -> amalgam::Result<()> {
    let voter = Probe { calls_when_voting: Some(call), ..Probe::voting(Vote::ReadOnly) };
    voter.start(fleet, 1, "voter", Style::TwoPhase).await;
    let mut txn = fleet.hosts[0].begin().await.unwrap();
    txn.call(2, "disk", "put a early").await.unwrap();
    txn.call(1, "voter", "").await.unwrap();
    txn.commit().await
}

#[tokio::test]
async fn a_server_that_joins_during_the_vote_is_asked_too() {
    for vote in [Vote::Volatile, Vote::Abort] {
        let fleet = with_stores().await;
        let joiner = Probe::voting(vote).start(&fleet, 3, "joiner", Style::TwoPhase).await;
        let committed = commit_with_late_call(&fleet, (3, "joiner", "")).await.is_ok();
        assert_eq!(committed, vote == Vote::Volatile);
        joiner.expect(&["late call", "vote", if committed { "committed" } else { "ended" }]).await;
        expect(&fleet, &[(2, "a", if committed { "early" } else { "" })]).await;
    }
}

#[tokio::test]
async fn a_late_write_under_an_old_lock_commits() {
    let fleet = with_stores().await;
    commit_with_late_call(&fleet, (2, "disk", "put a late")).await.unwrap();
    expect(&fleet, &[(2, "a", "late")]).await;
}

#[tokio::test]
async fn a_late_call_that_needs_a_new_lock_aborts() {
    let fleet = with_stores().await;
    let error = commit_with_late_call(&fleet, (2, "disk", "put b late")).await.unwrap_err();
    assert_eq!(error.reason(), Some(Reason::Vetoed));
    expect(&fleet, &[(2, "a", ""), (2, "b", "")]).await;
}
