//! A Unix socket that wakes its process only when there is something to read.
//!
//! Tokio's own always watches for room to write as well, and the kernel announces room each time
//! the daemon reads. That is one needless wake-up for every write. So the runtime sees only the
//! reading end, as a pipe, and the writing end is watched only while it is full.

use std::{
    io::{self, ErrorKind, Write},
    os::unix::net::UnixStream,
    path::Path,
    pin::Pin,
    sync::{Arc, Weak},
    task::{Context, Poll, ready},
};

use bytes::{Buf, BytesMut};
use tokio::{io::AsyncWrite, net::unix::pipe};

const READ_BYTES_MIN: usize = 16 << 10;
const BUFFER_BYTES: usize = 128 << 10;

pub(super) struct Stream {
    reader: pipe::Receiver,
    writer: Arc<UnixStream>,
    while_full: Option<pipe::Sender>,
}

impl Stream {
    pub async fn connect(path: &Path) -> io::Result<Self> {
        let writer = tokio::net::UnixStream::connect(path).await?.into_std()?;
        let reader = pipe::Receiver::from_owned_fd_unchecked(writer.try_clone()?.into())?;
        Ok(Self { reader, writer: Arc::new(writer), while_full: None })
    }

    /// It never blocks, and does not keep the connection open.
    pub fn writer(&self) -> Weak<UnixStream> {
        Arc::downgrade(&self.writer)
    }

    /// Appends to `incoming`, and says how much. Zero is the end.
    pub fn poll_read(
        &mut self,
        context: &mut Context<'_>,
        incoming: &mut BytesMut,
    ) -> Poll<io::Result<usize>> {
        // An empty buffer goes back to its start, so that small frames touch only its first page.
        if incoming.is_empty() || incoming.capacity() - incoming.len() < READ_BYTES_MIN {
            incoming.reserve(BUFFER_BYTES);
        }
        let room = incoming.capacity() - incoming.len();
        loop {
            ready!(self.reader.poll_read_ready(context))?;
            // A read that leaves room has emptied the socket. Saying so saves the next one.
            let mut read = None;
            let tried =
                self.reader.try_io(|| match *read.insert(self.reader.try_read_buf(incoming)?) {
                    bytes if bytes < room => Err(ErrorKind::WouldBlock.into()),
                    _ => Ok(()),
                });
            match (read, tried) {
                (Some(bytes), _) => return Poll::Ready(Ok(bytes)),
                (None, Err(error)) if error.kind() != ErrorKind::WouldBlock => {
                    return Poll::Ready(Err(error));
                }
                (None, _) => {}
            }
        }
    }

    /// Ready once `outgoing` is empty.
    pub fn poll_write(
        &mut self,
        context: &mut Context<'_>,
        outgoing: &mut BytesMut,
    ) -> Poll<io::Result<()>> {
        while !outgoing.is_empty() {
            let written = match &mut self.while_full {
                Some(watched) => ready!(Pin::new(watched).poll_write(context, outgoing)),
                None => (&*self.writer).write(outgoing),
            };
            match written {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    let copy = self.writer.try_clone()?.into();
                    self.while_full = Some(pipe::Sender::from_owned_fd_unchecked(copy)?);
                }
                written => outgoing.advance(written?),
            }
        }
        self.while_full = None;
        Poll::Ready(Ok(()))
    }
}
