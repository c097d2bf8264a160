//! Fences in a fleet that is large enough for relays. Every host has a store, and has heard of every other host.

use std::{cell::RefCell, collections::BTreeSet, rc::Rc};

use amalgam_wire::{HostId, Style, TxnId, peer::Message};

use crate::{
    restarts::{committed, end_doubts},
    stage::Stage,
};

/// Each store has one commit that only its birth group's disks hold. That is half of the fleet away.
fn fleet(hosts: u32) -> (Stage, Vec<TxnId>) {
    let mut stage = Stage::with(hosts, |config| config.disks_are_never_restored = true);
    let stores = Vec::from_iter((0..hosts).map(|host| stage.server(host, "store")));
    let owner = stage.owner(0);
    (0..2).for_each(|_| stage.warm_up(owner, &stores));
    let commit = |&store: &crate::stage::Process| {
        let owner = stage.owner((store.host + hosts / 2) % hosts);
        stage.transact(owner, &[store])
    };
    let commits = stores.iter().map(commit).collect();
    (stage, commits)
}

fn assert_found(stage: &mut Stage, commits: &[TxnId], hosts: impl Iterator<Item = HostId>) {
    for host in hosts {
        let store = stage.start(host, "store", Style::TwoPhase);
        end_doubts(stage, store);
        assert_eq!(committed(stage, store), [Some(commits[host as usize])], "host {host}");
    }
}

fn is_of_a_fence(message: &Message) -> bool {
    matches!(message, Message::Fence(_) | Message::Fenced(_) | Message::Fences(_))
}

/// The messages and the links that the fence takes on the average host, if all start within 200 ms.
fn cost_of_a_power_loss(hosts: u32) -> (usize, usize) {
    let (mut stage, commits) = fleet(hosts);
    let sent = Rc::new(RefCell::new(Vec::new()));
    let record = sent.clone();
    stage.lose(move |from, to, it| {
        record.borrow_mut().extend(is_of_a_fence(it).then_some((from.min(to), from.max(to))));
        false
    });
    (0..hosts).for_each(|host| stage.crash(host));
    for wave in 0..7 {
        stage.lose_power((wave..hosts).step_by(7));
        stage.crawl_ms(30, 1);
    }
    stage.crawl_ms(2000, 1);
    assert_found(&mut stage, &commits, 0..hosts);
    let sent = sent.borrow();
    (sent.len() / hosts as usize, 2 * BTreeSet::from_iter(&*sent).len() / hosts as usize)
}

#[test]
fn four_times_the_hosts_take_little_over_twice_the_messages_and_links_on_each() {
    let [small, large] = [49, 196].map(cost_of_a_power_loss);
    assert!(2 * large.0 < 5 * small.0 && 2 * large.1 < 5 * small.1, "{small:?}, then {large:?}");
}

#[test]
#[ignore = "takes minutes"]
fn a_thousand_hosts_take_under_a_hundred_links_each() {
    let (messages, links) = cost_of_a_power_loss(1000);
    println!("{messages} messages and {links} links");
    assert!(links < 100);
}

/// Those hosts are relays, and birth hosts too.
#[test]
fn commits_come_back_although_a_tenth_of_the_hosts_stay_down() {
    let (mut stage, commits) = fleet(81);
    let up = || (0..81).filter(|host| host % 10 != 5);
    (0..81).for_each(|host| stage.crash(host));
    stage.lose_power(up());
    stage.pass_ms(5000);
    assert_found(&mut stage, &commits, up());
}

#[test]
fn commits_come_back_although_a_relay_passes_nothing_on() {
    let (mut stage, commits) = fleet(81);
    stage.lose(|from, to, it| from == 40 && (36..48).contains(&to) && is_of_a_fence(it));
    stage.lose_power(0..81);
    stage.pass_ms(8000);
    assert_found(&mut stage, &commits, 0..81);
}

#[test]
fn first_contacts_carry_no_news_that_has_spread_and_a_host_that_lacks_some_still_gets_it() {
    let (mut stage, _) = fleet(64);
    let stores = Vec::from_iter((10..60).map(|host| stage.server(host, "other")));
    let owner = stage.owner(5);
    stage.warm_up(owner, &stores[..10]);
    let rows = Rc::new(RefCell::new(0));
    let count = rows.clone();
    stage.lose(move |_, _, it| {
        let news = it.clone().news_mut().and_then(Option::take);
        *count.borrow_mut() += news.map_or(0, |it| it.rows.len());
        false
    });
    stage.warm_up(owner, &stores[10..40]);
    assert_eq!(*rows.borrow(), 0);

    stage.restart_daemon(5);
    stage.pass_ms(1000);
    let owner = stage.owner(5);
    stage.warm_up(owner, &stores);
    assert_eq!(stage.counter(59, "news_asked_for"), 1);
}
