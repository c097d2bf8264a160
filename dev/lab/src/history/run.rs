//! The lines that a trace and its history share: the header and the faults.

use std::{fmt, ops::Range};

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use super::is_false;

/// The first line of a trace, repeated as the first line of its history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Header {
    /// The version of the format.
    pub trace: u32,
    /// What the trace calls itself.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub name: String,
    /// How many hosts there are.
    pub hosts: u16,
    /// The services that every host runs.
    pub services: Vec<Service>,
    /// How far the clocks of the recording machines may differ.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clock_error_us: Option<u64>,
    /// Our addition to the format: for each host, the hosts that hold its coordinator's replicas,
    /// itself included. With it the checker can tell more often that a majority was in reach.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replica_groups: Option<Vec<Vec<u16>>>,
    /// Fields that we do not know, which a history must repeat.
    #[serde(flatten)]
    pub unknown: Map<String, Value>,
}

impl Header {
    /// A header with nothing optional in it.
    pub fn new(name: impl Into<String>, hosts: u16, services: Vec<Service>) -> Self {
        Self {
            trace: 1,
            name: name.into(),
            hosts,
            services,
            clock_error_us: None,
            replica_groups: None,
            unknown: Map::new(),
        }
    }

    /// The hosts that may run the same instance of this service as `host`. Its cells go by the first.
    pub fn candidates(&self, host: u16, service: u16) -> Range<u16> {
        let size = self.standbys(service).saturating_add(1);
        let first = host - host % size;
        first..first.saturating_add(size).min(self.hosts)
    }

    /// See [`Service::standbys`].
    pub fn standbys(&self, service: u16) -> u16 {
        self.services.get(usize::from(service)).and_then(|it| it.standbys).unwrap_or(0)
    }

    /// Whether this service starts again from nothing after a kill.
    pub fn is_volatile(&self, service: u16) -> bool {
        self.services.get(usize::from(service)).is_some_and(|it| it.state == State::Volatile)
    }
}

/// One of the services that every host runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Service {
    /// Its name.
    pub name: String,
    /// Whether its cells outlive it.
    pub state: State,
    /// Our addition to the format: host 0 runs it with the next so many hosts as standbys, and so on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub standbys: Option<u16>,
    /// Our addition too: its store opts in to early locks.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub early_locks: bool,
    /// Fields that we do not know, which a history must repeat.
    #[serde(flatten)]
    pub unknown: Map<String, Value>,
}

impl Service {
    /// A service with nothing optional about it.
    pub fn new(name: impl Into<String>, state: State) -> Self {
        Self { name: name.into(), state, standbys: None, early_locks: false, unknown: Map::new() }
    }
}

/// What becomes of a service's cells when it is killed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// Every committed write is still there.
    Recoverable,
    /// They start again from nothing.
    Volatile,
}

/// Something bad that happens to some hosts for a while.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// What happens.
    #[serde(flatten)]
    pub kind: FaultKind,
    /// When it begins.
    pub at_us: u64,
    /// To whom it happens.
    pub hosts: Vec<u16>,
    /// How long until the processes are started or the link is back; `None` is until the load ends.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub for_us: Option<u64>,
}

impl Fault {
    /// When it is healed; the end of time if it lasts until the load ends.
    pub fn until_us(&self) -> u64 {
        self.for_us.map_or(u64::MAX, |for_us| self.at_us.saturating_add(for_us))
    }
}

/// The kinds of [`Fault`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "fault", rename_all = "snake_case")]
pub enum FaultKind {
    /// The recovery manager and every service are killed.
    Kill,
    /// The recovery manager alone is killed.
    KillManager,
    /// One service is killed.
    KillService {
        /// Its index.
        service: u16,
    },
    /// All the host's processes stand still.
    Pause,
    /// Packets between these hosts and all others vanish.
    Cut {
        /// Only the packets that these hosts send.
        #[serde(default, skip_serializing_if = "is_false")]
        one_way: bool,
    },
    /// Packets between these two hosts vanish.
    CutLink,
    /// A kill that also loses whatever was not fsynced.
    PowerLoss,
    /// A kill from which the host returns with an empty disk.
    Wipe,
    /// A kill from which the host returns with an old disk.
    Rollback {
        /// The time that the disk goes back to.
        to_us: u64,
    },
    /// Each fsync takes longer.
    SlowDisk {
        /// By how much.
        fsync_us: u64,
    },
    /// An operator moves a service with standbys to this host.
    Move {
        /// Its index.
        service: u16,
    },
}

impl FaultKind {
    /// Whether the host's recovery manager dies.
    pub fn kills_manager(self) -> bool {
        matches!(
            self,
            Self::Kill | Self::KillManager | Self::PowerLoss | Self::Wipe | Self::Rollback { .. }
        )
    }

    /// Whether this service, if it is volatile, loses its cells.
    pub fn resets(self, service: u16) -> bool {
        self.kills_manager() || self == Self::KillService { service }
    }
}

impl fmt::Display for FaultKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Kill => "kill",
            Self::KillManager => "kill_manager",
            Self::KillService { .. } => "kill_service",
            Self::Pause => "pause",
            Self::Cut { .. } => "cut",
            Self::CutLink => "cut_link",
            Self::PowerLoss => "power_loss",
            Self::Wipe => "wipe",
            Self::Rollback { .. } => "rollback",
            Self::SlowDisk { .. } => "slow_disk",
            Self::Move { .. } => "move",
        })
    }
}
