//! Slow is not dead: a host stands still for half a second, and then finds all that was sent to it.

use std::time::Duration;

use amalgam_core::{Config, Input, Placement};
use amalgam_wire::{
    Outcome, Reason, TxnId, Vote,
    deadlock::{Change, Claim, Open, Report, Standing, ToDetector},
    local,
    peer::Message,
};

use crate::stage::{Process, Stage, hears};

/// The server says that somebody waits for a lock that the transaction holds.
pub fn report_wait(stage: &mut Stage, server: Process, txn: TxnId) {
    let claim = Claim { txn, standing: Standing::Holding.into(), ..Claim::default() };
    let change = |kind| Change { queue: 1, kind: Some(kind) };
    let changes = vec![change(Open::default().into()), change(claim.into())];
    stage.ask(server, ToDetector { kind: Some(Report { table: 0, changes }.into()) });
}

fn with_default_patience() -> Stage {
    Stage::with(8, |config| config.patience = Config::new(0, config.placement.clone()).patience)
}

fn stall(stage: &mut Stage, host: u32, ms: u64) {
    stage.lose(move |_, to, _| to == host);
    stage.starve_ms(host, ms);
    stage.deliver_lost();
}

#[test]
fn a_call_to_a_host_that_stalls_is_only_late() {
    let mut stage = with_default_patience();
    let (owner, store) = (stage.owner(0), stage.server(4, "store"));
    stage.transact(owner, &[store]);
    let txn = stage.begin(owner);
    stage.lose(|_, to, _| to == 4);
    stage.send_call(owner, None, txn, store);
    stall(&mut stage, 4, 600);
    let call = hears!(stage, store, Invoke).call;
    stage.offer(store, txn, Vote::Recoverable);
    stage.reply(store, call);
    assert_eq!(stage.returned(owner), Ok(()));
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
}

#[test]
fn the_work_of_a_host_whose_guardians_stall_together_is_only_late() {
    let mut stage = with_default_patience();
    let (owner, store) = (stage.owner(0), stage.server(4, "store"));
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    stage.lose(|_, to, _| (1..4).contains(&to));
    stage.commit(owner, txn);
    stage.pass_ms(600);
    let other = stage.owner(0);
    stage.ask(other, local::Begin { tag: 1, timeout_ms: 10_000, ..Default::default() });
    stage.deliver_lost();
    stage.pass_ms(10);
    hears!(stage, other, Begun);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
}

#[test]
fn a_birth_host_that_stalls_is_not_deposed_while_nobody_waits_for_its_locks() {
    let mut stage = with_default_patience();
    let (owner, store) = (stage.owner(0), stage.server(4, "store"));
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    stall(&mut stage, 0, 600);
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    assert_eq!(stage.counter(0, "depositions"), 0);
}

#[test]
fn but_locks_that_somebody_waits_for_are_free_within_a_quarter_of_a_second() {
    let mut stage = with_default_patience();
    let (owner, store) = (stage.owner(0), stage.server(4, "store"));
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    report_wait(&mut stage, store, txn);
    stage.crash(0);
    stage.pass_ms(240);
    assert!(!stage.ended(store));
}

#[test]
fn a_guardian_whose_first_round_trip_met_a_stall_delays_no_takeover() {
    let mut stage = with_default_patience();
    // A callee begins to rely on proofs from memory, but times none.
    let (caller, callee) = (stage.owner(7), stage.server(3, "store"));
    stage.transact(caller, &[callee]);
    let (first_owner, first_store) = (stage.owner(3), stage.server(7, "store"));
    let txn = stage.begin(first_owner);
    stage.lose(|from, to, _| from == 3 && (4..7).contains(&to));
    stage.send_call(first_owner, None, txn, first_store);
    stage.pass_ms(600);
    stage.deliver_lost();
    stage.pass_ms(100);

    let (owner, store) = (stage.owner(0), stage.server(4, "store"));
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    report_wait(&mut stage, store, txn);
    stage.crash(0);
    stage.pass_ms(240);
    assert!(!stage.ended(store));
}

#[test]
fn new_work_waits_for_a_deposed_host_to_lead_again() {
    let mut stage = with_default_patience();
    let (owner, store) = (stage.owner(0), stage.server(4, "store"));
    let (other, local_store) = (stage.owner(4), stage.server(0, "store"));
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    report_wait(&mut stage, store, txn);
    stage.lose(|_, to, _| to == 0);
    stage.starve_ms(0, 600);
    stage.lose(|from, _, _| from == 0);
    for (from, to, message) in std::mem::take(&mut stage.lost) {
        stage.input(to, Input::Message(from, message));
    }
    assert_eq!(stage.counter(0, "depositions"), 1);

    stage.ask(owner, local::Begin { tag: 1, timeout_ms: 10_000, ..Default::default() });
    let txn = stage.begin(other);
    stage.send_call(other, None, txn, local_store);
    stage.pass_ms(30);
    stage.deliver_lost();
    stage.pass_ms(50);
    hears!(stage, owner, Begun);
    hears!(stage, local_store, Invoke);
}

#[test]
fn a_host_that_stays_silent_is_given_up_even_if_nobody_waits() {
    let mut stage = with_default_patience();
    let (owner, store) = (stage.owner(0), stage.server(4, "store"));
    let (other, local_store) = (stage.owner(4), stage.server(0, "store"));
    stage.work(owner, &[store], Vote::Recoverable);
    stage.crash(0);
    let txn = stage.begin(other);
    stage.send_call(other, None, txn, local_store);
    stage.pass_ms(1300);
    assert_eq!(stage.returned(other), Err(amalgam_wire::Reason::Failure));
    assert!(!stage.ended(store));
}

#[test]
fn a_blocker_does_not_wait_long_for_a_birth_host_that_answers_only_pings() {
    let mut stage = with_default_patience();
    let (owner, store) = (stage.owner(0), stage.server(4, "store"));
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    report_wait(&mut stage, store, txn);
    stage.lose(|_, _, message| matches!(message, Message::Inquire(_)));
    stage.pass_ms(1500);
    assert!(!stage.ended(store));
}

#[test]
fn any_other_branch_waits_out_the_patience_first_however_long_that_is() {
    let mut stage = Stage::with(8, |config| config.patience = Duration::from_secs(5));
    let (owner, server) = (stage.owner(0), stage.server(4, "plain"));
    let txn = stage.begin(owner);
    stage.call(txn, &[owner, server]);
    stage.lose(|_, _, message| matches!(message, Message::Inquire(_)));
    stage.pass_ms(5000);
    assert_eq!(stage.next(server), None);
    stage.pass_ms(2500);
    assert!(!stage.ended(server));
}

/// An owner that has abandoned the call must still wait for its end before it can commit.
#[test]
fn a_call_to_a_group_with_two_hung_disks_fails_long_before_its_deadline() {
    for hung in [[4, 5], [5, 6], [6, 7]] {
        let mut stage = Stage::new(12);
        let (owner, store) = (stage.owner(0), stage.server(4, "store"));
        stage.hang_disks(hung);
        stage.write_once(owner, store);
        stage.pass_ms(4500);
        assert_eq!(stage.returned(owner), Err(Reason::Failure), "{hung:?}");
    }
}

#[test]
fn a_blocker_gives_up_a_silent_callee_once_its_guardians_have_taken_over() {
    let mut stage = with_default_patience();
    let (owner, store) = (stage.owner(0), stage.server(4, "store"));
    let (other, lost_store) = (stage.owner(4), stage.server(0, "store"));
    let [orphan, txn] = [owner, other].map(|it| stage.work(it, &[store], Vote::Recoverable));
    [orphan, txn].into_iter().for_each(|it| report_wait(&mut stage, store, it));
    stage.crash(0);
    stage.send_call(other, None, txn, lost_store);
    stage.pass_ms(300);
    assert_eq!(stage.returned(other), Err(amalgam_wire::Reason::Failure));
}

/// A blocker that is born on `birth` calls host 0.
fn block_on_host_0(stage: &mut Stage, birth: u32, [store, far]: [Process; 2]) -> Process {
    let owner = stage.owner(birth);
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    report_wait(stage, store, txn);
    stage.send_call(owner, None, txn, far);
    owner
}

#[test]
fn one_blocker_has_a_silent_callee_deposed_and_those_of_other_hosts_then_hardly_wait() {
    let mut stage = with_default_patience();
    let stores = [4, 0].map(|host| stage.server(host, "store"));
    let owners = [1, 2, 3, 4, 5].map(|host| stage.owner(host));
    owners.into_iter().for_each(|owner| _ = stage.transact(owner, &stores));
    stage.lose(|from, to, _| from == 0 || to == 0);
    let first = block_on_host_0(&mut stage, 4, stores);
    stage.pass_ms(270);
    // Other work spreads the news.
    let other = stage.server(4, "other");
    owners.into_iter().for_each(|owner| _ = stage.transact(owner, &[other]));
    stage.pass_ms(20);
    assert_eq!(stage.returned(first), Err(Reason::Failure));
    let second = block_on_host_0(&mut stage, 5, [other, stores[1]]);
    stage.pass_ms(70);
    assert_eq!(stage.returned(second), Err(Reason::Failure));
}

// Known issue: journal/bugs/blocker-sometimes-waits-out-the-silence.md
#[test]
#[should_panic(expected = "it waits out the silence")]
fn a_blocker_gives_up_a_silent_callee_whose_guardians_have_missed_one_report() {
    let mut stage = with_default_patience();
    let (owner, stores) = (stage.owner(4), [4, 0].map(|host| stage.server(host, "store")));
    stage.transact(owner, &stores);
    stage.crash(0);
    stage.lose(|_, _, it| matches!(it, Message::Suspect(_)));
    let blocker = block_on_host_0(&mut stage, 4, stores);
    stage.pass_ms(200);
    assert!(!stage.lost.is_empty());
    stage.heal();
    stage.pass_ms(600);
    assert!(stage.next(blocker).is_some(), "it waits out the silence");
}

#[test]
fn a_blocker_behind_a_cut_link_deposes_no_healthy_callee() {
    let mut stage = with_default_patience();
    let (owner, stores) = (stage.owner(4), [4, 0].map(|host| stage.server(host, "store")));
    stage.transact(owner, &stores);
    stage.lose(|from, to, _| (from, to) == (4, 0));
    block_on_host_0(&mut stage, 4, stores);
    stage.pass_ms(3000);
    assert_eq!([stage.counter(4, "messages_inquiries"), stage.counter(0, "depositions")], [3, 0]);
}

#[test]
fn a_hundred_long_calls_to_one_host_share_one_check_a_second_in_one_direction() {
    let mut stage = with_default_patience();
    let (owner, server) = (stage.owner(0), stage.server(4, "s"));
    for _ in 0..100 {
        let txn = stage.begin(owner);
        stage.send_call(owner, None, txn, server);
        stage.pass_ms(7);
    }
    stage.pass_ms(3000);
    let pings = std::rc::Rc::new(std::cell::RefCell::new(Vec::new()));
    let seen = pings.clone();
    stage.lose(move |from, _, message| {
        seen.borrow_mut().extend(matches!(message, Message::Ping(_)).then_some(from));
        false
    });
    stage.pass_ms(5000);
    assert_eq!(*pings.borrow(), [0; 5]);
}

#[test]
fn a_birth_host_that_can_poll_a_majority_but_not_force_goes_around_its_cut_links() {
    for (hung, cut) in [(0, [4, 5]), (3, [4, 5]), (1, [2, 3]), (5, [1, 2])] {
        let mut stage = Stage::with(12, |config| config.placement = Placement::ring(12, 6));
        let (owner, server) = (stage.owner(0), stage.server(6, "s"));
        let txn = stage.begin(owner);
        stage.call(txn, &[owner, server]);
        stage.commit(owner, txn);
        stage.lose(move |from, to, _| from.min(to) == 0 && cut.contains(&from.max(to)));
        stage.hang_disks(hung..hung + 1);
        stage.vote(server, Vote::Recoverable);
        stage.pass_ms(4000);
        let told = stage.next(server);
        assert!(matches!(told, Some(local::Notice::End(_))), "undecided: {hung}, {cut:?}");
    }
}

#[test]
fn a_birth_host_is_not_deposed_for_slow_disks_beside_a_dead_guardian() {
    let mut stage = Stage::with(12, |config| config.placement = Placement::ring(12, 6));
    stage.crash(5);
    let (owner, store) = (stage.owner(0), stage.server(6, "store"));
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    stage.hang_disks(0..5);
    stage.commit(owner, txn);
    let asker = stage.owner(7);
    stage.ask(asker, local::AskOutcome { tag: 1, txn });
    stage.pass_ms(3000);
    assert_eq!(stage.counter(0, "probes_left_for_the_disk"), 0);
}

#[test]
fn a_guardian_that_restarts_while_the_others_disks_are_slow_costs_no_term() {
    let mut stage = Stage::with(12, |config| config.placement = Placement::ring(12, 6));
    let (owner, store) = (stage.owner(0), stage.server(6, "store"));
    stage.warm_up(owner, &[store]);
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    stage.hang_disks([1, 2, 4, 5]);
    stage.restart_daemon(3);
    stage.pass_ms(900);
    stage.resume_disks();
    stage.pass_ms(100);
    assert_eq!(stage.counter(0, "guardians_readmitted"), 1);
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
}

#[test]
fn a_guardian_that_restarts_while_another_catches_up_costs_no_term() {
    restart_a_guardian_beside_a_laggard(&[400]);
    restart_a_guardian_beside_a_laggard(&[200, 200]);
}

/// The laggard's disk takes one step after each of these pauses.
fn restart_a_guardian_beside_a_laggard(pauses_ms: &[u64]) {
    let mut stage = Stage::with(12, |config| config.placement = Placement::ring(12, 6));
    let (owner, store) = (stage.owner(0), stage.server(6, "store"));
    stage.warm_up(owner, &[store]);
    stage.hang_disks([5]);
    (0..100).for_each(|_| _ = stage.transact(owner, &[store]));
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    stage.crash(1);
    stage.restart_daemon(3);
    for &ms in pauses_ms {
        stage.pass_ms(ms);
        stage.step_disks();
    }
    stage.pass_ms(400);
    assert_eq!(stage.counter(0, "guardians_readmitted"), 0, "host 5 has caught up too soon");
    stage.resume_disks();
    stage.pass_ms(100);
    assert_eq!(stage.counter(0, "terms_ended_for_a_restart"), 0);
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
}

#[test]
fn a_guardian_that_takes_over_for_a_fence_answers_it_without_being_asked_again() {
    let mut stage = Stage::with(12, |config| config.placement = Placement::ring(12, 6));
    let (owner, store) = (stage.owner(0), stage.server(6, "store"));
    stage.warm_up(owner, &[store]);
    stage.crash(0);
    // Nothing but the fence makes the guardians doubt host 0.
    stage.lose(|_, _, it| matches!(it, Message::Watermarks(_) | Message::Suspect(_)));
    stage.lose_power(6..12);
    stage.vouch();
    let is_led = |stage: &mut Stage| {
        stage.pass_ms(10);
        (1..6).any(|host| stage.host(host).replicas().leads(0))
    };
    assert!((0..300).any(|_| is_led(&mut stage)));
    assert_eq!(stage.counter(6, "gaps_closed_by_fence"), 1);
}
