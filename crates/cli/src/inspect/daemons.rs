//! Finding the daemons of this machine.

use std::{
    env,
    path::{Path, PathBuf},
};

use amalgam_daemon::{Cluster, HostConfig, setup::Layout};
use amalgam_wire::HostId;
use anyhow::{Context, Result, ensure};

use crate::DEFAULT_DIRECTORY;

const INSTALLED_DIRECTORY: &str = "/etc/amalgam";
pub const INSTALLED_SOCKET: &str = "/run/amalgam/socket";
const CONFIG: &str = "amalgam.toml";

/// Which daemons a command talks to.
#[derive(Clone, clap::Args)]
pub struct Daemons {
    /// A cluster's directory, or one host's [default: $AMALGAM_SOCKET, ./.amalgam, or the installed daemon]
    #[arg(long, value_hint = clap::ValueHint::DirPath)]
    dir: Option<PathBuf>,
    /// A daemon's socket, instead of --dir
    #[arg(long, conflicts_with = "dir")]
    socket: Option<PathBuf>,
}

impl Daemons {
    /// The sockets on this machine, each with its host if a file says so.
    pub fn sockets(&self) -> Result<Vec<(Option<HostId>, PathBuf)>> {
        if let Some(socket) = self.bare_socket() {
            return Ok(vec![(None, socket)]);
        }
        let directory = self.directory();
        if directory.join(CONFIG).exists() {
            let config = HostConfig::load(&directory.join(CONFIG))?;
            return Ok(vec![(Some(config.host), config.socket)]);
        }
        let layout = Layout(directory.into());
        let cluster = Cluster::load(&layout.cluster_file())
            .context("found no cluster; start one with `amalgam up`, or name one with --dir")?;
        // The directory may also hold the files of hosts that run elsewhere.
        let here = cluster.present().filter(|&host| layout.socket(host).exists());
        let sockets: Vec<_> = here.map(|host| (Some(host), layout.socket(host))).collect();
        ensure!(!sockets.is_empty(), "every host of {} is down, or elsewhere", directory.display());
        Ok(sockets)
    }

    /// The cluster file, if it is at hand.
    pub fn cluster(&self) -> Option<Cluster> {
        let installed = Some(PathBuf::from(INSTALLED_SOCKET));
        if self.bare_socket().is_some() && self.bare_socket() != installed {
            return None;
        }
        let config = HostConfig::load(&self.directory().join(CONFIG));
        let shared = |_| Cluster::load(&Layout(self.directory().into()).cluster_file());
        config.map(|config| config.cluster).or_else(shared).ok()
    }

    /// The config of one host. In a cluster's directory it has to be named.
    pub fn config(&self, host: Option<HostId>) -> Result<HostConfig> {
        let own = self.directory().join(CONFIG);
        let config = match (self.bare_socket(), host) {
            (Some(socket), _) => config_with(&socket)?,
            _ if own.exists() => HostConfig::load_copy(&own)?,
            (_, Some(host)) => HostConfig::load(&Layout(self.directory().into()).config(host))?,
            _ => anyhow::bail!("name a host's directory with --dir, or a host with --host"),
        };
        ensure!(host.is_none_or(|host| host == config.host), "this is host {}", config.host);
        Ok(config)
    }

    fn bare_socket(&self) -> Option<PathBuf> {
        let installed = || {
            let is_meant = !Path::new(DEFAULT_DIRECTORY).exists();
            Some(PathBuf::from(INSTALLED_SOCKET)).filter(|socket| is_meant && socket.exists())
        };
        let named = self.socket.clone().or_else(|| env::var_os("AMALGAM_SOCKET").map(Into::into));
        named.or_else(installed).filter(|_| self.dir.is_none())
    }

    fn directory(&self) -> &Path {
        let defaults = [DEFAULT_DIRECTORY, INSTALLED_DIRECTORY].map(Path::new);
        let found = || defaults.into_iter().find(|path| path.exists()).unwrap_or(defaults[0]);
        self.dir.as_deref().unwrap_or_else(found)
    }
}

/// The config that names this socket: the one beside it, or the installed one.
fn config_with(socket: &Path) -> Result<HostConfig> {
    // The daemon may be down, and its socket gone.
    let place =
        |it: &Path| Some((it.with_file_name(".").canonicalize().ok()?, it.file_name()?.to_owned()));
    for path in [socket.with_file_name(CONFIG), Path::new(INSTALLED_DIRECTORY).join(CONFIG)] {
        let config = path.exists().then(|| HostConfig::load(&path)).transpose()?;
        if let Some(config) = config.filter(|it| {
            it.socket == socket || place(socket).is_some() && place(&it.socket) == place(socket)
        }) {
            return Ok(config);
        }
    }
    anyhow::bail!(
        "found no config that names {}; name the host's directory with --dir",
        socket.display()
    )
}
