//! Tests keys against a run-time filter's Bloom filter. Builds that run side by side merge those, so the hash is fixed.

use arrow::buffer::BooleanBuffer;
use model::copying::prefetch;
use model::masks::word_of_tests;
use model::simd;

const SEED: u64 = 0x2d35_8dcc_aa6c_78a5;
const FACTORS: [u64; 2] = [0x9e37_79b9_7f4a_7c15, 0xbf58_476d_1ce4_e5b9];
/// A filter of more words than this is taken not to be in the cache.
const CACHED_WORDS: usize = 32 << 10;
/// So many rows go through each step together, so that their cache misses overlap.
const GROUP_ROWS: usize = 256;

#[inline]
pub(super) fn bloom_hash(member: i64) -> u64 {
    let product = u128::from(member as u64 ^ SEED) * u128::from(FACTORS[0]);
    (product as u64 ^ (product >> 64) as u64).wrapping_mul(FACTORS[1])
}

/// The low bits of this number a hash's word.
#[inline]
pub(super) fn word_of(hash: u64) -> usize {
    (hash >> 16) as usize
}

#[inline]
pub(super) fn bits_of(hash: u64) -> u64 {
    let bit = |shift: u32| 1u64 << (hash >> shift & 63);
    bit(58) | bit(52) | bit(46) | bit(40)
}

/// The words number a power of two.
pub(super) fn select_by_bloom<T: Copy + Into<i64>>(words: &[u64], values: &[T]) -> BooleanBuffer {
    let mask = words.len() - 1;
    let words = &words[..=mask];
    let mut passed = Vec::with_capacity(values.len().div_ceil(64));
    let mut hashes = [0; GROUP_ROWS];
    let mut found = [0; GROUP_ROWS];
    for values in values.chunks(GROUP_ROWS) {
        hash_all(values, &mut hashes[..values.len()]);
        if words.len() > CACHED_WORDS {
            hashes[..values.len()].iter().for_each(|&hash| prefetch(words, word_of(hash) & mask));
        }
        // Gathering by vectors would be slower, on most processors.
        found.iter_mut().zip(&hashes[..values.len()]).for_each(|(found, &hash)| *found = words[word_of(hash) & mask]);
        for (hashes, found) in
            hashes.as_chunks::<64>().0.iter().zip(found.as_chunks::<64>().0).take(values.len().div_ceil(64))
        {
            passed.push(simd::widest(
                #[inline(always)]
                || word_of_tests(|row| !found[row] & bits_of(hashes[row]) == 0),
            ));
        }
    }
    if let Some(last) = passed.last_mut() {
        *last &= u64::MAX >> (values.len().next_multiple_of(64) - values.len());
    }
    BooleanBuffer::new(passed.into(), 0, values.len())
}

fn hash_all<T: Copy + Into<i64>>(values: &[T], hashes: &mut [u64]) {
    #[cfg(target_feature = "avx2")]
    // SAFETY: the processor has the instructions.
    let done = simd::Avx512::detect().map_or(0, |_| unsafe { hash_by_eights(values, hashes) });
    #[cfg(not(target_feature = "avx2"))]
    let done = 0;
    hashes.iter_mut().zip(values).skip(done).for_each(|(hash, &value)| *hash = bloom_hash(value.into()));
}

/// Returns how many it has hashed.
#[cfg(target_feature = "avx2")]
#[target_feature(enable = "avx512dq")]
fn hash_by_eights<T: Copy + Into<i64>>(values: &[T], hashes: &mut [u64]) -> usize {
    use std::arch::x86_64::*;
    let every = |word: u64| _mm512_set1_epi64(word as i64);
    for (hashes, values) in hashes.as_chunks_mut::<8>().0.iter_mut().zip(values.as_chunks::<8>().0) {
        let members: [i64; 8] = std::array::from_fn(|row| values[row].into());
        // SAFETY: eight words fill a register.
        unsafe {
            let seeded = _mm512_xor_si512(_mm512_loadu_si512(members.as_ptr().cast()), every(SEED));
            let mixed = _mm512_mullo_epi64(simd::folded_products(seeded, every(FACTORS[0])), every(FACTORS[1]));
            _mm512_storeu_si512(hashes.as_mut_ptr().cast(), mixed);
        }
    }
    values.len() / 8 * 8
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_hash_alike_one_by_one_and_together() {
        let keys: Vec<i64> = (-50..51).map(|key: i64| key.wrapping_mul(0x7654_3211_fedc_ba99) >> (key & 63)).collect();
        simd::with_each_instruction_set(|| {
            let mut hashes = vec![0; keys.len()];
            hash_all(&keys, &mut hashes);
            assert!(hashes.into_iter().eq(keys.iter().map(|&key| bloom_hash(key))));
        });
    }
}
