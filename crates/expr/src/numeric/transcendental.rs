//! Roots, logarithms and powers of numerics, to the number of places that PostgreSQL chooses.
//!
//! Series are summed in fixed point with 100 places, so the 38 digits that survive are correctly rounded. That takes
//! microseconds a value, so the commonest cases are first tried by [`shortcuts`].

use memory::Global;
use model::{Numeric, Result};
use num_bigint::{BigInt, Sign};

use super::digits::to_float;
use super::long::{Long, MOST_QUOTIENT_PLACES, full_scale, keeps_remainders};
use super::underflow::has_underflowed;
use super::{MAX_DIGITS, QUOTIENT_DIGITS, fits, leading_group, overflow, pow10, shortcuts};

const PLACES: u32 = 100;
static ONE: Global<BigInt> = Global::new(|| ten_to(PLACES));
static LN_2: Global<BigInt> = Global::new(|| ln_near_one(&(&*ONE * 2)));
static LN_10: Global<BigInt> = Global::new(|| ln_near_one(&(&*ONE * 10 / 8)) + &*LN_2 * 3);

pub(crate) fn ten_to(exponent: u32) -> BigInt {
    BigInt::from(10).pow(exponent)
}

fn fixed(value: Numeric) -> BigInt {
    BigInt::from(value.mantissa) * ten_to(PLACES - u32::from(value.scale))
}

/// Rounds `value / 10^places` to the wanted scale, or to as much of it as fits.
pub(crate) fn rounded(value: &BigInt, places: u32, wanted: i32) -> Result<Numeric> {
    if keeps_remainders() {
        let scale = (wanted.clamp(0, MOST_QUOTIENT_PLACES) as u32).min(places);
        return Long { units: value.clone(), scale: places }.at_scale(scale).fit(0);
    }
    let at_scale = |scale: u32| {
        let unit = ten_to(places - scale);
        let magnitude = i128::try_from((BigInt::from(value.magnitude().clone()) + &unit / 2) / unit).ok()?;
        let mantissa = if value.sign() == Sign::Minus { -magnitude } else { magnitude };
        fits(mantissa).then_some(Numeric::new(mantissa, scale as u8).approximate())
    };
    (0..=wanted.clamp(0, MAX_DIGITS as i32) as u32).rev().find_map(at_scale).ok_or_else(overflow)
}

/// The scale that shows 16 significant digits of a result near `10^weight`, and no fewer places than the inputs had.
fn scale_for(weight: i32, inputs: &[Numeric]) -> i32 {
    // A value with fewer than 38 places is large, and what is made of it has no use for more.
    let places =
        |&input: &Numeric| if u32::from(input.scale) == MAX_DIGITS { full_scale(input) } else { input.scale.into() };
    inputs.iter().map(|input| places(input) as i32).fold(QUOTIENT_DIGITS - weight, i32::max)
}

/// `2 atanh((x - 1) / (x + 1))`.
fn ln_near_one(x: &BigInt) -> BigInt {
    let mut power: BigInt = (x - &*ONE) * &*ONE / (x + &*ONE);
    let square = &power * &power / &*ONE;
    let mut sum = BigInt::ZERO;
    let mut divisor = 1;
    while power != BigInt::ZERO {
        sum += &power / divisor;
        power = power * &square / &*ONE;
        divisor += 2;
    }
    sum * 2
}

fn fixed_ln(value: Numeric) -> Result<BigInt> {
    if value.mantissa <= 0 {
        let what = if value.mantissa == 0 { "zero" } else { "a negative number" };
        return fail!(INVALID_ARGUMENT_FOR_LOG, "cannot take logarithm of {what}");
    }
    if has_underflowed(value) {
        let Long { units, scale } = value.into();
        let digits = Numeric::new(i128::try_from(units).map_err(|_| overflow())?, 0);
        return Ok(fixed_ln(digits)? - &*LN_10 * scale);
    }
    let doublings = to_float(value).log2().round() as i32;
    let reduced = if doublings > 0 { fixed(value) >> doublings } else { fixed(value) << -doublings };
    Ok(ln_near_one(&reduced) + &*LN_2 * doublings)
}

/// The logarithm of a positive number, in units of `2^-bits`.
pub(super) fn binary_ln(value: Numeric, bits: u32) -> Option<i128> {
    i128::try_from((fixed_ln(value).ok()? << bits) / &*ONE).ok()
}

fn fixed_exp(x: &BigInt) -> Result<BigInt> {
    // Beyond 2^±200 nothing is left within 38 digits of the point.
    let doublings = match i32::try_from(x / &*LN_2) {
        Ok(doublings) if doublings.abs() < 200 => doublings,
        _ if x.sign() == Sign::Minus => return Ok(BigInt::ZERO),
        _ => return Err(overflow()),
    };
    let reduced = x - &*LN_2 * doublings;
    let mut sum = BigInt::ZERO;
    let mut term = ONE.clone();
    let mut index = 1;
    while term != BigInt::ZERO {
        sum += &term;
        term = term * &reduced / &*ONE / index;
        index += 1;
    }
    Ok(if doublings > 0 { sum << doublings } else { sum >> -doublings })
}

/// `exp(x)` to the wanted scale. A small result is computed with its point moved, so that it keeps its digits.
fn rounded_exp(x: &BigInt, wanted: i32) -> Result<Numeric> {
    let most = if keeps_remainders() { MOST_QUOTIENT_PLACES } else { 0 };
    let shift = i32::try_from(-x / &*LN_10).unwrap_or_default().clamp(0, most) as u32;
    rounded(&fixed_exp(&(x + &*LN_10 * shift))?, PLACES + shift, wanted)
}

/// PostgreSQL's estimate of the power of ten of `ln(value)`.
fn ln_weight(value: Numeric) -> i32 {
    let float = to_float(value);
    if !(0.9..=1.1).contains(&float) {
        return float.ln().abs().log10() as i32;
    }
    match value.mantissa - pow10(value.scale) {
        0 => 0,
        distance => super::digit_count(distance) as i32 - 1 - i32::from(value.scale),
    }
}

pub fn sqrt(value: Numeric) -> Result<Numeric> {
    let weight = if has_underflowed(value) { Long::from(value).weight() } else { leading_group(value).0 };
    root(value, scale_for(weight * 2 + 1, &[value]))
}

/// A standard deviation has just as many places as its variance.
pub fn deviation(variance: Numeric) -> Result<Numeric> {
    root(variance, variance.scale.into())
}

fn root(value: Numeric, wanted: i32) -> Result<Numeric> {
    if value.mantissa < 0 {
        return fail!(INVALID_ARGUMENT_FOR_POWER_FUNCTION, "cannot take square root of a negative number");
    }
    if let Some(root) = shortcuts::root(value, wanted).filter(|_| !has_underflowed(value)) {
        return Ok(root);
    }
    let places = wanted as u32 + 1;
    let root = Long::from(value).at_scale(2 * places).units.sqrt();
    rounded(&root, places, wanted)
}

pub fn ln(value: Numeric) -> Result<Numeric> {
    let scale = if value.mantissa > 0 { scale_for(ln_weight(value), &[value]) } else { 0 };
    shortcuts::ln(value, scale).map_or_else(|| rounded(&fixed_ln(value)?, PLACES, scale), Ok)
}

pub fn log(base: Numeric, value: Numeric) -> Result<Numeric> {
    let scale = || scale_for(ln_weight(value) - ln_weight(base), &[base, value]);
    if base.mantissa > 0
        && value.mantissa > 0
        && let Some(log) = shortcuts::log(base, value, scale())
    {
        return Ok(log);
    }
    let divisor = fixed_ln(base)?;
    let dividend = fixed_ln(value)?;
    let quotient = (dividend * &*ONE).checked_div(&divisor).ok_or_else(super::division_by_zero)?;
    rounded(&quotient, PLACES, scale())
}

pub fn exp(value: Numeric) -> Result<Numeric> {
    let weight = (to_float(value) * std::f64::consts::LOG10_E).clamp(-1000.0, 1000.0) as i32;
    let scale = scale_for(weight, &[value]);
    shortcuts::exp(value, scale).map_or_else(|| rounded_exp(&fixed(value), scale), Ok)
}

pub fn power(base: Numeric, exponent: Numeric) -> Result<Numeric> {
    let whole = Some(exponent.trimmed()).filter(|exponent| exponent.scale == 0).map(|exponent| exponent.mantissa);
    if base.mantissa == 0 && exponent.mantissa < 0 {
        return fail!(INVALID_ARGUMENT_FOR_POWER_FUNCTION, "zero raised to a negative power is undefined");
    }
    if base.mantissa < 0 && whole.is_none() {
        return fail!(
            INVALID_ARGUMENT_FOR_POWER_FUNCTION,
            "a negative number raised to a non-integer power yields a complex result"
        );
    }
    let magnitude = Numeric { mantissa: base.mantissa.abs(), ..base };
    let scale = if whole.is_some() || base.mantissa == 0 {
        scale_for(0, &[base])
    } else {
        scale_for((to_float(exponent) * to_float(magnitude).log10()).clamp(-1000.0, 1000.0) as i32, &[base, exponent])
    };
    let times = whole.filter(|times| (0..=64).contains(times));
    let shortcut = times.and_then(|times| shortcuts::power(base, times as u32, scale));
    let shortcut = shortcut.or_else(|| (base.mantissa > 0).then(|| shortcuts::any_power(base, exponent, scale))?);
    if let Some(power) = shortcut.filter(|_| !has_underflowed(base)) {
        return Ok(power);
    }
    // Small whole powers are multiplied out, so that a result that lies on a half is rounded as one.
    if let Some(times) = times {
        let base = Long::from(base);
        let exact = base.units.pow(times as u32) * ten_to(MAX_DIGITS);
        return rounded(&exact, base.scale * times as u32 + MAX_DIGITS, scale);
    }
    if base.mantissa == 0 {
        return rounded(&BigInt::ZERO, PLACES, scale);
    }
    let result = rounded_exp(&(fixed_ln(magnitude)? * fixed(exponent) / &*ONE), scale)?;
    let negative = base.mantissa < 0 && whole.is_some_and(|times| times % 2 != 0);
    Ok(if negative { super::negate(result) } else { result })
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn a_shortcut_gives_the_digits_of_the_long_way_and_is_usually_taken() {
        let random = &mut StdRng::seed_from_u64(0);
        let mut taken = 0;
        for _ in 0..3000 {
            let most = pow10(random.random_range(1..=MAX_DIGITS));
            let value = Numeric::new(random.random_range(1..most), random.random_range(0..=20));
            let scale = random.random_range(0..=24);
            let base = Numeric::new(random.random_range(1..200), 1);
            let ln = fixed_ln(value).unwrap();
            let cube = BigInt::from(value.mantissa).pow(3) * ten_to(PLACES);
            let log = (&ln * &*ONE).checked_div(&fixed_ln(base).unwrap()).unwrap_or_default();
            // Of any size whose power can be held, and with up to 30 digits.
            let places = random.random_range(0..=28_u8);
            let exponent = Numeric::new(random.random_range(-70 * pow10(places)..70 * pow10(places)), places);
            let rate = Numeric::new(random.random_range(999_000..1_001_000), 6);
            let periods = Numeric::new(random.random_range(-99_999..99_999), 0);
            let power =
                |base, exponent| fixed_exp(&(fixed_ln(base).unwrap() * fixed(exponent) / &*ONE)).unwrap_or_default();
            for (short, long, places) in [
                (shortcuts::exp(exponent, scale), fixed_exp(&fixed(exponent)).unwrap(), PLACES),
                (shortcuts::any_power(base, exponent, scale), power(base, exponent), PLACES),
                (shortcuts::any_power(rate, periods, scale), power(rate, periods), PLACES),
                (shortcuts::ln(value, scale), ln, PLACES),
                (shortcuts::log(base, value, scale), log, PLACES),
                (shortcuts::root(value, scale), (fixed(value) * &*ONE).sqrt(), PLACES),
                (shortcuts::power(value, 3, scale), cube, PLACES + 3 * u32::from(value.scale)),
            ] {
                let Some(short) = short else { continue };
                let long = rounded(&long, places, scale).unwrap();
                assert_eq!((short.mantissa, short.header()), (long.mantissa, long.header()), "{value:?} {base:?}");
                taken += 1;
            }
        }
        assert!(taken > 11_000, "{taken}");
    }
}
