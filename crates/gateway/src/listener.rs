//! Connections, and who may use them.

use std::{
    collections::VecDeque,
    convert::Infallible,
    io,
    os::fd::AsFd,
    pin::pin,
    sync::{Arc, OnceLock},
    time::Duration,
};

use axum::{
    Router,
    http::{
        HeaderMap, Request, StatusCode,
        header::{AUTHORIZATION, CACHE_CONTROL, CONNECTION, ORIGIN, WWW_AUTHENTICATE},
    },
    response::{IntoResponse, Response},
};
use futures::future::select;
use hyper::{body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use subtle::ConstantTimeEq;
use tokio::{
    io::{AsyncRead, AsyncWrite, Interest},
    net::{TcpListener, UnixListener, UnixStream},
    sync::{Semaphore, oneshot},
    time::{sleep, timeout},
};
use tokio_rustls::{TlsAcceptor, rustls::ServerConfig};
use tower::ServiceExt;

use crate::{
    bodies::{Bodies, Share},
    problem::Failure,
};

/// Only a connection that has been let in counts, so that strangers cannot use up the room.
const CONNECTIONS_MAX: usize = 4096;
/// A connection that has not been let in is closed once so many newer ones have come.
const NEWCOMERS_MAX: usize = 4096;
const HEAD_BYTES_MAX: usize = 64 << 10;
/// Longer than common clients keep an unused connection, so that they are the ones to close it.
const UNUSED_TIME_MAX: Duration = Duration::from_secs(1800);
const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(15);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// Where clients connect. Whoever gets in acts with the rights of the gateway's user.
pub struct Listener {
    socket: Socket,
    password: Option<Arc<str>>,
    tls: Option<TlsAcceptor>,
    room: Arc<Semaphore>,
    bodies: Bodies,
    /// Each of the newest connections notices when its sender is dropped.
    newest: VecDeque<oneshot::Sender<()>>,
}

enum Socket {
    Tcp(TcpListener),
    Unix { socket: UnixListener, own_user: u32 },
}

impl Listener {
    /// Any user of the machine can reach a port, so it always needs a password.
    pub fn tcp(socket: TcpListener, password: &str) -> Self {
        Self::new(Socket::Tcp(socket), Some(password))
    }

    /// Without a password, only this process's user and root get in.
    pub fn unix(socket: UnixListener, password: Option<&str>) -> io::Result<Self> {
        let own_user = UnixStream::pair()?.0.peer_cred()?.uid();
        Ok(Self::new(Socket::Unix { socket, own_user }, password))
    }

    fn new(socket: Socket, password: Option<&str>) -> Self {
        let room = Arc::new(Semaphore::new(CONNECTIONS_MAX));
        let password = password.map(Into::into);
        Self { socket, password, tls: None, room, bodies: Bodies::new(), newest: VecDeque::new() }
    }

    /// With a config, every client must speak TLS.
    pub fn with_tls(self, config: Option<Arc<ServerConfig>>) -> Self {
        Self { tls: config.map(Into::into), ..self }
    }

    pub(crate) async fn serve(mut self, router: Router) -> Infallible {
        loop {
            if let Err(error) = self.accept(router.clone()).await {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_PAUSE).await;
            }
        }
    }

    async fn accept(&mut self, router: Router) -> io::Result<()> {
        match &self.socket {
            Socket::Tcp(socket) => {
                let (stream, _) = socket.accept().await?;
                stream.set_nodelay(true)?;
                self.spawn(stream, false, router)
            }
            Socket::Unix { socket, own_user } => {
                let (stream, _) = socket.accept().await?;
                let user = stream.peer_cred()?.uid();
                self.spawn(stream, user == 0 || user == *own_user, router)
            }
        }
    }

    fn spawn<S>(&mut self, stream: S, is_own_user: bool, router: Router) -> io::Result<()>
    where
        S: AsFd + AsyncRead + AsyncWrite + Send + Unpin + 'static,
    {
        // Only its readiness is used, which is the same for any kind of socket.
        let watched = UnixStream::from_std(stream.as_fd().try_clone_to_owned()?.into())?;
        let (room, password, tls) = (self.room.clone(), self.password.clone(), self.tls.clone());
        let (bodies, (newcomer, displaced)) = (self.bodies.clone(), oneshot::channel());
        self.newest.truncate(NEWCOMERS_MAX - 1);
        self.newest.push_front(newcomer);
        tokio::spawn(async move {
            let place = OnceLock::new();
            let admit = |headers: &HeaderMap| {
                check(headers, password.as_deref(), is_own_user)?;
                if place.get().is_none() {
                    _ = place.set(room.try_acquire().map_err(|_| {
                        Failure::unavailable(format!(
                            "the gateway has {CONNECTIONS_MAX} connections"
                        ))
                    })?);
                }
                Ok(router.clone())
            };
            let service = service_fn(|it: Request<Incoming>| {
                respond(admit(it.headers()), bodies.share(), it)
            });
            let mut http = http1::Builder::new();
            http.timer(TokioTimer::new())
                .header_read_timeout(UNUSED_TIME_MAX)
                .max_buf_size(HEAD_BYTES_MAX);
            let connection = async {
                let Some(tls) = tls else {
                    return drop(http.serve_connection(TokioIo::new(stream), service).await);
                };
                if let Ok(Ok(stream)) = timeout(HANDSHAKE_TIME_MAX, tls.accept(stream)).await {
                    _ = http.serve_connection(TokioIo::new(stream), service).await;
                }
            };
            let (connection, hang_up) = (pin!(connection), pin!(hang_up(&watched)));
            let mut connection = select(connection, hang_up);
            tokio::select! {
                biased;
                _ = &mut connection => {}
                _ = displaced => if place.get().is_some() {
                    _ = connection.await;
                }
            }
        });
        Ok(())
    }
}

/// Waits until the client has closed its end. hyper does not notice that while it has unread bytes.
async fn hang_up(socket: &UnixStream) {
    while socket.ready(Interest::READABLE).await.is_ok_and(|it| !it.is_read_closed()) {
        _ = socket.try_io(Interest::READABLE, || Err::<(), _>(io::ErrorKind::WouldBlock.into()));
    }
}

async fn respond(
    admitted: Result<Router, Failure>,
    share: Share,
    mut request: Request<Incoming>,
) -> Result<Response, Infallible> {
    request.extensions_mut().insert(share.clone());
    let response = match admitted {
        Ok(router) => router.oneshot(request).await?,
        Err(failure) => {
            ([(CONNECTION, "close"), (WWW_AUTHENTICATE, "Bearer")], failure).into_response()
        }
    };
    Ok(([(CACHE_CONTROL, "no-store")], response).into_response())
}

fn check(headers: &HeaderMap, password: Option<&str>, is_own_user: bool) -> Result<(), Failure> {
    // Browsers add these, and a page's script cannot remove them.
    if headers.contains_key(ORIGIN) || headers.contains_key("sec-fetch-site") {
        return Err(Failure::refused(StatusCode::FORBIDDEN, "the gateway does not serve browsers"));
    }
    match password {
        Some(password) if bool::from(bearer(headers).as_bytes().ct_eq(password.as_bytes())) => {
            Ok(())
        }
        Some(_) => Err(Failure::refused(
            StatusCode::UNAUTHORIZED,
            "send the gateway's password as `Authorization: Bearer PASSWORD`",
        )),
        None if is_own_user => Ok(()),
        None => Err(Failure::refused(
            StatusCode::FORBIDDEN,
            "this gateway has no password, so it serves only its own user and root",
        )),
    }
}

/// The password that a request gives, or an empty one.
fn bearer(headers: &HeaderMap) -> &str {
    let value = headers.get(AUTHORIZATION).and_then(|it| str::from_utf8(it.as_bytes()).ok());
    match value.and_then(|it| it.split_once(' ')) {
        Some((scheme, password)) if scheme.eq_ignore_ascii_case("bearer") => password.trim(),
        _ => "",
    }
}
