//! Which segment holds a row. Stored data depends on this function, so it is fixed for ever.
//!
//! Each key value is hashed by xxh3 over a canonical encoding, seeded with the hash of the keys before it.
//! Equal values of `smallint`, `integer`, `bigint` and `numeric` encode alike, so tables whose keys differ
//! only in type still join where they lie. A consistent hash then picks the segment, so that a cluster
//! can later grow by moving only the rows that belong on the new segments.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::*;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::batch::comparable;
use crate::dictionary::TextDictionary;
use crate::masks::fill_nulls;
use crate::strings::FlatStrings;
use crate::{Layout, Numeric, Result, SegmentId, Type, Value, numeric, simd, xxh3};

pub fn hash_rows(keys: &[(ArrayRef, Type)], rows: usize) -> Result<Vec<u64>> {
    debug_assert!(keys.iter().all(|(array, _)| array.len() == rows), "each key must have one value for each row");
    let first = keys.first().and_then(|(array, ty)| hash_first_column(array, *ty));
    let others = &keys[usize::from(first.is_some())..];
    let mut hashes = first.unwrap_or_else(|| vec![0; rows]);
    for (array, ty) in others {
        hash_column(array, *ty, &mut hashes)?;
    }
    Ok(hashes)
}

/// What [`hash_column`] makes of seeds that are all 0, for the usual types of key. One seed lets the loop be vectorised,
/// and a dictionary's values be hashed once.
fn hash_first_column(array: &ArrayRef, ty: Type) -> Option<Vec<u64>> {
    fn integers<T: ArrowPrimitiveType<Native: Into<i64>>>(array: &ArrayRef) -> Vec<u64> {
        simd::map(array.as_primitive::<T>().values(), |value| hash_integer(value.into(), 0))
    }
    let mut hashes = match ty.layout() {
        _ if matches!(ty, Type::Decimal { scale: 1.., .. }) => return None,
        Layout::I16 => integers::<Int16Type>(array),
        Layout::I32 => integers::<Int32Type>(array),
        Layout::I64 => integers::<Int64Type>(array),
        Layout::Text | Layout::Bytes => xxh3::hash_strings(array),
        _ => return None,
    };
    fill_nulls(&mut hashes, array.nulls(), 0);
    Some(hashes)
}

#[inline(always)]
fn hash_integer(value: i64, seed: u64) -> u64 {
    xxh3::hash(&value.to_le_bytes(), seed)
}

pub fn hash_values(keys: &[(Value, Type)]) -> Result<u64> {
    let arrays: Vec<_> = keys.iter().map(|(value, ty)| (value.repeat(ty.layout(), 1), *ty)).collect();
    Ok(hash_rows(&arrays, 1)?[0])
}

/// Ertl's JumpBackHash. Like jump hash it is even and moves the fewest keys, but it neither divides nor loops for long.
///
/// As a cluster grows, a key jumps now and then to the newest segment. A bit of the hash says whether it does so at
/// all between each two powers of two. Its home is its last jump, which is found by going back from the top.
pub fn segment_of(hash: u64, segments: u16) -> SegmentId {
    let mut octaves = octaves(hash, segments);
    let mut bits = hash;
    while octaves != 0 {
        let (floor, mut jump) = last_jump(hash, octaves);
        while jump >= segments.into() {
            bits = xxh3_64_with_seed(&bits.to_le_bytes(), 0);
            jump = bits as u32 & (2 * floor - 1);
        }
        if jump >= floor {
            return SegmentId(jump as u16);
        }
        octaves ^= floor;
    }
    SegmentId(0)
}

/// [`segment_of`] for many hashes, several times as fast: the first step has no branch, and is usually the last.
pub fn segments_of(hashes: &[u64], segments: u16) -> Vec<u16> {
    let mut homes = simd::map(hashes, move |hash| last_jump(hash, octaves(hash, segments)).1 as u16);
    if segments.is_power_of_two() {
        return homes;
    }
    // The others have jumped too far in the highest octave. They draw again together, since a branch for each would be a guess.
    let floor = u32::from(segments).next_power_of_two() / 2;
    let mut pending = vec![(0, 0); hashes.len()];
    let mut count = 0;
    for (row, (&home, &hash)) in homes.iter().zip(hashes).enumerate() {
        pending[count] = (row, hash);
        count += usize::from(home >= segments);
    }
    while count > 0 {
        for position in 0..std::mem::take(&mut count) {
            let (row, bits) = pending[position];
            let bits = xxh3_64_with_seed(&bits.to_le_bytes(), 0);
            let jump = bits as u32 & (2 * floor - 1);
            let lower = last_jump(hashes[row], octaves(hashes[row], segments) ^ floor).1;
            homes[row] = std::hint::select_unpredictable(jump >= floor, jump, lower) as u16;
            pending[count] = (row, bits);
            count += usize::from(jump >= segments.into());
        }
    }
    homes
}

/// Bit `n` says whether the key jumps to some segment from 2^n up to 2^(n+1).
#[inline(always)]
fn octaves(hash: u64, segments: u16) -> u32 {
    (hash ^ hash >> 32) as u32 & (u32::from(segments).next_power_of_two() - 1)
}

/// Where the highest of these octaves begins, and the key's last jump within it. Both are 0 if there is none.
#[inline(always)]
fn last_jump(hash: u64, octaves: u32) -> (u32, u32) {
    // Shifts, because vector registers can count neither leading zeros nor ones.
    let below = [1, 2, 4, 8].into_iter().fold(octaves, |bits, shift| bits | bits >> shift) >> 1;
    let is_odd = [8, 4, 2, 1].into_iter().fold(octaves, |bits, shift| bits ^ bits >> shift) & 1 == 1;
    let floor = octaves & !below;
    let half = if is_odd { (hash >> 32) as u32 } else { hash as u32 };
    (floor, floor | half & below)
}

fn hash_column(array: &ArrayRef, ty: Type, hashes: &mut [u64]) -> Result<()> {
    let scale = if let Type::Decimal { scale, .. } = ty { scale } else { 0 };
    let narrow = |units: i64, seed| hash_decimal(units, scale, seed);
    let wide = |units: i128, seed| match i64::try_from(units) {
        Ok(units) => hash_decimal(units, scale, seed),
        Err(_) => hash_number(Numeric::new(units, scale), seed),
    };
    let float = |value: f64, seed| xxh3_64_with_seed(&value.to_le_bytes(), seed);
    match ty.layout() {
        Layout::Bool => mix(array.as_boolean(), hashes, |v, seed| hash_integer(v.into(), seed)),
        Layout::I16 if scale == 0 => {
            mix(array.as_primitive::<Int16Type>(), hashes, |v, seed| hash_integer(v.into(), seed))
        }
        Layout::I32 if scale == 0 => {
            mix(array.as_primitive::<Int32Type>(), hashes, |v, seed| hash_integer(v.into(), seed))
        }
        Layout::I64 if scale == 0 => mix(array.as_primitive::<Int64Type>(), hashes, hash_integer),
        Layout::I16 => mix(array.as_primitive::<Int16Type>(), hashes, |v, seed| narrow(v.into(), seed)),
        Layout::I32 => mix(array.as_primitive::<Int32Type>(), hashes, |v, seed| narrow(v.into(), seed)),
        Layout::I64 => mix(array.as_primitive::<Int64Type>(), hashes, narrow),
        Layout::I128 | Layout::Interval => mix(comparable(array).as_primitive::<Decimal128Type>(), hashes, wide),
        Layout::F32 => mix(comparable(array).as_primitive::<Float32Type>(), hashes, |v, seed| float(v.into(), seed)),
        Layout::F64 => mix(comparable(array).as_primitive::<Float64Type>(), hashes, float),
        Layout::Numeric => {
            mix(&numeric::column::entries(array), hashes, |v, seed| hash_number(Numeric::read(v), seed));
        }
        Layout::Text if let Some(text) = TextDictionary::of(array) => {
            let values = text.values().as_string::<i32>();
            mix(text.keys(), hashes, |key, seed| xxh3::hash(values.value(key as usize).as_bytes(), seed));
        }
        Layout::Text | Layout::Bytes if array.null_count() == 0 => {
            for (seed, string) in hashes.iter_mut().zip(FlatStrings::of(array).iter()) {
                *seed = xxh3::hash(string, *seed);
            }
        }
        Layout::Text => mix(array.as_string::<i32>(), hashes, |v, seed| xxh3::hash(v.as_bytes(), seed)),
        Layout::Bytes => mix(array.as_binary::<i32>(), hashes, xxh3::hash),
    }
    Ok(())
}

/// A NULL leaves the hash as it was.
fn mix<A: arrow::array::ArrayAccessor>(array: A, hashes: &mut [u64], hash: impl Fn(A::Item, u64) -> u64) {
    match Array::nulls(&array) {
        None => hashes.iter_mut().enumerate().for_each(|(row, seed)| *seed = hash(array.value(row), *seed)),
        Some(nulls) => nulls.valid_indices().for_each(|row| hashes[row] = hash(array.value(row), hashes[row])),
    }
}

/// What [`hash_number`] makes of so many units, without dividing 128 bits.
#[inline(always)]
fn hash_decimal(mut units: i64, mut scale: u8, seed: u64) -> u64 {
    while scale > 0 && units % 10 == 0 {
        units /= 10;
        scale -= 1;
    }
    if scale == 0 { hash_integer(units, seed) } else { hash_mantissa(units.into(), scale, seed) }
}

#[inline(always)]
fn hash_mantissa(mantissa: i128, scale: u8, seed: u64) -> u64 {
    let mut bytes = [scale; 17];
    bytes[..16].copy_from_slice(&mantissa.to_le_bytes());
    xxh3::hash(&bytes, seed)
}

#[inline(always)]
fn hash_number(number: Numeric, seed: u64) -> u64 {
    let number = number.trimmed();
    let Some((mantissa, scale)) = number.short() else {
        let mut entry = Vec::new();
        number.write(&mut entry);
        return xxh3_64_with_seed(&entry, seed);
    };
    match i64::try_from(mantissa) {
        Ok(whole) if scale == 0 => hash_integer(whole, seed),
        _ => hash_mantissa(mantissa, scale, seed),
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
        let long = Numeric::new(-42, 0).long().at_scale(60);
        assert_eq!(hash(Value::Numeric(long.into()), Type::Numeric), expected);
        assert_ne!(hash(Value::Int(-42), Type::Decimal { precision: 9, scale: 2 }), expected);
    }

    #[test]
    fn a_decimal_hashes_as_its_shortest_mantissa_and_scale_are_spelled() {
        let spelled =
            |mantissa: i128, scale: u8| xxh3_64_with_seed(&[&mantissa.to_le_bytes()[..], &[scale]].concat(), 0);
        for (units, mantissa, scale) in [(-1250, -125, 2), (7, 7, 3), (i64::MIN.into(), i64::MIN.into(), 3)] {
            assert_eq!(hash(Value::Int(units), Type::Decimal { precision: 30, scale: 3 }), spelled(mantissa, scale));
            assert_eq!(hash(Value::Numeric(Numeric::new(units, 3)), Type::Numeric), spelled(mantissa, scale));
        }
        assert_eq!(hash(Value::Int(-1250), Type::Decimal { precision: 9, scale: 3 }), spelled(-125, 2));
        assert_eq!(hash(Value::Bool(true), Type::Bool), hash(Value::Int(1), Type::Int8));
    }

    #[test]
    fn text_hashes_alike_whether_it_is_flat_or_a_dictionary() {
        let values = crate::dictionary::DictionaryValues::new(&vec!["a", "", "bc", "d"].into());
        for rows in [3, 9] {
            let keys = (0..rows).map(|row| (row != 1).then_some(row % 4)).collect();
            let coded = TextDictionary::new(keys, &values).unwrap().into_array();
            let twice = |text: ArrayRef| hash_rows(&[(text.clone(), Type::Text), (text, Type::Text)], rows as usize);
            assert_eq!(twice(crate::batch::flatten(&coded).unwrap()), twice(coded));
        }
    }

    #[test]
    fn a_first_key_hashes_as_any_other_would_with_the_seed_0() {
        let numbers = [Value::Int(-7), Value::Null, Value::Int(1 << 30)];
        let texts = [Value::Text("waybill 12".into()), Value::Null, Value::Text(String::new())];
        let whole = Type::Decimal { precision: 12, scale: 0 };
        for (values, ty) in [(&numbers, Type::Int4), (&numbers, Type::Int8), (&numbers, whole), (&texts, Type::Text)] {
            let array = Value::to_array(ty.layout(), values.iter());
            let mut expected = vec![0; 3];
            hash_column(&array, ty, &mut expected).unwrap();
            assert_eq!(hash_first_column(&array, ty), Some(expected));
        }
    }

    #[test]
    fn every_segment_gets_its_share_whether_hashes_come_singly_or_together() {
        let hashes: Vec<u64> = (0..200_000u64).map(|key| xxh3_64_with_seed(&key.to_le_bytes(), 0)).collect();
        for segments in [1, 2, 3, 5, 8, 12, 129, 192, u16::MAX] {
            let homes = segments_of(&hashes, segments);
            let mut counts = vec![0.0; segments.into()];
            assert!(hashes.iter().zip(&homes).all(|(&hash, &home)| segment_of(hash, segments).0 == home));
            homes.iter().for_each(|&home| counts[usize::from(home)] += 1.0);
            let n = f64::from(segments);
            let share = hashes.len() as f64 / f64::from(segments);
            let chi_square: f64 = counts.iter().map(|count| (count - share).powi(2) / share).sum();
            assert!(chi_square < n + 4.0 * (2.0 * n).sqrt(), "{segments} segments: {chi_square}");
        }
    }

    #[test]
    fn the_function_has_not_changed_since_data_was_stored_by_it() {
        let homes = [1, 2, 3, 4, 5, 6].map(|key| segment_of(hash(Value::Int(key), Type::Int8), 150).0);
        assert_eq!(homes, [30, 28, 105, 120, 42, 90]);
    }

    #[test]
    fn a_new_segment_takes_rows_only_for_itself() {
        for key in 0..1000 {
            let hash = hash(Value::Int(key), Type::Int8);
            assert!((1..200).all(|n| [segment_of(hash, n), SegmentId(n)].contains(&segment_of(hash, n + 1))));
        }
    }
}
