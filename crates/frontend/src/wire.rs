//! Messages in and out of one client's socket, in bounded memory.

use std::sync::Arc;
use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use memory::{Account, Reservation};
use model::{Result, SqlError, SqlState};
use pgwire::messages::copy::CopyInResponse;
use pgwire::messages::{DecodeContext, Message, PgWireFrontendMessage as Request, ProtocolVersion};
use plan::{CopyFormat, CopyOptions};
use session::{ClientEncoding, CopySource, Handle, StreamDecoder};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, ReadHalf, WriteHalf};
use tokio::sync::{Mutex, mpsc, watch};
use tokio_util::task::AbortOnDropHandle;

use crate::backlog::Backlog;
use crate::sql_port::Channel;
use crate::transcoding::message_in_utf8;

/// Longer messages are skipped and refused. COPY data has no such limit, because it is passed on in pieces.
const MAX_MESSAGE_BYTES: usize = 64 << 20;
const COPY_PIECE_BYTES: usize = copy::PIECE_BYTES;
/// The few messages of this length that a session reads ahead are of the order of the session itself.
const UNRESERVED_BYTES: usize = 2 << 10;
/// The most bytes of UTF-8 that a byte of another encoding becomes.
const MAX_GROWTH: usize = 3;
const FLUSH_BYTES: usize = 64 << 10;
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(5);
/// A ParameterStatus that says nothing new. The protocol allows one between any two messages.
const HEARTBEAT: &[u8] = b"S\0\0\0\x19server_encoding\0UTF8\0";

type Reader = BufReader<Backlog<ReadHalf<Channel>>>;

pub struct Wire {
    pub incoming: Incoming,
    pub outgoing: Outgoing,
    /// For the COPY that is being read, unless it is in UTF-8.
    pub copy_decoder: Option<StreamDecoder>,
}

pub struct Received {
    /// The message's type, which is known even if the rest could not be read.
    pub kind: u8,
    pub request: Result<Request>,
    _memory: Reservation,
}

/// A message that has been read ahead, or several short ones. It is decoded later, since those before it may change the client's encoding.
struct Frame {
    kind: u8,
    bytes: Result<BytesMut>,
    memory: Reservation,
}

impl Frame {
    fn decode(self, encoding: ClientEncoding) -> Received {
        let Frame { kind, bytes, mut memory } = self;
        let request = bytes.and_then(|frame| {
            let may_grow = encoding != ClientEncoding::Utf8 && !frame[5..].is_ascii();
            let length = (frame.len() - 5) * if may_grow { MAX_GROWTH } else { 1 };
            memory.require(bytes_to_read(kind, length))?;
            let request = decode(frame, encoding);
            memory.require(bytes_to_keep(kind, length))?;
            request
        });
        Received { kind, request, _memory: memory }
    }
}

/// Reads ahead in a task of its own, so that a client that goes away is noticed while its statement runs.
/// When memory is short, a message stays in the socket until the session asks for it.
pub struct Incoming {
    messages: mpsc::Receiver<Frame>,
    /// The messages that are left of a frame which had several.
    rest: BytesMut,
    account: Account,
    taken: u64,
    /// How many frames the session has asked for.
    asked: watch::Sender<u64>,
    _reader: AbortOnDropHandle<()>,
}

impl Incoming {
    pub fn start(socket: ReadHalf<Channel>, session: Arc<Handle>, account: Account) -> Self {
        let (sender, messages) = mpsc::channel(4);
        let (asked, demand) = watch::channel(0);
        let own_account = account.clone();
        let reader = tokio::spawn(async move {
            if read_messages(BufReader::new(Backlog::new(socket, account.clone())), &sender, demand, &account)
                .await
                .is_err()
            {
                session.terminate("connection to client lost");
            }
        });
        Self {
            messages,
            rest: BytesMut::new(),
            account: own_account,
            taken: 0,
            asked,
            _reader: AbortOnDropHandle::new(reader),
        }
    }

    /// `None` when the client has gone, with or without saying so.
    pub async fn next(&mut self, encoding: ClientEncoding) -> Option<Received> {
        let mut frame = match self.rest.first() {
            Some(&kind) => {
                Frame { kind, bytes: Ok(std::mem::take(&mut self.rest)), memory: self.account.reservation() }
            }
            None => {
                self.asked.send_replace(self.taken + 1);
                self.messages.recv().await.inspect(|_| self.taken += 1)?
            }
        };
        if let Ok(bytes) = &mut frame.bytes
            && let Some(length) = pipelined_length(bytes).filter(|length| *length < bytes.len())
        {
            self.rest = bytes.split_off(length);
        }
        Some(frame.decode(encoding))
    }
}

/// The whole length of the first message, if it is all there and is one of those that a driver's batch repeats.
fn pipelined_length(bytes: &[u8]) -> Option<usize> {
    let (b'P' | b'B' | b'D' | b'E', rest) = bytes.split_first()? else { return None };
    let length = u32::from_be_bytes(*rest.first_chunk()?) as usize;
    (4..bytes.len()).contains(&length).then_some(1 + length)
}

/// Takes as many such messages as have arrived and need no reservation together, so that the session is woken once for all.
fn take_pipelined(socket: &mut Reader, account: &Account) -> Option<Frame> {
    let arrived = &socket.buffer()[..socket.buffer().len().min(UNRESERVED_BYTES)];
    let mut end = pipelined_length(arrived)?;
    while let Some(length) = pipelined_length(&arrived[end..]) {
        end += length;
    }
    let frame = Frame { kind: arrived[0], bytes: Ok(arrived[..end].into()), memory: account.reservation() };
    socket.consume(end);
    Some(frame)
}

async fn read_messages(
    mut socket: Reader,
    out: &mpsc::Sender<Frame>,
    mut demand: watch::Receiver<u64>,
    account: &Account,
) -> Result<()> {
    let mut passed_on = 0;
    loop {
        if let Some(frame) = take_pipelined(&mut socket, account) {
            socket.get_mut().wait(out.send(frame)).await?.map_err(|_| connection_lost())?;
            passed_on += 1;
            continue;
        }
        let kind = socket.read_u8().await?;
        let mut left = (socket.read_u32().await? as usize).checked_sub(4).ok_or_else(connection_lost)?;
        match kind {
            b'X' => return Ok(()),
            b'd' | b'c' | b'f' | b'Q' | b'P' | b'B' | b'D' | b'E' | b'C' | b'S' | b'H' | b'F' => {}
            _ => return Err(protocol_violation("invalid frontend message type")),
        }
        loop {
            let length = if kind == b'd' { left.min(COPY_PIECE_BYTES) } else { left };
            let mut memory = account.reservation();
            if length <= MAX_MESSAGE_BYTES && !memory.try_resize(bytes_to_read(kind, length)) {
                let is_asked_for = async { demand.wait_for(|asked| *asked > passed_on).await.map(drop) };
                socket.get_mut().wait(is_asked_for).await?.map_err(|_| connection_lost())?;
            }
            let received = read_body(&mut socket, kind, length, memory).await?;
            socket.get_mut().wait(out.send(received)).await?.map_err(|_| connection_lost())?;
            passed_on += 1;
            left -= length;
            if left == 0 {
                break;
            }
        }
    }
}

/// What to reserve for a message that has been decoded.
fn bytes_to_keep(kind: u8, length: usize) -> usize {
    // Four bytes of a Bind may be a NULL parameter.
    let parameters = if kind == b'B' { (length / 4).min(u16::MAX.into()) } else { 0 };
    if length <= UNRESERVED_BYTES { 0 } else { length + parameters * size_of::<Option<Bytes>>() }
}

/// Decoding copies a message, which matters only for a long one.
fn bytes_to_read(kind: u8, length: usize) -> usize {
    bytes_to_keep(kind, length) + if length > COPY_PIECE_BYTES { length } else { 0 }
}

async fn read_body(socket: &mut Reader, kind: u8, length: usize, mut memory: Reservation) -> Result<Frame> {
    let room = if length > MAX_MESSAGE_BYTES {
        let message =
            format!("a message of {} MiB is too long; the limit is {}", length >> 20, MAX_MESSAGE_BYTES >> 20);
        Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).hint("Send bulk data with COPY."))
    } else {
        memory.require(bytes_to_read(kind, length))
    };
    let mut body = socket.take(length as u64);
    if let Err(error) = room {
        tokio::io::copy(&mut body, &mut tokio::io::sink()).await?;
        return Ok(Frame { kind, bytes: Err(error), memory });
    }
    let mut frame = BytesMut::with_capacity(5 + length);
    frame.put_u8(kind);
    frame.put_u32(4 + length as u32);
    while frame.len() < 5 + length {
        if body.read_buf(&mut frame).await? == 0 {
            return Err(connection_lost());
        }
    }
    Ok(Frame { kind, bytes: Ok(frame), memory })
}

fn decode(frame: BytesMut, encoding: ClientEncoding) -> Result<Request> {
    let mut frame = message_in_utf8(frame, encoding)?;
    let mut context = DecodeContext::new(ProtocolVersion::PROTOCOL3_0);
    (context.awaiting_frontend_ssl, context.awaiting_frontend_startup) = (false, false);
    Request::decode(&mut frame, &context).ok().flatten().ok_or_else(|| protocol_violation("invalid message format"))
}

/// Whether these are the type and the body of a message, for the target in `fuzz/`.
pub fn is_client_message(kind: u8, body: &[u8]) -> bool {
    let mut frame = BytesMut::from(&[kind][..]);
    frame.put_u32(4 + body.len() as u32);
    frame.put_slice(body);
    decode(frame, ClientEncoding::Utf8).is_ok()
}

struct Socket {
    half: WriteHalf<Channel>,
    /// What is left of a heartbeat that was interrupted. It goes before anything else.
    unsent_heartbeat: &'static [u8],
}

impl Socket {
    async fn write(&mut self, unsent: &mut &[u8]) -> std::io::Result<()> {
        self.half.write_all_buf(&mut self.unsent_heartbeat).await?;
        self.half.write_all_buf(unsent).await?;
        self.half.flush().await
    }
}

async fn send_heartbeats(socket: Arc<Mutex<Socket>>) {
    loop {
        tokio::time::sleep(HEARTBEAT_INTERVAL).await;
        let mut socket = socket.lock().await;
        if socket.unsent_heartbeat.is_empty() {
            socket.unsent_heartbeat = HEARTBEAT;
        }
        if socket.write(&mut &[][..]).await.is_err() {
            return;
        }
    }
}

pub struct Outgoing {
    socket: Arc<Mutex<Socket>>,
    /// Whether the client times its reads, and so must hear something while a statement runs.
    pub wants_heartbeats: bool,
    heartbeats: Option<AbortOnDropHandle<()>>,
    pub buffer: Vec<u8>,
    pub encoding: ClientEncoding,
    /// The client's session, once it is open. Terminating the session ends any wait to write to a client that is not
    /// reading.
    pub session: Option<Arc<Handle>>,
}

impl Outgoing {
    pub fn new(socket: WriteHalf<Channel>) -> Self {
        let socket = Arc::new(Mutex::new(Socket { half: socket, unsent_heartbeat: &[] }));
        Self {
            socket,
            wants_heartbeats: false,
            heartbeats: None,
            buffer: Vec::new(),
            encoding: ClientEncoding::Utf8,
            session: None,
        }
    }

    /// Heartbeats are sent only while a message is being answered, since an idle client reads nothing.
    pub fn set_answering(&mut self, is_answering: bool) {
        let start = || AbortOnDropHandle::new(tokio::spawn(send_heartbeats(self.socket.clone())));
        let running = self.heartbeats.take();
        self.heartbeats = (is_answering && self.wants_heartbeats).then(|| running.unwrap_or_else(start));
    }

    pub fn send(&mut self, message: impl Message) {
        let mut bytes = BytesMut::new();
        match message.encode(&mut bytes) {
            Ok(()) => self.buffer.extend_from_slice(&bytes),
            Err(error) => self.error("FATAL", &SqlError::internal(error.to_string())),
        }
    }

    /// Appends a message whose body `write` makes: for rows, which are too many to build twice.
    pub fn send_with(&mut self, kind: u8, write: impl FnOnce(&mut Vec<u8>)) {
        self.buffer.push(kind);
        let start = self.buffer.len();
        self.buffer.put_u32(0);
        write(&mut self.buffer);
        let length = (self.buffer.len() - start) as u32;
        self.buffer[start..start + 4].copy_from_slice(&length.to_be_bytes());
    }

    pub fn error(&mut self, severity: &str, error: &SqlError) {
        self.report(b'E', severity, error);
    }

    pub fn notice(&mut self, notice: &model::Notice) {
        self.report(b'N', notice.severity.name(), &notice.report);
    }

    fn report(&mut self, kind: u8, severity: &str, error: &SqlError) {
        let position = error.position.0.map(|position| position.to_string());
        let subject = error.subject.clone().unwrap_or_default();
        let always = [(b'S', severity), (b'V', severity), (b'C', error.state.as_str()), (b'M', &error.message)];
        let sometimes = [
            (b'D', &error.detail),
            (b'H', &error.hint),
            (b'P', &position),
            (b'W', &error.context),
            (b's', &subject.schema),
            (b't', &subject.table),
            (b'c', &subject.column),
            (b'n', &subject.constraint),
        ];
        let present = sometimes.into_iter().filter_map(|(code, text)| Some((code, text.as_deref()?)));
        // It is by this name of PostgreSQL's routine that drivers know to prepare the statement again.
        let routine = error.is_stale_statement().then_some((b'R', "RevalidateCachedQuery"));
        let encoding = self.encoding;
        self.send_with(kind, |body| {
            for (code, text) in always.into_iter().chain(present).chain(routine) {
                body.push(code);
                // A message may quote the client's input, which can be of any length and hold a NUL.
                body.extend(encoding.encode_message(&text[..text.floor_char_boundary(4000)].replace('\0', " ")));
                body.push(0);
            }
            body.push(0);
        });
    }

    pub fn parameter_status(&mut self, name: &str, value: &str) {
        let strings = self.encoding.encode_message(&format!("{name}\0{value}\0"));
        self.send_with(b'S', |body| body.extend(strings));
    }

    pub async fn flush(&mut self) -> Result<()> {
        let mut unsent = &self.buffer[..];
        let write = async { self.socket.lock().await.write(&mut unsent).await };
        let outcome = tokio::select! {
            biased;
            written = write => written.map_err(|_| connection_lost()),
            Some(error) = async { Some(self.session.as_ref()?.terminated().await) } => Err(error),
        };
        self.buffer.drain(..self.buffer.len() - unsent.len());
        // It may have stopped in the middle of a message.
        outcome.inspect_err(|_| self.heartbeats = None)?;
        self.buffer.shrink_to(4 * FLUSH_BYTES);
        Ok(())
    }

    pub async fn flush_if_full(&mut self) -> Result<()> {
        if self.buffer.len() >= FLUSH_BYTES { self.flush().await } else { Ok(()) }
    }
}

impl CopySource for Wire {
    async fn begin(&mut self, options: &CopyOptions, columns: usize) -> Result<()> {
        let binary = options.format == CopyFormat::Binary;
        self.copy_decoder = self.outgoing.encoding.stream_decoder().filter(|_| !options.names_encoding);
        if binary && self.copy_decoder.is_some() {
            let what = format!("binary COPY FROM under the client encoding {}", self.outgoing.encoding.name());
            return Err(SqlError::unsupported(what).hint("Set client_encoding to UTF8."));
        }
        self.outgoing.send(CopyInResponse::new(binary.into(), columns as i16, vec![binary.into(); columns]));
        self.outgoing.flush().await
    }

    async fn next(&mut self) -> Result<Option<Bytes>> {
        loop {
            match self.incoming.next(self.outgoing.encoding).await.ok_or_else(connection_lost)?.request? {
                Request::CopyData(data) if let Some(decoder) = &mut self.copy_decoder => {
                    return Ok(Some(decoder.decode(&data.data, false)?.into()));
                }
                Request::CopyDone(_) if let Some(mut decoder) = self.copy_decoder.take() => {
                    return decoder.decode(&[], true).and(Ok(None));
                }
                Request::CopyData(data) => return Ok(Some(data.data)),
                Request::CopyDone(_) => return Ok(None),
                Request::CopyFail(fail) => {
                    return Err(SqlError::new(
                        SqlState::QUERY_CANCELED,
                        format!("COPY from stdin failed: {}", fail.message),
                    ));
                }
                // Drivers send these before they know that the statement is a COPY.
                Request::Flush(_) | Request::Sync(_) => {}
                _ => return Err(protocol_violation("unexpected message during COPY from stdin")),
            }
        }
    }
}

pub fn protocol_violation(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::PROTOCOL_VIOLATION, message)
}

fn connection_lost() -> SqlError {
    SqlError::new(SqlState::ADMIN_SHUTDOWN, "connection to client lost")
}
