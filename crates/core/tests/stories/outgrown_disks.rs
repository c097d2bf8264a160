//! Open bugs of a store that grows until its disks refuse it. Each story is told without its trigger too.

use amalgam_core::{Placement, Service};
use amalgam_wire::{
    Answer, Outcome, Reason, TxnId, Vote,
    local::{Ballot, Force, MoveTail, Notice, Reply, Scan, Write},
};

use crate::stage::{Process, Stage, replicas};

const SEGMENT_BYTES: u64 = 64 << 10;
const VALUE_BYTES: usize = 8000;

/// A service on host 0, without a standby. It writes a checkpoint whenever it is asked to.
struct Store {
    stage: Stage,
    server: Process,
    values: u64,
    tail: u64,
    next: u64,
    owes_checkpoint: bool,
}

impl Store {
    /// A quota does not show in the room that a disk says it has.
    fn on_disks_of(segments: u64, is_quota: bool) -> Self {
        let mut stage = Stage::new(4);
        for host in 0..4 {
            let mut disk = stage.backup(host);
            disk.set_capacity(Some(segments * SEGMENT_BYTES));
            if is_quota {
                disk.hide_capacity();
            }
            stage.swap_disk(host, disk);
            stage.pass_ms(3000);
        }
        let server = stage.server(0, "stock");
        let (name, hosts) = (String::from(server.name), vec![0]);
        let service = Service {
            name: name.as_str().into(),
            server: name.as_str().into(),
            candidates: hosts.clone(),
            hosts,
            ..Service::default()
        };
        stage.give_map(Placement::ring(4, replicas()).with_services(vec![service]), &[0, 1, 2, 3]);
        stage.pass_ms(1000);
        Self { stage, server, values: 0, tail: 0, next: 0, owes_checkpoint: false }
    }

    /// The server's next notice but for the wish for a checkpoint, which it notes.
    fn hear(&mut self) -> Option<Notice> {
        loop {
            match self.stage.next(self.server)? {
                Notice::CheckpointWanted(_) => self.owes_checkpoint = true,
                other => return Some(other),
            }
        }
    }

    fn write(&mut self, txn: Option<TxnId>, bytes: usize) {
        self.stage.ask(self.server, Write { lsn: self.next, txn, data: vec![7; bytes].into() });
        self.next += 1;
        self.stage.pass_ms(10);
    }

    /// Whether a transaction commits that leaves so many values. It writes each new one, or else a deletion.
    fn change(&mut self, values: u64) -> bool {
        let (owner, server) = (self.stage.owner(0), self.server);
        let txn = self.stage.begin(owner);
        self.stage.send_call(owner, None, txn, server);
        let Some(Notice::Invoke(invoke)) = self.hear() else { panic!("it gets no call") };
        (self.values..values).for_each(|_| self.write(Some(txn), VALUE_BYTES));
        (values..self.values).for_each(|_| self.write(Some(txn), 16));
        let reply = Reply {
            call: invoke.call,
            result: Answer::Reply(Default::default()).into(),
            offer: Some(Vote::Recoverable.into()),
            live_bytes: Some(self.values * VALUE_BYTES as u64),
            ..Reply::default()
        };
        self.stage.ask(server, reply);
        self.stage.pass_ms(10);
        let returned = self.stage.returned(owner);
        if returned.is_ok() {
            self.stage.commit(owner, txn);
            while let Some(notice) = self.hear() {
                if matches!(notice, Notice::Prepare(_)) {
                    self.stage.ask(server, Ballot { txn, vote: Vote::Recoverable.into() });
                }
            }
            self.stage.pass_ms(100);
            assert_eq!(self.stage.finished(owner), Ok(Outcome::Committed));
            self.values = values;
        } else {
            assert_eq!(returned, Err(Reason::Overload));
            self.stage.pass_ms(3000);
        }
        while self.hear().is_some() {}
        if std::mem::take(&mut self.owes_checkpoint) {
            self.write_checkpoint();
        }
        returned.is_ok()
    }

    fn write_checkpoint(&mut self) {
        self.tail = self.next;
        for _ in 0..self.values {
            self.write(None, VALUE_BYTES);
            self.stage.ask(self.server, Force { tag: 0 });
            self.stage.pass_ms(100);
            assert!(matches!(self.hear(), Some(Notice::Forced(_))), "its checkpoint does not fit");
        }
        self.stage.ask(self.server, MoveTail { lsn: self.tail });
        self.stage.pass_ms(1000);
    }

    /// The same change is tried ten times, over 30 s.
    fn insist(&mut self, values: u64) -> bool {
        (0..10).any(|_| self.change(values))
    }

    fn grows_to(&mut self, values: u64) -> bool {
        (self.values + 1..=values).all(|values| self.insist(values))
    }

    /// Its log has a whole record for each value at least.
    fn assert_has_its_values(&mut self) {
        let (mut from, mut whole) = (self.tail, 0);
        while from < self.next {
            let scan = Scan { tag: 1, from, limit: None, txn: None };
            self.stage.ask(self.server, scan);
            let Some(Notice::Scanned(it)) = self.hear() else { panic!("it cannot read") };
            assert!(!it.records.is_empty());
            from += it.records.len() as u64;
            whole += it
                .records
                .iter()
                .filter(|it| !it.aborted && it.data == [7; VALUE_BYTES][..])
                .count();
        }
        assert!(whole as u64 >= self.values);
    }
}

/// One transaction loads 140 values, 30 s after the quota has become large. Before, a diary may have met the quota, and
/// was then deleted.
fn grows_under_a_raised_quota(was_met: bool) -> bool {
    let mut store = Store::on_disks_of(if was_met { 20 } else { 1000 }, true);
    let (stage, mut has_met_it) = (&mut store.stage, false);
    let diary = stage.server(0, "diary");
    let mut written = 0;
    while written < 200 && !has_met_it {
        stage.ask(diary, Write { lsn: written, txn: None, data: vec![0; VALUE_BYTES].into() });
        stage.ask(diary, Force { tag: 0 });
        stage.pass_ms(100);
        written += 1;
        has_met_it = (0..4).any(|host| stage.host(host).replicas().is_short_of_space());
    }
    assert_eq!(has_met_it, was_met);
    stage.ask(diary, MoveTail { lsn: written });
    stage.pass_ms(10_000);
    (0..4).for_each(|host| stage.resize_disk(host, 1000 * SEGMENT_BYTES));
    stage.pass_ms(30_000);

    assert!(store.insist(10));
    let has_grown = store.insist(150);
    store.assert_has_its_values();
    has_grown
}

#[test]
fn a_store_grows_under_a_large_quota() {
    assert!(grows_under_a_raised_quota(false));
}

#[test]
#[should_panic(expected = "stands: raised-quota-goes-unnoticed")]
fn a_store_grows_under_a_quota_that_was_met_and_then_raised() {
    assert!(grows_under_a_raised_quota(true), "stands: raised-quota-goes-unnoticed");
}

#[test]
fn a_store_that_has_grown_as_far_as_its_disks_allow_can_still_delete() {
    for segments in [14, 20, 30] {
        let mut store = Store::on_disks_of(segments, false);
        assert!(!store.grows_to(150));
        assert!(store.insist(store.values - 1), "on disks of {segments} segments");
        store.assert_has_its_values();
    }
}

/// Whether the store grows to 150 values, or else what `amalgam status` takes from its host speaks of the disk.
fn grows_or_says_why_not(segments: u64) -> bool {
    let mut store = Store::on_disks_of(segments, false);
    let has_grown = store.grows_to(150);
    store.assert_has_its_values();
    let host = store.stage.host(0);
    let [service] = &host.service_states()[..] else { panic!("it is no service") };
    let words = format!("{} {service:?}", host.status().standing);
    has_grown || host.replicas().is_short_of_space() || words.contains("disk")
}

#[test]
fn a_service_without_a_standby_grows_on_a_large_disk() {
    assert!(grows_or_says_why_not(1000));
}

#[test]
#[should_panic(expected = "stands: outgrown-service-is-not-shown")]
fn a_service_without_a_standby_is_shown_to_have_outgrown_its_disk() {
    assert!(grows_or_says_why_not(20), "stands: outgrown-service-is-not-shown");
}
