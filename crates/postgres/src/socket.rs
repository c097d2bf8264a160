//! A socket to PostgreSQL that `tokio-postgres` shares with *raw* requests.
//!
//! That library asks for all rows in binary, drops command tags, and ends each statement with a `Sync`. A raw
//! request is any run of protocol messages with one `Sync` at its end. PostgreSQL answers requests in order, and
//! ends each answer with one `ReadyForQuery`, so counting those tells whose answer is arriving.

use std::{
    collections::VecDeque,
    io,
    pin::{Pin, pin},
    sync::{Arc, Mutex, Weak},
    task::{Context, Poll, Waker, ready},
};

use bytes::{Buf, BytesMut};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf},
    sync::oneshot,
};

use crate::{connection::Trouble, lock, raw::Answer};

const READ_BYTES: usize = 8192;

pub trait Stream: AsyncRead + AsyncWrite + Send + Sync + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Stream for T {}

/// The end that the library reads and writes. Its task moves the raw requests too.
pub struct Socket {
    stream: Box<dyn Stream>,
    queue: Arc<Mutex<Queue>>,
    received: BytesMut,
    for_library: BytesMut,
    /// How many requests have been answered in full.
    answered: u64,
    last_error: LastError,
}

/// PostgreSQL's last message, if that was an error. It says why the connection has closed, whoever was given it.
#[derive(Clone, Default)]
pub struct LastError(Arc<Mutex<Option<BytesMut>>>);

impl LastError {
    pub fn take(&self) -> Option<Trouble> {
        let mut answer = Answer::default();
        answer.add(lock(&self.0).take()?);
        answer.into_result().err()
    }
}

/// The end for raw requests.
pub struct RawSender(Weak<Mutex<Queue>>);

#[derive(Default)]
struct Queue {
    unsent: BytesMut,
    /// How many requests of both kinds have been queued. The login is the first.
    requests: u64,
    raw: VecDeque<Awaited>,
    task: Option<Waker>,
}

struct Awaited {
    number: u64,
    answer: Answer,
    asker: oneshot::Sender<Answer>,
}

/// The length of the first message, if all of it is there.
pub fn whole_message(bytes: &[u8]) -> Option<usize> {
    let length = 1 + bytes.get(1..5)?.get_u32().max(4) as usize;
    (length <= bytes.len()).then_some(length)
}

impl RawSender {
    /// Queues the request at the first poll. It passes those of the library that its task has not taken yet.
    pub async fn ask(&self, request: &[u8]) -> Result<Answer, Trouble> {
        let (asker, answer) = oneshot::channel();
        if let Some(queue) = self.0.upgrade() {
            let queue = &mut *lock(&queue);
            queue.unsent.extend_from_slice(request);
            queue.raw.push_back(Awaited {
                number: queue.requests,
                answer: Answer::default(),
                asker,
            });
            queue.requests += 1;
            queue.task.take().into_iter().for_each(Waker::wake);
        } else {
            drop(asker);
        }
        answer.await.map_err(|_| Trouble::Away("its connection closed"))?.into_result()
    }
}

impl Socket {
    pub fn new(stream: Box<dyn Stream>) -> (Self, RawSender, LastError) {
        let (queue, received, for_library, last_error): (_, _, _, LastError) = Default::default();
        let sender = RawSender(Arc::downgrade(&queue));
        (
            Self {
                stream,
                queue,
                received,
                for_library,
                answered: 0,
                last_error: last_error.clone(),
            },
            sender,
            last_error,
        )
    }

    /// Gives each whole message that has arrived to whoever asked.
    fn route(&mut self) {
        let raw = &mut lock(&self.queue).raw;
        while let Some(length) = whole_message(&self.received) {
            let message = self.received.split_to(length);
            let is_last = message[0] == b'Z';
            if is_last || message[0] == b'E' {
                *lock(&self.last_error.0) = (!is_last).then(|| message.clone());
            }
            match raw.front_mut().filter(|it| it.number == self.answered) {
                None => self.for_library.unsplit(message),
                Some(awaited) if !is_last => awaited.answer.add(message),
                Some(_) => raw.pop_front().into_iter().for_each(|it| _ = it.asker.send(it.answer)),
            }
            self.answered += u64::from(is_last);
        }
    }
}

impl Drop for Socket {
    /// A fatal error has no `ReadyForQuery` after it.
    fn drop(&mut self) {
        if let Some(cut) = lock(&self.queue).raw.pop_front().filter(|it| it.answer.has_failed()) {
            _ = cut.asker.send(cut.answer);
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        lock(&this.queue).task = Some(context.waker().clone());
        while this.for_library.is_empty() {
            this.received.reserve(READ_BYTES);
            if ready!(pin!(this.stream.read_buf(&mut this.received)).poll(context))? == 0 {
                break;
            }
            this.route();
        }
        let length = this.for_library.len().min(buffer.remaining());
        buffer.put_slice(&this.for_library.split_to(length));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    /// Takes all of it, so the library never writes part of a message.
    fn poll_write(
        self: Pin<&mut Self>,
        _: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let (queue, mut rest) = (&mut *lock(&self.queue), bytes);
        queue.unsent.extend_from_slice(bytes);
        if queue.requests == 0 {
            (queue.requests, rest) = (1, &[]);
        }
        while let Some(length) = whole_message(rest) {
            queue.requests += u64::from(matches!(rest[0], b'Q' | b'S'));
            rest = &rest[length..];
        }
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self { stream, queue, .. } = self.get_mut();
        let queue = &mut *lock(queue);
        queue.task = Some(context.waker().clone());
        while !queue.unsent.is_empty() {
            match ready!(Pin::new(&mut *stream).poll_write(context, &queue.unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => queue.unsent.advance(written),
            }
        }
        Pin::new(stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.as_mut().poll_flush(context))?;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
