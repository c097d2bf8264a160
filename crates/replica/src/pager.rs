//! The pace of bulk copies: how much a host asks for at once, and how long it waits before it asks again.
//!
//! Logs, records, a standby's copy and the answers to a fence all come in pages, on the links that carry pings and
//! commits. Whatever is under way stands in front of those, and a page that is asked for twice comes twice. So both
//! the amount and the wait follow what pages have lately taken. A page is asked for again only when it is much later
//! than that, and then at the least size, so that a wrong guess costs the link little.

use std::{collections::BTreeMap, time::Duration};

use amalgam_wire::HostId;

use crate::Time;

/// Pages may delay other messages by about this much. A leader counts a follower as silent after 400 ms.
const DELAY_MAX: Duration = Duration::from_millis(100);
/// So much of a page's time may be distance. That is the longest round trip that the promises allow.
const DISTANCE_MAX: Duration = Duration::from_millis(200);
/// What pages have taken is forgotten after this long without one.
const MEMORY: Duration = Duration::from_secs(10);
/// A byte's time at 1 Mbit/s. A page that is slower than that is not slow for its size, so a repeat costs little.
const BYTE_TIME_MAX: Duration = Duration::from_micros(8);

/// Sizes, as fractions and multiples of the largest page.
const PAGE_MIN_DIVISOR: usize = 32;
const WINDOW_MIN_DIVISOR: usize = 8;
const WINDOW_FIRST_DIVISOR: usize = 4;
const WINDOW_MAX_PAGES: usize = 8;
/// A window that has had to shrink grows by this fraction of a slow page. To double again could repeat the delay.
const WARY_GROWTH_DIVISOR: usize = 8;

/// Paces the pages that one host asks for.
pub struct Pager {
    page_bytes_max: usize,
    measured: Option<Measured>,
    /// For each copier whose page counts against the window: its expected size, and until when it counts.
    under_way: BTreeMap<Copier, (usize, Time)>,
}

/// What a replica copies of a group.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Copier {
    /// Its ledger and its latest entries.
    Log(HostId),
    /// Its servers' records.
    Records(HostId),
}

#[derive(Clone, Copy)]
struct Measured {
    at: Time,
    /// How many bytes may be under way.
    window: usize,
    has_shrunk: bool,
    /// The least time of a page on the link.
    distance: Duration,
    /// The longest time of a recent page.
    slowest: Duration,
    /// One record may be larger than the page that was asked for, and 0.4.0 sends full pages only.
    last_bytes: usize,
}

impl Pager {
    /// For pages of at most this size.
    pub fn new(page_bytes_max: usize) -> Self {
        Self { page_bytes_max, measured: None, under_way: BTreeMap::new() }
    }

    /// The size of a page, if so many are under way together.
    pub fn page_bytes(&self, now: Time, pages: usize) -> usize {
        let share = self.measured(now).window / pages.max(1);
        share.min(self.page_bytes_max).max(self.least_bytes())
    }

    /// The size of a page that is asked for again.
    pub fn least_bytes(&self) -> usize {
        (self.page_bytes_max / PAGE_MIN_DIVISOR).max(1)
    }

    /// How long a page may take before it counts as lost. Copiers have least waits of their own, and double the wait.
    pub fn patience(&self, now: Time) -> Duration {
        let Measured { slowest, last_bytes, .. } = self.measured(now);
        (2 * slowest).min(BYTE_TIME_MAX * last_bytes.max(self.page_bytes(now, 1)) as u32)
    }

    /// A page has come, even if too late to be of use. Its sender has spent part of its time on `reading` it.
    pub fn note_page(&mut self, now: Time, asked_at: Time, reading: Duration, bytes: usize) {
        let (mut it, took) = (self.measured(now), now.since(asked_at));
        let on_link = took.saturating_sub(reading);
        it.distance = it.distance.min(on_link);
        it.slowest = took.max(it.slowest * 7 / 8);
        let delay = on_link - it.distance;
        if delay > DELAY_MAX {
            it.window = (it.window / 2).max(self.page_bytes_max / WINDOW_MIN_DIVISOR);
            it.has_shrunk = true;
        } else if delay <= DELAY_MAX / 2 && on_link < DISTANCE_MAX + DELAY_MAX / 4 {
            let is_wary = it.has_shrunk && on_link > DELAY_MAX;
            let growth = if is_wary { bytes / WARY_GROWTH_DIVISOR } else { bytes };
            it.window = (it.window + growth).min(self.page_bytes_max * WINDOW_MAX_PAGES);
        }
        self.measured = Some(Measured { at: now, last_bytes: bytes, ..it });
    }

    fn measured(&self, now: Time) -> Measured {
        self.measured.filter(|it| now.since(it.at) < MEMORY).unwrap_or(Measured {
            at: now,
            window: self.page_bytes_max / WINDOW_FIRST_DIVISOR,
            has_shrunk: false,
            distance: DISTANCE_MAX,
            slowest: Duration::ZERO,
            last_bytes: 0,
        })
    }
}

/// The replicas of a host share one window.
impl Pager {
    /// Gives the size of a copier's next page, which takes up its part of the window until it has come,
    /// or is so long overdue that the link cannot still be busy with it.
    pub fn reserve(&mut self, now: Time, copier: Copier, overdue_at: Time) -> usize {
        self.under_way.retain(|&other, (_, until)| other != copier && now < *until);
        let Measured { window, last_bytes, .. } = self.measured(now);
        let room = window.saturating_sub(self.bytes_under_way());
        let bytes = room.min(self.page_bytes_max).max(self.least_bytes());
        let expected = bytes.max(last_bytes);
        self.under_way.insert(copier, (expected, overdue_at + BYTE_TIME_MAX * expected as u32));
        bytes
    }

    /// Its page has come, or will not.
    pub fn release(&mut self, copier: Copier) {
        self.under_way.remove(&copier);
    }

    /// If the window lacks room for a page of records: when it has more, unless a page comes sooner. One page may
    /// always be under way. A copier that asks again keeps the room that it has, since its holder may have stopped.
    pub fn full_until(&self, copier: Copier) -> Option<Time> {
        if self.under_way.contains_key(&copier) {
            return None;
        }
        let first = self.page_bytes_max / WINDOW_FIRST_DIVISOR;
        let (window, next) =
            self.measured.map_or((first, first), |it| (it.window, it.last_bytes.max(first)));
        let soonest = self.under_way.values().map(|&(_, until)| until).min();
        soonest.filter(|_| self.bytes_under_way() + next > window)
    }

    fn bytes_under_way(&self) -> usize {
        self.under_way.values().map(|&(bytes, _)| bytes).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAGE: usize = 512 << 10;

    /// Fetches pages one at a time over such a link, and returns the size and the time of the last.
    fn settle(bytes_per_ms: usize, round_trip_ms: u64, reading_ms: u64) -> (usize, Duration) {
        let (mut pager, mut now, mut last) = (Pager::new(PAGE), Time(0), Default::default());
        let reading = Duration::from_millis(reading_ms);
        for _ in 0..50 {
            let bytes = pager.page_bytes(now, 1);
            let took =
                Duration::from_millis(round_trip_ms + (bytes / bytes_per_ms) as u64) + reading;
            pager.note_page(now + took, now, reading, bytes);
            (now, last) = (now + took, (bytes, took));
            assert!(pager.patience(now) > took);
        }
        last
    }

    #[test]
    fn pages_shrink_until_they_hold_a_thin_link_up_only_briefly() {
        for bytes_per_ms in [625, 1250, 2500] {
            let (_, took) = settle(bytes_per_ms, 1, 0);
            assert!(took < Duration::from_millis(310), "{took:?} at {bytes_per_ms} bytes a ms");
        }
    }

    #[test]
    fn distance_and_a_slow_disk_leave_pages_at_their_full_size() {
        assert_eq!(settle(100_000, 200, 0).0, PAGE);
        assert_eq!(settle(100_000, 1, 700).0, PAGE);
    }

    #[test]
    fn a_page_that_never_comes_holds_up_other_groups_only_for_a_while() {
        let mut pager = Pager::new(PAGE);
        let bytes = pager.reserve(Time(0), Copier::Log(1), Time(250));
        let free_at = pager.full_until(Copier::Records(3)).unwrap();
        assert!(free_at < Time(1_100_000));
        assert_eq!(pager.reserve(free_at, Copier::Log(2), free_at), bytes);
        pager.release(Copier::Log(2));
        assert_eq!(pager.full_until(Copier::Records(3)), None);
    }
}
