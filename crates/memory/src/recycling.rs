//! Keeps freed blocks of the size of a batch's columns, to give them out again.
//!
//! To jemalloc each such block is an extent, which it merges with its neighbours when it is freed and splits off again
//! when it is wanted, under a lock. Queries take and free them for every batch. Here they wait in a list for each size.
//! The lists are in shards, and a thread prefers its own, whose blocks may still be in its cache.
//!
//! Invariant: waiting blocks take about no more than the limit, and they are freed memory to the guard: it counts them
//! in [`waiting_bytes`] and gets all of them back by [`release_all`], whichever threads freed them.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};

use tikv_jemallocator::Jemalloc;

/// Blocks up to this size are left to jemalloc's thread caches and slabs, which serve them well.
const SMALL_BYTES: usize = 8 << 10;
pub(crate) const LARGEST_BYTES: usize = 256 << 10;
/// Each doubling has this many sizes, so a block is at most an eighth larger than was asked for.
const STEPS: usize = 8;
const SIZES: usize = STEPS * (LARGEST_BYTES / SMALL_BYTES).ilog2() as usize;
/// Every block has Arrow's alignment, so that any can serve any request of its size.
const ALIGNMENT: usize = 128;
const SHARDS: usize = 8;

static LISTS: [Shard; SHARDS] = [const { Shard::new() }; SHARDS];
static WAITING_BYTES: AtomicUsize = AtomicUsize::new(0);
static LIMIT_BYTES: AtomicUsize = AtomicUsize::new(0);
static THREADS: AtomicUsize = AtomicUsize::new(0);
/// Goes round the shards and the sizes, so that blocks of a size that is no longer wanted make way.
static EVICTIONS: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static OWN_SHARD: Cell<Option<usize>> = const { Cell::new(None) };
}

#[repr(align(128))]
struct Shard {
    /// A bit for each size that has blocks. It changes only under the lock, and is read without it as a hint.
    stocked: AtomicU64,
    /// It is the standard library's because that one never allocates. Only [`release_all`] waits for it.
    heads: Mutex<Heads>,
}

/// The first block of each size, or null. A waiting block begins with the address of the next.
struct Heads([*mut u8; SIZES]);

// SAFETY: the blocks belong to the list alone.
unsafe impl Send for Heads {}

/// The position of a size among the [`SIZES`].
#[derive(Clone, Copy, PartialEq)]
struct Size(usize);

impl Size {
    #[inline]
    fn of(layout: Layout) -> Option<Self> {
        let last_byte = layout.size().wrapping_sub(1);
        ((SMALL_BYTES..LARGEST_BYTES).contains(&last_byte) && layout.align() <= ALIGNMENT).then(|| {
            let doublings = (last_byte / SMALL_BYTES).ilog2();
            Self(STEPS * doublings as usize + (last_byte >> doublings) / (SMALL_BYTES / STEPS) - STEPS)
        })
    }

    fn layout(self) -> Layout {
        let bytes = ((STEPS + self.0 % STEPS + 1) * (SMALL_BYTES / STEPS)) << (self.0 / STEPS);
        // SAFETY: the alignment is a power of two, and the size is small.
        unsafe { Layout::from_size_align_unchecked(bytes, ALIGNMENT) }
    }
}

impl Shard {
    const fn new() -> Self {
        Self { stocked: AtomicU64::new(0), heads: Mutex::new(Heads([null_mut(); SIZES])) }
    }

    /// Takes a block, unless there is none or another thread is using the shard.
    fn try_pop(&self, size: Size) -> Option<*mut u8> {
        if self.stocked.load(Relaxed) >> size.0 & 1 == 0 {
            return None;
        }
        self.pop(&mut *self.heads.try_lock().ok()?, size)
    }

    fn pop(&self, heads: &mut Heads, size: Size) -> Option<*mut u8> {
        let block = Some(heads.0[size.0]).filter(|block| !block.is_null())?;
        // SAFETY: `try_push` wrote this, and nobody else has had the block since.
        heads.0[size.0] = unsafe { block.cast::<*mut u8>().read() };
        if heads.0[size.0].is_null() {
            self.stocked.store(self.stocked.load(Relaxed) & !(1 << size.0), Relaxed);
        }
        WAITING_BYTES.fetch_sub(size.layout().size(), Relaxed);
        Some(block)
    }

    /// Returns whether it has taken the block.
    ///
    /// # Safety
    /// The block is jemalloc's, has the layout of `size`, and is no longer used.
    unsafe fn try_push(&self, block: *mut u8, size: Size) -> bool {
        let Ok(mut heads) = self.heads.try_lock() else { return false };
        // SAFETY: the block is free, aligned and long enough.
        unsafe { block.cast::<*mut u8>().write(heads.0[size.0]) };
        heads.0[size.0] = block;
        self.stocked.store(self.stocked.load(Relaxed) | 1 << size.0, Relaxed);
        WAITING_BYTES.fetch_add(size.layout().size(), Relaxed);
        true
    }
}

fn own_shard() -> usize {
    let shard = OWN_SHARD.get().unwrap_or_else(|| THREADS.fetch_add(1, Relaxed) % SHARDS);
    OWN_SHARD.set(Some(shard));
    shard
}

fn reuse(size: Size) -> Option<*mut u8> {
    let own = own_shard();
    (own..own + SHARDS).find_map(|shard| LISTS[shard % SHARDS].try_pop(size))
}

/// Frees one waiting block, if it finds one, and returns whether it did.
fn evict() -> bool {
    let turn = EVICTIONS.fetch_add(1, Relaxed);
    (turn..turn + SHARDS).any(|shard| {
        let shard = &LISTS[shard % SHARDS];
        let stocked = shard.stocked.load(Relaxed);
        let first = (turn / SHARDS % SIZES) as u32;
        let size = Size(((stocked.rotate_right(first).trailing_zeros() + first) % u64::BITS) as usize);
        // SAFETY: a waiting block has the layout of its size.
        stocked != 0 && shard.try_pop(size).map(|block| unsafe { Jemalloc.dealloc(block, size.layout()) }).is_some()
    })
}

/// Lets so many bytes of blocks wait. Until this is called, none does.
pub(crate) fn set_limit(bytes: usize) {
    LIMIT_BYTES.store(bytes, Relaxed);
}

pub(crate) fn waiting_bytes() -> usize {
    WAITING_BYTES.load(Relaxed)
}

/// Gives every waiting block back to jemalloc.
pub(crate) fn release_all() {
    for shard in &LISTS {
        let mut heads = shard.heads.lock().unwrap_or_else(PoisonError::into_inner);
        for size in (0..SIZES).map(Size) {
            while let Some(block) = shard.pop(&mut heads, size) {
                // SAFETY: a waiting block has the layout of its size.
                unsafe { Jemalloc.dealloc(block, size.layout()) };
            }
        }
    }
}

/// Whether jemalloc knows a block by another layout than this, so that only [`Recycling`] may resize or free it.
pub(crate) fn is_recycled(layout: Layout) -> bool {
    Size::of(layout).is_some()
}

/// jemalloc, with the lists in front of it.
pub(crate) struct Recycling;

// SAFETY: a layout always has the same `Size` or none. So each block is taken from jemalloc and given back to it with one
// layout, which is at least as large and as aligned as the caller's.
unsafe impl GlobalAlloc for Recycling {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are jemalloc's.
        let Some(size) = Size::of(layout) else { return unsafe { Jemalloc.alloc(layout) } };
        // SAFETY: as above.
        reuse(size).unwrap_or_else(|| unsafe { Jemalloc.alloc(size.layout()) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        let Some(size) = Size::of(layout) else { return unsafe { Jemalloc.alloc_zeroed(layout) } };
        // SAFETY: as above. A block that is reused is at least as long as the layout.
        unsafe {
            let reused = reuse(size).inspect(|block| block.write_bytes(0, layout.size()));
            reused.unwrap_or_else(|| Jemalloc.alloc_zeroed(size.layout()))
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller promises that the new size suits the alignment. A block that moves is copied only as far as
        // both reach.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match (Size::of(layout), Size::of(new_layout)) {
                (None, None) => Jemalloc.realloc(block, layout, new_size),
                (old, new) if old == new => block,
                _ => {
                    let moved = self.alloc(new_layout);
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(block, layout.size().min(new_size));
                        self.dealloc(block, layout);
                    }
                    moved
                }
            }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller's promises are jemalloc's.
        let Some(size) = Size::of(layout) else { return unsafe { Jemalloc.dealloc(block, layout) } };
        let has_room = || waiting_bytes() + size.layout().size() <= LIMIT_BYTES.load(Relaxed);
        // SAFETY: the block was taken with the layout of its size, and the caller has finished with it.
        unsafe {
            if !((has_room() || evict() && has_room()) && LISTS[own_shard()].try_push(block, size)) {
                Jemalloc.dealloc(block, size.layout());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_request_gets_a_block_that_is_large_enough_and_at_most_an_eighth_larger() {
        for bytes in 1..=LARGEST_BYTES + 1 {
            let size = Size::of(Layout::from_size_align(bytes, 8).unwrap());
            assert_eq!(size.is_some(), bytes > SMALL_BYTES && bytes <= LARGEST_BYTES);
            let Some(size) = size else { continue };
            assert!(size.0 < SIZES && (bytes..=bytes + bytes / STEPS).contains(&size.layout().size()), "{bytes}");
        }
    }

    #[test]
    fn blocks_keep_their_contents_while_threads_free_resize_and_reuse_them() {
        set_limit(1 << 20);
        let churn = |seed: usize| {
            let mut blocks = std::collections::VecDeque::new();
            for turn in 0..2000 {
                let length = |factor: usize| (turn * factor + seed) % (LARGEST_BYTES + 50_000);
                let mut block = vec![0u8; length(7919)];
                assert!(block.iter().all(|&byte| byte == 0));
                block.fill(turn as u8);
                block.resize(length(104_729), turn as u8);
                block.shrink_to_fit();
                blocks.push_back((turn as u8, block));
                if blocks.len() > 8 {
                    let (byte, oldest) = blocks.pop_front().unwrap();
                    assert!(oldest == vec![byte; oldest.len()]);
                }
                if turn % 500 == 0 {
                    release_all();
                }
            }
        };
        std::thread::scope(|scope| (0..3).for_each(|seed| _ = scope.spawn(move || churn(seed))));
    }
}
