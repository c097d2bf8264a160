//! Large values and large stores on a running cluster.

use amalgam::{
    Bytes, Caller, PAYLOAD_BYTES_MAX, Result,
    store::{self, Access, Durability},
};
use amalgam_lab::faults::Fault;

use crate::fleet::{Fleet, LIMIT, restart_store};

const SIZE: usize = 100_000_000;
const STEP: usize = PAYLOAD_BYTES_MAX - 1;

async fn film(mut txn: Access, request: Bytes) -> Result<Bytes> {
    match request.split_first().unwrap() {
        (b'+', bytes) => txn.append("film", bytes).await.map(|()| Bytes::new()),
        (b'?', offset) => {
            let offset = str::from_utf8(offset).unwrap().parse().unwrap();
            Ok(txn.get_slice("film", offset, STEP).await?.unwrap())
        }
        _ => Ok(format!("{:?}", txn.size("film").await?).into()),
    }
}

#[tokio::test]
async fn a_streamed_value_survives_a_crash_and_an_aborted_append_leaves_no_trace() {
    let fleet = Fleet::start(&[]).await;
    let serve = || store::serve(fleet.cluster.socket(1), "film", Durability::Recoverable, film);
    let serving = tokio::spawn(serve());
    fleet.wait_for_server(1, "film").await;
    let content = &(0..SIZE as u32 / 4).flat_map(u32::to_le_bytes).collect::<Vec<_>>();
    let host = fleet.hosts[0].with_timeout(LIMIT);
    let upload = |mut txn: Caller| async move {
        for piece in content.chunks(STEP) {
            txn.call(1, "film", [b"+", piece].concat()).await?;
        }
        Ok(())
    };
    host.transact(upload).await.unwrap();
    let mut aborted = host.begin().await.unwrap();
    aborted.call(1, "film", vec![b'+'; STEP]).await.unwrap();
    aborted.abort();
    fleet.bounce(Fault::Kill, &[1]);
    restart_store(serving, serve()).await;
    fleet.wait_for_server(1, "film").await;
    assert_eq!(fleet.call(1, "film", "size").await, format!("Some({SIZE})"));
    let download = |mut txn: Caller| async move {
        for (number, piece) in content.chunks(STEP).enumerate() {
            assert!(txn.call(1, "film", format!("?{}", number * STEP)).await? == piece);
        }
        Ok(())
    };
    host.transact(download).await.unwrap();
}

/// `+` adds one to a counter, and anything else reads it.
async fn tally(mut txn: Access, request: Bytes) -> Result<Bytes> {
    if request == "+" {
        txn.put("ballast", vec![7; 10_000]).await?;
        txn.add("count", 1, ..).await?;
    } else if request.starts_with(b"fill") {
        txn.put(&request, vec![7; 300_000]).await?;
    }
    Ok(txn.get("count").await?.unwrap_or_default())
}

#[tokio::test]
async fn a_living_store_replays_only_its_last_records_when_its_daemon_comes_back() {
    let fleet = Fleet::start_with(4, &[], |it| it.settings.checkpoint_bytes = Some(1 << 40)).await;
    tokio::spawn(store::serve(fleet.cluster.socket(1), "tally", Durability::Recoverable, tally));
    fleet.wait_for_server(1, "tally").await;
    for (round, fault) in (1..).zip([Fault::Kill, Fault::Wipe, Fault::Kill]) {
        for _ in 0..100 {
            fleet.call(1, "tally", "+").await;
        }
        // Each of these waits for a force.
        fleet.call(1, "tally", "fill").await;
        fleet.call(1, "tally", "fill").await;
        fleet.bounce(fault, &[1]);
        fleet.wait_for_server(1, "tally").await;
        assert_eq!(fleet.call(1, "tally", "?").await, (round * 100).to_string());
        let counters = fleet.cluster.status(1).unwrap().counters;
        let scanned = counters.get("records_scanned").copied().unwrap_or(0);
        assert!(scanned < 50, "it has replayed {scanned} records");
    }
}
