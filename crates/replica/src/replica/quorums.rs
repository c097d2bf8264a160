//! How many replicas of a group each step needs.
//!
//! | replicas                                   | 1 | 2 | 3 | 4 | 5 | 6 |
//! | ------------------------------------------ | - | - | - | - | - | - |
//! | to commit, elect, confirm or prove         | 1 | 2 | 2 | 3 | 4 | 4 |
//! | to include one of every majority           | 1 | 1 | 2 | 2 | 3 | 3 |
//! | to answer a replica that has rebooted      | 1 | 2 | 3 | 4 | 5 | 5 |
//! | to show that replica a log that may be old | 1 | 2 | 3 | 3 | 4 | 4 |
//!
//! A disk can go back in time unnoticed, as when a backup is restored. Six is the smallest group that
//! bears two such disks and still recovers from a power loss with one host down: a commit is on four
//! disks, five answers include three of those, and one of the three is sound.

use std::time::Duration;

/// A recovering replica that has its count waits this long for the rest, whose answers may make up for a third bad disk.
/// That is what the 5 s of a decision leave beside a comparison of logs.
pub const STRAGGLER_WAIT: Duration = Duration::from_secs(1);

/// How many disks of a group may have lost what they acknowledged, without a commit being lost.
pub const BAD_DISKS_BORNE: usize = 2;

/// The sizes of a group's quorums. Each includes the replica that counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quorums {
    /// All the group's replicas.
    pub replicas: usize,
    /// It takes so many to commit an entry, to elect or confirm a leader, and to prove an entry from memory.
    pub commit: usize,
    /// Every commit is on at least so many disks, whatever settings its leader had.
    pub majority: usize,
    /// Any so many include a member of every majority.
    pub overlap: usize,
    /// A recovering replica hears so many, unless enough up-to-date replicas answer it.
    pub recovery: usize,
    /// So many of those must have a log. Then each commit is in two of the logs, of which one may be old.
    pub recovery_logs: usize,
    /// So many must have kept their memory, to show that no entry is lost which was proved from memory.
    pub memory: usize,
}

impl Quorums {
    /// The quorums of a group with so many replicas.
    pub fn of(replicas: usize) -> Self {
        assert!(replicas > 0, "a group has a replica");
        let majority = replicas / 2 + 1;
        let overlap = replicas - majority + 1;

        // Two majorities of an odd number may share only a machine that was rolled back, and has
        // forgotten the first. So they take one replica more. Three cannot, or no host could die.
        let may_share_only_one = replicas % 2 == 1 && replicas >= 5;
        let takes_one_more = may_share_only_one && !planted!("five-go-by-a-majority");
        let commit = majority + usize::from(takes_one_more);
        let bears_rollback = 2 * commit - replicas >= 2 && !planted!("two-witnesses-suffice");

        let quorums = Self {
            replicas,
            commit,
            majority,
            overlap,
            recovery: replicas.min(overlap + BAD_DISKS_BORNE),
            recovery_logs: replicas.min(overlap + 1),
            memory: replicas - commit + 1 + usize::from(bears_rollback),
        };
        for size in [commit, overlap, quorums.recovery, quorums.recovery_logs] {
            assert!(size <= replicas && size + majority > replicas, "{quorums:?} must intersect");
        }
        assert!(quorums.memory <= replicas && quorums.memory + commit > replicas);
        quorums
    }

    /// So many of a replica's peers include one of every majority. A replica that is alone needs none.
    pub fn overlap_of_others(self) -> usize {
        self.overlap.min(self.replicas - 1)
    }

    /// Whether a recovery can do without some replica. Such a group goes by the count of answers alone.
    /// A smaller one also weighs evidence of bad disks, and takes a census.
    pub fn recovers_by_count(self) -> bool {
        self.recovery < self.replicas
    }

    /// Whether a rolled-back machine and one that missed a commit would be enough to vouch for a replica that has
    /// forgotten it, while another holder could still be asked. That is so only in a group of four.
    pub fn rollback_can_mislead(self) -> bool {
        !self.recovers_by_count()
            && self.overlap_of_others() < self.replicas - 1
            && self.overlap_of_others() <= self.replicas - self.commit + 1
    }
}

/// How many replicas it takes to commit. For a dissolved group that is one, which it never has.
pub fn quorum(replicas: usize) -> usize {
    Quorums::of(replicas.max(1)).commit
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sizes_are_those_of_the_table() {
        let row = |size: fn(Quorums) -> usize| [1, 2, 3, 4, 5, 6].map(|it| size(Quorums::of(it)));
        assert_eq!(row(|it| it.commit), [1, 2, 2, 3, 4, 4]);
        assert_eq!(row(|it| it.overlap), [1, 1, 2, 2, 3, 3]);
        assert_eq!(row(|it| it.recovery), [1, 2, 3, 4, 5, 5]);
        assert_eq!(row(|it| it.recovery_logs), [1, 2, 3, 3, 4, 4]);
    }

    #[test]
    fn a_recovery_by_count_hears_more_holders_of_each_commit_than_may_be_bad() {
        for replicas in 1..=64 {
            let quorums = Quorums::of(replicas);
            assert_eq!(quorums.recovers_by_count(), replicas >= 6);
            assert_eq!(quorums.rollback_can_mislead(), replicas == 4);
            let holders_heard = quorums.recovery + quorums.majority - replicas;
            assert!(holders_heard > BAD_DISKS_BORNE || replicas < 4);
        }
    }
}
