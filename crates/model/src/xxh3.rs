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

const SHORT_FACTOR: u64 = 0x9fb2_1c65_1e98_df25;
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
        return hash_flat(strings);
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
        let sum = length.wrapping_mul(LENGTH_FACTOR).wrapping_add(mix(first, 0));
        return avalanche(sum.wrapping_add(mix(last, 2)));
    }
    if let (4..=8, Some(first), Some(last)) = (length, bytes.first_chunk(), bytes.last_chunk()) {
        let seed = seed ^ u64::from((seed as u32).swap_bytes()) << 32;
        let both = u64::from(u32::from_le_bytes(*first)) << 32 | u64::from(u32::from_le_bytes(*last));
        let keyed = both ^ (SECRET[1] ^ SECRET[2]).wrapping_sub(seed);
        let once = (keyed ^ keyed.rotate_left(49) ^ keyed.rotate_left(24)).wrapping_mul(SHORT_FACTOR);
        let twice = (once ^ ((once >> 35) + length)).wrapping_mul(SHORT_FACTOR);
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

/// Hashes eight strings at once. The hash for each range of lengths that any of them is in is computed for all, and blended.
#[cfg(target_feature = "avx2")]
mod avx512 {
    use std::arch::x86_64::*;

    use super::{AVALANCHE_FACTOR, FlatStrings, LENGTH_FACTOR, SECRET, SHORT_FACTOR, hash};
    use crate::simd::folded_products;

    /// How far a load may reach from the start of a string, or back from its end, whatever its length.
    const REACH: usize = 32;

    #[target_feature(enable = "avx512vbmi,avx512vl,avx512dq")]
    pub fn hash_all(strings: FlatStrings) -> Vec<u64> {
        let rows = strings.offsets().len() - 1;
        let mut hashes = Vec::with_capacity(rows + 8);
        for first in (0..rows).step_by(8) {
            let (eight, done) = hash_eight(strings, first).unwrap_or(([0; 8], 0));
            hashes.extend_from_slice(&eight);
            let mut left = !done & (u8::MAX >> (first + 8).saturating_sub(rows));
            while left != 0 {
                let row = first + left.trailing_zeros() as usize;
                hashes[row] = hash(&strings.bytes()[strings.span(row)], 0);
                left &= left - 1;
            }
        }
        hashes.truncate(rows);
        hashes
    }

    /// Also returns which of them it has hashed: those of 4 to 64 bytes. `None` near either end of the array.
    #[inline]
    #[target_feature(enable = "avx512vbmi,avx512vl,avx512dq")]
    fn hash_eight(strings: FlatStrings, first: usize) -> Option<([u64; 8], u8)> {
        let bytes = strings.bytes();
        let offsets = strings.offsets()[first..].first_chunk::<9>()?;
        if (offsets[1] as usize) < REACH || offsets[7] as usize + REACH > bytes.len() {
            return None;
        }
        let every = |word: u64| _mm512_set1_epi64(word as i64);
        let add = |a, b| _mm512_add_epi64(a, b);
        let xor = |a, b| _mm512_xor_si512(a, b);
        // SAFETY: there are eight offsets from each of the first two.
        let lengths = unsafe {
            let ends = _mm256_loadu_si256(offsets[1..].as_ptr().cast());
            _mm512_cvtepu32_epi64(_mm256_sub_epi32(ends, _mm256_loadu_si256(offsets.as_ptr().cast())))
        };
        let beyond = |least: u64| _mm512_sub_epi64(lengths, every(least));
        let within = |least: u64, most: u64| _mm512_cmple_epu64_mask(beyond(least), every(most - least));
        // The two words that lie so far from the start of each string, or from its end.
        let words_at = |end: usize, distance: isize| {
            // SAFETY: an array's offsets ascend within its bytes, so the check above holds for all eight strings.
            let load = |row: usize| unsafe {
                _mm_loadu_si128(bytes.as_ptr().offset(offsets[row + end] as isize + distance).cast())
            };
            let four = |row: usize| {
                let two = _mm512_inserti32x4(_mm512_castsi128_si512(load(row)), load(row + 2), 1);
                _mm512_inserti32x4(_mm512_inserti32x4(two, load(row + 4), 2), load(row + 6), 3)
            };
            (_mm512_unpacklo_epi64(four(0), four(1)), _mm512_unpackhi_epi64(four(0), four(1)))
        };
        let (start, rest) = words_at(0, 0);
        let mut sums = every(0);
        if within(17, 64) != 0 {
            let mix = |(low, high), secret: usize| {
                folded_products(xor(low, every(SECRET[secret])), xor(high, every(SECRET[secret + 1])))
            };
            let outer = add(mix((start, rest), 0), mix(words_at(1, -16), 2));
            sums = add(outer, _mm512_mullo_epi64(lengths, every(LENGTH_FACTOR)));
            if within(33, 64) != 0 {
                let inner = add(mix(words_at(0, 16), 4), mix(words_at(1, -32), 6));
                sums = _mm512_mask_add_epi64(sums, within(33, 64), sums, inner);
            }
        }
        if within(9, 16) != 0 {
            let skipped_bits = _mm512_slli_epi64(beyond(8), 3);
            let kept_bits = _mm512_sub_epi64(every(64), skipped_bits);
            let end = _mm512_or_si512(_mm512_srlv_epi64(start, skipped_bits), _mm512_sllv_epi64(rest, kept_bits));
            let low = xor(start, every(SECRET[3] ^ SECRET[4]));
            let high = xor(end, every(SECRET[5] ^ SECRET[6]));
            let reversal = _mm512_broadcast_i32x4(_mm_set_epi64x(0x0809_0a0b_0c0d_0e0f, 0x0001_0203_0405_0607));
            let sum = add(add(lengths, _mm512_shuffle_epi8(low, reversal)), high);
            sums = _mm512_mask_add_epi64(sums, within(9, 16), sum, folded_products(low, high));
        }
        let mixed = _mm512_mullo_epi64(xor(sums, _mm512_srli_epi64(sums, 37)), every(AVALANCHE_FACTOR));
        let mut hashes = xor(mixed, _mm512_srli_epi64(mixed, 32));
        if within(4, 8) != 0 {
            let end = _mm512_srlv_epi64(start, _mm512_slli_epi64(beyond(4), 3));
            let keyed =
                xor(_mm512_mask_mov_epi32(_mm512_slli_epi64(start, 32), 0x5555, end), every(SECRET[1] ^ SECRET[2]));
            let rotated = xor(_mm512_rol_epi64(keyed, 49), _mm512_rol_epi64(keyed, 24));
            let once = _mm512_mullo_epi64(xor(keyed, rotated), every(SHORT_FACTOR));
            let twice = _mm512_mullo_epi64(xor(once, add(_mm512_srli_epi64(once, 35), lengths)), every(SHORT_FACTOR));
            hashes = _mm512_mask_xor_epi64(hashes, within(4, 8), twice, _mm512_srli_epi64(twice, 28));
        }
        // SAFETY: a register is eight words.
        Some((unsafe { std::mem::transmute::<__m512i, [u64; 8]>(hashes) }, within(4, 64)))
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::BinaryArray;

    use super::*;

    #[test]
    fn an_array_hashes_as_in_the_library_whatever_its_mix_of_lengths() {
        let noise = |number: usize| xxh3_64_with_seed(&[], number as u64) as usize;
        for (shortest, spread) in (0..70).flat_map(|shortest| [1, 2, 8, 16, 70].map(|spread| (shortest, spread))) {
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
