//! Services with standbys under the standard mix, with a checked history.

use super::*;

/// Hosts 0 and 3 run service 0, each with the next two as standbys.
fn bench(faults: &str) -> History {
    let directory = tempfile::tempdir().unwrap();
    let args = format!(
        "bench --hosts 6 --services 3 --standbys 2 --rate 150 --seconds 6 --hottest-rate 5 --retries 64 \
         --data data --history history.jsonl {faults}"
    );
    succeeded(amalgam(directory.path(), &args).output().unwrap());
    checked(History::load(&[directory.path().join("history.jsonl")]).unwrap())
}

/// How many tries that used host 0's service began and committed while that host was away.
fn commits_without_host_0(history: &History) -> usize {
    let fault = history.faults.iter().find(|it| it.hosts == [0]).unwrap();
    let users = history.attempts.iter().filter(|it| it.ops.iter().any(|op| op.host == 0));
    let commits =
        users.filter(|it| it.begin_us > fault.at_us + 100_000).filter_map(Attempt::committed_us);
    commits.filter(|&us| us < fault.until_us() - 100_000).count()
}

#[test]
fn a_service_commits_while_its_host_is_dead() {
    assert!(commits_without_host_0(&bench("--fault kill@2s+5s:0")) > 5);
}

#[test]
fn a_service_commits_while_its_host_is_cut_off() {
    assert!(commits_without_host_0(&bench("--fault cut@2s+5s:0")) > 5);
}

#[test]
fn a_service_opens_after_all_lose_power_although_its_host_stays_down() {
    let history = bench("--fault power_loss@2s+300ms:1-5 --fault power_loss@2s+8s:0");
    assert!(commits_without_host_0(&history) > 5);
}

#[test]
fn no_transaction_fails_for_good_while_a_service_moves_around() {
    let history = bench("--fault move@1s:1,5/0 --fault move@3s:2/0 --fault move@5s:0,3/0");
    assert_eq!((history.faults.len(), amalgam_lab::failover::failed_for_good(&history)), (3, 0));
}

#[test]
fn a_short_chaos_with_standbys_keeps_every_promise() {
    let directory = tempfile::tempdir().unwrap();
    let args = "chaos --seed 3 --hosts 6 --services 3 --rate 150 --seconds 10 --data .";
    succeeded(amalgam(directory.path(), args).output().unwrap());
}
