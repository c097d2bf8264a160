//! A database gives no snapshot, and says so.

use amalgam::Reason;

use crate::fleet::{Fleet, get, sql};

#[tokio::test]
async fn a_database_refuses_to_join_a_snapshot_and_says_why() {
    let fleet = Fleet::start(2).await;
    for stores in [vec![], vec![(1, "db")]] {
        let read =
            fleet.hosts[0].snapshot(stores, |txn| async move { sql(&txn, 1, &get(0)).await });
        let error = read.await.unwrap_err();
        assert_eq!(error.reason(), Some(Reason::Vetoed));
        assert!(error.to_string().contains("\"db\" on host 1 cannot join a snapshot"), "{error}");
    }
}
