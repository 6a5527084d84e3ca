//! Which segment holds a row. Stored data depends on this function, so it is fixed for ever.
//!
//! Each key value is hashed by xxh3 over a canonical encoding, seeded with the hash of the keys before it.
//! Equal values of `smallint`, `integer`, `bigint` and `numeric` encode alike, so tables whose keys differ
//! only in type still join where they lie. Jump consistent hash then picks the segment, so that a cluster
//! can later grow by moving only the rows that belong on the new segments.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::*;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::batch::{comparable, flatten};
use crate::{Layout, Numeric, Result, SegmentId, Type, Value};

/// Whether equal values of these two types always go to the same segment.
pub fn hash_alike(a: Type, b: Type) -> bool {
    a == b || a.is_exact_number() && b.is_exact_number() || a.is_string() && b.is_string()
}

pub fn hash_rows(keys: &[(ArrayRef, Type)], rows: usize) -> Result<Vec<u64>> {
    let mut hashes = vec![0; rows];
    for (array, ty) in keys {
        hash_column(array, *ty, &mut hashes)?;
    }
    Ok(hashes)
}

pub fn hash_values(keys: &[(Value, Type)]) -> Result<u64> {
    let arrays: Vec<_> = keys.iter().map(|(value, ty)| (value.repeat(ty.layout(), 1), *ty)).collect();
    Ok(hash_rows(&arrays, 1)?[0])
}

/// Lamping and Veach's jump consistent hash.
pub fn segment_of(hash: u64, segments: u16) -> SegmentId {
    SegmentId(jump([hash], segments)[0])
}

/// [`segment_of`] for many hashes, several times as fast.
pub fn segments_of(hashes: &[u64], segments: u16) -> Vec<u16> {
    let (chunks, rest) = hashes.as_chunks::<16>();
    let mut homes = Vec::with_capacity(hashes.len());
    chunks.iter().for_each(|&chunk| homes.extend(jump(chunk, segments)));
    homes.extend(rest.iter().map(|&hash| segment_of(hash, segments).0));
    homes
}

/// Each lane jumps forward by random leaps, and its home is the last segment that it landed on. All lanes jump until
/// the last has left the cluster, so the loop runs in vector registers and no branch depends on one hash.
fn jump<const LANES: usize>(mut hashes: [u64; LANES], segments: u16) -> [u16; LANES] {
    let end = f64::from(segments);
    let (mut homes, mut places) = ([0.0; LANES], [0.0; LANES]);
    while places.iter().fold(false, |any, &place| any | (place < end)) {
        for ((hash, home), place) in hashes.iter_mut().zip(&mut homes).zip(&mut places) {
            *home = if *place < end { *place } else { *home };
            *hash = hash.wrapping_mul(2_862_933_555_777_941_757).wrapping_add(1);
            let draw = f64::from((*hash >> 33) as i32) + 1.0;
            *place = ((*place + 1.0) * (f64::from(1u32 << 31) / draw)).floor();
        }
    }
    homes.map(|home| home as u16)
}

fn hash_column(array: &ArrayRef, ty: Type, hashes: &mut [u64]) -> Result<()> {
    let scale = if let Type::Decimal { scale, .. } = ty { scale } else { 0 };
    let number = |mantissa: i128, seed| hash_number(Numeric::new(mantissa, scale), seed);
    let float = |value: f64, seed| xxh3_64_with_seed(&value.to_le_bytes(), seed);
    match ty.layout() {
        Layout::Bool => mix(array.as_boolean(), hashes, |v, seed| number(v.into(), seed)),
        Layout::I16 => mix(array.as_primitive::<Int16Type>(), hashes, |v, seed| number(v.into(), seed)),
        Layout::I32 => mix(array.as_primitive::<Int32Type>(), hashes, |v, seed| number(v.into(), seed)),
        Layout::I64 => mix(array.as_primitive::<Int64Type>(), hashes, |v, seed| number(v.into(), seed)),
        Layout::I128 | Layout::Interval => mix(comparable(array).as_primitive::<Decimal128Type>(), hashes, number),
        Layout::F32 => mix(comparable(array).as_primitive::<Float32Type>(), hashes, |v, seed| float(v.into(), seed)),
        Layout::F64 => mix(comparable(array).as_primitive::<Float64Type>(), hashes, float),
        Layout::Numeric => {
            mix(array.as_primitive::<Decimal256Type>(), hashes, |v, seed| hash_number(Numeric::unpack(v), seed));
        }
        Layout::Text => {
            mix(flatten(array)?.as_string::<i32>(), hashes, |v, seed| xxh3_64_with_seed(v.as_bytes(), seed))
        }
        Layout::Bytes => mix(array.as_binary::<i32>(), hashes, xxh3_64_with_seed),
    }
    Ok(())
}

/// A NULL leaves the hash as it was.
fn mix<A: arrow::array::ArrayAccessor>(array: A, hashes: &mut [u64], hash: impl Fn(A::Item, u64) -> u64) {
    for (row, seed) in hashes.iter_mut().enumerate() {
        if Array::is_valid(&array, row) {
            *seed = hash(array.value(row), *seed);
        }
    }
}

#[inline(always)]
fn hash_number(number: Numeric, seed: u64) -> u64 {
    let Numeric { mantissa, scale, .. } = number.trimmed();
    match i64::try_from(mantissa) {
        Ok(whole) if scale == 0 => xxh3_64_with_seed(&whole.to_le_bytes(), seed),
        _ => {
            let mut bytes = [scale; 17];
            bytes[..16].copy_from_slice(&mantissa.to_le_bytes());
            xxh3_64_with_seed(&bytes, seed)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hash(value: Value, ty: Type) -> u64 {
        hash_values(&[(value, ty)]).unwrap()
    }

    #[test]
    fn equal_numbers_hash_alike_whatever_their_type() {
        let expected = hash(Value::Int(-42), Type::Int2);
        assert_eq!(hash(Value::Int(-42), Type::Int8), expected);
        assert_eq!(hash(Value::Int(-4200), Type::Decimal { precision: 9, scale: 2 }), expected);
        assert_eq!(hash(Value::Int(-42000), Type::Decimal { precision: 30, scale: 3 }), expected);
        assert_eq!(hash(Value::Numeric(Numeric::new(-420, 1)), Type::Numeric), expected);
        assert_ne!(hash(Value::Int(-42), Type::Decimal { precision: 9, scale: 2 }), expected);
    }

    #[test]
    fn segments_are_those_of_the_published_algorithm() {
        let published = |mut hash: u64, segments: u16| {
            let (mut bucket, mut next) = (0, 0);
            while next < i64::from(segments) {
                bucket = next;
                hash = hash.wrapping_mul(2_862_933_555_777_941_757).wrapping_add(1);
                next = ((bucket + 1) as f64 * ((1u64 << 31) as f64 / ((hash >> 33) + 1) as f64)) as i64;
            }
            bucket as u16
        };
        let hashes: Vec<u64> = (0..10_001).map(|key| hash(Value::Int(key), Type::Int8)).collect();
        for segments in [1, 2, 8, 192, u16::MAX] {
            let expected: Vec<_> = hashes.iter().map(|&hash| published(hash, segments)).collect();
            assert_eq!(segments_of(&hashes, segments), expected);
        }
    }

    #[test]
    fn a_new_segment_takes_rows_only_for_itself() {
        for key in 0..1000 {
            let hash = hash(Value::Int(key), Type::Int8);
            assert!([segment_of(hash, 8), SegmentId(8)].contains(&segment_of(hash, 9)));
        }
    }
}
