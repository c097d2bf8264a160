//! Counters on real processes.

use amalgam_lab::history::Reason;

use super::*;

fn bump(host: u64, key: &str, delta: i64) -> Value {
    json!({"op": "bump", "host": host, "service": 0, "key": key, "delta": delta})
}

fn take(host: u64, key: &str, amount: i64) -> Value {
    with(bump(host, key, -amount), "min", 0)
}

fn patient(transaction: Value) -> Value {
    with(transaction, "retries", 64)
}

fn committed(history: &History) -> usize {
    history.attempts.iter().filter(|it| it.committed_us().is_some()).count()
}

#[test]
fn a_bump_does_not_wait_for_another_and_a_read_does() {
    let history = replay(
        3,
        vec![
            transaction(1, 0, 0, [bump(1, "tea", 5), sleep_ms(3000)]),
            transaction(2, 1000, 2, [bump(1, "tea", 2)]),
            transaction(3, 2000, 2, [read(1, 0, "tea")]),
        ],
    );
    assert!(last_try(&history, 2).end_us < last_try(&history, 1).commit_us.unwrap());
    assert_eq!(last_try(&history, 3).ops[0].saw.unwrap().value, 7);
}

#[test]
fn a_sale_sells_exactly_its_stock_although_buyers_back_out() {
    let buyer = |id: u64| {
        let buyer = patient(transaction(id, 1500, id % 4, [take(1, "tea", 1), sleep_ms(id % 5)]));
        if id.is_multiple_of(3) { with(buyer, "end", "abort") } else { buyer }
    };
    let stock = patient(transaction(0, 0, 0, [bump(1, "tea", 100)]));
    let history = replay(4, [stock].into_iter().chain((1..=600).map(buyer)).collect());
    assert_eq!((committed(&history), final_value(&history, "tea")), (101, 0));
    assert!(history.attempts.iter().all(|it| it.reason != Some(Reason::Deadlock)));
}

#[test]
fn a_cycle_of_readers_and_adders_is_broken_as_a_deadlock() {
    let crossing = |id, first: Value, second: Value| {
        patient(transaction(id, 0, id % 3, [first, sleep_ms(1000), second]))
    };
    let history = replay(
        3,
        vec![
            crossing(1, bump(0, "a", 1), read(1, 0, "b")),
            crossing(2, bump(1, "b", 1), read(0, 0, "a")),
            crossing(3, read(0, 0, "c"), bump(1, "d", 1)),
            crossing(4, read(1, 0, "d"), bump(0, "c", 1)),
        ],
    );
    let victims = history.attempts.iter().filter(|it| it.reason == Some(Reason::Deadlock));
    assert!(victims.count() >= 2);
    assert!(history.attempts.iter().all(|it| it.reason != Some(Reason::Timeout)));
    assert_eq!(committed(&history), 4);
}

#[test]
fn counters_keep_their_sum_and_their_floor_through_crashes() {
    let place = |id: u64| (id % 3, ["tea", "rum"][id as usize % 2]);
    let stock = (0..6).map(place).map(|(host, key)| bump(host, key, 5));
    let mut lines = vec![patient(transaction(0, 0, 0, Vec::from_iter(stock)))];
    lines.extend((1..1600).map(|id| {
        let ((from, key), (to, _)) = (place(id * id / 7), place(id * id / 7 + 1 + id % 2));
        let steps = match id % 20 {
            0 => (0..3).map(|host| read(host, 0, key)).collect(),
            _ => vec![take(from, key, 1 + id as i64 % 2), bump(to, key, 1 + id as i64 % 2)],
        };
        patient(transaction(id, 500 + id * 5, id % 5, steps))
    }));
    let fault = |kind: &str, at_ms: u64, hosts: &[u64]| json!({"fault": kind, "at_us": at_ms * 1000, "hosts": hosts, "for_us": 300_000});
    lines.extend([
        with(fault("kill_service", 1500, &[0]), "service", 0),
        fault("kill", 2500, &[1]),
        fault("kill_manager", 3500, &[2]),
        fault("pause", 4300, &[3]),
        with(fault("kill_service", 4400, &[1]), "service", 0),
        fault("power_loss", 5500, &[0, 1, 2, 3, 4]),
        with(fault("rollback", 7500, &[2]), "to_us", 2_000_000),
    ]);
    let history = replay(5, lines);
    assert!(committed(&history) > 300, "only {} committed", committed(&history));
    assert_eq!(history.finals.iter().map(|it| it.saw.value).sum::<i64>(), 30);
    assert!(history.finals.iter().all(|it| it.saw.value >= 0));
}
