//! Checkpoints and handing over. The first functions are those of `docs/long-work.md`.

use std::{process::Stdio, sync::Mutex, time::Duration};

use amalgam::{
    Bytes, Caller, Effect, Error, Host, HostId, Reason, Result, Style, Transaction, TxnId, Vote,
    server::{self, Server},
};
use amalgam_lab::faults::Fault;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

use crate::{
    fleet::{Fleet, amalgam},
    probe::Probe,
};

/// Moves tea ten crates at a time. Nobody sees the stock until the caller ends what is returned.
async fn move_tea(host: &Host, loads: u32) -> Result<Transaction> {
    let mut txn = host.begin().await?;
    for _ in 0..loads {
        txn.call(1, "inventory", "take tea 10").await?;
        txn.call(2, "inventory", "add tea 10").await?;
        txn = txn.checkpoint().await?;
    }
    Ok(txn)
}

/// In the first process, which may then exit.
async fn start_order(host: &Host) -> Result<String> {
    let mut txn = host.begin().await?;
    txn.call(1, "inventory", "take tea 1").await?;
    txn.hand_over().await
}

/// In another process of the same host.
async fn finish_order(host: &Host, token: &str) -> Result<()> {
    let mut txn = host.take_over(token).await?;
    txn.call(2, "inventory", "add tea 1").await?;
    txn.commit().await
}

/// A lock of its own, which changes nothing and never waits.
#[derive(Default)]
struct Drawbridge(Mutex<Option<TxnId>>);

impl Server for Drawbridge {
    const CAN_BEQUEATH: bool = true;

    async fn handle(&self, txn: Caller, _: Bytes) -> Result<Bytes> {
        match *self.0.lock().unwrap().get_or_insert(txn.id()) {
            holder if holder == txn.id() => Ok(Bytes::new()),
            holder => Err(Error::rejected(format!("{holder} is crossing"))),
        }
    }

    async fn may_reject(&self, _txn: TxnId) -> bool {
        true
    }

    async fn vote(&self, txn: Caller) -> Vote {
        if !txn.keeps_locks() {
            self.end(txn.id(), false).await;
        }
        Vote::ReadOnly
    }

    async fn end(&self, txn: TxnId, _committed: bool) {
        self.0.lock().unwrap().take_if(|holder| *holder == txn);
    }

    async fn bequeath(&self, txn: TxnId, _committed: bool, heir: TxnId) {
        if let Some(holder) = self.0.lock().unwrap().as_mut().filter(|holder| **holder == txn) {
            *holder = heir;
        }
    }
}

async fn stocked() -> Fleet {
    let fleet = Fleet::start(&["inventory"]).await;
    fleet.call(1, "inventory", "add tea 100").await;
    fleet
}

async fn tea(fleet: &Fleet) -> [String; 2] {
    let count = async |host| fleet.call(host, "inventory", "count tea").await;
    [count(1).await, count(2).await].map(|count| String::from_utf8_lossy(&count).into())
}

async fn is_locked(fleet: &Fleet, host: HostId, request: &str) -> bool {
    let mut txn = fleet.hosts[3].with_timeout(Duration::from_millis(300)).begin().await.unwrap();
    let error = txn.call(host, "inventory", request.to_owned()).await.err();
    error.is_some_and(|error| error.reason() == Some(Reason::Timeout))
}

#[tokio::test]
async fn an_abort_undoes_only_what_came_after_the_checkpoint() {
    let fleet = stocked().await;
    let mut txn = move_tea(&fleet.hosts[0], 3).await.unwrap();
    txn.call(1, "inventory", "take tea 10").await.unwrap();
    assert!(is_locked(&fleet, 2, "count tea").await);
    txn.abort();
    assert_eq!(tea(&fleet).await, ["70", "30"]);
    fleet.settle().await;
}

#[tokio::test]
async fn a_waiter_does_not_get_in_between_and_read_locks_are_kept_too() {
    let fleet = stocked().await;
    let mut first = fleet.hosts[0].with_timeout(Duration::from_secs(60)).begin().await.unwrap();
    first.call(1, "inventory", "take tea 1").await.unwrap();
    first.call(2, "inventory", "count rum").await.unwrap();
    let (id, age) = (first.id(), first.age());
    let work = async {
        assert!(is_locked(&fleet, 1, "count tea").await);
        let mut txn = first.checkpoint().await.unwrap().checkpoint().await.unwrap();
        assert_eq!(fleet.hosts[2].resolve(id).await, Ok(true));
        assert_eq!(fleet.hosts[0].outcome(txn.id()).await, Ok(Effect::Undecided));
        assert_eq!(txn.age(), age);
        assert!(is_locked(&fleet, 2, "add rum 1").await);
        assert!(!is_locked(&fleet, 2, "count rum").await);
        txn.call(1, "inventory", "take tea 1").await.unwrap();
        txn.commit().await.unwrap();
    };
    assert_eq!(tokio::join!(fleet.call(1, "inventory", "count tea"), work).0, "98");
    fleet.settle().await;
}

#[tokio::test]
async fn after_any_kill_the_checkpoint_stays_and_an_heir_without_its_locks_aborts() {
    let fleet = stocked().await;
    let kills = [(Fault::KillService(0), 2), (Fault::KillManager, 2), (Fault::Kill, 0)];
    for (done, (fault, host)) in (1..).zip(kills) {
        fleet.settle().await;
        let mut txn = move_tea(&fleet.hosts[0], 1).await.unwrap();
        txn.call(1, "inventory", "take tea 1").await.unwrap();
        fleet.bounce(fault, &[host]);
        fleet.wait_for_server(host, "inventory").await;
        assert_eq!(txn.commit().await.unwrap_err().reason(), Some(Reason::Failure));
        assert_eq!(tea(&fleet).await, [100 - 10 * done, 10 * done].map(|it| it.to_string()));
    }
}

#[tokio::test]
async fn a_deadlock_through_an_inherited_lock_kills_the_younger() {
    let fleet = stocked().await;
    let mut first = fleet.hosts[0].begin().await.unwrap();
    first.call(1, "inventory", "take tea 1").await.unwrap();
    let mut younger = fleet.hosts[0].begin().await.unwrap();
    younger.call(2, "inventory", "add tea 1").await.unwrap();
    let older = async { first.checkpoint().await?.call(2, "inventory", "add tea 1").await };
    let (victim, survivor) = tokio::join!(younger.call(1, "inventory", "count tea"), older);
    assert_eq!(victim.unwrap_err().reason(), Some(Reason::Deadlock));
    assert_eq!(survivor.unwrap(), "1");
}

#[tokio::test]
async fn a_server_bequeaths_a_lock_of_its_own() {
    let fleet = Fleet::start(&[]).await;
    let recover = |_| async { Ok(Drawbridge::default()) };
    tokio::spawn(server::serve(fleet.cluster.socket(1), "bridge", Style::TwoPhase, recover));
    fleet.wait_for_server(1, "bridge").await;
    let (mut txn, mut other) =
        tokio::try_join!(fleet.hosts[0].begin(), fleet.hosts[2].begin()).unwrap();
    txn.call(1, "bridge", "").await.unwrap();
    let heir = txn.checkpoint().await.unwrap().checkpoint().await.unwrap();
    let crossing = Error::rejected(format!("{} is crossing", heir.id()));
    assert_eq!(other.call(1, "bridge", "").await, Err(crossing));
    heir.commit().await.unwrap();
    other.call(1, "bridge", "").await.unwrap();
}

#[tokio::test]
async fn a_voter_that_cannot_keep_its_locks_aborts_the_checkpoint() {
    let fleet = stocked().await;
    let probe = Probe::voting(Vote::Volatile).start(&fleet, 2, "own", Style::TwoPhase).await;
    let mut txn = fleet.hosts[0].begin().await.unwrap();
    txn.call(1, "inventory", "take tea 1").await.unwrap();
    txn.call(2, "own", "").await.unwrap();
    let error = txn.checkpoint().await.err().unwrap();
    assert!(error.to_string().contains("\"own\" on host 2 cannot keep locks"), "{error}");
    probe.expect(&["call", "ended"]).await;
    assert_eq!(tea(&fleet).await, ["100", "0"]);
    fleet.settle().await;
}

#[tokio::test]
async fn a_token_hands_over_once_and_only_on_its_host() {
    let fleet = stocked().await;
    let first = Host::connect(fleet.cluster.socket(0)).await.unwrap();
    let token = start_order(&first).await.unwrap();
    first.disconnect().await;
    let guess = format!("{}-0-{:032}", token.split('-').next().unwrap(), 0);
    let is_refused = |result| matches!(result, Err(Error::Refused(_)));
    assert!(is_refused(finish_order(&fleet.hosts[0], &guess).await));
    assert!(is_refused(finish_order(&fleet.hosts[1], &token).await));
    let (one, other) =
        tokio::join!(finish_order(&fleet.hosts[0], &token), finish_order(&first, &token));
    assert!(one.is_ok() != other.is_ok() && is_refused(one.and(other)));
    assert_eq!(tea(&fleet).await, ["99", "1"]);
    fleet.settle().await;
}

#[tokio::test]
async fn one_that_nobody_takes_over_ends_at_its_deadline() {
    let fleet = stocked().await;
    let token = start_order(&fleet.hosts[0].with_timeout(Duration::from_secs(1))).await.unwrap();
    assert_eq!(tea(&fleet).await, ["100", "0"]);
    assert!(matches!(finish_order(&fleet.hosts[0], &token).await, Err(Error::Refused(_))));
    fleet.settle().await;
}

#[tokio::test]
async fn it_outlives_the_process_that_handed_it_over_but_not_the_one_that_took_it() {
    let fleet = stocked().await;
    // Returns the shell's last line, and kills it.
    let shell = async |script: &str| {
        let socket = fleet.cluster.socket(0);
        let mut shell = amalgam(&["shell", "--socket", socket.to_str().unwrap()]);
        let mut shell = shell.stdin(Stdio::piped()).spawn().unwrap();
        shell.stdin.as_mut().unwrap().write_all(script.as_bytes()).await.unwrap();
        let (mut lines, mut last) = (BufReader::new(shell.stdout.take().unwrap()).lines(), None);
        for _ in script.lines() {
            last = lines.next_line().await.unwrap();
        }
        shell.kill().await.unwrap();
        last.unwrap()
    };
    let token = shell("begin\ncall 1 inventory take tea 1\nhand-over\n").await;
    let rest = "call 2 inventory add tea 1\ncheckpoint\ncall 1 inventory take tea 50\n";
    assert_eq!(shell(&format!("take-over {token}\n{rest}")).await, "49");
    assert_eq!(tea(&fleet).await, ["99", "1"]);
    fleet.settle().await;
}
