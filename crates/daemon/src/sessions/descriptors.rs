//! Keeps the file descriptors that a process may pass over its connection off the event loop.
//!
//! Whoever drops the last reference to a file waits for it to close, and a socket with `SO_LINGER`
//! takes as long as its maker likes. Since Linux 6.16 the kernel can refuse to pass any. On an older
//! one, a descriptor is dropped by whoever reads the bytes that it came with, or closes the connection
//! or the listener in which it waits. Before 6.9, closing *any* Unix socket may drop those that others
//! have abandoned. So there the loop looks before it reads, and leaves every close to other threads.

use std::{
    io::{self, ErrorKind, IoSliceMut},
    net::Shutdown,
    os::fd::{AsFd, AsRawFd},
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
        mpsc::{self, Receiver, Sender},
    },
    thread,
    time::Duration,
};

use nix::{
    errno::Errno,
    libc,
    sys::{
        signal::{
            SaFlags, SigAction, SigEvent, SigHandler, SigSet, SigevNotify, Signal, sigaction,
        },
        socket::{MsgFlags, recvmsg, setsockopt},
        timer::{Expiration, Timer, TimerSetTimeFlags},
    },
    time::ClockId,
    unistd::gettid,
};
use socket2::Socket;

use crate::poller::{Poller, Unwatcher};

/// A few, since the close of a large file that has been deleted cannot be interrupted.
const CLOSERS: usize = 8;
/// With so many connections yet to be closed, no more are accepted, and the log keeps its share of open files.
const UNCLOSED_MAX: usize = 128;
const LINGER_MAX: Duration = Duration::from_millis(1);
/// Nothing else uses it, and a stray one is harmless.
const INTERRUPT: Signal = Signal::SIGURG;

pub enum Descriptors {
    RefusedByKernel,
    Possible { closers: Sender<Arc<Socket>>, unclosed: Arc<AtomicUsize>, poller: Unwatcher },
}

impl Descriptors {
    /// Must come before the socket listens, since connections inherit its options.
    pub fn keep_off(listener: &Socket, poller: &Poller) -> io::Result<Self> {
        if setsockopt(listener, kernel::PassRights, &false).is_ok() {
            return Ok(Self::RefusedByKernel);
        }
        extern "C" fn ignore(_: libc::c_int) {}
        let action =
            SigAction::new(SigHandler::Handler(ignore), SaFlags::SA_RESTART, SigSet::empty());
        // SAFETY: the handler does nothing.
        #[allow(unsafe_code)]
        unsafe { sigaction(INTERRUPT, &action) }?;
        let (closers, sockets) = mpsc::channel();
        let (sockets, unclosed) = (Arc::new(Mutex::new(sockets)), Arc::new(AtomicUsize::new(0)));
        for _ in 0..CLOSERS {
            let (sockets, unclosed) = (sockets.clone(), unclosed.clone());
            thread::Builder::new().name("closer".into()).spawn(move || run(&sockets, &unclosed))?;
        }
        Ok(Self::Possible { closers, unclosed, poller: poller.unwatcher()? })
    }

    /// Prepares a new connection. A read would otherwise drop an urgent byte, and what came with it, unseen.
    pub fn adopt(&self, socket: &Socket) -> io::Result<()> {
        match self {
            Self::RefusedByKernel => Ok(()),
            Self::Possible { .. } => socket.set_out_of_band_inline(true),
        }
    }

    /// How many bytes can be read without meeting a descriptor. It is an error if one is among those that wait.
    pub fn safe_to_read(&self, socket: &Socket, scratch: &mut [u8]) -> io::Result<usize> {
        if let Self::RefusedByKernel = self {
            return Ok(scratch.len());
        }
        let buffers = &mut [IoSliceMut::new(scratch)];
        match recvmsg::<()>(socket.as_raw_fd(), buffers, None, MsgFlags::MSG_PEEK) {
            Ok(seen) if seen.flags.contains(MsgFlags::MSG_CTRUNC) => {
                Err(io::Error::new(ErrorKind::InvalidData, "it passed a file descriptor"))
            }
            Ok(seen) if seen.bytes == 0 => Err(ErrorKind::UnexpectedEof.into()),
            Ok(seen) => Ok(seen.bytes),
            Err(Errno::EAGAIN) => Ok(0),
            Err(errno) => Err(errno.into()),
        }
    }

    /// Takes the last reference to a connection. The other end hears of it at once.
    pub fn close(&self, socket: Arc<Socket>) {
        if let Self::Possible { closers, unclosed, poller } = self {
            // `epoll_wait` holds each ready socket for a moment, and could be the last to let go.
            poller.unwatch(socket.as_fd());
            let _ = socket.shutdown(Shutdown::Both);
            unclosed.fetch_add(1, Relaxed);
            closers.send(socket).expect("the closers outlive their sender");
        }
    }

    /// Keeps a listener open until the process exits, when the kernel lets nothing linger.
    pub fn leave_to_exit(&self, listener: &Socket) {
        if let Self::Possible { .. } = self {
            let _ = listener.shutdown(Shutdown::Both);
            std::mem::forget(listener.try_clone());
        }
    }

    pub fn are_closers_behind(&self) -> bool {
        matches!(self, Self::Possible { unclosed, .. } if unclosed.load(Relaxed) >= UNCLOSED_MAX)
    }
}

/// A signal ends every linger of one close, so nobody can tie a closer up with those.
fn run(sockets: &Mutex<Receiver<Arc<Socket>>>, unclosed: &AtomicUsize) {
    let _ = SigSet::from(INTERRUPT).thread_unblock();
    let next = || sockets.lock().ok()?.recv().ok();
    while let Some(socket) = next() {
        let alarm = interrupt_often().inspect_err(|error| tracing::warn!(%error, "no timer"));
        drop(socket);
        drop(alarm);
        unclosed.fetch_sub(1, Relaxed);
    }
}

/// Interrupts this thread until the timer is dropped.
fn interrupt_often() -> nix::Result<Timer> {
    let thread_id = gettid().as_raw();
    let event = SigevNotify::SigevThreadId { signal: INTERRUPT, thread_id, si_value: 0 };
    let mut timer = Timer::new(ClockId::CLOCK_MONOTONIC, SigEvent::new(event))?;
    timer.set(Expiration::Interval(LINGER_MAX.into()), TimerSetTimeFlags::empty())?;
    Ok(timer)
}

mod kernel {
    use nix::{libc, setsockopt_impl, sockopt_impl};

    const SO_PASSRIGHTS: libc::c_int = 83;

    sockopt_impl!(
        /// Whether the other end may send descriptors.
        PassRights, SetOnly, libc::SOL_SOCKET, SO_PASSRIGHTS, bool
    );
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use super::*;
    use crate::poller::Source;

    #[test]
    fn the_event_loop_never_touches_a_socket_that_waits_for_a_closer() {
        let (mut poller, (closers, _waiting)) = (Poller::new().unwrap(), mpsc::channel());
        let (unclosed, unwatcher) = (Arc::default(), poller.unwatcher().unwrap());
        let (socket, _other_end) = UnixStream::pair().unwrap();
        poller.watch(socket.as_fd(), Source::Session(1)).unwrap();

        Descriptors::Possible { closers, unclosed, poller: unwatcher }
            .close(Arc::new(socket.into()));
        let mut events = mio::Events::with_capacity(1);
        poller.wait(&mut events, Some(Duration::ZERO)).unwrap();
        assert!(events.is_empty());
    }
}
