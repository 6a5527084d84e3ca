//! Roots, logarithms and powers of numerics, to the number of places that PostgreSQL chooses.
//!
//! Series are summed in binary fixed point, with 30 digits more than the result has, so that it is correctly rounded.
//! That takes microseconds a value, so the commonest cases are first tried by [`shortcuts`].

use std::f64::consts::{LN_10, LOG2_10};

use memory::Global;
use model::numeric::{Long, rounded_quotient, ten_to};
use model::{Numeric, Result};
use num_bigint::{BigInt, Sign};

use super::digits::to_float;
use super::{MAX_QUOTIENT_PLACES, MAX_WHOLE_DIGITS, QUOTIENT_DIGITS, Rounding, round};
use super::{abs, exponent, fit_rounded, from_int, leading_group, long_quotient, negate, plain_overflow, shortcuts};

/// As PostgreSQL has it. Its last digits decide the scale of `exp(ln(10))`.
#[expect(clippy::approx_constant)]
const LOG10_E: f64 = 0.434_294_481_903_252;
const SPARE_DIGITS: i32 = 30;
/// PostgreSQL raises e to no power as large as this. If the power is negative, it gives zero.
const EXP_LIMIT: f64 = 6000.0;

/// The bits after the point that give so many correct places.
fn bits_for(places: i32) -> u64 {
    (f64::from(places.max(0) + SPARE_DIGITS) * LOG2_10) as u64
}

/// In units of `2^-bits`.
fn fixed(value: &Long, bits: u64) -> BigInt {
    (&value.units << bits) / ten_to(value.scale)
}

/// Rounds so many units of `2^-bits`.
fn to_scale(value: &BigInt, bits: u64, scale: u32) -> Long {
    Long { units: rounded_quotient(&(value * ten_to(scale)), &(BigInt::from(1) << bits)), scale }
}

fn rounded(value: &BigInt, bits: u64, wanted: i32) -> Result<Numeric> {
    fit_rounded(wanted, |scale| to_scale(value, bits, scale))
}

fn zero(wanted: i32) -> Result<Numeric> {
    rounded(&BigInt::ZERO, 0, wanted)
}

/// The scale that shows 16 significant digits of a result near `10^weight`, and no fewer places than the inputs had.
fn scale_for(weight: i32, inputs: &[&Numeric]) -> i32 {
    inputs.iter().map(|input| input.scale() as i32).fold(QUOTIENT_DIGITS - weight, i32::max).min(MAX_QUOTIENT_PLACES)
}

/// `2 atanh(z)`, which is the logarithm of `(1 + z) / (1 - z)`. `times_square` multiplies by `z²`.
fn ln_series(z: BigInt, times_square: impl Fn(BigInt) -> BigInt) -> BigInt {
    let mut power = z;
    let mut sum = BigInt::ZERO;
    let mut divisor = 1_u32;
    while power.sign() != Sign::NoSign {
        memory::preemption_point();
        sum += &power / divisor;
        power = times_square(power);
        divisor += 2;
    }
    sum * 2
}

fn ln_2(bits: u64) -> BigInt {
    const KEPT_BITS: u64 = 1024;
    static KEPT: Global<BigInt> = Global::new(|| computed(KEPT_BITS));
    fn computed(bits: u64) -> BigInt {
        ln_series((BigInt::from(1) << bits) / 3, |power| power / 9)
    }
    if bits <= KEPT_BITS { &*KEPT >> (KEPT_BITS - bits) } else { computed(bits) }
}

/// The logarithm of a positive number, in units of `2^-bits`.
fn fixed_ln(value: &Long, bits: u64) -> BigInt {
    let doublings = (value.log10() * LOG2_10).round() as i64;
    let numerator = &value.units << (-doublings).max(0);
    let denominator = ten_to(value.scale) << doublings.max(0);
    let distance: BigInt = &numerator - &denominator;
    let z = (BigInt::from(distance.magnitude().clone()) << bits) / (numerator + denominator);
    let square: BigInt = (&z * &z) >> bits;
    let near_one = ln_series(z, |power| (power * &square) >> bits);
    ln_2(bits) * doublings + if distance.sign() == Sign::Minus { -near_one } else { near_one }
}

pub(super) fn binary_ln(value: i64, bits: u8) -> Option<i128> {
    let spare_bits = bits_for(0);
    let ln = (value > 0).then(|| fixed_ln(&from_int(value).long(), u64::from(bits) + spare_bits))?;
    i128::try_from(ln >> spare_bits).ok()
}

/// Both are in units of `2^-bits`. A result that is greater than one has an error in proportion.
fn fixed_exp(x: &BigInt, bits: u64) -> BigInt {
    /// The series is summed for an argument that has been halved so often.
    const HALVINGS: u64 = 8;
    let ln_2 = ln_2(bits);
    let below = i64::from(x.sign() == Sign::Minus);
    let doublings = i64::try_from(x / &ln_2).expect("the callers keep within the limit") - below;
    let reduced: BigInt = (x - ln_2 * doublings) >> HALVINGS;
    let mut sum = BigInt::ZERO;
    let mut term = BigInt::from(1) << bits;
    let mut index = 1_u32;
    while term.sign() != Sign::NoSign {
        memory::preemption_point();
        sum += &term;
        term = ((term * &reduced) >> bits) / index;
        index += 1;
    }
    let power = (0..HALVINGS).fold(sum, |power, _| (&power * &power) >> bits);
    if doublings > 0 { power << doublings } else { power >> -doublings }
}

/// The distance of a value from one.
fn less_one(value: &Long) -> Long {
    Long { units: &value.units - ten_to(value.scale), scale: value.scale }
}

/// PostgreSQL's estimate of the power of ten of `ln(value)`, for a positive value.
fn ln_weight(value: &Numeric) -> i32 {
    if value.compare(&Numeric::new(9, 1)).is_lt() || value.compare(&Numeric::new(11, 1)).is_gt() {
        // It looks only at the first two digits in base 10,000.
        let places = 4 - 4 * leading_group(value).0;
        let first_digits = round(value, places.min(value.scale() as i32).into(), Rounding::TowardsZero);
        return (first_digits.as_ref().unwrap_or(value).long().log10() * LN_10).abs().log10() as i32;
    }
    match Numeric::from(less_one(&value.long())) {
        distance if distance.is_zero() => 0,
        distance => exponent(&distance),
    }
}

/// `log10(|ln(value)|)` for a positive value, to about 9 digits however near to one that is.
fn log10_of_ln(value: &Long) -> f64 {
    let distance = less_one(value);
    match distance.log10() {
        tiny @ ..-12.0 => tiny,
        ..-1.0 => Numeric::from(distance).estimate().ln_1p().abs().log10(),
        _ => (value.log10() * LN_10).abs().log10(),
    }
}

pub fn sqrt(value: &Numeric) -> Result<Numeric> {
    root(value, scale_for(leading_group(value).0 * 2 + 1, &[value]))
}

/// A standard deviation has just as many places as its variance.
pub fn deviation(variance: &Numeric) -> Result<Numeric> {
    root(variance, variance.scale() as i32)
}

fn root(value: &Numeric, wanted: i32) -> Result<Numeric> {
    if value.signum() < 0 {
        return fail!(INVALID_ARGUMENT_FOR_POWER_FUNCTION, "cannot take square root of a negative number");
    }
    shortcuts::root(value, wanted).map_or_else(|| long_root(&value.long(), wanted), Ok)
}

fn long_root(value: &Long, wanted: i32) -> Result<Numeric> {
    // It has a place more than is wanted, from which it is rounded.
    let places = wanted as u32 + 1;
    let root = Long { units: (&value.units * ten_to(2 * places) / ten_to(value.scale)).sqrt(), scale: places };
    fit_rounded(wanted, |scale| root.at_scale(scale))
}

fn check_has_logarithm(value: &Numeric) -> Result<()> {
    match value.signum() {
        0 => fail!(INVALID_ARGUMENT_FOR_LOG, "cannot take logarithm of zero"),
        ..0 => fail!(INVALID_ARGUMENT_FOR_LOG, "cannot take logarithm of a negative number"),
        _ => Ok(()),
    }
}

pub fn ln(value: &Numeric) -> Result<Numeric> {
    check_has_logarithm(value)?;
    let scale = scale_for(ln_weight(value), &[value]);
    shortcuts::ln(value, scale).map_or_else(|| long_ln(&value.long(), scale), Ok)
}

fn long_ln(value: &Long, scale: i32) -> Result<Numeric> {
    let bits = bits_for(scale);
    rounded(&fixed_ln(value, bits), bits, scale)
}

pub fn log(base: &Numeric, value: &Numeric) -> Result<Numeric> {
    check_has_logarithm(base)?;
    check_has_logarithm(value)?;
    let scale = scale_for(ln_weight(value) - ln_weight(base), &[base, value]);
    shortcuts::log(base, value, scale).map_or_else(|| long_log(base, value, scale), Ok)
}

fn long_log(base: &Numeric, value: &Numeric, scale: i32) -> Result<Numeric> {
    // A small divisor magnifies the dividend's error once, and its own twice.
    let bits = bits_for(scale + 2 * (-ln_weight(base)).max(0));
    let quotient = (fixed_ln(&value.long(), bits) << bits).checked_div(&fixed_ln(&base.long(), bits));
    rounded(&quotient.ok_or_else(super::division_by_zero)?, bits, scale)
}

pub fn exp(value: &Numeric) -> Result<Numeric> {
    let scale = scale_for((to_float(value) * LOG10_E).clamp(-2000.0, 2000.0) as i32, &[value]);
    shortcuts::exp(value, scale)
        .map_or_else(|| long_exp(value.estimate(), scale, |bits| fixed(&value.long(), bits)), Ok)
}

/// Raises e to a power near `estimate`. `power` gives that with so many bits after the point.
fn long_exp(estimate: f64, scale: i32, power: impl FnOnce(u64) -> BigInt) -> Result<Numeric> {
    if estimate.abs() >= EXP_LIMIT {
        return if estimate > 0.0 { Err(plain_overflow()) } else { zero(scale) };
    }
    let bits = bits_for(scale + (estimate * LOG10_E).max(0.0) as i32);
    rounded(&fixed_exp(&power(bits), bits), bits, scale)
}

pub fn power(base: &Numeric, exponent: &Numeric) -> Result<Numeric> {
    let whole = Some(exponent.clone().trimmed()).filter(|exponent| exponent.scale() == 0);
    if base.is_zero() && exponent.signum() < 0 {
        return fail!(INVALID_ARGUMENT_FOR_POWER_FUNCTION, "zero raised to a negative power is undefined");
    }
    if base.signum() < 0 && whole.is_none() {
        return fail!(
            INVALID_ARGUMENT_FOR_POWER_FUNCTION,
            "a negative number raised to a non-integer power yields a complex result"
        );
    }
    let magnitude = match whole.as_ref().and_then(|whole| i32::try_from(super::to_integer(whole)?).ok()) {
        Some(times) => whole_power(&abs(base), times)?,
        None if base.is_zero() => zero(QUOTIENT_DIGITS)?,
        None => any_power(&abs(base), exponent)?,
    };
    let is_negative = base.signum() < 0 && whole.is_some_and(|whole| whole.long().units.bit(0));
    Ok(if is_negative { negate(&magnitude) } else { magnitude })
}

/// The logarithm of `base^exponent`, roughly. It is infinite if that is far out of range.
fn estimate_ln_of_power(base: &Numeric, exponent: &Numeric) -> f64 {
    let sign = f64::from(base.compare(&from_int(1)) as i8 * exponent.signum());
    sign * 10_f64.powf(log10_of_ln(&base.long()) + exponent.long().log10())
}

/// PostgreSQL's estimate of the power of ten of `base^exponent`.
fn power_weight(base: &Numeric, exponent: &Numeric) -> i32 {
    let weight = estimate_ln_of_power(base, exponent) * LOG10_E;
    if weight.abs() > 3000.0 || (weight - weight.round()).abs() > 0.01 || weight.abs() < 0.5 {
        return weight.clamp(-3000.0, 3000.0) as i32;
    }
    // It has only eight digits of the logarithm, whose rounding decides when the result is near a power of ten.
    let scale = (8 - ln_weight(base)).max(0) as u32;
    let bits = bits_for(scale as i32);
    let ln = to_scale(&fixed_ln(&base.long(), bits), bits, scale);
    let product = Long { units: ln.units * &exponent.long().units, scale: scale + exponent.scale() };
    (to_float(&product.at_scale(scale).into()) * LOG10_E) as i32
}

fn any_power(base: &Numeric, exponent: &Numeric) -> Result<Numeric> {
    let scale = scale_for(power_weight(base, exponent), &[base, exponent]);
    shortcuts::any_power(base, exponent, scale).map_or_else(|| long_power(base, exponent, scale), Ok)
}

fn long_power(base: &Numeric, exponent: &Numeric, scale: i32) -> Result<Numeric> {
    long_exp(estimate_ln_of_power(base, exponent), scale, |bits| {
        let exponent = exponent.long();
        // The exponent multiplies the error of the logarithm.
        let more_bits = (exponent.log10().max(0.0) * LOG2_10) as u64;
        (fixed_ln(&base.long(), bits + more_bits) * &exponent.units / ten_to(exponent.scale)) >> more_bits
    })
}

/// For a base that is not negative.
fn whole_power(base: &Numeric, times: i32) -> Result<Numeric> {
    let scale = scale_for(0, &[base]);
    let shortcut = (0..=64).contains(&times).then(|| shortcuts::power(base, times as u32, scale)).flatten();
    let shortcut =
        shortcut.or_else(|| (!base.is_zero()).then(|| shortcuts::any_power(base, &from_int(times.into()), scale))?);
    shortcut.map_or_else(|| long_whole_power(base, times, scale), Ok)
}

/// Multiplies by squaring. No digit is dropped until there are far more than the result has, so a result that lies on a
/// half is rounded as one.
fn long_whole_power(base: &Numeric, times: i32, scale: i32) -> Result<Numeric> {
    if base.is_zero() && times > 0 {
        return zero(scale);
    }
    let whole_digits = if times == 0 { 0.0 } else { estimate_ln_of_power(base, &from_int(times.into())) * LOG10_E };
    if whole_digits > f64::from(MAX_WHOLE_DIGITS + 1) {
        return Err(plain_overflow());
    }
    if whole_digits < f64::from(-scale - 2) {
        return zero(scale);
    }
    // The least of the products has about `|whole_digits|` zeros after its point, and a reciprocal needs them twice.
    let needed_digits = whole_digits.abs() as u32 * if times < 0 { 2 } else { 1 };
    let places = needed_digits + (scale + 2 * SPARE_DIGITS) as u32;
    let product = |a: &Long, b: &Long| {
        memory::preemption_point();
        let exact = Long { units: &a.units * &b.units, scale: a.scale + b.scale };
        if exact.scale > places { exact.at_scale(places) } else { exact }
    };
    let one = Long { units: 1.into(), scale: 0 };
    let base = base.long();
    let mut power = one.clone();
    for bit in (0..u32::BITS - times.unsigned_abs().leading_zeros()).rev() {
        power = product(&power, &power);
        if times.unsigned_abs() >> bit & 1 == 1 {
            power = product(&power, &base);
        }
    }
    fit_rounded(scale, |scale| if times < 0 { long_quotient(&one, &power, scale) } else { power.at_scale(scale) })
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::super::{MAX_DIGITS, pow10};
    use super::*;

    #[test]
    fn a_shortcut_gives_the_digits_of_the_long_way_and_is_usually_taken() {
        let random = &mut StdRng::seed_from_u64(0);
        let mut taken = 0;
        for _ in 0..3000 {
            let most = pow10(random.random_range(1..=MAX_DIGITS));
            let value = &Numeric::new(random.random_range(1..most), random.random_range(0..=20));
            let scale = random.random_range(0..=24);
            let base = &Numeric::new(random.random_range(1..200), 1);
            // Of any size whose power can be held, and with up to 30 digits.
            let places = random.random_range(0..=28_u8);
            let exponent = &Numeric::new(random.random_range(-70 * pow10(places)..70 * pow10(places)), places);
            let rate = &Numeric::new(random.random_range(999_000..1_001_000), 6);
            let periods = random.random_range(-99_999..99_999);
            let exp = long_exp(exponent.estimate(), scale, |bits| fixed(&exponent.long(), bits));
            for (short, long) in [
                (shortcuts::exp(exponent, scale), exp),
                (shortcuts::any_power(base, exponent, scale), long_power(base, exponent, scale)),
                (shortcuts::any_power(rate, &from_int(periods.into()), scale), long_whole_power(rate, periods, scale)),
                (shortcuts::ln(value, scale), long_ln(&value.long(), scale)),
                (shortcuts::log(base, value, scale), long_log(base, value, scale)),
                (shortcuts::root(value, scale), long_root(&value.long(), scale)),
                (shortcuts::power(value, 3, scale), long_whole_power(value, 3, scale)),
            ] {
                let Some(short) = short else { continue };
                assert_eq!(Ok(short), long, "{value:?} {base:?}");
                taken += 1;
            }
        }
        assert!(taken > 11_000, "{taken}");
    }
}
