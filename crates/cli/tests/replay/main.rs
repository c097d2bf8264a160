//! `replay`, `bench` and `chaos`, through the binary and on real processes.

mod commands;
mod counters;
mod failover;
mod faults;
mod machines;
mod power_loss;
mod steps;

use std::{
    fs,
    path::Path,
    process::{Command, Output},
};

use amalgam_lab::{
    check::check,
    history::{Attempt, History},
};
use serde_json::{Value, json};

/// The binary, to be run in `directory`.
fn amalgam(directory: &Path, args: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_amalgam"));
    command.current_dir(directory).args(args.split_whitespace());
    command
}

#[track_caller]
fn succeeded(output: Output) -> String {
    let (stdout, stderr) =
        (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{}\n{stdout}\n{stderr}", output.status);
    stdout.into_owned()
}

/// Writes `trace.jsonl`, with a recoverable and a volatile service.
fn write_trace(directory: &Path, hosts: u16, mut lines: Vec<Value>) {
    let services =
        json!([{"name": "stock", "state": "recoverable"}, {"name": "names", "state": "volatile"}]);
    lines.sort_by_key(|line| line["at_us"].as_u64());
    lines.insert(
        0,
        json!({"trace": 1, "name": "test", "hosts": hosts, "services": services, "mine": [1]}),
    );
    let text: String = lines.iter().map(|line| format!("{line}\n")).collect();
    fs::write(directory.join("trace.jsonl"), text).unwrap();
}

/// Replays `lines`, and returns the history once the checker has passed it.
fn replay(hosts: u16, lines: Vec<Value>) -> History {
    replay_with("", hosts, lines)
}

fn replay_with(flags: &str, hosts: u16, lines: Vec<Value>) -> History {
    let directory = tempfile::tempdir().unwrap();
    write_trace(directory.path(), hosts, lines);
    let args =
        format!("replay trace.jsonl --history history.jsonl --data data --note-groups {flags}");
    succeeded(amalgam(directory.path(), &args).output().unwrap());
    checked(History::load(&[directory.path().join("history.jsonl")]).unwrap())
}

#[track_caller]
fn checked(history: History) -> History {
    let verdict = check(&history);
    assert!(verdict.is_clean(), "{verdict}");
    assert!(history.attempts.iter().all(|attempt| attempt.decided().is_some()), "{verdict}");
    history
}

fn add(host: u64, service: u64, key: &str, delta: i64) -> Value {
    json!({"op": "add", "host": host, "service": service, "key": key, "delta": delta})
}

fn read(host: u64, service: u64, key: &str) -> Value {
    json!({"op": "read", "host": host, "service": service, "key": key})
}

fn sleep_ms(ms: u64) -> Value {
    json!({"op": "sleep", "us": ms * 1000})
}

fn transaction(id: u64, at_ms: u64, from: u64, steps: impl Into<Value>) -> Value {
    json!({"id": id, "at_us": at_ms * 1000, "from": from, "steps": steps.into()})
}

fn with(mut line: Value, field: &str, value: impl Into<Value>) -> Value {
    line[field] = value.into();
    line
}

/// The last try of a transaction.
fn last_try(history: &History, id: u64) -> &Attempt {
    history.attempts.iter().filter(|it| it.id == id).max_by_key(|it| it.try_index).unwrap()
}

fn final_value(history: &History, key: &str) -> i64 {
    history.finals.iter().find(|it| it.cell.key == key).unwrap().saw.value
}
