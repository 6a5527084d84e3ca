//! Lets code that has no account at hand ask before it makes something large.
//!
//! A refused allocation ends its query, whereas an operator that asks first can try again with fewer rows.
//! So a thread knows whose work it is doing. Whatever is about to make or pass on an oversize value calls
//! [`make_room`], which reserves for all of those copies, or fails that query alone.
//!
//! Invariant: what [`make_room`] reserves is released when the step ends, so only running threads hold any.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use model::Result;
use model::batch::BATCH_BYTES;

use crate::{Account, owners};

/// Batches up to this size are paid for out of what a process does not lend.
pub const OVERSIZE_BYTES: usize = 4 * BATCH_BYTES;
/// How many copies an operator makes of a row at once: to send one, it is flattened, packed and framed.
const COPIES: usize = 3;

/// A process of 256 MiB has no room for two steps that handle a value of this size at once.
pub const HUGE_BYTES: usize = 16 << 20;
/// How long one of those waits for the others, and how often it looks.
const MAX_WAIT: Duration = Duration::from_secs(10);
const WAIT_POLL: Duration = Duration::from_millis(5);

struct Step {
    account: Account,
    scratch: usize,
}

impl Drop for Step {
    fn drop(&mut self) {
        if self.scratch > 0 {
            self.account.release_scratch(self.scratch);
        }
    }
}

thread_local! {
    static STEP: RefCell<Option<Step>> = const { RefCell::new(None) };
}

impl Account {
    /// Does some of this account's work, without waiting. Its blocks, and any room that it makes, are charged here.
    /// If the guard refuses a block of [`crate::refusable`] work this unwinds, and [`Account::cancellation`] then has the error.
    pub fn step<T>(&self, work: impl FnOnce() -> T) -> T {
        struct Restore(Option<Step>);
        impl Drop for Restore {
            fn drop(&mut self) {
                STEP.replace(self.0.take());
            }
        }
        let _restore = Restore(STEP.replace(Some(Step { account: self.clone(), scratch: 0 })));
        owners::charging(self.allocations(), work)
    }
}

/// The account whose step this thread is doing.
pub fn current_account() -> Option<Account> {
    STEP.with_borrow(|step| step.as_ref().map(|step| step.account.clone()))
}

/// Call it before making or handling a value or a batch of this many bytes. Outside a step it does nothing.
#[inline]
pub fn make_room(bytes: usize) -> Result<()> {
    if bytes <= OVERSIZE_BYTES { Ok(()) } else { reserve_scratch(bytes) }
}

#[cold]
fn reserve_scratch(bytes: usize) -> Result<()> {
    STEP.with_borrow_mut(|step| {
        let Some(step) = step else { return Ok(()) };
        // In whole batches, so that a value that grows byte by byte does not ask each time.
        let more = (bytes.next_multiple_of(BATCH_BYTES) * COPIES).saturating_sub(step.scratch);
        if more > 0 {
            // A step that holds no room yet can wait for those that do, as when one sends a row and another stores it.
            let give_up_at = (bytes >= HUGE_BYTES && step.scratch == 0).then(|| Instant::now() + MAX_WAIT);
            loop {
                let may_wait = give_up_at.is_some_and(|at| Instant::now() < at) && step.account.holds_scratch();
                match step.account.reserve_scratch(more) {
                    Err(_) if may_wait && step.account.cancellation().is_none() => std::thread::sleep(WAIT_POLL),
                    outcome => break outcome?,
                }
            }
            step.scratch += more;
            owners::prepay(more);
        }
        Ok(())
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Broker;

    #[test]
    fn room_is_refused_to_a_query_that_already_holds_much_and_lasts_only_for_the_step() {
        let broker = Broker::unguarded(64 << 20, std::env::temp_dir());
        let account = broker.account(0, false);
        account.step(|| make_room(16 << 20)).unwrap();
        assert_eq!(broker.claimed_bytes(), 0);
        let _unreserved = account.step(|| std::hint::black_box(Vec::<u8>::with_capacity(20 << 20)));
        assert!(account.step(|| make_room(16 << 20)).is_err());
    }

    #[test]
    fn copies_for_which_room_was_made_count_once_and_still_count_after_the_step() {
        let broker = Broker::unguarded(64 << 20, std::env::temp_dir());
        let account = broker.account(0, false);
        let block = |mebibytes: usize| std::hint::black_box(Vec::<u8>::with_capacity(mebibytes << 20));
        let claimed_mebibytes = || account.check().map(|_| broker.claimed_bytes() >> 20).unwrap();
        let _kept = account.step(|| {
            make_room(10 << 20).unwrap();
            drop(block(25));
            let kept = block(20);
            assert_eq!(claimed_mebibytes(), 30);
            let _beyond_the_room = block(15);
            assert_eq!(claimed_mebibytes(), 35);
            kept
        });
        assert_eq!(claimed_mebibytes(), 20);
    }
}
