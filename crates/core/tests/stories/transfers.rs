//! A service's records move between hosts 4, 8 and 12, whose groups share no replica. Its callers are on host 0.

use amalgam_core::{Input, Service};
use amalgam_wire::{
    HostId, Lsn, Outcome, Style, TxnId, Vote,
    local::{self, Notice},
    peer::Message,
};

use crate::{
    bookmarks::{start_with, watch},
    stage::{Process, Stage, hears},
};

const HOSTS: HostId = 16;
/// So many commits of 3 kB make a service worth following.
const LARGE: usize = 200;

struct Plot {
    stage: Stage,
    owner: Process,
    /// The process that serves.
    store: Process,
    commits: Vec<TxnId>,
}

impl Plot {
    fn new() -> Self {
        Self::with_segments(64 << 10)
    }

    fn with_segments(bytes: u32) -> Self {
        let mut stage = Stage::with(HOSTS, |it| {
            (it.segment_bytes, it.checkpoint_bytes, it.follow_bytes) = (bytes, 1 << 30, 500_000)
        });
        let (owner, store) = (stage.owner(0), stage.server(4, "store"));
        let (name, server, hosts) = ("stock".into(), "store".into(), vec![4, 8, 12]);
        let service = Service {
            name,
            server,
            first: 4,
            candidates: hosts.clone(),
            hosts,
            ..Service::default()
        };
        let map = stage.config(0).placement.clone().with_services(vec![service]);
        stage.give_map(map, &Vec::from_iter(0..HOSTS));
        stage.warm_up(owner, &[store]);
        Self { stage, owner, store, commits: Vec::new() }
    }

    fn large() -> Self {
        let mut plot = Self::new();
        plot.stage.redo_bytes = 3000;
        plot.commit(LARGE);
        plot
    }

    fn commit(&mut self, count: usize) {
        (0..count).for_each(|_| self.commits.push(self.stage.transact(self.owner, &[self.store])));
    }

    fn write(&mut self) -> TxnId {
        self.stage.work(self.owner, &[self.store], Vote::Recoverable)
    }

    fn cancel(&mut self, txn: TxnId) {
        self.stage.ask(self.owner, local::Cancel { txn });
        assert!(!self.stage.ended(self.store));
    }

    fn standby(&mut self, host: HostId) -> Process {
        self.stage.start(host, "store", Style::TwoPhase)
    }

    #[track_caller]
    fn move_to(&mut self, host: HostId) -> Vec<Lsn> {
        let standby = self.standby(host);
        self.order_move(host);
        self.assert_takes_over(standby)
    }

    fn order_move(&mut self, host: HostId) {
        let now = self.stage.now;
        self.stage.host(host).take_service(now, "stock").unwrap();
    }

    /// The standby starts with every commit, in order, and nothing else. Gives their LSNs.
    #[track_caller]
    fn assert_takes_over(&mut self, standby: Process) -> Vec<Lsn> {
        let in_doubt = (0..500).find_map(|_| {
            self.stage.pass_ms(10);
            self.stage.attached(standby)
        });
        assert_eq!(in_doubt, Some(vec![]));
        let (mut found, mut next) = (Vec::new(), Some(0));
        while let Some(from) = next {
            self.stage.ask(standby, local::Scan { tag: 1, from, limit: None, txn: None });
            let page = hears!(self.stage, standby, Scanned);
            found.extend(page.records.into_iter().filter(|it| !it.aborted));
            next = page.next;
        }
        assert_eq!(Vec::from_iter(found.iter().filter_map(|it| it.txn)), self.commits);
        self.stage.ask(standby, local::Ready {});
        (self.store, self.owner) = (standby, self.stage.owner(0));
        found.iter().map(|it| it.lsn).collect()
    }

    fn imported(&self, host: HostId) -> usize {
        self.stage.counter(host, "records_imported") as usize
    }
}

#[test]
fn a_service_that_moves_back_and_forth_finds_its_records_under_the_same_lsns() {
    let mut plot = Plot::new();
    let mut lsns = Vec::new();
    for (turn, host) in (0..).zip([8, 4, 12, 4, 8]) {
        let txn = plot.write();
        plot.cancel(txn);
        plot.commit(1);
        lsns.push(2 * turn + 1);
        if turn == 3 {
            plot.stage.ask(plot.store, local::MoveTail { lsn: 2 });
            (_, _) = (lsns.remove(0), plot.commits.remove(0));
        }
        assert_eq!(plot.move_to(host), lsns);
    }
}

#[test]
fn a_service_that_has_moved_back_survives_the_loss_of_its_disk_and_of_all_power() {
    let mut plot = Plot::new();
    for host in [8, 4] {
        plot.commit(3);
        plot.move_to(host);
    }
    plot.stage.ask(plot.store, local::MoveTail { lsn: 1 });
    plot.commits.remove(0);
    plot.stage.warm_up(plot.owner, &[plot.store]);
    plot.stage.hang_disks(4..8);
    plot.commit(2);
    plot.stage.put_disk(4, Default::default());
    plot.stage.lose_power(4..8);
    plot.stage.pass_ms(10);
    let store = plot.standby(4);
    assert_eq!(plot.assert_takes_over(store), Vec::from_iter(1..8));
}

#[test]
fn a_standby_settles_what_the_dead_host_was_in_doubt_about() {
    let mut plot = Plot::new();
    let standby = plot.standby(8);
    let (undecided, committed) = (plot.write(), plot.write());
    plot.stage.pass_ms(1000);
    plot.stage.crash(4);
    plot.stage.commit(plot.owner, committed);
    assert_eq!(plot.stage.finished(plot.owner), Ok(Outcome::Committed));
    plot.commits.push(committed);
    plot.assert_takes_over(standby);
    assert_eq!(plot.stage.outcome(0, undecided), Outcome::Aborted);
}

#[test]
fn a_standby_collects_the_commits_that_no_replica_has_kept() {
    let mut plot = Plot::new();
    let standby = plot.standby(8);
    let local = plot.stage.owner(8);
    plot.stage.warm_up(local, &[plot.store]);
    plot.stage.hang_disks(4..8);
    for owner in [plot.owner, local, plot.owner] {
        plot.commits.push(plot.stage.transact(owner, &[plot.store]));
    }
    plot.stage.lose(|from, _, it| from == 4 && matches!(it, Message::Fence(_)));
    plot.stage.lose_power(4..8);
    plot.assert_takes_over(standby);
    assert_eq!(plot.stage.counter(8, "records_collected"), 3);

    // Host 4 collects the same redo, which must not follow what it imports.
    plot.commit(1);
    let standby = plot.standby(4);
    plot.stage.lose(|_, _, it| matches!(it, Message::Fence(it) if it.host == 4));
    plot.order_move(4);
    plot.stage.pass_ms(200);
    plot.stage.heal();
    plot.assert_takes_over(standby);
}

#[test]
fn a_replica_that_lags_misleads_no_standby() {
    for supplies_pages in [false, true] {
        let mut plot = Plot::new();
        let txn = plot.write();
        plot.stage.pass_ms(3000);
        let is_for_laggard = |to, it: &Message| to == 5 && matches!(it, Message::Replica(_));
        plot.stage.lose(move |_, to, it| is_for_laggard(to, it));
        plot.cancel(txn);
        plot.commit(1);
        plot.stage.pass_ms(9000);
        plot.stage.lose(move |from, to, it| match it {
            Message::CopyOutline(it) => from != 5 && it.question.after_fence.is_some(),
            Message::CopyPage(_) => from == 4 && supplies_pages,
            _ => is_for_laggard(to, it),
        });
        let standby = plot.standby(8);
        plot.order_move(8);
        plot.stage.pass_ms(50);
        plot.stage.lose(move |from, to, it| match it {
            Message::CopyPage(_) => from == 4,
            _ => is_for_laggard(to, it),
        });
        plot.assert_takes_over(standby);
    }
}

#[test]
fn a_standby_logs_the_news_of_the_former_host_before_it_serves() {
    let mut plot = Plot::new();
    let (owner, other) = (plot.stage.owner(4), plot.stage.server(4, "other"));
    let doomed = plot.stage.begin(owner);
    let far = plot.stage.owner(15);
    let far_txn = plot.stage.begin(far);
    [(doomed, owner), (far_txn, far)]
        .into_iter()
        .for_each(|(txn, from)| plot.stage.call(txn, &[from, other]));
    plot.stage.lose(|from, _, it| from == 4 && !matches!(it, Message::Replica(_)));
    plot.stage.kill(other);
    let local = plot.stage.owner(4);
    plot.commits.push(plot.stage.transact(local, &[plot.store]));
    let news = |stage: &mut Stage, host| stage.host(host).replicas().own_ledger().news().row(15);
    let row = news(&mut plot.stage, 4).filter(|it| !it.dead.is_empty()).unwrap();
    plot.stage.crash(4);
    let standby = plot.standby(8);
    plot.assert_takes_over(standby);
    assert_eq!(news(&mut plot.stage, 8), Some(row));
}

#[test]
fn an_import_that_loses_power_at_any_step_is_finished_by_the_next_claim() {
    for steps in 0.. {
        let mut plot = Plot::new();
        plot.stage.redo_bytes = 3000;
        plot.commit(30);
        plot.standby(8);
        plot.order_move(8);
        plot.stage.crawl_ms(2 * steps, 1);
        let was_done = plot.stage.host(8).replicas().own_ledger().copy_number("store").is_some();
        plot.stage.lose_power(8..12);
        plot.stage.pass_ms(100);
        let standby = plot.standby(8);
        plot.order_move(8);
        plot.assert_takes_over(standby);
        assert!(steps < 100, "the import never ends");
        if was_done {
            break;
        }
    }
}

#[test]
fn an_import_goes_on_from_a_guardian_when_the_former_host_dies() {
    let mut plot = Plot::large();
    plot.stage.lose(|_, _, it| matches!(it, Message::CopyPage(it) if it.read.from > 50));
    let standby = plot.standby(8);
    plot.order_move(8);
    plot.stage.pass_ms(100);
    plot.stage.crash(4);
    plot.stage.heal();
    plot.assert_takes_over(standby);
    assert_eq!(plot.imported(8), LARGE);
}

#[test]
fn a_standby_follows_only_a_large_service() {
    let mut plot = Plot::new();
    let standby = plot.standby(8);
    plot.commit(10);
    plot.stage.pass_ms(2000);
    assert_eq!(plot.imported(8), 0);
    plot.stage.redo_bytes = 3000;
    plot.commit(LARGE);
    plot.stage.pass_ms(2000);
    assert_eq!(plot.imported(8), 10 + LARGE);
    plot.commit(2);
    plot.stage.crash(4);
    plot.assert_takes_over(standby);
    assert_eq!(plot.imported(8), 10 + LARGE + 2);
}

#[test]
fn a_standby_follows_no_record_that_may_yet_abort() {
    let mut plot = Plot::large();
    let (standby, txn) = (plot.standby(8), plot.write());
    plot.commit(1);
    plot.stage.pass_ms(2000);
    plot.cancel(txn);
    plot.stage.crash(4);
    plot.assert_takes_over(standby);
}

#[test]
fn a_standby_drops_what_a_checkpoint_frees_also_if_it_has_fallen_behind_that() {
    for tail in [10, LARGE + 10] {
        let mut plot = Plot::large();
        let standby = plot.standby(8);
        plot.stage.pass_ms(2000);
        plot.commit(LARGE);
        plot.stage.ask(plot.store, local::MoveTail { lsn: tail as Lsn });
        plot.stage.ask(plot.store, local::Force { tag: 1 });
        plot.commits.drain(..tail);
        plot.stage.pass_ms(2000);
        let bytes =
            [4, 8].map(|it| plot.stage.host(it).replicas().own_ledger().streams()["store"].bytes);
        assert_eq!(bytes, [3000 * plot.commits.len() as u64; 2]);
        plot.stage.crash(4);
        assert_eq!(plot.assert_takes_over(standby)[0], tail as Lsn);
    }
}

#[test]
fn a_former_host_drops_its_copy_once_it_stands_by() {
    let mut plot = Plot::new();
    plot.commit(3);
    plot.move_to(8);
    plot.standby(4);
    plot.stage.pass_ms(1000);
    assert_eq!(plot.stage.host(4).replicas().own_ledger().streams()["store"].bytes, 0);
}

/// Host 8 collects a commit as its next record. Host 4 comes back with its memory, where an abort comes before that.
#[test]
fn a_standby_keeps_nothing_that_an_overtaken_claim_has_collected() {
    let mut plot = Plot::large();
    let standby = plot.standby(8);
    plot.stage.pass_ms(2000);
    plot.stage.hang_disks(4..8);
    let txn = plot.write();
    plot.cancel(txn);
    plot.commit(1);
    plot.stage.lose(|from, to, it| match it {
        Message::CopyOutline(it) => it.question.after_fence.is_some(),
        _ => from == 4 || to == 4,
    });
    plot.stage.lose_power(5..8);
    plot.stage.resume_disks();
    plot.stage.vouch();
    plot.stage.pass_ms(3000);
    plot.stage.lost.retain(|(.., it)| matches!(it, Message::CopyOutline(_)));
    plot.stage.lose(|from, _, it| from == 8 && matches!(it, Message::Replica(_)) || from == 4);
    plot.stage.hop();
    assert_eq!(plot.stage.counter(8, "records_collected"), 1);

    plot.stage.lose(|from, to, _| from == 8 || to == 8);
    plot.stage.pass_ms(5000);
    plot.stage.heal();
    plot.stage.pass_ms(5000);
    assert!(plot.stage.host(4).service_states()[0].serves);
    plot.stage.crash(4);
    assert_eq!(plot.assert_takes_over(standby).last(), Some(&(LARGE as Lsn + 1)));
}

/// The LSNs that a standby has been shown by the time that it attaches, or after a few seconds.
fn watch_previews(
    stage: &mut Stage,
    standby: Process,
    shown: &mut Vec<Lsn>,
) -> Option<local::Attached> {
    for _ in 0..400 {
        match stage.next(standby) {
            None => stage.pass_ms(10),
            Some(Notice::Attached(attached)) => return Some(attached),
            Some(Notice::Preview(preview)) => {
                shown.retain(|_| !preview.begins);
                shown.extend(preview.records.iter().map(|it| it.lsn));
                stage.ask(standby, local::Previewed {});
            }
            Some(other) => panic!("{other:?}"),
        }
    }
    None
}

#[test]
fn what_a_standby_has_been_shown_when_it_attaches_is_the_beginning_of_its_records() {
    for (tail, keeps_up) in [(0, true), (0, false), (10, true), (10, false)] {
        let mut plot = Plot::large();
        plot.move_to(8);
        plot.stage.takes_previews = true;
        let (standby, mut shown) = (plot.standby(4), Vec::new());
        assert_eq!(watch_previews(&mut plot.stage, standby, &mut shown), None);
        assert_eq!(shown, Vec::from_iter(0..LARGE as Lsn));
        plot.commit(1);
        plot.stage.pass_ms(2000);
        plot.stage.ask(plot.store, local::MoveTail { lsn: tail });
        plot.stage.pass_ms(100);
        if keeps_up {
            watch_previews(&mut plot.stage, standby, &mut shown);
        }
        plot.stage.crash(8);
        plot.stage.pass_ms(3000);
        let attached = watch_previews(&mut plot.stage, standby, &mut shown).unwrap();
        assert_eq!((attached.tail, attached.next), (tail, LARGE as Lsn + 1));
        let end = if keeps_up || tail == 0 { attached.next } else { tail };
        assert_eq!(shown, Vec::from_iter(tail..end));
    }
}

#[test]
fn a_standby_stops_following_before_its_hosts_own_stores_run_out_of_room() {
    let mut plot = Plot::large();
    plot.stage.resize_disk(8, 2 << 20);
    let (own, _standby) = (plot.stage.server(8, "store of its own"), plot.standby(8));
    plot.stage.transact(plot.owner, &[own]);
    plot.stage.pass_ms(5000);
    assert_eq!(plot.imported(8), LARGE);
    for _ in 0..6 {
        plot.commit(LARGE / 2);
        plot.stage.pass_ms(2000);
    }
    (0..LARGE / 2).for_each(|_| _ = plot.stage.transact(plot.owner, &[own]));

    plot.order_move(8);
    plot.stage.pass_ms(2000);
    assert_eq!(plot.stage.host(8).replicas().own_ledger().streams()["store"].bytes, 0);
    plot.commit(1);
}

#[test]
fn a_standby_sends_its_guardians_little_at_a_time_while_its_forces_are_slow() {
    let mut plot = Plot::large();
    plot.stage.lose(|_, _, it| matches!(it, Message::CopyPage(_)));
    plot.standby(8);
    while plot.stage.lost.is_empty() {
        plot.stage.pass_ms(10);
    }
    plot.stage.hang_disks(8..12);
    plot.stage.deliver_lost();
    plot.stage.pass_ms(200);
    assert!((1..=2).contains(&plot.imported(8)), "{} records are on their way", plot.imported(8));
    plot.stage.resume_disks();
    plot.stage.pass_ms(1000);
    assert_eq!(plot.imported(8), LARGE);
}

#[test]
fn a_standby_that_follows_waits_for_the_link_of_its_slowest_guardian() {
    let mut plot = Plot::large();
    plot.stage.lose(|_, _, it| matches!(it, Message::CopyPage(_)));
    plot.standby(8);
    while plot.stage.lost.is_empty() {
        plot.stage.pass_ms(10);
    }
    plot.stage.lose(|from, to, _| (from, to) == (8, 11));
    plot.stage.hop();
    // After a whole patience, that guardian counts as down.
    plot.stage.pass_ms(plot.stage.patience_ms() / 2);
    assert!((1..=2).contains(&plot.imported(8)), "{} records are on their way", plot.imported(8));
    plot.stage.pass_ms(2000);
    assert_eq!(plot.imported(8), LARGE, "it waits for a guardian that is down");
}

// Known issue: journal/bugs/standby-that-is-behind-takes-over-late.md
#[test]
#[should_panic(expected = "the service waits for all of its records")]
fn a_standby_that_is_far_behind_takes_over_within_five_seconds() {
    let opens_in_time = |ms_per_page: u64| {
        let mut plot = Plot::large();
        plot.commit(10 * LARGE);
        plot.stage.crash(4);
        let standby = plot.standby(8);
        plot.stage.lose(|_, _, it| matches!(it, Message::CopyPage(_)));
        for _ in 0..5000 / ms_per_page {
            plot.stage.pass_ms(ms_per_page);
            for (from, to, page) in std::mem::take(&mut plot.stage.lost) {
                plot.stage.input(to, amalgam_core::Input::Message(from, page));
            }
        }
        assert!(plot.imported(8) > 0);
        plot.stage.attached(standby).is_some()
    };
    assert!(opens_in_time(10));
    assert!(opens_in_time(200), "the service waits for all of its records");
}

/// A standby on this host that has replayed the whole service.
fn caught_up(plot: &mut Plot, host: HostId) -> (Process, local::Bookmark) {
    let standby = start_with(&mut plot.stage, host, &local::Bookmark::default());
    let seen = watch(&mut plot.stage, standby, 3000);
    assert_eq!((seen.previewed.len(), seen.attached), (LARGE, None));
    (standby, seen.bookmark)
}

/// The service's process dies, and its successor begins to replay.
fn restart_process(plot: &mut Plot) -> Process {
    plot.stage.kill(plot.store);
    plot.stage.pass_ms(100);
    plot.stage.attach(4, "store", Style::TwoPhase).0
}

#[test]
fn a_standby_that_has_caught_up_takes_over_from_a_process_that_is_still_replaying() {
    let mut plot = Plot::large();
    let (first, second) = (caught_up(&mut plot, 8).0, caught_up(&mut plot, 12).0);
    plot.commit(1);
    restart_process(&mut plot);
    let seen = watch(&mut plot.stage, first, 900);
    let attached = seen.attached.expect("it waits for the replay");
    assert_eq!((seen.beginnings, attached.next), (0, LARGE as Lsn + 1));
    assert_eq!(plot.imported(8), LARGE + 1);
    plot.stage.ask(first, local::Ready {});
    assert_eq!(watch(&mut plot.stage, second, 3000).attached, None);
}

#[test]
fn a_process_that_has_replayed_at_once_keeps_its_service() {
    let mut plot = Plot::large();
    let (standby, _) = caught_up(&mut plot, 8);
    let store = restart_process(&mut plot);
    plot.stage.pass_ms(100);
    plot.stage.ask(store, local::Ready {});
    assert_eq!(watch(&mut plot.stage, standby, 3000).attached, None);
}

#[test]
fn a_second_process_that_has_waited_on_the_serving_host_keeps_the_service_while_it_replays() {
    let mut plot = Plot::large();
    let (standby, _) = caught_up(&mut plot, 8);
    let second = plot.stage.start(4, "store", Style::TwoPhase);
    plot.stage.kill(plot.store);
    plot.stage.pass_ms(10);
    assert!(plot.stage.attached(second).is_some());
    let seen = watch(&mut plot.stage, standby, 3000);
    assert_eq!(seen.attached, None, "the old version has taken over from the new one");

    plot.stage.ask(second, local::Ready {});
    plot.store = second;
    restart_process(&mut plot);
    assert!(watch(&mut plot.stage, standby, 900).attached.is_some());
}

#[test]
fn a_standby_that_is_replaying_too_leaves_a_starting_process_alone() {
    let mut plot = Plot::large();
    start_with(&mut plot.stage, 8, &local::Bookmark::default());
    plot.stage.pass_ms(3000);
    assert_eq!(plot.imported(8), LARGE);
    let claims = plot.stage.counter(8, "service_claims");
    let store = restart_process(&mut plot);
    plot.stage.pass_ms(3000);
    assert_eq!((plot.stage.next(store), plot.stage.counter(8, "service_claims")), (None, claims));
}

#[test]
fn a_starting_process_is_not_closed_for_a_takeover_that_a_dead_group_would_hold_up() {
    let mut plot = Plot::large();
    let (standby, _) = caught_up(&mut plot, 8);
    plot.stage.lose(|_, _, it| matches!(it, Message::ClaimService(it) if it.group == 12));
    let claims = plot.stage.counter(8, "service_claims");
    let store = restart_process(&mut plot);
    assert_eq!(watch(&mut plot.stage, standby, 3000).attached, None);
    assert!(plot.stage.counter(8, "service_claims") > claims);
    assert_eq!(plot.stage.next(store), None);
}

#[test]
fn a_standby_replays_nothing_again_after_a_checkpoint_or_a_restart_of_its_daemon() {
    let mut plot = Plot::large();
    let (standby, _) = caught_up(&mut plot, 8);
    plot.stage.ask(plot.store, local::MoveTail { lsn: 10 });
    plot.commit(1);
    let seen = watch(&mut plot.stage, standby, 2000);
    assert_eq!((seen.beginnings, seen.previewed), (0, vec![LARGE as Lsn]));

    plot.stage.restart_daemon(8);
    plot.stage.pass_ms(100);
    let standby = start_with(&mut plot.stage, 8, &seen.bookmark);
    plot.commit(1);
    let seen = watch(&mut plot.stage, standby, 2000);
    assert_eq!((seen.beginnings, seen.previewed), (0, vec![LARGE as Lsn + 1]));
    restart_process(&mut plot);
    assert!(watch(&mut plot.stage, standby, 900).attached.is_some());
}

#[test]
fn a_standby_replays_from_the_beginning_once_it_follows_another_copy() {
    let mut plot = Plot::large();
    let (standby, bookmark) = caught_up(&mut plot, 8);
    plot.move_to(12);
    let seen = watch(&mut plot.stage, standby, 3000);
    assert_eq!((seen.beginnings, seen.previewed.len()), (1, LARGE));
    plot.stage.kill(standby);
    let standby = start_with(&mut plot.stage, 8, &bookmark);
    let seen = watch(&mut plot.stage, standby, 3000);
    assert_eq!((seen.beginnings, seen.previewed.len()), (1, LARGE));
}

#[test]
fn a_standby_on_a_thin_link_gets_each_record_about_once() {
    const BYTES_PER_MS: usize = 500;
    let mut plot = Plot::with_segments(4 << 20);
    plot.stage.redo_bytes = 10_000;
    plot.commit(600);
    plot.stage.lose(|_, _, it| matches!(it, Message::CopyPage(_)));
    plot.standby(8);
    let (began, mut received) = (plot.stage.now, 0);
    while plot.imported(8) < 600 || !plot.stage.lost.is_empty() {
        assert!(plot.stage.now.since(began).as_secs() < 30, "it has {}", plot.imported(8));
        if plot.stage.lost.is_empty() {
            plot.stage.pass_ms(1);
        } else if let (from, to, Message::CopyPage(page)) = plot.stage.lost.remove(0) {
            received += page.records.len();
            plot.stage.pass_ms((page.records.len() * 10_000 / BYTES_PER_MS) as u64);
            plot.stage.input(to, Input::Message(from, page.into()));
        }
    }
    assert!(received <= 720, "{received} records for 600");
}

#[test]
fn a_service_goes_on_if_its_host_is_not_heard_for_a_moment_while_a_move_catches_up() {
    let mut plot = Plot::large();
    plot.stage.lose(|_, _, it| matches!(it, Message::CopyPage(_)));
    let standby = plot.standby(8);
    plot.stage.pass_ms(300);
    plot.order_move(8);
    let claims = plot.stage.counter(8, "service_claims");
    plot.stage.lose(|_, _, it| matches!(it, Message::CopyPage(_) | Message::RoleAnswer(_)));
    plot.stage.pass_ms(plot.stage.patience_ms() + 100);
    assert_eq!(plot.stage.counter(8, "service_claims"), claims + 1);
    assert_eq!(plot.stage.counter(4, "claims_yielded_to"), 0);
    plot.commit(1);

    plot.stage.heal();
    plot.order_move(8);
    plot.assert_takes_over(standby);
}
