//! A large transaction ends in slices, and nobody sees the half that is done.

use amalgam_wire::local::Bequeath;

use super::*;

const KEYS: usize = 20_000;

fn key(number: usize) -> Bytes {
    format!("k{number:05}").into()
}

impl Rig {
    fn with_large_transaction() -> Self {
        let mut rig = Self::new(Durability::Volatile);
        for number in 0..KEYS {
            rig.attempt(1, |it| it.put(&key(number), Some(&"new".into()))).unwrap();
        }
        rig.vote(1);
        rig
    }

    /// Lets the time pass for which the machine asks. False if it has nothing left to do.
    fn wait_for_machine(&mut self) -> bool {
        let Some(at) = self.machine.wake_at() else { return false };
        self.now = self.now.max(at);
        self.serve_requests();
        true
    }

    fn size_of_work(&self) -> usize {
        self.machine.values().walk(b"k").count() + KEYS - self.machine.locks().held(id(1))
    }
}

#[test]
fn a_large_commit_takes_many_short_steps_between_which_others_are_served() {
    let mut rig = Rig::with_large_transaction();
    rig.end(1, true);
    assert!(rig.size_of_work() < KEYS / 2);
    assert_eq!(rig.run(2, &get("other")), Step::Done(None));
    let Step::Wait(hurdle) = rig.run(2, &get("k00000")) else { panic!("it has seen a half") };
    let mut done = rig.size_of_work();
    while rig.wait_for_machine() {
        assert!(rig.size_of_work() - std::mem::replace(&mut done, rig.size_of_work()) < KEYS / 2);
    }
    assert_eq!((done, rig.machine.poll_cleared()), (2 * KEYS, Some(hurdle)));
    assert_eq!(rig.run(2, &get("k19999")), Step::Done(Some("new".into())));
}

#[test]
fn an_heir_neither_reads_nor_frees_a_lock_before_its_predecessor_is_cleared_up() {
    for heir_aborts in [false, true] {
        let mut rig = Rig::with_large_transaction();
        rig.tell(Bequeath { txn: id(1), committed: true, heir: id(2) });
        assert_eq!(rig.run(2, &get("k19999")), Step::Wait(Hurdle::Commits(id(2))));
        let reader = if heir_aborts {
            rig.end(2, false);
            assert!(matches!(rig.run(3, &get("k19999")), Step::Wait(_)));
            3
        } else {
            2
        };
        while rig.machine.poll_cleared().is_none_or(|it| it.txn() != id(reader)) {
            assert!(rig.wait_for_machine() || rig.machine.locks().has_grants());
        }
        assert_eq!(rig.run(reader, &get("k19999")), Step::Done(Some("new".into())));
    }
}

#[test]
fn a_large_reader_that_is_called_again_after_its_vote_starts_anew() {
    let mut rig = Rig::new(Durability::Volatile);
    (0..KEYS).for_each(|number| _ = rig.attempt(1, |it| it.get(&key(number), Mode::Shared)));
    assert_eq!(rig.vote(1), Vote::ReadOnly);
    assert_eq!(rig.run(1, &get("a")), Step::Done(None));
    while rig.wait_for_machine() {}
    assert_eq!(rig.machine.locks().held(id(1)), 1);
}

// Known issue: journal/bugs/large-checkpoint-freezes-its-store.md
#[test]
#[should_panic(expected = "stands: large-checkpoint-freezes-its-store")]
fn the_locks_of_a_large_transaction_reach_its_heir_in_many_short_steps() {
    let mut rig = Rig::with_large_transaction();
    rig.tell(Bequeath { txn: id(1), committed: true, heir: id(2) });
    let at_once = rig.machine.locks().held(id(2));
    while rig.wait_for_machine() {}
    assert_eq!(rig.machine.locks().held(id(2)), KEYS);
    assert!(at_once < KEYS / 2, "stands: large-checkpoint-freezes-its-store");
}
