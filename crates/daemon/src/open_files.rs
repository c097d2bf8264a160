//! How a daemon shares its limit on open files between the log, links and local connections.
//!
//! The kernel gives out the lowest number that is free. So the last few stay free for the log as long as
//! no socket takes one, whatever else the process has open.

use std::{
    fs::File,
    io,
    os::fd::{AsFd, AsRawFd},
    thread,
    time::Duration,
};

use anyhow::{Result, ensure};
use nix::{
    fcntl::{FcntlArg, fcntl},
    libc,
    sys::resource::{Resource::RLIMIT_NOFILE, getrlimit, setrlimit},
    unistd::close,
};

/// For the log's files, and for the others that a daemon writes.
const RESERVED: usize = 32;
/// About so many are always open, such as pollers, locks and listeners.
const FIXED: usize = 24;
/// Beyond one for each host: for handshakes and operators.
const SPARE_LINKS: usize = 24;
const SESSIONS_MIN: usize = 16;
const SESSIONS_MAX: usize = 8192;
const EXPECTED: usize = 4096;
const SHORTAGE_PAUSE: Duration = Duration::from_millis(20);
const WAY_OUT: &str = "Raise the hard limit, with `LimitNOFILE` in its unit or `ulimit -Hn`";

/// The most connections of each kind.
#[derive(Debug, PartialEq)]
pub struct Shares {
    pub sessions: usize,
    pub links: usize,
}

impl Shares {
    /// In a cluster of so many hosts.
    pub fn among(hosts: usize) -> Self {
        Self::of(limit(), hosts)
    }

    fn of(limit: usize, hosts: usize) -> Self {
        let sockets = limit.saturating_sub(RESERVED + FIXED);
        let sessions = sockets.saturating_sub(hosts + SPARE_LINKS).min(limit / 2).min(SESSIONS_MAX);
        Self { sessions, links: sockets - sessions }
    }
}

fn limit() -> usize {
    getrlimit(RLIMIT_NOFILE).map_or(usize::MAX, |(soft, _)| soft.try_into().unwrap_or(usize::MAX))
}

/// Lifts the limit, and fails if that is too low for a link to each of so many hosts.
///
/// It also grows the kernel's table of open files. Once there are threads, each doubling of that table
/// stalls the caller for tens of milliseconds.
pub fn claim(hosts: usize, any: &File) -> Result<()> {
    let (_, hard) = getrlimit(RLIMIT_NOFILE)?;
    setrlimit(RLIMIT_NOFILE, hard, hard)?;
    let needed = RESERVED + FIXED + hosts + SPARE_LINKS + SESSIONS_MIN;
    ensure!(
        limit() >= needed,
        "the daemon may have {hard} open files, and needs {needed} in a cluster of {hosts} hosts. {WAY_OUT}"
    );
    Ok(close(fcntl(any, FcntlArg::F_DUPFD_CLOEXEC(limit().min(EXPECTED) as i32 - 1))?)?)
}

/// Fails if one more socket would take a number that is kept for the log. `any` is anything that is open.
pub fn check_room_for_socket(any: impl AsFd) -> io::Result<()> {
    let next = any.as_fd().try_clone_to_owned()?;
    match next.as_raw_fd() as usize + RESERVED < limit() {
        true => Ok(()),
        false => Err(io::Error::other(format!("the daemon is short of open files. {WAY_OUT}"))),
    }
}

/// Repeats a step for as long as the kernel lacks open files or memory, which says nothing of the disk.
/// Meanwhile the host is like one whose disk hangs. An fsync must never be repeated.
pub fn outwait_shortage<T>(mut step: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let mut has_warned = false;
    loop {
        let error = match step() {
            Err(error) if is_shortage(&error) => error,
            result => return result,
        };
        if !std::mem::replace(&mut has_warned, true) {
            tracing::warn!(%error, "the log waits for open files or memory");
        }
        thread::sleep(SHORTAGE_PAUSE);
    }
}

fn is_shortage(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM | libc::EAGAIN))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn local_connections_leave_a_link_for_every_host() {
        assert_eq!(Shares::of(1024, 6), Shares { sessions: 512, links: 456 });
        assert_eq!(Shares::of(1024, 900), Shares { sessions: 44, links: 924 });
        assert_eq!(Shares::of(65536, 1000).sessions, SESSIONS_MAX);
    }

    #[test]
    fn sockets_leave_the_reserve_alone() {
        let any = File::open("/").unwrap();
        let (soft, hard) = getrlimit(RLIMIT_NOFILE).unwrap();
        setrlimit(RLIMIT_NOFILE, 128, hard).unwrap();
        let socket = || check_room_for_socket(&any).and_then(|()| any.try_clone()).ok();
        let sockets = Vec::from_iter(std::iter::from_fn(socket));
        let files = Vec::from_iter(std::iter::from_fn(|| any.try_clone().ok()));
        setrlimit(RLIMIT_NOFILE, soft, hard).unwrap();
        assert!(!sockets.is_empty());
        assert_eq!(files.len(), RESERVED);
    }

    #[test]
    fn a_shortage_is_waited_out_and_a_bad_disk_is_not() {
        let mut errors = [libc::EMFILE, libc::ENFILE, libc::ENOMEM, libc::EIO].into_iter();
        let step = || errors.next().map(io::Error::from_raw_os_error).map_or(Ok(()), Err);
        assert_eq!(outwait_shortage(step).unwrap_err().raw_os_error(), Some(libc::EIO));
    }
}
