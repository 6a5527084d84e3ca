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
const SECRET: [u64; 8] = [
    0xbe4b_a423_396c_feb8,
    0x1cad_21f7_2c81_017c,
    0xdb97_9083_e96d_d4de,
    0x1f67_b3b7_a4a4_4072,
    0x78e5_c0cc_4ee6_79cb,
    0x2172_ffcc_7dd0_5a82,
    0x8e24_43f7_7446_08b8,
    0x4c26_3a81_e690_35e0,
];

const LENGTH_FACTOR: u64 = 0x9e37_79b1_85eb_ca87;
const AVALANCHE_FACTOR: u64 = 0x1656_6791_9e37_79f9;

/// The hash of each row of text or bytes, with the seed 0. A NULL row gets any.
pub fn hash_strings(array: &dyn Array) -> Vec<u64> {
    let Some(text) = TextDictionary::of(array) else {
        let strings = FlatStrings::of(array);
        #[cfg(target_feature = "avx2")]
        if crate::simd::Avx512::detect().is_some() {
            // SAFETY: the processor has the instructions.
            return unsafe { avx512::hash_all(strings) };
        }
        return strings.iter().map(|string| hash(string, 0)).collect();
    };
    if text.values().len() < text.rows() {
        return look_up(&hash_strings(text.values()), text.keys().values(), |hash| hash);
    }
    let values = text.values().as_string::<i32>();
    text.keys().values().iter().map(|&key| hash(values.value(key as usize).as_bytes(), 0)).collect()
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
        let sum = length.wrapping_mul(LENGTH_FACTOR).wrapping_add(mix(first, 0));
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
    let mixed = (sum ^ sum >> 37).wrapping_mul(AVALANCHE_FACTOR);
    mixed ^ mixed >> 32
}

#[inline(never)]
fn by_library(bytes: &[u8], seed: u64) -> u64 {
    xxh3_64_with_seed(bytes, seed)
}

/// Hashes eight strings at once if their lengths are all in one range, as those of a column of keys usually are.
#[cfg(target_feature = "avx2")]
mod avx512 {
    use std::arch::x86_64::*;

    use super::{AVALANCHE_FACTOR, FlatStrings, LENGTH_FACTOR, SECRET, hash};
    use crate::simd::folded_products;

    #[target_feature(enable = "avx512vbmi,avx512vl,avx512dq")]
    pub fn hash_all(strings: FlatStrings) -> Vec<u64> {
        let rows = strings.offsets().len() - 1;
        let alone = |row: usize| hash(&strings.bytes()[strings.span(row)], 0);
        let mut hashes = Vec::with_capacity(rows);
        for first in (0..rows / 8).map(|group| 8 * group) {
            match hash_eight(strings, first) {
                Some(eight) => hashes.extend_from_slice(&eight),
                None => hashes.extend((first..first + 8).map(alone)),
            }
        }
        hashes.extend((hashes.len()..rows).map(alone));
        hashes
    }

    #[inline]
    #[target_feature(enable = "avx512vbmi,avx512vl,avx512dq")]
    fn hash_eight(strings: FlatStrings, first: usize) -> Option<[u64; 8]> {
        let offsets = strings.offsets()[first..].first_chunk::<9>()?;
        let bytes = strings.bytes();
        let every = |word: u64| _mm512_set1_epi64(word as i64);
        // SAFETY: an array's offsets ascend, and lie within its bytes. Each load of text is within its string, by the range
        // of the lengths, but for that of a short one, which has been checked against the end of the bytes.
        unsafe {
            let ends = _mm256_loadu_si256(offsets[1..].as_ptr().cast());
            let lengths = _mm512_cvtepu32_epi64(_mm256_sub_epi32(ends, _mm256_loadu_si256(offsets.as_ptr().cast())));
            let are_within = |least: u64, most: u64| {
                _mm512_cmple_epu64_mask(_mm512_sub_epi64(lengths, every(least)), every(most - least)) == u8::MAX
            };
            // The two words that lie so far from the start of each string, or from its end.
            let words_at = |end: usize, distance: isize| {
                let load =
                    |row: usize| _mm_loadu_si128(bytes.as_ptr().offset(offsets[row + end] as isize + distance).cast());
                let four = |row: usize| {
                    let two = _mm512_inserti32x4(_mm512_castsi128_si512(load(row)), load(row + 2), 1);
                    _mm512_inserti32x4(_mm512_inserti32x4(two, load(row + 4), 2), load(row + 6), 3)
                };
                (_mm512_unpacklo_epi64(four(0), four(1)), _mm512_unpackhi_epi64(four(0), four(1)))
            };
            let mix = |(low, high), secret: usize| {
                folded_products(
                    _mm512_xor_si512(low, every(SECRET[secret])),
                    _mm512_xor_si512(high, every(SECRET[secret + 1])),
                )
            };
            let is_long = are_within(33, 64);
            let sum = if is_long || are_within(17, 32) {
                let outer = _mm512_add_epi64(mix(words_at(0, 0), 0), mix(words_at(1, -16), 2));
                let sum = _mm512_add_epi64(outer, _mm512_mullo_epi64(lengths, every(LENGTH_FACTOR)));
                if is_long {
                    _mm512_add_epi64(sum, _mm512_add_epi64(mix(words_at(0, 16), 4), mix(words_at(1, -32), 6)))
                } else {
                    sum
                }
            } else if are_within(9, 16) && offsets[7] as usize + 16 <= bytes.len() {
                let (start, rest) = words_at(0, 0);
                let skipped_bits = _mm512_slli_epi64(_mm512_sub_epi64(lengths, every(8)), 3);
                let kept_bits = _mm512_sub_epi64(every(64), skipped_bits);
                let end = _mm512_or_si512(_mm512_srlv_epi64(start, skipped_bits), _mm512_sllv_epi64(rest, kept_bits));
                let low = _mm512_xor_si512(start, every(SECRET[3] ^ SECRET[4]));
                let high = _mm512_xor_si512(end, every(SECRET[5] ^ SECRET[6]));
                let reversal = _mm512_broadcast_i32x4(_mm_set_epi64x(0x0809_0a0b_0c0d_0e0f, 0x0001_0203_0405_0607));
                let sum = _mm512_add_epi64(_mm512_add_epi64(lengths, _mm512_shuffle_epi8(low, reversal)), high);
                _mm512_add_epi64(sum, folded_products(low, high))
            } else {
                return None;
            };
            let mixed = _mm512_mullo_epi64(_mm512_xor_si512(sum, _mm512_srli_epi64(sum, 37)), every(AVALANCHE_FACTOR));
            Some(std::mem::transmute::<__m512i, [u64; 8]>(_mm512_xor_si512(mixed, _mm512_srli_epi64(mixed, 32))))
        }
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::BinaryArray;

    use super::*;

    #[test]
    fn an_array_hashes_as_in_the_library_whatever_its_mix_of_lengths() {
        let noise = |number: usize| xxh3_64_with_seed(&[], number as u64) as usize;
        for (shortest, spread) in (0..70).flat_map(|shortest| [1, 2, 8, 16, 32].map(|spread| (shortest, spread))) {
            let string =
                |row: usize| (0..shortest + noise(row) % spread).map(|at| noise(99 * row + at) as u8).collect();
            let strings: Vec<Vec<u8>> = (0..99 + shortest % 2).map(string).collect();
            let array = BinaryArray::from_iter_values(&strings).slice(3, strings.len() - 3);
            let expected: Vec<u64> = strings[3..].iter().map(|string| xxhash_rust::xxh3::xxh3_64(string)).collect();
            crate::simd::with_each_instruction_set(|| assert_eq!(hash_strings(&array), expected));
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
