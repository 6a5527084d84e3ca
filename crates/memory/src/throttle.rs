//! Memory for the work that comes before a statement is admitted, such as gathering statistics and listing files.
//!
//! Admission knows nothing of it, so there could be as much of it at once as there are sessions. Each piece therefore says
//! first how much it may take, and waits its turn for that.
//!
//! Invariant: whoever waits holds no room of the same throttle, so every wait ends once the pieces ahead of it have.

use std::cell::Cell;
use std::sync::Arc;

use model::{Result, SqlError, SqlState};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{Account, Broker, heap, watching};

const UNIT_BYTES: usize = 1 << 10;

/// Lets pieces of work run together while they stay within a number of bytes. One that needs more runs alone.
pub struct Throttle {
    broker: Arc<Broker>,
    free: Arc<Semaphore>,
    units: u32,
}

/// The right to so many bytes, which the ledger counts as claimed, so that queries borrow less.
pub struct Permit {
    _claim: Account,
    _units: OwnedSemaphorePermit,
}

impl Throttle {
    pub fn new(broker: Arc<Broker>, bytes: usize) -> Arc<Throttle> {
        let units = u32::try_from(bytes / UNIT_BYTES).unwrap_or(u32::MAX);
        Arc::new(Throttle { broker, free: Arc::new(Semaphore::new(units as usize)), units })
    }

    /// First come, first served.
    pub async fn reserve(&self, bytes: usize) -> Permit {
        let units = bytes.div_ceil(UNIT_BYTES).min(self.units as usize);
        let _units = self.free.clone().acquire_many_owned(units as u32).await.expect("the semaphore is never closed");
        Permit { _claim: self.broker.account(units * UNIT_BYTES, false), _units }
    }
}

/// For work whose size is not known ahead. Gives it up at a [`crate::pause`] once it holds more than `bytes`, and returns
/// `None`. The caller then reserves for the worst case, and starts it again.
pub fn if_small<T>(bytes: usize, work: impl FnOnce() -> Result<T>) -> Result<Option<T>> {
    let limit = heap::net_bytes() + bytes as i64;
    let is_large = Cell::new(false);
    let check = || {
        is_large.set(is_large.get() || heap::net_bytes() > limit);
        if is_large.get() { Err(SqlError::new(SqlState::OUT_OF_MEMORY, "out of memory")) } else { Ok(()) }
    };
    let outcome = watching(&check, work);
    if is_large.get() { Ok(None) } else { outcome.map(Some) }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Waker};

    use super::*;

    #[test]
    fn a_piece_that_is_larger_than_the_whole_waits_and_then_runs_alone() {
        let broker = Broker::unguarded(64 << 20, std::env::temp_dir());
        let throttle = Throttle::new(broker.clone(), 8 << 20);
        let context = &mut Context::from_waker(Waker::noop());
        let small = pin!(throttle.reserve(1 << 20)).poll(context);
        let mut large = pin!(throttle.reserve(20 << 20));
        assert!(small.is_ready() && large.as_mut().poll(context).is_pending());
        drop(small);
        let large = large.poll(context);
        assert!(large.is_ready() && pin!(throttle.reserve(1)).poll(context).is_pending());
        assert_eq!(broker.claimed_bytes(), 8 << 20);
    }

    #[test]
    fn only_large_work_is_given_up() {
        let list = |items| (0..items).map(|_| crate::check_is_wanted().map(|()| vec![1u8; 1024])).collect();
        let length = |items| if_small::<Vec<_>>(1 << 20, || list(items)).unwrap().map(|list| list.len());
        assert_eq!((length(100), length(10_000)), (Some(100), None));
    }
}
