//! Finds the sharers of a row that a writer has long waited for, if no key has named it. PostgreSQL shows only the first.
//!
//! It does not say whose the row's other locks are. But a session that locks a row which it has already needs no new
//! transaction id. So each idle part tries that in a savepoint, in the weakest mode that would stop the writer.

use std::{collections::HashMap, sync::Arc, time::Duration};

use tokio::time::Instant;

use crate::{
    adapter::Adapter,
    connection::{Connection, promptly},
    lock,
    lookout::between,
    part::{Activity, Part},
    unlocked::IDS,
};

/// Most waits at a busy row are over by then, and cost nothing.
const DELAY: Duration = Duration::from_millis(500);

/// The try for the row at which this backend is first in line. One that shares the row itself does not queue.
const TRY: &str = "
    SELECT format('SELECT 1 FROM ONLY %s.%I WHERE ctid = ''(%s,%s)'' FOR %s SHARE', relnamespace::regnamespace, relname,
                  page, tuple, CASE mode WHEN 'AccessExclusiveLock' THEN 'KEY' END)
    FROM pg_locks JOIN pg_class t ON t.oid = relation
    WHERE pid = ANY($1) AND locktype = 'tuple' AND granted AND mode IN ('ExclusiveLock', 'AccessExclusiveLock')";

/// What is known about one wait for a row.
#[derive(Clone)]
pub struct Search {
    began: Instant,
    /// Whether each part, by its serial, had the row when it was last asked.
    answers: HashMap<u64, (Activity, bool)>,
    /// Neither a key nor a lock of PostgreSQL's named the row when it last looked.
    lacks_row: bool,
}

impl Default for Search {
    fn default() -> Self {
        Self { began: Instant::now(), answers: HashMap::new(), lacks_row: false }
    }
}

impl Search {
    /// Asks those of the `others` that have not answered since their last statement, as long as there is time.
    pub async fn go_on(
        &mut self,
        adapter: &Adapter,
        (pid, waiter): (i32, &Part),
        others: &[Arc<Part>],
        until: Instant,
    ) {
        let is_due = |part: &&Arc<Part>| {
            let activity = part.activity();
            activity.busy_since.is_none()
                && part.lock_keeper().is_some()
                && self.answers.get(&part.serial).is_none_or(|it| it.0 != activity)
        };
        let others = Vec::from_iter(others.iter().filter(is_due));
        if self.began.elapsed() < DELAY || others.is_empty() || Instant::now() >= until {
            return;
        }
        let rows = adapter.watch.lookout.ask(adapter, TRY, &[pid]).await.unwrap_or_default();
        // The others cannot see that address if the waiter has already updated the row.
        let queries = rows
            .iter()
            .filter_map(|it| it.get(0).ok())
            .chain(waiter.rows.wanted().and_then(|it| it.sharing));
        let queries: Vec<String> = queries.collect();
        self.lacks_row = queries.is_empty();
        let reach = lock(&waiter.rows.reach).clone();
        for part in others {
            let (activity, mut has_it) = (part.activity(), false);
            let may_meet = reach.overlaps(&lock(&part.rows.reach));
            // Beyond its reach, a part has only the locks of foreign keys, and those only if it has written.
            let may_refer = |query: &str| query.ends_with("KEY SHARE") && part.may_have_written();
            for query in queries.iter().filter(|it| may_meet || may_refer(it)) {
                has_it = has_it || has_lock(part, query).await;
            }
            self.answers.insert(part.serial, (activity, has_it));
            if Instant::now() >= until {
                break;
            }
        }
    }

    pub fn lacks_row(&self) -> bool {
        self.lacks_row
    }

    pub fn has_found(&self, part: &Part) -> bool {
        self.answers.get(&part.serial) == Some(&(part.activity(), true))
            && part.lock_keeper().is_some()
    }
}

/// Whether it has the lock that this query takes on one row.
async fn has_lock(part: &Part, query: &str) -> bool {
    if lock(&part.rows.reach).is_empty() {
        return false;
    }
    let script = format!("SET LOCAL lock_timeout = 1; {IDS}; {query} SKIP LOCKED; {IDS}");
    let ask = async |connection: &Connection, is_prepared| {
        promptly(between(connection, is_prepared, connection.texts(&script))).await
    };
    matches!(part.lend(ask).await, Some(Ok(rows)) if rows.len() == 3 && rows[0] == rows[2])
}
