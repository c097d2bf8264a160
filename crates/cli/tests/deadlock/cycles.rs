//! Every kind of cycle costs its youngest member, who is told the cycle, and nobody else.

use amalgam_lab::faults::Fault;

use crate::yard::{Yard, ask, at, cycle_of, finish, take};

/// Each writes at one place, and then at the other's.
async fn crosswise(yard: &Yard, [here, there]: [&str; 2], route: &str) {
    let [old, young] = yard.begin().await;
    take(&old, &format!("{here} write a")).await;
    take(&young, &format!("{there} write b")).await;
    let victim = yard.block(&young, &format!("{route}{here} write a")).await;
    let survivor = ask(&old, &format!("{route}{there} write b"));
    let cycle = [at(&young, &format!("{here} a")), at(&old, &format!("{there} b"))];
    assert_eq!(cycle_of(victim).await, cycle);
    finish(old, survivor).await;
}

#[tokio::test]
async fn inside_one_server_between_two_of_a_host_and_across_hosts() {
    let yard = Yard::start().await;
    for places in [["2 north", "2 north"], ["2 north", "2 south"], ["2 north", "3 north"]] {
        crosswise(&yard, places, "").await;
    }
}

#[tokio::test]
async fn deep_in_the_tree() {
    let route = "4 south via 1 south via 0 south via ";
    crosswise(&Yard::start().await, ["2 north", "3 north"], route).await;
}

#[tokio::test]
async fn beside_a_cut_link_that_no_call_uses() {
    let nested = "4 south via ";
    for (link, route) in [([0, 1], ""), ([2, 3], ""), ([1, 3], nested), ([0, 2], nested)] {
        let yard = Yard::start_with(|spec| spec.rigged = true).await;
        let _cut = yard.cluster.apply(Fault::CutLink, &link).unwrap();
        let [old, young] = yard.begin().await;
        take(&old, &format!("{route}2 north write a")).await;
        take(&young, &format!("{route}3 north write b")).await;
        let victim = ask(&young, &format!("{route}2 north write a"));
        let survivor = ask(&old, &format!("{route}3 north write b"));
        assert_eq!(cycle_of(victim).await, [at(&young, "2 north a"), at(&old, "3 north b")]);
        finish(old, survivor).await;
    }
}

#[tokio::test]
async fn over_five_hosts() {
    let yard = Yard::start().await;
    let txns: [_; 5] = yard.begin().await;
    let (mut pending, mut cycle) = (Vec::new(), Vec::new());
    for (host, txn) in txns.iter().enumerate() {
        take(txn, &format!("{host} north write a")).await;
    }
    for (host, txn) in txns.iter().enumerate() {
        let next = (host + 1) % 5;
        pending.push(ask(txn, &format!("{next} north write a")));
        cycle.push(at(txn, &format!("{next} north a")));
    }
    cycle.rotate_right(1);
    assert_eq!(cycle_of(pending.pop().unwrap()).await, cycle);
    for (txn, pending) in txns.into_iter().zip(pending).rev() {
        finish(txn, pending).await;
    }
}

#[tokio::test]
async fn two_upgrades_but_not_one() {
    let yard = Yard::start().await;
    let [old, young] = yard.begin().await;
    take(&old, "2 north read a").await;
    take(&young, "2 north read a").await;
    let survivor = yard.block(&old, "2 north write a").await;
    yard.let_sweep(2).await;
    let victim = ask(&young, "2 north write a");
    assert_eq!(cycle_of(victim).await, [at(&young, "2 north a"), at(&old, "2 north a")]);
    finish(old, survivor).await;
}

#[tokio::test]
async fn a_reader_behind_a_waiting_writer() {
    let yard = Yard::start().await;
    let [holder, reader, writer] = yard.begin().await;
    take(&holder, "3 north read a").await;
    take(&reader, "4 north write b").await;
    let writing = yard.block(&writer, "3 north write a").await;
    let reading = yard.block(&reader, "3 north read a").await;
    let closing = ask(&holder, "4 north write b");
    let cycle = [at(&writer, "3 north a"), at(&holder, "4 north b"), at(&reader, "3 north a")];
    assert_eq!(cycle_of(writing).await, cycle);
    finish(reader, reading).await;
    finish(holder, closing).await;
}

#[tokio::test]
async fn a_younger_bystander_in_the_queue_is_spared() {
    let yard = Yard::start().await;
    let [old, young, bystander] = yard.begin().await;
    take(&old, "3 north write a").await;
    take(&young, "4 north write b").await;
    let standing_by = yard.block(&bystander, "3 north write a").await;
    let victim = yard.block(&young, "3 north write a").await;
    let closing = ask(&old, "4 north write b");
    assert_eq!(cycle_of(victim).await, [at(&young, "3 north a"), at(&old, "4 north b")]);
    finish(old, closing).await;
    finish(bystander, standing_by).await;
}

#[tokio::test]
async fn two_who_each_wait_in_two_queues_in_opposite_order() {
    let yard = Yard::start().await;
    let [holder, old, young] = yard.begin().await;
    take(&holder, "3 north write a").await;
    take(&holder, "4 north write b").await;
    let first = yard.block(&old, "3 north write a").await;
    let victim = yard.block(&young, "4 north write b").await;
    let second = yard.block(&old, "4 north write b").await;
    let _closing = ask(&young, "3 north write a");
    assert_eq!(cycle_of(victim).await, [at(&young, "3 north a"), at(&old, "4 north b")]);
    holder.commit().await.unwrap();
    first.await.unwrap().unwrap();
    finish(old, second).await;
}

#[tokio::test]
async fn a_retry_keeps_its_age_and_wins() {
    let yard = Yard::start().await;
    let [first_try, newcomer] = yard.begin().await;
    let age = first_try.age();
    first_try.abort();
    let retry = yard.hosts[0].begin_aged(Some(age)).await.unwrap();
    take(&retry, "2 north write a").await;
    take(&newcomer, "3 north write b").await;
    let (victim, survivor) = (ask(&newcomer, "2 north write a"), ask(&retry, "3 north write b"));
    assert_eq!(cycle_of(victim).await[0].0, newcomer.id());
    finish(retry, survivor).await;
}
