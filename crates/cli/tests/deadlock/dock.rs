//! A server with a pool of two berths, written on the public API alone.

use std::sync::Mutex;

use amalgam::{
    Bytes, Caller, Result, Style, TxnId,
    locks::Blockers,
    server::{self, Server, Start, Waiting, Waits},
};
use tokio::sync::oneshot;

use crate::yard::Yard;

const BERTHS: usize = 2;

struct Dock {
    waits: Waits,
    berths: Mutex<Berths>,
}

#[derive(Default)]
struct Berths {
    holders: Vec<TxnId>,
    queue: Vec<(TxnId, Waiting, oneshot::Sender<()>)>,
}

/// As `dock` on host 4.
pub async fn open(yard: &Yard) {
    let dock = |start: Start| async { Ok(Dock { waits: start.waits, berths: Mutex::default() }) };
    tokio::spawn(server::serve(yard.cluster.socket(4), "dock", Style::Standard, dock));
    yard.wait_for_server(4, "dock").await;
}

impl Server for Dock {
    async fn handle(&self, txn: Caller, _: Bytes) -> Result<Bytes> {
        let (grant, granted) = oneshot::channel();
        {
            let Berths { holders, queue } = &mut *self.berths.lock().unwrap();
            if holders.len() < BERTHS {
                holders.push(txn.id());
                return Ok(Bytes::new());
            }
            let waiting = self.waits.begin(&txn, "berth", Blockers::Any(holders.clone()));
            queue.push((txn.id(), waiting, grant));
        }
        granted.await.map(|()| Bytes::new()).map_err(amalgam::Error::veto)
    }

    async fn end(&self, txn: TxnId, _: bool) {
        let Berths { holders, queue } = &mut *self.berths.lock().unwrap();
        queue.retain(|(waiter, ..)| *waiter != txn);
        holders.retain(|&holder| holder != txn);
        for (next, _, grant) in queue.drain(..queue.len().min(BERTHS - holders.len())) {
            holders.push(next);
            _ = grant.send(());
        }
        queue.iter().for_each(|(_, waiting, _)| waiting.update(Blockers::Any(holders.clone())));
    }
}
