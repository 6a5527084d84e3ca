//! A bitmap as the bytes that are sent: its words, or the gaps between its ones if those take far less.
//!
//! The second form is the number of words, and then each gap in groups of seven bits. Its length is never a whole number of
//! words, which is how a reader tells the two apart.

use std::borrow::Cow;

use arrow::datatypes::ToByteSlice;
use arrow::util::bit_iterator::BitIndexIterator;
use model::{Result, SqlError};

/// A gap takes a byte or two, so with more ones than this in a word the saving would not repay the work.
const MAX_ONES_PER_WORD: usize = 4;
/// No piece of a bitmap is longer, so a damaged count cannot ask for the moon.
const MAX_WORDS: usize = 1 << 20;
/// Set in a byte that is not the last of its gap. Such a byte at the very end is padding.
const MORE: u8 = 0x80;

pub fn encode(words: &[u64], may_use_gaps: bool) -> Cow<'_, [u8]> {
    let ones: usize = words.iter().map(|word| word.count_ones() as usize).sum();
    if !may_use_gaps || ones >= MAX_ONES_PER_WORD * words.len() || words.len() > MAX_WORDS {
        return words.to_byte_slice().into();
    }
    let mut bytes = Vec::with_capacity(2 * ones + size_of::<u64>());
    bytes.extend((words.len() as u32).to_le_bytes());
    let mut previous = 0;
    for position in BitIndexIterator::new(words.to_byte_slice(), 0, 64 * words.len()) {
        let mut gap = position - std::mem::replace(&mut previous, position);
        while gap >= MORE.into() {
            bytes.push(gap as u8 | MORE);
            gap >>= 7;
        }
        bytes.push(gap as u8);
    }
    bytes.extend(is_of_words(&bytes).then_some(MORE));
    bytes.into()
}

/// The number of words that [`decode`] gives.
pub fn words_in(bytes: &[u8]) -> usize {
    match bytes.first_chunk() {
        Some(&words) if !is_of_words(bytes) => u32::from_le_bytes(words) as usize,
        _ => bytes.len() / size_of::<u64>(),
    }
}

pub fn decode(bytes: &[u8]) -> Result<Vec<u64>> {
    if is_of_words(bytes) {
        return Ok(bytes.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word)).collect());
    }
    let garbled = || SqlError::internal("a bitmap is garbled");
    let gaps = bytes.get(size_of::<u32>()..).filter(|_| words_in(bytes) <= MAX_WORDS).ok_or_else(garbled)?;
    let mut words = vec![0; words_in(bytes)];
    let (mut position, mut shift) = (0_usize, 0_u32);
    for &byte in gaps {
        position = position.wrapping_add(usize::from(byte & !MORE).wrapping_shl(shift));
        shift = shift.wrapping_add(7);
        if byte < MORE {
            *words.get_mut(position / 64).ok_or_else(garbled)? |= 1 << (position % 64);
            shift = 0;
        }
    }
    Ok(words)
}

fn is_of_words(bytes: &[u8]) -> bool {
    bytes.len().is_multiple_of(size_of::<u64>())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bitmap_of_any_density_comes_back_as_it_was_and_a_sparse_one_takes_about_a_byte_for_each_one() {
        for (length, step) in
            (0..40).chain([3000]).flat_map(|length| [1, 17, 127, 128, 20_000].map(|step| (length, step)))
        {
            let mut words = vec![0_u64; length];
            (0..64 * length).step_by(step).for_each(|position| words[position / 64] |= 1 << (position % 64));
            let bytes = encode(&words, true);
            assert_eq!((words_in(&bytes), decode(&bytes).unwrap()), (length, words.clone()));
            assert!(step != 127 || bytes.len() <= 64 * length / step + 6);
        }
    }
}
