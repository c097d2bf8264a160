//! The prepared transactions that must not be rolled back, and their records in the host's log.
//!
//! A vote writes one record, which holds the gid. The log marks it if its transaction aborts. A commit
//! stays in the log until a later one stands for it (see `history`), because a standby that takes over
//! may still have it prepared. So the log alone says what to do with a prepared transaction, however
//! long PostgreSQL was away, and long after the birth host has forgotten. In a database that has all
//! the commits listed here, one of ours that is not listed was aborted or never voted for.

use std::{
    collections::HashMap,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use amalgam::{LogRecord, Lsn, Result, TxnId, server::Log};
use tokio::{
    sync::{Notify, watch},
    time::Instant,
};

use crate::{
    connection::{Era, Trouble},
    names::txn_of,
    reach::Reach,
};

/// Follows the gid in a record. Earlier versions wrote the gid alone, and no row.
const HAS_ROW: &str = " row";
/// Begins a checkpoint's copy of a record, and is followed by that record's number and a space.
const COPY: &str = "committed ";
/// Begins the record that follows a vote's if its tables are known. The gid and their ids follow, each after a space.
const WROTE: &str = "wrote ";

pub struct Promises {
    log: Log,
    /// The record that says whose log this is. One copy must stay above the tail.
    header: String,
    state: watch::Sender<State>,
    pub era: Era,
    /// Wakes the janitor.
    pub chores: Notify,
}

/// All by gid.
#[derive(Default)]
struct State {
    /// About to be prepared, with the position in its name.
    reserved: HashMap<String, Lsn>,
    /// Voted for, and not known to be finished.
    open: HashMap<String, Promise>,
    /// Committed in PostgreSQL.
    kept: HashMap<String, Promise>,
    is_away: bool,
    /// How many this run has made.
    made: u64,
}

#[derive(Clone)]
pub struct Promise {
    /// The record of its vote.
    pub lsn: Lsn,
    pub keeper: Keeper,
    pub has_row: bool,
    /// No lock would make a reader wait for it: it has changed the catalog, or its claims have gone with its part.
    is_unguarded: bool,
    /// Nothing if that is not known, or it has changed the catalog.
    written: Option<Arc<Reach>>,
    /// Or when this run began.
    pub made_at: Instant,
}

/// Who sees to a promise.
#[derive(Clone, PartialEq)]
pub enum Keeper {
    /// Its part, on its own connection.
    Part,
    /// Nobody yet: an earlier run voted for this transaction, which is in doubt.
    Inherited(TxnId),
    /// The janitor, who must commit it whenever it is found prepared.
    Janitor,
}

impl Promise {
    /// From a record that is not marked as aborted.
    pub fn read(record: &LogRecord, in_doubt: &[TxnId]) -> Option<(String, Self)> {
        let text = str::from_utf8(&record.data).ok()?;
        let (lsn, text, keeper) = match record.txn {
            Some(txn) if in_doubt.contains(&txn) => (record.lsn, text, Keeper::Inherited(txn)),
            Some(_) => (record.lsn, text, Keeper::Janitor),
            None => {
                let (lsn, text) = text.strip_prefix(COPY)?.split_once(' ')?;
                (lsn.parse().ok()?, text, Keeper::Janitor)
            }
        };
        let gid = text.strip_suffix(HAS_ROW);
        Some((
            gid.unwrap_or(text).to_owned(),
            Self {
                lsn,
                keeper,
                has_row: gid.is_some(),
                is_unguarded: true,
                written: None,
                made_at: Instant::now(),
            },
        ))
    }

    /// Nothing if the record does not list the tables of one of these.
    pub fn read_tables(text: &str, promises: &mut HashMap<String, Self>) -> Option<()> {
        let (gid, ids) = text.strip_prefix(WROTE)?.rsplit_once(' ')?;
        let mut written = Reach::default();
        for id in ids.split_terminator(',') {
            written.add(id.parse().ok()?, None);
        }
        promises.get_mut(gid)?.written = Some(written.into());
        Some(())
    }

    /// Whether a statement that touches only these rows could miss it.
    pub fn concerns(&self, rows: &Reach) -> bool {
        self.is_committed() || self.written.as_ref().is_none_or(|it| it.overlaps(rows))
    }

    pub fn is_committed(&self) -> bool {
        self.keeper == Keeper::Janitor
    }
}

impl State {
    fn oldest(&self) -> Lsn {
        self.open.values().map(|promise| promise.lsn).min().unwrap_or(Lsn::MAX)
    }
}

impl Promises {
    pub fn new(log: Log, header: String, open: HashMap<String, Promise>, era: Era) -> Self {
        let state = watch::Sender::new(State { open, ..State::default() });
        Self { log, header, state, era, chores: Notify::new() }
    }

    /// Names a transaction that is about to be prepared, and keeps the janitor off it. Returns its gid, and the
    /// floor for its row. No floor is above the position of one that has yet to vote, so `history` can tell
    /// a vote that the log has lost from one that it has forgotten.
    pub fn reserve(&self, name: impl FnOnce(Lsn) -> String) -> (String, Lsn) {
        let mut reservation = Default::default();
        self.state.send_if_modified(|state| {
            let position = self.log.next();
            let gid = name(position);
            let floor =
                state.reserved.values().copied().fold(state.oldest().min(position), Lsn::min);
            state.reserved.insert(gid.clone(), position);
            reservation = (gid, floor);
            false
        });
        reservation
    }

    /// Writes the record of a transaction that PostgreSQL has prepared.
    pub fn make(&self, gid: &str, txn: TxnId, is_unguarded: bool, written: Reach) {
        self.state.send_modify(|state| {
            let lsn = self.log.write(Some(txn), format!("{gid}{HAS_ROW}")).expect("a gid is short");
            state.reserved.remove(gid);
            state.made += 1;
            if !is_unguarded && !written.is_anywhere {
                let ids = String::from_iter(written.ids().iter().map(|it| format!("{it},")));
                // A later run that lacks it only waits.
                _ = self.log.write(None, format!("{WROTE}{gid} {ids}"));
            }
            let promise = Promise {
                lsn,
                keeper: Keeper::Part,
                has_row: true,
                is_unguarded,
                written: (!is_unguarded).then(|| written.into()),
                made_at: Instant::now(),
            };
            state.open.insert(gid.to_owned(), promise);
        });
    }

    /// Writes the record of a row that PostgreSQL has committed without a vote.
    pub fn note_commit(&self, gid: &str) {
        self.state.send_modify(|state| {
            let lsn = self.log.next();
            self.log.write(None, format!("{COPY}{lsn} {gid}{HAS_ROW}")).expect("a gid is short");
            let promise = Promise {
                lsn,
                keeper: Keeper::Janitor,
                has_row: true,
                is_unguarded: false,
                written: None,
                made_at: Instant::now(),
            };
            state.kept.insert(gid.to_owned(), promise);
        });
    }

    pub fn made(&self) -> u64 {
        self.state.borrow().made
    }

    /// PostgreSQL has committed it.
    pub fn kept(&self, gid: &str) {
        self.state.send_if_modified(|state| {
            let Some((gid, promise)) = state.open.remove_entry(gid) else { return false };
            self.era.fetch_add(promise.is_unguarded.into(), Relaxed);
            state.kept.insert(gid, Promise { keeper: Keeper::Janitor, ..promise });
            true
        });
    }

    /// PostgreSQL had committed it, and now has not.
    pub fn reopen(&self, gid: &str) {
        let is_news = self.state.send_if_modified(|state| {
            let Some((gid, promise)) = state.kept.remove_entry(gid) else { return false };
            state.open.insert(gid, Promise { is_unguarded: true, ..promise });
            true
        });
        if is_news {
            self.chores.notify_one();
        }
    }

    /// It has aborted, or a later commit stands for it.
    pub fn forget(&self, gid: &str) {
        self.state.send_if_modified(|state| {
            state.reserved.remove(gid);
            state.kept.remove(gid);
            state.open.remove(gid).is_some()
        });
    }

    /// Leaves it to the janitor to apply an outcome.
    pub fn hand_over(&self, gid: &str, committed: bool) {
        if committed {
            self.state.send_modify(|state| {
                state
                    .open
                    .entry(gid.to_owned())
                    .and_modify(|it| (it.keeper, it.is_unguarded) = (Keeper::Janitor, true));
            });
        } else {
            self.forget(gid);
        }
        self.chores.notify_one();
    }

    pub fn end_inherited(&self, txn: TxnId, committed: bool) {
        let is_its = |(_, promise): &(&String, &Promise)| promise.keeper == Keeper::Inherited(txn);
        let its: Vec<_> =
            self.state.borrow().open.iter().filter(is_its).map(|it| it.0.clone()).collect();
        its.iter().for_each(|gid| self.hand_over(gid, committed));
    }

    /// All that have been voted for, and not forgotten.
    pub fn voted(&self) -> Vec<(String, Promise)> {
        let state = self.state.borrow();
        state.open.iter().chain(&state.kept).map(|(gid, it)| (gid.clone(), it.clone())).collect()
    }

    pub fn contains(&self, gid: &str) -> bool {
        let State { reserved, open, kept, .. } = &*self.state.borrow();
        reserved.contains_key(gid) || open.contains_key(gid) || kept.contains_key(gid)
    }

    /// Forces a record, and gives its number. That shows that it has forgotten no promise: a machine that is rolled
    /// back with its memory can force none, once its host has passed on a vote that it has forgotten.
    pub async fn prove_current(&self) -> Result<Lsn> {
        let lsn = self.log.write(None, self.header.clone())?;
        self.log.force().await.map(|()| lsn)
    }

    pub fn set_away(&self, is_away: bool) {
        self.state
            .send_if_modified(|state| std::mem::replace(&mut state.is_away, is_away) != is_away);
    }

    /// Whether PostgreSQL has finished all that has been voted for.
    pub fn is_caught_up(&self) -> bool {
        self.state.borrow().open.is_empty()
    }

    pub fn has_unguarded(&self) -> bool {
        self.state.borrow().open.values().any(|promise| promise.is_unguarded)
    }

    /// Those that PostgreSQL is not known to have finished.
    pub fn unfinished(&self) -> Vec<Promise> {
        self.state.borrow().open.values().cloned().collect()
    }

    pub fn open_transactions(&self, counts: impl Fn(&Promise) -> bool) -> Vec<TxnId> {
        let state = self.state.borrow();
        state.open.iter().filter(|it| counts(it.1)).filter_map(|it| txn_of(it.0)).collect()
    }

    /// Waits until PostgreSQL has finished all that has been voted for so far, and `counts`. Any of those owners
    /// may have been told "committed" already, and a read in PostgreSQL waits for no lock.
    pub async fn catch_up(&self, counts: impl Fn(&Promise) -> bool) -> Result<(), Trouble> {
        let (now, mut states) = (self.log.next(), self.state.subscribe());
        let is_done = |state: &State| !state.open.values().any(|it| it.lsn < now && counts(it));
        let state = states.wait_for(|state| is_done(state) || state.is_away).await;
        match state {
            Ok(state) if is_done(&state) => Ok(()),
            _ => Err(Trouble::Away("it cannot be reached")),
        }
    }

    /// The last commits are copied, or they would hold the tail back for as long as no other follows.
    pub fn checkpoint(&self, copy_the_rest: impl FnOnce()) -> Result<()> {
        let state = self.state.borrow();
        let tail = self.log.next().min(state.oldest());
        for (gid, Promise { lsn, has_row, .. }) in state.kept.iter().filter(|it| it.1.lsn < tail) {
            self.log
                .write(None, format!("{COPY}{lsn} {gid}{}", if *has_row { HAS_ROW } else { "" }))?;
        }
        copy_the_rest();
        self.log.write(None, self.header.clone())?;
        self.log.move_tail(tail);
        Ok(())
    }
}
