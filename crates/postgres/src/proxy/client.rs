//! Reads a client's messages, and buffers those that go back.

use std::sync::Arc;

use bytes::{Buf, BytesMut};
use pgwire::messages::{
    DecodeContext, Message, PgWireFrontendMessage as Frontend, ProtocolVersion,
    SslNegotiationMetaMessage,
    response::{ErrorResponse, NoticeResponse},
};
use rustls::ServerConfig;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_rustls::TlsAcceptor;

use super::commands::unsupported;
use crate::{
    report::Report,
    socket::{Stream, whole_message},
};

const MESSAGE_BYTES_MAX: usize = 64 << 20;
const BUFFER_BYTES: usize = 16 << 10;
const READ_AHEAD_BYTES: usize = 1 << 20;

pub struct Client {
    stream: Box<dyn Stream>,
    /// Until it has begun the TLS that it must use.
    owed_tls: Option<Arc<ServerConfig>>,
    context: DecodeContext,
    input: BytesMut,
    output: BytesMut,
}

fn gone() -> Report {
    Report::new("08006", "the client has gone")
}

impl Client {
    pub fn new(stream: Box<dyn Stream>, owed_tls: Option<Arc<ServerConfig>>) -> Self {
        let mut context = DecodeContext::new(ProtocolVersion::PROTOCOL3_0);
        context.authentication_in_progress = true;
        Self { stream, owed_tls, context, input: BytesMut::new(), output: BytesMut::new() }
    }

    /// Allows long messages.
    pub fn note_admitted(&mut self) {
        self.context.authentication_in_progress = false;
    }

    /// Any error ends the connection.
    pub async fn receive(&mut self) -> Result<Frontend, Report> {
        loop {
            if !self.context.authentication_in_progress {
                self.check_next()?;
            }
            match Frontend::decode(&mut self.input, &self.context)? {
                None => self.read().await?,
                Some(Frontend::SslNegotiation(SslNegotiationMetaMessage::None)) => {
                    self.context.awaiting_frontend_ssl = false;
                }
                Some(Frontend::SslNegotiation(SslNegotiationMetaMessage::PostgresSsl(_)))
                    if let Some(config) = self.owed_tls.take() =>
                {
                    Box::pin(self.begin_tls(config)).await?
                }
                Some(Frontend::SslNegotiation(_)) => {
                    self.send_bytes(b"N"[..].into());
                    self.flush().await?;
                }
                Some(message) => {
                    self.context.awaiting_frontend_startup = false;
                    return Ok(message);
                }
            }
        }
    }

    /// Whether the next message has arrived, and is a `Sync`.
    pub fn syncs_next(&self) -> bool {
        self.input.first() == Some(&b'S')
    }

    pub fn owes_tls(&self) -> bool {
        self.owed_tls.is_some()
    }

    async fn begin_tls(&mut self, config: Arc<ServerConfig>) -> Result<(), Report> {
        // Anybody on the way could have added that, and it would pass for the client's word.
        if !self.input.is_empty() {
            return Err(Report::new("08P01", "data came in the clear after the request for TLS"));
        }
        self.send_bytes(b"S"[..].into());
        self.flush().await?;
        let plain = std::mem::replace(&mut self.stream, Box::new(tokio::io::empty()));
        self.stream = Box::new(TlsAcceptor::from(config).accept(plain).await.map_err(|_| gone())?);
        Ok(())
    }

    /// The library would take a gigabyte, and would change a statement that is not UTF-8.
    fn check_next(&self) -> Result<(), Report> {
        if self.input.get(1..5).is_some_and(|mut it| it.get_u32() as usize > MESSAGE_BYTES_MAX) {
            return Err(Report::new(
                "54000",
                format!("a message is over {} MiB", MESSAGE_BYTES_MAX >> 20),
            ));
        }
        if self.input.first() == Some(&b'F') {
            return unsupported(
                "a driver's own calls for large objects. Use lo_get, lo_put and the like in SQL",
            );
        }
        if let Some(length) = whole_message(&self.input)
            && matches!(self.input[0], b'Q' | b'P')
            && self.input[5..length]
                .split(|&it| it == 0)
                .take(2)
                .any(|it| str::from_utf8(it).is_err())
        {
            return Err(Report::new("22021", "a statement is not valid UTF-8"));
        }
        Ok(())
    }

    /// Waits until the client hangs up, and keeps what it sends meanwhile.
    pub async fn hung_up(&mut self) {
        while self.input.len() < READ_AHEAD_BYTES {
            if self.read().await.is_err() {
                return;
            }
        }
        std::future::pending().await
    }

    async fn read(&mut self) -> Result<(), Report> {
        self.input.reserve(BUFFER_BYTES);
        match self.stream.read_buf(&mut self.input).await {
            Ok(1..) => Ok(()),
            _ => Err(gone()),
        }
    }

    pub fn send(&mut self, message: impl Message) {
        let start = self.output.len();
        if let Err(error) = message.encode(&mut self.output) {
            self.output.truncate(start);
            self.send_error(error.into());
        }
    }

    pub fn send_error(&mut self, mut report: Report) {
        self.send_notices(&mut report.notices);
        self.send(ErrorResponse::new(report.fields));
    }

    pub fn send_notices(&mut self, notices: &mut Vec<Report>) {
        notices.drain(..).for_each(|it| self.send(NoticeResponse::new(it.fields)));
    }

    pub fn send_bytes(&mut self, messages: BytesMut) {
        self.output.unsplit(messages);
    }

    pub fn should_flush(&self) -> bool {
        self.output.len() > BUFFER_BYTES
    }

    pub async fn flush(&mut self) -> Result<(), Report> {
        self.stream.write_all(&std::mem::take(&mut self.output)).await.map_err(|_| gone())?;
        self.stream.flush().await.map_err(|_| gone())
    }
}
