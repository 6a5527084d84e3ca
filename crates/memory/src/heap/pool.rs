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
/// Up to this many pages, a block's length has only so many significant bits. A thread's cache then often has one that suits.
const MAX_ROUNDED_PAGES: usize = 128;
const LENGTH_BITS: u32 = 4;
/// So many runs are purged by one call.
const PURGED_RUNS: usize = 64;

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

/// How many pages a block has.
#[inline]
pub(super) fn pages_for(bytes: usize) -> usize {
    let pages = (bytes + OFFSETS * ALIGNMENT).div_ceil(PAGE_BYTES);
    let dropped_bits = if pages > MAX_ROUNDED_PAGES { 0 } else { (pages.ilog2() + 1).saturating_sub(LENGTH_BITS) };
    (((pages - 1) >> dropped_bits) + 1) << dropped_bits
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

    /// Where a block that has these pages begins, whatever its size.
    pub fn block_in(&self, pages: &Pages) -> *mut u8 {
        self.start.wrapping_add(pages.start * PAGE_BYTES + pages.start % OFFSETS * ALIGNMENT)
    }

    /// The pages of a block of this size, if it begins in the pool.
    #[inline]
    pub fn pages_of(&self, block: *mut u8, bytes: usize) -> Option<Pages> {
        let first = block.addr().wrapping_sub(self.start.addr()) / PAGE_BYTES;
        (first < self.pages).then(|| first..first + pages_for(bytes))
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
        // Pages that others free meanwhile must not keep this thread here.
        let wanted = wanted.min(self.warm_pages());
        let mut purged = 0;
        loop {
            let mut runs = [const { 0..0 }; PURGED_RUNS];
            let mut count = 0;
            let mut taken = 0;
            let mut state = self.state();
            while count < PURGED_RUNS
                && let Some(pages) = state.warm.last_run(wanted - purged - taken)
            {
                state.take(&pages);
                taken += pages.len();
                runs[count] = pages;
                count += 1;
            }
            drop(state);
            let runs = &runs[..count];
            if runs.is_empty() || !self.discard(runs) {
                runs.iter().for_each(|pages| self.give_back(pages));
                return purged;
            }
            purged += taken;
            let mut state = self.state();
            runs.iter().for_each(|pages| state.free.insert(pages));
        }
    }

    /// Has the kernel drop pages that the caller has taken, and returns whether it did.
    ///
    /// Each call interrupts every core that runs this process, which costs more than dropping a short run does. From
    /// Linux 6.15 one call takes many runs.
    fn discard(&self, runs: &[Pages]) -> bool {
        const THIS_THREAD: libc::c_int = -10_000;
        let mut ranges = [libc::iovec { iov_base: null_mut(), iov_len: 0 }; PURGED_RUNS];
        let ranges = &mut ranges[..runs.len()];
        for (range, pages) in ranges.iter_mut().zip(runs) {
            range.iov_base = self.start.wrapping_add(pages.start * PAGE_BYTES).cast();
            range.iov_len = pages.len() * PAGE_BYTES;
        }
        let bytes: usize = ranges.iter().map(|range| range.iov_len).sum();
        // SAFETY: the ranges are in the pool, and no block has them.
        unsafe {
            let advice = libc::MADV_DONTNEED;
            let done = libc::syscall(libc::SYS_process_madvise, THIS_THREAD, ranges.as_ptr(), ranges.len(), advice, 0);
            usize::try_from(done) == Ok(bytes)
                || ranges.iter().all(|range| libc::madvise(range.iov_base, range.iov_len, advice) == 0)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_is_aligned_and_gives_back_just_the_pages_that_it_took() {
        let pool = Pool::new(1 << 20).unwrap();
        for (bytes, first) in (14_000..600_000).step_by(61).zip((0..11).cycle()) {
            let pages = first..first + pages_for(bytes);
            let block = pool.block_in(&pages);
            assert!(block.addr() % PAGE_BYTES + bytes <= pages.len() * PAGE_BYTES);
            assert_eq!((block.addr() % ALIGNMENT, pool.pages_of(block, bytes)), (0, Some(pages)));
        }
    }

    #[test]
    fn warm_pages_are_taken_first_and_purged_from_the_far_end() {
        let pool = Pool::new(100 * PAGE_BYTES).unwrap();
        assert_eq!(pool.take(90), Some((0..90, 90)));
        assert_eq!(pool.take(11), None);
        let block = pool.block_in(&(0..10));
        // SAFETY: the pool's pages are mapped for ever, and this test alone uses them.
        unsafe { block.write(7) };
        pool.give_back(&(0..10));
        assert_eq!(pool.purge(usize::MAX), 10);
        // SAFETY: as above.
        assert_eq!(unsafe { block.read_volatile() }, 0);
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
