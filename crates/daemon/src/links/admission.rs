//! Who may have a connection, and for how long. The map and the certificates can change under a live
//! link, which stays unless its own other end is shut out.

use std::{cmp::Reverse, io, net::IpAddr};

use amalgam_wire::{
    HostId,
    fleet::{News, Renewed, Revocation},
    frame::Framed,
};
use bytes::BytesMut;
use rustc_hash::FxHashMap;

use super::{
    ConnectionId, Credentials, Links, Peer,
    connection::{Greeting, Stage, invalid},
    gossip::message,
    tls::Identity,
};
use crate::{Cluster, certificate::Holder, config::Authorities, open_files, poller::Turn};

/// Connections beyond the two that each peer can account for.
pub(super) const STRANGERS_MAX: usize = 256;

/// A certificate may name a host that this one has yet to hear of, but not this far ahead.
const UNHEARD_OF_MAX: usize = 4096;

impl Links {
    /// Closes the oldest idler of the address that has the most. To refuse the newcomer instead
    /// would let anybody who can reach the port keep the peers out.
    pub(super) fn make_room(&mut self) {
        let share = open_files::Shares::among(self.cluster.hosts.len()).links;
        if self.connections.len() < share.min(2 * self.peers.len() + STRANGERS_MAX) {
            return;
        }
        let mut crowds: FxHashMap<Option<IpAddr>, (usize, Reverse<ConnectionId>)> =
            Default::default();
        for (&id, stranger) in self.connections.iter().filter(|(_, it)| it.stage.peer().is_none()) {
            let (count, oldest) = crowds.entry(stranger.source).or_insert((0, Reverse(id)));
            (*count, *oldest) = (*count + 1, Reverse(id).max(*oldest));
        }
        if let Some((_, Reverse(oldest))) = crowds.into_values().max() {
            self.connections.remove(&oldest);
        }
    }

    /// After a handshake: the peer, if this is to be a link.
    pub(super) fn admit(&mut self, id: ConnectionId, turn: &Turn) -> io::Result<Option<HostId>> {
        let connection = &self.connections[&id];
        let dialled = connection.stage.peer();
        let identity =
            self.credentials.identify(&connection.tls, id > self.opened_before_change)?;
        self.connection(id).identity = Some(identity);
        let host = match identity.facts.holder {
            Holder::Operator if dialled.is_none() => {
                self.connection(id).stage = Stage::Operator;
                return Ok(None);
            }
            Holder::Host(host)
                if dialled.is_none_or(|dialled| dialled == host)
                    && host != self.host
                    && (host as usize) < self.cluster.hosts.len() + UNHEARD_OF_MAX =>
            {
                host
            }
            other => return Err(invalid(format!("{} has no business here", other.name()))),
        };
        match self.check(identity) {
            Ok(()) => {
                self.peers.resize_with(self.peers.len().max(host as usize + 1), Peer::default);
                Ok(Some(host))
            }
            Err(error) if dialled.is_some() => Err(error),
            Err(error) => {
                self.complain(Some(host), &error, turn.now);
                self.turn_away(id, host, identity.facts.serial).map(|()| None)
            }
        }
    }

    /// Shows it why, so that it stops instead of dialling for ever. The handshake's timer closes it.
    fn turn_away(&mut self, id: ConnectionId, host: HostId, serial: u64) -> io::Result<()> {
        let mut why = BytesMut::new();
        message(self.cluster.until_shut_out(host, serial))
            .write(&mut why)
            .map_err(io::Error::other)?;
        self.due.push(id);
        let greeting = Greeting { run: 0, losses: 0, versions: self.versions };
        let connection = self.connection(id);
        connection.stage = Stage::ShutOut;
        connection.greet(greeting)?;
        connection.encrypt(&why)
    }

    fn check(&self, Identity { facts, generation }: Identity) -> io::Result<()> {
        let Holder::Host(host) = facts.holder else { return Ok(()) };
        let is_retired = self.cluster.is_retired(&facts, generation);
        let objection = self.cluster.objection(host, facts.serial);
        match objection.or(is_retired.then_some("has a certificate of a retired authority")) {
            Some(why) => Err(invalid(format!("host {host} {why}"))),
            None => Ok(()),
        }
    }

    /// Whether the latest authority vouches for the other end. An earlier one's key may be stolen.
    pub fn may_give_orders(&self, id: ConnectionId) -> bool {
        let identity = self.connections.get(&id).and_then(|connection| connection.identity);
        identity.is_some_and(|it| it.generation >= self.credentials.generations().1)
    }

    /// Goes by a later map from now on.
    pub fn adopt(
        &mut self,
        cluster: &Cluster,
        authorities: Authorities,
        turn: &mut Turn,
    ) -> anyhow::Result<()> {
        if authorities != self.credentials.authorities {
            self.credentials = self.credentials.trusting(authorities)?;
            self.opened_before_change = self.opened;
            self.reidentify_operators();
        }
        self.cluster = cluster.clone();
        self.peers.resize_with(self.peers.len().max(cluster.hosts.len()), Peer::default);
        let refused = self.connections.iter().filter(|(_, it)| it.stage.peer().is_some());
        let refused: Vec<_> =
            refused.filter_map(|(&id, it)| Some((id, self.check(it.identity?).err()?))).collect();
        refused.into_iter().for_each(|(id, error)| self.fail(id, &error, turn));
        self.require(cluster.required_protocol(), turn);
        self.announce_soon(turn);
        Ok(())
    }

    /// The operator who brings a new authority was known so far only through the old one.
    fn reidentify_operators(&mut self) {
        for connection in self.connections.values_mut().filter(|it| it.stage == Stage::Operator) {
            connection.identity = self.credentials.identify(&connection.tls, false).ok();
        }
    }

    /// Takes a new certificate, and shows it on every link, so that none breaks when the old is void.
    pub fn renew(&mut self, credentials: Credentials) {
        (self.credentials, self.opened_before_change) = (credentials, self.opened);
        (0..self.peers.len() as HostId).for_each(|host| self.show_certificate(host));
    }

    /// The peers whose links would break if these certificates became void.
    pub fn unproven_peers(&self, revocations: &[Revocation]) -> Vec<HostId> {
        let unproven = |it: &Revocation| {
            let (id, _) = self.peers.get(it.host as usize)?.link?;
            (self.connections[&id].identity?.facts.serial < it.serial).then_some(it.host)
        };
        revocations.iter().filter_map(unproven).collect()
    }

    pub(super) fn show_certificate(&mut self, host: HostId) {
        if let Some((id, _)) = self.peers[host as usize].link
            && let Ok(proof) = self.credentials.prove(&self.connections[&id].tls)
        {
            self.gossip(host, News::Renewed(proof));
        }
    }

    pub(super) fn on_renewed(
        &mut self,
        id: ConnectionId,
        host: HostId,
        proof: &Renewed,
    ) -> io::Result<()> {
        let identity = self.credentials.check_proof(&self.connections[&id].tls, proof)?;
        if identity.facts.holder != Holder::Host(host) {
            return Err(invalid("its new certificate names somebody else"));
        }
        self.connection(id).identity = Some(identity);
        self.check(identity)
    }
}
