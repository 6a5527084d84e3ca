//! One connection to the source: logging in, simple queries, and the messages of a COPY.

use std::io;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use fallible_iterator::FallibleIterator;
use memory::{Account, Reservation};
use model::catalog::{Conninfo, Lsn};
use model::{Result, SqlError, SqlState};
use postgres_protocol::authentication::md5_hash;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::backend::{ErrorFields, Header, Message};
use postgres_protocol::message::frontend;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpStream, UnixStream};

const DEFAULT_CONNECT_TIMEOUT: u64 = 20;
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);
const READ_BYTES: usize = 64 << 10;
const HEADER_BYTES: usize = 5;
/// A row is held as it came, and up to three times more while it is escaped and loaded.
const MESSAGE_COPIES: usize = 4;
/// Only a row is longer than this.
const LONGEST_DESCRIPTION: usize = 1 << 20;
/// `postgres-protocol` does not know this message, which begins a stream of changes.
const COPY_BOTH_RESPONSE: u8 = b'W';
const SAYS: &str = "the publisher says: ";
/// Values must print as Ledgerline reads them, and no timeout or row policy of the role's may cut a copy short.
/// The source frees the slot of a coordinator that has fallen silent after `wal_sender_timeout`, and ends its idle
/// connections by keepalives. `tcp_user_timeout` would also end a copy that only waits for a lock here.
const SETTINGS: [(&str, &str); 18] = [
    ("client_encoding", "UTF8"),
    ("DateStyle", "ISO"),
    ("IntervalStyle", "postgres"),
    ("TimeZone", "UTC"),
    ("extra_float_digits", "3"),
    ("bytea_output", "hex"),
    ("standard_conforming_strings", "on"),
    ("search_path", "pg_catalog"),
    ("row_security", "off"),
    ("client_min_messages", "warning"),
    ("statement_timeout", "0"),
    ("lock_timeout", "0"),
    ("idle_session_timeout", "0"),
    ("idle_in_transaction_session_timeout", "0"),
    ("wal_sender_timeout", "20s"),
    ("tcp_keepalives_idle", "10"),
    ("tcp_keepalives_interval", "10"),
    ("tcp_keepalives_count", "3"),
];

trait Socket: AsyncRead + AsyncWrite + Send + Sync + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Socket for T {}

pub(crate) type Row = Vec<Option<String>>;

pub(crate) struct Connection {
    socket: Box<dyn Socket>,
    received: BytesMut,
    memory: Reservation,
    /// What is left of a row that there was no memory for. The connection can go on after that error.
    pub unread: usize,
    /// The change that the source was decoding when it failed.
    pub failed_at: Option<Lsn>,
}

pub(crate) fn lost(error: impl std::fmt::Display) -> SqlError {
    SqlError::new(SqlState::CONNECTION_FAILURE, format!("lost the connection to the publisher: {error}"))
}

/// Whether the source has itself answered that it takes no connections, as it does while it shuts down.
pub(crate) fn is_turned_away(error: &SqlError) -> bool {
    error.state == SqlState::CONNECTION_FAILURE && error.message.starts_with(SAYS)
}

pub(crate) fn unexpected() -> SqlError {
    SqlError::new(SqlState::PROTOCOL_VIOLATION, "the publisher sent an unexpected message")
}

impl Connection {
    /// `name` is its `application_name`, unless the connection string has one.
    pub async fn open(conninfo: &Conninfo, name: &str, is_walsender: bool, memory: &Account) -> Result<Connection> {
        let host = conninfo.get("host").unwrap_or_default();
        let port = conninfo.get("port").and_then(|port| port.parse().ok()).unwrap_or(5432);
        let seconds = conninfo.get("connect_timeout").and_then(|it| it.parse().ok()).filter(|seconds| *seconds > 0);
        let failed = |error: io::Error| {
            let message = format!("could not connect to the publisher at {host}, port {port}: {error}");
            SqlError::new(SqlState::CONNECTION_FAILURE, message)
        };
        let tls = match conninfo.get("sslmode") {
            Some("disable") => None,
            _ => Some(crate::tls::connector(conninfo)?),
        };
        let is_tls_required = conninfo.get("sslmode").is_some_and(|mode| mode != "prefer");
        let attempt = |tls| async move {
            let socket = dial(host, port, tls, is_tls_required).await.map_err(failed)?;
            let mut connection = Connection {
                socket,
                received: BytesMut::new(),
                memory: memory.reservation(),
                unread: 0,
                failed_at: None,
            };
            connection.log_in(conninfo, name, is_walsender).await?;
            Ok::<_, SqlError>(connection)
        };
        let may_fall_back = tls.is_some() && !is_tls_required;
        let is_shut_out = |error: &SqlError| error.state == SqlState::INVALID_AUTHORIZATION_SPECIFICATION;
        let open = async {
            match attempt(tls).await {
                // As in libpq, `prefer` tries again in plain, for a source that takes only that.
                Err(first) if may_fall_back && is_shut_out(&first) => {
                    attempt(None).await.map_err(|second| if is_shut_out(&second) { first } else { second })
                }
                outcome => outcome,
            }
        };
        let limit = Duration::from_secs(seconds.unwrap_or(DEFAULT_CONNECT_TIMEOUT));
        tokio::time::timeout(limit, open).await.map_err(|_| failed(io::ErrorKind::TimedOut.into()))?
    }

    async fn log_in(&mut self, conninfo: &Conninfo, name: &str, is_walsender: bool) -> Result<()> {
        let user = conninfo.get("user").unwrap_or("postgres");
        let mut parameters = Vec::from(SETTINGS);
        parameters.extend([("user", user), ("application_name", conninfo.get("application_name").unwrap_or(name))]);
        parameters.extend(conninfo.get("dbname").map(|database| ("database", database)));
        parameters.extend(conninfo.get("options").map(|options| ("options", options)));
        parameters.extend(is_walsender.then_some(("replication", "database")));
        self.send(|out| frontend::startup_message(parameters, out)).await?;
        let refused = |reason: &str| SqlError::new(SqlState::INVALID_PASSWORD, format!("the publisher {reason}"));
        let password = || conninfo.get("password").map(str::as_bytes).ok_or_else(|| refused("asks for a password"));
        let unproved = |_| refused("has not proved that it knows the password");
        let mut scram = None;
        loop {
            match (self.receive().await?, &mut scram) {
                (Message::AuthenticationCleartextPassword, None) => {
                    let password = password()?;
                    self.send(|out| frontend::password_message(password, out)).await?;
                }
                (Message::AuthenticationMd5Password(body), None) => {
                    let hash = md5_hash(user.as_bytes(), password()?, body.salt());
                    self.send(|out| frontend::password_message(hash.as_bytes(), out)).await?;
                }
                (Message::AuthenticationSasl(_), None) => {
                    let scram = scram.insert(ScramSha256::new(password()?, ChannelBinding::unsupported()));
                    self.send(|out| frontend::sasl_initial_response(SCRAM_SHA_256, scram.message(), out)).await?;
                }
                (Message::AuthenticationSaslContinue(body), Some(scram)) => {
                    scram.update(body.data()).map_err(unproved)?;
                    self.send(|out| frontend::sasl_response(scram.message(), out)).await?;
                }
                (Message::AuthenticationSaslFinal(body), Some(exchange)) => {
                    exchange.finish(body.data()).map_err(unproved)?;
                    scram = None;
                }
                (Message::AuthenticationOk | Message::BackendKeyData(_), None) => {}
                (Message::ReadyForQuery(_), None) => return Ok(()),
                _ => return Err(SqlError::unsupported("the publisher's way of logging in")),
            }
        }
    }

    pub async fn send(&mut self, write: impl FnOnce(&mut BytesMut) -> io::Result<()>) -> Result<()> {
        let mut out = BytesMut::new();
        write(&mut out).map_err(|_| SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "a message cannot be encoded"))?;
        self.socket.write_all(&out).await.map_err(lost)?;
        self.socket.flush().await.map_err(lost)
    }

    /// The next message that is not only news. It is safe to cancel.
    async fn receive(&mut self) -> Result<Message> {
        loop {
            let passed = self.unread.min(self.received.len());
            self.received.advance(passed);
            self.unread -= passed;
            let header = Header::parse(&self.received).map_err(|_| unexpected())?;
            let length = header.map_or(HEADER_BYTES, |header| header.len() as usize + 1);
            if self.received.len() < length {
                // Each message keeps its buffer alive, so a buffer is filled before the next is made.
                if self.received.capacity() < length {
                    let room = self.memory.require(MESSAGE_COPIES * length.max(READ_BYTES));
                    if room.is_err() && length > LONGEST_DESCRIPTION {
                        self.unread = length;
                    }
                    room?;
                    self.received.reserve(length.max(READ_BYTES) - self.received.len());
                }
                if self.socket.read_buf(&mut self.received).await.map_err(lost)? == 0 {
                    return Err(lost("it was closed"));
                }
                continue;
            }
            if self.received[0] == COPY_BOTH_RESPONSE {
                // The two have the same fields.
                self.received[0] = postgres_protocol::message::backend::COPY_OUT_RESPONSE_TAG;
            }
            match Message::parse(&mut self.received).ok().flatten().ok_or_else(unexpected)? {
                // PostgreSQL 18 warns and leaves a change out, where earlier versions fail.
                Message::NoticeResponse(body) if Report::of(body.fields()).change().is_some() => {
                    return Err(self.fail(&Report::of(body.fields())));
                }
                Message::NoticeResponse(_) | Message::ParameterStatus(_) => {}
                Message::ErrorResponse(body) => return Err(self.fail(&Report::of(body.fields()))),
                message => return Ok(message),
            }
        }
    }

    fn fail(&mut self, report: &Report) -> SqlError {
        self.failed_at = report.change();
        report.error()
    }

    /// The rows of all the statements in `sql`. After an error the connection must [`Connection::finish`] them.
    pub async fn query(&mut self, sql: &str) -> Result<Vec<Row>> {
        self.send(|out| frontend::query(sql, out)).await?;
        self.rows().await
    }

    async fn rows(&mut self) -> Result<Vec<Row>> {
        let mut rows = Vec::new();
        loop {
            match self.receive().await? {
                Message::DataRow(row) => {
                    let text = |range| String::from_utf8_lossy(&row.buffer()[range]).into_owned();
                    let values = row.ranges().map(|range| Ok(range.map(text)));
                    rows.push(values.collect().map_err(|_| unexpected())?);
                }
                Message::RowDescription(_) | Message::CommandComplete(_) => {}
                Message::ReadyForQuery(_) => return Ok(rows),
                _ => return Err(unexpected()),
            }
        }
    }

    /// Sends COPY TO STDOUT or START_REPLICATION.
    pub async fn begin_copy(&mut self, sql: &str) -> Result<()> {
        self.send(|out| frontend::query(sql, out)).await?;
        if let Message::CopyOutResponse(_) = self.receive().await? { Ok(()) } else { Err(unexpected()) }
    }

    /// `None` at the end, which [`Connection::finish`] must then confirm. It is safe to cancel.
    pub async fn copied(&mut self) -> Result<Option<Bytes>> {
        match self.receive().await? {
            Message::CopyData(data) => Ok(Some(data.into_bytes())),
            Message::CopyDone | Message::CommandComplete(_) => Ok(None),
            _ => Err(unexpected()),
        }
    }

    /// Waits until the source is ready for another statement.
    pub async fn finish(&mut self) -> Result<()> {
        self.rows().await.map(drop)
    }

    pub async fn send_copy_data(&mut self, data: impl Buf) -> Result<()> {
        self.send(|out| frontend::CopyData::new(data).map(|message| message.write(out))).await
    }
}

async fn dial(
    host: &str,
    port: u16,
    tls: Option<tokio_rustls::TlsConnector>,
    is_tls_required: bool,
) -> io::Result<Box<dyn Socket>> {
    if host.starts_with('/') {
        return Ok(Box::new(UnixStream::connect(format!("{host}/.s.PGSQL.{port}")).await?));
    }
    let mut socket = TcpStream::connect((host, port)).await?;
    socket.set_nodelay(true)?;
    let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL).with_interval(KEEPALIVE_INTERVAL).with_retries(3);
    SockRef::from(&socket).set_tcp_keepalive(&keepalive)?;
    let Some(tls) = tls else { return Ok(Box::new(socket)) };
    let mut request = BytesMut::new();
    frontend::ssl_request(&mut request);
    socket.write_all(&request).await?;
    match socket.read_u8().await? {
        b'S' => Ok(Box::new(tls.connect(host.to_owned().try_into().map_err(io::Error::other)?, socket).await?)),
        b'N' if is_tls_required => Err(io::Error::other("it does not offer TLS")),
        b'N' => Ok(Box::new(socket)),
        _ => Err(io::Error::other("it does not answer as PostgreSQL does")),
    }
}

/// The fields of an error or a warning, by their letters.
struct Report(Vec<(u8, String)>);

impl Report {
    fn of(fields: ErrorFields) -> Report {
        let fields = fields.iterator().map_while(Result::ok);
        Report(fields.map(|it| (it.type_(), String::from_utf8_lossy(it.value_bytes()).into_owned())).collect())
    }

    fn field(&self, letter: u8) -> Option<&str> {
        self.0.iter().find(|(it, _)| *it == letter).map(|(_, text)| &text[..])
    }

    /// The position that the output plugin was at, if the report is that one's. Its context has it in any language.
    fn change(&self) -> Option<Lsn> {
        let context = self.field(b'W')?.lines().rfind(|line| line.contains("pgoutput"))?;
        context.rsplit(|c: char| c != '/' && !c.is_ascii_hexdigit()).find_map(Lsn::parse)
    }

    fn error(&self) -> SqlError {
        let state = match self.field(b'C').and_then(SqlState::parse) {
            _ if self.field(b'R') == Some("LoadPublications") => SqlState::UNDEFINED_OBJECT,
            // These would tell a client that its own connection has ended.
            Some(state) if !state.as_str().starts_with("57P") => state,
            _ => SqlState::CONNECTION_FAILURE,
        };
        let error = SqlError::new(state, format!("{SAYS}{}", self.field(b'M').unwrap_or_default()));
        let error = self.field(b'D').into_iter().fold(error, SqlError::detail);
        self.field(b'H').into_iter().fold(error, SqlError::hint)
    }
}
