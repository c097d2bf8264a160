//! The log of a Java resource, with records that only an earlier release writes.

use amalgam_lab::faults::Fault;

use self::votes::Votes;
use crate::{fleet::Fleet, raw_log::start_scribe};

// Only a JVM can load its crate.
#[allow(dead_code)]
#[path = "../../../../clients/java/native/votes.rs"]
mod votes;

#[tokio::test]
async fn a_checkpoint_keeps_the_counter_of_an_earlier_release() {
    let fleet = Fleet::start(&[]).await;
    let mut logs = start_scribe(&fleet, "books").await;
    let log = logs.recv().await.unwrap();
    for record in ["xa/1 0123456789abcdef", "count 7 0.1.9"] {
        log.write(None, record).unwrap();
    }
    log.force().await.unwrap();
    let votes = Votes::recover(log.clone(), &[]).await.unwrap();
    assert_eq!(votes.claim().lines().nth(1), Some("7"));
    votes.checkpoint().await.unwrap();
    votes.force_header().await.unwrap();

    fleet.bounce(Fault::Kill, &[1]);
    let log = logs.recv().await.unwrap();
    assert!(log.tail() > 1, "the earlier release's records are gone");
    assert_eq!(Votes::recover(log, &[]).await.unwrap().claim(), votes.claim());
}
