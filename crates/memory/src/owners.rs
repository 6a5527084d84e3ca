//! Charges memory to the query whose thread asked for it, until some thread frees it.
//!
//! Operators reserve what they mean to keep, but not the batches that pass between them, and they can be wrong. This
//! count cannot. A block is often freed by another thread than took it, so its owner is looked up by its address.
//!
//! Small blocks are nearly all of the calls, so they are sampled. Every [`SAMPLE_BYTES`]th address is a sampling point.
//! A block that covers none is free of charge, and a small block that covers one pays for that whole stretch. That is
//! right on average, to about 8% for 10 MiB, and the address alone tells `dealloc` whether there is anything to undo.
//!
//! Blocks for which a running [`crate::step`] has made room are left out until it ends, or they would count twice.

use std::cell::Cell;
use std::ptr::{null, null_mut};
use std::sync::atomic::Ordering::{AcqRel, Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicIsize, AtomicPtr, AtomicUsize};
use std::sync::{Arc, OnceLock};

use model::SqlError;

const SAMPLE_BYTES: usize = 64 << 10;

/// The owner of each block, at the first sampling point that it covers.
/// Blocks that are 64 GiB apart share an entry, and then one may be credited to the other's owner.
/// Only the pages of this table that are touched take memory.
static OWNERS: [AtomicPtr<QueryAllocations>; 1 << 20] = [const { AtomicPtr::new(null_mut()) }; 1 << 20];

thread_local! {
    /// The query that this thread's allocations are charged to, or null. `charging` keeps its `Arc` alive meanwhile.
    static PAYER: Cell<*const QueryAllocations> = const { Cell::new(null()) };
    static ROOM: Cell<Room> = const { Cell::new(Room::NONE) };
}

/// What the ledger already counts for the blocks that this thread is about to take.
#[derive(Clone, Copy)]
struct Room {
    made: usize,
    filled: usize,
}

impl Room {
    const NONE: Room = Room { made: 0, filled: 0 };
}

pub(crate) fn prepay(bytes: usize) {
    ROOM.set(Room { made: ROOM.get().made + bytes, ..ROOM.get() });
}

/// Moves bytes from the payer's allocations to its room, or back, so that as nearly as possible `filled` of them are
/// there.
fn fill_room(filled: impl FnOnce(usize) -> usize) {
    let before = ROOM.get();
    // SAFETY: `charging` borrows the `Arc` that this came from.
    if let Some(allocations) = unsafe { PAYER.get().as_ref() }.filter(|_| before.made > 0) {
        let filled = filled(before.filled).min(before.made);
        ROOM.set(Room { filled, ..before });
        allocations.bytes.fetch_add(before.filled as isize - filled as isize, Relaxed);
    }
}

/// What the allocator knows of one query. It needs no lock, since the allocator may be called under any.
#[derive(Default)]
pub(crate) struct QueryAllocations {
    bytes: AtomicIsize,
    /// What the broker has promised or lent to the query.
    allowance: AtomicUsize,
    is_cancelled: AtomicBool,
    /// What it would have held, had it not been cancelled.
    wanted: AtomicUsize,
    /// Why it was cancelled, unless that was for want of memory.
    reason: OnceLock<SqlError>,
}

impl QueryAllocations {
    pub(crate) fn bytes(&self) -> usize {
        self.bytes.load(Relaxed).max(0) as usize
    }

    pub(crate) fn allow(&self, bytes: usize) {
        self.allowance.store(bytes, Relaxed);
    }

    /// By how much it would exceed its allowance if it took so much more.
    pub(crate) fn overdraft(&self, more: usize) -> usize {
        (self.bytes() + more).saturating_sub(self.allowance.load(Relaxed))
    }

    /// Marks the query as failed, for want of so much more memory. There is no way back.
    pub(crate) fn cancel(&self, more: usize) {
        self.wanted.fetch_max(self.bytes() + more, Relaxed);
        self.is_cancelled.store(true, SeqCst);
    }

    /// Marks the query as failed for another reason, unless it has already failed.
    pub(crate) fn stop(&self, reason: SqlError) {
        if !self.is_cancelled() {
            self.reason.get_or_init(|| reason);
            self.is_cancelled.store(true, SeqCst);
        }
    }

    pub(crate) fn reason(&self) -> Option<SqlError> {
        charge_to_process(|| self.reason.get().cloned())
    }

    pub(crate) fn is_cancelled(&self) -> bool {
        self.is_cancelled.load(SeqCst)
    }

    pub(crate) fn wanted(&self) -> usize {
        self.wanted.load(Relaxed)
    }
}

pub(crate) fn charging<T>(allocations: Option<&Arc<QueryAllocations>>, work: impl FnOnce() -> T) -> T {
    struct Restore(*const QueryAllocations, Room);
    impl Drop for Restore {
        fn drop(&mut self) {
            fill_room(|_| 0);
            PAYER.set(self.0);
            ROOM.set(self.1);
        }
    }
    let _restore = Restore(PAYER.replace(allocations.map_or(null(), Arc::as_ptr)), ROOM.replace(Room::NONE));
    work()
}

/// For changing what belongs to the process, such as a cache, and not to the query that happened to miss it.
/// Nothing is charged to that query, and no allocation is refused.
pub fn charge_to_process<T>(work: impl FnOnce() -> T) -> T {
    charging(None, work)
}

pub(crate) fn payer() -> Option<Arc<QueryAllocations>> {
    let payer = PAYER.get();
    // SAFETY: `charging` borrows the `Arc` that this came from.
    (!payer.is_null()).then(|| unsafe {
        Arc::increment_strong_count(payer);
        Arc::from_raw(payer)
    })
}

#[inline]
pub(crate) fn is_payer_cancelled() -> bool {
    // SAFETY: `charging` borrows the `Arc` that this came from.
    unsafe { PAYER.get().as_ref() }.is_some_and(QueryAllocations::is_cancelled)
}

#[inline]
fn covers_a_point(block: *mut u8, bytes: usize) -> bool {
    block.addr().wrapping_neg() % SAMPLE_BYTES < bytes
}

fn entry(block: *mut u8) -> &'static AtomicPtr<QueryAllocations> {
    &OWNERS[block.addr().div_ceil(SAMPLE_BYTES) % OWNERS.len()]
}

#[inline]
pub(crate) fn taken(block: *mut u8, bytes: usize) {
    if covers_a_point(block, bytes) {
        charge(block, bytes.max(SAMPLE_BYTES));
    }
}

/// Call it while the block's address cannot yet be given out again.
#[inline]
pub(crate) fn freeing(block: *mut u8, bytes: usize) {
    if covers_a_point(block, bytes) {
        discharge(block, bytes.max(SAMPLE_BYTES));
    }
}

#[inline(never)]
fn charge(block: *mut u8, bytes: usize) {
    let Some(allocations) = payer().filter(|_| !block.is_null()) else { return };
    allocations.bytes.fetch_add(bytes as isize, Relaxed);
    fill_room(|filled| filled + bytes);
    credit(entry(block).swap(Arc::into_raw(allocations).cast_mut(), AcqRel), bytes);
}

#[inline(never)]
fn discharge(block: *mut u8, bytes: usize) {
    fill_room(|filled| filled.saturating_sub(bytes));
    credit(entry(block).swap(null_mut(), AcqRel), bytes);
}

fn credit(owner: *mut QueryAllocations, bytes: usize) {
    if !owner.is_null() {
        // SAFETY: an entry holds one count of its `Arc`, and the swap that emptied it gave that to this thread alone.
        unsafe { Arc::from_raw(owner) }.bytes.fetch_sub(bytes as isize, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_is_charged_as_it_grows_and_credited_by_whichever_thread_frees_it() {
        let allocations = Arc::default();
        let (mut block, _cached) = charging(Some(&allocations), || {
            (Vec::<u8>::with_capacity(1 << 20), charge_to_process(|| vec![1u8; 1 << 20]))
        });
        charging(Some(&allocations), || block.reserve_exact(3 << 20));
        assert_eq!(allocations.bytes(), 3 << 20);
        std::thread::spawn(move || drop(block)).join().unwrap();
        assert_eq!((allocations.bytes(), Arc::strong_count(&allocations)), (0, 1));
    }

    #[test]
    fn small_blocks_of_any_size_are_charged_about_what_they_take() {
        for bytes in [24, 100, 1000, 4096, 20_000, 65_536] {
            let allocations = Arc::default();
            let mut blocks = Vec::with_capacity((64 << 20) / bytes);
            charging(Some(&allocations), || blocks.resize_with((64 << 20) / bytes, || Vec::<u8>::with_capacity(bytes)));
            assert!(
                (52 << 20..96 << 20).contains(&allocations.bytes()),
                "{} for blocks of {bytes}",
                allocations.bytes()
            );
            std::thread::spawn(move || drop(blocks)).join().unwrap();
            assert_eq!((allocations.bytes(), Arc::strong_count(&allocations)), (0, 1));
        }
    }
}
