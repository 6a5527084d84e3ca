//! `extract`, `date_part` and `date_trunc`: the fields of dates, times and intervals.

use arrow::array::ArrayRef;
use arrow::datatypes::IntervalMonthDayNano;
use model::Type::{Date, Decimal, Float8, Interval, Numeric, Text, Time, Timestamp, TimestampTz};
use model::{Result, Type, Value};

use super::Meaning::{CalendarField, DurationField, OtherTruncation, PeriodStart};
use super::call::{Call, Row};
use super::datetime::zone_at;
use super::overload::{Overload, function, ok};
use crate::numeric::digits::to_float;
use crate::time::calendar::{self, Civil, historical_year};
use crate::time::unit::Unit;
use crate::time::zone::Zone;
use crate::time::*;
use crate::vector::Datum;
use crate::vector::cell::Cell;
use crate::vector::loops::map;
use crate::{Expr, numeric};

pub const FUNCTIONS: &[Overload] = &[
    // These fail only for an unknown unit, which no filter would have hidden, or if `extract` would be infinite.
    function("extract", &[Text, Date], Numeric, extract)
        .refined(field_type)
        .kernel(extract_all)
        .infallible_if(is_finite_field)
        .leakproof_if(has_field)
        .means(CalendarField),
    function("extract", &[Text, Time], Numeric, extract)
        .refined(field_type)
        .infallible()
        .leakproof_if(has_field)
        .means(DurationField),
    function("extract", &[Text, Timestamp], Numeric, extract)
        .refined(field_type)
        .kernel(extract_all)
        .infallible_if(is_finite_field)
        .leakproof_if(has_field)
        .means(CalendarField),
    function("extract", &[Text, TimestampTz], Numeric, extract)
        .stable()
        .refined(field_type)
        .kernel(extract_all)
        .infallible_if(is_finite_field)
        .leakproof_if(has_field)
        .means(CalendarField),
    function("extract", &[Text, Interval], Numeric, extract)
        .refined(field_type)
        .kernel(extract_all)
        .infallible()
        .leakproof_if(has_field)
        .means(DurationField),
    // The date may be too late for a timestamp.
    function("date_part", &[Text, Date], Float8, date_part)
        .kernel(date_part_all)
        .infallible()
        .not_leakproof()
        .means(CalendarField),
    function("date_part", &[Text, Time], Float8, date_part).infallible().leakproof_if(has_field).means(DurationField),
    function("date_part", &[Text, Timestamp], Float8, date_part)
        .kernel(date_part_all)
        .infallible()
        .leakproof_if(has_field)
        .means(CalendarField),
    function("date_part", &[Text, TimestampTz], Float8, date_part)
        .stable()
        .infallible()
        .leakproof_if(has_field)
        .means(CalendarField),
    function("date_part", &[Text, Interval], Float8, date_part)
        .infallible()
        .leakproof_if(has_field)
        .means(DurationField),
    function("date_trunc", &[Text, Timestamp], Timestamp, |r| truncate(r, &Zone::Utc))
        .kernel(truncate_all)
        .means(PeriodStart),
    function("date_trunc", &[Text, TimestampTz], TimestampTz, |r| truncate(r, r.zone()))
        .stable()
        .kernel(truncate_all)
        .means(PeriodStart),
    function("date_trunc", &[Text, TimestampTz, Text], TimestampTz, truncate_in_zone).stable().means(OtherTruncation),
    function("date_trunc", &[Text, Interval], Interval, truncate_interval).means(OtherTruncation),
];

fn unit_named(name: &str, ty: Type) -> Result<Unit> {
    Unit::named(name).map_or_else(|| fail!(INVALID_PARAMETER_VALUE, "unit \"{name}\" not recognized for type {ty}"), Ok)
}

fn unit(r: Row) -> Result<Unit> {
    Ok(*r.call.compiled(&[0], || unit_named(r.text(0), r.ty(1)))?)
}

fn unsupported<T>(r: Row) -> Result<T> {
    fail!(FEATURE_NOT_SUPPORTED, "unit \"{}\" not supported for type {}", r.text(0).to_ascii_lowercase(), r.ty(1))
}

fn cannot_truncate<T>(unit: Unit, r: Row) -> Result<T> {
    match unit {
        Unit::Week | Unit::Zone | Unit::ZoneHour | Unit::ZoneMinute => unsupported(r),
        _ => fail!(INVALID_PARAMETER_VALUE, "unit \"{}\" not recognized for type {}", r.text(0), r.ty(1)),
    }
}

/// Whether a field grows with time, rather than cycles.
fn grows(unit: Unit) -> bool {
    unit.months() >= Some(12) || matches!(unit, Unit::IsoYear | Unit::Julian | Unit::Epoch)
}

/// Whether even an infinite date has a finite value of the field, or none.
fn is_finite_field(args: &[Expr], _: Type) -> bool {
    matches!(&args[0], Expr::Literal(Value::Text(name), _) if Unit::named(name).is_some_and(|unit| !grows(unit)))
}

/// Whether the unit is a constant, and one that the value's type has.
fn has_field(args: &[Expr], _: Type) -> bool {
    let Expr::Literal(Value::Text(name), _) = &args[0] else { return false };
    Unit::named(name).is_some_and(|unit| match args[1].ty() {
        Interval => matches!(unit, Unit::Day) || unit.months().is_some() || time_field(unit, 0).is_some(),
        Time => time_field(unit, 0).is_some(),
        Date => date_field(unit, 0).is_some(),
        ty => timestamp_field(unit, 0, (ty == TimestampTz).then_some(0)).is_some(),
    })
}

fn field_type(args: &[Expr]) -> Option<Type> {
    let Expr::Literal(Value::Text(name), _) = &args[0] else { return None };
    let (precision, scale) = match (Unit::named(name)?, args[1].ty()) {
        (Unit::Epoch, Date) => (15, 0),
        (Unit::Epoch, Time) => (11, 6),
        (Unit::Epoch, _) => (22, 6),
        (Unit::Julian, Timestamp | TimestampTz) => return None,
        (Unit::Second, _) => (8, 6),
        (Unit::Millisecond, _) => (8, 3),
        _ => (10, 0),
    };
    Some(Decimal { precision, scale })
}

fn micros_as(micros: impl Into<i128>, scale: u8) -> model::Numeric {
    model::Numeric::new(micros.into(), scale)
}

#[inline(always)]
fn date_field(unit: Unit, days: i64) -> Option<i64> {
    let date = Civil::of(days);
    let year = historical_year(date.year);
    // Centuries and millennia begin with their year 1, and count away from it in both directions.
    let ordinal = |length: i64| year.signum() * ((year.abs() + length - 1) / length);
    Some(match unit {
        Unit::Day => date.day,
        Unit::Month => date.month,
        Unit::Quarter => (date.month + 2) / 3,
        Unit::Year => year,
        Unit::Decade => date.year.div_euclid(10),
        Unit::Century => ordinal(100),
        Unit::Millennium => ordinal(1000),
        Unit::Week => calendar::iso_week(days).1,
        Unit::IsoYear => historical_year(calendar::iso_week(days).0),
        Unit::DayOfWeek => calendar::weekday(days),
        Unit::IsoDayOfWeek => calendar::iso_weekday(days),
        Unit::DayOfYear => calendar::day_of_year(days),
        Unit::Julian => days + JULIAN_1970,
        Unit::Epoch => days * (DAY / SECOND),
        _ => return None,
    })
}

fn time_field(unit: Unit, micros: i64) -> Option<model::Numeric> {
    Some(match unit {
        Unit::Microsecond => micros_as(micros % MINUTE, 0),
        Unit::Millisecond => micros_as(micros % MINUTE, 3),
        Unit::Second => micros_as(micros % MINUTE, 6),
        Unit::Minute => numeric::from_int(micros / MINUTE % 60),
        Unit::Hour => numeric::from_int(micros / HOUR),
        Unit::Epoch => micros_as(micros, 6),
        _ => return None,
    })
}

/// Here alone a year has 365.25 days.
#[inline]
fn interval_epoch(interval: model::Interval) -> i128 {
    let years = i64::from(interval.months / 12);
    let months = i64::from(interval.months % 12);
    let quarter_days = years * 1461 + (months * interval::DAYS_PER_MONTH + i64::from(interval.days)) * 4;
    i128::from(quarter_days) * i128::from(DAY / 4) + i128::from(interval.micros)
}

fn interval_field(unit: Unit, interval: model::Interval) -> Option<model::Numeric> {
    let months = i64::from(interval.months);
    Some(match (unit, unit.months()) {
        (Unit::Epoch, _) => micros_as(interval_epoch(interval), 6),
        (Unit::Day, _) => numeric::from_int(interval.days.into()),
        (Unit::Month, _) => numeric::from_int(months % 12),
        (Unit::Quarter, _) => numeric::from_int(months % 12 / 3 + 1),
        (_, Some(length)) => numeric::from_int(months / length),
        (_, None) => time_field(unit, interval.micros)?,
    })
}

fn timestamp_field(unit: Unit, instant: i64, offset: Option<i64>) -> Option<model::Numeric> {
    let local = instant + offset.unwrap_or(0);
    let days = local.div_euclid(DAY);
    let time = local.rem_euclid(DAY);
    match unit {
        Unit::Epoch => Some(micros_as(instant, 6)),
        Unit::Zone => Some(numeric::from_int(offset? / SECOND)),
        Unit::ZoneHour => Some(numeric::from_int(offset? / HOUR)),
        Unit::ZoneMinute => Some(numeric::from_int(offset? / MINUTE % 60)),
        Unit::Julian => {
            let fraction = numeric::divide(&numeric::from_int(time), &numeric::from_int(DAY)).ok()?;
            numeric::add(&numeric::from_int(days + JULIAN_1970), &fraction).ok()
        }
        _ => time_field(unit, time).or_else(|| date_field(unit, days).map(numeric::from_int)),
    }
}

/// A number; or for an infinite argument, an infinite float if the field grows with time, and NULL if it cycles.
fn field(r: Row, date_as_timestamp: bool) -> Result<Cell> {
    let unit = unit(r)?;
    let value = match r.ty(1) {
        Interval => interval_field(unit, r.interval(1)),
        Time => time_field(unit, r.int(1)),
        ty if !if ty == Date { is_finite_date(r.int(1)) } else { is_finite(r.int(1)) } => {
            if ty == Date && !date_as_timestamp && date_field(unit, 0).is_none() {
                return unsupported(r);
            }
            return ok(grows(unit).then(|| f64::INFINITY.copysign(r.int(1) as f64)));
        }
        Date if date_as_timestamp => timestamp_field(unit, date_to_timestamp(r.int(1))?, None),
        Date => date_field(unit, r.int(1)).map(numeric::from_int),
        ty => timestamp_field(unit, r.int(1), (ty == TimestampTz).then(|| r.zone().offset_at(r.int(1)))),
    };
    value.map_or_else(|| unsupported(r), ok)
}

fn extract(r: Row) -> Result<Cell> {
    match field(r, false)? {
        Cell::Float(_) => fail!(FEATURE_NOT_SUPPORTED, "a numeric cannot be infinite"),
        value => Ok(value),
    }
}

fn date_part(r: Row) -> Result<Cell> {
    match field(r, true)? {
        Cell::Numeric(value) => ok(to_float(&value)),
        value => Ok(value),
    }
}

/// The unit, if it is the same for all rows and the values are held as they are shown.
fn shared_unit(call: &Call, args: &[Datum]) -> Option<Unit> {
    let is_local = call.argument_types[1] != TimestampTz || call.clock.zone.fixed_offset() == Some(0);
    (args[0].is_scalar() && is_local).then(|| Unit::named(call.views(&args[..1])[0].text(0)))?
}

fn extract_all(call: &Call, args: &[Datum]) -> Option<ArrayRef> {
    let unit = shared_unit(call, args).filter(|_| call.ty != Numeric)?;
    let values = &args[1];
    // Naming the unit lets the compiler drop all that it does not need, and vectorise the rest.
    macro_rules! of_dates {
        ($dates:expr, $($unit:ident),*) => {
            match unit {
                $(Unit::$unit => map($dates, |days: i32| {
                    (date_field(Unit::$unit, days.into()).unwrap_or(0), !is_finite_date(days.into()))
                }),)*
                _ => None,
            }
        };
    }
    let dates = match (call.argument_types[1], unit) {
        (Date, _) => values.clone(),
        (Interval, Unit::Epoch) => {
            // A difference of timestamps has no months, and needs no arithmetic in 128 bits.
            let without_months = map(values, |interval: IntervalMonthDayNano| {
                let model::Interval { months, days, micros } = model::Interval::unpack(interval);
                let (of_days, is_too_long) = i64::from(days).overflowing_mul(DAY);
                (i128::from(of_days) + i128::from(micros), is_too_long | (months != 0))
            });
            return without_months.or_else(|| {
                map(values, |interval: IntervalMonthDayNano| (interval_epoch(model::Interval::unpack(interval)), false))
            });
        }
        (Interval, _) => return None,
        (_, Unit::Epoch) => return map(values, |at: i64| (i128::from(at), !is_finite(at))),
        (_, Unit::Hour) => return map(values, |at: i64| (at.rem_euclid(DAY) / HOUR, !is_finite(at))),
        (_, Unit::Minute) => return map(values, |at: i64| (at.rem_euclid(HOUR) / MINUTE, !is_finite(at))),
        _ => Datum::rows(map(values, |at: i64| (timestamp_to_date(at) as i32, false))?),
    };
    of_dates!(&dates, Year, Quarter, Month, Day, DayOfWeek, IsoDayOfWeek)
}

fn date_part_all(call: &Call, args: &[Datum]) -> Option<ArrayRef> {
    shared_unit(call, args).filter(|&unit| unit != Unit::Epoch)?;
    map(&Datum::rows(extract_all(call, args)?), |field: i64| (field as f64, false))
}

/// The start of the unit in which a wall-clock time lies.
#[inline]
pub fn start_of(unit: Unit, local: i64) -> Option<i64> {
    if let Some(length) = unit.micros() {
        return Some(local.wrapping_sub(local.rem_euclid(length)));
    }
    let days = local.div_euclid(DAY);
    let Civil { year, month, day } = Civil::of(days);
    let first_of = |year, month| calendar::days_from_civil(year, month, 1);
    let start = match unit {
        Unit::Day => days,
        Unit::Week => days - calendar::iso_weekday(days) + 1,
        Unit::Month => days - day + 1,
        Unit::Quarter => first_of(year, month - (month - 1) % 3),
        Unit::Year => first_of(year, 1),
        Unit::Decade => first_of(year - year.rem_euclid(10), 1),
        Unit::Century => first_of(year - (year - 1).rem_euclid(100), 1),
        Unit::Millennium => first_of(year - (year - 1).rem_euclid(1000), 1),
        _ => return None,
    };
    Some(start.wrapping_mul(DAY))
}

fn truncate_to<'a>(unit: Unit, r: Row<'a>, zone: &Zone) -> Result<Cell<'a>> {
    let instant = r.int(1);
    if !is_finite(instant) {
        return ok(instant);
    }
    let offset = zone.offset_at(instant);
    match start_of(unit, instant + offset) {
        // Within a day the offset is kept, so an hour that the clocks repeat stays two hours.
        Some(start) if unit.micros().is_some() => ok(timestamp_at(0, start - offset)?),
        Some(start) => ok(zone.to_instant(start)?),
        None => cannot_truncate(unit, r),
    }
}

fn truncate<'a>(r: Row<'a>, zone: &Zone) -> Result<Cell<'a>> {
    truncate_to(unit(r)?, r, zone)
}

fn truncate_in_zone(r: Row) -> Result<Cell> {
    truncate_to(unit_named(r.text(0), TimestampTz)?, r, &zone_at(r, 2)?)
}

fn truncate_all(call: &Call, args: &[Datum]) -> Option<ArrayRef> {
    let unit = shared_unit(call, args)?;
    map(&args[1], |at: i64| match start_of(unit, at) {
        Some(start) => (start, !is_finite(at) | !TIMESTAMPS.contains(&start)),
        None => (0, true),
    })
}

fn truncate_interval(r: Row) -> Result<Cell> {
    let unit = unit(r)?;
    let interval = r.interval(1);
    ok(match (unit.months(), unit.micros()) {
        (Some(length), _) => {
            model::Interval { months: interval.months - interval.months % length as i32, days: 0, micros: 0 }
        }
        (_, Some(length)) => model::Interval { micros: interval.micros - interval.micros % length, ..interval },
        _ if unit == Unit::Day => model::Interval { micros: 0, ..interval },
        _ => return cannot_truncate(unit, r),
    })
}
