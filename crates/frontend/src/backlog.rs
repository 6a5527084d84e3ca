//! Keeps a client's window from staying closed while its session is too busy to read.
//!
//! The printed DSNs set `tcp_user_timeout`, by which Linux also gives up on a live peer that has taken nothing for so long.
//! A COPY that waits for its turn would lose its connection. So a little is taken every few seconds, and kept on disk.
//!
//! Invariant: the bytes are read in the order in which they were sent.

use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use memory::Account;
use spill::{SpillQueue, Spills};
use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf};
use tokio::time::{Instant, timeout_at};

const INTERVAL: Duration = Duration::from_secs(5);
/// Linux opens the window once a sixteenth of its buffer is free, and that has at most 32 MiB by default.
const BYTES_EACH_INTERVAL: usize = 2 << 20;
const PIECE_BYTES: usize = 32 << 10;
/// It is reached after about an hour and a half.
const MAX_BYTES: u64 = 2 << 30;

/// A socket, with what has been taken from it ahead of time.
pub struct Backlog<S> {
    socket: S,
    account: Account,
    /// These three come before the socket's bytes, in this order.
    first: Bytes,
    spilled: Option<SpillQueue>,
    /// A piece for which the disk had no room.
    last: Bytes,
    /// How much more is to be taken from the socket by `due_at`.
    owed: usize,
    due_at: Instant,
    /// Whether the last read found the socket empty, and so its window open.
    was_empty: bool,
}

impl<S: AsyncRead + Unpin> Backlog<S> {
    pub fn new(socket: S, account: Account) -> Self {
        let due_at = Instant::now() + INTERVAL;
        Self {
            socket,
            account,
            first: Bytes::new(),
            spilled: None,
            last: Bytes::new(),
            owed: BYTES_EACH_INTERVAL,
            due_at,
            was_empty: false,
        }
    }

    /// Every wait of the reader for its session must go through here.
    pub async fn wait<T>(&mut self, session: impl Future<Output = T>) -> io::Result<T> {
        let mut session = pin!(session);
        loop {
            if Instant::now() >= self.due_at {
                self.take_what_is_owed()?;
                self.begin_interval();
            }
            if let Ok(outcome) = timeout_at(self.due_at, session.as_mut()).await {
                return Ok(outcome);
            }
        }
    }

    fn begin_interval(&mut self) {
        self.owed = BYTES_EACH_INTERVAL;
        self.due_at = Instant::now() + INTERVAL;
    }

    fn take_what_is_owed(&mut self) -> io::Result<()> {
        while self.owed > 0 && self.last.is_empty() && self.spilled.as_ref().is_none_or(|it| it.bytes() < MAX_BYTES) {
            let mut piece = Vec::with_capacity(PIECE_BYTES);
            let read = tokio::task::unconstrained(self.socket.read_buf(&mut piece)).now_or_never();
            let Some(length @ 1..) = read.transpose()? else { break };
            self.owed = self.owed.saturating_sub(length);
            if self.spilled.is_none() {
                self.spilled = self.account.spill_queue().ok();
            }
            if self.spilled.as_mut().is_none_or(|spilled| spilled.push(&piece).is_err()) {
                self.last = piece.into();
            }
        }
        Ok(())
    }

    fn next_piece(&mut self) -> io::Result<Bytes> {
        if let Some(piece) = self.spilled.as_mut().map(SpillQueue::pop).transpose().map_err(io::Error::other)?.flatten()
        {
            return Ok(piece.into());
        }
        self.spilled = None;
        Ok(std::mem::take(&mut self.last))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Backlog<S> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        if self.first.is_empty() {
            self.first = self.next_piece()?;
        }
        let room = out.remaining();
        if self.first.is_empty() {
            let read = Pin::new(&mut self.socket).poll_read(context, out);
            if std::mem::replace(&mut self.was_empty, read.is_pending()) {
                self.begin_interval();
            }
            ready!(read)?;
            self.owed = self.owed.saturating_sub(room - out.remaining());
        } else {
            let length = room.min(self.first.len());
            out.put_slice(&self.first.split_to(length));
        }
        Poll::Ready(Ok(()))
    }
}
