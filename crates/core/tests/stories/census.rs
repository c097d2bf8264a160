//! When a recovery must ask hosts outside its group, and which hosts it can do without.

use amalgam_core::{Placement, Site, State, copysets};

use crate::{old_epochs::commit, stage::Stage};

/// Host 0 has hosts 1 to 5 as its guardians.
fn groups_of_six() -> Stage {
    Stage::with(12, |config| config.placement = Placement::ring(12, 6))
}

fn remove_hosts_4_and_5(stage: &mut Stage) {
    (4..6).for_each(|host| stage.crash(host));
    stage.change_map(|sites| (4..6).for_each(|it| sites[it].state = State::Removed), |_, _| {});
}

/// The first epoch ends on hosts 0, 1, 4 and 5. Two of those are restored, and the other two removed.
#[test]
fn two_old_disks_do_not_revive_an_epoch_whose_leavers_were_removed() {
    let mut stage = groups_of_six();
    let backups = [0, 1].map(|host| stage.backup(host));
    (2..4).for_each(|host| stage.crash(host));
    for (from, to) in [(4, 10), (5, 11)] {
        let now = stage.now;
        stage.host(0).move_guardian(now, 0, from, Some(to)).unwrap();
        stage.pass_ms(1000);
    }
    commit(&mut stage);
    remove_hosts_4_and_5(&mut stage);
    stage.pass_ms(3000);

    stage.lose(|from, to, _| (from < 4) != (to < 4));
    (0..2).for_each(|host| stage.crash(host));
    (0..).zip(backups).for_each(|(host, disk)| stage.swap_disk(host, disk));
    (2..4).for_each(|host| stage.restart(host));
    stage.pass_ms(5000);
    assert!(!stage.status(0).open, "it serves from an epoch that has ended");

    stage.heal();
    stage.pass_ms(5000);
    let server = stage.server(0, "stock");
    assert_eq!(stage.records(server).len(), 1);
}

#[test]
fn four_rebooted_replicas_of_six_open_once_the_two_dead_hosts_are_removed() {
    let mut stage = groups_of_six();
    commit(&mut stage);
    (0..6).for_each(|host| stage.crash(host));
    (0..4).for_each(|host| stage.restart(host));
    stage.pass_ms(3000);
    assert!(!stage.status(0).open);
    remove_hosts_4_and_5(&mut stage);
    stage.pass_ms(3000);
    commit(&mut stage);
}

#[test]
fn any_machine_may_reboot_while_one_of_four_failure_domains_is_down() {
    let site = |domain| Site { guardians: Vec::new(), domain, edge: false, state: State::Active };
    let sites = Vec::from_iter((0..64).map(|host| site(host % 4)));
    let planned = copysets::plan(&sites, 4).unwrap();
    let sites = sites.into_iter().zip(planned).map(|(site, guardians)| Site { guardians, ..site });
    let map = Placement::of(sites.collect());
    for domain in 0..4 {
        let mut stage = Stage::with(64, |config| config.placement = map.clone());
        stage.trust_vouchers();
        let (down, up): (Vec<_>, Vec<_>) = (0..64).partition(|host| host % 4 == domain);
        down.into_iter().for_each(|host| stage.crash(host));
        for host in up {
            stage.restart(host);
            stage.pass_ms(3000);
            assert!(stage.status(host).open, "host {host}: {}", stage.status(host).standing);
        }
    }
}
