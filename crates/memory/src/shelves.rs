//! Keeps the last few column-sized blocks that each thread freed, for it to take again.
//!
//! Every step of a pipeline makes such blocks and frees those of the step before. jemalloc serves them under one lock,
//! splitting and merging extents, and hands out whichever has the lowest address. The block that was freed last costs
//! next to nothing, and is still in the processor's cache.
//!
//! Invariant: a block on a shelf is jemalloc's, and nobody else's. Unlike jemalloc's own caches, any thread can [`clear`] it.

use std::cell::Cell;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};

/// Smaller blocks come from slabs, which is cheap.
const SIZES: std::ops::RangeInclusive<usize> = (14 << 10) + 1..=320 << 10;
const MOST_BLOCKS: usize = 64;
const MOST_BYTES: usize = 2 << 20;

/// More threads than this share them. One that finds its shelf in use goes to jemalloc.
static SHELVES: [Shelf; 16] = [const { Shelf(Mutex::new(Blocks::EMPTY)) }; 16];
static THREADS: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static SHELF: Cell<Option<&'static Shelf>> = const { Cell::new(None) };
}

/// The lock is the standard library's because that one never allocates.
#[repr(align(128))]
struct Shelf(Mutex<Blocks>);

/// The oldest first.
struct Blocks {
    count: usize,
    bytes: usize,
    sizes: [u32; MOST_BLOCKS],
    addresses: [usize; MOST_BLOCKS],
}

impl Blocks {
    const EMPTY: Self = Self { count: 0, bytes: 0, sizes: [0; MOST_BLOCKS], addresses: [0; MOST_BLOCKS] };

    fn remove(&mut self, position: usize) -> *mut u8 {
        let address = self.addresses[position];
        self.bytes -= self.sizes[position] as usize;
        self.sizes.copy_within(position + 1..self.count, position);
        self.addresses.copy_within(position + 1..self.count, position);
        self.count -= 1;
        std::ptr::with_exposed_provenance_mut(address)
    }

    fn free_oldest(&mut self) {
        // SAFETY: the invariant, and the block is no longer on the shelf.
        unsafe { tikv_jemalloc_sys::dallocx(self.remove(0).cast(), tikv_jemalloc_sys::MALLOCX_TCACHE_NONE) };
    }
}

/// Gives the calling thread a shelf. It is for threads that run pipelines.
pub(crate) fn assign() {
    SHELF.set(Some(&SHELVES[THREADS.fetch_add(1, Relaxed) % SHELVES.len()]));
}

/// The length of the block that jemalloc gives for so many bytes.
fn rounded(bytes: usize) -> usize {
    // SAFETY: it only computes, and the size is not zero.
    unsafe { tikv_jemalloc_sys::nallocx(bytes, 0) }
}

/// A block that is just what jemalloc would give for this layout, or null.
#[inline]
pub(crate) fn take(bytes: usize, alignment: usize) -> *mut u8 {
    let shelf = SIZES.contains(&bytes).then(|| SHELF.get()).flatten();
    let Some(mut blocks) = shelf.and_then(|shelf| shelf.0.try_lock().ok()) else { return null_mut() };
    let size = rounded(bytes) as u32;
    let suits = |&at: &usize| blocks.sizes[at] == size && blocks.addresses[at] & (alignment - 1) == 0;
    (0..blocks.count).rfind(suits).map_or(null_mut(), |position| blocks.remove(position))
}

/// Returns whether the block was kept.
///
/// # Safety
/// The block is jemalloc's, of this size and an alignment of at most a page, and its owner is done with it.
#[inline]
pub(crate) unsafe fn put(block: *mut u8, bytes: usize) -> bool {
    let shelf = SIZES.contains(&bytes).then(|| SHELF.get()).flatten();
    let Some(mut blocks) = shelf.and_then(|shelf| shelf.0.try_lock().ok()) else { return false };
    let size = rounded(bytes);
    while blocks.count == MOST_BLOCKS || blocks.bytes + size > MOST_BYTES {
        blocks.free_oldest();
    }
    let top = blocks.count;
    (blocks.sizes[top], blocks.addresses[top]) = (size as u32, block.expose_provenance());
    (blocks.count, blocks.bytes) = (top + 1, blocks.bytes + size);
    true
}

pub(crate) fn held_bytes() -> usize {
    SHELVES.iter().map(|shelf| shelf.0.lock().unwrap_or_else(PoisonError::into_inner).bytes).sum()
}

/// Gives every block back to jemalloc.
pub(crate) fn clear() {
    for shelf in &SHELVES {
        let mut blocks = shelf.0.lock().unwrap_or_else(PoisonError::into_inner);
        while blocks.count > 0 {
            blocks.free_oldest();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_is_taken_again_only_if_it_is_long_enough() {
        assign();
        for bytes in SIZES.step_by(1000) {
            let block = Vec::<u8>::with_capacity(bytes);
            // SAFETY: the block is jemalloc's.
            assert!(unsafe { tikv_jemalloc_sys::sallocx(block.as_ptr().cast(), 0) } >= bytes);
        }
    }

    #[test]
    fn a_block_that_is_taken_again_is_zeroed_if_that_is_asked() {
        assign();
        for _ in 0..100 {
            drop(std::hint::black_box(vec![7u8; 40_000]));
            assert!(std::hint::black_box(vec![0u8; 39_000]).iter().all(|&byte| byte == 0));
        }
    }
}
