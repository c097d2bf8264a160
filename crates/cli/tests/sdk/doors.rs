//! An owner hears the true reason of an abort behind a door.

use amalgam::{
    Abort, Door, Error, Reason, Result,
    store::{Access, Durability},
};

use crate::{
    fleet::{Fleet, LIMIT, eventually, obey},
    slow_socket::slow_way_to,
};

async fn end_in_a_veto(mut txn: Access, way: &str) -> Result<()> {
    txn.put("k", "1").await?;
    match way {
        "rejection" => Err(Error::rejected("no")),
        "doom" => Ok(_ = txn.doom(Abort::new(Reason::Vetoed, "no"))),
        "panic" => panic!("as it was told to"),
        _ => Err(Error::veto("no")),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_response_without_a_receipt_does_not_overtake_its_veto() {
    let (fleet, door) = (Fleet::start(&[]).await, Door::<Access>::new());
    let (behind, slow) = (door.clone(), slow_way_to(fleet.cluster.socket(1)));
    tokio::spawn(async move { behind.serve(slow, "kv", Durability::Recoverable, obey).await });
    eventually(async || door.is_open()).await;
    for way in ["veto", "rejection", "doom", "panic"] {
        let mut txn = fleet.hosts[0].with_timeout(LIMIT).begin().await.unwrap();
        let send = async |token: String| door.enter(&token, move |it| end_in_a_veto(it, way)).await;
        let carried = txn.carry(send, |_, _| false).await;
        assert_eq!(carried.unwrap_err().reason(), Some(Reason::Vetoed), "{way}");
    }
}
