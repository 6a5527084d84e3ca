//! Sorts 64-bit words: by their highest differing bits, and then each pile that those leave by itself.
//!
//! Many words are sorted by two digits, the lower first. That leaves piles so small that most are already in order.

use crate::rowset::key::bits_for;

/// Up to this many words, counting the lesser ones of each is faster than any sort with branches.
const TINY: usize = 16;
/// Up to this many words, the standard library's sorting networks are faster than another pass.
const SMALL: usize = 128;
const LARGE: usize = 2048;
/// The counters and the ends of the piles stay in the first two caches.
const MAX_DIGIT_BITS: u32 = 11;
const COUNTERS: usize = 1 << MAX_DIGIT_BITS;

/// The words must all be different.
pub fn sort(words: &mut [u64], scratch: &mut Vec<u64>) {
    if let [first, second] = words {
        (*first, *second) = (u64::min(*first, *second), u64::max(*first, *second));
        return;
    }
    if (1..=TINY).contains(&words.len()) {
        return sort_by_counting(words);
    }
    if words.len() <= SMALL {
        return words.sort_unstable();
    }
    if words.is_sorted() {
        return;
    }
    let (least, greatest) = words.iter().fold((u64::MAX, 0), |(low, high), &word| (low.min(word), high.max(word)));
    let digit_bits = (words.len() / 4).ilog2().min(MAX_DIGIT_BITS);
    let high_shift = bits_for(greatest - least).saturating_sub(digit_bits);
    let shift = if words.len() < LARGE { high_shift } else { high_shift.saturating_sub(digit_bits) };
    scratch.resize(scratch.len().max(words.len()), 0);
    let copy = &mut scratch[..words.len()];
    let low = Digit { least, shift, mask: (1 << (high_shift - shift)) - 1 };
    let high = Digit { least, shift: high_shift, mask: (1 << digit_bits) - 1 };
    let mut high_counts = [0; COUNTERS];
    if shift < high_shift {
        // Neighbours often share a digit, and then wait for each other's counts. Two such chains take no longer than one.
        let mut low_counts = [0; COUNTERS];
        for &word in &*words {
            low_counts[low.of(word)] += 1;
            high_counts[high.of(word)] += 1;
        }
        distribute(words, copy, low, &mut low_counts);
    } else {
        words.iter().for_each(|&word| high_counts[high.of(word)] += 1);
        copy.copy_from_slice(words);
    }
    distribute(copy, words, high, &mut high_counts);

    let pile = |word: &u64| (word - least) >> shift;
    let mut done = 0;
    while let Some(descent) = words[done..].windows(2).position(|pair| pair[0] > pair[1]) {
        let (before, after) = words.split_at(done + descent);
        let is_same = |word: &&u64| pile(word) == pile(&after[0]);
        let start = before.len() - before.iter().rev().take_while(is_same).count();
        done = before.len() + after.iter().take_while(is_same).count();
        sort(&mut words[start..done], scratch);
    }
}

/// Puts each word at the place that the number of lesser words gives. All words are compared with one at a time, in
/// vector registers.
fn sort_by_counting(words: &mut [u64]) {
    // Vector registers compare only signed numbers.
    let signed = |word: u64| word as i64 ^ i64::MIN;
    let last = words.len() - 1;
    let copy: [u64; TINY] = std::array::from_fn(|at| words[at.min(last)]);
    let mut places = [0i64; TINY];
    for &other in &*words {
        places.iter_mut().zip(copy).for_each(|(place, word)| *place += i64::from(signed(other) < signed(word)));
    }
    // The padding repeats the last word, and so is written to the same place.
    places.into_iter().zip(copy).for_each(|(place, word)| words[place as usize] = word);
}

/// Some bits of each word's distance from the least.
#[derive(Clone, Copy)]
struct Digit {
    least: u64,
    shift: u32,
    mask: usize,
}

impl Digit {
    #[inline(always)]
    fn of(self, word: u64) -> usize {
        ((word - self.least) >> self.shift) as usize & (self.mask % COUNTERS)
    }
}

/// A counting sort, given how many words have each value of the digit. It keeps the order of those that tie.
fn distribute(from: &[u64], to: &mut [u64], digit: Digit, counts: &mut [u32; COUNTERS]) {
    counts[..=digit.mask].iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
    for &word in from {
        let place = &mut counts[digit.of(word)];
        to[*place as usize] = word;
        *place += 1;
    }
}
