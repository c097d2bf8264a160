//! Lets owners run on another machine than their hosts, so that the recorder outlives a machine that
//! really loses power. A host's Unix socket is carried over plain TCP with no authentication, so this is
//! for test clusters on a network that is trusted.

use std::{io::ErrorKind, net::SocketAddr, path::PathBuf, thread};

use anyhow::{Context, Result};
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream, UnixListener, UnixStream},
    runtime,
};

/// A host's relay listens this far from its port for peers.
const PORT_OFFSET: u16 = 1000;

/// Which end of the relay this machine is.
#[derive(Clone, Copy)]
pub enum End {
    /// It listens on TCP and connects to the daemons' sockets.
    Hosts,
    /// It listens on Unix sockets and connects over TCP.
    Owners,
}

/// Relays between each socket and the host whose peers use that address, until the process ends.
pub fn start(end: End, routes: Vec<(PathBuf, SocketAddr)>) -> Result<()> {
    let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
    for (socket, address) in routes {
        let address = relay_of(address);
        let _entered = runtime.enter();
        match end {
            End::Hosts => {
                let listener = runtime.block_on(TcpListener::bind(address));
                let listener = listener.with_context(|| format!("cannot listen at {address}"))?;
                runtime.spawn(async move {
                    while let Ok((remote, _)) = listener.accept().await {
                        let local = UnixStream::connect(socket.clone());
                        tokio::spawn(async move { carry(local.await?, remote).await });
                    }
                });
            }
            End::Owners => {
                let listener = UnixListener::bind(&socket)?;
                runtime.spawn(async move {
                    while let Ok((local, _)) = listener.accept().await {
                        let remote = TcpStream::connect(address);
                        tokio::spawn(async move { carry(local, remote.await?).await });
                    }
                });
            }
        }
    }
    let run = move || runtime.block_on(std::future::pending::<()>());
    Ok(thread::Builder::new().name("relay".into()).spawn(run).map(drop)?)
}

/// Ends once the kernel of the machine with this host has taken or refused a connection. It does so
/// however slow the daemon is, but not while the machine is off, frozen or cut off.
pub async fn hear_machine(host: SocketAddr) {
    let answer = TcpStream::connect(relay_of(host)).await;
    if answer.is_err_and(|error| error.kind() != ErrorKind::ConnectionRefused) {
        std::future::pending().await
    }
}

fn relay_of(host: SocketAddr) -> SocketAddr {
    SocketAddr::new(host.ip(), host.port().wrapping_add(PORT_OFFSET))
}

async fn carry(mut local: UnixStream, mut remote: TcpStream) -> std::io::Result<()> {
    remote.set_nodelay(true)?;
    copy_bidirectional(&mut local, &mut remote).await.map(drop)
}
