//! What the binder makes of TRY_CAST and `datediff`, which come from other dialects.

use model::Type::{Int8, Timestamp};
use model::{Interval, Result, Type};

use super::call::Row;
use super::cast;
use super::overload::{ANY, Overload, function, ok};
use crate::Expr;
use crate::time::calendar::Civil;
use crate::time::unit::Unit;
use crate::time::{DAY, is_finite};
use crate::vector::cell::Cell;

pub const FUNCTIONS: &[Overload] = &[
    // The second argument is a NULL of the type that is wanted.
    function("(try_cast)", &[ANY, ANY], ANY, try_cast)
        .means(super::Meaning::TryCast)
        .sees_nulls()
        .stable()
        .refined(|args| args.get(1).map(Expr::ty)),
    function("(datediff)", &[Type::Interval, Timestamp, Timestamp], Int8, date_difference),
];

fn try_cast(r: Row) -> Result<Cell> {
    if r.is_null(0) {
        return Ok(Cell::Null);
    }
    let cast = cast::convert(r.cell(0), r.ty(0), r.call.ty, true, &r.call.clock);
    match cast.and_then(|cell| cell.clone().into_value(r.call.ty).map(|_| cell)) {
        Err(error) if error.state.is_caused_by_data() => Ok(Cell::Null),
        outcome => outcome,
    }
}

/// The length of a unit such as `week`. Only one of its three fields is set.
pub fn unit_length(word: &str) -> Option<Interval> {
    let unit = Unit::named(word)?;
    let days = match unit {
        Unit::Day => 1,
        Unit::Week => 7,
        _ => unit.months().or(unit.micros()).map(|_| 0)?,
    };
    Some(Interval { months: unit.months().unwrap_or(0) as i32, days, micros: unit.micros().unwrap_or(0) })
}

/// Counts the unit's boundaries between two timestamps. As in DuckDB, weeks are instead whole runs of seven days.
fn date_difference(r: Row) -> Result<Cell> {
    let Interval { months, days, micros } = r.interval(0);
    if !is_finite(r.int(1)) || !is_finite(r.int(2)) {
        return Ok(Cell::Null);
    }
    let period = |moment: i64| {
        if micros > 0 {
            return moment.div_euclid(micros);
        }
        let day = moment.div_euclid(DAY);
        if months <= 0 {
            return day;
        }
        let Civil { year, month, .. } = Civil::of(day);
        (12 * year + month - 1).div_euclid(months.into())
    };
    let Some(count) = period(r.int(2)).checked_sub(period(r.int(1))) else {
        return fail!(NUMERIC_VALUE_OUT_OF_RANGE, "bigint out of range");
    };
    ok(count / i64::from(days.max(1)))
}
