//! Tells the event loop which sockets are ready.
//!
//! A socket is reported once for each change. Whoever leaves work in one, to be fair to the others,
//! asks for it to be reported again.

use std::{
    io,
    os::fd::{AsRawFd, BorrowedFd},
    time::Duration,
};

use amalgam_core::{Input, Time};
use mio::{Events, Interest, Poll, Registry, Token, Waker, unix::SourceFd};

/// What is ready. Numbers are never reused, so a late event finds nothing.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Source {
    /// The alarm or the disk.
    Wake,
    SessionListener,
    LinkListener,
    Signal,
    Session(u64),
    Connection(u64),
}

impl From<Source> for Token {
    fn from(source: Source) -> Token {
        Token(match source {
            Source::Wake => 0,
            Source::SessionListener => 1,
            Source::LinkListener => 2,
            Source::Signal => 5,
            Source::Session(number) => (number << 3 | 3) as usize,
            Source::Connection(number) => (number << 3 | 4) as usize,
        })
    }
}

impl From<Token> for Source {
    fn from(Token(token): Token) -> Source {
        match token & 7 {
            1 => Source::SessionListener,
            2 => Source::LinkListener,
            3 => Source::Session(token as u64 >> 3),
            4 => Source::Connection(token as u64 >> 3),
            5 => Source::Signal,
            _ => Source::Wake,
        }
    }
}

pub struct Poller(Poll);

impl Poller {
    pub fn new() -> io::Result<Self> {
        Poll::new().map(Self)
    }

    /// Lets another thread end a wait.
    pub fn waker(&self) -> io::Result<Waker> {
        Waker::new(self.0.registry(), Source::Wake.into())
    }

    pub fn unwatcher(&self) -> io::Result<Unwatcher> {
        self.0.registry().try_clone().map(Unwatcher)
    }

    /// Reports `source` when there is something to read, until the file is closed.
    pub fn watch(&self, file: BorrowedFd, source: Source) -> io::Result<()> {
        let file = &mut SourceFd(&file.as_raw_fd());
        self.0.registry().register(file, source.into(), Interest::READABLE)
    }

    /// Reports `source` again if it is still ready, and from now on for these reasons.
    pub fn rewatch(&self, file: BorrowedFd, source: Source, interest: Interest) -> io::Result<()> {
        self.0.registry().reregister(&mut SourceFd(&file.as_raw_fd()), source.into(), interest)
    }

    pub fn wait(&mut self, events: &mut Events, limit: Option<Duration>) -> io::Result<()> {
        loop {
            // After SIGCONT, hear what arrived meanwhile before any timer blames a peer.
            match self.0.poll(events, limit) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                result => return result,
            }
        }
    }
}

/// Takes files away from a [`Poller`].
pub struct Unwatcher(Registry);

impl Unwatcher {
    /// Does nothing if the file is not watched.
    pub fn unwatch(&self, file: BorrowedFd) {
        let _ = self.0.deregister(&mut SourceFd(&file.as_raw_fd()));
    }
}

/// What the event loop lends to whoever serves a socket.
pub struct Turn {
    pub now: Time,
    pub poller: Poller,
    /// For reading. Its size is the most that one socket delivers in one turn.
    pub scratch: Box<[u8]>,
    /// What has happened and the core has yet to hear.
    pub inputs: Vec<Input>,
}

impl Turn {
    pub fn new() -> io::Result<Self> {
        let scratch = vec![0; 256 << 10].into_boxed_slice();
        Ok(Self { now: Time(0), poller: Poller::new()?, scratch, inputs: Vec::new() })
    }
}
