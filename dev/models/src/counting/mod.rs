//! Recovery by counting, played with random seeds, since six replicas are too many to explore in full.
//!
//! A commit is on four disks of six. A replica that has rebooted hears from five, itself included. So it
//! hears from three of those four, and finds the commit even if two of their disks have gone back.
//! No replica's word counts for more than another's, and no host outside the group is asked.
//! The rules are named for six replicas, and hold likewise for five and four.

mod replica;
mod schedule;
mod world;

use self::{Broken::*, Fault::*, Rule::*, replica::HOSTS, schedule::play};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    HearFive,
    /// Four of the five have a log.
    FourWithLogs,
    /// Or else all six have answered, and three of them vote.
    ThreeVotersRebuildTheRest,
    /// An answer counts only if it names the very incarnations that the asker knows.
    SameIncarnations,
    AnswerWhileRecovering,
    TakeHighestTerm,
    /// A replica does not vote in the term in which it has recovered.
    SpendVote,
    /// Votes and acknowledgements do not count with those who know of a newer incarnation.
    VoidOldIncarnations,
    /// A message names every incarnation that its sender knows.
    PassOnIncarnations,
    /// A daemon that restarts and finds its marker votes at once. So only a voter leaves one.
    MarkOnlyAfterRecovery,
    NoAppendAcrossFork,
    NoVoteAcrossFork,
    /// A replica that is shown two branches waits, unless three followers hold one of them.
    NoRecoveryAcrossFork,
    /// Of the fault model: two bad disks at once, or any number of empty ones and one old one.
    TwoBadDisks,
    /// Of the fault model: only one of the two is a machine that was cloned or rolled back.
    OneRollback,
}

/// From the mildest to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Fault {
    /// Of the daemon alone, which keeps its marker.
    Restart,
    Reboot,
    Wipe,
    /// A reboot with an old disk.
    Restore,
    /// The machine goes back with its memory, and runs on.
    RollBack,
    /// A copy of the machine boots while the original runs on.
    Clone,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Broken {
    CommitLost,
    /// Less than a quorum holds a commit, even if all bad disks are counted. Two more would lose it.
    TooFewCopies,
    TwoLeaders,
    Stalled,
}

#[derive(Clone, Copy, Debug)]
struct Scenario {
    /// The members of each epoch, as bits.
    epochs: &'static [u8],
    faults: &'static [Fault],
    without: Option<Rule>,
}

impl Scenario {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn is_member(&self, host: usize, epoch: usize) -> bool {
        self.epochs.get(epoch).is_some_and(|members| members & 1 << host != 0)
    }

    fn members(&self, epoch: usize) -> impl Iterator<Item = usize> {
        (0..HOSTS).filter(move |&host| self.is_member(host, epoch))
    }

    fn newcomer(&self) -> Option<usize> {
        self.members(1).find(|&host| !self.is_member(host, 0))
    }

    fn hosts(&self) -> impl Iterator<Item = usize> {
        self.members(0).chain(self.newcomer())
    }

    /// Any two quorums share two replicas.
    fn quorum(&self, epoch: usize) -> usize {
        self.members(epoch).count().div_ceil(2) + 1
    }
}

const FIVE: &[u8] = &[0b1_1111];
const SIX: &[u8] = &[0b11_1111];
const MOVE: &[u8] = &[0b11_1111, 0b111_1101];
const FOUR_TO_FIVE: &[u8] = &[0b1111, 0b1_1111];
const FIVE_TO_SIX: &[u8] = &[0b1_1111, 0b11_1111];

const OLD_DISKS: &[Fault] = &[Restore];
const BAD_DISKS: &[Fault] = &[Restart, Reboot, Wipe, Restore];
const ROLLBACKS: &[Fault] = &[Restart, Reboot, Wipe, Restore, RollBack, RollBack];
const CLONES: &[Fault] = &[Restart, Reboot, Wipe, Restore, Clone];

/// Plays the first `COUNTING_SEEDS` seeds of each mix of faults.
/// Returns in how many the group had to commit after a power loss that left one host down.
fn play_all(epochs: &'static [u8]) -> usize {
    let seeds = std::env::var("COUNTING_SEEDS").map_or(5000, |it| it.parse().expect("a number"));
    let mut power_losses = 0;
    for faults in [OLD_DISKS, BAD_DISKS, ROLLBACKS, CLONES] {
        let scenario = Scenario { epochs, faults, without: None };
        for seed in 0..seeds {
            let result = play(&scenario, seed);
            assert_eq!(result.err(), None, "seed {seed} of {scenario:?}");
            power_losses += usize::from(result == Ok(true));
        }
    }
    power_losses
}

#[test]
fn five_or_six_replicas_keep_every_commit_and_open_with_one_host_down() {
    assert!(play_all(SIX) > 10_000);
    assert!(play_all(FIVE) > 10_000);
}

#[test]
fn a_change_of_members_needs_no_census() {
    assert!(play_all(MOVE) > 10_000);
}

#[test]
fn a_group_keeps_every_commit_while_it_grows() {
    play_all(FOUR_TO_FIVE);
    assert!(play_all(FIVE_TO_SIX) > 10_000);
}

/// Each search begins at a seed that is known to fail, and goes on if a change to the model has moved that.
#[test]
fn every_rule_is_needed() {
    for (rule, faults, first_seed, broken) in [
        (HearFive, OLD_DISKS, 231, TooFewCopies),
        (FourWithLogs, BAD_DISKS, 31_074, TooFewCopies),
        (ThreeVotersRebuildTheRest, BAD_DISKS, 28, Stalled),
        (SameIncarnations, OLD_DISKS, 33_974, TooFewCopies),
        (AnswerWhileRecovering, OLD_DISKS, 0, Stalled),
        (TakeHighestTerm, OLD_DISKS, 5623, TwoLeaders),
        (SpendVote, OLD_DISKS, 213, TwoLeaders),
        (VoidOldIncarnations, OLD_DISKS, 3151, TooFewCopies),
        (PassOnIncarnations, OLD_DISKS, 0, Stalled),
        (MarkOnlyAfterRecovery, BAD_DISKS, 170, TwoLeaders),
        (NoAppendAcrossFork, ROLLBACKS, 45, CommitLost),
        (NoVoteAcrossFork, ROLLBACKS, 428, CommitLost),
        (NoRecoveryAcrossFork, ROLLBACKS, 45, TooFewCopies),
        (TwoBadDisks, OLD_DISKS, 1869, TooFewCopies),
        (OneRollback, ROLLBACKS, 2459, TwoLeaders),
    ] {
        let scenario = Scenario { epochs: SIX, faults, without: Some(rule) };
        let seed = (first_seed..1_000_000).find(|&seed| play(&scenario, seed) == Err(broken));
        println!("without {rule:?}: {broken:?} in seed {seed:?}");
        assert!(seed.is_some(), "{rule:?}");
    }
}
