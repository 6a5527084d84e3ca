//! Undoes the layers of a cascade: deals values out to the rows of a [`Bitmap`] with no branch on its bits.
//!
//! With AVX2, the bits of one register's rows choose a permutation from a table. Those loads overshoot, so the values
//! must be followed by [`PADDING`] more, which may be anything.

use model::copying::look_up;

#[cfg(target_feature = "avx2")]
use super::avx512;
use super::bitmaps::{Bitmap, set_bits};
use super::packed::Integer;
use super::subset::Subset;

pub(super) const PADDING: usize = 16;
/// Runs that are this long on average are quicker to fill one at a time.
const LONG_RUN_ROWS: usize = 32;

/// Each set bit begins a run of the next value. The first bit must be set.
pub(super) fn repeat<T: Integer>(starts: &Bitmap, values: &[T], wanted: Option<&Subset>) -> Vec<T> {
    #[cfg(target_feature = "avx2")]
    if let Some((wide, mask)) = Subset::by_registers::<T>(wanted) {
        return avx512::repeat(wide, starts, values, mask);
    }
    keep(repeat_all(starts, values), wanted)
}

fn repeat_all<T: Integer>(starts: &Bitmap, values: &[T]) -> Vec<T> {
    let runs = starts.count();
    assert!(starts.get(0) && values.len() >= runs + PADDING, "each run has a value");
    if runs * LONG_RUN_ROWS <= starts.rows {
        return repeat_long_runs(starts, values);
    }
    #[cfg(target_feature = "avx2")]
    if size_of::<T>() >= 4 {
        return avx2::repeat(starts, values);
    }
    let mut run = 0;
    let value = |row: u32| {
        run += usize::from(starts.get(row));
        values[run - 1]
    };
    (0..starts.rows as u32).map(value).collect()
}

/// Gives each row the next of `set` if its bit is, and otherwise the next of `unset`.
pub(super) fn merge<T: Integer>(mask: &Bitmap, set: &[T], unset: &[T], wanted: Option<&Subset>) -> Vec<T> {
    #[cfg(target_feature = "avx2")]
    if let Some((wide, wanted)) = Subset::by_registers::<T>(wanted) {
        return avx512::merge(wide, mask, [set, unset], wanted);
    }
    keep(merge_all(mask, set, unset), wanted)
}

fn merge_all<T: Integer>(mask: &Bitmap, set: &[T], unset: &[T]) -> Vec<T> {
    let ones = mask.count();
    assert!(set.len() >= ones + PADDING && unset.len() >= mask.rows - ones + PADDING, "each row has a value");
    #[cfg(target_feature = "avx2")]
    if size_of::<T>() >= 4 {
        return avx2::merge(mask, set, unset);
    }
    let mut ones = 0;
    let value = |row: u32| {
        let is_set = mask.get(row);
        let value = std::hint::select_unpredictable(is_set, set[ones], unset[row as usize - ones]);
        ones += usize::from(is_set);
        value
    };
    (0..mask.rows as u32).map(value).collect()
}

/// The values of the rows that are wanted.
pub(super) fn keep<T: Integer>(values: Vec<T>, wanted: Option<&Subset>) -> Vec<T> {
    #[cfg(target_feature = "avx2")]
    if let Some((wide, Some(mask))) = Subset::by_registers::<T>(wanted) {
        return avx512::compress(wide, &padded(values), mask);
    }
    match wanted {
        Some(wanted) => look_up(&values, wanted.positions(), |value| value),
        None => values,
    }
}

pub(super) fn padded<T: Integer>(mut values: Vec<T>) -> Vec<T> {
    values.reserve_exact(PADDING);
    values.extend([T::default(); PADDING]);
    values
}

fn repeat_long_runs<T: Integer>(starts: &Bitmap, values: &[T]) -> Vec<T> {
    let mut out = Vec::with_capacity(starts.rows + PADDING);
    let later_starts =
        starts.words.iter().enumerate().flat_map(|(word, &bits)| set_bits(bits).map(move |bit| 64 * word + bit));
    later_starts.skip(1).chain([starts.rows]).zip(values).for_each(|(end, &value)| out.resize(end, value));
    out
}

#[cfg(target_feature = "avx2")]
mod avx2 {
    use std::arch::x86_64::*;

    use super::{Bitmap, Integer, PADDING};

    const REGISTER_BYTES: usize = 32;

    /// For each setting of a register's bits, and each four bytes of it, the four bytes to take: those of the value
    /// whose number is the count of the set bits before its own. The sign says whether its own is set.
    const fn permutations<const SETTINGS: usize>() -> [[i32; 8]; SETTINGS] {
        let parts = 8 / SETTINGS.ilog2();
        let mut table = [[0; 8]; SETTINGS];
        let mut entry = 0;
        while entry < 8 * SETTINGS as u32 {
            let (bits, lane, part) = (entry / 8, entry % 8 / parts, entry % parts);
            let source = (bits & ((1 << lane) - 1)).count_ones() * parts + part;
            table[bits as usize][entry as usize % 8] = (source | (bits >> lane) << 31) as i32;
            entry += 1;
        }
        table
    }

    static OF_EIGHT_LANES: [[i32; 8]; 256] = permutations();
    static OF_FOUR_LANES: [[i32; 8]; 16] = permutations();

    /// Only the bits for one register count.
    #[inline(always)]
    fn permutation<T>(bits: u64) -> __m256i {
        let entry =
            if size_of::<T>() == 4 { &OF_EIGHT_LANES[bits as usize % 256] } else { &OF_FOUR_LANES[bits as usize % 16] };
        // SAFETY: AVX2 is enabled, and an entry fills a register.
        unsafe { _mm256_loadu_si256(entry.as_ptr().cast()) }
    }

    /// Makes the rows one register at a time, from that register's bits. Each register begins with one of the bitmap's rows.
    #[inline(always)]
    fn by_register<T: Integer>(bitmap: &Bitmap, mut register: impl FnMut(u64) -> __m256i) -> Vec<T> {
        let lanes = REGISTER_BYTES / size_of::<T>();
        let mut out = Vec::<T>::with_capacity(bitmap.rows + PADDING);
        let mut store = |number: usize, rows: usize| {
            let word = bitmap.words[number];
            for first in (0..rows.div_ceil(lanes)).map(|step| step * lanes) {
                let rows = register(word >> first & ((1 << lanes) - 1));
                // SAFETY: AVX2 is enabled, and there is room for the rows in whole registers.
                unsafe { _mm256_storeu_si256(out.as_mut_ptr().add(64 * number + first).cast(), rows) };
            }
        };
        (0..bitmap.rows / 64).for_each(|number| store(number, 64));
        if !bitmap.rows.is_multiple_of(64) {
            store(bitmap.rows / 64, bitmap.rows % 64);
        }
        // SAFETY: that many rows have been stored, and any bits make an integer.
        unsafe { out.set_len(bitmap.rows) };
        out
    }

    pub fn repeat<T: Integer>(starts: &Bitmap, values: &[T]) -> Vec<T> {
        let mut begun = 0;
        by_register(starts, |bits| {
            let first = begun + (bits & 1) as usize - 1;
            begun += bits.count_ones() as usize;
            // SAFETY: AVX2 is enabled. The first bit is set, so `first` is the number of a run, and the caller has
            // checked that a register's worth of padding follows the last.
            unsafe {
                let window = _mm256_loadu_si256(values.as_ptr().add(first).cast());
                _mm256_permutevar8x32_epi32(window, permutation::<T>(bits >> 1))
            }
        })
    }

    pub fn merge<T: Integer>(mask: &Bitmap, set: &[T], unset: &[T]) -> Vec<T> {
        let mut next_set = 0;
        let mut next_unset = 0;
        by_register(mask, |bits| {
            // SAFETY: AVX2 is enabled. Each place counts earlier rows of its kind, and the caller has checked that a
            // register's worth of padding follows the last of those.
            let rows = unsafe {
                let deal = |values: &[T], first: usize, order| {
                    let window = _mm256_loadu_si256(values.as_ptr().add(first).cast());
                    _mm256_castsi256_ps(_mm256_permutevar8x32_epi32(window, order))
                };
                let order = permutation::<T>(bits);
                let unset = deal(unset, next_unset, permutation::<T>(!bits));
                _mm256_castps_si256(_mm256_blendv_ps(unset, deal(set, next_set, order), _mm256_castsi256_ps(order)))
            };
            next_set += bits.count_ones() as usize;
            next_unset += REGISTER_BYTES / size_of::<T>() - bits.count_ones() as usize;
            rows
        })
    }
}
