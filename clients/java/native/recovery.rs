//! Finishes the prepared branches that no owner will.
//!
//! It sweeps for as long as the resource is open, because a prepare that was on its way when its
//! process died may arrive at any later time.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use amalgam::{Outcome, Result, TxnId};
use tokio::time::{sleep, timeout};

use crate::{Task, resource::Resource, votes::Votes};

const PERIOD: Duration = Duration::from_secs(1);
/// In place of the period, while work is left.
const PAUSE: Duration = Duration::from_millis(100);

pub async fn run(resource: &Resource, votes: &Votes) {
    loop {
        let pause = if sweep(resource, votes).await == Ok(true) { PERIOD } else { PAUSE };
        _ = timeout(pause, resource.has_orphans.notified()).await;
    }
}

/// Drops the votes of commits once their receipts show that the database has them.
pub async fn settle(resource: &Resource, votes: &Votes) {
    loop {
        _ = settle_once(resource, votes).await;
        sleep(PERIOD).await;
    }
}

async fn settle_once(resource: &Resource, votes: &Votes) -> Result<()> {
    if let Some(found) = resource.manager.count_receipts().await?
        && let Some(counter) = votes.plan_step(found).await?
    {
        resource.manager.take_step(counter).await?;
    }
    Ok(())
}

/// Finishes the branches of other programs that are down or stand still, if they hold this one up.
pub async fn relieve(resource: &Arc<Resource>, votes: &Arc<Votes>) {
    let mut watched = HashMap::new();
    loop {
        sleep(PERIOD).await;
        let ids = resource.manager.list_others().await.unwrap_or_default();
        watched.retain(|id, _| ids.contains(id));
        for id in ids {
            let (resource, votes) = (resource.clone(), votes.clone());
            watched.entry(id.clone()).or_insert_with(|| {
                Task::spawn(async move {
                    loop {
                        // Nearly all are gone from the next list.
                        sleep(PERIOD + PERIOD / 2).await;
                        _ = finish_other(&resource, &votes, &id).await;
                    }
                })
            });
        }
    }
}

async fn finish_other(resource: &Resource, votes: &Votes, id: &str) -> Result<()> {
    let Some(txn) = id.split_once(':').and_then(|it| it.1.parse().ok()) else { return Ok(()) };
    let outcome = outcome(resource, votes, txn).await?;
    if matches!(outcome, Outcome::Committed | Outcome::Aborted) {
        // An owner that is well has just heard the same.
        sleep(PERIOD / 2).await;
        resource.manager.end_session(id.into()).await?;
        resource.manager.list_prepared().await?;
        resource.manager.finish(id.into(), outcome == Outcome::Committed).await?;
    }
    Ok(())
}

/// True if nothing was left to do.
async fn sweep(resource: &Resource, votes: &Votes) -> Result<bool> {
    // These have no receipt, and were prepared before the list is made. So any that it lacks counts as committed.
    // An error from `commit` would not show that: MariaDB denies knowing a branch that another session has.
    let commits = votes.unfinished_commits();
    let mut orphans = prepared(resource, votes).await?;
    commits.into_iter().filter(|it| !orphans.contains(it)).for_each(|it| votes.note_finished(it));

    orphans.retain(|&txn| resource.part(txn).is_none());
    if orphans.is_empty() {
        return Ok(true);
    }
    // An owner may have finished its branch and let go since the first list was made.
    let mut is_done = true;
    for &txn in orphans.intersection(&prepared(resource, votes).await?) {
        let (outcome, id) = (outcome(resource, votes, txn).await?, votes.global_id(txn));
        match outcome {
            Outcome::Undecided => {}
            Outcome::Committed => resource.manager.finish(id, true).await?,
            Outcome::Aborted => resource.manager.finish(id, false).await?,
            Outcome::Forgotten => _ = resource.manager.finish_forgotten(id).await,
        }
        is_done &= outcome == Outcome::Forgotten;
    }
    Ok(is_done)
}

async fn prepared(resource: &Resource, votes: &Votes) -> Result<HashSet<TxnId>> {
    Ok(resource.manager.list_prepared().await?.iter().filter_map(|id| votes.txn_of(id)).collect())
}

async fn outcome(resource: &Resource, votes: &Votes, txn: TxnId) -> Result<Outcome> {
    if votes.is_in_doubt(txn) {
        return Ok(Outcome::Undecided);
    }
    if votes.is_committed(txn) {
        return Ok(Outcome::Committed);
    }
    // A commit that we took for finished is prepared again if a standby that lagged has taken over.
    let outcome = resource.host.verdict(txn).await?;
    if matches!(outcome, Outcome::Aborted | Outcome::Forgotten) {
        votes.force_header().await?;
    }
    Ok(outcome)
}
