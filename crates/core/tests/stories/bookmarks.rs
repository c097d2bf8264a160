//! A store attaches again with a bookmark, and its daemon says whether the log still begins that way.

use amalgam_core::log::MemoryStorage;
use amalgam_wire::{
    HostId, Lsn, Style, Vote,
    local::{Attach, Attached, Bookmark, Cancel, Force, MoveTail, Notice, Ready, Write},
    peer::Message,
    replica::{Body, GroupMessage},
};

use crate::{
    failover::Play,
    stage::{Process, Stage, hears},
};

/// A process that takes previews and bookmarks, and has asked to attach with this one.
pub fn start_with(stage: &mut Stage, host: HostId, earlier: &Bookmark) -> Process {
    let store = Process { name: "store", ..stage.owner(host) };
    let attach = Attach {
        tag: 1,
        name: "store".into(),
        style: Style::TwoPhase.into(),
        coordinator_log: Some(true),
        can_interrupt: Some(true),
        prepares_when_asked: Some(true),
        takes_previews: Some(true),
        takes_bookmarks: Some(true),
        bookmark: earlier.token.clone(),
        ..Attach::default()
    };
    stage.ask(store, attach);
    store
}

/// Gives the process, which is ready, and the bookmark for all its records.
fn attach(stage: &mut Stage, host: HostId, earlier: &Bookmark) -> (Process, Bookmark) {
    stage.pass_ms(10);
    let store = start_with(stage, host, earlier);
    stage.pass_ms(3000);
    let bookmark = hears!(stage, store, Bookmark);
    assert!(stage.attached(store).is_some());
    stage.ask(store, Ready {});
    (store, bookmark)
}

fn is_found(stage: &mut Stage, host: HostId, earlier: &Bookmark) -> bool {
    assert!(earlier.token.is_some());
    let (store, bookmark) = attach(stage, host, earlier);
    stage.kill(store);
    bookmark.is_earlier_valid.expect("it was asked")
}

fn force(stage: &mut Stage, store: Process) -> Bookmark {
    stage.ask(store, Force::default());
    let bookmark = hears!(stage, store, Bookmark);
    hears!(stage, store, Forced);
    bookmark
}

fn write(stage: &mut Stage, store: Process, lsns: std::ops::Range<Lsn>) -> Bookmark {
    let forced = lsns.map(|lsn| {
        stage.ask(store, Write { lsn, txn: None, data: vec![0; 3000].into() });
        force(stage, store)
    });
    forced.reduce(|_, last| last).unwrap()
}

/// A store on host 4 with a commit, and its bookmark.
fn one_commit() -> (Stage, Process, Process, Bookmark) {
    let mut stage = Stage::new(12);
    let (owner, (store, _)) = (stage.owner(0), attach(&mut stage, 4, &Bookmark::default()));
    stage.warm_up(owner, &[store]);
    stage.transact(owner, &[store]);
    let bookmark = force(&mut stage, store);
    (stage, owner, store, bookmark)
}

#[test]
fn a_bookmark_outlasts_a_restart_a_wiped_or_old_disk_and_a_gap() {
    let faults: [fn(&mut Stage, MemoryStorage); 4] = [
        |stage, _| stage.restart_daemon(4),
        |stage, _| stage.swap_disk(4, MemoryStorage::new()),
        |stage, old| stage.swap_disk(4, old),
        |stage, _| stage.lose_power(4..8),
    ];
    for fault in faults {
        let (mut stage, owner, store, _) = one_commit();
        let old = stage.backup(4);
        stage.transact(owner, &[store]);
        let bookmark = force(&mut stage, store);
        stage.transact(owner, &[store]);
        fault(&mut stage, old);
        assert!(is_found(&mut stage, 4, &bookmark));
    }
}

#[test]
fn a_bookmark_names_the_records_whose_fate_it_leaves_open() {
    let (mut stage, owner, store, bookmark) = one_commit();
    assert_eq!(bookmark.undecided, []);
    let txn = stage.work(owner, &[store], Vote::Recoverable);
    let bookmark = force(&mut stage, store);
    assert_eq!(bookmark.undecided, [1]);
    stage.ask(owner, Cancel { txn });
    assert!(!stage.ended(store));
    assert_eq!(force(&mut stage, store).undecided, []);
    stage.kill(store);
    assert!(is_found(&mut stage, 4, &bookmark));
}

#[test]
fn a_bookmark_is_not_found_in_a_log_that_was_restored_from_before_it() {
    let mut stage = Stage::new(12);
    let (store, _) = attach(&mut stage, 4, &Bookmark::default());
    let early = write(&mut stage, store, 0..1);
    stage.pass_ms(1000);
    let backups = Vec::from_iter((0..12).map(|host| stage.backup(host)));
    let late = write(&mut stage, store, 1..2);
    (0..).zip(backups).for_each(|(host, disk)| stage.put_disk(host, disk));
    stage.restart_all_at(stage.now);
    let (other, _) = attach(&mut stage, 4, &Bookmark::default());
    write(&mut stage, other, 1..5);
    stage.kill(other);
    assert!(is_found(&mut stage, 4, &early) && !is_found(&mut stage, 4, &late));
}

#[test]
fn a_bookmark_is_not_found_on_another_host_and_neither_is_garbage() {
    let (mut stage, _, _, bookmark) = one_commit();
    let (other, _) = attach(&mut stage, 8, &Bookmark::default());
    write(&mut stage, other, 0..5);
    stage.kill(other);
    let garbage = Bookmark { token: Some("garbage".into()), ..Bookmark::default() };
    assert!(!is_found(&mut stage, 8, &bookmark) && !is_found(&mut stage, 8, &garbage));
}

#[test]
fn a_bookmark_is_not_found_once_the_tail_has_passed_it() {
    let (mut stage, _, store, early) = one_commit();
    let late = write(&mut stage, store, 1..2);
    stage.ask(store, MoveTail { lsn: 1 });
    stage.kill(store);
    assert!(is_found(&mut stage, 4, &late) && !is_found(&mut stage, 4, &early));
}

#[test]
fn a_bookmark_is_not_found_after_its_service_has_moved_away_and_back() {
    let mut play = Play::new();
    play.commit_at(4);
    play.stage.kill(play.stores[&4]);
    let store = start_with(&mut play.stage, 4, &Bookmark::default());
    let bookmark = hears!(play.stage, store, Bookmark);
    assert!(bookmark.token.is_some());
    play.take(8);
    play.open(8);
    play.commit_at(8);
    play.stage.kill(store);
    let store = start_with(&mut play.stage, 4, &bookmark);
    play.take(4);
    let seen = watch(&mut play.stage, store, 2000);
    assert_eq!((seen.bookmark.is_earlier_valid, seen.attached.unwrap().next), (Some(false), 2));
}

#[test]
fn a_bookmark_is_not_found_after_the_last_resort_has_taken_its_records_back() {
    let mut stage = Stage::with(8, |config| {
        (config.segment_bytes, config.checkpoint_bytes) = (8 << 10, u64::MAX);
    });
    let (store, _) = attach(&mut stage, 0, &Bookmark::default());
    let early = write(&mut stage, store, 0..2);
    stage.pass_ms(1000);
    stage.crash(3);
    let late = write(&mut stage, store, 2..20);
    stage.lose(|_, _, it| {
        matches!(it, Message::Replica(GroupMessage { body: Some(Body::Fetched(_)), .. }))
    });
    stage.restart(3);
    stage.pass_ms(1000);
    write(&mut stage, store, 20..21);
    (0..3).for_each(|host| stage.crash(host));
    stage.heal();
    let now = stage.now;
    stage.host(3).refound(now, 0, vec![0, 3, 4, 5]).unwrap();
    stage.pass_ms(1000);
    stage.restart(3);
    stage.swap_disk(0, MemoryStorage::new());
    stage.pass_ms(5000);
    assert!(!is_found(&mut stage, 0, &late));
    assert!(early.token.is_some());
}

/// What a standby's process has been told.
#[derive(Default)]
pub struct Seen {
    pub previewed: Vec<Lsn>,
    pub beginnings: usize,
    /// The last.
    pub bookmark: Bookmark,
    pub attached: Option<Attached>,
}

/// The process answers each preview, until it has attached or so much time has passed.
pub fn watch(stage: &mut Stage, standby: Process, ms: u64) -> Seen {
    let (mut seen, start) = (Seen::default(), stage.now);
    while seen.attached.is_none() && stage.now.millis_since(start) < ms {
        match stage.next(standby) {
            None => stage.pass_ms(5),
            Some(Notice::Attached(attached)) => seen.attached = Some(attached),
            Some(Notice::Bookmark(bookmark)) => seen.bookmark = bookmark,
            Some(Notice::Preview(preview)) => {
                seen.beginnings += usize::from(preview.begins);
                seen.previewed.extend(preview.records.iter().map(|it| it.lsn));
                stage.ask(standby, amalgam_wire::local::Previewed {});
            }
            Some(other) => panic!("{other:?}"),
        }
    }
    seen
}
