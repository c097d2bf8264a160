//! A server that uses the log directly.

use amalgam::{
    Bytes, Caller, Lsn, Result, Style, Vote,
    server::{self, Log, Scan, Server, Start},
};
use amalgam_lab::faults::Fault;
use tokio::sync::mpsc;

use crate::fleet::{ALL, Fleet, eventually};

/// Logs each request. Its checkpoint keeps nothing.
struct Scribe(Log);

impl Server for Scribe {
    async fn handle(&self, txn: Caller, request: Bytes) -> Result<Bytes> {
        self.0.write(Some(txn.id()), request).map(|_| Bytes::new())
    }

    async fn vote(&self, _: Caller) -> Vote {
        Vote::Recoverable
    }

    async fn checkpoint(&self) -> Result<()> {
        self.0.move_tail(self.0.next());
        Ok(())
    }
}

/// Gives the log of each of its connections.
pub async fn start_scribe(fleet: &Fleet, name: &'static str) -> mpsc::Receiver<Log> {
    let (sender, logs) = mpsc::channel(8);
    let recover = move |Start { log, .. }| {
        sender.try_send(log.clone()).unwrap();
        async { Ok(Scribe(log)) }
    };
    tokio::spawn(server::serve(fleet.cluster.socket(1), name, Style::TwoPhase, recover));
    fleet.wait_for_server(1, name).await;
    logs
}

async fn collect(mut scan: Scan) -> Vec<(Lsn, String)> {
    let mut records = Vec::new();
    while let Some(record) = scan.next().await.unwrap() {
        let fate = if record.aborted { " (aborted)" } else { "" };
        records.push((record.lsn, format!("{}{fate}", str::from_utf8(&record.data).unwrap())));
    }
    records
}

#[tokio::test]
async fn a_server_gets_its_own_records_back_even_from_an_empty_disk() {
    let fleet = Fleet::start(&[]).await;
    let mut logs = start_scribe(&fleet, "scribe").await;
    let mut other_logs = start_scribe(&fleet, "other").await;
    other_logs.recv().await.unwrap().write(None, "not yours").unwrap();
    let old = logs.recv().await.unwrap();
    assert_eq!([old.write(None, "garbage"), old.write(None, "plain")], [Ok(0), Ok(1)]);
    let [mut kept, mut lost] =
        [fleet.hosts[0].begin().await.unwrap(), fleet.hosts[0].begin().await.unwrap()];
    let id = kept.unproved_id();
    lost.call(1, "scribe", "lost").await.unwrap();
    kept.call(1, "scribe", "kept").await.unwrap();
    kept.commit().await.unwrap();
    old.move_tail(1);
    old.force().await.unwrap();

    fleet.bounce(Fault::Wipe, &[1]);
    let log = logs.recv().await.unwrap();
    old.write(None, "from the old connection").unwrap();
    assert!(old.force().await.is_err());
    log.force().await.unwrap();
    let all = [(1, "plain".into()), (3, "kept".into())];
    assert_eq!(collect(log.scan(0)).await, all);
    assert_eq!(collect(log.scan_transaction(id)).await, all[1..]);
    assert!(log.read(2).await.unwrap().unwrap().aborted);
    assert_eq!(log.read(1).await.unwrap().unwrap().data, "plain");
    assert_eq!((log.read(0).await, log.read(4).await), (Ok(None), Ok(None)));
}

#[tokio::test]
async fn a_scan_crosses_pages_and_a_long_log_brings_a_checkpoint_request() {
    let fleet = Fleet::start(&[]).await;
    let mut logs = start_scribe(&fleet, "scribe").await;
    let log = logs.recv().await.unwrap();
    let written: Vec<_> = (0..10_000).map(|lsn| (lsn, lsn.to_string())).collect();
    written.iter().for_each(|(_, text)| _ = log.write(None, text.clone()).unwrap());
    log.force().await.unwrap();
    fleet.bounce(Fault::Kill, &ALL);
    let log = logs.recv().await.unwrap();
    assert_eq!(collect(log.scan(0)).await, written);
    log.write(None, vec![0; 1 << 20]).unwrap();
    eventually(async || log.tail() == 10_001).await;
}
