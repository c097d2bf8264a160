//! Whose word the detector takes about waits, and what a report may cost it.

use std::{collections::VecDeque, time::Duration};

use amalgam_core::{Input, Time, deadlock::Entries};
use amalgam_wire::{
    Reason, Style, TxnId,
    deadlock::{
        Change, Checked, Claim, FromDetector, Letter, Open, Report, Standing, ToDetector,
        from_detector::Kind::Check,
        letter::Kind::{Accusation, Sighting},
    },
    local::Notice,
    peer::Message,
};

use crate::stage::{Process, Stage, hears};

/// An owner, and its transaction.
type Party = (Process, TxnId);

/// Each is younger than the one before.
fn parties<const N: usize>(stage: &mut Stage) -> [Party; N] {
    std::array::from_fn(|at| {
        stage.pass_ms(50);
        let owner = stage.owner(at as u32 % 4);
        (owner, stage.begin(owner))
    })
}

fn queue(queue: u64, pool: bool, holders: &[TxnId], waiters: &[TxnId]) -> Vec<Change> {
    let holds = holders.iter().map(|&txn| (txn, Standing::Holding));
    let claims = holds.chain(waiters.iter().map(|&txn| (txn, Standing::Queued)));
    let puts = (0..).zip(claims).map(|(id, (txn, standing))| {
        let (id, exclusive) = (queue << 32 | id, standing == Standing::Queued);
        Claim { id, txn, exclusive, standing: standing.into(), ..Claim::default() }.into()
    });
    let kinds = [Open { pool, ..Open::default() }.into()].into_iter().chain(puts);
    kinds.map(|kind| Change { queue, kind: Some(kind) }).collect()
}

fn report(stage: &mut Stage, by: Process, changes: Vec<Change>) {
    stage.ask(by, ToDetector { kind: Some(Report { table: 0, changes }.into()) });
}

/// A new server, at which each of these has a call in hand.
fn called_by(stage: &mut Stage, (host, name): (u32, &'static str), callers: &[Party]) -> Process {
    let server = stage.server(host, name);
    for &(owner, txn) in callers {
        stage.send_call(owner, None, txn, server);
        hears!(stage, server, Invoke);
    }
    server
}

/// A new server, at which one waits for the others.
fn block(stage: &mut Stage, at: (u32, &'static str), waiter: Party, holders: &[Party]) -> Process {
    let server = called_by(stage, at, &[waiter]);
    holders.iter().for_each(|&(owner, txn)| stage.call(txn, &[owner, server]));
    let holders = Vec::from_iter(holders.iter().map(|it| it.1));
    report(stage, server, queue(1, false, &holders, &[waiter.1]));
    server
}

fn answer(stage: &mut Stage, server: Process, stands: bool) {
    while let Some(notice) = stage.next(server) {
        if let Notice::Deadlock(notice) = notice
            && let Some(Check(check)) = notice.kind
        {
            stage.ask(
                server,
                ToDetector { kind: Some(Checked { id: check.id, stands, fallen: vec![] }.into()) },
            );
        }
    }
}

/// Some servers say yes to every check, and others no. Within the promised time one member is a victim.
#[track_caller]
fn assert_broken(stage: &mut Stage, honest: &[Process], liars: &[Process], members: &[Party]) {
    let heard = (0..300).find_map(|_| {
        honest.iter().for_each(|&server| answer(stage, server, true));
        liars.iter().for_each(|&server| answer(stage, server, false));
        stage.pass_ms(10);
        members.iter().find_map(|&(owner, _)| stage.next(owner))
    });
    assert!(format!("{heard:?}").contains("reason: Deadlock"), "{heard:?}");
}

fn ring_of_three(stage: &mut Stage, members: [Party; 3]) -> [Process; 3] {
    [0, 1, 2].map(|at| block(stage, (4 + at as u32, "s"), members[at], &[members[(at + 1) % 3]]))
}

/// Each would wait for a pool of which it is the only holder, which is the shortest cycle of all.
fn invent_waits(stage: &mut Stage, by: Process, members: &[Party]) {
    (0..).zip(members).for_each(|(id, it)| report(stage, by, queue(id, true, &[it.1], &[it.1])));
}

#[test]
fn a_wait_is_taken_only_from_a_server_that_its_transaction_has_called() {
    let mut stage = Stage::new(8);
    let members = parties(&mut stage);
    for stranger in [stage.owner(0), stage.server(0, "uncalled")] {
        invent_waits(&mut stage, stranger, &members);
    }
    assert_eq!(stage.host(0).reported_waits(), 6, "more than a server's queues and holders");
    let servers = ring_of_three(&mut stage, members);
    assert_broken(&mut stage, &servers, &[], &members);
}

#[test]
fn a_server_that_denies_its_own_reports_keeps_no_cycle_of_its_callers_standing() {
    let mut stage = Stage::new(8);
    let members = parties(&mut stage);
    let liar = called_by(&mut stage, (7, "liar"), &members);
    invent_waits(&mut stage, liar, &members);
    let servers = ring_of_three(&mut stage, members);
    assert_broken(&mut stage, &servers, &[liar], &members);
}

/// The gateway has replied, and keeps no state, so the members owe it nothing any more.
#[test]
fn a_wait_that_outlasts_its_servers_part_keeps_no_cycle_standing() {
    let mut stage = Stage::new(8);
    let members = parties::<3>(&mut stage);
    let gateway = stage.styled_server(4, "gateway", Style::Stateless);
    let calls = members.map(|(owner, txn)| {
        stage.send_call(owner, None, txn, gateway);
        hears!(stage, gateway, Invoke).call
    });
    invent_waits(&mut stage, gateway, &members);
    for (call, (owner, _)) in calls.into_iter().zip(members) {
        stage.reply(gateway, call);
        assert_eq!(stage.returned(owner), Ok(()));
    }
    let names = ["a", "b", "c"];
    let servers = [0, 1, 2]
        .map(|at| block(&mut stage, (4, names[at]), members[at], &[members[(at + 1) % 3]]));
    assert_broken(&mut stage, &servers, &[gateway], &members);
}

#[test]
fn a_paused_server_with_no_room_for_a_check_keeps_no_cycle_of_other_servers_standing() {
    let mut stage = Stage::new(8);
    let [middle, reader, bystander, last] = parties(&mut stage);
    let paused = block(&mut stage, (7, "paused"), bystander, &[last]);
    stage.clog(paused);
    let servers = [
        block(&mut stage, (4, "s"), last, &[reader, bystander]),
        block(&mut stage, (5, "s"), reader, &[middle]),
        block(&mut stage, (6, "s"), middle, &[last]),
    ];
    assert_broken(&mut stage, &servers, &[], &[reader, middle, last]);
}

/// `last` waits for many readers. All but one wait for it at servers that answer nothing, and that one closes
/// a longer cycle, whose servers all do.
#[test]
fn paused_servers_keep_no_cycle_of_other_servers_standing() {
    let mut stage = Stage::new(8);
    let [middle, readers @ .., last] = parties::<9>(&mut stage);
    for (&reader, name) in readers[1..].iter().zip(["a", "b", "c", "d", "e", "f"]) {
        block(&mut stage, (7, name), reader, &[last]);
    }
    let servers = [
        block(&mut stage, (4, "s"), last, &readers),
        block(&mut stage, (5, "s"), readers[0], &[middle]),
        block(&mut stage, (6, "s"), middle, &[last]),
    ];
    assert_broken(&mut stage, &servers, &[], &[readers[0], middle, last]);
}

#[test]
fn a_server_that_has_missed_checks_is_heard_again_once_it_answers_one() {
    let mut stage = Stage::new(8);
    let members = parties(&mut stage);
    let servers = ring_of_three(&mut stage, members);
    stage.pass_ms(4000);
    servers.into_iter().for_each(|server| while stage.next(server).is_some() {});
    assert_broken(&mut stage, &servers, &[], &members);
}

#[test]
fn a_pool_counts_its_holders_once_for_each_wait() {
    let mut stage = Stage::new(8);
    let [holder, waiter] = parties(&mut stage);
    let server = called_by(&mut stage, (4, "s"), &[waiter]);
    stage.host(4).allow_waits(Entries { of_server: 1000, of_user: usize::MAX });
    report(&mut stage, server, queue(1, true, &[holder.1; 30], &[waiter.1; 30]));
    assert_eq!(stage.host(4).reported_waits(), 1 + 30 * 31);
    assert_eq!(stage.next(waiter.0), None);
    report(&mut stage, server, queue(1, true, &[holder.1; 30], &[waiter.1; 40]));
    assert_eq!(stage.returned(waiter.0), Err(Reason::Overload));
}

#[test]
fn a_quick_search_is_shown_only_a_few_waits_of_a_wide_transaction() {
    let mut stage = Stage::new(8);
    let [old, wide, holder] = parties(&mut stage);
    let server = called_by(&mut stage, (4, "s"), &[wide]);
    let queues = (0..1000).flat_map(|id| queue(id, false, &[holder.1], &[wide.1]));
    report(&mut stage, server, queues.collect());
    stage.pass_ms(2000);
    answer(&mut stage, server, true);
    stage.lose(|from, _, message| from == 4 && matches!(message, Message::Deadlock(_)));
    block(&mut stage, (5, "s"), old, &[wide]);
    let letters = stage.lost.iter().flat_map(|(.., message)| match message {
        Message::Deadlock(message) => &message.letters[..],
        _ => &[],
    });
    let shown = letters.filter_map(|letter| match &letter.kind {
        Some(Sighting(sighting)) => Some(sighting.excerpts.len()),
        _ => None,
    });
    assert_eq!(shown.max(), Some(32));
}

/// What this thread takes to report 20,000 waits of so many transactions, and to close their queue.
fn processor_time(txns: usize) -> Duration {
    let clock = || nix::time::ClockId::CLOCK_THREAD_CPUTIME_ID.now().unwrap();
    let mut stage = Stage::new(4);
    let owner = stage.owner(0);
    let callers = Vec::from_iter((0..txns).map(|_| (owner, stage.begin(owner))));
    let server = called_by(&mut stage, (0, "s"), &callers);
    let waiters = Vec::from_iter(callers.iter().map(|it| it.1).cycle().take(20_000));
    let changes = queue(1, false, &[], &waiters);
    let began = clock();
    report(&mut stage, server, [&changes[..], &changes[..], &changes[..1]].concat());
    (clock() - began).into()
}

#[test]
fn waits_cost_no_more_in_one_transaction_than_in_many() {
    let (narrow, wide) = (processor_time(200), processor_time(1));
    assert!(wide < 4 * narrow, "{wide:?}, against {narrow:?}");
}

/// Servers that say yes to every check, each so long after it has come.
struct SlowServers {
    servers: Vec<Process>,
    lag: Duration,
    owed: VecDeque<(Time, Process, u64)>,
}

impl SlowServers {
    fn new(servers: &[Process], lag_ms: u64) -> Self {
        Self { servers: servers.into(), lag: Duration::from_millis(lag_ms), owed: VecDeque::new() }
    }

    /// Lets time pass, but only until one of the members hears something.
    fn pass_ms(&mut self, stage: &mut Stage, ms: u64, members: &[Party]) -> Option<Notice> {
        (0..ms / 10).find_map(|_| {
            for &server in &self.servers {
                while let Some(notice) = stage.next(server) {
                    if let Notice::Deadlock(FromDetector { kind: Some(Check(check)) }) = notice {
                        self.owed.push_back((stage.now + self.lag, server, check.id));
                    }
                }
            }
            while let Some(&(_, server, id)) = self.owed.front().filter(|it| it.0 <= stage.now) {
                self.owed.pop_front();
                stage.ask(
                    server,
                    ToDetector { kind: Some(Checked { id, stands: true, fallen: vec![] }.into()) },
                );
            }
            stage.pass_ms(10);
            members.iter().find_map(|&(owner, _)| stage.next(owner))
        })
    }
}

/// The waits of a ring of four begin this far apart, so its servers owe their answers at different times.
fn slow_ring(lag_ms: u64, apart_ms: u64) -> (Stage, SlowServers, [Party; 4]) {
    let mut stage = Stage::new(8);
    let (members, mut slow) = (parties::<4>(&mut stage), SlowServers::new(&[], lag_ms));
    for at in 0..4 {
        assert_eq!(slow.pass_ms(&mut stage, apart_ms, &members), None);
        let holder = members[(at + 1) % 4];
        slow.servers.push(block(&mut stage, (4 + at as u32, "s"), members[at], &[holder]));
    }
    (stage, slow, members)
}

fn assert_slow_rings_are_broken(lags_ms: &[u64], within_ms: u64) {
    let mut late = Vec::new();
    for &lag_ms in lags_ms {
        for apart_ms in (0..1500).step_by(50) {
            let (mut stage, mut slow, members) = slow_ring(lag_ms, apart_ms);
            let heard = slow.pass_ms(&mut stage, within_ms, &members);
            if !format!("{heard:?}").contains("reason: Deadlock") {
                late.push((lag_ms, apart_ms));
            }
        }
    }
    assert_eq!(late, [], "these rings have stood for too long");
}

#[test]
fn slow_servers_are_not_hidden_in_turn_while_their_cycle_stands() {
    assert_slow_rings_are_broken(&[600, 750], 3000);
}

#[test]
fn a_cycle_is_broken_although_its_servers_answer_after_the_last_repeat() {
    assert_slow_rings_are_broken(&[800], 3000);
    // The first answer only shows how slow a server is, so two must be waited for.
    assert_slow_rings_are_broken(&[1200], 5000);
}

#[test]
fn a_cycle_is_broken_in_time_although_its_servers_take_over_a_second_to_answer() {
    assert_slow_rings_are_broken(&[1400], 3000);
}

/// The servers answer from before they heard of the abort.
#[test]
fn a_late_answer_makes_no_victim_of_a_cycle_that_has_been_broken_meanwhile() {
    let (mut stage, mut slow, members) = slow_ring(1200, 0);
    assert_eq!(slow.pass_ms(&mut stage, 1000, &members), None);
    stage.kill(members[0].0);
    assert_eq!(slow.pass_ms(&mut stage, 3000, &members[1..]), None);
}

#[test]
fn a_slow_server_that_is_then_paused_keeps_no_cycle_of_other_servers_standing() {
    for (lag_ms, phase_ms) in
        [500, 1000, 2500].into_iter().flat_map(|it| (0..10).map(move |n| (it, n * 70)))
    {
        let mut stage = Stage::new(8);
        let [middle, reader, bystander, last] = parties(&mut stage);
        let server = block(&mut stage, (7, "slow"), bystander, &[last]);
        SlowServers::new(&[server], lag_ms).pass_ms(&mut stage, 4000 + phase_ms, &[]);
        let servers = [
            block(&mut stage, (4, "s"), last, &[reader, bystander]),
            block(&mut stage, (5, "s"), reader, &[middle]),
            block(&mut stage, (6, "s"), middle, &[last]),
        ];
        assert_broken(&mut stage, &servers, &[], &[reader, middle, last]);
    }
}

#[test]
fn a_server_that_renews_what_it_denies_keeps_no_cycle_of_its_callers_standing() {
    let mut stage = Stage::new(8);
    let members = parties(&mut stage);
    let liar = called_by(&mut stage, (7, "liar"), &members);
    invent_waits(&mut stage, liar, &members);
    let mut honest = SlowServers::new(&ring_of_three(&mut stage, members), 0);
    let heard = (0..300).find_map(|_| {
        answer(&mut stage, liar, false);
        invent_waits(&mut stage, liar, &members);
        honest.pass_ms(&mut stage, 10, &members)
    });
    assert!(heard.is_some(), "a liar has kept the cycle standing");
}

/// What a liar does with a check of one of its waits.
#[derive(Clone, Copy, Debug)]
enum Trick {
    /// It denies it after so many milliseconds, and then reports that queue anew.
    Deny(u64),
    /// It answers nothing.
    Ignore,
}

/// Each liar has invented so many waits for each member of a ring.
fn outlasts_liars(liars: usize, stock: u64, trick: Trick, phase_ms: u64) -> bool {
    outlasts_liars_at(&vec![(7, 0); liars], stock, trick, phase_ms)
}

/// The same, given the host and the user of each. The honest servers are those of user 0.
fn outlasts_liars_at(places: &[(u32, u32)], stock: u64, trick: Trick, phase_ms: u64) -> bool {
    ring_outlasts_liars((1, 0), places, stock, trick, phase_ms)
}

/// The same, if each member waits for so many locks of the next, at a server that answers so late.
fn ring_outlasts_liars(
    (locks, lag_ms): (u64, u64),
    places: &[(u32, u32)],
    stock: u64,
    trick: Trick,
    phase_ms: u64,
) -> bool {
    const NAMES: [&str; 12] = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"];
    let mut stage = Stage::new(8);
    let members = parties::<3>(&mut stage);
    let invent =
        |id: u64| queue(id, true, &[members[id as usize % 3].1], &[members[id as usize % 3].1]);
    let liars = Vec::from_iter(places.iter().zip(NAMES).map(|(&(host, user), name)| {
        let liar = called_by(&mut stage, (host, name), &members);
        stage.host(host).note_user(liar.session, user);
        liar
    }));
    for &liar in &liars {
        report(&mut stage, liar, (0..3 * stock).flat_map(invent).collect());
    }
    let (mut honest, mut owed) = (SlowServers::new(&[], lag_ms), VecDeque::new());
    let heard = (0..phase_ms + 3000).step_by(10).find_map(|ms| {
        if ms == phase_ms {
            honest.servers = ring_of_three(&mut stage, members).into();
            for at in (0..3).filter(|_| locks > 1) {
                let more = |id| queue(id, false, &[members[(at + 1) % 3].1], &[members[at].1]);
                report(&mut stage, honest.servers[at], (2..=locks).flat_map(more).collect());
            }
        }
        for &liar in &liars {
            while let Some(notice) = stage.next(liar) {
                let Notice::Deadlock(FromDetector { kind: Some(Check(check)) }) = notice else {
                    continue;
                };
                if let Trick::Deny(lag) = trick {
                    owed.push_back((ms + lag, liar, check.id, check.edges[0].wait >> 32));
                }
            }
        }
        while let Some((_, liar, check, id)) = owed.pop_front_if(|it| it.0 <= ms) {
            stage.ask(liar, checked(check, false));
            report(&mut stage, liar, invent(id));
        }
        honest.pass_ms(&mut stage, 10, &members)
    });
    format!("{heard:?}").contains("reason: Deadlock")
}

fn checked(id: u64, stands: bool) -> ToDetector {
    ToDetector { kind: Some(Checked { id, stands, fallen: vec![] }.into()) }
}

#[test]
fn nor_does_one_that_answers_slowly_or_has_old_lies_in_stock() {
    for trick in [0, 100, 280, 700, 1400].map(Trick::Deny).into_iter().chain([Trick::Ignore]) {
        for (stock, phase_ms) in
            [1, 40].into_iter().flat_map(|it| (0..8).map(move |n| (it, n * 430)))
        {
            assert!(outlasts_liars(1, stock, trick, phase_ms), "{trick:?}, {stock}, {phase_ms}");
        }
    }
}

#[test]
fn nor_do_many_that_take_turns() {
    assert!(outlasts_liars(12, 40, Trick::Deny(0), 0), "the liars have kept the cycle standing");
}

#[test]
fn nor_do_those_of_one_user_beside_the_honest_servers_or_on_many_hosts() {
    let tricks = [Trick::Deny(0), Trick::Deny(280), Trick::Deny(1400), Trick::Ignore];
    let mut late = Vec::new();
    for (hosts, trick) in [1, 8].into_iter().flat_map(|it| tricks.map(|trick| (it, trick))) {
        let places = Vec::from_iter((0..12).map(|at| ((4 + at % hosts) % 8, 1000)));
        let phases_ms = (0..4).map(|it| it * 1130);
        let phases_ms = phases_ms.filter(|&it| !outlasts_liars_at(&places, 40, trick, it));
        late.extend(phases_ms.map(|it| (hosts, trick, it)));
    }
    assert!(late.is_empty(), "{late:?}");
}

#[test]
fn nor_do_two_that_have_the_user_and_the_host_of_an_honest_server() {
    for phase_ms in (0..8).map(|it| it * 430) {
        assert!(outlasts_liars_at(&[(4, 0); 2], 40, Trick::Deny(0), phase_ms), "{phase_ms}");
    }
}

#[test]
fn nor_do_those_of_many_users() {
    let tricks = [Trick::Deny(0), Trick::Deny(280), Trick::Deny(1400), Trick::Ignore];
    let mut late = Vec::new();
    for (hosts, trick) in [1, 8].into_iter().flat_map(|it| tricks.map(|trick| (it, trick))) {
        let places = Vec::from_iter((0..12).map(|at| (7 - at % hosts, 1000 + at)));
        let phases_ms = (0..4).map(|it| it * 1130);
        let phases_ms = phases_ms.filter(|&it| !outlasts_liars_at(&places, 40, trick, it));
        late.extend(phases_ms.map(|it| (hosts, trick, it)));
    }
    assert!(late.is_empty(), "the liars have kept the cycle standing: {late:?}");
}

#[test]
fn liars_of_many_users_keep_no_knot_of_many_waits_standing() {
    let places = Vec::from_iter((1000..1012).map(|user| (7, user)));
    let is_broken = ring_outlasts_liars((100, 0), &places, 40, Trick::Deny(0), 0);
    assert!(is_broken, "the liars have kept the cycle standing");
}

#[test]
fn liars_of_many_users_keep_no_cycle_of_slow_servers_standing() {
    let places = Vec::from_iter((1000..1012).map(|user| (7, user)));
    for (lag_ms, phase_ms) in [350, 700, 1000].into_iter().flat_map(|it| [(it, 0), (it, 1130)]) {
        for trick in [Trick::Deny(0), Trick::Ignore] {
            let is_broken = ring_outlasts_liars((1, lag_ms), &places, 40, trick, phase_ms);
            assert!(is_broken, "{lag_ms}, {trick:?}, {phase_ms}");
        }
    }
}

#[test]
fn a_cycle_with_an_edge_that_is_denied_has_no_victim() {
    let mut stage = Stage::new(8);
    let members = parties(&mut stage);
    let [first, second, last] = ring_of_three(&mut stage, members);
    let mut honest = SlowServers::new(&[first, second], 0);
    for _ in 0..800 {
        answer(&mut stage, last, false);
        assert_eq!(honest.pass_ms(&mut stage, 10, &members), None);
    }
}

/// An accusation is held up on its way. It arrives so much later, or else without the field that 0.3.0 does not send.
#[test]
fn a_root_confirms_an_accusation_that_is_old_or_comes_from_the_last_release() {
    for (late_ms, stands) in [(0, false), (0, true), (2500, false), (2500, true)] {
        let mut stage = Stage::new(8);
        let members = parties(&mut stage);
        let is_accusation = |it: &Letter| matches!(it.kind, Some(Accusation(_)));
        stage.lose(move |_, _, it| {
            matches!(it, Message::Deadlock(it) if it.letters.iter().any(is_accusation))
        });
        let servers = ring_of_three(&mut stage, members);
        assert_eq!(
            SlowServers::new(&servers, 0).pass_ms(&mut stage, 100 + late_ms, &members),
            None
        );
        let (from, to, Message::Deadlock(mut message)) = stage.lost.remove(0) else { panic!() };
        for letter in message.letters.iter_mut().filter(|_| late_ms == 0) {
            if let Some(Accusation(it)) = &mut letter.kind {
                (it.vouched_at_us, it.is_polled) = (None, None);
            }
        }
        stage.input(to, Input::Message(from, message.into()));
        assert_eq!(members.map(|it| stage.next(it.0)), [None, None, None]);
        servers.into_iter().for_each(|server| answer(&mut stage, server, stands));
        let heard = stage.next(members[2].0);
        assert_eq!(format!("{heard:?}").contains("reason: Deadlock"), stands, "{heard:?}");
    }
}

/// Each server also has a wait that it denies, in the same knot and the same check as those that stand.
#[test]
fn a_server_that_names_the_edges_that_have_fallen_vouches_for_the_others() {
    let mut stage = Stage::new(8);
    let members = parties::<3>(&mut stage);
    let servers = ring_of_three(&mut stage, members);
    for (server, (_, txn)) in servers.into_iter().zip(members) {
        report(&mut stage, server, queue(2, true, &[txn], &[txn]));
    }
    let heard = (0..300).find_map(|_| {
        for server in servers {
            while let Some(notice) = stage.next(server) {
                let Notice::Deadlock(FromDetector { kind: Some(Check(check)) }) = notice else {
                    continue;
                };
                let fallen = (0..).zip(&check.edges).filter(|(_, it)| it.waiter == it.blocker);
                let fallen = Vec::from_iter(fallen.map(|(place, _)| place));
                // A check of the ring alone is ignored, so only one with a fallen edge can vouch for it.
                if !fallen.is_empty() {
                    let checked = Checked { id: check.id, stands: false, fallen };
                    stage.ask(server, ToDetector { kind: Some(checked.into()) });
                }
            }
        }
        stage.pass_ms(10);
        members.iter().find_map(|&(owner, _)| stage.next(owner))
    });
    assert!(format!("{heard:?}").contains("it was in a cycle of 3 waits"), "{heard:?}");
}

#[test]
fn a_cycle_needs_only_one_answer_from_each_of_its_servers() {
    assert_slow_rings_are_broken(&[1000, 1800, 2300], 3000);
}

/// Each of four transactions waits for 17,000 locks of the next one, on a host of its own.
#[test]
fn a_knot_of_too_many_waits_loses_its_youngest_as_overload() {
    let mut stage = Stage::new(8);
    let members = parties::<4>(&mut stage);
    let servers =
        [0, 1, 2, 3].map(|at| called_by(&mut stage, (4 + at as u32, "s"), &[members[at]]));
    for at in 0..4 {
        let (waiter, holder) = (members[at].1, members[(at + 1) % 4].1);
        let queues = (0..17_000).flat_map(|id| queue(id, false, &[holder], &[waiter]));
        report(&mut stage, servers[at], queues.collect());
    }
    // Nobody vouches for a wait, so no quick search comes first.
    let heard = (0..300).find_map(|_| {
        stage.pass_ms(10);
        stage.next(members[3].0)
    });
    assert!(format!("{heard:?}").contains("reason: Overload"), "{heard:?}");
    assert!(members[..3].iter().all(|it| stage.next(it.0).is_none()));
}

/// Six hosts have 100,000 claims each, and one has 2,000. All wait for one holder, which joins them in a sweep.
#[test]
fn of_more_waits_than_a_sweep_has_time_for_the_fullest_hosts_turn_away_their_newest() {
    let mut stage = Stage::new(8);
    let [holder, old, modest, new] = parties(&mut stage);
    let mut servers =
        Vec::from_iter((0..6).map(|at| called_by(&mut stage, (at, "s"), &[old, new])));
    let last = called_by(&mut stage, (7, "s"), &[modest, old]);
    let add = |stage: &mut Stage, ids: std::ops::Range<u64>, waiter: Party| {
        for &server in &servers {
            let queues = ids.clone().flat_map(|id| queue(id, false, &[holder.1; 998], &[waiter.1]));
            report(stage, server, queues.collect());
        }
    };
    add(&mut stage, 0..30, old);
    stage.pass_ms(1);
    add(&mut stage, 30..100, new);
    report(&mut stage, last, queue(0, false, &[holder.1; 2000], &[modest.1]));
    servers.push(last);
    let heard = SlowServers::new(&servers, 0).pass_ms(&mut stage, 1000, &[new]);
    assert!(format!("{heard:?}").contains("reason: Overload"), "{heard:?}");
    assert_eq!([old, modest].map(|it| stage.next(it.0)), [None, None]);
}

/// As with two services of one database: each holder took its lock by way of the other's host.
#[test]
fn a_cycle_is_broken_although_its_holders_have_no_branch_and_no_link_where_they_are_awaited() {
    for phase_ms in (0..600).step_by(60) {
        let mut stage = Stage::new(8);
        let members = parties::<2>(&mut stage);
        stage.lose(|from, to, _| {
            [(0, 5), (1, 4), (4, 5), (0, 1)].contains(&(from.min(to), from.max(to)))
        });
        stage.pass_ms(phase_ms);
        let servers = [0, 1].map(|at| called_by(&mut stage, (4 + at as u32, "s"), &[members[at]]));
        for at in 0..2 {
            report(
                &mut stage,
                servers[at],
                queue(1, false, &[members[1 - at].1], &[members[at].1]),
            );
        }
        assert_broken(&mut stage, &servers, &[], &members);
    }
}

/// A server on each of six hosts invents 100,000 claims for its own caller. An honest one has the newest wait of each.
#[test]
fn servers_that_fill_a_sweep_have_no_waits_of_other_servers_turned_away() {
    let mut stage = Stage::new(8);
    let [holder, hog, honest] = parties(&mut stage);
    let mut servers = Vec::from_iter((0..6).map(|at| called_by(&mut stage, (at, "hog"), &[hog])));
    for &server in &servers {
        let queues = (0..100).flat_map(|id| queue(id, false, &[holder.1; 998], &[hog.1]));
        report(&mut stage, server, queues.collect());
    }
    stage.pass_ms(1);
    servers.extend((0..6).map(|at| block(&mut stage, (at, "s"), honest, &[holder])));
    assert_eq!(SlowServers::new(&servers, 0).pass_ms(&mut stage, 1000, &[honest]), None);
    assert_eq!(stage.returned(hog.0), Err(Reason::Overload));
}

/// On each of six hosts one user has ten servers with 8,000 claims each, and another has one with 20,000.
#[test]
fn nor_do_many_small_servers_of_one_user() {
    let mut stage = Stage::new(8);
    let [holder, hog, honest] = parties(&mut stage);
    let mut servers = Vec::new();
    for host in 0..6 {
        let hogs = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j"].map(|it| (it, 1000, hog, 8));
        for (name, user, waiter, queues) in hogs.into_iter().chain([("s", 0, honest, 20)]) {
            let server = called_by(&mut stage, (host, name), &[waiter]);
            stage.host(host).note_user(server.session, user);
            let queues = (0..queues).flat_map(|id| queue(id, false, &[holder.1; 998], &[waiter.1]));
            report(&mut stage, server, queues.collect());
            servers.push(server);
        }
    }
    assert_eq!(SlowServers::new(&servers, 0).pass_ms(&mut stage, 1000, &[honest]), None);
    assert_eq!(stage.returned(hog.0), Err(Reason::Overload));
}

#[test]
fn one_users_many_waits_at_another_server_give_way_to_a_second_users_wait() {
    let mut stage = Stage::new(8);
    let mut party_of = |user| {
        let owner = stage.owner(0);
        stage.host(0).note_user(owner.session, user);
        (owner, stage.begin(owner))
    };
    let (greedy, modest) = ([1000; 10].map(&mut party_of), party_of(2000));
    let holder = TxnId::none_at(1);
    stage.host(4).allow_waits(Entries { of_server: 100, of_user: 30 });
    let crowded = called_by(&mut stage, (4, "crowded"), &greedy);
    for (number, (_, txn)) in (1..).zip(greedy) {
        report(&mut stage, crowded, queue(number, false, &[holder], &[txn]));
    }
    let quiet = called_by(&mut stage, (4, "quiet"), &[modest]);
    report(&mut stage, quiet, queue(1, false, &[holder], &[modest.1]));
    assert_eq!(stage.next(modest.0), None);
    assert_eq!(stage.returned(greedy[9].0), Err(Reason::Overload));
    assert_eq!(stage.host(4).waits_of(crowded.session), Entries { of_server: 27, of_user: 30 });
}
