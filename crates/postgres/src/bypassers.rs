//! Follows a wait through sessions that bypass the adapter. Whoever waits for one waits for all that it waits for.

use std::{
    collections::{BTreeMap, HashMap},
    time::SystemTime,
};

use crate::{adapter::Adapter, connection::Trouble};

/// Those that wait for a lock. A backend of the adapter's that is not among `$1` has aborted, and is about to end.
const WAITS: &str = "
    SELECT pid, waitstart, pg_blocking_pids(pid) FROM pg_locks JOIN pg_stat_activity USING (pid)
    WHERE NOT granted AND waitstart IS NOT NULL AND pid <> ALL($1) AND application_name NOT LIKE 'amalgam:%'";

/// By pid: since when each has waited, and for whom.
#[derive(Default)]
pub struct Bypassers(HashMap<i32, (SystemTime, Vec<i32>)>);

/// The waits that lead from a part to its blockers. If one of them is new, so is the whole.
pub type Path = BTreeMap<i32, SystemTime>;

impl Bypassers {
    /// Blockers are read after their wait's start, so a second reading must show that it is still that wait.
    pub async fn read(adapter: &Adapter, own: &[i32]) -> Result<Self, Trouble> {
        let read = async || {
            let rows = adapter.watch.lookout.ask(adapter, WAITS, own).await?;
            let waits = rows.iter().map(|it| Ok((it.get(0)?, (it.get(1)?, it.get(2)?))));
            waits.collect::<Result<_, Trouble>>().map(Self)
        };
        let (Self(mut first), Self(second)) = (read().await?, read().await?);
        first.retain(|pid, wait| second.get(pid).is_some_and(|it| it.0 == wait.0));
        Ok(Self(first))
    }

    /// Adds to these blockers all that they wait for.
    pub fn follow(&self, pids: &mut Vec<i32>) -> Path {
        let (mut path, mut next) = (Path::new(), 0);
        while let Some(&pid) = pids.get(next) {
            if let Some((since, blockers)) = self.0.get(&pid)
                && path.insert(pid, *since).is_none()
            {
                pids.extend(blockers);
            }
            next += 1;
        }
        path
    }
}
