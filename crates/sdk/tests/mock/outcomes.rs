//! An owner is never told of an abort that may have been a commit.

use amalgam::{Effect, Error, Host, Outcome};
use amalgam_wire::local::{Known, Welcome};
use tokio::sync::oneshot;

use crate::daemon::{Daemon, hears, id};

#[tokio::test]
async fn a_commit_that_may_have_been_lost_is_not_called_aborted() {
    for (restored_in, rescued_in, may_be_lost) in
        [(Some(2), None, None), (None, Some(2), None), (None, None, Some(true))]
    {
        let (tell, told) = oneshot::channel();
        let client = async |path| {
            let host = Host::connect(path).await.unwrap();
            tell.send((
                host.resolve(id(1)).await,
                host.outcome(id(1)).await,
                host.verdict(id(1)).await,
            ))
        };
        let welcome = Welcome { restored_in, rescued_in, ..Welcome::default() };
        let mut daemon = Daemon::start_with(welcome, client).await;
        for _ in 0..3 {
            let tag = hears!(daemon, AskOutcome).tag;
            daemon.tell(Known { tag, outcome: Outcome::Aborted.into(), may_be_lost }).await;
        }
        let expected = (Err(Error::Unknown(id(1))), Ok(Effect::Forgotten), Ok(Outcome::Aborted));
        assert_eq!(told.await.unwrap(), expected);
    }
}
