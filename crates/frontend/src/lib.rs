//! The PostgreSQL wire protocol.
//!
//! pgwire spells the messages. The conversation is ours, because transactions, portals and COPY all reach into
//! the session.

mod authenticate;
mod conversation;
mod door;
mod forward;
mod liveness;
mod oids;
mod results;
mod startup;
mod wire;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use coordinator::Leadership;
use model::{Site, SqlError};
use session::Warehouse;
use tokio::net::{TcpListener, TcpStream};

pub use crate::door::Door;
use crate::forward::Passage;
use crate::startup::Greeted;
#[doc(hidden)]
pub use crate::wire::is_client_message;

/// Serves clients for ever: itself while this coordinator leads, and otherwise by passing them to the one that does.
pub async fn serve(listener: TcpListener, door: Door, warehouse: Arc<Warehouse>) {
    let door = Arc::new(door);
    loop {
        match listener.accept().await {
            Ok((client, _)) => drop(tokio::spawn(welcome(client, door.clone(), warehouse.clone()))),
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

async fn welcome(client: TcpStream, door: Arc<Door>, warehouse: Arc<Warehouse>) -> io::Result<()> {
    client.set_nodelay(true)?;
    liveness::keep_probing((&client).into())?;
    match door.lobby.hold(let_in(client, &door, &warehouse)).await? {
        // Boxed, so that a connection in the lobby does not pay for a conversation's state.
        Entered::Session(greeted) => Box::pin(greeted.converse(warehouse)).await,
        Entered::Passage(passage) => passage.run(warehouse.coordinator()).await?,
        Entered::Nothing => {}
    }
    Ok(())
}

enum Entered {
    Session(Box<Greeted>),
    /// It waits in the leader's lobby now, which bounds what it costs here too.
    Passage(Passage),
    /// It was refused, or only came to cancel a query.
    Nothing,
}

async fn let_in(client: TcpStream, door: &Door, warehouse: &Arc<Warehouse>) -> io::Result<Entered> {
    let here = match warehouse.settled_leadership().await {
        Ok(Leadership::Elsewhere(address)) => {
            match forward::dial_leader(&address, client.peer_addr()?, door, warehouse.coordinator()).await {
                Ok(leader) => return Ok(Entered::Passage(Passage { client, leader, address })),
                Err(_) => Err(SqlError::unavailable(Site::Coordinator)),
            }
        }
        leadership => leadership.map(|_| warehouse.clone()),
    };
    let greeted = startup::greet(door.receive(client).await?, door, here).await?;
    Ok(greeted.map_or(Entered::Nothing, |greeted| Entered::Session(Box::new(greeted))))
}
