//! Floats: as whole numbers of a power of ten if they were decimals to begin with, and otherwise as their bits.
//!
//! Most stored floats were parsed from a few digits, yet their bits look random. The idea is ALP's (Afroozeh, Kuffo
//! and Boncz, 2023), without its exceptions: one value that is no decimal leaves its block as bits.
//!
//! Invariant: the writer decodes every number, and uses this form only if each gives back the very same bits.

use model::bits::take_bytes;

use super::integers::{self, Forms, Rows};

/// The first byte of a block of decimals. No sequence of [`integers`] begins with it.
const DECIMALS: u8 = 2;
/// Each is exact.
const POWERS_OF_TEN: [f64; 13] = [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12];
/// Adding this to a float below 2^51 leaves its nearest whole number in the low bits. Unlike a cast, that is vectorised.
const ROUNDER: f64 = (3u64 << 51) as f64;
/// Wider numbers save too little.
const MAX_NUMBER: u64 = 1 << 44;

pub(super) trait Float: Copy {
    /// A plane holds the bits of floats.
    fn from_plane(bits: i64) -> Self;
    fn to_plane(self) -> i64;
    fn narrow(value: f64) -> Self;
    fn widen(self) -> f64;
}

impl Float for f32 {
    fn from_plane(bits: i64) -> Self {
        f32::from_bits(bits as u32)
    }

    fn to_plane(self) -> i64 {
        self.to_bits().into()
    }

    fn narrow(value: f64) -> Self {
        value as f32
    }

    fn widen(self) -> f64 {
        self.into()
    }
}

impl Float for f64 {
    fn from_plane(bits: i64) -> Self {
        f64::from_bits(bits as u64)
    }

    fn to_plane(self) -> i64 {
        self.to_bits() as i64
    }

    fn narrow(value: f64) -> Self {
        value
    }

    fn widen(self) -> f64 {
        self
    }
}

fn to_number<F: Float>(bits: i64, unit: f64) -> i64 {
    (F::from_plane(bits).widen() * unit + ROUNDER).to_plane().wrapping_sub(ROUNDER.to_plane())
}

fn from_number<F: Float>(number: i64, unit: f64) -> F {
    F::narrow((f64::from_plane(number.wrapping_add(ROUNDER.to_plane())) - ROUNDER) / unit)
}

fn is_decimal<F: Float>(bits: i64, unit: f64) -> bool {
    let number = to_number::<F>(bits, unit);
    (number.unsigned_abs() <= MAX_NUMBER) & (from_number::<F>(number, unit).to_plane() == bits)
}

pub(super) fn encode<F: Float>(plane: &[i64], forms: Forms, out: &mut Vec<u8>) {
    let Some(exponent) = exponent_of::<F>(plane) else { return integers::encode(plane, forms, out) };
    out.extend([DECIMALS, exponent as u8]);
    let numbers: Vec<i64> = plane.iter().map(|&bits| to_number::<F>(bits, POWERS_OF_TEN[exponent])).collect();
    integers::encode(&numbers, forms, out);
}

/// The least power of ten that makes every value a whole number, if there is one.
fn exponent_of<F: Float>(plane: &[i64]) -> Option<usize> {
    let are_decimals = |some: &[i64], unit| some.iter().fold(true, |all, &bits| all & is_decimal::<F>(bits, unit));
    POWERS_OF_TEN.iter().position(|&unit| plane.chunks(16).all(|some| are_decimals(some, unit)))
}

pub(super) fn decode<F: Float>(input: &mut &[u8], rows: Rows) -> Option<Vec<F>> {
    if input.first() != Some(&DECIMALS) {
        return Some(integers::decode::<i64>(input, rows)?.into_iter().map(F::from_plane).collect());
    }
    let unit = *POWERS_OF_TEN.get(usize::from(take_bytes(input, 2)?[1]))?;
    Some(integers::decode::<i64>(input, rows)?.into_iter().map(|number| from_number(number, unit)).collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::SLACK;

    /// Checks the round trip bit for bit, and returns whether the values were stored as decimals.
    fn are_stored_as_decimals<F: Float>(values: &[F]) -> bool {
        let plane: Vec<i64> = values.iter().map(|value| value.to_plane()).collect();
        let mut bytes = Vec::new();
        encode::<F>(&plane, Forms::default(), &mut bytes);
        bytes.extend([0; SLACK]);
        let decoded = decode::<F>(&mut &*bytes, Rows::all(values.len())).unwrap();
        assert!(decoded.iter().map(|value| value.to_plane()).eq(plane));
        bytes[0] == DECIMALS
    }

    #[test]
    fn parsed_decimals_are_recognised_and_nothing_else_loses_a_bit() {
        let texts = (-5000..5000).map(|number: i64| format!("{}e-6", number * 35_977));
        assert!(are_stored_as_decimals(&texts.map(|text| text.parse::<f64>().unwrap()).collect::<Vec<_>>()));
        assert!(are_stored_as_decimals(&[0.1f32, -273.15, 1e6]));
        for odd in [-0.0, f64::NAN, -f64::NAN, f64::INFINITY, 0.1 + 0.2, 1e300, 5e-324, 9007199254740991.0] {
            assert!(!are_stored_as_decimals(&[1.5, odd]), "{odd}");
            are_stored_as_decimals(&[1.5, odd as f32]);
        }
    }
}
