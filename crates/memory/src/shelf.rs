//! Keeps the last few large blocks that a worker has freed, for it to use again while they are in its cache.
//!
//! jemalloc's thread caches end at 32 KiB. A larger block goes back to the one arena, under its lock, and the next is cut
//! from wherever there is room, often from memory that another core has just used. Columns of text or of wide numbers, sort
//! orders and messages are all of that size, and most live for microseconds.
//!
//! Invariant: a shelf holds no more than its limit. To the guard those blocks are in use, as those in thread caches are.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::RefCell;
use std::ops::RangeInclusive;
use std::ptr::null_mut;

use tikv_jemalloc_sys::{dallocx, sallocx};
use tikv_jemallocator::Jemalloc;

const SIZES: RangeInclusive<usize> = (32 << 10) + 1..=1 << 20;
const PLACES: usize = 32;
/// A block may serve a request that is smaller by up to this part.
const MOST_WASTED_PART: usize = 8;

thread_local! {
    static SHELF: RefCell<Shelf> =
        const { RefCell::new(Shelf { blocks: [(null_mut(), 0); PLACES], count: 0, bytes: 0, limit: 0 }) };
}

struct Shelf {
    /// Each with its true size, the oldest first.
    blocks: [(*mut u8, usize); PLACES],
    count: usize,
    bytes: usize,
    limit: usize,
}

impl Shelf {
    fn remove(&mut self, place: usize) -> *mut u8 {
        let (block, bytes) = self.blocks[place];
        self.blocks.copy_within(place + 1..self.count, place);
        self.count -= 1;
        self.bytes -= bytes;
        block
    }

    fn free_oldest(&mut self) {
        // SAFETY: the block is jemalloc's, and only the shelf had it.
        unsafe { dallocx(self.remove(0).cast(), 0) };
    }
}

/// Lets the calling thread keep so many bytes. Until then it keeps none.
pub(crate) fn set_limit(bytes: usize) {
    clear();
    SHELF.with_borrow_mut(|shelf| shelf.limit = bytes);
}

pub(crate) fn clear() {
    SHELF.with_borrow_mut(|shelf| (0..shelf.count).for_each(|_| shelf.free_oldest()));
}

#[inline]
fn take(layout: Layout) -> Option<*mut u8> {
    #[inline(never)]
    fn newest_fit(layout: Layout) -> Option<*mut u8> {
        let sizes = layout.size()..=layout.size() + layout.size() / MOST_WASTED_PART;
        let fits =
            |(block, bytes): &(*mut u8, usize)| sizes.contains(bytes) && block.addr() & (layout.align() - 1) == 0;
        SHELF.with_borrow_mut(|shelf| {
            shelf.blocks[..shelf.count].iter().rposition(fits).map(|place| shelf.remove(place))
        })
    }
    if SIZES.contains(&layout.size()) { newest_fit(layout) } else { None }
}

/// # Safety
/// The block is jemalloc's, and no longer used.
#[inline(never)]
unsafe fn put(block: *mut u8) {
    SHELF.with_borrow_mut(|shelf| {
        // SAFETY: the caller's promise.
        let bytes = unsafe { sallocx(block.cast(), 0) };
        if bytes > shelf.limit / 2 {
            // SAFETY: as above.
            return unsafe { dallocx(block.cast(), 0) };
        }
        while shelf.count == PLACES || shelf.bytes + bytes > shelf.limit {
            shelf.free_oldest();
        }
        shelf.blocks[shelf.count] = (block, bytes);
        shelf.count += 1;
        shelf.bytes += bytes;
    });
}

/// jemalloc, with each thread's shelf in front of it.
pub(crate) struct Shelved;

// SAFETY: every block is jemalloc's, and at least as long and as aligned as its layout. Only one whose layout is among `SIZES`
// may be longer than jemalloc would have made it, and such a block is freed or resized without telling jemalloc its size.
unsafe impl GlobalAlloc for Shelved {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are jemalloc's.
        take(layout).unwrap_or_else(|| unsafe { Jemalloc.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above. A block from the shelf is at least as long as the layout.
        unsafe {
            let reused = take(layout).inspect(|block| block.write_bytes(0, layout.size()));
            reused.unwrap_or_else(|| Jemalloc.alloc_zeroed(layout))
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: as above. jemalloc looks the old size up.
        unsafe { Jemalloc.realloc(block, layout, new_size) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { if SIZES.contains(&layout.size()) { put(block) } else { Jemalloc.dealloc(block, layout) } }
    }
}
