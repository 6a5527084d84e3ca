//! Charges each large block to the query whose thread asked for it, until some thread frees it.
//!
//! Operators reserve what they mean to keep, but not the batches that pass between them, and they can be wrong. This
//! count cannot. A block is often freed by another thread than took it, so its owner is looked up by its address.
//! Small blocks are left out: they are nearly all of the calls, and little of the memory.
//! So are blocks for which a running [`crate::step`] has made room, until it ends, or they would count twice.

use std::cell::Cell;
use std::ptr::{null, null_mut};
use std::sync::Arc;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::sync::atomic::{AtomicIsize, AtomicPtr};

/// No column of a batch is larger, unless it is text. No two larger blocks start in one stretch of this length.
const SMALL_BYTES: usize = 64 << 10;

/// Blocks that are 64 GiB apart share an entry, and then one may be credited to the other's owner.
/// Only the pages of this table that are touched take memory.
static OWNERS: [AtomicPtr<Tab>; 1 << 20] = [const { AtomicPtr::new(null_mut()) }; 1 << 20];

thread_local! {
    /// Null, or from an `Arc` that outlives its time here.
    static PAYER: Cell<*const Tab> = const { Cell::new(null()) };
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

/// Moves bytes from the payer's tab to its room, or back, so that as nearly as possible `filled` of them are there.
fn fill_room(filled: impl FnOnce(usize) -> usize) {
    let before = ROOM.get();
    // SAFETY: `charging` borrows the `Arc` that this came from.
    if let Some(tab) = unsafe { PAYER.get().as_ref() }.filter(|_| before.made > 0) {
        let filled = filled(before.filled).min(before.made);
        ROOM.set(Room { filled, ..before });
        tab.0.fetch_add(before.filled as isize - filled as isize, Relaxed);
    }
}

/// The bytes in one owner's large blocks.
#[derive(Default)]
pub(crate) struct Tab(AtomicIsize);

impl Tab {
    pub(crate) fn bytes(&self) -> usize {
        self.0.load(Relaxed).max(0) as usize
    }
}

pub(crate) fn charging<T>(tab: Option<&Arc<Tab>>, work: impl FnOnce() -> T) -> T {
    struct Restore(*const Tab, Room);
    impl Drop for Restore {
        fn drop(&mut self) {
            fill_room(|_| 0);
            PAYER.set(self.0);
            ROOM.set(self.1);
        }
    }
    let _restore = Restore(PAYER.replace(tab.map_or(null(), Arc::as_ptr)), ROOM.replace(Room::NONE));
    work()
}

/// For filling a cache, which belongs to the process and not to the query that happened to miss it.
pub fn on_the_house<T>(work: impl FnOnce() -> T) -> T {
    charging(None, work)
}

fn entry(block: *mut u8) -> &'static AtomicPtr<Tab> {
    &OWNERS[block.addr() / SMALL_BYTES % OWNERS.len()]
}

#[inline]
pub(crate) fn taken(block: *mut u8, bytes: usize) {
    if bytes <= SMALL_BYTES || block.is_null() || PAYER.get().is_null() {
        return;
    }
    // SAFETY: `charging` borrows the `Arc` that this came from.
    let tab = unsafe {
        Arc::increment_strong_count(PAYER.get());
        Arc::from_raw(PAYER.get())
    };
    tab.0.fetch_add(bytes as isize, Relaxed);
    fill_room(|filled| filled + bytes);
    credit(entry(block).swap(Arc::into_raw(tab).cast_mut(), AcqRel), bytes);
}

/// Call it while the block's address cannot yet be given out again.
#[inline]
pub(crate) fn freeing(block: *mut u8, bytes: usize) {
    if bytes > SMALL_BYTES {
        fill_room(|filled| filled.saturating_sub(bytes));
        credit(entry(block).swap(null_mut(), AcqRel), bytes);
    }
}

fn credit(owner: *mut Tab, bytes: usize) {
    if !owner.is_null() {
        // SAFETY: an entry holds one count of its `Arc`, and the swap that emptied it gave that to this thread alone.
        unsafe { Arc::from_raw(owner) }.0.fetch_sub(bytes as isize, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_is_charged_as_it_grows_and_credited_by_whichever_thread_frees_it() {
        let tab = Arc::default();
        let (mut block, _cached) =
            charging(Some(&tab), || (Vec::<u8>::with_capacity(1 << 20), on_the_house(|| vec![1u8; 1 << 20])));
        charging(Some(&tab), || block.reserve_exact(3 << 20));
        assert_eq!(tab.bytes(), 3 << 20);
        std::thread::spawn(move || drop(block)).join().unwrap();
        assert_eq!((tab.bytes(), Arc::strong_count(&tab)), (0, 1));
    }
}
