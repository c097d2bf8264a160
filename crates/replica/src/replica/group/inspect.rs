//! One replica, as an operator sees it.

use amalgam_wire::inspect::{Follower, Replica};

use super::{Disk, Group};
use crate::replica::directory::Directory;

impl Group {
    pub fn inspect(&self, disk: &Disk, directory: &Directory) -> Replica {
        let (members, last) = (&self.roster().members, self.node.last().index);
        let follower = |seat: usize| Follower {
            host: members[seat],
            lag: last.saturating_sub(self.node.matched(seat)),
            silent: self.is_silent(seat),
        };
        Replica {
            group: self.store.group,
            members: members.clone(),
            epoch: self.roster().epoch,
            term: self.node.term(),
            last,
            caught_up: self.is_caught_up(disk),
            stall: self.stall(directory),
            awaited: self.awaited(directory),
            awaits_operator: Some(self.awaits_operator(directory)),
            backfilling: Some(self.has_passed_gate(disk) && !self.is_caught_up(disk)),
            rebuilding: Some(self.store.promises.rebuilding),
            quorum: Some(self.quorums.commit as u32),
            leads: self.is_leader(),
            followers: self.others().filter(|_| self.is_leader()).map(follower).collect(),
        }
    }
}
