//! What the owner of a snapshot makes of a daemon that is old.

use amalgam::{Error, Host};
use amalgam_wire::local::Begun;
use tokio::sync::oneshot;

use crate::daemon::{Daemon, hears, id};

#[tokio::test]
async fn a_daemon_that_knows_no_snapshots_is_named_as_the_cause() {
    let (tell, told) = oneshot::channel();
    let client = async move |path| {
        let host = Host::connect(path).await.unwrap();
        _ = tell.send(host.with_snapshot([(1, "stock")]).begin().await.map(drop));
    };
    let mut daemon = Daemon::start(client).await;
    let tag = hears!(daemon, Begin).tag;
    daemon.tell(Begun { tag, txn: id(1), ..Begun::default() }).await;
    assert!(matches!(told.await.unwrap(), Err(Error::Refused(why)) if why.contains("upgrade")));
}
