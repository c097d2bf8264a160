//! Names the place in PostgreSQL's log that goes with a backup's cut.
//!
//! Every transaction in the cut has voted, and so is prepared or committed there already. No later one commits
//! until the point is made. So a database that is recovered to that point has no commit beyond the cut, and
//! the janitor finishes what it has prepared, as after any crash.

use std::{sync::Arc, time::Duration};

use amalgam::{Error, Result};
use tokio::{sync::watch, time::timeout};

use crate::{adapter::Adapter, connection::Connection, janitor};

/// Commits wait for a point for no longer than this.
const PATIENCE: Duration = Duration::from_secs(1);

/// PostgreSQL leaves a restore point in memory. The commit of a transaction with an id puts it on the disk.
const CREATE: &str = "
    SELECT pg_catalog.pg_create_restore_point($1), pg_catalog.pg_current_xact_id()::text,
           pg_catalog.set_config('synchronous_commit', 'local', true)";

/// How many points are being made.
#[derive(Default)]
pub struct RestorePoints(watch::Sender<usize>);

impl RestorePoints {
    /// Holds commits back from this call on, and not only from when the future is polled.
    pub fn make(&self, adapter: &Adapter, name: String) -> impl Future<Output = Result<()>> {
        self.0.send_modify(|count| *count += 1);
        async move {
            let make =
                |it: Arc<Connection>| async move { it.query(CREATE, &[&name]).await.map(|_| it) };
            let made = timeout(PATIENCE, adapter.control.ask(make)).await;
            self.0.send_modify(|count| *count -= 1);
            // After the point, so that only a database which is recovered to it is not ahead of the cut.
            let position = adapter.promises.prove_current().await?;
            let marked = janitor::leave_bookmark(adapter, Some(position)).await;
            let made = made.map_err(|_| Error::rejected("PostgreSQL does not answer"))?;
            let maker = made.and_then(|it| marked.map(|()| it)).map_err(Error::rejected)?;
            // A point in a database that lacks a commit, or is being loaded, restores nothing.
            janitor::verify(adapter).await.and(maker.check_server()).map_err(Error::rejected)
        }
    }

    pub async fn wait_until_made(&self) {
        if *self.0.borrow() > 0 {
            _ = self.0.subscribe().wait_for(|&count| count == 0).await;
        }
    }
}
