//! Arithmetic on dates, times and intervals; making them from parts; time zones; and the current time.

use arrow::array::ArrayRef;
use arrow::datatypes::IntervalMonthDayNano;
use model::Result;
use model::Type::{Bool, Date, Float8, Int4, Interval, Text, Time, Timestamp, TimestampTz};

use super::Meaning;
use super::call::{Call, Row};
use super::cast::midnights;
use super::overload::{Overload, function, ok};
use crate::numeric::division_by_zero;
use crate::time::calendar::Civil;
use crate::time::interval::{self, add_to, negate};
use crate::time::zone::Zone;
use crate::time::*;
use crate::vector::Datum;
use crate::vector::cell::Cell;
use crate::vector::loops::{map, values, zip};

pub const FUNCTIONS: &[Overload] = &[
    function("pg_sleep", &[model::Type::Float8], model::Type::Void, |r| match &r.call.clock.sleep {
        Some(sleep) => {
            sleep.lengthen(r.float(0));
            ok("")
        }
        None => fail!(FEATURE_NOT_SUPPORTED, "pg_sleep is not supported here"),
    })
    .volatile()
    .means(Meaning::Sleep),
    function("+", &[Date, Int4], Date, |r| add_days(r.int(0), r.int(1))).kernel(|_, a| shift_dates(&a[0], &a[1], 1)),
    function("+", &[Int4, Date], Date, |r| add_days(r.int(1), r.int(0))).kernel(|_, a| shift_dates(&a[1], &a[0], 1)),
    function("-", &[Date, Int4], Date, |r| add_days(r.int(0), -r.int(1))).kernel(|_, a| shift_dates(&a[0], &a[1], -1)),
    function("-", &[Date, Date], Int4, days_between).kernel(|_, args| {
        zip(&args[0], &args[1], |a: i32, b: i32| {
            (a.wrapping_sub(b), !(is_finite_date(a.into()) & is_finite_date(b.into())))
        })
    }),
    function("+", &[Date, Time], Timestamp, |r| ok(add_to(date_to_timestamp(r.int(0))?, span(r.int(1)), &Zone::Utc)?)),
    function("+", &[Time, Date], Timestamp, |r| ok(add_to(date_to_timestamp(r.int(1))?, span(r.int(0)), &Zone::Utc)?)),
    function("+", &[Date, Interval], Timestamp, |r| shifted(r, 0, r.interval(1))).kernel(later),
    function("+", &[Interval, Date], Timestamp, |r| shifted(r, 1, r.interval(0))),
    function("-", &[Date, Interval], Timestamp, |r| shifted(r, 0, negate(r.interval(1))?)).kernel(earlier),
    function("+", &[Timestamp, Interval], Timestamp, |r| shifted(r, 0, r.interval(1))).kernel(later),
    function("+", &[Interval, Timestamp], Timestamp, |r| shifted(r, 1, r.interval(0))),
    function("-", &[Timestamp, Interval], Timestamp, |r| shifted(r, 0, negate(r.interval(1))?)).kernel(earlier),
    function("+", &[TimestampTz, Interval], TimestampTz, |r| shifted(r, 0, r.interval(1))).stable().kernel(later),
    function("+", &[Interval, TimestampTz], TimestampTz, |r| shifted(r, 1, r.interval(0))).stable(),
    function("-", &[TimestampTz, Interval], TimestampTz, |r| shifted(r, 0, negate(r.interval(1))?))
        .stable()
        .kernel(earlier),
    function("-", &[Timestamp, Timestamp], Interval, |r| ok(interval::between(r.int(0), r.int(1))?)).kernel(elapsed),
    function("-", &[TimestampTz, TimestampTz], Interval, |r| ok(interval::between(r.int(0), r.int(1))?))
        .kernel(elapsed),
    function("+", &[Time, Interval], Time, |r| ok((r.int(0) + r.interval(1).micros % DAY).rem_euclid(DAY))),
    function("+", &[Interval, Time], Time, |r| ok((r.int(1) + r.interval(0).micros % DAY).rem_euclid(DAY))),
    function("-", &[Time, Interval], Time, |r| ok((r.int(0) - r.interval(1).micros % DAY).rem_euclid(DAY))),
    function("-", &[Time, Time], Interval, |r| ok(span(r.int(0) - r.int(1)))),
    function("+", &[Interval, Interval], Interval, |r| ok(interval::add(r.interval(0), r.interval(1))?)),
    function("-", &[Interval, Interval], Interval, |r| ok(interval::add(r.interval(0), negate(r.interval(1))?)?)),
    // The equal interval that has no months or days, and so moves every time by as much.
    function("(in_microseconds)", &[Interval], Interval, |r| match r.interval(0).comparable().try_into() {
        Ok(micros) => ok(span(micros)),
        Err(_) => fail!(DATETIME_FIELD_OVERFLOW, "interval out of range"),
    }),
    function("-", &[Interval], Interval, |r| ok(negate(r.interval(0))?)),
    function("*", &[Interval, Float8], Interval, |r| times(r.interval(0), r.float(1)))
        .kernel(|_, a| multiples(&a[0], &a[1])),
    function("*", &[Float8, Interval], Interval, |r| times(r.interval(1), r.float(0)))
        .kernel(|_, a| multiples(&a[1], &a[0])),
    function("/", &[Interval, Float8], Interval, |r| match r.float(1) {
        0.0 => Err(division_by_zero()),
        divisor => ok(interval::scale(r.interval(0), |part| part / divisor)?),
    }),
    function("justify_hours", &[Interval], Interval, |r| ok(interval::justify_hours(r.interval(0))?)),
    function("justify_days", &[Interval], Interval, |r| ok(interval::justify_days(r.interval(0))?)),
    function("justify_interval", &[Interval], Interval, |r| ok(interval::justify(r.interval(0))?)),
    function("age", &[Timestamp, Timestamp], Interval, |r| ok(interval::age(r.int(0), r.int(1))?)),
    function("age", &[TimestampTz, TimestampTz], Interval, |r| {
        ok(interval::age(r.zone().to_local(r.int(0)), r.zone().to_local(r.int(1)))?)
    }),
    function("age", &[Timestamp], Interval, |r| ok(interval::age(today(r) * DAY, r.int(0))?)).stable(),
    function("age", &[TimestampTz], Interval, |r| ok(interval::age(today(r) * DAY, r.zone().to_local(r.int(0)))?))
        .stable(),
    function("date_bin", &[Interval, Timestamp, Timestamp], Timestamp, date_bin).kernel(date_bin_all),
    function("date_bin", &[Interval, TimestampTz, TimestampTz], TimestampTz, date_bin).kernel(date_bin_all),
    function("isfinite", &[Date], Bool, |r| ok(is_finite_date(r.int(0)))),
    function("isfinite", &[Timestamp], Bool, |r| ok(is_finite(r.int(0)))),
    function("isfinite", &[TimestampTz], Bool, |r| ok(is_finite(r.int(0)))),
    function("isfinite", &[Interval], Bool, |_| ok(true)),
    function("timezone", &[Text, TimestampTz], Timestamp, |r| ok(zone_at(r, 0)?.to_local(r.int(1))))
        .means(Meaning::AtTimeZone),
    function("timezone", &[Text, Timestamp], TimestampTz, |r| ok(zone_at(r, 0)?.to_instant(r.int(1))?))
        .means(Meaning::AtTimeZone),
    function("timezone", &[Interval, TimestampTz], Timestamp, |r| ok(add_to(r.int(1), offset(r)?, &Zone::Utc)?))
        .means(Meaning::AtTimeZone),
    function("timezone", &[Interval, Timestamp], TimestampTz, |r| {
        ok(add_to(r.int(1), negate(offset(r)?)?, &Zone::Utc)?)
    })
    .means(Meaning::AtTimeZone),
    function("(nullif_instant)", &[Timestamp, TimestampTz], Timestamp, |r| match (r.cell(0), r.cell(1)) {
        (Cell::Int(local), Cell::Int(instant)) if r.zone().to_instant(local)? == instant => Ok(Cell::Null),
        (first, _) => Ok(first),
    })
    .stable()
    .sees_nulls(),
    function("make_date", &[Int4, Int4, Int4], Date, |r| ok(checked_date(make_date(r)?)?)),
    function("make_time", &[Int4, Int4, Float8], Time, |r| ok(make_time(r, 0)?)),
    function("make_timestamp", &[Int4, Int4, Int4, Int4, Int4, Float8], Timestamp, |r| {
        ok(timestamp_at(make_date(r)?, make_time(r, 3)?)?)
    }),
    function("make_timestamptz", &[Int4, Int4, Int4, Int4, Int4, Float8, Text], TimestampTz, make_timestamptz)
        .stable()
        .optional(1)
        .means(Meaning::Instant),
    function("make_interval", &[Int4, Int4, Int4, Int4, Int4, Int4, Float8], Interval, make_interval).optional(7),
    function("(round_seconds)", &[Time, Int4], Time, round_seconds).infallible(),
    function("(round_seconds)", &[Timestamp, Int4], Timestamp, round_seconds).infallible(),
    function("(round_seconds)", &[TimestampTz, Int4], TimestampTz, round_seconds).infallible(),
    function("to_timestamp", &[Float8], TimestampTz, from_epoch).means(Meaning::Instant),
    function("now transaction_timestamp current_timestamp", &[], TimestampTz, |r| ok(r.call.clock.transaction_start))
        .stable(),
    function("statement_timestamp", &[], TimestampTz, |r| ok(r.call.clock.statement_start))
        .stable()
        .means(super::Meaning::StatementStart),
    function("clock_timestamp", &[], TimestampTz, |r| {
        ok(model::clock::now_micros().saturating_add(r.call.clock.correction))
    })
    .volatile(),
    function("current_date", &[], Date, |r| ok(today(r))).stable(),
    function("localtimestamp", &[], Timestamp, |r| ok(r.call.clock.local_now())).stable(),
    function("localtime", &[], Time, |r| ok(r.call.clock.local_now().rem_euclid(DAY))).stable(),
];

fn span(micros: i64) -> model::Interval {
    model::Interval { months: 0, days: 0, micros }
}

fn today(r: Row) -> i64 {
    r.call.clock.local_now().div_euclid(DAY)
}

/// The zone that an argument names.
pub fn zone_at(r: Row, position: usize) -> Result<Zone> {
    Ok(r.call.compiled(&[position], || Zone::named_or_abbreviated(r.text(position)))?.clone())
}

fn offset(r: Row) -> Result<model::Interval> {
    match r.interval(0) {
        offset @ model::Interval { months: 0, days: 0, .. } => Ok(offset),
        _ => fail!(INVALID_PARAMETER_VALUE, "interval time zone must not include months or days"),
    }
}

fn add_days(date: i64, days: i64) -> Result<Cell<'static>> {
    ok(if is_finite_date(date) { checked_date(date + days)? } else { date })
}

fn shift_dates(dates: &Datum, days: &Datum, sign: i64) -> Option<ArrayRef> {
    zip(dates, days, |date: i32, days: i32| {
        let shifted = i64::from(date) + sign * i64::from(days);
        (shifted as i32, !(is_finite_date(date.into()) & DATES.contains(&shifted)))
    })
}

fn days_between(r: Row) -> Result<Cell> {
    if !is_finite_date(r.int(0)) || !is_finite_date(r.int(1)) {
        return fail!(DATETIME_FIELD_OVERFLOW, "cannot subtract infinite dates");
    }
    ok(r.int(0) - r.int(1))
}

fn shifted(r: Row, position: usize, by: model::Interval) -> Result<Cell> {
    match r.ty(position) {
        Date => ok(add_to(date_to_timestamp(r.int(position))?, by, &Zone::Utc)?),
        Timestamp => ok(add_to(r.int(position), by, &Zone::Utc)?),
        _ => ok(add_to(r.int(position), by, r.zone())?),
    }
}

fn later(call: &Call, args: &[Datum]) -> Option<ArrayRef> {
    shift_timestamps(call, args, 1)
}

fn earlier(call: &Call, args: &[Datum]) -> Option<ArrayRef> {
    shift_timestamps(call, args, -1)
}

/// Handles timestamps far from the ends of time, on a clock that never changes.
fn shift_timestamps(call: &Call, args: &[Datum], sign: i64) -> Option<ArrayRef> {
    const NEAR: u64 = TIMESTAMPS.start.unsigned_abs() / 3;
    const NEAR_MONTHS: u32 = 1200;
    let mut timestamps = match call.argument_types[0] {
        Date => args[0].with_array(midnights(&args[0])?),
        TimestampTz if call.clock.zone.fixed_offset() != Some(0) => return None,
        _ => args[0].clone(),
    };
    let plus_months = |day: i64, months: i32| Civil::of(day).plus_months(sign * i64::from(months)).days();
    let intervals = values::<IntervalMonthDayNano>(&args[1]);
    let has_months = intervals.iter().any(|&by| model::Interval::unpack(by).months != 0);
    if has_months
        && let &[by] = intervals
        && let months = model::Interval::unpack(by).months
        && months.unsigned_abs() <= NEAR_MONTHS
        && let Some(days) = few_days(values(&timestamps), NEAR)
    {
        let origin = days.start() * DAY;
        let shifts: Vec<i64> = days.map(|day| (plus_months(day, months) - day) * DAY).collect();
        let shifted = |at: i64| (at + shifts[((at - origin) as u64 / DAY as u64) as usize], false);
        timestamps = timestamps.with_array(map(&timestamps, shifted)?);
    } else if has_months {
        timestamps =
            Datum::rows(zip(
                &timestamps,
                &args[1],
                |at: i64, by: IntervalMonthDayNano| match model::Interval::unpack(by).months {
                    months if at.unsigned_abs() > NEAR || months.unsigned_abs() > NEAR_MONTHS => (0, true),
                    months => (plus_months(at.div_euclid(DAY), months) * DAY + at.rem_euclid(DAY), false),
                },
            )?);
    }
    zip(&timestamps, &args[1], |at: i64, by: IntervalMonthDayNano| {
        let by = model::Interval::unpack(by);
        let length = i64::from(by.days).wrapping_mul(DAY).wrapping_add(by.micros);
        let is_far = at.unsigned_abs().max(by.micros.unsigned_abs()) > NEAR
            || by.days.unsigned_abs() > (NEAR / DAY as u64) as u32;
        (at.wrapping_add(length.wrapping_mul(sign)), is_far)
    })
}

/// The days that the timestamps span, if they have several rows each and none is further than `near` from zero.
fn few_days(timestamps: &[i64], near: u64) -> Option<std::ops::RangeInclusive<i64>> {
    let (first, last) =
        timestamps.iter().fold((i64::MAX, i64::MIN), |(first, last), &at| (first.min(at), last.max(at)));
    let days = first.div_euclid(DAY)..=last.div_euclid(DAY);
    let is_near = first.unsigned_abs().max(last.unsigned_abs()) <= near;
    (is_near && 2 * (days.end() - days.start() + 1) <= timestamps.len() as i64).then_some(days)
}

fn elapsed(_: &Call, args: &[Datum]) -> Option<ArrayRef> {
    zip(&args[0], &args[1], |later: i64, earlier: i64| {
        let (micros, overflowed) = later.overflowing_sub(earlier);
        let interval = model::Interval { months: 0, days: (micros / DAY) as i32, micros: micros % DAY };
        (interval.pack(), overflowed | !is_finite(later) | !is_finite(earlier))
    })
}

fn times(interval: model::Interval, factor: f64) -> Result<Cell<'static>> {
    ok(interval::scale(interval, |part| part * factor)?)
}

/// Handles whole factors, as in `n * interval '1 day'`.
fn multiples(intervals: &Datum, factors: &Datum) -> Option<ArrayRef> {
    zip(intervals, factors, |interval: IntervalMonthDayNano, factor: f64| {
        let interval = model::Interval::unpack(interval);
        let whole = factor as i32;
        let ((months, too_many_months), (days, too_many_days)) =
            (interval.months.overflowing_mul(whole), interval.days.overflowing_mul(whole));
        let micros = interval.micros as f64 * factor;
        let is_irregular = too_many_months | too_many_days | (f64::from(whole) != factor) | (micros.abs() > 9e18);
        (model::Interval { months, days, micros: micros as i64 }.pack(), is_irregular)
    })
}

fn date_bin(r: Row) -> Result<Cell> {
    let stride = r.interval(0);
    let at = r.int(1);
    let origin = r.int(2);
    if !is_finite(at) {
        return ok(at);
    }
    if stride.months != 0 {
        return fail!(FEATURE_NOT_SUPPORTED, "timestamps cannot be binned into intervals containing months or years");
    }
    if stride.comparable() <= 0 || !is_finite(origin) {
        return fail!(DATETIME_FIELD_OVERFLOW, "stride must be greater than zero, and origin finite");
    }
    if i64::try_from(stride.comparable()).is_err() || at.checked_sub(origin).is_none() {
        return Err(out_of_range("interval"));
    }
    let start = i128::from(at) - i128::from((at - origin).rem_euclid(stride.comparable() as i64));
    ok(timestamp_at(0, start.try_into().unwrap_or(i64::MIN))?)
}

/// Handles a stride and an origin that are the same for all rows, and times that are far from the ends of their range.
fn date_bin_all(call: &Call, args: &[Datum]) -> Option<ArrayRef> {
    /// Some 2,000 years.
    const NEAR: u64 = 1 << 56;
    let views = (args[0].is_scalar() && args[2].is_scalar()).then(|| call.views(args))?;
    let stride = Some(views[0].interval(0)).filter(|stride| stride.months == 0)?.comparable();
    let stride = (1..NEAR.into()).contains(&stride).then_some(stride as i64)?;
    let origin = Some(views[2].int(0)).filter(|origin| origin.unsigned_abs() < NEAR)?;
    map(&args[1], |at: i64| (at.wrapping_sub(at.wrapping_sub(origin).rem_euclid(stride)), at.unsigned_abs() >= NEAR))
}

fn make_date(r: Row) -> Result<i64> {
    let year = r.int(0);
    let month = r.int(1);
    let day = r.int(2);
    let date = Civil { year: year + i64::from(year < 0), month, day };
    if year == 0 || !date.is_valid() {
        return fail!(DATETIME_FIELD_OVERFLOW, "date field value out of range: {year}-{month:02}-{day:02}");
    }
    Ok(date.days())
}

fn make_time(r: Row, first: usize) -> Result<i64> {
    let hour = r.int(first);
    let minute = r.int(first + 1);
    let second = r.float(first + 2);
    let time = || hour * HOUR + minute * MINUTE + (second * SECOND as f64).round_ties_even() as i64;
    if !((0..=24).contains(&hour) && (0..60).contains(&minute) && (0.0..=60.0).contains(&second) && time() <= DAY) {
        return fail!(DATETIME_FIELD_OVERFLOW, "time field value out of range: {hour}:{minute:02}:{second:02}");
    }
    Ok(time())
}

fn make_timestamptz(r: Row) -> Result<Cell> {
    let name = r.text_or(6, "");
    let offset = name.strip_prefix(['+', '-']).map(|digits| tokens::utc_offset(name.starts_with('-'), digits));
    let zone = match offset {
        _ if r.count() < 7 => r.zone().clone(),
        Some(Ok(east)) => Zone::Fixed(east),
        Some(Err(tokens::Flaw::Offset)) => {
            return fail!(INVALID_PARAMETER_VALUE, "numeric time zone \"{name}\" out of range");
        }
        _ if name.starts_with(|c: char| c.is_ascii_digit()) => {
            return fail!(INVALID_PARAMETER_VALUE, "invalid input syntax for type numeric time zone: \"{name}\"");
        }
        _ => zone_at(r, 6)?,
    };
    ok(zone.instant_on(make_date(r)?, make_time(r, 3)?)?)
}

/// For `time(p)` and `timestamp(p)`.
fn round_seconds(r: Row) -> Result<Cell> {
    let origin = if r.ty(0) == Time { 0 } else { POSTGRES_EPOCH };
    ok(round_to_places(r.int(0), r.int(1).clamp(0, 6) as u32, origin))
}

fn make_interval(r: Row) -> Result<Cell> {
    let [years, months, weeks, days, hours, minutes] = std::array::from_fn(|position| r.int_or(position, 0));
    let seconds = if r.count() == 7 { r.float(6) } else { 0.0 };
    if !(-1e14..1e14).contains(&seconds) {
        return Err(out_of_range("interval"));
    }
    let micros =
        i128::from(hours * 60 + minutes) * i128::from(MINUTE) + (seconds * SECOND as f64).round_ties_even() as i128;
    ok(interval::checked(years * 12 + months, weeks * 7 + days, micros)?)
}

fn from_epoch(r: Row) -> Result<Cell> {
    match r.float(0) {
        seconds if seconds.is_nan() => fail!(DATETIME_FIELD_OVERFLOW, "timestamp cannot be NaN"),
        seconds if seconds.is_infinite() => ok(seconds as i64),
        seconds => {
            // PostgreSQL rounds after moving to its own epoch, which shows in the last digit.
            const DAYS_TO_2000: i64 = calendar::days_from_civil(2000, 1, 1);
            let micros = (seconds - (DAYS_TO_2000 * DAY / SECOND) as f64) * SECOND as f64;
            ok(timestamp_at(DAYS_TO_2000, micros.round_ties_even() as i64)?)
        }
    }
}
