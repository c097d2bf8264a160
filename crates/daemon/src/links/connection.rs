//! One TLS connection between two hosts.

use std::{
    io::{self, BufRead, ErrorKind, Write},
    net::IpAddr,
    time::Duration,
};

use amalgam_core::Time;
use amalgam_wire::{HostId, frame::Framed};
use bytes::{Buf, BufMut, BytesMut};
use mio::event::Event;
use nix::sys::socket::getsockopt;
use socket2::Socket;

use super::{
    UNSENT_BYTES_MAX,
    acks::Unanswered,
    tls::{Identity, explain},
    versions::Versions,
};
use crate::{
    poller::{Poller, Source, Turn},
    stream::{Stream, release_if_empty},
};

/// How far a connection has come.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Stage {
    /// With the host that was dialled, or with anybody.
    Handshaking(Option<HostId>),
    AwaitingGreeting(HostId),
    /// It lost against another that was made at the same time, and waits to be closed.
    Spare(HostId),
    Linked(HostId),
    /// It takes orders.
    Operator,
    /// It has been told why, and is not listened to.
    ShutOut,
}

impl Stage {
    pub fn peer(self) -> Option<HostId> {
        match self {
            Self::Handshaking(peer) => peer,
            Self::AwaitingGreeting(peer) | Self::Spare(peer) | Self::Linked(peer) => Some(peer),
            Self::Operator | Self::ShutOut => None,
        }
    }
}

/// The first bytes each way: these five numbers, little-endian. Frames follow. No version may change this.
#[derive(Clone, Copy, Debug)]
pub struct Greeting {
    /// Drawn at random when the sender's daemon started.
    pub run: u64,
    /// How often the sender has lost the receiver in this run.
    pub losses: u64,
    pub versions: Versions,
}

impl Greeting {
    const BYTES: usize = 28;
}

pub struct Connection {
    pub stream: Stream,
    pub tls: rustls::Connection,
    pub stage: Stage,
    /// Known after the handshake.
    pub identity: Option<Identity>,
    /// Where it came from, if it was accepted.
    pub source: Option<IpAddr>,
    pub opened_at: Time,
    received: BytesMut,
    unanswered: Unanswered,
}

impl Connection {
    pub fn new(
        socket: Socket,
        mut tls: rustls::Connection,
        dialled: Option<HostId>,
        source: Source,
        silence_max: Duration,
        turn: &Turn,
    ) -> io::Result<Self> {
        socket.set_tcp_nodelay(true)?;
        socket.set_tcp_user_timeout(Some(silence_max))?;
        // `flush` bounds what is unsent.
        tls.set_buffer_limit(None);
        let address = dialled.is_none().then(|| socket.peer_addr().ok()?.as_socket()).flatten();
        let stream = Stream::new(socket, source, &turn.poller)?;
        let (stage, source) = (Stage::Handshaking(dialled), address.map(|it| it.ip()));
        let (opened_at, received, unanswered) = (turn.now, BytesMut::new(), Unanswered::default());
        Ok(Self { stream, tls, stage, identity: None, source, opened_at, received, unanswered })
    }

    pub fn is_connected(&self) -> bool {
        self.stream.socket.peer_addr().is_ok()
    }

    pub fn is_in_use(&self) -> bool {
        matches!(self.stage, Stage::Linked(_) | Stage::Operator)
    }

    /// Whether TCP has had to send something again three times, and still has no acknowledgement. That
    /// takes over a second, so a packet that is merely late costs no link. The kernel of a peer that is
    /// slow or paused acknowledges at once.
    pub fn is_stuck(&self) -> bool {
        self.retransmissions() > 2
    }

    /// How often TCP has sent again what still has no acknowledgement.
    pub fn retransmissions(&self) -> u8 {
        let info = getsockopt(&self.stream.socket, kernel::TcpInfo);
        info.map_or(0, |[_state, _congestion, retransmits]| retransmits)
    }

    /// Has the next acknowledgement wait for an answer to ride on. A failure costs only a packet.
    pub fn delay_acks(&self) {
        let _ = self.stream.socket.set_tcp_quickack(false);
    }

    /// Nothing has come for a while.
    pub fn note_silent(&mut self, scratch: &mut [u8]) -> io::Result<()> {
        self.unanswered.note_silent(&self.stream, scratch)
    }

    /// Reads and decrypts.
    pub fn read(&mut self, event: &Event, scratch: &mut [u8], poller: &Poller) -> io::Result<()> {
        let Self { stream, tls, received, unanswered, .. } = self;
        let mut take = |sealed: &[u8]| decrypt(tls, sealed, received);
        match self.stage {
            Stage::Linked(_) => unanswered.read(stream, event, scratch, poller, take),
            _ => take(stream.read(event, scratch, poller)?).map(drop),
        }
    }

    pub fn take_greeting(&mut self) -> Option<Greeting> {
        let bytes = &mut self.received;
        (bytes.len() >= Greeting::BYTES).then(|| {
            let [run, losses] = [(); 2].map(|()| bytes.get_u64_le());
            let [lowest, highest, active] = [(); 3].map(|()| bytes.get_u32_le());
            Greeting { run, losses, versions: Versions { lowest, highest, active } }
        })
    }

    pub fn take_frame<T: Framed>(&mut self) -> io::Result<Option<T>> {
        let message = T::read(&mut self.received).map_err(invalid)?;
        release_if_empty(&mut self.received);
        Ok(message)
    }

    pub fn drop_unread(&mut self) {
        self.received = BytesMut::new();
    }

    pub fn has_unread(&self) -> bool {
        !self.received.is_empty()
    }

    pub fn greet(&mut self, greeting: Greeting) -> io::Result<()> {
        let Greeting { run, losses, versions: Versions { lowest, highest, active } } = greeting;
        self.encrypt(
            &[
                [run, losses].map(u64::to_le_bytes).as_flattened(),
                [lowest, highest, active].map(u32::to_le_bytes).as_flattened(),
            ]
            .concat(),
        )
    }

    pub fn encrypt(&mut self, plain: &[u8]) -> io::Result<()> {
        self.tls.writer().write_all(plain)
    }

    /// Writes all that is encrypted, and says whether there was anything.
    pub fn flush(&mut self, poller: &Poller) -> io::Result<bool> {
        while self.tls.wants_write() {
            self.tls.write_tls(&mut (&mut self.stream.unsent).writer())?;
        }
        let any = !self.stream.unsent.is_empty();
        self.stream.flush(poller)?;
        if any {
            self.unanswered.note_answered();
        }
        if self.stream.unsent.len() > UNSENT_BYTES_MAX {
            return Err(io::Error::other("the other end is too far behind with reading"));
        }
        Ok(any)
    }
}

/// Gives the number of records. Each small write of the other end is one, and one segment.
fn decrypt(
    tls: &mut rustls::Connection,
    mut sealed: &[u8],
    plain: &mut BytesMut,
) -> io::Result<usize> {
    let mut records = 0;
    while !sealed.is_empty() {
        if tls.read_tls(&mut sealed)? == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let mut unread = tls.process_new_packets().map_err(explain)?.plaintext_bytes_to_read();
        while unread > 0 {
            let mut reader = tls.reader();
            let record = reader.fill_buf()?;
            let len = record.len();
            plain.extend_from_slice(record);
            reader.consume(len);
            (unread, records) = (unread - len, records + 1);
        }
    }
    Ok(records)
}

mod kernel {
    use nix::{getsockopt_impl, libc, sockopt_impl};

    sockopt_impl!(
        /// The first fields of `struct tcp_info`.
        TcpInfo, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, [u8; 3]
    );
}

/// The other end broke a rule, as against merely going away.
pub fn invalid(why: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, why)
}
