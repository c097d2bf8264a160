//! An operator's connection to one host, on the peers' port.

use std::{
    io::{self, ErrorKind, Read, Write},
    net::TcpStream,
    sync::Arc,
    time::Duration,
};

use amalgam_wire::{
    HostId, PEER_VERSION_MIN,
    fleet::{Answer, Held, Order, Signed},
    frame::Framed,
};
use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use bytes::BytesMut;
use rustls::{ClientConnection, StreamOwned, pki_types::UnixTime, time_provider::TimeProvider};

use amalgam_daemon::{
    Address, Authorities, Cluster, Credentials,
    certificate::{Facts, Holder},
    explain,
    setup::{Authority, VALID_DAYS_DEFAULT},
};

const PATIENCE: Duration = Duration::from_secs(3);

pub type Line = StreamOwned<ClientConnection, TcpStream>;

pub struct Reply {
    pub answer: Answer,
    /// Of the host's certificate.
    pub facts: Facts,
    /// Of the authority that signed it.
    pub generation: u32,
}

/// The host runs, and has said no.
#[derive(Debug, thiserror::Error)]
#[error("it refuses: {0}")]
pub struct Refusal(String);

/// Stands in 1980, so that a host whose certificate has expired can still be given a new one.
#[derive(Debug)]
struct StoppedClock;

impl TimeProvider for StoppedClock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::from_secs(10 * 365 * 86_400)))
    }
}

/// Its key is never written down.
pub fn credentials(authority: &Authority, authorities: Authorities) -> Result<Credentials> {
    let pass = authority.certify(Holder::Operator, 1, VALID_DAYS_DEFAULT)?;
    Credentials::parse(&pass.chain, &pass.key, authorities, Arc::new(StoppedClock))
}

/// Gives the host all decrees but the `withheld`, or else the order's action if it has them already.
pub fn ask(
    cluster: &Cluster,
    withheld: &Held,
    credentials: &Credentials,
    host: HostId,
    order: Order,
) -> Result<Reply> {
    let address = &cluster.hosts[host as usize].address;
    let (mut line, facts, generation) = connect(cluster, credentials, host)?;
    let mut exchange = |order| granted(exchange(&mut line, order), address);
    let Order { epochs, is_mending, is_configuring, claimed_slot, .. } = order;
    let plain = Order {
        held: cluster.held(),
        epochs,
        is_mending,
        is_configuring,
        claimed_slot,
        ..Order::default()
    };
    let mut answer = exchange(plain.clone())?;
    let lacking = |it: &Answer| {
        cluster.beyond(&Held { names: [&it.held.names[..], &withheld.names].concat() })
    };
    let mut decrees = lacking(&answer);
    // Only a round of questions passes decrees on, since only that confirms them.
    ensure!(
        order.action.is_none() || decrees.signed.is_empty(),
        "it lacks changes to the map; try again"
    );
    while decrees.has_more() {
        answer = exchange(Order { decrees, ..plain.clone() })?;
        decrees = lacking(&answer);
    }
    decrees.signed.extend(order.decrees.signed);
    if !decrees.signed.is_empty() || order.action.is_some() {
        answer = exchange(Order { decrees, action: order.action, ..plain })?;
    }
    Ok(Reply { answer, facts, generation })
}

/// Gives the host one decree more, unless it has any that this map lacks. Returns all that it has then.
pub fn offer(
    cluster: &Cluster,
    credentials: &Credentials,
    host: HostId,
    signed: Signed,
) -> Result<Held> {
    let (mut line, ..) = connect(cluster, credentials, host)?;
    let address = &cluster.hosts[host as usize].address;
    let plain = Order { held: cluster.held(), ..Order::default() };
    let answer = granted(exchange(&mut line, plain.clone()), address)?;
    if !answer.decrees.signed.is_empty() || answer.held.names.len() < plain.held.names.len() {
        return Ok(answer.held);
    }
    let order = Order { decrees: vec![signed].into(), is_conditional: Some(true), ..plain };
    Ok(granted(exchange(&mut line, order), address)?.held)
}

/// Gives the order, and leaves the host's map as it is.
pub fn ask_at_once(
    cluster: &Cluster,
    credentials: &Credentials,
    host: HostId,
    order: Order,
) -> Result<Answer> {
    let (mut line, ..) = connect(cluster, credentials, host)?;
    granted(exchange(&mut line, order), &cluster.hosts[host as usize].address)
}

/// With what a [`Reply`] says of the host's certificate.
pub fn connect(
    cluster: &Cluster,
    credentials: &Credentials,
    host: HostId,
) -> Result<(Line, Facts, u32)> {
    let address = &cluster.hosts[host as usize].address;
    let socket = address.connect(PATIENCE).map_err(|it| plainly(it, address))?;
    socket.set_nodelay(true)?;
    socket.set_read_timeout(Some(PATIENCE))?;
    socket.set_write_timeout(Some(PATIENCE))?;
    let mut line = StreamOwned::new(credentials.dial(host)?, socket);
    line.conn.complete_io(&mut line.sock).map_err(|it| plainly(it, address))?;
    let leaf = line.conn.peer_certificates().and_then(<[_]>::first).context("no certificate")?;
    let facts = Facts::of(leaf).context("its certificate names no host")?;
    let generation = credentials.issuer_of(leaf).unwrap_or(0);
    let retired = cluster
        .is_retired(&facts, generation)
        .then_some("has a certificate of a retired authority");
    if let Some(why) = cluster.objection(host, facts.serial).or(retired) {
        bail!("the daemon at {address} {why}");
    }
    Ok((line, facts, generation))
}

pub fn granted(answer: io::Result<Answer>, address: &Address) -> Result<Answer> {
    match answer.map_err(|it| plainly(it, address))? {
        Answer { refusal: Some(why), .. } => Err(Refusal(why).into()),
        answer => Ok(answer),
    }
}

pub fn exchange(line: &mut Line, order: Order) -> io::Result<Answer> {
    let (mut bytes, mut chunk) = (BytesMut::new(), [0; 16 << 10]);
    // During an upgrade, hosts of the previous release must take it too.
    Order { version: Some(PEER_VERSION_MIN), ..order }
        .write(&mut bytes)
        .map_err(io::Error::other)?;
    line.write_all(&bytes.split())?;
    loop {
        if let Some(answer) = Answer::read(&mut bytes).map_err(io::Error::other)? {
            return Ok(answer);
        }
        match line.read(&mut chunk)? {
            0 => return Err(ErrorKind::UnexpectedEof.into()),
            len => bytes.extend_from_slice(&chunk[..len]),
        }
    }
}

fn plainly(error: io::Error, address: &Address) -> Error {
    match (error.kind(), error.downcast::<rustls::Error>()) {
        (_, Ok(tls)) => anyhow!("no agreement with {address}: {}", explain(tls)),
        (ErrorKind::ConnectionRefused, _) => anyhow!("nothing listens at {address}"),
        (ErrorKind::TimedOut | ErrorKind::WouldBlock, _) => anyhow!("{address} is silent"),
        (ErrorKind::UnexpectedEof, _) => anyhow!("{address} hung up"),
        (_, Err(other)) => anyhow!("{address}: {other}"),
    }
}
