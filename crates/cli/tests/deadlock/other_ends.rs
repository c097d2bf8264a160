//! A wait that is in no cycle ends in some other way, and is never called a deadlock.

use std::time::Duration;

use amalgam::Reason;
use amalgam_lab::faults::Fault;

use crate::yard::{Pending, Yard, ask, finish, take};

async fn reason_of(pending: Pending) -> Option<Reason> {
    pending.await.unwrap().unwrap_err().reason()
}

#[tokio::test]
async fn a_deadline_is_a_timeout() {
    let yard = Yard::start().await;
    let [holder] = yard.begin().await;
    take(&holder, "2 north write a").await;
    let hasty = yard.hosts[1].with_timeout(Duration::from_secs(1)).begin().await.unwrap();
    assert_eq!(reason_of(ask(&hasty, "2 north write a")).await, Some(Reason::Timeout));
    holder.commit().await.unwrap();
    assert_eq!(yard.run(&["deadlocks"]).await, "no recent deadlock\n");
}

#[tokio::test]
async fn the_loss_of_the_host_that_it_waits_at_is_a_failure() {
    let yard = Yard::start().await;
    let [holder, waiter] = yard.begin().await;
    take(&holder, "2 north write a").await;
    let waiting = yard.block(&waiter, "2 north write a").await;
    let _killed = yard.cluster.apply(Fault::Kill, &[2]).unwrap();
    assert_eq!(reason_of(waiting).await, Some(Reason::Failure));
}

#[tokio::test]
async fn a_holder_whose_owner_is_gone_lets_go() {
    let yard = Yard::start().await;
    let [holder, waiter] = yard.begin().await;
    take(&holder, "2 north write a").await;
    let waiting = yard.block(&waiter, "2 north write a").await;
    yard.hosts[0].disconnect().await;
    finish(waiter, waiting).await;
}

#[tokio::test]
async fn a_holder_whose_host_is_silent_lets_go() {
    let yard = Yard::start().await;
    let [holder, waiter] = yard.begin().await;
    take(&holder, "2 north write a").await;
    let waiting = yard.block(&waiter, "2 north write a").await;
    let _paused = yard.cluster.apply(Fault::Pause, &[0]).unwrap();
    finish(waiter, waiting).await;
}
