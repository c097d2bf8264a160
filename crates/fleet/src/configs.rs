//! Carries a host's config over to its new directory, and finds settings that differ between hosts.
//!
//! A dead machine cannot be asked for its `amalgam.toml`. So its guardians keep the one that it last loaded, and each
//! command keeps a copy of every config that it can get. The fleet may have changed its policy since. So the other
//! hosts' configs count too, and the command stops rather than choose between them.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
};

use amalgam_wire::{
    HostId,
    fleet::{ReadConfig, ReadWardConfig},
};
use anyhow::{Error, Result, bail, ensure};
use serde::Serialize;
use toml::Value;

use super::Fleet;
use amalgam_daemon::{
    Address,
    setup::{Found, LISTS_SINCE, Options, Traces, latest_loaded, name_changes, options::Consensus},
};

/// By host, with the text that they come from.
type Configs = BTreeMap<HostId, (Options, String)>;

/// What the hosts that answer say of their configs.
#[derive(Default)]
pub(super) struct Fetched {
    pub configs: Configs,
    /// Why a host that answers has given none that a daemon would accept.
    pub failures: BTreeMap<HostId, Error>,
    /// For each host that has given none, the keys that the others have changed since its copy was made.
    pub outdated: BTreeMap<HostId, BTreeSet<String>>,
}

/// A setting that the running hosts do not agree on.
#[derive(Serialize)]
pub struct Difference {
    /// Its key in `[settings]`.
    pub setting: String,
    /// Each value that is in effect, with the hosts that have it.
    pub values: BTreeMap<String, Vec<HostId>>,
}

impl Fleet {
    /// Keeps a copy of the config of each host that answers, and notes its certificate.
    pub fn copy_configs(&self) {
        self.fetch_configs();
    }

    /// The same, and returns those configs with their text, or why they cannot be had.
    pub(super) fn fetch_configs(&self) -> Fetched {
        let running = self.cluster.present().filter(|&it| self.is_running(it));
        let replies = self.tell(running.map(|host| (host, Some(ReadConfig {}.into()))));
        let mut fetched = Fetched::default();
        for (host, reply) in replies {
            let read = reply.and_then(|reply| {
                self.note_certificate(host, &reply.facts);
                let text = reply.answer.remark.unwrap_or_default();
                Ok((Options::parse(&text)?, text))
            });
            match read {
                Ok(config) => drop(fetched.configs.insert(host, config)),
                // A file that is being edited must not displace a sound copy.
                Err(error) => drop(fetched.failures.insert(host, error)),
            }
        }
        // The old copies show what has changed, so this comes before they are replaced.
        for host in self.cluster.present().filter(|it| !fetched.configs.contains_key(it)) {
            let keys = self.keys_changed_without(host, &fetched.configs);
            if !keys.is_empty() {
                self.keep(&self.outdated_note(host), &Vec::from_iter(keys.clone()).join("\n"));
            }
            fetched.outdated.insert(host, keys);
        }
        for (&host, (_, text)) in &fetched.configs {
            self.keep(&self.layout.config_copy(host), text);
            _ = fs::remove_file(self.outdated_note(host));
        }
        fetched
    }

    /// The keys in which a host's copy was like another host's config, and is like none any more.
    fn keys_changed_without(&self, host: HostId, now: &Configs) -> BTreeSet<String> {
        let noted = fs::read_to_string(self.outdated_note(host)).unwrap_or_default();
        let mut changed = BTreeSet::from_iter(noted.lines().map(String::from));
        let kept = |host| Some(self.kept_configs(host).next()?.0.by_key());
        let Some(own) = kept(host) else { return changed };
        let before = Vec::from_iter(now.keys().filter_map(|&other| kept(other)));
        let now = Vec::from_iter(now.values().map(|(options, _)| options.by_key()));
        let is_shared = |key, others: &[BTreeMap<String, Value>]| {
            others.iter().any(|it| it.get(key) == own.get(key))
        };
        let keys =
            now.iter().chain([&own]).flat_map(BTreeMap::keys).filter(|it| !Options::is_address(it));
        changed
            .extend(keys.filter(|&key| is_shared(key, &before) && !is_shared(key, &now)).cloned());
        changed
    }

    fn outdated_note(&self, host: HostId) -> PathBuf {
        self.layout.config_copy(host).with_extension("outdated")
    }

    /// The files here that may hold a host's config: the copy that a command has fetched, and that from which it began.
    fn kept_configs(&self, host: HostId) -> impl Iterator<Item = Found> + use<> {
        let paths = [self.layout.config_copy(host), self.layout.config(host)];
        paths.into_iter().filter_map(|it| Options::read(&it).ok())
    }

    /// The configs that these hosts run with, which may differ from their files. A host of 0.4.0 does not say.
    pub(super) fn loaded_configs(
        &self,
        hosts: impl Iterator<Item = HostId>,
    ) -> BTreeMap<HostId, Options> {
        let replies = self.tell(hosts.map(|ward| (ward, Some(ReadWardConfig { ward }.into()))));
        let loaded = replies.into_iter().filter_map(|(host, reply)| {
            let files = [reply.ok()?.answer.remark?];
            Some((host, Options::parse(latest_loaded(&files)?.0).ok()?))
        });
        loaded.collect()
    }

    /// What is left of the config of a host that gives none. A config grants rights, so one stolen key must not be able
    /// to dictate it. If only one guardian has the latest, this does without the guardians, and gives a file with that.
    pub(super) fn traces(
        &self,
        host: HostId,
        fetched: &Fetched,
    ) -> Result<(Traces, Option<PathBuf>)> {
        let members = self.group(host).map_or(Vec::new(), |it| it.members);
        let guardians = self.answering().filter(|it| members.contains(it));
        let replies =
            self.tell(guardians.map(|it| (it, Some(ReadWardConfig { ward: host }.into()))));
        let files = Vec::from_iter(replies.into_values().filter_map(|it| it.ok()?.answer.remark));
        let may_have_lists = !files.is_empty() || self.protocol() >= LISTS_SINCE;
        let mut traces = Traces {
            copies: self.kept_configs(host).collect(),
            has_log: may_have_lists
                && self.replicas().any(|(_, it)| it.group == host && it.index > 0),
            has_other_users: may_have_lists
                && fetched.configs.values().any(|(it, _)| it.has_access()),
            ..Traces::default()
        };
        let Some((text, guardians)) = latest_loaded(&files) else { return Ok((traces, None)) };
        let loaded = Options::of_guardians(text)?;
        if guardians > 1 || traces.copies.iter().any(|(it, _)| it.by_key() == loaded.0.by_key()) {
            traces.loaded = Some(loaded);
            return Ok((traces, None));
        }
        let path = self.layout.config_copy(host).with_extension("guarded.toml");
        self.keep(&path, text);
        Ok((traces, Some(path)))
    }

    /// What is known of the configs of a host that gives none. The one that it has last loaded is enough.
    pub(super) fn last_configs(&self, host: HostId) -> Vec<Options> {
        let loaded = self.traces(host, &Fetched::default()).ok().and_then(|(it, _)| it.loaded);
        let found = loaded.map_or_else(|| self.kept_configs(host).collect(), |it| vec![it]);
        found.into_iter().map(|(options, _)| options).collect()
    }

    /// A file that the operator has named may be old, or another host's, so it opens none of this host's servers.
    fn keep_lists(&self, host: HostId, (given, account): Found) -> Found {
        let last = self.last_configs(host);
        let kept = last.iter().fold(given.clone(), |kept, it| kept.within_lists_of(it));
        let lead = "The host had other lists of callers, so it allows only what both do in";
        let changes = name_changes(&given, &kept, lead);
        (kept, account + &changes)
    }

    /// For a host that moves to `address`. It fails if the host's config is in doubt.
    pub(super) fn inherit(
        &self,
        host: HostId,
        address: &Address,
        given: Option<&Path>,
    ) -> Result<Found> {
        let (own, member) = (self.layout.config(host), &self.cluster.hosts[host as usize]);
        let moved = |(options, account): Found| (options.moved(member, address), account);
        if let Some(path) = given {
            return Ok(moved(self.keep_lists(host, Options::read(path)?)));
        }
        let fetched = self.fetch_configs();
        let (mut traces, unconfirmed) = self.traces(host, &fetched)?;
        if let Some(path) = unconfirmed {
            bail!(
                "only one guardian says that host {host} has last loaded {}. Nothing was changed. Check \
                 that file, and name it or another with --config",
                path.display()
            );
        }
        if own.with_file_name("machine").exists() && own.exists() {
            // The host has run in this directory.
            (traces.own, traces.copies) = (Some(Options::read(&own)?), Vec::new());
        }
        let (is_own, has_trace) =
            (traces.own.is_some(), traces.loaded.is_some() || !traces.copies.is_empty());
        let others = self.consensus(&fetched, Some(host), address);
        let advice = "Nothing was changed. Name the amalgam.toml to take its options from with \
                      --config; there are copies of the hosts' in";
        let copies = self.layout.config_copy(host).with_file_name("");
        let found = traces.into_config(|| {
            let disputed = others.disputed.iter().filter(|key| !Options::is_address(key));
            let disputed = Vec::from_iter(disputed.cloned());
            ensure!(
                disputed.is_empty(),
                "the config of host {host} is not at hand, and those of the other hosts differ in \
                 {}. {advice} {}",
                disputed.join(", "),
                copies.display()
            );
            Ok(others.clone().into_options())
        })?;
        if is_own || !has_trace {
            return Ok(if is_own { moved(found) } else { found });
        }
        let (copy, account) = moved(found);
        let (has, lacks) = (copy.by_key(), others.agreed.by_key());
        let differs = |(key, value): &(&String, &Value)| match has.get(*key) {
            Some(own) => own != *value && !Options::is_address(key),
            None => true,
        };
        let mut outdated = BTreeSet::from_iter(lacks.iter().filter(differs).map(|(key, _)| key));
        outdated.extend(fetched.outdated.get(&host).into_iter().flatten());
        let is_unique =
            |key: &&String| !lacks.contains_key(*key) && !others.disputed.contains(*key);
        let is_compared =
            |key: &&String| Options::is_fleet_wide(key) && !fetched.configs.is_empty();
        outdated.extend(has.keys().filter(is_unique).filter(is_compared));
        let outdated = Vec::from_iter(outdated.into_iter().cloned());
        ensure!(
            outdated.is_empty(),
            "the config of host {host} may be out of date: all other hosts have something else for {}. {advice} {}",
            outdated.join(", "),
            copies.display()
        );
        let missing = others.name_what_is_missing(&copy);
        Ok((copy, account + &missing))
    }

    /// For a host that is new to the fleet.
    pub(super) fn first_options(&self, address: &Address, given: Option<&Path>) -> Result<Found> {
        match given {
            Some(path) => Options::read(path),
            None => Ok(self.consensus(&self.fetch_configs(), None, address).into_options()),
        }
    }

    /// What the configs of the running hosts would each be at `address`.
    pub(super) fn consensus(
        &self,
        fetched: &Fetched,
        except: Option<HostId>,
        address: &Address,
    ) -> Consensus {
        let configs = fetched.configs.iter().map(|(&host, (options, _))| (host, options.clone()));
        let configs =
            configs.map(|(host, it)| it.moved(&self.cluster.hosts[host as usize], address));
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
