//! An owner hears the true reason of an abort behind a door.

use std::{future::ready, path::PathBuf, time::Duration};

use amalgam::{Caller, Door, Error, Reason};
use tokio::{
    io::{self, AsyncReadExt, AsyncWriteExt},
    net::{UnixListener, UnixStream},
};

use crate::fleet::{Fleet, eventually};

/// Passes one connection on to the daemon, and delays what goes there.
async fn delay_requests(listener: UnixListener, daemon: PathBuf) -> io::Result<()> {
    let (mut requests, mut to_server) = listener.accept().await?.0.into_split();
    let (mut notices, mut to_daemon) = UnixStream::connect(daemon).await?.into_split();
    tokio::spawn(async move { io::copy(&mut notices, &mut to_server).await });
    let mut bytes = Vec::with_capacity(4096);
    while requests.read_buf(&mut bytes).await? > 0 {
        tokio::time::sleep(Duration::from_millis(200)).await;
        to_daemon.write_all(&bytes).await?;
        bytes.clear();
    }
    Ok(())
}

#[tokio::test]
async fn a_response_without_a_receipt_does_not_overtake_its_veto() {
    let (fleet, door) = (Fleet::start(&[]).await, Door::<Caller>::new());
    let slow = fleet.cluster.socket(1).with_file_name("slow");
    tokio::spawn(delay_requests(UnixListener::bind(&slow).unwrap(), fleet.cluster.socket(1)));
    let behind = door.clone();
    tokio::spawn(async move { behind.serve(slow).await });
    eventually(async || door.is_open()).await;
    let txn = fleet.hosts[0].begin().await.unwrap();
    let veto = |_| ready(Err::<(), _>(Error::veto("no")));
    let carried = txn.carry(async |token| door.enter(&token, veto).await, |_, _| false).await;
    assert_eq!(carried.unwrap_err().reason(), Some(Reason::Vetoed));
}
