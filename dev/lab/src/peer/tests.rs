//! The durable peer is as durable as it claims, on a real PostgreSQL.

use tokio::time::timeout;

use super::*;
use crate::{history::AttemptId, trace};

#[tokio::test]
async fn the_durable_peer_prepares_and_commits_only_with_two_of_its_three_standbys() {
    let workload = Workload::new(1, 1, 1.0, 1.0, 1);
    let tuning = Tuning { durable: true, in_flight: None, settings: Vec::new() };
    let instances = Instances::start(setup::setup(&workload, 4, &tuning, None)).unwrap();
    let (configs, header) = (instances.configs().unwrap(), workload.header());
    session::wait_for_standbys(&configs, 3).await.unwrap();
    session::create_tables(&configs, &header).await.unwrap();
    let write = async |id: u64| {
        let session = Session::open(&configs[0], &header).await.unwrap();
        let op = trace::Op { key: id.to_string().into(), delta: Some(1), ..<_>::default() };
        session.run(&op, AttemptId { id, try_index: 0 }).await.unwrap();
        session
    };
    let (short, long) = (Duration::from_secs(1), Duration::from_secs(60));

    instances.kill(1);
    timeout(long, write(1).await.commit()).await.expect("two are enough").unwrap();

    instances.kill(2);
    let (one, other) = (write(2).await, write(3).await);
    let mut commit = Box::pin(one.commit());
    let mut prepare = Box::pin(other.prepare(AttemptId { id: 3, try_index: 0 }));
    assert!(timeout(short, &mut commit).await.is_err(), "one is not enough for a commit");
    assert!(timeout(short, &mut prepare).await.is_err(), "nor for a vote");

    instances.revive(1).unwrap();
    timeout(long, commit).await.expect("a standby that returns counts again").unwrap();
    timeout(long, prepare).await.unwrap().unwrap();
}
