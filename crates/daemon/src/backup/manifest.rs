//! What one cut is made of. On disk it is a line with a SHA-256, and then the JSON that this covers.

use std::collections::BTreeMap;

use amalgam_wire::{HostId, Lsn, fleet::NameService};
use anyhow::{Result, ensure};
use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::Member;

/// All that is needed to restore a cut, besides its pieces.
#[derive(Deserialize, Serialize)]
pub struct Manifest {
    /// By id, the removed ones too.
    pub hosts: Vec<Host>,
    /// A host whose group was dissolved has none.
    pub logs: BTreeMap<HostId, Log>,
    /// How many each log had.
    pub replicas: u32,
    /// The setting of the whole fleet.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub machines_are_never_rolled_back: bool,
    /// One for each service that keeps state outside the log.
    pub restore_points: Vec<RestorePoint>,
    /// The decrees that name services.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub services: Vec<NameService>,
    /// In words: each host's config that it lacks, and each service whose newest copy it may lack.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub notes: Vec<String>,
    /// It lacks the config of a host that was running.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_a_config: bool,
}

/// Where a service's outside state, such as a database, must be restored to.
#[derive(Clone, Deserialize, Serialize)]
pub struct RestorePoint {
    /// Where the service ran.
    pub host: HostId,
    /// Its name.
    pub service: String,
    /// The point's name, if it was made.
    pub name: Option<String>,
    /// Or else why not.
    pub failure: Option<String>,
}

#[derive(Deserialize, Serialize)]
pub struct Host {
    pub member: Member,
    pub is_removed: bool,
    /// See [`Member::is_unsettled`].
    pub is_unsettled: bool,
    /// Its `amalgam.toml`.
    pub config: Option<Piece>,
}

#[derive(Deserialize, Serialize)]
pub struct Log {
    /// An encoded `LedgerImage`.
    pub ledger: Piece,
    /// Each server's records, in order. The first run may begin below its tail.
    pub streams: BTreeMap<String, Vec<Run>>,
}

/// Records of one server that follow each other, as an encoded `Copies`.
#[derive(Deserialize, Serialize)]
pub struct Run {
    pub first: Lsn,
    pub next: Lsn,
    pub piece: Piece,
}

/// A file that is named for its contents.
#[derive(Deserialize, Serialize, PartialEq, Eq, PartialOrd, Ord)]
pub struct Piece {
    #[serde(with = "hex")]
    pub sha256: [u8; 32],
    pub bytes: u64,
}

impl Piece {
    pub fn of(contents: &[u8]) -> Self {
        let sha256 = digest(&SHA256, contents).as_ref().try_into().expect("it has 32 bytes");
        Self { sha256, bytes: contents.len() as u64 }
    }

    pub fn name(&self) -> String {
        hex::encode(self.sha256)
    }
}

impl Manifest {
    /// Whether it has all that a restore needs.
    pub fn is_whole(&self) -> bool {
        !self.lacks_a_config && self.restore_points.iter().all(|it| it.name.is_some())
    }

    /// The size of all its pieces. Other cuts share most of them.
    pub fn bytes(&self) -> u64 {
        self.pieces().map(|it| it.bytes).sum()
    }

    pub(crate) fn pieces(&self) -> impl Iterator<Item = &Piece> {
        let configs = self.hosts.iter().flat_map(|it| &it.config);
        configs.chain(self.logs.values().flat_map(Log::pieces))
    }
}

impl Log {
    pub fn pieces(&self) -> impl Iterator<Item = &Piece> {
        self.streams.values().flatten().map(|run| &run.piece).chain([&self.ledger])
    }
}

pub fn encode(value: &impl Serialize) -> Result<Vec<u8>> {
    let body = serde_json::to_vec(value)?;
    Ok([Piece::of(&body).name().as_bytes(), b"\n", &body].concat())
}

pub fn decode<T: DeserializeOwned>(file: &[u8]) -> Result<T> {
    let mut lines = file.splitn(2, |&byte| byte == b'\n');
    let [sum, body] = [(); 2].map(|()| lines.next().unwrap_or_default());
    ensure!(sum == Piece::of(body).name().as_bytes(), "it is damaged");
    Ok(serde_json::from_slice(body)?)
}
