//! Stops a query at an allocation, wherever that is made: in our code or in a library's.
//!
//! The guard refuses a block by returning null, as any allocator may. Rust then calls [`on_failed_allocation`], which
//! unwinds the query's task instead of ending the process. That frees what the task held, and the query fails with 53200.
//!
//! Unwinding may leave whatever was being changed half done. That is harmless if it belongs to the query alone, and
//! not if it is a link's queue or a table's list of files. So what may be refused depends on where a thread is.
//!
//! | The thread is | It may be refused |
//! |---|---|
//! | in [`refusable`] work, such as an expression or a sort | any block |
//! | elsewhere in a query's step, such as a motion or a write | an oversize block, which is a copy of some row |
//! | working for no query, or [`crate::on_the_house`], or unwinding | nothing |
//!
//! Invariant: a query is marked as cancelled before it is unwound, and refusable work that ends after that returns
//! nothing. So a worker that meets what another left half done cannot make rows of it.

use std::alloc::Layout;
use std::cell::Cell;
use std::panic::resume_unwind;
use std::sync::Arc;

use crate::OVERSIZE_BYTES;
use crate::owners::{self, Tab};

thread_local! {
    static IS_REFUSABLE: Cell<bool> = const { Cell::new(false) };
}

/// What a refused task is unwound with. Whoever catches it learns the rest from the account.
struct Refused;

/// Does work that may be unwound at any allocation. It must change nothing that outlives the query, except
/// [`crate::on_the_house`].
#[inline]
pub fn refusable<T>(work: impl FnOnce() -> T) -> T {
    let result = with_flag(true, work);
    unwind_if_cancelled();
    result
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

/// The tab of the query that a block of this size would be for, if the block may be refused.
pub(crate) fn candidate(bytes: usize) -> Option<Arc<Tab>> {
    let may_unwind = (IS_REFUSABLE.get() || bytes > OVERSIZE_BYTES) && !std::thread::panicking();
    may_unwind.then(owners::payer).flatten()
}

fn unwind_if_cancelled() {
    if owners::is_payer_cancelled() && !std::thread::panicking() {
        resume_unwind(Box::new(Refused));
    }
}

/// If this returns, the kernel itself had no memory, and the process ends as usual.
pub(crate) fn on_failed_allocation(layout: Layout) {
    unwind_if_cancelled();
    eprintln!("memory allocation of {} bytes failed", layout.size());
}
