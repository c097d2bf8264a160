//! Measures for how long the event loop is busy: it runs, or it waits for a core.
//!
//! Two measures each miss a part, so the greater counts. The length of the turns misses the wait for a core after a
//! wake-up. The scheduler's statistics miss what a hypervisor takes, and some kernels do not keep them.

use std::{fs::File, mem, os::unix::fs::FileExt, time::Duration};

use amalgam_core::Time;

/// The least time between two readings, each of which costs a system call.
const PERIOD: Duration = Duration::from_millis(20);

pub struct Meter {
    schedstat: Option<File>,
    read_at: Time,
    /// By the scheduler, as of then.
    totals: Usage,
    /// Since then.
    in_turns: Duration,
    turn_began: Time,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Usage {
    pub busy: Duration,
    /// The part of that in which the loop has waited for a core, if the kernel says.
    pub waited: Duration,
}

impl Meter {
    /// Measures the thread that calls this.
    pub fn start(now: Time) -> Self {
        Self::reading(File::open("/proc/thread-self/schedstat").ok(), now)
    }

    fn reading(schedstat: Option<File>, now: Time) -> Self {
        let totals = schedstat.as_ref().and_then(read_totals).unwrap_or_default();
        Self { schedstat, read_at: now, totals, in_turns: Duration::ZERO, turn_began: now }
    }

    /// If a reading is due, gives the usage since the last.
    pub fn begin_turn(&mut self, now: Time) -> Option<Usage> {
        self.turn_began = now;
        if now.since(self.read_at) < PERIOD {
            return None;
        }
        self.read_at = now;
        let totals = self.schedstat.as_ref().and_then(read_totals).unwrap_or(self.totals);
        let before = mem::replace(&mut self.totals, totals);
        Some(Usage {
            busy: totals.busy.saturating_sub(before.busy).max(mem::take(&mut self.in_turns)),
            waited: totals.waited.saturating_sub(before.waited),
        })
    }

    pub fn end_turn(&mut self, now: Time) {
        self.in_turns += now.since(self.turn_began);
    }
}

/// The file's first two numbers are the nanoseconds on a core, and in its queue.
fn read_totals(schedstat: &File) -> Option<Usage> {
    let mut text = [0; 64];
    let len = schedstat.read_at(&mut text, 0).ok()?;
    let mut numbers = str::from_utf8(&text[..len]).ok()?.split(' ');
    let mut next = || numbers.next()?.parse().ok().map(Duration::from_nanos);
    let (ran, waited) = (next()?, next()?);
    Some(Usage { busy: ran + waited, waited })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Time {
        Time(0) + Duration::from_millis(ms)
    }

    fn usage(busy_ms: u64, waited_ms: u64) -> Option<Usage> {
        let [busy, waited] = [busy_ms, waited_ms].map(Duration::from_millis);
        Some(Usage { busy, waited })
    }

    #[test]
    fn without_the_schedulers_statistics_the_turns_count_and_the_sleep_does_not() {
        let mut meter = Meter::reading(None, at(0));
        for (began, ended) in [(1, 4), (10, 12)] {
            assert_eq!(meter.begin_turn(at(began)), None);
            meter.end_turn(at(ended));
        }
        assert_eq!(meter.begin_turn(at(25)), usage(5, 0));
        meter.end_turn(at(26));
        assert_eq!(meter.begin_turn(at(900)), usage(1, 0));
    }

    #[test]
    fn the_time_on_a_core_and_the_time_in_its_queue_both_count() {
        let file = tempfile::tempfile().unwrap();
        file.write_all_at(b"1000000 1000000 12\n", 0).unwrap();
        let mut meter = Meter::reading(file.try_clone().ok(), at(0));
        file.write_all_at(b"6000000 3000000 99\n", 0).unwrap();
        assert_eq!(meter.begin_turn(at(25)), usage(7, 2));
    }
}
