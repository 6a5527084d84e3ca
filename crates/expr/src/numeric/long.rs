//! Arithmetic on numerics together with their [`Remainder`]s.
//!
//! PostgreSQL's sums and products are exact, so `sum(rate * kg) / sum(kg)` is `rate` if every row has that rate. Here a
//! product of quotients fills all 38 digits, and rounding each step would spoil the last one. So a rounded result keeps
//! 15 *guard digits*, which the next step uses. A result that would round to zero keeps its first 18 digits, however
//! far behind the point they lie.
//!
//! Invariants: numerics that compare equal have a difference of zero, whatever their guard digits. Guard digits are
//! printed and read back, so what is computed from a restored dump is what was computed from its source.

use arrow::datatypes::i256;
use model::version::{self, FormatVersion};
use model::{Numeric, Remainder, Result};
use num_bigint::{BigInt, Sign};

use super::transcendental::ten_to;
use super::underflow::{self, is_tiny};
use super::{MAX_DIGITS, QUOTIENT_DIGITS, digit_count, divide_rounding, fit, fit_keeping, overflow, pow10};
use super::{wide_divide_rounding, wide_pow10};

/// PostgreSQL gives no quotient, root or power more places than these.
pub(super) const MOST_QUOTIENT_PLACES: i32 = 1000;
/// More than a numeric and its guard digits have, and fewer than 256 bits hold.
const WORKING_DIGITS: u32 = 64;
/// The most digits that a numeric is printed with.
pub(crate) const MOST_PRINTED_DIGITS: u32 = MAX_DIGITS + Remainder::GUARD_DIGITS as u32;

/// An earlier build would ignore a remainder, and its answers would then differ from this one's.
pub fn keeps_remainders() -> bool {
    version::allows(FormatVersion::V3)
}

/// Text does not tell whether a quotient went into a value. One that is as long as a quotient is taken for one, or the
/// rates of a restored dump could not be added up.
pub(crate) fn as_loaded(value: Numeric) -> Numeric {
    let is_long = i32::from(value.scale) >= QUOTIENT_DIGITS && value.mantissa.abs() >= pow10(QUOTIENT_DIGITS as u32);
    if is_long && keeps_remainders() { value.approximate() } else { value }
}

/// Whatever is printed must be read back, and text is refused if it would lose places that a sum keeps, or if it would
/// compare equal to a round number, as `1.000…001` would. A value that does so is printed as that number.
#[inline]
pub(crate) fn prints_guard_digits(value: Numeric) -> bool {
    value.has_remainder()
        && !is_tiny(value)
        && i32::from(value.scale) >= QUOTIENT_DIGITS
        && (value.remainder.units == 0 || !is_round(value.mantissa))
}

/// Whether only zeros follow its first 16 digits.
fn is_round(mantissa: i128) -> bool {
    mantissa % pow10(digit_count(mantissa).saturating_sub(QUOTIENT_DIGITS as u32)) == 0
}

#[inline]
pub(crate) fn printed_scale(value: Numeric) -> u8 {
    value.scale + if prints_guard_digits(value) { value.remainder.places as u8 } else { 0 }
}

/// The places that it has in PostgreSQL, as far as they are known and can matter.
pub(super) fn full_scale(value: Numeric) -> u32 {
    match value.remainder {
        Remainder { places, full_scale: 0, .. } => u32::from(value.scale) + u32::from(places),
        Remainder { full_scale, .. } => full_scale.into(),
    }
}

pub(super) fn with_full_scale(mut value: Numeric, scale: u32) -> Numeric {
    if value.has_remainder() {
        value.remainder.full_scale = scale.min(MOST_QUOTIENT_PLACES as u32) as u16;
    }
    value
}

/// `units / 10^scale`, of any length.
pub(crate) struct Long {
    pub units: BigInt,
    pub scale: u32,
}

impl From<Numeric> for Long {
    fn from(value: Numeric) -> Self {
        let Remainder { units, places, .. } = value.remainder;
        let mut whole = BigInt::from(units) * value.mantissa.signum();
        if !value.remainder.is_whole_value() {
            whole += BigInt::from(value.mantissa) * pow10(places);
        }
        Long { units: whole, scale: u32::from(value.scale) + u32::from(places) }
    }
}

impl Long {
    /// Halves go away from zero.
    pub fn at_scale(self, scale: u32) -> Long {
        let units = match self.scale.checked_sub(scale) {
            Some(0) => self.units,
            Some(dropped) => rounded_quotient(&self.units, &ten_to(dropped)),
            None => self.units * ten_to(scale - self.scale),
        };
        Long { units, scale }
    }

    fn plus(self, other: Long) -> Long {
        let scale = self.scale.max(other.scale);
        Long { units: self.at_scale(scale).units + other.at_scale(scale).units, scale }
    }

    /// An approximate numeric, which must have room for `least_places` unless the rest are zeros.
    pub fn fit(self, least_places: u32) -> Result<Numeric> {
        let full_scale = self.scale;
        let digits = (self.units.bits() * 1233 / 4096) as u32;
        let scale = self.scale.saturating_sub(digits.saturating_sub(WORKING_DIGITS));
        let units = self.at_scale(scale).units;
        let mut bytes = [if units.sign() == Sign::Minus { u8::MAX } else { 0 }; 32];
        let low = units.to_signed_bytes_le();
        bytes[..30].get_mut(..low.len()).ok_or_else(overflow)?.copy_from_slice(&low);
        fit_keeping(i256::from_le_bytes(bytes), scale, Some(least_places)).map(|it| with_full_scale(it, full_scale))
    }

    /// The numeric that is printed with just these digits, if they are more than 38 and there is one.
    pub fn with_guard_digits(self) -> Option<Numeric> {
        let scale = self.scale;
        let value = self.fit(QUOTIENT_DIGITS as u32).ok().filter(|&it| prints_guard_digits(it))?;
        (u32::from(value.scale) + u32::from(value.remainder.places) == scale).then_some(value)
    }

    /// The position and value of the first digit in base 10,000.
    fn leading_group(&self) -> (i32, u32) {
        if self.units.sign() == Sign::NoSign {
            return (0, 0);
        }
        let digits = self.units.magnitude().to_string() + "000";
        let exponent = digits.len() as i32 - 4 - self.scale as i32;
        (exponent.div_euclid(4), digits[..=exponent.rem_euclid(4) as usize].parse().unwrap_or_default())
    }

    pub fn weight(&self) -> i32 {
        self.leading_group().0
    }

    /// The quotient, with the places that PostgreSQL gives it. The divisor is not zero.
    pub fn over(self, divisor: &Long) -> Long {
        let (weight, first) = self.leading_group();
        let (divisor_weight, divisor_first) = divisor.leading_group();
        let weight = weight - divisor_weight - i32::from(first <= divisor_first);
        let wanted = (QUOTIENT_DIGITS - 4 * weight).max(self.scale.max(divisor.scale) as i32);
        let scale = wanted.min(MOST_QUOTIENT_PLACES) as u32;
        let dividend = self.at_scale(scale + divisor.scale);
        Long { units: rounded_quotient(&dividend.units, &divisor.units), scale }
    }
}

fn rounded_quotient(dividend: &BigInt, divisor: &BigInt) -> BigInt {
    let magnitude = (dividend.magnitude() + divisor.magnitude() / 2_u32) / divisor.magnitude();
    BigInt::from_biguint(dividend.sign() * divisor.sign(), magnitude)
}

/// What was `lost` when a mantissa was `rounded` by so many places.
pub(super) fn guard_digits(rounded: i128, lost: i256, dropped: u32) -> Remainder {
    if rounded == 0 {
        return Remainder::NONE;
    }
    let places = dropped.min(Remainder::GUARD_DIGITS.into());
    let units = wide_pow10(dropped - places).map_or(0, |unit| wide_divide_rounding(lost, unit).as_i128());
    // Rounded up to a half, they would be read back as the next mantissa's.
    let units = (units * rounded.signum()).min((pow10(places) - 1) / 2);
    Remainder { units: units as i64, places: places as u16, full_scale: 0 }
}

/// The numeric for a value that would round to zero at 38 places, and is not zero.
pub(super) fn below_last_place(mantissa: i256, scale: u32) -> Result<Numeric> {
    let sign = if mantissa.is_negative() { -1 } else { 1 };
    let mut units = mantissa.wrapping_abs();
    let mut places = scale - MAX_DIGITS;
    let has_digits = |units: i256, count: u32| wide_pow10(count - 1).is_some_and(|least| units >= least);
    while !has_digits(units, Remainder::WHOLE_DIGITS) {
        units *= i256::from_i128(10);
        places += 1;
    }
    // Rounding up may make one digit more, which is a zero.
    while let excess @ 1.. = (1..).take_while(|more| has_digits(units, Remainder::WHOLE_DIGITS + more)).count() as u32 {
        units = wide_divide_rounding(units, wide_pow10(excess).ok_or_else(overflow)?);
        places -= excess;
    }
    let places = u16::try_from(places).ok().filter(|&it| it <= Remainder::MOST_PLACES).ok_or_else(underflow::error)?;
    let remainder = Remainder { units: units.as_i128() as i64, places, full_scale: 0 };
    Ok(Numeric { remainder, ..Numeric::new(sign, MAX_DIGITS as u8).approximate() })
}

#[cold]
pub(super) fn add(a: Numeric, b: Numeric) -> Result<Numeric> {
    let shown = || super::add(a.shown(), b.shown());
    let exact = Long::from(a).plus(b.into());
    let sum = match is_tiny(a) || is_tiny(b) {
        true => exact.fit(QUOTIENT_DIGITS as u32),
        false if super::compare(a, super::negate(b)).is_eq() => shown(),
        false => fit_sum(exact, a.scale.max(b.scale)).or_else(|_| shown()),
    };
    Ok(with_full_scale(sum?, full_scale(a).max(full_scale(b))))
}

/// When terms of `scale` places cancel, what their guard digits leave is not to be trusted, and must not pass for an underflow.
fn fit_sum(exact: Long, scale: u8) -> Result<Numeric> {
    let sum = Long { units: exact.units.clone(), ..exact }.fit(QUOTIENT_DIGITS as u32)?;
    if is_tiny(sum) { exact.at_scale(scale.into()).fit(0) } else { Ok(sum) }
}

#[cold]
pub(super) fn multiply(a: Numeric, b: Numeric) -> Result<Numeric> {
    let [left, right] = [a, b].map(Long::from);
    let exact = Long { units: left.units * right.units, scale: left.scale + right.scale };
    match exact.fit(QUOTIENT_DIGITS as u32) {
        // Without its guard digits, a large product may end in zeros, and fit.
        Err(_) if !is_tiny(a) && !is_tiny(b) => super::multiply(a.shown(), b.shown()),
        product => Ok(with_full_scale(product?, full_scale(a) + full_scale(b))),
    }
}

#[cold]
pub(super) fn divide(a: Numeric, b: Numeric) -> Result<Numeric> {
    let quotient = Long::from(a).over(&b.into());
    let scale = quotient.scale.max(full_scale(a)).max(full_scale(b));
    Ok(with_full_scale(quotient.fit(0)?, scale))
}

/// How often `b` goes into `a`, and what is left. Nothing is, if `a` compares equal to a multiple of `b`, which is not zero.
fn divide_whole(a: Numeric, b: Numeric) -> (BigInt, Long) {
    let [dividend, divisor] = [a, b].map(Long::from);
    let scale = dividend.scale.max(divisor.scale);
    let [dividend, divisor] = [dividend, divisor].map(|it| it.at_scale(scale).units);
    let nearest = rounded_quotient(&dividend, &divisor);
    let multiple = Long { units: &nearest * &divisor, scale }.fit(QUOTIENT_DIGITS as u32);
    match multiple.is_ok_and(|multiple| super::compare(a, multiple).is_eq()) {
        true => (nearest, Long { units: BigInt::ZERO, scale }),
        false => (&dividend / &divisor, Long { units: dividend % divisor, scale }),
    }
}

#[cold]
pub(super) fn divide_truncating(a: Numeric, b: Numeric) -> Result<Numeric> {
    let quotient = i128::try_from(divide_whole(a, b).0).map_err(|_| overflow())?;
    fit(i256::from_i128(quotient), 0, false)
}

#[cold]
pub(super) fn modulo(a: Numeric, b: Numeric) -> Result<Numeric> {
    let (_, rest) = divide_whole(a, b);
    match rest.units.sign() {
        Sign::NoSign => Ok(Numeric::new(0, a.scale.max(b.scale)).approximate()),
        _ if is_tiny(a) || is_tiny(b) => rest.fit(0),
        _ => fit_sum(rest, a.scale.max(b.scale)),
    }
}

/// Without trailing zeros, unless digits follow those in its remainder.
pub(crate) fn trimmed(mut value: Numeric) -> Numeric {
    if value.remainder.units == 0 {
        return value.trimmed();
    }
    while prints_guard_digits(value) && value.remainder.units % 10 == 0 {
        value.remainder.units /= 10;
        value.remainder.places -= 1;
    }
    value
}

/// The places that it is printed with, less its trailing zeros.
pub(crate) fn least_scale(value: Numeric) -> u8 {
    if prints_guard_digits(value) { printed_scale(trimmed(value)) } else { value.trimmed().scale }
}

/// The value with so many places, if those reach into its guard digits and leave out only zeros.
pub(crate) fn with_printed_places(mut value: Numeric, places: i64) -> Option<Numeric> {
    if places <= value.scale.into() || places > printed_scale(value).into() {
        return None;
    }
    let dropped = (i64::from(printed_scale(value)) - places) as u16;
    let unit = pow10(dropped) as i64;
    (value.remainder.units % unit == 0).then(|| {
        value.remainder.units /= unit;
        value.remainder.places -= dropped;
        with_full_scale(value, places as u32)
    })
}

/// The sum of the remainders of a sum's terms. It floats, and keeps its first 36 digits.
#[derive(Clone, Copy, Default)]
pub struct RemainderSum {
    units: i128,
    scale: u16,
    full_scale: u16,
    has_tiny_term: bool,
}

impl RemainderSum {
    const DIGITS: u32 = 36;

    /// Takes the term's remainder, and returns what is left to be added.
    pub fn take(&mut self, term: Numeric) -> Numeric {
        let Remainder { units, places, .. } = term.remainder;
        let units = i128::from(units) * term.mantissa.signum();
        let full_scale = full_scale(term) as u16;
        self.merge(&RemainderSum {
            units,
            scale: u16::from(term.scale) + places,
            full_scale,
            has_tiny_term: is_tiny(term),
        });
        Numeric { mantissa: if term.remainder.is_whole_value() { 0 } else { term.mantissa }, ..term.shown() }
    }

    pub fn merge(&mut self, other: &RemainderSum) {
        let finest = |part: &RemainderSum| match part.units {
            0 => u32::MAX,
            units => u32::from(part.scale) + Self::DIGITS - digit_count(units).min(Self::DIGITS),
        };
        let scale = u32::from(self.scale.max(other.scale)).min(finest(self)).min(finest(other));
        let aligned = |part: &RemainderSum| match u32::from(part.scale).checked_sub(scale) {
            _ if part.units == 0 => 0,
            Some(dropped @ ..=MAX_DIGITS) => divide_rounding(part.units, pow10(dropped)),
            Some(_) => 0,
            None => part.units * pow10(scale - u32::from(part.scale)),
        };
        self.units = aligned(self) + aligned(other);
        self.scale = scale as u16;
        self.full_scale = self.full_scale.max(other.full_scale);
        self.has_tiny_term |= other.has_tiny_term;
        if digit_count(self.units) > Self::DIGITS && self.scale > 0 {
            self.units = divide_rounding(self.units, 10);
            self.scale -= 1;
        }
    }

    /// The whole sum, given that of what [`RemainderSum::take`] returned.
    pub fn finish(self, mantissa: i256, scale: u8, is_approximate: bool) -> Result<Numeric> {
        let shown = || fit(mantissa, scale.into(), is_approximate);
        if self.scale == 0 || mantissa == i256::ZERO && !self.has_tiny_term {
            return shown();
        }
        let terms = Long { units: BigInt::from_signed_bytes_le(&mantissa.to_le_bytes()), scale: scale.into() };
        let exact = terms.plus(Long { units: self.units.into(), scale: self.scale.into() });
        let sum = if self.has_tiny_term {
            exact.fit(QUOTIENT_DIGITS as u32)
        } else {
            fit_sum(exact, scale).or_else(|_| shown())
        };
        Ok(with_full_scale(sum?, self.full_scale.max(scale.into()).into()))
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::super::{add, compare, digits, divide, from_int, multiply, subtract, transcendental};
    use super::*;
    use crate::value_formats::binary;

    #[test]
    fn what_exact_arithmetic_makes_equal_compares_equal() {
        let random = &mut StdRng::seed_from_u64(0);
        for _ in 0..3000 {
            let mut amount = || Numeric::new(random.random_range(1..9_999_999), random.random_range(0..5));
            let [a, b, c] = [(); 3].map(|()| divide(amount(), amount()).unwrap());
            let weight = amount();
            let times = |x, y| multiply(x, y).unwrap();
            let Ok(rate) = multiply(times(a, b), c) else { continue };
            let Ok(weighted) = multiply(rate, weight) else { continue };
            for other in [times(a, times(b, c)), divide(weighted, weight).unwrap()] {
                assert!(compare(rate, other).is_eq() || is_tiny(rate), "{rate:?} {other:?}");
            }
            assert_eq!(subtract(times(a, b), times(a, b).shown()).unwrap().mantissa, 0);
            assert_eq!(Numeric::unpack(rate.pack()), rate);
        }
    }

    #[test]
    fn guard_digits_are_read_back_from_text_and_binary() {
        let random = &mut StdRng::seed_from_u64(0);
        let as_stored = |value: Numeric| Numeric::with_stored_header(value.mantissa, value.stored_header());
        let mut long = 0;
        for _ in 0..3000 {
            let mut amount = || Numeric::new(random.random_range(1..9_999_999), random.random_range(0..5));
            let [a, b, c] = [(); 3].map(|()| divide(amount(), amount()).unwrap());
            let rate = multiply(a, b).unwrap();
            let others = [multiply(rate, c), divide(rate, c), subtract(c, rate), multiply(a, divide(b, b).unwrap())];
            for value in others.into_iter().flatten().chain([rate]) {
                if value.has_remainder() && !prints_guard_digits(value) || is_tiny(value) {
                    continue;
                }
                let Long { units, scale } = value.into();
                let texts = [digits::to_string(value), format!("{units}E-{scale}")];
                let mut bytes = Vec::new();
                binary::write_numeric(value, &mut bytes);
                for loaded in texts.iter().map(|text| digits::load(text)).chain([binary::read_numeric(&bytes, None)]) {
                    assert_eq!(loaded.map(|it| as_stored(it.approximate())), Ok(as_stored(value)));
                }
                long += u32::from(value.has_remainder());
            }
        }
        assert!(long > 5000);
    }

    #[test]
    fn long_text_is_refused_if_it_would_lose_digits_or_pass_for_a_round_number() {
        let [zeros, threes] = ["0", "3"].map(|digit| digit.repeat(38));
        let refused = [
            format!("1.{zeros}1"),
            format!("0.{}", "9".repeat(40)),
            format!("0.{zeros}1"),
            format!("{threes}.25"),
            format!("1.{threes}{}", "3".repeat(15)),
        ];
        for text in refused {
            assert_eq!(digits::load(&text), Err(overflow()), "{text}");
        }
        // Just under a half in the 39th digit.
        let units = format!("{threes}4{}", "9".repeat(20)).parse().unwrap();
        let value = Long { units, scale: 59 }.fit(0).unwrap();
        assert!(compare(digits::load(&digits::to_string(value)).unwrap(), value).is_eq());
    }

    #[test]
    fn values_beyond_the_last_place_keep_their_order_and_the_others_their_hash() {
        let hashed = |value: Numeric| Numeric::hashed_form(value.comparable());
        let values = (160..4000).map(|halves| transcendental::exp(Numeric::new(-5 * halves, 1)).unwrap());
        let values: Vec<_> = values.collect();
        for pair in values.windows(2) {
            assert!(compare(pair[0], pair[1]).is_gt() && compare(pair[1], from_int(0)).is_gt(), "{pair:?}");
            assert!(compare(add(pair[0], pair[1]).unwrap(), pair[0]).is_gt());
            assert_ne!(hashed(pair[0]), hashed(pair[1]));
        }
        for value in [from_int(0), from_int(-7), Numeric::new(-3, 38), Numeric::new(1, 22), Numeric::new(9, 23)] {
            assert_eq!(hashed(value), value.at_full_scale());
        }
    }
}
