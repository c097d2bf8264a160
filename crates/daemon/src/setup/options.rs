//! The part of an `amalgam.toml` that its operator has chosen: all but the host's name and its files.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt, fs,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    path::Path,
};

use anyhow::{Context, Result};
use toml::{Table, Value};

use super::Choices;
use crate::{Address, HostConfig, Member};

/// Keys are kept as they are written, so an option that a later release adds is carried over too.
#[derive(Clone, Debug, Default)]
pub struct Options {
    table: Table,
    /// Where the config that they come from had its log and its socket, unless that was the usual place.
    paths: Vec<String>,
}

impl Options {
    /// From the text of a whole config, which must be one that a daemon would accept.
    pub fn parse(text: &str) -> Result<Self> {
        HostConfig::check_text(text)?;
        let mut table: Table = text.parse()?;
        table.retain(|key, _| !matches!(key, "host" | "cluster" | "tls"));
        let unusual = |key: &str| {
            let path = table.remove(key).filter(|path| path.as_str() != Some(key))?;
            Some(format!("{key} = {path}"))
        };
        let paths = ["log", "socket"].into_iter().filter_map(unusual).collect();
        Ok(Self { table, paths })
    }

    /// Those of a config file, and in words what they are.
    pub fn read(path: &Path) -> Result<(Self, String)> {
        Self::read_with(path, Self::parse)
    }

    /// The same for a config in a backup, which cannot be edited. 0.2.0 took limits of 0, which become 1.
    pub(crate) fn read_stored(path: &Path) -> Result<(Self, String)> {
        let mut lifted = Vec::new();
        let (options, account) = Self::read_with(path, |text| {
            let mut keys = Self { table: text.parse()?, paths: Vec::new() }.by_key();
            for (key, value) in keys.iter_mut().filter(|(key, _)| key.starts_with("limits.")) {
                if value.as_integer() == Some(0) {
                    *value = 1.into();
                    lifted.push(format!(" Its {key} is 1, since 0 is no longer allowed."));
                }
            }
            match lifted.is_empty() {
                true => Self::parse(text),
                false => Self::parse(&Self::from_keys(keys).table.to_string()),
            }
        })?;
        Ok((options, account + &lifted.concat()))
    }

    /// Those of a config that a guardian keeps.
    pub fn of_guardians(text: &str) -> Result<(Self, String)> {
        let options = Self::parse(text).context("cannot use the config that its guardians keep")?;
        let account = options.account("the one that it has last loaded, which its guardians keep");
        Ok((options, account))
    }

    fn read_with(path: &Path, parse: impl FnOnce(&str) -> Result<Self>) -> Result<(Self, String)> {
        let read = || parse(&fs::read_to_string(path)?);
        let options = read().with_context(|| format!("cannot use {}", path.display()))?;
        let account = options.account(&format!("from {}", path.display()));
        Ok((options, account))
    }

    fn account(&self, source: &str) -> String {
        let mut account = format!("Its config is {source}: {self}.");
        if !self.paths.is_empty() {
            let paths = self.paths.join(", ");
            account += &format!(" Its files are in its directory, and not at {paths}.");
        }
        account
    }

    /// These choices, and nothing else.
    pub(crate) fn of(choices: &Choices) -> Result<Self> {
        let mut table =
            Table::from_iter([("settings".into(), Value::try_from(&choices.settings)?)]);
        if let Some(device) = &choices.vmclock {
            table.insert("vmclock".into(), Value::try_from(device)?);
        }
        Ok(Self { table, paths: Vec::new() })
    }

    /// Each value under its dotted key, such as `access.services.billing`.
    pub fn by_key(&self) -> BTreeMap<String, Value> {
        let (mut keys, mut tables) = (BTreeMap::new(), vec![(String::new(), &self.table)]);
        while let Some((prefix, table)) = tables.pop() {
            for (key, value) in table {
                match value {
                    // A service's lists of callers count as one value, which may be empty.
                    Value::Table(inner) if prefix != "access.calls." => {
                        tables.push((format!("{prefix}{key}."), inner))
                    }
                    _ => drop(keys.insert(format!("{prefix}{key}"), value.clone())),
                }
            }
        }
        keys
    }

    /// The reverse of [`Self::by_key`]. Tables nest two deep, and a service's name may have dots.
    pub(super) fn from_keys(keys: BTreeMap<String, Value>) -> Self {
        let mut root = Table::new();
        for (key, value) in keys {
            let mut path = Vec::from_iter(key.splitn(3, '.'));
            let last = path.pop().expect("a split has a part");
            let table = path.into_iter().fold(&mut root, |table, name| {
                let inner = table.entry(name).or_insert_with(|| Table::new().into());
                inner.as_table_mut().expect("no key is both a table and a value")
            });
            table.insert(last.into(), value);
        }
        Self { table: root, paths: Vec::new() }
    }

    /// Whether this key's value is an address of the host's own machine.
    pub fn is_address(key: &str) -> bool {
        matches!(key, "listen" | "metrics")
    }

    /// Whether this key grants a right over other hosts' data, or weakens a safeguard of their logs.
    pub fn is_fleet_wide(key: &str) -> bool {
        let is_of_one_service = ["access.services.", "access.calls"].map(|it| key.starts_with(it));
        key.starts_with("access.") && !is_of_one_service.contains(&true)
            || key == "settings.disks_are_never_restored"
    }

    /// With what `others` has for these keys, in the place of its own. That may take a right away, but gives none.
    pub fn updated(&self, keys: &BTreeSet<String>, others: &Self) -> Self {
        let own = self.by_key().into_iter().filter(|(key, _)| !keys.contains(key));
        let taken = others.by_key().into_iter().filter(|(key, _)| keys.contains(key));
        Self::from_keys(own.chain(taken).collect()).narrowed_by(self)
    }

    /// Where it serves metrics.
    pub(super) fn metrics(&self) -> Option<SocketAddr> {
        self.table.get("metrics")?.as_str()?.parse().ok()
    }

    pub(super) fn drop_metrics(&mut self) {
        self.table.remove("metrics");
    }

    /// For a host whose peers reach it at `new`. What named any address that `member` has had names the new one.
    pub fn moved(self, member: &Member, new: &Address) -> Self {
        let addresses = member.former_addresses.iter().chain([&member.address]);
        addresses.fold(self, |options, old| options.replace_address(old, new))
    }

    fn replace_address(mut self, old: &Address, new: &Address) -> Self {
        for (_, value) in self.table.iter_mut().filter(|(key, _)| Self::is_address(key)) {
            let Some(at) = value.as_str().and_then(|it| it.parse::<SocketAddr>().ok()) else {
                continue;
            };
            // A name may lead to another machine by now, which cannot bind any address of the old one.
            let is_same_machine = old.ip().is_some() && old.ip() == new.ip();
            let is_anywhere = at.ip().is_unspecified() || at.ip().is_loopback();
            let is_old = old.ips().contains(&at.ip()) || !is_same_machine && !is_anywhere;
            let ip = match &new.ips()[..] {
                ips if !is_old || ips.contains(&at.ip()) => at.ip(),
                &[first, ..] => first,
                [] if at.ip().is_loopback() => at.ip(),
                [] if at.is_ipv4() => Ipv4Addr::UNSPECIFIED.into(),
                [] => Ipv6Addr::UNSPECIFIED.into(),
            };
            let port = if at.port() == old.port() { new.port() } else { at.port() };
            *value = SocketAddr::new(ip, port).to_string().into();
        }
        self
    }

    /// The config of a new directory. `[settings]` comes last, so that a script can append to it.
    pub fn config_text(&self, host: &str) -> Result<String> {
        let (mut tables, values): (Table, Table) =
            self.table.clone().into_iter().partition(|(_, value)| value.is_table());
        let settings = tables.remove("settings").unwrap_or_else(|| Table::new().into());
        let (settings, gap) =
            (toml::to_string(&settings)?, if tables.is_empty() { "" } else { "\n" });
        Ok(format!(
            r#"# Paths count from the directory of this file.
host = "{host}"
cluster = "cluster.toml"
log = "log"
socket = "socket"
{values}
[tls]
authority = "authority.pem"
certificate = "host.pem"
key = "host.key"

{tables}{gap}[settings]
{settings}"#
        ))
    }
}

/// What the configs of other hosts suggest for one whose own is not known.
#[derive(Clone)]
pub struct Consensus {
    pub agreed: Options,
    /// The keys that some host has, and that do not suit every host alike.
    pub disputed: BTreeSet<String>,
}

impl Consensus {
    /// Of configs that are [moved](Options::moved) to `address`. The other hosts are at `neighbours`.
    pub fn of<'a>(
        configs: impl Iterator<Item = Options>,
        address: &Address,
        mut neighbours: impl Iterator<Item = &'a Address>,
    ) -> Self {
        let configs = Vec::from_iter(configs.map(|it| it.by_key()));
        // Two daemons on one machine cannot share a port.
        let is_alone = neighbours.all(|other| other.machine() != address.machine());
        let keys = BTreeMap::from_iter(configs.iter().flatten());
        let (mut agreed, mut disputed) = (BTreeMap::new(), BTreeSet::new());
        for (key, value) in keys {
            let is_agreed = configs.iter().all(|other| other.get(key) == Some(value));
            if is_agreed && (is_alone || key != "metrics") {
                agreed.insert(key.clone(), value.clone());
            } else {
                disputed.insert(key.clone());
            }
        }
        Self { agreed: Options::from_keys(agreed), disputed }
    }

    /// What is agreed, and in words what that is and what it lacks.
    pub fn into_options(self) -> (Options, String) {
        let (agreed, missing) = (&self.agreed, self.name_what_is_missing(&self.agreed));
        let account = format!("Its config has what the other hosts share: {agreed}.{missing}");
        (self.agreed, account)
    }

    /// A sentence with the disputed keys that these options lack, if there are any.
    pub fn name_what_is_missing(&self, options: &Options) -> String {
        let has = options.by_key();
        let missing = self.disputed.iter().filter(|key| !has.contains_key(*key));
        match Vec::from_iter(missing.cloned()).join(", ").as_str() {
            "" => String::new(),
            keys => format!(" It lacks {keys}, which other hosts set, each in its own way."),
        }
    }
}

impl fmt::Display for Options {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match Vec::from_iter(self.by_key().into_keys()).join(", ").as_str() {
            "" => f.write_str("only the defaults, with no [access] and no metrics"),
            keys => f.write_str(keys),
        }
    }
}

#[test]
fn lists_of_callers_are_carried_over_whole() {
    let text = "[access.calls]\nclosed = {}\n'a.b' = { callers = ['web'], readers = ['*'] }";
    let options = Options { table: text.parse().unwrap(), paths: Vec::new() };
    assert_eq!(Options::from_keys(options.by_key()).table, options.table);
}
