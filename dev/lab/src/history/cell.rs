//! Cells: the data that traces read and write.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::AttemptId;

/// A cell's key. Up to 24 bytes need no allocation, which matters at 100 million operations.
pub type Key = compact_str::CompactString;

/// Where a cell is.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CellId {
    /// The host's index.
    pub host: u16,
    /// The service's index.
    pub service: u16,
    /// The key within that service.
    pub key: Key,
}

impl CellId {
    /// The host, service and key, borrowed.
    pub fn address(&self) -> (u16, u16, &str) {
        (self.host, self.service, &self.key)
    }
}

impl fmt::Display for CellId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} (host {}, service {})", self.key, self.host, self.service)
    }
}

/// What a cell holds. The default is what it holds before any write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cell {
    /// The attempt that wrote it last.
    pub writer: Option<AttemptId>,
    /// The sum of all that was added to it.
    pub value: i64,
}

impl fmt::Display for Cell {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.writer {
            Some(writer) => write!(f, "{} written by {writer}", self.value),
            None => write!(f, "{} written by nobody", self.value),
        }
    }
}

/// A cell as it was read once all faults were healed and the cluster was quiet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Final {
    /// Which cell.
    #[serde(rename = "final")]
    pub cell: CellId,
    /// What it held.
    pub saw: Cell,
}
