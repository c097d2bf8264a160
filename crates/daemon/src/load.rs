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
    runnable: Duration,
    /// Since then.
    in_turns: Duration,
    turn_began: Time,
}

impl Meter {
    /// Measures the thread that calls this.
    pub fn start(now: Time) -> Self {
        let schedstat = File::open("/proc/thread-self/schedstat").ok();
        let runnable = schedstat.as_ref().and_then(time_runnable).unwrap_or_default();
        Self { schedstat, read_at: now, runnable, in_turns: Duration::ZERO, turn_began: now }
    }

    /// If a reading is due, gives the busy time since the last.
    pub fn begin_turn(&mut self, now: Time) -> Option<Duration> {
        self.turn_began = now;
        if now.since(self.read_at) < PERIOD {
            return None;
        }
        self.read_at = now;
        let runnable = self.schedstat.as_ref().and_then(time_runnable).unwrap_or(self.runnable);
        let by_scheduler = runnable.saturating_sub(mem::replace(&mut self.runnable, runnable));
        Some(by_scheduler.max(mem::take(&mut self.in_turns)))
    }

    pub fn end_turn(&mut self, now: Time) {
        self.in_turns += now.since(self.turn_began);
    }
}

/// The file's first two numbers are the nanoseconds on a core, and in its queue.
fn time_runnable(schedstat: &File) -> Option<Duration> {
    let mut text = [0; 64];
    let len = schedstat.read_at(&mut text, 0).ok()?;
    let numbers = str::from_utf8(&text[..len]).ok()?.split(' ').take(2);
    numbers.map(|it| it.parse().ok().map(Duration::from_nanos)).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn without_the_schedulers_statistics_the_turns_count_and_the_sleep_does_not() {
        let at = |ms| Time(0) + Duration::from_millis(ms);
        let mut meter = Meter { schedstat: None, ..Meter::start(at(0)) };
        for (began, ended) in [(1, 4), (10, 12)] {
            assert_eq!(meter.begin_turn(at(began)), None);
            meter.end_turn(at(ended));
        }
        assert_eq!(meter.begin_turn(at(25)), Some(Duration::from_millis(5)));
        meter.end_turn(at(26));
        assert_eq!(meter.begin_turn(at(900)), Some(Duration::from_millis(1)));
    }

    #[test]
    fn the_time_on_a_core_and_the_time_in_its_queue_both_count() {
        let file = tempfile::tempfile().unwrap();
        file.write_all_at(b"5000 700 12\n", 0).unwrap();
        assert_eq!(time_runnable(&file), Some(Duration::from_nanos(5700)));
    }
}
