//! What a handler is shown after its transaction has lost a lock or has aborted, and who waits for that.
//!
//! A handler that is called from a machine which was rolled back may be shown a mix. Its work must never commit,
//! and its `confirm` must fail.

use amalgam_core::{Input, Intake};
use amalgam_wire::{
    Answer, Reason, Vote,
    local::{Issue, Reply},
    peer::Message,
};

use crate::{
    scene::{Cast, HOSTS, Scene, Servers, casts},
    stage::{Process, Stage, hears},
};

#[test]
fn a_call_is_not_delivered_if_its_argument_is_older_than_its_servers_data() {
    for mut scene in casts().map(Scene::having_read_x) {
        scene.lose_x_to_the_writer();
        scene.stage.send_call(scene.reader, None, scene.txn, scene.y);
        assert_eq!(scene.invoked(scene.y, scene.txn), None);
        assert_eq!(scene.returned(scene.reader), Some(Err(Reason::Failure)));
    }
}

#[test]
fn a_request_with_a_token_is_turned_away_if_it_is_older_than_its_servers_data() {
    for mut scene in casts().map(Scene::having_read_x) {
        scene.lose_x_to_the_writer();
        let token = scene.issue(scene.txn, scene.reader, None);
        assert_eq!(scene.redeem(scene.txn, scene.y, token), None);
        assert!(scene.is_turned_away(scene.y));
    }
}

#[test]
fn a_late_call_is_not_delivered_if_it_passes_on_what_a_handler_has_read() {
    for mut scene in casts().map(Scene::new) {
        let outer = scene.leave_call_in_hand(scene.x);
        scene.stage.lose(|_, to, message| to == 8 && matches!(message, Message::Call(_)));
        scene.stage.send_call(scene.x, Some(outer), scene.txn, scene.y);
        let (from, to, call) = scene.stage.lost.remove(0);
        lose_x_in_silence(&mut scene);
        scene.write();
        scene.stage.input(to, Input::Message(from, call));
        assert_eq!(scene.invoked(scene.y, scene.txn), None);
    }
}

/// All that host 4 says of it is lost.
fn lose_x_in_silence(scene: &mut Scene) {
    scene.stage.lose(|from, _, message| from == 4 && !is_about_logs(message));
    scene.x = scene.lose_lock(scene.x);
    scene.stage.heal();
}

/// The caller knew nothing of `x` when it called for `y`, so only it can tell.
#[test]
fn nobody_is_shown_a_mix_by_two_calls_at_once() {
    for (is_handler, by_token) in [(false, false), (true, false), (true, true)] {
        for mut scene in casts().map(Scene::new) {
            let (gateway, txn) = (scene.stateless(2, "gateway"), scene.txn);
            let within = is_handler.then(|| scene.leave_call_in_hand(gateway));
            let caller = if is_handler { gateway } else { scene.reader };
            let call = if by_token {
                let token = scene.issue(txn, caller, within);
                scene.redeem(txn, scene.y, token).unwrap()
            } else {
                scene.start_call(txn, caller, within, scene.y)
            };
            scene.call(txn, caller, within, scene.x);
            scene.lose_x_to_the_writer();
            scene.reply(scene.y, txn, call);
            scene.recall(txn, caller);
            assert_eq!(scene.returned(caller), Some(Err(Reason::Failure)));
        }
    }
}

/// The owner has not been shown `x`, but a handler has, and has left it with `y`.
#[test]
fn what_a_handler_has_written_elsewhere_rests_on_its_locks() {
    for mut scene in casts().map(Scene::new) {
        let outer = scene.leave_call_in_hand(scene.x);
        scene.call(scene.txn, scene.x, Some(outer), scene.y);
        lose_x_in_silence(&mut scene);
        scene.write();
        scene.stage.send_call(scene.reader, None, scene.txn, scene.y);
        assert_eq!(scene.invoked(scene.y, scene.txn), None);
        scene.wait_for_abort(scene.y);
    }
}

#[test]
fn a_handler_that_is_at_work_is_stopped_before_a_writer_ends_beside_it() {
    for mut scene in casts().map(Scene::having_read_x) {
        scene.leave_call_in_hand(scene.y);
        scene.lose_x();
        scene.stage.lose(|from, to, _| (from, to) == (4, 0));
        scene.write();
        scene.assert_stopped_in_time();
    }
}

/// The reader's host hears nothing, and the return of `x` goes to the writer's host.
#[test]
fn a_handler_is_stopped_in_time_if_the_host_of_its_lock_has_restarted() {
    for is_daemon_only in [false, true] {
        for mut scene in casts().map(Scene::having_read_x) {
            scene.leave_call_in_hand(scene.y);
            scene
                .stage
                .lose(|_, to, it| matches!(it, Message::Cancel(_) | Message::Abort(_)) && to == 8);
            match is_daemon_only {
                true => scene.stage.restart_daemon(4),
                false => scene.stage.restart(4),
            }
            scene.x = scene.server(4);
            scene.write();
            scene.assert_stopped_in_time();
        }
    }
}

#[test]
fn a_handler_is_stopped_in_time_if_the_writer_has_called_by_a_token() {
    for mut scene in casts().map(Scene::having_read_x) {
        scene.leave_call_in_hand(scene.y);
        let (owner, writer) = (scene.owner, scene.writer);
        scene.call(writer, owner, None, scene.y);
        scene.lose_x();
        scene.stage.lose(|from, to, _| (from, to) == (4, 0));
        let token = scene.issue(writer, owner, None);
        let call = scene.redeem(writer, scene.x, token).unwrap();
        scene.reply(scene.x, writer, call);
        scene.recall(writer, owner);
        assert_eq!(scene.returned(owner), Some(Ok(())));
        scene.commit();
        scene.assert_stopped_in_time();
    }
}

#[test]
fn a_handler_is_stopped_in_time_if_only_a_last_call_has_found_the_lock_free() {
    for mut scene in casts().map(Scene::having_read_x) {
        scene.leave_call_in_hand(scene.y);
        let (owner, writer, checker) =
            (scene.owner, scene.writer, scene.stage.server(4, "checker"));
        scene.call(writer, owner, None, scene.y);
        let call = scene.start_call(writer, owner, None, checker);
        let (result, wants_last_call) = (Answer::Reply(Default::default()).into(), Some(true));
        scene.stage.ask(checker, Reply { call, result, wants_last_call, ..Reply::default() });
        assert_eq!(scene.returned(owner), Some(Ok(())));

        scene.lose_x();
        scene.stage.commit(owner, writer);
        scene.stage.reply_if_called(checker);
        [checker, scene.y]
            .into_iter()
            .for_each(|it| scene.vote_if_asked(it, writer, Vote::Recoverable));
        assert_eq!(scene.ended(scene.y, writer), Some(true));
        scene.assert_stopped_in_time();
    }
}

/// Hosts 0 and 4 know that host 2 has restarted, and that stops the reader there. It says nothing to `y`, whose call
/// came before the reader went to host 2.
#[test]
fn a_handler_is_stopped_in_time_if_it_does_not_rest_on_the_host_that_has_doomed_its_transaction() {
    for mut scene in casts().map(Scene::having_read_x) {
        scene.leave_call_in_hand(scene.y);
        let later = scene.stage.server(2, "later");
        scene.read(later);
        scene.stage.lose(|from, to, _| matches!((from, to), (0, 8) | (8, 0)));
        scene.stage.restart(2);
        let messenger = scene.stage.owner(2);
        let (txn, other) = (scene.stage.begin(messenger), scene.stateless(0, "other"));
        scene.call(txn, messenger, None, other);
        scene.wait_for_abort(scene.x);
        scene.write();
        scene.assert_stopped_in_time();
    }
}

#[test]
fn a_writer_does_not_wait_for_a_handler_whose_earlier_host_is_dead() {
    for mut scene in casts().map(Scene::new) {
        let earlier = scene.stage.server(2, "earlier");
        scene.read(earlier);
        scene.leave_call_in_hand(scene.y);
        scene.stage.crash(2);
        scene.make_news();
        scene.write();
        scene.stage.pass_ms(scene.stage.patience_ms() + 400);
        assert_eq!(scene.ended(scene.y, scene.txn), Some(false));
    }
}

#[test]
fn news_stops_no_sound_handler_and_costs_a_writer_no_time() {
    for mut scene in casts().map(Scene::having_read_x) {
        let (other, x, y) = (scene.stage.owner(2), scene.x, scene.y);
        let second = scene.stage.begin(other);
        scene.call(second, other, None, y);
        let calls = [scene.start_call(second, other, None, x), scene.leave_call_in_hand(y)];
        scene.make_news();
        scene.write();
        for (server, txn, call, owner) in
            [(x, second, calls[0], other), (y, scene.txn, calls[1], scene.reader)]
        {
            scene.reply(server, txn, call);
            assert_eq!(scene.returned(owner), Some(Ok(())));
        }
    }
}

#[test]
fn a_handlers_host_needs_no_link_to_the_earlier_hosts() {
    for mut scene in casts().map(Scene::having_read_x) {
        let call = scene.leave_call_in_hand(scene.y);
        scene.stage.lose(|from, to, _| matches!((from, to), (4, 8) | (8, 4)));
        scene.make_news();
        scene.write();
        scene.stage.pass_ms(2250);
        scene.reply(scene.y, scene.txn, call);
        assert_eq!(scene.returned(scene.reader), Some(Ok(())));
    }
}

/// Host 8 has missed the message that brought the news, and later ones carry only a digest.
fn miss_the_news(scene: &mut Scene) {
    let (owner, writer) = (scene.owner, scene.writer);
    scene.call(writer, owner, None, scene.y);
    scene.lose_x();
    scene.call(writer, owner, None, scene.x);
    let (other, desk) = (scene.stage.owner(12), scene.stateless(8, "desk"));
    let txn = scene.stage.begin(other);
    scene.stage.lose(|from, to, _| (from, to) == (12, 8) || (from, to) == (4, 0));
    scene.stage.send_call(other, None, txn, desk);
    scene.stage.lost.clear();
}

#[test]
fn a_host_that_has_missed_an_update_of_the_news_gets_it_before_the_writer_ends() {
    for mut scene in casts().map(Scene::having_read_x) {
        scene.leave_call_in_hand(scene.y);
        miss_the_news(&mut scene);
        scene.stage.lose(|from, to, _| (from, to) == (4, 0));
        let asked = scene.stage.counter(8, "news_asked_for");
        scene.commit();
        scene.assert_stopped_in_time();
        let has_asked = scene.stage.counter(8, "news_asked_for") > asked;
        assert!(has_asked || scene.cast.servers == Servers::StoresThatDie);
    }
}

/// The pings of the handler's host were answered only when each outage ended, and so took seconds.
#[test]
fn a_lost_request_for_the_news_is_soon_repeated_also_after_long_outages() {
    for cast in casts().filter(|it| !it.is_warm && !it.writes_y_first) {
        let mut stage = Stage::new(HOSTS);
        let far = (0..HOSTS).filter(|&it| it != 8).map(|it| stage.server(it, "far"));
        let servers = Vec::from_iter(far);
        for _ in 0..3 {
            stage.lose(|_, to, message| to == 8 && !is_about_logs(message));
            for &server in &servers {
                let owner = stage.owner(8);
                let txn = stage.begin(owner);
                stage.send_call(owner, None, txn, server);
            }
            stage.pass_ms(4000);
            stage.heal();
            stage.pass_ms(1500);
        }
        let mut scene = Scene::on(stage, cast, 0);
        let (owner, writer, y) = (scene.owner, scene.writer, scene.y);
        scene.read(scene.x);
        scene.leave_call_in_hand(y);
        miss_the_news(&mut scene);
        scene.stage.lose(|from, to, it| (from, to) == (4, 0) || matches!(it, Message::AskNews(_)));
        scene.stage.send_call(owner, None, writer, y);
        scene.stage.lose(|from, to, _| (from, to) == (4, 0));
        scene.stage.pass_ms(1200);
        let call = scene.invoked(y, writer).expect("the call is still held, or was dropped");
        scene.reply(y, writer, call);
        assert_eq!(scene.returned(owner), Some(Ok(())));
        scene.commit();
        scene.assert_stopped_in_time();
    }
}

/// Nothing has failed but the word of the abort, which does not reach `y`.
#[test]
fn a_cancel_that_is_never_answered_frees_no_lock_until_it_has_made_news() {
    for is_nested in [false, true] {
        for mut scene in casts().map(Scene::having_read_x) {
            if is_nested {
                let gateway = scene.stateless(2, "gateway");
                let outer = scene.leave_call_in_hand(gateway);
                scene.start_call(scene.txn, gateway, Some(outer), scene.y);
            } else {
                scene.leave_call_in_hand(scene.y);
            }
            scene
                .stage
                .lose(|_, to, it| to == 8 && matches!(it, Message::Cancel(_) | Message::Abort(_)));
            scene.cancel();
            assert_eq!(scene.ended(scene.x, scene.txn), None, "the lock goes before the handler");
            scene.stage.pass_ms(70);
            assert_eq!(scene.ended(scene.x, scene.txn), Some(false));
            assert!(!scene.is_stopped(scene.y));
            scene.write();
            scene.assert_stopped_in_time();
        }
    }
}

/// The calls go from host 2 to 8 and back, so each of the two hosts waits for the other's answer.
#[test]
fn an_abort_that_reaches_its_handlers_frees_its_locks_at_once() {
    for mut scene in casts().map(Scene::having_read_x) {
        let gateway = scene.server(2);
        let mut call = scene.leave_call_in_hand(gateway);
        for (from, to) in [(gateway, scene.y), (scene.y, gateway)] {
            call = scene.start_call(scene.txn, from, Some(call), to);
        }
        scene.cancel();
        assert_eq!(scene.ended(scene.x, scene.txn), Some(false));
        scene.write();
        scene.assert_stopped_in_time();
        scene.stage.pass_ms(200);
        // A plain server cannot stop a handler and keep its locks.
        assert!(scene.total("declared_dead") == 0 || scene.cast.servers == Servers::Plain);
        assert!(scene.stage.is_idle());
    }
}

#[test]
fn a_bearer_relies_on_all_that_its_issuer_read_before_the_token() {
    for mut scene in casts().map(Scene::having_read_x) {
        let token = scene.issue(scene.txn, scene.reader, None);
        scene.redeem(scene.txn, scene.y, token).unwrap();
        scene.lose_x();
        scene.stage.lose(|from, to, _| from == 4 && matches!(to, 0 | 8));
        scene.write();
        scene.assert_stopped_in_time();
    }
}

/// The request goes from host 0 by hosts 2, 0 and 2 again to `y`, and each may pass on what it is sent.
#[test]
fn a_bearer_at_the_end_of_a_chain_of_proxies_relies_on_the_same() {
    for mut scene in casts().map(Scene::having_read_x) {
        let proxies =
            [(2, "first"), (0, "second"), (2, "third")].map(|(at, name)| scene.stateless(at, name));
        let (txn, mut issuer, mut within) = (scene.txn, scene.reader, None);
        for (byte, bearer) in (0..).zip(proxies.into_iter().chain([scene.y])) {
            let secret = vec![byte; 16].into();
            scene.stage.ask(
                issuer,
                Issue { tag: 70, returned_tag: 71, txn, secret, within, tasks: vec![] },
            );
            let token = hears!(scene.stage, issuer, Issued).token;
            (issuer, within) = (bearer, Some(scene.redeem(txn, bearer, token).unwrap()));
        }
        scene.lose_x();
        scene.stage.lose(|from, to, _| from == 4 && matches!(to, 0 | 2 | 8));
        scene.write();
        scene.assert_stopped_in_time();
    }
}

/// That host has lost a guardian too, so it can force nothing. The writer has nothing to do with it.
#[test]
fn a_writer_does_not_wait_for_a_handler_whose_earlier_host_has_a_hung_disk() {
    for mut scene in casts().map(Scene::new) {
        let earlier = scene.stage.server(2, "earlier");
        scene.read(earlier);
        scene.leave_call_in_hand(scene.y);
        scene.make_news();
        scene.stage.crash(5);
        let Scene { mut stage, owner, x, y, .. } = scene;
        stage.hang_disk(2, |stage| _ = stage.transact(owner, &[x, y]));
    }
}

#[test]
fn a_writer_does_not_wait_for_a_handler_whose_transaction_keeps_making_other_calls() {
    for mut scene in casts().map(Scene::having_read_x) {
        let (gateway, polled) = (scene.stateless(2, "gateway"), scene.stateless(8, "polled"));
        let within = Some(scene.leave_call_in_hand(gateway));
        scene.leave_call_in_hand(scene.y);
        scene.stage.lose(|from, to, _| matches!((from, to), (4, 8) | (8, 4)));
        scene.make_news();
        for _ in 0..20 {
            scene.start_call(scene.txn, gateway, within, polled);
            scene.stage.pass_ms(30);
        }
        scene.write();
    }
}

#[test]
fn a_handler_is_stopped_in_time_if_the_lock_was_lost_on_the_birth_host() {
    for mut scene in casts().map(Scene::new) {
        scene.x = scene.server(0);
        scene.read(scene.x);
        scene.leave_call_in_hand(scene.y);
        scene
            .stage
            .lose(|_, to, it| to == 8 && matches!(it, Message::Cancel(_) | Message::Abort(_)));
        scene.x = scene.lose_lock(scene.x);
        scene.write();
        scene.assert_stopped_in_time();
    }
}

/// The bearer has read `x` itself, and its response tells of that. Meanwhile its issuer asks for the new `y`.
#[test]
fn an_issuer_is_not_shown_a_response_that_is_older_than_its_other_reads() {
    for is_handler in [false, true] {
        for mut scene in casts().map(Scene::new) {
            let (bearer, gateway) = (scene.stateless(2, "bearer"), scene.stateless(6, "gateway"));
            let (txn, outer) = (scene.txn, is_handler.then(|| scene.leave_call_in_hand(gateway)));
            let issuer = if is_handler { gateway } else { scene.reader };
            let token = scene.issue(txn, issuer, outer);
            let call = scene.redeem(txn, bearer, token).unwrap();
            scene.call(txn, bearer, Some(call), scene.x);
            scene.lose_x_to_the_writer();
            scene.try_call(txn, issuer, outer, scene.y);
            scene.reply(bearer, txn, call);
            scene.recall(txn, issuer);
            let shown = [(); 2].map(|()| scene.wait_for_return(issuer));
            assert_eq!(shown[1], Err(Reason::Failure));
        }
    }
}

/// The bearer has read `x` from its own data, and its host has been replaced since. The issuer may be there too.
#[test]
fn an_issuer_is_not_shown_a_mix_by_a_bearer_on_an_old_copy() {
    for birth in [0, 4] {
        for mut scene in casts().map(|cast| Scene::on(Stage::new(HOSTS), cast, birth)) {
            let (reader, txn, x, y) = (scene.reader, scene.txn, scene.x, scene.y);
            let call = scene.leave_call_in_hand(y);
            let token = scene.issue(txn, reader, None);
            let request = scene.redeem(txn, x, token).unwrap();
            // Nobody learns that the reader's part has gone, and the old copy hears nothing of its successor.
            scene.stage.lose(|_, _, it| matches!(it, Message::Inquire(_) | Message::Probe(_)));
            scene.while_replaced(4, |scene| {
                scene.x = scene.server(4);
                scene.write();
            });
            scene.stage.lose(|from, to, it| (from == 4 || to == 4) && is_about_logs(it));
            scene.reply(y, txn, call);
            scene.stage.pass_ms(20);
            scene.reply(x, txn, request);
            scene.recall(txn, reader);
            scene.stage.pass_ms(20);
            let shown = std::iter::from_fn(|| scene.returned(reader)).filter(Result::is_ok).count();
            assert!(shown < 2, "it is shown the old x beside the new y: {birth}");
        }
    }
}

#[test]
fn a_request_under_way_holds_up_no_other_reply() {
    for mut scene in casts().map(Scene::new) {
        let local = scene.server(0);
        let token = scene.issue(scene.txn, scene.reader, None);
        scene.redeem(scene.txn, scene.y, token).unwrap();
        scene.stage.lose(|from, to, _| (from, to) == (0, 8));
        scene.read(scene.x);
        scene.read(local);
    }
}

/// News would add to the load of a jam.
#[test]
fn a_refusal_for_overload_makes_no_news() {
    for mut scene in casts().map(Scene::having_read_x) {
        scene.stage.reconfigure(8, |config| config.transactions_max = 0);
        scene.stage.pass_ms(1000);
        scene.stage.send_call(scene.reader, None, scene.txn, scene.y);
        assert_eq!(scene.returned(scene.reader), Some(Err(Reason::Overload)));
        scene.stage.pass_ms(200);
        assert_eq!(scene.total("declared_dead"), 0);
    }
}

#[test]
fn an_abort_that_overtakes_the_proof_of_a_call_makes_no_news() {
    for mut scene in casts().map(Scene::having_read_x) {
        scene.stage.lose(|_, to, it| to == 0 && is_about_logs(it));
        scene.leave_call_in_hand(scene.y);
        scene.cancel();
        assert!(scene.is_stopped(scene.y));
        scene.stage.deliver_lost();
        assert_eq!(scene.ended(scene.x, scene.txn), Some(false));
        scene.write();
        scene.stage.pass_ms(200);
        assert_eq!((scene.total("declared_dead"), scene.stage.status(8).transactions), (0, 0));
    }
}

fn is_about_logs(message: &Message) -> bool {
    matches!(message, Message::Replica(_) | Message::Witnessed(_))
}

/// A scene, and its twin, which stays as it is and so serves as a snapshot.
fn twins<T>(cast: Cast, prologue: impl Fn(&mut Scene) -> T) -> (Scene, Stage, T) {
    let [(scene, result), (snapshot, _)] = [(); 2].map(|()| {
        let mut scene = Scene::new(cast);
        let result = prologue(&mut scene);
        (scene, result)
    });
    (scene, snapshot.stage, result)
}

/// The reader's host aborts it, and knows of no handler.
fn assert_abort_leaves_no_orphan(scene: &mut Scene) {
    scene.cancel();
    scene.wait_for_abort(scene.x);
    scene.stage.lose(|from, to, _| from == 4 && matches!(to, 0 | 8 | 13));
    scene.write();
    scene.assert_stopped_in_time();
}

#[test]
fn a_birth_host_that_is_set_back_leaves_no_orphan_to_be_shown_a_mix() {
    for (mut scene, snapshot, ()) in casts().map(|cast| twins(cast, |it| it.read(it.x))) {
        scene.leave_call_in_hand(scene.y);
        scene.stage.set_back(0, snapshot);
        assert_abort_leaves_no_orphan(&mut scene);
    }
}

#[test]
fn a_birth_host_that_is_set_back_frees_no_lock_of_an_orphan_by_a_commit() {
    for (mut scene, snapshot, ()) in casts().map(|cast| twins(cast, |it| it.read(it.x))) {
        scene.leave_call_in_hand(scene.y);
        scene.stage.set_back(0, snapshot);
        scene.stage.commit(scene.reader, scene.txn);
        assert_eq!(scene.stage.next(scene.x), None);
    }
}

/// The root knows host 4 only by a server without locks.
#[test]
fn a_birth_host_that_forgets_its_call_to_a_relay_leaves_no_orphan_to_be_shown_a_mix() {
    for cast in casts() {
        let (mut scene, snapshot, relay) = twins(cast, |scene| {
            let [clock, relay] = [4, 13].map(|host| scene.stateless(host, "s"));
            scene.read(clock);
            relay
        });
        let within = Some(scene.leave_call_in_hand(relay));
        scene.call(scene.txn, relay, within, scene.x);
        scene.start_call(scene.txn, relay, within, scene.y);
        scene.stage.set_back(0, snapshot);
        assert_abort_leaves_no_orphan(&mut scene);
    }
}

/// In the snapshot the root has yet to hear that its guardians hold the call. Afterwards it cannot reach `y`.
#[test]
fn a_call_that_waits_for_its_proof_is_not_taken_for_one_that_never_left() {
    for cast in casts() {
        let (mut scene, snapshot, _) = twins(cast, |scene| {
            scene.read(scene.x);
            scene.stage.lose(|_, to, it| to == 0 && is_about_logs(it));
            scene.leave_call_in_hand(scene.y)
        });
        let unread = scene.stage.lost.clone();
        scene.stage.deliver_lost();
        scene.stage.set_back(0, snapshot);
        scene.stage.lose(|from, to, _| (from, to) == (0, 8));
        scene.stage.lost = unread;
        scene.stage.hop();
        assert_abort_leaves_no_orphan(&mut scene);
    }
}

/// The reader has read `x`, and calls a relay on host 13. The network holds that call back.
fn call_a_relay(scene: &mut Scene) -> Process {
    scene.read(scene.x);
    let relay = scene.stateless(13, "relay");
    scene.stage.lose(|_, _, message| matches!(message, Message::Call(_)));
    scene.stage.send_call(scene.reader, None, scene.txn, relay);
    relay
}

/// A handler on a host that was set back passes the old `x` on to `y`.
fn assert_stale_call_comes_to_nothing(scene: &mut Scene, relay: Process, outer: u64) {
    let (txn, y) = (scene.txn, scene.y);
    scene.stage.send_call(relay, Some(outer), txn, y);
    if let Some(call) = scene.invoked(y, txn) {
        scene.confirm(y, Some(call));
        assert_eq!(scene.wait_for_return(y), Err(Reason::Failure), "a mix is confirmed");
        scene.reply(y, txn, call);
        scene.wait_for_abort(y);
    }
}

#[test]
fn what_a_handler_that_is_set_back_passes_on_from_before_its_abort_comes_to_nothing() {
    for ending in ["reply", "veto", "none"] {
        for cast in casts() {
            let (mut scene, snapshot, (relay, call)) = twins(cast, |scene| {
                let relay = call_a_relay(scene);
                scene.stage.deliver_lost();
                (relay, scene.invoked(relay, scene.txn).unwrap())
            });
            match ending {
                "reply" => scene.reply(relay, scene.txn, call),
                "veto" => scene.refuse(relay, call, Reason::Vetoed),
                _ => {}
            }
            scene.cancel();
            assert_eq!(scene.ended(scene.x, scene.txn), Some(false));
            scene.write();
            scene.stage.set_back(13, snapshot);
            assert_stale_call_comes_to_nothing(&mut scene, relay, call);
        }
    }
}

/// Host 13 has logged nothing for the call, and so can refuse it with a proof.
#[test]
fn the_orphan_of_a_host_that_is_set_back_and_refuses_a_call_that_it_took_comes_to_nothing() {
    for (mut scene, snapshot, relay) in casts().map(|cast| twins(cast, call_a_relay)) {
        let (txn, y, unread) = (scene.txn, scene.y, scene.stage.lost.clone());
        scene.stage.deliver_lost();
        let outer = scene.invoked(relay, txn);
        let call = scene.start_call(txn, relay, outer, y);
        scene.stage.set_back(13, snapshot);
        scene.stage.host(13).set_intake(Intake::Nothing);
        scene.stage.lost = unread;
        scene.stage.deliver_lost();
        scene.wait_for_abort(scene.x);
        scene.write();
        scene.confirm(y, Some(call));
        assert_eq!(scene.wait_for_return(y), Err(Reason::Failure), "a mix is confirmed");
        scene.wait_for_abort(y);
    }
}

/// Host 13 drains, or cannot open. The writer then commits on other hosts.
#[test]
fn what_a_host_that_is_set_back_does_for_a_call_that_it_had_refused_comes_to_nothing() {
    for is_closed in [false, true] {
        for (mut scene, snapshot, relay) in casts().map(|cast| twins(cast, call_a_relay)) {
            let unread = std::mem::take(&mut scene.stage.lost);
            if is_closed {
                scene.stage.lose(|from, to, it| [from, to].contains(&13) && is_about_logs(it));
                scene.stage.restart(13);
                scene.stage.lost.clear();
            } else {
                scene.stage.host(13).set_intake(Intake::Nothing);
            }
            scene.stage.lost = unread.clone();
            scene.stage.hop();
            assert_eq!(scene.ended(scene.x, scene.txn), Some(false));
            scene.stage.lose(|from, to, _| [from, to].contains(&13));
            scene.stage.pass_ms(100);
            scene.write();
            scene.stage.set_back(13, snapshot);
            scene.stage.lost = unread;
            scene.stage.deliver_lost();
            if let Some(outer) = scene.invoked(relay, scene.txn) {
                assert_stale_call_comes_to_nothing(&mut scene, relay, outer);
            }
        }
    }
}

#[test]
fn a_bearers_host_that_is_set_back_does_not_forget_what_its_bearer_relies_on() {
    for cast in casts() {
        let (mut scene, snapshot, _) = twins(cast, |scene| {
            scene.read(scene.x);
            let token = scene.issue(scene.txn, scene.reader, None);
            scene.redeem(scene.txn, scene.y, token).unwrap()
        });
        scene.stage.set_back(8, snapshot);
        scene.lose_x();
        scene.stage.lose(|from, to, _| from == 4 && matches!(to, 0 | 8));
        scene.write();
        scene.assert_stopped_in_time();
    }
}

/// The issuer reads `x`, gets a token, and sends a request that tells of `x`. The snapshot is from before
/// the read, or from between the read and the token. A handler reads its own data without a word to its host.
#[test]
fn a_token_is_refused_after_its_issuer_is_set_back_to_before_it() {
    for (is_handler, has_read) in [(false, false), (false, true), (true, false)] {
        for cast in casts() {
            let (mut scene, snapshot, within) = twins(cast, |scene| {
                scene.x = scene.server(0);
                if has_read {
                    scene.read(scene.x);
                }
                is_handler.then(|| scene.leave_call_in_hand(scene.x))
            });
            if !is_handler && !has_read {
                scene.read(scene.x);
            }
            let token =
                scene.issue(scene.txn, if is_handler { scene.x } else { scene.reader }, within);
            scene.stage.set_back(0, snapshot);
            // The writer commits, unless host 0 is found out and has no return proved.
            scene.try_call(scene.writer, scene.owner, None, scene.x);
            if scene.returned(scene.owner) == Some(Ok(())) {
                scene.call(scene.writer, scene.owner, None, scene.y);
                scene.commit();
            }
            assert_eq!(scene.redeem(scene.txn, scene.y, token), None, "the bearer is shown a mix");
        }
    }
}

/// The snapshot has the lock on `x`, so the writer gets that only if it is lost.
#[test]
fn an_issuer_that_is_set_back_to_after_its_token_knows_what_the_request_rests_on() {
    for (is_handler, host) in [(false, 0), (false, 4), (true, 0)] {
        for cast in casts() {
            let (mut scene, snapshot, token) = twins(cast, |scene| {
                if host == 0 {
                    scene.x = scene.server(0);
                }
                let within = is_handler.then(|| scene.leave_call_in_hand(scene.x));
                if !is_handler {
                    scene.read(scene.x);
                }
                scene.issue(scene.txn, if is_handler { scene.x } else { scene.reader }, within)
            });
            scene.stage.set_back(0, snapshot);
            scene.lose_x_to_the_writer();
            assert_eq!(scene.redeem(scene.txn, scene.y, token), None, "{is_handler}, {host}");
        }
    }
}

/// In the snapshot the call to `x` has left, so the second history does not know that it rests on host 4.
#[test]
fn a_token_is_refused_after_its_issuer_forgets_a_return_from_another_host() {
    for (mut scene, snapshot, call) in
        casts().map(|cast| twins(cast, |it| it.leave_call_in_hand(it.x)))
    {
        scene.reply(scene.x, scene.txn, call);
        assert_eq!(scene.returned(scene.reader), Some(Ok(())));
        let token = scene.issue(scene.txn, scene.reader, None);
        scene.stage.set_back(0, snapshot);
        scene.lose_x_to_the_writer();
        assert_eq!(scene.redeem(scene.txn, scene.y, token), None, "the bearer is shown a mix");
    }
}

/// The source of random numbers goes back with the machine. The first history has logged nothing, since its
/// issuer is a handler that has read its own data.
#[test]
fn a_token_is_refused_in_a_second_history_that_draws_the_same_secret() {
    for cast in casts() {
        let (mut scene, snapshot, call) = twins(cast, |scene| {
            scene.x = scene.server(0);
            scene.leave_call_in_hand(scene.x)
        });
        let stale = scene.issue(scene.txn, scene.x, Some(call));
        scene.stage.set_back(0, snapshot);
        scene.stage.pass_ms(1);
        scene.write();
        let token = scene.issue(scene.txn, scene.x, Some(call));
        assert_eq!(scene.redeem(scene.txn, scene.y, stale), None);
        assert!(scene.is_turned_away(scene.y));
        assert!(scene.redeem(scene.txn, scene.y, token).is_some());
    }
}

/// The reader calls `x`, which calls `y`, perhaps by way of a relay on host 13 and of a token. Gives the call to `y`.
fn call_y_from_x(scene: &mut Scene, relay: Option<Process>, by_token: bool) -> u64 {
    let (txn, mut caller, mut within) = (scene.txn, scene.x, scene.leave_call_in_hand(scene.x));
    if let Some(relay) = relay {
        (caller, within) = (relay, scene.start_call(txn, caller, Some(within), relay));
    }
    if by_token {
        let token = scene.issue(txn, caller, Some(within));
        return scene.redeem(txn, scene.y, token).unwrap();
    }
    scene.start_call(txn, caller, Some(within), scene.y)
}

#[test]
fn a_handlers_confirmation_succeeds_and_its_transaction_goes_on_to_commit() {
    for mut scene in casts().map(Scene::new) {
        let (txn, owner, x, y) = (scene.writer, scene.owner, scene.x, scene.y);
        let (local, relay) = (scene.stateless(4, "local"), scene.stateless(12, "relay"));
        let mut calls = vec![(owner, None)];
        for to in [x, local, relay, y] {
            let (from, within) = calls[calls.len() - 1];
            calls.push((to, Some(scene.start_call(txn, from, within, to))));
        }
        while let Some((server, within @ Some(call))) = calls.pop() {
            scene.stage.ask(server, amalgam_wire::local::Confirm { tag: 73, txn, within });
            assert_eq!(scene.returned(server), Some(Ok(())));
            scene.reply(server, txn, call);
            assert_eq!(scene.returned(calls[calls.len() - 1].0), Some(Ok(())));
        }
        scene.commit();
    }
}

#[test]
fn a_handlers_confirmation_fails_on_an_old_copy_or_when_called_from_one() {
    for is_called_from_it in [false, true] {
        for mut scene in casts().map(Scene::new) {
            let (handler, call) = match is_called_from_it {
                true => (scene.y, call_y_from_x(&mut scene, None, false)),
                false => (scene.x, scene.leave_call_in_hand(scene.x)),
            };
            scene.confirm(handler, Some(call));
            assert_eq!(scene.returned(handler), Some(Ok(())));
            scene.stage.supplant(4, |_| {});
            scene.stage.lose(|from, to, it| [from, to].contains(&4) && is_about_logs(it));
            scene.confirm(handler, Some(call));
            assert_eq!(scene.wait_for_return(handler), Err(Reason::Failure));
        }
    }
}

/// In the snapshot the handler has the old `x`. It has replied since, and the writer has come after the reader.
#[test]
fn a_handlers_confirmation_fails_on_a_host_that_is_set_back() {
    for (mut scene, snapshot, call) in
        casts().map(|cast| twins(cast, |it| it.leave_call_in_hand(it.x)))
    {
        scene.reply(scene.x, scene.txn, call);
        scene.cancel();
        scene.write();
        scene.stage.set_back(4, snapshot);
        scene.confirm(scene.x, Some(call));
        scene.stage.pass_ms(4000);
        assert_eq!(scene.returned(scene.x), Some(Err(Reason::Failure)));
    }
}

/// A door relies on this to let only one run of a handler respond.
#[test]
fn only_one_run_of_a_handler_can_confirm() {
    for (mut scene, snapshot, call) in casts()
        .map(|cast| twins(cast, |it| it.leave_call_in_hand(it.x)))
        .chain(casts().map(|cast| {
            twins(cast, |it| {
                it.x = it.server(0);
                it.leave_call_in_hand(it.x)
            })
        }))
    {
        scene.confirm(scene.x, Some(call));
        assert_eq!(scene.wait_for_return(scene.x), Ok(()));
        scene.stage.set_back(scene.x.host, snapshot);
        scene.stage.pass_ms(1);
        scene.confirm(scene.x, Some(call));
        scene.stage.pass_ms(4000);
        assert_eq!(scene.returned(scene.x), Some(Err(Reason::Failure)));
    }
}

/// Host 4 has logged nothing for the call, so it is not found out. It still has a branch from an earlier call, but
/// has forgotten the lock whose value it passed on.
#[test]
fn a_handlers_confirmation_fails_if_a_caller_above_it_has_forgotten_the_call() {
    for (has_relay, by_token) in [(false, false), (true, false), (false, true), (true, true)] {
        for cast in casts() {
            let (mut scene, snapshot, relay) = twins(cast, |scene| {
                scene.read(scene.x);
                scene.stateless(13, "relay")
            });
            let call = call_y_from_x(&mut scene, has_relay.then_some(relay), by_token);
            scene.stage.set_back(4, snapshot);
            scene.write();
            scene.confirm(scene.y, Some(call));
            assert_eq!(scene.wait_for_return(scene.y), Err(Reason::Failure), "a mix is confirmed");
        }
    }
}

/// The relay's host has restarted, and answers the root's probe. It knows nothing of the call that it had made.
#[test]
fn a_handler_is_stopped_in_time_when_its_caller_is_refused_without_a_proof() {
    // Only in the earlier protocol does the call name no term, so that it takes a death.
    for protocol in [12, 13] {
        let cast = Cast { servers: Servers::Plain, is_warm: true, writes_y_first: false };
        let stage =
            Stage::with(HOSTS, |it| it.placement = it.placement.clone().with_protocol(protocol));
        let mut scene = Scene::on(stage, cast, 0);
        scene.read(scene.x);
        let relay = scene.stateless(2, "relay");
        let call = scene.leave_call_in_hand(relay);
        scene.start_call(scene.txn, relay, Some(call), scene.y);
        scene.stage.lose(|_, _, it| {
        matches!(it, Message::Verdicts(it) if it.verdicts[0].outcome() == amalgam_wire::Outcome::Aborted)
    });
        scene.stage.restart(2);
        scene.wait_for_abort(scene.x);
        scene.write();
        scene.assert_stopped_in_time();
    }
}

#[test]
fn an_heirs_handler_is_stopped_in_time_when_the_host_of_an_inherited_lock_restarts() {
    let cast = Cast { servers: Servers::StoresThatDie, is_warm: true, writes_y_first: false };
    let mut scene = Scene::having_read_x(cast);
    let checkpoint = amalgam_wire::local::Checkpoint { tag: 1, txn: scene.txn, timeout_ms: 10_000 };
    scene.stage.ask(scene.reader, checkpoint);
    scene.txn = crate::stage::hears!(scene.stage, scene.reader, Begun).txn;
    scene.stage.pass_ms(1000);
    scene.leave_call_in_hand(scene.y);
    scene.stage.restart(4);
    scene.x = scene.server(4);
    scene.write();
    scene.assert_stopped_in_time();
}

/// The handler's own callers are sound. But a call that host 4 has forgotten has written at its server.
#[test]
fn a_handlers_confirmation_fails_if_it_may_have_read_what_a_forgotten_call_wrote() {
    for (has_relay, reads_by_a_call) in [(false, false), (true, false), (false, true), (true, true)]
    {
        for cast in casts() {
            let (mut scene, snapshot, (relay, healthy)) = twins(cast, |scene| {
                scene.read(scene.x);
                (scene.stateless(13, "relay"), scene.stateless(2, "healthy"))
            });
            let (txn, y) = (scene.txn, scene.y);
            call_y_from_x(&mut scene, has_relay.then_some(relay), false);
            scene.stage.set_back(4, snapshot);
            let handler = if reads_by_a_call { healthy } else { y };
            let call = scene.leave_call_in_hand(handler);
            if reads_by_a_call {
                scene.call(txn, healthy, Some(call), y);
            }
            scene.confirm(handler, Some(call));
            assert_eq!(scene.wait_for_return(handler), Err(Reason::Failure));
        }
    }
}

const WARM_STORES: Cast =
    Cast { servers: Servers::StoresThatDie, is_warm: true, writes_y_first: false };

// Known issue: journal/bugs/handler-on-a-stale-machine-sees-a-mix.md
#[test]
#[should_panic(expected = "a handler with the old x can read the new y")]
fn a_handler_is_stopped_in_time_when_its_caller_is_rolled_back() {
    let (mut scene, snapshot, ()) = twins(WARM_STORES, |_| ());
    call_y_from_x(&mut scene, None, false);
    scene.stage.set_back(4, snapshot);
    scene.write();
    scene.assert_stopped_in_time();
}

#[test]
fn a_handler_whose_caller_is_rolled_back_cannot_confirm_and_its_owner_is_shown_nothing() {
    let (mut scene, snapshot, ()) = twins(WARM_STORES, |_| ());
    let call = call_y_from_x(&mut scene, None, false);
    scene.stage.set_back(4, snapshot);
    scene.write();
    scene.confirm(scene.y, Some(call));
    assert_eq!(scene.wait_for_return(scene.y), Err(Reason::Failure));
    assert_eq!(scene.wait_for_return(scene.reader), Err(Reason::Failure));
}

#[test]
fn no_rollback_changes_what_is_said_of_a_reader() {
    let (mut scene, snapshot, ()) = twins(WARM_STORES, |it| it.read(it.x));
    scene.commit_at(scene.reader, scene.txn, &[]);
    let first = scene.stage.outcome(8, scene.txn);
    scene.stage.set_back(0, snapshot);
    scene.stage.pass_ms(3000);
    assert_eq!([first, scene.stage.outcome(0, scene.txn)], [amalgam_wire::Outcome::Aborted; 2]);
}

#[test]
fn users_who_fill_a_server_together_keep_no_other_user_out() {
    use amalgam_wire::local::{Call, Notice};

    let mut stage = Stage::new(4);
    let server = stage.server(0, "stock");
    let mut is_delivered = |user, bytes| {
        let owner = stage.owner(0);
        stage.host(0).note_user(owner.session, user);
        let (txn, service, payload) = (stage.begin(owner), "stock".into(), vec![0; bytes].into());
        stage.ask(owner, Call { tag: 2, txn, host: Some(0), service, payload, ..Call::default() });
        std::iter::from_fn(|| stage.next(server)).any(|it| matches!(it, Notice::Invoke(_)))
    };
    let mut hogs = (1..=8).cycle();
    for bytes in [1 << 20, 1 << 17, 0] {
        while is_delivered(hogs.next().unwrap(), bytes) {}
    }
    assert!(is_delivered(9, 0));
    assert!((0..100).any(|_| !is_delivered(9, 0)));
}
