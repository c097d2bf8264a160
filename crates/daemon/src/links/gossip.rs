//! The map spreads along the links that there are anyway. A host sends its digest on each new link
//! and after each change, and one that has another asks for what it lacks. At rest nothing is sent.

use std::{io, time::Duration};

use amalgam_wire::{
    HostId,
    fleet::{Answer, ConfigCopy, Decrees, Gossip, News, Order, Readiness},
    frame::Framed,
    peer::Message,
};
use bytes::BytesMut;

use super::{ConnectionId, Links, Timer};
use crate::poller::Turn;

/// The operator tells all hosts at once. After this pause, gossip finds only those that it missed.
const ANNOUNCEMENT_PAUSE: Duration = Duration::from_millis(500);

/// What has come for the daemon itself, and not for its core.
#[allow(clippy::large_enum_variant, reason = "mail is rare")]
pub enum Mail {
    Decrees(HostId, Decrees),
    Readiness(HostId, Readiness),
    Config(HostId, ConfigCopy),
    Order(ConnectionId, Order),
}

pub(super) fn message(news: impl Into<News>) -> Message {
    Gossip { news: Some(news.into()) }.into()
}

impl Links {
    pub(super) fn on_gossip(
        &mut self,
        id: ConnectionId,
        host: HostId,
        gossip: Gossip,
    ) -> io::Result<()> {
        match gossip.news {
            Some(News::Digest(digest)) if digest != self.cluster.digest() => {
                self.gossip(host, self.cluster.held());
            }
            Some(News::Held(held)) => self.gossip(host, self.cluster.beyond(&held)),
            Some(News::Decrees(decrees)) => self.mail.push(Mail::Decrees(host, decrees)),
            Some(News::Readiness(it)) => self.mail.push(Mail::Readiness(host, it)),
            Some(News::ConfigCopy(it)) => self.mail.push(Mail::Config(host, it)),
            Some(News::Renewed(proof)) => return self.on_renewed(id, host, &proof),
            Some(News::Digest(_)) | None => {}
        }
        Ok(())
    }

    /// The answer comes as mail, even if this host lacks none.
    pub fn ask_for_decrees(&mut self, host: HostId) {
        if (host as usize) < self.peers.len() {
            self.gossip(host, self.cluster.held());
        }
    }

    pub(super) fn announce_soon(&mut self, turn: &Turn) {
        if self.timers.iter().all(|(_, timer)| *timer != Timer::Announce) {
            self.timers.insert((turn.now + ANNOUNCEMENT_PAUSE, Timer::Announce));
        }
    }

    pub(super) fn announce(&mut self, hosts: impl IntoIterator<Item = HostId>) {
        let digest = self.cluster.digest();
        for host in hosts {
            if self.cluster.changes() > 0 && self.peers[host as usize].link.is_some() {
                self.gossip(host, News::Digest(digest));
            }
        }
    }

    /// The connection that links it with this host now.
    pub fn link_to(&self, host: HostId) -> Option<ConnectionId> {
        self.peers.get(host as usize)?.link.map(|(id, _)| id)
    }

    pub fn gossip(&mut self, host: HostId, news: impl Into<News>) {
        self.peers[host as usize].queued.push(&message(news));
        self.addressed.push(host);
    }

    pub(super) fn on_order(&mut self, id: ConnectionId, order: Order) {
        match self.versions.admit(order.version()) {
            Ok(()) => self.mail.push(Mail::Order(id, order)),
            Err(why) => {
                let refusal = Some(format!("{why}; use this host's release of `amalgam`"));
                self.answer(id, &Answer { refusal, ..Answer::default() });
            }
        }
    }

    /// If that fails, the operator asks again.
    pub fn answer(&mut self, id: ConnectionId, answer: &Answer) {
        let mut frame = BytesMut::new();
        if answer.write(&mut frame).is_ok()
            && self.connections.get_mut(&id).is_some_and(|it| it.encrypt(&frame).is_ok())
        {
            self.due.push(id);
        }
    }
}
