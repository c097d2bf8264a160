//! `amalgam check` as a user runs it.

use std::process::Command;

const HEADER: &str =
    r#"{"trace":1,"name":"t","hosts":2,"services":[{"name":"stock","state":"recoverable"}]}"#;
const COMMIT: &str = r#"{"id":7,"try":0,"from":0,"due_us":1,"begin_us":2,"commit_us":5,"end_us":6,"outcome":"committed","ops":[{"op":"add","host":1,"service":0,"key":"k","delta":3,"sent_us":3,"done_us":4,"saw":{"writer":null,"value":0}}]}"#;

/// Checks a run of which one machine recorded the commit, and another this line.
fn check(line: &str) -> (Option<i32>, String) {
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_amalgam"));
    command.arg("check").current_dir(&directory);
    for (file, line) in [("one.jsonl", COMMIT), ("other.jsonl", line)] {
        std::fs::write(directory.path().join(file), format!("{HEADER}\n{line}\n")).unwrap();
        command.arg(file);
    }
    let output = command.output().unwrap();
    (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[test]
fn the_exit_code_tells_kept_from_broken_from_unreadable() {
    let last = |saw| format!(r#"{{"final":{{"host":1,"service":0,"key":"k"}},"saw":{saw}}}"#);

    let (code, text) = check(&last(r#"{"writer":"7.0","value":3}"#));
    assert!(code == Some(0) && text.starts_with("1 attempts on 1 cells: 1 commits"), "{text}");

    let (code, text) = check(&last(r#"{"writer":null,"value":0}"#));
    assert!(code == Some(1) && text.starts_with("LostWrite: 7.0 committed a write"), "{text}");

    let (code, text) = check(&last("[]"));
    assert!(code == Some(2) && text.contains("other.jsonl: line 2"), "{text}");
}
