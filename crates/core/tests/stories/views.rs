//! What an owner is shown after a host has lost its lock, and what that costs everybody else.
//!
//! The reader is born on host 0. It reads `x` on host 4 and then `y` on host 8, whose groups share nobody.

use amalgam_wire::{
    Abort, Outcome, Reason, TxnId, Vote,
    local::{Confirm, Invoke, Notice, Quit, Reply},
    peer::Message,
};

use crate::stage::{Process, Stage, hears};

const HOSTS: u32 = 16;
/// Until the last run's lease is over.
const RESTART_MS: u64 = 110;

struct Scene {
    stage: Stage,
    reader: Process,
    txn: TxnId,
    x: Process,
    y: Process,
}

impl Scene {
    fn having_read_x() -> Self {
        Self::having_read_x_on(Stage::new(HOSTS))
    }

    fn having_read_x_on(mut stage: Stage) -> Self {
        let (reader, x, y) = (stage.owner(0), stage.server(4, "x"), stage.server(8, "y"));
        let txn = stage.begin(reader);
        stage.call(txn, &[reader, x]);
        Self { stage, reader, txn, x, y }
    }

    /// Host 4 starts again, and host 0 notices nothing.
    fn restart_x(&mut self) {
        self.stage.restart(4);
        self.stage.pass_ms(RESTART_MS);
        self.x = self.stage.server(4, "x");
    }

    fn restart_y(&mut self) {
        self.stage.restart(8);
        self.stage.pass_ms(RESTART_MS);
        self.y = self.stage.server(8, "y");
    }

    fn read_y(&mut self) {
        self.stage.send_call(self.reader, None, self.txn, self.y);
        self.stage.reply_if_called(self.y);
    }

    fn returned(&mut self) -> Result<(), Reason> {
        self.stage.reply_if_called(self.y);
        self.stage.returned(self.reader)
    }

    fn total(&self, counter: &str) -> u64 {
        (0..HOSTS).map(|host| self.stage.counter(host, counter)).sum()
    }
}

/// Somebody on `birth` commits at these servers, with these votes.
fn commit(stage: &mut Stage, birth: u32, servers: &[(Process, Vote)]) {
    let owner = stage.owner(birth);
    let txn = stage.begin(owner);
    servers.iter().for_each(|&(server, _)| stage.call(txn, &[owner, server]));
    stage.commit(owner, txn);
    servers.iter().for_each(|&(server, vote)| stage.vote(server, vote));
    assert_eq!(stage.finished(owner), Ok(Outcome::Committed));
    for &(server, vote) in servers {
        assert!(vote == Vote::ReadOnly || stage.ended(server));
    }
}

fn write_both(stage: &mut Stage, x: Process, y: Process) {
    commit(stage, 12, &[(x, Vote::Recoverable), (y, Vote::Recoverable)]);
}

#[test]
fn while_nothing_fails_no_reply_waits_or_costs_a_message() {
    let mut scene = Scene::having_read_x();
    write_both(&mut scene.stage, scene.x, scene.y);
    scene.read_y();
    assert_eq!(scene.returned(), Ok(()));
    assert_eq!((scene.total("validations"), scene.total("messages_vouchers")), (0, 0));
}

#[test]
fn a_reader_is_not_shown_what_was_written_after_its_server_died() {
    let mut scene = Scene::having_read_x();
    scene.stage.lose(|from, to, _| (from, to) == (4, 0));
    scene.stage.kill(scene.x);
    let x = scene.stage.server(4, "x");
    write_both(&mut scene.stage, x, scene.y);
    scene.stage.heal();
    scene.read_y();
    assert_eq!(scene.returned(), Err(Reason::Failure));
}

/// As PostgreSQL does, which has rolled back by the time that its server hears of an error.
#[test]
fn nor_after_its_server_quit() {
    let mut scene = Scene::having_read_x();
    scene.stage.lose(|from, to, _| (from, to) == (4, 0));
    scene.stage.ask(scene.x, Quit { txn: scene.txn, abort: Abort::new(Reason::Conflict, "") });
    while scene.stage.next(scene.x).is_some() {}
    write_both(&mut scene.stage, scene.x, scene.y);
    scene.stage.heal();
    scene.read_y();
    assert_eq!(scene.returned(), Err(Reason::Failure));
}

#[test]
fn nor_after_its_host_restarted() {
    let mut scene = Scene::having_read_x();
    scene.restart_x();
    write_both(&mut scene.stage, scene.x, scene.y);
    scene.read_y();
    assert_eq!(scene.returned(), Err(Reason::Failure));
}

#[test]
fn a_host_does_not_vouch_for_an_era_that_its_successor_would_not_know() {
    let mut scene = Scene::having_read_x();
    scene.restart_y();
    scene.stage.lose(|from, _, message| from == 4 && matches!(message, Message::Replica(_)));
    scene.read_y();
    assert_eq!(scene.stage.next(scene.reader), None);
    scene.stage.deliver_lost();
    assert_eq!(scene.returned(), Ok(()));
}

/// Without pledges, nothing but the ceiling holds that voucher back.
#[test]
fn nor_if_machines_are_never_set_back() {
    let mut scene = Scene::having_read_x_on(Stage::implicit(HOSTS));
    scene.restart_y();
    scene.stage.lose(|from, _, message| from == 4 && matches!(message, Message::Replica(_)));
    scene.read_y();
    assert_eq!(scene.stage.next(scene.reader), None);
    scene.stage.deliver_lost();
    assert_eq!(scene.returned(), Ok(()));
}

#[test]
fn an_old_copy_cannot_vouch_for_what_its_successor_let_happen() {
    let mut scene = Scene::having_read_x();
    let y = scene.y;
    scene.stage.supplant(4, |stage| {
        stage.pass_ms(RESTART_MS);
        let x = stage.server(4, "x");
        write_both(stage, x, y);
    });
    scene.read_y();
    scene.stage.pass_ms(1000);
    scene.stage.pass_further_patience();
    assert_eq!(scene.returned(), Err(Reason::Failure));
}

#[test]
fn a_bystander_of_a_new_era_pays_one_round_trip_even_if_that_must_be_repeated() {
    let mut scene = Scene::having_read_x();
    scene.restart_y();
    scene.stage.lose(|_, _, message| matches!(message, Message::Inquire(_)));
    scene.read_y();
    assert_eq!(scene.stage.next(scene.reader), None);
    scene.stage.heal();
    scene.stage.pass_ms(120);
    assert_eq!(scene.returned(), Ok(()));
    scene.read_y();
    assert_eq!(scene.returned(), Ok(()));
    // One request was lost. Its repeat and the answer each went straight, and in two steps by the root.
    assert_eq!((scene.total("validations"), scene.total("messages_vouchers")), (1, 7));
}

#[test]
fn a_refusal_makes_no_era_unless_the_root_is_silent() {
    for is_silent in [false, true] {
        let Scene { mut stage, reader, txn, x, .. } = Scene::having_read_x();
        let eras = stage.counter(4, "eras_begun");
        stage.send_call(reader, None, txn, x);
        let call = hears!(stage, x, Invoke).call;
        stage.lose(move |from, to, _| is_silent && (from, to) == (0, 4));
        let result = Abort::new(Reason::Overload, "").into();
        stage.ask(x, Reply { call, result, ..Reply::default() });
        assert_eq!(stage.returned(reader), Err(Reason::Overload));
        if is_silent {
            assert_eq!(stage.next(x), None);
            stage.pass_ms(70);
        }
        assert!(!stage.ended(x));
        assert_eq!(stage.counter(4, "eras_begun"), eras + u64::from(is_silent));
    }
}

#[test]
fn a_confirmation_finds_an_old_copy_although_nothing_else_was_read() {
    // The first finds it by a pledge, and the second by a poll.
    for stage in [Stage::new(HOSTS), Stage::implicit(HOSTS)] {
        let mut scene = Scene::having_read_x_on(stage);
        let confirm = Confirm { tag: 1, txn: scene.txn, within: None };
        scene.stage.ask(scene.reader, confirm);
        assert_eq!(scene.returned(), Ok(()));
        scene.stage.supplant(4, |_| {});
        scene.stage.ask(scene.reader, confirm);
        scene.stage.pass_ms(1000);
        scene.stage.pass_further_patience();
        assert_eq!(scene.returned(), Err(Reason::Failure));
    }
}

#[test]
fn a_handler_is_shown_no_mix_by_its_own_calls() {
    let mut stage = Stage::new(HOSTS);
    let (owner, gateway) = (stage.owner(0), stage.server(0, "gateway"));
    let (x, y) = (stage.server(4, "x"), stage.server(8, "y"));
    let txn = stage.begin(owner);
    stage.send_call(owner, None, txn, gateway);
    let outer = Some(hears!(stage, gateway, Invoke).call);
    stage.call_within(txn, outer, &[gateway, x]);
    stage.lose(|from, to, _| (from, to) == (4, 0));
    stage.kill(x);
    let x = stage.server(4, "x");
    write_both(&mut stage, x, y);
    stage.heal();

    stage.send_call(gateway, outer, txn, y);
    stage.reply_if_called(y);
    assert!(!stage.ended(gateway), "it was handed the new y beside the old x");
    assert_eq!(stage.returned(gateway), Err(Reason::Failure));
}

#[test]
fn a_veto_that_may_rest_on_a_mix_is_not_passed_on() {
    let mut scene = Scene::having_read_x();
    scene.restart_x();
    write_both(&mut scene.stage, scene.x, scene.y);
    scene.stage.send_call(scene.reader, None, scene.txn, scene.y);
    if let Some(Notice::Invoke(Invoke { call, .. })) = scene.stage.next(scene.y) {
        let result = Abort::new(Reason::Vetoed, "x and y do not add up").into();
        scene.stage.ask(scene.y, Reply { call, result, ..Reply::default() });
    }
    let heard = scene.returned();
    assert_eq!(heard, Err(Reason::Failure), "the owner hears a verdict on the old x and the new y");
}

/// Host 0 notices nothing, since its link to host 4 was idle.
#[test]
fn a_reader_is_not_shown_what_was_written_after_its_host_was_set_back() {
    let (mut scene, mut snapshot) = (Scene::having_read_x(), Stage::new(HOSTS));
    let _ = (snapshot.owner(0), snapshot.server(4, "x"));
    scene.stage.set_back(4, snapshot);
    let writer = scene.stage.owner(12);
    let txn = scene.stage.begin(writer);
    scene.stage.send_call(writer, None, txn, scene.x);
    assert_eq!(scene.stage.next(scene.x), None, "it serves as if nobody held the lock");

    scene.stage.pass_ms(RESTART_MS);
    scene.x = scene.stage.server(4, "x");
    write_both(&mut scene.stage, scene.x, scene.y);
    scene.read_y();
    assert_eq!(scene.returned(), Err(Reason::Failure));
}

/// One guardian has missed the read, and another has lost power since. So a reader's pledge must be on their disks.
#[test]
fn nor_if_a_guardian_has_lost_its_memory_too() {
    let [(mut stage, reader, x), (snapshot, ..)] = [(); 2].map(|()| {
        let mut stage = Stage::new(HOSTS);
        let (reader, x) = (stage.owner(0), stage.server(4, "x"));
        stage.pass_ms(1000);
        (stage, reader, x)
    });
    stage.lose(|from, to, _| from == 7 || to == 7);
    let txn = stage.begin(reader);
    stage.call(txn, &[reader, x]);
    stage.lose(|from, to, _| from == 6 || to == 6);
    stage.set_back(4, snapshot);
    stage.restart(5);
    stage.pass_ms(RESTART_MS);
    let writer = stage.owner(12);
    let txn = stage.begin(writer);
    stage.send_call(writer, None, txn, x);
    stage.pass_ms(RESTART_MS);
    assert_eq!(stage.next(x), None, "it serves as if nobody held the lock");
}

/// Host 4 would let go without a new era, since it has forgotten that it vouched for this one.
#[test]
fn nor_if_the_host_has_forgotten_only_that_it_vouched_again() {
    let (mut scene, snapshot) = (Scene::having_read_x(), Scene::having_read_x());
    let (near, other) = (scene.stage.owner(9), scene.stage.server(8, "other"));
    let txn = scene.stage.begin(near);
    scene.stage.call(txn, &[near, other]);
    scene.stage.kill(other);
    scene.read_y();
    assert_eq!((scene.returned(), scene.total("validations") > 0), (Ok(()), true));

    scene.stage.set_back(4, snapshot.stage);
    let writer = scene.stage.owner(12);
    let txn = scene.stage.begin(writer);
    scene.stage.send_call(writer, None, txn, scene.x);
    assert_eq!(scene.stage.next(scene.x), None, "it serves as if it had not vouched");
}

#[test]
fn a_reader_that_is_set_back_with_its_host_is_not_shown_what_followed_its_own_abort() {
    let (mut scene, snapshot) = (Scene::having_read_x(), Scene::having_read_x());
    scene.stage.ask(scene.reader, amalgam_wire::local::Cancel { txn: scene.txn });
    assert!(!scene.stage.ended(scene.x));
    write_both(&mut scene.stage, scene.x, scene.y);
    scene.stage.set_back(0, snapshot.stage);
    scene.read_y();
    assert!(scene.returned().is_err(), "it is shown the new y beside the old x");
}
