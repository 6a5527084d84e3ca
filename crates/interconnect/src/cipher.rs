//! TLS on a link, without giving up that a sender writes on its own thread.
//!
//! The session is shared by the link's reader and its senders. Each locks it for one piece at a time, and never while
//! it waits, so a large frame one way holds up the other way for microseconds.
//!
//! Invariant: whatever a frame's size, a connection holds at most one piece of it encrypted. An idle one holds none.

use std::io::{self, IoSlice, Read, Write};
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

/// Four of TLS's records, which go to the kernel in one call.
const PIECE_BYTES: usize = 64 << 10;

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
        Decrypted { cipher: self.clone(), socket }
    }

    /// `WouldBlock` means that the socket is empty.
    fn read(&self, socket: &TcpStream, out: &mut ReadBuf<'_>) -> io::Result<()> {
        let mut session = self.0.lock();
        loop {
            match session.reader().into_first_chunk() {
                Ok(plain) => {
                    let length = plain.len().min(out.remaining());
                    out.put_slice(&plain[..length]);
                    io::BufRead::consume(&mut session.reader(), length);
                    return Ok(());
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(error) => return Err(error),
            }
            session.read_tls(&mut Unwaiting(socket))?;
            session.process_new_packets().map_err(io::Error::other)?;
        }
    }
}

pub struct Decrypted {
    cipher: Cipher,
    socket: OwnedReadHalf,
}

impl AsyncRead for Decrypted {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, out: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let socket = self.socket.as_ref();
        // A socket that is never empty must not keep this thread from a heartbeat.
        let turn = ready!(tokio::task::coop::poll_proceed(context));
        loop {
            match self.cipher.read(socket, out) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => ready!(socket.poll_read_ready(context))?,
                outcome => {
                    turn.made_progress();
                    return Poll::Ready(outcome);
                }
            }
        }
    }
}

/// A socket as rustls wants it: it says `WouldBlock` instead of waiting.
struct Unwaiting<'a>(&'a TcpStream);

impl Read for Unwaiting<'_> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        self.0.try_read(out)
    }
}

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
