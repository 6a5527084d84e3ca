//! The PostgreSQL wire protocol.
//!
//! pgwire spells the messages. The conversation is ours, because transactions, portals and COPY all reach into
//! the session.

mod conversation;
mod forward;
mod oids;
mod results;
mod startup;
mod wire;

use std::sync::Arc;
use std::time::Duration;

use coordinator::Leadership;
use session::Warehouse;
use tokio::net::{TcpListener, TcpStream};

/// Serves clients for ever: itself while this coordinator leads, and otherwise by passing them to the one that does.
pub async fn serve(listener: TcpListener, warehouse: Arc<Warehouse>) {
    loop {
        match listener.accept().await {
            Ok((client, _)) => drop(tokio::spawn(welcome(client, warehouse.clone()))),
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

async fn welcome(client: TcpStream, warehouse: Arc<Warehouse>) -> std::io::Result<()> {
    client.set_nodelay(true)?;
    // A client whose machine has vanished must not hold its locks for ever.
    let keepalive =
        socket2::TcpKeepalive::new().with_time(Duration::from_secs(60)).with_interval(Duration::from_secs(10));
    socket2::SockRef::from(&client).set_tcp_keepalive(&keepalive)?;
    match warehouse.settled_leadership().await {
        Ok(Leadership::Elsewhere(leader)) => forward::to_leader(client, &leader, warehouse.coordinator()).await,
        leadership => startup::greet(client, leadership.map(|_| warehouse)).await,
    }
}
