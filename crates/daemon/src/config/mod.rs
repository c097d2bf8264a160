//! The two files that a daemon starts from: its own config, and the cluster file that all share.
//! Whatever is wrong in them is reported with its line, and unknown keys are refused.

mod access;
mod address;
mod authorities;
mod cluster;
#[allow(missing_docs, reason = "public only for amalgam-fleet")]
mod decrees;
#[cfg(test)]
mod fuzz;
mod group;
mod limits;
mod protocol;
mod rollbacks;
mod settings;

use std::{
    fmt::Display,
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

pub(crate) use access::{Access, Identity, Rights};
pub use address::Address;
use amalgam_wire::{HostId, fleet::ConfigCopy};
use anyhow::{Context, Error, Result, anyhow};
pub use authorities::Authorities;
pub use cluster::{Cluster, Member};
pub use decrees::changes_file;
pub(crate) use limits::{Amounts, Limits, Resource};
pub use rollbacks::{NEVER_ROLLED_BACK, REPLICAS_SAFE, rollback_risk};
use serde::{Deserialize, de::DeserializeOwned};
pub use settings::Settings;
use toml::Spanned;

use crate::telemetry::traces::Collector;

/// All that one host's daemon is told.
#[derive(Debug)]
pub struct HostConfig {
    /// Its place in the cluster file.
    pub host: HostId,
    /// The cluster's map.
    pub cluster: Cluster,
    pub(crate) cluster_file: PathBuf,
    /// The directory of its shared log, which holds nothing else.
    pub log: PathBuf,
    /// Where local processes connect.
    pub socket: PathBuf,
    pub(crate) listen: SocketAddr,
    pub(crate) metrics: Option<SocketAddr>,
    pub(crate) traces: Option<Collector>,
    pub(crate) vmclock: Option<PathBuf>,
    pub(crate) tls: TlsFiles,
    /// What an operator may tune.
    pub settings: Settings,
    pub(crate) access: Access,
    pub(crate) limits: Limits,
    /// Where all this was read.
    pub(crate) path: PathBuf,
    pub(crate) copy: ConfigCopy,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ConfigFile {
    host: Spanned<String>,
    cluster: PathBuf,
    log: PathBuf,
    socket: PathBuf,
    listen: Option<SocketAddr>,
    /// Serves metrics and a health check, at 0.6 ms for a scrape. It is off because it opens a port
    /// with no authentication, and many daemons may share a machine. Turn it on wherever alerts are
    /// wanted, at an address that only the monitor reaches. See `journal/seeing.md`.
    metrics: Option<SocketAddr>,
    /// The URL to which the spans of traced transactions are posted. They show where one transaction's
    /// time went on each host. It is off because it needs a collector. Turn it on wherever owners pass a
    /// `traceparent`. See `journal/tracing.md`.
    traces: Option<Collector>,
    /// Makes the daemon refuse to start without the hypervisor's count of generations, so that this
    /// guard against a revert cannot lapse unnoticed. There is no gain to measure. It is off
    /// because most machines lack the device, and one that is there is read anyway. Turn it on
    /// wherever the device exists. See `journal/bugs/hypervisor-generation-was-ignored.md`.
    vmclock: Option<PathBuf>,
    tls: TlsFiles,
    #[serde(default)]
    settings: Settings,
    #[serde(default)]
    access: Access,
    #[serde(default)]
    limits: Limits,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct TlsFiles {
    pub authority: PathBuf,
    pub certificate: PathBuf,
    pub key: PathBuf,
}

impl HostConfig {
    /// Fails unless this is the text of a config. The files that it names need not be here.
    pub(crate) fn check_text(text: &str) -> Result<()> {
        toml::from_str::<ConfigFile>(text).map(drop).map_err(|error| match upgrade_step(&error) {
            Some(step) => anyhow!(step),
            None => error.into(),
        })
    }

    /// Where a config says that its log is, as it is written there.
    pub(crate) fn log_named_in(path: &Path) -> Result<PathBuf> {
        #[derive(Deserialize)]
        struct Named {
            log: PathBuf,
        }
        Ok(Document::read(path)?.parse::<Named>()?.log)
    }

    /// Reads a config and the cluster file that it names. Paths count from the config's directory.
    pub fn load(path: &Path) -> Result<Self> {
        Self::load_with(path, |base, named| base.join(named))
    }

    /// The same for a host's directory that may be a copy of an installed one, with its config added.
    pub fn load_copy(path: &Path) -> Result<Self> {
        match path.with_file_name("cluster.toml").exists() {
            true => Self::load_with(path, in_copy),
            false => Self::load(path),
        }
    }

    fn load_with(path: &Path, locate: fn(&Path, &Path) -> PathBuf) -> Result<Self> {
        let document = Document::read(path)?;
        let file: ConfigFile = document.parse()?;
        let locate = |named: PathBuf| locate(path.parent().unwrap_or(Path::new("")), &named);
        let cluster_file = locate(file.cluster);
        let authority = locate(file.tls.authority);
        let cluster = Cluster::load_under(&cluster_file, &authority)?;
        let name = file.host.get_ref();
        let Some(host) = cluster.find(name) else {
            let why = format!("the cluster file has no host named {name:?}");
            return Err(document.error(file.host.span().start, why));
        };
        let loaded_at = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        Ok(Self {
            host,
            copy: ConfigCopy { text: document.text, loaded_at },
            log: locate(file.log),
            socket: locate(file.socket),
            listen: file.listen.unwrap_or_else(|| cluster.hosts[host as usize].address.to_bind()),
            metrics: file.metrics,
            traces: file.traces,
            vmclock: file.vmclock.map(locate),
            tls: TlsFiles {
                authority,
                certificate: locate(file.tls.certificate),
                key: locate(file.tls.key),
            },
            settings: file.settings,
            access: file.access,
            limits: file.limits,
            path: path.to_owned(),
            cluster,
            cluster_file,
        })
    }
}

/// The package's config names its files by their full paths, in the directory of which this one is a copy.
pub(crate) fn in_copy(directory: &Path, named: &Path) -> PathBuf {
    directory.join(named.strip_prefix("/var/lib/amalgam").unwrap_or(named))
}

/// What to do, if the error is about a setting that an earlier release had, or that no host has by itself.
fn upgrade_step(error: &toml::de::Error) -> Option<&'static str> {
    match error.message().strip_prefix("unknown field `")?.split_once('`')?.0 {
        "machines_never_freeze" => Some(
            "the setting machines_never_freeze was removed in 0.2.0, because calls no longer use \
             leases. Delete that line from the config of every host",
        ),
        "machines_are_never_set_back" => Some(
            "the setting machines_are_never_set_back was removed in 0.2.0, because every commit now \
             survives a rollback. Delete that line from the config of every host",
        ),
        NEVER_ROLLED_BACK => Some(
            "the setting machines_are_never_rolled_back belongs to the whole fleet. Delete that line, \
             and run `amalgam fleet set machines_are_never_rolled_back=true`",
        ),
        _ => None,
    }
}

/// The text of a TOML file, kept so that errors can name their line.
struct Document<'a> {
    path: &'a Path,
    text: String,
}

impl<'a> Document<'a> {
    fn read(path: &'a Path) -> Result<Self> {
        let text = fs::read_to_string(path);
        Ok(Self { path, text: text.with_context(|| format!("cannot read {}", path.display()))? })
    }

    fn parse<T: DeserializeOwned>(&self) -> Result<T> {
        toml::from_str(&self.text).map_err(|error| {
            let why = upgrade_step(&error).unwrap_or(error.message());
            self.error(error.span().map_or(0, |span| span.start), why)
        })
    }

    fn error(&self, offset: usize, why: impl Display) -> Error {
        let line = 1 + self.text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
        anyhow!("{}, line {line}: {why}", self.path.display())
    }
}
