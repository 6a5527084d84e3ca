//! One TCP connection, as checksummed frames.
//!
//! A frame is a length, a CRC-32, a [`Header`] and a payload. Whoever reads a link never waits for anything but
//! the socket, so one slow query cannot hold up the others on it: credit bounds what may be sent instead.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use model::{ClusterId, MotionId, QueryId, Site};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, BufReader};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::{Notify, oneshot, watch};

use crate::inbox::{Answer, Notice};

/// Changes whenever the encoding of any frame or call does.
pub const WIRE_VERSION: u32 = 4;
pub const MAX_FRAME_BYTES: usize = 65 << 20;
const PREFIX_BYTES: usize = 8;
/// The kernel gives up on a peer that has acknowledged nothing for this long.
const SILENCE: Duration = Duration::from_secs(10);

#[derive(Debug, Serialize, Deserialize)]
pub enum Header {
    /// The first frame each way. The dialler speaks first, and is told the cluster only if it knew it.
    Hello {
        version: u32,
        cluster: Option<ClusterId>,
    },
    Call {
        id: u64,
        name: String,
    },
    Cancel {
        id: u64,
    },
    Reply {
        id: u64,
    },
    Notice(StreamId, Notice),
    Answer(StreamId, Answer),
}

/// One of a motion's logical streams.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StreamId {
    pub query: QueryId,
    pub motion: MotionId,
    pub from: Site,
    pub to: Site,
}

pub fn frame(header: &Header, payload: &[u8]) -> Bytes {
    let mut bytes = Vec::with_capacity(PREFIX_BYTES + 64 + payload.len());
    bytes.resize(PREFIX_BYTES, 0);
    postcard::to_io(header, &mut bytes).expect("a header always encodes");
    bytes.extend_from_slice(payload);
    let (prefix, body) = bytes.split_at_mut(PREFIX_BYTES);
    prefix[..4].copy_from_slice(&(body.len() as u32).to_le_bytes());
    prefix[4..].copy_from_slice(&crc32fast::hash(body).to_le_bytes());
    bytes.into()
}

pub struct FrameReader(BufReader<OwnedReadHalf>);

impl FrameReader {
    pub async fn next(&mut self, max_bytes: usize) -> io::Result<(Header, Bytes)> {
        let (length, checksum) = (self.0.read_u32_le().await? as usize, self.0.read_u32_le().await?);
        if length > max_bytes {
            return Err(io::Error::other(format!("a frame of {length} bytes is too long")));
        }
        let mut body = Vec::with_capacity(length);
        let mut rest = (&mut self.0).take(length as u64);
        while body.len() < length {
            if rest.read_buf(&mut body).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        if crc32fast::hash(&body) != checksum {
            return Err(io::Error::other("a frame failed its checksum"));
        }
        let (header, payload) = postcard::take_from_bytes(&body).map_err(io::Error::other)?;
        let payload_start = length - payload.len();
        Ok((header, Bytes::from(body).slice(payload_start..)))
    }
}

/// The writing half. Any thread may send on it.
pub struct Link {
    socket: OwnedWriteHalf,
    /// What the socket had no room for, each frame with whoever waits for it to be written.
    backlog: Mutex<VecDeque<(Bytes, oneshot::Sender<()>)>>,
    has_backlog: Notify,
    closed: watch::Sender<bool>,
}

impl Link {
    pub fn new(stream: TcpStream) -> io::Result<(Arc<Link>, FrameReader)> {
        stream.set_nodelay(true)?;
        let options = socket2::SockRef::from(&stream);
        options.set_tcp_keepalive(&socket2::TcpKeepalive::new().with_time(3 * SILENCE).with_interval(SILENCE / 5))?;
        #[cfg(target_os = "linux")]
        options.set_tcp_user_timeout(Some(SILENCE))?;
        let (reader, socket) = stream.into_split();
        let closed = watch::Sender::new(false);
        let link = Arc::new(Link { socket, backlog: Mutex::default(), has_backlog: Notify::new(), closed });
        tokio::spawn(link.clone().write_backlog());
        Ok((link, FrameReader(BufReader::with_capacity(4096, reader))))
    }

    /// Writes on the caller's thread if the socket has room, which saves waking another. If it has not, the frame
    /// is queued, and the receiver that is returned resolves when it has left or the link has closed.
    pub fn send(&self, mut frame: Bytes) -> Option<oneshot::Receiver<()>> {
        let mut backlog = self.backlog.lock();
        if self.is_closed() || backlog.is_empty() && self.write_some(&mut frame) {
            return None;
        }
        let (written, receiver) = oneshot::channel();
        backlog.push_back((frame, written));
        self.has_backlog.notify_one();
        Some(receiver)
    }

    /// Returns whether there is no more to do for this frame.
    fn write_some(&self, frame: &mut Bytes) -> bool {
        while !frame.is_empty() {
            match self.socket.try_write(frame) {
                Ok(written) => frame.advance(written),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return false,
                Err(_) => {
                    self.close();
                    break;
                }
            }
        }
        true
    }

    async fn write_backlog(self: Arc<Self>) {
        let write = async {
            loop {
                self.has_backlog.notified().await;
                while !self.flush_what_fits() {
                    if self.socket.writable().await.is_err() {
                        return self.close();
                    }
                }
            }
        };
        tokio::select! {
            () = write => {}
            () = self.closed() => {}
        }
        self.backlog.lock().clear();
        // Others may hold the link for a while yet, and the peer should not wait for them to find out.
        let _ = socket2::SockRef::from(self.socket.as_ref()).shutdown(std::net::Shutdown::Both);
    }

    fn flush_what_fits(&self) -> bool {
        let mut backlog = self.backlog.lock();
        while backlog.front_mut().is_some_and(|(frame, _)| self.write_some(frame)) {
            backlog.pop_front();
        }
        backlog.is_empty()
    }

    pub fn close(&self) {
        self.closed.send_replace(true);
    }

    pub fn is_closed(&self) -> bool {
        *self.closed.borrow()
    }

    pub async fn closed(&self) {
        let _ = self.closed.subscribe().wait_for(|&closed| closed).await;
    }
}
