//! Integers packed into as many bits as they need, from which any rows can be read without decoding the rest.
//!
//! Each value is `min + step * (base + n)`. `step` takes the zeros out of timestamps in whole minutes and prices in
//! whole dollars. Each frame of [`FRAME_ROWS`] has its own `base` and its own width for `n`, so rows that are nearly in
//! order stay narrow, and a jump widens only the frame that it falls in.

use arrow::datatypes::ArrowNativeTypeOp;
use model::bits::{self, put_varint, take_bytes, take_varint};

use super::expand::PADDING;
use super::subset::Subset;
use crate::zone::bounds;

pub(super) const FRAME_ROWS: usize = 256;
#[cfg(target_feature = "avx2")]
pub(super) const FRAME_WORDS: usize = FRAME_ROWS / 64;
/// A bit for each row of a frame.
#[cfg(target_feature = "avx2")]
pub(super) type FrameBits = [u64; FRAME_WORDS];

/// What a sequence can be decoded as.
pub(crate) trait Integer: ArrowNativeTypeOp + Into<i64> {
    fn truncate(value: i64) -> Self;
}

macro_rules! integer {
    ($($native:ty),*) => {$(
        impl Integer for $native {
            #[inline]
            fn truncate(value: i64) -> Self {
                value as Self
            }
        }
    )*};
}
integer!(i16, i32, u32, i64);

/// Makes small numbers of either sign small.
pub(super) fn zigzag(value: i64) -> u64 {
    ((value << 1) ^ (value >> 63)) as u64
}

pub(super) fn unzigzag(number: u64) -> i64 {
    (number >> 1) as i64 ^ -((number & 1) as i64)
}

/// How a sequence would be packed. Measuring that costs much less than doing it.
pub(super) struct Packing<'a> {
    values: &'a [i64],
    min: i64,
    step: ExactDivisor,
    /// The base and the width of each frame.
    frames: Vec<(u64, usize)>,
}

impl<'a> Packing<'a> {
    /// No value may be below `min`.
    pub fn of(values: &'a [i64], min: i64) -> Self {
        let step = common_factor(values, min);
        let number = |value: i64| step.divide(value.wrapping_sub(min) as u64);
        let frame = |(least, greatest)| (number(least), bits::width_of(number(greatest) - number(least)));
        Self { values, min, step, frames: values.chunks(FRAME_ROWS).map(bounds).map(frame).collect() }
    }

    pub fn step(&self) -> u64 {
        self.step.value
    }

    /// What [`Self::write`] appends.
    pub fn bytes(&self) -> usize {
        let varint_bytes = |number: u64| number.max(1).ilog2() as usize / 7 + 1;
        let frame_bytes = |(values, &(base, width)): (&[i64], &(u64, usize))| {
            varint_bytes(base) + 1 + bits::packed_bytes(values.len(), width)
        };
        let frames: usize = self.values.chunks(FRAME_ROWS).zip(&self.frames).map(frame_bytes).sum();
        varint_bytes(zigzag(self.min)) + varint_bytes(self.step()) + frames
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        let Self { min, step, .. } = *self;
        let start = out.len();
        put_varint(zigzag(min), out);
        put_varint(step.value, out);
        let mut numbers = Vec::with_capacity(FRAME_ROWS.min(self.values.len()));
        for (values, &(base, width)) in self.values.chunks(FRAME_ROWS).zip(&self.frames) {
            put_varint(base, out);
            out.push(width as u8);
            let distances = values.iter().map(|value| value.wrapping_sub(min) as u64);
            numbers.clear();
            match step.value {
                1 => numbers.extend(distances),
                _ => numbers.extend(distances.map(|distance| step.divide(distance))),
            }
            bits::pack(&numbers, base, width, out);
        }
        debug_assert_eq!(out.len() - start, self.bytes());
    }
}

/// The greatest that divides the distance of each value from `min`.
fn common_factor(values: &[i64], min: i64) -> ExactDivisor {
    let distance = |value: &i64| value.wrapping_sub(min) as u64;
    let mut distances = values.iter().map(distance);
    let mut divisor = ExactDivisor::new(distances.find(|&distance| distance != 0).unwrap_or(1));
    while divisor.value > 1
        && let Some(mut a) = distances.find(|&distance| !divisor.divides(distance))
    {
        let mut b = divisor.value;
        while b != 0 {
            (a, b) = (b, a % b);
        }
        divisor = ExactDivisor::new(a);
    }
    divisor
}

/// Divides multiples of a number by multiplying with its inverse modulo 2^64, which is far cheaper than dividing.
#[derive(Clone, Copy)]
struct ExactDivisor {
    value: u64,
    odd_inverse: u64,
    max_quotient: u64,
}

impl ExactDivisor {
    fn new(value: u64) -> Self {
        let odd = value >> value.trailing_zeros();
        // Newton's method: `odd` is its own inverse to three bits, and each round doubles them.
        let odd_inverse = (0..5).fold(odd, |x, _| x.wrapping_mul(2u64.wrapping_sub(odd.wrapping_mul(x))));
        Self { value, odd_inverse, max_quotient: u64::MAX / value }
    }

    fn divide(self, multiple: u64) -> u64 {
        multiple.wrapping_mul(self.odd_inverse).rotate_right(self.value.trailing_zeros())
    }

    fn divides(self, number: u64) -> bool {
        self.divide(number) <= self.max_quotient
    }
}

/// How the numbers of a sequence stand for its values.
#[derive(Clone, Copy)]
pub(super) struct Scale {
    min: i64,
    pub step: u64,
}

impl Scale {
    #[inline(always)]
    pub fn take(input: &mut &[u8]) -> Option<Scale> {
        Some(Scale { min: unzigzag(take_varint(input)?), step: take_varint(input)? })
    }

    #[inline(always)]
    pub fn value(self, number: u64) -> i64 {
        self.min.wrapping_add(self.step.wrapping_mul(number) as i64)
    }

    /// The least and the greatest number whose values are in an inclusive range, if any is.
    #[cfg(target_feature = "avx2")]
    pub fn numbers_within(self, (low, high): (i64, i64)) -> Option<(u64, u64)> {
        let step = self.step.max(1);
        let least = low.max(self.min).abs_diff(self.min).div_ceil(step);
        let greatest = high.abs_diff(self.min) / step;
        (self.min <= high && least <= greatest).then_some((least, greatest))
    }
}

#[derive(Clone, Copy)]
pub(super) struct Frame<'a> {
    pub base: u64,
    pub width: usize,
    pub rows: usize,
    /// From its first number to the end of the input, which is at least [`bits::SLACK`] bytes past its last.
    pub packed: &'a [u8],
}

impl<'a> Frame<'a> {
    #[inline(always)]
    pub fn take(input: &mut &'a [u8], rows: usize) -> Option<Self> {
        let base = take_varint(input)?;
        let width = usize::from(take_bytes(input, 1)?[0]);
        let packed = *input;
        take_bytes(input, bits::packed_bytes(rows, width))?;
        (matches!(width, 0..=57 | 64) && input.len() >= bits::SLACK).then_some(Frame { base, width, rows, packed })
    }

    #[inline(always)]
    fn append<T: Integer>(self, scale: Scale, out: &mut Vec<T>) {
        let Frame { width, rows, packed, .. } = self;
        let base = scale.value(self.base);
        let value = move |number: u64| T::truncate(base.wrapping_add(scale.step.wrapping_mul(number) as i64));
        match width {
            #[cfg(target_feature = "avx2")]
            ..=32 if let Ok(step) = u32::try_from(scale.step) => self.append_narrow(base, step, out),
            33..=57 if rows == FRAME_ROWS => {
                let mut groups = [[0; 8]; FRAME_ROWS / 8];
                bits::unpack_wide(packed, width, &mut groups);
                let numbers = groups.as_flattened().iter();
                match scale.step {
                    1 => out.extend(numbers.map(|&number| T::truncate(base.wrapping_add(number as i64)))),
                    _ => out.extend(numbers.map(|&number| value(number))),
                }
            }
            64 => out.extend(packed.as_chunks().0[..rows].iter().map(|bytes| value(u64::from_le_bytes(*bytes)))),
            _ => out.extend((0..rows).map(|row| value(bits::get(packed, width, row)))),
        }
    }

    /// Each number goes from the register that unpacks it to its place in `out`.
    #[cfg(target_feature = "avx2")]
    #[inline(always)]
    fn append_narrow<T: Integer>(self, base: i64, step: u32, out: &mut Vec<T>) {
        use std::arch::x86_64::*;
        let groups = self.rows.div_ceil(8);
        let target = out.spare_capacity_mut()[..8 * groups].as_mut_ptr();
        // SAFETY: AVX2 is enabled. Each group stores eight values, for which there is room, and any bits make an integer.
        unsafe {
            let step = _mm256_set1_epi32(step as i32);
            bits::avx2::for_each_eight(self.packed, self.width, groups, |group, numbers| {
                let target = target.add(8 * group);
                if size_of::<T>() == 8 {
                    let wide = |half| {
                        _mm256_add_epi64(_mm256_mul_epu32(_mm256_cvtepu32_epi64(half), step), _mm256_set1_epi64x(base))
                    };
                    _mm256_storeu_si256(target.cast(), wide(_mm256_castsi256_si128(numbers)));
                    return _mm256_storeu_si256(target.add(4).cast(), wide(_mm256_extracti128_si256(numbers, 1)));
                }
                let values = _mm256_add_epi32(_mm256_mullo_epi32(numbers, step), _mm256_set1_epi32(base as i32));
                if size_of::<T>() == 4 {
                    return _mm256_storeu_si256(target.cast(), values);
                }
                const { assert!(matches!(size_of::<T>(), 2 | 4 | 8)) };
                let low = _mm256_and_si256(values, _mm256_set1_epi32(0xffff));
                _mm_storeu_si128(
                    target.cast(),
                    _mm_packus_epi32(_mm256_castsi256_si128(low), _mm256_extracti128_si256(low, 1)),
                );
            });
            out.set_len(out.len() + self.rows);
        }
    }
}

/// Takes `rows` values off the front of `input`, and appends those that are wanted. `None` if the input is ill-formed.
pub(super) fn decode<T: Integer>(
    input: &mut &[u8],
    rows: usize,
    wanted: Option<&Subset>,
    out: &mut Vec<T>,
) -> Option<()> {
    let scale = Scale::take(input)?;
    // Deltas are one fewer than their rows.
    out.reserve_exact(wanted.map_or(rows, Subset::count) + PADDING + 1);
    #[cfg(target_feature = "avx2")]
    if let Some((wide, mask)) = Subset::by_registers::<T>(wanted) {
        let (whole, length) = (*input, out.len());
        if super::avx512::unpack(wide, input, (rows, scale), mask, out).is_some() {
            return Some(());
        }
        // The deltas of narrow values may be wider than those.
        *input = whole;
        out.truncate(length);
    }
    if let Some(wanted) = wanted {
        return pick(input, rows, scale, wanted.positions(), out);
    }
    for start in (0..rows).step_by(FRAME_ROWS) {
        Frame::take(input, FRAME_ROWS.min(rows - start))?.append(scale, out);
    }
    Some(())
}

/// The frames' headers are read into a table first. One loop then serves the rows of all, with no branch where a frame ends.
fn pick<T: Integer>(
    input: &mut &[u8],
    rows: usize,
    scale: Scale,
    mut positions: &[u32],
    out: &mut Vec<T>,
) -> Option<()> {
    const FRAMES: usize = 16;
    #[derive(Clone, Copy, Default)]
    struct Header {
        /// Where row 0 would begin, in bits, if all rows were as wide as this frame's.
        origin: usize,
        width: usize,
        mask: u64,
        base: i64,
    }
    let bytes = *input;
    let mut headers = [Header::default(); FRAMES];
    for first in (0..rows).step_by(FRAMES * FRAME_ROWS) {
        let end = rows.min(first + FRAMES * FRAME_ROWS);
        for (header, start) in headers.iter_mut().zip((first..end).step_by(FRAME_ROWS)) {
            let Frame { base, width, packed, .. } = Frame::take(input, FRAME_ROWS.min(end - start))?;
            let origin = (8 * (bytes.len() - packed.len())).wrapping_sub(start * width);
            *header = Header { origin, width, mask: !u64::MAX.unbounded_shl(width as u32), base: scale.value(base) };
        }
        let wanted = if end == rows { positions } else { take_below(&mut positions, end) };
        let last_word = bytes.len() - 8;
        let headers = &headers;
        out.extend(wanted.iter().map(move |&row| {
            let header = &headers[row as usize / FRAME_ROWS % FRAMES];
            let bit = header.origin.wrapping_add(row as usize * header.width);
            // SAFETY: eight bytes follow `last_word`.
            let word = unsafe { bytes.as_ptr().add(last_word.min(bit / 8)).cast::<u64>().read_unaligned() };
            T::truncate(header.base.wrapping_add(scale.step.wrapping_mul(word >> (bit % 8) & header.mask) as i64))
        }));
    }
    Some(())
}

/// Takes the positions below `end` off the front of an ascending list.
pub(super) fn take_below<'a>(positions: &mut &'a [u32], end: usize) -> &'a [u32] {
    let (below, rest) = positions.split_at(positions.partition_point(|&row| (row as usize) < end));
    *positions = rest;
    below
}
