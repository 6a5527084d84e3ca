//! Logs in to the cluster as the visitor, for the length of one request.
//!
//! Invariant: the console adds nothing to what the visitor gave. Whether that is enough is the SQL port's decision.

use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use hyper::{HeaderMap, StatusCode, header};
use model::CoordinatorId;
use model::call::Address;
use model::catalog::{BOOTSTRAP_ROLE, DATABASE_NAME};
use model::config::ClusterConfig;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::config::SslMode;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage, SimpleQueryRow};
use tokio_util::either::Either;
use tokio_util::task::AbortOnDropHandle;
use trust::{CoordinatorTls, LocalPeer, Secrets};

use crate::routes::Refusal;
use crate::statements::{APPLICATION_NAME, own_digests};

/// How many colons the name has. Without this header, Basic takes the first for the name's end.
const COLONS_HEADER: &str = "x-ledgerline-colons";
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
const SSL_REQUEST: [u32; 2] = [8, 80877103];

pub(crate) struct Login {
    user: String,
    password: String,
    /// `None` if the cluster asks everyone for a password.
    peer: Option<LocalPeer>,
}

impl Login {
    /// From HTTP's Basic scheme. Without it, the visitor is whoever `psql` would be with the cluster's DSN alone.
    pub(crate) fn of(headers: &HeaderMap, peer: Option<LocalPeer>) -> Result<Login, Refusal> {
        let given = match headers.get(header::AUTHORIZATION) {
            Some(given) => given,
            None if peer != Some(LocalPeer::Owner) => {
                return Err(Refusal(StatusCode::UNAUTHORIZED, "this cluster needs a login".to_owned()));
            }
            None => return Ok(Login { user: BOOTSTRAP_ROLE.to_owned(), password: String::new(), peer }),
        };
        let decode = || {
            let text =
                String::from_utf8(BASE64_STANDARD.decode(given.as_bytes().strip_prefix(b"Basic ")?).ok()?).ok()?;
            let colons = headers.get(COLONS_HEADER).map_or(Some(0), |count| count.to_str().ok()?.parse().ok())?;
            let (end, _) = text.match_indices(':').nth(colons).filter(|_| !text.contains('\0'))?;
            Some(Login { user: text[..end].to_owned(), password: text[end + 1..].to_owned(), peer })
        };
        decode().ok_or_else(|| Refusal(StatusCode::UNAUTHORIZED, "the Authorization header is malformed".to_owned()))
    }
}

pub(crate) struct Database {
    address: Address,
    tls: Option<CoordinatorTls>,
}

pub(crate) struct Session {
    client: Client,
    /// A second handle on the connection, which outlasts the driver's.
    socket: TcpStream,
    _connection: AbortOnDropHandle<Result<(), tokio_postgres::Error>>,
}

impl Database {
    pub(crate) fn new(config: &ClusterConfig, me: CoordinatorId, secrets: &Secrets) -> io::Result<Database> {
        let tls = config.encrypts_clients().then(|| secrets.connector_to_coordinators()).transpose()?;
        Ok(Database { address: config.sql_address(me), tls })
    }

    /// `settings` are further options of the form `-c name=value`.
    pub(crate) async fn open(&self, login: &Login, settings: &str) -> Result<Session, Refusal> {
        let mut socket = TcpStream::connect(&self.address).await?;
        socket.set_nodelay(true)?;
        if let Some(peer) = login.peer {
            peer.declare(&mut socket).await?;
        }
        let second_handle = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
        let channel = match &self.tls {
            Some(tls) => {
                socket.write_all(SSL_REQUEST.map(u32::to_be_bytes).as_flattened()).await?;
                let _consent = socket.read_u8().await?;
                Either::Right(Box::new(tls.connect(socket).await?))
            }
            None => Either::Left(socket),
        };
        let mut config = tokio_postgres::Config::new();
        config.user(&login.user).password(&login.password).dbname(DATABASE_NAME).application_name(APPLICATION_NAME);
        // The role's own path could put another's functions before the built-in ones.
        config.options(format!("-c search_path=pg_catalog -c {} {settings}", own_digests()));
        // The channel is already encrypted, if it is to be.
        let (client, connection) = config.ssl_mode(SslMode::Disable).connect_raw(channel, NoTls).await?;
        Ok(Session { client, socket: second_handle, _connection: AbortOnDropHandle::new(tokio::spawn(connection)) })
    }
}

impl Session {
    pub(crate) async fn rows(&self, sql: &str) -> Result<Vec<SimpleQueryRow>, Refusal> {
        let row = |message| if let SimpleQueryMessage::Row(row) = message { Some(row) } else { None };
        Ok(self.client.simple_query(sql).await?.into_iter().filter_map(row).collect())
    }

    pub(crate) async fn has_row(&self, sql: &str) -> Result<bool, Refusal> {
        Ok(!self.rows(sql).await?.is_empty())
    }

    /// Waits for the server to hang up. Until then the session counts against the role's CONNECTION LIMIT.
    pub(crate) async fn close(mut self) {
        drop(self.client);
        let _ = tokio::time::timeout(CLOSE_TIMEOUT, tokio::io::copy(&mut self.socket, &mut tokio::io::sink())).await;
    }
}

impl From<io::Error> for Refusal {
    fn from(error: io::Error) -> Refusal {
        Refusal(StatusCode::SERVICE_UNAVAILABLE, format!("the coordinator is unavailable: {error}"))
    }
}

impl From<tokio_postgres::Error> for Refusal {
    fn from(error: tokio_postgres::Error) -> Refusal {
        let Some(error) = error.as_db_error() else { return io::Error::other(error).into() };
        let status = match error.code().code() {
            "28000" | "28P01" => StatusCode::UNAUTHORIZED,
            "42501" => StatusCode::FORBIDDEN,
            _ => StatusCode::SERVICE_UNAVAILABLE,
        };
        Refusal(status, error.message().to_owned())
    }
}
