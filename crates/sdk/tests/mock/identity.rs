//! An owner is given no id, and no commit, that may be those of another history of its machine.

use amalgam::{Abort, Bytes, Error, Host, Outcome, Reason, Transaction};
use amalgam_wire::{
    Answer, NEVER_ISSUED,
    local::{Begun, Finished, Known, Returned},
};
use tokio::sync::oneshot;

use crate::daemon::{Daemon, hears, id};

/// A daemon that has begun transaction 1 for this owner, and what the owner comes to.
async fn owner<T: Send + 'static, F: Future<Output = T> + Send>(
    work: impl FnOnce(Host, Transaction) -> F + Send + 'static,
) -> (Daemon, oneshot::Receiver<T>) {
    let (tell, told) = oneshot::channel();
    let client = async move |path| {
        let host = Host::connect(path).await.unwrap();
        let txn = host.begin().await.unwrap();
        _ = tell.send(work(host, txn).await);
    };
    let mut daemon = Daemon::start(client).await;
    let tag = hears!(daemon, Begin).tag;
    daemon.tell(Begun { tag, txn: id(1), ..Begun::default() }).await;
    (daemon, told)
}

fn reply(tag: u64, receipt: Option<u64>) -> Returned {
    Returned { tag, result: Answer::Reply(Bytes::new()).into(), receipt }
}

async fn leave_commit_undecided(daemon: &mut Daemon) {
    let tag = hears!(daemon, Commit).tag;
    daemon.tell(Finished { tag, outcome: Outcome::Undecided.into(), abort: None }).await;
}

#[tokio::test]
async fn an_id_that_is_read_before_its_proof_is_a_stand_in_and_nothing_commits() {
    let (mut daemon, told) = owner(async |_, txn| (txn.id(), txn.commit().await)).await;
    assert_eq!(hears!(daemon, Cancel).txn, id(1));
    let (shown, ending) = told.await.unwrap();
    assert_eq!((shown, ending.unwrap_err().reason()), (id(NEVER_ISSUED), Some(Reason::Vetoed)));
}

#[tokio::test]
async fn an_owner_that_wants_its_id_early_waits_for_one_proof() {
    let twice = async |_, txn: Transaction| [txn.proved_id().await, txn.proved_id().await];
    let (mut daemon, told) = owner(twice).await;
    let tag = hears!(daemon, Confirm).tag;
    daemon.tell(reply(tag, None)).await;
    assert_eq!(told.await.unwrap(), [Ok(id(1)), Ok(id(1))]);
}

#[tokio::test]
async fn the_outcome_of_an_unproved_id_is_never_unknown() {
    let (mut daemon, told) = owner(async |_, txn| txn.commit().await).await;
    leave_commit_undecided(&mut daemon).await;
    assert_eq!(told.await.unwrap().unwrap_err().reason(), Some(Reason::Failure));
}

#[tokio::test]
async fn an_owner_that_swallows_an_abort_is_not_sent_to_ask_for_the_outcome() {
    let work = async |_, txn: Transaction| {
        txn.confirm().await.unwrap();
        txn.confirm().await.unwrap_err();
        txn.commit().await
    };
    let ((mut daemon, told), abort) = (owner(work).await, Abort::new(Reason::Failure, "lost"));
    let tag = hears!(daemon, Confirm).tag;
    daemon.tell(reply(tag, None)).await;
    let tag = hears!(daemon, Confirm).tag;
    daemon.tell(Returned { tag, result: abort.clone().into(), receipt: None }).await;
    leave_commit_undecided(&mut daemon).await;
    assert_eq!(told.await.unwrap(), Err(abort.into()));
}

#[tokio::test]
async fn an_owner_takes_a_commit_for_its_own_only_if_its_receipt_has_committed_too() {
    for (of_receipt, expected) in
        [(Outcome::Committed, Ok(true)), (Outcome::Aborted, Err(Error::Unknown(id(1))))]
    {
        let work = async |host: Host, txn: Transaction| {
            txn.confirm().await.unwrap();
            assert_eq!(txn.commit().await, Err(Error::Unknown(id(1))));
            host.resolve(id(1)).await
        };
        let (mut daemon, told) = owner(work).await;
        let tag = hears!(daemon, Confirm).tag;
        daemon.tell(reply(tag, Some(7))).await;
        leave_commit_undecided(&mut daemon).await;
        answer_outcomes(&mut daemon, [(id(1), Outcome::Committed), (id(7), of_receipt)]).await;
        assert_eq!(told.await.unwrap(), expected);
    }
}

async fn answer_outcomes(daemon: &mut Daemon, outcomes: [(amalgam::TxnId, Outcome); 2]) {
    for (txn, outcome) in outcomes {
        let asked = hears!(daemon, AskOutcome);
        assert_eq!(asked.txn, txn);
        daemon.tell(Known { tag: asked.tag, outcome: outcome.into(), may_be_lost: None }).await;
    }
}

#[tokio::test]
async fn a_reader_that_gets_no_answer_finds_its_commit_by_its_receipt() {
    for (of_receipt, expected) in
        [(Outcome::Committed, Ok(())), (Outcome::Aborted, Err(Some(Reason::Failure)))]
    {
        let work = async |host: Host, txn: Transaction| {
            txn.confirm().await.unwrap();
            assert_eq!(txn.commit().await, Err(Error::Unknown(id(1))));
            host.settle(id(1)).await.map_err(|it| it.reason())
        };
        let (mut daemon, told) = owner(work).await;
        let tag = hears!(daemon, Confirm).tag;
        daemon.tell(reply(tag, Some(7))).await;
        leave_commit_undecided(&mut daemon).await;
        answer_outcomes(&mut daemon, [(id(1), Outcome::Aborted), (id(7), of_receipt)]).await;
        assert_eq!(told.await.unwrap(), expected);
    }
}

#[tokio::test]
async fn a_saved_receipt_names_no_commit_of_other_calls() {
    for (of_receipt, expected) in
        [(Outcome::Committed, Ok(true)), (Outcome::Aborted, Err(Error::Unknown(id(1))))]
    {
        let work = async |host: Host, txn: Transaction| {
            let saved = txn.receipt().await.unwrap().to_string();
            assert_eq!(saved, format!("{}+7", id(1)));
            let resolved = host.resolve_receipt(saved.parse().unwrap()).await;
            drop(txn);
            resolved
        };
        let (mut daemon, told) = owner(work).await;
        let tag = hears!(daemon, Confirm).tag;
        daemon.tell(reply(tag, Some(7))).await;
        answer_outcomes(&mut daemon, [(id(1), Outcome::Committed), (id(7), of_receipt)]).await;
        assert_eq!(told.await.unwrap(), expected);
    }
}
