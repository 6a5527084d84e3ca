//! The functions behind TABLESAMPLE.

use model::Type::{Float4, Float8};
use xxhash_rust::xxh3::xxh3_64;

use super::overload::{ANY, Overload, function, ok};
use crate::array;

pub const FUNCTIONS: &[Overload] = &[
    function("(sample_fraction)", &[Float4], Float8, |r| match (!r.is_null(0)).then(|| r.float(0)) {
        Some(percentage @ 0.0..=100.0) => ok(percentage / 100.0),
        _ => fail!(INVALID_TABLESAMPLE_ARGUMENT, "sample percentage must be between 0 and 100"),
    })
    .sees_nulls(),
    // A number from 0 up to 1 that seems random, but depends only on the seed and the values after it.
    function("(sample_draw)", &[Float8, ANY], Float8, |r| {
        if r.is_null(0) {
            return fail!(INVALID_TABLESAMPLE_REPEAT, "TABLESAMPLE REPEATABLE parameter cannot be null");
        }
        let mut bytes = Vec::with_capacity(256);
        (0..r.count()).try_for_each(|at| array::push(r.cell(at), r.ty(at), &mut bytes))?;
        ok((xxh3_64(&bytes) >> (64 - f64::MANTISSA_DIGITS)) as f64 / (1_u64 << f64::MANTISSA_DIGITS) as f64)
    })
    .variadic()
    .sees_nulls(),
];
