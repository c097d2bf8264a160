//! The rolling upgrade from the last release. Its services run on throughout, and its commands work until the end.

use amalgam_lab::faults::Fault;

use super::{ALL, Release, load::under_load};
use crate::{
    backup::{restore, start_store},
    fixture::*,
    policy::set_policy,
    standbys::ask,
};

#[test]
#[ignore = "scripts/test runs it, with the last release"]
fn a_busy_fleet_rolls_from_the_last_release_beside_that_ones_programs() {
    let (last, this) = (Release::named_by("AMALGAM_LAST"), Release::this());
    let temporary = tempfile::tempdir().unwrap();
    let (directory, cluster) = (temporary.path(), &last.found(temporary.path(), ""));
    // A named service with a list, whose hosts change their releases at different times.
    for host in [1, 5] {
        assert_says(
            set_policy(cluster, host, "[access.calls.quay]\ncallers = [\"root\"]"),
            "Reloaded",
        );
    }
    let _first = start_store(cluster, 1, "shelf");
    ask(cluster, 1, "shelf", "turn=0");
    last.expect(directory, "service add quay --is shelf@1 --standby 5 --dir .", true, "");
    let _standby = start_store(cluster, 5, "shelf");
    // The load must be alone with its account.
    ask(cluster, 7, "billing", "deposit early 1");
    last.expect(directory, "backup --dir . --to vault", true, "");

    under_load(cluster, |load| {
        let mut turns = 0..;
        let mut use_fleet = |command: &Release| {
            command.expect(directory, "fleet show --wait --timeout 60 --dir .", true, "");
            for to in [5, 1] {
                command.expect(
                    directory,
                    &format!("service move quay --to {to} --dir ."),
                    true,
                    "",
                );
                let turn = turns.next().unwrap();
                assert_eq!(ask(cluster, to, "shelf", "turn"), turn.to_string());
                ask(cluster, to, "shelf", &format!("turn={}", turn + 1));
            }
            command.expect(directory, "backup --dir . --to vault", true, "");
            load.wait_for_commits();
        };
        for (release, hosts) in [(&this, &ALL[..4]), (&last, &ALL[..2]), (&this, &ALL)] {
            for &host in hosts {
                release.install(directory, host);
                cluster.during(Fault::KillManager, &[host], || ());
                last.expect(directory, "fleet show --wait --timeout 60 --dir .", true, "");
                load.wait_for_commits();
            }
            [&last, &this].into_iter().for_each(&mut use_fleet);
        }
        this.expect(directory, "fleet upgrade --finalize --dir .", true, "");
        use_fleet(&this);
    });
    // The last release has taken the first cut alone, and the second in a mixed fleet.
    for (cut, turn) in [(1, "0"), (2, "2")] {
        let new = restore(directory, cut);
        let _store = start_store(&new, 1, "shelf");
        assert_eq!(ask(&new, 7, "billing", "balance early"), "1");
        assert_eq!(ask(&new, 1, "shelf", "turn"), turn);
    }
}

#[test]
#[ignore = "scripts/test runs it, with the last release"]
fn a_cut_of_the_last_release_gives_the_copy_that_has_gone_on_and_not_a_removed_hosts() {
    let directory = tempfile::tempdir().unwrap();
    let cluster =
        Release::named_by("AMALGAM_LAST").found_with(directory.path(), "--replicas 4 --dir .", "");
    crate::lost_copies::restore_a_service_that_has_opened_with_an_old_copy(&cluster);
}

#[test]
#[ignore = "scripts/test runs it, with the last release"]
fn a_cut_of_the_last_release_that_lacks_a_config_closes_nothing_in_a_fleet_without_users() {
    let (last, temporary) = (Release::named_by("AMALGAM_LAST"), tempfile::tempdir().unwrap());
    let (directory, cluster) = (temporary.path(), &last.found(temporary.path(), ""));
    cluster.deposit(0, &[1]);
    let operator = crate::fleet::another_operator(cluster);
    let _dead = cluster.apply(Fault::Kill, &[1]).unwrap();
    let backup = format!("backup --dir {} --to vault", operator.path().display());
    let (is_taken, said) = last.run(directory, &backup);
    assert!(is_taken && said.contains("what the others share"), "{said}");
    let new = restore(directory, 1);
    new.deposit(0, &[1]);
    assert_eq!(new.balance(1), 2);
}
