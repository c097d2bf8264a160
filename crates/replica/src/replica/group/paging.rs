//! One request for a page of a [pull](super::pull) or a [backfill](super::backfill), at the host's [pace](crate::pager).

use std::time::Duration;

use amalgam_wire::replica::{PageTerms, PageTiming};

use crate::{Time, pager::Copier, replica::Turn};

/// The wait for a page doubles with each request in vain, so often at most.
const DOUBLINGS_MAX: u32 = 2;

#[derive(Clone, Copy, Default)]
pub struct Paging {
    /// When the page was first asked for.
    first_asked_at: Option<Time>,
    /// When the last request would be overdue if pages were quick.
    least_until: Time,
}

impl Paging {
    /// Gives the terms of a request, and when it is overdue. The pager chooses the first wait within `patience`.
    pub fn ask(
        &mut self,
        copier: Copier,
        failures: u32,
        patience: [Duration; 2],
        turn: &mut Turn,
    ) -> (PageTerms, Time) {
        let (now, pager) = (turn.now, &mut turn.disk.pager);
        let (least, factor) = (patience[0].max(turn.answer_time), 1 << failures.min(DOUBLINGS_MAX));
        let wait = pager.patience(now).min(patience[1]).max(least) * factor;
        let bytes = if failures == 0 {
            self.first_asked_at = Some(now);
            pager.reserve(now, copier, now + wait)
        } else {
            pager.least_bytes()
        };
        self.least_until = now + least * factor;
        let (bytes_max, patience_ms) = (bytes as u32, wait.as_millis() as u32);
        (PageTerms { bytes_max, asked_us: now.0, patience_ms }, now + wait)
    }

    /// A page has come, wanted or not. 0.4.0 does not say which request it answers, so that counts as the first.
    pub fn note_page(&mut self, timing: Option<PageTiming>, bytes: usize, turn: &mut Turn) {
        let Some(asked_at) = timing.map(|it| Time(it.asked_us)).or(self.first_asked_at.take())
        else {
            return;
        };
        let reading = Duration::from_micros(timing.map_or(0, |it| it.reading_us.into()));
        turn.disk.pager.note_page(turn.now, asked_at, reading, bytes);
    }

    /// When a request is overdue if the link to its holder has broken. It is then unlikely to be merely slow.
    pub fn overdue_after_loss(&self) -> Time {
        self.least_until
    }
}
