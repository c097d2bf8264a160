//! What all threads of a run share: the time, and how far the run has come.

use std::{
    sync::{Mutex, OnceLock, PoisonError},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Error, Result};

use super::RECOVERY_PATIENCE;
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
    /// The trace's faults, or `None` if the hosts are broken from outside.
    faults: Option<Vec<Fault>>,
    stopped: OnceLock<Mutex<Option<Error>>>,
}

impl Run {
    pub fn new(clock: Clock, hosts: u16, faults: Option<Vec<Fault>>) -> Self {
        let (load_ended, healed_at, stopped) = Default::default();
        Self { clock, hosts, load_ended, healed_at, faults, stopped }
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
        self.is_stopped() || self.healed_at.get().is_some_and(is_long_ago)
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
}
