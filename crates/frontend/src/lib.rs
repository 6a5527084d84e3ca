//! The PostgreSQL wire protocol.
//!
//! pgwire spells the messages. The conversation is ours, because transactions, portals and COPY all reach into
//! the session.

// A conversation's future holds those of a whole statement, one within another.
#![recursion_limit = "256"]

mod authenticate;
mod backlog;
mod conversation;
mod forward;
mod liveness;
mod oids;
mod parameters;
mod results;
mod sql_port;
mod startup;
mod transcoding;
mod wire;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use model::{Site, SqlError};
use session::Warehouse;
use tokio::net::{TcpListener, TcpStream};

use crate::forward::Passage;
use crate::sql_port::Arrival;
pub use crate::sql_port::SqlPort;
use crate::startup::Greeted;
#[doc(hidden)]
pub use crate::wire::is_client_message;

/// Serves clients for ever. Their sessions run here, unless this is a standby that must forward them to the leader.
pub async fn serve(listener: TcpListener, sql_port: SqlPort, warehouse: Arc<Warehouse>) {
    let sql_port = Arc::new(sql_port);
    loop {
        match listener.accept().await {
            Ok((client, _)) => drop(tokio::spawn(welcome(client, sql_port.clone(), warehouse.clone()))),
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

async fn welcome(client: TcpStream, sql_port: Arc<SqlPort>, warehouse: Arc<Warehouse>) -> io::Result<()> {
    client.set_nodelay(true)?;
    liveness::keep_probing((&client).into())?;
    match sql_port.pre_auth.hold(let_in(client, &sql_port, &warehouse)).await? {
        // The conversation's future is boxed, so that its large state is not allocated for a connection that is still
        // in the pre-authentication queue.
        Entered::Session(greeted) => Box::pin(greeted.converse(warehouse)).await,
        Entered::Passage(passage) => passage.run(&warehouse).await?,
        Entered::Nothing => {}
    }
    Ok(())
}

enum Entered {
    Session(Box<Greeted>),
    /// The connection is forwarded to the leader, whose pre-authentication queue now also bounds what it costs here.
    Passage(Passage),
    /// It was refused, or only came to cancel a query.
    Nothing,
}

async fn let_in(client: TcpStream, sql_port: &SqlPort, warehouse: &Arc<Warehouse>) -> io::Result<Entered> {
    // A cancel request needs no leader, but only the end of the TLS handshake tells it from a login.
    if warehouse.holds_own_clients_back() && sql_port::is_direct(&client).await? {
        let arrival = sql_port.receive(client).await?;
        let is_open =
            if arrival.is_cancel_request() { Ok(()) } else { warehouse.leader_to_forward_to().await.map(drop) };
        return greet(arrival, sql_port, warehouse, is_open).await;
    }
    let is_open = match warehouse.leader_to_forward_to().await {
        Ok(Some(leader)) => {
            let address = warehouse.coordinator().config().sql_address(leader);
            match forward::dial_leader(&address, &client, sql_port, warehouse.coordinator()).await {
                Ok(leader) => return Ok(Entered::Passage(Passage { client, leader, address })),
                Err(_) => Err(SqlError::unavailable(Site::Coordinator)),
            }
        }
        here => here.map(drop),
    };
    greet(sql_port.receive(client).await?, sql_port, warehouse, is_open).await
}

async fn greet(
    arrival: Arrival,
    sql_port: &SqlPort,
    warehouse: &Arc<Warehouse>,
    is_open: model::Result<()>,
) -> io::Result<Entered> {
    let greeted = startup::greet(arrival, sql_port, warehouse, is_open).await?;
    Ok(greeted.map_or(Entered::Nothing, |greeted| Entered::Session(Box::new(greeted))))
}
