//! Receives a slot's changes in a task of its own, which keeps the connection alive however long applying them takes.
//!
//! Invariant: the source is told that a position is flushed only once [`Stream::confirm`] has been given it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::BufMut;
use itertools::Itertools;
use memory::Reservation;
use model::catalog::Lsn;
use model::{Result, SqlError, SqlState};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Instant, MissedTickBehavior};
use tokio_util::task::AbortOnDropHandle;

use crate::connection::{Connection, is_turned_away, lost};
use crate::identity::Server;
use crate::pgoutput::Event;
use crate::source::{COPY_AGAIN, Source, literal, quoted};

/// So much is read ahead, which lets the source decode while earlier changes are applied.
const BUFFER_BYTES: usize = 16 << 20;
const STATUS_INTERVAL: Duration = Duration::from_millis(500);
/// Each status asks for a reply, and a source that is busy decoding mostly sends one every ten seconds.
const RECEIVE_TIMEOUT: Duration = Duration::from_secs(60);
const SILENT_STATUS_INTERVAL: Duration = Duration::from_secs(10);
/// While the buffer stays full, the source is asked this often whether it is shutting down.
const SHUTDOWN_POLL_INTERVAL: Duration = Duration::from_secs(5);

/// An event, the memory that it takes, and its room in the buffer.
type Buffered = (Event, usize, Option<OwnedSemaphorePermit>);

pub struct Stream {
    events: mpsc::UnboundedReceiver<Result<Buffered>>,
    confirmed: Arc<AtomicU64>,
    _receiver: AbortOnDropHandle<()>,
    _memory: Reservation,
}

impl Stream {
    /// If the slot has been confirmed beyond `from`, the source silently starts there instead.
    pub async fn start(source: Source, slot: &str, from: Lsn, publications: &[String]) -> Result<Stream> {
        let _memory = source.server.memory.require(BUFFER_BYTES)?;
        let peer = Peer { server: source.server, pid: source.pid };
        let mut connection = source.connection;
        let names = literal(&publications.iter().map(|name| quoted(name)).join(","));
        let options = format!("proto_version '1', publication_names {names}");
        connection.begin_copy(&format!("START_REPLICATION SLOT {} LOGICAL {from} ({options})", quoted(slot))).await?;
        let (sender, events) = mpsc::unbounded_channel();
        let confirmed = Arc::<AtomicU64>::default();
        let mut receiver = Receiver { connection, peer, received: from, confirmed: confirmed.clone() };
        let task = tokio::spawn(async move {
            let Err(mut error) = receiver.run(&sender).await;
            // The transaction that cannot be decoded finishes after its change, and all before it have been sent.
            if let Some(lsn) = receiver.connection.failed_at.filter(|_| error.state == SqlState::UNDEFINED_OBJECT) {
                let _unless_dropped = sender.send(Ok((Event::Keepalive { lsn, wants_reply: false }, 0, None)));
                error = error.hint(format!(
                    "If it was renamed, or another has had the tables all along, name that by SET PUBLICATION. \
                     Otherwise: {COPY_AGAIN}"
                ));
            }
            let _unless_dropped = sender.send(Err(error));
        });
        Ok(Stream { events, confirmed, _receiver: AbortOnDropHandle::new(task), _memory })
    }

    /// The next event, and the memory that it takes. One comes at least every second, while all is well.
    pub async fn next(&mut self) -> Result<(Event, usize)> {
        let (event, bytes, _room) =
            self.events.recv().await.ok_or_else(|| SqlError::internal("a stream has ended"))??;
        Ok((event, bytes))
    }

    /// Lets the source drop its log up to here, for good.
    pub fn confirm(&self, lsn: Lsn) {
        self.confirmed.fetch_max(lsn.0, Relaxed);
    }
}

/// The source's process that sends the stream.
struct Peer {
    server: Server,
    pid: i32,
}

impl Peer {
    /// PostgreSQL 15 says nothing while it passes over a large rewrite. One that had lost this end would have given up its slot.
    async fn is_at_work(&self) -> bool {
        let sql = format!("SELECT FROM pg_replication_slots WHERE active_pid = {}", self.pid);
        let ask = async { self.server.connect_for_sql().await?.row(&sql).await };
        tokio::time::timeout(RECEIVE_TIMEOUT, ask).await.is_ok_and(|row| row.is_ok())
    }
}

/// A source does not stop before all its changes are read, and says that it is stopping only after them.
async fn await_shutdown(server: Server) {
    while !server.connect_for_sql().await.is_err_and(|error| is_turned_away(&error)) {
        tokio::time::sleep(SHUTDOWN_POLL_INTERVAL).await;
    }
}

struct Receiver {
    connection: Connection,
    peer: Peer,
    received: Lsn,
    confirmed: Arc<AtomicU64>,
}

impl Receiver {
    async fn run(&mut self, sender: &mpsc::UnboundedSender<Result<Buffered>>) -> Result<std::convert::Infallible> {
        let buffer = Arc::new(Semaphore::new(BUFFER_BYTES));
        let mut statuses = tokio::time::interval(STATUS_INTERVAL);
        statuses.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut waiting: Option<(Event, usize)> = None;
        let mut heard = Instant::now();
        let mut shutdown: Option<AbortOnDropHandle<()>> = None;
        loop {
            let wanted = waiting.as_ref().map(|(_, bytes)| BUFFER_BYTES.min(*bytes) as u32);
            tokio::select! {
                biased;
                _ = statuses.tick() => {
                    if wanted.is_none() && heard.elapsed() > RECEIVE_TIMEOUT {
                        if !self.peer.is_at_work().await {
                            return Err(lost("it has fallen silent"));
                        }
                        // More statuses would only fill the socket.
                        statuses.reset_after(SILENT_STATUS_INTERVAL);
                    }
                    if wanted.is_none() || heard.elapsed() < SHUTDOWN_POLL_INTERVAL {
                        shutdown = None;
                    } else if shutdown.get_or_insert_with(|| self.watch_for_shutdown()).is_finished() {
                        return Err(lost("it is shutting down"));
                    }
                    // Replies that are not being read would pile up.
                    self.send_status(Lsn(self.confirmed.load(Relaxed)), wanted.is_none()).await?;
                }
                Ok(room) = buffer.clone().acquire_many_owned(wanted.unwrap_or(0)), if wanted.is_some() => {
                    let (event, bytes) = waiting.take().expect("room was wanted for it");
                    let _unless_dropped = sender.send(Ok((event, bytes, Some(room))));
                    heard = Instant::now();
                }
                message = self.connection.copied(), if wanted.is_none() => {
                    let message = match message {
                        Err(error) if error.state == SqlState::OUT_OF_MEMORY && self.connection.unread > 0 => {
                            waiting = Some((Event::TooLarge(self.connection.unread), size_of::<Event>()));
                            continue;
                        }
                        message => message?.ok_or_else(|| lost("it is shutting down"))?,
                    };
                    let length = message.len();
                    let event = Event::decode(message)?;
                    if let Event::Keepalive { lsn, wants_reply } = event {
                        self.received = self.received.max(lsn);
                        if wants_reply {
                            // A source that is shutting down waits until all is flushed, or else received if it is
                            // told of no flush. It must not wait for this cluster's archive.
                            self.send_status(Lsn(0), false).await?;
                        }
                    }
                    let bytes = length + event.overhead();
                    waiting = Some((event, bytes));
                }
            }
        }
    }

    fn watch_for_shutdown(&self) -> AbortOnDropHandle<()> {
        AbortOnDropHandle::new(tokio::spawn(await_shutdown(self.peer.server.clone())))
    }

    async fn send_status(&mut self, flushed: Lsn, wants_reply: bool) -> Result<()> {
        let mut status = vec![b'r'];
        let no_time = 0;
        [self.received.max(flushed).0, flushed.0, flushed.0, no_time].into_iter().for_each(|it| status.put_u64(it));
        status.push(wants_reply.into());
        self.connection.send_copy_data(&status[..]).await
    }
}
