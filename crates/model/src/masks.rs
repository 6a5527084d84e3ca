//! Goes between values and masks of one bit for each row, without a branch for each row.
//!
//! NULLs and matches come in no pattern, so a loop that tests each bit mostly waits for wrong guesses to be undone.
//! It is far cheaper to compute something for every row, and then to overwrite the results that are not wanted.

use std::hint::select_unpredictable;

use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};

/// Tests 64 rows. The tests are written as bytes and then gathered into bits, so that both steps are vectorised.
#[inline(always)]
pub fn word_of_tests(test: impl Fn(usize) -> bool) -> u64 {
    let mut passed = [0; 64];
    for (row, passed) in passed.iter_mut().enumerate() {
        *passed = if test(row) { 0xff } else { 0 };
    }
    top_bits(&passed)
}

/// Tests every value.
#[inline]
pub fn mask_of<T: Copy>(values: &[T], test: impl Fn(T) -> bool) -> BooleanBuffer {
    let mut words = Vec::with_capacity(values.len().div_ceil(64));
    let (chunks, rest) = values.as_chunks::<64>();
    for chunk in chunks {
        words.push(word_of_tests(|row| test(chunk[row])));
    }
    if !rest.is_empty() {
        words.push(rest.iter().rev().fold(0, |word, &value| word << 1 | u64::from(test(value))));
    }
    BooleanBuffer::new(Buffer::from_vec(words), 0, values.len())
}

/// Marks the first value, and each that differs from the one before it. There must be one.
pub fn run_starts<T: Copy + PartialEq>(values: &[T]) -> BooleanBuffer {
    let (chunks, rest) = values[1..].as_chunks::<64>();
    let mut words = Vec::with_capacity(chunks.len() + 1);
    // The comparisons begin at the second value, so each word's top bit belongs to the next word.
    let mut carry = 1;
    for (chunk, before) in chunks.iter().zip(values.as_chunks::<64>().0) {
        let changes = top_bits(&std::array::from_fn(|at| if chunk[at] == before[at] { 0 } else { 0xff }));
        words.push(changes << 1 | carry);
        carry = changes >> 63;
    }
    let pairs = rest.iter().zip(&values[64 * chunks.len()..]);
    let changes = pairs.rev().fold(0, |word, (value, before)| word << 1 | u64::from(value != before));
    words.push(changes << 1 | carry);
    BooleanBuffer::new(Buffer::from_vec(words), 0, values.len())
}

#[cfg(target_feature = "avx2")]
#[inline]
fn top_bits(bytes: &[u8; 64]) -> u64 {
    use std::arch::x86_64::*;
    // SAFETY: AVX2 is enabled, and each load is of one half of `bytes`.
    let half = |at: usize| unsafe { _mm256_movemask_epi8(_mm256_loadu_si256(bytes[at..].as_ptr().cast())) as u32 };
    u64::from(half(0)) | u64::from(half(32)) << 32
}

#[cfg(not(target_feature = "avx2"))]
#[inline]
fn top_bits(bytes: &[u8; 64]) -> u64 {
    bytes.iter().rev().fold(0, |word, byte| word << 1 | u64::from(byte >> 7))
}

/// How many of the first bytes are the same in both.
#[inline(always)]
pub fn common_prefix(a: &[u8; 32], b: &[u8; 32]) -> usize {
    #[cfg(target_feature = "avx2")]
    // SAFETY: AVX2 is enabled, and each load is of one whole array.
    unsafe {
        use std::arch::x86_64::*;
        let equal = _mm256_cmpeq_epi8(_mm256_loadu_si256(a.as_ptr().cast()), _mm256_loadu_si256(b.as_ptr().cast()));
        _mm256_movemask_epi8(equal).trailing_ones() as usize
    }
    #[cfg(not(target_feature = "avx2"))]
    a.iter().zip(b).take_while(|(a, b)| a == b).count()
}

/// Sets the value of each NULL row to `filler`.
#[inline]
pub fn fill_nulls<T: Copy>(values: &mut [T], nulls: Option<&NullBuffer>, filler: T) {
    let Some(nulls) = nulls.filter(|nulls| nulls.null_count() > 0) else { return };
    fill_unless(values, nulls.inner(), filler);
}

/// Sets the value of each row whose bit is clear to `filler`.
#[inline]
pub fn fill_unless<T: Copy>(values: &mut [T], kept: &BooleanBuffer, filler: T) {
    assert_eq!(values.len(), kept.len(), "each row has a bit");
    let fill = |values: &mut [T], valid: u32| {
        for (bit, value) in (0..u32::BITS).zip(values) {
            *value = select_unpredictable(valid & 1 << bit != 0, *value, filler);
        }
    };
    let words = kept.bit_chunks();
    let (chunks, rest) = values.as_chunks_mut::<64>();
    for (chunk, valid) in chunks.iter_mut().zip(words.iter()) {
        fill(&mut chunk[..32], valid as u32);
        fill(&mut chunk[32..], (valid >> 32) as u32);
    }
    for (half, shift) in rest.chunks_mut(32).zip([0, 32]) {
        fill(half, (words.remainder_bits() >> shift) as u32);
    }
}

/// Replaces the value of each row whose bit is set by that of `others`.
#[inline]
pub fn blend<T: Copy>(values: &mut [T], taken: &BooleanBuffer, others: &[T]) {
    assert!(values.len() == taken.len() && values.len() == others.len(), "each row has a bit and two values");
    let blend = |values: &mut [T], others: &[T], taken: u32| {
        for ((bit, value), &other) in (0..u32::BITS).zip(values).zip(others) {
            *value = select_unpredictable(taken & 1 << bit != 0, other, *value);
        }
    };
    let words = taken.bit_chunks();
    let (chunks, rest) = values.as_chunks_mut::<64>();
    let (other_chunks, other_rest) = others.as_chunks::<64>();
    for ((chunk, others), taken) in chunks.iter_mut().zip(other_chunks).zip(words.iter()) {
        blend(&mut chunk[..32], &others[..32], taken as u32);
        blend(&mut chunk[32..], &others[32..], (taken >> 32) as u32);
    }
    for ((half, others), shift) in rest.chunks_mut(32).zip(other_rest.chunks(32)).zip([0, 32]) {
        blend(half, others, (words.remainder_bits() >> shift) as u32);
    }
}

/// A copy of the values, with `filler` in each NULL row.
#[inline]
pub fn with_nulls_filled<T: Copy>(values: &[T], nulls: Option<&NullBuffer>, filler: T) -> Vec<T> {
    let mut filled = values.to_vec();
    fill_nulls(&mut filled, nulls, filler);
    filled
}

/// The bits at these positions. A position beyond the last gives the last bit, of which there must be one.
pub fn take_bits(bits: &BooleanBuffer, positions: &[u32]) -> BooleanBuffer {
    let last = bits.len().checked_sub(1).expect("there is a bit").min(u32::MAX as usize - 8) as u32;
    let first = bits.offset() as u32 % 8;
    let mut bytes = &bits.values()[bits.offset() / 8..][..(first + last) as usize / 8 + 1];
    let padded;
    if bytes.len() < 4 {
        padded = std::array::from_fn::<u8, 4, _>(|at| bytes.get(at).copied().unwrap_or(0));
        bytes = &padded;
    }
    test_bits(bytes, positions, move |position| first + last.min(position))
}

/// For each value, the bit of `bytes` at its `place`. See [`test_places`].
#[inline]
pub fn test_bits<T: Copy>(bytes: &[u8], values: &[T], place: impl Fn(T) -> u32) -> BooleanBuffer {
    let mut words = Vec::with_capacity(values.len().div_ceil(64));
    let mut places = [0; 64];
    let (chunks, rest) = values.as_chunks::<64>();
    for chunk in chunks {
        places.iter_mut().zip(chunk).for_each(|(slot, &value)| *slot = place(value));
        words.push(test_places(bytes, &places));
    }
    if !rest.is_empty() {
        words.push(rest.iter().rfold(0, |word, &value| word << 1 | bit_at(bytes, place(value))));
    }
    BooleanBuffer::new(Buffer::from_vec(words), 0, values.len())
}

#[inline(always)]
fn bit_at(bytes: &[u8], place: u32) -> u64 {
    bytes.get(place as usize / 8).map_or(0, |byte| u64::from(byte >> (place % 8) & 1))
}

/// The bits of `bytes`, which are at least four, at some places. Those beyond the end are clear.
#[inline(always)]
pub fn test_places(bytes: &[u8], places: &[u32; 64]) -> u64 {
    let last_start = u32::try_from(bytes.len().checked_sub(4).expect("there are four bytes")).unwrap_or(u32::MAX);
    #[cfg(target_feature = "avx2")]
    // SAFETY: AVX2 is enabled, each load of places is of one chunk, and four bytes follow every start.
    unsafe {
        use std::arch::x86_64::*;
        let mut starts = [0; 64];
        starts.iter_mut().zip(places).for_each(|(start, place)| *start = last_start.min(place / 8));
        // The compiler would otherwise take each start out of a register, which is slower than loading it.
        let starts = std::hint::black_box(&starts);
        let mut found = [0u8; 8];
        for ((found, starts), places) in found.iter_mut().zip(starts.as_chunks::<8>().0).zip(places.as_chunks::<8>().0)
        {
            // Broadcasts and blends are faster than the gather instruction, and on some processors far faster.
            let load = |lane: usize| {
                _mm256_set1_epi32(bytes.as_ptr().add(starts[lane] as usize).cast::<i32>().read_unaligned())
            };
            let pair = |lane: usize| _mm256_blend_epi32(load(lane), load(lane + 1), 0b1010_1010);
            let four = |lane: usize| _mm256_blend_epi32(pair(lane), pair(lane + 2), 0b1100_1100);
            let words = _mm256_blend_epi32(four(0), four(4), 0b1111_0000);
            let first_bits = _mm256_slli_epi32(_mm256_loadu_si256(starts.as_ptr().cast()), 3);
            let shifts = _mm256_sub_epi32(_mm256_loadu_si256(places.as_ptr().cast()), first_bits);
            // A shift by over 31 leaves nothing.
            let bits = _mm256_slli_epi32(_mm256_srlv_epi32(words, shifts), 31);
            *found = _mm256_movemask_ps(_mm256_castsi256_ps(bits)) as u8;
        }
        u64::from_le_bytes(found)
    }
    #[cfg(not(target_feature = "avx2"))]
    {
        let _ = last_start;
        places.iter().rfold(0, |word, &place| word << 1 | bit_at(bytes, place))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_are_found_across_the_ends_of_words() {
        for rows in 1..200 {
            let values: Vec<usize> = (0..rows).map(|row| row * row / 300).collect();
            let expected = BooleanBuffer::collect_bool(rows, |row| row == 0 || values[row] != values[row - 1]);
            assert_eq!(run_starts(&values), expected);
        }
    }

    #[test]
    fn masks_of_any_length_and_offset_are_read_as_one_bit_at_a_time() {
        let all = BooleanBuffer::collect_bool(300, |row| row * row % 7 < 3);
        for (offset, rows) in [(0, 1), (3, 31), (5, 33), (8, 64), (13, 97), (70, 230)] {
            let bits = all.slice(offset, rows);
            let numbers: Vec<u32> = (0..rows as u32).collect();
            let filled = with_nulls_filled(&numbers, Some(&NullBuffer::new(bits.clone())), 999);
            assert!(filled.iter().enumerate().all(|(row, &it)| it == if bits.value(row) { row as u32 } else { 999 }));
            let mut blended = vec![999; rows];
            blend(&mut blended, &bits, &numbers);
            assert_eq!(blended, filled);
            let taken = take_bits(&bits, &filled);
            assert!((0..rows).all(|row| taken.value(row) == (bits.value(row) || bits.value(rows - 1))));
            assert_eq!(take_bits(&bits, &numbers), bits);
        }
    }
}
