//! The upgrade that cannot roll, since the fleet uses a version that this build no longer speaks. A daemon that
//! finds such a log writes nothing until the fleet can follow it.
//!
//! Earlier builds speak another protocol, and refuse a converted log. So one host that converted
//! alone could neither serve nor go back. Instead it reads its log, listens, and asks all hosts
//! whether they run this version. It converts when
//!
//! - every host answers, or has been excused by the operator; or
//! - some host has opened on this version, so that there is no way back in any case.
//!
//! An empty log waits too, unless the map shows that the fleet is past such builds. Any peer that does not wait ends that.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use amalgam_core::{Time, log::FORMAT};
use amalgam_wire::{
    HostId,
    fleet::{Action, Answer, Order, Readiness},
};
use anyhow::{Context, Result};

use crate::{
    HostConfig,
    kinship::Kinship,
    links::{Links, Mail},
    poller::Turn,
    stop::Stop,
    waiting_room::{self, Waiter},
};

// A converted log must keep out every release that cannot share a fleet with this one.
const _: () = assert!(FORMAT == amalgam_wire::PEER_VERSION_MIN);

/// An answer counts for this long. Its host may have gone back to the earlier build since.
const ANSWER_LIFE: Duration = Duration::from_secs(2);
const HOSTS_NAMED_MAX: usize = 16;

/// What a daemon knows of the others while it waits.
struct Upgrade {
    /// None for an empty log.
    format: Option<u32>,
    /// Those that are not excused, and when each last answered.
    peers: BTreeMap<HostId, Option<Time>>,
    has_fleet_moved_on: bool,
    kinship: Kinship,
}

impl Upgrade {
    fn missing(&self, now: Time) -> BTreeSet<HostId> {
        let is_missing = |at: &Option<Time>| at.is_none_or(|at| now.since(at) > ANSWER_LIFE);
        let missing = self.peers.iter().filter(|(_, at)| is_missing(at));
        missing
            .map(|(&host, _)| host)
            .filter(|&host| !self.has_fleet_moved_on || self.kinship.awaits(host))
            .collect()
    }

    fn readiness(&self, is_question: bool) -> Readiness {
        let incarnations = self.kinship.latest();
        Readiness { is_question, has_opened: false, is_waiting: Some(true), incarnations }
    }

    fn standing(&self, now: Time) -> String {
        let missing = self.missing(now);
        let mut hosts = Vec::from_iter(missing.iter().take(HOSTS_NAMED_MAX).map(HostId::to_string));
        hosts.extend((missing.len() > HOSTS_NAMED_MAX).then(|| "and more".into()));
        let work = match self.format {
            Some(format) => format!("upgrade its log from format {format} to {FORMAT}"),
            None => format!("make a log of format {FORMAT}"),
        };
        format!(
            "waiting to {work}, until these hosts run this version too: {}. The earlier version can \
             still start here. To go host by host, go to 0.3.0 first, and run its `amalgam fleet upgrade \
             --finalize`. For hosts that stay down, see `amalgam fleet upgrade`",
            hosts.join(", ")
        )
    }

    fn handle(&mut self, mail: Mail, links: &mut Links, now: Time) {
        match mail {
            Mail::Readiness(peer, readiness) => {
                self.peers.entry(peer).and_modify(|at| *at = Some(now));
                self.kinship.note(peer, &readiness.incarnations);
                self.has_fleet_moved_on |=
                    readiness.has_opened || self.format.is_none() && !readiness.is_waiting();
                if readiness.is_question {
                    links.gossip(peer, self.readiness(false));
                }
            }
            Mail::Order(id, Order { action: Some(Action::Excuse(excuse)), .. })
                if links.may_give_orders(id) =>
            {
                if !excuse.hosts.is_empty() {
                    tracing::warn!(hosts = ?excuse.hosts, "the operator excuses hosts from the upgrade");
                }
                self.peers.retain(|host, _| !excuse.hosts.contains(host));
                let upgrade_awaits = self.missing(now).into_iter().collect();
                links.answer(id, &Answer { upgrade_awaits, ..Answer::default() });
            }
            // It may store no change to the map, so it must not count as a host that has one.
            Mail::Order(id, _) => {
                let refusal = Some(self.standing(now));
                links.answer(id, &Answer { refusal, ..Answer::default() });
            }
            Mail::Decrees(..) | Mail::Config(..) => {}
        }
    }
}

impl Waiter for Upgrade {
    fn read_mail(&mut self, links: &mut Links, turn: &mut Turn) {
        for mail in std::mem::take(&mut links.mail) {
            self.handle(mail, links, turn.now);
        }
    }

    fn ask(&self, links: &mut Links, now: Time) {
        let is_stale = |at: &Option<Time>| at.is_none_or(|at| now.since(at) > ANSWER_LIFE / 2);
        for (&peer, _) in self.peers.iter().filter(|(_, at)| is_stale(at)) {
            links.gossip(peer, self.readiness(true));
        }
    }

    fn obstacle(&self, now: Time) -> Option<String> {
        (!self.missing(now).is_empty()).then(|| self.standing(now))
    }
}

/// Returns true once the log may be converted, or false if the daemon is told to stop first.
pub fn wait_for_fleet(
    config: &HostConfig,
    format: Option<u32>,
    links: Links,
    turn: &mut Turn,
    stop: &mut Stop,
) -> Result<bool> {
    let peers = config.cluster.present().filter(|&host| host != config.host);
    let peers = peers.map(|host| (host, None)).collect();
    let mut upgrade =
        Upgrade { format, peers, has_fleet_moved_on: false, kinship: Kinship::read(config)? };
    if !waiting_room::wait(&mut upgrade, links, turn, stop)? {
        return Ok(false);
    }
    let log = config.log.display();
    upgrade.kinship.check().with_context(|| format!("cannot start from {log}"))?;
    format.inspect(|it| tracing::warn!("converts its log from format {it} to {FORMAT}"));
    Ok(true)
}
