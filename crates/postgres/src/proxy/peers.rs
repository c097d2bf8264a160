//! Finds the user at the other end of a TCP connection within this machine.

use std::{
    io::{Read, Write},
    net::{IpAddr, SocketAddr},
};

use socket2::{Domain, Protocol, Socket, Type};

// From `sock_diag(7)`.
const AF_NETLINK: i32 = 16;
const NETLINK_SOCK_DIAG: i32 = 4;
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const TCP_ESTABLISHED: u8 = 1;
const HEADER_BYTES: usize = 16;
const REQUEST_BYTES: u32 = 72;

/// Nothing if the client's socket is on another machine or in another network namespace, or has been closed. The kernel
/// looks that one socket up, however many there are.
pub fn user_of(client: SocketAddr, server: SocketAddr) -> Option<u32> {
    let [from, to] = [client, server].map(|it| it.ip().to_canonical());
    let domain = if from.is_ipv4() { Domain::IPV4 } else { Domain::IPV6 };
    let address = |ip| match ip {
        IpAddr::V4(ip) => [&ip.octets()[..], &[0; 12]].concat(),
        IpAddr::V6(ip) => ip.octets().to_vec(),
    };
    let request = [
        &REQUEST_BYTES.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &NLM_F_REQUEST.to_ne_bytes(),
        &[0; 8],
        &[i32::from(domain) as u8, i32::from(Protocol::TCP) as u8, 0, 0],
        &(1_u32 << TCP_ESTABLISHED).to_ne_bytes(),
        &client.port().to_be_bytes(),
        &server.port().to_be_bytes(),
        &address(from),
        &address(to),
        // Any interface, and no cookie.
        &[0; 4],
        &[0xff; 8],
    ];
    // The kernel has answered by the time that the write returns.
    let (kind, protocol) = (Type::DGRAM.nonblocking(), Some(NETLINK_SOCK_DIAG.into()));
    let mut kernel = Socket::new(AF_NETLINK.into(), kind, protocol).ok()?;
    kernel.write_all(&request.concat()).ok()?;
    let mut answer = [0; 512];
    let length = kernel.read(&mut answer).ok()?;
    let (header, found) = answer[..length].split_at_checked(HEADER_BYTES)?;
    let number = |at: usize| Some(u32::from_ne_bytes(found.get(at..at + 4)?.try_into().ok()?));
    // A socket that its process has closed has no inode, and would pass for root's.
    let (user, inode) = (number(64)?, number(68)?);
    (header[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes() && found[1] == TCP_ESTABLISHED && inode != 0)
        .then_some(user)
}

#[test]
fn a_local_client_is_known_only_while_its_socket_is_open() {
    use std::{net, os::unix::fs::MetadataExt};

    let listener = net::TcpListener::bind("127.0.0.1:0").unwrap();
    let server = listener.local_addr().unwrap();
    let stream = net::TcpStream::connect(server).unwrap();
    let client = stream.local_addr().unwrap();
    assert_eq!(user_of(client, server), Some(std::fs::metadata("/proc/self").unwrap().uid()));
    drop(stream);
    assert_eq!(user_of(client, server), None);
}
