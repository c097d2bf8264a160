//! Work that may block, such as a write to a disk that hangs. Each has a thread, so that the event loop goes on.

use std::{
    thread::{self, JoinHandle},
    time::Duration,
};

use amalgam_core::Time;
use anyhow::{Result, anyhow};

pub struct Chore<T> {
    thread: JoinHandle<Result<T>>,
    pub began: Time,
}

impl<T: Send + 'static> Chore<T> {
    pub fn start(now: Time, work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<Self> {
        Ok(Self { thread: thread::Builder::new().name("chore".into()).spawn(work)?, began: now })
    }

    pub fn is_done(&self) -> bool {
        self.thread.is_finished()
    }

    pub fn finish(self) -> Result<T> {
        self.thread.join().unwrap_or_else(|_| Err(anyhow!("its thread has panicked")))
    }

    /// The longer it has taken, the less often it is looked at.
    pub fn look_at(&self, now: Time) -> Time {
        now + (now.since(self.began) / 4)
            .clamp(Duration::from_millis(1), Duration::from_millis(100))
    }
}
