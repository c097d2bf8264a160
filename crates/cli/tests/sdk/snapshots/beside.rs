//! Snapshots beside events, lists of callers, and an owner that hangs.

use std::pin::pin;

use amalgam::{
    Bytes, Reason,
    snapshot::Entries,
    store::{self, Access, Durability, KeyRange, Topic},
};
use futures::poll;
use tokio::time::sleep;

use super::{BOTH, Duration, assert_aborted, start};
use crate::{
    fleet::{Fleet, LIMIT},
    policy::set_policy,
};

#[tokio::test]
async fn a_snapshot_may_neither_read_events_nor_claim_their_topic() {
    let fleet = Fleet::implicit(4, |_| {}).await;
    let publish = async |mut txn: Access, event: Bytes| {
        txn.publish("news", event).await.map(|()| Bytes::new())
    };
    tokio::spawn(store::serve(fleet.cluster.socket(1), "press", Durability::Recoverable, publish));
    fleet.wait_for_server(1, "press").await;
    let host = fleet.hosts[0].with_timeout(LIMIT).with_snapshot([(1, "press")]);
    let [first, second, third] = [(); 3].map(|()| host.begin());
    let (first, second, third) = tokio::try_join!(first, second, third).unwrap();
    fleet.call(1, "press", "later").await;

    let topic = Topic { host: 1, store: "press".into(), name: "news".into() };
    assert_aborted(topic.fetch(&first).await, Reason::Vetoed, "no events");
    assert_aborted(topic.fetch_held(&second, None).await, Reason::Vetoed, "no events");
    assert_aborted(topic.acknowledge(&third, &[]).await, Reason::Vetoed, "no events");
}

#[tokio::test]
async fn an_admin_reads_the_keys_of_a_store_that_it_may_not_call() {
    let fleet = start().await;
    fleet.call(1, "cells", "put a 1").await;
    set_policy(&fleet.cluster, 1, "[access.calls.cells]\ncallers = [\"web\"]");
    let mut snapshot = fleet.hosts[0].with_snapshot(BOTH).begin().await.unwrap();
    let mut entries = Entries::new(&snapshot, BOTH[0].into(), KeyRange::default());
    assert_eq!(entries.next().await.unwrap(), Some(("a".into(), "1".into())));
    let nested = snapshot.call(2, "cells", "via 1 cells get a").await;
    assert_aborted(nested, Reason::Vetoed, "may not call");
}

#[tokio::test]
async fn an_owner_that_hangs_at_any_step_of_the_opening_stops_no_writer_and_then_sees_no_mix() {
    let fleet = start().await;
    // So that there is a writer to ask about.
    let mut writer = fleet.hosts[3].with_timeout(LIMIT).begin().await.unwrap();
    writer.call(1, "cells", "put c 1").await.unwrap();
    let host = fleet.hosts[0].with_timeout(LIMIT).with_snapshot(BOTH);
    for polls in 1..16 {
        let mut begin = pin!(futures::future::maybe_done(host.begin()));
        for _ in 0..polls {
            sleep(Duration::from_millis(5)).await;
            _ = poll!(&mut begin);
        }
        fleet.call(1, "cells", &format!("put a {polls} via 2 cells put a {polls}")).await;
        (&mut begin).await;
        let mut snapshot = begin.take_output().unwrap().unwrap();
        let here = snapshot.call(1, "cells", "get a").await.unwrap();
        assert_eq!(snapshot.call(2, "cells", "get a").await.unwrap(), here);
    }
}
