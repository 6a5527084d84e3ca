//! Tells the user who runs a cluster from the other users of its machine.
//!
//! TCP carries no credentials, but both ends of a loopback connection are in one kernel, which knows who made each.
//! `sock_diag(7)` finds a socket by its two addresses in a hash table, so the cost does not grow with their number.
//!
//! A standby or a console that connects on a client's behalf runs as the cluster's owner. So if its client is someone
//! else, it sends [`PASSWORD_REQUEST`] first. That packet can only take trust away, so its sender proves nothing.
//!
//! Invariant: a peer that the kernel does not positively identify is not the owner.

use std::io::{self, Read};
use std::net::{IpAddr, SocketAddr};

use nix::libc;
use socket2::{Socket, Type};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

/// The code of a packet that may precede a startup packet, and makes the login need a password. It has no reply.
pub const PASSWORD_REQUEST: u32 = 1234 << 16 | 9001;

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const TCP_ESTABLISHED: u8 = 1;
/// The length of a `nlmsghdr` and an `inet_diag_req_v2`.
const REQUEST_BYTES: u32 = 72;
/// Offsets in the reply, which is a `nlmsghdr` and an `inet_diag_msg`.
const TYPE_OFFSET: usize = 4;
const STATE_OFFSET: usize = 17;
const UID_OFFSET: usize = 80;
/// The kernel shows this id for every user who has none in the asker's user namespace.
const OVERFLOW_UID: u32 = 65534;

/// Who is at the other end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LocalPeer {
    /// The user that this process runs as.
    Owner,
    Other,
}

impl LocalPeer {
    pub fn of(connection: &TcpStream) -> LocalPeer {
        match peer_uid(connection) {
            Ok(uid) if uid == nix::unistd::geteuid().as_raw() && names_one_user(uid) => LocalPeer::Owner,
            _ => LocalPeer::Other,
        }
    }

    /// Keeps a connection to a SQL port that is made on this peer's behalf from being trusted more than the peer is.
    pub async fn declare(self, sql_port: &mut TcpStream) -> io::Result<()> {
        match self {
            LocalPeer::Owner => Ok(()),
            LocalPeer::Other => sql_port.write_all([8, PASSWORD_REQUEST].map(u32::to_be_bytes).as_flattened()).await,
        }
    }
}

fn peer_uid(connection: &TcpStream) -> io::Result<u32> {
    let mut kernel =
        Socket::new(libc::AF_NETLINK.into(), Type::DGRAM.nonblocking(), Some(libc::NETLINK_SOCK_DIAG.into()))?;
    // The kernel has queued its reply by the time this returns.
    kernel.send(&request(connection.peer_addr()?, connection.local_addr()?))?;
    let mut reply = [0; 512];
    let length = kernel.read(&mut reply)?;
    // If the connection has been reset meanwhile, the reply may be about a newer socket with the same addresses.
    connection.peer_addr()?;
    uid_in(&reply[..length]).ok_or_else(|| io::ErrorKind::NotFound.into())
}

/// Asks for the TCP socket that is bound to `source` and connected to `destination`.
fn request(source: SocketAddr, destination: SocketAddr) -> Vec<u8> {
    let family = if source.is_ipv4() { libc::AF_INET } else { libc::AF_INET6 };
    let padded = |address: SocketAddr| match address.ip() {
        IpAddr::V4(ip) => (u128::from(ip.to_bits()) << 96).to_be_bytes(),
        IpAddr::V6(ip) => ip.octets(),
    };
    let sequence_and_sender = [0; 8];
    let states = 1_u32 << TCP_ESTABLISHED;
    let any_interface = [0; 4];
    let any_cookie = [0xff; 8];
    [
        &REQUEST_BYTES.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &(libc::NLM_F_REQUEST as u16).to_ne_bytes(),
        &sequence_and_sender,
        &[family as u8, libc::IPPROTO_TCP as u8, 0, 0],
        &states.to_ne_bytes(),
        &source.port().to_be_bytes(),
        &destination.port().to_be_bytes(),
        &padded(source),
        &padded(destination),
        &any_interface,
        &any_cookie,
    ]
    .concat()
}

/// Only an established socket counts. One that has been closed is shown as root's, and in place of one that is gone
/// the kernel may describe a listener.
fn uid_in(reply: &[u8]) -> Option<u32> {
    let uid = u32::from_ne_bytes(*reply.get(UID_OFFSET..)?.first_chunk()?);
    let is_socket = reply[TYPE_OFFSET..].starts_with(&SOCK_DIAG_BY_FAMILY.to_ne_bytes());
    (is_socket && reply[STATE_OFFSET] == TCP_ESTABLISHED).then_some(uid)
}

fn names_one_user(uid: u32) -> bool {
    let maps_every_user = |map: String| map.split_whitespace().eq(["0", "0", "4294967295"]);
    uid != OVERFLOW_UID || std::fs::read_to_string("/proc/self/uid_map").is_ok_and(maps_every_user)
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_peer_is_the_owner_only_while_its_socket_is_open() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (accepted, _) = listener.accept().await.unwrap();
        assert_eq!(LocalPeer::of(&accepted), LocalPeer::Owner);
        drop(client);
        assert_eq!(LocalPeer::of(&accepted), LocalPeer::Other);
    }
}
