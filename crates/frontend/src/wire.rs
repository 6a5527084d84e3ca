//! Messages in and out of one client's socket, in bounded memory.

use std::sync::Arc;

use bytes::{BufMut, Bytes, BytesMut};
use memory::{Account, Reservation};
use model::{Result, SqlError, SqlState};
use pgwire::messages::copy::CopyInResponse;
use pgwire::messages::response::{ErrorResponse, NoticeResponse};
use pgwire::messages::{DecodeContext, Message, PgWireFrontendMessage as Request, ProtocolVersion};
use plan::{CopyFormat, CopyOptions};
use session::{CopySource, Handle};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader, ReadHalf, WriteHalf};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use crate::sql_port::Channel;

/// Longer messages are skipped and refused. COPY data has no such limit, because it is passed on in pieces.
const MAX_MESSAGE_BYTES: usize = 64 << 20;
const COPY_PIECE_BYTES: usize = copy::PIECE_BYTES;
const FLUSH_BYTES: usize = 64 << 10;

pub struct Wire {
    pub incoming: Incoming,
    pub outgoing: Outgoing,
}

pub struct Received {
    /// The message's type, which is known even if the rest could not be read.
    pub kind: u8,
    pub request: Result<Request>,
    _memory: Option<Reservation>,
}

/// Reads ahead in a task of its own, so that a client that goes away is noticed while its statement runs.
pub struct Incoming {
    messages: mpsc::Receiver<Received>,
    _reader: AbortOnDropHandle<()>,
}

impl Incoming {
    pub fn start(socket: ReadHalf<Channel>, session: Arc<Handle>, account: Account) -> Self {
        let (sender, messages) = mpsc::channel(4);
        let reader = tokio::spawn(async move {
            if read_messages(BufReader::new(socket), &sender, &account).await.is_err() {
                session.terminate("connection to client lost");
            }
        });
        Self { messages, _reader: AbortOnDropHandle::new(reader) }
    }

    /// `None` when the client has gone, with or without saying so.
    pub async fn next(&mut self) -> Option<Received> {
        self.messages.recv().await
    }
}

async fn read_messages(
    mut socket: BufReader<ReadHalf<Channel>>,
    out: &mpsc::Sender<Received>,
    account: &Account,
) -> Result<()> {
    loop {
        let kind = socket.read_u8().await?;
        let mut left = (socket.read_u32().await? as usize).checked_sub(4).ok_or_else(connection_lost)?;
        match kind {
            b'X' => return Ok(()),
            b'd' | b'c' | b'f' | b'Q' | b'P' | b'B' | b'D' | b'E' | b'C' | b'S' | b'H' | b'F' => {}
            _ => return Err(protocol_violation("invalid frontend message type")),
        }
        loop {
            let length = if kind == b'd' { left.min(COPY_PIECE_BYTES) } else { left };
            let received = read_body(&mut socket, kind, length, account).await?;
            out.send(received).await.map_err(|_| connection_lost())?;
            left -= length;
            if left == 0 {
                break;
            }
        }
    }
}

async fn read_body(
    socket: &mut BufReader<ReadHalf<Channel>>,
    kind: u8,
    length: usize,
    account: &Account,
) -> Result<Received> {
    let mut memory = (length > COPY_PIECE_BYTES).then(|| account.reservation());
    let room = match &mut memory {
        Some(_) if length > MAX_MESSAGE_BYTES => {
            let message =
                format!("a message of {} MiB is too long; the limit is {}", length >> 20, MAX_MESSAGE_BYTES >> 20);
            Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).hint("Send bulk data with COPY."))
        }
        // Decoding copies it.
        Some(memory) => memory.require(2 * length),
        None => Ok(()),
    };
    let mut body = socket.take(length as u64);
    if let Err(error) = room {
        tokio::io::copy(&mut body, &mut tokio::io::sink()).await?;
        return Ok(Received { kind, request: Err(error), _memory: None });
    }
    let mut frame = BytesMut::with_capacity(5 + length);
    frame.put_u8(kind);
    frame.put_u32(4 + length as u32);
    while frame.len() < 5 + length {
        if body.read_buf(&mut frame).await? == 0 {
            return Err(connection_lost());
        }
    }
    let request = decode(frame);
    memory.iter_mut().try_for_each(|memory| memory.require(length))?;
    Ok(Received { kind, request, _memory: memory })
}

fn decode(mut frame: BytesMut) -> Result<Request> {
    // pgwire would quietly replace bytes that are not UTF-8, and so change what is stored.
    let strings = match frame[0] {
        b'Q' => 1,
        b'P' => 2,
        _ => 0,
    };
    if frame[5..].split(|&byte| byte == 0).take(strings).any(|text| std::str::from_utf8(text).is_err()) {
        return Err(SqlError::new(
            SqlState::CHARACTER_NOT_IN_REPERTOIRE,
            "invalid byte sequence for encoding \"UTF8\"",
        ));
    }
    let mut context = DecodeContext::new(ProtocolVersion::PROTOCOL3_0);
    (context.awaiting_frontend_ssl, context.awaiting_frontend_startup) = (false, false);
    Request::decode(&mut frame, &context).ok().flatten().ok_or_else(|| protocol_violation("invalid message format"))
}

/// Whether these are the type and the body of a message, for the target in `fuzz/`.
pub fn is_client_message(kind: u8, body: &[u8]) -> bool {
    let mut frame = BytesMut::from(&[kind][..]);
    frame.put_u32(4 + body.len() as u32);
    frame.put_slice(body);
    decode(frame).is_ok()
}

pub struct Outgoing {
    socket: WriteHalf<Channel>,
    pub buffer: Vec<u8>,
    /// The client's session, once it is open. Terminating the session ends any wait to write to a client that is not
    /// reading.
    pub session: Option<Arc<Handle>>,
}

impl Outgoing {
    pub fn new(socket: WriteHalf<Channel>) -> Self {
        Self { socket, buffer: Vec::new(), session: None }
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
        self.send(ErrorResponse::new(fields(severity, error)));
    }

    pub fn notice(&mut self, notice: &SqlError) {
        let is_warning = ["01", "25"].contains(&&notice.state.as_str()[..2]);
        self.send(NoticeResponse::new(fields(if is_warning { "WARNING" } else { "NOTICE" }, notice)));
    }

    pub async fn flush(&mut self) -> Result<()> {
        let mut unsent = &self.buffer[..];
        let write = async {
            self.socket.write_all_buf(&mut unsent).await?;
            self.socket.flush().await
        };
        let outcome = tokio::select! {
            biased;
            written = write => written.map_err(|_| connection_lost()),
            Some(error) = async { Some(self.session.as_ref()?.terminated().await) } => Err(error),
        };
        self.buffer.drain(..self.buffer.len() - unsent.len());
        outcome?;
        self.buffer.shrink_to(4 * FLUSH_BYTES);
        Ok(())
    }

    pub async fn flush_if_full(&mut self) -> Result<()> {
        if self.buffer.len() >= FLUSH_BYTES { self.flush().await } else { Ok(()) }
    }
}

fn fields(severity: &str, error: &SqlError) -> Vec<(u8, String)> {
    // A message may quote the client's input, which can be of any length and hold a NUL.
    let clean = |text: &str| text[..text.floor_char_boundary(4000)].replace('\0', " ");
    let always = [(b'S', severity), (b'V', severity), (b'C', error.state.as_str()), (b'M', &error.message)];
    let sometimes = [(b'D', &error.detail), (b'H', &error.hint), (b'W', &error.context)];
    let present = sometimes.into_iter().filter_map(|(code, text)| Some((code, text.as_deref()?)));
    always.into_iter().chain(present).map(|(code, text)| (code, clean(text))).collect()
}

impl CopySource for Wire {
    async fn begin(&mut self, options: &CopyOptions, columns: usize) -> Result<()> {
        let binary = options.format == CopyFormat::Binary;
        self.outgoing.send(CopyInResponse::new(binary.into(), columns as i16, vec![binary.into(); columns]));
        self.outgoing.flush().await
    }

    async fn next(&mut self) -> Result<Option<Bytes>> {
        loop {
            match self.incoming.next().await.ok_or_else(connection_lost)?.request? {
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
