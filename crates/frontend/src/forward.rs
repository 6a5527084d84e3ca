//! A standby that cannot run sessions passes its clients' bytes to the leader, so any coordinator's address will do.
//! That is so while the standby is impaired (see `fitness` in the `leader` crate).
//!
//! The leader cannot tell a standby that hangs from a client that is thinking, so the standby first says who it is,
//! and proves that it is a member. It does not look at what follows, so a client's TLS runs unbroken to the leader.
//!
//! Invariant: no lock is held for long on behalf of a client whose standby has gone silent, and no client waits for long
//! on a connection that the leader no longer has.

use std::io;
use std::net::{Shutdown, SocketAddr};
use std::time::Duration;

use bytes::{Buf, BufMut, BytesMut};
use coordinator::{Coordinator, Leadership};
use model::CoordinatorId;
use model::call::Address;
use session::{Handle, Warehouse};
use socket2::SockRef;
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout_at};
use trust::LocalPeer;

use crate::SqlPort;
use crate::liveness::{hasten_farewell, keep_probing, peer_lost};

const BUFFER_BYTES: usize = 64 << 10;
/// It includes the handshake. A cancel request is not read until the dial has failed, and drivers wait only 5 s for one.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// The code of the packet in which a standby names itself, spelt as the protocol's own requests are.
pub const FORWARDED_BY: u32 = 1234 << 16 | 9000;
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// How long a former leader has to tell its clients why their sessions end.
const FAREWELL_TIMEOUT: Duration = Duration::from_millis(500);
/// A standby counts as silent after this many failed checks in a row, which take about as long as it takes to declare a
/// primary lost.
const MISSED_CHECKS: u32 = 3;

/// The contents of a [`FORWARDED_BY`] packet: which standby forwards the connection, and for which client.
pub struct Forwarded {
    pub standby: CoordinatorId,
    pub client: SocketAddr,
}

impl Forwarded {
    fn encode(&self) -> Vec<u8> {
        let client = self.client.to_string();
        let mut packet = Vec::new();
        packet.put_u32(9 + client.len() as u32);
        packet.put_u32(FORWARDED_BY);
        packet.put_u8(self.standby.0);
        packet.put_slice(client.as_bytes());
        packet
    }

    pub fn decode(mut packet: BytesMut) -> Option<Forwarded> {
        let standby = CoordinatorId(packet.try_get_u8().ok()?);
        Some(Forwarded { standby, client: std::str::from_utf8(&packet).ok()?.parse().ok()? })
    }
}

/// Connects to the leader on behalf of `client`. The standby and the leader authenticate each other, so no client is
/// handed to a stranger who has taken a dead leader's port.
pub async fn dial_leader(
    address: &str,
    client: &TcpStream,
    sql_port: &SqlPort,
    me: &Coordinator,
) -> io::Result<TcpStream> {
    let deadline = Instant::now() + CONNECT_TIMEOUT;
    let mut leader = timeout_at(deadline, TcpStream::connect(address)).await??;
    leader.set_nodelay(true)?;
    keep_probing((&leader).into())?;
    leader.write_all(&Forwarded { standby: me.id(), client: client.peer_addr()? }.encode()).await?;
    tokio::select! {
        answered = timeout_at(deadline, sql_port.credentials.answer(&mut leader, address)) => answered??,
        () = succeeded(address, me) => return Err(io::Error::other("another coordinator took over")),
    }
    if !sql_port.requires_authentication {
        LocalPeer::of(client).declare(&mut leader).await?;
    }
    Ok(leader)
}

pub struct Passage {
    pub client: TcpStream,
    pub leader: TcpStream,
    pub address: Address,
}

impl Passage {
    /// Ends when the leader hangs up, whether or not the client does, and when either of them is lost, or this standby is cut off.
    pub async fn run(self, warehouse: &Warehouse) -> io::Result<()> {
        // Closing would queue the news behind whatever the session has not read. A reset reaches it at once.
        SockRef::from(&self.leader).set_linger(Some(Duration::ZERO))?;
        let Passage { client, leader, address } = &self;
        let requests = async {
            let _ = pass_on(client, leader).await;
            std::future::pending().await
        };
        let leader_lost = async {
            peer_lost(leader.into()).await;
            // The replies end by themselves, once the client has been given those that did arrive.
            let _ = SockRef::from(leader).shutdown(Shutdown::Both);
            std::future::pending().await
        };
        let leader_replaced = async {
            succeeded(address, warehouse.coordinator()).await;
            tokio::time::sleep(FAREWELL_TIMEOUT).await;
        };
        tokio::select! {
            replies = pass_on(leader, client) => replies,
            () = leader_replaced => Ok(()),
            () = peer_lost(client.into()) => Ok(()),
            () = warehouse.cut_off() => {
                hasten_farewell(client.into());
                Ok(())
            }
            never = requests => never,
            never = leader_lost => never,
        }
    }
}

/// The buffer grows with the traffic, so a stranger who is waiting to log in holds next to none.
async fn pass_on(from: &TcpStream, to: &TcpStream) -> io::Result<()> {
    let mut buffer = Vec::with_capacity(1024);
    while let Ok(length @ 1..) = from.async_io(Interest::READABLE, || from.try_read_buf(&mut buffer)).await {
        let mut unsent = &buffer[..];
        while !unsent.is_empty() {
            unsent.advance(to.async_io(Interest::WRITABLE, || to.try_write(unsent)).await?);
        }
        buffer.clear();
        buffer.reserve_exact((2 * length).next_power_of_two().min(BUFFER_BYTES));
    }
    SockRef::from(to).shutdown(Shutdown::Write)
}

/// Returns once another coordinator has replaced `leader`. A paused leader's kernel still answers, so the connection
/// alone would not show that the leader is gone.
async fn succeeded(leader: &str, me: &Coordinator) {
    loop {
        match me.leadership() {
            Leadership::Elsewhere(current, _) if me.config().sql_address(current) == leader => {}
            Leadership::Unknown => {}
            _ => return,
        }
        let _ = tokio::time::timeout(Duration::from_secs(1), me.leadership_changed()).await;
    }
}

/// The leader's side: returns if `standby` goes silent while the session has locks. Its process may hang while its
/// kernel still answers. A session that only reads is in nobody's way, and is left for the standby to come back to.
pub async fn standby_silent(standby: CoordinatorId, session: &Handle, warehouse: &Warehouse) {
    let mut missed = 0;
    while missed < MISSED_CHECKS {
        tokio::time::sleep(CHECK_INTERVAL).await;
        missed = match warehouse.coordinator().leadership() {
            Leadership::Here(leader) if session.is_writing() && !leader.hears_from(standby).await => missed + 1,
            _ => 0,
        };
    }
}
