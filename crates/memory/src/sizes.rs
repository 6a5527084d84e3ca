//! The sizes of a segment's caches and buffers, which follow its cap.
//!
//! A process that stores no tables keeps those of the default cap, and hardly uses them.

use std::sync::OnceLock;

/// Only the cache of footers is ever smaller than it is at this cap.
const DEFAULT_CAP_BYTES: usize = 256 << 20;
/// Under a small cap, that cache takes only a part of what code and stacks leave. It could otherwise fill the whole heap.
const CODE_AND_STACKS_BYTES: usize = 48 << 20;
const REST_PER_FOOTER_CACHE: usize = 6;
const MIN_FOOTER_CACHE_BYTES: usize = 2 << 20;
/// What a segment remembers of a file that a key directory covers.
const COVERED_FILE_BYTES: usize = 64;

static OF_PROCESS: OnceLock<Sizes> = OnceLock::new();

#[derive(Clone, Copy, Debug)]
pub struct Sizes {
    /// Decoded footers.
    pub footer_cache_bytes: usize,
    /// Single columns of the summaries that are paged out.
    pub summary_cache_bytes: usize,
    /// The summaries and deletes that are not paged out.
    pub unpaged_bytes: usize,
    /// How many files key directories may cover, counted once for each column.
    pub files_in_key_directories: usize,
    /// The rows that a load sorts in memory, if it can borrow so much.
    pub load_window_bytes: usize,
    /// The rows that a load sorts through temporary files.
    pub load_sort_bytes: u64,
}

impl Sizes {
    pub fn for_cap(cap_bytes: usize) -> Sizes {
        let room_for_footers = cap_bytes.saturating_sub(CODE_AND_STACKS_BYTES) / REST_PER_FOOTER_CACHE;
        let cap_bytes = cap_bytes.max(DEFAULT_CAP_BYTES);
        Sizes {
            footer_cache_bytes: (cap_bytes / 256 * 13).min(room_for_footers).max(MIN_FOOTER_CACHE_BYTES),
            summary_cache_bytes: cap_bytes / 256 * 2,
            unpaged_bytes: cap_bytes / 256 * 2,
            files_in_key_directories: cap_bytes / 256 / COVERED_FILE_BYTES,
            load_window_bytes: cap_bytes / 8,
            load_sort_bytes: cap_bytes as u64 * 8,
        }
    }

    /// Says that this process is a segment with this cap. It must come before the [`crate::Broker`] is made.
    pub fn follow_cap(cap_bytes: usize) {
        OF_PROCESS.get_or_init(|| Sizes::for_cap(cap_bytes));
    }

    pub fn of_process() -> Sizes {
        OF_PROCESS.get().copied().unwrap_or_else(|| Sizes::for_cap(DEFAULT_CAP_BYTES))
    }

    /// What the process holds for good, and so cannot lend. What a small cap saves on footers is left for its manifest.
    pub(crate) fn cache_bytes(self) -> usize {
        self.footer_cache_bytes.max(Self::for_cap(DEFAULT_CAP_BYTES).footer_cache_bytes)
            + self.summary_cache_bytes
            + self.unpaged_bytes
            + self.files_in_key_directories * COVERED_FILE_BYTES
    }
}
