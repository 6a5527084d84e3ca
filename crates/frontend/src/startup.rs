//! The first messages of a connection: cancel requests, and the parameters that open a session.

use std::io;
use std::net::{Shutdown, SocketAddr};
use std::sync::Arc;

use bytes::Buf;
use coordinator::ClientLease;
use futures::FutureExt;
use model::{CoordinatorId, Result, SqlError, SqlState};
use pgwire::messages::startup::{Authentication, BackendKeyData, NegotiateProtocolVersion, SecretKey};
use session::{Handle, PasswordPolicy, Session, Warehouse};
use socket2::Socket;
use tokio::io::{AsyncRead, AsyncWriteExt, ReadHalf};
use tokio_util::task::AbortOnDropHandle;

use crate::authenticate::authenticate;
use crate::conversation::Conversation;
use crate::forward::standby_silent;
use crate::liveness::{hasten_farewell, peer_lost};
use crate::sql_port::{Arrival, CANCEL_REQUEST, Channel, SqlPort, socket_of};
use crate::wire::{Incoming, Outgoing, Wire, protocol_violation};

/// A client that has logged in.
pub struct Greeted {
    session: Session,
    lease: ClientLease,
    reader: ReadHalf<Channel>,
    outgoing: Outgoing,
    socket: Socket,
    standby: Option<CoordinatorId>,
}

/// Logs a client in, or carries out its cancel request. Returns `None` if no session results. If `is_open` is an
/// error, a client that wants a session is refused with that error.
pub async fn greet(
    arrival: Arrival,
    sql_port: &SqlPort,
    warehouse: &Arc<Warehouse>,
    is_open: Result<()>,
) -> io::Result<Option<Greeted>> {
    let Arrival { mut channel, code, mut packet, address, standby, passwords } = arrival;
    if code == CANCEL_REQUEST {
        let pid = packet.try_get_i32()?;
        let secret = packet.try_get_i32()?;
        warehouse.cancel(pid, secret).await;
        channel.shutdown().await?;
        return Ok(None);
    }
    let warehouse = sql_port.check_encryption(&channel).and(is_open).map(|()| warehouse.clone());
    let socket = socket_of(&channel)?;
    let (mut reader, writer) = tokio::io::split(channel);
    let mut outgoing = Outgoing::new(writer);
    match open(code, &packet, &warehouse, Origin { address, standby, passwords }, &mut reader, &mut outgoing).await {
        Ok((mut session, lease)) => {
            session.show_client(address, socket.local_addr()?.as_socket());
            session.audit_login().await;
            Ok(Some(Greeted { session, lease, reader, outgoing, socket, standby }))
        }
        Err(error) => {
            tracing::debug!(client = %address, state = error.state.as_str(), "refused a client");
            outgoing.error("FATAL", &error);
            let _ = outgoing.flush().await;
            Ok(None)
        }
    }
}

impl Greeted {
    pub async fn converse(self, warehouse: Arc<Warehouse>) {
        let Greeted { session, lease, reader, outgoing, socket, standby } = self;
        let socket = Arc::new(socket);
        let watch = end_if_abandoned(session.handle().clone(), socket.clone(), standby, warehouse.clone());
        let _watch = AbortOnDropHandle::new(tokio::spawn(watch));
        let incoming = Incoming::start(reader, session.handle().clone(), session.memory().clone());
        let account = session.memory().clone();
        let conversation = Conversation::new(session, Wire { incoming, outgoing, copy_decoder: None }, lease);
        session::preemptible(account, Box::pin(conversation.run())).await;
        if tokio::task::unconstrained(warehouse.cut_off()).now_or_never().is_some() {
            hasten_farewell((&*socket).into());
        }
    }
}

/// Ends a session whose client can no longer be heard from, whatever the session is waiting for.
async fn end_if_abandoned(
    session: Arc<Handle>,
    socket: Arc<Socket>,
    standby: Option<CoordinatorId>,
    warehouse: Arc<Warehouse>,
) {
    let stranded = async { standby_silent(standby?, &session, &warehouse).map(|()| standby).await };
    tokio::select! {
        () = peer_lost((&*socket).into()) => tracing::info!(pid = session.pid, "ending a session, because its client is lost"),
        Some(standby) = stranded => {
            tracing::info!(pid = session.pid, "ending a session, because coordinator {standby}, which forwards it, is silent");
        }
    }
    session.terminate("connection to client lost");
    // This also ends a wait to read or write, which no interruption reaches.
    let _ = socket.shutdown(Shutdown::Both);
}

/// Where a client comes from, and what that asks of it.
struct Origin {
    address: SocketAddr,
    standby: Option<CoordinatorId>,
    passwords: PasswordPolicy,
}

async fn open(
    version: u32,
    packet: &[u8],
    warehouse: &Result<Arc<Warehouse>>,
    Origin { address, standby, passwords }: Origin,
    incoming: &mut (impl AsyncRead + Unpin),
    outgoing: &mut Outgoing,
) -> Result<(Session, ClientLease)> {
    let major = version >> 16;
    let minor = version & 0xffff;
    if major != 3 {
        return Err(SqlError::unsupported(format_args!("frontend protocol {major}.{minor}")));
    }
    let text = std::str::from_utf8(packet).map_err(|_| protocol_violation("invalid startup packet"))?;
    let words: Vec<_> = text.split('\0').collect();
    let mut user = None;
    let mut database = None;
    let mut settings = Vec::new();
    let mut extensions = Vec::new();
    for &[name, value] in words.as_chunks().0.iter().take_while(|[name, _]| !name.is_empty()) {
        match name {
            "user" => user = Some(value.to_owned()),
            "database" => database = (!value.is_empty()).then(|| value.to_owned()),
            "options" => settings.extend(parse_options(value)?),
            // These are libpq's own, and in the printed DSNs. asyncpg takes whatever it does not know for a setting.
            "connect_timeout"
            | "keepalives_idle"
            | "keepalives_interval"
            | "tcp_user_timeout"
            | "load_balance_hosts" => {}
            "replication" if expr::read_bool(value) == Some(false) => {}
            "replication" => return Err(SqlError::unsupported("a replication connection")),
            _ if name.starts_with("_pq_.") => extensions.push(name.to_owned()),
            _ => settings.push((name.to_owned(), value.to_owned())),
        }
    }
    let heartbeats = settings.extract_if(.., |(name, _)| name == "client_heartbeats").last();
    outgoing.wants_heartbeats = heartbeats.is_some_and(|(_, value)| value == "on");
    if minor > 0 || !extensions.is_empty() {
        outgoing.send(NegotiateProtocolVersion::new(3 << 16, extensions));
    }
    let user = user.ok_or_else(|| protocol_violation("no PostgreSQL user name specified in startup packet"))?;
    let warehouse = warehouse.clone()?;
    let log_in = async {
        let login = authenticate(&user, passwords, &warehouse, incoming, outgoing).await?;
        let lease = warehouse.coordinator().admit_client(standby)?;
        let session =
            Session::open(warehouse.clone(), &login, database.unwrap_or_else(|| user.clone()), &settings).await?;
        Ok::<_, SqlError>((session, lease))
    };
    let outcome = log_in.await;
    // psql hangs up when it is asked for a password, and comes again once its user has typed one.
    if let Some(error) = outcome.as_ref().err().filter(|error| error.state != SqlState::IO_ERROR) {
        warehouse.record_refusal(&user, address, error).await;
    }
    let (session, lease) = outcome?;
    outgoing.send(Authentication::Ok);
    outgoing.send(BackendKeyData::new(session.handle().pid, SecretKey::I32(session.handle().secret)));
    Ok((session, lease))
}

/// libpq's `options`: `-c name=value` or `--name=value`, separated by spaces that no backslash escapes.
fn parse_options(options: &str) -> Result<Vec<(String, String)>> {
    let mut words = vec![String::new()];
    let mut characters = options.chars();
    while let Some(character) = characters.next() {
        let word = words.last_mut().expect("there is always a word");
        match character {
            '\\' => word.extend(characters.next()),
            _ if character.is_whitespace() => words.push(String::new()),
            _ => word.push(character),
        }
    }
    let mut words = words.iter().filter(|word| !word.is_empty());
    let mut settings = Vec::new();
    while let Some(word) = words.next() {
        let assignment = match word.as_str() {
            "-c" => words.next().map(String::as_str),
            _ => word.strip_prefix("--").or(word.strip_prefix("-c")),
        };
        let (name, value) = assignment.and_then(|assignment| assignment.split_once('=')).ok_or_else(|| {
            SqlError::new(SqlState::SYNTAX_ERROR, format!("invalid command-line argument for server process: {word}"))
        })?;
        settings.push((name.replace('-', "_"), value.to_owned()));
    }
    Ok(settings)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn options_are_read_in_each_of_their_spellings() {
        let settings = parse_options(r"-c a=1  -cb=x\ y --lock-timeout=2s").unwrap();
        let settings: Vec<_> = settings.iter().map(|(name, value)| format!("{name}:{value}")).collect();
        assert_eq!(settings, ["a:1", "b:x y", "lock_timeout:2s"]);
        assert!(parse_options("-x").is_err());
    }
}
