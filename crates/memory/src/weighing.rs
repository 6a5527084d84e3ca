//! Reserves memory for a syntax tree or a plan by measuring ("weighing") what is allocated while it is built.
//!
//! A plan is made of many small blocks, by code that copies subtrees freely, and a short statement can make a huge
//! one. So nobody estimates: the heap counts what each thread takes and frees, and at each [`checkpoint`] the
//! reservation catches up with the difference. If it is refused the work is unwound, much as PostgreSQL jumps out
//! of `palloc`, which spares `Clone` and every rewrite an error path. Between checkpoints the work is
//! [`refusable`], so one that is missing costs fairness and not the cap.
//!
//! Invariant: work that is weighed does not wait, and changes nothing that outlives it.

use std::cell::{Cell, RefCell};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;

use model::{Result, SqlError};

use crate::heap::net_bytes;
use crate::owners::QueryAllocations;
use crate::{Account, Reservation, owners, preemption, refusable};

/// The reservation is kept this far ahead, so that few checkpoints have anything to do.
const STRIDE: i64 = 1 << 20;
const LEAP: i64 = 16 * STRIDE;

struct Measurement {
    reservation: Reservation,
    /// What [`net_bytes`] would be if the reservation were for nothing.
    baseline: i64,
}

thread_local! {
    static MEASUREMENT: RefCell<Option<Measurement>> = const { RefCell::new(None) };
    /// The [`net_bytes`] at which to reserve more, while something is being weighed.
    static NEXT_LOOK: Cell<Option<i64>> = const { Cell::new(None) };
}

impl Reservation {
    /// Becomes a reservation for the memory that `work` leaves allocated. It keeps its size until then, so
    /// work without checkpoints can start from an estimate. Calls do not nest.
    pub fn weigh<T>(self, work: impl FnOnce() -> Result<T>) -> Result<(T, Reservation)> {
        let allocations = Arc::<QueryAllocations>::default();
        let baseline = net_bytes();
        NEXT_LOOK.set(Some(baseline + STRIDE.max(self.size() as i64)));
        MEASUREMENT.set(Some(Measurement { reservation: self, baseline }));
        let outcome = catch_unwind(AssertUnwindSafe(|| owners::charging(Some(&allocations), || refusable(work))));
        NEXT_LOOK.set(None);
        let mut reservation = MEASUREMENT.take().expect("weighing does not nest").reservation;
        if allocations.is_cancelled() {
            let refusal = || reservation.refusal(allocations.wanted().saturating_sub(reservation.size()));
            return Err(allocations.reason().unwrap_or_else(refusal));
        }
        let made = match outcome.map_err(|unwound| unwound.downcast::<SqlError>()) {
            Ok(made) => made?,
            Err(Ok(refusal)) => return Err(*refusal),
            Err(Err(panic)) => resume_unwind(panic),
        };
        reservation.require((net_bytes() - baseline).max(0) as usize)?;
        Ok((made, reservation))
    }
}

impl Account {
    /// Does [`refusable`] work of a session, which fails with 53200 if the guard refuses it a block. Inside a query's
    /// step, or inside work that is being weighed, that pays and fails instead. The caller reserves what it keeps.
    pub fn guarded<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        if owners::payer().is_some() {
            return refusable(work);
        }
        let allocations = Arc::<QueryAllocations>::default();
        let outcome = catch_unwind(AssertUnwindSafe(|| owners::charging(Some(&allocations), || refusable(work))));
        if allocations.is_cancelled() {
            return Err(allocations.reason().unwrap_or_else(|| self.reservation().refusal(allocations.wanted())));
        }
        outcome.unwrap_or_else(|panic| resume_unwind(panic))
    }
}

/// Unwinds the work that is being weighed, if there is any and it has outgrown what it may have. Every so many
/// calls are also a [`crate::preemption_point`].
#[inline]
pub fn checkpoint() {
    if NEXT_LOOK.get().is_some_and(|next| net_bytes() > next) {
        catch_up();
    }
    preemption::count_checkpoint();
}

/// What is reserved for the work that is being weighed.
pub(crate) fn reserved_bytes() -> usize {
    MEASUREMENT.with_borrow(|measurement| measurement.as_ref().map_or(0, |it| it.reservation.size()))
}

/// Reserves for a step of the work that has no checkpoints and takes up to `bytes`, such as a call into C.
pub fn reserve_ahead(bytes: usize) -> Result<()> {
    let needed = net_bytes().saturating_add(bytes.try_into().unwrap_or(i64::MAX / 2));
    if NEXT_LOOK.get().is_none_or(|next| needed <= next) {
        return Ok(());
    }
    MEASUREMENT.with_borrow_mut(|measurement| {
        let Measurement { reservation, baseline } = measurement.as_mut().expect("something is being weighed");
        reservation.require(needed.saturating_sub(*baseline) as usize)?;
        reservation.check_headroom(bytes)
    })?;
    NEXT_LOOK.set(Some(needed));
    Ok(())
}

#[cold]
fn catch_up() {
    let reserved = MEASUREMENT.with_borrow_mut(|measurement| {
        let Measurement { reservation, baseline } = measurement.as_mut().expect("something is being weighed");
        let next = net_bytes() + STRIDE;
        // A leap is a vector that has doubled. Before the next look it may fill up, and be copied in doubling again.
        let leap = net_bytes() - NEXT_LOOK.get().unwrap_or(next);
        if leap > LEAP {
            reservation.check_headroom(3 * leap as usize)?;
        }
        reservation.require((next - *baseline) as usize).map(|()| next)
    });
    NEXT_LOOK.set(reserved.as_ref().ok().copied());
    if let Err(refusal) = reserved {
        resume_unwind(Box::new(refusal));
    }
}

#[cfg(test)]
mod tests {
    use model::SqlState;

    use super::*;

    fn list(items: usize) -> Result<Vec<Vec<u8>>> {
        Ok((0..items).inspect(|_| checkpoint()).map(|_| vec![1; 1024]).collect())
    }

    #[test]
    fn what_is_kept_is_reserved_and_what_was_freed_is_not() {
        let work = || list(5000).map(std::hint::black_box).map(drop).and_then(|()| list(1000));
        let (_list, reservation) = Account::standalone(64 << 20).reservation().weigh(work).unwrap();
        assert_eq!(reservation.size() / 100_000, 10);
    }

    #[test]
    fn endless_work_is_stopped() {
        let endless = || (0..).map(|_| list(100)).collect::<Result<Vec<_>>>();
        let outcome = Account::standalone(8 << 20).reservation().weigh(endless);
        assert_eq!(outcome.err().map(|error| error.state), Some(SqlState::OUT_OF_MEMORY));
    }
}
