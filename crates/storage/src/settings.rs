//! What a simulation changes in a store. A segment uses the defaults.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;

/// Makes what has been written outlast a power cut. Every flush of a store goes through this, so a simulated medium
/// knows all that a power cut may undo.
pub trait Medium: Send + Sync {
    /// Flushes a file's bytes and its length, but not its name.
    fn flush_file(&self, file: &File) -> io::Result<()>;
    /// Flushes the names in a folder.
    fn flush_folder(&self, folder: &Path) -> io::Result<()>;
}

struct FileSystem;

impl Medium for FileSystem {
    fn flush_file(&self, file: &File) -> io::Result<()> {
        file.sync_data()
    }

    fn flush_folder(&self, folder: &Path) -> io::Result<()> {
        File::open(folder)?.sync_all()
    }
}

#[derive(Clone)]
pub struct Settings {
    pub medium: Arc<dyn Medium>,
    /// Inline files take this much memory at most. Past it, even the smallest file goes to the disk.
    pub inline_budget_bytes: usize,
    /// The log is rewritten when its tail outgrows both this and the checkpoint, which bounds its size and its replay.
    pub short_tail_bytes: u64,
    /// A part of a long write set ends with the item that takes it past this.
    pub part_bytes: usize,
    /// A chunk of the undo log costs three flushes, so a busy copy writes one only this often.
    pub chunk_interval: std::time::Duration,
    /// So many chunks are merged at a time.
    pub merged_chunks: usize,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            medium: Arc::new(FileSystem),
            inline_budget_bytes: 8 << 20,
            short_tail_bytes: 4 << 20,
            part_bytes: 512 << 10,
            chunk_interval: std::time::Duration::from_secs(3),
            merged_chunks: 8,
        }
    }
}
