//! Sorts 64-bit words: by their highest differing bits into piles, and then each pile by itself.

use crate::rowset::key::bits_for;

/// Up to this many words, the standard library's sorting networks are faster than another pass.
const SMALL: usize = 128;
/// The counters and the ends of the piles stay in the first two caches.
const MOST_DIGIT_BITS: u32 = 11;

pub fn sort(words: &mut [u64], scratch: &mut Vec<u64>) {
    if words.len() <= SMALL {
        return words.sort_unstable();
    }
    if words.is_sorted() {
        return;
    }
    let (least, greatest) = words.iter().fold((u64::MAX, 0), |(low, high), &word| (low.min(word), high.max(word)));
    let digit_bits = (words.len() / 4).ilog2().min(MOST_DIGIT_BITS);
    let shift = bits_for(greatest - least).saturating_sub(digit_bits);
    let digit = |word: u64| ((word - least) >> shift) as usize;

    let mut ends = vec![0u32; 1 << digit_bits];
    words.iter().for_each(|&word| ends[digit(word)] += 1);
    let mut total = 0;
    for end in &mut ends {
        total += std::mem::replace(end, total);
    }
    scratch.clear();
    scratch.extend_from_slice(words);
    for &word in scratch.iter() {
        let end = &mut ends[digit(word)];
        words[*end as usize] = word;
        *end += 1;
    }
    let mut start = 0;
    for end in ends {
        sort(&mut words[start..end as usize], scratch);
        start = end as usize;
    }
}
