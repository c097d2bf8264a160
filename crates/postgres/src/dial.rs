//! Reaches the first server of a connection string that will do. `tokio-postgres` leaves this to whoever
//! brings a socket of their own, as [`crate::socket`] does.

use std::{io, net::SocketAddr, path::PathBuf, time::Duration};

use amalgam::Reason;
use futures::{StreamExt, stream::FuturesUnordered};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpStream, UnixStream, lookup_host};
use tokio::time::timeout;
use tokio_postgres::{Config, config::Host, error::SqlState};

use crate::{
    connection::Trouble,
    socket::Stream,
    tls::{self, Mode},
};

/// A server that is silent for this long does not keep the next from being tried.
const HEAD_START: Duration = Duration::from_secs(1);

enum Endpoint {
    Tcp(SocketAddr),
    Unix(PathBuf),
}

/// Tries `greet` on each server in turn. The error is the last one's.
pub async fn first_fit<T, F: Future<Output = Result<T, Trouble>>>(
    config: &Config,
    tls: &tls::Options,
    greet: impl Fn(Box<dyn Stream>) -> F,
) -> Result<T, Trouble> {
    let wrong =
        |why: &str| Trouble::Refused(Reason::Vetoed, format!("the connection string {why}"));
    let (names, numeric, ports) = (config.get_hosts(), config.get_hostaddrs(), config.get_ports());
    let hosts = match numeric {
        [] => names.to_vec(),
        _ => numeric.iter().map(|it| Host::Tcp(it.to_string())).collect(),
    };
    if ports.len() > 1 && ports.len() != hosts.len() {
        return Err(wrong("must have one port, or one for each host"));
    }
    if !names.is_empty() && names.len() != hosts.len() {
        return Err(wrong("must have one hostaddr for each host, or none"));
    }
    let greet = &greet;
    let attempt = move |endpoint, name: String| async move {
        let attempt = reach(endpoint, (config, tls), &name, greet);
        let patience = config.get_connect_timeout().copied().unwrap_or(Duration::MAX);
        timeout(patience, attempt).await.unwrap_or(Err(Trouble::Away("it does not answer")))
    };
    let mut servers = Vec::new();
    for ((place, host), port) in hosts
        .iter()
        .enumerate()
        .zip(ports.iter().copied().cycle().chain([5432].into_iter().cycle()))
    {
        let attempt = &attempt;
        let name = match names.get(place).unwrap_or(host) {
            Host::Tcp(name) => name.as_str(),
            Host::Unix(_) => "",
        };
        servers.push(async move {
            let mut attempts = Vec::new();
            for endpoint in resolve(host, port).await.map_err(unreachable)? {
                attempts.push(attempt(endpoint, name.to_owned()));
            }
            in_turn(attempts, wrong("names a host without an address")).await
        });
    }
    in_turn(servers, wrong("names no host")).await
}

fn unreachable(error: io::Error) -> Trouble {
    Trouble::Refused(Reason::Failure, format!("error connecting to server: {error}"))
}

/// Greets one server, whose certificate should have this name. As in libpq, a Unix socket has no TLS, and the modes
/// that do not insist try the other way if the handshake or the login is refused.
async fn reach<T, F: Future<Output = Result<T, Trouble>>>(
    endpoint: Endpoint,
    (config, tls): (&Config, &tls::Options),
    name: &str,
    greet: impl Fn(Box<dyn Stream>) -> F,
) -> Result<T, Trouble> {
    let address = match endpoint {
        Endpoint::Tcp(address) => address,
        Endpoint::Unix(path) => {
            return greet(Box::new(UnixStream::connect(path).await.map_err(unreachable)?)).await;
        }
    };
    let tls = tls.for_server(address.ip());
    let tries: &[bool] = match tls.mode {
        Mode::Disable => &[false],
        Mode::Allow => &[false, true],
        Mode::Prefer => &[true, false],
        Mode::Require | Mode::VerifyCa | Mode::VerifyFull => &[true],
    };
    let mut last = None;
    for &asks_for_tls in tries {
        let stream = connect(address, config).await.map_err(unreachable)?;
        let stream =
            if asks_for_tls { tls.secure(stream, name).await } else { Ok(Box::new(stream) as _) };
        last = Some(match stream {
            Err(error) => unreachable(error),
            Ok(stream) => match greet(stream).await {
                Err(it) if it.is(&SqlState::INVALID_AUTHORIZATION_SPECIFICATION) => it,
                greeted => return greeted,
            },
        });
    }
    Err(last.expect("every mode has a try"))
}

/// Begins each attempt once those before it have failed or had their head start, and gives the first success.
async fn in_turn<T>(
    attempts: Vec<impl Future<Output = Result<T, Trouble>>>,
    mut last: Trouble,
) -> Result<T, Trouble> {
    let (mut attempts, mut running) = (attempts.into_iter(), FuturesUnordered::new());
    loop {
        running.extend(attempts.next());
        match timeout(HEAD_START, running.next()).await {
            Ok(Some(done @ (Ok(_) | Err(Trouble::Unfit(_) | Trouble::Taken(_))))) => return done,
            Ok(Some(Err(trouble))) => last = trouble,
            Ok(None) => return Err(last),
            Err(_) => {}
        }
    }
}

async fn resolve(host: &Host, port: u16) -> io::Result<Vec<Endpoint>> {
    Ok(match host {
        Host::Tcp(name) => lookup_host((&**name, port)).await?.map(Endpoint::Tcp).collect(),
        Host::Unix(directory) => vec![Endpoint::Unix(directory.join(format!(".s.PGSQL.{port}")))],
    })
}

async fn connect(address: SocketAddr, config: &Config) -> io::Result<TcpStream> {
    let stream = TcpStream::connect(address).await?;
    stream.set_nodelay(true)?;
    let socket = SockRef::from(&stream);
    socket.set_tcp_user_timeout(config.get_tcp_user_timeout().copied())?;
    if config.get_keepalives() {
        let mut keepalive = TcpKeepalive::new().with_time(config.get_keepalives_idle());
        if let Some(interval) = config.get_keepalives_interval() {
            keepalive = keepalive.with_interval(interval);
        }
        if let Some(retries) = config.get_keepalives_retries() {
            keepalive = keepalive.with_retries(retries);
        }
        socket.set_tcp_keepalive(&keepalive)?;
    }
    Ok(stream)
}
