//! The large blocks that a busy thread has freed last.
//!
//! An operator frees the columns of one batch and then asks for the same sizes for the next. Giving it the same blocks
//! takes no lock, and their lines are still in its core's cache. To the [pool](super::pool) they are in use.

use std::cell::RefCell;

use super::pool::{Pages, Pool};

const MAX_BLOCKS: usize = 64;
/// No block is kept that would take over this part of the cache.
const MIN_BLOCKS: usize = 3;

struct ThreadCache {
    /// The first page and the length of each, the oldest first.
    blocks: [(u32, u32); MAX_BLOCKS],
    count: usize,
    pages: usize,
    max_pages: usize,
}

struct EmptiedAtExit(&'static Pool);

thread_local! {
    /// It has no destructor, since the allocator is called while those run.
    static CACHE: RefCell<ThreadCache> =
        const { RefCell::new(ThreadCache { blocks: [(0, 0); MAX_BLOCKS], count: 0, pages: 0, max_pages: 0 }) };
    static AT_EXIT: std::cell::OnceCell<EmptiedAtExit> = const { std::cell::OnceCell::new() };
}

impl ThreadCache {
    fn remove(&mut self, position: usize) -> Pages {
        let (start, length) = self.blocks[position];
        self.blocks.copy_within(position + 1..self.count, position);
        self.count -= 1;
        self.pages -= length as usize;
        start as usize..(start + length) as usize
    }
}

impl Drop for EmptiedAtExit {
    fn drop(&mut self) {
        CACHE.with_borrow_mut(|cache| cache.max_pages = 0);
        flush(self.0);
    }
}

/// Lets the calling thread keep so many pages. Until then it keeps none.
pub(super) fn enable(pool: &'static Pool, max_pages: usize) {
    AT_EXIT.with(|at_exit| _ = at_exit.get_or_init(|| EmptiedAtExit(pool)));
    CACHE.with_borrow_mut(|cache| cache.max_pages = max_pages);
}

/// The newest block of just so many pages.
pub(super) fn take(pages: usize) -> Option<Pages> {
    CACHE.with_borrow_mut(|cache| {
        let position = cache.blocks[..cache.count].iter().rposition(|&(_, length)| length as usize == pages)?;
        Some(cache.remove(position))
    })
}

pub(super) fn give_back(pool: &Pool, pages: &Pages) {
    CACHE.with_borrow_mut(|cache| {
        if MIN_BLOCKS * pages.len() > cache.max_pages {
            return pool.give_back(pages);
        }
        while cache.count == MAX_BLOCKS || cache.pages + pages.len() > cache.max_pages {
            pool.give_back(&cache.remove(0));
        }
        cache.blocks[cache.count] = (pages.start as u32, pages.len() as u32);
        cache.count += 1;
        cache.pages += pages.len();
    })
}

pub(super) fn flush(pool: &Pool) {
    CACHE.with_borrow_mut(|cache| (0..cache.count).rev().for_each(|last| pool.give_back(&cache.remove(last))));
}
