//! From a new connection to the first call: previews, what an earlier connection has left, and the scan.

use amalgam_wire::{
    Lsn, TxnId,
    local::{Attached, Bookmark, Preview, Previewed, Ready, Request, Scan, Scanned},
};

use super::{Machine, Part, Phase, locks_for};
use crate::{
    Error, Result,
    locks::Mode,
    store::{
        Durability,
        bookmarks::Place,
        counters::count_of,
        recovery::{InDoubt, Recovery, spoiled},
        values::entry_bytes,
        writer::{Redo, TAG, Writer},
    },
};

impl Machine {
    /// Takes the values of the same store's machine on a connection that has ended. If the daemon finds that its log
    /// still agrees with them, only the last records are replayed. `earlier` is left empty, and knows no transaction.
    pub fn following(mut self, earlier: &mut Self) -> Self {
        let empty = Self { requests: [].into(), ..Self::new("", earlier.durability) };
        let Self { phase, mut values, bookmarks, .. } = std::mem::replace(earlier, empty);
        let kept = match phase {
            Phase::Attaching => None,
            Phase::Kept(recovery) | Phase::Recovering(recovery) => Some(recovery),
            Phase::Serving => (bookmarks.rewind(&mut values))
                .map(|(place, token)| Recovery::at(place, values, token).into()),
        };
        if let Some(recovery) = kept.filter(|it| it.token.is_some())
            && let Some(Request::Attach(attach)) = self.requests.front_mut()
        {
            attach.bookmark.clone_from(&recovery.token);
            self.phase = Phase::Kept(recovery);
        }
        self
    }

    /// Asks for a bookmark whenever about so many bytes would have to be replayed, in place of 256 KiB.
    pub fn with_bookmark_interval(mut self, bytes: usize) -> Self {
        self.bookmarks.interval_bytes = bytes.max(1);
        self
    }

    pub(super) fn take_bookmark(&mut self, bookmark: &Bookmark) {
        self.bookmarks.are_given = true;
        if self.is_serving() {
            return self.bookmarks.take(bookmark);
        }
        if bookmark.is_earlier_valid() || planted!("bookmark-unconfirmed") {
            self.confirm_kept();
        }
        self.next_bookmark = bookmark.clone();
    }

    pub(super) fn place(&self) -> Place {
        let records = self.parts.values().flat_map(|part| &part.redo.records);
        let mut undecided = Vec::from_iter(records.copied());
        undecided.sort_unstable();
        Place { next: self.writer.next(), undecided, checkpoint: self.writer.progress() }
    }

    fn confirm_kept(&mut self) {
        self.phase = match std::mem::replace(&mut self.phase, Phase::Attaching) {
            Phase::Kept(recovery) => Phase::Recovering(recovery),
            other => other,
        };
    }

    pub(super) fn attach(&mut self, attached: &Attached) -> Result<()> {
        let has_records = attached.tail < attached.next;
        if has_records && self.durability == Durability::Volatile {
            return Err(Error::Unrecoverable("a volatile store's name has records".into()));
        }
        self.replay_backlog()?;
        let mut recovery = match std::mem::replace(&mut self.phase, Phase::Attaching) {
            Phase::Recovering(begun) if begun.can_go_on(attached) => begun,
            _ => Recovery::new(attached.tail).into(),
        };
        let from = recovery.attach(attached);
        self.phase = Phase::Recovering(recovery);
        self.scan_or_serve(Some(from).filter(|&it| it < attached.next))
    }

    pub(super) fn take_preview(&mut self, preview: &Preview) -> Result<()> {
        self.confirm_kept();
        if preview.begins {
            let recovery = preview.records.first().map(|it| Recovery::new(it.lsn).into());
            self.phase = recovery.map_or(Phase::Attaching, Phase::Recovering);
        }
        if let Phase::Recovering(recovery) = &mut self.phase {
            recovery.take_preview(preview, self.next_bookmark.token.take())?;
            self.requests.push_back(Previewed {}.into());
        }
        Ok(())
    }

    pub(super) fn take_page(&mut self, page: &Scanned) -> Result<()> {
        self.replay_backlog()?;
        if let Phase::Recovering(recovery) = &mut self.phase {
            recovery.backlog.clone_from(&page.records);
        }
        self.scan_or_serve(page.next)
    }

    fn scan_or_serve(&mut self, from: Option<Lsn>) -> Result<()> {
        if let Some(from) = from {
            self.requests.push_back(Scan { tag: TAG, from, limit: None, txn: None }.into());
            return Ok(());
        }
        self.replay_backlog()?;
        if let Phase::Recovering(mut recovery) = std::mem::replace(&mut self.phase, Phase::Serving)
        {
            let unfinished = recovery.finish()?;
            let firsts = recovery.in_doubt.values().filter_map(|txn| txn.records.first());
            self.writer = Writer::new(recovery.next, firsts.copied().collect(), unfinished);
            self.values = recovery.values;
            recovery.in_doubt.into_iter().try_for_each(|(txn, part)| self.restore(txn, part))?;
            self.recover_events();
            self.recover_results();
            self.bookmarks.expect(self.place());
            self.bookmarks.take(&std::mem::take(&mut self.next_bookmark));
            self.requests.push_back(Ready {}.into());
            if recovery.checkpoint_wanted {
                self.writer.want_checkpoint();
            }
        }
        Ok(())
    }

    /// Read locks need not come back: a transaction that has voted reads nothing new.
    fn restore(&mut self, txn: TxnId, InDoubt { writes, adds, records }: InDoubt) -> Result<()> {
        let mut claimed = Vec::from_iter(locks_for(&writes));
        let written = claimed.iter().map(|key| (key, Mode::Exclusive));
        if !written.chain(adds.keys().map(|key| (key, Mode::Add))).all(|(key, mode)| {
            planted!("locks-not-retaken") || self.locks.try_acquire(txn, key.clone(), mode)
        }) {
            return Err(Error::Unrecoverable(format!("{txn} shares a key with another in doubt")));
        }
        let mut redo = Redo::default();
        redo.records = records.into();
        let growth_bytes =
            writes.iter().map(|(key, value)| entry_bytes(key.len(), value.as_deref())).sum();
        self.growth_bytes += growth_bytes;
        claimed.extend(adds.keys().cloned());
        let part = Part {
            writes,
            claimed,
            growth_bytes,
            redo,
            late: true,
            voted: true,
            ..Part::default()
        };
        self.parts.insert(txn, part);
        for (key, additions) in adds {
            count_of(self.values.get(&key)).map_err(spoiled)?;
            additions.into_iter().for_each(|addition| self.note_add(txn, &key, addition));
        }
        Ok(())
    }
}
