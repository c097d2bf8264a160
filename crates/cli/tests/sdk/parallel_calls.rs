//! A server's own locks keep a transaction's parallel calls apart.

use std::{
    future::ready,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use amalgam::{
    Bytes, Caller, Door, Result, Style,
    server::{Server, Start, Visit, Waits},
};

use crate::fleet::{Fleet, LIMIT};

struct Tally(Waits, AtomicU64);

impl Server for Tally {
    async fn handle(&self, txn: Caller, _: Bytes) -> Result<Bytes> {
        self.0.lock(&txn, b"count").await?;
        let count = self.1.load(Relaxed) + 1;
        tokio::time::sleep(Duration::from_millis(50)).await;
        self.1.store(count, Relaxed);
        Ok(count.to_string().into())
    }
}

#[tokio::test]
async fn parallel_calls_take_turns_at_a_lock_and_one_that_comes_back_by_a_token_passes() {
    let (fleet, door) = (Fleet::start(&[]).await, Door::<Visit<Tally>>::new());
    let (behind, socket) = (door.clone(), fleet.cluster.socket(1));
    let recover = |start: Start| ready(Ok(Tally(start.waits, 0.into())));
    tokio::spawn(async move { behind.serve(socket, "tally", Style::Standard, recover).await });
    fleet.wait_for_server(1, "tally").await;
    let txn = fleet.hosts[0].with_timeout(LIMIT).begin().await.unwrap();
    tokio::try_join!(txn.call(1, "tally", ""), txn.call(1, "tally", "")).unwrap();
    let again = door.clone();
    let outer = async move |it: Visit<Tally>| {
        it.server.0.lock(&it, b"count").await?;
        again.join(&it, async |inner: Visit<Tally>| inner.call(1, "tally", "").await).await
    };
    assert_eq!(door.join(&txn, outer).await.unwrap(), "3");
}
