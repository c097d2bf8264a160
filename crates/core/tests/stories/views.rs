//! What an owner is shown after a host has lost its lock, and what that costs everybody else.

use amalgam_core::Input;
use amalgam_wire::{
    Abort, Outcome, Reason, Vote,
    local::{Quit, Recall},
    peer::Message,
};

use crate::scene::{HOSTS, SECRET, Scene, Servers, casts};

impl Scene {
    /// The host starts again, and nobody is told.
    fn restart(&mut self, host: u32) {
        self.stage.restart(host);
        let server = self.server(host);
        *(if host == 4 { &mut self.x } else { &mut self.y }) = server;
    }

    fn read_y(&mut self) -> Option<Result<(), Reason>> {
        self.try_call(self.txn, self.reader, None, self.y);
        self.returned(self.reader)
    }
}

#[test]
fn while_nothing_fails_no_reply_waits_and_there_is_no_news() {
    for mut scene in casts().map(Scene::having_read_x) {
        scene.write();
        assert_eq!(scene.read_y(), Some(Ok(())));
        let counters = ["declared_dead", "news_asked_for", "proofs_late"];
        assert_eq!(counters.map(|it| scene.total(it)), [0; 3]);
    }
}

#[test]
fn a_reader_is_not_shown_what_was_written_after_its_server_died() {
    for mut scene in casts().map(Scene::having_read_x) {
        scene.stage.lose(|from, to, _| (from, to) == (4, 0));
        scene.x = scene.lose_lock(scene.x);
        scene.write();
        scene.stage.heal();
        assert_eq!(scene.read_y(), Some(Err(Reason::Failure)));
    }
}

/// As PostgreSQL does, which has rolled back by the time that its server hears of an error.
#[test]
fn a_reader_is_not_shown_what_was_written_after_its_server_quit() {
    for mut scene in casts().map(Scene::having_read_x) {
        scene.stage.lose(|from, to, _| (from, to) == (4, 0));
        scene.stage.ask(scene.x, Quit { txn: scene.txn, abort: Abort::new(Reason::Conflict, "") });
        scene.write();
        scene.stage.heal();
        assert_eq!(scene.read_y(), Some(Err(Reason::Failure)));
    }
}

#[test]
fn a_reader_is_not_shown_what_was_written_after_its_host_restarted() {
    for mut scene in casts().map(Scene::having_read_x) {
        scene.restart(4);
        scene.write();
        assert_eq!(scene.read_y(), Some(Err(Reason::Failure)));
    }
}

/// The branch on host 4 rests on host 2, and the root does not know that yet.
#[test]
fn a_reader_is_not_shown_what_was_written_after_a_third_hosts_restart_freed_its_lock() {
    for mut scene in casts().map(Scene::having_read_x) {
        let (gateway, third) = (scene.stateless(4, "gateway"), scene.stage.server(2, "third"));
        let within = Some(scene.leave_call_in_hand(gateway));
        scene.call(scene.txn, gateway, within, third);
        scene.stage.lose(|from, to, it| {
            matches!((from, to), (4, 0) | (2, 0)) || matches!(it, Message::Inquire(_)) && from == 4
        });
        scene.stage.restart(2);
        let messenger = scene.stage.owner(2);
        let txn = scene.stage.begin(messenger);
        scene.call(txn, messenger, None, gateway);
        if scene.cast.servers != Servers::Plain {
            // It has voted, and so keeps its lock until the root has heard.
            scene.stage.heal();
        }
        scene.wait_for_abort(scene.x);
        scene.write();
        scene.try_call(scene.txn, scene.reader, None, scene.y);
        assert_eq!(scene.wait_for_return(scene.reader), Err(Reason::Failure));
    }
}

/// One transaction comes after the reader by `x`, and only reads `y`. These hosts then lose power. A second one
/// overwrites `y`, and so comes after the first.
fn assert_news_outlives_the_crash_of_a_host_that_only_read(hosts: &[u32]) {
    for first_only_reads in [false, true] {
        for mut scene in casts().map(Scene::having_read_x) {
            scene.lose_x();
            scene.stage.lose(|from, to, _| (from, to) == (4, 0));
            let (mut owner, mut txn, x, y) = (scene.owner, scene.writer, scene.x, scene.y);
            scene.call(txn, owner, None, x);
            if first_only_reads {
                scene.commit_at(owner, txn, &[x]);
                owner = scene.stage.owner(8);
                txn = scene.stage.begin(owner);
                scene.stage.offer(x, txn, Vote::ReadOnly);
                scene.stage.call(txn, &[owner, x]);
            }
            scene.stage.offer(y, txn, Vote::ReadOnly);
            scene.stage.call(txn, &[owner, y]);
            scene.stage.commit(owner, txn);
            scene.vote_if_asked(x, txn, Vote::Recoverable);
            assert_eq!(scene.finished(owner), Some(Ok(Outcome::Committed)));

            hosts.iter().for_each(|&host| scene.stage.crash(host));
            hosts.iter().for_each(|&host| scene.stage.restart(host));
            scene.wait_for("host 8", |it| it.stage.status(8).open.then_some(()));
            let (y, owner) = (scene.server(8), scene.stage.owner(8));
            scene.stage.transact(owner, &[y]);
            scene.y = y;
            assert_eq!(scene.read_y(), Some(Err(Reason::Failure)), "{first_only_reads}");
        }
    }
}

#[test]
fn news_outlives_the_crash_of_a_host_that_only_read() {
    assert_news_outlives_the_crash_of_a_host_that_only_read(&[8]);
}

#[test]
fn news_outlives_the_crash_of_a_whole_group_that_only_read() {
    assert_news_outlives_the_crash_of_a_host_that_only_read(&[8, 9, 10, 11]);
}

#[test]
fn a_reader_needs_no_word_from_an_earlier_host_when_a_later_one_has_restarted() {
    for cast in casts() {
        let mut scene = Scene::having_read_x(cast);
        scene.restart(8);
        scene.stage.lose(|from, _, _| from == 4);
        assert_eq!([scene.read_y(), scene.read_y()], [Some(Ok(())); 2]);
    }
}

#[test]
fn a_reader_is_not_shown_what_the_successor_of_an_old_copy_let_happen() {
    for mut scene in casts().map(Scene::having_read_x) {
        scene.while_replaced(4, |scene| {
            scene.x = scene.server(4);
            scene.write();
        });
        assert_eq!(scene.read_y(), Some(Err(Reason::Failure)));
    }
}

/// The return that brought the news was another transaction's, and was lost.
#[test]
fn a_birth_host_that_has_missed_an_update_of_the_news_shows_no_mix() {
    for mut scene in casts().map(Scene::new) {
        let (call, desk) = (scene.leave_call_in_hand(scene.y), scene.stateless(8, "desk"));
        scene.read(scene.x);
        scene.stage.lose(|from, to, it| {
            (from, to) == (4, 0) || matches!(it, Message::Return(_)) && to == 0
        });
        if scene.cast.servers == Servers::Plain {
            scene.stage.restart(4);
            scene.x = scene.server(4);
        } else {
            scene.x = scene.lose_lock(scene.x);
        }
        scene.write();
        let other = scene.stage.owner(0);
        let txn = scene.stage.begin(other);
        scene.try_call(txn, other, None, desk);
        scene.stage.lose(|from, to, _| (from, to) == (4, 0));
        scene.reply(scene.y, scene.txn, call);
        assert_eq!(scene.wait_for_return(scene.reader), Err(Reason::Failure));
    }
}

#[test]
fn a_refusal_makes_no_news_unless_the_root_is_silent() {
    for is_silent in [false, true] {
        for mut scene in casts().map(Scene::having_read_x) {
            let call = scene.leave_call_in_hand(scene.x);
            scene.stage.lose(move |from, to, _| is_silent && (from, to) == (0, 4));
            scene.refuse(scene.x, call, Reason::Overload);
            assert_eq!(scene.returned(scene.reader), Some(Err(Reason::Overload)));
            if is_silent {
                assert_eq!(scene.ended(scene.x, scene.txn), None);
                scene.wait_for_abort(scene.x);
            } else {
                assert_eq!(scene.ended(scene.x, scene.txn), Some(false));
            }
            assert_eq!(scene.total("declared_dead"), u64::from(is_silent));
        }
    }
}

#[test]
fn a_confirmation_finds_an_old_copy_although_nothing_else_was_read() {
    for mut scene in casts().map(Scene::having_read_x) {
        scene.confirm(scene.reader, None);
        assert_eq!(scene.returned(scene.reader), Some(Ok(())));
        scene.stage.supplant(4, |_| {});
        scene.confirm(scene.reader, None);
        scene.stage.pass_ms(1000);
        scene.stage.pass_further_patience();
        assert_eq!(scene.returned(scene.reader), Some(Err(Reason::Failure)));
    }
}

/// Seed 7342707: the call had gone on to a host that was added a moment before.
#[test]
fn a_ballot_from_a_host_that_is_not_yet_on_the_roots_map_cannot_be_confirmed() {
    for mut scene in casts().map(Scene::having_read_x) {
        scene.stage.lose(|_, _, message| matches!(message, Message::Return(_)));
        assert_eq!(scene.read_y(), None);
        let [(_, _, Message::Return(returned))] = &mut scene.stage.lost[..] else { panic!() };
        let mut ballot = returned.ballots[0].clone();
        (ballot.host, ballot.superior, ballot.taken) = (HOSTS, Some(8), Vec::new());
        returned.ballots.push(ballot);
        scene.stage.deliver_lost();
        assert_eq!(scene.returned(scene.reader), Some(Ok(())));
        scene.stage.lose(|_, to, _| to == HOSTS);
        // So the root cannot leave the confirmation to its subordinates.
        scene.leave_call_in_hand(scene.y);
        scene.confirm(scene.reader, None);
        scene.stage.pass_ms(100);
        assert_eq!(scene.returned(scene.reader), Some(Err(Reason::Failure)));
    }
}

#[test]
fn a_handler_is_shown_no_mix_by_its_own_calls() {
    for mut scene in casts().map(Scene::new) {
        let gateway = scene.stage.server(0, "gateway");
        let outer = Some(scene.leave_call_in_hand(gateway));
        scene.call(scene.txn, gateway, outer, scene.x);
        scene.stage.lose(|from, to, _| (from, to) == (4, 0));
        scene.x = scene.lose_lock(scene.x);
        scene.write();
        scene.stage.heal();

        scene.try_call(scene.txn, gateway, outer, scene.y);
        assert_eq!(scene.ended(gateway, scene.txn), Some(false));
        assert_eq!(scene.returned(gateway), Some(Err(Reason::Failure)));
    }
}

#[test]
fn a_veto_that_may_rest_on_a_mix_is_not_passed_on() {
    for mut scene in casts().map(Scene::having_read_x) {
        scene.restart(4);
        scene.write();
        scene.stage.send_call(scene.reader, None, scene.txn, scene.y);
        if let Some(call) = scene.invoked(scene.y, scene.txn) {
            scene.refuse(scene.y, call, Reason::Vetoed);
        }
        assert_eq!(scene.returned(scene.reader), Some(Err(Reason::Failure)));
    }
}

/// The handler on the old copy may have called `y` before, or the birth host. The owner has a call at `y` too.
#[test]
fn the_veto_of_a_handler_on_an_old_copy_reaches_the_owner_by_no_way() {
    for way in
        ["its return", "an earlier callee", "a present callee", "the birth host", "a full disk"]
    {
        for mut scene in casts().map(Scene::new) {
            let (txn, x, y, home) = (scene.txn, scene.x, scene.y, scene.stateless(0, "home"));
            let first = scene.leave_call_in_hand(x);
            if way == "an earlier callee" {
                scene.call(txn, x, Some(first), y);
            }
            scene.stage.reply(x, first);
            assert_eq!(scene.returned(scene.reader), Some(Ok(())));
            let [call, _] = [x, y].map(|it| scene.leave_call_in_hand(it));
            if way == "a full disk" {
                scene.stage.resize_disk(4, 0);
                scene.stage.pass_ms(2000);
            }
            scene.stage.lose(|_, _, it| matches!(it, Message::Probe(_) | Message::Objection(_)));
            scene.stage.supplant(4, |_| {});
            scene
                .stage
                .lose(|from, to, it| [from, to].contains(&4) && matches!(it, Message::Replica(_)));
            match way {
                "a present callee" => scene.stage.send_call(x, Some(call), txn, y),
                "the birth host" => scene.stage.send_call(x, Some(call), txn, home),
                _ => {}
            }
            scene.refuse(x, call, Reason::Vetoed);
            let heard = [(); 2].map(|()| scene.wait_for_return(scene.reader));
            assert_eq!(heard, [Err(Reason::Failure); 2], "by {way}");
        }
    }
}

/// The cancel takes a short cut to the owner's other call, which returns first.
#[test]
fn a_true_veto_reaches_the_owner_although_it_first_cancels_another_of_its_calls() {
    for mut scene in casts().map(Scene::new) {
        let (txn, x, y) = (scene.txn, scene.x, scene.y);
        let [call, _] = [x, y].map(|it| scene.leave_call_in_hand(it));
        scene.start_call(txn, x, Some(call), y);
        scene.refuse(x, call, Reason::Vetoed);
        let heard = [(); 2].map(|()| scene.returned(scene.reader));
        assert_eq!(heard, [Some(Err(Reason::Vetoed)); 2]);
    }
}

#[test]
fn a_true_veto_reaches_the_owner_although_the_cancelled_calls_return_slowly() {
    for mut scene in casts().map(Scene::new) {
        let (txn, x, y) = (scene.txn, scene.x, scene.y);
        let [call, _] = [x, y].map(|it| scene.leave_call_in_hand(it));
        scene.start_call(txn, x, Some(call), y);
        scene.stage.lose(|_, to, it| to == 4 && matches!(it, Message::Return(_)));
        scene.refuse(x, call, Reason::Vetoed);
        scene.stage.pass_ms(150);
        scene.stage.deliver_lost();
        let heard = [(); 2].map(|()| scene.wait_for_return(scene.reader));
        assert_eq!(heard, [Err(Reason::Vetoed); 2]);
    }
}

#[test]
fn a_true_veto_reaches_the_owner_for_as_long_as_slow_returns_keep_coming() {
    for mut scene in casts().map(Scene::new) {
        let (txn, x, y, home) = (scene.txn, scene.x, scene.y, scene.stateless(0, "home"));
        let [call, _] = [x, y].map(|it| scene.leave_call_in_hand(it));
        scene.start_call(txn, x, Some(call), home);
        scene.stage.lose(|_, to, it| to == 0 && matches!(it, Message::Return(_)));
        scene.refuse(x, call, Reason::Vetoed);
        scene.stage.pass_ms(250);
        let from_y = Vec::from_iter(scene.stage.lost.extract_if(.., |(from, ..)| *from == y.host));
        for (from, to, message) in from_y {
            scene.stage.input(to, Input::Message(from, message));
        }
        scene.stage.pass_ms(200);
        scene.stage.deliver_lost();
        let heard = [(); 2].map(|()| scene.wait_for_return(scene.reader));
        assert_eq!(heard, [Err(Reason::Vetoed); 2]);
    }
}

/// The root hears nothing until returns have climbed the whole chain. The last link's cancel has stopped it at once,
/// and the first link's has not.
#[test]
fn a_true_veto_reaches_the_owner_although_returns_climb_a_deep_tree_slowly() {
    for (depth, vetoer) in [(4, 4), (12, 12), (12, 1)] {
        for scene in casts().map(Scene::new) {
            let heard = veto_in_a_chain(scene, depth, vetoer, 180);
            assert_eq!(heard, Err(Reason::Vetoed), "link {vetoer} of {depth}");
        }
    }
}

#[test]
fn a_true_veto_reaches_the_owner_although_its_returns_take_over_three_seconds() {
    for scene in casts().map(Scene::new) {
        let heard = veto_in_a_chain(scene, 12, 12, 300);
        assert_ne!(heard, Err(Reason::Failure), "the veto is called a failure");
        assert_eq!(heard, Err(Reason::Vetoed));
    }
}

#[test]
fn a_veto_whose_returns_outlast_the_deadline_is_a_timeout() {
    for scene in casts().map(Scene::new) {
        assert_eq!(veto_in_a_chain(scene, 12, 12, 950), Err(Reason::Timeout));
    }
}

/// The vetoer's branch has voted, and so stays. It must not keep silent when its caller probes the call.
#[test]
fn a_stopped_transaction_does_not_wait_until_its_deadline_for_a_return_that_was_lost() {
    for mut scene in casts().map(Scene::new) {
        let (txn, x, home) = (scene.txn, scene.x, scene.stateless(0, "home"));
        scene.read(x);
        let call = scene.leave_call_in_hand(x);
        scene.start_call(txn, x, Some(call), home);
        scene.stage.lose(|_, to, it| to == 0 && matches!(it, Message::Return(_)));
        scene.refuse(x, call, Reason::Vetoed);
        scene.stage.heal();
        scene.stage.pass_ms(4000);
        assert!(matches!(scene.returned(scene.reader), Some(Err(_))));
        assert_eq!(scene.stage.status(x.host).transactions, 0);
    }
}

/// What the owner hears if each return takes so long.
fn veto_in_a_chain(mut scene: Scene, depth: u32, vetoer: u32, hop_ms: u64) -> Result<(), Reason> {
    let (txn, home) = (scene.txn, scene.stateless(0, "home"));
    let first = scene.stateless(1, "link");
    let mut chain = vec![(first, scene.leave_call_in_hand(first))];
    for host in 2..=depth {
        let ((last, call), next) = (chain[chain.len() - 1], scene.stateless(host, "link"));
        chain.push((next, scene.start_call(txn, last, Some(call), next)));
    }
    let (server, call) = chain[vetoer as usize - 1];
    if vetoer == depth {
        scene.start_call(txn, server, Some(call), home);
    }
    scene.stage.lose(|_, _, it| matches!(it, Message::Return(_)));
    scene.refuse(server, call, Reason::Vetoed);
    for _ in 0..=depth {
        scene.stage.pass_ms(hop_ms);
        for (from, to, message) in std::mem::take(&mut scene.stage.lost) {
            scene.stage.input(to, Input::Message(from, message));
        }
    }
    scene.wait_for_return(scene.reader)
}

/// Host 4's branch has ended, and the root has yet to hear why, when a handler at `y` calls that host.
#[test]
fn the_owner_hears_the_true_reason_although_later_calls_reach_the_host_that_gave_it() {
    for reason in [Reason::Vetoed, Reason::Overload, Reason::Conflict, Reason::Timeout] {
        for later in ["a call that calls on", "a second call"] {
            for mut scene in casts().map(Scene::new) {
                let (txn, y) = (scene.txn, scene.y);
                let [home, front] = [0, 4].map(|host| scene.stateless(host, "stateless"));
                let [refused, outer] = [front, y].map(|it| scene.leave_call_in_hand(it));
                if later == "a second call" {
                    scene.call(txn, y, Some(outer), front);
                }
                scene.stage.lose(|from, to, _| (from, to) == (4, 0));
                scene.refuse(front, refused, reason);

                scene.stage.send_call(y, Some(outer), txn, front);
                match scene.invoked(front, txn) {
                    Some(call) if later == "a second call" => scene.reply(front, txn, call),
                    Some(call) => {
                        let far = scene.stateless(12, "far");
                        let inner = scene.start_call(txn, front, Some(call), far);
                        scene.start_call(txn, far, Some(inner), home);
                    }
                    None => {}
                }
                scene.stage.deliver_lost();
                let heard = [(); 2].map(|()| scene.wait_for_return(scene.reader));
                assert_eq!(heard, [Err(reason); 2], "after {later}");
            }
        }
    }
}

/// The cancel has stopped the birth host, which turns a bearer away. Its issuer reports a lost response.
#[test]
fn a_failure_that_follows_from_a_veto_does_not_take_its_place() {
    for mut scene in casts().map(Scene::new) {
        let (txn, x, y, home) = (scene.txn, scene.x, scene.y, scene.stateless(0, "home"));
        let [refused, issuing] = [x, y].map(|it| scene.leave_call_in_hand(it));
        scene.start_call(txn, x, Some(refused), home);
        let token = scene.issue(txn, y, Some(issuing));
        scene.stage.lose(|from, _, it| {
            matches!(it, Message::Return(_)) || from == 0 && matches!(it, Message::Cancel(_))
        });
        scene.refuse(x, refused, Reason::Vetoed);
        assert_eq!(scene.redeem(txn, home, token), None);
        scene.stage.ask(y, Recall { txn, secret: SECRET, has_receipt: false });
        scene.stage.deliver_lost();
        let heard = [(); 2].map(|()| scene.wait_for_return(scene.reader));
        assert_eq!(heard, [Err(Reason::Vetoed); 2]);
    }
}

/// The writer's call may reach `x`, but the writer is not shown the reply. Host 0 notices nothing.
fn assert_no_writer_gets_past_x(scene: &mut Scene) {
    scene.try_call(scene.writer, scene.owner, None, scene.x);
    let heard = scene.wait_for_return(scene.owner);
    assert_eq!(heard, Err(Reason::Failure), "it serves as if nobody held the lock");
}

#[test]
fn a_reader_is_not_shown_what_was_written_after_its_host_was_set_back() {
    for cast in casts() {
        let (mut scene, snapshot) = (Scene::having_read_x(cast), Scene::new(cast));
        scene.stage.set_back(4, snapshot.stage);
        assert_no_writer_gets_past_x(&mut scene);

        scene.x = scene.server(4);
        scene.writer = scene.stage.begin(scene.owner);
        scene.write();
        assert_eq!(scene.read_y(), Some(Err(Reason::Failure)));
    }
}

/// One guardian has missed the read, and another has lost power since. The third is cut off.
#[test]
fn a_host_that_is_set_back_serves_no_writer_with_guardians_that_do_not_remember_the_reader() {
    for cast in casts() {
        let (mut scene, snapshot) = (Scene::new(cast), Scene::new(cast));
        scene.stage.lose(|from, to, _| from == 7 || to == 7);
        scene.try_call(scene.txn, scene.reader, None, scene.x);
        assert_eq!(scene.wait_for_return(scene.reader), Ok(()));
        scene.stage.lose(|from, to, _| from == 6 || to == 6);
        scene.stage.set_back(4, snapshot.stage);
        scene.stage.restart(5);
        scene.stage.vouch();
        scene.stage.pass_ms(110);
        scene.try_call(scene.writer, scene.owner, None, scene.x);
        let heard = scene.wait_for_return(scene.owner);
        if heard.is_ok() {
            scene.call(scene.writer, scene.owner, None, scene.y);
            scene.commit();
            assert_eq!(scene.read_y(), Some(Err(Reason::Failure)));
        }
    }
}

#[test]
fn a_host_that_has_forgotten_only_a_second_read_serves_no_writer() {
    for cast in casts() {
        let (mut scene, snapshot) = (Scene::having_read_x(cast), Scene::having_read_x(cast));
        scene.read(scene.x);
        scene.stage.set_back(4, snapshot.stage);
        assert_no_writer_gets_past_x(&mut scene);
    }
}

#[test]
fn a_reader_that_is_set_back_with_its_host_is_not_shown_what_followed_its_own_abort() {
    for cast in casts() {
        let (mut scene, snapshot) = (Scene::having_read_x(cast), Scene::having_read_x(cast));
        scene.cancel();
        assert_eq!(scene.ended(scene.x, scene.txn), Some(false));
        scene.write();
        scene.stage.set_back(0, snapshot.stage);
        scene.try_call(scene.txn, scene.reader, None, scene.y);
        scene.stage.pass_ms(4000);
        assert_eq!(scene.returned(scene.reader), None, "it is shown a mix");
        assert!(scene.stage.was_overruled, "its daemon neither answers nor stops");
        assert_eq!(scene.stage.outcome(8, scene.txn), Outcome::Aborted);
    }
}

/// In the snapshot the call to `y` is proved, and has yet to leave the machine. Host 8 has restarted since, and so
/// does not know the call for a repeat.
#[test]
fn a_reader_that_is_set_back_is_not_shown_a_second_run_of_a_call_that_it_has_cancelled() {
    for cast in casts() {
        let [mut scene, snapshot] = [(); 2].map(|()| {
            let mut scene = Scene::having_read_x(cast);
            scene.stage.lose(|_, _, message| matches!(message, Message::Call(_)));
            scene.stage.send_call(scene.reader, None, scene.txn, scene.y);
            scene
        });
        let unsent = scene.stage.lost.clone();
        scene.stage.deliver_lost();
        scene.invoked(scene.y, scene.txn).unwrap();
        // Nor does it learn how far the log of host 0 has come.
        scene.stage.lose(|_, to, it| to == 8 && matches!(it, Message::Watermarks(_)));
        scene.cancel();
        assert_eq!(scene.returned(scene.reader), Some(Err(Reason::Requested)));
        scene.write();
        scene.stage.server(8, "new, so that the writer's end is forced");
        scene.restart(8);
        scene.stage.set_back(0, snapshot.stage);
        scene
            .stage
            .lose(|from, to, it| [from, to].contains(&0) && matches!(it, Message::Replica(_)));
        scene.stage.lost = unsent;
        scene.stage.hop();
        let call = scene.invoked(scene.y, scene.txn).unwrap();
        scene.reply(scene.y, scene.txn, call);
        scene.stage.pass_ms(4000);
        assert_eq!(scene.returned(scene.reader), Some(Err(Reason::Failure)));
    }
}
