//! Where clients connect, and what they must show.

use std::{
    fs, io,
    net::SocketAddr,
    os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt},
    path::Path,
    sync::Arc,
    time::Duration,
};

use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, UnixListener, UnixStream};

use crate::socket::Stream;

/// A client whose machine has gone would otherwise keep its place for ever.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(60)).with_interval(Duration::from_secs(10));

/// A socket for the proxy's clients. Whoever gets in acts as the database's login role.
pub struct Listener(Kind);

enum Kind {
    Tcp { socket: TcpListener, password: Arc<str> },
    Unix { socket: UnixListener, password: Option<Arc<str>>, user: u32 },
}

/// What one client needs to get in.
pub enum Pass {
    Password(Arc<str>),
    Granted,
    Denied,
}

impl Listener {
    /// Any user of the machine can reach even a loopback port, so this takes a password.
    pub async fn tcp(address: SocketAddr, password: &str) -> io::Result<Self> {
        let socket = TcpListener::bind(address).await?;
        tracing::info!("listening on {}", socket.local_addr()?);
        Ok(Self(Kind::Tcp { socket, password: password.into() }))
    }

    /// Without a password, only this process's user and root get in. A dead process's socket is replaced.
    pub async fn unix(path: &Path, password: Option<&str>) -> io::Result<Self> {
        let socket = bind_unix(path).await?;
        tracing::info!("listening on {}", path.display());
        let (password, user) = (password.map(Into::into), fs::metadata(path)?.uid());
        Ok(Self(Kind::Unix { socket, password, user }))
    }

    pub(super) async fn accept(&self) -> io::Result<(Box<dyn Stream>, Pass)> {
        match &self.0 {
            Kind::Tcp { socket, password } => {
                let (stream, _) = socket.accept().await?;
                stream.set_nodelay(true)?;
                SockRef::from(&stream).set_tcp_keepalive(&KEEPALIVE)?;
                Ok((Box::new(stream), Pass::Password(password.clone())))
            }
            Kind::Unix { socket, password, user } => {
                let (stream, _) = socket.accept().await?;
                let peer = stream.peer_cred()?;
                let pass = match password {
                    Some(password) => Pass::Password(password.clone()),
                    None if [0, *user].contains(&peer.uid()) => Pass::Granted,
                    None => Pass::Denied,
                };
                Ok((Box::new(stream), pass))
            }
        }
    }
}

/// Listens on a Unix socket that every user can reach. A dead process's socket is replaced.
pub async fn bind_unix(path: &Path) -> io::Result<UnixListener> {
    let is_socket = fs::symlink_metadata(path).is_ok_and(|it| it.file_type().is_socket());
    let is_refused = |error: io::Error| error.kind() == io::ErrorKind::ConnectionRefused;
    if is_socket && UnixStream::connect(path).await.is_err_and(is_refused) {
        fs::remove_file(path)?;
    }
    let socket = UnixListener::bind(path)?;
    fs::set_permissions(path, fs::Permissions::from_mode(0o666))?;
    Ok(socket)
}
