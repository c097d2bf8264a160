//! Finishes the prepared branches that no owner will.
//!
//! It sweeps for as long as the resource is open, because a prepare that was on its way when its
//! process died may arrive at any later time.

use std::{collections::HashSet, time::Duration};

use amalgam::{Outcome, Result, TxnId};
use tokio::time::timeout;

use crate::{resource::Resource, votes::Votes};

const PERIOD: Duration = Duration::from_secs(1);
/// In place of the period, while work is left.
const PAUSE: Duration = Duration::from_millis(100);

pub async fn run(resource: &Resource, votes: &Votes) {
    loop {
        let pause = if sweep(resource, votes).await == Ok(true) { PERIOD } else { PAUSE };
        _ = resource.manager.tidy().await;
        _ = timeout(pause, resource.has_orphans.notified()).await;
    }
}

/// True if nothing was left to do.
async fn sweep(resource: &Resource, votes: &Votes) -> Result<bool> {
    // These were prepared before the list is made. So any that the list lacks has been committed.
    // An error from `commit` would not show that: MariaDB denies knowing a branch that another session has.
    let commits = votes.unfinished_commits();
    let mut orphans = prepared(resource, votes).await?;
    commits.into_iter().filter(|it| !orphans.contains(it)).for_each(|it| votes.note_finished(it));

    orphans.retain(|&txn| resource.part(txn).is_none());
    if orphans.is_empty() {
        return Ok(true);
    }
    // An owner may have finished its branch and let go since the first list was made.
    for &txn in orphans.intersection(&prepared(resource, votes).await?) {
        if let Some(committed) = outcome(resource, votes, txn).await? {
            resource.manager.finish(votes.global_id(txn), committed).await?;
        }
    }
    Ok(false)
}

async fn prepared(resource: &Resource, votes: &Votes) -> Result<HashSet<TxnId>> {
    Ok(resource.manager.list_prepared().await?.iter().filter_map(|id| votes.txn_of(id)).collect())
}

async fn outcome(resource: &Resource, votes: &Votes, txn: TxnId) -> Result<Option<bool>> {
    if votes.is_in_doubt(txn) {
        return Ok(None);
    }
    if votes.is_committed(txn) {
        return Ok(Some(true));
    }
    // A commit that we took for finished is prepared again if a standby that lagged has taken over.
    Ok(match resource.host.outcome(txn).await? {
        Outcome::Undecided => None,
        Outcome::Committed => Some(true),
        Outcome::Aborted | Outcome::Forgotten => votes.force_header().await.map(|_| Some(false))?,
    })
}
