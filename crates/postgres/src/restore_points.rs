//! Names the place in PostgreSQL's log that goes with a backup's cut.
//!
//! Every transaction in the cut has voted, and so is prepared or committed there already. No later one commits
//! until the point is made. So a database that is recovered to that point has no commit beyond the cut, and
//! the janitor finishes what it has prepared, as after any crash.

use std::time::Duration;

use amalgam::{Error, Result};
use tokio::{sync::watch, time::timeout};

use crate::control::Control;

/// Commits wait for a point for no longer than this.
const PATIENCE: Duration = Duration::from_secs(1);

/// How many points are being made.
#[derive(Default)]
pub struct RestorePoints(watch::Sender<usize>);

impl RestorePoints {
    /// Holds commits back from this call on, and not only from when the future is polled.
    pub fn make(&self, control: &Control, name: String) -> impl Future<Output = Result<()>> {
        self.0.send_modify(|count| *count += 1);
        async move {
            let create = "SELECT pg_catalog.pg_create_restore_point($1)";
            let made = timeout(PATIENCE, control.query(create, &[&name])).await;
            self.0.send_modify(|count| *count -= 1);
            let made = made.map_err(|_| Error::rejected("PostgreSQL does not answer"))?;
            made.map(drop).map_err(Error::rejected)
        }
    }

    pub async fn wait_until_made(&self) {
        if *self.0.borrow() > 0 {
            _ = self.0.subscribe().wait_for(|&count| count == 0).await;
        }
    }
}
