//! Early locks: who sees a write that was passed on, and who waits for its end.

use amalgam_wire::{
    Abort, Answer, Marks,
    local::{Interrupt, KeepLocks, LocksKept, Taken},
};

use super::*;

fn value(byte: u8) -> Step {
    Step::Done(Some(vec![byte].into()))
}

fn waits(txn: u64) -> Step {
    Step::Wait(Hurdle::Commits(id(txn)))
}

fn is_misled(step: Step) -> bool {
    matches!(step, Step::Aborted(abort) if abort.reason() == Reason::Conflict)
}

impl Rig {
    /// The key "a" has the value 0.
    pub(super) fn with_a() -> Self {
        let machine = Machine::new("store", Durability::Recoverable.with_early_locks());
        let mut rig = Self { machine, ..Self::new(Durability::Recoverable) };
        rig.serve_requests();
        rig.commit(100, &put("a", 0, 1));
        rig
    }

    fn with_large_a() -> Self {
        let mut rig = Self::with_a();
        rig.commit(101, &put("a", 0, 5000));
        rig
    }

    fn last<T>(&mut self, txn: u64, step: impl FnOnce(&mut Attempt) -> T) -> T {
        if !self.machine.transactions().any(|it| it == id(txn)) {
            let passes_after = Some(1);
            self.tell(Invoke { txn: id(txn), call: txn, passes_after, ..Invoke::default() });
        }
        step(&mut self.machine.attempt(self.now, id(txn), txn))
    }

    fn append_last(&mut self, txn: u64, byte: u8) {
        self.last(txn, |it| it.append(&"a".into(), &vec![byte].into())).unwrap();
    }

    fn large_a(&mut self, txn: u64) -> Bytes {
        self.last(txn, |it| it.get(&"a".into(), Mode::Shared)).unwrap().unwrap()
    }

    fn call_last(&mut self, txn: u64, operation: &Operation) -> Step {
        self.tell(Invoke { txn: id(txn), call: txn, passes_after: Some(1), ..Invoke::default() });
        self.again(txn, operation)
    }

    fn again(&mut self, txn: u64, operation: &Operation) -> Step {
        self.machine.execute(self.now, id(txn), operation)
    }

    fn answer_last(&mut self, txn: u64, answer: Answer) -> Taken {
        self.machine.offer(id(txn));
        self.serve_requests();
        self.machine.pass_on(id(txn), txn, &answer).map(|it| *it).unwrap_or_default()
    }

    fn reply(&mut self, txn: u64) -> Taken {
        self.answer_last(txn, Answer::Reply(Bytes::new()))
    }

    fn pass(&mut self, txn: u64, operation: &Operation) -> Taken {
        assert!(matches!(self.call_last(txn, operation), Step::Done(_)));
        self.reply(txn)
    }
}

#[test]
fn a_last_call_sees_the_latest_write_that_was_passed_on_and_names_those_ahead() {
    let mut rig = Rig::with_a();
    assert_eq!(rig.pass(1, &put("a", 1, 1)), Taken::default());
    assert_eq!(rig.call_last(2, &get("a")), value(1));
    assert_eq!(rig.reply(2), Taken { writers: vec![id(1)], readers: vec![], ahead: 1 });
    let taken = rig.pass(3, &put("a", 3, 1));
    assert_eq!(taken, Taken { writers: vec![id(1)], readers: vec![id(2)], ahead: 2 });
    assert_eq!(rig.call_last(4, &get("a")), value(3));

    assert_eq!(rig.contents()[&b"a"[..]], [0][..]);
    (1..=4).for_each(|txn| rig.end(txn, txn % 2 == 1));
    assert_eq!(rig.restarted().contents()[&b"a"[..]], [3][..]);
    assert!(rig.machine.locks().is_empty());
}

#[test]
fn an_ordinary_call_waits_for_the_end_of_a_passed_write_and_later_plans_wait_behind_it() {
    let mut rig = Rig::with_a();
    rig.pass(1, &put("a", 1, 1));
    assert_eq!(rig.run(2, &get("a")), waits(2));
    assert!(matches!(rig.call_last(3, &put("a", 3, 1)), Step::Wait(Hurdle::Lock(..))));
    rig.end(1, true);
    assert_eq!(rig.machine.poll_cleared(), Some(Hurdle::Commits(id(2))));
    assert_eq!(rig.again(2, &get("a")), value(1));
}

#[test]
fn a_withdrawn_write_is_hidden_from_takers_and_keeps_all_others_out_until_its_end() {
    let mut rig = Rig::with_a();
    rig.pass(1, &put("a", 1, 1));
    rig.tell(Interrupt { txn: id(1) });
    assert_eq!(rig.call_last(2, &get("a")), value(0));
    assert_eq!(rig.reply(2).writers, []);
    assert_eq!(rig.run(3, &get("a")), waits(3));
    rig.end(1, false);
    assert_eq!(rig.again(3, &get("a")), value(0));
}

#[test]
fn all_who_came_after_a_withdrawn_write_are_misled_and_their_writes_go_too() {
    let mut rig = Rig::with_a();
    rig.pass(1, &put("a", 1, 1));
    assert_eq!(rig.call_last(2, &get("a")), value(1));
    assert_eq!(rig.again(2, &put("b", 2, 1)), Step::Done(None));
    rig.reply(2);
    assert_eq!(rig.call_last(3, &get("b")), value(2));
    rig.tell(Interrupt { txn: id(1) });
    assert!(is_misled(rig.again(3, &get("a"))));
    assert_eq!(rig.call_last(4, &get("b")), Step::Done(None));
}

#[test]
fn a_last_call_that_fails_frees_its_lock_for_takers_and_shows_them_no_write() {
    let mut rig = Rig::with_a();
    assert_eq!(rig.call_last(1, &put("a", 1, 1)), Step::Done(None));
    rig.answer_last(1, Answer::Aborted(Abort::new(Reason::Vetoed, "sold out")));
    assert_eq!(rig.call_last(2, &get("a")), value(0));
}

#[test]
fn a_lock_passes_only_within_one_term() {
    let mut rig = Rig::with_a();
    rig.pass(1, &put("a", 1, 1));
    let txn = TxnId { term: 2, ..id(2) };
    rig.tell(Invoke { txn, passes_after: Some(1), ..Invoke::default() });
    assert_eq!(rig.machine.execute(rig.now, txn, &get("a")), Step::Wait(Hurdle::Commits(txn)));
}

#[test]
fn locks_pass_only_after_the_last_of_several_last_calls() {
    let mut rig = Rig::with_a();
    let reply = Answer::Reply(Bytes::new());
    for call in [1, 2] {
        rig.tell(Invoke { txn: id(1), call, passes_after: Some(2), ..Invoke::default() });
        assert_eq!(rig.again(1, &put("a", call as u8, 1)), Step::Done(None));
        rig.machine.offer(id(1));
        rig.machine.pass_on(id(1), call, &reply);
        assert_eq!(rig.machine.locks().is_empty(), call == 2);
    }
    assert_eq!(rig.call_last(3, &get("a")), value(2));
}

#[test]
fn a_plan_that_must_keep_its_locks_says_so_once_what_it_has_seen_has_ended() {
    for committed in [true, false] {
        let mut rig = Rig::with_a();
        rig.pass(1, &put("a", 1, 1));
        assert_eq!(rig.call_last(2, &get("a")), value(1));
        rig.machine.handle_notice(&KeepLocks { txn: id(2) }.into()).unwrap();
        assert_eq!(rig.machine.poll_request(rig.now), None);
        let end = local::End { txn: id(1), committed, reason: None };
        rig.machine.handle_notice(&end.into()).unwrap();
        let kept = LocksKept { txn: id(2), is_misled: !committed };
        assert_eq!(rig.machine.poll_request(rig.now), Some(kept.into()));
        rig.reply(2);
        assert!(rig.machine.locks().holds(id(2), b"a", Mode::Shared));
    }
}

#[test]
fn scans_adds_and_checkpoints_see_no_write_that_was_passed_on() {
    let mut rig = Rig::with_a();
    rig.pass(1, &Operation::Write("n".into(), Some("5".into())));
    rig.tell(Invoke { txn: id(2), passes_after: Some(1), ..Invoke::default() });
    let mut cursor = Cursor::new(KeyRange::new("n".."o"));
    let scanned = rig.machine.attempt(rig.now, id(2), 0).scan(&mut cursor);
    assert_eq!(scanned.err(), Some(Stop::Wait(Hurdle::Commits(id(2)))));
    rig.end(2, false);

    rig.tell(Invoke { txn: id(3), passes_after: Some(1), ..Invoke::default() });
    let add = |rig: &mut Rig| rig.machine.attempt(rig.now, id(3), 0).add(&"n".into(), -5, 0..);
    assert_eq!(add(&mut rig), Err(Stop::Wait(Hurdle::Commits(id(3)))));
    rig.checkpoint();
    assert_eq!(rig.restarted().contents().len(), 1);
    rig.end(1, true);
    assert_eq!(add(&mut rig), Ok(true));
}

#[test]
fn a_taker_sees_the_pieces_of_a_large_value_and_names_those_ahead_of_its_append() {
    let mut rig = Rig::with_large_a();
    rig.append_last(1, 1);
    rig.reply(1);
    assert_eq!(rig.large_a(2), [vec![0; 5000], vec![1]].concat());
    assert_eq!(rig.reply(2).writers, [id(1)]);
    rig.append_last(3, 3);
    assert_eq!(rig.reply(3), Taken { writers: vec![id(1)], readers: vec![id(2)], ahead: 2 });
    assert_eq!(rig.run(4, &get("a")), waits(4));
    (1..=4).for_each(|txn| rig.end(txn, txn < 4));
    assert_eq!(rig.restarted().large_a(5), [vec![0; 5000], vec![1, 3]].concat());
}

#[test]
fn a_vetoed_append_leaves_nothing_in_the_way_of_the_next_append_or_put() {
    let mut rig = Rig::with_large_a();
    rig.append_last(1, 1);
    rig.answer_last(1, Answer::Aborted(Abort::new(Reason::Vetoed, "sold out")));
    rig.append_last(2, 2);
    assert_eq!(rig.large_a(2), [vec![0; 5000], vec![2]].concat());
    assert_eq!(rig.machine.offer(id(2)).map(|it| it.vote), Some(Vote::Recoverable));
    rig.reply(2);
    let value = Bytes::from(vec![3; 4096]);
    rig.last(3, |it| it.put(&"a".into(), Some(&value))).unwrap();
    assert_eq!(rig.large_a(3), value);
}

#[test]
fn the_end_of_a_plan_wakes_only_those_whom_it_has_kept_waiting() {
    let mut rig = Rig::with_a();
    (1..=3).for_each(|txn| _ = rig.pass(txn, &put("a", 1, 1)));
    rig.pass(4, &put("b", 1, 1));
    assert_eq!([5, 6].map(|txn| rig.run(txn, &get("a"))), [waits(5), waits(6)]);
    for txn in [4, 1, 2] {
        rig.end(txn, true);
        assert_eq!(rig.machine.poll_cleared(), None);
    }
    rig.end(3, true);
    let woken = Vec::from_iter(std::iter::from_fn(|| rig.machine.poll_cleared()));
    assert_eq!(woken, [5, 6].map(|txn| Hurdle::Commits(id(txn))));
}

#[test]
fn a_queue_of_plans_neither_turns_an_ordinary_call_away_nor_passes_it() {
    let (mut rig, write) = (Rig::with_a(), put("a", 1, 1));
    let call = |rig: &mut Rig, txn, marks: Marks, passes_after| {
        let marks = marks.into();
        rig.tell(Invoke {
            txn: id(txn),
            call: txn,
            age: txn,
            marks,
            passes_after,
            ..Invoke::default()
        });
        rig.again(txn, &write)
    };
    (1..=50).for_each(|txn| _ = call(&mut rig, txn, Marks::WAITED, Some(1)));
    let Step::Wait(hurdle) = call(&mut rig, 51, Marks::CAN_YIELD, None) else { panic!("refused") };
    (52..=99).for_each(|txn| _ = call(&mut rig, txn, Marks::WAITED, Some(1)));
    (1..=50).for_each(|txn| rig.end(txn, false));
    assert_eq!(rig.machine.poll_cleared(), Some(hurdle));
}

#[test]
fn a_write_to_a_reserved_key_that_another_has_locked_is_an_error() {
    let mut rig = Rig::with_a();
    let publish = |rig: &mut Rig| rig.attempt(2, |it| it.publish("t", &"event".into()));
    let mut key = keys::Space::Event.key(&[&[1], b"t"]).to_vec();
    key.extend([rig.log.len() as u64, 1].map(u64::to_be_bytes).as_flattened());
    batch::put_txn(&mut key, id(2));
    assert_eq!(rig.run(1, &Operation::Read(key.into(), Mode::Shared)), Step::Done(None));
    assert!(matches!(publish(&mut rig), Err(Stop::Aborted(it)) if it.reason() == Reason::Conflict));
}

#[test]
fn an_ordinary_call_says_how_many_it_has_met_in_a_queue() {
    let (mut rig, write) = (Rig::with_a(), put("a", 1, 1));
    (1..=3).for_each(|txn| _ = rig.run(txn, &write));
    assert_eq!([1, 2, 3].map(|txn| rig.reply(txn).ahead), [0, 1, 2]);
}

#[test]
fn a_plan_that_has_seen_a_write_which_aborts_scans_no_more() {
    let mut rig = Rig::with_a();
    assert_eq!(rig.call_last(1, &put("n", 1, 1)), Step::Done(None));
    assert_eq!(rig.again(1, &put("a", 1, 1)), Step::Done(None));
    rig.reply(1);
    assert_eq!(rig.call_last(2, &get("a")), value(1));
    let mut cursor = Cursor::new(KeyRange::new("n".."o"));
    let mut scan = |rig: &mut Rig| rig.machine.attempt(rig.now, id(2), 2).scan(&mut cursor).err();
    assert_eq!(scan(&mut rig), Some(Stop::Wait(Hurdle::Commits(id(2)))));

    // It has seen the one write, and would now find the other missing.
    rig.end(1, false);
    let stop = scan(&mut rig);
    assert!(
        matches!(&stop, Some(Stop::Aborted(it)) if it.reason() == Reason::Conflict),
        "{stop:?}"
    );
}
