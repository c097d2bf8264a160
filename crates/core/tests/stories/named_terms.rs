//! Which aborts make no death: a call names its callee's term, and other deaths are rationed.

use std::time::Duration;

use amalgam_core::Input;
use amalgam_wire::{
    HostId, Reason,
    local::{Cancel, Notice},
    peer::{Message, Pong, Suspect},
};

use crate::{
    proofs::is_append,
    scene::{Cast, Scene, Servers, casts},
    stage::{Stage, hears},
};

fn warm_casts() -> impl Iterator<Item = Cast> {
    casts().filter(|it| it.is_warm && it.servers != Servers::StoresThatQuit)
}

/// The reader's host gets all the news of that one.
fn bring_news(stage: &mut Stage, from: HostId) {
    let (owner, server) = (stage.owner(from), stage.server(0, "bulletin"));
    stage.transact(owner, &[server]);
    stage.kill(server);
}

/// Host 8 has restarted. The reader's host has the news of that, but no word from host 8 itself.
fn after_a_restart(cast: Cast) -> Scene {
    let mut scene = Scene::having_read_x(cast);
    scene.stage.restart(8);
    scene.y = scene.server(8);
    let (owner, server) = (scene.stage.owner(12), scene.stage.server(8, "other"));
    scene.stage.transact(owner, &[server]);
    bring_news(&mut scene.stage, 12);
    scene
}

fn ends_the_reader(to: HostId, message: &Message) -> bool {
    to == 8 && matches!(message, Message::Cancel(_) | Message::Abort(_) | Message::Verdicts(_))
}

/// The relay has no locks, so only the term in its caller's call ties the handler at `y` to it.
#[test]
fn the_news_of_a_deposition_stops_all_that_calls_to_that_host_have_led_to() {
    for mut scene in warm_casts().map(Scene::having_read_x) {
        let relay = scene.stateless(2, "relay");
        let call = scene.leave_call_in_hand(relay);
        scene.start_call(scene.txn, relay, Some(call), scene.y);
        scene.stage.lose(|from, to, it| from == 2 || to == 2 || ends_the_reader(to, it));
        let guardians = scene.stage.host(2).replicas().guardians(2).to_vec();
        for &guardian in &guardians {
            scene.stage.input(guardian, Input::Message(12, Suspect { host: 2 }.into()));
        }
        let leader = scene.wait_for("a takeover", |scene| {
            guardians.iter().copied().find(|&it| scene.stage.counter(it, "takeovers") > 0)
        });
        scene.stage.pass_ms(10);
        bring_news(&mut scene.stage, leader);
        scene.cancel();
        assert_eq!(scene.ended(scene.x, scene.txn), Some(false), "the lock waits for the relay");
        scene.write();
        scene.assert_stopped_in_time();
        assert_eq!(scene.total("declared_dead") - scene.stage.counter(2, "declared_dead"), 0);
    }
}

#[test]
fn a_call_that_names_an_earlier_term_is_renewed_once_and_aborts_nothing() {
    for has_news in [false, true] {
        let mut stage = Stage::new(12);
        let (owner, server) = (stage.owner(0), stage.server(8, "a"));
        stage.transact(owner, &[server]);
        stage.restart(8);
        let server = stage.server(8, "a");
        if has_news {
            let other = stage.owner(4);
            stage.transact(other, &[server]);
            bring_news(&mut stage, 4);
        }
        for _ in 0..2 {
            stage.transact(owner, &[server]);
            assert_eq!(stage.counter(0, "calls_renewed"), 1);
        }
    }
}

#[test]
fn calls_keep_their_order_while_the_first_waits_for_its_renewal() {
    let mut scene = after_a_restart(warm_casts().next().unwrap());
    scene.stage.lose(|_, _, it| matches!(it, Message::Renewal(_)));
    scene.stage.send_call(scene.reader, None, scene.txn, scene.y);
    scene.stage.send_call(scene.reader, None, scene.txn, scene.y);
    assert_eq!(scene.invoked(scene.y, scene.txn), None);
    scene.stage.deliver_lost();
    let [one, two] = [scene.y; 2].map(|it| scene.invoked(it, scene.txn).unwrap());
    assert!(one < two);
}

#[test]
fn a_call_that_was_given_up_for_its_closed_term_never_runs_in_the_next() {
    for mut scene in warm_casts().map(after_a_restart) {
        scene
            .stage
            .lose(|_, to, it| ends_the_reader(to, it) || matches!(it, Message::AskRenewal(_)));
        scene.stage.send_call(scene.reader, None, scene.txn, scene.y);
        let (from, to, ask) = scene.stage.lost.remove(0);
        scene.cancel();
        assert_eq!(scene.ended(scene.x, scene.txn), Some(false));
        assert_eq!(scene.total("declared_dead"), 0);
        scene.stage.lose(|_, to, it| ends_the_reader(to, it));
        scene.write();
        scene.stage.input(to, Input::Message(from, ask));
        assert_eq!(scene.invoked(scene.y, scene.txn), None);
    }
}

#[test]
fn a_call_that_was_renewed_is_given_up_only_with_a_death() {
    for mut scene in warm_casts().map(after_a_restart) {
        scene.leave_call_in_hand(scene.y);
        assert_eq!(scene.stage.counter(0, "calls_renewed"), 1);
        scene.stage.lose(|_, to, it| ends_the_reader(to, it));
        scene.cancel();
        scene.wait_for_abort(scene.x);
        scene.write();
        scene.assert_stopped_in_time();
    }
}

/// A root that was rolled back may have given the call up, and let its locks go.
#[test]
fn the_reply_to_a_renewed_call_waits_for_a_new_proof_of_its_root() {
    let mut scene = after_a_restart(warm_casts().next().unwrap());
    scene.stage.lose(|_, _, it| matches!(it, Message::AskRenewal(_)));
    scene.stage.send_call(scene.reader, None, scene.txn, scene.y);
    let (from, to, ask) = scene.stage.lost.remove(0);
    scene.stage.lose(|from, _, it| from == 0 && is_append(it));
    scene.stage.input(to, Input::Message(from, ask));
    let call = scene.invoked(scene.y, scene.txn).unwrap();
    scene.reply(scene.y, scene.txn, call);
    assert_eq!(scene.returned(scene.reader), None);
    scene.stage.deliver_lost();
    assert_eq!(scene.returned(scene.reader), Some(Ok(())));
}

#[test]
fn other_news_costs_a_reply_no_new_proof() {
    let mut scene = Scene::new(warm_casts().next().unwrap());
    let call = scene.leave_call_in_hand(scene.x);
    scene.make_news();
    scene.stage.lose(|from, _, it| from == 0 && is_append(it));
    scene.reply(scene.x, scene.txn, call);
    assert_eq!(scene.returned(scene.reader), Some(Ok(())));
}

/// The callee's objection comes before the proof of its return.
#[test]
fn a_call_for_a_service_that_is_not_running_makes_no_death() {
    for mut scene in warm_casts().map(Scene::having_read_x) {
        scene.read(scene.y);
        let gone = scene.stage.server(12, "gone");
        let owner = scene.stage.owner(12);
        scene.stage.transact(owner, &[gone]);
        scene.stage.kill(gone);
        scene.stage.send_call(scene.reader, None, scene.txn, gone);
        assert_eq!(scene.wait_for_return(scene.reader), Err(Reason::Failure));
        scene.wait_for_abort(scene.x);
        assert_eq!(scene.total("declared_dead"), 0);
    }
}

/// Among 64 hosts, one may declare 39 deaths a second, and has saved 117 for transactions that block nobody.
#[test]
fn a_crowd_whose_cancels_are_late_waits_for_them_and_makes_few_deaths_but_not_for_ever() {
    for do_cancels_arrive in [true, false] {
        // With less patience the callee would give up first, and return the calls.
        let mut stage = Stage::with(64, |config| config.patience = Duration::from_secs(1));
        let (owner, server) = (stage.owner(0), stage.server(32, "late"));
        let crowd = Vec::from_iter((0..200).map(|_| stage.begin(owner)));
        for &txn in &crowd {
            stage.send_call(owner, None, txn, server);
            hears!(stage, server, Invoke);
        }
        stage.lose(|_, to, it| to == 32 && matches!(it, Message::Cancel(_) | Message::Verdicts(_)));
        crowd.into_iter().for_each(|txn| stage.ask(owner, Cancel { txn }));
        stage.pass_ms(300);
        let deaths = stage.counter(0, "declared_dead");
        assert!((117..130).contains(&deaths), "{deaths}");
        match do_cancels_arrive {
            true => stage.deliver_lost(),
            false => stage.pass_ms(1750),
        }
        assert_eq!(stage.counter(0, "declared_dead"), if do_cancels_arrive { deaths } else { 200 });
        let notices = std::iter::from_fn(|| stage.next(server));
        let ends = notices.filter(|it| matches!(it, Notice::End(_)));
        assert_eq!(ends.count(), 200);
    }
}

/// No transaction was born on that host, so nobody else would ask its guardians.
#[test]
fn a_crowd_that_has_lost_its_callee_has_that_deposed_once_the_ration_is_spent() {
    let mut stage = Stage::new(64);
    let (owner, server, local) = (stage.owner(0), stage.server(32, "lost"), stage.server(0, "a"));
    stage.transact(owner, &[server]);
    for _ in 0..200 {
        let txn = stage.begin(owner);
        stage.call(txn, &[owner, local]);
        stage.send_call(owner, None, txn, server);
    }
    let guardians = stage.host(32).replicas().guardians(32).to_vec();
    stage.crash(32);
    stage.input(0, Input::LinkLost(32));
    stage.pass_ms(300);
    guardians.into_iter().for_each(|it| bring_news(&mut stage, it));
    stage.pass_ms(20);
    assert!(stage.counter(0, "declared_dead") < 135);
    let notices = std::iter::from_fn(|| stage.next(local));
    assert_eq!(notices.filter(|it| matches!(it, Notice::End(_))).count(), 200);
}

/// The callee has restarted, and so has forgotten that the call was cancelled. Its pong brings its new term without any
/// news, so the root has logged nothing else. Then the proofs of the first history's entry arrive again.
#[test]
fn a_root_that_is_set_back_shows_no_reply_to_a_call_that_it_repeats_for_a_later_term() {
    for cast in warm_casts() {
        let [mut scene, snapshot] = [(); 2].map(|()| Scene::having_read_x(cast));
        scene.stage.lose(|_, to, it| to == 0 && matches!(it, Message::Witnessed(_)));
        scene.leave_call_in_hand(scene.y);
        let proofs = scene.stage.lost.clone();
        assert!(!proofs.is_empty());
        scene.stage.deliver_lost();
        scene.cancel();
        scene.wait_for_abort(scene.x);
        assert!(scene.wait_for_return(scene.reader).is_err());
        scene.stage.restart(8);
        scene.y = scene.server(8);
        scene.write();

        let open_term = scene.stage.host(8).replicas().won_term();
        scene.stage.set_back(0, snapshot.stage);
        scene
            .stage
            .lose(|from, to, it| (from == 0 || to == 0) && matches!(it, Message::Replica(_)));
        scene.stage.input(0, Input::Message(8, Pong { sent_us: None, open_term }.into()));
        let call = scene.leave_call_in_hand(scene.y);
        scene.reply(scene.y, scene.txn, call);
        for (from, to, proof) in proofs {
            scene.stage.input(to, Input::Message(from, proof));
        }
        assert_ne!(scene.returned(scene.reader), Some(Ok(())), "the owner is shown a mix");
    }
}
