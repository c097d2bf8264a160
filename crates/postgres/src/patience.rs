//! Gives the adapter's own waits the limits that PostgreSQL's have, and keeps readers from starving a writer.

use std::{pin::pin, sync::Arc, time::Duration};

use amalgam::locks::Blockers;
use futures::FutureExt;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{
    connection::Trouble, lock, locking::Locking, part::Part, reach::Reach, report::Report,
    settings::Settings,
};

/// For a wait that is only a courtesy, and that the detector is therefore not shown.
pub const COURTESY: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(2);

/// How long a statement may wait.
#[derive(Clone, Copy, Default)]
pub struct Patience {
    statement_ends: Option<Instant>,
    for_a_lock: Option<Duration>,
}

impl Patience {
    const NONE: Self = Self { statement_ends: None, for_a_lock: Some(Duration::ZERO) };

    /// For a client's statement that begins now.
    pub fn of(settings: &Settings) -> Self {
        let [statement, lock] = ["statement_timeout", "lock_timeout"].map(|it| settings.0.get(it));
        Self::new(Instant::now(), statement, lock)
    }

    fn new(began: Instant, statement: Option<&String>, lock: Option<&String>) -> Self {
        let [statement, for_a_lock] = [statement, lock].map(|it| it.and_then(|it| duration(it)));
        Self { statement_ends: statement.map(|it| began + it), for_a_lock }
    }

    pub async fn wait<T>(self, wait: impl Future<Output = T>) -> Result<T, Trouble> {
        let limits = [
            self.statement_ends
                .map(|it| (it, "57014", "canceling statement due to statement timeout")),
            self.for_a_lock
                .map(|it| (Instant::now() + it, "55P03", "could not obtain a lock in time")),
        ];
        let Some((end, code, why)) = limits.into_iter().flatten().min() else {
            return Ok(wait.await);
        };
        timeout_at(end, wait).await.map_err(|_| Trouble::Sql(Report::new(code, why)))
    }
}

/// Reads a timeout that PostgreSQL has accepted. Nothing if it is off.
fn duration(setting: &str) -> Option<Duration> {
    let number = setting.trim_end_matches(|it: char| !it.is_ascii_digit());
    let unit = match setting[number.len()..].trim() {
        "us" => 1e-6,
        "s" => 1.0,
        "min" => 60.0,
        "h" => 3600.0,
        "d" => 86_400.0,
        _ => 1e-3,
    };
    let seconds = number.trim().parse::<f64>().ok()? * unit;
    Duration::try_from_secs_f64(seconds).ok().filter(|it| !it.is_zero())
}

impl Locking<'_> {
    /// Waits for no longer than the running statement would wait for a lock of PostgreSQL's.
    pub async fn wait<T>(&self, wait: impl Future<Output = T>) -> Result<T, Trouble> {
        let mut wait = pin!(wait);
        if let Some(done) = tokio::task::unconstrained(wait.as_mut()).now_or_never() {
            return Ok(done);
        }
        if self.is_nowait {
            return Patience::NONE.wait(wait).await;
        }
        let limits = Box::pin(self.connection.texts("SHOW statement_timeout; SHOW lock_timeout"));
        let (limits, began) = (limits.await?.concat(), self.part.activity().busy_since);
        Patience::new(began.unwrap_or_else(Instant::now), limits.first(), limits.get(1))
            .wait(wait)
            .await
    }

    /// Waits for all that has been voted for.
    pub async fn catch_up(&self) -> Result<(), Trouble> {
        self.wait(self.adapter.catch_up(self.txn, |_| true)).await?
    }

    /// The same for those that may have written these rows, or the catalog.
    pub async fn catch_up_with(&self, rows: &Reach) -> Result<(), Trouble> {
        self.wait(self.adapter.catch_up(self.txn, |it| it.concerns(rows))).await?
    }

    /// Whether any writer has been seen to wait for a row, and may still.
    pub fn has_stalled_writers(&self) -> bool {
        lock(&self.adapter.parts).values().any(|it| it.rows.is_stalled(it.activity()))
    }

    /// PostgreSQL lets a new sharer of a row pass a writer that waits for it, so a reader of these rows waits here.
    /// If it `may_have_them` already by another name, the writer may be waiting for it, so it soon goes on.
    pub async fn let_writers_pass(
        &self,
        rows: &[String],
        may_have_them: bool,
    ) -> Result<(), Trouble> {
        let stalled = |part: &Arc<Part>| {
            let (activity, is_sure) = part.rows.stalled_at(rows)?;
            (part.activity() == activity).then(|| (part.clone(), activity, is_sure))
        };
        let mut writers = Vec::from_iter(lock(&self.adapter.parts).values().filter_map(stalled));
        if writers.is_empty() || self.is_nowait {
            return Ok(());
        }
        let must_wait = !may_have_them && writers.iter().any(|it| it.2);
        writers.retain(|it| it.2 || !must_wait);
        let passed = async {
            for (writer, activity, _) in &writers {
                let (waits, writer_id) = (self.adapter.watch.waits(), writer.txn.id());
                let _waiting = must_wait
                    .then(|| waits.begin(self.txn, &rows[0], Blockers::All(vec![writer_id])));
                *lock(&self.part.rows.is_behind) = Some(writer_id);
                while writer.activity() == *activity && writer.check().is_ok() {
                    sleep(PAUSE).await;
                }
            }
        };
        let limit = if must_wait { Duration::MAX } else { COURTESY };
        let passed = Box::pin(self.wait(timeout(limit, passed))).await;
        *lock(&self.part.rows.is_behind) = None;
        if must_wait { passed.map(drop) } else { Ok(()) }
    }
}
