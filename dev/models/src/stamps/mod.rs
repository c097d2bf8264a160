//! Stamps, by which no handler sees a mix although a machine is rolled back. **The daemon does not have them yet:**
//! `journal/stamps.md` has the design.
//!
//! A snapshot gives one host two histories, and its guardians store the entries of only one. The other runs handlers
//! and makes calls all the same. But its *cover*, the highest value among its proved entries, stays below every stamp
//! that the winner has given out since the snapshot. A release carries the stamps of all that it depends on. So values
//! that are newer than a cover never meet those that rest on it, unless a fresh proof shows that it is the winner's.
//!
//! Each seed plays a few random transactions on two or three hosts, with one rollback. A group of guardians is one
//! party. Left out are news, tokens, late calls, and restarts of hosts that have work under way.

mod env;
mod handlers;
mod host;
mod judge;
mod log;
mod message;
mod stories;
mod world;

use stories::STORIES;
use world::World;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A cover rises to a value that is part of the proved entry, and not to the time of the proof.
    ValueInTheEntry,
    /// A record's stamp is above the value of every earlier entry, whatever the clock says.
    StampAboveTheLog,

    /// A release is stamped no lower than its root's own stamp,
    StampOfTheRoot,
    /// than those of its ballots,
    StampsOfTheBallots,
    /// and than what its servers had seen.
    StampOfTheNeeds,
    AbortIsStamped,
    PrepareIsStamped,
    /// Whoever hears an outcome from the birth host's guardians gets its stamp too.
    StampInTheDecision,
    /// So does a server that hands its locks on before the decision is stored.
    EarlyPassIsStamped,

    /// Values from elsewhere reach a handler only once this host's cover has reached their `needs`.
    CallWaitsForItsNeeds,
    ReplyWaitsForItsNeeds,
    CommitWaitsForItsNeeds,

    /// If its server has seen a stamp above the call's `valid`, a handler gets nothing until the call is confirmed.
    CallWaitsIfNotValid,
    ReplyWaitsIfNotValid,
    /// A commit above the `valid` of a running handler waits until that is confirmed or stopped.
    CommitWaitsForHandlers,
    /// An owner's call without values is exempt from those rules, but only until its handler gets a reply.
    ReplyEndsTheExemption,
    ValidOfTheWholePath,
    ConfirmTheWholePath,

    /// A message that names a ballot of its receiver's other history stops that host.
    UnknownBallotHalts,
    /// A call that has come back to a host on its path is handed over only while that host awaits its own.
    OwnCallsAreAwaited,
    /// A call or reply that knows nothing of another call to the same server waits until both are confirmed.
    CallIsAudited,
    ReplyIsAudited,
    HeldReleaseRefusesCalls,

    SharedLocksShareSeen,
    /// A server gets no release above the ceiling that its host has logged,
    CeilingFirst,
    /// and after a restart it has seen that ceiling.
    RestartAtTheCeiling,
}

/// For each rule that no story needs, chance finds a mix.
const WITHOUT_A_STORY: [Rule; 4] = [
    Rule::CallWaitsForItsNeeds,
    Rule::UnknownBallotHalts,
    Rule::OwnCallsAreAwaited,
    Rule::CallIsAudited,
];

const SEEDS_OF_A_STORY: u64 = 1000;

fn assert_no_mix(seeds: u64) {
    let mut commits = 0;
    for seed in 0..seeds {
        let world = World::play(seed, None, true);
        assert_eq!(world.mix(), None, "seed {seed}");
        commits += world.commits() as u64;
    }
    println!("{seeds} seeds, {commits} commits");
    assert!(commits > seeds, "the runs stall too soon to show anything");
}

#[test]
fn no_handler_sees_a_mix() {
    assert_no_mix(10_000);
    for (number, story) in STORIES.into_iter().enumerate() {
        for seed in 0..SEEDS_OF_A_STORY {
            assert_eq!(World::tell(story, seed, None).mix(), None, "story {number}, seed {seed}");
        }
    }
}

#[test]
#[ignore = "it takes several minutes"]
fn no_handler_sees_a_mix_in_a_million_runs() {
    assert_no_mix(1_000_000);
}

#[test]
fn every_transaction_ends_if_nobody_is_rolled_back() {
    for seed in 0..3000 {
        let world = World::play(seed, None, false);
        assert!(world.has_ended_everything() && world.mix().is_none(), "seed {seed}");
    }
}

#[test]
fn leaving_out_any_rule_gives_a_mix() {
    let mut shown = Vec::new();
    for story in STORIES {
        for &rule in story.needs {
            let has_mix = |seed| World::tell(story, seed, Some(rule)).mix().is_some();
            assert!((0..SEEDS_OF_A_STORY).any(has_mix), "{rule:?}");
            shown.push(rule as usize);
        }
    }
    for rule in WITHOUT_A_STORY {
        let has_mix = |seed| World::play(seed, Some(rule), true).mix().is_some();
        assert!((0..100_000).any(has_mix), "{rule:?}");
        shown.push(rule as usize);
    }
    shown.sort_unstable();
    assert_eq!(shown, Vec::from_iter(0..=Rule::RestartAtTheCeiling as usize), "one is not tried");
}
