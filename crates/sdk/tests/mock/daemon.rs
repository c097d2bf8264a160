//! One connection of a daemon that the test plays.

use std::{path::PathBuf, time::Duration};

use amalgam_wire::{
    TxnId,
    frame::Framed,
    local::{Attach, Attached, Hello, Invoke, Notice, Request, Welcome},
};
use bytes::BytesMut;
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{UnixListener, UnixStream},
};

/// Takes the next request, which must be of this kind.
macro_rules! hears {
    ($daemon:expr, $kind:ident) => {
        match $daemon.next().await {
            amalgam_wire::local::Request::$kind(request) => request,
            other => panic!("expected {}, got {other:?}", stringify!($kind)),
        }
    };
}
pub(crate) use hears;

pub struct Daemon {
    stream: UnixStream,
    incoming: BytesMut,
    listener: UnixListener,
    _directory: TempDir,
}

pub fn id(sequence: u64) -> TxnId {
    TxnId { birth: 0, term: 1, sequence }
}

impl Daemon {
    /// Runs `client` with the socket's path, and welcomes it.
    pub async fn start<F>(client: impl FnOnce(PathBuf) -> F) -> Self
    where
        F: Future<Output: Send> + Send + 'static,
    {
        Self::start_with(Welcome::default(), client).await
    }

    pub async fn start_with<F>(welcome: Welcome, client: impl FnOnce(PathBuf) -> F) -> Self
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("socket");
        let listener = UnixListener::bind(&path).unwrap();
        tokio::spawn(client(path));
        let (stream, _) = listener.accept().await.unwrap();
        let mut daemon =
            Self { stream, incoming: BytesMut::new(), listener, _directory: directory };
        hears!(daemon, Hello);
        daemon.tell(welcome).await;
        daemon
    }

    /// Closes the connection, and welcomes the next.
    pub async fn restart(&mut self) -> Hello {
        // The client may have closed it already.
        _ = self.stream.shutdown().await;
        (self.stream, self.incoming) = (self.listener.accept().await.unwrap().0, BytesMut::new());
        let hello = hears!(self, Hello);
        self.tell(Welcome::default()).await;
        hello
    }

    /// Ends its half of the connection, and gives all bytes that the client sends until it ends the other.
    pub async fn hang_up(mut self) -> BytesMut {
        self.stream.shutdown().await.unwrap();
        while self.stream.read_buf(&mut self.incoming).await.unwrap() > 0 {}
        self.incoming
    }

    /// Lets a server attach, with an empty log.
    pub async fn attach(&mut self) -> Attach {
        let attach = hears!(self, Attach);
        self.tell(Attached { tag: attach.tag, ..Attached::default() }).await;
        hears!(self, Ready);
        attach
    }

    pub async fn invoke(&mut self, call: u64, txn: TxnId, payload: &'static str) {
        self.tell(Invoke { call, txn, payload: payload.into(), ..Invoke::default() }).await;
    }

    pub async fn tell(&mut self, notice: impl Into<Notice>) {
        let mut frame = BytesMut::new();
        notice.into().write(&mut frame).unwrap();
        self.stream.write_all(&frame).await.unwrap();
    }

    /// The next request, other than a record or a report of waits.
    pub async fn next(&mut self) -> Request {
        loop {
            match Request::read(&mut self.incoming).unwrap() {
                Some(Request::Write(_) | Request::Deadlock(_)) => {}
                Some(request) => return request,
                None => {
                    let read = self.stream.read_buf(&mut self.incoming);
                    let read = tokio::time::timeout(Duration::from_secs(30), read).await;
                    assert_ne!(read.expect("no request came").unwrap(), 0, "the client hung up");
                }
            }
        }
    }
}
