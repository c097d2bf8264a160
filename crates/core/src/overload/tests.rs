use std::collections::VecDeque;

use super::*;

#[test]
fn a_service_that_sleeps_holds_nobody_back_while_other_programs_make_the_timers_late() {
    assert_eq!(waiting_beside_sleepers(210), 0, "owners still wait to begin");
}

#[test]
fn a_service_that_sleeps_holds_nobody_back_while_other_programs_delay_every_call() {
    assert_eq!(waiting_beside_sleepers(230), 0, "owners still wait to begin");
}

/// Each call takes so long, of which its server sleeps for 200 ms.
fn waiting_beside_sleepers(call_ms: u64) -> usize {
    let (mut admission, mut out) = (Admission::new(1), Outbox::default());
    let (ms, mut sleeping) = (Duration::from_millis, VecDeque::new());
    let signals = Signals {
        hosts: 4,
        is_strained: true,
        lateness: ms(4),
        lull: Duration::ZERO,
        round_trip: Some(ms(8)),
        awaited_since: None,
    };
    let returned = Return { strained_served_us: Some(200_000), ..Return::default() };
    let mut ids = (0..).map(|sequence| TxnId { birth: 0, term: 1, sequence });
    for now in (0..3000).map(|step| Time(1 << 30) + ms(4) * step) {
        while let Some((_, txn)) = sleeping.pop_front_if(|(until, _)| *until <= now) {
            admission.handle_return(ms(call_ms), &returned);
            admission.handle_ended(now, txn, now.0, None);
        }
        let (session, begin) = (SessionId(1), Begin { timeout_ms: 10_000, ..Begin::default() });
        let request = Request { session, begin, since: now, lost_host: None, line: Line::None };
        admission.queue.push(now, request);
        admission.flush(now, &signals, Answers::default, &mut out);
        while let Some((admitted, txn)) =
            admission.poll(now, |_| false, |_, _| None).zip(ids.next())
        {
            admission.handle_begun(now, txn, &admitted);
            sleeping.push_back((now + ms(call_ms), txn));
        }
    }
    admission.len()
}

#[test]
fn a_crowded_try_holds_back_only_its_own_users_tries_that_cannot_yield() {
    let (mut admission, now) = (Admission::new(1), Time(1 << 30));
    let begins = |admission: &mut Admission, user: u32, can_yield| {
        let (session, begin) =
            (SessionId(user.into()), Begin { timeout_ms: 10_000, can_yield, ..Begin::default() });
        admission.note_user(session, user);
        admission
            .queue
            .push(now, Request { session, begin, since: now, lost_host: None, line: Line::None });
        let admitted = admission.poll(now, |_| false, |_, _| None);
        admitted.map(|it| admission.handle_begun(now, TxnId::none_at(user), &it)).is_some()
    };
    assert!(begins(&mut admission, 1, None));
    admission.handle_crowded(now, TxnId::none_at(1));
    let cases = [(1, None), (1, Some(true)), (2, None)];
    assert_eq!(cases.map(|(user, it)| begins(&mut admission, user, it)), [false, true, true]);
}

#[test]
fn a_try_that_can_yield_is_wary_while_locks_refuse_over_three_tenths_of_fresh_work() {
    let (in_line, deadlock) = (Abort::in_line(), Abort::new(Reason::Deadlock, ""));
    // So many commits and aborts, of tries that began so many ms ago, and then so many ms of quiet.
    for (commits, aborts, abort, age_ms, quiet_ms, is_jam) in [
        (0, 8, &in_line, 0, 0, false),
        (0, 9, &in_line, 0, 0, true),
        (400, 119, &in_line, 0, 0, false),
        (400, 121, &in_line, 0, 0, true),
        (0, 100, &deadlock, 0, 0, false),
        (0, 100, &in_line, 10_000, 0, false),
        (0, 100, &in_line, 0, 1000, true),
        (0, 100, &in_line, 0, 4000, false),
    ] {
        let mut host = WideHost::calm();
        host.begun(80, CALM, Some(1));
        host.admission.backlog = Backlog::default();
        let (txn, age) = (TxnId::none_at(0), host.now.0 - age_ms * 1000);
        (0..commits).for_each(|_| host.admission.handle_ended(host.now, txn, age, None));
        (0..aborts).for_each(|_| host.admission.handle_ended(host.now, txn, age, Some(abort)));
        (0..quiet_ms / 10).for_each(|_| _ = host.step(CALM, Some(1), None));
        let marks = [Some(true), Some(false), None].map(|it| host.marks_of_a_try(it));
        assert_eq!(
            marks.map(|it| it.contains(Marks::WARY)),
            [is_jam, false, false],
            "{commits} commits, and {aborts} of {abort:?} at {age_ms} ms, {quiet_ms} ms ago"
        );
    }
}

#[test]
fn on_busy_processors_a_fifth_is_a_jam() {
    for (refusals, lateness_us, is_jam) in [(79, 300, false), (81, 300, true), (81, 200, false)] {
        let mut backlog = Backlog::default();
        (0..400).for_each(|it| backlog.note_end(true, it < refusals));
        backlog.end_epoch(EPOCH, Duration::from_micros(lateness_us), 8, |_| true);
        assert_eq!(backlog.sees_jam(), is_jam, "{refusals} refusals, {lateness_us} us late");
    }
}

const CALM: Answers = Answers { all: 20, late: 0, late_peers: 0 };
const FULL: Answers = Answers { all: 20, late: 10, late_peers: 20 };

/// A host of a wide fleet. Its owner asks to begin every 10 ms, and does not wait. A transaction takes 40 ms, or
/// half a second while answers or round trips are that late.
struct WideHost {
    admission: Admission,
    now: Time,
    running: VecDeque<(Time, TxnId)>,
}

impl WideHost {
    fn calm() -> Self {
        let mut host =
            Self { admission: Admission::new(1), now: Time(0), running: VecDeque::new() };
        host.begun(40, CALM, Some(1));
        host
    }

    fn marks_of_a_try(&mut self, can_yield: Option<bool>) -> Marks {
        let (session, since) = (SessionId(1), self.now);
        let begin = Begin { timeout_ms: 10_000, can_yield, ..Begin::default() };
        let request = Request { session, begin, since, lost_host: None, line: Line::None };
        self.admission.queue.push(since, request);
        self.admission.poll(since, |_| false, |_, _| None).expect("the host has room").marks
    }

    fn step(
        &mut self,
        answers: Answers,
        round_trip_ms: Option<u64>,
        awaited_since: Option<Time>,
    ) -> bool {
        let Self { admission, running, .. } = self;
        let (ms, now) = (Duration::from_millis, self.now + Duration::from_millis(10));
        let (lateness, lull, round_trip) = (ms(0), ms(0), round_trip_ms.map(ms));
        let signals =
            Signals { hosts: 64, is_strained: false, lateness, lull, round_trip, awaited_since };
        admission.flush(now, &signals, || answers, &mut Outbox::default());
        while let Some((_, txn)) = running.pop_front_if(|it| it.0 <= now) {
            admission.handle_ended(now, txn, now.0, None);
        }
        let (has_room, txn) =
            (admission.window.has_room(now, 1.0), TxnId { birth: 0, term: 1, sequence: now.0 });
        if has_room {
            let is_late = answers.late > 5 && answers.late * 2 >= answers.all
                || admission.round_trip() > ms(1000);
            admission.window.note_begin(now, txn);
            running.push_back((now + ms(if is_late { 500 } else { 40 }), txn));
        }
        self.now = now;
        has_room
    }

    /// How many begin in so many quarters of a second, each with one round trip.
    fn begun(&mut self, quarters: u32, answers: Answers, round_trip_ms: Option<u64>) -> usize {
        let steps = (0..25 * quarters).map(|step| round_trip_ms.filter(|_| step % 25 == 0));
        steps.filter(|&round_trip_ms| self.step(answers, round_trip_ms, None)).count()
    }

    fn is_limited(&self) -> bool {
        self.admission.is_network_full(self.now)
    }
}

#[test]
fn a_few_late_peers_or_many_that_return_together_hold_nobody_back() {
    let mut host = WideHost::calm();
    assert_eq!(host.begun(100, Answers { all: 8, late: 5, late_peers: 5 }, None), 2500);
    assert_eq!(host.begun(100, Answers { all: 100, late: 10, late_peers: 10 }, None), 2500);
    host.begun(2, FULL, None);
    assert!(!host.is_limited());
}

#[test]
fn little_begins_while_many_peers_are_late_and_the_rate_is_back_in_three_seconds() {
    let mut host = WideHost::calm();
    host.begun(20, FULL, None);
    assert!(host.begun(400, FULL, None) <= 26);
    assert!(host.begun(4, CALM, None) < 10);
    host.begun(8, CALM, None);
    assert_eq!(host.begun(12, CALM, None), 300);
    assert!(!host.is_limited());
}

#[test]
fn a_queue_that_grows_closes_the_window_at_once_but_one_stall_does_not() {
    let cases = [
        ([50, 150], 0, true),
        ([1, 50], 150, true),
        ([1500, 1500], 0, true),
        ([30, 30], 30, false),
        ([1, 4000], 0, false),
        ([4000, 1], 4000, false),
    ];
    for (round_trips_ms, awaited_ms, is_limited) in cases {
        let mut host = WideHost::calm();
        round_trips_ms.into_iter().for_each(|ms| _ = host.begun(1, CALM, Some(ms)));
        let since = Time(host.now.0 - 1000 * awaited_ms);
        (0..5).for_each(|_| _ = host.step(CALM, None, (awaited_ms > 0).then_some(since)));
        assert_eq!(host.is_limited(), is_limited, "{round_trips_ms:?} and {awaited_ms}");
    }
}

#[test]
fn a_queue_that_grows_starts_the_window_before_it_is_a_jam_but_one_stall_does_not() {
    let cases = [
        ([30, 80], 0, true),
        ([1, 30], 80, true),
        ([1500, 1500], 0, true),
        ([30, 30], 30, false),
        ([1, 4000], 0, false),
        ([4000, 1], 4000, false),
    ];
    for (round_trips_ms, awaited_ms, is_on) in cases {
        let mut host = WideHost::calm();
        round_trips_ms.into_iter().for_each(|ms| _ = host.step(CALM, Some(ms), None));
        // The epoch ends with the third of these steps.
        for _ in 0..3 {
            let since = Time(host.now.0 + 10_000 - 1000 * awaited_ms);
            host.step(CALM, None, (awaited_ms > 0).then_some(since));
        }
        let has_window = host.admission.window.places().is_some();
        assert_eq!(has_window, is_on, "{round_trips_ms:?} and {awaited_ms}");
    }
}

#[test]
fn a_short_standing_queue_lowers_the_rate_only_after_a_jam() {
    for (peak_ms, expected) in [(100, 500..501), (200, 0..10)] {
        let mut host = WideHost::calm();
        host.begun(2, CALM, Some(peak_ms));
        let begun = host.begun(20, CALM, Some(30));
        assert!(expected.contains(&begun), "{begun} began after {peak_ms} ms");
    }
}

#[test]
fn a_majority_that_is_suddenly_far_away_holds_nobody_back_two_seconds_later() {
    for ms in [80, 140, 200] {
        let mut host = WideHost::calm();
        (0..8).for_each(|round| _ = host.begun(1, CALM, Some(ms + round % 3)));
        assert_eq!(host.begun(120, CALM, Some(ms)), 3000, "at {ms} ms");
    }
}

#[test]
fn a_longer_round_trip_becomes_usual_unless_it_takes_seconds() {
    for (ms, stays_limited) in [(20, false), (300, false), (2000, true)] {
        let mut host = WideHost::calm();
        host.begun(3, FULL, Some(2000));
        host.begun(140, CALM, Some(ms));
        assert_eq!(host.begun(8, CALM, Some(ms)) < 10, stays_limited);
        assert_eq!(host.is_limited(), stays_limited);
        host.begun(60, CALM, None);
        assert!(!host.is_limited());
    }
}

#[test]
fn a_busy_host_holds_back_no_retry_whose_lock_would_stand_idle() {
    for (is_awaited, begun) in [(false, 0), (true, 50)] {
        let (mut admission, now) = (Admission::new(1), Time(1 << 30));
        (0..100).for_each(|_| admission.backlog.note_end(false, true));
        admission.backlog.end_epoch(EPOCH, Duration::from_millis(4), 8, |_| true);
        let (session, line) = (SessionId(1), Line::Invited { again: false, is_awaited });
        for _ in 0..50 {
            let begin = Begin { timeout_ms: 10_000, age: Some(1 << 29), ..Begin::default() };
            admission
                .queue
                .push(now, Request { session, begin, since: now, lost_host: None, line });
        }
        assert_eq!(
            std::iter::from_fn(|| admission.poll(now, |_| false, |_, _| None)).count(),
            begun
        );
    }
}

#[test]
fn an_old_retry_in_line_whose_deadline_has_passed_is_looked_at_once_and_then_refused() {
    let (mut admission, mut out) = (Admission::new(1), Outbox::default());
    let (ms, now) = (Duration::from_millis, Time(1 << 30));
    // Refusals and late timers leave the backlog no turn.
    (0..100).for_each(|_| admission.backlog.note_end(false, true));
    admission.backlog.end_epoch(EPOCH, ms(4), 8, |_| true);
    let begin = Begin { timeout_ms: 30, age: Some(1 << 29), ..Begin::default() };
    let (session, since) = (SessionId(1), Time(now.0 - 30_000));
    let line = Line::Invited { again: false, is_awaited: false };
    let request = Request { session, begin, since, lost_host: Some(1), line };
    admission.queue.push(since, request);

    let mut looks = 0;
    let is_away = |_| {
        looks += 1;
        assert_eq!(looks, 1, "it is due again at once");
        false
    };
    assert!(admission.poll(now, is_away, |_, _| None).is_none());
    let signals = Signals {
        hosts: 8,
        is_strained: false,
        lateness: ms(4),
        lull: Duration::ZERO,
        round_trip: None,
        awaited_since: None,
    };
    admission.flush(now + EPOCH, &signals, Answers::default, &mut out);
    assert_eq!(admission.len(), 0);
}

#[test]
fn a_jam_holds_nobody_back_if_the_hosts_that_fill_its_link_see_none() {
    let (calm, jam) = (Marks::empty(), Marks::SEES_JAM);
    // The marks of two calls that come in each step, the returns of its own calls, and its round trips.
    for (calls, returns, round_trip_ms, is_limited) in [
        (&[calm, calm][..], 2, 150, false),
        (&[calm, jam], 2, 150, true),
        (&[], 0, 150, true),
        (&[calm, calm], 10, 150, true),
        (&[calm, calm], 2, 2000, true),
    ] {
        let mut host = WideHost::calm();
        // What callers have said before the jam does not count.
        (0..100).for_each(|_| host.admission.handle_call(calm));
        let begun = (0..300).filter(|step| {
            calls.iter().for_each(|&it| host.admission.handle_call(it));
            let returned = Return { served_us: Some(0), ..Return::default() };
            (0..returns).for_each(|_| host.admission.handle_return(Duration::ZERO, &returned));
            host.step(CALM, Some(round_trip_ms + step), None) && *step >= 200
        });
        let (begun, case) = (begun.count(), format!("{calls:?}, {returns}, {round_trip_ms} ms"));
        assert_eq!((host.is_limited(), begun < 100), (is_limited, is_limited), "{case}");
        assert!(host.admission.sees_jam(host.now), "{case}");
    }
}

// Known issue: journal/bugs/slow-link-needs-callers.md
#[test]
#[should_panic(expected = "its owners are held back")]
fn a_host_with_a_slow_link_serves_its_owners_after_a_stall_although_nobody_calls_it_any_more() {
    let mut host = WideHost::calm();
    for step in 0..100 {
        host.admission.handle_call(Marks::empty());
        host.step(CALM, Some(150 + step), None);
    }
    assert!(host.admission.own_link.is_slow());
    host.step(CALM, Some(700), None);
    (0..100).for_each(|step| _ = host.step(CALM, Some(150 + step), None));
    assert!(!host.is_limited(), "its owners are held back");
}
