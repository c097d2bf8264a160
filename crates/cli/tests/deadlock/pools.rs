//! A wait for any one of several holders is a deadlock only if all of them are stuck.

use crate::{
    dock,
    yard::{Yard, ask, at, cycle_of, finish, take},
};

#[tokio::test]
async fn a_cycle_through_a_pool_counts_only_once_every_holder_is_stuck() {
    let yard = Yard::start().await;
    dock::open(&yard).await;
    let [first, second, latecomer] = yard.begin().await;
    take(&first, "4 dock berth").await;
    take(&second, "4 dock berth").await;
    take(&latecomer, "3 north write a").await;
    let berthing = yard.block(&latecomer, "4 dock berth").await;
    let first_waits = yard.block(&first, "3 north read a").await;
    yard.let_sweep(4).await;
    assert!(!berthing.is_finished() && !first_waits.is_finished());

    let second_waits = ask(&second, "3 north read a");
    let cycle = cycle_of(berthing).await;
    assert_eq!((cycle.len(), &cycle[0]), (2, &at(&latecomer, "4 dock berth")));
    finish(first, first_waits).await;
    finish(second, second_waits).await;
}

#[tokio::test]
async fn one_who_holds_a_whole_pool_and_wants_more_waits_for_itself() {
    let yard = Yard::start().await;
    dock::open(&yard).await;
    let [greedy] = yard.begin().await;
    take(&greedy, "4 dock berth").await;
    take(&greedy, "4 dock berth").await;
    assert_eq!(cycle_of(ask(&greedy, "4 dock berth")).await, [at(&greedy, "4 dock berth")]);
}
