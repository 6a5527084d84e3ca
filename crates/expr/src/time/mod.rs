//! Dates, times, zones and intervals, as PostgreSQL reckons and reads them.
//!
//! A date counts days and a timestamp counts microseconds, both from 1970. The least and greatest integers stand for
//! `-infinity` and `infinity`, so they sort without help; every other value is within the ranges below.

pub mod calendar;
pub mod interval;
pub mod parse_datetime;
pub mod parse_interval;
pub mod tokens;
pub mod unit;
pub mod zone;

use std::ops::Range;

use model::{Interval, Result, SqlError, SqlState};

pub const MILLISECOND: i64 = 1000;
pub const SECOND: i64 = 1_000_000;
pub const MINUTE: i64 = 60 * SECOND;
pub const HOUR: i64 = 60 * MINUTE;
pub const DAY: i64 = Interval::MICROS_PER_DAY;

/// The Julian day number of 1970-01-01. PostgreSQL's calendar starts on Julian day 0.
pub const JULIAN_1970: i64 = 2_440_588;
pub const DATES: Range<i64> = -JULIAN_1970..calendar::days_from_civil(5_874_898, 1, 1);
pub const TIMESTAMPS: Range<i64> = DATES.start * DAY..calendar::days_from_civil(294_247, 1, 1) * DAY;
pub const POSTGRES_EPOCH: i64 = calendar::days_from_civil(2000, 1, 1) * DAY;
pub const DATE_INFINITY: i64 = i32::MAX as i64;
pub const DATE_MINUS_INFINITY: i64 = i32::MIN as i64;

pub fn is_finite(timestamp: i64) -> bool {
    timestamp != i64::MIN && timestamp != i64::MAX
}

pub fn is_finite_date(date: i64) -> bool {
    date != DATE_MINUS_INFINITY && date != DATE_INFINITY
}

#[cold]
pub fn out_of_range(what: &str) -> SqlError {
    SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, format!("{what} out of range"))
}

pub fn checked_date(days: i64) -> Result<i64> {
    if DATES.contains(&days) { Ok(days) } else { Err(out_of_range("date")) }
}

/// The timestamp that is `micros` after the start of a day.
pub fn timestamp_at(days: i64, micros: i64) -> Result<i64> {
    const POSTGRES_END: i128 = calendar::days_from_civil(294_277, 1, 1) as i128 * DAY as i128;
    match i128::from(days) * i128::from(DAY) + i128::from(micros) {
        timestamp if timestamp < TIMESTAMPS.start.into() || timestamp >= POSTGRES_END => Err(out_of_range("timestamp")),
        timestamp if timestamp < TIMESTAMPS.end.into() => Ok(timestamp as i64),
        _ => Err(SqlError::unsupported("a timestamp after the year 294246")),
    }
}

/// Keeps so many places of a second. Halves go away from `origin`, which for a timestamp is [`POSTGRES_EPOCH`].
pub fn round_to_places(micros: i64, places: u32, origin: i64) -> i64 {
    let unit = 10_i64.pow(6 - places);
    let excess = micros.rem_euclid(unit);
    match is_finite(micros) {
        true if excess * 2 > unit || excess * 2 == unit && micros > origin => micros - excess + unit,
        true => micros - excess,
        false => micros,
    }
}

pub fn date_to_timestamp(date: i64) -> Result<i64> {
    match date {
        DATE_INFINITY => Ok(i64::MAX),
        DATE_MINUS_INFINITY => Ok(i64::MIN),
        _ => timestamp_at(date, 0),
    }
}

#[inline]
pub fn timestamp_to_date(timestamp: i64) -> i64 {
    match timestamp {
        i64::MAX => DATE_INFINITY,
        i64::MIN => DATE_MINUS_INFINITY,
        _ => timestamp.div_euclid(DAY),
    }
}

/// The same in a form that is vectorised, which a division of integers is not.
///
/// A day is 2^13 times an odd number. Without those 13 bits a timestamp is exact as a double. Half a unit more puts each
/// quotient further from a whole number than two roundings can move it.
#[inline(always)]
pub(crate) fn timestamp_to_date_in_lanes(timestamp: i64) -> i32 {
    /// From here to twice this, the bits of a double count in ones.
    const ONES: f64 = (1_u64 << 52) as f64;
    const SHIFT: u32 = DAY.trailing_zeros();
    let biased = f64::from_bits(ONES.to_bits() | (timestamp ^ i64::MIN) as u64 >> SHIFT);
    let units = biased - (ONES + (1_u64 << (63 - SHIFT)) as f64) + 0.5;
    let days = (units * (1.0 / (DAY >> SHIFT) as f64)).floor();
    let days = if timestamp == i64::MAX { DATE_INFINITY as f64 } else { days };
    let days = if timestamp == i64::MIN { DATE_MINUS_INFINITY as f64 } else { days };
    // SAFETY: it is whole, and 2^63 microseconds are fewer than 2^27 days.
    unsafe { days.to_int_unchecked() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_ways_to_a_date_agree_on_each_side_of_midnight() {
        let last_day = i64::MAX / DAY;
        let days = (-last_day..last_day).step_by(997).chain(-1000..1000).chain(last_day - 20_000..=last_day);
        let around_midnights = days.flat_map(|day| [-1, 0, 1].map(|micros| day * DAY + micros));
        for timestamp in around_midnights.chain([i64::MIN, i64::MIN + 1, i64::MAX - 1, i64::MAX]) {
            assert_eq!(i64::from(timestamp_to_date_in_lanes(timestamp)), timestamp_to_date(timestamp), "{timestamp}");
        }
    }
}
