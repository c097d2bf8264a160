//! A whole site loses power under the standard mix, and one host stays down.

use super::*;

const DEAD: u16 = 11;

/// How long after the start the last transaction committed that was due by then, and needs no dead host.
fn time_to_commit_us(options: &str) -> u64 {
    let directory = tempfile::tempdir().unwrap();
    let args = format!(
        "bench --hosts 12 --services 2 --rate 150 --seconds 9 --retries 64 --ordered --data data \
         --history history.jsonl --fault power_loss@3s+500ms:0-10 --fault power_loss@3s+8s:{DEAD} \
         {options}"
    );
    succeeded(amalgam(directory.path(), &args).output().unwrap());
    let history = checked(History::load(&[directory.path().join("history.jsonl")]).unwrap());
    let blackout = history.faults.iter().find(|fault| fault.hosts.len() == 11).unwrap();

    let needs_dead_host = |it: &Attempt| it.from == DEAD || it.ops.iter().any(|op| op.host == DEAD);
    let begun = history.attempts.iter().filter(|it| it.end_us <= blackout.until_us());
    let last_tries = begun.map(|it| last_try(&history, it.id)).filter(|it| !needs_dead_host(it));
    let commits = last_tries.map(|it| it.committed_us().unwrap_or_else(|| panic!("{it:?}")));
    let delays = Vec::from_iter(commits.filter_map(|us| us.checked_sub(blackout.until_us())));
    assert!(delays.len() > 20, "the power loss has held up only {}", delays.len());
    delays.into_iter().max().inspect(|us| eprintln!("all committed after {us} µs")).unwrap()
}

/// The commits on the hot key take turns, so the time for its backlog is the machine's speed.
/// The simulator holds this load to 5 s, in `what_a_power_loss_has_held_up_commits_within_five_seconds_of_the_start`.
#[test]
fn all_of_the_standard_mix_that_needs_no_dead_host_commits() {
    assert!(time_to_commit_us("") > 0);
}

#[test]
fn without_a_hot_key_that_takes_under_5_s_from_the_start() {
    assert!(time_to_commit_us("--hottest-rate 2") < 5_000_000);
}

#[test]
fn a_site_opens_by_itself_although_two_disks_beside_the_dead_host_were_restored() {
    assert!(time_to_commit_us("--hottest-rate 2 --fault rollback@3s+500ms:9,10/1s") < 5_000_000);
}
