//! What a server of each style hears, and when.

use std::sync::Mutex;

use amalgam::{
    Bytes, Caller, Reason, Result, Style, TxnId, Vote,
    locks::Blockers,
    server::{self, Server, Start, Waits},
    store::Durability,
};
use amalgam_lab::faults::Fault;
use tokio::sync::Notify;

use crate::{fleet::Fleet, probe::Probe};

/// A server's name, style and vote, and what it hears of a commit and of an abort before commit.
type Case = (&'static str, Style, Vote, &'static [&'static str], &'static [&'static str]);

const CASES: [Case; 7] = [
    ("stateless", Style::Stateless, Vote::Abort, &[], &[]),
    ("immediate", Style::Immediate, Vote::Abort, &["ended"], &["ended"]),
    ("standard", Style::Standard, Vote::Abort, &["committed"], &["ended"]),
    ("delayed", Style::Delayed, Vote::Abort, &["committed"], &["ended"]),
    ("read-only", Style::TwoPhase, Vote::ReadOnly, &["vote"], &["ended"]),
    ("volatile", Style::TwoPhase, Vote::Volatile, &["vote", "committed"], &["ended"]),
    ("recoverable", Style::TwoPhase, Vote::Recoverable, &["vote", "committed"], &["ended"]),
];

#[tokio::test]
async fn each_style_hears_what_it_asked_for_and_no_more() {
    let fleet = Fleet::start(&[]).await;
    for (name, style, vote, of_commit, of_abort) in CASES {
        for host in [0, 1] {
            let probe = Probe::voting(vote).start(&fleet, host, name, style).await;
            for commit in [true, false] {
                let mut txn = fleet.hosts[0].begin().await.unwrap();
                assert_eq!(txn.call(host, name, "echo").await.unwrap(), "echo");
                if commit {
                    txn.commit().await.unwrap()
                } else {
                    txn.abort()
                }
                fleet.settle().await;
            }
            // Anything more would have reached it before this last call.
            let mut last = fleet.hosts[0].begin().await.unwrap();
            last.call(host, name, "").await.unwrap();
            let call = &["call"][..];
            assert_eq!(probe.heard(), [call, of_commit, call, of_abort, call].concat(), "{name}");
        }
    }
}

#[tokio::test]
async fn the_one_phase_styles_hear_before_with_and_after_the_others() {
    let fleet = Fleet::start(&[]).await;
    let mut probes = Vec::new();
    let mut txn = fleet.hosts[0].begin().await.unwrap();
    for (name, style, ..) in &CASES[1..4] {
        probes.push(Probe::default().start(&fleet, 0, name, *style).await);
        txn.call(0, name, "").await.unwrap();
    }
    let [immediate, standard, delayed] = &probes[..] else { unreachable!() };
    Probe::voting(Vote::Volatile).start(&fleet, 1, "far", Style::TwoPhase).await;
    txn.call(1, "far", "").await.unwrap();

    let paused = fleet.cluster.apply(Fault::Pause, &[1]).unwrap();
    let commit = tokio::spawn(txn.commit());
    immediate.expect(&["call", "ended"]).await;
    assert_eq!([standard.heard(), delayed.heard()], [["call"], ["call"]]);
    fleet.cluster.heal(paused).unwrap();
    commit.await.unwrap().unwrap();
    standard.expect(&["call", "committed"]).await;
    delayed.expect(&["call", "committed"]).await;
}

#[tokio::test]
async fn one_vote_against_undoes_everybody() {
    let fleet = Fleet::start(&[]).await;
    fleet.add_store(1, "disk", Durability::Recoverable).await;
    fleet.add_store(2, "memory", Durability::Volatile).await;
    Probe::voting(Vote::Abort).start(&fleet, 3, "contrary", Style::TwoPhase).await;
    let mut txn = fleet.hosts[0].begin().await.unwrap();
    txn.call(1, "disk", "put a 1 via 2 memory put a 1 via 3 contrary hello").await.unwrap();
    assert_eq!(txn.commit().await.unwrap_err().reason(), Some(Reason::Vetoed));
    assert_eq!(fleet.call(2, "memory", "get a").await, "");
    fleet.bounce(Fault::Kill, &[1]);
    assert_eq!(fleet.call(1, "disk", "get a").await, "");
}

#[tokio::test]
async fn an_abort_stops_a_running_handler() {
    let fleet = Fleet::start(&[]).await;
    let probe = Probe::default().start(&fleet, 1, "slow", Style::Standard).await;
    let mut txn = fleet.hosts[0].begin().await.unwrap();
    tokio::select! {
        reply = txn.call(1, "slow", "hang") => panic!("{reply:?}"),
        () = probe.expect(&["call"]) => {}
    }
    txn.abort();
    probe.expect(&["call", "dropped", "ended"]).await;
    fleet.settle().await;
}

#[tokio::test]
async fn a_volatile_store_starts_from_nothing_with_its_daemon() {
    let fleet = Fleet::start(&[]).await;
    fleet.add_store(1, "memory", Durability::Volatile).await;
    fleet.call(1, "memory", "put a 1").await;
    assert_eq!(fleet.call(1, "memory", "get a").await, "1");
    let mut holder = fleet.hosts[0].begin().await.unwrap();
    holder.call(1, "memory", "put a 2").await.unwrap();
    fleet.bounce(Fault::KillManager, &[1]);
    assert_eq!(fleet.call(1, "memory", "get a").await, "");
    assert_eq!(holder.commit().await.unwrap_err().reason(), Some(Reason::Failure));
}

/// A server that is one lock, which it manages itself.
struct Drawbridge {
    holder: Mutex<Option<TxnId>>,
    freed: Notify,
    waits: Waits,
}

impl Server for Drawbridge {
    async fn handle(&self, txn: Caller, _: Bytes) -> Result<Bytes> {
        loop {
            let holder = *self.holder.lock().unwrap().get_or_insert(txn.id());
            if holder == txn.id() {
                return Ok(Bytes::new());
            }
            let _waiting = self.waits.begin(&txn, "the bridge", Blockers::All(vec![holder]));
            self.freed.notified().await;
        }
    }

    async fn end(&self, txn: TxnId, _: bool) {
        self.holder.lock().unwrap().take_if(|holder| *holder == txn);
        self.freed.notify_waiters();
    }
}

#[tokio::test]
async fn a_deadlock_through_a_servers_own_lock_is_found() {
    let fleet = Fleet::start(&[]).await;
    let recover = |Start { waits, .. }| async {
        Ok(Drawbridge { holder: Mutex::default(), freed: Notify::new(), waits })
    };
    tokio::spawn(server::serve(fleet.cluster.socket(1), "bridge", Style::Standard, recover));
    fleet.wait_for_server(1, "bridge").await;
    fleet.add_store(2, "disk", Durability::Recoverable).await;

    let mut older = fleet.hosts[0].begin().await.unwrap();
    older.call(1, "bridge", "").await.unwrap();
    let mut younger = fleet.hosts[3].begin().await.unwrap();
    younger.call(2, "disk", "put a 1").await.unwrap();
    let (read, crossed) =
        tokio::join!(older.call(2, "disk", "get a"), younger.call(1, "bridge", ""));
    assert_eq!(read.unwrap(), "");
    let Err(amalgam::Error::Aborted(abort)) = crossed else { panic!("{crossed:?}") };
    let keys: Vec<_> = abort.cycle.iter().map(|wait| &wait.key).collect();
    assert_eq!(abort.reason(), Reason::Deadlock);
    assert_eq!(keys, ["the bridge", "a"]);
}
