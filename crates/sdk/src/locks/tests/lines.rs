//! Who is invited from a lock's line, and when.

use std::collections::VecDeque;

use amalgam_wire::{frame::Framed, local::Request};
use bytes::BytesMut;

use super::*;

/// A key that serves one in each turn of 10 ms. A transaction's number is its age: a thousand for each turn before it first asked.
#[derive(Default)]
struct Counter {
    table: LockTable,
    turn: u64,
    /// The invited, and the turn in which each comes back.
    on_their_way: VecDeque<(u64, u64)>,
    travel_turns: u64,
    /// Of all who ask in [`Self::play`].
    marks: Marks,
    /// Those that are older have given up.
    gone_before: u64,
    /// In the order in which they were let in.
    inside: Vec<u64>,
    refusals: usize,
    /// With the turn in which each was served.
    served: Vec<(u64, u64)>,
}

impl Counter {
    fn ask(&mut self, who: u64, marks: Marks) {
        let (now, rank) = (ms(10 * self.turn), Rank { age: who, marks: marks | Marks::CAN_YIELD });
        match self.table.refusal(now, txn(who), rank, &KEY, Exclusive) {
            Some(abort) => {
                assert!(abort.is_in_line());
                self.refusals += 1;
            }
            None => {
                _ = self.table.acquire(now, txn(who), rank, KEY, Exclusive);
                self.inside.push(who);
            }
        }
    }

    /// Plays so many turns, in each of which so many newcomers ask.
    fn play(&mut self, turns: u64, newcomers: impl Fn(u64) -> u64) {
        for _ in 0..turns {
            self.turn += 1;
            let holder =
                self.inside.extract_if(.., |it| self.table.holds(txn(*it), &KEY, Exclusive)).next();
            self.served.extend(holder.map(|it| (it, self.turn)));
            holder.into_iter().for_each(|it| _ = release(&mut self.table, it));
            while let Some(request) = self.table.poll_detector(ms(10 * self.turn)) {
                if let Some(to_detector::Kind::Invite(invite)) = request.kind {
                    let live = invite.txns.iter().filter(|it| it.sequence >= self.gone_before);
                    self.on_their_way
                        .extend(live.map(|it| (self.turn + self.travel_turns, it.sequence)));
                }
            }
            (0..newcomers(self.turn)).for_each(|it| self.ask(1000 * self.turn + it, self.marks));
            while let Some((_, who)) = self.on_their_way.pop_front_if(|it| it.0 <= self.turn) {
                let is_old = self.turn - who / 1000 >= 100;
                let marks = if is_old { Marks::INVITED | Marks::BACKLOG } else { Marks::INVITED };
                self.ask(who, marks | self.marks);
            }
        }
    }
}

#[test]
fn a_crowd_is_turned_away_once_and_then_served_oldest_first_without_a_gap() {
    let mut key = Counter::default();
    key.play(1, |_| 300);
    key.play(300, |_| 0);
    assert_eq!((key.served.len(), key.refusals), (300, 297));
    assert!(key.served.is_sorted());
    key.play(20, |_| 0);
    assert!(key.table.is_empty() && key.table.wake_at().is_none());
}

#[test]
fn the_lock_is_kept_at_work_although_the_invited_take_many_turns_to_come() {
    // The last come after their invitations have lapsed.
    for (travel_turns, least) in [(3, 560), (8, 560), (30, 420)] {
        let mut key = Counter { travel_turns, ..Counter::default() };
        key.play(1, |_| 900);
        key.play(700, |_| 0);
        let served = key.served.len();
        assert!(served >= least, "{served} were served, if they take {travel_turns} turns");
    }
}

#[test]
fn owners_that_have_given_up_delay_the_line_for_much_less_than_their_turns() {
    let mut key = Counter { gone_before: 1900, ..Counter::default() };
    key.play(1, |_| 950);
    key.play(500, |_| 0);
    assert_eq!(key.served.len(), 3 + 50);
}

#[test]
fn fresh_work_passes_a_backlog_which_gets_what_is_left() {
    let mut key = Counter::default();
    key.play(1, |_| 600);
    key.play(100, |_| 0);
    key.play(1000, |turn| u64::from(turn % 10 < 7));
    let (backlog, fresh): (Vec<_>, Vec<_>) =
        key.served.iter().partition(|it: &&(_, _)| it.0 < 2000);
    assert!(backlog.len() >= 100 + 290, "{} of the backlog were served", backlog.len());
    assert!(
        fresh.len() >= 690 && fresh.iter().all(|(who, turn): &(u64, u64)| turn - who / 1000 <= 20)
    );
}

#[test]
fn the_backlog_keeps_its_share_of_a_key_that_fresh_work_alone_would_fill() {
    let mut key = Counter::default();
    key.play(1, |_| 200);
    key.play(1000, |_| 2);
    assert_eq!(key.served.iter().filter(|it| it.0 < 2000).count(), 200);
}

#[test]
fn a_try_that_cannot_yield_gets_no_place_in_line() {
    let mut key = HotKey::default();
    (0..1000).for_each(|_| _ = key.turn([FRESH; 3]));
    let refusals = (5000..5100).filter_map(|who| {
        let refusal = key.table.refusal(ms(5000), txn(who), who.into(), &KEY, Exclusive);
        _ = key.table.acquire(ms(5000), txn(who), who, KEY, Exclusive);
        refusal
    });
    assert_eq!(refusals.map(|it| it.is_in_line()).max(), Some(false));
}

/// Each owner asks again as soon as it is served. So fresh work never ends, and could take most turns for ever.
#[test]
fn in_a_steady_crowd_nobody_waits_fifteen_seconds_longer_than_is_fair() {
    for (owners, turn_ms) in [(120, 55), (120, 125), (1000, 10), (300, 30)] {
        let (mut table, mut inside, mut longest) = (LockTable::new(), Vec::new(), Duration::ZERO);
        // Those who ask in the next turn, by their ages.
        let mut asking = Vec::from_iter((0..owners).map(|who| (who, FRESH)));
        for now in (1..100_000 / turn_ms).map(|turn| ms(turn * turn_ms)) {
            let waited = |who| now - Duration::from_micros(who);
            for (who, mut marks) in std::mem::take(&mut asking) {
                marks.set(Marks::BACKLOG, waited(who) >= ms(1000));
                let rank = Rank { age: who, marks: marks | Marks::CAN_YIELD };
                if table.refusal(now, txn(who), rank, &KEY, Exclusive).is_none() {
                    _ = table.acquire(now, txn(who), rank, KEY, Exclusive);
                    inside.push(who);
                }
            }
            let holder = inside.extract_if(.., |it| table.holds(txn(*it), &KEY, Exclusive)).next();
            if let Some(who) = holder {
                release(&mut table, who);
                longest = longest.max(waited(who));
                asking.push((now.as_micros() as u64, FRESH));
            }
            while let Some(request) = table.poll_detector(now) {
                if let Some(to_detector::Kind::Invite(invite)) = request.kind {
                    asking.extend(invite.txns.iter().map(|it| (it.sequence, Marks::INVITED)));
                }
            }
        }
        let fair = ms(owners * turn_ms);
        assert!(longest < ms(15_000) + fair, "one waited for {longest:?}, where {fair:?} is fair");
    }
}

#[test]
fn a_clock_that_is_ahead_keeps_nobody_out_of_an_empty_queue() {
    let mut key = Counter::default();
    key.play(1, |_| 10);
    // The last of the queue gets the lock, and the others are still in line.
    assert_eq!((key.inside.len(), key.refusals), (3, 7));
    release(&mut key.table, 1000);
    release(&mut key.table, 1001);
    assert!(key.table.waits().is_empty());
    let an_hour_ahead = 3_600_000_000;
    key.ask(an_hour_ahead, FRESH);
    assert_eq!(key.inside.last(), Some(&an_hour_ahead));
}

#[test]
fn readers_in_line_are_invited_together_and_share_one_turn() {
    let mut key = Counter::default();
    key.play(1, |_| 3);
    for who in 2000..2010 {
        let rank = Rank { age: who, marks: FRESH | Marks::CAN_YIELD };
        let mode = if who % 2 == 0 { Mode::Shared } else { Exclusive };
        assert!(key.table.refusal(ms(10), txn(who), rank, &KEY, mode).is_some());
    }
    release(&mut key.table, 1000);
    release(&mut key.table, 1001);
    let requests = std::iter::from_fn(|| key.table.poll_detector(ms(10)));
    let invited = requests.flat_map(|it| match it.kind {
        Some(to_detector::Kind::Invite(invite)) => invite.txns,
        _ => Vec::new(),
    });
    assert_eq!(Vec::from_iter(invited), [2000, 2002, 2004, 2006, 2008].map(txn));
}

#[test]
fn where_a_queue_would_spread_only_an_old_one_of_the_invited_waits_behind_another() {
    for (marks, is_let_in) in
        [(Marks::empty(), true), (Marks::WAITED, false), (Marks::WAITED | Marks::BACKLOG, true)]
    {
        let mut key = Counter::default();
        key.play(1, |_| 2);
        key.ask(2000, Marks::INVITED | marks);
        assert_eq!(key.inside.contains(&2000), is_let_in, "{marks:?}");
    }
}

#[test]
fn a_wary_try_waits_in_line_while_the_holder_is_stuck_and_is_invited_when_that_lets_go() {
    for (turns, marks, is_let_in) in
        [(9, Marks::WARY, true), (10, Marks::empty(), true), (10, Marks::WARY, false)]
    {
        let mut key = Counter::default();
        key.ask(1, FRESH);
        key.turn = turns;
        key.ask(2, marks);
        assert_eq!(key.inside.contains(&2), is_let_in, "{marks:?} after {turns} turns");
        let mut requests = std::iter::from_fn(|| key.table.poll_detector(ms(1000)));
        assert!(!requests.any(|it| matches!(it.kind, Some(to_detector::Kind::Invite(_)))));
        key.turn = 100;
        key.play(2, |_| 0);
        assert_eq!(key.served.len(), 2);
    }
}

#[test]
fn the_oldest_wary_try_that_asks_again_by_itself_may_wait_behind_a_stuck_holder() {
    let mut key = Counter::default();
    key.ask(1, FRESH);
    key.turn = 10;
    [2, 3].into_iter().for_each(|who| key.ask(who, Marks::WARY));
    key.turn = 255;
    [3, 2].into_iter().for_each(|who| key.ask(who, Marks::WARY | Marks::BACKLOG));
    assert_eq!((key.inside, key.refusals), (vec![1, 2], 3));
}

#[test]
fn slow_readers_do_not_starve_wary_writers_although_the_oldest_in_line_have_given_up() {
    let mut key = Counter::default();
    let (writer, mut invited) = (3, Vec::new());
    // A reader comes in each turn, and holds the lock for twenty.
    for turn in 1..400 {
        key.turn = turn;
        _ = key.table.acquire(ms(10 * turn), txn(1000 + turn), 1000 + turn, KEY, Shared);
        _ = release(&mut key.table, 980 + turn);
        if turn == 30 {
            (1..=writer).for_each(|who| key.ask(who, Marks::WARY));
        }
        while let Some(request) = key.table.poll_detector(ms(10 * turn)) {
            if let Some(to_detector::Kind::Invite(invite)) = request.kind {
                invited.extend(invite.txns.iter().map(|it| it.sequence));
            }
        }
        assert!(turn >= 280 || invited.is_empty(), "the holders are stuck");
        if invited.contains(&writer) {
            key.ask(writer, Marks::WARY | Marks::INVITED | Marks::BACKLOG);
            break;
        }
    }
    assert_eq!((invited, key.inside), (vec![1, 2, writer], vec![writer]));
}

/// The marks of tries in a jam of many locks.
const IN_A_JAM: Marks = Marks::WARY.union(Marks::WAITED);

/// A backlog of 600, and then so many turns with fresh work in so many of ten. Gives how many are turned away and served meanwhile.
fn beside_a_backlog(marks: Marks, turns: u64, fresh_in_ten: u64) -> (usize, usize) {
    let mut key = Counter { marks, travel_turns: 1, ..Counter::default() };
    key.play(1, |_| 600);
    key.play(100, |_| 0);
    let (refusals, served) = (key.refusals, key.served.len());
    key.play(turns, |turn| u64::from(turn * 7 % 10 < fresh_in_ten));
    (key.refusals - refusals, key.served.len() - served)
}

#[test]
fn in_a_jam_a_line_leaves_the_queue_to_fresh_work() {
    let (eager, _) = beside_a_backlog(Marks::WAITED, 500, 7);
    let (refusals, served) = beside_a_backlog(IN_A_JAM, 500, 7);
    assert!(eager > 100 && refusals < eager / 5, "{refusals} refusals, against {eager}");
    assert!(served > 400, "{served} were served");
}

#[test]
fn a_lone_hot_key_is_kept_at_work_however_much_it_turns_away() {
    for fresh_in_ten in [3, 7, 10] {
        let calm = beside_a_backlog(FRESH, 500, fresh_in_ten);
        assert_eq!(beside_a_backlog(Marks::WARY, 500, fresh_in_ten), calm);
    }
}

#[test]
fn a_line_that_no_fresh_work_comes_to_stops_giving_way() {
    let (_, served) = beside_a_backlog(IN_A_JAM, 400, 0);
    assert!(served >= 395, "{served} were served");
}

#[test]
fn in_a_jam_the_oldest_keeps_a_share_of_a_lock_that_never_falls_free() {
    let mut key = Counter { marks: IN_A_JAM, ..Counter::default() };
    key.play(1, |_| 200);
    key.play(1000, |_| 2);
    let oldest = key.served.iter().filter(|it| it.0 < 2000).count();
    assert!(oldest >= 10, "{oldest} were served");
}

#[test]
fn a_retry_has_a_place_at_the_lock_that_has_invited_it_although_fresh_work_came_first() {
    let mut key = Counter { marks: Marks::WAITED, travel_turns: 9, ..Counter::default() };
    key.play(1, |_| 4);
    key.play(2, |_| 0);
    assert_eq!(Vec::from_iter(key.on_their_way.iter().map(|it| it.1)), [1003]);
    key.ask(3000, Marks::WAITED);
    key.ask(3001, Marks::WAITED | Marks::INVITED);
    key.ask(1003, Marks::WAITED | Marks::INVITED);
    assert_eq!(key.inside, [1002, 3000, 1003]);
}

#[test]
fn a_line_tells_those_in_it_every_two_seconds_that_they_still_are() {
    let mut key = Counter::default();
    key.play(1, |_| 5);
    let mut told = Vec::new();
    while let Some(now) = key.table.wake_at().filter(|&at| at < ms(5000)) {
        while let Some(request) = key.table.poll_detector(now) {
            if let Some(to_detector::Kind::Invite(invite)) = request.kind {
                told.push((now, invite.txns, invite.kept));
            }
        }
    }
    assert_eq!(told, [2010, 4010].map(|at| (ms(at), vec![], vec![txn(1003), txn(1004)])));
}

#[test]
fn a_wary_try_is_invited_in_the_end_although_nothing_happens_at_its_lock() {
    let mut key = Counter::default();
    key.ask(1, FRESH);
    key.turn = 10;
    key.ask(2, Marks::WARY);
    let invited =
        [2100, 4100].map(|at| match key.table.poll_detector(ms(at)).and_then(|it| it.kind) {
            Some(to_detector::Kind::Invite(invite)) => invite.txns,
            other => panic!("{other:?}"),
        });
    assert_eq!(invited, [vec![], vec![txn(2)]]);
}

/// The tries that the table says are still in line. Each request must be one that a daemon can read.
fn kept_at(key: &mut Counter, now: Duration) -> Vec<TxnId> {
    let mut kept = Vec::new();
    while let Some(request) = key.table.poll_detector(now) {
        let mut frame = BytesMut::new();
        Request::from(request.clone()).write(&mut frame).unwrap();
        Request::read(&mut frame).unwrap();
        if let Some(to_detector::Kind::Invite(invite)) = request.kind {
            kept.extend(invite.kept);
        }
    }
    kept
}

#[test]
fn the_longest_line_is_told_in_requests_that_a_daemon_takes() {
    let mut key = Counter::default();
    (1..=1 << 16).for_each(|who| key.ask(who, FRESH));
    assert_eq!(kept_at(&mut key, ms(2000)).len(), key.refusals);
}

#[test]
fn a_line_keeps_nobody_waiting_behind_owners_that_have_given_up() {
    for (gone_before, is_told) in [(0, true), (u64::MAX, false)] {
        let mut key = Counter { gone_before, ..Counter::default() };
        key.play(1, |_| 900);
        key.play(199, |_| 0);
        assert!(key.table.wake_at().is_some());
        assert_eq!(kept_at(&mut key, ms(2010)).contains(&txn(1899)), is_told);
    }
}

#[test]
fn a_try_that_never_asks_again_is_not_told_for_ever() {
    let mut key = Counter::default();
    key.play(1, |_| 5);
    assert_eq!([15_000, 17_000].map(|at| kept_at(&mut key, ms(at)).len()), [2, 0]);
}
