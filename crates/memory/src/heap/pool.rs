//! One range of addresses from which large blocks are cut in whole pages.
//!
//! A free page is *warm* if the kernel may still hold it, and *cold* if it has been purged or never used. A block takes
//! the first run of warm pages that is long enough, or else the first run of free ones. A purge takes only as many as it
//! is asked for, from the far end. So the heap stays compact, and in steady running no page is faulted in.
//!
//! Invariant: a cold page is not resident, and reads as zeroes.

use std::ops::Range;
use std::ptr::null_mut;
use std::sync::{Mutex, MutexGuard, PoisonError};

use nix::libc;

use super::page_set::PageSet;

pub(super) const PAGE_BYTES: usize = 4096;
/// The greatest alignment that a block can have, which is Arrow's.
pub(super) const ALIGNMENT: usize = 128;
/// Blocks start at so many places within a page, or the columns of a batch would all compete for the same sets of the cache.
const OFFSETS: usize = 8;

/// Pages, numbered from the start of the pool.
pub(super) type Pages = Range<usize>;

pub(super) struct Pool {
    start: *mut u8,
    pages: usize,
    /// It is the standard library's because that one never allocates.
    state: Mutex<State>,
}

struct State {
    free: PageSet,
    warm: PageSet,
}

// SAFETY: `start` never changes, and each page belongs to one block or to the lock's holder.
unsafe impl Sync for Pool {}
// SAFETY: as above.
unsafe impl Send for Pool {}

/// How many pages a block is first given.
pub(super) fn pages_for(bytes: usize) -> usize {
    (bytes + OFFSETS * ALIGNMENT).div_ceil(PAGE_BYTES)
}

impl State {
    /// Returns how many of them were cold.
    fn take(&mut self, pages: &Pages) -> usize {
        self.free.remove(pages);
        pages.len() - self.warm.remove(pages)
    }
}

impl Pool {
    /// Reserves the addresses for ever. Returns `None` if the kernel refuses them, or has pages of another size.
    pub fn new(bytes: usize) -> Option<Self> {
        let pages = (bytes / PAGE_BYTES).min(1 << 30);
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
        // SAFETY: a new mapping at an address of the kernel's choice overlaps nothing, and the advice changes no contents.
        let start = unsafe {
            if libc::sysconf(libc::_SC_PAGESIZE) != PAGE_BYTES as libc::c_long {
                return None;
            }
            let start = libc::mmap(null_mut(), pages * PAGE_BYTES, libc::PROT_READ | libc::PROT_WRITE, flags, -1, 0);
            if start == libc::MAP_FAILED {
                return None;
            }
            // A huge page would make cold pages resident.
            libc::madvise(start, pages * PAGE_BYTES, libc::MADV_NOHUGEPAGE);
            start.cast()
        };
        let mut free = PageSet::new(pages);
        free.insert(&(0..pages));
        Some(Self { start, pages, state: Mutex::new(State { free, warm: PageSet::new(pages) }) })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Where a block begins among the [`pages_for`] it. It has bytes in the first of them and in the last.
    pub fn block_in(&self, pages: &Pages, bytes: usize) -> *mut u8 {
        let last_offset = (pages.len() * PAGE_BYTES - bytes).min(PAGE_BYTES - 1) / ALIGNMENT;
        self.start.wrapping_add(pages.start * PAGE_BYTES + (last_offset - pages.start % OFFSETS) * ALIGNMENT)
    }

    /// The pages in which a block has bytes, if it begins in the pool.
    #[inline]
    pub fn pages_of(&self, block: *mut u8, bytes: usize) -> Option<Pages> {
        let offset = block.addr().wrapping_sub(self.start.addr());
        (offset / PAGE_BYTES < self.pages).then(|| offset / PAGE_BYTES..(offset + bytes).div_ceil(PAGE_BYTES))
    }

    /// Returns so many consecutive pages, and how many of them were cold.
    pub fn take(&self, count: usize) -> Option<(Pages, usize)> {
        let mut state = self.state();
        let pages = state.warm.first_run(count).or_else(|| state.free.first_run(count))?;
        let cold = state.take(&pages);
        Some((pages, cold))
    }

    /// Takes just these pages if they are free, and returns how many of them were cold.
    pub fn take_at(&self, pages: &Pages) -> Option<usize> {
        let mut state = self.state();
        state.free.contains(pages).then(|| state.take(pages))
    }

    pub fn give_back(&self, pages: &Pages) {
        let mut state = self.state();
        state.free.insert(pages);
        state.warm.insert(pages);
    }

    pub fn warm_pages(&self) -> usize {
        self.state().warm.count()
    }

    /// Makes up to so many warm pages cold, and returns how many. Other threads can use the rest meanwhile.
    pub fn purge(&self, wanted: usize) -> usize {
        let mut state = self.state();
        // Pages that others free meanwhile must not keep this thread here.
        let wanted = wanted.min(state.warm.count());
        let mut purged = 0;
        while let Some(pages) = state.warm.last_run(wanted - purged) {
            state.take(&pages);
            drop(state);
            let start = self.start.wrapping_add(pages.start * PAGE_BYTES);
            // SAFETY: the pages are in the pool, and this thread has taken them.
            if unsafe { libc::madvise(start.cast(), pages.len() * PAGE_BYTES, libc::MADV_DONTNEED) } != 0 {
                self.give_back(&pages);
                break;
            }
            purged += pages.len();
            state = self.state();
            state.free.insert(&pages);
        }
        purged
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_is_aligned_and_gives_back_just_the_pages_that_it_took() {
        let pool = Pool::new(1 << 20).unwrap();
        for (bytes, first) in (16_384..16_384 + 2 * PAGE_BYTES).zip((0..11).cycle()) {
            let pages = first..first + pages_for(bytes);
            let block = pool.block_in(&pages, bytes);
            assert_eq!((block.addr() % ALIGNMENT, pool.pages_of(block, bytes)), (0, Some(pages)));
        }
    }

    #[test]
    fn warm_pages_are_taken_first_and_purged_from_the_far_end() {
        let pool = Pool::new(100 * PAGE_BYTES).unwrap();
        assert_eq!(pool.take(90), Some((0..90, 90)));
        assert_eq!(pool.take(11), None);
        pool.give_back(&(0..10));
        assert_eq!(pool.purge(usize::MAX), 10);
        pool.give_back(&(10..15));
        pool.give_back(&(50..60));
        assert_eq!(pool.purge(2), 2);
        assert_eq!(pool.take(8), Some((50..58, 0)));
        assert_eq!(pool.take(12), Some((0..12, 10)));
        assert_eq!(pool.take_at(&(12..16)), None);
        assert_eq!(pool.take_at(&(58..60)), Some(2));
        assert_eq!(pool.warm_pages(), 3);
    }
}
