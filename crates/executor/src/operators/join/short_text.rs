//! Hashes and compares strings of up to 32 bytes, as most keys are, without a branch on their length.
//!
//! A string is read as four words, together with whatever follows it in its buffer, and the excess is masked off.

use std::ops::Range;

const BYTES: usize = 32;

/// A window on this that starts `n` before the middle keeps the first `n` bytes.
static MASKS: [[u8; BYTES]; 2] = [[0xff; BYTES], [0; BYTES]];

/// The string at `span` of `data`, padded with zeroes, or `None` if it is too long.
#[inline(always)]
pub fn words(data: &[u8], span: Range<usize>) -> Option<[u64; 4]> {
    let mask = MASKS.as_flattened()[BYTES.checked_sub(span.len())?..].first_chunk::<BYTES>()?;
    let bytes = match data[span.start..].first_chunk::<BYTES>() {
        Some(bytes) => *bytes,
        None => padded(&data[span]),
    };
    let word = |bytes: &[u8; BYTES], number: usize| u64::from_le_bytes(bytes.as_chunks().0[number]);
    Some(std::array::from_fn(|number| word(&bytes, number) & word(mask, number)))
}

#[cold]
fn padded(text: &[u8]) -> [u8; BYTES] {
    let mut bytes = [0; BYTES];
    bytes[..text.len()].copy_from_slice(text);
    bytes
}

/// Two strings that collide under some seeds do not under others.
#[inline(always)]
pub fn hash(words: [u64; 4], length: usize, seeds: &[u64; 4]) -> u64 {
    let fold = |first: usize| {
        let product = u128::from(words[first] ^ seeds[first]) * u128::from(words[first + 1] ^ seeds[first + 1]);
        (product >> 64) as u64 ^ product as u64
    };
    fold(0) ^ fold(2) ^ length as u64
}

#[inline(always)]
pub fn are_equal(left: &[u8], own: Range<usize>, right: &[u8], other: Range<usize>) -> bool {
    match (words(left, own.clone()), words(right, other.clone())) {
        (Some(a), Some(b)) => (own.len() == other.len()) & ((0..4).fold(0, |bits, word| bits | a[word] ^ b[word]) == 0),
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
            assert!(!are_equal(&text, 0..length, &[0; 80], 0..length + 1));
            for changed in 0..length {
                let mut other = followed.clone();
                other[changed] = 1;
                assert!(!are_equal(&text, 0..length, &other, 0..length));
            }
        }
    }
}
