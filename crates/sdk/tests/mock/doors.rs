//! Only one run of a door's work responds, even if its machine is rolled back.

use std::future::ready;

use amalgam::{Abort, Caller, Door, Reason};
use amalgam_wire::local::{FirstHost, Invoke, Returned};

use crate::daemon::{Daemon, hears, id};

#[tokio::test]
async fn without_a_digest_only_a_confirmed_run_responds() {
    for (secret, gives_digest) in [("c0f1", true), ("c0f1", false), ("1234", false)] {
        let door = Door::<Caller>::new();
        let behind = door.clone();
        let mut daemon = Daemon::start(async move |path| behind.serve(path).await).await;
        while !door.is_open() {
            tokio::task::yield_now().await;
        }
        let work = move |txn: Caller| ready(Ok(gives_digest.then(|| txn.digest_response("2"))));
        let token = format!("{}-1-{secret:0<32}", id(1));
        let entered = tokio::spawn(async move { door.enter(&token, work).await });
        let tag = Some(hears!(daemon, Redeem).tag);
        daemon.tell(Invoke { txn: id(1), tag, ..Invoke::default() }).await;
        let (tag, abort) =
            (hears!(daemon, Confirm).tag, Abort::new(Reason::Failure, "rolled back"));
        daemon.tell(Returned { tag, result: abort.clone().into(), receipt: None }).await;
        assert_eq!(
            hears!(daemon, Reply).result.answer,
            Some(amalgam_wire::Answer::Aborted(abort.clone()))
        );
        let tag = hears!(daemon, AskFirstHost).tag;
        daemon.tell(FirstHost { tag, host: 0 }).await;
        assert_eq!(entered.await.unwrap(), Err(abort.into()));
    }
}
