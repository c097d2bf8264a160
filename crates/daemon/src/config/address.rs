//! Where a host is: a machine, by its DNS name or its IP address, and a port.

use std::{
    fmt, io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpStream, ToSocketAddrs},
    str::FromStr,
    time::Duration,
};

use anyhow::{Context, Error, Result, ensure};
use rustls::pki_types::DnsName;
use serde::{Deserialize, Serialize};
use socket2::{Domain, Socket, Type};

/// Written as `m1:7400`, `10.0.0.1:7400` or `[fd00::1]:7400`.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(try_from = "String", into = "String")]
pub enum Address {
    /// It needs no name server.
    Ip(SocketAddr),
    /// A name in lower case, which is looked up whenever somebody dials it.
    Name(String, u16),
}

impl Address {
    /// Fails unless `machine` is a DNS name or an IP address.
    pub fn new(machine: &str, port: u16) -> Result<Self> {
        let machine = machine.trim();
        if let Ok(ip) = machine.trim_matches(['[', ']']).parse::<IpAddr>() {
            return Ok(Self::Ip(SocketAddr::new(ip.to_canonical(), port)));
        }
        ensure!(DnsName::try_from(machine).is_ok(), "{machine:?} is no DNS name or IP address");
        Ok(Self::Name(machine.to_ascii_lowercase(), port))
    }

    /// The name or the IP address.
    pub fn machine(&self) -> String {
        match self {
            Self::Ip(socket) => socket.ip().to_string(),
            Self::Name(name, _) => name.clone(),
        }
    }

    /// The port.
    pub fn port(&self) -> u16 {
        match self {
            Self::Ip(socket) => socket.port(),
            Self::Name(_, port) => *port,
        }
    }

    /// None for a name.
    pub fn ip(&self) -> Option<IpAddr> {
        match self {
            Self::Ip(socket) => Some(socket.ip()),
            Self::Name(..) => None,
        }
    }

    /// Blocks while the name server is asked. The list is not empty.
    pub fn look_up(&self) -> io::Result<Vec<SocketAddr>> {
        let found = self.to_string().to_socket_addrs().map(Vec::from_iter);
        found.map_err(|why| {
            io::Error::other(format!("cannot find the machine {}: {why}", self.machine()))
        })
    }

    /// The machine's IP addresses, or none if it cannot be found. Blocks like [`Self::look_up`].
    pub(crate) fn ips(&self) -> Vec<IpAddr> {
        self.look_up().unwrap_or_default().iter().map(SocketAddr::ip).collect()
    }

    /// By whatever names they are called. Blocks like [`Self::look_up`].
    pub fn shares_machine_with(&self, other: &Self) -> bool {
        let share_an_ip = |ours: Vec<IpAddr>| other.ips().iter().any(|it| ours.contains(it));
        self.machine() == other.machine() || share_an_ip(self.ips())
    }

    /// Blocks, for up to `patience` for each address that the machine has.
    pub fn connect(&self, patience: Duration) -> io::Result<TcpStream> {
        let none = Err(io::ErrorKind::NotFound.into());
        self.look_up()?.iter().fold(none, |stream: io::Result<_>, address| {
            stream.or_else(|_| TcpStream::connect_timeout(address, patience))
        })
    }

    /// Where its daemon listens by default. With a name that is every address of the machine, since
    /// those may change, and Debian gives a machine's own name a loopback address.
    pub(crate) fn to_bind(&self) -> SocketAddr {
        let has_dual_stack = || {
            let socket = Socket::new(Domain::IPV6, Type::STREAM, None);
            socket.and_then(|it| it.set_only_v6(false)).is_ok()
        };
        match *self {
            Self::Ip(socket) => socket,
            Self::Name(_, port) if has_dual_stack() => (Ipv6Addr::UNSPECIFIED, port).into(),
            Self::Name(_, port) => (Ipv4Addr::UNSPECIFIED, port).into(),
        }
    }
}

impl From<SocketAddr> for Address {
    fn from(socket: SocketAddr) -> Self {
        Self::Ip(socket)
    }
}

impl FromStr for Address {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        if let Ok(socket) = text.trim().parse() {
            return Ok(Self::Ip(socket));
        }
        let parts = text.trim().split_once(':').and_then(|it| Some((it.0, it.1.parse().ok()?)));
        let (machine, port) = parts
            .with_context(|| format!("invalid socket address {text:?}; write it as m1:7400"))?;
        Self::new(machine, port)
    }
}

impl TryFrom<String> for Address {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl From<Address> for String {
    fn from(address: Address) -> Self {
        address.to_string()
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ip(socket) => socket.fmt(f),
            Self::Name(name, port) => write!(f, "{name}:{port}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_is_read_as_people_type_it_or_refused() {
        for (typed, read) in [
            (" Dock-1.Example.:7400 ", "dock-1.example.:7400"),
            ("10.0.0.1:1", "10.0.0.1:1"),
            ("[fe80::1%2]:7400", "[fe80::1%2]:7400"),
        ] {
            assert_eq!(typed.parse::<Address>().unwrap().to_string(), read);
        }
        for typed in ["", "m1", "m1:", ":7400", "m1:70000", "m 1:1", "fd00::1", "10.0.0.256:1"] {
            assert!(typed.parse::<Address>().is_err(), "{typed}");
        }
    }
}
