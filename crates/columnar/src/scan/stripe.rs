//! A run of blocks of one file, whose columns come from the disk together.
//!
//! A stripe is long enough for a column of it to fill a request, and short enough to be used up as soon as it has come,
//! before the page cache can evict it again. Stripes begin at multiples of their length, which is a power of two, so
//! scans of different columns ask for the same ranges of those that they share.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use disk::{PendingReads, REQUEST_BYTES};
use parking_lot::Mutex;

use super::Scan;
use super::requests::{Parts, is_dense};
use super::sharing::visit_around;
use crate::footer::ColumnIndex;
use crate::footer_cache::PartialFooter;

const MIN_BLOCKS: u64 = 64;
const MAX_BLOCKS: u64 = 512;
/// Over all columns. It overrules [`MIN_BLOCKS`].
const MAX_BYTES: u64 = 8 << 20;
const MAX_COLUMNS_WITH_SEQUELS: usize = (MAX_BYTES / REQUEST_BYTES) as usize;
/// While the cache is short, what was found in it is taken to be there for only so long ...
const TRUSTED_FOR: Duration = Duration::from_millis(5);
/// ... unless it has been lost so often. The cursor then reads for itself, so that it is sure to get on.
const MAX_LOSSES: u8 = 4;

pub(super) struct Stripe {
    pub file: usize,
    footer: Arc<PartialFooter>,
    stored: Vec<Option<usize>>,
    /// Those that the scan means to read, in ascending order.
    pub blocks: Vec<u32>,
    /// One for each of the scan's columns.
    chunks: Vec<Chunk>,
    history: Arc<[ColumnHistory]>,
    request_cost: u32,
    /// Whether it is a look-up's, and some of its blocks have been ruled out.
    is_narrowed: bool,
}

/// What a scan has learned of one column from its earlier stripes.
#[derive(Default)]
pub(super) struct ColumnHistory {
    /// Whether so many of its blocks were needed that it should be fetched whole, before any filter has run.
    is_dense: AtomicBool,
    /// Whether that was in a narrowed stripe. What a key index leaves is mostly needed, which says nothing of a file without one.
    was_narrowed: AtomicBool,
    /// How many rows of a block were decoded, on average. Only many are worth a whole dictionary.
    rows_per_block: AtomicUsize,
    /// The last paged dictionary that was requested: one more than its file's position, and its end block.
    dictionary: AtomicU64,
}

impl ColumnHistory {
    pub fn is_dense(&self) -> bool {
        self.is_dense.load(Relaxed)
    }
}

/// One column of a stripe.
#[derive(Default)]
struct Chunk {
    /// Whether all of its blocks are taken to be cached.
    is_ready: AtomicBool,
    /// Whether it was requested on the strength of its history. Only then are its `uses` counted.
    is_speculative: AtomicBool,
    uses: AtomicUsize,
    requests: Mutex<Requests>,
}

#[derive(Default)]
struct Requests {
    /// Whether the kernel has been asked about all the blocks at once.
    is_checked: bool,
    /// Those before this one have probably been read.
    first_block: u32,
    /// When its next blocks were last found cached, and how often they were not.
    confirmed_at: Option<Instant>,
    losses: u8,
    /// Each with its blocks, in ascending order.
    batches: Vec<(Vec<u32>, Arc<PendingReads>)>,
}

impl Requests {
    /// Has all from this block on be requested again, so that what has been evicted comes in one piece.
    fn forget_from(&mut self, block: u32) {
        self.batches.retain(|(_, reads)| !reads.is_done());
        self.first_block = block;
    }

    fn batch_of(&self, block: u32) -> Option<&(Vec<u32>, Arc<PendingReads>)> {
        self.batches.iter().find(|(blocks, _)| blocks.binary_search(&block).is_ok())
    }
}

/// How many blocks a stripe of these columns spans.
pub(super) fn stripe_length(footer: &PartialFooter, stored: &[Option<usize>]) -> u32 {
    let mean_length = |&position: &usize| footer.column(position).mean_block_bytes();
    let bytes_of_a_block = stored.iter().flatten().map(mean_length).sum::<u64>().max(1);
    let columns = stored.iter().flatten().count() as u64;
    let filling = (columns * REQUEST_BYTES / bytes_of_a_block).next_power_of_two().clamp(MIN_BLOCKS, MAX_BLOCKS);
    filling.min(1 << (MAX_BYTES / bytes_of_a_block).max(1).ilog2()) as u32
}

/// The blocks that may be in one stripe with this one.
pub(super) fn stripe_around(block: u32, length: u32) -> Range<u32> {
    block / length * length..(block / length + 1) * length
}

impl Stripe {
    pub fn new(
        scan: &Scan,
        file: usize,
        footer: Arc<PartialFooter>,
        stored: Vec<Option<usize>>,
        blocks: Vec<u32>,
    ) -> Self {
        debug_assert!(blocks.is_sorted_by(|a, b| a < b), "a stripe's blocks ascend");
        let chunks = stored.iter().map(|_| Chunk::default()).collect();
        let history = scan.read_ahead.history.clone();
        let is_narrowed = scan.lookup.is_some() && {
            let around = stripe_around(blocks[0], stripe_length(&footer, &stored));
            blocks.len() < (around.start..around.end.min(footer.blocks() as u32)).len()
        };
        Self { file, footer, stored, blocks, chunks, history, request_cost: scan.request_cost(), is_narrowed }
    }

    pub fn contains(&self, file: usize, block: u32) -> bool {
        self.file == file && self.blocks.binary_search(&block).is_ok()
    }

    fn index(&self, column: usize) -> Option<&ColumnIndex> {
        self.stored[column].map(|position| self.footer.column(position))
    }

    fn parts<'a>(&self, scan: &'a Scan, index: &ColumnIndex, blocks: &[u32]) -> Parts<'a> {
        let mut parts = Parts::of(scan, &scan.files[self.file]);
        parts.add_blocks(index, blocks);
        parts
    }

    /// Whether one block of a column can be read without waiting.
    pub fn has(&self, scan: &Scan, column: usize, block: u32) -> bool {
        self.has_had(scan, column, block) && (!scan.evicts() || self.still_has(scan, column, block))
    }

    fn still_has(&self, scan: &Scan, column: usize, block: u32) -> bool {
        let chunk = &self.chunks[column];
        let requests = &mut *chunk.requests.lock();
        let is_trusted =
            requests.losses >= MAX_LOSSES || requests.confirmed_at.is_some_and(|at| at.elapsed() < TRUSTED_FOR);
        let Some(index) = self.index(column).filter(|_| !is_trusted) else { return true };
        let had = requests.batch_of(block).map_or(&self.blocks, |(blocks, _)| blocks);
        let end = visit_around(&scan.files[self.file], &self.footer, block).end;
        let next = &had[had.partition_point(|&other| other < block)..had.partition_point(|&other| other < end)];
        let is_cached = self.parts(scan, index, next).are_cached();
        requests.confirmed_at = is_cached.then(Instant::now);
        if !is_cached {
            requests.losses += 1;
            requests.forget_from(block);
            chunk.is_ready.store(false, Relaxed);
        }
        is_cached
    }

    fn has_had(&self, scan: &Scan, column: usize, block: u32) -> bool {
        let chunk = &self.chunks[column];
        if chunk.is_ready.load(Relaxed) {
            return true;
        }
        let Some(index) = self.index(column) else { return true };
        let mut requests = chunk.requests.lock();
        let (has_block, has_all) = if let Some((blocks, reads)) = requests.batch_of(block) {
            (reads.is_done(), blocks.len() == self.blocks.len())
        } else if !std::mem::replace(&mut requests.is_checked, true)
            && self.parts(scan, index, &self.blocks).are_cached()
        {
            (true, true)
        } else {
            // A reader takes the next blocks too, so while pages come and go it may not begin on a column that has holes.
            (!scan.evicts() && self.parts(scan, index, &[block]).are_cached(), false)
        };
        chunk.is_ready.store(has_block && has_all, Relaxed);
        has_block
    }

    /// Returns reads that are bringing one block of a column.
    pub fn pending(&self, column: usize, block: u32) -> Option<Arc<PendingReads>> {
        let requests = self.chunks[column].requests.lock();
        requests.batch_of(block).map(|(_, reads)| reads).filter(|reads| !reads.is_done()).cloned()
    }

    pub fn has_pending_reads(&self) -> bool {
        self.chunks.iter().any(|chunk| chunk.requests.lock().batches.iter().any(|(_, reads)| !reads.is_done()))
    }

    /// The first block that a request for this column should consider.
    pub fn first_unread(&self, column: usize) -> u32 {
        self.chunks[column].requests.lock().first_block
    }

    /// Notes that a block of a column has been read, and whether that had to wait after all.
    pub fn note_read(&self, column: usize, block: u32, has_waited: bool) {
        let chunk = &self.chunks[column];
        if chunk.is_speculative.load(Relaxed) {
            chunk.uses.fetch_add(1, Relaxed);
        }
        if has_waited {
            chunk.requests.lock().forget_from(block);
            chunk.is_ready.store(false, Relaxed);
        }
    }

    /// Requests the blocks that some columns have been found to be needed for. About so many `rows` of each will be decoded.
    pub fn request_needed(&self, scan: &Scan, columns: &[usize], blocks: &[u32], rows: usize) -> Arc<PendingReads> {
        for &column in columns {
            self.history[column].was_narrowed.store(self.is_narrowed, Relaxed);
            self.history[column].is_dense.store(self.is_dense(column, blocks.len()), Relaxed);
            self.history[column].rows_per_block.store(rows, Relaxed);
        }
        self.request(scan, columns, blocks).0
    }

    /// Requests all the blocks of the columns that have been dense so far. Returns how many bytes those have.
    pub fn request_dense(&self, scan: &Scan) -> u64 {
        let is_dense = |&column: &usize| {
            let history = &self.history[column];
            history.is_dense() && (self.is_narrowed || !history.was_narrowed.load(Relaxed))
        };
        let columns: Vec<usize> = (0..self.chunks.len()).filter(is_dense).collect();
        if columns.is_empty() {
            return 0;
        }
        columns.iter().for_each(|&column| self.chunks[column].is_speculative.store(true, Relaxed));
        self.request(scan, &columns, &self.blocks).1
    }

    fn request(&self, scan: &Scan, columns: &[usize], blocks: &[u32]) -> (Arc<PendingReads>, u64) {
        let mut parts = Parts::of(scan, &scan.files[self.file]);
        let length = stripe_length(&self.footer, &self.stored);
        let goes_on = self.stored.len() <= MAX_COLUMNS_WITH_SEQUELS
            && scan.top_n.get().is_none()
            && 2 * blocks.len() > length as usize
            && blocks.last().is_some_and(|last| (last + 1).is_multiple_of(length));
        for (column, index) in columns.iter().filter_map(|&column| Some((column, self.index(column)?))) {
            parts.add_blocks(index, &scan.expect_blocks(self.file, &self.footer, (column, index), blocks));
            parts.add_blocks(index, blocks);
            if goes_on && self.history[column].is_dense() {
                parts.add_sequel(index, blocks);
            }
            index.vocabulary.into_iter().for_each(|extent| parts.add(extent));
            let rows = self.history[column].rows_per_block.load(Relaxed) * blocks.len();
            // A dictionary that has been loaded is not read again.
            let dictionaries = blocks.iter().filter_map(|&block| index.paged_dictionary(block));
            for dictionary in dictionaries.filter(|dictionary| scan.is_worth_requesting(dictionary, rows)) {
                let id = (self.file as u64 + 1) << 32 | u64::from(dictionary.end_block);
                if self.history[column].dictionary.swap(id, Relaxed) != id {
                    dictionary.pages.iter().for_each(|&page| parts.add(page));
                }
            }
        }
        let bytes = parts.bytes();
        let reads = Arc::new(disk::read_ahead(&scan.memory, &parts.into_requests()));
        for &column in columns {
            self.chunks[column].requests.lock().batches.push((blocks.to_vec(), reads.clone()));
        }
        (reads, bytes)
    }

    fn is_dense(&self, column: usize, needed: usize) -> bool {
        let Some(index) = self.index(column) else { return false };
        is_dense(needed, self.blocks.len(), index.bytes_of(self.blocks.iter().copied()), self.request_cost)
    }
}

impl Drop for Stripe {
    fn drop(&mut self) {
        for (column, chunk) in self.chunks.iter().enumerate() {
            if chunk.is_speculative.load(Relaxed) && !self.is_dense(column, chunk.uses.load(Relaxed)) {
                self.history[column].is_dense.store(false, Relaxed);
            }
        }
    }
}
