//! Finalizes a rolling upgrade, or lets [one that cannot roll](amalgam_daemon::upgrade) go ahead without some hosts.
//!
//! Finalizing takes two decrees. The first shuts the previous release out, and the second lets hosts write the new
//! version. With only one, a host that had yet to hear of it could pass new records on to a host that had gone back.

use std::{collections::BTreeSet, thread};

use amalgam_wire::{
    HostId, PEER_VERSION,
    fleet::{Excuse, Order, Upgrade},
};
use anyhow::{Result, bail, ensure};

use super::{Fleet, line, list};

impl Fleet {
    /// The version of the protocol that the hosts write and send.
    pub fn protocol(&self) -> u32 {
        self.cluster.active_protocol()
    }

    /// Whether a host may still start a release that knows only that version.
    pub fn can_go_back(&self) -> bool {
        self.can_roll() && self.cluster.required_protocol() == self.protocol()
    }

    /// Whether hosts of the previous release and of this one can share the fleet.
    pub fn can_roll(&self) -> bool {
        self.cluster.can_roll()
    }

    /// The hosts whose releases know a later version than this.
    pub fn hosts_beyond(&self, protocol: u32) -> Vec<HostId> {
        let knows_more =
            |&host: &HostId| self.reply(host).is_some_and(|it| it.answer.protocol() > protocol);
        self.answering().filter(knows_more).collect()
    }

    /// Has all hosts use this build's version of the protocol. No earlier release starts afterwards.
    pub fn finalize_upgrade(&mut self) -> Result<()> {
        self.ensure_answers()?;
        let later = self.hosts_beyond(PEER_VERSION);
        ensure!(
            later.is_empty(),
            "hosts {} run a later release than this command; use theirs",
            list(&later)
        );
        if self.cluster.required_protocol() < PEER_VERSION {
            if let Some(why) = self.obstacle_to_finalizing() {
                bail!("nothing was changed, since {why}");
            }
            self.decree(Upgrade { protocol: PEER_VERSION, is_active: false })?;
        }
        if self.protocol() < PEER_VERSION {
            // A host answers only once it has stored all decrees.
            self.wait(Self::obstacle_to_finalizing)?;
            self.decree(Upgrade { protocol: PEER_VERSION, is_active: true })?;
        }
        // An earlier release may have left a rotation unfinished, and noted no certificates. Each host has just shown its own.
        self.retire_authorities()
    }

    fn obstacle_to_finalizing(&self) -> Option<String> {
        let ready = self.hosts_beyond(PEER_VERSION - 1);
        let (silent, old): (Vec<_>, Vec<_>) =
            (self.cluster.present().filter(|it| !ready.contains(it)))
                .partition(|&host| self.reply(host).is_none());
        if !old.is_empty() {
            return Some(format!("hosts {} run the previous release", list(&old)));
        }
        (!silent.is_empty()).then(|| {
            format!("hosts {} do not answer; start, replace or remove them", list(&silent))
        })
    }

    /// Returns the hosts that some daemon still waits for. No daemon stores the excuse.
    pub fn upgrade_without(&self, excused: &[HostId]) -> Result<Vec<HostId>> {
        excused.iter().try_for_each(|&host| self.ensure_present(host))?;
        let action = Some(Excuse { hosts: excused.to_vec() }.into());
        let order = Order { action, ..Order::default() };
        let ask = |host| line::ask_at_once(&self.cluster, &self.credentials, host, order.clone());
        let answers = thread::scope(|scope| {
            let asking =
                Vec::from_iter(self.cluster.present().map(|it| scope.spawn(move || ask(it))));
            Vec::from_iter(asking.into_iter().flat_map(|it| it.join().expect("it does not panic")))
        });
        ensure!(!answers.is_empty(), "no host answers that runs this version");
        let awaited = BTreeSet::from_iter(answers.into_iter().flat_map(|it| it.upgrade_awaits));
        Ok(awaited.into_iter().collect())
    }
}
