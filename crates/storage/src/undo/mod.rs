//! The undo log: what the horizon has passed, kept on the disk so that old snapshots can still be read.
//!
//! Before the manifest forgets a file or merges a file's deletes, the copy writes them to a [chunk](chunk). An old
//! snapshot is then the manifest, with every later removal and delete put back. Nothing is added to a commit, and memory
//! holds only a few words for each chunk.
//!
//! Each copy writes its own chunks, so their bounds differ, but any chunk has all that its range of commits made
//! obsolete. Chunks may therefore overlap, and one copy's serve another.
//!
//! | Module | Does |
//! |---|---|
//! | `chunk` | the format |
//! | [`crate::retiring`] | writes chunks, and then moves the copy's horizon |
//! | [`crate::past`] | lists a storage's files at an old commit |
//! | `pruning` | merges chunks, and drops what is no longer kept |
//! | `shedding` | gives way to a write that lacks room, with `sheddable` to count and `neighbours` to ask other copies |
//! | [`crate::undo_repair`] | finds what is missing or damaged, and takes it from another copy |
//!
//! Invariant: a snapshot is read only if chunks that are complete for it cover every later commit that was retired. So
//! whatever is pruned, lost or not yet fetched makes an error, and never a wrong answer.

pub(crate) mod chunk;
mod neighbours;
mod pruning;
mod sheddable;
mod shedding;

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use model::{CommitNumber, StorageId};
use parking_lot::Mutex;
use protocol::Retention;

pub use self::chunk::{Chunk, ChunkId};
pub(crate) use self::chunk::{Footer, Undo};
use self::shedding::Shedding;
use crate::{Disk, FileId};

const FOLDER: &str = "history";

/// What the leader last said is kept.
#[derive(Clone, Default)]
pub(crate) struct Orders {
    /// Names the lists of `retention`.
    pub(crate) sweep: u64,
    /// Every named snapshot below this is in `retention`.
    pub(crate) horizon: CommitNumber,
    pub(crate) retention: Arc<Retention>,
}

pub struct UndoLog {
    pub(crate) folder: PathBuf,
    /// Sorted. The lock is never held across the disk.
    chunks: Mutex<Arc<Vec<Arc<Chunk>>>>,
    next_serial: AtomicU64,
    /// The position of the chunk in which a file was last found.
    last_found: AtomicUsize,
    pub(crate) orders: Mutex<Option<Orders>>,
    /// The unnamed snapshots before this commit have been given up for lack of room.
    pub(crate) shed_floor: AtomicU64,
    shedding: Shedding,
    /// Held while chunks are replaced.
    pruning: Mutex<()>,
    pub(crate) last_written: Mutex<Option<Instant>>,
    /// Whether the other copies have said that they cannot supply what this one lacks.
    pub(crate) is_beyond_repair: AtomicBool,
}

/// What a copy's history takes on its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct HistoryUsage {
    /// A file counts for each chunk that names it, even if a table still has it too.
    pub bytes: u64,
    pub chunks: u64,
}

impl UndoLog {
    pub(crate) fn open(copy_folder: &Path) -> io::Result<UndoLog> {
        let folder = copy_folder.join(FOLDER);
        fs::create_dir_all(&folder)?;
        let mut chunks = Vec::new();
        for entry in fs::read_dir(&folder)? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == chunk::UNFINISHED) {
                fs::remove_dir_all(path)?;
            } else if let Some(id) = path.file_name().and_then(|name| ChunkId::from_name(name.to_str()?)) {
                chunks.push(Chunk::open(path, id)?);
            }
        }
        chunks.sort_by_key(|chunk| chunk.id);
        Ok(UndoLog {
            folder,
            next_serial: chunks.iter().map(|chunk| chunk.id.serial + 1).max().unwrap_or(0).into(),
            chunks: Mutex::new(Arc::new(chunks)),
            last_found: 0.into(),
            orders: Mutex::default(),
            shed_floor: 0.into(),
            shedding: Shedding::new(copy_folder),
            pruning: Mutex::default(),
            last_written: Mutex::default(),
            is_beyond_repair: false.into(),
        })
    }

    /// The last process may have died between a chunk's rename and its flush.
    pub(crate) fn flush(&self, disk: &Disk) -> io::Result<()> {
        if self.chunks().is_empty() { Ok(()) } else { disk.flush_folder(&self.folder) }
    }

    pub fn usage(&self) -> HistoryUsage {
        let chunks = self.chunks();
        HistoryUsage { bytes: chunks.iter().map(|chunk| chunk.bytes()).sum(), chunks: chunks.len() as u64 }
    }

    /// The commit before which this copy has given up unnamed snapshots for lack of room, unless they are gone anyway.
    pub fn shed_floor(&self) -> Option<CommitNumber> {
        let shed = CommitNumber(self.shed_floor.load(Relaxed));
        self.orders.lock().as_ref().filter(|orders| orders.retention.floor < shed).map(|_| shed)
    }

    /// The leader's orders, less what has been shed.
    pub(crate) fn orders(&self) -> Option<Orders> {
        let mut orders = self.orders.lock().clone()?;
        if let Some(shed) = self.shed_floor() {
            Arc::make_mut(&mut orders.retention).floor = shed;
        }
        Some(orders)
    }

    pub(crate) fn chunks(&self) -> Arc<Vec<Arc<Chunk>>> {
        self.chunks.lock().clone()
    }

    pub(crate) fn new_id(&self, after: CommitNumber, through: CommitNumber) -> ChunkId {
        ChunkId { after, through, serial: self.next_serial.fetch_add(1, Relaxed) }
    }

    pub(crate) fn replace(&self, old: &[Arc<Chunk>], new: Option<Arc<Chunk>>) {
        let mut current = self.chunks.lock();
        let is_kept = |chunk: &&Arc<Chunk>| old.iter().all(|old| old.id != chunk.id);
        let mut chunks: Vec<_> = current.iter().filter(is_kept).cloned().chain(new).collect();
        chunks.sort_by_key(|chunk| chunk.id);
        *current = Arc::new(chunks);
        old.iter().for_each(|chunk| chunk.discard());
    }

    /// Calls `action` with each path at which the log may have a data file, until one is found.
    pub(crate) fn with_file<T>(&self, id: FileId, action: impl Fn(&Path) -> io::Result<T>) -> io::Result<T> {
        let chunks = self.chunks();
        let first = self.last_found.load(Relaxed);
        let positions = (0..chunks.len()).map(|step| (first + step) % chunks.len());
        for position in positions.filter(|position| chunks[*position].footer.files > 0) {
            match action(&chunks[position].path_of(id)) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                outcome => {
                    self.last_found.store(position, Relaxed);
                    return outcome;
                }
            }
        }
        Err(ErrorKind::NotFound.into())
    }
}

/// Notes that a chunk lacks something which a storage's snapshots before `until` need.
pub(crate) fn note_left_out(floors: &mut BTreeMap<StorageId, CommitNumber>, storage: StorageId, until: CommitNumber) {
    let floor = floors.entry(storage).or_default();
    *floor = until.max(*floor);
}

/// The first commit in `after + 1..=through` that none of these chunks covers. They must be sorted.
pub(crate) fn first_gap(
    chunks: impl IntoIterator<Item = ChunkId>,
    after: CommitNumber,
    through: CommitNumber,
) -> Option<CommitNumber> {
    let extend =
        |covered: CommitNumber, id: ChunkId| if id.after <= covered { covered.max(id.through) } else { covered };
    let covered = chunks.into_iter().fold(after, extend);
    (covered < through).then(|| covered.next())
}
