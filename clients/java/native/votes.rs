//! A resource's log: a header with its identity, and one record for each recoverable vote.
//!
//! A vote stays in the log until its branches are committed. So a commit is finished however long the
//! resource manager was away, even after the birth host has forgotten the outcome.
//!
//! A branch of a database leaves a receipt there. Its vote stays until a step of a counter stands for each
//! receipt. The log takes each step before the database does. `Receipts.java` compares the two sides.

use std::collections::HashMap;

use amalgam::{Error, Lsn, Result, TxnId, server::Log};
use parking_lot::Mutex;

/// The identity follows.
const HEADER: &str = "xa/1 ";
const VOTE: &str = "vote";
/// Its one receipt has the name of the transaction.
const VOTE_WITH_RECEIPT: &str = "vote with receipt";
/// Their names follow.
const VOTE_WITH_RECEIPTS: &str = "vote with receipts ";
/// The counter follows, and then the receipts that its last step stands for.
const STEP: &str = "step ";
/// The same from an earlier release, whose database took each step first.
const COUNT: &str = "count ";
/// The name of the database's server that had the last commit follows.
const SERVER: &str = "server ";
/// What tells the last table of receipts that was accepted from one that a dump has made.
const TABLE: &str = "table ";

pub struct Votes {
    log: Log,
    /// Drawn once, and part of each Xid. It tells our branches from those of other hosts and clusters.
    identity: String,
    open: Mutex<HashMap<TxnId, Cast>>,
    /// None in a new log, and after a checkpoint of an earlier release. The database's counter is then taken.
    step: Mutex<Option<Step>>,
    /// The last of the [`COUNT`] records.
    earlier_counter: u64,
    server: Mutex<Option<String>>,
    table: Mutex<Option<String>>,
}

/// A value of the counter, and the receipts that were exchanged for it.
pub struct Step {
    pub counter: u64,
    pub receipts: Vec<String>,
}

impl Step {
    pub fn parse<'w>(mut words: impl Iterator<Item = &'w str>) -> Option<Self> {
        let counter = words.next()?.parse().ok()?;
        Some(Self {
            counter,
            receipts: words.filter(|it| !it.is_empty()).map(String::from).collect(),
        })
    }

    fn read(record: &[u8], kind: &str) -> Option<Self> {
        Self::parse(str::from_utf8(record).ok()?.strip_prefix(kind)?.split(' '))
    }

    fn write(&self, log: &Log) -> Result<Lsn> {
        log.write(None, format!("{STEP}{} {}", self.counter, words(&self.receipts)))
    }

    /// Drops the votes that it leaves without a receipt. A receipt's name begins with its transaction.
    fn settle(&self, open: &mut HashMap<TxnId, Cast>) {
        for receipt in &self.receipts {
            if let Some(Ok(txn)) = receipt.split('/').next().map(str::parse)
                && let Some(cast) = open.get_mut(&txn)
            {
                cast.receipts.retain(|it| it != receipt);
                if cast.receipts.is_empty() {
                    open.remove(&txn);
                }
            }
        }
    }
}

struct Cast {
    lsn: Lsn,
    stage: Stage,
    /// Those for which no step stands yet.
    receipts: Vec<String>,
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
        let (mut identity, mut open, mut table) = (None, HashMap::new(), None);
        let (mut step, mut earlier_counter, mut server) = (None, 0, None);
        let mut records = log.scan(log.tail());
        while let Some(record) = records.next().await? {
            if let Some(txn) = record.txn.filter(|_| !record.aborted) {
                let stage = if in_doubt.contains(&txn) { Stage::InDoubt } else { Stage::Committed };
                let receipts = receipts_in(&String::from_utf8_lossy(&record.data), txn);
                open.insert(txn, Cast { lsn: record.lsn, stage, receipts });
            } else if let Some(next) = Step::read(&record.data, STEP) {
                next.settle(&mut open);
                step = Some(next);
            } else if let Some(taken) = Step::read(&record.data, COUNT) {
                taken.settle(&mut open);
                (step, earlier_counter) = (None, taken.counter);
            } else if let Some(name) = record.data.strip_prefix(SERVER.as_bytes()) {
                server = Some(String::from_utf8_lossy(name).into_owned());
            } else if let Some(name) = record.data.strip_prefix(TABLE.as_bytes()) {
                table = Some(String::from_utf8_lossy(name).into_owned());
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
        let (open, step, server) = (open.into(), step.into(), server.into());
        let votes =
            Self { log, identity, open, step, earlier_counter, server, table: table.into() };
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

    pub fn cast(&self, txn: TxnId, receipts: Vec<String>) -> Result<()> {
        let vote = match &receipts[..] {
            [] => VOTE.into(),
            [only] if *only == txn.to_string() => VOTE_WITH_RECEIPT.into(),
            _ => format!("{VOTE_WITH_RECEIPTS}{}", words(&receipts)),
        };
        let mut open = self.open.lock();
        let lsn = self.log.write(Some(txn), vote)?;
        open.insert(txn, Cast { lsn, stage: Stage::InDoubt, receipts });
        Ok(())
    }

    /// The fields of `Receipts.Claim`, a line for each.
    pub fn claim(&self) -> String {
        let (open, step) = (self.open.lock(), self.step.lock());
        let (least, most, last) = match &*step {
            Some(Step { counter, receipts }) => {
                (counter - u64::from(!receipts.is_empty()), *counter, words(receipts))
            }
            None => (self.earlier_counter, i64::MAX.cast_unsigned(), String::new()),
        };
        let [committed, in_doubt] = [Stage::Committed, Stage::InDoubt].map(|stage| {
            words(open.values().filter(|it| it.stage == stage).flat_map(|it| &it.receipts))
        });
        format!("{}\n{least}\n{most}\n{last}\n{committed}\n{in_doubt}", self.identity)
    }

    /// Takes the database's counter and committed receipts. Returns the step that it may now take, if any.
    pub async fn plan_step(&self, Step { counter, receipts }: Step) -> Result<Option<u64>> {
        let planned = {
            let (mut open, mut step) = (self.open.lock(), self.step.lock());
            match step.as_ref().map(|last| last.counter) {
                Some(last) if last == counter + 1 => last,
                Some(last) if last != counter || receipts.is_empty() => return Ok(None),
                _ => {
                    let next =
                        Step { counter: counter + u64::from(!receipts.is_empty()), receipts };
                    next.write(&self.log)?;
                    next.settle(&mut open);
                    step.insert(next).counter
                }
            }
        };
        self.log.force().await?;
        Ok((planned > counter).then_some(planned))
    }

    /// That is `server` from now on, if it has committed or is the first.
    pub fn last_server(&self, server: String, has_committed: bool) -> Result<String> {
        let mut last = self.server.lock();
        match &*last {
            Some(known) if !has_committed || *known == server => Ok(known.clone()),
            _ => {
                self.write_server(&server)?;
                Ok(last.insert(server).clone())
            }
        }
    }

    fn write_server(&self, server: &str) -> Result<Lsn> {
        self.log.write(None, format!("{SERVER}{server}"))
    }

    pub fn table(&self) -> Option<String> {
        self.table.lock().clone()
    }

    pub fn accept_table(&self, table: String) -> Result<Lsn> {
        self.write_table(self.table.lock().insert(table))
    }

    fn write_table(&self, table: &str) -> Result<Lsn> {
        self.log.write(None, format!("{TABLE}{table}"))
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
            Some(cast) if !cast.receipts.is_empty() && stage == Stage::Finished => {}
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
        let commits =
            open.iter().filter(|it| it.1.receipts.is_empty() && it.1.stage == Stage::Committed);
        commits.map(|it| *it.0).collect()
    }

    pub async fn checkpoint(&self) -> Result<()> {
        // Before the force, since a vote may be dropped only after the record that settles it is safe.
        let tail = {
            let open = self.open.lock();
            let next = self.log.next();
            match &*self.step.lock() {
                Some(step) => step.write(&self.log)?,
                None if self.earlier_counter == 0 => next,
                None => self.log.write(None, format!("{COUNT}{}", self.earlier_counter))?,
            };
            self.server.lock().as_ref().map(|server| self.write_server(server)).transpose()?;
            self.table.lock().as_ref().map(|table| self.write_table(table)).transpose()?;
            open.values().map(|cast| cast.lsn).fold(next, Lsn::min)
        };
        self.force_header().await?;
        self.log.move_tail(tail);
        Ok(())
    }
}

fn receipts_in(vote: &str, txn: TxnId) -> Vec<String> {
    match vote.strip_prefix(VOTE_WITH_RECEIPTS) {
        Some(names) => names.split(' ').map(String::from).collect(),
        None if vote == VOTE_WITH_RECEIPT => vec![txn.to_string()],
        None => Vec::new(),
    }
}

fn words<'r>(receipts: impl IntoIterator<Item = &'r String>) -> String {
    receipts.into_iter().map(String::as_str).collect::<Vec<_>>().join(" ")
}
