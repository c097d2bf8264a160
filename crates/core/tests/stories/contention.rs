//! Who is marked as a blocker, who is delayed by lock waits, and under what name a wait ends.

use std::{collections::VecDeque, time::Duration};

use amalgam_core::{Input, Time};
use amalgam_wire::{
    Marks, Outcome, Stamp, TxnId, Vote,
    deadlock::{
        Accusation, Change, Checked, Claim, DetectorMessage, Edge, Letter, Open, Precedence,
        Report, Seek, Standing, Step, ToDetector, change, from_detector::Kind::Check, letter,
    },
    local::{Begin, Cancel, HandOver, Notice, TakeOver, Write},
    peer::{Message, Return},
};

use crate::stage::{Process, Stage, hears};

/// An owner, and its transaction.
type Party = (Process, TxnId);

fn begin(stage: &mut Stage, host: u32, can_yield: bool) -> Party {
    let owner = stage.owner(host);
    stage.ask(
        owner,
        Begin { tag: 1, timeout_ms: 10_000, can_yield: Some(can_yield), ..Default::default() },
    );
    (owner, hears!(stage, owner, Begun).txn)
}

/// The age that the server is shown of a try that is born on this host, whose clock leads by so much.
fn shown_age(stage: &mut Stage, host: u32, lead_s: i64, age: Option<u64>, server: Process) -> Time {
    let owner = stage.owner(host);
    stage.ask(owner, Begin { tag: 1, timeout_ms: 10_000, age, ..Default::default() });
    stage.pass_ms(1000);
    let txn = hears!(stage, owner, Begun).txn;
    stage.lose(|_, _, message| matches!(message, Message::Call(_)));
    stage.send_call(owner, None, txn, server);
    let Some((.., Message::Call(call))) = stage.lost.last_mut() else { panic!("it made no call") };
    call.age = call.age.strict_add_signed(lead_s * 1_000_000);
    stage.deliver_lost();
    let invoke = hears!(stage, server, Invoke);
    stage.reply(server, invoke.call);
    stage.ask(owner, Cancel { txn });
    while stage.next(server).is_some() {}
    Time(invoke.age)
}

// Known issue: journal/bugs/wrong-clock-passes-others-at-first.md
#[test]
#[should_panic(expected = "the later transaction looks older")]
fn the_first_transaction_of_a_host_whose_clock_is_behind_passes_nobody() {
    let mut stage = Stage::new(4);
    let server = stage.server(2, "s");
    let earlier = shown_age(&mut stage, 1, 0, None, server);
    let later = shown_age(&mut stage, 0, -60, None, server);
    assert!(earlier < later, "the later transaction looks older");
}

#[test]
fn a_host_whose_clock_is_wrong_neither_passes_the_others_in_a_queue_nor_is_passed() {
    let mut stage = Stage::new(4);
    let server = stage.server(2, "s");
    // Each is a clock that has leapt, or has stood still, while its daemon ran.
    for lead_s in [-60, 3600, 0, -3600] {
        (0..70).for_each(|_| _ = shown_age(&mut stage, 0, lead_s, None, server));
        let earlier = shown_age(&mut stage, 1, 0, None, server);
        stage.pass_ms(1000);
        let first_try = stage.now;
        let between = shown_age(&mut stage, 0, lead_s, None, server);
        stage.pass_ms(1000);
        let later = shown_age(&mut stage, 1, 0, None, server);
        assert!(earlier < between && between < later, "with a lead of {lead_s} s");
        assert_eq!(shown_age(&mut stage, 0, lead_s, Some(first_try.0), server), between);
    }
}

#[test]
fn old_work_of_a_host_whose_clock_is_right_keeps_its_age() {
    let mut stage = Stage::new(4);
    let (server, long_ago) = (stage.server(2, "s"), stage.now);
    stage.pass_ms(5000);
    for _ in 0..70 {
        assert_eq!(shown_age(&mut stage, 0, 0, Some(long_ago.0), server), long_ago);
    }
    let ((owner, txn), began) = (begin(&mut stage, 0, false), stage.now);
    stage.pass_ms(5000);
    stage.send_call(owner, None, txn, server);
    assert_eq!(hears!(stage, server, Invoke).age, began.0);
}

/// One lock, at a server of its own.
struct Lock {
    server: Process,
    claims: u64,
}

impl Lock {
    fn held_by(stage: &mut Stage, host: u32, (owner, txn): Party) -> Self {
        let server = stage.server(host, "s");
        stage.call(txn, &[owner, server]);
        Self { server, claims: 0 }
    }

    fn report(&self, stage: &mut Stage, change: impl Into<change::Kind>) {
        let changes = vec![Change { queue: 1, kind: Some(change.into()) }];
        stage.ask(self.server, ToDetector { kind: Some(Report { table: 0, changes }.into()) });
    }

    fn claim(&mut self, stage: &mut Stage, txn: TxnId, standing: Standing) {
        self.claims += 1;
        let (id, standing) = (self.claims, standing.into());
        self.report(stage, Claim { id, txn, exclusive: true, standing, ..Claim::default() });
    }

    fn block(&mut self, stage: &mut Stage, holder: TxnId, (owner, txn): Party) {
        stage.send_call(owner, None, txn, self.server);
        hears!(stage, self.server, Invoke);
        if self.claims == 0 {
            self.report(stage, Open::default());
            self.claim(stage, holder, Standing::Holding);
        }
        self.claim(stage, txn, Standing::Queued);
    }

    /// Says yes to whatever the detector has asked.
    fn confirm(&self, stage: &mut Stage) {
        while let Some(notice) = stage.next(self.server) {
            if let Notice::Deadlock(notice) = notice
                && let Some(Check(check)) = notice.kind
            {
                let checked = Checked { id: check.id, stands: true, fallen: vec![] };
                stage.ask(self.server, ToDetector { kind: Some(checked.into()) });
            }
        }
    }
}

/// A blocker of host 0, for whose lock on host 4 one of host 1 waits.
fn blocker(stage: &mut Stage, can_yield: bool) -> (Party, Party, Lock) {
    let (blocker, waiter) = (begin(stage, 0, can_yield), begin(stage, 1, false));
    let mut lock = Lock::held_by(stage, 4, blocker);
    lock.block(stage, blocker.1, waiter);
    (blocker, waiter, lock)
}

/// It waits on host 5 for an idle transaction of host 2.
fn join_convoy(stage: &mut Stage, party: Party) -> Party {
    let idler = begin(stage, 2, false);
    Lock::held_by(stage, 5, idler).block(stage, idler.1, party);
    idler
}

/// And that one waits on host 6 for another.
fn stick(stage: &mut Stage, party: Party) {
    let (holder, idler) = (join_convoy(stage, party), begin(stage, 3, false));
    Lock::held_by(stage, 6, idler).block(stage, idler.1, holder);
}

/// The servers confirm from now on, and the first that either owner hears is of a deadlock.
fn assert_deadlock(stage: &mut Stage, locks: [&Lock; 2], parties: [Party; 2]) {
    let heard = (0..250).find_map(|_| {
        locks.into_iter().for_each(|lock| lock.confirm(stage));
        stage.pass_ms(10);
        parties.into_iter().find_map(|(owner, _)| stage.next(owner))
    });
    assert!(format!("{heard:?}").contains("reason: Deadlock"), "{heard:?}");
}

#[test]
fn a_cycle_is_broken_although_no_disk_writes() {
    let mut stage = Stage::new(8);
    let parties = [0, 1].map(|host| begin(&mut stage, host, false));
    let mut locks = [0, 1].map(|at| Lock::held_by(&mut stage, 3 + at as u32, parties[at]));
    stage.pass_ms(100);
    stage.hang_disks(0..8);
    let write = Write { lsn: 0, txn: Some(parties[1].1), data: vec![0; 8000].into() };
    stage.ask(locks[1].server, write);
    for at in [0, 1] {
        locks[at].block(&mut stage, parties[at].1, parties[1 - at]);
    }
    assert_deadlock(&mut stage, [&locks[0], &locks[1]], parties);
}

#[test]
fn a_blocker_marks_its_calls() {
    let mut stage = Stage::new(8);
    let ((owner, txn), _, _) = blocker(&mut stage, false);
    let next = stage.server(5, "s");
    stage.pass_ms(15);
    stage.send_call(owner, None, txn, next);
    assert_eq!(
        Marks::from(hears!(stage, next, Invoke).marks),
        Marks::BLOCKER | Marks::MAY_HOLD_LOCKS | Marks::PACED
    );
}

#[test]
fn a_return_that_was_meant_for_an_earlier_run_marks_nobody() {
    let mut stage = Stage::new(8);
    let ((owner, txn), server) = (begin(&mut stage, 0, true), stage.server(4, "s"));
    stage.lose(|_, _, it| matches!(it, Message::Call(_)));
    stage.send_call(owner, None, txn, server);
    let Some((.., Message::Call(lost))) = stage.lost.pop() else { panic!("it made no call") };
    stage.heal();
    let call = Stamp { term: lost.call.term - 1, ..lost.call };
    let stray = Return { call, marks: Some(Marks::BLOCKER.bits()), ..Return::default() };
    stage.input(0, Input::Message(4, stray.into()));
    stage.send_call(owner, None, txn, server);
    assert!(!Marks::from(hears!(stage, server, Invoke).marks).contains(Marks::BLOCKER));
}

#[test]
fn a_reader_that_waits_to_upgrade_is_no_blocker() {
    let mut stage = Stage::new(8);
    let ((owner, txn), other) = (begin(&mut stage, 0, true), begin(&mut stage, 1, false));
    let Lock { server, .. } = Lock::held_by(&mut stage, 4, other);
    stage.send_call(owner, None, txn, server);
    let claims = [
        (1, txn, Standing::Holding),
        (2, other.1, Standing::Holding),
        (3, txn, Standing::Upgrading),
    ];
    let put = |(id, txn, standing): (u64, TxnId, Standing)| {
        Claim { id, txn, exclusive: id == 3, standing: standing.into(), ..Claim::default() }.into()
    };
    let kinds = [Open::default().into()].into_iter().chain(claims.map(put));
    let changes = kinds.map(|kind| Change { queue: 1, kind: Some(kind) }).collect();
    stage.ask(server, ToDetector { kind: Some(Report { table: 0, changes }.into()) });
    stage.pass_ms(1000);
    assert_eq!(stage.next(owner), None);
}

#[test]
fn a_blocker_is_never_aborted_for_waiting_at_a_lock() {
    for (can_yield, is_chain) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut stage = Stage::new(8);
        let (blocker, (waiter, _), _) = blocker(&mut stage, can_yield);
        match is_chain {
            true => stick(&mut stage, blocker),
            false => _ = join_convoy(&mut stage, blocker),
        }
        stage.pass_ms(9000);
        assert_eq!([stage.next(blocker.0), stage.next(waiter)], [None, None]);
    }
}

/// Blockers of host 0, each of which blocks a busy lock.
fn blockers(stage: &mut Stage, count: usize, can_yield: bool) -> Vec<Party> {
    let blocker = |index| {
        let (party, waiter) = (begin(stage, 0, can_yield), begin(stage, 1, false));
        let server = stage.server(4, format!("s{index}").leak());
        stage.call(party.1, &[party.0, server]);
        Lock { server, claims: 0 }.block(stage, party.1, waiter);
        party
    };
    (0..count).map(blocker).collect()
}

/// One after the other, 50 ms apart, they get stuck at a lock whose holder waits too.
fn thrash(stage: &mut Stage, blockers: &[Party]) {
    let (holder, idler) = (begin(stage, 2, false), begin(stage, 3, false));
    let mut lock = Lock::held_by(stage, 5, holder);
    let mut last = Lock::held_by(stage, 6, idler);
    last.block(stage, idler.1, holder);
    for &party in blockers {
        lock.block(stage, holder.1, party);
        stage.pass_ms(50);
        [&lock, &last].into_iter().for_each(|lock| lock.confirm(stage));
    }
}

#[test]
fn stuck_blockers_delay_no_begin() {
    for can_yield in [false, true] {
        let mut stage = Stage::new(8);
        let (stuck, owner) = (blockers(&mut stage, 50, can_yield), stage.owner(0));
        thrash(&mut stage, &stuck);
        for tag in 0..50 {
            stage.ask(owner, Begin { tag, timeout_ms: 400, ..Default::default() });
            hears!(stage, owner, Begun);
        }
    }
}

#[test]
fn every_call_but_the_first_says_that_it_may_hold_locks() {
    let mut stage = Stage::new(8);
    let (owner, txn) = begin(&mut stage, 0, false);
    let [first, nested, second] = [4, 5, 6].map(|host| stage.server(host, "s"));
    stage.send_call(owner, None, txn, first);
    let invoke = hears!(stage, first, Invoke);
    assert_eq!(Marks::from(invoke.marks), Marks::PACED);
    stage.send_call(first, Some(invoke.call), txn, nested);
    stage.send_call(owner, None, txn, second);
    for server in [nested, second] {
        assert_eq!(
            Marks::from(hears!(stage, server, Invoke).marks),
            Marks::MAY_HOLD_LOCKS | Marks::PACED
        );
    }
}

#[test]
fn a_transaction_that_is_handed_over_has_no_tries_to_spare_on_any_host() {
    let mut stage = Stage::new(8);
    let (first, txn) = begin(&mut stage, 0, true);
    let servers = [0, 4].map(|host| stage.server(host, "s"));
    servers.into_iter().for_each(|server| stage.call(txn, &[first, server]));
    stage.ask(first, HandOver { tag: 1, txn, secret: vec![7; 16].into() });
    let (token, second) = (hears!(stage, first, Issued).token, stage.owner(0));
    stage.ask(second, TakeOver { tag: 1, token });
    hears!(stage, second, Begun);
    for server in servers {
        stage.send_call(second, None, txn, server);
        assert_eq!(Marks::from(hears!(stage, server, Invoke).marks), Marks::MAY_HOLD_LOCKS);
    }
}

#[test]
fn a_convoy_loses_neither_its_waiters_nor_a_holder_whose_server_is_slow() {
    let mut stage = Stage::new(8);
    let ((owner, txn), _, mut lock) = blocker(&mut stage, true);
    let (slow, waiter) = (stage.server(5, "s"), begin(&mut stage, 2, true));
    lock.block(&mut stage, txn, waiter);
    stage.send_call(owner, None, txn, slow);
    stage.pass_ms(5000);
    assert_eq!([stage.next(owner), stage.next(waiter.0)], [None, None]);
}

/// No quick search gets anywhere, so the cycle stands while the blocker is stuck.
#[test]
fn a_stuck_blocker_in_a_cycle_ends_as_a_deadlock_however_long_the_queue() {
    for between in [0, 10, 100] {
        let mut stage = Stage::new(8);
        stage.lose(|_, _, message| {
            let is_search = |it: &_| matches!(it, Some(letter::Kind::Seek(_)));
            matches!(message, Message::Deadlock(it) if it.letters.iter().any(|it| is_search(&it.kind)))
        });
        let (blocker, idler) = (begin(&mut stage, 0, true), begin(&mut stage, 2, false));
        let mut first = Lock::held_by(&mut stage, 4, blocker);
        let mut second = Lock::held_by(&mut stage, 5, idler);
        let other = begin(&mut stage, 1, false);
        // The other member is deep in the blocker's queue, and waits for the blocker too.
        for place in 0..=between {
            let party = if place == between / 2 { other } else { begin(&mut stage, 3, false) };
            second.block(&mut stage, idler.1, party);
        }
        second.block(&mut stage, idler.1, blocker);
        first.block(&mut stage, blocker.1, other);
        stage.pass_ms(1000);
        assert_eq!(stage.next(blocker.0), None, "nobody has confirmed the cycle yet");

        stage.heal();
        let heard = (0..300).find_map(|_| {
            [&first, &second].into_iter().for_each(|lock| lock.confirm(&mut stage));
            stage.pass_ms(10);
            [blocker, other].into_iter().find_map(|(owner, _)| stage.next(owner))
        });
        assert!(format!("{heard:?}").contains("reason: Deadlock"), "{between}: {heard:?}");
    }
}

#[test]
fn a_blocker_whose_cycle_lies_beyond_a_cut_link_ends_as_a_deadlock() {
    let mut stage = Stage::new(8);
    let (blocker, other) = (begin(&mut stage, 0, true), begin(&mut stage, 1, true));
    let mut first = Lock::held_by(&mut stage, 4, blocker);
    let mut second = Lock::held_by(&mut stage, 5, other);
    stage.lose(|from, to, _| from + to == 1);
    second.block(&mut stage, other.1, blocker);
    first.block(&mut stage, blocker.1, other);
    // Nobody confirms the cycle for a while, so both have every chance to yield.
    stage.pass_ms(500);
    assert_deadlock(&mut stage, [&first, &second], [blocker, other]);
}

#[test]
fn so_does_one_whose_nested_call_is_beyond_the_cut() {
    let mut stage = Stage::new(8);
    let (blocker, other) = (begin(&mut stage, 0, true), begin(&mut stage, 1, false));
    let mut first = Lock::held_by(&mut stage, 4, blocker);
    let mut second = Lock::held_by(&mut stage, 5, other);
    stage.lose(|from, to, _| matches!((from, to), (0, 5) | (5, 0)));
    let middle = stage.server(6, "s");
    stage.send_call(blocker.0, None, blocker.1, middle);
    let outer = hears!(stage, middle, Invoke).call;
    stage.send_call(middle, Some(outer), blocker.1, second.server);
    hears!(stage, second.server, Invoke);
    second.report(&mut stage, Open::default());
    second.claim(&mut stage, other.1, Standing::Holding);
    second.claim(&mut stage, blocker.1, Standing::Queued);
    first.block(&mut stage, blocker.1, other);
    stage.pass_ms(500);
    assert_eq!(stage.next(blocker.0), None);
    assert_deadlock(&mut stage, [&first, &second], [blocker, other]);
}

#[test]
fn so_does_one_whose_way_round_the_cut_is_slow() {
    let mut stage = Stage::new(8);
    let (blocker, other) = (begin(&mut stage, 0, true), begin(&mut stage, 1, false));
    let mut first = Lock::held_by(&mut stage, 4, blocker);
    let mut second = Lock::held_by(&mut stage, 5, other);
    // The detours pass host 1's detector, which is behind for a while.
    stage.lose(|from, to, it| from + to == 1 || (to == 1 && matches!(it, Message::Deadlock(_))));
    second.block(&mut stage, other.1, blocker);
    first.block(&mut stage, blocker.1, other);
    stage.pass_ms(1000);
    assert_eq!(stage.next(blocker.0), None);

    stage.lose(|from, to, _| from + to == 1);
    let heard = (0..200).find_map(|_| {
        [&first, &second].into_iter().for_each(|lock| lock.confirm(&mut stage));
        stage.pass_ms(10);
        [blocker, other].into_iter().find_map(|(owner, _)| stage.next(owner))
    });
    assert!(format!("{heard:?}").contains("reason: Deadlock"), "{heard:?}");
}

#[test]
fn a_sweep_follows_a_holder_that_has_never_come_to_the_waiters_host() {
    let mut stage = Stage::new(8);
    let parties = [0, 1].map(|host| begin(&mut stage, host, false));
    let is_seek = |it: &Letter| matches!(it.kind, Some(letter::Kind::Seek(_)));
    stage.lose(
        move |_, _, it| matches!(it, Message::Deadlock(it) if it.letters.iter().any(is_seek)),
    );
    // Two servers share a resource, and each knows who has it by way of the other.
    let locks = [0, 1].map(|at| {
        let mut lock = Lock { server: stage.server(at as u32, "s"), claims: 0 };
        lock.block(&mut stage, parties[1 - at].1, parties[at]);
        lock
    });
    let heard = (0..300).find_map(|_| {
        locks.iter().for_each(|lock| lock.confirm(&mut stage));
        stage.pass_ms(10);
        parties.into_iter().find_map(|(owner, _)| stage.next(owner))
    });
    assert!(format!("{heard:?}").contains("reason: Deadlock"), "{heard:?}");
}

#[test]
fn true_waits_that_close_no_cycle_make_no_victim() {
    let mut stage = Stage::new(8);
    let ((_, blocker), (owner, waiter), lock) = blocker(&mut stage, false);
    let post = |stage: &mut Stage, to, kind| {
        let letters = vec![Letter { kind: Some(kind), ..Letter::default() }];
        let message = DetectorMessage { letters, ..DetectorMessage::default() };
        stage.input(to, Input::Message(7, message.into()));
    };
    stage.lose(|_, to, it| to == 7 && matches!(it, Message::Deadlock(_)));
    post(&mut stage, 4, Seek { txn: waiter, ..Seek::default() }.into());
    let Some((.., Message::Deadlock(answer))) = stage.lost.pop() else { panic!("no answer") };
    let Some(letter::Kind::Sighting(seen)) = &answer.letters[0].kind else { panic!("{answer:?}") };

    let edges = vec![Edge { wait: 2, waiter, obstacle: 1, blocker }];
    let steps = vec![Step { waiter, queue: seen.excerpts[0].id, edges, ..Step::default() }];
    let precedence = Precedence { victim: waiter, ..Precedence::default() };
    post(
        &mut stage,
        1,
        Accusation { steps, cycle_length: 1, precedence, ..Accusation::default() }.into(),
    );
    lock.confirm(&mut stage);
    stage.pass_ms(100);
    assert_eq!(stage.next(owner), None);
}

#[test]
fn a_holder_that_has_lost_its_host_lets_go_and_the_blocker_behind_it_stays() {
    let mut stage = Stage::with(8, |config| config.patience = Duration::from_secs(1));
    let ((blocker, ..), idler) = (blocker(&mut stage, true), begin(&mut stage, 2, false));
    let mut lock = Lock::held_by(&mut stage, 5, idler);
    lock.block(&mut stage, idler.1, blocker);
    stage.lose(|from, to, _| from == 2 || to == 2);
    stage.pass_ms(1000);
    let is_end = |it: Notice| matches!(it, Notice::End(end) if end.txn == idler.1);
    assert!(std::iter::from_fn(|| stage.next(lock.server)).any(is_end));
    assert_eq!(stage.next(blocker.0), None);
}

#[test]
fn not_even_a_blocker_gives_up_on_a_short_stall() {
    for is_in_the_way in [false, true] {
        let mut stage = Stage::new(8);
        let (owner, txn) = match is_in_the_way {
            true => blocker(&mut stage, true).0,
            false => begin(&mut stage, 0, true),
        };
        let [middle, leaf] = [5, 6].map(|host| stage.server(host, "s"));
        stage.call(txn, &[owner, leaf]);
        stage.lose(|_, to, _| to == 6);
        stage.send_call(owner, None, txn, middle);
        let call = hears!(stage, middle, Invoke).call;
        stage.send_call(middle, Some(call), txn, leaf);
        stage.pass_ms(200);
        stage.deliver_lost();
        hears!(stage, leaf, Invoke);
        assert_eq!(stage.next(owner), None);
    }
}

#[test]
fn a_blocker_that_has_voted_does_not_let_go_alone_when_its_root_falls_silent() {
    let mut stage = Stage::new(8);
    let ((owner, txn), _, lock) = blocker(&mut stage, true);
    stage.commit(owner, txn);
    stage.lose(|from, to, message| {
        to == 4 && (from == 0 || !matches!(message, Message::Replica(_)))
    });
    stage.vote(lock.server, Vote::Volatile);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    stage.pass_ms(5000);
    while let Some(notice) = stage.next(lock.server) {
        assert!(!matches!(notice, Notice::End(end) if end.txn == txn), "it has not heard");
    }
}

#[test]
fn a_host_that_has_left_a_search_without_an_answer_is_spared_for_a_while() {
    let mut stage = Stage::new(8);
    let waiters: Vec<_> = (0..9).map(|_| begin(&mut stage, 1, false)).collect();
    let holder = begin(&mut stage, 0, false);
    let mut lock = Lock::held_by(&mut stage, 4, holder);
    stage.lose(|_, to, message| to == 0 && matches!(message, Message::Deadlock(_)));
    let mut questions_after = |waiters: &[Party], ms| {
        waiters.iter().for_each(|&waiter| lock.block(&mut stage, holder.1, waiter));
        stage.pass_ms(ms);
        let is_seek = |it: &&Letter| matches!(it.kind, Some(letter::Kind::Seek(_)));
        let count = |(_, _, message): (_, _, Message)| match message {
            Message::Deadlock(message) => message.letters.iter().filter(is_seek).count(),
            _ => 0,
        };
        stage.lost.drain(..).map(count).sum::<usize>()
    };
    assert!(questions_after(&waiters[..1], 50) > 0);
    assert_eq!(questions_after(&waiters[1..8], 250), 0);
    questions_after(&[], 200);
    assert!(questions_after(&waiters[8..], 10) > 0);
}

/// Two members are stuck and hold others up, and then the third closes the cycle.
#[test]
fn a_cycle_ends_as_a_deadlock_however_late_it_closes() {
    for ms in (0..60).chain([200, 1000]) {
        let mut stage = Stage::new(8);
        let [first, second, third] = [0, 1, 2].map(|host| begin(&mut stage, host, true));
        let mut of_first = Lock::held_by(&mut stage, 4, first);
        let mut of_second = Lock::held_by(&mut stage, 5, second);
        let mut of_third = Lock::held_by(&mut stage, 6, third);
        of_first.block(&mut stage, first.1, third);
        of_second.block(&mut stage, second.1, first);
        stage.pass_ms(ms);
        of_third.block(&mut stage, third.1, second);
        let heard = (0..3000).find_map(|_| {
            [&of_first, &of_second, &of_third].into_iter().for_each(|it| it.confirm(&mut stage));
            stage.pass_ms(1);
            [first, second, third].into_iter().find_map(|(owner, _)| stage.next(owner))
        });
        assert!(format!("{heard:?}").contains("reason: Deadlock"), "{ms} ms: {heard:?}");
    }
}

/// Every wait of the cycle has been reported. The birth host of one member stands still for 200 ms.
#[test]
fn a_short_pause_of_a_members_host_does_not_rename_its_cycle() {
    let mut stage = Stage::with(8, |config| config.patience = Duration::from_secs(1));
    let (one, other) = (begin(&mut stage, 0, true), begin(&mut stage, 2, true));
    let mut first = Lock::held_by(&mut stage, 4, one);
    let mut second = Lock::held_by(&mut stage, 5, other);
    second.block(&mut stage, other.1, one);
    first.block(&mut stage, one.1, other);
    stage.starve_ms(2, 200);
    assert_deadlock(&mut stage, [&first, &second], [one, other]);
}

/// It cannot yield, asks to begin 400 times a second, needs no lock, and commits after 40 ms.
struct Bystander {
    owner: Process,
    asked_at: Vec<Time>,
    under_way: VecDeque<(Time, TxnId)>,
    waits: Vec<Duration>,
}

impl Bystander {
    fn pass_ms(&mut self, stage: &mut Stage, ms: u64) {
        for _ in 0..ms / 5 {
            for _ in 0..2 {
                let (tag, timeout_ms) = (self.asked_at.len() as u64, 10_000);
                self.asked_at.push(stage.now);
                stage.ask(self.owner, Begin { tag, timeout_ms, ..Default::default() });
            }
            while let Some((_, txn)) = self.under_way.pop_front_if(|it| it.0 <= stage.now) {
                stage.commit(self.owner, txn);
            }
            while let Some(notice) = stage.next(self.owner) {
                match notice {
                    Notice::Begun(it) => {
                        self.waits.push(stage.now.since(self.asked_at[it.tag as usize]));
                        self.under_way.push_back((stage.now + Duration::from_millis(40), it.txn));
                    }
                    Notice::Finished(it) => assert_eq!(it.abort, None),
                    _ => {}
                }
            }
            stage.pass_ms(5);
        }
    }
}

/// Every so often two blockers of host 0 stand for a moment behind somebody who waits too.
#[test]
fn a_few_stuck_chains_do_not_throttle_a_host_whose_other_work_needs_no_lock() {
    assert_bystander_is_not_throttled(0);
}

#[test]
fn nor_does_one_client_whose_own_work_waits_for_locks() {
    assert_bystander_is_not_throttled(100);
}

/// So many transactions of one client wait for a moment, at a server that nobody else calls.
fn wait_briefly(stage: &mut Stage, [owner, server]: [Process; 2], txns: usize) {
    let mut lock = Lock { server, claims: 0 };
    for _ in 0..txns {
        stage.ask(
            owner,
            Begin { tag: 1, timeout_ms: 10_000, can_yield: Some(true), ..Default::default() },
        );
        while let Some(notice) = stage.next(owner) {
            if let Notice::Begun(it) = notice {
                stage.send_call(owner, None, it.txn, server);
                lock.report(stage, Open::default());
                lock.claim(stage, it.txn, Standing::Queued);
                stage.ask(owner, Cancel { txn: it.txn });
            }
        }
    }
    while stage.next(server).is_some() {}
}

fn assert_bystander_is_not_throttled(waiters: usize) {
    for period_ms in [400, 1000] {
        let mut stage = Stage::new(8);
        let (owner, (asked_at, under_way, waits)) = (stage.owner(0), Default::default());
        let mut bystander = Bystander { owner, asked_at, under_way, waits };
        let stuck = blockers(&mut stage, 2 * (7000 / period_ms as usize), true);
        let (holder, idler) = (begin(&mut stage, 2, false), begin(&mut stage, 3, false));
        let mut lock = Lock::held_by(&mut stage, 5, holder);
        let mut last = Lock::held_by(&mut stage, 6, idler);
        last.block(&mut stage, idler.1, holder);
        let hog = [stage.owner(0), stage.server(0, "own")];
        for pair in stuck.chunks(2) {
            wait_briefly(&mut stage, hog, waiters);
            lock.confirm(&mut stage);
            pair.iter().for_each(|&party| lock.block(&mut stage, holder.1, party));
            for _ in 0..5 {
                bystander.pass_ms(&mut stage, 50);
                [&lock, &last].into_iter().for_each(|lock| lock.confirm(&mut stage));
            }
            pair.iter().for_each(|&(owner, txn)| stage.ask(owner, Cancel { txn }));
            bystander.pass_ms(&mut stage, period_ms - 250);
        }
        let asked = bystander.asked_at.len();
        bystander.pass_ms(&mut stage, 2600);
        assert_eq!(stage.counter(0, "begins_delayed"), 0);
        let in_time = bystander.waits.iter().filter(|it| it.as_millis() <= 5).count();
        assert!(in_time == bystander.waits.len() && in_time >= asked, "{in_time} of {asked}");
    }
}

const HOG: u32 = 1000;

/// For 7 s, many transactions of one user wait for a moment, two more get stuck every 400 ms, and a crowd
/// that cannot yield asks to begin. `meanwhile` lets each 50 ms pass.
fn hog_the_host(stage: &mut Stage, mut meanwhile: impl FnMut(&mut Stage)) {
    let stuck = blockers(stage, 34, true);
    let (holder, idler) = (begin(stage, 2, false), begin(stage, 3, false));
    let mut lock = Lock::held_by(stage, 5, holder);
    let mut last = Lock::held_by(stage, 6, idler);
    last.block(stage, idler.1, holder);
    let (hog, crowd) = ([stage.owner(0), stage.server(0, "own")], stage.owner(0));
    for owner in stuck.iter().map(|it| it.0).chain([hog[0], crowd]) {
        stage.host(0).note_user(owner.session, HOG);
    }
    for pair in stuck.chunks(2) {
        wait_briefly(stage, hog, 100);
        pair.iter().for_each(|&party| lock.block(stage, holder.1, party));
        for step in 0..8 {
            for tag in 0..10 {
                stage.ask(crowd, Begin { tag, timeout_ms: 10_000, ..Default::default() });
            }
            [&lock, &last].into_iter().for_each(|lock| lock.confirm(stage));
            meanwhile(stage);
            if step == 4 {
                pair.iter().for_each(|&(owner, txn)| stage.ask(owner, Cancel { txn }));
            }
        }
    }
    assert_eq!(stage.counter(0, "begins_delayed"), 0);
}

#[test]
fn lock_thrashing_does_not_delay_owners_that_meet_no_locks() {
    for user in [HOG, HOG + 1] {
        let mut stage = Stage::new(8);
        let (owner, (asked_at, under_way, waits)) = (stage.owner(0), Default::default());
        stage.host(0).note_user(owner.session, user);
        let mut bystander = Bystander { owner, asked_at, under_way, waits };
        hog_the_host(&mut stage, |stage| bystander.pass_ms(stage, 50));
        let asked = bystander.asked_at.len();
        bystander.pass_ms(&mut stage, 2600);
        let in_time = bystander.waits.iter().filter(|it| it.as_millis() <= 5).count();
        assert!(in_time == bystander.waits.len() && in_time >= asked, "{in_time} of {asked}");
    }
}

/// The other user's work waits for locks too, but in no chain.
#[test]
fn the_thrashing_of_one_user_neither_holds_nor_marks_the_work_of_another() {
    let mut stage = Stage::new(8);
    let other @ [owner, server] = [stage.owner(0), stage.server(0, "other")];
    stage.host(0).note_user(owner.session, HOG + 1);
    hog_the_host(&mut stage, |stage| {
        wait_briefly(stage, other, 10);
        for (can_yield, own_mark) in [(Some(true), Marks::CAN_YIELD), (None, Marks::PACED)] {
            stage.ask(owner, Begin { tag: 1, timeout_ms: 10_000, can_yield, ..Default::default() });
            let txn = hears!(stage, owner, Begun).txn;
            stage.send_call(owner, None, txn, server);
            assert_eq!(Marks::from(hears!(stage, server, Invoke).marks), own_mark);
        }
        stage.pass_ms(50);
    });
}
