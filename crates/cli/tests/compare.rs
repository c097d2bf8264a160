//! `amalgam compare`, against a real PostgreSQL.

use std::process::Command;

use serde_json::Value;

/// The command fails unless every history passes the checker.
fn compare(more: &str) -> Value {
    let output = Command::new(env!("CARGO_BIN_EXE_amalgam"))
        .args("compare --json --hosts 3 --services 3 --seconds 2 --warm-up 0".split(' '))
        .args(more.split(' '))
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn both_take_turns_on_the_same_traffic() {
    let result = compare("--rate 50 --rounds 2 --peer-in-flight 4");
    let runs = result["runs"].as_array().unwrap();
    let systems: Vec<_> = runs.iter().map(|run| &run["system"]).collect();
    assert_eq!(systems, ["amalgam", "peer", "peer", "amalgam"]);
    let mut ratios = Vec::new();
    for (ours, theirs) in [(&runs[0], &runs[1]), (&runs[3], &runs[2])] {
        assert_eq!(ours["latency"]["count"], theirs["latency"]["count"]);
        let p99_us = |run: &Value| run["latency"]["p99_us"].as_f64().expect("all committed");
        ratios.extend((theirs["collapsed"] == false).then(|| p99_us(theirs) / p99_us(ours)));
    }
    for (round, expected) in ratios.into_iter().enumerate() {
        let printed = result["ratios"][0]["rounds"][round].as_f64().unwrap();
        assert!((printed / expected - 1.0).abs() < 1e-9, "{result:#}");
    }
}

#[test]
fn the_durable_peer_commits_all_that_amalgam_does() {
    let result = compare("--rate 50 --rounds 1 --peer-in-flight 4 --peer-durable");
    let [ours, theirs] = [0, 1].map(|nth| &result["runs"][nth]["latency"]);
    assert!(theirs["count"] == ours["count"] && theirs["max_us"].is_u64(), "{result:#}");
}

#[test]
fn a_peer_that_collapses_gives_no_ratio() {
    // Each force waits 0.1 s, so the peer needs over 4 s for these 2 s of load on any machine.
    let slow = "--peer-in-flight 1 --peer-set commit_delay=100000 --peer-set commit_siblings=0";
    let result = compare(&format!("--rate 20 --rounds 1 {slow}"));
    assert_eq!(result["runs"][1]["collapsed"], true, "{result:#}");
    assert_eq!(result["ratios"], serde_json::json!([]));
}
