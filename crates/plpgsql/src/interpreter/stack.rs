//! Bounds the stack that nested blocks and calls take, and reserves it.
//!
//! The polls of their futures nest, and between two of them may lie the evaluation of a deep expression, which never
//! looks at its stack. So the depth is measured in bytes, and each level is left room for the deepest expression.
//!
//! Invariant: only the first levels run on a thread's own stack, whose pages are never given back.

use std::cell::Cell;
use std::task::Poll;

use futures::FutureExt;
use futures::future::BoxFuture;
use memory::{Account, Reservation};
use model::{Result, SqlError};

use super::too_deep;

/// So much of a thread's own stack is used, without a reservation.
const SHALLOW_BYTES: usize = 4 << 20;
const MAX_BYTES: usize = 128 << 20;
/// A statement at any level has nearly as much stack as a client's own statement has on its thread.
const RED_ZONE_BYTES: usize = 56 << 20;
/// Only the pages that are touched are resident.
const SEGMENT_BYTES: usize = 128 << 20;

#[derive(Clone, Copy)]
struct Level {
    /// What the levels around this one take, in all segments.
    used: usize,
    /// What was left of its segment when it began.
    left: usize,
}

thread_local! {
    static INNERMOST: Cell<Option<Level>> = const { Cell::new(None) };
}

struct Restore(Option<Level>);

impl Drop for Restore {
    fn drop(&mut self) {
        INNERMOST.set(self.0);
    }
}

fn left() -> usize {
    stacker::remaining_stack().unwrap_or(0)
}

/// Fails with 54001 or 53200 if the work would begin too deep. Once begun, it is never cut short.
pub(super) fn on_a_deep_stack<'a, T: 'a, E: From<SqlError> + 'a>(
    memory: Account,
    work: impl Future<Output = Result<T, E>> + Send + 'a,
) -> BoxFuture<'a, Result<T, E>> {
    let mut work = Box::pin(work);
    let mut reserved: Option<Reservation> = None;
    std::future::poll_fn(move |task| {
        let outer = INNERMOST.get();
        let before = outer.map_or(0, |outer| outer.used);
        let used = outer.map_or(0, |outer| outer.used + outer.left.saturating_sub(left()));
        if used > SHALLOW_BYTES && reserved.is_none() {
            match if used > MAX_BYTES { Err(too_deep()) } else { memory.require(used - before) } {
                Ok(reservation) => reserved = Some(reservation),
                Err(error) => return Poll::Ready(Err(error.into())),
            }
        }
        reserved.get_or_insert_with(|| memory.reservation());
        let poll = || {
            let _restore = Restore(INNERMOST.replace(Some(Level { used, left: left() })));
            work.as_mut().poll(task)
        };
        if before <= SHALLOW_BYTES && used > SHALLOW_BYTES {
            // What a deep expression has left here could not be given back from the other segment.
            memory::trim_stack();
            stacker::grow(SEGMENT_BYTES, poll)
        } else {
            stacker::maybe_grow(RED_ZONE_BYTES, SEGMENT_BYTES, poll)
        }
    })
    .boxed()
}
