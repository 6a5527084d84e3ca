//! What the operators share: ways to compare rows, to size their batches, and to hold more of them than memory can.

pub mod block;
pub mod bucket_queue;
pub mod buckets;
pub mod coalesce;
pub mod columns;
pub mod interner;
pub mod key;
pub mod oversize;
pub mod partition_store;
pub mod placement;
pub mod projection;

#[cfg(test)]
pub mod samples;
pub mod scatter;
pub mod short_text;
pub mod spool;
pub mod tag_table;
pub mod tags;
pub mod tape;
pub mod weights;

use memory::Reservation;
use model::Result;
pub use model::copying::prefetch;

/// Asks to hold `bytes`. Up to `floor`, which an operator needs to make progress, the answer is yes or an error.
pub fn may_hold(reservation: &mut Reservation, bytes: usize, floor: usize) -> Result<bool> {
    if bytes <= floor {
        reservation.require(bytes)?;
        return Ok(true);
    }
    Ok(reservation.try_resize(bytes) && !reservation.should_yield())
}

/// Multiplies, and folds the halves of the product together, so that every bit depends on every bit of `value`.
#[inline(always)]
pub fn mix(value: u64) -> u64 {
    let product = u128::from(value ^ 0x2d35_8dcc_aa6c_78a5) * 0x9e37_79b9_7f4a_7c15;
    (product >> 64) as u64 ^ product as u64
}

/// Chooses among so many partitions by the high bits of a product: consecutive integers differ too regularly in [`mix`] alone.
#[inline(always)]
pub fn one_of(partitions: usize, hash: u64) -> u16 {
    (((hash.wrapping_mul(0xd6e8_feb8_6659_fd93) >> 48) as u32 * partitions as u32) >> 16) as u16
}

/// So many rows' worth of scattered cache lines can be asked for, and still be in the first cache when they are used.
pub const CACHED_ROWS: usize = 256;
