//! The variance of exact numbers, from their count, their sum and the sum of their squares.
//!
//! A square has twice its number's digits, and `n·Σx² − (Σx)²` cancels most of them. So the sums are integers of any
//! length, and only the result is rounded, to the places that PostgreSQL gives it.
//!
//! Between operators the sums are a `bytea`, so that they are spilled, moved and combined as any other column is.

use model::Type::{Bool, Bytea, Numeric};
use model::numeric::{Long, ten_to};
use model::{Result, SqlError};
use num_bigint::{BigInt, Sign};

use super::call::Row;
use super::overload::{Overload, WRITTEN, function, ok, writer};
use crate::numeric::{MAX_DIGITS, divide, from_int, transcendental};
use crate::vector::cell::Cell;

pub const FUNCTIONS: &[Overload] = &[
    writer("(power_sums)", &[Numeric], Bytea, |r, out| {
        let value = r.numeric(0);
        if let Some((mantissa, scale)) = value.short() {
            out.push(scale);
            out.extend(mantissa.to_le_bytes());
        } else {
            let Long { units, scale } = value.long().into_owned();
            out.extend(PowerSums { count: 1, scale: scale as u16, squares: &units * &units, sum: units }.to_bytes());
        }
        WRITTEN
    })
    .infallible(),
    function("(spread)", &[Bytea, Bool, Bool], Numeric, spread),
];

/// In place of a scale of one byte: one of two bytes follows.
const LONG_SCALE: u8 = u8::MAX;

fn push_scale(scale: u16, out: &mut Vec<u8>) {
    match u32::from(scale) {
        ..=MAX_DIGITS => out.push(scale as u8),
        _ => out.extend([LONG_SCALE].into_iter().chain(scale.to_le_bytes())),
    }
}

/// The default is that of no numbers.
#[derive(Clone, Default)]
pub struct PowerSums {
    count: u64,
    /// The places of `sum`. Those of `squares` are twice as many.
    scale: u16,
    sum: BigInt,
    squares: BigInt,
}

impl PowerSums {
    /// Adds what [`PowerSums::to_bytes`] wrote, or one number: its scale, and a mantissa of 16 bytes.
    pub fn add_bytes(&mut self, bytes: &[u8]) -> Option<()> {
        let (scale, rest) = match bytes {
            [LONG_SCALE, low, high, rest @ ..] => (u16::from_le_bytes([*low, *high]), rest),
            [scale, rest @ ..] => ((*scale).into(), rest),
            [] => return None,
        };
        let Ok(mantissa) = rest.try_into().map(i128::from_le_bytes) else {
            let (count, rest) = rest.split_first_chunk()?;
            let (sum_length, rest) = rest.split_first_chunk()?;
            let (sum, squares) = rest.split_at_checked(u64::from_le_bytes(*sum_length) as usize)?;
            let [sum, squares] = [sum, squares].map(BigInt::from_signed_bytes_le);
            self.merge(&PowerSums { count: u64::from_le_bytes(*count), scale, sum, squares });
            return Some(());
        };
        match mantissa.unsigned_abs().checked_pow(2) {
            Some(square) if scale == self.scale => {
                self.count += 1;
                self.sum += mantissa;
                self.squares += square;
            }
            _ => {
                let sum = BigInt::from(mantissa);
                self.merge(&PowerSums { count: 1, scale, squares: &sum * &sum, sum });
            }
        }
        Some(())
    }

    pub fn merge(&mut self, other: &PowerSums) {
        if other.scale > self.scale {
            let unit = ten_to((other.scale - self.scale).into());
            self.squares *= &unit * &unit;
            self.sum *= unit;
            self.scale = other.scale;
        }
        let unit = ten_to((self.scale - other.scale).into());
        self.count = self.count.saturating_add(other.count);
        self.squares += &other.squares * &unit * &unit;
        self.sum += &other.sum * unit;
    }

    /// Each sum takes a byte at least, so this is always longer than the form of one number.
    pub fn to_bytes(&self) -> Vec<u8> {
        let sum = self.sum.to_signed_bytes_le();
        let squares = self.squares.to_signed_bytes_le();
        let mut scale = Vec::new();
        push_scale(self.scale, &mut scale);
        [&scale[..], &self.count.to_le_bytes(), &(sum.len() as u64).to_le_bytes(), &sum, &squares].concat()
    }

    /// Allows for the spare room of both integers.
    pub fn heap_bytes(&self) -> usize {
        if self.count == 0 { 0 } else { 64 + (self.sum.bits() + self.squares.bits()) as usize / 4 }
    }
}

/// The further arguments say whether the numbers are a sample, and whether the standard deviation is wanted.
fn spread(r: Row) -> Result<Cell> {
    let mut sums = PowerSums::default();
    sums.add_bytes(r.bytes(0)).ok_or_else(|| SqlError::unsupported("calling an internal function"))?;
    let is_sample = r.cell(1) == Cell::Bool(true);
    let is_root = r.cell(2) == Cell::Bool(true);
    let freedom = sums.count.saturating_sub(is_sample.into());
    if freedom == 0 {
        return Ok(Cell::Null);
    }
    let moment = sums.squares * sums.count - &sums.sum * &sums.sum;
    if moment.sign() != Sign::Plus {
        return ok(from_int(0));
    }
    let divisor = Long { units: BigInt::from(sums.count) * freedom, scale: 0 };
    let variance = divide(&Long { units: moment, scale: 2 * u32::from(sums.scale) }.into(), &divisor.into())?;
    ok(if is_root { transcendental::deviation(&variance)? } else { variance })
}
