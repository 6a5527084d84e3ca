//! Decimal numbers of any length.

use std::cmp::Ordering;

use num_bigint::{BigInt, Sign};

/// `units / 10^scale`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Long {
    pub units: BigInt,
    pub scale: u32,
}

pub fn ten_to(exponent: u32) -> BigInt {
    super::checked_pow10(exponent).map_or_else(|| BigInt::from(5).pow(exponent) << exponent, BigInt::from)
}

/// Halves go away from zero.
pub fn rounded_quotient(dividend: &BigInt, divisor: &BigInt) -> BigInt {
    let magnitude = (dividend.magnitude() + (divisor.magnitude() >> 1_u8)) / divisor.magnitude();
    BigInt::from_biguint(dividend.sign() * divisor.sign(), magnitude)
}

impl Long {
    /// Rounds halves away from zero.
    #[must_use]
    pub fn at_scale(&self, scale: u32) -> Long {
        let units = match scale.cmp(&self.scale) {
            Ordering::Equal => self.units.clone(),
            Ordering::Less => rounded_quotient(&self.units, &ten_to(self.scale - scale)),
            Ordering::Greater => &self.units * ten_to(scale - self.scale),
        };
        Long { units, scale }
    }

    /// The units of both at the larger of their scales, and that scale.
    pub fn aligned(&self, other: &Long) -> (BigInt, BigInt, u32) {
        let scale = self.scale.max(other.scale);
        (self.at_scale(scale).units, other.at_scale(scale).units, scale)
    }

    pub fn add(&mut self, term: &Long) {
        if self.scale < term.scale {
            *self = self.at_scale(term.scale);
        }
        match self.scale == term.scale {
            true => self.units += &term.units,
            false => self.units += term.at_scale(self.scale).units,
        }
    }

    pub(super) fn compare(&self, other: &Long) -> Ordering {
        if self.scale == other.scale || self.units.sign() != other.units.sign() {
            return self.units.cmp(&other.units);
        }
        let (own, others, _) = self.aligned(other);
        own.cmp(&others)
    }

    pub(super) fn trimmed(&self) -> Long {
        let Some(halvings) = self.units.trailing_zeros() else { return Long::default() };
        let mut max_zeros = halvings.min(self.scale.into()) as u32;
        let mut trimmed = self.clone();
        for (zeros, unit) in [(19, 10_u64.pow(19)), (1, 10)] {
            while max_zeros >= zeros && (&trimmed.units % unit).sign() == Sign::NoSign {
                trimmed.units /= unit;
                trimmed.scale -= zeros;
                max_zeros -= zeros;
            }
        }
        trimmed
    }

    /// The digits of `units`. Zero has none.
    pub fn digit_count(&self) -> u32 {
        // This is the count of the least integer with one bit more, or one less than that.
        let fewest = (self.units.bits() as f64 * std::f64::consts::LOG10_2) as u32;
        fewest + u32::from(self.units.magnitude() >= ten_to(fewest).magnitude())
    }

    /// The logarithm of its magnitude, to about 15 digits.
    pub fn log10(&self) -> f64 {
        let dropped_bits = self.units.bits().saturating_sub(u64::BITS.into());
        let first_bits = u64::try_from(self.units.magnitude() >> dropped_bits).unwrap_or(u64::MAX);
        (first_bits as f64).log10() + dropped_bits as f64 * std::f64::consts::LOG10_2 - f64::from(self.scale)
    }

    /// Allows for the spare room of its integer, and is no less than its entry takes.
    pub fn held_bytes(&self) -> usize {
        size_of::<Self>() + 48 + (self.units.bits() as usize / 4).max(self.scale as usize / 2)
    }
}
