//! What a replica does in its group, and whether it can go on at all.

use super::{leader::Leader, recovery::Recovery};
use crate::Time;

/// ```text
/// Learner ──► Recovering ──► Follower ◄──► Leader
///                 ▲──────────────┴────────────┘
///                 a new epoch, or a rival instance of this host
/// ```
pub enum Role {
    /// It has no seat, and so no vote: it copies the log to take a seat later, or it was set aside.
    Learner {
        invited_at: Time,
    },
    /// It asks the others what they hold, and answers the same question. It neither votes nor acknowledges.
    Recovering(Box<Recovery>),
    /// It votes and acknowledges, and may be a candidate.
    Follower,
    Leader(Box<Leader>),
}

impl Role {
    pub fn votes(&self) -> bool {
        matches!(self, Self::Follower | Self::Leader(_))
    }

    pub fn recovery(&self) -> Option<&Recovery> {
        if let Self::Recovering(recovery) = self { Some(recovery) } else { None }
    }

    pub fn recovery_mut(&mut self) -> Option<&mut Recovery> {
        if let Self::Recovering(recovery) = self { Some(recovery) } else { None }
    }

    pub fn leader(&self) -> Option<&Leader> {
        if let Self::Leader(leader) = self { Some(leader) } else { None }
    }

    pub fn leader_mut(&mut self) -> Option<&mut Leader> {
        if let Self::Leader(leader) = self { Some(leader) } else { None }
    }
}

/// It only ever gets worse, in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Condition {
    Sound,
    /// The group has committed other entries in the place of some that this replica has applied.
    Overruled,
    /// Its machine was rolled back while it ran.
    RolledBack,
    /// It does nothing: it was set aside, or the host is about to stop.
    Halted,
}
