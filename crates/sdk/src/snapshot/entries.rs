//! Reading a store's keys without its handler.

use std::collections::VecDeque;

use amalgam_wire::store::{Entry, Read, store_request::Kind};
use bytes::{Bytes, BytesMut};

use super::StoreName;
use crate::{Caller, Error, Result, store::KeyRange};

/// The keys and values of a range in a snapshot, in order. `amalgam store` is a loop around this.
///
/// Only admins may use it, and on the store's own host the users who may hold the store's name.
#[must_use = "nothing is read until it is asked for an entry"]
pub struct Entries {
    txn: Caller,
    store: StoreName,
    /// What follows the page.
    rest: KeyRange,
    page: VecDeque<Entry>,
}

impl Entries {
    /// `txn` must be a snapshot of that store.
    pub fn new(txn: &Caller, store: StoreName, range: KeyRange) -> Self {
        Self { txn: txn.for_chores(), store, rest: range, page: VecDeque::new() }
    }

    /// The next key and its whole value.
    pub async fn next(&mut self) -> Result<Option<(Bytes, Bytes)>> {
        if self.page.is_empty() && !self.rest.is_empty() {
            self.fetch(self.rest.start.clone(), 0).await?;
        }
        let Some(entry) = self.page.pop_front() else { return Ok(None) };
        let (mut is_cut, Entry { key, value, .. }) = (entry.is_cut(), entry);
        if !is_cut {
            return Ok(Some((key, value)));
        }
        let mut whole = BytesMut::from(&value[..]);
        while is_cut {
            self.fetch(key.clone(), whole.len()).await?;
            let more = self.page.pop_front().filter(|it| it.key == key);
            let more = more.ok_or_else(|| Error::veto("a store broke off a value"))?;
            whole.extend_from_slice(&more.value);
            is_cut = more.is_cut();
        }
        Ok(Some((key, whole.freeze())))
    }

    async fn fetch(&mut self, start: Bytes, offset: usize) -> Result<()> {
        let read = Read { start, end: self.rest.end.clone(), offset: Some(offset as u64) };
        let reply = self.txn.ask_store(self.store.host, &self.store.name, Kind::Read(read)).await?;
        self.page = reply.entries.into();
        match self.page.back() {
            Some(last) => self.rest.start = [&last.key[..], &[0]].concat().into(),
            None => self.rest.end = Some(Bytes::new()),
        }
        Ok(())
    }
}
