//! Precise waits. Tokio's timer rounds up to a millisecond, which is about what a commit takes, so it
//! would show in every latency that is counted from a due time.

use std::{
    io,
    os::fd::AsFd,
    time::{Duration, Instant},
};

use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};
use tokio::net::unix::pipe;

/// The most by which Tokio's timer is late on an idle machine.
const COARSE_ERROR: Duration = Duration::from_millis(2);

/// A timer of the kernel's.
pub struct Alarm {
    timer: TimerFd,
    /// The same timer. It becomes readable as a pipe does, and Tokio takes a pipe without unsafe code.
    expiries: pipe::Receiver,
}

impl Alarm {
    pub fn new() -> io::Result<Self> {
        let flags = TimerFlags::TFD_NONBLOCK | TimerFlags::TFD_CLOEXEC;
        let timer = TimerFd::new(ClockId::CLOCK_MONOTONIC, flags)?;
        let expiries =
            pipe::Receiver::from_owned_fd_unchecked(timer.as_fd().try_clone_to_owned()?)?;
        Ok(Self { timer, expiries })
    }

    /// Returns at `at`, and never before.
    pub async fn wait(&mut self, at: Instant) -> io::Result<()> {
        while let Some(left) = at.checked_duration_since(Instant::now()).filter(|it| !it.is_zero())
        {
            // Setting the timer also clears its last expiry, which saves reading that.
            self.timer.set(Expiration::OneShot(left.into()), TimerSetTimeFlags::empty())?;
            self.expiries.readable().await?;
            let _ = self.expiries.try_io(|| Err::<(), _>(io::ErrorKind::WouldBlock.into()));
        }
        Ok(())
    }
}

/// Sleeps precisely. Only the last stretch takes a file descriptor, so thousands may sleep at once.
pub async fn sleep(length: Duration) {
    let at = Instant::now() + length;
    if length > COARSE_ERROR {
        tokio::time::sleep(length - COARSE_ERROR).await;
    }
    if async { Alarm::new()?.wait(at).await }.await.is_err() {
        tokio::time::sleep_until(at.into()).await;
    }
}
