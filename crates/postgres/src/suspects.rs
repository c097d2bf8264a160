//! Finds the other sharers of a row that its writer shares too, and names by no key.
//!
//! PostgreSQL shows only the first, and such a writer has no lock that names the row, so the [search](crate::sharers) fails.
//! But keys have named the rows that the two share, and whoever shares all of those is a *suspect*. It is in the way, unless
//! the writer's own statement has just shared another row. So that statement is made to wait for each suspect in any case,
//! and the waits that the detector hears of are true.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use amalgam::locks::Blockers;

use crate::{
    connection::Trouble,
    lock,
    locking::Locking,
    part::{Activity, Part},
    sharers::Search,
};

const PAUSE: Duration = Duration::from_millis(5);

/// Notes the suspects among `others`, for a part that has waited for the `first` holder of a row since this `activity`.
pub fn find<'a>(
    (waiter, activity): (&Part, Activity),
    first: &Part,
    search: &Search,
    others: impl Iterator<Item = &'a Arc<Part>>,
) {
    if !search.lacks_row() || !first.rows.are_all_shared_by_keys() {
        return;
    }
    let mut rows = first.rows.shared();
    rows.retain(|it| waiter.rows.shares(it));
    let found =
        others.filter(|other| !rows.is_empty() && rows.iter().all(|it| other.rows.shares(it)));
    let found = Vec::from_iter(found.map(Arc::downgrade));
    if let Some(suspects) = &mut *lock(&waiter.rows.suspects)
        && waiter.activity() == activity
    {
        suspects.retain(|known| !found.iter().any(|it| it.ptr_eq(known)));
        suspects.extend(found);
    }
}

/// Those that still have their locks.
pub fn of(waiter: &Part) -> Vec<Arc<Part>> {
    living(lock(&waiter.rows.suspects).as_deref().unwrap_or_default())
}

fn living(suspects: &[Weak<Part>]) -> Vec<Arc<Part>> {
    suspects.iter().filter_map(Weak::upgrade).filter(|it| it.lock_keeper().is_some()).collect()
}

impl Locking<'_> {
    /// Runs a statement, and then waits for those whom the detector has been told that it waits for.
    /// Its future is large, and one that is passed in would take twice the room.
    pub async fn outlasting_suspects<T, F: Future<Output = Result<T, Trouble>>>(
        &self,
        run: impl FnOnce() -> F,
    ) -> Result<T, Trouble> {
        *lock(&self.part.rows.suspects) = Some(Vec::new());
        let done = run().await;
        let suspects = lock(&self.part.rows.suspects).take().unwrap_or_default();
        if done.is_ok() && !suspects.is_empty() {
            let blockers = || Vec::from_iter(living(&suspects).iter().map(|it| it.txn.id()));
            let waits = self.adapter.watch.waits();
            let waiting =
                waits.begin(self.txn, "a row that others may share", Blockers::All(blockers()));
            let outlast = async {
                while !blockers().is_empty() {
                    tokio::time::sleep(PAUSE).await;
                    waiting.update(Blockers::All(blockers()));
                }
            };
            Box::pin(self.wait(outlast)).await?;
        }
        done
    }
}
