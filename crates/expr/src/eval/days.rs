//! Runs a function of one date once for each day, rather than once for each row.
//!
//! Millions of rows share a few hundred days, and the calendar is slow to work out. A timestamp's month or week is a
//! function of its date too. As with a [dictionary](super::dictionary), rows are evaluated directly until as many have
//! passed as a table would have days. The table reaches beyond the days seen, so a scan in time order seldom needs a new one.

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int32Array, UInt32Array};
use arrow::datatypes::{Int32Type, Int64Type};
use model::batch::flatten;
use model::{Result, Rule, Type, Value};
use parking_lot::Mutex;

use super::dictionary::{MAX_TABLE_BYTES, Table};
use super::sharing::Known;
use super::{Input, Node};
use crate::functions::Meaning;
use crate::functions::overload::Overload;
use crate::template::datetime::Template;
use crate::time::DATES;
use crate::time::unit::Unit;
use crate::vector::Datum;
use crate::vector::loops::array_of;
use crate::{Column, ColumnId, Expr};

/// Stands for the date in its function, which reads nothing else.
pub(super) const DAY: Column = Column { id: ColumnId(u32::MAX), ty: Type::Date };
/// Looking for such functions at every level of a larger expression would take quadratic time.
const MAX_NODES: usize = 64;
/// A longer constant is not worth copying to find out.
const MAX_TEXT_BYTES: usize = 256;

/// Splits an expression into a date and a function of [`DAY`], if it is a costly one, and NULL for NULL.
pub(super) fn split(expr: &Expr) -> Option<(Expr, Expr)> {
    let mut source = None;
    let mut nodes_left = MAX_NODES;
    let function = of_day(expr, &mut source, &mut nodes_left)?;
    let mut is_costly = false;
    function.visit(&mut |node| {
        is_costly |= match node {
            Expr::Call { function, ty, .. } => {
                let is_wide = *ty != Type::Date && !ty.is_exact_number();
                is_wide || function.overload().is_some_and(Overload::is_costly)
            }
            Expr::Cast { to, .. } => to.is_string(),
            _ => false,
        }
    });
    let source = source.filter(|_| is_costly && !expr.is_volatile() && function.is_null_when(&|_| true))?;
    Some((if source.ty == Type::Date { source.into() } else { cast(source.into(), Type::Date) }, function))
}

fn cast(input: Expr, to: Type) -> Expr {
    Expr::Cast { input: Box::new(input), to, explicit: true }
}

/// Restates an expression in terms of [`DAY`], if it needs only the date of one column, which becomes the `source`.
fn of_day(expr: &Expr, source: &mut Option<Column>, nodes_left: &mut usize) -> Option<Expr> {
    *nodes_left = nodes_left.checked_sub(1)?;
    let mut day = |column: Column| (*source.get_or_insert(column) == column).then_some(Expr::from(DAY));
    let timestamp = |expr: &Expr| expr.as_column().filter(|column| column.ty == Type::Timestamp);
    match expr {
        Expr::Column(column) => day(*column).filter(|_| column.ty == Type::Date),
        Expr::Cast { input, to: Type::Date, .. } if let Some(column) = timestamp(input) => day(column),
        Expr::Call { function, args, ty }
            if let (Some(Meaning::CalendarField | Meaning::PeriodStart), [unit, at]) = (expr.meaning(), &args[..])
                && let Some(column) = timestamp(at).filter(|_| ignores_the_time(unit)) =>
        {
            let args = vec![unit.clone(), cast(day(column)?, Type::Timestamp)];
            Some(Expr::Call { function: function.clone(), args, ty: *ty })
        }
        Expr::Call { function, args, ty }
            if let (Some(Meaning::TimestampText), [at, template]) = (expr.meaning(), &args[..])
                && let Some(column) = timestamp(at).filter(|_| shows_only_the_date(template)) =>
        {
            let args = vec![cast(day(column)?, Type::Timestamp), template.clone()];
            Some(Expr::Call { function: function.clone(), args, ty: *ty })
        }
        Expr::Literal(Value::Text(text), _) if text.len() > MAX_TEXT_BYTES => None,
        Expr::Literal(Value::Bytes(_), _) | Expr::SystemFunctionCall { .. } | Expr::Program { .. } => None,
        _ => {
            let children = expr.children().into_iter().map(|child| of_day(child, source, nodes_left));
            let children: Vec<_> = children.collect::<Option<_>>()?;
            let mut restated = expr.clone();
            restated.children_mut().into_iter().zip(children).for_each(|(old, new)| *old = new);
            Some(restated)
        }
    }
}

fn shows_only_the_date(template: &Expr) -> bool {
    let Expr::Literal(Value::Text(text), _) = template else { return false };
    text.len() <= MAX_TEXT_BYTES && Template::new(text).is_ok_and(|template| template.ignores_the_time())
}

fn ignores_the_time(unit: &Expr) -> bool {
    use Unit::*;
    let Expr::Literal(Value::Text(name), _) = unit else { return false };
    Unit::named(name).is_some_and(|unit| {
        unit.months().is_some() || matches!(unit, Day | Week | DayOfWeek | IsoDayOfWeek | DayOfYear | IsoYear)
    })
}

pub(super) struct PerDay {
    pub date: Node,
    function: Node,
    memo: Mutex<Memo>,
}

#[derive(Default)]
struct Memo {
    calendar: Option<Arc<Calendar>>,
    /// The rows that have been evaluated directly since it was made.
    missed_rows: usize,
    /// The results are too large; or a day makes the function fail, though perhaps no row has that day.
    is_unsuitable: bool,
}

struct Calendar {
    days: RangeInclusive<i32>,
    table: Table,
}

impl PerDay {
    pub fn new(date: Node, function: Node) -> Self {
        Self { date, function, memo: Mutex::default() }
    }

    pub fn evaluate(&self, input: &Input) -> Result<Datum> {
        let dates = self.date.evaluate(input)?.into_array(input.rows)?;
        let days = dates.as_primitive::<Int32Type>();
        match span(days).and_then(|span| Some((self.calendar(&span, input)?, span))) {
            Some((calendar, span)) => {
                input.rules.record(Rule::DateLookupTable);
                calendar.look_up(days, span).map(Datum::rows)
            }
            None => self.apply(dates, input),
        }
    }

    fn apply(&self, dates: ArrayRef, input: &Input) -> Result<Datum> {
        self.function.evaluate(&Input { rows: dates.len(), columns: &[dates], known: &Known::default(), ..*input })
    }

    /// One that covers these days, if there is one or it is time to make it.
    fn calendar(&self, span: &RangeInclusive<i32>, input: &Input) -> Option<Arc<Calendar>> {
        let mut memo = self.memo.lock();
        let known = memo.calendar.as_ref().map_or(span, |calendar| &calendar.days);
        let first = *span.start().min(known.start());
        let last = *span.end().max(known.end());
        if memo.is_unsuitable || memo.calendar.as_ref().is_some_and(|calendar| calendar.days == (first..=last)) {
            return memo.calendar.clone();
        }
        memo.missed_rows += input.rows;
        let margin = i64::from(last.abs_diff(first)) / 8 + 16;
        let first = i64::from(first) - margin;
        let last = i64::from(last) + margin;
        let max_days = memo.missed_rows.min(MAX_TABLE_BYTES / self.function.ty.layout().usual_width().unwrap_or(16));
        if last - first >= max_days as i64 || !DATES.contains(&first) || !DATES.contains(&last) {
            return None;
        }
        drop(memo);
        let calendar = self.tabulate(first as i32..=last as i32, input).map(Arc::new);
        *self.memo.lock() = Memo { is_unsuitable: calendar.is_none(), calendar: calendar.clone(), missed_rows: 0 };
        calendar
    }

    fn tabulate(&self, days: RangeInclusive<i32>, input: &Input) -> Option<Calendar> {
        let dates = array_of(days.clone().collect(), None);
        let results = flatten(&self.apply(dates.clone(), input).ok()?.into_array(dates.len()).ok()?).ok()?;
        Some(Calendar { days, table: Table::new(results).for_keeping()? })
    }
}

/// From the first day to the last, if any is not NULL.
fn span(days: &Int32Array) -> Option<RangeInclusive<i32>> {
    if days.null_count() > 0 {
        return Some(arrow::compute::min(days)?..=arrow::compute::max(days)?);
    }
    let widen = |(first, last): (i32, i32), &day: &i32| (first.min(day), last.max(day));
    let (first, last) = days.values().iter().fold((i32::MAX, i32::MIN), widen);
    Some(first..=last)
}

impl Calendar {
    fn look_up(&self, days: &Int32Array, span: RangeInclusive<i32>) -> Result<ArrayRef> {
        let results = &self.table.results;
        let nulls = days.nulls().cloned();
        let first = *self.days.start();
        let last_position = results.len() - 1;
        // The day beneath a NULL may be out of range.
        let position = |day: &i32| last_position.min(day.wrapping_sub(first) as u32 as usize);
        let Some(numbers) = results.as_primitive_opt::<Int64Type>().filter(|numbers| numbers.null_count() == 0) else {
            let keys = days.values().iter().map(|day| position(day) as u32).collect();
            return self.table.look_up(&UInt32Array::new(keys, nulls));
        };
        let numbers = &numbers.values()[..];
        Ok(match &numbers[position(span.start())..=position(span.end())] {
            [only, others @ ..] if others.iter().all(|other| other == only) => array_of(vec![*only; days.len()], nulls),
            _ => array_of(days.values().iter().map(|day| numbers[position(day)]).collect(), nulls),
        })
    }
}
