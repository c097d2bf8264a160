//! Calls of one transaction that overlap.

use super::*;

/// Each step is a call's number and a verb, all on one key. Returns the transaction's vote.
fn vote_after(steps: &str) -> Vote {
    let (mut rig, key) = (Rig::new(Durability::Recoverable), &Bytes::from("k"));
    rig.tell(Invoke { txn: id(1), ..Invoke::default() });
    for step in steps.split(' ') {
        let (call, verb) = step.split_at(1);
        let mut it = rig.machine.attempt(rig.now, id(1), call.parse().unwrap());
        _ = match verb {
            "get" => it.get(key, Mode::Exclusive).map(drop),
            "size" => it.size(key).map(drop),
            "scan" => it.scan(&mut Cursor::new(KeyRange::default())).map(drop),
            "put" => it.put(key, Some(&"1".into())),
            "delete" => it.put(key, None),
            "append" => it.append(key, &"1".into()),
            _ => it.add(key, 1, ..).map(drop),
        };
    }
    rig.vote(1)
}

#[test]
fn a_call_cannot_write_a_key_that_another_has_changed_since_it_read_it() {
    for read in ["get", "size", "scan"] {
        for write in ["put", "delete", "append", "add"] {
            let steps = format!("1{read} 2{read} 2{write} 1{write}");
            let is_vetoed = read == "get" || ["put", "delete"].contains(&write);
            assert_eq!(vote_after(&steps) == Vote::Abort, is_vetoed, "{steps}");
        }
    }
}

#[test]
fn calls_that_lose_no_update_may_overlap() {
    for steps in [
        "1get 1put 2get 2put",
        "1get 2put 1get 1put",
        "1add 2add 1add",
        "1get 2get 2put 2put",
        "1scan 2put 1scan 1put",
    ] {
        assert_eq!(vote_after(steps), Vote::Recoverable, "{steps}");
    }
}

#[test]
fn a_plain_read_does_not_hide_a_read_for_update() {
    for write in ["append", "add"] {
        for steps in
            [format!("1get 1size 2{write} 1{write}"), format!("1get 2{write} 1size 1{write}")]
        {
            assert_eq!(vote_after(&steps), Vote::Abort, "{steps}");
        }
        assert_eq!(vote_after(&format!("1get 2{write} 1get 1{write}")), Vote::Recoverable);
    }
}

#[test]
#[should_panic(expected = "an update is lost")]
fn asking_for_a_size_does_not_count_as_reading_the_value_again() {
    assert_eq!(vote_after("1get 2put 1size 1put"), Vote::Abort, "an update is lost");
}
