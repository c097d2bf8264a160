//! What all threads of a run share: the time, and how far the run has come.

use std::{
    sync::{Mutex, OnceLock, PoisonError},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Error, Result};

use super::{LAST_PATIENCE, RECOVERY_PATIENCE};
use crate::history::{Fault, FaultKind};

/// A thread that waits looks this often whether it still should.
const GLANCE: Duration = Duration::from_millis(20);

/// Microseconds since the run began.
#[derive(Clone, Copy)]
pub struct Clock {
    pub zero: Instant,
}

impl Clock {
    pub fn now_us(self) -> u64 {
        self.zero.elapsed().as_micros() as u64
    }

    pub fn instant(self, at_us: u64) -> Instant {
        self.zero + Duration::from_micros(at_us)
    }
}

pub struct Run {
    pub clock: Clock,
    /// How many there are, on all machines.
    pub hosts: u16,
    /// Set once every transaction has ended or outlasted its deadline.
    pub load_ended: OnceLock<()>,
    pub healed_at: OnceLock<Instant>,
    /// From then on no transaction is tried again.
    gives_up_at: Option<Instant>,
    cut_short_at: OnceLock<Instant>,
    /// The trace's faults, or `None` if the hosts are broken from outside.
    faults: Option<Vec<Fault>>,
    stopped: OnceLock<Mutex<Option<Error>>>,
}

impl Run {
    pub fn new(clock: Clock, hosts: u16, faults: Option<Vec<Fault>>) -> Self {
        let (load_ended, healed_at, gives_up_at, cut_short_at, stopped) = Default::default();
        Self { clock, hosts, load_ended, healed_at, gives_up_at, cut_short_at, faults, stopped }
    }

    pub fn giving_up_at(self, seconds: Option<u32>) -> Self {
        let gives_up_at = seconds.map(|it| self.clock.zero + Duration::from_secs(it.into()));
        Self { gives_up_at, ..self }
    }

    /// Leaves out the rest of the trace, and gives up now. The run still ends as any other does.
    pub fn cut_short(&self) {
        let _ = self.cut_short_at.set(Instant::now());
    }

    /// Whether the trace's next transaction is to be begun.
    pub fn goes_on(&self) -> bool {
        !self.is_stopped() && self.cut_short_at.get().is_none()
    }

    /// Whether a try that is aborted now is the last.
    pub fn has_given_up(&self) -> bool {
        !self.goes_on() || self.gives_up_at.is_some_and(|at| at <= Instant::now())
    }

    /// Whether a fault may have stopped this host's real owners too.
    pub fn may_have_stopped(&self, host: u16) -> bool {
        let pauses_it = |fault: &Fault| {
            fault.kind == FaultKind::Pause
                && fault.hosts.contains(&host)
                && (fault.at_us..fault.until_us()).contains(&self.clock.now_us())
        };
        self.faults.as_ref().is_none_or(|faults| faults.iter().any(pauses_it))
    }

    /// On an error, stops the run: nothing new is begun, and what has begun is still recorded.
    pub fn or_stop<T>(&self, result: Result<T>) -> Option<T> {
        result.map_err(|error| self.stopped.set(Mutex::new(Some(error)))).ok()
    }

    pub fn is_stopped(&self) -> bool {
        self.stopped.get().is_some()
    }

    /// Takes the first error.
    pub fn result(&self) -> Result<()> {
        let error = self.stopped.get().map(|it| it.lock().unwrap_or_else(PoisonError::into_inner));
        error.and_then(|mut error| error.take()).map_or(Ok(()), Err)
    }

    /// Whether to stop waiting for an outcome. The run's own faults may have ended long before it was
    /// first asked for.
    pub fn is_past_hope(&self, asked_at: Instant) -> bool {
        let is_long_ago = |&healed_at| asked_at.max(healed_at).elapsed() > RECOVERY_PATIENCE;
        let has_run_out = |at: Instant| asked_at.max(at).elapsed() > LAST_PATIENCE;
        self.is_stopped()
            || self.healed_at.get().is_some_and(is_long_ago)
            || self.gives_up_at.is_some_and(has_run_out)
            || self.cut_short_at.get().copied().is_some_and(has_run_out)
    }

    /// False if the run was stopped first.
    pub fn sleep_until(&self, at_us: u64) -> bool {
        while let Some(left) = self.clock.instant(at_us).checked_duration_since(Instant::now()) {
            if self.is_stopped() {
                return false;
            }
            thread::sleep(left.min(10 * GLANCE));
        }
        !self.is_stopped()
    }

    /// False if the run was stopped first.
    pub fn wait_for_end_of_load(&self) -> bool {
        while self.load_ended.get().is_none() && !self.is_stopped() {
            thread::sleep(GLANCE);
        }
        !self.is_stopped()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outcome_is_waited_for_however_long_ago_the_last_fault_was() {
        let now = Instant::now();
        let (run, long_ago) = (Run::new(Clock { zero: now }, 1, None), now - 2 * RECOVERY_PATIENCE);
        assert!(!run.is_past_hope(long_ago), "a fault may still be on");
        run.healed_at.set(long_ago).unwrap();
        assert!(!run.is_past_hope(now));
        assert!(run.is_past_hope(long_ago));
    }

    #[test]
    fn a_run_that_has_given_up_still_waits_a_little_for_an_outcome() {
        let zero = Instant::now() - 2 * LAST_PATIENCE;
        let run = |seconds| Run::new(Clock { zero }, 1, None).giving_up_at(seconds);
        assert!(!run(None).has_given_up() && !run(Some(3600)).has_given_up());
        assert!(run(Some(1)).has_given_up());
        assert!(!run(Some(1)).is_past_hope(Instant::now()));
        assert!(run(Some(1)).is_past_hope(zero));
    }

    #[test]
    fn a_run_that_is_cut_short_begins_nothing_and_has_not_failed() {
        let run = Run::new(Clock { zero: Instant::now() }, 1, None);
        assert!(run.goes_on());
        run.cut_short();
        assert!(!run.goes_on() && run.has_given_up());
        assert!(run.result().is_ok());
    }
}
