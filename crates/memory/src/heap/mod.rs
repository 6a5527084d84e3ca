//! The heap, whose size is known exactly and which shrinks only when we decide.
//!
//! Columns, messages and tables are blocks of several pages, and are nearly all of the bytes. They come from our own
//! [`pool`], by way of a [`thread_cache`]. Small blocks come from [`jemalloc`], and so does whatever the pool cannot give.
//!
//! The kernel counts a page when it is first touched, which may be long after a block was asked for. So we count at the
//! source: when a block takes pages that are not resident, and when pages are purged.
//!
//! Invariant: once [`take_charge`] has run, the heap's resident pages are at most [`committed_bytes`].

mod jemalloc;
mod page_set;
mod pool;
mod thread_cache;

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};

use tikv_jemallocator::Jemalloc;

use self::pool::{PAGE_BYTES, Pages, Pool};

/// Below this, jemalloc packs blocks into slabs.
pub(crate) const MIN_POOLED_BYTES: usize = (14 << 10) + 1;
/// The pool has so many addresses for each byte of the cap, since its free pages lie between those in use.
const ADDRESSES_PER_BYTE: usize = 2;
/// An operator seldom frees more than this before it asks again.
const MAX_THREAD_CACHE_BYTES: usize = 2 << 20;

static COMMITTED: AtomicIsize = AtomicIsize::new(0);
static POOL: OnceLock<Pool> = OnceLock::new();

thread_local! {
    /// What this thread has added to [`committed_bytes`] since somebody last reset it.
    pub(crate) static FRESH_BYTES: Cell<usize> = const { Cell::new(0) };
    /// The pool's part of [`net_bytes`], in pages.
    static NET_PAGES: Cell<i64> = const { Cell::new(0) };
}

/// Starts the count, and stops jemalloc from purging by itself. Call it once, while the process is small and quiet.
pub(crate) fn take_charge(cap_bytes: usize) {
    COMMITTED.store(jemalloc::take_charge() as isize, Relaxed);
    if let Some(pool) = Pool::new(cap_bytes.saturating_mul(ADDRESSES_PER_BYTE)) {
        POOL.get_or_init(|| pool);
    }
}

/// The pages that are in use, touched or not, and those that have been freed and not given back.
pub(crate) fn committed_bytes() -> usize {
    COMMITTED.load(Relaxed).max(0) as usize
}

/// All that this thread has taken, less all that it has freed.
pub(crate) fn net_bytes() -> i64 {
    jemalloc::net_bytes() + NET_PAGES.get() * PAGE_BYTES as i64
}

/// The pages that a purge could give back to the kernel.
pub(crate) struct Freed {
    in_jemalloc: usize,
    in_pool: usize,
}

impl Freed {
    /// It takes some tens of microseconds.
    pub fn now() -> Self {
        Self { in_jemalloc: jemalloc::freed_bytes(), in_pool: POOL.get().map_or(0, Pool::warm_pages) * PAGE_BYTES }
    }

    pub fn bytes(&self) -> usize {
        self.in_jemalloc + self.in_pool
    }

    /// Gives at least so many bytes of them back, or all. A part of the heap that has under `least` is left alone.
    pub fn purge(&self, bytes: usize, least: usize) {
        let mut rest = bytes;
        // jemalloc can only give all of its own, by a call for each short run.
        if self.in_jemalloc >= least && self.in_pool < bytes.max(self.in_jemalloc) {
            jemalloc::purge();
            rest = rest.saturating_sub(self.in_jemalloc);
        }
        if self.in_pool < least {
            return;
        }
        count_purged(POOL.get().map_or(0, |pool| pool.purge(rest.div_ceil(PAGE_BYTES))) * PAGE_BYTES);
    }
}

/// Hands back the freed blocks that the calling thread keeps to itself. A thread that sleeps would keep them for ever.
pub fn flush_thread_cache() {
    jemalloc::flush_thread_cache();
    POOL.get().into_iter().for_each(thread_cache::flush);
}

/// Has the calling thread keep no more than about so many bytes of freed blocks to itself. No purge reaches those.
pub(crate) fn limit_thread_cache(bytes: usize) {
    // jemalloc would keep about so much in blocks of the sizes that are now the pool's.
    let large_bytes = (bytes / 2).min(MAX_THREAD_CACHE_BYTES);
    jemalloc::limit_thread_cache(bytes);
    POOL.get().into_iter().for_each(|pool| thread_cache::enable(pool, large_bytes / PAGE_BYTES));
}

fn count_fresh(bytes: usize) {
    COMMITTED.fetch_add(bytes as isize, Relaxed);
    FRESH_BYTES.set(FRESH_BYTES.get() + bytes);
}

fn count_purged(bytes: usize) {
    COMMITTED.fetch_sub(bytes as isize, Relaxed);
}

fn count_taken(pages: &Pages, cold: usize) {
    NET_PAGES.set(NET_PAGES.get() + pages.len() as i64);
    if cold > 0 {
        count_fresh(cold * PAGE_BYTES);
    }
}

/// Returns a block of the pool if that has one for the layout, and whether it is known to be all zeroes.
#[inline]
pub(crate) fn allocate_pooled(layout: Layout) -> Option<(*mut u8, bool)> {
    #[inline(never)]
    fn allocate(bytes: usize) -> Option<(*mut u8, bool)> {
        let pool = POOL.get()?;
        let count = pool::pages_for(bytes);
        let (pages, cold) = thread_cache::take(count).map(|pages| (pages, 0)).or_else(|| pool.take(count))?;
        count_taken(&pages, cold);
        Some((pool.block_in(&pages), cold == count))
    }
    if is_for_pool(layout) { allocate(layout.size()) } else { None }
}

#[inline]
fn is_for_pool(layout: Layout) -> bool {
    layout.size() >= MIN_POOLED_BYTES && layout.align() <= pool::ALIGNMENT
}

#[inline]
fn pooled(block: *mut u8, layout: Layout) -> Option<(&'static Pool, Pages)> {
    let pool = is_for_pool(layout).then(|| POOL.get())??;
    Some((pool, pool.pages_of(block, layout.size())?))
}

/// # Safety
/// As for [`GlobalAlloc::alloc`].
#[inline]
pub(crate) unsafe fn allocate(layout: Layout) -> *mut u8 {
    // SAFETY: the caller's promise.
    allocate_pooled(layout).map_or_else(|| unsafe { Jemalloc.alloc(layout) }, |(block, _)| block)
}

/// # Safety
/// The block is this heap's, and has this layout.
#[inline]
pub(crate) unsafe fn free(block: *mut u8, layout: Layout) {
    // SAFETY: a block that is not the pool's is jemalloc's.
    let Some((pool, pages)) = pooled(block, layout) else { return unsafe { Jemalloc.dealloc(block, layout) } };
    NET_PAGES.set(NET_PAGES.get() - pages.len() as i64);
    thread_cache::give_back(pool, &pages);
}

/// Whether a block has been given this size without moving.
///
/// # Safety
/// The block is this heap's, and has this layout.
pub(crate) unsafe fn resizes_in_place(block: *mut u8, layout: Layout, bytes: usize) -> bool {
    let Some((pool, old)) = pooled(block, layout) else {
        // SAFETY: a block that is not the pool's is jemalloc's.
        return bytes > layout.size()
            && layout.size() >= MIN_POOLED_BYTES
            && unsafe { jemalloc::grows_in_place(block, layout.align(), bytes) };
    };
    let Some(new) = pool.pages_of(block, bytes).filter(|_| bytes >= MIN_POOLED_BYTES) else { return false };
    if new.end > old.end {
        let more = old.end..new.end;
        return pool.take_at(&more).inspect(|&cold| count_taken(&more, cold)).is_some();
    }
    if new.end < old.end {
        NET_PAGES.set(NET_PAGES.get() - (old.end - new.end) as i64);
        pool.give_back(&(new.end..old.end));
    }
    true
}
