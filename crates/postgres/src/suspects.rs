//! Makes a writer wait for all who may share its row, if the adapter cannot find out who does.
//!
//! PostgreSQL shows only a row's first sharer, so a cycle through another would never be broken. The [search](crate::sharers)
//! for those fails if nothing names the row, or if a sharer is itself waiting here and cannot be asked. The writer then
//! takes a wider lock: its statement does not end before each *suspect* has voted or ended. So the waits that the
//! detector hears of are true, whoever has the row. A suspect has locks that no key names, or shares every row that can be the one.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use amalgam::locks::{Blockers, Mode};

use crate::{
    adapter::Adapter, connection::Trouble, lock, locking::Locking, part::Part, sharers::Search,
};

/// The search has had its turn by then.
const DELAY: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(5);

/// `$1` has the pids of a waiter, and of its first blocker. This gives all others who may share rows in a table where the
/// first may write and the second may share one, and whether a foreign key may have taken such a lock. One that queues for
/// a row behind the waiter does not have that row.
const SHARERS_OF_TABLES: &str = "
    WITH locks AS MATERIALIZED (SELECT pid, locktype, relation, mode, granted FROM pg_locks)
    SELECT pid, bool_or(EXISTS (SELECT FROM pg_constraint WHERE confrelid = relation)) FROM locks other
    WHERE mode = 'RowShareLock' AND granted AND pid <> ALL($1::int[])
      AND relation IN (SELECT relation FROM locks WHERE pid = $1[1] AND mode IN ('RowShareLock', 'RowExclusiveLock')
                       INTERSECT SELECT relation FROM locks WHERE pid = $1[2] AND mode = 'RowShareLock')
      AND NOT EXISTS (SELECT FROM locks WHERE pid = other.pid AND locktype = 'tuple' AND NOT granted
                      AND $1[1] = ANY(pg_blocking_pids(pid)))
    GROUP BY pid";

/// Notes the suspects for a part that waits for the `first` holder of a row. `part_at` gives a backend's part.
pub async fn find<'a>(
    adapter: &Adapter,
    [(pid, waiter), (first_pid, first)]: [(i32, &Arc<Part>); 2],
    search: &Search,
    part_at: impl Fn(&i32) -> Option<&'a Arc<Part>>,
) -> Result<(), Trouble> {
    let (activity, wanted) = (waiter.activity(), waiter.rows.wanted());
    let has_one_holder = wanted.as_ref().is_some_and(|it| {
        it.mode == Mode::Shared || lock(&first.rows.held).get(&it.row) == Some(&Mode::Exclusive)
    });
    // It may be waiting for a key that the first has inserted.
    let may_want_no_row = search.lacks_row() && first.may_have_written();
    if has_one_holder || may_want_no_row || search.age() < DELAY {
        return Ok(());
    }
    // Only a writer that shares the row itself has no lock which names it.
    let mut candidates = first.rows.shared();
    candidates.retain(|it| search.lacks_row() && waiter.rows.shares(it));
    let mut found = Vec::new();
    for row in adapter.watch.lookout.ask(adapter, SHARERS_OF_TABLES, &[pid, first_pid]).await? {
        let (Some(other), is_referred_to) = (part_at(&row.get(0)?), row.get(1)?) else { continue };
        let has_unnamed =
            lock(&other.rows.reach).is_anywhere || is_referred_to && other.may_have_written();
        let has_all = !candidates.is_empty() && candidates.iter().all(|it| other.rows.shares(it));
        if !search.can_ask(other) && (has_unnamed || has_all) {
            found.push(Arc::downgrade(other));
        }
    }
    let suspects = &mut *lock(&waiter.rows.suspects);
    if waiter.activity() == activity && !found.is_empty() {
        let Some(suspects) = suspects else { return Ok(()) };
        found.retain(|new| !suspects.iter().any(|it| it.ptr_eq(new)));
        suspects.extend(found);
    }
    Ok(())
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
    pub async fn outlasting_suspects<T>(
        &self,
        run: impl Future<Output = Result<T, Trouble>>,
    ) -> Result<T, Trouble> {
        *lock(&self.part.rows.suspects) = Some(Vec::new());
        let done = run.await;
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
