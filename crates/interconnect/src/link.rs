//! One TCP connection, as checksummed frames.
//!
//! A frame is a length, a CRC-32, a [`Header`] and a payload. Whoever reads a link never waits for anything but
//! the socket, so one slow query cannot hold up the others on it: credit bounds what may be sent instead.
//! The one exception is a long frame, which may wait for other sockets' long frames to finish arriving, and
//! for the process to have room for it.
//!
//! Invariant: however many peers are in the middle of long frames, those take no more memory than the longest may.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use bytes::buf::Chain;
use bytes::{Buf, Bytes};
use model::{QueryId, Site, codec};
use nix::libc;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, BufReader};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::sync::{Notify, Semaphore, SemaphorePermit, oneshot, watch};

use crate::Channel;
use crate::cipher::Cipher;
use crate::inbox::{Answer, Notice};

const MAX_FRAME_BYTES: usize = 65 << 20;
/// Heartbeats, votes and most batches of rows are no longer than this.
const SHORT_FRAME_BYTES: usize = 64 << 10;
/// A frame that is longer than this carries data, and is no mere acknowledgement.
const BULK_FRAME_BYTES: usize = 1 << 10;
/// A peer that stops for this long in the middle of a long frame is hung up on, if others are waiting for its room.
const STALL: Duration = Duration::from_secs(2);
const ROOM_POLL: Duration = Duration::from_millis(10);
/// A payload up to this long is copied in behind its header.
const COPIED_BYTES: usize = 8 << 10;
pub const PREFIX_BYTES: usize = 8;
/// The kernel gives up on a peer that has acknowledged nothing for this long.
const SILENCE: Duration = Duration::from_secs(10);
/// Left to itself, the kernel retransmits 6 s into a partition and next at 13. A link would then die at [`SILENCE`] though the
/// partition had healed, and take new work with it. This is shorter than the 2 s that a copy waits to get its role back.
const MAX_BACKOFF: Duration = Duration::from_millis(1500);

#[derive(Debug)]
pub enum Header {
    Call { id: u64, name: String },
    Cancel { id: u64 },
    Reply { id: u64 },
    Notice(StreamId, Notice),
    Answer(StreamId, Answer),
}

/// One of a motion's logical streams.
#[derive(Clone, Copy, Debug)]
pub struct StreamId {
    pub query: QueryId,
    pub channel: Channel,
    pub from: Site,
    pub to: Site,
}

/// The prefix and the header, and then the payload. A long one goes to the kernel without being copied first.
pub type Frame = Chain<Bytes, Bytes>;

pub fn frame(header: &Header, payload: Bytes) -> Frame {
    let (copied, rest) = if payload.len() <= COPIED_BYTES { (&payload[..], Bytes::new()) } else { (&[][..], payload) };
    let mut head = Vec::with_capacity(PREFIX_BYTES + 64 + copied.len());
    head.resize(PREFIX_BYTES, 0);
    codec::append(header, &mut head).expect("a header always encodes");
    head.extend_from_slice(copied);
    let (prefix, body) = head.split_at_mut(PREFIX_BYTES);
    let mut checksum = crc32fast::Hasher::new();
    checksum.update(body);
    checksum.update(&rest);
    prefix[..4].copy_from_slice(&((body.len() + rest.len()) as u32).to_le_bytes());
    prefix[4..].copy_from_slice(&checksum.finalize().to_le_bytes());
    Buf::chain(Bytes::from(head), rest)
}

/// What is left of a frame, for a vectored write.
pub fn slices(frame: &Frame) -> [IoSlice<'_>; 2] {
    [IoSlice::new(frame.first_ref()), IoSlice::new(frame.last_ref())]
}

/// The room for long frames that have begun to arrive, in bytes. All of a network's links share it.
#[derive(Clone)]
pub struct Arrivals(Arc<Semaphore>);

impl Default for Arrivals {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MAX_FRAME_BYTES)))
    }
}

impl Arrivals {
    /// Waits for room to receive a frame of `length` bytes. Admission and credit leave room for a well-behaved peer's
    /// frames. If no memory comes free in time, the link fails so that the process stays under its cap.
    async fn make_room(&self, length: usize) -> io::Result<SemaphorePermit<'_>> {
        let permit = self.0.acquire_many(length as u32).await.map_err(io::Error::other)?;
        let deadline = Instant::now() + SILENCE / 2;
        while length > memory::OVERSIZE_BYTES && !memory::has_room_for(length) {
            if Instant::now() > deadline {
                return Err(io::Error::other(format!("there is no memory for a frame of {length} bytes")));
            }
            tokio::time::sleep(ROOM_POLL).await;
        }
        Ok(permit)
    }
}

pub struct FrameReader {
    source: Box<dyn AsyncRead + Send + Unpin>,
    arrivals: Arrivals,
    link: Arc<Link>,
}

impl FrameReader {
    pub async fn next(&mut self) -> io::Result<(Header, Bytes)> {
        let length = self.source.read_u32_le().await? as usize;
        let checksum = self.source.read_u32_le().await?;
        if length > MAX_FRAME_BYTES {
            return Err(io::Error::other(format!("a frame of {length} bytes is too long")));
        }
        Self::decode(self.read_body(length).await?, checksum)
    }

    pub(crate) fn decode(body: Vec<u8>, checksum: u32) -> io::Result<(Header, Bytes)> {
        let length = body.len();
        if crc32fast::hash(&body) != checksum {
            return Err(io::Error::other("a frame failed its checksum"));
        }
        let (header, payload) = codec::from_prefix(&body)?;
        let payload_start = length - payload.len();
        Ok((header, Bytes::from(body).slice(payload_start..)))
    }

    async fn read_body(&mut self, length: usize) -> io::Result<Vec<u8>> {
        let room = if length > SHORT_FRAME_BYTES { Some(self.arrivals.make_room(length).await?) } else { None };
        let mut body = Vec::with_capacity(length);
        let mut rest = (&mut self.source).take(length as u64);
        while body.len() < length {
            tokio::select! {
                biased;
                read = rest.read_buf(&mut body) => match read? {
                    0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                    bytes => self.link.count_moved(bytes),
                },
                // Whoever is first in the queue takes all the room that there is, while it waits for the rest.
                () = async { tokio::time::sleep(STALL).await }, if room.is_some() => {
                    if self.arrivals.0.available_permits() == 0 {
                        return Err(io::Error::other("the peer has stalled in the middle of a long frame"));
                    }
                    continue;
                }
            }
            if length > BULK_FRAME_BYTES {
                *self.link.last_data_arrival.lock() = Some(Instant::now());
            }
        }
        Ok(body)
    }
}

/// The writing half. Any thread may send on it.
pub struct Link {
    socket: OwnedWriteHalf,
    cipher: Option<Cipher>,
    /// What the socket had no room for, each frame with whoever waits for it to be written.
    backlog: Mutex<VecDeque<(Frame, Option<oneshot::Sender<()>>)>>,
    has_backlog: Notify,
    closed: watch::Sender<bool>,
    last_data_arrival: Mutex<Option<Instant>>,
    bytes_moved: AtomicU64,
    has_failed_to_write: AtomicBool,
    /// Whether [`crate::stalls`] is waiting for an echo on this link.
    is_being_checked: AtomicBool,
}

impl Link {
    pub fn new(stream: TcpStream, cipher: Option<Cipher>, arrivals: Arrivals) -> io::Result<(Arc<Link>, FrameReader)> {
        let options = socket2::SockRef::from(&stream);
        // A caller that awaits a reply sends nothing, so only these find a peer that has vanished or restarted.
        options.set_tcp_keepalive(&socket2::TcpKeepalive::new().with_time(SILENCE / 2).with_interval(SILENCE / 10))?;
        #[cfg(target_os = "linux")]
        options.set_tcp_user_timeout(Some(SILENCE))?;
        #[cfg(target_os = "linux")]
        crate::tcp::avoid_bbr(&options);
        crate::limit_backoff(&options, MAX_BACKOFF);
        let (reader, socket) = stream.into_split();
        let source: Box<dyn AsyncRead + Send + Unpin> = match &cipher {
            Some(cipher) => Box::new(cipher.reader(reader)),
            None => Box::new(BufReader::with_capacity(4096, reader)),
        };
        let link = Arc::new(Link {
            socket,
            cipher,
            backlog: Mutex::default(),
            has_backlog: Notify::new(),
            closed: watch::Sender::new(false),
            last_data_arrival: Mutex::default(),
            bytes_moved: AtomicU64::new(0),
            has_failed_to_write: AtomicBool::new(false),
            is_being_checked: AtomicBool::new(false),
        });
        tokio::spawn(link.clone().write_backlog());
        Ok((link.clone(), FrameReader { source, arrivals, link }))
    }

    /// Writes on the caller's thread if the socket has room, which saves waking another. If it has not, the frame is queued.
    pub fn send(&self, frame: Frame) {
        self.send_watched(frame, None);
    }

    /// The same, and drops `written` once the frame has left or the link has closed.
    pub fn send_watched(&self, mut frame: Frame, written: Option<oneshot::Sender<()>>) {
        // Queries share the link, so the memory guard must not unwind one in the middle of a frame.
        memory::charge_to_process(|| {
            let mut backlog = self.backlog.lock();
            if self.is_closed() || backlog.is_empty() && self.write_some(&mut frame) {
                return;
            }
            backlog.push_back((frame, written));
            self.has_backlog.notify_one();
        })
    }

    /// Returns whether there is no more to do for this frame.
    fn write_some(&self, frame: &mut Frame) -> bool {
        let length = frame.remaining();
        let outcome = self.write_without_waiting(frame);
        self.count_moved(length - frame.remaining());
        match outcome {
            Ok(()) => {}
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return false,
            Err(_) => self.close_after_failed_write(),
        }
        true
    }

    fn write_without_waiting(&self, frame: &mut Frame) -> io::Result<()> {
        if let Some(cipher) = &self.cipher {
            return cipher.write(self.socket.as_ref(), frame);
        }
        while frame.has_remaining() {
            // A vectored write goes through the file layer, which costs more than a plain `send`.
            let written = match frame.chunk() {
                rest if rest.len() == frame.remaining() => self.socket.try_write(rest)?,
                _ => self.socket.try_write_vectored(&slices(frame))?,
            };
            frame.advance(written);
        }
        Ok(())
    }

    async fn write_backlog(self: Arc<Self>) {
        let write = async {
            loop {
                self.has_backlog.notified().await;
                while !self.flush_what_fits() {
                    if self.socket.writable().await.is_err() {
                        return self.close_after_failed_write();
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

    fn close_after_failed_write(&self) {
        self.has_failed_to_write.fetch_or(!self.is_closed(), Relaxed);
        self.close();
    }

    pub fn was_closed_on_purpose(&self) -> bool {
        self.is_closed() && !self.has_failed_to_write.load(Relaxed)
    }

    /// Makes the kernel drop what it has not yet sent when the socket closes, instead of delivering it.
    pub fn discard_unsent_on_close(&self) {
        let _ = socket2::SockRef::from(self.socket.as_ref()).set_linger(Some(Duration::ZERO));
    }

    /// The bytes that have been handed to the kernel, or read from it.
    pub fn bytes_moved(&self) -> u64 {
        self.bytes_moved.load(Relaxed)
    }

    fn count_moved(&self, bytes: usize) {
        self.bytes_moved.fetch_add(bytes as u64, Relaxed);
    }

    /// Returns false if a check for a stall is already under way.
    pub fn begin_check(&self) -> bool {
        !self.is_being_checked.swap(true, Relaxed)
    }

    pub fn end_check(&self) {
        self.is_being_checked.store(false, Relaxed);
    }

    pub fn has_backlog(&self) -> bool {
        !self.backlog.lock().is_empty()
    }

    /// Whether something that was sent has yet to reach the peer's kernel. If none of it does for [`SILENCE`], the
    /// link closes.
    pub fn is_sending(&self) -> bool {
        let mut unacknowledged: libc::c_int = 0;
        // SAFETY: this request writes one integer, and the pointer is to a live one. If it fails, it writes nothing.
        unsafe { libc::ioctl(self.socket.as_ref().as_raw_fd(), libc::TIOCOUTQ, &raw mut unacknowledged) };
        !self.is_closed() && (unacknowledged > 0 || self.has_backlog())
    }

    pub fn bytes_delivered(&self) -> u64 {
        crate::tcp::bytes_acknowledged(&socket2::SockRef::from(self.socket.as_ref()))
    }

    pub fn is_losing_packets(&self) -> bool {
        crate::tcp::is_retransmitting(&socket2::SockRef::from(self.socket.as_ref()))
    }

    pub fn retransmissions(&self) -> u32 {
        crate::tcp::retransmissions(&socket2::SockRef::from(self.socket.as_ref()))
    }

    pub fn round_trip(&self) -> Duration {
        crate::tcp::round_trip(&socket2::SockRef::from(self.socket.as_ref()))
    }

    /// When a part of a frame with data in it was last read.
    pub fn last_data_arrival(&self) -> Option<Instant> {
        *self.last_data_arrival.lock()
    }

    pub fn is_closed(&self) -> bool {
        *self.closed.borrow()
    }

    pub async fn closed(&self) {
        let _ = self.closed.subscribe().wait_for(|&closed| closed).await;
    }
}
