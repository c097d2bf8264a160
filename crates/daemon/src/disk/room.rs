//! A start that the disk has no room for waits, and goes on by itself once there is some.

use std::{
    path::Path,
    thread,
    time::{Duration, Instant},
};

use amalgam_core::{Fatal, Time, log::is_full};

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
            // Otherwise the start of the whole machine would wait too.
            crate::supervisor::say(&status);
        }
        // Each try reads the log again, which must not keep the disk busy.
        thread::sleep(began.elapsed().max(RETRY_INTERVAL_MIN));
        stop.on_signal(Time::default())?;
        if stop.deadline.is_some() {
            return Err(error.into());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{io::ErrorKind, os::unix::net::UnixDatagram};

    use super::*;

    #[test]
    fn the_service_manager_does_not_wait_for_a_daemon_that_waits_for_room() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("notify");
        let manager = UnixDatagram::bind(&path).unwrap();
        manager.set_nonblocking(true).unwrap();
        // SAFETY: each test has a process of its own, and this one starts no thread.
        #[allow(unsafe_code)]
        unsafe {
            std::env::set_var("NOTIFY_SOCKET", &path)
        };

        let mut stop = Stop::listen(&crate::poller::Poller::new().unwrap()).unwrap();
        let mut results = [Err(Fatal::Disk(ErrorKind::StorageFull.into())), Ok(())].into_iter();
        wait_for(directory.path(), &mut stop, || results.next().unwrap()).unwrap();
        let mut heard = [0; 7];
        manager.recv(&mut heard).unwrap();
        assert_eq!(&heard, b"READY=1");
    }
}
