//! Five transactions that each hold one port's tea and want the next port's.

use std::time::{Duration, Instant};

use amalgam::{Error, Host, Reason, Transaction, Wait};
use anyhow::{Result, bail};
use futures::future::{join_all, try_join_all};

use super::{Ink, next_host, paint, port};

pub async fn make_and_break(hosts: &[Host]) -> Result<()> {
    println!("  Each port takes a crate of its own tea, and wants to add it to the next port's.");
    println!("  No host can see more than one link of the ring.\n");
    let holders = try_join_all(hosts.iter().map(take_tea)).await?;
    let closed = Instant::now();
    let ends = join_all(holders.into_iter().map(|txn| pass_it_on(txn, closed))).await;
    let failures: Vec<_> = ends.into_iter().filter_map(Result::err).collect();
    let [(Error::Aborted(abort), after)] = &failures[..] else {
        bail!("exactly one should have been aborted: {failures:?}")
    };
    if abort.reason() != Reason::Deadlock {
        bail!("it should have been reported as a deadlock: {abort}");
    }
    draw(&abort.cycle);
    let (tick, ms) = (paint(Ink::Green, "✓"), after.as_millis());
    println!("\n  {tick} Found, confirmed and broken in {ms} ms. The other four committed.");
    Ok(())
}

async fn take_tea(host: &Host) -> Result<Transaction> {
    let mut txn = host.begin().await?;
    txn.call(host.id(), "inventory", "take tea 1").await?;
    Ok(txn)
}

async fn pass_it_on(mut txn: Transaction, since: Instant) -> Result<(), (Error, Duration)> {
    let passed = async {
        let next = next_host(txn.id().birth);
        txn.call(next, "inventory", "add tea 1").await?;
        txn.commit().await
    };
    passed.await.map_err(|error| (error, since.elapsed()))
}

fn draw(cycle: &[Wait]) {
    for (step, wait) in cycle.iter().enumerate() {
        let who = format!("{} of {}", wait.waiter, port(wait.waiter.birth));
        match step {
            0 => println!("  ┌─▶ {}", paint(Ink::Red, format!("{who}   ✗ aborted (deadlock)"))),
            _ => println!("  │   ▼\n  │   {}", paint(Ink::Bold, who)),
        }
        let (key, place) = (String::from_utf8_lossy(&wait.key), port(wait.host));
        let what = format!("waits for {key:?} in the {} of {place}, held by", wait.server);
        println!("  │   │ {}", paint(Ink::Faint, what));
    }
    println!("  └───┘");
}
