//! A host's guardians keep its config beside its log, so that a replacement gets the one that it last ran with.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::PathBuf,
};

use amalgam_core::Time;
use amalgam_wire::{HostId, fleet::ConfigCopy};

use crate::{
    HostConfig,
    chore::Chore,
    durably::{self, SECRET},
    links::{ConnectionId, Links},
    setup::ward_config_name,
};

/// This bounds what a peer can make a host store. A longer config is not passed on.
const BYTES_MAX: usize = 256 << 10;

pub struct WardConfigs {
    own: ConfigCopy,
    /// The links on which that has been sent.
    sent_on: BTreeMap<HostId, ConnectionId>,
    cluster_file: PathBuf,
    /// The latest from each ward in this run, as its file has it, and those that the disk still lacks.
    kept: BTreeMap<HostId, String>,
    unwritten: BTreeSet<HostId>,
    writing: Option<Chore<()>>,
}

impl WardConfigs {
    pub fn new(config: &HostConfig) -> Self {
        let (own, cluster_file) = (config.copy.clone(), config.cluster_file.clone());
        Self {
            own,
            sent_on: BTreeMap::new(),
            cluster_file,
            kept: BTreeMap::new(),
            unwritten: BTreeSet::new(),
            writing: None,
        }
    }

    /// It dials nobody for this, since a host that starts links with its guardians anyway.
    pub fn share(&mut self, reloaded: Option<ConfigCopy>, guardians: &[HostId], links: &mut Links) {
        if let Some(copy) = reloaded {
            self.own = copy;
            self.sent_on.clear();
        }
        for &guardian in guardians.iter().filter(|_| self.own.text.len() <= BYTES_MAX) {
            if let Some(link) = links.link_to(guardian)
                && self.sent_on.get(&guardian) != Some(&link)
            {
                self.sent_on.insert(guardian, link);
                links.gossip(guardian, self.own.clone());
            }
        }
    }

    pub fn keep(&mut self, ward: HostId, ConfigCopy { text, loaded_at }: ConfigCopy) {
        if text.len() <= BYTES_MAX {
            self.kept.insert(ward, format!("{loaded_at}\n{text}"));
            self.unwritten.insert(ward);
        }
    }

    /// This host's own, in the form in which its guardians keep it.
    pub fn own(&self) -> String {
        format!("{}\n{}", self.own.loaded_at, self.own.text)
    }

    /// The work of finding a ward's config, which may block.
    pub fn reading(&self, ward: HostId) -> impl FnOnce() -> Option<String> + use<> {
        let (kept, path) = (self.kept.get(&ward).cloned(), self.file(ward));
        || kept.or_else(|| fs::read_to_string(path).ok())
    }

    fn file(&self, ward: HostId) -> PathBuf {
        self.cluster_file.with_file_name(ward_config_name(ward))
    }

    pub fn flush(&mut self, now: Time) {
        if let Some(Err(error)) = self.writing.take_if(|it| it.is_done()).map(Chore::finish) {
            tracing::warn!("{error:#}");
        }
        if self.writing.is_none()
            && let Some(ward) = self.unwritten.pop_first()
        {
            let (path, contents) = (self.file(ward), self.kept[&ward].clone());
            let write = move || match fs::read_to_string(&path) {
                Ok(old) if old == contents => Ok(()),
                _ => durably::write(&path, &contents, SECRET),
            };
            self.writing = Chore::start(now, write).ok();
        }
    }

    pub fn wake_at(&self, now: Time) -> Option<Time> {
        self.writing.as_ref().map(|it| it.look_at(now))
    }
}
