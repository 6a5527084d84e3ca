//! A standby passes its clients' bytes to the leader, so any coordinator's address will do.
//!
//! The leader cannot tell a standby that hangs from a client that is thinking, so the standby first says who it is.
//!
//! Invariant: no lock is held for long on behalf of a client whose standby has gone silent.

use std::io;
use std::net::Shutdown;
use std::sync::Arc;
use std::time::Duration;

use coordinator::{Coordinator, Leadership};
use model::{CoordinatorId, Site, SqlError};
use session::{Handle, Warehouse};
use socket2::Socket;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// The code of the packet in which a standby names itself, spelt as the protocol's own requests are.
pub const FORWARDED_BY: u32 = 1234 << 16 | 9000;
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// This many in a row take about as long as it takes to give up on a primary.
const MISSED_CHECKS: u32 = 3;

pub async fn to_leader(mut client: TcpStream, address: &str, coordinator: &Coordinator) -> io::Result<()> {
    let Ok(Ok(mut leader)) = tokio::time::timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await else {
        return crate::startup::greet(client, Err(SqlError::unavailable(Site::Coordinator))).await;
    };
    leader.set_nodelay(true)?;
    leader.write_all([12, FORWARDED_BY, coordinator.id().0.into()].map(u32::to_be_bytes).as_flattened()).await?;
    // A leader that is paused or cut off never closes the connection, so the client is freed once it has a successor.
    let succeeded = async {
        loop {
            match coordinator.leadership() {
                Leadership::Elsewhere(current) if current == address => {}
                Leadership::Unknown => {}
                _ => return,
            }
            let _ = tokio::time::timeout(Duration::from_secs(1), coordinator.leadership_changed()).await;
        }
    };
    tokio::select! {
        copied = tokio::io::copy_bidirectional_with_sizes(&mut client, &mut leader, 64 << 10, 64 << 10) => copied.map(drop),
        () = succeeded => Ok(()),
    }
}

/// The leader's side: cuts the connection if `standby` goes silent while the session is writing, which rolls it back.
/// A session that only reads is in nobody's way, and is left for the standby to come back to.
pub async fn cut_if_stranded(socket: Socket, standby: CoordinatorId, session: Arc<Handle>, warehouse: Arc<Warehouse>) {
    let mut missed = 0;
    while missed < MISSED_CHECKS {
        tokio::time::sleep(CHECK_INTERVAL).await;
        missed = match warehouse.coordinator().leadership() {
            Leadership::Here(leader) if session.is_writing() && !leader.hears_from(standby).await => missed + 1,
            _ => 0,
        };
    }
    tracing::info!(pid = session.pid, "ending a session, because coordinator {standby}, which forwards it, is silent");
    session.terminate("connection to client lost");
    // This also ends a wait to read or write, which no interruption reaches.
    let _ = socket.shutdown(Shutdown::Both);
}
