//! Hashes and compares strings of up to 32 bytes, as most keys are, without a branch on their length.
//!
//! A string is read together with whatever follows it in its buffer, and the excess is masked off.

use std::hash::{BuildHasher, Hasher};
use std::ops::Range;

use foldhash::fast::FixedState;
use model::masks::common_prefix;

use super::mix;

const BYTES: usize = 32;

/// A window on this that starts `n` before the middle keeps the first `n` bytes.
static MASKS: [[u8; BYTES]; 2] = [[0xff; BYTES], [0; BYTES]];

/// Two strings that collide under one seed do not under others.
#[derive(Clone, Copy)]
pub struct TextHasher([u64; 4]);

impl TextHasher {
    #[inline(always)]
    pub fn new(seed: u64) -> Self {
        Self([1, 2, 3, 4].map(|number| mix(mix(seed) ^ mix(number))))
    }

    /// The hash of the string at each span of `data`. None of them is longer than `longest`.
    #[inline(always)]
    pub fn hash_all(self, data: &[u8], spans: impl Iterator<Item = Range<usize>>, longest: usize) -> Vec<u64> {
        if longest <= BYTES / 2 {
            spans.map(|span| self.hash::<{ BYTES / 2 }>(data, span)).collect()
        } else {
            spans.map(|span| self.hash::<BYTES>(data, span)).collect()
        }
    }

    #[inline(always)]
    pub fn hash_one(self, data: &[u8], span: Range<usize>) -> u64 {
        self.hash::<BYTES>(data, span)
    }

    /// The result does not depend on `READ`, which only says how many bytes can be read without a branch.
    #[inline(always)]
    fn hash<const READ: usize>(self, data: &[u8], span: Range<usize>) -> u64 {
        let length = span.end.wrapping_sub(span.start);
        match data.get(span.start..span.start.wrapping_add(READ)) {
            Some(bytes) if length <= READ => {
                let mask = &MASKS.as_flattened()[BYTES - length..][..READ];
                let word =
                    |bytes: &[u8], at: usize| bytes.as_chunks().0.get(at).map_or(0, |it| u64::from_le_bytes(*it));
                self.fold(std::array::from_fn(|at| word(bytes, at) & word(mask, at)), length)
            }
            _ => self.hash_exactly(&data[span]),
        }
    }

    #[inline(never)]
    fn hash_exactly(self, text: &[u8]) -> u64 {
        let mut padded = [0; BYTES];
        let Some(start) = padded.get_mut(..text.len()) else {
            let mut hasher = FixedState::with_seed(self.0[0]).build_hasher();
            hasher.write(text);
            return hasher.finish();
        };
        start.copy_from_slice(text);
        self.fold(std::array::from_fn(|at| u64::from_le_bytes(padded.as_chunks().0[at])), text.len())
    }

    #[inline(always)]
    fn fold(self, words: [u64; 4], length: usize) -> u64 {
        let pair = |first: usize| {
            let product = u128::from(words[first] ^ self.0[first]) * u128::from(words[first + 1] ^ self.0[first + 1]);
            (product >> 64) as u64 ^ product as u64
        };
        pair(0) ^ pair(2) ^ length as u64
    }
}

#[inline(always)]
pub fn are_equal(left: &[u8], own: Range<usize>, right: &[u8], other: Range<usize>) -> bool {
    fn onward(data: &[u8], start: usize) -> Option<&[u8; BYTES]> {
        data.get(start..)?.first_chunk()
    }
    let length = own.end.wrapping_sub(own.start);
    match (onward(left, own.start), onward(right, other.start)) {
        (Some(a), Some(b)) if length <= BYTES => {
            (length == other.end.wrapping_sub(other.start)) & (common_prefix(a, b) >= length)
        }
        _ => left[own] == right[other],
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn strings_are_equal_whatever_follows_them_and_differ_in_any_byte_or_in_length() {
        for length in 0..40 {
            let text = vec![0; length];
            let followed = [text.clone(), vec![7; 40]].concat();
            assert!(are_equal(&text, 0..length, &followed, 0..length));
            assert!(are_equal(&[0; 80], 0..length, &followed, 0..length));
            assert!(!are_equal(&[0; 80], 0..length, &[0; 80], 0..length + 1));
            for changed in 0..length {
                let mut other = followed.clone();
                other[changed] = 1;
                assert!(!are_equal(&[0; 80], 0..length, &other, 0..length));
            }
        }
    }

    #[test]
    fn a_hash_depends_on_neither_what_follows_a_string_nor_on_the_longest_beside_it() {
        let data: Vec<u8> = (1..100).collect();
        let mut seen = std::collections::HashSet::new();
        for length in 0..40 {
            let hash = |data: &[u8], longest| TextHasher::new(5).hash_all(data, std::iter::once(0..length), longest)[0];
            let alone = hash(&data[..length], length);
            assert_eq!([hash(&data, length), hash(&data, 32.max(length)), hash(&data, 99)], [alone; 3]);
            assert!(seen.insert(alone));
        }
    }
}
