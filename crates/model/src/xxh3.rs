//! xxh3 of every string of an array.
//!
//! Keys are mostly short, and then a call of the library costs more than the hash. So the three usual ranges of lengths are
//! written here from the algorithm's specification, to be compiled into the loop.
//!
//! Invariant: every result equals the library's. Stored data depends on that.

use arrow::array::{Array, AsArray};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::copying::look_up;
use crate::dictionary::TextDictionary;
use crate::strings::FlatStrings;

/// The first words of the default secret.
const SECRET: [u64; 7] = [
    0xbe4b_a423_396c_feb8,
    0x1cad_21f7_2c81_017c,
    0xdb97_9083_e96d_d4de,
    0x1f67_b3b7_a4a4_4072,
    0x78e5_c0cc_4ee6_79cb,
    0x2172_ffcc_7dd0_5a82,
    0x8e24_43f7_7446_08b8,
];

/// The hash of each row of text or bytes, with the seed 0. A NULL row gets any.
pub fn hash_strings(array: &dyn Array) -> Vec<u64> {
    let Some(text) = TextDictionary::of(array) else {
        return hash_flat(FlatStrings::of(array));
    };
    if text.values().len() < text.rows() {
        return look_up(&hash_strings(text.values()), text.keys().values(), |hash| hash);
    }
    let values = text.values().as_string::<i32>();
    text.keys().values().iter().map(|&key| hash(values.value(key as usize).as_bytes(), 0)).collect()
}

/// Keys mostly have lengths in one range. Each range then has a loop in which the compiler knows that, and tests nothing.
fn hash_flat(strings: FlatStrings) -> Vec<u64> {
    /// # Safety
    /// Every length is in the range.
    #[inline(never)]
    unsafe fn hash_all<const LEAST: usize, const MOST: usize>(strings: FlatStrings) -> Vec<u64> {
        let mut hashes = vec![0; strings.offsets().len() - 1];
        for (result, string) in hashes.iter_mut().zip(strings.iter()) {
            // SAFETY: the caller has measured every string.
            unsafe { std::hint::assert_unchecked(string.len() >= LEAST && string.len() <= MOST) };
            *result = hash(string, 0);
        }
        hashes
    }
    let lengths = strings.offsets().iter().zip(&strings.offsets()[1..]).map(|(start, end)| end - start);
    let range = lengths.fold((i32::MAX, 0), |(least, most), length| (least.min(length), most.max(length)));
    // SAFETY: each loop is given only lengths in its range.
    unsafe {
        match range {
            (4.., ..=8) => hash_all::<4, 8>(strings),
            (9.., ..=16) => hash_all::<9, 16>(strings),
            (17.., ..=32) => hash_all::<17, 32>(strings),
            _ => hash_all::<0, { usize::MAX }>(strings),
        }
    }
}

#[inline(always)]
pub fn hash(bytes: &[u8], seed: u64) -> u64 {
    let length = bytes.len() as u64;
    if let (9..=16, Some(first), Some(last)) = (length, bytes.first_chunk(), bytes.last_chunk()) {
        let low = u64::from_le_bytes(*first) ^ (SECRET[3] ^ SECRET[4]).wrapping_add(seed);
        let high = u64::from_le_bytes(*last) ^ (SECRET[5] ^ SECRET[6]).wrapping_sub(seed);
        let sum = length.wrapping_add(low.swap_bytes()).wrapping_add(high);
        return avalanche(sum.wrapping_add(folded_product(low, high)));
    }
    if let (17..=32, Some(first), Some(last)) = (length, bytes.first_chunk(), bytes.last_chunk()) {
        let mix = |chunk: &[u8; 16], secret: usize| {
            let both = u128::from_le_bytes(*chunk);
            let low = both as u64 ^ SECRET[secret].wrapping_add(seed);
            folded_product(low, (both >> 64) as u64 ^ SECRET[secret + 1].wrapping_sub(seed))
        };
        let sum = length.wrapping_mul(0x9e37_79b1_85eb_ca87).wrapping_add(mix(first, 0));
        return avalanche(sum.wrapping_add(mix(last, 2)));
    }
    if let (4..=8, Some(first), Some(last)) = (length, bytes.first_chunk(), bytes.last_chunk()) {
        const FACTOR: u64 = 0x9fb2_1c65_1e98_df25;
        let seed = seed ^ u64::from((seed as u32).swap_bytes()) << 32;
        let both = u64::from(u32::from_le_bytes(*first)) << 32 | u64::from(u32::from_le_bytes(*last));
        let keyed = both ^ (SECRET[1] ^ SECRET[2]).wrapping_sub(seed);
        let once = (keyed ^ keyed.rotate_left(49) ^ keyed.rotate_left(24)).wrapping_mul(FACTOR);
        let twice = (once ^ ((once >> 35) + length)).wrapping_mul(FACTOR);
        return twice ^ twice >> 28;
    }
    by_library(bytes, seed)
}

#[inline(always)]
fn folded_product(a: u64, b: u64) -> u64 {
    let product = u128::from(a) * u128::from(b);
    product as u64 ^ (product >> 64) as u64
}

#[inline(always)]
fn avalanche(sum: u64) -> u64 {
    let mixed = (sum ^ sum >> 37).wrapping_mul(0x1656_6791_9e37_79f9);
    mixed ^ mixed >> 32
}

#[inline(never)]
fn by_library(bytes: &[u8], seed: u64) -> u64 {
    xxh3_64_with_seed(bytes, seed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_array_hashes_as_its_strings_do_whatever_the_range_of_their_lengths() {
        let bytes: Vec<u8> = (0..40).collect();
        for (least, most) in (0..36).flat_map(|least| (least..36).map(move |most| (least, most))) {
            let strings: Vec<&[u8]> = (least..=most).map(|length| &bytes[length % 3..][..length]).collect();
            let expected: Vec<u64> = strings.iter().map(|string| xxh3_64_with_seed(string, 0)).collect();
            assert_eq!(hash_strings(&arrow::array::BinaryArray::from(strings)), expected);
        }
    }

    #[test]
    fn every_length_and_seed_hashes_as_in_the_library() {
        let bytes: Vec<u8> = (0..400u64).map(|number| xxh3_64_with_seed(&[], number) as u8).collect();
        for (start, length) in (0..50).flat_map(|start| (0..300).map(move |length| (start, length))) {
            let string = &bytes[start..start + length];
            assert_eq!(hash(string, 0), xxhash_rust::xxh3::xxh3_64(string));
            for seed in [1, u64::MAX, xxh3_64_with_seed(string, 7)] {
                assert_eq!(hash(string, seed), xxh3_64_with_seed(string, seed));
            }
        }
    }
}
