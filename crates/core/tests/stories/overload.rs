//! Who may begin on host 0, and when: the limit, its queue, and the pauses of retries.

use std::{
    cell::Cell,
    collections::{HashMap, VecDeque},
    rc::Rc,
};

use amalgam_core::{Input, Placement};
use amalgam_wire::{
    Abort, NEVER_BEGUN, Outcome, Reason, Vote,
    local::{Begin, Cancel, Notice, Reply},
    peer::Message,
};

use crate::stage::{Process, Stage, hears};

const CROWD: u64 = 100;

fn crowd_in(stage: &mut Stage, owner: Process, timeout_ms: u32) {
    (0..CROWD).for_each(|tag| stage.ask(owner, Begin { tag, timeout_ms, ..Default::default() }));
}

/// The tags of those that have begun since the last look, and how many were refused.
fn answers(stage: &mut Stage, owner: Process) -> (Vec<u64>, usize) {
    let (mut begun, mut refused) = (Vec::new(), 0);
    while let Some(notice) = stage.next(owner) {
        match notice {
            Notice::Begun(it) => begun.push(it.tag),
            Notice::Finished(it) => {
                assert_eq!(it.abort.unwrap().reason(), Reason::Overload);
                refused += 1;
            }
            other => panic!("unexpected {other:?}"),
        }
    }
    (begun, refused)
}

/// Where a call spends its time.
#[derive(Clone, Copy, PartialEq)]
enum Delay {
    ForProcessors,
    InServer,
    InNetwork,
}

/// For some rounds, so many transactions at once each make 16 calls, whose time depends on how many began.
fn work(
    stage: &mut Stage,
    [owner, server]: [Process; 2],
    rounds: u32,
    at_once: u32,
    call_ms: fn(u64) -> u64,
    delay: Delay,
) {
    for _ in 0..rounds {
        let begin = Begin { tag: 1, timeout_ms: 10_000, ..Default::default() };
        let mut txns = Vec::new();
        (0..at_once).for_each(|_| stage.ask(owner, begin.clone()));
        while let Some(Notice::Begun(begun)) = stage.next(owner) {
            txns.push(begun.txn);
        }
        for &txn in &txns {
            (0..16).for_each(|_| stage.send_call(owner, None, txn, server));
        }
        let calls: Vec<_> =
            (0..16 * txns.len()).map(|_| hears!(stage, server, Invoke).call).collect();
        let ms = call_ms(txns.len() as u64);
        let served_ms = if delay == Delay::InServer { ms } else { 0 };
        stage.pass_ms(served_ms);
        stage.lose(|_, _, message| matches!(message, Message::Return(_)));
        calls.into_iter().for_each(|call| stage.reply(server, call));
        stage.pass_ms(ms - served_ms);
        for (.., message) in &mut stage.lost {
            if let (Message::Return(it), Delay::ForProcessors) = (message, delay) {
                it.served_us = None;
            }
        }
        stage.deliver_lost();
        // Those that had to wait begin as these end.
        while let Some(txn) = txns.pop() {
            stage.ask(owner, Cancel { txn });
            while let Some(notice) = stage.next(owner) {
                txns.extend(if let Notice::Begun(it) = notice { Some(it.txn) } else { None });
            }
        }
        while stage.next(server).is_some() {}
        stage.pass_ms(10);
    }
}

/// Calls have taken 1 ms with few under way. Then they take this long, with so many.
fn after_load(at_once: u32, call_ms: fn(u64) -> u64, is_hot: bool) -> (Stage, Process) {
    let mut stage = Stage::new(4);
    let [owner, server] = [stage.owner(0), stage.server(3, "s")];
    work(&mut stage, [owner, server], 10, 1, |_| 1, Delay::ForProcessors);
    stage.contended.extend(is_hot.then_some(server));
    work(&mut stage, [owner, server], 30, at_once, call_ms, Delay::ForProcessors);
    (stage, owner)
}

fn let_in((mut stage, owner): (Stage, Process)) -> u64 {
    crowd_in(&mut stage, owner, 10_000);
    answers(&mut stage, owner).0.len() as u64
}

#[test]
fn a_crowd_waits_only_if_calls_are_slow_with_many_under_way_and_not_for_locks() {
    assert!(let_in(after_load(40, |running| running, false)) < 40);
    assert_eq!(let_in(after_load(40, |_| 2, false)), CROWD, "they are about as quick as ever");
    assert_eq!(let_in(after_load(4, |_| 10, false)), CROWD, "holding back would cure nothing");
    assert_eq!(let_in(after_load(40, |running| running, true)), CROWD, "they waited for a lock");
}

#[test]
fn a_slow_server_or_a_far_one_holds_nobody_back() {
    let let_in_after = |call_ms, delay| {
        let (mut stage, owner) = after_load(1, |_| 1, false);
        let server = stage.server(2, "s");
        work(&mut stage, [owner, server], 30, 40, call_ms, delay);
        let_in((stage, owner))
    };
    assert_eq!(let_in_after(|_| 10, Delay::InServer), CROWD, "it is only slower than another");
    assert_eq!(
        let_in_after(|running| 2 + running / 2, Delay::InServer),
        CROWD,
        "it gains by batches"
    );
    assert_eq!(let_in_after(|running| running, Delay::InServer), CROWD, "others may not need it");
    assert_eq!(let_in_after(|_| 10, Delay::InNetwork), CROWD, "it is only further than another");
}

// Known issue: journal/bugs/slow-server-gets-a-long-queue.md
#[test]
#[should_panic(expected = "all queue at the server")]
fn a_server_with_a_long_queue_holds_back_its_own_callers() {
    let (mut stage, owner) = after_load(1, |_| 1, false);
    let server = stage.server(2, "s");
    work(&mut stage, [owner, server], 30, 40, |running| running, Delay::InServer);
    crowd_in(&mut stage, owner, 10_000);
    for notice in Vec::from_iter(std::iter::from_fn(|| stage.next(owner))) {
        if let Notice::Begun(begun) = notice {
            stage.send_call(owner, None, begun.txn, server);
        }
    }
    let calls =
        std::iter::from_fn(|| stage.next(server)).filter(|it| matches!(it, Notice::Invoke(_)));
    assert!(calls.count() < 40, "all queue at the server");
}

#[test]
fn calls_that_stay_slow_while_a_crowd_is_held_back_become_usual_only_after_ten_seconds() {
    for (rounds, crowd, is_limited) in
        [(100, 40, true), (100, 100, true), (600, 40, false), (600, 100, false)]
    {
        let (mut stage, owner) = after_load(40, |running| running, false);
        let server = stage.server(2, "s");
        work(&mut stage, [owner, server], rounds, crowd, |_| 10, Delay::ForProcessors);
        assert_eq!(let_in((stage, owner)) <= 8, is_limited, "after {rounds} rounds");
    }
}

/// Host 0 has had to wait so long for each of its last turns.
fn after_stalls(stalls_ms: &[u64]) -> (Stage, Process) {
    let mut stage = Stage::new(4);
    let owner = stage.owner(0);
    stage.begin(owner);
    stage.pass_ms(200);
    stalls_ms.iter().for_each(|&ms| stage.starve_ms(0, ms));
    (stage, owner)
}

#[test]
fn one_stall_delays_nobody() {
    assert_eq!(let_in(after_stalls(&[5, 5, 2000, 60, 5])), CROWD);
}

#[test]
fn late_timers_make_a_crowd_wait_and_idle_transactions_do_not_keep_it_out() {
    let (mut stage, owner) = after_stalls(&[25; 20]);
    crowd_in(&mut stage, owner, 10_000);
    assert_eq!(answers(&mut stage, owner), ((0..8).collect(), 0));
    stage.pass_ms(2000);
    let (begun, refused) = answers(&mut stage, owner);
    assert_eq!((begun.len() as u64, refused), (CROWD - 8, 0));
    assert!(begun.is_sorted(), "a backlog is served in order");
}

#[test]
fn the_limit_is_not_lifted_while_a_crowd_waits() {
    for (crowds, at_once_max) in [(1, 30), (3, 63)] {
        let (mut stage, owner) = after_stalls(&[25; 20]);
        (0..crowds).for_each(|_| crowd_in(&mut stage, owner, 10_000));
        let mut begun = 0;
        while begun < crowds * CROWD as usize {
            let at_once = answers(&mut stage, owner).0.len();
            assert!(at_once <= at_once_max, "{at_once} began at once");
            begun += at_once;
            stage.pass_ms(10);
        }
    }
}

#[test]
fn who_has_waited_for_half_of_its_time_is_refused() {
    let (mut stage, owner) = after_stalls(&[25; 20]);
    crowd_in(&mut stage, owner, 400);
    stage.pass_ms(190);
    let (early, refused) = answers(&mut stage, owner);
    assert_eq!(refused, 0);
    stage.pass_ms(70);
    let (late, refused) = answers(&mut stage, owner);
    assert!(refused > 0 && (early.len() + late.len() + refused) as u64 == CROWD);
}

#[test]
fn the_newest_passes_a_backlog_and_yet_the_backlog_does_not_starve() {
    let mut stage = Stage::with(4, |config| config.transactions_max = 1);
    let (owner, newcomer) = (stage.owner(0), stage.owner(0));
    let mut running = (newcomer, stage.begin(newcomer));
    crowd_in(&mut stage, owner, 10_000);
    stage.pass_ms(200);
    let mut backlog = Vec::new();
    for tag in 0..100 {
        stage.ask(newcomer, Begin { tag, timeout_ms: 10_000, ..Default::default() });
        stage.ask(running.0, Cancel { txn: running.1 });
        running = match stage.next(owner) {
            Some(Notice::Begun(begun)) => {
                backlog.push(begun.tag);
                (owner, begun.txn)
            }
            _ => {
                let begun = hears!(stage, newcomer, Begun);
                assert_eq!(begun.tag, tag);
                (newcomer, begun.txn)
            }
        };
        stage.pass_ms(10);
    }
    assert!((15..=25).contains(&backlog.len()) && backlog.is_sorted(), "{backlog:?}");
    assert_eq!(backlog[0], 0);
}

#[test]
fn a_backlog_that_fills_the_queue_makes_way_for_a_newcomer() {
    let mut stage = Stage::with(4, |config| config.transactions_max = 1);
    let owner = stage.owner(0);
    stage.begin(owner);
    let begin = |tag| Begin { tag, timeout_ms: 10_000, ..Default::default() };
    (0..256).for_each(|tag| stage.ask(owner, begin(tag)));
    stage.pass_ms(200);
    stage.ask(owner, begin(256));
    assert_eq!(hears!(stage, owner, Finished).tag, 0);
    assert_eq!(stage.next(owner), None);
}

/// A crowd is aborted so, at this age, and asks again at once.
fn retry_after(stage: &mut Stage, abort: Abort, age_ms: u64) -> Process {
    let (owner, server) = (stage.owner(0), stage.server(1, "s"));
    crowd_in(stage, owner, 10_000);
    let first: Vec<_> = (0..CROWD).map(|_| hears!(stage, owner, Begun)).collect();
    stage.pass_ms(age_ms);
    for begun in first {
        stage.send_call(owner, None, begun.txn, server);
        let call = hears!(stage, server, Invoke).call;
        stage.ask(server, Reply { call, result: abort.clone().into(), ..Reply::default() });
        assert!(!stage.ended(server));
        stage.ask(owner, Cancel { txn: begun.txn });
        let (tag, age) = (begun.tag, Some(begun.age));
        stage.ask(owner, Begin { tag, timeout_ms: 10_000, age, ..Default::default() });
    }
    owner
}

/// How many begin in this time, if each is over at once. None is refused.
fn begun_within(stage: &mut Stage, owner: Process, ms: u64) -> u64 {
    let mut begun = 0;
    for _ in 0..ms {
        stage.pass_ms(1);
        while let Some(notice) = stage.next(owner) {
            match notice {
                Notice::Begun(it) => {
                    begun += 1;
                    stage.ask(owner, Cancel { txn: it.txn });
                }
                Notice::Finished(refusal) => panic!("{refusal:?}"),
                _ => {}
            }
        }
    }
    begun
}

#[test]
fn a_retry_pauses_for_up_to_thrice_its_age_and_a_second_at_most_and_holds_up_no_first_try() {
    for (age_ms, longest_ms) in [(80, 241), (5000, 1000)] {
        let mut stage = Stage::new(4);
        let owner = retry_after(&mut stage, Abort::new(Reason::Conflict, ""), age_ms);
        let fresh = stage.owner(0);
        stage.begin(fresh);
        let early = begun_within(&mut stage, owner, longest_ms / 2);
        assert!((30..70).contains(&early), "{early} of {CROWD}");
        assert_eq!(early + begun_within(&mut stage, owner, longest_ms / 2 + 1), CROWD);
    }
}

/// For so long, every try that begins is turned away by a lock, and asks again. Returns how many began.
fn refuse_for(stage: &mut Stage, [owner, server]: [Process; 2], ms: u64, timeout_ms: u32) -> u64 {
    let (mut begun, mut ages) = (0, HashMap::new());
    for _ in 0..ms {
        stage.pass_ms(1);
        while let Some(notice) = stage.next(owner) {
            let tag = match notice {
                Notice::Begun(it) => {
                    begun += 1;
                    ages.insert(it.tag, it.age);
                    stage.send_call(owner, None, it.txn, server);
                    let call = hears!(stage, server, Invoke).call;
                    let result = Abort::new(Reason::Overload, "").into();
                    stage.ask(server, Reply { call, result, ..Reply::default() });
                    while stage.next(server).is_some() {}
                    it.tag
                }
                Notice::Finished(refusal) => refusal.tag,
                _ => continue,
            };
            let age = ages.get(&tag).copied().or(Some(1 + tag));
            stage.ask(owner, Begin { tag, timeout_ms, age, ..Default::default() });
        }
    }
    begun
}

#[test]
fn a_backlog_that_keeps_failing_gets_only_its_turns_and_leaves_budget_to_fresh_retries() {
    let mut stage = Stage::new(4);
    let (owner, server) = (stage.owner(0), stage.server(2, "s"));
    stage.pass_ms(2000);
    // Most of them wait until they are refused, and that must not make them new.
    for tag in 0..CROWD {
        stage.ask(owner, Begin { tag, timeout_ms: 1000, age: Some(1 + tag), ..Default::default() });
    }
    let begun = refuse_for(&mut stage, [owner, server], 3000, 1000);
    assert!((30..=70).contains(&begun), "{begun} began");
    let fresh = retry_after(&mut stage, Abort::new(Reason::Conflict, ""), 0);
    assert_eq!(begun_within(&mut stage, fresh, 31), CROWD);
}

#[test]
fn a_retry_waits_for_a_lost_host_until_it_is_back_or_a_second_has_passed() {
    for is_back in [false, true] {
        let mut stage = Stage::new(8);
        stage.lose(|_, to, _| to == 5);
        stage.input(0, Input::LinkLost(5));
        let owner = retry_after(&mut stage, Abort::lost(5, ""), 0);
        assert_eq!(begun_within(&mut stage, owner, 400), 0);
        if is_back {
            stage.heal();
        }
        let early = begun_within(&mut stage, owner, 550);
        assert_eq!(early, if is_back { CROWD } else { 0 });
        assert_eq!(early + begun_within(&mut stage, owner, 51), CROWD);
    }
}

#[test]
fn retries_that_fail_for_a_lost_host_hold_up_no_others() {
    let mut stage = Stage::new(8);
    let (doomed, dead) = (stage.owner(0), stage.server(5, "s"));
    stage.lose(|_, to, _| to == 5);
    stage.input(0, Input::LinkLost(5));
    // Their daemon was down at their first try, so it cannot know whom they will call.
    let retry = Begin { tag: 1, timeout_ms: 10_000, age: Some(NEVER_BEGUN), ..Default::default() };
    let fail_for = |stage: &mut Stage, ms| {
        for _ in 0..ms {
            stage.pass_ms(1);
            while let Some(notice) = stage.next(doomed) {
                match notice {
                    Notice::Begun(it) => stage.send_call(doomed, None, it.txn, dead),
                    Notice::Returned(_) | Notice::Finished(_) => {}
                    other => panic!("{other:?}"),
                }
            }
        }
    };
    (0..CROWD).for_each(|_| stage.ask(doomed, retry.clone()));
    fail_for(&mut stage, 250);
    let other = stage.owner(0);
    stage.ask(other, retry);
    fail_for(&mut stage, 1000);
    hears!(stage, other, Begun);
}

/// All hosts have long had a turn only so often, while a call from host 0 waits at host 4.
fn far_behind(turn_ms: u64) -> (Stage, Process, Process) {
    let mut stage = Stage::new(8);
    let (owner, server) = (stage.owner(0), stage.server(4, "s"));
    stage.ask(owner, Begin { tag: 1, timeout_ms: 100_000, ..Default::default() });
    let txn = hears!(stage, owner, Begun).txn;
    stage.send_call(owner, None, txn, server);
    hears!(stage, server, Invoke);
    stage.crawl_ms(20_000, turn_ms);
    (stage, owner, server)
}

#[test]
fn hosts_that_are_far_behind_ask_little_about_each_other() {
    let (mut stage, ..) = far_behind(200);
    let sent = Rc::new(Cell::new(0));
    let count = sent.clone();
    stage.lose(move |_, _, _| {
        count.set(count.get() + 1);
        false
    });
    stage.crawl_ms(10_000, 200);
    // Each of the two may ping once a second, and the callee may inquire as often.
    assert!(sent.get() <= 2 * 3 * 10, "{} messages", sent.get());
}

#[test]
fn a_host_that_is_far_behind_lets_few_begin_until_it_has_caught_up() {
    let (mut stage, owner, _) = far_behind(200);
    crowd_in(&mut stage, owner, 60_000);
    stage.crawl_ms(4000, 200);
    let (begun, _) = answers(&mut stage, owner);
    assert!((2..=8).contains(&begun.len()), "{} began", begun.len());
    stage.pass_ms(2000);
    assert_eq!((begun.len() + answers(&mut stage, owner).0.len()) as u64, CROWD);
}

#[test]
fn hosts_that_are_far_behind_still_get_over_a_lost_birth_host_in_five_seconds() {
    for phase_ms in (0..1000).step_by(200) {
        let (mut stage, owner, waiting) = far_behind(200);
        stage.crawl_ms(phase_ms, 200);
        let voter = stage.server(4, "voter");
        let txn = stage.begin(owner);
        stage.call(txn, &[owner, voter]);
        stage.commit(owner, txn);
        stage.lose(|_, _, message| matches!(message, Message::Commit(_)));
        stage.vote(voter, Vote::Recoverable);
        assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
        stage.crash(0);
        stage.crawl_ms(5000, 200);
        assert!(stage.ended(voter) && !stage.ended(waiting));
    }
}

/// In order of arrival, the last of the crowd would begin after 1.5 s.
#[test]
fn newcomers_keep_nobody_from_beginning_for_five_seconds() {
    let mut stage = Stage::with(4, |config| config.transactions_max = 1);
    let (owner, newcomer) = (stage.owner(0), stage.owner(0));
    let mut running = (newcomer, stage.begin(newcomer));
    let begin = |tag| Begin { tag, timeout_ms: 60_000, ..Default::default() };
    let mut waiting = 150;
    (0..waiting).for_each(|tag| stage.ask(owner, begin(tag)));
    stage.pass_ms(200);
    for tag in 0..500 {
        stage.ask(newcomer, begin(tag));
        stage.ask(running.0, Cancel { txn: running.1 });
        running = match stage.next(owner) {
            Some(Notice::Begun(begun)) => {
                waiting -= 1;
                (owner, begun.txn)
            }
            _ => (newcomer, hears!(stage, newcomer, Begun).txn),
        };
        stage.pass_ms(10);
    }
    assert!(waiting == 0, "{waiting} still wait after 5 s");
}

#[test]
fn nobody_passes_one_who_has_waited_for_five_seconds_however_long_the_backlog() {
    let mut stage = Stage::with(4, |config| config.transactions_max = 1);
    let (owner, newcomer) = (stage.owner(0), stage.owner(0));
    let mut txn = stage.begin(owner);
    let begin = |tag| Begin { tag, timeout_ms: 60_000, ..Default::default() };
    (0..200).for_each(|tag| stage.ask(owner, begin(tag)));
    stage.pass_ms(5000);
    stage.ask(newcomer, begin(0));
    for tag in 0..200 {
        stage.ask(owner, Cancel { txn });
        let begun = hears!(stage, owner, Begun);
        assert_eq!(begun.tag, tag);
        txn = begun.txn;
    }
}

/// For so long, each message to or from host 0 takes `one_way_ms`, and a transaction that reads is due
/// every 50 ms. Returns how many commit.
fn commits_over(stage: &mut Stage, [owner, server]: [Process; 2], ms: u64, one_way_ms: u64) -> u64 {
    let (mut commits, mut under_way) = (0, VecDeque::new());
    stage.lose(|from, to, _| from == 0 || to == 0);
    for tag in 0..ms / 5 {
        if tag % 10 == 0 {
            stage.ask(owner, Begin { tag, timeout_ms: 2000, ..Default::default() });
        }
        under_way.push_back(std::mem::take(&mut stage.lost));
        stage.pass_ms(5);
        while under_way.len() as u64 >= one_way_ms / 5 || tag + 1 == ms / 5 {
            let Some(messages) = under_way.pop_front() else { break };
            messages
                .into_iter()
                .for_each(|(from, to, it)| stage.input(to, Input::Message(from, it)));
        }
        while let Some(notice) = stage.next(server) {
            if let Notice::Invoke(it) = notice {
                stage.offer(server, it.txn, Vote::ReadOnly);
                stage.reply(server, it.call);
            }
        }
        while let Some(notice) = stage.next(owner) {
            match notice {
                Notice::Begun(it) => stage.send_call(owner, None, it.txn, server),
                Notice::Returned(it) => stage.commit(owner, stage.txn_of_call(it.tag)),
                Notice::Finished(it) => commits += u64::from(it.abort.is_none()),
                _ => {}
            }
        }
    }
    commits
}

#[test]
fn a_wide_fleet_gets_used_to_a_round_trip_that_has_grown_for_good() {
    let mut stage = Stage::new(64);
    let pair = [stage.owner(0), stage.server(0, "s")];
    assert_eq!(commits_over(&mut stage, pair, 2000, 5), 40);
    commits_over(&mut stage, pair, 25_000, 50);
    let commits = commits_over(&mut stage, pair, 5000, 50);
    assert!(commits >= 95, "{commits} of 100 commit");
}

#[test]
fn and_to_one_that_is_long_only_at_times() {
    for (slow_ms, quick_ms) in [(2000, 500), (1000, 1000)] {
        let mut stage = Stage::new(64);
        let pair = [stage.owner(0), stage.server(0, "s")];
        commits_over(&mut stage, pair, 2000, 5);
        let mut commits_in = |ms: u64| -> u64 {
            let phases =
                [(slow_ms, 50), (quick_ms, 5)].repeat((ms / (slow_ms + quick_ms)) as usize);
            phases.into_iter().map(|(ms, way)| commits_over(&mut stage, pair, ms, way)).sum()
        };
        commits_in(30_000);
        let commits = commits_in(10_000);
        assert!(commits >= 190, "{commits} of 200 commit");
    }
}

#[test]
fn a_wide_fleet_gets_used_to_a_round_trip_that_is_long_for_one_second_in_five() {
    let mut stage = Stage::new(64);
    let pair = [stage.owner(0), stage.server(0, "s")];
    commits_over(&mut stage, pair, 2000, 5);
    let mut period =
        |_| commits_over(&mut stage, pair, 1000, 50) + commits_over(&mut stage, pair, 4000, 5);
    (0..6).for_each(|it| _ = period(it));
    let commits: u64 = (0..2).map(period).sum();
    assert!(commits >= 190, "{commits} of 200 commit");
}

/// Host 0 has no guardians, and calls a far server in three of four transactions and a near one in the other.
#[test]
fn a_host_without_guardians_does_not_take_a_far_peer_for_a_queue() {
    for (hosts, far_ms) in [(64, 80), (4, 250)] {
        let mut stage = Stage::with(hosts, |it| it.placement = Placement::ring(hosts, 1));
        let (owner, servers) = (stage.owner(0), [1, 2].map(|host| stage.server(host, "s")));
        let mut under_way = VecDeque::new();
        stage.lose(|from, _, _| from == 2);
        for step in 0..1000 {
            if step % 7 == 0 {
                let txn = stage.begin(owner);
                stage.send_call(owner, None, txn, servers[usize::from(step % 4 != 0)]);
            }
            for server in servers {
                while let Some(notice) = stage.next(server) {
                    if let Notice::Invoke(it) = notice {
                        stage.reply(server, it.call);
                    }
                }
            }
            under_way.push_back(std::mem::take(&mut stage.lost));
            stage.pass_ms(10);
            if step >= far_ms / 10 {
                for (from, to, it) in under_way.pop_front().unwrap() {
                    stage.input(to, Input::Message(from, it));
                }
            }
            while stage.next(owner).is_some() {}
            assert_eq!(stage.counter(0, "full_network_epochs"), 0, "{hosts} hosts, step {step}");
        }
    }
}

/// After 2 s host 0 calls only the far server, and the near host stops or loses a few messages.
#[test]
fn nor_does_it_when_the_near_peer_fails_to_answer() {
    for ((hosts, far_ms), silent) in
        [(64, 80), (4, 250)].into_iter().flat_map(|it| [(it, 200..220), (it, 200..1000)])
    {
        let mut stage = Stage::with(hosts, |it| it.placement = Placement::ring(hosts, 1));
        let (owner, servers) = (stage.owner(0), [1, 2].map(|host| stage.server(host, "s")));
        let mut under_way = VecDeque::new();
        for step in 0..1000 {
            let is_silent = silent.contains(&step);
            stage.lose(move |from, _, _| from == 2 || is_silent && from == 1);
            if step % 7 == 0 {
                let txn = stage.begin(owner);
                stage.send_call(owner, None, txn, servers[usize::from(step >= 100)]);
            }
            for server in servers {
                while let Some(notice) = stage.next(server) {
                    if let Notice::Invoke(it) = notice {
                        stage.reply(server, it.call);
                    }
                }
            }
            under_way.push_back(Vec::from_iter(stage.lost.drain(..).filter(|it| it.0 == 2)));
            stage.pass_ms(10);
            if step >= far_ms / 10 {
                for (from, to, it) in under_way.pop_front().unwrap() {
                    stage.input(to, Input::Message(from, it));
                }
            }
            while stage.next(owner).is_some() {}
            assert_eq!(
                stage.counter(0, "full_network_epochs"),
                0,
                "{hosts} hosts, {silent:?}, step {step}"
            );
        }
    }
}

#[test]
fn retries_leave_a_closed_host_alone_for_a_moment_and_first_tries_do_not() {
    let mut stage = Stage::new(12);
    let (owner, server) = (stage.owner(0), stage.server(4, "s"));
    let calls = Rc::new(Cell::new(0));
    let counted = calls.clone();
    stage.lose(move |from, to, message| {
        counted.set(counted.get() + u32::from(matches!(message, Message::Call(_))));
        from.min(to) == 4
    });
    stage.restart(4);
    stage.pass_ms(2000);
    for (pause_ms, age, sent) in [(0, None, 1), (0, Some(1), 1), (0, None, 2), (50, Some(2), 3)] {
        stage.pass_ms(pause_ms);
        let begin = Begin { timeout_ms: 10_000, age, can_yield: Some(true), ..Default::default() };
        stage.ask(owner, begin);
        let txn = hears!(stage, owner, Begun).txn;
        stage.send_call(owner, None, txn, server);
        assert_eq!((stage.returned(owner), calls.get()), (Err(Reason::Failure), sent));
        stage.ask(owner, Cancel { txn });
        while stage.next(owner).is_some() {}
    }
}

#[test]
fn a_host_rests_between_reports_however_many_it_is_asked_for() {
    use amalgam_wire::{inspect::Asked, peer::Message};
    let mut stage = Stage::new(4);
    stage.lose(|_, _, it| matches!(it, Message::Answered(_)));
    for (id, from) in (0..).zip([1; 5000].into_iter().chain([2])) {
        stage.input(0, amalgam_core::Input::Message(from, Asked { id, ..Asked::default() }.into()));
    }
    assert!(stage.lost.len() < 2000, "it made {} reports at once", stage.lost.len());
    stage.pass_ms(1);
    assert!(stage.lost.iter().any(|&(_, to, _)| to == 2), "one asker keeps another waiting");
}
