//! The lasting record of statements, log-ins, definitions and grants.
//!
//! It is kept beside the database and not in it, so that it costs no commit, and works while segments are down. Each
//! coordinator appends its own sessions' entries to [`chunks`] of its own, and the other two fetch those ([`copies`]).
//! So each has the whole, and [`reading`] merges the three writers' entries by time.
//!
//! Invariant: a book takes at most [`BOOK_BYTES`] of a coordinator's disk. Only the commit of a definition waits for it.

pub(crate) mod chunks;
pub(crate) mod copies;
mod entry;
mod reading;

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use model::version::{self, FormatVersion};
use model::{CoordinatorId, Result, SqlError};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;

use self::chunks::{ChunkId, Chunks};
pub use self::entry::{Action, ActionKind, Actor, Book, Entry, Event, Execution, Outcome, RecordedQuery};
use crate::coordinators::OtherCoordinators;

const BOOK_BYTES: u64 = 256 << 20;
const CHUNK_BYTES: u64 = 1 << 20;
/// Chunks are removed in the order in which they were begun, so one that was written for longer would take new entries with it.
const CHUNK_LIFETIME: Duration = Duration::from_secs(24 * 3600);
const FRAME_BYTES: usize = 128 << 10;
/// So many frames may wait for a disk that is slow. Further entries are lost, and the log says how many.
const MAX_QUEUED_FRAMES: usize = 32;
const WRITE_INTERVAL: Duration = Duration::from_secs(1);

pub struct Logbook {
    books: [Arc<OpenBook>; Book::ALL.len()],
    /// For readers that add up a whole book, so that few hold their sums at once.
    pub summing_turns: tokio::sync::Semaphore,
    others: OtherCoordinators,
    runtime: tokio::runtime::Handle,
}

struct OpenBook {
    folder: PathBuf,
    chunks: OnceLock<Mutex<Chunks>>,
    /// Held by whoever has a thread for `chunks`, so that a disk that hangs takes only one.
    turn: Arc<tokio::sync::Mutex<()>>,
    queue: Mutex<Queue>,
    has_full_frame: Notify,
    losses: AtomicU64,
    /// The chunk that this process appends to, and its length.
    own: Mutex<Option<(ChunkId, u64)>>,
}

#[derive(Default)]
struct Queue {
    /// The encoded entries of each frame.
    frames: Vec<Vec<u8>>,
    lost: u64,
}

impl Logbook {
    /// Writes the books, and keeps up with the other coordinators', from now on.
    pub(crate) fn start(folder: &Path, others: OtherCoordinators) -> Arc<Logbook> {
        let open = |book: Book| OpenBook {
            folder: folder.join(book.folder_name()),
            chunks: OnceLock::new(),
            turn: Arc::default(),
            queue: Mutex::default(),
            has_full_frame: Notify::new(),
            losses: AtomicU64::new(0),
            own: Mutex::default(),
        };
        let books = Book::ALL.map(open).map(Arc::new);
        let logbook = Arc::new(Logbook {
            books,
            summing_turns: tokio::sync::Semaphore::new(2),
            others,
            runtime: tokio::runtime::Handle::current(),
        });
        copies::serve(&logbook);
        for book in Book::ALL {
            tokio::spawn(keep_writing(logbook.clone(), book));
            tokio::spawn(copies::keep_up(logbook.clone(), book));
        }
        logbook
    }
}

impl OpenBook {
    /// It blocks. The first call checks every file.
    fn chunks(&self) -> MutexGuard<'_, Chunks> {
        self.chunks.get_or_init(|| Mutex::new(Chunks::open(self.folder.clone(), BOOK_BYTES))).lock()
    }

    fn write_queued(&self, chunks: &mut Chunks, writer: CoordinatorId) -> Result<()> {
        let Queue { frames, lost } = std::mem::take(&mut *self.queue.lock());
        if lost > 0 {
            self.losses.fetch_add(1, Relaxed);
            tracing::warn!(lost, folder = %self.folder.display(), "entries came faster than the disk took them");
        }
        if frames.is_empty() {
            return Ok(());
        }
        let mut own = self.own.lock();
        // Others may have more of a chunk than damage has left here, so one that was cut short is not written again.
        let has_room = |&(id, length): &(ChunkId, u64)| {
            chunks.length_of(id) == length && length < CHUNK_BYTES && id.age() < CHUNK_LIFETIME
        };
        let (id, length) = own.take().filter(has_room).unwrap_or_else(|| (chunks.new_id(writer), 0));
        let bytes = frames.iter().map(|entries| chunks::frame(entries)).collect::<Vec<_>>().concat();
        chunks.append(id, length, &bytes).inspect_err(|_| _ = self.losses.fetch_add(1, Relaxed))?;
        *own = Some((id, length + bytes.len() as u64));
        Ok(())
    }

    async fn with_chunks<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&mut Chunks) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let book = self.clone();
        let turn = self.turn.clone().lock_owned().await;
        let done = tokio::task::spawn_blocking(move || {
            let _turn = turn;
            work(&mut book.chunks())
        })
        .await;
        done.map_err(|error| SqlError::internal(error.to_string()))?
    }
}

impl Logbook {
    fn book(&self, book: Book) -> &Arc<OpenBook> {
        &self.books[book as usize]
    }

    /// Queues an entry, which reaches all three disks in a second or two. Returns whether the queue is filling up.
    pub fn record(&self, book: Book, actor: Actor, event: Event) -> bool {
        if !version::allows(FormatVersion::V4) {
            return false;
        }
        let encoded = model::codec::to_bytes(&Entry { time: SystemTime::now(), actor, event });
        let book = self.book(book);
        memory::charge_to_process(|| {
            let queue = &mut *book.queue.lock();
            let queued = queue.frames.len();
            match (encoded.as_deref(), queue.frames.last_mut()) {
                (Ok(encoded), Some(last)) if last.len() < FRAME_BYTES => last.extend_from_slice(encoded),
                (Ok(encoded), _) if queued < MAX_QUEUED_FRAMES => queue.frames.push(encoded.to_vec()),
                _ => queue.lost += 1,
            }
            if queue.frames.len() > queued.max(1) {
                book.has_full_frame.notify_one();
            }
            queued > 1
        })
    }

    /// How many times this process has lost entries of a book. Whoever writes takes everybody's entries from the queue,
    /// so a flush may succeed only because another's write has failed.
    pub fn losses(&self, book: Book) -> u64 {
        self.book(book).losses.load(Relaxed)
    }

    /// Writes what is queued to this coordinator's disk. A caller that is cancelled takes no entries with it.
    async fn write_queued(&self, book: Book) -> Result<()> {
        let (open, writer) = (self.book(book).clone(), self.others.locator.coordinator().id());
        self.book(book).with_chunks(move |chunks| open.write_queued(chunks, writer)).await
    }
}

async fn keep_writing(logbook: Arc<Logbook>, book: Book) {
    loop {
        let _ = tokio::time::timeout(WRITE_INTERVAL, logbook.book(book).has_full_frame.notified()).await;
        if let Err(error) = logbook.write_queued(book).await {
            tracing::warn!(%error, ?book, "entries of the logbook are lost");
        }
    }
}
