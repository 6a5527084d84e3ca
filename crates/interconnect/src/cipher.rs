//! TLS on a link, without giving up that a sender writes on its own thread.
//!
//! The session is shared by the link's reader and its senders. Each locks it for one piece at a time, and never while
//! it waits, so a large frame one way holds up the other way for microseconds.
//!
//! Given the socket, rustls would read it 4 KiB at a time. So a piece is read in one call, and rustls is fed from memory.
//!
//! Invariant: whatever a frame's size, a connection holds at most one piece of it encrypted. An idle one holds none.

use std::cell::RefCell;
use std::io::{self, BufRead, IoSlice, Write};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Buf;
use parking_lot::Mutex;
use rustls::Connection;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedReadHalf;

use crate::link::{Frame, slices};

/// Sixteen of TLS's records, which go to the kernel or come from it in one call.
const PIECE_BYTES: usize = 256 << 10;
/// A read asks for this much more than its caller wants, which is about one record. What is left over stays with the connection.
const READ_AHEAD_BYTES: usize = 17 << 10;

thread_local! {
    /// Holds a piece only from the call that reads it until it has been decrypted, so all connections can share it.
    static PIECE: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

#[derive(Clone)]
pub struct Cipher(Arc<Mutex<Connection>>);

impl Cipher {
    pub fn new(mut session: Connection) -> Cipher {
        session.set_buffer_limit(Some(PIECE_BYTES));
        Cipher(Arc::new(Mutex::new(session)))
    }

    /// After `WouldBlock` it must be called again, even if `frame` is empty, since the last piece may not have left.
    pub fn write(&self, socket: &TcpStream, frame: &mut Frame) -> io::Result<()> {
        loop {
            let mut session = self.0.lock();
            while session.wants_write() {
                session.write_tls(&mut Unwaiting(socket))?;
            }
            if !frame.has_remaining() {
                return Ok(());
            }
            match session.writer().write_vectored(&slices(frame))? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                taken => frame.advance(taken),
            }
        }
    }

    pub fn reader(&self, socket: OwnedReadHalf) -> Decrypted {
        Decrypted { cipher: self.clone(), socket, left_over: Vec::new() }
    }

    /// Fills `out` as far as the session and `encrypted` can, and advances past what it took of those bytes.
    /// Returns whether the peer has closed the session.
    fn decrypt(&self, encrypted: &mut &[u8], out: &mut ReadBuf<'_>) -> io::Result<bool> {
        while out.remaining() > 0 {
            let mut session = self.0.lock();
            match session.reader().into_first_chunk() {
                Ok([]) => return Ok(true),
                Ok(plain) => {
                    let length = plain.len().min(out.remaining());
                    out.put_slice(&plain[..length]);
                    session.reader().consume(length);
                }
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => return Err(error),
                Err(_) if encrypted.is_empty() => break,
                Err(_) => {
                    session.read_tls(encrypted)?;
                    session.process_new_packets().map_err(io::Error::other)?;
                }
            }
        }
        Ok(false)
    }
}

pub struct Decrypted {
    cipher: Cipher,
    socket: OwnedReadHalf,
    /// Bytes that were read ahead, and that the session has yet to be given.
    left_over: Vec<u8>,
}

impl Decrypted {
    /// Reads one piece. Returns whether the connection has ended.
    fn poll_piece(
        &mut self,
        context: &mut Context<'_>,
        piece: &mut Vec<u8>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<bool>> {
        let wanted = (out.remaining() + READ_AHEAD_BYTES).min(PIECE_BYTES);
        if piece.len() < wanted {
            piece.resize(wanted, 0);
        }
        let mut read = ReadBuf::new(&mut piece[..wanted]);
        // It knows from a short read that the socket is empty, which saves a call to find that out.
        ready!(Pin::new(&mut self.socket).poll_read(context, &mut read))?;
        let mut encrypted = read.filled();
        let has_ended = encrypted.is_empty() || self.cipher.decrypt(&mut encrypted, out)?;
        self.left_over = encrypted.to_vec();
        Poll::Ready(Ok(has_ended))
    }
}

impl AsyncRead for Decrypted {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context<'_>, out: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        // A socket that is never empty must not keep this thread from a heartbeat.
        let turn = ready!(tokio::task::coop::poll_proceed(context));
        let room = out.remaining();
        let mut left_over = &self.left_over[..];
        let mut has_ended = self.cipher.decrypt(&mut left_over, out)?;
        match (left_over.len(), self.left_over.len()) {
            (0, _) => self.left_over = Vec::new(),
            (left, all) => drop(self.left_over.drain(..all - left)),
        }
        while !has_ended && out.remaining() == room && room > 0 {
            has_ended = ready!(PIECE.with_borrow_mut(|piece| self.poll_piece(context, piece, out)))?;
        }
        turn.made_progress();
        Poll::Ready(Ok(()))
    }
}

/// A socket as rustls wants it: it says `WouldBlock` instead of waiting.
struct Unwaiting<'a>(&'a TcpStream);

impl Write for Unwaiting<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.try_write(bytes)
    }

    fn write_vectored(&mut self, pieces: &[IoSlice<'_>]) -> io::Result<usize> {
        self.0.try_write_vectored(pieces)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
