//! A cluster's directory:
//!
//! ```text
//! cluster.toml
//! authority.pem, authority.key    signs the hosts' certificates; no daemon needs the key
//! configs/host-0.toml             the config that the host had at the last `amalgam fleet` command
//! certificates/host-0             which certificate it had then
//! host-0/                         all that this host needs: copy it to its machine
//!   amalgam.toml, cluster.toml, authority.pem, host.pem, host.key
//!   log/                          its disk; empty, it is rebuilt from the guardians
//! ```

use std::path::PathBuf;

use amalgam_wire::HostId;

/// Where the files of a cluster are.
#[derive(Clone, Debug)]
pub struct Layout(pub PathBuf);

impl Layout {
    /// The cluster file.
    pub fn cluster_file(&self) -> PathBuf {
        self.0.join("cluster.toml")
    }

    /// The certificate of its first authority.
    pub fn authority(&self) -> PathBuf {
        self.0.join("authority.pem")
    }

    /// The key of its present authority.
    pub fn authority_key(&self) -> PathBuf {
        self.0.join("authority.key")
    }

    /// A host's directory.
    pub fn host(&self, host: HostId) -> PathBuf {
        self.0.join(host_name(host))
    }

    /// A host's config.
    pub fn config(&self, host: HostId) -> PathBuf {
        self.host(host).join("amalgam.toml")
    }

    /// The operator's copy of a host's config.
    pub fn config_copy(&self, host: HostId) -> PathBuf {
        self.0.join("configs").join(host_name(host)).with_extension("toml")
    }

    /// The serial number and the digest of the certificate that a host was last seen with.
    pub fn certificate_note(&self, host: HostId) -> PathBuf {
        self.0.join("certificates").join(host_name(host))
    }

    /// A host's log directory.
    pub fn log(&self, host: HostId) -> PathBuf {
        self.host(host).join("log")
    }

    /// A host's socket.
    pub fn socket(&self, host: HostId) -> PathBuf {
        self.host(host).join("socket")
    }
}

pub fn host_name(host: HostId) -> String {
    format!("host-{host}")
}
