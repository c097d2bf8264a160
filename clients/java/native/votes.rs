//! A resource's log: a header with its identity, and one record for each recoverable vote.
//!
//! A vote stays in the log until its branches are committed. So a commit is finished however long the
//! resource manager was away, even after the birth host has forgotten the outcome.

use std::collections::HashMap;

use amalgam::{Error, Lsn, Result, TxnId, server::Log};
use parking_lot::Mutex;

/// The identity follows.
const HEADER: &str = "xa/1 ";
const VOTE: &str = "vote";

pub struct Votes {
    log: Log,
    /// Drawn once, and part of each Xid. It tells our branches from those of other hosts and clusters.
    identity: String,
    open: Mutex<HashMap<TxnId, Cast>>,
}

struct Cast {
    lsn: Lsn,
    stage: Stage,
}

/// A commit is forgotten after two events, which come in either order.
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
        let (mut identity, mut open) = (None, HashMap::new());
        let mut records = log.scan(log.tail());
        while let Some(record) = records.next().await? {
            if let Some(txn) = record.txn.filter(|_| !record.aborted) {
                let stage = if in_doubt.contains(&txn) { Stage::InDoubt } else { Stage::Committed };
                open.insert(txn, Cast { lsn: record.lsn, stage });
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
        let votes = Self { log, identity, open: Mutex::new(open) };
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

    pub fn cast(&self, txn: TxnId) -> Result<()> {
        let mut open = self.open.lock();
        open.insert(txn, Cast { lsn: self.log.write(Some(txn), VOTE)?, stage: Stage::InDoubt });
        Ok(())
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

    /// The commits whose branches may still be prepared.
    pub fn unfinished_commits(&self) -> Vec<TxnId> {
        let open = self.open.lock();
        open.iter().filter(|it| it.1.stage == Stage::Committed).map(|it| *it.0).collect()
    }

    pub async fn checkpoint(&self) -> Result<()> {
        let header = self.force_header().await?;
        self.log.move_tail(self.open.lock().values().map(|cast| cast.lsn).fold(header, Lsn::min));
        Ok(())
    }
}
