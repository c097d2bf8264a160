//! The guide's two-phase server.

use std::{collections::BTreeMap, sync::Mutex};

use amalgam::{
    Bytes, Caller, Error, Lsn, Result, Style, TxnId, Vote,
    server::{Log, Server, Start, serve},
};

use crate::fleet::Fleet;

struct Meter {
    log: Log,
    tons: Mutex<Tons>,
}

#[derive(Default)]
struct Tons {
    committed: u64,
    /// The records that are undecided.
    pending: BTreeMap<Lsn, (TxnId, u64)>,
}

fn decode(bytes: &[u8]) -> Result<u64> {
    Ok(u64::from_le_bytes(bytes.try_into().map_err(Error::rejected)?))
}

async fn recover(Start { log, in_doubt, .. }: Start) -> Result<Meter> {
    let (mut tons, mut replayed) = (Tons::default(), BTreeMap::new());
    let mut records = log.scan(log.tail());
    while let Some(record) = records.next().await? {
        let amount = decode(&record.data[..8])?;
        match record.txn {
            Some(txn) if in_doubt.contains(&txn) => {
                _ = tons.pending.insert(record.lsn, (txn, amount))
            }
            Some(_) => {
                tons.committed += amount;
                replayed.insert(record.lsn, amount);
            }
            None => {
                tons.committed = amount;
                for lsn in record.data[8..].chunks(8) {
                    tons.committed += replayed.get(&decode(lsn)?).unwrap_or(&0);
                }
            }
        }
    }
    Ok(Meter { log, tons: Mutex::new(tons) })
}

impl Server for Meter {
    /// Additions commute, so any flows of one transaction may make them.
    const KEEPS_FLOWS_APART: bool = true;

    async fn handle(&self, txn: Caller, request: Bytes) -> Result<Bytes> {
        let amount = decode(&request)?;
        let lsn = self.log.write(Some(txn.id()), request)?;
        self.tons.lock().unwrap().pending.insert(lsn, (txn.id(), amount));
        Ok(Bytes::new())
    }

    /// `handle` rejects only before it has changed anything.
    async fn may_reject(&self, _txn: TxnId) -> bool {
        true
    }

    async fn vote(&self, txn: Caller) -> Vote {
        let wrote = self.tons.lock().unwrap().pending.values().any(|(by, _)| *by == txn.id());
        if wrote { Vote::Recoverable } else { Vote::ReadOnly }
    }

    async fn end(&self, txn: TxnId, committed: bool) {
        let Tons { committed: total, pending } = &mut *self.tons.lock().unwrap();
        for (_, (_, amount)) in pending.extract_if(.., |_, (by, _)| *by == txn) {
            *total += if committed { amount } else { 0 };
        }
    }

    /// Writes the total, and the numbers of the undecided records that it lacks. The tail must not pass those.
    async fn checkpoint(&self) -> Result<()> {
        let tail = {
            let tons = self.tons.lock().unwrap();
            let numbers = [&tons.committed].into_iter().chain(tons.pending.keys());
            let lsn =
                self.log.write(None, Vec::from_iter(numbers.flat_map(|it| it.to_le_bytes())))?;
            tons.pending.keys().next().copied().unwrap_or(lsn)
        };
        self.log.force().await?;
        self.log.move_tail(tail);
        Ok(())
    }
}

#[tokio::test]
async fn the_guides_meter_checkpoints_while_transactions_are_open() {
    let sample = include_str!("meter.rs").split("#[tokio").next().unwrap().split("Fleet;").last();
    assert!(include_str!("../../../../docs/guide.md").contains(sample.unwrap()));

    let fleet = Fleet::start(&[]).await;
    let (door, socket) =
        (amalgam::Door::<amalgam::server::Visit<Meter>>::new(), fleet.cluster.socket(1));
    let unload = async |tons: u64| {
        let mut txn = fleet.hosts[1].with_timeout(crate::fleet::LIMIT).begin().await.unwrap();
        txn.call(1, "meter", tons.to_le_bytes().to_vec()).await.map(|_| txn).unwrap()
    };
    let work = async {
        fleet.wait_for_server(1, "meter").await;
        unload(1).await.commit().await.unwrap();
        let (mut late, aborted) = (unload(10).await, unload(100).await);
        unload(1000).await.commit().await.unwrap();
        door.join(&mut late, async |visit| visit.server.checkpoint().await).await.unwrap();
        aborted.abort();
        late.commit().await.unwrap();
        fleet.settle().await;
    };
    tokio::select! {
        () = work => {}
        ended = door.serve(&socket, "meter", Style::TwoPhase, recover) => panic!("{ended:?}"),
    }
    let report = async |start: Start| {
        let (tail, meter) = (start.log.tail(), recover(start).await?);
        Err::<Meter, _>(Error::rejected(format!(
            "{} from {tail}",
            meter.tons.lock().unwrap().committed
        )))
    };
    assert_eq!(
        serve(&socket, "meter", Style::TwoPhase, report).await,
        Err(Error::rejected("1011 from 1"))
    );
}
