//! What a handler is shown after its transaction has lost a lock or has aborted, and who waits for that.
//!
//! The reader is born on host 0, and has read `x` on host 4. A writer from host 12 changes `x`, and `y` on host 8.

use amalgam_wire::{
    Answer, Outcome, Reason, Style, TxnId, Vote,
    local::{Cancel, Issue, Issued, Notice, Recall, Redeem, Reply},
    peer::Message,
};

use crate::stage::{Process, Stage, hears};

struct Scene {
    stage: Stage,
    reader: Process,
    txn: TxnId,
    x: Process,
    y: Process,
    owner: Process,
    writer: TxnId,
}

impl Scene {
    fn new() -> Self {
        let mut stage = Stage::new(16);
        let (reader, x, y) = (stage.owner(0), stage.server(4, "x"), stage.server(8, "y"));
        let owner = stage.owner(12);
        let (txn, writer) = (stage.begin(reader), stage.begin(owner));
        Self { stage, reader, txn, x, y, owner, writer }
    }

    fn having_read_x() -> Self {
        let mut scene = Self::new();
        scene.stage.call(scene.txn, &[scene.reader, scene.x]);
        scene
    }

    /// The handler may be waiting for the writer's lock, or may be slow to ask for it.
    fn leave_call_in_hand(&mut self, server: Process) -> u64 {
        self.stage.send_call(self.reader, None, self.txn, server);
        hears!(self.stage, server, Invoke).call
    }

    /// The server of `x` dies and starts again, and nobody hears of that.
    fn lose_x(&mut self) {
        self.stage.lose(|from, _, message| from == 4 && matches!(message, Message::Objection(_)));
        self.stage.kill(self.x);
        self.x = self.stage.server(4, "x");
    }

    /// Host 4 starts an era, for the sake of some other transaction.
    fn start_era(&mut self) {
        let (owner, other) = (self.stage.owner(12), self.stage.server(4, "other"));
        let txn = self.stage.begin(owner);
        self.stage.call(txn, &[owner, other]);
        self.stage.kill(other);
    }

    /// The writer does its work at both servers. Its owner has yet to take the second reply.
    fn write(&mut self) {
        self.stage.call(self.writer, &[self.owner, self.x]);
        self.stage.send_call(self.owner, None, self.writer, self.y);
        let mut notices = std::iter::from_fn(|| self.stage.next(self.y));
        let Some(Notice::Invoke(invoke)) = notices.find(|it| matches!(it, Notice::Invoke(_)))
        else {
            panic!("the writer is kept from its server")
        };
        self.stage.reply(self.y, invoke.call);
    }

    fn commit(&mut self) {
        assert_eq!(self.stage.returned(self.owner), Ok(()));
        self.stage.commit(self.owner, self.writer);
        [self.x, self.y].into_iter().for_each(|it| self.stage.vote(it, Vote::Recoverable));
        assert_eq!(self.stage.finished(self.owner), Ok(Outcome::Committed));
        assert!(self.stage.ended(self.x) && self.stage.ended(self.y));
    }

    fn lose_x_to_the_writer(&mut self) {
        self.lose_x();
        self.write();
        self.commit();
    }

    fn issue(&mut self, issuer: Process, within: Option<u64>) -> String {
        let (txn, secret) = (self.txn, SECRET);
        self.stage.ask(issuer, Issue { tag: 70, returned_tag: 71, txn, secret, within });
        let Issued { token, .. } = hears!(self.stage, issuer, Issued);
        token
    }

    fn eras(&self) -> u64 {
        (0..16).map(|host| self.stage.counter(host, "eras_begun")).sum()
    }
}

const SECRET: bytes::Bytes = bytes::Bytes::from_static(&[7; 16]);

#[test]
fn a_call_is_not_delivered_if_its_argument_is_older_than_its_servers_data() {
    let mut scene = Scene::having_read_x();
    scene.lose_x_to_the_writer();
    scene.stage.send_call(scene.reader, None, scene.txn, scene.y);
    assert_eq!(scene.stage.next(scene.y), None);
    assert_eq!(scene.stage.returned(scene.reader), Err(Reason::Failure));
}

#[test]
fn nor_is_a_request_with_a_token() {
    let mut scene = Scene::having_read_x();
    scene.lose_x_to_the_writer();
    let token = scene.issue(scene.reader, None);
    scene.stage.ask(scene.y, Redeem { tag: 72, token });
    assert_eq!(scene.stage.finished(scene.y), Err(Reason::Failure));
}

#[test]
fn nor_one_from_a_handler_that_passes_on_what_it_has_read() {
    let mut scene = Scene::new();
    let outer = scene.leave_call_in_hand(scene.x);
    scene.stage.lose(|_, to, message| to == 8 && matches!(message, Message::Call(_)));
    scene.stage.send_call(scene.x, Some(outer), scene.txn, scene.y);
    let (from, to, call) = scene.stage.lost.remove(0);
    scene.stage.lose(|from, _, message| from == 4 && !matches!(message, Message::Replica(_)));
    scene.stage.kill(scene.x);
    scene.stage.heal();
    scene.x = scene.stage.server(4, "x");
    scene.write();
    scene.commit();
    scene.stage.input(to, amalgam_core::Input::Message(from, call));
    assert_eq!(scene.stage.next(scene.y), None);
}

/// The caller knew nothing of `x` when it called for `y`, so only it can tell.
#[test]
fn nobody_is_shown_a_mix_by_two_calls_at_once() {
    for (is_handler, by_token) in [(false, false), (true, false), (true, true)] {
        let mut scene = Scene::new();
        let gateway = scene.stage.styled_server(2, "gateway", Style::Stateless);
        let within = is_handler.then(|| scene.leave_call_in_hand(gateway));
        let caller = if is_handler { gateway } else { scene.reader };
        if by_token {
            let token = scene.issue(caller, within);
            scene.stage.ask(scene.y, Redeem { tag: 72, token });
        } else {
            scene.stage.send_call(caller, within, scene.txn, scene.y);
        }
        let call = hears!(scene.stage, scene.y, Invoke).call;
        scene.stage.call_within(scene.txn, within, &[caller, scene.x]);
        scene.lose_x();
        scene.write();
        scene.commit();
        scene.stage.reply(scene.y, call);
        scene.stage.ask(caller, Recall { txn: scene.txn, secret: SECRET, has_receipt: true });
        assert_eq!(scene.stage.returned(caller), Err(Reason::Failure));
    }
}

/// The owner has not been shown `x`, but a handler has, and has left it with `y`.
#[test]
fn what_a_handler_has_written_elsewhere_rests_on_its_locks() {
    let mut scene = Scene::new();
    let outer = scene.leave_call_in_hand(scene.x);
    scene.stage.call_within(scene.txn, Some(outer), &[scene.x, scene.y]);
    scene.stage.lose(|from, _, message| from == 4 && !matches!(message, Message::Replica(_)));
    scene.stage.kill(scene.x);
    scene.stage.heal();
    scene.x = scene.stage.server(4, "x");
    scene.write();
    scene.commit();
    scene.stage.send_call(scene.reader, None, scene.txn, scene.y);
    assert!(!scene.stage.ended(scene.y));
}

#[test]
fn a_handler_that_is_at_work_is_stopped_before_a_writer_can_commit_beside_it() {
    let mut scene = Scene::having_read_x();
    scene.leave_call_in_hand(scene.y);
    scene.lose_x();
    scene.stage.lose(|from, to, _| (from, to) == (4, 0));
    scene.write();
    assert_eq!(scene.stage.next(scene.owner), None, "the writer could commit");
    scene.stage.pass_ms(250);
    assert!(!scene.stage.ended(scene.y));
    scene.commit();
}

#[test]
fn nor_if_the_writer_has_called_by_a_token() {
    let mut scene = Scene::having_read_x();
    scene.leave_call_in_hand(scene.y);
    let Scene { owner, writer, y, .. } = scene;
    scene.stage.call(writer, &[owner, y]);
    scene.lose_x();
    scene.stage.lose(|from, to, _| (from, to) == (4, 0));
    scene.txn = writer;
    let token = scene.issue(owner, None);
    scene.stage.ask(scene.x, Redeem { tag: 72, token });
    scene.stage.reply_if_called(scene.x);
    scene.stage.ask(owner, Recall { txn: writer, secret: SECRET, has_receipt: true });
    assert_eq!(scene.stage.next(owner), None, "the writer could commit");
    scene.stage.pass_ms(250);
    assert!(!scene.stage.ended(y));
    scene.commit();
}

#[test]
fn nor_can_it_commit_what_a_last_call_has_found() {
    let mut scene = Scene::having_read_x();
    scene.leave_call_in_hand(scene.y);
    let Scene { owner, writer, y, .. } = scene;
    let checker = scene.stage.server(4, "checker");
    scene.stage.call(writer, &[owner, y]);
    scene.stage.send_call(owner, None, writer, checker);
    let call = hears!(scene.stage, checker, Invoke).call;
    let (result, wants_last_call) = (Answer::Reply(Default::default()).into(), Some(true));
    scene.stage.ask(checker, Reply { call, result, wants_last_call, ..Reply::default() });
    assert_eq!(scene.stage.returned(owner), Ok(()));

    scene.lose_x();
    scene.stage.commit(owner, writer);
    scene.stage.reply_if_called(checker);
    assert!(!scene.stage.ended(y));
    hears!(scene.stage, y, Prepare);
}

#[test]
fn a_writer_does_not_wait_for_ever_on_a_handler_whose_earlier_host_is_dead() {
    let mut scene = Scene::new();
    let earlier = scene.stage.server(2, "earlier");
    scene.stage.call(scene.txn, &[scene.reader, earlier]);
    scene.leave_call_in_hand(scene.y);
    scene.stage.crash(2);
    scene.start_era();
    scene.write();
    scene.stage.pass_ms(scene.stage.patience_ms() + 400);
    assert!(!scene.stage.ended(scene.y));
    scene.commit();
}

/// Each host must validate a handler before it clears the era, and needs the other's voucher for that.
#[test]
fn sound_handlers_cost_a_writer_no_time_even_if_their_hosts_wait_for_each_other() {
    let mut scene = Scene::having_read_x();
    let (other, x, y) = (scene.stage.owner(2), scene.x, scene.y);
    let second = scene.stage.begin(other);
    scene.stage.call(second, &[other, y]);
    scene.stage.send_call(other, None, second, x);
    let calls = [hears!(scene.stage, x, Invoke).call, scene.leave_call_in_hand(y)];
    scene.start_era();
    scene.write();
    scene.commit();
    for (server, call, owner) in [(x, calls[0], other), (y, calls[1], scene.reader)] {
        scene.stage.reply(server, call);
        assert_eq!(scene.stage.returned(owner), Ok(()));
    }
}

#[test]
fn a_handlers_host_needs_no_link_to_the_earlier_hosts() {
    let mut scene = Scene::having_read_x();
    let call = scene.leave_call_in_hand(scene.y);
    scene.stage.lose(|from, to, _| matches!((from, to), (4, 8) | (8, 4)));
    scene.start_era();
    scene.write();
    scene.stage.pass_ms(250);
    scene.commit();
    scene.stage.pass_ms(2000);
    scene.stage.reply(scene.y, call);
    assert_eq!(scene.stage.returned(scene.reader), Ok(()));
}

/// The pings of the handler's host were answered only when each outage ended, and so took seconds.
#[test]
fn a_lost_request_for_a_voucher_is_soon_repeated_also_after_long_outages() {
    let mut scene = Scene::new();
    let stage = &mut scene.stage;
    let servers = Vec::from_iter((0..16).filter(|&it| it != 8).map(|it| stage.server(it, "far")));
    for _ in 0..3 {
        stage.lose(|_, to, message| to == 8 && !matches!(message, Message::Replica(_)));
        for &server in &servers {
            let owner = stage.owner(8);
            let txn = stage.begin(owner);
            stage.send_call(owner, None, txn, server);
        }
        stage.pass_ms(4000);
        stage.heal();
        stage.pass_ms(1500);
    }
    (scene.txn, scene.writer) = (stage.begin(scene.reader), stage.begin(scene.owner));
    scene.stage.call(scene.txn, &[scene.reader, scene.x]);
    scene.leave_call_in_hand(scene.y);
    scene.stage.lose(|_, _, message| matches!(message, Message::Inquire(_)));
    scene.start_era();
    scene.write();
    scene.stage.heal();
    scene.stage.pass_ms(1200);
    assert_eq!(scene.stage.counter(8, "handlers_validated"), 1);
    scene.commit();
}

/// Nothing has failed but the word of the abort, which frees `x` and does not reach `y`.
#[test]
fn an_orphan_is_stopped_before_a_writer_can_commit_beside_it() {
    for is_nested in [false, true] {
        let mut scene = Scene::having_read_x();
        if is_nested {
            let gateway = scene.stage.styled_server(2, "gateway", Style::Stateless);
            let outer = scene.leave_call_in_hand(gateway);
            scene.stage.send_call(gateway, Some(outer), scene.txn, scene.y);
            hears!(scene.stage, scene.y, Invoke);
        } else {
            scene.leave_call_in_hand(scene.y);
        }
        scene.stage.lose(|_, to, message| to == 8 && matches!(message, Message::Abort(_)));
        scene.stage.ask(scene.reader, Cancel { txn: scene.txn });
        assert!(!scene.stage.ended(scene.x));

        let Scene { mut stage, owner, writer, x, y, .. } = scene;
        stage.send_call(owner, None, writer, x);
        stage.reply_if_called(x);
        assert_eq!(stage.next(owner), None, "the writer could go on to commit");
        stage.pass_ms(70);
        assert_eq!(stage.returned(owner), Ok(()));
        stage.send_call(owner, None, writer, y);
        stage.reply_if_called(y);
        assert_eq!(stage.next(owner), None, "the writer could commit");
        stage.pass_ms(250);
        assert!(!stage.ended(y));
        assert_eq!(stage.returned(owner), Ok(()));
    }
}

/// The calls go from host 2 to 8 and back, so each of the two hosts waits for the other's answer.
#[test]
fn an_abort_that_reaches_its_orphans_starts_no_era() {
    let mut scene = Scene::having_read_x();
    let (gateway, eras) = (scene.stage.server(2, "gateway"), scene.eras());
    let mut call = scene.leave_call_in_hand(gateway);
    for (from, to) in [(gateway, scene.y), (scene.y, gateway)] {
        scene.stage.send_call(from, Some(call), scene.txn, to);
        call = hears!(scene.stage, to, Invoke).call;
    }
    scene.stage.ask(scene.reader, Cancel { txn: scene.txn });
    assert!(!scene.stage.ended(scene.x));
    scene.stage.call(scene.writer, &[scene.owner, scene.x]);
    scene.stage.pass_ms(200);
    assert_eq!(scene.eras(), eras);
}

#[test]
fn a_bearer_relies_on_all_that_its_issuer_read_before_the_token() {
    let mut scene = Scene::having_read_x();
    let token = scene.issue(scene.reader, None);
    scene.stage.ask(scene.y, Redeem { tag: 72, token });
    hears!(scene.stage, scene.y, Invoke);
    scene.lose_x();
    scene.stage.lose(|from, to, _| from == 4 && matches!(to, 0 | 8));
    scene.write();
    assert_eq!(scene.stage.next(scene.owner), None, "the writer could commit beside the bearer");
}

#[test]
fn a_birth_host_that_is_set_back_leaves_no_orphan_to_be_shown_a_mix() {
    let (snapshot, mut scene) = (Scene::having_read_x(), Scene::having_read_x());
    scene.leave_call_in_hand(scene.y);
    scene.stage.set_back(0, snapshot.stage);
    scene.stage.ask(scene.reader, Cancel { txn: scene.txn });
    assert!(!scene.stage.ended(scene.x));
    scene.stage.lose(|from, to, _| from == 4 && matches!(to, 0 | 8));
    // The replies of `x` wait, until its host has given up on the abort's becoming final.
    scene.stage.pass_ms(100);
    scene.write();
    assert_eq!(scene.stage.next(scene.owner), None, "the writer could commit beside the orphan");
}

/// The reader has read `x`, and calls a relay on host 13. The network holds that call back.
fn calling_a_relay() -> (Scene, Process) {
    let mut scene = Scene::having_read_x();
    let relay = scene.stage.styled_server(13, "relay", Style::Stateless);
    scene.stage.lose(|_, _, message| matches!(message, Message::Call(_)));
    scene.stage.send_call(scene.reader, None, scene.txn, relay);
    (scene, relay)
}

#[test]
fn a_handler_that_is_set_back_with_its_host_passes_on_nothing_from_before_its_abort() {
    for ending in ["reply", "veto", "none"] {
        let [(mut scene, relay, call), (snapshot, ..)] = [(); 2].map(|()| {
            let (mut scene, relay) = calling_a_relay();
            scene.stage.deliver_lost();
            let call = hears!(scene.stage, relay, Invoke).call;
            (scene, relay, call)
        });
        let result = amalgam_wire::Abort::new(Reason::Vetoed, "").into();
        match ending {
            "reply" => scene.stage.reply(relay, call),
            "veto" => scene.stage.ask(relay, Reply { call, result, ..Reply::default() }),
            _ => {}
        }
        scene.stage.ask(scene.reader, Cancel { txn: scene.txn });
        assert!(!scene.stage.ended(scene.x));
        scene.write();
        scene.commit();
        scene.stage.set_back(13, snapshot.stage);
        scene.stage.send_call(relay, Some(call), scene.txn, scene.y);
        assert_eq!(scene.stage.next(scene.y), None, "{ending}");
    }
}

#[test]
fn a_host_that_is_set_back_and_refuses_a_call_that_it_took_leaves_no_orphan_to_be_shown_a_mix() {
    let ((mut scene, relay), (snapshot, _)) = (calling_a_relay(), calling_a_relay());
    let unread = scene.stage.lost.clone();
    scene.stage.deliver_lost();
    let call = hears!(scene.stage, relay, Invoke).call;
    scene.stage.send_call(relay, Some(call), scene.txn, scene.y);
    hears!(scene.stage, scene.y, Invoke);
    scene.stage.set_back(13, snapshot.stage);
    scene.stage.host(13).set_intake(amalgam_core::Intake::Nothing);
    scene.stage.lost = unread;
    scene.stage.deliver_lost();
    assert!(!scene.stage.ended(scene.x));
    scene.stage.lose(|from, to, _| from == 4 && matches!(to, 0 | 8 | 13));
    scene.stage.pass_ms(100);
    scene.write();
    assert_eq!(scene.stage.next(scene.owner), None, "the writer could commit beside the orphan");
}

/// That host has lost a guardian too. So it answers pings, but can pledge no voucher. The writer has nothing to do with it.
#[test]
fn a_writer_does_not_wait_for_ever_on_a_handler_whose_earlier_host_has_a_hung_disk() {
    let mut scene = Scene::new();
    let earlier = scene.stage.server(2, "earlier");
    scene.stage.call(scene.txn, &[scene.reader, earlier]);
    scene.leave_call_in_hand(scene.y);
    scene.start_era();
    scene.stage.crash(5);
    let Scene { mut stage, owner, writer, x, y, .. } = scene;
    stage.hang_disk(2, |stage| {
        stage.call(writer, &[owner, x]);
        stage.send_call(owner, None, writer, y);
        stage.reply_if_called(y);
        stage.pass_ms(2500);
        assert!(!stage.ended(y));
        assert_eq!(stage.returned(owner), Ok(()));
    });
}

/// A branch that keeps moving must repeat its requests all the same.
#[test]
fn nor_on_one_whose_transaction_keeps_making_other_calls() {
    let mut scene = Scene::having_read_x();
    let gateway = scene.stage.styled_server(2, "gateway", Style::Stateless);
    let polled = scene.stage.styled_server(8, "polled", Style::Stateless);
    let within = Some(scene.leave_call_in_hand(gateway));
    scene.leave_call_in_hand(scene.y);
    scene.stage.lose(|from, to, _| matches!((from, to), (4, 8) | (8, 4)));
    scene.start_era();
    scene.write();
    for _ in 0..20 {
        scene.stage.send_call(gateway, within, scene.txn, polled);
        let _ = hears!(scene.stage, polled, Invoke);
        scene.stage.pass_ms(30);
    }
    scene.commit();
}

#[test]
fn an_orphan_is_stopped_also_if_the_lock_was_lost_on_the_birth_host() {
    let mut scene = Scene::new();
    let x = scene.stage.server(0, "x");
    scene.stage.call(scene.txn, &[scene.reader, x]);
    scene.leave_call_in_hand(scene.y);
    scene.stage.lose(|_, to, message| to == 8 && matches!(message, Message::Abort(_)));
    scene.stage.kill(x);
    let Scene { mut stage, owner, writer, y, .. } = scene;
    let x = stage.server(0, "x");
    stage.call(writer, &[owner, y]);
    stage.send_call(owner, None, writer, x);
    stage.reply_if_called(x);
    assert_eq!(stage.next(owner), None, "the writer could commit");
    stage.pass_ms(320);
    assert!(!stage.ended(y));
    assert_eq!(stage.returned(owner), Ok(()));
}

/// The bearer has read `x` itself, and its response tells of that. Meanwhile its issuer reads the new `y`.
#[test]
fn an_issuer_is_not_shown_a_response_that_is_older_than_its_other_reads() {
    for is_handler in [false, true] {
        let mut scene = Scene::new();
        let bearer = scene.stage.styled_server(2, "bearer", Style::Stateless);
        let gateway = scene.stage.styled_server(6, "gateway", Style::Stateless);
        let outer = is_handler.then(|| scene.leave_call_in_hand(gateway));
        let issuer = if is_handler { gateway } else { scene.reader };
        let token = scene.issue(issuer, outer);
        scene.stage.ask(bearer, Redeem { tag: 72, token });
        let call = hears!(scene.stage, bearer, Invoke).call;
        scene.stage.call_within(scene.txn, Some(call), &[bearer, scene.x]);
        scene.lose_x_to_the_writer();
        scene.stage.call_within(scene.txn, outer, &[issuer, scene.y]);
        scene.stage.reply(bearer, call);
        scene.stage.ask(issuer, Recall { txn: scene.txn, secret: SECRET, has_receipt: true });
        assert_eq!(scene.stage.returned(issuer), Err(Reason::Failure));
    }
}

/// The bearer has read `x` from its own data, and its host has been replaced since. The issuer may be there too.
#[test]
fn an_issuer_is_not_shown_a_mix_by_a_bearer_on_an_old_copy() {
    for (birth, makes_pledges) in [(0, true), (0, false), (4, true), (4, false)] {
        let mut stage = if makes_pledges { Stage::new(16) } else { Stage::implicit(16) };
        let (reader, x, y) = (stage.owner(birth), stage.server(4, "x"), stage.server(8, "y"));
        let txn = stage.begin(reader);
        stage.send_call(reader, None, txn, y);
        let call = hears!(stage, y, Invoke).call;
        stage.ask(reader, Issue { tag: 70, returned_tag: 71, txn, secret: SECRET, within: None });
        let token = hears!(stage, reader, Issued).token;
        stage.ask(x, Redeem { tag: 72, token });
        let request = hears!(stage, x, Invoke).call;
        // Nobody learns that the reader's part has gone, and the old copy hears nothing of its successor.
        stage.lose(|_, _, it| matches!(it, Message::Inquire(_)));
        stage.supplant(4, |stage| {
            stage.pass_ms(110);
            let (owner, x) = (stage.owner(12), stage.server(4, "x"));
            stage.transact(owner, &[x, y]);
        });
        stage.lose(|from, to, it| (from == 4 || to == 4) && matches!(it, Message::Replica(_)));
        stage.reply(y, call);
        stage.pass_ms(20);
        stage.reply(x, request);
        stage.ask(reader, Recall { txn, secret: SECRET, has_receipt: true });
        stage.pass_ms(20);
        let shown = std::iter::from_fn(|| stage.next(reader)).filter(is_reply).count();
        assert!(shown < 2, "it is shown the old x beside the new y: {birth}, {makes_pledges}");
    }
}

/// The request goes from host 0 by hosts 2, 0 and 2 again to `y`, and each may pass on what it is sent.
#[test]
fn a_bearer_at_the_end_of_a_chain_of_proxies_relies_on_the_same() {
    let mut scene = Scene::having_read_x();
    let proxies = [(2, "first"), (0, "second"), (2, "third")]
        .map(|(host, name)| scene.stage.styled_server(host, name, Style::Stateless));
    let (txn, mut issuer, mut within) = (scene.txn, scene.reader, None);
    for (byte, bearer) in (0..).zip(proxies.into_iter().chain([scene.y])) {
        let secret = vec![byte; 16].into();
        scene.stage.ask(issuer, Issue { tag: 70, returned_tag: 71, txn, secret, within });
        let Issued { token, .. } = hears!(scene.stage, issuer, Issued);
        scene.stage.ask(bearer, Redeem { tag: 72, token });
        (issuer, within) = (bearer, Some(hears!(scene.stage, bearer, Invoke).call));
    }
    scene.lose_x();
    scene.stage.lose(|from, to, _| from == 4 && matches!(to, 0 | 2 | 8));
    scene.write();
    assert_eq!(scene.stage.next(scene.owner), None, "the writer could commit beside the bearer");
}

#[test]
fn a_request_under_way_holds_up_no_other_reply() {
    let mut scene = Scene::new();
    let local = scene.stage.server(0, "local");
    let token = scene.issue(scene.reader, None);
    scene.stage.ask(scene.y, Redeem { tag: 72, token });
    hears!(scene.stage, scene.y, Invoke);
    scene.stage.lose(|from, to, _| (from, to) == (0, 8));
    scene.stage.call(scene.txn, &[scene.reader, scene.x]);
    let pledges = scene.stage.counter(0, "pledges");
    scene.stage.call(scene.txn, &[scene.reader, local]);
    assert_eq!(scene.stage.counter(0, "pledges"), pledges);
}

#[test]
fn a_birth_host_that_is_set_back_frees_no_lock_of_an_orphan_by_a_commit() {
    let (snapshot, mut scene) = (Scene::having_read_x(), Scene::having_read_x());
    scene.leave_call_in_hand(scene.y);
    scene.stage.set_back(0, snapshot.stage);
    scene.stage.commit(scene.reader, scene.txn);
    assert!(!matches!(scene.stage.next(scene.x), Some(Notice::Prepare(_))));
}

/// The root knows host 4 only by a server without locks, so its call to the relay carries no voucher.
#[test]
fn a_birth_host_that_forgets_a_call_without_vouchers_leaves_no_orphan_to_be_shown_a_mix() {
    let [(mut scene, relay), (snapshot, _)] = [(); 2].map(|()| {
        let mut scene = Scene::new();
        let [clock, relay] = [4, 13].map(|at| scene.stage.styled_server(at, "s", Style::Stateless));
        scene.stage.call(scene.txn, &[scene.reader, clock]);
        (scene, relay)
    });
    let within = Some(scene.leave_call_in_hand(relay));
    scene.stage.call_within(scene.txn, within, &[relay, scene.x]);
    scene.stage.send_call(relay, within, scene.txn, scene.y);
    hears!(scene.stage, scene.y, Invoke);
    scene.stage.set_back(0, snapshot.stage);
    scene.stage.ask(scene.reader, Cancel { txn: scene.txn });
    assert!(!scene.stage.ended(scene.x));
    scene.stage.lose(|from, to, _| from == 4 && matches!(to, 0 | 8 | 13));
    scene.stage.pass_ms(100);
    scene.write();
    assert_eq!(scene.stage.next(scene.owner), None, "the writer could commit beside the orphan");
}

/// In the snapshot the call waits for its pledge, which the guardians have stored.
#[test]
fn a_call_that_waits_for_its_pledge_is_not_taken_for_one_that_never_left() {
    let [mut scene, snapshot] = [(); 2].map(|()| {
        let mut scene = Scene::having_read_x();
        scene.stage.lose(|_, to, it| to == 0 && matches!(it, Message::Replica(_)));
        scene.stage.send_call(scene.reader, None, scene.txn, scene.y);
        scene
    });
    let unread = scene.stage.lost.clone();
    scene.stage.deliver_lost();
    hears!(scene.stage, scene.y, Invoke);
    scene.stage.set_back(0, snapshot.stage);
    scene.stage.lose(|from, to, _| (from, to) == (0, 8));
    scene.stage.ask(scene.reader, Cancel { txn: scene.txn });
    assert!(!scene.stage.ended(scene.x));
    scene.stage.lost = unread;
    scene.stage.hop();
    scene.stage.lose(|from, to, _| (from, to) == (0, 8) || from == 4 && matches!(to, 0 | 8));
    scene.stage.pass_ms(100);
    scene.write();
    assert_eq!(scene.stage.next(scene.owner), None, "the writer could commit beside the orphan");
}

#[test]
fn an_abort_that_overtakes_the_pledge_of_a_call_starts_no_era() {
    let mut scene = Scene::having_read_x();
    let eras = scene.eras();
    scene.stage.lose(|_, to, it| to == 0 && matches!(it, Message::Replica(_)));
    scene.stage.send_call(scene.reader, None, scene.txn, scene.y);
    scene.stage.ask(scene.reader, Cancel { txn: scene.txn });
    assert!(!scene.stage.ended(scene.x));
    scene.stage.deliver_lost();
    assert_eq!(scene.stage.next(scene.y), None);
    scene.stage.call(scene.writer, &[scene.owner, scene.x]);
    scene.stage.pass_ms(200);
    assert_eq!((scene.eras(), scene.stage.status(8).transactions), (eras, 0));
}

/// Host 13 drains, or cannot open. The writer then commits on other hosts.
#[test]
fn a_host_that_is_set_back_and_takes_a_call_that_it_refused_passes_on_nothing_stale() {
    for is_closed in [false, true] {
        let ((mut scene, relay), (snapshot, _)) = (calling_a_relay(), calling_a_relay());
        let unread = std::mem::take(&mut scene.stage.lost);
        if is_closed {
            scene.stage.lose(|from, to, it| [from, to].contains(&13) && is_about_logs(it));
            scene.stage.restart(13);
            scene.stage.lost.clear();
        } else {
            scene.stage.host(13).set_intake(amalgam_core::Intake::Nothing);
        }
        scene.stage.lost = unread.clone();
        scene.stage.hop();
        assert!(!scene.stage.ended(scene.x));
        scene.stage.lose(|from, to, _| [from, to].contains(&13));
        scene.stage.pass_ms(100);
        scene.write();
        scene.commit();
        scene.stage.set_back(13, snapshot.stage);
        scene.stage.lost = unread;
        scene.stage.deliver_lost();
        if let Some(Notice::Invoke(invoke)) = scene.stage.next(relay) {
            scene.stage.send_call(relay, Some(invoke.call), scene.txn, scene.y);
        }
        assert_eq!(scene.stage.next(scene.y), None, "{is_closed}");
    }
}

fn is_about_logs(message: &Message) -> bool {
    matches!(message, Message::Replica(_))
}

/// Eras would add to the load of a jam.
#[test]
fn a_refusal_for_overload_starts_no_era() {
    let mut scene = Scene::having_read_x();
    scene.stage.reconfigure(8, |config| config.transactions_max = 0);
    scene.stage.pass_ms(1000);
    let eras = scene.eras();
    scene.stage.send_call(scene.reader, None, scene.txn, scene.y);
    assert_eq!(scene.stage.returned(scene.reader), Err(Reason::Overload));
    scene.stage.pass_ms(200);
    assert_eq!(scene.eras(), eras);
}

#[test]
fn a_bearers_host_that_is_set_back_does_not_forget_what_its_bearer_relies_on() {
    let [mut scene, snapshot] = [(); 2].map(|()| {
        let mut scene = Scene::having_read_x();
        let token = scene.issue(scene.reader, None);
        scene.stage.ask(scene.y, Redeem { tag: 72, token });
        hears!(scene.stage, scene.y, Invoke);
        scene
    });
    scene.stage.set_back(8, snapshot.stage);
    scene.lose_x();
    scene.stage.lose(|from, to, _| from == 4 && matches!(to, 0 | 8));
    let Scene { mut stage, owner, writer, x, y, .. } = scene;
    stage.call(writer, &[owner, x]);
    stage.send_call(owner, None, writer, y);
    stage.reply_if_called(y);
    assert_eq!(stage.next(owner), None, "the writer could commit beside the bearer");
}

/// The issuer reads `x`, gets a token, and sends a request that tells of `x`. The snapshot is from before
/// the read, or from between the read and the token. A handler reads its own data without a word to its host.
#[test]
fn a_token_is_refused_after_its_issuer_is_set_back_to_before_it() {
    for (is_handler, has_read) in [(false, false), (false, true), (true, false)] {
        let [(mut scene, within), (snapshot, _)] = [(); 2].map(|()| {
            let mut scene = Scene::new();
            scene.x = scene.stage.server(0, "x");
            let within = is_handler.then(|| scene.leave_call_in_hand(scene.x));
            if has_read {
                scene.stage.call(scene.txn, &[scene.reader, scene.x]);
            }
            (scene, within)
        });
        if !is_handler && !has_read {
            scene.stage.call(scene.txn, &[scene.reader, scene.x]);
        }
        let token = scene.issue(if is_handler { scene.x } else { scene.reader }, within);
        assert_request_shows_no_mix(scene, snapshot.stage, token);
    }
}

/// The snapshot has the lock on `x`, so the writer gets that only if it is lost.
#[test]
fn an_issuer_that_is_set_back_to_after_its_token_knows_what_the_request_rests_on() {
    for (is_handler, host) in [(false, 0), (false, 4), (true, 0)] {
        let [(mut scene, token), (snapshot, _)] = [(); 2].map(|()| {
            let mut scene = Scene::new();
            if host == 0 {
                scene.x = scene.stage.server(0, "x");
            }
            let within = is_handler.then(|| scene.leave_call_in_hand(scene.x));
            if !is_handler {
                scene.stage.call(scene.txn, &[scene.reader, scene.x]);
            }
            let token = scene.issue(if is_handler { scene.x } else { scene.reader }, within);
            (scene, token)
        });
        scene.stage.set_back(0, snapshot.stage);
        scene.stage.lose(|_, _, message| matches!(message, Message::Objection(_)));
        scene.stage.kill(scene.x);
        scene.x = scene.stage.server(host, "x");
        scene.write();
        scene.commit();
        scene.stage.ask(scene.y, Redeem { tag: 72, token });
        let is_shown = matches!(scene.stage.next(scene.y), Some(Notice::Invoke(_)));
        assert!(!is_shown, "the bearer is shown the old x beside the new y: {is_handler}, {host}");
    }
}

/// After the set-back the writer commits, unless host 0 is found out and serves it no reply. Then the request arrives.
fn assert_request_shows_no_mix(mut scene: Scene, snapshot: Stage, token: String) {
    scene.stage.set_back(0, snapshot);
    scene.stage.send_call(scene.owner, None, scene.writer, scene.x);
    scene.stage.reply_if_called(scene.x);
    if scene.stage.next(scene.owner).is_some_and(|it| is_reply(&it)) {
        scene.stage.call(scene.writer, &[scene.owner, scene.y]);
        scene.stage.commit(scene.owner, scene.writer);
        scene.stage.vote(scene.y, Vote::Recoverable);
        scene.stage.vote(scene.x, Vote::Recoverable);
        assert!(scene.stage.ended(scene.y));
    }
    scene.stage.ask(scene.y, Redeem { tag: 72, token });
    let is_shown = matches!(scene.stage.next(scene.y), Some(Notice::Invoke(_)));
    assert!(!is_shown, "the bearer is shown the old x beside the new y");
}

fn is_reply(notice: &Notice) -> bool {
    matches!(notice, Notice::Returned(it) if matches!(it.result.answer, Some(Answer::Reply(_))))
}

/// In the snapshot the call to `x` has left, so the second history has no voucher of host 4.
#[test]
fn a_token_is_refused_after_its_issuer_forgets_a_return_from_another_host() {
    let [(mut scene, call), (snapshot, _)] = [(); 2].map(|()| {
        let mut scene = Scene::new();
        let call = scene.leave_call_in_hand(scene.x);
        (scene, call)
    });
    scene.stage.reply(scene.x, call);
    assert_eq!(scene.stage.returned(scene.reader), Ok(()));
    let token = scene.issue(scene.reader, None);
    scene.stage.set_back(0, snapshot.stage);
    scene.lose_x_to_the_writer();
    scene.stage.ask(scene.y, Redeem { tag: 72, token });
    let is_shown = matches!(scene.stage.next(scene.y), Some(Notice::Invoke(_)));
    assert!(!is_shown, "the bearer is shown the old x beside the new y");
}

/// The source of random numbers goes back with the machine.
#[test]
fn a_token_is_refused_in_a_second_history_that_draws_the_same_secret() {
    let [mut scene, snapshot] = [(); 2].map(|()| {
        let mut scene = Scene::new();
        scene.x = scene.stage.server(0, "x");
        scene
    });
    scene.stage.call(scene.txn, &[scene.reader, scene.x]);
    let stale = scene.issue(scene.reader, None);
    scene.stage.set_back(0, snapshot.stage);
    scene.stage.pass_ms(1);
    scene.write();
    scene.commit();
    scene.stage.call(scene.txn, &[scene.reader, scene.x]);
    let token = scene.issue(scene.reader, None);
    scene.stage.ask(scene.y, Redeem { tag: 72, token: stale });
    let _ = hears!(scene.stage, scene.y, Refused);
    scene.stage.ask(scene.y, Redeem { tag: 72, token });
    let _ = hears!(scene.stage, scene.y, Invoke);
}
