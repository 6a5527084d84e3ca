//! Finds the numbers of keys by their hashes. The keys themselves are its owner's, which numbers them 0, 1, 2 ...
//!
//! An entry is four bytes: a number, beneath as many bits of its key's hash as are left. A hash belongs in one bucket of
//! eight entries, which are all compared with it at once. Linear probing takes a branch for each collision, and a wrong
//! guess at that costs more than the whole search does here.
//!
//! Invariant: a bucket is filled from its start, and a key that is not in its own bucket is in a later one, with only
//! full buckets between. At most half of the entries are used.

use super::prefetch;

const WAYS: usize = 8;
/// Its number is greater than any key's.
const VACANT: u32 = u32::MAX;
/// Enough rows to hide a wait for main memory.
pub const LOOKAHEAD: usize = 32;

#[derive(Clone, Copy)]
#[repr(align(32))]
struct Bucket([u32; WAYS]);

impl Bucket {
    /// A bit for each entry whose bits under `mask` are `bits`.
    #[inline(always)]
    fn ways_with(&self, mask: u32, bits: u32) -> u32 {
        #[cfg(target_feature = "avx2")]
        // SAFETY: AVX2 is enabled, and a bucket is one aligned vector.
        unsafe {
            use std::arch::x86_64::*;
            let masked = _mm256_and_si256(_mm256_load_si256(self.0.as_ptr().cast()), _mm256_set1_epi32(mask as i32));
            _mm256_movemask_ps(_mm256_castsi256_ps(_mm256_cmpeq_epi32(masked, _mm256_set1_epi32(bits as i32)))) as u32
        }
        #[cfg(not(target_feature = "avx2"))]
        self.0.iter().rev().fold(0, |ways, entry| ways << 1 | u32::from(entry & mask == bits))
    }
}

#[derive(Clone, Default)]
pub struct HashIndex {
    /// Their count is a power of two, or zero.
    buckets: Vec<Bucket>,
}

impl HashIndex {
    /// An index with room for so many keys, which has those with these hashes. They are all different keys.
    pub fn new(capacity: usize, hashes: &[u32]) -> Self {
        let count = (2 * capacity.max(hashes.len())).div_ceil(WAYS).next_power_of_two();
        assert!(count * WAYS <= 1 << 31, "a number must leave a bit for its hash");
        let mut index = Self { buckets: vec![Bucket([VACANT; WAYS]); count] };
        let mut writer = index.writer();
        for (number, &hash) in (0..).zip(hashes) {
            writer.prefetch(hashes.get(number as usize + LOOKAHEAD).copied().unwrap_or(0));
            writer.find_or_add(hash, number, |found| found == number);
        }
        index
    }

    /// How many keys it has room for.
    pub fn capacity(&self) -> usize {
        self.buckets.len() * WAYS / 2
    }

    pub fn held_bytes(&self) -> usize {
        size_of_val(self.buckets.as_slice())
    }

    /// Sets each guess to a number up to `last`, which is nearly always its key's if the key is there.
    pub fn guess(&self, hashes: &[u32], last: u32, guesses: &mut [u32]) {
        let buckets = &self.buckets[..];
        let numbers = number_mask(buckets);
        for (guess, &hash) in guesses.iter_mut().zip(hashes) {
            // SAFETY: `number_mask` has checked that there are buckets, and a home is below their count.
            let bucket = unsafe { buckets.get_unchecked(home(buckets, hash)) };
            let way = bucket.ways_with(!numbers, hash.wrapping_mul(numbers + 1)).trailing_zeros();
            *guess = (bucket.0[way as usize % WAYS] & numbers).min(last);
        }
    }

    /// The caller must add no more keys than there is room for.
    #[inline(always)]
    pub fn writer(&mut self) -> IndexWriter<'_> {
        IndexWriter { numbers: number_mask(&self.buckets), buckets: &mut self.buckets }
    }
}

/// Keeps what a loop needs of an index in registers.
pub struct IndexWriter<'a> {
    buckets: &'a mut [Bucket],
    numbers: u32,
}

impl IndexWriter<'_> {
    #[inline(always)]
    pub fn prefetch(&self, hash: u32) {
        prefetch(self.buckets, home(self.buckets, hash));
    }

    /// Returns the first number with this hash that `is_sought`. Last of all it offers `next`, which must be accepted, is
    /// greater than the others and is then added. So whether a key is new takes no branch.
    #[inline(always)]
    pub fn find_or_add(&mut self, hash: u32, next: u32, mut is_sought: impl FnMut(u32) -> bool) -> u32 {
        let bits = hash.wrapping_mul(self.numbers + 1);
        let last_bucket = self.buckets.len() - 1;
        let mut place = home(self.buckets, hash);
        loop {
            // SAFETY: a home is below the count of buckets, and so is whatever is masked by the last of them.
            let bucket = unsafe { self.buckets.get_unchecked_mut(place) };
            let mut ways = bucket.ways_with(!self.numbers, bits) | bucket.ways_with(VACANT, VACANT);
            while ways != 0 {
                let entry = &mut bucket.0[ways.trailing_zeros() as usize % WAYS];
                let number = (*entry & self.numbers).min(next);
                if is_sought(number) {
                    *entry = bits | number;
                    return number;
                }
                std::hint::cold_path();
                ways &= ways - 1;
            }
            std::hint::cold_path();
            place = (place + 1) & last_bucket;
        }
    }
}

/// The bits of an entry that hold its number.
#[inline(always)]
fn number_mask(buckets: &[Bucket]) -> u32 {
    (buckets.len() * WAYS).checked_sub(1).expect("the index has been given room") as u32
}

#[inline(always)]
fn home(buckets: &[Bucket], hash: u32) -> usize {
    ((u64::from(hash) * buckets.len() as u64) >> 32) as usize
}
