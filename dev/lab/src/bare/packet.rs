//! What the hosts of the bare pattern send each other.

use std::{
    io,
    net::{SocketAddr, UdpSocket},
};

/// About the size of a call with a small request.
const BYTES: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// Answered at once.
    Call,
    /// Answered after the next force.
    Store,
    Answer,
    /// Not answered.
    Outcome,
}

#[derive(Clone, Copy, Debug)]
pub struct Packet {
    pub kind: Kind,
    /// Its place among those of its birth host.
    pub transaction: u32,
}

impl Packet {
    pub fn send(self, socket: &UdpSocket, to: SocketAddr) -> io::Result<()> {
        let mut bytes = [self.kind as u8; BYTES];
        bytes[..4].copy_from_slice(&self.transaction.to_le_bytes());
        socket.send_to(&bytes, to).map(drop)
    }

    /// Waits for a datagram. `None` if it is not one of ours.
    pub fn receive(socket: &UdpSocket) -> io::Result<Option<(Self, SocketAddr)>> {
        let mut bytes = [0; BYTES];
        let (length, from) = socket.recv_from(&mut bytes)?;
        let [a, b, c, d, tag, ..] = bytes;
        let kinds = [Kind::Call, Kind::Store, Kind::Answer, Kind::Outcome];
        let kind = kinds.into_iter().find(|&kind| kind as u8 == tag && length == BYTES);
        Ok(kind.map(|kind| (Self { kind, transaction: u32::from_le_bytes([a, b, c, d]) }, from)))
    }
}
