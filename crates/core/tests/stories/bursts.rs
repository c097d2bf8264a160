//! An event costs steps in proportion to the transactions that it concerns, however many others are open.

use std::{cell::Cell, rc::Rc};

use amalgam_core::Input;
use amalgam_wire::{
    HostId,
    frame::Framed,
    local::{Begin, Plan, PlannedCall},
    peer::{Message, NewsUpdate},
};
use bytes::BytesMut;

use crate::stage::{Process, Stage};

const CROWDS: [u64; 3] = [1_000, 10_000, 50_000];
const HOSTS: HostId = 6;

type Event<'a> = &'a dyn Fn(&mut Stage);

/// Host 0 has begun a crowd of transactions, each of which holds locks on hosts 1 and 2. The other hosts have no part in them.
struct Crowd {
    stage: Stage,
    owner: Process,
    /// On host 1, every other transaction has called each.
    stores: [Process; 2],
}

impl Crowd {
    fn of(size: u64) -> Self {
        let mut stage = Stage::with(HOSTS, |config| {
            config.transactions_max = 1 << 17;
            config.segment_bytes = 4 << 20;
        });
        let (owner, stores) = (stage.owner(0), [stage.server(1, "a"), stage.server(1, "b")]);
        let other = stage.server(2, "c");
        stage.warm_up(owner, &[stores[0], stores[1], other]);
        for store in stores.into_iter().cycle().take(size as usize) {
            let txn = stage.begin(owner);
            stage.call(txn, &[owner, other]);
            stage.call(txn, &[owner, store]);
        }
        Self { stage, owner, stores }
    }

    /// What all hosts spend on an event.
    fn steps_of(&mut self, event: impl FnOnce(&mut Stage)) -> u64 {
        let steps = |stage: &mut Stage| (0..HOSTS).map(|it| stage.host(it).steps()).sum::<u64>();
        let before = steps(&mut self.stage);
        event(&mut self.stage);
        steps(&mut self.stage) - before
    }

    /// One more transaction, with an owner and a server of its own.
    fn bystander(&mut self, birth: HostId, name: &'static str) -> [Process; 2] {
        let chain = [self.stage.owner(birth), self.stage.server(1, name)];
        let txn = self.stage.begin(chain[0]);
        self.stage.call(txn, &chain);
        chain
    }
}

#[test]
fn an_event_that_concerns_one_transaction_takes_few_steps_beside_any_crowd() {
    for size in CROWDS {
        let mut crowd = Crowd::of(size);
        let ([owner, _], [_, server]) = (crowd.bystander(0, "d"), crowd.bystander(0, "e"));
        crowd.bystander(4, "f");
        let events: [(&str, Event); 4] = [
            ("an owner leaves", &|it| it.kill(owner)),
            ("a server dies, which is news", &|it| it.kill(server)),
            ("a server attaches", &|it| _ = it.server(1, "e")),
            ("a link is lost", &|it| (0..3).for_each(|host| it.input(host, Input::LinkLost(4)))),
        ];
        for (what, event) in events {
            let steps = crowd.steps_of(event);
            assert!(steps < 100, "{steps} steps beside {size} when {what}");
        }
        assert!(crowd.stage.counter(1, "declared_dead") > 0);
        assert_eq!(crowd.stage.status(1).transactions, size, "the crowd is untouched");
    }
}

#[test]
fn a_server_that_dies_under_a_crowd_costs_few_steps_and_bytes_for_each_transaction() {
    for size in CROWDS {
        let (mut crowd, bytes) = (Crowd::of(size), Rc::new(Cell::new(0)));
        let (store, sent) = (crowd.stores[0], bytes.clone());
        crowd.stage.lose(move |_, _, message| {
            let mut frame = BytesMut::new();
            message.write(&mut frame).unwrap();
            sent.set(sent.get() + frame.len() as u64);
            false
        });
        let steps = crowd.steps_of(|it| it.kill(store));
        assert_eq!(crowd.stage.counter(1, "declared_dead"), size / 2);
        let ended_at_once = size - crowd.stage.status(2).transactions;
        assert!(ended_at_once <= 2048, "{ended_at_once} aborts in one turn");
        let steps = steps + crowd.steps_of(|it| it.pass_ms(1));
        assert_eq!(crowd.stage.status(2).transactions, size / 2);
        assert!(steps < 30 * size, "{steps} steps for {size}");
        assert!(bytes.get() < 1000 * size, "{} bytes for {size}", bytes.get());
    }
}

#[test]
fn an_owner_that_leaves_a_crowd_costs_few_steps_for_each_transaction() {
    for size in CROWDS {
        let mut crowd = Crowd::of(size);
        let owner = crowd.owner;
        let steps = crowd.steps_of(|it| it.kill(owner)) + crowd.steps_of(|it| it.pass_ms(1));
        assert_eq!(crowd.stage.status(2).transactions, 0);
        assert!(steps < 30 * size, "{steps} steps for {size}");
    }
}

#[test]
fn an_owner_that_leaves_its_plan_takes_few_steps_beside_the_plans_of_others() {
    let mut stage = Stage::new(HOSTS);
    let (owners, store) = ([stage.owner(0), stage.owner(0)], stage.server(1, "a"));
    stage.warm_up(owners[0], &[store]);
    for (owner, count) in owners.into_iter().zip([CROWDS[0], 1]) {
        for tag in 1..=count {
            let call = PlannedCall { host: Some(1), service: "a".into(), payload: "".into() };
            let plan = Some(Plan { calls: vec![call], key: None }.into());
            stage.ask(owner, Begin { tag, timeout_ms: 10_000, plan, ..Begin::default() });
        }
    }
    let before = stage.host(0).steps();
    stage.kill(owners[1]);
    let steps = stage.host(0).steps() - before;
    assert!(steps < 100, "{steps} steps");
    assert_eq!(stage.status(0).transactions, CROWDS[0]);
    assert_eq!(stage.host(0).running_plans().count() as u64, CROWDS[0]);
}

#[test]
fn a_crowd_that_stands_still_is_looked_over_a_little_at_a_time() {
    let mut crowd = Crowd::of(CROWDS[2]);
    for _ in 0..40 {
        let before = crowd.stage.host(2).steps();
        crowd.stage.pass_ms(1);
        let steps = crowd.stage.host(2).steps() - before;
        assert!(steps < 10_000, "{steps} steps in a millisecond");
    }
}

/// 0.4.0 has another digest of the news. Here host 1 has, as far as the others can tell.
#[test]
fn hosts_that_compute_the_digest_of_the_news_differently_work_together_and_ask_for_it_at_most_once()
{
    let mut stage = Stage::new(HOSTS);
    let (owner, lost, other) = (stage.owner(0), stage.server(1, "a"), stage.server(2, "b"));
    stage.warm_up(owner, &[lost, other]);
    stage.kill(lost);
    let carry = |stage: &mut Stage| {
        for _ in 0..10 {
            stage.pass_ms(1);
            for update in stage.lost.iter_mut().filter_map(|it| update_in(&mut it.2)) {
                update.digest = update.digest.rotate_left(1);
                update.since = update.since.map(|it| it.rotate_left(1));
            }
            stage.hop();
        }
    };
    for _ in 0..20 {
        stage.heal();
        let (server, txn) = (stage.server(1, "a"), stage.begin(owner));
        stage.lose(|from, to, _| from == 1 || to == 1);
        stage.call(txn, &[owner, other]);
        stage.send_call(owner, None, txn, server);
        carry(&mut stage);
        stage.reply_if_called(server);
        carry(&mut stage);
        assert_eq!(stage.returned(owner), Ok(()));
        stage.kill(server);
        carry(&mut stage);
        assert!(!stage.ended(other));
    }
    assert_eq!(stage.counter(1, "declared_dead"), 20);
    assert!((0..HOSTS).all(|host| stage.counter(host, "news_asked_for") <= 1));
}

fn update_in(message: &mut Message) -> Option<&mut NewsUpdate> {
    match message {
        Message::News(all) => Some(all),
        other => other.news_mut()?.as_mut(),
    }
}

// Known issue: journal/bugs/crowd-is-stopped-in-one-turn.md
#[test]
#[should_panic(expected = "stands: crowd-is-stopped-in-one-turn")]
fn a_server_that_dies_under_a_crowd_takes_no_long_turn() {
    let mut crowd = Crowd::of(CROWDS[2]);
    let (now, lost) = (crowd.stage.now, Input::Disconnected(crowd.stores[0].session));
    let steps = crowd.steps_of(|it| it.host(1).handle(now, lost));
    crowd.stage.pass_ms(1);
    assert_eq!(crowd.stage.status(2).transactions, CROWDS[2] / 2);
    assert!(steps < 10_000, "stands: crowd-is-stopped-in-one-turn");
}
