//! The savepoints of the proxy's clients.
//!
//! To roll back to one frees the locks taken since, although the client has seen what they covered. So the part first
//! notes those rows as *undone*. Whoever else writes one waits in the adapter until this transaction has ended.
//!
//! An error tells the client something too. It is passed on only if what caused it is locked, and the statement was
//! undone in the adapter's own savepoint. Any other error aborts the transaction.

use std::collections::HashSet;

use amalgam::Reason;
use tokio_postgres::error::SqlState;

use crate::{
    absences,
    claims::Claim,
    connection::Trouble,
    lock,
    locking::Locking,
    query::Done,
    reach::Reach,
    reasons::reason,
    relation::UNDONE,
    restores::Ids,
    scans::{Scans, Sight},
    settings::Applied,
    values::Value,
};

/// The tables of whose other rows a write to these tells by succeeding: by a foreign key, or by a second unique one.
const CONSTRAINING: &str = "
    SELECT coalesce(pg_partition_root(id)::oid, id) FROM (
        SELECT confrelid FROM pg_constraint WHERE contype = 'f' AND conrelid = ANY($1)
        UNION SELECT conrelid FROM pg_constraint WHERE confrelid = ANY($1) AND conrelid IN (
            SELECT relation FROM pg_locks WHERE pid = pg_backend_pid())
        UNION SELECT indrelid FROM pg_index WHERE indrelid = ANY($1) AND (indisunique OR indisexclusion)
              GROUP BY 1 HAVING count(*) > 1) AS tables (id)";

/// PostgreSQL undoes `SET CONSTRAINTS` only with the very savepoint in which that ran, and not with one around it. After
/// this, which changes nothing, a savepoint has its own copy of those modes.
pub const KEEP_CONSTRAINTS: &str = "SET CONSTRAINTS pg_catalog.pg_class_oid_index IMMEDIATE";

#[derive(Default)]
pub struct Savepoints {
    /// From the outermost on. All belong to the call whose statement was the last.
    open: Vec<Open>,
    /// Those that were released because another call's statement came.
    lost: HashSet<u64>,
    call: u64,
    undone: Reach,
}

/// A savepoint in PostgreSQL, with what the part knew when that was made.
struct Open {
    id: u64,
    /// What has been locked by a key, or written, since.
    reached: Reach,
    /// The part of that which has passed a check of keys.
    changed: Reach,
    gains: usize,
    absences: absences::List,
    written: Ids,
    applied: Applied,
}

impl Savepoints {
    pub fn note_reached(&mut self, reach: &Reach) {
        self.open.last_mut().into_iter().for_each(|it| it.reached.merge(reach));
    }

    pub fn note_changed(&mut self, reach: &Reach) {
        self.open.last_mut().into_iter().for_each(|it| it.changed.merge(reach));
    }

    /// Ends all from this place on, and gives their ids.
    fn close(&mut self, from: usize) -> Vec<u64> {
        let closed = self.open.split_off(from);
        closed.iter().for_each(|it| self.note_reached(&it.reached));
        closed.iter().for_each(|it| self.note_changed(&it.changed));
        closed.iter().map(|it| it.id).collect()
    }
}

/// The key by which writers wait for a part.
fn undone_by(serial: u64) -> Value {
    Value::Exact(serial.to_string())
}

impl Locking<'_> {
    /// Releases all but these, which a client has in the call with this number.
    pub async fn release_savepoints(&self, call: u64, ids: &[u64]) -> Result<(), Trouble> {
        let released = {
            let savepoints = &mut *lock(&self.part.savepoints);
            let kept = savepoints.open.iter().zip(ids).take_while(|(it, id)| it.id == **id).count();
            let released = savepoints.close(kept);
            if std::mem::replace(&mut savepoints.call, call) != call {
                savepoints.lost.extend(&released);
            }
            released
        };
        let Some(outermost) = released.first() else { return Ok(()) };
        self.command(&format!("RELEASE client_{outermost}")).await
    }

    /// Makes those that the client has asked for since its last statement.
    pub async fn make_savepoints(&self, ids: &[u64]) -> Result<(), Trouble> {
        let (part, made) = (self.part, lock(&self.part.savepoints).open.len());
        for &id in &ids[made..] {
            self.command(&format!("SAVEPOINT client_{id}; {KEEP_CONSTRAINTS}")).await?;
            lock(&part.savepoints).open.push(Open {
                id,
                reached: Reach::default(),
                changed: Reach::default(),
                gains: part.rows.gains(),
                absences: lock(&part.rows.absences.0).clone(),
                written: lock(&part.written).clone(),
                applied: lock(&part.applied).clone(),
            });
        }
        Ok(())
    }

    /// Rolls back to the innermost.
    pub async fn roll_back(&self) -> Result<Done, Trouble> {
        let (part, mut covered) =
            (self.part, Scans::look_at(Sight::Locked, self.connection).await?.covered());
        let written = lock(&part.savepoints).open.last().map_or(Vec::new(), |it| it.changed.ids());
        for row in self.connection.query(CONSTRAINING, &[&written]).await? {
            covered.add(row.get(0)?, None);
        }
        // Whatever it has seen is still locked, so a row that another session has added to its sets is still there.
        part.rows.absences.check(self.connection, None).await?;
        if !covered.is_empty()
            || lock(&part.savepoints).open.last().is_some_and(|it| !it.reached.is_empty())
        {
            // A change to a view, a policy or a partition names no rows.
            self.claim_whole_catalog().await?;
        }
        let hold = Claim::absence(&UNDONE, [("part", &undone_by(part.serial))].into_iter(), false);
        self.claimant().take(vec![hold]).await;
        let id = {
            let Savepoints { open, lost, undone, .. } = &mut *lock(&part.savepoints);
            let Some(open) = open.last().filter(|it| !lost.contains(&it.id)) else {
                let why = "ROLLBACK TO would undo the work of another call of its transaction, which has run \
                           since the savepoint. Make such calls one after the other";
                return Err(Trouble::Refused(Reason::Vetoed, why.into()));
            };
            [&covered, &open.reached].into_iter().for_each(|it| undone.merge(it));
            part.rows.let_go_since(open.gains);
            lock(&part.rows.absences.0).clone_from(&open.absences);
            lock(&part.written).clone_from(&open.written);
            lock(&part.applied).clone_from(&open.applied);
            open.id
        };
        part.rows.next_epoch();
        self.command(&format!("ROLLBACK TO client_{id}; {KEEP_CONSTRAINTS}"))
            .await
            .map(|()| Done::default())
    }

    /// Undoes a statement that has failed within a client's savepoint, if the transaction can go on without it.
    pub async fn survive(&self, trouble: Trouble, locks_reads: bool) -> Result<Done, Trouble> {
        let is_harmless = reason(&trouble) == Reason::Vetoed
            && !trouble.is(&SqlState::INVALID_SQL_STATEMENT_NAME)
            || trouble.is(&SqlState::LOCK_NOT_AVAILABLE);
        match &trouble {
            Trouble::Sql(report)
                if is_harmless
                    && self.command("ROLLBACK TO amalgam; RELEASE amalgam").await.is_ok() =>
            {
                self.part.rows.next_epoch();
                let mut done = Done { error: Some(report.clone()), ..Done::default() };
                // The error tells its client of those rows.
                done.touched.read = std::mem::take(&mut lock(&self.part.rows.cause));
                done.touched.read.is_anywhere |= !locks_reads;
                Ok(done)
            }
            _ => Err(trouble),
        }
    }

    /// Waits for all who have undone their locks on these rows, which it has just written.
    pub async fn wait_for_undone(&self, written: &Reach) -> Result<(), Trouble> {
        if !self.adapter.claims.has_absences() {
            return Ok(());
        }
        let mut others = Vec::from_iter(lock(&self.adapter.parts).values().cloned());
        others.retain(|it| {
            it.serial != self.part.serial && lock(&it.savepoints).undone.overlaps(written)
        });
        let claims = others
            .iter()
            .map(|it| Claim::insert(&UNDONE, [("part", &undone_by(it.serial))].into_iter()))
            .collect();
        Box::pin(self.wait(self.claimant().wait_for(claims))).await
    }
}
