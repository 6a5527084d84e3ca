//! One bit for each row: made from a test of each value.

use arrow::array::Array;
use arrow::buffer::{BooleanBuffer, Buffer};

/// Tests every value. The tests are written as bytes and then gathered into bits, so that both steps are vectorised.
#[inline]
pub(crate) fn mask_of<T: Copy>(values: &[T], test: impl Fn(T) -> bool) -> BooleanBuffer {
    let mut words = Vec::with_capacity(values.len().div_ceil(64));
    let (chunks, rest) = values.as_chunks::<64>();
    for chunk in chunks {
        let mut passed = [0; 64];
        for (passed, &value) in passed.iter_mut().zip(chunk) {
            *passed = if test(value) { 0xff } else { 0 };
        }
        words.push(top_bits(&passed));
    }
    if !rest.is_empty() {
        words.push(rest.iter().rev().fold(0, |word, &value| word << 1 | u64::from(test(value))));
    }
    BooleanBuffer::new(Buffer::from_vec(words), 0, values.len())
}

#[cfg(target_feature = "avx2")]
#[inline]
fn top_bits(bytes: &[u8; 64]) -> u64 {
    use std::arch::x86_64::*;
    // SAFETY: AVX2 is enabled, and each load is of one half of `bytes`.
    let half = |at: usize| unsafe { _mm256_movemask_epi8(_mm256_loadu_si256(bytes[at..].as_ptr().cast())) as u32 };
    u64::from(half(0)) | u64::from(half(32)) << 32
}

#[cfg(not(target_feature = "avx2"))]
#[inline]
fn top_bits(bytes: &[u8; 64]) -> u64 {
    bytes.iter().rev().fold(0, |word, byte| word << 1 | u64::from(byte >> 7))
}

/// Clears the bits of the rows that are NULL in `array`.
pub(crate) fn and_not_null(mask: BooleanBuffer, array: &dyn Array) -> BooleanBuffer {
    match array.nulls() {
        Some(nulls) => &mask & nulls.inner(),
        None => mask,
    }
}
