use super::*;

const BUSY: usize = 100;

/// One host's turns.
struct Turns {
    cutoff: Cutoff,
    now: Time,
}

impl Turns {
    fn new() -> Self {
        let mut turns = Self { cutoff: Cutoff::default(), now: Time(1 << 40) };
        turns.take(10, &[1], BUSY);
        turns
    }

    /// Repeats turns of these lengths. Gives how far the cutoff is behind in the end, in milliseconds.
    fn take(&mut self, times: usize, lengths_ms: &[u64], transactions: usize) -> Option<u64> {
        for &ms in lengths_ms.iter().cycle().take(times * lengths_ms.len()) {
            self.now = self.now + Duration::from_millis(ms);
            self.cutoff.note_turn(self.now, transactions, true);
        }
        self.cutoff.at.map(|at| self.now.millis_since(at))
    }
}

#[test]
fn a_host_that_catches_up_after_each_stall_gets_no_cutoff() {
    let mut turns = Turns::new();
    for _ in 0..100 {
        assert_eq!(turns.take(1, &[900], BUSY), None);
        assert_eq!(turns.take(1, &[60, 25], BUSY), None);
        assert_eq!(turns.take(1, &[3], BUSY), None);
    }
}

#[test]
fn long_turns_that_few_transactions_share_make_no_cutoff() {
    assert_eq!(Turns::new().take(100, &[80], 5), None);
}

#[test]
fn a_queue_that_stands_makes_a_cutoff_that_falls_behind_but_keeps_moving() {
    let behind = Turns::new().take(100, &[100], BUSY).unwrap();
    assert!((8000..9000).contains(&behind), "{behind}");
}

#[test]
fn a_minutes_backlog_ends_within_seconds_once_the_host_has_room() {
    let mut turns = Turns::new();
    assert!(turns.take(700, &[100], BUSY) > Some(60_000));
    assert_eq!(turns.take(1000, &[5], BUSY), None);
}

#[test]
fn old_retries_make_a_cutoff_begin_in_the_past_only_after_an_outage() {
    for was_closed in [false, true] {
        let mut turns = Turns::new();
        if was_closed {
            turns.cutoff.note_closed(turns.now);
        }
        for ms in (0..200).map(|it| it % 5 * 1000) {
            turns.cutoff.note_call(turns.now, Duration::from_millis(ms));
        }
        let behind = turns.take(3, &[50], BUSY);
        assert_eq!(behind.is_some_and(|it| (3000..5000).contains(&it)), was_closed, "{behind:?}");
    }
}
