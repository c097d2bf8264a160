//! A backup's orders reach the hosts at different times, while those commit and fail.

use amalgam_core::{
    Time,
    backup::{Answer, Ledgers},
    ledger::Ledger,
    log::MemoryStorage,
    replica,
};
use amalgam_wire::{
    HostId, Outcome, Style, Vote,
    backup::{Arm, BackupOrder, Confirm, Import, ReadLedger, ReadRecords, Release, Step, Take},
    local,
    peer::Message,
    record::{Data, Restoring},
};

use crate::{
    stage::{Process, Stage, hears},
    without_proofs::set_word,
};

const ALL: [HostId; 4] = [0, 1, 2, 3];
const STORE: &str = "store";

pub fn order(stage: &mut Stage, host: HostId, step: impl Into<Step>) -> Answer {
    let now: Time = stage.now;
    stage.host(host).handle_backup(now, 1, BackupOrder { cut: 7, step: Some(step.into()) });
    for _ in 0..1000 {
        stage.pass_ms(1);
        if let Some((_, answer)) = stage.host(host).poll_backup_answer() {
            return answer;
        }
    }
    panic!("host {host} does not answer");
}

fn order_all(stage: &mut Stage, hosts: &[HostId], step: impl Into<Step> + Clone) {
    hosts.iter().for_each(|&host| _ = order(stage, host, step.clone()).unwrap());
}

pub fn arm(hosts: &[HostId]) -> Arm {
    let orphans = ALL.into_iter().filter(|it| !hosts.contains(it)).collect();
    Arm { archive: 1, hosts: hosts.into(), orphans }
}

/// An owner on host 0 has committed once at stores on hosts 1 and 2.
pub fn cluster() -> (Stage, Process, [Process; 2]) {
    let mut stage = Stage::new(4);
    let (owner, stores) = (stage.owner(0), [1, 2].map(|host| stage.server(host, STORE)));
    stage.warm_up(owner, &stores);
    stage.transact(owner, &stores);
    (stage, owner, stores)
}

/// Takes the cut on the hosts that have not, and reads the ledgers.
fn finish(stage: &mut Stage) -> Ledgers {
    order_all(stage, &ALL, Take {});
    order_all(stage, &ALL, Confirm {});
    Ledgers(ALL.map(|host| (host, ledger(stage, host, host))).into())
}

fn ledger(stage: &mut Stage, host: HostId, group: HostId) -> Ledger {
    let reply = order(stage, host, ReadLedger { group, offset: 0 }).unwrap();
    Ledger::decode(reply.ledger.unwrap()).unwrap()
}

fn records(stage: &mut Stage, cut: &Ledgers, group: HostId) -> Vec<Data> {
    let mut all = Vec::new();
    while cut.0[&group].stream(STORE).is_some_and(|it| (all.len() as u64) < it.next) {
        let read = ReadRecords {
            group,
            server: STORE.into(),
            from: all.len() as u64,
            ..ReadRecords::default()
        };
        all.extend(order(stage, group, read).unwrap().records);
    }
    all
}

/// How many commits the two stores have in a cluster that is restored from the cut. The restore of one
/// service must agree.
fn restored_commits(stage: &mut Stage, cut: &Ledgers) -> [usize; 2] {
    let (records, mut new) = (ALL.map(|group| records(stage, cut, group)), Stage::new(4));
    ALL.into_iter().for_each(|host| new.crash(host));
    for host in ALL {
        let (mut disk, of) = (MemoryStorage::new(), |it| records[it as usize].clone().into_iter());
        replica::restore(new.config(host), &mut disk, cut, of).unwrap();
        new.put_disk(host, disk);
        new.restart(host);
    }
    new.pass_ms(5000);
    [1, 2].map(|host| {
        let (store, in_doubt) = new.attach(host, STORE, Style::TwoPhase);
        assert_eq!(in_doubt, []);
        let commits = new.scan(store).into_iter().filter(|is_aborted| !is_aborted).count();
        let alone = cut.settle(host, STORE).unwrap();
        let logged = records[host as usize].iter().filter(|it| !alone.is_aborted(it)).count();
        assert_eq!(logged + alone.collected.len(), commits);
        commits
    })
}

#[test]
fn a_commit_is_left_out_everywhere_once_any_of_its_hosts_has_taken_the_cut() {
    for first in [0, 1] {
        let (mut stage, owner, stores) = cluster();
        order_all(&mut stage, &ALL, arm(&ALL));
        order_all(&mut stage, &[first], Take {});
        stage.transact(owner, &stores);
        stage.pass_ms(10_000);
        let cut = finish(&mut stage);
        assert_eq!(restored_commits(&mut stage, &cut), [1, 1]);
        assert_eq!(cut.inconsistency(), None);
    }
}

#[test]
fn a_commit_that_one_store_has_not_heard_of_is_restored_at_both() {
    let (mut stage, owner, stores) = cluster();
    stage.lose(|_, to, it| to == 2 && matches!(it, Message::Commit(_) | Message::Verdicts(_)));
    let txn = stage.work(owner, &stores, Vote::Recoverable);
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    order_all(&mut stage, &ALL, arm(&ALL));
    let cut = finish(&mut stage);
    assert!(cut.0[&2].open().contains_key(&txn));
    assert_eq!(restored_commits(&mut stage, &cut), [2, 2]);
}

#[test]
fn a_commit_that_only_a_watcher_has_learnt_is_restored_at_both_stores_or_at_neither() {
    for (cuts_first, commits) in [(None, 2), (Some(0), 1)] {
        let (mut stage, owner, stores) = cluster();
        stage.contended.push(stores[0]);
        let txn = stage.work(owner, &stores, Vote::Recoverable);
        order_all(&mut stage, &ALL, arm(&ALL));
        order_all(&mut stage, cuts_first.as_slice(), Take {});
        stage.lose(|_, to, _| to == 0);
        stage.commit(owner, txn);
        assert!(stage.ended(stores[0]));
        order_all(&mut stage, &[1], Take {});
        assert_eq!(stage.next(stores[1]), None);

        stage.deliver_lost();
        let cut = finish(&mut stage);
        assert_eq!(restored_commits(&mut stage, &cut), [commits; 2]);
        assert_eq!(cut.inconsistency(), None);
    }
}

#[test]
fn a_transaction_that_commits_only_after_the_cut_is_aborted_by_a_restore() {
    let (mut stage, owner, stores) = cluster();
    let txn = stage.work(owner, &stores, Vote::Recoverable);
    order_all(&mut stage, &ALL, arm(&ALL));
    let cut = finish(&mut stage);
    stage.commit(owner, txn);
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    assert!(cut.0[&1].open().contains_key(&txn));
    assert_eq!(restored_commits(&mut stage, &cut), [1, 1]);
}

#[test]
fn a_cut_has_the_commits_of_a_dead_host_whose_guardians_never_saw_its_votes() {
    let (mut stage, owner, stores) = cluster();
    set_word(&mut stage, ALL, true);
    stage.transact(owner, &stores);
    stage.crash(2);
    let living = [0, 1, 3];
    let leader = (0..100).find_map(|_| {
        stage.pass_ms(50);
        let leads = |&it: &HostId| order(&mut stage, it, arm(&living)).unwrap().groups.contains(&2);
        Vec::from_iter(living.into_iter().filter(leads)).pop()
    });
    order_all(&mut stage, &living, Take {});
    order_all(&mut stage, &living, Confirm {});
    let holder = |group| if group == 2 { leader.unwrap() } else { group };
    let cut = Ledgers(ALL.map(|group| (group, ledger(&mut stage, holder(group), group))).into());
    assert_eq!(cut.0[&2].stream(STORE).unwrap().next, 1);
    assert_eq!(cut.settle(2, STORE).unwrap().collected.len(), 1);
    assert_eq!(cut.inconsistency(), None);
}

#[test]
fn ledgers_of_two_cuts_are_found_inconsistent() {
    let (mut stage, owner, stores) = cluster();
    order_all(&mut stage, &ALL, arm(&ALL));
    let mut mixed = finish(&mut stage);
    stage.transact(owner, &stores);
    order_all(&mut stage, &ALL, arm(&ALL));
    mixed.0.extend(finish(&mut stage).0.remove_entry(&2));
    assert_eq!(mixed.inconsistency().map(|it| it.witness), Some(2));
}

#[test]
fn a_host_that_restarts_within_a_cut_spoils_it() {
    let (mut stage, ..) = cluster();
    order_all(&mut stage, &ALL, arm(&ALL));
    order_all(&mut stage, &ALL, Take {});
    stage.crash(1);
    stage.restart(1);
    assert!(order(&mut stage, 1, Confirm {}).unwrap_err().contains("restarted"));
}

/// Kills host 0, and arms the others until a guardian supplies its log. Returns that guardian.
fn arm_without_host_0(stage: &mut Stage) -> HostId {
    stage.crash(0);
    for _ in 0..50 {
        let supplies =
            |&host: &HostId| order(stage, host, arm(&ALL[1..])).unwrap().groups.contains(&0);
        if let [guardian] = Vec::from_iter((1..4).filter(supplies))[..] {
            return guardian;
        }
        stage.pass_ms(200);
    }
    panic!("no guardian takes over");
}

#[test]
fn a_guardian_supplies_the_decisions_of_a_dead_host() {
    let (mut stage, owner, stores) = cluster();
    let txn = stage.transact(owner, &stores);
    let guardian = arm_without_host_0(&mut stage);
    order_all(&mut stage, &ALL[1..], Take {});
    order_all(&mut stage, &ALL[1..], Confirm {});
    assert_eq!(ledger(&mut stage, guardian, 0).outcome(txn), Outcome::Committed);
}

#[test]
fn a_dead_host_that_returns_before_the_cut_is_taken_spoils_it() {
    let (mut stage, ..) = cluster();
    arm_without_host_0(&mut stage);
    stage.restart(0);
    stage.pass_ms(1000);
    assert!(order(&mut stage, 1, Take {}).unwrap_err().contains("host 0 runs"));
}

#[test]
fn a_guardian_that_has_lost_the_lead_within_a_cut_does_not_confirm_it() {
    let (mut stage, ..) = cluster();
    let guardian = arm_without_host_0(&mut stage);
    order_all(&mut stage, &[guardian], Take {});
    stage.restart(0);
    stage.pass_ms(3000);
    assert!(stage.status(0).open);
    let owner = stage.owner(0);
    let txn = stage.begin(owner);
    stage.crash(0);
    stage.pass_ms(3000);
    assert_eq!(stage.outcome(guardian, txn), Outcome::Aborted);
    assert!(order(&mut stage, guardian, Confirm {}).unwrap_err().contains("election"));
}

#[test]
fn records_that_a_checkpoint_frees_stay_readable_until_the_cut_is_released_or_abandoned() {
    for is_released in [true, false] {
        let (mut stage, _, [store, _]) = cluster();
        order_all(&mut stage, &ALL, arm(&ALL));
        let cut = finish(&mut stage);
        stage.ask(store, local::MoveTail { lsn: 1 });
        stage.pass_ms(1000);
        assert_eq!(stage.scan(store), [false; 0]);
        assert_eq!(records(&mut stage, &cut, 1).len(), 1);

        let other = Arm { archive: 2, ..arm(&ALL) };
        assert!(order(&mut stage, 1, other.clone()).unwrap_err().contains("under way"));
        match is_released {
            true => order_all(&mut stage, &[1], Release {}),
            false => stage.pass_ms(31_000),
        }
        assert!(stage.host(1).replicas().pinned(1).is_none());
        order_all(&mut stage, &[1], other);
    }
}

#[test]
fn a_server_attaches_only_when_all_its_records_are_restored() {
    let (mut stage, ..) = cluster();
    let import = |source, lsns: std::ops::Range<u64>, is_last| Import {
        restoring: Restoring { server: "old".into(), first: 5, source: Some(source) },
        records: lsns.map(|lsn| Data { lsn, void: lsn == 6, ..Data::default() }).collect(),
        is_last,
    };
    assert_eq!(order(&mut stage, 3, import(1, 5..7, false)).unwrap().next, Some(7));
    stage.pass_ms(3000);
    stage.crash(3);
    stage.restart(3);
    stage.pass_ms(3000);
    let early = stage.start(3, "old", Style::TwoPhase);
    assert!(hears!(stage, early, Refused).why.contains("unfinished"));

    assert!(order(&mut stage, 3, import(2, 7..8, true)).unwrap_err().contains("another name"));
    assert_eq!(order(&mut stage, 3, import(1, 8..9, true)).unwrap().next, Some(7));
    assert_eq!(order(&mut stage, 3, import(1, 7..8, true)).unwrap().next, Some(8));
    let server = stage.server(3, "old");
    assert_eq!(stage.scan(server), [false, true, false]);
}

#[test]
fn a_guardian_supplies_the_records_of_a_cut_only_if_its_log_reaches_that() {
    let (mut stage, ..) = cluster();
    stage.pass_ms(2000);
    order_all(&mut stage, &ALL, arm(&ALL));
    let cut = finish(&mut stage);
    stage.pass_ms(2000);
    let (mut cut_at, until) =
        (cut.0[&1].watermarks().own(), cut.0[&1].stream(STORE).map(|it| it.next));
    let read = |cut_at| ReadRecords { group: 1, server: STORE.into(), from: 0, cut_at, until };
    let own = records(&mut stage, &cut, 1);
    assert!(!own.is_empty() && order(&mut stage, 2, read(cut_at)).unwrap().records == own);
    cut_at.as_mut().unwrap().batches += 1000;
    assert!(order(&mut stage, 2, read(cut_at)).is_err());
}
