//! Which connection becomes the link.
//!
//! Both hosts may dial at once, and a peer may dial while its old
//! connection looks alive. So that the two ends cannot disagree, the lower host alone chooses:
//!
//! 1. After each handshake the higher host sends a [`Greeting`], and waits.
//! 2. If the greeting tells of no restart and no loss since the one on the present link, the lower
//!    host leaves the connection aside as a spare. Otherwise it greets back.
//! 3. Its greeting makes the connection the link at both ends. An earlier link counts as lost.
//!
//! No message travels on a connection before it is the link, so a spare takes none with it.

use std::io;

use amalgam_core::Input;
use amalgam_wire::{
    HostId,
    peer::{Message, Ping},
};

use super::{
    ConnectionId, Links,
    connection::{Greeting, Stage, invalid},
};
use crate::poller::Turn;

impl Links {
    /// Acts on all that a connection has received.
    pub(super) fn advance(&mut self, id: ConnectionId, turn: &mut Turn) -> io::Result<()> {
        loop {
            let connection = self.connection(id);
            match connection.stage {
                Stage::Handshaking(_) if connection.tls.is_handshaking() => return Ok(()),
                Stage::Handshaking(_) => self.on_handshake(id, turn)?,
                Stage::AwaitingGreeting(host) => match connection.take_greeting() {
                    Some(greeting) => self.on_greeting(id, host, greeting, turn)?,
                    None => return Ok(()),
                },
                Stage::Spare(_) if connection.has_unread() => {
                    return Err(invalid("it sends on a connection that is not the link"));
                }
                Stage::Spare(_) => return Ok(()),
                Stage::Linked(host) => match connection.take_frame()? {
                    Some(Message::Fleet(gossip)) => self.on_gossip(id, host, gossip)?,
                    Some(Message::Receipt(receipt)) => {
                        self.peers[host as usize].queued.handle_receipt(receipt);
                        self.addressed.push(host);
                    }
                    // Until gossip has brought its admission, it has nothing else to say.
                    Some(_) if host as usize >= self.cluster.hosts.len() => {}
                    Some(_) if self.is_ahead(host) => {}
                    Some(message) => turn.inputs.push(Input::Message(host, message)),
                    None => return Ok(()),
                },
                Stage::Operator => match connection.take_frame()? {
                    Some(order) => self.on_order(id, order),
                    None => return Ok(()),
                },
                Stage::ShutOut => {
                    connection.drop_unread();
                    return Ok(());
                }
            }
        }
    }

    fn on_handshake(&mut self, id: ConnectionId, turn: &mut Turn) -> io::Result<()> {
        let Some(host) = self.admit(id, turn)? else { return Ok(()) };
        let peer = &self.peers[host as usize];
        if let Some((link, _)) = peer.link.filter(|_| peer.dial == Some(id)) {
            if !self.connection(link).is_stuck() {
                return Err(io::Error::other("the link has recovered"));
            }
            self.fail(link, &io::Error::other("a new connection has overtaken it"), turn);
        }
        self.tap.identified(host, &self.connections[&id].stream.socket);
        self.connection(id).stage = Stage::AwaitingGreeting(host);
        if self.host > host { self.greet(id, host) } else { Ok(()) }
    }

    fn on_greeting(
        &mut self,
        id: ConnectionId,
        host: HostId,
        greeting: Greeting,
        turn: &mut Turn,
    ) -> io::Result<()> {
        let chooses = self.host < host;
        if let Err(why) = self.versions.agree_with(greeting.versions) {
            if chooses {
                // So that it can say why too.
                self.greet(id, host)?;
            }
            return Err(invalid(why));
        }
        if let Some((old, earlier)) = self.peers[host as usize].link {
            if chooses && greeting.run == earlier.run && greeting.losses <= earlier.losses {
                self.connection(id).stage = Stage::Spare(host);
                return Ok(());
            }
            self.fail(old, &io::Error::other("it has made a new connection"), turn);
        }
        let peer = &mut self.peers[host as usize];
        peer.link = Some((id, greeting));
        if peer.dial.is_some() && peer.queued.is_empty() {
            // It was dialled ahead. Each core takes the other for a stranger until it has spoken.
            peer.queued.push(&Ping::default().into());
        }
        if let Some(dial) = peer.dial.take().filter(|&dial| dial != id) {
            self.connections.remove(&dial);
        }
        self.connection(id).stage = Stage::Linked(host);
        let took = turn.now.since(self.connection(id).opened_at);
        self.dials.note_linked(turn.now, took, self.patience);
        self.addressed.push(host);
        if id <= self.opened_before_change {
            self.show_certificate(host);
        }
        self.announce([host]);
        self.note_reached(host, turn);
        if chooses { self.greet(id, host) } else { Ok(()) }
    }

    fn greet(&mut self, id: ConnectionId, host: HostId) -> io::Result<()> {
        let greeting = Greeting {
            run: self.run,
            losses: self.peers[host as usize].losses,
            versions: self.versions,
        };
        self.due.push(id);
        self.connection(id).greet(greeting)
    }
}
