//! Stops a query at an allocation, wherever that is made: in our code or in a library's.
//!
//! The guard refuses a block by returning null, as any allocator may. Rust then calls [`on_failed_allocation`], which
//! unwinds the query's task instead of ending the process. That frees what the task held, and the query fails with 53200.
//!
//! Unwinding may leave whatever was being changed half done. That is harmless if it belongs to the query alone, and
//! not if it is a link's queue or a table's list of files. So a block is refused only in work that has been marked as
//! [`refusable`], such as an expression, a sort or the packing of a message. Even there, none is refused in a part
//! inside [`sharing_state`] or [`crate::charge_to_process`], or while the thread is unwinding.
//!
//! The standard library's collections survive a refusal, with one exception, for which see [`is_safe_point`].
//!
//! Invariant: a query is marked as cancelled before it is unwound. After that, refusable work does not begin, and
//! what had begun returns nothing. So a worker that meets what another left half done cannot make rows of it, and
//! nor can one that catches the unwinding or ignores the failure of a `try_reserve`.

use std::alloc::Layout;
use std::cell::Cell;
use std::ops::RangeInclusive;
use std::panic::resume_unwind;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

use crate::owners::{self, QueryAllocations};

/// The sizes that an inner node of a `BTreeMap` may have, with entries of up to 1.4 kB.
const INNER_NODE_BYTES: RangeInclusive<usize> = 112..=16 << 10;
/// More blocks than one insertion takes, which is one for each level of the tree.
const REMEMBERED_BLOCKS: usize = 32;

thread_local! {
    /// The sizes of the last blocks that a cancelled query was granted for want of a safe point.
    static GRANTED: Cell<Option<[usize; REMEMBERED_BLOCKS]>> = const { Cell::new(None) };
    static IS_REFUSABLE: Cell<bool> = const { Cell::new(false) };
    static HAS_PARKED: Cell<bool> = const { Cell::new(false) };
}

/// What a refused task is unwound with. Whoever catches it learns the rest from the account.
struct Refused;

/// Does work that may be unwound at any allocation. It must change nothing that outlives the query, except
/// [`crate::charge_to_process`].
#[inline]
pub fn refusable<T>(work: impl FnOnce() -> T) -> T {
    if !HAS_PARKED.get() {
        park_once();
    }
    unwind_if_cancelled();
    let result = with_flag(true, work);
    unwind_if_cancelled();
    result
}

/// The first time that a thread waits, `parking_lot` may allocate while it has locked the table that all of the process's
/// locks wait in. A refusal then would leave that locked for good.
#[cold]
fn park_once() {
    HAS_PARKED.set(true);
    Condvar::new().wait_for(&mut Mutex::new(()).lock(), Duration::ZERO);
}

/// Inside [`refusable`] work, does a part that uses what queries share, such as the network. It is still charged.
#[inline]
pub fn sharing_state<T>(work: impl FnOnce() -> T) -> T {
    with_flag(false, work)
}

#[inline]
fn with_flag<T>(is_refusable: bool, work: impl FnOnce() -> T) -> T {
    struct Restore(bool);
    impl Drop for Restore {
        fn drop(&mut self) {
            IS_REFUSABLE.set(self.0);
        }
    }
    let _restore = Restore(IS_REFUSABLE.replace(is_refusable));
    work()
}

/// The allocations of the query that the next block would be for, if the block may be refused.
pub(crate) fn candidate() -> Option<Arc<QueryAllocations>> {
    let may_unwind = IS_REFUSABLE.get() && !std::thread::panicking();
    may_unwind.then(owners::payer).flatten()
}

/// Whether a query that is to be stopped can be unwound at this block. If not, it gets the block, and must ask again at
/// every block until it is stopped.
///
/// A `BTreeMap` that splits a leaf takes the new leaf before it changes anything, but the inner nodes afterwards, and
/// it ends the process if one of those is refused. An inner node is larger than a leaf and closely follows one. So a
/// block that might be one is refused only if none of the last blocks was smaller.
pub(crate) fn is_safe_point(layout: Layout) -> bool {
    let mut granted = GRANTED.take().unwrap_or_default();
    let might_be_a_node = layout.align() >= align_of::<usize>() && INNER_NODE_BYTES.contains(&layout.size());
    if !might_be_a_node || granted.iter().all(|&earlier| earlier >= layout.size()) {
        return true;
    }
    granted.rotate_right(1);
    granted[0] = layout.size();
    GRANTED.set(Some(granted));
    false
}

pub(crate) fn is_seeking_a_safe_point() -> bool {
    GRANTED.get().is_some()
}

/// For a thread that has gone on to another query.
pub(crate) fn stop_seeking() {
    GRANTED.set(None);
}

pub(crate) fn unwind_if_cancelled() {
    if owners::is_payer_cancelled() && !std::thread::panicking() {
        resume_unwind(Box::new(Refused));
    }
}

/// Call it once, before any block is refused.
pub(crate) fn set_hooks() {
    std::alloc::set_alloc_error_hook(on_failed_allocation);
    // Arrow panics by itself when it gets no block. That is no bug, and printing a backtrace would take more memory.
    let usual = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        // One that is about to end the process must leave its trace, though.
        if !owners::is_payer_cancelled() || !panic.can_unwind() {
            usual(panic);
        }
    }));
}

/// If this returns, the kernel itself had no memory, and the process ends as usual.
fn on_failed_allocation(layout: Layout) {
    unwind_if_cancelled();
    eprintln!("memory allocation of {} bytes failed", layout.size());
}
