//! A host is replaced while it is only paused, and its old copy wakes with locks that mean nothing.
//!
//! The owner is on host 0, and the server on host 4, which hosts 5 to 7 guard. Every story is told of a
//! server that votes plainly, and of one that uses the coordinator log.

use amalgam_core::Placement;
use amalgam_wire::{Outcome, Reason, Style, Vote, peer::Message};

use crate::stage::Stage;

const SERVERS: [&str; 2] = ["plain", "store"];

fn with_replicas(replicas: u32) -> Stage {
    Stage::with(8, |config| config.placement = Placement::ring(8, replicas))
}

#[test]
fn the_vote_of_an_old_copy_is_soon_refused_and_the_copy_stops() {
    for (name, replicas) in SERVERS.into_iter().flat_map(|name| (2..=4).map(move |it| (name, it))) {
        for vote in [Vote::ReadOnly, Vote::Volatile, Vote::Recoverable] {
            let mut stage = with_replicas(replicas);
            let (owner, server) = (stage.owner(0), stage.server(4, name));
            stage.readers.push(server);
            let txn = stage.work(owner, &[server], vote);
            stage.supplant(4, |_| {});
            stage.commit(owner, txn);
            let case = format!("{name} {vote:?} of {replicas}");
            // A plain vote needs a force, which the old copy's guardians refuse.
            stage.pass_ms(if name == "plain" { 350 } else { 0 });
            if name == "plain" {
                stage.pass_further_patience();
            }
            assert_eq!(stage.finished(owner), Err(Reason::Failure), "{case}");
            stage.pass_ms(1000);
            assert!(!stage.is_up(4), "{case}");
        }
    }
}

/// The birth host hears nothing of the successor. That finds the vote with its guardians, unless one of them has
/// restarted. Then it keeps the store closed until the birth group has answered.
#[test]
fn a_successor_collects_the_commit_of_a_vote_that_the_old_copy_gave_in_time() {
    for has_guardian_restarted in [false, true] {
        let mut stage = Stage::new(8);
        let (owner, store) = (stage.owner(0), stage.server(4, "store"));
        stage.transact(owner, &[store]);
        let txn = stage.work(owner, &[store], Vote::Recoverable);
        if has_guardian_restarted {
            stage.lose(|from, to, _| from == 4 || to == 4);
            stage.restart_daemon(5);
        }
        stage.lose(|from, to, _| from == 4 && to < 4);
        stage.supplant(4, |stage| {
            let store = stage.start(4, "store", Style::TwoPhase);
            stage.pass_ms(100);
            assert_eq!(stage.attached(store), (!has_guardian_restarted).then(|| vec![txn]));
            stage.commit(owner, txn);
            assert_eq!(stage.finished(owner), Ok(Outcome::Committed));

            stage.heal();
            stage.pass_ms(1000);
            stage.kill(store);
            let (store, in_doubt) = stage.attach(4, "store", Style::TwoPhase);
            assert_eq!((in_doubt, stage.scan(store)), (vec![], vec![false; 2]));
        });
    }
}

#[test]
fn the_one_guardian_that_missed_the_successor_is_not_enough() {
    miss_the_successor(true);
}

/// With the defaults the successor opens only on the operator's word, which is false here.
#[test]
fn one_ignorant_guardian_is_not_enough_if_the_operator_let_the_successor_in() {
    miss_the_successor(false);
}

fn miss_the_successor(has_timeout: bool) {
    for (name, ignorant) in SERVERS.into_iter().flat_map(|name| (5..=7).map(move |it| (name, it))) {
        let mut stage = Stage::with(8, |config| config.disks_are_never_restored = has_timeout);
        stage.trust_vouchers();
        let (owner, server) = (stage.owner(0), stage.server(4, name));
        let txn = stage.work(owner, &[server], Vote::ReadOnly);
        stage.lose(move |_, to, _| to == ignorant);
        stage.supplant_with(4, !has_timeout, |_| {});
        stage.lose(move |from, to, _| from == 4 && to > 4 && to != ignorant);
        stage.commit(owner, txn);
        stage.pass_ms(3100);
        assert_eq!(stage.finished(owner), Err(Reason::Failure), "{name}, host {ignorant}");
    }
}

#[test]
fn a_read_lock_that_came_by_a_second_path_needs_proof_too() {
    for name in SERVERS {
        let mut stage = Stage::new(8);
        let (owner, relay) = (stage.owner(0), stage.server(1, "store"));
        let [writer, reader] = ["store of writes", name].map(|name| stage.server(4, name));
        let txn = stage.work(owner, &[writer], Vote::Recoverable);
        [relay, reader].into_iter().for_each(|server| stage.offer(server, txn, Vote::ReadOnly));
        stage.call(txn, &[owner, relay, reader]);
        stage.supplant(4, |_| {});
        stage.commit(owner, txn);
        stage.pass_ms(3100);
        assert_eq!(stage.finished(owner), Err(Reason::Failure), "{name}");
    }
}

#[test]
fn nothing_stale_commits_even_if_the_clocks_of_both_hosts_stood_still() {
    for name in SERVERS {
        let mut stage = Stage::new(8);
        let (owner, server) = (stage.owner(0), stage.server(4, name));
        for _ in 0..2 {
            stage.pass_ms(200);
            let txn = stage.work(owner, &[server], Vote::ReadOnly);
            stage.commit(owner, txn);
            assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
            assert!(!stage.ended(server));
        }
        let frozen_at = stage.now;
        stage.supplant(4, |stage| stage.pass_ms(1000));
        stage.now = frozen_at;
        let txn = stage.begin(owner);
        stage.offer(server, txn, Vote::ReadOnly);
        stage.send_call(owner, None, txn, server);
        stage.reply_if_called(server);
        stage.pass_ms(3100);
        assert_eq!(stage.returned(owner), Err(Reason::Failure), "{name}");
        stage.commit(owner, txn);
        assert_eq!(stage.finished(owner), Err(Reason::Failure), "{name}");
    }
}

#[test]
fn an_old_copy_whose_clock_stood_still_shows_no_reply() {
    let cases = [(4, false), (0, false), (0, true)];
    for (name, (birth, is_birth_host_replaced)) in
        SERVERS.into_iter().flat_map(|name| cases.map(|case| (name, case)))
    {
        let mut stage = Stage::new(8);
        let (owner, server) = (stage.owner(birth), stage.server(4, name));
        for _ in 0..2 {
            stage.pass_ms(200);
            let txn = stage.work(owner, &[server], Vote::ReadOnly);
            stage.commit(owner, txn);
            assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
            assert!(!stage.ended(server));
        }
        let (txn, frozen_at) = (stage.begin(owner), stage.now);
        let replace = |stage: &mut Stage| stage.supplant(4, |stage| stage.pass_ms(1000));
        match is_birth_host_replaced {
            true => stage.supplant(0, replace),
            false => replace(&mut stage),
        }
        stage.now = frozen_at;
        // The old copies do not reach their guardians, so nothing tells them to stop.
        stage.lose(move |from, _, message| {
            let is_old = from == 4 || from == 0 && is_birth_host_replaced;
            is_old && matches!(message, Message::Replica(_))
        });
        stage.send_call(owner, None, txn, server);
        stage.reply_if_called(server);
        stage.pass_ms(3100);
        assert_eq!(stage.returned(owner), Err(Reason::Failure), "{name}, born on host {birth}");
    }
}

#[test]
fn with_the_defaults_the_vote_of_an_old_copy_is_refused_too() {
    for (name, replicas) in SERVERS.into_iter().flat_map(|name| (2..=4).map(move |it| (name, it))) {
        for vote in [Vote::ReadOnly, Vote::Volatile, Vote::Recoverable] {
            let mut stage = Stage::with(8, |it| it.placement = Placement::ring(8, replicas));
            let (owner, server) = (stage.owner(0), stage.server(4, name));
            let txn = stage.work(owner, &[server], vote);
            stage.supplant(4, |_| {});
            stage.commit(owner, txn);
            stage.pass_ms(3000);
            let case = format!("{name} {vote:?} of {replicas}");
            assert_eq!(stage.finished(owner), Err(Reason::Failure), "{case}");
            assert!(!stage.is_up(4), "{case}");
        }
    }
}

#[test]
fn nothing_stale_is_returned_even_if_the_clocks_of_both_hosts_stood_still() {
    for name in SERVERS {
        let mut stage = Stage::new(8);
        let (owner, server) = (stage.owner(0), stage.server(4, name));
        for _ in 0..2 {
            stage.pass_ms(200);
            stage.transact(owner, &[server]);
        }
        let frozen_at = stage.now;
        stage.supplant(4, |stage| stage.pass_ms(1000));
        stage.now = frozen_at;
        let txn = stage.begin(owner);
        stage.offer(server, txn, Vote::ReadOnly);
        stage.send_call(owner, None, txn, server);
        stage.reply_if_called(server);
        stage.pass_ms(3100);
        assert_eq!(stage.returned(owner), Err(Reason::Failure), "{name}");
    }
}
