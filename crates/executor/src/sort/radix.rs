//! Sorts distinct 64-bit words, almost without a branch that depends on them.
//!
//! Words are dealt by their highest differing bits into piles of about four. The few large piles are sorted in
//! the same way. Then every word is within a short reach of its place, and finds that place by counting the
//! neighbours that are on the wrong side of it. Insertion sort would compare less, but mispredict once a word.

use crate::rowset::key::{bits_for, range_of};

/// How far a word looks each way: a pile of one more than this needs no sorting of its own.
const REACH: usize = 15;
/// Words that find their places together, in two vector registers.
const LANES: usize = 8;
/// The most words whose piles are kept in cache while they are dealt. More are first divided coarsely.
const CACHED_WORDS: usize = 1 << 16;
const COARSE_BITS: u32 = 8;

/// Words are signed because that is how AVX2 compares them.
pub fn sort(words: &mut [i64]) {
    if words.len() <= REACH {
        words.sort_unstable();
    } else if !words.is_sorted() {
        sort_with(words, &mut vec![0; words.len() + 2 * REACH + LANES]);
    }
}

fn sort_with(words: &mut [i64], scratch: &mut [i64]) {
    let count = words.len();
    if count > REACH + 1 {
        let digit_bits = if count > CACHED_WORDS { COARSE_BITS } else { (count / 2).ilog2() };
        scratch[..count].copy_from_slice(words);
        let (mut start, mut is_settled) = (0, true);
        for end in deal(&scratch[..count], words, digit_bits) {
            let pile = &mut words[start..end as usize];
            if pile.len() > REACH + 1 {
                sort_with(pile, scratch);
            } else {
                is_settled &= pile.len() < 2;
            }
            start = end as usize;
        }
        if is_settled {
            return;
        }
    }
    settle(words, scratch);
}

/// Returns where each pile ends.
fn deal(from: &[i64], to: &mut [i64], digit_bits: u32) -> Vec<u32> {
    let (least, greatest) = range_of(from);
    let shift = bits_for(greatest.abs_diff(least)).saturating_sub(digit_bits);
    let digit = |word: i64| (word.wrapping_sub(least) as u64 >> shift) as usize;
    let mut ends = vec![0u32; digit(greatest) + 1];
    from.iter().for_each(|&word| ends[digit(word)] += 1);
    let mut total = 0;
    for end in &mut ends {
        total += std::mem::replace(end, total);
    }
    for &word in from {
        let end = &mut ends[digit(word)];
        to[*end as usize] = word;
        *end += 1;
    }
    ends
}

/// Sorts words of which no two that are out of order are more than [`REACH`] apart.
fn settle(words: &mut [i64], scratch: &mut [i64]) {
    let count = words.len();
    scratch[..REACH].fill(i64::MIN);
    scratch[REACH..][..count].copy_from_slice(words);
    scratch[REACH + count..][..REACH + LANES].fill(i64::MAX);
    for start in (0..count).step_by(LANES) {
        let around: &[i64; 2 * REACH + LANES] = scratch[start..].first_chunk().expect("the scratch space is padded");
        let moves = moves(around);
        for lane in 0..LANES.min(count - start) {
            words[(start + lane).wrapping_add_signed(moves[lane] as isize)] = around[REACH + lane];
        }
    }
}

/// How far each of the middle words must move. Kept apart so that the compiler vectorises across the lanes.
#[inline(never)]
fn moves(around: &[i64; 2 * REACH + LANES]) -> [i64; LANES] {
    let mut moves = [0; LANES];
    for offset in 0..REACH {
        for (lane, moved) in moves.iter_mut().enumerate() {
            let word = around[REACH + lane];
            *moved += i64::from(around[REACH + 1 + offset + lane] < word) - i64::from(around[offset + lane] > word);
        }
    }
    moves
}
