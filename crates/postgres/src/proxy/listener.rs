//! Where clients connect, and what they must show.

use std::{
    fs, io,
    net::SocketAddr,
    os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt},
    path::Path,
    sync::Arc,
    time::Duration,
};

use rustls::ServerConfig;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, UnixListener, UnixStream};

use super::{client::Client, peers};

/// A client whose machine has gone would otherwise keep its place for ever.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(60)).with_interval(Duration::from_secs(10));

/// A socket for the proxy's clients. Whoever gets in acts as the database's login role.
pub struct Listener {
    kind: Kind,
    reader_password: Option<Arc<str>>,
    tls: Option<Arc<ServerConfig>>,
}

enum Kind {
    Tcp { socket: TcpListener, password: Arc<str> },
    Unix { socket: UnixListener, password: Option<Arc<str>>, user: u32 },
}

/// What one client needs to get in.
pub struct Pass {
    pub password: Option<Arc<str>>,
    /// This one lets it in only to read.
    pub reader_password: Option<Arc<str>>,
    /// It needs neither, since it is the proxy's own user.
    pub is_granted: bool,
    /// That of its process, if that is on this machine.
    pub user: Option<u32>,
}

impl Listener {
    /// Any user of the machine can reach even a loopback port, so this takes a password.
    pub async fn tcp(address: SocketAddr, password: &str) -> io::Result<Self> {
        let socket = TcpListener::bind(address).await?;
        tracing::info!("listening on {}", socket.local_addr()?);
        Ok(Self::new(Kind::Tcp { socket, password: password.into() }))
    }

    /// Without a password, only this process's user and root get in. A dead process's socket is replaced.
    pub async fn unix(path: &Path, password: Option<&str>) -> io::Result<Self> {
        let socket = bind_unix(path).await?;
        tracing::info!("listening on {}", path.display());
        let (password, user) = (password.map(Into::into), fs::metadata(path)?.uid());
        Ok(Self::new(Kind::Unix { socket, password, user }))
    }

    fn new(kind: Kind) -> Self {
        Self { kind, reader_password: None, tls: None }
    }

    /// Refuses every client that does not ask for TLS. Drivers never do on a Unix socket.
    pub fn with_tls(self, config: Arc<ServerConfig>) -> Self {
        Self { tls: Some(config), ..self }
    }

    /// Lets in whoever gives this password, for read-only transactions alone.
    pub fn with_reader_password(self, password: &str) -> Self {
        Self { reader_password: Some(password.into()), ..self }
    }

    pub(super) async fn accept(&self) -> io::Result<(Client, Pass)> {
        let (reader_password, tls) = (self.reader_password.clone(), self.tls.clone());
        match &self.kind {
            Kind::Tcp { socket, password } => {
                let (stream, address) = socket.accept().await?;
                let user = peers::user_of(address, stream.local_addr()?);
                stream.set_nodelay(true)?;
                SockRef::from(&stream).set_tcp_keepalive(&KEEPALIVE)?;
                let pass = Pass {
                    password: Some(password.clone()),
                    reader_password,
                    is_granted: false,
                    user,
                };
                Ok((Client::new(Box::new(stream), tls), pass))
            }
            Kind::Unix { socket, password, user } => {
                let (stream, _) = socket.accept().await?;
                let peer = stream.peer_cred()?.uid();
                let is_granted = password.is_none() && [0, *user].contains(&peer);
                let pass = Pass {
                    password: password.clone(),
                    reader_password,
                    is_granted,
                    user: Some(peer),
                };
                Ok((Client::new(Box::new(stream), tls), pass))
            }
        }
    }
}

/// Listens on a Unix socket that every user can reach. A dead process's socket is replaced.
pub async fn bind_unix(path: &Path) -> io::Result<UnixListener> {
    // Otherwise two could both find the socket dead, and the second would remove the first one's.
    let _turn = lock_beside(path)?;
    let is_socket = fs::symlink_metadata(path).is_ok_and(|it| it.file_type().is_socket());
    let is_refused = |error: io::Error| error.kind() == io::ErrorKind::ConnectionRefused;
    if is_socket && UnixStream::connect(path).await.is_err_and(is_refused) {
        fs::remove_file(path)?;
    }
    let socket = UnixListener::bind(path)?;
    fs::set_permissions(path, fs::Permissions::from_mode(0o666))?;
    Ok(socket)
}

/// The file stays, since to remove it would be the same race. It may be another user's, so it is only read.
fn lock_beside(path: &Path) -> io::Result<fs::File> {
    let path = path.with_added_extension("amalgam-lock");
    let file = match fs::File::create_new(&path) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => fs::File::open(&path)?,
        created => created?,
    };
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(fs::TryLockError::WouldBlock) => Err(io::ErrorKind::AddrInUse.into()),
        Err(fs::TryLockError::Error(error)) => Err(error),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_one_process_at_a_time_replaces_a_dead_socket() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("socket");
        drop(bind_unix(&path).await.unwrap());
        let rival = lock_beside(&path).unwrap();
        assert_eq!(bind_unix(&path).await.unwrap_err().kind(), io::ErrorKind::AddrInUse);
        drop(rival);
        bind_unix(&path).await.unwrap();
    }
}
