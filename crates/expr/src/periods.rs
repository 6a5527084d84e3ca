//! Turns a test of a timestamp's period, such as `date_trunc('month', at) = '2025-03-01'`, into a range of the timestamp.
//!
//! A scan can then skip blocks by it, and a planner can tell how many rows it keeps. A timestamp's day, month or year
//! never falls as the timestamp rises, so any comparison with a constant is settled by two timestamps: the first whose
//! period reaches the constant, and the first whose period passes it.

use std::ops::Range;

use model::{Type, Value};

use crate::functions::{Meaning, start_of};
use crate::time::DAY;
use crate::time::calendar::days_from_civil;
use crate::time::unit::Unit;
use crate::{CompareOp, Expr};

/// Far from the ends of time, and from the missing year 0.
const YEARS: Range<i64> = 2..9999;
const DAYS: Range<i64> = days_from_civil(YEARS.start, 1, 1)..days_from_civil(YEARS.end, 1, 1);

/// Comparisons of the timestamp that, all together, say the same as this comparison of its period.
pub fn as_range(comparison: &Expr, is_utc: bool) -> Option<Vec<Expr>> {
    let Expr::Compare(op, period, constant) = comparison else { return None };
    let (timestamp, equal) = timestamps_in(period, constant, is_utc).filter(|(timestamp, _)| is_plain(timestamp))?;
    let bounds = match op {
        CompareOp::Lt | CompareOp::GtEq => vec![(*op, equal.start)],
        CompareOp::LtEq => vec![(CompareOp::Lt, equal.end)],
        CompareOp::Gt => vec![(CompareOp::GtEq, equal.end)],
        CompareOp::Eq => vec![(CompareOp::GtEq, equal.start), (CompareOp::Lt, equal.end)],
        CompareOp::NotEq | CompareOp::NotDistinct => return None,
    };
    let literal = |bound: i64| Box::new(Expr::Literal(Value::Int(bound.into()), timestamp.ty()));
    Some(bounds.into_iter().map(|(op, bound)| Expr::Compare(op, Box::new(timestamp.clone()), literal(bound))).collect())
}

/// Whether it may be named twice.
fn is_plain(timestamp: &Expr) -> bool {
    let is_column = |expr: &Expr| match expr {
        Expr::Cast { input, .. } => input.as_column().is_some(),
        _ => expr.as_column().is_some(),
    };
    match timestamp {
        Expr::Call { args, .. } => {
            timestamp.meaning() == Some(Meaning::PeriodStart) && is_column(&args[1]) && !timestamp.is_volatile()
        }
        _ => is_column(timestamp),
    }
}

/// The timestamp whose period this is, and the values of it for which the period equals the constant. There may be none.
fn timestamps_in<'a>(period: &'a Expr, constant: &Expr, is_utc: bool) -> Option<(&'a Expr, Range<i64>)> {
    let is_wall_clock =
        |timestamp: &Expr| timestamp.ty() == Type::Timestamp || timestamp.ty() == Type::TimestampTz && is_utc;
    let constant = match constant {
        Expr::Literal(_, Type::Decimal { scale: 1.., .. }) => return None,
        Expr::Literal(Value::Int(whole), _) => i64::try_from(*whole).ok()?,
        Expr::Literal(Value::Float(number), _) if number.fract() == 0.0 => *number as i64,
        _ => return None,
    };
    let (meaning, unit, timestamp) = match period {
        Expr::Cast { input, to: Type::Date, .. } if is_wall_clock(input) && DAYS.contains(&constant) => {
            return Some((input, constant * DAY..(constant + 1) * DAY));
        }
        Expr::Call { args, .. } if let [Expr::Literal(Value::Text(unit), _), timestamp] = &args[..] => {
            (period.meaning()?, Unit::named(unit)?, timestamp)
        }
        _ => return None,
    };
    match meaning {
        Meaning::PeriodStart if is_wall_clock(timestamp) && DAYS.contains(&constant.div_euclid(DAY)) => {
            let longest = match unit {
                Unit::Day => DAY,
                Unit::Week => 7 * DAY,
                _ => unit.micros().or(unit.months().map(|months| months * 31 * DAY))?,
            };
            let start = start_of(unit, constant)?;
            let next = start_of(unit, start + longest)?;
            Some((timestamp, if start == constant { start..next } else { next..next }))
        }
        Meaning::CalendarField if unit == Unit::Year && YEARS.contains(&constant) => {
            let day = if timestamp.ty() == Type::Date { 1 } else { is_wall_clock(timestamp).then_some(DAY)? };
            Some((timestamp, days_from_civil(constant, 1, 1) * day..days_from_civil(constant + 1, 1, 1) * day))
        }
        _ => None,
    }
}
