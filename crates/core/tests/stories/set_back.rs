//! A machine is set back to a snapshot with its memory. Host 0 has hosts 1 to 3 as its guardians.

use std::time::Duration;

use amalgam_core::{Input, Placement};
use amalgam_wire::{
    Abort, HostId, Outcome, Reason, Style, TxnId, Vote,
    local::{Cancel, Checkpoint, Force, Notice, Quit, Ready, Scan, Write},
    peer::Message,
    replica::Body,
};

use crate::stage::{DATABASE, Process, Stage, hears};

const TRUE: u8 = 1;
const FALSE: u8 = 2;

/// A stage with a server on host 0, and its twin, which stays as it is and so serves as a snapshot.
fn twins(prologue: impl Fn(&mut Stage, Process)) -> (Stage, Stage, Process) {
    let [(stage, server), (snapshot, _)] = [(); 2].map(|()| {
        let mut stage = Stage::new(8);
        let server = stage.server(0, "s");
        stage.pass_ms(1000);
        prologue(&mut stage, server);
        (stage, server)
    });
    (stage, snapshot, server)
}

fn write(stage: &mut Stage, server: Process, lsns: std::ops::Range<u64>, byte: u8) {
    for lsn in lsns {
        stage.ask(server, Write { lsn, txn: None, data: vec![byte; 100].into() });
        stage.ask(server, Force { tag: lsn });
    }
}

fn write_for_good(stage: &mut Stage, server: Process, count: u64) {
    for lsn in 0..count {
        write(stage, server, lsn..lsn + 1, TRUE);
        stage.pass_ms(30);
        hears!(stage, server, Forced);
    }
}

fn cut_off(stage: &mut Stage, hosts: &'static [HostId]) {
    stage.lose(|from, to, _| hosts.contains(&from) || hosts.contains(&to));
}

/// Nothing false was called forced, and each replica has what was, and serves it to an empty ward.
fn assert_nothing_lost(stage: &mut Stage, server: Process, count: u64, story: &str) {
    stage.heal();
    stage.pass_ms(5000);
    assert!(!matches!(stage.next(server), Some(Notice::Forced(_))), "{story}");
    let [own, others @ ..] =
        [0, 1, 2, 3].map(|host| stage.host(host).replicas().ledger(0).cloned());
    assert!(others.iter().all(|other| *other == own), "{story}");
    stage.kill(server);
    for holder in 0..4 {
        assert!(stage.host(holder).replicas().is_caught_up(), "{story}");
        assert_eq!(stage.host(holder).replicas().copies_aside(), [], "{story}");
        if holder > 0 {
            stage.lose(move |from, _, it| from != holder && is_fetched(it));
            stage.swap_disk(0, Default::default());
            stage.pass_ms(10_000);
        }
        let server = stage.server(0, "s");
        let records = stage.records(server);
        assert!(records == vec![vec![TRUE; 100]; count as usize], "{story}: on host {holder}");
        stage.kill(server);
    }
}

fn is_fetched(message: &Message) -> bool {
    use amalgam_wire::replica::{Body, GroupMessage};
    matches!(message, Message::Replica(GroupMessage { group: 0, body: Some(Body::Fetched(_)), .. }))
}

#[test]
fn a_ward_that_is_set_back_shows_no_reply_and_takes_its_log_back() {
    let (mut stage, snapshot, server) = twins(|_, _| {});
    write_for_good(&mut stage, server, 2);
    stage.set_back(0, snapshot);
    let owner = stage.owner(4);
    let txn = stage.begin(owner);
    stage.send_call(owner, None, txn, server);
    stage.reply_if_called(server);
    stage.pass_ms(100);
    assert_nothing_lost(&mut stage, server, 2, "");
    assert_eq!(stage.returned(owner), Err(Reason::Failure));
}

/// Host 3 has missed the commits, and so takes what the ward writes in their place. With many commits,
/// the true log comes back as a snapshot.
#[test]
fn what_a_ward_writes_after_it_was_set_back_replaces_no_commit() {
    for (commits, false_writes) in [(3, 1), (3, 3), (3, 9), (60, 9), (60, 70)] {
        for unheard_by in [&[][..], &[1, 2], &[1, 2, 3]] {
            for is_killed in [false, true] {
                let (mut stage, snapshot, server) = twins(|_, _| {});
                cut_off(&mut stage, &[3]);
                write_for_good(&mut stage, server, commits);
                cut_off(&mut stage, unheard_by);
                stage.set_back(0, snapshot);
                write(&mut stage, server, 0..false_writes, FALSE);
                stage.pass_ms(100);
                if is_killed {
                    stage.restart(0);
                }
                let story = format!("{commits}, {false_writes}, {unheard_by:?}, {is_killed}");
                assert_nothing_lost(&mut stage, server, commits, &story);
            }
        }
    }
}

/// The ward's own disk has neither branch. It copies the longer one, which only host 3 has.
#[test]
fn a_ward_that_copies_the_false_branch_at_the_gate_changes_to_the_true_one() {
    let (mut stage, snapshot, server) = twins(|_, _| {});
    let disk = stage.backup(0);
    cut_off(&mut stage, &[3]);
    write_for_good(&mut stage, server, 2);
    cut_off(&mut stage, &[1, 2]);
    stage.set_back(0, snapshot);
    write(&mut stage, server, 0..9, FALSE);
    stage.pass_ms(100);
    stage.crash(0);
    stage.heal();
    // Host 3 is heard first, and the others before the pull ends.
    stage.lose(|from, to, _| from == 0 && to != 3 || to == 0 && from != 3);
    stage.swap_disk(0, disk);
    stage.pass_ms(100);
    stage.heal();
    stage.pass_ms(5000);
    assert!(stage.status(0).open, "{}", stage.status(0).standing);
    assert_nothing_lost(&mut stage, server, 2, "");
}

/// The same with branches of any length, a reboot on the way, and a guardian of the true branch that is late.
#[test]
fn a_ward_ends_on_the_true_branch_whatever_it_meets_at_the_gate() {
    let lengths = [1, 2, 5].into_iter().flat_map(|forced| [1, 2, 9].map(|others| (forced, others)));
    for ((forced, others), way) in lengths.flat_map(|it| (0..8).map(move |way| (it, way))) {
        let (mut stage, snapshot, server) = twins(|_, _| {});
        let disk = if way & 1 == 0 { stage.backup(0) } else { Default::default() };
        cut_off(&mut stage, &[3]);
        write_for_good(&mut stage, server, forced);
        cut_off(&mut stage, &[1, 2]);
        stage.set_back(0, snapshot);
        write(&mut stage, server, 0..others, FALSE);
        stage.pass_ms(100);
        stage.swap_disk(0, disk);
        stage.pass_ms(100);
        if way & 2 != 0 {
            cut_off(&mut stage, &[2]);
            stage.pass_ms(1000);
        }
        if way & 4 != 0 {
            stage.restart(0);
        }
        stage.heal();
        stage.pass_ms(5000);
        let story = format!("{forced} and {others}, way {way}");
        assert!(stage.status(0).open, "{story}: {}", stage.status(0).standing);
        assert_nothing_lost(&mut stage, server, forced, &story);
    }
}

/// Guardians 1 and 2 have this commit, and guardian 3 has a longer log without it. Their ward is dead.
fn with_guardians_on_two_branches() -> (Stage, TxnId) {
    let (mut stage, snapshot, server) = twins(|_, _| {});
    cut_off(&mut stage, &[3]);
    let (owner, stock) = (stage.owner(0), stage.server(4, "stock"));
    let txn = stage.begin(owner);
    stage.call(txn, &[owner, stock]);
    stage.commit(owner, txn);
    stage.vote(stock, Vote::Recoverable);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));

    cut_off(&mut stage, &[1, 2]);
    stage.set_back(0, snapshot);
    write(&mut stage, server, 0..9, FALSE);
    stage.crash(0);
    stage.heal();
    (stage, txn)
}

#[test]
fn guardians_on_two_branches_take_over_without_their_ward() {
    let (mut stage, committed) = with_guardians_on_two_branches();
    let undecided = TxnId { sequence: committed.sequence + 100, ..committed };
    let is_decided = (0..10).any(|_| {
        stage.pass_ms(1000);
        stage.outcome(5, undecided) == Outcome::Aborted
    });
    assert!(is_decided, "the guardians elect nobody");
}

#[test]
fn guardians_on_two_branches_elect_nobody_who_lacks_a_commit() {
    let (mut stage, txn) = with_guardians_on_two_branches();
    assert!((0..5).all(|_| stage.outcome(5, txn) != Outcome::Aborted));
    stage.restart(0);
    stage.pass_ms(3000);
    assert_eq!([0, 1, 2, 3].map(|host| stage.outcome(host, txn)), [Outcome::Committed; 4]);
    assert!(stage.status(0).open);
}

/// The guardians have moved on to a later term, so no leader of the old one is there to be found out.
#[test]
fn a_ward_does_not_take_the_batches_that_it_has_forgotten_for_those_that_it_wrote_since() {
    let (mut stage, snapshot, server) = twins(|_, _| {});
    write_for_good(&mut stage, server, 3);
    let owner = stage.owner(0);
    let txn = stage.begin(owner);
    cut_off(&mut stage, &[0]);
    assert_eq!(stage.outcome(4, txn), Outcome::Aborted);
    stage.set_back(0, snapshot);
    write(&mut stage, server, 0..9, FALSE);
    assert_nothing_lost(&mut stage, server, 3, "");
}

#[test]
fn a_guardian_that_is_set_back_commits_no_entry_that_was_replaced_since() {
    // The snapshot holds entries that nobody else had, and that a later term has replaced.
    let (mut stage, snapshot, _) = twins(|stage, server| {
        stage.lose(|from, to, _| from == 0 && to != 3);
        write(stage, server, 0..3, FALSE);
        stage.crash(0);
    });
    cut_off(&mut stage, &[3]);
    stage.swap_disk(0, Default::default());
    stage.vouch();
    stage.pass_ms(1000);
    let server = stage.server(0, "s");
    stage.heal();
    write_for_good(&mut stage, server, 3);
    stage.pass_ms(2000);
    stage.set_back(3, snapshot);
    write(&mut stage, server, 3..4, TRUE);
    stage.pass_ms(100);
    hears!(stage, server, Forced);
    assert_nothing_lost(&mut stage, server, 4, "");
}

#[test]
fn a_guardian_that_is_set_back_counts_as_a_lost_disk_in_all_its_groups() {
    let (mut stage, snapshot, server) = twins(|_, _| {});
    write_for_good(&mut stage, server, 3);
    stage.pass_ms(2000);
    stage.set_back(3, snapshot);
    write(&mut stage, server, 3..4, TRUE);
    stage.pass_ms(100);
    hears!(stage, server, Forced);
    stage.pass_ms(2000);
    assert_eq!(stage.counter(3, "rebuilds"), 4);
    assert_nothing_lost(&mut stage, server, 4, "");
}

/// The ward is down, so a guardian leads. It gives another guardian's seat to host 7, and forgets that.
#[test]
fn a_guardian_that_is_set_back_to_before_its_handover_makes_no_second_roster() {
    let leads = |stage: &mut Stage, host| {
        stage.host(host).replicas().reports().iter().any(|it| it.roster.group == 0 && it.leads)
    };
    for is_near_the_ward in [false, true] {
        let (mut stage, snapshot, server) = twins(|stage, server| {
            write_for_good(stage, server, 3);
            let owner = stage.owner(0);
            let txn = stage.begin(owner);
            stage.crash(0);
            assert_eq!(stage.outcome(4, txn), Outcome::Aborted);
        });
        let leader = (1..4).find(|&host| leads(&mut stage, host)).unwrap();
        let (leaver, stayer, now) = (leader % 3 + 1, (leader + 1) % 3 + 1, stage.now);
        stage.host(leader).move_guardian(now, 0, leaver, Some(7)).unwrap();
        stage.pass_ms(2000);
        let roster = stage.host(stayer).replicas().roster(0).unwrap();
        assert!(roster.members.contains(&7));

        let is_near = move |host| host == leader || host == 6 || host == 0 && is_near_the_ward;
        stage.lose(move |from, to, _| is_near(from) != is_near(to));
        stage.set_back(leader, snapshot);
        let now = stage.now;
        stage.host(leader).move_guardian(now, 0, stayer, Some(6)).unwrap();
        stage.restart(0);
        stage.pass_ms(3000);
        stage.heal();
        stage.pass_ms(5000);
        assert!((0..8).all(|host| stage.host(host).replicas().roster(0) == Some(roster.clone())));
        for &host in &roster.members {
            assert!(stage.host(host).replicas().is_caught_up());
            assert_eq!(stage.host(host).replicas().copies_aside(), []);
        }
        stage.kill(server);
        let server = stage.server(0, "s");
        assert_eq!(stage.records(server), vec![vec![TRUE; 100]; 3]);
    }
}

/// Host 3 has missed the commits, and host 1 loses its disk. Host 2 has them, and is heard.
#[test]
fn a_ward_that_is_set_back_beside_a_lost_disk_loses_nothing_while_all_are_in_reach() {
    let (mut stage, snapshot, server) = twins(|_, _| {});
    cut_off(&mut stage, &[3]);
    write_for_good(&mut stage, server, 3);
    stage.heal();
    stage.set_back(0, snapshot);
    stage.swap_disk(1, Default::default());
    write(&mut stage, server, 0..9, FALSE);
    stage.pass_ms(100);
    assert_nothing_lost(&mut stage, server, 3, "");
}

/// Hosts 1 and 2 have the commits, and host 3 has what the ward wrote after its rollback. Then host 1 loses its disk.
fn fork_beside_a_lost_disk(commits: u64, false_writes: u64) -> (Stage, Process) {
    let (mut stage, snapshot, server) = twins(|_, _| {});
    cut_off(&mut stage, &[3]);
    write_for_good(&mut stage, server, commits);
    stage.crash(1);
    cut_off(&mut stage, &[2]);
    stage.set_back(0, snapshot);
    for lsn in 0..false_writes {
        write(&mut stage, server, lsn..lsn + 1, FALSE);
        stage.pass_ms(30);
    }
    stage.heal();
    stage.swap_disk(1, Default::default());
    stage.pass_ms(3000);
    (stage, server)
}

/// Host 2 has not heard that its last entry is committed, so nothing tells the two branches apart.
#[test]
fn a_lost_disk_that_has_copied_the_false_branch_does_not_count_for_it() {
    for false_writes in [1, 2] {
        let (stage, _) = fork_beside_a_lost_disk(1, false_writes);
        let status = stage.status(0);
        assert!(!status.open, "the commit was replaced");
        assert!(status.standing.contains("logs differ"), "{}", status.standing);
    }
}

// Known issue: journal/bugs/lost-disk-between-two-branches.md
#[test]
#[should_panic(expected = "stands: lost-disk-between-two-branches")]
fn four_replicas_open_by_themselves_beside_a_fork_and_a_lost_disk() {
    let (mut stage, server) = fork_beside_a_lost_disk(1, 2);
    assert!(stage.status(0).open, "stands: lost-disk-between-two-branches");
    assert_nothing_lost(&mut stage, server, 1, "");
}

#[test]
fn a_lost_disk_takes_the_branch_that_is_known_to_be_committed_whatever_its_length() {
    for false_writes in 2..5 {
        let (mut stage, server) = fork_beside_a_lost_disk(3, false_writes);
        assert!(stage.status(0).open, "{false_writes}");
        assert_nothing_lost(&mut stage, server, 3, "");
    }
}

#[test]
fn a_transaction_that_begins_after_a_set_back_is_not_taken_for_a_forgotten_one() {
    let (mut stage, snapshot, _) = twins(|_, _| {});
    let (owner, store) = (stage.owner(0), stage.server(4, "store"));
    stage.transact(owner, &[store]);
    stage.pass_ms(2000);
    cut_off(&mut stage, &[1, 2, 3]);
    stage.set_back(0, snapshot);
    let (owner, other) = (stage.owner(0), stage.server(5, "store"));
    let txn = stage.begin(owner);
    stage.send_call(owner, None, txn, other);
    stage.offer(other, txn, Vote::Recoverable);
    stage.reply_if_called(other);
    assert_eq!(stage.next(owner), None);
    stage.crash(0);
    stage.heal();
    stage.pass_ms(15_000);
    assert!(!stage.ended(other), "it has committed under the id of another transaction");
    assert_eq!(aborted_records(&mut stage, other), [true]);
}

/// Whether each of a store's records is aborted, as it finds them when it starts again.
fn aborted_records(stage: &mut Stage, store: Process) -> Vec<bool> {
    stage.kill(store);
    let (store, in_doubt) = stage.attach(store.host, "store", Style::TwoPhase);
    assert_eq!(in_doubt, []);
    let aborted = stage.scan(store);
    stage.kill(store);
    aborted
}

/// The store starts again while the second transaction is in doubt, and will undo the records that bear its id.
#[test]
fn a_store_does_not_take_a_commit_for_a_later_transaction_with_the_same_id() {
    for restarts_host in [false, true] {
        let (mut stage, snapshot, _) = twins(|_, _| {});
        let (owner, store) = (stage.owner(0), stage.server(4, "store"));
        let first = stage.transact(owner, &[store]);
        stage.pass_ms(100);
        stage.server(4, "new, so that the end is forced");
        // So it takes a second call with the same stamp.
        stage.restart_daemon(4);
        let store = stage.server(4, "store");
        let is_asking = |it: &Message| matches!(it, Message::Inquire(_) | Message::Objection(_));
        stage.lose(move |from, to, it| {
            is_asking(it) || [from, to].contains(&0) && matches!(it, Message::Replica(_))
        });
        stage.set_back(0, snapshot);
        let owner = stage.owner(0);
        assert_eq!(stage.begin(owner), first);
        stage.send_call(owner, None, first, store);
        stage.offer(store, first, Vote::Recoverable);
        stage.reply_if_called(store);
        match restarts_host {
            true => stage.restart_daemon(4),
            false => stage.kill(store),
        }
        let (store, in_doubt) = stage.attach(4, "store", Style::TwoPhase);
        assert_eq!(in_doubt, [first]);
        stage.ask(store, Scan { tag: 1, from: 0, limit: None, txn: None });
        let records = hears!(stage, store, Scanned).records;
        assert_eq!(Vec::from_iter(records.iter().map(|it| it.txn == Some(first))), [false, true]);
        stage.ask(store, Ready {});
        stage.heal();
        stage.pass_ms(15_000);
        assert_eq!(aborted_records(&mut stage, store), [false, true]);
    }
}

/// In the snapshot a call has yet to leave the machine. Its callee has restarted since, and so takes it again.
#[test]
fn work_that_comes_again_under_the_id_of_a_commit_is_aborted() {
    let [(mut stage, owner, store, txn), (snapshot, ..)] = [(); 2].map(|()| {
        let mut stage = Stage::new(8);
        let (owner, store) = (stage.owner(0), stage.server(4, "store"));
        let txn = stage.begin(owner);
        stage.lose(|_, _, it| matches!(it, Message::Call(_)));
        stage.send_call(owner, None, txn, store);
        (stage, owner, store, txn)
    });
    let unread = stage.lost.clone();
    stage.deliver_lost();
    stage.offer(store, txn, Vote::Recoverable);
    stage.reply_if_called(store);
    assert_eq!(stage.returned(owner), Ok(()));
    stage.commit(owner, txn);
    assert!(stage.ended(store));
    stage.pass_ms(100);
    stage.server(4, "new, so that the end is forced");
    stage.restart(4);
    let store = stage.server(4, "store");
    cut_off(&mut stage, &[1, 2, 3]);
    stage.set_back(0, snapshot);
    stage.lost = unread;
    stage.hop();
    stage.offer(store, txn, Vote::Recoverable);
    let call = hears!(stage, store, Invoke).call;
    stage.reply(store, call);
    stage.crash(0);
    stage.heal();
    stage.pass_ms(15_000);
    assert!(!stage.ended(store), "it has done the work twice");
    assert_eq!(aborted_records(&mut stage, store), [false, true]);
}

/// A transaction of host 0 that has written at a store on host 4, and a snapshot from just after `prologue`.
fn at_work(
    prologue: impl Fn(&mut Stage, Process, Process, TxnId),
) -> (Stage, Stage, [Process; 3], TxnId) {
    let [(stage, processes, txn), (snapshot, ..)] = [(); 2].map(|()| {
        let mut stage = Stage::new(8);
        let (owner, local, store) =
            (stage.owner(0), stage.server(0, "s"), stage.server(4, "store"));
        let txn = stage.work(owner, &[store], Vote::Recoverable);
        stage.lose(|_, _, it| matches!(it, Message::Commit(_)));
        prologue(&mut stage, owner, local, txn);
        (stage, [owner, local, store], txn)
    });
    (stage, snapshot, processes, txn)
}

/// Host 0 calls the store after it was set back, and dies before its guardians have heard it.
fn assert_no_call_reopens(
    mut stage: Stage,
    snapshot: Stage,
    from: Process,
    store: Process,
    txn: TxnId,
) {
    stage.lose(|from, to, _| from == 0 && to != 4);
    stage.set_back(0, snapshot);
    stage.send_call(from, None, txn, store);
    stage.reply_if_called(store);
    stage.crash(0);
    stage.pass_ms(5000);
    // A store that has done stray work beside the commit is made to start again.
    let aborted = aborted_records(&mut stage, store);
    assert!(aborted == [false] && stage.ended(store) || aborted == [false, true], "{aborted:?}");
}

#[test]
fn a_call_of_the_other_history_does_not_reopen_a_branch_that_has_committed() {
    let (mut stage, snapshot, [owner, _, store], txn) = at_work(|_, _, _, _| {});
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    assert_no_call_reopens(stage, snapshot, owner, store, txn);
}

#[test]
fn a_late_call_of_the_other_history_does_not_reopen_a_branch_that_has_committed() {
    let (mut stage, snapshot, [owner, local, store], txn) = at_work(|stage, owner, local, txn| {
        stage.call(txn, &[owner, local]);
        stage.commit(owner, txn);
    });
    stage.vote(local, Vote::Recoverable);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    assert_no_call_reopens(stage, snapshot, local, store, txn);
}

#[test]
fn no_server_meets_the_next_transaction_of_a_chain_before_it_has_passed_the_locks_on() {
    for by_a_call in [false, true] {
        let (mut stage, snapshot, [owner, _, store], _) = at_work(|stage, owner, _, txn| {
            stage.lose(|_, _, it| is_about_group(4, it));
            stage.ask(owner, Checkpoint { tag: 1, txn, timeout_ms: 10_000 });
        });
        stage.deliver_lost();
        let next = hears!(stage, owner, Begun).txn;
        hears!(stage, store, Bequeath);

        stage.lose(|from, to, it| [from, to].contains(&4) && matches!(it, Message::Replica(_)));
        stage.set_back(4, snapshot);
        match by_a_call {
            true => stage.send_call(owner, None, next, store),
            false => stage.commit(owner, next),
        }
        let mut told = std::iter::from_fn(|| stage.next(store));
        assert!(!told.any(|it| matches!(it, Notice::Invoke(_) | Notice::Prepare(_))));
        let heard = if by_a_call { stage.returned(owner) } else { stage.finished(owner).map(drop) };
        assert_eq!(heard, Err(Reason::Failure));
    }
}

#[test]
fn a_transaction_with_the_id_of_a_forgotten_heir_is_no_news_of_a_commit() {
    let (mut stage, snapshot, [owner, _, store], txn) = at_work(|_, _, _, _| {});
    stage.lose(|_, _, it| matches!(it, Message::Voted(_)));
    stage.ask(owner, Checkpoint { tag: 1, txn, timeout_ms: 10_000 });
    cut_off(&mut stage, &[1, 2, 3]);
    stage.set_back(0, snapshot);
    let other = stage.begin(owner);
    stage.send_call(owner, None, other, store);
    assert_eq!(stage.counter(4, "commits_learned_from_heirs"), 0);
    stage.heal();
    stage.pass_ms(10_000);
    assert_eq!((stage.outcome(4, txn), stage.status(4).transactions), (Outcome::Aborted, 0));
}

#[test]
fn an_abort_that_cannot_be_pledged_frees_only_those_who_have_not_voted() {
    let (mut stage, _, [owner, _, store], txn) = at_work(|_, _, _, _| {});
    let mute = stage.server(5, "mute");
    stage.call(txn, &[owner, mute]);
    stage.commit(owner, txn);
    hears!(stage, mute, Prepare);
    cut_off(&mut stage, &[1, 2]);
    stage.pass_ms(8000);
    assert!(!stage.ended(mute));
    assert_eq!((stage.finished(owner), stage.next(store)), (Ok(Outcome::Undecided), None));
    assert_eq!(stage.status(4).in_doubt.len(), 1);
    stage.heal();
    stage.pass_ms(2000);
    assert!(!stage.ended(store) && stage.is_idle());
}

/// Only if the guardians have not heard of the forgotten call can the second history commit at all.
#[test]
fn a_branch_that_voted_in_one_history_has_no_part_in_the_commit_of_the_other() {
    for is_logged in [true, false] {
        let (mut stage, snapshot, [owner, _, store], txn) = at_work(|_, _, _, _| {});
        let other = stage.server(5, "store");
        stage.offer(other, txn, Vote::Recoverable);
        stage.lose(move |from, _, it| !is_logged && from == 0 && is_about_group(0, it));
        stage.send_call(owner, None, txn, other);
        stage.reply_if_called(other);
        while stage.next(owner).is_some() {}
        stage.heal();
        stage.set_back(0, snapshot);
        stage.commit(owner, txn);
        stage.pass_ms(10_000);
        assert!(!stage.ended(other), "the decision did not count its vote");
        assert_eq!(stage.ended(store), !is_logged);
    }
}

fn is_about_group(group: HostId, message: &Message) -> bool {
    matches!(message, Message::Replica(it) if it.group == group)
}

/// The root calls the store a second time, and forgets that call before its guardians hear of it. It then commits
/// the first ballot. The second call has been answered, or is still in hand. A mishap may follow.
#[test]
fn stray_work_after_the_named_ballot_is_undone_and_the_rest_commits() {
    for (is_answered, mishap) in
        [false, true].into_iter().flat_map(|it| (0..9).map(move |mishap| (it, mishap)))
    {
        let [(mut stage, owner, store, txn), (snapshot, ..)] = [(); 2].map(|()| {
            let mut stage = Stage::new(8);
            let (owner, store) = (stage.owner(0), stage.server(4, "store"));
            stage.transact(owner, &[store]);
            let txn = stage.work(owner, &[store], Vote::Recoverable);
            (stage, owner, store, txn)
        });
        stage.lose(|from, _, it| from == 0 && is_about_group(0, it));
        stage.send_call(owner, None, txn, store);
        let call = hears!(stage, store, Invoke).call;
        if is_answered {
            stage.reply(store, call);
        }
        stage.lose(move |_, _, it| mishap > 0 && matches!(it, Message::Commit(_)));
        stage.set_back(0, snapshot);
        stage.commit(owner, txn);
        assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
        match mishap {
            2 => stage.kill(store),
            3 => stage.restart_daemon(4),
            4 => stage.restart(4),
            5 => lose_power(&mut stage, 4..8),
            6 => lose_power(&mut stage, 0..8),
            7 => stage.ask(store, Quit { txn, abort: Abort::new(Reason::Conflict, "") }),
            8 => stage.input(4, Input::LinkLost(0)),
            _ => {}
        }
        stage.pass_ms(5000);
        let story = format!("{is_answered}, mishap {mishap}");
        let mut told = std::iter::from_fn(|| stage.next(store));
        assert!(!told.any(|it| matches!(it, Notice::End(it) if it.committed)), "{story}");
        let aborted = aborted_records(&mut stage, store);
        assert_eq!(
            Vec::from_iter(aborted.iter().filter(|&&it| !it)).len(),
            2,
            "{story}: {aborted:?}"
        );
        assert!(!aborted[0] && stage.is_idle(), "{story}: {aborted:?}");
    }
}

/// Host 4 has just told its store to start again, to undo the stray work of host 0. The owner is on host 5.
fn with_a_store_that_must_start_again() -> (Stage, Process, Process) {
    let [(mut stage, owner, store, txn), (snapshot, ..)] = [(); 2].map(|()| {
        let mut stage = Stage::new(8);
        let (owner, store) = (stage.owner(0), stage.server(4, "store"));
        stage.transact(owner, &[store]);
        let txn = stage.work(owner, &[store], Vote::Recoverable);
        (stage, owner, store, txn)
    });
    stage.lose(|from, _, it| from == 0 && is_about_group(0, it));
    stage.send_call(owner, None, txn, store);
    hears!(stage, store, Invoke);
    stage.heal();
    stage.set_back(0, snapshot);
    stage.commit(owner, txn);
    let last = std::iter::from_fn(|| stage.next(store)).last();
    assert!(matches!(last, Some(Notice::Refused(it)) if it.why.contains("start again")));
    let bystander = stage.owner(5);
    (stage, bystander, store)
}

#[test]
fn calls_wait_for_a_store_that_undoes_a_rolled_back_hosts_work() {
    let (mut stage, owner, store) = with_a_store_that_must_start_again();
    let txn = stage.begin(owner);
    stage.send_call(owner, None, txn, store);
    stage.pass_ms(100);
    assert_eq!(stage.next(owner), None);
    let store = stage.server(4, "store");
    stage.reply_if_called(store);
    assert_eq!(stage.returned(owner), Ok(()));
}

#[test]
fn calls_stop_waiting_for_a_store_that_does_not_start_again() {
    let (mut stage, owner, store) = with_a_store_that_must_start_again();
    for wait_ms in [stage.patience_ms() + 100, 0] {
        let txn = stage.begin(owner);
        stage.send_call(owner, None, txn, store);
        stage.pass_ms(wait_ms);
        assert_eq!(stage.returned(owner), Err(Reason::Failure));
    }
}

fn lose_power(stage: &mut Stage, hosts: std::ops::Range<HostId>) {
    hosts.clone().for_each(|host| stage.crash(host));
    hosts.for_each(|host| stage.restart(host));
}

/// A server on host 4 calls the store on host 8 a second time. Host 4 logs nothing for that, and forgets it.
#[test]
fn a_call_that_a_superior_has_forgotten_commits_in_no_later_ballot() {
    let [(mut stage, [owner, relay, store], txn, outer), (snapshot, ..)] = [(); 2].map(|()| {
        let mut stage = Stage::new(12);
        let (owner, store) = (stage.owner(0), stage.server(8, "store"));
        let relay = stage.styled_server(4, "relay", Style::Stateless);
        let txn = stage.work(owner, &[store], Vote::Recoverable);
        stage.send_call(owner, None, txn, relay);
        let outer = hears!(stage, relay, Invoke).call;
        (stage, [owner, relay, store], txn, outer)
    });
    stage.call_within(txn, Some(outer), &[relay, store]);
    stage.set_back(4, snapshot);
    stage.reply(relay, outer);
    assert_eq!(stage.returned(owner), Ok(()));
    stage.send_call(owner, None, txn, store);
    stage.reply_if_called(store);
    assert_eq!(stage.returned(owner), Err(Reason::Failure), "it is shown the stray work");
    assert_eq!(aborted_records(&mut stage, store), [true; 3]);
}

/// A volatile store could not take stray work back. The root or a relay forgets its call to such a store, which has
/// voted. The birth host's guardians have heard of all that, or of nothing.
#[test]
fn a_volatile_store_commits_no_stray_work() {
    for (host, is_logged) in [(0, false), (0, true), (4, false), (4, true)] {
        let [(mut stage, [owner, relay, store], txn, outer), (snapshot, ..)] = [(); 2].map(|()| {
            let mut stage = Stage::new(12);
            let (owner, store) = (stage.owner(0), stage.server(8, "store"));
            let relay = stage.styled_server(4, "relay", Style::Stateless);
            stage.transact(owner, &[store]);
            let txn = stage.work(owner, &[store], Vote::Volatile);
            let outer = (host == 4).then(|| {
                stage.send_call(owner, None, txn, relay);
                hears!(stage, relay, Invoke).call
            });
            (stage, [owner, relay, store], txn, outer)
        });
        stage.lose(move |from, _, it| !is_logged && from == 0 && is_about_group(0, it));
        stage.send_call(if host == 4 { relay } else { owner }, outer, txn, store);
        let has_stray_work = matches!(stage.next(store), Some(Notice::Invoke(_)));
        assert_eq!(has_stray_work, is_logged);
        stage.heal();
        stage.set_back(host, snapshot);
        if let Some(outer) = outer {
            stage.reply(relay, outer);
            stage.pass_ms(100);
        }
        stage.commit(owner, txn);
        stage.pass_ms(5000);
        let mut told = std::iter::from_fn(|| stage.next(store));
        let has_committed = told.any(|it| matches!(it, Notice::End(it) if it.committed));
        assert!(!has_committed || !has_stray_work, "host {host} has forgotten work that commits");
        let is_acknowledged =
            |it| matches!(it, Notice::Finished(it) if it.outcome() == Outcome::Committed);
        assert_eq!(std::iter::from_fn(|| stage.next(owner)).any(is_acknowledged), has_committed);
    }
}

/// Host 4 votes from the memory of hosts 5 and 6, and is set back to before that. One or both of them restart,
/// before or after the set-back. Whatever host 4 does next, it must not open its store without the commit.
#[test]
fn guardians_that_restart_beside_a_ward_that_is_set_back_lose_no_commit() {
    for restarted in [&[5][..], &[5, 6], &[5, 6, 7]] {
        for way in 0..8 {
            let [(mut stage, owner, store), (snapshot, ..)] = [(); 2].map(|()| {
                let mut stage = Stage::new(12);
                let (owner, store) = (stage.owner(0), stage.server(4, "store"));
                stage.transact(owner, &[store]);
                stage.pass_ms(1000);
                (stage, owner, store)
            });
            cut_off(&mut stage, &[7]);
            let txn = stage.work(owner, &[store], Vote::Recoverable);
            cut_off(&mut stage, &[4, 7]);
            stage.commit(owner, txn);
            assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
            let restart =
                |stage: &mut Stage| restarted.iter().for_each(|&host| stage.restart(host));
            if way & 1 == 0 {
                restart(&mut stage);
            }
            stage.set_back(4, snapshot);
            match way & 2 == 0 {
                true => stage.heal(),
                false => {
                    stage.lose(|from, to, _| [from, to].contains(&6) && [from, to].contains(&4))
                }
            }
            if way & 1 != 0 {
                restart(&mut stage);
            }
            stage.pass_ms(if way & 4 == 0 { 0 } else { 1000 });

            let (reader, story) = (stage.owner(8), format!("{restarted:?}, way {way}"));
            let stale = stage.begin(reader);
            stage.offer(store, stale, Vote::ReadOnly);
            stage.send_call(reader, None, stale, store);
            for _ in 0..40 {
                stage.reply_if_called(store);
                stage.pass_ms(100);
            }
            assert_eq!(stage.returned(reader), Err(Reason::Failure), "{story}: a commit is missed");
            stage.heal();
            stage.pass_ms(5000);
            assert_eq!(aborted_records(&mut stage, store), [false; 2], "{story}");
        }
    }
}

/// A server that may keep its data on another machine has voted on host 0 or 4. Its host waits for the vote
/// of a server on host 8. Of the twins that this gives, the second is the snapshot.
fn after_one_vote(host: HostId) -> (Stage, Stage, [Process; 3], TxnId) {
    let [(stage, processes, txn), (snapshot, ..)] = [(); 2].map(|()| {
        let mut stage = Stage::new(12);
        let (owner, outside, slow) =
            (stage.owner(0), stage.server(host, "database"), stage.server(8, "slow"));
        let txn = stage.begin(owner);
        stage.call(txn, &[owner, outside, slow]);
        stage.commit(owner, txn);
        stage.vote(outside, Vote::Recoverable);
        hears!(stage, slow, Prepare);
        (stage, [owner, outside, slow], txn)
    });
    (stage, snapshot, processes, txn)
}

#[test]
fn a_host_that_was_set_back_has_no_server_undo_its_part_of_a_commit() {
    for host in [0, 4] {
        let (mut stage, snapshot, [owner, outside, slow], txn) = after_one_vote(host);
        stage.lose(|_, _, it| matches!(it, Message::Commit(_)));
        stage.cast(slow, txn, Vote::Recoverable);
        assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
        while stage.next(outside).is_some() {}
        stage.set_back(host, snapshot);
        stage.input(host, Input::LinkLost(8));
        stage.pass_ms(5000);
        assert_eq!(stage.next(outside), None, "on host {host}");
    }
}

#[test]
fn a_host_that_was_set_back_does_not_commit_what_a_server_has_undone() {
    for host in [0, 4] {
        let (mut stage, snapshot, [owner, outside, slow], txn) = after_one_vote(host);
        stage.lose(move |from, _, _| from == host);
        stage.input(host, Input::LinkLost(8));
        let has_undone = stage.next(outside).is_some();
        stage.heal();
        stage.set_back(host, snapshot);
        stage.cast(slow, txn, Vote::Recoverable);
        assert!(!has_undone || stage.finished(owner) != Ok(Outcome::Committed), "on host {host}");
    }
}

#[test]
fn a_server_that_has_voted_hears_of_an_abort_as_soon_as_that_is_pledged() {
    for host in [0, 4] {
        let (mut stage, _, [_, outside, slow], txn) = after_one_vote(host);
        stage.cast(slow, txn, Vote::Abort);
        assert!(!stage.ended(outside) && stage.is_idle());
    }
}

#[test]
fn or_from_the_birth_group_if_its_own_host_has_no_majority() {
    let (mut stage, _, [_, outside, slow], txn) = after_one_vote(4);
    cut_off(&mut stage, &[5, 6]);
    stage.cast(slow, txn, Vote::Abort);
    stage.pass_ms(1000);
    assert!(!stage.ended(outside));
}

#[test]
fn or_from_the_guardians_of_a_birth_host_that_has_died() {
    let (mut stage, _, [_, outside, _], _) = after_one_vote(4);
    cut_off(&mut stage, &[5, 6]);
    stage.crash(0);
    stage.input(4, Input::LinkLost(0));
    stage.pass_ms(2000);
    assert!(!stage.ended(outside));
}

#[test]
fn a_hung_disk_keeps_an_abort_from_neither_voter_nor_owner() {
    for host in [0, 4] {
        let (mut stage, _, [owner, outside, slow], txn) = after_one_vote(host);
        stage.hang_disk(host, |stage| {
            stage.cast(slow, txn, Vote::Abort);
            stage.pass_ms(2000);
            assert!(!stage.ended(outside) && stage.finished(owner).is_err(), "on host {host}");
        });
    }
}

#[test]
fn a_voter_that_no_group_could_tell_of_an_abort_hears_when_the_cut_heals() {
    for host in [0, 4] {
        let (mut stage, _, [_, outside, _], _) = after_one_vote(host);
        stage.lose(move |from, to, _| (from == host) != (to == host));
        stage.input(host, Input::LinkLost(8));
        stage.pass_ms(20_000);
        stage.heal();
        stage.pass_ms(2000);
        assert!(!stage.ended(outside), "on host {host}");
    }
}

#[test]
fn a_host_that_was_set_back_does_not_take_a_forgotten_commit_for_an_abort() {
    let [(mut stage, [owner, outside, slow], txn), (snapshot, ..)] = [(); 2].map(|()| {
        let mut stage = Stage::with(12, |config| config.outcome_retention = Duration::from_secs(1));
        let (owner, outside, slow) =
            (stage.owner(0), stage.server(4, "database"), stage.server(8, "slow"));
        let txn = stage.begin(owner);
        [outside, slow].into_iter().for_each(|it| stage.call(txn, &[owner, it]));
        stage.commit(owner, txn);
        stage.vote(outside, Vote::Recoverable);
        (stage, [owner, outside, slow], txn)
    });
    stage.cast(slow, txn, Vote::Recoverable);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    // The server cannot reach its database, and so has yet to commit there.
    assert!(stage.ended(outside));
    stage.pass_ms(10_000);
    cut_off(&mut stage, &[5, 6, 7]);
    stage.set_back(4, snapshot);
    stage.pass_ms(5000);
    assert_not_told_to_undo(&mut stage, outside);
}

#[test]
fn a_host_that_was_set_back_has_no_server_undo_an_offer_that_was_on_its_way() {
    let [(mut stage, owner, outside, txn, call), (snapshot, ..)] = [(); 2].map(|()| {
        let mut stage = Stage::new(8);
        let (owner, outside) = (stage.owner(0), stage.server(4, "database"));
        let txn = stage.begin(owner);
        stage.send_call(owner, None, txn, outside);
        let call = hears!(stage, outside, Invoke).call;
        // The server has prepared, and its host has yet to read the reply that says so.
        stage.offer(outside, txn, Vote::Recoverable);
        (stage, owner, outside, txn, call)
    });
    stage.reply(outside, call);
    assert_eq!(stage.returned(owner), Ok(()));
    stage.lose(|_, _, it| matches!(it, Message::Commit(_)));
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    assert_eq!(stage.next(outside), None);
    stage.set_back(4, snapshot);
    stage.input(4, Input::LinkLost(0));
    assert_not_told_to_undo(&mut stage, outside);
}

/// The server prepares only when it is asked. It has been, and a late call has since given it more to do.
#[test]
fn nor_a_vote_that_a_late_call_has_voided() {
    let [(mut stage, [owner, outside, slow], txn), (snapshot, ..)] = [(); 2].map(|()| {
        let mut stage = Stage::new(12);
        let (owner, outside, slow) =
            (stage.owner(0), stage.server(4, "s"), stage.server(8, "slow"));
        let txn = stage.begin(owner);
        stage.call(txn, &[owner, outside, slow]);
        stage.commit(owner, txn);
        stage.vote(outside, Vote::Recoverable);
        hears!(stage, slow, Prepare);
        stage.call(txn, &[slow, outside]);
        (stage, [owner, outside, slow], txn)
    });
    stage.lose(|_, _, it| matches!(it, Message::Commit(_)));
    stage.cast(slow, txn, Vote::Recoverable);
    stage.vote(outside, Vote::Recoverable);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    stage.set_back(4, snapshot);
    stage.input(4, Input::LinkLost(0));
    assert_not_told_to_undo(&mut stage, outside);
}

/// The host gives up a transaction of a host that it cannot reach, which has not aborted it yet.
fn abort_alone(stage: &mut Stage, host: HostId, birth: HostId) {
    stage.input(host, Input::LinkLost(birth));
}

fn is_objection(message: &Message) -> bool {
    matches!(message, Message::Objection(_))
}

#[test]
fn only_a_server_that_prepares_when_asked_hears_of_an_abort_before_that_is_pledged() {
    let mut stage = Stage::new(8);
    let (owner, servers) = (stage.owner(0), ["s", DATABASE].map(|name| stage.server(4, name)));
    let txn = stage.begin(owner);
    servers.into_iter().for_each(|server| stage.call(txn, &[owner, server]));
    stage.lose(|from, to, it| [from, to].iter().any(|it| [5, 6].contains(it)) || is_objection(it));
    abort_alone(&mut stage, 4, 0);
    assert!(!stage.ended(servers[0]));
    assert_eq!(stage.next(servers[1]), None);
    stage.pass_ms(1000);
    assert!(!stage.ended(servers[1]), "the birth group has pledged it");
}

#[test]
fn no_server_on_the_birth_host_hears_of_an_abort_before_that_is_forced() {
    let mut stage = Stage::new(8);
    let (owner, server) = (stage.owner(0), stage.server(0, DATABASE));
    let txn = stage.begin(owner);
    stage.call(txn, &[owner, server]);
    stage.lose(|_, to, it| to == 0 && is_about_group(0, it));
    stage.ask(owner, Cancel { txn });
    assert_eq!(stage.next(server), None);
    stage.deliver_lost();
    assert!(!stage.ended(server));
}

#[test]
fn no_call_overtakes_an_abort_that_waits_for_its_pledge() {
    let mut stage = Stage::new(8);
    let (owner, server) = (stage.owner(0), stage.server(0, DATABASE));
    let far = stage.owner(4);
    let (first, next) = (stage.begin(far), stage.begin(owner));
    stage.call(first, &[far, server]);
    stage.lose(|_, _, it| {
        is_objection(it)
            || matches!(it, Message::Replica(it) if matches!(it.body, Some(Body::Appended(_))))
    });
    abort_alone(&mut stage, 0, 4);
    stage.send_call(owner, None, next, server);
    stage.deliver_lost();
    assert!(!stage.ended(server));
    assert_eq!(hears!(stage, server, Invoke).txn, next);
}

#[test]
fn an_abort_that_waits_for_its_pledge_holds_up_the_end_of_no_other_transaction() {
    let mut stage = Stage::new(12);
    let (server, [far, other]) = (stage.server(0, DATABASE), [4, 8].map(|it| stage.owner(it)));
    let (first, second) = (stage.begin(far), stage.begin(other));
    stage.call(first, &[far, server]);
    stage.call(second, &[other, server]);
    stage.crash(3);
    stage.lose(|_, _, it| is_objection(it));
    stage.hang_disk(0, |stage| {
        abort_alone(stage, 0, 4);
        stage.ask(other, Cancel { txn: second });
        stage.pass_ms(100);
        assert_eq!(hears!(stage, server, End).txn, second);
        assert_eq!(stage.next(server), None);
    });
    assert_eq!(hears!(stage, server, End).txn, first);
}

/// The host has lost a guardian and its disk hangs, so it can poll and cannot force.
#[test]
fn a_call_that_waits_for_such_an_abort_holds_up_none_to_other_servers() {
    let mut stage = Stage::new(8);
    let (owner, [server, other]) = (stage.owner(0), [DATABASE, "s"].map(|it| stage.server(0, it)));
    let far = stage.owner(4);
    let [first, next, bystander] = [far, owner, owner].map(|it| stage.begin(it));
    stage.call(first, &[far, server]);
    stage.crash(3);
    stage.lose(|_, _, it| is_objection(it));
    stage.hang_disk(0, |stage| {
        abort_alone(stage, 0, 4);
        stage.send_call(owner, None, next, server);
        stage.send_call(owner, None, bystander, other);
        stage.pass_ms(100);
        assert_eq!(stage.next(server), None);
        assert_eq!(hears!(stage, other, Invoke).txn, bystander);
    });
    assert!(!stage.ended(server));
    assert_eq!(hears!(stage, server, Invoke).txn, next);
}

/// The two may be in a cycle there, whose victim is the holder. No group can pledge that abort.
#[test]
fn nobody_waits_on_a_host_without_a_majority_for_the_locks_of_an_abort() {
    let mut stage = Stage::new(8);
    let (local, far, server) = (stage.owner(0), stage.owner(4), stage.server(0, DATABASE));
    let (holder, waiter) = (stage.begin(local), stage.begin(far));
    stage.call(holder, &[local, server]);
    stage.send_call(far, None, waiter, server);
    let _ = hears!(stage, server, Invoke);
    cut_off(&mut stage, &[1, 2]);
    stage.ask(local, Cancel { txn: holder });
    stage.pass_ms(2500);
    assert_eq!(stage.returned(far), Err(Reason::Failure));
    assert_eq!(hears!(stage, server, End).txn, waiter);
}

fn assert_not_told_to_undo(stage: &mut Stage, server: Process) {
    let mut notices = std::iter::from_fn(|| stage.next(server));
    let is_told = notices.any(|it| matches!(it, Notice::End(end) if !end.committed));
    assert!(!is_told, "it is told to undo its part of a commit");
}

// Bound: journal/bugs/false-word-loses-commits.md
#[test]
fn a_ward_of_three_replicas_that_is_set_back_against_the_word_forces_with_a_laggard() {
    let [(mut stage, server), (snapshot, _)] = [(); 2].map(|()| {
        let mut stage = Stage::with(6, |config| config.placement = Placement::ring(6, 3));
        let server = stage.server(0, "s");
        stage.pass_ms(1000);
        (stage, server)
    });
    cut_off(&mut stage, &[2]);
    write_for_good(&mut stage, server, 1);
    cut_off(&mut stage, &[1]);
    stage.set_back(0, snapshot);
    write(&mut stage, server, 0..1, FALSE);
    stage.pass_ms(1000);
    let is_forced = matches!(stage.next(server), Some(Notice::Forced(_)));
    assert!(is_forced, "two of three replicas wait for a dead host");
}

/// A group of so many, and a snapshot.
fn twins_of(replicas: u32) -> (Stage, Stage, Process) {
    let [(stage, server), (snapshot, _)] = [(); 2].map(|()| {
        let mut stage = Stage::with(10, |config| config.placement = Placement::ring(10, replicas));
        let server = stage.server(0, "s");
        stage.pass_ms(1000);
        (stage, server)
    });
    (stage, snapshot, server)
}

/// Each history reaches some of the guardians, in every way.
#[test]
fn a_ward_of_five_replicas_that_is_set_back_replaces_no_commit() {
    for (first, second) in (0..16).flat_map(|first| (0..16).map(move |second| (first, second))) {
        let (mut stage, snapshot, server) = twins_of(5);
        let is_forced = |stage: &mut Stage, reached: u32, byte| {
            let is_cut = move |it: HostId| (1..5).contains(&it) && reached >> (it - 1) & 1 == 0;
            stage.lose(move |from, to, _| is_cut(from) || is_cut(to));
            write(stage, server, 0..1, byte);
            stage.pass_ms(100);
            matches!(stage.next(server), Some(Notice::Forced(_)))
        };
        if is_forced(&mut stage, first, TRUE) {
            stage.set_back(0, snapshot);
            assert!(!is_forced(&mut stage, second, FALSE), "{first:b}, {second:b}");
            stage.heal();
            stage.pass_ms(3000);
            stage.kill(server);
            let server = stage.server(0, "s");
            assert_eq!(stage.records(server), [vec![TRUE; 100]], "{first:b}, {second:b}");
        } else {
            assert!(first.count_ones() < 3, "one dead host is borne");
        }
    }
}

/// Neither branch has a commit, and neither has the four replicas that an election takes.
#[test]
fn a_ward_of_five_replicas_opens_again_when_each_history_has_reached_two_guardians() {
    for (first_writes, second_writes) in [(1, 1), (1, 3), (3, 1)] {
        let (mut stage, snapshot, server) = twins_of(5);
        cut_off(&mut stage, &[3, 4]);
        write(&mut stage, server, 0..first_writes, TRUE);
        stage.pass_ms(100);
        cut_off(&mut stage, &[1, 2]);
        stage.set_back(0, snapshot);
        write(&mut stage, server, 0..second_writes, FALSE);
        stage.pass_ms(100);
        stage.heal();
        stage.pass_ms(5000);
        let status = stage.status(0);
        assert!(status.open, "{first_writes}, {second_writes}: {}", status.standing);
    }
}

/// Only host 1 has the first history when the ward passes the gate. Host 2 copies it just afterwards.
#[test]
fn a_ward_that_has_passed_the_gate_changes_to_the_branch_of_two_guardians() {
    for (first_writes, second_writes) in [(1, 4), (4, 1)] {
        let (mut stage, snapshot, server) = twins(|_, _| {});
        stage.trust_vouchers();
        let write_slowly = |stage: &mut Stage, count, byte| {
            for lsn in 0..count {
                write(stage, server, lsn..lsn + 1, byte);
                stage.pass_ms(30);
            }
        };
        cut_off(&mut stage, &[2, 3]);
        write_slowly(&mut stage, first_writes, TRUE);
        cut_off(&mut stage, &[0]);
        stage.set_back(0, snapshot);
        write_slowly(&mut stage, second_writes, FALSE);
        stage.lose(|from, to, message| from == 1 || to == 1 || is_canvass(message));
        stage.restart(0);
        stage.pass_ms(100);
        stage.lose(|from, to, message| from == 0 || to == 0 || is_canvass(message));
        stage.restart(2);
        stage.pass_ms(100);
        stage.heal();
        stage.pass_ms(5000);
        let status = stage.status(0);
        assert!(status.open, "{first_writes}, {second_writes}: {}", status.standing);
    }
}

/// Hosts 1 and 2 have the first history, of which host 1 lacks the end. Host 3 has as much of the second.
#[test]
fn a_ward_at_the_gate_takes_the_longest_copy_of_the_branch_that_two_guardians_have() {
    let (mut stage, snapshot, server) = twins(|_, _| {});
    for (lsn, missing) in [(0, &[3][..]), (1, &[1, 3])] {
        cut_off(&mut stage, missing);
        write(&mut stage, server, lsn..lsn + 1, TRUE);
        stage.pass_ms(100);
    }
    cut_off(&mut stage, &[1, 2]);
    stage.set_back(0, snapshot);
    for lsn in 0..2 {
        write(&mut stage, server, lsn..lsn + 1, FALSE);
        stage.pass_ms(100);
    }
    stage.heal();
    stage.pass_ms(5000);
    assert!(stage.status(0).open, "{}", stage.status(0).standing);
}

fn is_canvass(message: &Message) -> bool {
    matches!(message, Message::Replica(it) if matches!(it.body, Some(Body::Canvass(_))))
}

/// Host 5 holds a lock that is in demand, and so hears from the replicas.
#[test]
fn a_learner_takes_three_replicas_of_five_for_no_commit() {
    let mut stage = Stage::with(10, |config| config.placement = Placement::ring(10, 5));
    let (owner, server, local) = (stage.owner(0), stage.server(5, "s"), stage.server(0, "s"));
    stage.contended.push(server);
    let txn = stage.work(owner, &[server], Vote::Recoverable);
    stage.call(txn, &[owner, local]);
    stage.commit(owner, txn);
    cut_off(&mut stage, &[3, 4]);
    stage.vote(local, Vote::Recoverable);
    stage.pass_ms(100);
    assert_eq!((stage.next(server), stage.next(owner)), (None, None));
    stage.heal();
    stage.pass_ms(1000);
    assert!(stage.ended(server));
}

/// The ward and a guardian are dead, or two guardians.
fn decides_beside_two_dead_hosts_of_five() {
    for dead in [[0, 1], [1, 2]] {
        let mut stage = Stage::with(10, |config| {
            config.placement = Placement::ring(10, 5);
        });
        let (owner, server) = (stage.owner(0), stage.server(5, "s"));
        let txn = stage.begin(owner);
        stage.call(txn, &[owner, server]);
        stage.commit(owner, txn);
        dead.into_iter().for_each(|host| stage.crash(host));
        stage.vote(server, Vote::Recoverable);
        stage.pass_ms(5000);
        assert!(stage.next(server).is_some(), "three of five run, and nothing is decided");
    }
}

// Known issue: journal/bugs/three-of-five-replicas-wait.md
#[test]
#[should_panic(expected = "three of five run, and nothing is decided")]
fn three_replicas_of_five_decide() {
    decides_beside_two_dead_hosts_of_five();
}

/// Each guardian has one of two branches, and may or may not have heard that it is committed.
#[test]
fn a_commit_that_three_replicas_have_replaced_is_kept_aside_and_reported() {
    assert_both_branches_are_kept(&[(1, 1), (5, 1)]);
}

#[test]
fn so_is_one_that_gives_way_to_a_snapshot() {
    assert_both_branches_are_kept(&[(60, 70)]);
}

#[test]
fn however_much_the_two_differ_in_length() {
    assert_both_branches_are_kept(&[(1, 2000), (2, 200), (30, 200), (200, 300), (200, 70)]);
}

/// Host 2 does not learn that its branch has lost, and is the only one whose records get through.
#[test]
fn a_ward_of_three_takes_no_record_from_the_branch_that_has_lost() {
    let (mut stage, snapshot, server) = twins_of(3);
    cut_off(&mut stage, &[2]);
    write_for_good(&mut stage, server, 200);
    cut_off(&mut stage, &[1]);
    stage.set_back(0, snapshot);
    write(&mut stage, server, 0..70, FALSE);
    stage.pass_ms(2000);
    stage.lose(|from, to, message| {
        let Message::Replica(message) = message else { return false };
        let tells = matches!(message.body, Some(Body::Append(_) | Body::Pulled(_)));
        let brings = matches!(message.body, Some(Body::Fetched(_)));
        message.group == 0 && (to == 2 && tells || from == 1 && brings)
    });
    stage.swap_disk(0, Default::default());
    stage.pass_ms(5000);
    stage.heal();
    stage.pass_ms(10_000);
    let server = stage.server(0, "s");
    assert!(stage.records(server) == vec![vec![TRUE; 100]; 200], "it shows a mix");
}

/// Host 1 is away for long before the snapshot. It returns in the history that is lost, and commits one entry.
fn is_kept_by_a_guardian_that_had_been_away(is_cut_at_once: bool) -> bool {
    let [(mut stage, server), (snapshot, _)] = [(); 2].map(|()| {
        let mut stage = Stage::with(10, |config| config.placement = Placement::ring(10, 3));
        let server = stage.server(0, "s");
        stage.pass_ms(1000);
        cut_off(&mut stage, &[1]);
        write_for_good(&mut stage, server, 200);
        (stage, server)
    });
    cut_off(&mut stage, &[1, 2]);
    write(&mut stage, server, 200..201, TRUE);
    stage.pass_ms(10);
    let last = stage.host(0).replicas().state(0).unwrap().last;
    stage.lose(move |from, to, message| {
        let Message::Replica(message) = message else { return false };
        let is_later = matches!(&message.body, Some(Body::Append(it))
            if it.after.index + it.entries.len() as u64 > last.index);
        from == 2 || to == 2 || is_cut_at_once && message.group == 0 && is_later
    });
    stage.pass_ms(600);
    hears!(stage, server, Forced);
    cut_off(&mut stage, &[1]);
    stage.set_back(0, snapshot);
    write(&mut stage, server, 200..400, FALSE);
    stage.pass_ms(100);
    stage.restart(0);
    stage.pass_ms(100);
    stage.heal();
    stage.pass_ms(10_000);
    stage.kill(server);
    let server = stage.server(0, "s");
    assert_eq!(stage.records(server)[200][0], FALSE);
    let copies = stage.host(1).replicas().copies_aside();
    copies.iter().any(|it| it.excess.is_some())
}

#[test]
fn a_guardian_of_three_that_had_long_been_away_keeps_its_branch_too() {
    assert!(is_kept_by_a_guardian_that_had_been_away(false), "a branch is dropped in silence");
}

// Bound: journal/bugs/false-word-loses-commits.md
#[test]
fn a_rollback_against_the_word_goes_unreported_if_a_guardian_of_three_had_only_just_returned() {
    assert!(!is_kept_by_a_guardian_that_had_been_away(true));
}

#[test]
fn a_guardian_of_three_that_only_lags_sets_nothing_aside() {
    for (before, away, is_restarted) in [(1, 200, false), (100, 70, true), (3, 2000, true)] {
        let (mut stage, _, server) = twins_of(3);
        write_for_good(&mut stage, server, before);
        cut_off(&mut stage, &[1]);
        write(&mut stage, server, before..before + away, TRUE);
        stage.pass_ms(1000);
        if is_restarted {
            stage.restart_daemon(0);
            stage.pass_ms(1000);
        }
        stage.heal();
        stage.pass_ms(5000);
        assert!(stage.host(1).replicas().is_caught_up());
        assert_eq!(stage.counter(1, "replicas_overruled"), 0);
    }
}

fn assert_both_branches_are_kept(lengths: &[(u64, u64)]) {
    let ends =
        |stage: &mut Stage| [1, 2].map(|it| stage.host(it).replicas().state(0).unwrap().last);
    for &(commits, false_writes) in lengths {
        for (pause_ms, is_killed) in [(0, false), (0, true), (2000, false)] {
            let (mut stage, snapshot, server) = twins_of(3);
            cut_off(&mut stage, &[2]);
            write_for_good(&mut stage, server, commits);
            stage.pass_ms(pause_ms);
            cut_off(&mut stage, &[1]);
            stage.set_back(0, snapshot);
            write(&mut stage, server, 0..false_writes, FALSE);
            stage.pass_ms(100);
            let branches = ends(&mut stage);
            if is_killed {
                stage.restart(0);
            }
            stage.heal();
            stage.pass_ms(10_000);
            let story = format!("{commits}, {false_writes}, {pause_ms}, {is_killed}");
            // A ward that has restarted has no guardian to break the tie, and waits beside both branches.
            if is_killed && !stage.status(0).open {
                assert_eq!(ends(&mut stage), branches, "{story}");
                continue;
            }
            stage.kill(server);
            let server = stage.server(0, "s");
            let records = stage.records(server);
            let (loser, won) = if records[0][0] == TRUE { (2, commits) } else { (1, false_writes) };
            assert_eq!(records, vec![records[0].clone(); won as usize], "a mix: {story}");
            let copies = stage.host(loser).replicas().copies_aside();
            let is_kept = copies.iter().any(|it| it.group == 0 && it.excess.is_some());
            assert!(is_kept, "a branch is dropped in silence: {story}");
        }
    }
}

#[test]
fn calls_whose_records_wait_for_their_proofs_abort_nothing() {
    let mut stage = Stage::new(8);
    let (owner, local, far) = (stage.owner(0), stage.server(0, "s"), stage.server(4, "s"));
    let (vouched, plain) = (stage.begin(owner), stage.begin(owner));
    stage.call(vouched, &[owner, local]);
    stage.lose(|_, _, it| matches!(it, Message::Replica(_)));
    [vouched, plain].into_iter().for_each(|txn| stage.send_call(owner, None, txn, far));
    stage.deliver_lost();
    stage.pass_ms(100);
    assert_eq!(stage.next(owner), None);
    assert_eq!([(); 2].map(|()| hears!(stage, far, Invoke).txn), [vouched, plain]);
}

#[test]
fn stores_below_a_plain_server_commit_and_abort_together() {
    let mut stage = Stage::new(12);
    let (owner, stores) = (stage.owner(0), [4, 8].map(|host| stage.server(host, "store")));
    for commits in [true, false, true] {
        let (txn, voter) = (stage.begin(owner), stage.server(0, "voter"));
        stores.iter().for_each(|&store| stage.offer(store, txn, Vote::Recoverable));
        stage.call(txn, &[owner, voter, stores[0], stores[1]]);
        stage.commit(owner, txn);
        stage.vote(voter, if commits { Vote::Recoverable } else { Vote::Abort });
        assert_eq!(stage.finished(owner).is_ok(), commits);
        assert_eq!(stores.map(|store| stage.ended(store)), [commits; 2]);
        stage.kill(voter);
    }
    assert!(stage.is_idle());
}

#[test]
fn commits_with_implicit_votes_survive_crashes_of_their_hosts_in_any_order() {
    for order in [&[4][..], &[0, 4], &[4, 0], &[4, 5, 6, 7, 0, 1, 2, 3]] {
        let mut stage = Stage::new(8);
        let (owner, store) = (stage.owner(0), stage.server(4, "store"));
        (0..3).for_each(|_| _ = stage.transact(owner, &[store]));
        let undecided = stage.work(owner, &[store], Vote::Recoverable);
        order.iter().for_each(|&host| stage.crash(host));
        for &host in order {
            stage.restart(host);
        }
        stage.pass_ms(15_000);
        let (store, in_doubt) = stage.attach(4, "store", Style::TwoPhase);
        assert_eq!((in_doubt, stage.outcome(4, undecided)), (vec![], Outcome::Aborted));
        assert_eq!(stage.scan(store).iter().filter(|&&aborted| !aborted).count(), 3, "{order:?}");
    }
}
