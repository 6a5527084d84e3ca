//! The loops that kernels are made of, shaped so that the compiler vectorises them.
//!
//! A step returns its result and whether something went wrong, such as an overflow. The loops never branch on that:
//! they gather the flags, and decline the batch afterwards if a row that is not NULL raised one.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, PrimitiveArray};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::*;

use super::Datum;

/// What a fixed-width layout holds.
pub trait Native: ArrowNativeType {
    type Arrow: ArrowPrimitiveType<Native = Self>;
}

macro_rules! natives {
    ($($native:ty => $arrow:ty),*) => {$(impl Native for $native { type Arrow = $arrow; })*};
}
natives!(i16 => Int16Type, i32 => Int32Type, i64 => Int64Type, i128 => Decimal128Type);
natives!(f32 => Float32Type, f64 => Float64Type, IntervalMonthDayNano => IntervalMonthDayNanoType);

pub fn values<T: Native>(datum: &Datum) -> &[T] {
    datum.array().as_primitive::<T::Arrow>().values()
}

#[inline(never)]
pub fn array_of<T: Native>(values: Vec<T>, nulls: Option<NullBuffer>) -> ArrayRef {
    Arc::new(PrimitiveArray::<T::Arrow>::new(values.into(), nulls))
}

/// The rows at which either is NULL. A scalar must not be.
pub fn either_null(a: &Datum, b: &Datum) -> Option<NullBuffer> {
    NullBuffer::union(a.array().nulls().filter(|_| !a.is_scalar()), b.array().nulls().filter(|_| !b.is_scalar()))
}

#[inline(always)]
fn gather<T>(steps: impl ExactSizeIterator<Item = (T, bool)>) -> (Vec<T>, bool) {
    let mut results = Vec::with_capacity(steps.len());
    let mut written = 0;
    let mut flagged = false;
    for (slot, (result, flag)) in results.spare_capacity_mut().iter_mut().zip(steps) {
        slot.write(result);
        flagged |= flag;
        written += 1;
    }
    // SAFETY: the first `written` slots have just been written. `collect` would keep the flag out of registers.
    unsafe { results.set_len(written) };
    (results, flagged)
}

#[inline(never)]
fn any_valid(nulls: Option<&NullBuffer>, is_flagged: &dyn Fn(usize) -> bool) -> bool {
    nulls.is_none_or(|nulls| nulls.valid_indices().any(is_flagged))
}

#[inline]
pub fn map<A: Native, T: Native>(a: &Datum, step: impl Fn(A) -> (T, bool)) -> Option<ArrayRef> {
    let inputs = values::<A>(a);
    let nulls = a.array().nulls();
    let (results, flagged) = gather(inputs.iter().map(|&a| step(a)));
    (!flagged || !any_valid(nulls, &|row| step(inputs[row]).1)).then(|| array_of(results, nulls.cloned()))
}

#[inline]
pub fn zip<A: Native, B: Native, T: Native>(
    a: &Datum,
    b: &Datum,
    step: impl Fn(A, B) -> (T, bool),
) -> Option<ArrayRef> {
    let left = values::<A>(a);
    let right = values::<B>(b);
    let (results, flagged) = match (left, right) {
        (_, &[b]) => gather(left.iter().map(|&a| step(a, b))),
        (&[a], _) => gather(right.iter().map(|&b| step(a, b))),
        _ => gather(left.iter().zip(right).map(|(&a, &b)| step(a, b))),
    };
    let nulls = either_null(a, b);
    let is_flagged = |row: usize| step(left[row.min(left.len() - 1)], right[row.min(right.len() - 1)]).1;
    (!flagged || !any_valid(nulls.as_ref(), &is_flagged)).then(|| array_of(results, nulls))
}

/// Tests go to bytes first and are packed afterwards, since only in that form do both steps vectorise.
#[inline(always)]
fn pack(tests: impl Iterator<Item = bool>) -> u64 {
    /// Multiplying by this moves the lowest bit of each of eight bytes into the top byte.
    const GATHER_BITS: u64 = 0x0102_0408_1020_4080;
    let mut bytes = [0_u8; 64];
    bytes.iter_mut().zip(tests).for_each(|(byte, test)| *byte = test.into());
    let octets =
        bytes.as_chunks::<8>().0.iter().map(|&octet| u64::from_le_bytes(octet).wrapping_mul(GATHER_BITS) >> 56);
    octets.enumerate().fold(0, |word, (position, octet)| word | octet << (8 * position))
}

#[inline]
pub fn test_each<A: Copy>(values: &[A], test: impl Fn(A) -> bool) -> BooleanBuffer {
    let (chunks, rest) = values.as_chunks::<64>();
    let mut words = Vec::with_capacity(chunks.len() + 1);
    words.extend(chunks.iter().map(|chunk| pack(chunk.iter().map(|&value| test(value)))));
    words.push(rest.iter().rfold(0, |word, &value| word << 1 | u64::from(test(value))));
    BooleanBuffer::new(words.into(), 0, values.len())
}

/// Either side may be a single value.
#[inline]
pub fn test_pairs<A: Copy>(left: &[A], right: &[A], test: impl Fn(A, A) -> bool) -> BooleanBuffer {
    match (left, right) {
        (_, &[b]) => test_each(left, |a| test(a, b)),
        (&[a], _) => test_each(right, |b| test(a, b)),
        _ => {
            let ((a, a_rest), (b, b_rest)) = (left.as_chunks::<64>(), right.as_chunks::<64>());
            let mut words = Vec::with_capacity(a.len() + 1);
            words.extend(a.iter().zip(b).map(|(a, b)| pack(a.iter().zip(b).map(|(&a, &b)| test(a, b)))));
            words.push(a_rest.iter().zip(b_rest).rfold(0, |word, (&a, &b)| word << 1 | u64::from(test(a, b))));
            BooleanBuffer::new(words.into(), 0, left.len())
        }
    }
}
