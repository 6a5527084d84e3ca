//! The running sum of numerics, which is exact and has the greatest scale of its terms.

use std::sync::Arc;

use arrow::datatypes::i256;
use model::numeric::Long;
use model::{Numeric, Result};
use num_bigint::BigInt;

use super::{fit, fits, mantissa_at, pow10};

/// The default is the sum of no terms.
#[derive(Clone, Default)]
pub struct Total {
    /// Short terms are added in 256 bits: quotients with 16 to 38 places would soon overflow 128.
    mantissa: i256,
    scale: u8,
    is_approximate: bool,
    /// The sum of all that `mantissa` could not take. It is shared, because a window copies a sum for every row.
    long: Option<Arc<Long>>,
}

impl Total {
    /// A sum of terms that all had this scale.
    pub fn new(mantissa: i256, scale: u8) -> Self {
        Self { mantissa, scale, ..Self::default() }
    }

    #[inline(always)]
    pub fn add(&mut self, term: &Numeric) {
        self.is_approximate |= term.is_approximate;
        // After the first few terms the sum has places enough, and it is nearly always far from overflowing.
        let is_modest = i64::try_from(self.mantissa.to_parts().1).is_ok();
        match (mantissa_at(term, self.scale), term.short()) {
            (Some(aligned), _) if is_modest => self.mantissa = self.mantissa.wrapping_add(i256::from_i128(aligned)),
            (_, Some((mantissa, scale))) => self.add_wide(i256::from_i128(mantissa), scale),
            (_, None) => self.add_long(&term.long()),
        }
    }

    pub fn merge(&mut self, other: &Total) {
        self.is_approximate |= other.is_approximate;
        self.add_wide(other.mantissa, other.scale);
        other.long.iter().for_each(|long| self.add_long(long));
    }

    #[inline(never)]
    fn add_wide(&mut self, mantissa: i256, scale: u8) {
        let sum_scale = self.scale.max(scale);
        let aligned = |mantissa: i256, scale: u8| match sum_scale - scale {
            0 => Some(mantissa),
            places => mantissa.checked_mul(i256::from_i128(pow10(places))),
        };
        match aligned(self.mantissa, self.scale).zip(aligned(mantissa, scale)).and_then(|(a, b)| a.checked_add(b)) {
            Some(sum) => (self.mantissa, self.scale) = (sum, sum_scale),
            None => self.add_long(&widened(mantissa, scale)),
        }
    }

    fn add_long(&mut self, term: &Long) {
        Arc::make_mut(self.long.get_or_insert_default()).add(term);
    }

    pub fn heap_bytes(&self) -> usize {
        self.long.as_deref().map_or(0, Long::held_bytes)
    }

    pub fn finish(self) -> Result<Numeric> {
        if let Some(mantissa) = self.mantissa.to_i128().filter(|&mantissa| fits(mantissa) && self.long.is_none()) {
            return Ok(Numeric::new(mantissa, self.scale).approximate_if(self.is_approximate));
        }
        let mut sum = widened(self.mantissa, self.scale);
        self.long.iter().for_each(|long| sum.add(long));
        fit(sum, self.is_approximate)
    }
}

fn widened(mantissa: i256, scale: u8) -> Long {
    Long { units: BigInt::from_signed_bytes_le(&mantissa.to_le_bytes()), scale: scale.into() }
}
