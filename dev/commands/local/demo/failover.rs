//! A customs office with two standbys loses its host for good, and goes on counting.

use std::{sync::Arc, time::Duration};

use amalgam::{
    Bytes, Host, HostId,
    store::{self, Access, Durability},
};
use amalgam_lab::{cluster::LocalCluster, faults::Fault};
use anyhow::{Context, Result};
use tokio::{
    task::{JoinSet, spawn_blocking},
    time::{Instant, sleep},
};

use super::{Ink, books::check, paint, port};

const NAME: &str = "customs";
const HOME: HostId = 3;
const STANDBYS: [HostId; 2] = [4, 1];
const PERMITS: u32 = 200;
const PATIENCE: Duration = Duration::from_secs(60);

pub async fn lose_a_host(cluster: &Arc<LocalCluster>, clerk: &Host) -> Result<()> {
    let mut offices = JoinSet::new();
    for host in STANDBYS.into_iter().chain([HOME]) {
        offices.spawn(store::serve(
            cluster.socket(host),
            NAME,
            Durability::Recoverable,
            issue_permit,
        ));
    }
    while !cluster.status(HOME)?.servers.contains(&NAME.into()) {
        sleep(Duration::from_millis(5)).await;
    }
    let mut operator = cluster.operator(PATIENCE)?;
    spawn_blocking(move || operator.add_service(NAME, (NAME, HOME), &STANDBYS)).await??;
    let [first, second] = STANDBYS;
    println!(
        "  {} numbers the customs permits. {} and {} stand by:",
        port(HOME),
        port(first),
        port(second)
    );
    let command =
        format!("amalgam service add {NAME} --is {NAME}@{HOME} --standby {first},{second}");
    println!("  {}\n", paint(Ink::Faint, command));

    let apply = || clerk.transact(|mut txn| async move { txn.call_service(NAME, "").await });
    let mut numbers = Vec::new();
    while numbers.len() < PERMITS as usize / 2 {
        numbers.push(apply().await?);
    }
    cluster.apply(Fault::Kill, &[HOME])?;
    let killed_at = Instant::now();
    let news =
        format!("✗ SIGKILL to {} after permit {}, and it stays down", port(HOME), numbers.len());
    println!("  {}", paint(Ink::Red, news));
    numbers.push(apply().await?);
    let gap_ms = killed_at.elapsed().as_millis();
    let heir =
        cluster.operator(PATIENCE)?.services()[0].host.context("no host runs the service")?;
    let news = format!("↻ {} issues the next one {gap_ms} ms later", port(heir));
    println!("  {}", paint(Ink::Green, news));
    while numbers.len() < PERMITS as usize {
        numbers.push(apply().await?);
    }
    let is_unbroken = numbers.into_iter().eq((1..=PERMITS).map(|it| it.to_string()));
    check(
        is_unbroken,
        format!("The permits run from 1 to {PERMITS}: none is missing, and none came twice."),
    )
}

async fn issue_permit(mut txn: Access, _: Bytes) -> amalgam::Result<Bytes> {
    txn.add("permits", 1, 0..).await?;
    Ok(txn.count("permits").await?.to_string().into())
}
