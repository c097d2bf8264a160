//! A value of 100 MB on a running cluster.

use amalgam::{
    Bytes, Caller, PAYLOAD_BYTES_MAX, Result,
    store::{self, Access, Durability},
};
use amalgam_lab::faults::Fault;

use crate::fleet::{Fleet, LIMIT};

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
    tokio::spawn(store::serve(fleet.cluster.socket(1), "film", Durability::Recoverable, film));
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
