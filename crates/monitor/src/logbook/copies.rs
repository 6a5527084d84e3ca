//! Keeps the three coordinators' logbooks alike. Each asks the others for the lengths of their chunks, and fetches what
//! it lacks. The same step serves the last second's entries, a coordinator that was away, and one with an empty disk.
//!
//! Nobody reads the folder of a coordinator that has moved, so its host has it [hand over](HandOverLogbook) before it is stopped.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, select_ok};
use model::call::{Address, Call, TrafficClass};
use model::{CoordinatorId, Result, Site, SqlError};
use tokio::time::timeout;

use super::chunks::{ChunkId, Chunks};
use super::{Book, Logbook, WRITE_INTERVAL};

/// The longest that a commit waits for a second copy of its record.
const COPY_TIMEOUT: Duration = Duration::from_secs(5);

/// The callee first writes what it has queued.
pub(crate) struct ListChunks {
    pub book: Book,
    /// The caller's [`digest`]. If the callee's is the same, it lists nothing.
    pub digest: u64,
}

impl Call for ListChunks {
    type Reply = BTreeMap<ChunkId, u64>;
    const NAME: &'static str = "list_logbook_chunks";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
}

pub(crate) struct ReadChunk {
    pub book: Book,
    pub id: ChunkId,
    pub offset: u64,
}

impl Call for ReadChunk {
    type Reply = Bytes;
    const NAME: &'static str = "read_logbook_chunk";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
}

/// Answered once the callee has flushed all that `from` has.
pub(crate) struct CopyBook {
    pub book: Book,
    pub from: CoordinatorId,
    /// Where the caller is, if it has moved. The layout then has its successor's address.
    pub old_address: Option<Address>,
}

impl Call for CopyBook {
    type Reply = ();
    const NAME: &'static str = "copy_logbook";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
}

/// From a host to a coordinator that has moved away from it. Answered once another has all its entries. It goes on
/// serving until it is stopped, so from then on an entry is [kept](Logbook::keep) only when another has that too.
pub struct HandOverLogbook;

impl Call for HandOverLogbook {
    type Reply = ();
    const NAME: &'static str = "hand_over_logbook";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Queries;
    /// A host's children are of its own build.
    const IS_NEGOTIATED: bool = true;
}

fn digest(chunks: &Chunks) -> u64 {
    chunks.lengths.iter().fold(0, |sum, (id, length)| sum.wrapping_add(u64::from(id.nonce | 1).wrapping_mul(*length)))
}

pub(super) fn serve(logbook: &Arc<Logbook>) {
    let asked = logbook.clone();
    logbook.others.network.handle(move |ListChunks { book, digest: callers }| {
        let logbook = asked.clone();
        let list = move |chunks: &mut Chunks| {
            Ok(if digest(chunks) == callers { BTreeMap::new() } else { chunks.lengths.clone() })
        };
        async move {
            logbook.write_queued(book).await?;
            logbook.book(book).with_chunks(list).await
        }
    });
    let asked = logbook.clone();
    logbook.others.network.handle(move |ReadChunk { book, id, offset }| {
        let book = asked.book(book).clone();
        let read = move |chunks: &mut Chunks| {
            Ok(Bytes::copy_from_slice(chunks.read(id).get(offset as usize..).unwrap_or_default()))
        };
        async move { book.with_chunks(read).await }
    });
    let asked = logbook.clone();
    logbook.others.network.handle(move |CopyBook { book, from, old_address }| {
        let logbook = asked.clone();
        let address = old_address.unwrap_or_else(|| logbook.others.address_of(from));
        async move { logbook.copy_from_address(&address, book).await }
    });
    let asked = logbook.clone();
    logbook.others.network.handle(move |HandOverLogbook| {
        let logbook = asked.clone();
        logbook.has_moved.store(true, SeqCst);
        async move { join_all(Book::ALL.map(|book| logbook.await_copy(book))).await.into_iter().collect() }
    });
}

pub(super) async fn keep_up(logbook: Arc<Logbook>, book: Book) {
    let follow = async |peer| {
        loop {
            tokio::time::sleep(WRITE_INTERVAL).await;
            if logbook.others.locator.linked_peers().contains(&peer)
                && let Err(error) = logbook.copy_from(peer, book).await
            {
                tracing::debug!(%error, ?book, "cannot copy the logbook of coordinator {peer}");
            }
        }
    };
    join_all(logbook.others.ids().into_iter().map(follow)).await;
}

impl Logbook {
    async fn copy_from(&self, peer: CoordinatorId, book: Book) -> Result<()> {
        self.copy_from_address(&self.others.address_of(peer), book).await
    }

    async fn copy_from_address(&self, peer: &str, book: Book) -> Result<()> {
        let silent = || SqlError::unavailable(Site::Coordinator);
        let own = self.book(book);
        let digest = own.with_chunks(|chunks| Ok(digest(chunks))).await?;
        let theirs = self.others.ask_at(peer, &ListChunks { book, digest }).await.ok_or_else(silent)?;
        let lacking = move |chunks: &mut Chunks| {
            let longer =
                theirs.into_iter().filter(|(id, length)| *length > chunks.length_of(*id) && !chunks.is_removed(*id));
            Ok(longer.map(|(id, _)| (id, chunks.length_of(id))).collect::<Vec<_>>())
        };
        for (id, offset) in own.with_chunks(lacking).await?.into_iter().rev() {
            let frames = self.others.ask_at(peer, &ReadChunk { book, id, offset }).await.ok_or_else(silent)?;
            own.with_chunks(move |chunks| Ok(chunks.append(id, offset, &frames)?)).await?;
        }
        let book = own.clone();
        own.with_chunks(move |chunks| book.sync(chunks)).await
    }

    /// Brings to this disk all that has been recorded, here and on the coordinators that answer.
    pub(super) async fn gather(&self, book: Book) -> Result<()> {
        self.write_queued(book).await?;
        let copy = async |peer| match self.others.while_linked(peer, self.copy_from(peer, book)).await {
            Some(Err(error)) if error.state != model::SqlState::CANNOT_CONNECT_NOW => Err(error),
            _ => Ok(()),
        };
        join_all(self.others.ids().into_iter().map(copy)).await.into_iter().collect()
    }

    /// Waits until all that this coordinator has flushed of a book is on another's disk.
    pub async fn await_copy(self: &Arc<Self>, book: Book) -> Result<()> {
        let logbook = self.clone();
        let copy = async move {
            let old_address = logbook.has_moved.load(SeqCst).then(|| logbook.own_address.clone());
            let request = &CopyBook { book, from: logbook.others.locator.coordinator().id(), old_address };
            let ask = async |peer| {
                logbook.others.ask(peer, request).await.ok_or_else(|| SqlError::unavailable(Site::Coordinator))
            };
            select_ok(logbook.others.ids().into_iter().map(|peer| Box::pin(ask(peer)))).await.map(drop)
        };
        timeout(COPY_TIMEOUT, self.apart(copy)).await.map_err(|_| std::io::Error::from(std::io::ErrorKind::TimedOut))?
    }

    /// Runs work that no statement is charged for, and that goes on if its caller is cancelled.
    pub(super) async fn apart(&self, work: impl Future<Output = Result<()>> + Send + 'static) -> Result<()> {
        let task = memory::charge_to_process(|| self.runtime.spawn(work));
        task.await.map_err(|error| SqlError::internal(error.to_string()))?
    }
}
