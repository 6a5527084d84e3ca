//! The lasting record of statements, log-ins, definitions and grants.
//!
//! It is kept beside the database and not in it, so that it costs no commit, and works while segments are down. Each
//! coordinator appends its own sessions' entries to [`chunks`] of its own, and the other two fetch those ([`copies`]).
//! So each has the whole, and [`reading`] merges the entries of all writers and roles by time.
//!
//! Invariant: a book takes at most [`BOOK_BYTES`] of a coordinator's disk, and a role loses entries for room only
//! while no other share has more of that book, and no other role more of its share.

pub(crate) mod chunks;
pub(crate) mod copies;
mod entry;
mod queue;
mod reading;
mod reserve;

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use model::call::Address;
use model::{CoordinatorId, Result, RoleId, SqlError};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;

use self::chunks::{ChunkId, Chunks, IsDropped};
pub use self::copies::HandOverLogbook;
use self::entry::Owner;
pub use self::entry::{Action, ActionKind, Actor, Book, Entry, Event, Execution, Outcome, RecordedQuery};
use self::queue::Queue;
use self::reserve::Reserve;
use crate::coordinators::OtherCoordinators;

const BOOK_BYTES: u64 = 256 << 20;
const CHUNK_BYTES: u64 = 1 << 20;
/// An owner's chunks are removed in the order in which they were begun. One that has so many after it is no longer
/// written, or it would take new entries with it.
const MAX_NEWER_CHUNKS: usize = 2 * model::config::COORDINATORS;
const FRAME_BYTES: usize = 128 << 10;
/// The longest that a client waits in [`Logbook::keep`].
const KEEP_TIMEOUT: Duration = Duration::from_secs(2);
/// After so long, a disk is taken to hang, and [`Logbook::flush`] fails.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(30);
const WRITE_INTERVAL: Duration = Duration::from_secs(1);

pub struct Logbook {
    books: [Arc<OpenBook>; Book::ALL.len()],
    /// For readers that add up a whole book, so that few hold their sums at once.
    pub summing_turns: tokio::sync::Semaphore,
    others: OtherCoordinators,
    /// Where this process is, even once its coordinator has moved.
    own_address: Address,
    has_moved: AtomicBool,
    runtime: tokio::runtime::Handle,
}

struct OpenBook {
    folder: PathBuf,
    reserve: Option<Reserve>,
    is_dropped: IsDropped,
    chunks: OnceLock<Mutex<Chunks>>,
    /// Held by whoever has a thread for `chunks`, so that a disk that hangs takes only one.
    turn: Arc<tokio::sync::Mutex<()>>,
    queue: Mutex<Queue>,
    has_full_frame: Notify,
    /// How many times each owner's entries have been dropped or refused by the disk.
    losses: Mutex<HashMap<Owner, u64>>,
    /// Each of these may have lost anybody's entries.
    failed_syncs: AtomicU64,
    /// Whether entries have been dropped since the log last said so.
    has_overflowed: AtomicBool,
    /// Whether a client has waited in vain since the queue was last written.
    is_stalled: AtomicBool,
    /// The chunks that this process appends to, and their lengths.
    own: Mutex<HashMap<Owner, (ChunkId, u64)>>,
}

impl Logbook {
    /// Writes the books, and keeps up with the other coordinators', from now on.
    pub(crate) fn start(folder: &Path, others: OtherCoordinators) -> Arc<Logbook> {
        let locator = others.locator.clone();
        let is_dropped: IsDropped = Arc::new(move |role| {
            let catalog = locator.coordinator().applied_catalog();
            role != RoleId::PUBLIC && catalog.is_some_and(|catalog| catalog.roles().get(role).is_none())
        });
        let open = |book: Book| OpenBook {
            folder: folder.join(book.folder_name()),
            reserve: (book == Book::Changes).then(|| Reserve(folder.join("reserve"))),
            is_dropped: is_dropped.clone(),
            chunks: OnceLock::new(),
            turn: Arc::default(),
            queue: Mutex::default(),
            has_full_frame: Notify::new(),
            losses: Mutex::default(),
            failed_syncs: AtomicU64::new(0),
            has_overflowed: AtomicBool::new(false),
            is_stalled: AtomicBool::new(false),
            own: Mutex::default(),
        };
        let books = Book::ALL.map(open).map(Arc::new);
        let logbook = Arc::new(Logbook {
            books,
            summing_turns: tokio::sync::Semaphore::new(2),
            own_address: others.address_of(others.locator.coordinator().id()),
            has_moved: AtomicBool::new(false),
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
        let open = || Mutex::new(Chunks::open(self.folder.clone(), BOOK_BYTES, self.is_dropped.clone()));
        self.chunks.get_or_init(open).lock()
    }

    fn write_queued(&self, chunks: &mut Chunks, writer: CoordinatorId) -> Result<()> {
        if self.has_overflowed.swap(false, Relaxed) {
            tracing::warn!(folder = %self.folder.display(), "entries came faster than the disk took them");
        }
        let owners = self.queue.lock().owners();
        let mut outcome = Ok(());
        for owner in owners {
            outcome = outcome.and(self.write_owners(chunks, writer, owner));
        }
        outcome = outcome.and(self.sync(chunks));
        let _tried_again_next_time = self.reserve.as_ref().map(Reserve::fill);
        self.is_stalled.store(false, Relaxed);
        outcome
    }

    /// Appends what one owner has queued, without a sync.
    fn write_owners(&self, chunks: &mut Chunks, writer: CoordinatorId, owner: Owner) -> Result<()> {
        let frames = self.queue.lock().take(owner);
        let mut own = self.own.lock();
        for entries in frames {
            // Others may have more of a chunk than damage has left here, so one that was cut short is not written again.
            let has_room = |&(id, length): &(ChunkId, u64)| {
                chunks.length_of(id) == length && length < CHUNK_BYTES && chunks.count_newer(id) < MAX_NEWER_CHUNKS
            };
            let (id, length) = own.remove(&owner).filter(has_room).unwrap_or_else(|| (chunks.new_id(writer, owner), 0));
            let bytes = chunks::frame(&entries);
            let mut append = || chunks.append(id, length, &bytes);
            let appended = match &self.reserve {
                Some(reserve) => reserve.cover(bytes.len(), append),
                None => append(),
            };
            appended.inspect_err(|_| self.note_loss(owner))?;
            own.insert(owner, (id, length + bytes.len() as u64));
        }
        Ok(())
    }

    fn sync(&self, chunks: &mut Chunks) -> Result<()> {
        Ok(chunks.sync().inspect_err(|_| _ = self.failed_syncs.fetch_add(1, Relaxed))?)
    }

    fn note_loss(&self, owner: Owner) {
        *self.losses.lock().entry(owner).or_default() += 1;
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
        let owner = actor.owner();
        let encoded = model::codec::to_bytes(&Entry { time: model::clock::now(), actor, event });
        let book = self.book(book);
        memory::charge_to_process(|| {
            let queue = &mut *book.queue.lock();
            for loser in encoded.map_or_else(|_| vec![owner], |encoded| queue.push(owner, &encoded)) {
                book.note_loss(loser);
                book.has_overflowed.store(true, Relaxed);
            }
            let is_filling_up = queue.bytes() > FRAME_BYTES;
            if is_filling_up {
                book.has_full_frame.notify_one();
            }
            is_filling_up
        })
    }

    /// Waits until an actor's entries in some books would outlast this process. Nobody waits for a disk that is known
    /// to hang, and a full one fails nobody, or an operator could not log in to mend it.
    pub async fn keep(self: &Arc<Self>, books: &[Book], actor: &Actor) {
        let owner = actor.owner();
        let writer = self.others.locator.coordinator().id();
        for &book in books {
            let open = self.book(book).clone();
            if open.is_stalled.load(Relaxed) {
                continue;
            }
            let write =
                async move { open.clone().with_chunks(move |chunks| open.write_owners(chunks, writer, owner)).await };
            match tokio::time::timeout(KEEP_TIMEOUT, self.apart(write)).await {
                Ok(Ok(())) => {}
                Ok(Err(error)) => tracing::warn!(%error, ?book, "entries of the logbook are lost"),
                Err(_) => self.book(book).is_stalled.store(true, Relaxed),
            }
            // It is asked after the write, so either this or the handover itself has the entries copied.
            if self.has_moved.load(SeqCst)
                && let Err(error) = self.await_copy(book).await
            {
                tracing::warn!(%error, ?book, "entries of the logbook stay behind");
            }
        }
    }

    /// Waits until all that this coordinator has recorded in a book would outlast a power cut.
    pub async fn flush(self: &Arc<Self>, book: Book) -> Result<()> {
        let logbook = self.clone();
        tokio::time::timeout(FLUSH_TIMEOUT, self.apart(async move { logbook.write_queued(book).await }))
            .await
            .map_err(|_| std::io::Error::from(std::io::ErrorKind::TimedOut))?
    }

    /// How many times this process may have lost an actor's entries of a book. Whoever writes takes everybody's entries
    /// from the queue, so a flush may succeed only because another's write has failed.
    pub fn losses(&self, book: Book, actor: &Actor) -> u64 {
        let book = self.book(book);
        book.failed_syncs.load(Relaxed) + book.losses.lock().get(&actor.owner()).unwrap_or(&0)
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
