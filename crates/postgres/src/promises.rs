//! The prepared transactions that must not be rolled back, and their records in the host's log.
//!
//! A vote writes one record, which holds the gid. The log marks it if its transaction aborts, and
//! the tail never passes it before PostgreSQL has finished. So the log alone says what to do with a
//! prepared transaction, however long PostgreSQL was away, and long after the birth host has
//! forgotten. One of ours that is not listed here was aborted or never voted for.

use std::collections::HashMap;

use amalgam::{Lsn, Result, TxnId, server::Log};
use tokio::sync::{Notify, watch};

use crate::connection::Trouble;

pub struct Promises {
    log: Log,
    /// The record that says whose log this is. One copy must stay above the tail.
    header: String,
    state: watch::Sender<State>,
    /// Wakes the janitor.
    pub chores: Notify,
}

#[derive(Default)]
struct State {
    by_gid: HashMap<String, Promise>,
    is_away: bool,
}

pub struct Promise {
    /// Its record, once it has been voted for.
    pub lsn: Option<Lsn>,
    pub keeper: Keeper,
}

/// Who sees to a promise.
#[derive(PartialEq)]
pub enum Keeper {
    /// Its part, on its own connection.
    Part,
    /// Nobody yet: an earlier run voted for this transaction, which is in doubt.
    Inherited(TxnId),
    /// The janitor, who must commit it.
    Janitor,
}

impl State {
    fn oldest(&self) -> Lsn {
        self.by_gid.values().filter_map(|promise| promise.lsn).min().unwrap_or(Lsn::MAX)
    }
}

impl Promises {
    pub fn new(log: Log, header: String, by_gid: HashMap<String, Promise>) -> Self {
        let state = watch::Sender::new(State { by_gid, is_away: false });
        Self { log, header, state, chores: Notify::new() }
    }

    /// Keeps the janitor off a gid that is about to be prepared.
    pub fn reserve(&self, gid: &str) {
        let promise = Promise { lsn: None, keeper: Keeper::Part };
        self.state.send_modify(|state| _ = state.by_gid.insert(gid.to_owned(), promise));
    }

    /// Writes the record of a transaction that PostgreSQL has prepared.
    pub fn make(&self, gid: &str, txn: TxnId) {
        self.state.send_modify(|state| {
            let lsn = self.log.write(Some(txn), gid.to_owned()).expect("a gid is short");
            state.by_gid.insert(gid.to_owned(), Promise { lsn: Some(lsn), keeper: Keeper::Part });
        });
    }

    /// PostgreSQL has finished it.
    pub fn kept(&self, gid: &str) {
        self.state.send_modify(|state| _ = state.by_gid.remove(gid));
    }

    /// Leaves it to the janitor to apply an outcome.
    pub fn hand_over(&self, gid: &str, committed: bool) {
        self.state.send_modify(|state| match state.by_gid.get_mut(gid) {
            Some(promise) if committed => promise.keeper = Keeper::Janitor,
            _ => _ = state.by_gid.remove(gid),
        });
        self.chores.notify_one();
    }

    pub fn end_inherited(&self, txn: TxnId, committed: bool) {
        for gid in self.kept_by(Keeper::Inherited(txn)) {
            self.hand_over(&gid, committed);
        }
    }

    pub fn kept_by(&self, keeper: Keeper) -> Vec<String> {
        let state = self.state.borrow();
        let its = state.by_gid.iter().filter(|(_, promise)| promise.keeper == keeper);
        its.map(|(gid, _)| gid.clone()).collect()
    }

    pub fn contains(&self, gid: &str) -> bool {
        self.state.borrow().by_gid.contains_key(gid)
    }

    pub fn set_away(&self, is_away: bool) {
        self.state
            .send_if_modified(|state| std::mem::replace(&mut state.is_away, is_away) != is_away);
    }

    /// Waits until PostgreSQL has finished all that has been voted for so far. Any of those owners
    /// may have been told "committed" already, and a read in PostgreSQL waits for no lock.
    pub async fn catch_up(&self) -> Result<(), Trouble> {
        let (now, mut states) = (self.log.next(), self.state.subscribe());
        let state = states.wait_for(|state| state.oldest() >= now || state.is_away).await;
        match state {
            Ok(state) if state.oldest() >= now => Ok(()),
            _ => Err(Trouble::Away("it cannot be reached")),
        }
    }

    pub fn checkpoint(&self) -> Result<()> {
        let header = self.log.write(None, self.header.clone())?;
        self.log.move_tail(header.min(self.state.borrow().oldest()));
        Ok(())
    }
}
