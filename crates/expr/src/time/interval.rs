//! Arithmetic with intervals. Months, days and time are kept apart, since neither months nor days have one length.

use model::{Interval, Result};

use super::calendar::{Civil, days_in_month};
use super::zone::Zone;
use super::{DAY, SECOND, is_finite, out_of_range, timestamp_at};

/// What a month counts for when a fraction of one must become days.
pub const DAYS_PER_MONTH: i64 = 30;

pub fn checked(months: i64, days: i64, micros: i128) -> Result<Interval> {
    match (months.try_into(), days.try_into(), micros.try_into()) {
        (Ok(months), Ok(days), Ok(micros)) => Ok(Interval { months, days, micros }),
        _ => Err(out_of_range("interval")),
    }
}

fn parts(interval: Interval) -> (i64, i64, i128) {
    (interval.months.into(), interval.days.into(), interval.micros.into())
}

pub fn add(a: Interval, b: Interval) -> Result<Interval> {
    let a = parts(a);
    let b = parts(b);
    checked(a.0 + b.0, a.1 + b.1, a.2 + b.2)
}

pub fn negate(interval: Interval) -> Result<Interval> {
    let (months, days, micros) = parts(interval);
    checked(-months, -days, -micros)
}

/// Multiplies or divides each part. Fractions of months become days, and fractions of days become time.
pub fn scale(interval: Interval, apply: impl Fn(f64) -> f64) -> Result<Interval> {
    let to_micro = |value: f64| (value * 1e6).round_ties_even() / 1e6;
    let months = apply(interval.months.into());
    let days = apply(interval.days.into());
    let time = apply(interval.micros as f64);
    if !(months.abs() < 3e9 && days.abs() < 3e9 && time.is_finite()) {
        return Err(out_of_range("interval"));
    }
    let mut whole_days = days as i64;
    let mut micros = time;
    if months.fract() != 0.0 || days.fract() != 0.0 {
        let spilled_days = to_micro(months.fract() * DAYS_PER_MONTH as f64);
        let seconds = to_micro((days.fract() + spilled_days - spilled_days.trunc()) * 86_400.0);
        whole_days += spilled_days as i64 + (seconds / 86_400.0) as i64;
        micros += seconds % 86_400.0 * SECOND as f64;
    }
    checked(months as i64, whole_days, micros.round_ties_even() as i128)
}

/// Turns each 24 hours into a day, and gives days and time one sign.
pub fn justify_hours(interval: Interval) -> Result<Interval> {
    let (months, days, micros) = parts(interval);
    let total = i128::from(days) * i128::from(DAY) + micros;
    checked(months, (total / i128::from(DAY)) as i64, total % i128::from(DAY))
}

/// Turns each 30 days into a month, and gives months and days one sign.
pub fn justify_days(interval: Interval) -> Result<Interval> {
    let (months, days, micros) = parts(interval);
    let total = months * DAYS_PER_MONTH + days;
    checked(total / DAYS_PER_MONTH, total % DAYS_PER_MONTH, micros)
}

pub fn justify(interval: Interval) -> Result<Interval> {
    let total = interval.comparable();
    let days = (total / i128::from(DAY)) as i64;
    checked(days / DAYS_PER_MONTH, days % DAYS_PER_MONTH, total % i128::from(DAY))
}

/// Months and days move the wall clock in the zone; the rest is elapsed time.
pub fn add_to(mut instant: i64, interval: Interval, zone: &Zone) -> Result<i64> {
    if !is_finite(instant) {
        return Ok(instant);
    }
    if interval.months != 0 {
        let local = zone.to_local(instant);
        let date = Civil::of(local.div_euclid(DAY)).plus_months(interval.months.into());
        instant = zone.to_instant(timestamp_at(date.days(), local.rem_euclid(DAY))?)?;
    }
    if interval.days != 0 {
        instant = zone.to_instant(timestamp_at(interval.days.into(), zone.to_local(instant))?)?;
    }
    timestamp_at(instant / DAY + interval.micros / DAY, instant % DAY + interval.micros % DAY)
}

/// The elapsed time, in days of 24 hours.
pub fn between(later: i64, earlier: i64) -> Result<Interval> {
    if !is_finite(later) || !is_finite(earlier) {
        return fail!(DATETIME_FIELD_OVERFLOW, "cannot subtract infinite timestamps");
    }
    let micros = later.checked_sub(earlier).ok_or_else(|| out_of_range("interval"))?;
    Ok(Interval { months: 0, days: (micros / DAY) as i32, micros: micros % DAY })
}

/// The difference as people count it, field by field, borrowing the length of the earlier month.
pub fn age(later: i64, earlier: i64) -> Result<Interval> {
    if !is_finite(later) || !is_finite(earlier) {
        return Err(out_of_range("timestamp"));
    }
    if later < earlier {
        return negate(age(earlier, later)?);
    }
    let to = Civil::of(later.div_euclid(DAY));
    let from = Civil::of(earlier.div_euclid(DAY));
    let micros = later.rem_euclid(DAY) - earlier.rem_euclid(DAY);
    let mut days = to.day - from.day + micros.div_euclid(DAY);
    let mut months = (to.year - from.year) * 12 + to.month - from.month;
    while days < 0 {
        days += days_in_month(from.year, from.month);
        months -= 1;
    }
    checked(months, days, micros.rem_euclid(DAY).into())
}
