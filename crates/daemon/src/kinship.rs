//! Whether a log that names no cluster is this one's. Only those before format 5 name none.
//!
//! Each start of a replica draws an incarnation, which the other members write down. So the logs of one cluster
//! share some, and those of two clusters share none.

use std::collections::{BTreeMap, BTreeSet};

use amalgam_core::log::{Naming, naming};
use amalgam_wire::{
    HostId,
    replica::{Content, Frame},
};
use anyhow::{Result, ensure};
use prost::Message;

use crate::{HostConfig, examine::ReadOnly};

const TOLD_MAX: usize = 64;

pub struct Kinship {
    incarnations: BTreeSet<u64>,
    /// The guardians of a log that names no cluster, and whether each has shown one of those incarnations, or only others.
    guardians: BTreeMap<HostId, Option<bool>>,
}

impl Kinship {
    pub fn read(config: &HostConfig) -> Result<Self> {
        let mut incarnations = BTreeSet::new();
        config.read_log(|_, frame| {
            if let Ok(Some(Content::Promises(it))) = Frame::decode(frame).map(|it| it.content) {
                incarnations.extend(it.incarnations.into_iter().filter(|&it| it != 0));
            }
        })?;
        let is_in_doubt =
            !incarnations.is_empty() && naming(&mut ReadOnly::new(&config.log))? == Naming::Unnamed;
        let map = config.cluster.placement();
        let guardians = map.guardians(config.host).iter().filter(|_| is_in_doubt);
        Ok(Self { incarnations, guardians: guardians.map(|&it| (it, None)).collect() })
    }

    pub fn latest(&self) -> Vec<u64> {
        self.incarnations.iter().rev().take(TOLD_MAX).copied().collect()
    }

    pub fn note(&mut self, peer: HostId, theirs: &[u64]) {
        let is_kin = theirs.iter().any(|it| self.incarnations.contains(it));
        // A guardian may have left the group, and another host have taken its seat.
        if is_kin || self.guardians.contains_key(&peer) && !theirs.is_empty() {
            let known = self.guardians.entry(peer).or_default();
            *known = Some(is_kin).max(*known);
        }
    }

    /// Whether one guardian has raised a doubt, so that this host's answer is needed too.
    pub fn awaits(&self, host: HostId) -> bool {
        self.count(false) > 0 && self.guardians.get(&host) == Some(&None)
    }

    /// Fails if more logs contradict this one than agree with it, itself included.
    pub fn check(&self) -> Result<()> {
        ensure!(
            self.count(false) <= 1 + self.count(true),
            "its segments share no history with its guardians' logs, so they are another \
             cluster's. Move them away to rebuild the log"
        );
        Ok(())
    }

    fn count(&self, is_kin: bool) -> usize {
        self.guardians.values().filter(|&&it| it == Some(is_kin)).count()
    }
}
