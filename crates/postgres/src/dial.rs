//! Reaches the first server of a connection string that will do. `tokio-postgres` leaves this to whoever
//! brings a socket of their own, as [`crate::socket`] does.

use std::{io, net::SocketAddr, path::PathBuf, time::Duration};

use amalgam::Reason;
use futures::{StreamExt, stream::FuturesUnordered};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpStream, UnixStream, lookup_host};
use tokio::time::timeout;
use tokio_postgres::{
    Config,
    config::{Host, SslMode},
};

use crate::{connection::Trouble, socket::Stream};

/// A server that is silent for this long does not keep the next from being tried.
const HEAD_START: Duration = Duration::from_secs(1);

enum Endpoint {
    Tcp(SocketAddr),
    Unix(PathBuf),
}

/// Tries `greet` on each server in turn. The error is the last one's.
pub async fn first_fit<T, F: Future<Output = Result<T, Trouble>>>(
    config: &Config,
    greet: impl Fn(Box<dyn Stream>) -> F,
) -> Result<T, Trouble> {
    let wrong =
        |why: &str| Trouble::Refused(Reason::Vetoed, format!("the connection string {why}"));
    let (hosts, numeric, ports) = (config.get_hosts(), config.get_hostaddrs(), config.get_ports());
    let hosts = match numeric {
        [] => hosts.to_vec(),
        _ => numeric.iter().map(|it| Host::Tcp(it.to_string())).collect(),
    };
    if ports.len() > 1 && ports.len() != hosts.len() {
        return Err(wrong("must have one port, or one for each host"));
    }
    if config.get_ssl_mode() == SslMode::Require {
        return Err(wrong("requires TLS, which the adapter does not have"));
    }
    let unreachable =
        |error| Trouble::Refused(Reason::Failure, format!("error connecting to server: {error}"));
    let greet = &greet;
    let attempt = move |endpoint| async move {
        let attempt = async { greet(connect(endpoint, config).await.map_err(unreachable)?).await };
        let patience = config.get_connect_timeout().copied().unwrap_or(Duration::MAX);
        timeout(patience, attempt).await.unwrap_or(Err(Trouble::Away("it does not answer")))
    };
    let mut servers = Vec::new();
    for (host, port) in
        hosts.iter().zip(ports.iter().copied().cycle().chain([5432].into_iter().cycle()))
    {
        let attempt = &attempt;
        servers.push(async move {
            let mut attempts = Vec::new();
            for endpoint in resolve(host, port).await.map_err(unreachable)? {
                attempts.push(attempt(endpoint));
            }
            in_turn(attempts, wrong("names a host without an address")).await
        });
    }
    in_turn(servers, wrong("names no host")).await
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

async fn connect(endpoint: Endpoint, config: &Config) -> io::Result<Box<dyn Stream>> {
    let address = match endpoint {
        Endpoint::Unix(path) => return Ok(Box::new(UnixStream::connect(path).await?)),
        Endpoint::Tcp(address) => address,
    };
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
    Ok(Box::new(stream))
}
