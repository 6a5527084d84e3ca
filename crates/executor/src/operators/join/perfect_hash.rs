//! Gives each of a known set of keys a small code of its own, so that a packed table can hold keys of any kind.
//!
//! The method is "hash and displace". A key's hash picks a bucket of about two keys, and each bucket has a *pilot*: a byte,
//! found by trial, that mixes its keys' hashes into codes which no earlier bucket has taken. There are four codes for
//! each key, so the first or second pilot usually serves. The pilots and a bitmap of the codes take a byte for each key.
//!
//! The hash is the [distribution hash](model::distribution), since the segment that chooses the pilots may run another build.
//!
//! Invariant: two hashes of the set have the same code only if they are equal. Any other key has the code of some key
//! of the set, or of none, so a match must be confirmed.

use arrow::array::ArrayRef;
use bytes::Bytes;
use model::Type;
use model::distribution::hash_rows;

const KEYS_PER_BUCKET: usize = 2;
const CODES_PER_KEY: usize = 4;
/// A small set gets more, since one unlucky bucket could be most of it.
const MIN_CODES: usize = 1024;

#[derive(Clone, Debug)]
pub struct PerfectHash {
    pub key_types: Vec<Type>,
    /// One for each bucket. There is at least one.
    pub pilots: Bytes,
}

impl PerfectHash {
    /// What [`Self::new`] holds for each key.
    pub const BYTES_PER_KEY: usize = size_of::<u64>() + 1;

    /// `hashes` are what [`Self::hashes`] made of the keys. Returns `None` in the rare case that no pilot suits some bucket.
    pub fn new(key_types: Vec<Type>, mut hashes: Vec<u64>) -> Option<Self> {
        hashes.sort_unstable();
        hashes.dedup();
        let mut pilots = vec![0; hashes.len() / KEYS_PER_BUCKET + 1];
        let buckets = pilots.len() as u64;
        let span = span_of(pilots.len());
        let mut taken = vec![0u64; span.div_ceil(64) as usize];
        // Flips a code's bit, and returns whether that has set it.
        let mut flip = |code: u64| {
            let word = &mut taken[(code / 64) as usize];
            *word ^= 1 << (code % 64);
            *word >> (code % 64) & 1 == 1
        };
        for bucket in hashes.chunk_by(|a, b| scale(*a, buckets) == scale(*b, buckets)) {
            let mut take_codes = |pilot: &u8| {
                let codes = bucket.iter().map(|&hash| code_of(hash, *pilot, span));
                let Some(clash) = codes.clone().position(|code| !flip(code)) else { return true };
                for code in codes.take(clash + 1) {
                    flip(code);
                }
                false
            };
            pilots[scale(bucket[0], buckets) as usize] = (0..=u8::MAX).find(&mut take_codes)?;
        }
        Some(Self { key_types, pilots: pilots.into() })
    }

    pub fn hashes(key_types: &[Type], keys: &[ArrayRef], rows: usize) -> Vec<u64> {
        let keys: Vec<_> = keys.iter().cloned().zip(key_types.iter().copied()).collect();
        hash_rows(&keys, rows).expect("integers and strings can always be hashed")
    }

    /// All codes are below this.
    pub fn span(&self) -> u64 {
        span_of(self.pilots.len())
    }

    pub fn codes(&self, keys: &[ArrayRef], rows: usize) -> Vec<u64> {
        let pilots = &self.pilots[..];
        let span = self.span();
        let mut codes = Self::hashes(&self.key_types, keys, rows);
        for hash in &mut codes {
            *hash = code_of(*hash, pilots[scale(*hash, pilots.len() as u64) as usize], span);
        }
        codes
    }
}

fn span_of(buckets: usize) -> u64 {
    (buckets * KEYS_PER_BUCKET * CODES_PER_KEY).max(MIN_CODES) as u64
}

#[inline(always)]
fn code_of(hash: u64, pilot: u8, span: u64) -> u64 {
    // A bucket's hashes share their top bits, so those are made to depend on all the others.
    let mixed = u128::from(hash ^ u64::from(pilot).wrapping_mul(0xd6e8_feb8_6659_fd93)) * 0x9e37_79b9_7f4a_7c15;
    scale((mixed >> 64) as u64 ^ mixed as u64, span)
}

/// Maps a hash to a number below `count`, keeping their order.
#[inline(always)]
fn scale(hash: u64, count: u64) -> u64 {
    ((u128::from(hash) * u128::from(count)) >> 64) as u64
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::Arc;

    use arrow::array::Int64Array;

    use super::*;

    fn codes_of(keys: impl Iterator<Item = i64>) -> (Vec<u64>, u64) {
        let keys = [Arc::new(Int64Array::from_iter_values(keys)) as ArrayRef];
        let rows = keys[0].len();
        let hash = PerfectHash::new(vec![Type::Int8], PerfectHash::hashes(&[Type::Int8], &keys, rows)).unwrap();
        (hash.codes(&keys, rows), hash.span())
    }

    #[test]
    fn distinct_keys_get_distinct_codes_and_repeats_get_the_same() {
        for count in [0, 1, 2, 77, 200_000] {
            let (codes, span) = codes_of((0..count).chain(0..count / 2).map(|key| key * 1_000_000_007));
            let (distinct, repeats) = codes.split_at(count as usize);
            assert_eq!(distinct.iter().filter(|&&code| code < span).collect::<HashSet<_>>().len(), distinct.len());
            assert!(distinct.starts_with(repeats));
        }
    }

    /// Segments of two builds must agree on it.
    #[test]
    fn the_function_from_a_hash_and_a_pilot_to_a_code_has_not_changed() {
        assert_eq!([0, 1, 255].map(|pilot| code_of(0x0123_4567_89ab_cdef, pilot, 1 << 20)), [49786, 124184, 95003]);
    }
}
