//! Sockets that never block: at most one read and one write in a turn.

use std::{
    io::{self, ErrorKind, Read, Write},
    os::fd::{AsFd, AsRawFd},
    sync::Arc,
    time::Duration,
};

use amalgam_core::Time;
use bytes::{Buf, BytesMut};
use mio::{Interest, event::Event};
use nix::{
    errno::Errno,
    sys::socket::{MsgFlags, recv},
};
use socket2::{SockAddr, Socket, Type};

use crate::{
    open_files::check_room_for_socket,
    poller::{Poller, Source},
};

/// Keeps a crowd of newcomers from holding up a turn.
const ACCEPTS_PER_TURN: usize = 16;
const ACCEPT_PAUSE: Duration = Duration::from_millis(2);

pub struct Listener {
    pub socket: Socket,
    source: Source,
    /// When it tries to accept again, after it had to stop.
    pub resumes_at: Option<Time>,
}

impl Listener {
    pub fn bind(address: &SockAddr, source: Source, poller: &Poller) -> io::Result<Self> {
        Self::on(Self::socket_for(address)?, address, source, poller)
    }

    pub fn socket_for(address: &SockAddr) -> io::Result<Socket> {
        Socket::new(address.domain(), Type::STREAM.nonblocking(), None)
    }

    /// With a socket whose options have been set.
    pub fn on(
        socket: Socket,
        address: &SockAddr,
        source: Source,
        poller: &Poller,
    ) -> io::Result<Self> {
        socket.set_reuse_address(true)?;
        if address.is_ipv6() {
            // `[::]` means every address, whatever the machine's `net.ipv6.bindv6only` says.
            socket.set_only_v6(false)?;
        }
        socket.bind(address)?;
        socket.listen(4096)?;
        poller.watch(socket.as_fd(), source)?;
        Ok(Self { socket, source, resumes_at: None })
    }

    pub fn accept(&mut self, now: Time, poller: &Poller) -> io::Result<Vec<Socket>> {
        let mut accepted = Vec::new();
        while accepted.len() < ACCEPTS_PER_TURN {
            let flags = nix::libc::SOCK_NONBLOCK | nix::libc::SOCK_CLOEXEC;
            match check_room_for_socket(&self.socket).and_then(|()| self.socket.accept4(flags)) {
                Ok((socket, _)) => accepted.push(socket),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(accepted),
                Err(error) => {
                    // Such as too many open files. The poller would not report those who wait again.
                    self.pause(now);
                    tracing::warn!(%error, "cannot accept a connection");
                    return Ok(accepted);
                }
            }
        }
        self.watch_again(poller)?;
        Ok(accepted)
    }

    pub fn pause(&mut self, now: Time) {
        self.resumes_at.get_or_insert(now + ACCEPT_PAUSE);
    }

    pub fn resume_if_due(&mut self, now: Time, poller: &Poller) {
        if self.resumes_at.take_if(|at| *at <= now).is_some() && self.watch_again(poller).is_err() {
            self.pause(now);
        }
    }

    /// Has it reported once more, if somebody waits to be accepted.
    fn watch_again(&self, poller: &Poller) -> io::Result<()> {
        poller.rewatch(self.socket.as_fd(), self.source, Interest::READABLE)
    }
}

pub struct Stream {
    pub socket: Arc<Socket>,
    /// What the next [`Self::flush`] writes. Its owner bounds it.
    pub unsent: BytesMut,
    sent: Taken,
    source: Source,
    /// Room to write is of interest only while there is none, or every read at the other end would
    /// wake this one.
    interest: Interest,
}

impl Stream {
    pub fn new(socket: Socket, source: Source, poller: &Poller) -> io::Result<Self> {
        poller.watch(socket.as_fd(), source)?;
        let interest = Interest::READABLE;
        Ok(Self {
            socket: Arc::new(socket),
            unsent: BytesMut::new(),
            sent: Taken::default(),
            source,
            interest,
        })
    }

    /// What has arrived, as far as it fits in `scratch`. The end of the stream is an error.
    pub fn read<'a>(
        &self,
        event: &Event,
        scratch: &'a mut [u8],
        poller: &Poller,
    ) -> io::Result<&'a [u8]> {
        self.read_up_to(scratch.len(), event, scratch, poller)
    }

    /// The same, but no more than the `len` bytes that were seen to have arrived. Any later ones are reported anew.
    pub fn read_up_to<'a>(
        &self,
        len: usize,
        event: &Event,
        scratch: &'a mut [u8],
        poller: &Poller,
    ) -> io::Result<&'a [u8]> {
        let len = match (&*self.socket).read(&mut scratch[..len]) {
            Ok(0) => {
                return Err(io::Error::new(ErrorKind::UnexpectedEof, "closed by the other end"));
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(&[]),
            result => result?,
        };
        if len == scratch.len() || event.is_read_closed() {
            self.watch_again(poller)?;
        }
        Ok(&scratch[..len])
    }

    /// The first of what has arrived, which stays in the socket.
    pub fn peek<'a>(&self, scratch: &'a mut [u8]) -> io::Result<&'a [u8]> {
        match recv(self.socket.as_raw_fd(), scratch, MsgFlags::MSG_PEEK) {
            Err(Errno::EAGAIN) => Ok(&[]),
            len => Ok(&scratch[..len?]),
        }
    }

    /// Has it reported once more, if something is left to read.
    pub fn watch_again(&self, poller: &Poller) -> io::Result<()> {
        poller.rewatch(self.socket.as_fd(), self.source, self.interest)
    }

    pub fn flush(&mut self, poller: &Poller) -> io::Result<()> {
        if self.unsent.is_empty() {
            return Ok(());
        }
        match (&*self.socket).write(&self.unsent) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            result => {
                let bytes = result?;
                self.unsent.advance(bytes);
                self.sent.note(bytes, &mut self.unsent);
            }
        }
        let interest = match self.unsent.is_empty() {
            true => Interest::READABLE,
            false => Interest::READABLE | Interest::WRITABLE,
        };
        if interest != self.interest {
            self.interest = interest;
            poller.rewatch(self.socket.as_fd(), self.source, interest)?;
        }
        Ok(())
    }
}

/// An idle socket keeps a buffer up to this size, so that the usual message needs no new one.
const KEPT_BYTES_MAX: usize = 2 << 10;

/// An idle socket holds only a small buffer, however large its last message was.
pub fn release_if_empty(buffer: &mut BytesMut) {
    if buffer.is_empty() && buffer.try_reclaim(KEPT_BYTES_MAX + 1) {
        *buffer = BytesMut::new();
    }
}

/// The bytes that have been taken from the front of a buffer. It keeps their memory, although its length and
/// its capacity no longer show that.
#[derive(Default)]
pub struct Taken(usize);

impl Taken {
    /// Frees them once they outweigh the rest. So a large buffer keeps at most twice its length, and no byte is copied often.
    pub fn note(&mut self, bytes: usize, buffer: &mut BytesMut) {
        self.0 += bytes;
        if buffer.is_empty() {
            self.0 = 0;
            release_if_empty(buffer);
        } else if self.0 > buffer.len().max(KEPT_BYTES_MAX) {
            (self.0, *buffer) = (0, BytesMut::from(&buffer[..]));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listener_on_every_address_takes_both_families_whatever_the_machines_default() {
        let address = "[::]:0".parse::<std::net::SocketAddr>().unwrap().into();
        let Ok(socket) = Listener::socket_for(&address) else {
            return eprintln!("skipped: this machine has no IPv6");
        };
        socket.set_only_v6(true).unwrap();
        let listener =
            Listener::on(socket, &address, Source::LinkListener, &Poller::new().unwrap());
        assert!(!listener.unwrap().socket.only_v6().unwrap());
    }

    #[test]
    fn a_connection_that_could_not_be_accepted_is_reported_again() {
        use nix::sys::resource::{Resource::RLIMIT_NOFILE, getrlimit, setrlimit};
        let (mut poller, mut events) = (Poller::new().unwrap(), mio::Events::with_capacity(1));
        let address = "127.0.0.1:0".parse::<std::net::SocketAddr>().unwrap().into();
        let mut listener = Listener::bind(&address, Source::LinkListener, &poller).unwrap();
        let address = listener.socket.local_addr().unwrap().as_socket().unwrap();
        let _waiting = std::net::TcpStream::connect(address).unwrap();
        poller.wait(&mut events, None).unwrap();

        let (soft, hard) = getrlimit(RLIMIT_NOFILE).unwrap();
        setrlimit(RLIMIT_NOFILE, 0, hard).unwrap();
        assert!(listener.accept(Time(0), &poller).unwrap().is_empty());
        setrlimit(RLIMIT_NOFILE, soft, hard).unwrap();
        listener.resume_if_due(listener.resumes_at.unwrap(), &poller);
        poller.wait(&mut events, Some(Duration::ZERO)).unwrap();
        assert!(!events.is_empty());
    }

    #[test]
    fn an_empty_buffer_is_kept_only_if_it_is_small() {
        for (len, is_kept) in [(KEPT_BYTES_MAX, true), (KEPT_BYTES_MAX + 1, false)] {
            let mut buffer = BytesMut::zeroed(len);
            buffer.advance(len);
            Taken::default().note(len, &mut buffer);
            assert_eq!(buffer.try_reclaim(len), is_kept);
        }
    }

    #[test]
    fn one_byte_that_is_left_does_not_keep_a_large_buffer() {
        for piece in [8 << 20, 1 << 10] {
            let (mut buffer, mut taken) = (BytesMut::zeroed((8 << 20) + 1), Taken::default());
            while buffer.len() > 1 {
                buffer.advance(piece);
                taken.note(piece, &mut buffer);
            }
            assert!(!buffer.try_reclaim(4 << 10));
        }
    }
}
