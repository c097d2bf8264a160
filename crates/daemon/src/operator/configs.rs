//! Carries a host's config over to its new directory, and finds settings that differ between hosts.
//!
//! A dead machine cannot be asked for its `amalgam.toml`. So each command keeps a copy of every config
//! that it can get, in the operator's directory. A copy may be out of date, and there may be none. So
//! the other hosts' configs count too, and the command stops rather than choose between them.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use amalgam_wire::{HostId, fleet::ReadConfig};
use anyhow::{Result, ensure};
use serde::Serialize;
use toml::Value;

use super::Fleet;
use crate::{
    Address,
    setup::{Options, options::Consensus},
};

/// The options for a new directory, and in words where they come from and what they lack.
type Inheritance = (Options, String);

/// A setting that the running hosts do not agree on.
#[derive(Serialize)]
pub struct Difference {
    /// Its key in `[settings]`.
    pub setting: String,
    /// Each value that is in effect, with the hosts that have it.
    pub values: BTreeMap<String, Vec<HostId>>,
}

impl Fleet {
    /// Keeps a copy of the config of each host that answers, and returns those configs.
    pub fn copy_configs(&self) -> BTreeMap<HostId, Options> {
        let replies = self.tell(self.answering().map(|host| (host, Some(ReadConfig {}.into()))));
        let mut configs = BTreeMap::new();
        for (host, reply) in replies {
            let Some(text) = reply.ok().and_then(|it| it.answer.remark) else { continue };
            // A file that is being edited must not displace a sound copy.
            let Ok(options) = Options::parse(&text) else { continue };
            configs.insert(host, options);
            let path = self.layout.config_copy(host);
            if fs::read_to_string(&path).ok().as_ref() != Some(&text) {
                let directory = path.parent().expect("it is in a directory");
                let written = fs::create_dir_all(directory).and_then(|()| fs::write(&path, text));
                if let Err(error) = written {
                    (self.narrate)(&format!("cannot keep {}: {error}", path.display()));
                }
            }
        }
        configs
    }

    /// For a host that moves to `address`. It fails if the host's config is in doubt.
    pub(super) fn inherit(
        &self,
        host: HostId,
        address: &Address,
        given: Option<&Path>,
    ) -> Result<Inheritance> {
        let (own, old_address) = (self.layout.config(host), self.address(host));
        let has_run_here = own.with_file_name("machine").exists() && own.exists();
        if let Some(path) = given.or(has_run_here.then_some(&own)) {
            return from_file(path, old_address, address);
        }
        let others = self.consensus(Some(host), address);
        let advice = "Nothing was changed. Name the amalgam.toml to take its options from with \
                      --config; there are copies of the hosts' in";
        let copies = self.layout.config_copy(host).with_file_name("");
        let Some(path) = newest([own, self.layout.config_copy(host)]) else {
            let disputed = others.disputed.iter().filter(|key| !Options::is_address(key));
            let disputed = Vec::from_iter(disputed.cloned());
            ensure!(
                disputed.is_empty(),
                "the config of host {host} is not at hand, and those of the other hosts differ in \
                 {}. {advice} {}",
                disputed.join(", "),
                copies.display()
            );
            return Ok(others.into_options());
        };
        let (copy, account) = from_file(&path, old_address, address)?;
        let (has, lacks) = (copy.by_key(), others.agreed.by_key());
        let differs = |(key, value): &(&String, &Value)| match has.get(*key) {
            Some(own) => own != *value && !Options::is_address(key),
            None => true,
        };
        let outdated = Vec::from_iter(lacks.iter().filter(differs).map(|(key, _)| key.as_str()));
        ensure!(
            outdated.is_empty(),
            "{} may be out of date: all other hosts have something else for {}. {advice} {}",
            path.display(),
            outdated.join(", "),
            copies.display()
        );
        let missing = others.name_what_is_missing(&copy);
        Ok((copy, account + &missing))
    }

    /// For a host that is new to the fleet.
    pub(super) fn first_options(
        &self,
        address: &Address,
        given: Option<&Path>,
    ) -> Result<Inheritance> {
        match given {
            Some(path) => from_file(path, address, address),
            None => Ok(self.consensus(None, address).into_options()),
        }
    }

    /// What the configs of the running hosts would each be at `address`.
    fn consensus(&self, except: Option<HostId>, address: &Address) -> Consensus {
        let configs = self.copy_configs().into_iter();
        let configs = configs.map(|(host, it)| it.moved(self.address(host), address));
        let neighbours = self.cluster.present().filter(|&host| Some(host) != except);
        Consensus::of(configs, address, neighbours.map(|host| self.address(host)))
    }

    /// The settings that are not the same on all hosts that answer. A default counts as its value.
    pub(super) fn differences(&self) -> Vec<Difference> {
        let mut all = BTreeMap::<String, BTreeMap<String, Vec<HostId>>>::new();
        for host in self.answering() {
            let text = self.reply(host).map_or("", |it| it.answer.settings());
            for (key, value) in text.parse::<toml::Table>().unwrap_or_default() {
                all.entry(key).or_default().entry(value.to_string()).or_default().push(host);
            }
        }
        all.retain(|_, values| values.len() > 1);
        all.into_iter().map(|(setting, values)| Difference { setting, values }).collect()
    }
}

fn from_file(path: &Path, old: &Address, new: &Address) -> Result<Inheritance> {
    Options::read(path).map(|(options, account)| (options.moved(old, new), account))
}

/// Of those that exist.
fn newest(paths: [PathBuf; 2]) -> Option<PathBuf> {
    let dated = paths.into_iter().filter_map(|it| Some((it.metadata().ok()?.modified().ok()?, it)));
    dated.max().map(|(_, path)| path)
}
