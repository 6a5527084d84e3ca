//! Deals values out to the rows of a [`Bitmap`], with no branch that depends on its bits.
//!
//! With AVX2, the bits of one register's rows choose a permutation from a table. Those loads overshoot, so the values
//! must be followed by [`PADDING`] more, which may be anything.

use super::bitmaps::{Bitmap, set_bits};
use super::packed::Integer;

pub(super) const PADDING: usize = 64 + 8;
/// Runs that are this long on average are quicker to fill one at a time.
const LONG_RUN_ROWS: usize = 32;

/// Each set bit begins a run of the next value. The first bit must be set.
pub(super) fn repeat<T: Integer>(starts: &Bitmap, values: &[T]) -> Vec<T> {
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

/// `values` has those of the rows whose bits are set, and then those of the others.
pub(super) fn merge<T: Integer>(mask: &Bitmap, values: &[T]) -> Vec<T> {
    assert!(values.len() >= mask.rows + PADDING, "each row has a value");
    #[cfg(target_feature = "avx2")]
    if size_of::<T>() >= 4 {
        return avx2::merge(mask, values);
    }
    let first_of_others = mask.count();
    let mut ones = 0;
    let value = |row: u32| {
        let is_set = mask.get(row);
        let place = std::hint::select_unpredictable(is_set, ones, first_of_others + row as usize - ones);
        ones += usize::from(is_set);
        values[place]
    };
    (0..mask.rows as u32).map(value).collect()
}

fn repeat_long_runs<T: Integer>(starts: &Bitmap, values: &[T]) -> Vec<T> {
    let mut out = Vec::with_capacity(starts.rows);
    let later_starts =
        starts.words.iter().enumerate().flat_map(|(word, &bits)| set_bits(bits).map(move |bit| 64 * word + bit));
    later_starts.skip(1).chain([starts.rows]).zip(values).for_each(|(end, &value)| out.resize(end, value));
    out
}

#[cfg(target_feature = "avx2")]
mod avx2 {
    use std::arch::x86_64::*;

    use super::{Bitmap, Integer};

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

    /// Makes the rows one register at a time, from that register's bits. It goes on to the end of the last word.
    #[inline(always)]
    fn by_register<T: Integer>(bitmap: &Bitmap, mut register: impl FnMut(u64) -> __m256i) -> Vec<T> {
        let lanes = REGISTER_BYTES / size_of::<T>();
        let mut out = Vec::<T>::with_capacity(64 * bitmap.words.len());
        for (number, &word) in bitmap.words.iter().enumerate() {
            for first in (0..64 / lanes).map(|step| step * lanes) {
                let rows = register(word >> first & ((1 << lanes) - 1));
                // SAFETY: AVX2 is enabled, and there is room for 64 rows for each word.
                unsafe { _mm256_storeu_si256(out.as_mut_ptr().add(64 * number + first).cast(), rows) };
            }
        }
        // SAFETY: that many rows have been stored, and any bits make an integer.
        unsafe { out.set_len(bitmap.rows.min(64 * bitmap.words.len())) };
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

    pub fn merge<T: Integer>(mask: &Bitmap, values: &[T]) -> Vec<T> {
        let mut next_set = 0;
        let mut next_unset = mask.count();
        by_register(mask, |bits| {
            // SAFETY: AVX2 is enabled. Neither place passes the rows of whole words, and the caller has checked that
            // the padding covers those and one more register.
            let rows = unsafe {
                let deal = |first: usize, order| {
                    let window = _mm256_loadu_si256(values.as_ptr().add(first).cast());
                    _mm256_castsi256_ps(_mm256_permutevar8x32_epi32(window, order))
                };
                let order = permutation::<T>(bits);
                let unset = deal(next_unset, permutation::<T>(!bits));
                _mm256_castps_si256(_mm256_blendv_ps(unset, deal(next_set, order), _mm256_castsi256_ps(order)))
            };
            next_set += bits.count_ones() as usize;
            next_unset += REGISTER_BYTES / size_of::<T>() - bits.count_ones() as usize;
            rows
        })
    }
}
