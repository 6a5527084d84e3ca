//! What may come before a client's first real packet: the request for TLS, and a standby's proof that it is one.
//!
//! Nothing is read ahead here, so bytes that were sent in the clear are never taken for part of an encrypted session.
//!
//! Invariant: where the cluster encrypts its clients, no session is opened in the clear.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use model::call::Address;
use model::config::ClusterConfig;
use model::{CoordinatorId, Result, SqlError, SqlState};
use session::PasswordPolicy;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;
use trust::{Credentials, LocalPeer, PASSWORD_REQUEST, PreAuthQueue, Secrets};

use crate::forward::{FORWARDED_BY, Forwarded};

pub const CANCEL_REQUEST: u32 = 80877102;
const SSL_REQUEST: u32 = 80877103;
const GSS_REQUEST: u32 = 80877104;
const MAX_PACKET_BYTES: usize = 10_000;
/// The most packets that may open a connection: a standby's [`FORWARDED_BY`], a [`PASSWORD_REQUEST`], a request for
/// each of the two kinds of encryption, and the startup packet or cancel request.
const MAX_PACKETS: usize = 5;
/// Three times the sessions that a cluster is meant for, which may all come back at once after a failover.
const MAX_LOGGING_IN: usize = 1024;
/// PostgreSQL's `authentication_timeout`.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(60);

pub type Channel = Either<TcpStream, Box<TlsStream<TcpStream>>>;

/// Another handle on a channel's socket, by which to watch it and to cut it.
pub fn socket_of(channel: &Channel) -> io::Result<socket2::Socket> {
    let stream = match channel {
        Either::Left(stream) => stream,
        Either::Right(encrypted) => encrypted.get_ref().0,
    };
    socket2::SockRef::from(stream).try_clone()
}

/// One coordinator's SQL port.
pub struct SqlPort {
    address: Address,
    tls: Option<TlsAcceptor>,
    /// Whether even the user who runs the cluster must give a password.
    pub(crate) requires_authentication: bool,
    pub(crate) credentials: Credentials,
    pub(crate) pre_auth: PreAuthQueue,
}

/// A client that has sent a startup packet or a cancel request.
pub struct Arrival {
    pub channel: Channel,
    pub code: u32,
    pub packet: BytesMut,
    /// The client's own, even if it came through a standby.
    pub address: SocketAddr,
    /// The one that forwards it, if any.
    pub standby: Option<CoordinatorId>,
    pub passwords: PasswordPolicy,
}

impl Arrival {
    pub fn is_cancel_request(&self) -> bool {
        self.code == CANCEL_REQUEST
    }
}

impl SqlPort {
    pub fn new(config: &ClusterConfig, me: CoordinatorId, secrets: &Secrets) -> io::Result<SqlPort> {
        Ok(SqlPort {
            address: config.sql_address(me),
            tls: config.encrypts_clients().then(|| secrets.acceptor_for_clients()).transpose()?,
            requires_authentication: config.requires_authentication(),
            credentials: secrets.credentials(config)?,
            pre_auth: PreAuthQueue::new(MAX_LOGGING_IN, LOGIN_TIMEOUT),
        })
    }

    pub(crate) async fn receive(&self, mut client: TcpStream) -> io::Result<Arrival> {
        let mut address = client.peer_addr()?;
        let mut standby = None;
        let is_trusted = !self.requires_authentication && LocalPeer::of(&client) == LocalPeer::Owner;
        let mut passwords = if is_trusted { PasswordPolicy::IfRoleHasOne } else { PasswordPolicy::Always };
        for _ in 0..MAX_PACKETS {
            let skips_request = self.tls.is_some() && begins_handshake(&client).await?;
            let packet = if skips_request { (SSL_REQUEST, BytesMut::new()) } else { read_packet(&mut client).await? };
            match (packet, &self.tls) {
                ((SSL_REQUEST, _), Some(tls)) => {
                    if !skips_request {
                        client.write_all(b"S").await?;
                    }
                    let mut encrypted = Box::new(tls.accept(client).await?);
                    // As in PostgreSQL, this keeps out a client of another protocol that was sent to the wrong port.
                    if skips_request && encrypted.get_ref().1.alpn_protocol() != Some(b"postgresql") {
                        break;
                    }
                    let (code, packet) = read_packet(&mut encrypted).await?;
                    return Ok(Arrival {
                        channel: Either::Right(encrypted),
                        code,
                        packet,
                        address,
                        standby,
                        passwords,
                    });
                }
                ((SSL_REQUEST | GSS_REQUEST, _), _) => client.write_all(b"N").await?,
                ((PASSWORD_REQUEST, _), _) => passwords = PasswordPolicy::Always,
                // A second FORWARDED_BY packet could only come from the client, through the standby, so it is refused.
                ((FORWARDED_BY, _), _) if standby.is_some() => break,
                ((FORWARDED_BY, packet), _) => {
                    self.credentials.challenge(&mut client, &self.address).await?;
                    let forwarded = Forwarded::decode(packet).ok_or(io::ErrorKind::InvalidData)?;
                    address = forwarded.client;
                    standby = Some(forwarded.standby);
                }
                ((code, packet), _) => {
                    return Ok(Arrival { channel: Either::Left(client), code, packet, address, standby, passwords });
                }
            }
        }
        Err(io::ErrorKind::InvalidData.into())
    }

    /// Refuses an unencrypted connection if the cluster requires TLS. Cancel requests are not checked, because most
    /// clients can only send them in the clear.
    pub(crate) fn check_encryption(&self, channel: &Channel) -> Result<()> {
        if self.tls.is_some() && matches!(channel, Either::Left(_)) {
            let refusal = SqlError::new(SqlState::INVALID_AUTHORIZATION_SPECIFICATION, "this cluster requires SSL");
            return Err(refusal.hint("Connect with sslmode=verify-full, and the cluster's ca.crt as sslrootcert."));
        }
        Ok(())
    }
}

/// Whether a connection is known not to come from a standby, which can refuse its client properly only until it is answered.
pub async fn is_direct(client: &TcpStream) -> io::Result<bool> {
    let mut header = [0; 8];
    Ok(client.peek(&mut header).await? == header.len() && !header.ends_with(&FORWARDED_BY.to_be_bytes()))
}

/// Whether a TLS record comes next, as with `sslnegotiation=direct`. No packet is long enough to begin with its byte.
async fn begins_handshake(client: &TcpStream) -> io::Result<bool> {
    let mut first = [0];
    client.peek(&mut first).await?;
    Ok(first == [0x16])
}

async fn read_packet(client: &mut (impl AsyncRead + Unpin)) -> io::Result<(u32, BytesMut)> {
    let length = client.read_u32().await? as usize;
    if !(8..=MAX_PACKET_BYTES).contains(&length) {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let mut packet = BytesMut::zeroed(length - 4);
    client.read_exact(&mut packet).await?;
    Ok((packet.get_u32(), packet))
}
