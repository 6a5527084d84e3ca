//! The values of `numeric`, which have as many digits as PostgreSQL's.
//!
//! Most are *short*: they have at most 38 digits and 38 places, and their mantissa is one 128-bit integer. Any other is
//! [`Long`]. There are none of those below cluster version 3.
//!
//! Invariants: a value is short if it can be. A short value is stored, sent and hashed as earlier builds do it.

pub mod column;
mod long;

use std::borrow::Cow;
use std::cmp::Ordering;
use std::sync::Arc;

use arrow::datatypes::i256;
use num_bigint::{BigInt, Sign};

pub use self::long::{Long, rounded_quotient, ten_to};

/// `mantissa / 10^scale`. `1.0` and `1.00` differ here.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Numeric {
    pub(crate) mantissa: i128,
    pub(crate) scale: u8,
    /// Whether a quotient, root or the like went into it. Such a constant is never given a fixed scale.
    pub is_approximate: bool,
    /// If this is set, the other fields are zero.
    pub(crate) long: Option<Arc<Long>>,
}

const POWERS_OF_TEN: [i128; 39] = {
    let mut powers = [1; 39];
    let mut i = 1;
    while i < powers.len() {
        powers[i] = powers[i - 1] * 10;
        i += 1;
    }
    powers
};

/// The most digits, and the most places, of a short value.
pub(crate) const SHORT_DIGITS: u8 = 38;
/// The least magnitude that a short mantissa cannot have.
const TOO_LONG: u128 = POWERS_OF_TEN[SHORT_DIGITS as usize] as u128;

/// The integer with these bytes, from the low one up. Two loads that may overlap read any but the shortest.
#[inline(always)]
fn signed(bytes: &[u8]) -> i128 {
    if let (8..=16, Some(&low), Some(&high)) = (bytes.len(), bytes.first_chunk(), bytes.last_chunk()) {
        return i128::from(i64::from_le_bytes(high)) << (8 * (bytes.len() - 8)) | i128::from(u64::from_le_bytes(low));
    }
    if let (4..8, Some(&low), Some(&high)) = (bytes.len(), bytes.first_chunk(), bytes.last_chunk()) {
        let high = i64::from(i32::from_le_bytes(high)) << (8 * (bytes.len() - 4));
        return (high | i64::from(u32::from_le_bytes(low))).into();
    }
    let Some((&top, lower)) = bytes.split_last() else { return 0 };
    lower.iter().rfold(i128::from(top as i8), |high, &byte| high << 8 | i128::from(byte))
}

impl Numeric {
    /// The bytes of a short value's [packed](Numeric::pack) form.
    pub const PACKED_BYTES: usize = size_of::<i256>();
    /// In place of the [header](Numeric::header) of a short value.
    pub const LONG_HEADER: u8 = 0x80;
    const APPROXIMATE_BIT: u32 = 6;
    const HUGE_PLACES: u32 = 128;

    /// A short value.
    #[inline]
    pub const fn new(mantissa: i128, scale: u8) -> Self {
        Self { mantissa, scale, is_approximate: false, long: None }
    }

    #[must_use]
    #[inline]
    pub fn approximate(self) -> Self {
        self.approximate_if(true)
    }

    #[must_use]
    #[inline]
    pub fn approximate_if(mut self, is_approximate: bool) -> Self {
        self.is_approximate = is_approximate && self.long.is_none();
        self
    }

    /// The mantissa and the scale, if it is short.
    #[inline]
    pub fn short(&self) -> Option<(i128, u8)> {
        self.long.is_none().then_some((self.mantissa, self.scale))
    }

    /// Any value, in the form that suits all.
    pub fn long(&self) -> Cow<'_, Long> {
        match &self.long {
            Some(long) => Cow::Borrowed(long),
            None => Cow::Owned(Long { units: self.mantissa.into(), scale: self.scale.into() }),
        }
    }

    #[inline]
    pub fn scale(&self) -> u32 {
        self.long.as_ref().map_or(self.scale.into(), |long| long.scale)
    }

    /// -1, 0 or 1.
    #[inline]
    pub fn signum(&self) -> i8 {
        match self.long.as_ref().map(|long| long.units.sign()) {
            None => self.mantissa.signum() as i8,
            Some(Sign::Minus) => -1,
            Some(Sign::NoSign) => 0,
            Some(Sign::Plus) => 1,
        }
    }

    #[inline]
    pub fn is_zero(&self) -> bool {
        self.signum() == 0
    }

    /// The memory that it takes besides its own size.
    pub fn heap_bytes(&self) -> usize {
        self.long.as_deref().map_or(0, Long::held_bytes)
    }

    /// SQL's order, in which `1.0` is `1.00`.
    #[inline]
    pub fn compare(&self, other: &Numeric) -> Ordering {
        match (self.short(), other.short()) {
            (Some((a, a_scale)), Some((b, b_scale))) if a_scale == b_scale => a.cmp(&b),
            (Some(a), Some(b)) => at_full_scale(a).cmp(&at_full_scale(b)),
            _ => self.long().compare(&other.long()),
        }
    }

    /// Without trailing zeros after the point.
    #[must_use]
    #[inline]
    pub fn trimmed(mut self) -> Self {
        if let Some(long) = &self.long {
            return long.trimmed().into();
        }
        while self.scale > 0 && self.mantissa % 10 == 0 {
            self.mantissa /= 10;
            self.scale -= 1;
        }
        self
    }

    /// The digits before the point, or the nearest that 64 bits hold.
    pub fn saturated_whole_part(&self) -> i64 {
        match &self.long {
            None => (self.mantissa / pow10(self.scale)).clamp(i64::MIN.into(), i64::MAX.into()) as i64,
            Some(long) => {
                let whole = &long.units / ten_to(long.scale);
                i64::try_from(&whole).unwrap_or(if whole.sign() == Sign::Minus { i64::MIN } else { i64::MAX })
            }
        }
    }

    /// Whether it is so long that a sample holds it only [abridged](Numeric::abridged). It still is after that.
    pub fn is_huge(&self) -> bool {
        self.long.as_ref().is_some_and(|long| long.scale >= Self::HUGE_PLACES || long.units.bits() >= 512)
    }

    /// For a sample: itself, or if it is huge the nearest value of a bounded size.
    #[must_use]
    pub fn abridged(self) -> Self {
        if !self.is_huge() {
            return self;
        }
        let bounded = match self.saturated_whole_part() {
            whole @ (i64::MIN | i64::MAX) => Self::new(whole.into(), 0),
            _ => self,
        };
        bounded.long().at_scale(Self::HUGE_PLACES).into()
    }

    /// A float that is near enough for an estimate.
    pub fn estimate(&self) -> f64 {
        match &self.long {
            None => self.mantissa as f64 / 10_f64.powi(self.scale.into()),
            Some(long) => f64::from(self.signum()) * 10_f64.powf(long.log10().min(300.0)),
        }
    }

    /// Packs a short value's scale and its `is_approximate` flag into one byte.
    #[inline]
    pub fn header(&self) -> u8 {
        self.scale | u8::from(self.is_approximate) << Self::APPROXIMATE_BIT
    }

    #[inline]
    pub fn with_header(mantissa: i128, header: u8) -> Self {
        let bit = 1 << Self::APPROXIMATE_BIT;
        Self { mantissa, scale: header & !bit, is_approximate: header & bit != 0, long: None }
    }

    /// A short value in the form of one width that earlier builds send.
    #[inline]
    pub fn pack(&self) -> Option<i256> {
        self.short().map(|(mantissa, _)| i256::from_parts(mantissa as u128, self.header().into()))
    }

    #[inline]
    pub fn unpack(bits: i256) -> Self {
        let (low, high) = bits.to_parts();
        Self::with_header(low as i128, high as u8)
    }

    /// Appends its *entry*: its header, the scale if it is long, and the mantissa from its low byte up.
    ///
    /// A long one has room for all its places, even if they are zeros, so that the size of an entry bounds that of its key
    /// and of its text.
    #[inline]
    pub fn write(&self, out: &mut Vec<u8>) {
        if let Some(long) = &self.long {
            out.push(Self::LONG_HEADER);
            out.extend((long.scale as u16).to_le_bytes());
            let mut units = long.units.to_signed_bytes_le();
            units.resize(units.len().max(long.scale as usize * 5 / 12), if self.signum() < 0 { u8::MAX } else { 0 });
            return out.extend(units);
        }
        let spare_bytes = ((self.mantissa ^ self.mantissa >> 127).leading_zeros() - 1) / 8;
        out.push(self.header());
        out.extend_from_slice(&self.mantissa.to_le_bytes());
        out.truncate(out.len() - spare_bytes as usize);
    }

    /// Reads what [`Numeric::write`] wrote. Other bytes, such as those beneath a NULL, give any scale and mantissa.
    #[inline(always)]
    pub fn read(entry: &[u8]) -> Self {
        match *entry {
            [Self::LONG_HEADER, low, high, ref units @ ..] => Self::read_long(u16::from_le_bytes([low, high]), units),
            [header, ref mantissa @ ..] if !mantissa.is_empty() => Self::with_header(signed(mantissa), header),
            _ => Self::new(0, 0),
        }
    }

    #[cold]
    fn read_long(scale: u16, units: &[u8]) -> Self {
        Long { units: BigInt::from_signed_bytes_le(units), scale: scale.into() }.into()
    }

    /// Appends bytes that equate and order as SQL does.
    ///
    /// They begin with the value in whole units of the 38th place, rounded down: a byte that tells the sign and the length,
    /// and then the integer from its high byte down. Any further places follow in pairs, without trailing zeros.
    pub fn write_key(&self, out: &mut Vec<u8>) {
        let Some(long) = &self.long else {
            return write_integer_key(&at_full_scale((self.mantissa, self.scale)).to_be_bytes(), out);
        };
        let further_places = long.scale.saturating_sub(SHORT_DIGITS.into()).next_multiple_of(2);
        let units = long.at_scale(u32::from(SHORT_DIGITS) + further_places).units;
        let unit = ten_to(further_places);
        let mut whole = &units / &unit;
        let mut rest = units - &whole * &unit;
        if rest.sign() == Sign::Minus {
            whole -= 1;
            rest += &unit;
        }
        write_integer_key(&whole.to_signed_bytes_be(), out);
        // The unit keeps the zeros that the rest begins with.
        let pairs = (rest + unit).magnitude().to_radix_be(100);
        out.extend(&pairs[1..=pairs.iter().rposition(|&pair| pair != 0).unwrap_or(0)]);
    }

    /// A [key](Numeric::write_key)'s whole units of the 38th place, or the nearest that 256 bits hold, and whether those
    /// tell its value. Earlier builds compare and hash by them.
    pub fn units_of_key(key: &[u8]) -> (i256, bool) {
        let Some((&first, rest)) = key.split_first() else { return (i256::ZERO, true) };
        let is_negative = first < KEY_OF_ZERO;
        let length = usize::from(if is_negative { !first } else { first } - KEY_OF_ZERO);
        let nearest = if is_negative { i256::MIN } else { i256::MAX };
        let Some(integer) = rest.get(..length).filter(|_| length <= size_of::<i256>()) else { return (nearest, false) };
        let mut bytes = [if is_negative { u8::MAX } else { 0 }; size_of::<i256>()];
        bytes[size_of::<i256>() - length..].copy_from_slice(integer);
        match i256::from_be_bytes(bytes) {
            units if units.is_negative() != is_negative => (nearest, false),
            units => (units, rest.len() == length && units != i256::MIN),
        }
    }
}

impl From<Long> for Numeric {
    fn from(long: Long) -> Self {
        match i128::try_from(&long.units) {
            Ok(mantissa) if mantissa.unsigned_abs() < TOO_LONG && long.scale <= SHORT_DIGITS.into() => {
                Self::new(mantissa, long.scale as u8)
            }
            _ => Self { long: Some(Arc::new(long)), ..Self::new(0, 0) },
        }
    }
}

#[inline]
pub fn pow10(exponent: impl Into<u32>) -> i128 {
    POWERS_OF_TEN[exponent.into() as usize]
}

/// `None` if 38 digits and a one do not hold it.
#[inline]
pub fn checked_pow10(exponent: impl TryInto<usize>) -> Option<i128> {
    POWERS_OF_TEN.get(exponent.try_into().ok()?).copied()
}

/// A short value in units of the 38th place.
#[inline]
fn at_full_scale((mantissa, scale): (i128, u8)) -> i256 {
    i256::from_i128(mantissa).wrapping_mul(i256::from_i128(pow10(SHORT_DIGITS.saturating_sub(scale))))
}

/// The first byte of a key is this plus the length of its integer, or the complement of that if it is negative.
const KEY_OF_ZERO: u8 = 0x80;

/// Takes two's complement, and leaves out the bytes that only repeat the sign.
fn write_integer_key(bytes: &[u8], out: &mut Vec<u8>) {
    let sign = (bytes[0] as i8 >> 7) as u8;
    let bytes = &bytes[bytes.iter().take_while(|&&byte| byte == sign).count()..];
    match u8::try_from(bytes.len()) {
        Ok(length @ ..0x7f) => out.push((KEY_OF_ZERO + length) ^ sign),
        _ => out.extend([u8::MAX].into_iter().chain((bytes.len() as u32).to_be_bytes()).map(|byte| byte ^ sign)),
    }
    out.extend_from_slice(bytes);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Values at each edge of the short form, of 256 bits and of a key's lengths, with several scales.
    fn samples() -> Vec<Numeric> {
        let edges = [0, 1, 2, 37, 38, 39, 40, 76, 77, 400].map(ten_to);
        let edges =
            edges.into_iter().chain([7, 8, 127, 255, 256, 1007, 1008, 1016].map(|bits| BigInt::from(1) << bits));
        let near =
            edges.flat_map(|edge| [&edge - 1, edge.clone(), edge + 1]).flat_map(|units: BigInt| [-&units, units]);
        let scaled = |units: BigInt| [0, 1, 38, 39, 40, 77].map(|scale| Long { units: units.clone(), scale }.into());
        near.flat_map(scaled).collect()
    }

    fn key(value: &Numeric) -> Vec<u8> {
        let mut key = Vec::new();
        value.write_key(&mut key);
        key
    }

    #[test]
    fn keys_order_and_equate_as_the_values_do() {
        let samples = samples();
        let keys: Vec<_> = samples.iter().map(key).collect();
        let exact: Vec<_> = samples.iter().map(|value| value.long().at_scale(80).units).collect();
        for a in 0..samples.len() {
            for b in 0..samples.len() {
                let expected = exact[a].cmp(&exact[b]);
                assert_eq!(keys[a].cmp(&keys[b]), expected, "{:?} {:?}", samples[a], samples[b]);
                assert_eq!(samples[a].compare(&samples[b]), expected);
                let [a, b] = [a, b].map(|position| Numeric::units_of_key(&keys[position]));
                assert!((a.0, !a.1).cmp(&(b.0, !b.1)) == expected || a == b && !a.1);
            }
        }
    }

    #[test]
    fn a_value_that_equals_a_short_one_has_the_units_that_earlier_builds_hash() {
        for value in samples() {
            if let Some(short) = value.clone().trimmed().short() {
                assert_eq!(Numeric::units_of_key(&key(&value)), (at_full_scale(short), true), "{value:?}");
            }
        }
    }

    #[test]
    fn an_entry_is_read_as_it_was_written() {
        for value in samples().into_iter().flat_map(|value| [value.clone().approximate(), value]) {
            let mut entry = Vec::new();
            value.write(&mut entry);
            assert_eq!(Numeric::read(&entry), value);
        }
    }
}
