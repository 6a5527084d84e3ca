//! Remembers where the parts of a long value are, when row after row looks into that same value.
//!
//! An array or a `jsonb` has no directory, so finding one part means walking from its start. Over all the rows that
//! share a constant or a subquery's value, that would take the product of their number and its length.
//!
//! Invariant: a value is known by its address, and an index keeps the value's buffer alive, so no other can have that.

use std::sync::Arc;

use memory::CacheRoom;
use parking_lot::Mutex;

use crate::vector::cell::View;

const LONG_BYTES: usize = 8 << 10;
/// Making an index costs no more than about so many walks.
const WALKS_BEFORE_INDEX: usize = 64;

/// The long value that a call has met last.
#[derive(Default)]
pub struct LastValue(Mutex<RepeatCount>);

#[derive(Default)]
struct RepeatCount {
    /// Its address and its length.
    place: (usize, usize),
    count: usize,
    index: Option<Arc<ValueIndex>>,
}

pub struct ValueIndex {
    /// Each function arranges these as it needs them.
    pub offsets: Vec<u32>,
    _buffer: arrow::buffer::Buffer,
    _room: CacheRoom,
}

impl LastValue {
    /// `None` if the value is to be walked: it is short, or new, or there is no room. `count` gives the number of offsets.
    #[inline]
    pub fn index(
        &self,
        view: &View,
        row: usize,
        count: impl FnOnce() -> usize,
        fill: impl FnOnce(&mut Vec<u32>),
    ) -> Option<Arc<ValueIndex>> {
        let value = view.bytes(row);
        if value.len() < LONG_BYTES {
            return None;
        }
        let place = (value.as_ptr().addr(), value.len());
        {
            let mut last = self.0.lock();
            if last.place != place {
                *last = RepeatCount { place, ..RepeatCount::default() };
            }
            last.count += 1;
            if last.count != WALKS_BEFORE_INDEX {
                return last.index.clone();
            }
        }
        // It is made outside the lock, at which other workers could not be preempted.
        let buffer = view.buffer().clone();
        let count = count();
        let room = memory::room_to_cache(buffer.capacity() + count * size_of::<u32>())?;
        let mut offsets = Vec::with_capacity(count);
        fill(&mut offsets);
        let index = Arc::new(ValueIndex { offsets, _buffer: buffer, _room: room });
        *self.0.lock() = RepeatCount { place, count: WALKS_BEFORE_INDEX, index: Some(index.clone()) };
        Some(index)
    }
}

/// Where a part that was sliced from a value starts in it.
pub fn offset_in(value: &[u8], part: &[u8]) -> u32 {
    (part.as_ptr().addr() - value.as_ptr().addr()) as u32
}
