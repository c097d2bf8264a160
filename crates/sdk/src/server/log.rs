//! A server's own part of its host's shared log.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    vec,
};

use amalgam_wire::{
    HostId, Lsn, Predecessor, TxnId,
    local::{self, Attached, Follow, Force, LogRecord, MoveTail, Notice, Write},
};
use bytes::Bytes;

use crate::{
    Caller, Result,
    caller::within_limit,
    link::{Asked, Link, lock, unexpected},
};

/// The records of one server, and nobody else's. It belongs to one connection: after that is lost,
/// nothing that it writes arrives.
#[derive(Clone)]
pub struct Log {
    pub(super) link: Link,
    extent: Arc<Mutex<Extent>>,
    handlers: Watchers,
    restored_in: Option<u64>,
}

/// The handlers that are running, by their transaction and call.
type Watchers = Arc<Mutex<BTreeMap<(TxnId, u64), Caller>>>;

/// While this lives, each record of a handler's transaction counts as a change by that handler.
pub(super) struct Watch(Watchers, (TxnId, u64));

impl Drop for Watch {
    fn drop(&mut self) {
        lock(&self.0).remove(&self.1);
    }
}

struct Extent {
    tail: Lsn,
    next: Lsn,
}

impl Log {
    pub(super) fn new(link: Link, attached: &Attached, restored_in: Option<u64>) -> Self {
        let extent = Extent { tail: attached.tail, next: attached.next };
        Self { link, restored_in, extent: Arc::new(Mutex::new(extent)), handlers: Arc::default() }
    }

    pub(super) fn watch(&self, call: u64, handler: &Caller) -> Watch {
        lock(&self.handlers).insert((handler.id(), call), handler.clone());
        Watch(self.handlers.clone(), (handler.id(), call))
    }

    /// The term in which its cluster began, if that was restored from a backup. The cluster that was backed up may
    /// still use whatever the server keeps outside its log.
    pub fn restored_in(&self) -> Option<u64> {
        self.restored_in
    }

    /// The first record that is kept.
    pub fn tail(&self) -> Lsn {
        lock(&self.extent).tail
    }

    /// The number that the next record will get.
    pub fn next(&self) -> Lsn {
        lock(&self.extent).next
    }

    /// Appends a record, which stands or falls with `txn` if there is one. A recoverable vote
    /// forces it. Outside of votes, wait for a [`Self::force`] at least once in every 4 MiB.
    pub fn write(&self, txn: Option<TxnId>, data: impl Into<Bytes>) -> Result<Lsn> {
        let data = within_limit(data.into())?;
        if let Some(txn) = txn {
            lock(&self.handlers)
                .range((txn, 0)..=(txn, u64::MAX))
                .for_each(|(_, it)| it.note_change());
        }
        let mut extent = lock(&self.extent);
        let lsn = extent.next;
        extent.next += 1;
        self.link.send(Write { lsn, txn, data });
        Ok(lsn)
    }

    /// Waits until all earlier records are on the disks of a majority.
    pub async fn force(&self) -> Result<()> {
        self.link.ask(|tag| Force { tag }).await.map(drop)
    }

    /// Reads one forced record.
    pub async fn read(&self, lsn: Lsn) -> Result<Option<LogRecord>> {
        let scan = |tag| local::Scan { tag, from: lsn, limit: Some(1), txn: None };
        match self.link.ask(scan).await? {
            Notice::Scanned(page) => Ok(page.records.into_iter().find(|record| record.lsn == lsn)),
            other => Err(unexpected(other)),
        }
    }

    /// Reads the forced records from `from` on, in order.
    pub fn scan(&self, from: Lsn) -> Scan {
        Scan::new(self.link.clone(), from, None)
    }

    /// Reads the forced records of one transaction, in order.
    pub fn scan_transaction(&self, txn: TxnId) -> Scan {
        Scan::new(self.link.clone(), self.tail(), Some(txn))
    }

    /// Marks the log of a server that has stopped, before this one takes over what that kept outside the
    /// log. It then [finds out](Scan::last_mark) if it starts again. `name` is in its
    /// [plain form](crate::plain_name). This waits for as long as its host is silent.
    pub async fn follow(&self, host: HostId, name: &str) -> Result<Predecessor> {
        match self.link.ask(|tag| Follow { tag, host, name: name.into() }).await? {
            Notice::Followed(followed) => Ok(followed.predecessor()),
            other => Err(unexpected(other)),
        }
    }

    /// Gives up the records below `lsn`.
    pub fn move_tail(&self, lsn: Lsn) {
        let mut extent = lock(&self.extent);
        extent.tail = lsn.clamp(extent.tail, extent.next);
        self.link.send(MoveTail { lsn: extent.tail });
    }
}

/// Records on their way from the log. The next page is fetched while this one is read.
pub struct Scan {
    link: Link,
    txn: Option<TxnId>,
    page: vec::IntoIter<LogRecord>,
    next_page: Option<Asked>,
    last_mark: Option<(Lsn, HostId)>,
}

impl Scan {
    fn new(link: Link, from: Lsn, txn: Option<TxnId>) -> Self {
        let (page, next_page, last_mark) = Default::default();
        let mut scan = Self { link, txn, page, next_page, last_mark };
        scan.next_page = Some(scan.ask(from));
        scan
    }

    /// The next record. Those of aborted transactions are left out.
    pub async fn next(&mut self) -> Result<Option<LogRecord>> {
        while let (0, Some(asked)) = (self.page.len(), &mut self.next_page) {
            let answer = asked.await;
            self.next_page = None;
            let mut page = match answer? {
                Notice::Scanned(page) => page,
                other => return Err(unexpected(other)),
            };
            self.next_page = page.next.map(|from| self.ask(from));
            for record in page.records.extract_if(.., |it| it.aborted) {
                if let Some(TxnId { birth, term: 0, .. }) = record.txn
                    && record.data.is_empty()
                {
                    self.last_mark = Some((record.lsn, birth));
                }
            }
            self.page = page.records.into_iter();
        }
        Ok(self.page.next())
    }

    /// Once all has been read: the last mark that a [successor](Log::follow) has left, and that one's host.
    pub fn last_mark(&self) -> Option<(Lsn, HostId)> {
        self.last_mark
    }

    fn ask(&self, from: Lsn) -> Asked {
        self.link.ask(|tag| local::Scan { tag, from, limit: None, txn: self.txn })
    }
}
