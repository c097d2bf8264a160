//! An orderly stop. After SIGTERM the host takes no new work, and ends once what is under way has.
//! Its links then close, which tells its peers and guardians at once.

use std::{io, os::fd::AsFd, time::Duration};

use amalgam_core::Time;
use nix::sys::{
    signal::{SigSet, Signal},
    signalfd::{SfdFlags, SignalFd},
};

use crate::poller::{Poller, Source};

/// What takes longer is left to recovery, as after a crash.
const DRAIN_TIME_MAX: Duration = Duration::from_secs(3);

/// Must come before any other thread starts, or that one would get the signal and die of it.
pub fn hold_signal() -> io::Result<SigSet> {
    let set = SigSet::from_iter([Signal::SIGTERM]);
    Ok(set.thread_block().map(|()| set)?)
}

pub struct Stop {
    signals: SignalFd,
    /// Set once it has been asked to stop.
    pub deadline: Option<Time>,
}

impl Stop {
    pub fn listen(poller: &Poller) -> io::Result<Self> {
        let set = hold_signal()?;
        let signals = SignalFd::with_flags(&set, SfdFlags::SFD_NONBLOCK | SfdFlags::SFD_CLOEXEC)?;
        poller.watch(signals.as_fd(), Source::Signal)?;
        Ok(Self { signals, deadline: None })
    }

    /// A second signal ends the wait.
    pub fn on_signal(&mut self, now: Time) -> io::Result<()> {
        while self.signals.read_signal()?.is_some() {
            tracing::info!("asked to stop; draining");
            self.deadline = Some(self.deadline.map_or(now + DRAIN_TIME_MAX, |_| now));
        }
        Ok(())
    }
}
