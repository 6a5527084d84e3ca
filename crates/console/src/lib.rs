//! The web console, and metrics for Prometheus.
//!
//! The console is an ordinary client of the cluster. For each request it logs in to its own coordinator's SQL port
//! with the visitor's name and password, and reads the system views. So it shows what `psql` would show that person,
//! it works on a standby as on the leader, and it has no sessions, cookies or privileges of its own to get wrong.
//!
//! | Module | Does |
//! |---|---|
//! | `routes` | turns away other sites' requests, and answers the rest |
//! | `database` | logs in as the visitor |
//! | `api`, `statements` | the answers to the page, and the SQL behind them |
//! | `health` | asks what `ledgerline status` would say |
//! | `metrics` | the SQL behind `/metrics` |
//!
//! Invariant: a connection carries one request, and is in a [`PreAuthQueue`] from first to last. So whatever is sent to
//! this port, it holds a bounded number of sockets, buffers and sessions, each for a bounded time.

mod api;
mod database;
mod health;
mod metrics;
mod routes;
mod statements;

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use model::CoordinatorId;
use model::directory::Directory;
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;
use trust::{LocalPeer, PreAuthQueue, Secrets};

use crate::database::Database;
use crate::health::Health;
pub use crate::health::HealthCheck;

const MAX_CONNECTIONS: usize = 128;
/// Longer than an election and a failover together.
const TIMEOUT: Duration = Duration::from_secs(30);
const MAX_REQUEST_BYTES: usize = 16 << 10;

/// One coordinator's console.
pub struct Console {
    directory: Directory,
    tls: Option<TlsAcceptor>,
    database: Database,
    health: Health,
    pre_auth: PreAuthQueue,
}

impl Console {
    pub fn new(directory: Directory, me: CoordinatorId, secrets: &Secrets, check: HealthCheck) -> io::Result<Console> {
        let config = directory.current();
        Ok(Console {
            tls: config.encrypts_clients().then(|| secrets.acceptor_for_clients()).transpose()?,
            database: Database::new(&config, me, secrets)?,
            health: Health::new(check),
            pre_auth: PreAuthQueue::new(MAX_CONNECTIONS, TIMEOUT),
            directory,
        })
    }

    /// Serves for ever.
    pub async fn serve(self, listener: TcpListener) {
        let console = Arc::new(self);
        loop {
            match listener.accept().await {
                Ok((socket, _)) => {
                    let console = console.clone();
                    tokio::spawn(async move { console.pre_auth.hold(console.converse(socket)).await });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a visitor to the console");
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            }
        }
    }

    async fn converse(&self, socket: TcpStream) -> io::Result<()> {
        socket.set_nodelay(true)?;
        let peer = (!self.directory.current().requires_authentication()).then(|| LocalPeer::of(&socket));
        let channel = match &self.tls {
            Some(tls) => Either::Right(Box::new(tls.accept(socket).await?)),
            None => Either::Left(socket),
        };
        let answer = |request: hyper::Request<_>| {
            let (head, _) = request.into_parts();
            async move { Ok::<_, Infallible>(self.answer(&head, peer).await) }
        };
        let mut http = http1::Builder::new();
        http.keep_alive(false).max_buf_size(MAX_REQUEST_BYTES);
        http.serve_connection(TokioIo::new(channel), hyper::service::service_fn(answer)).await.map_err(io::Error::other)
    }
}
