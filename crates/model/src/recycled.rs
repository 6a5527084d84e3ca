//! Lets an operator write each batch into the buffer of its last one.
//!
//! A reader usually drops a batch before it asks for the next, so the buffer is free again, and still in the cache.
//! If somebody has kept it, a new one is allocated.

use arrow::buffer::ScalarBuffer;
use arrow::datatypes::ArrowNativeType;

use crate::batch::BATCH_BYTES;

/// One output buffer of one worker. No reservation covers it, so it holds at most [`BATCH_BYTES`] between batches.
#[derive(Default)]
pub struct Recycled<T: ArrowNativeType>(Option<ScalarBuffer<T>>);

impl<T: ArrowNativeType> Recycled<T> {
    /// Returns what `write` appends to an empty vector. Its capacity may be that of an earlier and larger batch.
    pub fn fill(&mut self, write: impl FnOnce(&mut Vec<T>)) -> ScalarBuffer<T> {
        let mut values = self.0.take().and_then(|last| last.into_inner().into_vec().ok()).unwrap_or_default();
        values.clear();
        write(&mut values);
        let buffer = ScalarBuffer::from(values);
        self.0 = (buffer.inner().capacity() <= BATCH_BYTES).then(|| buffer.clone());
        buffer
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_buffer_is_written_again_only_once_nobody_holds_any_of_it() {
        let mut recycled = Recycled::<u32>::default();
        let kept = recycled.fill(|values| values.extend(0..100)).slice(1, 2);
        recycled.fill(|values| values.extend([7; 200]));
        let last = recycled.fill(|values| values.push(8));
        assert_eq!((&kept[..], &last[..]), (&[1, 2][..], &[8][..]));
        assert_eq!(last.inner().capacity(), 200 * size_of::<u32>());
    }

    #[test]
    fn a_large_buffer_is_not_held() {
        let mut recycled = Recycled::<u8>::default();
        recycled.fill(|values| values.resize(BATCH_BYTES + 1, 0));
        assert_eq!(recycled.fill(|_| {}).inner().capacity(), 0);
    }
}
