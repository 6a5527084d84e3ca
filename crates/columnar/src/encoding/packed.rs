//! Integers packed into as many bits as they need, from which any rows can be read without decoding the rest.
//!
//! Each value is `min + step * (base + n)`. `step` takes the zeros out of timestamps in whole minutes and prices in
//! whole dollars. Each frame of [`FRAME_ROWS`] has its own `base` and its own width for `n`, so rows that are nearly in
//! order stay narrow, and a jump widens only the frame that it falls in.

use arrow::datatypes::ArrowNativeType;
use model::bits::{self, put_varint, take_bytes, take_varint};

use crate::zone::bounds;

pub(super) const FRAME_ROWS: usize = 256;

/// What a sequence can be decoded as.
pub(super) trait Integer: ArrowNativeType {
    fn truncate(value: i64) -> Self;
    /// Wraps around.
    fn plus(self, other: Self) -> Self;
}

macro_rules! integer {
    ($($native:ty),*) => {$(
        impl Integer for $native {
            #[inline]
            fn truncate(value: i64) -> Self {
                value as Self
            }

            #[inline]
            fn plus(self, other: Self) -> Self {
                self.wrapping_add(other)
            }
        }
    )*};
}
integer!(u8, i16, i32, u32, i64);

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

/// Takes `rows` values off the front of `input`, and appends them all, or those at ascending `positions`.
/// `None` if the input is ill-formed.
pub(super) fn decode<T: Integer>(
    input: &mut &[u8],
    rows: usize,
    mut positions: Option<&[u32]>,
    out: &mut Vec<T>,
) -> Option<()> {
    let min = unzigzag(take_varint(input)?);
    let step = take_varint(input)? as i64;
    out.reserve_exact(positions.map_or(rows, <[u32]>::len));
    let mut scratch = [[0; 8]; FRAME_ROWS / 8];
    let mut wide_scratch = None;
    for start in (0..rows).step_by(FRAME_ROWS) {
        let length = FRAME_ROWS.min(rows - start);
        let base = min.wrapping_add(step.wrapping_mul(take_varint(input)? as i64));
        let width = usize::from(take_bytes(input, 1)?[0]);
        let packed = *input;
        take_bytes(input, bits::packed_bytes(length, width))?;
        if !matches!(width, 0..=57 | 64) || input.len() < bits::SLACK {
            return None;
        }
        let value = |number: u64| T::truncate(base.wrapping_add(step.wrapping_mul(number as i64)));
        let wanted = positions.as_mut().map(|rest| take_frame(rest, start + length));
        let in_frame = |row: &u32| *row as usize % FRAME_ROWS;
        let is_whole_and_wide = length == FRAME_ROWS && (33..64).contains(&width);
        match wanted {
            Some(wanted) if wanted.len() < FRAME_ROWS / 8 || width > 32 && !is_whole_and_wide => {
                out.extend(wanted.iter().map(|row| value(bits::get(packed, width, in_frame(row)))));
            }
            None if width == 64 => {
                out.extend(packed.as_chunks().0[..length].iter().map(|bytes| value(u64::from_le_bytes(*bytes))));
            }
            _ if is_whole_and_wide => {
                let groups = wide_scratch.get_or_insert([[0; 8]; FRAME_ROWS / 8]);
                bits::unpack_wide(packed, width, groups);
                let numbers = groups.as_flattened();
                let plus_base = |number: u64| T::truncate(base.wrapping_add(number as i64));
                match (wanted, step) {
                    (None, 1) => out.extend(numbers.iter().map(|&number| plus_base(number))),
                    (None, _) => out.extend(numbers.iter().map(|&number| value(number))),
                    (Some(wanted), _) => out.extend(wanted.iter().map(|row| value(numbers[in_frame(row)]))),
                }
            }
            None if width > 32 => out.extend((0..length).map(|row| value(bits::get(packed, width, row)))),
            _ => {
                bits::unpack(packed, width, &mut scratch[..length.div_ceil(8)]);
                let numbers = scratch.as_flattened();
                let plus_base = |number: u32| T::truncate(base.wrapping_add(number.into()));
                match (wanted, step) {
                    (None, 1) => out.extend(numbers[..length].iter().map(|&number| plus_base(number))),
                    (None, _) => out.extend(numbers[..length].iter().map(|&number| value(number.into()))),
                    (Some(wanted), 1) => out.extend(wanted.iter().map(|row| plus_base(numbers[in_frame(row)]))),
                    (Some(wanted), _) => out.extend(wanted.iter().map(|row| value(numbers[in_frame(row)].into()))),
                }
            }
        }
    }
    Some(())
}

/// Takes the positions below `end` off the front of an ascending list.
pub(super) fn take_below<'a>(positions: &mut &'a [u32], end: usize) -> &'a [u32] {
    let (below, rest) = positions.split_at(positions.partition_point(|&row| (row as usize) < end));
    *positions = rest;
    below
}

/// The same for the positions of one frame. There are often none, and seldom more than it has rows.
#[inline]
fn take_frame<'a>(positions: &mut &'a [u32], end: usize) -> &'a [u32] {
    let is_past = |count: &usize| positions.get(*count).is_some_and(|&row| row as usize >= end);
    let most = [0, FRAME_ROWS].into_iter().find(is_past).unwrap_or(positions.len());
    let below = take_below(&mut &positions[..most], end);
    *positions = &positions[below.len()..];
    below
}
