//! A slow report on all ports, while shipments go on.

use std::{cell::Cell, time::Duration};

use amalgam::{Caller, Host};
use anyhow::{Result, ensure};
use freight::shipping::ship;
use futures::future::try_join_all;
use rand::{SeedableRng, rngs::SmallRng};
use tokio::time::{Instant, sleep};

use super::{
    Ink,
    books::{ALL_CRATES, ALL_DOLLARS, read_row},
    every_host, next_host, paint, port,
    traffic::{ORDERS, draw_order},
};

/// How long the report dwells on each port.
const DWELL: Duration = Duration::from_millis(300);
const ORDER_GAP: Duration = Duration::from_millis(10);

pub async fn read_beside_shipments(hosts: &[Host]) -> Result<()> {
    let (placed, shipped) = (&Cell::new(ORDERS), &Cell::new(0));
    let (slowest, is_over) = (&Cell::new(Duration::ZERO), &Cell::new(false));
    let clerks = hosts.iter().map(|host| async move {
        let mut rng = SmallRng::seed_from_u64(host.id().into());
        while !is_over.get() {
            let order = &draw_order(placed.replace(placed.get() + 1), &mut rng);
            let (directory, start) = (&[host.id(), next_host(host.id())], Instant::now());
            host.transact(|mut txn| async move { ship(&mut txn, directory, order).await }).await?;
            shipped.update(|it| it + 1);
            slowest.update(|it| it.max(start.elapsed()));
            sleep(ORDER_GAP).await;
        }
        anyhow::Ok(())
    });
    let report = |txn: Caller| async move {
        let mut total = [0; 2];
        println!(
            "{}",
            paint(Ink::Faint, "                crates             $   shipped meanwhile")
        );
        for host in every_host() {
            sleep(DWELL).await;
            let [crates, customers, carrier] = read_row(txn.clone(), host).await?;
            let dollars = customers + carrier;
            println!("  {:<10}{crates:>10}{dollars:>14}{:>20}", port(host), shipped.get());
            total = [total[0] + crates, total[1] + dollars];
        }
        Ok(total)
    };
    let stores = every_host().flat_map(|host| [(host, "inventory"), (host, "billing")]);
    let report = async {
        let total = hosts[0].snapshot(stores, report).await;
        is_over.set(true);
        Ok(total?)
    };
    let (_, [crates, dollars]) = tokio::try_join!(try_join_all(clerks), report)?;
    println!("  {:<10}{crates:>10}{dollars:>14}\n", "all");
    ensure!([crates, dollars] == [ALL_CRATES, ALL_DOLLARS], "the report does not add up");
    let (shipped, slowest) = (shipped.get(), slowest.get().as_millis());
    println!(
        "  It adds up, and held no lock: of {shipped} shipments, the slowest took {slowest} ms."
    );
    Ok(())
}
