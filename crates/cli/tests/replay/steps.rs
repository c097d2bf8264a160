//! Every kind of step and of end, with no fault.

use amalgam_lab::history::{Outcome, Reason};

use super::*;

/// On a slow machine a false alarm may abort anything.
fn patient(line: Value) -> Value {
    with(line, "retries", 20)
}

#[test]
fn every_step_does_what_it_says() {
    let inner = json!([sleep_ms(30), {"op": "all", "steps": [add(2, 1, "b", 2), read(1, 0, "a")]}]);
    let large = with(add(0, 0, "large", 1), "bytes", 3_000_000);
    let history = replay(
        3,
        vec![
            patient(transaction(
                1,
                0,
                0,
                [with(add(1, 0, "a", 5), "then", inner), add(1, 0, "a", 1)],
            )),
            patient(transaction(2, 0, 1, [read(2, 0, "up"), sleep_ms(20), add(2, 0, "up", -7)])),
            patient(transaction(3, 0, 2, [json!({"op": "all", "steps": [large, large, large]})])),
            patient(transaction(4, 0, 2, json!([]))),
        ],
    );
    assert!((1..=4).all(|id| last_try(&history, id).outcome == Outcome::Committed));
    let finals = ["a", "b", "up", "large"].map(|key| final_value(&history, key));
    assert_eq!((finals, history.finals.len()), ([6, 2, -7, 3], 4));
    assert_eq!(history.header.unknown["mine"], json!([1]));

    let ops = &last_try(&history, 1).ops;
    let seen: Vec<_> = ops.iter().map(|op| (&*op.key, op.nested, op.saw.unwrap().value)).collect();
    assert_eq!(seen, [("a", false, 0), ("b", true, 0), ("a", true, 5), ("a", false, 5)]);
    assert_eq!((ops[1].sent_us, ops[1].done_us), (ops[0].sent_us, ops[0].done_us));
    assert!(ops[0].done_us.unwrap() - ops[0].sent_us >= 30_000);
}

#[test]
fn every_end_is_recorded_and_frees_its_locks() {
    let blocked = with(add(1, 0, "held", 1), "then", [add(0, 0, "never", 1)]);
    let history = replay(
        2,
        vec![
            patient(with(transaction(1, 0, 0, [add(1, 0, "a", 1)]), "end", "abort")),
            patient(with(transaction(2, 0, 0, [add(1, 0, "a", 10)]), "end", "abandon")),
            patient(transaction(3, 500, 0, [add(1, 0, "a", 100)])),
            patient(transaction(4, 0, 1, [add(1, 0, "held", 1), sleep_ms(4000)])),
            with(with(transaction(5, 1500, 0, [blocked]), "timeout_ms", 300), "retries", 1),
        ],
    );
    for id in [1, 2] {
        let attempt = last_try(&history, id);
        assert_eq!((attempt.reason, attempt.commit_us), (Some(Reason::Requested), None));
    }
    assert_eq!(["a", "held", "never"].map(|key| final_value(&history, key)), [100, 1, 0]);
    let late = last_try(&history, 5);
    assert_eq!((late.try_index, late.due_us, late.reason), (1, 1_500_000, Some(Reason::Timeout)));
    assert!(
        late.ops.len() == 2 && late.ops.iter().all(|op| op.saw.is_none() && op.done_us.is_none())
    );
}

#[test]
fn a_victim_names_its_cycle_and_tries_again() {
    let member = |id| {
        let steps = [add(id, 0, "ring", 1), sleep_ms(1000), add((id + 1) % 3, 0, "ring", 1)];
        patient(transaction(id, 0, id, steps))
    };
    let history = replay(3, (0..3).map(member).collect());
    let victim = history.attempts.iter().find(|it| it.reason == Some(Reason::Deadlock)).unwrap();
    let members: Vec<_> = victim.cycle.iter().map(|member| member.id).collect();
    assert_eq!(members, [0, 1, 2].map(|step| (victim.id + step) % 3));
    assert!(history.finals.iter().all(|cell| cell.saw.value == 2));
}
