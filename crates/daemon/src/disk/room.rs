//! A start that the disk has no room for waits, and goes on by itself once there is some.

use std::{
    path::Path,
    thread,
    time::{Duration, Instant},
};

use amalgam_core::{Fatal, Time, log::is_full};
use sd_notify::NotifyState;

use crate::stop::Stop;

const RETRY_INTERVAL_MIN: Duration = Duration::from_millis(250);

/// Repeats `recover` while it fails for lack of space, unless the daemon is asked to stop.
pub fn wait_for<T>(
    log: &Path,
    stop: &mut Stop,
    mut recover: impl FnMut() -> Result<T, Fatal>,
) -> Result<T, Fatal> {
    let mut has_warned = false;
    loop {
        let began = Instant::now();
        let error = match recover() {
            Err(Fatal::Disk(error)) if is_full(&error) => error,
            result => return result,
        };
        if !std::mem::replace(&mut has_warned, true) {
            let status =
                format!("the disk of {} is full; waiting for room to start", log.display());
            tracing::error!(%error, "{status}");
            _ = sd_notify::notify(&[NotifyState::Status(&status)]);
        }
        // Each try reads the log again, which must not keep the disk busy.
        thread::sleep(began.elapsed().max(RETRY_INTERVAL_MIN));
        stop.on_signal(Time::default())?;
        if stop.deadline.is_some() {
            return Err(error.into());
        }
    }
}
