//! What the owner of a plan makes of a daemon that is old, or leaves its commit undecided.

use amalgam::{Abort, Committed, Error, Host, Once, Outcome, Plan, Reason, Result};
use amalgam_wire::local::{self, Begun, Finished, Known, PlanReport};
use tokio::sync::oneshot;

use crate::daemon::{Daemon, hears, id};

async fn owner(once: Option<Once>) -> (Daemon, oneshot::Receiver<Result<Committed>>) {
    let (tell, told) = oneshot::channel();
    let client = async move |path| {
        let (host, mut plan) = (Host::connect(path).await.unwrap(), Plan::new());
        plan.call(1, "stock", "take tea");
        _ = tell.send(match once {
            Some(once) => host.run_plan_once(&once, &plan).await,
            None => host.run_plan(&plan).await,
        });
    };
    (Daemon::start(client).await, told)
}

/// Gives the plan, and the tag of its Commit.
async fn begin(daemon: &mut Daemon, sequence: u64, is_proved: bool) -> (local::Plan, u64) {
    let begin = hears!(daemon, Begin);
    let begun = Begun { tag: begin.tag, txn: id(sequence), ..Begun::default() };
    daemon.tell(Begun { is_plan_proved: Some(is_proved), ..begun }).await;
    (*begin.plan.unwrap(), hears!(daemon, Commit).tag)
}

async fn report(daemon: &mut Daemon, sequence: u64, reply: &'static str) {
    let replies = vec![reply.into()];
    daemon.tell(PlanReport { txn: id(sequence), replies, ..PlanReport::default() }).await;
}

async fn finish(daemon: &mut Daemon, tag: u64, outcome: Outcome) {
    daemon.tell(Finished { tag, outcome: outcome.into(), abort: None }).await;
}

async fn resolve(daemon: &mut Daemon, commit: u64, outcome: Outcome) {
    finish(daemon, commit, Outcome::Undecided).await;
    let tag = hears!(daemon, AskOutcome).tag;
    daemon.tell(Known { tag, outcome: outcome.into(), may_be_lost: None }).await;
}

fn committed(sequence: u64, reply: Option<&'static str>) -> Result<Committed> {
    Ok(Committed { id: id(sequence), replies: reply.map(|it| vec![it.into()]) })
}

#[tokio::test]
async fn a_daemon_that_ignores_the_plan_is_not_asked_to_commit() {
    let (mut daemon, told) = owner(None).await;
    let tag = hears!(daemon, Begin).tag;
    daemon.tell(Begun { tag, txn: id(1), ..Begun::default() }).await;
    assert_eq!(hears!(daemon, Cancel).txn, id(1));
    assert!(matches!(told.await.unwrap(), Err(Error::Refused(why)) if why.contains("upgrade")));
}

#[tokio::test]
async fn the_replies_are_those_of_the_try_that_has_committed() {
    let (mut daemon, told) = owner(None).await;
    for (sequence, reply, outcome) in [(1, "9", Outcome::Aborted), (2, "8", Outcome::Committed)] {
        let (_, commit) = begin(&mut daemon, sequence, true).await;
        report(&mut daemon, sequence, reply).await;
        resolve(&mut daemon, commit, outcome).await;
    }
    assert_eq!(told.await.unwrap(), committed(2, Some("8")));
}

#[tokio::test]
async fn the_outcome_of_an_id_that_is_not_proved_is_never_asked_for() {
    let (mut daemon, told) = owner(None).await;
    let (_, commit) = begin(&mut daemon, 1, false).await;
    finish(&mut daemon, commit, Outcome::Undecided).await;
    let (_, commit) = begin(&mut daemon, 2, true).await;
    resolve(&mut daemon, commit, Outcome::Committed).await;
    assert_eq!(told.await.unwrap(), committed(2, None));
}

#[tokio::test]
async fn lost_replies_are_fetched_by_their_key_and_the_plan_has_committed_even_if_that_fails() {
    for is_saved in [true, false] {
        let (mut daemon, told) = owner(Some(Once::new("k", (1, "stock")))).await;
        let (first, commit) = begin(&mut daemon, 1, true).await;
        resolve(&mut daemon, commit, Outcome::Committed).await;
        let (second, tag) = begin(&mut daemon, 2, true).await;
        assert_eq!([first, second].map(|it| it.key.unwrap().must_be_saved()), [false, true]);
        if is_saved {
            report(&mut daemon, 2, "8").await;
            finish(&mut daemon, tag, Outcome::Committed).await;
        } else {
            let abort = Some(Abort::new(Reason::Vetoed, "the idempotency key has expired"));
            daemon.tell(Finished { tag, outcome: Outcome::Aborted.into(), abort }).await;
        }
        assert_eq!(told.await.unwrap(), committed(1, is_saved.then_some("8")));
    }
}

#[tokio::test]
async fn a_plan_that_is_dropped_after_its_request_to_commit_is_cancelled() {
    let (stop, stopped) = oneshot::channel();
    let client = async move |path| {
        let (host, plan) = (Host::connect(path).await.unwrap(), Plan::new());
        tokio::select! {
            ended = host.run_plan(&plan) => panic!("{ended:?}"),
            _ = stopped => std::future::pending::<()>().await,
        }
    };
    let mut daemon = Daemon::start(client).await;
    begin(&mut daemon, 1, true).await;
    stop.send(()).unwrap();
    assert_eq!(hears!(daemon, Cancel).txn, id(1));
}
