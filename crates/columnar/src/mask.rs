//! One bit for each row: made from a test of each value.

use arrow::array::Array;
use arrow::buffer::BooleanBuffer;
pub(crate) use model::masks::mask_of;

/// Clears the bits of the rows that are NULL in `array`.
pub(crate) fn and_not_null(mask: BooleanBuffer, array: &dyn Array) -> BooleanBuffer {
    match array.nulls() {
        Some(nulls) => &mask & nulls.inner(),
        None => mask,
    }
}
