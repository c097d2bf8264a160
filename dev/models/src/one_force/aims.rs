//! Scenarios that are aimed at races too narrow for a broad one to find.

use super::{
    env::{Dice, Odds},
    faults::Fault::{self, *},
    message::HostId,
    scenario::{Hazard, Naming, Network, Scenario, Traits},
    workload::Style,
};

/// Faults at one host, of which each follows shortly after the one before.
type Chain = &'static [Fault];

pub fn aim(scenario: &mut Scenario, members: usize, dice: &mut Dice) {
    scenario.network =
        Network { loss: 0, guardian_lag: 0, stall: dice.pick(&[0, 0, 0, 40]), ..scenario.network };
    if !dice.one_in(4) {
        scenario.hazards.clear();
    }
    scenario.hazards.truncate(2);
    let aim = dice.pick(&[
        at_orphans,
        at_nested_orphans,
        at_rolled_back_readers,
        at_lost_read_locks,
        at_write_skew,
        at_voters_log,
        at_voters_log,
        at_masks,
        at_masks,
        at_closing,
        at_stray_calls,
        at_second_decisions,
        at_forgotten_refusals,
        at_repeated_calls,
        at_stale_calls,
        at_roots_log,
    ]);
    let aim = if members > 4 && dice.one_in(4) { at_witnesses_left_behind } else { aim };
    aim(scenario, dice);
    let hosts = scenario.hosts.len();
    scenario.hazards.iter_mut().for_each(|hazard| hazard.host %= hosts);
}

/// Adds one of some chains.
fn add(scenario: &mut Scenario, host: HostId, odds: Odds, chains: &[Chain], dice: &mut Dice) {
    let chain = dice.pick(chains);
    for (index, &fault) in chain.iter().enumerate() {
        let is_aftershock = index > 0;
        let odds = if is_aftershock { dice.pick(&[1, 3, 8]) } else { odds };
        scenario.hazards.push(Hazard { fault, host, odds, is_aftershock });
    }
}

/// Host 0 begins slow readers, and host 1 quick writers. So a read lock that is freed too soon shows.
fn slow_readers(scenario: &mut Scenario, dice: &mut Dice) {
    (scenario.keys_per_host, scenario.storm_ticks, scenario.lock_timeout) = (1, 200, 40);
    (scenario.nesting, scenario.depth_max) = (dice.pick(&[0, 0, 1]), dice.pick(&[2, 2, 3]));
    scenario.hosts = (0..3).map(|_| Traits::draw(dice)).collect();
    let route = dice.pick::<&[HostId]>(&[&[1, 2], &[1, 2], &[0, 2], &[0, 1, 2]]);
    for host in &mut scenario.hosts {
        *host = Traits {
            style: Style::None,
            route,
            abort: 400,
            sync: 1,
            restart: 2,
            wake: 1,
            rest: 0,
            ..*host
        };
        (host.handler_stall, host.owner_stall) = (dice.pick(&[0, 1, 2]), dice.pick(&[0, 1]));
    }
    scenario.hosts[0] = Traits { style: Style::SlowReaders, begin: 8, ..scenario.hosts[0] };
    scenario.hosts[1] =
        Traits { style: Style::Writers, begin: 10, roots_max: 1, ..scenario.hosts[1] };
}

/// A reader's root ends it, or is deposed, while its handlers run on.
fn at_orphans(scenario: &mut Scenario, dice: &mut Dice) {
    slow_readers(scenario, dice);
    scenario.hosts[2].misses_ends = !dice.one_in(4);
    scenario.hosts[0].abort = dice.pick(&[400, 40, 15]);
    scenario.hosts[0].reelect = dice.pick(&[0, 0, 3]);
    scenario.hosts[1].quit = dice.pick(&[0, 3]);
    add(scenario, 0, 40, &[&[], &[Takeover], &[WardRollback], &[SiteRollback]], dice);
    add(scenario, dice.below(3), 30, &[&[], &[], &[Crash], &[NewTerm], &[WardRollback]], dice);
}

/// The orphan stalls at host 2, which no writer visits and no news reaches, and then makes a call.
fn at_nested_orphans(scenario: &mut Scenario, dice: &mut Dice) {
    at_orphans(scenario, dice);
    scenario.hazards.clear();
    (scenario.nesting, scenario.depth_max, scenario.overlap) = (dice.pick(&[1, 2]), 2, 0);
    scenario
        .hosts
        .iter_mut()
        .for_each(|host| (host.handler_stall, host.owner_stall, host.quit) = (0, 0, 0));
    scenario.hosts[0] =
        Traits { route: &[0, 1, 2], abort: 30, patience: 2, roots_max: 1, ..scenario.hosts[0] };
    scenario.hosts[0].begin = dice.pick(&[8, 80]);
    scenario.hosts[1] = Traits { route: &[0, 1], begin: dice.pick(&[10, 40]), ..scenario.hosts[1] };
    scenario.hosts[2] = Traits { handler_stall: 1, misses_ends: true, ..scenario.hosts[2] };
    add(scenario, 1, 30, &[&[], &[Crash], &[Crash], &[Crash]], dice);
}

/// A reader aborts, a writer takes its locks, and the reader's hosts are rolled back to the middle of it.
fn at_rolled_back_readers(scenario: &mut Scenario, dice: &mut Dice) {
    slow_readers(scenario, dice);
    (scenario.rollback_ticks, scenario.compaction) = (&[30, 60], 0);
    scenario.hosts.iter_mut().for_each(|host| (host.handler_stall, host.owner_stall) = (0, 0));
    scenario.hosts[0] =
        Traits { abort: dice.pick(&[30, 15]), begin: 3, roots_max: 1, ..scenario.hosts[0] };
    scenario.hosts[0].owner_stall = dice.pick(&[0, 0, 2]);
    add(scenario, 0, 25, &[&[WardRollback], &[RollbackWithLastHost]], dice);
}

/// A host that holds a reader's locks restarts, or loses them in a gap.
fn at_lost_read_locks(scenario: &mut Scenario, dice: &mut Dice) {
    slow_readers(scenario, dice);
    scenario.nesting = dice.pick(&[0, 1]);
    scenario.hosts[0].patience = 60;
    scenario.hosts[1] =
        Traits { idle_sync: 1000, reelect: 3, handler_stall: 0, proxy: 0, ..scenario.hosts[1] };
    scenario.hosts[2] =
        Traits { misses_ends: dice.one_in(2), handler_stall: 1, proxy: 1, ..scenario.hosts[2] };
    add(
        scenario,
        1,
        60,
        &[&[Crash], &[GroupLosesPower], &[GroupLosesPower], &[GuardiansLosePower]],
        dice,
    );
}

/// Two transactions each read what the other will write, and then both servers restart.
fn at_write_skew(scenario: &mut Scenario, dice: &mut Dice) {
    slow_readers(scenario, dice);
    (scenario.nesting, scenario.overlap, scenario.inquiry) = (0, 0, 1);
    // Without witnesses a restart needs no fence, which would tell the roots of it.
    let wake = dice.pick(&[0, 0, 1]);
    let host = Traits {
        route: &[2, 3],
        wake,
        is_store: true,
        handler_stall: 0,
        owner_stall: 1,
        ..scenario.hosts[2]
    };
    let birth = Traits { style: Style::ReadThenWrite, begin: 4, roots_max: 1, ..host };
    scenario.hosts = vec![birth, birth, host, host];
    for host in [2, 3] {
        add(scenario, host, 50, &[&[Crash], &[Crash], &[GroupLosesPower], &[NewTerm]], dice);
    }
}

/// Host 1 begins quick transactions, and host 0 only serves. Disks sync late, so much is only in memory.
fn lazy_disks(scenario: &mut Scenario, dice: &mut Dice) {
    scenario.hosts.truncate(dice.pick(&[2, 2, 2, 3]));
    (scenario.nesting, scenario.write) = (dice.pick(&[0, 0, 0, 2]), dice.pick(&[1, 1, 2]));
    for host in &mut scenario.hosts {
        (host.begin, host.idle_sync, host.handler_stall, host.owner_stall) =
            (3, dice.pick(&[30, 1000, 1000]), 0, 0);
        (host.restart, host.reelect) = (dice.pick(&[2, 8]), dice.pick(&[2, 2, 20]));
    }
    scenario.hosts[0].style = dice.pick(&[Style::None, Style::None, Style::None, Style::Mixed]);
    scenario.hosts[0] = Traits {
        is_store: !dice.one_in(8),
        wake: 1,
        rest: dice.pick(&[0, 0, 0, 40]),
        sync: dice.pick(&[1, 1, 1, 8]),
        ..scenario.hosts[0]
    };
    scenario.hosts[1].route = dice.pick::<&[HostId]>(&[&[0], &[0, 2], &[0, 1, 2]]);
}

fn at_voters_log(scenario: &mut Scenario, dice: &mut Dice) {
    lazy_disks(scenario, dice);
    let chains: [Chain; 12] = [
        &[GroupLosesPower],
        &[GuardiansLosePower],
        &[GroupLosesPower, GuardiansLosePower],
        &[WardRollback, GuardiansLosePower],
        &[WardRollback, Reboot],
        &[WardRollback, Reboot, Reboot],
        &[WardRollback, Reboot, FailedElection, Crash],
        &[GuardianRollback, Reboot],
        &[GuardianRollback, WardLosesPower],
        &[CutGuardian, WardRollback, NewTerm],
        &[WardRollback, NewTerm],
        &[SomeLosePower, FailedElection],
    ];
    for _ in 0..dice.pick(&[1, 1, 2]) {
        add(scenario, 0, dice.pick(&[20, 50]), &chains, dice);
    }
    let chains: [Chain; 6] =
        [&[], &[], &[], &[], &[WardRollback], &[WardRollback, GuardiansLosePower]];
    add(scenario, 1, 30, &chains, dice);
}

/// A guardian forgets an entry that the ward, being rolled back, has forgotten too.
fn at_masks(scenario: &mut Scenario, dice: &mut Dice) {
    lazy_disks(scenario, dice);
    (scenario.third_guardian, scenario.rollback_ticks, scenario.inquiry) = (0, &[12, 20], 1);
    (scenario.network.guardian_lag, scenario.guardians_rotate) =
        (dice.pick(&[0, 15, 30]), !dice.one_in(4));
    scenario.hosts[0] =
        Traits { reelect: dice.pick(&[3, 20]), idle_sync: 1000, rest: 0, ..scenario.hosts[0] };
    scenario.hosts[1] = Traits { route: &[0], patience: 60, abort: 400, ..scenario.hosts[1] };
    add(
        scenario,
        0,
        25,
        &[&[WardRollback, GuardianReboot], &[WardRollback, GuardianReboot, NewTerm]],
        dice,
    );
}

/// Four of six replicas go on, and a ward from the past asks the other two for proofs. Its own owners read.
fn at_witnesses_left_behind(scenario: &mut Scenario, dice: &mut Dice) {
    lazy_disks(scenario, dice);
    (scenario.rollback_ticks, scenario.storm_ticks) = (&[40, 100], 250);
    scenario.old_copies_are_cut_off = true;
    // Its roots may never end, so it must be able to begin more.
    scenario.hosts[0] = Traits {
        style: Style::SlowReaders,
        route: &[0],
        reelect: 20,
        begin: 20,
        roots_max: 8,
        ..scenario.hosts[0]
    };
    if dice.one_in(2) {
        let chains: [Chain; 2] =
            [&[CutTwoGuardians, WardRollback], &[CutTwoGuardians, WardRollback, NewTerm]];
        return add(scenario, 0, 40, &chains, dice);
    }
    // An old copy keeps the locks that it has, so writers are rare.
    scenario.hosts[1] = Traits {
        style: Style::Writers,
        route: &[0],
        begin: 30,
        roots_max: 8,
        sync: 1,
        ..scenario.hosts[1]
    };
    (scenario.rollback_ticks, scenario.calls_max) = (&[200], 1);
    add(scenario, 0, 60, &[&[GuardianRollback, OldCopy]], dice);
}

/// A ward that has been rolled back stops using proofs from memory.
fn at_closing(scenario: &mut Scenario, dice: &mut Dice) {
    lazy_disks(scenario, dice);
    scenario.hosts[0] = Traits { rest: 0, wake: 20, reelect: 8, ..scenario.hosts[0] };
    add(scenario, 0, 30, &[&[WardRollback, Idle, GuardiansLosePower]], dice);
}

/// A root ends a transaction from memory, is rolled back, and commits the same id on its own disk alone.
fn at_second_decisions(scenario: &mut Scenario, dice: &mut Dice) {
    lazy_disks(scenario, dice);
    (scenario.rollback_ticks, scenario.nesting, scenario.write) = (&[16, 35], 0, 2);
    let abort = dice.pick(&[400, 400, 8]);
    (scenario.calls_max, scenario.network.stall) = (dice.pick(&[1, 1, 4]), dice.pick(&[0, 12]));
    scenario.hosts[1] =
        Traits { route: &[0], abort, wake: 1, rest: 0, reelect: 20, ..scenario.hosts[1] };
    scenario.hosts.iter_mut().for_each(|host| {
        (host.idle_sync, host.sync, host.is_store, host.quit) = (1000, 1, true, 0)
    });
    (scenario.hosts[1].begin, scenario.hosts[1].roots_max, scenario.overlap) =
        (dice.pick(&[3, 8]), 1, 0);
    add(scenario, 1, 40, &[&[WardRollback, GuardiansLosePower]], dice);
}

/// A root makes a call that its guardians never hear of, is rolled back, and commits without it.
fn at_stray_calls(scenario: &mut Scenario, dice: &mut Dice) {
    lazy_disks(scenario, dice);
    (scenario.rollback_ticks, scenario.nesting, scenario.storm_ticks) = (&[8, 16], 0, 250);
    scenario.overlap = 0;
    scenario.hosts[0].is_store = dice.one_in(3);
    scenario.hosts[1] =
        Traits { route: &[0], abort: 400, roots_max: 1, sync: 1, ..scenario.hosts[1] };
    add(
        scenario,
        1,
        10,
        &[&[CutAllGuardians, WardRollback], &[WardRollback, CutAllGuardians]],
        dice,
    );
}

/// A cancel ends a reader's wait for a writer's lock. Then both the root and the callee are rolled back.
fn at_forgotten_refusals(scenario: &mut Scenario, dice: &mut Dice) {
    at_rolled_back_readers(scenario, dice);
    scenario.hazards.clear();
    (scenario.nesting, scenario.overlap, scenario.lock_timeout, scenario.rollback_ticks) =
        (0, 0, 100, &[50]);
    scenario.hosts.iter_mut().for_each(|host| {
        (host.route, host.is_store, host.proxy, host.quit) = (&[1, 2], true, 0, 0)
    });
    scenario.hosts[0] =
        Traits { begin: 20, abort: 20, patience: 60, owner_stall: 0, ..scenario.hosts[0] };
    scenario.hosts[1].begin = 20;
    add(scenario, 0, 15, &[&[RollbackWithLastHost]], dice);
}

/// A root is rolled back to before its call left, and sends it again to a callee that has restarted.
fn at_repeated_calls(scenario: &mut Scenario, dice: &mut Dice) {
    at_rolled_back_readers(scenario, dice);
    scenario.hazards.clear();
    (scenario.network.send, scenario.rollback_ticks, scenario.nesting) = (5, &[100], 0);
    scenario.naming = dice.pick(&[Naming::Never, Naming::Latest]);
    scenario.hosts[0] = Traits { abort: 400, begin: 15, owner_stall: 0, ..scenario.hosts[0] };
    add(scenario, 0, 20, &[&[WardRollback]], dice);
    add(scenario, 2, 60, &[&[Crash]], dice);
}

/// A root gives up a call that names a closed term. Its callee asks late, or the root is rolled back and renews it.
fn at_stale_calls(scenario: &mut Scenario, dice: &mut Dice) {
    at_rolled_back_readers(scenario, dice);
    scenario.hazards.clear();
    (scenario.naming, scenario.nesting, scenario.overlap) = (Naming::Earlier, 0, 0);
    (scenario.network.stall, scenario.rollback_ticks) = (dice.pick(&[12, 40]), &[50, 100]);
    scenario.hosts.iter_mut().for_each(|host| (host.route, host.quit) = (&[1, 2], 0));
    scenario.hosts[0] = Traits { begin: 15, abort: 15, owner_stall: 0, ..scenario.hosts[0] };
    scenario.hosts[2].misses_ends = true;
    add(scenario, 0, 20, &[&[], &[WardRollback], &[WardRollback]], dice);
}

fn at_roots_log(scenario: &mut Scenario, dice: &mut Dice) {
    lazy_disks(scenario, dice);
    scenario.hosts[1].abort = dice.pick(&[100, 20, 8]);
    scenario.hosts[1].owner_stall = dice.pick(&[0, 0, 3]);
    let chains: [Chain; 6] = [
        &[CutAllGuardians, WardRollback],
        &[WardRollback],
        &[WardRollback, GuardiansLosePower],
        &[SiteRollback],
        &[NewTerm],
        &[SiteRollback, NewTerm],
    ];
    add(scenario, 1, dice.pick(&[15, 40]), &chains, dice);
    let chains: [Chain; 5] = [&[], &[], &[WardRollback], &[GroupLosesPower], &[NewTerm]];
    add(scenario, 0, 40, &chains, dice);
}
