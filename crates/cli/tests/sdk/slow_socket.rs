//! A way to a daemon on which requests are late.

use std::{path::PathBuf, time::Duration};

use tokio::{
    io::{self, AsyncReadExt, AsyncWriteExt},
    net::{UnixListener, UnixStream},
};

pub fn slow_way_to(daemon: PathBuf) -> PathBuf {
    let slow = daemon.with_file_name("slow");
    let listener = UnixListener::bind(&slow).unwrap();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(delay_requests(client, daemon.clone()));
        }
    });
    slow
}

async fn delay_requests(client: UnixStream, daemon: PathBuf) -> io::Result<()> {
    let (mut requests, mut to_server) = client.into_split();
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
