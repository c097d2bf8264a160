//! A resource's log: a header with its identity, and one record for each recoverable vote.
//!
//! A vote stays in the log until its branches are committed. So a commit is finished however long the
//! resource manager was away, even after the birth host has forgotten the outcome.
//!
//! A pool's branch leaves a receipt in its database. Its vote stays until a step of the database's counter
//! stands for that receipt, and a record here says so. `Receipts.java` compares the two sides.

use std::collections::HashMap;

use amalgam::{Error, Lsn, Result, TxnId, server::Log};
use parking_lot::Mutex;

/// The identity follows.
const HEADER: &str = "xa/1 ";
const VOTE: &str = "vote";
const VOTE_WITH_RECEIPT: &str = "vote with receipt";
/// The counter follows, and then the commits that its last step stands for.
const COUNT: &str = "count ";

pub struct Votes {
    log: Log,
    /// Drawn once, and part of each Xid. It tells our branches from those of other hosts and clusters.
    identity: String,
    open: Mutex<HashMap<TxnId, Cast>>,
    /// None in a new log, and after a checkpoint of an earlier release. The database's is then taken.
    counter: Mutex<Option<u64>>,
}

struct Cast {
    lsn: Lsn,
    stage: Stage,
    has_receipt: bool,
}

/// A commit without a receipt is forgotten after two events, which come in either order.
#[derive(Clone, Copy, PartialEq)]
enum Stage {
    InDoubt,
    /// The daemon has said that it committed.
    Committed,
    /// The resource manager has finished its branches.
    Finished,
}

impl Votes {
    pub async fn recover(log: Log, in_doubt: &[TxnId]) -> Result<Self> {
        let (mut identity, mut open, mut counter) = (None, HashMap::new(), None);
        let mut records = log.scan(log.tail());
        while let Some(record) = records.next().await? {
            if let Some(txn) = record.txn.filter(|_| !record.aborted) {
                let stage = if in_doubt.contains(&txn) { Stage::InDoubt } else { Stage::Committed };
                let has_receipt = record.data == VOTE_WITH_RECEIPT;
                open.insert(txn, Cast { lsn: record.lsn, stage, has_receipt });
            } else if let Some(words) = record.data.strip_prefix(COUNT.as_bytes())
                && let Some((count, txns)) = parse_count(String::from_utf8_lossy(words).split(' '))
            {
                counter = counter.max(Some(count));
                txns.iter().for_each(|txn| _ = open.remove(txn));
            } else if let Some(known) = record.data.strip_prefix(HEADER.as_bytes()) {
                identity = Some(String::from_utf8_lossy(known).into_owned());
            }
        }
        let identity = match identity {
            Some(known) => known,
            None if log.next() > log.tail() => {
                return Err(Error::Unrecoverable("the name is another kind of server's".into()));
            }
            None => {
                let drawn = getrandom::u64().map_err(|it| Error::Unrecoverable(it.to_string()))?;
                format!("{drawn:016x}")
            }
        };
        let votes = Self { log, identity, open: Mutex::new(open), counter: Mutex::new(counter) };
        votes.force_header().await?;
        Ok(votes)
    }

    /// This also proves that no vote is missing here: a machine that was rolled back can force nothing.
    pub async fn force_header(&self) -> Result<Lsn> {
        let lsn = self.log.write(None, format!("{HEADER}{}", self.identity))?;
        self.log.force().await.map(|()| lsn)
    }

    /// The global part of the Xid for a transaction's branches.
    pub fn global_id(&self, txn: TxnId) -> String {
        format!("{}:{txn}", self.identity)
    }

    /// None for a branch that is not ours.
    pub fn txn_of(&self, global_id: &str) -> Option<TxnId> {
        global_id.strip_prefix(&self.identity)?.strip_prefix(':')?.parse().ok()
    }

    pub fn cast(&self, txn: TxnId, has_receipt: bool) -> Result<()> {
        let mut open = self.open.lock();
        let lsn = self.log.write(Some(txn), if has_receipt { VOTE_WITH_RECEIPT } else { VOTE })?;
        open.insert(txn, Cast { lsn, stage: Stage::InDoubt, has_receipt });
        Ok(())
    }

    /// What the database must have, in words: our identity, the counter, and the commits with a receipt.
    pub fn claim(&self) -> String {
        let open = self.open.lock();
        let owed = open.iter().filter(|it| it.1.has_receipt && it.1.stage == Stage::Committed);
        let count = self.counter.lock().map_or(-1, i128::from);
        format!("{} {}", self.identity, format_count(count, owed.map(|it| it.0)))
    }

    /// Logs a step of the database's counter. False if it is not the next one.
    pub async fn settle(&self, count: u64, txns: &[TxnId]) -> Result<bool> {
        {
            let (mut open, mut counter) = (self.open.lock(), self.counter.lock());
            if counter.is_some_and(|last| count != last + 1) {
                return Ok(false);
            }
            self.write_count(count, txns)?;
            *counter = Some(count);
            txns.iter().for_each(|txn| _ = open.remove(txn));
        }
        self.log.force().await.map(|()| true)
    }

    fn write_count(&self, count: u64, txns: &[TxnId]) -> Result<Lsn> {
        self.log.write(None, format!("{COUNT}{}", format_count(count, txns)))
    }

    pub fn note_end(&self, txn: TxnId, committed: bool) {
        if committed {
            self.advance(txn, Stage::Committed);
        } else {
            self.open.lock().remove(&txn);
        }
    }

    pub fn note_finished(&self, txn: TxnId) {
        self.advance(txn, Stage::Finished);
    }

    fn advance(&self, txn: TxnId, stage: Stage) {
        let mut open = self.open.lock();
        match open.get_mut(&txn) {
            Some(cast) if cast.has_receipt && stage == Stage::Finished => {}
            Some(cast) if cast.stage == Stage::InDoubt => cast.stage = stage,
            Some(cast) if cast.stage != stage => _ = open.remove(&txn),
            _ => {}
        }
    }

    pub fn is_in_doubt(&self, txn: TxnId) -> bool {
        self.open.lock().get(&txn).is_some_and(|cast| cast.stage == Stage::InDoubt)
    }

    pub fn is_committed(&self, txn: TxnId) -> bool {
        self.open.lock().get(&txn).is_some_and(|cast| cast.stage == Stage::Committed)
    }

    /// The commits without a receipt whose branches may still be prepared.
    pub fn unfinished_commits(&self) -> Vec<TxnId> {
        let open = self.open.lock();
        let commits = open.iter().filter(|it| !it.1.has_receipt && it.1.stage == Stage::Committed);
        commits.map(|it| *it.0).collect()
    }

    pub async fn checkpoint(&self) -> Result<()> {
        // Before the force, since a vote may be dropped only after the record that settles it is safe.
        let tail = {
            let open = self.open.lock();
            let next = self.log.next();
            self.counter.lock().map(|count| self.write_count(count, &[])).transpose()?;
            open.values().map(|cast| cast.lsn).fold(next, Lsn::min)
        };
        self.force_header().await?;
        self.log.move_tail(tail);
        Ok(())
    }
}

fn format_count<'t>(count: impl ToString, txns: impl IntoIterator<Item = &'t TxnId>) -> String {
    txns.into_iter().fold(count.to_string(), |words, txn| words + " " + &txn.to_string())
}

pub fn parse_count<'w>(mut words: impl Iterator<Item = &'w str>) -> Option<(u64, Vec<TxnId>)> {
    Some((words.next()?.parse().ok()?, words.filter_map(|txn| txn.parse().ok()).collect()))
}
