//! A standby passes its clients' bytes to the leader, so any coordinator's address will do.

use std::io;
use std::time::Duration;

use coordinator::{Coordinator, Leadership};
use model::{Site, SqlError};
use tokio::net::TcpStream;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

pub async fn to_leader(mut client: TcpStream, address: &str, coordinator: &Coordinator) -> io::Result<()> {
    let Ok(Ok(mut leader)) = tokio::time::timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await else {
        return crate::startup::greet(client, Err(SqlError::unavailable(Site::Coordinator))).await;
    };
    leader.set_nodelay(true)?;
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
