//! Fetches a range of records from the replicas of another host's log, several pages at a time.
//!
//! Only the replica knows where a page ends. So the ranges are guesses, and what a page leaves out is asked for again.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use amalgam_wire::{
    HostId, Lsn,
    peer::{CopyPage, ReadCopy},
    record::{Data, Watermark},
};

use crate::{Time, context::Context};

/// How long the next page may take at least, if pages are quick. That doubles whenever it has passed, and halves with each page.
const PATIENCE_MIN: Duration = Duration::from_millis(250);
const PATIENCE_MAX: Duration = Duration::from_secs(2);
const PAGE_RECORDS_FIRST: u64 = 16;
const PAGE_RECORDS_MAX: u64 = 8192;

pub(super) struct Download {
    /// All that has yet to be taken.
    rest: ReadCopy,
    holder: HostId,
    /// By first LSN: where each ends, and its records once they have come.
    pages: BTreeMap<Lsn, (Lsn, Vec<Data>)>,
    pages_max: usize,
    page_records: u64,
    /// When each holder was first asked for each page that has yet to be taken.
    asked_at: BTreeMap<(Lsn, HostId), Time>,
    /// How many holders have failed since the last page.
    failures: usize,
    patience: Duration,
    /// When the next page is overdue, if that has been asked for.
    overdue_at: Option<Time>,
}

impl Download {
    pub fn new(
        holder: HostId,
        end: Watermark,
        server: &str,
        lsns: Range<Lsn>,
        pages_max: usize,
    ) -> Self {
        Self {
            rest: ReadCopy { end, server: server.into(), from: lsns.start, until: lsns.end },
            holder,
            pages: BTreeMap::new(),
            pages_max,
            page_records: PAGE_RECORDS_FIRST,
            asked_at: BTreeMap::new(),
            failures: 0,
            patience: PATIENCE_MIN,
            overdue_at: None,
        }
    }

    pub fn is_done(&self) -> bool {
        self.rest.from >= self.rest.until
    }

    /// Whether every replica has been asked in vain.
    pub fn has_failed(&self, cx: &Context) -> bool {
        self.failures > cx.replicas.guardians(self.rest.end.host).len()
    }

    pub fn handle_page(
        &mut self,
        cx: &mut Context,
        from: HostId,
        CopyPage { read, records }: CopyPage,
    ) {
        let bytes: usize = records.iter().map(|it| it.data.len()).sum();
        if let Some(asked_at) = self.asked_at.remove(&(read.from, from)).filter(|_| bytes > 0) {
            cx.replicas.pager().note_page(cx.now, asked_at, Duration::ZERO, bytes);
        }
        let is_awaited = |it: &&mut (_, Vec<_>)| it.1.is_empty() && read.end == self.rest.end;
        let Some((until, slot)) = self.pages.get_mut(&read.from).filter(is_awaited) else { return };
        let fitting =
            records.into_iter().zip(read.from..*until).take_while(|(it, lsn)| it.lsn == *lsn);
        *slot = fitting.map(|(record, _)| record).collect();
        let count = slot.len() as u64;
        if count == 0 {
            return if from == self.holder {
                self.try_next_holder(cx)
            };
        }
        let bytes_max = cx.replicas.pager().page_bytes(cx.now, self.asked_at.len() + 1);
        if bytes > 2 * bytes_max {
            self.page_records = count.div_ceil(2);
        } else if read.from + count < *until {
            self.page_records = count;
        } else if count >= self.page_records {
            let is_small = bytes < bytes_max / 2;
            self.page_records = (count << u32::from(is_small)).min(PAGE_RECORDS_MAX);
        }
        (*until, self.failures) = (read.from + count, 0);
        self.overdue_at.take_if(|_| read.from == self.rest.from);
    }

    /// The next records, if they have come: as many as begin within so many bytes.
    pub fn take(&mut self, bytes_max: usize) -> Option<Vec<Data>> {
        let is_next = |lsn: &Lsn, page: &(_, Vec<_>)| *lsn == self.rest.from && !page.1.is_empty();
        let (mut until, mut records) =
            self.pages.first_entry().filter(|it| is_next(it.key(), it.get()))?.remove();
        let starts = records
            .iter()
            .scan(0, |bytes, it| Some(std::mem::replace(bytes, *bytes + it.data.len())));
        let rest = records.split_off(starts.take_while(|&start| start < bytes_max).count());
        if !rest.is_empty() {
            let from = until - rest.len() as u64;
            self.pages.insert(from, (std::mem::replace(&mut until, from), rest));
        }
        (self.rest.from, self.patience) = (until, PATIENCE_MIN.max(self.patience / 2));
        self.asked_at = self.asked_at.split_off(&(until, 0));
        Some(records)
    }

    /// Asks for whichever of the next few pages it has not asked for, and for `pages_max` at most.
    pub fn flush(&mut self, cx: &mut Context, pages_max: usize) {
        if self.overdue_at.is_some_and(|at| at <= cx.now) {
            self.patience = PATIENCE_MAX.min(2 * self.patience);
            self.try_next_holder(cx);
        }
        let mut from = self.rest.from;
        for _ in 0..self.pages_max.min(pages_max) {
            let known = self.pages.range(from..).next().map_or(self.rest.until, |(&it, _)| it);
            if from < known {
                let until = known.min(from.saturating_add(self.page_records));
                self.pages.insert(from, (until, Vec::new()));
                self.asked_at.entry((from, self.holder)).or_insert(cx.now);
                cx.send(self.holder, ReadCopy { from, until, ..self.rest.clone() });
            }
            let Some((until, records)) = self.pages.get(&from) else { break };
            if from == self.rest.from && records.is_empty() {
                let patience = self.patience.max(cx.replicas.pager().patience(cx.now));
                self.overdue_at.get_or_insert(cx.now + patience + cx.peers.answer_time());
            }
            from = *until;
        }
        while self.pages.len() > 2 * self.pages_max {
            self.pages.pop_last();
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.overdue_at
    }

    fn try_next_holder(&mut self, cx: &Context) {
        let members = cx.who_answers_for(self.rest.end.host, true);
        let next = members.iter().position(|&it| it == self.holder).map_or(0, |at| at + 1);
        (self.holder, self.overdue_at) = (members[next % members.len()], None);
        self.failures += 1;
        self.pages.retain(|_, (_, records)| !records.is_empty());
    }
}
