//! The time, and an alarm finer than the poller's whole milliseconds.

use std::{
    hash::{BuildHasher, RandomState},
    io,
    os::fd::AsFd,
    time::{Duration, SystemTime},
};

use amalgam_core::Time;
use nix::{
    sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags},
    time,
};

use crate::poller::{Poller, Source};

/// Starts at the wall clock and then runs evenly, whatever is done to that. It counts the time for
/// which the machine was suspended, so that deadlines pass then too.
pub struct Clock {
    started: Duration,
    started_at: Time,
    alarm: TimerFd,
    rings_at: Time,
}

impl Clock {
    pub fn new(poller: &Poller) -> io::Result<Self> {
        let flags = TimerFlags::TFD_NONBLOCK | TimerFlags::TFD_CLOEXEC;
        let alarm = TimerFd::new(ClockId::CLOCK_BOOTTIME, flags)?;
        poller.watch(alarm.as_fd(), Source::Wake)?;
        let started_at = Time(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Ok(Self { started: since_boot(), started_at, alarm, rings_at: Time(0) })
    }

    pub fn now(&self) -> Time {
        self.started_at + since_boot().saturating_sub(self.started)
    }

    /// Makes sure that the poller wakes by `due`, or says that `due` has come already. An alarm that
    /// will ring sooner is left alone: one idle turn costs less than setting it in every turn.
    pub fn wake_by(&mut self, due: Time) -> io::Result<Wait> {
        let now = self.now();
        if due <= now {
            return Ok(Wait::Over);
        }
        if self.rings_at <= now || due < self.rings_at {
            let delay = due.since(now);
            self.alarm.set(Expiration::OneShot(delay.into()), TimerSetTimeFlags::empty())?;
            self.rings_at = due;
        }
        Ok(Wait::Pending)
    }
}

fn since_boot() -> Duration {
    time::ClockId::CLOCK_BOOTTIME.now().expect("the alarm was made on this clock").into()
}

#[derive(PartialEq)]
pub enum Wait {
    Over,
    Pending,
}

/// Differs from call to call and from run to run, and cannot be guessed: the kernel draws its key.
pub fn unique_seed() -> u64 {
    RandomState::new().hash_one(SystemTime::now())
}
