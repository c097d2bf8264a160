//! One link to each peer, made soon after the start or when there is something to say.
//!
//! Messages on a link keep their order, except that pings, the replicas' messages and the detectors'
//! letters may pass the others ([`queue`]). When a link breaks or cannot be made, whatever was queued
//! is dropped and the core hears `LinkLost`. Nothing is ever sent twice.
//!
//! TCP doubles its pauses while packets are lost, and so sleeps through the end of a cut. Breaking
//! links early would make a loss of every short stall. So a link that is stuck stays, and a second
//! connection is dialled beside it, which replaces it only by getting through first.

mod acks;
mod admission;
mod ahead;
mod chains;
mod choice;
mod connection;
mod dials;
mod gossip;
mod names;
mod queue;
mod reunion;
#[cfg(test)]
mod tests;
#[allow(missing_docs, reason = "public only for amalgam-fleet")]
mod tls;
mod versions;

use std::{
    collections::{BTreeSet, VecDeque},
    io::{self, ErrorKind},
    sync::Arc,
    task::Poll,
    time::Duration,
};

use acks::Acks;
use ahead::Ahead;
use amalgam_core::{Input, Outbox, Recipient, Time, UNREAD_BYTES_MAX};
use amalgam_wire::{HostId, fleet::State, peer::Message};
use anyhow::Context as _;
use connection::{Connection, Greeting, Stage};
use dials::{Dials, Need};
pub(crate) use gossip::Mail;
use mio::event::Event;
use names::Names;
use queue::Queue;
use rustc_hash::FxHashMap;
use socket2::{Domain, Socket, Type};
pub use tls::{Credentials, explain};
use versions::Versions;

use crate::{
    Cluster, HostConfig, clock, open_files,
    poller::{Poller, Source, Turn},
    stream::Listener,
};

/// A peer that leaves this much unread is given up. Calls and replies are pushed back long before,
/// so the rest is for commits and logs, and no client can bring this about.
const UNSENT_BYTES_MAX: usize = 4 * UNREAD_BYTES_MAX;

/// A turn reads no further link once it has so many inputs, since it writes only at its end.
const INPUTS_PER_TURN: usize = 2048;

/// The least time between two dials of one peer.
const REDIAL_PAUSE: Duration = Duration::from_millis(20);

/// The least time between two looks at whether a link is stuck.
const INSPECTION_PAUSE: Duration = Duration::from_millis(100);

/// How much longer than a dial a handshake may take, or data may stay unacknowledged.
const SILENCE_PATIENCES: u32 = 8;

/// Linux holds a full segment back until the peer's window has room for all of it, or for 200 ms. On a
/// network with packets of 60 KB, a link that carries small messages can have a smaller window than
/// that, and one burst then stops it for seconds. This is the size on a network with jumbo frames.
const SEGMENT_BYTES_MAX: u32 = 8960;

/// Is shown each socket to a peer. The lab cuts the network with it; a real daemon has `()`.
pub trait Tap {
    /// The socket is about to connect.
    fn dialling(&self, _peer: HostId, _socket: &Arc<Socket>) {}
    /// The other end has proved who it is.
    fn identified(&self, _peer: HostId, _socket: &Arc<Socket>) {}
}

impl Tap for () {}

pub type ConnectionId = u64;

pub(crate) struct Links {
    host: HostId,
    run: u64,
    patience: Duration,
    pub credentials: Credentials,
    /// The handshakes of these connections may have begun with other credentials.
    opened_before_change: ConnectionId,
    cluster: Cluster,
    versions: Versions,
    pub mail: Vec<Mail>,
    tap: Box<dyn Tap>,
    listener: Listener,
    peers: Vec<Peer>,
    connections: FxHashMap<ConnectionId, Connection>,
    opened: ConnectionId,
    timers: BTreeSet<(Time, Timer)>,
    ahead: Ahead,
    dials: Dials,
    names: Names,
    /// Those whose dials have timed out.
    unreached: BTreeSet<HostId>,
    acks: Acks,
    /// Those that were ready when a turn had inputs enough, in order. They are read for the next.
    passed_over: VecDeque<(ConnectionId, Event)>,
    /// Those with new messages in this turn.
    addressed: Vec<HostId>,
    /// Those with something to write in this turn.
    due: Vec<ConnectionId>,
    /// Those for which something could not be written at once.
    behind: BTreeSet<HostId>,
    /// A peer with a bad certificate keeps dialling, and must not flood the daemon's output.
    quiet_until: Time,
}

#[derive(Default)]
struct Peer {
    /// With the greeting that came on it.
    link: Option<(ConnectionId, Greeting)>,
    dial: Option<ConnectionId>,
    dial_from: Time,
    /// The greatest among what it has been sent since its last dial.
    need: Need,
    /// In each of the queues of [`dials`].
    waits_for_dial: [bool; 3],
    inspect_from: Time,
    losses: u64,
    has_had_messages: bool,
    queued: Queue,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Ahead,
    Announce,
    Redial(HostId),
    LookUp(HostId),
    Connect(ConnectionId),
    Handshake(ConnectionId),
}

impl Links {
    pub fn listen(
        config: &HostConfig,
        patience: Duration,
        tap: Box<dyn Tap>,
        poller: &Poller,
    ) -> anyhow::Result<Self> {
        Ok(Self {
            host: config.host,
            run: clock::unique_seed(),
            patience,
            credentials: Credentials::load(config)?,
            opened_before_change: 0,
            cluster: config.cluster.clone(),
            versions: Versions::of(&config.cluster),
            mail: Vec::new(),
            tap,
            listener: Listener::bind(&config.listen.into(), Source::LinkListener, poller)
                .with_context(|| format!("cannot listen at {}", config.listen))?,
            peers: config.cluster.hosts.iter().map(|_| Peer::default()).collect(),
            connections: FxHashMap::default(),
            opened: 0,
            timers: BTreeSet::from([(Time(0), Timer::Ahead)]),
            ahead: Ahead::new(config),
            dials: Dials::new(),
            names: Names::load(config.cluster_file.with_extension("addresses")),
            unreached: BTreeSet::new(),
            acks: Acks::default(),
            passed_over: VecDeque::new(),
            addressed: Vec::new(),
            due: Vec::new(),
            behind: BTreeSet::new(),
            quiet_until: Time(0),
        })
    }

    pub fn send(&mut self, to: HostId, message: Message, turn: &mut Turn) {
        match self.peers.get_mut(to as usize) {
            Some(_) if to == self.host => turn.inputs.push(Input::Message(to, message)),
            Some(peer) => {
                peer.need = peer.need.max(Need::of(&message));
                peer.queued.push(&message);
                peer.has_had_messages = true;
                self.addressed.push(to);
            }
            None => turn.inputs.push(Input::LinkLost(to)),
        }
    }

    /// Whether the core has had any message for that peer in this run. One that is not in the map counts as such.
    pub fn has_sent_to(&self, peer: HostId) -> bool {
        self.peers.get(peer as usize).is_none_or(|it| it.has_had_messages)
    }

    pub fn accept(&mut self, turn: &mut Turn) -> io::Result<()> {
        for socket in self.listener.accept(turn.now, &turn.poller)? {
            self.make_room();
            if let Err(error) = self.open(socket, None, turn) {
                self.complain(None, &error, turn.now);
            }
        }
        Ok(())
    }

    pub fn on_ready(&mut self, id: ConnectionId, event: &Event, turn: &mut Turn) {
        if turn.inputs.len() < INPUTS_PER_TURN && self.passed_over.is_empty() {
            self.read(id, event, turn);
        } else if let Some(waiting) = self.passed_over.iter_mut().find(|it| it.0 == id) {
            waiting.1 = event.clone();
        } else {
            self.passed_over.push_back((id, event.clone()));
        }
    }

    fn read(&mut self, id: ConnectionId, event: &Event, turn: &mut Turn) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        let read = connection.read(event, &mut turn.scratch, &turn.poller);
        self.acks.heard(id);
        if event.is_writable() || connection.tls.wants_write() {
            self.due.push(id);
        }
        if let Err(error) = read.and_then(|()| self.advance(id, turn)) {
            self.fail(id, &error, turn);
        }
    }

    pub fn wake_at(&self) -> Option<Time> {
        self.timers.first().map(|(due, _)| *due).into_iter().chain(self.listener.resumes_at).min()
    }

    /// Fires timers, dials, and writes what this turn has gathered. Returns the number of writes.
    pub fn flush(&mut self, turn: &mut Turn) -> u64 {
        while turn.inputs.len() < INPUTS_PER_TURN
            && let Some((id, event)) = self.passed_over.pop_front()
        {
            self.read(id, &event, turn);
        }
        self.listener.resume_if_due(turn.now, &turn.poller);
        while self.timers.first().is_some_and(|(due, _)| *due <= turn.now)
            && let Some((_, timer)) = self.timers.pop_first()
        {
            self.fire(timer, turn);
        }
        self.dial_waiting(turn);
        self.addressed.sort_unstable();
        self.addressed.dedup();
        while let Some(host) = self.addressed.pop() {
            self.dispatch(host, turn);
        }
        self.due.sort_unstable();
        self.due.dedup();
        let mut writes = 0;
        while let Some(id) = self.due.pop() {
            let Some(connection) = self.connections.get_mut(&id) else { continue };
            match connection.flush(&turn.poller) {
                Ok(has_written) => {
                    writes += u64::from(has_written);
                    if let Stage::Linked(host) = connection.stage {
                        let queued = &mut self.peers[host as usize].queued;
                        queued.note_unsent(connection.stream.unsent.len());
                        self.behind.extend((!queued.is_empty()).then_some(host));
                    }
                }
                Err(error) => self.fail(id, &error, turn),
            }
        }
        for (id, is_silent) in self.acks.take_lapsed(turn.now) {
            let Some(connection) = self.connections.get_mut(&id) else { continue };
            connection.delay_acks();
            if is_silent && let Err(error) = connection.note_silent(&mut turn.scratch) {
                self.fail(id, &error, turn);
            }
        }
        writes
    }

    /// Tells the core which links are behind, so that it pushes back on those who fill them.
    pub fn report_unread(&mut self, outbox: &mut Outbox) {
        self.behind.retain(|&host| {
            let bytes = self.peers[host as usize].queued.len();
            outbox.note_unread(Recipient::Peer(host), bytes);
            bytes > 0
        });
    }

    fn fire(&mut self, timer: Timer, turn: &mut Turn) {
        if let Some(due) = self.extension(&timer, turn.now) {
            self.timers.insert((due, timer));
            return;
        }
        if let Timer::Connect(id) = timer {
            self.dials.note_old(id);
        }
        let connection = |id| self.connections.get(&id);
        match timer {
            Timer::Ahead => self.dial_ahead(turn),
            Timer::Announce => self.announce(0..self.peers.len() as HostId),
            Timer::Redial(host) => self.addressed.push(host),
            Timer::LookUp(host) => self.dial_if_apart(host, turn),
            Timer::Connect(id) if connection(id).is_none_or(Connection::is_connected) => {}
            Timer::Handshake(id) if connection(id).is_none_or(Connection::is_in_use) => {}
            Timer::Connect(id) | Timer::Handshake(id) => {
                self.unreached.extend(connection(id).and_then(|it| it.stage.peer()));
                self.fail(id, &ErrorKind::TimedOut.into(), turn);
            }
        }
    }

    /// When to look again at a handshake that gets more time, since all of them are slow.
    fn extension(&self, timer: &Timer, now: Time) -> Option<Time> {
        let (id, usual) = match *timer {
            Timer::Connect(id) => (id, self.patience),
            Timer::Handshake(id) => (id, self.patience * SILENCE_PATIENCES),
            _ => return None,
        };
        let connection = self.connections.get(&id).filter(|it| !it.is_in_use())?;
        let has_time = now.since(connection.opened_at) < usual * self.dials.stretch(now);
        (has_time && connection.is_connected()).then(|| now + usual)
    }

    /// Puts a peer's messages on its link, or sees to it that there will be one.
    fn dispatch(&mut self, host: HostId, turn: &mut Turn) {
        let peer = &mut self.peers[host as usize];
        if peer.link.is_none() {
            self.behind.insert(host);
        }
        if peer.queued.len() > UNSENT_BYTES_MAX {
            match peer.link {
                Some((id, _)) => self.fail(id, &io::Error::other("it is too far behind"), turn),
                None => self.lose(host, turn),
            }
        } else if let Some((id, _)) = peer.link {
            let queued = peer.queued.take();
            self.due.push(id);
            if let Err(error) = self.connection(id).encrypt(&queued) {
                return self.fail(id, &error, turn);
            }
            self.peers[host as usize].queued.reuse(queued);
            self.bypass_if_stuck(host, id, turn);
        } else if peer.dial.is_none() && !peer.queued.is_empty() {
            if turn.now < peer.dial_from {
                self.timers.insert((peer.dial_from, Timer::Redial(host)));
            } else if let Err(error) = self.dial(host, turn) {
                self.complain(Some(host), &error, turn.now);
                self.lose(host, turn);
            }
        }
    }

    fn bypass_if_stuck(&mut self, host: HostId, link: ConnectionId, turn: &mut Turn) {
        let peer = &mut self.peers[host as usize];
        if peer.dial.is_some() || turn.now < peer.inspect_from {
            return;
        }
        peer.inspect_from = turn.now + INSPECTION_PAUSE;
        if self.connection(link).is_stuck()
            && let Err(error) = self.dial(host, turn)
        {
            self.complain(Some(host), &error, turn.now);
        }
    }

    fn dial(&mut self, host: HostId, turn: &mut Turn) -> io::Result<()> {
        let member = self.cluster.hosts.get(host as usize);
        let Some(member) = member.filter(|it| it.state != State::Removed) else {
            self.peers[host as usize].dial_from = turn.now + REDIAL_PAUSE;
            return Err(io::Error::other("it is not in the cluster"));
        };
        let peer = &mut self.peers[host as usize];
        let Poll::Ready(address) = self.names.resolve(&member.address, peer.losses, turn.now)
        else {
            if peer.dial_from <= turn.now {
                peer.dial_from = turn.now + REDIAL_PAUSE;
            }
            self.timers.insert((peer.dial_from, Timer::LookUp(host)));
            return Ok(());
        };
        if !self.may_dial(host, turn.now) {
            return Ok(());
        }
        self.peers[host as usize].dial_from = turn.now + REDIAL_PAUSE;
        let address = address?;
        open_files::check_room_for_socket(&self.listener.socket)?;
        let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
        socket.set_tcp_mss(SEGMENT_BYTES_MAX)?;
        let id = self.open(socket, Some(host), turn)?;
        self.peers[host as usize].dial = Some(id);
        self.dials.note_begun(id);
        self.timers.insert((turn.now + self.patience, Timer::Connect(id)));
        let socket = &self.connections[&id].stream.socket;
        self.tap.dialling(host, socket);
        match socket.connect(&address.into()) {
            Err(error) if error.raw_os_error() != Some(nix::libc::EINPROGRESS) => {
                self.fail(id, &error, turn);
            }
            _ => self.due.push(id),
        }
        Ok(())
    }

    fn open(
        &mut self,
        socket: Socket,
        dialled: Option<HostId>,
        turn: &Turn,
    ) -> io::Result<ConnectionId> {
        self.opened += 1;
        let (id, source) = (self.opened, Source::Connection(self.opened));
        let tls = match dialled {
            Some(peer) => self.credentials.dial(peer)?.into(),
            None => self.credentials.accept()?.into(),
        };
        let silence_max = self.patience * SILENCE_PATIENCES;
        let connection = Connection::new(socket, tls, dialled, source, silence_max, turn);
        self.connections.insert(id, connection?);
        self.timers.insert((turn.now + silence_max, Timer::Handshake(id)));
        Ok(id)
    }

    /// Closes a connection. That loses the peer if it was the link, or our only hope of one.
    fn fail(&mut self, id: ConnectionId, error: &io::Error, turn: &mut Turn) {
        let Some(mut connection) = self.connections.remove(&id) else { return };
        if error.kind() == ErrorKind::InvalidData {
            self.complain(connection.stage.peer(), error, turn.now);
            // An alert tells the other end why, if it gets through.
            let _ = connection.flush(&turn.poller);
        }
        let Some(host) = connection.stage.peer() else { return };
        let peer = &mut self.peers[host as usize];
        if peer.link.take_if(|(link, _)| *link == id).is_some() {
            tracing::info!(peer = host, %error, "lost the link");
            self.connections.retain(|_, other| other.stage != Stage::Spare(host));
            self.lose(host, turn);
        } else if peer.dial.take_if(|dial| *dial == id).is_some() && peer.link.is_none() {
            if peer.queued.is_empty() {
                // Nobody was waiting for it. Its end may have taken it for the link, though.
                peer.losses += 1;
            } else {
                self.lose(host, turn);
            }
        }
    }

    fn lose(&mut self, host: HostId, turn: &mut Turn) {
        let peer = &mut self.peers[host as usize];
        peer.losses += 1;
        peer.queued = Queue::default();
        turn.inputs.push(Input::LinkLost(host));
    }

    fn complain(&mut self, peer: Option<HostId>, error: &io::Error, now: Time) {
        if now >= self.quiet_until {
            self.quiet_until = now + Duration::from_secs(1);
            tracing::warn!(peer, %error, "cannot use a connection");
        }
    }

    fn connection(&mut self, id: ConnectionId) -> &mut Connection {
        self.connections.get_mut(&id).expect("a connection is forgotten as it is closed")
    }
}
