//! Commit while every host stays up.

use amalgam_core::Input;
use amalgam_wire::{
    Answer, Outcome, Reason, Style, Vote, local,
    peer::{Message, Voted},
};

use crate::stage::{PATIENT, Process, Stage, hears};

#[test]
fn a_deep_tree_commits_and_a_reader_hears_no_more() {
    let mut stage = Stage::new(5);
    let owner = stage.owner(0);
    let [a, b, c] = [1, 2, 3].map(|host| stage.server(host, "s"));
    let txn = stage.begin(owner);
    stage.call(txn, &[owner, a, b, c]);
    stage.commit(owner, txn);
    stage.vote(a, Vote::ReadOnly);
    stage.vote(b, Vote::Volatile);
    assert_eq!(stage.next(owner), None, "one vote is still missing");
    stage.vote(c, Vote::Recoverable);

    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    assert!(stage.ended(b) && stage.ended(c));
    assert_eq!(stage.next(a), None);
    assert!(stage.is_idle());
    assert_eq!(stage.outcome(4, txn), Outcome::Committed);
}

/// A chain of nested calls over so many hosts commits or not, while each message takes 75 ms.
fn end_of_a_slow_chain(depth: u32, name: &'static str) -> Result<Outcome, Reason> {
    let mut stage = Stage::new(10.max(depth + 1));
    let owner = stage.owner(0);
    let servers = Vec::from_iter((1..=depth).map(|host| stage.server(host, name)));
    let txn = stage.begin(owner);
    servers.iter().for_each(|&server| stage.offer(server, txn, Vote::Recoverable));
    stage.call(txn, &[&[owner], &servers[..]].concat());
    stage.lose(|_, _, _| true);
    stage.commit(owner, txn);
    for _ in 0..60 {
        let under_way = std::mem::take(&mut stage.lost);
        stage.pass_ms(75);
        under_way.into_iter().for_each(|(from, to, it)| stage.input(to, Input::Message(from, it)));
    }
    stage.finished(owner)
}

#[test]
fn a_chain_of_four_hosts_commits_over_round_trips_of_150_ms() {
    assert_eq!(end_of_a_slow_chain(4, "s"), Ok(Outcome::Committed));
}

#[test]
fn a_chain_of_nine_hosts_commits_over_round_trips_of_150_ms() {
    assert_eq!(end_of_a_slow_chain(9, "s"), Ok(Outcome::Committed));
}

#[test]
fn a_chain_of_twenty_stores_commits_over_round_trips_of_150_ms() {
    assert_eq!(end_of_a_slow_chain(20, "store"), Ok(Outcome::Committed));
}

#[test]
fn a_chain_of_forty_plain_servers_commits_over_round_trips_of_150_ms() {
    assert_eq!(end_of_a_slow_chain(40, "s"), Ok(Outcome::Committed));
}

#[test]
fn a_chain_of_twelve_plain_servers_commits_over_round_trips_of_150_ms() {
    assert_eq!(end_of_a_slow_chain(12, "s"), Ok(Outcome::Committed));
}

#[test]
fn a_plain_vote_takes_a_force_only_if_it_has_changed_something() {
    assert_eq!(forces_of("s", Vote::ReadOnly), [0, 0]);
    assert_eq!(forces_of("s", Vote::Volatile), [1, 1]);
    assert_eq!(forces_of("s", Vote::Recoverable), [1, 1]);
}

// Known issue: journal/bugs/readers-force-by-default.md
#[test]
#[should_panic(expected = "a volatile voter forced the log")]
fn a_plain_volatile_vote_takes_no_force_on_its_own_host() {
    assert_eq!(forces_of("s", Vote::Volatile), [1, 0], "a volatile voter forced the log");
}

#[test]
fn a_stores_vote_takes_no_force() {
    assert_eq!(forces_of("store", Vote::ReadOnly), [0, 0]);
    assert_eq!(forces_of("store", Vote::Volatile), [1, 0]);
    assert_eq!(forces_of("store", Vote::Recoverable), [1, 0]);
}

/// On the birth host and on the voter's, once both are in use.
fn forces_of(name: &'static str, vote: Vote) -> [u64; 2] {
    let mut stage = Stage::new(5);
    let (owner, server) = (stage.owner(0), stage.server(1, name));
    stage.warm_up(owner, &[server]);
    let forces = |stage: &Stage| [0, 1].map(|host| stage.counter(host, "forces"));
    let before = forces(&stage);
    let txn = stage.work(owner, &[server], vote);
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    [0, 1].map(|host| forces(&stage)[host] - before[host])
}

/// Seed 3011380.
#[test]
fn a_checkpoint_that_changed_nothing_keeps_its_heir_when_a_host_has_to_ask_for_the_outcome() {
    let mut stage = Stage::new(5);
    let (owner, server) = (stage.owner(0), stage.styled_server(1, "s", Style::Standard));
    let txn = stage.begin(owner);
    stage.call(txn, &[owner, server]);
    stage.lose(|_, _, message| matches!(message, Message::Commit(_)));
    stage.ask(owner, local::Checkpoint { tag: 1, txn, timeout_ms: 10_000 });
    let heir = hears!(stage, owner, Begun).txn;
    stage.pass_ms(2000);
    assert!(stage.ended(server));

    stage.commit(owner, heir);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    assert_eq!(stage.outcome(4, txn), Outcome::Committed);
}

#[test]
fn one_no_undoes_what_others_have_prepared() {
    let mut stage = Stage::new(5);
    let owner = stage.owner(0);
    let [yes, no] = [1, 2].map(|host| stage.server(host, "s"));
    let txn = stage.begin(owner);
    stage.call(txn, &[owner, yes]);
    stage.call(txn, &[owner, no]);
    stage.commit(owner, txn);
    stage.vote(yes, Vote::Recoverable);
    stage.vote(no, Vote::Abort);

    assert_eq!(stage.finished(owner), Err(Reason::Vetoed));
    assert!(!stage.ended(yes));
    stage.pass_ms(200);
    assert_eq!(stage.scan(yes), [true]);
}

#[test]
fn a_host_reached_twice_votes_once() {
    let mut stage = Stage::new(5);
    let owner = stage.owner(0);
    let [a, b, shared] = [1, 2, 3].map(|host| stage.server(host, "s"));
    let txn = stage.begin(owner);
    stage.call(txn, &[owner, a, shared]);
    stage.call(txn, &[owner, b, shared]);
    stage.commit(owner, txn);
    for server in [a, b, shared] {
        stage.vote(server, Vote::Recoverable);
    }
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    assert!(stage.ended(shared));
    assert_eq!(stage.next(shared), None);
}

#[test]
fn late_work_voids_a_vote_and_a_late_joiner_votes_too() {
    let mut stage = Stage::new(5);
    let owner = stage.owner(0);
    let [cache, voted, joiner] = [1, 2, 3].map(|host| stage.server(host, "s"));
    let txn = stage.begin(owner);
    stage.call(txn, &[owner, cache]);
    stage.call(txn, &[owner, voted]);
    stage.commit(owner, txn);
    stage.vote(voted, Vote::Recoverable);

    hears!(stage, cache, Prepare);
    for server in [voted, joiner] {
        stage.send_call(cache, None, txn, server);
        let invoke = hears!(stage, server, Invoke);
        assert!(invoke.late);
        stage.reply(server, invoke.call);
        assert_eq!(stage.returned(cache), Ok(()));
    }
    stage.cast(cache, txn, Vote::ReadOnly);
    stage.vote(voted, Vote::Recoverable);
    assert_eq!(stage.next(owner), None, "the joiner has yet to vote");
    stage.vote(joiner, Vote::Recoverable);

    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    assert!(stage.ended(voted) && stage.ended(joiner));
}

/// Answers the call that it has in hand, and asks for a last one.
fn put_off_work(stage: &mut Stage, server: Process) {
    let (call, result) = (hears!(stage, server, Invoke).call, Answer::Reply("".into()).into());
    stage.ask(
        server,
        local::Reply { call, result, wants_last_call: Some(true), ..Default::default() },
    );
}

/// The owner has asked to commit. A store and a plain server have read, and two servers have put off
/// work: one on the birth host, and one deep in the tree. Returns the last calls that they have in hand.
fn make_last_calls(stage: &mut Stage) -> ([Process; 5], [u64; 2]) {
    let (owner, store) = (stage.owner(0), stage.server(1, "store"));
    let [reader, near, deep] = [2, 0, 3].map(|host| stage.server(host, "s"));
    let txn = stage.work(owner, &[store], Vote::ReadOnly);
    stage.send_call(owner, None, txn, near);
    put_off_work(stage, near);
    assert_eq!(stage.returned(owner), Ok(()));
    stage.send_call(owner, None, txn, reader);
    let call = hears!(stage, reader, Invoke).call;
    stage.send_call(reader, Some(call), txn, deep);
    put_off_work(stage, deep);
    assert_eq!(stage.returned(reader), Ok(()));
    stage.reply(reader, call);
    assert_eq!(stage.returned(owner), Ok(()));
    stage.commit(owner, txn);
    let calls = [near, deep].map(|server| {
        let invoke = hears!(stage, server, Invoke);
        assert!(invoke.is_last() && !invoke.late);
        invoke.call
    });
    ([owner, store, reader, near, deep], calls)
}

#[test]
fn nobody_lets_go_until_the_last_calls_have_returned() {
    let mut stage = Stage::new(5);
    let (all @ [owner, store, reader, near, deep], calls) = make_last_calls(&mut stage);
    for (server, call) in [near, deep].into_iter().zip(calls) {
        all.into_iter().for_each(|process| assert_eq!(stage.next(process), None));
        stage.reply(server, call);
    }
    stage.vote(reader, Vote::ReadOnly);
    [near, deep].into_iter().for_each(|server| stage.vote(server, Vote::Recoverable));
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    assert!(stage.ended(near) && stage.ended(deep) && !stage.ended(store));
}

#[test]
fn a_last_call_that_is_rejected_or_slow_or_outlasts_a_readers_locks_aborts() {
    for reason in [Reason::Vetoed, Reason::Timeout, Reason::Failure] {
        let mut stage = Stage::new(5);
        let ([owner, _, reader, near, deep], [first, call]) = make_last_calls(&mut stage);
        stage.reply(near, first);
        match reason {
            Reason::Vetoed => {
                let result = Answer::Rejected("no".into()).into();
                stage.ask(deep, local::Reply { call, result, ..Default::default() });
            }
            Reason::Timeout => stage.pass_ms(3100),
            _ => stage.kill(reader),
        }
        assert_eq!(stage.finished(owner), Err(reason));
        assert!(!stage.ended(near) && !stage.ended(deep));
    }
}

/// The first last call fails at once, since its host is known to be down.
#[test]
fn no_last_call_is_made_for_a_transaction_that_another_has_aborted() {
    let mut stage = Stage::new(5);
    let owner = stage.owner(0);
    let servers @ [gone, far, near] = [1, 2, 0].map(|host| stage.server(host, "s"));
    let txn = stage.begin(owner);
    for server in servers {
        stage.send_call(owner, None, txn, server);
        put_off_work(&mut stage, server);
        assert_eq!(stage.returned(owner), Ok(()));
    }
    stage.crash(1);
    let other = stage.owner(0);
    let probe = stage.begin(other);
    stage.send_call(other, None, probe, gone);
    stage.pass_ms(stage.patience_ms() + 500);
    assert_eq!(stage.returned(other), Err(Reason::Failure));
    stage.kill(other);
    stage.commit(owner, txn);
    stage.pass_ms(50);
    assert_eq!(stage.finished(owner), Err(Reason::Failure));
    assert_eq!(stage.counter(0, "calls_to_down_hosts"), 1);
    assert!(!stage.ended(far) && !stage.ended(near));
    assert_eq!([far, near].map(|server| stage.next(server)), [None, None]);
    assert_eq!(stage.host(0).leftovers(), [""; 0]);
}

#[test]
fn one_phase_servers_hear_the_end_each_at_its_time() {
    let mut stage = Stage::new(5);
    let owner = stage.owner(0);
    let voter = stage.server(1, "voter");
    let stateless = stage.styled_server(2, "stateless", Style::Stateless);
    let immediate = stage.styled_server(2, "immediate", Style::Immediate);
    let standard = stage.styled_server(2, "standard", Style::Standard);
    let delayed = stage.styled_server(2, "delayed", Style::Delayed);
    let txn = stage.begin(owner);
    for server in [voter, stateless, immediate, standard, delayed] {
        stage.call(txn, &[owner, server]);
    }
    stage.commit(owner, txn);
    hears!(stage, immediate, End);
    assert_eq!(stage.next(standard), None);

    stage.lose(|_, to, message| to == 1 && matches!(message, Message::Commit(_)));
    stage.vote(voter, Vote::Recoverable);
    assert!(stage.ended(standard));
    assert_eq!(stage.next(delayed), None, "host 1 has not heard");

    let (from, to, commit) = stage.lost.remove(0);
    stage.input(to, Input::Message(from, commit));
    assert!(stage.ended(voter) && stage.ended(delayed));
    assert_eq!(stage.next(stateless), None);
    assert!(stage.is_idle());
}

#[test]
fn only_the_owner_commits_and_only_when_its_calls_have_returned() {
    let mut stage = Stage::new(4);
    let (owner, stranger, server) = (stage.owner(0), stage.owner(0), stage.server(1, "s"));
    let txn = stage.begin(owner);
    stage.commit(stranger, txn);
    hears!(stage, stranger, Refused);
    stage.send_call(stranger, None, txn, server);
    assert_eq!(stage.returned(stranger), Err(Reason::Failure));

    stage.send_call(owner, None, txn, server);
    stage.commit(owner, txn);
    hears!(stage, owner, Refused);
    let call = hears!(stage, server, Invoke).call;
    stage.reply(server, call);
    assert_eq!(stage.returned(owner), Ok(()));
    stage.commit(owner, txn);
    stage.vote(server, Vote::ReadOnly);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
}

#[test]
fn a_server_may_not_leave_a_call_running() {
    let mut stage = Stage::new(4);
    let owner = stage.owner(0);
    let [hasty, slow] = [1, 2].map(|host| stage.server(host, "s"));
    let txn = stage.begin(owner);
    stage.send_call(owner, None, txn, hasty);
    let call = hears!(stage, hasty, Invoke).call;
    stage.send_call(hasty, Some(call), txn, slow);
    stage.reply(hasty, call);

    assert_eq!(stage.returned(owner), Err(Reason::Vetoed));
    hears!(stage, slow, Invoke);
    assert!(!stage.ended(slow));
}

#[test]
fn an_owner_that_dies_or_runs_out_of_time_leaves_nothing_behind() {
    let mut stage = Stage::new(4);
    let (dying, idle, server) = (stage.owner(0), stage.owner(0), stage.server(1, "s"));
    let txn = stage.begin(dying);
    stage.call(txn, &[dying, server]);
    stage.kill(dying);
    assert!(!stage.ended(server));

    let txn = stage.begin(idle);
    stage.call(txn, &[idle, server]);
    stage.pass_ms(9_900);
    assert_eq!(stage.next(server), None);
    stage.pass_ms(200);
    assert!(!stage.ended(server));
    stage.commit(idle, txn);
    assert_eq!(stage.finished(idle), Err(Reason::Timeout));
    assert!(stage.is_idle());
}

#[test]
fn a_request_to_commit_that_is_read_after_the_deadline_is_too_late() {
    let mut stage = Stage::new(4);
    let (owner, server) = (stage.owner(0), stage.server(1, "store"));
    stage.transact(owner, &[server]);
    let txn = stage.work(owner, &[server], Vote::Recoverable);
    stage.now = stage.now + std::time::Duration::from_millis(10_200);
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Err(Reason::Timeout));
    assert!(!stage.ended(server));
}

#[test]
fn a_server_that_never_votes_is_given_up_within_the_promise() {
    let mut stage = Stage::new(4);
    let (owner, server) = (stage.owner(0), stage.server(1, "s"));
    let txn = stage.begin(owner);
    stage.call(txn, &[owner, server]);
    stage.commit(owner, txn);
    stage.pass_ms(3_100);
    assert_eq!(stage.finished(owner), Err(Reason::Timeout));
}

#[test]
fn too_much_work_is_refused_at_begin() {
    let mut stage = Stage::with(4, |config| config.transactions_max = 1);
    let owner = stage.owner(0);
    let txn = stage.begin(owner);
    stage.ask(owner, local::Begin { tag: 2, timeout_ms: 1000, ..Default::default() });
    stage.pass_ms(550);
    assert_eq!(stage.finished(owner), Err(Reason::Overload));
    stage.ask(owner, local::Cancel { txn });
    stage.begin(owner);
}

#[test]
fn a_crowd_at_a_full_host_begins_in_turn_and_only_its_excess_is_refused() {
    let mut stage = Stage::with(4, |config| config.transactions_max = 1);
    let owner = stage.owner(0);
    let mut txn = stage.begin(owner);
    (0..=256).for_each(|tag| {
        stage.ask(owner, local::Begin { tag, timeout_ms: 1000, ..Default::default() })
    });
    assert_eq!(stage.finished(owner), Err(Reason::Overload));
    for tag in 0..256 {
        assert_eq!(stage.next(owner), None);
        stage.ask(owner, local::Cancel { txn });
        let begun = hears!(stage, owner, Begun);
        assert_eq!(begun.tag, tag);
        txn = begun.txn;
    }
}

#[test]
fn records_on_their_way_count_as_kept_when_the_tail_moves() {
    let mut stage = Stage::with(4, |config| config.checkpoint_bytes = 1500);
    let server = stage.server(0, "s");
    let write = |lsn| local::Write { lsn, txn: None, data: vec![0; 1000].into() };
    stage.ask(server, write(0));
    stage.ask(server, local::MoveTail { lsn: 0 });
    (1..3).for_each(|lsn| stage.ask(server, write(lsn)));
    assert_eq!(stage.next(server), None);
    stage.ask(server, write(3));
    hears!(stage, server, CheckpointWanted);
}

#[test]
fn a_vote_that_comes_before_its_call_has_returned_aborts() {
    let mut stage = Stage::new(4);
    let (owner, near, far) = (stage.owner(0), stage.server(0, "s"), stage.server(1, "s"));
    let txn = stage.begin(owner);
    stage.call(txn, &[owner, far]);
    stage.commit(owner, txn);
    hears!(stage, far, Prepare);
    stage.send_call(far, None, txn, near);
    let early = Voted { txn, round: 1, ..Voted::default() };
    stage.input(0, Input::Message(1, early.into()));
    assert_eq!(stage.finished(owner), Err(Reason::Failure));
}

#[test]
fn an_end_waits_for_the_next_call_but_no_call_waits_for_it() {
    let mut stage = Stage::new(4);
    let (owner, server) = (stage.owner(0), stage.server(1, PATIENT));
    let [first, second, third] = [(); 3].map(|()| stage.begin(owner));
    stage.call(first, &[owner, server]);
    stage.commit(owner, first);
    stage.vote(server, Vote::Volatile);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    assert_eq!(stage.next(server), None);

    stage.send_call(owner, None, second, server);
    assert!(stage.ended(server));
    let waiting = hears!(stage, server, Invoke).call;
    stage.call(third, &[owner, server]);
    stage.ask(owner, local::Cancel { txn: third });
    assert!(!stage.ended(server), "the second may be waiting for its locks");

    stage.reply(server, waiting);
    stage.ask(owner, local::Cancel { txn: second });
    stage.pass_ms(250);
    assert!(!stage.ended(server));
}

/// Seed 130963090. A late call from the root began a new branch there, whose return came first.
#[test]
fn a_veto_deep_in_the_tree_does_not_wait_for_the_hosts_in_between() {
    let mut stage = Stage::new(8);
    let (owner, [middle, leaf]) = (stage.owner(0), [4, 5].map(|host| stage.server(host, "s")));
    let txn = stage.begin(owner);
    stage.call(txn, &[owner, middle, leaf]);
    stage.commit(owner, txn);
    stage.lose(|from, _, _| from == 4);
    stage.vote(leaf, Vote::Abort);
    assert_eq!(stage.finished(owner), Err(Reason::Vetoed));
}
