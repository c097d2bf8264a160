//! The scenarios, and the rules that each shows to be needed.

use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use stateright::{Expectation, Model};

use super::{Action, Budget, Event, Failover, Rule, Rule::*, Step, World};

const ONE_CLAIM: Budget =
    Budget { writers: 1, readers: 0, claims: 1, stray_claims: 0, takeovers: 0, rollbacks: 0 };

/// The promises hold with all rules, and one breaks without any of these.
fn explore(hosts: usize, budget: Budget, needed: &[Rule]) {
    let broken = |without| crate::broken_property(Failover { hosts, budget, without });
    assert_eq!(broken(None), None);
    for &rule in needed {
        assert!(broken(Some(rule)).is_some(), "without {rule:?}");
    }
}

#[test]
fn a_planned_move_keeps_every_commit_and_lock() {
    let needed = [OnlyALeaderAnswers, DrainWriters, DrainReaders, KeepUntilAdopted];
    explore(2, Budget { readers: 1, ..ONE_CLAIM }, &needed);
}

#[test]
fn a_failover_keeps_every_commit_and_lock() {
    let needed = [
        ProveReturns,
        CloseInEachTerm,
        FenceWriters,
        FenceReaders,
        ReadAfterTheFence,
        SettleDoubts,
        CollectRedo,
    ];
    explore(2, Budget { readers: 1, takeovers: 1, ..ONE_CLAIM }, &needed);
}

#[test]
fn a_standby_may_fail_half_way_and_the_service_may_move_back() {
    let needed =
        [TakeTheNewestCopy, CloseOwnGapFirst, ImportAfresh, NumberTheCopyLast, ForceBeforeOpening];
    explore(2, Budget { claims: 2, takeovers: 1, ..ONE_CLAIM }, &needed);
}

#[test]
fn a_paused_standby_cannot_finish_an_overtaken_import() {
    explore(2, Budget { claims: 3, takeovers: 1, ..ONE_CLAIM }, &[AdoptInTheClaimsEpoch]);
}

#[test]
fn racing_standbys_lose_no_commit() {
    explore(3, Budget { claims: 2, ..ONE_CLAIM }, &[AskEveryGroup, YieldEndsOwnClaim]);
    explore(3, Budget { claims: 2, takeovers: 1, ..ONE_CLAIM }, &[]);
}

#[test]
fn a_host_that_is_rolled_back_shows_nothing_stale() {
    explore(2, Budget { takeovers: 1, rollbacks: 1, ..ONE_CLAIM }, &[ForceTheYield]);
}

#[test]
fn an_answer_from_before_a_rollback_misleads_no_claim() {
    let budget = Budget { claims: 3, rollbacks: 1, ..ONE_CLAIM };
    explore(2, budget, &[NameClaimsByEpoch]);
    explore(2, Budget { stray_claims: 1, ..budget }, &[ClaimInAForcedEpoch]);
}

#[test]
#[ignore = "takes minutes"]
fn the_promises_hold_in_larger_scenarios() {
    explore(2, Budget { writers: 2, readers: 1, claims: 2, takeovers: 1, ..ONE_CLAIM }, &[]);
    explore(2, Budget { claims: 3, takeovers: 1, rollbacks: 1, ..ONE_CLAIM }, &[]);
    explore(3, Budget { claims: 2, takeovers: 2, ..ONE_CLAIM }, &[]);
    explore(3, Budget { claims: 2, takeovers: 1, rollbacks: 1, ..ONE_CLAIM }, &[]);
}

/// Takes one random step of those that are allowed, and checks the promises. False if there is none.
fn play(
    model: &Failover,
    world: &mut World,
    rng: &mut StdRng,
    is_allowed: impl Fn(Action) -> bool,
) -> bool {
    let mut actions = Vec::new();
    model.actions(world, &mut actions);
    actions.retain(|&action| is_allowed(action));
    actions.shuffle(rng);
    let mut successors = actions.into_iter().filter_map(|action| model.next_state(world, action));
    let Some(next) = successors.find(|next| next != world) else { return false };
    *world = next;
    for promise in model.properties().iter().filter(|it| it.expectation == Expectation::Always) {
        assert!((promise.condition)(model, world), "breaks \"{}\": {world:?}", promise.name);
    }
    true
}

fn is_calm(action: Action) -> bool {
    use Event::{RollBack, Snapshot, TakeOver};
    !matches!(
        action,
        Action::Host(_, Step::Claim)
            | Action::World(TakeOver { .. } | Snapshot(_) | RollBack | Event::Call { .. })
    )
}

#[test]
fn after_any_mix_of_faults_one_claim_opens_the_service() {
    let budget =
        Budget { writers: 3, readers: 1, claims: 8, stray_claims: 2, takeovers: 5, rollbacks: 3 };
    let model = Failover { hosts: 3, budget, without: None };
    let seeds = std::env::var("FAILOVER_SEEDS").map_or(2_000, |it| it.parse().expect("a number"));
    for seed in 0..seeds {
        let (mut world, mut rng) = (World::new(budget), StdRng::seed_from_u64(seed));
        // Otherwise the budget would be spent before any claim got far.
        let calm_steps = 1 + seed % 16;
        for step in 0..200 {
            play(&model, &mut world, &mut rng, |it| step % calm_steps == 0 || is_calm(it));
        }
        for host in 0..model.hosts {
            if world.daemons[host].is_behind {
                // Its guardians find it out, and it restarts.
                world.left.takeovers = 1;
                world.handle_event(&model, Event::TakeOver { host, loses_memory: false });
            }
        }
        while play(&model, &mut world, &mut rng, is_calm) {}
        let host = seed as usize % model.hosts;
        world.left.claims = 1;
        world = model.next_state(&world, Action::Host(host, Step::Claim)).unwrap_or(world);
        while play(&model, &mut world, &mut rng, is_calm) {}
        assert!(world.would_reply(&model, host), "seed {seed}: {world:?}");
    }
}
