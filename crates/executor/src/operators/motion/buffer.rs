//! The rows that wait to be sent on one leg of a redistribution. A site's workers share it.
//!
//! A message costs system calls and wake-ups at both ends, whatever its size. So there is one buffer, and not one for each
//! worker, and it grows with spare memory. The worker that fills it takes it away to send, while the others begin the next.
//!
//! Invariant: each worker sorts one buffer at a time, and a buffer passes its assured size only by borrowing. So the memory
//! that cannot be refused is that size for each worker.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use memory::{Account, Reservation};
use model::Result;
use parking_lot::Mutex;

use super::sizing::BufferLimits;
use crate::rowset::scatter::{AddressedRows, Scatter};

pub struct RowBuffer {
    limits: BufferLimits,
    memory: Account,
    filling: Mutex<Filling>,
    /// The bytes of the full buffers that were not borrowed.
    under_way: Arc<AtomicUsize>,
}

struct Filling {
    /// How many may still add rows.
    workers: usize,
    rows: Scatter,
    /// All that have ever been added.
    added_rows: usize,
    borrowed: Reservation,
    /// Covers whatever is not borrowed, of these rows and of the full buffers.
    held: Reservation,
}

/// Rows that a worker is sending. Their memory is counted until this is dropped.
pub struct FullBuffer {
    pub rows: Scatter,
    _borrowed: Reservation,
    unborrowed_bytes: usize,
    under_way: Arc<AtomicUsize>,
}

impl RowBuffer {
    pub fn new(limits: BufferLimits, workers: usize, memory: &Account) -> Self {
        let filling = Filling {
            workers,
            rows: Scatter::default(),
            added_rows: 0,
            borrowed: memory.reservation(),
            held: memory.reservation(),
        };
        Self { limits, memory: memory.clone(), filling: Mutex::new(filling), under_way: Arc::default() }
    }

    /// Returns all the rows if they must now be sent.
    pub fn add(&self, rows: AddressedRows) -> Result<Option<FullBuffer>> {
        let BufferLimits { min_bytes, assured_bytes, max_bytes, .. } = self.limits;
        let filling = &mut *self.filling.lock();
        let enough_rows = self.limits.enough_rows(filling.added_rows);
        filling.rows.hold(rows);
        let Filling { rows, borrowed, held, .. } = filling;
        let may_grow = rows.bytes() < max_bytes && rows.rows() < enough_rows;
        let has_room = rows.bytes() < min_bytes
            || may_grow && rows.bytes() < assured_bytes + borrowed.size()
            || may_grow && !borrowed.should_yield() && borrowed.try_resize(rows.bytes());
        grow(held, self.under_way.load(Relaxed) + rows.bytes().saturating_sub(borrowed.size()))?;
        Ok((!has_room).then(|| self.empty(filling)))
    }

    /// For a worker whose input has ended: returns its share of the rows, if that is at least `min_bytes` and there is
    /// memory to spare. The other workers, which end at about the same time, would otherwise idle while one sent them all.
    pub fn take_share(&self, min_bytes: usize) -> Option<FullBuffer> {
        let filling = &mut *self.filling.lock();
        let share = filling.rows.bytes() / filling.workers;
        filling.workers -= 1;
        let mut borrowed = self.memory.reservation();
        (filling.workers > 0 && share >= min_bytes && borrowed.try_resize(share)).then(|| FullBuffer {
            rows: filling.rows.split_off_oldest(share),
            _borrowed: borrowed,
            unborrowed_bytes: 0,
            under_way: self.under_way.clone(),
        })
    }

    /// Returns whatever rows there are.
    pub fn take(&self) -> FullBuffer {
        self.empty(&mut self.filling.lock())
    }

    fn empty(&self, filling: &mut Filling) -> FullBuffer {
        let rows = std::mem::take(&mut filling.rows);
        filling.added_rows += rows.rows();
        let borrowed = std::mem::replace(&mut filling.borrowed, self.memory.reservation());
        let unborrowed_bytes = rows.bytes().saturating_sub(borrowed.size());
        self.under_way.fetch_add(unborrowed_bytes, Relaxed);
        FullBuffer { rows, _borrowed: borrowed, unborrowed_bytes, under_way: self.under_way.clone() }
    }
}

impl Drop for FullBuffer {
    fn drop(&mut self) {
        self.under_way.fetch_sub(self.unborrowed_bytes, Relaxed);
    }
}

/// A buffer refills as soon as it is sent, so its memory is kept rather than asked for again.
pub fn grow(held: &mut Reservation, bytes: usize) -> Result<()> {
    if bytes > held.size() { held.require(bytes) } else { Ok(()) }
}
