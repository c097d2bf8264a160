//! Calls of one transaction that overlap.

use itertools::Itertools;

use super::*;

/// Returns what the call sees.
fn perform(it: &mut Attempt, verb: &str, key: &Bytes, value: &Bytes) -> Result<String, Stop> {
    Ok(match verb {
        "get" => format!("{:?}", it.get(key, Mode::Exclusive)?),
        "peek" => format!("{:?}", it.get(key, Mode::Shared)?),
        "size" => format!("{:?}", it.size(key)?),
        "slice" => format!("{:?}", it.get_slice(key, 0, 1)?),
        "scan" => {
            let page = it.scan(&mut Cursor::new(KeyRange::default().with_prefix(key)))?;
            format!("{:?}", page.collect_vec())
        }
        "put" => it.put(key, Some(value)).map(|()| String::new())?,
        "delete" => it.put(key, None).map(|()| String::new())?,
        "append" => it.append(key, value).map(|()| String::new())?,
        "take" => it.add(key, -1, 0..)?.to_string(),
        _ => it.add(key, 1, ..)?.to_string(),
    })
}

impl Rig {
    fn invoke(&mut self, call: u64, parent: Option<u64>) {
        self.tell(Invoke { txn: id(1), call, parent, ..Invoke::default() });
    }

    /// A step is a verb, and a key after a colon unless that is `k`.
    fn try_step(&mut self, call: u64, step: &str) -> Result<String, Stop> {
        let (verb, key) = step.split_once(':').unwrap_or((step, "k"));
        let mut it = self.machine.attempt(self.now, id(1), call);
        perform(&mut it, verb, &key.to_owned().into(), &call.to_string().into())
    }

    /// The same for a call whose patience runs out if it must wait.
    fn insist(&mut self, call: u64, step: &str) -> Result<String, Stop> {
        self.try_step(call, step).or_else(|stop| {
            let Stop::Wait(_) = stop else { return Err(stop) };
            self.now += Duration::from_secs(1);
            self.try_step(call, step)
        })
    }
}

/// Each step begins with its call's number. Call 8 is made from within 1, and 9 from within 2.
fn vote_after(steps: &str) -> Vote {
    let mut rig = Rig::new(Durability::Recoverable);
    for step in steps.split(' ') {
        let (call, step) = (step[..1].parse().unwrap(), &step[1..]);
        rig.invoke(call, (call >= 8).then(|| call - 7));
        match step {
            "end" => rig.machine.end_call(id(1), call),
            _ => drop(rig.insist(call, step)),
        }
    }
    rig.vote(1)
}

#[test]
fn a_call_cannot_write_a_key_that_another_has_changed_since_it_read_it() {
    for read in ["get", "size", "scan"] {
        for write in ["put", "delete", "append", "add"] {
            let steps = format!("1{read} 2{read} 2{write} 1{write}");
            assert_eq!(vote_after(&steps), Vote::Abort, "{steps}");
            let steps = format!("1{read} 8{read} 8{write} 8end 1{write}");
            let is_vetoed = read == "get" || ["put", "delete"].contains(&write);
            assert_eq!(vote_after(&steps) == Vote::Abort, is_vetoed, "{steps}");
        }
    }
}

#[test]
fn calls_that_lose_no_update_may_overlap() {
    for steps in [
        "1get 1put 2get 2put",
        "1get 8put 8end 1get 1put",
        "1add 2add 1add",
        "1get 2get 2put 2put",
        "1scan 8put 8end 1scan 1put",
        "1peek 2peek 1get:a 2get:b 2put:b 1put:a 2peek 1peek",
        "1get:a 8get:b 8put:a 8end 1put:b",
        "3put:a 3put:b 3end 1take:a 2take:b 1take:b 2take:a",
    ] {
        assert_eq!(vote_after(steps), Vote::Recoverable, "{steps}");
    }
}

#[test]
fn calls_that_fit_no_serial_order_are_vetoed() {
    for steps in [
        "1peek:a 2peek:b 1put:b 2put:a",
        "1scan:a 2scan:b 2put:a1 2end 1put:b1",
        "1peek:a 2peek:b 3peek:c 1put:b 1end 2put:c 2end 3put:a",
        "1put:a 2peek:a 2peek:b 2end 1put:b",
        "1peek:a 2peek:b 8put:b 8end 9put:a",
        "1take:a 2take:b 1add:b 2add:a",
        "1add:a 2add:b 1take:b 2take:a",
        "1put:a 2peek:a 2end 3put:b 3end 1peek:b",
    ] {
        assert_eq!(vote_after(steps), Vote::Abort, "{steps}");
    }
}

#[test]
fn a_plain_read_does_not_hide_a_read_for_update() {
    for (other, write) in [2, 8].into_iter().cartesian_product(["append", "add"]) {
        let change = format!("{other}{write} {other}end");
        for steps in
            [format!("1get 1size {change} 1{write}"), format!("1get {change} 1size 1{write}")]
        {
            assert_eq!(vote_after(&steps), Vote::Abort, "{steps}");
        }
        assert_eq!(vote_after(&format!("1get 8{write} 8end 1get 1{write}")), Vote::Recoverable);
    }
}

#[test]
fn asking_for_a_size_does_not_count_as_reading_the_value_again() {
    for (other, part) in [2, 8].into_iter().cartesian_product(["size", "slice", "add"]) {
        let steps = format!("1peek {other}put {other}end 1{part} 1put");
        assert_eq!(vote_after(&steps), Vote::Abort, "an update is lost: {steps}");
    }
    assert_eq!(vote_after("1get 2put 1size 1put"), Vote::Abort, "an update is lost");
}

#[test]
fn a_call_waits_for_a_parallel_one_until_that_ends_or_for_a_second() {
    for has_ended in [true, false] {
        let (mut rig, hurdle) = (Rig::new(Durability::Recoverable), Hurdle::Call(id(1), 2));
        (1..=2).for_each(|call| rig.invoke(call, None));
        rig.try_step(1, "put").unwrap();
        assert_eq!(rig.try_step(2, "get"), Err(Stop::Wait(hurdle)));
        assert_eq!(rig.machine.wake_at(), Some(Duration::from_secs(1)));
        match has_ended {
            true => rig.machine.end_call(id(1), 1),
            false => rig.now += Duration::from_secs(1),
        }
        rig.serve_requests();
        assert_eq!(rig.machine.poll_cleared(), Some(hurdle));
        assert_eq!(rig.try_step(2, "get").unwrap(), r#"Some(b"1")"#);
    }
}

/// What each call has seen, and then the values, unless the transaction is vetoed.
fn sights_after<'a>(steps: impl Iterator<Item = &'a (u64, String)>) -> Option<[Vec<String>; 4]> {
    let (mut rig, mut sights) = (Rig::new(Durability::Volatile), <[Vec<String>; 4]>::default());
    (0..4).for_each(|call| rig.invoke(call, None));
    let last = ["a", "b"].map(|key| (0, format!("peek:{key}")));
    for (call, step) in steps.cloned().chain(last) {
        sights[call as usize].push(rig.insist(call, &step).ok()?);
    }
    Some(sights)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn calls_that_are_not_vetoed_see_and_leave_what_some_serial_order_would(
        steps in prop::collection::vec(
            (1..4u64, "(get|peek|size|scan|put|delete|append|add|add|take|take):[ab]"),
            0..9,
        ),
    ) {
        if let sights @ Some(_) = sights_after(steps.iter()) {
            let serially = |order: Vec<u64>| {
                sights_after(steps.iter().sorted_by_key(|(call, _)| order[*call as usize - 1]))
            };
            prop_assert!((0..3).permutations(3).map(serially).contains(&sights));
        }
    }
}

#[test]
fn after_a_cycle_the_calls_of_a_retry_take_turns_and_only_a_second_cycle_is_a_veto() {
    let (mut rig, key) = (Rig::new(Durability::Recoverable), &Bytes::from("k"));
    let mut attempt = |txn, steps: &[(u64, &str)]| {
        let marks = Some(amalgam_wire::Marks::CAN_YIELD.bits());
        (1..=2)
            .for_each(|call| rig.tell(Invoke { txn: id(txn), call, marks, ..Invoke::default() }));
        let stops = steps.iter().filter_map(|&(call, verb)| {
            match verb {
                "end" => rig.machine.end_call(id(txn), call),
                "sleep" => rig.now += Duration::from_secs(1),
                _ => {
                    return perform(
                        &mut rig.machine.attempt(rig.now, id(txn), call),
                        verb,
                        key,
                        key,
                    )
                    .err();
                }
            }
            None
        });
        let reasons = stops
            .map(|it| if let Stop::Aborted(it) = it { Some(it.reason()) } else { None })
            .collect_vec();
        rig.end(txn, false);
        reasons
    };
    let (waits, reads) = (None, [(1, "peek"), (2, "peek")]);
    assert_eq!(
        attempt(1, &[reads, [(1, "add"), (2, "add")]].concat()),
        [waits, Some(Reason::Conflict)]
    );
    assert_eq!(
        attempt(2, &[reads, [(1, "add"), (1, "end")], [(2, "peek"), (2, "add")]].concat()),
        [waits]
    );
    assert_eq!(
        attempt(3, &[&reads[..], &[(2, "sleep"), (2, "peek"), (1, "add")]].concat()),
        [waits, Some(Reason::Vetoed)]
    );
}

#[test]
fn handlers_elsewhere_lose_no_update_between_two_of_their_calls() {
    for (steps, vote) in [
        ("1-get 2-get 2-put 1-put", Vote::Abort),
        ("31-peek 32-add 314-size 315-delete", Vote::Abort),
        ("1-get -put 1-put", Vote::Abort),
        ("1-get 1-put 2-get 2-put", Vote::Recoverable),
        ("1-get 12-put 1-put", Vote::Recoverable),
        ("1-get 2-put 1-get 1-put", Vote::Abort),
        ("1-peek 2-peek 2-add 1-add", Vote::Abort),
        ("1-add 2-add 1-add", Vote::Recoverable),
    ] {
        assert_eq!(vote_after_calls(steps), vote, "{steps}");
    }
}

/// The callers send no labels, as on 0.3.0's SDK. Each step is a call of its own, and begins with the handlers from within which that is made, as digits. A
/// letter is a task, and `?` one without a name. A comma joins the operations of one call.
fn vote_after_calls(steps: &str) -> Vote {
    let mut rig = Rig::new(Durability::Recoverable);
    for (call, step) in (1..).zip(steps.split(' ')) {
        let (callers, step) = step.split_once('-').unwrap();
        let numbers = callers.bytes().map(|it| if it == b'?' { 0 } else { u64::from(it) });
        let (callers, tasks) = numbers.partition(|&it| (it as u8).is_ascii_digit());
        rig.tell(Invoke { txn: id(1), call, callers, tasks, ..Invoke::default() });
        step.split(',').for_each(|it| _ = rig.try_step(call, it));
        rig.machine.end_call(id(1), call);
    }
    rig.vote(1)
}

fn assert_votes(vetoed: &[&str], passed: &[&str]) {
    vetoed.iter().for_each(|it| assert_eq!(vote_after_calls(it), Vote::Abort, "{it}"));
    passed.iter().for_each(|it| assert_eq!(vote_after_calls(it), Vote::Recoverable, "{it}"));
}

#[test]
fn a_setter_that_looks_first_hides_no_lost_update() {
    assert_votes(
        &[
            "1-get 2-get 2-get,put 1-get,put",
            "1-get,put 1-get 2-put 1-get,put",
            "1-get,put 2-get,put 1-get,put",
            "1-get 1-put 2-get,put 1-get,put",
        ],
        &["1-get,put 1-get,put 2-get,put 2-get,put"],
    );
}

#[test]
fn handlers_elsewhere_lose_no_update_of_a_key_that_they_have_scanned() {
    assert_votes(
        &[
            "1-scan 2-scan 2-put 1-put",
            "1-scan:a 2-add:a1 1-delete:a1",
            "1-scan 2-put 1-get 1-put",
            "1-get 2-put 1-scan 1-put",
            "1-scan:a 2-put:b 1-put:b",
        ],
        &["1-scan:a 2-put:b 1-put:a"],
    );
    assert_votes(&[&format!("1-scan:a 2-put:a {}1-put:a", "1-scan:b ".repeat(100))], &[]);
}

#[test]
fn handlers_elsewhere_cannot_each_overwrite_what_the_next_has_read() {
    assert_votes(
        &[
            "1-peek:a 2-peek:b 1-put:b 2-put:a",
            "1-scan:a 2-scan:a 1-put:a1 2-put:a2",
            "415-peek:a 42-peek:b 43-peek:c 416-put:b 42-put:c 43-put:a",
            "1-get:a,put:a 2-get:b,put:b 1-get:b,put:b 2-get:a,put:a",
        ],
        &[
            "1-peek:a 1-put:b 2-peek:b 2-put:a",
            "1-scan:a 1-put:a1 2-scan:a 2-put:a2",
            "1-peek:a 12-peek:b 12-put:a 1-put:b",
        ],
    );
}

#[test]
fn parallel_tasks_lose_no_update_between_two_of_their_calls() {
    assert_votes(
        &[
            "a-get b-get b-put a-put",
            "a-scan:a b-scan:a a-put:a1 b-put:a2",
            "-get ?-get -put -put",
            "?-get -get -put,get -put",
        ],
        &[
            "a-get ab-put a-put",
            "-get -get -put -put",
            "-get ?-get -put,put",
            "-get ?-get -put -get -put",
            "-get ?-get,put -put",
        ],
    );
}

// Known issue: journal/bugs/parallel-get-and-add-is-vetoed.md
#[test]
#[should_panic(expected = "they are vetoed")]
fn parallel_calls_that_each_get_a_key_and_then_add_to_it_commit_at_their_first_try() {
    assert!(vote_after("1peek 2peek 2add 1add") == Vote::Recoverable, "they are vetoed");
}
