//! A steady stream of orders, and a host that dies in the middle of it.

use std::{cell::Cell, sync::Arc, time::Duration};

use amalgam::{Host, HostId, TxnId};
use amalgam_lab::{cluster::LocalCluster, faults::Fault};
use anyhow::Result;
use freight::shipping::{Order, ship};
use futures::future::try_join_all;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{CARGO, CUSTOMERS, Ink, PORTS, next_host, paint, port};

pub const ORDERS: u32 = 300;
const ORDER_GAP: Duration = Duration::from_millis(20);
const ROW_GAP: Duration = Duration::from_millis(500);
const VICTIM: HostId = 2;
const OUTAGE: Duration = Duration::from_millis(1500);

#[derive(Default)]
struct Tally {
    placed: Cell<u32>,
    shipped: Cell<u32>,
}

/// Returns the orders, each of which was acknowledged.
pub async fn ship_through_a_crash(
    cluster: &Arc<LocalCluster>,
    hosts: &[Host],
) -> Result<Vec<Order<'static>>> {
    let mut rng = SmallRng::seed_from_u64(1);
    let orders: Vec<_> = (0..ORDERS).map(|number| draw_order(number, &mut rng)).collect();
    let (start, tally) = (Instant::now(), &Tally::default());
    let clerks = orders.iter().zip(hosts.iter().cycle()).map(|(order, host)| async move {
        sleep_until(start + ORDER_GAP * order.number as u32).await;
        tally.placed.update(|placed| placed + 1);
        let directory = &[host.id(), next_host(host.id())];
        host.transact(|mut txn| async move { ship(&mut txn, directory, order).await }).await?;
        tally.shipped.update(|shipped| shipped + 1);
        anyhow::Ok(())
    });
    let crash = crash(cluster, &hosts[VICTIM as usize]);
    tokio::try_join!(try_join_all(clerks), crash, chart(start, tally))?;
    Ok(orders)
}

pub fn draw_order(number: u32, rng: &mut SmallRng) -> Order<'static> {
    let from = rng.random_range(0..PORTS.len());
    Order {
        number: number.into(),
        customer: CUSTOMERS.choose(rng).expect("there are customers"),
        sku: CARGO.choose(rng).expect("there is cargo"),
        crates: rng.random_range(1..10),
        from: PORTS[from],
        to: PORTS[(from + rng.random_range(1..PORTS.len())) % PORTS.len()],
    }
}

async fn crash(cluster: &Arc<LocalCluster>, victim: &Host) -> Result<()> {
    sleep(ROW_GAP * 7 / 2).await;
    let voted_on = timeout(ROW_GAP, catch_in_doubt(victim)).await;
    let killed = cluster.apply(Fault::Kill, &[VICTIM])?;
    let mut news = format!("✗ SIGKILL to every process in {}", port(VICTIM));
    if let Ok(txn) = voted_on {
        news += &format!(", just as it voted on {}", txn?);
    }
    println!("  {}", paint(Ink::Red, news));
    sleep(OUTAGE).await;
    println!("  {}", paint(Ink::Green, format!("↻ {} starts again", port(VICTIM))));
    let cluster = cluster.clone();
    spawn_blocking(move || cluster.heal(killed)).await?
}

async fn catch_in_doubt(host: &Host) -> Result<TxnId> {
    loop {
        if let Some(doubt) = host.status().await?.in_doubt.first() {
            return Ok(doubt.txn);
        }
    }
}

async fn chart(start: Instant, tally: &Tally) -> Result<()> {
    let mut charted = 0;
    for row in 1.. {
        sleep_until(start + ROW_GAP * row).await;
        let shipped = tally.shipped.get();
        let waiting = match tally.placed.get() - shipped {
            ..=2 => String::new(),
            waiting => paint(Ink::Faint, format!("  {waiting} waiting")),
        };
        let bar = paint(Ink::Blue, "▇".repeat((shipped - charted).div_ceil(2).min(45) as usize));
        let seconds = (ROW_GAP * row).as_secs_f64();
        println!("  {seconds:>4.1} s {:>4} shipped {bar}{waiting}", shipped - charted);
        charted = shipped;
        if shipped == ORDERS {
            break;
        }
    }
    Ok(())
}
