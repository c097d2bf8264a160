//! Everybody in a process shares its connection, so the SDK sends nothing that would close it.

use amalgam::{
    Bytes, Error,
    store::{self, Access, Durability},
};

use crate::fleet::Fleet;

#[tokio::test]
async fn a_long_name_or_a_long_error_costs_a_volatile_store_nothing() {
    let fleet = Fleet::start(&[]).await;
    let handle = |mut txn: Access, request: Bytes| async move {
        let long = "x".repeat(9 << 20);
        match &request[..] {
            b"put" => txn.put("key", "value").await.map(|()| Bytes::new()),
            b"get" => Ok(txn.get("key").await?.unwrap_or_default()),
            b"call" => txn.call(0, &long, "").await,
            b"reject" => Err(Error::rejected(long)),
            _ => Err(Error::veto(long)),
        }
    };
    tokio::spawn(store::serve(fleet.cluster.socket(0), "cache", Durability::Volatile, handle));
    fleet.wait_for_server(0, "cache").await;
    fleet.call(0, "cache", "put").await;
    for request in ["call", "reject", "veto"] {
        let mut txn = fleet.hosts[1].begin().await.unwrap();
        let error = txn.call(0, "cache", request).await.unwrap_err();
        assert!(!error.is_transient(), "{error}");
        assert_eq!(fleet.call(0, "cache", "get").await, "value");
    }
}
