//! Tests a sequence of [integers](super::integers) as it is stored, and gives a bit for each row.
//!
//! A test is moved to where the values are, instead of the values to where the rows are. A run is tested once, the two
//! parts of a split are tested apart, and the bits are then dealt out to the rows, 64 at a time. At the bottom, the bounds
//! are translated into each frame's own numbers, which are compared in the register that unpacks them. A frame whose base
//! and width settle the test is not unpacked at all.

use arrow::buffer::BooleanBuffer;
use arrow::datatypes::ToByteSlice;
use model::bits::{take_bytes, take_varint};
use model::copying::{look_up, positions_of};
use model::masks::{mask_of, run_starts, test_bits};

use super::bitmaps::{BitReader, Bitmap, deposit};
use super::integers::{self, CONSTANT, MAX_LAYERS, PACKED, RUNS, Rows, SPLIT};
use super::packed::unzigzag;

#[derive(Clone, Copy)]
pub(crate) enum IntegerTest<'a> {
    /// The value lies in one of some inclusive ranges.
    Within(&'a [(i64, i64)]),
    /// The value's bit is set. The first bit is that of `first`. There is a word, and there are fewer than 2^32 bits.
    InBitmap {
        first: i64,
        words: &'a [u64],
    },
    Other(&'a dyn Fn(&[i64]) -> BooleanBuffer),
}

impl IntegerTest<'_> {
    /// Tests values that are decoded.
    pub fn of<T: Copy + Into<i64>>(self, values: &[T]) -> BooleanBuffer {
        match self {
            IntegerTest::Within(ranges) => {
                let within =
                    |&(low, high): &(i64, i64)| mask_of(values, |value| (low <= value.into()) & (value.into() <= high));
                let masks = ranges.iter().map(within);
                masks.reduce(|a, b| &a | &b).unwrap_or_else(|| BooleanBuffer::new_unset(values.len()))
            }
            IntegerTest::InBitmap { first, words } => test_bits(words.to_byte_slice(), values, move |value| {
                let place = value.into().wrapping_sub(first) as u64;
                if place >> 32 == 0 { place as u32 } else { u32::MAX }
            }),
            IntegerTest::Other(test) => test(&values.iter().map(|&value| value.into()).collect::<Vec<_>>()),
        }
    }
}

/// Takes a sequence off the front of `input`. `None` if that is ill-formed.
pub(super) fn select(input: &mut &[u8], rows: Rows, test: IntegerTest) -> Option<Bitmap> {
    select_under(input, Rows { wanted: None, ..rows }, test, MAX_LAYERS)
}

fn select_under(input: &mut &[u8], rows: Rows, test: IntegerTest, layers: u32) -> Option<Bitmap> {
    let whole = *input;
    let inner = |input: &mut &[u8], count: usize| match count {
        0 => Some(Bitmap::new(Vec::new(), 0)),
        _ => select_under(input, Rows::all(count), test, layers.checked_sub(1)?),
    };
    match take_bytes(input, 1)?[0] {
        CONSTANT => {
            let passes = test.of(&[unzigzag(take_varint(input)?)]).value(0);
            return Some(Bitmap::filled(passes, rows.count));
        }
        RUNS => {
            let starts = Bitmap::decode(input, rows.count, rows.validity)?.starting_at_first_row();
            return Some(repeat(&inner(input, Some(starts.count()).filter(|&runs| runs > 0)?)?, starts));
        }
        SPLIT => {
            let mask = Bitmap::decode(input, rows.count, rows.validity)?;
            let set = inner(input, mask.count())?;
            let unset = inner(input, mask.rows - set.rows)?;
            return Some(merge(&set, &unset, mask));
        }
        #[cfg(target_feature = "avx2")]
        PACKED if let Some(passed) = avx2::select_packed(input, rows.count, test) => return Some(passed),
        _ => {}
    }
    *input = whole;
    let values = integers::decode::<i64>(input, rows)?;
    Some(Bitmap::of_mask(&if let IntegerTest::Other(test) = test { test(&values) } else { test.of(&values) }))
}

/// Whether [`select`] would do better than to decode every row of a sequence that begins with this byte.
pub(super) fn spares_decoding(kind: u8, test: IntegerTest) -> bool {
    matches!(kind, CONSTANT | RUNS | SPLIT) || kind == PACKED && !matches!(test, IntegerTest::Other(_))
}

/// Tests values that are decoded, but only the first of each run if the first rows show that runs are common.
pub(crate) fn once_per_run<T: Copy + PartialEq>(values: &[T], test: impl Fn(&[T]) -> BooleanBuffer) -> BooleanBuffer {
    const SAMPLE_ROWS: usize = 65;
    if values.get(..SAMPLE_ROWS).is_none_or(|sample| 2 * run_starts(sample).count_set_bits() > SAMPLE_ROWS) {
        return test(values);
    }
    let starts = run_starts(values);
    let runs = test(&look_up(values, &positions_of(&starts), |value| value));
    repeat(&Bitmap::of_mask(&runs), Bitmap::of_mask(&starts)).into_mask()
}

/// Gives each row the bit of its run.
fn repeat(runs: &Bitmap, mut starts: Bitmap) -> Bitmap {
    let mut runs = BitReader::new(runs);
    let mut last = 0;
    for word in &mut starts.words {
        let bits = runs.take_for(*word);
        // A row's bit is the parity of the changes up to it.
        let changes = deposit(bits ^ (bits << 1 | last), *word);
        *word = [1, 2, 4, 8, 16, 32].iter().fold(changes ^ last, |parity, shift| parity ^ parity << shift);
        last = *word >> 63;
    }
    Bitmap::new(starts.words, starts.rows)
}

/// Gives each row the next bit of `set` if its own is, and otherwise the next of `unset`.
fn merge(set: &Bitmap, unset: &Bitmap, mut mask: Bitmap) -> Bitmap {
    let mut set = BitReader::new(set);
    let mut unset = BitReader::new(unset);
    for word in &mut mask.words {
        *word = deposit(set.take_for(*word), *word) | deposit(unset.take_for(!*word), !*word);
    }
    Bitmap::new(mask.words, mask.rows)
}

#[cfg(target_feature = "avx2")]
mod avx2 {
    use std::arch::x86_64::*;

    use arrow::datatypes::ToByteSlice;
    use model::bits::avx2::for_each_eight;
    use model::masks::test_places;
    use model::simd::Avx512;

    use super::super::avx512;
    use super::super::packed::{FRAME_ROWS, FRAME_WORDS, Frame, FrameBits, Scale};
    use super::{Bitmap, IntegerTest};

    /// `None` if it takes decoding: for the test, for a frame that is wider than a lane, or to find what is ill-formed.
    pub fn select_packed(input: &mut &[u8], rows: usize, test: IntegerTest) -> Option<Bitmap> {
        let scale = Scale::take(input)?;
        let ranges: Vec<(u64, u64)> = match test {
            IntegerTest::Within(ranges) => ranges.iter().filter_map(|&range| scale.numbers_within(range)).collect(),
            IntegerTest::InBitmap { first, words } => {
                Vec::from_iter(scale.numbers_within((first, first.saturating_add(64 * words.len() as i64 - 1))))
            }
            IntegerTest::Other(_) => return None,
        };
        let mut passed = vec![[0; FRAME_WORDS]; rows.div_ceil(FRAME_ROWS)];
        for (number, passed) in passed.iter_mut().enumerate() {
            let frame = Frame::take(input, FRAME_ROWS.min(rows - number * FRAME_ROWS))?;
            let greatest = !u32::MAX.unbounded_shl(Some(frame.width as u32).filter(|&width| width <= 32)?);
            for &(low, high) in &ranges {
                let low = low.saturating_sub(frame.base);
                let high = high.checked_sub(frame.base).map(|high| high.min(greatest.into()));
                let Some(high) = high.filter(|&high| low <= high) else { continue };
                let span = (high - low) as u32;
                let found = match test {
                    IntegerTest::InBitmap { first, words } => {
                        let first_place = scale.value(frame.base.wrapping_add(low)).wrapping_sub(first) as u32;
                        in_bitmap(frame, (low as u32, span), (first_place, scale.step as u32), words.to_byte_slice())
                    }
                    _ if span == greatest => [u64::MAX; FRAME_WORDS],
                    _ if let Some(wide) = avx512_for(frame) => avx512::within(wide, frame, (low as u32, span)),
                    _ => select_lanes(frame, (low as u32, span), |_, is_within| is_within),
                };
                passed.iter_mut().zip(found).for_each(|(passed, found)| *passed |= found);
            }
        }
        Some(Bitmap::new(passed.into_flattened(), rows))
    }

    #[inline(always)]
    fn avx512_for(frame: Frame) -> Option<Avx512> {
        Avx512::detect().filter(|_| frame.rows == FRAME_ROWS)
    }

    /// Gives `sink` eight numbers at a time, less `low`, and which of them are then at most `span`.
    #[inline(always)]
    fn for_each_distance(frame: Frame, (low, span): (u32, u32), mut sink: impl FnMut(usize, __m256i, __m256i)) {
        // SAFETY: AVX2 is enabled.
        for_each_eight(frame.packed, frame.width, frame.rows.div_ceil(8), |group, numbers| unsafe {
            let distances = _mm256_sub_epi32(numbers, _mm256_set1_epi32(low as i32));
            let clamped = _mm256_min_epu32(distances, _mm256_set1_epi32(span as i32));
            sink(group % (FRAME_ROWS / 8), distances, _mm256_cmpeq_epi32(clamped, distances));
        });
    }

    /// The top bit of each lane that `test` makes of what [`for_each_distance`] gives.
    #[inline(always)]
    fn select_lanes(frame: Frame, range: (u32, u32), test: impl Fn(__m256i, __m256i) -> __m256i) -> FrameBits {
        let mut bytes = [[0; 8]; FRAME_WORDS];
        // SAFETY: AVX2 is enabled.
        for_each_distance(frame, range, |group, distances, is_within| unsafe {
            bytes.as_flattened_mut()[group] = _mm256_movemask_ps(_mm256_castsi256_ps(test(distances, is_within))) as u8;
        });
        bytes.map(u64::from_le_bytes)
    }

    /// The numbers of `range` have their bits at `first_place` and every `step` from there.
    #[inline(always)]
    fn in_bitmap(frame: Frame, range: (u32, u32), (first_place, step): (u32, u32), bitmap: &[u8]) -> FrameBits {
        // SAFETY: AVX2 is enabled, and the load is of a whole array.
        unsafe {
            let places = |distances, first: u32| {
                _mm256_add_epi32(
                    _mm256_mullo_epi32(distances, _mm256_set1_epi32(step as i32)),
                    _mm256_set1_epi32(first as i32),
                )
            };
            let last_place = u64::from(first_place % 8) + u64::from(range.1) * u64::from(step);
            let rest = bitmap.get(first_place as usize / 8..).unwrap_or_default();
            if let Some(wide) = avx512_for(frame).filter(|_| last_place < avx512::MAX_WINDOWED_BITS) {
                return avx512::in_windows(wide, frame, range, (first_place % 8, step), rest);
            }
            if last_place < 256 {
                // All the bits that this frame can ask for fit in one register.
                let mut window = [0u8; 32];
                match rest.first_chunk() {
                    Some(chunk) => window = *chunk,
                    None => window[..rest.len()].copy_from_slice(rest),
                }
                let window = _mm256_loadu_si256(window.as_ptr().cast());
                return select_lanes(frame, range, |distances, is_within| {
                    let places = places(distances, first_place % 8);
                    let words = _mm256_permutevar8x32_epi32(window, _mm256_srli_epi32(places, 5));
                    let to_top = _mm256_andnot_si256(places, _mm256_set1_epi32(31));
                    _mm256_and_si256(_mm256_sllv_epi32(words, to_top), is_within)
                });
            }
            let mut all = [[0u32; 64]; FRAME_WORDS];
            for_each_distance(frame, range, |group, distances, is_within| {
                let beyond = _mm256_xor_si256(is_within, _mm256_set1_epi32(-1));
                let slot = &mut all.as_flattened_mut().as_chunks_mut::<8>().0[group];
                _mm256_storeu_si256(slot.as_mut_ptr().cast(), _mm256_or_si256(places(distances, first_place), beyond));
            });
            let mut found = [0; FRAME_WORDS];
            for (found, places) in found.iter_mut().zip(&all).take(frame.rows.div_ceil(64)) {
                *found = test_places(bitmap, places);
            }
            found
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::encoding::SLACK;
    use crate::encoding::integers::Forms;

    /// Values of any width and step, with runs, outliers and ascents.
    fn any_values(rng: &mut StdRng) -> Vec<i64> {
        let base = *[0, -77, 1 << 40, i64::MIN, i64::MAX - 300].choose(rng).unwrap();
        let step = *[1, 1, 3, 1000, 1 << 33].choose(rng).unwrap();
        let width = *[1, 3, 8, 9, 12, 14, 26, 32, 40].choose(rng).unwrap();
        let shape = rng.random_range(0..4);
        let rows = *[1, 63, 256, 700, 4096].choose(rng).unwrap();
        let next = |&last: &i64| match (shape, rng.random_range(0..20)) {
            (1, 3..) => Some(last),
            (2, 1..) => Some(base.wrapping_add(step * rng.random_range(0..4))),
            (3, _) => Some(last.wrapping_add(step * rng.random_range(0..2))),
            _ => Some(base.wrapping_add(step.wrapping_mul(rng.random_range(0..1 << width)))),
        };
        std::iter::successors(Some(base), next).take(rows).collect()
    }

    #[test]
    fn every_test_of_every_cascade_gives_the_bits_that_testing_each_value_would() {
        model::simd::with_each_instruction_set(test_random_cascades);
    }

    fn test_random_cascades() {
        let rng = &mut StdRng::seed_from_u64(1);
        for _ in 0..1500 {
            let values = any_values(rng);
            let mut bytes = Vec::new();
            integers::encode(
                &values,
                Forms { cascades: rng.random(), is_forced: rng.random(), validity: None },
                &mut bytes,
            );
            bytes.extend([0xff; SLACK]);
            let mut near = || values.choose(rng).unwrap().saturating_add(rng.random_range(-1..=1));
            let ranges = [(near(), near()), (i64::MIN, near().min(near())), (near().max(near()), i64::MAX)];
            let first = near().saturating_sub(70).min(i64::MAX - (1 << 20));
            let ranges = &ranges[..rng.random_range(0..=3)];
            let words: Vec<u64> = (0..*[1, 4, 5, 17, 100, 400].choose(rng).unwrap()).map(|_| rng.random()).collect();
            let bit = |value: i64| {
                let place = usize::try_from(i128::from(value) - i128::from(first)).unwrap_or(usize::MAX);
                words.get(place / 64).is_some_and(|word| word >> (place % 64) & 1 == 1)
            };
            let tests: [(IntegerTest, &dyn Fn(i64) -> bool); 3] = [
                (IntegerTest::Within(ranges), &|value| ranges.iter().any(|range| (range.0..=range.1).contains(&value))),
                (IntegerTest::InBitmap { first, words: &words }, &bit),
                (IntegerTest::Other(&|values| mask_of(values, |value| value % 3 == 0)), &|value| value % 3 == 0),
            ];
            for (test, passes) in tests {
                let input = &mut &bytes[..];
                let expected = Bitmap::of_test(&values, passes);
                assert!(select(input, Rows::all(values.len()), test) == Some(expected) && input.len() == SLACK);
                let mut damaged = bytes.clone();
                damaged[rng.random_range(0..bytes.len().min(40))] ^= 1 << rng.random_range(0..8);
                assert!(
                    select(&mut &damaged[..], Rows::all(values.len()), test)
                        .is_none_or(|bits| bits.rows == values.len())
                );
            }
        }
    }
}
