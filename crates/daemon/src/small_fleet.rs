//! A host whose logs have too few replicas to outlive a rollback serves nothing until the operator has ruled that out.
//!
//! It leaves its log alone meanwhile, so the previous release can still start from that. It does not exit, since the
//! word is a decree, which reaches only a daemon that listens. Nor does it tell an [upgrade](crate::upgrade) that it is
//! ready, so no other host converts its log on its account.

use std::time::Duration;

use amalgam_core::Time;
use amalgam_wire::{
    PEER_VERSION,
    fleet::{Answer, Decrees, Order},
};
use anyhow::{Result, ensure};

use crate::{
    HostConfig, NEVER_ROLLED_BACK, OLD_KEY,
    certificate::{self, Der},
    generation::Generation,
    links::{ConnectionId, Links, Mail},
    poller::Turn,
    waiting_room::Waiter,
};

/// It goes on listening for so long after a change, while the operator's command reads its answers.
const LINGER: Duration = Duration::from_secs(1);
/// It asks so many peers for the decrees that it lacks.
const PEERS_ASKED_MAX: usize = 8;

pub struct SmallFleet<'a> {
    config: &'a mut HostConfig,
    first_authority: Der,
    shows_generation: bool,
    changed_at: Time,
}

impl<'a> SmallFleet<'a> {
    /// None if the host may serve.
    pub fn of(config: &'a mut HostConfig) -> Result<Option<Self>> {
        if config.cluster.lack_of_word(false).is_none() {
            return Ok(None);
        }
        let shows_generation = Generation::read(config.vmclock.as_ref())?.is_some();
        let first_authority = certificate::read(&config.tls.authority)?;
        let fleet = Self { config, first_authority, shows_generation, changed_at: Time(0) };
        Ok(fleet.standing().map(|_| fleet))
    }

    pub fn config(&self) -> &HostConfig {
        self.config
    }

    fn standing(&self) -> Option<String> {
        let risk = self.config.cluster.lack_of_word(self.shows_generation)?;
        Some(format!(
            "it serves nothing, since {risk}. If that is so, run `amalgam fleet set \
             {NEVER_ROLLED_BACK}=true --dir DIR` with the directory that `amalgam init` made, and \
             this daemon goes on. If not, see `amalgam rescue --replicas 4`. Its log is untouched, so \
             the earlier version can still start here"
        ))
    }

    fn learn(&mut self, decrees: Decrees, links: &mut Links, turn: &mut Turn) -> Result<()> {
        if let Some(cluster) = self.config.cluster.with(decrees, &self.first_authority)? {
            cluster.save(&self.config.cluster_file)?;
            links.adopt(&cluster, cluster.authorities(&self.first_authority), turn)?;
            (self.config.cluster, self.changed_at) = (cluster, turn.now);
        }
        Ok(())
    }

    /// Other commands would take a host that tells of no replicas for one that has none.
    fn obey(
        &mut self,
        id: ConnectionId,
        order: Order,
        links: &mut Links,
        turn: &mut Turn,
    ) -> Result<Answer> {
        let standing = self.obstacle(turn.now).unwrap_or_else(|| STARTING.into());
        ensure!(links.may_give_orders(id), OLD_KEY);
        ensure!(order.is_configuring() && order.action.is_none(), standing);
        self.learn(order.decrees, links, turn)?;
        Ok(Answer {
            held: self.config.cluster.held(),
            decrees: self.config.cluster.beyond(&order.held),
            standing: self.standing().unwrap_or_else(|| STARTING.into()),
            protocol: Some(PEER_VERSION),
            shows_vm_generation: Some(self.shows_generation),
            ..Answer::default()
        })
    }
}

const STARTING: &str = "it has the operator's word on rollbacks, and is about to start";

impl Waiter for SmallFleet<'_> {
    fn read_mail(&mut self, links: &mut Links, turn: &mut Turn) {
        for mail in std::mem::take(&mut links.mail) {
            match mail {
                Mail::Decrees(peer, decrees) => {
                    if let Err(error) = self.learn(decrees, links, turn) {
                        tracing::warn!(peer, "cannot take changes to the map: {error:#}");
                    }
                }
                Mail::Order(id, order) => {
                    let answer = self.obey(id, order, links, turn).unwrap_or_else(|why| Answer {
                        refusal: Some(format!("{why:#}")),
                        ..Answer::default()
                    });
                    links.answer(id, &answer);
                }
                Mail::Readiness(..) | Mail::Config(..) => {}
            }
        }
    }

    fn ask(&self, links: &mut Links, _: Time) {
        let peers = self.config.cluster.present().filter(|&it| it != self.config.host);
        peers.take(PEERS_ASKED_MAX).for_each(|peer| links.ask_for_decrees(peer));
    }

    fn obstacle(&self, now: Time) -> Option<String> {
        self.standing().or_else(|| (now.since(self.changed_at) < LINGER).then(|| STARTING.into()))
    }
}
